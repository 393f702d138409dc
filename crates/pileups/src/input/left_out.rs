//! The read groups of a file that a job does not count, because their samples are withdrawn or not chosen.
//! To that job they are as if the file lacked them.

use super::{Group, ReadGroup};
use crate::selection::SampleChoice;
use sluice_mapreduce::{HER_LINES_ARE_GONE, Marked, SheetLines};

/// What one group's sample is called.
#[derive(Clone, Copy)]
pub struct Names<'a> {
    /// By the job, if that did not pool.
    pub given: &'a str,
    /// By the file alone.
    pub own: &'a str,
    /// The group's own name, which is empty for [`Group::UNKNOWN`].
    pub id: &'a [u8],
    /// Whether `given` is from a sample sheet.
    pub is_in_sheet: bool,
    /// Whether that has a line for this very group.
    pub has_own_line: bool,
}

/// Whether the sheet by which she was withdrawn gave her this group, if it named it.
fn was_hers(group: &[u8], lines: Option<&SheetLines>) -> Option<bool> {
    let line = |id: &str| lines?.get(&sluice_mapreduce::name_hash(id)).copied();
    line(&String::from_utf8_lossy(group)).or_else(|| line(""))
}

fn lack_hers(lines: &SheetLines) -> bool {
    lines.contains_key(&HER_LINES_ARE_GONE)
}

fn cannot_tell() -> (String, &'static str) {
    (
        "a withdrawn sample is in this file, and this job cannot tell which reads are hers".into(),
        "give the --sample-sheet with her lines, or replace the file by one without her",
    )
}

