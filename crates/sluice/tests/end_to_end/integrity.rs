//! No command may succeed on other data than it was asked for: not through a reused token, a
//! rolled-back catalog, or files that only look like copies.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use sluice_store::checked;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

/// Overwrites some bytes of a file, and sets its time of writing back.
pub fn tamper(path: &Path, offset: u64, bytes: &[u8]) {
    let file = File::options().write(true).open(path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(bytes, offset).and_then(|()| file.set_modified(modified)).unwrap();
}

fn copy_schedulers(sandbox: &Sandbox, from: &str, to: &str) {
    sandbox
        .shell(&format!("mkdir -p {to}; rm -rf {to}/scheduler-?; cp -a {from}/scheduler-? {to}"));
}

/// A cluster whose workers each have a folder of their own, `root-N`, as their only root.
pub fn cluster_with_own_disks() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 2 --workers 2 --schedulers 1");
    sandbox.signal("worker", Signal::KILL);
    for worker in 1..=2 {
        let root = sandbox.path(&format!("root-{worker}"));
        let config = sandbox.path(&format!("cluster/worker-{worker}.toml"));
        let text = fs::read_to_string(&config).unwrap().replace(r#""/""#, &format!("{root:?}"));
        // An empty root would pass for a disk that is not mounted.
        fs::create_dir_all(root.join("mounted")).and_then(|()| fs::write(config, text)).unwrap();
    }
    until("they are missed", || sandbox.workers_up() == 0);
    sandbox.restart();
    sandbox
}

#[test]
fn a_jobs_token_is_bound_to_the_content_of_its_data_sets() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let replace = |text: &str| {
        sandbox.write("text", text);
        sandbox.ok("data put reads text");
    };
    let run = "run wordcount --token nightly -o out --overwrite data:reads";
    replace("old");
    sandbox.ok(run);
    sandbox.ok("data rm reads");
    assert_eq!(sandbox.ok(run)["job"], 1, "a retry needs no input");
    replace("new");
    sandbox.fails(run, "belongs to job 1");
    sandbox.ok("data rm reads");
    replace("old");
    assert_eq!(sandbox.ok(run)["job"], 1, "the same content is the same input");
}

#[test]
fn a_token_is_not_fooled_by_a_file_of_the_same_length_and_time() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "old");
    let lines = ["run wordcount --token nightly text", "data put reads --token nightly text"];
    lines.iter().chain(&lines).for_each(|line| drop(sandbox.ok(line)));
    tamper(&sandbox.path("text"), 0, b"new");
    lines.iter().for_each(|line| drop(sandbox.fails(line, "token")));
}

#[test]
fn an_adoptions_token_is_bound_to_its_folder_and_what_was_in_it() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("first/text", "old");
    sandbox.write("second/text", "new");
    let adopt = |folder| format!("data adopt reads --token t {}", sandbox.path(folder).display());
    sandbox.ok(&adopt("first"));
    sandbox.fails(&adopt("second"), "other files");
    sandbox.fails(&adopt("missing"), "other files");
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.ok(&adopt("first"));
    sandbox.write("first/more", "words");
    sandbox.fails(&adopt("first"), "other files");
    fs::remove_file(sandbox.path("first/more")).unwrap();
    tamper(&sandbox.path("first/text"), 0, b"new");
    sandbox.fails(&adopt("first"), "other files");
}

#[test]
fn rolled_back_schedulers_reuse_no_id_and_destroy_nothing() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    let [first, second] = ["aaa ", "bbb "].map(|word| word.repeat(300_000));
    sandbox.write("first", &first);
    sandbox.write("second", &second);
    sandbox.signal("scheduler", Signal::KILL);
    copy_schedulers(&sandbox, "cluster", "older");
    sandbox.restart();
    sandbox.ok("data put --copies 2 first --block-size 100kB first");
    let lost_job = sandbox.ok("run wordcount --copies 2 data:first")["job"].clone();
    let newer_blobs = sandbox.blobs();

    let roll = |to: &str| {
        sandbox.signal("scheduler", Signal::KILL);
        if !sandbox.path("newer").exists() {
            copy_schedulers(&sandbox, "cluster", "newer");
        }
        copy_schedulers(&sandbox, to, "cluster");
        sandbox.restart();
    };
    roll("older");
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.ok("data put --copies 2 second --block-size 100kB second");
    sandbox.restart();
    sandbox.ok("data get second -o copy");
    assert!(sandbox.parts("copy") == second.as_bytes(), "it is a mixture of two data sets");
    let job = sandbox.ok("run wordcount --copies 2 -o out data:second")["job"].clone();
    assert_eq!(sandbox.parts("out"), b"bbb\t300000\n");
    assert_ne!(job, lost_job);
    sandbox.fails(&format!("fetch {lost_job} -o lost"), "no job");

    // Once these are gone, the leader has had its chance to delete the others too.
    sandbox.ok(&format!("data rm job-{job}"));
    sandbox.ok("data rm second");
    until("the removed blobs are gone", || sandbox.blobs().len() <= newer_blobs.len());
    assert_eq!((sandbox.blobs(), sandbox.set_aside()), (newer_blobs.clone(), newer_blobs.len()));

    roll("newer");
    sandbox.ok("data get first -o recovered");
    assert!(sandbox.parts("recovered") == first.as_bytes() && sandbox.set_aside() == 0);

    roll("older");
    sandbox.ok("admin purge");
    until("they are purged", || sandbox.blobs().is_empty() && sandbox.trashed().is_empty());
}

