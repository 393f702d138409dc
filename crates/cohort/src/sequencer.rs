//! Gives a placed read its bases, its alignment, its qualities and its errors.
//!
//! Qualities come in the eight bins of a HiSeq X. They vary from read to read, fall towards a
//! read's end and come in bad stretches; and a base is wrong exactly as often as its quality says.
//! Unbinned qualities are drawn in the same way, and then spread over the levels around their bin.
//! A NovaSeq's are better, and are merged into four bins.

use crate::genome::{Change, Contig, Variant, mutate, random_base};
use crate::library::{Placement, flag};
use crate::{Platform, nanopore};
use rand::{Rng, RngCore, rngs::SmallRng};

const BEST_QUALITY: u8 = 41;
/// The other qualities, each with its weight among them. Quality 2 is a base that was not called.
const LESSER_QUALITIES: [(u8, usize); 6] =
    [(37, 38), (32, 21), (27, 13), (22, 10), (12, 13), (8, 5)];
const NO_CALL: u8 = 2;
/// How many degrees of trouble a cycle can be in.
const GRADES: usize = 32;
const CLIPPED_SHARE: f64 = 0.04;
/// The share of reads in which the polymerase slipped by a base.
const SLIPPED_SHARE: f64 = 0.003;

/// A CIGAR operation, numbered as in BAM.
#[derive(Clone, Copy, PartialEq)]
pub enum Op {
    Match = 0,
    Insert = 1,
    Delete = 2,
    Clip = 4,
}

/// An aligned read, on the reference's strand.
#[derive(Default)]
pub struct Read {
    pub placement: Placement,
    /// No operation is empty, or of its neighbour's kind.
    pub cigar: Vec<(Op, usize)>,
    pub bases: Vec<u8>,
    pub qualities: Vec<u8>,
    /// The length of its mate, if it has an `MC` tag, as reads of recent years do.
    pub mate_bases: Option<usize>,
}

impl Read {
    pub fn push(&mut self, op: Op, length: usize) {
        match self.cigar.last_mut() {
            _ if length == 0 => {}
            Some((last, sum)) if *last == op => *sum += length,
            _ => self.cigar.push((op, length)),
        }
    }

    pub fn extend(&mut self, op: Op, bases: &[u8]) {
        self.push(op, bases.len());
        self.bases.extend_from_slice(bases);
    }

    /// Adds bases that align nowhere, up to a length of `until`.
    pub fn clip(&mut self, until: usize, rng: &mut SmallRng) {
        self.push(Op::Clip, until - self.bases.len());
        self.bases.resize_with(until, || random_base(rng));
    }
}

pub struct Sequencer {
    platform: Platform,
    /// For each grade, 256 equally likely qualities.
    qualities: [[u8; 256]; GRADES],
    /// For each quality, the chance of a wrong base in 2²⁴.
    errors: [u32; 256],
    read: Read,
}

impl Sequencer {
    pub fn new(platform: Platform) -> Self {
        let lesser: Vec<u8> =
            LESSER_QUALITIES.iter().flat_map(|&(it, weight)| vec![it; weight]).collect();
        let qualities = std::array::from_fn(|grade| {
            let share = if has_four_bins(platform) { 5 + 4 * grade } else { 14 + 7 * grade };
            std::array::from_fn(|draw| {
                *lesser.get(draw * lesser.len() / share).unwrap_or(&BEST_QUALITY)
            })
        });
        let errors = std::array::from_fn(|quality| {
            (10f64.powf(quality as f64 / -10.0) * 16_777_216.0) as u32
        });
        Self { platform, qualities, errors, read: Read::default() }
    }

    /// Reads `haplotype` of `contig` at `placement`.
    pub fn sequence(
        &mut self,
        contig: &Contig,
        haplotype: &[&Variant],
        placement: Placement,
        rng: &mut SmallRng,
    ) -> &Read {
        let read = &mut self.read;
        read.placement = placement;
        read.cigar.clear();
        read.bases.clear();
        let Some(read_bases) = self.platform.paired_bases() else {
            nanopore::sequence(self.platform, read, &contig.bases, haplotype, &self.errors, rng);
            return &self.read;
        };
        read.mate_bases = has_four_bins(self.platform).then_some(read_bases);
        if placement.flags & flag::UNMAPPED == 0 {
            align(read, &contig.bases, haplotype, read_bases, rng);
        } else {
            read.bases.resize_with(read_bases, || random_base(rng));
        }
        self.call(rng);
        &self.read
    }

