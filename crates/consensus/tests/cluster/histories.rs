//! Disks of another cluster, or from the other side of a restore or a rollback.

use crate::rig::{A_WHILE, Cluster, eventually};
use std::fs;
use std::thread::sleep;

/// Commits these lines, each in a term of its own.
fn commit_in_new_terms(cluster: &mut Cluster, lines: &[&str]) {
    for line in lines {
        cluster.await_caught_up();
        let leader = cluster.leader();
        cluster.kill(leader);
        cluster.commit(line);
        cluster.start(leader);
    }
    cluster.await_caught_up();
}

#[test]
fn a_cluster_that_was_founded_by_mistake_overwrites_no_real_log() {
    let mut cluster = Cluster::started(3);
    ["origin 1", "precious"].into_iter().for_each(|line| cluster.commit(line));
    cluster.back_up(1);
    let real = cluster.take_disks();
    (1..=3).for_each(|id| cluster.start(id));
    commit_in_new_terms(&mut cluster, &["origin 2", "a", "b"]);

    cluster.restart_with_disk(1, &real[&1]);
    sleep(A_WHILE);
    assert!(!cluster.caught_up(1));
    [2, 3].into_iter().for_each(|id| cluster.restart_with_disk(id, &real[&id]));
    assert_eq!(cluster.diary(), ["origin 1", "precious"]);
}

/// Returns one disk of a history that has high terms to a cluster that has gone on without it.
fn a_stray_disk_catches_up(lost: &[&str], current: &[&str]) {
    let mut cluster = Cluster::started(3);
    commit_in_new_terms(&mut cluster, lost);
    let stray = cluster.take_disks();
    (1..=3).for_each(|id| cluster.start(id));
    current.iter().for_each(|line| cluster.commit(line));
    let [leader, returning, _] = cluster.roles();

    cluster.restart_with_disk(returning, &stray[&returning]);
    cluster.await_caught_up();
    cluster.kill(leader);
    assert_eq!(cluster.diary(), current);
    // It may have kept others on the way, each time that it had missed a mark.
    let kept = |number| cluster.disk(returning).with_extension(format!("redb.replaced-{number}"));
    let latest = (1..).map_while(|number| fs::read(kept(number)).ok()).last().unwrap();
    assert!(latest.windows(9).any(|bytes| bytes == b"abandoned"));
}

#[test]
fn a_disk_from_before_a_restore_catches_up_and_its_log_is_kept() {
    a_stray_disk_catches_up(&["origin 1", "abandoned", "a"], &["origin 1 2", "precious"]);
}

#[test]
fn a_disk_from_before_a_rollback_catches_up_and_its_log_is_kept() {
    let lost = ["origin 1", "start 1", "abandoned", "a"];
    a_stray_disk_catches_up(&lost, &["origin 1", "start 2", "precious"]);
}

/// Starts all members at once, one of them with a disk of a history that has high terms and no marks.
fn start_with_an_unmarked_stray(lost: &[&str], current: &[&str]) -> Cluster {
    let mut cluster = Cluster::started(3);
    commit_in_new_terms(&mut cluster, lost);
    let stray = cluster.take_disks();
    (1..=3).for_each(|id| cluster.start(id));
    current.iter().for_each(|line| cluster.commit(line));
    let has_all = |id| cluster.member(id).read_local(|it| it.has("precious"));
    eventually("all have applied it", || (1..=3).all(has_all).then_some(()));
    let mut disks = cluster.take_disks();
    disks.insert(3, stray[&3].clone());
    disks.iter().for_each(|(id, disk)| cluster.restart_with_disk(*id, disk));
    cluster
}

#[test]
fn a_disk_from_before_a_restore_that_left_no_mark_overwrites_no_log() {
    let current = ["origin 1", "epoch 7", "precious"];
    let mut cluster = start_with_an_unmarked_stray(&["origin 1", "epoch 0", "a", "b"], &current);
    sleep(A_WHILE);
    assert!(!(1..=3).any(|id| cluster.caught_up(id)));
    cluster.kill(3);
    fs::remove_file(cluster.disk(3)).unwrap();
    cluster.start(3);
    assert_eq!(cluster.diary(), current);
}

#[test]
fn a_disk_from_before_a_rollback_that_left_no_mark_catches_up() {
    let current = ["origin 1", "epoch 0", "epoch 7", "precious"];
    let cluster = start_with_an_unmarked_stray(&["origin 1", "epoch 0", "a", "b"], &current);
    assert_eq!(cluster.diary(), current);
}

/// One of three has missed a cold start of the old release, and the others' logs no longer reach back to
/// it. This is expected to fail: see the known issues.
#[test]
#[should_panic = "they wait for an operator"]
fn a_disk_that_has_only_missed_a_cold_start_that_left_no_mark_catches_up() {
    let mut cluster = Cluster::started(3);
    let commit_on = |cluster: &Cluster, members, line| {
        cluster.commit(line);
        let has_it = |id| cluster.member(id).read_local(|it| it.has(line));
        eventually("all have applied it", || (1..=members).all(has_it).then_some(()));
    };
    cluster.commit("origin 1");
    cluster.commit("epoch 0");
    // A member may forget that its last entry was committed.
    ["old", "older"].into_iter().for_each(|line| commit_on(&cluster, 3, line));
    cluster.kill(3);
    cluster.commit("epoch 7");
    // So many more entries than the log keeps that it is compacted twice.
    (0..1200).for_each(|line| cluster.commit(&line.to_string()));
    commit_on(&cluster, 2, "precious");
    (1..=2).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    sleep(A_WHILE);
    assert!((1..=3).any(|id| cluster.caught_up(id)), "they wait for an operator");
    cluster.await_caught_up();
    assert!(cluster.diary().contains(&"precious".into()));
}

/// The clone of a leader fills its term with other entries than the original does.
#[test]
fn a_member_keeps_its_log_and_stops_if_its_leader_has_another_entry_of_the_same_term_and_index() {
    let commit_first = |line| {
        let cluster = Cluster::started(3);
        cluster.commit(line);
        let has_it = |id| cluster.member(id).read_local(|it| it.has(line));
        eventually("all have applied it", || (1..=3).all(has_it).then_some(()));
        // Each term begins with an entry, so with only one the line has the same index everywhere.
        let terms = Vec::from_iter(cluster.records.lock().unwrap().iter().map(|it| it.term));
        (terms, cluster)
    };
    let mut rivals = std::collections::BTreeMap::new();
    let (mut cluster, rival) = loop {
        let (terms, mut rival) = commit_first("rival");
        // No term may begin while they are being stopped.
        rival.cut_off(&[1, 2, 3]);
        rivals.insert(terms, rival.take_disks());
        let (terms, cluster) = commit_first("own");
        if let Some(rival) = rivals.remove(&terms).filter(|_| terms.len() == 1) {
            break (cluster, rival);
        }
    };
    let [_, follower, _] = cluster.roles();
    cluster.restart_with_disk(follower, &rival[&follower]);
    cluster.await_caught_up();
    cluster.commit("next");
    let has = |line| cluster.member(follower).read_local(|it| it.has(line));
    eventually("it stops or goes on", || {
        (has("next") || cluster.failure(follower).is_some()).then_some(())
    });
    assert!(!(has("next") && has("rival")), "it follows the leader with another state");
    let kept = fs::read_dir(cluster.config(follower).folder).unwrap().map(|it| it.unwrap().path());
    let mut kept = kept.filter(|it| *it != cluster.disk(follower)).flat_map(fs::read);
    assert!(kept.any(|log| log.windows(5).any(|bytes| bytes == b"rival")));
}
