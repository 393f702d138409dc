//! Whoever applies every delivered `changes.tsv` in order has the present cohort.

use crate::samples::{three_files, write_file};
use crate::sandbox::{Sandbox, VARIANTS, until};

/// Job 1 has delivered S1, S2 and S3 as changes. Returns the words of such a night.
fn after_a_night() -> (Sandbox, String) {
    let sandbox = three_files();
    write_file(&sandbox, "S4", &["S4"]);
    write_file(&sandbox, "S5", &["S5"]);
    sandbox.ok("data put cohort cohort/one.sam cohort/two.sam cohort/mixed.sam");
    let night = format!("{VARIANTS} --deliver changes data:cohort");
    assert_eq!(changes(&sandbox, &format!("run {night}")), "none S1 added S2 added S3 added");
    (sandbox, night)
}

#[track_caller]
fn changes(sandbox: &Sandbox, command: &str) -> String {
    sandbox.ok(&format!("{command} --overwrite -o night"));
    sandbox.shell("grep -v '^sample' night/changes.tsv | xargs echo -n").replace("#since ", "")
}

pub fn until_erased(sandbox: &Sandbox) {
    until("the store has forgotten her", || {
        let store = &sandbox.ok("data ls cohort")["stores"][0];
        store["former_files"] == 0 && store["files_to_erase"] == 0
    });
}

#[test]
fn a_withdrawal_is_told_though_every_output_went_with_her() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data withdraw cohort S2 --outputs");
    sandbox.ok("data withdraw cohort S1 --outputs");
    until_erased(&sandbox);
    let run = format!("run {night}");
    assert_eq!(changes(&sandbox, &run), "job-1 S1 withdrawn S2 withdrawn S3 changed");
    assert_eq!(changes(&sandbox, &run), "job-2");
}

#[test]
fn a_night_that_cannot_tell_who_has_left_starts_from_nothing_only_if_asked() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data drop cohort one.sam");
    sandbox.ok("data rm job-1");
    until_erased(&sandbox);
    sandbox.fails(&format!("run {night}"), "no longer known");
    assert_eq!(changes(&sandbox, &format!("run {night} --since none")), "none S2 added S3 added");
    assert_eq!(changes(&sandbox, &format!("run {night}")), "job-3");
}

#[test]
fn a_withdrawal_is_not_lost_between_nights_with_other_filters() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data withdraw cohort S1");
    sandbox.ok("data add cohort cohort/S4.sam");
    let strict = format!("run {night} --min-mapq 20");
    sandbox.fails(&strict, "give --since 1");
    assert_eq!(changes(&sandbox, &format!("{strict} --since 1")), "job-1 S1 withdrawn S4 added");
    sandbox.ok("data withdraw cohort S4");
    sandbox.fails(&format!("run {night}"), "give --since 2 if you have");
    assert_eq!(changes(&sandbox, &format!("run {night} --since 2")), "job-2 S4 withdrawn");
}

#[test]
fn changes_are_not_delivered_after_a_night_that_has_passed_over_and_undone_them() {
    let (sandbox, night) = after_a_night();
    for edit in ["add cohort cohort/S4.sam", "add cohort cohort/S5.sam", "withdraw cohort S5"] {
        sandbox.ok(&format!("data {edit}"));
        sandbox.ok(&format!("run {night}"));
    }
    assert_eq!(changes(&sandbox, "wait 2"), "job-1 S4 added");
    sandbox.fails("wait 3 -o late", "have job 4 delivered instead");
    assert!(!sandbox.path("late").exists());
    assert_eq!(changes(&sandbox, "wait 4"), "job-1 S4 added");
}

#[test]
fn a_whole_output_swallows_no_changes() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data withdraw cohort S1");
    sandbox.ok(&format!("run {night}"));
    sandbox.ok("data get job-2 -o copy");
    for words in ["", "--format vcf", "--samples S2"] {
        assert_eq!(sandbox.ok(&format!("fetch 2 {words} --overwrite -o all"))["delivered"], false);
    }
    assert_eq!(sandbox.ok(&format!("run {VARIANTS} -o whole data:cohort"))["delivered"], true);
    assert_eq!(changes(&sandbox, &format!("run {night}")), "job-1 S1 withdrawn");
}

#[test]
fn a_night_that_counts_as_delivered_does_not_fail_for_its_report() {
    let (sandbox, night) = after_a_night();
    let said = sandbox.shell(&format!("sluice run {night} -o second 2>&1 >/dev/full"));
    assert!(said.contains("warning: the output is delivered"), "{said}");
}

#[test]
fn a_sample_has_not_changed_if_her_adopted_file_is_uploaded() {
    let sandbox = three_files();
    sandbox.ok(&format!("data adopt cohort {}", sandbox.path("cohort").display()));
    sandbox.ok(&format!("run {VARIANTS} -o whole data:cohort"));
    sandbox.ok("data add cohort cohort/one.sam");
    assert_eq!(
        changes(&sandbox, &format!("run {VARIANTS} --deliver changes data:cohort")),
        "job-1"
    );
}

#[test]
fn a_sample_of_an_unconfirmed_delivery_is_withdrawn_too() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data add cohort cohort/S4.sam --remove one.sam");
    sandbox.ok(&format!("run {night}"));
    // The cluster cannot tell this from a client that has died just after it published.
    sandbox.signal("worker", sluice::local_cluster::Signal::STOP);
    let delivery = sandbox.start("wait 2 -o second");
    until("the delivery has begun", || {
        sandbox.ok("audit")["entries"]
            .as_array()
            .unwrap()
            .iter()
            .any(|entry| entry["object"] == "job-2" && entry["action"] == "read")
    });
    drop(delivery);
    sandbox.signal("worker", sluice::local_cluster::Signal::CONT);
    sandbox.ok("data withdraw cohort S4");
    sandbox.ok("data add cohort cohort/one.sam");
    assert_eq!(changes(&sandbox, &format!("run {night}")), "job-1 S1 added S4 withdrawn");
}

#[test]
fn a_whole_output_stops_no_night_that_undoes_nothing_of_it() {
    for (flags, removal, told) in [
        ("", "rm job-2", "job-1"),
        ("--reuse none", "rm job-2", "job-1"),
        ("", "withdraw cohort S1 --outputs", "job-1 S1 withdrawn"),
    ] {
        let (sandbox, night) = after_a_night();
        sandbox.ok("data add cohort cohort/S4.sam");
        sandbox.ok(&format!("run {VARIANTS} {flags} -o whole data:cohort"));
        sandbox.ok(&format!("data {removal}"));
        if told.contains("withdrawn") {
            until_erased(&sandbox);
        }
        sandbox.ok("data add cohort cohort/S5.sam");
        assert_eq!(changes(&sandbox, &format!("run {night}")), format!("{told} S4 added S5 added"));
    }
}

#[test]
fn a_night_can_count_from_the_removed_output_that_it_asks_about() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data add cohort cohort/S4.sam");
    sandbox.ok(&format!("run {VARIANTS} -o whole data:cohort"));
    sandbox.ok("data withdraw cohort S4 --outputs");
    sandbox.fails(&format!("run {night}"), "give --since 2 if you have");
    assert_eq!(changes(&sandbox, &format!("run {night} --since 2")), "job-2 S4 withdrawn");
}
