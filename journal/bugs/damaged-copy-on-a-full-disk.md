# A damaged copy on a full disk was never replaced

**Found by** an independent test of failing disks.

**How it showed.** The worker had a second, empty disk, but the upload stayed at one copy.

**Cause.** A new copy always went to the disk that had the old one.

**Fix.** It goes there only if that disk takes its turns. A damaged copy is deleted once another disk of the worker has a sound one.

**Test.** `replace_a_damaged_copy_on_another_disk`, in the suite `full_disk`.
