//! Real jobs that are held by one split or one key for as long as the test likes, so that no
//! verdict here depends on the machine's speed. The simulator's tests have those that do.

use crate::sandbox::{Sandbox, until};

/// Submits a `stream` job over twenty files of numbers, and waits for its verdict.
fn is_found_to_be(limit: &str, mapper: &str, reducer: &str) {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1 --schedulers 1 --allow-stream");
    for file in 0..20 {
        let numbers: String = (0..20_000).map(|line| format!("{}\n", line * 20 + file)).collect();
        sandbox.write(&format!("input/{file}.txt"), numbers);
    }
    sandbox.write("map", format!("#!/bin/sh\n{mapper}\n"));
    sandbox.write("reduce", format!("#!/bin/sh\n{reducer}\n"));
    let scripts = "--file map --file reduce --mapper map --reducer reduce";
    sandbox.ok(&format!("submit stream {scripts} --reducers 4 --split-size 70kB input/*.txt"));
    until(&format!("the job is limited by {limit}"), || {
        let report = sandbox.ok("report 1");
        assert_eq!(report["status"]["state"], "running", "{report}");
        report["verdict"][0]
            .as_str()
            .is_some_and(|line| line.starts_with(&format!("Limited by {limit}")))
    });
    sandbox.ok("cancel 1");
}

#[test]
fn splits_that_never_end_are_stragglers_even_when_second_tries_keep_every_worker_busy() {
    let stuck_on_two_splits = r#"awk '$1 == 7 || $1 == 8 { system("sleep 600") } { print }'"#;
    is_found_to_be("a straggler", stuck_on_two_splits, "cat");
}

#[test]
fn a_reducer_that_is_stuck_on_most_of_the_records_has_a_hot_key() {
    let mapper = r#"awk '{ print (NR % 10 ? "hot" : $1) "\t" rand() }'"#;
    is_found_to_be("a large partition", mapper, r#"awk '$1 == "hot" { system("sleep 600") }'"#);
}
