//! The worker's bookkeeping, as a state machine with no I/O, clock or threads.
//!
//! The leader's orders and the results of tasks go in, and [`Effect`]s come out: start this task,
//! stop that one, drop these files, send this report. A *driver* carries the effects out, in order,
//! after each call. There are two drivers. The real worker runs tasks in processes, and the simulator
//! runs them on numbers in virtual time. The state only holds handles to what lies on disk, and
//! each driver chooses their types through [`Disk`].
//!
//! Every task that the leader orders ends in exactly one of three ways:
//!
//! - It is reported, as done or as failed.
//! - It ends while there is no session, and the next inventory shows what came of it.
//! - It is stopped by a later order. Whatever it made is dropped, and it is never heard of again.
//!
//! To add a kind of task, give it a variant of [`Work`], and an arm in [`WorkerState::obey`] that
//! calls `start`. Stopping, repeated orders, reports and the inventory depend only on the task's
//! [`TaskId`] and its [`Product`], so they need nothing more. Each driver then runs the new
//! variant.

mod job;
mod kept;
mod lost;
mod outbox;
mod running;
mod sampled_reads;
mod segments;
mod slices;
mod task;
#[cfg(test)]
mod tests;

pub use job::OpenJob;
pub use kept::FoundRuns;
pub use lost::Held;
pub use outbox::Outbox;
pub use segments::{MergeInputs, PremergedRun, SegmentId};
pub use sluice_protocol::{Audience, KeptRun, short_hash};
pub use task::{Flush, MappedRun, Product, Task, TaskKey, Work};

use job::RunningTask;
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// The most that an inventory says about jobs. The leader reads it in one step, and answers nobody
/// meanwhile.
const MAX_HOLDINGS_BYTES: u64 = 48 << 20;

/// A driver's handles to what lies on its disk. No method here may wait for that disk.
pub trait Disk {
    /// What the driver keeps for an open job, such as its program and its folder.
    type Context;
    /// The sorted output of one map attempt.
    type Run;
    /// Files of segments. Unless only stage maps read them, a partition has one at most.
    type Output;
    /// Where one segment lies.
    type Segment: Clone + PartialEq;

    /// The context for a job that is being opened. A job may be opened again while its old context
    /// is still being dropped.
    fn new_context(&self, job: JobId, program: Arc<Program>) -> Self::Context;

    /// The segment that `output` has for a partition, if it has one.
    fn segment(output: &Self::Output, partition: Partition) -> Option<Self::Segment>;

    /// The same for the input of a stage's map, which may have several.
    fn segments(output: &Self::Output, partition: Partition) -> Vec<Self::Segment> {
        Vec::from_iter(Self::segment(output, partition))
    }

    /// One handle for the runs of two neighbouring splits or slices. Both were kept, or neither.
    fn join(first: Self::Run, next: Self::Run) -> Self::Run;

    /// The synced blobs, in ascending order.
    fn blobs(&self) -> Vec<BlobId>;

    /// Whether [`Disk::blobs`] would list this one.
    fn has_blob(&self, blob: BlobId) -> bool;
}

/// What the driver has to do.
#[allow(clippy::large_enum_variant, reason = "the driver takes each at once")]
pub enum Effect<D: Disk> {
    /// Run a task, and pass its result to [`WorkerState::finish`].
    Start(Task<D>),
    /// Nobody wants this task's result any more. If it makes one even so, pass that on as usual.
    Stop(TaskKey),
    /// Drop these handles, which may take time, since it deletes their files.
    Drop(Garbage<D>),
    /// Delete these blobs for good, unless they have another owner or other hashes.
    DeleteBlobs(Option<OwnerId>, Vec<(BlobId, Option<ContentHash>)>),
    /// Move these blobs to the trash.
    TrashBlobs(Vec<BlobId>),
    /// Delete these kept runs.
    DeleteKept(Vec<KeptRun>),
    /// Send this in the current session.
    Report(ToLeader),
}

