//! The rules of `docs/reference/counting.md`.

use crate::awkward::Awkward;
use crate::bench::{SMALL_HEADER, assert_same_lines, bench, blocks, sam_lines, small_sam};
use crate::mpileup::{DEFAULTS, Rules, check};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sluice_cohort::{Cohort, Shape};

#[test]
fn awkward_records_count_as_in_samtools() {
    let every = Rules { min_alt_reads: 1, ..DEFAULTS };
    let variations = [
        DEFAULTS,
        every,
        Rules { min_baseq: 0, exclude_flags: 0, ..every },
        Rules { min_baseq: 94, pooled: true, ..every },
        Rules {
            min_mapq: 20,
            exclude_flags: 0x810,
            min_alt_reads: 2,
            min_alt_fraction: 0.2,
            ..DEFAULTS
        },
    ];
    for (seed, rules) in (0..).zip(variations) {
        let mut bench = bench!();
        let mut awkward = Awkward::new(&bench, seed);
        bench.bam("first.bam", &awkward.sam(4000));
        bench.bam("second.v2.bam", &awkward.sam(2000));
        bench.split_bytes = Some(30_000);
        check(&bench, rules, &["first.bam", "second.v2.bam"]);
    }
}

#[test]
fn a_cigar_too_long_for_its_field_counts_as_in_samtools() {
    let mut bench = bench!();
    let mut awkward = Awkward::new(&bench, 7);
    let mut sam = awkward.sam(100);
    (0..3).for_each(|number| sam += &awkward.read(number, 70_000, 2));
    bench.bam("long.bam", &sam);
    assert!(bench.inflate("long.bam").windows(4).any(|bytes| bytes == b"CGBI"));
    bench.split_bytes = Some(10_000);
    check(&bench, Rules { min_alt_reads: 1, exclude_flags: 0, ..DEFAULTS }, &["long.bam"]);
}

#[test]
fn reads_aligned_by_bwa_count_as_in_samtools() {
    let bench = bench!();
    let mut rng = StdRng::seed_from_u64(1);
    let base = |rng: &mut StdRng| *b"ACGT".choose(rng).unwrap();
    let genome: Vec<u8> = (0..15_000).map(|_| base(&mut rng)).collect();
    bench.write("ref.fa", [b">chr\n", &genome[..], b"\n"].concat());
    bench.shell("bwa index ref.fa");
    for sample in ["mother", "child"] {
        let mut person = genome.clone();
        for _ in 0..120 {
            let (at, lost, gained) =
                (rng.random_range(0..14_000), rng.random_range(0..5), rng.random_range(0..5));
            person.splice(at..at + lost, Vec::from_iter((0..gained).map(|_| base(&mut rng))));
        }
        let mut fastq = Vec::new();
        for pair in 0..1500 {
            let fragment = &person[rng.random_range(0..14_000)..][..rng.random_range(130..400)];
            let complement =
                |letter: &u8| b"TGCA"[b"ACGT".iter().position(|other| other == letter).unwrap()];
            for mut read in [
                fragment[..125].to_vec(),
                fragment.iter().rev().take(125).map(complement).collect(),
            ] {
                read[rng.random_range(0..125)] = base(&mut rng);
                let qualities: Vec<u8> = (0..125).map(|_| rng.random_range(b'('..=b'J')).collect();
                fastq.extend(
                    [format!("@p{pair}\n").as_bytes(), &read, b"\n+\n", &qualities, b"\n"].concat(),
                );
            }
        }
        bench.write("reads.fq", fastq);
        bench.shell(&format!(
            "bwa mem -p -R '@RG\\tID:1\\tSM:{sample}' ref.fa reads.fq | \
             samtools view -b -o {sample}.bam"
        ));
    }
    bench.shell("samtools sort -o sorted.bam mother.bam");
    assert_eq!(
        check(&bench, DEFAULTS, &["sorted.bam", "child.bam"]).samples(),
        ["child", "mother"]
    );
}

