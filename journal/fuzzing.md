# Fuzzing

**The problem.** Input must never cause a panic, and tests only try what their author thought of.

**What there is.** `fuzz/run.sh` runs five libFuzzer targets with AddressSanitizer and overflow checks. Mutated
bytes almost never pass a checksum, so the segment and BAM targets also wrap their input in blocks whose checksums are
right. The readers' targets cut each file in two, and demand the same output as from the whole, or a refusal both ways.
A seeded mutation test of the frames, which also counts allocations, runs with the ordinary tests.

**First runs,** on a busy machine:

| target | inputs | seconds | found |
|---|---|---|---|
| `wire` | 3,437,529 | 121 | nothing |
| `lines` | 166,456 | 121 | nothing |
| `kmers` | 679,625 | 302 | nothing |
| `variants` (BAM) | 97,117 | 303 | nothing |
| `segment` | 1,810,172 after the fix | 181 | within seconds, two counts whose sum overflows |

The overflow needs a forged segment with a right checksum, but a release build would have wrapped it silently. It now
fails the job, and the input is kept as a seed.

These runs are short, and `variants` is slow, as each input is mapped four times and reduced twice. They show that the
targets work, and not that nothing is left.

## The map's fast paths

No target reached the map [by columns and planes](real-genomes.md): `variants` has no seed of CRAM, and a mutated one would fail its checksums.
`paths` writes each mutant again with right checksums, and compresses its blocks with one of six forms of rANS. Zeros before the end marker make the file seem to have up to 30 GB, since
only a large file's reads are passed over by the samples. It then maps the file twice. One map has runs of plain reads and any width of vectors, and the other has neither.
Both must give the same pileups, counters, fingerprints and samples, or the same error. The coverage of the four seeds showed that they reach the runs of both formats and both decoders of marks.

| target | inputs | seconds of all processes, on a busy machine | found |
|---|---|---|---|
| `paths` | 232,762 | 4,200 | nothing |
| `rans` | 137,681 | 601 | nothing |
| `inflate` | 90,083 | 201 | nothing |
| `variants` | 63,452 | 301 | nothing |

Both maps of `paths` share the tally. So 1,624 files of its corpus were also counted by 9f91f8c7: 211 gave the same rows, and both builds refused the other 1,413.
`paths` takes only about 55 inputs a second, and its files have at most three slices of one contig, so it never fills all sixteen lanes with qualities. `rans` does that, with short blocks.
