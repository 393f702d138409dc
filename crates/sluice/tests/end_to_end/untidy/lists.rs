//! Lists of regions, samples and alleles, and reads that are packed or piped.

use super::{REFERENCE, assert_warns, carriers_in, carriers_of_folder, sam, write_reference};
use crate::sandbox::{Sandbox, has_tool};

/// The cohort `study` has Ann at 100, Bea at 200 and Cleo at 300, and so has the folder `reads`.
fn three_people() -> Sandbox {
    let sandbox = Sandbox::new();
    write_reference(&sandbox, "reference.fa", &["c"]);
    for (sample, at) in [("Ann", 100), ("Bea", 200), ("Cleo", 300)] {
        sandbox.write(&format!("reads/{sample}.sam"), sam(sample, &[("c", at)]));
    }
    sandbox.ok(&format!("cohort init study {REFERENCE} --genotypes"));
    sandbox.shell("sluice cohort add study reads && sluice cohort update study");
    sandbox
}

/// What a job and a question make of some options, which must be the same. Both get `list` on standard input too.
#[track_caller]
fn carriers(sandbox: &Sandbox, options: &str) -> String {
    sandbox.shell(&format!(
        "sluice run variants {REFERENCE} --overwrite -o out {options} reads < <(cat list)"
    ));
    let asked = carriers_in(sandbox, &format!("sluice fetch study {options} < <(cat list)"));
    assert_eq!(carriers_of_folder(sandbox, "out"), asked, "{options}");
    asked
}

#[track_caller]
fn both_refuse(sandbox: &Sandbox, options: &str, reason: &str) {
    sandbox.fails(&format!("run variants {REFERENCE} -o none {options} reads"), reason);
    sandbox.fails(&format!("fetch study -o none {options}"), reason);
}

#[test]
fn each_kind_of_regions_is_counted_in_its_own_way() {
    let sandbox = three_people();
    for list in [
        "c\t99\t100\nc\t200\t300\n",
        "c\t100\nc\t300\nc\t199\nc\t201\n",
        "CHROM,POS\r\nc,100\r\nc,300\r\n",
        "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\nc\t100\t7\tA\tG\nc\t199\t.\tAAA\tA\nc\t300\t.\tA\t.\n",
        "@HD\tVN:1.6\n@SQ\tSN:c\tLN:10000\nc\t100\t199\t+\tone\nc\t201\t300\t-\t.\n",
        "# genes\nc:100-199\n{c}:201-1,000\n",
        "c:-100\nc:201-\n",
    ] {
        sandbox.write("list", list);
        for name in ["list", "-", "<(gzip < list)"] {
            assert_eq!(
                carriers(&sandbox, &format!("--regions {name}")),
                "Ann@c:100 Cleo@c:300",
                "{list}"
            );
        }
    }
    sandbox.write("titled.bed", "#chr\tbeg\tend\nc\t100\t200\n");
    assert_eq!(carriers(&sandbox, "--regions titled.bed"), "Bea@c:200");
    for (name, list, reason) in [
        ("list", "c:100\n", "can be meant in several ways"),
        ("list", "c\t99\t100\nc\t200\n", "line 2: this is not a region"),
        ("list", "CHROM\tPOS\nc\t100\nc\tNA\n", "line 3: this is not a region"),
        ("list", "chrom\tstart\nc\t200\n", "this is not a region"),
        ("list", "#chr\tbeg\tend\nc\t100\t200\n", "this is not a region"),
        ("cut.bed", "c\t100\n", "this is not a region"),
    ] {
        sandbox.write(name, list);
        both_refuse(&sandbox, &format!("--regions {name}"), reason);
    }
}

