//! The leader is lost while every slot is busy and many transfers wait.

use crate::scenario::{PAST_THE_SESSION, PORT_RATE, Scenario, until};
use sluice_lab::{Fault, Node, Shape};
use sluice_protocol::JobState;
use std::time::{Duration, SystemTime};

fn cut_off(leader: Node, other: Vec<Node>) -> [Fault; 2] {
    [Fault::Partition { side: vec![leader], other, one_way: false }, Fault::Heal]
}

fn killed(leader: Node) -> [Fault; 2] {
    [Fault::Kill(leader), Fault::Restart(leader)]
}

fn paused(leader: Node) -> [Fault; 2] {
    [Fault::Pause(leader), Fault::Resume(leader)]
}

/// Every worker sends a little to every other. Returns how many transfers waited when the leader
/// was lost.
fn nothing_is_redone(workers: u64, slots: u32, lose: impl Fn(Node) -> [Fault; 2]) -> u64 {
    let scenario = Scenario::with_rivals(Shape::new(workers as usize, slots, PORT_RATE));
    let bytes = workers * workers * if workers < 100 { 25_000 } else { 3000 };
    let records = scenario.records(bytes);
    let leader = scenario.lab.leader().unwrap();
    scenario.ok(&format!("submit sort --reducers {workers} --token equal:1 records/*"));
    until("all is mapped", || scenario.status(1).report.mapped_s.is_some());
    // A map that was redone would now fail the job.
    std::fs::remove_dir_all(scenario.path("records")).unwrap();
    scenario.await_bytes(bytes / 5);
    let (before, [begin, end]) = (scenario.nodes(), lose(leader));
    scenario.inflict([begin]);
    assert!(
        before.waiting_transfers > workers && scenario.lab.carried_bytes().unwrap() < bytes,
        "{before:?}"
    );

    // The old leader is back while the new one's grants are in use.
    std::thread::sleep(PAST_THE_SESSION);
    scenario.a_fresh_transfer();
    scenario.inflict([end]);
    scenario.ok("wait 1");
    let (report, carried) = (scenario.status(1).report, scenario.lab.carried_bytes().unwrap());
    // Framing, and the transfers that were cut short, come to far less than the fifth that was
    // delivered.
    assert!(
        carried < report.flushed_bytes + report.output_bytes + bytes / 20,
        "{carried} for {report:?}"
    );
    assert!(scenario.nodes().term > before.term);
    scenario.ends_well(&records);
    before.waiting_transfers
}

/// A lone scheduler keeps its term however long it stands still. Its workers hang up meanwhile, and
/// come back one by one.
#[test]
fn a_leader_that_has_stood_still_does_not_blame_its_workers() {
    let scenario = Scenario::with_rivals(Shape { schedulers: 1, ..Shape::new(16, 3, PORT_RATE) });
    let bytes = 16 * 16 * 25_000;
    let (records, leader) = (scenario.records(bytes), Node::Scheduler(0));
    scenario.ok("submit sort --reducers 16 --token equal:1 records/*");
    until("all is mapped", || scenario.status(1).report.mapped_s.is_some());
    scenario.await_bytes(bytes / 5);
    let (term, [pause, resume]) = (scenario.nodes().term, paused(leader));
    scenario.inflict([pause]);
    assert!(scenario.lab.carried_bytes().unwrap() < bytes, "the shuffle was over");
    std::thread::sleep(PAST_THE_SESSION);
    // One is slower to call again than a broken connection would be waited for.
    scenario.inflict([Fault::Pause(Node::Worker(0)), resume]);
    std::thread::sleep(Duration::from_secs(1));
    scenario.inflict([Fault::Resume(Node::Worker(0))]);

    scenario.ok("wait 1");
    let log = std::fs::read_to_string(scenario.lab.log(leader)).unwrap();
    assert!(log.contains("worker left"), "the pause was too short: {log}");
    for verdict in ["no new work", "a link is cut", "reach of other workers"] {
        assert!(!log.contains(verdict), "{log}");
    }
    assert_eq!((scenario.nodes().term, scenario.status(1).report.remapped_bytes), (term, 0));
    scenario.ends_well(&records);
}

#[test]
fn a_leader_dies() {
    nothing_is_redone(16, 3, killed);
}

/// Its successor is elected at once, while the last grants still run.
#[test]
fn a_leader_is_told_to_stop() {
    nothing_is_redone(16, 3, |leader| [Fault::Stop(leader), Fault::Restart(leader)]);
}

#[test]
fn a_leader_is_paused() {
    nothing_is_redone(16, 3, paused);
}

