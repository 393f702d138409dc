//! Commands on a cohort that are killed or paused at each step that touches its storage, and storage that fails.

use super::{carriers, changes, check_no_garbage, files_with, five_people, write_sam};
use crate::sandbox::{Sandbox, has_tool, until};
use std::collections::BTreeSet;
use std::fs;

const NAME: &str = "Wilhelmina";
const STRACE: &str = "strace -o /dev/null true";

/// `study` has delivered Ann, Bea and a third sample, who shares a file with Bea. `before` is a copy of it.
fn delivered_once() -> Sandbox {
    let sandbox = Sandbox::in_memory();
    five_people(&sandbox, "study", "");
    write_sam(&sandbox, "shared.sam", &[("Bea", 200), (NAME, 600)]);
    sandbox.ok("cohort add study ann.sam shared.sam");
    changes(&sandbox, "study");
    sandbox.shell("cp -r study before");
    sandbox
}

/// Runs a command on a fresh copy for each of its syncs, with this done to that call. `check` hears whether it succeeded.
fn at_each_sync(sandbox: &Sandbox, command: &str, fault: &str, check: impl Fn(bool)) {
    for nth in 1.. {
        let status = sandbox.shell(&format!(
            "rm -rf study out; cp -r before study
            strace -f -o trace -e trace=fsync -e inject=fsync:{fault}:when={nth} sluice {command} >&2 && echo done
            grep -qE 'INJECTED|SIGKILL' trace || echo unharmed"
        ));
        if status.contains("unharmed") {
            assert!(nth > 4 && status.contains("done"), "{nth}: {status}");
            return;
        }
        println!("{command}: {fault} at sync {nth}");
        sandbox.ok("cohort verify study");
        check(status.contains("done"));
    }
}

#[test]
fn an_add_that_is_killed_or_whose_disk_fails_at_any_step_is_whole_or_absent_and_its_repeat_counts_once()
 {
    if !has_tool(STRACE) {
        return;
    }
    let sandbox = delivered_once();
    let add = "cohort add study cleo.sam dora.sam";
    for fault in ["signal=KILL", "error=ENOSPC"] {
        at_each_sync(&sandbox, add, fault, |has_succeeded| {
            let files = sandbox.ok("cohort ls study")["files"].as_array().unwrap().len();
            assert!(files == 4 || files == 2 && !has_succeeded, "{files}");
            sandbox.ok(add);
            assert_eq!(changes(&sandbox, "study"), "#since job-1 Cleo added Dora added");
            assert_eq!(
                carriers(&sandbox, "study"),
                format!("Ann@100 Bea@200 Cleo@300 Dora@400 {NAME}@600")
            );
            check_no_garbage(&sandbox);
        });
    }
}

#[test]
fn an_export_that_is_killed_at_any_step_stays_owed_until_its_repeat_has_erased() {
    if !has_tool(STRACE) {
        return;
    }
    let sandbox = delivered_once();
    sandbox.up("--threads 1 --schedulers 1");
    sandbox.shell(&format!(
        "sluice data import cohort study; sluice data withdraw cohort {NAME}; sluice data add cohort cleo.sam
         sluice run variants --reference reference.fa --deliver changes -o changes data:cohort"
    ));
    let export = "data export cohort study --threads 1";
    at_each_sync(&sandbox, export, "signal=KILL", |_| {
        assert_eq!(
            sandbox.ok(&format!("data withdraw cohort {NAME}"))["exports"][0],
            sandbox.path("study").to_str().unwrap()
        );
        sandbox.ok(export);
        assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
        assert_eq!(files_with(&sandbox, NAME), [""; 0]);
        sandbox.shell("sluice data export cohort study --forget");
    });
}

#[test]
fn changes_add_up_and_the_erasure_ends_wherever_an_update_is_killed() {
    if !has_tool(STRACE) {
        return;
    }
    let sandbox = delivered_once();
    sandbox.shell(&format!(
        "sluice cohort add before cleo.sam dora.sam; sluice cohort withdraw before {NAME}"
    ));
    at_each_sync(&sandbox, "cohort update study -o out --threads 1", "signal=KILL", |_| {
        // Dora comes and goes, so only a reader of the killed update's output has heard of that sample.
        sandbox.ok("cohort drop study dora.sam");
        changes(&sandbox, "study");
        let mut had = BTreeSet::from(["Ann", "Bea", NAME].map(String::from));
        for told in
            sandbox.shell("cat out/changes.tsv night/changes.tsv 2>/dev/null || true").lines()
        {
            match told.split_once('\t').unwrap() {
                (sample, "added" | "changed") => _ = had.insert(sample.into()),
                (sample, "withdrawn") => _ = had.remove(sample),
                _ => {}
            }
        }
        assert_eq!(Vec::from_iter(had), ["Ann", "Bea", "Cleo"]);
        assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
        check_no_garbage(&sandbox);
        assert_eq!(files_with(&sandbox, NAME), [""; 0]);
    });
}

