//! `--count-mates-once`.

use crate::awkward::{self, Awkward};
use crate::bench::{Bench, SMALL_HEADER, assert_same_lines, bench};
use crate::htsjdk;
use crate::mpileup::{DEFAULTS, Rules, check};
use crate::store::{Cohort, Parts, text};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::fmt::Write;

const ONCE: &str = "--count-mates-once --min-alt-reads 1";

/// Writes `ref.fa` and a sorted `s.bam` of 150-base pairs without errors, as bwa aligns them, from
/// fragments of 230 ± 90 bases. Half of the fragments have an SNV every 100 bases.
fn short_fragments(bench: &Bench) {
    let mut rng = StdRng::seed_from_u64(1);
    let genome =
        String::from_iter((0..12_000).map(|_| ['A', 'C', 'G', 'T'].choose(&mut rng).unwrap()));
    let complement = |base: char| char::from(b"TGCA"["ACGT".find(base).unwrap()]);
    let mutate = |(at, base)| if at % 100 == 50 { complement(base) } else { base };
    let haplotypes = [genome.clone(), genome.char_indices().map(mutate).collect()];
    let mut fastq = String::new();
    for number in 0..1600 {
        let (start, length) = (rng.random_range(0..11_600), rng.random_range(140..=320));
        let fragment = &haplotypes[number % 2][start..start + length];
        let mut strands =
            [fragment.into(), String::from_iter(fragment.chars().rev().map(complement))];
        strands.rotate_left(rng.random_range(0..2));
        for bases in strands.iter().map(|strand| &strand[..length.min(150)]) {
            writeln!(fastq, "@r{number}\n{bases}\n+\n{}", "I".repeat(bases.len())).unwrap();
        }
    }
    bench.write("ref.fa", format!(">chr\n{genome}\n"));
    bench.write("pairs.fq", fastq);
    // The penalty keeps bwa from clipping an SNV at the very end of a read.
    bench.shell("bwa index ref.fa; bwa mem -p -L 50 ref.fa pairs.fq | samtools sort -o s.bam");
}

#[test]
fn where_mates_agree_the_counts_are_those_of_samtools_without_x() {
    let bench = bench!();
    short_fragments(&bench);
    let ours = |options| {
        bench.run(options, &["s.bam"]).unwrap();
        bench.shell("bcftools query -f '%POS [%DP %AD]\n' out/variants.vcf.gz")
    };
    let (twice, once) = (ours("--min-alt-reads 1"), ours(ONCE));
    let theirs = bench.shell(
        r#"samtools mpileup -B -A -d 0 --no-output-ends -f ref.fa s.bam |
           awk '{ same = gsub(/[.,]/, "", $5) } same < $4 { print $2, $4, same "," $4 - same }'"#,
    );
    assert!(theirs.lines().count() > 100);
    assert_same_lines(once.lines(), theirs.lines());

    let depth = |rows: &str| -> f64 {
        rows.lines().map(|row| row.split(' ').nth(1).unwrap().parse::<f64>().unwrap()).sum()
    };
    let excess = depth(&twice) / depth(&once);
    assert!((1.25..1.35).contains(&excess), "counting both mates gave {excess} times the depth");
}

#[test]
fn neither_strand_is_favoured() {
    let bench = bench!();
    short_fragments(&bench);
    bench.run(ONCE, &["s.bam"]).unwrap();
    let reverse = bench.shell(
        "bcftools query -f '%INFO/ADR{1} %INFO/AD{1}\n' out/variants.vcf.gz |
         awk '{ reverse += $1; all += $2 } END { printf reverse / all }'",
    );
    assert!((0.47..0.53).contains(&reverse.parse::<f64>().unwrap()), "{reverse} are reverse");
}

