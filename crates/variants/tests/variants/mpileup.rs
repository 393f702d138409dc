//! The expected rows, worked out from what `samtools mpileup` prints. Shares no code with the job.

use crate::bench::{Bench, Output, assert_same_lines};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy)]
pub struct Rules {
    pub exclude_flags: u16,
    pub min_mapq: u8,
    pub min_baseq: u8,
    pub min_alt_reads: u64,
    pub min_alt_fraction: f64,
    /// The reads and the fraction of the threshold over all samples.
    pub cohort: Option<(u64, f64)>,
    pub pooled: bool,
    pub count_mates_once: bool,
    pub exclude_spliced: bool,
}

pub const DEFAULTS: Rules = Rules {
    exclude_flags: 0x704,
    min_mapq: 0,
    min_baseq: 13,
    min_alt_reads: 3,
    min_alt_fraction: 0.0,
    cohort: None,
    pooled: false,
    count_mates_once: false,
    exclude_spliced: false,
};

impl Rules {
    pub fn options(self) -> String {
        let Rules { exclude_flags, min_mapq, min_baseq, min_alt_reads, min_alt_fraction, .. } =
            self;
        let mut options = format!(
            "--exclude-flags {exclude_flags:#x} --min-mapq {min_mapq} --min-baseq {min_baseq} \
             --min-alt-reads {min_alt_reads} --min-alt-fraction {min_alt_fraction}"
        );
        if let Some((reads, fraction)) = self.cohort {
            options +=
                &format!(" --min-cohort-alt-reads {reads} --min-cohort-alt-fraction {fraction}");
        }
        let switches = [
            (self.pooled, " --pooled"),
            (self.count_mates_once, " --count-mates-once"),
            (self.exclude_spliced, " --exclude-spliced"),
        ];
        options.extend(switches.iter().filter(|switch| switch.0).map(|switch| switch.1));
        options
    }
}

/// One sample at one position.
#[derive(Default)]
struct Column {
    depth: u64,
    reference: [u64; 2],
    alleles: BTreeMap<(String, String), [u64; 2]>,
}

/// A contig's place in the reference, and a position.
type Locus = (usize, u64);

/// Runs the job, checks every row and count against samtools, and returns the output.
pub fn check(bench: &Bench, rules: Rules, files: &[&str]) -> Output {
    let output = bench.run(&rules.options(), files).unwrap();
    let index = bench.shell("samtools faidx ref.fa --fai-idx ref.index; cut -f1,2 ref.index");
    let contigs: Vec<_> = index.lines().map(|line| line.split_once('\t').unwrap()).collect();
    let reads = reads_by_sample(bench, rules, files);
    let piles: BTreeMap<_, _> = reads
        .iter()
        .map(|(sample, reads)| (&sample[..], pile_up(bench, rules, &contigs, reads)))
        .collect();

    let mut rows = BTreeSet::new();
    for (locus, column) in piles.values().flatten() {
        let least = (rules.min_alt_reads as f64).max(rules.min_alt_fraction * column.depth as f64);
        let passing =
            column.alleles.iter().filter(|(_, reads)| (reads[0] + reads[1]) as f64 >= least);
        rows.extend(passing.map(|(allele, _)| (locus, allele)));
        if let Some((min_reads, fraction)) = rules.cohort {
            let columns = || piles.values().filter_map(|pile| pile.get(locus));
            let depth: u64 = columns().map(|column| column.depth).sum();
            let passing = column.alleles.keys().filter(|allele| {
                let reads: u64 = columns().filter_map(|it| it.alleles.get(allele)).flatten().sum();
                reads >= min_reads && reads as f64 >= fraction * depth as f64
            });
            rows.extend(passing.map(|allele| (locus, allele)));
        }
    }
    assert!(rows.len() > 10, "the input should give the comparison something to do");
    let (samples, nothing) = (output.samples(), Column::default());
    assert!(samples.is_sorted());
    assert!(piles.iter().all(|(sample, pile)| pile.is_empty() || samples.contains(sample)));
    let expected = rows.into_iter().map(|(locus, allele)| {
        let counts = samples.iter().map(|sample| {
            let column = piles.get(sample).and_then(|pile| pile.get(locus)).unwrap_or(&nothing);
            let (same, other) =
                (column.reference, column.alleles.get(allele).copied().unwrap_or_default());
            [
                column.depth,
                same[0] + same[1],
                other[0] + other[1],
                same[0],
                other[0],
                same[1],
                other[1],
            ]
        });
        let sum = |field: usize| counts.clone().map(|counts| counts[field]).sum::<u64>();
        let [dp, r, a, rf, af, rr, ar] = std::array::from_fn(sum);
        let deep = counts.clone().filter(|counts| counts[0] > 0).count();
        let info = format!("NS={deep};DP={dp};AD={r},{a};ADF={rf},{af};ADR={rr},{ar}");
        let cells: String = counts
            .map(|[dp, r, a, rf, af, rr, ar]| format!("\t{dp}:{r},{a}:{rf},{af}:{rr},{ar}"))
            .collect();
        let (contig, position) = (contigs[locus.0].0, locus.1);
        format!(
            "{contig}\t{position}\t.\t{}\t{}\t.\t.\t{info}\tDP:AD:ADF:ADR{cells}",
            allele.0, allele.1
        )
    });
    let found = output.vcf.lines().filter(|line| !line.starts_with('#')).map(String::from);
    assert_same_lines(found, expected);
    output
}

