//! Members that come back with an old, empty or damaged disk.

use crate::rig::{A_WHILE, Cluster, Diary, eventually};
use sluice_consensus::{Member, MemberId};
use std::fs;
use std::thread::sleep;

/// Commits "precious" on two of three members, stops all, and rolls one of the two back. Returns
/// the member that still has it, the one that forgot it, and the one that never saw it.
fn one_copy_left() -> (Cluster, [MemberId; 3]) {
    one_copy_left_after(Cluster::back_up)
}

fn one_copy_left_after(
    back_up: impl FnOnce(&mut Cluster, MemberId) -> Vec<u8>,
) -> (Cluster, [MemberId; 3]) {
    let mut cluster = Cluster::started(3);
    cluster.commit("early");
    let [intact, forgetful, absent] = cluster.roles();
    let backup = back_up(&mut cluster, forgetful);
    cluster.kill(absent);
    cluster.commit("precious");
    cluster.kill(intact);
    cluster.kill(forgetful);
    fs::write(cluster.disk(forgetful), backup).unwrap();
    (cluster, [intact, forgetful, absent])
}

#[test]
fn a_rolled_back_disk_waits_for_the_last_copy_of_a_commit() {
    let (mut cluster, [intact, forgetful, absent]) = one_copy_left();
    cluster.start(forgetful);
    cluster.start(absent);
    sleep(A_WHILE);
    assert!(cluster.leaders().is_empty() && !cluster.caught_up(forgetful));

    cluster.start(intact);
    cluster.await_caught_up();
    cluster.kill(intact);
    assert_eq!(cluster.diary(), ["early", "precious"]);
}

/// The same scenario with the wait turned off, which is plain Raft, and what the override risks. The
/// disk goes back within the life of one process, so that no peer can tell.
#[test]
fn without_the_wait_a_rolled_back_disk_loses_a_commit() {
    let (mut cluster, [intact, forgetful, absent]) = one_copy_left_after(|cluster, id| {
        await_applied(cluster, id, "early");
        cluster.copy_running_disk(id)
    });
    for id in [forgetful, absent] {
        cluster.start_with(id, |config, _| config.presume_lost = [intact].into());
    }
    cluster.commit("late");
    assert_eq!(cluster.diary(), ["early", "late"]);
}

#[test]
fn an_empty_disk_does_not_vote_for_a_running_member_that_missed_a_commit() {
    let mut cluster = Cluster::started(3);
    let [intact, wiped, absent] = cluster.roles();
    cluster.cut_off(&[absent]);
    cluster.commit("precious");
    cluster.kill(wiped);
    fs::remove_file(cluster.disk(wiped)).unwrap();
    cluster.cut_off(&[intact]);
    cluster.start(wiped);
    sleep(A_WHILE);
    assert!(!cluster.leaders().contains_key(&absent) && !cluster.caught_up(wiped));

    cluster.cut_off(&[]);
    cluster.commit("late");
    assert_eq!(cluster.diary(), ["precious", "late"]);
}

/// The survivor may have missed a commit, whether it led or followed, and cannot know.
#[test]
fn when_most_members_start_again_the_next_leader_knows_that_commits_may_be_lost() {
    for survivor in [0, 1] {
        let mut cluster = Cluster::started(3);
        cluster.commit("early");
        let mut others = cluster.roles::<3>().to_vec();
        others.remove(survivor);
        let term = cluster.leaders().into_values().max().unwrap_or(1);
        // One at a time, they lose nothing.
        others.iter().for_each(|&id| drop(cluster.back_up(id)));
        cluster.commit("middle");
        assert!(cluster.running_since(cluster.leader()) <= term);

        let term = cluster.leaders().into_values().max().unwrap_or(term);
        others.iter().for_each(|&id| cluster.kill(id));
        others.iter().for_each(|&id| cluster.start(id));
        cluster.await_caught_up();
        cluster.commit("late");
        assert!((1..=3).all(|id| cluster.running_since(id) > term));
        assert!(cluster.leaders().into_values().all(|later| later > term));
    }
}

#[test]
fn one_disk_restores_two_empty_ones_but_only_by_force() {
    let mut cluster = Cluster::started(3);
    cluster.commit("precious");
    let [survivor, b, c] = cluster.roles();
    (1..=3).for_each(|id| cluster.kill(id));
    [b, c].iter().for_each(|&id| fs::remove_file(cluster.disk(id)).unwrap());
    (1..=3).for_each(|id| cluster.start(id));
    let is_refused = |id| cluster.member(id).why_no_leader().lacks_admission;
    eventually("both are refused", || (is_refused(b) && is_refused(c)).then_some(()));
    assert!(!cluster.caught_up(b) && !cluster.caught_up(c));

    cluster.kill(b);
    cluster.start_with(b, |config, _| config.force_join = true);
    cluster.await_caught_up();
    cluster.kill(survivor);
    assert_eq!(cluster.diary(), ["precious"]);
}

