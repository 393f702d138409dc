//! Jobs that build on an earlier output. Whatever they take from it, their output is what one machine
//! makes from scratch.

use crate::backup::wipe_and_restore;
use crate::integrity::{cluster_with_own_disks, tamper};
use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use sluice_cohort::{Cohort, Shape};
use sluice_protocol::{JobReport, Purpose};
use std::fs;

/// Runs `variants` on the cluster, and on this machine over the same files.
#[track_caller]
fn count_as(sandbox: &Sandbox, options: &str, input: &str, files: &str) -> JobReport {
    let run = format!("run {VARIANTS} --overwrite {options}");
    let report = sandbox.ok(&format!("{run} -o counts {input}"))["report"].take();
    sandbox.ok(&format!("{run} --cluster= -o here {files}"));
    assert!(sandbox.vcf("counts") == sandbox.vcf("here"), "the VCF differs with `{options}`");
    serde_json::from_value(report).unwrap()
}

#[track_caller]
fn count(sandbox: &Sandbox, options: &str, files: &[String]) -> JobReport {
    count_as(sandbox, options, &files.join(" "), &files.join(" "))
}

/// The job that it built on, and the samples that it took from there.
fn built_on(report: JobReport) -> Option<(u64, u32)> {
    report.base.map(|base| (base.job.0, base.settled_labels))
}

/// Four workers, and the files of 40 samples.
fn cluster_and_cohort() -> (Sandbox, Vec<String>) {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1");
    Cohort::generate(&sandbox.path("cohort"), Shape::new(30_000_000, 40, 7)).unwrap();
    let names = sandbox.names("cohort").into_iter().filter(|name| name.ends_with(".bam"));
    // A file that has only just been written could change again unnoticed.
    std::thread::sleep(std::time::Duration::from_millis(50));
    let files = names.map(|name| format!("cohort/{name}")).collect();
    (sandbox, files)
}

#[test]
fn a_later_night_sends_little_and_computes_its_copies() {
    let (sandbox, files) = cluster_and_cohort();
    let last = files.len() - 1;
    let first = count(&sandbox, "--stages 2 --waves 2 --reducers 2", &files[..last]);
    let second = count(&sandbox, "--genotypes", &files[1..]);
    let base = second.base.expect("it has a base");
    assert_eq!((first.base, base.job.0, base.labels), (None, 1, 40 - 1));
    assert!(base.computed_copies > 0, "{base:?}");
    let shuffled = |report: &JobReport| report.bytes[&Purpose::Shuffle];
    assert!(shuffled(&second) < shuffled(&first) / 4, "{:?} {:?}", first.bytes, second.bytes);

    assert_eq!(built_on(count(&sandbox, "--waves 3", &files[2..])).map(|it| it.0), Some(2));
    for options in
        ["--reuse pileups", "--stages 1", "--min-alt-reads 4", "--min-cohort-alt-reads 9"]
    {
        assert_eq!(count(&sandbox, options, &files).base, None, "{options}");
    }
    assert_eq!(count(&sandbox, "", &files[..last / 3]).base, None);
}

#[test]
fn a_base_outlasts_the_leader_and_one_holder_and_a_job_outlasts_the_base() {
    let (sandbox, files) = cluster_and_cohort();
    count(&sandbox, "--reducers 6 --copies 2", &files[1..]);
    let leader = sandbox.leader();
    sandbox.signal(&leader, Signal::KILL);
    sandbox.signal("worker-1", Signal::KILL);
    until("it is missed", || sandbox.workers_up() == 3);
    assert_eq!(built_on(count(&sandbox, "", &files)).map(|it| it.0), Some(1));

    sandbox.restart();
    sandbox.ok("data rm job-2");
    let blobs =
        (1..=4).flat_map(|it| fs::read_dir(sandbox.path(&format!("cluster/worker-{it}/blobs"))));
    blobs.flatten().for_each(|blob| _ = fs::write(blob.unwrap().path(), "damaged"));
    assert_eq!(count(&sandbox, "", &files).base, None);
}

