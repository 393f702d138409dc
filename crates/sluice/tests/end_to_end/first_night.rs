//! Counting files that lie on the workers and were never seen.

use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;
use sluice_protocol::JobState;
use std::fs;

pub const COUNT: &str = "run wordcount -o out --overwrite data:reads";

/// Three workers that each have a disk of their own and can read the reference, of which these are down.
pub fn cluster_without(down: &[u32]) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.up("--threads 1 --workers 3");
    // An index is no input, and shows that its folder is no bare mount point.
    sandbox.write("cohort/old.bai", "");
    for worker in 1..=3 {
        let root = sandbox.path(&format!("root-{worker}"));
        lay(&sandbox, &[worker], "old.bai", "");
        let root = format!("root = {:?}", [root, sandbox.path("cohort")]);
        sandbox.shell(&format!("sed -i 's|^root = .*|{root}|' cluster/worker-{worker}.toml"));
    }
    sandbox.reconfigure_workers("");
    down.iter().for_each(|worker| sandbox.signal(&format!("worker-{worker}"), Signal::KILL));
    until("they have left", || sandbox.workers_up() == 3 - down.len());
    sandbox
}

pub fn lay(sandbox: &Sandbox, workers: &[u32], name: &str, content: impl AsRef<[u8]>) {
    for worker in workers {
        sandbox.write(&format!("root-{worker}/reads/{name}"), &content);
    }
}

/// Lays a cohort on the first worker, with second copies on the others. Returns its VCF and its size.
fn lay_cohort(sandbox: &Sandbox) -> (Vec<u8>, u64) {
    let (expected, mut bytes) = (sandbox.cohort(6_000_000), 0);
    let names = sandbox.names("cohort").into_iter().filter(|name| name.ends_with(".bam"));
    for (other, name) in [2, 3].into_iter().cycle().zip(names) {
        let content = fs::read(sandbox.path("cohort").join(&name)).unwrap();
        bytes += content.len() as u64;
        lay(sandbox, &[1, other], &name, content);
    }
    (expected, bytes)
}

pub fn summary(sandbox: &Sandbox) -> serde_json::Value {
    let all = sandbox.ok("data ls")["datasets"].as_array().unwrap().clone();
    all.into_iter().find(|dataset| dataset["name"] == "reads").unwrap()
}

/// Waits until the first job has mapped so much, and says that it waits for this.
pub fn until_it_waits(sandbox: &Sandbox, mapped_bytes: u64, what: &str) {
    until("the job is submitted", || sandbox.ok("jobs")["jobs"][0].is_object());
    until("the job waits", || {
        let status = sandbox.status(1);
        assert_eq!(status.state, JobState::Running, "{:?}", status.message);
        status.report.mapped_bytes == mapped_bytes
            && status.message.is_some_and(|it| it.contains(what))
    });
}

#[test]
fn a_job_starts_with_the_first_worker_waits_for_the_last_and_leaves_a_data_set() {
    let sandbox = cluster_without(&[2, 3]);
    lay(&sandbox, &[1, 2], "a", "a ".repeat(200_000));
    lay(&sandbox, &[3], "c", "c");
    let first_night = format!("{COUNT} --adopt reads --token night-1");
    sandbox.fails(&format!("{first_night} --waves 1000"), "waves");
    assert_eq!(sandbox.ok("data ls")["datasets"], serde_json::json!([]));
    let running = sandbox.start(&first_night);
    until_it_waits(&sandbox, 400_000, "on worker-2, worker-3");
    sandbox.exits(3, "data drop reads a --timeout 1s", "still being adopted");
    sandbox.restart();
    running.ends_with(0);
    assert_eq!(sandbox.parts("out"), b"a\t200000\nc\t1\n");

    assert_eq!(sandbox.ok(&first_night)["job"], 1);
    sandbox.fails(&format!("{COUNT} --adopt reads"), "exists; leave out --adopt");
    until("all copies are compared", || summary(&sandbox)["unproved_copies"] == 0);
    lay(&sandbox, &[2], "d", "d");
    sandbox.fails(&first_night, "other files");
    // This would be refused if a hash from the maps were not the one that an adoption finds.
    sandbox.ok("data add reads --adopt reads --remove c");
    sandbox.ok(COUNT);
    assert_eq!(sandbox.parts("out"), b"a\t200000\nd\t1\n");
}