/// Whether a line for a group that the header calls hers gives it to somebody who has another group there.
fn is_swapped(names: &[Names<'_>], withdrawn: u64) -> bool {
    let (hers, others): (Vec<&Names<'_>>, Vec<_>) =
        names[1..].iter().partition(|group| name_hash(group.own) == withdrawn);
    let mut renamed =
        hers.iter().filter(|group| !names[0].is_in_sheet || group.given != names[0].given);
    renamed.any(|group| others.iter().any(|other| name_hash(other.own) == name_hash(group.given)))
}

/// Judges a file that has replaced a shared one of hers, for which a sheet had these lines. It may well lack her.
fn check_successor(
    names: &[Names<'_>],
    lines: &SheetLines,
    is_out: &mut [bool],
) -> Result<(), (String, &'static str)> {
    let verdict = |group: &Names<'_>| was_hers(group.id, Some(lines));
    let (ungrouped, listed) = (&names[0], &names[1..]);
    is_out[0] |= verdict(ungrouped) == Some(true) && !ungrouped.is_in_sheet;
    let mut counted = listed.iter().zip(&is_out[1..]).filter(|(_, is_out)| !**is_out);
    match counted.find(|(group, _)| verdict(group) == Some(true) && !group.has_own_line) {
        None => Ok(()),
        Some((group, _)) => Err((
            format!(
                "read group {} was a withdrawn sample's in the file that this has replaced, and this \
                 job cannot tell which reads are hers",
                group.id.escape_ascii()
            ),
            "give a --sample-sheet with a line that says whose that group is, or add the file under \
             another name if it lacks her",
        )),
    }
}

const PSEUDONYM_PREFIX: &str = "\u{1}withdrawn ";

/// What a [note](crate::note) calls a withdrawn sample. It is left out wherever her name would be.
pub fn pseudonym(name: &str) -> String {
    pseudonym_of_hash(name_hash(name))
}

fn pseudonym_of_hash(hash: u64) -> String {
    format!("{PSEUDONYM_PREFIX}{hash}")
}

/// A file's groups, with her pseudonym on those that a sheet gave to somebody when she was withdrawn. There are none
/// if the header has her name on another's reads.
pub fn as_withdrawn(
    choice: &SampleChoice,
    path: &str,
    groups: &[ReadGroup],
) -> Option<Vec<ReadGroup>> {
    let mut groups = groups.to_vec();
    let all_lines = choice.rules.sheet_lines.get(&name_hash(path))?;
    for ReadGroup { id, sample } in &mut groups {
        match all_lines.iter().find(|(_, lines)| was_hers(id, Some(lines)) == Some(true)) {
            Some((withdrawn, _)) => *sample = pseudonym_of_hash(*withdrawn).into(),
            None if all_lines.contains_key(&name_hash(str::from_utf8(sample).ok()?)) => {
                return None;
            }
            None => {}
        }
    }
    Some(groups)
}

fn name_hash(name: &str) -> u64 {
    let hidden = name.strip_prefix(PSEUDONYM_PREFIX).and_then(|hash| hash.parse().ok());
    hidden.unwrap_or_else(|| sluice_mapreduce::name_hash(name))
}

/// Whether each group is left out, by its [number](Group::number). It is empty if none is.
#[derive(Default)]
pub struct LeftOut(Vec<bool>);

impl LeftOut {
    /// `names` begins with those of [`Group::UNKNOWN`]. It fails rather than count a withdrawn sample under
    /// another name. `is_all_in_sheet` says that a sample sheet names every group that the header lists.
    pub fn new(
        choice: &SampleChoice,
        path: &str,
        names: &[Names<'_>],
        is_all_in_sheet: bool,
    ) -> Result<LeftOut, (String, &'static str)> {
        let is_out = |name| !choice.maps(name) || choice.rules.withdrawn.contains(&name_hash(name));
        let mut groups = Vec::from_iter(names.iter().map(|names| is_out(names.given)));
        let marked = &choice.rules.marked_files;
        let mut must_be_out = Vec::new();
        for (&withdrawn, mark) in (!marked.is_empty())
            .then(|| marked.get(&name_hash(path)))
            .flatten()
            .into_iter()
            .flatten()
        {
            let lines = choice.rules.sheet_lines.get(&name_hash(path));
            let lines = lines.and_then(|lines| lines.get(&withdrawn));
            let is_anothers = *mark == Marked::AsCopy && is_all_in_sheet;
            // A sheet that still has her here may correct the one by which she was withdrawn.
            let corrects =
                names.iter().any(|group| group.is_in_sheet && name_hash(group.given) == withdrawn);
            let is_hers = |group: &Names<'_>| {
                was_hers(group.id, lines) == Some(true)
                    && !(is_anothers || corrects && (group.is_in_sheet || is_all_in_sheet))
            };
            must_be_out.extend((0..names.len()).filter(|group| is_hers(&names[*group])));
            // No header can say whose the reads without a group are.
            groups[0] |= is_hers(&names[0]) && !names[0].is_in_sheet;
            // That the file is called after her says nothing of its groups.
            let mut telling = names.iter().skip(usize::from(names[0].given == names[0].own));
            if telling.any(|names| name_hash(names.given) == withdrawn) {
                continue;
            }
            let hers = Vec::from_iter(
                (0..names.len()).filter(|group| name_hash(names[*group].own) == withdrawn),
            );
            match mark {
                Marked::AsHers if lines.is_none_or(lack_hers) && is_swapped(names, withdrawn) && hers.iter().any(|group| !groups[*group]) => {
                    return Err(cannot_tell());
                }
                _ if !hers.is_empty() => {}
                Marked::AsCopy if is_all_in_sheet => {}
                Marked::AsCopy => return Err((
                    "this is a copy of a withdrawn sample's file, and this job cannot tell which reads are hers".into(),
                    "give a --sample-sheet that says whose each of its read groups is",
                )),
                Marked::AsHers => return Err(cannot_tell()),
            }
            hers.into_iter().for_each(|group| groups[group] = true);
        }
        let (file, lines) = (|| name_hash(path), &choice.rules.sheet_lines);
        for (withdrawn, lines) in
            (!lines.is_empty()).then(|| lines.get(&file())).flatten().into_iter().flatten()
        {
            // The others' lines show that the header has her name on the wrong reads.
            let is_misnamed = |group: &Names<'_>| {
                !group.is_in_sheet
                    && name_hash(group.own) == *withdrawn
                    && was_hers(group.id, Some(lines)) == Some(false)
            };
            if lack_hers(lines) && names[1..].iter().any(is_misnamed) {
                return Err(cannot_tell());
            }
            if marked.get(&file()).is_none_or(|marks| !marks.contains_key(withdrawn)) {
                check_successor(names, lines, &mut groups)?;
            }
        }
        if must_be_out.into_iter().any(|group| !groups[group]) {
            return Err(cannot_tell());
        }
        Ok(LeftOut::of(groups))
    }

    pub fn of(groups: Vec<bool>) -> LeftOut {
        if groups.contains(&true) { LeftOut(groups) } else { LeftOut::default() }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    pub fn has(&self, group: Group) -> bool {
        self.0.get(group.number as usize) == Some(&true)
    }

    /// Whether the file need not be read.
    pub fn is_everything(&self) -> bool {
        !self.is_empty() && !self.0.contains(&false)
    }

    /// As much of it as matters to a map, if anything does.
    pub fn in_effect(&self, has_ungrouped: bool) -> Option<&[bool]> {
        let groups = self.0.get(usize::from(!has_ungrouped && !self.is_everything())..)?;
        groups.contains(&true).then_some(groups)
    }
}
