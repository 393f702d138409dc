//! Re-replication: every blob of a data set is brought back to the number of copies that was asked
//! for, in two racks if there are several. The new copies wait in [one queue](super::repair_queue), and
//! use slots like any other transfer.
//!
//! The blobs of cohort stores are repaired [by their ranges](super::homes) instead.

use super::repair_queue::{Copying, Load, Need, RepairQueue, Size, Turn, Urgency};
use crate::cluster::Cluster;
use crate::tuning::*;
use rustc_hash::FxHashSet;
use sluice_catalog::{Change, Entry, StandIn, output_name};
use sluice_protocol::{BlobId, End, JobId, Purpose, Time};
use sluice_slots::{Flow, NodeId};

#[derive(Default)]
pub(super) struct Repair {
    review_at: Option<Time>,
    pub queue: RepairQueue,
    pub cramped: super::making_room::Cramped,
    pub first_deliveries: Vec<super::first_delivery::FirstDelivery>,
    under_way: Vec<(BlobId, Urgency, Copying)>,
    /// The room that each worker keeps from third copies, for jobs and for copies that are needed.
    reserves: Vec<u64>,
    recorded: Time,
    /// When the first and the latest worker came, of the last series that started one after another.
    arrivals: Option<(Time, Time)>,
}

impl Repair {
    /// Schedules a check of all blobs, because one may have lost a replica.
    pub fn review_soon(&mut self, now: Time) {
        self.review_at.get_or_insert(now + REPAIR_GRACE);
    }

    /// Adds to a worker's reserve until the next review.
    pub fn keep_from_third_copies(&mut self, worker: NodeId, bytes: u64) {
        let reserve = &mut self.reserves[worker.0 as usize];
        *reserve = reserve.saturating_add(bytes);
    }

    pub fn began(&mut self, blob: BlobId, urgency: Urgency, copying: Copying) {
        self.under_way.push((blob, urgency, copying));
    }

    /// The copies of single blobs that are being made, each with the urgency that it had at its start.
    pub fn under_way(&self) -> impl Iterator<Item = (Urgency, Copying)> {
        self.under_way.iter().map(|(_, urgency, copying)| (*urgency, *copying))
    }
}

impl Cluster {
    pub fn advance_repair(&mut self) {
        let ended = self.repair.under_way.extract_if(.., |it| !self.replicas.is_copying(it.0));
        for (blob, _, Copying { ends: [_, to], .. }) in ended.collect::<Vec<_>>() {
            if self.is_complete(blob) {
                self.drop_damaged(blob);
            } else if self.replicas.is_held_by(blob, to) {
                self.queue_copy(blob, self.now);
            } else if StandIn::has_id(blob) {
                self.queue_copy(blob, self.now + STAND_IN_GRACE);
            } else {
                self.queue_copy(blob, self.now + REPAIR_BACKOFF);
            }
        }
        if self.repair.review_at.is_some_and(|time| time <= self.now) {
            self.review_copies();
        }
        self.start_joins();
        self.advance_homes();
        self.start_copies();
        self.announce_third_copies();
        if !self.replicas.moved.is_empty() && self.now - self.repair.recorded > RECORD_HOLDERS_EVERY
        {
            self.repair.recorded = self.now;
            let moved = std::mem::take(&mut self.replicas.moved).into_iter();
            let holders =
                moved.map(|blob| (blob, self.replicas.names_to_log(blob, &self.workers))).collect();
            self.propose(Change::Holders(holders), None);
        }
    }

    /// Lets the jobs know of new third copies now and then, and at once if they may miss a worker.
    fn announce_third_copies(&mut self) {
        let (now, mut workers) = (self.now, self.workers.iter());
        let is_due = |since: &mut Time| {
            now - *since > ANNOUNCE_THIRD_COPIES_EVERY
                || workers.any(|(_, worker)| worker.since.is_some() && !worker.can_work(now))
        };
        if self.replicas.unannounced_since.take_if(is_due).is_some() {
            self.replicas.version += 1;
        }
    }

    /// Replaces a copy that has failed a read. The grace is for a worker that may return, so this has none.
    pub(super) fn replace_damaged(&mut self, blob: BlobId) {
        if !self.is_confirmable(blob) && self.replicas.range_of(blob).is_none() {
            self.queue_copy(blob, self.now);
        }
        self.repair.review_soon(self.now);
    }

    pub(super) fn queue_copy(&mut self, blob: BlobId, from: Time) {
        let urgency = self.urgency_of(blob);
        self.repair.queue.push(Need::Blob(blob), urgency, from);
    }

    /// Begins the third copies of a new output now, and not at the next review.
    pub fn begin_third_copies_of(&mut self, job: JobId) {
        let output = self.meta.plain_entry(&output_name(job));
        let blobs = output.into_iter().flat_map(Entry::kept_blocks).map(|block| block.blob);
        Vec::from_iter(blobs).into_iter().for_each(|blob| self.queue_copy(blob, self.now));
        self.start_copies();
    }

    /// Whether some upload or output is getting a further copy.
    pub fn is_copying_blobs(&self) -> bool {
        !self.repair.under_way.is_empty()
    }