#[test]
fn neither_format_nor_order_nor_splits_change_the_counts() {
    let mut bench = bench!();
    short_fragments(&bench);
    let expected = bench.run(ONCE, &["s.bam"]).unwrap().vcf;
    bench.split_bytes = Some(5000);
    let assert_same = |file| {
        assert_same_lines(bench.run(ONCE, &[file]).unwrap().vcf.lines(), expected.lines());
    };
    bench.shell("mv s.bam sorted.bam");
    // In CRAM, mates in one slice are linked, and others store each other's position.
    for order in ["samtools view -u", "samtools sort -n -u", "samtools sort -t XS -n -u"] {
        bench.shell(&format!(
            "{order} sorted.bam | samtools view -o s.bam; samtools view -h -o s.sam s.bam
             samtools view -T ref.fa -O cram,seqs_per_slice=101 -o s.cram s.bam"
        ));
        ["s.bam", "s.sam", "s.cram"].into_iter().for_each(assert_same);
    }
    // Version 3.1 has a codec for names.
    for options in ["seqs_per_slice=500", "seqs_per_slice=500,archive", "lossy_names=1"] {
        bench.shell(&format!(
            "samtools view -T ref.fa -O cram,version=3.1,{options} -o s.cram sorted.bam"
        ));
        assert_same("s.cram");
    }
    bench.shell("cp sorted.bam s.bam");
    for (release, encoding) in
        [("4.3.0", "default 101 2"), ("5.0.2", "NORMAL 500 1"), ("5.0.2", "ARCHIVE 500 1")]
    {
        if htsjdk::write_cram(&bench, release, encoding) {
            assert_same("s.cram");
        }
    }
    bench.shell("mkdir 1 2; samtools view -f READ1 -o 1/s.bam -U 2/s.bam sorted.bam");
    bench.write("sheet", "sample,file\ns,1/s.bam\ns,2/s.bam\n");
    let apart =
        bench.run(&format!("{ONCE} --sample-sheet @sheet"), &["1/s.bam", "2/s.bam"]).unwrap();
    assert_same_lines(apart.vcf.lines(), expected.lines());
}

/// Awkward reads with so many names, and with any flags and fields of a pair.
pub fn awkward_pairs(awkward: &mut Awkward, reads: usize, names: i32) -> String {
    let mut sam = String::new();
    for line in awkward.sam(reads).lines() {
        let mut fields = Vec::from_iter(line.split('\t').map(String::from));
        if !line.starts_with('@') && fields[2] != "*" {
            let rng = &mut awkward.rng;
            // Reads that share a name are mates wherever their fields let them be.
            fields[0] = format!("r{}", rng.random_range(0..names));
            let more = [0x43, 0x43, 0x83, 0x83, 0x3, 0x41, 0x4b].choose(rng).unwrap();
            fields[1] = (fields[1].parse::<u16>().unwrap() | more).to_string();
            fields[6] = ["=", "=", "=", "long", "tiny"].choose(rng).unwrap().to_string();
            let reach = *[0, 3, 40, 150].choose(rng).unwrap();
            let mate = fields[3].parse::<i32>().unwrap() + rng.random_range(-reach / 3..=reach);
            fields[7] = mate.max(1).to_string();
            let length = rng.random_range(-2 * reach..=2 * reach);
            fields[8] = [length, length, length, 600, -601].choose(rng).unwrap().to_string();
        }
        sam += &(fields.join("\t") + "\n");
    }
    sam
}

#[test]
fn awkward_pairs_follow_the_written_rule() {
    let mut bench = bench!();
    let sam = awkward_pairs(&mut Awkward::new(&bench, 90), 4000, 3);
    bench.write("s.sam", &sam);
    bench.bam("s.bam", &sam);
    awkward::write_cram(&bench, "sort", "seqs_per_slice=300");
    bench.split_bytes = Some(30_000);
    let rules = Rules { count_mates_once: true, min_alt_reads: 1, exclude_flags: 4, ..DEFAULTS };
    for file in ["s.sam", "s.bam", "s.cram"] {
        check(&bench, rules, &[file]);
    }
}