/// Each sample's reads as SAM lines, with their CIGARs tidied, which samtools does not do.
fn reads_by_sample(bench: &Bench, rules: Rules, files: &[&str]) -> BTreeMap<String, String> {
    let mut reads = BTreeMap::<String, String>::new();
    for file in files {
        let text = bench.shell(&format!("samtools view -h -T ref.fa {file}"));
        let tag = |line: &'_ str, name| {
            line.split('\t').find_map(|field| field.strip_prefix(name).map(String::from))
        };
        let groups = text.lines().filter(|line| line.starts_with("@RG"));
        let samples: BTreeMap<_, _> =
            groups.map(|line| (tag(line, "ID:"), tag(line, "SM:"))).collect();
        for line in text.lines().filter(|line| !line.starts_with('@')) {
            let named = samples.get(&tag(line, "RG:Z:")).cloned().flatten();
            let sample = named.unwrap_or(file.rsplit_once('.').unwrap().0.into());
            let mut fields: Vec<_> = line.split('\t').take(11).collect();
            let cigar = tidy(fields[5]);
            fields[5] = &cigar;
            *reads.entry(if rules.pooled { "pooled".into() } else { sample }).or_default() +=
                &(fields.join("\t") + "\n");
        }
    }
    reads
}

fn tidy(cigar: &str) -> String {
    let mut operations: Vec<(u64, &str)> = Vec::new();
    for piece in cigar.split_inclusive(|letter: char| !letter.is_ascii_digit()) {
        let (length, kind) = piece.split_at(piece.len() - 1);
        match (length.parse().unwrap_or(0), operations.last_mut()) {
            (length, _) if length == 0 || kind == "P" => {}
            (length, Some(last)) if last.1 == kind => last.0 += length,
            (length, _) => operations.push((length, kind)),
        }
    }
    let text: String = operations.iter().map(|(length, kind)| format!("{length}{kind}")).collect();
    if text.is_empty() { "*".into() } else { text }
}

/// A read of a proper pair that passes the filters.
struct Paired<'a> {
    name: &'a str,
    contig: &'a str,
    start: u64,
    is_later: bool,
    cut: u64,
    /// What it spans of its own half, from where it says that its mate begins.
    own: std::ops::Range<u64>,
}

impl Paired<'_> {
    fn parse(line: &str, rules: Rules) -> Option<Paired<'_>> {
        let fields = Vec::from_iter(line.split('\t'));
        let [flags, start, mapq, mate, length] =
            [1, 3, 4, 7, 8].map(|field| fields[field].parse::<i64>().unwrap().unsigned_abs());
        let passes = flags & (u64::from(rules.exclude_flags) | 0x90f) == 0x3
            && mapq >= rules.min_mapq.into()
            && ["=", fields[2]].contains(&fields[6])
            && (fields[9] != "*" || rules.min_baseq == 0)
            && (start != mate || [0x40, 0x80].contains(&(flags & 0xc0)));
        let operations = fields[5].split_inclusive(|letter: char| !letter.is_ascii_digit());
        let spans = operations.filter_map(|it| it.strip_suffix(['M', 'D', 'N', '=', 'X']));
        let end = start + spans.map(|digits| digits.parse::<u64>().unwrap()).sum::<u64>();
        let is_later = start > mate || start == mate && flags & 0xc0 == 0x40;
        let cut = start.max(mate).max(start.min(mate) + if length <= 600 { length / 2 } else { 0 });
        let own = if is_later { cut..end } else { mate..end.min(cut) };
        passes.then_some(Paired { name: fields[0], contig: fields[2], start, is_later, cut, own })
    }
}

