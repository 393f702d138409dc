//! The workers: which are up, how fast they are, and how many more to expect.

use super::Cluster;
use super::copies::Standing;
use super::health::WorkerHealth;
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_protocol::{Inventory, Program, REFUSED_REVISION, Time};
use sluice_slots::{NodeId, Port, Reads};
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct WorkerRegistry {
    workers: Vec<WorkerInfo>,
    by_name: FxHashMap<String, NodeId>,
    last_join: Time,
    /// Those of the worker that joined then.
    last_revisions: Arc<BTreeMap<String, u32>>,
    /// When the cluster last went from idle to busy. Workers are expected from then on.
    wanted_since: Time,
}

pub(crate) struct WorkerInfo {
    pub name: String,
    pub machine: String,
    pub port: Port,
    pub rack: Option<String>,
    /// What it has said that its port carries. Ask the topology what that is taken to carry.
    pub stated_rate: Option<u64>,
    /// Its kernel's boot id, unless it was told its machine.
    pub(super) kernel: Option<String>,
    pub address: String,
    pub up: bool,
    /// When it last came or went.
    pub since: Option<Time>,
    /// Until then it may lack its mounts only because it is restarting.
    pub mounts_due: Time,
    pub draining: bool,
    /// Whether it only maps. No copy on it counts.
    pub is_compute_only: bool,
    /// Whether it is passing its work on before its process ends.
    pub is_stopping: bool,
    /// When it last said so. It may only be restarting.
    pub stopped_at: Option<Time>,
    /// Until then it may be down without being replaced.
    pub maintenance_until: Time,
    /// The machine and the address of another that was refused for having this name, and when.
    pub(super) namesake: Option<((String, String), Time)>,
    pub(super) health: WorkerHealth,
    pub threads: u32,
    /// The threads of its splits. Its last split may have more than were idle, and one that preempts
    /// another has none of its own.
    pub mapping: u32,
    /// Partitions of all jobs that are placed here.
    pub partitions: u32,
    pub free_bytes: u64,
    pub failed_disks: u32,
    /// The revision of its code for each kind of job. Equal maps are shared, so that a scan of all workers finds them in the cache.
    revisions: Arc<BTreeMap<String, u32>>,
    /// The on-demand files that it lacks, and that no job waits for any longer.
    pub(super) does_without: Vec<String>,
    calibration: f64,
    /// By kind of job.
    throughputs: BTreeMap<String, Throughput>,
}

/// What a job has on a worker.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    pub threads: u32,
    pub partitions: u32,
}

impl Usage {
    pub const PARTITION: Usage = Usage { threads: 0, partitions: 1 };

    pub fn threads(threads: u32) -> Usage {
        Usage { threads, partitions: 0 }
    }
}

/// Sums over a worker's splits, in which older ones count for less.
#[derive(Clone, Copy, Default)]
struct Throughput {
    bytes: f64,
    thread_s: f64,
    reading_s: f64,
}

impl WorkerInfo {
    /// Whether its code counts as the program's does. A worker that lacks the kind of job
    /// altogether is not ruled out: its first task fails the job, and says why.
    pub fn has_code_of(&self, program: &Program) -> bool {
        self.revisions.get(&program.kind).is_none_or(|revision| *revision == program.revision)
    }

    /// The revision of its code for a kind of job, if it runs those.
    pub fn revision_of(&self, kind: &str) -> Option<u32> {
        self.revisions.get(kind).copied().filter(|revision| *revision != REFUSED_REVISION)
    }

    /// Whether it has said that it may not run this kind of job.
    pub fn refuses(&self, program: &Program) -> bool {
        self.revisions.get(&program.kind) == Some(&REFUSED_REVISION)
    }

    /// Whether it has the program's code, and has or will soon have its files.
    pub fn can_run(&self, program: &Program) -> bool {
        let lacks = |name: &String| program.on_demand.iter().any(|it| it.dataset == *name);
        self.has_code_of(program) && !self.does_without.iter().any(lacks)
    }

    /// Whether it was stopped on purpose a moment ago, and may be about to return.
    pub fn may_be_restarting(&self, now: Time) -> bool {
        (self.is_stopping || !self.up) && self.stopped_at.is_some_and(|it| now - it < RESTART_GRACE)
    }

    /// Whether its copies are lasting.
    pub fn is_staying(&self) -> bool {
        self.standing() == Standing::Lasting
    }

    /// Whether they would be if it were up.
    pub fn stores(&self) -> bool {
        !self.draining && !self.is_compute_only
    }

    pub fn has_idle_thread(&self) -> bool {
        self.mapping < self.threads
    }

    /// The most threads that one of its splits has.
    pub fn gang(&self) -> u32 {
        (self.threads / GANGS_PER_WORKER).max(1)
    }

