//! Long, noisy reads, as a nanopore sequencer and minimap2 give them.
//!
//! Qualities wander between 1 and 50, and a base is wrong as often as its quality says, which comes
//! to about 5%. A third of the errors are substitutions, and the rest are indels of a base or two.
//! HiFi reads are made in the same way, but are more even in length and have far better qualities.

use crate::Platform;
use crate::genome::{Change, Contig, Variant, mutate, random_base};
use crate::library::{Placement, flag};
use crate::sequencer::{Op, Read};
use rand::{Rng, RngCore, rngs::SmallRng};
use rand_distr::{LogNormal, StandardNormal};

const MEAN_BASES: f64 = 8000.0;
const MIN_BASES: usize = 200;
/// It keeps the CIGAR within the 65,535 operations that a BAM record has room for.
const MAX_BASES: usize = 100_000;
const MEAN_QUALITY: f32 = 20.0;
const QUALITY_SPREAD: f32 = 8.0;
/// The correlation between the qualities of neighbouring bases.
const QUALITY_MEMORY: f32 = 0.8;
const HIFI_BINS: [u8; 7] = [3, 10, 17, 22, 27, 35, 40];

/// The reads of one sample on one contig, ascending by position.
pub fn place(
    platform: Platform,
    contig: &Contig,
    coverage: f64,
    rng: &mut SmallRng,
) -> Vec<Placement> {
    let (mean, spread) =
        if platform == Platform::Hifi { (15_000.0, 0.2) } else { (MEAN_BASES, 0.9) };
    let lengths = LogNormal::from_mean_cv(mean, spread).expect("the parameters are positive");
    let (mut reads, mut wanted) = (Vec::new(), coverage * contig.bases.len() as f64);
    while wanted > 0.0 {
        let length =
            (rng.sample(lengths) as usize).clamp(MIN_BASES, MAX_BASES).min(contig.bases.len());
        let strand = if rng.random() { flag::REVERSE } else { 0 };
        reads.push(Placement {
            position: rng.random_range(0..=contig.bases.len() - length) as u32,
            fragment: length as i32,
            flags: strand | if rng.random_bool(0.02) { flag::SUPPLEMENTARY } else { 0 },
            mapq: if rng.random_bool(0.05) { rng.random_range(0..60) } else { 60 },
            haplotype: rng.random_range(0..2),
            cluster: rng.random(),
            ..Placement::default()
        });
        wanted -= length as f64;
    }
    reads.sort_by_key(|read| read.position);
    reads
}

/// Fills in a read that has only its placement. `errors` gives, for each quality, the chance of an
/// error in 2²⁴.
pub fn sequence(
    platform: Platform,
    read: &mut Read,
    reference: &[u8],
    haplotype: &[&Variant],
    errors: &[u32; 256],
    rng: &mut SmallRng,
) {
    let mut at = read.placement.position as usize;
    let end = at + read.placement.fragment as usize;
    let mut variants = &haplotype[haplotype.partition_point(|variant| variant.position < at)..];
    let (mut level, step) = (0.0, QUALITY_SPREAD * (1.0 - QUALITY_MEMORY.powi(2)).sqrt());
    let mut next_quality = |rng: &mut SmallRng| {
        level = QUALITY_MEMORY * level + step * rng.sample::<f32, _>(StandardNormal);
        match platform {
            Platform::Hifi => {
                let unbinned = (55.0 + 2.25 * level) as u8;
                HIFI_BINS.into_iter().rfind(|bin| *bin <= unbinned).unwrap_or(HIFI_BINS[0])
            }
            _ => (MEAN_QUALITY + level).clamp(1.0, 50.0) as u8,
        }
    };
    read.qualities.clear();
    // What is left of the adapter aligns nowhere.
    read.clip(rng.random_range(0..60), rng);
    while at < end {
        read.extend(Op::Match, &reference[at..=at]);
        while read.qualities.len() < read.bases.len() {
            read.qualities.push(next_quality(rng));
        }
        while variants.first().is_some_and(|variant| variant.position < at) {
            variants = &variants[1..];
        }
        let last = read.bases.len() - 1;
        let is_wrong = rng.next_u32() >> 8 < errors[usize::from(read.qualities[last])];
        let error = is_wrong.then(|| random_error(read.bases[last], rng));
        let variant = variants.first().filter(|variant| variant.position == at);
        at += 1;
        match error.as_ref().or(variant.map(|variant| &variant.change)) {
            Some(Change::Substitution(base)) => read.bases[last] = *base,
            Some(Change::Insertion(bases)) if at < end => read.extend(Op::Insert, bases),
            Some(Change::Deletion(length)) if at + length < end => {
                read.push(Op::Delete, *length);
                at += length;
            }
            _ => {}
        }
    }
}

fn random_error(base: u8, rng: &mut SmallRng) -> Change {
    let length = 1 + (0..5).take_while(|_| rng.random_bool(0.3)).count();
    match rng.random_range(0..12) {
        0..4 => Change::Substitution(mutate(base, rng)),
        4..7 => Change::Insertion((0..length).map(|_| random_base(rng)).collect()),
        _ => Change::Deletion(length),
    }
}
