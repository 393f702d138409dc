//! A cohort store's blobs on real disks: through losses, drains, new workers, restores and erasures.

use crate::backup::wipe_and_restore;
use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;
use sluice_protocol::{DatasetSummary, StoreStatus};
use std::fs;

/// A committed night, and the VCF that one machine makes of its files.
pub struct Night {
    pub job: u64,
    vcf: Vec<u8>,
}

pub fn write_sample(sandbox: &Sandbox, name: &str) {
    let own = 100 * name.bytes().map(u32::from).sum::<u32>() % 9900;
    let reads = [(50, "C", "\tRG:Z:g"), (own + 51, "G", "\tRG:Z:g")];
    write_reads(sandbox, &format!("cohort/{name}.sam"), &format!("@RG\tID:g\tSM:{name}\n"), &reads);
}

pub fn found(sandbox: &Sandbox, samples: &[&str]) {
    samples.iter().for_each(|name| write_sample(sandbox, name));
    sandbox.ok("data put cohort cohort/*.sam");
}

pub fn add(sandbox: &Sandbox, name: &str) {
    write_sample(sandbox, name);
    sandbox.ok(&format!("data add cohort cohort/{name}.sam"));
}

pub fn withdraw(sandbox: &Sandbox, name: &str) {
    fs::remove_file(sandbox.path(&format!("cohort/{name}.sam"))).unwrap();
    sandbox.ok(&format!("data drop cohort {name}.sam"));
}

#[track_caller]
pub fn night(sandbox: &Sandbox) -> Night {
    let run = format!("run {VARIANTS} --overwrite");
    let job =
        sandbox.ok(&format!("{run} --deliver changes -o changes data:cohort"))["job"].as_u64();
    sandbox.ok(&format!("{run} --cluster= -o here cohort/*.sam"));
    Night { job: job.unwrap(), vcf: sandbox.vcf("here") }
}

impl Night {
    #[track_caller]
    pub fn reads_back(&self, sandbox: &Sandbox) {
        sandbox.ok(&format!("fetch {} -o fetched --overwrite", self.job));
        assert!(sandbox.vcf("fetched") == self.vcf, "job {} differs", self.job);
    }

    pub fn remove(self, sandbox: &Sandbox) {
        sandbox.ok(&format!("data rm job-{}", self.job));
    }
}

pub fn store(sandbox: &Sandbox) -> StoreStatus {
    serde_json::from_value(sandbox.ok("data ls cohort")["stores"][0].take()).unwrap()
}

#[track_caller]
pub fn until_at_rest(sandbox: &Sandbox, copies: u32) {
    until("the store is at rest", || {
        let store = store(sandbox);
        (store.copies, store.moving_ranges, store.files_to_erase, store.summary_to_erase)
            == (copies, 0, 0, false)
    });
}

/// The workers' files that have this text.
pub fn files_with(sandbox: &Sandbox, workers: &str, text: &str) -> String {
    sandbox.shell(&format!("grep -rlsa {text} cluster/worker-{workers}/ || true"))
}

#[test]
fn versions_outlast_a_rack_move_to_new_workers_and_leave_one_that_drains() {
    let sandbox = Sandbox::with_cluster("--workers 6 --threads 1 --schedulers 1");
    sandbox.shell(
        "for n in 1 2 3 4 5 6; do echo \"rack = 'r$((n % 3))'\" >> cluster/worker-$n.toml; done",
    );
    sandbox.reconfigure_workers("");
    found(&sandbox, &["Ada", "Bea"]);
    let first = night(&sandbox);
    for worker in ["worker-1", "worker-4"] {
        sandbox.signal(worker, Signal::KILL);
        fs::remove_dir_all(sandbox.path(&format!("cluster/{worker}"))).unwrap();
    }
    first.reads_back(&sandbox);
    add(&sandbox, "Cleo");
    let second = night(&sandbox);
    until_at_rest(&sandbox, 3);

    sandbox.restart();
    until("ranges have moved to the empty workers", || {
        let workers = sandbox.nodes().workers;
        workers[0].stored_bytes > 0 && workers[3].stored_bytes > 0
    });
    until_at_rest(&sandbox, 3);
    sandbox.ok("admin drain worker-2");
    until("it is drained", || sandbox.nodes().workers[1].drained);
    for worker in ["worker-2", "worker-3", "worker-6"] {
        sandbox.signal(worker, Signal::KILL);
    }
    first.reads_back(&sandbox);
    second.reads_back(&sandbox);
}

#[test]
fn a_version_is_fetched_while_its_ranges_move() {
    let sandbox = Sandbox::with_cluster("--workers 5 --threads 1 --schedulers 1");
    found(&sandbox, &["Ada", "Bea"]);
    let first = night(&sandbox);
    for (index, worker) in ["worker-1", "worker-2"].into_iter().enumerate() {
        sandbox.ok(&format!("admin drain {worker}"));
        until("it is drained", || {
            let said = sandbox.shell("sluice fetch 1 -o fetched --overwrite 2>&1");
            assert!(
                sandbox.vcf("fetched") == first.vcf && !said.contains("this machine"),
                "{said}"
            );
            sandbox.nodes().workers[index].drained
        });
    }
}

