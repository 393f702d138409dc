//! Once a listing shows nothing lacking, the reads are deleted, and every set of options that it has shown still works.

use crate::sandbox::{Sandbox, until};
use crate::untidy::{carriers_in, carriers_of_job, sam, write_reference};
use sluice_protocol::StoreStatus;

const WITHOUT: &str = "Ann@c:100 Bea@c:200";
const WITH_VIRUS: &str = "Ann@c:100 Bea@c:200 Ann@virus:5 Bea@virus:7";

fn write_files(sandbox: &Sandbox) {
    write_reference(sandbox, "reference.fa", &["c"]);
    write_reference(sandbox, "grown.fa", &["c", "virus"]);
    write_reference(sandbox, "other.fa", &["c", "bacterium"]);
    sandbox.write("reads/ann.sam", sam("Ann", &[("c", 100), ("virus", 5)]));
    sandbox.write("reads/bea.sam", sam("Bea", &[("c", 200), ("virus", 7)]));
}

fn cohort() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    sandbox
}

fn job(options: &str) -> String {
    format!("variants {options} data:cohort")
}

/// The carriers of a job that has to commit without waiting for a file.
#[track_caller]
fn run(sandbox: &Sandbox, options: &str) -> String {
    let submitted = sandbox.ok(&format!("submit {}", job(options)));
    until("it commits", || {
        let status = sandbox.ok(&format!("status {}", submitted["job"]));
        assert!(!status["message"].to_string().contains(".sam"), "it needs a file: {status}");
        assert_ne!(status["state"], "failed", "{status}");
        status["state"] == "committed"
    });
    carriers_of_job(sandbox, &submitted)
}

#[track_caller]
fn night(sandbox: &Sandbox, reference: &str) -> String {
    run(sandbox, &format!("--reference {reference} --skip-unknown --deliver changes --since none"))
}

fn stores(sandbox: &Sandbox) -> Vec<StoreStatus> {
    serde_json::from_value(sandbox.ok("data ls cohort")["stores"].take()).unwrap()
}

/// Deletes the reads as soon as so many stores lack nothing, and returns their options.
#[track_caller]
fn archive(sandbox: &Sandbox, count: usize) -> Vec<String> {
    let mut listed = Vec::new();
    until("nothing is lacking", || {
        listed = stores(sandbox);
        listed.len() == count && listed.iter().all(|store| store.lacking_files == 0)
    });
    sandbox.shell("rm reads/*; touch reads/README");
    listed.into_iter().filter_map(|store| store.options).collect()
}

#[test]
fn each_reference_keeps_its_counts_whichever_was_used_last() {
    let sandbox = cohort();
    assert_eq!(night(&sandbox, "reference.fa"), WITHOUT);
    assert_eq!(night(&sandbox, "grown.fa"), WITH_VIRUS);
    assert_eq!(night(&sandbox, "other.fa"), WITHOUT);
    archive(&sandbox, 1);
    sandbox.shell("for job in 1 2 3; do sluice data rm job-$job; done");
    for _ in 0..2 {
        assert_eq!(night(&sandbox, "grown.fa"), WITH_VIRUS);
        assert_eq!(run(&sandbox, "--reference reference.fa --skip-unknown"), WITHOUT);
        assert_eq!(night(&sandbox, "other.fa"), WITHOUT);
    }
}

#[test]
fn a_trial_with_a_longer_reference_changes_nobody() {
    let sandbox = cohort();
    let nightly = format!(
        "run {} -o out --overwrite",
        job("--reference reference.fa --skip-unknown --deliver changes")
    );
    sandbox.ok(&nightly);
    assert_eq!(night(&sandbox, "grown.fa"), WITH_VIRUS);
    archive(&sandbox, 1);
    sandbox.ok(&nightly);
    assert_eq!(sandbox.shell("tail -n +3 out/changes.tsv"), "");
}

