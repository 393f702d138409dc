//! The cluster of `golden/released/7-cluster.sh`. None of its adopted files is where it was adopted.

use super::{COUNT, Old, says_the_same};
use crate::folders::{carriers, files_with};
use crate::sandbox::{Sandbox, until};
use serde_json::Value;

const JOBS: [&str; 9] = [
    "study-2",
    "study-3",
    "study-4",
    "family-1",
    "family-2",
    "pool-1",
    "swapped-1",
    "trusted-1",
    "monday",
];
const SMALL: &str = "run variants --reference old/small.fa";

#[track_caller]
fn has_all_that_it_had(old: &Old) {
    let sandbox = &old.sandbox;
    for name in JOBS {
        sandbox.ok(&format!("fetch {} -o out --overwrite", old.json(name)["job"]));
        assert!(sandbox.vcf("out") == sandbox.vcf(&format!("old/{name}")), "{name} differs");
    }
    for name in ["study-1", "expired"] {
        sandbox.fails(&format!("fetch {} -o none", old.json(name)["job"]), "job");
    }
    let listed = sandbox.ok("data ls");
    for then in old.json("datasets")["datasets"].as_array().unwrap() {
        let mut all = listed["datasets"].as_array().unwrap().iter();
        let now = all.find(|now| now["name"] == then["name"]).expect("each is listed");
        for field in ["id", "owner", "files", "bytes"] {
            assert_eq!(now[field], then[field], "{field} of {}", then["name"]);
        }
    }
    assert!(says_the_same(&sandbox.ok("shares"), &old.json("shares")));
    let shared = old.json("swapped-1")["job"].take();
    sandbox.ok(&format!(
        "--credential cluster/credentials/client-bob.pem fetch {shared} -o out --overwrite"
    ));
    assert!(sandbox.vcf("out") == sandbox.vcf("old/swapped-1"));
    sandbox.fails("--credential old/client-eve.pem data ls", "revoked");
    sandbox.ok("run wordcount data:fragile -o counts --overwrite");
    sandbox.shell("cut -f1 counts/part-* | sort -n | cmp - old/numbers");
}

#[track_caller]
fn assert_takes_in(night: &Value, files: u64) {
    assert_eq!(night["report"]["store"]["used"]["new_files"], files, "{}", night["report"]);
}

/// Runs a night that must read one file, and returns the samples that it calls changed.
#[track_caller]
fn night(sandbox: &Sandbox, run: &str, dataset: &str) -> String {
    let night = sandbox.ok(&format!("{run} --deliver changes -o night --overwrite data:{dataset}"));
    assert_takes_in(&night, 1);
    sandbox.ok(&format!("fetch {} -o whole --overwrite", night["job"]));
    sandbox.shell("tail -n +3 night/changes.tsv | xargs").trim().into()
}

/// Each column's name, and the positions at which it has reads.
fn reads_by_sample(sandbox: &Sandbox) -> String {
    let table = "bcftools query -f '[%SAMPLE %POS %DP\\n]' whole/variants.vcf.gz";
    sandbox
        .shell(&format!("{table} | awk '$3 > 0 {{ print $1, $2 }}' | sort | xargs"))
        .trim()
        .into()
}

