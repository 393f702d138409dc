# A step of the upgrade brought dropped files back

**How it showed.** An independent test of the upgrade found it. The step for shared storage adopted the whole folder, and the next night counted a lane that had been dropped.

**Cause.** No command adopted only the files that a data set had. Naming them would fail for those that are archived.

**Fix.** The step gives `--no-new-files`.

**Test.** `the_step_for_shared_storage_brings_no_dropped_file_back`, which takes its command from the changelog.
