//! The expected answer: the default rules of `docs/reference/counting.md`, applied base by base to each read
//! as it is made. It is meant to be too plain to be wrong, and never sees a BAM file.

use crate::genome::Genome;
use crate::library::flag;
use crate::sequencer::{Op, Read};
use rayon::prelude::*;
use std::borrow::Borrow;
use std::collections::{BTreeSet, HashMap};

const EXCLUDED_FLAGS: u16 = 0x704;
const MIN_BASE_QUALITY: u8 = 13;

/// An allele. The fields are in the order that sorts a VCF's rows.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Allele {
    pub contig: usize,
    /// Counted from 0.
    pub position: usize,
    pub reference: Vec<u8>,
    pub alternative: Vec<u8>,
}

/// Reads on the forward and on the reverse strand. The hottest site has a tenth of what 16 bits can
/// hold.
type Strands = [u16; 2];

#[derive(Clone, Copy, Default)]
struct Site {
    depth: u16,
    reference: Strands,
}

/// One sample's counts at every position of the genome.
pub struct Pileup {
    sites: Vec<Vec<Site>>,
    alleles: HashMap<Allele, Strands>,
}

impl Pileup {
    pub fn new(genome: &Genome) -> Self {
        let sites =
            genome.contigs.iter().map(|contig| vec![Site::default(); contig.bases.len()]).collect();
        Self { sites, alleles: HashMap::new() }
    }

    pub fn add(&mut self, read: &Read, contig: usize, reference: &[u8]) {
        if read.placement.flags & EXCLUDED_FLAGS != 0 {
            return;
        }
        let strand = usize::from(read.placement.flags & flag::REVERSE != 0);
        let sites = &mut self.sites[contig];
        let mut support = |position, from: &[u8], to: &[u8]| {
            let allele =
                Allele { contig, position, reference: from.into(), alternative: to.into() };
            self.alleles.entry(allele).or_default()[strand] += 1;
        };
        let counts =
            |offset: usize| read.qualities.get(offset).is_some_and(|&it| it >= MIN_BASE_QUALITY);
        let (mut position, mut offset) = (read.placement.position as usize, 0);
        for (index, &(op, length)) in read.cigar.iter().enumerate() {
            for left in (0..length).rev() {
                if matches!(op, Op::Match | Op::Delete) && counts(offset) {
                    sites[position].depth += 1;
                }
                if op == Op::Match && counts(offset) {
                    let (base, anchor) = (read.bases[offset], reference[position]);
                    if base != anchor && base != b'N' {
                        support(position, &[anchor], &[base]);
                    }
                    match read.cigar.get(index + 1).filter(|_| left == 0) {
                        Some(&(Op::Insert, n)) => {
                            support(
                                position,
                                &[anchor],
                                &[&[anchor], &read.bases[offset + 1..][..n]].concat(),
                            );
                        }
                        Some(&(Op::Delete, n)) => {
                            support(position, &reference[position..][..=n], &[anchor])
                        }
                        _ => sites[position].reference[strand] += u16::from(base == anchor),
                    }
                }
                position += usize::from(matches!(op, Op::Match | Op::Delete));
                offset += usize::from(op != Op::Delete);
            }
        }
    }

    fn cell(&self, allele: &Allele) -> Cell {
        let Site { depth, reference } = self.sites[allele.contig][allele.position];
        let alternative = self.alleles.get(allele).copied().unwrap_or_default();
        Cell {
            depth: depth.into(),
            reference: reference.map(u32::from),
            alternative: alternative.map(u32::from),
        }
    }
}

/// What one sample, or the whole cohort, has for one allele.
#[derive(Clone, Copy, Default)]
pub struct Cell {
    pub depth: u32,
    pub reference: [u32; 2],
    pub alternative: [u32; 2],
}

/// Every allele that has earned a row, in order, with the cell of each pileup.
pub fn table(
    pileups: &[impl Borrow<Pileup> + Sync],
    min_alt_reads: u16,
) -> impl ParallelIterator<Item = (&Allele, Vec<Cell>)> {
    let alleles: BTreeSet<&Allele> = pileups
        .par_iter()
        .flat_map_iter(|pileup| &pileup.borrow().alleles)
        .filter(|(_, [forward, reverse])| forward + reverse >= min_alt_reads)
        .map(|(allele, _)| allele)
        .collect();
    alleles
        .into_par_iter()
        .map(|allele| (allele, pileups.iter().map(|pileup| pileup.borrow().cell(allele)).collect()))
}
