//! The repeat of an upload that was confirmed before. Its client may delete her files afterwards, so it
//! is confirmed again only when the copies have been read.

use super::operation::{OperationResult, Success};
use crate::cluster::{Cluster, RequestId};
use crate::tuning::*;
use sluice_protocol::*;
use std::time::Duration;

pub(crate) struct Repeat {
    blobs: Vec<BlobId>,
    /// How many of them, from the first on, have been proved.
    proved: usize,
    began: Time,
    last_progress: Time,
}

impl Repeat {
    pub fn new(blobs: Vec<BlobId>, now: Time) -> Repeat {
        Repeat { blobs, proved: 0, began: now, last_progress: now }
    }

    pub(super) fn advance(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
    ) -> Option<OperationResult> {
        let is_proved = |blob: &BlobId| {
            cluster.has_proved_copies(*blob, cluster.needed_copies(*blob), self.began)
        };
        while self.blobs.get(self.proved).is_some_and(is_proved) {
            (self.proved, self.last_progress) = (self.proved + 1, cluster.now());
        }
        let next = &self.blobs[self.proved..self.blobs.len().min(self.proved + PROOF_WINDOW)];
        let is_there = |blob: &BlobId| {
            cluster.replicas().catalog_item(*blob).is_some() && cluster.is_confirmable(*blob)
        };
        // At the end all are looked at, since a holder of an early block may have been lost since.
        let reason = if !(if next.is_empty() { &self.blobs } else { next }).iter().all(is_there) {
            // The next try is told more, or finds them repaired.
            "this token has uploaded these files before, but one of them lacks copies now"
        } else if next.is_empty() {
            return Some(Ok(Success::Reply(Reply::Done)));
        } else if cluster.now() - self.last_progress > PROOF_TIMEOUT {
            "this token has uploaded these files before, but a worker does not get its copy read"
        } else {
            let user = cluster.caller(request_id).user;
            cluster.prove(Some(user), next.iter().map(|blob| (*blob, self.began)));
            next.iter().for_each(|blob| cluster.make_spare(*blob, self.began));
            return None;
        };
        Some(Err(Refusal::unavailable(reason, Duration::from_millis(100))))
    }
}
