//! A job on adopted files counts each of them once, as it was adopted, and says what it left out.

use crate::first_night::{COUNT, cluster_without, lay, summary, until_it_waits};
use crate::inputs::{samples, write_untidy_sample};
use crate::integrity::tamper;
use crate::sandbox::{Sandbox, until};
use serde_json::json;
use sluice::local_cluster::Signal;
use std::fs::{self, File};
use std::time::Instant;

#[test]
fn a_file_that_reaches_a_job_twice_is_refused_under_both_names() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    for folder in ["soft", "hard", "linked", "plain"] {
        sandbox.write(&format!("{folder}/run/one"), "word");
    }
    sandbox.shell("ln -s run/one soft/two && ln hard/run/one hard/two && ln -s run linked/latest");
    let at = |folder: &str| sandbox.path(folder).display().to_string();
    let refused = |line: &str, names: [&str; 2]| {
        let error = sandbox.start(line).ends_with(1)["error"].to_string();
        assert!(
            error.contains("given twice") && names.iter().all(|it| error.contains(it)),
            "{error}"
        );
    };
    for (folder, other) in [("soft", "two"), ("hard", "two"), ("linked", "latest/one")] {
        refused(&format!("data adopt {folder} {}", at(folder)), ["run/one", other]);
        refused(&format!("run wordcount --adopt {} data:{folder}", at(folder)), ["run/one", other]);
    }
    sandbox.ok(&format!("data adopt plain {}", at("plain")));
    sandbox.ok(&format!("data adopt inner {}", at("plain/run")));
    refused("run wordcount data:plain data:inner", ["data:plain", "data:inner"]);
    refused(&format!("data add plain --adopt {}", at("plain/run")), ["run/one", " one"]);
    sandbox.shell("ln -s plain/run/one by-name && ln plain/run/one by-inode");
    for path in ["plain/run/one", "by-name", "by-inode"] {
        refused(&format!("run wordcount data:plain {path}"), ["data:plain", path]);
    }
    sandbox.ok("data put first plain/run/one");
    sandbox.ok("data put second plain/run/one");
    refused("run wordcount data:first data:second", ["data:first", "data:second"]);
}

#[test]
fn an_upload_is_the_file_that_it_was_read_from_until_that_is_written_again() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("reads/run/one", "word");
    sandbox.shell("ln reads/run/one hard; ln -s reads/run/one soft; cp -p reads/run/one copy");
    sandbox.ok("data put uploaded reads/run/one");
    sandbox.ok(&format!("data adopt adopted {}", sandbox.path("reads").display()));
    for other in ["reads/run/one", "soft", "data:adopted"] {
        sandbox.fails(&format!("run wordcount data:uploaded {other}"), "given twice");
    }
    for link in ["hard", "soft"] {
        sandbox.ok(&format!("data add uploaded {link}"));
        sandbox.fails("run wordcount data:uploaded", &format!("also as {link} of data:uploaded"));
        sandbox.ok(&format!("data drop uploaded {link}"));
    }
    sandbox.ok("data add uploaded copy");
    sandbox.shell("printf next > hard; touch -d 2001-01-01 hard");
    sandbox.ok("run wordcount -o out data:uploaded hard");
    assert_eq!(sandbox.parts("out"), b"next\t1\nword\t2\n");
}

#[test]
fn an_upload_is_still_the_file_that_it_was_read_from_after_a_touch() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("reads/run/one", "word");
    sandbox.ok("data put uploaded reads/run/one");
    sandbox.shell("touch -d 2001-01-01 reads/run/one; ln reads/run/one hard; cp -p hard copy");
    sandbox.ok(&format!("data adopt adopted {}", sandbox.path("reads").display()));
    for other in ["reads/run/one", "hard", "data:adopted"] {
        sandbox.fails(&format!("run wordcount data:uploaded {other}"), "is given twice");
    }
    sandbox.ok(&format!("data adopt trusted {} --trust-copies", sandbox.path("reads").display()));
    sandbox.fails("run wordcount data:uploaded data:trusted", "is given twice");
    sandbox.ok("run wordcount -o out data:uploaded copy");
    assert_eq!(sandbox.parts("out"), b"word\t2\n");
    sandbox.ok("data add uploaded hard");
    sandbox.fails("run wordcount data:uploaded", "also as hard of data:uploaded");
}

