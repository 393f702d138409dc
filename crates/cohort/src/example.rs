//! The study that the manual's recipes use: twenty samples, in which there is something for each
//! recipe to find.
//!
//! Everything is planted in the reads, and nothing here knows how Sluice finds it. `planted.tsv`
//! says what there is to find, so the recipes' answers can be checked against it.

use crate::bam::{Header, Writer};
use crate::cohort::REFERENCE;
use crate::genome::{Change, Contig, Genome, Variant, WINDOW};
use crate::library::{READ_BASES, place};
use crate::sequencer::Sequencer;
use crate::{Platform, Shape, stream};
use anyhow::{Context, Result};
use rand::{Rng, rngs::SmallRng};
use rayon::prelude::*;
use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;

const SEED: u64 = 1;
const BASES: usize = 240_000;
const SAMPLES: usize = 20;
const DEPTH: f64 = 30.0;
const SAMPLES_PER_FAMILY: usize = 3;

// Samples are numbered from 1, as in their names.
const MALES: [usize; 10] = [1, 3, 4, 7, 9, 11, 13, 15, 17, 19];
/// The child of S001 and S002, who has the new mutation.
const CHILD: usize = 3;
/// The child of S005, and of a man who is not S004, although the pedigree says so.
const OTHER_CHILD: usize = 6;
const MOSAIC: usize = 8;
const MOSAIC_DEPTH: f64 = 120.0;
/// This is a second library of the next.
const DUPLICATE: usize = 11;
const DUPLICATED: usize = 9;
const CONTAMINATED: usize = 12;
const FOREIGN_SHARE: f64 = 0.1;
const THIN: usize = 13;
const THIN_DEPTH: f64 = 8.0;
/// `sexes.txt` has the wrong sex for this one.
const MISLABELED: usize = 14;
/// These and the later ones have nothing wrong with them.
const FIRST_NORMAL: usize = 15;

/// Each exon's contig, its positions from 0, and its gene.
const EXONS: [(&str, Range<usize>, &str); 6] = [
    ("chr1", 10_000..11_000, "GENE1"),
    ("chr1", 14_000..15_500, "GENE1"),
    ("chr2", 20_000..21_500, "GENE2"),
    ("chr2", 25_000..26_000, "GENE2"),
    ("chr10", 5_000..6_000, "GENE3"),
    ("chr10", 8_000..9_500, "GENE3"),
];
/// Hardly any fragment begins in this stretch of `GENE3`, as where GC is high.
const DROPOUT: (&str, Range<usize>) = ("chr10", 8_250..9_000);
/// The allele that raises the trait of `traits.tsv`: its contig, position from 1, and frequency.
const CAUSAL: (&str, usize, f64) = ("chr2", 40_000, 0.4);

/// A substitution that is not inherited.
struct Planted {
    what: &'static str,
    contig: &'static str,
    /// From 1.
    position: usize,
    /// `None` for all samples.
    sample: Option<usize>,
    /// The share of the reads that show it.
    fraction: f64,
}

const PLANTED: [Planted; 3] = [
    Planted {
        what: "new mutation",
        contig: "chr1",
        position: 14_600,
        sample: Some(CHILD),
        fraction: 0.5,
    },
    Planted {
        what: "mosaic",
        contig: "chr2",
        position: 20_700,
        sample: Some(MOSAIC),
        fraction: 0.1,
    },
    Planted { what: "artefact", contig: "chr1", position: 10_400, sample: None, fraction: 0.08 },
];

/// For each contig, the variants of each of somebody's copies of it. A man has one copy of X.
type Person<'a> = Vec<Vec<Vec<&'a Variant>>>;

