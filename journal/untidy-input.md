# Untidy input

## The problem

Of 59 ordinary requests, 31 were refused with no option to help. Each damaged file cost a night of its own, one read on a decoy failed a job about other regions, and adding that decoy to the reference read the whole cohort again.

## Bad files

| Question | Choice | What lost, and why |
|---|---|---|
| How does a running job lose a file? | The leader takes it for mapped, and frees none of it. To commit without it, it first undoes the file as it would for another copy. | Starting again without the file renumbers the others, which workers and checkpoints know by number. Submitting again from the client needs a client that stays, and makes two jobs of one. |
| And a night on a store? | The append fails once it has met all of its bad files, and is repeated without them from the kept runs. | Committing the first try leaves holes among the batch's members, whose numbers and lanes are logged before it begins. |
| Is it replicated? | No. A new leader finds the same files bad, and the job's report records the outcome. | |
| Which jobs read on? | Those of `variants`, whose runs are kept, and any with the option. | A failed `sort` would map all of its input for nothing. |
| Which failures are a file's? | Those that name it, once every copy has been tried. | A missing reference would otherwise set a whole night aside. |
| A bad file replaces a counted one. | A cluster's night fails. A folder keeps the old file. | The data set has already dropped the old file, so no withdrawal would mark it. A version that kept its member could keep a withdrawn person. |
| How is such a file known? | Each edit records the files that leave, and whether a store had them. | Asking the store later. Anybody's withdrawal has it forget the files that no output has, and the bad file then passed for new. |
| A folder has set files aside, and somebody is withdrawn. | It keeps a hash of each name, and goes on warning. | Forgetting them left the cohort without those files, and without a word of it. |
| Does a failed `cohort add` keep its sound files? | Not those of a round with a bad one, nor later ones. | The next `update` would publish half a night without the option. |

The price is that a cluster's job with a bad header no longer fails in its first seconds. Its status names the file from then on.
A job without a cluster keeps nothing, so it still fails once it has seen every header and end.

## A reference that gains contigs

Keys have their contigs by number, so pileups stay valid only if the new contigs come last.

| Option | Why it lost or won |
|---|---|
| Leave the reference out of the store's key. | Two masked forms of one assembly would share a store, and each night would undo the other's. Existing stores would need new names. |
| Rename the store when a longer reference comes. | One trial with such a reference would take the store from the nightly job, whose files may be archived. |
| **The job names the references that its own begins with, and the leader gives it the key of a store that has one.** | Chosen. The catalog does not change, and the old reference goes on working. A job with `--only-sites` finds the whole genome's store in the same way. |

So a store may have members of several references, and each map's note says which was its own, and on which contigs it passed reads over. The review that already finds members under wrong names finds these too.
A note lists 256 contigs at most, by four bytes each; beyond that any gain has the file read again. On a cluster the sums are made anew from the pileups, since the old reference could not subtract a member of the new one.

## Reads outside the regions

They used to stay in so that a file with `1` for `chr1` could not give a sample without reads and no error. That still holds: an unknown contig lies outside the regions only if the header shares some contig with the
reference, and lacks no contig of the regions that has its length or its name without `chr`.

## A sheet that names only some files

The catalog held a sheet against its table only in the files that the sheet named, since the maps refused any other file. With `--skip-unknown` they do not, and a sheet of tonight's files alone undid a recorded swap of two samples.
The leader now refuses a sheet that leaves out a file whose header is overruled. Filling in the recorded names would need them in the job's options, which the client makes.

## What stays refused

| Request | Why |
|---|---|
| `20` for `chr20` | The other spelling usually means another assembly, whose positions differ. |
| An allele that changes two bases | Pileups do not say which bases lie on one read. |
| `--frequencies` in the Parquet of cells | The table of sites has them. |
| `--samples` with `--deliver changes` | A subset has no earlier version. |
| A question about the output of a job without a cluster | It keeps no counts; a cohort in a folder does. |
| CRAM 2.1 | It has no checksums, so a damaged file could be counted. |

`chr1:100` on a line of its own is refused too, since GATK takes it for one base and samtools for all from there on. So are the titles `chr beg end`, unless the file is named `.bed`, since bcftools counts from 1 under them.
