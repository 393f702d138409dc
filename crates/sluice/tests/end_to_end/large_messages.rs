//! Input that makes a message large fails its own job or request at worst. No worker leaves.

use crate::sandbox::{Sandbox, has_tool};
use std::fs;

const VARIANTS: &str = "run variants --reference ref.fa --min-alt-reads 1";

fn cluster() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    sandbox.write("ref.fa", ">chr1\nACGTACGTAC\n");
    sandbox
}

/// A SAM file without reads, whose header names so many samples of this length.
fn samples(file: char, count: usize, length: usize) -> String {
    let name = String::from(file).repeat(length);
    let groups = (0..count).map(|it| format!("@RG\tID:{it}\tSM:{name}{it}\n"));
    format!("@SQ\tSN:chr1\tLN:10\n{}", String::from_iter(groups))
}

#[test]
fn a_job_with_too_many_or_too_long_names_of_samples_fails() {
    let sandbox = cluster();
    sandbox.write("long.sam", samples('a', 1, 70 << 20));
    sandbox.write("many.sam", samples('a', 150_000, 240));
    sandbox.write("half-1.sam", samples('a', 40_000, 240));
    sandbox.write("half-2.sam", samples('b', 40_000, 240));
    for files in ["long.sam", "many.sam", "half-1.sam half-2.sam"] {
        sandbox.fails(&format!("{VARIANTS} -o out {files}"), "take more than 16 MiB");
    }
    sandbox.write("sound.sam", samples('a', 10_000, 240));
    sandbox.ok(&format!("{VARIANTS} -o out sound.sam"));
}

#[test]
fn an_error_that_quotes_a_huge_name_fails_its_job() {
    let sandbox = cluster();
    let name = "\0".repeat(20_000_000);
    let read = "0\tchr1\t1\t60\t5M\t*\t0\t0\tATGT\tIIII";
    sandbox.write("odd.sam", format!("@SQ\tSN:chr1\tLN:10\n{name}r\t{read}\n"));
    sandbox.fails(&format!("{VARIANTS} -o out odd.sam"), "odd.sam");
}

#[test]
fn a_folder_whose_listing_fits_in_no_message_is_adopted_whole() {
    let sandbox = cluster();
    let deep = sandbox.path("deep").join(vec!["d".repeat(250); 14].join("/"));
    fs::create_dir_all(&deep).unwrap();
    (0..10_000).for_each(|name| fs::write(deep.join(name.to_string()), "").unwrap());
    sandbox.ok(&format!("data adopt deep {}", sandbox.path("deep").display()));
    assert_eq!(sandbox.ok("data ls deep")["files"].as_array().unwrap().len(), 10_000);
}

#[test]
fn a_file_with_more_read_groups_than_are_told_apart_is_known_by_its_samples() {
    let sandbox = cluster();
    let sam = |samples: &[&str], groups: usize| {
        let sample = |group: usize| samples[group % samples.len()];
        let header = (0..groups)
            .map(|group| format!("@RG\tID:flowcell.lane.{group}\tSM:{}\n", sample(group)));
        let read = |group| {
            format!("r{group}\t0\tchr1\t1\t60\t1M\t*\t0\t0\tC\tI\tRG:Z:flowcell.lane.{group}\n")
        };
        let lines = header.chain((0..groups).map(read));
        format!("@SQ\tSN:chr1\tLN:10\n{}", String::from_iter(lines))
    };
    sandbox.write("pool.sam", sam(&["Ann", "Bea"], 5000));
    sandbox.write("cleo.sam", sam(&["Cleo"], 1));
    sandbox.write("dora.sam", sam(&["Dora"], 2));
    let depths = |sandbox: &Sandbox| {
        sandbox.ok(&format!("{VARIANTS} --deliver changes -o out --overwrite data:study"));
        sandbox.shell("sluice fetch data:study --carriers | tail -n +2 | cut -f5,6 | xargs")
    };
    sandbox.ok("data put study pool.sam cleo.sam dora.sam");
    assert_eq!(depths(&sandbox), "Ann 2500 Bea 2500 Cleo 1 Dora 2\n");
    sandbox.ok("data withdraw study Cleo");
    sandbox.ok("data relabel study --headers");
    sandbox.ok("data withdraw study Bea");
    assert_eq!(depths(&sandbox), "Ann 2500 Dora 2\n");

    sandbox.shell(
        "sluice cohort init folder --reference ref.fa --min-alt-reads 1
         sluice cohort add folder pool.sam cleo.sam dora.sam; sluice cohort withdraw folder Cleo
         sluice cohort withdraw folder Bea; sluice cohort update folder; sluice data export study exported",
    );
    for cohort in ["folder", "exported"] {
        let line = format!("sluice fetch {cohort} --carriers | tail -n +2 | cut -f5,6 | xargs");
        assert_eq!(sandbox.shell(&line), "Ann 2500 Dora 2\n");
    }
}

#[test]
fn a_part_whose_piece_of_the_index_is_too_large_is_delivered_by_the_client() {
    if !has_tool("samtools --version") {
        return;
    }
    let sandbox = cluster();
    let names = Vec::from_iter((0..70_000).map(|it| format!("n{it}_{}", "x".repeat(1000))));
    let each = |line: fn(&String) -> String| String::from_iter(names.iter().map(line));
    sandbox.write("ref.fa", each(|name| format!(">{name}\nAAAAAAAAAA\n")));
    let header = each(|name| format!("@SQ\tSN:{name}\tLN:10\n"));
    let reads = each(|name| format!("r\t0\t{name}\t1\t60\t4M\t*\t0\t0\tATAA\tIIII\n"));
    sandbox.write("x.sam", header + &reads);
    sandbox.shell("samtools view -1 -b -o x.bam x.sam && rm x.sam");
    sandbox.ok(&format!("{VARIANTS} --reducers 1 -o out x.bam"));
    let text = sandbox.vcf("out");
    let rows = text.split(|byte| *byte == b'\n').filter(|line| line.starts_with(b"n"));
    assert_eq!(rows.count(), names.len());
}
