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

/// The cluster cannot tell this from a client that has died just after it published.
fn begin_a_delivery(sandbox: &Sandbox, job: u64) {
    sandbox.signal("worker", sluice::local_cluster::Signal::STOP);
    let delivery = sandbox.start(&format!("wait {job} -o unconfirmed"));
    until("the delivery has begun", || {
        sandbox.ok("audit")["entries"]
            .as_array()
            .unwrap()
            .iter()
            .any(|entry| entry["object"] == format!("job-{job}") && entry["action"] == "read")
    });
    drop(delivery);
    sandbox.signal("worker", sluice::local_cluster::Signal::CONT);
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
fn a_night_tells_who_was_dropped_though_the_last_output_is_gone() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data drop cohort one.sam");
    sandbox.ok("data rm job-1");
    until_erased(&sandbox);
    assert_eq!(changes(&sandbox, &format!("run {night}")), "job-1 S1 withdrawn");
    assert_eq!(changes(&sandbox, &format!("run {night}")), "job-2");
}

#[test]
fn a_night_tells_who_left_before_the_delivery_of_an_output_that_is_gone() {
    // A withdrawal needs the workers, so it cannot be made while they are paused.
    let (dropping, withdrawal) = ("drop cohort S4.sam", "withdraw cohort S4");
    for (edit, has_ended) in [(dropping, true), (dropping, false), (withdrawal, true)] {
        let (sandbox, night) = after_a_night();
        sandbox.ok("data add cohort cohort/S4.sam");
        if has_ended {
            sandbox.ok(&format!("run {night}"));
            sandbox.ok(&format!("data {edit}"));
        } else {
            sandbox.signal("worker", sluice::local_cluster::Signal::STOP);
            sandbox.ok(&format!("submit {night}"));
            sandbox.ok(&format!("data {edit}"));
            sandbox.signal("worker", sluice::local_cluster::Signal::CONT);
        }
        assert_eq!(changes(&sandbox, "wait 2"), "job-1 S4 added");
        sandbox.ok("data rm job-2");
        until_erased(&sandbox);
        assert_eq!(changes(&sandbox, &format!("run {night}")), "job-2 S4 withdrawn");
    }
}

#[test]
fn a_night_tells_who_has_left_since_an_ordinary_output_that_is_gone() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    sandbox.ok(&format!("run {VARIANTS} --reuse none -o whole data:cohort"));
    sandbox.ok("data drop cohort one.sam");
    sandbox.ok("data rm job-1");
    let run = format!("run {VARIANTS} --deliver changes data:cohort");
    assert_eq!(changes(&sandbox, &run), "job-1 S1 withdrawn");
    assert_eq!(changes(&sandbox, &run), "job-2");
}

#[test]
fn a_pool_has_changed_if_a_file_was_dropped_and_the_last_output_is_gone() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    let run = format!("run {VARIANTS} --pooled --deliver changes data:cohort");
    assert_eq!(changes(&sandbox, &run), "none pooled added");
    sandbox.ok("data drop cohort one.sam");
    sandbox.ok("data rm job-1");
    until_erased(&sandbox);
    assert_eq!(changes(&sandbox, &run), "job-1 pooled changed");
}

#[test]
fn changes_cross_a_switch_of_pooling_though_the_last_output_is_gone() {
    for (before, after, is_dropped, told) in [
        ("", "--pooled", true, "job-1 S1 withdrawn S2 withdrawn S3 withdrawn pooled added"),
        ("--pooled", "", false, "job-1 S1 added S2 added S3 added pooled withdrawn"),
    ] {
        let sandbox = three_files();
        sandbox.ok("data put cohort cohort/*.sam");
        let run = |option| format!("run {VARIANTS} {option} --deliver changes data:cohort");
        changes(&sandbox, &run(before));
        if is_dropped {
            sandbox.ok("data drop cohort one.sam");
        }
        sandbox.ok("data rm job-1");
        assert_eq!(changes(&sandbox, &format!("{} --since 1", run(after))), told);
    }
}

