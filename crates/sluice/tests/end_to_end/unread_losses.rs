//! A copy that is gone stops counting although nobody reads it, and stays uncounted after a restart.

use crate::full_schedulers::may_mount;
use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;

fn copies(sandbox: &Sandbox) -> u64 {
    let all = sandbox.ok("data ls");
    let words = all["datasets"].as_array().unwrap().iter().find(|set| set["name"] == "words");
    words.unwrap()["copies"].as_u64().unwrap()
}

fn failed_disks(sandbox: &Sandbox) -> u32 {
    sandbox.nodes().workers.iter().map(|worker| worker.failed_disks).sum()
}

/// Uploads once the scrub has passed over the empty disks, after which it rests for an hour.
fn upload_behind_the_scrub(sandbox: &Sandbox) {
    sandbox.shell("sleep 16; seq 200000 >words; sluice data put words words --block-size 64kB");
    assert_eq!(copies(sandbox), 2);
}

fn two_workers() -> Sandbox {
    Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1")
}

#[test]
fn a_workers_only_disk_counts_for_nothing_while_it_is_gone() {
    if !may_mount() {
        return;
    }
    let sandbox = two_workers();
    upload_behind_the_scrub(&sandbox);
    sandbox.shell("mount -t tmpfs -o ro tmpfs cluster/worker-1");
    until("it is missed", || (copies(&sandbox), failed_disks(&sandbox)) == (1, 1));
    sandbox.shell("umount --lazy cluster/worker-1");
    until("it is back", || (copies(&sandbox), failed_disks(&sandbox)) == (2, 0));
}

#[test]
fn a_disk_that_was_read_only_counts_for_nothing_once_it_dies() {
    if !may_mount() {
        return;
    }
    let sandbox = two_workers();
    crate::disks::add_disks(&sandbox);
    upload_behind_the_scrub(&sandbox);
    sandbox.signal("worker-2", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 1);
    sandbox.shell("mount --bind -o ro disk-1 disk-1");
    until("its last copies count", || (failed_disks(&sandbox), copies(&sandbox)) == (1, 1));
    // The failure has woken the scrub.
    sandbox.shell("sleep 30; mount -t tmpfs -o ro tmpfs disk-1");
    until("they are missed", || copies(&sandbox) == 0);
    sandbox.shell("umount --lazy disk-1; umount --lazy disk-1");
}

#[test]
fn a_blob_that_is_deleted_under_its_worker_is_made_again() {
    let sandbox = two_workers();
    upload_behind_the_scrub(&sandbox);
    let blobs = sandbox.names("cluster/worker-1/blobs");
    sandbox.shell(&format!("rm cluster/worker-1/blobs/{}", blobs[7]));
    until("it is back", || sandbox.names("cluster/worker-1/blobs") == blobs);
}

#[test]
fn so_are_blobs_that_were_cut_to_nothing() {
    let sandbox = two_workers();
    upload_behind_the_scrub(&sandbox);
    sandbox.shell("truncate --size 0 cluster/worker-1/blobs/*");
    let compare = "diff -rq cluster/worker-[12]/blobs 2>&1 || true";
    until("they are back", || sandbox.shell(compare).is_empty());
}

/// Rot moves no time. Nor does a second write through a mapping, while its page is still dirty.
const ROT: &str = "
import mmap, os, subprocess, time
while True:
    file = open('root-1/in/words', 'r+b')
    content = mmap.mmap(file.fileno(), 0)
    content[0] = ord('1')
    before = os.stat(file.name).st_ctime_ns
    time.sleep(3)
    subprocess.run('sluice data adopt words in words'.split(), check=True)
    content[0] = ord('7')
    if os.stat(file.name).st_ctime_ns == before:
        break
    subprocess.run('sluice data rm words'.split(), check=True)
";

#[test]
fn an_adopted_copy_that_was_found_rotten_does_not_count_after_a_restart() {
    let sandbox = two_workers();
    sandbox.shell(
        "for n in 1 2; do mkdir -p root-$n/in; seq 200000 >root-$n/in/words; \
         sed -i \"s|^root = .*|root = ['$PWD/root-$n']|\" cluster/worker-$n.toml; done",
    );
    sandbox.reconfigure_workers("");
    sandbox.write("rot.py", ROT);
    sandbox.shell("python3 rot.py");
    sandbox.signal("worker-2", Signal::KILL);
    sandbox.ok("submit wordcount data:words");
    until("the job has found the rot", || copies(&sandbox) == 0);
    sandbox.ok("cancel 1");
    until("that is stored", || sandbox.path("cluster/worker-1/sluice-doubts").exists());

    sandbox.signal("worker-1", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 0);
    sandbox.cluster().start_node("worker-1").unwrap();
    until("it has joined", || sandbox.workers_up() == 1);
    sandbox.shell("sleep 3");
    until("it has looked at its copy", || copies(&sandbox) == 0);
}
