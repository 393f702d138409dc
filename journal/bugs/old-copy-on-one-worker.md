# One outdated copy failed every job

**How it showed.** A worker came back with an older version of an adopted file. Jobs failed, although two other workers had the right one.

**Cause.** A changed copy was a fatal failure, as it is for a file that has no hash.

**Fix.** If the catalog has the hash, a copy of another length or content is bad input on that worker alone, and the job reads another.

**Test.** `an_outdated_copy_is_a_lost_one`.

**Attacked.** An independent check gave one of three holders other bytes of the same length and time, and emptied the second one's copy, while both
were down. After their return and a change of leader, a job in splits of 32 kB gave the rows of the adopted file.

**Cost.** None.

**Later.** That also hid [a corrected copy](job-counts-the-other-copy-of-a-rewritten-file.md). Now only a copy that is the beginning of its file is gone round.
