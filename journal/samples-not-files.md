# Samples, not files

**The problem.** The catalog knew files, and people withdraw their consent. An owner had to find a person's files, drop them with whoever else was in them, and guess which outputs had her.
A subset of the cohort needed a second data set, and so a second store. A truncated file was accepted by day and failed the night. [The guide](../docs/guide/samples.md) has the commands.

**The roofline.** A listing must pass each file's name once. A withdrawal need change only her files, and must ask each output once. No step of the leader should grow with the number of samples times the number of outputs.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who knows an output's samples? | The output itself. The client asks its holders, so the outputs of earlier releases are covered. | A list for each output in the catalog: 250,000 names of ten bytes are 2.5 MB of log every night, and old outputs have none. |
| Who knows a file's samples? | The catalog, from the file's header. The same look at its two ends finds a truncation. An output overrules it, since a sample sheet may have renamed them. | Opening every file for every listing. |
| Who joins the two? | The client, from pages of files. | The leader, in one step. |
| What is a withdrawal? | An edit that drops her files and marks the shared ones. Kept runs and the store's members are then erased by the rules for any edit. | A second kind of erasure, by label, in both of them. |
| What becomes of a shared file? | It stays whole, and jobs leave her reads out. | Rewriting it. An adopted file is not ours, and the engine would have to write BAM. |
| What is a subset? | A version of the same store, with only some labels, that does not become its head. | Cutting columns, which leaves the whole cohort's rows and sums. |

The engine knows only labels. A kind of job says how a file is inspected, and is told which labels to leave out.

## Measured

One run, on a machine whose 32 cores had a load of over 100, with one scheduler and three workers. The data set had 250,000 adopted SAM files, each with one sample and three reads, so these are the costs of names and not of pileups.

| Command | Time | The scheduler's CPU time, in all steps |
|---|---|---|
| `data ls --samples` | 2.2 s | 0.61 s |
| `run variants --samples-file`, with 1,000 | 1.4 s | 0.05 s |
| `data withdraw`, of one | 1.6 s | 0.51 s |
| `data withdraw`, of 1,000 | 2.0 s | 0.63 s |
| the next night | 2.5 s | 0.27 s |

The steps were not timed singly. Of 150 runs of `sluice jobs` that began with the two withdrawals, the median took 20 ms and the slowest 182 ms.

## Wrong guesses

A warning seemed enough for a file whose samples are not known, and a header for one that no job has counted yet. But such a file of hers stayed in the data set, and a job that named it otherwise counted her. The withdrawal is now refused until a job has counted that file.

A repeated withdrawal seemed harmless. But it traced her shared file again, now with its mark, and so blamed a pooled output that had been made without her. A marked file is not traced again.

A readmission seemed to need no record. But the next withdrawal then blamed an output from her absence, and removed it. A job forgets its rules when it ends, so the data set now keeps the range of jobs of each ended withdrawal.

A copy of her shared file takes over its mark, since it may be that file renamed. Jobs then failed if a sheet gave the copy to others. Now only the file of the original name must keep her lines, and a copy needs a line for every group.

A header does not tell whether a file has reads without a group, and the outputs' names seemed to. But the plain model lost such reads when no output had them yet, and so would a job with regions or strict filters.
Now the withdrawal reads a file before it drops it, and the guess from the outputs is gone. Reading every file when it is added would have decompressed each night's input twice.
On a busy machine, a withdrawal that read a BAM file of 56 MB took 0.33 s, and one that read its CRAM of 24 MB took 0.65 s. That is one thread, and one file at a time.
A count of the whole genome is trusted only for an adopted file, whose bytes stay on its disk, and which may have been deleted since it was counted. Keeping every uncounted file would have left most people's own files in the data set.
