# A split that kills its worker

This design has been replaced by [executors](executors.md).

**The problem.** It was given to one worker after another, and could take the cluster down. But the leader sees only a broken
session, just as when a machine is killed or cut off, and such faults must never fail a job. When a rack goes, one range can
pass through several dead workers before they are missed.

**The choice.** Two kinds of evidence, with two consequences.
- *Workers left while they had the range.* From the third time it is held back for 5 s, then 10, up to 40. This costs an
  innocent job only time, and stops a guilty one until its victims are back.
- *A restarted worker says that the task killed it.* The third time, the job fails with the file and range. Each task has a note
  on disk while it runs (`worker/src/inquest.rs`). A crashing thread marks its own. The kernel's kill for memory cannot be caught,
  so the note has the machine's count of such kills, and the next process sees whether that has grown within one boot. If several
  tasks ran, none is blamed; their ranges are mapped alone the next time, which settles it.

**Rejected on paper.** Counting deaths alone: `again_and_again_in_one_split` kills three workers in one split, and its job must
commit. Counting each thread's allocations would name the culprit at once, but puts our allocator into every user's program and
misses C's.

**What can still mislead.** The count is the machine's, since a service's cgroup is made anew at each restart. If other programs
starve a machine three times while its worker has just one range, and the worker dies each time, that job fails.
