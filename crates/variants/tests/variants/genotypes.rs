//! `--genotypes`: the model, its agreement with the truth, and the tools that read the result.

use crate::awkward::Awkward;
use crate::bench::{Bench, assert_same_lines, available, bench, sam_lines, small_sam};
use sluice_cohort::{Cohort, Shape};
use std::collections::{BTreeMap, BTreeSet};

const SGKIT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/sgkit");
const SIMULATOR: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/simulate_reads.py");
/// Real genomes, from Debian's package ragout-examples.
const GENOMES: &str = "/usr/share/doc/ragout/examples";

/// Generates a cohort near 30×, and leaves our genotypes in `out`.
fn call_cohort(bench: &Bench, shape: Shape, options: &str) {
    let cohort = Cohort::generate(&bench.path("cohort"), shape).unwrap();
    bench.shell("cp cohort/reference.fa ref.fa");
    let files = Vec::from_iter(cohort.files.iter().map(|file| file.to_str().unwrap()));
    bench.run(options, &files).unwrap();
}

/// One line for each row, with each sample's number of copies, or `NA`.
fn our_copies(bench: &Bench) -> String {
    let genotypes = bench.shell("bcftools query -f '[ %GT]\n' out/variants.vcf.gz");
    let copies = [("0/0", "0"), ("0/1", "1"), ("1/1", "2"), ("./.", "NA")];
    assert!(copies.iter().all(|(genotype, _)| genotypes.contains(genotype)));
    copies.iter().fold(genotypes, |text, (genotype, copies)| text.replace(genotype, copies))
}

#[test]
fn genotypes_follow_the_written_model_and_change_no_count() {
    let bench = bench!();
    bench.bam("s.bam", &Awkward::new(&bench, 94).sam(3000));
    let deep = ["0 {} 9 1M2D1M AC II", "0 {} 9 2M AC II", "16 {} 9 1M1I1M ACC III"].repeat(90);
    let contig = bench.shell("samtools view s.bam | awk '$3 != \"*\" { c = $3 } END { printf c }'");
    bench.write(
        "deep.sam",
        bench.shell("samtools view -H s.bam") + &sam_lines(&deep).replace("{}", &contig),
    );
    let [plain, called] = ["--min-alt-reads 2", "--min-alt-reads 2 --genotypes"].map(|options| {
        bench.run(options, &["s.bam", "deep.sam"]).unwrap();
        bench.shell("bcftools query -f '%POS %ALT %DP[ %DP %AD %ADF %ADR]\n' out/variants.vcf.gz")
    });
    assert_same_lines(called.lines(), plain.lines());

    let cells =
        bench.shell("bcftools query -f '[%REF %ALT %DP %AD{1} %GT %GQ %PL\n]' out/variants.vcf.gz");
    let mut depths = BTreeSet::new();
    for cell in BTreeSet::from_iter(cells.lines()) {
        let fields = Vec::from_iter(cell.split(' '));
        let [depth, reads] = [2, 3].map(|field| fields[field].parse::<u32>().unwrap());
        let costs = written_costs(fields[1].len() as f64 - fields[0].len() as f64, depth, reads);
        let mut ranking = [0, 1, 2];
        ranking.sort_by(|a, b| costs[*a].total_cmp(&costs[*b]));
        let scaled = costs.map(|cost| ((cost - costs[ranking[0]]).round() as u32).min(255));
        let genotype = if depth == 0 { "./." } else { ["0/0", "0/1", "1/1"][ranking[0]] };
        let (quality, [none, one, two]) = (scaled[ranking[1]].min(99), scaled);
        assert_eq!(fields[4..].join(" "), format!("{genotype} {quality} {none},{one},{two}"));
        depths.insert(depth);
    }
    // The engine looks low depths up in a table, and computes the others.
    assert!(depths.first() < Some(&100) && depths.last() > Some(&200), "{depths:?}");
}

