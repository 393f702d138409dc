//! Makes up a small cohort, in which whatever could confuse the engine is likely.
//!
//! Reads gather at a few spots, so that samples overlap and share alleles. Files differ widely in
//! depth and in noise, because the engine takes its shortcuts where a sample shows nothing.

use crate::rules::{Allele, Contig, Site, spell};
use crate::sam::SamFile;
use crate::sandbox::Sandbox;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rngs::StdRng};
use std::collections::BTreeMap;

/// The engine's window, at whose edges reads are cut.
const WINDOW: usize = 3072;
const CONTIGS: [&str; 3] = ["chr2", "chr10", "HLA-A*01:01"];
/// One name begins with another, and one is also the name of a file.
pub const SAMPLES: [&str; 6] = ["a", "a b", "B", "Zoë", "lane", "lane0"];
pub const GROUPS: [&str; 3] = ["g1", "g2", "g3"];

pub fn pick<T: Clone>(rng: &mut StdRng, choices: &[T]) -> T {
    choices.choose(rng).unwrap().clone()
}

fn pick_letters(rng: &mut StdRng, alphabet: &str, length: usize) -> Vec<char> {
    (0..length).map(|_| char::from(pick(rng, alphabet.as_bytes()))).collect()
}

#[derive(Clone)]
enum Variant {
    Snv(char),
    Insertion(Vec<char>),
    Deletion(usize),
    Intron(usize),
}

impl Variant {
    /// The engine keeps insertions of over 3 bases and deletions of over 32 apart from the rest.
    fn random(rng: &mut StdRng) -> Variant {
        match rng.random_range(0..20) {
            0..8 => Variant::Snv(pick_letters(rng, "AACCGGTTN=R", 1)[0]),
            8..14 => {
                let length = pick(rng, &[1, 1, 2, 3, 4, 4, 5, 20]);
                Variant::Insertion(pick_letters(rng, "AAACCCGGGTTTNY", length))
            }
            14..19 => Variant::Deletion(pick(rng, &[1, 1, 2, 3, 7, 32, 33, 40])),
            _ => Variant::Intron(pick(rng, &[1, 5, 30])),
        }
    }
}

pub struct Genome {
    /// The leftmost spellings of some indels that reads show at several positions.
    pub repeats: Vec<Allele>,
    pub contigs: Vec<Contig>,
    pub spots: Vec<Site>,
    /// What any sample may carry.
    variants: Vec<(Site, Variant)>,
}

impl Genome {
    pub fn random(rng: &mut StdRng) -> Genome {
        Genome::with_lengths(&[30, 500, WINDOW, WINDOW + 1, 3 * WINDOW + 70, 7 * WINDOW], rng)
    }

    /// One that has a tandem repeat near most of its spots.
    pub fn with_repeats(rng: &mut StdRng) -> Genome {
        let mut genome = Genome::with_lengths(&[500, WINDOW + 200, 3 * WINDOW + 70], rng);
        let mut planted = Vec::new();
        for Site { contig, position } in genome.spots.clone() {
            // Indels of the longer units are records of their own.
            let unit = pick(rng, &[1, 2, 5, 34]);
            let span = pick(rng, &[2 * unit, 2 * unit + 9, 3 * unit]);
            let position = position.saturating_sub(rng.random_range(0..=span + 9)).max(1);
            let letters = genome.contigs[contig].letters.iter_mut().skip(position).take(span);
            for (letter, repeated) in letters.zip(pick_letters(rng, "ACGT", unit).iter().cycle()) {
                *letter = *repeated;
            }
            planted.push((Site { contig, position }, unit));
        }
        for (site, unit) in planted {
            let letters = |more| {
                let positions = site.position..=site.position + more;
                spell(&Vec::from_iter(
                    positions.map(|at| genome.contigs[site.contig].letter_at(at)),
                ))
            };
            let [short, long] = [letters(0), letters(unit)];
            let deletion = Allele { site, reference: long.clone(), alternative: short.clone() };
            let insertion = Allele { site, reference: short, alternative: long };
            for indel in [deletion, insertion].into_iter().filter(|indel| !indel.can_shift_left()) {
                let spellings =
                    [vec![indel.clone()], indel.further_right(&genome.contigs)].concat();
                for _ in 0..6 {
                    let Allele { site, alternative, .. } = pick(rng, &spellings);
                    let variant = match alternative.len() {
                        1 => Variant::Deletion(unit),
                        _ => Variant::Insertion(alternative.chars().skip(1).collect()),
                    };
                    genome.variants.push((site, variant));
                }
                genome.repeats.push(indel);
            }
        }
        genome
    }

