//! The cluster, the export and the cohorts of `golden/released/8-cluster.sh`. None of their read files exists.

use super::{COUNT, Old, says_the_same};
use crate::folders::{carriers, changes};
use crate::sandbox::{Sandbox, until};

const CALLED: &str = "--genotypes --ploidy-file old/ploidy";
const FAMILY: &str = "Bea@200 Cleo@300 Gus@700 Hal@800";

fn folders_of_version_8() -> Sandbox {
    let sandbox = Sandbox::new();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released/8-cluster.tar.gz");
    sandbox.shell(&format!("mkdir old && tar --extract --no-same-owner -C old -f {archive}"));
    sandbox
}

#[track_caller]
fn has_all_that_it_had(old: &Old) {
    let sandbox = &old.sandbox;
    for name in ["family-3", "pool-1", "cohort-1"] {
        sandbox.ok(&format!("fetch {} -o out --overwrite", old.json(name)["job"]));
        assert!(sandbox.vcf("out") == sandbox.vcf(&format!("old/{name}")), "{name} differs");
    }
    sandbox.fails(&format!("fetch {} -o none", old.json("family-2")["job"]), "job");
    let listed = sandbox.ok("data ls");
    for then in old.json("datasets")["datasets"].as_array().unwrap() {
        let mut all = listed["datasets"].as_array().unwrap().iter();
        let now = all.find(|now| now["name"] == then["name"]).expect("each is listed");
        for field in ["id", "owner", "files", "bytes"] {
            assert_eq!(now[field], then[field], "{field} of {}", then["name"]);
        }
    }
    assert!(says_the_same(&sandbox.ok("shares"), &old.json("shares")));
    assert_eq!(carriers(sandbox, "data:family"), FAMILY);
}

/// Runs a night that must read one file, and returns the samples that it calls changed.
#[track_caller]
fn night(sandbox: &Sandbox, run: &str, dataset: &str) -> String {
    let night = sandbox.ok(&format!("{run} --deliver changes -o night --overwrite data:{dataset}"));
    assert_eq!(night["report"]["store"]["used"]["new_files"], 1, "{}", night["report"]);
    sandbox.ok(&format!("fetch {} -o whole --overwrite", night["job"]));
    sandbox.shell("tail -n +3 night/changes.tsv | xargs").trim().into()
}

fn goes_on_without_its_read_files(prepare: fn(&Old)) {
    let Some(old) = Old::of_version(8) else { return };
    let sandbox = &old.sandbox;
    prepare(&old);
    sandbox.restart();
    has_all_that_it_had(&old);
    // The log now has entries of both versions.
    old.stop();
    sandbox.shell("sed -i /force-join/d cluster/scheduler-?.toml");
    sandbox.restart();
    until("the workers are back", || sandbox.workers_up() == 3);
    has_all_that_it_had(&old);

    for sample in ["S007", "S008"] {
        sandbox.ok(&format!("data add cohort old/later/{sample}.bam"));
        assert_eq!(
            night(sandbox, &format!("{COUNT} --genotypes"), "cohort"),
            format!("{sample} added")
        );
    }
    assert!(sandbox.vcf("whole") == sandbox.vcf("old/all-eight"));

    sandbox.shell("echo Ida,ida.sam,0 >>old/family.csv; echo Ida F >>old/sexes");
    sandbox.ok("data add family old/later/ida.sam");
    let small = "run variants --reference old/small.fa";
    let run = format!("{small} {CALLED} --sexes old/sexes --sample-sheet old/family.csv");
    assert_eq!(night(sandbox, &run, "family"), "Ida added");
    assert_eq!(carriers(sandbox, "data:family"), format!("{FAMILY} Ida@900"));
    sandbox.ok("data export family old/exported");
    assert_eq!(carriers(sandbox, "old/exported"), format!("{FAMILY} Ida@900"));

    sandbox.ok("data add pool old/later/ida.sam");
    night(sandbox, &format!("{small} --pooled"), "pool");
    assert_eq!(
        sandbox.shell("bcftools query -f '%POS ' whole/variants.vcf.gz"),
        "400 500 600 900 "
    );
}

#[test]
fn a_cluster_restarts_and_its_next_nights_read_only_new_files() {
    goes_on_without_its_read_files(|_| {});
}

#[test]
fn so_does_one_that_is_restored_from_its_backup() {
    goes_on_without_its_read_files(Old::keep_only_the_backup);
}

#[test]
fn so_does_one_whose_old_snapshot_is_sent_to_an_empty_scheduler() {
    goes_on_without_its_read_files(|old| _ = old.sandbox.shell("rm -r cluster/scheduler-2"));
}

/// The old members are gone, also from the trash, once a run has given their files new ones.
#[test]
fn its_backup_gets_the_counts_back_that_a_later_run_has_renamed() {
    let Some(old) = Old::of_version(8) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    let night = || {
        let run = format!(
            "run variants --reference old/small.fa {CALLED} --allow-unknown-sexes --sample-sheet new.csv \
             --allow-unused-lines --deliver changes --since none data:family"
        );
        carriers(sandbox, &sandbox.ok(&run)["job"].to_string())
    };
    let store = || sandbox.ok("data ls family")["stores"][0].take();
    sandbox.shell("sed 's/^Bea/P2/; s/^Cleo/P3/; s/^Gus/P7/; s/^Hal/P8/' old/family.csv > new.csv");
    assert_eq!(night(), "P2@200 P3@300 P7@700 P8@800");
    sandbox.ok("data drop family cleo.sam");
    for job in store()["versions"].as_array().unwrap() {
        sandbox.ok(&format!("data rm job-{job}"));
    }
    assert_eq!(night(), "P2@200 P7@700 P8@800");
    until("her counts have gone", || {
        let store = store();
        store["former_files"] == 0
            && store["files_to_erase"] == 0
            && store["summary_to_erase"] == false
    });
    sandbox.ok("admin purge");
    until("the trash is empty", || sandbox.trashed().is_empty());

    old.stop();
    old.keep_only_the_backup();
    sandbox.restart();
    sandbox.ok("data drop family cleo.sam");
    until("the store has found its members", || store()["lacking_files"] == 0);
    assert_eq!(night(), "P2@200 P7@700 P8@800");
    let finds = sandbox.shell("grep -rh 'takes in a batch' cluster --include '*.log' || true");
    assert!(!finds.is_empty(), "the backup's own batches were still there");
}

