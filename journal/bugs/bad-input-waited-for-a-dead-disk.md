# A job with bad input waited for a worker whose disks were dead

**Found by.** The checker's nights with a dead disk.

**How it showed.** A file's header did not fit the sample sheet, and all workers had the file. The job stood for over three minutes, where it should have failed at once.

**Cause.** A complaint may be about one copy, so the job asked every holder. One of them was up, and could run no task.

**Fix.** The job fails once three copies are bad, the last two with the same complaint. Two are enough if all other holders are up and failing.

**Test.** `a_file_that_all_sound_holders_find_bad_is_not_kept_for_one_whose_disks_are_dead`.

**Cost.** A job fails if three copies have the same damage, though a fourth may be sound.
