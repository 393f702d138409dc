//! Every number that the leader's decisions depend on, with the reason for it.
//!
//! None of these affects an answer, only when it comes. `journal/stages.md` records what happened
//! when a job's heuristics were switched off, one at a time. Two kinds of number are elsewhere: those
//! of the slot table, and the catalog's limits on what a client may ask for.

pub use sluice_slots::tuning::*;
use std::time::Duration;

// Retries and timeouts.

/// How often one task may fail before its job does.
pub const MAX_TRIES: u32 = 4;
/// The first pause of a worker whose map has failed, and how often further failures double it.
pub const FIRST_PAUSE: Duration = Duration::from_secs(1);
pub const MAX_PAUSE_DOUBLINGS: u32 = 4;
/// The longest for which one of two workers maps nothing, because its segments turn out damaged.
pub const MAX_DAMAGE_PAUSE: Duration = Duration::from_secs(600);
/// A path is taken to be wrong if so many workers are refused it, and none has read it or is trying.
pub const ENOUGH_REFUSALS: usize = 32;
/// A job's status says that it waits for S3 once all of its running maps from there are this old.
pub const LONG_MAP_FROM_S3: Duration = Duration::from_secs(30);
/// How much later than a worker that restarts its mounts may be, without a path being taken for wrong.
pub const LATE_MOUNT: Duration = Duration::from_secs(10);
/// The same for one that comes from an earlier leader. All machines may have restarted, and the file
/// servers with them.
pub const LATE_MOUNT_AFTER_ELECTION: Duration = Duration::from_secs(60);
/// A task that has run for half of `--input-timeout`, but within these bounds, shows that what the job
/// waited for is back. If the job gets no further, that is believed only so often.
pub const MIN_RESPITE: Duration = Duration::from_secs(5);
pub const MAX_RESPITE: Duration = Duration::from_secs(30);
pub const MAX_RELAPSES: u32 = 8;
/// A task's failure does not count if its worker leaves within this time.
pub const DYING_TIME: Duration = Duration::from_secs(5);
/// A job does not give up before it has found so often that something is missing.
pub const MIN_SETBACKS: u32 = 3;
/// A need that is checked at every tick is met if it has not been reported for this long.
pub const WAIT_LAPSES: Duration = Duration::from_secs(1);
/// A job waits this long for the upload of a file that some workers lack, and then does without them.
/// While it is idle, they look for the file again as often.
pub const MISSING_FILE_GRACE: Duration = Duration::from_secs(10);
/// How soon to look again when a partition or a copy has nowhere to go.
pub const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A worker whose connection merely broke is back within this time, and its map outputs need not be
/// made again.
pub const RECONNECT_GRACE: Duration = Duration::from_millis(300);
/// One that was stopped on purpose has this long to return, before what was read from its unproved copies is mapped again.
pub const RESTART_GRACE: Duration = Duration::from_secs(4);
/// Its kept runs are waited for as long, unless their input can be mapped in this time.
pub const QUICKEST_RESTART: Duration = Duration::from_secs(1);
/// If doing without a worker would cost more, a job waits for it for this part of that cost, up to a
/// limit. One that never comes back then costs this part more. See `journal/returning-workers.md`.
pub const PATIENCE_PART: f64 = 0.2;
pub const MAX_PATIENCE_PART_OF_JOB: f64 = 0.015;
pub const MAX_PATIENCE: Duration = Duration::from_secs(30);
/// A wave that has had to repeat stage maps so often moves to workers that are less likely to leave.
pub const MAX_WAVE_SETBACKS: u32 = 2;
/// A running job gives its kept runs spare copies where mapping them again would take one worker longer
/// than this part of the whole job, and this part of the time that is left. An earlier loss is made up
/// for by the others. See `journal/spare-runs.md`.
pub const TOLERATED_PART_OF_JOB: f64 = 0.005;
pub const TOLERATED_PART_OF_TIME_LEFT: f64 = 0.1;
/// Less than this is never worth a copy, even when the job is over.
pub const TOLERATED_S: f64 = 2.0;
/// Spare runs take this part of the slots and of each link.
pub const SPARE_SHARE: f64 = 0.5;
/// Until a job's first wave closes they take this part, unless the switch would need longer than so many
/// seconds for what the job has queued. Afterwards they would delay the waves, which make them needless.
pub const EARLY_SPARE_SHARE: f64 = 0.75;
pub const EARLY_SPARE_BACKLOG_S: f64 = 0.05;
/// A transfer of spare runs takes about this long, which is all that other work can have to wait for it.
pub const SPARE_BATCH_S: f64 = 0.3;
/// None is begun this close to the end of the maps, after which every transfer is urgent.
pub const NO_SPARE_RUNS_WITHIN_S: f64 = 1.0;
/// One file's spare runs lie on so many workers at most, each of which has to be asked after a loss.
pub const MAX_SPARE_HOLDERS: usize = 16;
/// The spare runs of jobs that are over wait until the cluster has been idle for this long.
pub const IDLE_BEFORE_SPARE_RUNS: Duration = Duration::from_secs(10);
/// A worker that has refused one is sent no other for this long.
pub const SPARE_REFUSAL_LASTS: Duration = Duration::from_secs(600);
/// A job looks whether its checkpoint is up to date when a wave is finished, and otherwise this often. That goes over its
/// map outputs, so there is at least the second pause for each.
pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
pub const CHECKPOINT_PAUSE_PER_OUTPUT: Duration = Duration::from_micros(200);
/// The map outputs in one entry of the log, and in all jobs' checkpoints. The reserve is the part of the
/// latter that is only for those which no worker holds.
pub const MAX_CHECKPOINT_UPDATE_BYTES: u64 = 1 << 20;
pub const MAX_CHECKPOINT_BYTES: u64 = 128 << 20;
pub const CHECKPOINT_RESERVE_BYTES: u64 = 16 << 20;
/// How often a job that makes no progress is reconciled. This finds tasks that have timed out,
/// which send no event.
pub const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A task that began or showed progress within this time is never taken to hang.
pub const MIN_TASK_TIMEOUT: Duration = Duration::from_secs(120);
/// Beyond that, a task may take this many times as long as all of the job before it.
pub const TASK_TIMEOUT_FACTOR: u32 = 4;
/// The rival of a straggler is replaced when it has run this many times as long as the straggler had.
pub const RIVAL_TIMEOUT_FACTOR: u32 = 2;

