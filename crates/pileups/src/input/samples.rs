//! Whose reads a file has, by its read groups, its name and the job's options.

use super::group_index::GroupIndex;
use super::left_out::{LeftOut, Names, pseudonym};
use crate::options::MapOptions;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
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
    pub sample: u32,
}

impl Group {
    /// Stands for no group, and for one that the header does not list.
    pub const UNKNOWN: Group = Group { number: 0, sample: Samples::UNGROUPED };
}

fn stem(path: &str) -> &str {
    Path::new(path).file_stem().and_then(|stem| stem.to_str()).unwrap_or(path)
}

impl ReadGroup {
    /// Its sample in the file at `path`, if no option names another.
    fn own_sample<'a>(&'a self, path: &'a str) -> &'a str {
        str::from_utf8(&self.sample)
            .ok()
            .filter(|name| !name.is_empty())
            .unwrap_or_else(|| stem(path))
    }
}

pub struct Samples {
    /// The distinct names. The first is for reads without a known group.
    pub names: Vec<String>,
    by_group: GroupIndex,
    /// Whether nothing but the file's name gives the first.
    is_named_after_file: bool,
    /// The groups that the sheet names without their file, each with the sample that it would be otherwise.
    pub named_by_group: BTreeMap<String, String>,
    pub left_out: LeftOut,
}

impl Samples {
    /// The sample of reads without a known group.
    pub const UNGROUPED: u32 = 0;

    /// Names the samples of the file at `path`, or says what is wrong and what to do.
    pub fn name(
        options: &MapOptions<'_>,
        path: &str,
        groups: &[ReadGroup],
    ) -> Result<Samples, (String, &'static str)> {
        let stem = stem(path);
        let sheet = options.sheet;
        let named = |group| sheet.and_then(|sheet| sheet.sample(path, group));
        let ungrouped = if options.pileup.pooled { "pooled" } else { named(None).unwrap_or(stem) };

        let (mut names, mut by_group) = (vec![ungrouped.to_owned()], GroupIndex::default());
        let mut numbers = FxHashMap::from_iter([(ungrouped, Samples::UNGROUPED)]);
        let mut is_named_after_file = !options.pileup.pooled && named(None).is_none();
        let is_named_alone =
            |id: &[u8]| sheet.is_some_and(|sheet| sheet.names_by_group_alone(path, id));
        let mut named_by_group = BTreeMap::new();
        for (ReadGroup { id, sample: own }, place) in groups.iter().zip(1..) {
            if is_named_alone(id) {
                let in_header =
                    if own.is_empty() { stem.into() } else { String::from_utf8_lossy(own) };
                let otherwise = named(None).unwrap_or(&in_header);
                named_by_group.insert(id.escape_ascii().to_string(), otherwise.to_owned());
            }
            let sample = match named(Some(id)) {
                Some(in_sheet) => in_sheet,
                None if own.is_empty() || options.pileup.pooled => ungrouped,
                None => str::from_utf8(own).map_err(|_| {
                    ("a sample's name is not UTF-8".into(), "correct it with samtools reheader")
                })?,
            };
            let is_given = named(Some(id)).is_some() || !own.is_empty();
            is_named_after_file &= !(is_given && sample == ungrouped);
            let number = *numbers.entry(sample).or_insert_with(|| {
                names.push(sample.to_owned());
                names.len() as u32 - 1
            });
            let group = Group { number: place, sample: number };
            let other = by_group.get_or_insert(id, group).sample;
            if other != number {
                let (id, other) = (id.escape_ascii(), &names[other as usize]);
                let problem = format!("read group {id} is listed both as {other} and as {sample}");
                return Err((problem, "correct it with samtools reheader"));
            }
        }
        sheet.map_or(Ok(()), |sheet| sheet.check_groups(path, groups))?;
        // A misspelt name in the sheet must not leave reads quietly under their old sample.
        if let Some(sheet) = sheet
            && named(None).is_none()
            && groups.iter().all(|group| named(Some(&group.id)).is_none())
        {
            let problem = "the sample sheet names neither this file nor any of its read groups";
            return Err(match sheet.paths().find(|line| Path::new(line).ends_with(path)) {
                Some(line) => (
                    format!("{problem}, but has {line}"),
                    "a data set drops the folders above its files, so write the names that \
                     `sluice data ls NAME` gives",
                ),
                None => (problem.into(), "add a line for it"),
            });
        }
        if let Some(name) =
            names.iter().find(|name| name.is_empty() || name.contains(['\t', '\n', '\r', '\0']))
        {
            let problem = format!("{name:?} cannot be the name of a sample in a VCF file");
            return Err((problem, "rename the file or the sample"));
        }
        let mut samples = Samples {
            names,
            by_group,
            is_named_after_file,
            named_by_group,
            left_out: LeftOut::default(),
        };
        let given = samples.names.first().into_iter().chain(samples.by_group(groups));
        let own = [stem].into_iter().chain(groups.iter().map(|group| group.own_sample(path)));
        let ids = [&[][..]].into_iter().chain(groups.iter().map(|group| &group.id[..]));
        let names = given.zip(own).zip(ids).map(|((given, own), id)| Names {
            id,
            is_in_sheet: !options.pileup.pooled && named(Some(id)).is_some(),
            has_own_line: sheet.is_some_and(|sheet| sheet.has_line_for(path, id)),
            given: if options.pileup.pooled { own } else { given },
            own,
        });
        let is_all_in_sheet =
            sheet.is_some() && groups.iter().all(|group| named(Some(&group.id)).is_some());
        samples.left_out =
            LeftOut::new(options.choice, path, &Vec::from_iter(names), is_all_in_sheet)?;
        Ok(samples)
    }

