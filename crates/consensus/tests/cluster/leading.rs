//! Elections, terms and the log, while every disk remembers.

use crate::rig::{A_WHILE, Cluster, eventually};
use std::thread::sleep;

#[test]
fn clusters_of_each_size_found_themselves_and_survive_a_restart_of_all() {
    for size in [1, 3, 5] {
        let mut cluster = Cluster::started(size);
        cluster.commit("before");
        (1..=size).for_each(|id| cluster.kill(id));
        (1..=size).for_each(|id| cluster.start(id));
        cluster.commit("after");
        assert_eq!(cluster.diary(), ["before", "after"]);
    }
}

#[test]
fn five_outlive_two_leaders() {
    let mut cluster = Cluster::started(5);
    cluster.await_caught_up();
    for line in ["first", "second"] {
        cluster.commit(line);
        cluster.kill(cluster.leader());
    }
    assert_eq!(cluster.diary(), ["first", "second"]);
}

#[test]
fn a_leader_that_is_cut_off_commits_nothing_and_does_not_depose_its_successor() {
    let cluster = Cluster::started(3);
    let [old, _, _] = cluster.roles();
    cluster.cut_off(&[old]);
    assert!(cluster.propose(old, "in vain"));
    cluster.commit("elsewhere");
    eventually("the old term ends", || (!cluster.leaders().contains_key(&old)).then_some(()));
    let successor = cluster.leaders();
    cluster.cut_off(&[]);
    sleep(A_WHILE);
    assert_eq!(cluster.leaders(), successor);
    assert_eq!(cluster.diary(), ["elsewhere"]);
}

#[test]
fn a_follower_that_was_cut_off_deposes_nobody() {
    let cluster = Cluster::started(3);
    let [_, follower, _] = cluster.roles();
    let terms = cluster.leaders();
    cluster.cut_off(&[follower]);
    sleep(A_WHILE);
    cluster.cut_off(&[]);
    sleep(A_WHILE);
    assert_eq!(cluster.leaders(), terms);
}

#[test]
fn a_leader_whose_quorum_returns_serves_again_only_in_a_later_term() {
    let mut cluster = Cluster::started(3);
    let [leader, b, c] = cluster.roles();
    let term = cluster.leaders()[&leader];
    cluster.kill(b);
    cluster.kill(c);
    eventually("the term ends", || cluster.leaders().is_empty().then_some(()));
    cluster.start(b);
    cluster.start(c);
    cluster.commit("resumed");
    assert!(cluster.leaders()[&cluster.leader()] > term);
}

#[test]
fn a_huge_change_costs_no_election_and_reaches_a_laggard_in_a_snapshot() {
    let mut cluster = Cluster::started(3);
    let [leader, follower, laggard] = cluster.roles();
    let terms = cluster.leaders();
    cluster.cut_off(&[laggard]);
    let mut lines = vec!["x".repeat(40 << 20)];
    // More entries than the log keeps.
    lines.extend((0..700).map(|line| line.to_string()));
    lines.iter().for_each(|line| cluster.commit(line));
    assert_eq!(cluster.leaders(), terms);

    // Only the leader and the laggard have the last line, so only the laggard can succeed.
    cluster.cut_off(&[follower]);
    lines.push("last".into());
    cluster.commit("last");
    cluster.kill(leader);
    cluster.cut_off(&[leader]);
    assert_eq!(cluster.leader(), laggard);
    assert!(cluster.diary() == lines);

    // A snapshot is also what an empty disk is given, and what a restart starts from.
    cluster.kill(follower);
    cluster.kill(laggard);
    cluster.cut_off(&[]);
    std::fs::remove_file(cluster.disk(leader)).unwrap();
    (1..=3).for_each(|id| cluster.start(id));
    cluster.await_caught_up();
    cluster.kill(laggard);
    assert!(cluster.diary() == lines);
}

#[test]
fn a_leader_hands_over_to_the_follower_that_stranded_nodes_reach() {
    let cluster = Cluster::started(3);
    cluster.commit("before");
    eventually("the sought follower leads", || {
        let [leader, sought, _] = cluster.roles();
        (1..=3).for_each(|id| cluster.member(id).report_stranded(u32::from(id == sought)));
        (cluster.member(leader).most_sought()? == (sought, 1)).then_some(())?;
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(cluster.member(leader).hand_over(sought));
        sleep(A_WHILE);
        cluster.leaders().contains_key(&sought).then_some(())
    });
    assert_eq!(cluster.diary(), ["before"]);
}
