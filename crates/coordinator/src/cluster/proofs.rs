//! Having the copies of blobs read before an answer relies on them.
//!
//! A copy that has rotted or been deleted counts until something reads it. That will not do where the
//! answer tells someone that she may give up a good one: when a worker is called drained, and when an
//! upload is confirmed again, or to a command that has not sent all of it. Nor will it do where the leader
//! itself gives up the last copy that a blob has to spare. A copy is *proved* for these
//! once its worker has read all of it, after the question arose. One that fails is reported and
//! repaired like any other. If a disk is too slow for a user to wait for, a spare copy is proved instead.

use super::Cluster;
use super::copies::Standing;
use crate::tuning::*;
use sluice_protocol::{BlobId, ContentHash, FromLeader, Item, Time};
use sluice_slots::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Proofs {
    /// The number and the time of each order that is under way. A worker has at most one for each user
    /// and one for the drains, so nobody can flood it or shut the others out.
    unanswered: BTreeMap<NodeId, BTreeMap<Option<String>, (u64, Time)>>,
    orders: u64,
    /// When each worker was last told to drain, if that was in this term.
    drains: BTreeMap<NodeId, Time>,
    /// When the draining workers' blobs are next gone through.
    due: Time,
}

impl Proofs {
    pub fn drain_began(&mut self, worker: NodeId, now: Time) {
        self.drains.insert(worker, now);
    }

    pub fn worker_joined(&mut self, worker: NodeId) {
        self.unanswered.remove(&worker);
    }
}

impl Cluster {
    /// The holders of a blob that are to stay, and whether each has read it since then and since it joined.
    fn readers_of(&self, blob: BlobId, since: Time) -> impl Iterator<Item = (NodeId, bool)> {
        let holders = self.replicas.holders(blob).iter().map(|id| (*id, &self.workers[*id]));
        holders.filter(|(_, holder)| holder.is_staying()).map(move |(id, it)| {
            (id, self.replicas.last_read(blob, id) >= it.since.max(Some(since)))
        })
    }

    /// Whether as many copies as are wanted of a blob have been read since then.
    pub fn is_proved(&self, blob: BlobId, since: Time) -> bool {
        self.has_proved_copies(blob, self.wanted_copies(blob), since)
    }

    pub fn has_proved_copies(&self, blob: BlobId, copies: u8, since: Time) -> bool {
        let proved = || self.proved_holders(blob, since);
        let with_own = self.stand_ins.files_of(blob).iter().map(|file| {
            self.counted(Standing::Lasting, self.sure_adopters(file).chain(proved())).copies()
        });
        with_own.min().unwrap_or_else(|| self.counted(Standing::Lasting, proved()).copies())
            >= copies.into()
    }

    pub(super) fn proved_holders(&self, blob: BlobId, since: Time) -> impl Iterator<Item = NodeId> {
        self.readers_of(blob, since).filter(|(_, has_read)| *has_read).map(|(id, _)| id)
    }

    /// Whether a blob could be confirmed by the copies that these workers have read since then. Only then may it be
    /// brought down to those.
    pub(super) fn is_proved_on(
        &self,
        blob: BlobId,
        since: Time,
        keeps_its_copy: impl Fn(&NodeId) -> bool,
    ) -> bool {
        let proved = self.proved_holders(blob, since).filter(keeps_its_copy);
        self.counted(Standing::Lasting, proved).copies() >= self.needed_copies(blob).into()
    }

    /// Whether a worker has yet to answer an order that is no user's, and so would be given no other.
    pub(super) fn is_proving(&self, worker: NodeId) -> bool {
        self.proofs.unanswered.get(&worker).is_some_and(|orders| orders.contains_key(&None))
    }

    pub(super) fn drain_began(&self, worker: NodeId) -> Time {
        self.proofs.drains.get(&worker).copied().unwrap_or(self.term.began())
    }

    /// Whether a blob of a data set has copies that could be proved, and none has been since then.
    pub fn awaits_proof(&self, blob: BlobId, since: Time) -> bool {
        self.replicas.catalog_item(blob).is_some()
            && self.readers_of(blob, since).map(|it| it.1).max() == Some(false)
    }

