# An upload that version 4 had edited is refused when it is repeated

**How it showed.** An independent check made a data set with the previous release, edited it, upgraded the cluster, and repeated the `data put` with its
token. The repeat was refused, and changed nothing.

**Cause.** A repeat is compared with the files that the data set was made with. Version 4 kept only the files that it has now.

**Fix.** The first edit of such a data set notes the files that it had until then. That covers edits after the upgrade, which lost them too, and those that are replayed from the log of version 4.
It holds for adoptions as well. The data set's id stays as it was.

**Test.** `an_upload_of_version_4_is_known_by_its_first_files_after_edits`. In the check that showed the bug, both uploads are now confirmed from the old disks.

**Cost.** Schedulers whose last snapshots of version 4 lie on either side of the edit differ in this note, so one may confirm a repeat that another would refuse. Neither changes anything.

**Left.** A first edit that is in a snapshot or a backup of version 4. `known-issues/old-upload-that-was-edited-is-not-repeated` is expected to fail. No fix can cover all of it: an upload of `a` and `b`
from which `a` was dropped leaves the same catalog whatever `a` held. To accept every repeat would confirm files that were never stored. Where edits have only added files, the first ones might be
worked out from the hashes of the edits' requests. That was not tried.

**An independent attempt to break the fix** looked for an entry of the log that schedulers with and without the note would apply differently, and by reading found none. The leader answers the repeat of an
upload or an adoption that it knows without proposing anything. On the previous release it then made an upload, an adoption and two lazy adoptions, and edited them before or after
the upgrade. Each repeat was confirmed, and refused once a file had changed.
