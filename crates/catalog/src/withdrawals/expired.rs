//! The ordinary outputs that have expired, and so lie in the trash. A withdrawal erases those that have counted her.

use crate::{Entry, MetaState, Origin, blocks};
use serde::{Deserialize, Serialize};
use sluice_protocol::name_hash;
use std::collections::BTreeSet;
use std::sync::Arc;

/// So many marks and blobs are kept for a data set, those of its latest outputs.
const MAX_ITEMS: usize = 500_000;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ExpiredOutput {
    /// The key of each file that it has counted, mixed with each label that it gave that file.
    marks: Vec<u64>,
    blobs: Vec<u64>,
}

impl MetaState {
    pub(crate) fn trace_expired_output(&mut self, output: &Entry) {
        let Entry { provenance: Some(provenance), sources: Some(sources), .. } = output else {
            return;
        };
        let mut marks = Vec::new();
        for (key, labels) in provenance.labels() {
            marks.extend(labels.iter().map(|label| key.id().0 ^ name_hash(label)));
        }
        let blobs = blocks(&output.dataset.files).map(|(_, block)| block.blob.0).collect();
        let (traced, is_kept) = (Arc::new(ExpiredOutput { marks, blobs }), !self.replays(6));
        let is_source = |entry: &&mut Entry| {
            is_kept
                && matches!(entry.origin, Origin::Client { .. })
                && sources.contains(&entry.id())
        };
        for entry in self.datasets.values_mut().filter(is_source) {
            let (all, mut items) = (&mut Arc::make_mut(&mut entry.withdrawals).expired, 0);
            all.push_front(traced.clone());
            all.retain(|output| {
                items += output.marks.len() + output.blobs.len();
                items <= MAX_ITEMS
            });
        }
    }

    /// Follows a user's withdrawal of these labels.
    pub(crate) fn erase_expired_outputs(&mut self, name: &str, labels: &[u64]) {
        let has_any = |entry: &&mut Entry| !entry.withdrawals.expired.is_empty();
        let Some(entry) = self.datasets.get_mut(name).filter(has_any) else { return };
        let (all, mut marks) = (Arc::make_mut(&mut entry.withdrawals), BTreeSet::new());
        for &label in labels {
            let files = all.current.get(&label).map_or(&[][..], |hers| &hers.files);
            let former = all.former_files_of(label, false).map(|(_, file)| file);
            let keys = files.iter().chain(former).flat_map(|file| &file.aliases);
            marks.extend(keys.map(|key| key.id().0 ^ label));
        }
        let mut runs = Vec::new();
        all.expired.retain(|output| {
            let has_her = output.marks.iter().any(|mark| marks.contains(mark));
            runs.extend(output.blobs.iter().filter(|_| has_her).map(|&blob| blob..blob + 1));
            !has_her
        });
        if !runs.is_empty() {
            self.note_removed_runs(runs);
        }
    }
}
