# Leaving errors out of the first stage

**The problem.** The first stage was 174 of the 440 GB that the customer's simulated night sends, since every sequencing error crosses the switch.
A worker could not drop an allele that one read shows: another worker might have two more reads of that sample there, from a lane, the edge of a split or an unsorted file.

| Option | Why or why not |
|---|---|
| Each of k lanes sends what reaches a kth of the threshold, and the last stage decides. | It needs no knowledge of the other lanes' contents. But two equal errors meet at about one base in 7,000 of each sample (estimated at 30× and Q30), and every false candidate costs an answer from every sample. Not built. |
| Each split reports its lowest and highest key, and the leader proves where a worker is alone. | It cannot speak for splits that are still unmapped, so it would need a way back anyway, and it enlarges the commonest message. Not built. |
| **The leader guesses, and the reducer checks.** | The answer rests on four lines of the job, and on nothing that the leader believes. |

The leader tells a first stage's map the stretches of each file that it has, by their watermarks, for samples that have shown only one file. It says nothing until every file
has been heard from. That is late if machines start late, but the switch is idle before then, and it is the last waves' bytes that delay a job.

The worker thins the windows that lie well inside a stretch, and marks their keys. A reducer that finds a marked list beside another of the same sample fails its task. The leader then repeats that wave's
maps, and guesses no more in that job. Long reads are thinned only from the start of a contig, since nothing says how far earlier ones reach. Spliced reads can reach further than their length suggests,
and will then cost one repeat. With `--min-cohort-alt-reads` nothing is thinned.

**The gain.** On `congested` with 8 workers and 12 waves, the shuffle fell from 1,206 kB to 1,041 kB, and all metered bytes by 10% (one run each). Taking the last stage to be as large as the output, that is a fifth of the first.
It is far from the 60% that we had estimated for whole genomes: a third of those samples have lanes, and a file has only a few hundred windows, of which each stretch loses three. The simulator is charged the fifth, but its large shapes gain nothing, since their files share three labels.

Those runs marked every list with a leading byte, which jobs with nothing to thin would have paid for too. Only a thinned list's key has the mark now.
