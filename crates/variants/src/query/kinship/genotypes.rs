//! Every sample's genotypes at the markers, in two bits each, and what two samples share there.
//!
//! One bit says that a sample has the reference's allele, and one that it has the other. A missing call has neither.

use crate::output::{AlleleCount, Caller, Row};
use crate::query::piece::Piece;
use crate::query::quality::Markers;
use crate::query::series::{for_each_in, write_item};
use rayon::iter::{IndexedParallelIterator, ParallelIterator};
use rayon::slice::ParallelSliceMut;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::{Simd, Width};
use std::io::{self, Write};
use std::path::PathBuf;

/// With fewer reads, a heterozygote shows only one allele too often. `--min-depth` takes its place.
const MIN_DEPTH: u64 = 8;

/// Some of a part's markers.
#[derive(Default, Serialize, Deserialize)]
struct Stretch {
    /// Only the first has them.
    names: Vec<String>,
    /// For each marker, the bits of four samples in a byte.
    markers: Vec<Vec<u8>>,
}

/// Writes a part's stretches.
pub fn answer(piece: &Piece<'_>, markers: &Markers, out: &mut dyn Write) -> io::Result<()> {
    if piece.preamble.is_some() {
        let names = piece.columns()?.0.into_iter().map(String::from).collect();
        write_item(&Stretch { names, markers: Vec::new() }, out)?;
    }
    let least = Some(piece.plan.filters.calls.min_depth).filter(|depth| *depth > 0);
    piece.fold(
        |run| {
            let (mut stretch, mut written) = (Stretch::default(), Vec::new());
            run.for_each_row(&mut |row| {
                if Markers::include(
                    Some(markers),
                    (row.contig, row.position),
                    row.change,
                    &row.info(),
                ) {
                    stretch.markers.push(bits_of(&row, least.unwrap_or(MIN_DEPTH)));
                }
                Ok(())
            })?;
            if !stretch.markers.is_empty() {
                write_item(&stretch, &mut written)?;
            }
            Ok(written)
        },
        |written| out.write_all(&written),
    )
}

fn bits_of(row: &Row<'_>, least_depth: u64) -> Vec<u8> {
    let caller = Caller::of(row.change);
    let (mut of_job, mut bits) = (row.called(), vec![0; row.counts.len().div_ceil(4)]);
    for (sample, counts) in row.counts.iter().enumerate() {
        // If the job has called no genotypes, all are taken to be diploid.
        let AlleleCount { copies, called } =
            of_job.next().unwrap_or_else(|| caller.count(counts, 2));
        if called == 2 && counts.site.depth >= least_depth {
            bits[sample / 4] |=
                (u8::from(copies < 2) | u8::from(copies > 0) << 1) << (2 * (sample % 4));
        }
    }
    bits
}

pub struct Genotypes {
    pub names: Vec<String>,
    /// How many words 64 markers at a time take.
    words: usize,
    /// For each sample, its words for the reference's allele and then those for the other.
    bits: Vec<u64>,
}

/// What two samples have at the markers where both are called.
#[derive(Clone, Copy, Default)]
pub struct Shared {
    pub markers: u32,
    /// Where each of them is heterozygous.
    pub heterozygous: [u32; 2],
    pub both_heterozygous: u32,
    /// Where they have no allele in common.
    pub opposite: u32,
}

impl Genotypes {
    /// Reads the parts' answers.
    pub fn read(answers: &[PathBuf]) -> Result<Genotypes> {
        let (mut names, mut markers) = (Vec::new(), Vec::new());
        for_each_in(answers, |stretch: Stretch| {
            names.extend(stretch.names);
            markers.extend(stretch.markers);
            Ok(())
        })?;
        if markers.iter().any(|bits| bits.len() != names.len().div_ceil(4)) {
            return Err(Failure::Fatal("the parts have different samples".into()));
        }
        Ok(Genotypes::of(names, &markers))
    }

    /// Turns the table from markers to samples.
    pub fn of(names: Vec<String>, markers: &[Vec<u8>]) -> Genotypes {
        /// So many samples have a line of the processor's cache in each marker.
        const SAMPLES_PER_TASK: usize = 256;
        let words = markers.len().div_ceil(64).max(1);
        let mut bits = vec![0u64; names.len() * 2 * words];
        let turn = |(task, some): (usize, &mut [u64])| {
            for (word, sixty_four) in markers.chunks(64).enumerate() {
                for (own, sample) in some.chunks_mut(2 * words).zip(task * SAMPLES_PER_TASK..) {
                    let codes = sixty_four
                        .iter()
                        .map(|all| u64::from(all[sample / 4] >> (2 * (sample % 4))));
                    [own[word], own[words + word]] =
                        codes.fold([0; 2], |[reference, other], code| {
                            [reference << 1 | code & 1, other << 1 | code >> 1 & 1]
                        });
                }
            }
        };
        bits.par_chunks_mut(SAMPLES_PER_TASK * 2 * words).enumerate().for_each(turn);
        Genotypes { names, words, bits }
    }

    pub fn compare(&self, one: usize, other: usize) -> Shared {
        let [one, other] =
            [one, other].map(|sample| &self.bits[sample * 2 * self.words..][..2 * self.words]);
        #[cfg(target_arch = "x86_64")]
        if Simd::chosen().width() >= Width::Avx2 {
            // SAFETY: a `Simd` has only a width that the processor has.
            return unsafe { compare_with_avx2(one, other) };
        }
        compare(one, other)
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
fn compare_with_avx2(one: &[u64], other: &[u64]) -> Shared {
    compare(one, other)
}

#[inline(always)]
fn compare(one: &[u64], other: &[u64]) -> Shared {
    fn words(both: &[u64]) -> impl Iterator<Item = (&u64, &u64)> {
        let (reference, allele) = both.split_at(both.len() / 2);
        reference.iter().zip(allele)
    }
    let mut shared = Shared::default();
    for ((our_reference, our_allele), (their_reference, their_allele)) in
        words(one).zip(words(other))
    {
        let called = (our_reference | our_allele) & (their_reference | their_allele);
        let in_common = [our_reference & their_reference, our_allele & their_allele];
        shared.markers += called.count_ones();
        shared.heterozygous[0] += (called & our_reference & our_allele).count_ones();
        shared.heterozygous[1] += (called & their_reference & their_allele).count_ones();
        shared.both_heterozygous += (in_common[0] & in_common[1]).count_ones();
        shared.opposite += (called & !(in_common[0] | in_common[1])).count_ones();
    }
    shared
}
