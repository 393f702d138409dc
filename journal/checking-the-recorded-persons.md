# Checking the recorded persons, the blobs' labels and the declared copies

Version 8 changed how the catalog knows whose reads are, what a blob holds, and how many copies a file should have. The [independent check](../checker/README.md) had
none of that in its load: it never withdrew a sample that a sheet had renamed, and the years had no rollback. Someone who wrote none of that code listed
[the new promises](../checker/PROMISES.md) from the manual (N1 to N7, W9 to W13, D18, D19 and A26), and added them.

## How they are judged

The cohorts' clients race each other, so their judge must accept any state that a data set may have had. That would leave a refusal open either way. So the new
client, [the registry](../checker/README.md#the-registry), does one thing at a time beside them, under the same faults. A ledger of about 130 lines follows its acts, and says what
each must give: a table, a refusal, or a list of outputs. `data ls` is compared with the ledger after every act.

Two outcomes are left open, since the manual does not decide them. One is a sheet that uses the name of a sample that has no file any more. The other is a
withdrawal without `--confirm` of a sample whose headers differ only in files that have left.

## What was found

None of these lost data or changed a count. The first two were found on builds before that of the verdicts.

| What | Outcome |
|---|---|
| `data ls --samples` went by the outputs' column names. It missed those that held a sample under another name, and did not warn. | Fixed. |
| A withdrawal failed with "was edited meanwhile" if a night committed its sheet beside it. | Fixed: the client plans it again. |
| A shared file is added after one of its samples was withdrawn. A repeated withdrawal, a relabel or a first sheet then marks the file, and the next changes list its other samples as `changed`. Version 7 did not, in the same script. | Fixed: a lane that has been withheld ever since it came gets no mark. Documenting the change and excusing it in the judge was proposed, and refused. Letting a carved copy keep its original's identity was tried and did not help, since a night maps a carved file again. A file that came so before the upgrade, or by a lazy adoption, still gets its mark. |
| The manual promised to refuse any withdrawal beside a file that no sheet has named yet. Sluice only warns, if neither that header nor any sheet gives cause for doubt. | The manual now states that rule, and the judge demands it exactly. |
| A sample without files is not listed once no output has its name, though an output may have its reads. | The manual now says so. The catalog keeps only a hash of that name, on purpose. The judge demands that a withdrawal finds those outputs. |

The open bug has a second sign, by the records of two runs. Once the file is marked, its old member counts as `former_files` for as long as a version has it. So the wait that the
manual asks for before an erasure is complete does not end, though no disk has the sample.
One fix was tried and dropped: a carved copy that loses nothing keeps its original's identity. The test still failed, probably since a night reads a carved file again if it is there.

## Verdicts

The programs were those of the commit "Record what the check of the recorded persons has found". Later fixes were not checked.

| Run | Seed | Faults | Calls | Commits | Folders | Look-ups | Registry's acts | Verdict |
|---|---|---|---|---|---|---|---|---|
| faults | 116 | 78 | 357 | 36 | 100 | | | holds |
| owners, with a restore | 115 | 68 | 447 | 38 | 77 | | | holds |
| mornings | 114 | 92 | 1,366 | 97 | 151 | 138 | 57 | both signs of the open bug |
| years: `restore`, `two-restores`, `expiry`, `relabels-restored`, `mix-up` | 112 | 113 | 3,192 | 296 | 443 | 572 | 179 | one trace, see below |
| years: the other seven chapters | 113 | 109 | 2,837 | 249 | 459 | 468 | 116 | the open bug in five deliveries, and a false alarm |

The registry's own rules held in all of them. On the earlier build of 0014f756, the nights (seed 108), the mornings (109), the faults (110) and the owners with a rollback (111) held.

**The trace is not explained.** After five restores, two copies of one blob in a trash had a withdrawn sample's name, and the last purge removed them before they could be read.
That sample's pileups would have shown in every range of a batch. So it was probably a ledger with the id of a read group, from a shared file that had been dropped.

**The false alarm** was the new chapter's. It restarted the schedulers to copy their folders, so the jobs that the rollback lost had higher ids than those after it, and the judge takes ids for
the order of jobs. The chapter now pauses them instead. With seed 117 no rule broke in it, and that run then met the second sign of the open bug. So no chapter has ids that go down.

Not tried: a loss of power, an upgrade under load, readmissions and `--pooled` in a registry, reads without a group, trusted copies that differ, and `--sites` in repeats under faults.

## The edits that came with the changes

| Edit of the check | Judgement |
|---|---|
| The cohorts' nights relabel when their sheet is refused. | Looser, since a wrong refusal would pass. The registry now judges each refusal. The edit also made the next try as the operator, which caused false alarms. |
| Their withdrawals give `--confirm` in place of `--names-of`. | As strict. |
| No interrupted part is excused in a trash any more. | Stricter. |
| An indel's calls are worked out from all spellings, in place of three excuses for a refusal. | Stricter. |
| D10 lets a job go on without a late copy that differs. | Another promise, by design. Copies are still never mixed. |

## A review of the last fixes

It read the fix for late files, and found two ways in which a store could still hold a lane that had no mark. A job of `--samples` stores every sample of a new file, also one that its sheet takes from a withdrawn person. And a readmission that a restore has lost may have counted the lane.
Both now end the exemption from the mark. It also found that a hidden version's sums stayed set aside after a restore and a withdrawal, where they used to be unlinked. All three were found and fixed by reading, and only the readmission has a scene.