/// Files that are no longer needed.
pub enum Garbage<D: Disk> {
    /// All that was held for a job.
    Job(Box<OpenJob<D>>),
    /// Runs that will not be flushed.
    Runs(Vec<MappedRun<D>>),
    /// A file of segments.
    Output(D::Output),
}

/// The leader sent a plan that differs from the one that the job's runs were made with. The
/// job has been closed. The driver must end the session, so that the next inventory tells the
/// leader.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the plan of job {0} has changed")]
pub struct PlanChanged(JobId);

/// All that a worker holds for jobs or is making. It outlives a session, but not the process.
pub struct WorkerState<D: Disk> {
    jobs: BTreeMap<JobId, OpenJob<D>>,
    kept: kept::KeptRuns,
    outbox: Outbox,
    effects: VecDeque<Effect<D>>,
    /// The blobs that the inventory has left out while tasks were computing copies of them. They may have been sent
    /// here as well, and then they stay if those tasks fail.
    unlisted: BTreeSet<BlobId>,
    /// How many inventories have been taken, which identifies the session.
    session: u64,
    /// The last number that was given to a task.
    serial: u64,
}

impl<D: Disk> Default for WorkerState<D> {
    fn default() -> Self {
        WorkerState {
            jobs: BTreeMap::new(),
            kept: Default::default(),
            outbox: Outbox::default(),
            effects: VecDeque::new(),
            unlisted: BTreeSet::new(),
            session: 0,
            serial: 0,
        }
    }
}

impl<D: Disk> WorkerState<D> {
    /// The next thing for the driver to do.
    pub fn next_effect(&mut self) -> Option<Effect<D>> {
        self.effects.pop_front()
    }

    /// The open jobs, in ascending order.
    pub fn jobs(&self) -> impl Iterator<Item = (JobId, &OpenJob<D>)> {
        self.jobs.iter().map(|(id, job)| (*id, job))
    }

    /// An open job, or the failure of whatever needed it.
    pub fn job(&self, id: JobId) -> Result<&OpenJob<D>, Failure> {
        self.jobs.get(&id).ok_or_else(|| not_open(id))
    }

    /// Begins a session: lists what the worker holds, and leaves the rest of the inventory to the
    /// driver. What happens from now on is reported once the session is
    /// [accepted](WorkerState::session_accepted).
    pub fn take_inventory(&mut self, disk: &D) -> Inventory {
        self.session += 1;
        self.withdraw_offers();
        self.close_largest_jobs();
        self.outbox.hold();
        // The leader would take a part that is stored but not yet reported for garbage.
        let mut blobs = disk.blobs();
        self.unlisted.clear();
        for (key, blob) in self.jobs.values().flat_map(OpenJob::unfinished_blobs) {
            if let Ok(index) = blobs.binary_search(&blob) {
                blobs.remove(index);
                self.unlisted.extend(key.makes_copy.then_some(blob));
            }
        }
        let jobs = self.jobs().map(|(id, job)| job.describe(id, &blobs)).collect();
        let (kept, lately_kept) = (self.kept.files(), self.lately_kept());
        Inventory { blobs, jobs, kept, lately_kept, ..Inventory::default() }
    }

    /// Closes jobs, the largest first, until the rest are quick to describe. The leader then has that
    /// work done again, as after a restart.
    fn close_largest_jobs(&mut self) {
        let size = |(id, job): (JobId, &OpenJob<D>)| (job.described_bytes(), id);
        let mut sizes = Vec::from_iter(self.jobs().map(size));
        sizes.sort_unstable();
        let mut total = 0;
        for (bytes, job) in sizes {
            total += bytes;
            if total > MAX_HOLDINGS_BYTES {
                self.close(job);
            }
        }
    }

    /// The leader has accepted the inventory.
    pub fn session_accepted(&mut self) {
        self.effects.extend(self.outbox.open().into_iter().map(Effect::Report));
    }

    /// The session has ended, or could not be opened. Tasks carry on.
    pub fn session_ended(&mut self) {
        self.outbox.close();
    }

