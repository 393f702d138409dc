# Two kinds of surplus copy stayed for good

**How it showed.** Two of the simulator's 10,000 seeds for each variation failed, after other changes had shifted its runs. In one, an attachment was still on five machines long after the last job.
In the other, `data ls` said two copies where there were three. Nothing was lost in either.

**Cause.** A copy of an attachment that was under way when its job ended could arrive after repair had deleted the surplus ones, and nothing had repair look again.
And a copy whose transfer was aborted just as it finished is not counted, rightly. But if its blob got into the catalog by other copies, it was not deleted either.

**Fix.** Such an arrival has repair look again. When repair finds that a blob has enough copies, it also deletes one that has been uncounted for 5 s, under the same conditions as any surplus copy.

**Test.** The simulator's own checks. On 1c866030, seed 6952 of `mixed` and seed 8185 of `failing-reads` fail, and both pass with these changes. Later changes may move such runs to other seeds.

**An independent check** found a bug in this fix by reading. A transfer of many blobs confirms them all at its end. If the first was committed with other copies while a slow disk synced the rest,
it could be deleted as uncounted, and then be counted though it was gone. It now stays while any transfer is bringing it (`an_uncounted_copy_is_deleted_only_when_no_transfer_can_confirm_it`).

An attempt to break that with real processes delayed one worker's syncs by up to 9 s, while other workers and the leader were killed or paused. It made 1,878 data sets on two clusters, and ran a job on each.
Every blob then had at least two files, and all data sets read back after a worker's disk was wiped. It is not known whether those runs met this very race.

**Cost.** None.

**Left.** An uncounted copy waits for repair's next look, so until then the count can be too low.
