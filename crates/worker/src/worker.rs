//! The real driver of the worker's [state machine](crate::state).
//!
//! Any thread may change the state, under one lock, and carries out the effects before it lets go,
//! so reports leave in the order of the changes. No effect waits: whatever is slow in one goes to
//! another thread.

use crate::budget::Budget;
use crate::disk::attachments::Arrivals;
use crate::disk::context::JobContext;
use crate::disk::kept::KeptFolder;
use crate::files::chunk_hashes::HashFolder;
use crate::files::file_hashes::{FileHashes, RangesToHash};
use crate::files::mounts::Mounts;
use crate::files::storage_slots::StorageSlots;
use crate::pool::run_queues::{Queue, Ticket};
use crate::pool::{Pool, TaskThread};
use crate::state::{Effect, OpenJob, Product, Task, Work, WorkerState};
use crate::{Config, lock};
use sluice_mapreduce::{Cache, Host, LocalPool, Registry};
use sluice_protocol::*;
use sluice_store::{Draft, Store, Volume};
use sluice_wire::Uplink;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};

/// So many parts may be synced beside the tasks. Any further one holds its task's thread.
const MAX_BACKGROUND_SYNCS: usize = 8;

/// Does one task on a thread of the pool. Tasks use the worker, so it is told how to run them.
type RunTask = fn(
    &Arc<Worker>,
    JobId,
    Work<Store>,
    &mut TaskThread,
) -> Result<(Product<Store>, Option<Draft>), Failure>;

pub struct Worker {
    pub selections: crate::disk::selections::HeldSelections,
    pub store: Store,
    pub kept: KeptFolder,
    pub registry: Registry,
    /// It has no folders of its own: see [`Worker::host_for_jobs`].
    pub host: Host,
    host_for_jobs: Mutex<Arc<Host>>,
    pub mounts: Mounts,
    pub hashes: FileHashes,
    pub ranges_to_hash: Mutex<RangesToHash>,
    /// See [`FileId::machine`].
    pub machine: u64,
    pub budget: Budget,
    pub pool: Arc<Pool>,
    run_task: RunTask,
    pub arrivals: Arrivals,
    pub scrub_watch: crate::disk::read_watch::Watch,
    pub storage_slots: Arc<StorageSlots>,
    /// Says that a disk has failed or returned.
    pub disks_changed: Notify,
    /// Each user borrows memory from a pool of their own, since a loan may never be repaid.
    memory: Mutex<BTreeMap<Arc<str>, Weak<LocalPool>>>,
    syncs: Arc<Semaphore>,
    /// Its blocking threads sync parts and delete files.
    runtime: Handle,
    /// Never held while the disk is touched.
    locked: Mutex<Locked>,
}

#[derive(Default)]
struct Locked {
    state: WorkerState<Store>,
    uplink: Option<Uplink>,
}

impl Worker {
    /// Must be called on the runtime that will serve the worker.
    pub fn new(
        store: Store,
        kept: KeptFolder,
        (pool, run_task): (Arc<Pool>, RunTask),
        registry: Registry,
        host: Host,
        budget: Budget,
        config: &Config,
    ) -> Worker {
        Worker {
            mounts: Mounts::default(),
            selections: Default::default(),
            hashes: FileHashes::new(HashFolder::open(&store)),
            ranges_to_hash: Mutex::default(),
            machine: FileId::machine(&config.machine()),
            store,
            kept,
            pool,
            run_task,
            registry,
            host,
            host_for_jobs: Mutex::default(),
            budget,
            disks_changed: Notify::new(),
            memory: Mutex::default(),
            arrivals: Arrivals::default(),
            scrub_watch: Default::default(),
            storage_slots: Arc::new(StorageSlots::new(config.storage_behind_switch)),
            syncs: Arc::new(Semaphore::new(MAX_BACKGROUND_SYNCS)),
            runtime: Handle::current(),
            locked: Mutex::default(),
        }
    }

    /// The host, with the caches and a scratch folder of a sound disk.
    pub fn host_for_jobs(&self) -> Arc<Host> {
        lock(&self.host_for_jobs).clone()
    }

    /// Chooses that disk: one that has room, and of those one whose cache has been used, if there is any.
    pub fn open_caches(&self) -> std::io::Result<()> {
        let mut sound = self.store.sound();
        sound.sort_by_cached_key(|volume| {
            let files = volume.root().join("cache").read_dir();
            (!self.store.takes_turns(volume), !files.is_ok_and(|mut files| files.next().is_some()))
        });
        let open = |volume: &Volume| -> std::io::Result<Host> {
            Ok(Host {
                folder: volume.scratch().to_owned(),
                cache: Some(Cache::open(&volume.root().join("cache"))?),
                small_cache: Cache::open(&volume.root().join("small-cache")).ok(),
                ..self.host.clone()
            })
        };
        let opened =
            sound[1..].iter().fold(open(sound[0]), |opened, next| opened.or_else(|_| open(next)));
        opened.map(|host| *lock(&self.host_for_jobs) = Arc::new(host))
    }