#[test]
fn a_file_that_was_moved_or_restored_after_its_adoption_is_still_counted_once() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let at = |folder: &str| sandbox.path(folder).display().to_string();
    sandbox.write("old/one", "word");
    sandbox.ok(&format!("data adopt old {}", at("old")));
    sandbox.shell("cp -a old new");
    sandbox.ok(&format!("data adopt new {}", at("new")));
    sandbox.ok("run wordcount data:old data:new");
    // As after a move to another disk.
    sandbox.shell("mv old away && ln -s new old");
    for other in ["data:new", "new/one"] {
        sandbox.fails(&format!("run wordcount data:old {other}"), "given twice");
    }

    sandbox.write("restored/one", "other");
    sandbox.ok(&format!("data adopt restored {}", at("restored")));
    sandbox.shell("cd restored && cp -p one two && mv two one && ln one two");
    sandbox.ok(&format!("data add restored --adopt {} two", at("restored")));
    sandbox.fails("run wordcount data:restored", "given twice, also as two of data:restored");
}

#[test]
fn equal_files_are_two_and_so_are_equal_inodes_of_two_machines() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "word");
    lay(&sandbox, &[1], "b", "word");
    sandbox.shell("ln root-1/reads/a root-2/reads/c && touch empty");
    sandbox.ok("data adopt reads reads");
    sandbox.ok("data put first empty");
    sandbox.ok("data put second empty");
    sandbox.ok(&format!("{COUNT} data:first data:second"));
    assert_eq!(sandbox.parts("out"), b"word\t3\n");
    sandbox.ok(COUNT);
    sandbox.ok("run wordcount data:job-1 data:job-2");
}

#[test]
fn a_link_that_a_late_worker_lists_fails_the_job() {
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1, 3], "a", "a");
    sandbox.shell("ln root-3/reads/a root-3/reads/b");
    let running = sandbox.start(&format!("{COUNT} --adopt reads"));
    until_it_waits(&sandbox, 1, "worker-3");
    sandbox.restart();
    assert!(running.ends_with(1)["error"].to_string().contains("given twice"));
}

#[test]
fn a_forgotten_worker_is_not_one_of_those_that_are_expected() {
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1], "a", "a");
    sandbox.fails("admin forget worker-2", "worker-2 is up");
    sandbox.fails("admin forget worker-9", "no worker worker-9");
    sandbox.ok("admin forget worker-3");
    sandbox.exits(3, "data adopt eager reads --timeout 1s", "1 of --expect-workers");
    sandbox.fails("data adopt eager reads --without worker-3,worker-4", "no such worker");
    assert_eq!(sandbox.ok("data adopt eager reads --without worker-4")["files"], 1);
    let running = sandbox.start(&format!("{COUNT} --adopt reads"));
    until_it_waits(&sandbox, 1, "1 of --expect-workers");
    sandbox.ok("admin roster-size 2");
    assert_eq!(running.ends_with(0)["report"]["absent"]["workers"], json!([]));
}

#[test]
fn a_worker_that_is_drained_and_down_is_waited_for_unless_it_is_named() {
    let sandbox = cluster_without(&[]);
    sandbox.ok("admin roster-size 2");
    lay(&sandbox, &[1], "a", "a");
    sandbox.ok("admin drain worker-3");
    until("it is drained", || sandbox.nodes().workers.iter().any(|worker| worker.drained));
    sandbox.signal("worker-3", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 2);
    lay(&sandbox, &[3], "b", "b");
    sandbox.exits(3, "data adopt new reads --timeout 1s", "(worker-3)");
    let running = sandbox.start(&format!("{COUNT} --adopt reads"));
    until_it_waits(&sandbox, 1, "worker-3");
    // It is also repeated with its token.
    for _ in 0..2 {
        let some = sandbox.ok("data adopt some reads --without worker-3 --token t");
        assert_eq!(some["absent"]["workers"], json!(["worker-3"]));
    }
    assert_eq!(sandbox.ok("data adopt named reads a")["absent"]["workers"], json!([]));
    sandbox.restart();
    running.ends_with(0);
    assert_eq!(sandbox.parts("out"), b"a\t1\nb\t1\n");
}

/// Restarts the schedulers of a cluster whose workers are all up, after `sed` has edited their settings.
fn reconfigure_schedulers(sandbox: &Sandbox, edit: &str) {
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell(&format!("sed -i '{edit}' cluster/scheduler-*.toml"));
    sandbox.restart();
}

