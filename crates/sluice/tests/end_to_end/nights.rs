//! Nights on a cohort store. Every version is what one machine makes of its files from scratch.

use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;
use sluice_protocol::{ErasureWait, JobReport, StoreReport, StoreStatus};
use std::fs;

const BOB: &str = "--credential cluster/credentials/client-bob.pem";

fn write(sandbox: &Sandbox, file: &str, sample: &str, at: u32) {
    let reads = [(at, "C", "\tRG:Z:g"), (9000, "G", "\tRG:Z:g")];
    write_reads(
        sandbox,
        &format!("reads/{file}.sam"),
        &format!("@RG\tID:g\tSM:{sample}\n"),
        &reads,
    );
}

/// A cluster with the data set `reads`, which has the samples `a` to `f`.
fn cluster_and_cohort() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1 --allow-stream");
    for (at, sample) in (1..).zip(["a", "b", "c", "d", "e", "f"]) {
        write(&sandbox, sample, sample, 1000 * at);
    }
    let files = sandbox.names("reads").into_iter().map(|name| format!(" reads/{name}"));
    sandbox.ok(&format!("data put reads{}", String::from_iter(files)));
    sandbox
}

fn add(sandbox: &Sandbox, file: &str, sample: &str, at: u32) {
    write(sandbox, file, sample, at);
    sandbox.ok(&format!("data add reads --replace reads/{file}.sam"));
}

fn withdraw(sandbox: &Sandbox, file: &str) {
    fs::remove_file(sandbox.path(&format!("reads/{file}.sam"))).unwrap();
    sandbox.ok(&format!("data drop reads {file}.sam"));
}

/// Runs a job, and checks its whole VCF. Returns its number and its report.
#[track_caller]
fn run(sandbox: &Sandbox, delivery: &str, options: &str) -> (u64, JobReport) {
    let run = format!("run {VARIANTS} --overwrite {options}");
    let mut answer = sandbox.ok(&format!("{run} {delivery} -o night data:reads"));
    let job = answer["job"].as_u64().unwrap();
    sandbox.ok(&format!("{run} --cluster= -o here reads"));
    sandbox.ok(&format!("data get job-{job} --overwrite -o whole"));
    assert!(sandbox.vcf("whole") == sandbox.vcf("here"), "the VCF of job {job} differs");
    (job, serde_json::from_value(answer["report"].take()).unwrap())
}

/// Runs a night that delivers its changes. Returns those, and how many files it has added to the store.
#[track_caller]
fn changes(sandbox: &Sandbox, since: &str, options: &str) -> (String, u32) {
    let (_, report) = run(sandbox, &format!("--deliver changes {since}"), options);
    let list = fs::read_to_string(sandbox.path("night/changes.tsv")).unwrap();
    (Vec::from_iter(list.lines().skip(2)).join(", ").replace('\t', " "), new_files(&report))
}

#[track_caller]
fn new_files(report: &JobReport) -> u32 {
    match &report.store {
        Some(StoreReport::Used { new_files, lacking_files: 0 }) => *new_files,
        other => panic!("the store is {other:?}"),
    }
}

#[track_caller]
fn assert_unused(report: JobReport, why: &str) {
    assert!(
        matches!(&report.store, Some(StoreReport::Unused(said)) if said.contains(why)),
        "{:?}",
        report.store
    );
}

fn store(sandbox: &Sandbox) -> Option<StoreStatus> {
    serde_json::from_value(sandbox.ok("data ls reads")["stores"][0].clone()).unwrap()
}

#[test]
fn a_sample_whose_sex_is_corrected_has_changed() {
    let sandbox = cluster_and_cohort();
    let options = "--genotypes --ploidy X --sexes sexes --allow-unknown-sexes";
    sandbox.write("sexes", "a M\nb M\nc F\n");
    assert_unused(run(&sandbox, "", options).1, "");
    sandbox.write("sexes", "a M\nb F\nc M\nd F\n");
    assert_eq!(changes(&sandbox, "", options).0, "b changed, c changed");
    assert_eq!(changes(&sandbox, "", options).0, "");
    sandbox.write("sexes", "c M\n");
    assert_eq!(changes(&sandbox, "", options), ("a changed".into(), 0));
    let delivered = sandbox.shell("bcftools query -f '[%SAMPLE=%GT ]' night/new-samples.vcf.gz");
    assert_eq!(delivered, "a=1/1 a=1/1 ");

    let (_, report) = run(&sandbox, "--deliver changes --since 4", "--min-alt-reads 2");
    assert!(report.warnings.concat().contains("job 4 had other options"), "{report:?}");
}

