//! Workers that are paused, cut off or killed in the midst of a shuffle.

use crate::scenario::{PAST_THE_LEASE, PAST_THE_SESSION, PORT_RATE, Scenario, until};
use sluice_lab::rivals::Policy;
use sluice_lab::{Fault, Node, Shape};
use sluice_protocol::JobState;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::thread::sleep;

#[test]
fn ends_that_are_paused_past_their_lease_wake_and_overrun_nothing() {
    let scenario = Scenario::begin(6, 2);
    let records = scenario.records(9_000_000);
    scenario.ok("submit sort --reducers 6 records/*");
    for (ends, pause) in [(0..2, PAST_THE_LEASE), (0..1, PAST_THE_LEASE), (1..2, PAST_THE_SESSION)]
    {
        let ends = &scenario.a_fresh_transfer()[ends];
        scenario.inflict(ends.iter().copied().map(Fault::Pause));
        sleep(pause);
        scenario.inflict(ends.iter().copied().map(Fault::Resume));
        assert_eq!(scenario.status(1).state, JobState::Running);
    }
    scenario.ends_well(&records);
}

/// Strikes both ends of an upload that has seconds to go, while a job waits for the only slot.
fn a_long_transfer_loses_its_slot(harm: impl Fn([Node; 2]) -> [Vec<Fault>; 2]) {
    let scenario = Scenario::begin(4, 1);
    let records = scenario.records(3_000_000);
    fs::write(scenario.path("long"), Vec::from_iter((0..6_000_000).map(|_| rand::random::<u8>())))
        .unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| scenario.ok("data put long --block-size 6MB long"));
        scenario.await_bytes(1);
        scenario.ok("submit sort --reducers 4 records/*");
        until("the job waits for the one slot", || scenario.status(1).report.mapped_s.is_some());
        let upload = scenario.lab.transfers().unwrap()[0];
        let [begin, end] = harm([upload.from, upload.to]);
        scenario.inflict(begin);
        sleep(PAST_THE_SESSION);
        scenario.a_fresh_transfer();
        scenario.inflict(end);
    });
    assert!(scenario.lab.transfers().unwrap()[0].bytes < 6_000_000, "the upload was not cut short");
    scenario.ends_well(&records);
}

#[test]
fn ends_that_wake_when_their_slot_is_anothers_send_nothing() {
    a_long_transfer_loses_its_slot(|ends| {
        [ends.map(Fault::Pause).into(), ends.map(Fault::Resume).into()]
    });
}

/// No abort can reach them: only their own clocks can end the transfer.
#[test]
fn ends_that_lose_the_schedulers_but_not_each_other_stop_by_themselves() {
    a_long_transfer_loses_its_slot(|ends| {
        let (side, other) = (ends.into(), (0..3).map(Node::Scheduler).collect());
        [vec![Fault::Partition { side, other, one_way: false }], vec![Fault::Heal]]
    });
}

#[test]
fn two_workers_that_never_reach_each_other_cost_only_time() {
    let scenario = Scenario::with_rivals(Shape::new(5, 2, PORT_RATE));
    let records = scenario.records(3_000_000);
    scenario.inflict([Fault::Partition {
        side: vec![Node::Worker(0)],
        other: vec![Node::Worker(1)],
        one_way: false,
    }]);
    scenario.ok("submit sort --reducers 5 --token equal:1 records/*");
    scenario.ends_well(&records);
    assert!(scenario.lab.meter().unwrap().cut_packets > 0);
}

/// Uploads, remote reads, the shuffle, copies and downloads must all find another way.
fn all_goes_round(fault: impl Fn(&Scenario) -> Fault) {
    let scenario = Scenario::begin(5, 2);
    let records = scenario.records(2_000_000);
    scenario.inflict([fault(&scenario)]);
    scenario.ok("data put records --block-size 200kB records/*");
    scenario.ok("submit sort --reducers 5 data:records");
    scenario.ends_well(&records);
    assert!(scenario.lab.meter().unwrap().cut_packets > 0);
}

#[test]
fn a_worker_that_only_the_schedulers_ever_reach_costs_only_time() {
    all_goes_round(|scenario| {
        let mut other = Vec::from_iter(scenario.lab.shape().nodes());
        other.retain(|node| !matches!(node, Node::Scheduler(_) | Node::Worker(0)));
        Fault::Partition { side: vec![Node::Worker(0)], other, one_way: false }
    });
}

#[test]
fn a_worker_that_no_client_ever_reaches_costs_only_time() {
    all_goes_round(|scenario| {
        let other = (0..scenario.lab.shape().clients).map(Node::Client).collect();
        Fault::Partition { side: vec![Node::Worker(0)], other, one_way: true }
    });
}

