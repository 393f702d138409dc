//! What a job is waiting for at this moment. [`Ledger`](sluice_plan::Ledger) turns such
//! observations into an account of its time.

use crate::cluster::Cluster;
use crate::job::RunningJob;
use crate::job::input::locality::Holders;
use crate::job::policy::MapView;
use sluice_plan::{Blame, Charge, Slots};
use sluice_protocol::*;
use sluice_slots::{Link, NodeId};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A partition is large if it is this many times the mean of the others in its wave.
const LARGE: f64 = 3.0;
/// Reports are kept for long, so they have only the end of a longer name.
const MAX_NAME_BYTES: usize = 200;

pub(super) fn observe(job: &mut RunningJob, cluster: &Cluster) {
    let (view, slots) = (job.view(cluster), slots(job, cluster));
    let waves = (0..).zip(&job.core.trace.waves).map(|(wave, it)| (step_of(job, wave, it), wave));
    let (step, shares) = match waves.min_by_key(|&(step, wave)| (step, Reverse(wave))) {
        _ if !view.input.is_verified() => (Step::Map, mapping_shares(job, &view)),
        Some((step, wave)) => (step, vec![(holdout_after_maps(job, &view, step, wave), 1.0)]),
        None => (Step::Flush, vec![(Cause::Mapping.into(), 1.0)]),
    };
    let left = cluster.workers().ids().filter(|id| has_left(&view, *id));
    let lost = left.max_by_key(|id| cluster.workers()[*id].since).map(|id| id.0);
    let now_s = job.core.elapsed_s(cluster.now());
    job.core.trace.ledger.observe(now_s, step, slots, shares, lost);
}

/// Notes what holds the front back, if the wave that it is in has had its share of the input. This
/// goes over all files, and stands for the last `seconds`.
pub(super) fn observe_front(job: &mut RunningJob, cluster: &Cluster, seconds: f64) {
    let (view, Some(plan)) = (job.view(cluster), &job.core.plan) else { return };
    let wave = job.stages.map.closed_waves(plan);
    let mapped = view.input.mapped_bytes() as f64 / view.input.bytes().max(1) as f64;
    if wave + 1 >= plan.waves || mapped <= plan.start_of(plan.partitions_of(wave).end) {
        return;
    }
    let behind = view.order.fronts().filter(|(_, front)| plan.wave_of(*front) <= wave);
    let blames = behind.map(|(file, front)| {
        let rest = Split { file, range: 0..view.locality.file(file).bytes };
        (Reverse(front), holdout(&view, &rest, None, Cause::Holder))
    });
    // The other causes say more than that some holder has yet to get there.
    let worst = blames.max_by_key(|(front, blame)| (blame.cause != Cause::Holder, *front));
    if let Some((_, blame)) = worst {
        job.core.trace.ledger.delay_wave(wave, seconds, blame);
    }
}

fn slots(job: &RunningJob, cluster: &Cluster) -> Slots {
    let (table, flow) = (cluster.table(), job.core.flow());
    let own = table.crossing().filter(|route| route.flow == flow).count();
    if own == 0 && table.waiting_bytes(flow) == 0 {
        return Slots::default();
    }
    // A fast port that is full is one reducer's backlog, for which there are other causes.
    let topology = cluster.topology();
    let busiest = job.core.trace.links.busiest(topology, 0.0).map(|(link, _)| link);
    let narrow = busiest.filter(
        |link| !matches!(link, Link::Out(port) | Link::In(port) if !topology.is_slow(*port)),
    );
    let busy = |link| table.load(link) as f64 / topology.capacity(link) as f64;
    Slots {
        busy: busy(Link::Core).max(narrow.map_or(0.0, busy)),
        own: 1.0 - (table.crossing().count() - own) as f64 / table.crossing().count().max(1) as f64,
    }
}

