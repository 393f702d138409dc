//! An adopted file whose copies have run low gets a stand-in, for as long as it needs one.

use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;
use sluice_protocol::{JobReport, Purpose};

const ADA: &str = "--credential cluster/credentials/client-ada.pem";

/// Workers with roots of their own, in these racks. The first two have the file `a.sam`.
pub fn cluster(racks: &[&str]) -> Sandbox {
    let sandbox = Sandbox::with_cluster(&format!("--workers {} --threads 1", racks.len()));
    write_reads(&sandbox, "reads/a.sam", "@RG\tID:g\tSM:a\n", &[(1000, "C", "\tRG:Z:g")]);
    for (worker, rack) in (1..).zip(racks) {
        sandbox.write(&format!("root-{worker}/reads/old.bai"), "");
        sandbox.shell(&format!(
            "sed -i \"s|^root = .*|root = ['$PWD/root-{worker}', '$PWD/cohort']\\nrack = '{rack}'|\" \
             cluster/worker-{worker}.toml"
        ));
    }
    sandbox.shell("cp reads/a.sam root-1/reads; cp reads/a.sam root-2/reads");
    sandbox.reconfigure_workers("");
    sandbox
}

/// The workers that have the file's text anywhere in their own folders.
fn holders(sandbox: &Sandbox) -> String {
    sandbox.shell("{ grep -rls '^@RG' cluster/worker-?/ || true; } | cut -c16 | tr -d '\\n'")
}

/// The copies of stand-ins that are in no trash.
fn in_use(sandbox: &Sandbox) -> Vec<String> {
    let found = sandbox.shell("grep -rls '^@RG' cluster/worker-?/blobs || true");
    found.lines().map(String::from).collect()
}

fn copies_and_stand_ins(sandbox: &Sandbox) -> [u64; 2] {
    let all = sandbox.ok("data ls");
    let reads = all["datasets"].as_array().unwrap().iter().find(|set| set["name"] == "reads");
    ["copies", "stand_ins"].map(|key| reads.unwrap()[key].as_u64().unwrap())
}

#[track_caller]
fn count(sandbox: &Sandbox, options: &str) -> JobReport {
    let mut answer =
        sandbox.ok(&format!("run {VARIANTS} --overwrite -o night {options} data:reads"));
    sandbox.ok(&format!("run {VARIANTS} --overwrite --cluster= -o here reads"));
    assert!(sandbox.vcf("night") == sandbox.vcf("here"));
    serde_json::from_value(answer["report"].take()).unwrap()
}

#[test]
fn a_stand_in_is_not_counted_for_a_file_that_has_been_rewritten() {
    let sandbox = cluster(&["x", "y", "z"]);
    sandbox.ok("data adopt reads reads");
    sandbox.shell("sed -i '$d' root-1/reads/a.sam");
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);
    count(&sandbox, "--reuse none");
    sandbox.shell("sed -i '$d' root-2/reads/a.sam");
    sandbox.fails("run wordcount -o words data:reads", "a.sam has changed");
    sandbox.fails(&format!("run {VARIANTS} --reuse none -o check data:reads"), "a.sam has changed");
}

#[test]
fn a_reader_waits_for_a_holder_whose_disk_is_not_mounted() {
    let sandbox = cluster(&["x", "y"]);
    sandbox.shell("sluice data adopt reads reads && sluice share data:reads ada");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.signal("worker-2", Signal::KILL);
    sandbox.shell("mv root-1/reads away");
    sandbox.ok(&format!("submit {VARIANTS} {ADA} data:reads"));
    until("it waits for the other copy", || {
        let status = sandbox.ok("status 1");
        assert_ne!(status["state"], "failed", "{status}");
        status["message"].to_string().contains("a.sam")
    });
    sandbox.restart();
    sandbox.ok(&format!("wait 1 {ADA}"));
}