// The leader's own time (`journal/leader-under-load.md`).

/// A review of the jobs goes over all workers, at about 2 µs each. This pause for each keeps it to a
/// twentieth of the leader's time. Up to 1,250 workers there is one at every tick.
pub const REVIEW_PAUSE_PER_WORKER: Duration = Duration::from_micros(40);
/// One review starts about so many splits at most, and leaves the other idle workers to the next.
pub const SPLITS_PER_REVIEW: u32 = 4096;
/// The pause after a search for duplicates among a job's files, which takes about 5 µs for each.
pub const COMPARISON_PAUSE_PER_FILE: Duration = Duration::from_micros(250);
/// A job flushes early only so often that it shuffles so many segments a second, at 2 µs each.
pub const MAX_SEGMENTS_A_SECOND: f64 = 100e3;
/// Every worker is told of each new one: at once, while there are no more than these.
pub const WORKERS_TOLD_AT_ONCE: usize = 64;
/// In a larger cluster such news is sent together, with this pause for each further worker.
pub const ROSTER_NEWS_PAUSE_PER_WORKER: Duration = Duration::from_millis(1);
/// One event starts stage maps for about so many sources, at about 5 µs each. The next review goes on with the rest.
pub const SOURCES_PER_STEP: usize = 16_384;
/// Nor does one queue many more segments than this. A new leader may find millions that have yet to cross, and
/// the first of them can do so while it queues the rest (`journal/sweeps.md`).
pub const SEGMENTS_PER_STEP: usize = 25_000;
/// One tick ends at most so many silent sessions. In the largest clusters each takes up to a millisecond.
pub const DEPARTURES_PER_TICK: usize = 128;
/// A leader that has taken in no event for this long, not even a tick, has had a lapse.
pub const MIN_LAPSE: Duration = Duration::from_millis(250);

// Planning the shares (`journal/shares.md`).

/// Unclaimed input is listed in about this many pieces, so that the first to be mapped are a fair
/// sample of the keys.
pub const PIECES_PER_JOB: u64 = 1024;
/// A large job has more, of one split each, but no more than so many. Every plan goes over them.
pub const MAX_PIECES_PER_JOB: u64 = 16_384;
/// Smaller pieces would only force smaller splits.
pub const MIN_PIECE_BYTES: u64 = 8 << 20;
/// The same on S3. A split takes all of a piece that is a third larger than it wants.
pub const MIN_OBJECT_PIECE_BYTES: u64 = OBJECT_SLICE_BYTES + OBJECT_SLICE_BYTES / 3;
/// No slot is refilled while the leader plans, so one plan levels at most this many locality
/// groups.
pub const GROUPS_LEVELLED_PER_PLAN: usize = 100_000;
/// More sweeps over the groups than this no longer improve a plan, which starts from the last one.
pub const MAX_SWEEPS: usize = 6;
/// The leader leaves this much time between two plans for each locality group, and as much again for
/// each sweep over it, so that it spends most of its time on slots.
pub const PLAN_PAUSE_PER_GROUP: Duration = Duration::from_micros(5);
/// The shares are planned this many times within the time spent or the time left, whichever is
/// less.
pub const PLANS_PER_SPAN: f64 = 50.0;
/// The shortest and the longest time between two plans, in seconds.
pub const PLAN_INTERVAL_S: (f64, f64) = (0.1, 5.0);
/// The speed, in bytes a second, that is assumed before any worker has been seen.
pub const UNKNOWN_SPEED: f64 = 100e6;
/// An absent worker's speed is guessed from how much it holds, but within this factor of the usual
/// speed.
pub const MAX_GUESSED_SPEED_RATIO: f64 = 10.0;

// Lazy adoptions (`journal/first-night.md`).

/// Without news, the leader looks this often whether an adoption is complete or overdue.
pub const JUDGE_ADOPTION_EVERY: Duration = Duration::from_millis(250);
/// Each step of an adoption goes over all of its files. So listings are committed together, as are
/// hashes, with this pause for each file between two such steps.
pub const ADOPTION_PAUSE_PER_FILE: Duration = Duration::from_micros(50);
/// The pause of hashes is at least this. A first night waits for the last of them.
pub const HASHES_PAUSE: Duration = Duration::from_millis(250);
/// Hashes come all through a first night's maps, which the leader cannot serve during such a step. So while nobody waits
/// for them, they are committed only after so many of the pauses for the files.
pub const UNAWAITED_HASHES_PAUSES: u32 = 20;
/// Whoever waits for hashes says so more often than this.
pub const HASHES_ARE_AWAITED_FOR: Duration = Duration::from_secs(5);
/// A job commits without the hashes of a worker that has made no progress with them for so long.
/// This leaves a disk that is busy, or a mount that is away for a moment, time to recover.
pub const HASHING_IS_STUCK_AFTER: Duration = Duration::from_secs(30);
/// A worker on which a folder is not mounted is asked again after so long.
pub const LIST_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// Listings beyond so many files wait for the next step, which keeps its entry in the log small.
pub const FILES_PER_LISTED_STEP: usize = 10_000;
/// An order to hash names at most so many copies, which keeps it within one frame.
pub const COPIES_PER_HASH_ORDER: usize = 1000;
/// The ranges that a worker is to hash beside its maps are sent together, so often.
pub const HASH_ORDERS_PAUSE: Duration = Duration::from_millis(250);
/// Moving one file to the locality group of its new holders goes over that group. Beyond so many, all input is listed anew.
pub const MAX_FILES_MOVED_SINGLY: usize = 64;

