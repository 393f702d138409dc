# Trying the manual on untidy folders

The rules for input, copies and rights were new, and only their authors had used them. A model that had written none of them worked from
the README and the manual for about 25 minutes, as an analyst and as an operator. It read source only to mend what it had met.
The nodes were processes on one machine, and no cohort was over 37 MB, so this says nothing of load. The installer's script was not run.

## What was tried

| As | What | Compared with |
|---|---|---|
| analyst | Folders by run, with indexes, checksums, logs, FASTQ, links, spaces and earlier outputs. Lanes from bwa beside their merge, SAM and CRAM. | samtools for the lanes, and else the same files given by name |
| analyst | 183 forms of a sample sheet, of sexes and of regions | the plain form |
| analyst | Nights with `data put`, `adopt`, `add`, `drop` and `--overwrite`; `stream`; Python | a run without a cluster, for the nights |
| operator | Two racks, a drain, a lost rack, an empty disk, a missing folder, shares, a restart of everything, a restore, two lost schedulers of three | the output from before |
| operator | A cluster and a backup of version 5, opened by version 6 | the old build's output |

No count of `variants` was wrong, and nothing was lost.

## What it found

| What happened | Now |
|---|---|
| **`kmers` counted `A.fastq` and `A.fastq.gz` both**, with status 0. The manual said that equal reads are refused. | It is refused by the names. |
| **A script for `sh` with `missing \| cut -f1` gave an empty output**, with status 0 and warnings. | [Bash runs it](strict-shell.md), by a change that was made meanwhile. |
| A job on a file that is no BAM waited for a holder that was down, and said only that it had no good copy. | It also says what is wrong with the file. |
| A sample sheet with full paths, on a data set, was told to add the lines that it had. | It is told which names to write. |
| Files to adopt were not found by their absolute paths. | They are. |
| A relative folder to adopt was said to have no files. | The refusal and the manual say that it counts from the workers' roots. |
| A second person's `Aligned.bam` would be told only to `--replace` the first's. | The refusal says how to keep both. |
| `sort \| head` passed on 39 kB, and failed on 400,000 lines with only "status 141". | It says what to write, and so does a `grep` that finds nothing. |
| A table in UTF-16 was told to be checked. | It is told how to be saved. |

Names were chosen for `kmers` because the check reads nothing, and catches what `gzip -k` leaves. A sum over the reads, as
[`variants` has](same-reads-twice.md), would also catch a renamed copy. It was not built.

## What was left

- A file beside a filtered copy of itself counts twice, and `kmers` takes a reference that lies in its folder. The manual says both.
- A job waits for `--input-timeout` when an adopted file was deleted, or its only holder was forgotten.
- `data put` takes no folder. An absolute folder outside one worker's roots cannot be adopted by naming its files.
- After `cluster up`, `data adopt NAME .` lists the machine from `/`.
- An upload that lacks a second rack is silent for 30 s before it says so.
- `sluice nodes` still lists forgotten workers, and refusals say `--expect-workers` for a size that `roster-size` gave.
- `--overwrite` refuses an output beside which `tabix` has put an index.
