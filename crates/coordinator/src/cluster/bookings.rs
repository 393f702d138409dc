//! The room on workers' disks that is promised to copies.
//!
//! A worker measures its free room only every few seconds, and many copies begin in that time. If each went by that
//! figure, together they would fill the disk, and the worker would be avoided just when its room is needed. So a copy
//! books its room from when its target is chosen until the worker has measured again.

use super::Cluster;
use crate::tuning::ROOM_REPORT_LAG;
use rustc_hash::FxHashMap;
use sluice_protocol::{BlobId, Time};
use sluice_slots::{Flow, NodeId};
use std::collections::VecDeque;

/// The most that a blob takes on a disk, with its checksums and the rest of its last page.
pub(super) fn on_disk(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 1024 + 4096)
}

#[derive(Default)]
pub(super) struct Bookings {
    under_way: FxHashMap<(BlobId, NodeId), (Flow, u64)>,
    /// Those whose transfers have ended since the last review.
    ended: Vec<(NodeId, u64)>,
    /// The earlier ones, each with the time at which it lapses.
    lapsing: VecDeque<(Time, NodeId, u64)>,
    by_worker: FxHashMap<NodeId, u128>,
}

impl Bookings {
    pub fn book(&mut self, flow: Flow, (blob, bytes): (BlobId, u64), worker: NodeId) {
        self.end(blob, worker);
        self.under_way.insert((blob, worker), (flow, on_disk(bytes)));
        *self.by_worker.entry(worker).or_default() += u128::from(on_disk(bytes));
    }

    pub fn end(&mut self, blob: BlobId, worker: NodeId) {
        self.ended.extend(self.under_way.remove(&(blob, worker)).map(|(_, bytes)| (worker, bytes)));
    }
}

impl Cluster {
    /// What a worker has said is free, less what is booked.
    pub(super) fn unbooked_room(&self, worker: NodeId) -> u64 {
        let booked = self.replicas.bookings.by_worker.get(&worker).copied().unwrap_or(0);
        u128::from(self.workers[worker].free_bytes).saturating_sub(booked) as u64
    }

    pub fn review_bookings(&mut self) {
        let Bookings { under_way, ended, lapsing, by_worker } = &mut self.replicas.bookings;
        // The items of a flow that is closed have no outcome.
        let closed = under_way.extract_if(|_, (flow, _)| !self.table.is_open(*flow));
        ended.extend(closed.map(|((_, worker), (_, bytes))| (worker, bytes)));
        let until = self.now + ROOM_REPORT_LAG;
        lapsing.extend(ended.drain(..).map(|(worker, bytes)| (until, worker, bytes)));
        while let Some((_, worker, bytes)) = lapsing.pop_front_if(|(until, ..)| *until <= self.now)
        {
            *by_worker.entry(worker).or_default() -= u128::from(bytes);
        }
    }
}
