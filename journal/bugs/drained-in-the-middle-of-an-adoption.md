# A worker was shown as drained while an adoption was hashing its files

**How it showed.** An independent tester of the operator's tools found it. A worker was drained while `data adopt` was hashing a file that only it had. It was shown
as drained at once, and was switched off. The adoption then took it for retired, and ended without that file, with a warning.

**Cause.** `drained` asked the catalog and the running jobs, but not the adoptions that were under way.

**Fix.** A worker is not drained while an adoption has asked it for its files, or a first night still lacks its listing. After that the catalog speaks for those files.

**Test.** `a_worker_is_not_drained_while_an_adoption_waits_for_its_files`.

**Attack.** Another independent tester began drains before, during and after a first night, also across a restart of the scheduler. Each ended in about 4 s.

**Cost.** A drained worker that still runs is shown as `draining` during each adoption.
