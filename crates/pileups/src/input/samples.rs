//! Whose reads a file has, by its read groups, its name and the job's options.

use super::group_index::GroupIndex;
use super::lane_map::{LaneMap, LaneUse};
use super::left_out::{LeftOut, Owners};
use crate::options::MapOptions;
use crate::selection::{SampleSheet, checksum};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::SheetLines;
use sluice_mapreduce::pseudonyms::pseudonym;
use sluice_mapreduce::{FilePart, Whose};
use std::collections::BTreeMap;
use std::path::Path;

/// A read group as a header lists it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadGroup {
    pub id: Vec<u8>,
    /// Its `SM`, which may be empty.
    pub sample: Vec<u8>,
}

/// A read group, as far as counting needs it.
#[derive(Clone, Copy)]
pub struct Group {
    /// Its place in the header, from 1.
    pub number: u32,
    /// The place of its [unit](super::lane_map) in [`Samples::names`] and [`Samples::units`].
    pub sample: u32,
}

impl Group {
    /// Stands for no group, and for one that the header does not list.
    pub const UNKNOWN: Group = Group { number: 0, sample: Samples::UNGROUPED };
}

fn stem(path: &str) -> &str {
    Path::new(path).file_stem().and_then(|stem| stem.to_str()).unwrap_or(path)
}

/// Begins an `ID` that stands for another. A header cannot have it, since tabs divide its fields.
const MASK: &[u8] = b"\t";

impl ReadGroup {
    /// Its lane in the catalog.
    pub fn part(&self) -> FilePart {
        self.hidden().map_or_else(|| FilePart::group(&self.id), |(part, _)| part)
    }

    /// The hash by which a job [learns](crate::note::marks) that some file has it.
    pub fn mark(&self) -> u64 {
        self.hidden().map_or_else(|| checksum(&self.id), |(_, mark)| mark)
    }

    /// Keeps only those two hashes of its `ID`.
    pub fn mask_id(&mut self) {
        let hashes = postcard::to_stdvec(&(self.part(), self.mark())).expect("a vector can grow");
        self.id = [MASK, &hashes].concat();
    }

    /// Whether that was done.
    pub fn is_masked(&self) -> bool {
        self.hidden().is_some()
    }

    /// Undoes that, if the `ID` is among these.
    pub fn reveal_id<'a>(&mut self, mut known: impl Iterator<Item = &'a [u8]>) {
        if let Some((part, mark)) = self.hidden()
            && let Some(id) = known.find(|id| checksum(id) == mark && FilePart::group(id) == part)
        {
            self.id = id.into();
        }
    }

    fn hidden(&self) -> Option<(FilePart, u64)> {
        postcard::from_bytes(self.id.strip_prefix(MASK)?).ok()
    }

    /// Its sample in the file at `path`, if no option names another.
    fn own_sample<'a>(&'a self, path: &'a str) -> &'a str {
        str::from_utf8(&self.sample)
            .ok()
            .filter(|name| !name.is_empty())
            .unwrap_or_else(|| stem(path))
    }
}

