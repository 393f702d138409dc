//! The disks and the backups of clusters that spoke versions 3 to 8. `golden/released/N-cluster.sh`
//! made each, and says what it holds. Some of that is in a snapshot, and the rest in the log.

mod guesses;
mod unknowns;
mod version_7;
mod version_8;
mod withheld;

use crate::sandbox::{Sandbox, has_tool, until};
use parquet::file::reader::{FileReader, SerializedFileReader};
use serde_json::Value;
use sluice::local_cluster::Signal;
use std::fs;

const COUNT: &str = "run variants --reference old/reference.fa";

/// The name, the schema and every row of each file in a folder.
fn parquet_text(sandbox: &Sandbox, folder: &str) -> String {
    let text_of = |name: String| {
        let file = SerializedFileReader::try_from(&*sandbox.path(folder).join(&name)).unwrap();
        let schema = format!("{name} {:?}", file.metadata().file_metadata().schema());
        schema + &String::from_iter(file.into_iter().map(|row| row.unwrap().to_string()))
    };
    sandbox.names(folder).into_iter().map(text_of).collect()
}

/// A cluster with the disks of an old one. What the old program fetched and listed is in `old/`.
struct Old {
    sandbox: Sandbox,
    version: u8,
}

impl Old {
    /// It is stopped. From version 4 on, each node will start with a `/mnt` of its own, where the
    /// adopted files lay.
    fn of_version(version: u8) -> Option<Old> {
        let unshare = "unshare --user --map-root-user --mount";
        if version > 3 && !has_tool(&format!("{unshare} mount --bind /tmp /mnt")) {
            return None;
        }
        let nodes =
            if version > 3 { "--schedulers 3 --workers 3" } else { "--schedulers 1 --workers 2" };
        let mut sandbox = Sandbox::with_cluster(&format!("{nodes} --threads 1"));
        sandbox.set("SLUICE_USER", "uid-0");
        let old = Old { sandbox, version };
        old.stop();
        let sandbox = &old.sandbox;
        let archive = format!(
            "{}/../../golden/released/{version}-cluster.tar.gz",
            env!("CARGO_MANIFEST_DIR")
        );
        sandbox.shell(&format!("mkdir old && tar --extract --no-same-owner -C old -f {archive}"));
        sandbox.shell("for it in old/cluster/*; do rm -r ${it#old/} && mv $it cluster; done");
        if version > 3 {
            let (files, program) = (sandbox.path("old/mnt"), env!("CARGO_BIN_EXE_sluice"));
            let start = format!("mount --bind {files:?} /mnt && exec {program:?} \"$@\"");
            sandbox.write(
                "node.txt",
                format!("#!/bin/sh\nexec {unshare} sh -c '{start}' sh \"$@\"\n"),
            );
            // A program cannot be run while a child of another test's thread still has it open for writing.
            sandbox.shell("install node.txt node");
            let mut record = old.json("../cluster/sluice-cluster");
            record["program"] = sandbox.path("node").to_str().into();
            sandbox.write("cluster/sluice-cluster.json", record.to_string());
        }
        // Since version 7 a scheduler notices that its folder was copied to another address.
        if version > 6 {
            sandbox.shell("sed -i '1i force-join = true' cluster/scheduler-?.toml");
        }
        Some(old)
    }

    fn stop(&self) {
        ["scheduler", "worker"].iter().for_each(|kind| self.sandbox.signal(kind, Signal::KILL));
    }

    fn keep_only_the_backup(&self) {
        self.sandbox.shell("sed -i /force-join/d cluster/scheduler-?.toml");
        let setting = format!("restore = {:?}", self.sandbox.path("old/backup"));
        self.sandbox.shell(&format!(
            "rm -r cluster/scheduler-?; echo '{setting}' | tee -a cluster/scheduler-?.toml"
        ));
    }