#[test]
fn a_sample_is_counted_afresh_if_anything_about_its_files_has_changed() {
    let sandbox = cluster_with_own_disks();
    // A store would take the base's place as soon as it was filled.
    sandbox.ok("admin store-room 0");
    sandbox.reconfigure_workers(&format!(r#"s|\(".*root-."\)|\1, {:?}|"#, sandbox.path("cohort")));
    let write = |name: &str, samples: [&str; 2], at| {
        let groups = format!("@RG\tID:g\tSM:{}\n@RG\tID:h\tSM:{}\n", samples[0], samples[1]);
        let reads = [(at, "C", "\tRG:Z:g"), (at + 1, "G", "\tRG:Z:h")];
        write_reads(&sandbox, &format!("root-1/reads/{name}.sam"), &groups, &reads);
    };
    for (at, name) in (1..).zip(["a", "b", "c", "d", "e", "f"]) {
        write(name, [name, &name.to_uppercase()], 10 * at);
    }
    sandbox.ok("data adopt reads reads --trust-copies");
    let night = |options| built_on(count_as(&sandbox, options, "data:reads", "root-1/reads"));
    assert_eq!([night(""), night("")], [None, Some((1, 12))]);

    // The catalog knows nothing of this change, and the file has its old length and time.
    let at = fs::read_to_string(sandbox.path("root-1/reads/a.sam")).unwrap().rfind("C\tI").unwrap();
    tamper(&sandbox.path("root-1/reads/a.sam"), at as u64, b"T");
    std::thread::sleep(std::time::Duration::from_millis(50));
    sandbox.fails(&format!("run {VARIANTS} data:reads"), "a.sam has changed");
    sandbox.ok("data add reads --replace --trust-copies --adopt reads a.sam");
    assert_eq!([night(""), night("")], [Some((2, 10)), Some((4, 12))]);

    // A sample sheet may grow, and it may also swap the two samples of a file.
    let lines =
        String::from_iter(["a", "c", "d", "e", "f"].map(|it| format!("{it}\t{it}.sam\tg\n")));
    sandbox
        .write("sheet.tsv", format!("sample\tfile\tread_group\n{lines}B\tb.sam\tg\nb\tb.sam\th\n"));
    assert_eq!(night("--sample-sheet sheet.tsv"), Some((5, 10)));
    assert_eq!(night(""), Some((6, 10)));

    // One sample gains a lane.
    write_reads(&sandbox, "cohort/lane.sam", "@RG\tID:g\tSM:c\n", &[(30, "T", "\tRG:Z:g")]);
    let both = ["data:reads cohort/lane.sam", "root-1/reads cohort/lane.sam"];
    assert_eq!(built_on(count_as(&sandbox, "", both[0], both[1])), Some((7, 11)));
}

#[test]
fn reads_that_come_again_are_refused_although_their_first_file_is_not_read() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    let write = |name: &str, sample: &str, places: [u32; 2]| {
        let reads = places.map(|at| (at, "C", "\tRG:Z:g"));
        let group = format!("@RG\tID:g\tSM:{sample}\n");
        write_reads(&sandbox, &format!("cohort/{name}.sam"), &group, &reads);
        format!("cohort/{name}.sam")
    };
    let old = ["a", "b", "c"].map(|sample| write(sample, sample, [10, 30]));
    let [copy, lane] = [("copy", [30, 10]), ("lane", [11, 30])].map(|new| write(new.0, "a", new.1));
    let with = |new: &String| [&old[..], std::slice::from_ref(new)].concat();
    count(&sandbox, "", &old);
    // The pileups of `a.sam` are of all of it, and those of the copy at first only of the region.
    for options in ["--regions c:5-20", "", "--regions c:25-35", "--stages 1"] {
        let command = format!("run {VARIANTS} {options} -o no {}", with(&copy).join(" "));
        let answer = sandbox.start(&command).ends();
        let names = |word: &str| answer["error"].as_str().is_some_and(|error| error.contains(word));
        assert!(["a.sam", "copy.sam", "--allow-duplicates"].into_iter().all(names), "{answer}");
        assert!(answer["report"]["reused_files"].as_u64() >= Some(2), "{answer}");
    }
    assert_eq!(built_on(count(&sandbox, "--allow-duplicates", &with(&copy))), Some((1, 2)));
    assert_eq!(count(&sandbox, "--regions c:8-12", &with(&lane)).reused_files, 2);
    // What was allowed once is not allowed by building on it.
    sandbox.fails(&format!("run {VARIANTS} -o no {}", with(&copy).join(" ")), "the same reads");
}

#[test]
fn a_sheet_that_joins_two_files_of_one_name_is_needed_on_every_night() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    write_reads(&sandbox, "cohort/ann/s.sam", "", &[(7, "C", "")]);
    write_reads(&sandbox, "cohort/bob/s.sam", "", &[(7, "G", "")]);
    sandbox.write("sheet", "sample,file\ns,ann/s.sam\ns,bob/s.sam\n");
    let files = ["ann", "bob"].map(|folder| format!("cohort/{folder}/s.sam"));
    for _ in 0..2 {
        sandbox.fails(&format!("run {VARIANTS} -o no {}", files.join(" ")), "--sample-sheet");
        count(&sandbox, "--sample-sheet sheet", &files);
    }
}

#[test]
fn a_changed_copy_gives_no_base_and_the_original_counts_when_it_is_back() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    write_reads(&sandbox, "reads/s.sam", "", &[(7, "C", "")]);
    write_reads(&sandbox, "trial/s.sam", "", &[(7, "G", "")]);
    sandbox.shell("touch -r reads/s.sam trial/s.sam; sleep 0.1");
    sandbox.ok(&format!("data adopt reads {} --trust-copies", sandbox.path("reads").display()));
    sandbox.shell("mv reads original; mv trial reads");
    sandbox.fails(&format!("run {VARIANTS} data:reads"), "s.sam has changed");
    sandbox.shell("mv reads trial; mv original reads");
    count_as(&sandbox, "", "data:reads", "reads");
}