    pub fn is_slow_to_prove(&self, worker: NodeId) -> bool {
        let mut orders = self.proofs.unanswered.get(&worker).into_iter().flat_map(|it| it.values());
        orders.any(|(_, sent)| self.now - *sent > PROOF_PATIENCE)
    }

    /// Whether the proof of so many copies waits for a slow disk, and a spare copy would end that.
    pub fn needs_spare(&self, blob: BlobId, copies: u8, since: Time) -> bool {
        let readers = self.readers_of(blob, since);
        let timely = readers.filter(|&(id, is_proved)| is_proved || !self.is_slow_to_prove(id));
        self.counted(Standing::Lasting, timely.map(|(id, _)| id)).copies() < copies.into()
            && self.readers_of(blob, since).count() < usize::from(copies) + SPARE_COPIES
            && !self.replicas.is_copying(blob)
    }

    /// Has the first copies of these blobs read that have not been since their times. Call it until all
    /// are proved.
    pub fn prove(&mut self, user: Option<String>, blobs: impl IntoIterator<Item = (BlobId, Time)>) {
        let mut orders = BTreeMap::<NodeId, (u64, Vec<(BlobId, ContentHash)>)>::new();
        let is_busy = |id| self.proofs.unanswered.get(&id).is_some_and(|it| it.contains_key(&user));
        for (blob, since) in blobs {
            let Some(Item::Blob { bytes, hash, .. }) = self.replicas.owned_item(blob) else {
                continue;
            };
            for (id, _) in self.readers_of(blob, since).filter(|it| !it.1 && !is_busy(it.0)) {
                let (size, order) = orders.entry(id).or_default();
                if *size < MAX_PROOF_BYTES {
                    *size += bytes.max(MAX_PROOF_BYTES / MAX_PROOF_BLOBS);
                    order.push((blob, hash));
                }
            }
        }
        for (worker, (_, blobs)) in orders {
            self.proofs.orders += 1;
            let (number, unanswered) = (self.proofs.orders, &mut self.proofs.unanswered);
            unanswered.entry(worker).or_default().insert(user.clone(), (number, self.now));
            self.send(worker, FromLeader::ReadBlobs((number, blobs)));
        }
    }

    pub(super) fn blobs_read(&mut self, worker: NodeId, number: u64, sound: &[BlobId]) {
        let orders = self.proofs.unanswered.entry(worker).or_default();
        for (_, (_, sent)) in orders.extract_if(.., |_, order| order.0 == number) {
            sound.iter().for_each(|blob| self.replicas.note_read(*blob, worker, sent));
        }
    }

    /// The blobs of data sets that would lose a copy with this worker, each with the start of its drain.
    /// It may be down, since its disk can still be kept.
    pub(super) fn to_prove_for(&self, worker: NodeId) -> impl Iterator<Item = (BlobId, Time)> {
        let since = self.drain_began(worker);
        self.held_by(worker)
            .chain(self.replicas.damaged_on(worker))
            .chain(self.stand_ins_for(worker))
            .filter(|blob| self.replicas.catalog_item(*blob).is_some())
            .map(move |blob| (blob, since))
    }

    /// Has the copies read on which the drains rely.
    pub fn prove_drains(&mut self) {
        if self.meta.draining.is_empty() || self.now < self.proofs.due {
            return;
        }
        let leaving = self.workers.ids().filter(|id| self.workers[*id].draining);
        let mut blobs = Vec::from_iter(leaving.flat_map(|id| self.to_prove_for(id)));
        // However many blobs there are, this takes a small part of the leader's time.
        let pause = Duration::from_millis(100) + Duration::from_micros(20) * blobs.len() as u32;
        self.proofs.due = self.now + pause;
        blobs.sort_by_key(|&(blob, since)| (blob, std::cmp::Reverse(since)));
        blobs.dedup_by_key(|it| it.0);
        blobs.retain(|it| !self.is_proved(it.0, it.1));
        self.prove(None, blobs);
    }
}