    /// One with over a hundred spots.
    pub fn wide(rng: &mut StdRng) -> Genome {
        let mut genomes = std::iter::repeat_with(|| Genome::with_lengths(&[100 * WINDOW], rng));
        genomes.find(|genome| (100..130).contains(&genome.spots.len())).unwrap()
    }

    fn with_lengths(lengths: &[usize], rng: &mut StdRng) -> Genome {
        let mut genome = Genome {
            contigs: Vec::new(),
            spots: Vec::new(),
            variants: Vec::new(),
            repeats: Vec::new(),
        };
        for (contig, name) in CONTIGS[..rng.random_range(1..=3)].iter().enumerate() {
            let length = pick(rng, lengths);
            let alphabet = pick(rng, &["ACGT", "ACGTacgt", "AAAC", "AACCGGTTacgtNNnRYk"]);
            let letters = pick_letters(rng, alphabet, length);
            genome.contigs.push(Contig { name: (*name).into(), letters });
            for _ in 0..rng.random_range(1..=2 + length / WINDOW) {
                let anywhere = rng.random_range(1..=length);
                let edge = anywhere.next_multiple_of(WINDOW).min(length);
                let position = pick(rng, &[1, anywhere, anywhere, edge, edge]);
                genome.spots.push(Site { contig, position });
            }
        }
        for _ in 0..genome.spots.len() * pick(rng, &[3, 12, 40]) {
            let reach = pick(rng, &[1, 30, 30]);
            let site = genome.near_a_spot(rng, reach);
            let variant = match rng.random_range(0..100) {
                0 => Variant::Deletion(WINDOW + 9),
                1 => Variant::Intron(2 * WINDOW),
                _ => Variant::random(rng),
            };
            genome.variants.push((site, variant));
        }
        genome
    }

    pub fn near_a_spot(&self, rng: &mut StdRng, reach: usize) -> Site {
        let Site { contig, position } = pick(rng, &self.spots);
        let first = position.saturating_sub(reach).max(1);
        Site { contig, position: rng.random_range(first..=position + reach) }
    }

    /// An allele for `--sites`, which reads may or may not show.
    pub fn allele(&self, rng: &mut StdRng) -> Option<Allele> {
        let (mut site, variant) = pick(rng, &self.variants);
        let contig = &self.contigs[site.contig];
        if rng.random_bool(0.2) {
            site.position = rng.random_range(1..=contig.letters.len());
        }
        let span = |more| Vec::from_iter((0..=more).map(|it| contig.letter_at(site.position + it)));
        let (before, after) = match variant {
            Variant::Snv(base) if "ACGT".contains(base) && span(0) != [base] => {
                (span(0), vec![base])
            }
            Variant::Insertion(letters) => (span(0), [span(0), letters].concat()),
            Variant::Deletion(length) => (span(length), span(0)),
            _ => return None,
        };
        Some(Allele { site, reference: spell(&before), alternative: spell(&after) })
    }

    /// Changes some letters where reads lie. The FASTA file keeps its length.
    pub fn mutate(&mut self, rng: &mut StdRng) {
        for _ in 0..10 {
            let Site { contig, position } = self.near_a_spot(rng, 10);
            if let Some(letter) = self.contigs[contig].letters.get_mut(position - 1) {
                *letter = pick_letters(rng, "ACGT", 1)[0];
            }
        }
    }

    /// Puts the contigs in the opposite order.
    pub fn reverse(&mut self) {
        self.contigs.reverse();
        for site in self.spots.iter_mut().chain(self.variants.iter_mut().map(|it| &mut it.0)) {
            site.contig = self.contigs.len() - 1 - site.contig;
        }
    }

    pub fn fasta(&self) -> String {
        let record = |Contig { name, letters }: &Contig| {
            let lines = Vec::from_iter(letters.chunks(60).map(String::from_iter));
            format!(">{name}\n{}\n", lines.join("\n"))
        };
        self.contigs.iter().map(record).collect()
    }
}