#[test]
fn a_store_is_filled_for_a_reference_that_has_grown() {
    let sandbox = cohort();
    night(&sandbox, "reference.fa");
    assert_eq!(run(&sandbox, "--reference grown.fa --skip-unknown"), WITH_VIRUS);
    let listed = archive(&sandbox, 1);
    assert_eq!(run(&sandbox, "--reference grown.fa --skip-unknown"), WITH_VIRUS);
    assert_eq!(run(&sandbox, &listed[0]), WITH_VIRUS);
    assert_eq!(night(&sandbox, "reference.fa"), WITHOUT);
}

#[test]
fn runs_that_end_one_after_another_each_get_their_store() {
    let sandbox = cohort();
    let all = [
        "--reference grown.fa",
        "--reference grown.fa --pooled",
        "--reference grown.fa --min-mapq 7",
    ];
    let submissions = all.map(|options| format!("sluice submit {}", job(options)));
    sandbox
        .shell(&format!("{}; for job in 1 2 3; do sluice wait $job; done", submissions.join("; ")));
    let mut answers =
        Vec::from_iter(archive(&sandbox, 3).iter().map(|options| run(&sandbox, options)));
    answers.sort();
    let pooled = "pooled@c:100 pooled@c:200 pooled@virus:5 pooled@virus:7";
    assert_eq!(answers, [WITH_VIRUS, WITH_VIRUS, pooled]);
}

/// The file was counted with two references, and is archived. Its samples' reads lie at 300, 400 and so on.
fn with_a_shared_file(samples: &[&str]) -> Sandbox {
    let sandbox = cohort();
    for (place, sample) in (0..).zip(samples) {
        let reads = sam(sample, &[("c", 300 + 100 * place), ("virus", 9 + 2 * place)]);
        sandbox.write(&format!("part{place}"), reads);
        sandbox.shell(&format!(
            "sed -i 's/ID:[^\t]*/ID:w{place}/; s/RG:Z:[^\t]*/RG:Z:w{place}/' part{place}"
        ));
    }
    sandbox.shell(
        "{ grep ^@ part0 | grep -v ^@RG; grep -h ^@RG part?; grep -hv ^@ part?; } > reads/pair.sam
         sluice data add cohort --adopt $PWD/reads pair.sam",
    );
    night(&sandbox, "reference.fa");
    night(&sandbox, "grown.fa");
    archive(&sandbox, 1);
    sandbox
}

#[track_caller]
fn withdraw(sandbox: &Sandbox, sample: &str) {
    sandbox.ok(&format!("data withdraw cohort {sample} --outputs"));
    until("she is erased", || crate::store_homes::files_with(sandbox, "?", sample).is_empty());
}

fn withdrawn_from_a_shared_file() -> Sandbox {
    let sandbox = with_a_shared_file(&["Wilhelmina", "Cleo"]);
    withdraw(&sandbox, "Wilhelmina");
    sandbox
}

#[test]
fn a_withdrawal_from_a_shared_file_leaves_the_others_counts_for_each_reference() {
    let sandbox = withdrawn_from_a_shared_file();
    assert_eq!(night(&sandbox, "reference.fa"), format!("{WITHOUT} Cleo@c:400"));
    assert_eq!(
        night(&sandbox, "grown.fa"),
        format!("{WITHOUT} Cleo@c:400 Ann@virus:5 Bea@virus:7 Cleo@virus:11")
    );

    sandbox.shell("sluice data drop cohort pair.sam; sluice data rm job-3; sluice data rm job-4");
    until("a dropped file leaves no spare", || {
        crate::store_homes::files_with(&sandbox, "?", "Cleo").is_empty()
    });
}

#[test]
fn a_readmission_that_is_taken_back_leaves_the_others_counts_for_each_reference() {
    let sandbox = withdrawn_from_a_shared_file();
    sandbox.ok("data readmit cohort Wilhelmina");
    sandbox.ok("data withdraw cohort Wilhelmina --outputs");
    assert_eq!(night(&sandbox, "reference.fa"), format!("{WITHOUT} Cleo@c:400"));
}

