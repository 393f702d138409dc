//! Promise P1 without faults: neither the cluster, the plan nor where the input lies changes a
//! byte.

use crate::sandbox::{Sandbox, VARIANTS};
use serde_json::Value;
use std::fs;

#[track_caller]
fn same(sandbox: &Sandbox, expected: &[u8], arguments: &str) -> Value {
    let mut status =
        sandbox.ok(&format!("run {VARIANTS} --reuse none -o counts --overwrite {arguments}"));
    assert!(sandbox.vcf("counts") == expected, "the VCF differs with `{arguments}`");
    status["report"].take()
}

#[test]
fn on_one_machine() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(8_000_000);
    for options in
        ["--threads 1 --memory 64MiB", "--split-size 20kB", "--split-size 333333 --threads 3"]
    {
        same(&sandbox, &expected, &format!("{options} cohort/*.bam"));
    }
}

#[test]
fn on_3_workers_under_every_plan() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(8_000_000);
    let counters = same(&sandbox, &expected, "cohort/*.bam")["counters"].take();
    sandbox.up("--workers 3 --threads 2 --memory 64MiB");
    for options in ["", "--split-size 20kB", "--split-size 333333 --reducers 1", "--split-size 1GB"]
    {
        let report = same(&sandbox, &expected, &format!("{options} cohort/*.bam"));
        assert_eq!(report["counters"], counters);
    }
}

#[test]
fn with_the_options_that_change_counts_and_rows() {
    let sandbox = Sandbox::new();
    let with_defaults = sandbox.cohort(4_000_000);
    let options = "--genotypes --count-mates-once --exclude-spliced --min-alt-reads 9 \
                   --min-cohort-alt-reads 2 --min-cohort-alt-fraction 0.01 --regions chr1,chrX:500";
    sandbox.ok(&format!("run {VARIANTS} {options} -o here cohort"));
    let expected = sandbox.vcf("here");
    assert!(expected != with_defaults);
    sandbox.up("--workers 3 --threads 2 --memory 64MiB");
    for plan in ["--stages 1", "--stages 2", "--stages 2 --waves 3 --split-size 50kB"] {
        same(&sandbox, &expected, &format!("{options} {plan} cohort"));
    }
}

/// Their splits are cut into slices, and their one partition into strips.
#[test]
fn on_workers_of_many_threads() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(40_000_000);
    let counters = same(&sandbox, &expected, "cohort/*.bam")["counters"].take();
    sandbox.up("--workers 2 --threads 8 --memory 512MiB --schedulers 1");
    sandbox.ok("data put cohort --block-size 3MB cohort/*.bam");
    for plan in ["--stages 1 --reducers 1 data:cohort", "--stages 2 --waves 3 cohort/*.bam"] {
        assert_eq!(same(&sandbox, &expected, plan)["counters"], counters);
    }
    let again = sandbox.ok(&format!("run {VARIANTS} -o again --stages 1 data:cohort"));
    assert!(again["report"]["reused_bytes"].as_u64() > Some(0) && sandbox.vcf("again") == expected);
}

#[test]
fn on_40_workers() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(16_000_000);
    sandbox.up("--workers 40 --threads 1 --memory 64MiB --slots 8");
    sandbox.ok("data put cohort --block-size 150kB cohort/*.bam");
    for input in ["cohort/*.bam", "data:cohort"] {
        same(&sandbox, &expected, input);
        same(&sandbox, &expected, &format!("--split-size 1MB {input}"));
        let report = same(&sandbox, &expected, &format!("--split-size 50kB --reducers 40 {input}"));
        assert!(
            report["mappers"].as_u64() > Some(20)
                && report["transfers"]["shuffle"].as_u64() > Some(40),
            "{report}"
        );
    }
}

#[test]
fn from_an_upload_in_small_blocks() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(8_000_000);
    sandbox.up("--workers 4 --threads 2");
    sandbox.ok("data put --copies 2 cohort --block-size 100kB cohort/*.bam");
    assert_eq!(sandbox.ok("data ls")["datasets"][0]["copies"], 2);

    sandbox.ok("data get cohort -o copy");
    for name in sandbox.names("cohort").iter().filter(|name| name.ends_with(".bam")) {
        let original = sandbox.path("cohort").join(name);
        assert!(
            fs::read(&original).unwrap() == fs::read(sandbox.path("copy").join(name)).unwrap(),
            "{name}"
        );
        fs::remove_file(original).unwrap();
    }
    for options in ["", "--split-size 30kB"] {
        same(&sandbox, &expected, &format!("{options} data:cohort"));
    }
    sandbox.ok("data rm cohort");
    sandbox.fails(&format!("run {VARIANTS} data:cohort"), "cohort");
}

#[test]
fn from_adopted_files() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(8_000_000);
    fs::create_dir(sandbox.path("reads")).unwrap();
    for name in sandbox.names("cohort").iter().filter(|name| name.ends_with(".bam")) {
        fs::rename(sandbox.path("cohort").join(name), sandbox.path("reads").join(name)).unwrap();
    }
    sandbox.up("--threads 2");
    assert_eq!(
        sandbox.ok(&format!("data adopt reads {}", sandbox.path("reads").display()))["files"],
        5
    );
    for options in ["", "--split-size 100kB"] {
        same(&sandbox, &expected, &format!("{options} data:reads"));
    }
    sandbox.ok("data rm reads");
    assert_eq!(sandbox.names("reads").len(), 5, "adopted files are not Sluice's to delete");
}

#[test]
fn with_records_longer_than_a_block_and_its_margins() {
    let sandbox = Sandbox::new();
    let words =
        (0..12).map(|line| format!("{} short\n", ["x", "y", "z"][line % 3].repeat(700_000)));
    sandbox.write("long.txt", words.collect::<String>());
    sandbox.up("--workers 5 --threads 2");
    sandbox.ok("data put long --block-size 100kB long.txt");
    let status = sandbox.ok("run wordcount -o words data:long");

    let long_rows = ["x", "y", "z"].map(|letter| format!("{}\t4\n", letter.repeat(700_000)));
    assert!(sandbox.parts("words") == format!("short\t12\n{}", long_rows.concat()).as_bytes());
    assert!(
        status["report"]["bytes"]["remote_read"].as_u64() > Some(0),
        "no mapper had to ask for more"
    );
}
