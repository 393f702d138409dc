//! The tasks of a modelled job that runs in several stages, and the check of their result.
//!
//! Each byte of input has a *content*, a number that does not depend on how the input is split. A
//! stage's map multiplies the content of its sources by what was broadcast, and its reduce adds up.
//! So a part has the right checksum only if every stage saw all of the input once, and the
//! broadcast that the whole input gives.

use crate::bases::{BASE_ROWS_WORK_PART, SETTLED_ANSWER_PART, SETTLED_WORK_PART};
use crate::check::Checker;
use crate::rows::Rows;
use crate::worker::{Lanes, ModelDisk, TaskResult, Workload, add_up, key};
use crate::world::World;
use rand::Rng;
use sluice_protocol::*;
use sluice_worker::state::{MappedRun, Product, TaskKey};
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

/// What a job in several stages makes of its map output.
#[derive(Clone, Copy, Debug)]
pub struct StagedWork {
    /// The number of stages.
    pub stages: u32,
    /// The bytes that each stage before the last shuffles, for each byte of map output.
    pub early_part: f64,
    /// The same for the last stage.
    pub last_part: f64,
    /// The rows of output in all.
    pub rows: f64,
    /// The bytes that a stage broadcasts for each of them.
    pub broadcast_bytes_per_row: f64,
    /// Whether it says that two attempts at a split make the same records. If not, the check of its
    /// output takes them to differ.
    pub is_deterministic: bool,
    /// How fast its tasks are.
    pub speedups: Speedups,
}

/// How many bytes a core gets through in each kind of task, while it would map one byte of input.
#[derive(Clone, Copy, Debug)]
pub struct Speedups {
    /// Of map output, in the map of a stage before the last.
    pub early_map: f64,
    /// Of what such a stage has shuffled, in its reduce.
    pub early_reduce: f64,
    /// Of map output, in the last stage's map.
    pub last_map: f64,
    /// Of output, in the last stage's reduce.
    pub output: f64,
}

/// The input that one thread of the real `variants` job maps in a second. This and its other speeds
/// are measured in `journal/sites-first.md` and `journal/looking-up-pileups.md`.
pub(crate) const MAP_SPEED: f64 = 180e6;
/// The map output that it reduces in a second, in a plan of one stage.
pub(crate) const REDUCE_SPEED: f64 = 48e6;

impl Speedups {
    /// Those of the real `variants` job.
    pub const MEASURED: Speedups = Speedups {
        early_map: 440e6 / MAP_SPEED,
        early_reduce: 30e6 / MAP_SPEED,
        last_map: 140e6 / MAP_SPEED,
        output: 10e6 / MAP_SPEED,
    };
    /// For the fault tests, whose jobs shuffle about as much as they read.
    pub const QUICK: Speedups =
        Speedups { early_map: 4.0, early_reduce: 4.0, last_map: 4.0, output: 1.0 };
}

/// The part of a first stage's bytes that the real job saves by being told which records are exclusive. It is
/// that of `congested`, with its lanes and short splits, which the model lacks. See `journal/thinned-lists.md`.
const THINNING: f64 = 0.2;

/// What every segment has besides its records.
pub(crate) const HEADER_BYTES: u64 = 20;

impl StagedWork {
    /// What the job tells the planner.
    pub(crate) fn staging(&self) -> Staging {
        Staging::new(self.stages, self.is_deterministic)
    }
}

/// A run shows this part of the rows among its keys.
const OWN_ROWS: f64 = 0.05;
/// A row of a dense pass costs so many times what one of the real job does.
const DENSE_PRICE: f64 = 2.5;
/// This part of the time of a step that looks up rows does not depend on their number.
const SCANNING_PART: f64 = 0.5;

