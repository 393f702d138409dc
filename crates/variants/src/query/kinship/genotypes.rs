//! Every sample's genotypes at the markers, in two bits each, and what two samples share there.
//!
//! One bit says that a sample has the reference's allele, and one that it has the other. A missing call has neither.

use super::dropout::{Dropout, DropoutTable};
use crate::output::{AlleleCount, Caller, Header, Row};
use crate::query::piece::Piece;
use crate::query::quality::{Chromosome, Markers};
use crate::query::series::{for_each_in, write_item};
use rayon::iter::{IndexedParallelIterator, ParallelIterator};
use rayon::slice::ParallelSliceMut;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::selection::checksum;
use sluice_pileups::{Simd, Width};
use std::io::{self, Write};
use std::path::PathBuf;

/// With fewer reads, a heterozygote shows only one allele too often. `--min-depth` takes its place.
const MIN_DEPTH: u64 = 8;

/// Where a marker lies.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    /// The checksum of its name.
    pub contig: u64,
    pub position: u64,
}

impl Place {
    pub fn is_within(&self, bases: u64, other: &Place) -> bool {
        self.contig == other.contig && self.position.abs_diff(other.position) < bases
    }
}

/// Some of a part's markers.
#[derive(Default, Serialize, Deserialize)]
pub struct Stretch {
    /// Only the first has them.
    pub names: Vec<String>,
    /// Only the first has the length of all autosomes.
    pub genome_bases: u64,
    places: Vec<Place>,
    /// For each marker, the bits of four samples in a byte.
    markers: Vec<Vec<u8>>,
    /// Each sample's. Only a part's last stretch has them.
    dropouts: Vec<Dropout>,
}

impl Stretch {
    /// Adds a marker, given each sample's copies and depth if it is called.
    pub fn push(&mut self, place: Place, calls: &[Option<(u32, u64)>], table: &DropoutTable) {
        let mut bits = vec![0; calls.len().div_ceil(4)];
        self.dropouts.resize(calls.len(), Dropout::default());
        for (sample, call) in calls.iter().enumerate() {
            let Some((copies, depth)) = *call else { continue };
            bits[sample / 4] |=
                (u8::from(copies < 2) | u8::from(copies > 0) << 1) << (2 * (sample % 4));
            self.dropouts[sample].add(table.at(depth));
        }
        self.places.push(place);
        self.markers.push(bits);
    }

    fn add_dropouts(&mut self, more: &[Dropout]) {
        self.dropouts.resize(self.dropouts.len().max(more.len()), Dropout::default());
        self.dropouts.iter_mut().zip(more).for_each(|(sum, more)| sum.add(*more));
    }
}

/// Writes a part's stretches.
pub fn answer(piece: &Piece<'_>, markers: &Markers, out: &mut dyn Write) -> io::Result<()> {
    if let Some(preamble) = &piece.preamble {
        let names = piece.columns()?.0.into_iter().map(String::from).collect();
        let header = Header::without_samples(preamble.clone());
        let autosomes =
            header.contigs().filter(|(name, _)| Chromosome::of(name) == Chromosome::Autosome);
        let genome_bases = autosomes.map(|(_, length)| length).sum();
        write_item(&Stretch { names, genome_bases, ..Stretch::default() }, out)?;
    }
    let filter = &piece.plan.filters.calls;
    let least_depth = if filter.min_depth > 0 { filter.min_depth } else { MIN_DEPTH };
    let table = DropoutTable::of(filter);
    let mut last = Stretch::default();
    piece.fold(
        |run| {
            let mut stretch = Stretch::default();
            run.for_each_row(&mut |row| {
                if Markers::include(
                    Some(markers),
                    (row.contig, row.position),
                    row.change,
                    &row.info(),
                ) {
                    let place = Place { contig: checksum(&row.contig), position: row.position };
                    stretch.push(place, &calls_of(&row, least_depth), &table);
                }
                Ok(())
            })?;
            let dropouts = std::mem::take(&mut stretch.dropouts);
            let mut written = Vec::new();
            if !stretch.markers.is_empty() {
                write_item(&stretch, &mut written)?;
            }
            Ok((written, dropouts))
        },
        |(written, dropouts)| {
            last.add_dropouts(&dropouts);
            out.write_all(&written)
        },
    )?;
    if last.dropouts.is_empty() { Ok(()) } else { write_item(&last, out) }
}

fn calls_of(row: &Row<'_>, least_depth: u64) -> Vec<Option<(u32, u64)>> {
    let caller = Caller::of(row.change);
    let mut of_job = row.called();
    let calls = row.counts.iter().map(|counts| {
        // If the job has called no genotypes, all are taken to be diploid.
        let AlleleCount { copies, called } =
            of_job.next().unwrap_or_else(|| caller.count(counts, 2));
        (called == 2 && counts.site.depth >= least_depth).then_some((copies, counts.site.depth))
    });
    calls.collect()
}

pub struct Genotypes {
    pub names: Vec<String>,
    pub genome_bases: u64,
    pub places: Vec<Place>,
    /// Each sample's [`Dropout::odds`].
    dropouts: Vec<f64>,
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
    /// About how many more of each one's markers are heterozygous, but were not called so.
    pub dropped: [f64; 2],
}

impl Genotypes {
    /// Reads the parts' answers.
    pub fn read(answers: &[PathBuf]) -> Result<Genotypes> {
        let mut all = Stretch::default();
        for_each_in(answers, |stretch: Stretch| {
            all.add_dropouts(&stretch.dropouts);
            all.names.extend(stretch.names);
            all.genome_bases += stretch.genome_bases;
            all.places.extend(stretch.places);
            all.markers.extend(stretch.markers);
            Ok(())
        })?;
        if all.markers.iter().any(|bits| bits.len() != all.names.len().div_ceil(4)) {
            return Err(Failure::Fatal("the parts have different samples".into()));
        }
        Ok(Genotypes::of(all))
    }

    /// Turns the table from markers to samples.
    pub fn of(
        Stretch { names, genome_bases, places, markers, mut dropouts }: Stretch,
    ) -> Genotypes {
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
                        codes.rfold([0; 2], |[reference, other], code| {
                            [reference << 1 | code & 1, other << 1 | code >> 1 & 1]
                        });
                }
            }
        };
        bits.par_chunks_mut(SAMPLES_PER_TASK * 2 * words).enumerate().for_each(turn);
        dropouts.resize(names.len(), Dropout::default());
        let dropouts = dropouts.into_iter().map(Dropout::odds).collect();
        Genotypes { names, genome_bases, places, dropouts, words, bits }
    }

    /// A sample's copies of a marker's allele, if it is called.
    pub fn copies(&self, sample: usize, marker: usize) -> Option<u8> {
        let bit = |allele| {
            self.bits[(2 * sample + allele) * self.words + marker / 64] >> (marker % 64) & 1
        };
        [None, Some(0), Some(2), Some(1)][(bit(0) | bit(1) << 1) as usize]
    }

    pub fn compare(&self, one: usize, other: usize) -> Shared {
        let shared = self.count(one, other);
        let dropped = [(one, 0), (other, 1)]
            .map(|(sample, side)| self.dropouts[sample] * f64::from(shared.heterozygous[side]));
        Shared { dropped, ..shared }
    }

    fn count(&self, one: usize, other: usize) -> Shared {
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
