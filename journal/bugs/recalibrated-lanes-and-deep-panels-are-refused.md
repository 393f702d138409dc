# Recalibrated lanes and two runs of a deep panel were refused as copies

**Found by** an independent test of the counts and questions. The first was a known issue.

**How it showed.** A job failed for equal reads over two single-end runs of a deep panel with flat qualities. It did so too over lanes or people whose qualities follow from their bases, as after recalibration by one table.

**Cause.** Deep runs without their duplicates have a read at every position, and so agree in most contents. They were meant to be excepted, but their density was measured over all that lies between the targets too. And three equal reads with equal qualities were taken for proof.

**Fix.** The density is taken from the sketch's depth too, if each file has reads that the other lacks. Equal qualities without equal names count only if one file's sample is within the other's, or most single reads agree. Smaller overlaps are left to the sketches and the anchors, which measure chance on the files.
Members of version 7 have neither, and keep the old rule.

**What failed.** To compare the files by their names cannot clear them, since a renamed copy has no name in common either.

**Test.** `two_runs_of_a_deep_panel_pass_without_their_duplicates_and_a_renamed_copy_does_not`, `lanes_pass_though_most_qualities_follow_from_the_place`, which was expected to fail, and `a_sequencers_lanes_and_people_pass_though_all_qualities_follow_from_the_bases`.

**Cost.** A small overlap between renamed files now has one rule fewer to find it.