/// Mates are clipped to any length and have no `MC` tag, and some are filtered out or missing.
#[test]
fn a_read_gives_up_nothing_that_its_mate_does_not_count() {
    let mut bench = bench!();
    let (mut rng, genome) = (StdRng::seed_from_u64(2), "ACGGT".repeat(1400));
    bench.write("ref.fa", format!(">chr\n{genome}\n"));
    let patient = genome.replace("CGG", "CAG");
    let (mut sam, mut depths) = ("@SQ\tSN:chr\tLN:7000\n".to_owned(), vec![0; genome.len()]);
    for number in 0..1500 {
        let first = rng.random_range(0..6600);
        let mates = [first, first + rng.random_range(0..120)]
            .map(|start| start..start + rng.random_range(20..=150));
        let length = (mates[0].end.max(mates[1].end) - first) as i32;
        let mut covered = std::collections::BTreeSet::new();
        for (own, (flags, length)) in [(99, length), (147, -length)].into_iter().enumerate() {
            let (flags, mapq) = match rng.random_range(0..12) {
                0 => continue,
                1 => (flags | 0x400, 60),
                2 => (flags, 5),
                _ => (flags, 60),
            };
            covered.extend(mates[own].clone().filter(|_| flags < 0x400 && mapq == 60));
            let (start, mate) = (mates[own].start + 1, mates[1 - own].start + 1);
            let bases = &patient[mates[own].clone()];
            let cigar = format!("{}M", bases.len());
            writeln!(
                sam,
                "r{number}\t{flags}\tchr\t{start}\t{mapq}\t{cigar}\t=\t{mate}\t{length}\t{bases}\t*"
            )
            .unwrap();
        }
        covered.into_iter().for_each(|at| depths[at] += 1);
    }
    let snvs = depths.iter().enumerate().filter(|(at, depth)| at % 5 == 2 && **depth > 0);
    let expected = String::from_iter(snvs.map(|(at, it)| format!("{} {it} 0,{it}\n", at + 1)));
    bench.bam("s.bam", &sam);
    bench.shell(
        "mkdir 1 2; samtools view -f READ1 -o 1/s.bam -U 2/s.bam s.bam; samtools sort -o t.bam s.bam
         samtools view -T ref.fa -O cram,seqs_per_slice=101 -o s.cram t.bam
         samtools view -T ref.fa -O cram,seqs_per_slice=101,lossy_names=1 -o lossy.cram t.bam",
    );
    bench.split_bytes = Some(5000);
    let inputs: [&[&str]; 5] =
        [&["draft.sam"], &["t.bam"], &["1/s.bam", "2/s.bam"], &["s.cram"], &["lossy.cram"]];
    for files in inputs {
        bench.run(&format!("{ONCE} --min-mapq 10 --pooled"), files).unwrap();
        let found = bench.shell("bcftools query -f '%POS [%DP %AD]\n' out/variants.vcf.gz");
        assert_same_lines(found.lines(), expected.lines());
    }
}

/// The parts of a store's version of some files.
fn stored(bench: &Bench, options: &str, files: &[&str]) -> Parts {
    let job = &*bench.job(options).unwrap();
    let mut cohort = Cohort::new(bench, job);
    for file in files {
        cohort.put(job, file, std::fs::read_to_string(bench.path(file)).unwrap());
    }
    let version = cohort.night(job, [None; 2]);
    cohort.store.parts(&version)
}

#[test]
fn a_store_joins_mates_wherever_they_lie() {
    let bench = bench!();
    short_fragments(&bench);
    let options = format!("{ONCE} --pooled");
    let expected = bench.run(&options, &["s.bam"]).unwrap().vcf;
    bench.shell(
        "samtools view -h -o sorted.sam s.bam; samtools view -h -f READ1 -o 1.sam -U 2.sam s.bam
         (samtools view -H s.bam; samtools view s.bam | sort -k 2,2n) > apart.sam",
    );
    for files in [&["sorted.sam"][..], &["apart.sam"], &["1.sam", "2.sam"]] {
        let parts = stored(&bench, &options, files);
        assert_same_lines(text("vcf", &parts).lines(), expected.lines());
    }
}

