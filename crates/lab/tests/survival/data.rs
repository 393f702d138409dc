//! Machines and disks that fail, and input that is missing or changes.

use crate::scenario::{PORT_RATE, Scenario, until};
use sluice_lab::{Fault, Node, Shape};
use sluice_protocol::{JobState, Purpose};
use std::fs;
use std::num::NonZeroUsize;
use std::os::unix::fs::FileExt;
use std::process::Stdio;

const FIRST: Node = Node::Worker(0);

fn await_two_copies(scenario: &Scenario) {
    let catalog = || scenario.ok("data ls")["datasets"].as_array().unwrap().clone();
    until("all is on two machines", || {
        let sets = catalog();
        !sets.is_empty() && sets.iter().all(|set| set["copies"].as_u64() >= Some(2))
    });
}

#[test]
fn a_machine_of_many_workers_is_lost_just_after_the_commit() {
    let scenario = Scenario::begin(4, 2);
    let duplicate = |number: u16| {
        let mut worker = scenario.extra_worker(FIRST);
        worker.args(["--root=/", "--threads=1"]);
        worker.arg(format!("--listen={}:{}", FIRST.address(), 7410 + number));
        worker.arg("--dir").arg(scenario.lab.disk(FIRST).join(format!("duplicate-{number}")));
        worker.arg("--credential").arg(scenario.lab.cluster_dir().join("worker.pem"));
        worker.stderr(Stdio::null()).spawn().unwrap()
    };
    let duplicates: Vec<_> = (0..6).map(duplicate).collect();
    scenario.lab.await_workers(10).unwrap();
    let records = scenario.records(2_000_000);
    scenario.ok("run sort --copies 2 --reducers 10 records/*");
    scenario.inflict([Fault::Destroy(FIRST)]);
    duplicates.into_iter().for_each(|mut duplicate| drop(duplicate.wait()));

    scenario.lab.reset_meter().unwrap();
    scenario.ok("fetch 1 -o first --download");
    records.check(&scenario.path("first")).unwrap();
    await_two_copies(&scenario);
    let repaired = scenario.nodes().bytes[&Purpose::Repair];
    assert!(
        scenario.lab.carried_bytes().unwrap() >= 2_000_000 + repaired,
        "the repair went round the switch"
    );
    scenario.inflict([Fault::Destroy(Node::Worker(1))]);
    scenario.ends_well(&records);
}

#[test]
fn a_disk_that_fills_under_a_job_and_stays_full_is_worked_around() {
    let scenario = Scenario::begin(5, 2);
    let records = scenario.records(3_000_000);
    scenario.ok("submit sort --reducers 5 records/*");
    let [_, receiver] = scenario.a_fresh_transfer();
    scenario.inflict([Fault::DiskFull(receiver, true)]);
    scenario.ends_well(&records);
    scenario.ok("data put more records/*");
    assert_eq!(scenario.files(receiver, "blobs"), [] as [std::path::PathBuf; 0]);
}

#[test]
fn flipped_bits_are_noticed_and_the_copies_made_anew() {
    let scenario = Scenario::begin(4, 2);
    let records = scenario.records(2_000_000);
    scenario.ok("data put --copies 2 records --block-size 100kB records/*");
    for blob in scenario.files(FIRST, "blobs") {
        let (file, mut byte) =
            (fs::File::options().read(true).write(true).open(blob).unwrap(), [0]);
        // Every block is read from its start, margins or not.
        file.read_exact_at(&mut byte, 1000)
            .and_then(|()| file.write_all_at(&[byte[0] ^ 1], 1000))
            .unwrap();
    }
    scenario.ok("submit sort --reducers 4 data:records");
    scenario.ends_well(&records);
    scenario.ok("data get records -o copy");
    let same = |file: &std::path::PathBuf| {
        fs::read(file).unwrap()
            == fs::read(scenario.path("copy").join(file.file_name().unwrap())).unwrap()
    };
    assert!(records.files.iter().all(same));
    until("a damaged copy is replaced", || scenario.nodes().bytes.contains_key(&Purpose::Repair));
    await_two_copies(&scenario);
}

