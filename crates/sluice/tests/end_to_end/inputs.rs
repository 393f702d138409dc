//! A job's input may be given as files, as a folder or as a list.

use crate::sandbox::{Sandbox, VARIANTS, has_tool};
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
    fs::remove_dir(sandbox.path("texts/deeper")).unwrap();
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

/// Writes `ref.fa`, and the sample `name` as a BAM file in `folder`, with all that lies beside such files.
pub fn write_untidy_sample(sandbox: &Sandbox, folder: &str, name: &str) {
    let read = format!("{name}\t0\tc\t1\t60\t1M\t*\t0\t0\tC\t*\tRG:Z:x\n").repeat(3);
    sandbox.write("sample.sam", format!("@SQ\tSN:c\tLN:4\n@RG\tID:x\tSM:{name}\n{read}"));
    sandbox.write("ref.fa", ">c\nACCT\n");
    sandbox.write(&format!("{folder}/logs/align.log"), format!("aligned {name}"));
    sandbox.shell(&format!(
        "samtools view -b -o {folder}/{name}.bam sample.sam; cd {folder}; samtools index {name}.bam
        md5sum *.bam >MD5SUMS; printf '@{name}\\nACGT\\n+\\nIIII\\n' | gzip >{name}.fq.gz; mkdir -p tmp; touch tmp/_SUCCESS"
    ));
}

/// The samples in the output of `variants`.
pub fn samples(sandbox: &Sandbox, output: &str) -> String {
    let vcf = String::from_utf8(sandbox.vcf(output)).unwrap();
    vcf.lines().find_map(|line| line.split_once("\tFORMAT\t")).unwrap().1.replace('\t', " ")
}

#[test]
fn no_reads_in_a_folder_are_passed_over_unless_the_user_asks() {
    let sandbox = Sandbox::new();
    let job = |output: &str| format!("run variants --reference ref.fa -o {output} reads");
    write_untidy_sample(&sandbox, "reads", "A");
    sandbox.shell("ln -s . reads/self");
    sandbox.ok(&job("untidy"));
    assert_eq!(samples(&sandbox, "untidy"), "A");
    sandbox.ok("run kmers -k 4 -o kmers reads");
    assert_eq!(sandbox.parts("kmers"), b"ACGT\t1\n");

    write_untidy_sample(&sandbox, "reads/batch2", "B");
    sandbox.fails(&job("out"), "reads/batch2/B.bam lies in a subfolder");
    for (option, expected) in [("recursive", "A B"), ("flat", "A")] {
        sandbox.ok(&format!("{} --{option}", job(option)));
        assert_eq!(samples(&sandbox, option), expected);
    }
    sandbox.shell("mv reads/batch2/B.bam reads/B.aligned");
    sandbox.fails(&job("out"), "reads/B.aligned holds aligned reads");
    sandbox.shell("samtools view -h reads/B.aligned | bgzip >reads/B.sam.gz; rm reads/B.aligned");
    sandbox.ok(&job("zipped"));
    assert_eq!(samples(&sandbox, "zipped"), "A B");
    sandbox.shell("rm reads/B.sam.gz; ln -s /unmounted/batch3 reads");
    sandbox.fails(&job("out"), "reads/batch3 is a broken link");
}

#[test]
fn text_jobs_refuse_gzip_and_compact_parts() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "lane1.sam");
    sandbox.shell("seq 1000 | gzip >numbers");
    sandbox.fails("run stream --mapper cat -o out numbers", "numbers is gzip");
    sandbox.fails("run wordcount --split-size 1 -o out numbers", "numbers is gzip");
    for (format, start) in [("bzip2", "BZh11AY&SY"), ("ZIP", "PK\x03\x04"), ("Parquet", "PAR1\x15")]
    {
        sandbox.write("packed", format!("{start} and more"));
        sandbox.fails("run wordcount -o out packed", &format!("packed is {format}"));
    }
    sandbox.up("--threads 1 --schedulers 1 --workers 2");
    sandbox.ok("run variants --reference ref.fa lane1.sam");
    sandbox.fails("run wordcount data:job-1", "reads only plain text");
    // Only the first part begins with the VCF's header, which is gzipped.
    sandbox.write("later-part", b"rows\x04\0\0\0\0\0\0\0SluiceV1");
    sandbox.fails("run wordcount later-part", "is a compact part");
    sandbox.fails("run wordcount numbers", "numbers is gzip");
}

