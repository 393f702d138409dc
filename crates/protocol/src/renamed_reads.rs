//! What is left of a file's [`FileReads`] when its samples get other names, and the file is not read again.

use crate::{FileReads, Fingerprint, Lane};
use std::collections::{BTreeMap, BTreeSet};

impl FileReads {
    /// Gives each sample's reads to those that it has become. The checksums of its lanes stay those of the old name,
    /// so only their [outlines](FileReads::outline_of) can be compared with other files'.
    pub fn rename(&mut self, samples: &BTreeMap<String, BTreeSet<String>>) {
        for (old, lanes) in std::mem::take(&mut self.lanes) {
            // A file of very many samples has them all under the empty name.
            let unchanged = BTreeSet::from([old.clone()]);
            for new in samples.get(&old).unwrap_or(&unchanged) {
                self.lanes.entry(new.clone()).or_default().extend(lanes.clone());
            }
        }
        self.sample.rename(samples);
    }

    /// The lanes of one sample, without all that depends on its name. Equal reads have equal outlines.
    pub fn outline_of(&self, sample: &str) -> FileReads {
        let outline = |mut reads: Fingerprint| {
            reads.totals.checksum = 0;
            reads.first.iter_mut().for_each(|first| first.qualities = 0);
            reads
        };
        let lanes = self.lanes.get(sample).into_iter().flatten().map(|(group, lane)| {
            (*group, Lane { counted: outline(lane.counted), mapped: outline(lane.mapped) })
        });
        FileReads { lanes: [(sample.to_owned(), lanes.collect())].into(), ..FileReads::default() }
    }
}
