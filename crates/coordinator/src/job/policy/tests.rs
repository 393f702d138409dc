//! The main decisions, on tables that are filled in by hand.

use super::placement::{Placement, ReduceView};
use super::*;
use crate::cluster::workers::Usage;
use crate::cluster::{LeaderInit, SessionId};
use crate::job::context::{Context, Phase};
use crate::job::input::attempts::{Attempt, AttemptState};
use crate::job::stage::map_outputs::MapOutputTracker;
use crate::job::stage::partitions::PartitionTable;
use crate::settings::Settings;
use sluice_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const MB: u64 = 1_000_000;
const KIND: &str = "model";

/// A job with one file on shared storage, and workers that have one thread each.
struct Fixture {
    cluster: Cluster,
    job: JobCore,
    input: InputCoverage,
    locality: InputLocality,
    order: InputOrder,
    shares: Shares,
    strata: Strata,
    attempts: AttemptTable,
    measured: Measured,
}

impl Fixture {
    /// The workers are calibrated at so many MB a second, and the switch carries 2 MB a second.
    fn new(input_bytes: u64, speeds: &[u64]) -> Fixture {
        let mut cluster = idle_cluster();
        let job = running_job();
        let location = Location::Shared(PlainFile::default());
        let file = DataFile::new("input".into(), input_bytes, None, location);
        let mut fixture = Fixture {
            locality: InputLocality::new(vec![file], &mut cluster),
            input: InputCoverage::new([input_bytes].into_iter()),
            order: InputOrder::new([input_bytes].into_iter()),
            shares: Shares::default(),
            strata: Strata::default(),
            attempts: AttemptTable::default(),
            measured: Measured::default(),
            cluster,
            job,
        };
        speeds.iter().for_each(|speed| fixture.add_worker(speed * MB));
        fixture.plan_at(0, input_bytes);
        fixture
    }

    fn add_worker(&mut self, speed: u64) {
        self.add_worker_at(speed, None, None);
    }

    fn add_worker_at(&mut self, speed: u64, rack: Option<&str>, port_rate: Option<u64>) {
        self.add_worker_with(1, speed, rack, port_rate);
    }

    fn add_worker_with(
        &mut self,
        threads: u32,
        speed: u64,
        rack: Option<&str>,
        port_rate: Option<u64>,
    ) {
        let name = format!("w{}", self.cluster.workers().len());
        let inventory = Inventory {
            is_compute_only: false,
            lately_kept: Vec::new(),
            failed_disks: 0,
            labels: Vec::new(),
            rack: rack.map(String::from),
            port_rate,
            unfinished: Vec::new(),
            kernel: None,
            damaged: Vec::new(),
            memos: Vec::new(),
            trash: Vec::new(),
            epochs: Vec::new(),
            kept: Vec::new(),
            address: name.clone(),
            threads,
            speed: speed as f64,
            free_bytes: u64::MAX,
            blobs: Vec::new(),
            jobs: Vec::new(),
            revisions: BTreeMap::new(),
        };
        let (machine, worker) = (name.clone(), Some(inventory));
        let hello = Hello { name, machine, cluster: None, clock: Time(0), worker };
        let id = self.cluster.identify(&hello);
        self.cluster.open_session(id, SessionId(id.0.into()), &hello, Role::Worker);
        Context { job: &mut self.job, cluster: &mut self.cluster }.enlist(id);
    }

    fn view(&self) -> MapView<'_> {
        let Fixture { cluster, job, input, locality, order, shares, strata, attempts, measured } =
            self;
        MapView { cluster, job, input, locality, order, shares, strata, attempts, measured }
    }

    /// Sets the clock, and plans the shares of the input that is still unclaimed then.
    fn plan_at(&mut self, now_s: u64, unclaimed_bytes: u64) {
        let elapsed = Duration::from_secs(now_s);
        self.cluster.advance_to(Time(0) + elapsed);
        let piece = (Split { file: 0, range: 0..unclaimed_bytes }, Holders::Everyone);
        self.shares.list(Vec::from_iter((unclaimed_bytes > 0).then_some(piece)), 0);
        let mappers = assignment::expected_mappers(&self.view());
        self.shares.allot(&mappers, 0..mappers.len());
        self.shares.reschedule(self.cluster.now(), elapsed, mappers, |_| false);
    }

    /// Has a worker's speed measured at 1 MB a second, over so many seconds.
    fn time(&mut self, worker: NodeId, seconds: u64) {
        let took = Duration::from_secs(seconds);
        self.cluster.time_split(worker, KIND, (seconds * MB, 1), took, Duration::ZERO, false);
    }

    /// Gives every worker an unflushed run of this size, and the job its plan.
    fn add_runs(&mut self, run_bytes: u64) {
        self.job.plan = Some(Arc::new(plan(1, 1)));
        for worker in self.cluster.workers().ids() {
            let attempt = Attempt::new(worker, Split { file: 0, range: 0..MB });
            let attempt = Attempt { state: AttemptState::Mapped(run_bytes), ..attempt };
            self.attempts.insert(AttemptId(worker.0.into()), attempt);
        }
    }

    fn set_last_flush(&mut self, worker: NodeId, at_s: u64) {
        let at = Time(0) + Duration::from_secs(at_s);
        self.job.workers.get_mut(&worker).unwrap().last_flush = Some(at);
    }

    fn reduce<T>(&self, partitions: &PartitionTable, decide: impl FnOnce(&ReduceView) -> T) -> T {
        let (plan, outputs) = (self.job.plan.as_ref().unwrap(), &MapOutputTracker::default());
        let Fixture { cluster, job, .. } = self;
        decide(&ReduceView { cluster, job, plan, outputs, partitions, reducers: plan.reducers[0] })
    }

    /// The reducer that each partition is first given.
    fn first_reducers(&mut self, plan: JobPlan) -> Vec<u32> {
        let partitions = PartitionTable::new(plan.bounds.partitions());
        self.job.plan = Some(Arc::new(plan));
        let placed = BTreeMap::from_iter(self.reduce(&partitions, placement::first_placement));
        partitions.ids().map(|partition| placed[&partition].0).collect()
    }
}