#[test]
fn zeros_in_a_comment_of_a_list_are_refused() {
    let sandbox = Sandbox::new();
    sandbox.write("one", "word");
    sandbox.write("list", "one\n# The second ba\0\0\0\0\0\0\0\0ee\n");
    sandbox.fails("run wordcount -o out --input-list list", "zero byte");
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
            ("--sample-sheet sheet --allow-unused-lines", ["--sample-sheet", ": absent"]),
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

/// The warnings of a job that is told that its sheet may have unused lines. If there are any, it fails
/// unless it is told so.
fn unused_lines(sandbox: &Sandbox, input: &str) -> String {
    let job =
        format!("run variants --reference ref.fa --sample-sheet sheet --overwrite -o out {input}");
    let warnings =
        sandbox.ok(&format!("{job} --allow-unused-lines"))["report"]["warnings"].to_string();
    match warnings.as_str() {
        "[]" => _ = sandbox.ok(&job),
        _ => _ = sandbox.fails(&job, "--allow-unused-lines"),
    }
    warnings
}

#[test]
fn a_sheet_may_go_on_listing_a_file_that_was_dropped_but_not_one_that_was_never_added() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    write_lane(&sandbox, "1.sam");
    sandbox.shell("sed s/^r/other/ 1.sam | sed '$d' >2.sam");
    sandbox.write("sheet", "sample,file\nann,1.sam\nbob,2.sam\n");
    let job = "run variants --reference ref.fa --sample-sheet sheet data:lanes";
    sandbox.ok("data put lanes 1.sam");
    sandbox.fails(job, "2.sam");
    sandbox.ok("data add lanes 2.sam");
    sandbox.ok("data drop lanes 2.sam");
    assert!(sandbox.ok(job)["report"]["warnings"][0].to_string().contains(": bob"));
}

#[test]
fn a_line_of_a_sheet_does_not_take_tomorrows_file_of_the_same_name_too() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    write_lane(&sandbox, "runs/1/bc01.sam");
    sandbox.shell("mkdir runs/2; sed 's/^r/other/; $d' runs/1/bc01.sam >runs/2/bc01.sam");
    sandbox.ok(&format!("data adopt runs {}", sandbox.path("runs").display()));
    for input in ["--cluster= --recursive runs", "--recursive runs", "data:runs"] {
        let job = format!(
            "run variants --reference ref.fa --sample-sheet sheet --overwrite -o out {input}"
        );
        sandbox.write("sheet", "sample,file\nann,bc01.sam\n");
        sandbox.fails(&job, "bc01.sam, which is both");
        sandbox.write("sheet", "sample,file\nann,bc01.sam\nbob,2/bc01.sam\n");
        sandbox.ok(&job);
        assert_eq!(sandbox.shell("bcftools query -l out/variants.vcf.gz"), "ann\nbob\n");
    }
    let job = "run variants --reference ref.fa --sample-sheet sheet";
    sandbox.write("sheet", "sample,file,read_group\nann,bc01.sam,x\nbob,2/bc01.sam,\n");
    // The first data set has recorded its samples by now, which that sheet would divide.
    sandbox.fails(&format!("{job} data:runs"), "recorded as ann's");
    sandbox.ok(&format!("data adopt again {}", sandbox.path("runs").display()));
    sandbox.fails(&format!("{job} data:again"), "also has a line for");
    sandbox.write("sheet", "sample,file\nann,bc01.sam\n");
    sandbox.ok("data put monday runs/1/bc01.sam");
    sandbox.ok("data put tuesday runs/2/bc01.sam");
    sandbox.fails(&format!("{job} data:monday data:tuesday"), "bc01.sam, which is both");
}