#[test]
fn a_cohort_gives_its_known_answer_even_in_very_little_memory() {
    let mut bench = bench!();
    let shape = Shape { file_bytes: Some(100_000), ..Shape::new(8 << 20, 30, 3) };
    let cohort = Cohort::generate(&bench.path(""), shape).unwrap();
    std::fs::copy(&cohort.reference, bench.path("ref.fa")).unwrap();
    let files: Vec<_> = cohort.files.iter().map(|file| file.to_str().unwrap()).collect();
    // The second makes mappers flush in mid-window, and reducers shelve on disk and fill rows in
    // batches.
    for memory_bytes in [64 << 20, 64 << 10] {
        bench.memory_bytes = memory_bytes;
        bench.run("", &files).unwrap();
        cohort.truth.check(&bench.path("out/variants.vcf.gz")).unwrap();
    }
}

#[test]
fn more_rows_and_samples_in_a_window_than_fit_in_memory_change_nothing() {
    let mut bench = bench!();
    let groups: String = (0..50).map(|group| format!("@RG\tID:{group}\tSM:s{group}\n")).collect();
    let read = |number: usize| {
        let letters = (0..7).map(|place| ["A", "C", "G", "T"][(number * 7919) >> (2 * place) & 3]);
        let (bases, cigar) =
            (String::from_iter(letters), ["1M5I1M", "2M2I3M", "3M1D4M"][number % 3]);
        format!("{} one {} {cigar} {bases} * RG:Z:{}", number % 2 * 16, 1 + number % 7, number % 50)
    };
    let reads = Vec::from_iter((0..5000).map(read));
    let reads = sam_lines(&Vec::from_iter(reads.iter().map(String::as_str)));
    bench.bam("s.bam", &[SMALL_HEADER, &groups, &reads].concat());
    for options in ["--min-alt-reads 1", "--min-alt-reads 1 --min-alt-fraction 0.02"] {
        bench.memory_bytes = 64 << 20;
        let rows = bench.run(options, &["s.bam"]).unwrap().rows();
        let order = |row: &str| {
            let fields = Vec::from_iter(row.split(' ').map(String::from));
            (fields[1].parse::<u32>().unwrap(), fields[2].clone(), fields[3].clone())
        };
        assert!(rows.len() > 500 && rows.is_sorted_by(|a, b| order(a) < order(b)));
        bench.memory_bytes = 64 << 10;
        assert_same_lines(bench.run(options, &["s.bam"]).unwrap().rows(), rows);
    }
}

#[test]
fn a_reference_from_bgzip_gives_the_same_output() {
    let bench = bench!();
    let mut awkward = Awkward::new(&bench, 5);
    bench.bam("s.bam", &awkward.sam(2000));
    let plain = bench.run("--min-alt-reads 1", &["s.bam"]).unwrap().vcf;
    bench.write("ref.fa", blocks(&bench.read("ref.fa"), 6, || 1000));
    assert_same_lines(
        bench.run("--min-alt-reads 1", &["s.bam"]).unwrap().vcf.lines(),
        plain.lines(),
    );
}

#[test]
fn one_base_supports_an_snv_and_only_the_indel_directly_after_it() {
    let bench = bench!();
    let reads = [
        "0 one 1 2M1I1D2M ATGTA *",
        "16 one 1 2M1P0D1D1I2M ACGTA *",
        "0 one 1 2M1I * *",
        "0 one 2 1I1M GC *",
    ];
    bench.bam("s.bam", &small_sam(&reads));
    let rows = bench.run("--min-alt-reads 1 --min-baseq 0", &["s.bam"]).unwrap().rows();
    let expected = [
        "one 2 C CG 4:1,1:1,1:0,0",
        "one 2 C CN 4:1,1:1,1:0,0",
        "one 2 C T 4:1,1:1,1:0,0",
        "one 2 CG C 4:1,1:1,0:0,1",
    ];
    assert_eq!(rows, expected);
}

#[test]
fn long_indels_add_up_over_splits_and_meet_the_same_thresholds() {
    let mut bench = bench!();
    let reads = [
        "0 one 1 1M5I1M AGGGGGC *",
        "16 one 1 1M5I1M AGGGGGC *",
        "0 one 1 1M35D1M AA *",
        "0 one 1 2M AC *",
    ];
    bench.write("s.sam", small_sam(&reads.repeat(2)));
    bench.write("s2.sam", small_sam(&reads[1..]));
    bench.split_bytes = Some(40);
    let rows = |options| bench.run(options, &["s.sam", "s2.sam"]).unwrap().rows();
    let insertion = "one 1 A AGGGGG 8:2,4:2,2:0,2 3:1,1:1,0:0,1";
    let deletion = format!("one 1 {} A 8:2,2:2,2:0,0 3:1,1:1,1:0,0", "ACGT".repeat(9));
    assert_eq!(rows("--min-alt-reads 2"), [insertion, &deletion]);
    assert_eq!(rows("--min-alt-reads 2 --min-alt-fraction 0.5"), [insertion]);
    assert!(rows("--min-alt-reads 2 --min-alt-fraction 0.51").is_empty());
}

