# A disk that was never mounted passed for an empty subfolder

**How it showed.** An independent test of input left a bare mount point beside a mounted one. Adoptions and jobs counted half of the files.

**Cause.** Only a folder without any file below it was doubted.

**Fix.** Every empty subfolder is doubted, unless a disk is mounted on it. A job by path and `data adopt` are refused, and a first night waits. No program can tell a bare mount point from a folder that is rightly empty, so the user says so, with a marker in it.

**Test.** `an_empty_subfolder_may_be_a_disk_that_is_not_mounted`.

**Cost.** A folder with an empty `tmp` in it is refused too.
