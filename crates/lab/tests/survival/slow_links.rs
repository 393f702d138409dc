//! Transfers and control messages that are long for their link cost time, and the cluster says so.

use crate::scenario::{PORT_RATE, Scenario, until};
use sluice_lab::{Fault, Node, Shape};
use std::fs;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

/// A lab that shapes control traffic like any other, and whose worker has files to adopt.
fn with_small_files(count: usize) -> Scenario {
    let shape = Shape { schedulers: 5, control_ports: vec![7402], ..Shape::new(2, 2, PORT_RATE) };
    let scenario = Scenario::of(shape);
    let folder = scenario.lab.input_dir(Node::Worker(0)).join("small");
    fs::create_dir(&folder).unwrap();
    // The files differ, so that their hashes cannot be compressed.
    for file in (0..count).map(|number| number.to_string()) {
        fs::write(folder.join(&file).with_extension("txt"), &file).unwrap();
    }
    scenario
}

#[test]
fn a_leader_on_a_slow_link_commits_a_large_adoption_and_says_what_takes_so_long() {
    let scenario = with_small_files(6000);
    let term = scenario.nodes().term;
    scenario.inflict([Fault::SlowLink(scenario.lab.leader().unwrap(), Some(2_500_000 / 8))]);
    std::thread::scope(|scope| {
        let adoption = scope.spawn(|| scenario.ok("data adopt small small"));
        until("the leader says why its commit is slow", || {
            scenario.ok("nodes")["slow_commit"].as_str().is_some_and(|it| it.contains("receiving"))
        });
        assert_eq!(adoption.join().unwrap()["files"], 6000);
    });
    assert_eq!(scenario.nodes().term, term);
}

#[test]
fn a_worker_whose_one_message_outlasts_the_session_timeout_is_not_dropped() {
    let scenario = with_small_files(8000);
    scenario.inflict([Fault::SlowLink(Node::Worker(0), Some(50_000))]);
    let began = std::time::Instant::now();
    assert_eq!(scenario.ok("data adopt --timeout 2s small small")["files"], 8000);
    assert!(began.elapsed() > sluice_protocol::SESSION_TIMEOUT, "the link was not slow");
}

#[test]
fn a_job_ends_though_the_only_holder_of_its_input_has_a_crawling_link() {
    let scenario = Scenario::begin(4, 1);
    let folder = scenario.lab.input_dir(Node::Worker(1)).join("d");
    let records = sluice_cohort::Records::generate(&folder, 1, 100_000, 1).unwrap();
    scenario.ok("data adopt d d");
    scenario.inflict([Fault::SlowLink(Node::Worker(1), Some(40_000 / 8))]);
    scenario.ok("run sort data:d");
    assert_eq!(scenario.status(1).report.remapped_bytes, 0);
    scenario.inflict([Fault::SlowLink(Node::Worker(1), None)]);
    scenario.ok("wait 1 -o out");
    records.check(&scenario.path("out")).unwrap();
}

/// Strikes the ends of a long upload, while two more wait for the only slot. `harm` is given the
/// sender and the receiver.
fn nothing_crosses_late(port_rate: u64, harm: impl Fn(&Scenario, [Node; 2])) {
    let scenario = Scenario::of(Shape::new(6, 1, port_rate));
    let mut bytes = vec![0u8; 5 * port_rate as usize];
    rand::fill(&mut bytes[..]);
    fs::write(scenario.path("long"), bytes).unwrap();
    let put = |client: usize| {
        let mut put = scenario.lab.command(Node::Client(client), &scenario.program);
        put.args(["data", "put", "--block-size=64MB", &format!("set{client}")]);
        put.arg(scenario.path("long")).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let mut first = put(0);
    scenario.await_bytes(1);
    let upload = scenario.lab.transfers().unwrap()[0];
    let others = [1, 2].map(put);
    scenario.await_bytes(port_rate);
    harm(&scenario, [upload.from, upload.to]);
    sleep(Duration::from_secs(9));
    // Whatever is still to come crosses now, and must find its slot held.
    scenario.inflict([Fault::Heal, Fault::Resume(upload.from), Fault::Resume(upload.to)]);
    others.into_iter().for_each(|mut put| assert!(put.wait().unwrap().success()));
    first.wait().unwrap();
    scenario.kept_to_the_slots();
}

/// One packet takes 2.4 s, which is longer than a lease and its margin.
const CRAWLING: Option<u64> = Some(5000 / 8);

#[test]
fn a_crawling_port_keeps_its_slot_until_its_queue_is_empty() {
    nothing_crosses_late(2_500_000, |scenario, [sender, _]| {
        scenario.inflict([Fault::SlowLink(sender, CRAWLING)]);
    });
}

#[test]
fn a_crawling_port_keeps_its_slot_though_its_sender_is_paused() {
    nothing_crosses_late(2_500_000, |scenario, [sender, _]| {
        scenario.inflict([Fault::SlowLink(sender, CRAWLING), Fault::Pause(sender)]);
    });
}

#[test]
fn a_crawling_port_keeps_its_slot_though_its_sender_is_then_killed() {
    nothing_crosses_late(2_500_000, |scenario, [sender, _]| {
        scenario.inflict([Fault::SlowLink(sender, CRAWLING)]);
        sleep(Duration::from_secs(2));
        scenario.inflict([Fault::Kill(sender)]);
    });
}

#[test]
fn a_crawling_port_keeps_its_slot_under_a_new_leader() {
    nothing_crosses_late(2_500_000, |scenario, [sender, _]| {
        let leader = scenario.lab.leader().unwrap();
        scenario.inflict([Fault::SlowLink(sender, CRAWLING), Fault::Kill(leader)]);
    });
}

#[test]
fn a_crawling_port_keeps_its_slot_under_a_new_leader_though_its_client_is_paused() {
    nothing_crosses_late(2_500_000, |scenario, [sender, _]| {
        let leader = scenario.lab.leader().unwrap();
        scenario.inflict([Fault::SlowLink(sender, CRAWLING), Fault::Pause(sender)]);
        scenario.inflict([Fault::Kill(leader)]);
    });
}

#[test]
fn ends_that_are_paused_on_a_slow_link_keep_their_slot_under_a_new_leader() {
    nothing_crosses_late(12_500_000, |scenario, ends| {
        let leader = scenario.lab.leader().unwrap();
        scenario.inflict([Fault::SlowLink(ends[0], Some(100_000 / 8))]);
        scenario.inflict(ends.map(Fault::Pause).into_iter().chain([Fault::Kill(leader)]));
    });
}
