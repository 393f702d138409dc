//! Two processes with one id.

use crate::rig::{A_WHILE, Cluster, Diary, Running, eventually};
use sluice_consensus::{Config, Member, MemberId};
use std::fs;
use std::sync::Arc;
use std::thread::sleep;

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

#[test]
fn replacements_of_most_members_do_not_vote_while_the_old_ones_may() {
    replacements_wait(|_, _, _| {});
}

#[test]
fn nor_do_they_if_they_have_copies_of_the_old_folders() {
    replacements_wait(|cluster, id, folder| {
        fs::create_dir(folder).unwrap();
        fs::write(folder.join("raft.redb"), cluster.copy_running_disk(id)).unwrap();
    });
}

/// Snapshots of their disks would look the same.
#[test]
fn most_members_do_not_vote_at_new_addresses_even_with_the_same_files() {
    let mut cluster = Cluster::started(3);
    cluster.commit("before");
    cluster.await_caught_up();
    [1, 2].into_iter().for_each(|id| cluster.kill(id));
    for id in [1, 2] {
        cluster.start_with(id, |config, at| _ = config.members.insert(id, at.to_string()));
    }
    let waits = |id| cluster.member(id).why_no_leader().lacks_admission;
    eventually("both wait for an operator", || (waits(1) && waits(2)).then_some(()));
}

#[test]
fn one_member_may_move_with_a_copy_of_its_folder() {
    let mut cluster = Cluster::started(3);
    cluster.commit("before");
    let [moved, _, _] = cluster.roles();
    cluster.kill(moved);
    let copy = cluster.copy_running_disk(moved);
    cluster.start_with(moved, |config, address| {
        config.members.insert(moved, address.to_string());
        config.folder.set_extension("copy");
        fs::create_dir(&config.folder).unwrap();
        fs::write(config.folder.join("raft.redb"), copy).unwrap();
    });
    cluster.await_caught_up();
    cluster.commit("after");
    assert_eq!(cluster.diary(), ["before", "after"]);
}

fn replacements_wait(fill: impl Fn(&Cluster, MemberId, &std::path::Path)) {
    let cluster = Cluster::started(3);
    cluster.commit("before");
    let [leader, follower, witness] = cluster.roles();
    cluster.cut_off(&[witness]);
    // Each reaches the witness and the other replacement, which it finds once that has called.
    let replace = |id, other, at: String| {
        cluster.launch(id, |config, address| {
            config.folder.set_extension("new");
            fill(&cluster, id, &config.folder);
            let members =
                [(id, address.to_string()), (other, at), (witness, cluster.address(witness))];
            config.members = members.into();
        })
    };
    let first = replace(leader, follower, "127.0.0.1:1".into());
    let second = replace(follower, leader, first.address.to_string());
    let replacements = [&first.member, &second.member];
    eventually("both have decided", || {
        let has_decided = |new: &&Arc<Member<Diary>>| {
            new.status().caught_up || new.why_no_leader().lacks_admission
        };
        replacements.iter().all(has_decided).then_some(())
    });
    cluster.commit("late");
    assert!(replacements.iter().all(|new| !new.status().caught_up), "there are two quorums");
}

/// Starts a second process as `id`, which reaches only `witness` and presumes the third member lost.
/// It must not vote, since the first process and the third member may be a quorum.
fn is_refused_the_override(
    cluster: &Cluster,
    [lost, witness, id]: [MemberId; 3],
    adjust: impl FnOnce(&mut Config),
) {
    cluster.cut_off(&[witness]);
    let new = cluster.launch(id, |config, address| {
        let nowhere = "127.0.0.1:1".to_owned();
        config.members =
            [(lost, nowhere), (witness, cluster.address(witness)), (id, address.to_string())]
                .into();
        config.presume_lost = [lost].into();
        adjust(config);
    });
    sleep(2 * A_WHILE);
    assert!(!new.member.status().caught_up && !cluster.leaders().contains_key(&witness));
}

#[test]
fn a_replacement_cannot_presume_lost_those_with_whom_its_predecessor_has_a_quorum() {
    let cluster = Cluster::started(3);
    cluster.commit("before");
    is_refused_the_override(&cluster, cluster.roles(), |it| _ = it.folder.set_extension("empty"));
}

#[test]
fn nor_can_a_copy_of_the_folder_of_a_member_that_runs() {
    let cluster = Cluster::started(3);
    cluster.commit("before");
    let roles @ [_, _, id] = cluster.roles();
    let copy = cluster.copy_running_disk(id);
    is_refused_the_override(&cluster, roles, |config| {
        config.folder.set_extension("copy");
        fs::create_dir(&config.folder).unwrap();
        fs::write(config.folder.join("raft.redb"), copy).unwrap();
    });
}

#[test]
fn nor_can_the_folder_of_a_member_that_has_been_replaced() {
    let mut cluster = Cluster::started(3);
    cluster.commit("before");
    let roles @ [_, _, id] = cluster.roles();
    eventually("it has a log", || {
        cluster.member(id).read_local(|it| it.has("before")).then_some(())
    });
    cluster.kill(id);
    cluster.start_with(id, |config, _| _ = config.folder.set_extension("new"));
    cluster.await_caught_up();
    is_refused_the_override(&cluster, roles, |_| {});
}

#[test]
fn a_member_with_its_own_folder_may_presume_another_lost_after_it_has_waited_in_vain() {
    let mut cluster = Cluster::started(3);
    cluster.commit("before");
    let [_, waiting, lost] = cluster.roles();
    cluster.kill(lost);
    cluster.commit("without it");
    cluster.kill(waiting);
    cluster.start(waiting);
    sleep(A_WHILE / 5);
    cluster.kill(waiting);
    cluster.start_with(waiting, |config, _| config.presume_lost = [lost].into());
    cluster.commit("after");
    assert_eq!(cluster.diary(), ["before", "without it", "after"]);
}
