# Recalibrated lanes and two runs of a deep panel were refused as copies

**Found by** an independent test of the counts and questions. The first was a known issue.

**How it showed.** A job failed for equal reads over two single-end runs of a deep panel with flat qualities. It did so too over lanes or people whose qualities follow from their bases, as after recalibration by one table.

**Cause.** Deep runs without their duplicates have a read at every position, and so agree in most contents. They were meant to be excepted, but their density was measured over all that lies between the targets too. And three equal reads with equal qualities were taken for proof.

**Fix.** Such runs are now also excepted if each lacks most of the other's rare k-mers, which are its errors. Recalibrated lanes are still refused.

**What failed.** To compare the files by their names cannot clear them, since a renamed copy has no name in common either. To take the density from the sketch's depth still refused a panel whose targets are narrower than its reads. To ask the anchors' rule for a copy let two renamed copies pass that had each lost a twentieth of the reads, which is now a test.

One rule let the recalibrated lanes pass, and was taken out again. Where a file repeated the qualities under a k-mer, equal qualities without equal names counted only if one file's sample was within the other's, or most single reads agreed. But a NovaSeq's binned qualities repeat too. An independent test found that 25 of 28 renamed half overlaps with such qualities then counted twice, and all had been refused before.

**Test.** `two_runs_of_a_deep_panel_pass_without_their_duplicates_and_a_renamed_copy_does_not` and `a_renamed_half_is_refused_though_a_sequencer_has_binned_its_qualities`. `lanes_pass_though_most_qualities_follow_from_the_place` and `a_sequencers_lanes_and_people_pass_though_all_qualities_follow_from_the_bases` are expected to fail.