#[test]
fn the_changes_after_a_pooled_night_bring_the_samples_back() {
    let (sandbox, night) = after_a_night();
    let pooled = changes(&sandbox, &format!("run {night} --pooled --since 1"));
    assert_eq!(pooled, "job-1 S1 withdrawn S2 withdrawn S3 withdrawn pooled added");
    let next = changes(&sandbox, &format!("run {night}"));
    assert!(next.contains("S3") && next.ends_with("pooled withdrawn"), "{next}");
}

#[test]
fn changes_cross_a_change_of_the_read_filters_though_the_last_output_is_gone() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data rm job-1");
    assert_eq!(changes(&sandbox, &format!("run {night} --min-mapq 5 --since 1")), "job-1");
}

#[test]
fn no_night_asks_after_a_killed_client_whatever_becomes_of_its_output() {
    for is_removed in [false, true] {
        let sandbox = three_files();
        sandbox.ok("data put cohort cohort/*.sam");
        let night = format!("{VARIANTS} --genotypes --sexes sexes --deliver changes data:cohort");
        let sexes = "S1\tF\nS2\tF\nS3\tM\n";
        sandbox.write("sexes", sexes);
        changes(&sandbox, &format!("run {night}"));
        write_file(&sandbox, "S4", &["S4"]);
        sandbox.ok("data add cohort cohort/S4.sam");
        sandbox.write("sexes", "S1\tM\nS2\tF\nS3\tM\nS4\tM\n");
        sandbox.ok(&format!("run {night}"));
        sandbox.write("sexes", sexes);
        begin_a_delivery(&sandbox, 2);
        sandbox.ok("data drop cohort S4.sam");
        if is_removed {
            sandbox.ok("data rm job-2");
            until_erased(&sandbox);
        }
        let told = changes(&sandbox, &format!("run {night}"));
        assert_eq!(told, "job-1 S1 changed S4 withdrawn");
        assert_eq!(changes(&sandbox, &format!("run {night}")), "job-3");
    }
}

#[test]
fn no_night_asks_after_a_killed_client_and_then_a_whole_output() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    let night = format!("run {VARIANTS} --deliver changes data:cohort");
    sandbox.ok(&night);
    begin_a_delivery(&sandbox, 1);
    sandbox.ok("data withdraw cohort S1");
    sandbox.ok(&format!("run {VARIANTS} -o whole data:cohort"));
    sandbox.ok("data rm job-1");
    until_erased(&sandbox);
    assert_eq!(changes(&sandbox, &night), "job-1 S1 withdrawn");
}

#[test]
fn the_first_night_with_other_options_keeps_its_start_though_its_client_is_killed() {
    for (since, told) in
        [("1", "job-1 S4 withdrawn"), ("none", "none S1 added S2 added S3 added S4 withdrawn")]
    {
        let (sandbox, night) = after_a_night();
        let strict = format!("run {night} --min-mapq 20");
        sandbox.ok("data add cohort cohort/S4.sam");
        sandbox.ok(&format!("{strict} --since {since}"));
        begin_a_delivery(&sandbox, 2);
        sandbox.ok("data drop cohort S4.sam");
        assert_eq!(changes(&sandbox, &strict), told);
    }
}

#[test]
fn a_night_keeps_the_start_that_was_named_though_that_output_is_gone() {
    for undelivered in ["--reuse none", "--deliver changes --since none"] {
        let sandbox = three_files();
        sandbox.ok("data put cohort cohort/*.sam");
        sandbox.ok(&format!("run {VARIANTS} {undelivered} data:cohort"));
        let night = format!("run {VARIANTS} --deliver changes data:cohort");
        sandbox.ok(&format!("{night} --since 1"));
        sandbox.ok("data rm job-1");
        sandbox.ok("data drop cohort one.sam");
        assert_eq!(changes(&sandbox, &night), "job-1 S1 withdrawn");
    }
}

