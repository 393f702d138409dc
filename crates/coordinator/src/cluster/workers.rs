//! The workers: which are up, how fast they are, which to avoid, and how many more to expect.

use crate::Settings;
use crate::network::{NodeId, Port};
use rustc_hash::FxHashMap;
use sluice_protocol::{Inventory, Program, Symptom, Time};
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

/// How long two workers that could not reach each other are kept apart.
const CUT_OFF_FOR: Duration = Duration::from_secs(60);
/// A worker's first quarantine. Each further one is twice as long, up to 32 times this.
const FIRST_QUARANTINE: Duration = Duration::from_secs(5);
/// Speeds outlast a job only if some worker has lately mapped this much, or for this long.
const MIN_PROOF_BYTES: f64 = 1e6;
const MIN_PROOF_S: f64 = 1.0;

#[derive(Default)]
pub(crate) struct WorkerRegistry {
    workers: Vec<WorkerInfo>,
    by_name: FxHashMap<String, NodeId>,
    ports: FxHashMap<String, Port>,
    last_join: Time,
    /// When the cluster last went from idle to busy. Workers are expected from then on.
    wanted_since: Time,
}

pub(crate) struct WorkerInfo {
    pub name: String,
    pub machine: String,
    pub port: Port,
    pub address: String,
    pub up: bool,
    /// When it last came or went.
    pub since: Option<Time>,
    pub draining: bool,
    pub reach: Reach,
    pub threads: u32,
    /// Threads that have a split, and one more while a split preempts another.
    pub mapping: u32,
    /// Partitions of all jobs that are placed here.
    pub partitions: u32,
    pub free_bytes: u64,
    /// How long it last said that its syncs take, and when it said so.
    pub slow_sync: Option<(Duration, Time)>,
    /// Why it is taken to be sick, if it is. See [`crate::cluster::health`].
    pub symptom: Option<Symptom>,
    /// The revision of its code for each kind of job.
    revisions: BTreeMap<String, u32>,
    calibration: f64,
    /// By kind of job.
    throughputs: BTreeMap<String, Throughput>,
    cut_off: BTreeMap<NodeId, Time>,
    quarantined_until: Time,
    quarantines: u32,
}

/// What a worker's last reachability probe found. Between workers it is the sender who calls.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Reach {
    pub calls: bool,
    pub is_called: bool,
}

impl Reach {
    pub const FULL: Reach = Reach { calls: true, is_called: true };
}

/// Sums over a worker's splits, in which older ones count for less.
#[derive(Clone, Copy, Default)]
struct Throughput {
    bytes: f64,
    thread_s: f64,
    reading_s: f64,
}

impl WorkerInfo {
    /// Whether it can be given work at all.
    pub fn is_healthy(&self, now: Time) -> bool {
        self.up && self.reach == Reach::FULL && now >= self.quarantined_until
    }

    /// Whether it should be given work that another could do.
    pub fn is_schedulable(&self, now: Time) -> bool {
        self.is_healthy(now) && !self.draining
    }

    /// Whether its code counts as the program's does. A worker that lacks the kind of job
    /// altogether is not ruled out: its first task fails the job, and says why.
    pub fn can_run(&self, program: &Program) -> bool {
        self.revisions.get(&program.kind).is_none_or(|revision| *revision == program.revision)
    }

    pub fn is_sick(&self) -> bool {
        self.symptom.is_some()
    }

    /// The bytes a second that its port carries, if that is slow.
    pub fn slow_port_rate(&self) -> Option<u64> {
        match self.symptom? {
            Symptom::SlowPort { rate } => Some(rate),
            Symptom::SlowSync { .. } => None,
        }
    }

