//! Each shipped job, through the cluster's planner and slots. What they compute is tested in their
//! crates.

use crate::sandbox::Sandbox;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sluice_cohort::{Records, Text};
use std::fs;
use std::os::unix::fs::PermissionsExt;

#[test]
fn every_command_works_with_every_job() {
    let sandbox = Sandbox::new();
    sandbox.cohort(1_000_000);
    Records::generate(&sandbox.path("records"), 2, 50_000, 1).unwrap();
    sandbox.up("--threads 1 --allow-stream");
    for kind in sluice::registry().commands().iter().map(|command| command.get_name()) {
        let (options, files) = match kind {
            "variants" => ("--reference cohort/reference.fa", "cohort/*.bam"),
            "kmers" => ("-k 7", "cohort/reference.fa"),
            "sort" | "wordcount" => ("", "records/*"),
            "stream" => ("--mapper 'wc -l' --reducer 'wc -l' --reducers 1", "cohort/reference.fa"),
            _ => panic!("give `{kind}` some input here"),
        };
        sandbox.ok(&format!("data put {kind} {files}"));
        for input in [files, &format!("data:{kind}")] {
            let job = format!("{kind} {options} {input}");
            assert!(sandbox.ok(&format!("plan {job}"))["input_bytes"].as_u64() > Some(0));
            sandbox.ok(&format!("run {job} --overwrite -o run"));
            let id = &sandbox.ok(&format!("submit {job}"))["job"];
            sandbox.shell(&format!(
                "sluice wait {id} --overwrite -o waited
                 sluice status {id}; sluice jobs; sluice report {id} --html report.html
                 sluice share job-{id} bob; sluice shares; sluice unshare job-{id} bob
                 sluice fetch {id} --overwrite -o fetched
                 sluice fetch {id} --overwrite -o downloaded --download
                 sluice data get job-{id} --overwrite -o got
                 sluice fetch {id} > printed; test -s printed"
            ));
            let content = |folder| match kind {
                "variants" => sandbox.vcf(folder),
                _ => sandbox.parts(folder),
            };
            for folder in ["waited", "fetched", "downloaded", "got"] {
                assert!(content(folder) == content("run"), "{job}: {folder}");
            }
            sandbox.fails(&format!("cancel {id}"), "committed first");
            sandbox.ok(&format!("data rm job-{id}"));
        }
    }
}

#[test]
fn sort() {
    let sandbox = Sandbox::new();
    let records = Records::generate(&sandbox.path("records"), 3, 4_000_000, 1).unwrap();
    sandbox.up("--threads 2 --memory 64MiB");
    sandbox.ok("run sort -o sorted records/*");
    records.check(&sandbox.path("sorted")).unwrap();
}

#[test]
fn wordcount_and_then_wordcount_of_its_output() {
    let sandbox = Sandbox::new();
    let text = Text::generate(&sandbox.path("text"), 3, 2_000_000, 1).unwrap();
    sandbox.up("--threads 2");
    assert_eq!(sandbox.ok("run wordcount -o words text/*")["output"], "job-1");
    text.check(&sandbox.path("words")).unwrap();

    sandbox.ok("run wordcount -o again data:job-1");
    sandbox.write("words.tsv", sandbox.parts("words"));
    sandbox.ok("run wordcount --cluster= -o expected words.tsv");
    assert!(sandbox.parts("again") == sandbox.parts("expected"));
}

#[test]
fn kmers() {
    let sandbox = Sandbox::new();
    let mut random = SmallRng::seed_from_u64(1);
    let reads = (0..10_000).map(|number| {
        let bases: String =
            (0..100).map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]).collect();
        format!("@read{number}\n{bases}\n+\n{}\n", "@".repeat(100))
    });
    sandbox.write("reads.fq", reads.collect::<String>());
    sandbox.ok("run kmers -k 9 -o expected reads.fq");
    sandbox.up("--threads 2");
    sandbox.ok("data put reads --block-size 200kB reads.fq");
    sandbox.ok("run kmers -k 9 -o kmers data:reads");

    let table = String::from_utf8(sandbox.parts("kmers")).unwrap();
    assert!(table.as_bytes() == sandbox.parts("expected"));
    let counts = table.lines().map(|row| row.split_once('\t').unwrap().1.parse::<u64>().unwrap());
    assert_eq!(counts.sum::<u64>(), 10_000 * 92);
}

#[test]
fn stream_runs_only_where_it_is_allowed() {
    let sandbox = Sandbox::new();
    let scripts = [
        ("map", r#"exec awk '{ print $1 % 3 "\t" $1 }'"#),
        (
            "sum",
            r#"awk '{ sum[$1] += $2 } END { for (key in sum) print key "\t" sum[key] }' | sort"#,
        ),
    ];
    for (name, script) in scripts {
        sandbox.write(name, format!("#!/bin/sh\n{script}\n"));
        fs::set_permissions(sandbox.path(name), fs::Permissions::from_mode(0o755)).unwrap();
    }
    sandbox.write("numbers", (1..=30_000).map(|n| format!("{n}\n")).collect::<String>());
    let run = "run stream --file map --file sum --mapper ./map --reducer ./sum --split-size 20kB \
               -o sums numbers";

    sandbox.up("--threads 2");
    sandbox.fails(run, "--allow-stream");
    sandbox.ok("cluster down --dir cluster");
    sandbox.up("--threads 2 --allow-stream");
    sandbox.ok(run);
    assert_eq!(
        String::from_utf8(sandbox.parts("sums")).unwrap(),
        "0\t150015000\n1\t149995000\n2\t150005000\n"
    );
}

#[test]
fn stream_is_refused_where_no_sandbox_can_be_made() {
    let sandbox = Sandbox::new();
    sandbox.write("text", "words\n");
    let without_namespaces = "--unshare-user --disable-userns --dev-bind / /";
    let without_bubblewrap = "--unshare-user --dev-bind / / --ro-bind /dev/null /usr/bin/bwrap";
    for machine in [without_namespaces, without_bubblewrap] {
        let output = std::process::Command::new("bwrap")
            .args(machine.split(' '))
            .arg(env!("CARGO_BIN_EXE_sluice"))
            .args("run stream --cluster= --mapper cat -o out text".split(' '))
            .current_dir(sandbox.path("."))
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && !sandbox.path("out").exists(), "{said}");
        assert!(said.contains("cannot make a sandbox for it (bwrap: "), "{said}");
    }
}

/// The leader refuses options of this size, so the file can only have come as an attachment.
#[test]
fn stream_ships_a_large_file_to_mappers_and_reducers() {
    let sandbox = Sandbox::new();
    sandbox.write("table", "x".repeat(3_000_000));
    sandbox.write("line", "one\n");
    sandbox.write("measure", "#!/bin/sh\ncat\nwc -c < table\n");
    fs::set_permissions(sandbox.path("measure"), fs::Permissions::from_mode(0o755)).unwrap();
    sandbox.up("--threads 1 --allow-stream");
    let job = "stream --file table --file measure --mapper ./measure --reducer ./measure";
    sandbox.ok(&format!("plan {job} line"));
    sandbox.ok(&format!("run {job} -o sizes line"));
    let output = String::from_utf8(sandbox.parts("sizes")).unwrap();
    assert_eq!(Vec::from_iter(output.split_whitespace()), ["3000000", "one", "3000000"]);
}
