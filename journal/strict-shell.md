# A `stream` command that fails, fails the job

The options that were chosen here changed sound scripts, and [traps have replaced them](watching-shells.md).

## The problem

A mapper such as `cat >f; nosuchtool f >g; cat g` gave an empty output with status 0, and "command not found" was dropped. Only the command line itself had
`pipefail`. A shipped script had no option at all.

Meanwhile 233 lines guarded against one rare member of this class, a script that ignores a full disk. They searched standard error for "No space left on device",
tried to tell a report from a quotation of the input, and held each large `fallocate` in a seccomp filter. They caused seven known issues, and four of those
failed sound programs.

## Options

| option | outcome |
|---|---|
| Search standard error for more messages, such as "command not found" | Not built. It depends on the language and the locale, and a log as input defeats it. |
| Fail on any standard error | Not built. samtools, bwa and Java write there when all is well. |
| `bash -e -o pipefail` for the command line | It misses shipped scripts, which is where the long pipelines are. |
| `SHELLOPTS` and `BASHOPTS` in the environment | Chosen. Every bash below takes them. |
| Mount bash over `/bin/sh`, so that `sh` takes them too | Rejected without a trial. `echo "a\tb"` prints a tab in dash and not in bash, so a working mapper would give other keys. |

A shipped script for `sh` first got `-e` in its first line. A trial by someone else then met `missing | cut -f1` in such a script at once, and dash has no `pipefail`. So it
is now run by bash, with dash's `echo` as a function. `xpg_echo` would do the same, but would pass through `BASHOPTS` to every bash below.
That leaves a failure early in a pipeline of an explicit `sh`, `<(...)` in bash, and programs in other languages
that ignore errors. Their status and output equal a sound program's, so the user must see what they said: standard error is now a warning in the report.

## How a warning travels

Adding it to a map's accumulators would have been exact, but a reduce has nothing of the kind, and a `Part` is copied all over the leader. So a warning is a message of
its own, which the worker sends before the task's result. The leader keeps five and counts the rest. A change of leader loses them, and a try that is not used may
add one. Neither changes an answer.

## What it costs

`grep` without a match, `((n++))` from zero and `wait` for a killed child now end a script. One of our own tests had the last of those. `--lenient-shell` turns the options off.
The tests of the limits on processes and disk use it, since their point is that a careless script cannot overlook a limit.