    /// Gives a blob its turn in the queue.
    pub(super) fn start_copy_of(&mut self, blob: BlobId, urgency: Urgency, load: &Load) -> Turn {
        let now = self.now;
        let Some(item) = self.replicas.catalog_item(blob) else { return Turn::Over };
        if self.is_complete(blob) {
            return Turn::Over;
        } else if self.replicas.is_copying(blob) {
            return Turn::Postponed(now);
        } else if self.urgency_of(blob) > urgency {
            self.queue_copy(blob, now);
            return Turn::Over;
        } else if self.awaits_delivery(blob) && self.urgency_of(blob) == Urgency::ThirdCopy {
            return Turn::Postponed(now);
        }
        self.replicas.fall_back_on_unconfirmed(blob, &self.workers);
        let holders = self.replicas.holders(blob).iter().copied();
        let (busy, senders): (Vec<_>, Vec<_>) = holders
            .chain(self.sources_of(blob).map(|(worker, _)| worker))
            .filter(|id| !self.workers.is_out_of_reach(now, *id))
            .partition(|id| load.is_busy(urgency, End::Sender, *id));
        if senders.is_empty() && !busy.is_empty() {
            return Turn::Postponed(now);
        } else if senders.is_empty() {
            self.repair.review_soon(now);
            return Turn::Over;
        }
        let reaches =
            |from: &[NodeId], to| from.iter().any(|from| !self.workers.are_cut_off(now, *from, to));
        let must_wait = |to: &NodeId| {
            load.is_busy(urgency, End::Receiver, *to)
                || urgency.can_wait() && self.room_for_third_copies(*to) <= item.bytes()
                || reaches(&busy, *to) && !reaches(&senders, *to)
        };
        let waiting = FxHashSet::from_iter(self.workers.ids().filter(must_wait));
        match self.start_repair(blob, urgency.purpose(), &senders, |to| waiting.contains(&to)) {
            Some(copying) => Turn::Began(copying),
            // No worker is busy, so none will do for some time.
            None if urgency.can_wait() && load.is_empty() => Turn::Postponed(now + REPAIR_GRACE),
            None if !waiting.is_empty() => Turn::Postponed(now),
            None => {
                self.ask_for_room(Need::Blob(blob));
                if StandIn::has_id(blob) { Turn::Postponed(now + REPAIR_GRACE) } else { Turn::Over }
            }
        }
    }

    pub(super) fn room_for_third_copies(&self, worker: NodeId) -> u64 {
        let reserve = self.repair.reserves.get(worker.0 as usize);
        reserve.map_or(0, |reserve| self.unbooked_room(worker).saturating_sub(*reserve))
    }

    /// Begins a blob's third copy between these workers, if they will do for it.
    pub(super) fn start_passenger(&mut self, blob: BlobId, ends @ [from, to]: [NodeId; 2]) -> bool {
        let will_do = self.replicas.is_held_by(blob, from)
            && !self.replicas.is_copying(blob)
            && !self.awaits_delivery(blob)
            && self.urgency_of(blob) == Urgency::ThirdCopy
            && self
                .spread_of_staying(self.replicas.holders(blob))
                .would_gain_from(self.workers[to].port);
        let Some(item) = self.replicas.catalog_item(blob).filter(|_| will_do) else { return false };
        self.replicas.bookings.book(Flow::Repair, (blob, item.bytes()), to);
        self.want(Flow::Repair, Purpose::ThirdCopy, from, to, item);
        self.replicas.note_copying(blob, to);
        self.repair.began(blob, Urgency::ThirdCopy, Copying { ends, size: Size::Passenger });
        true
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
        worker.stores()
            && (worker.up
                || self.now - worker.since.unwrap_or(self.term.began()) < REPAIR_GRACE
                || are_some_missing
                    && self.first_arrival().is_some_and(|first| worker.since < Some(first)))
    }

    /// Whether a worker is under maintenance, and these holders still have the copies that a commit `needs` without it.
    pub(super) fn is_excused(&self, worker: NodeId, holders: &[NodeId], needs: u8) -> bool {
        self.now < self.workers[worker].maintenance_until
            && self.workers[worker].stores()
            && self.spread_of_staying(holders).copies() >= needs.into()
    }

    /// The room that third copies leave free on a worker.
    fn reserve_of(&self, worker: NodeId) -> u64 {
        let room = self.workers[worker].free_bytes.saturating_add(self.replicas.bytes_on(worker));
        room / THIRD_COPY_RESERVE_DIVISOR
    }

    fn review_copies(&mut self) {
        self.repair.review_at = None;
        self.repair.reserves = self.workers.ids().map(|id| self.reserve_of(id)).collect();
        self.forget_replaced_copies();
        self.recover_from_trash();
        self.drop_replaced_copies();
        self.make_room();
        let has_one_domain =
            self.spread_of_staying(&Vec::from_iter(self.workers.ids())).copies() < 2;
        for blob in self.replicas.catalog_blobs().collect::<Vec<_>>() {
            if !StandIn::has_id(blob) {
                self.repair.queue.remove(Need::Blob(blob));
            }
            let workers = &self.workers;
            let (holders, now) = (self.replicas.holders(blob), self.now);
            let is_expected = |holder: &NodeId| {
                self.is_expected(*holder)
                    || self.is_excused(
                        *holder,
                        &self.holders_of_content(blob),
                        self.needed_copies(blob),
                    )
            };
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
            } else if StandIn::has_id(blob) {
                // The review of the adopted files knows when it is due.
            } else if expected() >= wanted.into()
                || !self.is_confirmable(blob) && expected() >= self.needed_copies(blob).into()
            {
                self.repair.review_soon(now);
            } else if has_one_domain
                && self.spread_of_staying(holders).machines() >= self.needed_copies(blob).into()
            {
                // Only another rack can help, and its return begins a review.
            } else if self.urgency_of(blob).can_wait() || !self.replicas.is_copying(blob) {
                self.queue_copy(blob, now);
            }
        }
    }
}
