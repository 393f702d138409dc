//! A state that takes several messages reaches the members that lack it.
//!
//! `STATE_MB=1200` tries one that is over the limit of a message.

use crate::rig::{Cluster, eventually};
use sluice_consensus::MemberId;

/// No two of its pieces are equal.
fn long_line() -> String {
    let megabytes = std::env::var("STATE_MB").map_or(4, |text| text.parse().unwrap());
    String::from_iter((0..megabytes * 1000).map(|kilobyte: u32| format!("{kilobyte:1000}")))
}

/// Commits a line, and then more entries than the log keeps.
fn compact(cluster: &Cluster, line: &str) {
    cluster.commit(line);
    (0..700).for_each(|number| cluster.commit(&number.to_string()));
}

fn await_line(cluster: &Cluster, member: MemberId, line: &str) {
    let has_it = || cluster.member(member).read_local(|diary| diary.has(line));
    eventually("the member has the line", || has_it().then_some(()));
}

#[test]
fn a_laggard_is_sent_a_snapshot_in_pieces() {
    let cluster = Cluster::started(3);
    let [_, _, laggard] = cluster.roles();
    let line = long_line();
    cluster.cut_off(&[laggard]);
    compact(&cluster, &line);
    cluster.cut_off(&[]);
    await_line(&cluster, laggard, &line);
}

#[test]
fn a_member_with_an_empty_disk_copies_a_snapshot_in_pieces() {
    let mut cluster = Cluster::started(3);
    let [_, _, replaced] = cluster.roles();
    let line = long_line();
    cluster.kill(replaced);
    std::fs::remove_file(cluster.disk(replaced)).unwrap();
    compact(&cluster, &line);
    cluster.start(replaced);
    await_line(&cluster, replaced, &line);
}
