//! Changes beyond the thresholds of size. A file with many read groups or long names reaches those in a moment.

use crate::kept::write_reads;
use crate::samples::write_file;
use crate::sandbox::{Sandbox, VARIANTS};

/// Writes a file of so many samples, whose names have at least so many letters.
fn write_plate(sandbox: &Sandbox, stem: &str, samples: usize, letters: usize) {
    let group = |id| format!("@RG\tID:{id}\tSM:{stem}-{id:0letters$}\n");
    let groups = String::from_iter((0..samples).map(group));
    let place = stem.bytes().map(u32::from).sum();
    write_reads(sandbox, &format!("cohort/{stem}.sam"), &groups, &[(place, "G", "\tRG:Z:0")]);
}

fn assert_has_new_samples(sandbox: &Sandbox, count: usize) {
    let added = sandbox.shell("grep -c 'added$' night/changes.tsv");
    let columns = sandbox.shell("zgrep CHROM night/new-samples.vcf.gz | cut -f 10- | wc -w");
    assert_eq!(added.trim(), count.to_string());
    assert_eq!(columns.trim(), count.to_string());
}

#[test]
fn a_cluster_delivers_so_many_new_samples_that_threads_share_them() {
    let sandbox = Sandbox::with_cluster("--threads 2 --schedulers 1");
    write_file(&sandbox, "old", &["S1"]);
    let night = format!("run {VARIANTS} --deliver changes --overwrite -o night data:cohort");
    sandbox.ok("data put cohort cohort/old.sam");
    sandbox.ok(&night);
    write_plate(&sandbox, "first", 1100, 1);
    write_plate(&sandbox, "second", 1100, 1);
    sandbox.ok("data add cohort cohort/first.sam cohort/second.sam");
    sandbox.ok(&night);
    assert_has_new_samples(&sandbox, 2200);
}

#[test]
fn and_so_does_a_folder() {
    let sandbox = Sandbox::new();
    write_file(&sandbox, "old", &["S1"]);
    let night = "cohort update study --threads 2 --overwrite -o night";
    sandbox.ok("cohort init study --reference cohort/reference.fa");
    sandbox.ok("cohort add study cohort/old.sam");
    sandbox.ok(night);
    write_plate(&sandbox, "first", 1100, 1);
    write_plate(&sandbox, "second", 1100, 1);
    sandbox.ok("cohort add study cohort/first.sam cohort/second.sam");
    sandbox.ok(night);
    assert_has_new_samples(&sandbox, 2200);
}

#[test]
fn the_first_changes_count_from_a_whole_output_whose_samples_take_megabytes() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    for plate in 0..9 {
        write_plate(&sandbox, &format!("plate{plate}"), 1000, 1000);
    }
    sandbox.ok("data put cohort cohort/*.sam");
    // No store is filled after a job with regions.
    let run = format!("run {VARIANTS} --regions c:1-9000 data:cohort");
    sandbox.ok(&format!("{run} -o whole"));
    sandbox.ok(&format!("{run} --min-mapq 5"));
    write_file(&sandbox, "new", &["S1"]);
    sandbox.ok("data add cohort cohort/new.sam");
    sandbox.ok(&format!("{run} --deliver changes -o night"));
    assert_has_new_samples(&sandbox, 1);
}
