# Under the shipped unit, an unmounted `/home` passed for mounted

**How it showed.** An independent tester of the operator's tools gave workers the root `/home`, which `/etc/fstab` named, and left it unmounted on one.
With the mounts that `ProtectHome=read-only` makes, an adoption left out that worker's files, and the job's counts were short. systemd itself was not run.

**Cause.** systemd binds a folder to itself to make it read-only or writable. The worker believed every line of `/proc/self/mounts`.

**Fix.** It reads `/proc/self/mountinfo`, and passes over a mount that shows the very folder that it covers. A line of `/etc/fstab`
or a unit that binds a folder to itself is passed over too.

**Test.** `a_bare_mount_point_that_is_bound_to_itself_does_not_pass_for_mounted`.

**Attack.** Another independent tester found that the first version passed over any line whose source read like its point, as a tag of virtiofs may.
Only `bind` and `rbind` are passed over now, and the unit test of `mounts.rs` has both kinds of line.

**Cost.** A worker of an earlier, unreleased build may have remembered such a folder as a mount. It then says what to do.
