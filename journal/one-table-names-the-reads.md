# One table names the reads

A cohort in a folder had two records of whose the reads are: the table of persons, and each file's lines from the last sheet. The lines were matched with each file alone, turned back into a sheet for the jobs, and rewritten from the table by each export.
Independent tests found five ways in which that pooled or mislabelled persons with exit status 0.

## What it is now

- The rules by which a line means one thing are in `protocol/src/matching.rs`. A job, a relabel and an `add` all apply them, against all files.
- A folder's jobs get each lane's name from the table (`persons/finished_names.rs`), or a refusal. A cohort of format 8 hands its lines over to the table when it is opened.
- Each lane keeps hashes of the other names that it has had. Those of withdrawn reads are reserved (`persons/reserved.rs`).

One exception stays. The table lacks the IDs of a file's read groups if there are over 4,096, or if version 7 has listed it. Such a file keeps its lines.

## Reserved names

| Option | Verdict |
|---|---|
| Withhold every later lane with such a name. | After a swap, or with `SM:unknown`, that silently loses innocent samples. |
| Refuse it until a relabel, unless its line names a sample that exists. | It also stops a person who gets a new name together with her top-up. But a reused barcode would stop a night whose sheet is right, and a folder cannot relabel a file that it has refused. |
| Refuse it only while its column would be a guess. | Chosen. A line of its own lets it in, unless that line has a name which only withdrawn reads have had. |

A check without any record of when a lane came would also have refused the lanes that were there before the withdrawal. So a lane is marked when it comes.

Version 8 did not record the names of columns. A person who was withdrawn before the upgrade is therefore kept out only under her recorded name and those in her headers.

## Files that have left

A relabel that gives all of a person's present reads a new name may rename her, or may correct a mix-up. Moving her former files along would in the second case erase a stranger's outputs. They are only tied to the new name, which reports and refuses.

## A wrong guess

The first version refused any file with a lane that it could not spell. The random histories showed at once that the reads without a group are recorded under the file's name, so a file that came back under another name was refused. Those now go by the new name, unless a line has named them.

## What it costs

An `add` reads the whole register once if its sheet has lines for other files than those given. Its rounds do so too if a line has no file, or fewer folders than some name in the cohort.
A sheet for one run that repeats an earlier run's short paths or bare read groups is now refused, as a job refuses it.
