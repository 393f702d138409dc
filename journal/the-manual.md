# A manual that teaches

**The problem.** The user's guide had grown to 26,700 words, because each fixed bug had added a sentence for its corner case. The pages had become the testers' specification.
A newcomer could not learn a rule without its exceptions, "she" stood for a sample, an analyst or an operator, and the examples ran on unrelated people.
The section on trios asked for the new mutations of three strangers, and its test checked only that the command ran.

## The decision

Each page teaches one rule in the field's words, and stops. An exception stays in the manual only if the user must know it *before* it happens:
if it loses data, leaves something unerased, or changes a count in silence. Any other is left to the error that reports it.

| Part | Words before | After |
|---|---|---|
| README | 906 | 622 |
| Start | 958 | 767 |
| Guide | 26,701 | 4,734 |
| Recipes | none | 1,562 |
| Reference of counting, formats and answers | 1,557 | 2,672 |

Those are the words outside code blocks and link targets. The old guide included the counting rules, the formats and the page on access, which is now the operator's.

We considered two other ways, and built neither. Moving the old pages into an appendix keeps every fact, but leaves two manuals to keep true. Shortening each sentence keeps the exceptions and loses the grammar, which is how
the old pages had come to be so hard.

## Where the cut facts went

| Kind | Example | Now in |
|---|---|---|
| A refusal and its remedy | a folder with `A.bam.old`; a withdrawal while a file's sample is unknown | The error. We provoked about a dozen of them, and each gave its remedy. The others rest on their tests. |
| The exact terms of a promise | the smallest overlap of reads that is found; when `--since` is needed | [The checker's list](../checker/PROMISES.md), under "Terms" |
| A corner of the counting rules | padding in a CIGAR; mates that begin together | [The plain model](../crates/sluice/tests/model/rules.rs), which was already the definition |
| A method | how files' reads are compared; which shell failures count; how S3 deliveries race | Module comments, such as `read_sample/` and `stream/shells/`, and [each](same-reads-twice.md) [one's](watching-shells.md) [entry](delivery.md) here |
| The API of jobs over bytes | stages, trials, kept runs, executors | The doc comments of `sluice-mapreduce` |
| A limit or an assumption | sizes, quotas, files that are cut at a line's end | [Limits](../docs/reference/limits.md) and [guarantees](../docs/reference/guarantees.md) |
| An operator's task | the roster, room for pileups, waits after a restore | `docs/operate` |
| A measurement | genotypes at other depths and read lengths | [The genotypes' entry](genotypes.md) |
| An option's description | `--names-of`, `--trust-copies`, `--adopt-list` | `--help` |

## Recipes that find something

`sluice-lab example` writes 20 samples of a genome of 240,000 bases, in 77 MB and about five seconds of CPU. It plants a new mutation, a wrong father, a mosaic, an artefact that all samples share, an allele that raises a trait,
a gap in coverage, a duplicate, and a contaminated, a thin and a mislabelled sample. The generator knows nothing of how Sluice finds these. The recipes found each one at the first try, with no false finding, and we tuned nothing.

The tests run the README, the tutorial, three guides and the eight recipes as written. A `text` block must equal what the block before it prints, apart from the width of its columns.
That alone would accept any answer that somebody had pasted into the page, so each recipe's test also asks for what was planted.

A genome this small shows only first-degree relatives, and `--kinship` warns of that. We left the warning in and explain it, since a larger genome would slow thirteen tests. There is no Y chromosome, so no recipe shows `aneuploid`.

## What trying the pages showed

- A sheet that names only the two swapped files makes every *other* file's sample unknown, and the next withdrawal is then refused. The old page showed such a sheet. The new one teaches one sheet that names every file.
- A search that finds no trace of a withdrawn sample proves nothing unless it found one before the sweep. The recipe now searches twice.

## An independent trial of the manual

A model that had not seen the project followed the README, the tutorial and the eight recipes, with only the manual and `--help`. Every command worked and printed what its page shows.
It then changed each recipe's tables as users do, ran the operator's tasks on one machine, delivered to a local S3 server, and upgraded a cluster of version 7 between two runs.
The upgraded cluster's table equalled a plain run's, and an imported cohort gave the same table as its restored source. The installer, Slurm, racks and Spark were not tried.

| What it found | Now |
|---|---|
| The tutorial ended by removing the data set `cohort`, which is also the manual's name for a real one. On a shared cluster, its owner would have removed that. | The tutorial has names of its own. |
| The mosaics' `awk` counted on the column `NAME`. With a BED file without names, it printed other columns under the same titles. | It counts those columns from the end. |
| "The cohort remembers" a sheet, but not its lines for later files. A dropped file comes back with the next `add` of its folder, and an empty folder fails the nightly script. | The pages say so. |
| Tuesday's job in the tutorial was said to read one file, but reads none, since its pileup is kept. | Corrected. |
| Facts were missing: the spellings of a sex, the variable for an S3 endpoint, and where a local cluster keeps its credentials. | Added. |
| The rewrite had lost that a restore ignores the backup if a log is left, that the installer replaces edited settings, the limit on maintenance, and that indexes on S3 are not used. | Put back. |
