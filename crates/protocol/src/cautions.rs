//! What a job's options ask for that no single task can judge, because it takes all of the job's
//! labels or all of its files. It is judged just before the commit, on a cluster as on one machine.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// All that is to be judged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cautions {
    /// What the user is told in any case.
    pub warnings: Vec<String>,
    /// Lists of labels that the options have.
    pub rosters: Vec<Roster>,
    /// Paths by which the options name input files. Each matches the files that it is a [tail](tails)
    /// of. A data set drops the folders above its files, so a path may have missed one of those.
    pub paths: BTreeSet<String>,
    /// The warning for those that match no file.
    pub if_unmatched: String,
    /// Names that the options expect in the input, by the hash with which a mapper marks each.
    pub marks: BTreeMap<u64, String>,
    /// The warning for those that no mapper has marked.
    pub if_unmarked: String,
    /// If present, those two warnings fail the job, and this says what to do. A path of a file that
    /// was dropped from its data set is known to be meant, and fails nothing.
    pub unless_meant: Option<String>,
    /// Present if its maps may pass over records that would otherwise fail it.
    pub skips: Option<Skips>,
}

/// What to say of the records that a job's maps have passed over.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Skips {
    /// The counter of those.
    pub skipped: String,
    /// What they are, in the plural.
    pub what: String,
    /// The counter of the records that count. The job fails if it has skipped some, and counted none.
    pub counted: String,
}

/// A list of labels, and what to say if they are not the job's. An empty text says nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// The labels.
    pub labels: BTreeSet<String>,
    /// Why the job fails if it has none of them.
    pub if_none: String,
    /// The warning for labels that only the job has.
    pub if_unlisted: String,
    /// The warning for labels that only the list has.
    pub if_absent: String,
    /// Whether those two warnings fail the job.
    pub needs_all: bool,
    /// Whether the second does if the job has none of them, even if it has no label at all.
    pub needs_any: bool,
}

impl Cautions {
    /// The most that a client may send.
    pub const MAX_BYTES: usize = 32 << 20;
    const MAX_TEXTS: usize = 8;
    const MAX_QUOTED_LETTERS: usize = 400;

    /// Whether it is of a size that the leader takes.
    pub fn is_plausible(&self) -> bool {
        let labels = self.rosters.iter().flat_map(|roster| &roster.labels);
        let texts =
            self.rosters.iter().flat_map(|it| [&it.if_none, &it.if_unlisted, &it.if_absent]);
        let all = labels.chain(texts).chain(&self.warnings).chain(&self.paths);
        let all = all.chain(self.marks.values()).chain([&self.if_unmatched, &self.if_unmarked]);
        let skips =
            self.skips.iter().flat_map(|skips| [&skips.skipped, &skips.what, &skips.counted]);
        let all = all.chain(&self.unless_meant).chain(skips);
        self.warnings.len() + self.rosters.len() <= Cautions::MAX_TEXTS
            && all.map(|text| text.len() + 1).sum::<usize>() + 8 * self.marks.len()
                <= Cautions::MAX_BYTES
    }

    /// The warnings for a job that has these labels, marks and files, or why it must fail. `dropped`
    /// has the [`name_hash`] of the paths of the files that its data sets have dropped.
    pub fn judge<'a>(
        &self,
        labels: &BTreeSet<String>,
        marks: &BTreeSet<u64>,
        files: impl Iterator<Item = &'a str> + Clone,
        dropped: &HashSet<u64>,
    ) -> Result<Vec<String>, String> {
        let unmatched = self.check_paths(files, dropped)?;
        let unmarked = self.marks.iter().filter(|(mark, _)| !marks.contains(mark));
        let unmarked = BTreeSet::from_iter(unmarked.map(|(_, name)| name));
        let unmarked = about(&self.if_unmarked, unmarked.into_iter());
        if let Some(advice) = &self.unless_meant {
            let missing = unmatched.iter().filter(|path| !dropped.contains(&name_hash(path)));
            if let Some(problem) = about(&self.if_unmatched, missing.copied()).or(unmarked.clone())
            {
                return Err(format!("{problem}; {}", quoted(advice)));
            }
        }
        let mut warnings = Vec::new();
        for Roster { labels: listed, if_none, if_unlisted, if_absent, needs_all, needs_any } in
            &self.rosters
        {
            if let Some(reason) =
                about(if_none, labels.iter()).filter(|_| listed.is_disjoint(labels))
            {
                return Err(reason);
            }
            let unlisted = about(if_unlisted, labels.difference(listed));
            for warning in unlisted.into_iter().chain(about(if_absent, listed.difference(labels))) {
                if *needs_all || *needs_any && listed.is_disjoint(labels) {
                    return Err(warning);
                }
                warnings.push(warning);
            }
        }
        warnings.extend(about(&self.if_unmatched, unmatched.into_iter()));
        warnings.extend(unmarked);
        warnings.extend(self.warnings.iter().map(|it| quoted(it)));
        Ok(warnings)
    }

    /// The warning for a job that has these counters, or why it must fail.
    pub fn judge_skips(&self, counters: &BTreeMap<String, u64>) -> Result<Option<String>, String> {
        let Some(Skips { skipped, what, counted }) = &self.skips else { return Ok(None) };
        let [skipped, counted] =
            [skipped, counted].map(|name| counters.get(name).map_or(0, |sum| *sum));
        match (skipped, counted) {
            (0, _) => Ok(None),
            (_, 0) => {
                Err(format!("nothing is left to count without the {}: {skipped}", quoted(what)))
            }
            _ => Ok(Some(format!("passed over the {}: {skipped}", quoted(what)))),
        }
    }

    /// The warning for a job that has taken only a share of the records to which these counters belong.
    pub fn warn_of_skips(&self, counters: &BTreeMap<String, u64>) -> Option<String> {
        let Skips { skipped, what, .. } = self.skips.as_ref()?;
        let has_skipped = counters.get(skipped).is_some_and(|sum| *sum > 0);
        has_skipped.then(|| format!("passed over the {}, which its files have", quoted(what)))
    }

    /// Those of a job that has set some files aside, in which any of the marks may be.
    pub fn without_marks(&self) -> Cautions {
        Cautions { marks: BTreeMap::new(), ..self.clone() }
    }

    /// Forgets the paths that match one of these files, which must be all of the job's. The leader then
    /// need not hear of them.
    pub fn settle_paths<'a>(
        &mut self,
        files: impl Iterator<Item = &'a str> + Clone,
    ) -> Result<(), String> {
        self.paths = self.check_paths(files, &HashSet::new())?.into_iter().cloned().collect();
        Ok(())
    }

    /// The paths that match no file. Fails if one can be meant in two ways.
    fn check_paths<'a>(
        &self,
        files: impl Iterator<Item = &'a str> + Clone,
        dropped: &HashSet<u64>,
    ) -> Result<Vec<&String>, String> {
        if self.paths.is_empty() {
            return Ok(Vec::new());
        }
        let best_match = |file| Some((tails(file).find(|tail| self.paths.contains(*tail))?, file));
        crate::check_one_file_each(files.clone().filter_map(best_match), dropped)?;
        crate::unmatched_paths(self.paths.iter(), files, dropped)
    }
}

