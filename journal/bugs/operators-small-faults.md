# Small faults in the operator's commands

**How it showed.** The installer gave a revoked machine a new credential, reset a node's `dir`, and could be read by all
when it was saved. `unshare` said that nobody had a place which a wider share still covered. An empty folder on S3
failed a job, and a key with a tab was blamed on the AWS settings. The example workflow cut samples' names at a space.
In the operator's guide, the example of `drain` used a name that no installed worker has, and the scheduler's user could
not read the backup.

**Cause.** Each was an oversight of its own.

**Fix.** The installer refuses the first two, keeps edited settings, and gives its file mode 0600. The messages, the
listing, the workflow and the guide are corrected.

**Test.** `an_installer_is_private_and_lets_no_revoked_machine_back_in`,
`unshare_tells_of_a_share_that_still_covers_the_place`, and for the empty folder
`overwrite_replaces_only_delivered_objects_and_a_winner_clears_up`. `deploy/systemd/test-installer.sh` tries the node's
`dir` and the guide's commands. The key with a tab and the workflow's names have none.

**Cost.** None.
