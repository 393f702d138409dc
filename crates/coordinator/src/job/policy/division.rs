//! Which partitions are divided while the job runs, and where.
//!
//! A partition has one reducer: one port for its segments, one thread for its reduce, and one port
//! again for its part. The bounds come from a sample, which may miss a great deal. So a partition
//! that stands out is weighed: how soon would the job end with it whole, and how soon with it in
//! pieces? The pieces start afresh, so that counts sending again whatever has been sent for it.

use super::MapView;
use crate::job::stage::Stage;
use crate::job::stage::partitions::{PartitionEntry, SegmentState};
use crate::network::NodeId;
use crate::tuning::*;
use sluice_plan::{Density, Sample};
use sluice_protocol::{KeyRange, MAX_DIVISIONS, MAX_PIECES, Partition};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A partition of one stage, which is to be divided if it can be.
pub(in crate::job) struct Large {
    pub partition: Partition,
    pub stage: usize,
    pub pieces: u32,
    /// Its bytes, or its part's if that is larger. If it cannot be divided now, it is tried again
    /// only when this has doubled.
    pub size: u64,
}

/// The partitions that have yet to be reduced, and should be divided.
pub(in crate::job) fn large_partitions(view: &MapView, stages: &[Stage]) -> Vec<Large> {
    let mut large = Vec::new();
    for (index, stage) in stages.iter().enumerate().filter(|_| is_allowed(view)) {
        for wave in (0..stage.plan().all_waves()).filter(|wave| !stage.skips(*wave)) {
            let all_bytes = bytes_of(stage, stage.plan().partitions_of(wave));
            let weigh = |it| Candidate::new(view, stages, index, it, all_bytes).weigh(None);
            large.extend(stage.plan().partitions_of(wave).filter_map(weigh));
        }
    }
    large
}

/// Whether a partition should be divided, now that it is known to make a part of so many bytes.
pub(in crate::job) fn large_part(
    view: &MapView,
    stages: &[Stage],
    partition: Partition,
    part_bytes: u64,
) -> Option<Large> {
    let last = stages.last().filter(|it| is_allowed(view) && partition < it.partitions().len())?;
    let all_bytes = bytes_of(last, last.plan().partitions_of(last.plan().wave_of(partition)));
    Candidate::new(view, stages, stages.len() - 1, partition, all_bytes).weigh(Some(part_bytes))
}

/// A user who has fixed the number of reducers gets that number, unless she has also limited the
/// partitions' size. A job that has a base keeps its bounds, so that each part builds on one.
fn is_allowed(view: &MapView) -> bool {
    let spec = &view.job.spec;
    let is_ours_to_choose = spec.reducers.is_none() && view.strategy().is_adaptive();
    view.job.is_running()
        && view
            .job
            .plan
            .as_ref()
            .is_some_and(|it| it.base.is_none() && it.divisions.len() < MAX_DIVISIONS)
        && (is_ours_to_choose || spec.partition_bytes.is_some())
}

fn bytes_of(stage: &Stage, partitions: impl Iterator<Item = Partition>) -> f64 {
    let entries = partitions.map(|it| &stage.partitions()[it]).filter(|entry| !entry.is_divided);
    entries.map(|entry| entry.bytes as f64).sum()
}

struct Candidate<'a> {
    view: &'a MapView<'a>,
    stages: &'a [Stage],
    index: usize,
    partition: Partition,
    entry: &'a PartitionEntry,
    /// The mean size of the other partitions in its wave.
    usual_bytes: f64,
}

/// What a partition, or a whole job, has yet to do.
#[derive(Clone, Copy)]
struct Work {
    shuffle_bytes: f64,
    reduce_s: f64,
    output_bytes: f64,
}

impl<'a> Candidate<'a> {
    fn new(
        view: &'a MapView<'a>,
        stages: &'a [Stage],
        index: usize,
        partition: Partition,
        wave_bytes: f64,
    ) -> Self {
        let (plan, entry) = (stages[index].plan(), &stages[index].partitions()[partition]);
        let others = plan.partitions_of(plan.wave_of(partition)).len() - 1;
        let usual_bytes = (wave_bytes - entry.bytes as f64) / others.max(1) as f64;
        Candidate { view, stages, index, partition, entry, usual_bytes }
    }