/// Writes the reference, the BAM files and the study's tables into `folder`, and returns the number
/// of samples.
pub fn write_example(folder: &Path) -> Result<usize> {
    let genome = genome();
    let write = |name: &str, text: String| {
        let path = folder.join(name);
        fs::write(&path, text).with_context(|| format!("writing {}", path.display()))
    };
    fs::create_dir_all(folder)
        .and_then(|()| genome.write(&folder.join(REFERENCE)))
        .with_context(|| format!("writing the reference in {}", folder.display()))?;

    let exons = EXONS
        .map(|(contig, exon, gene)| format!("{contig}\t{}\t{}\t{gene}\n", exon.start, exon.end));
    write("genes.bed", exons.concat())?;
    write("families.ped", pedigree())?;
    write("sexes.txt", (1..=SAMPLES).map(declared_sex).collect())?;
    write("normals.txt", (FIRST_NORMAL..=SAMPLES).map(|number| name(number) + "\n").collect())?;
    write("traits.tsv", traits(&genome))?;
    write("planted.tsv", planted())?;

    (1..=SAMPLES).into_par_iter().try_for_each(|number| {
        let path = folder.join(name(number) + ".bam");
        sequence(&genome, number, &path).with_context(|| format!("writing {}", path.display()))
    })?;
    Ok(SAMPLES)
}

fn name(number: usize) -> String {
    format!("S{number:03}")
}

fn is_male(number: usize) -> bool {
    MALES.contains(&number)
}

fn genome() -> Genome {
    let mut genome = Genome::new(BASES, &Shape::new(0, SAMPLES, SEED), &mut stream(SEED, "genome"));
    for contig in &mut genome.contigs {
        if contig.name == DROPOUT.0 {
            let windows = DROPOUT.1.start / WINDOW..DROPOUT.1.end / WINDOW;
            contig.windows[windows].iter_mut().for_each(|window| window.depth = 0.05);
        }
        let (causal_contig, position, frequency) = CAUSAL;
        if contig.name == causal_contig {
            let causal = substitution(contig, position, frequency);
            // No deletion may cover it.
            contig.variants.retain(|variant| variant.position.abs_diff(position) > 50);
            contig.variants.push(causal);
            contig.variants.sort_by_key(|variant| variant.position);
        }
    }
    genome
}

/// The transition at a position that counts from 1.
fn substitution(contig: &Contig, position: usize, frequency: f64) -> Variant {
    let base = match contig.bases[position - 1] {
        b'A' => b'G',
        b'G' => b'A',
        b'C' => b'T',
        _ => b'C',
    };
    Variant { position: position - 1, change: Change::Substitution(base), frequency }
}

/// Whose DNA the sample is.
fn person(genome: &Genome, number: usize) -> Person<'_> {
    let rng = &mut stream(SEED, &format!("person {number}"));
    let (father, mother) = match number {
        DUPLICATE => return person(genome, DUPLICATED),
        CHILD => (person(genome, 1), person(genome, 2)),
        OTHER_CHILD => (stranger(genome, true, rng), person(genome, 5)),
        _ => return stranger(genome, is_male(number), rng),
    };
    let parents = father.into_iter().zip(mother);
    let inherit = |(contig, (father, mother)): (&Contig, (Vec<_>, Vec<_>))| {
        let mut copies = vec![mother, father];
        copies.truncate(ploidy(contig, is_male(number)));
        let one_of = |mut both: Vec<_>| both.swap_remove(rng.random_range(0..both.len()));
        copies.into_iter().map(one_of).collect()
    };
    genome.contigs.iter().zip(parents).map(inherit).collect()
}

fn stranger<'a>(genome: &'a Genome, is_male: bool, rng: &mut SmallRng) -> Person<'a> {
    let copies =
        |contig: &'a Contig| (0..ploidy(contig, is_male)).map(|_| contig.haplotype(rng)).collect();
    genome.contigs.iter().map(copies).collect()
}

fn ploidy(contig: &Contig, is_male: bool) -> usize {
    if is_male && contig.name == "chrX" { 1 } else { 2 }
}