#[test]
fn a_leader_is_cut_off() {
    nothing_is_redone(16, 3, |leader| cut_off(leader, Vec::new()));
}

#[test]
fn a_leader_keeps_its_workers_and_loses_its_peers() {
    let peers = |leader| (0..3).map(Node::Scheduler).filter(|peer| *peer != leader).collect();
    nothing_is_redone(16, 3, |leader| cut_off(leader, peers(leader)));
}

#[test]
fn a_leader_that_keeps_its_peers_and_loses_its_workers_gives_way() {
    let scenario = Scenario::begin(3, 1);
    let (records, leader) = (scenario.records(1_000_000), scenario.lab.leader().unwrap());
    let other = scenario.lab.shape().worker_nodes().collect();
    scenario.inflict([Fault::Partition { side: vec![leader], other, one_way: false }]);
    scenario.ok("submit sort --reducers 3 records/*");
    until("another leads", || scenario.lab.leader().is_ok_and(|now| now != leader));
    scenario.ends_well(&records);
}

#[test]
fn a_client_that_is_cut_off_from_the_leader_is_served_through_a_follower() {
    let scenario = Scenario::begin(2, 1);
    let records = scenario.records(1_000_000);
    let (leader, other) = (scenario.lab.leader().unwrap(), vec![Node::Client(0)]);
    scenario.inflict([Fault::Partition { side: vec![leader], other, one_way: false }]);
    scenario.ok("submit sort --reducers 2 records/*");
    scenario.ends_well(&records);
}

#[test]
fn a_leader_whose_clock_falls_back_to_1970_refuses_nobody() {
    let scenario = Scenario::begin(2, 1);
    let second_day = SystemTime::UNIX_EPOCH + Duration::from_secs(86_400);
    let offset_ms = -(second_day.elapsed().unwrap().as_millis() as i64);
    scenario.inflict([Fault::Clock(scenario.lab.leader().unwrap(), offset_ms)]);
    let records = scenario.records(1_000_000);
    scenario.ok("submit sort --reducers 2 records/*");
    scenario.ends_well(&records);
}

#[test]
fn a_leader_is_elected_although_each_sync_outlasts_every_timeout() {
    let scenario = Scenario::begin(2, 1);
    let (leader, slow) = (scenario.lab.leader().unwrap(), Duration::from_millis(2100));
    scenario.inflict((0..3).map(|nth| Fault::SlowSync(Node::Scheduler(nth), slow)));
    scenario.inflict([Fault::Kill(leader)]);
    scenario.ok("admin slots 2 --timeout 100s");
}

// It shows that a change of leader under this load repeats no map; there is no measured gain. It is
// off for its size. Run it with `--ignored` after a change to failover. See journal/torture.md.
#[test]
#[ignore = "three labs of 180 workers at once, for three minutes"]
fn a_leader_is_lost_with_twenty_thousand_transfers_waiting() {
    std::thread::scope(|scope| {
        for lose in [killed, paused, |leader| cut_off(leader, Vec::new())] {
            scope.spawn(move || assert!(nothing_is_redone(180, 6, lose) >= 20_000));
        }
    });
}

#[test]
fn a_new_leader_goes_on_with_the_job_that_was_running_and_starts_no_other() {
    let scheduler_flags = vec!["--max-running=1".into()];
    let scenario = Scenario::of(Shape { scheduler_flags, ..Shape::new(4, 1, PORT_RATE) });
    let records = scenario.records(4_000_000);
    scenario.ok("submit sort --reducers 4 records/*");
    scenario.ok("submit sort --priority 9 records/*");
    scenario.await_bytes(1);
    scenario.inflict([Fault::Kill(scenario.lab.leader().unwrap())]);
    until("the first job runs again", || scenario.status(1).state == JobState::Running);
    assert_eq!(scenario.ok("cancel 2")["report"]["input_bytes"], 0, "the second job was started");
    scenario.ends_well(&records);
}

#[test]
fn every_process_is_killed_at_once() {
    let scenario = Scenario::begin(5, 2);
    let records = scenario.records(3_000_000);
    scenario.ok("data put records --block-size 200kB records/*");
    scenario.ok("submit sort --reducers 5 data:records");
    scenario.await_bytes(scenario.lab.carried_bytes().unwrap() + 1_000_000);
    assert_eq!(scenario.status(1).state, JobState::Running);
    let servers = || scenario.lab.shape().nodes().filter(|node| !matches!(node, Node::Client(_)));
    scenario.inflict(servers().map(Fault::Kill).chain(servers().map(Fault::Restart)));
    scenario.ends_well(&records);
}