// Kept runs (`journal/kept-runs.md`).

/// A file is held back while a worker looks at its kept runs, for this part of the time that they
/// would save. A later offer is still taken, as far as the input is then free.
pub const OFFER_TIMEOUT_PART: f64 = 0.05;
/// It is held back for at least so many seconds, since a busy worker may be slow to begin.
pub const MIN_OFFER_TIMEOUT_S: f64 = 5.0;

// The size of splits (`journal/shares.md`, `journal/small-jobs.md`).

/// Smaller splits spend too much on finding their first record.
pub const MIN_SPLIT_BYTES: u64 = 96 << 10;
/// So much BAM takes a thread about ten times as long as a request to S3. A smaller input is still cut so finely.
pub const OBJECT_SLICE_BYTES: u64 = 32 << 20;
pub const OBJECT_SLICES_PER_THREAD: u64 = 4;
/// If a user asks for smaller splits, and for more than so many in a file, their runs are not kept.
/// They would push others' runs out, and be slower to use than the file is to map.
pub const MAX_TINY_KEPT_RUNS: u64 = 1024;
/// A split with more than this for each of its threads loses too much when its worker dies.
pub const MAX_SPLIT_BYTES: u64 = 256 << 20;
/// A worker's first split measures its speed, and is this fraction of an equal share.
pub const FIRST_SPLITS_PER_SHARE: u64 = 32;
/// A first split is no larger than this, however large the job.
pub const MAX_FIRST_SPLIT_BYTES: u64 = 32 << 20;
/// A split takes this part of the worker's remaining time, so that errors shrink geometrically.
pub const SPLIT_PART_OF_TIME_LEFT: f64 = 0.5;
/// A worker maps its share in at least so many splits, or the network would wait for their output.
pub const MIN_SPLITS_PER_THREAD: f64 = 20.0;
/// A shorter split would mostly wait for the leader.
pub const MIN_SPLIT_S: f64 = 0.05;
/// A split is at most this many times the bytes on which the worker's speed was measured.
pub const MAX_SPLIT_GROWTH: f64 = 4.0;
/// An expedited job runs at another's expense, so its splits are large enough to be efficient...
pub const EFFICIENT_SPLIT_BYTES: f64 = 512e3;
/// ...as far as a thread can map that in this time.
pub const EFFICIENT_SPLIT_S: f64 = 0.35;
/// So are an append's, up to this size. Each piece of a small file sends the ledger a whole record of 11 kB.
pub const EFFICIENT_APPEND_SPLIT_BYTES: f64 = 2e6;

// Splits of several threads (`journal/gangs.md`).

/// A worker's threads map so many large splits at a time. One goes on while the other is reported.
pub const GANGS_PER_WORKER: u32 = 2;
/// A worker that claims more threads is taken to have these.
pub const MAX_THREADS: u32 = 1 << 14;
/// A slice reads some kilobytes beyond its own. Where the disk is the limit, smaller slices lose more by
/// that than their threads gain.
pub const MIN_DISK_BOUND_SLICE_BYTES: u64 = 1 << 20;
/// The strips of a part are joined on one thread, so a reduce gains little from more threads than these.
pub const THREADS_PER_SHARED_REDUCE: u32 = 16;

// Choosing the partition bounds (`journal/reducers-and-installments.md`).

/// The bounds are chosen when this part of the input is mapped...
pub const SAMPLED_PART: f64 = 0.08;
/// ...or this part, if the map output already needs half of the switch.
pub const SAMPLED_PART_WHEN_BEHIND: f64 = 0.02;
/// Sorted input can be divided only where it was sampled, so a reducer's load may be off by one
/// stratum. More strata than this would force smaller splits than a worker otherwise has
/// (`journal/uneven-keys.md`).
pub const STRATA_PER_WORKER: u64 = 16;
/// A pilot split has at least this many bytes, which is enough for some hundreds of keys.
pub const MIN_PILOT_BYTES: u64 = 32 << 10;
/// A stratum has at least this many, so that all pilots together fit in [`SAMPLED_PART`].
pub const MIN_STRATUM_BYTES: u64 = 512 << 10;
/// A job that may have waves scatters so many pilots for each worker over its files
/// (`journal/layout.md`)...
pub const SCATTERED_PILOTS_PER_WORKER: u64 = 4;
/// ...or fewer, if they would stand for less than this each, and so be mostly the cost of a split.
pub const MIN_SCATTERED_STRATUM_BYTES: u64 = 4 << 20;
/// But what a port needs this long for is always worth a pilot, down to [`MIN_STRATUM_BYTES`].
pub const SLOW_STRATUM_S: u64 = 4;
/// So many sampled keys are enough for any number of partitions.
pub const MAX_SAMPLED_KEYS: usize = 1 << 20;
/// So are the keys of so many runs, and the leader would stand still while it sorted more.
pub const MAX_SAMPLED_RUNS: usize = 1 << 15;
/// A reducer's thread compresses text at about this speed, so a faster port would wait for it.
pub const MAX_COMPRESSED_PORT_RATE: u64 = 200_000_000;

// Dividing a partition.

