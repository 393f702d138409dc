//! What a stage does when the plan gains a [`Division`].
//!
//! The divided partition loses its reducer, and is never reduced. Its segments stay in the tables,
//! since a map output is used whole, but are not sent. The pieces are a new wave, whose sources are
//! the map outputs that have records in the partition. From there on they need no rule of their own.

use super::Stage;
use super::wave::WaveState;
use crate::cluster::Cluster;
use crate::job::context::Context;
use sluice_protocol::*;
use std::sync::Arc;

impl Stage {
    pub fn take_divisions(&mut self, cx: &mut Context, plan: &Arc<JobPlan>) {
        self.plan = plan.clone();
        self.partitions.grow_to(plan.partitions());
        while let Some(&Division { partition, .. }) = plan.division_of(self.waves.len() as Wave) {
            self.place(cx, partition, None);
            self.partitions.set_divided(partition);
            cx.job.trace.divided(partition);

            let wave = self.waves.len() as Wave;
            let mut state = WaveState::default();
            state.is_direct = !plan.is_staged() || self.is_direct(plan.wave_of(partition));
            let planned = &self.waves[plan.planned_wave(wave) as usize];
            for (id, segment) in self.sources_in(plan.planned_partition(partition)) {
                state.add_source(id, self.sources.maker(id), &[segment], None);
                if planned.is_lost(id) {
                    state.set_lost(id, true);
                }
                self.sources.add_place(id, wave);
            }
            self.waves.push(state);
            self.changes.waves.extend([plan.wave_of(partition), wave]);
        }
    }

    /// The segments that the job's map outputs have for a planned partition.
    fn sources_in(&self, partition: Partition) -> Vec<(MapOutputId, Segment)> {
        if self.plan.is_staged() {
            let sources = self.waves[self.plan.wave_of(partition) as usize].sources();
            let segment = |id| Some((id, find(&self.source_segments[&id], partition)?));
            return sources.filter_map(segment).collect();
        }
        let all = self.partitions[partition].segments.iter();
        all.map(|it| (it.map_output, Segment { partition, bytes: it.bytes, totals: it.totals }))
            .collect()
    }

    /// The waves of the divisions for which a map output has records, each with the segment that
    /// holds them.
    pub(super) fn divided_segments(&self, segments: &[Segment]) -> Vec<(Wave, Segment)> {
        let divisions = (self.plan.waves..).zip(&self.plan.divisions);
        let segment = |it: &Division| find(segments, self.plan.planned_partition(it.partition));
        divisions.filter_map(|(wave, division)| Some((wave, segment(division)?))).collect()
    }

    /// Whether a wave's partitions can be compared. While many of its stage maps are running, they
    /// have only the first few workers' segments.
    pub fn shows_its_sizes(&self, wave: Wave) -> bool {
        !self.skips(wave) && self.waves[wave as usize].is_mostly_mapped()
    }

    /// Keeps a partition's part from being copied while it may yet be divided, or lets it go.
    pub fn hold_copy(&mut self, partition: Partition, is_held: bool) {
        self.partitions.attempts_mut(partition).is_copy_held = is_held;
    }

    /// The mean seconds that its reduces have taken, and the mean size of their parts.
    pub fn usual_reduce(&self) -> Option<(f64, f64)> {
        let (count, took_s, bytes) = self.reduces;
        (count > 0).then(|| (took_s / f64::from(count), bytes / f64::from(count)))
    }

    /// Since when a partition's reduce has had a thread, if it is not waiting behind its reducer's
    /// others.
    pub fn reducing_since(&self, cluster: &Cluster, partition: Partition) -> Option<Time> {
        let order = |it: Partition| Some((self.partitions[it].attempts.running()?.1, it));
        let (own, reducer) = (order(partition)?, self.partitions[partition].reducer?);
        let beside =
            self.partitions.ids().filter(|it| self.partitions[*it].reducer == Some(reducer));
        let ahead = beside.filter_map(order).filter(|other| *other < own).count();
        let since = self.last_reduced.get(&reducer).map_or(own.0, |last| own.0.max(*last));
        (ahead < cluster.workers()[reducer].threads as usize).then_some(since)
    }

    /// The bytes that have been broadcast for a wave.
    pub fn broadcast_bytes(&self, wave: Wave) -> u64 {
        self.waves[wave as usize].broadcast_bytes
    }
}

fn find(segments: &[Segment], partition: Partition) -> Option<Segment> {
    segments.binary_search_by_key(&partition, |it| it.partition).ok().map(|at| segments[at])
}
