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
    sandbox.ok("data add reads --replace --trust-copies --adopt reads a b");
    assert_eq!(wanted_copies(&sandbox), [2, 2]);
    gets_two_copies(&sandbox, 1);
}

fn wanted_copies(sandbox: &Sandbox) -> Vec<u64> {
    let listed = sandbox.ok("data ls reads");
    let files = listed["files"].as_array().unwrap().iter();
    files.map(|file| file["wanted_copies"].as_u64().unwrap()).collect()
}

/// The first worker's folder is bare. The file `a` has two copies, and `b` has one.
fn beside_a_bare_folder() -> Sandbox {
    let sandbox = cluster_without(&[]);
    sandbox.shell("rm root-1/reads/*");
    lay(&sandbox, &[2, 3], "a", "a");
    lay(&sandbox, &[2], "b", "whole");
    sandbox
}

#[test]
fn one_declared_copy_causes_no_stand_ins_and_a_half_copied_file_stops_no_job() {
    let sandbox = beside_a_bare_folder();
    sandbox.ok("data adopt reads reads a b --lazy --copies 1");
    sandbox.ok(COUNT);
    std::thread::sleep(std::time::Duration::from_secs(15));
    assert_eq!(summary(&sandbox)["stand_ins"], 0);
    lay(&sandbox, &[1], "b", "who");
    until("it is seen", || summary(&sandbox)["differing_files"] == 1);
    sandbox.ok(COUNT);
}

#[test]
fn a_first_night_beside_a_disk_that_was_never_seen_makes_a_stand_in() {
    let sandbox = beside_a_bare_folder();
    sandbox.ok("data adopt reads reads a b --lazy");
    sandbox.ok(COUNT);
    gets_two_copies(&sandbox, 1);
}

#[test]
fn a_first_night_makes_a_stand_in_for_a_holder_that_has_never_joined() {
    let sandbox = cluster_without(&[]);
    sandbox.ok("admin roster-size 4");
    lay(&sandbox, &[1, 2], "a", "a");
    lay(&sandbox, &[3], "b", "b");
    sandbox.write("list", "a\nb\n");
    sandbox.ok(&format!("{COUNT} --adopt reads --adopt-list list"));
    gets_two_copies(&sandbox, 1);
}

#[test]
fn single_files_get_stand_ins_only_if_two_copies_are_declared() {
    let sandbox = cluster_without(&[]);
    ["a", "b", "c", "d"].into_iter().for_each(|name| lay(&sandbox, &[1], name, name));
    lay(&sandbox, &[1, 2], "e", "e");
    sandbox.ok("data adopt reads reads");
    assert_eq!(wanted_copies(&sandbox), [1, 1, 1, 1, 2]);
    sandbox.ok("data add reads --adopt reads d --copies 2");
    until("it has a stand-in", || summary(&sandbox)["stand_ins"] == 1);

    // Now two files of five are meant to have two, and the next is too.
    lay(&sandbox, &[3], "f", "f");
    sandbox.ok("data add reads --adopt reads f");
    assert_eq!(wanted_copies(&sandbox), [1, 1, 1, 2, 2, 2]);
    until("it has one too", || summary(&sandbox)["stand_ins"] == 2);
    sandbox.ok("data add reads --adopt reads d f --copies 1");
    until("they have gone", || summary(&sandbox)["stand_ins"] == 0);
}

#[test]
fn files_on_shared_storage_are_no_sign_of_pairs_and_need_no_stand_ins() {
    let sandbox = cluster_without(&[]);
    sandbox.write("cohort/new/shared", "all see it");
    sandbox.shell("sluice data adopt reads $PWD/cohort/new --trust-copies");
    lay(&sandbox, &[1], "single", "one has it");
    sandbox.ok("data add reads --adopt reads single");
    assert_eq!(wanted_copies(&sandbox), [3, 1]);
    // The single file's stand-in shows that the time for one has passed.
    sandbox.shell("sluice data add reads --adopt $PWD/cohort/new --copies 2");
    sandbox.ok("data add reads --adopt reads single --copies 2");
    gets_two_copies(&sandbox, 1);
    assert_eq!(sandbox.shell("grep -rls 'all see it' cluster/worker-?/ || true"), "");
}