#[test]
fn a_night_with_other_options_says_why_every_sample_is_new() {
    let sandbox = cluster_and_cohort();
    let warnings = |options| run(&sandbox, "--deliver changes", options).1.warnings.concat();
    run(&sandbox, "", "");
    let said = warnings("--min-alt-reads 2");
    assert!(said.contains("every sample is new") && said.ends_with("--since 1"), "{said}");
    assert_eq!(warnings("--min-alt-reads 2"), "");
}

#[test]
fn every_kind_of_night_reads_only_its_new_files_even_after_all_schedulers_restart() {
    let sandbox = cluster_and_cohort();
    assert_eq!(changes(&sandbox, "", "").1, 6);
    assert_eq!(changes(&sandbox, "", ""), (String::new(), 0));
    let plan = sandbox.ok(&format!("plan {VARIANTS} data:reads"));
    assert!(plan["kept_bytes"] == plan["input_bytes"] && plan["predicted_s"].is_f64(), "{plan}");

    add(&sandbox, "g", "g", 7000);
    add(&sandbox, "a2", "a", 1500);
    add(&sandbox, "b", "b", 2500);
    withdraw(&sandbox, "c");
    let expected = "a changed, b changed, c withdrawn, g added";
    assert_eq!(changes(&sandbox, "", ""), (expected.into(), 3));
    assert_eq!(sandbox.job_count(), 3);

    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    add(&sandbox, "h", "h", 8000);
    assert_eq!(changes(&sandbox, "", ""), ("h added".into(), 1));
    assert_eq!(changes(&sandbox, "--since 1", ""), (format!("{expected}, h added"), 0));

    let (_, report) = run(&sandbox, "", "--min-alt-reads 6 --genotypes");
    assert_eq!((new_files(&report), report.reused_files), (0, 8));
    assert!(report.reused_bytes == report.input_bytes && !report.counters.is_empty());

    let files = ["a", "a2", "b", "d", "e", "f", "g"];
    let lines = String::from_iter(files.map(|file| format!("{}\t{file}.sam\n", &file[..1])));
    sandbox.write("sheet.tsv", format!("sample\tfile\n{lines}z\th.sam\n"));
    assert_eq!(
        changes(&sandbox, "", "--sample-sheet sheet.tsv"),
        ("h withdrawn, z added".into(), 1)
    );
    assert_eq!(changes(&sandbox, "--reuse none", ""), ("h added, z withdrawn".into(), 8));
}

#[test]
fn the_store_fills_after_an_ordinary_night_and_is_used_while_it_has_room() {
    let sandbox = cluster_and_cohort();
    assert_unused(run(&sandbox, "", "").1, "no cohort store");
    until("it is full", || store(&sandbox).is_some_and(|store| store.files == 6));
    add(&sandbox, "g", "g", 7000);
    withdraw(&sandbox, "a");
    assert_eq!(changes(&sandbox, "", ""), ("a withdrawn, g added".into(), 1));
    add(&sandbox, "h", "h", 8000);
    let (job, report) = run(&sandbox, "", "");
    let base = report.base.map(|base| (base.job.0, base.settled_labels, base.labels));
    assert_eq!((job, new_files(&report), report.reused_files, base), (3, 1, 6, Some((2, 6, 7))));
    assert_unused(run(&sandbox, "--stages 1", "").1, "--stages");

    sandbox.ok("admin store-room 1kB");
    add(&sandbox, "i", "i", 8500);
    assert_unused(run(&sandbox, "", "").1, "store-room");
    sandbox.fails(&format!("run {VARIANTS} --deliver changes -o no data:reads"), "store-room");
    sandbox.fails(&format!("run {VARIANTS} --deliver changes -o no reads"), "one data set");
    assert_eq!(sandbox.job_count(), 5);
}

#[test]
fn a_job_that_delivers_the_whole_vcf_outlasts_the_loss_of_its_store() {
    let sandbox = cluster_and_cohort();
    sandbox.ok("data rm reads");
    sandbox.ok(&format!("data adopt reads {}", sandbox.path("reads").display()));
    changes(&sandbox, "", "");
    sandbox.blobs().into_iter().for_each(|blob| _ = fs::write(blob, "damaged"));
    run(&sandbox, "", "");
}

#[test]
fn one_worker_hashes_each_file_of_shared_storage_and_another_reads_it_if_that_is_lost() {
    let sandbox = cluster_and_cohort();
    let folder = sandbox.path("reads").display().to_string();
    sandbox.ok("data rm reads");
    sandbox.ok(&format!("data adopt reads {folder} --shared"));
    write(&sandbox, "g", "g", 7000);
    (0..2).for_each(|_| {
        _ = sandbox.ok(&format!("data add reads --adopt {folder} --shared --token night"))
    });
    let hashed = |worker| sandbox.names(&format!("cluster/worker-{worker}/chunk-hashes")).len();
    let mut counts = [1, 2, 3].map(hashed);
    counts.sort_unstable();
    assert_eq!(counts, [2, 2, 3]);
    sandbox.signal("worker-2", Signal::KILL);
    assert_eq!(changes(&sandbox, "", "").1, 7);
    assert_eq!(hashed(1) + hashed(3), 7);
}

