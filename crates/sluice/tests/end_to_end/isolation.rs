//! Whatever one job does, the workers go on, and so do the other jobs.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use sluice_protocol::{JobReport, JobState};
use std::fs;
use std::io::BufRead;

const WORKERS: [&str; 2] = ["worker-1", "worker-2"];

/// A program that makes its folder as hard to remove as it can.
const LITTER: &str = r#"#!/bin/sh
mkdir d e; touch d/x e/x; chmod 555 d; chmod 0 e
perl -e 'mkdir "n" and chdir "n" or die for 1..70000'
chmod 0 .
"#;

/// A cluster of two workers with one thread each, whose user is not root.
fn small_cluster() -> Sandbox {
    small_cluster_in(Sandbox::unprivileged())
}

/// On a disk, [`LITTER`] writes 280 MB of folders, and each removal waits for one of those blocks.
fn small_cluster_in_memory() -> Sandbox {
    let mut sandbox = Sandbox::in_memory();
    sandbox.drop_privileges();
    small_cluster_in(sandbox)
}

fn small_cluster_in(sandbox: Sandbox) -> Sandbox {
    sandbox.write("line", "word\n");
    sandbox.up("--schedulers 1 --workers 2 --threads 1 --allow-stream");
    sandbox
}

fn until_nothing_is_left(sandbox: &Sandbox) {
    let is_clean = |worker| sandbox.names(&format!("cluster/{worker}/scratch")).is_empty();
    until("the jobs' files are gone", || WORKERS.into_iter().all(is_clean));
}

#[test]
fn what_a_task_leaves_in_its_folder_is_removed() {
    let sandbox = small_cluster_in_memory();
    sandbox.write("litter", LITTER);
    for cluster in ["cluster", ""] {
        let job = "stream --file litter --mapper litter --overwrite";
        sandbox.ok(&format!("run {job} --cluster={cluster} -o out line"));
    }
    assert_eq!(sandbox.workers_up(), 2);
    until_nothing_is_left(&sandbox);
    assert!(!sandbox.names(".").iter().any(|name| name.starts_with(".sluice")));
}

#[test]
fn what_a_task_leaves_in_its_folder_does_not_keep_its_worker_from_starting() {
    let sandbox = small_cluster_in_memory();
    sandbox.write("litter", format!("{LITTER}sleep 600"));
    sandbox.ok("submit stream --file litter --mapper litter line");
    let littered = "find cluster -maxdepth 6 -path '*/script-*/tmp' -perm 0 2>/dev/null || true";
    until("the mapper has littered", || !sandbox.shell(littered).is_empty());
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("cancel 1");
    let start = |worker| sandbox.start(&format!("worker --config cluster/{worker}.toml"));
    let _workers = WORKERS.map(start);
    sandbox.ok("run wordcount -o words line");
    until_nothing_is_left(&sandbox);
}

/// A CRAM file of 281 bytes, which holds two billion unmapped reads of a million bases each.
const ENDLESS_CRAM: &[u8] = include_bytes!("endless.cram");

/// The processes that the workers have started, at any depth, that are computing or are `sleep`.
fn busy_processes(sandbox: &Sandbox) -> usize {
    let cluster = sandbox.cluster();
    let workers = cluster.nodes().iter().filter(|node| node.name.starts_with("worker"));
    let mut tree =
        Vec::from_iter(workers.map(|node| node.process.as_ref().unwrap().pid.to_string()));
    let mut busy = 0;
    while let Some(pid) = tree.pop() {
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let read = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            tree.extend(read("children").split_whitespace().map(String::from));
            busy += usize::from(read("stat").contains(") R ") || read("comm") == "sleep\n");
        }
    }
    busy
}

/// Lets one analyst's job take every thread for ever. Another's job must still run, and nothing may
/// be left of the first once it is cancelled.
///
/// The first looks the smaller of the two, since a `harmless` job of several megabytes has shown
/// its kind to be quick.
fn outlast(sandbox: &Sandbox, harmless: &str, endless: &str, has_begun: fn(JobReport) -> bool) {
    sandbox.shell("seq 1000000 >numbers");
    sandbox.ok(&format!("run --user ada {harmless}"));
    sandbox.ok(&format!("submit --user ada {endless}"));
    until("the job has every thread", || {
        has_begun(sandbox.status(2).report) && busy_processes(sandbox) >= WORKERS.len()
    });
    sandbox.ok("run --user bo wordcount -o words numbers");
    assert_eq!(sandbox.parts("words").lines().count(), 1_000_000);
    assert_eq!(sandbox.status(2).state, JobState::Running);
    sandbox.ok("cancel 2");
    until("its tasks are gone", || busy_processes(sandbox) == 0);
    until_nothing_is_left(sandbox);
}

#[test]
fn endless_input_holds_up_no_other_job_and_can_be_cancelled() {
    let sandbox = small_cluster();
    sandbox.write("endless.cram", ENDLESS_CRAM);
    sandbox.shell(
        r"printf '>one\nACGT\n' >reference.fa
        seq 500000 | sed 's/$/\t4\t*\t0\t0\t*\t*\t0\t0\tA\t*/; 1i@HD\tVN:1.6' >harmless.sam
        mkdir in; for n in 1 2 3 4 5 6 7 8; do cp endless.cram in/$n.cram; done",
    );
    let job = |input| format!("variants --reference reference.fa {input}");
    outlast(&sandbox, &job("harmless.sam"), &job("in/*.cram"), |_| true);
}

#[test]
fn sleeping_mappers_hold_up_no_other_job_and_can_be_cancelled() {
    let sandbox = small_cluster();
    sandbox.shell("mkdir in; seq 8 | split -l1 - in/; echo 'setsid sleep 600 & sleep 600' >nap");
    let endless = "stream --file nap --mapper nap in/*";
    outlast(&sandbox, "stream --mapper cat numbers", endless, |_| true);
}

#[test]
fn sleeping_reducers_hold_up_no_other_job_and_can_be_cancelled() {
    let sandbox = small_cluster();
    sandbox.shell("echo 'sleep 600' >nap");
    let endless = "stream --file nap --mapper cat --reducer nap --reducers 2 numbers";
    outlast(&sandbox, "stream --mapper cat line", endless, |report| report.shuffled_s.is_some());
}
