//! When a wave leaves the stages, and sends its map output in one shuffle after all.
//!
//! A plan rests on a few percent of the input, from which the size of a broadcast can hardly be told.
//! But the stages before it send little, and once they have reduced a wave, that size is known
//! exactly. So each wave is weighed again then, before anything is broadcast. Where much is at stake,
//! previews of the broadcast let it be weighed earlier too.

use super::MapView;
use crate::job::context::JobCore;
use crate::job::stage::Stage;
use crate::tuning::*;
use sluice_plan::StagedLoad;
use sluice_protocol::Wave;

/// Whether the job's waves may go direct, which they may unless its user has asked for the stages
/// or it has a base.
pub(in crate::job) fn is_allowed(job: &JobCore) -> bool {
    job.spec.stages.is_none() && job.plan.as_ref().is_none_or(|plan| plan.base.is_none())
}

/// The most that may be broadcast for a wave with so much map output. It is what a shuffle of
/// that would send, given that each reducer has some of its records already.
pub(in crate::job) fn broadcast_limit(job: &JobCore, map_output_bytes: u64) -> u64 {
    let shuffled = map_output_bytes - map_output_bytes / job.workers.len().max(1) as u64;
    if is_allowed(job) { shuffled } else { u64::MAX }
}

/// Whether a wave would do better to go direct than to give the `last` stage this broadcast.
pub(in crate::job) fn is_better(view: &MapView, last: &Stage, wave: Wave, bytes: u64) -> bool {
    let (mappers, map_output_bytes) = last.sources_of(wave);
    let load = |it: StagedLoad| it.of_wave(mappers, map_output_bytes as f64, bytes as f64);
    expected(view).is_some_and(|it| is_better_for(view, last, wave, load(it), 0.0))
}

/// Whether the `first` stage should preview a wave's broadcast now.
pub(in crate::job) fn is_preview_due(view: &MapView, first: &Stage, wave: Wave) -> bool {
    let Some(expected) = expected(view).filter(|_| !first.is_complete(wave)) else { return false };
    let sent = first.sent(wave);
    let all_bytes = sent.part * final_bytes(&expected, first, wave);
    let due_bytes =
        (FIRST_PREVIEW_PART * all_bytes).max(2.0 * first.preview(wave).read_bytes as f64);
    // A later one would come hardly before the broadcast itself.
    sent.part >= PREVIEWED_SENT_PART
        && (due_bytes..all_bytes * 0.75).contains(&(sent.delivered_bytes as f64))
}

/// Whether a wave would do better to go direct, by its preview. Lest it go needlessly, its broadcast
/// is taken to grow only with the root of the input.
pub(in crate::job) fn is_better_by_preview(view: &MapView, stages: &[Stage], wave: Wave) -> bool {
    let ([first, .., last], Some(expected)) = (stages, expected(view)) else { return false };
    let preview = first.preview(wave);
    if preview.broadcast_bytes == 0 {
        return false;
    }
    let (sent, map_output_bytes) = (first.sent(wave), final_bytes(&expected, first, wave));
    let early_bytes = sent.part * map_output_bytes;
    let growth = (early_bytes / preview.read_bytes as f64).max(1.0);
    let broadcast_bytes = preview.broadcast_bytes as f64 * growth.sqrt();
    let load = expected.of_wave(expected.mappers, map_output_bytes, broadcast_bytes);
    is_better_for(view, last, wave, load, early_bytes - sent.delivered_bytes as f64)
}

/// What the stages were expected to do. Only the leader that chose the plan knows.
fn expected(view: &MapView) -> Option<StagedLoad> {
    view.job.expected.filter(|_| is_allowed(view.job) && view.job.is_running())
}

/// The map output that a wave will have in the end.
fn final_bytes(expected: &StagedLoad, stage: &Stage, wave: Wave) -> f64 {
    let share: f64 = stage.plan().partitions_of(wave).map(|it| stage.plan().share_of(it)).sum();
    (share * expected.map_output_bytes).max(stage.sources_of(wave).1 as f64)
}

/// Weighs a wave that has this load, and whose earlier stages have so much left to send.
fn is_better_for(
    view: &MapView,
    last: &Stage,
    wave: Wave,
    load: StagedLoad,
    unsent_bytes: f64,
) -> bool {
    let plan = last.plan();
    // Waves that are further on have shown what the last stage sends for each byte of a broadcast.
    let (asked, answered) = (0..plan.waves)
        .filter_map(|wave| last.broadcast_and_shuffle_bytes(wave))
        .fold((0.0, 0.0), |sums, wave| (sums.0 + wave.0 as f64, sums.1 + wave.1 as f64));
    let answers =
        if asked > 0.0 { load.broadcast_bytes * answered / asked } else { load.last_bytes };
    StagedLoad { last_bytes: answers + unsent_bytes, ..load }.is_direct_better(
        view.cluster.topology().switch(),
        last.view(view.job, view.cluster).reducers,
        plan.partitions_of(wave).len() as u32,
    )
}

/// Whether the `first` stage has yet to send so much of a wave that the rest of the stages cannot make
/// up for it, as where nearly all of its records are alleles.
pub(in crate::job) fn is_first_stage_no_saving(view: &MapView, first: &Stage, wave: Wave) -> bool {
    let entries = first.plan().partitions_of(wave).map(|it| &first.partitions()[it]);
    let unsent =
        entries.filter(|it| !it.is_divided).map(|it| it.bytes as f64 - it.delivered_bytes as f64);
    let limit = (first.sources_of(wave).1 as f64 * MAX_FIRST_STAGE_PART)
        .max(view.cluster.topology().full_rate() as f64 * MIN_FIRST_STAGE_S);
    is_allowed(view.job) && unsent.sum::<f64>() > limit
}

/// Whether so much of the job has gone direct that the waves which are still open need not try the
/// stages.
pub(in crate::job) fn is_usual(view: &MapView, last: &Stage) -> bool {
    let decided = (0..last.plan().waves).filter(|wave| last.has_broadcast(*wave));
    let (direct, staged): (Vec<_>, Vec<_>) = decided.partition(|wave| last.is_direct(*wave));
    let bytes = |waves: &[Wave]| waves.iter().map(|it| last.sources_of(*it).1 as f64).sum::<f64>();
    let is_convincing = |selectivity: f64| {
        let expected = selectivity * view.input.bytes() as f64;
        bytes(&direct) > bytes(&staged).max(CONVINCING_DIRECT_PART * expected)
    };
    direct.len() >= CONVINCING_DIRECT_WAVES
        && view.measured.selectivity().is_some_and(is_convincing)
}