fn idle_cluster() -> Cluster {
    Cluster::new(LeaderInit {
        term: 1,
        meta: Default::default(),
        settings: Settings {
            slots: 1,
            port_rate: 2 * MB,
            uplink_slots: Some(1),
            ..Settings::default()
        },
        policies: Default::default(),
        seed: [0; 32],
        now: Time(0),
        unix_ms: 0,
    })
}

fn running_job() -> JobCore {
    let program = Program::new(KIND, "");
    let spec = JobSpec::new("", program.clone(), Vec::new());
    JobCore {
        is_audited: false,
        goal: crate::job::goal::Goal::Output(None),
        base: None,
        id: JobId(1),
        spec: Arc::new(spec),
        program: Arc::new(program),
        phase: Phase::Running,
        started: Time(0),
        queued_for: Duration::ZERO,
        is_inherited: false,
        plan: None,
        expected: None,
        workers: BTreeMap::new(),
        rank: Default::default(),
        crew: Default::default(),
        reconcile_at: None,
        sources_started: 0,
        segments_queued: 0,
        waits: Default::default(),
        absentees: Default::default(),
        faults: Default::default(),
        warnings: Default::default(),
        trace: Default::default(),
    }
}

fn plan(partitions: u8, reducers: u32) -> JobPlan {
    JobPlan::simple(PartitionBounds((1..partitions).map(|key| vec![key]).collect()), reducers)
}

/// The size of the first worker's next split, to the nearest MB.
fn split_mb(fixture: &Fixture) -> u64 {
    (split_size::for_worker(&fixture.view(), NodeId(0)) + MB / 2) / MB
}

#[test]
fn splits_start_small_and_grow_only_as_the_speed_is_proven() {
    let mut fixture = Fixture::new(640 * MB, &[1]);
    assert_eq!(split_mb(&fixture), 20);
    fixture.time(NodeId(0), 1);
    assert_eq!(split_mb(&fixture), 4);
    fixture.time(NodeId(0), 100);
    assert_eq!(split_mb(&fixture), 32);
}

#[test]
fn a_split_has_threads_by_its_size_and_at_most_half_of_its_workers() {
    let (mut fixture, large) = (Fixture::new(64_000 * MB, &[1]), NodeId(1));
    fixture.add_worker_with(64, 64 * MB, None, None);
    fixture.cluster.time_split(
        large,
        KIND,
        (64 * MB, 32),
        Duration::from_secs(64),
        Duration::ZERO,
        false,
    );
    fixture.plan_at(0, 64_000 * MB);
    let view = &fixture.view();
    assert_eq!(split_size::for_worker(view, large), 32 * 4 * MB);
    let shape = |megabytes| {
        let split = &Split { file: 0, range: 0..megabytes * MB };
        let threads = split_size::threads(view, large, split);
        (threads, split_size::cuts(view, large, split, threads))
    };
    assert_eq!([1, 5, 12, 128, 170].map(shape), [(1, 0), (1, 0), (3, 5), (32, 63), (32, 63)]);
}

#[test]
fn splits_shrink_as_the_end_nears() {
    let mut fixture = Fixture::new(1000 * MB, &[1]);
    fixture.time(NodeId(0), 100);
    let sizes = [500, 40, 20, 2].map(|left_s| {
        fixture.plan_at(1000 - left_s, left_s * MB);
        split_mb(&fixture)
    });
    assert_eq!(sizes, [50, 20, 10, 1]);
}

#[test]
fn no_split_exceeds_the_users_limit() {
    let mut fixture = Fixture::new(640 * MB, &[1]);
    Arc::make_mut(&mut fixture.job.spec).split_bytes = Some(2 * MB);
    assert_eq!(split_mb(&fixture), 2);
    fixture.time(NodeId(0), 100);
    assert_eq!(split_mb(&fixture), 2);
}