#[test]
fn a_job_over_some_sites_reads_the_store_of_the_whole_genome_and_adds_whole_files() {
    let sandbox = cluster_and_cohort();
    changes(&sandbox, "", "");
    sandbox.shell(
        "zcat whole/variants.vcf.gz | grep -v '^#' | sed -n '2p;$p' | cut -f1-5 > sites.vcf",
    );
    let sites = "--sites sites.vcf --only-sites";
    let (_, report) = run(&sandbox, "", sites);
    assert!(new_files(&report) == 0 && report.counters.is_empty(), "{report:?}");
    add(&sandbox, "g", "g", 7000);
    assert_eq!(new_files(&run(&sandbox, "", sites).1), 1);
    assert_eq!(changes(&sandbox, "", ""), ("g added".into(), 0));
}

#[test]
fn a_night_over_regions_tells_its_changes_beside_the_store_of_the_whole_genome() {
    let sandbox = cluster_and_cohort();
    changes(&sandbox, "", "");
    run(&sandbox, "", "--regions c:8500-9500");
    withdraw(&sandbox, "b");
    assert_eq!(changes(&sandbox, "", "--regions c:8500-9500").0, "b withdrawn");
}

#[test]
fn a_night_over_sites_tells_its_changes_since_a_job_that_read_the_whole_genomes_store() {
    let sandbox = cluster_and_cohort();
    changes(&sandbox, "", "");
    sandbox.write("sites.vcf", "c\t1000\t.\tA\tC\n");
    let sites = "--sites sites.vcf --only-sites";
    assert_eq!(new_files(&run(&sandbox, "", sites).1), 0);
    withdraw(&sandbox, "b");
    add(&sandbox, "c2", "c", 3500);
    add(&sandbox, "g", "g", 7000);
    assert_eq!(changes(&sandbox, "", sites).0, "b withdrawn, c changed, g added");
    assert_eq!(changes(&sandbox, "", sites).0, "");
}

#[test]
fn nobody_has_changed_for_having_no_reads_in_the_regions() {
    let sandbox = cluster_and_cohort();
    run(&sandbox, "--stages 1", "");
    assert!(run(&sandbox, "", "--regions c:900-1100").1.reused_bytes > 0);
    let afresh = changes(&sandbox, "--reuse none", "--regions c:900-1100");
    assert_eq!(afresh, (String::new(), 6));
}

#[test]
fn a_readmission_outdates_an_output_though_it_changes_no_file() {
    let sandbox = cluster_and_cohort();
    sandbox.ok("data withdraw reads a");
    let reads = [(500, "C", "\tRG:Z:1"), (600, "C", "\tRG:Z:2")];
    write_reads(&sandbox, "both.sam", "@RG\tID:1\tSM:a\n@RG\tID:2\tSM:z\n", &reads);
    sandbox.ok("data add reads both.sam");
    let job = format!("run {VARIANTS} --token night data:reads");
    sandbox.ok(&job);
    sandbox.ok("data readmit reads a");
    assert!(sandbox.shell("sluice fetch data:reads --no-samples 2>&1").contains("has changed"));
    sandbox.fails(&job, "use a new token");
}

#[test]
fn batches_are_merged_and_a_withdrawn_sample_is_erased_with_her_last_version() {
    let sandbox = cluster_and_cohort();
    add(&sandbox, "x", "Henrietta", 7000);
    for night in 1..=5 {
        add(&sandbox, &format!("n{night}"), &format!("n{night}"), 7000 + night);
        changes(&sandbox, "", "");
    }
    until("they are merged", || store(&sandbox).is_some_and(|store| store.batches == 2));
    withdraw(&sandbox, "x");
    sandbox.ok("data get job-5 -o old");
    assert!(sandbox.vcf("old") == sandbox.vcf("here"));

    let traces = || sandbox.shell("grep -rl Henrietta cluster/worker-?/ || true");
    assert_ne!(traces(), "");
    (1..=5).for_each(|job| _ = sandbox.ok(&format!("data rm job-{job}")));
    until("she is erased", || traces().is_empty());
    assert_eq!(new_files(&run(&sandbox, "", "").1), 0);
}

