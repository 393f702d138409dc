# Watching a `stream` script without changing it

## The problem

[`errexit` and `pipefail`](strict-shell.md) were to make a failed command fail the job. An independent test showed that they also cut sound
subshells short and turned conditions round, with status 0. Six of its careless mappers still committed an empty output.

## Options

| option | outcome |
|---|---|
| Keep the options, and add a trap | Not built. No trap runs between `pipefail` and the condition that it changes. |
| Trace all processes, or preload a library | Not built. Either sees each status, but not whether the script tests it. |
| Run each script twice, plainly and strictly | Not built. It doubles all work, and a mapper need not be deterministic. |
| Rewrite scripts with a parser | Not built. It would keep the real dash, but `sh -c` and `eval` need the parser inside the sandbox. |
| Traps for ERR, DEBUG, RETURN and EXIT, through `BASH_ENV` | Chosen. A trap does nothing, or reports to process 1 and ends the try. |

Bash does not tell a trap whether a status is tested. So after a suspicious status, the trap looks the command up in bash's own printing of the script.
Dash has no such traps. A script therefore covers `/bin/sh` and hands the user's scripts to bash, with dash's `echo` and `printf`. It refuses the syntax
that we know the two to read differently. That is a list, and no proof that they agree on all else.

## Wrong guesses

- `PIPESTATUS` does not survive a function's return, so RETURN is trapped too.
- `PIPESTATUS` stays unchanged while the next pipeline starts. Judging each value only once missed two equal failures in a row.
- `pipefail` at the time of `wait` has no effect, since a job keeps the option that it began with. It is now on just while a background pipeline
  starts, and `wait` keeps the resulting status from the script.
- `bash -c` forgets a finished background job at once. A text with `&` is run from a file.

## What it costs

A `while read` loop that echoes 100,000 lines took 7.4 s of user time under bash where it had taken 0.6 s, and 16.9 s under `sh -c` where it had taken 0.2 s.
Those are single runs on a busy machine. Programs are not slowed: the mapper `cat` took 0.09 s before and after.

## What is not seen

A program that exists and fails can go unseen in these places. The output is then that of a plain shell.

- Before `&&`, in text that the script does not contain: a script on standard input, or what `eval` puts together. No trap is told that text.
- In [the last pipeline of `eval` or of a piped loop](bugs/last-pipeline-goes-unseen.md), if `grep` or `head` is in it or just before it, or its text has a condition or comes from a substitution, or the script tests that `eval`, its function or any block.
  Even `grep -v` next to last is enough, as in `zcat $f | grep -v '^#' | cut -f1`. "Just before" means a `head`, `cmp`, `grep -q`, `sed q` or `awk` with `exit` among the latest seven commands, in any pipeline.
- In such a pipeline whose last command is also written before a pipe elsewhere, as in `do tool | sort; done | sort | uniq`.
- `$(<absent)` among arguments, and anything under `bash --posix`, which reads no `BASH_ENV`.
- [A job that is never waited for](bugs/job-outlasts-its-script.md), if it fails in the moment before an `exec` or during an EXIT trap that calls `exit`, or if the script has such a trap and uses `kill`.
  The same goes for the start of a background pipeline that has failed before an `exec`, or whose rest outlasts a subshell by over a second.
- Such a job that is ended by HUP, INT or TERM, or by KILL once any script of the try has used `kill`, or has that word and an EXIT trap.
- An untested `grep` that finds nothing in the last pipeline of a block, if a later line has the like of `x=$(...) || true`.

Watching those last pipelines has a cost. A review measured a piped `while read` loop over 3,000 lines at 3.0 s, where it had taken 0.66 s.

[The differences of dash](bugs/sh-script-gets-the-result-of-bash.md) that we know of are matched or refused. The last two were the words of the shell's own complaints, and a `return` outside a function. Both now fail the job.
A complaint is judged after the fact: the last command was a builtin that failed, a missing program, a failed redirection or a death by a signal, and its standard error may have been kept. Refusing every script with `2>&1` would have been simpler, and would have refused most sound ones.
The first rule for `return` refused every script that ends with a call of a function, since `BASH_COMMAND` still names that function's `return` during the trap for `EXIT`.

A review of the design proposed to delete the watch, run the real shell, and judge only `PIPESTATUS`. That would make `nosuch >f; cat f` succeed again, which is a promise that users have. So the watch stays as it is, and gets no further work.
The places above are now among the assumptions. The proof is that `tool && next` and `tool | head` have the same text, statuses and output whether their author meant a test or a sequence. One author needs the job to fail and the other needs it to succeed, and the watch can see nothing that tells them apart.
Where it has the text it fails the job and says what to write. Where it has not, the answer is the plain shell's.

A review found three mistakes in the handling of checks and background jobs. `sort f | uniq -c | tool` passed for the check `sort -c`. A job that watched for the script's end waited for ever, since the script waited for it. And `$$-1` was read as `$-`. Each has a line in `stream_shells.rs`.