#[test]
fn an_export_has_the_counts_for_the_stores_own_reference_whichever_was_used_last() {
    let sandbox = cohort();
    night(&sandbox, "reference.fa");
    night(&sandbox, "grown.fa");
    archive(&sandbox, 1);
    assert_eq!(run(&sandbox, "--reference reference.fa --skip-unknown --samples Ann"), "Ann@c:100");
    sandbox.ok("data export cohort copy");
    assert_eq!(carriers_in(&sandbox, "sluice fetch copy"), WITH_VIRUS);
}

#[test]
fn an_export_restores_the_counts_for_each_reference_whichever_was_used_last() {
    let expected = |reference| if reference == "grown.fa" { WITH_VIRUS } else { WITHOUT };
    for order in
        [["reference.fa", "other.fa", "grown.fa"], ["reference.fa", "grown.fa", "reference.fa"]]
    {
        let sandbox = cohort();
        order.iter().for_each(|reference| _ = night(&sandbox, reference));
        let other = restored(&sandbox);
        for reference in order {
            assert_eq!(night(&other, reference), expected(reference));
        }
        assert_eq!(sandbox.ok("data export cohort copy")["bytes"], 0);
        assert_eq!(sandbox.ok("data import cohort copy")["bytes"], 0);
    }
}

#[test]
fn a_nightly_export_keeps_the_counts_for_the_earlier_reference_until_their_file_leaves() {
    let sandbox = cohort();
    for reference in ["reference.fa", "grown.fa"] {
        night(&sandbox, reference);
        sandbox.shell("sluice data export cohort copy; sluice cohort sweep copy --keep 1");
    }
    assert_eq!(night(&imported(&sandbox), "reference.fa"), WITHOUT);
    sandbox.shell(
        "sluice cohort drop copy ann.sam; sluice cohort update copy; sluice cohort sweep copy --keep 1
         sluice cohort verify copy",
    );
    assert_eq!(night(&imported(&sandbox), "reference.fa"), "Bea@c:200");
}

#[test]
fn a_nightly_export_goes_back_with_its_data_set_after_a_trial_with_a_longer_reference() {
    for is_new in [false, true] {
        let sandbox = cohort();
        night(&sandbox, "reference.fa");
        if !is_new {
            sandbox.ok("data export cohort copy");
        }
        for (reference, carriers) in [("grown.fa", WITH_VIRUS), ("reference.fa", WITHOUT)] {
            night(&sandbox, reference);
            sandbox.ok("data export cohort copy");
            assert_eq!(carriers_in(&sandbox, "sluice fetch copy"), carriers);
        }
        sandbox.write("reads/cleo.sam", sam("Cleo", &[("c", 400), ("virus", 11)]));
        sandbox.shell("sluice data add cohort --adopt $PWD/reads");
        let all = night(&sandbox, "reference.fa");
        sandbox.shell("sluice data export cohort copy; sluice cohort verify copy");
        assert_eq!(carriers_in(&sandbox, "sluice fetch copy"), all);

        let other = imported(&sandbox);
        assert_eq!(night(&other, "reference.fa"), all);
        other.ok("data drop cohort cleo.sam");
        assert_eq!(night(&other, "grown.fa"), WITH_VIRUS);
    }
}

#[test]
fn an_export_goes_back_though_few_files_have_reads_on_the_trials_contig() {
    let sandbox = cohort();
    for number in 0..8 {
        sandbox.write(
            &format!("reads/s{number}.sam"),
            sam(&format!("S{number}"), &[("c", 300 + number)]),
        );
    }
    sandbox.shell("sluice data add cohort --adopt $PWD/reads");
    let nights = ["reference.fa", "grown.fa", "reference.fa"].map(|reference| {
        let carriers = night(&sandbox, reference);
        sandbox.ok("data export cohort copy");
        carriers
    });
    for (version, carriers) in (1..).zip(nights) {
        assert_eq!(
            carriers_in(&sandbox, &format!("sluice fetch copy --version {version}")),
            carriers
        );
    }
}

