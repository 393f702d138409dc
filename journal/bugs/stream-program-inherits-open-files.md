# A stream program got the files that were left open for its worker

**How it showed.** A mapper that listed `/proc/self/fd` had a pipe of the shell that had started Sluice. It could read a file that was left open in that way.

**Cause.** Sluice's own files are closed when it starts a program. Those that it has inherited are not, and bubblewrap passes them on.

**Fix.** Before bubblewrap starts, all descriptors but the standard three and its own pipes are marked to be closed.

**Test.** `a_command_gets_no_file_that_was_left_open_for_sluice`.

**Cost.** None.

**A second fix.** The call that does this needs Linux 5.11, and Rocky 8 has 4.18. So the descriptors in `/proc/self/fd` are now marked one by one as well, which costs a listing for each command.
`a_command_gets_no_open_file_on_a_kernel_without_close_range` refuses that call with a seccomp filter. No old kernel was tried.
An independent check left open a folder, an `O_PATH` descriptor and one above the limit on open files, and had the call refused with three different errors. No program got any of them, while those of 7f6023c8 got all.
