//! A night commits only when every live holder has called its files unchanged or gone.

mod objects;

use crate::first_night::cluster_without;
use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use std::process::Command;

fn night() -> String {
    format!("{VARIANTS} --deliver changes --since none data:reads")
}

/// Any two such files of one sample have the same length.
fn write_sample(sandbox: &Sandbox, folder: &str, name: &str, place: u32) {
    let group = format!("@RG\tID:{name}\tSM:{name}\n");
    let tag = format!("\tRG:Z:{name}");
    write_reads(sandbox, &format!("{folder}/{name}.sam"), &group, &[(place, "C", &tag)]);
}

fn shorten_the_input_timeout(sandbox: &Sandbox) {
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell("sed -i '1i input-timeout = \"8s\"' cluster/scheduler-*.toml");
    sandbox.restart();
    until("the workers are back", || sandbox.workers_up() == 3);
}

#[test]
fn a_night_that_a_new_leader_takes_before_any_worker_has_rejoined_notices_a_rewritten_file() {
    let sandbox = cluster_without(&[]);
    let folders = ["root-1/reads", "root-2/reads", "root-3/reads"];
    folders.iter().for_each(|folder| write_sample(&sandbox, folder, "ann", 1000));
    sandbox.ok("data adopt reads reads");
    sandbox.ok(&format!("run {}", night()));
    folders.iter().for_each(|folder| write_sample(&sandbox, folder, "ann", 2000));

    sandbox.signal("worker", Signal::STOP);
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.ok(&format!("submit {}", night()));
    sandbox.signal("worker", Signal::CONT);
    sandbox.fails("wait 2", "ann.sam has changed");
}

#[test]
fn a_night_waits_for_a_file_that_its_holder_cannot_look_at_and_then_fails() {
    let sandbox = cluster_without(&[]);
    shorten_the_input_timeout(&sandbox);
    write_sample(&sandbox, "root-1/reads/ann", "ann", 1000);
    write_sample(&sandbox, "root-1/reads", "bob", 3000);
    sandbox.ok("data adopt reads reads ann/ann.sam bob.sam");
    sandbox.ok(&format!("run {}", night()));

    // A loop of links gives an error to any user.
    sandbox.shell("mv root-1/reads/ann away && ln -s ann root-1/reads/ann");
    sandbox.fails(&format!("run {}", night()), "whether ann/ann.sam has changed");

    let job = sandbox.ok(&format!("submit {}", night()))["job"].take();
    until("it waits or has ended", || {
        let status = sandbox.shell(&format!("sluice status {job} 2>&1 || true"));
        status.contains("whether ann/ann.sam has changed")
    });
    sandbox.shell("rm root-1/reads/ann");
    // The whole folder is now archived.
    let report = sandbox.ok(&format!("run {}", night()))["report"].take();
    assert_eq!(report["unchecked_files"], serde_json::json!([]));
}

#[test]
fn a_holder_that_is_dead_for_good_stops_no_night_and_its_return_names_the_outputs() {
    let sandbox = cluster_without(&[]);
    write_sample(&sandbox, "root-1/reads", "ann", 1000);
    write_sample(&sandbox, "root-2/reads", "bob", 3000);
    sandbox.ok("data adopt reads reads ann.sam bob.sam");
    sandbox.ok(&format!("run {}", night()));
    sandbox.signal("worker-1", Signal::KILL);
    for _ in 0..2 {
        let report = sandbox.ok(&format!("run {}", night()))["report"].take();
        assert_eq!(report["unchecked_files"], serde_json::json!(["ann.sam"]));
    }
    write_sample(&sandbox, "root-1/reads", "ann", 2000);
    sandbox.restart();
    until("it is back", || sandbox.workers_up() == 3);
    sandbox.fails(&format!("run {}", night()), "have its old content: job-3, job-2, job-1");
}

