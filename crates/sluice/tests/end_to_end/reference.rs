//! Workers that lack the reference are sent it through slots, once, and no others are.

use crate::sandbox::{Sandbox, VARIANTS, until};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

/// Starts four workers, of which so many cannot read the reference.
fn cluster(sandbox: &Sandbox, lacking: usize) {
    sandbox.up("--workers 4 --threads 2 --memory 64MiB");
    let hidden = format!("private = [{:?}, ", sandbox.path("cohort/reference.fa"));
    for name in (1..=lacking).map(|number| format!("worker-{number}")) {
        let config = sandbox.path(&format!("cluster/{name}.toml"));
        let text = fs::read_to_string(&config).unwrap();
        assert!(text.contains("private = ["));
        fs::write(config, text.replace("private = [", &hidden)).unwrap();
        sandbox.signal(&name, Signal::KILL);
    }
    sandbox.restart();
}

/// Runs a job in which every worker reduces, and returns its report.
fn count(sandbox: &Sandbox, expected: &[u8]) -> Value {
    let line = format!(
        "run {VARIANTS} --reuse none --reducers 4 --stages 1 -o out --overwrite cohort/*.bam"
    );
    let mut status = sandbox.ok(&line);
    assert!(sandbox.vcf("out") == expected);
    status["report"].take()
}

/// The workers that have a packed reference in their cache.
fn receivers(sandbox: &Sandbox) -> Vec<usize> {
    let has = |number: &usize| !sandbox.names(&format!("cluster/worker-{number}/cache")).is_empty();
    (1..=4).filter(has).collect()
}

fn uploaded_bytes(sandbox: &Sandbox) -> u64 {
    let moved = sandbox.nodes().bytes;
    moved.get(&sluice_protocol::Purpose::Upload).copied().unwrap_or(0)
}

/// Submits a job while no worker can be asked whether it has the reference.
fn submit_before_the_workers_start(sandbox: &Sandbox) {
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok(&format!("submit {VARIANTS} --reuse none cohort/*.bam"));
    sandbox.restart();
}

#[test]
fn a_submitted_job_needs_no_client_though_every_worker_lacks_it() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 4);
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.shell("sluice share $PWD/cohort ada");
    let ada = "--credential cluster/credentials/client-ada.pem";
    let uploaded = [1, 2].map(|job| {
        sandbox.ok(&format!("submit {VARIANTS} {ada} --reuse none cohort/*.bam"));
        until("the job has ended", || sandbox.status(job).state.is_final());
        sandbox.ok(&format!("fetch {job} -o out --overwrite"));
        assert!(sandbox.vcf("out") == expected);
        uploaded_bytes(&sandbox)
    });
    assert!(uploaded[0] > 0 && uploaded[1] == uploaded[0], "{uploaded:?}");
}

#[test]
fn nothing_is_sent_if_every_worker_has_it() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 0);
    let report = count(&sandbox, &expected);
    assert!(report["bytes"]["broadcast"].is_null(), "{report}");
    assert_eq!((uploaded_bytes(&sandbox), receivers(&sandbox)), (0, vec![]));
}

#[test]
fn only_workers_that_lack_it_are_sent_it_and_only_once() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 3);
    let report = count(&sandbox, &expected);
    assert!(report["bytes"]["broadcast"].as_u64() > Some(0), "{report}");
    assert_eq!(receivers(&sandbox), [1, 2, 3]);

    let uploaded = uploaded_bytes(&sandbox);
    sandbox.signal("worker", Signal::KILL);
    sandbox.restart();
    let report = count(&sandbox, &expected);
    assert!(report["bytes"]["broadcast"].is_null(), "{report}");
    assert!(uploaded > 0 && uploaded_bytes(&sandbox) == uploaded);
}

#[test]
fn a_submitted_job_says_what_it_lacks_and_gets_it_under_a_new_leader_though_the_fasta_has_changed()
{
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 4);
    submit_before_the_workers_start(&sandbox);
    until("the job asks for its reference", || {
        sandbox.status(1).message.is_some_and(|message| message.contains("`sluice wait 1`"))
    });
    sandbox.write("cohort/reference.fa", ">other\nACGT\n");
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.ok("wait 1 -o out");
    assert!(sandbox.vcf("out") == expected);
}

#[test]
fn a_received_copy_that_is_damaged_is_sent_again() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 4);
    count(&sandbox, &expected);
    for entry in fs::read_dir(sandbox.path("cluster/worker-1/cache")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if path.extension().is_none() {
            bytes[100] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    count(&sandbox, &expected);
}

#[test]
fn it_is_sent_again_after_the_workers_caches_have_been_removed() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 4);
    sandbox.shell("rm -r cluster/worker-*/{cache,small-cache}");
    count(&sandbox, &expected);
}