impl Workload {
    /// The trial of a whole run that has this part of what its file has for all keys, on a core that
    /// maps so many bytes in a second.
    pub(crate) fn trial(&self, mapped: &Mapped, part: f64, core_speed: f64) -> Option<Box<Trial>> {
        let StagedWork { stages, early_part, last_part, rows, speedups, .. } = self.staged?;
        let (bytes, earlier) = (mapped.run_bytes as f64, f64::from(stages - 1));
        let step = |made: f64, work: f64| StepCost {
            bytes: made.round() as u64,
            cpu: Duration::from_secs_f64(work / core_speed),
        };
        let (early_bytes, row_bytes) =
            (bytes * early_part * earlier, self.staged?.broadcast_bytes_per_row * earlier);
        let pass = |share: f64, time_share: f64| {
            let (rows, output_bytes) = (rows * part * share, bytes * self.output * share);
            let last_bytes = bytes * last_part * share * self.overstated.unwrap_or(1.0);
            TrialPass {
                rows: rows.round() as u64,
                early_map: step(early_bytes, bytes * earlier / speedups.early_map),
                early_reduce: step(rows.round() * row_bytes, early_bytes / speedups.early_reduce),
                last_map: step(last_bytes, time_share * bytes / speedups.last_map),
                finish: step(output_bytes, output_bytes / speedups.output),
                direct: step(output_bytes, time_share * bytes / self.merge_speedup),
            }
        };
        let dense = pass(1.0, 1.0);
        let costlier = pass(DENSE_PRICE, DENSE_PRICE * (1.0 - SCANNING_PART));
        Some(Box::new(Trial {
            sample_bytes: mapped.run_bytes,
            labels: mapped.split.file.into(),
            plain: pass(OWN_ROWS, SCANNING_PART),
            dense: TrialPass { rows: dense.rows, early_reduce: dense.early_reduce, ..costlier },
            shares_reduces: true,
        }))
    }
}

/// A run's content, spread evenly over a range of keys.
pub(crate) struct Content {
    per_key: u64,
    keys: Range<u64>,
    /// The size of those records, and of further ones that have the middle key.
    bytes: u64,
    /// The part of it that is in kept runs which the job has not copied, and so has yet to read.
    unread_part: f64,
    hot_bytes: u64,
    /// The labels in its file's name.
    labels: Vec<String>,
}

const MIDDLE_KEY: u64 = u32::MAX as u64 / 2;

