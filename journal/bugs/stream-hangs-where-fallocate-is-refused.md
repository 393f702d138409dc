# Every stream job hung where another filter refuses fallocate

**How it showed.** Under a seccomp filter that answers `fallocate` with `EPERM`, a job whose mapper was `cat` did not end. It had passed before
[held calls were counted](guards-of-the-disk-harm-sound-stream-programs.md). No release had this bug.

**Cause.** Sluice made a call of its own, and waited without a limit for the kernel to hold it. Another filter's refusal comes first, so the call was never held.

**Fix.** The wait also ends when the call returns. It then has no number, and there is nothing to count, since the command's calls are not held either.

**Test.** `a_program_runs_where_tracing_or_fallocate_is_forbidden`.

**Cost.** Each of Sluice's two calls takes a pipe.

**Left.** A filter that kills whoever calls `fallocate` now ends a `stream` job without a cluster too (`known-issues/filter-that-kills-on-fallocate`). The call could be made in a process of its own, which was not tried.
Workers already made that call. The set `@system-service` of systemd allows it.
