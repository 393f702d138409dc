//! Takes in a batch that a client has made for a cohort store.
//!
//! Its members and its blobs are numbered and labelled like those of an append. Each blob goes from the client to a
//! home of its range, and from there to the next. Nothing is resumed, so a broken session costs this batch.

use super::operation::{ClientReachability, OperationResult, Success};
use crate::cluster::{Cluster, RequestId};
use crate::tuning::{SPACE_TIMEOUT, UPLOAD_WINDOW};
use sluice_catalog::cohort::{Source, StoreChange, StoreId, keys_of};
use sluice_protocol::{BasePart, BlobId, ImportedBatch, Item, Partition, Purpose, Refusal, Time};
use std::collections::BTreeSet;

pub(crate) struct Import {
    batch: Box<ImportedBatch>,
    /// It is empty until the log has their label.
    blobs: Vec<BasePart>,
    /// The ranges whose blobs are not yet known to have their copies.
    under_replicated: BTreeSet<usize>,
    sending: BTreeSet<BlobId>,
    pub(super) reachability: ClientReachability,
    last_progress: Time,
}

impl Import {
    pub fn new(
        cluster: &mut Cluster,
        request_id: RequestId,
        batch: Box<ImportedBatch>,
    ) -> Result<Import, Refusal> {
        cluster.meta().check_import(&batch)?;
        cluster.meta().check_room_for_blobs()?;
        let store = StoreId(batch.store);
        if cluster.next_member(store) != batch.first {
            return Err(Refusal::conflict("the cohort store has taken in other files meanwhile"));
        }
        cluster
            .store_room(batch.blobs.iter().map(|(bytes, _)| *bytes).fold(0, u64::saturating_add))?;
        cluster.begin_append(request_id.flow(), store, &keys_of(&batch), Source::Files(None));
        Ok(Import {
            batch,
            blobs: Vec::new(),
            under_replicated: BTreeSet::new(),
            sending: BTreeSet::new(),
            reachability: ClientReachability::default(),
            last_progress: cluster.now(),
        })
    }

    pub(super) fn blocks(&self) -> u64 {
        self.batch.blobs.len() as u64
    }

    /// A blob's transfer from the client has succeeded or failed.
    pub(super) fn moved(&mut self, blob: BlobId) {
        self.sending.remove(&blob);
    }

    pub(super) fn advance(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
    ) -> Option<OperationResult> {
        let store = StoreId(self.batch.store);
        let entry = cluster.meta().stores.get(&store).filter(|store| store.is_attached());
        if entry.is_none() {
            return Some(Err(Refusal::not_found("the cohort store has been removed")));
        }
        while let Some(&(bytes, hash)) = self.batch.blobs.get(self.blobs.len()) {
            let blob = cluster.new_part_id(request_id.flow(), self.blobs.len() as Partition)?;
            cluster.keep_blob(blob, bytes, hash, request_id.flow());
            self.blobs.push(BasePart { blob, bytes, hash });
        }
        let is_short = |range: &usize| !cluster.is_confirmable(self.blobs[*range].blob);
        for range in self.window().into_iter().filter(|range| !is_short(range)) {
            self.under_replicated.remove(&range);
        }
        if self.under_replicated.is_empty() {
            // A holder of an early blob may have been lost since.
            self.under_replicated = (0..self.blobs.len()).filter(is_short).collect();
        }
        if self.under_replicated.is_empty() {
            let import =
                StoreChange::Import { batch: self.batch.clone(), blobs: self.blobs.clone() };
            return Some(Ok(Success::Change(import.of(store))));
        }
        for range in self.window() {
            if self.push(cluster, request_id, range) {
                self.last_progress = cluster.now();
            }
        }
        let reason = "an import needs workers with room on as many machines as the stores have copies; \
                      `sluice nodes` shows them";
        (cluster.now() - self.last_progress > SPACE_TIMEOUT)
            .then(|| Err(Refusal::unavailable(reason, SPACE_TIMEOUT)))
    }

    fn window(&self) -> Vec<usize> {
        self.under_replicated.iter().take(UPLOAD_WINDOW).copied().collect()
    }

    /// Starts a blob's next transfer if need be. Returns false if no worker can take it.
    fn push(&mut self, cluster: &mut Cluster, request_id: RequestId, range: usize) -> bool {
        let BasePart { blob, bytes, hash } = self.blobs[range];
        if self.sending.contains(&blob) || cluster.is_confirmable(blob) {
            return true;
        }
        let (holders, can_copy) = super::upload::holders_to_copy_from(cluster, blob, bytes);
        if can_copy {
            return cluster.copy(blob, request_id.flow(), Purpose::Upload);
        }
        let Some(target) = cluster.choose_target_for_client(request_id, (blob, bytes), &holders)
        else {
            return false;
        };
        let extents = std::iter::once(0..bytes).collect();
        let item = Item::Upload { file: range as u32, extents, blob, hash };
        cluster.want(request_id.flow(), Purpose::Upload, request_id.0, target, item);
        self.sending.insert(blob)
    }
}