#[test]
fn a_job_that_is_refused_for_its_token_leaves_no_data_set() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    sandbox.ok("submit wordcount --token nightly root-1/reads/a");
    sandbox.fails(&format!("{COUNT} --adopt reads --token nightly"), "use a new token");
    sandbox.ok(&format!("{COUNT} --adopt reads --token tonight"));
}

#[test]
fn a_first_night_is_repeated_after_a_chmod_but_not_after_a_write_that_sets_the_time_back() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    let first_night = format!("{COUNT} --adopt reads --token night-1");
    sandbox.ok(&first_night);
    until("it is hashed", || summary(&sandbox)["unproved_copies"] == 0);
    sandbox.shell("chmod 600 root-1/reads/a");
    assert_eq!(sandbox.ok(&first_night)["job"], 1);
    sandbox.shell("cd root-1; cp -p reads/a old; printf b >reads/a; touch -r old reads/a");
    sandbox.fails(&first_night, "other files");
}

#[test]
fn a_named_file_is_waited_for_and_one_that_is_nowhere_fails_the_job() {
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[2], "unwanted", "x");
    sandbox.write("list", "a\ntypo\n");
    let with_typo = format!("{COUNT} --adopt reads --adopt-list list --token night-1");
    let mut running = sandbox.start(&with_typo);
    until_it_waits(&sandbox, 1, "waiting for typo");
    sandbox.restart();
    assert!(running.ends()["error"].to_string().contains("no worker has typo"));
    sandbox.fails(COUNT, "no worker has typo");
    assert_eq!(sandbox.start(&with_typo).ends_with(1)["job"], 1);
    sandbox.fails("data adopt reads reads a typo --token night-1", "token");

    sandbox.signal("worker-3", Signal::KILL);
    sandbox.write("list", "a\n");
    sandbox.ok(&format!("{COUNT} --adopt reads --adopt-list list"));
    assert_eq!(sandbox.parts("out"), b"a\t1\n");
}

#[test]
fn the_list_of_files_can_come_from_a_pipe() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[2], "unwanted", "x");
    sandbox.shell(&format!("sluice {COUNT} --adopt reads --adopt-list <(echo a)"));
    assert_eq!(sandbox.parts("out"), b"a\t1\n");
}

#[test]
fn copies_that_turn_out_to_differ_are_reported_with_the_job_that_read_one() {
    let sandbox = cluster_without(&[3]);
    let text = |middle: &str| ["a ".repeat(100_000), middle.into(), " a".repeat(100_000)].concat();
    lay(&sandbox, &[1], "text", text("b"));
    lay(&sandbox, &[3], "text", text("c"));
    sandbox.write("list", "text");
    sandbox.ok(&format!("{COUNT} --adopt reads --adopt-list list"));
    sandbox.restart();
    until("they are compared", || summary(&sandbox)["differing_files"] == 1);
    let warning =
        "text differs between worker-1 and worker-3, and this job read the copy on worker-1";
    assert!(sandbox.shell("sluice status 1").contains(warning));
    assert!(sandbox.shell("sluice data ls reads").contains("job 1 read the copy on worker-1"));
    sandbox.shell("grep -q 'the copies of a file differ' cluster/scheduler-*.log");
    sandbox.fails(COUNT, "text differs between worker-1 and worker-3");

    lay(&sandbox, &[1], "text", text("c"));
    sandbox.ok("data add reads --replace --adopt reads text");
    sandbox.ok(COUNT);
    assert_eq!(sandbox.parts("out"), b"a\t200000\nc\t1\n");
    assert_eq!(sandbox.status(1).report.differing_files["text"], warning);
}