#[test]
fn a_line_of_a_sheet_does_not_reach_another_persons_read_group() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "a.sam");
    sandbox.shell("mkdir 2; sed 's/^r/other/; s/SM:[^\t]*/SM:bob/; $d' a.sam >2/a.sam");
    let job =
        "run variants --reference ref.fa --sample-sheet sheet --overwrite -o out a.sam 2/a.sam";
    sandbox.write("sheet", "sample,read_group\nann,x\n");
    sandbox.fails(job, "and bob in");
    sandbox.shell("sed 's/^r/other/; $d' a.sam >2/a.sam");
    sandbox.ok(job);
    assert_eq!(sandbox.shell("bcftools query -l out/variants.vcf.gz"), "ann\ntwo\n");

    sandbox.write("sheet", "sample,file,read_group\nann,,x\nann,,y\nbob,2/a.sam,\n");
    sandbox.fails(job, "leaves bob none");
    sandbox.write("sheet", "sample,file,read_group\nann,,x\nbob,2/a.sam,\n");
    sandbox.fails(job, "and bob in");

    sandbox.shell("sed -i '1i@RG\tID:unnamed\tSM:eve' 2/a.sam");
    sandbox.write("sheet", "sample,file,read_group\nann,a.sam,\nbob,2/a.sam,x\n");
    sandbox.fails(job, "also has a line for");
}

#[test]
fn a_line_for_a_read_group_is_judged_though_one_of_its_files_is_not_read_again() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    write_lane(&sandbox, "a.sam");
    sandbox.shell("sed 's/^r/other/; s/SM:[^\t]*/SM:bob/; $d' a.sam >b.sam");
    sandbox.ok("data put lanes a.sam b.sam");
    sandbox.write("sheet", "sample,read_group\none,x\n");
    for way in ["--reuse pileups", "--deliver changes"] {
        let job = format!("run variants --reference ref.fa {way} --overwrite -o out data:lanes");
        sandbox.ok(&job);
        sandbox.fails(&format!("{job} --sample-sheet sheet"), "one in a.sam and bob in b.sam");
    }
}