fn number(key: &[u8]) -> u64 {
    key.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

pub(crate) fn keys_of(plan: &JobPlan, partition: Partition) -> Range<u64> {
    let KeyRange { start, end } = plan.keys_of(partition);
    start.map_or(0, |it| number(&it))..end.map_or(1 << 32, |it| number(&it))
}

impl Content {
    pub fn of(
        MappedRun { mapped, run: keys, .. }: &MappedRun<ModelDisk>,
        workload: &Workload,
        labels: Vec<String>,
        unread_part: f64,
    ) -> Content {
        let Mapped { split, boundaries, .. } = mapped;
        // A split that guessed its start wrong has records that are not in the input.
        let salt = (u64::from(split.file) + 1) * 1_000_003 + (boundaries.first - split.range.start);
        let keys = number(&key(keys.start))..number(&key(keys.end));
        let is_sorted = workload.is_sorted(split.file);
        let per_key = if is_sorted { salt } else { salt.wrapping_mul(split.bytes()) };
        let hot_bytes = (mapped.run_bytes as f64 * workload.hot_share) as u64;
        let bytes = mapped.run_bytes - hot_bytes;
        Content { per_key, keys, labels, bytes, hot_bytes, unread_part }
    }

    /// How many of its labels are not settled, and how many it has. Without any, it has one.
    fn fresh_labels(&self, settled: &BTreeSet<String>) -> (u64, u64) {
        let all = self.labels.len().max(1);
        ((all - self.labels.iter().filter(|it| settled.contains(*it)).count()) as u64, all as u64)
    }

    /// The partitions for which the run has records.
    pub fn partitions(&self, bounds: &PartitionBounds) -> RangeInclusive<Partition> {
        let of = |number: u64| bounds.partition_of(&(number as u32).to_be_bytes());
        of(self.keys.start)..=of(self.keys.end)
    }

    /// The size of the run's records among some keys, if it has any there.
    pub fn bytes_within(&self, keys: &Range<u64>) -> Option<u64> {
        let Range { start, end } = self.overlap(keys);
        let share = end.saturating_sub(start) as f64 / (self.keys.end - self.keys.start) as f64;
        let hot_bytes = self.hot_bytes_within(keys);
        let has_any = keys.start <= self.keys.end && self.keys.start < keys.end || hot_bytes > 0;
        has_any.then_some((self.bytes as f64 * share) as u64 + hot_bytes)
    }

    pub fn hot_bytes_within(&self, keys: &Range<u64>) -> u64 {
        if keys.contains(&MIDDLE_KEY) { self.hot_bytes } else { 0 }
    }

    pub fn overlap(&self, keys: &Range<u64>) -> Range<u64> {
        self.keys.start.max(keys.start)..self.keys.end.min(keys.end)
    }

    fn within(&self, keys: &Range<u64>) -> u64 {
        let Range { start, end } = self.overlap(keys);
        end.saturating_sub(start).wrapping_mul(self.per_key)
    }
}

/// What a stage makes of some content, given the checksum of the broadcast.
fn staged(content: u64, broadcast: u64) -> u64 {
    content.wrapping_mul(broadcast.rotate_left(17) | 1)
}

/// What a base adds to the checksum of a broadcast.
fn rows_of(base: &BaseInput) -> u64 {
    base.part.map_or(0, |part| part.blob.0)
}

impl Checker {
    /// What a stage sees of some sources. A settled label counts for nothing in the first stage, and
    /// otherwise than a fresh one in the others.
    fn content(
        &self,
        sources: &[MapOutputId],
        keys: &Range<u64>,
        stage: u32,
        base: &BaseInput,
    ) -> u64 {
        let of = |run: &Content| {
            let (fresh, all) = run.fresh_labels(&base.settled);
            run.within(keys).wrapping_mul(if stage == 0 { fresh } else { 7 * all - 6 * fresh })
        };
        sources.iter().flat_map(|source| &self.contents[source]).map(of).fold(0, u64::wrapping_add)
    }

    /// The part of a stage map's input that is not settled.
    fn fresh_part(&self, task: &StageTask) -> f64 {
        let (mut settled_bytes, mut bytes) = (0.0, 1.0);
        for run in task.inputs.iter().flat_map(|source| &self.contents[source]) {
            let (fresh, all) = run.fresh_labels(&task.base.settled);
            settled_bytes += run.bytes as f64 * (all - fresh) as f64 / all as f64;
            bytes += run.bytes as f64;
        }
        1.0 - settled_bytes / bytes
    }

    /// The part of it, among some keys, that the task is told no other has.
    fn exclusive_part(&self, task: &StageTask, keys: &Range<u64>) -> f64 {
        let stretches = task.exclusive.0.values().flatten().map(|KeyRange { start, end }| {
            (start.as_deref().map_or(0, number), end.as_deref().map_or(u64::MAX, number))
        });
        let (stretches, mut exclusive, mut all) = (BTreeSet::from_iter(stretches), 0, 1);
        for run in task
            .inputs
            .iter()
            .flat_map(|source| &self.contents[source])
            .take_while(|_| !stretches.is_empty())
        {
            let has_it =
                |&(start, end): &(u64, u64)| start <= run.keys.start && run.keys.end <= end;
            let bytes = run.bytes_within(keys).unwrap_or(0);
            all += bytes;
            exclusive += if bytes > 0 && stretches.iter().any(has_it) { bytes } else { 0 };
        }
        exclusive as f64 / all as f64
    }

    /// The part of it that is read in place from kept runs.
    fn unread_part(&self, task: &StageTask) -> f64 {
        let runs = || task.inputs.iter().flat_map(|source| &self.contents[source]);
        let unread: f64 = runs().map(|run| run.bytes as f64 * run.unread_part).sum();
        unread / runs().map(|run| run.bytes).sum::<u64>().max(1) as f64
    }

    /// The size of what an output has for a partition, if it has anything. One of the job's own
    /// map outputs has no segment for a piece, but may have records in it.
    pub fn bytes_in(&self, id: &MapOutputId, plan: &JobPlan, partition: Partition) -> Option<u64> {
        match self.contents.get(id).filter(|_| partition >= plan.bounds.partitions()) {
            Some(runs) => {
                let keys = keys_of(plan, partition);
                let sizes = runs.iter().filter_map(|run| run.bytes_within(&keys));
                sizes.reduce(|a, b| a + b).map(|bytes| HEADER_BYTES + bytes)
            }
            None => self.find_segment(id, partition).map(|segment| segment.bytes),
        }
    }

    fn broadcast_checksum(&self, broadcast: Option<MapOutputId>, partition: Partition) -> u64 {
        broadcast.map_or(0, |id| self.segment(&id, partition).totals.checksum)
    }

    /// Whether the task for a copy has the input of the original. A broadcast may have been made again.
    pub fn repeats(&self, copy: &ReduceTask, original: &ReduceTask) -> bool {
        let checksum = |task: &ReduceTask| self.broadcast_checksum(task.broadcast, task.partition);
        // So may a store's batches have been merged, and the blob's content is compared instead.
        let cohort = original.cohort.clone();
        *original
            == ReduceTask { expected: None, cohort, broadcast: original.broadcast, ..copy.clone() }
            && checksum(copy) == checksum(original)
    }

    /// The job's map outputs that a part was made from. In a plan of several stages, also checks
    /// that every stage of it had exactly those.
    pub fn sources_of(&self, part: &ReduceTask, plan: &JobPlan) -> Vec<MapOutputId> {
        if !plan.has_stage_maps(plan.wave_of(part.partition)) {
            return part.map_outputs.clone();
        }
        let inputs = part.map_outputs.iter().flat_map(|id| &self.stage_outputs[id].inputs);
        let sources = Vec::from_iter(
            inputs.copied().filter(|id| self.bytes_in(id, plan, part.partition).is_some()),
        );
        let keys = keys_of(plan, part.partition);
        let content = |stage| self.content(&sources, &keys, stage, &part.base);
        let reduce =
            |broadcast, stage| staged(content(stage), broadcast).wrapping_add(rows_of(&part.base));
        let is_forwarded = |id| matches!(self.stage_outputs[id].step, StageStep::Forward(_));
        assert!(
            part.map_outputs.iter().all(|id| is_forwarded(id) == part.is_direct),
            "P1: partition {} was reduced by the wrong function",
            part.partition
        );
        let stages = if part.is_direct { 1 } else { plan.stages() };
        let broadcast = (0..stages - 1).fold(0, reduce);
        let answers =
            part.map_outputs.iter().map(|id| self.segment(id, part.partition).totals.checksum);
        assert_eq!(
            (
                self.broadcast_checksum(part.broadcast, part.partition),
                answers.fold(0, u64::wrapping_add)
            ),
            (broadcast, staged(content(1), broadcast)),
            "P1: partition {} was made with a stale broadcast",
            part.partition
        );
        sources
    }
}

impl World {
    pub(crate) fn start_stage_task(&mut self, node: usize, key: TaskKey, task: StageTask) {
        let (plan, work) = (self.plan(node, key.job), self.workload.staged);
        let size = |id, partition| self.checker.bytes_in(id, &plan, partition).unwrap_or(0);
        let of_input =
            |id| task.partitions(&plan).map(|partition| size(id, partition)).sum::<u64>();
        let bytes = task.inputs.iter().map(of_input).sum::<u64>();
        let speedup = work.map_or(self.workload.merge_speedup, |work| match task.step {
            StageStep::Map(_) if task.stage + 1 == work.stages => work.speedups.last_map,
            StageStep::Map(_) | StageStep::Forward(_) => work.speedups.early_map,
            StageStep::Reduce(_) => work.speedups.early_reduce,
        });
        // A stage's map is shared among the worker's threads by partition, and a reduce by strip.
        let (pieces, cutting) = match task.step {
            StageStep::Reduce(_) if task.base.part.is_none() => {
                self.strips(node, key.job, bytes, task.inputs.len())
            }
            _ => (self.worker(node).pieces(task.partitions(&plan).len()), 0.0),
        };
        let is_timed = self.workload.is_timed();
        let base_bytes = task.base.part.filter(|_| is_timed).map_or(0, |part| part.bytes);
        let (fresh, kept) = match task.step {
            StageStep::Map(_) | StageStep::Forward(_) if is_timed => {
                (self.checker.fresh_part(&task), self.checker.unread_part(&task))
            }
            _ => (1.0, 0.0),
        };
        let own = bytes as f64 * (fresh + (1.0 - fresh) * SETTLED_WORK_PART) / speedup;
        let of_base =
            work.map_or(0.0, |it| base_bytes as f64 * BASE_ROWS_WORK_PART / it.speedups.output);
        let delay = self.queue_shared(node, Lanes::AllCores, own + of_base + cutting, pieces);
        let reading = self.queue_read(node, bytes as f64 * kept + base_bytes as f64);
        self.on(node, delay.max(reading), move |world| {
            world.finish(node, key, |world| world.run_stage_task(node, key.job, &plan, task));
        });
    }

    fn run_stage_task(
        &mut self,
        node: usize,
        job: JobId,
        plan: &JobPlan,
        task: StageTask,
    ) -> TaskResult {
        self.read_attachments(node, job)?;
        self.read_base(node, &task.base)?;
        let (mut read, mut segments) = (RecordTotals::default(), Vec::new());
        let (staged_work, is_reduce) =
            (self.workload.staged, matches!(task.step, StageStep::Reduce(_)));
        if !task.exclusive.0.is_empty() && self.has_edge_cases && self.minor_fault(0.05) {
            self.checker.misled_maps.insert(task.output);
        }
        if is_reduce && task.inputs.iter().any(|id| self.checker.misled_maps.contains(id)) {
            self.marks.note("a stage's map was wrongly told that its records were exclusive");
            return Err(Failure::NotExclusive);
        }
        let mut last_read = None;
        for partition in task.partitions(plan) {
            // The pieces of a division are all cut from the segments of one planned partition.
            let source = if is_reduce { partition } else { plan.planned_partition(partition) };
            if last_read.replace(source) != Some(source) {
                let inputs = self.job(node, job).stage_inputs(&task, source)?;
                self.read_segments(node, job, source, &inputs)?;
                read += add_up(&inputs).1;
            }
            self.read_broadcast(node, job, task.broadcast(partition), partition)?;
            let sizes =
                task.inputs.iter().filter_map(|id| self.checker.bytes_in(id, plan, partition));
            let bytes = sizes.map(|it| it.saturating_sub(HEADER_BYTES)).reduce(|a, b| a + b);
            let Some(bytes) = bytes.or(task.base.part.map(|_| 0)) else { continue };
            let keys = keys_of(plan, partition);
            let span = keys.start as f64 / 2f64.powi(32)..keys.end as f64 / 2f64.powi(32);
            let work_and_density = || {
                let work =
                    staged_work.expect("only a job with stages has tasks of its own in them");
                (work, Rows(work.rows).density(&span))
            };
            let (bytes, checksum) = match task.step {
                StageStep::Map(_) => {
                    let (work, density) = work_and_density();
                    let content = self.checker.content(&task.inputs, &keys, task.stage, &task.base);
                    let broadcast =
                        self.checker.broadcast_checksum(task.broadcast(partition), partition);
                    let part = if task.stage + 1 == work.stages {
                        work.last_part * density
                    } else {
                        work.early_part
                            * (1.0 - THINNING * self.checker.exclusive_part(&task, &keys))
                    };
                    let fresh = self.checker.fresh_part(&task);
                    let settled =
                        if task.stage == 0 { 0.0 } else { (1.0 - fresh) * SETTLED_ANSWER_PART };
                    (bytes as f64 * part * (fresh + settled), staged(content, broadcast))
                }
                StageStep::Forward(_) => (
                    bytes as f64,
                    self.checker.content(&task.inputs, &keys, task.stage, &task.base),
                ),
                StageStep::Reduce(_) => {
                    let (work, density) = work_and_density();
                    let rows = work.rows * density * (span.end - span.start);
                    (
                        rows * work.broadcast_bytes_per_row,
                        read.checksum.wrapping_add(rows_of(&task.base)),
                    )
                }
            };
            let totals = RecordTotals { records: 1, checksum };
            segments.push(Segment { partition, bytes: HEADER_BYTES + bytes as u64, totals });
        }
        self.disk_failure(node).map_or(Ok(()), Err)?;
        if self.has_edge_cases && self.minor_fault(0.01) {
            return Err(Failure::Disk("a write failed".into()));
        }
        if task.stage > 0
            && self
                .nodes
                .iter()
                .flat_map(|it| &it.worker)
                .take(10)
                .any(|it| it.state.job(job).is_ok_and(|it| !it.busy_attempts().is_empty()))
        {
            self.marks.note("later stage ran during the maps");
        }
        let is_late = task.stage > 0 || !plan.divisions.is_empty();
        if is_late && self.kills_after_stage_maps > 0 && self.rng.random_bool(0.15) {
            self.kills_after_stage_maps -= 1;
            let (delay, outage) = (self.between(0, 1000), self.between(50, 8000));
            self.on(node, delay, move |world| match world.rng.random() {
                true => world.restart(node, outage),
                // It comes back with all that it held.
                false => world.nodes[node].cut_until = world.now + SESSION_TIMEOUT + outage / 4,
            });
        }
        if task.digest == StageTask::PREVIEW_DIGEST {
            self.marks.note("a broadcast was previewed");
        }
        if let StageStep::Forward(wave) = task.step
            && plan.is_staged()
        {
            self.note_change_of_plan(node, job, &task, wave);
        }
        let output = task.done(read, segments.clone());
        self.checker.stage_outputs.insert(output.id, output.clone());
        Ok(Product::Staged(output, segments))
    }

    /// Notes how far the sources of a task that forwards them had come through the stages.
    fn note_change_of_plan(&mut self, node: usize, job: JobId, task: &StageTask, wave: Wave) {
        let maps = self.job(node, job).stage_outputs().filter(|it| it.step == StageStep::Map(wave));
        match maps.map(|it| it.stage).max() {
            None => self.marks.note("a wave went direct before its first stage"),
            Some(stage) if stage == task.stage => {
                self.marks.note("a wave went direct after its last stage had begun")
            }
            Some(_) => {}
        }
    }

    pub(crate) fn read_broadcast(
        &mut self,
        node: usize,
        job: JobId,
        id: Option<MapOutputId>,
        partition: Partition,
    ) -> Result<(), Failure> {
        let Some(id) = id else { return Ok(()) };
        let segment = self.job(node, job).segment((id, partition))?;
        self.read_segments(node, job, partition, &[(id, segment)])
    }
}