#[test]
fn a_night_keeps_a_start_over_paths_that_was_named_though_that_output_is_gone() {
    let sandbox = three_files();
    sandbox.ok(&format!("run {VARIANTS} cohort/*.sam"));
    sandbox.ok(&format!("data adopt cohort {}", sandbox.path("cohort").display()));
    let night = format!("run {VARIANTS} --deliver changes data:cohort");
    sandbox.ok(&format!("{night} --since 1"));
    sandbox.ok("data rm job-1");
    sandbox.ok("data drop cohort one.sam");
    let listed = changes(&sandbox, &night);
    assert!(listed.starts_with("job-1 S1 withdrawn"), "{listed}");
}

#[test]
fn a_night_keeps_a_start_whose_output_was_gone_when_it_was_named() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    let night = format!("run {VARIANTS} --deliver changes data:cohort");
    sandbox.ok(&night);
    sandbox.ok("data rm job-1");
    sandbox.ok(&format!("{night} --since 1"));
    sandbox.ok("data drop cohort one.sam");
    assert_eq!(changes(&sandbox, &night), "job-1 S1 withdrawn");
}

#[test]
fn no_night_asks_about_a_whole_output_that_a_later_one_has_replaced() {
    let (sandbox, night) = after_a_night();
    let whole = format!("run {VARIANTS} --min-alt-reads 2 --overwrite -o whole data:cohort");
    sandbox.ok("data add cohort cohort/S4.sam");
    sandbox.ok(&whole);
    sandbox.ok("data drop cohort one.sam");
    sandbox.ok(&whole);
    sandbox.ok("data rm job-2");
    sandbox.ok("data drop cohort S4.sam");
    let told = changes(&sandbox, &format!("run {night} --min-alt-reads 2"));
    assert_eq!(told, "job-1 S1 withdrawn S4 withdrawn");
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
    let told = changes(&sandbox, &format!("run {night}"));
    assert_eq!(told, "job-1 S1 withdrawn S4 withdrawn");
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
    begin_a_delivery(&sandbox, 2);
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
fn a_night_allows_for_a_removed_whole_output_and_can_count_from_it() {
    for (since, told) in [("", "job-1 S4 withdrawn"), ("--since 2", "job-2 S4 withdrawn")] {
        let (sandbox, night) = after_a_night();
        sandbox.ok("data add cohort cohort/S4.sam");
        sandbox.ok(&format!("run {VARIANTS} -o whole data:cohort"));
        sandbox.ok("data withdraw cohort S4 --outputs");
        assert_eq!(changes(&sandbox, &format!("run {night} {since}")), told);
    }
}

#[test]
fn changes_since_an_older_job_swallow_no_withdrawal() {
    for outputs in ["", "--outputs"] {
        let (sandbox, night) = after_a_night();
        let run = format!("run {night}");
        sandbox.ok("data add cohort cohort/S4.sam");
        assert_eq!(changes(&sandbox, &run), "job-1 S4 added");
        sandbox.ok(&format!("data withdraw cohort S4 {outputs}"));
        assert_eq!(changes(&sandbox, &format!("{run} --since 1")), "job-1");
        assert_eq!(changes(&sandbox, &run), "job-2 S4 withdrawn");
        assert_eq!(changes(&sandbox, &run), "job-4");
    }
}

#[test]
fn a_night_also_withdraws_whom_only_changes_since_an_older_job_have_added() {
    let (sandbox, night) = after_a_night();
    let run = format!("run {night}");
    sandbox.ok("data add cohort cohort/S4.sam");
    assert_eq!(changes(&sandbox, &run), "job-1 S4 added");
    sandbox.ok("data add cohort cohort/S5.sam --remove S4.sam");
    assert_eq!(changes(&sandbox, &format!("{run} --since 1")), "job-1 S5 added");
    sandbox.ok("data withdraw cohort S5");
    assert_eq!(changes(&sandbox, &run), "job-2 S4 withdrawn S5 withdrawn");
}

#[test]
fn a_night_counts_from_changes_since_an_older_job_that_have_hidden_nothing() {
    let (sandbox, night) = after_a_night();
    let run = format!("run {night}");
    sandbox.ok("data add cohort cohort/S4.sam");
    assert_eq!(changes(&sandbox, &run), "job-1 S4 added");
    sandbox.ok("data add cohort cohort/S5.sam");
    assert_eq!(changes(&sandbox, &format!("{run} --since 1")), "job-1 S4 added S5 added");
    assert_eq!(changes(&sandbox, &run), "job-3");
}

#[test]
fn first_changes_hide_no_withdrawal_from_whoever_has_a_whole_output_with_other_options() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    sandbox.ok(&format!("run {VARIANTS} -o whole data:cohort"));
    sandbox.ok("data withdraw cohort S1");
    let run = format!("run {VARIANTS} --min-alt-reads 2 --deliver changes data:cohort");
    assert_eq!(changes(&sandbox, &run), "none S1 withdrawn S2 added S3 added");
}