/// The model of docs/reference/counting.md, for an allele that is `longer` than the reference. It draws the
/// reads one by one from Pólya's urn, which is the beta-binomial distribution.
fn written_costs(longer: f64, depth: u32, reads: u32) -> [f64; 3] {
    let x =
        if longer == 0.0 { 0.01 } else { (0.04 + (0.04 * longer).max(-0.015 * longer)).min(0.8) };
    let errors = if longer == 0.0 { [0.3, 30.0] } else { [0.1, 10.0] };
    [errors, [6.0 / x, 6.0 / x + 12.0], [3.0 / x, 3.0]].map(|mut urn| {
        let draw = |read| {
            let side = usize::from(read >= reads);
            let chance = urn[side] / (urn[0] + urn[1]);
            urn[side] += 1.0;
            -10.0 * chance.log10()
        };
        (0..depth).map(draw).sum()
    })
}

#[test]
fn plink2_and_sgkit_read_every_genotype() {
    let bench = bench!();
    call_cohort(&bench, Shape { exome: true, ..Shape::new(3 << 20, 8, 95) }, "--genotypes");
    assert_tools_read_genotypes(&bench);
}

#[test]
fn terse_cells_lose_only_what_their_depth_implies_and_are_still_read() {
    let bench = bench!();
    call_cohort(&bench, Shape { exome: true, ..Shape::new(3 << 20, 8, 97) }, "--genotypes --terse");
    assert_tools_read_genotypes(&bench);

    let files = bench.shell("ls cohort/*.bam");
    for (options, more) in [("", ""), ("--genotypes", "%GT")] {
        let [whole, terse] = ["", "--terse"].map(|terse| {
            bench.run(&format!("{options} {terse}"), &Vec::from_iter(files.lines())).unwrap();
            let format = format!("[%DP %AD %ADF %POS %INFO/AD {more}\\n]");
            bench.shell(&format!("bcftools query -f \"{format}\" out/variants.vcf.gz"))
        });
        let expected = whole.lines().map(|cell| {
            let mut fields = Vec::from_iter(cell.split(' '));
            if fields[1] == format!("{},0", fields[0]) {
                fields[1..3].fill(".");
            }
            fields.join(" ")
        });
        assert_ne!(whole, terse);
        assert_same_lines(terse.lines().map(String::from), expected);
    }
    bench.refuses("--terse --format parquet", &[], &["--terse", "VCF"]);
}

/// Writes samples `a` to `d`. At each of the places they have 7 reads with a `C` and 3 with an `A`.
fn mostly_alternative(bench: &Bench, places: &[(&str, u32)]) -> [&'static str; 4] {
    let lengths = BTreeMap::from_iter(places.iter().copied());
    let (mut fasta, mut sam) = (String::new(), String::new());
    for (contig, length) in lengths {
        fasta += &format!(">{contig}\n{}\n", "A".repeat(length as usize));
        sam += &format!("@SQ\tSN:{contig}\tLN:{length}\n");
    }
    for (contig, position) in places {
        for base in "CCCCCCCAAA".chars() {
            sam += &sam_lines(&[&format!("0 {contig} {position} 1M {base} I")]);
        }
    }
    bench.write("ref.fa", fasta);
    let files = ["a.sam", "b.sam", "c.sam", "d.sam"];
    files.iter().for_each(|name| bench.write(name, format!("@CO\t{name}\n{sam}")));
    files
}

#[test]
fn ploidy_is_that_of_bcftools_call_with_the_same_files() {
    let bench = bench!();
    let x = [9_999, 10_000, 60_000, 60_001, 2_699_520, 2_699_521, 2_781_479, 2_781_480];
    let others = [("chr1", 5), ("chrY", 5), ("chrM", 5), ("X", 5)];
    let files = mostly_alternative(&bench, &[&x.map(|at| ("chrX", at))[..], &others].concat());
    bench.write("sexes", "a M\nb F\nc F\nd M\n");
    bench.write("family.ped", "f a 0 0 1 0\nf b 0 0 2 0\nf c 0 0 1 0\nf d 0 0 2 0\n");
    bench
        .write("table", "chrX 10000 60000 M 1\nchrY 1 5 F 0\nchrY 1 5 M 1\n* * * M 2\n* * * F 2\n");
    bench.run("--genotypes", &files).unwrap();
    bench.shell("mv out diploid");
    let presets = ["GRCh37", "GRCh38", "X", "Y", "1", "2"].map(|name| format!("--ploidy {name}"));
    for ploidy in presets.iter().map(String::as_str).chain(["--ploidy-file @table"]) {
        for sexes in ["sexes", "family.ped"] {
            bench.run(&format!("--genotypes {ploidy} --sexes @{sexes}"), &files).unwrap();
            let shapes = "bcftools query -f '%CHROM %POS[ %GT]\n' | sed -E 's,[01]/[01],2,g; s/ [01]\\b/ 1/g'";
            let ours = bench.shell(&format!("< out/variants.vcf.gz {shapes}"));
            let theirs = bench.shell(&format!(
                "bcftools call -m {} -S {sexes} diploid/variants.vcf.gz | {shapes}",
                ploidy.replace('@', "")
            ));
            assert_eq!(ours, theirs, "{ploidy} {sexes}");
        }
    }
}

