//! Each sample's mean depth in some regions, and the share of their positions that reach some thresholds.
//!
//! The depth is that of the counting rules, at every position and not only at rows. So the holders read
//! pileups, and only those of the windows that the regions touch. The client adds their integer sums up. It asks
//! about many regions in several rounds.

mod sums;

pub use sums::answer;

use super::client::{ask_records, options_of};
use super::frame::{Frame, Kind, Value};
use super::{MAX_PLANNED_REGIONS, Query, Question, read_packed};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Holders, JobId, Result};
use sluice_pileups::selection::{Region, Regions};
use std::collections::{BTreeMap, BTreeSet};

const MAX_THRESHOLDS: usize = 16;
/// The most lines of an answer by region. The client holds their sums in memory.
const MAX_LINES: usize = 10_000_000;

/// What `--coverage` asks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub thresholds: Vec<u64>,
    pub is_by_region: bool,
    /// How many of the regions earlier rounds have covered.
    pub skipped: usize,
}

/// The regions of a plan.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Targets {
    /// In ascending order, and within their contigs. They overlap only if each gets lines of its own.
    regions: Vec<Region>,
    contigs: BTreeMap<u32, String>,
    /// Whether more are left for another round.
    has_more: bool,
}

/// One part's answer.
#[derive(Serialize, Deserialize)]
struct PartSums {
    heading: Option<Heading>,
    /// By the region's place, or all under 0. Each sample has her sum of depths, and then her number of
    /// positions at each threshold.
    sums: BTreeMap<usize, Vec<u64>>,
}

/// What only the first part says.
#[derive(Serialize, Deserialize)]
struct Heading {
    samples: Vec<String>,
    targets: Targets,
    is_regional: bool,
}

impl Coverage {
    /// This round's share of the regions that are asked for. If there are none, all contigs are meant.
    pub fn targets(
        &self,
        asked: &[Region],
        contigs: &[(&str, u64)],
        samples: usize,
    ) -> Result<Targets> {
        let whole =
            (0..contigs.len() as u32).map(|contig| Region { contig, start: 0, end: u32::MAX });
        let regions = if asked.is_empty() { whole.collect() } else { asked.to_vec() };
        let mut targets = Targets::within(regions, contigs);
        if self.thresholds.len() > MAX_THRESHOLDS {
            return Err(Failure::Input(format!("give {MAX_THRESHOLDS} --thresholds at most")));
        } else if !self.is_by_region {
            targets.regions = Regions::new(targets.regions).iter().copied().collect();
        } else if targets.regions.len() * samples > MAX_LINES {
            return Err(Failure::Input(format!(
                "--by-region gives {MAX_LINES} lines at most; ask for fewer regions or samples at a time"
            )));
        }
        let left = targets.regions.get(self.skipped..).unwrap_or_default();
        let (now, later) = left.split_at(left.len().min(MAX_PLANNED_REGIONS));
        Ok(Targets { has_more: !later.is_empty(), ..Targets::within(now.into(), contigs) })
    }

    /// How many sums each sample has.
    fn width(&self) -> usize {
        1 + self.thresholds.len()
    }

    /// Asks the holders, and makes the table.
    pub(super) fn ask(&self, holders: &mut dyn Holders, query: &Query) -> Result<Vec<Frame>> {
        let mut sums = BTreeMap::new();
        let mut heading = self.ask_round(holders, query, 0, &mut sums)?;
        while heading.targets.has_more {
            let Targets { regions, contigs, has_more } = &mut heading.targets;
            let next = self.ask_round(holders, query, regions.len(), &mut sums)?.targets;
            regions.extend(next.regions);
            contigs.extend(next.contigs);
            *has_more = next.has_more;
        }
        let counted =
            if heading.is_regional { options_of(holders)?.prepared.0.regions } else { None };
        let name = |region| heading.targets.name(region);
        match counted {
            Some(counted) if query.regions.is_empty() && counted.count() > 0 => self.ask(
                holders,
                &Query { regions: counted.iter().map(name).collect(), ..query.clone() },
            ),
            Some(counted) if let Some(lack) = heading.targets.lack(&counted, holders.job()) => {
                Err(Failure::Input(lack))
            }
            _ => Ok(self.frames(&heading, &sums)),
        }
    }