/// The speed of all workers, by what it is spent on.
fn mapping_shares(job: &RunningJob, view: &MapView) -> Vec<(Blame, f64)> {
    let (workers, mut shares) = (view.cluster.workers(), Vec::new());
    let [mut mapping, mut fetching, mut elsewhere, mut idle, mut unused] = [0.0; 5];
    // A split that is raced has taken too long, so neither attempt at it counts as mapping.
    let mut hindered = BTreeMap::<NodeId, (u32, u32)>::new();
    for (_, attempt) in view.attempts.watched(view.now()) {
        let (lacking_input, raced) = hindered.entry(attempt.worker).or_default();
        match attempt.mapping_since() {
            Some(_) => *raced += attempt.rival.map_or(0, |_| attempt.threads),
            None => *lacking_input += attempt.threads,
        }
    }
    for (id, mapper) in (0..).map(NodeId).zip(&view.shares.schedule().mappers) {
        let on = |cause| (Blame { worker: Some(id.0), ..Blame::from(cause) }, mapper.speed);
        let Some(worker) = workers.is_worker(id).then(|| &workers[id]) else {
            shares.push((Cause::LateWorkers.into(), mapper.speed));
            continue;
        };
        if has_left(view, id) {
            shares.push(on(Cause::LostWork));
        } else if mapper.start_s.is_infinite() {
            // The job neither has it nor expects it.
        } else if !worker.up {
            shares.push(on(Cause::LateWorkers));
        } else if !view.cluster.has_attachments(id, &view.job.program) {
            shares.push(on(Cause::Attachments));
        } else {
            let thread_speed = mapper.speed / f64::from(worker.threads.max(worker.mapping));
            let (lacking_input, raced) = hindered.get(&id).copied().unwrap_or_default();
            let own = view.attempts.running_on(id);
            let at_work = own - lacking_input;
            mapping += thread_speed * f64::from(at_work - raced);
            fetching += thread_speed * f64::from(own - at_work);
            elsewhere += thread_speed * f64::from(worker.mapping - own);
            *(if view.job.workers.contains_key(&id) { &mut idle } else { &mut unused }) +=
                thread_speed * f64::from(worker.threads.saturating_sub(worker.mapping) + raced);
        }
    }
    shares.push((Cause::Mapping.into(), mapping));
    shares.push((Cause::RemoteReads.into(), fetching));
    shares.push((Cause::OtherJobs.into(), elsewhere));
    if idle + unused > 0.0 {
        let blame = holdout_of_maps(job, view);
        // A small job has no use for all workers.
        shares.push((blame, if blame.cause == Cause::Straggler { idle } else { idle + unused }));
    }
    shares.retain(|(_, speed)| *speed > 0.0);
    if shares.is_empty() {
        shares.push((Cause::LateWorkers.into(), 1.0));
    }
    shares
}

/// Why workers are idle before the maps have ended: the input that is planned to be mapped last, or
/// if all is under way, the oldest attempt.
fn holdout_of_maps(job: &RunningJob, view: &MapView) -> Blame {
    let end_s = |holder: Option<NodeId>| {
        let planned = holder.and_then(|it| view.shares.schedule().ends_s.get(it.0 as usize));
        planned.copied().unwrap_or(f64::INFINITY)
    };
    let waiting = view.shares.groups().iter().enumerate().filter_map(|(index, group)| {
        let (Holders::Only(holders), piece) = (&group.holders, group.pieces.last()?) else {
            return None;
        };
        let allotted = holders.iter().copied().filter(|it| view.shares.share(index, *it) > 0.0);
        Some((allotted.max_by(|a, b| end_s(Some(*a)).total_cmp(&end_s(Some(*b)))), &piece.split))
    });
    let oldest = view.attempts.iter_running().next().map(|(_, attempt)| attempt);
    let oldest = oldest.map(|it| holdout(view, &it.split, Some(it.worker), Cause::Straggler));
    let blame = match (oldest, waiting.max_by(|a, b| end_s(a.0).total_cmp(&end_s(b.0)))) {
        (Some(oldest), _) if oldest.cause == Cause::UnsplittableFile => oldest,
        (_, Some((holder, split))) => holdout(view, split, holder, Cause::Holder),
        (oldest, None) => oldest.unwrap_or(Cause::Mapping.into()),
    };
    let is_stalled =
        view.attempts.running() == 0 && super::waiting_for(job, view.cluster).is_some();
    // A worker that has been here is missed, and is not late.
    let has_been_here = |id| view.cluster.workers()[NodeId(id)].since.is_some();
    if is_stalled && (blame.cause != Cause::LateWorkers || blame.worker.is_some_and(has_been_here))
    {
        return match super::obstacle(job, view.cluster) {
            Some((lack, _)) => Blame { file: blame.file, ..lack.into() },
            None => {
                let worker = job.stages.map.awaited_holder().map(|holder| holder.0);
                Blame { worker, ..Cause::Stall.into() }
            }
        };
    }
    blame
}

