//! The count of copies is true, and nothing is deleted on a guess.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::fs;

fn copies(sandbox: &Sandbox) -> u64 {
    sandbox.ok("data ls")["datasets"][0]["copies"].as_u64().unwrap()
}

#[test]
fn a_last_copy_that_fails_a_read_is_kept_and_counts_again_when_the_fault_has_passed() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "word ".repeat(1000));
    sandbox.ok("data put --copies 2 text text");
    let (last, other) = match &sandbox.blobs()[..] {
        [last, other] => (last.clone(), other.clone()),
        blobs => panic!("{blobs:?}"),
    };
    // Through this second name the fault can be undone, wherever the file has gone.
    fs::hard_link(&last, sandbox.path("link")).unwrap();
    let sound = fs::read(&last).unwrap();
    [last, other].iter().for_each(|copy| fs::write(copy, "damaged").unwrap());
    let get = sandbox.start("data get text -o first");
    until("neither copy counts", || copies(&sandbox) == 0);
    drop(get);

    fs::write(sandbox.path("link"), sound).unwrap();
    until("it is repaired", || copies(&sandbox) == 2);
    sandbox.ok("data get text -o copy");
    assert!(sandbox.parts("copy") == fs::read(sandbox.path("text")).unwrap());
    until("the damaged copy is gone", || {
        sandbox.shell("find cluster -path '*/damaged/*'").is_empty()
    });
}

#[test]
fn by_default_data_survives_a_lost_machine_although_another_copy_has_rotted_unread() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "word ".repeat(1000));
    sandbox.ok("data put text text");
    assert_eq!(sandbox.ok("data ls")["datasets"][0]["wanted_copies"], 3);
    until("it has its third copy", || copies(&sandbox) == 3);
    damage(&sandbox.blobs()[0], &[0]);
    sandbox.signal("worker-2", Signal::KILL);
    fs::remove_dir_all(sandbox.path("cluster/worker-2")).unwrap();
    sandbox.ok("data get text -o copy");
    assert!(sandbox.parts("copy") == fs::read(sandbox.path("text")).unwrap());
}

/// Flips a bit in each of these chunks of a copy.
fn damage(copy: &std::path::Path, chunks: &[usize]) {
    let mut raw = fs::read(copy).unwrap();
    chunks.iter().for_each(|chunk| raw[chunk * 65_536 + 100] ^= 1);
    fs::write(copy, raw).unwrap();
}

fn large_blobs(sandbox: &Sandbox) -> Vec<std::path::PathBuf> {
    let is_large = |blob: &std::path::PathBuf| blob.metadata().is_ok_and(|it| it.len() > 500_000);
    sandbox.blobs().into_iter().filter(is_large).collect()
}

/// Records that `sort` leaves as they are.
fn numbers() -> String {
    (0..7000).map(|number| format!("{number:010}{number:89}\n")).collect()
}

#[test]
fn three_copies_of_an_upload_that_are_all_damaged_are_joined_for_a_job() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.write("text", numbers());
    sandbox.ok("data put cohort text --copies 3");
    // No two of them have every chunk.
    let blobs = large_blobs(&sandbox);
    assert_eq!(blobs.len(), 3);
    blobs.iter().zip([[1, 2], [1, 3], [2, 3]]).for_each(|(copy, chunks)| damage(copy, &chunks));
    sandbox.ok("run sort -o out data:cohort");
    assert!(sandbox.parts("out") == numbers().as_bytes());
    until("it is repaired", || copies(&sandbox) == 3);
    until("the damaged copies are gone", || {
        sandbox.shell("find cluster -path '*/damaged/*'").is_empty()
    });
}

#[test]
fn two_copies_of_an_output_that_are_damaged_in_different_chunks_are_joined() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.write("text", numbers());
    sandbox.ok("run sort --copies 2 --reducers 1 text");
    let blobs = large_blobs(&sandbox);
    assert_eq!(blobs.len(), 2);
    blobs.iter().zip([1, 5]).for_each(|(copy, chunk)| damage(copy, &[chunk]));
    sandbox.ok("fetch 1 -o out");
    assert!(sandbox.parts("out") == numbers().as_bytes());
}

