# One error in reading the old folder let `--overwrite` delete the job's input

**How it showed.** An independent tester of the clients found it. A job's `-o` named its own input, an earlier output. That is refused, but if one attempt to open the folder failed,
as with `ESTALE` on NFS, the job replaced its input, with status 0.

**Cause.** The checks for input and for adopted files took a folder that they could not read for an empty one, and the exchange did not depend on them.

**Fix.** Only an error that says that nothing is there counts as that. These checks now share one listing of the old folder, and any other error in it fails the command before anything is
replaced. An argument that cannot be looked at is no longer left out of the check.

**Test.** `a_passing_error_in_reading_the_old_folder_does_not_let_overwrite_delete_the_input` in `end_to_end`.

**Attack.** In about 2,500 runs with injected errors, another independent tester lost no input and opened no private folder. The old programs did so 13 times in 1,431.

**Cost.** Such an error fails a command that might have been harmless. An empty folder that its user may not read is now refused with `--overwrite`, as it was without.