/// A partition stands out if it has so many times the bytes of the others in its wave...
pub const LARGE_PARTITION: f64 = 2.0;
/// ...or if its reduce takes so many times as long as theirs, or makes so many times their output.
pub const LARGE_REDUCE: f64 = 4.0;
/// While input is being mapped, a partition is expected to grow in step with it, but by no more than
/// this factor. What is mapped first may all be of a few keys.
pub const MAX_EXPECTED_GROWTH: f64 = 3.0;
/// The bytes of segments that a thread is taken to reduce in a second, until it proves slower.
pub const USUAL_REDUCE_SPEED: f64 = 40e6;
/// So many workers are asked for a sample of the partition, and waited for so long.
pub const MAX_SAMPLING_WORKERS: usize = 32;
pub const SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The most partitions of a job that are sampled at once, and in all.
pub const MAX_INQUIRIES_AT_ONCE: usize = 8;
pub const MAX_INQUIRIES: usize = 256;
/// In choosing the cuts, the rows that a job foresees count for this part of the work.
pub const PIECE_ROW_SHARE: f64 = 0.5;
/// A division that leaves more than this part of the bytes in one piece is not worth making.
pub const MAX_PIECE_SHARE: f64 = 0.75;
/// The switch is the limit if the mappers produce more than this part of its capacity.
pub const TIGHT_SWITCH_LOAD: f64 = 0.8;
/// So many reducers for each slot keep the slots full.
pub const REDUCERS_PER_SLOT: u32 = 2;
/// With so many reducers for each slot, ports have time to spare and faster workers may take more
/// partitions.
pub const SPARE_REDUCERS_PER_SLOT: u32 = 3;
/// A smaller job is mostly headers, and says nothing about the selectivity of a large one.
pub const MIN_MEASURED_INPUT_BYTES: u64 = 10 << 20;

// Stages and waves (`journal/sites-first.md`).

/// Waves skip the early stages once at least so many have gone direct, which have at least this part
/// of all map output (`journal/changing-the-plan.md`). A single wave may just have had a hot key.
pub const CONVINCING_DIRECT_WAVES: usize = 2;
pub const CONVINCING_DIRECT_PART: f64 = 0.15;
/// A wave goes direct at once if its first stage has yet to send this part of its map output, and a
/// port would need at least this long for that.
pub const MAX_FIRST_STAGE_PART: f64 = 0.5;
pub const MIN_FIRST_STAGE_S: f64 = 0.5;
/// A first stage that sends this part of the map output has much to say, and its broadcast is
/// previewed. Otherwise even a broadcast of all that it says would leave the stages hardly worse.
pub const PREVIEWED_SENT_PART: f64 = 0.12;
/// The first preview is of this part of a wave, and each further one of twice as much.
pub const FIRST_PREVIEW_PART: f64 = 0.06;
/// The stages are tried on about so many runs (`journal/trying-the-stages.md`)...
pub const TRIALS_PER_JOB: usize = 32;
/// ...unless the map output is less than one port carries in so many seconds, and less than so many
/// bytes. The stages would then spend longer in waiting than they could save.
pub const MIN_STAGED_PORT_S: f64 = 0.3;
pub const MIN_STAGED_BYTES: f64 = 8e6;
/// The plan waits for a first trial until this part of the input is mapped.
pub const SAMPLED_PART_WITHOUT_TRIAL: f64 = 0.2;
/// A reducer's range in a wave is divided into parts that take at least so many seconds to make or
/// to copy...
pub const MIN_PART_S: f64 = 0.06;
/// ...that have segments of at least this size...
pub const MIN_SEGMENT_BYTES: f64 = 240.0;
/// ...and into no more than keep the threads of a usual worker busy, within these bounds.
pub const MAX_PARTS_PER_WAVE: (u32, u32) = (4, 16);
/// Nor are ranges divided beyond so many partitions in all, or beyond so many pairs of a mapper and a
/// partition, since the leader follows every segment.
pub const MAX_STAGED_PARTITIONS: u32 = 2048;
pub const MAX_STAGED_SEGMENTS: u32 = 400_000;
/// A long job may have more: so many for each second of its maps.
pub const STAGED_SEGMENTS_A_SECOND: f64 = 2000.0;
/// Besides following events, the leader goes over all waves this often in the time of the maps, or
/// at every tick if that is less often.
pub const WAVE_CHECKS_PER_JOB: f64 = 2000.0;
/// A wave is reduced by workers that have at least this part of the speed that is needed to be among
/// its reducers by speed alone.
pub const FAST_REDUCER: f64 = 0.7;
/// Rows are only estimated, so however much work goes with them, they have at most this weight in
/// the partition bounds.
pub const MAX_ROW_SHARE: f64 = 0.7;
/// A worker puts the lowest keys first only in groups of which at least this part is allotted to
/// it.
pub const MIN_URGENT_PART: f64 = 0.1;
/// No wave closes for this part of the time that one worker would need for the largest unordered
/// file. Two holders share each, but some worker holds two.
pub const UNORDERED_HOLD: f64 = 0.75;
/// A split aims this part of a wave beyond the wave's end, since one that falls short
/// costs another.
pub const WAVE_OVERSHOOT: f64 = 0.1;
/// A split reads about this much besides its own bytes.
pub const SPLIT_OVERHEAD_BYTES: f64 = 24e3;
/// No split is cut smaller than this for the sake of a wave.
pub const MIN_WAVE_SPLIT_BYTES: u64 = 128 << 10;
/// The first stage sends ahead of its wave's end in transfers that take at least so many seconds.
pub const USEFUL_TRANSFER_S: f64 = 0.001;
/// They also carry at least this much, or their packets and the leader's work would outweigh them.
pub const USEFUL_TRANSFER_BYTES: f64 = 1500.0;
/// An average worker sends ahead at most so often in a job, since each time costs the leader a
/// segment for every partition of the wave.
pub const MAX_EARLY_SENDS: f64 = 24.0;
/// Nor so often that this would take more than a quarter of the transfers that the leader can arrange.
pub const EARLY_TRANSFERS_A_SECOND: f64 = 1400.0;

// Flushing (`journal/reducers-and-installments.md`).

/// A worker flushes at most so many times in a job.
pub const MAX_FLUSHES_PER_WORKER: f64 = 100.0;
/// The most runs in one map output. Its report has a few kilobytes for each file, and must fit in a message.
pub const MAX_RUNS_PER_FLUSH: usize = 4096;
/// The shortest time between two flushes of a worker, in seconds.
pub const MIN_FLUSH_INTERVAL_S: f64 = 0.1;
/// The switch keeps at least this many seconds of work queued, to cover the time that a flush
/// takes.
pub const MIN_QUEUED_S: f64 = 0.25;
/// While the switch has time to spare, a worker waits this part of the time that it has worked, or
/// has left, between flushes.
pub const FLUSH_INTERVAL_PART: f64 = 0.25;

