//! The cluster of `golden/released/7-guesses.sh`. What version 7 did not record of it must erase and omit nothing.

use crate::folders::carriers;
use crate::sandbox::Sandbox;
use serde_json::Value;

const RUN: &str = "run variants --reference reference.fa";

fn upgraded() -> Sandbox {
    let sandbox = super::withheld::stopped_with_disks_of("7-guesses");
    sandbox.restart();
    sandbox
}

/// Runs the job of step 7, and returns its carriers.
#[track_caller]
fn night(sandbox: &Sandbox, name: &str) -> String {
    let options = format!("--sample-sheet {name}.csv --deliver changes -o out --overwrite");
    carriers(sandbox, &sandbox.ok(&format!("{RUN} {options} data:{name}"))["job"].to_string())
}

fn old_job(sandbox: &Sandbox, status: &str) -> String {
    sandbox.shell(&format!("jq .job {status}.json")).trim().into()
}

/// What a withdrawal says of the output of an old job.
fn verdict_on(sandbox: &Sandbox, withdrawal: &Value, status: &str) -> &'static str {
    let job = old_job(sandbox, status);
    let mut outputs = withdrawal["outputs"].as_array().unwrap().iter();
    match outputs.find(|output| output["job"].as_u64() == job.parse().ok()) {
        None => "not listed",
        Some(output) if output["removed"] == true => "removed",
        Some(_) => "may hold",
    }
}

#[test]
fn the_relatives_of_a_withdrawn_person_stay() {
    let sandbox = upgraded();
    sandbox.ok("data withdraw family Dan --outputs");
    sandbox.fails(&format!("{RUN} data:family"), "sluice data relabel");
    assert_eq!(night(&sandbox, "family"), "Ann@100 Cat@200 Eve@400");
    let repeat = sandbox.ok("data withdraw family Dan --outputs");
    assert_eq!(verdict_on(&sandbox, &repeat, "family"), "not listed");
    sandbox.ok("data get family trio.sam -o back");

    sandbox.ok("data relabel family --sample-sheet family.csv");
    assert_eq!(night(&sandbox, "family"), "Ann@100 Cat@200 Eve@400");
    let withdrawal = sandbox.ok("data withdraw family Cat");
    assert_eq!(verdict_on(&sandbox, &withdrawal, "family"), "may hold");
    assert_eq!(night(&sandbox, "family"), "Ann@100 Eve@400");
}

#[test]
fn a_job_without_the_sheet_does_not_leave_out_a_swapped_relative() {
    let sandbox = upgraded();
    let without_sheet = format!("{RUN} data:swapped");
    sandbox.fails(&without_sheet, "sluice data relabel");
    assert_eq!(night(&sandbox, "swapped"), "Dan@200 Eve@300");
    sandbox.fails(&without_sheet, "withdrawn");
}

#[test]
fn the_first_night_records_a_sheet_of_read_groups_without_the_files() {
    let sandbox = upgraded();
    assert_eq!(night(&sandbox, "groups"), "Ann@100 Bob@200 Cat@300");
    let listed = sandbox.shell("sluice data ls groups --samples | awk 'NR > 1 { print $1, $2 }'");
    assert!(listed.starts_with("Ann L1.sam\nBob L2.sam\nCat L3.sam\n"), "{listed}");
    sandbox.ok("data relabel groups --sample-sheet groups.csv");
    assert_eq!(night(&sandbox, "groups"), "Ann@100 Bob@200 Cat@300");
}

#[test]
fn a_former_file_is_not_counted_after_its_persons_withdrawal() {
    let sandbox = upgraded();
    night(&sandbox, "former");
    sandbox.ok("data withdraw former Ann --outputs");
    sandbox.ok("data add former former/L1.second.sam");
    sandbox.fails(&format!("{RUN} data:former"), "withdrawn");
}

#[test]
fn the_names_of_an_old_subset_prove_nothing_once_they_are_corrected() {
    let sandbox = upgraded();
    sandbox.write(
        "subsets.csv",
        "sample,file,read_group\nEve,eve.sam,\nDan,pair.sam,g200\nCat,pair.sam,g300\n",
    );
    sandbox.ok("data relabel subsets --sample-sheet subsets.csv");
    night(&sandbox, "subsets");
    let verdicts = |name: &str| {
        let withdrawal = sandbox.ok(&format!("data withdraw subsets {name} --outputs"));
        ["only-Cat", "only-Dan", "only-Eve"].map(|job| verdict_on(&sandbox, &withdrawal, job))
    };
    assert_eq!(verdicts("Dan"), ["may hold", "may hold", "not listed"]);
    assert_eq!(carriers(&sandbox, &old_job(&sandbox, "only-Dan")), "Dan@300");
    sandbox.ok("data add subsets former/L1.second.sam");
    assert_eq!(verdicts("Eve"), ["not listed", "not listed", "removed"]);
}

#[test]
fn a_withdrawal_lists_an_output_that_was_made_while_a_swapped_person_was_withdrawn() {
    let sandbox = upgraded();
    night(&sandbox, "readmitted");
    let withdrawal = sandbox.ok("data withdraw readmitted Bob --outputs");
    assert_eq!(verdict_on(&sandbox, &withdrawal, "without-ann"), "may hold");
    assert_eq!(verdict_on(&sandbox, &withdrawal, "readmitted"), "removed");
}

#[test]
fn the_step_for_shared_storage_brings_no_dropped_file_back() {
    let changelog = include_str!("../../../../../CHANGELOG.md");
    let (_, step) = changelog.split_once("shared storage, run `sluice ").unwrap();
    let (step, _) = step.split_once('`').unwrap();
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    crate::store_losses::adopt(&sandbox, &["Ada", "Bea", "Cleo"]);
    sandbox.shell("sluice data drop cohort Bea.sam; rm cohort/Cleo.sam");
    let folder = sandbox.path("cohort").display().to_string();
    sandbox.ok(&step.replace("NAME", "cohort").replace("FOLDER", &folder));
    let files = sandbox.shell("sluice data ls cohort --json | jq -c '[.files[].name] | sort'");
    assert_eq!(files.trim(), r#"["Ada.sam","Cleo.sam"]"#);
}

#[test]
fn the_first_night_does_not_hold_the_person_whom_it_has_left_out() {
    let sandbox = upgraded();
    let options = "--sample-sheet family.csv --deliver changes -o out";
    let job = sandbox.ok(&format!("{RUN} {options} data:family"))["job"].clone();
    sandbox.write("first.json", format!(r#"{{"job": {job}}}"#));
    let repeat = sandbox.ok("data withdraw family Dan --outputs");
    assert_eq!(verdict_on(&sandbox, &repeat, "first"), "not listed");
    let withdrawal = sandbox.ok("data withdraw family Cat --outputs");
    assert_eq!(verdict_on(&sandbox, &withdrawal, "first"), "removed");
}