    /// Sends a report in its turn, holds it for the coming session, or drops it if there is none.
    pub fn report(&mut self, report: ToLeader) {
        self.effects.extend(self.outbox.send(report).map(Effect::Report));
    }

    /// Takes an order about jobs, tasks or blobs. Other messages are the driver's, and are ignored.
    pub fn obey(&mut self, order: FromLeader, disk: &D) -> Result<(), PlanChanged> {
        match order {
            FromLeader::Open(job, program) => self.open(job, program, disk),
            FromLeader::Plan(job, plan) => return self.set_plan(job, plan),
            FromLeader::RunStage(job, task) => self.start(job, Work::Stage(task)),
            FromLeader::Check(job, files) => self.start(job, Work::Check(files)),
            FromLeader::Sample(job, partition) => self.start(job, Work::Sample(partition)),
            FromLeader::Map(job, task) => self.start_map(job, task),
            FromLeader::Abandon(job, attempt) => self.abandon(job, attempt),
            FromLeader::AbandonAll(all) => {
                all.into_iter().for_each(|(job, it)| self.abandon(job, it))
            }
            FromLeader::Flush(job, id, attempts) => self.flush(job, id, &attempts),
            FromLeader::TellReads(job, outputs) => self.tell_reads(job, outputs),
            FromLeader::Reduce(job, task) => self.reduce(job, task, disk),
            FromLeader::FindKept(job, queries) => self.find_kept(job, queries),
            FromLeader::Reuse(job, splits) => self.reuse(job, splits),
            FromLeader::DropKept(files, user) => self.drop_kept_files(&files, user.as_deref()),
            FromLeader::Close(job) => self.close(job),
            FromLeader::Delete(owner, blobs) => {
                self.give_up(blobs.iter().map(|(blob, _)| *blob).collect());
                self.effects.push_back(Effect::DeleteBlobs(owner, blobs));
            }
            FromLeader::Trash(blobs) => {
                self.give_up(blobs.iter().copied().collect());
                self.effects.push_back(Effect::TrashBlobs(blobs));
            }
            FromLeader::AskAbout(blob) if disk.has_blob(blob) => {
                self.report(ToLeader::FoundBlob(blob))
            }
            _ => {}
        }
        self.tell_unlisted(disk);
        Ok(())
    }

    /// Reports the unlisted blobs that no task will. Otherwise not even an erasure would find them.
    fn tell_unlisted(&mut self, disk: &D) {
        let is_being_made =
            |blob: BlobId| self.jobs.values().any(|job| job.running.has(TaskId::Reduce(blob)));
        for blob in Vec::from_iter(self.unlisted.extract_if(.., |blob| !is_being_made(*blob))) {
            if disk.has_blob(blob) {
                self.report(ToLeader::Kept(blob));
            }
        }
    }

    /// Records a task's result and reports it, in one step, so that no inventory can come between.
    pub fn finish(&mut self, key: TaskKey, result: Result<Product<D>, Failure>) {
        let Some(job) = self.jobs.get_mut(&key.job) else { return self.discard(key, result) };
        let Some(task) = job.running.remove(&key) else { return self.discard(key, result) };
        let whole = match task.slice {
            Some(slice) => self.finish_slice(key.job, slice, result),
            None => Some(result),
        };
        let (Some(result), Some(job)) = (whole, self.jobs.get_mut(&key.job)) else { return };
        match result {
            Ok(Product::Found(found)) => self.offer(key.job, found),
            Ok(product) => {
                if let Product::Part(part) = &product {
                    self.unlisted.remove(&part.blob);
                }
                let kept = if let Product::Run(run) = &product { run.kept.clone() } else { vec![] };
                job.keep(key.job, product).into_iter().for_each(|it| self.report(it));
                kept.into_iter().for_each(|run| self.add_kept(run));
            }
            Err(failure) => {
                for id in task.ids_known_to(self.session) {
                    self.report(ToLeader::Failed(key.job, id, failure.clone()));
                }
            }
        }
    }

