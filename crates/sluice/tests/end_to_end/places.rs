//! Which workers are one machine, and which racks make sense.

use crate::sandbox::{Sandbox, has_tool, until};
use std::fs::{self, File};
use std::process::{Child, Command};

/// A worker with a host name of its own, as in a container.
struct Container(Child);

impl Container {
    fn start(sandbox: &Sandbox, name: &str, flags: &str) -> Container {
        let schedulers = &sandbox.nodes().schedulers[0].address;
        let script = format!(
            "hostname {name} && exec \"$0\" worker --dir {name} --name {name} --cluster {schedulers} \
             --credential cluster/credentials/worker.pem --listen 127.0.0.1:0 --root / --threads 1 {flags}"
        );
        let mut command = Command::new("unshare");
        command.args(["-ru", "sh", "-c", &script]).arg(&sandbox.program);
        command.current_dir(sandbox.path("")).env_remove("SLUICE_MACHINE");
        command.stderr(File::create(sandbox.path(&format!("{name}.log"))).unwrap());
        Container(command.spawn().unwrap())
    }
}

impl Drop for Container {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn until_refused(sandbox: &Sandbox, name: &str, reason: &str) {
    let log = sandbox.path(&format!("{name}.log"));
    until(reason, || fs::read_to_string(&log).unwrap().contains(reason));
}

#[test]
fn workers_on_one_kernel_are_one_machine_in_one_rack_unless_they_are_told_otherwise() {
    if !has_tool("unshare -ru true") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    for worker in ["worker-1", "worker-2"] {
        sandbox.ok(&format!("admin drain {worker}"));
    }
    let _first = Container::start(&sandbox, "pod-1", "--rack r1");
    until("the first is up", || sandbox.workers_up() == 3);
    let _second = Container::start(&sandbox, "pod-2", "--rack r1");
    until("the second is up", || sandbox.workers_up() == 4);
    let machines = sandbox.nodes().workers.into_iter().map(|worker| worker.machine);
    assert_eq!(Vec::from_iter(machines), ["pod-1", "pod-1", "worker-1", "worker-2"]);
    sandbox.write("text", "word\n");
    sandbox.ok("submit wordcount text");
    until("the job waits", || {
        sandbox.status(1).message.is_some_and(|message| message.contains("a second machine"))
    });

    let _astray = Container::start(&sandbox, "pod-3", "--rack r2");
    until_refused(&sandbox, "pod-3", "on the same machine, pod-1, is in the rack r1 and not in r2");
    let _told = Container::start(&sandbox, "pod-4", "--rack r2 --machine other");
    sandbox.ok("wait 1");

    let _rackless = Container::start(&sandbox, "pod-5", "--machine third");
    until_refused(&sandbox, "pod-5", "the cluster has several racks; give pod-5 its --rack");
}

#[test]
fn rates_and_uplinks_are_shown_and_those_that_make_no_sense_are_refused() {
    if !has_tool("unshare -ru true") {
        return;
    }
    let sandbox =
        Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2 --slots 2 --port-rate 1Gbit");
    sandbox.exits(2, "worker --dir lost --cluster 127.0.0.1:1 --port-rate 25000", "with a unit");
    let _slow = Container::start(&sandbox, "pod-1", "--rack r1 --port-rate 100Mbit");
    until("it is up", || sandbox.workers_up() == 3);
    let _other = Container::start(&sandbox, "pod-2", "--port-rate 10Mbit");
    until_refused(&sandbox, "pod-2", "has a port of 100 Mbit/s and not of 10.0 Mbit/s");
    let _huge = Container::start(&sandbox, "pod-3", "--machine third --port-rate 1GB/s");
    until_refused(&sandbox, "pod-3", "would be faster than the whole switch");

    sandbox.fails("admin uplink-slots 1 --rack r9", "there is no rack r9");
    let slots_after = |words: &str| {
        sandbox.ok(&format!("admin uplink-slots {words}"));
        sandbox.nodes().uplinks.first().map(|uplink| uplink.slots)
    };
    let commands = ["1 --rack r1", "2", "--unset --rack r1", "--unset", "1"];
    assert_eq!(commands.map(slots_after), [Some(1), Some(1), Some(2), None, Some(1)]);
    assert_eq!(sandbox.nodes().workers[0].port_rate, Some(12_500_000));

    sandbox.ok("admin drain worker-2");
    sandbox.write("text", "word\n");
    let status = sandbox.ok("run wordcount text").to_string();
    assert!(status.contains(r#"machine":"pod-1"}"#), "the slow port is not named in {status}");
}