#[test]
fn unknown_contigs_and_empty_regions_are_passed_over_if_some_region_is_left() {
    let sandbox = three_people();
    for (list, warning) in [
        (
            "c\t0\t100\nc_alt\t0\t9\n",
            "regions on contigs that the reference lacks: 1, such as c_alt",
        ),
        ("c\t0\t100\nc\t200\t200\n", "the empty regions: 1"),
    ] {
        sandbox.write("list", list);
        both_refuse(&sandbox, "--regions list", "--skip-unknown");
        assert_eq!(carriers(&sandbox, "--regions list --skip-unknown"), "Ann@c:100");
        let job = sandbox.ok(&format!(
            "run variants {REFERENCE} --overwrite -o out --regions list --skip-unknown reads"
        ));
        assert_warns(&job["report"]["warnings"], warning);
        assert!(
            sandbox
                .shell("sluice fetch study --regions list --skip-unknown 2>&1")
                .contains(warning)
        );
    }
    assert_eq!(carriers(&sandbox, "--regions c:1-100,chrM:5-9 --skip-unknown"), "Ann@c:100");
    both_refuse(&sandbox, "--regions chrc --skip-unknown", "no region is left");
    both_refuse(&sandbox, "--regions c --regions lost.bed --skip-unknown", "lost.bed");
    both_refuse(&sandbox, "--regions c:20000-30000 --skip-unknown", "has only 10000 bases");
}

#[test]
fn samples_are_listed_as_for_other_programs() {
    let sandbox = three_people();
    for list in [
        "Ann\nCleo\nAnn\n",
        "F1\tAnn\nF1\tCleo\n",
        "0 Ann\nCleo Cleo\n",
        "#FID IID SEX\nF1 Ann 2\nF2 Cleo 2\n",
    ] {
        sandbox.write("list", list);
        for name in ["list", "-"] {
            assert_eq!(
                carriers(&sandbox, &format!("--samples-file {name}")),
                "Ann@c:100 Cleo@c:300",
                "{list}"
            );
        }
    }
    // Only a question knows that no sample has such a name.
    sandbox.write("list", "F1 Ann\nF2 Cleo\n");
    assert_eq!(
        carriers_in(&sandbox, "sluice fetch study --exclude-samples-file list"),
        "Bea@c:200"
    );

    sandbox.write("list", "Ann\nZoe\n");
    both_refuse(&sandbox, "--samples-file list", "Zoe");
    assert_eq!(carriers(&sandbox, "--samples-file list --skip-unknown"), "Ann@c:100");
    let others =
        carriers_in(&sandbox, "sluice fetch study --exclude-samples-file list --skip-unknown");
    assert_eq!(others, "Bea@c:200 Cleo@c:300");
    both_refuse(&sandbox, "--samples Zoe --skip-unknown", "samples");
    let twice =
        sandbox.shell("! sluice fetch study --samples-file - --exclude-samples-file - < list 2>&1");
    assert!(twice.contains("only one argument can be standard input"), "{twice}");
}

#[test]
fn a_sheet_may_name_only_some_files() {
    let sandbox = three_people();
    sandbox.write("sheet", "file,sample\nBea.sam,Beatrix\ntomorrow.sam,Zoe\n");
    let renamed = "Ann@c:100 Beatrix@c:200 Cleo@c:300";
    let run = format!("run variants {REFERENCE} --sample-sheet sheet -o out reads");
    sandbox.fails(&run, "--skip-unknown");
    let job = sandbox.ok(&format!("{run} --skip-unknown"));
    assert_warns(&job["report"]["warnings"], "go by their headers: Ann, Cleo");
    assert_eq!(carriers_of_folder(&sandbox, "out"), renamed);

    sandbox.ok(&format!("cohort init second {REFERENCE}"));
    sandbox.fails("cohort add second --sample-sheet sheet reads", "--skip-unknown");
    sandbox.shell("sluice cohort add second --sample-sheet sheet --skip-unknown reads && sluice cohort update second");
    assert_eq!(carriers_in(&sandbox, "sluice fetch second"), renamed);
}