#[test]
fn a_sample_is_counted_afresh_if_its_index_skips_other_reads() {
    if !has_tool("samtools --version") {
        return;
    }
    let (sandbox, files) = cluster_and_cohort();
    let (files, first) = (&files[..6], &files[0]);
    let settled = || {
        count(&sandbox, "--regions chr2:1-9000", files).base.map(|it| it.labels - it.settled_labels)
    };
    sandbox.shell(&format!("samtools index {first}"));
    assert_eq!([settled(), settled()], [None, Some(0)]);
    fs::remove_file(sandbox.path(&format!("{first}.bai"))).unwrap();
    assert_eq!([settled(), settled()], [Some(1), Some(0)]);
}

#[test]
fn a_base_of_anothers_files_does_not_serve_ones_own_that_claim_the_same_hashes() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    sandbox.ok("admin store-room 0");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.ok("--credential cluster/credentials/client-eve.pem data put hers cohort/s.sam");
    sandbox.ok("data put own cohort/s.sam");
    let night = |input| built_on(count_as(&sandbox, "", input, "cohort"));
    assert_eq!(["data:hers", "data:own", "data:own"].map(night), [None, None, Some((2, 1))]);
}

#[test]
fn reading_a_file_afresh_retires_every_older_base_and_the_pileups_of_a_worker_that_is_down() {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1 --schedulers 1");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    let night = |options| count_as(&sandbox, options, "cohort", "cohort");
    let other = "--min-alt-reads 2";
    assert_eq!(["", other, ""].map(|it| night(it).base.is_some()), [false, false, true]);
    night("--reuse none");
    sandbox.ok("data rm job-4");
    assert_eq!(["", other].map(|it| night(it).base), [None, None]);

    let has_runs = |it: &String| sandbox.names(&format!("cluster/{it}/kept")).len() > 1;
    let holder = (1..=3).map(|it| format!("worker-{it}")).find(has_runs).unwrap();
    sandbox.signal(&holder, Signal::KILL);
    until("it is missed", || sandbox.workers_up() == 2);
    // This job has no series, and its pileups serve none of the others.
    night("--reuse none --min-cohort-alt-reads 9 --min-baseq 1");
    sandbox.restart();
    let after = night("");
    assert_eq!((after.base, after.reused_bytes, night(other).base), (None, 0, None));
    assert!(night("").base.is_some());
}

#[test]
fn a_restore_retires_every_base_and_pileup_since_it_may_have_forgotten_a_check() {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    let night = |options| count_as(&sandbox, options, "cohort", "cohort");
    assert_eq!(["", ""].map(|it| night(it).base.is_some()), [false, true]);
    sandbox.ok("admin backup before");
    wipe_and_restore(&sandbox, "before");
    until("all have joined", || sandbox.workers_up() == 3);

    sandbox.ok("data get job-2 -o old");
    assert!(sandbox.vcf("old") == sandbox.vcf("here"), "a retired base is not fetched as it was");
    let after = night("");
    assert_eq!((after.base, after.reused_bytes), (None, 0));
    assert!(night("").base.is_some());
}

#[test]
fn restarts_of_all_schedulers_cost_no_reuse_of_files_that_have_hashes() {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1 --schedulers 1");
    sandbox.ok("admin store-room 0");
    write_reads(&sandbox, "reads/a.sam", "", &[(7, "C", "")]);
    write_reads(&sandbox, "reads/b.sam", "", &[(9, "G", "")]);
    sandbox.ok("data put reads reads/a.sam");
    sandbox.ok(&format!("data add reads --adopt {} b.sam", sandbox.path("reads").display()));
    let night = |options| count_as(&sandbox, options, "data:reads", "reads");
    night("--reuse none");
    for (options, has_base) in [("", true), ("--min-alt-reads 4", false)] {
        sandbox.signal("scheduler", Signal::KILL);
        sandbox.restart();
        let after = night(options);
        assert_eq!((after.base.is_some(), after.reused_bytes), (has_base, after.input_bytes));
    }
}

#[test]
fn a_restart_of_all_schedulers_retires_the_bases_of_a_lazy_adoption_and_keeps_its_pileups() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    sandbox.ok("admin store-room 0");
    write_reads(&sandbox, "reads/a.sam", "", &[(7, "C", "")]);
    let night = |input: &str| count_as(&sandbox, "", input, "reads");
    night(&format!("--adopt {} data:reads", sandbox.path("reads").display()));
    assert_eq!(built_on(night("data:reads")), Some((1, 1)));
    for has_base in [false, true] {
        sandbox.signal("scheduler", Signal::KILL);
        sandbox.restart();
        let after = night("data:reads");
        assert_eq!((after.base.is_some(), after.reused_bytes), (has_base, after.input_bytes));
    }
}
