# An overwrite deleted the input of a first night that waited for its worker

**How it showed.** An independent test of overwrites submitted a job with `--adopt` of an earlier output while its worker was down. Two overwrites deleted that output, and the job counted another.

**Cause.** The leader told only of files that had been listed, and the client ignored the notes of the cluster that it had asked.

**Fix.** The leader also tells of every adoption that is under way, lazy or not, whose folder may reach the destination from any root. For those the client heeds its notes too, since only they follow links.

**Test.** `overwrite_spares_the_folder_of_an_adoption_that_no_worker_has_listed`.

**Cost.** While an adoption waits, an output below its folder cannot be overwritten, unless the adoption is for files of another kind.