    fn call(&mut self, rng: &mut SmallRng) {
        let Read { placement, bases, qualities, .. } = &mut self.read;
        let read_bases = bases.len();
        let second = usize::from(placement.flags & flag::SECOND != 0);
        let trouble = (rng.random::<f64>().powi(4) * 14.0) as usize + 2 * second;
        let reverse = placement.flags & flag::REVERSE != 0;
        qualities.resize(read_bases, 0);
        let mut stumble = 0;
        for cycle in 0..read_bases {
            let at = if reverse { read_bases - 1 - cycle } else { cycle };
            let draw = rng.next_u64();
            let grade =
                trouble + cycle * cycle * (6 + trouble) / (read_bases * read_bases) + stumble;
            let mut quality = self.qualities[grade.min(GRADES - 1)][usize::from(draw as u8)];
            stumble = usize::from(BEST_QUALITY - quality) / 3;
            if self.platform == Platform::Unbinned {
                let width = if quality == LESSER_QUALITIES[3].0 { 10 } else { 6 };
                quality -= ((draw >> 8) as u16 % width) as u8;
            }
            if has_four_bins(self.platform) {
                quality = match quality {
                    BEST_QUALITY => 37,
                    30.. => 25,
                    _ => 11,
                };
            }
            qualities[at] = quality;
            if ((draw >> 40) as u32) < self.errors[usize::from(quality)] {
                bases[at] = mutate(bases[at], rng);
            }
        }
        if rng.random_bool(0.005) {
            let at = rng.random_range(0..read_bases);
            (bases[at], qualities[at]) = (b'N', NO_CALL);
        }
    }
}

fn has_four_bins(platform: Platform) -> bool {
    matches!(platform, Platform::Novaseq | Platform::Novaseq250)
}

/// Copies the haplotype into the read. As with an aligner, an indel too near the end becomes a soft
/// clip.
fn align(
    read: &mut Read,
    reference: &[u8],
    haplotype: &[&Variant],
    read_bases: usize,
    rng: &mut SmallRng,
) {
    let mut clip =
        || if rng.random_bool(CLIPPED_SHARE / 2.0) { rng.random_range(1..60) } else { 0 };
    let (head, end) = (clip(), read_bases - clip());
    read.clip(head, rng);

    let mut at = read.placement.position as usize;
    let slip = rng.random_bool(SLIPPED_SHARE).then(|| {
        let position = at + rng.random_range(0..read_bases);
        let change = if rng.random() {
            Change::Deletion(1)
        } else {
            Change::Insertion(vec![random_base(rng)])
        };
        Variant { position, change, frequency: 0.0 }
    });
    let ahead = &haplotype[haplotype.partition_point(|variant| variant.position < at)..];
    let (before, after) = ahead.split_at(match &slip {
        Some(slip) => ahead.partition_point(|variant| variant.position <= slip.position),
        None => 0,
    });
    for variant in before.iter().copied().chain(&slip).chain(after.iter().copied()) {
        let Some(gap) = variant.position.checked_sub(at) else { continue };
        if read.bases.len() + gap >= end || variant.position + 2 >= reference.len() {
            break;
        }
        read.extend(Op::Match, &reference[at..=variant.position]);
        at = variant.position + 1;
        let room = (end - read.bases.len()).saturating_sub(5);
        match &variant.change {
            Change::Substitution(base) => {
                *read.bases.last_mut().expect("the anchor was added") = *base
            }
            Change::Insertion(bases) if bases.len() < room => read.extend(Op::Insert, bases),
            Change::Deletion(length) if room > 0 => {
                read.push(Op::Delete, *length);
                at += length;
            }
            _ => return read.clip(read_bases, rng),
        }
    }
    read.extend(Op::Match, &reference[at..reference.len().min(at + end - read.bases.len())]);
    read.clip(read_bases, rng);
}
