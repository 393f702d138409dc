# Whose a file is

A withdrawal deletes uploads for good, so it must know whose they are. It went by the newest output that was left. Independent tests showed that removing outputs,
or running one job without the sample sheet, made it delete the wrong person's file.

| Option | Why it was or was not taken |
|---|---|
| Keep each file's names in the catalog. | Every scheduler would hold every name, and an erasure would have to reach them. |
| Read the names from the cohort store. | Not every job has a store, and a job without the sheet renames the store's members too. |
| Refuse a job that lacks the data set's sheet. | It would break jobs that are right today, and a wrong sheet would still pass. |
| Keep a hash of the sheet in the job's record. | Taken. It names nobody, and outlasts the output. It tells that the headers prove nothing, and which outputs have the latest names. |

None of the others was built or measured.

A first thought was that the newest sheet should simply win. But a correction cannot be told from a trial with a stale sheet. So an earlier sheet that renamed
the file otherwise disputes it, and the user chooses with `--names-of`. Names that an earlier job merely took from the headers do not dispute a sheet that has since counted the whole genome,
because correcting those is what a sheet is for.

Jobs of version 6 have no such hash. Their outputs are compared with the headers. If the latest is gone, the data set must be counted again before a withdrawal.