    fn json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.sandbox.path(&format!("old/{name}.json"))).unwrap())
            .unwrap()
    }

    /// The workers had been drained, so that the last job stayed unfinished.
    fn undrain(&self) {
        let workers = if self.version > 3 { 3 } else { 2 };
        (1..=workers)
            .for_each(|worker| _ = self.sandbox.ok(&format!("admin undrain worker-{worker}")));
    }

    /// The id of the `nth` job. A cold start made those of version 5 jump.
    fn job(&self, nth: u64) -> u64 {
        match (self.version, nth) {
            (5, 8) => self.json("unfinished")["job"].as_u64().unwrap(),
            (5, _) => self.json(&format!("job-{nth}"))["job"].as_u64().unwrap(),
            _ => nth,
        }
    }

    /// How many jobs had committed.
    fn outputs(&self) -> u64 {
        [3, 6, 7][usize::from(self.version - 3)]
    }

    #[track_caller]
    fn is_whole(&self) {
        let sandbox = &self.sandbox;
        for nth in 1..=self.outputs() {
            sandbox.ok(&format!("fetch {} -o out --overwrite", self.job(nth)));
            let read = |folder: &str| match (self.version, nth) {
                (3, 3) => parquet_text(sandbox, &format!("{folder}/variants.parquet")).into(),
                _ => sandbox.vcf(folder),
            };
            assert!(read("out") == read(&format!("old/job-{nth}")), "job {nth} differs");
        }
        sandbox.ok("fetch 1 --regions one:4 --samples b -o some --overwrite");
        let some = String::from_utf8(sandbox.vcf("some")).unwrap();
        assert!(
            some.contains("FORMAT\tb\none\t4\t") && some.ends_with("\t5:0,5:0,5:0,0\n"),
            "{some}"
        );
        for name in ["text", "numbers"].iter().take(if self.version > 3 { 2 } else { 1 }) {
            sandbox.ok(&format!("data get {name} -o copy --overwrite"));
            assert!(sandbox.parts("copy") == fs::read(sandbox.path("old").join(name)).unwrap());
        }
        // After a restore of version 5, only the workers know of the last withdrawals.
        until("the shares are as they were", || {
            says_the_same(&sandbox.ok("shares"), &self.json("shares"))
        });
        if self.version > 3 {
            self.lists_its_data_sets();
        }
        if self.version > 4 {
            sandbox.ok(
                "--credential cluster/credentials/client-bob.pem data get text -o bobs --overwrite",
            );
            for user in ["eve", "mallory"] {
                sandbox.fails(&format!("--credential old/client-{user}.pem data ls"), "revoked");
            }
        }
    }

    fn lists_its_data_sets(&self) {
        for old in self.json("datasets")["datasets"].as_array_mut().unwrap() {
            let name = old["name"].as_str().unwrap().to_owned();
            let mut take = |key| old.as_object_mut().unwrap().remove(key).unwrap().as_u64();
            let (copies, wanted) = match (take("copies"), take("wanted_copies")) {
                // Its files were never hashed, and unpacking them has changed their times.
                (_, wanted) if name == "trusted" => (None, wanted),
                // These had the old default of two, and no adopted files.
                _ if name == "text" || name.starts_with("job-") => (Some(3), Some(3)),
                both => both,
            };
            if name == "trusted" {
                old["differing_files"] = old["files"].clone();
            }
            until(&format!("{old} is listed"), || {
                let listed = self.sandbox.ok("data ls");
                listed["datasets"].as_array().unwrap().iter().any(|new| {
                    says_the_same(new, old)
                        && new["copies"].as_u64() >= copies
                        && new["wanted_copies"].as_u64() >= wanted
                })
            });
            let files = self.sandbox.ok(&format!("data ls {name}"));
            assert!(
                says_the_same(&files, &self.json(&format!("files-{name}"))),
                "{name} has {files}"
            );
        }
        self.sandbox.fails("data ls removed", "removed");
    }

    /// The old catalog did not say which data sets were an operator's, and so rest on no share.
    fn checks_the_right_to_adopted_files(&self) {
        let sandbox = &self.sandbox;
        let count = format!("--credential cluster/credentials/client-ada.pem {COUNT}");
        sandbox.ok(&format!("{count} data:adas"));
        sandbox.fails(&format!("{count} data:adas-withdrawn"), "not shared with its owner");
        for operators in ["reads", "lazy"] {
            sandbox.ok(&format!("share data:{operators} ada"));
            sandbox.ok(&format!("{count} data:{operators}"));
            sandbox.ok(&format!("unshare data:{operators} ada"));
        }
    }

    /// Adopted files can be read only by jobs. Those may use what the old program kept, or may not.
    #[track_caller]
    fn counts_its_data_sets_right(&self) {
        let sandbox = &self.sandbox;
        if self.version > 4 {
            self.checks_the_right_to_adopted_files();
        }
        let all = [("reads", "bcd"), ("eager", "abc"), ("lazy", "cd"), ("second-lazy", "ab")];
        for (name, samples) in all.into_iter().filter(|_| self.version > 3) {
            let files =
                String::from_iter(samples.chars().map(|sample| format!(" old/{sample}.bam")));
            sandbox.ok(&format!("{COUNT} --cluster= -o expected --overwrite {files}"));
            for reuse in ["all", "pileups", "none"] {
                sandbox.ok(&format!("{COUNT} --reuse {reuse} -o out --overwrite data:{name}"));
                assert!(
                    sandbox.vcf("out") == sandbox.vcf("expected"),
                    "{name} differs with {reuse}"
                );
            }
        }
    }
}

