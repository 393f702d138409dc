//! A file that is adopted while one of its holders is away does not stay at one copy.

use crate::first_night::{COUNT, cluster_without, lay, summary};
use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;

#[track_caller]
fn gets_two_copies(sandbox: &Sandbox, stand_ins: u64) {
    until("each file has two copies", || {
        let summary = summary(sandbox);
        summary["copies"].as_u64() >= Some(2) && summary["stand_ins"] == stand_ins
    });
}

#[test]
fn a_holder_is_asked_that_joins_for_the_first_time() {
    let sandbox = cluster_without(&[1]);
    sandbox.ok("admin drain worker-1");
    until("it is drained", || sandbox.nodes().workers.iter().any(|worker| worker.drained));
    sandbox.shell("sluice admin forget worker-1 && sluice admin roster-size 3");
    lay(&sandbox, &[1, 2], "a", "a");
    sandbox.ok("data adopt reads reads a");
    sandbox.cluster().start_node("worker-1").unwrap();
    until("it has joined", || sandbox.workers_up() == 3);
    sandbox.ok("admin undrain worker-1");
    gets_two_copies(&sandbox, 0);
}

#[test]
fn a_file_on_shared_storage_does_not_depend_on_the_one_worker_that_was_up() {
    let sandbox = cluster_without(&[2, 3]);
    sandbox.write("cohort/new/a", "a");
    sandbox.shell("sluice data adopt reads $PWD/cohort/new --shared");
    sandbox.restart();
    gets_two_copies(&sandbox, 0);
}

#[test]
fn a_copy_counts_though_another_file_is_equal_but_not_if_it_is_that_very_file() {
    for is_link in [false, true] {
        let sandbox = cluster_without(&[1]);
        ["a", "b"].into_iter().for_each(|name| lay(&sandbox, &[1, 2], name, "same"));
        if is_link {
            sandbox.shell("ln -f root-1/reads/{a,b}");
        }
        lay(&sandbox, &[1, 2], "c", "other");
        sandbox.shell("sluice data adopt reads reads a b && sluice data adopt later reads c");
        sandbox.restart();
        if is_link {
            until("it has answered", || sandbox.ok("data ls")["datasets"][0]["copies"] == 2);
            std::thread::sleep(std::time::Duration::from_secs(2));
            assert_eq!(summary(&sandbox)["copies"], 1);
        } else {
            gets_two_copies(&sandbox, 0);
        }
    }
}

#[test]
fn a_stand_in_outlasts_the_forgetting_of_its_dead_holder_and_a_trusting_adoption() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[2, 3], "a", "a");
    lay(&sandbox, &[1, 2], "b", "b");
    sandbox.ok("data adopt reads reads a");
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.ok("data add reads --adopt reads b");
    gets_two_copies(&sandbox, 1);
    sandbox.ok("admin drain worker-1");
    until("it is drained", || sandbox.nodes().workers.iter().any(|worker| worker.drained));
    sandbox.ok("admin forget worker-1");
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert_eq!(summary(&sandbox)["stand_ins"], 1);
    sandbox.fails("data add reads --replace --trust-copies --adopt reads b", "no stand-in");
    sandbox.ok("data add reads --replace --trust-copies --adopt reads a");
}

#[test]
fn a_folder_that_is_rightly_empty_causes_no_stand_ins_and_a_half_copied_file_in_it_stops_no_job() {
    let sandbox = cluster_without(&[]);
    sandbox.shell("rm root-1/reads/*");
    lay(&sandbox, &[2, 3], "a", "a");
    lay(&sandbox, &[2], "b", "whole");
    sandbox.ok("data adopt reads reads a b --lazy");
    sandbox.ok(COUNT);
    std::thread::sleep(std::time::Duration::from_secs(15));
    assert_eq!(summary(&sandbox)["stand_ins"], 0);
    lay(&sandbox, &[1], "b", "who");
    std::thread::sleep(std::time::Duration::from_secs(8));
    sandbox.ok(COUNT);
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "the bare folder is forgotten"]
fn a_first_night_beside_a_disk_that_was_never_seen_makes_a_stand_in() {
    let sandbox = cluster_without(&[]);
    sandbox.shell("rm root-1/reads/*");
    lay(&sandbox, &[2, 3], "a", "a");
    lay(&sandbox, &[2], "b", "whole");
    sandbox.ok("data adopt reads reads a b --lazy");
    sandbox.ok(COUNT);
    std::thread::sleep(std::time::Duration::from_secs(15));
    assert_eq!(summary(&sandbox)["stand_ins"], 1, "the bare folder is forgotten");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "nobody is told"]
fn a_shorter_copy_on_a_late_disk_is_reported() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "b", "who");
    lay(&sandbox, &[2], "b", "whole");
    sandbox.shell("mv root-1 away && sluice data adopt reads reads b --lazy");
    sandbox.ok(COUNT);
    sandbox.shell("mv away root-1 && sleep 10");
    assert_eq!(summary(&sandbox)["differing_files"], 1, "nobody is told");
}