/// What the reads of one file have in common.
struct Library<'a> {
    genome: &'a Genome,
    /// The variants that it has, each with the share of the reads that show it.
    carried: BTreeMap<Site, Vec<(Variant, f64)>>,
    error_rate: f64,
    low_quality_rate: f64,
    /// The share of reads with a clip, a missing field, an unusual flag or an untidy CIGAR.
    oddity_rate: f64,
    read_length: usize,
    /// The `RG` tags of its reads.
    tags: Vec<String>,
}

/// A line of a SAM file.
struct Line {
    start: Site,
    /// Its last position.
    end: usize,
    suits_cram: bool,
    text: String,
}

impl<'a> Library<'a> {
    fn random(genome: &'a Genome, rng: &mut StdRng) -> Library<'a> {
        let (mut carried, carrier_rate) = (BTreeMap::<_, Vec<_>>::new(), pick(rng, &[0.1, 0.7]));
        for (site, variant) in &genome.variants {
            if rng.random_bool(carrier_rate) {
                let share = pick(rng, &[0.05, 0.25, 0.5, 1.0]);
                carried.entry(*site).or_default().push((variant.clone(), share));
            }
        }
        let tags = [&GROUPS[..], &["unlisted"]].concat();
        let mut tags = Vec::from_iter(tags.iter().map(|group| format!("\tRG:Z:{group}")));
        tags.push(String::new());
        tags.shuffle(rng);
        tags.truncate(rng.random_range(1..=4));
        Library {
            genome,
            carried,
            error_rate: pick(rng, &[0.0, 0.0, 0.003, 0.02, 0.15]),
            low_quality_rate: pick(rng, &[0.0, 0.05, 0.6]),
            oddity_rate: pick(rng, &[0.0, 0.05, 0.3]),
            read_length: pick(rng, &[4, 40, 75, 150]),
            tags,
        }
    }

    /// The CIGAR and the bases of a read that begins at `start`, and its last position.
    fn align(&self, start: Site, rng: &mut StdRng) -> (Vec<(usize, char)>, Vec<char>, usize) {
        let length = match rng.random_bool(self.oddity_rate) {
            true if rng.random_bool(0.02) => WINDOW + 100,
            true => rng.random_range(1..200),
            false => self.read_length,
        };
        let (mut cigar, mut bases, mut site) = (Vec::<(usize, char)>::new(), Vec::new(), start);
        while bases.len() < length {
            let carried = self.carried.get(&site).into_iter().flatten();
            let mut shown = Vec::from_iter(
                carried.filter(|(_, share)| rng.random_bool(*share)).map(|it| it.0.clone()),
            );
            while rng.random_bool(self.error_rate) {
                shown.push(Variant::random(rng));
            }

            let anchor = bases.len();
            bases.push(self.genome.contigs[site.contig].letter_at(site.position));
            site.position += 1;
            match cigar.last_mut() {
                Some((length, 'M')) => *length += 1,
                _ => cigar.push((1, 'M')),
            }
            for variant in shown {
                match variant {
                    Variant::Snv(base) => bases[anchor] = base,
                    Variant::Insertion(letters) => {
                        cigar.push((letters.len(), 'I'));
                        bases.extend(letters);
                    }
                    Variant::Deletion(length) | Variant::Intron(length) => {
                        let is_intron = matches!(variant, Variant::Intron(_));
                        cigar.push((length, if is_intron { 'N' } else { 'D' }));
                        site.position += length;
                    }
                }
            }
        }
        (cigar, bases, site.position - 1)
    }

    /// Changes a CIGAR in ways that aligners rarely use, but keeps its span.
    fn disguise(&self, cigar: &mut Vec<(usize, char)>, bases: &mut Vec<char>, rng: &mut StdRng) {
        while rng.random_bool(self.oddity_rate) {
            let step = rng.random_range(0..cigar.len());
            let (length, operation) = cigar[step];
            let first = rng.random_range(0..=length);
            let between = pick(rng, &[(0, 'I'), (0, 'D'), (0, 'M'), (2, 'P')]);
            let second = if operation == 'M' { pick(rng, &['M', '=', 'X']) } else { operation };
            cigar.splice(step..=step, [(first, operation), between, (length - first, second)]);
        }
        for operation in ['I', 'S', 'H'] {
            for at_start in [true, false] {
                if rng.random_bool(self.oddity_rate / 2.0) {
                    cigar.insert(if at_start { 0 } else { cigar.len() }, (5, operation));
                    let at = if at_start { 0 } else { bases.len() };
                    let length = if operation == 'H' { 0 } else { 5 };
                    bases.splice(at..at, pick_letters(rng, "ACGT", length));
                }
            }
        }
    }

    fn read(&self, name: usize, start: Site, flags: u16, mate: &str, rng: &mut StdRng) -> Line {
        let (mut cigar, mut bases, end) = self.align(start, rng);
        self.disguise(&mut cigar, &mut bases, rng);
        let cigar = String::from_iter(cigar.iter().map(|(length, it)| format!("{length}{it}")));
        // These are 0, 2 and 12, or else 13, 20, 40 and 93.
        let quality = |_| {
            let alphabet = if rng.random_bool(self.low_quality_rate) { "!#-" } else { ".5I~" };
            pick_letters(rng, alphabet, 1)[0]
        };
        let qualities = String::from_iter(bases.iter().map(quality));
        let (bases, mut flags) = (String::from_iter(bases), flags);
        let mut sequence = format!("{bases}\t{qualities}");
        if rng.random_bool(self.oddity_rate) {
            sequence = pick(rng, &["*\t*".into(), format!("{bases}\t*"), sequence.to_lowercase()]);
        }
        if rng.random_bool(self.oddity_rate) {
            flags ^= 1 << rng.random_range(0..12);
        }
        let (contig, position) = (&self.genome.contigs[start.contig].name, start.position);
        let (mapq, tag) = (pick(rng, &[0, 19, 20, 60, 60, 60, 255]), pick(rng, &self.tags));
        let text = format!(
            "r{name}\t{flags}\t{contig}\t{position}\t{mapq}\t{cigar}\t{mate}\t{sequence}{tag}\n"
        );
        // From CRAM, samtools 1.16 often cannot read back a read that passes its contig's end, and
        // it takes any read with a reversed mate for paired.
        let suits_cram =
            end < self.genome.contigs[start.contig].letters.len() && flags & 0x21 != 0x20;
        Line { start, end, suits_cram, text }
    }

    /// A single read, or two mates that are likely to overlap.
    fn fragment(&self, name: usize, rng: &mut StdRng) -> Vec<Line> {
        let mut start = self.genome.near_a_spot(rng, self.read_length / 2);
        start.position = start.position.saturating_sub(self.read_length / 2).max(1);
        if rng.random() {
            return vec![self.read(name, start, pick(rng, &[0, 0x10]), "*\t0\t0", rng)];
        }
        let apart = pick(rng, &[0, 1, 2]) * rng.random_range(0..=self.read_length / 2);
        let later = Site { position: start.position + apart, ..start };
        let contig = if rng.random_bool(0.9) { "=" } else { &self.genome.contigs[0].name };
        let mate = |site: Site| format!("{contig}\t{}\tTLEN", site.position);
        let [first, second] = pick(rng, &[[99, 147], [163, 83]]);
        let mut mates = vec![
            self.read(name, start, first, &mate(later), rng),
            self.read(name, later, second, &mate(start), rng),
        ];
        // CRAM leaves out the true length, and stores any other.
        let length = mates[0].end.max(mates[1].end) + 1 - start.position;
        let length = pick(rng, &[length, length, length, length, 0, 600, 601]);
        for (mate, sign) in mates.iter_mut().zip(["", "-"]) {
            mate.text = mate.text.replace("TLEN", &format!("{sign}{length}"));
        }
        // Of four fragments, one has no `MC` tag, two have one, and one has both.
        let cigars =
            Vec::from_iter(mates.iter().map(|it| it.text.split('\t').nth(5).unwrap().to_owned()));
        for (index, mate) in mates.iter_mut().enumerate().filter(|it| name >> it.0 & 1 == 1) {
            mate.text = mate.text.replace('\n', &format!("\tMC:Z:{}\n", cigars[1 - index]));
        }
        mates
    }
}

/// A file of reads that has yet to be written.
#[derive(Clone)]
pub struct Draft {
    pub extension: &'static str,
    /// As SAM.
    text: String,
    /// What `samtools view` needs to convert it.
    convert: String,
    pub is_indexed: bool,
}

/// Makes up reads of some of these samples, in any format and order.
pub fn draft(genome: &Genome, samples: &[&str], rng: &mut StdRng) -> Draft {
    let library = Library::random(genome, rng);
    draft_of(&library, pick(rng, &[0, 1, 3, 10, 10, 40, 40]), samples, rng)
}

/// The same with long reads that are full of errors, so that their pileups are large.
pub fn noisy_draft(genome: &Genome, samples: &[&str], rng: &mut StdRng) -> Draft {
    let library = Library { error_rate: 0.15, read_length: 150, ..Library::random(genome, rng) };
    draft_of(&library, 15, samples, rng)
}

fn draft_of(library: &Library, depth: usize, samples: &[&str], rng: &mut StdRng) -> Draft {
    let genome = library.genome;
    let fragments = genome.spots.len() * depth;
    let mut lines = Vec::from_iter((0..fragments).flat_map(|name| library.fragment(name, rng)));
    let extension = pick(rng, &["sam", "bam", "bam", "cram"]);
    lines.retain(|line| line.suits_cram || extension != "cram");

    let mut contigs = Vec::from_iter(genome.contigs.iter().enumerate());
    if rng.random_bool(0.1) {
        contigs.shuffle(rng);
    }
    let rank = |site: Site| (contigs.iter().position(|it| it.0 == site.contig), site.position);
    lines.sort_by_key(|line| rank(line.start));
    let mut lines = Vec::from_iter(lines.into_iter().map(|line| line.text));
    // Unplaced reads come last, and give the early waves time to end.
    let unplaced = pick(rng, &[0, 1, fragments]);
    let nowhere =
        format!("u\t4\t*\t0\t0\t*\t*\t0\t0\t{}\t*\n", "A".repeat(2 * library.read_length));
    lines.extend(vec![nowhere; unplaced]);
    let (order, is_sorted) = match rng.random_range(0..10) {
        0 => {
            lines.shuffle(rng);
            ("unsorted", false)
        }
        1 => {
            // The header lies, so records arrive for waves that have ended.
            let late = lines.len().min(5);
            lines.rotate_left(late);
            ("coordinate", false)
        }
        _ => ("coordinate", true),
    };

    let mut text = format!("@HD\tVN:1.6\tSO:{order}\n");
    for (_, Contig { name, letters }) in contigs {
        text += &format!("@SQ\tSN:{name}\tLN:{}\n", letters.len());
    }
    for group in &GROUPS[..rng.random_range(0..=GROUPS.len())] {
        let sample = format!("\tSM:{}", pick(rng, samples));
        text += &format!("@RG\tID:{group}{}\n", if rng.random_bool(0.9) { &sample } else { "" });
    }
    text.extend(lines);

    let convert = match extension {
        "sam" => String::new(),
        "bam" => pick(rng, &["-b", "-u"]).into(),
        _ => format!(
            "-T case/ref.fa -O cram,version={},seqs_per_slice={}",
            pick(rng, &["3.0", "3.1"]),
            pick(rng, &[7, 100])
        ),
    };
    // A CSI index could not hold the reads that run far past their contig's end.
    Draft { extension, text, convert, is_indexed: extension == "bam" && is_sorted && rng.random() }
}

impl Draft {
    /// Writes the file, over any that is there. Returns it as samtools reads it, because CRAM does
    /// not keep every oddity.
    pub fn write(&self, sandbox: &Sandbox, folder: &str, name: &str) -> SamFile {
        let Draft { extension, text, convert, is_indexed } = self;
        let path = format!("{folder}/{name}");
        if *extension == "sam" {
            sandbox.write(&path, text);
            return SamFile::parse(name, text, text.clone().into());
        }
        sandbox.write("case/draft", text);
        let index = match (*is_indexed, *extension) {
            (true, _) => format!("samtools index -b {path}"),
            // The index of the file's first reads, as if it had been made too early.
            (false, "bam") => format!(
                "head -n {} case/draft | samtools sort -o case/early.bam
                samtools index -b case/early.bam {path}.bai",
                text.lines().count().div_ceil(2).max(8)
            ),
            _ => String::new(),
        };
        let text = sandbox.shell(&format!(
            "samtools view {convert} -o {path} case/draft
            {index}
            samtools view -h -T case/ref.fa {path}"
        ));
        SamFile::parse(name, &text, std::fs::read(sandbox.path(&path)).unwrap())
    }

