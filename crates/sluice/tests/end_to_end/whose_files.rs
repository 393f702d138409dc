//! A withdrawal deletes only what is shown to be hers.

use crate::kept::write_reads;
use crate::samples::{columns, three_files, write_file};
use crate::sandbox::{Sandbox, VARIANTS, until};
use serde_json::{Value, json};
use sluice::local_cluster::Signal;
use sluice_client::{Client, Contact};
use sluice_protocol::{Input, JobSpec};

/// The sheet says that the tubes of S1 and S2 were swapped. Returns the command that counts them without it.
fn swapped() -> (Sandbox, String) {
    let sandbox = three_files();
    write_file(&sandbox, "four", &["S4"]);
    sandbox.write("sheet", "sample,file\nS2,one.sam\nS1,two.sam\nS4,four.sam\n");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok(&format!("{ADA} data put cohort cohort/one.sam cohort/two.sam cohort/four.sam"));
    (sandbox, format!("run {VARIANTS} data:cohort"))
}

const ADA: &str = "--credential cluster/credentials/client-ada.pem";

fn dropped(sandbox: &Sandbox, words: &str) -> Value {
    sandbox.ok(&format!("data withdraw cohort {words}"))["dropped_files"].take()
}

#[test]
fn a_sheet_is_remembered_when_its_outputs_are_gone() {
    let (sandbox, run) = swapped();
    sandbox.ok(&format!("{run} --sample-sheet sheet"));
    assert_eq!(dropped(&sandbox, "S4 --outputs"), json!(["four.sam"]));
    assert_eq!(dropped(&sandbox, "S1 --outputs"), json!(["two.sam"]));
    assert_eq!(dropped(&sandbox, "S1"), json!([]), "the repeat has gone by the headers");
}

#[test]
fn a_later_job_with_other_names_changes_nobodys_files() {
    for trial in ["", "--regions c:1-99", "--sample-sheet renamed", "--sample-sheet pools"] {
        let (sandbox, run) = swapped();
        sandbox.write("renamed", "sample,file\nP1,one.sam\nP2,two.sam\nP4,four.sam\n");
        sandbox.write("pools", "sample,file\ncases,one.sam\ncases,two.sam\ncontrols,four.sam\n");
        sandbox.ok(&format!("{run} --sample-sheet sheet"));
        sandbox.ok(&format!("{run} {trial}"));
        assert_eq!(sandbox.ok("data ls cohort --samples")["unknown_files"], json!([]));
        sandbox.fails("data withdraw cohort S1 --names-of 2", "the names of job 2 are not known");
        assert_eq!(dropped(&sandbox, "S4"), json!(["four.sam"]));
        assert_eq!(dropped(&sandbox, "S1 --names-of 1"), json!(["two.sam"]));
        assert_eq!(dropped(&sandbox, "S1"), json!([]));
    }
}

#[test]
fn a_new_sheet_overrules_the_headers_once_it_has_counted_the_whole_genome() {
    let (sandbox, run) = swapped();
    sandbox.ok(&run);
    sandbox.ok(&format!("{run} --sample-sheet sheet --regions c:1-9000"));
    sandbox.fails("data withdraw cohort S1", "not known whose reads");
    sandbox.ok(&format!("{run} --sample-sheet sheet"));
    assert_eq!(dropped(&sandbox, "S1"), json!(["two.sam"]));
}

#[test]
fn the_sheet_of_a_night_over_some_regions_is_no_trial() {
    let (sandbox, run) = swapped();
    let night = format!("{run} --regions c:1-9000 --deliver changes --sample-sheet");
    sandbox.ok(&format!("{night} sheet"));
    sandbox.write("stale", "sample,file\nS1,one.sam\nS2,two.sam\nS4,four.sam\n");
    sandbox.fails(&format!("{night} stale"), "sluice data relabel");
    assert_eq!(dropped(&sandbox, "S1"), json!(["two.sam"]));
}

