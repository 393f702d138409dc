# A job that was run again deleted its committed parts

**How it showed.** After a rollback, a job took up the parts that it had committed in the lost history. Cancelling it
deleted them.

**Cause.** A blob that a job had claimed as a part was taken for garbage when the job let go of it, whatever its age.

**Fix.** That rule is gone. A blob is garbage only if its id was issued since the latest cold start, or a user has
removed it.

**Test.** `every_promise_holds_when_the_schedulers_lose_their_history`, whose checker no longer exempts outputs after a
rollback.

**Attacked.** An independent check rolled three schedulers back to before the commit of a job with four parts. It let
the job commit again, let that output expire, changed the leader and waited for 35 s. A backup from after the first
commit then gave the first output.

**Cost.** Such parts stay until a purge.