/// What is wrong, and what to do.
pub type Problem = (String, &'static str);

pub struct Samples {
    /// The sample of each unit. The first is for reads without a known group.
    pub names: Vec<String>,
    /// How the keys of each unit's records end.
    pub units: Vec<String>,
    by_group: GroupIndex,
    pub lanes: LaneMap,
    /// The groups that the sheet names without their file, each with the sample that it would be otherwise.
    pub named_by_group: BTreeMap<String, String>,
    pub left_out: LeftOut,
}

impl Samples {
    /// The unit of reads without a known group.
    pub const UNGROUPED: u32 = 0;

    /// Names the samples of the file at `path`.
    pub fn name(
        options: &MapOptions<'_>,
        path: &str,
        groups: &[ReadGroup],
    ) -> Result<Samples, Problem> {
        let lanes = LaneMap::of_job(options, path, groups)?;
        let mut samples = Samples::of_lanes(lanes, groups);
        samples.named_by_group = named_by_group(options, path, groups);
        Ok(samples)
    }

    /// Only tells which groups are listed, for a reader that counts nothing.
    pub fn unnamed(groups: &[ReadGroup]) -> Samples {
        let lane = LaneUse { is_counted: true, ..LaneUse::default() };
        let lanes = LaneMap { lanes: vec![lane; groups.len() + 1], is_named_after_file: false };
        Samples::of_lanes(lanes, groups)
    }

    fn of_lanes(lanes: LaneMap, groups: &[ReadGroup]) -> Samples {
        let mut names = Vec::new();
        let mut units = Vec::new();
        let mut places = FxHashMap::default();
        let mut by_group = GroupIndex::default();
        for (number, lane) in lanes.lanes.iter().enumerate() {
            let sample = *places.entry((&lane.sample, lane.unit)).or_insert_with(|| {
                names.push(lane.sample.clone());
                units.push(lane.unit_name());
                names.len() as u32 - 1
            });
            if let Some(place) = number.checked_sub(1) {
                by_group.get_or_insert(&groups[place].id, Group { number: number as u32, sample });
            }
        }
        let left_out = LeftOut::of(lanes.lanes.iter().map(|lane| !lane.is_counted).collect());
        Samples { names, units, by_group, lanes, named_by_group: BTreeMap::new(), left_out }
    }

    /// A group, if the header lists it.
    #[inline(always)]
    pub fn group(&self, id: &[u8]) -> Option<Group> {
        self.by_group.get(id)
    }

    /// The unit of a group, if the header lists it.
    pub fn of(&self, id: &[u8]) -> Option<u32> {
        self.group(id).map(|group| group.sample)
    }

    /// The sample that gets a column, and that only the file's name has named.
    pub fn named_after_file(&self, saw_ungrouped: bool) -> Option<&String> {
        self.lanes.named_after_file(saw_ungrouped)
    }

    /// The name that each of these groups has.
    pub fn by_group(&self, groups: &[ReadGroup]) -> Vec<&String> {
        let number = |group: &ReadGroup| self.of(&group.id).unwrap_or(Samples::UNGROUPED);
        groups.iter().map(|group| &self.names[number(group) as usize]).collect()
    }
}

/// See [`Samples::named_by_group`].
pub fn named_by_group(
    options: &MapOptions<'_>,
    path: &str,
    groups: &[ReadGroup],
) -> BTreeMap<String, String> {
    let Some(sheet) = options.sheet else { return BTreeMap::new() };
    let owners = Owners::of(&options.choice.rules, path);
    let otherwise = |group: &ReadGroup| {
        let in_header = match group.sample.is_empty() {
            true => stem(path).into(),
            false => String::from_utf8_lossy(&group.sample),
        };
        let name = sheet.sample(path, None).unwrap_or(&in_header);
        let name = if owners.is_withdrawn(name) { pseudonym(name) } else { name.to_owned() };
        (group.id.escape_ascii().to_string(), name)
    };
    let named = groups.iter().filter(|group| sheet.names_by_group_alone(path, &group.id));
    named.filter(|group| owners.whose(Some(group)) != Whose::Withheld).map(otherwise).collect()
}

/// Whether a job would call a file's reads without a group after somebody who is withdrawn, though they are another's.
/// Most files have none, so it fails only once it meets one.
pub fn misnames_ungrouped(options: &MapOptions<'_>, path: &str, groups: &[ReadGroup]) -> bool {
    let owners = Owners::of(&options.choice.rules, path);
    matches!(owners.whose(None), Whose::Person(_))
        && !groups.is_empty()
        && !options.pileup.pooled
        && options.sheet.is_none_or(|sheet| sheet.sample(path, None).is_none())
        && owners.is_withdrawn(stem(path))
        && options.choice.maps(stem(path))
}

/// Why a job cannot count such reads.
pub fn misnamed() -> Problem {
    (
        "it has a withdrawn sample's name on another person's reads".into(),
        "give the --sample-sheet that says whose they are",
    )
}

fn ids_of(groups: &[ReadGroup]) -> Vec<&[u8]> {
    groups.iter().map(|group| &group.id[..]).collect()
}

/// The read group of a lane, which is none for the rest of the file.
pub fn group_of_lane(groups: &[ReadGroup], number: usize) -> Option<&ReadGroup> {
    groups.get(number.checked_sub(1)?)
}

/// A lane's sample if no option names another.
pub fn own_sample<'a>(path: &'a str, group: Option<&'a ReadGroup>) -> &'a str {
    group.map_or_else(|| stem(path), |group| group.own_sample(path))
}

impl LaneMap {
    /// What a job makes of the file at `path`.
    pub fn of_job(
        options: &MapOptions<'_>,
        path: &str,
        groups: &[ReadGroup],
    ) -> Result<LaneMap, Problem> {
        let mut map = LaneMap::named(options.sheet, options.pileup.pooled, path, groups)?;
        let owners = Owners::of(&options.choice.rules, path);
        match options.sheet {
            // A folder has matched its user's sheet already, and gives each file its own names.
            Some(sheet) if options.choice.is_in_a_folder => {
                sheet.check_groups_exist(path, &ids_of(groups))?
            }
            Some(sheet) if options.skips_unknown => sheet.check_groups(path, &ids_of(groups))?,
            sheet => check_sheet(sheet, owners, path, groups)?,
        }
        let declares_rest = map.declares_rest();
        for (number, lane) in map.lanes.iter_mut().enumerate() {
            let group = group_of_lane(groups, number);
            let own = own_sample(path, group);
            let is_pooled = options.pileup.pooled;
            let name = if is_pooled { own } else { &lane.sample };
            let is_misnamed = !is_pooled && owners.is_withdrawn(name);
            let id = group.map(|group| &group.id[..]);
            let is_in_sheet = options.sheet.is_some_and(|sheet| sheet.sample(path, id).is_some());
            // The rest of a file is mostly empty, and then its name must not stop a job.
            let goes_by_name = is_in_sheet
                || group.is_none() && (!declares_rest || misnames_ungrouped(options, path, groups));
            if owners.withholds(group, name) || is_misnamed && goes_by_name {
                lane.is_counted = false;
                if !is_pooled {
                    lane.sample = pseudonym(own);
                }
            } else if !options.choice.maps(&lane.sample) {
                lane.is_counted = false;
            } else if is_misnamed {
                return Err(misnamed());
            }
        }
        if options.choice.rules.is_on_store {
            map.divide(|number| {
                let group = group_of_lane(groups, number);
                (own_sample(path, group), owners.whose(group))
            });
        }
        Ok(map)
    }

    /// The samples that a sheet or pooling gives to the lanes, all of which count.
    pub fn named(
        sheet: Option<&SampleSheet>,
        is_pooled: bool,
        path: &str,
        groups: &[ReadGroup],
    ) -> Result<LaneMap, Problem> {
        let named = |group| sheet.and_then(|sheet| sheet.sample(path, group));
        let rest = if is_pooled { "pooled" } else { named(None).unwrap_or(stem(path)) };
        let mut is_named_after_file = !is_pooled && named(None).is_none();
        let mut samples = vec![rest];
        let mut by_id = FxHashMap::default();
        for ReadGroup { id, sample: own } in groups {
            let sample = match named(Some(id)) {
                Some(in_sheet) => in_sheet,
                None if own.is_empty() || is_pooled => rest,
                None => str::from_utf8(own).map_err(|_| {
                    ("a sample's name is not UTF-8".into(), "correct it with samtools reheader")
                })?,
            };
            let is_given = named(Some(id)).is_some() || !own.is_empty();
            is_named_after_file &= !(is_given && sample == rest);
            let other = *by_id.entry(id).or_insert(sample);
            if other != sample {
                let id = id.escape_ascii();
                let problem = format!("read group {id} is listed both as {other} and as {sample}");
                return Err((problem, "correct it with samtools reheader"));
            }
            samples.push(sample);
        }
        if let Some(name) =
            samples.iter().find(|name| name.is_empty() || name.contains(['\t', '\n', '\r', '\0']))
        {
            let problem = format!("{name:?} cannot be the name of a sample in a VCF file");
            return Err((problem, "rename the file or the sample"));
        }
        let lane = |sample: &str| LaneUse { sample: sample.into(), unit: None, is_counted: true };
        Ok(LaneMap { lanes: samples.into_iter().map(lane).collect(), is_named_after_file })
    }
}

/// A misspelt name in the sheet must not leave reads quietly under their old sample.
fn check_sheet(
    sheet: Option<&SampleSheet>,
    owners: Owners<'_>,
    path: &str,
    groups: &[ReadGroup],
) -> Result<(), Problem> {
    let Some(sheet) = sheet else { return Ok(()) };
    sheet.check_groups(path, &ids_of(groups))?;
    // The file's only line may have been a withdrawn sample's, and need not be kept.
    let is_settled = |group: Option<&ReadGroup>| {
        sheet.sample(path, group.map(|group| &group.id[..])).is_some()
            || owners.whose(group) == Whose::Withheld
    };
    if is_settled(None) || groups.iter().map(Some).any(is_settled) {
        return Ok(());
    }
    let problem = "the sample sheet names neither this file nor any of its read groups";
    Err(match sheet.paths().find(|line| Path::new(line).ends_with(path)) {
        Some(line) => (
            format!("{problem}, but has {line}"),
            "a data set drops the folders above its files, so write the names that \
             `sluice data ls NAME` gives",
        ),
        None => (problem.into(), "add a line for it, or give --skip-unknown"),
    })
}