#[test]
fn a_night_does_not_tell_an_analyst_whether_a_closed_file_exists() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    write_sample(&sandbox, "closed", "jane", 5000);
    write_sample(&sandbox, "cohort/own", "ann", 1000);
    write_sample(&sandbox, "cohort/targets", "bob", 3000);
    sandbox.shell(
        "ln -s ../targets/bob.sam cohort/own && sluice credentials issue cluster/credentials --user ada &&
         sluice share $PWD/cohort ada",
    );
    let as_ada = "--credential cluster/credentials/client-ada.pem";
    sandbox.shell(&format!("sluice {as_ada} data adopt reads $PWD/cohort/own"));
    let run = format!("{as_ada} run {}", night());
    sandbox.ok(&run);
    for file in ["ann.sam", "bob.sam"] {
        sandbox.shell(&format!("mv cohort/own/{file} saved"));
        for target in ["jane.sam", "john.sam", "nobody/john.sam"] {
            sandbox.shell(&format!("ln -sf $PWD/closed/{target} cohort/own/{file}"));
            sandbox.fails(&run, &format!("{file} has changed"));
        }
        sandbox.shell(&format!("mv saved cohort/own/{file}"));
    }
    sandbox.shell("rm -r cohort/targets cohort/own");
    sandbox.ok(&run);
}

#[test]
fn a_night_without_reuse_keeps_its_own_batches_under_a_new_leader() {
    let sandbox = cluster_without(&[]);
    for folder in ["root-1/reads", "root-2/reads", "outside"] {
        write_sample(&sandbox, folder, "ann", 1000);
    }
    sandbox.ok("data adopt reads reads ann.sam --copies 1");
    // The first worker may not read this, which holds the night up between its batch and its version.
    sandbox.shell("ln -sf $PWD/outside/ann.sam root-1/reads/ann.sam");
    sandbox.ok(&format!("submit {} --reuse none", night()));
    until("it waits", || sandbox.shell("sluice status 1 2>&1").contains("whether ann.sam has"));
    sandbox.shell("rm root-2/reads/ann.sam");
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.shell("rm root-1/reads/ann.sam");
    sandbox.ok("wait 1");
}

#[test]
fn a_new_file_that_is_cut_short_behind_a_link_is_set_aside() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    let run = format!("run {} --set-aside-bad-files", night());
    write_sample(&sandbox, "reads", "ann", 1000);
    sandbox.shell("sluice data adopt reads $PWD/reads");
    sandbox.ok(&run);
    write_sample(&sandbox, "reads", "bob", 3000);
    write_sample(&sandbox, "runs", "lane7", 5000);
    sandbox.shell(
        "ln -s ../runs/lane7.sam reads/cy.sam && sluice data add reads --adopt $PWD/reads bob.sam cy.sam &&
         truncate -s -9 runs/lane7.sam",
    );
    sandbox.ok(&format!("{run} -o out"));
    assert_eq!(sandbox.shell("tail -n +2 out/set-aside.tsv | cut -f1"), "cy.sam\n");
}

#[test]
fn the_owner_of_an_archived_file_whose_copies_differed_can_keep_the_counted_content() {
    let sandbox = cluster_without(&[]);
    write_sample(&sandbox, "root-1/reads", "ann", 2000);
    write_sample(&sandbox, "root-2/reads", "ann", 1000);
    sandbox.shell("mv root-1 away && sluice data adopt reads reads ann.sam --copies 1");
    let run = format!("run {}", night());
    sandbox.ok(&format!("{run} -o before"));
    sandbox.shell("mv away root-1");
    until("it is left out", || sandbox.shell("sluice data ls reads").contains("left out"));
    sandbox.shell("rm root-[12]/reads/ann.sam");

    sandbox.fails(&run, "sluice data confirm-content reads FILE");
    sandbox.fails("data confirm-content reads bob.sam", "has no file bob.sam");
    sandbox.ok("data confirm-content reads ann.sam");
    sandbox.ok(&format!("{run} -o after"));
    let sites = |folder| sandbox.shell(&format!("zcat {folder}/sites.vcf.gz | grep -v '^##'"));
    assert_eq!(sites("after"), sites("before"));
}

