//! `data add` maps and shuffles new files on shared storage, and the night takes that over. Something happens in between.

use super::{REFERENCE, carriers_of_job, sam, write_reference};
use crate::sandbox::{Sandbox, until};
use crate::store_homes::files_with;
use sluice::local_cluster::Signal;
use sluice_testing::until_within;
use std::time::Duration;

/// A store that has Ann and Zoe, and was last counted with these options.
fn cohort(options: &str) -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 4");
    write_reference(&sandbox, "reference.fa", &["c"]);
    sandbox.write("reads/ann.sam", sam("Ann", &[("c", 100)]));
    sandbox.write("reads/zoe.sam", sam("Zoe", &[("c", 900)]));
    sandbox.shell("sluice data adopt cohort $PWD/reads --shared");
    night(&sandbox, &format!("{REFERENCE} {options}"));
    sandbox
}

fn add(sandbox: &Sandbox, options: &str, files: &[(&str, String)]) {
    files.iter().for_each(|(name, text)| sandbox.write(&format!("reads/{name}"), text));
    // A file that has only just been written could change again unnoticed, and so is not mapped ahead.
    std::thread::sleep(Duration::from_millis(50));
    let names = Vec::from_iter(files.iter().map(|(name, _)| *name)).join(" ");
    sandbox.shell(&format!("sluice data add cohort --adopt $PWD/reads {options} {names}"));
}

/// Its carriers and its changes.
fn night(sandbox: &Sandbox, options: &str) -> [String; 2] {
    let run = format!("run variants {options} --deliver changes --overwrite -o night data:cohort");
    let carriers = carriers_of_job(sandbox, &sandbox.ok(&run));
    [carriers, sandbox.shell("tail -n +3 night/changes.tsv | cut -f 1,2 | xargs").trim().into()]
}

/// Bea's reads lie at 200, and those of the other sample at 300.
fn pair(other: &str) -> String {
    let second = sam(other, &[("c", 300)]);
    let (group, reads) = second[second.find("@RG").unwrap()..].split_once('\n').unwrap();
    sam("Bea", &[("c", 200)]).replacen("@RG", &format!("{group}\n@RG"), 1) + reads
}

#[test]
fn a_withdrawal_takes_a_new_sample_out() {
    let sandbox = cohort("");
    add(
        &sandbox,
        "",
        &[("pair.sam", pair("Cleopatra")), ("d.sam", sam("Dorothea", &[("c", 400)]))],
    );
    sandbox.ok("data withdraw cohort Cleopatra Dorothea");
    assert_eq!(night(&sandbox, REFERENCE), ["Ann@c:100 Bea@c:200 Zoe@c:900", "Bea added"]);
    until("no worker has her name", || files_with(&sandbox, "?", "Dorothea").is_empty());
}

#[test]
fn a_relabel_gives_new_reads_to_a_withdrawn_sample() {
    let sandbox = cohort("");
    sandbox.ok("data withdraw cohort Zoe");
    add(&sandbox, "", &[("pair.sam", pair("Cleopatra"))]);
    sandbox.write(
        "sheet",
        "file,read_group,sample\npair.sam,Cleopatra.300,Zoe\npair.sam,Bea.200,Bea\n",
    );
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    // The step would otherwise be given up only after two minutes.
    until_within(Duration::from_secs(100), "no worker has those reads", || {
        files_with(&sandbox, "?", "Cleopatra").is_empty()
    });
    assert_eq!(night(&sandbox, REFERENCE), ["Ann@c:100 Bea@c:200", "Bea added Zoe withdrawn"]);
}

#[test]
fn a_readmission_counts_the_reads_that_the_adoption_has_left_out() {
    let sandbox = cohort("");
    sandbox.ok("data withdraw cohort Zoe");
    add(&sandbox, "", &[("pair.sam", pair("Zoe"))]);
    sandbox.ok("data readmit cohort Zoe");
    let [carriers, _] = night(&sandbox, REFERENCE);
    assert_eq!(carriers, "Ann@c:100 Bea@c:200 Zoe@c:300");
}

#[test]
fn a_file_is_replaced_by_one_of_the_same_size() {
    let sandbox = cohort("");
    let bea = |at| ("bea.sam", sam("Bea", &[("c", at)]));
    add(&sandbox, "", &[bea(200), ("cleo.sam", sam("Cleo", &[("c", 300)]))]);
    add(&sandbox, "--replace", &[bea(250)]);
    let [carriers, _] = night(&sandbox, REFERENCE);
    assert_eq!(carriers, "Ann@c:100 Bea@c:250 Cleo@c:300 Zoe@c:900");
}

#[test]
fn a_file_that_is_rewritten_fails_the_night() {
    let sandbox = cohort("");
    add(&sandbox, "", &[("bea.sam", sam("Bea", &[("c", 200)]))]);
    sandbox.write("reads/bea.sam", sam("Bea", &[("c", 250)]));
    let run = format!("run variants {REFERENCE} --deliver changes data:cohort");
    sandbox.fails(&run, "bea.sam has changed");
}

#[test]
fn the_reference_gains_a_contig() {
    let sandbox = cohort("--skip-unknown");
    add(&sandbox, "", &[("bea.sam", sam("Bea", &[("c", 200), ("virus", 7)]))]);
    write_reference(&sandbox, "grown.fa", &["c", "virus"]);
    let job =
        sandbox.ok("run variants --reference grown.fa --deliver changes --since 1 data:cohort");
    assert_eq!(carriers_of_job(&sandbox, &job), "Ann@c:100 Bea@c:200 Zoe@c:900 Bea@virus:7");
}

#[test]
fn the_night_is_stricter_than_the_last() {
    let sandbox = cohort("--skip-unknown");
    add(&sandbox, "", &[("bea.sam", sam("Bea", &[("c", 200), ("virus", 7)]))]);
    sandbox.fails(&format!("run variants {REFERENCE} --deliver changes data:cohort"), "bea.sam");
}

#[test]
fn two_new_files_are_equal() {
    let sandbox = cohort("");
    let copy = sam("Bea", &[("c", 200)]);
    add(&sandbox, "", &[("bea.sam", copy.clone()), ("copy.sam", copy)]);
    let run = format!("run variants {REFERENCE} --deliver changes data:cohort");
    sandbox.fails(&run, "--allow-duplicates");
}

#[test]
fn a_bad_file_is_set_aside() {
    let sandbox = cohort("");
    let bad = sam("Cleo", &[("c", 300)]).replacen("\t1M\t", "\t1?\t", 1);
    add(&sandbox, "", &[("bea.sam", sam("Bea", &[("c", 200)])), ("cleo.sam", bad)]);
    let counted = night(&sandbox, &format!("{REFERENCE} --set-aside-bad-files"));
    assert_eq!(counted, ["Ann@c:100 Bea@c:200 Zoe@c:900", "Bea added"]);
}

#[test]
fn a_worker_dies() {
    let sandbox = cohort("");
    add(&sandbox, "", &[("pair.sam", pair("Cleo")), ("dora.sam", sam("Dora", &[("c", 400)]))]);
    sandbox.signal("worker-2", Signal::KILL);
    let [carriers, _] = night(&sandbox, REFERENCE);
    assert_eq!(carriers, "Ann@c:100 Bea@c:200 Cleo@c:300 Dora@c:400 Zoe@c:900");
}