#[test]
fn input_without_a_living_copy_is_named_and_waited_for_but_not_for_ever() {
    let scheduler_flags = vec!["--input-timeout=15s".into()];
    let scenario = Scenario::of(Shape { scheduler_flags, ..Shape::new(3, 1, PORT_RATE) });
    for (worker, name) in [(FIRST, "rare.txt"), (Node::Worker(1), "other.txt")] {
        let folder = scenario.lab.input_dir(worker).join("text");
        fs::create_dir(&folder).and_then(|()| fs::write(folder.join(name), "word\n")).unwrap();
    }
    scenario.ok("data adopt text text");
    let waits = |job| {
        scenario.inflict([Fault::Kill(FIRST)]);
        scenario.ok("submit wordcount data:text");
        until("it says what it waits for", || {
            scenario.status(job).message.is_some_and(|it| it.contains("rare.txt"))
        });
        assert_eq!(scenario.status(job).state, JobState::Running);
    };
    waits(1);
    scenario.inflict([Fault::Restart(FIRST)]);
    scenario.ok("wait 1 -o out");
    assert_eq!(scenario.parts("out"), b"word\t2\n");
    scenario.ok("data rm job-1");

    waits(2);
    scenario.fails("wait 2", "rare.txt");
    assert_eq!(
        scenario.ok("data adopt --without worker-0 some text")["workers_down"],
        serde_json::json!(["worker-0"])
    );
    scenario.inflict([Fault::Restart(FIRST)]);
    scenario.await_tidiness();
}

#[test]
fn an_adoption_may_hash_for_much_longer_than_any_timeout() {
    let scenario = Scenario::begin(2, 1);
    let folder = scenario.lab.input_dir(FIRST).join("text");
    fs::create_dir(&folder).and_then(|()| fs::write(folder.join("long"), [0; 800_000])).unwrap();
    scenario.inflict([Fault::ReadRate(FIRST, Some(100_000))]);
    let began = std::time::Instant::now();
    scenario.ok("data adopt --timeout 2s text text");
    assert!(began.elapsed() > sluice_protocol::SESSION_TIMEOUT, "the disk was not slow");
}

#[test]
fn input_that_changes_under_a_job_fails_it() {
    let scenario = Scenario::begin(3, 1);
    let records = scenario.records(3_000_000);
    scenario.inflict(
        scenario.lab.shape().worker_nodes().map(|worker| Fault::ReadRate(worker, Some(100_000))),
    );
    scenario.ok("submit sort --split-size 50kB records/*");
    until("some is mapped", || scenario.status(1).report.mapped_bytes > 0);
    for file in &records.files {
        fs::File::options()
            .write(true)
            .open(file)
            .unwrap()
            .write_all_at(b"the same length", 0)
            .unwrap();
    }
    scenario.fails("wait 1 -o out", "has changed");
    assert!(!scenario.path("out").exists());
    scenario.await_tidiness();
}

#[test]
fn a_rack_is_destroyed_just_after_the_commit() {
    let scenario =
        Scenario::of(Shape { racks: NonZeroUsize::new(2), ..Shape::new(6, 2, PORT_RATE) });
    let records = scenario.records(2_000_000);
    scenario.ok("data put records --block-size 50kB records/*");
    scenario.ok("run sort --reducers 6 --partition-size 100kB data:records");
    scenario.inflict(scenario.lab.shape().workers_in("rack-0").into_iter().map(Fault::Destroy));

    scenario.ends_well(&records);
    scenario.ok("data get records -o copy");
    let copy = |file: &std::path::PathBuf| scenario.path("copy").join(file.file_name().unwrap());
    assert!(
        records.files.iter().all(|file| fs::read(file).unwrap() == fs::read(copy(file)).unwrap())
    );
    let all = |field: &str, value: serde_json::Value| {
        scenario.ok("data ls")["datasets"].as_array().unwrap().iter().all(|set| set[field] == value)
    };
    until("all is copied within the rack that is left", || all("lacks_second_rack", true.into()));
    assert!(all("copies", 1.into()));
    scenario.inflict([Fault::Restart(FIRST)]);
    until("all has three copies again", || all("copies", 3.into()));
    scenario.kept_to_the_slots();
}
