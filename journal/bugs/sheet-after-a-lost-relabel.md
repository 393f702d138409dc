# Changes left out a column after a restore had lost a relabel

**Found by** the years, with seed 6101.

**How it showed.** A night's output was removed, a later sheet gave its files other names, and one file was dropped. The next changes called the new name withdrawn, and never the one that had been delivered.

**Cause.** A restore that has lost a relabel unsettles every lane, so the next sheet may give them to others. The earlier job was still taken to have the recorded names, which only a relabel had ever ended.

**Fix.** A sheet that moves a lane ends that too, and so does a job's own sheet if another has been recorded meanwhile. The night then asks for `--since`.

**Test.** `a_sheet_that_follows_a_lost_relabel_does_not_give_its_names_to_an_earlier_night`.
