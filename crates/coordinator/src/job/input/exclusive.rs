//! Finds where a stage map is likely to have [all of a label's records](Exclusive).
//!
//! The job checks that itself, so a mistake here costs only time. After the first, nothing more is claimed.

use super::MapStage;
use rustc_hash::FxHashMap;
use sluice_protocol::{Exclusive, Labelling, MapOutputId, Split};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// A file of many labels has each of its stretches once for each. This keeps an order far below a message's limit.
const MAX_STRETCHES: usize = 1 << 16;

/// The files that have given each label.
#[derive(Default)]
pub(super) struct LabelFiles {
    /// By a hash of the label, her file unless she has several.
    sole: FxHashMap<u64, Option<u32>>,
    /// The files of which any split has been flushed.
    heard: BTreeSet<u32>,
}

impl LabelFiles {
    pub fn add(&mut self, file: u32, labelling: &Labelling) {
        self.heard.insert(file);
        for label in &labelling.labels {
            let sole = self.sole.entry(xxh3_64(label.as_bytes())).or_insert(Some(file));
            sole.take_if(|sole| *sole != file);
        }
    }

    fn has_one_file(&self, label: &str) -> bool {
        self.sole.get(&xxh3_64(label.as_bytes())).is_some_and(Option::is_some)
    }
}

impl MapStage {
    /// What these map outputs seem to have alone. Until every file is heard from, any label may have another.
    pub fn exclusive_to(&self, sources: &[MapOutputId]) -> Exclusive {
        let mut exclusive = Exclusive::default();
        if !self.input.is_sealed() || self.label_files.heard.len() < self.input.file_count() {
            return exclusive;
        }
        let outputs = sources.iter().map(|id| &self.outputs[id]);
        let mut splits =
            Vec::from_iter(outputs.flat_map(|output| output.splits.iter().zip(&output.labellings)));
        splits.sort_unstable_by_key(|(split, _)| (split.file, split.range.start));
        let mut room = MAX_STRETCHES;
        for splits in splits.chunk_by(|(split, _), (next, _)| split.file == next.file) {
            // A map output lists a file's label with only one of its splits.
            let labels = splits.iter().flat_map(|(_, (_, labelling))| &labelling.labels);
            let labels =
                BTreeSet::from_iter(labels.filter(|label| self.label_files.has_one_file(label)));
            for joined in
                splits.chunk_by(|(split, _), (next, _)| split.range.end == next.range.start)
            {
                let (first, last) = (joined[0].0, joined[joined.len() - 1].0);
                let whole = Split { file: first.file, range: first.range.start..last.range.end };
                let Some(stretch) = self.order.stretch(&whole) else { continue };
                for &label in labels.iter().take(room) {
                    room -= 1;
                    exclusive.0.entry(label.clone()).or_default().push(stretch.clone());
                }
            }
        }
        exclusive
    }
}
