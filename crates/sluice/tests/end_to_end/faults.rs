//! A fault of a machine or of the storage costs a job only time, and its status says what it waits for.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::fs;

fn cluster() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1 --allow-stream");
    sandbox.shell("mkdir in; seq 100000 199999 >in/numbers");
    sandbox
}

pub fn until_it_waits_for(sandbox: &Sandbox, what: &str) {
    until("the job says what it waits for", || {
        let status = sandbox.status(1);
        assert!(!status.state.is_final(), "{:?}", status.message);
        status.message.is_some_and(|it| it.contains(what)) && status.report.remaining_s.is_none()
    });
}

/// Starts a job, and holds its workers up once it has mapped some of its input.
fn begin(sandbox: &Sandbox, input: &str) {
    sandbox.write("slow", "#!/bin/sh\nsleep 0.4; cat");
    sandbox.ok(&format!("submit stream --file slow --mapper slow --split-size 25kB {input}"));
    until("some is mapped", || sandbox.status(1).report.mapped_bytes > 0);
}

fn commits(sandbox: &Sandbox) {
    sandbox.ok("wait 1 -o out");
    assert!(sandbox.parts("out") == fs::read(sandbox.path("in/numbers")).unwrap());
}

#[test]
fn input_that_no_worker_can_read_for_a_while_is_waited_for() {
    for is_adopted in [false, true] {
        let sandbox = cluster();
        if is_adopted {
            sandbox.ok(&format!("data adopt in {}", sandbox.path("in").display()));
        }
        begin(&sandbox, if is_adopted { "data:in" } else { "in/numbers" });
        sandbox.shell("mv in away");
        until_it_waits_for(&sandbox, "in/numbers: No such file");
        sandbox.shell("mv away in");
        commits(&sandbox);
    }
}

#[test]
fn a_worker_that_may_not_run_programs_leaves_them_to_the_others() {
    let sandbox = cluster();
    sandbox.ok("data put in in/numbers");
    sandbox.shell("sed -i '/^allow-stream/d' cluster/worker-2.toml");
    sandbox.reconfigure_workers("");
    sandbox.signal("worker-1", Signal::KILL);
    until("the one that may has left", || sandbox.workers_up() == 1);
    sandbox.ok("submit stream --mapper cat --split-size 25kB data:in");
    until_it_waits_for(&sandbox, "waiting for a worker that runs `stream` jobs");
    sandbox.restart();
    commits(&sandbox);
}

#[test]
fn a_job_of_three_copies_waits_for_a_third_machine_that_is_drained() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 3 --threads 1 --allow-stream");
    sandbox.shell("mkdir in; seq 100000 199999 >in/numbers");
    sandbox.ok("admin drain worker-1");
    sandbox.ok("submit stream --mapper cat --copies 3 in/numbers");
    until_it_waits_for(&sandbox, "waiting for a third machine");
    sandbox.ok("admin undrain worker-1");
    commits(&sandbox);
}

#[test]
fn a_path_that_no_worker_has_ever_read_fails_the_job_at_once() {
    let sandbox = cluster();
    sandbox.signal("worker", Signal::KILL);
    until("the workers have left", || sandbox.workers_up() == 0);
    sandbox.ok("submit wordcount in/numbers");
    sandbox.shell("mv in away");
    sandbox.restart();
    sandbox.fails("wait 1", "in/numbers: No such file");
}

#[test]
fn a_mount_below_a_root_is_waited_for_though_no_worker_has_ever_seen_it() {
    let sandbox = cluster();
    sandbox.signal("worker", Signal::KILL);
    until("the workers have left", || sandbox.workers_up() == 0);
    sandbox.write("copy", "#!/bin/sh\ncat");
    sandbox.ok("submit stream --file copy --mapper copy in/numbers");
    sandbox.shell("mv in away; mkdir in");
    sandbox.restart();
    until_it_waits_for(&sandbox, "in is empty");
    sandbox.shell("mv -T away in");
    commits(&sandbox);
}

#[test]
fn a_wait_ends_with_its_cause_though_the_job_has_got_no_further() {
    let sandbox = cluster();
    sandbox.ok("data put in in/numbers");
    sandbox.write("nap", "sleep 600");
    sandbox.ok("submit stream --file nap --mapper nap data:in");
    sandbox.signal("worker", Signal::KILL);
    until_it_waits_for(&sandbox, "no worker that is up has a good copy");
    sandbox.restart();
    until("it waits no longer", || sandbox.status(1).message.is_none());
}

#[test]
fn a_job_outlives_the_loss_of_all_scratch_files() {
    let sandbox = cluster();
    begin(&sandbox, "in/numbers");
    sandbox.shell(
        "mkdir gone; for n in 1 2; do mv cluster/worker-$n/scratch/job-* gone || true; done",
    );
    commits(&sandbox);
}

#[test]
fn a_leader_that_can_accept_no_connection_hands_over() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1");
    sandbox.write("text", "word");
    sandbox.ok("run wordcount text");
    let nodes = "cluster/sluice-cluster.json";
    let nodes: serde_json::Value =
        serde_json::from_slice(&fs::read(sandbox.path(nodes)).unwrap()).unwrap();
    let leader = sandbox.leader();
    let node = nodes["nodes"].as_array().unwrap().iter().find(|it| it["name"] == leader).unwrap();
    sandbox.shell(&format!("prlimit --pid {} --nofile=3:3", node["process"]["pid"]));
    sandbox.ok("run wordcount text --timeout 60s");
}

#[test]
fn a_job_goes_round_a_worker_whose_scratch_is_no_folder() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 3 --threads 1");
    sandbox.shell("seq 100000 199999 >numbers; cd cluster/worker-1; rm -r scratch; touch scratch");
    sandbox.ok("run wordcount --split-size 50kB --reducers 6 -o out numbers");
    assert_eq!(sandbox.parts("out").len(), 100_000 * "100000\t1\n".len());
}

#[test]
fn a_shared_path_fails_its_job_only_if_it_is_outside_the_roots_of_all_workers() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    ["wide/text", "narrow/text", "nobodys/text"]
        .iter()
        .for_each(|it| sandbox.write(it, "word\n".repeat(200_000)));
    sandbox.shell(
        r#"sed -i "s|^root = .*|root = ['$PWD/wide']|" cluster/worker-[12].toml
           sed -i "s|^root = .*|root = ['$PWD/wide', '$PWD/narrow']|" cluster/worker-3.toml"#,
    );
    sandbox.reconfigure_workers("");
    sandbox.ok("run wordcount --split-size 50kB -o out narrow/text wide/text");
    assert_eq!(sandbox.parts("out"), b"word\t400000\n");
    sandbox.fails("run wordcount wide/text nobodys/text", "outside this worker's roots");
}

/// The test holds the locks, as a killed process does until its last thread has ended.
#[test]
fn a_node_that_is_restarted_at_once_waits_for_its_predecessor_to_die() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    for name in ["worker-2", "scheduler-1"] {
        sandbox.signal(name, Signal::KILL);
        let lock = std::fs::File::open(sandbox.path(&format!("cluster/{name}/lock"))).unwrap();
        lock.lock().unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_secs(1));
            lock.unlock().unwrap();
        });
        sandbox.restart();
    }
}
