//! Spliced reads, the threshold over the cohort, flags by name, and the options in the header.

use crate::awkward::Awkward;
use crate::bench::{SMALL_HEADER, SMALL_REFERENCE, assert_same_lines, bench, sam_lines, small_sam};
use crate::mpileup::{DEFAULTS, Rules, check};

#[test]
fn without_spliced_bases_the_depth_is_that_of_samtools_depth() {
    let bench = bench!();
    bench.bam("s.bam", &Awkward::new(&bench, 91).sam(3000));
    let rules = Rules { exclude_spliced: true, min_alt_reads: 1, pooled: true, ..DEFAULTS };
    check(&bench, rules, &["s.bam"]);

    // `samtools depth -J` counts deletions but not skips. It stops at a contig's end.
    let differing = |options: &str| {
        bench.run(&format!("--pooled --min-baseq 0 {options}"), &["s.bam"]).unwrap();
        bench.shell(
            "bcftools query -f '%CHROM\t%POS\t%DP\n' -r long:1-20000 out/variants.vcf.gz |
             sort -u > ours
             samtools sort -u s.bam | samtools depth -J - | sort | comm -13 - ours",
        )
    };
    assert_ne!(differing(""), "");
    assert_eq!(differing("--exclude-spliced"), "");
}

#[test]
fn the_cohorts_threshold_adds_rows_as_samtools_counts_them() {
    let mut bench = bench!();
    let mut awkward = Awkward::new(&bench, 92);
    bench.bam("a.bam", &awkward.sam(3000));
    bench.bam("b.bam", &awkward.sam(2000));
    bench.split_bytes = Some(30_000);
    let files = ["a.bam", "b.bam"];
    let alone = bench.run("", &files).unwrap().rows().len();
    let together = check(&bench, Rules { cohort: Some((3, 0.0)), ..DEFAULTS }, &files);
    assert!(together.rows().len() > 2 * alone);
    // With so little memory, a window's sums are made in several batches.
    bench.memory_bytes = 256 << 10;
    let rules =
        Rules { cohort: Some((4, 0.06)), min_alt_reads: 2, min_alt_fraction: 0.3, ..DEFAULTS };
    check(&bench, rules, &files);
}

#[test]
fn flags_have_the_names_that_samtools_gives_them() {
    let bench = bench!();
    bench.bam("s.bam", SMALL_HEADER);
    let all = bench.shell("samtools flags 0xfff | cut -f3");
    for names in all.trim().split(',').chain(["secondary,QCFAIL,Dup"]) {
        let number = bench.shell(&format!("samtools flags {names} | cut -f1"));
        let vcf = bench.run(&format!("--exclude-flags {names}"), &["s.bam"]).unwrap().vcf;
        assert!(vcf.contains(&format!("--exclude-flags {} ", number.trim())), "{names}: {vcf}");
    }
}

#[test]
fn the_options_in_the_header_make_the_same_file_again() {
    let bench = bench!();
    bench.bam("s.bam", &Awkward::new(&bench, 93).sam(1000));
    let options = "--exclude-flags DUP --min-mapq 1 --min-baseq 2 --pooled --count-mates-once \
                   --exclude-spliced --min-alt-reads 4 --min-alt-fraction 0.125 --genotypes \
                   --min-cohort-alt-reads 2 --min-cohort-alt-fraction 0.01";
    let first = bench.run(options, &["s.bam"]).unwrap();
    let recorded =
        bench.shell("bcftools view -h out/variants.vcf.gz | sed -n 's/^##sluice_options=//p'");
    let mut names = options.split_whitespace().filter(|word| word.starts_with("--"));
    assert!(names.all(|name| recorded.contains(name)), "{recorded}");
    assert_same_lines(bench.run(&recorded, &["s.bam"]).unwrap().vcf.lines(), first.vcf.lines());
}

#[test]
fn the_header_depends_on_what_files_hold_and_not_on_where_they_lie() {
    let vcf = |reference: &str, regions: &str, sites: &str| {
        let bench = crate::bench::Bench::new()?;
        bench.write("ref.fa", reference);
        bench.write("r.bed", regions);
        bench.write("sites.vcf", sites);
        bench.bam("s.bam", &small_sam(&["0 one 1 1M C I"]));
        bench.run("--regions @r.bed --sites @sites.vcf", &["s.bam"]).unwrap();
        Some(bench.shell("bcftools view -h --no-version out/variants.vcf.gz"))
    };
    let (regions, sites) = ("one 0 9", "one\t1\t.\tA\tC");
    let Some(first) = vcf(SMALL_REFERENCE, regions, sites) else { return };
    let changed = |reference, regions, sites| {
        let other = vcf(reference, regions, sites).unwrap();
        let lines = other.lines().filter(|line| !first.contains(line));
        Vec::from_iter(lines.map(|line| line.split('=').next().unwrap())).join(" ")
    };
    assert_eq!(changed(SMALL_REFERENCE, "one 4 9\none 0 5", "one\t1\t.\tAC\tCC"), "");
    let other_reference = SMALL_REFERENCE.replacen("GGGGG", "GGGGA", 1);
    assert_eq!(changed(&other_reference, regions, sites), "##reference");
    assert_eq!(changed(SMALL_REFERENCE, "one 0 8", sites), "##sluice_regions");
    assert_eq!(changed(SMALL_REFERENCE, regions, "one\t1\t.\tA\tG"), "##sluice_sites");
}

#[test]
fn a_long_indel_is_not_measured_against_the_depth_of_another_sample() {
    let bench = bench!();
    bench.write("ref.fa", ">c\nAAAAAAAAAA\n");
    let sam = |read, times| "@SQ\tSN:c\tLN:10\n".to_owned() + &sam_lines(&vec![read; times]);
    bench.write("a.sam", sam("0 c 1 4M AAAC *", 30));
    bench.write("b.sam", sam("0 c 1 2M4I2M AAGGGGAA *", 3));
    let rows = bench.run("--min-alt-fraction 0.2", &["a.sam", "b.sam"]).unwrap().rows();
    assert_eq!(rows[0], "c 2 A AGGGG 30:30,0:30,0:0,0 3:0,3:0,3:0,0");
}

#[test]
fn reads_that_are_exactly_the_fraction_are_enough() {
    let bench = bench!();
    let reads = [vec!["0 one 1 1M C *"; 7], vec!["0 one 1 1M A *"; 18]].concat();
    bench.write("s.sam", small_sam(&reads));
    let cohort = "--min-alt-reads 99 --min-cohort-alt-reads 1 --min-cohort-alt-fraction";
    for option in ["--min-alt-fraction", cohort] {
        let rows =
            |fraction| bench.run(&format!("{option} {fraction}"), &["s.sam"]).unwrap().rows();
        assert_eq!([rows("0.28").len(), rows("0.2800001").len()], [1, 0]);
    }
}
