# A scheduler's folder could be read by every user of its machine

**How it showed.** A scheduler that was started by hand made its folder with mode 755. The log names every user, file
and job.

**Cause.** Only the shipped units and scripts put the folder under a private one.

**Fix.** A scheduler sets its folder to mode 700 at every start.

**Test.** `a_schedulers_folder_is_private` in `server`.

**Cost.** Backups of the folder must be made as the scheduler's user, or as root.
