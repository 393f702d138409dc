//! The parts that this leader has ordered or taken over, and that the catalog has never had.
//!
//! A worker may tell of one long after its job has ended. It is then deleted like the job's other parts. In a trash,
//! no withdrawal would find it.

use super::Cluster;
use sluice_protocol::{BlobId, ContentHash};
use sluice_slots::NodeId;
use std::collections::BTreeMap;

/// An older part that turns up goes to the trash.
const REMEMBERED: usize = 200_000;

#[derive(Default)]
pub(super) struct Scratch {
    /// The reducer of each, and the hash that it has reported. A clone of this leader may have given the id to
    /// another worker, for other content.
    parts: BTreeMap<BlobId, (Option<NodeId>, Option<ContentHash>)>,
}

impl Cluster {
    pub fn note_ordered_part(&mut self, part: BlobId, reducer: NodeId) {
        self.replicas.scratch.note(part, Some(reducer), None);
    }
}

impl Scratch {
    pub(super) fn note(
        &mut self,
        part: BlobId,
        reducer: Option<NodeId>,
        hash: Option<ContentHash>,
    ) {
        self.parts.insert(part, (reducer, hash));
        if self.parts.len() > REMEMBERED {
            self.parts.pop_first();
        }
    }

    pub(super) fn reduced(&mut self, part: BlobId, hash: ContentHash) {
        self.parts.entry(part).and_modify(|(_, known)| _ = known.get_or_insert(hash));
    }

    pub(super) fn committed(&mut self, blob: BlobId) {
        self.parts.remove(&blob);
    }

    pub(super) fn hash(&self, blob: BlobId) -> Option<ContentHash> {
        self.parts.get(&blob)?.1
    }

    /// Whether an order with [that hash](Self::hash) can delete nothing but such a part on this worker.
    pub(super) fn names(&self, blob: BlobId, worker: NodeId) -> bool {
        self.parts
            .get(&blob)
            .is_some_and(|(reducer, hash)| *reducer == Some(worker) || hash.is_some())
    }
}
