//! Each sample's counts at the markers, added up. All sums are of integers, so their order does not matter.

use super::duplicates::Fingerprint;
use super::markers::{Chromosome, Markers, frequency};
use super::mixture::{self, Costs};
use crate::output::Row;
use crate::ploidy::Ploidy;
use crate::query::pack;
use crate::query::piece::Piece;
use serde::{Deserialize, Serialize};
use sluice_pileups::pileup::Counts;
use std::collections::BTreeSet;
use std::io::{self, Write};

/// With fewer reads, a heterozygote shows only one allele too often.
const MIN_READS: u64 = 8;
/// About the length of a read.
const SPOT_BASES: u64 = 150;

/// What some parts have.
#[derive(Default, Serialize, Deserialize)]
pub struct Totals {
    /// The samples' names and the job's sexes, which the first part gives.
    pub names: Vec<String>,
    pub sexes: Option<Ploidy>,
    /// The number of markers on the autosomes, on X and on Y.
    pub markers: [u64; 3],
    /// The spots that have a marker, on X and on Y. The markers of one spot have much the same reads.
    pub spots: [BTreeSet<u64>; 2],
    pub samples: Vec<SampleSums>,
}

/// What one sample has.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SampleSums {
    /// On the autosomes, on X and on Y.
    pub on: [Calls; 3],
    /// Her autosomal reads that have neither of a marker's alleles.
    pub other_reads: u64,
    /// Her called autosomal markers, but those at which nobody is seen to have the reference's allele. Then those
    /// of them at which all other samples' reads together give another genotype.
    pub contrast: [u64; 2],
    pub mixture: Costs,
    /// The same by the balance of her own two alleles alone, without the cohort's frequencies.
    pub balance: Costs,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Calls {
    pub depth: u64,
    /// The markers at which she has enough reads for a genotype.
    pub called: u64,
    pub heterozygous: u64,
}

impl Totals {
    /// Adds rows that come after its own.
    pub fn absorb(&mut self, other: Totals) {
        self.names.extend(other.names);
        self.sexes = self.sexes.take().or(other.sexes);
        add(&mut self.markers, &other.markers);
        self.spots.iter_mut().zip(other.spots).for_each(|(ours, theirs)| ours.extend(theirs));
        self.samples.resize(self.samples.len().max(other.samples.len()), SampleSums::default());
        for (ours, theirs) in self.samples.iter_mut().zip(&other.samples) {
            for (calls, more) in ours.on.iter_mut().zip(theirs.on) {
                calls.depth += more.depth;
                calls.called += more.called;
                calls.heterozygous += more.heterozygous;
            }
            ours.other_reads += theirs.other_reads;
            add(&mut ours.contrast, &theirs.contrast);
            add(&mut ours.mixture.0, &theirs.mixture.0);
            add(&mut ours.balance.0, &theirs.balance.0);
            ours.fingerprint.append(&theirs.fingerprint);
        }
    }

    fn add_row(&mut self, markers: &Markers, row: &Row<'_>) {
        let (info, chromosome) = (row.info(), Chromosome::of(row.contig));
        if chromosome == Chromosome::Mitochondrion
            || !Markers::include(Some(markers), (row.contig, row.position), row.change, &info)
        {
            return;
        }
        self.markers[chromosome as usize] += 1;
        self.samples.resize(row.counts.len(), SampleSums::default());
        let is_autosomal = chromosome == Chromosome::Autosome;
        if !is_autosomal {
            self.spots[usize::from(chromosome == Chromosome::Y)].insert(row.position / SPOT_BASES);
        }
        let (costs, identifies) =
            (mixture::Table::of(frequency(&info)), markers.identifies(row.position, &info));
        let (all_with, all_reads) = reads_of(&info.sums);
        for (sums, counts @ Counts { site, .. }) in self.samples.iter_mut().zip(row.counts) {
            let (with, reads) = reads_of(counts);
            let copies = copies_in(with, reads);
            let calls = &mut sums.on[chromosome as usize];
            calls.depth += site.depth;
            calls.called += u64::from(copies.is_some());
            calls.heterozygous += u64::from(copies == Some(1));
            if is_autosomal {
                sums.other_reads += site.depth.saturating_sub(reads);
                if copies.is_some() {
                    costs.add(with, reads, &mut sums.mixture);
                    mixture::Table::of_balance().add(with, reads, &mut sums.balance);
                    let others =
                        copies_in(all_with.saturating_sub(with), all_reads.saturating_sub(reads));
                    let differs = others.is_some() && others != copies;
                    add(
                        &mut sums.contrast,
                        &[differs || copies != Some(2), differs].map(u64::from),
                    );
                }
                if identifies {
                    sums.fingerprint.push(copies);
                }
            }
        }
    }
}

/// The reads with a marker's allele, and those with either of its two.
fn reads_of(counts @ Counts { site, .. }: &Counts) -> (u64, u64) {
    (counts.allele_reads(), counts.allele_reads() + site.reference[0] + site.reference[1])
}

/// The genotype that such reads suggest, if they are enough.
fn copies_in(with: u64, reads: u64) -> Option<u8> {
    (reads >= MIN_READS)
        .then(|| u8::from(20 * with > 3 * reads) + u8::from(20 * with >= 17 * reads))
}

fn add(sums: &mut [u64], more: &[u64]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}

/// Writes a part's [`Totals`], if it has any.
pub fn answer(piece: &Piece<'_>, markers: &Markers, out: &mut dyn Write) -> io::Result<()> {
    let mut all = Totals::default();
    if piece.preamble.is_some() {
        let (names, style) = piece.columns()?;
        all.sexes = style.of_samples(&names).genotypes;
        all.names = names.into_iter().map(String::from).collect();
    }
    piece.fold(
        |run| {
            let mut totals = Totals::default();
            run.for_each_row(&mut |row| {
                totals.add_row(markers, &row);
                Ok(())
            })?;
            Ok(totals)
        },
        |totals| {
            all.absorb(totals);
            Ok(())
        },
    )?;
    if all.names.is_empty() && all.samples.is_empty() { Ok(()) } else { out.write_all(&pack(&all)) }
}
