//! A slow link costs time in proportion to the bytes, and nothing else.

use crate::rig::Cluster;

/// At this rate, one line of [`long_line`] takes six seconds.
const BYTES_PER_S: u32 = 50_000;

fn long_line() -> String {
    "x".repeat(300_000)
}

#[test]
fn a_large_change_is_committed_in_its_first_term() {
    let cluster = Cluster::started(5);
    cluster.roles::<5>();
    let terms = cluster.leaders();
    cluster.limit_rate(BYTES_PER_S);
    cluster.commit(&long_line());
    assert_eq!(cluster.leaders(), terms);
}

#[test]
fn a_laggard_is_sent_a_large_snapshot() {
    let cluster = Cluster::started(3);
    let [_, follower, laggard] = cluster.roles();
    cluster.cut_off(&[laggard]);
    cluster.commit(&long_line());
    // More entries than the log keeps.
    (0..700).for_each(|line| cluster.commit(&line.to_string()));
    cluster.limit_rate(BYTES_PER_S);
    cluster.cut_off(&[follower]);
    cluster.commit("with the laggard's help");
}
