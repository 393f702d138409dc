# A job waited for an adopted file that had been deleted

**Found by.** An independent test of the promise that a wrong path fails a job at once.

**How it showed.** One file of an adopted folder was deleted. All holders were up, yet the job waited for the whole of `--input-timeout`.

**Cause.** A worker said the same of a deleted copy as of one that it may not read just now, so the leader took each for one that may come back.

**Fix.** A worker reports a copy as deleted if its folder is there, has other files, and no mount is known to be missing. The job fails when every holder has said so in its
present session, after its time for late mounts. A holder that is off the roster is not waited for. While the file has a stand-in, or its copies are still being sought, all
workers must be up. To fail on every refusal was the first idea, but a folder that is moved away and back must only cost time.

**Test.** `gone_for_good.rs`, which also has a holder that is down.

**Cost.** A file that is moved out of its folder for a moment, on all holders, can now fail a job. One whose whole folder is gone or empty is still waited for.
