//! Losing more than one machine: every scheduler's disk, or two workers within seconds.

use crate::sandbox::{Sandbox, until};
use serde_json::Value;
use sluice::local_cluster::Signal;
use std::collections::BTreeSet;
use std::fs;
use std::io::BufRead;
use std::path::PathBuf;
use std::time::Duration;

/// Writes a file of `count` different words, and returns what `wordcount` makes of it.
fn write_words(sandbox: &Sandbox, name: &str, count: usize) -> Vec<u8> {
    let words = || (0..count).map(|index| format!("{name}{index:07}"));
    sandbox.write(name, String::from_iter(words().map(|word| word + "\n")));
    String::from_iter(words().map(|word| word + "\t1\n")).into_bytes()
}

#[track_caller]
fn reads_back(sandbox: &Sandbox, dataset: &str, expected: &[u8]) {
    sandbox.ok(&format!("data get {dataset} -o copy --overwrite"));
    assert!(sandbox.parts("copy") == expected, "{dataset} differs");
}

/// Makes a backup look as if it had been taken at a moment that a test cannot hit.
pub fn alter(
    sandbox: &Sandbox,
    backup: &str,
    change: impl FnOnce(&mut sluice_coordinator::MetaState),
) {
    let mut meta =
        sluice_migrations::read_backup(&fs::read(sandbox.path(backup)).unwrap()).unwrap();
    change(&mut meta);
    fs::write(sandbox.path(backup), meta.to_backup().unwrap()).unwrap();
}

/// Destroys every scheduler's disk, and starts them again from a backup. The workers keep running.
pub fn wipe_and_restore(sandbox: &Sandbox, backup: &str) {
    sandbox.signal("scheduler", Signal::KILL);
    for id in 1..=3 {
        fs::remove_dir_all(sandbox.path(&format!("cluster/scheduler-{id}"))).unwrap();
        let config = sandbox.path(&format!("cluster/scheduler-{id}.toml"));
        let text = fs::read_to_string(&config).unwrap();
        let others = text.split("restore =").next().unwrap();
        fs::write(config, format!("{others}\nrestore = {:?}\n", sandbox.path(backup))).unwrap();
    }
    sandbox.restart();
}

#[test]
fn a_backup_brings_back_all_that_it_knew_and_destroys_nothing_newer() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    // The workers must have seen a later term than the restored schedulers will start with.
    for _ in 0..2 {
        sandbox.signal(&sandbox.leader(), Signal::KILL);
        sandbox.restart();
    }
    let term = sandbox.nodes().term;
    let [old, new] = ["old", "new"].map(|name| write_words(&sandbox, name, 50_000));
    let text = |name| fs::read(sandbox.path(name)).unwrap();
    sandbox.ok("data put --copies 2 old --block-size 100kB old");
    sandbox.ok("run wordcount --copies 2 --token first data:old");
    let known_blobs = sandbox.blobs().len();
    sandbox.signal("worker", Signal::STOP);
    sandbox.ok("submit wordcount --copies 2 data:old");
    sandbox.ok("admin backup older");
    sandbox.signal("worker", Signal::CONT);
    sandbox.ok("wait 2");
    sandbox.ok("data put --copies 2 new --block-size 100kB new");
    sandbox.ok("run wordcount --copies 2 data:new");
    sandbox.ok("admin backup newer");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.fails("admin backup hers --credential cluster/credentials/client-ada.pem", "operator");
    let all_blobs = sandbox.blobs().len();

    wipe_and_restore(&sandbox, "older");
    assert!(sandbox.nodes().term < term, "the test did not make the term go back");
    reads_back(&sandbox, "old", &text("old"));
    reads_back(&sandbox, "job-1", &old);
    assert_eq!(sandbox.ok("run wordcount --copies 2 --token first data:old")["job"], 1);
    sandbox.fails("wait 2", "backup");
    sandbox.fails("data get new -o lost", "no data set");
    let job = sandbox.ok("run wordcount --copies 2 -o out new")["job"].as_u64().unwrap();
    assert!(job > 3 && sandbox.parts("out") == new);
    // Once this output is gone, the leader has had its chance to delete the newer blobs too.
    sandbox.ok(&format!("data rm job-{job}"));
    until("the removed blobs are gone", || sandbox.blobs().len() <= all_blobs);
    assert_eq!((sandbox.blobs().len(), sandbox.set_aside()), (all_blobs, all_blobs - known_blobs));

    // The setting that was left behind must not undo later changes at the next start.
    sandbox.ok("admin slots 7");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    assert_eq!(sandbox.nodes().slots, 7);

    wipe_and_restore(&sandbox, "newer");
    reads_back(&sandbox, "new", &text("new"));
    reads_back(&sandbox, "job-2", &old);
    reads_back(&sandbox, "job-3", &new);
    assert_eq!(sandbox.set_aside(), 0);
}

