# Editing data sets

**The problem.** A cohort gains a few samples each night, and sometimes loses one. A data set could not
change, so the only way was a new one: all 60 TB uploaded again, or adopted again on a night when every
one of 400 workers is up.

## What a job reads

Splits name their files by index, and a new leader must number them as the old one did. So a job needs
its exact list of files for as long as it is unfinished.

- *Refuse edits while a job reads the data set,* as `data rm` does. With 100 jobs a night, there may be
  no such moment.
- *Copy the list into each job.* A list can have 600,000 blocks, and each queued job would add a copy to
  every snapshot. The holders of a block would be recorded in many places.
- *Number the versions, and mark each file with the first and the last that has it.* This needs the
  marks on every file for ever, and something else to keep the order.
- *Keep the newest list, and an undo record for each edit.* We chose this. Job numbers already order the
  submissions, so a record holds the last job before its edit, and a job undoes the later ones. A data
  set that no unfinished job reads has no records, and is exactly what it was before.

Records are dropped from the oldest on. So a file that is added and taken out again while one long job
runs is kept until that job ends, though the job never reads it. We accepted that for the simplicity.

## Once, though the client retries

"Add this file" cannot simply be repeated: if its answer is lost and another edit replaces the file, the
retry would undo that. So a data set remembers the tokens of its last 1,000 edits. The leader's own check
is not enough, because a retry may arrive before the first try is committed. In 2,000 simulated runs, 8
edits were committed twice, and the metadata ignored the second.

A submission's retry can now be refused, if an edit came between the two tries. That happened in 7 of
those runs. We kept the refusal, which names the job. The leader cannot tell such a retry from a script
that reuses last night's token, and that must not be given last night's answer.

## Adoption without every worker

Nobody can know what lies on a worker that is down. We considered trusting what it had listed before,
but new files are the whole point. So the request may name the files. Then each must be found, other
workers do not matter, and only those files are hashed.

Reading the listing code for this found two ways to lose files silently. Any error on the way to the
folder, such as that of a stale mount, was taken to mean that the worker lacks it. And only the first of
a worker's roots that had the folder was listed. Both now fail the adoption.

## Left

- Each edit goes over all of the data set's blocks on the leader's thread, and is charged for that.
- An uploaded file is sent again even if the data set already has the same content under its name.
- A data set that is removed and made anew forgets its tokens.