/// Whether `new` says all that `old` said. It may have further fields.
fn says_the_same(new: &Value, old: &Value) -> bool {
    match (new, old) {
        // Version 5 said in other words that no worker was absent.
        _ if *old == serde_json::json!({ "down": [], "unmounted": [], "never_joined": 0 }) => {
            *new == serde_json::json!({ "workers": [], "unnamed": 0 })
        }
        (_, Value::Object(old)) => old.iter().all(|(key, old)| says_the_same(&new[key], old)),
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| says_the_same(new, old))
        }
        _ => new == old,
    }
}

fn restarts_with_all_that_it_had(version: u8) {
    let Some(old) = Old::of_version(version) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    assert_eq!(sandbox.nodes().slots, 7);
    let audit = sandbox.ok("audit --last 1000");
    for entry in old.json("audit")["entries"].as_array().unwrap() {
        let mut entries = audit["entries"].as_array().unwrap().iter();
        assert!(entries.any(|new| says_the_same(new, entry)), "{entry} is gone");
    }

    old.undrain();
    let unfinished = old.job(old.outputs() + 1);
    sandbox.ok(&format!("wait {unfinished} -o counts"));
    assert_eq!(sandbox.parts("counts"), b"be\t2\nnot\t1\nor\t1\nto\t2\n");
    // Their tokens are remembered, so these change nothing.
    assert_eq!(sandbox.ok("submit wordcount --token unfinished data:text")["job"], unfinished);
    if version > 3 {
        sandbox.ok("data add reads old/c.bam --token one-more");
    }
    if version > 4 {
        sandbox.ok("data put reads old/a.bam old/b.bam --token reads");
    }
    old.is_whole();
    old.counts_its_data_sets_right();

    // The log now has entries of both versions.
    old.stop();
    sandbox.restart();
    old.is_whole();
    sandbox.ok("data drop reads b.bam");
    let left = sandbox.ok("data ls reads")["files"].to_string();
    assert!(left.contains(".bam") && !left.contains("b.bam"), "{left}");
    // The later versions' data sets of that name have adopted files, which cannot be downloaded.
    if version == 3 {
        sandbox.ok("data get reads -o reads");
        assert_eq!(sandbox.names("reads"), ["a.bam"]);
    }
}

fn is_restored_from_its_backup(version: u8) {
    let Some(old) = Old::of_version(version) else { return };
    old.keep_only_the_backup();
    old.sandbox.restart();
    old.is_whole();
    old.counts_its_data_sets_right();
}

fn takes_a_scheduler_with_an_empty_disk(version: u8) {
    let Some(old) = Old::of_version(version) else { return };
    old.sandbox.shell("rm -r cluster/scheduler-2");
    old.sandbox.restart();
    old.undrain();
    until("it has joined", || old.sandbox.nodes().schedulers.iter().all(|scheduler| scheduler.up));
    old.is_whole();
}

#[test]
fn a_cluster_of_version_3_restarts_with_all_that_it_had() {
    restarts_with_all_that_it_had(3);
}

#[test]
fn a_cluster_of_version_4_restarts_with_all_that_it_had() {
    restarts_with_all_that_it_had(4);
}

#[test]
fn a_cluster_of_version_5_restarts_with_all_that_it_had() {
    restarts_with_all_that_it_had(5);
}

#[test]
fn a_backup_of_version_3_can_be_restored() {
    is_restored_from_its_backup(3);
}

#[test]
fn a_backup_of_version_4_can_be_restored() {
    is_restored_from_its_backup(4);
}

#[test]
fn a_backup_of_version_5_can_be_restored() {
    is_restored_from_its_backup(5);
}

#[test]
fn a_scheduler_with_an_empty_disk_joins_a_cluster_of_version_4() {
    takes_a_scheduler_with_an_empty_disk(4);
}