pub fn copies(sandbox: &Sandbox, name: &str) -> Value {
    let listing = sandbox.ok("data ls");
    let mut datasets = listing["datasets"].as_array().unwrap().iter();
    datasets.find(|dataset| dataset["name"] == name).unwrap()["copies"].clone()
}

#[test]
fn three_copies_survive_two_machines_that_are_lost_four_seconds_apart() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 5 --schedulers 1");
    let counts = write_words(&sandbox, "text", 200_000);
    sandbox.ok("data put two --copies 2 --block-size 10kB text");
    sandbox.ok("data put three --copies 3 --block-size 10kB --token t text");
    sandbox.fails("data put three --block-size 10kB --token t text", "copies");
    sandbox.ok("run wordcount --copies 3 --reducers 5 data:three");
    assert_eq!(["two", "three", "job-1"].map(|name| copies(&sandbox, name)), [2, 3, 3]);

    // Of all pairs of workers, lose the one that has most blobs in common.
    let held = |worker: u32| sandbox.names(&format!("cluster/worker-{worker}/blobs"));
    let pairs = (1..=5).flat_map(|first| (1..first).map(move |second| (first, second)));
    let in_common = |(first, second): &(u32, u32)| {
        let others = held(*second);
        held(*first).iter().filter(|blob| others.contains(blob)).count()
    };
    let (first, second) = pairs.max_by_key(in_common).unwrap();
    sandbox.signal(&format!("worker-{first}"), Signal::KILL);
    std::thread::sleep(Duration::from_secs(4));
    sandbox.signal(&format!("worker-{second}"), Signal::KILL);

    reads_back(&sandbox, "three", &fs::read(sandbox.path("text")).unwrap());
    reads_back(&sandbox, "job-1", &counts);
    until("both are missed", || sandbox.workers_up() == 3);
    until("all is on three machines again", || {
        ["three", "job-1"].map(|name| copies(&sandbox, name)) == [3, 3]
    });
    // On an overloaded host the repair may have won the race, so this is not asserted.
    println!("the data set with two copies now has {}", copies(&sandbox, "two"));
}

#[test]
fn a_backup_has_a_data_set_as_it_was_between_two_edits() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    let [_, kept, _] = ["dropped", "kept", "newer"].map(|name| write_words(&sandbox, name, 100));
    sandbox.ok("data put --copies 2 text dropped kept");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("submit wordcount --copies 2 data:text");
    // The backup still has this file, for the job that the restore will fail.
    sandbox.ok("data drop text dropped --token first");
    sandbox.ok("admin backup older");
    sandbox.restart();
    sandbox.ok("data add text newer");
    wipe_and_restore(&sandbox, "older");

    sandbox.ok("data drop text dropped --token first");
    sandbox.ok("run wordcount --copies 2 -o out data:text");
    assert!(sandbox.parts("out") == kept);
    until("the newer file is set aside", || sandbox.set_aside() >= 2);
}

#[test]
fn files_that_are_added_again_stay_in_an_earlier_backup() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    let [a, b, _] = ["a", "b", "c"].map(|name| write_words(&sandbox, name, 3000));
    sandbox.ok("data put text --block-size 10kB a b");
    sandbox.ok("admin backup older");
    for how in ["a b c", "a --replace", "b --remove b", "a b --block-size 7kB"] {
        sandbox.ok(&format!("data add text {how}"));
    }
    // A block that lacks a copy for now keeps its blob too.
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.ok("data add text a b");
    sandbox.restart();

    wipe_and_restore(&sandbox, "older");
    assert_ne!(copies(&sandbox, "text"), 0, "the backup has lost its files");
    sandbox.ok("run wordcount -o out data:text");
    let lines = |text: Vec<u8>| BTreeSet::from_iter(text.lines().map(Result::unwrap));
    assert!(lines(sandbox.parts("out")) == lines([a, b].concat()));
}