    pub fn has_idle_thread(&self) -> bool {
        self.mapping < self.threads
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

    pub fn measure(&mut self, kind: &str, bytes: u64, took: Duration, reading: Duration) {
        // The time of a tiny split is all overhead.
        if bytes < 16 << 10 {
            return;
        }
        // About four splits of each thread are remembered.
        let keep = 1.0 - 0.25 / f64::from(self.threads);
        let took_s = took.as_secs_f64().max(1e-6);
        let throughput = self.throughputs.entry(kind.to_owned()).or_default();
        throughput.bytes = throughput.bytes * keep + bytes as f64;
        throughput.thread_s = throughput.thread_s * keep + took_s;
        throughput.reading_s = throughput.reading_s * keep + reading.as_secs_f64();
    }

    /// Gives it no new work for a while.
    pub fn quarantine(&mut self, now: Time, why: &str) {
        if now < self.quarantined_until {
            return;
        }
        self.quarantines =
            if now - self.quarantined_until < CUT_OFF_FOR { self.quarantines } else { 0 };
        let span = FIRST_QUARANTINE * (1 << self.quarantines.min(5));
        tracing::warn!(worker = self.name, why, ?span, "giving a worker no new work");
        (self.quarantined_until, self.quarantines) = (now + span, self.quarantines + 1);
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
            address: String::new(),
            up: false,
            since: None,
            draining: false,
            reach: Reach::FULL,
            threads: 1,
            mapping: 0,
            partitions: 0,
            free_bytes: 0,
            slow_sync: None,
            symptom: None,
            revisions: BTreeMap::new(),
            calibration: 0.0,
            throughputs: BTreeMap::new(),
            cut_off: BTreeMap::new(),
            quarantined_until: Time(0),
            quarantines: 0,
        });
        id
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.by_name.get(name).copied()
    }

    pub fn port(&mut self, machine: &str) -> Port {
        let next = Port(self.ports.len() as u32);
        *self.ports.entry(machine.to_owned()).or_insert(next)
    }

    /// The same, unless the machine is new and `most` are known.
    pub fn port_within(&mut self, machine: &str, most: usize) -> Option<Port> {
        let known = self.ports.get(machine).copied();
        known.or_else(|| (self.ports.len() < most).then(|| self.port(machine)))
    }

    pub fn join(&mut self, now: Time, id: NodeId, machine: &str, inventory: &Inventory) {
        let port = self.port(machine);
        let worker = &mut self[id];
        (worker.up, worker.since, worker.port) = (true, Some(now), port);
        (worker.machine, worker.address) = (machine.to_owned(), inventory.address.clone());
        (worker.threads, worker.free_bytes) = (inventory.threads.max(1), inventory.free_bytes);
        worker.calibration =
            if inventory.speed.is_finite() { inventory.speed.max(1.0) } else { 1.0 };
        // It may have come back as other hardware, or mended.
        worker.throughputs.clear();
        worker.revisions.clone_from(&inventory.revisions);
        (worker.quarantined_until, worker.reach) = (Time(0), Reach::FULL);
        self.last_join = now;
    }

    pub fn leave(&mut self, now: Time, id: NodeId) {
        (self[id].up, self[id].since) = (false, Some(now));
        (self[id].slow_sync, self[id].symptom) = (None, None);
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

    /// Those of the schedulable workers that can run this program.
    pub fn schedulable_for(
        &self,
        now: Time,
        program: &Program,
    ) -> impl Iterator<Item = (NodeId, &WorkerInfo)> {
        self.schedulable(now).filter(move |(_, worker)| worker.can_run(program))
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

    /// Forgets the speeds at a kind of job if they rest on so little work that they mostly measure
    /// the cost of starting. They would make a large job seem to need a hundred times as long.
    pub fn forget_weak_speeds(&mut self, kind: &str) {
        let is_weak = |it: &Throughput| it.bytes < MIN_PROOF_BYTES && it.thread_s < MIN_PROOF_S;
        if self.workers.iter().filter_map(|it| it.throughputs.get(kind)).all(is_weak) {
            self.workers.iter_mut().for_each(|it| _ = it.throughputs.remove(kind));
        }
    }

    /// Every worker's speed at a kind of job. One that has done none is judged by its calibration,
    /// scaled as the others' calibrations turned out; one that was never seen is taken to be
    /// average.
    pub fn speeds(&self, kind: &str) -> Vec<f64> {
        let pairs = self
            .workers
            .iter()
            .filter_map(|worker| Some((worker.measured_speed(kind)?, worker.calibration)));
        let (measured, calibrated) =
            pairs.fold((0.0, 0.0), |sum, pair| (sum.0 + pair.0, sum.1 + pair.1));
        let scale = if calibrated > 0.0 { measured / calibrated } else { 1.0 };
        let speed =
            |worker: &WorkerInfo| worker.measured_speed(kind).unwrap_or(worker.calibration * scale);
        let seen: Vec<f64> =
            self.workers.iter().filter(|worker| worker.since.is_some()).map(speed).collect();
        let average =
            if seen.is_empty() { 100e6 } else { seen.iter().sum::<f64>() / seen.len() as f64 };
        self.workers
            .iter()
            .map(|worker| if worker.since.is_some() { speed(worker) } else { average })
            .collect()
    }

    /// What an average thread maps of a kind of job in a second.
    pub fn thread_speed(&self, kind: &str) -> f64 {
        let threads: f64 = self.workers.iter().map(|worker| f64::from(worker.threads)).sum();
        (self.speeds(kind).iter().sum::<f64>() / threads).max(1.0)
    }

    pub fn expect_from(&mut self, now: Time) {
        self.wanted_since = now;
    }

    /// Whether this worker has not been up since work began, and so may be one of those expected.
    pub fn is_yet_to_come(&self, worker: &WorkerInfo) -> bool {
        !worker.up && worker.since.is_none_or(|since| since <= self.wanted_since)
    }

    /// How many more workers to expect. None, once the next is well overdue.
    pub fn coming(&self, now: Time, settings: &Settings) -> u32 {
        let timeout = (settings.stagger * 5).max(Duration::from_secs(3));
        if now - self.last_join.max(self.wanted_since) > timeout {
            return 0;
        }
        let came = self.workers.iter().filter(|worker| !self.is_yet_to_come(worker)).count();
        settings.expect_workers.saturating_sub(came as u32)
    }

    /// Notes that two workers cannot reach each other. One that is cut off from several is the
    /// likely cause.
    pub fn note_cut_off(&mut self, now: Time, a: NodeId, b: NodeId) {
        let others = self.workers.iter().filter(|worker| worker.up).count().saturating_sub(1);
        for (one, other) in [(a, b), (b, a)] {
            let worker = &mut self[one];
            worker.cut_off.retain(|_, until| *until > now);
            worker.cut_off.insert(other, now + CUT_OFF_FOR);
            if worker.cut_off.len() >= others.clamp(2, 3) {
                worker.quarantine(now, "other workers cannot reach it");
            }
        }
    }

    pub fn cut_off_from(&self, now: Time, id: NodeId) -> impl Iterator<Item = NodeId> {
        self[id].cut_off.iter().filter(move |(_, until)| **until > now).map(|(other, _)| *other)
    }

    pub fn are_cut_off(&self, now: Time, a: NodeId, b: NodeId) -> bool {
        self[a].cut_off.get(&b).is_some_and(|until| *until > now)
    }

    /// Whether what this worker holds is out of reach: it is down, can call nobody, or is
    /// quarantined for being cut off.
    pub fn is_out_of_reach(&self, now: Time, id: NodeId) -> bool {
        let worker = &self[id];
        !worker.up
            || !worker.reach.calls
            || (now < worker.quarantined_until && self.cut_off_from(now, id).count() >= 2)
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