#[test]
fn only_enough_workers_flush_to_feed_the_switch() {
    // A job of 100 s wants a second of the switch's time queued, which is 2 MB.
    let mut fixture = Fixture::new(400 * MB, &[1; 4]);
    fixture.plan_at(50, 200 * MB);
    fixture.add_runs(3 * MB / 2);
    assert_eq!(flush::due(&fixture.view()).len(), 2);
}

#[test]
fn a_worker_waits_between_flushes_unless_the_switch_is_the_limit() {
    let mut fixture = Fixture::new(100 * MB, &[1]);
    fixture.plan_at(50, 50 * MB);
    fixture.add_runs(MB);
    fixture.set_last_flush(NodeId(0), 45);
    (fixture.measured.input_bytes, fixture.measured.run_bytes) = (10 * MB, MB);
    assert_eq!(flush::due(&fixture.view()), []);
    fixture.measured.run_bytes = 20 * MB;
    assert_eq!(flush::due(&fixture.view()), [NodeId(0)]);
}

#[test]
fn a_worker_with_nothing_left_to_map_flushes_as_soon_as_there_is_a_plan() {
    let mut fixture = Fixture::new(100 * MB, &[1]);
    fixture.plan_at(100, 0);
    fixture.add_runs(MB);
    fixture.set_last_flush(NodeId(0), 100);
    assert_eq!(flush::due(&fixture.view()), [NodeId(0)]);
    fixture.job.plan = None;
    assert_eq!(flush::due(&fixture.view()), []);
}

#[test]
fn the_fastest_workers_get_equal_runs_of_neighbouring_partitions() {
    let mut fixture = Fixture::new(MB, &[1, 4, 2]);
    assert_eq!(fixture.first_reducers(plan(6, 2)), [1, 1, 1, 2, 2, 2]);
}

#[test]
fn a_faster_reducer_gets_more_partitions_when_ports_have_time_to_spare() {
    let mut fixture = Fixture::new(MB, &[1, 3, 2]);
    assert_eq!(fixture.first_reducers(plan(6, 3)), [1, 1, 1, 2, 2, 0]);
}

#[test]
fn slow_ports_reduce_only_if_the_fast_ones_could_not_take_as_much() {
    let reducers = |slow_ports: usize| {
        let mut fixture = Fixture::new(MB, &[1]);
        (0..slow_ports).for_each(|_| fixture.add_worker_at(9 * MB, None, Some(MB / 5)));
        let partitions = 1 + slow_ports as u32;
        std::collections::BTreeSet::from_iter(
            fixture.first_reducers(plan(partitions as u8, partitions)),
        )
    };
    assert!(reducers(3).into_iter().eq([0]));
    assert_eq!(reducers(15).len(), 16);
}

#[test]
fn no_rack_gets_more_reducers_than_its_uplink_can_feed() {
    let mut fixture = Fixture::new(MB, &[1]);
    for (speed, rack) in [(9, "a"), (9, "a"), (9, "a"), (2, "b"), (2, "b"), (2, "b")] {
        fixture.add_worker_at(speed * MB, Some(rack), None);
    }
    let slots = sluice_catalog::Change::Configure(Setting::Slots(9));
    fixture.cluster.apply(&slots).1.unwrap();
    assert_eq!(fixture.first_reducers(plan(4, 4)), [1, 2, 4, 5]);
}

#[test]
fn a_wave_goes_to_the_fast_workers_that_have_had_least_and_is_dealt_by_size() {
    let mut fixture = Fixture::new(MB, &[1, 9, 10, 8]);
    fixture.job.plan = Some(Arc::new(plan(4, 2)));
    let reducers = |fixture: &Fixture| {
        let sizes = vec![(0, 10), (1, 70), (2, 30), (3, 20)];
        let place = |view: &ReduceView| placement::for_wave(view, sizes, true);
        let placed = BTreeMap::from_iter(fixture.reduce(&PartitionTable::new(4), place));
        Vec::from_iter(placed.into_values().map(|worker| worker.0))
    };
    assert_eq!(reducers(&fixture), [1, 2, 1, 1]);
    [1, 2].into_iter().for_each(|it| fixture.cluster.occupy(NodeId(it), Usage::PARTITION));
    assert_eq!(reducers(&fixture), [2, 3, 2, 2]);
}

#[test]
fn a_partition_without_a_reducer_goes_to_the_worker_that_has_fewest() {
    let mut fixture = Fixture::new(MB, &[4, 1]);
    fixture.job.plan = Some(Arc::new(plan(2, 2)));
    let mut partitions = PartitionTable::new(2);
    partitions.place(0, Some(NodeId(0)));
    let decide = |it| fixture.reduce(&partitions, |view| placement::replacement(view, it, true));
    assert!(matches!(decide(0), Placement::Keep));
    assert!(matches!(decide(1), Placement::MoveTo(NodeId(1))));
}
