//! A job fails if a link by which its files were adopted now leads to other content.

use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS};

/// The folders `v1` and `v2` have the same `a.sam`, and differ in `b.sam`.
fn with_two_versions() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1");
    for (folder, sample, place) in
        [("v1", "a", 1000), ("v2", "a", 1000), ("v1", "b", 1200), ("v2", "b", 1400)]
    {
        let header = format!("@RG\tID:g\tSM:{sample}\n");
        write_reads(
            &sandbox,
            &format!("{folder}/{sample}.sam"),
            &header,
            &[(place, "C", "\tRG:Z:g")],
        );
    }
    sandbox
}

#[track_caller]
fn all_jobs_notice(sandbox: &Sandbox, relink: &str) {
    let jobs = ["wordcount", VARIANTS, &format!("{VARIANTS} --deliver changes")];
    let runs = Vec::from_iter(
        (1..).zip(jobs).map(|(nth, job)| format!("run {job} --overwrite -o out-{nth} data:reads")),
    );
    runs.iter().for_each(|run| _ = sandbox.ok(run));
    sandbox.shell(relink);
    runs.iter().for_each(|run| _ = sandbox.fails(run, "b.sam has changed"));
    sandbox.shell("sluice data add reads --replace --adopt $PWD/reads b.sam");
    runs.iter().for_each(|run| _ = sandbox.ok(run));
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o here v2"));
    assert!(sandbox.vcf("out-2") == sandbox.vcf("here"));
}

const LINKS: [[&str; 2]; 2] = [
    ["mkdir reads && ln -s ../v1/{a,b}.sam reads", "ln -sf ../v2/b.sam reads"],
    ["ln -s v1 reads", "ln -sfn v2 reads"],
];

#[test]
fn every_job_notices_a_file_or_a_folder_that_was_pointed_elsewhere() {
    for [link, relink] in LINKS {
        let sandbox = with_two_versions();
        sandbox.shell(&format!("{link} && sluice data adopt reads $PWD/reads"));
        all_jobs_notice(&sandbox, relink);
    }
}

fn relink_while_the_holders_are_away_for(seconds: u64) {
    let sandbox = with_two_versions();
    sandbox.shell("ln -s v1 reads && sluice data adopt reads $PWD/reads && ln -sfn v2 reads");
    sandbox.signal("worker", sluice::local_cluster::Signal::KILL);
    crate::sandbox::until("they have left", || sandbox.workers_up() == 0);
    sandbox.ok("submit wordcount data:reads");
    std::thread::sleep(std::time::Duration::from_secs(seconds));
    sandbox.restart();
    assert!(
        sandbox.shell("sluice wait 1 2>&1 || true").contains("has changed"),
        "the old target counts"
    );
}

/// The job that is submitted after `before` and after the link has moved, while its only holder is down.
fn without_the_links_holder(before: &str, job: &str) -> Sandbox {
    let sandbox = crate::first_night::cluster_without(&[]);
    for (folder, place) in [("v1", 1200), ("v2", 1400)] {
        write_reads(&sandbox, &format!("root-1/{folder}/b.sam"), "", &[(place, "C", "")]);
    }
    sandbox.shell("ln -s v1 root-1/linked && sluice data adopt reads linked b.sam");
    sandbox.shell(&format!("{before} && ln -sfn v2 root-1/linked"));
    sandbox.signal("worker-1", sluice::local_cluster::Signal::KILL);
    crate::sandbox::until("it has left", || sandbox.workers_up() == 2);
    sandbox.ok(&format!("submit {job} data:reads"));
    sandbox
}

#[test]
fn a_job_names_the_file_whose_link_it_waits_for() {
    let sandbox = without_the_links_holder("true", "wordcount");
    crate::sandbox::until("it is named", || {
        sandbox.shell("sluice status 1 2>&1").contains("b.sam")
    });
    sandbox.restart();
    sandbox.fails("wait 1", "b.sam has changed");
}

