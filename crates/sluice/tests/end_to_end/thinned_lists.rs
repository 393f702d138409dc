//! A worker that is wrongly taken to have all of a sample's reads costs time only.
//!
//! Each site has just the three reads that earn it a row, and they lie far apart in one file.

use crate::sandbox::{Sandbox, VARIANTS};

const SITES: u32 = 1500;
const GAP: u32 = 2000;
/// How many sites a spliced read leaps.
const LEAP: u32 = 100;

fn read(site: u32, cigar: &str, letters: &str) -> String {
    let (at, qualities) = (1 + site * GAP, "I".repeat(letters.len()));
    format!("r\t0\tc\t{at}\t60\t{cigar}\t*\t0\t0\t{letters}\t{qualities}\tXX:Z:{:300}x\n", "")
}

/// Returns how many rows there are, and whether a reducer has refused a list.
fn count(reads: String) -> (u32, bool) {
    let sandbox = Sandbox::with_cluster("--workers 4 --schedulers 1 --threads 2");
    let length = (SITES + LEAP) * GAP;
    sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "A".repeat(length as usize)));
    sandbox.write("a.sam", format!("@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:c\tLN:{length}\n{reads}"));
    sandbox.ok("data put reads a.sam --copies 2 --block-size 50kB");
    sandbox
        .ok(&format!("run {VARIANTS} --stages 2 --waves 3 --split-size 50kB -o there data:reads"));
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o here a.sam"));
    assert!(sandbox.vcf("there") == sandbox.vcf("here"));
    let rows = sandbox.shell("zgrep -vc '^#' there/variants.vcf.gz").trim().parse().unwrap();
    (rows, sandbox.shell("cat cluster/scheduler-1.log").contains("wrongly taken to be exclusive"))
}

#[test]
fn spliced_reads_that_reach_into_another_workers_stretch_are_counted() {
    let spliced = format!("1M{}N1M", LEAP * GAP - 1);
    let at_site = |site| read(site, "1M", "C") + &read(site, &spliced, "CC");
    assert_eq!(count((0..SITES).map(at_site).collect()), (SITES - LEAP, true));
}

/// The leader may see the lie before any list is thinned.
#[test]
fn a_file_that_lies_about_its_order_is_counted() {
    let pass = String::from_iter((0..SITES).map(|site| read(site, "1M", "C")));
    assert_eq!(count(pass.repeat(3)).0, SITES);
}
