//! Pileups that workers keep from one job to the next. Whatever is reused, the output is what one
//! machine makes from scratch.

use crate::integrity::{cluster_with_own_disks, tamper};
use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

/// Runs `variants` on the cluster and on this machine, and returns the part that was reused.
#[track_caller]
fn reused_as(sandbox: &Sandbox, options: &str, input: &str, files: &str) -> f64 {
    let run = format!("run {VARIANTS} --overwrite");
    let report = sandbox.ok(&format!("{run} {options} -o counts {input}"))["report"].take();
    sandbox.ok(&format!("{run} {options} --cluster= -o here {files}"));
    assert!(sandbox.vcf("counts") == sandbox.vcf("here"), "the VCF differs with `{options}`");
    report["reused_bytes"].as_f64().unwrap() / report["input_bytes"].as_f64().unwrap()
}

#[track_caller]
fn reused(sandbox: &Sandbox, options: &str, files: &str) -> f64 {
    reused_as(sandbox, &format!("--reuse pileups {options}"), files, files)
}

fn kept_files(sandbox: &Sandbox) -> Vec<PathBuf> {
    let folders = (1..=3).map(|worker| sandbox.path(&format!("cluster/worker-{worker}/kept")));
    let entries = folders.flat_map(fs::read_dir).flatten().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.is_file()).collect()
}

fn cluster_and_cohort() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.cohort(6_000_000);
    sandbox.up("--workers 3 --threads 2");
    sandbox
}

/// A SAM file with five reads that have this letter at the contig's position `at`.
pub fn write_reads(sandbox: &Sandbox, name: &str, groups: &str, reads: &[(u32, &str, &str)]) {
    sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "A".repeat(10_000)));
    let read = |(at, letter, tags): &(u32, &str, &str)| {
        format!("r\t0\tc\t{at}\t60\t1M\t*\t0\t0\t{letter}\tI{tags}\n").repeat(5)
    };
    let reads = String::from_iter(reads.iter().map(read));
    sandbox.write(name, format!("@SQ\tSN:c\tLN:10000\n{groups}{reads}"));
    // A file that has only just been written could change again unnoticed, and so is not kept.
    std::thread::sleep(std::time::Duration::from_millis(50));
}

#[test]
fn other_plans_thresholds_regions_and_subsets_reuse_them_and_other_filters_do_not() {
    let sandbox = cluster_and_cohort();
    assert_eq!(reused(&sandbox, "--split-size 100kB --reducers 50 --stages 1", "cohort"), 0.0);
    for options in [
        "--stages 1",
        "--stages 2 --waves 3",
        "--min-alt-reads 2 --min-alt-fraction 0.1 --genotypes",
        "--regions chr1:3000-9300,chrX --stages 2",
        "--regions chr2:1-10",
    ] {
        assert_eq!(reused(&sandbox, options, "cohort"), 1.0, "{options}");
    }
    let first = sandbox.names("cohort").into_iter().find(|name| name.ends_with(".bam")).unwrap();
    assert_eq!(reused(&sandbox, "", &format!("cohort/{first}")), 1.0);
    for options in ["--min-baseq 30", "--pooled", "--count-mates-once"] {
        assert_eq!([0; 2].map(|_| reused(&sandbox, options, "cohort")), [0.0, 1.0], "{options}");
    }
    assert_eq!(reused(&sandbox, "", "cohort"), 1.0);
    assert_eq!(reused_as(&sandbox, "--reuse none", "cohort", "cohort"), 0.0);
    assert_eq!(reused(&sandbox, "", "cohort"), 1.0);
    let said = sandbox.shell(&format!("sluice run {VARIANTS} cohort; sluice report 2"));
    assert!(said.contains("5 whole files") && said.contains("not read again"), "{said}");
}