// Work stealing and speculative execution (`journal/shares.md`).

/// Help is sent only if it would be done in this part of the time, since every estimate may be off.
pub const CLEAR_GAIN: f64 = 0.5;
/// Nor is it sent to save fewer seconds than this.
pub const MIN_GAIN_S: f64 = 0.25;
/// Even busy workers help a holder that needs so many times as long as the median worker...
pub const LAGGING_FACTOR: f64 = 1.1;
/// ...and so many seconds more.
pub const MIN_LAG_S: f64 = 2.0;
/// A holder of one thread may have only one core, and the slowest that we have measured served this much a second. If it maps
/// faster, busy workers leave its input to it (`journal/sharing-time-with-repair.md`).
pub const ONE_CORE_SERVING_SPEED: f64 = 90e6;
/// They need no idle slot for that, if the job's bytes take at most this part of the switch's time. The slots are then
/// full of round trips, which a read from such a holder should not wait for.
pub const LIGHT_SHUFFLE_PART: f64 = 0.1;
/// An attempt is overdue when it has run so many times as long as expected, which is more than
/// unsorted input explains...
pub const OVERDUE_FACTOR: f64 = 4.0;
/// ...and at least this long.
pub const MIN_OVERDUE: Duration = Duration::from_secs(2);
/// About what [`sluice_protocol::with_margins`] adds to a small split.
pub const MARGINS_BYTES: f64 = 150e3;
/// Before any split is done, an attempt is taken to have this fraction of its age left.
pub const UNTIMED_AGE_DIVISOR: f64 = 20.0;
/// That ends when it has been overdue for so many seconds. It is then raced even if its input must move.
pub const FAR_OVERDUE_S: f64 = 10.0;
/// So is one that should need this much longer, as a file that cannot be split may, by a worker that has proved faster.
pub const LONG_MAP_S: f64 = 30.0;
/// A mapper that asks for more of its file gets at least this much.
pub const MIN_REMOTE_RANGE_BYTES: u64 = 256 << 10;
/// It may ask this often. Each range is as large as all before it, so no record needs more.
pub const MAX_REMOTE_RANGES: usize = 64;
/// How many input files a worker checks at a time. At two seeks each, a flush that waits for the
/// same thread is held up for well under a second (`journal/checking-input.md`).
pub const FILES_PER_CHECK: usize = 32;

// Fair shares (`journal/small-jobs.md`).

/// An analyst does not wait for a thread behind splits that have already run for this long.
pub const LONG_SPLIT: Duration = Duration::from_secs(5);
/// A job is small beside one that has this many times as much left to map.
pub const SMALL_JOB_RATIO: f64 = 16.0;
/// A small job would end up waiting for a thread that has less than this part of the average speed.
pub const SLOW_THREAD: f64 = 0.6;

// Disks that hold a job up (`journal/sick-machines.md`).

/// Once a disk has held transfers up for this long, the map outputs on it are made again elsewhere.
/// That can make finished parts stale, so it is not done for a hiccup.
pub const REMAP_AFTER: Duration = Duration::from_secs(30);
/// Once three quarters of a cohort store's ranges are reduced, one that takes [`OVERDUE_FACTOR`] times as long as
/// any of those is tried on another home too. It has at least this long.
pub const MIN_STRAGGLING_REDUCE: Duration = Duration::from_secs(1);
/// A task that reads a part of a base has this long, besides what a crawling disk would need for its
/// input. Then the part's other holder tries too.
pub const BASE_READ_PATIENCE: Duration = Duration::from_secs(5);
/// A flush or a stage's map that alone holds a job up has this long, besides the time that its input
/// would take to map again.
pub const SILENT_DISK_PATIENCE: Duration = Duration::from_secs(10);
/// A reduce without a base is tried elsewhere too after this long without progress. A worker's first
/// report of progress can take 10 s.
pub const SILENT_REDUCE_PATIENCE: Duration = Duration::from_secs(15);
/// Doing without a base or a cohort store costs far more, so a silent reduce on one has this long.
pub const STORED_INPUT_PATIENCE: Duration = Duration::from_secs(50);
/// How often one job goes round stalled senders, each time avoiding the worker for twice as long.
pub const MAX_DETOURS: u32 = 3;
/// The first time lasts no longer than this.
pub const MAX_WRITE_OFF: Duration = Duration::from_secs(600);
/// How often one blob may begin again to get away from a stalled worker.
pub const MAX_RECALLS: u32 = 2;

// Slow disks (`journal/sick-machines.md`).

/// A disk is slow if its syncs or its reads take this many times as long as on the median worker.
pub const SLOW_DISK_FACTOR: u32 = 4;
/// A slow sync also takes at least this long. Disks that stall together have all reported it by then.
pub const SLOW_SYNC: Duration = Duration::from_secs(4);
/// A worker's reads are judged each time that it has waited this long for them.
pub const READ_WINDOW: Duration = Duration::from_secs(2);
/// A worker repeats its report every second for as long as it is true.
pub const SYNC_REPORT_LASTS: Duration = Duration::from_secs(3);

// Workers that others cannot reach (`journal/unreachable-workers.md`).

