//! What a night does for the files that it does not read, and what a loss or a drain does for those on shared storage.

use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use std::fs;

/// A cluster under `strace`, which writes every call that names a file to `trace`.
fn traced_cluster() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.shell(
        "(strace -f --seccomp-bpf -e trace=%file -o trace \
         sh -c 'sluice cluster up --dir cluster --schedulers 1 --threads 1 && touch is-up' &) >/dev/null 2>&1",
    );
    until("the cluster is up", || sandbox.path("is-up").exists());
    sandbox
}

/// Writes so many files of one sample each, and returns their names.
fn write_files(sandbox: &Sandbox, prefix: &str, count: u32) -> String {
    write_reads(sandbox, "pattern", "@RG\tID:g\tSM:NAME\n", &[(7777, "C", "\tRG:Z:g")]);
    let pattern = fs::read_to_string(sandbox.path("pattern")).unwrap();
    let write = |number| {
        let name = format!("{prefix}{number}");
        let reads = pattern.replace("NAME", &name).replace("\nr\t", &format!("\n{name}\t"));
        sandbox.write(&format!("reads/{name}.sam"), reads);
        format!(" {name}.sam")
    };
    (0..count).map(write).collect()
}

fn night(sandbox: &Sandbox) -> serde_json::Value {
    sandbox.ok(&format!("run {VARIANTS} --deliver changes --overwrite -o night data:reads"))
}

/// The names of the calls on old files that the cluster makes during `work`. The search for deleted files goes by the
/// clock, and is left out. It asks only for their types.
fn calls_on_old_files(sandbox: &Sandbox, work: impl FnOnce()) -> Vec<String> {
    let before = fs::read(sandbox.path("trace")).unwrap().len();
    work();
    let trace = fs::read(sandbox.path("trace")).unwrap();
    let trace = String::from_utf8_lossy(&trace[before..]);
    let name = |line: &str| {
        line.split([' ', '(']).filter(|word| !word.is_empty()).nth(1).map(String::from)
    };
    let is_search = |line: &str| line.contains("AT_STATX_FORCE_SYNC, STATX_TYPE,");
    let calls = trace.lines().filter(|line| line.contains("old-file-") && !is_search(line));
    calls.filter_map(name).collect()
}

#[test]
fn a_night_makes_one_call_for_each_old_file_and_still_notices_a_rewritten_one() {
    if !has_tool("strace true") {
        return;
    }
    for size in [10, 200] {
        let sandbox = traced_cluster();
        write_files(&sandbox, "old-file-", size);
        sandbox.shell("sluice data adopt reads $PWD/reads --shared");
        night(&sandbox);
        let one_each = vec!["statx"; size as usize];
        let calls = calls_on_old_files(&sandbox, || {
            let new = write_files(&sandbox, "new-", 2);
            sandbox.shell(&format!("sluice data add reads --adopt $PWD/reads {new}"));
            night(&sandbox);
        });
        assert_eq!(calls, one_each);
        // Otherwise NFS would answer from its cache.
        let uncached =
            sandbox.shell("grep -c 'old-file-.*AT_STATX_FORCE_SYNC, STATX_MTIME' trace || true");
        assert!(uncached.trim().parse::<u32>().unwrap() >= size, "only {uncached} ask the storage");

        // A file with another stamp is hashed, but only once.
        sandbox.shell("chmod 600 reads/*");
        assert!(calls_on_old_files(&sandbox, || _ = night(&sandbox)).len() > one_each.len());
        assert_eq!(calls_on_old_files(&sandbox, || _ = night(&sandbox)), one_each);

        sandbox.shell("f=reads/old-file-7.sam; sed s/7777/7778/ $f > other; touch -r $f other; cp -p other $f");
        let run = format!("run {VARIANTS} --deliver changes -o refused data:reads");
        sandbox.fails(&run, "old-file-7.sam has changed");
    }
}