#[test]
fn a_scheduler_with_an_empty_disk_joins_a_cluster_of_version_5() {
    takes_a_scheduler_with_an_empty_disk(5);
}

#[test]
fn an_upload_of_version_4_is_not_counted_beside_its_source() {
    let Some(old) = Old::of_version(4) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    old.undrain();
    sandbox.shell("ln old/text link; tr o u <link >other");
    sandbox.ok("data put again link");
    for source in ["old/text", "link", "data:again"] {
        sandbox.fails(&format!("run wordcount data:text {source}"), "may be given twice");
    }
    sandbox.ok("run wordcount data:text other");
    // The refusal's advice, for two files that are equal.
    sandbox.shell("mkdir new; cp link new/text");
    sandbox.ok("data rm text");
    sandbox.ok("data put text new/text");
    sandbox.ok("run wordcount data:text link");
}

fn goes_on_with_its_store_its_withdrawal_and_its_stand_in(prepare: fn(&Old)) {
    let Some(old) = Old::of_version(6) else { return };
    let sandbox = &old.sandbox;
    prepare(&old);
    sandbox.restart();
    for nth in 2..=4 {
        let job = old.json(&format!("job-{nth}"))["job"].take();
        sandbox.ok(&format!("fetch {job} -o out-{nth}"));
        assert!(sandbox.vcf(&format!("out-{nth}")) == sandbox.vcf(&format!("old/job-{nth}")));
    }
    sandbox.fails("--credential old/client-eve.pem data ls", "revoked");
    sandbox.ok("run wordcount data:fragile -o counts");
    sandbox.shell("cut -f1 counts/part-* | sort -n | cmp - old/numbers");

    // The first is a repeat, and the second brings back a person who was withdrawn.
    sandbox.ok("data add cohort old/S004.bam old/S005.bam --token two-more");
    sandbox.ok("data add cohort old/S001.bam old/S006.bam");
    sandbox.ok(&format!("{COUNT} --deliver changes -o night data:cohort"));
    let changed = sandbox.shell("grep -o 'S00.' night/changes.tsv");
    assert_eq!(changed.trim(), "S006");
    sandbox.ok("fetch data:cohort -o whole");
    sandbox.shell(&format!("sluice {COUNT} --cluster= -o expected old/S00[2356].bam"));
    assert!(sandbox.vcf("whole") == sandbox.vcf("expected"));
}

#[test]
fn a_cluster_of_version_6_restarts_with_all_that_it_had() {
    goes_on_with_its_store_its_withdrawal_and_its_stand_in(|_| {});
}

#[test]
fn a_backup_of_version_6_can_be_restored() {
    goes_on_with_its_store_its_withdrawal_and_its_stand_in(Old::keep_only_the_backup);
}

#[test]
fn a_backup_of_version_6_takes_back_a_stand_in_that_was_made_after_it() {
    goes_on_with_its_store_its_withdrawal_and_its_stand_in(|old| {
        crate::backup::alter(&old.sandbox, "old/backup", |meta| {
            meta.stand_ins = Default::default()
        });
        old.keep_only_the_backup();
    });
}

#[test]
fn a_withdrawal_is_told_though_it_has_removed_the_last_night_of_version_6() {
    let Some(old) = Old::of_version(6) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    sandbox.ok("data withdraw cohort S002 --outputs");
    crate::adding_up::until_erased(sandbox);
    sandbox.ok(&format!("{COUNT} --deliver changes -o night data:cohort"));
    assert_eq!(sandbox.shell("grep S00 night/changes.tsv"), "S002\twithdrawn\n");
}

#[test]
fn a_withdrawal_removes_the_outputs_of_version_4() {
    let Some(old) = Old::of_version(4) else { return };
    let sandbox = &old.sandbox;
    sandbox.restart();
    old.undrain();
    let job = sandbox.ok("run variants --reference old/reference.fa data:reads")["job"].take();
    sandbox.ok(&format!("data withdraw reads b --outputs --names-of {job}"));
    sandbox.fails("fetch 1 -o out", "removed");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "--since none"]
fn changes_are_counted_from_a_night_of_version_3() {
    let old = Old::of_version(3).expect("it needs no namespaces");
    old.sandbox.restart();
    old.undrain();
    old.sandbox.write("old/reference.fa", ">one\nAAAAAAAAAA\n");
    old.sandbox.ok(&format!("{COUNT} --deliver changes --since 1 -o night data:reads"));
}
