//! Uploads that have begun and not ended. The metadata names their blobs, so a client that comes
//! back, to this leader or to another, sends only the blocks that no worker has.

use crate::cluster::{Cluster, RequestId};
use crate::tuning::*;
use sluice_catalog::blobs::Maker;
use sluice_catalog::{Asker, Change, PendingUpload};
use sluice_protocol::{BlobId, ContentHash, Lanes, Time};
use std::collections::BTreeMap;

/// The uploads that are in the metadata or proposed for it, by their first blobs.
pub(super) struct PendingUploads(BTreeMap<BlobId, Tracked>);

struct Tracked {
    upload: PendingUpload,
    /// When a client was last working on it. `None` once its end is proposed.
    last_active: Option<Time>,
    /// The command that last worked on it, if this leader knows it, and what [`Cluster::take_upload`] said.
    command: Option<(Asker, (Time, bool))>,
}

impl PendingUploads {
    pub fn inherit(uploads: &[PendingUpload], now: Time) -> PendingUploads {
        let track = |upload: &PendingUpload| {
            (
                upload.first,
                Tracked { upload: upload.clone(), last_active: Some(now), command: None },
            )
        };
        PendingUploads(uploads.iter().map(track).collect())
    }

    /// The first blob of the upload that this blob belongs to.
    pub fn containing(&self, blob: BlobId) -> Option<BlobId> {
        let (first, tracked) = self.0.range(..=blob).next_back()?;
        (blob.0 < first.0 + tracked.upload.blocks).then_some(*first)
    }
}

impl Cluster {
    /// The upload that this user has begun with this request, and true; or else a new one of so
    /// many blocks. Those may be sent at once. If the change is lost, the upload merely starts again.
    pub fn begin_upload(
        &mut self,
        owner: &str,
        request: ContentHash,
        blocks: u64,
        lanes: Option<Lanes>,
    ) -> (PendingUpload, bool) {
        let open = self.uploads.0.values().filter(|tracked| tracked.last_active.is_some());
        let mut open = open.map(|tracked| &tracked.upload);
        if let Some(begun) = open.find(|it| it.request == request && it.owner == owner) {
            let begun = begun.clone();
            self.continue_upload(begun.first);
            return (begun, true);
        }
        let first = BlobId(self.begin_blobs(blocks, lanes, Maker::Upload).start);
        let upload = PendingUpload { owner: owner.into(), request, first, blocks };
        let tracked =
            Tracked { upload: upload.clone(), last_active: Some(self.now), command: None };
        self.uploads.0.insert(first, tracked);
        self.propose(Change::BeginUpload(upload.clone()), None);
        (upload, false)
    }

    /// Notes which command works on an upload. Returns when it came to that, and whether another may have
    /// begun it. A command that merely calls again keeps its time, and so what has been proved for it.
    pub fn take_upload(&mut self, first: BlobId, by: RequestId, is_resumed: bool) -> (Time, bool) {
        let (asker, anew) = (self.log.asker(by), (self.now, is_resumed));
        let Some(tracked) = self.uploads.0.get_mut(&first) else { return anew };
        let taken = match &tracked.command {
            Some((earlier, taken)) if Some(earlier) == asker => *taken,
            _ => anew,
        };
        tracked.command = asker.map(|it| (it.clone(), taken));
        taken
    }

    /// Notes that a client is working on an upload. Returns false if its end has been proposed, after
    /// which nothing keeps its blobs.
    pub fn continue_upload(&mut self, first: BlobId) -> bool {
        let last_active = self.uploads.0.get_mut(&first).and_then(|it| it.last_active.as_mut());
        last_active.map(|time| *time = self.now).is_some()
    }

    /// Forgets an upload's copies in progress, which are withdrawn, so that a client that resumes it
    /// does not wait for them.
    pub fn suspend_upload(&mut self, upload: &PendingUpload) {
        upload.blobs().for_each(|blob| self.replicas.forget_copy(blob));
    }

    /// Proposes the end of the upload that this blob belongs to, and returns its first blob.
    pub fn end_upload(&mut self, blob: BlobId) -> Option<BlobId> {
        let first = self.uploads.containing(blob)?;
        if self.uploads.0.get_mut(&first)?.last_active.take().is_some() {
            self.propose(Change::EndUpload(first), None);
        }
        Some(first)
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
    pub(super) fn upload_ended(&mut self, first: BlobId) {
        if let Some(Tracked { upload, .. }) = self.uploads.0.remove(&first) {
            upload.blobs().for_each(|blob| self.replicas.reconsider(blob));
        }
    }
}
