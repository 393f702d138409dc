# A stream program filled the disks

**How it showed.** One analyst's mapper filled the workers' disks. Other jobs were refused, and the schedulers that shared those
disks exited.

**Cause.** Nothing bounded the sandbox's folder.

**Fix.** Whoever runs the command looks at the disk's room and inodes, every 2 to 100 ms, and stops the command when a quarter of
what it began with is left, or 4 GiB. If removing its folder frees much, that is the job's failure, and otherwise the disk's. A
limit on the length of a file was tried and dropped: a script that ignores the error would give a short answer with status 0.
`/dev` is read-only, and `/dev/shm` is a folder on the same disk. A scheduler whose disk is filled by something else still exits; that is a
known issue.

**Test.** `a_program_is_stopped_before_it_fills_the_disk`.