/// How long two workers whose transfers keep failing are kept apart, if they can call each other. Each further
/// time is twice as long, up to 8 times this.
pub const CUT_OFF_FOR: Duration = Duration::from_secs(60);
/// A worker's first quarantine. Each further one is twice as long, up to 32 times this.
pub const FIRST_QUARANTINE: Duration = Duration::from_secs(5);
/// How many other workers a suspect calls, and is called by.
pub const WITNESSES: usize = 3;
/// With only one witness, a failed call could be the fault of either end.
pub const MIN_WITNESSES: usize = 2;
/// A check lasts long enough for a lost first packet to be sent again.
pub const REACH_TIMEOUT: Duration = Duration::from_millis(1500);
/// A call that connects only after this long has lost its first packet.
pub const LATE_CALL: Duration = Duration::from_secs(1);
/// The probe of a link fills a jumbo frame.
pub const LINK_PROBE_BYTES: u64 = 10_000;
/// For this long after one, the link gets no other.
pub const LINK_PROBE_LASTS: Duration = Duration::from_secs(20);
/// A repeated call with full packets lasts this long, which is enough for a link that crawls.
pub const FULL_CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// A cut that mends sooner was a fluke.
pub const SHORTEST_TRUE_CUT: Duration = Duration::from_secs(10);
/// A longer fluke counts as this long, so that a true cut is still found within half a minute.
pub const LONGEST_FLUKE: u32 = 8;
/// A fluke counts as one failure shorter after each such time.
pub const FLUKE_FADES: Duration = Duration::from_secs(300);
/// For this long after one of a job's transfers has broken again, its status says so.
pub const BREAKS_ARE_TOLD_FOR: Duration = Duration::from_secs(15);
/// So many workers are checked at a time.
pub const MAX_REACH_CHECKS: usize = 32;
/// In a survey of links, a worker takes part in so many calls at a time.
pub const SURVEY_CALLS_PER_WORKER: usize = 32;
/// How often a worker tries one of the links that are cut.
pub const RETRY_CUT_EVERY: Duration = Duration::from_secs(2);
/// Under a partition, a job does without some mappers if it would have more than this many for each
/// worker that they all reach.
pub const MAPPERS_PER_REDUCER: usize = 4;
/// A worker is unsteady once it has left with work this much more often than another.
pub const UNSTEADY_DEPARTURES: u32 = 3;
/// Its departures are forgotten when it has stayed for this long.
pub const DEPARTURES_LAST: Duration = Duration::from_secs(24 * 3600);

// A new leader and its workers (`journal/failover.md`).

/// How long after an election the workers are given to come and say what they hold.
pub const SETTLE: Duration = Duration::from_secs(2);
/// At most so much of a node's silence is put down to the leader's own delays.
pub const MAX_EXCUSED: Duration = Duration::from_secs(12);
/// A leader that its workers cannot reach has handed over within this time of their leaving.
pub const STRANDED_HANDOVER: Duration = Duration::from_secs(12);
/// A worker that is running calls a leader again within this time, however long there has been none.
pub const REJOIN_TIME: Duration = Duration::from_secs(4);
/// If the last leader was only paused, its workers return late and all at once. That wave is taken
/// to be over when none has come for this long.
pub const QUIET_PERIOD: Duration = Duration::from_millis(750);
/// Speeds outlast a job only if some worker has lately mapped this much, or for this long.
pub const MIN_PROOF_BYTES: f64 = 1e6;
pub const MIN_PROOF_S: f64 = 1.0;

// Uploads, exports and repair (`journal/resuming-uploads.md`, `journal/delivery.md`).