#[test]
fn the_files_of_a_killed_holder_are_mapped_from_their_other_copies_under_a_new_leader() {
    let sandbox = cluster_without(&[2, 3]);
    let (expected, bytes) = lay_cohort(&sandbox);
    let running = sandbox.start(&format!("run {VARIANTS} -o out --adopt reads data:reads"));
    until_it_waits(&sandbox, bytes, "worker-3");
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    until_it_waits(&sandbox, bytes, "worker-3");
    assert_eq!(sandbox.status(1).report.remapped_bytes, 0);
    sandbox.signal("worker-1", Signal::KILL);
    for worker in ["worker-2", "worker-3"] {
        sandbox.cluster().start_node(worker).unwrap();
    }
    running.ends_with(0);
    assert!(sandbox.vcf("out") == expected);
}

#[test]
fn later_nights_reuse_the_first_before_and_after_its_copies_are_compared() {
    let count = format!("run {VARIANTS} -o out --overwrite data:reads");
    // On a busy machine a holder may be helped by a worker that has no copy, and so keeps nothing.
    let first_night_without_help = |_| {
        let sandbox = cluster_without(&[]);
        // A store that has filled meanwhile would be used in the place of the base.
        sandbox.ok("admin store-room 0");
        let (expected, bytes) = lay_cohort(&sandbox);
        let report = sandbox.ok(&format!("{count} --adopt reads --stages 2"))["report"].take();
        assert!(sandbox.vcf("out") == expected);
        (report["bytes"]["remote_read"].is_null() && report["remapped_bytes"] == 0)
            .then_some((sandbox, expected, bytes))
    };
    let (sandbox, expected, bytes) =
        (0..30).find_map(first_night_without_help).expect("the holders never map their own files");
    let later_night = |base: u64| {
        let report = sandbox.ok(&count)["report"].take();
        assert_eq!(
            (&report["reused_bytes"], &report["base"]["job"]),
            (&bytes.into(), &base.into())
        );
        assert!(sandbox.vcf("out") == expected);
    };
    later_night(1);
    sandbox.ok("data rm job-2");
    until("all copies are compared", || summary(&sandbox)["unproved_copies"] == 0);
    sandbox.reconfigure_workers("");
    later_night(1);
}

#[test]
fn a_job_that_may_leave_out_the_files_of_absent_workers_names_those_workers() {
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[3], "b", "b");
    let mut running = sandbox.start(&format!("{COUNT} --adopt reads --without worker-3"));
    running.until_it_says("left out: worker-3");
    running.ends_with(0);
    assert_eq!(sandbox.parts("out"), b"a\t1\n");
}

#[test]
fn a_copy_that_is_touched_before_it_is_hashed_costs_only_time_if_another_is_not() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1, 2], "a", "a ".repeat(200_000));
    sandbox.ok("data adopt reads reads --lazy");
    until("it is sealed", || {
        summary(&sandbox)["files"] == 1 && summary(&sandbox)["incomplete"].is_null()
    });
    sandbox.shell("chmod 600 root-1/reads/a");
    sandbox.ok(COUNT);
    assert_eq!(sandbox.parts("out"), b"a\t200000\n");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "has changed"]
fn a_copy_that_is_touched_before_it_is_hashed_costs_only_time() {
    // On a busy machine the worker may hash it first.
    for _ in 0..10 {
        let sandbox = cluster_without(&[]);
        lay(&sandbox, &[1], "a", "a ".repeat(200_000));
        sandbox.ok("data adopt reads reads --lazy");
        until("it is sealed", || {
            summary(&sandbox)["files"] == 1 && summary(&sandbox)["incomplete"].is_null()
        });
        sandbox.shell("sleep 0.02; chmod 600 root-1/reads/a");
        sandbox.ok(COUNT);
        assert_eq!(sandbox.parts("out"), b"a\t200000\n");
    }
}

