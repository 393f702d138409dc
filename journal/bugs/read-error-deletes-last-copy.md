# One read error deleted the last copy

**How it showed.** One machine was lost, and one read on the other failed with EIO. The worker unlinked the intact blob.

**Cause.** EIO and a wrong hash were taken for proof that the bytes were gone.

**Fix.** No read deletes anything. The file moves to `damaged/` and is read again after a second, and then at growing
intervals of up to a minute. It counts again if it matches. It goes when the leader says that the blob has enough good
copies (`DropDamaged`, which never touches a good copy) or that it is garbage. Two copies that are damaged in different
chunks are both kept, and [joined](copies-damaged-in-different-chunks.md).

**Test.** `a_last_copy_that_fails_a_read_is_kept_and_counts_again_when_the_fault_has_passed`,
`a_copy_that_fails_a_read_is_kept_and_counts_again_once_it_reads_well`, and the simulator's variation `failing-reads`.

**Attacked.** An independent check made every read of both copies of four files fail with EIO, in `damaged/` too, for
over 40 s and through a change of leader. The count of copies fell to 0. Both workers were then killed and started
without the fault. The count returned to 2, and the files were read back.

**Cost.** A new folder on the workers, a new list in the inventory, and the room of damaged copies until they are
replaced.
