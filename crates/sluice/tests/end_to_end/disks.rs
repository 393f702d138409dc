//! Workers with several disks. A disk dies by giving way to a plain file, below which every path fails.

use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;
use sluice_protocol::Purpose;

/// Restarts each worker N with a second disk, `disk-N`.
pub fn add_disks(sandbox: &Sandbox) {
    sandbox.reconfigure_workers(
        r#"s|^dir = "\(.*\)/cluster/worker-\(.\)"|dir = ["\1/cluster/worker-\2", "\1/disk-\2"]|"#,
    );
}

fn cluster(options: &str) -> Sandbox {
    let sandbox = Sandbox::with_cluster(&format!("--schedulers 1 --threads 2 {options}"));
    add_disks(&sandbox);
    sandbox
}

fn pull(sandbox: &Sandbox, disk: &str) {
    // A worker makes its folder again if that is merely missing, also while `rm` is at work on it.
    sandbox.shell(&format!(
        "mv {disk} pulled; until : 2>/dev/null >{disk}; do rm -rf {disk} || true; done"
    ));
}

fn put_back(sandbox: &Sandbox, disk: &str) {
    sandbox.shell(&format!("until rm -rf {disk} && mv -T pulled {disk}; do :; done"));
}

fn while_down(sandbox: &Sandbox, action: impl FnOnce()) {
    sandbox.signal("worker", Signal::KILL);
    until("the workers have left", || sandbox.workers_up() == 0);
    action();
    sandbox.restart();
}

fn until_failed(sandbox: &Sandbox, disks: u32) {
    until("the leader knows of the disks", || {
        let workers = sandbox.nodes().workers;
        workers.iter().all(|worker| worker.up)
            && workers.iter().map(|worker| worker.failed_disks).sum::<u32>() == disks
    });
}

fn files(sandbox: &Sandbox, folders: &str) -> usize {
    sandbox
        .shell(&format!("find {folders} -maxdepth 1 -type f 2>/dev/null || true"))
        .lines()
        .count()
}

fn upload(sandbox: &Sandbox, name: &str, lines: u32) {
    sandbox.shell(&format!("seq -f {name}%.0f {lines} >{name}"));
    sandbox.ok(&format!("data put {name} {name} --block-size 200kB"));
}

fn check(sandbox: &Sandbox, name: &str) {
    sandbox.shell(&format!("rm -rf back; sluice data get {name} -o back; cmp {name} back/{name}"));
}

/// Returns the part of the input that was not read again.
#[track_caller]
fn count(sandbox: &Sandbox, input: &str) -> f64 {
    let run = format!("run {VARIANTS} --overwrite --split-size 300kB");
    let report = sandbox.ok(&format!("{run} --reuse pileups -o night {input}"))["report"].take();
    sandbox.ok(&format!("run {VARIANTS} --overwrite --cluster= -o here cohort"));
    assert!(sandbox.vcf("night") == sandbox.vcf("here"));
    report["reused_bytes"].as_f64().unwrap() / report["input_bytes"].as_f64().unwrap()
}

#[test]
fn a_worker_that_gains_a_disk_keeps_its_data_and_spreads_what_is_new() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 2");
    sandbox.cohort(3_000_000);
    upload(&sandbox, "old", 200_000);
    assert_eq!(count(&sandbox, "cohort"), 0.0);
    add_disks(&sandbox);
    check(&sandbox, "old");
    assert_eq!(count(&sandbox, "cohort"), 1.0);

    let blobs = || ["cluster/worker-1/blobs", "disk-1/blobs"].map(|disk| files(&sandbox, disk));
    let before = blobs();
    upload(&sandbox, "new", 210_000);
    assert!(blobs().iter().zip(before).all(|(after, before)| *after >= before + 5));
    sandbox.reconfigure_workers(r"s|^dir = \[\(.*\), \(.*\)\]|dir = [\2, \1]|");
    ["old", "new"].into_iter().for_each(|name| check(&sandbox, name));
    assert_eq!(sandbox.moved(Purpose::Repair), 0);
}

