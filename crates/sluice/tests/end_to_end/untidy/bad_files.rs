//! One night names every bad file, and may do without them.

use super::{
    REFERENCE, assert_warns, carriers_in, carriers_of_folder, carriers_of_job, sam, write_reference,
};
use crate::sandbox::{Sandbox, until};
use serde_json::Value;

const OPTION: &str = "--set-aside-bad-files";

/// A file of many splits, whose reads begin at this position.
fn long_sam(sample: &str, at: u32) -> String {
    let own = sam(sample, &[("c", at)]);
    let read = |place: u32| {
        format!(
            "{sample}-{at}-{place}\t0\tc\t{}\t60\t1M\t*\t0\t0\tA\tI\tRG:Z:{sample}.{at}\n",
            1000 + (place * place + at) % 8999
        )
    };
    own + &String::from_iter((0..2000).map(read))
}

/// Breaks a line after two thirds of a file, so that its first splits are sound.
fn damaged(text: &str) -> String {
    let (head, tail) = text.split_at(text.len() * 2 / 3);
    head.to_owned() + &tail.replacen("\t1M\t", "\t1?\t", 1)
}

/// Ann and Dora are sound. Bea's only file is bad, and so is a second one of Ann's.
fn write_files(sandbox: &Sandbox) {
    write_reference(sandbox, "reference.fa", &["c"]);
    sandbox.write("ann.sam", long_sam("Ann", 100));
    sandbox.write("ann-2.sam", damaged(&long_sam("Ann", 150)));
    sandbox.write("bea.sam", damaged(&long_sam("Bea", 200)));
    sandbox.write("dora.sam", long_sam("Dora", 400));
}

const ALL: &str = "ann.sam ann-2.sam bea.sam dora.sam";
const SOUND: &str = "Ann@c:100 Dora@c:400";

fn names(bad_files: &Value) -> String {
    let names = bad_files.as_object().unwrap().keys().map(|path| path.rsplit('/').next().unwrap());
    Vec::from_iter(names).join(" ")
}

fn listed(sandbox: &Sandbox, folder: &str) -> String {
    sandbox.shell(&format!("cut -f 1 {folder}/set-aside.tsv | sed 's,.*/,,' | xargs")).trim().into()
}

#[track_caller]
fn names_both(sandbox: &Sandbox, line: &str) {
    let failure = sandbox.fails(line, "2 files are bad").to_string();
    assert!(failure.contains("ann-2.sam: line") && failure.contains("bea.sam: line"), "{failure}");
}

fn check_ordinary_jobs(sandbox: &Sandbox, inputs: &str, options: &str) {
    let run = format!("run variants {REFERENCE} --split-size 10kB --overwrite {options}");
    names_both(sandbox, &format!("{run} -o out {inputs}"));
    let job = sandbox.ok(&format!("{run} {OPTION} -o out {inputs}"));
    assert_eq!(names(&job["report"]["bad_files"]), "ann-2.sam bea.sam");
    assert_warns(&job["report"]["warnings"], "bea.sam is set aside");
    assert_eq!(listed(sandbox, "out"), "FILE ann-2.sam bea.sam");
    sandbox.ok(&format!("{run} --reuse none -o sound ann.sam dora.sam"));
    assert!(sandbox.vcf("out") == sandbox.vcf("sound"));
    assert_eq!(carriers_of_folder(sandbox, "out"), SOUND);
    assert!(!sandbox.path("sound/set-aside.tsv").exists());
}

#[test]
fn one_machine_names_them_all_or_sets_them_aside() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    check_ordinary_jobs(&sandbox, ALL, "");
    sandbox.fails(&format!("run variants {REFERENCE} {OPTION} -o none bea.sam"), "no file is left");
    sandbox.write("cut.sam", long_sam("Cleo", 300).trim_end());
    sandbox.write("empty.sam", "");
    // Such a job keeps nothing, so it fails as soon as it has seen every header and end.
    let run = format!("run variants {REFERENCE} -o none cut.sam empty.sam {ALL}");
    sandbox.fails(&run, "2 files are bad");
    let job = sandbox.ok(&format!("{run} {OPTION}"));
    assert_eq!(names(&job["report"]["bad_files"]), "ann-2.sam bea.sam cut.sam empty.sam");
}

#[test]
fn a_cluster_does_so_in_any_plan_and_wherever_the_files_lie() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.ok(&format!("data put uploaded {ALL}"));
    sandbox.shell(&format!("mkdir kept && cp {ALL} kept && sluice data adopt adopted $PWD/kept"));
    for inputs in [ALL, "data:uploaded", "data:adopted"] {
        for plan in ["--stages 1", "--stages 2 --waves 3"] {
            check_ordinary_jobs(&sandbox, inputs, plan);
        }
    }
    sandbox.fails(&format!("run variants {REFERENCE} {OPTION} bea.sam"), "no file is left");
}

