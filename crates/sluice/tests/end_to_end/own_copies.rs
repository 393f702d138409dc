//! A site may put a copy of a shared file at the same path on each machine.

use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use sluice_client::{Client, Contact};
use sluice_protocol::{Input, JobSpec, Location, Program, Stamp};

/// Starts workers 2 and 3 with `own` in place of `data`, and waits until they have joined. One that finds
/// its folder still held by a killed predecessor is started again. The script ends only once both are dead.
const START_OTHERS: &str = r#"
    trap 'kill $(jobs -p); for n in $started; do flock -w 120 cluster/worker-$n/lock true; done' EXIT
    start_worker() {
        started+=" $worker"
        bwrap --die-with-parent --dev-bind / / --bind own "$PWD/data" --chdir "$PWD/cluster" \
            sluice worker --config worker-$worker.toml >worker-$worker.log 2>&1 &
    }
    for worker in 2 3; do
        start_worker
        until grep -qs 'in session' worker-$worker.log; do
            if grep -qs 'another worker is using it' worker-$worker.log; then
                wait $! || :; rm worker-$worker.log; start_worker
            fi
            sleep 0.05
        done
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

#[test]
fn an_index_serves_equal_copies_of_its_file_and_no_other_file() {
    let Some(sandbox) = first_worker_alone().filter(|_| has_tool("samtools --version")) else {
        return;
    };
    sandbox.write("ref.fa", format!(">c\n{}\n", "A".repeat(400_000)));
    for (file, step) in [("data/s.bam", 20), ("other.bam", 10)] {
        let line = |read| format!("r\t0\tc\t{}\t60\t1M\t*\t0\t0\tC\tI\n", 1 + read * step);
        let lines = String::from_iter((0..20_000).map(line));
        sandbox.write("draft.sam", format!("@SQ\tSN:c\tLN:400000\n{lines}"));
        sandbox.shell(&format!("samtools view --no-PG -u -o {file} draft.sam"));
    }
    let count = "variants --reference ref.fa --min-alt-reads 1 --regions c:150001-150100 \
        --split-size 100kB --reuse none data/s.bam";
    let said = sandbox.shell(&format!(
        "samtools index data/s.bam; cp -a data own {START_OTHERS}
        sluice run {count} -o equal >&2 || exit
        sluice run {count} -o alone --cluster= >&2 || exit"
    ));
    assert!(sandbox.vcf("equal") == sandbox.vcf("alone"), "{said}");

    sandbox.signal("worker-1", Signal::KILL);
    let said = sandbox.shell(&format!(
        "rm worker-?.log; cp other.bam own/s.bam; touch -r data/s.bam own/s.bam {START_OTHERS}
        sluice run {count} -o other 2>&1 || true"
    ));
    assert!(said.contains("s.bam is not the same as the client"), "{said}");
}

/// A first night on such workers alone sees to it that the second takes the other file's pileups.
#[test]
fn a_worker_that_has_all_but_one_of_the_clients_files_does_not_vouch_for_itself() {
    let Some(sandbox) = first_worker_alone() else { return };
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.write("ref.fa", ">c\nA\n");
    for (file, base) in [("same.sam", 'C'), ("data/s.sam", 'C'), ("own/s.sam", 'G')] {
        sandbox.write(file, format!("@SQ\tSN:c\tLN:1\nr\t0\tc\t1\t60\t1M\t*\t0\t0\t{base}\tI\n"));
    }
    sandbox.shell("touch -r data/s.sam own/s.sam");
    let count = "sluice run variants --reference ref.fa --min-alt-reads 1 --allow-duplicates same.sam data/s.sam";
    // Of equal workers the one that joined first is asked, and that may be the one with all files.
    for (odd, other) in [("1 2", "3"), ("1 3", "2")] {
        until("all are missed", || sandbox.workers_up() == 0);
        let start_odd = START_OTHERS.replace("2 3", odd);
        let start_other = START_OTHERS.replace("2 3", other).replace("--bind own", "--bind data");
        let said = sandbox.shell(&format!(
            "rm -rf out worker-?.log {start_odd}
            {count} >&2 || true {start_other}
            {count} -o out 2>said >&2 && zcat out/variants.vcf.gz | cut -sf5 || cat said"
        ));
        assert!(said == "ALT\nC\n" || said.contains("s.sam is not the same"), "{said}");
    }
}

/// A cluster whose workers all see `data`, and a function `client` that runs `sluice` with `own` in its place.
fn client_with_own_files(options: &str, own_word: &str) -> Option<(Sandbox, &'static str)> {
    if !has_tool("bwrap --dev-bind / / true") {
        return None;
    }
    let sandbox = Sandbox::with_cluster(&format!("--workers 2 --threads 1 {options}"));
    write_small_files(&sandbox, "old\n");
    sandbox.write("own/7.txt", own_word);
    sandbox.shell("touch -r data/7.txt own/7.txt");
    let client = r#"client() { bwrap --die-with-parent --dev-bind / / --bind own "$PWD/data" sluice "$@"; };"#;
    Some((sandbox, client))
}

