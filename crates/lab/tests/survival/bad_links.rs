//! Links that pass small packets and drop large ones, or that lose some of all.

use crate::scenario::Scenario;
use sluice_lab::{Fault, Node};
use std::time::Duration;

/// The short records with which a broken transfer goes on still pass.
const WRONG_MTU: u32 = 1400;

fn leader_has_logged(scenario: &Scenario, words: &str) -> bool {
    let log = |node| std::fs::read_to_string(scenario.lab.log(node)).unwrap();
    scenario.lab.shape().scheduler_nodes().any(|node| log(node).contains(words))
}

#[test]
fn a_job_goes_round_a_wrong_mtu_between_two_halves() {
    let scenario = Scenario::begin(6, 2);
    let records = scenario.records(6_000_000);
    let halves = [0..3, 3..6].map(|half| half.map(Node::Worker).collect());
    scenario.inflict([Fault::DropLarge(halves, WRONG_MTU)]);
    scenario.ok("submit sort --reducers 6 records/*");
    scenario.ends_well(&records);
    assert!(leader_has_logged(&scenario, "check the MTU"));
}

#[test]
fn a_job_ends_though_every_port_loses_packets() {
    let scenario = Scenario::begin(8, 4);
    let records = scenario.records(1_000_000);
    scenario.inflict(scenario.lab.shape().worker_nodes().map(|node| Fault::Loss(node, 0.05)));
    scenario.ok("run sort --reducers 8 records/*");
    scenario.inflict([Fault::Heal]);
    scenario.ok("wait 1 -o out");
    records.check(&scenario.path("out")).unwrap();
    assert!(scenario.lab.meter().unwrap().peak_transfers <= scenario.lab.shape().slots);
}

/// `harm` is given the leader and its followers.
fn the_leader_gives_way(harm: impl Fn(Node, [Node; 2]) -> Vec<Fault>) {
    let scenario = Scenario::begin(3, 1);
    let (records, leader) = (scenario.records(1_000_000), scenario.lab.leader().unwrap());
    let followers = scenario.lab.shape().scheduler_nodes().filter(|node| *node != leader);
    scenario.inflict(harm(leader, Vec::from_iter(followers).try_into().unwrap()));
    scenario.ok("run sort --reducers 48 --timeout 300s records/*");
    assert_ne!(scenario.lab.leader().unwrap(), leader);
    scenario.ends_well(&records);
}

#[test]
fn a_leader_whose_large_packets_reach_no_follower_gives_way() {
    the_leader_gives_way(|leader, followers| {
        vec![Fault::DropLarge([vec![leader], followers.into()], WRONG_MTU)]
    });
}

#[test]
fn a_leader_whose_disk_hangs_while_it_is_cut_from_one_follower_gives_way() {
    the_leader_gives_way(|leader, [follower, _]| {
        let cut = Fault::Partition { side: vec![leader], other: vec![follower], one_way: false };
        vec![cut, Fault::SlowSync(leader, Duration::from_secs(3600))]
    });
}
