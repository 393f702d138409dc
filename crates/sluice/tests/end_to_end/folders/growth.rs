//! A cohort's folder grows no faster than what is put in.

use super::{carriers, five_people, write_sam};
use crate::sandbox::Sandbox;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// Files may come and go meanwhile.
fn bytes_in(folder: &Path) -> u64 {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    entries.flat_map(|entry| entry.metadata()).map(|file| file.len()).sum()
}

fn write_people(sandbox: &Sandbox, folder: &str, numbers: Range<usize>) {
    for number in numbers {
        let name = format!("{folder}/{number}.sam");
        write_sam(sandbox, &name, &[(&format!("Person-{number}-"), 1000 + number)]);
    }
}

fn add_singly(sandbox: &Sandbox, url: &str, numbers: Range<usize>) {
    write_people(sandbox, "single", numbers.clone());
    for number in numbers {
        sandbox.ok(&format!("cohort add {url} --threads 1 single/{number}.sam"));
    }
}

#[test]
fn the_log_grows_with_the_number_of_adds_and_not_with_its_square() {
    let sandbox = Sandbox::in_memory();
    five_people(&sandbox, "study", "");
    add_singly(&sandbox, "study", 0..35);
    let small = bytes_in(&sandbox.path("study/log"));
    add_singly(&sandbox, "study", 35..140);
    let large = bytes_in(&sandbox.path("study/log"));
    assert!(large < 4 * small, "35 files leave {small} bytes, and 140 leave {large}");
    sandbox
        .shell("sluice cohort update study; sluice cohort sweep study; sluice cohort verify study");
    assert_eq!(carriers(&sandbox, "study").split(' ').count(), 140);
}

#[test]
fn a_patch_is_refused_without_its_own_base() {
    let sandbox = Sandbox::in_memory();
    five_people(&sandbox, "study", "");
    add_singly(&sandbox, "study", 0..28);
    sandbox.shell("cp -r study copy");
    add_singly(&sandbox, "study", 28..33);
    add_singly(&sandbox, "copy", 40..47);
    // Each add makes two commits, so the latest manifests are the 66th and the 70th. The 64th is their base.
    let base = sandbox.shell("cd study; ls log/*.64.json");
    let base = base.trim();
    for harm in ["rm", "truncate -s 99"] {
        sandbox.shell(&format!("rm -rf harmed; cp -r study harmed; {harm} harmed/{base}"));
        sandbox.fails("cohort ls harmed", base);
    }
    sandbox.shell("cp -r study/. copy");
    sandbox.fails("cohort ls copy", "have the number 67 or a higher one");
}

#[test]
fn an_add_that_must_see_all_names_writes_only_its_own_rows() {
    let sandbox = Sandbox::in_memory();
    five_people(&sandbox, "study", "");
    write_people(&sandbox, "many/nested", 0..1000);
    sandbox.ok("cohort add study --recursive many");
    let before = bytes_in(&sandbox.path("study/data"));
    // A nested name could end with any of these.
    add_singly(&sandbox, "study", 1000..1010);
    let added = bytes_in(&sandbox.path("study/data")) - before;
    assert!(added < before / 2, "1,000 files take {before} bytes, and ten more take {added}");
    sandbox.shell("sluice cohort update study; sluice cohort verify study");
    assert_eq!(carriers(&sandbox, "study").split(' ').count(), 1010);
}

#[test]
fn an_export_never_takes_much_more_room_than_it_leaves() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    five_people(&sandbox, "unused", "");
    // No batch of so many files is merged with another.
    for night in 0..6 {
        for number in 260 * night..260 * (night + 1) {
            let name = format!("Person-{number}-");
            let groups = [(&*name, 1000 + number); 12];
            write_sam(&sandbox, &format!("night-{night}/{number}.sam"), &groups);
        }
        let verb = if night == 0 { "put" } else { "add" };
        sandbox.shell(&format!(
            "sluice data {verb} cohort night-{night}/*
             sluice run variants --reference reference.fa --deliver changes -o out-{night} data:cohort"
        ));
    }
    let has_ended = AtomicBool::new(false);
    let data = sandbox.path("study/data");
    let watch = || {
        let mut most = 0;
        while !has_ended.load(Relaxed) {
            most = most.max(bytes_in(&data));
            std::thread::sleep(Duration::from_millis(2));
        }
        most
    };
    let most = std::thread::scope(|scope| {
        let watcher = scope.spawn(watch);
        let exported = catch_unwind(AssertUnwindSafe(|| sandbox.ok("data export cohort study")));
        has_ended.store(true, Relaxed);
        exported.map(|_| watcher.join().unwrap()).unwrap()
    });
    let needed = bytes_in(&data);
    assert!(2 * most < 3 * needed, "the export took {most} bytes, and has left {needed}");
}