/// How many blocks of one upload are in flight at once.
pub const UPLOAD_WINDOW: usize = 16;
/// How long an upload waits for enough machines with free space.
pub const SPACE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long an upload is kept without a client. By default a client retries for the same time.
pub const ABANDON_AFTER: Duration = Duration::from_secs(30);
/// How long all of a client's transfers may keep failing. This outlasts a restart of a switch or a
/// firewall.
pub const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a client is told how far its adoption has come.
pub const REPORT_HASHING_EVERY: Duration = Duration::from_secs(1);
/// Once half of an export's tasks are done, a try is slow if it has taken this long, and this many
/// times as long as the median.
pub const MIN_SLOW_EXPORT: Duration = Duration::from_secs(1);
pub const SLOW_EXPORT_FACTOR: u32 = 3;
/// Until then nothing says how long a task should take, and second tries would double the load on
/// the storage. So a try gets this long, and the time that its part takes at [`MIN_EXPORT_RATE`].
pub const FIRST_SLOW_EXPORT: Duration = Duration::from_secs(30);
/// A step of a look-up is given to another holder too once it has made no progress for this long. That is three of its
/// worker's reports, or one retransmission. See journal/questions-beside-faults.md.
pub const LATE_STEP: Duration = Duration::from_millis(300);
/// The same once its answer has been on its way for this long, if no more than so many bytes are. More would be
/// slow on any route, and costly to send twice.
pub const LATE_ANSWER: Duration = Duration::from_millis(500);
pub const MAX_HEDGED_BYTES: u64 = 1 << 20;
/// All look-ups go round a worker for this long after it was late. Then one of them tries it again.
pub const SHUN_LATE_WORKER: Duration = Duration::from_secs(20);
/// The answers that take no slot may have one part in so many of the core's rate, and at most so many bytes a second,
/// since they pass through the leader.
pub const ANSWER_SHARE: u64 = 100;
pub const MAX_ANSWER_RATE: u64 = 64 << 20;
/// One request gets no more than this of them, since its client's heartbeats wait behind them.
pub const MAX_ANSWER_BYTES_OF_REQUEST: u64 = 1 << 20;
/// The workers are overloaded if so many look-ups have waited this long for any holder to get on with a step.
pub const OVERLOADING_LOOK_UPS: usize = 32;
pub const HELD_UP_LOOK_UP: Duration = Duration::from_secs(1);
/// A try has hung if it outlasts the input timeout by the time that its part takes at this rate, in
/// bytes a second.
pub const MIN_EXPORT_RATE: u64 = 1 << 20;
/// The blobs of a worker that returns within this time are not copied.
pub const REPAIR_GRACE: Duration = Duration::from_secs(5);
/// A holder that returns after a repair leaves one replica too many, which is kept as a spare.
/// Any further ones are deleted.
pub const SPARE_COPIES: usize = 1;
/// For each slot, how many copies repair has under way from one worker, and how many to it. In all it has eight
/// times as many, so that a worker whose copies are stuck holds up no others.
pub const REPAIRS_PER_SLOT: usize = 4;
/// How many copies of one urgency may be passed over at a time, which bounds the leader's work.
pub const MAX_PASSED_OVER: usize = 64;
/// While all workers are well, a running job learns of its input's new third copies only this often.
pub const ANNOUNCE_THIRD_COPIES_EVERY: Duration = Duration::from_secs(120);
/// A delivery begins within this time of the commit, and its requests follow each other as closely.
pub const DELIVERY_GAP: Duration = Duration::from_secs(5);
/// On slow disks, an output's third copies wait for its delivery until this long after the commit at most.
pub const MAX_WAIT_FOR_DELIVERY: Duration = Duration::from_secs(120);
/// Within this time a worker measures its free room again, and a heartbeat reports it.
pub const ROOM_REPORT_LAG: Duration = Duration::from_secs(3);
/// Third copies leave free one part in so many of the room that a worker has for blobs.
pub const THIRD_COPY_RESERVE_DIVISOR: u64 = 5;
/// A range of a cohort store moves only if its home's load exceeds the other worker's by this factor.
pub const MOVE_MARGIN: f64 = 1.1;
/// Ranges are regrouped once no worker has come and no home has changed for this long. A lost machine is often replaced by then.
pub const REGROUP_AFTER: Duration = Duration::from_secs(600);
/// That is done only if a store has so many times the sets of homes that it would have afterwards.
pub const REGROUP_MARGIN: f64 = 1.25;
/// How often all ranges are looked at, for what no event reports, such as a disk that fills up.
pub const REVIEW_HOMES_EVERY: Duration = Duration::from_secs(30);
/// A move changes two workers' loads, which may make another worthwhile. So the next such review comes this soon.
pub const REVIEW_AFTER_MOVE: Duration = Duration::from_secs(5);
/// A worker to which a range was hurried keeps it for so long after it was last asked for.
pub const KEEP_GUEST: Duration = Duration::from_secs(60);
/// One transfer of a range's blobs has so many at most, and takes no more once it has so many bytes.
pub const SHIPMENT_BLOBS: usize = 64;
pub const SHIPMENT_BYTES: u64 = 64 << 20;
/// How many urgent ones a worker sends at a time, and how many it receives.
pub const SHIPMENTS_PER_WORKER: usize = 3;
/// One step of the leader stops looking at ranges once it has seen so many of their blobs.
pub const STORE_STEP_BLOBS: usize = 4096;
/// A copy that has failed is tried again after this long.
pub const REPAIR_BACKOFF: Duration = Duration::from_millis(500);
/// When a join ends, the next follows after this long for each damaged blob, since the leader goes over all
/// of them, and after [`REPAIR_BACKOFF`] at most.
pub const JOIN_PAUSE_PER_BLOB: Duration = Duration::from_micros(20);
/// Damaged copies that could not be joined are tried again, since a read that failed may succeed. The
/// wait doubles from the first of these up to the second.
pub const JOIN_BACKOFF: Duration = Duration::from_secs(10);
pub const MAX_JOIN_BACKOFF: Duration = Duration::from_secs(6 * 3600);
/// A worker that was away for less than this has only restarted, and heralds no others.
pub const SHORT_ABSENCE: Duration = Duration::from_secs(30);
/// How often a worker looks at its adopted copies, and how often at those that are in doubt or that
/// a drain relies on.
pub const LOOK_EVERY: Duration = Duration::from_secs(300);
pub const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(3);
/// An adopted file gets a stand-in once it has been short of copies for this long, which a worker's
/// restart does not take. A try that has failed is repeated after as long.
pub const STAND_IN_GRACE: Duration = Duration::from_secs(10);
/// A file on shared storage that so many workers find missing or changed is not sought on any other.
pub const MAX_SHARED_READERS: usize = 3;
/// The pause between two searches for files that have been deleted from shared storage, and what each file adds to it.
/// The storage then answers about 300 questions a second at most. So do the workers about their own deleted copies.
pub const SEEK_DELETED_EVERY: Duration = Duration::from_secs(10);
pub const SEEK_DELETED_PAUSE_PER_FILE: Duration = Duration::from_millis(3);
/// A worker with so many copies of a data set is asked about their list, and by name only if it has not vouched for that in this time.
pub const MIN_VOUCHED_COPIES: usize = 64;
pub const VOUCH_WITHIN: Duration = Duration::from_secs(5);
/// About the largest order to look at adopted copies.
pub const MAX_LOOK_BYTES: usize = 256 << 10;
/// One step of the leader goes over so many files for that, which takes some tens of milliseconds.
pub const LOOK_STEP_FILES: usize = 8192;
/// About the most that one order to prove blobs has a worker read: a few seconds of a disk's time.
pub const MAX_PROOF_BYTES: u64 = 256 << 20;
pub const MAX_PROOF_BLOBS: u64 = 256;
/// A worker that has not answered such an order for this long is not waited for, if another can take a copy.
pub const PROOF_PATIENCE: Duration = Duration::from_secs(20);
/// The blocks of a repeated upload that are being proved at once.
pub const PROOF_WINDOW: usize = 128;
/// A repeated upload is postponed if none has been for this long. A disk that hangs takes its worker
/// out of the cluster much sooner.
pub const PROOF_TIMEOUT: Duration = Duration::from_secs(1800);
/// How often the outputs' ages are written to the log. A change of leader loses up to twice this.
pub const LOG_AGES_EVERY: Duration = Duration::from_secs(300);
/// How often changes of holders are written to the log.
pub const RECORD_HOLDERS_EVERY: Duration = Duration::from_secs(1);
/// How long an attachment that nothing refers to is kept. Its client is probably about to submit.
pub const UNUSED_ATTACHMENT_TIMEOUT: Duration = Duration::from_secs(30);

