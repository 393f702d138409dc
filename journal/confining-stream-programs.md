# Confining the programs of a `stream` job

**The problem.** An analyst's script runs as the worker's user, who can read the node's credential. A clean
environment hides nothing from `cat`.

**Options.** Only the last was built.

- Another uid needs a worker that runs as root.
- User and mount namespaces are often switched off for ordinary users, and need a file system put together for
  every run.
- Landlock needs no privilege, and allows by list, so a credential in a place that we did not think of is hidden too.

**What Landlock alone leaves open.** A root worker's child keeps its capabilities, so they are dropped. A script could
connect to a local daemon, or move bytes across the switch without a grant, and could leave its process group and so
outlive a timeout; a seccomp filter denies those calls. Landlock cannot forbid a path inside an allowed one, so a
system folder with a secret below it is allowed piece by piece. It does not cover `chmod`, which stays open and is
documented. Where the kernel lacks Landlock the job is refused; there is no weaker fallback.

The test runs each attack twice, confined and not, and requires it to succeed unconfined: otherwise a mistyped attack
would pass for a blocked one.

**The combiner** is a program that wants sorted input, while the API's `combine` folds two values. Instead of
widening the API, `stream` runs the engine's own `map` and `reduce` on one split, with the combiner as the reducer.