/// A cluster whose first two workers each have a copy of `ann/ann.sam`.
fn with_two_copies() -> Sandbox {
    let sandbox = cluster_without(&[]);
    write_sample(&sandbox, "root-1/reads/ann", "ann", 1000);
    write_sample(&sandbox, "root-2/reads/ann", "ann", 1000);
    sandbox.ok("data adopt reads reads ann/ann.sam");
    sandbox
}

#[test]
fn another_copy_excuses_no_error_of_a_sound_disk() {
    let sandbox = with_two_copies();
    shorten_the_input_timeout(&sandbox);
    let run = format!("run {}", night());
    sandbox.ok(&run);
    write_sample(&sandbox, "root-1/reads/ann", "ann", 2000);
    sandbox.shell("mv root-1/reads/ann away && ln -s ann root-1/reads/ann");
    sandbox.fails(&run, "whether ann/ann.sam has changed");
}

#[test]
fn another_copy_excuses_no_disk_that_gives_errors() {
    // Tracing a process that is no child needs root on many systems.
    if !has_tool("strace -o /dev/null true") || !rustix::process::geteuid().is_root() {
        return;
    }
    let sandbox = with_two_copies();
    shorten_the_input_timeout(&sandbox);
    let run = format!("run {}", night());
    sandbox.ok(&run);
    let pid =
        r#"jq '.nodes[] | select(.name == "worker-1").process.pid' cluster/sluice-cluster.json"#;
    let folder = sandbox.path("root-1/reads/ann").canonicalize().unwrap();
    let mut tracer = Command::new("strace")
        .args("-f -o /dev/null -e trace=statx -e inject=statx:error=ESTALE -p".split(' '))
        .arg(sandbox.shell(pid).trim())
        .args(["-P".into(), folder.join("ann.sam"), "-P".into(), folder])
        .stderr(std::fs::File::create(sandbox.path("traced")).unwrap())
        .spawn()
        .unwrap();
    until("it is traced", || sandbox.shell("cat traced").contains("attached"));

    write_sample(&sandbox, "root-1/reads/ann", "ann", 2000);
    let said = sandbox.shell(&format!("sluice {run} 2>&1 || true"));
    tracer.kill().and_then(|()| tracer.wait()).unwrap();
    assert!(said.contains("worker-1 could not tell within --input-timeout whether"), "{said}");
}

#[test]
fn a_job_without_a_store_fails_if_one_of_two_copies_has_new_content() {
    let sandbox = with_two_copies();
    let runs = [
        format!("run {VARIANTS} --regions c data:reads"),
        format!("run {VARIANTS} --regions c --set-aside-bad-files data:reads"),
        "run wordcount data:reads".into(),
    ];
    sandbox.shell("chmod 600 root-1/reads/ann/ann.sam && cp root-1/reads/ann/ann.sam old");
    runs.iter().for_each(|run| _ = sandbox.ok(run));
    for worker in [1, 2] {
        let copy = format!("root-{worker}/reads/ann/ann.sam");
        let changed = format!("ann.sam has changed on worker-{worker}");
        write_sample(&sandbox, &format!("root-{worker}/reads/ann"), "ann", 2000);
        runs.iter().for_each(|run| _ = sandbox.fails(run, &changed));
        sandbox.shell(&format!("tail -n 1 old | sed 's/^/x/' | cat old - > {copy}"));
        sandbox.fails(&runs[0], &changed);
        sandbox.shell(&format!("cp old {copy}"));
    }
    sandbox.shell("rm root-1/reads/ann/ann.sam");
    assert_eq!(sandbox.ok(&runs[2])["report"]["warnings"], serde_json::json!([]));
}

#[test]
fn a_job_without_a_store_goes_round_a_copy_that_cannot_be_looked_at_and_says_so() {
    let sandbox = with_two_copies();
    sandbox.shell("mv root-1/reads/ann away && ln -s ann root-1/reads/ann");
    let warnings = sandbox.ok("run wordcount data:reads")["report"]["warnings"].to_string();
    assert!(
        warnings.contains("worker-1 could not tell whether its copy has changed"),
        "{warnings}"
    );
}