#[test]
fn a_writer_that_is_paused_at_any_step_holds_nobody_up_and_cannot_bring_a_withdrawn_person_back() {
    if !has_tool(STRACE) {
        return;
    }
    let sandbox = delivered_once();
    write_sam(&sandbox, "late.sam", &[("Cleo", 300), (NAME, 700)]);
    sandbox.ok("cohort add before dora.sam");
    for command in ["add study late.sam --threads 1", "update study --threads 1"] {
        for nth in 1.. {
            // Without a session of its own, it would get SIGHUP if the shell ended just as one of its processes was stopped.
            sandbox.shell(&format!(
                "rm -rf study trace status; cp -r before study
                (setsid --wait strace -f -o trace -e trace=fsync -e inject=fsync:signal=STOP:when={nth} \
                    bash -c 'echo $$ >pid; exec sluice cohort {command}' && echo done || echo failed) >status 2>&1 &"
            ));
            let read = |name: &str| fs::read_to_string(sandbox.path(name)).unwrap_or_default();
            let has_ended =
                || read("status").ends_with("done\n") || read("status").ends_with("failed\n");
            until("it stops or ends", || {
                read("trace").contains("stopped by SIGSTOP") || has_ended()
            });
            if has_ended() {
                assert!(nth > 4 && read("status").ends_with("done\n"), "{}", read("status"));
                break;
            }
            println!("{command}: paused at sync {nth}");
            sandbox.shell(&format!(
                "sluice cohort add study edna.sam; sluice cohort withdraw study {NAME}
                sluice cohort update study; sluice cohort sweep study"
            ));
            assert_eq!(files_with(&sandbox, NAME), [""; 0]);
            sandbox.shell("kill -CONT $(<pid)");
            until("it ends", has_ended);
            assert!(read("status").ends_with("done\n"), "{}", read("status"));
            assert_eq!(files_with(&sandbox, NAME), [""; 0]);
            sandbox.ok("cohort update study");
            let cleo = if command.starts_with("add") { " Cleo@300" } else { "" };
            assert_eq!(
                carriers(&sandbox, "study"),
                format!("Ann@100 Bea@200{cleo} Dora@400 Edna@500")
            );
            check_no_garbage(&sandbox);
        }
    }
}

/// A loss of power keeps only what was synced.
#[test]
fn all_that_a_manifest_names_is_synced_before_it_is_linked_and_the_log_before_success_or_a_deletion()
 {
    if !has_tool(STRACE) {
        return;
    }
    let sandbox = delivered_once();
    for command in ["add study cleo.sam", "withdraw study Ann", "update study", "sweep study"] {
        sandbox.shell(&format!("strace -f -y -o trace -e trace=openat,fsync,linkat,unlink,unlinkat sluice cohort {command}"));
        let mut unsynced = BTreeSet::new();
        let mut links = 0;
        for call in fs::read_to_string(sandbox.path("trace")).unwrap().lines() {
            let Some((_, path)) = call.split_once("study/") else { continue };
            let path = path.split(['"', '>']).next().unwrap().to_owned();
            if call.contains("O_CREAT") {
                unsynced.extend(path.ends_with(".pack").then(|| "data".to_owned()));
                unsynced.insert(path);
            } else if call.contains("fsync(") {
                unsynced.remove(&path);
            } else if call.contains(" linkat(") {
                assert!(unsynced.is_empty(), "{call}: {unsynced:?}");
                unsynced.insert("log".into());
                links += 1;
            } else if call.contains("unlink") && path.ends_with(".pack") {
                assert!(!unsynced.contains("log"), "{call}");
            }
        }
        assert!(links > 0 && unsynced.is_empty(), "{command}: {unsynced:?}");
    }
}

