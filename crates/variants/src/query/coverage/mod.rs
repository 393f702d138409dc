//! Each sample's mean depth in some regions, and the share of their positions that reach some thresholds.
//! Or else the [`gaps`], in which it is too low.
//!
//! The depth is that of the counting rules, at every position and not only at rows. So the holders read
//! pileups, and only those of the windows that the regions touch. The client adds their integer sums up. It asks
//! about many regions in several rounds.

mod gaps;
mod pileups;
mod sums;
mod table;

pub use sums::answer;

use super::client::{ask_records, no_first_part, options_of};
use super::frame::Frame;
use super::series::for_each_in;
use super::{MAX_PLANNED_REGIONS, Query, Question};
use gaps::Covered;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Holders, JobId, Result};
use sluice_pileups::selection::{Region, Regions};
use sluice_pileups::window::undecodable;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const MAX_THRESHOLDS: usize = 16;
/// The most lines of an answer by region or by name. The client holds their sums in memory.
const MAX_LINES: usize = 10_000_000;

/// What `--coverage` asks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub thresholds: Vec<u64>,
    pub lines: Lines,
    /// How many of the regions earlier rounds have covered.
    pub skipped: usize,
}

/// What a sample has a line for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lines {
    /// All regions together.
    BySample,
    ByRegion,
    /// The union of the regions that have one name.
    ByName,
    /// Each stretch of such a union in which its depth is under this.
    Gaps(u64),
}

/// The regions of a plan.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Targets {
    /// In ascending order, and within their contigs. They overlap only if each gets lines of its own.
    regions: Vec<Region>,
    /// Each one's name, which may be empty. There are none unless the answer shows them.
    names: Vec<String>,
    contigs: BTreeMap<u32, String>,
    /// Whether more are left for another round.
    has_more: bool,
}

/// The [place](Coverage::places_of_lines) of a region in its round, and a sample's column.
type Cell = (u32, u32);

/// A part's answer is a series of these. A cell may be in any number of them.
#[derive(Serialize, Deserialize)]
enum Item {
    /// It comes before all others.
    Heading(Heading),
    /// Each cell has its sum of depths, and then its number of positions at each threshold.
    Sums(Vec<Cell>, Vec<u64>),
    /// Each has a range without a gap. Those of one cell ascend.
    Covered(Vec<Cell>, Vec<Range<u32>>),
}

/// What all samples have, by the places of the regions.
#[derive(Default)]
struct Found {
    sums: BTreeMap<usize, Vec<u64>>,
    covered: BTreeMap<usize, Vec<Covered>>,
}

fn add(sums: &mut Vec<u64>, more: &[u64]) {
    sums.resize(more.len(), 0);
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}

/// What only the first part says.
#[derive(Serialize, Deserialize)]
struct Heading {
    samples: Vec<String>,
    targets: Targets,
    is_regional: bool,
}

impl Coverage {
    /// This round's share of the regions that are asked for, of which some are `named`. If there are none, all contigs
    /// are meant.
    pub fn targets(
        &self,
        asked: &[Region],
        named: &[(Region, &str)],
        contigs: &[(&str, u64)],
        samples: usize,
    ) -> Result<Targets> {
        let whole =
            (0..contigs.len() as u32).map(|contig| Region { contig, start: 0, end: u32::MAX });
        let regions = if asked.is_empty() { whole.collect() } else { asked.to_vec() };
        let all = self.with_names(regions, named, contigs);
        let groups = match self.lines {
            Lines::BySample => 0,
            Lines::ByName => BTreeSet::from_iter(all.iter().map(|(_, name)| name)).len(),
            Lines::ByRegion | Lines::Gaps(_) => all.len(),
        };
        if self.thresholds.len() > MAX_THRESHOLDS {
            return Err(Failure::Input(format!("give {MAX_THRESHOLDS} --thresholds at most")));
        } else if groups * samples > MAX_LINES {
            return Err(Failure::Input(format!(
                "--by-region, --by-name and --gaps give {MAX_LINES} lines at most; ask for fewer regions or samples at a time"
            )));
        }
        let left = all.get(self.skipped..).unwrap_or_default();
        let (now, later) = left.split_at(left.len().min(MAX_PLANNED_REGIONS.get()));
        let names =
            now.iter().filter(|_| !named.is_empty()).map(|(_, name)| name.clone()).collect();
        let regions = now.iter().map(|(region, _)| *region).collect();
        Ok(Targets { names, has_more: !later.is_empty(), ..Targets::of(regions, contigs) })
    }

    /// The regions that are measured, in ascending order and each with its name.
    fn with_names(
        &self,
        regions: Vec<Region>,
        named: &[(Region, &str)],
        contigs: &[(&str, u64)],
    ) -> Vec<(Region, String)> {
        let has_name = BTreeSet::from_iter(named.iter().map(|(region, _)| *region));
        let others = regions.into_iter().filter(|region| !has_name.contains(region));
        let mut by_name = BTreeMap::from([("", Vec::from_iter(others))]);
        named.iter().for_each(|(region, name)| by_name.entry(name).or_default().push(*region));
        let mut all = Vec::new();
        for (name, regions) in by_name {
            let mut regions = Targets::within(regions, contigs).regions;
            if self.lines != Lines::ByRegion {
                regions = Regions::new(regions).iter().copied().collect();
            }
            all.extend(regions.into_iter().map(|region| (region, name.to_owned())));
        }
        all.sort_unstable();
        if self.lines == Lines::ByRegion {
            all.dedup_by(|(region, name), (kept, names)| {
                if region == kept {
                    *names += &format!("{}{name}", if names.is_empty() { "" } else { "," });
                }
                region == kept
            });
        }
        all
    }