#[test]
fn a_file_that_is_added_again_is_mended_for_an_earlier_backup_too() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    write_words(&sandbox, "a", 3000);
    sandbox.ok("data put --copies 2 text --block-size 10kB a");
    sandbox.ok("admin backup older");
    // Nothing tells the workers of either.
    for harm in ["-delete", "-exec truncate -s 100 {} +"] {
        sandbox.shell(&format!("find cluster/worker-*/blobs -ignore_readdir_race -type f {harm}"));
        sandbox.ok("data add text a --block-size 7kB");
        let is_whole = |blob: &&PathBuf| blob.metadata().is_ok_and(|it| it.len() > 100);
        assert!(sandbox.blobs().iter().filter(is_whole).count() >= 2 * 3);
    }
    wipe_and_restore(&sandbox, "older");
    assert_ne!(copies(&sandbox, "text"), 0, "the backup has lost its file");
    sandbox.ok("data get text -o copy");
    sandbox.shell("cmp a copy/a");
}

#[test]
fn a_backup_never_replaces_one_that_knows_more() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    sandbox.write("text", "word");
    sandbox.ok("data put removed text");
    sandbox.ok("admin backup monday");
    sandbox.ok("admin backup latest");
    sandbox.ok("data rm removed");
    sandbox.ok("data put tuesday text");
    assert!(sandbox.ok("admin backup latest")["kept"].is_null());
    let tuesday = fs::read(sandbox.path("latest")).unwrap();

    wipe_and_restore(&sandbox, "monday");
    let answer = sandbox.ok("admin backup latest");
    assert!(fs::read(answer["kept"].as_str().unwrap()).unwrap() == tuesday);

    let empty = Sandbox::with_cluster("--threads 1 --workers 2 --schedulers 1");
    empty.write("latest", &tuesday);
    empty.fails("admin backup latest", "another cluster");
    assert!(fs::read(empty.path("latest")).unwrap() == tuesday);
}

#[test]
fn a_backup_goes_through_a_link_and_replaces_nothing_but_a_backup() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2 --schedulers 1");
    sandbox.shell("mkfifo pipe; ln -s nowhere broken; echo mine >notes; touch far; ln -s far link");
    for name in ["pipe", "broken", "-", "cluster"] {
        sandbox.fails(&format!("admin backup {name}"), "ordinary file");
    }
    sandbox.fails("admin backup notes", "not a backup");
    sandbox.ok("admin backup link");
    sandbox.shell("test -p pipe -a -L link -a -s far; grep mine notes");
}

#[test]
fn a_restore_gives_back_no_revoked_credential_and_no_withdrawn_share() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    let [eve, bob, ada] = ["eve", "bob", "ada"].map(|user| {
        sandbox.ok(&format!("credentials issue cluster/credentials --user {user}"));
        let copy = format!("{user}.pem");
        let issued = sandbox.path(&format!("cluster/credentials/client-{user}.pem"));
        fs::copy(issued, sandbox.path(&copy)).unwrap();
        format!("--credential {copy} data get secret -o for-{user}")
    });
    sandbox.write("secret", "genome\n");
    sandbox.ok("data put secret secret");
    sandbox.ok("share data:secret eve bob ada");
    sandbox.ok("admin backup before");
    sandbox.ok("credentials revoke cluster/credentials client-eve");
    sandbox.ok("unshare data:secret bob");
    // The workers have heard of both by the time that they have stored this.
    sandbox.ok("data put later secret");

    wipe_and_restore(&sandbox, "before");
    sandbox.ok(&ada);
    sandbox.ok("data ls secret");
    sandbox.fails(&eve, "revoked");
    sandbox.fails(&bob, "not shared");
}

#[test]
fn a_restore_gives_back_no_adopted_files_that_an_operator_has_taken_away() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    sandbox.write("tumours/jane", "genome\n");
    let folder = sandbox.path("tumours").display().to_string();
    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.ok(&format!("share {folder} eve"));
    let eve = "--credential cluster/credentials/client-eve.pem";
    sandbox.write("tumours/other", "public\n");
    sandbox.write("harmless", "word\n");
    for name in ["taken", "dropped", "replaced"] {
        sandbox.ok(&format!("{eve} data adopt {name} {folder}"));
    }
    sandbox.ok("admin backup before");
    sandbox.ok(&format!("unshare {folder} eve"));
    sandbox.ok("data rm taken");
    sandbox.ok("data drop dropped jane");
    sandbox.ok("data add replaced harmless --remove jane");
    // The workers have heard of that by the time that they have stored this.
    sandbox.ok("data put later tumours/jane");

    wipe_and_restore(&sandbox, "before");
    for name in ["taken", "dropped", "replaced"] {
        sandbox.fails(&format!("{eve} run wordcount data:{name}"), "not shared with its owner");
    }
    sandbox.ok(&format!("share {folder} eve"));
    sandbox.ok(&format!("{eve} run wordcount data:dropped"));
}