#[test]
fn a_person_is_withdrawn_of_whose_file_only_stand_ins_are_left() {
    let sandbox = cluster(&["x", "y", "z"]);
    write_reads(&sandbox, "b.sam", "@RG\tID:g\tSM:Bea\n", &[(2000, "C", "\tRG:Z:g")]);
    sandbox.shell("sed -i s/SM:a/SM:Ann/ root-[12]/reads/a.sam");
    sandbox.shell("sluice data adopt reads reads && sluice data add reads b.sam");
    sandbox.shell("rm -r root-1/reads");
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);
    sandbox.shell("rm -r root-2/reads");
    sandbox.ok("data withdraw reads Ann");
    until("nothing is left of her", || {
        sandbox.shell("grep -rls SM:Ann cluster/worker-?/ || true").is_empty()
    });
}

#[test]
fn a_file_outlives_both_of_its_holders_and_stays_the_same_file() {
    let sandbox = cluster(&["x", "y", "y", "z"]);
    sandbox.ok("data adopt reads reads");
    sandbox.signal("worker-1", Signal::KILL);
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);
    assert_eq!(holders(&sandbox), "4", "it is not in another rack");

    sandbox.signal("worker-2", Signal::KILL);
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    let first = count(&sandbox, "");
    assert_eq!(first.reused_bytes, 0);
    until("the stand-in has a second copy", || holders(&sandbox) == "34");

    sandbox.restart();
    until("it is in the trash", || in_use(&sandbox).is_empty());
    assert_eq!(copies_and_stand_ins(&sandbox), [2, 0]);
    assert_eq!(holders(&sandbox), "34");
    let second = count(&sandbox, "");
    assert_eq!(second.reused_bytes, second.input_bytes, "it was taken for another file");
    sandbox.ok("data rm reads");
    until("nothing is left of it", || holders(&sandbox).is_empty());
}

#[test]
fn a_lazily_adopted_file_keeps_its_stand_in_though_its_holder_returns_empty_and_a_copy_rots() {
    let sandbox = cluster(&["x"; 3]);
    count(&sandbox, "--adopt reads");
    sandbox.signal("worker-1", Signal::KILL);
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);
    let (sent, blob) = (sandbox.moved(Purpose::StandIn), "$(grep -rl ^@RG cluster/worker-3/blobs)");
    sandbox.shell("rm root-1/reads/a.sam");
    sandbox.restart();
    sandbox.signal("worker-2", Signal::KILL);
    count(&sandbox, "--reuse none");
    assert_eq!(sandbox.moved(Purpose::StandIn), sent);

    sandbox.shell(&format!("printf X | dd of={blob} bs=1 seek=150 conv=notrunc 2>&1"));
    let mut run = sandbox.start(&format!("run {VARIANTS} --reuse none -o late data:reads"));
    until("the damage is found", || copies_and_stand_ins(&sandbox) == [0, 0]);
    sandbox.restart();
    run.ends();
    assert!(sandbox.vcf("late") == sandbox.vcf("here"));
    sandbox.ok("data rm reads");
    until("nothing is left of it", || holders(&sandbox).is_empty());
}

#[test]
fn a_stand_in_outlasts_a_share_but_goes_with_its_file_even_from_a_worker_that_was_down() {
    let sandbox = cluster(&["x"; 3]);
    sandbox
        .shell("for root in root-[12]; do sed s/SM:a/SM:b/ reads/a.sam >$root/reads/b.sam; done");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.shell("for root in root-?; do sluice share $PWD/$root/reads ada; done");
    sandbox.ok(&format!("data adopt reads reads {ADA}"));
    sandbox.signal("worker-1", Signal::KILL);
    until("both have stand-ins", || copies_and_stand_ins(&sandbox) == [2, 2]);
    sandbox.ok(&format!("data drop reads b.sam {ADA}"));
    until("one is left", || holders(&sandbox) == "3");

    sandbox.shell("sluice unshare $PWD/root-2/reads ada");
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(in_use(&sandbox).len(), 1);

    sandbox.signal("worker-3", Signal::KILL);
    sandbox.ok("data rm reads");
    sandbox.cluster().start_node("worker-3").unwrap();
    until("none is left", || holders(&sandbox).is_empty());
}

