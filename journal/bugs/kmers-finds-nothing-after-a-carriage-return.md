# `kmers` found nothing in FASTA whose lines end in a carriage return

**Found by** an independent test of files as people save them.

**How it showed.** The output was empty, with status 0.

**Cause.** Only a line feed ends a line, so the whole file was one name.

**Fix.** A carriage return that more of the line follows fails the job, and the message says how to convert the file.

**Test.** `damage_is_rejected_by_name_wherever_the_splits_fall`.

**Cost.** A stray carriage return inside a line, which was passed over, now fails the job too.
