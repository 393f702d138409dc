//! The read groups of a file that a job does not count, because their samples are withdrawn or not chosen.
//! To that job they are as if the file lacked them.

use super::Group;
use crate::selection::SampleChoice;
use sluice_mapreduce::Marked;

/// What one group's sample is called.
#[derive(Clone, Copy)]
pub struct Names<'a> {
    /// By the job, if that did not pool.
    pub given: &'a str,
    /// By the file alone.
    pub own: &'a str,
}

const PSEUDONYM_PREFIX: &str = "\u{1}withdrawn ";

/// What a [note](crate::note) calls a withdrawn sample. It is left out wherever her name would be.
pub fn pseudonym(name: &str) -> String {
    format!("{PSEUDONYM_PREFIX}{}", name_hash(name))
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
        for (&withdrawn, mark) in (!marked.is_empty())
            .then(|| marked.get(&name_hash(path)))
            .flatten()
            .into_iter()
            .flatten()
        {
            // That the file is called after her says nothing of its groups.
            let mut telling = names.iter().skip(usize::from(names[0].given == names[0].own));
            if telling.any(|names| name_hash(names.given) == withdrawn) {
                continue;
            }
            let hers = Vec::from_iter(
                (0..names.len()).filter(|group| name_hash(names[*group].own) == withdrawn),
            );
            match mark {
                _ if !hers.is_empty() => {}
                Marked::AsCopy if is_all_in_sheet => {}
                Marked::AsCopy => return Err((
                    "this is a copy of a withdrawn sample's file, and this job cannot tell which reads are hers".into(),
                    "give a --sample-sheet that says whose each of its read groups is",
                )),
                Marked::AsHers => return Err((
                    "a withdrawn sample is in this file, and this job cannot tell which reads are hers".into(),
                    "give the --sample-sheet with her lines, or replace the file by one without her",
                )),
            }
            hers.into_iter().for_each(|group| groups[group] = true);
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
