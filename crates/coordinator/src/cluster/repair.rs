//! Re-replication: every blob of a data set is brought back to the number of copies that was asked
//! for, in two racks if there are several. The new copies use slots like any other transfer, except
//! for the [third copies](super::third_copies) of blobs that are confirmed at two.
//!
//! The blobs of cohort stores are repaired [by their ranges](super::homes) instead.
//!
//! Nothing that goes wrong for one blob or one worker holds up the others. Blobs take turns, and no
//! worker has more than a part of the copies that are under way.

use crate::cluster::Cluster;
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_catalog::Change;
use sluice_protocol::{BlobId, Purpose, Time};
use sluice_slots::NodeId;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Repair {
    review_at: Option<Time>,
    /// The blobs that have too few copies, and from when each may be tried.
    waiting: VecDeque<(BlobId, Time)>,
    /// Each copy's blob, sender and receiver.
    under_way: Vec<(BlobId, [NodeId; 2])>,
    recorded: Time,
    /// When the first and the latest worker came, of the last series that started one after another.
    arrivals: Option<(Time, Time)>,
}

impl Repair {
    /// Schedules a check of all blobs, because one may have lost a replica.
    pub fn review_soon(&mut self, now: Time) {
        self.review_at.get_or_insert(now + REPAIR_GRACE);
    }

    pub fn began(&mut self, blob: BlobId, ends: [NodeId; 2]) {
        self.under_way.push((blob, ends));
    }

    /// The sender and the receiver of each copy that is being made.
    pub fn ends_under_way(&self) -> impl Iterator<Item = [NodeId; 2]> {
        self.under_way.iter().map(|(_, ends)| *ends)
    }
}

impl Cluster {
    pub fn advance_repair(&mut self) {
        let ended = self.repair.under_way.extract_if(.., |it| !self.replicas.is_copying(it.0));
        for (blob, [_, to]) in ended.collect::<Vec<_>>() {
            if self.is_complete(blob) {
                self.drop_damaged(blob);
            } else if self.replicas.is_held_by(blob, to) {
                self.queue_copy(blob, self.now);
            } else {
                self.queue_copy(blob, self.now + REPAIR_BACKOFF);
            }
        }
        if self.repair.review_at.is_some_and(|time| time <= self.now) {
            self.review_copies();
        }
        self.start_repairs();
        self.start_joins();
        self.start_stand_ins();
        self.start_third_copies();
        self.advance_homes();
        if !self.replicas.moved.is_empty() && self.now - self.repair.recorded > RECORD_HOLDERS_EVERY
        {
            self.repair.recorded = self.now;
            let moved = std::mem::take(&mut self.replicas.moved).into_iter();
            let holders =
                moved.map(|blob| (blob, self.replicas.holder_names(blob, &self.workers))).collect();
            self.propose(Change::Holders(holders), None);
        }
    }

    /// Replaces a copy that has failed a read. The grace is for a worker that may return, so this has none.
    pub(super) fn replace_damaged(&mut self, blob: BlobId) {
        if !self.is_confirmable(blob) && self.replicas.range_of(blob).is_none() {
            self.repair.waiting.push_back((blob, self.now));
        }
        self.repair.review_soon(self.now);
    }

    /// Whether a blob's next copy can wait for an idle slot. A drain waits for it, so then it cannot.
    pub(super) fn can_wait(&self, blob: BlobId) -> bool {
        self.is_confirmable(blob)
            && !self.replicas.holders(blob).iter().any(|holder| self.workers[*holder].draining)
    }

    fn queue_copy(&mut self, blob: BlobId, from: Time) {
        match self.can_wait(blob) {
            true => self.third_copies.push(blob, from),
            false => self.repair.waiting.push_back((blob, from)),
        }
    }

    fn start_repairs(&mut self) {
        if self.repair.waiting.is_empty() {
            return;
        }
        let (now, most) = (self.now, REPAIRS_PER_SLOT * self.topology().slots() as usize);
        let mut loads = FxHashMap::<NodeId, usize>::default();
        let ends = self.repair.ends_under_way().flatten();
        ends.for_each(|end| *loads.entry(end).or_default() += 1);
        // Blobs that have to wait go to the back, and only so many are looked at each time.
        let mut postponed = Vec::new();
        while self.repair.under_way.len() < 4 * most && postponed.len() < most {
            let Some((blob, from)) = self.repair.waiting.pop_front() else { break };
            if self.replicas.catalog_item(blob).is_none()
                || self.is_complete(blob)
                || self.replicas.is_copying(blob)
            {
                continue;
            } else if self.can_wait(blob) {
                self.third_copies.push(blob, from);
                continue;
            }
            self.replicas.fall_back_on_unconfirmed(blob, &self.workers);
            let is_busy = |worker| loads.get(&worker).is_some_and(|load| *load >= most);
            let mut senders = self.replicas.holders(blob).to_vec();
            senders.retain(|it| !self.workers.is_out_of_reach(now, *it));
            let has_sender = !senders.is_empty();
            senders.retain(|it| !is_busy(*it));
            if from <= now
                && !senders.is_empty()
                && let Some(ends) = self.start_repair(blob, Purpose::Repair, &senders, is_busy)
            {
                ends.into_iter().for_each(|end| *loads.entry(end).or_default() += 1);
            } else if from > now || has_sender && loads.values().any(|load| *load >= most) {
                postponed.push((blob, from));
            } else {
                self.repair.review_soon(now);
            }
        }
        self.repair.waiting.extend(postponed);
    }

