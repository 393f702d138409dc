# Splitting text

**The problem.** A worker holds its split, the file's head and 72 kB beyond the split, but nothing before it. Lines
may be as long as a chromosome.

**Lines and words** belong to the split that holds the separator *before* them. No split looks back, none guesses, and
one that lies inside a long line reads nothing beyond itself.

**FASTA** cannot use that rule: one mapper would read a whole unwrapped chromosome, mostly from other workers. Nor
can it start at its first byte and guess that it is in sequence, since with short reads a boundary often falls in a
name. Splits hand over at the first newline within 4 kB of their boundary, or else in mid-line, guessing sequence.
The guess is part of the seam, so a name of over 4 kB costs a second try and not a wrong count.

**FASTQ** has no local sign of a record's start, as qualities may begin with `@` or `+`. A split takes the first line
from which two records parse, and the seams check it. The tests draw qualities from `@+AC` alone, and require each of
600 mutated files to give the same counts, or to be rejected alike, whole and split.

**BGZF** is split by its blocks. A record belongs to the split in which the block with the newline
before it begins. A boundary names the block of the last byte *read*, not of the next one, so two
splits agree on it without looking ahead, whatever empty blocks lie between. Anything that is not a
sound block makes the file indivisible, and the ordinary gzip reader then accepts it or says what is
wrong. That one rule covers plain gzip, gzip appended to BGZF, and damage.

**Mending wrong guesses side by side.** Only the first wrong split of a file has a certain start, so they were mapped again one
after the other, each in a round of its own. Now every split that disagrees with its neighbour is given that neighbour's end as a
*likely* start. The job takes it for certain, so the worker reports any failure as a wrong guess. Nine wrong guesses in a row take two
rounds in place of nine.

A wrong guess can spoil a split's end too, and then its right neighbour looks wrong. Mending that one from the spoiled end would spoil the
next, and the error would run ahead of the mending to the end of the file. So a likely start is given once, is never passed on, and is
not given to the last of several splits that disagree. A test tries all 512 patterns of nine splits: only a wrong guess and its
neighbour are mapped again, and twice at most. Where wrong guesses are neighbours and spoil their ends, that can be more rounds than before.
