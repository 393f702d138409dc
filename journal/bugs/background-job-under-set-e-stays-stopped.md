# A background job under `set -e` stayed stopped

**Found by** a review of the fix for jobs that outlast their script.

**How it showed.** `set -e; sleep 1 & cat` never ended.

**Cause.** The subshell that lets the stopped jobs go on inherited `errexit`, and ended at its `read`.

**Fix.** That `read` may fail.

**Test.** A line of `a_sound_job_may_outlast_its_script`.
