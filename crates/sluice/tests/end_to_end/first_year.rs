//! What a site meets in its first year: machines are retired and replaced, and credentials age.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::collections::BTreeSet;
use std::time::SystemTime;

#[test]
fn nodes_credentials_last_for_years_and_end_on_different_days_the_schedulers_first() {
    let sandbox = Sandbox::new();
    sandbox.ok("credentials init secrets");
    sandbox.ok("credentials issue secrets --scheduler a,b --worker a,b,c");
    sandbox.ok("credentials issue secrets --scheduler c --user ada");
    let listed = sandbox.ok("credentials list secrets --cluster=");
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let days_left = |role: &str| -> BTreeSet<u64> {
        let all = listed["credentials"].as_array().unwrap().iter();
        let own = all.filter(|one| one["holder"].as_str().unwrap().starts_with(role));
        own.map(|one| (one["expires_unix_s"].as_u64().unwrap() - now_s).div_ceil(86_400)).collect()
    };
    let (schedulers, workers) = (days_left("scheduler"), days_left("worker"));
    assert_eq!((schedulers.len(), workers.len()), (4, 4));
    assert!(schedulers.first() >= Some(&3650) && schedulers.last() < workers.first());
    assert_eq!(days_left("client"), [365].into());
}

/// Drains the first worker under a slow job, and then runs another on the drained worker.
fn drain_the_only_worker_that_will_do(edit_of_the_others: &str) {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --threads 1 --allow-stream");
    let lines = String::from_iter((10_000..20_000).map(|number| format!("{number}\n")));
    sandbox.write("first/lines", &lines);
    sandbox.write("others/note", "");
    sandbox.shell(&format!("sed -i \"{edit_of_the_others}\" cluster/worker-[23].toml"));
    sandbox.reconfigure_workers("");
    sandbox.shell(
        "sluice submit stream --mapper 'sleep 0.3; cat' --reducer cat --split-size 5kB first/lines",
    );
    until("it has begun", || sandbox.status(1).report.mapped_bytes > 0);
    sandbox.ok("admin drain worker-1");
    sandbox.ok("wait 1 -o out-1");
    sandbox.ok("run stream --mapper cat --reducer cat -o out-2 first/lines");
    for out in ["out-1", "out-2"] {
        assert!(sandbox.shell(&format!("cut -f1 {out}/part-* | sort")).trim() == lines.trim());
    }
    until("it is drained", || sandbox.nodes().workers.iter().any(|worker| worker.drained));
}

#[test]
fn a_draining_worker_maps_the_file_that_only_it_has_under_a_root() {
    drain_the_only_worker_that_will_do("s|^root = .*|root = ['$PWD/others']|");
}

#[test]
fn a_draining_worker_runs_the_job_that_no_other_may() {
    drain_the_only_worker_that_will_do("s|^allow-stream = .*||");
}

#[test]
fn a_shared_folder_is_not_called_empty_while_no_worker_is_up() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    sandbox.write("shared/text", "word\n");
    sandbox.signal("worker", Signal::KILL);
    until("they have left", || sandbox.workers_up() == 0);
    let adopt = format!("data adopt words {} --shared", sandbox.path("shared").display());
    sandbox.exits(3, &format!("{adopt} --timeout 10s"), "no worker has answered");
    sandbox.restart();
    sandbox.ok(&adopt);
}

/// Gives each scheduler a new address, and waits until two workers have stored it.
fn move_all_schedulers(sandbox: &Sandbox) {
    let all_are_up = || sandbox.nodes().schedulers.iter().all(|scheduler| scheduler.up);
    for scheduler in sandbox.nodes().schedulers {
        until("all schedulers are up", all_are_up);
        let (name, old) = (format!("scheduler-{}", scheduler.id), scheduler.address);
        let new = old.replace(":17", ":18");
        sandbox.signal(&name, Signal::KILL);
        sandbox.shell(&format!(
            "rm -r cluster/{name}; sed -i s/{old}/{new}/ cluster/scheduler-*.toml cluster/client.toml"
        ));
        sandbox.cluster().start_node(&name).unwrap();
        until("it is known at its new address", || {
            sandbox.nodes().schedulers.iter().any(|one| one.up && one.address == new)
        });
        // A worker that has heard of no new address before the last old one goes can find nobody.
        until("the workers have stored it", || {
            let stored = format!("grep -lasF {new} cluster/worker-?/sluice-schedulers || true");
            sandbox.shell(&stored).lines().count() == 2
        });
    }
    until("all schedulers are up", all_are_up);
}

#[test]
fn workers_follow_schedulers_that_have_all_moved_until_they_are_given_others() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1");
    move_all_schedulers(&sandbox);
    until("the workers have stored all three addresses", || {
        let stored = "cat cluster/worker-?/sluice-schedulers | grep -ao :18 || true";
        sandbox.shell(stored).lines().count() == 6
    });
    let leader = sandbox.leader();
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.signal(&leader, Signal::KILL);
    sandbox.cluster().start_node("worker-1").unwrap();
    until("the one that ran and the one that restarted have followed", || {
        sandbox.workers_up() == 2
    });

    sandbox.signal("worker-1", Signal::KILL);
    sandbox.shell("sed -i '/^cluster/s/:17/:19/g' cluster/worker-1.toml; : >cluster/worker-1.log");
    sandbox.cluster().start_node("worker-1").unwrap();
    until("it asks only where it was told to", || {
        sandbox.shell("cat cluster/worker-1.log").contains("No scheduler answers")
    });
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "it has found them"]
fn a_worker_follows_schedulers_that_have_all_moved_before_it_heard_of_one() {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1");
    sandbox.signal("worker-3", Signal::KILL);
    move_all_schedulers(&sandbox);
    sandbox.cluster().start_node("worker-3").unwrap();
    let limit = std::time::Duration::from_secs(15);
    sluice_testing::until_within(limit, "it has found them", || sandbox.workers_up() == 3);
}
