# A failed adoption kept a stand-in for good

**Found by** the simulator, with seeds 5183, 8453, 8832 and 9928 of failing racks.

**How it showed.** Long after every worker had returned, some still held a stand-in that no file needed.

**Cause.** A stand-in stays until enough of each file's own copies have been hashed and read. The review of stand-ins also went over
the files of a lazy adoption that had failed. Their copies are never hashed after the failure, so it waited for good.

**Fix.** The review passes over failed adoptions. A failure is final, and no job can read such a data set. A stand-in that
another data set needs stays as before.

**Test.** Those seeds, which are among those of `every_promise_holds_when_racks_fail`.

**Cost.** None.
