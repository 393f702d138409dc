//! Disks that are slow cost time, and are not taken for broken links.

use crate::scenario::{PORT_RATE, Scenario, until};
use sluice_lab::{Fault, Node};
use std::fs;
use std::time::{Duration, Instant};

/// A disk that yields nothing is taken to have failed only after this long.
const DISK_TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn a_job_ends_and_says_what_it_waits_for_when_every_disk_reads_10_kb_a_second() {
    let scenario = Scenario::begin(2, 1);
    let records = scenario.records(60_000);
    scenario.inflict(
        scenario.lab.shape().worker_nodes().map(|node| Fault::ReadRate(node, Some(10_000))),
    );
    scenario.ok("submit sort --reducers 1 records/*");
    until("the job says that it waits for a disk", || {
        scenario.status(1).message.is_some_and(|message| message.contains("the disk of worker-"))
    });
    scenario.ends_well(&records);
}

/// Writes `file`, and returns what is in it.
fn file_of(scenario: &Scenario, bytes: u64) -> Vec<u8> {
    let byte = |at: u64| (at.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
    let content = Vec::from_iter((0..bytes).map(byte));
    fs::write(scenario.path("file"), &content).unwrap();
    content
}

/// Runs a command that must not wait for a bad disk to time out.
#[track_caller]
fn goes_round(scenario: &Scenario, command: &str) {
    let began = Instant::now();
    scenario.ok(command);
    assert!(began.elapsed() < DISK_TIMEOUT, "`{command}` waited for the disk");
}

#[test]
fn a_download_goes_round_a_disk_that_is_dead_or_crawls() {
    for rate in [10, 1000] {
        let scenario = Scenario::begin(3, 1);
        let content = file_of(&scenario, 3_000_000);
        scenario.ok("data put --block-size 200kB d file");
        scenario.inflict([Fault::ReadRate(Node::Worker(1), Some(rate))]);
        goes_round(&scenario, "data get d --download -o got");
        assert!(fs::read(scenario.path("got/file")).unwrap() == content);
        scenario.kept_to_the_slots();
    }
}

#[test]
fn an_upload_goes_round_a_disk_that_cannot_read_or_cannot_sync() {
    let (worker, hour) = (Node::Worker(0), Duration::from_secs(3600));
    for fault in [Fault::ReadRate(worker, Some(10)), Fault::SlowSync(worker, hour)] {
        let scenario = Scenario::begin(4, 1);
        file_of(&scenario, 800_000);
        scenario.inflict([fault]);
        goes_round(&scenario, "data put --block-size 50kB d file");
        assert!(scenario.nodes().workers[0].symptom.is_some(), "`nodes` names the disk");
        scenario.kept_to_the_slots();
    }
}

#[test]
fn an_upload_of_large_blocks_goes_round_a_disk_that_cannot_sync() {
    let scenario = Scenario::begin(3, 1);
    file_of(&scenario, 6 * PORT_RATE);
    scenario.inflict([Fault::SlowSync(Node::Worker(0), Duration::from_secs(3600))]);
    goes_round(&scenario, &format!("data put --block-size {PORT_RATE} d file"));
    scenario.kept_to_the_slots();
}

#[test]
fn an_upload_that_relies_on_earlier_copies_goes_round_a_disk_that_cannot_read_them() {
    let put = "data put --copies 2 --token once --block-size 500kB d file";
    let goes_round_after = |is_cut_short: bool, command: &str| {
        let scenario = Scenario::begin(3, 1);
        let content = file_of(&scenario, 4_000_000);
        let first = scenario.start(put);
        if is_cut_short {
            scenario.await_bytes(6_000_000);
            drop(first);
        } else {
            first.ends_with(0);
        }
        let workers = scenario.lab.shape().worker_nodes();
        let fullest = workers.max_by_key(|it| scenario.files(*it, "blobs").len()).unwrap();
        scenario.inflict([Fault::ReadRate(fullest, Some(10))]);
        goes_round(&scenario, command);
        scenario.ok("data get d --download -o got");
        assert!(fs::read(scenario.path("got/file")).unwrap() == content);
    };
    std::thread::scope(|threads| {
        threads.spawn(|| goes_round_after(true, put));
        threads.spawn(|| goes_round_after(false, put));
        threads.spawn(|| goes_round_after(false, "data add d file"));
    });
}

#[test]
fn an_upload_and_a_download_end_when_every_disk_crawls() {
    let scenario = Scenario::begin(3, 1);
    let content = file_of(&scenario, 40_000);
    scenario.inflict(scenario.lab.shape().worker_nodes().map(|it| Fault::ReadRate(it, Some(6000))));
    scenario.ok("data put d file");
    scenario.ok("data get d --download -o got");
    assert!(fs::read(scenario.path("got/file")).unwrap() == content);
}

#[test]
fn a_job_goes_on_without_a_reducer_whose_disk_begins_to_crawl() {
    let scenario = Scenario::begin(4, 2);
    let records = scenario.records(8_000_000);
    scenario.ok("submit sort --reducers 4 records/*");
    scenario.await_bytes(2_000_000);
    scenario.inflict([Fault::ReadRate(Node::Worker(1), Some(1000))]);
    goes_round(&scenario, "wait 1");
    scenario.inflict([Fault::ReadRate(Node::Worker(1), None)]);
    scenario.ends_well(&records);
}

#[test]
fn a_job_goes_round_a_dead_disk_that_holds_parts_of_its_base() {
    let scenario = Scenario::begin(3, 2);
    let shape = sluice_cohort::Shape::as_delivered(2_000_000, 6, 1);
    let cohort = sluice_cohort::Cohort::generate(&scenario.path("cohort"), shape).unwrap();
    let files = Vec::from_iter(cohort.files.iter().map(|it| it.display().to_string()));
    scenario.ok(&format!("data put set {}", files.join(" ")));
    let run = format!("run variants --reference {} data:set", cohort.reference.display());
    scenario.ok(&format!("{run} --reducers 6"));
    scenario.inflict([Fault::ReadRate(Node::Worker(0), Some(1))]);
    goes_round(&scenario, &format!("{run} --stages 2 -o out"));
    cohort.truth.check(&scenario.path("out/variants.vcf.gz")).unwrap();
    scenario.kept_to_the_slots();
}