#[test]
fn a_whole_folder_is_not_adopted_until_somebody_says_how_many_workers_there_are() {
    let sandbox = cluster_without(&[]);
    reconfigure_schedulers(&sandbox, "/^expect-workers/d");
    lay(&sandbox, &[1], "a", "a");
    sandbox.fails("data adopt all reads", "sluice admin roster-size");
    sandbox.fails(&format!("{COUNT} --adopt reads"), "sluice admin roster-size");
    sandbox.ok("data adopt named reads a");
    sandbox.ok("admin roster-size 4");
    sandbox.exits(3, "data adopt all reads --timeout 1s", "that never joined");
    sandbox.ok("admin roster-size 3");
    sandbox.ok("data adopt all reads");
}

#[test]
fn one_worker_answers_for_shared_storage() {
    let sandbox = cluster_without(&[3]);
    sandbox.write("cohort/night/a", "a");
    assert_eq!(sandbox.ok("data adopt eager night --shared")["files"], 1);
    sandbox.ok(&format!("{COUNT} --adopt night --shared"));
    assert_eq!(sandbox.parts("out"), b"a\t1\n");
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[2], "b", "b");
    sandbox.fails("data adopt own reads --shared", "not the same folder everywhere");
}

#[test]
fn a_folder_of_reads_is_adopted_without_what_lies_beside_them() {
    let sandbox = cluster_without(&[]);
    write_untidy_sample(&sandbox, "root-1/reads", "A");
    write_untidy_sample(&sandbox, "root-2/reads/batch2", "B");
    lay(&sandbox, &[2, 3], "logs/align.log", "another log");
    sandbox.shell("mv ref.fa cohort");
    let job = "run variants --reference cohort/ref.fa";
    assert_eq!(sandbox.ok("data adopt eager reads")["files"], 2);
    for (output, input, expected) in [
        ("eager", "data:eager", "A B"),
        ("lazy", "--adopt reads data:lazy", "A B"),
        ("flat", "--adopt reads --flat data:flat", "A"),
    ] {
        sandbox.ok(&format!("{job} -o {output} {input}"));
        assert_eq!(samples(&sandbox, output), expected);
    }
    sandbox.ok("data adopt fastq reads --for kmers --flat");
    assert_eq!(sandbox.ok("data ls fastq")["files"][0]["name"], "A.fq.gz");
    sandbox.fails("run wordcount data:eager", "reads only plain text");
    sandbox.shell("mv root-2/reads/batch2/B.bam root-3/reads/B");
    sandbox.fails("data adopt misnamed reads", "reads/B holds aligned reads");
}

#[test]
fn reads_that_are_text_are_adopted_without_their_logs_and_checksums() {
    let sandbox = cluster_without(&[]);
    let adopted = |name: &str| {
        sandbox.ok(&format!("data adopt {name} reads"));
        let files = sandbox.ok(&format!("data ls {name}"))["files"].take();
        let names = files.as_array().unwrap().iter().map(|file| file["name"].as_str().unwrap());
        Vec::from_iter(names).join(" ")
    };
    lay(&sandbox, &[1], "a.fq", "@a\nAAAA\n+\nIIII\n");
    lay(&sandbox, &[1], "trim.log", "trimmed");
    lay(&sandbox, &[2], "md5sum.txt", "of one worker");
    lay(&sandbox, &[3], "md5sum.txt", "of another");
    assert_eq!(adopted("raw"), "a.fq");
    sandbox.ok("run kmers -k 4 -o kmers data:raw");
    assert_eq!(sandbox.parts("kmers"), b"AAAA\t1\n");

    lay(&sandbox, &[2], "a.sam", "@SQ\tSN:c\tLN:1\nr\t0\tc\t1\t60\t1M\t*\t0\t0\tC\tI\n");
    sandbox.write("cohort/ref.fa", ">c\nA\n");
    assert_eq!(adopted("aligned"), "a.sam");
    sandbox.ok("run variants --reference cohort/ref.fa -o counts data:aligned");
    assert_eq!(samples(&sandbox, "counts"), "a");

    // With other text on any worker the folder may be meant for a text job, and nothing is left out.
    sandbox.shell("mv root-3/reads/md5sum.txt root-3/reads/chapter.txt");
    assert_eq!(adopted("all"), "a.fq a.sam chapter.txt md5sum.txt trim.log");
}