#[test]
fn the_last_copies_of_a_file_outlast_the_unsharing_of_its_folder() {
    let sandbox = cluster(&["x"; 5]);
    sandbox.ok("credentials issue cluster/credentials --user ada");
    let each = |verb| {
        sandbox.shell(&format!(
            "for root in root-?; do sluice {verb} $PWD/$root/reads ada || exit; done"
        ))
    };
    each("share");
    sandbox.ok(&format!("data adopt reads reads a.sam {ADA}"));
    for lost in 1..=2 {
        sandbox.signal(&format!("worker-{lost}"), Signal::KILL);
        sandbox.shell(&format!("rm root-{lost}/reads/a.sam"));
        until("it has a stand-in", || {
            in_use(&sandbox).len() >= lost && copies_and_stand_ins(&sandbox) == [2, 1]
        });
    }
    each("unshare");
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(in_use(&sandbox).len() >= 2);
    each("share");
    sandbox.ok(&format!("run wordcount data:reads {ADA}"));
}

#[test]
fn a_copy_that_vanishes_unread_gets_a_stand_in_which_adopting_again_does_not_end() {
    let sandbox = cluster(&["x"; 3]);
    sandbox.ok("data adopt reads reads a.sam");
    // The copies are looked at once more, and then not for minutes.
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.restart();
    count(&sandbox, "");
    sandbox.shell("rm root-1/reads/a.sam");
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);

    sandbox.ok("data add reads --adopt reads a.sam");
    std::thread::sleep(std::time::Duration::from_secs(12));
    assert_eq!(copies_and_stand_ins(&sandbox), [2, 1]);
    sandbox.signal("worker-2", Signal::KILL);
    count(&sandbox, "--reuse none");

    sandbox.restart();
    sandbox.shell("cp reads/a.sam root-3/reads");
    sandbox.ok("data add reads --adopt reads a.sam");
    until("it needs none", || copies_and_stand_ins(&sandbox) == [2, 0]);
}

#[test]
fn a_file_of_which_only_stand_ins_are_left_is_got_back_by_those_who_may_read_it() {
    let sandbox = cluster(&["x"; 3]);
    for user in ["ada", "eve"] {
        sandbox.ok(&format!("credentials issue cluster/credentials --user {user}"));
    }
    sandbox.shell("for root in root-?; do sluice share $PWD/$root/reads ada; done");
    sandbox.ok(&format!("data adopt reads reads {ADA}"));
    let is_refused = |who: &str| {
        let said = sandbox.shell(&format!("sluice data get reads a.sam -o no {who} 2>&1 || true"));
        assert!(said.contains("no stand-in that you may read") || said.contains("eve"), "{said}");
        sandbox.shell("test ! -e no");
    };
    is_refused(ADA);
    sandbox.signal("worker-1", Signal::KILL);
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);
    sandbox.signal("worker-2", Signal::KILL);
    sandbox.shell(&format!("sluice data get reads a.sam -o got {ADA} && cmp {{got,reads}}/a.sam"));

    is_refused(&ADA.replace("ada", "eve"));
    sandbox.cluster().start_node("worker-2").unwrap();
    until("it is back", || sandbox.workers_up() == 2);
    sandbox.shell("sluice unshare $PWD/root-2/reads ada");
    is_refused(ADA);
}

