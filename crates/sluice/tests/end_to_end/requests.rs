//! What a client is told, when things go well and when the leader or the quorum is lost.

use crate::integrity::cluster_with_own_disks;
use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use sluice_protocol::JobState;
use std::fs;

const COUNTS: &[u8] = b"be\t2\nnot\t1\nor\t1\nto\t2\n";

fn cluster_with_text() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1");
    sandbox.write("text", "to be or not to be");
    sandbox
}

#[test]
fn a_repeated_submission_is_one_job_even_under_a_new_leader() {
    let sandbox = cluster_with_text();
    let submit = "submit wordcount --token nightly text";
    let at_once: Vec<_> = (0..4).map(|_| sandbox.start(submit)).collect();
    at_once.into_iter().for_each(|client| assert_eq!(client.ends_with(0)["job"], 1));
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    assert_eq!(sandbox.ok(submit)["job"], 1);
    assert_eq!(sandbox.ok("wait 1")["state"], "committed");
    assert_eq!(sandbox.job_count(), 1);
    sandbox.ok("run wordcount --token nightly -o out text");
    assert_eq!(sandbox.parts("out"), COUNTS);

    sandbox.write("text", "another night's text");
    sandbox.fails("run wordcount --token nightly -o stale text", "belongs to job 1");
}

#[test]
fn an_upload_is_a_repeat_only_with_the_same_token_and_the_same_files() {
    let sandbox = cluster_with_text();
    sandbox.write("other", "words");
    sandbox.ok("data put set --token nightly text other");
    sandbox.ok("data put set --token nightly other text");
    sandbox.fails("data put set --token nightly text", "exists");
    sandbox.write("other", "sword");
    sandbox.fails("data put set --token nightly text other", "exists");
}

#[test]
fn an_upload_is_not_confirmed_by_the_token_of_an_adoption() {
    let sandbox = cluster_with_own_disks();
    sandbox.write("root-1/reads/a", "a");
    sandbox.ok("data adopt set reads --token t");
    sandbox.fails("data put set root-1/reads/a --token t", "not stored");
}

#[test]
fn a_repeated_upload_is_confirmed_only_while_its_blocks_are_there() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    ["a", "b"].iter().for_each(|name| sandbox.write(name, name));
    let uploads = ["data put --copies 2 set a --token put", "data add set b --token add"];
    uploads.iter().chain(&uploads).for_each(|line| _ = sandbox.ok(line));
    sandbox.signal("worker", Signal::KILL);
    until("they have left", || sandbox.workers_up() == 0);
    for line in uploads {
        sandbox.exits(3, &format!("{line} --timeout 3s"), "lacks copies");
    }
    sandbox.shell("find cluster/worker-*/blobs -type f -delete");
    sandbox.restart();
    until("they are back", || sandbox.workers_up() == 2);
    uploads.iter().for_each(|line| _ = sandbox.fails(line, "no worker has all of it"));
    sandbox.ok("data add set a b");
    uploads.iter().for_each(|line| _ = sandbox.ok(line));
}

#[test]
fn a_removal_with_its_token_spares_a_later_data_set_that_is_the_same_in_all_else() {
    let sandbox = cluster_with_text();
    // Only the empty token can make a data set twice.
    let id = || sandbox.ok("data ls")["datasets"][0]["id"].as_str().map(String::from);
    sandbox.ok("data put set text --token=");
    let remove = format!("data rm set --token {}", id().unwrap());
    sandbox.ok(&remove);
    assert_eq!(id(), None);
    sandbox.ok("data put set text --token=");
    sandbox.ok(&remove);
    assert!(id().is_some());
}

#[test]
fn a_job_is_either_cancelled_or_committed() {
    let sandbox = cluster_with_text();
    sandbox.signal("worker", Signal::STOP);
    sandbox.ok("submit wordcount text");
    let waiting = sandbox.start("wait 1 -o out");
    sandbox.fails("fetch 1 -o out", "has not ended");
    assert_eq!(sandbox.ok("cancel 1")["state"], "cancelled");
    assert_eq!(waiting.ends_with(1)["state"], "cancelled");
    sandbox.signal("worker", Signal::CONT);

    sandbox.ok("run wordcount text");
    assert_eq!(sandbox.fails("cancel 2", "committed first")["state"], "committed");
    assert_eq!(sandbox.status(1).state, JobState::Cancelled);
    assert_eq!(sandbox.names("."), ["cluster", "text"]);
    sandbox.fails("status 3", "3");
}