/// What a job's tasks have had to tell its user. Every task may have something, so few are kept.
#[derive(Debug, Default)]
pub struct TaskWarnings {
    first: Vec<String>,
    further: u64,
}

impl TaskWarnings {
    /// A longer warning is cut short.
    pub const MAX_LETTERS: usize = 600;
    const KEPT: usize = 5;

    /// Takes in one more.
    pub fn add(&mut self, warning: &str) {
        match self.first.len() < Self::KEPT {
            true => self.first.push(warning.chars().take(Self::MAX_LETTERS).collect()),
            false => self.further += 1,
        }
    }

    /// The warnings for the job's report.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let further = format!("the job's tasks gave {} more warnings", self.further);
        self.first.iter().cloned().chain((self.further > 0).then_some(further))
    }
}

/// A hash by which a name can be recognized without being kept.
pub fn name_hash(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// A path, and what follows each of its slashes.
pub fn tails(path: &str) -> impl Iterator<Item = &str> {
    std::iter::once(path).chain(path.match_indices('/').map(|(at, _)| &path[at + 1..]))
}

/// A text and the first few of some labels, if there are both.
fn about<'a>(text: &str, mut labels: impl Iterator<Item = &'a String>) -> Option<String> {
    let first = Vec::from_iter(labels.by_ref().take(20).map(|label| quoted(label)));
    let more = match labels.count() {
        0 => String::new(),
        more => format!(" and {more} more"),
    };
    let is_due = !text.is_empty() && !first.is_empty();
    is_due.then(|| format!("{}: {}{more}", quoted(text), first.join(", ")))
}

/// A client's text, made short and safe to print.
pub(crate) fn quoted(text: &str) -> String {
    let printable = |letter: char| if letter.is_control() { '?' } else { letter };
    text.chars().take(Cautions::MAX_QUOTED_LETTERS).map(printable).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_files_line_passes_only_to_its_replacement() {
        let judge = |paths: &[&str], dropped: &str, file: &str| {
            let paths = paths.iter().map(|path| path.to_string()).collect();
            let cautions = Cautions { paths, ..Cautions::default() };
            let dropped = tails(dropped).map(name_hash).collect();
            cautions.judge(&BTreeSet::new(), &BTreeSet::new(), [file].into_iter(), &dropped)
        };
        for dropped in ["a.bam", "run1/a.bam"] {
            assert!(judge(&["a.bam"], dropped, "run2/a.bam").unwrap_err().contains("dropped"));
            assert_eq!(judge(&["a.bam"], dropped, dropped), Ok(Vec::new()));
        }
        assert_eq!(judge(&["a.bam", "run2/a.bam"], "a.bam", "run2/a.bam"), Ok(Vec::new()));
        assert_eq!(judge(&["a.bam", "run1/a.bam"], "run1/a.bam", "a.bam"), Ok(Vec::new()));
    }

    #[test]
    fn a_path_that_may_be_a_files_must_match_some_file() {
        let cautions = Cautions { paths: ["run7/a.bam".into()].into(), ..Cautions::default() };
        let judge = |files: &[&str]| {
            cautions.judge(
                &BTreeSet::new(),
                &BTreeSet::new(),
                files.iter().copied(),
                &HashSet::new(),
            )
        };
        assert!(judge(&["a.bam", "b.bam"]).unwrap_err().contains("run7/a.bam"));
        for files in [["a.bam", "run7/a.bam"], ["a.bam", "/x/run7/a.bam"], ["run8/a.bam", "b.bam"]]
        {
            assert_eq!(judge(&files), Ok(Vec::new()));
        }
    }
}
