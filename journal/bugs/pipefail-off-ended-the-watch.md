# `set +o pipefail` ended the watch of a script's pipelines

**Found by** an independent test of `stream`.

**How it showed.** `set +o pipefail; awk -f absent.awk | sort` committed an empty output. So did a script that saved and restored the option.

**Cause.** The line was taken to mean that the script wants no pipeline checked. It is mostly written for status 141, which is excused anyway.

**Fix.** After it, only two things are excused: a search that finds nothing, and a pipeline whose `PIPESTATUS` the next command or function reads. `set +e` still says that the script checks statuses itself, and the manual now says so.

**Cost.** A script that relied on the line to ignore a real failure must test that command. In one that has both the line and `PIPESTATUS`, the last pipeline of an `eval` or of a piped loop is still not seen. Nor is a job that a script disowns, which the same test found.

**Test.** `pipelines_are_still_watched_once_a_script_has_turned_pipefail_off`.