#[test]
fn a_loss_and_a_drain_touch_no_file_on_shared_storage_and_other_workers_answer_for_it() {
    if !has_tool("strace true") {
        return;
    }
    let sandbox = traced_cluster();
    write_files(&sandbox, "old-file-", 9);
    sandbox.shell("sluice data adopt reads $PWD/reads --shared");
    let calls = calls_on_old_files(&sandbox, || {
        sandbox.ok("admin drain worker-1");
        until("it is drained", || sandbox.nodes().workers.iter().any(|worker| worker.drained));
        sandbox.ok("admin undrain worker-1");
        sandbox.signal("worker-2", Signal::KILL);
        until("it is down", || sandbox.workers_up() == 2);
    });
    assert_eq!(calls, Vec::<String>::new());
    let listed = &sandbox.ok("data ls")["datasets"][0];
    assert!(
        listed["on_shared_storage"] == 9 && listed["copies"] == listed["wanted_copies"],
        "{listed}"
    );

    assert_eq!(night(&sandbox)["report"]["unchecked_files"], serde_json::json!([]));
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o here reads"));
    sandbox.ok("data get job-1 -o whole");
    assert!(sandbox.vcf("whole") == sandbox.vcf("here"));
    for number in 0..9 {
        let file = format!("old-file-{number}.sam");
        sandbox.shell(&format!("cp reads/{file} saved; sed s/7777/7778/ saved > reads/{file}"));
        let run = format!("run {VARIANTS} --deliver changes -o refused data:reads");
        sandbox.fails(&run, &format!("{file} has changed"));
        sandbox.shell(&format!("cp saved reads/{file}"));
    }
}

/// Writes a file of 6 MB, which is large enough for its chunks' hashes to be copied.
fn write_large_file(sandbox: &Sandbox, name: &str) {
    let padding = "x".repeat(1000);
    let read = |number: u32| {
        let at = 1 + number;
        format!("{name}{number}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tC\tI\tRG:Z:g\tXX:Z:{padding}\n")
    };
    let reads = String::from_iter((0..6000).map(read));
    sandbox.write(
        &format!("reads/{name}.sam"),
        format!("@SQ\tSN:c\tLN:10000\n@RG\tID:g\tSM:{name}\n{reads}"),
    );
    // A file that has only just been written could change again unnoticed, and so its runs are not kept.
    let written = std::time::Instant::now();
    until("it is old enough", || written.elapsed().as_millis() > 50);
}

#[test]
fn a_new_file_is_mapped_while_it_is_hashed_and_its_chunk_hashes_are_copied() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --threads 2");
    write_files(&sandbox, "old-file-", 3);
    sandbox.shell("sluice data adopt reads $PWD/reads --shared");
    night(&sandbox);
    write_large_file(&sandbox, "large");
    sandbox.shell("sluice data add reads --adopt $PWD/reads large.sam");
    let large = || {
        sandbox.shell("find cluster/worker-?/chunk-hashes -type f -size +2k -not -name 'draft-*'")
    };
    until("all three workers have the hashes", || large().lines().count() == 3);

    let report = &night(&sandbox)["report"];
    assert_eq!(report["reused_bytes"], report["input_bytes"], "the night has read the file again");
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o here reads"));
    sandbox.ok("data get job-2 -o whole");
    assert!(sandbox.vcf("whole") == sandbox.vcf("here"));
}

#[test]
fn nothing_stays_of_a_file_that_was_mapped_and_then_refused() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --threads 2");
    write_files(&sandbox, "old-file-", 3);
    sandbox.shell("sluice data adopt reads $PWD/reads --shared");
    night(&sandbox);
    let kept = || sandbox.shell("find cluster/worker-?/kept -type f | sort");
    let before = kept();
    write_large_file(&sandbox, "old-file-0");
    let add = format!("data add reads --adopt {} old-file-0.sam", sandbox.path("reads").display());
    sandbox.fails(&add, "give --replace");
    until("its runs are gone", || kept() == before);
    sandbox.ok(&format!("{add} --replace"));
    let report = &night(&sandbox)["report"];
    assert_eq!(report["reused_bytes"], report["input_bytes"]);
}

