//! A worker that stays up and becomes slow.

use crate::scenario::{Scenario, until};
use sluice_lab::{Fault, Node};
use sluice_protocol::Symptom;
use std::time::Duration;

#[test]
fn a_job_ends_without_a_disk_whose_syncs_hang_and_the_disk_is_named() {
    let scenario = Scenario::begin(5, 2);
    let records = scenario.records(1_000_000);
    scenario.inflict([Fault::SlowSync(Node::Worker(0), Duration::from_secs(3600))]);
    scenario.ok("run sort --reducers 5 records/* -o out");
    records.check(&scenario.path("out")).unwrap();
    let report = scenario.status(1).report;
    assert!(report.sick_workers.iter().any(|it| it.worker == "worker-0"), "{report:?}");
    until("`nodes` names the disk", || {
        matches!(scenario.nodes().workers[0].symptom, Some(Symptom::SlowSync { .. }))
    });
}

#[test]
fn a_worker_whose_syncs_hang_as_it_first_joins_is_named() {
    let scenario = Scenario::begin(5, 2);
    let (records, worker) = (scenario.records(1_000_000), Node::Worker(0));
    let is_up = || scenario.nodes().workers[0].up;
    scenario.inflict([Fault::Wipe(worker)]);
    until("it is down", || !is_up());
    scenario.inflict([Fault::SlowSync(worker, Duration::from_secs(1)), Fault::Restart(worker)]);
    until("it is up", is_up);
    scenario.inflict([Fault::SlowSync(worker, Duration::from_secs(3600))]);
    scenario.ok("run sort --reducers 5 records/* -o out");
    records.check(&scenario.path("out")).unwrap();
    until("`nodes` names the disk", || {
        matches!(scenario.nodes().workers[0].symptom, Some(Symptom::SlowSync { .. }))
    });
}

#[test]
fn a_disk_whose_syncs_hang_holds_up_no_adoption_and_is_named_without_a_job() {
    let (scenario, worker) = (Scenario::begin(3, 2), Node::Worker(0));
    let folder = scenario.lab.input_dir(worker).join("reads");
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join("sample"), "word").unwrap();
    scenario.inflict([Fault::SlowSync(worker, Duration::from_secs(3600))]);
    assert_eq!(scenario.ok("data adopt reads reads")["files"], 1);
    // An upload does sync, which shows that the fault has hit.
    std::fs::write(scenario.path("upload"), "word").unwrap();
    let _upload = scenario.start("data put upload upload --copies 3");
    until("`nodes` names the disk", || {
        matches!(scenario.nodes().workers[0].symptom, Some(Symptom::SlowSync { .. }))
    });
}

#[test]
fn a_reducer_whose_disk_is_slow_to_read_is_named() {
    let scenario = Scenario::begin(5, 2);
    let records = scenario.records(1_000_000);
    scenario.inflict([Fault::ReadRate(Node::Worker(0), Some(20_000))]);
    scenario.ok("run sort --reducers 5 records/* -o out");
    records.check(&scenario.path("out")).unwrap();
    let named = scenario.status(1).report.sick_workers;
    let slow = named.iter().filter(|it| matches!(it.symptom, Symptom::SlowReads { .. }));
    assert!(slow.map(|it| &it.worker).eq(["worker-0"]), "{named:?}");
}
