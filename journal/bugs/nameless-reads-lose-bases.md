# Reads without names were all each other's mates

**How it showed.** With `--count-mates-once`, ten reads named `*`, whose mates were missing, gave 155 of their 200 bases, with status 0.

**Cause.** Mates are brought together by their names. In SAM, `*` says that the name is not known, but it was taken for one.

**Fix.** A read that falls under the rule for mates and has no name fails the job, and the message names the file. To pair such reads by their
positions would only make the mistake rarer, since two fragments can have the same ends. CRAM that has dropped the names of mates that it links is still read.

**Test.** `a_mate_without_a_name_is_refused` in `variants`, which fails without the fix.

**Cost.** A file without names is refused with this option even if no mate is missing, when its answer used to be right.

**Left.** Reads that share any other name say that they are of one template, and are believed.

An independent check wrote 7,600 reads, with missing and filtered mates among them, as CRAM with `lossy_names=1` in five ways: versions 3.0 and 3.1, two sizes of small slices, and no reference.
Each gave the rows of the BAM with `--count-mates-once`. With every name replaced by `*`, SAM, BAM and two kinds of CRAM were refused.
