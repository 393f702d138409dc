# A repeated overwrite deleted the output that it had replaced

**How it showed.** An independent test of overwrites killed `run --overwrite --token T` just after it had published, and repeated it. Both `DIR` and `DIR.previous` then held the new output.

**Cause.** Every publication counted as a new overwrite. Nothing said which delivery a folder was of.

**Fix.** The folder gets a label: a hash of what all tries of the delivery share, and the name under which this try puts the old folder aside. A try that finds its own label leaves the folder, and finishes the first try's clearing up. We did not go by equal content alone, since two nights may give the same output, and `DIR.previous` should then be last night's.

**Test.** `a_repeat_is_no_second_overwrite_wherever_its_first_try_has_ended` and `a_repeat_mends_an_output_that_has_lost_a_part_and_keeps_the_one_before`.

**Cost.** One more attribute on the folder. A repeat still writes the whole output before it compares.

**Left.** A folder that an earlier release has delivered has no label, and a run without a cluster or a token is always a new one.
