//! What a stage before the last has made of a wave, on its way to the workers of the next.
//!
//! A result is tied to the *content* of its broadcast, by a digest of the broadcast's records. So
//! when a fault has the stage before run again and that finds the same, nothing here is redone.

use super::Stage;
use super::attempts::BroadcastPart;
use crate::job::context::Context;
use crate::network::{NodeId, Outcome, Route};
use crate::transfers::broadcast::Broadcast;
use sluice_protocol::*;
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct WaveBroadcast {
    /// The parts that are not empty, by ascending partition. They are the items of `spread`.
    pub parts: Vec<(Partition, MapOutputId)>,
    pub digest: u64,
    pub spread: Broadcast,
}

impl WaveBroadcast {
    fn new(job: JobId, parts: &[BroadcastPart]) -> WaveBroadcast {
        let segments = || parts.iter().filter_map(|part| Some((part, part.segment?)));
        let item = |(part, Segment { partition, bytes, .. }): (&BroadcastPart, _)| Item::Segment {
            job,
            map_output: part.id,
            partition,
            bytes,
        };
        let mut spread = Broadcast::new(segments().map(item).collect());
        for (index, (part, _)) in segments().enumerate() {
            part.holder.into_iter().for_each(|holder| spread.set_holds(holder, index, true));
        }
        let numbers = segments().flat_map(|(_, Segment { partition, totals, .. })| {
            [partition.into(), totals.records, totals.checksum]
        });
        let digest = xxh3_64(&Vec::from_iter(numbers.flat_map(u64::to_le_bytes)));
        WaveBroadcast { parts: names(parts), digest, spread }
    }
}

fn names(parts: &[BroadcastPart]) -> Vec<(Partition, MapOutputId)> {
    parts.iter().filter_map(|part| Some((part.segment?.partition, part.id))).collect()
}

impl Stage {
    /// Takes the result of the stage before for a wave, or notes that there is none at present.
    /// Says whether that is a change.
    pub(super) fn set_broadcast(
        &mut self,
        cx: &mut Context,
        wave: Wave,
        parts: Option<Vec<BroadcastPart>>,
    ) -> bool {
        let state = &mut self.waves[wave as usize];
        if state.broadcast.as_ref().map(|it| &it.parts) == parts.as_deref().map(names).as_ref() {
            return false;
        }
        state.broadcast = parts.map(|parts| WaveBroadcast::new(cx.job.id, &parts));
        if let Some(digest) = state.broadcast_digest() {
            let stale = state.tasks().iter().filter(|(_, task)| task.digest != digest);
            Vec::from_iter(stale.map(|(id, _)| *id))
                .into_iter()
                .for_each(|id| self.drop_task(cx, id));
        }
        true
    }

    /// Sends a wave's broadcast on towards the workers that have sources to map, and these
    /// reducers.
    pub(super) fn spread(&mut self, cx: &mut Context, wave: Wave, reducers: &[NodeId]) {
        let state = &mut self.waves[wave as usize];
        let mappers = Vec::from_iter(state.pending().keys().copied());
        let Some(WaveBroadcast { parts, spread, .. }) = &mut state.broadcast else { return };
        let (now, mut is_needed) = (cx.now(), false);
        for &worker in mappers.iter().chain(reducers) {
            if !spread.has_all(worker) && cx.job.workers.contains_key(&worker) {
                spread.set_wants(worker, true);
                is_needed |= cx.cluster.workers()[worker].can_work(now);
            }
        }
        if !is_needed || !cx.job.is_running() {
            return;
        }
        spread.advance(cx.cluster, cx.job.flow());
        if spread.is_idle() {
            // Some worker cannot be reached by any holder, so all of the job's workers must help to
            // pass the broadcast on.
            cx.job.workers.keys().for_each(|worker| spread.set_wants(*worker, true));
            spread.advance(cx.cluster, cx.job.flow());
        }
        let lost = spread.unavailable(|holder| !cx.cluster.workers().is_out_of_reach(now, holder));
        self.changes.lost_broadcasts.extend(lost.map(|index| parts[index].1));
    }

    pub fn broadcast_moved(&mut self, route: Route, items: &[Item], outcome: &Outcome) {
        for broadcast in self.waves.iter_mut().filter_map(|wave| wave.broadcast.as_mut()) {
            broadcast.spread.moved(route.from.node, route.to.node, items, outcome);
        }
    }
}
