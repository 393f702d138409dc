# The watch over `stream` scripts hung on a long `eval`, and missed two kinds of failure

**Found by.** An independent review of the latest changes to that watch.

**How it showed.** An `eval` that named a variable of 24 KB did not end. A short output was committed when a background job got SIGKILL after its script had ended.
So it was when a piped loop failed before `sed s/.fastq//`, or in a script with `t=$(mktemp) || exit`.

**Cause.** Bash matches `*@(...)*` in cubic time. The reaper took every SIGKILL for the script's wish. Any `q` passed for sed's command, and any bracket for the end of a block.

**Fix.** Plain patterns search the text of `eval`. A shell tells the reaper before its script uses `kill`, and only then is SIGKILL excused.
The `q` must have no letter beside it, and a block must end as bash prints it.

**Test.** `an_eval_of_a_long_text_ends` and the two tests after it in `stream_shells.rs`.

**Cost.** A job that outlasts its script and gets SIGKILL from a program, such as `pkill -9`, fails the try. [Some places](../watching-shells.md#what-is-not-seen) stay unseen.