// Probing the switch (`journal/probing-the-switch.md`).

/// How long a transfer lasts at the full rate.
pub const PROBE_STEP: Duration = Duration::from_secs(4);
/// TCP is still finding its pace, and queues are filling.
pub const PROBE_WARM_UP: Duration = Duration::from_millis(400);
/// A step in which all transfers ran side by side for less is repeated, with more bytes.
pub const MIN_PROBE_WINDOW: Duration = Duration::from_secs(2);
pub const MAX_PROBE_REPEATS: u32 = 8;
/// How long a transfer should last to show a port's rate. Connecting takes a hundredth of that.
pub const PORT_TRIAL: Duration = Duration::from_millis(600);
/// The first between two ports is this many times shorter, since one of them may be that much slower.
pub const PORT_TRIAL_GROWTH: f64 = 16.0;
/// One runs at a time for so many machines, which is far less than any switch is built for.
pub const MACHINES_PER_PORT_TRIAL: usize = 32;
/// A port is among the fastest if it has this share of the best rate. 25 Gbit/s is 0.63 of 40.
pub const FAST_PORT_SHARE: f64 = 0.7;
/// Transfers that get less than this share of a port each have surely filled the switch. More would
/// only lose packets.
pub const FULL_SWITCH_SHARE: f64 = 0.8;

// Analysts' shares of the leader's time (`journal/hostile-analysts.md` has the measurements).

/// One user gets one part in this many of the leader's time.
pub const TIME_SHARE: u32 = 10;
/// How much work a user who has been idle may cause at once.
pub const BURST: Duration = Duration::from_millis(200);
/// Estimates of the leader's work, for a request and for each of its bytes.
pub const COST_PER_REQUEST: Duration = Duration::from_micros(20);
pub const COST_PER_BYTE: Duration = Duration::from_nanos(5);
/// For each split, block or file that has to be planned or looked up.
pub const COST_PER_ITEM: Duration = Duration::from_nanos(250);
/// For an entry in the log.
pub const COST_PER_CHANGE: Duration = Duration::from_micros(200);
/// An adoption makes every worker list a folder.
pub const COST_PER_ADOPTION: Duration = Duration::from_millis(20);

// Building on an earlier output.

/// A transfer takes the leader about as long as a worker takes to make and render this much of a
/// part.
pub const TRANSFER_COST_IN_PART_BYTES: f64 = 4096.0;
/// A job on a base has so many waves, as far as each transfer of one would then stand for this much
/// of the output. See `journal/building-on-last-night.md`.
pub const WAVES_ON_A_BASE: u64 = 8;
pub const MIN_PART_BYTES_PER_TRANSFER: u64 = 32 << 10;
/// A copy that is being computed is waited for this many times as long as the original took, since
/// its worker may be slower, and for this much more.
pub const COMPUTED_COPY_FACTOR: u32 = 4;
pub const COMPUTED_COPY_SLACK: Duration = Duration::from_secs(1);

/// For so long after its last call, adoptions miss a worker that was refused for having another's
/// name. It calls every two seconds.
pub const REMEMBER_NAMESAKE: Duration = Duration::from_secs(15);

// The cohort store.

pub use sluice_plan::merging::MAX_BATCH_MEMBERS;
/// A round of files ends with the one that takes it past this size, so that its plan stays small.
pub const MAX_ROUND_BYTES: u64 = 64 << 40;
/// On a cluster of over 32 workers, a round may have so many files for each. See `journal/a-stores-first-night.md`.
pub const ROUND_FILES_PER_WORKER: usize = 32;
/// But it has at most so many times the usual number, since each range's task is told of every member.
pub const MAX_THIN_ROUND_FACTOR: usize = 8;
/// With more input than this for each worker, a round's transfers have some megabytes anyway. It also bounds what the erasure
/// of one member rewrites of such a round: about 350 MB for each worker.
pub const MAX_THIN_BYTES_PER_WORKER: u64 = 8 << 30;
/// A night has so many rounds under way at most. Each shuffles, writes and copies in turn, and is held up by its
/// slowest holder and its fullest range, so fewer would leave machines and slots idle. See `journal/first-count.md`.
pub const MAX_ROUNDS_AT_ONCE: usize = 8;
/// A further round begins only while the workers have so many times the records of the others free. Those lie at their
/// mappers, at their reducers and in two copies.
pub const ROOM_FOR_ROUNDS: u64 = 8;
/// Segments are passed on to their second homes this often. Each time costs a transfer for each range.
pub const FORWARD_SEGMENTS_EVERY: Duration = Duration::from_secs(3);
/// The third copies of a night's batches wait for its commit, but for so long at most.
pub const MAX_WAIT_FOR_ROUNDS: Duration = Duration::from_secs(120);
/// A store that has more small batches than this has them merged even while jobs run.
pub const MAX_SMALL_BATCHES: usize = 16;
/// The cluster must have been idle for so long before work begins that nobody waits for. That outlasts the
/// pauses between the steps of a delivery.
pub const IDLE_BEFORE_UPKEEP: Duration = Duration::from_secs(1);
/// An erasure waits no longer than this for an idle cluster.
pub const MAX_ERASURE_DELAY: Duration = Duration::from_secs(10);
/// A merge waits no longer than this for one, and neither waits longer after a failure.
pub const MAX_UPKEEP_DELAY: Duration = Duration::from_secs(120);
/// The reference is uploaded once a version's sums take this much, a night or two before any can be dropped.
pub const MIN_SUMS_BYTES_TO_KEEP_FILES: u64 = sluice_plan::stacking::MIN_DROPPED_SUMS_BYTES / 2;
/// Sums that were made again for a reader stay for so long after their last use, since she is likely to ask more.
pub const KEEP_READ_SUMS: Duration = Duration::from_secs(3600);
/// Any others stay for so long, which outlasts the pauses between the steps of a delivery.
pub const KEEP_DELIVERED_SUMS: Duration = Duration::from_secs(5);
