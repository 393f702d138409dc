# The others in a file that came after a withdrawal were listed as changed

**Found by** [an independent test of the recorded persons](../checking-the-recorded-persons.md#what-was-found). Its fix left out files of version 7 and lazy adoptions.

**How it showed.** A shared file comes after one of its samples was withdrawn. A repeated withdrawal or a relabel then marks the file, and the next changes list its other samples.

**Cause.** Only a lane whose header was known when it came was exempt from the mark. The conversion had also given such a lane to every job of version 7, so a repeated withdrawal took those outputs to hold her.

**Fix.** When a user's edit is about to mark a file, the catalog asks the stores. The mark is left out if every member provably lacks those reads and no unfinished job may store them. The proof is the member's recorded lanes, or a version of all samples whose job has left them out.
The upgrade takes the late lanes out of the jobs that went by the headers. A batch whose label names the lane is merged anew, and the file's kept runs are dropped, since a job without a store may have counted her.

**What failed.** We first meant to set the exemption when the header is read, but a job that was accepted before may count the lane. Going by the jobs' lanes alone missed sheets: a header of version 7 has no read groups, so the first night with a sheet records undivided lanes. The labels of its members prove it there.

**What is left.** Nothing records what a sheet of version 7 has said of the lane. So a repeat before any later night may still mark the file, since a wrong guess would leave her reads unerased. A withdrawal that a restore repeats marks it too.

**Cost.** One merge of such a batch, and the file's cached pileups.

**Tests.** `no_repeated_withdrawal_or_relabel_changes_those_in_a_file_that_came_after_it` and `a_repeated_withdrawal_changes_nobody_in_a_lazily_adopted_file_that_came_after_it`.