#[test]
fn a_full_disk_fails_an_add_and_a_sweep_still_makes_room() {
    const OWN_MOUNTS: &str = "unshare --map-root-user --mount";
    if !has_tool(&format!("{OWN_MOUNTS} true")) {
        return;
    }
    let sandbox = delivered_once();
    sandbox.write(
        "scene",
        "set -eu; mkdir disk; mount -t tmpfs -o size=2m tmpfs disk; cp -r study disk
        for room in $(seq 0 4 40); do
            cat /dev/zero >disk/filler 2>/dev/null || truncate -s -${room}K disk/filler
            sluice cohort add disk/study cleo.sam 2>&1 | grep -o 'No space left' || true
            sluice cohort verify disk/study >&2
        done
        rm disk/filler; sluice cohort update disk/study >&2; cat /dev/zero >disk/filler 2>/dev/null || true
        sluice cohort sweep disk/study --keep 1 >&2; cp -r disk/study after",
    );
    let said = sandbox.shell(&format!("{OWN_MOUNTS} bash scene"));
    assert!(said.matches("No space left").count() >= 2, "{said}");
    assert_eq!(carriers(&sandbox, "after"), format!("Ann@100 Bea@200 Cleo@300 {NAME}@600"));
}

#[test]
fn any_damaged_or_missing_file_is_named_and_gives_no_wrong_answer_and_no_deletion() {
    let sandbox = delivered_once();
    sandbox.shell("sluice cohort sweep before");
    let right = sandbox.shell("sluice fetch before");
    let files = sandbox.shell("cd before; ls data/*; ls log/* | tail -n +2");
    let latest = sandbox.shell("cd before; ls log/* | head -1");
    for file in files.lines().chain(latest.lines()) {
        for harm in ["flip", "cut", "remove"] {
            sandbox.shell("rm -r study; cp -r before study");
            let path = sandbox.path("study").join(file);
            let mut content = fs::read(&path).unwrap();
            let middle = content.len() / 2;
            match harm {
                "flip" => content[middle] ^= 1,
                _ => content.truncate(middle),
            }
            if harm == "remove" { fs::remove_file(&path) } else { fs::write(&path, content) }
                .unwrap();
            sandbox.fails("cohort verify study", file);
            let answer = sandbox.shell("sluice fetch study 2>&1 || true");
            assert!(
                answer == right || answer.starts_with("error") && answer.contains(file),
                "{answer}"
            );
            let before = sandbox.names("study/data");
            sandbox.shell("sluice cohort sweep study || true");
            assert_eq!(sandbox.names("study/data"), before);
        }
    }
}

#[test]
fn lost_sums_and_a_lost_index_are_made_again() {
    let sandbox = Sandbox::in_memory();
    five_people(&sandbox, "study", "");
    sandbox.ok("cohort add study ann.sam bea.sam");
    let counted = sandbox.names("study/data");
    sandbox.ok("cohort update study");
    let ticket = |name: &String| name.split('-').next().unwrap().parse::<u64>().unwrap();
    let mut made = Vec::from_iter(
        sandbox.names("study/data").into_iter().filter(|name| !counted.contains(name)),
    );
    made.sort_by_key(ticket);
    let [sums, index] = &made[..] else { panic!("{made:?}") };
    let said = || sandbox.shell("sluice fetch study --carriers 2>&1 >/dev/null");
    assert_eq!(said(), "");
    fs::remove_file(sandbox.path("study/data").join(index)).unwrap();
    assert!(said().contains("does without the index"));
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200");
    sandbox.fails("cohort verify study", "--afresh");
    sandbox.shell(
        "cp -r study other; sluice cohort update other --afresh; sluice cohort verify other",
    );

    fs::remove_file(sandbox.path("study/data").join(sums)).unwrap();
    sandbox.ok("cohort add study cleo.sam");
    assert_eq!(changes(&sandbox, "study"), "#since none Ann added Bea added Cleo added");
    assert_eq!(said(), "");
    assert_eq!(carriers(&sandbox, "study"), "Ann@100 Bea@200 Cleo@300");
    check_no_garbage(&sandbox);
}

#[test]
fn the_version_that_a_new_user_has_named_counts_though_her_delivery_is_killed() {
    if !has_tool(STRACE) {
        return;
    }
    let sandbox = delivered_once();
    sandbox.ok("cohort drop before ann.sam");
    let undelivered = std::cell::Cell::new(0);
    let update = "cohort update study --user new --since 1 -o out";
    at_each_sync(&sandbox, update, "signal=KILL", |_| {
        let has_committed = sandbox.ok("cohort ls study")["versions"][1].is_object();
        if has_committed && !sandbox.path("out").exists() {
            undelivered.set(undelivered.get() + 1);
            let told = changes(&sandbox, "study --user new");
            assert!(told.contains("Ann withdrawn"), "{told}");
        }
    });
    assert!(undelivered.get() > 0);
}
