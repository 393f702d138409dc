//! Uploads that have begun and not ended. The metadata names their blobs, so a client that comes
//! back, to this leader or to another, sends only the blocks that no worker has.

use crate::cluster::Cluster;
use crate::meta::Change;
use serde::{Deserialize, Serialize};
use sluice_protocol::{BlobId, ContentHash, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long an upload is kept without a client. By default a client retries for the same time.
const ABANDON_AFTER: Duration = Duration::from_secs(30);

/// What the metadata records of an unfinished upload. Its blobs have consecutive ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingUpload {
    pub(crate) owner: String,
    /// A hash of the request, which includes the hash of every block.
    pub(crate) request: ContentHash,
    pub(crate) first: BlobId,
    pub(crate) blocks: u64,
}

impl PendingUpload {
    pub(super) fn blobs(&self) -> impl Iterator<Item = BlobId> + use<> {
        (self.first.0..self.first.0 + self.blocks).map(BlobId)
    }
}

/// The uploads that are in the metadata or proposed for it, by their first blobs.
pub(crate) struct PendingUploads(BTreeMap<BlobId, Tracked>);

struct Tracked {
    upload: PendingUpload,
    /// When a client was last working on it. `None` once its end is proposed.
    last_active: Option<Time>,
}

impl PendingUploads {
    pub fn inherit(uploads: &[PendingUpload], now: Time) -> PendingUploads {
        let track = |upload: &PendingUpload| {
            (upload.first, Tracked { upload: upload.clone(), last_active: Some(now) })
        };
        PendingUploads(uploads.iter().map(track).collect())
    }

    pub(super) fn find(&self, owner: &str, request: ContentHash) -> Option<&PendingUpload> {
        let open = self.0.values().filter(|tracked| tracked.last_active.is_some());
        open.map(|tracked| &tracked.upload).find(|it| it.request == request && it.owner == owner)
    }

    /// The first blob of the upload that this blob belongs to.
    pub fn containing(&self, blob: BlobId) -> Option<BlobId> {
        let (first, tracked) = self.0.range(..=blob).next_back()?;
        (blob.0 < first.0 + tracked.upload.blocks).then_some(*first)
    }

    pub(super) fn mark_active(&mut self, first: BlobId, now: Time) {
        self.0.entry(first).and_modify(|it| it.last_active = it.last_active.and(Some(now)));
    }
}

impl Cluster {
    /// Blocks may be sent at once. If the change is lost, the upload merely starts again.
    pub(super) fn begin_upload(&mut self, upload: PendingUpload) {
        let tracked = Tracked { upload: upload.clone(), last_active: Some(self.now) };
        self.uploads.0.insert(upload.first, tracked);
        self.propose(Change::BeginUpload(upload), None);
    }

    pub fn end_upload(&mut self, first: BlobId) {
        if self.uploads.0.get_mut(&first).and_then(|it| it.last_active.take()).is_some() {
            self.propose(Change::EndUpload(first), None);
        }
    }

    pub fn end_abandoned_uploads(&mut self) {
        let is_abandoned =
            |it: &&Tracked| it.last_active.is_some_and(|time| self.now - time > ABANDON_AFTER);
        let abandoned = self.uploads.0.values().filter(is_abandoned).map(|it| it.upload.first);
        for first in Vec::from_iter(abandoned) {
            self.end_upload(first);
        }
    }

    /// The end is committed, after any data set that the upload became. Blobs that no data set has
    /// taken can now be collected.
    pub fn upload_ended(&mut self, first: BlobId) {
        if let Some(Tracked { upload, .. }) = self.uploads.0.remove(&first) {
            upload.blobs().for_each(|blob| self.replicas.reconsider(blob));
        }
    }
}
