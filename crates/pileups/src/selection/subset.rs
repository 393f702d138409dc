//! Whose reads a job counts: the samples that its user has chosen, less those who are withdrawn.

use super::Compressed;
use super::sample_lists::read_unseen_names;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{ContentHash, Failure, LabelRules, Result, Roster};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

/// Which of the input's samples a job counts.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct SampleChoice {
    /// Count only these samples, with commas, as if the input had no others. May be repeated
    // This and --samples-file give the rows and the sums of a few samples, and a cohort store serves them
    // without reading a file. They are off since they leave the others out. See journal/samples-not-files.md.
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "pooled")]
    #[serde(skip)]
    samples: Vec<String>,

    /// The same from a file, with one name on each line
    // Off by default: see --samples above, and journal/samples-not-files.md.
    #[arg(long, value_name = "FILE", conflicts_with = "pooled")]
    #[serde(skip)]
    samples_file: Option<PathBuf>,

    #[arg(skip)]
    chosen: Option<Compressed<BTreeSet<String>>>,

    /// What is withheld from every job.
    #[arg(skip)]
    #[serde(skip)]
    pub rules: Arc<LabelRules>,

    /// Whether the job is a cohort's in a folder. Its sheet need not name every file.
    #[arg(skip)]
    #[serde(skip)]
    pub is_in_a_folder: bool,
}

impl SampleChoice {
    /// Reads the names that the options give. Only the client can.
    pub fn prepare(&mut self) -> Result<()> {
        let mut names = BTreeSet::from_iter(self.samples.iter().cloned());
        if let Some(path) = &self.samples_file {
            names.extend(read_unseen_names(path)?);
        } else if names.is_empty() {
            return Ok(());
        }
        names.remove("");
        if names.is_empty() {
            let problem =
                "no sample is chosen; name some, or leave out --samples and --samples-file";
            return Err(Failure::Input(problem.into()));
        }
        self.chosen = Some(Compressed(names));
        Ok(())
    }

    /// Whether the options name no samples.
    pub fn takes_all(&self) -> bool {
        self.chosen.is_none()
    }

    /// The samples that the options name, if they do.
    pub fn chosen(&self) -> Option<&BTreeSet<String>> {
        self.chosen.as_ref().map(|names| &names.0)
    }

    /// The choice that the maps make. A cohort store needs everybody's pileups.
    fn mapped(&self) -> Option<&BTreeSet<String>> {
        self.chosen().filter(|_| !self.rules.is_on_store)
    }

    /// Whether the maps count this sample's reads, unless they are withheld.
    pub fn maps(&self, sample: &str) -> bool {
        self.mapped().is_none_or(|names| names.contains(sample))
    }

    /// Whether the output is to have this sample.
    pub fn wants(&self, sample: &str) -> bool {
        self.chosen().is_none_or(|names| names.contains(sample)) && !self.rules.withholds(sample)
    }

    /// Tells the key of a subset from that of the whole, which stays as it is.
    pub fn qualify(&self, key: ContentHash) -> ContentHash {
        self.chosen().map_or(key, |names| super::hash(&(key, names)))
    }

    /// Puts a key of its own before those of the pileups that a job can use, if its maps choose. What they
    /// keep then replaces nobody else's.
    pub fn pileup_keys(&self, keys: Vec<ContentHash>) -> Vec<ContentHash> {
        self.mapped().map(|_| self.qualify(keys[0])).into_iter().chain(keys).collect()
    }

    /// Fails a job that lacks a chosen sample, or if it `skips_unknown` all of them.
    pub fn roster(&self, skips_unknown: bool) -> Option<Roster> {
        let if_absent = "these samples are chosen, but the input lacks them or they are withdrawn";
        Some(Roster {
            labels: self.chosen()?.clone(),
            if_absent: if_absent.into(),
            needs_all: !skips_unknown,
            needs_any: true,
            ..Roster::default()
        })
    }
}
