//! Input as people have it.

mod bad_files;
mod counted;
mod lists;
mod taken_over;
mod unknown_contigs;

use crate::sandbox::Sandbox;
use serde_json::Value;

const REFERENCE: &str = "--reference reference.fa";

/// Writes a reference whose contigs each have 10,000 times `A`.
pub fn write_reference(sandbox: &Sandbox, name: &str, contigs: &[&str]) {
    let contig = |name: &&str| format!(">{name}\n{}\n", "A".repeat(10_000));
    sandbox.write(name, String::from_iter(contigs.iter().map(contig)));
}

/// A file that was aligned to the contigs `c`, `virus` and `decoy`, and has five reads of a sample at each place.
pub fn sam(sample: &str, places: &[(&str, u32)]) -> String {
    let contigs = ["c", "virus", "decoy"].map(|name| format!("@SQ\tSN:{name}\tLN:10000\n"));
    let group = format!("{sample}.{}", places[0].1);
    let reads = |(contig, at): &(&str, u32)| {
        format!("{sample}{at}\t0\t{contig}\t{at}\t60\t1M\t*\t0\t0\tC\tI\tRG:Z:{group}\n").repeat(5)
    };
    let reads = String::from_iter(places.iter().map(reads));
    format!("{}@RG\tID:{group}\tSM:{sample}\n{reads}", contigs.concat())
}

/// Each row of a VCF with each sample that has reads for it, as in `Ann@c:100`.
pub fn carriers_in(sandbox: &Sandbox, command: &str) -> String {
    let print = r#"/^#CHROM/ { split($0, name) } !/^#/ { for (i = 10; i <= NF; i++) if ($i ~ /^0,[1-9]|:0,[1-9]/) print name[i] "@" $1 ":" $2 }"#;
    sandbox.shell(&format!("set -o pipefail; {command} | awk '{print}' | xargs")).trim().into()
}

fn carriers_of_folder(sandbox: &Sandbox, folder: &str) -> String {
    carriers_in(sandbox, &format!("zcat {folder}/variants.vcf.gz"))
}

pub fn carriers_of_job(sandbox: &Sandbox, job: &Value) -> String {
    carriers_in(sandbox, &format!("sluice fetch {}", job["job"]))
}

#[track_caller]
fn assert_warns(warnings: &Value, words: &str) {
    assert!(warnings.to_string().contains(words), "{words} is not in {warnings}");
}