    fn stage(&self) -> &'a Stage {
        &self.stages[self.index]
    }

    fn weigh(&self, part_bytes: Option<u64>) -> Option<Large> {
        let Candidate { view, index, partition, entry, .. } = *self;
        let (limit, excess) = (view.job.spec.partition_bytes, self.excess(part_bytes));
        let stands_out = limit.map_or(excess.is_some(), |limit| entry.bytes > limit);
        if !stands_out || self.stage().is_reduced(view.cluster, partition) || !self.can_be_resent()
        {
            return None;
        }
        let pieces = match limit {
            Some(limit) => entry.bytes as f64 * self.growth() / limit as f64,
            None => self.useful_pieces(excess?, part_bytes)?,
        };
        let pieces = (pieces.ceil() as u32).clamp(2, MAX_PIECES as u32);
        let size = entry.bytes.max(part_bytes.unwrap_or(0));
        Some(Large { partition, stage: index, pieces, size })
    }

    /// How many times as large as the others it is, if it stands out by any measure.
    fn excess(&self, part_bytes: Option<u64>) -> Option<f64> {
        let by_input = self.entry.bytes as f64 / self.usual_bytes.max(1.0);
        let by_reduce =
            self.stage().usual_reduce().map_or(0.0, |(took_s, bytes)| match part_bytes {
                Some(part_bytes) => part_bytes as f64 / bytes.max(1.0),
                None => self.reducing_s() / took_s.max(MIN_PIECE_S),
            });
        (by_input > LARGE_PARTITION || by_reduce > LARGE_REDUCE).then_some(by_input.max(by_reduce))
    }

    /// How long its reduce has been running, unless a sick worker explains that.
    fn reducing_s(&self) -> f64 {
        let is_sound =
            self.entry.reducer.is_some_and(|it| !self.view.cluster.workers()[it].is_sick());
        let running = self.entry.attempts.running().filter(|_| is_sound);
        running.map_or(0.0, |(_, began)| (self.view.now() - began).as_secs_f64())
    }

    /// Whether the pieces can be cut without mapping any input again.
    fn can_be_resent(&self) -> bool {
        let MapView { job, cluster, .. } = *self.view;
        let outputs = self.stage().view(job, cluster).outputs;
        let mut holders = self.entry.segments.iter().map(|it| outputs.holder(it.map_output));
        holders.all(|it| it.is_some_and(|it| cluster.workers()[it].can_work(cluster.now())))
    }

    /// How many times its present size it is expected to reach. With several waves, input is mapped
    /// in the order of its keys, and so the part that is mapped tells nothing.
    fn growth(&self) -> f64 {
        let (all, mapped) = (self.view.input.bytes(), self.view.input.mapped_bytes().max(1));
        let most = if self.view.job.waves() > 1 { 1.0 } else { MAX_EXPECTED_GROWTH };
        (all as f64 / mapped as f64).clamp(1.0, most)
    }

    /// Into how many pieces it should go, if the job would then end sooner.
    fn useful_pieces(&self, excess: f64, part_bytes: Option<u64>) -> Option<f64> {
        let (view, switch) = (self.view, self.view.cluster.settings().switch());
        let workers = view.cluster.workers().schedulable_for(view.now(), &view.job.program);
        let threads = workers.map(|(_, it)| f64::from(it.threads)).sum::<f64>().max(1.0);
        let (left, afresh) = self.work(part_bytes);
        let others = self.work_of_others();

        let port_s = (afresh.shuffle_bytes + afresh.output_bytes) / switch.port_rate;
        let for_ports = (port_s / MIN_PIECE_S).min(f64::from(REDUCERS_PER_SLOT * switch.slots));
        let pieces = for_ports.max(afresh.reduce_s / MIN_PIECE_S).min(excess).min(threads).max(2.0);

        let mapping_s = view.shares.schedule().left_s(view.now());
        let is_last_wave = view.job.waves() == 1;
        // When the job ends, if one reducer has `alone` to do, and the cluster `all`.
        let end_s = |alone: Work, all: Work| {
            let shuffled_s = (alone.shuffle_bytes / switch.port_rate).max(if is_last_wave {
                mapping_s
            } else {
                0.0
            });
            let alone_s = shuffled_s + alone.reduce_s + alone.output_bytes / switch.port_rate;
            let copy_s = all.output_bytes / switch.capacity();
            let all_s = (all.shuffle_bytes / switch.capacity()).max(mapping_s)
                + copy_s.max(all.reduce_s / threads);
            alone_s.max(all_s)
        };
        let repeated =
            Work { shuffle_bytes: self.repeated_bytes(), reduce_s: 0.0, output_bytes: 0.0 };
        let whole_s = end_s(left, others.plus(left));
        let divided_s = end_s(afresh.times(1.0 / pieces), others.plus(afresh).plus(repeated));
        let least_gain_s = DIVISION_OVERHEAD_S + DIVISION_GAIN * (view.running_s() + whole_s);
        (whole_s - divided_s > least_gain_s).then_some(pieces)
    }

    /// What it has left to do, and what its pieces would have. A reduce that has outlasted its
    /// estimate is expected to need as long again.
    fn work(&self, part_bytes: Option<u64>) -> (Work, Work) {
        let (segments, ran_s) = (self.entry.segments.iter(), self.reducing_s());
        let arrived = segments.filter(|it| it.state == SegmentState::AtReducer);
        let mut afresh = self.usual_work(self.entry.bytes as f64 * self.growth());
        let shuffle_bytes = afresh.shuffle_bytes - arrived.map(|it| it.bytes as f64).sum::<f64>();
        afresh.output_bytes = part_bytes.map_or(afresh.output_bytes, |bytes| bytes as f64);
        afresh.reduce_s =
            if part_bytes.is_some() { ran_s } else { afresh.reduce_s.max(2.0 * ran_s) };
        (Work { shuffle_bytes, reduce_s: afresh.reduce_s - ran_s, ..afresh }, afresh)
    }

    /// What so many bytes of this stage's segments are expected to cost.
    fn usual_work(&self, bytes: f64) -> Work {
        let (load, is_last) = (self.view.load(), self.index + 1 == self.stages.len());
        let output = if is_last { load.output_bytes / load.shuffle_bytes.max(1.0) } else { 0.0 };
        Work {
            shuffle_bytes: bytes,
            reduce_s: bytes / USUAL_REDUCE_SPEED,
            output_bytes: bytes * output,
        }
    }

    /// What the other partitions of this stage have left to do.
    fn work_of_others(&self) -> Work {
        let (stage, cluster) = (self.stage(), self.view.cluster);
        let others = stage.plan().parts().into_iter().filter(|it| *it != self.partition);
        let work = |partition| {
            let entry = &stage.partitions()[partition];
            let mut work = self.usual_work(entry.bytes as f64 * self.growth());
            let arrived = entry.segments.iter().filter(|it| it.state == SegmentState::AtReducer);
            work.shuffle_bytes -= arrived.map(|it| it.bytes as f64).sum::<f64>();
            match stage.current_part(cluster, partition) {
                _ if stage.durable_part(cluster, partition).is_some() => work.times(0.0),
                Some(part) => Work { output_bytes: part.copy_bytes() as f64, ..work.times(0.0) },
                None => work,
            }
        };
        others.map(work).fold(self.usual_work(0.0), Work::plus)
    }

    /// What a division costs besides this stage of the partition. The stages before are repeated
    /// for the pieces, and the rest of the wave then has another broadcast to answer.
    fn repeated_bytes(&self) -> f64 {
        let (stage, wave) = (self.stage(), self.stage().plan().wave_of(self.partition));
        if self.index == 0 || stage.is_direct(wave) {
            return 0.0;
        }
        let earlier =
            self.stages[..self.index].iter().map(|it| it.partitions()[self.partition].bytes as f64);
        let others = bytes_of(stage, stage.plan().partitions_of(wave)) - self.entry.bytes as f64;
        earlier.sum::<f64>() + stage.broadcast_bytes(wave) as f64 + others
    }
}