#[test]
fn allow_absent_is_refused_with_the_option_that_has_taken_its_place() {
    let sandbox = Sandbox::new();
    for command in [
        "data adopt --allow-absent reads reads",
        "data add reads --adopt reads --allow-absent",
        "run wordcount --adopt reads --allow-absent data:reads",
        "submit wordcount --adopt reads data:reads --allow-absent",
    ] {
        sandbox.exits(
            2,
            command,
            "--allow-absent is gone; name the workers to do without with --without",
        );
    }
}

#[test]
fn a_drained_worker_that_still_runs_does_not_stand_in_for_its_replacement() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    sandbox.write("root-4/reads/b", "b");
    sandbox.ok("admin drain worker-3");
    sandbox.exits(3, "data adopt eager reads --timeout 5s", "in place of worker-3");
    sandbox.ok("data adopt named reads a");
    let running = sandbox.start(&format!("{COUNT} --adopt reads"));
    until_it_waits(&sandbox, 1, "in place of worker-3");
    sandbox.ok("credentials issue cluster/credentials --worker worker-4");
    sandbox.shell(
        "sed 's/worker-3/worker-4/; s/root-3/root-4/; /^listen/s/:[0-9]*/:0/' cluster/worker-3.toml \
         >cluster/fourth.toml",
    );
    let _replacement = sandbox.start("worker --config cluster/fourth.toml");
    assert_eq!(running.ends_with(0)["report"]["absent"]["workers"], json!([]));
    assert_eq!(sandbox.parts("out"), b"a\t1\nb\t1\n");
}

#[test]
fn a_first_night_fails_if_a_replacement_never_comes() {
    let sandbox = cluster_without(&[]);
    reconfigure_schedulers(&sandbox, "1i input-timeout = \"5s\"");
    lay(&sandbox, &[1], "a", "a");
    sandbox.ok("admin drain worker-3");
    sandbox.fails(&format!("{COUNT} --adopt reads"), "in place of worker-3");
    assert!(!sandbox.path("out").exists());
}

#[test]
fn the_data_set_and_its_jobs_name_the_workers_that_did_not_answer() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[3], "b", "b");
    sandbox.signal("worker-3", Signal::STOP);
    let first = sandbox.ok(&format!("{COUNT} --adopt reads --without worker-3"));
    let absent = json!({ "workers": ["worker-3"], "unnamed": 0 });
    assert_eq!(first["report"]["absent"], absent);
    assert_eq!(sandbox.ok("data adopt eager reads --without worker-3")["absent"], absent);
    sandbox.signal("worker-3", Signal::CONT);
    until("it is back", || sandbox.workers_up() == 3);
    assert_eq!(summary(&sandbox)["absent"], absent);
    assert!(sandbox.shell("sluice run wordcount data:eager").contains("left out: worker-3"));
    sandbox.ok("data add reads --adopt reads");
    assert_eq!(sandbox.ok(COUNT)["report"]["absent"]["workers"], json!([]));
}

#[test]
fn an_adoption_can_be_repeated_while_a_holders_storage_is_away() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[3], "b", "b");
    sandbox.ok("data adopt reads reads --token once");
    sandbox.shell("mv root-3 away");
    assert_eq!(sandbox.ok("data adopt reads reads --token once")["files"], 2);
}

#[test]
fn a_file_that_shrinks_while_it_is_hashed_does_not_make_its_worker_absent() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    let endless = File::create(sandbox.path("root-2/reads/endless")).unwrap();
    endless.set_len(1 << 40).unwrap();
    let adoption = sandbox.start("data adopt reads reads");
    until("some of it is hashed", || {
        ["MB of", "GB of"].iter().any(|it| adoption.said().contains(it))
    });
    endless.set_len(0).unwrap();
    assert!(adoption.ends_with(1)["error"].to_string().contains("has changed"));
}

