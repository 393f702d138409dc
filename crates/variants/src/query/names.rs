//! The samples that a question is about. A name that the output lacks is refused, and so is a choice of nobody.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::cohort::{BatchesRead, Subset};
use sluice_mapreduce::{Failure, Result};
use std::ops::Range;

/// Some samples, in the user's words. If none are chosen, all are meant but the excluded.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SampleNames {
    pub chosen: Vec<String>,
    pub excluded: Vec<String>,
    /// These may each be several names with commas, or one name that has a comma.
    pub chosen_lists: Vec<String>,
    pub excluded_lists: Vec<String>,
}

impl SampleNames {
    pub fn are_all(&self) -> bool {
        *self == SampleNames::default()
    }

    /// All names that it may mean, if it lists those who are chosen, and they are few.
    pub fn few_candidates(&self) -> Option<Vec<&str>> {
        let lists = self.chosen_lists.iter().chain(&self.excluded_lists);
        let whole = lists.clone().chain(&self.chosen).chain(&self.excluded).map(String::as_str);
        let names = FxHashSet::from_iter(whole.chain(lists.flat_map(|list| list.split(','))));
        let lists_them = !self.chosen.is_empty() || !self.chosen_lists.is_empty();
        (lists_them && names.len() <= Samples::MAX_NAMED).then(|| names.into_iter().collect())
    }

    /// Those that it means among `all`, in the order of the answer.
    pub fn among<'n>(&'n self, all: &[&'n str]) -> Result<Vec<&'n str>> {
        let known = &FxHashSet::from_iter(all.iter().copied());
        let mut chosen = spell_out("--samples", &self.chosen_lists, &self.chosen, known)?;
        let mut seen = FxHashSet::default();
        if let Some(name) = chosen.iter().find(|name| !seen.insert(**name)) {
            return Err(Failure::Input(format!("--samples: `{name}` is named twice")));
        }
        if chosen.is_empty() {
            chosen.extend(all);
        }
        let excluded = spell_out("--exclude-samples", &self.excluded_lists, &self.excluded, known)?;
        let excluded = FxHashSet::from_iter(excluded);
        chosen.retain(|name| !excluded.contains(name));
        let nobody = "--exclude-samples leaves no sample; for the sites alone, give --no-samples";
        Some(chosen).filter(|left| !left.is_empty()).ok_or_else(|| Failure::Input(nobody.into()))
    }
}

fn spell_out<'n>(
    option: &str,
    lists: &'n [String],
    of_file: &'n [String],
    known: &FxHashSet<&str>,
) -> Result<Vec<&'n str>> {
    let mut names = Vec::from_iter(of_file.iter().map(String::as_str));
    for list in lists {
        let is_whole = list.contains(',') && known.contains(list.as_str());
        if is_whole && list.split(',').all(|name| known.contains(name)) {
            return Err(Failure::Input(format!(
                "{option}: `{list}` is both a sample and a list of samples; \
                 repeat the option for each of the list, or give {option}-file"
            )));
        }
        names.extend(list.split(|letter| letter == ',' && !is_whole));
    }
    match names.iter().position(|name| !known.contains(name)) {
        Some(place) => {
            let (name, file) = (names[place], if place < of_file.len() { "-file" } else { "" });
            Err(Failure::Input(format!("{option}{file}: `{name}` is not a sample of this job")))
        }
        None => Ok(names),
    }
}

/// Some samples, as a plan has them.
#[derive(Default, Serialize, Deserialize)]
pub enum Samples {
    #[default]
    All,
    /// Those that have these places among all, in this order.
    At(Vec<Range<u32>>),
    /// A few of a version, with their members. A holder then needs no batch but theirs, and lists no others.
    Named(Vec<String>, Subset),
}

impl Samples {
    pub const MAX_NAMED: usize = BatchesRead::MAX_MEMBERS;
    /// No output has more.
    const MAX_PLACE: u32 = 1 << 24;

    pub fn at(places: impl IntoIterator<Item = u32>) -> Samples {
        let mut runs = Vec::<Range<u32>>::new();
        for place in places {
            match runs.last_mut().filter(|run| run.end == place) {
                Some(run) => run.end += 1,
                None => runs.push(place..place + 1),
            }
        }
        Samples::At(runs)
    }

    /// A plan comes from the client. A column that it named many times would multiply each row.
    pub fn are_sound(&self) -> bool {
        match self {
            Samples::All => true,
            Samples::Named(names, _) => names.len() <= Samples::MAX_NAMED,
            Samples::At(runs) => {
                let mut runs = runs.clone();
                runs.sort_by_key(|run| run.start);
                let edges = runs.into_iter().flat_map(|run| [run.start, run.end]);
                edges.chain([Samples::MAX_PLACE]).is_sorted()
            }
        }
    }

    /// Their places among all, if they are given so.
    pub fn places(&self) -> Option<Vec<usize>> {
        let Samples::At(runs) = self else { return None };
        Some(runs.iter().cloned().flatten().map(|place| place as usize).collect())
    }
}
