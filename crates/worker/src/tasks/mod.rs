//! The worker's half of each task. It finds what the task reads, has an executor run the job's code
//! on that, and keeps the result. It may take as long as it needs.

mod cohort;
pub(crate) mod pieces;
mod reuse;
mod strips;

use crate::disk::context::JobContext;
use crate::disk::kept::Trailer;
use crate::disk::remote_ranges::FileContent;
use crate::disk::{RunFiles, RunRecords};
use crate::executor::{BaseFile, Call, Executor, InputFile, PartPaths, Services};
use crate::input::{Input, open_job};
use crate::lock;
use crate::pool::TaskThread;
use crate::state::{Flush, MappedRun, MergeInputs, OpenJob, PremergedRun, Product, Work};
use crate::tasks::pieces::divide;
use crate::worker::Worker;
use serde::de::DeserializeOwned;
use sluice_mapreduce::kept::ReusedRun;
use sluice_mapreduce::{
    DetachedRun, Extent, FlushInput, MapResult, Result, Run, StageInput, catching_panics,
};
use sluice_protocol::*;
use sluice_store::{Draft, Store};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

/// A pre-merged run is made only if the disk has room for this many of its size, so that it never
/// takes room that the job needs.
const PREMERGE_ROOM_FACTOR: u64 = 64;
/// A partition is sampled from about so much of its segments.
const SAMPLED_BYTES: u64 = 16 << 20;

/// A map of a copy that was touched fails only after this pause. The leader would order it again and
/// again until the copy's hash is committed.
const TOUCHED_PAUSE: Duration = Duration::from_millis(200);

/// Runs a task. A panic fails only that task. A part is not durable until its draft is committed.
pub fn run(
    worker: &Arc<Worker>,
    job: JobId,
    work: Work<Store>,
    thread: &mut TaskThread,
) -> Result<(Product<Store>, Option<Draft>)> {
    with_runner(worker, job, thread, |runner| {
        let product = match work {
            Work::Map(task) => runner.map(&task),
            Work::Check(files) => runner.check(&files),
            Work::Sample(partition) => runner.sample_partition(partition),
            Work::Offer(files) => Ok(Product::Found(runner.offer(&files))),
            Work::Flush(flush) => runner.flush(flush),
            Work::Stage(task) => runner.stage(task),
            Work::Premerge { partition, map_outputs } => runner.premerge(partition, map_outputs),
            Work::Reduce(task) => {
                return runner.reduce(task).map(|(part, draft)| (Product::Part(part), Some(draft)));
            }
        };
        if let Err(Failure::LostSegment(_)) = product {
            runner.drop_damaged_runs();
        }
        Ok((product?, None))
    })
}

fn with_runner<T>(
    worker: &Arc<Worker>,
    job: JobId,
    thread: &mut TaskThread,
    work: impl FnOnce(&mut Runner) -> Result<T>,
) -> Result<T> {
    catching_panics(|| work(&mut Runner { worker, job, context: worker.context(job)?, thread }))
}

/// What every task needs.
struct Runner<'a> {
    worker: &'a Arc<Worker>,
    job: JobId,
    context: Arc<JobContext>,
    thread: &'a mut TaskThread,
}