#[test]
fn a_night_on_a_store_notices_a_link_whose_holders_are_away() {
    let night = format!("{VARIANTS} --deliver changes --since none data:reads");
    let sandbox = with_two_versions();
    sandbox.shell(&format!(
        "ln -s v1 reads && sluice data adopt reads $PWD/reads && sluice run {night}"
    ));
    sandbox.signal("worker", sluice::local_cluster::Signal::KILL);
    crate::sandbox::until("they have left", || sandbox.workers_up() == 0);
    sandbox.shell("ln -sfn v2 reads");
    sandbox.ok(&format!("submit {night}"));
    // They are away for longer than any holder is awaited.
    std::thread::sleep(std::time::Duration::from_secs(10));
    sandbox.restart();
    sandbox.fails("wait 2", "b.sam has changed");
}

#[test]
fn a_night_that_has_done_without_a_links_only_holder_is_named_once_that_is_back() {
    let night = format!("{VARIANTS} --deliver changes --since none");
    let sandbox = without_the_links_holder(&format!("sluice run {night} data:reads"), &night);
    let said = sandbox.shell("sluice wait 2 2>&1");
    assert!(said.contains("no holder could be asked whether they have changed: b.sam"), "{said}");
    assert!(sandbox.status(1).report.unchecked_files.is_empty());
    sandbox.restart();
    crate::sandbox::until("it is back", || sandbox.workers_up() == 3);
    let next = format!("run {night} data:reads");
    sandbox.fails(&next, "b.sam has changed");
    sandbox.fails(&next, "these outputs have its old content: job-2");
}

#[test]
fn a_job_that_waits_for_a_holder_and_reads_its_file_does_not_name_it() {
    let sandbox = crate::first_night::cluster_without(&[]);
    write_reads(&sandbox, "root-1/plain/b.sam", "", &[(1200, "C", "")]);
    sandbox.ok("data adopt reads plain");
    sandbox.signal("worker-1", sluice::local_cluster::Signal::KILL);
    crate::sandbox::until("it has left", || sandbox.workers_up() == 2);
    sandbox.ok(&format!("submit {VARIANTS} data:reads"));
    crate::sandbox::until("it waits", || sandbox.shell("sluice status 1 2>&1").contains("b.sam"));
    sandbox.restart();
    sandbox.ok("wait 1");
    assert_eq!(sandbox.status(1).report.unchecked_files, [""; 0]);
}

#[test]
fn so_does_a_job_that_reads_a_stand_in() {
    let has_stand_in = "sluice data add reads --adopt linked b.sam --copies 2 &&
        until sluice data ls --json | grep -q '\"stand_ins\":1'; do sleep 0.2; done";
    let sandbox = without_the_links_holder(has_stand_in, "wordcount");
    sandbox.ok("wait 1");
    assert_eq!(sandbox.status(1).report.unchecked_files, ["b.sam"]);
}

#[test]
fn a_link_is_noticed_whose_holders_are_long_away() {
    relink_while_the_holders_are_away_for(40);
}

#[test]
fn an_equal_copy_behind_a_moved_link_fails_no_job_however_it_was_adopted() {
    for how in ["--trust-copies", "--lazy"] {
        let sandbox = with_two_versions();
        sandbox.shell(&format!("ln -s v1 reads && sluice data adopt reads $PWD/reads a.sam {how}"));
        crate::sandbox::until("it is listed", || {
            crate::first_night::summary(&sandbox)["files"] == 1
        });
        sandbox.shell("ln -sfn v2 reads && touch -d yesterday v2/a.sam");
        sandbox.ok("run wordcount -o out data:reads");
    }
}

#[test]
fn an_emptied_copy_behind_a_moved_link_fails_no_job() {
    let sandbox = with_two_versions();
    sandbox.shell("ln -s v1 reads && sluice data adopt reads $PWD/reads a.sam && ln -sfn v2 reads && : >v2/a.sam");
    sandbox.ok("run wordcount -o out data:reads");
}