/// Stops the schedulers, saves their disks as `now`, and starts the cluster with those saved as `then`.
fn swap_schedulers(sandbox: &Sandbox, now: &str, then: &str) {
    sandbox.signal("scheduler", Signal::KILL);
    copy_schedulers(sandbox, "cluster", now);
    copy_schedulers(sandbox, then, "cluster");
    sandbox.restart();
}

/// A process cannot be cloned here, so a worker's folder is made to look as if a clone had used it.
#[test]
fn a_blob_that_the_log_knows_nothing_of_waits_in_the_trash_until_a_purge() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "word");
    sandbox.ok("data put --copies 2 text text");
    sandbox.signal("worker-1", Signal::KILL);
    let id = sandbox.blobs()[0].file_name().unwrap().to_str().unwrap().parse::<u64>().unwrap() - 1;
    let rival = sandbox.path(&format!("cluster/worker-1/blobs/{id}"));
    let mut blob = checked::Writer::new(File::create(&rival).unwrap(), id);
    blob.append(b"rival").unwrap();
    blob.finish().unwrap();

    sandbox.restart();
    sandbox.ok("data rm text");
    until("only that blob is left", || sandbox.blobs().is_empty() && sandbox.trashed().len() == 1);
    assert_eq!(sandbox.trashed(), [id.to_string()]);
    sandbox.ok("admin purge");
    until("it is purged", || sandbox.trashed().is_empty());
}

#[test]
fn an_output_expires_after_a_restart_and_comes_back_with_a_log_that_has_it() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "word");
    sandbox.ok("run wordcount text");
    swap_schedulers(&sandbox, "older", "older");
    sandbox.ok("admin keep-outputs 1s");
    until("it is in the trash", || sandbox.blobs().is_empty() && !sandbox.trashed().is_empty());
    assert_eq!(sandbox.set_aside(), 0);

    swap_schedulers(&sandbox, "newer", "older");
    sandbox.ok("fetch 1 -o out");
    assert_eq!(sandbox.parts("out"), b"word\t1\n");
    sandbox.ok("data rm job-1");
    until("it is gone for good", || sandbox.blobs().is_empty() && sandbox.trashed().is_empty());
}

#[test]
fn a_file_that_is_added_again_outlasts_the_return_of_disks_that_removed_it() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "word");
    sandbox.ok("data put text text");
    swap_schedulers(&sandbox, "before", "before");
    // The schedulers answer once they have heard the workers.
    sandbox.ok("data ls");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("data rm text");
    swap_schedulers(&sandbox, "removed", "before");
    sandbox.ok("data add text text");
    swap_schedulers(&sandbox, "added", "removed");
    until("its blobs are given up", || sandbox.blobs().is_empty());
    swap_schedulers(&sandbox, "removed", "added");
    sandbox.ok("data get text -o copy");
    assert_eq!(sandbox.parts("copy"), b"word");
}

#[test]
fn a_data_set_that_was_removed_is_deleted_even_by_a_worker_that_missed_a_cold_start() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "word ".repeat(200_000));
    sandbox.ok("data put text --block-size 100kB text");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("data rm text");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    until("its blobs are gone", || sandbox.blobs().is_empty());
    assert!(sandbox.trashed().is_empty());
}

#[test]
fn an_intact_blob_with_other_content_is_never_read() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let text = "aaa ".repeat(300_000);
    sandbox.write("text", &text);
    sandbox.ok("data put --copies 2 text --block-size 100kB text");
    // Each time, one worker's blobs are replaced by well-formed ones of the same ids and lengths.
    for line in
        ["data get text -o copy", "run wordcount --copies 2 --split-size 30kB -o out data:text"]
    {
        until("all is on two machines", || sandbox.ok("data ls")["datasets"][0]["copies"] == 2);
        for name in sandbox.names("cluster/worker-1/blobs") {
            let (path, id) =
                (sandbox.path("cluster/worker-1/blobs").join(&name), name.parse().unwrap());
            let bytes = checked::Reader::open(File::open(&path).unwrap(), id).unwrap().bytes();
            let mut forged = checked::Writer::new(File::create(path).unwrap(), id);
            forged.append(&b"bbb ".repeat(bytes as usize)[..bytes as usize]).unwrap();
            forged.finish().unwrap();
        }
        sandbox.ok(line);
    }
    assert!(sandbox.parts("copy") == text.as_bytes());
    assert_eq!(sandbox.parts("out"), b"aaa\t300000\n");
    assert!(!sandbox.names("cluster/worker-1/mismatched").is_empty());
}

#[test]
fn files_that_differ_only_in_the_middle_are_not_copies() {
    let sandbox = cluster_with_own_disks();
    for worker in 1..=2 {
        sandbox.write(&format!("root-{worker}/reads/text"), "aaa ".repeat(100_000));
    }
    tamper(&sandbox.path("root-2/reads/text"), 200_000, b"bbb");
    sandbox.fails("data adopt reads reads", "text differs between");
    sandbox.ok("data adopt --trust-copies reads reads");
}

#[test]
fn an_adopted_file_may_be_touched_but_not_changed() {
    let sandbox = cluster_with_own_disks();
    sandbox.write("root-1/reads/text", "aaa ".repeat(100_000));
    sandbox.ok("data adopt reads reads");
    let path = sandbox.path("root-1/reads/text");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
    sandbox.ok("run wordcount -o out data:reads");
    assert_eq!(sandbox.parts("out"), b"aaa\t100000\n");
    tamper(&path, 200_000, b"bbb");
    sandbox.fails("run wordcount data:reads", "has changed");
}