#[test]
fn the_caches_leave_a_disk_that_has_filled_up() {
    if !crate::full_schedulers::may_mount() {
        return;
    }
    let sandbox = cluster("--workers 2");
    sandbox.cohort(3_000_000);
    let mount = "for disk in cluster/worker-?; do mount -t tmpfs -o size=8m tmpfs $disk; done; \
                 for disk in disk-?; do mount -t tmpfs -o size=12m tmpfs $disk; done";
    while_down(&sandbox, || drop(sandbox.shell(mount)));
    sandbox.reconfigure_workers("s/^root = .*/root = []/");
    sandbox.shell("for disk in cluster/worker-?; do ! cat /dev/zero 2>&1 >$disk/filler; done");
    until("they have moved", || {
        sandbox.path("disk-1/cache").exists() && sandbox.path("disk-2/cache").exists()
    });
    sandbox.shell("sluice data put reads cohort/*.bam");
    count(&sandbox, "data:reads");
    sandbox.shell("umount --lazy cluster/worker-? disk-?");
}

#[test]
fn either_disk_may_die_between_starts_and_only_its_own_files_are_made_again() {
    for (dead, other) in [("cluster/worker-1", "disk-1"), ("disk-1", "cluster/worker-1")] {
        let sandbox = cluster("--workers 2");
        upload(&sandbox, "words", 200_000);
        sandbox.cohort(3_000_000);
        count(&sandbox, "cohort");
        let all = files(&sandbox, &format!("{dead}/blobs {other}/blobs"));
        let lost: u64 =
            sandbox.shell(&format!("cat {dead}/blobs/* | wc -c")).trim().parse().unwrap();
        while_down(&sandbox, || pull(&sandbox, dead));
        until_failed(&sandbox, 1);
        assert!(sandbox.shell("sluice nodes").contains("worker-1 has lost 1 disk"));
        until("its blobs are repaired", || files(&sandbox, &format!("{other}/blobs")) == all);
        until("the leader has counted that", || sandbox.moved(Purpose::Repair) > 0);
        assert!(count(&sandbox, "cohort") > 0.0);
        let repaired = sandbox.moved(Purpose::Repair);
        assert!(repaired <= lost, "{repaired} bytes were sent for {lost}");
        sandbox.signal("worker-2", Signal::KILL);
        check(&sandbox, "words");
    }
}

/// The files that are open go bad too.
fn disk_dies_under(job: &str, disk: &str) {
    let sandbox = cluster("--workers 3 --slots 2 --port-rate 8Mbit --allow-stream");
    upload(&sandbox, "words", 400_000);
    let mut run = sandbox.start(&format!("run {job} --split-size 200kB -o there data:words"));
    until("the shuffle is under way", || sandbox.moved(Purpose::Shuffle) > 0);
    pull(&sandbox, disk);
    sandbox.shell("find pulled -type f -exec truncate -cs0 {} +");
    run.ends();
    sandbox.ok(&format!("run {job} -o again data:words"));
    sandbox.ok(&format!("run {job} --cluster= -o here words"));
    sandbox.shell("for out in there again; do cmp <(sort here/part*) <(sort $out/part*); done");
    until_failed(&sandbox, 1);
}

#[test]
fn the_first_disk_may_die_under_a_job() {
    disk_dies_under("stream --mapper cat --reducer cat", "cluster/worker-1");
}

#[test]
fn the_second_disk_may_die_under_a_job() {
    disk_dies_under("wordcount", "disk-2");
}

#[test]
fn a_disk_that_returns_to_a_running_worker_is_used_again_and_undoes_no_removal() {
    let sandbox = cluster("--workers 2");
    ["words", "secret"].into_iter().for_each(|name| upload(&sandbox, name, 200_000));
    pull(&sandbox, "cluster/worker-1");
    until_failed(&sandbox, 1);
    sandbox.ok("data rm secret");
    put_back(&sandbox, "cluster/worker-1");
    until_failed(&sandbox, 0);
    let find = "grep -rls secret1 cluster/worker-?/ disk-? || true";
    until("nothing is left of it", || sandbox.shell(find).is_empty());
    sandbox.signal("worker-2", Signal::KILL);
    check(&sandbox, "words");
}

