# A hash and a declared number of copies for every file

## The problem

A review of the design traced five known bugs to two things that the catalog inferred, though it could have recorded them.

- **Which file this is.** A file that was adopted with `--trust-copies` had no hash, and was known by its paths and times. After a restore a withdrawal
  had to guess by its name and header. That dropped another person's file in one test, and kept the withdrawn one's in another.
- **How many copies it should have.** A single file got a stand-in only while some worker was away that might have had its second copy. Each new way of being away
  needed another rule. Two tests took the same steps and demanded one stand-in and none, so no inference could pass both.

## What was decided

| Question | Options | Choice |
|---|---|---|
| What does `--trust-copies` hash? | Nothing, as before; one copy now and the rest when idle, as a lazy adoption does; one copy now and the rest when first read. | The last. Every read is checked against the hash anyway, so a wrong guess costs only time. The second would make the first job wait for all copies. |
| Where is the number of copies kept? | With the data set, or with each file. | With each file. That also replaced the table of files that had been adopted again with fewer copies. |
| What is the default? | Always two; the copies found; two if a quarter of the files have two. | The last, over the whole data set, so that a night's one new file goes by the others. Always two would double every single-copy adoption. |
| Is a file on shared storage a pair? | Yes, since several workers list it; or no. | No. Otherwise a few shared files would have all single files beside them copied. |
| When is a differing copy late? | If it is listed after the file's hash, or found after a job's commit. | After a commit. By the first rule, a race between two workers that are both up would decide whether a first night fails. |

A file that had two copies of its own still gets a stand-in when it loses one, even among single files. Only `--copies 1` gives that up.

A link that is pointed elsewhere while all of its holders are away cannot be noticed, and is now an assumption. The job's report names such files. The names
are logged, since a later leader does not ask again. If every list of holders has a worker that answered, finding them touches no file.

## What did not follow

The only copy of a lazily adopted file still fails its job if it is touched before it is hashed. One could call the first content to be hashed the adopted one. But then a file that is
rewritten between its listing and its first read would count, which `an_only_copy_that_is_rewritten_before_it_is_read_is_not_counted` forbids.

Files that an earlier release took on trust become unproved copies, each of which its holder hashes. Keeping only three holders of a file on shared storage would save reading,
but those three might be gone for good.

## Wrong guesses

- A trusted copy that differs was at first only treated as a lost one. The answers were right, but nobody was told. It is now left out in the catalog, like a late copy. A hashed copy
  that rots is not, since its owner may restore it.
- A second trusting adoption could hash the copy that the first had trusted, and with `--replace` change a file's content unnoticed. An independent test found that. It now hashes the same copy.
- The simulator adopted most of its files without hashes, which the product can no longer do. They now have hashes and declare one copy, so each scenario still has no stand-in.
  The lab's benchmarks do the same, and hash every copy before the clock starts. Their figures were not measured again.

## Tests that were replaced

| Before | Now |
|---|---|
| `a_folder_that_is_rightly_empty_causes_no_stand_ins_and_a_half_copied_file_in_it_stops_no_job` | `one_declared_copy_causes_no_stand_ins_and_a_half_copied_file_stops_no_job` takes the same steps with `--copies 1`. |
| A night was expected to fail for a link whose holders are away. | `a_night_on_a_store_names_a_file_whose_holders_are_away_and_fails_once_they_are_back` |
| `copies_that_turn_out_to_differ_are_reported_with_the_job_that_read_one` demanded that the next job be refused. | It demands the adopted content's answer, and a warning. |
| Two tests demanded that `--trust-copies` be refused beside an upload or a stand-in, since it could not compare them. | They demand that the upload and the stand-in stay. |
| A token of a trusting adoption never passed for a strict one's. | It does not if the copies differ. The repeat now hashes and compares them all. |
| Unit tests of lazy adoptions took a moved `ctime` for harmless, as workers before version 6 could. | They use an untouched copy in its place. |
| The simulator read the last word of a note on differing copies as the copy that was counted. | For a copy that was left out, it demands that the first one named was counted, and that the others differ from it. |
| It expected a wrong guess's label if any split of that file was used from the same map output. Seed 8281 had rightly mapped that split again. | It expects that label only if that split was used, which then fails the run. |
| The simulator allowed a lasting stand-in only for a drained worker's copy. | It also allows one for a declared copy that never was, and demands a hash for each file of a committed job. |
