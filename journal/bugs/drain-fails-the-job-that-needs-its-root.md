# A drain fails the running job whose file only that worker can read

**How it showed.** An independent tester of the operator's tools found it. A job read a path under a root that only one worker has, and that worker was drained.
The job got no further, and failed after `--input-timeout` as for a wrong path. Nothing is lost.

**Cause.** A draining worker maps nothing, even if no other can read the file.

**Fix.** None was tried. It changes who may map what, and was found too late for that to be tested well.

**Test.** `known-issues/drain-fails-the-job-that-needs-its-root` is expected to fail.