#[test]
fn a_haploid_sample_has_the_likelihoods_of_the_two_homozygotes() {
    let bench = bench!();
    let files = mostly_alternative(&bench, &[("chrY", 5)]);
    bench.write("sexes", "a M\nb F\nc 2\nelsewhere M\n");
    let output = bench.run("--genotypes --ploidy GRCh38 --sexes @sexes", &files[..3]).unwrap();
    assert!(output.vcf.contains("##sluice_ploidy=checksum:"));
    let [none, one, two] = written_costs(0.0, 10, 7);
    let [haploid, none, two] = [none - two, none - one, two - one].map(f64::round);
    assert_eq!(
        bench.shell("bcftools query -f '[%GT %AD %GQ %PL\n]' out/variants.vcf.gz"),
        format!("1 3,7 {haploid} {haploid},0\n. 3,7 . .\n0/1 3,7 {two} {none},0,{two}\n")
    );

    for (option, text, words) in [
        ("--sexes", "a mail", ["line 1", "F M"]),
        ("--sexes", "a M\na F", ["line 2", "was M"]),
        ("--ploidy-file", "chrY 1 5 M 3", ["line 1", "0, 1 or 2"]),
        ("--ploidy-file", "chrY 1 M 1", ["line 1", "a last position"]),
        ("--ploidy-file", "Y 1 5 M 1", ["bad", "no contig Y"]),
    ] {
        bench.write("bad", text);
        bench.refuses(&format!("--genotypes {option} @bad"), &files, &words);
    }
}

#[test]
fn the_human_mitochondrion_is_haploid_by_any_of_its_names() {
    let bench = bench!();
    let files = mostly_alternative(&bench, &[("M", 5), ("chrMT", 5), ("chrX", 5), ("chry", 5)]);
    bench.write("sexes", "a M\n");
    bench.run("--genotypes --ploidy GRCh37 --sexes @sexes", &files[..1]).unwrap();
    assert_eq!(bench.shell("bcftools query -f '[%GT ]' out/variants.vcf.gz").trim(), "1 1 1 1");
}

fn assert_tools_read_genotypes(bench: &Bench) {
    let expected = our_copies(bench);
    if available("command -v plink2") {
        // plink2 counts the copies of REF.
        let found = bench.shell(
            r#"plink2 --vcf out/variants.vcf.gz --threads 1 --memory 640 --export Av --out plink >&2
               awk 'NR > 1 { for (i = 7; i <= NF; i++) printf " %s", $i == "NA" ? $i : 2 - $i
                             print "" }' plink.traw"#,
        );
        assert_same_lines(found.lines(), expected.lines());
    }
    if available(&format!("'{SGKIT}/bin/python' -c 'import bio2zarr, sgkit'")) {
        let found = bench.shell(&format!(
            r#"'{SGKIT}/bin/python' -m bio2zarr vcf2zarr convert out/variants.vcf.gz out.vcz >&2
               '{SGKIT}/bin/python' -c 'import sgkit
for row in sgkit.load_dataset("out.vcz").call_genotype.values:
    print("", *("NA" if min(call) < 0 else sum(call) for call in row))'"#
        ));
        assert_same_lines(found.lines(), expected.lines());
    }
}