#[test]
fn an_adopted_copy_that_is_gone_or_changed_neither_counts_nor_lets_the_other_be_drained() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    for worker in 1..=3 {
        let root = sandbox.path(&format!("root-{worker}"));
        // An index is no input, and shows that its folder is no bare mount point.
        sandbox.write(&format!("root-{worker}/reads/old.bai"), "");
        sandbox.shell(&format!(
            "sed -i 's|^root = .*|root = [{root:?}]|' cluster/worker-{worker}.toml"
        ));
    }
    sandbox.reconfigure_workers("");
    let second = "root-2/reads/text";
    ["root-1/reads/text", second].iter().for_each(|copy| sandbox.write(copy, "word\n"));
    sandbox.ok("data adopt reads reads");
    let is_drained = || sandbox.nodes().workers[0].drained;

    sandbox.signal("worker-2", Signal::KILL);
    fs::remove_file(sandbox.path(second)).unwrap();
    sandbox.restart();
    sandbox.ok("admin drain worker-1");
    assert!(!is_drained());
    until("the copy is missed", || copies(&sandbox) == 1);

    // The drained worker's copy counts while it is up, and so does the stand-in for that.
    sandbox.write(second, "word\n");
    until("the copy that was put back counts", || copies(&sandbox) == 3 && is_drained());
    sandbox.write(second, "ward\n");
    until("a changed one does not", || copies(&sandbox) == 2 && !is_drained());
}

#[test]
fn a_survivor_that_had_missed_an_upload_sets_its_blobs_aside() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    sandbox.write("text", "word");
    let schedulers = sandbox.nodes().schedulers;
    let late = schedulers.iter().find(|it| !it.leads).unwrap().id;
    until("all take part", || sandbox.nodes().schedulers.iter().all(|it| it.up));
    sandbox.signal(&format!("scheduler-{late}"), Signal::STOP);
    // What is sent to it now waits in its sockets, until its leader stops sending.
    sandbox.ok("admin slots 3");
    std::thread::sleep(std::time::Duration::from_secs(3));
    sandbox.ok("data put --copies 2 text text");
    for id in (1..=3).filter(|id| *id != late) {
        sandbox.signal(&format!("scheduler-{id}"), Signal::KILL);
        fs::remove_dir_all(sandbox.path(&format!("cluster/scheduler-{id}"))).unwrap();
        sandbox.shell(&format!("echo 'force-join = true' >>cluster/scheduler-{id}.toml"));
    }
    sandbox.signal(&format!("scheduler-{late}"), Signal::CONT);
    sandbox.restart();

    // Once these blobs are gone, the leader has had its chance to delete the others too.
    sandbox.ok("data put --copies 2 later text");
    sandbox.ok("data rm later");
    until("the removed blobs are gone", || sandbox.blobs().len() <= 2);
    assert_eq!(sandbox.blobs().len(), 2);
    assert!(sandbox.set_aside() == 2 || copies(&sandbox) == 2);
}

#[test]
fn a_time_to_keep_outputs_needs_a_unit() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    for span in ["14", "6M"] {
        let said = sandbox.shell(&format!("! sluice admin keep-outputs {span} 2>&1"));
        assert!(said.contains("needs a unit"), "{said}");
    }
}

#[test]
fn an_adopted_copy_on_the_same_machine_does_not_let_a_worker_be_drained() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 4");
    sandbox.write("spare/reads/old.bai", "");
    sandbox.write("shared/reads/text", "word\n");
    sandbox.write("other/reads/another", "word\n");
    sandbox.shell(
        r#"sed -i "s|^root = .*|root = ['$PWD/shared']|; s|^machine = .*|machine = 'one'|" cluster/worker-[12].toml
           sed -i "s|^root = .*|root = ['$PWD/spare']|" cluster/worker-4.toml
           sed -i "s|^root = .*|root = ['$PWD/other']|" cluster/worker-3.toml"#,
    );
    sandbox.reconfigure_workers("");
    // The third worker has the second file too, so its drain shows when the copies have been read.
    sandbox.write("shared/reads/another", "word\n");
    sandbox.ok("data adopt reads reads");
    sandbox.ok("admin drain worker-1");
    sandbox.ok("admin drain worker-3");
    until("the third is drained", || sandbox.nodes().workers[2].drained);
    assert!(!sandbox.nodes().workers[0].drained);
}

#[test]
fn a_worker_whose_folder_is_emptied_while_it_runs_takes_copies_again_and_can_restart() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("text", "word");
    let empty = || sandbox.shell("cd cluster/worker-1; rm -r format-* cluster-* blobs");
    let is_marked =
        || sandbox.names("cluster/worker-1").iter().any(|it| it.starts_with("cluster-"));
    // The leader counts a worker as up a moment before that has marked its folder.
    until("it has joined", is_marked);
    empty();
    until("it is noticed, though no blob comes", is_marked);
    sandbox.ok("data put --copies 2 first text");
    empty();
    sandbox.ok("data put --copies 2 second text");
    until("both have two copies", || {
        sandbox.ok("data ls")["datasets"][0]["copies"] == 2
            && sandbox.names("cluster/worker-1/blobs").len() == 2
    });
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.restart();
}