    /// For each of some targets, the place of the first one that has its lines.
    fn places_of_lines(&self, targets: &Targets) -> Vec<usize> {
        let mut firsts = BTreeMap::new();
        let first_of = |place: usize| match self.lines {
            Lines::BySample => 0,
            Lines::ByName => *firsts.entry(targets.names.get(place)).or_insert(place),
            Lines::ByRegion | Lines::Gaps(_) => place,
        };
        (0..targets.regions.len()).map(first_of).collect()
    }

    /// How many sums each sample has.
    fn width(&self) -> usize {
        1 + self.thresholds.len()
    }

    /// Asks the holders, and makes the table.
    pub(super) fn ask(&self, holders: &mut dyn Holders, query: &Query) -> Result<Vec<Frame>> {
        // A plan has no room for long names, so each travels as its rank. Those sort alike.
        let names = Vec::from_iter(BTreeSet::from_iter(query.names.iter().map(|(_, name)| name)));
        let rank_of = |name| format!("{:09}", names.partition_point(|other| *other < name));
        let ranked = query.names.iter().map(|(region, name)| (region.clone(), rank_of(name)));
        let (mut heading, found) =
            self.ask_rounds(holders, &Query { names: ranked.collect(), ..query.clone() })?;
        let name_of = |rank: &str| Some(names.get(rank.parse::<usize>().ok()?)?.as_str());
        for ranks in heading.targets.names.iter_mut().filter(|ranks| !ranks.is_empty()) {
            let spelt = ranks.split(',').map(name_of).collect::<Option<Vec<_>>>();
            *ranks = spelt.ok_or_else(undecodable)?.join(",");
        }
        Ok(self.frames(&heading, found))
    }

    fn ask_rounds(&self, holders: &mut dyn Holders, query: &Query) -> Result<(Heading, Found)> {
        let mut found = Found::default();
        let mut heading = self.ask_round(holders, query, 0, &mut found)?;
        while heading.targets.has_more {
            let Targets { regions, names, contigs, has_more } = &mut heading.targets;
            let next = self.ask_round(holders, query, regions.len(), &mut found)?.targets;
            regions.extend(next.regions);
            names.extend(next.names);
            contigs.extend(next.contigs);
            *has_more = next.has_more;
        }
        let counted =
            if heading.is_regional { options_of(holders)?.prepared.0.regions } else { None };
        let name = |region| heading.targets.name(region);
        match counted {
            Some(counted) if query.regions.is_empty() && counted.count() > 0 => self.ask_rounds(
                holders,
                &Query { regions: counted.iter().map(name).collect(), ..query.clone() },
            ),
            Some(counted) if let Some(lack) = heading.targets.lack(&counted, holders.job()) => {
                Err(Failure::Input(lack))
            }
            _ => Ok((heading, found)),
        }
    }

    /// Adds the sums of the regions that follow those which are `skipped`.
    fn ask_round(
        &self,
        holders: &mut dyn Holders,
        query: &Query,
        skipped: usize,
        found: &mut Found,
    ) -> Result<Heading> {
        let question = Question::Coverage(Coverage { skipped, ..self.clone() });
        let query = Query { question, ..query.clone() };
        let answers = ask_records(holders, &query, "coverage needs the depth at every position")?;
        let (mut heading, width) = (None::<Heading>, self.width());
        for_each_in(&answers, |item| {
            let samples = heading.as_ref().map(|heading| heading.samples.len());
            match (item, samples) {
                (Item::Heading(first), _) => heading = Some(first),
                (_, None) => return Err(no_first_part()),
                (Item::Sums(cells, sums), Some(samples)) => {
                    for ((place, column), more) in cells.into_iter().zip(sums.chunks(width)) {
                        let all = found.sums.entry(skipped + place as usize);
                        let all = all.or_insert_with(|| vec![0; samples * width]);
                        let own = all.chunks_mut(width).nth(column as usize);
                        let own = own.ok_or_else(undecodable)?;
                        own.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
                    }
                }
                (Item::Covered(cells, ranges), Some(samples)) => {
                    for ((place, column), range) in cells.into_iter().zip(ranges) {
                        let all = found.covered.entry(skipped + place as usize);
                        let all = all.or_insert_with(|| vec![Covered::default(); samples]);
                        all.get_mut(column as usize).ok_or_else(undecodable)?.push(range);
                    }
                }
            }
            Ok(())
        })?;
        heading.ok_or_else(no_first_part)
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
        Targets::of(regions, contigs)
    }

    fn of(regions: Vec<Region>, contigs: &[(&str, u64)]) -> Targets {
        let numbers = BTreeSet::from_iter(regions.iter().map(|region| region.contig));
        let contigs =
            numbers.into_iter().map(|contig| (contig, contigs[contig as usize].0.into())).collect();
        Targets { regions, names: Vec::new(), contigs, has_more: false }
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