#[test]
fn a_night_names_them_until_they_are_mended() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    let lines = "ann.sam,,Ann\n,Ann.150,Ann\nbea.sam,,Bea\ndora.sam,,Dora\n";
    sandbox.write("sheet", format!("file,read_group,sample\n{lines}"));
    let night = format!(
        "run variants {REFERENCE} --split-size 10kB --deliver changes --overwrite -o night data:cohort"
    );
    let changes =
        || sandbox.shell("tail -n +3 night/changes.tsv | cut -f 1,2 | xargs").trim().to_owned();
    sandbox.ok("data put cohort ann.sam");
    sandbox.ok(&night);
    sandbox.ok("data add cohort ann-2.sam bea.sam dora.sam");
    let night = format!("{night} --sample-sheet sheet");
    names_both(&sandbox, &night);

    for expected in ["Dora added", ""] {
        let job = sandbox.ok(&format!("{night} {OPTION}"));
        assert_eq!(names(&job["report"]["bad_files"]), "ann-2.sam bea.sam");
        assert_eq!(listed(&sandbox, "night"), "FILE ann-2.sam bea.sam");
        assert_eq!(carriers_of_job(&sandbox, &job), SOUND);
        assert_eq!(changes(), expected);
    }
    names_both(&sandbox, &night);

    sandbox.write("ann-2.sam", long_sam("Ann", 150));
    sandbox.write("bea.sam", damaged(&long_sam("Bea", 250)));
    sandbox.ok("data add cohort --replace ann-2.sam bea.sam");
    let job = sandbox.ok(&format!("{night} {OPTION}"));
    assert_eq!(carriers_of_job(&sandbox, &job), "Ann@c:100 Ann@c:150 Dora@c:400");
    assert_eq!(listed(&sandbox, "night"), "FILE bea.sam");
    assert_eq!(changes(), "Ann changed");

    // Dora would lose her counts.
    sandbox.write("dora.sam", damaged(&long_sam("Dora", 450)));
    sandbox.ok("data add cohort --replace dora.sam");
    sandbox.fails(
        &format!("{night} {OPTION}"),
        "dora.sam, or a file that it replaces, has been counted",
    );
}

#[test]
fn a_file_that_an_earlier_job_has_counted_is_not_set_aside() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.write("edna.sam", sam("Edna", &[("c", 500), ("virus", 7)]));
    let run = format!("run variants {REFERENCE} ann.sam edna.sam");
    sandbox.ok(&format!("{run} --skip-unknown"));
    sandbox.fails(&format!("{run} {OPTION}"), "has been counted before");

    sandbox.ok("data put cohort ann.sam dora.sam");
    let run = format!("run variants {REFERENCE} {OPTION} --regions c:1-500 data:cohort");
    sandbox.ok(&run);
    sandbox.write("dora.sam", damaged(&long_sam("Dora", 450)));
    sandbox.ok("data add cohort --replace dora.sam");
    sandbox.fails(&run, "has been counted before");
}

#[test]
fn nor_is_one_that_has_been_overwritten_at_its_path() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    let run = format!("run variants {REFERENCE} {OPTION}");
    sandbox.ok(&format!("{run} ann.sam dora.sam"));
    // A bad file that comes just as Dora's goes may be its successor.
    sandbox.fails(&format!("{run} ann.sam bea.sam"), "bea.sam may be meant to replace one");
    // A file that has gone earlier does not keep a new one from being set aside.
    sandbox.ok(&format!("{run} ann.sam"));
    sandbox.ok(&format!("{run} ann.sam bea.sam"));
    sandbox.write("dora.sam", damaged(&long_sam("Dora", 450)));
    sandbox.fails(
        &format!("{run} ann.sam dora.sam"),
        "dora.sam, or a file that it replaces, has been counted",
    );
}

#[test]
fn a_worker_that_cannot_open_the_files_is_not_waited_for_to_confirm_that_they_are_bad() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    write_files(&sandbox);
    sandbox.signal("worker", sluice::local_cluster::Signal::KILL);
    sandbox.shell("sed -i 's/^root = .*/root = []/' cluster/worker-3.toml");
    sandbox.restart();
    let mut files = ALL.to_owned();
    for number in 0..6 {
        let name = format!("bad-{number}");
        sandbox.write(&format!("{name}.sam"), damaged(&long_sam(&name, 500 + number)));
        files += &format!(" {name}.sam");
    }
    let job = sandbox.ok(&format!("submit variants {REFERENCE} {OPTION} {files}"));
    let status = format!("status {}", job["job"]);
    until("the job commits", || sandbox.ok(&status)["state"] == "committed");
    assert_eq!(carriers_of_job(&sandbox, &job), SOUND);
}

