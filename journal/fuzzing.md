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
