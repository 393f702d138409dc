//! Progress in the job's own terms.

use crate::sandbox::{Sandbox, VARIANTS};

#[test]
fn waves_are_ranges_of_the_genome_and_stages_have_names() {
    let sandbox = Sandbox::new();
    sandbox.cohort(4_000_000);
    sandbox.up("--workers 3 --threads 1");
    sandbox.ok(&format!("run {VARIANTS} --stages 2 --waves 3 --split-size 50kB cohort"));
    let status = sandbox.shell("sluice status 1");
    assert!(status.contains("\nfind alleles ") && status.contains("\ncount reads "), "{status}");
    let rows = status.lines().skip_while(|line| !line.starts_with("WAVE")).skip(1);
    let waves = Vec::from_iter(rows.flat_map(|row| row.split(' ').next()));
    let last_contig = sandbox.shell("grep '>' cohort/reference.fa | tail -n 1 | cut -c 2-");
    let [first, middle, last] = waves[..] else { panic!("{status}") };
    assert!(first.starts_with("chr1") && middle.starts_with("chr"), "{status}");
    assert!(last.contains(last_contig.split_whitespace().next().unwrap()), "{status}");
}

#[test]
fn a_long_preparation_is_announced() {
    let sandbox = Sandbox::new();
    sandbox.cohort(1_000_000);
    // The preparation lasts until the regions are written.
    sandbox.shell("mkfifo regions");
    let mut run = sandbox.start(&format!("run {VARIANTS} --regions regions -o out cohort"));
    run.until_it_says("preparing the reference");
    sandbox.write("regions", "chr1 0 1000\n");
    run.ends_with(0);
}
