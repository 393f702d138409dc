//! The input files that a job has found bad.
//!
//! A night reads on after the first, so that one repair is enough. It then fails and names them all, or else
//! [sets them aside](crate::JobSpec::sets_aside_bad_files).

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What is wrong with each, by its name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BadFiles(pub BTreeMap<String, String>);

impl BadFiles {
    /// The file of an output's folder that lists them.
    pub const FILE_NAME: &str = "set-aside.tsv";
    /// Why a job fails that has set all of its files aside.
    pub const NOTHING_LEFT: &str = "no file is left to count";
    /// With so many a job fails at once. They go into the schedulers' log.
    const MAX_FILES: usize = 1000;
    const MAX_LETTERS: usize = 1000;

    /// Whether a failure of the input is this file's own. One that does not name it would befall any other too.
    pub fn is_fault_of(file: &str, reason: &str) -> bool {
        reason.contains(file)
    }

    /// Notes one. The first reason stands.
    pub fn add(&mut self, file: &str, reason: &str) {
        let shortened = || reason.chars().take(file.len() + BadFiles::MAX_LETTERS).collect();
        self.0.entry(file.into()).or_insert_with(shortened);
    }

    /// Notes some more.
    pub fn absorb(&mut self, others: &BadFiles) {
        others.0.iter().for_each(|(file, reason)| self.add(file, reason));
    }

    /// Whether this file is among them.
    pub fn has(&self, file: &str) -> bool {
        self.0.contains_key(file)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the job should look for no more.
    pub fn are_too_many(&self) -> bool {
        self.0.len() >= BadFiles::MAX_FILES
    }

    /// Why the job fails.
    pub fn refusal(&self) -> String {
        if let [only] = Vec::from_iter(self.0.values())[..] {
            return only.clone();
        }
        let reasons =
            (1..).zip(self.0.values()).map(|(place, reason)| format!(" ({place}) {reason}"));
        let at_least = if self.are_too_many() { "at least " } else { "" };
        format!("{at_least}{} files are bad:{}", self.0.len(), String::from_iter(reasons))
    }

    /// The same, for a job that was to set them aside, and cannot for this reason.
    pub fn refusal_since(&self, obstacle: &str) -> String {
        format!("{}; nothing was set aside, since {obstacle}", self.refusal())
    }

    /// Such a reason.
    pub fn is_not_new(file: &str) -> String {
        format!(
            "{file}, or a file that it replaces, has been counted before, and its sample would lose those counts; mend it or take it out"
        )
    }

    /// Another, for a file that is given by its path, so that its sample is not known.
    pub fn may_be_a_successor(file: &str) -> String {
        format!(
            "a sample has fewer files than in your last output, and {file} may be meant to replace one; mend it or take it out"
        )
    }

    /// What the user is told if they are set aside.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(file, reason)| {
            let reason = reason.strip_prefix(&format!("{file}: ")).unwrap_or(reason);
            format!("{file} is set aside: {reason}")
        })
    }

    /// The content of [`BadFiles::FILE_NAME`].
    pub fn table(&self) -> String {
        let cell = |text: &str| crate::tsv_cell(&text.replace(char::is_control, "?")).into_owned();
        let lines =
            self.0.iter().map(|(file, reason)| format!("{}\t{}\n", cell(file), cell(reason)));
        format!("FILE\tREASON\n{}", String::from_iter(lines))
    }
}
