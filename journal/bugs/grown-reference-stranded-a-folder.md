# A longer reference left a folder without any version

**Found by** an independent test of archived reads.

**How it showed.** A file with reads on the new contig was gone. No update worked, and `init` refused the old reference.

**Cause.** The settings changed for good before any member was looked at.

**Fix.** `init` goes back, and takes the head's members for the files that were counted again. Until the move is complete, `add` counts no new file, which would suit only the longer reference.

**Test.** `a_folder_goes_back_to_its_earlier_reference_if_a_file_is_gone`.