    /// Changes the state, and carries out the effects.
    pub fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut WorkerState<Store>) -> T) -> T {
        let mut locked = lock(&self.locked);
        let result = change(&mut locked.state);
        self.carry_out_effects(&mut locked);
        result
    }

    /// The leader has accepted the inventory, and reports go to it from now on.
    pub fn attach(self: &Arc<Self>, uplink: Uplink) {
        self.storage_slots.set_session(Some(uplink.clone()));
        lock(&self.locked).uplink = Some(uplink);
        self.update(WorkerState::session_accepted);
    }

    pub fn detach(self: &Arc<Self>) {
        self.update(WorkerState::session_ended);
        lock(&self.locked).uplink = None;
        self.storage_slots.set_session(None);
    }

    pub fn report(self: &Arc<Self>, report: ToLeader) {
        self.update(|state| state.report(report));
    }

    /// Looks at an open job, under the lock.
    pub fn with_job<T>(
        &self,
        job: JobId,
        look: impl FnOnce(&OpenJob<Store>) -> T,
    ) -> Result<T, Failure> {
        lock(&self.locked).state.job(job).map(look)
    }

    pub fn context(&self, job: JobId) -> Result<Arc<JobContext>, Failure> {
        self.with_job(job, |job| job.context().clone())
    }

    /// What a user's tasks borrow from, for records that are larger than their shares.
    pub fn memory_of(&self, user: &Arc<str>) -> Arc<LocalPool> {
        let mut pools = lock(&self.memory);
        pools.retain(|_, pool| pool.strong_count() > 0);
        pools.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pool = LocalPool::new(self.budget.pool_bytes());
            pools.insert(user.clone(), Arc::downgrade(&pool));
            pool
        })
    }

    pub fn close_all_jobs(self: &Arc<Self>) {
        self.update(|state| {
            let jobs: Vec<JobId> = state.jobs().map(|(job, _)| job).collect();
            jobs.into_iter().for_each(|job| state.close(job));
        });
    }

    fn carry_out_effects(self: &Arc<Self>, Locked { state, uplink }: &mut Locked) {
        while let Some(effect) = state.next_effect() {
            match effect {
                Effect::Start(task) => {
                    let Ok(job) = state.job(task.key.job) else { continue };
                    let (ticket, worker) = (ticket(job.context(), &task.work), self.clone());
                    let (key, ordered) = (task.key, Instant::now());
                    self.pool.submit(key, ticket, move |thread| worker.run(task, ordered, thread));
                }
                Effect::Stop(key) => self.pool.stop(key),
                Effect::Drop(garbage) => _ = self.runtime.spawn_blocking(move || drop(garbage)),
                Effect::DeleteBlobs(owner, blobs) => {
                    blobs.iter().for_each(|(blob, _)| self.selections.forget(*blob));
                    self.runtime.spawn_blocking(self.store.delete(owner, blobs));
                }
                Effect::TrashBlobs(blobs) => {
                    self.runtime.spawn_blocking(self.store.trash(blobs));
                }
                Effect::DeleteKept(runs) => {
                    let folder = self.kept.clone();
                    self.runtime.spawn_blocking(move || folder.delete(&runs));
                }
                Effect::Report(report) => {
                    if let ToLeader::Failed(_, _, Failure::Disk(why)) = &report {
                        self.store.volumes().iter().for_each(|volume| volume.note_failure(why));
                    }
                    if let Some(uplink) = uplink {
                        uplink.send(report);
                    }
                }
            }
        }
    }

    /// Runs a task on this thread, and hands its result to the state.
    fn run(
        self: &Arc<Self>,
        Task { key, work }: Task<Store>,
        ordered: Instant,
        thread: &mut TaskThread,
    ) {
        let split = if let Work::Map(task) = &work { Some(task.split.clone()) } else { None };
        let step = if let Work::Stage(task) = &work { Some((task.stage, task.step)) } else { None };
        let (id, waited, began) = (work.id(), ordered.elapsed(), Instant::now());
        let span = tracing::info_span!("job", job = key.job.0);
        let mut made = span.in_scope(|| (self.run_task)(self, key.job, work, thread));
        let (worker, took) = (self.clone(), began.elapsed());
        if let Ok((Product::Run(run), _)) = &mut made {
            run.mapped.held = waited + took;
        }
        // The next task need not wait for the disk, and syncs that overlap share their flushes.
        let has_draft = matches!(made, Ok((_, Some(_))));
        let permit = has_draft.then(|| self.syncs.clone().try_acquire_owned().ok()).flatten();
        let finish = move || {
            let result = made
                .and_then(|(product, draft)| draft.map_or(Ok(()), Draft::commit).and(Ok(product)));
            let (synced, failure) = (began.elapsed() - took, result.as_ref().err());
            let failure = failure.map(tracing::field::display);
            let _span = span.enter();
            tracing::debug!(?id, ?split, ?step, ?waited, ?took, ?synced, failure, "a task ended");
            worker.update(|state| state.finish(key, result));
        };
        match permit {
            Some(permit) => {
                self.runtime.spawn_blocking(move || {
                    finish();
                    drop(permit);
                });
            }
            None => finish(),
        }
    }
}

fn ticket(context: &JobContext, work: &Work<Store>) -> Ticket {
    let is_preemptible = matches!(work, Work::Map(it) if it.precedence == Precedence::Preemptible);
    let watched_since = work.can_time_out().then(Instant::now);
    Ticket { user: context.user.clone(), queue: queue_for(work), is_preemptible, watched_since }
}

fn queue_for(work: &Work<Store>) -> Queue {
    match work {
        Work::Map(task) => match task.precedence {
            Precedence::Preemptible => Queue::Map,
            Precedence::NonPreemptible => Queue::Expedited,
            Precedence::Preempting => Queue::Preempting,
        },
        // A stage's map must not wait behind the reduces of earlier waves.
        Work::Flush(_) | Work::Stage(_) => Queue::Flush,
        // These are short, and of no use if they wait behind the maps.
        Work::Check(_) | Work::Offer(_) | Work::Sample(_) => Queue::Flush,
        Work::Reduce(_) | Work::Premerge { .. } => Queue::Reduce,
    }
}