#[test]
fn a_restore_leaves_out_no_file_that_was_dropped_and_adopted_again() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    for name in ["jane", "other"] {
        sandbox.write(&format!("tumours/{name}"), format!("{name}\n"));
    }
    let folder = sandbox.path("tumours").display().to_string();
    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.ok(&format!("share {folder} eve"));
    let eve = "--credential cluster/credentials/client-eve.pem";
    sandbox.ok(&format!("{eve} data adopt hers {folder}"));
    sandbox.ok("admin backup before");
    sandbox.ok("data drop hers jane");
    sandbox.ok(&format!("{eve} data add hers --adopt {folder} jane"));
    // The workers have heard of all that they will by the time that they have stored this.
    sandbox.ok("data put later tumours/other");

    wipe_and_restore(&sandbox, "before");
    sandbox.ok(&format!("{eve} run wordcount data:hers -o counts"));
    assert_eq!(String::from_utf8_lossy(&sandbox.parts("counts")), "jane\t1\nother\t1\n");
}

#[test]
fn until_a_worker_has_joined_a_restored_cluster_only_lists_its_nodes() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 3 --schedulers 1");
    let [eve, bob, ada] = ["eve", "bob", "ada"].map(|user| {
        sandbox.ok(&format!("credentials issue cluster/credentials --user {user}"));
        sandbox.shell(&format!("cp cluster/credentials/client-{user}.pem {user}.pem"));
        format!("--credential {user}.pem data ls secret")
    });
    sandbox.write("secret", "genome\n");
    sandbox.ok("data put secret secret");
    sandbox.ok("share data:secret eve bob ada");
    sandbox.ok("admin backup before");
    sandbox.ok("credentials revoke cluster/credentials client-eve");
    let kept = || fs::read(sandbox.path("cluster/worker-1/withdrawals")).unwrap_or_default();
    sandbox.ok("unshare data:secret bob");
    until("the worker has stored both", || kept().windows(6).any(|it| it == b"secret"));

    sandbox.signal("worker", Signal::KILL);
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell(
        "rm -r cluster/scheduler-1; echo \"restore = '$PWD/before'\" >>cluster/scheduler-1.toml",
    );
    sandbox.cluster().start_node("scheduler-1").unwrap();
    sandbox.ok("nodes");
    for line in [&eve, &bob, "data ls secret"] {
        sandbox.exits(3, &format!("{line} --timeout 2s"), "wait for a worker");
    }
    // The third worker stays away.
    ["worker-1", "worker-2"].iter().for_each(|name| sandbox.cluster().start_node(name).unwrap());
    sandbox.ok(&ada);
    sandbox.fails(&eve, "revoked");
    sandbox.fails(&bob, "not shared");
}

#[test]
fn after_a_rollback_a_revoked_operator_is_not_served_while_the_workers_are_away() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2 --schedulers 1");
    sandbox.ok("credentials issue cluster/credentials --operator eve");
    sandbox.shell("cp cluster/credentials/operator-eve.pem eve.pem");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell("cp -a cluster/scheduler-1 older");
    sandbox.restart();
    sandbox.ok("credentials revoke cluster/credentials operator-eve");
    let kept = || fs::read(sandbox.path("cluster/worker-1/withdrawals")).unwrap_or_default();
    until("a worker has stored it", || kept().windows(3).any(|name| name == b"eve"));

    ["worker", "scheduler"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    sandbox.shell("rm -r cluster/scheduler-1; mv older cluster/scheduler-1");
    sandbox.cluster().start_node("scheduler-1").unwrap();
    sandbox.ok("nodes");
    sandbox.exits(3, "--credential eve.pem data ls --timeout 2s", "wait for a worker");
    sandbox.cluster().start_node("worker-1").unwrap();
    sandbox.ok("data ls");
    sandbox.fails("--credential eve.pem data ls", "revoked");
}

#[test]
fn a_download_says_which_lost_file_it_waits_for() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    sandbox.shell("echo word >notes && sluice data put text notes && sluice admin backup backup");
    sandbox.signal("worker", Signal::KILL);
    sandbox.shell("rm -f cluster/worker-?/blobs/*");
    wipe_and_restore(&sandbox, "backup");
    sandbox.shell(
        "sluice data get text -o got 2>said >&2 & trap \"kill $!\" EXIT
         timeout 60 sh -c 'until grep -s \"waiting, since .* of notes\" said; do sleep 0.2; done'",
    );
}
