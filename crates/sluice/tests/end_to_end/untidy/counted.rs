//! A job is taken for what it has counted, while files go bad and are restored in place.

use super::{REFERENCE, sam, write_reference};
use crate::samples::columns;
use crate::sandbox::{Sandbox, until};
use serde_json::Value;
use sluice::local_cluster::Signal;

fn run(options: &str) -> String {
    format!("run variants {REFERENCE} --set-aside-bad-files {options} data:cohort")
}

fn write_sound(sandbox: &Sandbox, name: &str, sample: &str, at: u32) {
    sandbox.write(&format!("reads/{name}.sam"), sam(sample, &[("c", at)]));
}

fn write_bad(sandbox: &Sandbox, name: &str, sample: &str, at: u32) {
    let malformed = sam(sample, &[("c", at)]).replacen("\t1M\t", "\t1?\t", 1);
    sandbox.write(&format!("reads/{name}.sam"), malformed);
}

/// Ann's and Bea's files are adopted, and so is Xena's, which has then been damaged.
fn with_a_damaged_file() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_reference(&sandbox, "reference.fa", &["c"]);
    write_sound(&sandbox, "ann", "Ann", 100);
    write_sound(&sandbox, "bea", "Bea", 200);
    restore(&sandbox);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    write_bad(&sandbox, "xena", "Xena", 300);
    sandbox
}

fn restore(sandbox: &Sandbox) {
    write_sound(sandbox, "xena", "Xena", 300);
}

fn fail_over(sandbox: &Sandbox) {
    let workers = sandbox.workers_up();
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    until("the workers are back", || sandbox.workers_up() == workers);
}

#[track_caller]
fn changes(sandbox: &Sandbox, options: &str) -> String {
    sandbox.ok(&run(&format!("--deliver changes --overwrite -o night {options}")));
    sandbox.shell("tail -n +3 night/changes.tsv | xargs echo -n")
}

#[test]
fn a_withdrawal_removes_just_the_outputs_that_have_her_column() {
    let sandbox = with_a_damaged_file();
    let mut jobs = vec![sandbox.ok(&run("--regions c:1-900"))];
    jobs.push(sandbox.ok(&run("--deliver changes")));
    fail_over(&sandbox);
    jobs.push(sandbox.ok(&run("--deliver changes")));
    restore(&sandbox);
    jobs.push(sandbox.ok(&run("--deliver changes")));
    jobs.push(sandbox.ok(&run("--regions c:1-900")));
    fail_over(&sandbox);
    let had = Vec::from_iter(jobs.iter().map(|job| columns(&sandbox, job)));
    assert_eq!(had, [&["Ann Bea"; 3][..], &["Ann Bea Xena"; 2]].concat());

    let answer = sandbox.ok("data withdraw cohort Xena --outputs");
    let named = answer["outputs"].as_array().unwrap().iter().map(|output| &output["job"]);
    assert!(named.eq(jobs[3..].iter().map(|job| &job["job"])), "{answer}");
    assert!(jobs[..3].iter().all(|job| columns(&sandbox, job) == "Ann Bea"));
}

#[test]
fn a_restored_file_is_in_the_next_changes_though_the_last_output_is_gone() {
    let sandbox = with_a_damaged_file();
    assert_eq!(changes(&sandbox, ""), "Ann added Bea added");
    sandbox.ok("data rm job-1");
    assert_eq!(changes(&sandbox, ""), "");
    restore(&sandbox);
    sandbox.ok("data rm job-2");
    sandbox.ok(&run("--min-alt-reads 2"));
    fail_over(&sandbox);
    assert_eq!(changes(&sandbox, ""), "Xena added");
    assert_eq!(changes(&sandbox, ""), "");
}

#[test]
fn a_sample_that_only_a_later_delivery_has_counted_is_withdrawn() {
    let sandbox = with_a_damaged_file();
    assert_eq!(changes(&sandbox, ""), "Ann added Bea added");
    restore(&sandbox);
    assert_eq!(changes(&sandbox, "--min-alt-reads 2 --since 1"), "Xena added");
    sandbox.ok("data withdraw cohort Xena");
    assert_eq!(changes(&sandbox, ""), "Xena withdrawn");
}

#[test]
fn a_new_leader_fills_no_store_for_an_output_that_lacks_a_file() {
    let sandbox = with_a_damaged_file();
    assert_eq!(columns(&sandbox, &sandbox.ok(&run(""))), "Ann Bea");
    restore(&sandbox);
    fail_over(&sandbox);
    sandbox.fails("fetch 1 --alleles c:100:A:C,c:101:A:C -o answer", "no cohort store");
}

