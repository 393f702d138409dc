# The upload of a rescued file deleted its stand-ins

**Found by** an independent test of the operator's tools.

**How it showed.** Only stand-ins were left of a file, so its owner got it and uploaded it. After a restore of the last backup it had no copy.

**Cause.** A stand-in whose content no adopted file had any more was taken to be of a removed file.

**Fix.** It stays in the trash while an uploaded file has that content.

**Test.** `an_upload_in_its_files_place_leaves_a_stand_in_in_the_trash_until_it_is_removed`.

**Cost.** A removed file's stand-in also stays there if another data set has uploaded the same.