#[test]
fn a_worker_whose_folder_is_not_mounted_is_absent() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[3], "b", "b");
    sandbox.shell("mv root-3 away");
    sandbox.fails("data adopt before reads", "worker-3");
    sandbox.shell("mv away root-3");
    sandbox.ok("data adopt before reads");
    // The mount point may be the root, or the folder itself.
    sandbox.shell("mv root-3 away");
    for bare in ["root-3", "root-3/reads"] {
        fs::create_dir(sandbox.path(bare)).unwrap();
        sandbox.fails("data add before --adopt reads", "worker-3");
    }
    sandbox.write("root-3/reads/.keep", "");
    sandbox.fails("data add before --adopt reads", "worker-3");
    let without = sandbox.ok("run wordcount --adopt reads --without worker-3 data:without");
    assert_eq!(without["report"]["absent"]["workers"], json!(["worker-3"]));
    let running = sandbox.start(&format!("{COUNT} --adopt reads"));
    until("the job waits", || {
        let jobs = sandbox.ok("jobs");
        jobs["jobs"][1]["message"]
            .as_str()
            .is_some_and(|it| it.contains("on worker-3 (on worker-3, "))
    });
    sandbox.shell("mv away/reads/b root-3/reads");
    running.ends_with(0);
    assert_eq!(sandbox.parts("out"), b"a\t1\nb\t1\n");
}

#[test]
fn an_empty_folder_is_not_believed_since_it_may_be_a_mount_point_that_was_never_seen() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    sandbox.shell("rm root-[23]/reads/*; mkdir root-3/reads/run");
    sandbox.fails("data adopt reads reads", "--without worker-2,worker-3");
    sandbox.ok("data adopt some reads --without worker-2,worker-3");
    // A folder that is missing from one that is in use hides nothing.
    sandbox.shell("mv root-2/reads root-2/other; mv root-3/reads root-3/other");
    sandbox.ok(&format!("{COUNT} --adopt reads"));
    assert_eq!(sandbox.parts("out"), b"a\t1\n");
}

#[test]
fn a_root_that_a_worker_no_longer_has_is_missed() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[3], "b", "b");
    sandbox.ok("data adopt before reads");
    sandbox.shell("sed -i 's|\"[^\"]*root-3\", ||' cluster/worker-3.toml");
    sandbox.reconfigure_workers("");
    sandbox.fails("data adopt reads reads", "root-3 is no longer one of its roots");
    sandbox.ok("admin forget worker-3 --storage");
    assert_eq!(sandbox.ok("data adopt reads reads")["files"], 1);
}

/// The script that waits until the roster has a mount at `point`.
fn until_on_the_roster(point: &str) -> String {
    format!(
        r#"until grep -qs "on the roster.*mounts.*$(realpath {point})\"" cluster/scheduler-*.log; do sleep 0.05; done"#
    )
}

/// Runs a script while the third worker has `disk` mounted on its `reads`, and restarts it without.
fn with_a_mount(sandbox: &Sandbox, script: &str) {
    with_a_mount_on(sandbox, "reads", script);
}

fn with_a_mount_on(sandbox: &Sandbox, point: &str, script: &str) {
    sandbox.shell(&format!(
        r#"trap 'kill $(jobs -p)' EXIT; mkdir -p disk
        bwrap --die-with-parent --dev-bind / / --bind disk "$(realpath root-3/{point})" --chdir "$PWD/cluster" \
            sluice worker --config worker-3.toml >mounted.log 2>&1 &
        until grep -qs 'in session' mounted.log; do sleep 0.05; done
        {}; {script}"#,
        until_on_the_roster(&format!("root-3/{point}"))
    ));
    until("it has left", || sandbox.workers_up() == 2);
    sandbox.restart();
}

#[test]
fn a_mount_point_is_remembered_though_nothing_was_ever_adopted_from_it() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1], "a", "a");
    with_a_mount(&sandbox, "true");
    sandbox.fails("data adopt reads reads", "worker-3");
    sandbox.shell("mv root-3/reads root-3/other");
    sandbox.ok("data adopt reads reads");
}

#[test]
fn a_file_that_was_written_into_a_bare_mount_point_does_not_hide_it() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    sandbox.write("disk/old", "a");
    with_a_mount(&sandbox, "sluice data adopt before reads");
    lay(&sandbox, &[3], "stray", "b");
    (0..2).for_each(|_| _ = sandbox.fails("data adopt reads reads", "no longer mounted"));
    // The disk is given up, and its files are moved.
    sandbox.shell("cp disk/old root-3/reads");
    sandbox.fails("data adopt reads reads", "no longer mounted");
    sandbox.ok("admin forget worker-3 --storage");
    assert_eq!(sandbox.ok("data adopt reads reads")["files"], 2);
}

#[test]
fn an_older_copy_under_a_mount_does_not_pass_for_the_disk() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[3], "a", "old");
    sandbox.write("disk/a", "new");
    sandbox.write("disk/b", "more");
    // The listing that has `a` alone makes that the file by which the disk is known.
    with_a_mount(&sandbox, "mv disk/b b; sluice data adopt before reads; mv b disk");
    sandbox.fails("data adopt reads reads", "no longer mounted");
}