#[test]
fn a_bad_file_is_not_set_aside_if_its_sample_has_lost_another() {
    for (first, second) in [
        ("--deliver changes", "--deliver changes"),
        ("--regions c:1-900", "--regions c:1-900 --deliver changes"),
        ("--regions c:1-900", "--regions c:1-900"),
    ] {
        let sandbox = with_a_damaged_file();
        sandbox.ok(&run(&format!("{first} -o monday")));
        // Ann's loss is no reason to refuse Xena's file.
        write_sound(&sandbox, "cleo", "Cleo", 400);
        sandbox.ok("data add cohort reads/cleo.sam --remove ann.sam");
        write_bad(&sandbox, "bea-redone", "Bea", 250);
        sandbox.ok("data add cohort reads/bea-redone.sam --remove bea.sam");
        sandbox.fails(&run(second), "bea-redone.sam, or a file that it replaces, has been counted");

        sandbox.ok("data drop cohort bea-redone.sam");
        assert_eq!(columns(&sandbox, &sandbox.ok(&run(&format!("{second} -o tuesday")))), "Cleo");
        // Now she has nothing left to lose.
        sandbox.ok("data add cohort reads/bea-redone.sam");
        assert_eq!(columns(&sandbox, &sandbox.ok(&run(second))), "Cleo");
    }
}

#[test]
fn nor_if_only_the_sheet_says_that_it_is_hers() {
    let sandbox = with_a_damaged_file();
    let write_sheet = |file: &str| {
        sandbox.write("sheet", format!("file,sample\nann.sam,P1\n{file},P2\nxena.sam,P3\n"))
    };
    write_sheet("bea.sam");
    assert_eq!(changes(&sandbox, "--sample-sheet sheet"), "P1 added P2 added");
    write_bad(&sandbox, "library-17", "Library17", 250);
    sandbox.ok("data add cohort reads/library-17.sam --remove bea.sam");
    write_sheet("library-17.sam");
    let night = run("--deliver changes --sample-sheet sheet");
    sandbox.fails(&night, "library-17.sam, or a file that it replaces, has been counted");
}

#[test]
fn a_question_warns_that_the_persons_have_changed_since_its_output() {
    let sandbox = with_a_damaged_file();
    let warns = || sandbox.shell("sluice fetch data:cohort 2>&1").contains("has changed since job");
    let relabel = |lines: &str| -> Value {
        sandbox.write("sheet", format!("file,sample\n{lines}"));
        sandbox.ok("data relabel cohort --sample-sheet sheet")
    };
    relabel("ann.sam,Ann\nbea.sam,Bea\nxena.sam,Xena\n");
    changes(&sandbox, "--sample-sheet sheet");
    relabel("ann.sam,Ann\nbea.sam,Bea\nxena.sam,Yara\n");
    assert!(!warns(), "it has not counted the only file that has moved");
    relabel("ann.sam,Bea\nbea.sam,Ann\nxena.sam,Yara\n");
    fail_over(&sandbox);
    assert!(warns());
    assert_eq!(changes(&sandbox, "--sample-sheet sheet"), "Ann changed Bea changed");
    assert!(!warns());
}

#[test]
fn a_token_does_not_stand_for_both_a_lenient_job_and_a_strict_one() {
    let sandbox = with_a_damaged_file();
    sandbox.ok(&run("--token monday"));
    let strict = format!("run variants {REFERENCE} --token monday data:cohort");
    sandbox.fails(&strict, "use a new token");
}

/// Ann and Bea are delivered, and Xena's file is set aside.
fn folder_with_a_bad_file() -> Sandbox {
    let sandbox = Sandbox::new();
    write_reference(&sandbox, "reference.fa", &["c"]);
    write_sound(&sandbox, "ann", "Ann", 100);
    write_sound(&sandbox, "bea", "Bea", 200);
    write_bad(&sandbox, "xena", "Xena", 300);
    sandbox.ok(&format!("cohort init study {REFERENCE} --genotypes"));
    sandbox.ok("cohort add study reads --set-aside-bad-files");
    sandbox.ok("cohort update study -o monday");
    sandbox
}

#[test]
fn a_folder_makes_no_version_in_which_a_bad_files_sample_has_lost_another() {
    let sandbox = folder_with_a_bad_file();
    sandbox.ok("cohort drop study ann.sam");
    sandbox.ok("cohort update study -o tuesday");
    write_bad(&sandbox, "bea-redone", "Bea", 250);
    sandbox.ok("cohort add study reads/bea-redone.sam --set-aside-bad-files");
    sandbox.ok("cohort drop study bea.sam");
    sandbox.fails("cohort update study -o wednesday", "bea-redone.sam is set aside");
    write_sound(&sandbox, "bea-redone", "Bea", 250);
    sandbox.ok("cohort add study reads/bea-redone.sam");
    sandbox.ok("cohort update study -o wednesday");
    assert_eq!(sandbox.shell("tail -n +3 wednesday/changes.tsv"), "Bea\tchanged\n");
}

#[test]
fn a_folder_never_lists_a_counted_file_as_set_aside() {
    let sandbox = folder_with_a_bad_file();
    sandbox.write("reads/bea.sam", sam("Bea", &[("c", 200)]).trim_end());
    sandbox.fails("cohort add study reads --set-aside-bad-files", "has been counted before");
    let bad_files = sandbox.ok("cohort update study")["bad_files"].take();
    assert_eq!(Vec::from_iter(bad_files.as_object().unwrap().keys()), ["xena.sam"]);
}