#[test]
fn each_folder_answers_as_it_did_and_reading_changes_none() {
    let sandbox = folders_of_version_8();
    let before = sandbox.shell("find old -type f | sort");
    for cohort in ["study", "clinic", "exported"] {
        sandbox.ok(&format!("cohort verify old/{cohort}"));
        sandbox.shell(&format!("sluice fetch old/{cohort} | cmp - old/{cohort}.vcf"));
    }
    assert_eq!(sandbox.shell("find old -type f | sort"), before);
    for cohort in ["study", "clinic", "exported"] {
        sandbox.ok(&format!("cohort update old/{cohort} --afresh"));
        sandbox.shell(&format!("sluice fetch old/{cohort} | cmp - old/{cohort}.vcf"));
    }
}

#[test]
fn the_readmes_cohort_grows() {
    let sandbox = folders_of_version_8();
    sandbox.shell("sluice cohort add old/study old/later/*.bam; sluice cohort update old/study");
    sandbox.shell("sluice cohort sweep old/study --keep 1; sluice cohort verify old/study");
    sandbox.ok("fetch old/study -o whole");
    assert!(sandbox.vcf("whole") == sandbox.vcf("old/all-eight"));
}

#[test]
fn a_folder_remembers_its_sheet_its_withdrawal_and_its_deliveries() {
    let sandbox = folders_of_version_8();
    sandbox.write("ida.csv", "sample,file\nZoe,ida.sam\n");
    sandbox.write("ida.sex", "Zoe F\n");
    sandbox.ok("cohort add old/clinic old/later/ida.sam --sample-sheet ida.csv --sexes ida.sex");
    assert_eq!(changes(&sandbox, "old/clinic"), "#since job-3 Zoe added");
    assert_eq!(carriers(&sandbox, "old/clinic"), format!("{FAMILY} Zoe@900"));

    sandbox.shell(r"sed 's/SM:Ida/SM:Ann/; s/900/950/g' old/later/ida.sam >ann.sam; sluice cohort add old/clinic ann.sam || true");
    sandbox.ok("cohort withdraw old/clinic Cleo");
    assert_eq!(changes(&sandbox, "old/clinic"), "#since job-4 Cleo withdrawn");
    assert_eq!(carriers(&sandbox, "old/clinic"), "Bea@200 Gus@700 Hal@800 Zoe@900");
    sandbox.shell("sluice cohort sweep old/clinic; sluice cohort verify old/clinic");
}

#[test]
fn an_export_is_imported_by_a_new_cluster() {
    let sandbox = folders_of_version_8();
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    sandbox.ok("data import family old/exported");
    sandbox.shell("sluice fetch data:family | cmp - old/exported.vcf");
}

#[test]
fn a_damaged_reference_is_named_and_stored_again() {
    let mut sandbox = folders_of_version_8();
    let cache = sandbox.path("cache");
    sandbox.set("SLUICE_CACHE", cache.to_string_lossy());
    sandbox.fails("cohort verify old/damaged", "damaged copy of its reference");
    sandbox.ok("cohort init old/damaged --reference old/reference.fa");
    sandbox.shell("rm -r cache old/reference.fa; sluice cohort verify old/damaged");
    sandbox
        .shell("sluice cohort add old/damaged old/later/*.bam; sluice cohort update old/damaged");
}

#[test]
fn withdrawals_pass_both_ways_to_an_export_that_has_moved_and_cannot_take_more_files() {
    let Some(old) = Old::of_version(8) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    sandbox.shell(
        "mv old/exported moved; sluice cohort add moved old/later/ida.sam --sexes <(echo Ida F)
         sed s/Ida/Joy/ old/later/ida.sam >ida.sam; sluice data add family ida.sam
         sluice cohort withdraw moved Gus --confirm; sluice data withdraw family Hal --confirm",
    );
    sandbox.fails("data export family moved", "has another file called ida.sam");
    assert_eq!(carriers(sandbox, "moved"), "Bea@200 Cleo@300 Ida@900");
    let files = sandbox.ok("data ls family")["files"].to_string();
    assert_eq!(
        ["cleo.sam", "one.sam", "pair.sam"].map(|name| files.contains(name)),
        [true, false, true]
    );
}

#[test]
fn the_nightly_reader_hears_of_a_withdrawal_though_a_colleague_is_the_first_after_the_upgrade() {
    let sandbox = folders_of_version_8();
    sandbox.ok("cohort withdraw old/clinic Cleo");
    changes(&sandbox, "old/clinic --user colleague");
    let told = changes(&sandbox, "old/clinic --user nightly");
    assert_eq!(told, "#since none Bea added Cleo withdrawn Gus added Hal added");
    assert_eq!(changes(&sandbox, "old/clinic --user nightly"), "#since job-5");
    assert_eq!(sandbox.ok("cohort sweep old/clinic")["has_untold_withdrawals"], false);
}