    /// Adds the sums of the regions that follow those which are `skipped`.
    fn ask_round(
        &self,
        holders: &mut dyn Holders,
        query: &Query,
        skipped: usize,
        sums: &mut BTreeMap<usize, Vec<u64>>,
    ) -> Result<Heading> {
        let question = Question::Coverage(Coverage { skipped, ..self.clone() });
        let (query, mut heading) = (Query { question, ..query.clone() }, None);
        for path in ask_records(holders, &query, "coverage needs the depth at every position")? {
            let part: PartSums = read_packed(&path)?;
            heading = heading.or(part.heading);
            for (place, more) in part.sums {
                let place = if self.is_by_region { skipped + place } else { 0 };
                let so_far = sums.entry(place).or_insert_with(|| vec![0; more.len()]);
                so_far.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
            }
        }
        heading.ok_or_else(|| Failure::Fatal("the first part has not answered".into()))
    }

    fn frames(
        &self,
        Heading { samples, targets, .. }: &Heading,
        sums: &BTreeMap<usize, Vec<u64>>,
    ) -> Vec<Frame> {
        let place = [("chrom", Kind::Text), ("start", Kind::Integer), ("end", Kind::Integer)];
        let columns = place.into_iter().filter(|_| self.is_by_region);
        let columns = columns.chain([
            ("sample", Kind::Text),
            ("bases", Kind::Integer),
            ("mean_depth", Kind::Float),
        ]);
        let shares = self.thresholds.iter().map(|depth| (format!("share_{depth}x"), Kind::Float));
        let columns =
            Vec::from_iter(columns.map(|(title, kind)| (title.to_owned(), kind)).chain(shares));
        let nothing = &vec![0; samples.len() * self.width()];
        let groups =
            targets.regions.chunks(if self.is_by_region { 1 } else { usize::MAX }).enumerate();
        let lines = groups.flat_map(|(number, regions)| {
            let bases: u64 =
                regions.iter().map(|region| u64::from(region.end - region.start)).sum();
            let Region { contig, start, end } = regions[0];
            let place = [
                Value::Text(&targets.contigs[&contig]),
                Value::Integer(start.into()),
                Value::Integer(end.into()),
            ];
            samples.iter().zip(sums.get(&number).unwrap_or(nothing).chunks(self.width())).map(
                move |(sample, sums)| {
                    // A window without reads has no pileup, but its positions reach a depth of 0 too.
                    let reaching = self.thresholds.iter().zip(&sums[1..]);
                    let reaching =
                        reaching.map(move |(least, sum)| if *least == 0 { bases } else { *sum });
                    let means = [sums[0]]
                        .into_iter()
                        .chain(reaching)
                        .map(move |sum| Value::Float(sum as f64 / bases as f64));
                    let place = place.into_iter().filter(|_| self.is_by_region);
                    place.chain([Value::Text(sample), Value::Integer(bases)]).chain(means)
                },
            )
        });
        Frame::series(&columns, lines)
    }
}

impl Targets {
    /// Cuts some regions to their contigs.
    pub fn within(mut regions: Vec<Region>, contigs: &[(&str, u64)]) -> Targets {
        for Region { contig, end, .. } in &mut regions {
            *end = contigs[*contig as usize].1.min((*end).into()) as u32;
        }
        regions.retain(|region| region.start < region.end);
        regions.sort_unstable();
        regions.dedup();
        let numbers = BTreeSet::from_iter(regions.iter().map(|region| region.contig));
        let contigs =
            numbers.into_iter().map(|contig| (contig, contigs[contig as usize].0.into())).collect();
        Targets { regions, contigs, has_more: false }
    }

    pub fn joined(&self) -> Regions {
        Regions::new(self.regions.clone())
    }

    pub fn contig_numbers(&self) -> BTreeMap<&str, u32> {
        self.contigs.iter().map(|(number, name)| (name.as_str(), *number)).collect()
    }

    /// The first of which nothing is counted.
    pub fn untouched(&self, counted: &Regions) -> Option<&Region> {
        let mut all = self.regions.iter();
        all.find(|region| !counted.overlaps(region.contig, region.start.into()..region.end.into()))
    }

    pub fn is_empty(&self) -> bool {
        self.regions.is_empty()
    }

    fn name(&self, Region { contig, start, end }: &Region) -> String {
        format!("{{{}}}:{}-{end}", self.contigs[contig], start + 1)
    }

    /// Says so if a job with these regions has not counted all of them.
    pub fn lack(&self, counted: &Regions, job: JobId) -> Option<String> {
        let region = self
            .name(self.untouched(counted).or(self.first_outside(counted))?)
            .replace(['{', '}'], "");
        Some(format!(
            "job {job} has not counted all of {region}; keep to its regions, or ask another job"
        ))
    }

    fn first_outside(&self, counted: &Regions) -> Option<&Region> {
        self.regions.iter().find(|&&Region { contig, start, end }| {
            let around = counted.first_from((contig, start.into()));
            around.is_none_or(|around| {
                around.contig != contig || around.start > start || around.end < end
            })
        })
    }
}
