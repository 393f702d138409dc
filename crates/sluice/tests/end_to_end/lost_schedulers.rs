//! One scheduler is gone for good, and another restarts.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::fs;

fn name(id: u64) -> String {
    format!("scheduler-{id}")
}

fn schedulers_up(sandbox: &Sandbox) -> Vec<u64> {
    sandbox.nodes().schedulers.iter().filter(|one| one.up).map(|one| one.id).collect()
}

/// Waits until every scheduler takes part. Returns their ids, beginning with the leader's.
fn ids_from_the_leader(sandbox: &Sandbox) -> Vec<u64> {
    until("all schedulers are up", || sandbox.nodes().schedulers.iter().all(|one| one.up));
    let schedulers = sandbox.nodes().schedulers;
    let mut ids: Vec<_> = schedulers.iter().map(|one| one.id).collect();
    ids.rotate_left(schedulers.iter().position(|one| one.leads).unwrap());
    ids
}

fn destroy(sandbox: &Sandbox, id: u64) {
    sandbox.signal(&name(id), Signal::KILL);
    fs::remove_dir_all(sandbox.path("cluster").join(name(id))).unwrap();
}

/// Restarts a scheduler, does `meanwhile` while it is down, and waits until it takes part again.
fn restart_without(sandbox: &Sandbox, lost: u64, restarted: u64, meanwhile: impl FnOnce()) {
    sandbox.signal(&name(restarted), Signal::KILL);
    meanwhile();
    let log = sandbox.path(&format!("cluster/{}.log", name(restarted)));
    let catch_ups = || fs::read_to_string(&log).unwrap().matches("has caught up").count();
    let before = catch_ups();
    sandbox.cluster().start_node(&name(restarted)).unwrap();
    until("the restarted scheduler has caught up", || catch_ups() > before);
    let others: Vec<_> = (1..=5).filter(|id| *id != lost).collect();
    until("all but the lost one take part", || schedulers_up(sandbox) == others);
}

/// Loses the scheduler at this place from the leader, and restarts each of the others in turn.
fn the_default_cluster_survives_losing(lost_place: usize) {
    let sandbox = Sandbox::new();
    sandbox.write("text", "word word");
    sandbox.write("copy", "word word");
    sandbox.ok("cluster up --dir cluster --workers 2 --threads 1");
    for (round, restarted_place) in (0..5).filter(|place| *place != lost_place).enumerate() {
        let ids = ids_from_the_leader(&sandbox);
        let (lost, restarted) = (ids[lost_place], ids[restarted_place]);
        let disk = sandbox.path(&format!("cluster/{}/raft.redb", name(restarted)));
        sandbox.ok(&format!("data put before-{round} text"));

        destroy(&sandbox, lost);
        let mut backup = Vec::new();
        restart_without(&sandbox, lost, restarted, || backup = fs::read(&disk).unwrap());
        sandbox.ok(&format!("data put after-{round} copy"));
        // The same again, with a disk that has forgotten the last commit.
        restart_without(&sandbox, lost, restarted, || fs::write(&disk, backup).unwrap());

        sandbox.ok(&format!("run wordcount -o out-{round} data:before-{round} data:after-{round}"));
        assert_eq!(sandbox.parts(&format!("out-{round}")), b"word\t4\n");
        assert_eq!(sandbox.job_count(), round + 1);
        // A replacement makes the cluster whole for the next round.
        sandbox.restart();
    }
}

#[test]
fn the_leader_is_lost_and_any_follower_restarts() {
    the_default_cluster_survives_losing(0);
}

#[test]
fn any_follower_is_lost_and_any_other_scheduler_restarts() {
    std::thread::scope(|scope| {
        for place in 1..5 {
            scope.spawn(move || the_default_cluster_survives_losing(place));
        }
    });
}

