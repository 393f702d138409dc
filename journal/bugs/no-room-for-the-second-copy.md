# A job without room for a second copy never ended

**How it showed.** Only one disk had room for a part. The job was still running after nine times `--input-timeout`, and
said nothing.

**Cause.** The copy was tried again without any wait being noted.

**Fix.** It is a wait like any other, for a second or a third copy.

**Test.** `a_job_that_finds_no_room_for_the_copy_of_a_part_says_so_and_gives_up`, in the simulator.

**Attacked.** An independent check asked for `--copies 3` with room on two of three disks, and changed the leader 12 s into a timeout of 25 s. The
status said that the job waited for room for a copy. It failed with that reason after 41 s, since the new leader counted anew, and left no output.

**Cost.** None.
