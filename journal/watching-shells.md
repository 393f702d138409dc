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
- `bash -c` forgets a finished background job at once. A text with `&`, `eval` or `.` is run from a file.

## What it costs

A `while read` loop that echoes 100,000 lines took 7.4 s of user time under bash where it had taken 0.6 s, and 16.9 s under `sh -c` where it had taken 0.2 s.
Those are single runs on a busy machine. Programs are not slowed: the mapper `cat` took 0.09 s before and after.

## Text that the script does not contain

Three kinds of place [hid a failure](bugs/eval-and-posix-bash-hid-a-failure.md) until version 9. To refuse every `eval` and every script on standard input would have shut out conda and the module systems, so each kind was taken by itself.

| Place | Chosen | Rejected |
|---|---|---|
| The last pipeline of `eval` or of a piped loop, after which DEBUG does not run | A trap for CHLD. Bash runs it once the pipeline has ended, while `PIPESTATUS` is still the pipeline's. It changes no status, so it needs no exceptions. | `pipefail` for just that pipeline, as before. It changes a status, so it had to stay off near `grep`, `head` and every test. |
| When to set that trap | Only while a pipeline starts. Bash blocks SIGCHLD just then, which `/proc/self/stat` shows. | Always. In POSIX mode it would interrupt `wait`, and it could run while bash parses a substitution. Not tried. |
| `tool && next` in such text | Once a program has failed, it is looked up in the functions that exist, and in the words of `eval`, expanded again in a subshell. If it is not found, the job fails. | A function in the place of `eval`, which would change `$@`, `local` and `return`. Reading standard input ahead, which would take it from the script's commands. |
| A bash that reads no `BASH_ENV` | A script covers `/bin/bash`, as one covers `/bin/sh`. It starts bash with the traps, and POSIX mode or the caller's own `BASH_ENV` follow. `-i` and `-p` are refused. | Looking for `--posix` in a command's text, which misses a first line, `POSIXLY_CORRECT` and `env -i`. |

So text that cannot be read is refused only when a program in it has failed, or when it starts a pipeline in the background. A "no" from `[` or `grep` is no failure. The hook of micromamba, an activation and a failed activation that is tested all give the plain output.

These are CPU seconds of single runs, on a busy machine.

| Script | Before | After |
|---|---|---|
| A piped `while read` loop over 3,000 lines | 1.7 and 1.8 | 0.47 |
| The same loop from a file | 0.27 and 0.40 | 0.30 to 0.45 |
| That after an `eval` | 1.6 and 1.8 | 1.0 to 1.4 |
| 200 times `bash -c true` | 1.1 and 1.3 | 1.4 to 1.6 |

Reading `/proc/self/stat` before every command of a subshell first made its loops three times slower. It is now skipped for `read`, `echo` and their like.

## What is not seen

A program that exists and fails can go unseen in these places. The output is then that of a plain shell.

- [A job that is never waited for](bugs/job-outlasts-its-script.md), if it fails in the moment before an `exec` or before [a trap](bugs/failure-in-a-trap-goes-unseen.md) calls `exit`. Bash takes its status then, and no command of ours follows.
- Such a job that is ended by a signal from outside the sandbox, in a script that has the word `kill` itself.
- Before `&&` in text that cannot be read, if the script has the same command elsewhere and tests it there.
- `$(<absent)` inside another expansion, in a here-document, or with a name that a substitution gives.

[The differences of dash](bugs/sh-script-gets-the-result-of-bash.md) that we know of are matched or refused. The last two were the words of the shell's own complaints, and a `return` outside a function. Both now fail the job.
A complaint is judged after the fact: the last command was a builtin that failed, a missing program, a failed redirection or a death by a signal, and its standard error may have been kept. Refusing every script with `2>&1` would have been simpler, and would have refused most sound ones.
The first rule for `return` refused every script that ends with a call of a function, since `BASH_COMMAND` still names that function's `return` during the trap for `EXIT`.

A review of the design proposed to delete the watch, run the real shell, and judge only `PIPESTATUS`. That would make `nosuch >f; cat f` succeed again, which is a promise that users have. So the watch stays.
Those places then became assumptions. The argument was that `tool && next` and `tool | head` have the same text, statuses and output whether their author meant a test or a sequence. One author needs the job to fail and the other needs it to succeed, and the watch can see nothing that tells them apart.
So it fails the job, and says what to write.

A review found three mistakes in the handling of checks and background jobs. `sort f | uniq -c | tool` passed for the check `sort -c`. A job that watched for the script's end waited for ever, since the script waited for it. And `$$-1` was read as `$-`. Each has a line in `stream_shells.rs`.