/// Why this input is not mapped yet. It is the `ordinary` cause, unless something is amiss with its
/// file or its workers.
fn holdout(view: &MapView, split: &Split, mapper: Option<NodeId>, ordinary: Cause) -> Blame {
    let (workers, file) = (view.cluster.workers(), split.file);
    let holders = match view.locality.holders(view.cluster.replicas(), file, &split.range).pop() {
        Some((_, Holders::Only(holders))) => holders,
        _ => Vec::new(),
    };
    let first_up = holders.iter().copied().min_by_key(|it| (!workers[*it].up, workers[*it].since));
    let (worker, lost) = (mapper.or(first_up), holders.iter().find(|it| has_left(view, **it)));
    let is_late = |id: NodeId| {
        let start_s = workers[id].since.map(|since| (since - view.job.started).as_secs_f64());
        !workers[id].up || start_s.is_some_and(|start_s| start_s > view.running_s() / 2.0)
    };
    let cause = match worker {
        _ if view.input.is_indivisible(file) => Cause::UnsplittableFile,
        _ if lost.is_some() => Cause::LostWork,
        Some(id) if is_late(id) => Cause::LateWorkers,
        Some(id) if workers[id].is_sick() => Cause::SickWorker,
        // Only a job that has stages gains anything from order.
        _ if view.job.spec.staged.is_some() && !view.order.may_be_ordered(file) => {
            Cause::UnsortedFile
        }
        _ => ordinary,
    };
    let worker = if cause == Cause::LostWork { lost.copied() } else { worker };
    Blame { worker: worker.map(|it| it.0), file: Some(file), ..cause.into() }
}

fn has_left(view: &MapView, id: NodeId) -> bool {
    let worker = &view.cluster.workers()[id];
    !worker.up && worker.since.is_some_and(|since| since > view.job.started)
}

fn step_of(job: &RunningJob, wave: Wave, report: &WaveReport) -> Step {
    let awaits_broadcast = || job.stages.last().is_some_and(|it| it.has_waiting_sources(wave));
    match report {
        WaveReport { mapped_s: None, .. } => Step::Flush,
        WaveReport { broadcast_s: None, .. } => Step::EarlyStages,
        WaveReport { complete_s: None, .. } if awaits_broadcast() => Step::Broadcast,
        WaveReport { complete_s: None, .. } => Step::StageMap,
        WaveReport { shuffled_s: None, .. } => Step::Shuffle,
        WaveReport { reduced_s: None, .. } => Step::Reduce,
        _ => Step::Copy,
    }
}