    /// Whether it has more than it could have been given while a thread was idle.
    pub fn is_overbooked(&self) -> bool {
        self.mapping >= self.threads + self.gang()
    }

    /// Its speed at this kind of job, if it has done any.
    pub fn measured_speed(&self, kind: &str) -> Option<f64> {
        self.throughputs.get(kind).map(|throughput| self.speed_at(throughput))
    }

    /// Its speed at the kind of job that it has done most of, or else by its calibration.
    pub fn speed(&self) -> f64 {
        let most = self.throughputs.values().max_by(|a, b| a.thread_s.total_cmp(&b.thread_s));
        most.map_or(self.calibration, |throughput| self.speed_at(throughput))
    }

    fn speed_at(&self, throughput: &Throughput) -> f64 {
        (throughput.bytes / throughput.thread_s * f64::from(self.threads)).max(1.0)
    }

    /// The bytes for each thread that its measured speed rests on.
    pub fn proven_bytes(&self, kind: &str) -> f64 {
        self.throughputs
            .get(kind)
            .map_or(0.0, |throughput| throughput.bytes / f64::from(self.threads))
    }

    /// Whether it spends more time waiting for its input than mapping it.
    pub fn is_bound_by_disk(&self, kind: &str) -> bool {
        self.throughputs
            .get(kind)
            .is_none_or(|throughput| throughput.reading_s > throughput.thread_s / 2.0)
    }
}

impl WorkerRegistry {
    /// The worker of this name, which may never have been seen.
    pub fn named(&mut self, name: &str) -> NodeId {
        if let Some(id) = self.find(name) {
            return id;
        }
        let id = NodeId(self.workers.len() as u32);
        self.by_name.insert(name.to_owned(), id);
        self.workers.push(WorkerInfo {
            name: name.to_owned(),
            machine: String::new(),
            // Until it is seen, it is taken to be a machine of its own.
            port: Port(u32::MAX - id.0),
            rack: None,
            stated_rate: None,
            kernel: None,
            address: String::new(),
            up: false,
            since: None,
            mounts_due: Time(0),
            draining: false,
            is_compute_only: false,
            is_stopping: false,
            stopped_at: None,
            maintenance_until: Time(0),
            namesake: None,
            health: WorkerHealth::default(),
            threads: 1,
            mapping: 0,
            partitions: 0,
            free_bytes: 0,
            failed_disks: 0,
            does_without: Vec::new(),
            revisions: Arc::default(),
            calibration: 0.0,
            throughputs: BTreeMap::new(),
        });
        id
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.by_name.get(name).copied()
    }

    pub fn join(
        &mut self,
        now: Time,
        id: NodeId,
        (machine, port): (&str, Port),
        inventory: &Inventory,
    ) {
        let worker = &mut self[id];
        (worker.up, worker.since, worker.port) = (true, Some(now), port);
        (worker.machine, worker.address) = (machine.to_owned(), inventory.address.clone());
        (worker.threads, worker.free_bytes) =
            (inventory.threads.clamp(1, MAX_THREADS), inventory.free_bytes);
        worker.calibration =
            if inventory.speed.is_finite() { inventory.speed.max(1.0) } else { 1.0 };
        // It may have come back as other hardware, or mended.
        worker.throughputs.clear();
        worker.failed_disks = inventory.failed_disks;
        worker.is_compute_only = inventory.is_compute_only;
        worker.kernel.clone_from(&inventory.kernel);
        if *self.last_revisions != inventory.revisions {
            self.last_revisions = Arc::new(inventory.revisions.clone());
        }
        self[id].revisions = self.last_revisions.clone();
        self.last_join = now;
    }

    pub fn leave(&mut self, now: Time, id: NodeId) {
        (self[id].up, self[id].since) = (false, Some(now));
        self[id].mounts_due = self[id].mounts_due.max(now + LATE_MOUNT);
        self[id].is_stopping = false;
        self[id].health.forget_symptom();
    }

    pub fn is_worker(&self, node: NodeId) -> bool {
        (node.0 as usize) < self.workers.len()
    }

