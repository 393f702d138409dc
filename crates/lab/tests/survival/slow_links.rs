//! Transfers and control messages that are long for their link cost time, and the cluster says so.

use crate::scenario::{PORT_RATE, Scenario, until};
use sluice_lab::{Fault, Node, Shape};
use std::fs;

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