    /// A whole segment has arrived from another worker. It replaces any earlier copy.
    pub fn segment_received(&mut self, job: JobId, id: SegmentId, segment: D::Segment) {
        let Some(state) = self.jobs.get_mut(&job) else { return };
        // The segments of different stages must not be merged, and have no combiner.
        let is_staged = state.plan().is_some_and(|plan| plan.is_staged());
        if let Some(map_outputs) = state.segments.receive(id, segment).filter(|_| !is_staged) {
            self.start(job, Work::Premerge { partition: id.1, map_outputs });
        }
    }

    /// Forgets a received segment that proved damaged, unless another copy has replaced it.
    pub fn segment_damaged(&mut self, job: JobId, id: SegmentId, damaged: &D::Segment) {
        if let Some(job) = self.jobs.get_mut(&job) {
            job.segments.forget_received(id, damaged);
        }
    }

    /// Forgets a map output that was made here, and drops its file.
    pub fn drop_map_output(&mut self, job: JobId, id: MapOutputId) {
        let file = self.jobs.get_mut(&job).and_then(|job| job.segments.remove_output(id));
        self.effects.extend(file.map(|file| Effect::Drop(Garbage::Output(file))));
    }

    /// Stops a job's tasks, and drops all that is held for it except finished blobs.
    pub fn close(&mut self, job: JobId) {
        let Some(mut job) = self.jobs.remove(&job) else { return };
        job.sliced.values_mut().for_each(|map| self.discard_runs(map.take_runs()));
        self.effects.extend(job.running.keys().copied().map(Effect::Stop));
        self.effects.push_back(Effect::Drop(Garbage::Job(Box::new(job))));
    }

    fn open(&mut self, job: JobId, program: Arc<Program>, disk: &D) {
        let user = Audience::of(&program.user);
        self.jobs.entry(job).or_insert_with(|| OpenJob::new(user, disk.new_context(job, program)));
    }

    fn set_plan(&mut self, id: JobId, plan: Arc<JobPlan>) -> Result<(), PlanChanged> {
        let Some(job) = self.jobs.get_mut(&id) else { return Ok(()) };
        if job.plan.as_ref().is_none_or(|earlier| plan.extends(earlier)) {
            // The pieces of a divided partition need the thread that is still reducing it.
            let is_divided = |partition| plan.is_divided(partition);
            let stopped = job.running.remove_where(|task| task.reduces.is_some_and(is_divided));
            self.effects.extend(stopped.into_iter().map(Effect::Stop));
            job.plan = Some(plan);
            return Ok(());
        }
        self.close(id);
        Err(PlanChanged(id))
    }

    /// Starts a task, unless the same order is being carried out or has been.
    fn start(&mut self, job: JobId, work: Work<D>) {
        let id = work.id();
        let Some(state) = self.jobs.get_mut(&job) else {
            return id.into_iter().for_each(|id| self.refuse(job, id, not_open(job)));
        };
        if !id.is_some_and(|id| state.knows(id)) {
            self.run(job, work, None);
        }
    }

    /// Hands the driver a task of an open job, or one slice of a map.
    fn run(&mut self, job: JobId, work: Work<D>, slice: Option<(AttemptId, usize)>) {
        let state = self.jobs.get_mut(&job).expect("callers have looked it up");
        self.serial += 1;
        let makes_copy = matches!(&work, Work::Reduce(task) if task.expected.is_some());
        let key = TaskKey { job, serial: self.serial, makes_copy };
        let attempts = match slice {
            Some((attempt, _)) => vec![(attempt, state.sliced[&attempt].split().clone())],
            None => work.attempts(),
        };
        let (id, reduces) = (work.id(), work.reduces());
        let task = RunningTask { id, reduces, attempts, slice, ordered_in: self.session };
        state.running.insert(key, task);
        self.effects.push_back(Effect::Start(Task { key, work }));
    }

    fn refuse(&mut self, job: JobId, task: TaskId, failure: Failure) {
        self.report(ToLeader::Failed(job, task, failure));
    }