    /// The same with a mark after this sample's name, and one at the end of a long comment. Drafts that
    /// differ only in their marks have the same length and the same first bytes.
    pub fn marked(&self, sample: &str, mark: char) -> Draft {
        let text =
            self.text.replace(&format!("\tSM:{sample}\n"), &format!("\tSM:{sample}.{mark}\n"));
        let text = text.replacen('\n', &format!("\n@CO\t{}{mark}\n", "-".repeat(300)), 1);
        Draft { text, ..self.clone() }
    }

    /// The same reads, with tags of noise that add so many bytes in all, and compress little.
    pub fn padded(&self, bytes: usize, rng: &mut StdRng) -> Draft {
        let each = bytes / self.text.lines().count();
        let noise = String::from_iter((0..each + (1 << 20)).map(|_| rng.random_range('!'..='~')));
        let pad = |line: &str| match line.starts_with('@') {
            true => format!("{line}\n"),
            false => format!("{line}\tXN:Z:{}\n", &noise[rng.random_range(0..1 << 20)..][..each]),
        };
        Draft { text: self.text.lines().map(pad).collect(), ..self.clone() }
    }

    /// The same, as it was when half of its reads had been written.
    pub fn half(&self) -> Draft {
        let lines = Vec::from_iter(self.text.split_inclusive('\n'));
        let header = lines.iter().take_while(|line| line.starts_with('@')).count();
        Draft { text: lines[..header.midpoint(lines.len())].concat(), ..self.clone() }
    }

