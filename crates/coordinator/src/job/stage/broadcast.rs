//! What a stage before the last has made of a wave, on its way to the workers of the next.
//!
//! A result is tied to the *content* of its broadcast, by a digest of the broadcast's records. So
//! when a fault has the stage before run again and that finds the same, nothing here is redone.
//!
//! A direct wave has an empty broadcast with a digest of its own. Its results repeat that digest like
//! any other, which is how a new leader learns that the wave has gone direct.

use super::attempts::BroadcastPart;
use super::{Stage, digest_of};
use crate::job::base::Base;
use crate::job::context::Context;
use crate::job::input::MapStage;
use crate::job::policy::direct;
use crate::transfers::broadcast::Broadcast;
use sluice_protocol::*;
use sluice_slots::{NodeId, Outcome, Route};
use std::sync::Arc;

pub(super) const DIRECT_DIGEST: u64 = u64::MAX;

pub(super) struct WaveBroadcast {
    /// The parts that are not empty, by ascending partition. They are the items of `spread`.
    pub parts: Vec<(Partition, MapOutputId)>,
    sizes: Vec<u64>,
    /// The job's base as it was then, which is what all of the wave's tasks are told.
    pub base: Option<Arc<Base>>,
    pub digest: u64,
    pub spread: Broadcast,
}

impl WaveBroadcast {
    fn new(job: JobId, parts: &[BroadcastPart], base: Option<Arc<Base>>) -> WaveBroadcast {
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
        let digest = digest_of(numbers.chain([Base::digest(&base)]));
        let sizes = segments().map(|(_, segment)| segment.bytes).collect();
        WaveBroadcast { parts: names(parts), sizes, base, digest, spread }
    }

    /// The name and the size of a partition's share, unless that is empty.
    pub fn segment_of(&self, partition: Partition) -> Option<(MapOutputId, u64)> {
        let at = self.parts.binary_search_by_key(&partition, |part| part.0).ok()?;
        Some((self.parts[at].1, self.sizes[at]))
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
        let known = state.broadcast.as_ref().map(|it| &it.parts);
        let has_same_base =
            state.broadcast.iter().all(|it| Base::digest(&it.base) == Base::digest(&cx.job.base));
        if known == parts.as_deref().map(names).as_ref()
            && state.forwards() == state.is_direct
            && has_same_base
        {
            return false;
        }
        state.broadcast =
            parts.map(|parts| WaveBroadcast::new(cx.job.id, &parts, cx.job.base.clone()));
        if let Some(broadcast) = state.broadcast.as_mut().filter(|_| state.is_direct) {
            broadcast.digest = DIRECT_DIGEST;
        }
        if let Some(digest) = state.broadcast_digest() {
            let stale = state.tasks().iter().filter(|(_, task)| task.digest != digest);
            Vec::from_iter(stale.map(|(id, _)| *id))
                .into_iter()
                .for_each(|id| self.drop_task(cx, id));
        }
        true
    }

    /// Sends a wave's broadcast on towards the workers that have sources to map, and these
    /// reducers. If that would take the wave's broadcasts past what one shuffle costs, the wave goes
    /// direct instead.
    pub(super) fn spread(&mut self, cx: &mut Context, wave: Wave, reducers: &[NodeId]) {
        let state = &mut self.waves[wave as usize];
        let mappers = Vec::from_iter(state.pending().keys().copied());
        let limit = direct::broadcast_limit(cx.job, state.source_bytes());
        let allowed = limit.saturating_sub(state.broadcast_bytes);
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
        let advance = |spread: &mut Broadcast, cx: &mut Context| {
            let is_allowed = spread.missing_bytes() <= allowed;
            if is_allowed {
                spread.advance(cx.cluster, cx.job.flow());
            }
            is_allowed
        };
        let mut is_allowed = advance(spread, cx);
        if is_allowed && spread.is_idle() {
            // Some worker cannot be reached by any holder, so all of the job's workers must help to
            // pass the broadcast on. The one that reaches all may have had no task yet.
            if let Some(anchor) = cx.job.crew.anchor().filter(|id| cx.cluster.workers()[*id].up) {
                cx.enlist(anchor);
            }
            cx.job.workers.keys().for_each(|worker| spread.set_wants(*worker, true));
            is_allowed = advance(spread, cx);
        }
        if !is_allowed {
            state.is_direct = true;
            return self.changes.waves.push(wave);
        }
        let lost = spread.unavailable(|holder| !cx.is_out_of_reach(holder));
        self.changes.lost_broadcasts.extend(lost.map(|index| parts[index].1));
    }

    /// A worker has been sent some of a wave's broadcast. If it is one mapper among many, this starts
    /// its map and has the broadcast passed on, without going over the others. Says whether that was
    /// all there is to do.
    pub fn pass_broadcast_on(
        &mut self,
        cx: &mut Context,
        input: &MapStage,
        wave: Wave,
        worker: NodeId,
    ) -> bool {
        let reduces = |partition| self.partitions[partition].reducer == Some(worker);
        let is_reducer =
            self.partitions.placed_on(worker) > 0 && self.plan.partitions_of(wave).any(reduces);
        let Some(WaveBroadcast { spread, .. }) = &mut self.waves[wave as usize].broadcast else {
            return false;
        };
        if is_reducer || spread.is_idle() || !spread.has_all(worker) || !cx.job.is_running() {
            return false;
        }
        spread.advance(cx.cluster, cx.job.flow());
        self.start_maps(cx, input, wave, worker..=worker, |_, _, _| true);
        true
    }

    pub fn broadcast_moved(&mut self, route: Route, items: &[Item], outcome: &Outcome) {
        for broadcast in self.waves.iter_mut().filter_map(|wave| wave.broadcast.as_mut()) {
            broadcast.spread.moved(route.from.node, route.to.node, items, outcome);
        }
    }

    /// Counts a part of a broadcast that has crossed the switch.
    pub fn count_broadcast(&mut self, wave: Wave, bytes: u64) {
        let sent = &mut self.waves[wave as usize].broadcast_bytes;
        *sent = sent.saturating_add(bytes);
    }

    /// The size of a staged wave's broadcast and of what this stage made with it, once it has.
    pub fn broadcast_and_shuffle_bytes(&self, wave: Wave) -> Option<(u64, u64)> {
        let state = &self.waves[wave as usize];
        let broadcast =
            state.broadcast.as_ref().filter(|_| state.is_complete && !state.is_direct)?;
        let sizes = self.plan.partitions_of(wave).map(|partition| self.partitions[partition].bytes);
        Some((broadcast.spread.bytes(), sizes.fold(0, u64::saturating_add)))
    }
}