#[test]
fn damaged_copies_of_a_stand_in_are_joined() {
    let sandbox = cluster(&["x"; 4]);
    sandbox.shell("{ echo @RG; seq 200000; } | tee root-1/reads/long >root-2/reads/long");
    sandbox.ok("data adopt reads reads long");
    for (copies, holder) in (1..).zip(["worker-1", "worker-2"]) {
        sandbox.signal(holder, Signal::KILL);
        until("it is copied", || {
            in_use(&sandbox).len() == copies && copies_and_stand_ins(&sandbox) == [2, 1]
        });
    }
    for (copy, offset) in in_use(&sandbox).iter().zip([100_000, 900_000]) {
        sandbox.shell(&format!("printf X | dd of={copy} bs=1 seek={offset} conv=notrunc 2>&1"));
    }
    // The drain of a former holder has both read.
    sandbox.ok("admin drain worker-1");
    until("both are whole", || {
        sandbox.shell("grep -rlx '[0-9]*X[0-9]*' cluster/worker-?/blobs || true").is_empty()
            && in_use(&sandbox).len() == 2
    });
    sandbox.ok("run wordcount data:reads -o words");
    assert_eq!(sandbox.shell("cat words/part-* | wc -l").trim(), "200001");
}

#[test]
fn stand_ins_take_half_of_a_workers_room_and_no_more() {
    if !crate::full_schedulers::may_mount() {
        return;
    }
    let sandbox = cluster(&["x"; 3]);
    sandbox.signal("worker-3", Signal::KILL);
    sandbox.shell("mount -t tmpfs -o size=32m tmpfs cluster/worker-3");
    sandbox.restart();
    sandbox.shell("mkdir root-{1,2}/large");
    for file in 10..30 {
        for root in [1, 2] {
            sandbox.write(&format!("root-{root}/large/{file}"), file.to_string().repeat(1 << 20));
        }
    }
    sandbox.ok("data adopt reads large");
    sandbox.signal("worker-1", Signal::KILL);
    // Of its 31 MiB, seven files of 2 MiB are just under half.
    until("the worker has told of the room that they take", || {
        let workers = sandbox.nodes().workers;
        workers.iter().any(|worker| worker.name == "worker-3" && worker.free_bytes < 18 << 20)
    });
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(copies_and_stand_ins(&sandbox), [1, 7]);
    sandbox.shell("umount --lazy cluster/worker-3");
}

#[test]
fn a_holder_that_was_down_at_an_adoption_by_name_adds_its_equal_copies_when_it_returns() {
    let sandbox = cluster(&["x", "y", "z"]);
    for (worker, content) in [(1, "one"), (2, "two")] {
        sandbox.write(&format!("root-{worker}/reads/notes"), content);
    }
    sandbox.signal("worker-2", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 2);
    sandbox.ok("data adopt notes reads notes");
    sandbox.ok("data adopt reads reads a.sam");
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.restart();
    until("its copy counts", || copies_and_stand_ins(&sandbox) == [2, 0]);
    let notes = sandbox.ok("data ls")["datasets"][0].take();
    assert!(notes["name"] == "notes" && notes["copies"] == 1, "{notes}");

    sandbox.signal("worker-1", Signal::KILL);
    count(&sandbox, "");
    sandbox.ok("data rm reads");
}

#[test]
fn a_file_that_is_added_while_a_holder_lacks_its_disk_gets_a_stand_in_and_then_its_copy() {
    let sandbox = cluster(&["x", "y", "z"]);
    (1..=2).for_each(|worker| sandbox.write(&format!("root-{worker}/reads/notes"), "notes"));
    sandbox.ok("data adopt reads reads notes");
    sandbox.shell("mv root-1 away");
    sandbox.ok("data add reads --adopt reads a.sam");
    until("it has a stand-in", || !in_use(&sandbox).is_empty());
    sandbox.shell("mv away root-1");
    until("its copy counts", || copies_and_stand_ins(&sandbox) == [2, 0]);
}