impl Work {
    fn plus(self, other: Work) -> Work {
        Work {
            shuffle_bytes: self.shuffle_bytes + other.shuffle_bytes,
            reduce_s: self.reduce_s + other.reduce_s,
            output_bytes: self.output_bytes + other.output_bytes,
        }
    }

    fn times(self, factor: f64) -> Work {
        Work {
            shuffle_bytes: self.shuffle_bytes * factor,
            reduce_s: self.reduce_s * factor,
            output_bytes: self.output_bytes * factor,
        }
    }
}

/// The workers to ask for a sample of a partition: those that have most of it.
pub(in crate::job) fn samplers(view: &MapView, stage: &Stage, partition: Partition) -> Vec<NodeId> {
    let (outputs, mut held) = (stage.view(view.job, view.cluster).outputs, BTreeMap::new());
    for segment in &stage.partitions()[partition].segments {
        if let Some(holder) = outputs.holder(segment.map_output) {
            let bytes: &mut u64 = held.entry(holder).or_default();
            *bytes = bytes.saturating_add(segment.bytes);
        }
    }
    let mut workers = Vec::from_iter(held.keys().copied());
    workers.sort_by_key(|worker| Reverse(held[worker]));
    workers.truncate(MAX_SAMPLING_WORKERS);
    workers
}

/// Where to cut some keys into so many pieces of equal work. There are no cuts if one piece would
/// keep most of the bytes, as when they are all of one key.
pub(in crate::job) fn cuts(
    keys: &KeyRange,
    pieces: u32,
    bytes: Sample,
    rows: &Density,
) -> Vec<Vec<u8>> {
    let groups = bytes.weigh(&[]);
    let (mut cuts, mut starts) = rows.bounds_by_work(&groups, pieces, PIECE_ROW_SHARE, &[1.0]);
    starts.push(1.0);
    let is_even = starts.windows(2).all(|it| f64::from(it[1] - it[0]) <= MAX_PIECE_SHARE);
    cuts.retain(|cut| is_even && keys.can_be_cut_at(cut));
    cuts
}
