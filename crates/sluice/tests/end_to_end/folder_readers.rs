//! Each user's changes of a cohort in a folder add up, whatever the others have had written out.

use crate::samples::write_file;
use crate::sandbox::Sandbox;

fn study(options: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    for sample in ["S1", "S2", "S3"] {
        write_file(&sandbox, sample, &[sample]);
    }
    sandbox.write("sexes", "S1 M\nS2 F\n");
    sandbox.write("ploidy", "c 1 10000 M 1\nc 1 10000 F 2\n* * * M 2\n* * * F 2\n");
    sandbox.ok(&format!("cohort init study --reference cohort/reference.fa {options}"));
    sandbox.ok("cohort add study cohort/S1.sam cohort/S2.sam");
    sandbox
}

#[track_caller]
fn changes(sandbox: &Sandbox, options: &str) -> String {
    sandbox.ok(&format!("cohort update study --overwrite -o night {options}"));
    sandbox.shell("tail -n +3 night/changes.tsv | xargs echo -n")
}

#[test]
fn anothers_delivery_takes_no_change_from_the_nightly_reader() {
    let sandbox = study("");
    assert_eq!(changes(&sandbox, "--user alice"), "S1 added S2 added");
    sandbox.ok("cohort add study cohort/S3.sam");
    sandbox.ok("cohort withdraw study S2");
    assert_eq!(changes(&sandbox, "--user bob --since none"), "S1 added S3 added");
    assert_eq!(changes(&sandbox, "--user carol --since none"), "S1 added S3 added");
    assert_eq!(changes(&sandbox, "--user alice"), "S2 withdrawn S3 added");
    assert_eq!(changes(&sandbox, "--user bob"), "");
    assert_eq!(sandbox.ok("cohort ls study --user alice")["delivered"], 4);
}

#[test]
fn changes_since_an_older_version_hide_no_sample_that_has_come_and_gone() {
    let sandbox = study("");
    changes(&sandbox, "");
    sandbox.ok("cohort add study cohort/S3.sam");
    assert_eq!(changes(&sandbox, ""), "S3 added");
    sandbox.ok("cohort drop study S3.sam");
    assert_eq!(changes(&sandbox, "--since 1"), "");
    assert_eq!(changes(&sandbox, ""), "S3 withdrawn");
    assert_eq!(changes(&sandbox, ""), "");
}

#[test]
fn a_sample_that_is_readmitted_without_its_sex_has_changed() {
    let sandbox = study("--genotypes --ploidy-file ploidy --sexes sexes --allow-unknown-sexes");
    changes(&sandbox, "");
    sandbox.ok("cohort withdraw study S1");
    sandbox.ok("cohort readmit study S1");
    sandbox.ok("cohort add study cohort/S1.sam");
    assert_eq!(changes(&sandbox, ""), "S1 changed");
    assert_eq!(changes(&sandbox, ""), "");
}

#[test]
fn a_sample_has_not_changed_for_being_copied_after_the_reference_has_grown() {
    let sandbox = study("");
    sandbox.write("sheet", "file,sample\nS1.sam,S2\nS2.sam,S1\n");
    sandbox.ok("cohort relabel study --sample-sheet sheet");
    changes(&sandbox, "");
    sandbox.shell(r"cp cohort/reference.fa longer.fa; printf '>extra\nACGT\n' >>longer.fa");
    sandbox.ok("cohort init study --reference longer.fa");
    assert_eq!(changes(&sandbox, ""), "");
    // The other's header has her name, so his member is copied without it.
    sandbox.ok("cohort withdraw study S1");
    assert_eq!(changes(&sandbox, ""), "S1 withdrawn");
}

#[test]
fn a_reader_who_gets_another_name_misses_no_withdrawal() {
    let sandbox = study("");
    changes(&sandbox, "--user alice");
    sandbox.ok("cohort add study cohort/S3.sam");
    assert_eq!(changes(&sandbox, "--user bob"), "S1 added S2 added S3 added");
    sandbox.ok("cohort withdraw study S2");
    sandbox.fails("cohort update study --overwrite -o night --user robert", "--since 2");
    assert_eq!(changes(&sandbox, "--user robert --since 2"), "S2 withdrawn");
    assert_eq!(changes(&sandbox, "--user robert"), "");
}
