# Checking the last fixes of version 7

Three independent tests ran the unchanged programs of 8e14cd8e. Each had about an hour, of which the first two lost half or more to interruptions. They found seven bugs, each of which has its file in [bugs/](bugs/README.md).

| Part | What ran | Finds |
|---|---|---|
| A record of clients' requests under faults | 32 runs on seeds from 910100 upward, with 27,384 calls, about 2,060 faults and restarts, 2,038 nights, 4,345 look-ups and 337 withdrawals | none confirmed |
| Clients and connectors | the README and the tutorial as written; 256 nights and 2,819 questions under 194 kills and 96 pauses; 16 comparisons with `samtools mpileup` | 5 |
| The operator's tools | the disks and backups of versions 3 to 6; 14 random years with 1,051 nights and 70 restores | 2 |

## The record's verdicts

Of 169 promises, 98 held, and 53 were tried in part. O6, O7, O13, V3 and V4 were not tried, and no power was cut. The record's own judge was not tried on forged records.
The other 13 were marked by four alarms, none of which was repeated.

| Seed | Promises | What happened |
|---|---|---|
| 912200 | W1, W4 | A withdrawal removed an output that, by the judge, had no file of hers. That run swaps names and restores a backup. |
| 912102 | B3, B7, C4, S1, O5, O11, L12, E3 | A fetch waited for a blob of which two holders were destroyed, and whose third copy the test had probably damaged. That is beyond the promise. |
| 912202 | B5, B7, L7, L12, O5, O11, W4 | Nights were refused with the request for `--since`, which that client never gives. Only the first few were read. |
| 911100 | C7 | A night passed over a job that had an older `--since`, as the guide says. Nobody was missing from its changes. |

A review found the judge wrong in the first and the last, and mended it. In the first a sheet had given a file to a withdrawn person. Seeds 3 and 27 of the years raised the same alarm, and were not examined.

## Reviews of the fixes

The fixes after 8e14cd8e were read by others, but only the refusal of indels in doubt was also tried. At the checker's low depth it refused 101 of 207 look-ups of indels that were answered before.
CI found that it repeated a warning of `--groups`, which is mended. The readers left these leads:

- `trace_by_name` drops a file without a hash by its name and header, and ignores sheets. It marks another's file of that name if any data set of the cluster has had a sheet.
- The test of a backup from the middle of a lazy adoption now accepts two outcomes, so it may miss the marks that are made during a listing.
- A comment such as `# chrom start end (hg38, 10 kb bins)` may be refused as a unit.

## Leads that nobody has followed

- Three sound inputs were refused: two people's amplicon files of 800 reads with made-up qualities, an `aws s3 sync` copy of an output of df2fab9d, and BED under `#chr beg end`.
- After SIGHUP, `run --json` once had no job's id.
- Two of a blob's three copies lay in one rack, though there were three racks.
- By reading, unfinished jobs are not held while a leader waits to learn of withdrawn rights. So a revoked user's job might commit first.
