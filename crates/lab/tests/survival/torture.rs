//! A short run of the torture test: one fault of each kind.

use serde_json::Value;
use std::path::Path;
use std::process::Command;

#[test]
fn a_short_torture_breaks_no_promise() {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    let figures = sluice_testing::printed_by(lab.args(["torture", "--json", "--refusals=2"]));
    let figures: Value = serde_json::from_str(&figures).unwrap();
    assert_eq!(figures["violations"], 0);
    assert_eq!(figures["peak_transfers"], figures["slots"], "the switch was never full");
    assert!(figures["jobs_staged"].as_u64() > Some(1), "no job had stages: {figures}");
    for mark in ["cues", "leaders_seen", "jobs_remapped", "unknown_outcomes", "refused_as_busy"] {
        assert!(figures[mark].as_u64() > Some(1), "the faults came to nothing: {figures}");
    }
}

#[test]
fn a_short_torture_breaks_no_promise_while_data_sets_are_edited() {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["torture", "--json", "--analysts=4", "--curators=3"]);
    let figures: Value = serde_json::from_str(&sluice_testing::printed_by(&mut lab)).unwrap();
    assert_eq!(figures["violations"], 0);
    assert!(figures["edits"].as_u64() > Some(10), "too little was edited: {figures}");
}

#[test]
fn a_short_torture_breaks_no_promise_while_cohorts_are_counted_night_after_night() {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["torture", "--json", "--analysts=4", "--nightly=3"]);
    let figures: Value = serde_json::from_str(&sluice_testing::printed_by(&mut lab)).unwrap();
    assert_eq!(figures["violations"], 0);
    assert!(figures["nights"].as_u64() > Some(10), "too few nights were counted: {figures}");
    for mark in ["jobs_reusing", "jobs_on_a_base", "first_nights", "most_kept_of_datasets"] {
        assert!(figures[mark].as_u64() > Some(1), "there are too few {mark}: {figures}");
    }
}

#[test]
fn a_short_torture_breaks_no_promise_while_nights_run_on_cohort_stores() {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["torture", "--json", "--analysts=4", "--biobanks=3", "--faults=25"]);
    let figures: Value = serde_json::from_str(&sluice_testing::printed_by(&mut lab)).unwrap();
    assert_eq!(figures["violations"], 0);
    assert!(figures["versions"].as_u64() > Some(3), "too few versions were made: {figures}");
}

#[test]
fn a_short_torture_breaks_no_promise_while_disks_stall_and_links_crawl() {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["torture", "--json", "--slowness"]);
    let figures: Value = serde_json::from_str(&sluice_testing::printed_by(&mut lab)).unwrap();
    assert_eq!(figures["violations"], 0);
    assert_eq!(figures["peak_transfers"], figures["slots"], "the switch was never full");
    for kind in ["crawlinglink", "stallingdisk"] {
        assert!(figures["faults_by_kind"][kind].as_u64() > Some(1), "too few {kind}: {figures}");
    }
}

#[test]
fn a_short_torture_overfills_no_link_of_a_mixed_network() {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["torture", "--json", "--links", "--analysts=4", "--faults=6", "--size=500kB"]);
    let figures: Value = serde_json::from_str(&sluice_testing::printed_by(&mut lab)).unwrap();
    assert_eq!(figures["violations"], 0);
    assert!(figures["peak_unweighted"].as_u64() > figures["slots"].as_u64(), "{figures}");
    assert_eq!(figures["busiest_uplink"]["transfers"], 2, "no uplink was ever full: {figures}");
}

#[test]
fn a_short_torture_breaks_no_promise_while_segments_go_in_sweeps() {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["torture", "--json", "--sweeps", "--analysts=4", "--faults=12", "--size=300kB"]);
    let figures: Value = serde_json::from_str(&sluice_testing::printed_by(&mut lab)).unwrap();
    assert_eq!(figures["violations"], 0);
    assert!(figures["swept_transfers"].as_u64() > Some(10), "too little was swept: {figures}");
}

/// `scripts/mutation-tests.sh` takes too long to run here, but its patches must not go out of date.
#[test]
fn every_mutation_still_applies() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let patches = Vec::from_iter(repository.join("scripts/mutations").read_dir().unwrap());
    assert!(!patches.is_empty());
    for patch in patches.into_iter().map(|entry| entry.unwrap().path()) {
        let mut git = Command::new("git");
        let said = git.args(["apply", "--check"]).arg(&patch).current_dir(&repository).output();
        let said = said.expect("this test needs git");
        let why = String::from_utf8_lossy(&said.stderr);
        assert!(said.status.success(), "write {} anew: {why}", patch.display());
    }
}