#[test]
fn a_sheet_cannot_divide_a_sample_by_leaving_a_line_out_or_by_its_reads_without_a_group() {
    let two_groups = "@RG\tID:0\tSM:Ann\n@RG\tID:1\tSM:Ann\n";
    let sandbox = three_files();
    for (name, tag, lines) in [
        ("omitted", "\tRG:Z:1", "Bea,both.sam,1"),
        ("ungrouped", "", "Ann,both.sam,0\nAnn,both.sam,1\nBea,both.sam,"),
    ] {
        write_reads(&sandbox, "both.sam", two_groups, &[(100, "G", "\tRG:Z:0"), (200, "G", tag)]);
        sandbox.ok(&format!("data put {name} both.sam"));
        let run = format!("run {VARIANTS} --sample-sheet sheet data:{name}");
        sandbox.write("sheet", "sample,file\nAnn,both.sam\n");
        sandbox.ok(&run);
        sandbox.write("sheet", format!("sample,file,read_group\n{lines}\n"));
        sandbox.fails(&run, "gives Bea reads of both.sam that are recorded as Ann's");
        sandbox.ok(&format!("data relabel {name} --sample-sheet sheet"));
        assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Ann Bea");
        assert_eq!(sandbox.ok(&format!("data withdraw {name} Ann"))["dropped_files"], json!([]));
        assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Bea");
    }
}

/// Job 1 has pooled a file of S2's, which was then replaced. Job 2 has the first sheet, with these lines.
fn replaced_before_the_first_sheet(lines: &str) -> Sandbox {
    let sandbox = three_files();
    write_file(&sandbox, "four", &["S4"]);
    sandbox.ok("data put cohort cohort/one.sam cohort/two.sam cohort/four.sam");
    sandbox.ok(&format!("run {VARIANTS} --pooled data:cohort"));
    sandbox.shell("sed '1a @CO\trealigned' cohort/two.sam > two.sam");
    sandbox.ok("data add cohort --replace two.sam");
    sandbox.write("sheet", format!("sample,file\nS4,four.sam\n{lines}\n"));
    sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet data:cohort"));
    sandbox
}

#[test]
fn a_file_that_left_before_the_first_sheet_goes_with_its_renamed_sample() {
    let sandbox = replaced_before_the_first_sheet("Ann,one.sam\nBea,two.sam");
    sandbox
        .fails("data withdraw cohort S2", "has S2 in its header, but a sample sheet calls it Bea");
    let outputs = sandbox.ok("data withdraw cohort Bea --outputs")["outputs"].take();
    assert!(outputs[0]["job"] == 1 && outputs[0]["removed"] == true, "{outputs}");
}

#[test]
fn one_whose_successor_went_to_another_sample_stays_in_doubt() {
    let sandbox = replaced_before_the_first_sheet("S1,one.sam\nS1,two.sam");
    sandbox.fails("data withdraw cohort S2", "two.sam has S2 in its header, but a sample sheet");
    assert_eq!(dropped(&sandbox, "S2 --confirm"), json!([]));

    let sandbox = replaced_before_the_first_sheet("S2,one.sam\nS1,two.sam");
    let outputs = sandbox.ok("data withdraw cohort S1 --outputs")["outputs"].take();
    assert!(outputs[0]["job"] == 1 && outputs[0]["doubt"].is_string(), "{outputs}");
}

#[test]
fn a_sheet_counts_whoever_has_given_it_and_however_mates_were_counted() {
    let (sandbox, run) = swapped();
    sandbox.ok(&format!("{run} --sample-sheet sheet --count-mates-once"));
    assert_eq!(dropped(&sandbox, &format!("S1 {ADA}")), json!(["two.sam"]));
}