#[test]
fn neither_the_plan_nor_the_bound_has_what_is_kept_mapped_again() {
    let sandbox = cluster_and_cohort();
    let to_map = |options: &str| {
        let plan = sandbox.ok(&format!("plan {VARIANTS} {options} cohort"));
        let shares = plan["shares"].as_array().unwrap().iter();
        let read: f64 = shares.map(|share| share["bytes"].as_f64().unwrap()).sum();
        let [kept, all] = ["kept_bytes", "input_bytes"].map(|name| plan[name].as_f64().unwrap());
        assert!((read + kept - all).abs() < 9.0, "{plan}");
        (read / all).round()
    };
    assert_eq!(to_map(""), 1.0);
    assert_eq!([0; 2].map(|_| reused(&sandbox, "", "cohort")), [0.0, 1.0]);
    assert_eq!([to_map(""), to_map("--reuse none")], [0.0, 1.0]);
    let bounds = &sandbox.ok("status 2")["report"]["account"]["bounds"];
    assert!(bounds["mapping_s"].as_f64().is_none_or(|mapping_s| mapping_s < 0.001), "{bounds}");
}

#[test]
fn a_map_that_skipped_reads_serves_only_the_same_regions() {
    let sandbox = cluster_and_cohort();
    let options = ["--regions chr1", "--regions chr1", "--regions chr1,chr2", ""];
    assert_eq!(options.map(|it| reused(&sandbox, it, "cohort")), [0.0, 1.0, 0.0, 0.0]);
}

/// A map that skips by an index ends at another record than one that reads on.
#[test]
fn the_runs_of_a_whole_file_are_never_joined_to_those_that_an_index_led_through_it() {
    if !has_tool("samtools --version") {
        return;
    }
    let sandbox = cluster_and_cohort();
    sandbox.shell("for file in cohort/*.bam; do samtools index $file; done");
    let (regions, splits) = ("--regions chr2:1000-3000", "--split-size 50kB");
    reused(&sandbox, splits, "cohort");
    kept_files(&sandbox).iter().step_by(3).for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!([0; 2].map(|_| reused(&sandbox, regions, "cohort")), [0.0, 1.0]);

    // Nor is a run that skipped joined to the maps of a file that has lost its index.
    sandbox.shell("rm cohort/*.bai");
    let part = reused(&sandbox, regions, "cohort");
    assert!(0.0 < part && part < 0.9, "{part}");
}

#[test]
fn they_outlast_their_workers_and_their_leader_and_a_worker_that_is_down_is_not_waited_for() {
    let sandbox = cluster_and_cohort();
    reused(&sandbox, "--split-size 100kB", "cohort");
    let leader = sandbox.leader();
    sandbox.signal("worker", Signal::KILL);
    sandbox.signal(&leader, Signal::KILL);
    sandbox.restart();
    assert_eq!(reused(&sandbox, "", "cohort"), 1.0);
    sandbox.signal("worker-1", Signal::KILL);
    let part = reused(&sandbox, "", "cohort");
    assert!(0.0 < part && part < 1.0, "{part}");
    // Two workers now have runs of the same bytes.
    sandbox.restart();
    assert!(reused(&sandbox, "", "cohort") > 0.0);
}

#[test]
fn one_that_is_lost_or_damaged_is_made_again_and_the_others_are_still_used() {
    let sandbox = cluster_and_cohort();
    reused(&sandbox, "--split-size 100kB", "cohort");
    for plan in ["--stages 1", "--stages 2"] {
        let mut files = kept_files(&sandbox);
        files.sort_by_key(|path| std::cmp::Reverse(fs::metadata(path).unwrap().len()));
        tamper(&files[0], 20, b"flipped bits");
        fs::write(&files[1], "").unwrap();
        fs::remove_file(&files[2]).unwrap();
        fs::copy(&files[4], &files[3]).unwrap();
        let part = reused(&sandbox, &format!("{plan} --split-size 100kB"), "cohort");
        assert!(0.8 < part && part < 1.0, "{part}");
        assert_eq!(reused(&sandbox, plan, "cohort"), 1.0);
    }
}

