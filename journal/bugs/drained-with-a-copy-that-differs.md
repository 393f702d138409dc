# A worker was shown as drained with the only whole copy of a file

**How it showed.** An independent tester of the operator's tools found it. A first night found a file cut short on one worker and whole on another.
The short one had answered first, so the whole one was marked as differing. Its worker was drained within seconds, and its disk could be wiped.

**Cause.** A drain looked only at the copies that are proved or have yet to be hashed. Which copy is called the differing one depends on the order of the answers alone.

**Fix.** A worker stays draining while it has a copy that differs, or one that was rewritten and has yet to be judged.

**Test.** `a_worker_is_not_drained_while_its_copy_may_be_the_only_right_one`.

**Attack.** Another independent tester found a second way: a worker that went down before its copy was hashed was shown as drained, though nothing had compared that copy.
It no longer is, and the test covers that. Adoptions still take it for retired, since they delete nothing.

**Cost.** A copy that is deleted before it is hashed, or belongs to an adoption that has failed, holds the drain until its file is added again or its data set is removed. A worker that is gone for good with such a copy is shown as `down` until the file is adopted again. A worker whose copy really is the wrong one also stays draining, and adoptions wait for it while it is down, until the file is adopted again or dropped.
