//! Lists a data set's labels, each with her files and the outputs that have her.

use super::POOLED;
use crate::Client;
use crate::error::Result;
use serde::Serialize;
use sluice_mapreduce::Registry;
use sluice_protocol::{Consent, Descendant, JobId, name_hash};
use std::collections::{BTreeSet, HashMap};

/// The labels of a data set and of its outputs.
#[derive(Debug, Serialize)]
pub struct Census {
    /// In the order of their names.
    pub samples: Vec<LabelledAs>,
    /// The files whose labels are not known.
    pub unknown_files: Vec<String>,
    /// The outputs that may have any of them.
    pub unlisted_outputs: Vec<Unlisted>,
}

/// All that has one label.
#[derive(Debug, Default, Serialize)]
pub struct LabelledAs {
    /// The label.
    pub sample: String,
    /// Her files in the data set.
    pub files: Vec<String>,
    /// The outputs that have its reads or its name, in ascending order.
    pub outputs: Vec<JobId>,
    /// Whether she is withdrawn.
    pub withdrawn: bool,
}

/// An output whose labels are not listed.
#[derive(Debug, Serialize)]
pub struct Unlisted {
    /// Its job.
    pub job: JobId,
    /// Why not.
    pub why: String,
}

impl Client {
    /// Lists the labels of a data set.
    pub async fn census(&mut self, name: &str, registry: &Registry) -> Result<Census> {
        let files = self.listed_files(name).await?;
        let descendants = self.descendants(name, &BTreeSet::new()).await?;
        let unknown = files.iter().filter(|file| !file.is_known);
        let unknown_files = unknown.map(|file| file.name.clone()).collect();
        let mut unlisted_outputs = Vec::new();
        let mut all = HashMap::<String, LabelledAs>::new();
        for file in &files {
            for label in &file.samples {
                all.entry(label.clone()).or_default().files.push(file.name.clone());
            }
        }
        let outputs = descendants.jobs.iter().filter(|job| job.is_committed);
        for output in outputs.filter(|output| output.is_of_dataset != Some(false)) {
            let listing = match output.is_of_dataset {
                Some(_) => self.listing(output, registry).await?,
                None => Err("an earlier release has not recorded its input".into()),
            };
            for label in listing.iter().flat_map(|labels| labels.names()) {
                match all.get_mut(label) {
                    Some(known) => known.outputs.push(output.job),
                    None => all.entry(label.clone()).or_default().outputs.push(output.job),
                }
            }
            unlisted_outputs.extend(listing.err().map(|why| Unlisted { job: output.job, why }));
        }
        // An output shows that a file has the reads without a group that go by this name.
        let without_files = all.iter().filter(|(_, known)| known.files.is_empty());
        let without_files = BTreeSet::from_iter(without_files.map(|(label, _)| label.clone()));
        for file in &files {
            for label in file.presumed.intersection(&without_files) {
                all.entry(label.clone()).or_default().files.push(file.name.clone());
            }
        }
        let presumed = BTreeSet::from_iter(files.iter().flat_map(|file| &file.presumed));
        let pooled = unlisted_outputs.iter().filter(|output| output.why == POOLED);
        let pooled = BTreeSet::from_iter(pooled.map(|output| output.job));
        // An output may have a label's reads under another name, or under none.
        let labels = Vec::from_iter(all.keys().filter(|_| !descendants.jobs.is_empty()).cloned());
        for some in labels.chunks(Consent::MAX_LABELS) {
            let traced = self.descendants(name, &some.iter().cloned().collect()).await?;
            // The catalog only presumes reads without a group. Where one output shows them, a pooled one has them too.
            let shows = |output: &Descendant, label: &String| {
                presumed.contains(label)
                    && all.get(label).is_some_and(|known| known.outputs.contains(&output.job))
            };
            let shown = traced.jobs.iter().flat_map(|output| {
                output.may_hold.iter().filter(move |label| shows(output, label)).cloned()
            });
            let shown = BTreeSet::from_iter(shown);
            for mut output in traced.jobs.into_iter().filter(|job| job.is_committed) {
                if pooled.contains(&output.job) {
                    output.holds.extend(output.may_hold.intersection(&shown).cloned());
                }
                for label in output.holds {
                    all.entry(label).or_default().outputs.push(output.job);
                }
            }
        }
        let complete = |(sample, mut hers): (String, LabelledAs)| {
            hers.files.sort_unstable();
            hers.outputs.sort_unstable();
            hers.outputs.dedup();
            LabelledAs {
                withdrawn: descendants.withdrawn.contains(&name_hash(&sample)),
                sample,
                ..hers
            }
        };
        let mut samples = Vec::from_iter(all.into_iter().map(complete));
        samples.sort_unstable_by(|one, other| one.sample.cmp(&other.sample));
        Ok(Census { samples, unknown_files, unlisted_outputs })
    }
}
