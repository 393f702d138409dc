//! A report names the true cause, or says that it does not know.

use super::{Browser, start_dashboard};
use crate::first_night::cluster_without;
use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;
use sluice_protocol::SESSION_TIMEOUT;
use std::time::Instant;

const NIGHT: &str = "--deliver changes --since none data:reads";

fn write_sample(sandbox: &Sandbox, folder: &str, name: &str, place: u32) {
    let (group, tag) = (format!("@RG\tID:{name}\tSM:{name}\n"), format!("\tRG:Z:{name}"));
    write_reads(sandbox, &format!("{folder}/{name}.sam"), &group, &[(place, "C", &tag)]);
}

fn with_a_bad_file() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_sample(&sandbox, "reads", "ann", 1000);
    write_sample(&sandbox, "reads", "bob", 3000);
    sandbox
        .shell("sed -i 's/\\t1M\\t/\\t1?\\t/' reads/bob.sam && sluice data adopt reads $PWD/reads");
    sandbox
}

#[test]
fn a_night_that_fails_on_a_bad_file_keeps_its_charts() {
    let sandbox = with_a_bad_file();
    sandbox.fails(&format!("run {VARIANTS} {NIGHT}"), "bob.sam");
    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    browser.open(&link);
    browser.until_it_shows("bob.sam");
    assert!(!browser.text().contains("no charts"), "{}", browser.text());
    assert_eq!(browser.errors(), Vec::<serde_json::Value>::new());
}

#[test]
fn a_first_night_that_sets_a_file_aside_claims_no_reuse() {
    let sandbox = with_a_bad_file();
    let reused = || {
        let report =
            sandbox.ok(&format!("run {VARIANTS} --set-aside-bad-files {NIGHT}"))["report"].take();
        [&report["reused_files"], &report["reused_bytes"]].map(|count| count.as_u64().unwrap())
    };
    assert_eq!(reused(), [0, 0]);
    assert_eq!(reused(), [1, sandbox.path("reads/ann.sam").metadata().unwrap().len()]);
}

#[test]
fn a_night_that_waits_for_a_holder_blames_no_queue() {
    let sandbox = cluster_without(&[]);
    write_sample(&sandbox, "root-1/reads/ann", "ann", 1000);
    sandbox.ok("data adopt reads reads ann/ann.sam");
    sandbox.ok(&format!("run {VARIANTS} {NIGHT}"));
    sandbox.shell("mv root-1/reads/ann away && ln -s ann root-1/reads/ann");
    sandbox.ok(&format!("submit {VARIANTS} {NIGHT}"));
    until("it has waited", || sandbox.status(2).report.elapsed_s > 2.0);
    sandbox.shell("rm root-1/reads/ann && sluice wait 2");
    let report = sandbox.shell("sluice report 2");
    assert!(report.contains("waited for holders to say whether its files had changed"), "{report}");
}

#[test]
fn a_job_that_waits_for_a_second_machine_blames_no_disk() {
    let sandbox = cluster_without(&[2, 3]);
    sandbox.write("root-1/text", "to be\n");
    sandbox.shell("sluice submit wordcount $PWD/root-1/text");
    until("it waits", || {
        sandbox.status(1).message.is_some_and(|why| why.contains("second machine"))
    });
    let since_s = sandbox.status(1).report.elapsed_s;
    until("it has waited", || sandbox.status(1).report.elapsed_s > since_s + 2.0);
    sandbox.restart();
    let report = sandbox.shell("sluice wait 1 && sluice report 1");
    assert!(report.contains("it lacked a worker") && !report.contains("room"), "{report}");
}

#[test]
fn intact_files_are_not_called_unreadable_when_only_a_store_is_lost() {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1 --schedulers 1");
    write_sample(&sandbox, "reads", "ann", 1000);
    sandbox.shell(&format!(
        "sluice data adopt reads $PWD/reads && for n in 3 4; do sluice admin drain worker-$n; done
         sluice run {VARIANTS} {NIGHT} && sluice data rm job-1"
    ));
    ["worker-1", "worker-2"].into_iter().for_each(|home| sandbox.signal(home, Signal::KILL));
    sandbox.shell("for n in 3 4; do sluice admin undrain worker-$n; done");
    until("it is critical", || sandbox.shell("sluice data ls").contains("cannot be read"));
    let listing = sandbox.shell("sluice data ls");
    assert!(listing.contains("a cohort store of the data set reads cannot be read"), "{listing}");
    assert!(!listing.contains("critical: the data set reads cannot"), "{listing}");
}

#[test]
fn the_page_shows_maintenance() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.ok("admin maintenance worker-2 --for 30min");
    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    browser.open(&format!("{link}#cluster"));
    browser.until_it_shows("worker-2 is under maintenance");
    sandbox.ok("admin maintenance worker-2 --for 0s");
    until("it has ended", || !browser.text().contains("under maintenance"));
}

#[test]
fn a_new_leader_calls_no_data_unreadable_before_its_workers_could_rejoin() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 3");
    sandbox.write("text", "to be\n");
    sandbox.ok("data put text text");
    let leader = sandbox.leader();
    sandbox.signal("worker", Signal::STOP);
    let failed_over = Instant::now();
    sandbox.signal(&leader, Signal::KILL);
    until("they have had their time", || {
        let listing = sandbox.shell("sluice data ls");
        let is_critical = listing.contains("critical: the data set text cannot be read");
        assert!(is_critical || listing.contains("not known until the workers"), "{listing}");
        is_critical
    });
    assert!(failed_over.elapsed() >= 2 * SESSION_TIMEOUT, "it took {:?}", failed_over.elapsed());
    sandbox.signal("worker", Signal::CONT);
}
