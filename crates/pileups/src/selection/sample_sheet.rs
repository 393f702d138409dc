//! A sample sheet assigns files and read groups to samples. It overrides the files' headers.

use super::sorted_map::SortedMap;
use super::table::{Column, Row, Shape, Table, at, letters, marks_a_missing_value, read_table};
use crate::input::ReadGroup;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result, tails};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Each has its own title first, and then others that can hardly mean anything else.
const COLUMNS: [Column; 3] = [
    &["sample"],
    &["file", "filename", "filepath", "path", "bam", "cram", "bamfile", "cramfile"],
    &["readgroup", "rg", "rgid", "readgroupid", "readgroupname", "readgrp", "rgroup"],
];
const ADVICE: &str =
    "a sample sheet has the columns \"sample\", and \"file\" or \"read_group\" or both";

/// Samples by file, and then by read group. An empty file or group stands for any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SampleSheet(SortedMap<String, SortedMap<Vec<u8>, String>>);

impl From<sluice_mapreduce::Sheet> for SampleSheet {
    fn from(lines: sluice_mapreduce::Sheet) -> SampleSheet {
        SampleSheet(SortedMap::of(lines.0, |groups| SortedMap::of(groups, |sample| sample)))
    }
}

impl sluice_mapreduce::SheetLines for SampleSheet {
    fn has_path(&self, path: &str) -> bool {
        self.0.contains_key(path)
    }

    fn line(&self, path: &str, group: &[u8]) -> Option<&str> {
        self.0.get(path)?.get(group).map(String::as_str)
    }

    fn groups_of(&self, path: &str) -> impl Iterator<Item = &[u8]> {
        SampleSheet::groups_of(self, path)
    }
}

impl SampleSheet {
    /// Reads a table that has titles. Other columns than ours are ignored.
    pub fn read(path: &Path) -> Result<SampleSheet> {
        let shape = Shape {
            columns: &COLUMNS,
            remarks: &[],
            counts_from: None,
            has_samples: true,
            may_be_at: |_, _| true,
            explains_itself: |_| false,
        };
        let Table { titles, rows, doubtful } = read_table(path, &shape, |row| match row {
            Row::Titled(["", ..] | [_, "", ""]) => {
                Err(format!("it does not say which reads are which sample; {ADVICE}"))
            }
            Row::Titled(&[sample, file, group]) => {
                Ok(Some((sample.to_owned(), tidy_path(file), Vec::from(group))))
            }
            _ => Err(format!("these are not the titles of the columns; {ADVICE}")),
        })?;
        check_titles(&titles).map_err(|problem| {
            Failure::Input(format!("{}: {problem}; {ADVICE}", path.display()))
        })?;
        let mut all = rows.iter().chain(&doubtful);
        if let Some((line, (mark, ..))) = all.find(|(_, (sample, ..))| names_nobody(sample)) {
            let why = format!(
                "{mark} is the mark of a missing value or of a formula's error; give the sample a name"
            );
            return Err(at(path, *line, &why));
        } else if let Some((line, (number, ..))) = rows.iter().find(|(_, row)| is_rounded(&row.0)) {
            let why = format!(
                "{number} is a number that a spreadsheet has rounded; save that column as text"
            );
            return Err(at(path, *line, &why));
        } else if let Some((line, (sample, ..))) = doubtful.first() {
            let why = format!(
                "this may be a comment, or the sample {sample}; put a space after the # of a \
                 comment, or another column before the samples'"
            );
            return Err(at(path, *line, &why));
        }
        let mut sheet = sluice_mapreduce::Sheet::default();
        for (line, (sample, file, group)) in rows {
            let groups = sheet.0.entry(file).or_default();
            if *groups.entry(group).or_insert_with(|| sample.clone()) != sample {
                return Err(at(path, line, "it gives the same reads a second sample; remove one"));
            }
        }
        Ok(sheet.into())
    }

    /// The sample of a read group, or of reads without one. A line that names the group wins.
    pub fn sample(&self, file: &str, group: Option<&[u8]>) -> Option<&str> {
        let lines = [self.lines_of(file), self.0.get("")];
        let find = |group: &[u8]| lines.into_iter().find_map(|lines| lines?.get(group));
        group.and_then(find).or_else(|| find(b"")).map(String::as_str)
    }

    /// Its lines, for the catalog.
    pub fn lines(&self) -> sluice_mapreduce::Sheet {
        let owned = |groups: &SortedMap<Vec<u8>, String>| {
            BTreeMap::from_iter(groups.iter().map(|(id, sample)| (id.clone(), sample.clone())))
        };
        sluice_mapreduce::Sheet(
            self.0.iter().map(|(file, groups)| (file.clone(), owned(groups))).collect(),
        )
    }

    /// A file's lines are those with the longest tail of its path. Shorter ones may be another's.
    fn lines_of(&self, file: &str) -> Option<&SortedMap<Vec<u8>, String>> {
        tails(file).find_map(|tail| self.0.get(tail))
    }

    /// Whether this group of this file has its sample from a line that names no file.
    pub fn names_by_group_alone(&self, file: &str, group: &[u8]) -> bool {
        self.names_group(group)
            && self.lines_of(file).is_none_or(|lines| !lines.contains_key(group))
    }

