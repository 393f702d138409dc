//! A job's input may be given as files, as a folder or as a list.

use crate::sandbox::{Sandbox, VARIANTS};
use std::fs;

#[test]
fn a_folder_or_a_list_gives_what_its_files_give() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(2_000_000);
    // The folder also holds the reference, its index and a VCF.
    sandbox.write("cohort/.partial.bam", "not yet whole");
    let script =
        "ls cohort/*.bam > list && samtools samples -h $(cat list) | grep -v '^#' | cut -f1";
    let samples = sandbox.shell(script);
    let columns = format!("\tFORMAT\t{}\n", Vec::from_iter(samples.lines()).join("\t"));
    assert!(String::from_utf8_lossy(&expected).contains(&columns), "samtools finds {samples}");

    let both_ways = |place: &str| {
        sandbox.ok(&format!("run {VARIANTS} -o {place}-folder cohort"));
        sandbox.ok(&format!("run {VARIANTS} -o {place}-list --input-list list"));
        assert!(sandbox.vcf(&format!("{place}-folder")) == expected);
        assert!(sandbox.vcf(&format!("{place}-list")) == expected);
    };
    both_ways("here");
    sandbox.up("--threads 1");
    both_ways("cluster");
}

#[test]
fn mistakes_in_folders_and_lists_are_refused() {
    let sandbox = Sandbox::new();
    fs::create_dir_all(sandbox.path("texts/deeper")).unwrap();
    sandbox.fails("run wordcount -o out texts", "holds no file");
    sandbox.write("texts/one", "word");
    sandbox.write("list", "# Nothing yet.\n\n");
    sandbox.fails("run wordcount -o out --input-list list", "names no input");
    sandbox.fails("run wordcount -o out --input-list lost", "lost");

    sandbox.write("list", "texts/one\r\n");
    sandbox.fails("run wordcount -o out --input-list list texts", "given twice");
    sandbox.fails("run wordcount -o texts --overwrite --input-list list", "holds texts/one");
    std::os::unix::fs::symlink("gone", sandbox.path("texts/two")).unwrap();
    sandbox.fails("run wordcount -o out texts", "texts/two");
}

/// Writes `ref.fa`, and at this path a file with a read of each of two groups.
pub fn write_lane(sandbox: &Sandbox, path: &str) {
    let read = |group| format!("r\t0\tc\t1\t60\t1M\t*\t0\t0\tC\t*\tRG:Z:{group}\n").repeat(3);
    let header = "@SQ\tSN:c\tLN:4\n@RG\tID:x\tSM:one\n@RG\tID:y\tSM:two\n";
    sandbox.write(path, [header, &read("x"), &read("y")].concat());
    sandbox.write("ref.fa", ">c\nACCT\n");
}

#[test]
fn a_line_of_a_sheet_is_not_missed_because_a_data_set_has_shorter_names() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "run7/lane1.sam");
    sandbox.write("sheet", "sample,file,read_group\nmother,lane1.sam,\nchild,run7/lane1.sam,y\n");
    sandbox.up("--threads 1");
    sandbox.ok("data put lanes run7/lane1.sam");
    let job = "run variants --reference ref.fa --sample-sheet sheet -o out data:lanes";
    sandbox.fails(job, "run7/lane1.sam");
}

#[test]
fn a_job_says_what_it_could_not_apply() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "lane1.sam");
    sandbox.write("list", "\u{feff}lane1.sam\n");
    sandbox.write("some", "one M\nelsewhere M\n");
    sandbox.write("none", "One M\n");
    sandbox.write("sheet", "sample,read_group\none,x\nabsent,z\n");
    sandbox.write("sites", "c\t2\t.\tCC\tC\n");
    let check = || {
        let job = "run variants --reference ref.fa --input-list list --overwrite -o out";
        for (options, words) in [
            ("--genotypes --sexes some", ["--sexes", ": two"]),
            ("--sample-sheet sheet", ["--sample-sheet", ": absent"]),
            ("--sites sites", ["--sites", "left"]),
        ] {
            let said = sandbox.ok(&format!("{job} {options}"));
            let warning = &said["report"]["warnings"][0];
            assert!(words.iter().all(|it| warning.to_string().contains(it)), "{said}");
        }
        sandbox.fails(&format!("{job} --genotypes --sexes none"), "none of");
    };
    check();
    sandbox.up("--threads 1");
    check();
}