    /// Only tells which groups are listed, for a reader that counts nothing.
    pub fn unnamed(groups: &[ReadGroup]) -> Samples {
        let mut by_group = GroupIndex::default();
        for (ReadGroup { id, .. }, number) in groups.iter().zip(1..) {
            by_group.get_or_insert(id, Group { number, sample: Samples::UNGROUPED });
        }
        let (names, (named_by_group, left_out)) = (vec![String::new()], Default::default());
        Samples { names, by_group, is_named_after_file: false, named_by_group, left_out }
    }

    /// The same for a map that has given only these labels, and has met reads of the first sample or has not.
    pub fn with_only(
        mut self,
        labels: &[&str],
        groups: &[ReadGroup],
        saw_ungrouped: bool,
    ) -> Samples {
        let is_out = |name: &String| !labels.contains(&name.as_str());
        let ungrouped = match saw_ungrouped || self.declares_ungrouped() {
            true => is_out(&self.names[Samples::UNGROUPED as usize]),
            false => self.left_out.has(Group::UNKNOWN),
        };
        let listed = self.by_group(groups).into_iter().map(is_out);
        self.left_out = LeftOut::of([ungrouped].into_iter().chain(listed).collect());
        self
    }

    /// The header's groups with a pseudonym for each withdrawn sample, if any group is left out.
    pub fn without_withdrawn_names(
        &self,
        options: &MapOptions<'_>,
        groups: &[ReadGroup],
    ) -> Option<Vec<ReadGroup>> {
        let hide = |(group, given): (&ReadGroup, &String)| {
            let is_out = self.group(&group.id).is_some_and(|group| self.left_out.has(group));
            let is_hers = |own: &&str| {
                let rules = &options.choice.rules;
                is_out && !own.is_empty() && (rules.withholds(own) || rules.withholds(given))
            };
            let own = str::from_utf8(&group.sample).ok().filter(is_hers);
            let sample = own.map_or_else(|| group.sample.clone(), |own| pseudonym(own).into());
            ReadGroup { id: group.id.clone(), sample }
        };
        (!self.left_out.is_empty())
            .then(|| groups.iter().zip(self.by_group(groups)).map(hide).collect())
    }

    /// The same with a pseudonym for each withdrawn sample who is left out.
    pub fn with_pseudonyms(mut self, options: &MapOptions<'_>) -> Samples {
        let groups = self.by_group.groups().chain([Group::UNKNOWN]);
        let out = groups.filter(|group| self.left_out.has(*group));
        for sample in BTreeSet::from_iter(out.map(|group| group.sample as usize)) {
            if options.choice.rules.withholds(&self.names[sample]) {
                self.names[sample] = pseudonym(&self.names[sample]);
            }
        }
        self
    }

    /// What is left out of a map that has seen reads of the first sample, or has not.
    pub fn omissions(&self, saw_ungrouped: bool) -> Option<&[bool]> {
        if self.left_out.is_empty() {
            return None;
        }
        self.left_out.in_effect(saw_ungrouped || self.declares_ungrouped())
    }

    /// A group, if the header lists it.
    #[inline(always)]
    pub fn group(&self, id: &[u8]) -> Option<Group> {
        self.by_group.get(id)
    }

    /// The sample of a group, if the header lists it.
    pub fn of(&self, id: &[u8]) -> Option<u32> {
        self.group(id).map(|group| group.sample)
    }

    /// The sample that gets a column, and that only the file's name has named.
    pub fn named_after_file(&self, saw_ungrouped: bool) -> Option<&String> {
        let has_column = saw_ungrouped || self.declares_ungrouped();
        (self.is_named_after_file && has_column && !self.left_out.has(Group::UNKNOWN))
            .then(|| &self.names[Samples::UNGROUPED as usize])
    }

    /// The name that each of these groups has.
    pub fn by_group(&self, groups: &[ReadGroup]) -> Vec<&String> {
        let number = |group: &ReadGroup| self.of(&group.id).unwrap_or(Samples::UNGROUPED);
        groups.iter().map(|group| &self.names[number(group) as usize]).collect()
    }

    /// Whether the first sample gets a column even if it has no reads.
    pub fn declares_ungrouped(&self) -> bool {
        let mut groups = self.by_group.groups();
        self.by_group.is_empty() || groups.any(|group| group.sample == Samples::UNGROUPED)
    }

    /// The samples that get a column even if they have no reads.
    pub fn declared(&self) -> Vec<&String> {
        let groups =
            self.by_group.groups().chain(self.by_group.is_empty().then_some(Group::UNKNOWN));
        let counted = groups.filter(|group| !self.left_out.has(*group));
        let samples = BTreeSet::from_iter(counted.map(|group| group.sample as usize));
        samples.into_iter().map(|sample| &self.names[sample]).collect()
    }
}