#[test]
fn a_changed_file_never_gives_old_counts_though_its_length_and_time_are_the_same() {
    let sandbox = cluster_with_own_disks();
    sandbox.reconfigure_workers(&format!(r#"s|\(".*root-."\)|\1, {:?}|"#, sandbox.path("cohort")));
    let change = |name: &str| {
        let at = fs::read_to_string(sandbox.path(name)).unwrap().rfind("C\tI").unwrap();
        tamper(&sandbox.path(name), at as u64, b"G");
    };
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    assert_eq!([0; 2].map(|_| reused(&sandbox, "", "cohort/s.sam")), [0.0, 1.0]);
    change("cohort/s.sam");
    assert_eq!(reused(&sandbox, "", "cohort/s.sam"), 0.0);

    // The catalog knows nothing of a change to an adopted file, so only its holder can tell.
    let (file, run) = ("root-1/reads/s.sam", "--reuse pileups");
    write_reads(&sandbox, file, "", &[(7, "C", "")]);
    sandbox.ok("data adopt hashed reads");
    assert_eq!([0; 2].map(|_| reused_as(&sandbox, run, "data:hashed", file)), [0.0, 1.0]);
    sandbox.ok("data adopt trusted reads --trust-copies");
    sandbox.shell(&format!("chmod 600 {file}"));
    for input in ["data:hashed", "data:trusted"] {
        assert_eq!(reused_as(&sandbox, run, input, file), 1.0);
    }
    change(file);
    sandbox.fails(&format!("run {VARIANTS} data:hashed"), "has changed");
    sandbox.fails(&format!("run {VARIANTS} data:trusted"), "has changed");
}

#[test]
fn samples_are_named_as_they_would_be_from_scratch() {
    let sandbox = Sandbox::new();
    sandbox.up("--workers 2 --threads 1");
    let group = "@RG\tID:g\tSM:own\n@RG\tID:h\tSM:without-reads\n";
    write_reads(&sandbox, "a/grouped.sam", group, &[(7, "C", "\tRG:Z:g")]);
    write_reads(&sandbox, "a/bare.sam", "", &[(7, "G", "")]);
    write_reads(&sandbox, "a/stray.sam", group, &[(7, "T", "\tRG:Z:g"), (9000, "C", "")]);
    let is_reused = |options: &str, file: &str, name: &str| {
        let copy = format!("b/{name}.sam");
        sandbox.write(&copy, fs::read(sandbox.path(&format!("a/{file}.sam"))).unwrap());
        let set = sluice_client::new_token();
        sandbox.ok(&format!("data put s{set} {copy}"));
        reused_as(&sandbox, &format!("--reuse pileups {options}"), &format!("data:s{set}"), &copy)
            == 1.0
    };
    for (file, has_own_name) in [("grouped", true), ("bare", false), ("stray", false)] {
        assert!(!is_reused("", file, file) && is_reused("", file, file));
        // Whether the stray reads' sample gets a column depends on where they lie.
        assert_eq!(is_reused("--regions c:1-100", file, file), file != "stray");
        assert_eq!(is_reused("", file, "renamed"), has_own_name);
    }
    let with_sheet = |lines: &str| {
        sandbox.write("sheet.csv", format!("sample,read_group\n{lines}"));
        is_reused("--sample-sheet sheet.csv --allow-unused-lines", "grouped", "grouped")
    };
    assert_eq!(["own,g\n", "new,g\n", "new,g\nmore,i\n"].map(with_sheet), [true, false, true]);
    sandbox.write("sheet.csv", "sample,read_group\nmore,i\n");
    sandbox.ok("data put last a/grouped.sam");
    sandbox.fails(&format!("run {VARIANTS} --sample-sheet sheet.csv data:last"), "names neither");
    sandbox.write("sheet.csv", "sample,file\nnew,/project/a/grouped.sam\n");
    let hint = "but has /project/a/grouped.sam; a data set drops the folders";
    sandbox.fails(&format!("run {VARIANTS} --sample-sheet sheet.csv data:last"), hint);
}

#[test]
fn removing_a_sample_or_a_data_set_removes_them_even_from_a_worker_that_was_down() {
    let sandbox = cluster_and_cohort();
    let first = sandbox.names("cohort").into_iter().find(|name| name.ends_with(".bam")).unwrap();
    sandbox.ok("data put all --block-size 200kB cohort/*.bam");
    sandbox.ok(&format!("data put one --block-size 200kB cohort/{first}"));
    sandbox.ok(&format!("run {VARIANTS} data:one"));
    let of_first = kept_files(&sandbox);
    sandbox.ok(&format!("run {VARIANTS} data:all"));
    let others = kept_files(&sandbox).len() - of_first.len();

    sandbox.ok("data rm one");
    assert_eq!(reused_as(&sandbox, "--reuse pileups", "data:all", "cohort"), 1.0);
    sandbox.signal("worker-1", Signal::KILL);
    sandbox.ok(&format!("data drop all {first}"));
    sandbox.restart();
    until("the sample's are gone", || of_first.iter().all(|path| !path.exists()));
    assert!(others > 0 && kept_files(&sandbox).len() == others);
    sandbox.ok("data rm all");
    until("all are gone", || kept_files(&sandbox).is_empty());
}

#[test]
fn those_of_a_file_that_was_deleted_from_shared_storage_go_too() {
    let sandbox = Sandbox::new();
    sandbox.up("--workers 2 --threads 1");
    for (name, base) in [("cohort/a.sam", "C"), ("cohort/b.sam", "G")] {
        write_reads(&sandbox, name, "", &[(7, base, "")]);
    }
    reused(&sandbox, "", "cohort");
    assert_eq!(kept_files(&sandbox).len(), 2);
    fs::remove_file(sandbox.path("cohort/a.sam")).unwrap();
    // A worker looks soon after its start, and from then on only once an hour.
    sandbox.reconfigure_workers("");
    until("one is gone", || kept_files(&sandbox).len() == 1);
    assert_eq!(reused(&sandbox, "", "cohort"), 1.0);
}

#[test]
fn they_stay_within_their_limit() {
    let sandbox = cluster_and_cohort();
    let bytes =
        || kept_files(&sandbox).iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>();
    reused(&sandbox, "--split-size 100kB", "cohort");
    let limit = bytes() / 6;
    sandbox.reconfigure_workers(&format!("1i keep-limit = \"{limit}\""));
    until("they fit", || bytes() <= 3 * limit);
    let part = reused(&sandbox, "--split-size 100kB", "cohort");
    assert!(0.0 < part && part < 0.8, "{part}");
    until("they still fit", || bytes() <= 3 * limit);
    sandbox.reconfigure_workers("s/^keep-limit.*/keep-limit = \"0\"/");
    assert_eq!(reused(&sandbox, "", "cohort"), 0.0);
    until("none is left", || bytes() == 0);
}

#[test]
fn an_analyst_gets_only_her_own_and_those_of_a_files_owner() {
    let sandbox = Sandbox::new();
    sandbox.up("--workers 2 --threads 1");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    let folder = sandbox.path("cohort").display().to_string();
    let by = |user: &str, line: &str| {
        sandbox.ok(&format!("--credential cluster/credentials/client-{user}.pem {line}"))
    };
    let reuses = |user, options: &str| {
        let is_promised = by(user, &format!("plan {VARIANTS} {options}"))["kept_bytes"] != 0;
        let reuses = by(user, &format!("run {VARIANTS} {options}"))["report"]["reused_bytes"] != 0;
        assert_eq!(is_promised, reuses, "the plan of {user} for {options}");
        reuses
    };
    for user in ["ada", "bob", "eve"] {
        sandbox.ok(&format!("credentials issue cluster/credentials --user {user}"));
        sandbox.ok(&format!("share {folder} {user}"));
    }
    by("ada", "data put hers cohort/s.sam");
    by("ada", "share data:hers bob eve");
    by("eve", "data put guess cohort/s.sam");
    // What Eve makes of Ada's file, or of a shared one, serves Eve alone.
    for input in ["data:hers", "cohort/s.sam"] {
        assert_eq!(["eve", "eve", "ada"].map(|user| reuses(user, input)), [false, true, false]);
    }
    assert!(reuses("bob", "data:hers") && !reuses("bob", "cohort/s.sam"));
    // Equal content in a data set of her own tells her nothing, and she cannot drop Ada's.
    assert!(!reuses("eve", "data:guess"));
    assert!(!reuses("eve", "--reuse none data:hers") && reuses("bob", "--reuse pileups data:hers"));
    // An operator's serve everyone, but a plan shows them only to those who may read the file.
    sandbox.ok(&format!("run {VARIANTS} cohort/s.sam"));
    sandbox.ok("credentials issue cluster/credentials --user sam");
    let kept = |user| by(user, &format!("plan {VARIANTS} cohort/s.sam"))["kept_bytes"] != 0;
    assert!(!kept("sam"));
    sandbox.ok(&format!("share {folder} sam"));
    assert!(kept("sam"));
}

#[test]
fn files_of_one_name_and_length_are_each_read_with_their_own_header() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    let names = ["a", "b", "c", "d", "e", "f"];
    for (at, name) in (1..).zip(names) {
        let groups = format!("@CO\t{}\n@RG\tID:g\tSM:{name}\n", "x".repeat(300));
        write_reads(&sandbox, &format!("{name}/reads.sam"), &groups, &[(at, "C", "\tRG:Z:g")]);
        sandbox.ok(&format!("data put {name} {name}/reads.sam"));
    }
    reused_as(&sandbox, "", &names.map(|it| format!("data:{it}")).join(" "), &names.join(" "));
}

#[test]
fn a_report_has_the_read_counters_of_one_machine_or_none() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", ""), (9000, "G", "")]);
    let counted = |options: &str| {
        sandbox.ok(&format!("run {VARIANTS} {options} cohort"))["report"]["counters"]["reads_counted"].as_u64()
    };
    let options = ["--regions c:1-10", "--regions c:1-10", "", "", "--regions c:1-20"];
    assert_eq!(options.map(counted), [Some(5), Some(5), Some(10), Some(10), None]);
}