fn pile_up(
    bench: &Bench,
    rules: Rules,
    contigs: &[(&str, &str)],
    reads: &str,
) -> BTreeMap<Locus, Column> {
    let header: String =
        contigs.iter().map(|(name, length)| format!("@SQ\tSN:{name}\tLN:{length}\n")).collect();
    bench.write("sample.sam", header + reads);
    let Rules { exclude_flags, min_mapq, min_baseq, .. } = rules;
    let mut pairs = Vec::from_iter(reads.lines().filter_map(|line| Paired::parse(line, rules)));
    // samtools drops a read that begins past its contig's end, as we do, so it is nobody's mate.
    pairs.retain(|read| {
        contigs.iter().any(|it| it.0 == read.contig && read.start <= it.1.parse().unwrap())
    });
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    pairs.iter().for_each(|read| by_name.entry(read.name).or_default().push(read));
    // mpileup cannot print which read an entry is of, but it can print a tag.
    let text = bench.shell(&format!(
        "awk '!/^@/ {{ $0 = $0 \"\\tXL:i:\" reads++ }} 1' sample.sam | samtools sort -u |
         samtools mpileup -B -A -x -d 0 --no-output-ends -f ref.fa \
         --ff {exclude_flags} -q {min_mapq} -Q {min_baseq} --output-extra XL -"
    ));
    let lines = Vec::from_iter(reads.lines());
    let entry = |line: &str| {
        let fields: Vec<_> = line.split('\t').collect();
        let locus = (
            contigs.iter().position(|contig| contig.0 == fields[0]).unwrap(),
            fields[1].parse().unwrap(),
        );
        let depth = fields[3].parse().unwrap();
        let numbers = Vec::from_iter(fields[6].split(','));
        let counts = |entry: usize, symbol: char| {
            let is_left_to_mate = || {
                let line = lines[numbers[entry].parse::<usize>().unwrap()];
                Paired::parse(line, rules).is_some_and(|read| {
                    let keeps = |mate: &&Paired<'_>| {
                        (mate.contig, mate.is_later) == (read.contig, !read.is_later)
                            && mate.own.contains(&locus.1)
                    };
                    read.is_later != (locus.1 >= read.cut) && by_name[read.name].iter().any(keeps)
                })
            };
            !(rules.exclude_spliced && "<>".contains(symbol)
                || rules.count_mates_once && is_left_to_mate())
        };
        (locus, column(&plain(fields[2]), depth, fields[4], counts))
    };
    text.lines().map(entry).collect()
}

/// Adds up the `entries` of `text`, but for those of which `counts` says no.
fn column(
    anchor: &str,
    entries: usize,
    mut text: &str,
    counts: impl Fn(usize, char) -> bool,
) -> Column {
    let mut column = Column::default();
    for entry in 0..entries {
        let symbol = text.chars().next().unwrap();
        text = &text[1..];
        let mut indel = None;
        while let Some(rest) = text.strip_prefix(['+', '-']) {
            let (digits, rest) =
                rest.split_at(rest.find(|letter: char| !letter.is_ascii_digit()).unwrap());
            let (letters, rest) = rest.split_at(digits.parse().unwrap());
            let (short, long) = (anchor.to_owned(), anchor.to_owned() + &plain(letters));
            indel =
                indel.or(Some(if text.starts_with('+') { (short, long) } else { (long, short) }));
            text = rest;
        }
        if !counts(entry, symbol) {
            continue;
        }
        column.depth += 1;
        let strand = usize::from(symbol == ',' || symbol.is_ascii_lowercase());
        let snv = "ACGTacgt"
            .contains(symbol)
            .then(|| (anchor.to_owned(), symbol.to_ascii_uppercase().into()));
        if ".,".contains(symbol) && indel.is_none() {
            column.reference[strand] += 1;
        }
        for allele in snv.into_iter().chain(indel).filter(|_| !"*<>".contains(symbol)) {
            column.alleles.entry(allele).or_default()[strand] += 1;
        }
    }
    assert!(text.is_empty() || entries == 0, "samtools printed more than its depth");
    column
}

fn plain(letters: &str) -> String {
    letters.to_uppercase().replace(|letter| !"ACGT".contains(letter), "N")
}