    pub fn len(&self) -> usize {
        self.workers.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.workers.len() as u32).map(NodeId)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &WorkerInfo)> {
        self.ids().zip(&self.workers)
    }

    pub fn schedulable(&self, now: Time) -> impl Iterator<Item = (NodeId, &WorkerInfo)> {
        self.iter().filter(move |(_, worker)| worker.is_schedulable(now))
    }

    /// Whether a worker should be given tasks of a program. One that drains is, if others are at work and
    /// none of them can run it, since the job would otherwise fail.
    pub fn takes_tasks(&self, now: Time, id: NodeId, program: &Program) -> bool {
        let is_last_resort = || {
            let mut others = self.schedulable(now).peekable();
            others.peek().is_some() && !others.any(|(_, other)| other.can_run(program))
        };
        let worker = &self[id];
        worker.can_work(now)
            && worker.can_run(program)
            && !(worker.is_compute_only || worker.is_stopping)
            && (!worker.draining || is_last_resort())
    }

    /// Whether it should be given splits, which one that is compute-only is too.
    pub fn takes_splits(&self, now: Time, id: NodeId, program: &Program) -> bool {
        self[id].may_map(now) && self[id].can_run(program) || self.takes_tasks(now, id, program)
    }

    /// The workers that [take the splits](Self::takes_splits) of this program.
    pub fn mappers_for(
        &self,
        now: Time,
        program: &Program,
    ) -> impl Iterator<Item = (NodeId, &WorkerInfo)> {
        self.iter().filter(move |(id, _)| self.takes_splits(now, *id, program))
    }

    /// The workers that [take the tasks](Self::takes_tasks) of this program.
    pub fn schedulable_for(
        &self,
        now: Time,
        program: &Program,
    ) -> impl Iterator<Item = (NodeId, &WorkerInfo)> {
        self.iter().filter(move |(id, _)| self.takes_tasks(now, *id, program))
    }

    /// How many machines these workers are on.
    pub fn machines(&self, workers: impl Iterator<Item = NodeId>) -> u32 {
        let mut ports: Vec<_> = workers.map(|worker| self[worker].port).collect();
        ports.sort_unstable();
        ports.dedup();
        ports.len() as u32
    }

    /// Whether any worker's speed at a kind of job has been measured.
    pub fn has_timed(&self, kind: &str) -> bool {
        self.workers.iter().any(|worker| worker.measured_speed(kind).is_some())
    }

    /// Every worker's speed at a kind of job. One that has done none is judged by its calibration,
    /// scaled as the others' calibrations turned out; one that was never seen is taken to be
    /// average.
    pub fn speeds(&self, kind: &str) -> Vec<f64> {
        let timed =
            Vec::from_iter(self.workers.iter().map(|worker| (worker, worker.measured_speed(kind))));
        let pairs =
            timed.iter().filter_map(|(worker, speed)| Some(((*speed)?, worker.calibration)));
        let (measured, calibrated) =
            pairs.fold((0.0, 0.0), |sum, pair| (sum.0 + pair.0, sum.1 + pair.1));
        let scale = if calibrated > 0.0 { measured / calibrated } else { 1.0 };
        let speeds = timed.iter().map(|(worker, speed)| {
            worker.since.map(|_| speed.unwrap_or(worker.calibration * scale))
        });
        let seen = Vec::from_iter(speeds.clone().flatten());
        let average =
            if seen.is_empty() { 100e6 } else { seen.iter().sum::<f64>() / seen.len() as f64 };
        speeds.map(|speed| speed.unwrap_or(average)).collect()
    }

    /// What an average thread maps of a kind of job in a second.
    pub fn thread_speed(&self, kind: &str) -> f64 {
        let threads: f64 = self.workers.iter().map(|worker| f64::from(worker.threads)).sum();
        (self.speeds(kind).iter().sum::<f64>() / threads).max(1.0)
    }

    /// Whether this worker has not been up since work began, and so may be one of those expected.
    pub fn is_yet_to_come(&self, worker: &WorkerInfo) -> bool {
        !worker.up && worker.since.is_none_or(|since| since <= self.wanted_since)
    }
}

impl Cluster {
    /// The worker of this name, which may never have been seen.
    pub fn worker_named(&mut self, name: &str) -> NodeId {
        self.workers.named(name)
    }

    /// The cluster goes from idle to busy, so its workers are expected from now on.
    pub fn expect_workers(&mut self) {
        self.workers.wanted_since = self.now;
    }

    /// Gives a worker that is about to join time for its mounts, unless it is new to the cluster.
    pub(super) fn expect_mounts(&mut self, id: NodeId) {
        let worker = &mut self.workers[id];
        let grace = match worker.since {
            Some(_) => LATE_MOUNT,
            None if self.meta.workers.contains(&worker.name) => LATE_MOUNT_AFTER_ELECTION,
            None => return,
        };
        worker.mounts_due = worker.mounts_due.max(self.now + grace);
    }

    /// How many of the cluster's workers this leader has yet to see, if it is younger than `span`.
    pub fn unseen_within(&self, span: Duration) -> usize {
        let is_unseen = |name: &&String| {
            self.workers.find(name).is_none_or(|id| self.workers[id].since.is_none())
        };
        let staying = self.meta.workers.difference(&self.meta.draining);
        if self.now - self.term.began() < span { staying.filter(is_unseen).count() } else { 0 }
    }

    /// Describes the workers that keep calling under the name of another.
    pub fn namesakes(&self) -> impl Iterator<Item = String> {
        self.workers.iter().filter_map(|(_, worker)| {
            let ((machine, _), refused) = worker.namesake.as_ref()?;
            let is_calling = self.now - *refused < REMEMBER_NAMESAKE;
            is_calling.then(|| format!("another {} on {machine}", worker.name))
        })
    }