#[test]
fn an_only_copy_that_is_rewritten_before_it_is_read_is_not_counted() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a ".repeat(200_000));
    sandbox.ok("data adopt reads reads --lazy");
    until("it is listed", || summary(&sandbox)["files"] == 1);
    sandbox.shell(
        "touch -r root-1/reads/a then; sleep 0.02; printf b 1<>root-1/reads/a; touch -r then root-1/reads/a",
    );
    sandbox.fails(COUNT, "has changed");
}

#[test]
fn only_a_folder_that_is_shared_with_the_analyst_is_counted() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    sandbox.ok("credentials issue cluster/credentials --user eve");
    let folder = sandbox.path("root-1").display().to_string();
    let eve = "--credential cluster/credentials/client-eve.pem";
    let count = format!("{eve} {COUNT} --adopt reads");
    sandbox.fails(&count, "outside the folders that are shared with you");
    assert!(sandbox.ok("audit").to_string().contains("\"allowed\":false"));
    for worker in 1..=3 {
        sandbox.ok(&format!("share {} eve", folder.replace("root-1", &format!("root-{worker}"))));
    }
    sandbox.ok(&count);
    assert_eq!(sandbox.parts("out"), b"a\t1\n");
}

#[test]
fn a_lazy_adoption_is_repeated_after_a_touch_but_not_after_a_write() {
    for is_edited in [false, true] {
        let sandbox = cluster_without(&[]);
        ["a", "b"].into_iter().for_each(|name| lay(&sandbox, &[1], name, name));
        let adopt = "data adopt reads reads --lazy --token once";
        sandbox.ok(adopt);
        sandbox.ok(COUNT);
        until("all are hashed", || summary(&sandbox)["unproved_copies"] == 0);
        if is_edited {
            sandbox.ok("data drop reads b");
        }
        sandbox.shell("touch root-1/reads/a");
        sandbox.ok(adopt);
        sandbox.shell("printf c 1<>root-1/reads/a");
        sandbox.fails(adopt, "this token");
    }
}

/// Adopts a file of which the second worker's copy is gone before it is hashed.
fn with_a_copy_that_is_never_proved() -> Sandbox {
    loop {
        let sandbox = cluster_without(&[]);
        lay(&sandbox, &[1, 2], "a", "a ".repeat(200_000));
        sandbox.ok("data adopt reads reads --lazy");
        until("it is sealed", || {
            summary(&sandbox)["files"] == 1 && summary(&sandbox)["incomplete"].is_null()
        });
        fs::remove_file(sandbox.path("root-2/reads/a")).unwrap();
        // On a busy machine the worker may hash it first.
        if sandbox.shell("sluice data ls reads").contains("not hashed") {
            return sandbox;
        }
    }
}

#[test]
fn a_job_does_without_the_hashes_of_a_worker_that_keeps_crashing() {
    let sandbox = with_a_copy_that_is_never_proved();
    let running = sandbox.start(COUNT);
    until("the job is submitted", || sandbox.ok("jobs")["jobs"][0].is_object());
    for crashes in 0.. {
        std::thread::sleep(std::time::Duration::from_secs(1));
        if sandbox.status(1).state != JobState::Running {
            break;
        }
        assert!(crashes < 40, "{:?}", sandbox.status(1).message);
        sandbox.signal("worker-2", Signal::KILL);
        sandbox.cluster().start_node("worker-2").unwrap();
        until("it is back", || sandbox.workers_up() == 3);
    }
    running.ends_with(0);
    assert_eq!(sandbox.parts("out"), b"a\t200000\n");
}

#[test]
fn only_the_first_job_waits_for_a_copy_that_is_gone() {
    let sandbox = with_a_copy_that_is_never_proved();
    sandbox.ok(COUNT);
    let began = std::time::Instant::now();
    sandbox.ok(&format!("{COUNT} --reuse none"));
    assert!(began.elapsed().as_secs() < 30, "it has waited for all of its patience");
    assert_eq!(sandbox.parts("out"), b"a\t200000\n");
}
