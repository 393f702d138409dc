//! Chooses the rows at which the samples are compared.
//!
//! A first round counts the candidates in each *stretch* of the genome, from `INFO` alone. The client then takes
//! evenly spaced stretches until it has enough. So few pileups are read, and the choice does not depend on how
//! the output is divided into parts.

use crate::output::Info;
use crate::query::pack;
use crate::query::piece::Piece;
use serde::{Deserialize, Serialize};
use sluice_pileups::pileup::Change;
use sluice_pileups::selection::checksum;
use sluice_pileups::window::WIDTH;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::RangeInclusive;

const STRETCH_BASES: u64 = 32 * WIDTH as u64;
/// So many markers are wanted on the autosomes, on X and on Y.
const WANTED: [(Chromosome, u64); 3] =
    [(Chromosome::Autosome, 10_000), (Chromosome::X, 3_000), (Chromosome::Y, 500)];
/// About so many of the autosomal ones make a sample's fingerprint.
const FINGERPRINT_MARKERS: u64 = 1024;
/// The longest of the pseudoautosomal regions at the ends of a human X or Y, in any assembly.
const PSEUDOAUTOSOMAL_BASES: [u64; 2] = [2_800_000, 400_000];
/// A shorter X or Y is not taken to have those.
const MIN_HUMAN_BASES: u64 = 50_000_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Chromosome {
    Autosome,
    X,
    Y,
    Mitochondrion,
}

impl Chromosome {
    pub fn of(contig: &str) -> Chromosome {
        match &*sluice_pileups::selection::plain_name(contig) {
            "X" => Chromosome::X,
            "Y" => Chromosome::Y,
            "MT" => Chromosome::Mitochondrion,
            _ => Chromosome::Autosome,
        }
    }
}

/// The allele's share of all samples' reads, which stands for its frequency.
pub fn frequency(info: &Info) -> f64 {
    info.sums.allele_reads() as f64 / info.sums.site.depth.max(1) as f64
}

pub fn is_candidate(change: &Change, info: &Info) -> bool {
    matches!(change, Change::Snv(_)) && frequency(info) >= 0.05
}

/// Whether people often differ there.
fn is_telling(info: &Info) -> bool {
    (0.1..=0.9).contains(&frequency(info))
}

/// The depth of all samples together, in steps of a half power of two.
fn level(info: &Info) -> u32 {
    u128::from(info.sums.site.depth.max(1)).pow(2).ilog2()
}

/// One part's candidates.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Survey {
    /// By contig, and then by stretch and level: how many there are, and how many are telling.
    counts: BTreeMap<String, BTreeMap<(u64, u32), [u64; 2]>>,
    /// In the first part, the lengths of X and Y.
    lengths: BTreeMap<String, u64>,
}

impl Survey {
    fn of(parts: Vec<Survey>) -> Survey {
        let mut all = Survey::default();
        parts.into_iter().for_each(|survey| all.absorb(survey));
        all
    }

    fn absorb(&mut self, other: Survey) {
        for (contig, counts) in other.counts {
            counts.into_iter().for_each(|(place, more)| self.add(&contig, place, more));
        }
        self.lengths.extend(other.lengths);
    }

    fn add(&mut self, contig: &str, place: (u64, u32), [all, telling]: [u64; 2]) {
        let counts = self.counts.entry(contig.into()).or_default().entry(place).or_default();
        *counts = [counts[0] + all, counts[1] + telling];
    }

    /// Each contig, stretch and level of one kind of chromosome, with its counts.
    fn on(&self, chromosome: Chromosome) -> impl Iterator<Item = ((&String, u64), u32, [u64; 2])> {
        let contigs =
            self.counts.iter().filter(move |(contig, _)| Chromosome::of(contig) == chromosome);
        contigs.flat_map(|(contig, counts)| {
            let [head, tail] = PSEUDOAUTOSOMAL_BASES;
            let length = self.lengths.get(contig).filter(|length| **length >= MIN_HUMAN_BASES);
            let own = length.map_or(0..u64::MAX, |length| {
                head.div_ceil(STRETCH_BASES)..(length - tail) / STRETCH_BASES
            });
            let counts = counts.iter().filter(move |((stretch, _), _)| own.contains(stretch));
            counts.map(move |(&(stretch, level), counts)| ((contig, stretch), level, *counts))
        })
    }

    /// The level at which the median read lies, of those at some levels. In an exome that is the targets', though most
    /// rows lie outside.
    fn usual_level(&self, chromosome: Chromosome, levels: RangeInclusive<u32>) -> Option<u32> {
        let mut reads = BTreeMap::<u32, f64>::new();
        for (_, level, [count, _]) in
            self.on(chromosome).filter(|(_, level, _)| levels.contains(level))
        {
            *reads.entry(level).or_default() += count as f64 * (f64::from(level) / 2.0).exp2();
        }
        let mut left = reads.values().sum::<f64>() / 2.0;
        reads.into_iter().find_map(|(level, reads)| {
            left -= reads;
            (left <= 0.0).then_some(level)
        })
    }
}