#[test]
fn a_withdrawal_from_an_export_leaves_the_others_counts_for_each_reference() {
    let sandbox = with_a_shared_file(&["Wilhelmina", "Cleo"]);
    sandbox.shell(
        "sluice data export cohort study; sluice cohort withdraw study Wilhelmina
         sluice cohort update study; sluice cohort sweep study; sluice cohort verify study",
    );
    assert_eq!(crate::folders::files_with(&sandbox, "Wilhelmina"), [""; 0]);
    sandbox.shell("mv study copy");
    assert_eq!(night(&imported(&sandbox), "reference.fa"), format!("{WITHOUT} Cleo@c:400"));
}

#[test]
fn an_export_after_a_withdrawal_has_the_others_counts_for_each_reference() {
    let sandbox = withdrawn_from_a_shared_file();
    sandbox.ok("data export cohort study");
    assert_eq!(crate::folders::files_with(&sandbox, "Wilhelmina"), [""; 0]);
    sandbox.shell("mv study copy");
    assert_eq!(night(&imported(&sandbox), "reference.fa"), format!("{WITHOUT} Cleo@c:400"));
}

/// After the backup the files are counted again with each reference, and its batch is then unlinked with Bea's lanes.
#[test]
fn a_backup_gets_the_counts_for_its_own_reference_back_though_another_was_used_last() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    write_files(&sandbox);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    night(&sandbox, "reference.fa");
    sandbox.ok("admin backup before");
    let old_blobs = sandbox.blobs();
    for reference in ["reference.fa", "grown.fa"] {
        let options = format!("--reference {reference} --skip-unknown --reuse none");
        sandbox.ok(&format!("run {}", job(&format!("{options} --deliver changes --since none"))));
    }
    sandbox.shell("rm reads/*; sluice data drop cohort bea.sam");
    night(&sandbox, "grown.fa");
    sandbox.shell("for job in 1 2 3; do sluice data rm job-$job; done");
    crate::restores::until_gone(&sandbox, &old_blobs);

    crate::backup::wipe_and_restore(&sandbox, "before");
    sandbox.ok("data drop cohort bea.sam");
    until("the store has found a member", || stores(&sandbox)[0].lacking_files == 0);
    assert_eq!(night(&sandbox, "reference.fa"), "Ann@c:100");
    assert_eq!(night(&sandbox, "grown.fa"), "Ann@c:100 Ann@virus:5");
}

#[test]
fn a_withdrawal_after_a_relatives_readmission_leaves_the_others_counts_for_each_reference() {
    let sandbox = with_a_shared_file(&["Wilhelmina", "Cleo", "Dorothea"]);
    withdraw(&sandbox, "Wilhelmina");
    sandbox.ok("data readmit cohort Wilhelmina");
    withdraw(&sandbox, "Dorothea");
    sandbox.ok("data withdraw cohort Wilhelmina --outputs");
    assert_eq!(night(&sandbox, "reference.fa"), format!("{WITHOUT} Cleo@c:400"));
}

#[test]
#[should_panic = "it needs a file"]
fn a_reader_needs_no_file_after_the_owners_trial_without_the_sheet() {
    let sandbox = cohort();
    sandbox.write("sheet", "sample,file\nP1,ann.sam\nP2,bea.sam\n");
    sandbox.ok("credentials issue cluster/credentials --user bob");
    sandbox.ok("share data:cohort bob");
    night(&sandbox, "grown.fa --sample-sheet sheet");
    archive(&sandbox, 1);
    let options =
        "--reference grown.fa --sample-sheet sheet --credential cluster/credentials/client-bob.pem";
    let before = sandbox.ok(&format!("run {}", job(options)));
    run(&sandbox, "--reference grown.fa");
    assert_eq!(run(&sandbox, options), carriers_of_job(&sandbox, &before));
}

#[test]
fn a_misspelt_sample_fails_a_job_whose_files_are_archived() {
    let sandbox = cohort();
    night(&sandbox, "grown.fa");
    archive(&sandbox, 1);
    let submitted =
        sandbox.ok(&format!("submit {}", job("--reference grown.fa --samples Ann,Bae")));
    until("it fails", || {
        let status = sandbox.ok(&format!("status {}", submitted["job"]));
        assert!(!status["message"].to_string().contains(".sam"), "it waits for a file: {status}");
        status["state"] == "failed" && status.to_string().contains("Bae")
    });
}