#[test]
fn a_misspelt_line_of_a_sheet_is_named_though_its_sample_has_other_reads() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "lane1.sam");
    let warnings = |line: &str| {
        sandbox.write("sheet", format!("sample,file,read_group\none,,x\n{line}\n"));
        let job =
            "run variants --reference ref.fa --sample-sheet sheet --overwrite -o out lane1.sam";
        sandbox.ok(job)["report"]["warnings"].to_string()
    };
    let check = || {
        assert!(warnings("one,,why").contains(": why"));
        assert!(warnings("one,lane1.sm,y").contains(": lane1.sm"));
        assert_eq!([warnings("two,,y"), warnings("one,lane1.sam,y")], ["[]"; 2]);
    };
    check();
    sandbox.up("--threads 1");
    check();
}

/// The last sheet gives every group the sample that the first did, so only its marks tell the kept run
/// from a new one.
#[test]
fn a_misspelt_line_of_a_sheet_is_named_however_many_read_groups_a_file_has() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "lane1.sam");
    sandbox.shell(
        r"(grep ^@ lane1.sam; printf '@RG\tID:cell%s\tSM:one\n' $(seq 2000); grep -v ^@ lane1.sam) > cells.sam",
    );
    let warnings = |group: &str| {
        sandbox.write("sheet", format!("sample,read_group\none,x\none,{group}\n"));
        let job =
            "run variants --reference ref.fa --sample-sheet sheet --overwrite -o out cells.sam";
        sandbox.ok(job)["report"]["warnings"].to_string()
    };
    let check = || {
        assert!(warnings("cel7").contains(": cel7"));
        assert_eq!(warnings("cell7"), "[]");
    };
    check();
    sandbox.up("--threads 1");
    check();
}

/// The sheet is a pipe, which holds the preparation up as a large reference or an index's proof would.
#[test]
fn ctrl_c_is_heard_while_a_job_is_prepared() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "lane1.sam");
    sandbox.shell("mkfifo sheet");
    let run =
        sandbox.start("run variants --reference ref.fa --sample-sheet sheet -o out lane1.sam");
    let _open = fs::File::options().write(true).open(sandbox.path("sheet")).unwrap();
    run.press_ctrl_c();
    run.ends_with(130);
}

#[test]
fn kept_pileups_do_not_hide_a_group_that_only_the_reads_have() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "lane1.sam");
    sandbox.shell("sed -i /ID:y/d lane1.sam");
    sandbox.write("sheet", "sample,read_group\none,x\nchild,y\n");
    sandbox.up("--threads 1");
    let job = "run variants --reference ref.fa lane1.sam";
    sandbox.ok(job);
    sandbox.fails(&format!("{job} --sample-sheet sheet"), "the header lacks");
}

#[test]
fn a_name_that_can_be_read_in_two_ways_is_refused() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "lane1.sam");
    sandbox.shell("grep -v RG:Z:x lane1.sam | grep -v ^@RG | tee one,two.sam > two,three.sam");
    sandbox.write("c", "c 0 1\n");
    let job = "run variants --reference ref.fa lane1.sam one,two.sam two,three.sam";
    sandbox.fails(&format!("{job} --regions c -o out"), "both a file and a region");
    sandbox.up("--threads 1");
    sandbox.ok(&format!("{job} --regions ./c"));
    sandbox.fails("fetch 1 --samples one,two -o out", "both a sample and a list");
    sandbox.ok("fetch 1 --samples two,three --samples two,one -o out");
    assert!(String::from_utf8_lossy(&sandbox.vcf("out")).contains("T\ttwo,three\ttwo\tone\n"));
}

#[test]
fn a_file_whose_length_hides_its_content_is_neither_stored_nor_counted_as_empty() {
    let sandbox = Sandbox::new();
    sandbox.fails("run wordcount -o out /proc/version", "it has content");
    sandbox.up("--threads 1 --schedulers 1 --workers 2");
    sandbox.fails("data put version /proc/version", "it has content");
}