#[test]
fn a_worker_whose_marks_are_removed_while_it_runs_can_restart() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    let has = |mark: &str| sandbox.names("cluster/worker-1").iter().any(|it| it.starts_with(mark));
    let is_marked = || has("cluster-") && has("format-");
    until("it has joined", is_marked);
    // A slow removal may come to the marks after the worker has made `blobs` again.
    sandbox.shell("cd cluster/worker-1; rm format-* cluster-*");
    until("it has laid its marks again", is_marked);
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.restart();
}

#[test]
fn a_worker_whose_disk_is_unmounted_stores_nothing_in_the_bare_mount_point() {
    if !crate::full_schedulers::may_mount() {
        return;
    }
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.signal("worker-1", Signal::KILL);
    let mount = "mount --bind disk cluster/worker-1";
    sandbox.shell(&format!(
        "mkdir disk && mount -t tmpfs tmpfs disk && mv cluster/worker-1/* disk && {mount}"
    ));
    sandbox.restart();
    sandbox.write("text", "word");
    sandbox.ok("data put --copies 2 old text");
    sandbox.shell("umount --lazy cluster/worker-1");
    let is_taken = || sandbox.path("cluster/worker-1/format-1").exists();
    until("it is noticed", || is_taken() || copies(&sandbox) == 1);
    assert!(!is_taken());
    sandbox.shell(mount);
    until("its copy counts again", || copies(&sandbox) == 2);
    sandbox.shell("umount --lazy cluster/worker-1 disk");
}

#[test]
fn a_worker_whose_disk_is_unmounted_does_not_go_on_in_an_old_folder_beneath_it() {
    use sluice_protocol::BlobId;
    use sluice_store::{BlobWriter, Store};
    if !crate::full_schedulers::may_mount() {
        return;
    }
    let sandbox = Sandbox::new();
    // A worker was once started before its disk was mounted.
    drop(Store::open(&sandbox.path("worker")).unwrap());
    sandbox.shell("mount -t tmpfs tmpfs worker");
    let store = Store::open(&sandbox.path("worker")).unwrap();
    let put = |id| BlobWriter::create(&store, BlobId(id), None).and_then(BlobWriter::commit);
    put(1).unwrap();
    sandbox.shell("umount --lazy worker");
    assert!(put(2).is_err(), "a copy is confirmed that the disk will hide");
    assert!(
        store.volumes()[0].mend().is_err() && store.blobs().is_empty(),
        "a copy that is gone counts"
    );
}

#[test]
fn a_worker_takes_no_other_workers_disk_for_its_own() {
    use sluice_protocol::BlobId;
    use sluice_store::{BlobWriter, Store};
    use std::os::unix::fs::MetadataExt;
    if !crate::full_schedulers::may_mount() {
        return;
    }
    let sandbox = Sandbox::new();
    // On new file systems, the two locks get one number.
    sandbox.shell("mkdir other && mount -t tmpfs tmpfs other");
    drop(Store::open(&sandbox.path("other")).unwrap());
    // Times of birth are as coarse as the kernel's tick.
    sandbox.shell("sleep 0.05; mkdir worker && mount -t tmpfs tmpfs worker");
    let store = Store::open(&sandbox.path("worker")).unwrap();
    let put = |id| BlobWriter::create(&store, BlobId(id), None).and_then(BlobWriter::commit);
    let [own, other] = ["worker/lock", "other/lock"].map(|it| sandbox.path(it).metadata().unwrap());
    sandbox.shell("mount --bind other worker");
    let on_other = put(1);
    sandbox.shell("umount --lazy worker other");
    let on_own = put(2);
    sandbox.shell("umount --lazy worker");
    // Before Linux 5.18, tmpfs has no time of birth.
    let can_tell = own.created().is_ok() || own.ino() != other.ino();
    assert!(on_other.is_err() || !can_tell, "a copy is confirmed on another's disk");
    on_own.unwrap();
}

