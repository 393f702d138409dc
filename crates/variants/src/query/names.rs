//! The samples that a question is about. A name that the output lacks is refused or passed over, and a choice of nobody is refused.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::cohort::{BatchesRead, Subset};
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::selection::{OR_SKIP, PassedOver, plinks_samples};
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
        let of_plink = whole.clone().filter_map(|line| line.split_whitespace().nth(1));
        let names = FxHashSet::from_iter(
            whole.chain(lists.flat_map(|list| list.split(','))).chain(of_plink),
        );
        let lists_them = !self.chosen.is_empty() || !self.chosen_lists.is_empty();
        (lists_them && names.len() <= Samples::MAX_NAMED).then(|| names.into_iter().collect())
    }

    /// Those that it means among `all`, in the order of the answer. Others are passed over if there are `warnings` to add to.
    pub fn among<'n>(
        &'n self,
        all: &[&'n str],
        mut warnings: Option<&mut Vec<String>>,
    ) -> Result<Vec<&'n str>> {
        let known = &FxHashSet::from_iter(all.iter().copied());
        let mut chosen = spell_out(
            "--samples",
            &self.chosen_lists,
            &self.chosen,
            known,
            warnings.as_deref_mut(),
        )?;
        let mut seen = FxHashSet::default();
        chosen.retain(|name| seen.insert(*name));
        if self.chosen.is_empty() && self.chosen_lists.is_empty() {
            chosen.extend(all);
        } else if chosen.is_empty() {
            return Err(Failure::Input(
                "--samples: this job has none of these samples; spell them as it does".into(),
            ));
        }
        let excluded =
            spell_out("--exclude-samples", &self.excluded_lists, &self.excluded, known, warnings)?;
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
    warnings: Option<&mut Vec<String>>,
) -> Result<Vec<&'n str>> {
    let mut names = lines_among(of_file, known);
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
    let first = names.iter().position(|name| !known.contains(name));
    let file = if first.is_some_and(|place| place < of_file.len()) { "-file" } else { "" };
    only_known(&format!("{option}{file}"), names, known, warnings)
}

/// The names that the lines of a file stand for.
pub fn lines_among<'n>(lines: &'n [String], known: &FxHashSet<&str>) -> Vec<&'n str> {
    let tidy = |line: &'n String| if known.contains(line.as_str()) { line } else { line.trim() };
    let lines = Vec::from_iter(lines.iter().map(tidy));
    plinks_samples(&lines, |name| known.contains(name)).unwrap_or(lines)
}

/// Passes over the names that are not known if there are `warnings` to add to, and otherwise refuses them.
pub fn only_known<'n>(
    option: &str,
    mut names: Vec<&'n str>,
    known: &FxHashSet<&str>,
    warnings: Option<&mut Vec<String>>,
) -> Result<Vec<&'n str>> {
    let unknown = Vec::from_iter(names.extract_if(.., |name| !known.contains(name)));
    match (unknown.first(), warnings) {
        (Some(name), None) => {
            let advice =
                if names.is_empty() { String::new() } else { format!("; correct it, {OR_SKIP}") };
            Err(Failure::Input(format!("{option}: `{name}` is not a sample of this job{advice}")))
        }
        (_, warnings) => {
            let mut passed = PassedOver::default();
            unknown.iter().for_each(|name| passed.add(name));
            warnings
                .into_iter()
                .for_each(|all| all.extend(passed.warning(option, "samples that this job lacks")));
            Ok(names)
        }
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