/// What keeps a wave at its step, if it is not the switch.
fn holdout_after_maps(job: &RunningJob, view: &MapView, step: Step, wave: Wave) -> Blame {
    let (cluster, workers) = (view.cluster, view.cluster.workers());
    let (partition, is_large) = largest_unfinished(job, cluster, step, wave).unzip();
    let mut stage_maps = job.stages.list.iter().flat_map(|stage| stage.running_maps());
    let worker = match step {
        Step::Flush => {
            view.attempts.iter().min_by_key(|(id, _)| *id).map(|(_, attempt)| attempt.worker)
        }
        Step::EarlyStages | Step::StageMap => stage_maps.next().map(|(_, worker, _)| worker),
        _ => partition.and_then(|it| job.stages.last()?.partitions()[it].reducer),
    };
    let own = cluster.table().crossing().filter(|route| route.flow == job.core.flow());
    let ends = own.flat_map(|route| route.nodes()).filter(|it| workers.is_worker(*it));
    let sick = ends.chain(worker).filter(|it| workers[*it].is_sick()).min();
    let is_output_made = step == Step::Copy && partition.is_none();
    let comparing = job.stages.map.awaited_holder().filter(|_| is_output_made);
    let (cause, worker, partition) = match sick {
        _ if let Some((lack, _)) = super::obstacle(job, cluster) => return lack.into(),
        _ if let Some(holder) = comparing => (Cause::Stall, Some(holder), None),
        Some(sick) => (Cause::SickWorker, Some(sick), None),
        None if is_large == Some(true) => (Cause::LargePartition, worker, partition),
        None if step == Step::Flush => (Cause::Mapping, worker, None),
        None => (Cause::Finishing, worker, None),
    };
    Blame { worker: worker.map(|it| it.0), partition, ..cause.into() }
}

/// The largest of a wave's partitions that have yet to pass one of the last steps, and whether it is
/// [`LARGE`].
fn largest_unfinished(
    job: &RunningJob,
    cluster: &Cluster,
    step: Step,
    wave: Wave,
) -> Option<(Partition, bool)> {
    let last = job.stages.last().filter(|_| step >= Step::Shuffle)?;
    let bytes = |partition: Partition| match step {
        Step::Copy => {
            last.current_part(cluster, partition).map_or(0.0, |part| part.copy_bytes() as f64)
        }
        _ => job.core.trace.shuffled_to(partition),
    };
    let is_unfinished = |partition: &Partition| match step {
        Step::Shuffle => last.partitions()[*partition].undelivered > 0,
        Step::Reduce => !last.is_reduced(cluster, *partition),
        _ => last.durable_part(cluster, *partition).is_none(),
    };
    let all = last.plan().parts_among(last.plan().partitions_of(wave)).into_iter();
    let largest =
        all.clone().filter(is_unfinished).max_by(|a, b| bytes(*a).total_cmp(&bytes(*b)))?;
    let others = all.clone().map(bytes).sum::<f64>() - bytes(largest);
    Some((largest, bytes(largest) * (all.len() - 1) as f64 > LARGE * others))
}

/// The account so far. `backlog_s` is how long the shuffle is expected to outlast the maps.
pub(super) fn account(
    job: &RunningJob,
    cluster: &Cluster,
    backlog_s: f64,
    bounds: Option<Bounds>,
) -> Account {
    let (view, trace) = (job.view(cluster), &job.core.trace);
    let shuffled: f64 = (0..trace.partitions.len() as u32).map(|it| trace.shuffled_to(it)).sum();
    let part = |(step, Charge { seconds, blame, .. })| TimePart {
        step,
        cause: blame.cause,
        lack: blame.lack,
        seconds,
        worker: blame.worker.map(|it| cluster.workers()[NodeId(it)].name.clone()),
        file: blame.file.map(|it| file_name(&view, it)),
        partition: blame.partition.map(|it| (it, trace.shuffled_to(it) / shuffled.max(1.0))),
    };
    let lost_bytes = view.input.remapped_bytes() as f64;
    let remapped = lost_bytes / (lost_bytes + view.input.mapped_bytes() as f64).max(1.0);
    let parts = trace.ledger.parts(job.core.elapsed_s(cluster.now()), backlog_s, remapped);
    Account {
        parts: parts.into_iter().map(part).collect(),
        late_wave: trace.ledger.latest_wave().map(|(wave, it)| (wave, part((Step::Map, it)))),
        bounds,
    }
}

pub(super) fn file_name(view: &MapView, file: u32) -> String {
    let name = &view.locality.file(file).name;
    name[name.ceil_char_boundary(name.len().saturating_sub(MAX_NAME_BYTES))..].into()
}
