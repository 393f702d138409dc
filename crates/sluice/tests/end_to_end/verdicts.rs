//! Real jobs that are held by one split, one key or another job for as long as the test likes, so that no
//! verdict here depends on the machine's speed. The simulator's tests have those that do.

use crate::sandbox::{Sandbox, until};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::Value;
use std::process::Command;

/// A cluster with twenty files of numbers.
fn cluster() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1 --schedulers 1 --allow-stream");
    for file in 0..20 {
        let numbers: String = (0..20_000).map(|line| format!("{}\n", line * 20 + file)).collect();
        sandbox.write(&format!("input/{file}.txt"), numbers);
    }
    sandbox
}

fn submit(sandbox: &Sandbox, mapper: &str, reducer: &str) {
    sandbox.write("map", format!("#!/bin/sh\n{mapper}\n"));
    sandbox.write("reduce", format!("#!/bin/sh\n{reducer}\n"));
    let scripts = "--file map --file reduce --mapper map --reducer reduce";
    sandbox.ok(&format!("submit stream {scripts} --reducers 4 --split-size 70kB input/*.txt"));
}

/// Waits until a running job's verdict names this limit first, and returns that sentence.
fn comes_to_be_limited_by(sandbox: &Sandbox, job: u32, limit: &str) -> String {
    let mut verdict = String::new();
    until(&format!("the job is limited by {limit}"), || {
        let report = sandbox.ok(&format!("report {job}"));
        assert_eq!(report["status"]["state"], "running", "{report}");
        assert_adds_up(&report, &report["status"]["report"]["elapsed_s"]);
        verdict = report["verdict"][0].as_str().unwrap_or_default().into();
        verdict.starts_with(&format!("Limited by {limit}"))
    });
    verdict
}

#[track_caller]
fn assert_adds_up(report: &Value, end_s: &Value) {
    let rows = report["time"].as_array().unwrap().iter();
    let all_s: f64 = rows.map(|row| row["seconds"].as_f64().unwrap()).sum();
    assert!((all_s - end_s.as_f64().unwrap()).abs() < 1e-6, "{report}");
}

#[test]
fn splits_that_never_end_are_stragglers_even_when_second_tries_keep_every_worker_busy() {
    let sandbox = cluster();
    submit(&sandbox, r#"awk '$1 == 7 || $1 == 8 { system("sleep 600") } { print }'"#, "cat");
    let verdict = comes_to_be_limited_by(&sandbox, 1, "a straggler");
    assert!(verdict.contains("/7.txt") || verdict.contains("/8.txt"), "{verdict}");
    sandbox.ok("cancel 1");
}

#[test]
fn a_reducer_that_is_stuck_on_most_of_the_records_has_a_hot_key() {
    let (sandbox, mapper) = (cluster(), r#"awk '{ print (NR % 10 ? "hot" : $1) "\t" rand() }'"#);
    submit(&sandbox, mapper, r#"awk '$1 == "hot" { system("sleep 600") }'"#);
    comes_to_be_limited_by(&sandbox, 1, "a large partition");
    sandbox.ok("cancel 1");
}

#[test]
fn a_job_that_gets_no_thread_is_limited_by_other_jobs() {
    let sandbox = cluster();
    sandbox.write("map", "#!/bin/sh\nsleep 600\n");
    let job = "submit stream --file map --mapper map --reducer cat --split-size 70kB input/*.txt";
    // Without its priority, the first job could be preempted once it seems long.
    sandbox.ok(&format!("{job} --priority 1"));
    until("every thread has a split", || {
        let workers = sandbox.ok("report 1")["trace"]["workers"].take();
        let is_mapping = |it: &&Value| it["map"].as_str().unwrap().contains(|digit| digit != '0');
        workers.as_array().unwrap().iter().filter(is_mapping).count() == 4
    });
    sandbox.ok(job);
    comes_to_be_limited_by(&sandbox, 2, "other jobs");
    ["cancel 2", "cancel 1"].into_iter().for_each(|command| drop(sandbox.ok(command)));
}

#[test]
fn plain_gzip_sets_the_bound_and_the_time_adds_up_to_the_delivery() {
    let sandbox = cluster();
    let mut rng = StdRng::seed_from_u64(1);
    let bases: String =
        (0..4_000_000).map(|_| ['A', 'C', 'G', 'T'][rng.random_range(0..4)]).collect();
    sandbox.write("genome.fa", format!(">chr1\n{bases}\n"));
    assert!(Command::new("gzip").arg(sandbox.path("genome.fa")).status().unwrap().success());
    sandbox.ok("run kmers -k 5 --split-size 100kB -o counts genome.fa.gz");

    let report = sandbox.ok("report 1");
    let bounds = &report["status"]["report"]["account"]["bounds"];
    assert!(bounds["unsplittable_file"].as_str().unwrap().ends_with("genome.fa.gz"), "{report}");
    assert!(report["verdict"].to_string().contains("bgzip"), "{report}");
    // Whether the delivery counts depends on how soon after the commit the client began it.
    let ends = ["delivered_s", "ended_s"].map(|end| &report["trace"][end]);
    assert_adds_up(&report, ends.into_iter().find(|end| !end.is_null()).unwrap());
}