#[test]
fn the_header_of_a_new_file_proves_nothing_where_there_is_a_sheet() {
    let (sandbox, run) = swapped();
    sandbox.ok(&format!("{run} --sample-sheet sheet"));
    write_file(&sandbox, "late", &["S4"]);
    sandbox.ok("data add cohort cohort/late.sam");
    sandbox.fails("data withdraw cohort S4", "whose reads are in late.sam;");
}

#[test]
fn a_readmitted_sample_has_her_part_of_a_file_that_only_the_sheet_splits() {
    let sandbox = three_files();
    let reads = [(100, "G", "\tRG:Z:0"), (200, "G", "\tRG:Z:1")];
    write_reads(&sandbox, "pair.sam", "@RG\tID:0\tSM:X\n@RG\tID:1\tSM:X\n", &reads);
    sandbox
        .write("sheet", "sample,file,read_group\nS1,one.sam,\nBea,pair.sam,0\nCleo,pair.sam,1\n");
    sandbox.ok("data put cohort cohort/one.sam");
    sandbox.ok("data add cohort pair.sam");
    let run = format!("run {VARIANTS} --sample-sheet sheet data:cohort");
    sandbox.ok(&run);
    sandbox.ok("data withdraw cohort Bea");
    sandbox.ok(&run);
    sandbox.ok("data readmit cohort Bea");
    assert_eq!(sandbox.ok("data withdraw cohort Cleo")["kept_files"], json!(["pair.sam"]));
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "Bea S1");
}

#[test]
fn an_adopted_file_stays_for_reads_without_a_group_that_the_filters_have_skipped() {
    let sandbox = three_files();
    let reads = [(100, "G", "\tRG:Z:0"), (200, "G", "")];
    write_reads(&sandbox, "cohort/loose.sam", "@RG\tID:0\tSM:S1\n", &reads);
    sandbox.ok(&format!("data adopt cohort {}", sandbox.path("cohort").display()));
    sandbox.ok(&format!("run {VARIANTS} --min-mapq 61 data:cohort"));
    assert_eq!(dropped(&sandbox, "S1"), json!(["one.sam"]));
}

#[test]
fn a_withdrawal_does_not_wait_for_an_output_that_no_worker_has() {
    let sandbox = three_files();
    write_file(&sandbox, "S4", &["S4"]);
    sandbox.ok("data put cohort cohort/*.sam");
    sandbox.ok(&format!("run {VARIANTS} data:cohort"));
    sandbox.signal("worker", Signal::KILL);
    until("its copies are missed", || {
        let listed = sandbox.ok("data ls");
        listed["datasets"].as_array().unwrap().iter().all(|dataset| dataset["copies"] == 0)
    });
    let withdraw = "--timeout 10s data withdraw cohort S4 --outputs";
    let answer = sandbox.exits(4, withdraw, "most of the workers must store it");
    assert_eq!(answer["outputs"][0]["removed"], true);
}

#[test]
fn a_pooled_output_goes_with_her_though_her_file_was_replaced_or_dropped() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/mixed.sam");
    let pooled = format!("run {VARIANTS} --pooled data:cohort");
    sandbox.ok(&pooled);
    write_file(&sandbox, "lane", &["S1"]);
    for edit in ["cohort/lane.sam", "cohort/one.sam --remove lane.sam"] {
        sandbox.ok(&format!("data add cohort {edit}"));
        sandbox.ok(&pooled);
    }
    sandbox.shell("cp cohort/lane.sam one.sam");
    sandbox.ok("data add cohort --replace one.sam");
    let outputs = sandbox.ok("data withdraw cohort S1 --outputs")["outputs"].take();
    let removed = outputs.as_array().unwrap().iter().filter(|output| output["removed"] == true);
    assert_eq!(Vec::from_iter(removed.map(|output| &output["job"])), [2, 3]);
    sandbox.ok("fetch 1 -o without-her");
}