#[test]
fn an_emptied_copy_fails_a_night_only_if_the_file_has_no_other() {
    let sandbox = cluster(&["x", "y", "z"]);
    write_reads(&sandbox, "reads/b.sam", "@RG\tID:g\tSM:b\n", &[(1200, "C", "\tRG:Z:g")]);
    sandbox.shell("cp reads/b.sam root-2/reads; cp reads/b.sam root-3/reads");
    sandbox.ok("data adopt reads reads");
    let night = format!("run {VARIANTS} --overwrite --deliver changes -o changes data:reads");
    sandbox.ok(&night);
    sandbox.write("root-1/reads/a.sam", "");
    sandbox.ok(&night);
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);
    sandbox.write("root-2/reads/a.sam", "");
    count(&sandbox, "");
    sandbox.shell("truncate --size 0 root-[23]/reads/b.sam");
    sandbox.fails(&night, "b.sam has changed");
}

#[test]
fn an_emptied_copy_fails_no_night_while_the_other_holder_is_down() {
    let sandbox = cluster(&["x", "y", "z"]);
    sandbox.ok("data adopt reads reads");
    let night = format!("run {VARIANTS} --overwrite --deliver changes -o changes data:reads");
    sandbox.ok(&night);
    sandbox.signal("worker-2", Signal::KILL);
    until("it is down", || sandbox.nodes().workers.iter().any(|worker| !worker.up));
    sandbox.write("root-1/reads/a.sam", "");
    sandbox.ok(&night);
}

#[test]
fn a_copy_that_is_cut_short_fails_no_night_while_another_is_sound() {
    let sandbox = cluster(&["x", "y", "z"]);
    sandbox.ok("data adopt reads reads");
    let night = format!("run {VARIANTS} --overwrite --deliver changes -o changes data:reads");
    sandbox.ok(&night);
    sandbox.shell("truncate --size -9 root-1/reads/a.sam");
    sandbox.ok(&night);
    sandbox.shell("sed -i '$d' root-1/reads/a.sam");
    sandbox.fails(&night, "a.sam has changed");
}

#[test]
fn a_drain_waits_for_a_disk_that_is_away_but_not_for_an_archived_file() {
    let sandbox = cluster(&["x", "y", "z"]);
    sandbox.ok("data adopt reads reads");
    sandbox.shell("rm root-2/reads/a.sam; mv root-1/reads away; mkdir root-1/reads");
    sandbox.ok("admin drain worker-1");
    until("both copies are missed", || copies_and_stand_ins(&sandbox)[0] == 0);
    let is_drained = || sandbox.nodes().workers.iter().any(|worker| worker.drained);
    assert!(!is_drained());
    sandbox.shell("mv away/old.bai root-1/reads");
    until("it is drained", is_drained);
}

#[test]
fn a_purge_spares_only_the_stand_ins_that_are_as_long_as_a_file_without_hash_or_copy() {
    let sandbox = cluster(&["x"; 3]);
    sandbox.shell("echo @RG | tee root-1/reads/short >root-2/reads/short");
    sandbox.shell("sluice data adopt reads reads a.sam && sluice admin backup backup");
    crate::backup::alter(&sandbox, "backup", |meta| {
        let mut dataset = (*meta.datasets["reads"].dataset).clone();
        let file = &mut dataset.files[0];
        file.unproved.copies = file.proved_copies().to_vec();
        (file.hash, file.location) = (None, sluice_protocol::Location::Adopted(Vec::new()));
        meta.datasets.get_mut("reads").unwrap().dataset = dataset.into();
    });
    sandbox.shell("sluice data adopt newer reads short && rm root-1/reads/{a.sam,short}");
    until("both have stand-ins", || in_use(&sandbox).len() == 2);
    sandbox.shell("rm root-2/reads/a.sam");
    crate::backup::wipe_and_restore(&sandbox, "backup");
    until("no copy is left", || copies_and_stand_ins(&sandbox) == [0, 0]);
    until("one is purged", || {
        sandbox.ok("admin purge");
        in_use(&sandbox).len() < 2
    });
    sandbox.shell("grep -rq SM:a cluster/worker-?/blobs");
}

