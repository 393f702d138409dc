# Journal

One file for each decision that shaped Sluice: the problem, what was tried, the numbers, and what went wrong. Entries record
what was true when they were written; [the documents](../README.md#documents) describe what is.

## Where to begin

These ten, in this order, explain most of the design. They use today's names and assume only [the README](../README.md).

1. [What we took from divisible-load theory](01-divisible-load.md): why a job is planned as shares that all end together.
2. [Shares](shares.md): how that works when each file lies on two disks and nobody knows the workers' speeds.
3. [The slot table](slot-table.md): how the leader keeps the switch full and never overfull.
4. [Grants and leases at the two ends](leases-at-the-ends.md): how a transfer is stopped in time, even if its process is paused.
5. [Each record once](exactly-once.md): the one rule that keeps the answer right through every fault.
6. [The lab's switch](lab-switch.md): how a congested network is built on one machine, so that all this can be measured.
7. [Four policies](policies.md): where planning pays, and where it gains nothing.
8. [What the mappers of `variants` send](pileups.md): why counting alleles is hard on a network.
9. [Sites first](sites-first.md): how to send only the counts that get a row.
10. [A plain model of the counting rules](plain-model.md): a wrong answer that 789 tests missed, and the test that followed.

## All entries

**The idea**
- [What we took from divisible-load theory](01-divisible-load.md), and the first version
- [Shares, when input has holders and speeds are unknown](shares.md)
- [Small jobs beside a large one](small-jobs.md)
- [The slot table](slot-table.md), and [grants and leases at the two ends](leases-at-the-ends.md)
- [Four policies, at the baseline](policies.md): where planning pays, and where it gains nothing
- [When to seal, how many reducers, and which transfer next](reducers-and-installments.md)
- [A thousand workers, and what the leader can follow](a-thousand-workers.md)
- [The leader under load](leader-under-load.md): charging its time in the simulator, lapses, and what it still cannot follow
- [Gangs and strips](gangs.md): tasks that a worker shares among its threads, so that the leader follows machines
- [The leader's long steps](long-steps.md): heartbeats during one, crowds that join at once, and the sample that cost 4,000 workers a seventh of their time
- [Hot sites, and cuts inside a window](hot-sites.md)
- [Mixed ports and uplinks](links.md): admitting transfers by weight, and planning by the links
- [Convoys](convoys.md): a hand-over without the leader, and why it gained nothing at first
- [Sweeps](sweeps.md): a slot for a receiver and hundreds of senders, and a new leader that queues as it goes
- [What a small transfer costs its slot](small-transfers.md): a planner that measures it, and a window that began at 64 kB
- [Kept connections](kept-connections.md): a handshake of 108 bytes, and why a connection must rest
- [What a small transfer costs](control-traffic.md): compressed sessions, their own threads, no gain in time, and the bytes by kind of message
- [Large options as attachments](attachments.md), and how a broadcast spreads
- [A reference of human size](human-reference.md): packing it once, sending it on demand, and sparse reads
- [Probing the switch](probing-the-switch.md)

**Right answers**
- [Each record once, and the randomized runs that test it](exactly-once.md)
- [A job as stages](stages.md), and the heuristics that it did not need
- [The leader in layers](layers.md), and what went on the way, and [the catalog in folders](catalog-folders.md)
- [One worker state machine for the cluster and the simulator](worker-state.md)
- [Schedulers whose disks forget](rolled-back-disks.md), and [a catalog of any size](large-states.md)
- [How long a change of leader takes](failover.md), and [finding the leader](finding-the-leader.md)
- [An encoding that can evolve](versioned-encoding.md), and [converting old formats once](converting-once.md)
- [What a client may conclude](what-a-client-may-conclude.md), and [what a hostile one can do](hostile-analysts.md)
- [Two schedulers with one id](two-with-one-id.md), and [a split that kills its worker](deadly-splits.md)
- [Tasks in processes of their own](executors.md), so that no job can stop the others
- [Knowing what was read: tokens, hashes and rollbacks](identity-of-data.md)
- [A hash and a declared number of copies for every file](hashes-and-declared-copies.md), in the place of two inferences
- [Editing data sets](editing-data-sets.md) while jobs read them, and [counting files that were never seen](first-night.md)
- [Sharing copies that are not yet proved equal](sharing-unproved-copies.md), and hashing them beside the maps
- [Nights on a cohort store](nights.md): the leader's steps, merging and erasure
- [A first count, and a night in one pass](first-count.md): rounds that overlap, a packed ledger, a shuffle during the adoption, and the review of 100,000
- [A store's first night on 240 machines](a-stores-first-night.md): larger rounds, one receiver for a set of homes, forwarded segments, and more ranges
- [What a night does with its files](old-and-new-files.md): one `statx` for an old one, one pass over a new one, and shared storage
- [What still grew with the cohort](what-grew-with-the-cohort.md): the look at all copies, the first edit, and a nightly sample sheet
- [Keeping pileups](kept-runs.md) from one night to the next, and [building on last night's output](building-on-last-night.md)
- [What a worker keeps on disk](store.md), and [resuming an upload](resuming-uploads.md)
- [The torture test](torture.md), [fuzzing](fuzzing.md), [a review](review.md) and [the independent check](independent-check.md)
- [A plain model of the counting rules](plain-model.md), and the wrong answer that called for it
- [A model test of the catalog](catalog-model.md): random withdrawals, expiries and restores, and what they found
- [Faults in a staged job](faults-in-stages.md), and [keeping finished waves when a worker is lost](recomputation.md)
- What a failure costs: [spare copies of kept runs](spare-runs.md), [workers that come back](returning-workers.md), and [finished waves that outlive the leader](checkpoints.md)
- [Stops that are announced](planned-stops.md), and what a fault adds to a night
- [What a fault still cost](what-a-fault-costs.md), scene by scene, and a leader that is stuck
- [Telling a slow disk from a dead link](slow-disks.md), and [long messages on slow links](slow-control-links.md)
- [Machines that are slow and not dead](sick-machines.md)
- [Separate machines](separate-machines.md), [400 of them](four-hundred-machines.md), [a rack that fails on them](rack-on-separate-machines.md), and [a worker that only the leader can reach](unreachable-workers.md)
- [Where the time goes](where-the-time-goes.md): the night on 400 machines, phase by phase.
- [Four nights on 240 separate machines](nights-on-240-machines.md): where their time goes, before and after the work on it.
- [Two regressions of version 8](two-regressions.md): the job that we compare with Spark, and small jobs beside a night.

**Rules in place of guards**
- [Input is complete, or the command fails](complete-input.md)
- [One version of a file, and equal inputs](file-versions.md), and [the same reads in two files](same-reads-twice.md)
- [A command that fails in a `stream` job fails the job](strict-shell.md)
- [One reader for tables](tables.md)
- [`--overwrite` keeps the old folder](overwrite-keeps-the-old-folder.md), and [workers keep a trash](trash.md)
- [A blob says what it holds](blob-labels.md): labels, and the one rule of deletion
- [The cohort store](cohort-store.md), and [the design of its next format](next-store-format.md)
- [Mates in a store](mates-in-a-store.md): counting a fragment once, and why each pair leaves a record
- [Layers](store-layers.md): sums that cost what changed, and the index of calls
- [A year's sums, and nights with little to do](a-year-of-sums.md): old versions make their sums again, and a delivery keeps its processes
- [Untidy input](untidy-input.md): bad files, unknown contigs, and a reference that grows
- [A cohort in a folder or on S3](cohort-in-a-folder.md), and [mapping from S3](mapping-from-s3.md)
- [Exports, imports and adopted objects](exports.md)
- [Names after a withdrawal](names-after-a-withdrawal.md): what version 7 stored of withheld reads, and a folder's earlier names
- [Pileups by person](pileups-by-person.md): pooling when they are read, renaming without the files, and the stored format
- [A cohort's sums are stored, and its cells are not](sums-and-cells.md)
- [The homes of a cohort store's ranges](homes.md)
- [Samples, not files](samples-not-files.md), and [finding bad ones](sample-quality.md)
- [Copies in two racks](racks.md), and [a third copy after the commit](third-copies.md)
- [Stand-ins for adopted files](stand-ins.md)
- [Several disks in one worker](several-disks.md)
- [Fast ports](fast-ports.md)
- [Admitting a scheduler that has no log](admitting-a-scheduler.md), and [checking a right at every use](rights-at-every-use.md)
- [Reading old formats through migrations](migrations.md), [keeping what version 8 has confirmed](keeping-version-8.md), and [what version 7 did not record](guesses-about-version-7.md)
- [One table names the reads](one-table-names-the-reads.md)
- [A name may refuse, but only lanes may erase](only-lanes-may-erase.md)
- [The last counts of a file](last-counts.md)
- [A commit records what it counted](a-commit-records-what-it-counted.md)
- [An error is not an answer](an-error-is-not-an-answer.md): the check of files that may have been rewritten
- [A folder's log proves itself](a-log-that-proves-itself.md)
- [Tests lower the thresholds](low-thresholds.md)
- [Which copies count](which-copies-count.md)
- [No verdict without evidence](verdicts-need-evidence.md): kinship and sex checks

**The jobs**
- [What the mappers of `variants` send](pileups.md), and [crowded windows](crowded-windows.md)
- [From a worker's last map to the commit](end-of-a-job.md)
- [Sites first](sites-first.md): sending only the counts that get a row
- [Leaving errors out of the first stage](thinned-lists.md): the leader guesses who has all of a sample, and the reducer checks
- [The layout of waves and reducers](layout.md): many narrow waves, each with reducers of its own
- [Unsorted reads](unsorted-reads.md), and [answering without decoding](looking-up-pileups.md)
- [One stage or two](one-stage-or-two.md): whether any job became slower, and a gain that the planner missed
- [Trying the stages](trying-the-stages.md) to learn what they cost, and [changing the plan](changing-the-plan.md) when that was wrong
- [Reading BAM and CRAM](reading-alignments.md), and [splitting text](splitting-text.md)
- [CRAM at the speed of samtools](cram-speed.md), and [sixteen slices at once](cram-in-batches.md)
- [Real genomes](real-genomes.md): runs of reads, bit planes, and qualities in words of 16 bits
- [A faster map](a-faster-map.md): what the compiler had made of the hot loops, and what is left
- [Inflating sixteen blocks at once](inflating-many-blocks.md)
- [Counting by masks](counting-by-masks.md)
- [Finding a bad input early](checking-input.md)
- [Options for the next tool](options-for-the-next-tool.md): genotypes, overlapping mates and low coverage
- [Genotypes that expect the aligner's bias](genotypes.md)
- [An indel is called from all its spellings](spellings-of-an-indel.md)
- [Sixteen cores on one machine](one-machine.md)
- [Segments and merges](segments-and-merges.md), and [a worker's memory](worker-memory.md)
- [Confining the programs of a `stream` job](confining-stream-programs.md)
- [Typed jobs over a byte-level engine](typed-jobs.md)
- [Uneven keys: sampling all of the input](uneven-keys.md), [dividing a partition while the job runs](dividing-partitions.md), and [compressing text](compressing-text.md)

**Measuring**
- [The lab's switch](lab-switch.md), [its meter](lab-meter.md) and [its slow disks](lab-slow-disks.md)
- [A made-up cohort](synthetic-cohort.md), and [how the benchmarks measure](benchmark-method.md)
- [Measuring and checking the second night](second-night.md), in the lab and at the customer's size
- [Benchmarks in which the switch is the limit](congested-benchmarks.md), and where the engine stood on them
- [The figures of earlier engines](earlier-figures.md), [those up to `43c42085`](figures-up-to-43c42085.md), [those after it](figures-after-43c42085.md), and [those at `9f91f8c7`](figures-at-9f91f8c7.md)
- [Alternating runs against `43c42085`](against-43c42085.md)
- [A simulator that can be believed](simulator.md)
- [A simulator of 240 machines](simulator-of-240-machines.md): speeds that vary and transfers that take a core, against four real nights
- [A Spark worth racing](spark-rival.md)
- [The cost of TLS](cost-of-tls.md)

**Around it**
- [Private by default](private-by-default.md)
- [The workers deliver the output](delivery.md)
- [A delivery with no single port in it](delivery-without-one-port.md)
- [Two costs that only real processes showed](hashed-reads-and-samples.md): whole chunks, and samples of reads on the leader
- [Writing parts while the job runs](writing-ahead.md)
- [BCF, Parquet and a second index](bcf-and-parquet.md)
- [Thirty million known sites](thirty-million-sites.md)
- [Compact parts, rendered at delivery](compact-parts.md)
- [Look-ups](look-ups.md): answering analysts from the counts
- [Filters, files for PLINK, and kinship](questions.md)
- [Questions at 100,000 samples](questions-at-100000.md): where a gene's time goes, and what the index costs
- [Questions do not wait behind a fault](questions-beside-faults.md)
- [Expiring, renewing and revoking credentials](credentials.md)
- [Showing a job without slowing it](dashboard.md)
- [One function decides the cluster's health](one-health.md)
- [Against 9f91f8c7, during and after the redesigns](against-9f91f8c7.md)
- [Where a job's time went](time-account.md): an account that adds up, in place of rules of thumb
- [Predicting a job's time](forecast.md): the planner's model, corrected by what earlier jobs measured
- [Slots for Spark](slots-for-spark.md)
- [Trying the operator's commands](trying-the-operators-commands.md), [the manual on untidy folders](trying-untidy-folders.md), and [a week of nights and an upgrade](trying-a-week-of-nights.md)
- [Backup, restore and a third copy](backup.md)
- [Upgrades, packages and the pinned toolchain](upgrades-and-packages.md)
- [A manual that teaches](the-manual.md), and recipes with something to find; [the operator's half](the-operators-manual.md), and the check of links
- [Where the tests' time went](time-of-the-tests.md), and [CI in a quarter of an hour](ci-in-a-quarter-of-an-hour.md)
- [Modules that can take the next changes](modules.md)

**Bugs and checks**
- [Every bug that was fixed case by case](bugs/README.md), with its cause, its fix and its test
- [What those fixes cost](what-the-fixes-cost.md): a first night takes twice as long
- [Checking the promises](checking-the-promises.md), [those of version 6](checking-version-6.md) and [those of the cohort store](checking-nights.md)
- [Tests that were made strict again](strict-tests.md)
- [Checking the recorded persons, the blobs' labels and the declared copies](checking-the-recorded-persons.md)
- [Checking the mechanisms of version 8](checking-version-8.md), and [what the fixes of its bookkeeping cost](cost-of-the-bookkeeping-fixes.md)
- [Checking version 9](checking-version-9.md)

**Correctness in version 7**
- [What the fixes of version 7 cost](against-df2fab9d.md): a night on 30,000 samples takes five times as long
- [Checking the later fixes of version 7](checking-the-later-fixes.md)
- [Checking the last fixes of version 7](checking-the-last-fixes.md)
- [Years of a cohort](years-of-a-cohort.md)
- [Checking the first fixes of version 7](checking-the-first-fixes.md)
- [Rights fail closed](rights-fail-closed.md)
- [Two limits of the rights that stay](rights-that-cannot-be-taken-back.md)
- [Two things that no program can tell](unseen-disks-and-writers.md)
- [Timing a cut while third copies share the switch](timing-a-cut.md)
- [How a restored store finds its batches](batches-after-a-restore.md)
- [Changes that add up](changes-that-add-up.md)
- [Three independent tests of df2fab9d](checking-the-promises-of-version-6.md)
- [One queue for all copies, and stand-ins as ordinary blobs](one-repair-queue.md)
- [Sharing the slots' time with repair](sharing-time-with-repair.md)
- [Tests that lost strength](tests-that-lost-strength.md)
- [Watching a `stream` script without changing it](watching-shells.md)
- [Whose a file is](whose-a-file-is.md), and [recording it](recorded-persons.md)

## Former names

Older entries use names that the code has since given up for the field's own.

| former name | present name |
|---|---|
| the crates `schedule` and `scheduler` | `coordinator` and `server` |
| ledger; the folder `meta` | metadata, `MetaState`; the crate `catalog` |
| the folder `network` | the crate `slots` |
| witness, referee, twins | file version, examination, duplicates |
| installment; to seal | map output; to flush |
| cuts | partition bounds |
| seam | record boundaries |
| tally | record totals: a count and a checksum |
| excerpt | remote range of the input |
| bundle | pre-merged run |
| convoy; follower; cue | transfer chain; chained transfer; clear-to-send |
| a connection's rest | reuse delay |
| rescue; backing up a split | work stealing; speculation |
| overtaking, giving way | preemption |
| probe (of the keys; of a disk) | pilot split; sync timer |
| checkup or reachability probe; resting a worker; severed | reachability check; quarantine; unreachable |
| errand | long-running operation |
| beat; patience | heartbeat; timeout |
| door; desk; office | listener; driver; leadership |
| keeper | the lab's supervisor |
| storm; story; teeth | randomized run; scenario; mutation tests |
