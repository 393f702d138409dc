//! How a job's finished waves outlive the leader, though workers are lost too.
//!
//! A new leader rebuilds a job from what the workers hold. That leaves a gap where a lost worker's map
//! outputs were. All of that input would be mapped again, and every wave made again from it. So the leader
//! keeps the finished waves and their map outputs in [the log](sluice_catalog::checkpoint).
//!
//! A worker may be lost at the same moment as the leader, so it does that ahead of any loss, and a wave is
//! reported as finished only once the log has it.

use super::base::Base;
use super::context::{Context, JobCore};
use super::input::MapStage;
use super::stage::{Stage, digest_of};
use crate::cluster::Cluster;
use crate::tuning::{
    CHECKPOINT_INTERVAL, CHECKPOINT_PAUSE_PER_OUTPUT, CHECKPOINT_RESERVE_BYTES,
    MAX_CHECKPOINT_BYTES, MAX_CHECKPOINT_UPDATE_BYTES,
};
use sluice_catalog::Change;
use sluice_catalog::checkpoint::{Checkpoint, CheckpointUpdate, FinishedWave};
use sluice_protocol::{Time, Wave};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct CheckpointWriter {
    /// When to look next.
    due: Time,
}

/// Names all that a part depends on, besides the map outputs of its wave.
pub(super) fn premises(job: &JobCore, map: &MapStage) -> u64 {
    digest_of([map.labels().digest(), Base::digest(&job.base)])
}

/// Whether the log has all that it is to have of a wave.
pub(super) fn has_wave(job: &JobCore, cluster: &Cluster, wave: Wave) -> bool {
    let record = cluster.meta().jobs.get(&job.id).filter(|_| job.is_staged() && !job.is_over());
    record.is_none_or(|record| record.checkpoint.waves.contains_key(&wave))
}

impl CheckpointWriter {
    pub fn note_finished_wave(&mut self, now: Time) {
        self.due = now;
    }

    /// Proposes what the log lacks. The stages must have heard of every change.
    pub fn tick(&mut self, cx: &mut Context, map: &MapStage, last: &Stage) {
        let (job, now) = (cx.job.id, cx.now());
        let is_ours = |change: &Change| matches!(change, Change::Checkpoint(of, _) if *of == job);
        if now < self.due || !cx.job.is_staged() || cx.cluster.proposed().any(is_ours) {
            return;
        }
        self.due =
            now + CHECKPOINT_INTERVAL.max(CHECKPOINT_PAUSE_PER_OUTPUT * map.output_count() as u32);
        let Some(record) = cx.cluster.meta().jobs.get(&job) else { return };
        let update = update(cx, map, last, &record.checkpoint);
        if update.added.bytes() > MAX_CHECKPOINT_UPDATE_BYTES / 2 {
            // There may be more than fitted.
            self.due = now;
        }
        if update != CheckpointUpdate::default() {
            cx.cluster.propose(Change::Checkpoint(job, update.into()), None);
        }
    }
}

fn update(cx: &Context, map: &MapStage, last: &Stage, logged: &Checkpoint) -> CheckpointUpdate {
    let mut update = CheckpointUpdate::default();
    let finished = |wave| {
        // The names of a wave's sources change after a loss, which is just when its parts lack copies.
        let parts = match logged.waves.contains_key(&wave) {
            true => last.reduced_parts(cx.cluster, wave)?,
            false => last.finished_parts(cx.cluster, wave)?,
        };
        let (sources, premises) = (last.lasting_version(map, wave), premises(cx.job, map));
        Some((wave, Arc::new(FinishedWave { sources, premises, parts })))
    };
    let mut waves = BTreeMap::from_iter(cx.job.all_waves().filter_map(finished));
    // If all have finished together, the commit is next.
    if [0, cx.job.all_waves().count()].contains(&waves.len()) && logged.waves.is_empty() {
        return update;
    }
    // A wave that has lost a copy of some part with a worker will soon be finished again.
    let is_finished = |wave| waves.contains_key(wave) || logged.waves.contains_key(wave);
    let needed = last.sources().filter(|(_, own)| own.iter().any(is_finished));
    let mut lacking = BTreeMap::from_iter(needed.map(|(id, _)| (map.lasting_name(id), id)));
    waves.retain(|wave, finished| logged.waves.get(wave) != Some(finished));
    update.added.waves = waves;
    let is_held = |id| last.absent_maker(id).is_none();
    for (name, output) in &logged.outputs {
        match lacking.get(name) {
            None => update.dropped.push(*name),
            Some(id) if output.is_abridged && map.must_log_reads(*id, is_held(*id)) => {}
            Some(_) => _ = lacking.remove(name),
        }
    }
    if lacking.is_empty() {
        return update;
    }

    // Those that no worker holds come first, and may use the reserve.
    let mut lacking = Vec::from_iter(lacking.into_iter().map(|(name, id)| (is_held(id), name, id)));
    lacking.sort_unstable();
    let taken: u64 = cx.cluster.meta().jobs.values().map(|record| record.checkpoint.bytes()).sum();
    let mut added = 0;
    for (is_held, name, id) in lacking {
        let output = last.describe_source(cx.cluster, map, id);
        let reserve = if is_held { CHECKPOINT_RESERVE_BYTES } else { 0 };
        added += output.bytes();
        if added > MAX_CHECKPOINT_UPDATE_BYTES || taken + added + reserve > MAX_CHECKPOINT_BYTES {
            break;
        }
        update.added.outputs.insert(name, output.into());
    }
    update
}