fn sequence(genome: &Genome, number: usize, path: &Path) -> Result<()> {
    let sample = name(number);
    let rng = &mut stream(SEED, &sample);
    let own = person(genome, number);
    let foreign = stranger(genome, is_male(number), rng);
    let foreign_share = if number == CONTAMINATED { FOREIGN_SHARE } else { 0.0 };
    let depth = match number {
        MOSAIC => MOSAIC_DEPTH,
        THIN => THIN_DEPTH,
        _ => DEPTH,
    };

    let dictionary = Header::dictionary(genome);
    let header = Header::new(&genome.lengths(), &dictionary, &sample, 1, rng.random());
    let mut file = Writer::new(File::create(path)?, &header.bytes("coordinate"))?.hastily();
    let mut sequencer = Sequencer::new(Platform::Novaseq);
    let mut record = Vec::new();
    for (index, contig) in genome.contigs.iter().enumerate() {
        let planted: Vec<_> = PLANTED
            .iter()
            .filter(|site| {
                site.contig == contig.name && site.sample.is_none_or(|only| only == number)
            })
            .map(|site| substitution(contig, site.position, site.fraction))
            .collect();
        let depth = depth * own[index].len() as f64 / 2.0;
        for placement in place(contig, depth, READ_BASES, rng) {
            let copies = if rng.random_bool(foreign_share) { &foreign[index] } else { &own[index] };
            let mut haplotype = copies[usize::from(placement.haplotype) % copies.len()].clone();
            for variant in planted.iter().filter(|variant| rng.random_bool(variant.frequency)) {
                let at = haplotype.partition_point(|other| other.position < variant.position);
                haplotype.insert(at, variant);
            }
            let read = sequencer.sequence(contig, &haplotype, placement, rng);
            header.encode(read, (index, 0), &contig.bases, &mut record);
            file.write(&record)?;
        }
    }
    Ok(file.finish()?)
}

fn pedigree() -> String {
    let line = |number: usize| {
        let family = number.div_ceil(SAMPLES_PER_FAMILY);
        let parents = match number {
            CHILD | OTHER_CHILD => format!("{}\t{}", name(number - 2), name(number - 1)),
            _ => "0\t0".into(),
        };
        let sex = if is_male(number) { 1 } else { 2 };
        format!("family{family}\t{}\t{parents}\t{sex}\t0\n", name(number))
    };
    (1..=OTHER_CHILD).map(line).collect()
}

fn declared_sex(number: usize) -> String {
    let says_male = is_male(number) != (number == MISLABELED);
    format!("{}\t{}\n", name(number), if says_male { 'M' } else { 'F' })
}

fn traits(genome: &Genome) -> String {
    let (contig, position, _) = CAUSAL;
    let index = genome.contigs.iter().position(|other| other.name == contig).expect("it is listed");
    let rng = &mut stream(SEED, "traits");
    let line = |number: usize| {
        let carries =
            |copy: &&Vec<&Variant>| copy.iter().any(|variant| variant.position == position - 1);
        let copies = person(genome, number)[index].iter().filter(carries).count();
        let ldl = 2.5 + copies as f64 + rng.random_range(-0.3..0.3);
        format!("{}\t{ldl:.2}\n", name(number))
    };
    std::iter::once("#IID\tLDL\n".to_owned()).chain((1..=SAMPLES).map(line)).collect()
}

fn planted() -> String {
    let mut text = String::from("WHAT\tSAMPLE\tWHERE\n");
    for Planted { what, contig, position, sample, .. } in PLANTED {
        text += &format!("{what}\t{}\t{contig}:{position}\n", sample.map_or("all".into(), name));
    }
    text += &format!("raises LDL\tall\t{}:{}\n", CAUSAL.0, CAUSAL.1);
    text += &format!("few reads\tall\t{}:{}-{}\n", DROPOUT.0, DROPOUT.1.start + 1, DROPOUT.1.end);
    let duplicate = format!("duplicate of {}", name(DUPLICATED));
    for (what, number) in [
        ("wrong father", OTHER_CHILD),
        (&duplicate, DUPLICATE),
        ("contaminated", CONTAMINATED),
        ("thin", THIN),
        ("wrong sex", MISLABELED),
    ] {
        text += &format!("{what}\t{}\t.\n", name(number));
    }
    text
}
