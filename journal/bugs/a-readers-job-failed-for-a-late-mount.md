# A reader's job failed because one holder lacked its disk

**Found by** an independent record of clients' requests.

**How it showed.** The job of somebody with whom an adopted data set was shared failed as "outside the folders that are shared with you", though the other copy was sound.

**Cause.** Only the file's own path is opened to her. The walk to it stopped at the missing folder, which is not shared.

**Fix.** A missing folder on the way to a shared path is reported as missing.

**Test.** `a_reader_waits_for_a_holder_whose_disk_is_not_mounted`.
