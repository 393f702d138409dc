//! What an operator does to a running cluster, and how analysts share it, seen from behind the
//! lab's switch.

#[allow(dead_code, reason = "the survival tests use the rest")]
#[path = "survival/scenario.rs"]
mod scenario;

use scenario::{Scenario, until};
use sluice_cohort::Records;
use sluice_lab::{Fault, Node, Shape};
use std::fs::File;
use std::sync::{Mutex, MutexGuard, PoisonError};

const MBIT: u64 = 125_000;

/// One lab at a time: a small host could not keep the nodes of several alive.
static HOST: Mutex<()> = Mutex::new(());

/// Waits for the host, and starts a lab that has `records/*` to sort.
fn begin(shape: Shape, flags: &[&str]) -> (MutexGuard<'static, ()>, Scenario, Records) {
    let host = HOST.lock().unwrap_or_else(PoisonError::into_inner);
    let scheduler_flags = flags.iter().map(|&flag| flag.into()).collect();
    let site = Scenario::of(Shape { scheduler_flags, ..shape });
    let records = Records::generate(&site.path("records"), 6, 200_000, 1).unwrap();
    (host, site, records)
}

fn to_workers(site: &Scenario, fault: fn(Node) -> Fault) {
    site.inflict(site.lab.shape().worker_nodes().map(fault));
}

/// Waits for these jobs, and gives them in the order of their commits.
fn commit_order<const N: usize>(site: &Scenario, mut jobs: [u64; N]) -> [u64; N] {
    jobs.sort_by_cached_key(|job| {
        let status = site.ok(&format!("wait {job}"));
        let elapsed_ms = (status["report"]["elapsed_s"].as_f64().unwrap() * 1e3) as u64;
        status["submitted_unix_ms"].as_u64().unwrap() + elapsed_ms
    });
    jobs
}

#[test]
fn a_probe_finds_the_switchs_count_and_keeps_within_the_configured_one() {
    let (_host, site, _) = begin(Shape::new(8, 3, 2 * MBIT), &["--slots=6"]);
    let found = site.ok("probe");
    assert!(found["slots"] == 3 && found["filled"] == true, "{found}");

    site.ok("admin slots 2");
    site.lab.reset_meter().unwrap();
    let found = site.ok("probe");
    assert!(found["slots"] == 2 && found["filled"] == false, "{found}");
    assert_eq!(site.lab.meter().unwrap().peak_transfers, 2);
}

#[test]
fn a_probe_finds_slow_ports_that_nobody_has_stated_and_measures_the_core_without_them() {
    let mut shape = Shape { states_links: false, ..Shape::new(4, 1, 4 * MBIT) };
    shape.workers[1].port_rate = Some(MBIT);
    let (_host, site, _) = begin(shape, &[]);
    let found = site.ok("probe");
    let ports = found["ports"].as_array().unwrap().iter();
    let slow = ports.filter(|port| port["rate"].as_u64() <= Some(MBIT));
    assert!(slow.map(|port| &port["machine"]).eq(["worker-1"]), "{found}");
    assert!(found["port_rate"].as_u64() > Some(MBIT) && found["slots"] == 1, "{found}");
}

#[test]
fn a_probe_needs_an_operator_two_machines_and_an_idle_cluster() {
    let (_host, site, _) = begin(Shape::new(2, 2, 2 * MBIT), &[]);
    let issued =
        site.ok(&format!("credentials issue {} --user ada", site.lab.cluster_dir().display()));
    site.fails(
        &format!("probe --credential {}", issued["credential"].as_str().unwrap()),
        "operator",
    );

    std::thread::scope(|scope| {
        scope.spawn(|| site.exits(3, "probe", "idle"));
        until("the probe runs", || site.nodes().busy_slots == 1);
        site.ok("submit sort records/*");
    });
    site.exits(3, "probe", "idle");
    site.ok("wait 1");

    site.ok("admin drain worker-0");
    site.fails("probe", "two machines");
}

#[test]
fn the_meter_sees_the_slots_change_under_a_running_job() {
    let (_host, site, records) = begin(Shape::new(8, 4, MBIT), &["--slots=1"]);
    site.ok("submit sort --split-size 50kB --reducers 8 records/*");
    until("the shuffle is under way", || site.nodes().transfers > 8);
    assert_eq!(site.lab.meter().unwrap().peak_transfers, 1);
    site.ok("admin slots 4");
    site.ok("wait 1");
    assert_eq!(site.lab.meter().unwrap().peak_transfers, 4);

    // The count is in the log, so it outlasts the leader and wins over the flag.
    site.ok("admin slots 2");
    site.lab.fault(Fault::Kill(site.lab.leader().unwrap())).unwrap();
    site.lab.reset_meter().unwrap();
    site.ok("run sort --split-size 50kB --reducers 8 -o out records/*");
    assert_eq!(site.lab.meter().unwrap().peak_transfers, 2);
    records.check(&site.path("out")).unwrap();
}

#[test]
fn drained_workers_can_be_destroyed_without_losing_a_copy() {
    let (_host, site, records) = begin(Shape::new(5, 2, 10 * MBIT), &[]);
    site.ok("data put records --block-size 100kB records/*");
    site.ok("submit sort data:records");
    // Three, so that some blocks lose both of their first holders.
    (0..3).for_each(|number| drop(site.ok(&format!("admin drain worker-{number}"))));
    for number in 0..3 {
        until("it is drained", || site.nodes().workers[number].drained);
        assert!(site.nodes().workers[number].stored_bytes > 0, "it had nothing to move");
        site.lab.fault(Fault::Destroy(Node::Worker(number))).unwrap();
    }
    site.ok("wait 1");
    let listed = site.ok("data ls");
    assert!(
        listed["datasets"][0].is_object()
            && listed["datasets"].as_array().unwrap().iter().all(|set| set["copies"] == 2),
        "{listed}"
    );

    site.lab.fault(Fault::Destroy(Node::Worker(3))).unwrap();
    site.ok("fetch 1 -o out");
    records.check(&site.path("out")).unwrap();
    site.ok("data get records -o back");
    for file in &records.files {
        let back = site.path("back").join(file.file_name().unwrap());
        assert!(std::fs::read(back).unwrap() == std::fs::read(file).unwrap());
    }
}