#[test]
fn a_file_that_came_and_went_in_her_absence_is_let_in_when_she_is_readmitted() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/one.sam cohort/two.sam");
    sandbox.ok("data withdraw cohort S2");
    sandbox.ok("data add cohort cohort/mixed.sam");
    assert_eq!(dropped(&sandbox, "S3"), json!(["mixed.sam"]));
    sandbox.ok("data readmit cohort S2");
    sandbox.ok("data add cohort cohort/mixed.sam");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("run {VARIANTS} data:cohort"))), "S1 S2");
}

#[test]
fn her_upload_under_the_name_of_anothers_file_is_erased() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/*.sam");
    sandbox.ok("data withdraw cohort S1");
    sandbox.shell("cp cohort/one.sam two.sam");
    sandbox.ok("data add cohort --replace two.sam");
    until("her reads are gone", || {
        sandbox.shell("grep -rlsa SM:S1 cluster/worker-*/ || true").is_empty()
    });
    sandbox.shell("sluice data get cohort -o back; cmp back/two.sam cohort/two.sam");
}

#[test]
fn a_sheet_counts_before_its_job_has_ended() {
    let (sandbox, _) = swapped();
    sandbox.signal("worker", Signal::STOP);
    sandbox.ok(&format!("submit {VARIANTS} --sample-sheet sheet data:cohort"));
    sandbox.fails("data withdraw cohort S1", "job 1 may have renamed them");
    sandbox.signal("worker", Signal::CONT);
    sandbox.ok("wait 1");
    assert_eq!(dropped(&sandbox, "S1"), json!(["two.sam"]));
}

#[test]
fn a_pooled_job_leaves_nobody_else_out_after_a_restore_has_lost_a_relabel() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    ["S1", "S2"].iter().for_each(|name| write_file(&sandbox, name, &[name]));
    sandbox.ok("data put cohort cohort/*.sam");
    sandbox.ok("admin backup before");
    sandbox.write("sheet", "sample,file\nS2,S1.sam\nS1,S2.sam\n");
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    assert_eq!(dropped(&sandbox, "S1"), json!(["S2.sam"]));
    let pooled = format!("run {VARIANTS} --pooled data:cohort");
    sandbox.ok(&format!("{pooled} -o first"));
    crate::backup::wipe_and_restore(&sandbox, "before");
    sandbox.fails(&pooled, "sluice data relabel");
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    sandbox.ok(&format!("{pooled} -o second"));
    assert!(sandbox.vcf("second") == sandbox.vcf("first"));
}

#[test]
fn a_sheet_outlasts_a_restore() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    ["S1", "S2"].iter().for_each(|name| write_file(&sandbox, name, &[name]));
    sandbox.write("sheet", "sample,file\nS2,S1.sam\nS1,S2.sam\n");
    sandbox.ok("data put cohort cohort/S1.sam cohort/S2.sam");
    sandbox.ok("admin backup before");
    let run = format!("run {VARIANTS} --sample-sheet sheet --overwrite -o whole data:cohort");
    sandbox.ok(&run);
    // The workers have heard of the sheet by the time that they have stored this.
    sandbox.ok("data put later sheet");
    crate::backup::wipe_and_restore(&sandbox, "before");
    sandbox.fails("data withdraw cohort S1", "not known whose reads");
    sandbox.ok(&run);
    assert_eq!(dropped(&sandbox, "S1"), json!(["S2.sam"]));
}

#[test]
fn a_restore_drops_her_file_and_not_the_one_that_had_its_name() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    ["a", "b"].iter().for_each(|name| write_file(&sandbox, name, &["X"]));
    sandbox.ok("data put cohort cohort/a.sam cohort/b.sam");
    sandbox.ok("admin backup before");
    sandbox.shell("cp cohort/a.sam b.sam; cp cohort/b.sam a.sam");
    sandbox.ok("data add cohort --replace a.sam b.sam");
    sandbox.write("sheet", "sample,file\nAnn,a.sam\nBob,b.sam\n");
    sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet data:cohort"));
    assert_eq!(dropped(&sandbox, "Ann"), json!(["a.sam"]));
    crate::backup::wipe_and_restore(&sandbox, "before");
    let listed = sandbox.ok("data ls cohort").to_string();
    assert!(listed.contains("a.sam") && !listed.contains("b.sam"), "{listed}");
}