#[test]
fn a_withdrawn_sample_leaves_every_disk_with_her_last_version() {
    const HER: &str = "Wilhelmina";
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", HER]);
    let first = night(&sandbox);
    first.reads_back(&sandbox);
    sandbox.ok("fetch 1 --deliver changes --download -o downloaded");
    for number in 0..8 {
        add(&sandbox, &format!("Later{number}"));
        night(&sandbox).remove(&sandbox);
    }
    until("batches are merged", || store(&sandbox).batches < 9);
    withdraw(&sandbox, HER);
    let withdrawal = night(&sandbox);
    assert!(sandbox.shell("cat changes/changes.tsv").contains(HER));
    until_at_rest(&sandbox, 3);
    assert_eq!(store(&sandbox).former_files, 1);
    first.reads_back(&sandbox);

    sandbox.signal("worker-3", Signal::KILL);
    first.remove(&sandbox);
    withdrawal.remove(&sandbox);
    until_at_rest(&sandbox, 2);
    until("she has left the workers that are up", || files_with(&sandbox, "[12]", HER).is_empty());
    assert_eq!(store(&sandbox).workers_to_catch_up, ["worker-3"]);
    assert_ne!(files_with(&sandbox, "3", HER), "", "the search cannot find her");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    until("she has left the other too", || files_with(&sandbox, "3", HER).is_empty());
    let last = night(&sandbox);

    let removal = format!("data rm cohort --store {}", store(&sandbox).id);
    sandbox.fails(&removal, "needs this store");
    last.reads_back(&sandbox);
    last.remove(&sandbox);
    sandbox.ok(&removal);
    sandbox.ok("data rm cohort");
    until("nothing is left", || sandbox.blobs().is_empty() && sandbox.trashed().is_empty());
}

#[test]
fn a_backup_finds_its_versions_after_a_merge_and_its_store_heals_after_an_erasure() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea"]);
    let first = night(&sandbox);
    sandbox.ok("admin backup early");
    for number in 0..8 {
        add(&sandbox, &format!("Later{number}"));
        night(&sandbox);
    }
    until("batches are merged", || store(&sandbox).batches < 9 && !sandbox.trashed().is_empty());
    wipe_and_restore(&sandbox, "early");
    sandbox.shell("rm cohort/Later*");
    first.reads_back(&sandbox);

    withdraw(&sandbox, "Bea");
    first.remove(&sandbox);
    until("she is erased", || store(&sandbox).former_files == 0);
    until_at_rest(&sandbox, 3);
    // The merged batch that was set aside has her too.
    sandbox.ok("admin purge");
    until("that is gone", || files_with(&sandbox, "?", "Later0").is_empty());
    wipe_and_restore(&sandbox, "early");
    sandbox.ok("data drop cohort Bea.sam");
    until("the store has found the rewritten batch", || store(&sandbox).batches == 2);
    assert_eq!(store(&sandbox).lacking_files, 0);
    let all: Vec<DatasetSummary> =
        serde_json::from_value(sandbox.ok("data ls")["datasets"].take()).unwrap();
    assert_eq!((all[1].name.as_str(), all[1].copies), ("job-1", 0));
    sandbox.ok("data rm job-1");
    sandbox.ok(&format!("run {VARIANTS} --deliver changes --since none -o anew data:cohort"));
    night(&sandbox).reads_back(&sandbox);
    until_at_rest(&sandbox, 3);
}

#[test]
fn a_night_that_finds_every_copy_gone_takes_its_files_in_again() {
    let renamed = "Ada\twithdrawn\nAnn\tadded\n";
    for (sheet, told) in [("", ""), ("--sample-sheet sheet", renamed)] {
        let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
        found(&sandbox, &["Ada", "Bea"]);
        let uploads = sandbox.blobs();
        let first = night(&sandbox);
        until_at_rest(&sandbox, 3);
        // A worker that ran could have its copy repaired before the others are gone.
        sandbox.signal("worker", Signal::STOP);
        for blob in sandbox.blobs() {
            if uploads.iter().all(|upload| upload.file_name() != blob.file_name()) {
                fs::remove_file(blob).unwrap();
            }
        }
        sandbox.signal("worker", Signal::CONT);
        sandbox.write("sheet", "file,sample\nAda.sam,Ann\nBea.sam,Bea\n");
        sandbox.ok(&format!("run {VARIANTS} {sheet} --deliver changes -o lost data:cohort"));
        assert_eq!((store(&sandbox).files, store(&sandbox).former_files), (2, 2));
        let changes = sandbox.shell("cat lost/changes.tsv");
        assert_eq!(changes, format!("#since\tjob-1\nsample\tchange\n{told}"));
        first.remove(&sandbox);
        night(&sandbox).reads_back(&sandbox);
        until_at_rest(&sandbox, 3);
    }
}

#[test]
fn without_room_changes_are_refused_and_the_whole_vcf_is_not() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", "Bea", "Cleo"]);
    sandbox.ok("admin store-copies 2");
    let first = night(&sandbox);
    until_at_rest(&sandbox, 2);
    add(&sandbox, "Dora");
    for room in ["1kB", "0"] {
        sandbox.ok(&format!("admin store-room {room}"));
        assert!(store(&sandbox).no_room.is_some());
        sandbox.fails(
            &format!("run {VARIANTS} --deliver changes -o refused data:cohort"),
            "store-room",
        );
        sandbox.ok(&format!("run {VARIANTS} --overwrite -o whole data:cohort"));
    }
    first.reads_back(&sandbox);
    assert_eq!((store(&sandbox).files, store(&sandbox).lacking_files), (3, 1));
}