fn only_sites(sandbox: &Sandbox, places: &[(&str, u32)]) -> String {
    let site = |(contig, at): &(&str, u32)| format!("{contig}\t{at}\t.\tA\tC\n");
    sandbox.write("sites", String::from_iter(places.iter().map(site)));
    "--reference grown.fa --sites sites --only-sites".into()
}

#[test]
fn a_store_that_listed_sites_have_made_serves_any_other_list() {
    let sandbox = cohort();
    let changes = "--deliver changes --since none";
    assert_eq!(
        run(&sandbox, &format!("{} {changes}", only_sites(&sandbox, &[("c", 100)]))),
        "Ann@c:100"
    );
    archive(&sandbox, 1);
    sandbox.write("reads/cleo.sam", sam("Cleo", &[("c", 200), ("c", 300)]));
    sandbox.shell("sluice data add cohort --adopt $PWD/reads cleo.sam");
    assert_eq!(run(&sandbox, &only_sites(&sandbox, &[("c", 200)])), "Bea@c:200 Cleo@c:200");
    sandbox.shell("rm reads/cleo.sam");
    let options = only_sites(&sandbox, &[("c", 300), ("virus", 7)]);
    assert_eq!(
        run(&sandbox, &format!("{options} --genotypes {changes}")),
        "Cleo@c:300 Bea@virus:7"
    );
    assert_eq!(
        night(&sandbox, "grown.fa"),
        "Ann@c:100 Bea@c:200 Cleo@c:200 Cleo@c:300 Ann@virus:5 Bea@virus:7"
    );
}

/// A night on some sites of a reference that lacks `virus`, or has it with another length.
fn night_on_sites(sandbox: &Sandbox, reference: &str, places: &[(&str, u32)]) -> String {
    let options = only_sites(sandbox, places).replace("grown.fa", reference);
    format!("{options} --deliver changes --since none")
}

#[test]
fn listed_sites_pass_over_decoys() {
    for first in ["", "--skip-unknown"] {
        let sandbox = cohort();
        let options = night_on_sites(&sandbox, "reference.fa", &[("c", 100)]);
        assert_eq!(run(&sandbox, &format!("{options} {first}")), "Ann@c:100");
        archive(&sandbox, 1);
        let options = night_on_sites(&sandbox, "reference.fa", &[("c", 200)]);
        assert_eq!(run(&sandbox, &options), "Bea@c:200");
        assert_eq!(night(&sandbox, "reference.fa"), WITHOUT);
    }
}

#[test]
fn listed_sites_fail_only_for_a_contig_that_may_have_one_of_them() {
    let sandbox = cohort();
    write_reference(&sandbox, "spelt.fa", &["c", "chrvirus"]);
    sandbox.shell("{ cat reference.fa; echo '>virus'; echo AAAAAAAAAA; } > short.fa");
    for (reference, contig) in [("spelt.fa", "chrvirus"), ("short.fa", "virus")] {
        let options = night_on_sites(&sandbox, reference, &[("c", 100)]);
        assert_eq!(run(&sandbox, &options), "Ann@c:100");
        let options = night_on_sites(&sandbox, reference, &[(contig, 5)]);
        sandbox.fails(&format!("run {}", job(&options)), "virus");
    }
}

/// The guide says that a change of `--only-sites` needs no file.
#[test]
#[should_panic = "it needs a file"]
fn another_list_of_sites_needs_no_file_that_has_reads_without_a_group() {
    let sandbox = cohort();
    let stray = "x\t0\tc\t900\t60\t1M\t*\t0\t0\tC\tI\n".repeat(5);
    sandbox.write("reads/stray.sam", sam("Cleo", &[("c", 300)]) + &stray);
    sandbox.shell("sluice data add cohort --adopt $PWD/reads stray.sam");
    run(&sandbox, &night_on_sites(&sandbox, "grown.fa", &[("c", 300)]));
    archive(&sandbox, 1);
    assert_eq!(run(&sandbox, &night_on_sites(&sandbox, "grown.fa", &[("c", 900)])), "stray@c:900");
}

