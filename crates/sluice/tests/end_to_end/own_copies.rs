//! A site may put a copy of a shared file at the same path on each machine.

use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;

/// Starts workers 2 and 3 with `own` in place of `data`, and waits until they have joined.
const START_OTHERS: &str = r#"
    trap 'kill $(jobs -p)' EXIT
    for worker in 2 3; do
        bwrap --die-with-parent --dev-bind / / --bind own "$PWD/data" --chdir "$PWD/cluster" \
            sluice worker --config worker-$worker.toml >worker-$worker.log 2>&1 &
        until grep -qs 'in session' worker-$worker.log; do sleep 0.05; done
    done"#;

/// A cluster of which only the first worker is up, and `data/text`.
fn first_worker_alone() -> Option<Sandbox> {
    if !has_tool("bwrap --dev-bind / / true") {
        return None;
    }
    let sandbox = Sandbox::with_cluster("--workers 3 --schedulers 1 --threads 1 --allow-stream");
    ["worker-2", "worker-3"].iter().for_each(|name| sandbox.signal(name, Signal::KILL));
    until("they are missed", || sandbox.workers_up() == 1);
    sandbox.write("data/text", "old\n".repeat(100_000));
    Some(sandbox)
}

#[test]
fn workers_that_join_with_copies_newer_than_the_job_do_not_fail_it() {
    let Some(sandbox) = first_worker_alone() else { return };
    sandbox.ok("submit stream --mapper 'sleep 0.2; cat' --reducer 'wc -l' --reducers 1 --split-size 20kB data/text");
    until("a split is mapped", || sandbox.ok("status 1")["report"]["mapped_bytes"] != 0);
    let script = format!("cp -a data own {START_OTHERS}; sluice wait 1 -o out >&2; cat out/part-*");
    assert_eq!(sandbox.shell(&script).trim(), "100000");
}

#[test]
fn different_files_of_one_path_and_length_and_time_are_not_mixed() {
    let Some(sandbox) = first_worker_alone() else { return };
    sandbox.write("own/text", "new\n".repeat(100_000));
    let said = sandbox.shell(&format!(
        "touch -r data/text own/text {START_OTHERS}
        sluice run stream --mapper 'sleep 0.1; cat' --reducer uniq --reducers 1 --split-size 20kB \
            -o out data/text 2>said >&2 && cat out/part-* || cat said"
    ));
    // On a busy machine, one kind of worker may map every split.
    let is_one_file = ["old\n", "new\n"].contains(&said.as_str());
    assert!(is_one_file || said.contains("data/text is not the same"), "{said}");
}

#[test]
fn large_files_that_differ_in_one_word_of_each_split_are_not_mixed() {
    let Some(sandbox) = first_worker_alone() else { return };
    // No sixteen pieces of 64 KiB that are spread evenly over the file have any of these words.
    let (old, words) = ("old\n".repeat(4_000_000), (0..15).map(|at| 4 * (at * 265_576 + 130_000)));
    let mut new = old.clone();
    words.for_each(|at| new.replace_range(at..at + 3, "new"));
    sandbox.write("data/text", old);
    sandbox.write("own/text", new);
    let said = sandbox.shell(&format!(
        "touch -r data/text own/text {START_OTHERS}
        sluice run stream --mapper 'sleep 0.1; grep new || true' --reducer 'wc -l' --reducers 1 \
            --split-size 500kB -o out data/text 2>said >&2 && cat out/part-* || cat said"
    ));
    let is_one_file = ["", "0", "15"].contains(&said.trim());
    assert!(is_one_file || said.contains("data/text is not the same"), "{said}");
}

#[test]
fn equal_copies_are_compared_and_their_kept_pileups_are_reused() {
    let Some(sandbox) = first_worker_alone() else { return };
    let expected = sandbox.cohort(6_000_000);
    sandbox.shell(&format!(
        "mv cohort/*.bam* data; cp -a data own {START_OTHERS}
        for night in 1 2; do
            sluice run {VARIANTS} --split-size 100kB -o night-$night data/*.bam || exit
        done"
    ));
    assert!(sandbox.vcf("night-1") == expected && sandbox.vcf("night-2") == expected);
    assert!(sandbox.status(2).report.reused_bytes > 0);
}

/// Writes forty files of one word each, and gives those in `own` the times of those in `data`.
fn write_small_files(sandbox: &Sandbox, own_word: &str) {
    for number in 0..40 {
        sandbox.write(&format!("data/{number}.txt"), "old\n");
        sandbox.write(&format!("own/{number}.txt"), own_word);
    }
    sandbox.shell("cd data; for name in *.txt; do touch -r $name ../own/$name; done");
}

const COUNT_SMALL_FILES: &str = "sluice run stream --mapper 'sleep 0.1; cat' --reducer 'uniq -c' \
    --reducers 1 -o out data/*.txt 2>said >&2 && cat out/part-* || cat said";

#[test]
fn files_that_are_mapped_whole_are_held_to_those_that_the_client_listed() {
    let Some(sandbox) = first_worker_alone() else { return };
    write_small_files(&sandbox, "new\n");
    let said = sandbox.shell(&format!("{START_OTHERS}; {COUNT_SMALL_FILES}"));
    assert!(said.trim() == "40 old" || said.contains(".txt is not the same"), "{said}");
}

#[test]
fn equal_copies_of_small_files_are_counted_though_no_worker_has_the_clients() {
    let Some(sandbox) = first_worker_alone() else { return };
    write_small_files(&sandbox, "old\n");
    sandbox.signal("worker-1", Signal::KILL);
    let each_its_own = START_OTHERS.replace("--bind own", "--bind own-$worker");
    let script = format!("cp -a own own-2; cp -a own own-3 {each_its_own}; {COUNT_SMALL_FILES}");
    assert_eq!(sandbox.shell(&script).trim(), "40 old");
}

#[test]
fn a_folder_that_is_swapped_under_a_job_is_not_counted_in_both_versions() {
    let Some(sandbox) = first_worker_alone() else { return };
    write_small_files(&sandbox, "new\n");
    sandbox.shell(
        "sluice submit stream --mapper 'sleep 0.5; cat' --reducer uniq --reducers 1 data/*.txt",
    );
    until("a file is mapped", || sandbox.ok("status 1")["report"]["mapped_bytes"] != 0);
    // The one worker that has seen the old files opens no more of them.
    sandbox.ok("admin drain worker-1");
    let others = START_OTHERS.replace("--bind own \"$PWD/data\"", "");
    let said = sandbox.shell(&format!(
        "sleep 3; mv data old; mv own data {others}
        sluice wait 1 -o out 2>said >&2 && cat out/part-* || cat said"
    ));
    let is_refused = ["has changed", "is not the same"].iter().any(|it| said.contains(it));
    assert!(is_refused || ["old\n", "new\n"].contains(&said.as_str()), "{said}");
}
