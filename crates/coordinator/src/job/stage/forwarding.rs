//! Passes the segments of a step that is [ahead of its night or thin](crate::job::cohort) on to each range's second home.
//!
//! The switch has room while such a step maps. That home can then [compute](super::computed_copy) its copy of the
//! batch, and the night need not wait for a second crossing. Nothing depends on this: a home that lacks segments is sent
//! the blob as usual, so each partition gets one try.

use super::Stage;
use super::partitions::SegmentState;
use crate::job::context::Context;
use crate::tuning::FORWARD_SEGMENTS_EVERY;
use sluice_protocol::{Item, MapOutputId, Partition, Purpose, Time};
use sluice_slots::{NodeId, Outcome, Route};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Forwarding {
    /// A partition whose try has failed has none.
    partitions: BTreeMap<Partition, Option<Forwarded>>,
    due_at: Time,
}

pub(super) struct Forwarded {
    from: NodeId,
    pub to: NodeId,
    /// The map outputs whose segments have been sent, each with whether it has arrived.
    pub segments: BTreeMap<MapOutputId, bool>,
}

impl Forwarding {
    pub fn of(&self, partition: Partition) -> Option<&Forwarded> {
        self.partitions.get(&partition)?.as_ref()
    }

    pub fn moved(
        &mut self,
        route: Route,
        id: MapOutputId,
        partition: Partition,
        outcome: &Outcome,
    ) {
        let Some(entry) = self.partitions.get_mut(&partition) else { return };
        match entry.as_mut().filter(|forwarded| forwarded.to == route.to.node) {
            Some(forwarded) if *outcome == Outcome::Stored => {
                _ = forwarded.segments.insert(id, true)
            }
            Some(_) => *entry = None,
            None => {}
        }
    }

    pub fn worker_left(&mut self, worker: NodeId) {
        for entry in self.partitions.values_mut() {
            entry.take_if(|forwarded| forwarded.from == worker || forwarded.to == worker);
        }
    }
}

impl Stage {
    /// Sends on what the reducers have received since the last time. A range's segments travel together.
    pub fn forward_segments(&mut self, cx: &mut Context) {
        let is_wanted = cx.job.goal.is_ahead() || cx.job.goal.is_thin();
        if !is_wanted || !cx.job.is_running() || cx.now() < self.forwarding.due_at {
            return;
        }
        self.forwarding.due_at = cx.now() + FORWARD_SEGMENTS_EVERY;
        self.stop_forwarding_to_sick(cx);
        for partition in self.partitions.ids() {
            let entry = &self.partitions[partition];
            let Some(from) = entry.reducer.filter(|_| entry.delivered_bytes > 0) else { continue };
            // From its reduce on, it has been sent all that it needs, or is copied as usual.
            if entry.attempts.running().is_some() || self.is_reduced(cx.cluster, partition) {
                continue;
            }
            let begin = || {
                let to = second_home(cx, partition, from)?;
                Some(Forwarded { from, to, segments: BTreeMap::new() })
            };
            self.forwarding.partitions.entry(partition).or_insert_with(begin);
            self.forward(cx, partition);
        }
    }

    /// Does that for one partition, if it is being forwarded.
    pub(super) fn forward(&mut self, cx: &mut Context, partition: Partition) {
        let entry = &self.partitions[partition];
        let Some(forwarded) = self.forwarding.partitions.get_mut(&partition) else { return };
        forwarded.take_if(|forwarded| Some(forwarded.from) != entry.reducer);
        let Some(Forwarded { from, to, segments }) = forwarded else { return };
        cx.cluster.count_steps(entry.segments.len() as u64);
        cx.enlist(*to);
        for segment in entry.segments.iter() {
            let (map_output, bytes) = (segment.map_output, segment.bytes);
            if segment.state == SegmentState::AtReducer
                && !segments.contains_key(&map_output)
                && self.outputs.holder(map_output) != Some(*to)
            {
                segments.insert(map_output, false);
                let item = Item::Segment { job: cx.job.id, map_output, partition, bytes };
                cx.transfer(Purpose::OutputCopy, *from, *to, item);
            }
        }
    }

    /// What has queued for a slow port would hold its senders' ports when the night needs them.
    fn stop_forwarding_to_sick(&mut self, cx: &mut Context) {
        let is_sick = |forwarded: &mut Forwarded| cx.cluster.workers()[forwarded.to].is_sick();
        let ended =
            self.forwarding.partitions.values_mut().filter_map(|entry| entry.take_if(is_sick));
        for home in BTreeSet::from_iter(ended.map(|forwarded| forwarded.to)) {
            cx.cluster.withdraw(cx.job.flow(), home, |route, item| {
                (route.purpose, route.to.node) != (Purpose::OutputCopy, home)
                    || !matches!(item, Item::Segment { .. })
            });
            // Nothing more is heard of those segments, so no copy may wait for them.
            self.end_copies_on(cx, home);
        }
    }
}

/// The home that should have the second copy of what this worker reduces.
pub(super) fn second_home(cx: &Context, range: Partition, reducer: NodeId) -> Option<NodeId> {
    let cluster = &*cx.cluster;
    let spread = cluster.spread([reducer]);
    cluster.homes(cx.job.goal.step()?.store, range).iter().copied().find(|home| {
        cluster.can_work_on(*home, &cx.job.program)
            && !cluster.workers()[*home].is_sick()
            && !cluster.workers().are_cut_off(cluster.now(), reducer, *home)
            && spread.would_gain_from(cluster.workers()[*home].port)
    })
}