    /// The same reads, shuffled and dealt out to so many files of any format that can hold them.
    pub fn dealt_out(&self, files: usize, rng: &mut StdRng) -> Vec<Draft> {
        let (header, mut lines): (Vec<_>, Vec<_>) =
            self.text.split_inclusive('\n').partition(|line| line.starts_with('@'));
        let header = header.concat().replace("SO:coordinate", "SO:unsorted");
        lines.shuffle(rng);
        let forms = [("sam", ""), ("bam", "-b"), (self.extension, &self.convert)];
        let file = |number: usize| {
            let (extension, convert) = pick(rng, &forms);
            let reads = String::from_iter(lines.iter().skip(number).step_by(files).copied());
            let text = header.clone() + &reads;
            Draft { extension, text, convert: convert.into(), is_indexed: false }
        };
        (0..files).map(file).collect()
    }

    /// The same twice, uncompressed so that all offsets agree, but in the second one read has another's
    /// place. That one cannot be indexed.
    pub fn before_and_after_a_move(&self, rng: &mut StdRng) -> (Draft, Draft) {
        let mut lines = Vec::from_iter(self.text.lines().map(|it| Vec::from_iter(it.split('\t'))));
        let is_placed = |at: &usize| !lines[*at][0].starts_with('@') && lines[*at][2] != "*";
        let placed = Vec::from_iter((0..lines.len()).filter(is_placed));
        if let Some((&moved, &other)) = placed.choose(rng).zip(placed.choose(rng)) {
            (lines[moved][2], lines[moved][3]) = (lines[other][2], lines[other][3]);
        }
        let text = lines.iter().map(|fields| fields.join("\t") + "\n").collect();
        let before = Draft { convert: "--no-PG -u".into(), ..self.clone() };
        (before.clone(), Draft { text, is_indexed: false, ..before })
    }

    /// Turns every `A` of a third of the reads into a `C`, and the reverse. Unless the file is
    /// compressed, it keeps its length.
    pub fn miscall(&mut self, rng: &mut StdRng) {
        const BASES: usize = 9;
        let line = |line: &str| {
            let mut fields = Vec::from_iter(line.split('\t').map(String::from));
            if !line.starts_with('@') && rng.random_bool(0.3) {
                fields[BASES] = fields[BASES].replace('A', "-").replace('C', "A").replace('-', "C");
            }
            fields.join("\t")
        };
        self.text = self.text.split_inclusive('\n').map(line).collect();
    }
}