#[test]
fn a_member_is_replaced_at_a_new_address_while_the_others_run() {
    let mut cluster = Cluster::started(3);
    cluster.commit("before");
    let [_, other, replaced] = cluster.roles();
    cluster.kill(replaced);
    fs::remove_file(cluster.disk(replaced)).unwrap();
    cluster.start_with(replaced, |config, address| {
        drop(config.members.insert(replaced, address.to_string()))
    });
    cluster.forget_address(replaced);
    cluster.await_caught_up();
    assert_eq!(cluster.address_named_by(other, replaced), cluster.address(replaced));
    cluster.kill(other);
    cluster.commit("after");
    assert_eq!(cluster.diary(), ["before", "after"]);
}

#[test]
fn of_five_one_rejoins_while_another_is_down() {
    let mut cluster = Cluster::started(5);
    let [_, down, wiped, third, _] = cluster.roles();
    cluster.commit("before");
    cluster.kill(down);
    cluster.kill(wiped);
    fs::remove_file(cluster.disk(wiped)).unwrap();
    cluster.start(wiped);
    cluster.await_caught_up();
    cluster.kill(third);
    cluster.commit("after");
    assert_eq!(cluster.diary(), ["before", "after"]);
}

/// The first to catch up must not begin a term that too few can finish, since the others could then
/// no longer do without the member that is gone.
fn of_five_most_start_again_in_turn_while_one_is_gone(survivors: usize) {
    let mut cluster = Cluster::started(5);
    let [.., gone] = cluster.roles::<5>();
    cluster.kill(gone);
    cluster.commit("before");
    let mut restarted = cluster.roles::<5>().to_vec();
    restarted.retain(|id| *id != gone);
    restarted.drain(..survivors);
    let term = cluster.leaders().into_values().max().unwrap_or(1);
    restarted.iter().for_each(|&id| cluster.kill(id));
    for id in restarted {
        cluster.start(id);
        sleep(A_WHILE / 10);
    }
    cluster.await_caught_up();
    cluster.commit("after");
    assert_eq!(cluster.diary(), ["before", "after"]);
    assert!(cluster.running_since(cluster.leader()) > term);
    assert!(cluster.leaders().into_values().all(|later| later > term));
}

#[test]
fn of_five_three_start_again_while_one_is_gone() {
    of_five_most_start_again_in_turn_while_one_is_gone(1);
}

#[test]
fn of_five_four_start_again_while_one_is_gone_and_their_leader_first() {
    of_five_most_start_again_in_turn_while_one_is_gone(0);
}

#[test]
fn of_five_a_commit_survives_a_lost_leader_and_an_emptied_disk() {
    let mut cluster = Cluster::started(5);
    let [lost, wiped, intact, late, later] = cluster.roles();
    cluster.cut_off(&[late, later]);
    cluster.commit("precious");
    [lost, wiped].into_iter().for_each(|id| cluster.kill(id));
    fs::remove_file(cluster.disk(wiped)).unwrap();
    // Three of five can now reach each other, and none of them has the commit.
    cluster.cut_off(&[intact]);
    cluster.start(wiped);
    sleep(A_WHILE);
    assert!(cluster.leaders().is_empty() && !cluster.caught_up(wiped));

    cluster.cut_off(&[]);
    cluster.await_caught_up();
    cluster.kill(intact);
    assert_eq!(cluster.diary(), ["precious"]);
}

#[test]
fn a_leader_refills_a_follower_whose_log_went_back() {
    let mut cluster = Cluster::started(3);
    let [leader, wiped, other] = cluster.roles();
    cluster.kill(other);
    cluster.commit("early");
    let old = cluster.copy_running_disk(wiped);
    cluster.commit("before");
    cluster.kill(wiped);
    fs::write(cluster.disk(wiped), old).unwrap();
    // Only an override can cause this: the member can call nobody, and so copies no log.
    cluster.start_with(wiped, |config, _| {
        config.presume_lost = [leader, other].into();
        config.members.values_mut().for_each(|address| *address = "127.0.0.1:1".into());
    });
    cluster.commit("after");
    assert_eq!(cluster.diary(), ["early", "before", "after"]);
    await_applied(&cluster, wiped, "before");
}