#[test]
fn a_whole_output_with_other_options_swallows_no_changes() {
    for (options, edit, told) in [
        ("--min-alt-reads 2", "withdraw cohort S1", "job-1 S1 withdrawn"),
        ("--min-alt-reads 2", "add cohort cohort/S4.sam", "job-1 S4 added"),
        ("--min-mapq 20", "add cohort cohort/S4.sam", "job-1 S4 added"),
        ("--min-mapq 20", "ls", "job-2"),
    ] {
        let (sandbox, night) = after_a_night();
        sandbox.ok(&format!("data {edit}"));
        sandbox.ok(&format!("run {VARIANTS} {options} -o whole data:cohort"));
        sandbox.ok("data add cohort cohort/S5.sam");
        assert_eq!(
            changes(&sandbox, &format!("run {night} {options}")),
            format!("{told} S5 added")
        );
    }
}

#[test]
fn a_whole_output_with_other_options_hides_no_withdrawal_after_an_unconfirmed_or_late_delivery() {
    for has_begun in [true, false] {
        let sandbox = three_files();
        sandbox.ok("data put cohort cohort/*.sam");
        let run = format!("run {VARIANTS} --deliver changes data:cohort");
        sandbox.ok(&run);
        if has_begun {
            begin_a_delivery(&sandbox, 1);
        }
        sandbox.ok("data withdraw cohort S1");
        sandbox.ok(&format!("run {VARIANTS} --min-alt-reads 2 -o whole data:cohort"));
        let told = changes(&sandbox, &format!("{run} --min-alt-reads 2"));
        assert_eq!(told, if has_begun { "job-1 S1 withdrawn" } else { "job-2" });
        if !has_begun {
            sandbox.fails("wait 1 -o late", "have job 3 delivered instead");
        }
    }
}

#[test]
fn a_readmitted_person_has_changed_only_if_a_sheet_gives_her_other_reads() {
    for (second_sheet, told) in
        [(["S2", "S3"], "job-1"), (["S3", "S2"], "job-1 S2 changed S3 changed")]
    {
        let sandbox = three_files();
        sandbox.ok("data put cohort cohort/one.sam cohort/mixed.sam");
        let night = |[first, second]: [&str; 2]| {
            let lines = format!("S1,one.sam,0\n{first},mixed.sam,0\n{second},mixed.sam,1\n");
            sandbox.write("sheet", format!("sample,file,read_group\n{lines}"));
            if first != "S2" {
                sandbox.ok("data relabel cohort --sample-sheet sheet");
            }
            let flags = "--sample-sheet sheet --deliver changes";
            changes(&sandbox, &format!("run {VARIANTS} {flags} data:cohort"))
        };
        night(["S2", "S3"]);
        sandbox.ok("data withdraw cohort S2 --outputs");
        until_erased(&sandbox);
        sandbox.ok("data readmit cohort S2");
        assert_eq!(night(second_sheet), told);
    }
}