    /// How long after one worker the next is well overdue.
    pub(super) fn arrival_timeout(&self) -> Duration {
        (self.settings.stagger * 5).max(Duration::from_secs(3))
    }

    /// How many more workers to expect. None, once the next is well overdue.
    pub fn coming(&self) -> u32 {
        let Cluster { workers, settings, now, .. } = self;
        if *now - workers.last_join.max(workers.wanted_since) > self.arrival_timeout() {
            return 0;
        }
        let came = workers.iter().filter(|(_, worker)| !workers.is_yet_to_come(worker));
        let came = came.filter(|(_, worker)| !worker.is_compute_only).count();
        settings.expect_workers.saturating_sub(came as u32)
    }

    /// In how many seconds to expect a worker, if it is among those that have yet to start. Nobody
    /// knows which will come next, so each is expected halfway through.
    pub fn expected_in_s(&self, id: NodeId) -> Option<f64> {
        let (worker, coming) = (&self.workers[id], self.coming());
        let is_expected = coming > 0 && self.workers.is_yet_to_come(worker) && worker.stores();
        is_expected.then(|| self.settings.stagger.as_secs_f64() * f64::from(coming + 1) / 2.0)
    }

    /// Counts threads and partitions that a job has taken on a worker.
    pub fn occupy(&mut self, worker: NodeId, usage: Usage) {
        self.workers[worker].mapping += usage.threads;
        self.workers[worker].partitions += usage.partitions;
    }

    /// Counts those that it has given back.
    pub fn vacate(&mut self, worker: NodeId, usage: Usage) {
        self.workers[worker].mapping -= usage.threads;
        self.workers[worker].partitions -= usage.partitions;
    }

    /// Notes how long so many of a worker's threads took over a split, and how much of that they waited for the input.
    pub fn time_split(
        &mut self,
        worker: NodeId,
        kind: &str,
        (bytes, threads): (u64, u32),
        took: Duration,
        reading: Duration,
        is_on_shared_storage: bool,
    ) {
        // The time of a tiny split is all overhead.
        if bytes < 16 << 10 {
            return;
        }
        // A worker's share of a busy file server says nothing of its own disk.
        if !is_on_shared_storage {
            // Its threads wait for the one disk side by side.
            self.note_reads(
                worker,
                Reads { bytes, waited: reading / self.workers[worker].threads },
            );
        }
        let worker = &mut self.workers[worker];
        // About four splits of each thread are remembered.
        let keep = 1.0 - 0.25 * f64::from(threads) / f64::from(worker.threads);
        let took_s = took.as_secs_f64().max(1e-6);
        let throughput = worker.throughputs.entry(kind.to_owned()).or_default();
        throughput.bytes = throughput.bytes * keep + bytes as f64;
        throughput.thread_s = throughput.thread_s * keep + took_s;
        throughput.reading_s = throughput.reading_s * keep + reading.as_secs_f64();
    }

    /// A worker has not finished a split of so many bytes in this time, which is far too long. It is
    /// taken to be no faster than that, on so little proof that its next split is the smallest. That
    /// one will end, and tell what is wrong with it.
    pub fn retime(&mut self, worker: NodeId, kind: &str, bytes: u64, age: Duration) {
        let Some(throughput) = self.workers[worker].throughputs.get_mut(kind) else { return };
        let proven_bytes = MIN_SPLIT_BYTES as f64 / MAX_SPLIT_GROWTH;
        let thread_s = age.as_secs_f64() * proven_bytes / bytes.max(1) as f64;
        let reading_s = throughput.reading_s * thread_s / throughput.thread_s;
        *throughput = Throughput { bytes: proven_bytes, thread_s, reading_s };
    }

    /// Forgets the speeds at a kind of job if they rest on so little work that they mostly measure
    /// the cost of starting. They would make a large job seem to need a hundred times as long.
    pub fn forget_weak_speeds(&mut self, kind: &str) {
        let is_weak = |it: &Throughput| it.bytes < MIN_PROOF_BYTES && it.thread_s < MIN_PROOF_S;
        if self.workers.workers.iter().filter_map(|it| it.throughputs.get(kind)).all(is_weak) {
            self.workers.workers.iter_mut().for_each(|it| _ = it.throughputs.remove(kind));
        }
    }
}

impl Index<NodeId> for WorkerRegistry {
    type Output = WorkerInfo;

    fn index(&self, id: NodeId) -> &WorkerInfo {
        &self.workers[id.0 as usize]
    }
}

impl IndexMut<NodeId> for WorkerRegistry {
    fn index_mut(&mut self, id: NodeId) -> &mut WorkerInfo {
        &mut self.workers[id.0 as usize]
    }
}
