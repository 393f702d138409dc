# An adoption left its note late, or not at all

**How it showed.** An independent test of overwrites adopted an output that had a README, and killed another adoption just after it had taken effect. Neither left a note, and two overwrites without the cluster deleted the adopted files.

**Cause.** Only the first file of each folder was searched for a mark, and the note was written after the leader's answer.

**Fix.** Every file is searched. The notes are written and synced before the request, and those that prove needless are taken back. An adoption whose note cannot be written is refused, whatever the error.

**Test.** `an_output_gets_its_note_whatever_lies_beside_it_and_only_if_it_is_adopted` and `the_note_is_there_before_the_adoption_takes_effect`.

**Cost.** The client looks at each file that it may adopt. A killed adoption can leave a note without a data set, which the refusal names.