#[test]
fn a_mount_above_a_root_is_remembered() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[3], "a", "old");
    sandbox.write("disk/root/reads/a", "new");
    sandbox.shell("mkdir above; mv root-3 above/root; ln -s above/root root-3");
    with_a_mount_on(&sandbox, "..", "sluice data adopt before reads");
    sandbox.fails("data adopt reads reads", "no longer mounted");
    sandbox.ok("admin forget worker-3 --storage");
    assert_eq!(sandbox.ok("data adopt reads reads")["files"], 1);
}

#[test]
fn a_mount_is_missed_by_an_adoption_that_follows_a_link_to_it() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[3], "a", "a");
    sandbox.shell("cd root-3/reads; mkdir .disk; ln -s .disk more");
    with_a_mount_on(&sandbox, "reads/.disk", "true");
    sandbox.fails("data adopt reads reads", "no longer mounted");
    sandbox.shell("cd root-3/reads; echo old >.disk/b; ln -sfn .disk/b more");
    sandbox.fails("data adopt reads reads", "no longer mounted");
    sandbox.shell("rm root-3/reads/more");
    assert_eq!(sandbox.ok("data adopt reads reads")["files"], 1);
}

#[test]
fn a_file_does_not_hide_a_mount_point_that_was_only_seen() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    with_a_mount(&sandbox, "true");
    lay(&sandbox, &[3], "run/stray", "b");
    for folder in ["reads", "reads/run"] {
        sandbox.fails(&format!("data adopt reads {folder}"), "no longer mounted");
    }
    // The disk is given up.
    sandbox.ok("admin forget worker-3 --storage");
    assert_eq!(sandbox.ok("data adopt reads reads")["files"], 1);
}

#[test]
fn a_disk_that_was_given_up_and_mounted_again_is_missed_again() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1], "a", "a");
    with_a_mount(&sandbox, "true");
    sandbox.ok("admin forget worker-3 --storage");
    sandbox.signal("worker-3", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 2);
    sandbox.write("disk/b", "b");
    with_a_mount(&sandbox, "sluice data adopt before reads");
    sandbox.fails("data adopt reads reads", "no longer mounted");
    sandbox.ok("admin forget worker-3 --storage");
    assert_eq!(sandbox.ok("data adopt reads reads")["files"], 1);
}

#[test]
fn a_snapshot_that_was_mounted_in_a_hidden_folder_is_not_missed() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[3], "a", "a");
    sandbox.shell("mkdir -p root-3/reads/.snapshot/monday");
    with_a_mount_on(&sandbox, "reads/.snapshot/monday", "true");
    assert_eq!(sandbox.ok("data adopt reads reads")["files"], 1);
    sandbox.fails("data adopt monday reads/.snapshot/monday", "no longer mounted");
}

#[test]
fn a_mount_that_came_after_its_worker_had_started_is_remembered() {
    if !crate::sandbox::has_tool("unshare --map-root-user --mount true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1], "a", "a");
    let script = r#"(cd cluster; exec sluice worker --config worker-3.toml) >mounted.log 2>&1 &
        trap "kill $!" EXIT
        until grep -qs 'in session' mounted.log; do sleep 0.05; done
        mount -t tmpfs none root-3/reads
        "#;
    sandbox.write("script", script.to_owned() + &until_on_the_roster("root-3/reads"));
    sandbox.shell("unshare --map-root-user --mount sh -e script");
    until("it has left", || sandbox.workers_up() == 2);
    sandbox.restart();
    sandbox.fails("data adopt reads reads", "no longer mounted");
}

#[test]
fn a_file_does_not_hide_a_mount_point_that_fstab_names_and_that_was_never_listed() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / --bind /etc/fstab /etc/fstab true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1], "a", "a");
    lay(&sandbox, &[3], "stray", "b");
    let said = sandbox.shell(
        r#"trap 'kill $(jobs -p)' EXIT; touch fstab
        bwrap --die-with-parent --dev-bind / / --bind fstab /etc/fstab --chdir "$PWD/cluster" \
            sluice worker --config worker-3.toml >mounted.log 2>&1 &
        until grep -qs 'in session' mounted.log; do sleep 0.05; done
        for point in root-3/reads root-3; do
            echo "/dev/disk $PWD/$point xfs nofail 0 0" >fstab
            sluice data adopt reads reads 2>&1 && exit 1
        done
        : >fstab; sluice data adopt reads reads >&2"#,
    );
    assert_eq!(said.matches("is to be mounted at boot").count(), 2, "{said}");
}

