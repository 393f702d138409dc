# A job counted whole files of two versions

**How it showed.** An independent check had a job commit a mixture of old and new files, which had one length and time of writing, in three
ways. One worker had other files at their paths. Their folder was swapped under the job. They were rewritten in place while the workers'
clocks were an hour ahead of the storage's.

**Cause.** Only workers that read the same file are compared, and a file that is mapped whole has one reader. At first sight a worker
takes a file whose `ctime` is not the listed one for a copy of its own, unless that time lies within the job by its wall clock. To rename a folder moves
no file's `ctime`. Nothing is compared with the client's file.

**Fix.** The witness of each run now has its file's inode and `ctime`. While those are what the client listed, nothing more is done. Once a run has
others, the job does not commit until one worker, the referee, has given its own witness of every shared file, and each agrees with the runs', by its view
or by a hash of every byte (`coordinator/src/job/input/referee.rs`). So the output is what that one machine would count, whatever any clock says.

All workers are first asked about one file, so that the referee is one that sees the client's files if there is any. A file whose runs have no hash to compare is
mapped again, and the referee is then asked again, since the files may have changed meanwhile. If the hashes differ, the job fails. A referee that leaves, is silent
for 30 s or cannot read some file is followed by another. If none can read a file for `--input-timeout`, the job fails.

An attempt to break this found that a worker which had all of the client's files but one could be the referee, and vouch for its own odd file, though
another worker had the client's. A worker that has found any file otherwise than listed now comes second, and its word is the last only if no worker is left that has found none so.

The client [hashes its own files](no-worker-has-the-clients-file.md) only if no worker has them, since that passes them through one machine.

**Test.** In `own_copies`: `files_that_are_mapped_whole_are_held_to_those_that_the_client_listed`,
`a_folder_that_is_swapped_under_a_job_is_not_counted_in_both_versions`, `a_worker_that_has_all_but_one_of_the_clients_files_does_not_vouch_for_itself`,
and for sound use `equal_copies_of_small_files_are_counted_though_no_worker_has_the_clients`.
The check's three scripts showed the bug before, and now end with a failed job that names the file. With equal and with differing copies on three workers, jobs also
ended rightly while the schedulers were paused in turn, the one worker with the client's files was killed or paused, or another's copies were deleted.

**Attacked.** An independent check ran 87 jobs over 400 small files on three workers, and killed or paused the leader at a random moment of all but four. A new leader took
over 77 of them. With equal copies on all workers or on two, all 39 jobs gave the right answer. With one file that differed from the client's on all workers, all 20 failed and named
it. With that file on two workers and the client's on the third, 18 failed in that way, and 10 gave the client's answer. No job took over 25 s.

**Cost.** None where all workers see the client's very files. Otherwise each worker opens one file more, for which the commit waits at most 30 s, and the referee opens
all. Where workers have copies of their own, or a mount that numbers inodes differently on each machine, the referee also reads all of the input once, and files that were
mapped before that was noticed are mapped again. Version 5 has two more messages and one more field.

**Left.** The simulator's runs have no witnesses.

A referee that cannot read some of the files vouches only for the rest, but that leaves none unchecked. The job waits until some referee has agreed with each file, and the client hashes each that no
worker has as it was listed. An independent check gave each of two workers only one of a job's two files. Both jobs with equal copies gave the right answer, and all three with a copy that differed
from the client's failed and named it. In one job of each kind, the first worker had the client's very file.
