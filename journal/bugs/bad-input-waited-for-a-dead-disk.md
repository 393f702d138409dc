# A job with bad input waited for a worker whose disks were dead

**Found by.** The checker's nights with a dead disk.

**How it showed.** A file's header did not fit the sample sheet, and all workers had the file. The job stood for over three minutes, where it should have failed at once.

**Cause.** A complaint may be about one copy, so the job asked every holder. One of them was up, and could run no task.

**Fix.** The job fails once two copies have had the same complaint, if all other holders are up and failing.

**Test.** `a_file_that_all_sound_holders_find_bad_is_not_kept_for_one_whose_disks_are_dead`.

The first fix also gave up after any three. A review found that a sound copy was then left untried, since every changed copy gives the same complaint.