#[test]
fn a_newer_backup_brings_back_a_stand_in_whose_file_an_older_one_has_dropped() {
    let sandbox = cluster(&["x"; 3]);
    sandbox.shell("sluice data adopt first reads && sluice admin backup older");
    sandbox.shell("sluice data adopt reads reads && sluice data rm first && rm root-1/reads/a.sam");
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);
    sandbox.shell("rm root-2/reads/a.sam && sluice admin backup newer");
    crate::backup::wipe_and_restore(&sandbox, "older");
    until("it is taken back", || sandbox.ok("data ls")["datasets"][0]["stand_ins"] == 1);
    sandbox.ok("data rm first");
    until("it is set aside", || {
        sandbox.nodes().workers.iter().any(|worker| worker.set_aside_blobs > 0)
    });
    crate::backup::wipe_and_restore(&sandbox, "newer");
    count(&sandbox, "");
}

#[test]
fn a_drain_does_not_wait_for_a_folder_whose_files_were_all_archived() {
    let sandbox = cluster(&["x", "y", "z"]);
    if sandbox.path("reads").metadata().unwrap().created().is_err() {
        return;
    }
    sandbox.ok("data adopt reads reads");
    sandbox.shell("sleep 0.1; rm root-[12]/reads/*");
    sandbox.ok("admin drain worker-1");
    until("it is drained", || sandbox.nodes().workers.iter().any(|worker| worker.drained));
}

#[test]
fn a_lazy_adoption_beside_an_absent_disk_makes_a_stand_in_and_then_finds_the_copy() {
    let sandbox = cluster(&["x", "y", "z"]);
    (2..=3).for_each(|worker| sandbox.write(&format!("root-{worker}/reads/notes"), "notes"));
    sandbox.shell("mv root-1 away");
    sandbox.ok("data adopt reads reads a.sam notes --lazy");
    until("it has a stand-in", || !in_use(&sandbox).is_empty());
    sandbox.shell("mv away root-1");
    until("its copy counts", || copies_and_stand_ins(&sandbox) == [2, 0]);
}

#[test]
fn a_worker_that_lacks_one_of_its_disks_is_asked_again_for_the_files_on_that() {
    for lazily in ["", "--lazy"] {
        let sandbox = cluster(&["x", "y"]);
        sandbox.write("root-2/reads/second/notes", "notes");
        sandbox.shell("mkdir root-1/reads/second; sed -i \"s|^root = .|&'$PWD/root-1/reads/second', |\" cluster/worker-1.toml");
        sandbox.signal("worker-1", Signal::KILL);
        until("it has left", || sandbox.workers_up() == 1);
        sandbox.ok(&format!("data adopt reads reads a.sam second/notes {lazily}"));
        sandbox.restart();
        let has_copy = |name: &str| {
            sandbox.ok("admin backup backup");
            let backup = std::fs::read(sandbox.path("backup")).unwrap();
            String::from_utf8_lossy(&backup).contains(&format!("root-1/reads/{name}"))
        };
        until("the copy on its first disk is known", || has_copy("a.sam"));
        sandbox.shell("cp root-2/reads/second/notes . && mv notes root-1/reads/second");
        until("so is the other", || has_copy("second/notes"));
    }
}

#[test]
fn an_upload_in_its_files_place_leaves_a_stand_in_in_the_trash_until_it_is_removed() {
    let sandbox = cluster(&["x"; 3]);
    sandbox.shell("sluice data adopt reads reads && rm root-1/reads/a.sam");
    until("it has a stand-in", || copies_and_stand_ins(&sandbox) == [2, 1]);
    sandbox.ok("data add reads reads/a.sam");
    let is_in_trash = || !sandbox.shell("grep -rls ^@RG cluster/worker-?/trash || true").is_empty();
    std::thread::sleep(std::time::Duration::from_secs(3));
    until("it is in the trash", is_in_trash);
    sandbox.ok("data rm reads");
    until("nothing is left of it", || holders(&sandbox).is_empty());
}
