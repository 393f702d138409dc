//! How much room the stores have.
//!
//! A worker's *room* is what it would have free without any store. So the stores' limit shrinks as other
//! data grow, and they never take the last of a disk. They grow for as long as the copies that a commit
//! needs fit the limit, and keep third copies only while those fit too.

use crate::cluster::Cluster;
use sluice_catalog::output_name;
use sluice_protocol::units::show_bytes;
use sluice_protocol::{CohortUse, Copies, Refusal, StoreRoom};
use sluice_slots::NodeId;
use std::collections::BTreeSet;

/// The share of its room that each worker keeps free, if it can.
const RESERVE_PERCENT: u64 = 100 - StoreRoom::MAX_PERCENT as u64;
/// Third copies that were given up are made again when all copies would take this share of the limit.
const AMPLE_PERCENT: u64 = 90;

impl Cluster {
    /// Refuses to let the stores grow by so many bytes, which are those of one copy.
    pub fn store_room(&self, more_bytes: u64) -> Result<(), Refusal> {
        if self.meta.store_room.is_none() {
            return Err(Refusal::conflict(
                "this cluster keeps no cohort stores; an operator can allow them with `sluice admin store-room`",
            ));
        }
        let copies = self.meta.store_copies.confirmed_at();
        let [used, more] =
            [self.bytes_of_stores(), more_bytes].map(|bytes| bytes.saturating_mul(copies.into()));
        match self.limit_of_stores() {
            Some(limit) if used.saturating_add(more) > limit => Err(Refusal::too_large(format!(
                "the cohort store needs {} more for its {copies} copies, but the stores have {} already \
                 and may take {}; remove old outputs, add disks, or see `sluice admin store-room`",
                show_bytes(more),
                show_bytes(used),
                show_bytes(limit),
            ))),
            _ => Ok(()),
        }
    }

    /// How many copies the stores' blobs get now.
    pub fn store_copies(&self) -> Copies {
        let copies = self.meta.store_copies;
        if self.homes.is_cramped { Copies::Exactly(copies.confirmed_at()) } else { copies }
    }

    /// How many a version should have whose job has `asked` for so many.
    pub fn copies_of_version(&self, asked: Copies) -> Copies {
        let given = self.store_copies();
        if asked.confirmed_at() > given.confirmed_at() { asked } else { given }
    }

    /// Refuses to take a copy from an output whose job has asked for it. The stores cannot keep more of one version
    /// than of another, since those share their batches.
    pub fn check_store_copies(&self, copies: Copies) -> Result<(), Refusal> {
        let (meta, fewest) = (&self.meta, copies.confirmed_at());
        if fewest >= meta.store_copies.confirmed_at() {
            return Ok(());
        }
        let kept = meta.stores.values().flat_map(|store| store.versions().keys());
        let kept = kept.filter(|job| {
            let output = meta.datasets.get(&output_name(**job));
            output.is_some_and(|output| output.copies().confirmed_at() > fewest)
        });
        let coming = meta.jobs.iter().filter(|(_, record)| {
            record.end.is_none()
                && record.spec.copies.confirmed_at() > fewest
                && matches!(record.spec.cohort, CohortUse::Fit(_))
        });
        let jobs = BTreeSet::from_iter(kept.chain(coming.map(|(job, _)| job)));
        let Some(first) = jobs.first() else { return Ok(()) };
        let others = match jobs.len() - 1 {
            0 => String::new(),
            count => format!(", and so do {count} later jobs"),
        };
        Err(Refusal::conflict(format!(
            "{} has asked for three copies and relies on a cohort store for them{others}; first remove \
             such outputs with `sluice data rm`, and cancel such jobs",
            output_name(**first)
        )))
    }

    pub(super) fn wanted_homes(&self) -> usize {
        self.store_copies().kept_on(u32::MAX).into()
    }

    pub(super) fn review_room(&mut self) {
        // Stores that are turned off keep what they have.
        let limit = self.limit_of_stores().filter(|_| !self.meta.store_room.is_none());
        let limit = limit.unwrap_or(u64::MAX);
        let limit = if self.homes.is_cramped { limit / 100 * AMPLE_PERCENT } else { limit };
        let is_cramped = self.bytes_of_stores().saturating_mul(Copies::MAX.into()) > limit;
        if std::mem::replace(&mut self.homes.is_cramped, is_cramped) != is_cramped {
            self.homes.review_all();
        }
        let is_short = |id| self.workers[id].is_staying() && !self.is_roomy(id);
        if is_cramped || self.workers.ids().any(is_short) {
            self.give_up_a_hidden_version();
        }
    }

    /// The size of one copy of all stores.
    fn bytes_of_stores(&self) -> u64 {
        self.homes.stores.values().map(|state| state.bytes).fold(0, u64::saturating_add)
    }

    /// A worker that is down or yet to come is taken to have the average room. Nothing is known if all are.
    fn limit_of_stores(&self) -> Option<u64> {
        let staying = || self.workers.ids().filter(|id| self.workers[*id].is_staying());
        let room = staying().map(|id| self.room_on(id)).fold(0, u64::saturating_add);
        let on_roster = self.meta.workers.difference(&self.meta.draining).count();
        let all = on_roster.max(staying().count() + self.coming() as usize);
        let average = room.checked_div(staying().count() as u64)?;
        Some(self.meta.store_room.of(average.saturating_mul(all as u64)))
    }

    pub(super) fn room_on(&self, worker: NodeId) -> u64 {
        self.workers[worker].free_bytes.saturating_add(self.replicas.holdings.bytes_on(worker))
    }

    /// Whether it may be given copies that are not urgent.
    pub(super) fn is_roomy(&self, worker: NodeId) -> bool {
        self.workers[worker].free_bytes > self.room_on(worker) / 100 * RESERVE_PERCENT
    }

    /// Whether it has used up half of its reserve, so that its ranges should move away.
    pub(super) fn is_overfull(&self, worker: NodeId) -> bool {
        self.workers[worker].free_bytes < self.room_on(worker) / 200 * RESERVE_PERCENT
    }
}