#[test]
fn ctrl_c_cancels_a_run() {
    let sandbox = cluster_with_text();
    sandbox.signal("worker", Signal::STOP);
    let mut run = sandbox.start("run wordcount -o out text");
    run.until_it_says("job 1");
    run.press_ctrl_c();
    assert_eq!(run.ends_with(130)["state"], "cancelled");
    assert_eq!(sandbox.status(1).state, JobState::Cancelled);
    assert_eq!(sandbox.names("."), ["cluster", "text"]);
}

#[test]
fn without_a_quorum_a_submission_is_refused_and_a_run_waits() {
    let sandbox = cluster_with_text();
    sandbox.signal("worker", Signal::STOP);
    let mut run = sandbox.start("run wordcount --timeout 5s -o out text");
    run.until_it_says("job 1");
    let leader = sandbox.leader();
    sandbox.signal(&leader, Signal::KILL);
    sandbox
        .signal(if leader == "scheduler-1" { "scheduler-2" } else { "scheduler-1" }, Signal::KILL);
    sandbox.signal("worker", Signal::CONT);

    let refused = sandbox.start("submit wordcount --timeout 7s text").ends_with(3);
    assert_eq!(refused["error_kind"], "unreachable");
    run.until_it_says("waiting for a leader");
    sandbox.restart();
    run.ends_with(0);
    assert_eq!(sandbox.parts("out"), COUNTS);
    assert_eq!(sandbox.job_count(), 1, "the refused job must not appear");
}

#[test]
fn a_wait_that_overwrites_outlasts_an_outage() {
    let sandbox = cluster_with_text();
    sandbox.ok("run wordcount -o out text");
    sandbox.signal("scheduler", Signal::KILL);
    let wait = sandbox.start("wait 1 --timeout 1s -o out --overwrite");
    sandbox.start("status 1 --timeout 5s").ends_with(3);
    sandbox.restart();
    wait.ends_with(0);
    assert_eq!(sandbox.parts("out"), COUNTS);
}

#[test]
fn an_upload_and_a_download_outlast_a_change_of_leader() {
    let sandbox = cluster_with_text();
    let content: Vec<u8> = (0..5_000_000).map(|_| rand::random()).collect();
    sandbox.write("noise", &content);
    for line in ["data put noise --block-size 100kB noise", "data get noise -o copy"] {
        // With the workers stopped, the request cannot finish under the first leader.
        sandbox.signal("worker", Signal::STOP);
        let client = sandbox.start(line);
        until("a transfer waits for the workers", || {
            sandbox.nodes().waiting_transfers > 0 || client.said().contains("waiting")
        });
        sandbox.signal(&sandbox.leader(), Signal::KILL);
        sandbox.signal("worker", Signal::CONT);
        client.ends_with(0);
        sandbox.restart();
    }
    assert!(fs::read(sandbox.path("copy/noise")).unwrap() == content);
}

#[test]
fn a_plan_shares_out_all_of_the_input_and_runs_nothing() {
    let sandbox = cluster_with_text();
    fs::File::create(sandbox.path("large")).unwrap().set_len(10_000_000_000).unwrap();
    let plan = sandbox.ok("plan wordcount large");
    let shares = plan["shares"].as_array().unwrap();
    let shared: u64 = shares.iter().map(|share| share["bytes"].as_u64().unwrap()).sum();
    assert!(shares.len() == 3 && shared.abs_diff(10_000_000_000) <= 3, "{plan}");
    assert!(
        plan["predicted_s"].as_f64() >= plan["bound_s"].as_f64()
            && plan["bound_s"].as_f64() > Some(0.0)
    );
    assert_eq!(sandbox.job_count(), 0);

    assert_eq!(plan["measured"], false);
    // So small a job times little but its own start.
    sandbox.write("few", "word\n".repeat(10_000));
    sandbox.ok("run wordcount few");
    assert_eq!(sandbox.ok("plan wordcount large")["measured"], false);
    sandbox.write("words", "word ".repeat(3 << 20));
    sandbox.ok("run wordcount words");
    assert_eq!(sandbox.ok("plan wordcount large")["measured"], true);
}

#[test]
fn a_plan_is_for_the_newest_version_of_a_data_set_while_a_job_reads_an_older_one() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1 --allow-stream");
    ["a", "b"].into_iter().for_each(|name| sandbox.write(name, format!("{name}\n")));
    sandbox.write("map", "#!/bin/sh\nsleep 600\n");
    sandbox.ok("data put words a b");
    sandbox.ok("submit stream --file map --mapper map --reducer cat data:words");
    sandbox.ok("data drop words b");
    assert_eq!(sandbox.ok("plan wordcount data:words")["input_bytes"], 2);
    sandbox.ok("cancel 1");
}
