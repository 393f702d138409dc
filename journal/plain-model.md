# A plain model of the counting rules

**The problem.** `--min-alt-fraction` dropped some long insertions and deletions (*indels*) on one machine and in one stage, and the job exited 0.
A long indel has a record of its own, which follows its sample's [pileup](pileups.md) and has no depth. The reducer took the depth
from the pileup that it had decoded last. Then a speed-up skipped the decoding of pileups that had no candidate for a row, and
the depth became that of an earlier sample. 789 tests missed this. Those that compare with samtools use large, noisy
cohorts, in which every pileup has a candidate.

**The fix.** The search for rows now keeps nothing from one record to the next. It passes a long indel on whatever
its depth, and the writer of the row, which has every count, decides. Two stages had always worked that way.

**The model.** `crates/sluice/tests/model/rules.rs` is the counting rules as a program of under 400 lines, with no windows,
no codes and no shortcuts. The test around it makes a cohort and a combination of all options from a seed, and runs
the public command four times: on one machine in each format, and on a real cluster in one stage and in two. It uses
no interface of the engine but the command line, so it survives any change to the records and the parts.

What matters in the generator is that files differ. Two in five have no errors at all, some have no reads, and
others are as noisy as nanopore reads. With that, the bug showed in the first 40 cases, three times.
`scripts/mutation-tests.sh depth-of-another-sample` puts it back.

[Waves](sites-first.md) end early only if the mapping outlasts a wave's stages, so those cases use up to 300 splits. The test counts the
cases in which a part was made before the last split was mapped, and fails if they are under one in twenty. They were
54 of 300. One file in ten claims an order that it does not have.

A long run of the finished engine compared 3,344 new cases, 1,034 of them with waves that ended early, and found nothing.
It took 11 minutes on 4 cores. At commit 12109059, after the last change to how reads are counted, all three of the model's tests ran on
new seeds for the full hour, at low priority on a very busy machine, and found nothing.

Five faults that were planted in later speed-ups were each found within 60 cases: two in the rule by which the first
stage skips single reads, two in the lookup of holes, and one in the backlog of unsorted reads.

**The audit.** Each other shortcut on the counting paths was read with the question of what it assumes.

| shortcut | why it holds |
|---|---|
| The search for rows decodes only the alleles of a pileup. | It needs no depth until it has a candidate, and then decodes that pileup whole. |
| The first stage caps counts at the threshold. | A capped count keeps its allele whatever the cohort's sum, and the last stage has the true counts. |
| An answer of all zeros is not sent. | The reducer's counts begin at zero. |
| A row is checked again only if a fraction is set. | Otherwise the candidates are exactly the rows. |
| Builders are emitted when sorted reads have passed them. | A window that is emitted twice is added up later. |
| Noisy reads are projected, and low qualities are trimmed from the ends. | Neither is done where the quality 0 counts. |
| A fraction was compared as `reads >= fraction * depth`. | **It did not hold.** In floating point 0.28 × 25 exceeds 7. Of the fractions with two decimals, twelve were affected; none is a multiple of 0.05 but 0.55. It is now `reads / depth >= fraction`. |

**A false alarm.** The model reads each file as samtools prints it, and one CRAM file disagreed. samtools 1.16 sets
the flag 0x1 on any read from CRAM that has 0x20, while the engine keeps the flags that were written. The generator
now leaves such reads out of CRAM.

## The confusions' hour

With the rule for a sheet's lines that name only a group (eb1673f6), `nights::confusions` ran for an hour on new seeds: 1,901 cases and 9,139 nights, with no difference from the model.