#[test]
fn but_it_may_not_leave_a_file_to_a_header_that_an_earlier_sheet_has_overruled() {
    let sandbox = three_people();
    sandbox.up("--threads 1 --schedulers 1");
    sandbox.shell("sluice data put cohort reads/*");
    let night = format!(
        "run variants {REFERENCE} --sample-sheet sheet --skip-unknown --deliver changes data:cohort"
    );
    sandbox.write("sheet", "file,sample\nAnn.sam,Bea\nBea.sam,Ann\nCleo.sam,Cleo\n");
    sandbox.ok(&night);
    sandbox.write("sheet", "file,sample\nCleo.sam,Cleo\n");
    sandbox.fails(&night, "no line for Ann.sam, whose reads are recorded as Bea's");
    sandbox.write("sheet", "file,sample\nAnn.sam,Bea\nBea.sam,Ann\n");
    let job = sandbox.ok(&night);
    assert_eq!(super::carriers_of_job(&sandbox, &job), "Bea@c:100 Ann@c:200 Cleo@c:300");
}

#[test]
fn alleles_groups_and_sites_are_taken_as_they_come() {
    let sandbox = three_people();
    let ask = |options: &str| carriers_in(&sandbox, &format!("sluice fetch study {options}"));
    assert_eq!(ask("--alleles c-100-A-C,c_300_a_c"), "Ann@c:100 Cleo@c:300");
    sandbox.fails("fetch study -o none --alleles c:100:A:C,x:1:A:C", "no contig x");
    assert_eq!(ask("--alleles c:100:A:C,x:1:A:C --skip-unknown"), "Ann@c:100");

    sandbox.write("groups", "Ann\tEUR\nBea\tNA\nCleo\tEUR\n");
    sandbox.fails("fetch study -o none --groups groups", "--skip-unknown");
    let table = "sluice fetch study --no-samples --format tsv --groups groups --skip-unknown --regions c:100-200";
    let cut = r#"awk 'NR == 1 { for (i = 1; i <= NF; i++) at[$i] = i } { print $at["POS"], $at["AC"], $at["AC_EUR"], at["AC_NA"] }'"#;
    assert_eq!(
        sandbox.shell(&format!("{table} | {cut} | xargs")).trim(),
        "POS AC AC_EUR 100 2 2 200 2 0"
    );

    sandbox.write("sites", "c\t50\t.\tA\tG\nx\t50\t.\tA\tG\n");
    let job =
        sandbox.ok(&format!("run variants {REFERENCE} --sites sites --skip-unknown -o out reads"));
    assert_warns(&job["report"]["warnings"], "skipped 1 of 2 alleles");
}

#[test]
fn reads_may_be_in_gzip_or_come_through_a_pipe() {
    let sandbox = three_people();
    let run = format!("sluice run variants {REFERENCE} --overwrite -o out --split-size 50");
    let mut commands = vec![
        format!("cat reads/Ann.sam | {run} - <(cat reads/Bea.sam)"),
        format!("gzip -k reads/Ann.sam && {run} reads/Ann.sam.gz reads/Bea.sam"),
    ];
    if has_tool("samtools --version") {
        commands.push(format!("samtools view -b reads/Ann.sam | {run} /dev/stdin reads/Bea.sam"));
        commands.push(format!("samtools view -h -O sam.gz -o ann.sam.gz reads/Ann.sam && {run} ann.sam.gz reads/Bea.sam"));
    }
    for command in commands {
        sandbox.shell(&command);
        assert_eq!(carriers_of_folder(&sandbox, "out"), "Ann@c:100 Bea@c:200", "{command}");
    }
    sandbox.shell("head -c -9 reads/Ann.sam.gz > cut.sam.gz");
    sandbox.fails(&format!("run variants {REFERENCE} -o none cut.sam.gz"), "truncated");

    sandbox.up("--threads 1 --schedulers 1");
    sandbox.ok("data put cohort reads/Ann.sam.gz reads/Bea.sam");
    let job = sandbox
        .ok(&format!("run variants {REFERENCE} --split-size 50 --deliver changes data:cohort"));
    assert_eq!(super::carriers_of_job(&sandbox, &job), "Ann@c:100 Bea@c:200");
    assert_eq!(sandbox.ok("data withdraw cohort Ann")["dropped_files"][0], "Ann.sam.gz");
}