#[test]
fn an_export_after_a_night_on_listed_sites_restores_the_whole_genome() {
    let sandbox = cohort();
    night(&sandbox, "grown.fa");
    run(&sandbox, &night_on_sites(&sandbox, "grown.fa", &[("c", 100)]));
    assert_eq!(night(&restored(&sandbox), "grown.fa"), WITH_VIRUS);
}

#[test]
#[should_panic = "it needs a file"]
fn an_export_of_a_store_that_listed_sites_have_made_serves_any_other_list() {
    let sandbox = cohort();
    run(&sandbox, &night_on_sites(&sandbox, "grown.fa", &[("c", 100)]));
    let other = restored(&sandbox);
    assert_eq!(run(&other, &night_on_sites(&other, "grown.fa", &[("c", 200)])), "Bea@c:200");
}

#[test]
fn a_file_that_only_listed_sites_have_counted_is_lacking_for_the_whole_genome() {
    let sandbox = cohort();
    night(&sandbox, "grown.fa");
    let stray = "x\t0\tc\t900\t60\t1M\t*\t0\t0\tC\tI\n".repeat(5);
    sandbox.write("reads/stray.sam", sam("Cleo", &[("c", 300)]) + &stray);
    sandbox.shell("sluice data add cohort --adopt $PWD/reads stray.sam");
    run(&sandbox, &night_on_sites(&sandbox, "grown.fa", &[("c", 300)]));
    assert_eq!(stores(&sandbox)[0].lacking_files, 1);
}

/// Another cluster, which has imported an export of this one's store.
fn restored(sandbox: &Sandbox) -> Sandbox {
    archive(sandbox, 1);
    sandbox.ok("data export cohort copy");
    imported(sandbox)
}

/// Another cluster, which has imported this one's folder `copy`.
fn imported(sandbox: &Sandbox) -> Sandbox {
    let other = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&other);
    other.shell("rm -r reads");
    other.ok(&format!("data import cohort {}/copy", sandbox.shell("pwd").trim()));
    other
}

#[test]
fn listed_sites_take_no_counts_from_the_whole_genome_for_reads_without_a_group() {
    let sandbox = cohort();
    let stray = "x\t0\tc\t900\t60\t1M\t*\t0\t0\tC\tI\n".repeat(5);
    sandbox.write("reads/stray.sam", sam("Cleo", &[("c", 300)]) + &stray);
    sandbox.shell("sluice data add cohort --adopt $PWD/reads stray.sam");
    let whole = night(&sandbox, "grown.fa");
    assert!(whole.contains("stray@c:900"), "{whole}");
    let options = only_sites(&sandbox, &[("c", 300)]);
    sandbox.ok(&format!("run variants {options} --cluster= -o here reads"));
    let listed = format!("{options} --deliver changes --since none");
    run(&sandbox, &listed);
    archive(&sandbox, 1);
    assert_eq!(night(&sandbox, "grown.fa"), whole);
    run(&sandbox, &listed);
    sandbox.ok("fetch 4 -o stored");
    assert!(sandbox.vcf("stored") == sandbox.vcf("here"));
}

#[test]
fn a_folder_goes_back_to_its_earlier_reference_if_a_file_is_gone() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    sandbox.write("new/cleo.sam", sam("Cleo", &[("c", 300), ("virus", 9)]));
    sandbox.shell(
        "sluice cohort init study --reference reference.fa; sluice cohort add study --skip-unknown reads
         sluice cohort update study -o first; rm reads/ann.sam
         sluice cohort init study --reference grown.fa; sluice cohort add study reads; rm -r reads",
    );
    sandbox.fails("cohort add study new", "no new file was counted");
    sandbox.fails("cohort update study", "ann.sam");
    sandbox.shell(
        "sluice cohort init study --reference reference.fa; sluice cohort add study --skip-unknown new",
    );
    assert_eq!(crate::folders::changes(&sandbox, "study"), "#since job-1 Cleo added");
    sandbox.shell("sluice cohort sweep study; sluice cohort verify study");
    assert_eq!(carriers_in(&sandbox, "sluice fetch study"), format!("{WITHOUT} Cleo@c:300"));
}
