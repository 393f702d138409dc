//! SAM and CRAM in, and Parquet out.

use crate::awkward::{Awkward, write_cram};
use crate::bench::{SMALL_HEADER, assert_same_lines, available, bench, sam_lines, small_sam};
use crate::mpileup::{DEFAULTS, Rules, check};
use crate::splitting::Metered;
use sluice_cohort::{Cohort, Platform, Shape};
use sluice_mapreduce::Failure;

const EVERY_ALLELE: Rules = Rules { min_alt_reads: 1, ..DEFAULTS };

#[test]
fn sam_counts_as_in_samtools_at_any_split_size() {
    let mut bench = bench!();
    let sam = Awkward::new(&bench, 41).sam(1500);
    bench.write("s.sam", &sam);
    let expected = check(&bench, EVERY_ALLELE, &["s.sam"]);
    for (split_bytes, newline) in [(101, "\n"), (5000, "\r\n")] {
        bench.write("s.sam", sam.replace('\n', newline));
        bench.split_bytes = Some(split_bytes);
        assert_same_lines(
            bench.run("--min-alt-reads 1", &["s.sam"]).unwrap().vcf.lines(),
            expected.vcf.lines(),
        );
    }
}

#[test]
fn every_byte_of_a_sam_file_is_a_boundary() {
    let mut bench = bench!();
    bench.write("s.sam", small_sam(&["0 one 1 1M C I"; 3]));
    bench.split_bytes = Some(1);
    assert_eq!(bench.run("", &["s.sam"]).unwrap().rows(), ["one 1 A C 3:0,3:0,3:0,0"]);
}

#[test]
fn bad_sam_is_refused() {
    let bench = bench!();
    let cases = [
        (sam_lines(&["0 one 1 2M AC I"]), "differ in length"),
        (sam_lines(&["0 one 1 3M AC II"]), "covers 3 bases"),
        (sam_lines(&["0 one 1 2 AC II"]), "CIGAR"),
        (sam_lines(&["0 one -1 2M AC II"]), "POS"),
        (sam_lines(&["x one 1 2M AC II"]), "FLAG"),
        (sam_lines(&["0 six 1 2M AC II"]), "does not list"),
        (sam_lines(&["0 one 1 2M A\0 II"]), "character"),
        (sam_lines(&["0 one 1 2M AC II RG"]), "tags"),
        (sam_lines(&["0 one 1 2M AC"]), "eleven"),
        (sam_lines(&["0 one 1 2M AC II RG:Z:abc"]).replace("c\n", ""), "truncated"),
    ];
    for (line, complaint) in cases {
        bench.write("s.sam", SMALL_HEADER.to_owned() + &line);
        bench.refuses("", &["s.sam"], &["s.sam", "byte ", complaint]);
    }
}

#[test]
fn cram_counts_as_in_samtools_however_it_was_written() {
    let ways = [
        ("sort", "version=3.0"),
        ("sort", "version=3.1,archive"),
        ("sort", "version=3.1,slices_per_container=3,lossy_names=1"),
        ("sort", "embed_ref=1,use_bzip2=1,use_lzma=1"),
        ("sort", "no_ref=1"),
        ("view", "multi_seq_per_slice=1"),
    ];
    for (seed, (command, options)) in (50..).zip(ways) {
        let mut bench = bench!();
        bench.write("s.sam", Awkward::new(&bench, seed).sam(2000));
        if options.contains("archive") {
            // Nor can samtools read back the qualities of an archive in which some read has no
            // bases.
            bench.shell("sed -i '/\\t0\\t0\\t\\*\\t/d' s.sam");
        }
        write_cram(&bench, command, &format!("{options},seqs_per_slice=200"));
        let rules = Rules { min_baseq: [13, 0][seed as usize % 2], ..EVERY_ALLELE };
        let expected = check(&bench, rules, &["s.cram"]);
        bench.split_bytes = Some(3000);
        assert_same_lines(
            bench.run(&rules.options(), &["s.cram"]).unwrap().vcf.lines(),
            expected.vcf.lines(),
        );
    }
}

/// With this much data samtools fills whole slices, as in real files.
#[test]
fn a_cohort_in_cram_gives_its_known_answer() {
    let bench = bench!();
    let cohort = Cohort::generate(&bench.path(""), Shape::new(8 << 20, 2, 1)).unwrap();
    bench.shell("cp reference.fa ref.fa; samtools merge -u -o all.bam S*.bam");
    for options in ["version=3.0", "version=3.1", "version=3.1,small"] {
        bench.shell(&format!("samtools view -T ref.fa -O cram,{options} -o s.cram all.bam"));
        bench.run("", &["s.cram"]).unwrap();
        cohort.truth.check(&bench.path("out/variants.vcf.gz")).unwrap();
    }
}

/// Nanopore reads take a path of their own through the kernel.
#[test]
fn unbinned_and_nanopore_reads_give_their_known_answers_as_samtools_does() {
    for platform in [Platform::Unbinned, Platform::Nanopore] {
        let bench = bench!();
        let shape = Shape { platform, ..Shape::new(2 << 20, 1, 1) };
        let cohort = Cohort::generate(&bench.path(""), shape).unwrap();
        bench.shell("cp reference.fa ref.fa; samtools view -T ref.fa -C -o s.cram S001.bam");
        for file in ["S001.bam", "s.cram"] {
            bench.run("", &[file]).unwrap();
            cohort.truth.check(&bench.path("out/variants.vcf.gz")).unwrap();
        }
        check(&bench, EVERY_ALLELE, &["S001.bam"]);
    }
}