#[test]
fn a_file_is_dropped_if_the_sheet_gives_her_all_of_its_read_groups() {
    for delivery in ["", "--deliver changes -o night"] {
        let sandbox = three_files();
        write_file(&sandbox, "hers", &["Anna", "Anan"]);
        let reads = [(100, "G", "\tRG:Z:0"), (200, "G", "\tRG:Z:1")];
        write_reads(&sandbox, "cohort/pair.sam", "@RG\tID:0\tSM:X\n@RG\tID:1\tSM:Y\n", &reads);
        let lines = "Anna,hers.sam,\nAnna,pair.sam,0\nBea,pair.sam,1\nS1,one.sam,\n";
        sandbox.write("sheet", format!("sample,file,read_group\n{lines}"));
        sandbox.ok("data put cohort cohort/hers.sam cohort/pair.sam cohort/one.sam");
        // Bea keeps her file although none of her reads passes the filters.
        sandbox.ok(&format!(
            "run {VARIANTS} --sample-sheet sheet --min-mapq 61 {delivery} data:cohort"
        ));
        sandbox.fails("data withdraw cohort Anna", "has joined as Anna");
        assert_eq!(dropped(&sandbox, "Anna --confirm"), json!(["hers.sam"]));
    }
}

#[test]
fn no_job_needs_her_lines_and_only_one_that_would_use_her_name_fails() {
    for (hers, others, is_swapped) in [
        ("S2,mixed.sam,1", "S3,mixed.sam,0", true),
        ("S2,,1", "S3,,0", true),
        ("S2,mixed.sam,", "S3,mixed.sam,0", true),
        ("S2,mixed.sam,1", "S3,mixed.sam,", true),
        ("S2,mixed.sam,0", "S3,mixed.sam,1", false),
        ("S2,mixed.sam,0", "S3,mixed.sam,", false),
        ("S2,mixed.sam,", "S3,mixed.sam,1", false),
    ] {
        let sandbox = three_files();
        sandbox.write("sheet", format!("sample,file,read_group\n{hers}\n{others}\n"));
        sandbox.write("pruned", format!("sample,file,read_group\n{others}\n"));
        sandbox.ok("data put cohort cohort/mixed.sam");
        let run = format!("run {VARIANTS} data:cohort");
        let night = format!("{run} --deliver changes --sample-sheet sheet");
        sandbox.ok(&night);
        sandbox.ok("data withdraw cohort S2");
        assert_eq!(columns(&sandbox, &sandbox.ok(&night)), "S3");
        let rows = |options: &str| {
            let job = sandbox.ok(&format!("{run} {options}"))["job"].take();
            sandbox.shell(&format!("sluice fetch {job} | grep -v '^#' | cut -f 1,2,4,5"))
        };
        let without_her = rows("--sample-sheet sheet");
        assert_eq!(without_her.lines().count(), 1);
        for options in ["--deliver changes --sample-sheet pruned", "--pooled", ""] {
            match is_swapped && options.is_empty() {
                true => _ = sandbox.fails(&run, "withdrawn"),
                false => assert_eq!(rows(options), without_her, "{hers}, {others}: {options}"),
            }
        }
    }
}