/// The copies of each allele that a sample carries and the call's `GQ`, by `POS`, `REF`, `ALT` and
/// sample.
type Carriers = BTreeMap<Vec<String>, (usize, u32)>;

/// The carriers in the VCF that `command` prints, with one allele a row and indels shifted left.
fn carriers(bench: &Bench, command: &str) -> Carriers {
    let lines = bench.shell(&format!(
        "{command} | bcftools norm -m -any -f ref.fa -Ou |
         bcftools query -u -i 'GT=\"alt\"' -f '[%POS %REF %ALT %SAMPLE %GT %GQ\n]'"
    ));
    let mut carriers = Carriers::new();
    for line in lines.lines() {
        let mut key = Vec::from_iter(line.split(' ').map(str::to_uppercase));
        let quality = key.pop().unwrap().parse().unwrap_or(0);
        let copies = key.pop().unwrap().matches('1').count();
        carriers.insert(key, (copies, quality));
    }
    carriers
}

/// How one caller did on one kind of allele, in percent.
#[derive(Debug)]
struct Score {
    /// Of the genotypes that either side says are not `0/0`, those that are right.
    right: f64,
    /// Of the true `1/1`, those called `0/1`.
    homozygous_as_heterozygous: f64,
    /// Of the calls other than `0/0` with a `GQ` of 20 or more, those that are wrong.
    wrong_though_sure: f64,
}

/// Scores and prints the calls of SNVs, and those of indels.
fn score(caller: &str, called: &Carriers, truth: &Carriers) -> [Score; 2] {
    [("SNVs", true), ("indels", false)].map(|(kind, is_snv)| {
        let keys = called.keys().chain(truth.keys());
        let keys = BTreeSet::from_iter(keys.filter(|key| (key[1].len() == key[2].len()) == is_snv));
        let in_both = |key| [called, truth].map(|it| it.get(key).copied().unwrap_or_default());
        let cells = Vec::from_iter(keys.into_iter().map(in_both));
        let percent = |outcome: fn(usize, u32, usize) -> Option<bool>| {
            let outcomes = cells.iter().filter_map(|[call, real]| outcome(call.0, call.1, real.0));
            100.0 * outcomes.clone().filter(|it| *it).count() as f64 / outcomes.count() as f64
        };
        let score = Score {
            right: percent(|call, _, real| Some(call == real)),
            homozygous_as_heterozygous: percent(|call, _, real| (real == 2).then_some(call == 1)),
            wrong_though_sure: percent(|call, quality, real| {
                (quality >= 20).then_some(call != real)
            }),
        };
        println!("{caller}, {} {kind}: {score:.2?}", cells.len());
        score
    })
}

/// Simulates four samples of a real genome, and aligns their reads with bwa. Returns the scores of
/// our calls, of `bcftools call` on our likelihoods, and of bcftools on the reads.
fn compare_callers(
    genome: &str,
    [bases, depth, read_length, seed]: [u32; 4],
) -> Option<[[Score; 2]; 3]> {
    let bench = Bench::new().filter(|_| available(&format!("ls {GENOMES}")))?;
    bench.shell(&format!(
        "gzip -dc {GENOMES}/{genome}.fasta.gz |
             python3 '{SIMULATOR}' {bases} 4 {depth} {read_length} {seed}
         bwa index ref.fa
         for s in s0 s1 s2 s3; do
             bwa mem -p -R \"@RG\\tID:$s\\tSM:$s\" ref.fa $s.fq | samtools sort -o $s.bam
         done"
    ));
    bench.run("--genotypes", &["s0.bam", "s1.bam", "s2.bam", "s3.bam"]).unwrap();
    let truth = carriers(&bench, "cat truth.vcf");
    let callers = [
        ("--genotypes", "cat out/variants.vcf.gz"),
        ("bcftools call on our output", "bcftools call -mv -Ou out/variants.vcf.gz"),
        ("bcftools", "bcftools mpileup -f ref.fa -Ou s?.bam | bcftools call -mv -f GQ -Ou"),
    ];
    Some(callers.map(|(caller, command)| {
        let title = format!("{genome} at {depth}x, {read_length} bases, {caller}");
        score(&title, &carriers(&bench, command), &truth)
    }))
}