/// So a readmitted file gives the same counts, whatever lies beside it.
#[test]
fn a_night_goes_by_no_index() {
    let sandbox = three_files();
    sandbox.shell(
        "mkdir bams && for name in one mixed; do
             samtools sort -o bams/$name.bam cohort/$name.sam && samtools index bams/$name.bam
         done",
    );
    sandbox.shell("sluice data adopt cohort $PWD/bams");
    let run = format!("run {VARIANTS} --regions c:1-5000 --deliver changes data:cohort");
    assert_eq!(changes(&sandbox, &run), "none S1 added S2 added S3 added");
    sandbox.ok("fetch 1 -o before");
    sandbox.ok("data withdraw cohort S1 --outputs");
    until_erased(&sandbox);
    sandbox.shell(
        "samtools view -H -o bare.bam bams/one.bam && samtools index bare.bam bams/one.bam.bai",
    );
    sandbox
        .shell("sluice data readmit cohort S1 && sluice data add cohort --adopt $PWD/bams one.bam");
    assert_eq!(changes(&sandbox, &run), "job-1");
    sandbox.ok("fetch 2 -o after");
    assert!(sandbox.vcf("after") == sandbox.vcf("before"));
}

#[test]
fn a_relative_is_listed_at_once_though_her_file_is_away_and_not_again_when_it_is_back() {
    for leavers in [&["S4"][..], &["S4", "S5"]] {
        let sandbox = three_files();
        write_file(&sandbox, "family", &["S4", "S5", "S6"]);
        sandbox.shell("sluice data adopt cohort $PWD/cohort");
        let run = format!("run {VARIANTS} --deliver changes data:cohort");
        changes(&sandbox, &run);
        sandbox.shell("mv cohort/family.sam away");
        for name in leavers {
            sandbox.ok(&format!("data withdraw cohort {name}"));
            let told = changes(&sandbox, &run);
            assert!(
                told.contains(&format!("{name} withdrawn")) && told.ends_with("S6 changed"),
                "{told}"
            );
        }
        sandbox.shell("mv away cohort/family.sam");
        assert_eq!(changes(&sandbox, &run), format!("job-{}", 1 + leavers.len()));
    }
}

#[test]
fn nobody_has_changed_for_being_withdrawn_after_the_night_was_accepted() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data rm job-1");
    sandbox.write("later/S4.sam", std::fs::read(sandbox.path("cohort/S4.sam")).unwrap());
    sandbox.shell("sluice data add cohort --adopt $PWD/later && mv later away");
    sandbox.ok(&format!("submit {night}"));
    sandbox.start("data withdraw cohort S1").ends();
    sandbox.shell("mv away later");
    assert_eq!(changes(&sandbox, "wait 2"), "job-1 S4 added");
    assert_eq!(changes(&sandbox, &format!("run {night}")), "job-2 S1 withdrawn");
}

#[test]
fn a_recount_loses_no_sample_of_a_failed_delivery() {
    // The sheet also gives S2 the reads of its file that have no group.
    for (sheet, more) in [("", ""), ("--sample-sheet sheet", " S2 changed")] {
        let (sandbox, night) = after_a_night();
        sandbox.ok("data add cohort cohort/S4.sam");
        sandbox.ok(&format!("run {night}"));
        begin_a_delivery(&sandbox, 2);
        sandbox.ok("data drop cohort one.sam");
        sandbox.write(
            "sheet",
            "sample,file,read_group\nS2,two.sam,\nS2,mixed.sam,0\nS3,mixed.sam,1\nS4,S4.sam,\n",
        );
        let recount = format!("run {night} --reuse none {sheet}");
        assert_eq!(changes(&sandbox, &recount), format!("job-1 S1 withdrawn{more} S4 added"));
    }
}

#[test]
fn a_failed_delivery_is_not_repeated_after_a_night_was_told_to_pass_over_it() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data drop cohort one.sam");
    sandbox.ok(&format!("run {night}"));
    begin_a_delivery(&sandbox, 2);
    sandbox.ok("data add cohort cohort/one.sam");
    assert_eq!(changes(&sandbox, &format!("run {night} --since 1")), "job-1");
    sandbox.fails("wait 2 -o late", "have job 3 delivered instead");
}

