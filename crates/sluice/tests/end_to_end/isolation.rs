//! Whatever one job does, the workers go on, and so do the other jobs.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::fs;

const WORKERS: [&str; 2] = ["worker-1", "worker-2"];

/// A program that makes its folder as hard to remove as it can.
const LITTER: &str = r#"#!/bin/sh
mkdir d e; touch d/x e/x; chmod 555 d; chmod 0 e
perl -e 'mkdir "n" and chdir "n" or die for 1..70000'
chmod 0 .
"#;

/// A cluster of two workers with one thread each, whose user is not root.
fn small_cluster() -> Sandbox {
    let sandbox = Sandbox::unprivileged();
    fs::write(sandbox.path("line"), "word\n").unwrap();
    sandbox.up("--schedulers 1 --workers 2 --threads 1 --allow-stream");
    sandbox
}

fn until_nothing_is_left(sandbox: &Sandbox) {
    let is_clean = |worker| sandbox.names(&format!("cluster/{worker}/scratch")).is_empty();
    until("the jobs' files are gone", || WORKERS.into_iter().all(is_clean));
}

#[test]
fn what_a_task_leaves_in_its_folder_is_removed() {
    let sandbox = small_cluster();
    fs::write(sandbox.path("litter"), LITTER).unwrap();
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
    let sandbox = small_cluster();
    fs::write(sandbox.path("litter"), format!("{LITTER}sleep 600")).unwrap();
    sandbox.ok("submit stream --file litter --mapper litter line");
    let littered = "find cluster -maxdepth 5 -name 'script-*' -perm 0 2>/dev/null || true";
    until("the mapper has littered", || !sandbox.shell(littered).is_empty());
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("cancel 1");
    let start = |worker| sandbox.start(&format!("worker --config cluster/{worker}.toml"));
    let _workers = WORKERS.map(start);
    sandbox.ok("run wordcount -o words line");
    until_nothing_is_left(&sandbox);
}
