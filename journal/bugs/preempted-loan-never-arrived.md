# A large block of Spark's never arrived beside another user

**Found by.** An independent test of Spark beside small uploads.

**How it showed.** A block that needs 8 s was preempted after 5 s each time, until the stage failed.

**Cause.** Spark can keep only whole blocks. Every turn was equally long, and each preemption counted as a failed try.

**Fix.** Each preemption doubles the next turn, up to 640 s, and costs no try below that. A turn as long as the stated size needs would waste nothing. But that size is only
the borrower's estimate, and a false one would get hours at once.

**Test.** `a_loan_that_keeps_being_preempted_gets_long_enough_in_the_end`.

**Cost.** Another user may wait for a whole turn, and no longer for 5 s at most. The lost turns take less than twice what the block needs.