#[test]
fn a_misspelt_line_of_a_sheet_is_named_though_its_sample_has_other_reads() {
    let sandbox = Sandbox::new();
    write_lane(&sandbox, "lane1.sam");
    let warnings = |line: &str| {
        sandbox.write("sheet", format!("sample,file,read_group\none,,x\n{line}\n"));
        unused_lines(&sandbox, "lane1.sam")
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
        unused_lines(&sandbox, "cells.sam")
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

/// The pipe is opened after the folder was listed, and holds the job up until it is written.
#[test]
fn a_folder_that_is_replaced_while_a_local_job_is_prepared_fails_it() {
    let sandbox = Sandbox::new();
    for path in ["lanes/1.sam", "newer/1.sam", "newer/2.sam"] {
        write_lane(&sandbox, path);
    }
    sandbox.shell("mkfifo sheet; touch -r lanes/1.sam newer/1.sam");
    let run_during = |out: &str, script: &str| {
        let job = format!("run variants --reference ref.fa --sample-sheet sheet -o {out} lanes");
        let run = sandbox.start(&job);
        sandbox.shell(&format!("{{ {script}; echo sample,read_group; echo one,x; }} > sheet"));
        run
    };
    run_during("whole", "chmod 600 lanes/1.sam; ln lanes/1.sam link").ends_with(0);
    let answer = run_during("short", "mv lanes older; mv newer lanes").ends_with(1);
    assert!(answer["error"].to_string().contains("lanes/1.sam changed"), "{answer}");
    assert!(!sandbox.path("short").exists());
}

/// The job is held up just after it has checked its listing. If the machine is too slow to meet that
/// moment, the job is refused for another reason, or is right.
#[test]
fn a_local_job_that_opens_another_folder_than_it_listed_fails_though_that_is_put_back() {
    if !has_tool("strace true") {
        return;
    }
    let sandbox = Sandbox::new();
    let answer = sandbox.shell(
        r#"mkdir old new; echo old >old/1; for n in 1 2 3; do echo new >new/$n; done; ln -s old current
        file=$(pwd -P)/current/1
        strace -f -o trace -e trace=statx -P $file -e inject=statx:delay_exit=1000000 \
            sluice run stream --threads 1 --mapper cat --reducer 'cat; sleep 3.017' -o out current >said 2>&1 &
        await() { until "$@" || ! kill -0 $! 2>/dev/null; do sleep 0.05; done; }
        is_reducing() { grep -qsxz '3[.]017' /proc/[0-9]*/cmdline; }
        await grep -qs "$file.*= 0" trace; ln -sfn new current
        await is_reducing; ln -sfn old current
        if wait $!; then cat out/part*; else cat said; fi"#,
    );
    assert!(answer.trim() == "old" || answer.contains("changed"), "{answer}");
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
    let job =
        "run variants --reference ref.fa --allow-duplicates lane1.sam one,two.sam two,three.sam";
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

#[test]
fn options_that_come_to_nothing_get_a_warning_also_when_the_output_is_printed() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    sandbox.write("ref.fa", ">X\nAAAA\n");
    sandbox.write("man.sam", "@SQ\tSN:X\tLN:4\nr\t0\tX\t1\t60\t1M\t*\t0\t0\tC\tI\n");
    sandbox.write("sexes", "man M\n");
    sandbox.write("table", "X 1 4 XY 1\n");
    sandbox.write("mixed", "X 1 4 XY 1\nX 1 4 F 2\n");
    sandbox.write("places.vcf", "X\t1\t.\tA\t.\n");
    sandbox.write("empty.bed", "");
    for (options, warning) in [
        ("--genotypes --sexes sexes", "changes nothing"),
        ("--genotypes --sexes sexes --ploidy-file table --allow-unused-lines", "changes nothing"),
        ("--genotypes --sexes sexes --ploidy-file mixed --allow-unused-lines", "lines for XY"),
        ("--genotypes --ploidy X --allow-unknown-sexes", "taken for F"),
        ("--sites places.vcf --only-sites", "--sites has no"),
        ("--regions empty.bed", "--regions holds no"),
        ("--genotypes --sexes sexes --ploidy X", ""),
        ("--genotypes --ploidy 1", ""),
    ] {
        let job = &sandbox.ok(&format!("run variants --reference ref.fa {options} man.sam"))["job"];
        let said = sandbox.shell(&format!("sluice fetch {job} 2>&1 >/dev/null"));
        assert!(said.contains(warning), "{options}: {said}");
        assert_eq!(said.contains("warning"), !warning.is_empty(), "{options}: {said}");
    }
}

/// Each file has one pair, of which a different mate is a duplicate. CRAM keeps no names for them.
#[test]
fn nameless_mates_in_two_files_of_one_name_are_not_taken_for_each_others() {
    if !crate::sandbox::has_tool("samtools --version") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1");
    sandbox.write("ref.fa", ">c\nAAAAAAAA\n");
    for (folder, first, second) in [("one", 99, 147 + 1024), ("two", 99 + 1024, 147)] {
        let read = |flags, at, mate, length| {
            format!("r\t{flags}\tc\t{at}\t60\t6M\t=\t{mate}\t{length}\tCCCCCC\tIIIIII\n")
        };
        let reads = read(first, 1, 3, 8) + &read(second, 3, 1, -8);
        sandbox.write(&format!("{folder}/s.sam"), format!("@SQ\tSN:c\tLN:8\n{reads}"));
        sandbox.shell(&format!(
            "samtools view --no-PG -T ref.fa -O cram,lossy_names=1 -o {folder}/s.cram {folder}/s.sam"
        ));
        sandbox.ok(&format!("data put {folder} {folder}/s.cram"));
    }
    let count = "run variants --reference ref.fa --count-mates-once --min-alt-reads 1 \
                 --pooled --allow-duplicates";
    sandbox.ok(&format!("{count} -o paths one/s.cram two/s.cram"));
    sandbox.ok(&format!("{count} -o sets data:one data:two"));
    assert!(sandbox.vcf("sets") == sandbox.vcf("paths"));
}

#[test]
fn a_file_whose_length_hides_its_content_is_not_adopted() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    let folder = "/proc/sys/fs/inotify";
    sandbox.fails(&format!("data adopt limits {folder}"), "it has content");
    sandbox.fails(&format!("data adopt limits {folder} --trust-copies"), "it has content");
    sandbox.fails(&format!("run wordcount -o out --adopt {folder} data:limits"), "it has content");
    sandbox.write("reads/empty", "");
    sandbox.ok(&format!("data adopt empty {}", sandbox.path("reads").display()));
}