#[test]
fn a_bare_mount_point_that_is_bound_to_itself_does_not_pass_for_mounted() {
    if !crate::sandbox::has_tool("bwrap --dev-bind / / --bind /etc/fstab /etc/fstab true") {
        return;
    }
    let sandbox = cluster_without(&[3]);
    lay(&sandbox, &[1], "a", "a");
    // This is what `ProtectHome=read-only` does to /home.
    let said = sandbox.shell(
        r#"trap 'kill $(jobs -p)' EXIT; echo "/dev/disk $PWD/root-3 xfs nofail 0 0" >fstab
        bwrap --die-with-parent --dev-bind / / --bind fstab /etc/fstab --chdir "$PWD/cluster" \
            --ro-bind "$PWD/root-3" "$PWD/root-3" \
            sluice worker --config worker-3.toml >mounted.log 2>&1 &
        until grep -qs 'in session' mounted.log; do sleep 0.05; done
        sluice data adopt reads reads 2>&1 && exit 1
        : >fstab; sluice data adopt reads reads >&2"#,
    );
    assert!(said.contains("is to be mounted at boot"), "{said}");
}

#[test]
fn a_first_night_compares_the_copies_of_living_workers_before_it_commits() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1, 2], "text", "aaa ".repeat(100_000));
    tamper(&sandbox.path("root-2/reads/text"), 200_000, b"bbb");
    let _endless = keep_from_hashing_when_idle(&sandbox, &[1, 2]);
    sandbox.fails(&format!("{COUNT} --adopt reads"), "text differs between");
    assert!(!sandbox.path("out").exists());
}

/// Gives each of these workers a file that is first in line to be hashed, and takes very long.
fn keep_from_hashing_when_idle(sandbox: &Sandbox, workers: &[u32]) -> Vec<File> {
    let lay_endless = |worker| {
        fs::create_dir(sandbox.path(&format!("root-{worker}/a"))).unwrap();
        let endless = File::create(sandbox.path(&format!("root-{worker}/a/{worker}"))).unwrap();
        endless.set_len(1 << 40).unwrap();
        endless
    };
    let files = workers.iter().map(lay_endless).collect();
    sandbox.ok("data adopt endless a --lazy");
    until("they are listed", || {
        sandbox.ok("data ls endless")["files"][workers.len() - 1].is_object()
    });
    files
}

/// Has a worker list a copy that it cannot read afterwards, since its folder is moved to `away`.
fn adopt_and_hide_second_copy(sandbox: &Sandbox) {
    let endless = keep_from_hashing_when_idle(sandbox, &[2]).remove(0);
    sandbox.ok("data adopt reads reads --lazy");
    until("all have answered", || summary(sandbox)["incomplete"].is_null());
    sandbox.shell("mv root-2/reads away");
    sandbox.ok("data rm endless");
    endless.set_len(0).unwrap();
    let log = sandbox.path("cluster/worker-2.log");
    until("it has tried", || fs::read_to_string(&log).unwrap().contains("reads/text"));
}

#[test]
fn a_copy_that_could_not_be_read_is_tried_again() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "text", "one");
    lay(&sandbox, &[2], "text", "two");
    adopt_and_hide_second_copy(&sandbox);
    sandbox.shell("mv away root-2/reads");
    until("they are compared", || summary(&sandbox)["differing_files"] == 1);
}

#[test]
fn a_job_does_not_wait_for_a_dead_holder_and_names_its_copy() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1, 2], "text", "one");
    adopt_and_hide_second_copy(&sandbox);
    sandbox.signal("worker-2", Signal::KILL);
    assert_eq!(sandbox.ok(COUNT)["report"]["unproved_copies"], json!(["text on worker-2"]));
}

#[test]
fn a_first_night_leaves_the_hash_and_the_header_of_each_file_in_the_catalog() {
    let sandbox = cluster_without(&[]);
    crate::kept::write_reads(
        &sandbox,
        "root-2/reads/text.sam",
        "@RG\tID:g\tSM:Ann\n",
        &[(1000, "C", "\tRG:Z:g")],
    );
    sandbox.ok(&format!("run {} --adopt reads data:reads", crate::sandbox::VARIANTS));
    sandbox.ok("admin backup backup");
    crate::backup::alter(&sandbox, "backup", |meta| {
        let file = &meta.datasets["reads"].dataset.files[0];
        assert!(file.hash.is_some());
        assert!(
            matches!(&file.labels.header, sluice_protocol::Header::Groups(groups) if groups.len() == 1)
        );
    });
}

