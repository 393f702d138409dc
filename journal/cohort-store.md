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

## A million files

A data set keeps an index of its files' names and keys, so an edit, the check of a job and the search for its new files look only at what has changed. Lists travel in pages,
and a worker is asked about a slice of its copies at a time.

I ran 1,000,000 tiny SAM files of 250,000 samples through four workers of two threads (one run, a lightly optimized build, a load of 100 to 150 on 32 cores).

| | seconds |
|---|---|
| adopting each 100,000 | 70 to 140 |
| listing them all | 26 |
| the first count | 878 |
| an edit that adds 100 and drops one | 1.3, 0.7, 1.1 |
| the night after it | 22, 18, 37 |
| the whole VCF, of 250,300 samples | 27 |

The first try showed the leader spending about 60% of its time on going over all earlier answers about copies whenever one came in. It also showed the client fetching the whole list after it had adopted a folder, which took 132 s.
Both are mended. A scheduler took 6.7 GB, and one edit of 100,000 files held the leader up for 3.5 s, which was long enough to lose its workers for a moment.

Two more steps of an ordinary night went over all files, and now go by the index. `--overwrite` asks several times whether the folder holds input, which needs only one file of each folder and those of the same
length as a doomed one. The review of stand-ins runs whenever some worker is missing, which in a large cluster is always.
Beside a data set of 100,000 files, a tiny `data get --overwrite` took 1,359 ms before and 48 ms after (medians of 15, on the busy machine). The change to the review was not timed.

The review of a version, on one worker, still reads a record for each member. That is probably most of the night above, but I did not profile it. [`file_index.rs`](../crates/catalog/src/files/file_index.rs) lists what else grows.

## Hashing on shared storage

Every worker used to hash a file that was adopted from shared storage, so 256 machines read a night's input 256 times. Now one hashes it, and the files are spread over all.
The hashing still comes before the map, since a member is known by its hash. A night therefore reads its files once only if they stay in the page cache.

## Ageing

`ageing-cohort` runs 365 nights of ten new samples on a cohort of 1,000, with a top-up lane and a withdrawal in every fifth. The store then had 12 batches, against 5 for one that is
built at once, and every answer was right. This is one run of a lightly optimized build on a busy machine, so the CPU times say more than the clock.

| | by the clock | by CPU time |
|---|---|---|
| the last nights ÷ the first | 1.32 | 1.11 |
| a look-up ÷ one in the new store | 1.02 | 0.98 |
| the whole VCF ÷ that of the new store | 1.01 | 1.00 |

## Regions

A job with `--only-sites` (and [at first](#regions-keep-to-their-own-store) one with `--regions`) needs a subset of the whole genome's pileups, so it reads that store unless it has its own. It cannot add files to it, since its map leaves the rest of the genome out.

## Erasure

After a restart of all schedulers, the workers set aside what the catalog does not account for. Pileups of a sample who was then withdrawn stayed there until a purge. Scratch blobs now
have a trace to the files or the output that they came from, and go when those are withdrawn.

The model test once waited in vain for an erasure. Its story had replaced the reference three times, so the head could not be made anew and kept its members. I found that by reading, and such a head is
now given up. Erasure also ran at idle priority and waited up to two minutes for a quiet cluster. It now waits ten seconds, has a user's share, and the status says what holds it up.

That was not the whole cause, for seed 6 went on failing under load. Eight runs at once, with the nodes' logs kept, showed a fill that had begun after its reference was replaced. It waited half an hour for a client
to send the old one, and its store took no other step meanwhile. Any step that nobody waits for now gives up in that case, and other steps go on beside a fill's append. Four runs at once then passed.
A store also had one count for all of its failures, which outlasted a dropped head. So the next head could be dropped untried. Failed moves are now counted for each head.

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
One run then took 8.4 s, with 63 MB metered in place of 7.6. Shipments that were under way when it began did not give way.

Now every transfer that nobody waits for is suspended when a job begins (`slots/src/table/yielding.rs`). Its sender says when it has stopped, so the slot is free before the lease ends.
It rests until no job is left, or for ten seconds. [Requests later came to count as jobs do](look-ups.md#third-copies-held-the-answers-up). A fill that an edit gives up has its transfers stopped too: in one small run, the night after it had got only six of twelve slots.

| the second night begins | MB metered | seconds | conditions |
|---|---|---|---|
| at `43c42085`, which has no store | 7.4, 7.4 | 2.8, 2.9 | a quiet machine |
| as soon as the first is delivered | 8.9, 8.8 | 4.9, 4.6 | the same, but shared with two or three more labs of 100 workers |
| while the store fills | 13.1, 13.1 | 5.8, 8.6 | lightly optimized, at a load of 110 on 32 cores |
| when the store is full | 8.1 | 9.2 | the same |

So the foreign bytes are nearly gone. **The times cannot be compared**, and do not show that the night is as fast as it was. That needs a run alone on a quiet machine.

Labs that run at once must not share `--cohorts`. They make hard links to its files, so one that ends changes the others' times of change, and those read everything again. Two such nights took 65 s.

The first night's own third copies are meant to go before the fill, and took 1 to 5 s in eight runs. In three later ones on the busy machine they still waited for it, 23 to 36 s. A look-up that was running when the store was opened held them back, and the fill
only waited for copies that had begun. It now waits for those too. With 32 workers on the busy machine they took 34 s before that and 0.7 s after, in one run each.

With 32 workers, a second night straight after the first took 4.3 s on the busy machine, against 2.6 s for `43c42085`. For 1.5 s of that nothing moved. Two transfers had sent their last bytes just as they
were told to give way, and kept their ports until their leases ended. [Either end can now say that it is over](look-ups.md), and the next run had no such pause.

At `7701ebc6`, on a quiet machine with seed 50917, the second night took 3.39 s straight after the first, 3.37 s after its third copies, and 3.09 s beside a full store. These are single runs of three labs that overlapped,
and only the last night ran alone. The commits came after 2.97, 2.87 and 2.70 s, against 2.79 s at `43c42085`. So it is still slower than it was, mostly because writing the output takes 0.4 s in place of 0.1.
That was [the slowest worker reading a part back](delivery-without-one-port.md#the-slowest-reader-set-the-time).

## Bases stay

A job over a data set and some files on shared storage has no store, and neither has one that comes straight after a first night. Both still build on the earlier output.
These are single runs of `second-night` on the busy machine, while the store filled.

| | MB metered | CPU seconds | seconds |
|---|---|---|---|
| on its base | 13 | 57 | 8.6 |
| from kept pileups alone (`--reuse pileups`) | 87 | 109 | 17.1 |

A base saves five sixths of the bytes and half of the work, in the very job that Sluice was made for. That is worth its code.

## Regions keep to their own store

For an hour, jobs with `--regions` read the store of the whole genome (0332ef50). An independent check then found that the next night over those regions could not tell its changes: it has a store of its own, and only
the other's ledger knows the samples of files that have since been dropped. So we took that back. `--only-sites` still reads the whole genome's store, since otherwise every new list of sites would read the files again.

That left the same gap for `--only-sites`, where a night called every sample new and listed no withdrawal. Its review now reads the ledger of the other store's version beside its own. A file has the same identity in both stores,
so nothing new is stored. A list of names in the log would have cost 2.5 MB for each such job at 250,000 samples, and would have had to be erased too. With this, `--regions` could read the wider store again, which has not been tried.
