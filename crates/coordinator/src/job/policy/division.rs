//! Which partitions are divided while the job runs, and where.
//!
//! The bounds come from a sample, which may miss a great deal. So a partition that stands out, by its
//! bytes, by the time of its reduce or by the size of its part, is weighed against what the rest of
//! the job has left to do ([`Outlook`]).

use super::MapView;
use crate::job::stage::Stage;
use crate::job::stage::partitions::PartitionEntry;
use crate::tuning::*;
use sluice_plan::{Density, LargePartition, MIN_PIECE_S, Outlook, Sample, Work};
use sluice_protocol::{KeyRange, MAX_DIVISIONS, MAX_PIECES, MapOutputId, Partition, Wave};
use sluice_slots::NodeId;
use std::cell::OnceCell;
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

/// The partitions that have yet to be reduced, and should be divided. This takes a few steps for
/// each partition, and looks at the segments only of those that it returns.
pub(in crate::job) fn large_partitions(view: &MapView, stages: &[Stage]) -> Vec<Large> {
    let mut large = Vec::new();
    for index in (0..stages.len()).filter(|_| is_allowed(view)) {
        let (scales, stage) = (Scales::new(view, stages, index), &stages[index]);
        for wave in (0..stage.plan().all_waves()).filter(|it| stage.shows_its_sizes(*it)) {
            let wave_bytes = scales.bytes_of(wave);
            let weigh = |partition| scales.weigh(partition, wave_bytes, None);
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
    let scales = Scales::new(view, stages, stages.len() - 1);
    scales.weigh(partition, scales.bytes_of(last.plan().wave_of(partition)), Some(part_bytes))
}

/// A user who has fixed the number of reducers gets that number, unless she has also limited the
/// partitions' size. A job that has a base keeps its bounds, so that each part builds on one.
fn is_allowed(view: &MapView) -> bool {
    let (spec, Some(plan)) = (&view.job.spec, &view.job.plan) else { return false };
    let is_ours_to_choose = spec.reducers.is_none() && view.strategy().is_adaptive();
    (is_ours_to_choose || spec.partition_bytes.is_some())
        && view.job.is_running()
        && plan.base.is_none()
        && view.job.goal.step().is_none()
        && plan.divisions.len() < MAX_DIVISIONS
}

/// What the partitions of one stage are weighed with.
struct Scales<'a> {
    view: &'a MapView<'a>,
    stage: &'a Stage,
    /// The stages before it.
    earlier: &'a [Stage],
    /// How many times its present size a partition is expected to reach.
    growth: f64,
    /// The bytes of output that are expected for each byte of its segments.
    output_ratio: f64,
    outlook: OnceCell<Outlook>,
    /// The stage's map outputs that no worker could send now.
    stranded: OnceCell<Vec<MapOutputId>>,
}

impl<'a> Scales<'a> {
    fn new(view: &'a MapView<'a>, stages: &'a [Stage], index: usize) -> Self {
        // With several waves, input is mapped in the order of its keys, and so the part that is
        // mapped tells nothing.
        let most = if view.job.waves() > 1 { 1.0 } else { MAX_EXPECTED_GROWTH };
        let growth = view.input.bytes() as f64 / view.input.mapped_bytes().max(1) as f64;
        let (load, is_last) = (view.load(), index + 1 == stages.len());
        Scales {
            view,
            stage: &stages[index],
            earlier: &stages[..index],
            growth: growth.clamp(1.0, most),
            output_ratio: if is_last {
                load.output_bytes / load.shuffle_bytes.max(1.0)
            } else {
                0.0
            },
            outlook: OnceCell::new(),
            stranded: OnceCell::new(),
        }
    }

    fn bytes_of(&self, wave: Wave) -> f64 {
        let entries = self.stage.plan().partitions_of(wave).map(|it| &self.stage.partitions()[it]);
        entries.filter(|entry| !entry.is_divided).map(|entry| entry.bytes as f64).sum()
    }

    /// What an average partition of a wave was planned to get, if the wave is still being filled. Its lowest
    /// keys come first, and would otherwise stand out.
    fn planned_bytes(&self, wave: Wave) -> f64 {
        let (plan, stage) = (self.stage.plan(), self.stage);
        let is_filling = plan.waves > 1 && wave < plan.waves && !stage.is_complete(wave);
        let Some(load) = self.view.job.expected.filter(|_| is_filling) else { return 0.0 };
        let bytes = match stage.is_direct(wave) {
            true => load.map_output_bytes,
            false if self.earlier.is_empty() => load.early_bytes,
            false => return 0.0,
        };
        let partitions = plan.partitions_of(wave);
        bytes * (plan.start_of(partitions.end) - plan.start_of(partitions.start))
            / partitions.len() as f64
    }

    fn weigh(
        &self,
        partition: Partition,
        wave_bytes: f64,
        part_bytes: Option<u64>,
    ) -> Option<Large> {
        let (plan, entry) = (self.stage.plan(), &self.stage.partitions()[partition]);
        let (wave, others_bytes) = (plan.wave_of(partition), wave_bytes - entry.bytes as f64);
        let usual_bytes = others_bytes / (plan.partitions_of(wave).len() - 1).max(1) as f64;
        let usual_bytes = usual_bytes.max(self.planned_bytes(wave));
        let (limit, excess) =
            (self.view.job.spec.partition_bytes, self.excess(partition, usual_bytes, part_bytes));
        let stands_out = limit.map_or(excess.is_some(), |limit| entry.bytes > limit);
        if !stands_out || self.stage.is_reduced(self.view.cluster, partition) {
            return None;
        }
        let pieces = match limit {
            Some(limit) => (entry.bytes as f64 * self.growth / limit as f64).ceil() as u32,
            None => {
                let (left, afresh) = self.work(partition, part_bytes);
                let (view, port_rate) =
                    (self.view, self.view.cluster.topology().full_rate() as f64);
                if view.job.waves() > 1
                    && left.alone_s(port_rate) < view.shares.schedule().left_s(view.now())
                {
                    // It is hidden behind the maps of later waves.
                    return None;
                }
                // The stages before are repeated for the pieces, and the rest of the wave then has
                // another broadcast to answer.
                let earlier = self.earlier.iter().map(|it| it.partitions()[partition].bytes as f64);
                let repeated_bytes = match self.earlier.is_empty() || self.stage.is_direct(wave) {
                    true => 0.0,
                    false => {
                        earlier.sum::<f64>()
                            + self.stage.broadcast_bytes(wave) as f64
                            + others_bytes
                    }
                };
                // The outlook has this partition at its usual cost, and not at what it has shown.
                let outlook = self.outlook.get_or_init(|| self.outlook());
                let all = outlook.all + self.usual_work(entry, entry.delivered_bytes) * -1.0 + left;
                let large = LargePartition { excess: excess?, left, afresh, repeated_bytes };
                Outlook { all, ..*outlook }.pieces(large)?
            }
        };
        let (pieces, size) =
            (pieces.clamp(2, MAX_PIECES as u32), entry.bytes.max(part_bytes.unwrap_or(0)));
        let large = Large { partition, stage: self.earlier.len(), pieces, size };
        self.can_be_resent(entry).then_some(large)
    }

    /// How many times as large as the others a partition is, if it stands out by any measure.
    fn excess(
        &self,
        partition: Partition,
        usual_bytes: f64,
        part_bytes: Option<u64>,
    ) -> Option<f64> {
        let by_input = self.stage.partitions()[partition].bytes as f64 / usual_bytes.max(1.0);
        let by_reduce = self.stage.usual_reduce().map_or(0.0, |(took_s, bytes)| match part_bytes {
            Some(part_bytes) => part_bytes as f64 / bytes.max(1.0),
            None => self.reducing_s(partition) / took_s.max(MIN_PIECE_S),
        });
        (by_input > LARGE_PARTITION || by_reduce > LARGE_REDUCE).then_some(by_input.max(by_reduce))
    }

    /// How long its reduce has been at work, unless that is usual or a sick worker explains it.
    fn reducing_s(&self, partition: Partition) -> f64 {
        let (cluster, entry) = (self.view.cluster, &self.stage.partitions()[partition]);
        let since_s = |time| (cluster.now() - time).as_secs_f64();
        let usual_s = self.stage.usual_reduce().map_or(0.0, |(took_s, _)| took_s).max(MIN_PIECE_S);
        let is_late =
            entry.attempts.running().is_some_and(|it| since_s(it.1) > LARGE_REDUCE * usual_s);
        match is_late && entry.reducer.is_some_and(|it| !cluster.workers()[it].is_sick()) {
            true => self.stage.reducing_since(cluster, partition).map_or(0.0, since_s),
            false => 0.0,
        }
    }

    /// Whether its pieces can be cut without mapping any input again.
    fn can_be_resent(&self, entry: &PartitionEntry) -> bool {
        let MapView { job, cluster, .. } = *self.view;
        let stranded = self.stranded.get_or_init(|| {
            let can_send = |holder: NodeId| cluster.workers()[holder].can_work(cluster.now());
            self.stage.view(job, cluster).outputs.stranded(can_send)
        });
        stranded.iter().all(|id| entry.segment(*id).is_none())
    }

    /// What it has left to do, and what its pieces would have. A reduce that has outlasted its
    /// estimate is expected to need as long again.
    fn work(&self, partition: Partition, part_bytes: Option<u64>) -> (Work, Work) {
        let entry = &self.stage.partitions()[partition];
        let (mut afresh, ran_s) = (self.usual_work(entry, 0), self.reducing_s(partition));
        match part_bytes {
            Some(bytes) => (afresh.reduce_s, afresh.output_bytes) = (ran_s, bytes as f64),
            None => afresh.reduce_s = afresh.reduce_s.max(2.0 * ran_s),
        }
        let shuffle_bytes = afresh.shuffle_bytes - entry.delivered_bytes as f64;
        (Work { shuffle_bytes, reduce_s: afresh.reduce_s - ran_s, ..afresh }, afresh)
    }

    /// What a partition of this size usually costs, once so many of its bytes have arrived.
    fn usual_work(&self, entry: &PartitionEntry, arrived_bytes: u64) -> Work {
        let bytes = entry.bytes as f64 * self.growth;
        Work {
            shuffle_bytes: bytes - arrived_bytes as f64,
            reduce_s: bytes / USUAL_REDUCE_SPEED,
            output_bytes: bytes * self.output_ratio,
        }
    }

    fn outlook(&self) -> Outlook {
        let (view, stage, cluster) = (self.view, self.stage, self.view.cluster);
        let left = |partition| match stage.current_part(cluster, partition) {
            Some(part) if stage.durable_part(cluster, partition).is_none() => {
                Work { output_bytes: part.copy_bytes() as f64, ..Work::default() }
            }
            _ if stage.is_reduced(cluster, partition) => Work::default(),
            _ => self.usual_work(
                &stage.partitions()[partition],
                stage.partitions()[partition].delivered_bytes,
            ),
        };
        let workers = cluster.workers().schedulable_for(view.now(), &view.job.program);
        Outlook {
            switch: cluster.topology().switch(),
            threads: workers.map(|(_, it)| f64::from(it.threads)).sum::<f64>().max(1.0),
            elapsed_s: view.running_s(),
            mapping_s: view.shares.schedule().left_s(view.now()),
            has_one_wave: view.job.waves() == 1,
            all: stage
                .plan()
                .parts()
                .into_iter()
                .map(left)
                .fold(Work::default(), |all, it| all + it),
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