#[test]
fn a_readmitted_person_is_withdrawn_from_a_file_that_was_counted_only_in_her_absence() {
    let sandbox = three_files();
    sandbox.ok("data put cohort cohort/one.sam cohort/two.sam");
    sandbox.ok("data withdraw cohort S2");
    sandbox.shell("sluice data add cohort --adopt $PWD/cohort mixed.sam");
    let night = format!("run {VARIANTS} --deliver changes data:cohort");
    sandbox.ok(&night);
    sandbox.shell("rm cohort/mixed.sam");
    sandbox.ok("data readmit cohort S2");
    assert_eq!(sandbox.ok("data withdraw cohort S2")["kept_files"], json!(["mixed.sam"]));
    assert_eq!(columns(&sandbox, &sandbox.ok(&night)), "S1 S3");
}

fn with_disks_of(archive: &str) -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    ["scheduler", "worker"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released");
    sandbox.shell(&format!(
        "tar --extract --no-same-owner -f {folder}/{archive} && rm -r cluster/scheduler-1 cluster/worker-? \
         && mv s1 cluster/scheduler-1 && for n in 1 2 3; do mv w$n cluster/worker-$n; done"
    ));
    sandbox.restart();
    // The workers had other names then.
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin drain w{worker}")));
    sandbox
}

/// Version 6 has counted three uploads, with a sheet that swaps S001 and S002. Also returns a later job without one.
fn upgraded() -> (Sandbox, u64) {
    let sandbox = with_disks_of("6-sheet.tar.gz");
    let trial = sandbox.ok("run variants --reference c/reference.fa data:cohort");
    (sandbox, trial["job"].as_u64().unwrap())
}

#[test]
fn a_job_from_before_the_upgrade_may_have_had_a_sheet_until_that_is_settled() {
    let (sandbox, trial) = upgraded();
    for _ in ["with its output", "without it"] {
        sandbox.fails("data withdraw cohort S002", "not known whose reads");
        sandbox.fails("data withdraw cohort S003", "not known whose reads");
        sandbox.shell("sluice data rm job-1 || true");
    }
    assert_eq!(dropped(&sandbox, &format!("S003 --names-of {trial}")), json!(["S003.bam"]));
    sandbox.write("swap", "sample,file\nS002,S001.bam\nS001,S002.bam\n");
    assert_eq!(sandbox.ok("data relabel cohort --sample-sheet swap")["moved"], 2);
    assert_eq!(dropped(&sandbox, "S002"), json!(["S001.bam"]));
}

#[test]
fn a_sheet_of_version_6_that_undid_a_swap_is_not_overruled_by_a_job_without_one() {
    let run = "run variants --reference c/reference.fa data:cohort";
    let sandbox = with_disks_of("6-swap.tar.gz");
    sandbox.fails(run, "one.sam has a sample that an earlier release has withdrawn");
    sandbox.ok("data withdraw cohort Ann");
    sandbox.fails(run, "cannot tell which reads are withdrawn");
    sandbox.ok("data readmit cohort Ann");
    sandbox.ok(run);
    sandbox.fails("data withdraw cohort Cleo", "not known whose reads");
    // The sheet names no files, and the catalog has yet to learn their read groups.
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    // A store may have been filled before that, and then cannot tell how it has divided the file.
    sandbox.ok("data withdraw cohort Cleo --confirm");
    sandbox.fails(run, "withdrawn");
    let night = sandbox.ok(&format!("{run} --sample-sheet sheet"));
    assert_eq!(columns(&sandbox, &night), "Ann Bea Dora");
}

