//! How a job's finished waves outlive the leader, after a worker is lost.
//!
//! A new leader rebuilds a job from what the workers hold. That leaves a gap where a lost worker's map
//! outputs were. All of that input would be mapped again, and every wave made again from it. So while a
//! job has such [orphans](sluice_catalog::checkpoint), its leader keeps them and the finished waves in the log.

use super::base::Base;
use super::context::{Context, JobCore};
use super::input::MapStage;
use super::stage::{Stage, digest_of};
use crate::tuning::{CHECKPOINT_INTERVAL, MAX_CHECKPOINT_BYTES, MAX_CHECKPOINT_UPDATE_BYTES};
use sluice_catalog::Change;
use sluice_catalog::checkpoint::{Checkpoint, CheckpointUpdate, FinishedWave};
use sluice_protocol::{Time, encoded_size};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct CheckpointWriter {
    /// When to look next. It is unset until a worker has left.
    due: Option<Time>,
    /// The size of the orphans in the log, once that has what this leader has proposed.
    bytes: Option<u64>,
}

/// Names all that a part depends on, besides the map outputs of its wave.
pub(super) fn premises(job: &JobCore, map: &MapStage) -> u64 {
    digest_of([map.labels().digest(), Base::digest(&job.base)])
}

impl CheckpointWriter {
    /// The job may have orphans from now on.
    pub fn start(&mut self, now: Time) {
        self.due.get_or_insert(now);
    }

    /// Proposes what the log lacks. The stages must have heard of every change.
    pub fn tick(&mut self, cx: &mut Context, map: &MapStage, last: &Stage) {
        let (job, now) = (cx.job.id, cx.now());
        let is_ours = |change: &Change| matches!(change, Change::Checkpoint(of, _) if *of == job);
        if self.due.is_none_or(|due| now < due)
            || !cx.job.is_staged()
            || cx.cluster.proposed().any(is_ours)
        {
            return;
        }
        self.due = Some(now + CHECKPOINT_INTERVAL);
        let Some(record) = cx.cluster.meta().jobs.get(&job) else { return };
        let update = self.update(cx, map, last, &record.checkpoint);
        if update != CheckpointUpdate::default() {
            cx.cluster.propose(Change::Checkpoint(job, update.into()), None);
        }
    }

    fn update(
        &mut self,
        cx: &Context,
        map: &MapStage,
        last: &Stage,
        logged: &Checkpoint,
    ) -> CheckpointUpdate {
        let mut update = CheckpointUpdate::default();
        if logged.orphans.is_empty() && last.orphans().next().is_none() {
            return update;
        }
        let finished = |wave| {
            let parts = last.finished_parts(cx.cluster, wave)?;
            let (sources, premises) = (last.lasting_version(map, wave), premises(cx.job, map));
            Some((wave, Arc::new(FinishedWave { sources, premises, parts })))
        };
        let mut waves = BTreeMap::from_iter(cx.job.all_waves().filter_map(finished));
        // A wave that has lost a copy of some part with the worker will soon be finished again.
        let is_finished = |wave| waves.contains_key(wave) || logged.waves.contains_key(wave);
        let needed = last.orphans().filter(|(_, own)| own.iter().any(is_finished));
        let mut orphans = BTreeMap::from_iter(needed.map(|(id, _)| (map.lasting_name(id), id)));
        waves.retain(|wave, finished| logged.waves.get(wave) != Some(finished));
        update.added.waves = waves;

        let bytes =
            self.bytes.get_or_insert_with(|| logged.orphans.values().map(encoded_size).sum());
        for (name, orphan) in
            logged.orphans.iter().filter(|(name, _)| orphans.remove(name).is_none())
        {
            *bytes = bytes.saturating_sub(encoded_size(orphan));
            update.dropped.push(*name);
        }
        let limit = MAX_CHECKPOINT_BYTES.min(*bytes + MAX_CHECKPOINT_UPDATE_BYTES);
        for (name, id) in orphans {
            let orphan = last.describe_orphan(cx.cluster, map, id);
            let total = *bytes + encoded_size(&orphan);
            if total > limit {
                break;
            }
            *bytes = total;
            update.added.orphans.insert(name, orphan.into());
        }
        update
    }
}
