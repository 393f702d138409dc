//! A leader that cannot commit gives way, but only if another could do better.

use crate::rig::{A_WHILE, Cluster, eventually};
use rand::distr::{Alphanumeric, SampleString};
use std::thread::sleep;

/// A line that cannot be compressed much.
fn line_of(bytes: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), bytes)
}

#[test]
fn a_leader_whose_large_packets_are_dropped_gives_way() {
    std::thread::scope(|scope| {
        for size in [3, 5] {
            scope.spawn(move || {
                let cluster = Cluster::started(size);
                cluster.await_caught_up();
                cluster.commit("before");
                let (leader, line) = (cluster.leader(), line_of(10_000));
                cluster.narrow(&[leader]);
                cluster.commit(&line);
                assert_ne!(cluster.leader(), leader);
                cluster.narrow(&[]);
                cluster.commit("after");
                assert!(cluster.diary() == ["before", &line, "after"]);
            });
        }
    });
}

#[test]
fn a_leader_stays_and_says_why_if_no_other_could_commit_either() {
    let cluster = Cluster::started(3);
    let [leader, ..] = cluster.roles::<3>();
    let (terms, line) = (cluster.leaders(), line_of(10_000));
    cluster.narrow(&[1, 2, 3]);
    assert!(cluster.propose(leader, &line));
    sleep(4 * A_WHILE);
    let why = cluster.slow_commit(leader).unwrap();
    assert!(why.contains("MTU") && !why.contains("disk"), "{why}");
    cluster.narrow(&[]);
    eventually("the commit", || cluster.diary().contains(&line).then_some(()));
    assert_eq!(cluster.leaders(), terms);
}

#[test]
fn a_leader_stays_while_one_entry_takes_long_to_arrive() {
    let cluster = Cluster::started(3);
    cluster.roles::<3>();
    let terms = cluster.leaders();
    cluster.limit_rate(20_000);
    cluster.commit(&line_of(500_000));
    assert_eq!(cluster.leaders(), terms);
}