#[test]
fn a_worker_with_the_only_copy_of_an_adopted_file_is_never_drained() {
    let (_host, site, _) = begin(Shape::new(4, 2, 10 * MBIT), &[]);
    for (worker, name) in [(0, "alone"), (0, "common"), (1, "common"), (2, "common"), (3, "common")]
    {
        let folder = site.lab.input_dir(Node::Worker(worker)).join("texts");
        std::fs::create_dir_all(&folder)
            .and_then(|()| std::fs::write(folder.join(name), name))
            .unwrap();
    }
    site.ok("data adopt texts texts");
    let is_drained = |number: usize| site.nodes().workers[number].drained;
    site.ok("admin drain worker-0");
    assert!(!is_drained(0));
    site.ok("admin drain worker-1");
    until("the third worker has vouched for its copy", || is_drained(1));
    assert!(!is_drained(0));
    site.ok("data rm texts");
    assert!(is_drained(0));
}

#[test]
fn old_outputs_are_removed_and_data_sets_are_not() {
    let (_host, site, records) = begin(Shape::new(3, 2, 20 * MBIT), &[]);
    let stored = || site.nodes().workers.iter().map(|worker| worker.stored_bytes).sum::<u64>();
    site.ok("data put --copies 2 records records/*");
    let uploaded = stored();
    site.ok("admin keep-outputs 1d");
    site.ok("run sort -o out data:records");
    records.check(&site.path("out")).unwrap();

    site.ok("admin keep-outputs 1s");
    until("the output is removed", || site.status(1).output.is_none());
    assert_eq!(site.fails("fetch 1 -o again", "removed")["state"], "committed");
    until("its blobs are deleted", || stored() == uploaded);
    assert_eq!(site.ok("data ls")["datasets"][0]["name"], "records");
}

#[test]
fn the_queue_is_bounded_and_analysts_take_turns_in_it() {
    let (_host, site, _) =
        begin(Shape::new(3, 2, 50 * MBIT), &["--max-running=1", "--max-queued=4"]);
    to_workers(&site, Fault::Pause);
    // Bob's first job takes the one place in reserve, and Cy's the one in the queue's.
    let jobs = [("ada", 0), ("ada", 1), ("ada", 5), ("bob", -1), ("bob", -1), ("cy", -9)];
    for (user, priority) in jobs {
        site.ok(&format!("submit sort --user {user} --priority {priority} records/*"));
    }
    let is_running = |job: &u64| site.ok(&format!("status {job}"))["state"] != "queued";
    assert_eq!(Vec::from_iter((1..=6).filter(is_running)), [1, 4]);
    let refusal = site.exits(3, "submit sort records/*", "queue is full");
    assert!(
        refusal["error_kind"] == "busy" && refusal["retry_after_s"].as_f64() >= Some(1.0),
        "{refusal}"
    );

    // Places are freed one at a time. Ada's priorities order her own jobs, and take nothing from others.
    for (ended, next) in [(1, 6), (4, 3), (6, 5), (3, 2)] {
        assert!(!is_running(&next), "job {next} began before job {ended} ended");
        site.ok(&format!("cancel {ended}"));
        assert!(is_running(&next), "job {next} did not follow job {ended}");
    }
    to_workers(&site, Fault::Resume);
    commit_order(&site, [2, 5]);
    assert_eq!(site.ok("run sort records/*")["job"], 7);
}

#[test]
fn the_switch_is_shared_by_analyst_and_then_by_priority() {
    let (_host, site, _) = begin(Shape::new(8, 2, 5 * MBIT), &[]);
    to_workers(&site, Fault::Pause);
    for (user, priority) in [("ada", 7); 6].into_iter().chain([("bob", 0), ("bob", 1)]) {
        site.ok(&format!(
            "submit sort --user {user} --priority {priority} --split-size 50kB records/*"
        ));
    }
    to_workers(&site, Fault::Resume);
    // The jobs are alike. Bob has half of the switch, and gives it to one job; Ada spreads hers
    // over six.
    assert_eq!(commit_order(&site, [1, 2, 3, 4, 5, 6, 7, 8])[..2], [8, 7]);
}

#[test]
fn a_job_that_cannot_fit_the_disks_is_not_started() {
    const FILE_BYTES: u64 = 1 << 40;
    let (_host, site, _) = begin(Shape::new(2, 1, 10 * MBIT), &[]);
    let free_bytes = site.nodes().workers[0].free_bytes;
    let names =
        Vec::from_iter((0..=free_bytes * 30 / FILE_BYTES).map(|number| format!("sparse-{number}")));
    for name in &names {
        File::create(site.path(name)).unwrap().set_len(FILE_BYTES).unwrap();
    }
    // By the end of this, the leader has waited long enough for more workers.
    site.ok("run sort records/*");
    site.exits(3, &format!("submit wordcount {}", names.join(" ")), "of disk");
    assert_eq!(site.ok("jobs")["jobs"].as_array().unwrap().len(), 1);
}
