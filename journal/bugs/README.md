# Bugs

Each page says how a bug showed, what caused it, how it was fixed and which test shows it. What is still open is under
[known issues](../../docs/reference/known-issues.md).
Each page is as it was written. [Rules](../README.md#all-entries) have since replaced many of these guards.

- [--allow-absent left files out without naming their worker](allow-absent-omits-without-warning.md)
- [A .pgen called an autosome PAR1](pgen-calls-an-autosome-par1.md)
- [A .pgen made men haploid in the pseudoautosomal regions](pgen-makes-men-haploid-in-the-par.md)
- [A BAM file that was named as a log was passed over](bam-named-as-a-log-is-passed-over.md)
- [A BED file was read by its annotation columns](bed-is-read-by-its-annotation-columns.md)
- [A CIGAR in the CG tag counted only in BAM](long-cigar-in-sam.md)
- [A CRAM slice without any checksum took any reference](cram-without-any-checksum.md)
- [A Parquet answer dropped the frequencies](parquet-answer-drops-frequencies.md)
- [A Python set of excluded samples excluded nobody](python-set-excluded-nobody.md)
- [A `bgzip` that was killed before its first block left a file that passed](bgzip-killed-before-its-first-block.md)
- [A `sh` script got the result of bash](sh-script-gets-the-result-of-bash.md)
- [A `sh` script's `return` outside a function takes bash's branch](sh-return-outside-a-function.md)
- [A `stream` job committed after its disk had refused room](refused-room-went-unseen.md)
- [A `stream` reducer that hung was said to make progress](watching-counts-as-progress.md)
- [A `stream` script's sum over a value that is no number was committed](arithmetic-errors-gave-short-sums.md)
- [A `touch` of an adopted file failed its job](touched-adopted-file-fails-its-job.md)
- [A background command that failed at once now and then went unseen](quick-background-failure-went-unseen.md)
- [A background job failed unseen after its script had ended](job-outlasts-its-script.md)
- [A background job under `set -e` stayed stopped](background-job-under-set-e-stays-stopped.md)
- [A background or an upper bound dropped the carrier of an indel](recheck-of-an-indel-drops-a-carrier.md)
- [A backup from the middle of a lazy adoption brought a withdrawn person's file back](backup-of-a-first-night-brought-her-back.md)
- [A backup of an empty cluster replaced the real one](backup-of-nothing-replaces-the-real-one.md)
- [A backup replaced a link or a device](backup-to-a-pipe-is-not-a-backup.md)
- [A bad file was set aside though its sample had been counted in another data set](bad-file-of-another-data-set-takes-counts.md)
- [A bad successor that was given by its path was set aside](bad-successor-by-path-is-set-aside.md)
- [A base kept the counts of a changed copy](base-forgets-a-changed-copy.md)
- [A base outlived a mended index](base-outlives-a-mended-index.md)
- [A borrower could use held slots against other users](borrower-abuses-held-slots.md)
- [A builtin of a `sh` script had the status and the words of bash](sh-builtins-have-the-status-of-bash.md)
- [A cancelled job's part stays in the trash](a-cancelled-jobs-part-stays-in-the-trash.md)
- [A carried withdrawal took reads of which nobody knew whose they were](carried-withdrawal-ignores-doubt.md)
- [A change of leader left a store unfilled](leader-change-ends-a-fill.md)
- [A check with `--reuse none` emptied the cohort store](check-emptied-the-store.md)
- [A clean sample beside a thinner one was called contaminated](clean-sample-beside-a-thinner-one.md)
- [A clean sample that was counted alone was called contaminated](lone-sample-is-called-contaminated.md)
- [A client on a slow link lost every transfer while others waited](slow-client-on-a-busy-cluster.md)
- [A client that was cut off from the leader found none](client-cut-from-the-leader.md)
- [A client's dead route stopped the scheduler](a-dead-route-stopped-the-scheduler.md)
- [A client's dead route was tried again and again](clients-dead-route-was-tried-for-ever.md)
- [A client's slow storage failed its upload, and the firewall was blamed](slow-client-disk-fails-upload.md)
- [A cloned scheduler made the winner delete confirmed blobs](clone-deletes-confirmed-blobs.md)
- [A cohort that was copied over a changed copy lost confirmed changes](spliced-log-was-called-sound.md)
- [A cohort that was copied to S3 trusted that store unchecked](copied-cohort-trusted-its-new-store.md)
- [A cold start left a withdrawn name in the trash](cold-start-left-a-withdrawn-name-in-the-trash.md)
- [A command was refused for what its own first try had done](lost-answer-then-refused.md)
- [A comment in other words made a sound table fail](comment-in-other-words-refuses-a-table.md)
- [A comment was taken for a table's titles](comment-is-taken-for-titles.md)
- [A copy that could not be read once was never compared](unread-copy-is-never-compared.md)
- [A copy that could not be read was counted for ever](unreadable-copy-counts-as-good.md)
- [A copy that is rewritten while its worker restarts becomes the file](copy-rewritten-while-its-worker-restarts.md)
- [A copy that was rewritten during a first night became the file](first-night-counts-a-rewritten-copy.md)
- [A copy whose reading hung was still counted](hung-read-counts-as-a-copy.md)
- [A corrected header stopped the nights after a swap and a withdrawal](corrected-header-was-refused-for-a-reserved-name.md)
- [A count of 0 failed a sound `stream` script](count-of-nothing-failed-a-script.md)
- [A counted file that was overwritten at its path was set aside](overwritten-path-is-set-aside.md)
- [A crawling copy kept the port that its replacement needed](job-waits-for-a-crawling-disk.md)
- [A crawling port emptied its queue after the margin](crawling-port-outlasts-the-margin.md)
- [A crowd of workers never got in](crowd-of-workers-never-got-in.md)
- [A cut that leaves a valid file: no fix is possible](cuts-that-leave-a-valid-file.md)
- [A damaged cache became the cohort's reference](damaged-cache-became-the-cohorts-reference.md)
- [A damaged copy of a reference on S3 gave false variants](damaged-copy-of-an-s3-object.md)
- [A damaged copy on a full disk was never replaced](damaged-copy-on-a-full-disk.md)
- [A damaged copy that a check of the input met was never repaired](dropped-copy-is-never-repaired.md)
- [A damaged file behind a link was not set aside](damaged-file-behind-a-link.md)
- [A damaged index crashed the client](damaged-index-crashes-client.md)
- [A damaged log silently forgot its last commit](damaged-log-silently-forgets-last-commit.md)
- [A data disk that vanished or hung got its files no stand-ins](a-lost-data-disk-went-unnoticed.md)
- [A data set that was made again after a restore counted a withdrawn person's new file](remade-data-set-counted-her-new-file.md)
- [A data set without hashes vouched for a rotten copy in one that has them](one-data-set-vouches-for-another.md)
- [A data set's own `_SUCCESS` was emptied on S3](s3-data-set-file-named-success.md)
- [A decimal comma made a list of groups](decimal-commas-made-lists-of-groups.md)
- [A delivered file had zeros in place of one worker's parts](delivery-with-a-hole.md)
- [A delivery could not be stopped](delivery-cannot-be-stopped.md)
- [A delivery from slow disks took another round](delivery-from-slow-disks-takes-another-round.md)
- [A delivery to S3 that failed deleted the old output and its own](failed-s3-delivery-deletes-both-outputs.md)
- [A disk that died under a flush was waited for](disk-dies-under-a-flush.md)
- [A disk that refused writes for a while kept a withdrawn person's data](failed-unlinks-were-forgotten.md)
- [A disk that was never mounted passed for an empty subfolder](empty-subfolder-passes-for-no-input.md)
- [A disk without inodes failed jobs beside an empty disk](disk-without-inodes-kept-its-turns.md)
- [A download waited 120 s for each transfer that it had asked of a dead disk](download-waits-for-a-dead-disk.md)
- [A download waited in silence for a lost block](download-waits-in-silence.md)
- [A draft outlived its disk's absence](a-draft-outlived-its-disks-absence.md)
- [A drain did not end if the workers had tens of thousands of adopted files](drain-never-ends-with-many-files.md)
- [A drain fails the running job whose file only that worker can read](drain-fails-the-job-that-needs-its-root.md)
- [A drain left an adopted file in one rack](a-drain-left-adopted-copies-in-one-rack.md)
- [A drain relied on an adopted copy that had rotted](drain-relies-on-a-rotten-copy.md)
- [A drain relied on copies of blobs that nobody had read](drain-relies-on-rotten-blobs.md)
- [A drain waited for an archived file](drain-waits-for-an-archived-file.md)
- [A drained worker that still runs stands in for its replacement](drained-worker-stands-in-for-its-replacement.md)
- [A drop after a restore destroyed a newer night](a-drop-after-a-restore-destroyed-a-newer-batch.md)
- [A failed adoption kept a stand-in for good](a-failed-adoption-kept-a-stand-in.md)
- [A failed command in a `stream` script did not always fail the job](failures-that-errexit-skips.md)
- [A failed copy of a relative's pileups was taken for an empty one](failed-copy-was-taken-for-an-empty-one.md)
- [A failed join left a file behind](failed-join-leaves-a-file.md)
- [A failure in a `stream` script's trap went unseen](failure-in-a-trap-goes-unseen.md)
- [A failure in a background pipeline committed a short answer](failure-in-a-background-pipeline-commits.md)
- [A false hash poisoned another user's base](false-hash-poisons-anothers-base.md)
- [A fetch waited in silence for a version, or called a sound one lost](fetch-of-a-version-misreported-its-lack.md)
- [A few unshifted reads stopped a night](a-few-unshifted-reads-stop-a-night.md)
- [A file from a killed bgzip was taken for whole](killed-bgzip-is-taken-whole.md)
- [A file of another assembly became a sample without depth](foreign-file-became-an-empty-sample.md)
- [A file of another assembly that shared `MT` became an empty sample](other-assembly-with-mt-became-an-empty-sample.md)
- [A file of which only stand-ins were left could not be got back](file-with-only-stand-ins-cannot-be-got.md)
- [A file that all workers had in place of the client's was counted](no-worker-has-the-clients-file.md)
- [A file that came back went by its header in an export](returned-file-went-by-its-header.md)
- [A file that could not be split was never mapped if no worker reached all of its blocks](unsplittable-file-across-a-cut.md)
- [A file that gives its length as 0 was stored and counted as empty](file-without-a-length-is-stored-empty.md)
- [A file that reached a job twice through adoption was counted twice](adopted-file-counted-twice.md)
- [A file that two workers of one machine saw got no second copy](two-copies-on-one-machine-got-no-stand-in.md)
- [A file that was added again after a restore was deleted by another restore](file-added-after-a-restore-is-deleted.md)
- [A file that was added beside a dead disk stayed at one copy](file-added-beside-a-dead-disk.md)
- [A file that was moved or restored after its adoption was counted twice](moved-file-counted-twice.md)
- [A file that was once set aside was in no changes](restored-file-is-in-no-changes.md)
- [A file that was rewritten under a job gave a mixture](shared-file-rewritten-under-a-job.md)
- [A file was read with the header of a namesake](header-of-a-namesake.md)
- [A file whose length was given too small was cut short](length-given-too-small.md)
- [A file with accessions for contigs became an empty sample](accessions-became-an-empty-sample.md)
- [A file's last copy stayed in the trash](last-stand-in-stays-in-the-trash.md)
- [A file's name forged lines of the log](forged-lines-in-log-and-listing.md)
- [A file's reads without a group kept its old name](returned-file-kept-its-old-name.md)
- [A filter lost a carrier whose reads were split between an indel's spellings](split-spellings-lose-their-carrier.md)
- [A filtered copy of an amplicon counted twice](filtered-amplicon-counts-twice.md)
- [A finished wave could be lost with the leader](finished-wave-was-not-yet-logged.md)
- [A first delivery could not be completed on a store without conditions](first-s3-delivery-is-not-completed.md)
- [A first night committed before its copies were compared](first-night-commits-before-copies-are-compared.md)
- [A flood erased its author's own read from the audit log](flood-erases-own-read-from-audit.md)
- [A folder forgot the version that a user had named, if that delivery failed](folder-forgets-a-named-version.md)
- [A folder gave up the sum of two persons without asking](folder-did-not-ask-before-losing-a-sum.md)
- [A folder left out another's reads with a withdrawn person's later file](late-file-lost-anothers-ungrouped-reads.md)
- [A folder listed a counted file as set aside](folder-lists-a-counted-file-as-set-aside.md)
- [A folder listed an unchanged sample as changed after its reference had grown](folder-calls-a-copied-sample-changed.md)
- [A folder's answers did not say that they lacked a file or a correction](folder-answers-without-warnings.md)
- [A folder's changes missed a withdrawal after a killed first delivery](folder-misses-a-withdrawal-after-a-killed-first-delivery.md)
- [A folder's changes missed that a readmitted sample had lost his sex](folder-misses-a-lost-sex.md)
- [A folder's log grew with the square of the adds](log-grew-with-the-square-of-the-adds.md)
- [A folder's name could forge a line of `data ls`](forged-line-in-the-list-of-data-sets.md)
- [A folder's reader who got another login name missed withdrawals](renamed-reader-missed-withdrawals.md)
- [A follower with a stalled disk served a revoked credential over HTTP](stalled-follower-serves-a-revoked-credential.md)
- [A forgotten worker's damaged copy stopped every night](a-forgotten-workers-damaged-copy-stopped-nights.md)
- [A former holder, or the last rack, got no stand-in](stand-ins-found-no-target.md)
- [A full audit log of different entries slowed every scheduler](full-audit-log-slows-every-scheduler.md)
- [A full cache dropped the reference that a command had just found](full-cache-drops-a-reference-in-use.md)
- [A further ALT in a cell of its own was dropped](further-alt-in-its-own-cell-was-dropped.md)
- [A header with exchanged contigs gave false rows with regions](reordered-header-with-regions.md)
- [A header with its contigs in another order gave false rows](header-with-its-contigs-in-another-order.md)
- [A held slot did not count against a new uplink](held-slot-ignores-a-new-uplink.md)
- [A holder that kept crashing kept a job from committing](crashing-holder-keeps-a-job-from-committing.md)
- [A holder that returned empty counted for three more seconds](emptied-holder-counts-for-three-seconds.md)
- [A hung disk kept a withdrawn person's pileups on the sound ones](hung-disk-kept-pileups-on-the-others.md)
- [A hung disk was taken for sound again while the other disks stalled](stall-of-sound-disks-clears-a-hung-one.md)
- [A hung mount delayed every later delivery](hung-mount-delays-later-deliveries.md)
- [A job committed while its large options were on one machine](commit-with-one-copy-of-the-options.md)
- [A job could keep repair from ever getting a slot](a-job-starved-repair-of-ports.md)
- [A job counted a half-published output on S3 as its input](half-published-output-as-input.md)
- [A job counted a half-published prefix whose listing had spanned the start of an overwrite](s3-listing-spans-an-overwrite.md)
- [A job counted whole files of two versions](whole-files-of-two-versions.md)
- [A job did not say that it was waiting for S3](status-is-silent-while-s3-hangs.md)
- [A job did without a slow worker, though the only other had a stale mount](silent-worker-avoided-beside-a-stale-mount.md)
- [A job did without the only worker that could read its input](only-reader-avoided.md)
- [A job dropped a relative's reads without a group](files-name-overruled-a-settled-lane.md)
- [A job failed while the worker with its root was away](job-fails-while-its-root-is-away.md)
- [A job lost a small reference when its workers restarted](small-reference-lost-in-a-restart.md)
- [A job mixed two versions of a file that was written through a mapping](write-through-a-mapping-under-a-job.md)
- [A job moved to the side that lacked its mount](job-moves-to-the-side-without-the-mount.md)
- [A job reused the counts of a replaced object](job-reuses-a-replaced-object.md)
- [A job stood still for minutes after disks had stalled](job-stands-still-after-slow-disks.md)
- [A job that hung one leader hung each successor](job-hangs-each-leader.md)
- [A job that was run again deleted its committed parts](rollback-deletes-committed-parts.md)
- [A job waited for an adopted file that had been deleted](job-waited-for-a-deleted-adopted-file.md)
- [A job waited for ever if no worker reached all the others](partial-partition-waits-for-ever.md)
- [A job waited for its base's last holder, which hung](base-with-one-hung-holder.md)
- [A job waited for minutes behind stand-ins that waited for each other](job-waits-behind-stand-ins.md)
- [A job was refused when an upgraded client repeated it](upgraded-client-cannot-repeat-a-job.md)
- [A job with bad input waited for a worker whose disks were dead](bad-input-waited-for-a-dead-disk.md)
- [A job with one reference took the pileups of another](one-reference-took-anothers-pileups.md)
- [A job with regions reported the read counters of whole files](regions-reuse-wrong-read-counters.md)
- [A job without a cluster counted a mixture if its input folder was replaced and put back](local-run-reads-a-folder-that-is-put-back.md)
- [A job without a cluster counted a part of a folder that was replaced as it began](local-run-counts-part-of-a-replaced-folder.md)
- [A job without a store counted the other copy of a rewritten file](job-counts-the-other-copy-of-a-rewritten-file.md)
- [A job without room for a second copy never ended](no-room-for-the-second-copy.md)
- [A job's scratch files stayed after one failed removal](scratch-stays-after-one-failed-removal.md)
- [A job's small transfers waited behind stand-ins](small-transfers-wait-behind-stand-ins.md)
- [A join took noise over a sound chunk whose hash was damaged](join-prefers-noise-to-a-sound-chunk.md)
- [A kept run that did not join up failed its job](kept-run-that-does-not-join.md)
- [A killed client's uploads stayed on S3 for ever](killed-client-leaves-s3-upload.md)
- [A large block of Spark's never arrived beside another user](preempted-loan-never-arrived.md)
- [A large cohort of deep amplicons was refused by chance](large-cohort-of-amplicons-is-refused-by-chance.md)
- [A large piece of an index hung a delivery](large-index-piece-hangs-delivery.md)
- [A lasting error of a disk hid a rewritten file](lasting-disk-error-hides-a-rewritten-file.md)
- [A late deletion on S3 hit the next delivery's object](s3-late-deletion-hits-the-same-bytes.md)
- [A late mount failed a job that had only just begun](late-mount-fails-a-new-job.md)
- [A later leader deleted a clone's blob](later-leader-deletes-a-clones-blob.md)
- [A later status hid a failure in a `stream` script](later-status-hid-a-failure.md)
- [A lazy adoption mapped most of its input again after short slowdowns](lazy-adoption-maps-again.md)
- [A lazy adoption of 20,000 files kept the leader busy](lazy-adoption-of-many-files-crawls.md)
- [A lazy adoption of a relative path left no note, so `--overwrite` replaced its files](relative-lazy-adoption-leaves-no-note.md)
- [A lazy adoption often left no note, so `--overwrite` still replaced its files](lazy-adoption-leaves-no-note.md)
- [A leader that could accept no connection led on](leader-that-accepts-no-connection.md)
- [A leader that could not commit never gave way](leader-that-cannot-commit-never-gives-way.md)
- [A leader that no worker could reach led for ever](leader-cut-from-workers.md)
- [A leader whose clock said 1970 refused everyone](leader-clock-1970-stops-cluster.md)
- [A line of ploidy for a contig that the reference lacks was ignored](ploidy-line-for-no-contig-is-ignored.md)
- [A list of alleles lost entries with status 0](lists-of-alleles-lost-entries.md)
- [A list of alleles lost lines in silence](allele-list-drops-bracketed-lines.md)
- [A living link of 40 kbit/s looked dead](crawling-holder-remaps-for-ever.md)
- [A log beside a BAM file was called compressed](text-log-beside-a-bam-is-called-compressed.md)
- [A long deletion killed workers](long-deletion-kills-workers.md)
- [A long error dropped workers for ever](long-error-drops-workers-for-ever.md)
- [A long listing dropped every worker](long-listing-drops-every-worker.md)
- [A long name of a sample shut workers out](long-sample-name-shuts-workers-out.md)
- [A longer reference left a folder without any version](grown-reference-stranded-a-folder.md)
- [A lossy network sent a job in circles](lossy-network-sends-a-job-in-circles.md)
- [A machine that could start no thread stopped its scheduler](no-thread-stops-a-scheduler.md)
- [A malformed `ALT` was taken for a symbolic one](malformed-alt-is-taken-for-symbolic.md)
- [A merge of many plain lanes counted twice beside them](merge-of-plain-lanes-counts-twice.md)
- [A misspelt line was dropped in silence if its sample had other reads](misspelt-line-of-a-sample-with-other-reads.md)
- [A misspelt sample made a job wait for archived files](misspelt-sample-waited-for-archived-files.md)
- [A monitor could read data in the reason for a failure](monitor-reads-failures.md)
- [A mount that was over a minute late failed a job](very-late-mounts.md)
- [A new leader called a worker drained that had the last stand-in](drained-with-the-last-stand-in.md)
- [A new leader called a worker drained whose late disk had the last copy of a range](new-leader-forgot-a-ranges-late-disk.md)
- [A new leader dropped the answers of its candidates for referee](new-leader-drops-a-witness.md)
- [A new leader forgot a disk that was away](new-leader-forgot-a-disk-that-is-away.md)
- [A new leader held no slot for a paused client](paused-client-is-unknown-to-a-new-leader.md)
- [A new leader showed a worker as drained without knowing what it held](new-leader-drains-an-unknown-worker.md)
- [A new worker counted as up, but did nothing until its membership was synced](worker-is-idle-until-its-membership-is-synced.md)
- [A night advised removing an output that was removed](lost-output-is-to-be-removed-again.md)
- [A night after a drop failed while disks were late](night-after-a-drop-fails-while-disks-are-late.md)
- [A night after a failover counted a rewritten file's old content](night-after-a-failover-counts-old-content.md)
- [A night asked about a job whose samples the catalog had forgotten](night-asks-about-a-forgotten-baseline.md)
- [A night asks for an archived file from which somebody has withdrawn](night-asks-for-an-archived-shared-file.md)
- [A night committed while an old batch had too few copies](night-commits-on-a-single-copy.md)
- [A night counted a replaced object while S3 refused](night-counts-an-object-while-s3-refuses.md)
- [A night counted the old content of a rewritten file](night-counts-the-old-content-of-a-rewritten-file.md)
- [A night counted the old target of a link](night-counts-the-old-target-of-a-link.md)
- [A night hung if its baseline lay in a store with other homes](baseline-in-another-store-hangs.md)
- [A night on a store was not told that copies differ](night-was-not-told-that-copies-differ.md)
- [A night on listed sites failed for reads on a decoy](listed-sites-failed-on-decoys.md)
- [A night on listed sites made the next export a backup of those sites alone](listed-sites-narrowed-the-export.md)
- [A night set a sample's only file aside, and listed her as withdrawn](bad-successor-withdraws-its-sample.md)
- [A night that ends with status 1 counts as delivered](failed-night-counts-as-delivered.md)
- [A night told an analyst whether a closed file exists](night-tells-whether-a-closed-file-exists.md)
- [A night took a file that it could not look at for unchanged](night-takes-an-error-for-unchanged.md)
- [A night waited for its baseline's list of samples](a-night-waited-for-its-baselines-ledger.md)
- [A night with mostly new files failed on an archived one](a-large-night-failed-on-an-archived-file.md)
- [A night without reuse began again under a new leader](reuse-none-begins-again.md)
- [A night's advice made the next one ask again](a-nights-advice-made-the-next-one-ask-again.md)
- [A node that was restarted at once found its folder in use](restart-meets-a-dying-predecessor.md)
- [A numbered contig was read as digits of a position](region-list-swallows-numbered-contig.md)
- [A page of zeros in a text file gave a wrong answer](page-of-zeros-in-text.md)
- [A panic in one job would have stopped each leader in turn](panic-in-a-job-stopped-each-leader.md)
- [A partial copy of an output on S3 passed as whole, and a whole output was refused](partial-copy-of-an-s3-output-passes-as-whole.md)
- [A partial partition took time that grew with the square of the workers](partial-partition-stalls-a-job.md)
- [A passing error of a disk hid a rewritten file](passing-disk-error-hides-a-rewritten-file.md)
- [A pause in writing kept transfers from ever ending](a-pause-in-writing-breaks-transfers.md)
- [A paused backup could replace a newer one](paused-backup-replaces-a-newer-one.md)
- [A paused client spoiled another's output on S3](s3-paused-client-spoils-published-output.md)
- [A paused overwrite on S3 spoiled the one that had taken its claim](paused-s3-overwrite-spoils-its-successor.md)
- [A paused sender made one late write](late-write-after-a-pause.md)
- [A pedigree's titles still became a row below a caption](pedigree-titles-below-a-caption-became-a-row.md)
- [A pedigree's titles were read as a PED row](pedigree-titles-became-a-row.md)
- [A phenotype was read as a sex](phenotype-is-read-as-a-sex.md)
- [A plan could invent workers](plan-invents-workers.md)
- [A plot beside a BAM file had its folder refused](plot-beside-a-bam-refuses-the-folder.md)
- [A policy that denied everything passed for an archive](deny-all-policy-passes-for-an-archive.md)
- [A pooled output outlives a withdrawal](pooled-output-outlives-a-withdrawal.md)
- [A power cut emptied a worker's memory of mounts](memory-of-mounts-is-not-synced.md)
- [A power cut emptied the settings of a new cluster](power-cut-empties-settings.md)
- [A purge after a restore deleted a file's last stand-ins](purge-deletes-the-last-stand-ins.md)
- [A purge deleted the stand-ins of a lazily adopted file](a-purge-deleted-the-stand-ins-of-a-lazy-file.md)
- [A purge kept every stand-in for the sake of one file](a-purge-kept-every-stand-in.md)
- [A question after a relabel named the old carrier without a warning](question-after-a-relabel-has-no-warning.md)
- [A question misses an indel that reads show beyond a store's regions](unshifted-indel-beyond-a-stores-regions.md)
- [A question took several times its worker's memory](coverage-question-outgrew-its-worker.md)
- [A quotation mark in a sample sheet swallowed the next line](quotation-mark-swallows-a-line.md)
- [A reader's job failed because one holder lacked its disk](a-readers-job-failed-for-a-late-mount.md)
- [A reader's night fails after a withdrawal from a shared file](readers-night-fails-after-a-withdrawal.md)
- [A readmission after the upgrade leaves a file out](readmission-after-the-upgrade-leaves-a-file-out.md)
- [A readmission and a withdrawal erased a third person's pileups](readmission-and-withdrawal-erase-a-relatives-pileups.md)
- [A readmission destroyed a relative's counts for the other reference](readmission-dropped-a-spare.md)
- [A readmission passed for a change](readmission-passed-for-a-change.md)
- [A readmitted person cannot withdraw again](readmitted-person-cannot-withdraw-again.md)
- [A readmitted person was listed as changed](readmitted-person-was-listed-as-changed.md)
- [A readmitted person's file is left out](readmitted-persons-file-is-left-out.md)
- [A reduce that hung was waited for, though others could have done it](hung-reduce-is-waited-for.md)
- [A reference whose uploaded copies were lost was never sent again](reference-whose-copies-are-lost-is-not-sent-again.md)
- [A refused export had already dropped a file from its target](refused-export-drops-a-file.md)
- [A refused first night left its data set](first-night-leaves-its-data-set.md)
- [A refused import erased namesakes in both studies](wrong-url-erases-namesakes.md)
- [A region beyond its contig had no carriers](region-beyond-its-contig-is-answered.md)
- [A relabel applied half of a swap](relabel-applied-half-of-a-swap.md)
- [A relabel could erase another person's counts without asking](relabel-erased-half-a-sum.md)
- [A relabel of a file that version 7 had counted needed that file](relabel-of-version-7-needed-the-file.md)
- [A relabel of some files let a withdrawal guess](partial-relabel-let-a-withdrawal-guess.md)
- [A relabel to the headers passed over a file](relabel-to-headers-passed-over-a-file.md)
- [A remark in titles after a `#` is ignored](remark-in-titles-after-a-hash.md)
- [A removal after a restore erased a file that had come back](a-removal-after-a-restore-erased-a-file-that-came-back.md)
- [A removed output left its options after a restart](removed-options-stay-after-a-restart.md)
- [A removed whole output stops all later nights](removed-whole-output-stops-all-nights.md)
- [A repeated `init` undid a corrected sex](repeated-init-undid-a-corrected-sex.md)
- [A repeated export confirmed a copy that had rotted](repeated-export-confirms-a-rotten-pack.md)
- [A repeated overwrite deleted the output that it had replaced](repeated-overwrite-deletes-the-output-before.md)
- [A repeated read group gave reads to another sample](cram-repeated-read-group.md)
- [A repeated removal deleted a new data set](repeated-rm-deletes-new-data-set.md)
- [A repeated upload brought back a removed data set](token-brought-back-a-removed-data-set.md)
- [A repeated upload was confirmed by copies that were gone](repeated-upload-relies-on-lost-copies.md)
- [A repeated upload was confirmed though its blocks were lost](repeated-upload-after-restore-stores-nothing.md)
- [A repeated upload was refused after one of its files was dropped](repeated-upload-after-a-drop-is-refused.md)
- [A repeated withdrawal erased her relatives' pileups](a-repeated-withdrawal-erased-the-relatives.md)
- [A repeated withdrawal of version 6 is not remembered](repeated-withdrawal-of-version-6-is-not-remembered.md)
- [A replaced scheduler voted again](replaced-scheduler-votes-again.md)
- [A replacement was shown as up before it had caught up](replaced-scheduler-was-shown-as-up.md)
- [A report called the comparison of copies a lack of room](comparing-copies-is-called-a-lack-of-room.md)
- [A report of a refused write passed for a quotation](stream-refusal-passes-for-a-quotation.md)
- [A request over the limit on memory was not refused](heavy-request-ends-its-session.md)
- [A restart failed a night with an archived file](restart-fails-a-night-with-an-archived-file.md)
- [A restart made a rotten adopted copy count again](restart-forgot-rot.md)
- [A restore after a rename or a recount lost everybody's counts](restore-after-a-rename-loses-counts.md)
- [A restore after a trial let a swapped sheet through](restore-after-a-trial-unsettles-the-record.md)
- [A restore brings back a withdrawn person's replaced file](restore-brings-back-her-replaced-file.md)
- [A restore deleted the options of a newer output](restore-deletes-options-of-newer-output.md)
- [A restore deleted the stand-ins of a file that had been adopted again](a-restore-deleted-the-stand-ins-of-a-file-adopted-again.md)
- [A restore deleted the stand-ins of a newer data set](restore-deletes-a-newer-data-sets-stand-ins.md)
- [A restore deleted the stand-ins that were newer than its backup](a-restore-deleted-stand-ins.md)
- [A restore drops another's file after two have swapped names](restore-drops-anothers-file-after-swapped-names.md)
- [A restore drops the former owner of her file's name](restore-drops-the-former-owner-of-her-files-name.md)
- [A restore forgets racks, and a worker that has come back](restore-forgets-racks.md)
- [A restore forgot a check with `--reuse none`](restore-forgets-a-reread.md)
- [A restore forgot a withdrawal from a data set that was newer than the backup](restore-forgets-a-withdrawal-from-a-newer-data-set.md)
- [A restore forgot an erasure that a worker had missed](a-restore-forgot-an-erasure.md)
- [A restore forgot the swap that a trial had shown](restore-forgets-a-trials-swap.md)
- [A restore found only the counts for the reference that was used last](restore-found-only-one-references-counts.md)
- [A restore gave back adopted files that an operator had taken away](removed-adoption-returns-with-a-restore.md)
- [A restore left a copy of a withdrawn person's file readable](restore-left-a-copy-of-her-file.md)
- [A restore let a revoked credential back in](restore-readmits-revoked-credential.md)
- [A restore lost the pileups of a withdrawn person's relatives](a-restore-lost-carved-pileups.md)
- [A restore retired a worker again](restore-retires-a-worker-again.md)
- [A restore undid a withdrawal from a data set that had been made anew](withdrawal-from-a-remade-data-set.md)
- [A restore undoes a withdrawal](restore-undoes-a-withdrawal.md)
- [A restore withdrew a readmitted person again](restore-withdrew-a-readmitted-person.md)
- [A restored version had no copies after its batch was rewritten](restore-loses-an-output-that-nobody-removed.md)
- [A resumed upload committed blobs that counted as removed](resumed-upload-commits-removed-blobs.md)
- [A resumed upload was confirmed by copies that were gone](resumed-upload-relies-on-lost-copies.md)
- [A resumed upload was confirmed without its blocks](resumed-upload-confirmed-without-blocks.md)
- [A revocation is confirmed by no worker](revocation-is-confirmed-by-no-worker.md)
- [A revocation went to another cluster](revoke-goes-to-another-cluster.md)
- [A revocation without an answer was undone by `renew`](own-revocation-is-undone-by-renew.md)
- [A revoked analyst is served after a rollback](revoked-analyst-is-served-after-a-rollback.md)
- [A revoked credential was served just after a restore](revoked-credential-just-after-a-restore.md)
- [A revoked operator can end the wait after a restore](a-revoked-operator-ends-the-wait.md)
- [A revoked operator ends the wait for the workers](revoked-operator-ends-the-wait.md)
- [A revoked operator's jobs run on](revoked-operators-jobs-run-on.md)
- [A revoked user's cancelled job runs after a rollback](revoked-users-cancelled-job-runs.md)
- [A revoked user's job committed after a rollback](revoked-users-job-commits-during-the-wait.md)
- [A revoked user's jobs run on](revoked-users-jobs-run-on.md)
- [A right that was withdrawn after a restore from version 4 returns with a later restore](withdrawal-under-another-secret-is-lost.md)
- [A rollback deleted the stand-ins of a file that had been adopted again](rollback-deletes-stand-ins-of-a-file-adopted-again.md)
- [A rollback expired outputs that were to be kept](rollback-expires-outputs.md)
- [A rollback into a night that was never delivered cost its output](rollback-into-an-undelivered-night.md)
- [A rollback kept a withdrawn person's stand-in](a-rollback-kept-a-withdrawn-persons-stand-in.md)
- [A rollback lets a revoked user's job commit](rollback-lets-a-revoked-users-job-commit.md)
- [A row that was commented out was applied](commented-out-row-is-applied.md)
- [A row was taken for a comment](row-is-taken-for-a-comment.md)
- [A running job lost its reference](reference-replaced-under-a-job.md)
- [A sample of unknown sex was called as a woman](unknown-sex-is-called-female.md)
- [A sample sheet from before the upgrade is forgotten, and another person's upload is deleted](sheet-from-before-the-upgrade-is-forgotten.md)
- [A sandbox outlived its killed worker](sandbox-outlives-a-killed-worker.md)
- [A scheduler exited when its disk was full](scheduler-exits-on-a-full-disk.md)
- [A scheduler with an empty folder lets a revoked scheduler in](new-scheduler-lets-a-revoked-one-in.md)
- [A scheduler's folder could be read by every user of its machine](scheduler-folder-is-public.md)
- [A second damaged log replaced the first](second-damaged-log-replaces-the-first.md)
- [A second overwrite deleted input that had been read through FUSE](overwrite-deletes-input-behind-fuse.md)
- [A second restart counts an empty worker](second-restart-counts-an-empty-worker.md)
- [A second run cancelled the first one's fill](second-run-cancelled-the-first-fill.md)
- [A second store loses the relatives' pileups](second-store-loses-the-relatives.md)
- [A second withdrawal brought back an old member of a shared file](second-withdrawal-took-an-old-carve.md)
- [A shared amplicon counted twice once its reads had errors](amplicon-with-errors-counts-twice.md)
- [A shared folder was called empty while the workers restarted](shared-folder-was-called-empty.md)
- [A shared job gives its whole list of sexes](shared-job-gives-its-list-of-sexes.md)
- [A shared job's status names its input files](shared-job-names-its-input.md)
- [A shared night named a person who was only in an unshared job](shared-night-named-a-withdrawn-person.md)
- [A shared path outside one worker's roots failed the job](shared-path-outside-one-workers-roots.md)
- [A sheet's line for a missing read group was dropped](sheet-line-for-a-missing-group.md)
- [A sheet's path missed a data set's file](sheet-path-misses-data-set-file.md)
- [A shipped script for `sh` printed other keys](sh-script-printed-other-keys.md)
- [A shipped script that quoted a lack of room failed its job](shipped-script-quotes-a-lack-of-room.md)
- [A short outage of S3 ended a command](short-s3-outage-fails-a-delivery.md)
- [A silent sender idles its slot](silent-sender-idles-its-slot.md)
- [A single man whose kit lacks Y was called aneuploid](single-man-without-y-was-aneuploid.md)
- [A site that was not shifted left was called 0/0](unshifted-site-is-called-reference.md)
- [A skipped transfer read its bytes twice](skipped-transfer-reads-twice.md)
- [A small reference that could not be saved failed its task](small-cache-fails-tasks.md)
- [A sort of even keys is sometimes divided, and takes up to five times as long](even-sort-is-divided.md)
- [A sound check before `&&` failed a `stream` job](sound-check-before-and-fails-a-stream-job.md)
- [A sound file was set aside for a copy that was never proved](sound-file-is-set-aside-for-an-unproved-copy.md)
- [A sparse CRAM was decoded with the wrong reference](sparse-cram-other-reference.md)
- [A split was raced only once](two-hung-tries-of-one-split.md)
- [A split went back for ever to a worker that could not fetch it](remote-read-across-a-cut-for-ever.md)
- [A stale sheet still omitted a person if the backup had no sheet](stale-sheet-after-an-older-restore.md)
- [A stand-in of version 6 outlived its removal](an-old-stand-in-outlived-its-removal.md)
- [A stand-in outlived a removal after a restore](a-stand-in-outlived-a-removal-after-a-restore.md)
- [A stand-in was sent to its own sender](stand-in-was-sent-to-its-sender.md)
- [A step of the upgrade brought dropped files back](upgrade-brings-dropped-files-back.md)
- [A stopped copy hid a blob from every leader](stopped-copy-hid-a-blob.md)
- [A store gave up its files while the disks were away](late-disks-erase-the-cohort-store.md)
- [A store stayed at one copy while an upload's third copies filled the disks](no-room-was-made-for-a-range.md)
- [A store stays at two copies behind a cut](store-stays-at-two-copies-behind-a-cut.md)
- [A store that lacked room deleted a sound copy, and kept a rotten one](cramped-store-kept-a-rotten-copy.md)
- [A store was called full after a relabel had divided a sum](divided-sum-was-not-lacking.md)
- [A store was called full though it lacked an added contig](store-was-called-full-without-a-contig.md)
- [A store's ranges were balanced by one step in each review](homes-balance-one-step-in-a-review.md)
- [A stream program could fill its disk unseen](stream-write-refused-unseen.md)
- [A stream program filled the disks](stream-fills-the-disks.md)
- [A stream program filled the table of processes](stream-fills-the-process-table.md)
- [A stream program got the files that were left open for its worker](stream-program-inherits-open-files.md)
- [A stream program ignored the signals that its worker was started without](stream-program-inherits-ignored-signals.md)
- [A stream program read the worker's keyring](stream-program-reads-workers-keyring.md)
- [A stream program was refused a process unseen](stream-program-refused-a-process-unseen.md)
- [A stream program's memory had no limit](stream-memory-has-no-limit.md)
- [A strict run got the output of a job that had set files aside](token-ignores-setting-aside.md)
- [A struck batch that returns is shown as erased](struck-batch-that-returns.md)
- [A subfolder that could not be looked at was left out](folder-hides-input-behind-an-error.md)
- [A survivor that had lagged deleted confirmed blobs](lagging-survivor-sweeps-confirmed-blobs.md)
- [A swapped header has a withdrawn person counted after her file is replaced](swapped-header-counts-her-after-a-replacement.md)
- [A table of GATK was read as BED](gatk-table-is-read-as-bed.md)
- [A table of groups that was a night old was refused](old-table-of-groups-is-refused.md)
- [A table with a bad row was read with another separator](table-is-read-with-another-separator.md)
- [A table's lines for a sex that no sample had were dropped](table-spells-a-sex-otherwise.md)
- [A task that had never been measured was said to make progress](late-tick-reports-progress.md)
- [A temporary file that had gone was taken for no output](vanished-file-is-taken-for-no-output.md)
- [A test in a script for `sh` took the other branch](sh-tests-differed-from-dash.md)
- [A test of hashing maps depended on which thread reports](test-of-hashing-maps-named-the-reporter.md)
- [A test of ignored signals raced with the start of its own threads](test-of-ignored-signals-raced-with-its-threads.md)
- [A test of region lists failed by its own `cat`](test-of-lists-failed-by-its-own-cat.md)
- [A test of resuming failed by chance](test-of-resuming-fails-by-chance.md)
- [A test of reuse after a first night needed a quiet machine](test-of-reuse-needs-a-quiet-machine.md)
- [A test stopped its client too early](a-test-stopped-its-client-too-early.md)
- [A tested loop after an empty `grep` failed its job](tested-loop-after-an-empty-grep.md)
- [A thin cohort was called `0/0` beside its unshifted row](low-pass-cohort-called-reference.md)
- [A token ignored `--reuse none`](token-ignores-reuse-none.md)
- [A touched copy cannot be told from a written one before it is hashed](touched-lazy-copy-cannot-be-told-from-a-written-one.md)
- [A transfer could start over for ever](transfer-starts-over-for-ever.md)
- [A trimmed copy counted twice](trimmed-copy-counts-twice.md)
- [A truncated file was adopted when a worker left](a-truncated-file-was-adopted-when-a-worker-left.md)
- [A user's table was taken for the list of bad files](users-table-was-taken-for-the-list-of-bad-files.md)
- [A version was not fetched from full disks](version-is-not-fetched-from-full-disks.md)
- [A wait on another machine failed a sound job](wait-elsewhere-fails-the-job.md)
- [A wait through the dashboard's link failed after two seconds](dashboard-link-cannot-wait.md)
- [A well of one read was called a copy of another](well-of-one-read-is-called-a-copy.md)
- [A whole output with new options hid a withdrawal from the changes](whole-output-hid-a-withdrawal-from-changes.md)
- [A wiped worker's adopted copies counted for three more seconds](a-wiped-workers-adopted-copies-counted-on.md)
- [A withdrawal across the upgrade erased a relative's pileups](a-withdrawal-across-the-upgrade-erased-a-relative.md)
- [A withdrawal advised to drop another person's file](withdrawal-advised-to-drop-anothers-file.md)
- [A withdrawal after a relative's readmission destroyed a third person's counts](withdrawal-dropped-a-resting-spare.md)
- [A withdrawal by a former name was confirmed, and took nothing](withdrawal-by-a-former-name-took-nothing.md)
- [A withdrawal by version 6 has sound jobs refused](old-withdrawal-refuses-sound-jobs.md)
- [A withdrawal could take her relatives' pileups from three copies to two](carved-batch-lacks-its-third-copy.md)
- [A withdrawal deletes another person's file](withdrawal-deletes-another-persons-file.md)
- [A withdrawal did not name pooled outputs of a copy of her file](pooled-outputs-of-other-input.md)
- [A withdrawal drops an adopted file with another's reads that the filters had hidden](withdrawal-drops-reads-that-the-filters-hid.md)
- [A withdrawal during a night erases a relative's pileups](withdrawal-during-a-night-erases-a-relative.md)
- [A withdrawal during a night passed for a change](later-withdrawal-passed-for-a-change.md)
- [A withdrawal erased the last pileups of the others in her file](withdrawal-erases-a-relatives-last-pileups.md)
- [A withdrawal failed when only stand-ins were left](withdrawal-cannot-read-a-stand-in.md)
- [A withdrawal hangs just after a restore](withdrawal-hangs-just-after-a-restore.md)
- [A withdrawal is made, and the command says that nothing has changed](withdrawal-is-made-but-called-unchanged.md)
- [A withdrawal judged the outputs of version 7 by their names](old-outputs-were-judged-by-their-names.md)
- [A withdrawal just after the upgrade stops the nights](withdrawal-after-the-upgrade-stops-the-nights.md)
- [A withdrawal keeps a file that is all hers](withdrawal-keeps-a-file-that-is-all-hers.md)
- [A withdrawal left the outputs of version 4](outputs-of-version-4-were-not-traced.md)
- [A withdrawal missed the files that had left under her old name](withdrawal-missed-files-under-an-old-name.md)
- [A withdrawal misses the sheet of a running job, or of one that a restore has lost](withdrawal-misses-a-running-or-lost-sheet.md)
- [A withdrawal on full disks is never saved](withdrawal-on-full-disks-is-never-saved.md)
- [A withdrawal removed outputs that had set her file aside](withdrawal-removes-outputs-without-her.md)
- [A withdrawal that a restore repeated destroyed a newer output](a-repeated-withdrawal-destroyed-a-newer-output.md)
- [A withdrawal took a relative's expired output out of the trash](withdrawal-took-a-relatives-expired-output.md)
- [A withdrawal took another's pooled reads without asking](pooled-reads-were-erased-without-asking.md)
- [A withdrawal waits for an output that no worker has](withdrawal-waits-for-a-lost-output.md)
- [A withdrawal was lost if an operator made the data set again](operator-makes-a-data-set-again-without-its-withdrawals.md)
- [A withdrawal while the disks were late cost a relative's counts](late-disks-cost-a-relatives-counts.md)
- [A withdrawn file's blocks stay if it is uploaded under another file's name](withdrawn-upload-stays-under-anothers-name.md)
- [A withdrawn person's later lane was counted under another of her names](withdrawn-person-returned-under-another-name.md)
- [A withdrawn person's reads replace a relative's after a swap](withdrawn-persons-reads-replace-a-relatives-after-a-swap.md)
- [A withdrawn person's relative was listed as changed a night late](relative-was-listed-as-changed-a-night-late.md)
- [A withdrawn sample stayed in old object versions on S3](old-object-versions-outlasted-a-sweep.md)
- [A worker replaced a user's file named `withdrawals`](worker-replaces-a-file-named-withdrawals.md)
- [A worker that had missed a revocation ended the wait for the rights](stale-worker-ends-the-wait-for-rights.md)
- [A worker that kept restarting was given its lost work again](crash-looping-worker.md)
- [A worker that was away withdraws a readmitted person again](stale-worker-withdraws-a-readmitted-person.md)
- [A worker that was never idle was never scrubbed](busy-worker-is-never-scrubbed.md)
- [A worker was drained though its machine had the only copy of an adopted file](drain-relies-on-the-same-machine.md)
- [A worker was drained without one of its disks](drained-with-a-disk-that-was-not-mounted.md)
- [A worker was shown as drained while an adoption was hashing its files](drained-in-the-middle-of-an-adoption.md)
- [A worker was shown as drained with the only whole copy of a file](drained-with-a-copy-that-differs.md)
- [A worker whose folders were removed while it ran never recovered](removed-folders-stop-a-worker.md)
- [A worker whose root was not mounted answered that it had no files](adoption-skips-an-unmounted-root.md)
- [A worker's death used up a try](dying-worker-uses-up-a-stream-tasks-tries.md)
- [A worker's first start deleted its user's files](worker-start-deletes-user-files.md)
- [A write through a mapping outlived the caches](mapped-write-outlives-the-caches.md)
- [A write to S3 of over 120 s started over and over](long-s3-write-starts-over.md)
- [A wrong MTU sent a job in circles](wrong-mtu-sends-a-job-in-circles.md)
- [A wrong guess was counted at each return of its worker](wrong-guess-returns-with-its-worker.md)
- [A wrong guess was taken for bad input](wrong-guess-taken-for-bad-input.md)
- [A wrong path was waited for, if the job had several files](wrong-path-of-several-files-waits.md)
- [Adopting a folder again deleted a stand-in](adopting-again-deleted-the-stand-in.md)
- [After a failover, a question about a job had a sample that the job lacked](question-has-a-set-aside-sample.md)
- [After a full disk, a revocation could revoke nothing](full-disk-spoils-the-record-of-credentials.md)
- [After a readmission, withdrawing the other person of a file marks nothing](withdrawal-after-a-readmission-marks-nothing.md)
- [After a restore, a stale sheet gave another's reads to a withdrawn person](stale-sheet-after-a-restore.md)
- [After a restore, an export dropped a file that had returned](export-followed-a-restored-drop-again.md)
- [After a rollback, the loss of a night's baseline destroyed that night](removed-baseline-destroys-a-newer-night.md)
- [After an output was removed, the changes had extra lines or asked for `--since`](changes-after-a-removed-output-are-guessed.md)
- [After an upgrade, a colleague's delivery hid a withdrawal from a folder's nightly reader](colleague-takes-an-upgraded-folders-deliveries.md)
- [After the .deb, the installer no longer upgraded its own program](deb-after-installer-keeps-the-old-program.md)
- [After the upgrade, a job without the sheet omitted a swapped relative](upgrade-omits-a-swapped-relative.md)
- [After the upgrade, an export erased a sample that the folder had readmitted](upgrade-claims-a-folders-second-readmission.md)
- [An abandoned upload outlived her withdrawal](an-abandoned-upload-outlived-her-withdrawal.md)
- [An add applied half of a swap](add-applied-half-of-a-swap.md)
- [An adopted file that gives its length as 0 was counted as empty](file-without-a-length-is-adopted-empty.md)
- [An adopted file that rotted was counted as it was](adopted-file-rots-unnoticed.md)
- [An adoption did not name a retired worker](adoption-does-not-name-a-retired-worker.md)
- [An adoption discarded the copies of an uploaded file](adopt-discards-uploaded-copies.md)
- [An adoption left its note late, or not at all](adoption-leaves-its-note-late-or-never.md)
- [An adoption left out a worker that was only draining](adoption-skips-a-draining-worker.md)
- [An adoption missed a linked disk that was mounted during its walk](linked-mount-returns-during-a-walk.md)
- [An adoption of 60,000 files with long headers was refused](long-headers-failed-an-adoption.md)
- [An adoption took the name of another's reference](adoption-takes-anothers-reference-name.md)
- [An adoption waited for a disk that nothing named](adoption-waits-for-an-unnamed-disk.md)
- [An allele in further columns was dropped](allele-in-further-columns-was-dropped.md)
- [An allele with a wrong `REF` got another's row](wrong-ref-gets-anothers-row.md)
- [An analyst could export a folder that was closed to her](export-reads-a-closed-folder.md)
- [An archived file whose copies once differed stopped all jobs for good](archived-file-with-a-differing-copy-stops-all-jobs.md)
- [An array of `add` tasks never got anywhere after the reference had grown](array-cannot-end-a-references-growth.md)
- [An earlier batch's third copy waited for a night's commit](earlier-third-copy-waited-for-a-night.md)
- [An earlier job by path keeps her pileups](earlier-job-by-path-keeps-her-pileups.md)
- [An edit ended the comparison of lazily adopted copies](edit-ended-the-comparison-of-copies.md)
- [An empty cluster overwrote the real logs](empty-cluster-overwrites-real-log.md)
- [An empty receipt kept an old `DIR.previous` for good](empty-receipt-keeps-an-old-folder.md)
- [An erasure after a restore destroyed a readmitted person's night](erasure-after-a-restore-destroys-a-readmitted-night.md)
- [An erasure after a restore destroyed the newer nights](an-erasure-after-a-restore-destroyed-newer-nights.md)
- [An erasure after a restore skipped the trash](an-erasure-after-a-restore-skipped-the-trash.md)
- [An erasure is never seen to end after a readmission](erasure-never-ends-after-a-readmission.md)
- [An erasure took others' pileups out of the trash](erasure-takes-others-pileups-from-the-trash.md)
- [An erasure waited for a batch that was gone](erasure-waits-for-a-batch-that-is-gone.md)
- [An erasure waits in a batch that is partly lost](erasure-waits-in-a-partly-lost-batch.md)
- [An erasure was called complete while a compute-only worker had the sample's pileups](compute-only-worker-kept-a-withdrawn-sample.md)
- [An erasure was called done while a disk was out](erasure-is-called-done-while-a-disk-is-out.md)
- [An error in reading a folder's permissions opened the output that replaced it](unread-permissions-of-an-output-folder.md)
- [An excluded indel returned under another spelling](excluded-indel-returned-under-another-spelling.md)
- [An expired output keeps a withdrawn person in the trash](expired-output-keeps-her-in-the-trash.md)
- [An expired output of a job over paths kept a withdrawn person](expired-output-over-paths-kept-her.md)
- [An expiry, a recount or a restore had a store unlink its batches](expired-version-is-deleted-for-good.md)
- [An export after a readmission advised dropping a shared file](export-after-a-readmission-advises-a-drop.md)
- [An export called a sample erased whom an old version still had](export-called-a-doubtful-version-erased.md)
- [An export carried the counts of another reference](export-took-another-references-members.md)
- [An export could not be imported after a sample was renamed and withdrawn](import-offers-a-withdrawn-file-for-ever.md)
- [An export dropped a file that had been added to the folder again](export-drops-a-returned-file.md)
- [An export kept counting a withdrawn person's lane that it had got without a sheet](export-kept-a-lane-without-a-sheet.md)
- [An export kept the header's name of a withdrawn read group](export-keeps-a-header-name-of-version-7.md)
- [An export left out somebody whose reads have no group](export-drops-ungrouped-reads-beside-a-withdrawn-sample.md)
- [An export left out the counts for other references](export-left-out-the-other-references-counts.md)
- [An export lost a renamed file until the next night](export-drops-a-renamed-file-early.md)
- [An export missed the relabel of a file that was dropped on the same day](export-misses-the-relabel-of-a-dropped-file.md)
- [An export missed the renaming of a file that had left](export-missed-the-renaming-of-a-former-file.md)
- [An export that had been moved erased a readmitted sample](moved-export-erases-a-readmitted-sample.md)
- [An export to `s3a://` stayed on the client's disk](mistyped-url-became-a-local-folder.md)
- [An export to a wrong URL emptied a study that had been moved out](export-empties-a-study-that-moved-out.md)
- [An export undid a relabel that was made in the folder](export-undoes-a-relabel.md)
- [An export undid the folder's relabel of files that had been renamed](export-undoes-a-relabel-of-renamed-files.md)
- [An export went on answering by its first night's options and sexes](export-answers-by-earlier-options.md)
- [An export wrote its whole list of files for each batch](an-export-wrote-its-register-for-each-batch.md)
- [An extract counted twice beside its source](extract-counts-twice-beside-its-source.md)
- [An import after a restore stopped all nights of its data set](import-after-a-restore-stops-the-nights.md)
- [An import failed with keys that could only read](import-needs-more-than-the-right-to-read.md)
- [An import from another study gave two persons one column](import-pools-namesakes.md)
- [An import gave up a sum of two samples without asking](carried-withdrawal-confirmed-a-loss.md)
- [An import recorded an erasure while S3 kept old versions](import-records-an-erasure-before-old-versions.md)
- [An import sent nothing for ranges whose homes were dead](import-sends-nothing-for-dead-homes.md)
- [An indel that reads showed further right got zeros](unshifted-reads-give-zeros.md)
- [An index of a file's first, unplaced reads hid all the others](index-of-leading-unplaced-reads.md)
- [An index of other reads was believed](index-of-other-reads.md)
- [An index was believed of a file on which it had not been proved](index-of-the-clients-copy.md)
- [An interrupted export printed a panic](interrupted-export-panics.md)
- [An interrupted part stays in the trash](interrupted-part-stays-in-the-trash.md)
- [An old disk overruled a restored cluster](old-disk-overrules-restored-cluster.md)
- [An older `--since` with new options swallowed a withdrawal](since-with-other-options-swallows-a-withdrawal.md)
- [An older copy under a vanished mount was adopted in its place](older-copy-under-a-mount.md)
- [An open quotation swallowed the rows after it](open-quotation-swallows-short-rows.md)
- [An operator could not withdraw from a folder that the owner had lost](operator-could-not-withdraw-from-an-unshared-folder.md)
- [An output folder lost its private mode and its group](replaced-output-folder-loses-its-mode.md)
- [An output's copies were counted without its options](copies-of-an-output-leave-out-its-options.md)
- [An overwrite deleted a file that was open for writing](overwrite-deletes-a-file-that-is-open.md)
- [An overwrite deleted the input of a first night that waited for its worker](overwrite-takes-the-input-of-a-growing-adoption.md)
- [An overwrite that was undone deleted another command's output](undone-overwrite-deletes-a-later-output.md)
- [An unreleased build's store was half understood](an-unreleased-builds-store-was-half-understood.md)
- [An unshared folder is called private, and is read](unshared-folder-is-read-below.md)
- [An upload asked a dead disk for a block's second copy, for ever](upload-waits-for-a-dead-disk.md)
- [An upload beside an adopted file could not be read back](upload-beside-an-adopted-file.md)
- [An upload hung behind a rack that was cut off](upload-hung-behind-a-cut-off-rack.md)
- [An upload insisted on a dead route](upload-insists-on-a-dead-route.md)
- [An upload insists on its holder's neighbour](an-upload-insists-on-its-holders-neighbour.md)
- [An upload that version 4 had edited is refused when it is repeated](old-upload-is-not-repeated.md)
- [An upload waited 120 s for one worker's syncs](upload-waits-for-slow-disk.md)
- [An upload waited for a crawling disk to read its copy](proof-waits-for-a-slow-disk.md)
- [An upload waited for a stalling disk to sync a large transfer](upload-waits-for-a-large-sync.md)
- [An upload was counted twice beside its source after a `touch`](upload-counted-beside-its-touched-source.md)
- [An upload with an adoption's token stored nothing](put-with-adoptions-token-stores-nothing.md)
- [An uploaded file was counted twice beside the file that it came from](upload-counted-beside-its-source.md)
- [Another copy excused any error of a live holder](another-copy-excuses-any-error.md)
- [Another file with the same times was taken for the old one](another-file-with-the-same-times.md)
- [Another person's withdrawal made an expiry final](anothers-withdrawal-made-an-expiry-final.md)
- [Barcodes that a spreadsheet had rounded merged two people](rounded-barcodes-merged-two-people.md)
- [Blobs that were deleted under a worker went on counting](deleted-blobs-went-on-counting.md)
- [CRAM is decoded with the worker's rights](cram-decoding-is-not-confined.md)
- [CRAM that was written with `embed_ref=2` gave wrong rows](cram-that-lacks-its-consensus.md)
- [CRAM under a false `M5`: no fix is possible](cram-under-a-false-m5.md)
- [CRAM's mate flags were not derived](cram-mate-flags-not-derived.md)
- [Changes left out a column after a restore had lost a relabel](sheet-after-a-lost-relabel.md)
- [Choosing samples changed their flags](chosen-samples-change-the-flags.md)
- [Commands that started together with one reference on S3 failed each other](two-commands-spoil-a-cached-s3-reference.md)
- [Comments were taken for titles](comments-were-taken-for-titles.md)
- [Conditional completions failed on stores other than the one in the tests](conditional-completion-on-other-stores.md)
- [Contigs with odd names lost their rows](odd-contig-names.md)
- [Copies across a known cut starved repair](a-known-cut-starved-repair.md)
- [Copies of two schedulers' folders made a second quorum](copied-schedulers-made-a-second-quorum.md)
- [Copies on an absent disk were never sought](copies-on-an-absent-disk-were-never-sought.md)
- [Copies that were damaged in different chunks were not joined](copies-damaged-in-different-chunks.md)
- [Copies that were known to differ only gave a warning](differing-copies-only-warn.md)
- [Copies were all sent to the same room](copies-were-all-sent-to-the-same-room.md)
- [Counting mates once miscalled an indel in a repeat](mates-once-miscalls-an-indel-in-a-repeat.md)
- [Counting mates once refused CRAM 3.1](mates-need-the-codec-for-names.md)
- [Counts of a damaged copy were kept under the sound file's hash](restored-file-keeps-damaged-counts.md)
- [Coverage by name was refused for long names](long-region-names-were-too-large-to-ask.md)
- [Damage inside a part was published](damage-inside-a-part-is-published.md)
- [Damaged copies of a stand-in were not joined](damaged-stand-ins-were-not-joined.md)
- [Data from before version 6 never got a third copy](old-data-got-no-third-copy.md)
- [Different files at one path were mixed](different-files-at-one-path.md)
- [Draining a lost worker undoes a revocation](draining-a-lost-worker-undoes-a-revocation.md)
- [Dropping a file failed the night for another file's line](drop-failed-the-night-for-anothers-line.md)
- [Each damaged copy held the ports of its own repair for two seconds](damaged-copy-held-its-repairs-ports.md)
- [Eight seconds of 503 from S3 failed a job](short-s3-outage.md)
- [Empty blocks and long skips took quadratic time](empty-blocks-spin-the-guesser.md)
- [Emptying the folder of kept runs ended reuse](emptied-kept-folder-ends-reuse.md)
- [Every stream job hung where another filter refuses fallocate](stream-hangs-where-fallocate-is-refused.md)
- [Failed jobs were forgotten at once when 10,000 outputs were kept](new-jobs-forgotten-once-outputs-fill-the-table.md)
- [Filtered carriers were wrong on a machine without the reference](carriers-without-the-reference-are-wrong.md)
- [Filters went by one spelling of an indel](filters-go-by-one-spelling.md)
- [Four adoptions blocked all others](four-adoptions-block-all-others.md)
- [Four more kinds of copy counted twice](four-more-copies-count-twice.md)
- [Four more places hid a failure from `stream`](last-pipeline-goes-unseen.md)
- [Four of five schedulers waited for ever for the one that was gone](five-schedulers-wait-for-the-one-that-is-gone.md)
- [HTTP requests were not slowed down](http-requests-are-not-paced.md)
- [In Python a job stood for another cluster's](python-job-of-another-cluster.md)
- [In Python a job stood for one of a cluster that was made anew](python-job-of-a-new-cluster.md)
- [In Python an empty selection meant everything](python-empty-selection-means-all.md)
- [Java lacked its settings in the sandbox](java-lacks-its-settings.md)
- [Kept pileups locked a worker out](kept-pileups-lock-a-worker-out.md)
- [Kinship denied true parents at a low depth, and confirmed a sister as the mother](kinship-denies-parents-at-low-depth.md)
- [Kinship made relatives of strangers on a gene panel](kinship-of-a-small-panel-makes-relatives.md)
- [Large options lay open in the temporary folder](options-lie-open-in-tmp.md)
- [Last copies waited for lesser ones that had begun](last-copies-waited-for-lesser-ones.md)
- [Late mounts failed a job after the whole cluster had restarted](late-mounts-after-a-full-restart.md)
- [Lazy adoptions escaped the quota](lazy-adoptions-escape-the-quota.md)
- [Listing the data sets stopped the leader](listing-data-sets-stops-the-leader.md)
- [Looser refusals let wrong answers through](looser-refusals-let-wrong-answers-through.md)
- [Losing the newest manifest undid the last change in silence](lost-newest-manifest-undid-a-withdrawal.md)
- [Lowering the stores' copies took one from an output that had asked for three](store-copies-took-an-outputs-third-copy.md)
- [Many kept runs made the leader drop healthy workers](many-kept-runs-drop-all-workers.md)
- [Many reducers dropped every worker](many-reducers-drop-every-worker.md)
- [Mates that did not overlap lost bases](mates-that-do-not-overlap-lose-bases.md)
- [Mates without names were confused between two files of one name](nameless-mates-of-namesakes.md)
- [Men of a kit without Y were called aneuploid beside men of a kit with Y](men-of-a-kit-without-y-are-aneuploid.md)
- [Men of an exome cohort were called aneuploid](men-of-exomes-are-aneuploid.md)
- [Men were diploid on the X of NCBI's reference](men-were-diploid-on-an-accession.md)
- [Mending one swap made all other files unknown](mending-a-swap-made-all-other-files-unknown.md)
- [Missing names in a sheet merged two people](missing-names-merge-two-people.md)
- [Names went raw into tables with tabs](names-are-raw-in-tsv.md)
- [New mutations on a son's X and Y were missed](de-novo-misses-a-sons-x-and-y.md)
- [Nights of old releases lack some records](old-nights-lack-records.md)
- [No `changes.tsv` says that a sample has left](changes-miss-a-withdrawal.md)
- [Nobody carried what the job had not counted](nobody-carries-what-was-not-counted.md)
- [Nodes and `cluster down` still destroyed some files of their users](nodes-take-over-files-of-their-names.md)
- [Of two `cluster up` for one folder, the slower deleted the other's cluster](second-cluster-up-deletes-the-first.md)
- [On one machine an object on S3 lost its path](s3-input-loses-its-path.md)
- [On two Debian nodes, a job under Slurm never ended](slurm-on-two-debian-nodes.md)
- [One analyst's shares broke everybody's list](one-analysts-shares-break-the-list.md)
- [One analyst's stream commands could make another's fail](neighbours-make-stream-tries-fail.md)
- [One bad disk failed a job](one-bad-disk-fails-the-job.md)
- [One bad machine used up all tries](one-bad-machine-uses-all-tries.md)
- [One deleted scratch file failed a job](one-lost-scratch-file-fails-a-staged-job.md)
- [One disk of an abandoned restore overruled the cluster](abandoned-restore-overruled-the-cluster.md)
- [One emptied copy failed every night](one-emptied-copy-fails-every-night.md)
- [One error in reading the old folder let `--overwrite` delete the job's input](overwrite-guard-opens-on-a-read-error.md)
- [One expired scheduler ended a waiting `run`](expired-scheduler-ended-a-run.md)
- [One export after a trial bound the folder to the trial's reference](trial-binds-an-export-to-its-reference.md)
- [One failed `stat` published an output on S3 without one of its files](s3-output-lacks-a-file-after-a-stat-error.md)
- [One file put every worker out of the cluster](one-file-locks-every-worker-out.md)
- [One file with over 4,096 read groups blocked all withdrawals](many-read-groups-blocked-withdrawals.md)
- [One flipped bit in a packed reference failed a job](one-flipped-bit-in-the-reference-cache.md)
- [One full disk blocked an erasure](full-disk-blocks-an-erasure.md)
- [One hung disk stopped every adoption](one-hung-disk-stopped-every-adoption.md)
- [One job had every worker quarantined](one-job-quarantines-every-worker.md)
- [One job that expanded its input had all large jobs of its kind refused](one-odd-job-has-others-refused.md)
- [One job with an older `--since` swallowed a withdrawal](one-off-since-swallows-a-withdrawal.md)
- [One large withdrawal held every scheduler](one-large-withdrawal-held-the-leader.md)
- [One line of a sheet pooled two persons in a folder](one-line-pooled-two-persons-in-a-folder.md)
- [One more listed site needed every file](new-list-of-sites-needed-every-file.md)
- [One outdated copy failed every job](old-copy-on-one-worker.md)
- [One read error deleted the last copy](read-error-deletes-last-copy.md)
- [One read error left a sample that could not be withdrawn](read-error-recorded-an-unknown-header.md)
- [One request took gigabytes](one-request-takes-gigabytes.md)
- [One slow disk stopped jobs and downloads while every slot was idle](slow-disk-stalls-jobs-and-downloads.md)
- [One submission stopped every scheduler](one-submission-kills-every-scheduler.md)
- [One unreachable holder blocked all repair](repair-blocked-by-one-unreachable-holder.md)
- [One unreadable disk failed a first night](one-unreadable-disk-fails-a-first-night.md)
- [One user's delivery from a folder took changes from another](folder-shares-deliveries-among-users.md)
- [One worker without `--allow-stream` failed every `stream` job](one-worker-refuses-stream-jobs.md)
- [One worker without the reference held a job up](reducer-without-the-reference.md)
- [One worker's unusable copy failed a job, though another had a good one](copy-outside-the-roots-fails-a-job.md)
- [One worker's wrong clock failed every adoption from S3](one-bad-reader-failed-every-adoption.md)
- [One wrong clock deleted outputs](one-wrong-clock-deletes-outputs.md)
- [Only a part of a prefix on S3 was read](s3-prefix-is-read-in-part.md)
- [Only the last 256 jobs were told that a copy differs](only-the-last-readers-are-warned.md)
- [Packed files were passed over, or read as text](packed-files-pass-for-text-or-for-no-input.md)
- [Packet sizes could confirm a guess at another user's names](compression-leaks-names.md)
- [Pileups by path stay on a disk that was out](pileups-by-path-stay-on-a-disk-that-was-out.md)
- [Pileups that were kept by a file's path outlive her erasure](pileups-kept-by-path-outlive-an-erasure.md)
- [Proofs of indexes that a clock ended changed a command's repeat](proofs-by-the-clock-change-a-repeat.md)
- [Python could not name a large cohort's files](python-lists-outgrew-the-command-line.md)
- [Python did not say that workers' files were left out](python-hides-absent-workers.md)
- [Python took Sluice's own mark for a part of an output](python-takes-a-mark-for-a-part.md)
- [Python's questions dropped the job's warnings](python-drops-the-jobs-warnings.md)
- [Quick resets hid a transfer's progress](quick-resets-hide-progress.md)
- [Reads of storage outlived their slot](storage-reads-outlive-their-slot.md)
- [Reads without names were all each other's mates](nameless-reads-lose-bases.md)
- [Recalibrated lanes and two runs of a deep panel were refused as copies](recalibrated-lanes-and-deep-panels-are-refused.md)
- [Regions skipped CRAM slices that had their reads](cram-regions-skip-later-slices.md)
- [Reports gave false causes](reports-gave-false-causes.md)
- [Requests just under the limit on memory dropped every worker](swelling-requests-drop-the-workers.md)
- [Retired workers counted towards --expect-workers](lazy-adoption-counts-retired-workers.md)
- [SIGHUP left the hidden folder behind](hangup-leaves-hidden-folder.md)
- [Samples whose files are the same are listed as changed](unchanged-samples-are-listed-as-changed.md)
- [Second tries, only holders and whole files were raced too late](second-tries-are-raced-too-late.md)
- [Several analysts together filled the log](several-analysts-fill-the-log.md)
- [Sexes that named no sample were dropped](sexes-that-name-no-sample.md)
- [Six ways in which an adopted file stayed at one copy](missed-copies-that-were-given-up.md)
- [Slow disks missed their limit](slow-disks-miss-their-limit.md)
- [Slow round trips made a job shuffle all of its pileups](slow-round-trips-choose-one-stage.md)
- [Slow syncs prevented every election](no-election-with-slow-syncs.md)
- [Slow syncs stopped repair and uploads](slow-syncs-stop-repair.md)
- [Small faults in the operator's commands](operators-small-faults.md)
- [Small jobs kept repair from starting](repair-starved-by-small-jobs.md)
- [Some options came to nothing without a word](options-that-come-to-nothing.md)
- [Some wrong keys for S3 were waited for](wrong-s3-key-waits.md)
- [Stand-ins and third copies waited for an idle cluster](copies-waited-for-an-idle-cluster.md)
- [Stand-ins of version 6 are not taken back](stand-ins-of-version-6-are-not-taken-back.md)
- [Stand-ins were deleted on the strength of copies that nobody had read](stand-ins-were-deleted-for-unread-copies.md)
- [Stand-ins were still sent after their removal](stand-ins-were-sent-after-their-removal.md)
- [Tables of groups were misread](groups-are-misread.md)
- [Tables that were lined up with spaces were misread](tables-lined-up-with-spaces-were-misread.md)
- [Tasks made the hidden folder again after Ctrl-C had removed it](interrupted-tasks-remake-the-hidden-folder.md)
- [Ten analysts can use up the leader's time](ten-analysts-use-up-the-leader.md)
- [Tests missed the moment between a wave's exchanges](tests-miss-the-moment-between-the-exchanges.md)
- [Tests raced the workers' disks](tests-raced-the-workers-disks.md)
- [The Python client took failures for successes in a process that ignores SIGCHLD](python-takes-failure-for-success.md)
- [The Snakemake examples left out reads](snakemake-examples-left-out-reads.md)
- [The audit log called a read refused](audit-calls-a-read-refused.md)
- [The audit report could lack a refusal that had just been sent](audit-report-lacks-the-last-refusal.md)
- [The changes of 2,048 or more samples could not be delivered](changes-of-many-samples-are-not-delivered.md)
- [The charts of a night began at its last step](charts-of-a-night-begin-at-its-last-step.md)
- [The check of sexes took PLINK's codes for ploidies](sex-check-takes-codes-for-ploidy.md)
- [The chunks of an upload to S3 differed in length](s3-chunks-differ-in-length.md)
- [The copies on a read-only disk counted after it had died](read-only-disk-went-on-counting.md)
- [The copies on a worker's only disk counted after it had died](dead-only-disk-went-on-counting.md)
- [The coverage of an exome was refused](coverage-of-an-exome-is-refused.md)
- [The dashboard showed lost data as healthy](dashboard-shows-lost-data-as-healthy.md)
- [The dashboard showed old figures as live](dashboard-shows-old-figures-as-live.md)
- [The drain of a stand-in's holder never ended](the-drain-of-a-stand-ins-holder-never-ended.md)
- [The first changes after a large whole output asked for `--since`](first-changes-after-a-large-output-fail.md)
- [The first night after the upgrade recorded no sheet of read groups](upgrade-records-no-sheet-of-read-groups.md)
- [The first night after the upgrade was removed for a person whom it lacked](first-night-is-said-to-hold-a-withdrawn-person.md)
- [The first withdrawal after the upgrade emptied the old trash](first-erasure-empties-the-old-trash.md)
- [The guards against unseen refused writes can harm a sound stream program](guards-of-the-disk-harm-sound-stream-programs.md)
- [The header of a file that was only ever withheld stayed in the trash](withheld-files-header-stays-in-the-trash.md)
- [The holder of the last adopted copy was shown as drained](drained-with-last-adopted-copy.md)
- [The installer dropped a worker's second disk](installer-dropped-a-second-disk.md)
- [The lab's meter saw overlaps where there were none](meter-saw-transfers-that-were-none.md)
- [The lab's slow disk outlasted its fault](labs-slow-read-outlasted-its-fault.md)
- [The leader took its own delay for a session's silence](decoding-counts-as-silence.md)
- [The leader's metrics failed until a worker had joined](metrics-fail-without-a-worker.md)
- [The listing hid the lost copies of a file that only a queued job still had](listing-hid-a-queued-jobs-input.md)
- [The names of bad files reached a job's reader, and spreadsheets](names-of-bad-files-leaked.md)
- [The new limits on stream programs gave short answers](stream-limits-gave-short-answers.md)
- [The newest removals can be forgotten first](newest-removals-are-forgotten.md)
- [The old copies of a worker that had become compute-only counted](copies-on-a-compute-only-worker-counted.md)
- [The old sheet of a panel is forgotten](old-sheet-of-a-panel-is-forgotten.md)
- [The old targets of some links still counted](old-targets-of-links-still-count.md)
- [The operator's guide prescribed a rolling upgrade that cannot work](guide-prescribes-a-rolling-upgrade.md)
- [The others in a file that came after a withdrawal were listed as changed](late-files-relatives-were-listed-as-changed.md)
- [The output that an overwrite had put aside was counted as input](previous-output-is-counted-as-input.md)
- [The repeat of an adopting edit was refused](repeated-adopting-edit-is-refused.md)
- [The repeat of an upload was told too soon that its file was lost](upload-called-lost-too-soon.md)
- [The report did not name a disk that the job had gone round](report-names-no-disk-that-was-gone-round.md)
- [The report gave an all-clear for a check that was not made](report-gives-an-all-clear-for-a-check-not-made.md)
- [The row of an indel in a repeat was refused](row-of-an-indel-is-refused.md)
- [The same reads counted twice unless two files agreed in all of them](the-same-reads-count-twice-in-part.md)
- [The sets of a store's homes wore out with age](sets-of-homes-wore-out.md)
- [The share of positions with a depth of at least 0 was below 1](share-at-depth-zero.md)
- [The signals of batch systems and limits left the hidden folder behind](other-signals-leave-the-hidden-folder.md)
- [The simulator missed faults that are mixed or that last](simulator-missed-mixed-and-lasting-faults.md)
- [The stand-in of a rewritten file was counted](a-stand-in-of-a-rewritten-file-was-counted.md)
- [The tasks of an array refused a first sheet](array-refused-its-first-sheet.md)
- [The tests' S3 server sometimes did not start](tests-s3-server-loses-its-port.md)
- [The tests' scripted leader took news of a slow sync for an answer](scripted-leader-takes-a-slow-sync-for-an-answer.md)
- [The threads that render grew with the square of the cores](rendering-threads-grow-with-the-square.md)
- [The token of a lax adoption confirmed a strict one](token-confirms-a-lax-adoption.md)
- [The tracer of stream programs gave wrong answers of its own](tracer-gave-wrong-answers.md)
- [The trash was emptied before the kept pileups](trash-went-before-kept-pileups.md)
- [The upgrade hid an output from a withdrawal after a readmission](upgrade-hides-an-output-after-a-readmission.md)
- [The upgrade withdrew a withdrawn person's relatives](upgrade-withdraws-the-relatives.md)
- [The upload of a reference was given up for good](reference-upload-is-given-up.md)
- [The upload of a rescued file deleted its stand-ins](upload-of-a-rescued-file-deleted-its-stand-ins.md)
- [The watch over `stream` scripts hung on a long `eval`, and missed two kinds of failure](watch-hangs-or-looks-away.md)
- [There was no reserve below eight places](no-reserve-below-eight-places.md)
- [Third copies kept a blob in one rack](third-copies-kept-a-blob-in-one-rack.md)
- [Third copies leave no room for a stand-in](third-copies-leave-no-room-for-a-stand-in.md)
- [Third copies left half of the slots of an idle cluster unused](third-copies-leave-slots-idle.md)
- [Third copies left no room for second ones](third-copies-left-no-room-for-second-ones.md)
- [Three failures that the years left without a cause](left-by-the-years.md)
- [Titles after a `#` were ignored](titles-after-a-hash-are-ignored.md)
- [Titles of which none was known shifted a pedigree's columns](unknown-titles-shifted-a-pedigree.md)
- [Tokens were forgotten too soon](forgotten-tokens.md)
- [Tracing cut a stream program's calls short](tracing-cut-calls-short.md)
- [Two bad mounts condemned a sound file](two-bad-mounts-condemn-a-file.md)
- [Two files whose names end alike could not be exported](export-failed-for-names-that-end-alike.md)
- [Two kinds of surplus copy stayed for good](surplus-copies-stayed.md)
- [Two machines that joined with fresh copies failed a job](late-copies-fail-a-job.md)
- [Two nights with other labels undo each other's work until one fails](two-nights-undo-each-other.md)
- [Two passing read errors failed a job](late-mount-on-two-workers.md)
- [Two quorums confirmed changes after `--presume-lost`](two-quorums-after-presume-lost.md)
- [Two short outages counted as one long one](two-short-outages-count-as-one-long.md)
- [Two short outages during one long split counted as one](two-outages-during-one-long-split.md)
- [Two simulated runs take longer than their tests allow](two-seeds-over-their-time.md)
- [Two ways in which a failed delivery lost a sample](failed-delivery-loses-a-sample.md)
- [Under the shipped unit, an unmounted `/home` passed for mounted](folder-bound-to-itself-passes-for-mounted.md)
- [Unrelated samples were taken for trimmed copies](unrelated-samples-taken-for-trimmed-copies.md)
- [Upkeep took a batch from three copies to two](rewritten-batch-loses-its-third-copy.md)
- [Waiting loans wedged the leader](waiting-loans-wedge-the-leader.md)
- [What absent holders still hide](what-absent-holders-still-hide.md)
- [What the last review of withdrawals has left](left-by-the-last-review-of-withdrawals.md)
- [With both ends paused, a slow link outlasted the margin](both-ends-paused-on-a-slow-link.md)
- [Withdrawing a share deleted the last copies of a file](unsharing-deleted-stand-ins.md)
- [Without `_SUCCESS`, an edited object passed for Sluice's own](s3-edited-leftover-is-overwritten.md)
- [Without a cluster, `--overwrite` replaced an adopted output](local-overwrite-replaces-an-adopted-output.md)
- [Workers could not rejoin after mapping a file of many samples](many-samples-many-splits-lock-workers-out.md)
- [Workers lose the cluster once all schedulers have moved](workers-lose-schedulers-that-have-all-moved.md)
- [Workers that were drained long ago hold up every withdrawal](old-drained-workers-hold-up-withdrawals.md)
- [Workers that were long gone idled a new leader's slots](gone-workers-idle-a-new-leaders-slots.md)
- [`--groups` took S001 for a misspelt S010](groups-take-s010-for-s001.md)
- [`--kinship` found no relatives in a cohort that is one family](kinship-misses-a-cohort-that-is-one-family.md)
- [`--overwrite` asked about input before the delivery, and not after it](overwrite-asks-about-input-too-early.md)
- [`--overwrite` deleted adopted files](overwrite-deletes-adopted-input.md)
- [`--overwrite` deleted input on S3](overwrite-deletes-s3-input.md)
- [`--overwrite` deleted input that it reached through a second mount](overwrite-through-bind-mount.md)
- [`--overwrite` deleted input that it read through an overlay](overwrite-through-an-overlay.md)
- [`--overwrite` lost what was written after its last check](overwrite-misses-a-late-write.md)
- [`--overwrite` replaced a delivered file that had been edited](overwrite-replaces-an-edited-file.md)
- [`--overwrite` replaced input that the leader did not recognize](overwrite-misses-input-under-other-names.md)
- [`--overwrite` still replaced some earlier outputs that were in use](overwrite-misses-earlier-outputs.md)
- [`--reuse none` did not retire older bases](reuse-none-does-not-retire-bases.md)
- [`--reuse none` spared the pileups of a lost history](reread-spares-runs-of-a-lost-history.md)
- [`--sample-stats` said nothing of regions that were not counted](sample-stats-of-uncounted-regions.md)
- [`cluster down` deleted a user's `.pem` files](down-deletes-a-users-pem.md)
- [`cluster down` deleted a user's files in a node's subfolders](down-deletes-a-users-file-in-scratch.md)
- [`cluster up` advised deleting the data](cluster-up-advises-deleting-the-data.md)
- [`command tool && next` hid the tool's failure from `stream`](command-hides-a-failure.md)
- [`data add` of equal files made earlier backups lose them](adding-equal-files-voids-the-backup.md)
- [`data add` stood still while workers drained](adoption-waits-for-draining-readers.md)
- [`errexit` cut sound `stream` scripts short](errexit-cut-sound-scripts-short.md)
- [`eval`, a piped script and `bash --posix` hid a failure from `stream`](eval-and-posix-bash-hid-a-failure.md)
- [`init` overwrote credentials that were in use](init-overwrites-credentials-in-use.md)
- [`kmers` counted the reference with the reads](kmers-counts-the-reference-with-the-reads.md)
- [`kmers` found nothing in FASTA whose lines end in a carriage return](kmers-finds-nothing-after-a-carriage-return.md)
- [`pipefail` turned a true condition false](pipefail-turned-conditions-false.md)
- [`run --adopt` waited for its own adoption after a restore](run-adopt-waits-for-itself-after-a-restore.md)
- [`run --help` gave every job the same description](run-help-misdescribes-jobs.md)
- [`run` refused an `--adopt-list` from a pipe](adopt-list-is-read-twice.md)
- [`set +o pipefail` ended the watch of a script's pipelines](pipefail-off-ended-the-watch.md)
- [`set-aside.tsv` was read as data](list-of-bad-files-was-read-as-data.md)
- [`unshare` said nothing of a name that had no share](unshare-of-nobody-is-silent.md)
- [`wait --overwrite` gave up in an outage](wait-with-overwrite-gives-up.md)
- [`wait` and `fetch` with `--overwrite` deleted the job's input](overwrite-by-wait-deletes-input.md)
- [`wait` gave up on an S3 that was down when it started](wait-gave-up-on-s3.md)
- [`wait` takes an untrusted certificate for an outage of S3](wait-takes-a-bad-certificate-for-an-outage.md)
- [`wait` with `--overwrite` deleted the job's reference on S3](overwrite-deletes-an-options-object.md)
- [htsjdk's CRAM shortened reads without `SEQ`](htsjdk-shortens-reads-without-seq.md)