#[test]
fn a_worker_is_not_drained_on_the_strength_of_copies_that_have_rotted_unseen() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.write("text", numbers());
    sandbox.ok("data put --copies 2 text text");
    // The worker without a copy gets a spare one while a holder is drained.
    let holder = sandbox.nodes().workers.iter().position(|it| it.stored_bytes > 0).unwrap();
    let name = format!("worker-{}", holder + 1);
    let drain = || {
        sandbox.ok(&format!("admin drain {name}"));
        until("it is drained", || sandbox.nodes().workers[holder].drained);
    };
    drain();
    sandbox.ok(&format!("admin undrain {name}"));
    let mut others = large_blobs(&sandbox);
    others.retain(|copy| !copy.iter().any(|folder| *folder == *name));
    assert_eq!(others.len(), 2);
    let sound = fs::read(&others[0]).unwrap();
    others.iter().for_each(|copy| damage(copy, &[3]));

    drain();
    sandbox.signal(&name, Signal::KILL);
    assert!(others.iter().all(|copy| fs::read(copy).unwrap() == sound), "a copy is damaged");
    sandbox.ok("data get text -o copy");
    assert!(sandbox.parts("copy") == numbers().as_bytes());
}

#[test]
fn a_worker_that_is_down_is_not_drained_while_it_has_the_only_sound_copy() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.write("text", numbers());
    sandbox.ok("data put --copies 2 text text");
    let holder = sandbox.nodes().workers.iter().position(|it| it.stored_bytes > 0).unwrap();
    let name = format!("worker-{}", holder + 1);
    let is_drained = || sandbox.nodes().workers[holder].drained;
    sandbox.ok(&format!("admin drain {name}"));
    until("the third worker has a spare copy", is_drained);
    sandbox.ok(&format!("admin undrain {name}"));
    sandbox.signal(&name, Signal::KILL);
    until("it is missed", || !sandbox.nodes().workers[holder].up);
    let mut others = large_blobs(&sandbox);
    others.retain(|copy| !copy.iter().any(|folder| *folder == *name));
    assert_eq!(others.len(), 2);
    let sound = fs::read(&others[0]).unwrap();
    // Both lose the same chunk, so that they cannot be joined.
    others.iter().for_each(|copy| damage(copy, &[3]));

    sandbox.ok(&format!("admin drain {name}"));
    until("the damage is found", || {
        assert!(!is_drained(), "the only sound copy may be wiped");
        copies(&sandbox) == 0
    });
    sandbox.restart();
    until("it has handed its copy on", is_drained);
    sandbox.signal(&name, Signal::KILL);
    until("it is missed again", || !sandbox.nodes().workers[holder].up);
    until("it is drained while it is down", is_drained);
    assert!(others.iter().all(|copy| fs::read(copy).unwrap() == sound), "a copy is damaged");
}

#[test]
fn a_repeated_upload_is_not_confirmed_by_copies_that_were_lost_unseen() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.write("text", numbers());
    let put = "data put --copies 2 text text --token nightly";
    sandbox.ok(put);
    let copies = large_blobs(&sandbox);
    let sound = fs::read(&copies[0]).unwrap();
    damage(&copies[0], &[3]);
    sandbox.ok(put);
    let mut copies = large_blobs(&sandbox);
    copies.retain(|copy| fs::read(copy).is_ok_and(|it| it == sound));
    assert_eq!(copies.len(), 2, "it was confirmed before its repair");

    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    sandbox.fails(put, "no worker has all of it");
}

#[test]
fn a_resumed_upload_sends_again_the_blocks_whose_copies_were_lost_unseen() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.write("first", &numbers()[..200_000]);
    sandbox.write("last", "listed");
    let put = "data put --copies 2 cohort first last --block-size 4KiB --token nightly";
    // Without a second machine the upload stays at its first blocks, while its last file is spoiled.
    ["worker-2", "worker-3"].iter().for_each(|it| sandbox.signal(it, Signal::KILL));
    let upload = sandbox.start(put);
    until("the upload has begun", || !sandbox.blobs().is_empty());
    sandbox.write("last", "other");
    sandbox.restart();
    upload.ends_with(1);

    // Only an early block is lost. A failed copy of a late one would start a scrub, which finds all losses.
    let blobs = sandbox.blobs();
    let mut copies = blobs.iter().map(|blob| {
        Vec::from_iter(blobs.iter().filter(|other| other.file_name() == blob.file_name()))
    });
    let early = copies.find(|it| it.len() > 1).expect("a block was stored on two workers");
    early.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    sandbox.write("last", "listed");
    sandbox.ok(put);
    sandbox.ok("data get cohort -o copy");
    sandbox.shell("cmp first copy/first");
}