#[test]
fn a_night_refuses_a_link_that_leads_to_other_content_now() {
    for adoption in [
        "data adopt cohort $PWD/links",
        "data adopt cohort $PWD/links --shared",
        &format!("run {VARIANTS} --adopt $PWD/links data:cohort"),
    ] {
        let sandbox = three_files();
        sandbox
            .shell(&format!("mkdir links && ln -s ../cohort/one.sam links && sluice {adoption}"));
        let run = format!("run {VARIANTS} --deliver changes data:cohort");
        assert_eq!(changes(&sandbox, &run), "none S1 added");
        for harmless in
            ["rm links/one.sam", "cp cohort/one.sam copy && ln -s ../copy links/one.sam"]
        {
            sandbox.shell(harmless);
            sandbox.ok(&run);
        }
        sandbox.shell("ln -sf ../cohort/two.sam links/one.sam");
        sandbox.fails(&run, "one.sam has changed");
        sandbox.shell("sluice data add cohort --replace --adopt $PWD/links one.sam");
        assert!(changes(&sandbox, &run).ends_with(" S1 withdrawn S2 added"));
    }
}

#[test]
fn an_older_since_with_other_options_swallows_no_withdrawal() {
    let (sandbox, night) = after_a_night();
    sandbox.ok("data add cohort cohort/S4.sam");
    assert_eq!(changes(&sandbox, &format!("run {night}")), "job-1 S4 added");
    sandbox.ok("data withdraw cohort S4");
    let strict = format!("run {night} --min-alt-reads 4");
    assert_eq!(changes(&sandbox, &format!("{strict} --since 1")), "job-1");
    assert_eq!(changes(&sandbox, &strict), "job-1 S4 withdrawn");
    assert_eq!(changes(&sandbox, &strict), "job-4");
}

#[test]
fn a_night_needs_only_the_last_of_the_changes_with_other_options() {
    let (sandbox, night) = after_a_night();
    let strict = format!("run {night} --min-alt-reads 4");
    sandbox.ok("data add cohort cohort/S4.sam");
    changes(&sandbox, &format!("{strict} --since 1"));
    sandbox.ok("data drop cohort S4.sam");
    assert_eq!(changes(&sandbox, &strict), "job-2 S4 withdrawn");
    sandbox.ok("data rm job-2");
    sandbox.ok("data drop cohort one.sam");
    assert_eq!(changes(&sandbox, &format!("run {night}")), "job-1 S1 withdrawn");
}

#[test]
fn a_night_allows_for_all_changes_with_other_options_since_its_own() {
    let (sandbox, night) = after_a_night();
    let run = format!("run {night}");
    sandbox.ok("data add cohort cohort/S4.sam");
    changes(&sandbox, &format!("{run} --min-alt-reads 4 --since 1"));
    sandbox.ok("data drop cohort S4.sam");
    changes(&sandbox, &format!("{run} --min-alt-reads 5 --since 2"));
    assert_eq!(changes(&sandbox, &run), "job-1 S4 withdrawn");
    assert_eq!(changes(&sandbox, &run), "job-4");
}