#[tokio::test]
async fn a_share_of_some_samples_does_not_name_the_others() {
    let (sandbox, run) = swapped();
    sandbox.ok("credentials issue cluster/credentials --user bob");
    let mut contact = Contact::parse(sandbox.path("cluster").to_str().unwrap()).unwrap();
    let mut operator = Client::new(&contact).unwrap();
    contact.credential = Some(sandbox.path("cluster/credentials/client-bob.pem"));
    let mut client = Client::new(&contact).unwrap();
    let bob = "--credential cluster/credentials/client-bob.pem";
    // Large options are attached, and so are the shared ones of the last job.
    for (job, lines, regions) in [(1, 1, 1), (2, 2000, 1), (3, 1, 1000)] {
        sandbox.shell(&format!(
            "od -An -tx8 -w8 -N{} /dev/urandom | sed 's/ \\(.*\\)/X\\1,absent\\1.sam/' >> sheet",
            8 * lines
        ));
        let regions = vec!["c:1-9000"; regions].join(",");
        let options = "--sample-sheet sheet --allow-unused-lines --samples S1";
        let own = sandbox.ok(&format!("{run} {options} --regions {regions} -o own{job}"));
        sandbox.ok(&format!("share job-{job} bob"));
        let his = sandbox.ok(&format!("{bob} fetch {job} -o his{job}")).to_string()
            + &sandbox.ok(&format!("{bob} status {job}")).to_string();
        assert!(
            own.to_string().contains("absent")
                && his.contains("the job lacks")
                && !his.contains(".sam"),
            "{his}"
        );
        assert!(sandbox.vcf(&format!("own{job}")) == sandbox.vcf(&format!("his{job}")));
        sandbox.ok(&format!("{bob} fetch {job} --regions c:1-500 -o piece{job}"));

        let name = format!("job-{job}");
        let whole = operator.dataset(&name).await.unwrap().1.unwrap();
        let shared = client.dataset(&name).await.unwrap().1.unwrap();
        assert_eq!((whole.attachments.len(), shared.attachments.len()), (job - 1, job / 3));
        if let Some(attached) = whole.attachments.first() {
            assert!(client.dataset(&attached.dataset).await.is_err(), "the sheet is shared");
        }
        if shared.attachments.is_empty() {
            let options: sluice_variants::Variants = serde_json::from_str(&shared.options).unwrap();
            assert!(!format!("{options:?}").contains("four.sam"), "the sheet is shared");
        }
    }
}

/// The options that Bob gets with a share of this job.
async fn options_for_bob(sandbox: &Sandbox, job: u64) -> String {
    sandbox.ok(&format!("share job-{job} bob"));
    let mut contact = Contact::parse(sandbox.path("cluster").to_str().unwrap()).unwrap();
    contact.credential = Some(sandbox.path("cluster/credentials/client-bob.pem"));
    let (_, shared) = Client::new(&contact).unwrap().dataset(&format!("job-{job}")).await.unwrap();
    let options: sluice_variants::Variants =
        serde_json::from_str(&shared.unwrap().options).unwrap();
    format!("{options:?}")
}

#[tokio::test]
async fn a_share_of_a_job_does_not_give_its_list_of_sexes() {
    let (sandbox, run) = swapped();
    sandbox.ok("credentials issue cluster/credentials --user bob");
    let bob = "--credential cluster/credentials/client-bob.pem";
    sandbox.write("sexes", "S1\tM\nS2\tF\nS4\tF\nOutsider\tM\n");
    sandbox.write("ploidy", "c\t1\t9000\tM\t1\n");
    let options = "--genotypes --ploidy-file ploidy --sexes sexes";
    sandbox.ok(&format!(
        "run {VARIANTS} {options} --cluster= -o here cohort/one.sam cohort/two.sam cohort/four.sam"
    ));
    for (job, delivery) in [(1, ""), (2, "--deliver changes --since none")] {
        sandbox.ok(&format!("{run} {options} {delivery}"));
        assert!(!options_for_bob(&sandbox, job).await.contains("Outsider"), "the list is shared");
        sandbox.ok(&format!("{bob} fetch {job} -o his{job}"));
        assert!(sandbox.vcf(&format!("his{job}")) == sandbox.vcf("here"));
        for question in ["", "--samples S1", "--frequencies --regions c", "--sample-stats"] {
            let [own, his] =
                ["", bob].map(|who| sandbox.shell(&format!("sluice {who} fetch {job} {question}")));
            assert!(own == his && !his.contains("Outsider"), "{question}: {his}");
        }
    }
    // A version's summaries have the whole list, and are not what he gets.
    sandbox.ok(&format!("{bob} data get job-2 -o got"));
    assert!(sandbox.vcf("got") == sandbox.vcf("here"));
}