#[test]
fn an_old_disk_in_another_worker_changes_no_answer_and_undoes_no_erasure() {
    let sandbox = cluster("--workers 2");
    sandbox.cohort(6_000_000);
    sandbox.shell("sluice data put reads cohort/*.bam --block-size 300kB");
    count(&sandbox, "data:reads");
    let swap = "mv disk-1 pulled; mv cluster/worker-2 disk-1; mv pulled cluster/worker-2";
    while_down(&sandbox, || drop(sandbox.shell(swap)));
    assert!(count(&sandbox, "data:reads") > 0.0);

    // Its runs and blobs are then on two disks of one worker, or of two.
    let disks = ["cluster/worker-1", "cluster/worker-2", "disk-1", "disk-2"];
    let kept = |disk: &&str| files(&sandbox, &format!("{disk}/kept"));
    assert!(disks.iter().filter(|disk| kept(disk) > 0).count() > 2, "the runs are not spread");
    let fullest = disks.into_iter().max_by_key(kept).unwrap();
    let restore = "for disk in disk-?; do rm -r $disk; cp -a old $disk; done";
    while_down(&sandbox, || {
        drop(sandbox.shell(&format!("cp -a {fullest} old; cp -a old third-1; cp -a old third-2")))
    });
    sandbox.reconfigure_workers(r#"s|^\(dir = .*, "\(.*\)/disk-\(.\)"\)\]|\1, "\2/third-\3"]|"#);
    count(&sandbox, "data:reads");
    sandbox.shell("her=$(ls cohort/*.bam | head -1); rm $her; sluice data drop reads ${her#*/}");
    count(&sandbox, "data:reads");

    sandbox.shell("for name in job-{1..4} reads; do sluice data rm $name; done");
    let is_erased = || files(&sandbox, "{cluster/worker,disk,third}-?/kept") == 0;
    until("the pileups are erased", is_erased);
    while_down(&sandbox, || drop(sandbox.shell(restore)));
    until("they are erased again", is_erased);
    // Each block of a BAM file has this in its header.
    let find = r"LC_ALL=C grep -ralsP '\xff\x06\x00BC\x02\x00' disk-? || true";
    assert_ne!(sandbox.shell(&find.replace("disk-?", "old")), "");
    until("so are the reads", || sandbox.shell(find).is_empty());
}

#[test]
fn pileups_by_path_leave_a_disk_that_was_out_at_a_withdrawal() {
    let sandbox = cluster("--workers 2");
    crate::samples::write_file(&sandbox, "S1", &["S1"]);
    crate::samples::write_file(&sandbox, "hers", &["Wanda_Example"]);
    let hers =
        || sandbox.shell("grep -rlas Wanda_Example cluster/worker-?/kept disk-?/kept || true");
    until("her pileups are kept", || {
        sandbox.ok(&format!("run {VARIANTS} cohort/hers.sam"));
        !hers().is_empty()
    });
    sandbox.ok("data put cohort cohort/S1.sam cohort/hers.sam");
    // Whichever disk has them, the second comes back with them, and without the withdrawal.
    sandbox.shell("mkdir old; cp -a cluster/worker-?/kept/* disk-?/kept/* old 2>/dev/null || true");
    sandbox.ok("data withdraw cohort Wanda_Example");
    until("her pileups are gone", || hers().is_empty());
    while_down(&sandbox, || {
        sandbox.shell("rm -f disk-1/withdrawals; mkdir -p disk-1/kept; cp -a old/* disk-1/kept");
        assert!(!hers().is_empty());
    });
    until("her pileups are gone again", || hers().is_empty());
}