    /// Whether a line names this group, for this file or for any.
    pub fn has_line_for(&self, file: &str, group: &[u8]) -> bool {
        self.names_group(group)
            || self.lines_of(file).is_some_and(|lines| lines.contains_key(group))
    }

    /// The sample of each line.
    pub fn samples(&self) -> impl Iterator<Item = &String> {
        self.0.values().flat_map(SortedMap::values)
    }

    /// The files that it names.
    pub fn paths(&self) -> impl Iterator<Item = &String> {
        self.0.keys().filter(|file| !file.is_empty())
    }

    /// The read groups that are named together with this file, or with none.
    pub fn groups_of(&self, file: &str) -> impl Iterator<Item = &[u8]> {
        let groups = self.0.get(file).into_iter().flat_map(SortedMap::keys);
        groups.map(Vec::as_slice).filter(|group| !group.is_empty())
    }

    /// Whether a line names this read group without a file.
    pub fn names_group(&self, group: &[u8]) -> bool {
        self.0.get("").is_some_and(|groups| groups.contains_key(group))
    }

    /// Says what is wrong if a line names this group, which a read has but its header does not.
    pub fn check_unlisted(&self, group: &[u8]) -> std::result::Result<(), String> {
        match self.names_group(group) {
            false => Ok(()),
            true => Err(format!(
                "the sample sheet names its read group {}, which the header lacks; \
                 add it with samtools reheader",
                group.escape_ascii()
            )),
        }
    }

    /// Whether [`SampleSheet::check_unlisted`] could fail in a file whose header has these groups.
    pub fn names_other_groups_than(&self, groups: &[ReadGroup]) -> bool {
        let listed = HashSet::<_>::from_iter(groups.iter().map(|group| &group.id[..]));
        self.groups_of("").any(|group| !listed.contains(group))
    }

    /// Fails if a line is lost because it names one of these files by another path, such as a link's.
    pub fn check_other_paths(&self, files: &[PathBuf]) -> Result<()> {
        let inode = |path: &str| Path::new(path).metadata().ok().map(|it| (it.dev(), it.ino()));
        let files = files.iter().filter_map(|file| file.to_str());
        let matched = HashSet::<_>::from_iter(files.clone().flat_map(tails));
        let by_inode = HashMap::<_, _>::from_iter(files.filter_map(|it| Some((inode(it)?, it))));
        for (path, groups) in self.0.iter().filter(|(path, _)| !matched.contains(path.as_str())) {
            if let Some(file) = inode(path).and_then(|inode| by_inode.get(&inode))
                && groups.iter().any(|(group, it)| self.sample(file, Some(group)) != Some(it))
            {
                return Err(Failure::Input(format!(
                    "{file}: the sample sheet calls this file {path}; use one path in both places"
                )));
            }
        }
        Ok(())
    }
}

/// All lines that have such a cell would become one sample.
fn names_nobody(cell: &str) -> bool {
    let is_sign = |sign: char| sign.is_ascii_punctuation() || matches!(sign, '–' | '—');
    marks_a_missing_value(cell) || cell == "None" || cell.chars().all(is_sign)
}

/// Whether it is like `2.04512E+11`, which many barcodes become.
fn is_rounded(cell: &str) -> bool {
    cell.contains(['E', 'e'])
        && (cell.contains('+') || cell.contains(['.', ',']) && !cell.to_uppercase().contains(".E"))
        && cell.replace(',', ".").parse::<f64>().is_ok()
}

/// A path without `.` and doubled slashes.
fn tidy_path(path: &str) -> String {
    if path.contains("://") {
        return path.into();
    }
    let steps = Path::new(path).components().filter(|step| step.as_os_str() != ".");
    PathBuf::from_iter(steps).to_string_lossy().into()
}

/// Refuses a column that only looks like one of ours which is missing. It may mean something else, but
/// without it each line would take more reads than was meant.
fn check_titles(titles: &[String]) -> std::result::Result<(), String> {
    for (column, ours) in COLUMNS.into_iter().zip(["sample", "file", "read_group"]) {
        let is_like = |title: &&String| {
            let title = letters(title);
            column.contains(&title.as_str()) || is_one_slip_from(&title, column[0])
        };
        if !titles.iter().any(|title| letters(title) == column[0])
            && let Some(title) = titles.iter().find(is_like)
        {
            return Err(format!("the column {title:?} may be meant for {ours:?}"));
        }
    }
    Ok(())
}

/// Whether one letter is added, missing or wrong, or two neighbours are exchanged.
fn is_one_slip_from(word: &str, other: &str) -> bool {
    let same = word.bytes().zip(other.bytes()).take_while(|(a, b)| a == b).count();
    let (word, other) = (&word.as_bytes()[same..], &other.as_bytes()[same..]);
    let is_exchanged = matches!((word, other), ([a, b, ..], [c, d, ..]) if (a, b) == (d, c));
    let skips = [(1, 0), (0, 1), (1, 1)].into_iter().chain(is_exchanged.then_some((2, 2)));
    skips.into_iter().any(|(a, b)| word.get(a..).is_some_and(|rest| Some(rest) == other.get(b..)))
}