impl Runner<'_> {
    fn check(&mut self, files: &[InputCheck]) -> Result<Product<Store>> {
        let mut failures = Vec::new();
        for &InputCheck { file, ref name, file_bytes, content, ref source, .. } in files {
            self.executor()?;
            let checked =
                Input::open(self.worker, self.job, source, file_bytes).and_then(|input| {
                    // A key may be good for looking at an object, and not for reading it.
                    if matches!(source, Source::Plain(it, _) | Source::Adopted(it, _) if sluice_storage::is_s3(&it.path)) {
                        input.read_at(file_bytes.saturating_sub(1), &mut [0], None)?;
                    }
                    self.read::<()>((file, content), name, &input, Call::Check)
                });
            failures.extend(checked.err().map(|failure| (file, failure)));
        }
        Ok(Product::Checked(failures))
    }

    fn map(&mut self, task: &MapTask) -> Result<Product<Store>> {
        self.worker.store.check_room(0)?;
        // The job's code is opened only once, so timing that would make the worker look slow.
        self.executor()?;
        let (began, paused_before) = (Instant::now(), self.thread.paused_for());
        let MapTask {
            attempt, ref split, ref name, file_bytes, ref source, content, first, ..
        } = *task;
        let first = first.or(task.likely_first);
        let input =
            Input::open(self.worker, self.job, source, file_bytes).inspect_err(|failure| {
                if let Failure::Touched(_) = failure {
                    std::thread::sleep(TOUCHED_PAUSE);
                }
            })?;
        input.expect(&split.range);
        // This is asked before the reading, since a write during it must show too.
        let shows_changes = input.would_show_changes();
        let can_keep = !split.range.is_empty()
            && shows_changes
            && self.worker.update(|state| state.keeps_runs());
        let keep = task.keep.filter(|_| can_keep);
        // Opening may have hashed all of the file, which says nothing of how fast the worker maps.
        let began = if let Source::Plain(_, Some(_)) = source { Instant::now() } else { began };
        let call =
            |file| Call::Map { file, range: split.range.clone(), first, keep: keep.is_some() };
        let (result, reading, contents): (_, Duration, Option<_>) =
            self.read((split.file, content), name, &input, call).map_err(|it| task.excuse(it))?;
        if let Source::Unproved(listed) = source
            && let Some((hash, inspection)) =
                input.finish_hashing(|file| self.worker.registry.inspect(name, file, file_bytes))
        {
            let copy = HashedCopy {
                listed: listed.clone(),
                found: listed.clone(),
                bytes: file_bytes,
                hash,
                id: None,
                inspection,
            };
            self.worker.report(ToLeader::HashedCopy(copy));
        } else if let Source::Unproved(listed) = source {
            // The mapper may have skipped some of its split.
            let copy = CopyToHash { listed: listed.clone(), name: name.clone() };
            crate::input::range_hashing::add(self.worker, vec![(copy, split.range.clone())]);
        }
        let MapResult { run, boundaries, mut accumulators, sample, skew_sample, watermark, note } =
            result;
        accumulators.premises.extend(premise_of(task, &input, shows_changes));
        let (run, elapsed) = (self.keep(run)?, began.elapsed());
        let took = elapsed.saturating_sub(self.thread.paused_for().saturating_sub(paused_before));
        let mapped = Mapped {
            trial: task.wants_trial.then(|| self.trial(&run, &accumulators)).flatten(),
            attempt,
            split: split.clone(),
            content,
            boundaries,
            run_bytes: run.bytes(),
            took,
            // A pause may fall in a read or not, and the executor cannot tell.
            reading: took.mul_f64(reading.div_duration_f64(elapsed).min(1.0)),
            watermark,
            sample,
            skew_sample,
            ..Mapped::default()
        };
        let kept = keep.zip(contents).and_then(|(keep, (key, contents))| {
            let trailer =
                Trailer::new(contents, &mapped, &accumulators, input.stamp(), input.chunks_read());
            self.keep_for_later(keep, key, split, &run, &trailer)
        });
        Ok(Product::Run(Box::new(MappedRun {
            mapped,
            run: RunFiles {
                records: RunRecords::Mapped(vec![run]),
                file_name: name.clone(),
                notes: [note].into(),
            },
            accumulators,
            kept: Vec::from_iter(kept),
            is_reused: false,
        })))
    }

    /// Tries the job's stages on a run. If they fail, the planner does without them.
    fn trial(&mut self, run: &Run, accumulators: &Accumulators) -> Option<Box<Trial>> {
        let call =
            Call::Trial { run: run.extents().collect(), labels: accumulators.labels.clone() };
        let tried = self.call(call, Services::default());
        tried.inspect_err(|failure| tracing::warn!(%failure, "a trial failed")).ok()?
    }

    /// Makes a call that reads an input file.
    fn read<T: DeserializeOwned>(
        &mut self,
        file: FileContent,
        name: &str,
        input: &Input,
        call: impl FnOnce(InputFile) -> Call,
    ) -> Result<T> {
        let (context, bytes) = (self.context.clone(), input.bytes());
        let read = |offset, buffer: &mut [u8]| {
            input.read_at(offset, buffer, Some((&context.remote_ranges, file)))
        };
        let copy = (file, input.stamp().map(|file| file.stamp));
        let identity = Some(short_hash(format!("{copy:?}").as_bytes()));
        let (stamp, shortcut) = (
            input.seen().and_then(|file| file.stamp.inode().zip(file.stamp.changed_ns())),
            input.shortcut(),
        );
        let call = call(InputFile { name: name.into(), bytes, identity, stamp, shortcut });
        self.thread.will_read(input.blobs());
        let services = Services { read: Some(&read), ..Services::default() };
        let result = input.read_with(&context.held_chunks, || self.call(call, services));
        // This failure comes first, because a file that is being rewritten also looks damaged.
        input.check_unchanged().and(result)
    }

    fn flush(&mut self, flush: Flush<Store>) -> Result<Product<Store>> {
        let plan = self.plan()?;
        if plan.keeps_files_apart {
            return self.flush_by_file(flush, &plan.bounds);
        }
        let (output, files) = flush.into_parts();
        let (mut mapped, mut reused) = (Vec::new(), Vec::new());
        for file in files {
            match file.records {
                RunRecords::Mapped(runs) => mapped.extend(runs),
                RunRecords::Reused(runs) => reused.extend(runs),
            }
        }
        // A stage's map merges its input anyway, and so can read kept runs as they are.
        let fits = |it: &mut ReusedRun| plan.is_staged() && it.run.is_partitioned_by(&plan.bounds);
        let mut unmerged = Vec::from_iter(reused.extract_if(.., fits).map(|it| it.run));
        let rewritten = self.rewrite(output.id, &reused)?;
        if plan.is_staged() { &mut unmerged } else { &mut mapped }.extend(rewritten);

        let mut runs = self.partitioned(mapped, &plan.bounds)?;
        if runs.len() > 1 {
            let pieces =
                divide(FlushInput::of(&runs), FlushInput::bytes, self.worker.budget.threads);
            runs = self
                .share(pieces.into_iter().map(Call::MergePartitions), |it, call| it.write(call))?;
        }
        runs.extend(unmerged);
        Ok(Product::MapOutput(MapOutput { segments: segments_of(&runs), ..output }, runs))
    }

    /// The same records, in runs that have these bounds.
    fn partitioned(&mut self, runs: Vec<Run>, bounds: &PartitionBounds) -> Result<Vec<Run>> {
        let (mut runs, others): (Vec<_>, Vec<_>) =
            runs.into_iter().partition(|run| run.is_partitioned_by(bounds));
        if !others.is_empty() {
            let groups = divide(others, Run::bytes, self.worker.budget.threads);
            let extents = groups.iter().map(|runs| runs.iter().flat_map(Run::extents).collect());
            runs.extend(
                self.share(extents.map(Call::Repartition), |runner, call| runner.write(call))?,
            );
        }
        Ok(runs)
    }

    fn reduce(&mut self, task: ReduceTask) -> Result<(Part, Draft)> {
        let ReduceTask {
            partition,
            map_outputs,
            labels,
            broadcast,
            is_direct,
            base,
            cohort,
            blob,
            expected,
            digest,
            may_compress,
        } = task;
        let inputs =
            self.worker.with_job(self.job, |job| job.merge_inputs(&map_outputs, partition))??;
        let segments = inputs.segments.iter().map(|(id, it)| (*id, it.into())).collect();
        let input = self.input(partition, segments, broadcast)?;
        let (is_staged, store) = (self.plan()?.is_staged() && !is_direct, &self.worker.store);
        let draft = Draft::create(store, blob)?;
        let compressed = may_compress.then(|| self.context.compressed_part(blob)).transpose()?;
        let part = PartPaths { blob, draft: draft.path().into(), compressed };
        let reduced = match cohort {
            Some(task) => self.reduce_range(*task, input, part),
            None => self.strips(&input, &base).and_then(|strips| match strips {
                Some(strips) => self.part_of_strips(strips, is_staged, &labels, part),
                None => {
                    let call = |base| Call::Reduce { is_staged, input, labels, base, part };
                    self.call_with_base(base, Some(store), call)
                }
            }),
        };
        let mut part: Part =
            reduced.inspect_err(|failure| self.forget_damaged(&inputs, partition, failure))?;
        if expected.is_some_and(|expected| expected != part.hash) {
            return Err(Failure::Retryable(format!("part {partition} came out otherwise here")));
        }
        part.totals += inputs.correction;
        Ok((Part { partition, blob, digest, ..part }, draft))
    }

    /// Makes a call that may read a part of the job's base.
    fn call_with_base<T: DeserializeOwned>(
        &mut self,
        BaseInput { settled, part }: BaseInput,
        store: Option<&Store>,
        call: impl FnOnce(BaseFile) -> Call,
    ) -> Result<T> {
        let call = |file| call(BaseFile { settled, part: part.map(|_| file) });
        self.call_with_blobs(part.as_slice(), store, call)
    }

    /// Makes a call that reads some of this worker's blobs as one file.
    fn call_with_blobs<T: DeserializeOwned>(
        &mut self,
        blobs: &[BasePart],
        store: Option<&Store>,
        call: impl FnOnce(InputFile) -> Call,
    ) -> Result<T> {
        let (source, bytes) = BasePart::concatenate(blobs);
        let input = Input::open(self.worker, self.job, &source, bytes)?;
        let read = |offset, buffer: &mut [u8]| input.read_at(offset, buffer, None);
        let (name, shortcut) = (String::new(), input.shortcut());
        let call = call(InputFile { name, bytes, identity: None, stamp: None, shortcut });
        self.thread.will_read(input.blobs());
        self.call(call, Services { store, read: Some(&read), ..Services::default() })
    }

    /// Forgets a received segment that a reduce found damaged, so that no later inventory lists it.
    fn forget_damaged(&self, inputs: &MergeInputs<Store>, partition: Partition, failure: &Failure) {
        if let Failure::LostSegment(lost) = failure
            && let Some((_, copy)) = inputs.segments.iter().find(|(id, _)| id == lost)
        {
            self.worker.update(|state| state.segment_damaged(self.job, (*lost, partition), copy));
        }
    }

    fn sample_partition(&mut self, partition: Partition) -> Result<Product<Store>> {
        let planned = self.plan()?.planned_partition(partition);
        let own = self.worker.with_job(self.job, |job| job.own_segments(planned))?;
        let step = own.iter().map(|(_, it)| it.bytes).sum::<u64>() / SAMPLED_BYTES + 1;
        let some = own.iter().step_by(step as usize).map(|(id, it)| (*id, it.into()));
        let call = Call::SamplePartition(self.input(partition, some.collect(), None)?);
        let (bytes, sample, skew_sample): (u64, _, _) = self.call(call, Services::default())?;
        let bytes = bytes.saturating_mul(step);
        Ok(Product::Sampled(PartitionSample { partition, bytes, sample, skew_sample }))
    }

    fn stage(&mut self, task: StageTask) -> Result<Product<Store>> {
        self.worker.store.check_room(0)?;
        let plan = self.plan()?;
        let division = match task.step {
            StageStep::Map(wave) | StageStep::Forward(wave) => plan.division_of(wave),
            StageStep::Reduce(_) => None,
        };
        let (runs, read) = match division {
            Some(division) => self.map_pieces(&task, &plan, division)?,
            None => {
                let input = |it| self.input(it, self.segments(&task, it)?, task.broadcast(it));
                let inputs = task.partitions(&plan).map(input).collect::<Result<_>>()?;
                self.run_step(&task, inputs)?
            }
        };
        Ok(Product::Staged(task.done(read, segments_of(&runs)), runs))
    }

    /// Cuts a divided partition's records into its pieces, and runs a stage's map on those.
    fn map_pieces(
        &mut self,
        task: &StageTask,
        plan: &JobPlan,
        Division { partition, cuts }: &Division,
    ) -> Result<(Vec<Run>, RecordTotals)> {
        let segments = self.segments(task, plan.planned_partition(*partition))?;
        let (whole, pieces) = (self.input(*partition, segments, None)?, task.partitions(plan));
        let call = Call::Divide { whole, cuts: cuts.clone(), first_piece: pieces.start };
        let (divided, read) = self.merge(call)?;
        if let StageStep::Forward(_) = task.step {
            return Ok((vec![divided], read));
        }
        let input = |piece| {
            let segment = divided.extent(piece).map(|extent| (task.output, extent));
            self.input(piece, Vec::from_iter(segment), task.broadcast(piece))
        };
        let inputs = pieces.map(input).collect::<Result<_>>()?;
        let (runs, read_again) = self.run_step(task, inputs)?;
        if read_again != divided.segments().iter().map(|segment| segment.totals).sum() {
            return Err(Failure::Disk("a partition's pieces did not read back as written".into()));
        }
        Ok((runs, read))
    }

    /// Returns what a stage's step makes of its inputs, and the totals of their records.
    fn run_step(
        &mut self,
        task: &StageTask,
        mut inputs: Vec<StageInput>,
    ) -> Result<(Vec<Run>, RecordTotals)> {
        let (stage, threads, settled) =
            (task.stage, self.worker.budget.threads, &task.base.settled);
        let in_pieces = |mut inputs: Vec<StageInput>| {
            inputs.retain(|input| !input.segments.is_empty());
            divide(inputs, StageInput::bytes, threads).into_iter()
        };
        let results = match task.step {
            StageStep::Map(_) => {
                let call = |inputs| Call::StageMap {
                    stage,
                    inputs,
                    settled: settled.clone(),
                    exclusive: task.exclusive.clone(),
                };
                self.share(in_pieces(inputs).map(call), |it, call| it.merge(call))?
            }
            StageStep::Forward(_) => {
                self.share(in_pieces(inputs).map(Call::StageForward), |it, call| it.merge(call))?
            }
            StageStep::Reduce(_) if let Some(strips) = self.strips(&inputs[0], &task.base)? => {
                vec![self.broadcast_of_strips(stage, strips)?]
            }
            StageStep::Reduce(_) => {
                let call = |base| Call::StageReduce { stage, input: inputs.remove(0), base };
                let (run, read) = self.call_with_base(task.base.clone(), None, call)?;
                vec![(self.keep(run)?, read)]
            }
        };
        let (mut runs, mut all_read) = (Vec::new(), RecordTotals::default());
        for (run, read) in results {
            runs.push(run);
            all_read += read;
        }
        Ok((runs, all_read))
    }

    /// Makes some calls, on this thread and on others. Returns their results in order.
    fn share<T: Send + 'static>(
        &mut self,
        calls: impl IntoIterator<Item = Call>,
        make: fn(&mut Runner, Call) -> Result<T>,
    ) -> Result<Vec<T>> {
        let calls = Vec::from_iter(calls);
        let (count, (sender, results)) = (calls.len(), mpsc::channel());
        let calls = Arc::new(Mutex::new(calls.into_iter().enumerate()));
        let (worker, job) = (self.worker.clone(), self.job);
        let make_next = move |thread: &mut TaskThread| {
            let Some((index, call)) = lock(&calls).next() else { return };
            let result = with_runner(&worker, job, thread, |runner| make(runner, call));
            if let Err(failure) = &result {
                let skip = |(index, _)| _ = sender.send((index, Err(failure.clone())));
                lock(&calls).by_ref().for_each(skip);
            }
            _ = sender.send((index, result));
        };
        self.thread.ask_for_help((1..count).map(|_| make_next.clone()));
        (0..count).for_each(|_| make_next(self.thread));
        // Even after a failure this waits for every helper, since none could be stopped later.
        BTreeMap::from_iter(results.iter().take(count)).into_values().collect()
    }

    /// Where the segments lie that a stage's task reads for a partition.
    fn segments(&self, task: &StageTask, of: Partition) -> Result<Vec<(MapOutputId, Extent)>> {
        let found = self.worker.with_job(self.job, |job| job.stage_inputs(task, of))??;
        Ok(found.iter().map(|(id, segment)| (*id, segment.into())).collect())
    }

    /// A partition's segments, together with its keys and its segment of a broadcast.
    fn input(
        &self,
        partition: Partition,
        segments: Vec<(MapOutputId, Extent)>,
        broadcast: Option<MapOutputId>,
    ) -> Result<StageInput> {
        let find = |id| {
            let segment = self.worker.with_job(self.job, |job| job.segment((id, partition)))??;
            Ok((id, Extent::from(&segment)))
        };
        let (keys, broadcast) = (self.plan()?.keys_of(partition), broadcast.map(find).transpose()?);
        Ok(StageInput { partition, keys, segments, broadcast })
    }

    fn premerge(
        &mut self,
        partition: Partition,
        map_outputs: Vec<MapOutputId>,
    ) -> Result<Product<Store>> {
        if self.worker.with_job(self.job, OpenJob::has_begun_reducing)? {
            return Err(Failure::Retryable("it is too late to merge ahead".into()));
        }
        if self.plan()?.keeps_files_apart {
            return Err(Failure::Retryable("the records of two files cannot be combined".into()));
        }
        let locate = |job: &OpenJob<Store>| {
            let each = |id: &MapOutputId| Ok((*id, Extent::from(&job.segment((*id, partition))?)));
            map_outputs.iter().map(each).collect::<Result<Vec<_>>>()
        };
        let segments = self.worker.with_job(self.job, locate)??;
        let bytes: u64 = segments.iter().map(|(_, segment)| segment.bytes).sum();
        if self.worker.store.free_bytes() <= PREMERGE_ROOM_FACTOR * bytes {
            return Err(Failure::Retryable("there is too little room to merge ahead".into()));
        }
        let (file, read) = self.merge(Call::MergeAhead(segments))?;
        let mut written = RecordTotals::default();
        file.segments().iter().for_each(|segment| written += segment.totals);
        let file = vec![file];
        Ok(Product::Premerged(PremergedRun { partition, map_outputs, file, read, written }))
    }

    /// Makes a call that returns a run.
    fn write(&mut self, call: Call) -> Result<Run> {
        self.call(call, Services::default()).and_then(|run| self.keep(run))
    }

    /// Makes a call that returns a run and the totals of what it read.
    fn merge(&mut self, call: Call) -> Result<(Run, RecordTotals)> {
        let (run, read) = self.call(call, Services::default())?;
        Ok((self.keep(run)?, read))
    }

    /// This thread's executor, with the job's code open in it.
    fn executor(&mut self) -> Result<&mut Executor> {
        open_job(self.worker, &self.context, || self.thread.executor())
    }

    fn call<T: DeserializeOwned>(&mut self, call: Call, services: Services<'_>) -> Result<T> {
        let bounds = self.worker.with_job(self.job, |job| job.bounds().cloned())?;
        let memory = Some(self.worker.memory_of(&self.context.user) as _);
        let context = self.context.clone();
        let (worker, job) = (self.worker, self.job);
        let warn = |warning| worker.report(ToLeader::Warning(job, warning));
        let services = Services { memory, warn: Some(&warn), ..services };
        self.executor()?.call(&context, bounds, call, services)
    }

    /// Moves a run out of the executor's folder, so that it outlasts the executor.
    fn keep(&self, run: DetachedRun) -> Result<Run> {
        let folder = self.context.folder_beside(run.path())?;
        run.attach_in(&folder)
    }

    fn plan(&self) -> Result<Arc<JobPlan>> {
        self.worker.with_job(self.job, |job| job.plan().cloned())?.ok_or_else(|| {
            Failure::Retryable(format!("a task of job {} came before its plan", self.job))
        })
    }
}

/// Stands for the copy that was really read, unless a hash vouches for what was read. A later
/// job that reads any other then takes nothing of the file from this one's output.
fn premise_of(task: &MapTask, input: &Input, shows_changes: bool) -> Option<u64> {
    if !shows_changes {
        return Some(rand::random());
    } else if task.is_unchecked {
        return Some(sluice_protocol::Labelling::premise_of_sent_copy(rand::random()));
    }
    let stamp = input.stamp()?.stamp;
    let (_, changed) = stamp.numbers();
    match &task.source {
        // These reads give the copy its hash.
        Source::Unproved(_) => None,
        _ => {
            Some(short_hash(format!("{} {changed}", stamp.inode().unwrap_or(0)).as_bytes()) as u64)
        }
    }
}

/// What the runs have for each partition between them.
fn segments_of(runs: &[Run]) -> Vec<Segment> {
    let mut segments = Vec::from_iter(runs.iter().flat_map(Run::segments).copied());
    segments.sort_by_key(|segment| segment.partition);
    segments.dedup_by(|more, sum| {
        let is_same = more.partition == sum.partition;
        if is_same {
            sum.bytes += more.bytes;
            sum.totals += more.totals;
        }
        is_same
    });
    segments
}