#[test]
fn a_port_that_always_loses_a_fifth_of_its_packets_costs_only_time() {
    all_goes_round(|_| Fault::Loss(Node::Worker(0), 0.2));
}

/// It gives each line a key at random, so reducers that used different tries would lose or double it.
const SCATTER: &str = r#"awk -v seed=$RANDOM "BEGIN { srand(seed) } { print rand() \"\t\" \$0 }""#;

/// Writes the file `lines`, and returns its lines in order.
fn random_lines(scenario: &Scenario, count: usize) -> Vec<String> {
    let mut lines: Vec<_> =
        (0..count).map(|_| format!("{:032x}", rand::random::<u128>())).collect();
    fs::write(scenario.path("lines"), lines.join("\n")).unwrap();
    lines.sort_unstable();
    lines
}

fn has_scattered_each_once(scenario: &Scenario, lines: &[String]) {
    scenario.ok("wait 1 -o out");
    let output = String::from_utf8(scenario.parts("out")).unwrap();
    let mut found: Vec<_> = output.lines().map(|line| line.split_once('\t').unwrap().1).collect();
    found.sort_unstable();
    assert!(found == lines, "{} lines came out of {}, or others", found.len(), lines.len());
    scenario.kept_to_the_slots();
}

#[test]
fn a_mapper_that_left_with_half_of_its_segments_sent_is_counted_once() {
    for (leave, come_back) in
        [(Fault::Kill as fn(_) -> _, Fault::Restart as fn(_) -> _), (Fault::Pause, Fault::Resume)]
    {
        let scenario = Scenario::with_rivals(Shape::new(5, 2, PORT_RATE));
        let lines = random_lines(&scenario, 200_000);
        scenario
            .ok(&format!("submit stream --mapper '{SCATTER}' --reducers 5 --token equal:1 lines"));
        scenario.await_bytes(1_000_000);
        let [mapper, _] = scenario.a_fresh_transfer();
        scenario.inflict([leave(mapper)]);
        until("its input is mapped again", || scenario.status(1).report.remapped_bytes > 0);
        scenario.inflict([come_back(mapper)]);
        has_scattered_each_once(&scenario, &lines);
    }
}

/// A port carries each segment in about 12 ms, and the two slots need ten seconds for all.
#[test]
fn a_mapper_that_dies_when_sweeps_have_taken_half_of_its_partitions_is_counted_once() {
    const WORKERS: usize = 40;
    let scheduler_program = Some(Policy::Sweeps.scheduler().unwrap());
    let scenario =
        Scenario::of(Shape { scheduler_program, ..Shape::new(WORKERS, 2, PORT_RATE / 4) });
    let lines = random_lines(&scenario, 110_000);
    scenario.ok(&format!(
        "submit stream --mapper '{SCATTER}' --reducers {WORKERS} --token equal:1 lines"
    ));
    let receivers = || {
        let mut receivers = BTreeMap::<Node, BTreeSet<Node>>::new();
        for transfer in scenario.lab.transfers().unwrap() {
            receivers.entry(transfer.from).or_default().insert(transfer.to);
        }
        receivers
    };
    let mut mapper = None;
    until("a mapper has reached half of the reducers", || {
        mapper = receivers().into_iter().find(|(_, to)| to.len() >= WORKERS / 2);
        mapper.is_some()
    });
    let (mapper, _) = mapper.unwrap();
    scenario.inflict([Fault::Kill(mapper)]);
    assert!(scenario.lab.meter().unwrap().swept_transfers > 0);
    until("its input is mapped again", || scenario.status(1).report.remapped_bytes > 0);
    scenario.inflict([Fault::Restart(mapper)]);
    has_scattered_each_once(&scenario, &lines);
}

#[test]
fn wall_clocks_may_jump_either_way() {
    let scenario = Scenario::begin(5, 2);
    let records = scenario.records(4_000_000);
    scenario.ok("submit sort --reducers 5 records/*");
    for (bytes, sign) in [(500_000, 1), (1_500_000, -1)] {
        scenario.await_bytes(bytes);
        let offsets_ms = [3_600_000, -86_400_000, 5000].into_iter().cycle();
        scenario.inflict(
            scenario
                .lab
                .shape()
                .nodes()
                .zip(offsets_ms)
                .map(|(node, ms)| Fault::Clock(node, sign * ms)),
        );
        assert_eq!(scenario.status(1).state, JobState::Running);
    }
    scenario.ends_well(&records);
    assert_eq!(scenario.status(1).report.remapped_bytes, 0);
}
