# One export after a trial bound the folder to the trial's reference

**Found by** an independent test of exports.

**How it showed.** A nightly export ran after one trial with a reference that had gained a contig. The data set then went back to its usual reference, but the export went on answering by the longer one, with status 0.
From the first new file with reads on that contig, every export failed. A withdrawn person then stayed in the folder, which had no version and could not be imported.

**Cause.** An export followed the store's reference only when that grew. A folder goes back only while its growth is incomplete, since it would otherwise give counts up.

**Fix.** An export also follows the way back, if the store has had the folder's reference and can replace each member that needs it (`follow_back`, in `folder/src/carrying/spares.rs`). The store has those counts as spares, and the same export brings them back as such.
A folder that has counts of its own on the new contigs keeps its reference, as before.

**Cost.** The members that differ between the two references are sent again.

**Test.** `a_nightly_export_goes_back_with_its_data_set_after_a_trial_with_a_longer_reference`.

**A review of the fix** found that it worked only if most files had reads on the added contig. Otherwise the next version was built on the trial's sums, which the shorter reference cannot decode, and so was a trial's version once it had done without its sums.
Those versions now get a key that no job has, so that their sums are neither built on nor given up. One that had given them up before is refused with that reason. The test is `an_export_goes_back_though_few_files_have_reads_on_the_trials_contig`.