#[test]
fn a_cluster_of_three_says_whom_it_waits_for_and_the_advice_works() {
    let sandbox = Sandbox::with_cluster("--schedulers 3 --workers 2 --threads 1");
    sandbox.write("text", "word");
    sandbox.ok("data put kept text");
    let [_, lost, restarted] = ids_from_the_leader(&sandbox)[..] else { panic!("not three") };
    let address = &sandbox.nodes().schedulers[lost as usize - 1].address;
    let advice = format!(
        "waiting for scheduler {lost} at {address}. Start or reconnect it. If a scheduler is gone \
         for good, start a new one with --id {lost} and an empty --dir"
    );

    destroy(&sandbox, lost);
    until("it is missed", || !schedulers_up(&sandbox).contains(&lost));
    let table = sandbox.shell("sluice nodes");
    assert!(table.contains(&advice) && table.contains("do not restart another"), "{table}");

    sandbox.signal(&name(restarted), Signal::KILL);
    sandbox.cluster().start_node(&name(restarted)).unwrap();
    let mut run = sandbox.start("run wordcount --timeout 170s -o out data:kept");
    sandbox.start("nodes").until_it_says(&advice);
    run.until_it_says(&advice);
    let refusal = sandbox.start("submit wordcount --timeout 3s data:kept").ends_with(3);
    let refusal = refusal["error"].as_str().unwrap();
    assert!(refusal.contains(&advice) && refusal.contains("may not vote"), "{refusal}");

    sandbox.restart();
    run.ends_with(0);
    assert_eq!(sandbox.parts("out"), b"word\t1\n");
}

#[test]
fn when_most_schedulers_are_replaced_they_say_what_to_do_and_the_advice_works() {
    let sandbox = Sandbox::with_cluster("--schedulers 3 --workers 2 --threads 1");
    sandbox.write("text", "word");
    sandbox.ok("data put kept text");
    let [_, first, second] = ids_from_the_leader(&sandbox)[..] else { panic!("not three") };
    [first, second].into_iter().for_each(|id| destroy(&sandbox, id));
    [first, second].into_iter().for_each(|id| sandbox.cluster().start_node(&name(id)).unwrap());
    until("a command gives the advice", || {
        sandbox.shell("sluice data ls --timeout 2s 2>&1 || true").contains("--force-join")
    });

    sandbox.signal(&name(first), Signal::KILL);
    sandbox.shell(&format!("echo 'force-join = true' >>cluster/{}.toml", name(first)));
    sandbox.restart();
    sandbox.ok("data get kept -o copy");
    assert_eq!(sandbox.parts("copy"), b"word");
}

#[test]
fn a_scheduler_with_an_empty_folder_refuses_a_peer_that_the_others_have_revoked() {
    let sandbox = Sandbox::with_cluster("--schedulers 3 --workers 2 --threads 1");
    let [_, emptied, revoked] = ids_from_the_leader(&sandbox)[..] else { panic!("not three") };
    sandbox.signal(&name(revoked), Signal::KILL);
    sandbox.shell(&format!("cp cluster/credentials/{}.pem kept.pem", name(revoked)));
    sandbox.ok(&format!("credentials revoke cluster/credentials {}", name(revoked)));
    sandbox.shell(&format!("cp kept.pem cluster/credentials/{}.pem", name(revoked)));
    sandbox.cluster().start_node(&name(revoked)).unwrap();

    destroy(&sandbox, emptied);
    sandbox.shell(&format!(": >cluster/{}.log", name(emptied)));
    sandbox.cluster().start_node(&name(emptied)).unwrap();
    let log = || fs::read_to_string(sandbox.path(&format!("cluster/{}.log", name(emptied))));
    until("it has decided", || {
        log()
            .is_ok_and(|log| log.contains("credential is revoked") || log.contains("has caught up"))
    });
    assert!(!log().unwrap().contains("has caught up"), "it has counted the revoked one");
}

#[test]
fn a_cluster_is_set_up_with_one_scheduler_only_on_purpose() {
    let sandbox = Sandbox::new();
    sandbox.fails("cluster init secrets --schedulers a", "--allow-one-scheduler");
    assert!(!sandbox.path("secrets").exists());
    sandbox.ok("cluster init secrets --schedulers a --allow-one-scheduler");
}

#[test]
fn the_settings_that_we_ship_name_five_schedulers() {
    for (settings, key) in [
        (include_str!("../../../../deploy/systemd/scheduler.toml"), "peers"),
        (include_str!("../../../../deploy/systemd/worker.toml"), "cluster"),
    ] {
        assert_eq!(settings.parse::<toml::Table>().unwrap()[key].as_array().unwrap().len(), 5);
    }
}

#[test]
fn a_leader_that_is_told_to_stop_names_its_successor() {
    let sandbox = Sandbox::with_cluster("--schedulers 3 --threads 1");
    until("all schedulers are up", || schedulers_up(&sandbox).len() == 3);
    let leader = sandbox.leader();
    sandbox.signal(&leader, Signal::TERM);
    let has_handed_over = format!("grep -rl 'handing over to scheduler' cluster/{leader}* || true");
    until("it has handed over", || !sandbox.shell(&has_handed_over).is_empty());
    until("another leads", || sandbox.leader() != leader);
}
