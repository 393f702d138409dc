# A power cut emptied the settings of a new cluster

**How it showed.** An independent tester of the operator's tools cut the power just after `cluster up` and a confirmed upload. All settings
were then empty files, and the cluster would not start. By reading, `cluster init` and the installer had the same fault.

**Cause.** None of them synced what it wrote. Credentials were synced, but not the folders that hold their names.

**Fix.** Settings and the record of `cluster up` go through `write_durably`. The authority syncs its folder after it has issued, and the
folders above when it is made. The installer syncs each file before it gives it its name, and the file systems at the end.

**Test.** `settings_and_credentials_are_on_the_disk_before_they_are_confirmed` follows the system calls, and so covers any file that
is added later. `deploy/systemd/test-installer.sh` checks the installer.

**Attack.** Another independent tester found that the first version made `cluster init` fail below a folder that its user may not search.
That is mended, and `credentials_can_be_made_below_a_folder_that_may_not_be_searched` shows it.

**Cost.** `cluster up` makes four more syncs for each node, and the installer waits for the machine's disk.
