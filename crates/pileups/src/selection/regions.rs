//! The parts of the genome that a job is restricted to.

use super::passed_over::{OR_SKIP, PassedOver, no_region_left, warning_of_empty};
use super::region_files::{RegionLine, for_each_region};
use super::{beyond_contig, parse_known_regions, parse_regions, unknown_contig};
use crate::reference::Reference;
use crate::window::Window;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};
use std::path::{Path, PathBuf};

/// Positions from `start` up to `end`, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Region {
    /// Its index among the reference's contigs.
    pub contig: u32,
    /// The first position, counted from 0.
    pub start: u32,
    /// The position just past the last.
    pub end: u32,
}

impl Region {
    /// Refuses one that begins beyond its contig, since no row there would pass for "nobody has it".
    fn checked(self, reference: &Reference) -> std::result::Result<Region, String> {
        let contig = &reference.contigs()[self.contig as usize];
        beyond_contig((&contig.name, contig.length), self.start.into()).map_or(Ok(self), Err)
    }
}

/// Sorted regions, none of them empty, overlapping or adjacent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Regions(Vec<Region>);

impl Regions {
    /// Covers the same positions as these, which may be in any order.
    pub fn new(mut regions: Vec<Region>) -> Regions {
        regions.retain(|region| region.start < region.end);
        regions.sort_unstable();
        Regions(regions).merge_within(0)
    }

    /// Every contig from end to end.
    pub fn whole(reference: &Reference) -> Regions {
        let lengths =
            reference.contigs().iter().map(|contig| contig.length.try_into().unwrap_or(u32::MAX));
        Regions::new(
            lengths.zip(0..).map(|(end, contig)| Region { contig, start: 0, end }).collect(),
        )
    }

    /// The union of the values of `--regions`, and the warnings. Each names a file, or else is a list of regions.
    pub fn from_arguments(
        arguments: &[PathBuf],
        reference: &Reference,
        skips_unknown: bool,
    ) -> Result<(Regions, Vec<String>)> {
        let contig_id = |name: &str| reference.contig_id(name.as_bytes());
        let mut regions = Vec::new();
        let mut unknown = PassedOver::default();
        let mut empty = 0;
        for argument in arguments {
            let text = argument.to_string_lossy();
            if is_file(argument) {
                if parse_regions(&text, contig_id).is_ok() {
                    return Err(Regions::both_a_file_and_a_region(&text));
                }
                empty += for_each_region(
                    argument,
                    skips_unknown,
                    |RegionLine { contig, start, end, .. }| {
                        match contig_id(&contig) {
                            Some(contig) => {
                                regions.push(Region { contig, start, end }.checked(reference)?)
                            }
                            None if skips_unknown => unknown.add(&contig),
                            None => return Err(format!("{}, {OR_SKIP}", unknown_contig(&contig))),
                        }
                        Ok(())
                    },
                )?;
                continue;
            }
            let refuse = |why| Failure::Input(format!("--regions {text}: {why}"));
            let parsed =
                parse_known_regions(&text, contig_id, skips_unknown.then_some(&mut unknown));
            for region in
                parsed.map_err(|why| refuse(format!("there is no such file, and {why}")))?
            {
                regions.push(region.checked(reference).map_err(refuse)?);
            }
        }
        let warnings =
            Vec::from_iter(unknown.warning_of_regions().into_iter().chain(warning_of_empty(empty)));
        if regions.is_empty() && !warnings.is_empty() {
            return Err(no_region_left(&warnings));
        }
        for region in &mut regions {
            // An open end stops with the contig, or the job would plan for 2³² positions.
            if region.end == u32::MAX {
                let length = reference.contigs()[region.contig as usize].length;
                region.end = length.try_into().unwrap_or(u32::MAX);
            }
        }
        Ok((Regions::new(regions), warnings))
    }

    /// Refuses an argument that can be meant in two ways.
    pub fn both_a_file_and_a_region(text: &str) -> Failure {
        Failure::Input(format!(
            "--regions {text}: this is both a file and a region; \
             write ./{text} for the file, or the contig's name in braces"
        ))
    }