#[test]
fn a_second_copy_of_a_file_on_shared_storage_is_refused() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --threads 1");
    write_files(&sandbox, "old-", 1);
    let folder = sandbox.path("reads").display().to_string();
    for lazy in ["", "--lazy"] {
        let adopt = format!("data adopt reads {folder} --shared --copies 2 {lazy}");
        sandbox.fails(&adopt, "leave out --copies 2");
    }
    sandbox.ok(&format!("data adopt reads {folder} --shared --copies 1"));
    write_files(&sandbox, "new-", 1);
    for file in ["old-0.sam", "new-0.sam"] {
        let add = format!("data add reads --adopt {folder} {file} --copies 2");
        sandbox.fails(&add, &format!("{file} lies on shared storage"));
    }
}

#[test]
fn a_hard_link_on_shared_storage_is_refused_whoever_hashes_it_and_a_copy_is_not() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --threads 1");
    // Each worker hashes one of these.
    ["a", "b", "c"].into_iter().for_each(|name| sandbox.write(&format!("text/{name}"), name));
    sandbox.shell("sluice data adopt text $PWD/text --shared");
    let folder = sandbox.path("text").display().to_string();
    for name in ["a", "b", "c"] {
        sandbox.shell(&format!("ln text/{name} text/link-{name}"));
        sandbox.fails(&format!("data add text --adopt {folder} link-{name}"), "is given twice");
    }
    sandbox.shell("mkdir copies; cp text/[ab] copies; echo longer > copies/c");
    sandbox.shell("sluice data adopt copies $PWD/copies --shared");
    sandbox.ok("run wordcount -o words data:text data:copies");
    assert_eq!(sandbox.shell("cat words/part* | sort"), "a\t2\nb\t2\nc\t1\nlonger\t1\n");
}

#[test]
fn a_stand_in_serves_for_a_file_that_was_moved_to_shared_storage_until_that_is_sound() {
    let sandbox = crate::stand_ins::cluster(&["x", "y", "z"]);
    let stand_ins = || sandbox.shell("grep -rls '^@RG' cluster/worker-?/blobs || true");
    sandbox.shell("rm root-2/reads/a.sam; sluice data adopt local reads --copies 2");
    until("it has a stand-in", || !stand_ins().is_empty());
    sandbox.write("cohort/new/old.bai", "");
    sandbox.shell("cp reads/a.sam cohort/new; sluice data adopt reads $PWD/cohort/new --shared");
    // The workers have to look again once they have restarted.
    sandbox.shell("rm cohort/new/a.sam");
    sandbox.reconfigure_workers("");
    let listed = || {
        let all = sandbox.ok("data ls")["datasets"].take();
        all.as_array().unwrap().iter().find(|set| set["name"] == "reads").unwrap().clone()
    };
    until("the shared file has that stand-in too", || listed()["stand_ins"] == 1);
    sandbox.ok("data rm local");
    sandbox.ok(&format!("run {VARIANTS} --reuse none -o night data:reads"));
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o here reads"));
    assert!(sandbox.vcf("night") == sandbox.vcf("here"));
    sandbox.shell("cp reads/a.sam cohort/new");
    until("it has gone", || stand_ins().is_empty());
}

#[test]
fn one_of_many_copies_on_a_workers_disk_is_missed_when_it_is_rewritten() {
    let sandbox = crate::stand_ins::cluster(&["x", "y", "z"]);
    write_files(&sandbox, "old-file-", 150);
    sandbox.shell("for root in root-1 root-2; do cp reads/old* $root/reads; done");
    sandbox.shell("sluice data adopt reads reads --copies 2");
    let listed = || {
        let all = sandbox.ok("data ls")["datasets"].take();
        all.as_array().unwrap().iter().find(|set| set["name"] == "reads").unwrap().clone()
    };
    night(&sandbox);
    let rewrite = "f=root-1/reads/old-file-99.sam; sed s/7777/7778/ $f > other; cat other > $f";
    sandbox.shell(rewrite);
    let run = format!("run {VARIANTS} --deliver changes -o refused data:reads");
    sandbox.fails(&run, "old-file-99.sam has changed");
    until("it has a stand-in", || listed()["stand_ins"] == 1);
    sandbox.shell("cat reads/old-file-99.sam > root-1/reads/old-file-99.sam");
    until("that has gone", || listed()["stand_ins"] == 0);
    assert_eq!(listed()["copies"], 2);
}