#[test]
fn a_file_that_all_workers_have_in_place_of_the_clients_is_not_counted() {
    let Some((sandbox, client)) = client_with_own_files("--schedulers 1", "new\n") else { return };
    let said = sandbox.shell(&format!("{client} client run wordcount data/*.txt 2>&1 || true"));
    assert!(said.contains("data/7.txt is not the same as the client"), "{said}");
    // Whoever waits on a worker's machine cannot vouch for them.
    let said = sandbox
        .shell(&format!("{client} client submit wordcount data/*.txt; sluice wait 2 2>&1 || true"));
    assert!(said.contains("data/7.txt is not the same as the client"), "{said}");
}

#[test]
fn a_job_of_equal_copies_keeps_the_clients_hashes_under_a_new_leader() {
    let scene = client_with_own_files("--schedulers 3", "old\n");
    let Some((sandbox, client)) = scene else { return };
    // With one worker the job cannot commit.
    sandbox.signal("worker-2", Signal::STOP);
    until("it is missed", || sandbox.workers_up() == 1);
    sandbox.shell(&format!("{client} client submit wordcount data/*.txt"));
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.signal("worker-2", Signal::CONT);
    sandbox.shell("sluice wait 1 -o out");
    assert_eq!(sandbox.parts("out"), b"old\t40\n");
}

#[test]
fn a_worker_that_comes_late_with_the_clients_files_joins_those_with_copies() {
    let Some(sandbox) = first_worker_alone() else { return };
    sandbox.shell("cp -a data own");
    let start_own = START_OTHERS.replace("2 3", "2");
    sandbox.shell(&format!(
        r#"bwrap --dev-bind / / --bind own "$PWD/data" sluice submit wordcount data/text {start_own}
        sluice wait 1 -o out"#
    ));
    assert_eq!(sandbox.parts("out"), b"old\t100000\n");
}

#[test]
fn anyone_may_wait_for_a_job_of_equal_copies_on_another_machine() {
    let Some((sandbox, client)) = client_with_own_files("--schedulers 1", "old\n") else { return };
    sandbox.shell(&format!("{client} client submit --user ada wordcount data/*.txt"));
    sandbox.shell("timeout 0.1 sluice wait --user ada 1 || true; sluice wait --user bob 1 -o out");
    assert_eq!(sandbox.parts("out"), b"old\t40\n");
}

#[test]
fn a_submission_is_repeated_whether_or_not_its_files_are_hashed_this_time() {
    let Some(sandbox) = first_worker_alone() else { return };
    sandbox.shell("cp -a data own");
    let first = sandbox.shell("sluice submit wordcount --token once data/text");
    let again =
        sandbox.shell(&format!("{START_OTHERS}; sluice submit wordcount --token once data/text"));
    assert_eq!(first, again);
}

/// Submits a job of Ada's as version 4 has listed it. `meanwhile` runs after the file is listed.
async fn submit_as_version_4(sandbox: &Sandbox, file: &str, meanwhile: &str) {
    let mut inputs = sluice_client::inputs(&[sandbox.path(file)]).unwrap();
    let Input::File(file) = &mut inputs[0] else { unreachable!() };
    let Location::Shared(listed) = &mut file.location else { unreachable!() };
    let Stamp::File { inode, .. } = &mut listed.stamp else { unreachable!() };
    (*inode, file.ids) = Default::default();
    sandbox.shell(meanwhile);
    let contact = Contact::parse(sandbox.path("cluster").to_str().unwrap()).unwrap();
    let spec = JobSpec::new("once", Program::new("wordcount", "{}"), inputs);
    let spec = JobSpec { user: "ada".into(), ..spec };
    Client::new(&contact).unwrap().submit(&spec).await.unwrap();
}

#[tokio::test]
async fn a_job_of_a_client_of_version_4_counts_no_other_file_than_the_clients() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    sandbox.shell("echo listed >text; echo others >other; touch -r text other");
    submit_as_version_4(&sandbox, "text", "sleep 0.05; mv other text").await;
    let said = sandbox.shell("SLUICE_USER=ada sluice wait 1 -o out 2>&1 && cat out/part-* || true");
    assert!(!said.contains("others"), "another file is counted");
    assert!(said.contains("text has changed"), "{said}");
}

#[tokio::test]
async fn a_job_of_a_client_of_version_4_needs_no_hash_of_a_file_that_a_worker_has() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    sandbox.write("text", "listed");
    submit_as_version_4(&sandbox, "text", "true").await;
    until("it is committed", || sandbox.status(1).output.is_some());
}

#[tokio::test]
async fn a_job_that_is_submitted_while_no_worker_is_up_can_be_counted_from_copies() {
    let Some(sandbox) = first_worker_alone() else { return };
    sandbox.signal("worker-1", Signal::KILL);
    until("all are missed", || sandbox.workers_up() == 0);
    submit_as_version_4(&sandbox, "data/text", "sleep 0.05; cp -a data own").await;
    let script = format!("{START_OTHERS}; sluice wait 1 -o out >&2; cat out/part-*");
    assert_eq!(sandbox.shell(&script), "old\t100000\n");
}

#[test]
fn a_job_of_equal_copies_commits_without_its_client() {
    let Some((sandbox, client)) = client_with_own_files("--schedulers 1", "old\n") else { return };
    sandbox.shell(&format!("{client} client submit wordcount data/*.txt"));
    until("it is committed", || sandbox.status(1).output.is_some());
}