#[tokio::test]
async fn a_share_of_an_earlier_releases_job_does_not_give_its_sheet() {
    let (sandbox, run) = swapped();
    sandbox.ok("credentials issue cluster/credentials --user bob");
    sandbox.ok(&format!("{run} --sample-sheet sheet"));
    let contact = Contact::parse(sandbox.path("cluster").to_str().unwrap()).unwrap();
    let mut client = Client::new(&contact).unwrap();
    // An upgrade leaves the program of an earlier release like this.
    let mut program = client.dataset("job-1").await.unwrap().1.unwrap();
    program.shared_options = sluice_protocol::SharedOptions::Unknown;
    let inputs = vec![Input::Dataset("cohort".into())];
    client.submit(&JobSpec::new("old", program, inputs)).await.unwrap();
    sandbox.ok("wait 2");
    assert!(!options_for_bob(&sandbox, 2).await.contains("four.sam"), "the old sheet is shared");
}

#[test]
fn a_swapped_file_that_is_replaced_does_not_give_her_reads_to_another() {
    let sandbox = three_files();
    sandbox.write("sheet", "sample,file,read_group\nS2,mixed.sam,1\nS3,mixed.sam,0\n");
    sandbox.ok("data put cohort cohort/mixed.sam");
    let run = format!("run {VARIANTS} data:cohort");
    sandbox.ok(&format!("{run} --sample-sheet sheet"));
    sandbox.ok("data withdraw cohort S2");
    sandbox.shell("sed -i '1a @CO\tagain' cohort/mixed.sam");
    sandbox.ok("data add cohort --replace cohort/mixed.sam");
    let with = |lines: &str| {
        sandbox.write("later", format!("sample,file,read_group\n{lines}\n"));
        format!("{run} --sample-sheet later")
    };
    sandbox.fails(&run, "may have been a withdrawn sample's");
    sandbox.fails(&with("S3,mixed.sam,"), "may have been a withdrawn sample's");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("{run} --sample-sheet sheet"))), "S3");
    let corrected = with("S3,mixed.sam,0\nS4,mixed.sam,1");
    sandbox.ok("data relabel cohort --sample-sheet later");
    assert_eq!(columns(&sandbox, &sandbox.ok(&corrected)), "S3 S4");

    sandbox.shell("sed '1a @CO\tonce more' cohort/mixed.sam > new.sam");
    sandbox.ok("data add cohort new.sam --remove mixed.sam");
    sandbox.fails(&run, "may have been a withdrawn sample's");
    write_file(&sandbox, "mixed", &["S3"]);
    sandbox.ok("data add cohort cohort/mixed.sam --remove new.sam");
    assert_eq!(columns(&sandbox, &sandbox.ok(&run)), "S3");
}

#[test]
fn a_restore_keeps_anothers_file_whose_name_her_newer_one_has_taken() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    [("a", "Ann"), ("b", "Bob")]
        .iter()
        .for_each(|(stem, name)| write_file(&sandbox, stem, &[name]));
    sandbox.ok("data put cohort cohort/a.sam cohort/b.sam");
    sandbox.ok("admin backup before");
    [("a", "Bob"), ("b", "Ann")]
        .iter()
        .for_each(|(stem, name)| write_file(&sandbox, stem, &[name]));
    sandbox.ok("data add cohort --replace cohort/a.sam cohort/b.sam");
    sandbox.write("sheet", "sample,file\nBob,a.sam\nAnn,b.sam\n");
    sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet data:cohort"));
    assert_eq!(dropped(&sandbox, "Ann"), json!(["b.sam"]));
    crate::backup::wipe_and_restore(&sandbox, "before");
    assert!(sandbox.shell("sluice data ls cohort").contains("b.sam"));
}
