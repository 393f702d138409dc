# A job without room for a second copy never ended

**How it showed.** Only one disk had room for a part. The job was still running after nine times `--input-timeout`, and
said nothing.

**Cause.** The copy was tried again without any wait being noted.

**Fix.** It is a wait like any other, for a second or a third copy.

**Test.** `a_job_that_finds_no_room_for_the_copy_of_a_part_says_so_and_gives_up`, in the simulator.

**Cost.** None.