#[test]
fn a_copy_on_a_late_disk_that_differs_stops_jobs_until_the_owner_has_chosen() {
    for (lazy, late) in [
        ("--lazy", "who"),
        ("--lazy", "whale"),
        ("--lazy", "wholesale"),
        ("", "who"),
        ("", "whale"),
    ] {
        let sandbox = cluster_without(&[]);
        lay(&sandbox, &[1], "b", late);
        lay(&sandbox, &[2], "b", "whole");
        sandbox.shell(&format!("mv root-1 away && sluice data adopt reads reads b {lazy}"));
        sandbox.ok(COUNT);
        sandbox.shell("mv away root-1");
        until("it is reported", || summary(&sandbox)["differing_files"] == 1);
        assert!(sandbox.shell("sluice data ls reads").contains("worker-1 (differs, left out)"));
        // That one may still be being copied, and is not hashed.
        if (lazy, late) != ("--lazy", "who") {
            sandbox.fails(COUNT, "b differs between worker-2 and worker-1");
            sandbox.shell("rm root-1/reads/b && sluice data add reads --replace --adopt reads b");
        }
        sandbox.ok(COUNT);
        assert_eq!(sandbox.parts("out"), b"whole\t1\n");
    }
}

#[test]
fn a_trusted_copy_that_differs_is_never_counted_and_stops_jobs_once_it_is_found() {
    let sandbox = cluster_without(&[]);
    let text = |middle: &str| ["a ".repeat(100_000), middle.into(), " a".repeat(100_000)].concat();
    lay(&sandbox, &[1], "text", text("b"));
    lay(&sandbox, &[2], "text", text("c"));
    sandbox.ok("data adopt reads reads --trust-copies");
    let hashers = sandbox.shell("find cluster/worker-?/chunk-hashes -type f | cut -d/ -f2");
    let middle = match hashers.trim() {
        "worker-1" => "b",
        "worker-2" => "c",
        other => panic!("not one copy was hashed, but those on {other}"),
    };
    // Small splits give both holders some of the file.
    until("a job has turned to the other copy", || {
        let said = sandbox
            .shell(&format!("sluice {COUNT} --split-size 10kB 2>&1 && echo committed || true"));
        if said.ends_with("committed\n") {
            assert_eq!(sandbox.parts("out"), format!("a\t200000\n{middle}\t1\n").as_bytes());
        }
        said.contains("text differs between")
    });
    until("it is listed", || summary(&sandbox)["differing_files"] == 1);
    sandbox.fails(COUNT, "text differs between");
    gets_two_copies(&sandbox, 1);
}

#[test]
fn trusting_the_same_copies_again_keeps_each_files_content() {
    let sandbox = cluster_without(&[]);
    let text = |middle: &str| ["a ".repeat(10_000), middle.into(), " a".repeat(10_000)].concat();
    // Each holder is given one of the two files to hash.
    for name in ["x", "y"] {
        lay(&sandbox, &[1], name, text(&format!("{name}1")));
        lay(&sandbox, &[2], name, text(&format!("{name}2")));
    }
    sandbox.ok("data adopt reads reads --trust-copies");
    // Which holder gets which depends on the order in which they have joined, and is the same for this one.
    sandbox.ok("data adopt once reads --trust-copies");
    sandbox.ok("data add reads --adopt reads --trust-copies");
    sandbox.ok("data add reads --adopt reads --trust-copies --replace");
    // A job could meet the other copies, and would then fail.
    sandbox.ok("admin backup backup");
    crate::backup::alter(&sandbox, "backup", |meta| {
        let hashes = |name: &str| {
            let mut files = meta.datasets[name].dataset.files.clone();
            files.sort_by_key(|file| file.name.clone());
            Vec::from_iter(files.iter().map(|file| file.hash.unwrap()))
        };
        assert_eq!(hashes("reads"), hashes("once"));
        let hash = |middle| sluice_protocol::ContentHash::of(text(middle).as_bytes());
        let either = [["x1", "y2"], ["x2", "y1"]].map(|middles| middles.map(hash).to_vec());
        assert!(either.contains(&hashes("reads")));
    });
}

#[test]
fn trusted_copies_must_agree_at_their_ends() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "text", "one");
    lay(&sandbox, &[2], "text", "two");
    sandbox.fails("data adopt reads reads --trust-copies", "text differs between");
}
