//! The ordinary outputs that have expired, and so lie in the trash. A withdrawal erases those that have counted her.

use super::Withdrawals;
use crate::protocol::{JobId, Resource, name_hash};
use crate::{Entry, JobRecord, MetaState, Origin, blocks};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MAX_ITEMS: usize = 500_000;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct ExpiredOutput {
    pub marks: Vec<u64>,
    pub blobs: Vec<u64>,
    pub job: JobId,
    pub whole_files: Vec<u64>,
}

impl Withdrawals {
    fn was_absent(&self, label: u64, job: JobId) -> bool {
        self.current.get(&label).is_some_and(|withdrawal| withdrawal.last_job < job)
            || self.ended.iter().any(|(other, jobs)| *other == label && jobs.contains(&job))
    }
}

impl MetaState {
    pub fn trace_expired_output(&mut self, output: &Entry) {
        let Entry { provenance: Some(provenance), sources: Some(sources), .. } = output else {
            return;
        };
        let (Resource::Job(job), Origin::Job { program, .. }) =
            (Resource::in_catalog(&output.dataset.name), &output.origin)
        else {
            return;
        };
        let (mut marks, mut whole_files) = (Vec::new(), Vec::new());
        for (key, labels) in provenance.labels().filter(|(_, labels)| !labels.is_empty()) {
            whole_files.extend((!program.labels.is_subset).then(|| key.id().0));
            marks.extend(labels.iter().map(|label| key.id().0 ^ name_hash(label)));
        }
        let blobs = blocks(&output.dataset.files).map(|(_, block)| block.blob.0).collect();
        let traced = Arc::new(ExpiredOutput { marks, blobs, job, whole_files });
        let is_kept = !self.replays(6);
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

    pub fn erase_expired_outputs(&mut self, name: &str, labels: &[u64]) {
        let has_any = |entry: &&Entry| !entry.withdrawals.expired.is_empty();
        let Some(id) = self.datasets.get(name).filter(has_any).map(Entry::id) else { return };
        let is_trusted = |job: &JobRecord| job.spoken_for().any(|other| *other == id);
        let has_sheet = self.latest_sheet(&id, is_trusted).is_some();
        let Some(entry) = self.datasets.get_mut(name) else { return };
        let mut whose = BTreeMap::<_, Vec<_>>::new();
        let (all, mut marks) = (Arc::make_mut(&mut entry.withdrawals), BTreeSet::new());
        for &label in labels {
            let files = all.current.get(&label).map_or(&[][..], |hers| &hers.files);
            let former = || all.former_files_of(label, false).map(|(_, file)| file);
            let keys = files.iter().chain(former()).flat_map(|file| &file.aliases);
            marks.extend(keys.map(|key| key.id().0 ^ label));
            // A sheet may have given a former file with her header to somebody else.
            let surely_hers = files.iter().chain(former().filter(|_| !has_sheet));
            for key in surely_hers.flat_map(|file| &file.aliases) {
                whose.entry(key.id().0).or_default().push(label);
            }
        }
        let (mut runs, mut expired) = (Vec::new(), std::mem::take(&mut all.expired));
        expired.retain(|output| {
            let mut counted = output.whole_files.iter().filter_map(|key| whose.get(key)).flatten();
            let has_her = output.marks.iter().any(|mark| marks.contains(mark))
                || counted.any(|label| !all.was_absent(*label, output.job));
            runs.extend(output.blobs.iter().filter(|_| has_her).map(|&blob| blob..blob + 1));
            !has_her
        });
        all.expired = expired;
        if !runs.is_empty() {
            self.note_removed_runs(runs);
        }
    }
}