    /// Merges the regions that are at most `gap` bases apart.
    pub fn merge_within(mut self, gap: u32) -> Regions {
        self.0.dedup_by(|next, kept| {
            let joins = next.contig == kept.contig && next.start <= kept.end.saturating_add(gap);
            if joins {
                kept.end = kept.end.max(next.end);
            }
            joins
        });
        self
    }

    /// The positions that it shares with others.
    pub fn intersection(&self, other: &Regions) -> Regions {
        let mut shared = Vec::new();
        for &Region { contig, start, end } in self.iter() {
            let theirs = other.on_contig(contig);
            let from = &theirs[theirs.partition_point(|region| region.end <= start)..];
            shared.extend(from.iter().take_while(|region| region.start < end).map(|region| {
                Region { contig, start: start.max(region.start), end: end.min(region.end) }
            }));
        }
        Regions(shared)
    }

    /// How many there are, once merged.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = &Region> {
        self.0.iter()
    }

    /// Those of one contig.
    pub fn on_contig(&self, contig: u32) -> &[Region] {
        let from = &self.0[self.0.partition_point(|region| region.contig < contig)..];
        &from[..from.partition_point(|region| region.contig == contig)]
    }

    /// The first region that ends after this position of this contig.
    pub fn first_from(&self, place: (u32, u64)) -> Option<&Region> {
        self.0.get(self.0.partition_point(|region| (region.contig, region.end.into()) <= place))
    }

    /// Whether any of these positions lies in a region.
    pub fn overlaps(&self, contig: u32, positions: std::ops::Range<u64>) -> bool {
        self.first_from((contig, positions.start)).is_some_and(|region| {
            region.contig == contig && u64::from(region.start) < positions.end
        })
    }

    /// Whether this position, counted from 0, lies in a region.
    pub fn contains(&self, contig: u32, position: u64) -> bool {
        self.overlaps(contig, position..position + 1)
    }

    /// Whether all of these positions lie in a region.
    pub fn covers(&self, contig: u32, positions: std::ops::RangeInclusive<u64>) -> bool {
        self.first_from((contig, *positions.end())).is_some_and(|region| {
            region.contig == contig && u64::from(region.start) <= *positions.start()
        })
    }

    /// The windows that the regions touch, ascending.
    pub fn windows(&self) -> impl Iterator<Item = Window> {
        let touched = self.0.iter().flat_map(|&Region { contig, start, end }| {
            let indexes = Window::of(contig, start).index..=Window::of(contig, end - 1).index;
            indexes.map(move |index| Window { contig, index })
        });
        let mut last = None;
        touched.filter(move |window| last.replace(*window) != Some(*window))
    }
}

/// The values of `--regions`, with each file replaced by its regions as samtools writes them. Each comes with the
/// name that its line has, or with an empty one.
pub fn inline_region_files(
    arguments: &[String],
    skips_empty: bool,
    warnings: &mut Vec<String>,
) -> Result<Vec<(String, String)>> {
    let mut regions = Vec::new();
    let mut empty = 0;
    for argument in arguments {
        if !is_file(argument.as_ref()) {
            regions.push((argument.clone(), String::new()));
            continue;
        }
        empty += for_each_region(
            argument.as_ref(),
            skips_empty,
            |RegionLine { contig, start, end, name }| {
                let end = if end == u32::MAX { String::new() } else { end.to_string() };
                regions.push((format!("{{{contig}}}:{}-{end}", start + 1), name));
                Ok(())
            },
        )?;
    }
    warnings.extend(warning_of_empty(empty));
    match arguments.first().filter(|_| regions.is_empty()) {
        Some(file) => Err(Failure::Input(format!("--regions {file}: this file has no regions"))),
        None => Ok(regions),
    }
}

/// The file may be a pipe, and an output folder is often named after a contig.
fn is_file(argument: &Path) -> bool {
    sluice_mapreduce::is_standard_input(argument) || argument.exists() && !argument.is_dir()
}