#[test]
fn they_are_used_again_after_their_folder_was_emptied() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    sandbox.shell("rm -r cluster/worker-*/kept/*");
    assert_eq!([0; 2].map(|_| reused(&sandbox, "", "cohort")), [0.0, 1.0]);
}

#[test]
fn those_of_tiny_splits_are_not_kept() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", ""); 20]);
    reused(&sandbox, "--split-size 1", "cohort");
    assert_eq!(kept_files(&sandbox).len(), 0);
}

#[test]
fn a_path_that_leads_to_another_file_with_the_same_times_gives_that_files_counts() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    let paths = ["one/s.sam", "two/s.sam"];
    write_reads(&sandbox, paths[0], "", &[(7, "C", "")]);
    write_reads(&sandbox, paths[1], "", &[(7, "G", "")]);
    // Most kernels give files that change within one tick the same `ctime`.
    let touch = |path| fs::File::open(sandbox.path(path))?.set_modified(SystemTime::UNIX_EPOCH);
    let changed = |path| fs::metadata(sandbox.path(path)).unwrap().ctime_nsec();
    (0..1000).find(|_| {
        paths.repeat(2).into_iter().try_for_each(touch).unwrap();
        changed(paths[0]) == changed(paths[1])
    });
    std::thread::sleep(std::time::Duration::from_millis(50));
    reused_as(&sandbox, "", "one", "one");
    sandbox.shell("mv one old; mv two one");
    assert_eq!(reused_as(&sandbox, "", "one", "one"), 0.0);
}