fn goes_on_without_its_read_files(prepare: fn(&Old)) {
    let Some(old) = Old::of_version(7) else { return };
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

    // The first is a repeat, and the second brings back a sample that was withdrawn.
    sandbox.ok("data add study old/S004.bam old/S005.bam --token two-more");
    sandbox.ok("data add study old/S001.bam old/S006.bam");
    assert_eq!(night(sandbox, COUNT, "study"), "S006 added");
    sandbox.ok(&format!(
        "{COUNT} --cluster= -o expected old/S002.bam old/S003.bam old/S005.bam old/S006.bam"
    ));
    assert!(sandbox.vcf("whole") == sandbox.vcf("expected"));

    sandbox.ok("data add family old/ida.sam");
    sandbox.shell("echo Ida,ida.sam,0 >>old/family.csv");
    assert_eq!(
        night(sandbox, &format!("{SMALL} --sample-sheet old/family.csv"), "family"),
        "Ida added"
    );
    assert_eq!(reads_by_sample(sandbox), "Bea 200 Cleo 300 Ida 900");

    sandbox.ok("data add pool old/ida.sam");
    night(sandbox, &format!("{SMALL} --pooled"), "pool");
    assert_eq!(reads_by_sample(sandbox), "pooled 400 pooled 500 pooled 600 pooled 900");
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

/// A sum does not determine its terms, so the owner is asked before it is destroyed.
#[test]
fn a_withdrawal_from_a_file_that_was_pooled_says_what_it_costs() {
    let Some(old) = Old::of_version(7) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    sandbox.fails("data withdraw pool Dora", "those of sisters.sam in cohort store");
    sandbox.ok("data withdraw pool Fay");
    sandbox.ok("data add pool --replace old/sisters.sam");
    sandbox.ok("data withdraw pool Dora --confirm");
    night(sandbox, &format!("{SMALL} --pooled --since none"), "pool");
    assert_eq!(reads_by_sample(sandbox), "pooled 500");
}

#[test]
fn old_members_are_renamed_and_need_no_line_of_a_withdrawn_sample() {
    let Some(old) = Old::of_version(7) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    sandbox.shell("sed -i /Ann/d old/family.csv");
    for name in ["Bea", "Zita"] {
        sandbox.shell(&format!("sed -i s/Bea/{name}/ old/family.csv"));
        let run = format!("{SMALL} --sample-sheet old/family.csv --deliver changes data:family");
        let night = sandbox.ok(&run);
        assert_eq!(night["report"]["reused_files"], 2);
        sandbox.ok(&format!("fetch {} -o whole --overwrite", night["job"]));
        assert!(reads_by_sample(sandbox).contains(&format!("{name} 200")));
    }
}

/// The schedulers convert the catalog each for itself, so any of them must lead with the same.
#[test]
fn each_scheduler_converts_it_alike() {
    let Some(old) = Old::of_version(7) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    // Version 7 kept its sheet only in outputs.
    sandbox.fails("data withdraw swapped Gus", "not known whose reads");
    sandbox.write("swapped.csv", "sample,file\nGus,one.sam\nHal,two.sam\n");
    sandbox.ok("data relabel swapped --sample-sheet swapped.csv");
    sandbox.ok("data withdraw swapped Gus");
    let files = sandbox.ok("data ls swapped")["files"].take();
    assert!(
        files.to_string().contains("two.sam") && !files.to_string().contains("one.sam"),
        "{files}"
    );
    sandbox.signal(&sandbox.leader(), sluice::local_cluster::Signal::KILL);
    assert_eq!(sandbox.ok("data ls swapped")["files"][0]["name"], files[0]["name"]);
    assert_eq!(sandbox.ok("data ls swapped")["files"].as_array().unwrap().len(), 1);
}

#[test]
fn the_two_nights_of_the_readme_run_across_the_upgrade_and_after_it() {
    let Some(old) = Old::of_version(7) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    let run = format!("{COUNT} --genotypes --overwrite");
    sandbox.shell(&format!("sluice {run} --cluster= -o expected old/S00?.bam"));
    let tuesday = |dataset: &str| {
        sandbox.ok(&format!("data add {dataset} old/S007.bam old/S008.bam"));
        let night = sandbox.ok(&format!("{run} -o tuesday data:{dataset}"));
        assert!(sandbox.vcf("tuesday") == sandbox.vcf("expected"), "{dataset} differs");
        night
    };
    // The old release has run the first night.
    assert_takes_in(&tuesday("cohort"), 2);

    sandbox.shell("sluice data put again old/S00[1-6].bam");
    sandbox.ok(&format!("{run} -o monday data:again"));
    assert!(sandbox.vcf("monday") == sandbox.vcf("old/monday"));
    tuesday("again");
}

/// Version 7 has withdrawn Ann, and has kept the night that counted that sample.
#[test]
fn a_sample_that_was_withdrawn_before_the_upgrade_is_erased_when_its_last_version_expires() {
    let Some(old) = Old::of_version(7) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    let store = || sandbox.ok("data ls family")["stores"][0].take();
    assert_eq!(store()["former_files"], 1);
    sandbox.ok("admin keep-outputs 1s");
    until("it shows nothing to erase", || {
        let store = store();
        store["former_files"] == 0 && store["files_to_erase"] == 0
    });
    assert_eq!(store()["expired_files"], 0);
}

/// Version 7 has listed only the samples of a header, and has not recorded what the sheet made of them.
#[test]
fn an_export_has_the_names_of_the_sheet_and_none_that_is_withdrawn() {
    let Some(old) = Old::of_version(7) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    sandbox.fails("data export family study", "has not recorded whose reads");
    sandbox.ok(&format!("{SMALL} --sample-sheet old/family.csv --deliver changes data:family"));
    sandbox.ok("data export family study");
    assert_eq!(carriers(sandbox, "study"), carriers(sandbox, "data:family"));
    // A stored name follows its length.
    assert_eq!(files_with(sandbox, "\x03Ann"), [""; 0]);
}

#[test]
fn a_repeated_withdrawal_erases_the_id_of_a_read_group_that_version_7_withheld() {
    let Some(old) = Old::of_version(7) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    sandbox.ok("data withdraw family Ann --outputs");
    sandbox.ok(&format!(
        "{SMALL} --sample-sheet old/family.csv --deliver changes --since none data:family"
    ));
    until("it shows nothing to erase", || {
        let store = sandbox.ok("data ls family")["stores"][0].take();
        store["former_files"] == 0 && store["files_to_erase"] == 0
    });
    // In a file's record, a read group's ID comes before its sample's pseudonym.
    let search = r"LC_ALL=C grep -rlsaP '\x01[01].\x01withdrawn' cluster/worker-?/ || true";
    until("no worker has the ID", || sandbox.shell(search).is_empty());
}