#[test]
fn every_answer_of_a_folder_names_the_files_that_its_version_lacks() {
    let sandbox = folder_with_a_bad_file();
    let said = |words: &str| sandbox.shell(&format!("sluice fetch study {words} 2>&1 >/dev/null"));
    assert!(said("--carriers").contains("xena.sam is set aside"));
    said("-o whole");
    assert_eq!(sandbox.shell("cut -f 1 whole/set-aside.tsv"), "FILE\nxena.sam\n");
    restore(&sandbox);
    sandbox.shell("sluice cohort add study reads && sluice cohort update study");
    assert!(!said("--carriers").contains("warning"));
    assert!(said("--version 1").contains("is set aside"));
}

#[test]
fn a_folder_warns_of_a_correction_that_no_version_has_yet() {
    let sandbox = folder_with_a_bad_file();
    let warns = || sandbox.shell("sluice fetch study 2>&1").contains("has changed since its last");
    sandbox.write("sheet", "file,sample\nann.sam,Bea\nbea.sam,Ann\n");
    sandbox.write("sexes", "Ann F\n");
    for edit in
        ["relabel study --sample-sheet sheet", "add study --sexes sexes", "withdraw study Bea"]
    {
        sandbox.ok(&format!("cohort {edit}"));
        assert!(edit.starts_with("withdraw") || warns(), "{edit}");
        sandbox.shell("sluice cohort update study && sluice cohort sweep study");
        assert!(!warns(), "{edit}");
    }
}

#[test]
fn a_counted_sample_is_not_withdrawn_for_a_bad_file_in_a_data_set_that_is_made_again() {
    let sandbox = with_a_damaged_file();
    assert_eq!(changes(&sandbox, ""), "Ann added Bea added");
    write_bad(&sandbox, "bea", "Bea", 200);
    write_bad(&sandbox, "cleo", "Cleo", 400);
    sandbox.shell("sluice data rm cohort; sluice data adopt cohort $PWD/reads");
    for since in ["--since 1", ""] {
        let night = run(&format!("--deliver changes -o refused {since}"));
        sandbox.fails(&night, "bea.sam, or a file that it replaces, has been counted");
    }

    write_sound(&sandbox, "bea", "Bea", 200);
    sandbox.shell("sluice data rm cohort; sluice data adopt cohort $PWD/reads");
    assert!(!changes(&sandbox, "--since 1").contains("withdrawn"));
}

#[test]
fn a_bad_successor_in_another_data_set_of_the_job_is_not_set_aside() {
    let sandbox = with_a_damaged_file();
    write_sound(&sandbox, "cleo", "Cleo", 400);
    sandbox.ok("data put later reads/cleo.sam");
    sandbox.ok(&run("data:later"));
    write_bad(&sandbox, "bea-redone", "Bea", 250);
    sandbox.shell("sluice data drop cohort bea.sam; sluice data add later reads/bea-redone.sam");
    sandbox
        .fails(&run("data:later"), "bea-redone.sam, or a file that it replaces, has been counted");
}

#[test]
fn a_bad_successor_that_is_given_by_its_path_is_not_set_aside() {
    let sandbox = with_a_damaged_file();
    let run = |names: &str| {
        let paths = String::from_iter(names.split(' ').map(|name| format!(" reads/{name}.sam")));
        format!("run variants {REFERENCE} --set-aside-bad-files{paths}")
    };
    write_sound(&sandbox, "bea-2", "Bea", 220);
    write_sound(&sandbox, "ann-redone", "Ann", 150);
    write_sound(&sandbox, "cleo", "Cleo", 400);
    write_bad(&sandbox, "bea-redone", "Bea", 250);
    sandbox.ok(&run("ann bea bea-2"));
    // Another cohort has nothing to lose.
    assert_eq!(columns(&sandbox, &sandbox.ok(&run("cleo xena"))), "Cleo");
    for names in ["ann bea-redone", "ann bea-redone bea-2", "ann-redone bea-redone"] {
        sandbox.fails(&run(names), "bea-redone.sam may be meant to replace one");
    }
    // Nor has a sample whose file has a sound successor.
    assert_eq!(columns(&sandbox, &sandbox.ok(&run("ann-redone bea bea-2 xena"))), "Ann Bea");
    // A file that was bad before replaces none.
    assert_eq!(columns(&sandbox, &sandbox.ok(&run("bea bea-2 xena"))), "Bea");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "Bea has lost her counts"]
fn nor_if_the_job_has_nothing_else_in_common_with_the_last() {
    let sandbox = with_a_damaged_file();
    write_bad(&sandbox, "bea-redone", "Bea", 250);
    let run = format!("sluice run variants {REFERENCE} --set-aside-bad-files");
    sandbox.shell(&format!("{run} reads/bea.sam -o monday"));
    sandbox.shell(&format!("{run} reads/ann.sam reads/bea-redone.sam -o tuesday || true"));
    assert!(!sandbox.path("tuesday").exists(), "Bea has lost her counts");
}