#[test]
fn a_slice_larger_than_one_threads_memory_is_read_however_many_threads_there_are() {
    let mut bench = bench!();
    let (bases, qualities) = ("C".repeat(1_000_000), "I".repeat(1_000_000));
    let read = format!("0 one 1 1M999999S {bases} {qualities}");
    bench.write("s.sam", small_sam(&[read.as_str(); 20]));
    bench.shell("samtools view -T ref.fa -O cram,bases_per_slice=99000000 -o s.cram s.sam");
    bench.memory_bytes = 64 << 20;
    let rows = bench.run("", &["s.cram"]).unwrap().rows();
    assert_eq!(rows, ["one 1 A C 20:0,20:0,20:0,0"]);
    bench.memory_bytes = 32 << 20;
    bench.refuses("", &["s.cram"], &["s.cram", "raise --memory"]);
}

#[test]
fn a_split_inside_a_huge_container_does_not_scan_to_its_end() {
    let mut bench = bench!();
    let read = format!("0 one 1 1M999999S {} {}", "C".repeat(1_000_000), "I".repeat(1_000_000));
    bench.write("s.sam", small_sam(&[read.as_str(); 4]));
    bench.shell("samtools view -T ref.fa -O cram,level=0,bases_per_slice=99000000 -o s.cram s.sam");
    let (file, job) = (Metered::new(bench.read("s.cram")), bench.job("").unwrap());
    let outcome = file.map(&bench, &*job, "s.cram", 100_000..200_000, None);
    assert!(matches!(outcome, Err(Failure::UncertainBoundary(_))));
    bench.split_bytes = Some(1 << 20);
    assert_eq!(bench.run("", &["s.cram"]).unwrap().rows(), ["one 1 A C 4:0,4:0,4:0,0"]);
}

#[test]
fn a_read_in_cram_may_run_past_its_contig() {
    let bench = bench!();
    bench.write("s.sam", small_sam(&["0 one 1 1M A I", "0 one 39 4M GTNC IIII"]));
    bench.shell("samtools view -C -T ref.fa -o s.cram s.sam");
    assert_eq!(
        bench.run("--min-alt-reads 1", &["s.cram"]).unwrap().rows(),
        ["one 42 N C 1:0,1:0,1:0,0"]
    );
}

#[test]
fn bad_cram_is_refused() {
    let mut bench = bench!();
    bench.write("s.sam", Awkward::new(&bench, 60).sam(600));
    write_cram(&bench, "sort", "version=2.1");
    bench.refuses("", &["s.cram"], &["s.cram", "version 3"]);

    write_cram(&bench, "sort", "seqs_per_slice=100");
    let whole = bench.read("s.cram");
    bench.split_bytes = Some(4000);
    for at in (2000..whole.len() - 40).step_by(whole.len() / 50) {
        bench.write("cut.cram", &whole[..at]);
        bench.refuses("", &["cut.cram"], &["cut.cram", "byte ", "truncated"]);
        bench.write("flipped.cram", [&whole[..at], &[whole[at] ^ 4], &whole[at + 1..]].concat());
        bench.refuses("", &["flipped.cram"], &["flipped.cram", "byte ", "corrupt"]);
    }
    bench.shell("sed -i 9y/ACGT/CGTA/ ref.fa");
    bench.refuses("", &["s.cram"], &["s.cram", "M5", "--reference"]);
}

#[test]
fn duckdb_and_pandas_read_in_the_parquet_what_bcftools_reads_in_the_vcf() {
    let python = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/python/bin/python");
    if !available(&format!("{python} -c 'import duckdb, pandas, pyarrow'")) {
        return;
    }
    let bench = bench!();
    bench.bam("s.bam", &Awkward::new(&bench, 70).sam(16_000));
    bench.run("--min-alt-reads 1", &["s.bam"]).unwrap();
    let expected = bench.shell(
        "bcftools query \
         -f '[%CHROM,%POS,%REF,%ALT,%SAMPLE,%DP,%ADF{0},%ADR{0},%ADF{1},%ADR{1}\\n]' \
         out/variants.vcf.gz",
    );
    assert!(expected.lines().count() > 128 << 10, "there should be several row groups");
    bench.run("--min-alt-reads 1 --format parquet", &["s.bam"]).unwrap();
    for table in ["pandas.read_parquet(path)", "duckdb.read_parquet(path).df()"] {
        let script = format!(
            "import duckdb, pandas; path = 'out/variants.parquet'; \
             print({table}.to_csv(index=False), end='')"
        );
        let found = bench.shell(&format!("{python} -c \"{script}\""));
        let titles =
            "chrom,pos,ref,alt,sample,depth,ref_forward,ref_reverse,alt_forward,alt_reverse";
        assert_same_lines(
            found.lines(),
            [titles].into_iter().chain(expected.lines()).collect::<Vec<_>>(),
        );
    }
}