#[test]
fn a_read_that_is_only_a_gap_adds_only_depth() {
    let bench = bench!();
    bench.bam("s.bam", &small_sam(&["0 one 1 3N * *", "0 one 2 1M T *"]));
    assert_eq!(
        bench.run("--min-alt-reads 1 --min-baseq 0", &["s.bam"]).unwrap().rows(),
        ["one 2 C T 2:0,1:0,1:0,0"]
    );
}

#[test]
fn samples_without_reads_have_columns() {
    let bench = bench!();
    bench.bam("bare.bam", SMALL_HEADER);
    bench.bam("named.bam", &format!("{SMALL_HEADER}@RG\tID:1\tSM:b\n@RG\tID:2\tSM:B\n"));
    let output = bench.run("", &["bare.bam", "named.bam"]).unwrap();
    assert_eq!((output.samples(), output.rows()), (vec!["B", "b", "bare"], vec![]));
    assert_eq!(bench.shell("bcftools view -H -r one out/variants.vcf.gz"), "");
    assert_eq!(bench.run("--pooled", &["named.bam"]).unwrap().samples(), ["pooled"]);
}

#[test]
fn the_report_says_what_each_filter_dropped() {
    let bench = bench!();
    let reads = sam_lines(&[
        "0 one 1 1M A *",
        "4 one 1 1M A *",
        "1024 one 1 1M A *",
        "256 one 1 1M A *",
        "0 one 41 1M A *",
    ]);
    bench.bam("s.bam", &format!("{SMALL_HEADER}{reads}r\t0\tone\t1\t9\t1M\t*\t0\t0\tA\t*\n"));
    let counters = bench.run("--min-mapq 10", &["s.bam"]).unwrap().accumulators.counters;
    let count = |fate: &str| counters[&format!("reads_{fate}")];
    let fates = [
        "counted",
        "dropped_unmapped",
        "dropped_by_flags",
        "dropped_by_mapq",
        "dropped_past_contig_end",
    ];
    assert_eq!(fates.map(count), [1, 1, 2, 1, 1]);
}

#[test]
fn any_layout_of_the_reference_will_do_and_a_stale_index_is_ignored() {
    let bench = bench!();
    bench.bam("s.bam", &small_sam(&["0 two 19 1M3D1M TA *"]));
    bench.shell("samtools faidx ref.fa");
    let layouts = [
        "cat",
        "sed 's/$/\\r/'",
        "sed 's/^>/\\n>/' | head -c -1",
        "tr -d '\\n' | sed 's/>one/>one\\n/; s/>two second/\\n>two\\n/' | fold -w 7",
    ];
    bench.shell("cp ref.fa original.fa");
    for layout in layouts {
        bench.shell(&format!("cat original.fa | {layout} > ref.fa"));
        let rows = bench.run("--min-alt-reads 1", &["s.bam"]).unwrap().rows();
        assert_eq!(rows, ["two 19 TTGG T 1:0,1:0,1:0,0", "two 23 G A 1:0,1:0,1:0,0"], "{layout}");
    }
}

#[test]
fn reads_that_run_far_past_their_contig_count_as_in_samtools() {
    let bench = bench!();
    let reads = [
        "0 one 1 4M1100000D4M TTTTCCCC *",
        "16 one 3 4M1100000N4M1I2M GGGGAAAAAAA *",
        "0 one 38 4M70000D2M1030000D4M AAAAGGCCCC *",
    ];
    bench.bam("s.bam", &small_sam(&reads));
    check(&bench, Rules { min_alt_reads: 1, ..DEFAULTS }, &["s.bam"]);
    let found = bench.shell("bcftools query -r one:1000000 -f '%POS ' out/variants.vcf.gz");
    assert_eq!(found, "4 70043 ");
}
