# A failure in a `stream` script's trap went unseen

**Found by** a review of [the watch](../watching-shells.md). Trying its forms showed that the known issue was too narrow.

**How it showed.** `trap 'tool && next; other' EXIT` committed a short output when `tool` failed. So did `trap 'tool; other' EXIT`, and a trap that only calls a function, which was the advice for avoiding this.
A background job was not judged at all if its script had an EXIT trap and the word `kill`, or if TERM ended it.

**Cause.** While a trap runs, `BASH_COMMAND` names the command that it has interrupted, even inside functions. The watch looked that command up, and found nothing wrong with it. It also took a trap's failure for the script's own last one.

**Fix.** `jobs/src/stream/shells/traps.bash` marks the start and the end of each trap. A bad status in between is harmless only if every command that could have given it is harmless, in the traps' texts and in the functions that they name.
ERR tells whether it may have stood before `&&`. `rm`, `kill` and their like are harmless, since they cannot cut an output short. A pipeline in a trap's background is refused, and so is `&&` in a trap that the script's very last command sets,
since that trap runs before it can be marked.

A trap's `kill` now dismisses just the jobs that it names. HUP, INT and TERM dismiss a job only in a script that has the word `kill`.

**Tried in vain.** Bash names a trap's commands only in a subshell, where `wait` and `exit` would mean something else. A function cannot stand in for `exit` or `trap` in POSIX mode, which is why [a moment](../watching-shells.md#what-is-not-seen) is left.

**Cost.** A sound trap is refused if one of its tests says no while an untested program could have given that status, as in `if cat absent; then :; fi; cd dir && tool`. The message names `--lenient-shell`.

**Test.** `stream_traps.rs`.

**A review of the fix** found that a function which ends with `trap` was taken for the script's end, so that every later failure was judged by the trap's text. A trap is now known to have ended once `BASH_COMMAND` moves.
It also found ordinary clean-ups that were refused: `&&` inside `[[ ]]`, `cd dir && rm` beside a test, `xargs kill`, and `sleep` beside a `kill` that says no. Those pass now. A `set +e` anywhere in a trap still excuses all of it.