    /// Copies a data set's blob once more, if its proof [waits for a slow disk](Cluster::needs_spare).
    pub fn make_spare(&mut self, blob: BlobId, since: Time) {
        if self.repair.under_way.len() >= REPAIRS_PER_SLOT * self.topology().slots() as usize
            || !self.needs_spare(blob, self.needed_copies(blob), since)
        {
            return;
        }
        let mut senders = self.replicas.holders(blob).to_vec();
        senders.retain(|it| !self.is_slow_to_prove(*it));
        self.start_repair(blob, Purpose::Repair, &senders, |_| false);
    }

    /// Notes a worker that is about to join. If it has been away for long, more may be starting.
    pub(super) fn note_arrival(&mut self, worker: NodeId) {
        let first = self.first_arrival().unwrap_or(self.now);
        let long = SHORT_ABSENCE.max(3 * self.arrival_timeout());
        if self.workers[worker].since.is_none_or(|left| left < first && self.now - left > long) {
            self.repair.arrivals = Some((first, self.now));
        }
    }

    /// When workers began to start, if they still are starting. Each prolongs that only once.
    pub(super) fn first_arrival(&self) -> Option<Time> {
        let (first, latest) = self.repair.arrivals?;
        (self.now - latest <= self.arrival_timeout()).then_some(first)
    }

    /// Whether a worker is to stay, and is up, has only just left, or may be among those that are starting.
    pub(super) fn is_expected(&self, worker: NodeId) -> bool {
        let worker = &self.workers[worker];
        let are_some_missing = self.places.workers_up() < self.settings.expect_workers;
        !worker.draining
            && (worker.up
                || self.now - worker.since.unwrap_or(self.term.began()) < REPAIR_GRACE
                || are_some_missing
                    && self.first_arrival().is_some_and(|first| worker.since < Some(first)))
    }

    fn review_copies(&mut self) {
        self.repair.review_at = None;
        self.repair.waiting.clear();
        self.reset_third_copies();
        self.recover_from_trash();
        self.drop_replaced_copies();
        let has_one_domain =
            self.spread_of_staying(&Vec::from_iter(self.workers.ids())).copies() < 2;
        for blob in self.replicas.catalog_blobs().collect::<Vec<_>>() {
            let workers = &self.workers;
            let (holders, now) = (self.replicas.holders(blob), self.now);
            let is_expected = |holder: &NodeId| self.is_expected(*holder);
            let wanted = self.wanted_copies(blob);
            let expected = || self.spread(holders.iter().copied().filter(is_expected)).copies();
            if self.replicas.is_relayed(blob) && self.is_confirmable(blob) {
                self.repair.review_soon(now);
            } else if self.is_complete(blob) {
                let most = usize::from(wanted) + SPARE_COPIES;
                let mut staying: Vec<_> =
                    holders.iter().copied().filter(|h| workers[*h].is_schedulable(now)).collect();
                // The first copy that is in another failure domain is among those that are kept.
                let is_apart = |id: &NodeId| self.spread([staying[0], *id]).copies() > 1;
                if let Some(apart) = staying.iter().position(is_apart) {
                    staying[1..=apart].rotate_right(1);
                }
                // A copy on a worker that is being avoided is not counted yet, and may be surplus.
                let is_staying = |id: &&_| workers[**id].is_staying();
                if holders.iter().filter(is_staying).count() > staying.len().max(most) {
                    self.repair.review_soon(now);
                }
                let (kept, surplus) = staying.split_at(staying.len().min(most));
                if self.spread(kept.iter().copied()).copies() >= wanted.into()
                    && !self.replicas.pinned.contains(&blob)
                {
                    let mut uncounted = self.replicas.long_unconfirmed(blob, now);
                    // A transfer of many blobs confirms them all at its end, even one that is gone.
                    if uncounted.iter().any(|worker| self.table.is_bringing(blob, *worker)) {
                        uncounted.clear();
                        self.repair.review_soon(now);
                    }
                    for &holder in surplus.iter().chain(&uncounted) {
                        self.replicas.remove(blob, holder);
                        self.move_to_trash(holder, vec![blob]);
                    }
                }
                self.drop_damaged(blob);
            } else if expected() >= wanted.into()
                || !self.is_confirmable(blob) && expected() >= self.needed_copies(blob).into()
            {
                self.repair.review_soon(now);
            } else if has_one_domain
                && self.spread_of_staying(holders).machines() >= self.needed_copies(blob).into()
            {
                // Only another rack can help, and its return begins a review.
            } else if self.can_wait(blob) || !self.replicas.is_copying(blob) {
                self.queue_copy(blob, now);
            }
        }
    }
}