/// Runs that are merged may have several pairs of one name, and even of one place and length. Two files of one length have them here.
#[test]
fn namesakes_follow_the_written_rule_under_every_plan() {
    let mut bench = bench!();
    bench.write("ref.fa", format!(">c\n{}\n", "A".repeat(200)));
    let mut rng = StdRng::seed_from_u64(3);
    let files = ["1.sam", "2.sam"];
    for file in files {
        let mut sam = "@SQ\tSN:c\tLN:200\n".to_owned();
        for _ in 0..60 {
            let name = rng.random_range(0..10);
            let first = *[10, 12, 40].choose(&mut rng).unwrap();
            let sides = [(163, first, first + 15), (147, first + 15, first)];
            let (flags, start, mate) = sides.choose(&mut rng).unwrap();
            let aligned = rng.random_range(10..=40);
            let bases = ["C", "G", "T"].choose(&mut rng).unwrap().repeat(50);
            let cigar = format!("{aligned}M{}S", 50 - aligned);
            writeln!(sam, "r{name}\t{flags}\tc\t{start}\t60\t{cigar}\t=\t{mate}\t50\t{bases}\t*")
                .unwrap();
        }
        bench.write(file, sam);
    }
    let options = format!("{ONCE} --pooled");
    let expected = bench.run(&options, &files).unwrap().vcf;
    for split_bytes in [100, 300, 1000] {
        bench.split_bytes = Some(split_bytes);
        assert_same_lines(bench.run(&options, &files).unwrap().vcf.lines(), expected.lines());
        let parts = stored(&bench, &options, &files);
        assert_same_lines(text("vcf", &parts).lines(), expected.lines());
    }
    check(&bench, Rules { count_mates_once: true, min_alt_reads: 1, ..DEFAULTS }, &["1.sam"]);
}

/// These two are of different pairs, and the first would give up bases to the second.
#[test]
fn a_mate_without_a_name_is_refused() {
    let bench = bench!();
    bench.write("ref.fa", format!(">c\n{}\n", "A".repeat(40)));
    let sam = |flags: [u16; 2]| {
        let (bases, [one, other]) = ("C".repeat(20), flags);
        format!(
            "@SQ\tSN:c\tLN:40\n*\t{one}\tc\t1\t60\t20M\t=\t11\t30\t{bases}\t*\n\
             *\t{other}\tc\t11\t60\t20M\t=\t3\t-28\t{bases}\t*\n"
        )
    };
    bench.bam("s.bam", &sam([99, 147]));
    for file in ["draft.sam", "s.bam"] {
        bench.refuses(ONCE, &[file], &[file, "has no name"]);
        bench.run("", &[file]).unwrap();
    }
    bench.bam("s.bam", &sam([0, 16]));
    bench.run(ONCE, &["s.bam"]).unwrap();
}

/// samtools chooses between mates by quality, and we by position, as `docs/reference/counting.md` says. So it may
/// count another strand where they agree, and the better base where they differ. Where the base that we
/// choose is below `--min-baseq`, it counts the other mate's and we count nothing.
///
/// Each pair has mates at 1 and 3 of `ACGTACGT`, and its second half begins at 4.
#[test]
fn samtools_differs_where_the_documents_say() {
    let bench = bench!();
    bench.write("sites.vcf", "one\t4\t.\tT\tA\none\t6\t.\tC\tA\n");
    // The later mate's MAPQ, CIGAR, SEQ and QUAL, a position, and the depth there: ours and theirs.
    let cases = [
        (60, "4M", "GTAC", "IIII", 4, 1, 1),
        (60, "4M", "GTAC", "I#II", 4, 0, 1),
        (60, "4M", "GAAC", "I5II", 4, 1, 1),
        (5, "4M", "GTAC", "IIII", 4, 1, 1),
        (60, "2M", "GT", "II", 6, 1, 1),
    ];
    for (mapq, cigar, bases, qualities, position, ours, theirs) in cases {
        let first = "r\t99\tone\t1\t60\t6M\t=\t3\t6\tACGTAC\tIIIIII\n";
        let later = format!("r\t147\tone\t3\t{mapq}\t{cigar}\t=\t1\t-6\t{bases}\t{qualities}\n");
        bench.bam("s.bam", &[SMALL_HEADER, first, &later].concat());
        bench.run("--count-mates-once --min-mapq 10 --sites @sites.vcf", &["s.bam"]).unwrap();
        let depths = bench.shell(&format!(
            "bcftools query -i POS={position} -f '%DP\n' out/variants.vcf.gz
             samtools mpileup -B -A -q 10 s.bam | awk '$2 == {position} {{ print $4 }}'"
        ));
        assert_eq!(depths, format!("{ours}\n{theirs}\n"), "{later}");
    }
}