#[test]
fn a_submitted_job_does_without_a_worker_that_lacks_it() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 1);
    for stages in 1..=2 {
        let options = format!("--reuse none --reducers 4 --stages {stages}");
        sandbox.ok(&format!("submit {VARIANTS} {options} cohort/*.bam"));
    }
    for job in 1..=2 {
        until("the job has ended", || sandbox.status(job).state.is_final());
        sandbox.ok(&format!("fetch {job} -o out --overwrite"));
        assert!(sandbox.vcf("out") == expected);
    }
    assert_eq!(uploaded_bytes(&sandbox), 0);
}

#[test]
fn a_submitted_job_finds_a_reference_that_comes_late() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 0);
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok(&format!("submit {VARIANTS} --reuse none cohort/*.bam"));
    sandbox.shell("mv cohort/reference.fa away");
    sandbox.restart();
    crate::faults::until_it_waits_for(&sandbox, "`sluice wait 1`");
    sandbox.shell("mv away cohort/reference.fa");
    until("the job has ended", || sandbox.status(1).state.is_final());
    sandbox.ok("fetch 1 -o out");
    assert!(sandbox.vcf("out") == expected);
}

#[test]
fn a_run_uploads_it_though_its_cache_has_been_deleted() {
    let mut sandbox = Sandbox::new();
    let cache = sandbox.path("cache");
    sandbox.set("SLUICE_CACHE", cache.to_string_lossy());
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 4);
    sandbox.signal("worker", Signal::KILL);
    let mut run = sandbox.start(&format!("run {VARIANTS} -o out cohort/*.bam"));
    until("the job is submitted", || sandbox.job_count() == 1);
    sandbox.shell("rm -r cache");
    sandbox.restart();
    run.ends();
    assert!(sandbox.vcf("out") == expected);
}

#[test]
fn its_upload_is_tried_until_it_succeeds() {
    let mut sandbox = Sandbox::new();
    let cache = sandbox.path("cache");
    sandbox.set("SLUICE_CACHE", cache.to_string_lossy());
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 4);
    submit_before_the_workers_start(&sandbox);
    sandbox.shell("mkdir away; mv cache/* away");
    let mut wait = sandbox.start("wait 1 -o out");
    wait.until_it_says("cannot upload");
    // Meanwhile further tries fail.
    std::thread::sleep(std::time::Duration::from_secs(3));
    sandbox.shell("mv away/* cache");
    wait.ends();
    assert!(sandbox.vcf("out") == expected);
}

#[test]
fn it_is_uploaded_again_whenever_the_workers_that_hold_it_are_down() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    cluster(&sandbox, 4);
    // Each pair runs a job alone. The first comes back without the copies that it had cached.
    for absent in [[3, 4], [1, 2], [3, 4]] {
        sandbox.shell("rm -rf cluster/worker-*/{cache,small-cache}/*");
        absent.iter().for_each(|it| sandbox.signal(&format!("worker-{it}"), Signal::KILL));
        until("two workers are left", || sandbox.workers_up() == 2);
        let uploaded = uploaded_bytes(&sandbox);
        sandbox.ok(&format!("run {VARIANTS} --reuse none -o out --overwrite cohort/*.bam"));
        assert!(sandbox.vcf("out") == expected);
        assert!(absent == [3, 4] || uploaded_bytes(&sandbox) > uploaded);
        sandbox.signal(&format!("worker-{}", 5 - absent[0]), Signal::KILL);
        sandbox.signal(&format!("worker-{}", 5 - absent[1]), Signal::KILL);
        sandbox.restart();
    }
}

#[test]
fn a_full_cache_keeps_the_reference_that_a_command_has_just_found() {
    let mut sandbox = Sandbox::new();
    let cache = sandbox.path("cache");
    sandbox.set("SLUICE_CACHE", cache.display().to_string());
    sandbox.write("ref.fa", ">c\nACGTACGT\n");
    sandbox.write("ann.sam", "@SQ\tSN:c\tLN:8\nr\t0\tc\t1\t60\t4M\t*\t0\t0\tACGT\t*\n");
    sandbox.shell(
        "sluice cohort init ./study --reference ref.fa
        rm ref.fa
        touch -d '5 minutes ago' cache/*
        touch $(printf 'cache/%064x ' {1..256})",
    );
    assert!(sandbox.shell("sluice cohort add ./study ann.sam 2>&1").contains("added 1 file"));
}
