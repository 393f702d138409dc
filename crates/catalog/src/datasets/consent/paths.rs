//! Finds withdrawn reads in the outputs of jobs that have named their files by paths.
//!
//! Such a file has no lanes, so the job records a key for it. When a withdrawal meets the same file in a data set of the
//! same user, unchanged, the job is known to have read its lanes. That counts once the output has expired. While it is kept, its user
//! can judge it herself.

use crate::blobs::PathKey;
use crate::{Entry, MetaState, Rules, hash_of};
use rustc_hash::FxHashMap;
use sluice_protocol::{DataFile, FileId, Input, JobId, JobSpec, Lanes, Location, Stamp};
use std::sync::Arc;

fn key_of(path: &str, bytes: u64, stamp: Stamp) -> Option<PathKey> {
    (stamp != Stamp::default()).then(|| hash_of(&(path, bytes, stamp.numbers())).id().0)
}

/// The keys of the files that a job names by their paths, if it takes every read group in them.
pub(super) fn keys_read_by(spec: &JobSpec) -> Vec<PathKey> {
    let labels = &spec.program.labels;
    let has_sheet = labels.naming.as_ref().is_some_and(|naming| naming.sheet.is_some());
    if labels.is_subset || has_sheet && spec.legend.cautions.skips.is_some() {
        return Vec::new();
    }
    let key = |input: &Input| {
        let Input::File(file @ DataFile { location: Location::Shared(plain), .. }) = input else {
            return None;
        };
        let real_path = file.ids.get(FileId::CLIENT).and_then(|id| id.real_path.as_ref());
        key_of(real_path.unwrap_or(&plain.path), file.bytes, plain.stamp)
    };
    spec.inputs.iter().filter_map(key).collect()
}

/// The lanes of some adopted files, by the keys of their copies.
pub(super) struct LanesByPath(FxHashMap<PathKey, Lanes>);

impl LanesByPath {
    pub fn of<'a>(entry: &Entry, files: impl IntoIterator<Item = &'a DataFile>) -> LanesByPath {
        let mut all = FxHashMap::default();
        for file in files {
            let copies = file.proved_copies().iter();
            let keys = copies.filter_map(|(_, copy)| key_of(&copy.path, file.bytes, copy.stamp));
            all.extend(keys.map(|key| (key, entry.persons.lanes_of_file(file))));
        }
        LanesByPath(all)
    }

    pub fn at(&self, keys: &[PathKey]) -> Lanes {
        keys.iter().filter_map(|key| self.0.get(key)).flat_map(Lanes::iter).collect()
    }
}

impl MetaState {
    /// Notes which of the owner's jobs have read a data set's files with withdrawn reads, before those leave it.
    pub(super) fn trace_paths(&mut self, name: &str) {
        let Some(entry) = self.datasets.get(name) else { return };
        let by_path = std::cell::LazyCell::new(|| {
            let withdrawn = entry.persons.withdrawn_lanes();
            let has_any =
                |file: &&DataFile| entry.persons.lanes_of_file(file).intersects(withdrawn);
            LanesByPath::of(entry, entry.dataset.files.iter().filter(has_any))
        });
        for record in self.jobs.values_mut() {
            if record.spec.user == entry.owner && !record.reads.paths.is_empty() {
                let traced = record.reads.traced.union(&by_path.at(&record.reads.paths));
                Arc::make_mut(&mut record.reads).traced = traced;
            }
        }
        for hidden in self.blobs.hidden.values_mut() {
            if hidden.user == entry.owner && !hidden.paths.is_empty() {
                hidden.lanes = hidden.lanes.union(&by_path.at(&hidden.paths));
            }
        }
    }

    /// Follows a job that has no output any more, or whose output may lack some of its files.
    pub(crate) fn forget_paths(&mut self, job: JobId) {
        let record = self.jobs.get_mut(&job).filter(|_| self.rules == Rules::Present);
        if let Some(record) = record.filter(|record| !record.reads.paths.is_empty()) {
            let reads = Arc::make_mut(&mut record.reads);
            (reads.paths, reads.traced) = Default::default();
        }
    }
}