#[test]
fn nothing_is_kept_of_a_file_on_tmpfs_since_a_later_mapping_can_write_it_unseen() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "A".repeat(10_000)));
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let sam = memory.path().join("s.sam").display().to_string();
    let count = format!("sluice run {VARIANTS} --overwrite -o counts {sam}");
    let edit = "import mmap, sys
with open(sys.argv[1], 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[:999] = mapping[:999].replace(b'C\\tI', b'G\\tI')";
    sandbox.write("edit.py", edit);
    sandbox.shell(&format!(
        "cp cohort/s.sam {sam} && sleep 0.1 && {count} && python3 edit.py {sam} && {count}"
    ));
    let vcf = String::from_utf8(sandbox.vcf("counts")).unwrap();
    assert!(vcf.contains("\t7\t.\tA\tG\t"), "{vcf}");
}

#[test]
fn nothing_is_kept_of_a_file_on_a_network_file_system_since_its_times_need_not_move() {
    if !has_tool("unshare --map-root-user --mount true <>/dev/fuse") {
        return;
    }
    let sandbox = Sandbox::new();
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "A".repeat(10_000)));
    sandbox.write("frozen_times.py", include_str!("frozen_times.py"));
    let count = format!("sluice run {VARIANTS} --cluster inner --overwrite -o counts remote/s.sam");
    let script = format!(
        "trap 'sluice cluster down --dir inner' EXIT
        sluice cluster up --dir inner --workers 2 --threads 1 --schedulers 1
        {count}; sed -i 's/C\tI/G\tI/' cohort/s.sam; {count}"
    );
    sandbox.write("script", script);
    sandbox.shell(
        "mkdir remote
        unshare --map-root-user --mount python3 frozen_times.py cohort/s.sam remote 'sh -e script'",
    );
    let vcf = String::from_utf8(sandbox.vcf("counts")).unwrap();
    assert!(vcf.contains("\t7\t.\tA\tG\t"), "{vcf}");
}

