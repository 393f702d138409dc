//! The third copies of blobs that were confirmed at two. They are made in idle slots.
//!
//! One is begun only while nothing else uses the switch, no client is being served, and neither end
//! has any part in a job. They take half of the slots at most, and each worker sends one and receives
//! one at a time. So work that arrives waits for no more than the blob that is on its port.
//!
//! A cluster that is never idle would never get them. After [`THIRD_COPY_PATIENCE`] of that, a slot
//! that nothing waits for is enough. See `journal/third-copies.md`.

use super::Cluster;
use crate::tuning::{REPAIR_GRACE, THIRD_COPY_PATIENCE, THIRD_COPY_RESERVE_DIVISOR};
use rustc_hash::FxHashSet;
use sluice_catalog::{Entry, output_name};
use sluice_protocol::{BlobId, JobId, Purpose, Time};
use sluice_slots::{Flow, NodeId};
use std::collections::VecDeque;

/// How many blobs may be passed over each time, which bounds the leader's work.
pub(super) const MAX_PASSED_OVER: usize = 64;

#[derive(Default)]
pub(super) struct ThirdCopies {
    /// The blobs that lack one, and from when each may be tried.
    waiting: VecDeque<(BlobId, Time)>,
    /// The room that each worker keeps for jobs and for copies that are needed.
    reserves: Vec<u64>,
    /// When the cluster was last idle, or none waited.
    unhindered: Time,
    /// Whether other work kept them from being tried the last time.
    are_held_back: bool,
}

impl ThirdCopies {
    pub fn push(&mut self, blob: BlobId, from: Time) {
        self.waiting.push_back((blob, from));
    }
}

/// What is free for copies that can wait.
pub(super) struct IdleSlots {
    pub slots: u32,
    /// The workers that may send no more, and those that may receive no more.
    pub sending: FxHashSet<NodeId>,
    pub receiving: FxHashSet<NodeId>,
    /// Whether a running job may want them again at any moment, and should still be waited for.
    pub is_within_a_job: bool,
}

impl IdleSlots {
    pub fn take(&mut self, [from, to]: [NodeId; 2]) {
        self.sending.insert(from);
        self.receiving.insert(to);
        self.slots -= 1;
    }
}

impl Cluster {
    /// Forgets which blobs wait, before all are looked at anew.
    pub(super) fn reset_third_copies(&mut self) {
        let reserves = self.workers.iter().map(|(id, worker)| {
            worker.free_bytes.saturating_add(self.replicas.bytes_on(id))
                / THIRD_COPY_RESERVE_DIVISOR
        });
        self.third_copies.reserves = reserves.collect();
        self.third_copies.waiting.clear();
    }

    /// Begins the third copies of a new output now, and not at the next review.
    pub fn begin_third_copies_of(&mut self, job: JobId) {
        let output = self.meta.plain_entry(&output_name(job));
        for block in output.into_iter().flat_map(Entry::kept_blocks) {
            self.third_copies.push(block.blob, self.now);
        }
        self.start_third_copies();
    }

    /// Whether some upload or output is getting a further copy, or will as soon as the cluster is idle.
    pub fn is_copying_blobs(&self) -> bool {
        self.repair.ends_under_way().next().is_some() || self.third_copies.are_held_back
    }

    /// The sender and the receiver of each repair, third copy and shipment that has begun.
    pub fn copies_under_way(&self) -> impl Iterator<Item = [NodeId; 2]> {
        self.repair.ends_under_way().chain(self.shipments())
    }

    pub(super) fn idle_slots(&mut self) -> Option<IdleSlots> {
        let none_waits = self.third_copies.waiting.is_empty()
            && !self.stand_ins.has_waiting()
            && !self.has_unhurried_shipments();
        let (now, table) = (self.now, &self.table);
        let serves_client = table.flows().any(|flow| matches!(flow, Flow::Request(..)));
        let is_idle = !serves_client && !table.flows().any(|flow| matches!(flow, Flow::Job(_)));
        if is_idle || none_waits {
            self.third_copies.unhindered = now;
        }
        let is_overdue = now - self.third_copies.unhindered > THIRD_COPY_PATIENCE;
        if none_waits
            || table.waiting_pairs() > 0
            || !table.has_idle_slot()
            || !is_overdue && (serves_client || table.serves_other_than(Flow::Repair))
        {
            return None;
        }
        let at_work = self.workers.iter().filter(|(_, worker)| worker.is_at_work() && !is_overdue);
        let mut sending = FxHashSet::from_iter(at_work.map(|(id, _)| id));
        let mut receiving = sending.clone();
        let mut free_slots = self.topology().slots().div_ceil(2);
        for [from, to] in self.copies_under_way() {
            sending.insert(from);
            receiving.insert(to);
            // One that is stuck on a bad disk has given its slot up.
            let has_slot = !self.is_stalled(from) && !self.is_stalled(to);
            free_slots = free_slots.saturating_sub(has_slot.into());
        }
        let is_within_a_job = !is_idle && !is_overdue;
        Some(IdleSlots { slots: free_slots, sending, receiving, is_within_a_job })
    }

    pub(super) fn start_third_copies(&mut self) {
        let idle = self.idle_slots();
        self.third_copies.are_held_back = !self.third_copies.waiting.is_empty()
            && idle.as_ref().is_none_or(|idle| idle.is_within_a_job);
        let Some(mut idle) = idle else { return };
        let (now, mut passed_over) = (self.now, Vec::new());
        while idle.slots > 0 && passed_over.len() < MAX_PASSED_OVER {
            let Some((blob, due)) = self.third_copies.waiting.pop_front() else { break };
            let Some(item) = self.replicas.catalog_item(blob) else { continue };
            let mut senders = self.replicas.holders(blob).to_vec();
            senders
                .retain(|id| !idle.sending.contains(id) && !self.workers.is_out_of_reach(now, *id));
            if due > now || senders.is_empty() || self.replicas.is_copying(blob) {
                passed_over.push((blob, due));
                continue;
            } else if self.is_complete(blob) {
                self.drop_damaged(blob);
                continue;
            }
            let reserves = self.workers.iter().zip(&self.third_copies.reserves);
            let roomy = reserves
                .filter(|((_, worker), reserve)| {
                    worker.free_bytes.saturating_sub(item.bytes()) > **reserve
                })
                .map(|((id, _), _)| id);
            // A worker that only a busy holder reaches must wait for that one.
            let is_any_busy =
                self.replicas.holders(blob).iter().any(|id| idle.sending.contains(id));
            let is_reached = |to: &NodeId| {
                !is_any_busy
                    || senders.iter().any(|from| !self.workers.are_cut_off(now, *from, *to))
            };
            let open = FxHashSet::<NodeId>::from_iter(roomy.filter(is_reached));
            let is_busy = |id| idle.receiving.contains(&id) || !open.contains(&id);
            match self.start_repair(blob, Purpose::ThirdCopy, &senders, is_busy) {
                Some(ends) => idle.take(ends),
                // No worker is busy, so none will do for some time.
                None if idle.receiving.is_empty() => passed_over.push((blob, now + REPAIR_GRACE)),
                None => passed_over.push((blob, due)),
            }
        }
        self.third_copies.waiting.extend(passed_over);
    }
}
