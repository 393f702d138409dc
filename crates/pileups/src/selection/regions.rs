//! The parts of the genome that a job is restricted to.

use super::table::{Column, Row, Shape, at, is_for_a_browser, is_in_order, read_table_with};
use super::{beyond_contig, parse_regions, unknown_contig};
use crate::reference::Reference;
use crate::window::Window;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};
use std::path::{Path, PathBuf};

/// The titles that a column of contigs may have.
pub const CONTIG: Column = &["chrom", "chr", "chromosome", "contig"];
/// "From" and "to" are the titles of bcftools' regions, which count from 1.
const FIRST: Column = &["start", "chromstart", "begin"];
const LAST: Column = &["end", "chromend", "stop"];
const NAME: Column = &["name", "gene", "genename", "genesymbol", "hgncsymbol", "symbol"];
const BED: Shape<'static> = Shape {
    columns: &[CONTIG, FIRST, LAST],
    remarks: &[&[], &["bp", "0based", "inclusive"], &["bp", "exclusive"]],
    counts_from: Some(0),
    has_samples: false,
    explains_itself: super::table::has_two_positions,
    may_be_at: |title, place| {
        is_in_order(&[CONTIG, FIRST, LAST], title, place)
            && !matches!((title, place), ("from" | "pos" | "position", 1))
            && !(place == 1 && title.contains("1based"))
    },
};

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

    /// The union of the values of `--regions`. Each names a BED file, or else is a list of regions.
    pub fn from_arguments(arguments: &[PathBuf], reference: &Reference) -> Result<Regions> {
        let mut regions = Vec::new();
        for argument in arguments {
            let text = argument.to_string_lossy();
            let parsed = parse_regions(&text, |name| reference.contig_id(name.as_bytes()));
            if is_bed_file(argument) {
                if parsed.is_ok() {
                    return Err(Regions::both_a_file_and_a_region(&text));
                }
                regions.extend(Regions::read_bed(argument, reference)?);
                continue;
            }
            let refuse = |why| Failure::Input(format!("--regions {text}: {why}"));
            for region in
                parsed.map_err(|why| refuse(format!("there is no such file, and {why}")))?
            {
                regions.push(region.checked(reference).map_err(refuse)?);
            }
        }
        for region in &mut regions {
            // An open end stops with the contig, or the job would plan for 2³² positions.
            if region.end == u32::MAX {
                let length = reference.contigs()[region.contig as usize].length;
                region.end = length.try_into().unwrap_or(u32::MAX);
            }
        }
        Ok(Regions::new(regions))
    }

    /// Refuses an argument that can be meant in two ways.
    pub fn both_a_file_and_a_region(text: &str) -> Failure {
        Failure::Input(format!(
            "--regions {text}: this is both a file and a region; \
             write ./{text} for the file, or the contig's name in braces"
        ))
    }

    fn read_bed(path: &Path, reference: &Reference) -> Result<Vec<Region>> {
        let mut regions = Vec::new();
        for_each_bed_region(path, |BedLine { contig, start, end, .. }| {
            let contig =
                reference.contig_id(contig.as_bytes()).ok_or_else(|| unknown_contig(&contig))?;
            regions.push(Region { contig, start, end }.checked(reference)?);
            Ok(())
        })?;
        Ok(regions)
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

/// The values of `--regions`, with each BED file replaced by its regions as samtools writes them. Each comes with the
/// name that its line has, or with an empty one.
pub fn inline_bed_files(arguments: &[String]) -> Result<Vec<(String, String)>> {
    let mut regions = Vec::new();
    for argument in arguments {
        if !is_bed_file(argument.as_ref()) {
            regions.push((argument.clone(), String::new()));
            continue;
        }
        for_each_bed_region(argument.as_ref(), |BedLine { contig, start, end, name }| {
            regions.push((format!("{{{contig}}}:{}-{end}", start + 1), name));
            Ok(())
        })?;
    }
    match arguments.first().filter(|_| regions.is_empty()) {
        Some(file) => Err(Failure::Input(format!("--regions {file}: this file has no regions"))),
        None => Ok(regions),
    }
}

/// The file may be a pipe, and an output folder is often named after a contig.
fn is_bed_file(argument: &Path) -> bool {
    argument.exists() && !argument.is_dir()
}

struct BedLine {
    contig: String,
    start: u32,
    end: u32,
    /// It is empty if the line has none.
    name: String,
}

/// Calls `visit` with each line of a BED file.
fn for_each_bed_region(
    path: &Path,
    mut visit: impl FnMut(BedLine) -> std::result::Result<(), String>,
) -> Result<()> {
    let table =
        read_table_with(path, &BED, Some(NAME), |(Row::Plain(cells) | Row::Titled(cells))| {
            let number = |column: usize| cells.get(column)?.parse::<u32>().ok();
            match number(1).zip(number(2)) {
                None if is_for_a_browser(cells[0]) => Ok(None),
                Some((start, end)) if start < end => {
                    let name =
                        cells.get(3).copied().filter(|name| *name != ".").unwrap_or_default();
                    Ok(Some(BedLine { contig: cells[0].into(), start, end, name: name.into() }))
                }
                Some((start, end)) if start == end => Err(format!(
                    "this region is empty; BED counts from 0 and leaves out the end, \
                 so position {end} is {} to {end}",
                    end.saturating_sub(1)
                )),
                _ => Err("this is not a region; BED has a contig, a start and a later end, \
                      both in digits alone, and a comment begins with #"
                    .into()),
            }
        })?;
    let mut rows = table.rows.into_iter();
    rows.try_for_each(|(number, line)| visit(line).map_err(|problem| at(path, number, &problem)))
}