#[test]
fn a_job_gives_up_on_a_living_holder_that_makes_no_progress_and_names_its_copy() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1, 2], "text", "one");
    adopt_and_hide_second_copy(&sandbox);
    let running = sandbox.start(COUNT);
    until_it_waits(&sandbox, 3, "compare the input's copies on worker-2");
    assert_eq!(running.ends_with(0)["report"]["unproved_copies"], json!(["text on worker-2"]));
}

#[test]
fn a_job_gives_a_holder_whose_connection_has_broken_time_to_come_back() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1, 2], "text", "one");
    adopt_and_hide_second_copy(&sandbox);
    let running = sandbox.start(COUNT);
    until_it_waits(&sandbox, 3, "compare the input's copies on worker-2");
    let broken = Instant::now();
    sandbox.signal("worker-2", Signal::KILL);
    running.ends_with(0);
    assert!(broken.elapsed() >= sluice_protocol::SESSION_TIMEOUT);
}

#[test]
fn a_token_does_not_pass_a_lax_adoption_off_as_a_strict_one() {
    let sandbox = cluster_without(&[3]);
    let text = |middle: &str| ["a ".repeat(100_000), middle.into(), " a".repeat(100_000)].concat();
    lay(&sandbox, &[1], "a", "a");
    sandbox.write("root-1/unequal/a", text("b"));
    sandbox.write("root-2/unequal/a", text("c"));
    for (strict, lax) in
        [("trusted unequal a", "--trust-copies"), ("some reads", "--without worker-3")]
    {
        let strict = format!("data adopt {strict} --token t");
        (0..2).for_each(|_| _ = sandbox.ok(&format!("{strict} {lax}")));
        sandbox.fails(&strict, "other files or options");
    }
}

#[test]
fn an_outdated_copy_is_a_lost_one() {
    let sandbox = cluster_without(&[]);
    let text = "aaa ".repeat(300_000);
    lay(&sandbox, &[1, 2, 3], "text", &text);
    sandbox.ok("data adopt reads reads");
    lay(&sandbox, &[1], "text", &text[..1000]);
    lay(&sandbox, &[2], "text", &text[..700_001]);
    let job = sandbox.ok(&format!("{COUNT} --split-size 100kB"));
    assert_eq!(sandbox.parts("out"), b"aaa\t300000\n");
    assert!(job["report"]["warnings"].to_string().contains("has only its beginning"), "{job}");

    // Other bytes may just as well be a correction.
    let other = text.replace('a', "b");
    for content in [&other[..], &other[..1000]] {
        lay(&sandbox, &[2], "text", content);
        sandbox.fails(&format!("{COUNT} --split-size 100kB"), "text has changed on worker-2");
    }
}

#[test]
fn a_copy_that_is_no_longer_a_file_under_a_root_is_a_lost_one() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1, 2, 3], "text", "aaa ".repeat(300_000));
    sandbox.ok("data adopt reads reads");
    sandbox.write("outside", "");
    sandbox.shell(
        r#"set -- */reads/text; [ $# = 3 ] && rm $1 $2 && mkdir $1 && ln -s "$PWD/outside" $2"#,
    );
    sandbox.ok(&format!("{COUNT} --split-size 100kB"));
    assert_eq!(sandbox.parts("out"), b"aaa\t300000\n");
}

#[test]
fn damaged_or_missing_hashes_of_chunks_cost_only_time() {
    let sandbox = cluster_without(&[]);
    lay(&sandbox, &[1], "text", "aaa ".repeat(300_000));
    sandbox.ok("data adopt reads reads");
    let folder = "cluster/worker-1/chunk-hashes";
    for harm in ["truncate -s 0 $it; truncate -s 608 $it", "truncate -s 40 $it", "rm $it"] {
        sandbox.shell(&format!("it=$(ls {folder}/*) && {harm}"));
        sandbox.ok(&format!("{COUNT} --split-size 100kB"));
        assert_eq!(sandbox.parts("out"), b"aaa\t300000\n");
    }
}