/// Writes a part's [`Survey`].
pub fn survey(piece: &Piece<'_>, out: &mut dyn Write) -> io::Result<()> {
    let header = crate::output::Header::without_samples(piece.preamble.clone().unwrap_or_default());
    let lengths = header.contigs().filter(|(name, _)| Chromosome::of(name) != Chromosome::Autosome);
    let mut all = Survey {
        lengths: lengths.map(|(name, length)| (name.into(), length)).collect(),
        ..Survey::default()
    };
    piece.fold(
        |run| {
            let mut found = Survey::default();
            run.for_each_row(&mut |row| {
                let info = row.info();
                if is_candidate(row.change, &info) {
                    found.add(
                        row.contig,
                        (row.position / STRETCH_BASES, level(&info)),
                        [1, is_telling(&info).into()],
                    );
                }
                Ok(())
            })?;
            Ok(found)
        },
        |found| {
            all.absorb(found);
            Ok(())
        },
    )?;
    if all.counts.is_empty() && all.lengths.is_empty() {
        Ok(())
    } else {
        out.write_all(&pack(&all))
    }
}

/// Which candidates are markers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Markers {
    stretches: BTreeMap<String, BTreeSet<u64>>,
    /// If present, they are not in those stretches, but in one of so many windows of the autosomes.
    window_step: Option<u64>,
    /// The levels that they may have on the autosomes, on X and on Y.
    levels: [RangeInclusive<u32>; 3],
    /// One in so many of the telling ones is in the fingerprints.
    fingerprint_step: u64,
}

impl Markers {
    /// There are none if the autosomes have no candidate.
    pub(super) fn choose(surveys: Vec<Survey>) -> Option<Markers> {
        let all = Survey::of(surveys);
        let mut markers = Markers::at_usual_level(&all)?;
        let mut telling = 0;
        for (chromosome, wanted) in WANTED {
            let usable = Vec::from_iter(
                all.on(chromosome).filter(|(_, level, _)| markers.allows(chromosome, *level)),
            );
            let step =
                (usable.iter().map(|(.., counts)| counts[0]).sum::<u64>() / wanted).max(1) as usize;
            for &((contig, stretch), _, counts) in
                usable.chunk_by(|one, next| one.0 == next.0).step_by(step).flatten()
            {
                markers.stretches.entry(contig.clone()).or_default().insert(stretch);
                telling += if chromosome == Chromosome::Autosome { counts[1] } else { 0 };
            }
        }
        Some(Markers { fingerprint_step: (telling / FINGERPRINT_MARKERS).max(1), ..markers })
    }

    /// Chooses about so many, and far apart. That takes more pileups, but relatives share only some long stretches.
    pub fn spread(surveys: Vec<Survey>, wanted: u64) -> Option<Markers> {
        let all = Survey::of(surveys);
        let markers = Markers::at_usual_level(&all)?;
        let usable = all
            .on(Chromosome::Autosome)
            .filter(|(_, level, _)| markers.allows(Chromosome::Autosome, *level));
        let candidates: u64 = usable.map(|(.., counts)| counts[0]).sum();
        Some(Markers { window_step: Some((candidates / wanted).max(1)), ..markers })
    }

    /// Far more reads than is usual mean a repeat that has collapsed, and far fewer a place that is off target. X and Y
    /// have usual levels of their own: men have half as many reads on X, and there may be few men to have any on Y.
    fn at_usual_level(all: &Survey) -> Option<Markers> {
        let usual = all.usual_level(Chromosome::Autosome, 0..=u32::MAX)?;
        let most = usual + 2;
        let levels_of = |chromosome, least: u32| {
            let own = all.usual_level(chromosome, least..=most).unwrap_or(usual);
            own.saturating_sub(3).max(least)..=most
        };
        Some(Markers {
            stretches: BTreeMap::new(),
            window_step: None,
            levels: [
                usual.saturating_sub(3)..=most,
                levels_of(Chromosome::X, usual.saturating_sub(5)),
                levels_of(Chromosome::Y, 0),
            ],
            fingerprint_step: 1,
        })
    }

    fn has_place(&self, contig: &str, position: u64) -> bool {
        let Some(step) = self.window_step else {
            let stretches = self.stretches.get(contig);
            return stretches.is_some_and(|chosen| chosen.contains(&(position / STRETCH_BASES)));
        };
        checksum(&(contig, (position - 1) / u64::from(WIDTH))).is_multiple_of(step)
            && Chromosome::of(contig) == Chromosome::Autosome
    }

    fn allows(&self, chromosome: Chromosome, level: u32) -> bool {
        self.levels.get(chromosome as usize).is_some_and(|levels| levels.contains(&level))
    }

    /// Whether a row is a marker, or a candidate if none have been chosen yet.
    pub fn include(
        markers: Option<&Markers>,
        (contig, position): (&str, u64),
        change: &Change,
        info: &Info,
    ) -> bool {
        is_candidate(change, info)
            && markers.is_none_or(|markers| {
                markers.has_place(contig, position)
                    && markers.allows(Chromosome::of(contig), level(info))
            })
    }

    /// Whether an autosomal marker is in the fingerprints.
    pub(super) fn identifies(&self, position: u64, info: &Info) -> bool {
        is_telling(info) && checksum(&position).is_multiple_of(self.fingerprint_step)
    }
}
