# The cohort store

## The problem

A later night decoded, recoded and rendered every cell, and read every old pileup. On 5 kb of genome, adding 100 samples to 1,000 cost 43c42085 1.7 CPU seconds, and adding them to
30,000 cost 79 (one run, busy machine). The rows of a window are a function of its pileups, so the table need not be stored at all.

## The roofline of a night

A night must read and map its new files, send their pileups to two racks, add them to the sums and deliver their columns. Nothing in that grows with the old samples, but for the
number of alleles in the sums. A top-up or a withdrawal must also read that sample's old pileups, and an erasure must rewrite whatever they share a blob with.

## Choices

| question | options | choice, and why |
|---|---|---|
| What is a night? | One job whose reduce writes a batch and a summary; or an append and then a version. | Two steps. Each makes one blob for each partition, so the existing shuffle, retries, copies and commit serve unchanged. A fill and a rebuild are just more appends, and the leader's plan never has more than one round of files. The price is one more commit, and reading the new batch back from the page cache. |
| What does a batch keep apart? | Samples, as the keys do; or files. | Files. Otherwise dropping one lane would mean reading her other files, whose holders may be gone. A tag in the key would have broken the order of names, so it is in the value, from the flush on. Kept pileups can then fill a store as they are. |
| What does a version name? | Its batches; or its members. | Its members, as a few ranges of numbers. A merge then changes no version, and erasure is a merge that leaves out what no version has. |
| Who makes the checks that need all files? | The leader, from the metadata; or a worker, from a ledger. | A worker. Notes and fingerprints take some hundreds of bytes a file, and only the job's code can tell whether a sheet renames someone. The ledger's records go through the shuffle, so they are counted once like any others. |
| How is a file recognized? | By a serial number in its data set; or by its name and hash. | By name and hash. Serial numbers were the first idea, and make a night's difference trivial. But adopting a whole folder again is ordinary use, and would have made every file new. |
| How does a format get a version's part? | A new trait; or the blobs as one file. | As one file, whose trailers lead from the last blob to the first. Rendering, selection and delivery needed no second path. |

## What still grows with the cohort

The review reads one record for each member. The leader goes over the data set's list a few times for an edit or a submission, at some tens of nanoseconds a file, and each worker's
adopted copies are looked at now and then, whether or not a job runs.

## The edit cost more than the night

We expected the mapping to be the largest cost left. But adding 100 files to 29,000 took 4.2 to 4.5 s before any job began (three workers, a lightly optimized build, busy machine).

| cause | change |
|---|---|
| Each worker opened every file of the folder twice, to find the hundred that were named. | It looks only at the named ones, and their folders. |
| The leader compared the lists before and after by place. One dropped file shifted all the others, whose keys were then hashed six times each. | It compares only the files that the edit names. |
| Each scheduler sorted and hashed all names for the data set's identity. | Each added or dropped file toggles it. |
| The client fetched the whole list, to leave notes beside the new files. | It asks for those by name. |
| Counting the data set's copies hashed each one. | That is done only for a worker that has reported a bad copy. |

Together these gave 0.45 to 0.57 s; they were not timed one by one. With `--overwrite`, the client was also sent 512 kB of paths to resolve, and now gets one for each folder of alignments.

## The store's third copies held up the next night

Once a first night was followed by a fill, `second-night` took 21 to 23 s in place of 2.9 s. The fill had taken 33 s and 841 MB, and the first sums 10 s more. The night came while the batch's third copies were
due. Each began in a pause between two of its stages, when the slots looked idle, and then held a port for five seconds. No such shipment now begins while a job runs, unless it is overdue.
One run then took 8.4 s, with 63 MB metered in place of 7.6. The rest is probably the shipments that were under way when it began, which do not give way.

## Bases stay for now

A job over a data set and some files on shared storage has no store, and neither has one that comes straight after a first night. Both still build on the earlier output.
