//! Which worker reads each file of shared storage that is mapped ahead of its adoption.
//!
//! The file's reader hashes it as it maps it, so its first split ties all of it to that worker. The choice is therefore planned
//! again and again, and made final as late as possible, when the workers' speeds are known (`journal/first-night.md`).

use super::{MapView, speculation};
use crate::tuning::*;
use sluice_plan::{Mapper, WholeFile, assign_whole_files};
use sluice_slots::NodeId;

/// The files that should be read from another copy, and the worker that has it. A file that has been
/// begun must then be begun again.
pub(in crate::job) fn changes(view: &MapView, mappers: &[Mapper]) -> Vec<(u32, NodeId)> {
    let (mut mappers, mut late) = (mappers.to_vec(), Vec::new());
    for (_, attempt) in view.attempts.watched(view.now()) {
        let is_late =
            speculation::is_overdue(view, attempt) || speculation::may_hang(attempt, view.now());
        if let Some(since) = attempt.mapping_since().filter(|_| is_late) {
            mappers[attempt.worker.0 as usize].start_s += (view.now() - since).as_secs_f64();
            late.push(attempt.split.file);
        }
    }
    let (mut begun, mut free, mut whole_files) = (Vec::new(), Vec::new(), Vec::new());
    for file in 0..view.input.file_count() as u32 {
        let bytes = view.input.unclaimed_bytes(file) as f64;
        let soonest = |is_chosen| soonest(view, &mappers, file, bytes, is_chosen);
        let Some((_, holder)) = soonest(true).or_else(|| soonest(false)) else { continue };
        if view.input.is_untouched(file) {
            free.push(file);
            whole_files.push(whole_file(view, file, holder));
        } else if bytes > 0.0 || late.contains(&file) {
            mappers[holder].start_s += bytes / mappers[holder].speed;
            begun.push(file);
        }
    }
    let ends_s = assign_whole_files(&mappers, &mut whole_files);
    let chosen = free.into_iter().zip(whole_files.iter().map(|it| NodeId(it.mapper as u32)));
    let mut changes =
        Vec::from_iter(chosen.filter(|(file, worker)| {
            !view.locality.copies(*file).any(|copy| copy == (*worker, true))
        }));
    let mut loaded = mappers.clone();
    loaded.iter_mut().zip(ends_s).for_each(|(mapper, end_s)| mapper.start_s = end_s);
    changes.extend(begun.into_iter().filter_map(|file| restart(view, &mappers, &mut loaded, file)));
    changes
}

/// Of the workers that have the chosen copy of a file, or else another, the one that would be done
/// first with so many bytes, and when.
fn soonest(
    view: &MapView,
    mappers: &[Mapper],
    file: u32,
    bytes: f64,
    is_chosen: bool,
) -> Option<(f64, usize)> {
    let holders = view.locality.copies(file).filter(|copy| copy.1 == is_chosen);
    let end = |at: usize| (mappers[at].start_s + bytes / mappers[at].speed, at);
    holders.map(|(worker, _)| end(worker.0 as usize)).min_by(|a, b| a.0.total_cmp(&b.0))
}

/// A file that is not yet begun.
fn whole_file(view: &MapView, file: u32, planned: usize) -> WholeFile {
    let holders = view.locality.copies(file).map(|(holder, _)| holder.0 as usize).collect();
    WholeFile { bytes: view.locality.file(file).bytes as f64, holders, mapper: planned }
}

/// The worker that should begin a file again from its own copy, because the chosen one is lost or far
/// too slow. `begun` has each worker's load without the files that are not yet begun.
fn restart(
    view: &MapView,
    begun: &[Mapper],
    loaded: &mut [Mapper],
    file: u32,
) -> Option<(u32, NodeId)> {
    let may_be_back = |(worker, is_chosen): (NodeId, bool)| {
        let worker = &view.cluster.workers()[worker];
        let has_just_left = worker.since.is_some_and(|it| view.now() - it < RECONNECT_GRACE);
        is_chosen && (!worker.up && has_just_left || worker.may_be_restarting(view.now()))
    };
    let own_s = soonest(view, begun, file, 0.0, true).map_or(f64::INFINITY, |(end_s, _)| end_s);
    let (other_s, other) =
        soonest(view, loaded, file, view.locality.file(file).bytes as f64, false)?;
    // It takes more to restart a file each time, or one that is slow everywhere would never end.
    let gain = CLEAR_GAIN.powi(1 + 2 * view.input.restarts(file).min(16) as i32);
    let pays = other_s + MIN_OVERDUE.as_secs_f64() < own_s * gain;
    (pays && !view.locality.copies(file).any(may_be_back)).then(|| {
        loaded[other].start_s = other_s;
        (file, NodeId(other as u32))
    })
}

/// The file of a locality group that a worker should map next, if not that of the group's next piece.
pub(in crate::job) fn next_file(view: &MapView, group: usize, worker: NodeId) -> Option<u32> {
    if !view.job.goal.is_ahead() {
        return None;
    }
    let pieces = &view.shares.groups()[group].pieces;
    let is_timed = view.cluster.workers()[worker].measured_speed(view.job.kind()).is_some();
    // A file that is begun is finished first. Then come those that no other worker is known to have,
    // and the small ones are left for the end. But a worker that may be slow takes a small one.
    let rank = |file: &u32| {
        let bytes = view.locality.file(*file).bytes;
        match view.input.is_untouched(*file) {
            false => (2, 0),
            true if !is_timed => (0, u64::MAX - bytes),
            true => (u8::from(view.locality.copies(*file).nth(1).is_none()), bytes),
        }
    };
    pieces.iter().map(|piece| piece.split.file).max_by_key(rank)
}