#[test]
fn a_sheet_that_follows_a_lost_relabel_does_not_give_its_names_to_an_earlier_night() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    crate::folders::five_people(&sandbox, "unused", "");
    let sheet = |one: &str, other: &str| {
        sandbox.write("sheet", format!("sample,file\n{one},ann.sam\n{other},bea.sam\n"));
    };
    let run = "run variants --reference reference.fa --sample-sheet sheet data:cohort";
    let night = format!("{run} --deliver changes --overwrite -o night");
    sheet("First", "Second");
    sandbox.shell(&format!(
        "sluice data put cohort ann.sam bea.sam; sluice {night}; sluice admin backup backup"
    ));
    sheet("Second", "First");
    // A withdrawal returns only once the workers know of it, and so of the relabel before it.
    sandbox.shell(
        "sluice data relabel cohort --sample-sheet sheet
         sluice data put other ann.sam bea.sam; sluice data withdraw other Ann",
    );
    sandbox.signal("scheduler", sluice::local_cluster::Signal::KILL);
    sandbox.shell(
        r#"rm -r cluster/scheduler-1; sed -i "1i restore = '$PWD/backup'" cluster/scheduler-1.toml"#,
    );
    sandbox.restart();
    sandbox.ok("data rm job-1");
    sheet("Third", "Fourth");
    let whole = sandbox.ok(&format!("{run} --min-alt-reads 5"))["job"].take();
    sandbox.shell(&format!(
        "sluice data drop cohort ann.sam; sed -i /Third/d sheet; sluice data rm job-{whole}"
    ));
    until_erased(&sandbox);
    let told = "job-1 First withdrawn Fourth added Second withdrawn";
    assert_eq!(changes(&sandbox, &format!("{run} --deliver changes")), told);
}

#[test]
fn a_file_that_is_dropped_while_its_first_sheet_is_counted_is_told_as_withdrawn() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    crate::folders::five_people(&sandbox, "unused", "");
    sandbox.write("sheet", "sample,file\nAnn,ann.sam\nPseudonym,bea.sam\n");
    let night =
        "variants --reference reference.fa --sample-sheet sheet --deliver changes data:cohort";
    sandbox.shell("sluice data put cohort ann.sam bea.sam");
    sandbox.signal("worker", sluice::local_cluster::Signal::KILL);
    let job = sandbox.ok(&format!("submit {night}"))["job"].take();
    sandbox.ok("data drop cohort bea.sam");
    sandbox.restart();
    sandbox.shell(&format!("sluice wait {job} -o first; sluice data rm job-{job}"));
    until_erased(&sandbox);
    sandbox.ok(&format!("run {night} -o second"));
    assert_eq!(sandbox.shell("tail -n +3 second/changes.tsv"), "Pseudonym\twithdrawn\n");
}

#[test]
fn the_changes_are_the_same_whether_or_not_the_earlier_outputs_are_kept() {
    for is_removed in [false, true] {
        let sandbox = three_files();
        sandbox.ok("data put cohort cohort/*.sam");
        let night = |options: &str| {
            let run = format!("run {VARIANTS} --genotypes --sexes sexes {options}");
            sandbox.ok(&format!("{run} --deliver changes data:cohort"))["job"].take()
        };
        let deliver = |job: serde_json::Value| {
            let told = changes(&sandbox, &format!("wait {job}"));
            if is_removed {
                sandbox.ok(&format!("data rm job-{job}"));
            }
            told
        };
        sandbox.write("sexes", "S1\tF\nS2\tF\nS3\tM\n");
        let first = night("");
        // The store has other sexes by the time of the delivery.
        sandbox.write("sexes", "S1\tF\nS2\tF\nS3\tF\n");
        let trial = sandbox.ok(&format!("run {VARIANTS} --genotypes --sexes sexes data:cohort"));
        sandbox.ok(&format!("data rm job-{}", trial["job"]));
        deliver(first);
        assert_eq!(deliver(night("")), "job-1 S3 changed");
        sandbox.ok("data drop cohort one.sam");
        sandbox.write("sexes", "S2\tF\nS3\tF\n");
        if is_removed {
            until_erased(&sandbox);
        }
        assert_eq!(deliver(night("")), "job-3 S1 withdrawn");
    }
}

#[test]
fn no_night_asks_a_user_who_has_pooled_changes_too_and_removes_every_output() {
    let (sandbox, night) = after_a_night();
    changes(&sandbox, &format!("run {night} --pooled --since 1"));
    sandbox.shell("sluice data rm job-1; sluice data rm job-2; sluice data drop cohort one.sam");
    let told = changes(&sandbox, &format!("run {night}"));
    assert_eq!(told, "job-1 S1 withdrawn S2 added S3 added pooled withdrawn");
}