#[test]
fn a_cohort_in_a_folder_names_them_until_they_are_mended() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    sandbox.write("cut.sam", long_sam("Cleo", 300).trim_end());
    let carriers = || carriers_in(&sandbox, "sluice fetch study");
    sandbox.ok(&format!("cohort init study {REFERENCE}"));
    names_both(&sandbox, &format!("cohort add study {ALL}"));
    sandbox.fails(&format!("cohort add study cut.sam {ALL}"), "3 files are bad");
    assert_eq!(sandbox.ok("cohort ls study")["files"], serde_json::json!([]));

    let added = sandbox.ok(&format!("cohort add study {OPTION} cut.sam {ALL}"));
    assert_eq!(names(&added["bad_files"]), "ann-2.sam bea.sam cut.sam");
    assert_eq!(added["new_files"], 2);
    let update = "cohort update study -o night --overwrite";
    assert_eq!(names(&sandbox.ok(update)["bad_files"]), "ann-2.sam bea.sam cut.sam");
    assert_eq!(carriers(), SOUND);

    // A bad replacement fails, and leaves the old file in its place.
    sandbox.write("bea.sam", long_sam("Bea", 200));
    sandbox.write("dora.sam", damaged(&long_sam("Dora", 450)));
    sandbox.fails(&format!("cohort add study --replace {OPTION} dora.sam"), "has been counted");
    sandbox.ok(&format!("cohort add study --replace {OPTION} bea.sam"));
    sandbox.ok("cohort drop study cut.sam");
    sandbox.ok(update);
    assert_eq!(listed(&sandbox, "night"), "FILE ann-2.sam");
    assert_eq!(carriers(), "Ann@c:100 Bea@c:200 Dora@c:400");
}

#[test]
fn a_bad_successor_is_not_new_after_a_drop_or_once_the_store_has_forgotten_the_old_file() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox);
    sandbox.write("cleo.sam", long_sam("Cleo", 300));
    sandbox.write("edna.sam", long_sam("Edna", 500));
    sandbox.ok("data put cohort ann.sam cleo.sam dora.sam edna.sam");
    let night = format!("run variants {REFERENCE} {OPTION} --deliver changes data:cohort");
    sandbox.ok(&night);
    sandbox.write("dora.sam", damaged(&long_sam("Dora", 450)));
    sandbox.ok("data add cohort --replace dora.sam");
    sandbox.ok("data withdraw cohort Cleo --outputs");
    until("the store has only the present files", || {
        let store = sandbox.ok("data ls cohort")["stores"][0].take();
        store["former_files"] == 0 && store["files_to_erase"] == 0
    });
    sandbox.fails(&night, "dora.sam, or a file that it replaces, has been counted");

    sandbox.ok("data drop cohort dora.sam edna.sam");
    sandbox.write("edna.sam", damaged(&long_sam("Edna", 550)));
    sandbox.ok("data add cohort edna.sam");
    sandbox.fails(&night, "edna.sam, or a file that it replaces, has been counted");
}

#[test]
fn a_folder_still_tells_of_them_after_a_withdrawal_but_keeps_no_name() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    sandbox.ok(&format!("cohort init study {REFERENCE}"));
    sandbox.ok(&format!("cohort add study {OPTION} {ALL}"));
    sandbox.ok("cohort withdraw study Ann");
    let bad_files = || sandbox.ok("cohort update study")["bad_files"].as_object().unwrap().len();
    assert_eq!(bad_files(), 2);
    sandbox.ok("cohort sweep study");
    assert_eq!(sandbox.shell("grep -rlsa ann-2 study || true"), "");

    sandbox.ok("cohort drop study ann-2.sam");
    assert_eq!(bad_files(), 1);
    sandbox.write("bea.sam", long_sam("Bea", 200));
    sandbox.ok("cohort add study bea.sam");
    assert_eq!(bad_files(), 0);
}

#[test]
fn the_names_in_the_list_stay_text_and_a_reader_of_the_job_sees_none() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    write_files(&sandbox);
    sandbox.shell(
        r#"mv ann-2.sam '"Jane.sam'; mv bea.sam '=Jane: 1.sam'; sluice data put cohort *.sam"#,
    );
    sandbox.ok("credentials issue cluster/credentials --user bob");
    for (job, deliver) in [(1, "--reuse none"), (2, "--deliver changes --since none")] {
        sandbox.ok(&format!(
            "run variants {REFERENCE} {OPTION} {deliver} --overwrite -o out data:cohort"
        ));
        assert_eq!(
            sandbox.shell("cut -f 1 out/set-aside.tsv"),
            "FILE\n\"\"\"Jane.sam\"\n'=Jane: 1.sam\n"
        );
        sandbox.ok(&format!("share job-{job} bob"));
        let seen =
            sandbox.ok(&format!("--credential cluster/credentials/client-bob.pem status {job}"));
        assert_warns(&seen["report"]["warnings"], "an input file is set aside");
        assert!(!seen.to_string().contains("Jane"), "{seen}");
    }
}
