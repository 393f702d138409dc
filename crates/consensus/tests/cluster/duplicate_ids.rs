//! Two processes with one id.

use crate::rig::{Cluster, Running, eventually};
use sluice_consensus::MemberId;

/// Starts a second process as a member, with an empty disk, on a machine that no cut affects.
fn duplicate_of(cluster: &Cluster, id: MemberId) -> Running {
    cluster.launch(id, |config, address| {
        config.folder.set_extension("duplicate");
        config.members.iter_mut().for_each(|(peer, at)| *at = cluster.address(*peer));
        config.members.insert(id, address.to_string());
    })
}

#[test]
fn a_duplicate_of_a_running_member_stops_before_it_takes_part() {
    let cluster = Cluster::started(3);
    let [leader, follower, _] = cluster.roles();
    for id in [leader, follower] {
        let duplicate = duplicate_of(&cluster, id);
        assert!(eventually("a refusal", || duplicate.failure()).contains("another process"));
        assert!(!duplicate.member.status().caught_up);
    }
    cluster.commit("after");
    assert!((1..=3).all(|id| cluster.failure(id).is_none()));
}

#[test]
fn a_member_that_was_replaced_while_out_of_reach_stops_when_it_is_back() {
    for role in 0..2 {
        let cluster = Cluster::started(3);
        let old = cluster.roles::<3>()[role];
        cluster.cut_off(&[old]);
        let new = duplicate_of(&cluster, old);
        eventually("the replacement catches up", || new.member.status().caught_up.then_some(()));
        // Even if the replacement is now out of reach in its turn, it may be voting somewhere.
        assert_eq!(new.failure(), None);
        drop(new);
        cluster.cut_off(&[]);
        assert!(
            eventually("the old one stops", || cluster.failure(old)).contains("another process")
        );
        cluster.commit("after");
    }
}

#[test]
fn a_member_that_was_replaced_is_refused_by_peers_that_have_restarted_since() {
    let mut cluster = Cluster::started(3);
    let [lagging, informed, old] = cluster.roles();
    cluster.cut_off(&[old]);
    let new = duplicate_of(&cluster, old);
    eventually("the replacement catches up", || new.member.status().caught_up.then_some(()));
    // Whatever they have heard by now is synced with this.
    cluster.commit("replaced");
    drop(new);
    // Both are down at once, so that neither can learn it from the other's memory.
    [lagging, informed].into_iter().for_each(|id| cluster.kill(id));
    for id in [lagging, informed] {
        cluster.start_with(id, |config, _| config.presume_lost = [old].into());
    }
    cluster.await_caught_up();
    cluster.cut_off(&[informed]);
    assert!(eventually("the old one stops", || cluster.failure(old)).contains("another process"));
}
