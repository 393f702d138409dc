# A hung disk kept a withdrawn person's pileups on the sound ones

**Found by** an independent test of the operator's tools.

**How it showed.** The first of a worker's two disks was frozen during a withdrawal. Her kept pileups stayed on the second.

**Cause.** One call tried each run on every disk in turn, and waited for the hung one.

**Fix.** Each disk gets a thread of its own.

**Test.** None in the suites, since to freeze a file system needs root and a loop device. The tester's script was run before and after.