#[test]
fn a_night_whose_output_is_removed_is_still_the_baseline_after_an_erasure() {
    let sandbox = cluster_and_cohort();
    changes(&sandbox, "", "");
    withdraw(&sandbox, "a");
    assert_eq!(changes(&sandbox, "", ""), ("a withdrawn".into(), 0));
    (1..=2).for_each(|job| _ = sandbox.ok(&format!("data rm job-{job}")));
    until("the head is moved", || store(&sandbox).is_some_and(|store| !store.summary_to_erase));
    add(&sandbox, "g", "g", 7000);
    assert_eq!(changes(&sandbox, "", ""), ("g added".into(), 1));
}

#[test]
fn an_erasure_says_what_it_waits_for_and_ends_in_a_cluster_that_is_never_idle() {
    let sandbox = cluster_and_cohort();
    changes(&sandbox, "", "");
    sandbox.write("endless", "#!/bin/sh\nsleep 1000");
    sandbox.ok("submit stream --file endless --mapper endless reads/b.sam");
    withdraw(&sandbox, "a");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("data rm job-1");
    let waits_for = || store(&sandbox).unwrap().erasure_waits_for;
    until("it misses the workers", || waits_for() == Some(ErasureWait::Workers));
    sandbox.restart();
    until("she is erased", || {
        store(&sandbox).is_some_and(|store| store.former_files + store.files_to_erase == 0)
    });
    assert!(waits_for().is_none() && !sandbox.status(2).state.is_final());
}

#[test]
fn a_fill_whose_reference_is_gone_does_not_hold_up_an_erasure() {
    let sandbox = cluster_and_cohort();
    changes(&sandbox, "", "");
    // This job puts the fill off until the reference has been replaced.
    sandbox.write("endless", "#!/bin/sh\nsleep 1000");
    sandbox.ok("submit stream --file endless --mapper endless reads/f.sam");
    ["a", "b", "c", "d", "e"].into_iter().for_each(|file| withdraw(&sandbox, file));
    add(&sandbox, "g", "g", 7000);
    add(&sandbox, "h", "h", 8000);
    assert_unused(run(&sandbox, "", "").1, "lacks most");
    sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "T".repeat(10_000)));
    sandbox.signal("worker", Signal::KILL);
    sandbox.restart();
    sandbox.ok("cancel 2");
    until("the fill misses the reference", || {
        !sandbox.shell("grep -h 'a file is lacking' cluster/scheduler-*.log || true").is_empty()
    });
    sandbox.ok("data rm job-1");
    until("they are erased", || {
        store(&sandbox).is_some_and(|store| store.former_files + store.files_to_erase == 0)
    });
}

#[test]
fn a_check_retires_only_the_store_of_its_own_options() {
    let sandbox = cluster_and_cohort();
    changes(&sandbox, "", "");
    run(&sandbox, "--reuse none", "--min-mapq 5");
    assert_eq!(changes(&sandbox, "", "").1, 0);
}

#[test]
fn a_check_that_fails_takes_no_file_from_the_store() {
    let sandbox = cluster_and_cohort();
    changes(&sandbox, "", "");
    sandbox.write("bad.bam", "not a BAM file");
    sandbox.ok("data add reads bad.bam");
    for delivery in ["", "--deliver changes"] {
        sandbox
            .fails(&format!("run {VARIANTS} --reuse none {delivery} -o no data:reads"), "bad.bam");
    }
    sandbox.ok("data drop reads bad.bam");
    assert_eq!(changes(&sandbox, "", ""), (String::new(), 0));
}

#[test]
fn a_reader_only_reads_the_store_and_bad_input_fails_a_night_as_it_would_any_job() {
    let sandbox = cluster_and_cohort();
    sandbox.ok("credentials issue cluster/credentials --user bob");
    sandbox.ok("share data:reads bob");
    sandbox.ok(&format!("share {} bob", sandbox.path("cohort").display()));
    let night = format!("run {VARIANTS} --deliver changes --overwrite -o out data:reads");
    sandbox.fails(&format!("{BOB} {night}"), "only its owner or an operator");
    sandbox.ok(&night);
    sandbox.ok(&format!("{BOB} {night}"));

    sandbox.write("bad.bam", "not a BAM file");
    sandbox.ok("data add reads bad.bam");
    sandbox.fails(&night, "bad.bam");
    sandbox.ok("data drop reads bad.bam");
    sandbox.shell("(printf '@CO\\tcopy\\n'; cat reads/a.sam) > reads/again.sam");
    sandbox.ok("data add reads reads/again.sam");
    sandbox.fails(&night, "the same reads");
    withdraw(&sandbox, "again");
    assert_eq!(changes(&sandbox, "", ""), (String::new(), 0));
}