fn await_applied(cluster: &Cluster, id: MemberId, line: &str) {
    eventually("a line is applied", || {
        cluster.member(id).read_local(|it| it.has(line)).then_some(())
    });
}

/// The override is misused: the member that is presumed lost runs, and alone has a commit. Returns
/// that member, which is still cut off.
fn gone_on_without_a_commit() -> (Cluster, MemberId) {
    let mut cluster = Cluster::started(3);
    cluster.commit("early");
    let [intact, forgetful, absent] = cluster.roles();
    await_applied(&cluster, forgetful, "early");
    await_applied(&cluster, absent, "early");
    let old = cluster.copy_running_disk(forgetful);
    cluster.kill(absent);
    cluster.commit("precious");
    await_applied(&cluster, intact, "precious");
    cluster.kill(forgetful);
    cluster.cut_off(&[intact]);
    eventually("it gives up", || cluster.leaders().is_empty().then_some(()));
    fs::write(cluster.disk(forgetful), old).unwrap();
    for id in [forgetful, absent] {
        cluster.start_with(id, |config, _| config.presume_lost = [intact].into());
    }
    cluster.commit("late");
    (cluster, intact)
}

#[test]
fn a_running_member_keeps_its_log_and_stops_if_the_leader_lacks_one_of_its_commits() {
    let (mut cluster, intact) = gone_on_without_a_commit();
    cluster.cut_off(&[]);
    assert!(eventually("it stops", || cluster.failure(intact)).contains("gone on separately"));
    let kept = fs::read(cluster.disk(intact).with_extension("redb.replaced-1")).unwrap();
    assert!(kept.windows(8).any(|bytes| bytes == b"precious"));
    cluster.kill(intact);
    cluster.start(intact);
    await_applied(&cluster, intact, "late");
    assert!(!cluster.member(intact).read_local(|it| it.has("precious")));
}

#[test]
fn a_running_member_keeps_its_log_before_it_takes_a_snapshot_from_beyond_a_start() {
    let (cluster, intact) = gone_on_without_a_commit();
    cluster.commit("start 1");
    // So many more entries than the log keeps that it is compacted twice.
    (0..1200).for_each(|line| cluster.commit(&line.to_string()));
    cluster.cut_off(&[]);
    await_applied(&cluster, intact, "late");
    let kept = fs::read(cluster.disk(intact).with_extension("redb.replaced-1")).unwrap();
    assert!(kept.windows(8).any(|bytes| bytes == b"precious"));
}

fn flip_a_bit_of(cluster: &Cluster, id: MemberId, text: &str) {
    let mut bytes = fs::read(cluster.disk(id)).unwrap();
    let places: Vec<_> =
        (0..bytes.len()).filter(|&at| bytes[at..].starts_with(text.as_bytes())).collect();
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(cluster.disk(id), bytes).unwrap();
}

#[test]
fn a_flipped_bit_is_noticed_and_mended_from_a_peer() {
    let mut cluster = Cluster::started(3);
    let [leader, damaged, absent] = cluster.roles();
    cluster.kill(absent);
    cluster.commit("precious");
    cluster.kill(damaged);
    flip_a_bit_of(&cluster, damaged, "precious");
    cluster.start(damaged);
    cluster.start(absent);
    assert!(cluster.disk(damaged).with_extension("redb.damaged").exists());
    cluster.await_caught_up();
    cluster.kill(leader);
    assert_eq!(cluster.diary(), ["precious"]);
}

#[test]
fn a_lone_member_with_a_damaged_disk_does_not_start_afresh() {
    let mut cluster = Cluster::started(1);
    cluster.commit("precious");
    cluster.kill(1);
    let sound = fs::read(cluster.disk(1)).unwrap();
    flip_a_bit_of(&cluster, 1, "precious");
    let flipped = fs::read(cluster.disk(1)).unwrap();
    for damaged in [flipped, sound[..sound.len() / 2].to_vec(), vec![], vec![0x5a; sound.len()]] {
        fs::write(cluster.disk(1), damaged).unwrap();
        for _restart in 0..2 {
            cluster.start(1);
            assert!(eventually("a refusal", || cluster.failure(1)).contains("damaged"));
            cluster.kill(1);
        }
    }
}

#[test]
fn a_disk_refuses_another_set_of_members() {
    let mut cluster = Cluster::started(3);
    cluster.kill(1);
    let mut alone = cluster.config(1);
    alone.members.retain(|id, _| *id == 1);
    assert!(
        Member::<Diary>::open(alone).is_err_and(|error| error.to_string().contains("set of ids"))
    );
}