    /// Stops a map, or drops its run. An attempt that is being flushed carries on, because the
    /// others in its flush still need their report. The leader is free to ignore the map output.
    fn abandon(&mut self, job: JobId, attempt: AttemptId) {
        let Some(job) = self.jobs.get_mut(&job) else { return };
        let stopped = job.running.remove_where(|task| task.id == Some(TaskId::Map(attempt)));
        self.effects.extend(stopped.into_iter().map(Effect::Stop));
        if let Some(mut map) = job.sliced.remove(&attempt) {
            return self.discard_runs(map.take_runs());
        }
        let Some(run) = job.runs.remove(&attempt) else { return };
        // It lost a race or guessed its start wrong, and so the input is mapped elsewhere too.
        self.drop_kept(if run.is_reused { &[] } else { &run.kept });
        self.effects.push_back(Effect::Drop(Garbage::Runs(vec![run])));
    }

    /// A flush uses up the runs that it names, whether or not it succeeds.
    fn flush(&mut self, job: JobId, id: MapOutputId, attempts: &[AttemptId]) {
        let Some(state) = self.jobs.get_mut(&job) else {
            return self.refuse(job, TaskId::Flush(id), not_open(job));
        };
        if state.knows(TaskId::Flush(id)) {
            return;
        }
        let runs: Vec<_> = attempts.iter().filter_map(|it| state.runs.remove(it)).collect();
        if runs.len() == attempts.len() {
            return self.start(job, Work::Flush(Flush { job, id, runs }));
        }
        self.effects.push_back(Effect::Drop(Garbage::Runs(runs)));
        let why = format!("map output {id} names a run that is not on this worker");
        self.refuse(job, TaskId::Flush(id), Failure::Retryable(why));
    }

    /// A blob is made only once, since a job need not be deterministic, and a second result could
    /// differ from a copy of the first.
    fn reduce(&mut self, job: JobId, task: ReduceTask, disk: &D) {
        match self.jobs.get(&job).and_then(|state| state.parts.get(&task.blob)) {
            Some(part) if disk.has_blob(part.blob) => self.report(ToLeader::Reduced(job, *part)),
            _ => self.start(job, Work::Reduce(task)),
        }
    }

    fn tell_reads(&mut self, job: JobId, outputs: Vec<MapOutputId>) {
        for id in outputs {
            let reads = self.jobs.get(&job).map(|state| state.sampled_reads.of(id));
            self.report(ToLeader::Reads(job, id, reads.unwrap_or_default()));
        }
    }

    /// Forgets these parts, and stops any task that is making one of them.
    fn give_up(&mut self, doomed: BTreeSet<BlobId>) {
        self.unlisted.retain(|blob| !doomed.contains(blob));
        for job in self.jobs.values_mut() {
            doomed.iter().for_each(|blob| _ = job.parts.remove(blob));
            let stopped =
                job.running.remove_where(|it| it.blob().is_some_and(|it| doomed.contains(&it)));
            self.effects.extend(stopped.into_iter().map(Effect::Stop));
        }
    }

    /// Gets rid of what a stopped task made.
    fn discard(&mut self, key: TaskKey, result: Result<Product<D>, Failure>) {
        let effect = match result {
            Ok(Product::Checked(_) | Product::Sampled(_)) | Err(_) => return,
            Ok(Product::Run(run)) => return self.discard_runs(vec![*run]),
            Ok(Product::Found(found)) => Effect::Drop(Garbage::Runs(found.runs)),
            Ok(Product::MapOutput(_, file) | Product::Staged(_, file)) => {
                Effect::Drop(Garbage::Output(file))
            }
            Ok(Product::Premerged(run)) => Effect::Drop(Garbage::Output(run.file)),
            // The same blob may have been sent here meanwhile, and the leader may count on that.
            Ok(Product::Part(part)) if key.makes_copy => {
                return self.report(ToLeader::Kept(part.blob));
            }
            Ok(Product::Part(part)) => Effect::DeleteBlobs(None, vec![(part.blob, None)]),
        };
        self.effects.push_back(effect);
    }
}

fn not_open(job: JobId) -> Failure {
    Failure::Retryable(format!("job {job} is not open on this worker"))
}