#[test]
fn calls_on_reads_aligned_by_bwa_agree_with_the_truth_and_their_quality_is_honest() {
    let scores = compare_callers("V.Cholerae/references/O395", [150_000, 30, 150, 96]);
    let Some([ours, recalled, bcftools]) = scores else { return };
    for [snvs, indels] in [&ours, &recalled] {
        assert!(snvs.right >= 98.0 && indels.right >= 96.0, "{snvs:?}, {indels:?}");
        assert!(indels.right >= bcftools[1].right - 2.0, "{indels:?}, {bcftools:?}");
        assert!(indels.homozygous_as_heterozygous <= 4.0, "{indels:?}");
    }
    assert!(ours.iter().all(|score| score.wrong_though_sure <= 1.0), "{ours:?}");
}

// This measures the genotypes at more depths and read lengths. It is off since it takes minutes.
// Run it with `--ignored` after a change to the model. See journal/genotypes.md.
#[test]
#[ignore = "prints the figures of docs/reference/counting.md, and takes minutes"]
fn agreement_at_several_depths_and_read_lengths() {
    let cases = [
        ("V.Cholerae/references/O395", 30, 150),
        ("S.Aureus/references/N315", 30, 150),
        ("H.Pylori/references/G27", 30, 150),
        ("S.Aureus/references/N315", 10, 150),
        ("S.Aureus/references/N315", 60, 150),
        ("S.Aureus/references/N315", 30, 100),
        ("S.Aureus/references/N315", 30, 250),
    ];
    std::thread::scope(|threads| {
        for (seed, (genome, depth, read_length)) in (2..).zip(cases) {
            threads.spawn(move || compare_callers(genome, [600_000, depth, read_length, seed]));
        }
    });
}

/// Each row's position and its one sample's `GT`, for reads that lack one of the five `C` of the contig `two`.
fn calls_in_a_repeat(bench: &Bench, reads: &[(usize, &str)], options: &str) -> String {
    let line =
        |(times, cigar): &(usize, &str)| vec![format!("0 two 1 {cigar} GGGGGCCCCAAAAA *"); *times];
    let lines = Vec::from_iter(reads.iter().flat_map(line));
    bench.write("s.sam", small_sam(&Vec::from_iter(lines.iter().map(String::as_str))));
    bench.write("sites.vcf", "two\t5\t.\tGC\tG\n");
    bench.write("others.vcf", "two\t5\t.\tGCC\tG\n");
    bench.run(&format!("--genotypes --sites {options}"), &["s.sam"]).unwrap();
    bench.shell("bcftools query -f '%POS[ %GT];' out/variants.vcf.gz")
}

#[test]
fn a_listed_indel_is_not_denied_where_reads_show_it_further_right() {
    let bench = bench!();
    for (options, calls) in [
        ("@sites.vcf", "5 1/1;9 ./.;"),
        ("@sites.vcf --allow-unshifted-reads", "5 1/1;9 ./.;"),
        ("@sites.vcf --only-sites", "5 1/1;"),
        ("@sites.vcf --min-alt-reads 1000", "5 1/1;"),
        ("@sites.vcf --min-alt-reads 1000 --min-cohort-alt-reads 9", "5 1/1;9 ./.;"),
        ("@sites.vcf --regions two:1-6", "5 ./.;"),
        ("@sites.vcf --regions two:1-6 --only-sites", "5 1/1;"),
        ("@others.vcf", "5 0/0;9 1/1;"),
    ] {
        assert_eq!(calls_in_a_repeat(&bench, &[(9, "9M1D5M")], options), calls, "{options}");
    }
    let job = bench.job("--genotypes --sites @sites.vcf --regions two:1-6").unwrap();
    assert!(job.cautions().warnings.concat().contains("1 indels get counts but no genotypes"));
}

#[test]
fn a_few_reads_further_right_pass_under_a_cohorts_threshold() {
    let reads = [(40, "5M1D9M"), (3, "9M1D5M")];
    let calls = calls_in_a_repeat(&bench!(), &reads, "@sites.vcf --min-cohort-alt-reads 3");
    assert_eq!(calls, "5 1/1;9 ./.;");
}
