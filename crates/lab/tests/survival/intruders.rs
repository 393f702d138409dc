//! What an analyst with bad intentions, or the holder of a revoked credential, cannot do. The
//! crates `wire`, `exchange` and `server` test strangers, forged tickets and huge frames at their
//! own ports.

use crate::scenario::{PORT_RATE, Scenario, until};
use sluice_lab::{Node, Shape};
use std::fs;
use std::process::Stdio;

const EVE: &str = "--credential lab/lab.d/cluster/client-eve.pem";

fn scenario_with_eve(worker_flags: Vec<String>) -> Scenario {
    let scenario = Scenario::of(Shape { worker_flags, ..Shape::new(3, 1, PORT_RATE) });
    scenario.ok("credentials issue lab/lab.d/cluster --user eve");
    scenario
}

#[test]
fn a_clients_credential_does_not_make_a_worker() {
    let scenario = scenario_with_eve(Vec::new());
    let mut worker = scenario.extra_worker(Node::Client(0));
    worker.args(["--name=spy", "--dir=spy"]);
    worker.args(EVE.split(' ')).current_dir(scenario.path(".")).stdout(Stdio::null());
    let mut worker =
        worker.stderr(fs::File::create(scenario.path("spy.log")).unwrap()).spawn().unwrap();
    until("it is turned away", || {
        fs::read_to_string(scenario.path("spy.log")).unwrap().contains("role Client")
    });
    assert!(scenario.nodes().workers.iter().all(|worker| worker.name != "spy"));
    worker.kill().and_then(|()| worker.wait()).unwrap();
}

#[test]
fn no_path_or_name_leads_out_of_the_roots() {
    let root = tempfile::tempdir().unwrap();
    let scenario = scenario_with_eve(vec![format!("--root={}", root.path().display())]);
    let (inside, secret) = (root.path().display(), scenario.path("secrets/genome"));
    fs::create_dir(scenario.path("secrets")).and_then(|()| fs::write(&secret, "secret\n")).unwrap();
    fs::write(root.path().join("text"), "word\n").unwrap();
    std::os::unix::fs::symlink(scenario.path("secrets"), root.path().join("link")).unwrap();

    scenario.ok("share / eve");
    scenario.ok(&format!("{EVE} run wordcount {inside}/text"));
    let climb = format!("{}{}", "../".repeat(20), scenario.path("secrets").display());
    for folder in [
        scenario.path("secrets").display().to_string(),
        format!("{inside}/link"),
        format!("{inside}/{climb}"),
    ] {
        scenario.fails(&format!("{EVE} run wordcount {folder}/genome"), "outside");
        scenario.fails(&format!("{EVE} data adopt loot {folder}"), "worker-");
    }
    scenario.fails(&format!("{EVE} data adopt loot {climb}"), "worker-");
    for name in ["../loot", "/loot", "a/b", ".", "job-9"] {
        scenario.fails(&format!("{EVE} data put {name} {inside}/text"), "cannot name a data set");
    }
    assert_eq!(scenario.ok("data ls")["datasets"].as_array().unwrap().len(), 1);
}

#[test]
fn an_analyst_cannot_cancel_or_remove_what_is_anothers() {
    let scenario = scenario_with_eve(Vec::new());
    fs::write(scenario.path("text"), "word\n").unwrap();
    scenario.ok("--user ada run wordcount text");
    scenario.fails(&format!("{EVE} --user ada cancel 1"), "only ada");
    scenario.fails(&format!("{EVE} --user ada data rm job-1"), "only ada");
}

const REVOKE: &str = "credentials revoke lab/lab.d/cluster";

#[test]
fn a_revoked_client_is_cut_off_in_the_middle_of_a_download() {
    let scenario = scenario_with_eve(Vec::new());
    // One block, which takes eight seconds to cross.
    const BYTES: u64 = 8 * PORT_RATE;
    let noise = Vec::from_iter((0..BYTES).map(|_| rand::random::<u8>()));
    fs::write(scenario.path("genome"), noise).unwrap();
    scenario.ok(&format!("{EVE} data put genome --block-size 1GB genome"));
    let before = scenario.lab.carried_bytes().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| scenario.fails(&format!("{EVE} data get genome -o loot"), "is revoked"));
        scenario.await_bytes(before + PORT_RATE / 2);
        scenario.ok(&format!("{REVOKE} client-eve"));
        let at_revocation = scenario.lab.carried_bytes().unwrap();
        until("the slot is free", || scenario.nodes().busy_slots == 0);
        let since = scenario.lab.carried_bytes().unwrap() - at_revocation;
        assert!(since < 4 * PORT_RATE, "{since} bytes crossed after the revocation");
    });
    assert!(!scenario.path("loot").exists());
}

#[test]
fn a_revoked_worker_and_a_revoked_leader_cost_a_job_only_time() {
    let scenario = Scenario::begin(5, 2);
    let records = scenario.records(8_000_000);
    scenario.ok("submit sort --reducers 4 records/*");
    let [worker, _] = scenario.a_fresh_transfer();
    scenario.ok(&format!("{REVOKE} {worker}"));
    let is_up = || scenario.nodes().workers.iter().any(|it| it.up && it.name == worker.to_string());
    until("the worker is out", || !is_up());

    let (leader, term) = (scenario.lab.leader().unwrap(), scenario.nodes().term);
    scenario.a_fresh_transfer();
    scenario.ok(&format!("{REVOKE} {leader}"));
    until("another leads", || scenario.nodes().term > term);
    scenario.ends_well(&records);
    let schedulers_up = || scenario.nodes().schedulers.iter().filter(|it| it.up).count();
    assert!(scenario.lab.leader().unwrap() != leader && schedulers_up() == 2 && !is_up());
    // A worker refuses that scheduler even if it restarts and hears from no other.
    for other in scenario.lab.shape().worker_nodes().filter(|other| *other != worker) {
        let revoked = fs::read_to_string(scenario.lab.disk(other).join("revoked")).unwrap();
        let [_serial, holder] = Vec::from_iter(revoked.lines())[..] else { panic!("{revoked}") };
        assert!(holder.starts_with(&format!("sluice:scheduler/{leader} ")), "{revoked}");
    }

    scenario
        .ok(&format!("credentials issue lab/lab.d/cluster --worker {worker} --scheduler {leader}"));
    until("both are back, with new credentials", || is_up() && schedulers_up() == 3);
}
