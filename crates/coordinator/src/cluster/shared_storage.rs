//! Who answers for an adopted file [on shared storage](DataFile::on_shared_storage).
//!
//! Such a file belongs to no worker, so no loss and no drain concerns it. The catalog names only the workers that
//! have hashed it, since those have the hashes of its chunks. Any other may take their place. That one holds the
//! file to the catalog's hash, so one that lacks the mount, or has another file there, can cost only time.

use super::workers::WorkerRegistry;
use sluice_protocol::{DataFile, PlainFile};
use sluice_slots::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

impl WorkerRegistry {
    /// The first eligible worker that is up, in the order in which they answer for the files that `hasher` has
    /// hashed. That begins with the hasher, and is another for each.
    pub fn shared_reader(
        &self,
        hasher: &str,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let is_able = |id: &NodeId| self[*id].up && is_eligible(*id);
        let rank =
            |id: &NodeId| (self[*id].draining, xxh3_64_with_seed(hasher.as_bytes(), id.0.into()));
        self.find(hasher).filter(is_able).or_else(|| self.ids().filter(is_able).min_by_key(rank))
    }

    /// Whom to ask about a copy that the catalog has under this worker's name. That one may be down.
    pub fn answering_for(&self, worker: &str, is_shared: bool) -> Option<NodeId> {
        let reader = is_shared.then(|| self.shared_reader(worker, |_| true));
        reader.flatten().or_else(|| self.find(worker))
    }

    /// Each distinct copy of an adopted file, with the worker to ask about it.
    pub fn holders_of<'a>(
        &self,
        file: &'a DataFile,
    ) -> impl Iterator<Item = (NodeId, &'a (String, PlainFile))> + Clone {
        let holder = |copy: &'a (String, PlainFile)| {
            Some((self.answering_for(&copy.0, file.on_shared_storage)?, copy))
        };
        file.distinct_copies().filter_map(holder)
    }
}