#[test]
fn an_overlay_hides_no_write_through_a_mapping_and_keeps_its_caches_if_it_has_a_disk() {
    let script = r#"mkdir -p lower layer merged; [ $1 = disk ] || mount -t tmpfs none layer
        mkdir layer/upper layer/work
        mount -t overlay none -o lowerdir=lower,upperdir=layer/upper,workdir=layer/work,volatile merged ||
            { echo no overlay; exit; }
        cp cohort/s.sam merged
        trap 'sluice cluster down --dir inner >&2' EXIT
        sluice cluster up --dir inner --workers 2 --threads 1 --schedulers 1 >&2
        python3 edit.py "$2"
        sluice status 3 --cluster inner --json"#;
    let edit = "import mmap, subprocess, sys, time
def count(): subprocess.run(sys.argv[1], shell=True, check=True, stdout=sys.stderr)
with open('merged/s.sam', 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[0] = mapping[0]; time.sleep(3); count()
    mapping[:999] = mapping[:999].replace(b'C\tI', b'G\tI'); time.sleep(3); count(); count()";
    if !has_tool("unshare --map-root-user --mount true") {
        return;
    }
    for layer in ["memory", "disk"] {
        let sandbox = Sandbox::new();
        write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
        sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "A".repeat(10_000)));
        sandbox.write("script", script);
        sandbox.write("edit.py", edit);
        let count =
            format!("sluice run {VARIANTS} --cluster inner --overwrite -o counts merged/s.sam");
        let said = sandbox
            .shell(&format!("unshare --map-root-user --mount sh -e script {layer} '{count}'"));
        // Not every file system can be an upper layer.
        if said.trim() != "no overlay" {
            let vcf = String::from_utf8(sandbox.vcf("counts")).unwrap();
            assert!(vcf.contains("\t7\t.\tA\tG\t"), "{layer}: {vcf}");
            let status: serde_json::Value = serde_json::from_str(&said).unwrap();
            assert_eq!(
                status["report"]["reused_bytes"].as_u64() > Some(0),
                layer == "disk",
                "{said}"
            );
        }
    }
}

#[test]
fn nothing_that_is_cached_hides_a_second_write_through_a_mapping() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    write_reads(&sandbox, "cohort/s.sam", "", &[(7, "C", "")]);
    // Only a reference of this size is kept packed.
    let contigs = format!(">c\n{}\n>d\n{}\n", "A".repeat(10_000), "A".repeat(5 << 20));
    sandbox.write("cohort/reference.fa", contigs);
    let count = format!("sluice run {VARIANTS} --overwrite -o counts cohort/s.sam");
    sandbox.write(
        "edit.py",
        format!(
            "
import mmap, os, time
for name, old, new in ('s.sam', b'C\\tI', b'G\\tI'), ('reference.fa', b'\\nAAAAAAA', b'\\nAAAAAAT'):
    with open('cohort/' + name, 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = mapping[0]
        time.sleep(0.1)
        assert os.system('{count}') == 0
        mapping[:999] = mapping[:999].replace(old, new, 5 if name == 's.sam' else 1)
    assert os.system('{count} && cp -r counts after-' + name) == 0
"
        ),
    );
    sandbox.shell("python3 edit.py");
    for (name, row) in [("s.sam", "\t7\t.\tA\tG\t"), ("reference.fa", "\t7\t.\tT\tG\t")] {
        let vcf = String::from_utf8(sandbox.vcf(&format!("after-{name}"))).unwrap();
        assert!(vcf.contains(row), "{vcf}");
    }
}
