//! What a job says of itself.
//!
//! Everything here is derived from the job's tables and its trace. No decision reads it back.

mod account;
mod forecast;
pub(super) mod trace;

pub(crate) use forecast::forecast;
pub(super) use forecast::{options, profile};

use super::RunningJob;
use super::context::Context;
use super::goal::Goal;
use super::policy::MapView;
use super::stage::Stage;
use crate::cluster::Cluster;
use crate::job::input::locality::Holders;
use sluice_plan::{Load, Mapper, Switch, lower_bound, map_time, unsplittable_time};
use sluice_protocol::*;
use sluice_slots::{Link, NodeId, Route};

/// The points of the first plan's curve of mapped bytes.
const PLAN_STEPS: u32 = 48;
/// The most sick workers that a report names.
const MAX_SICK_WORKERS: usize = 8;
/// Observing a job goes over its workers and partitions. So the pause between two looks is this
/// part of its age, up to so many seconds.
const LOOK_PAUSE_PART: f64 = 0.01;
const MAX_LOOK_PAUSE_S: f64 = 0.25;
/// An estimate of a few seconds may be wrong by so many, and is still given.
const FORECAST_SLACK_S: f64 = 10.0;

/// What holds a job up, if anything plain does.
pub(super) fn waiting_for(job: &RunningJob, cluster: &Cluster) -> Option<String> {
    let obstacle = obstacle(job, cluster).map(|(_, what)| what);
    obstacle.or_else(|| cluster.explain_breaks(job.core.id)).or_else(|| {
        let holder = &cluster.workers()[job.stages.map.awaited_holder()?].name;
        Some(format!("waiting to compare the input's copies on {holder}"))
    })
}

/// The same, but for the comparison of copies, which goes on beside the job's steps.
fn obstacle(job: &RunningJob, cluster: &Cluster) -> Option<(Lack, String)> {
    if let Some(cut) = cut_in_the_way(job, cluster) {
        return Some((Lack::Network, format!("waiting for the network, since {cut}")));
    }
    let schedulable = cluster.workers().schedulable(cluster.now()).map(|(id, _)| id);
    let waits = Some(&job.core.waits).filter(|it| !it.is_empty());
    let reason = waits.and_then(|it| it.reason(cluster.now(), &job.stages.busy_workers()));
    let spread = cluster.spread(schedulable);
    let no_worker = |what: &str| Some((Lack::Worker, what.into()));
    match (reason, spread.machines()) {
        (Some((lack, reason)), _) => Some((lack, reason.clone())),
        (_, 0) => no_worker("waiting for a worker"),
        _ if job.stages.map.is_complete()
            && spread.copies() == 1
            && cluster.topology().has_several_racks() =>
        {
            no_worker(
                "waiting for a second rack, to hold a copy of the output; start its workers, or \
                 drain them if they are gone for good",
            )
        }
        (_, 1) if job.stages.map.is_complete() => {
            no_worker("waiting for a second machine, to hold a copy of the output")
        }
        (_, 2) if job.stages.map.is_complete() && job.core.spec.copies.confirmed_at() > 2 => {
            no_worker("waiting for a third machine, to hold a copy of the output")
        }
        _ if job.stages.map.is_complete() && !cluster.are_attachments_durable(&job.core.spec) => {
            Some((Lack::Attachments, "waiting for a further copy of the job's attachments".into()))
        }
        _ if let Some(worker) = job.stages.map.awaited_reader_of_s3(cluster.now()) => {
            let worker = &cluster.workers()[worker].name;
            let what = format!(
                "waiting for splits from S3 that are slow to be read or mapped, as on {worker}"
            );
            Some((Lack::Storage, what))
        }
        _ => None,
    }
}

/// A cut that the job cannot go round.
fn cut_in_the_way(job: &RunningJob, cluster: &Cluster) -> Option<String> {
    let (workers, view) = (cluster.workers(), job.view(cluster));
    if let Some(ends) = job.core.crew.obstacle() {
        return Some(format!(
            "{}, and no workers that reach each other can get all of the input and \
             keep the output on enough machines",
            cluster.explain_cut(ends)
        ));
    }
    let isolated = |among: &[NodeId]| {
        let mut up = among.iter().map(|id| &workers[*id]).filter(|it| it.up);
        up.clone().next().filter(|_| up.all(|it| !it.is_in_touch()))
    };
    let unmapped = view.shares.groups().iter().filter(|group| !group.pieces.is_empty());
    let holder = unmapped.into_iter().find_map(|group| match &group.holders {
        Holders::Only(holders) => isolated(holders).filter(|it| !it.can_send()),
        Holders::Everyone => None,
    });
    let worker = holder.or_else(|| isolated(&Vec::from_iter(workers.ids())))?;
    Some(format!("{} is needed, and reaches no other worker", worker.name))
}

/// How far a job has come, and what it has left.
struct Progress {
    /// Its sizes, as far as its finished waves and parts tell them.
    load: Load,
    /// The parts that are made, and how many of them are copied.
    parts: Vec<Part>,
    copied: u32,
    /// How long the shuffle is expected to outlast the maps.
    backlog_s: f64,
    remaining_s: Option<f64>,
}

fn progress(job: &RunningJob, cluster: &Cluster, waves: &[WaveReport]) -> Progress {
    let (view, stages) = (job.view(cluster), &job.stages);
    let last = stages.last();
    let partitions = last.map_or(Vec::new(), |stage| stage.plan().parts());
    let parts = Vec::from_iter(partitions.iter().filter_map(|it| last?.current_part(cluster, *it)));
    let delivered_bytes = stages.delivered_bytes();

    let (mut load, switch) = (view.load(), cluster.topology().switch());
    load.shuffle_bytes = shuffle_by_complete_waves(job).unwrap_or(load.shuffle_bytes);
    let made = parts.iter().map(|part| part.partition);
    let copy_bytes = parts.iter().map(|part| part.copy_bytes() as f64).sum();
    load.output_bytes = extrapolate(job, copy_bytes, made).unwrap_or(load.output_bytes);
    let copied =
        Vec::from_iter(parts.iter().filter_map(|part| last?.durable_part(cluster, part.partition)));
    let copied_bytes: f64 = copied.iter().map(|part| part.copy_bytes() as f64).sum();
    let elapsed_s = job.core.elapsed_s(cluster.now());
    let mapping_s =
        if stages.map.is_complete() { 0.0 } else { view.shares.schedule().left_s(cluster.now()) };
    let shuffling_s = (load.shuffle_bytes - delivered_bytes as f64).max(0.0) / switch.capacity();
    let copying_s = (load.output_bytes - copied_bytes).max(0.0) / switch.capacity();
    let all_crossing_s = (load.shuffle_bytes + load.output_bytes) / switch.capacity();
    let unhindered_s = match waves.len() {
        0 | 1 => mapping_s.max(shuffling_s) + copying_s,
        _ => {
            (mapping_s + last_wave_s(waves, all_crossing_s, elapsed_s)).max(shuffling_s + copying_s)
        }
    };
    let mapped_s = job.core.trace.mapped_s;
    let delay_s = mapped_s.map_or(0.0, |mapped_s| {
        further_delay_s(waves, mapped_s, elapsed_s - mapped_s - all_crossing_s)
    });
    let remaining_s = (view.measured.input_bytes > 0).then_some(unhindered_s.max(delay_s));
    let backlog_s = if stages.map.is_complete() { 0.0 } else { (shuffling_s - mapping_s).max(0.0) };
    Progress { load, copied: copied.len() as u32, parts, backlog_s, remaining_s }
}

pub(super) fn report(job: &RunningJob, cluster: &Cluster) -> JobReport {
    let (view, stages, trace) = (job.view(cluster), &job.stages, &job.core.trace);
    let (waves, elapsed_s) = (waves(job, cluster), job.core.elapsed_s(cluster.now()));
    let Progress { mut load, parts, copied, backlog_s, remaining_s } =
        progress(job, cluster, &waves);
    let (last, is_measured) = (stages.last(), view.measured.input_bytes > 0);
    let output_bytes = parts.iter().map(|part| part.bytes).fold(0, u64::saturating_add);
    let (flushed_bytes, delivered_bytes) = (stages.shuffle_bytes(), stages.delivered_bytes());
    let sent = |purpose| trace.bytes.get(&purpose).map_or(0.0, |bytes| *bytes as f64);
    let shuffle_bytes = load.shuffle_bytes as u64;
    // Segments that their own mapper reduces never cross the switch.
    if delivered_bytes > 0 && !job.core.is_inherited {
        load.shuffle_bytes *= (sent(Purpose::Shuffle) / delivered_bytes as f64).min(1.0);
    }
    // Output that is finished in waves crosses the switch during the maps, as the shuffle does.
    if job.core.waves() > 1 {
        load.shuffle_bytes += std::mem::take(&mut load.output_bytes);
    }
    let (reused_files, reused_bytes) = job.reused(cluster);
    load.input_bytes = (load.input_bytes - reused_bytes as f64).max(1.0);
    let (bound_s, bounds) =
        (is_measured && !job.core.is_inherited).then(|| bounds(&view, load)).flatten().unzip();
    let busiest = trace.links.busiest(cluster.topology(), 0.0);
    let report = JobReport {
        elapsed_s,
        remaining_s,
        bound_s,
        busiest_link: busiest.map(|(link, _)| cluster.topology().name(link)),
        account: Some(account::account(job, cluster, backlog_s, bounds)),
        mapped_s: trace.mapped_s,
        shuffled_s: trace.shuffled_s,
        input_bytes: view.input.bytes(),
        mapped_bytes: view.input.mapped_bytes(),
        shuffle_bytes,
        flushed_bytes,
        delivered_bytes,
        output_bytes,
        partitions: last.map_or(0, |stage| stage.plan().parts().len() as u32),
        divisions: last.map_or(0, |it| it.plan().divisions.len() as u32),
        stages: stages.list.iter().map(|stage| stage_report(stage, cluster)).collect(),
        direct_waves: last.map_or(0, |it| it.direct_waves()),
        waves,
        reduced: parts.len() as u32,
        copied,
        mappers: last.map_or(0, |it| it.view(&job.core, cluster).outputs.holder_count() as u32),
        reducers: last.map_or(0, |stage| stage.partitions().reducer_count() as u32),
        map_outputs: stages.map.output_count() as u64,
        sick_workers: sick_workers(job, cluster),
        remapped_bytes: view.input.remapped_bytes(),
        reused_bytes,
        reused_files,
        transfers: trace.transfers.clone(),
        bytes: trace.bytes.clone(),
        base: job.core.base.as_ref().map(|base| BaseReport {
            job: base.job,
            settled_labels: base.settled().len() as u32,
            labels: stages.map.labels().count().max(base.settled().len()) as u32,
            computed_copies: last.map_or(0, |stage| stage.copies_computed),
        }),
        counters: match job.core.is_over() && stages.map.is_complete() {
            true => stages.map.counters(),
            false => Default::default(),
        },
        differing_files: Default::default(),
        warnings: Vec::new(),
        absent: stages.map.absent.clone(),
        unproved_copies: Vec::new(),
        unchecked_files: Vec::new(),
        cancelled_by: None,
        bad_files: stages.map.bad_files().clone(),
        store: match &job.core.goal {
            Goal::Output(why) => why.clone().map(StoreReport::Unused),
            Goal::Store(_) => None,
        },
    };
    let mut report = super::cohort::complete_report(job, report);
    report.remaining_s.take_if(|left_s| has_proved_wrong(&trace.progress, elapsed_s, *left_s));
    report
}

/// Whether about this estimate has been given for so long that the job should have ended twice over.
fn has_proved_wrong(earlier: &[ProgressSample], now_s: f64, left_s: f64) -> bool {
    let left_s = left_s.max(1.0);
    let is_alike = |sample: &&ProgressSample| {
        sample
            .remaining_s
            .is_some_and(|then_s| (left_s / 2.0..=2.0 * left_s).contains(&then_s.max(1.0)))
    };
    let first = earlier.iter().rev().take_while(is_alike).last();
    first.is_some_and(|first| now_s - first.at_s > 4.0 * left_s + FORECAST_SLACK_S)
}

/// The lower bound, and what it rests on.
fn bounds(view: &MapView, load: Load) -> Option<(f64, Bounds)> {
    let (topology, links) = (view.cluster.topology(), &view.job.trace.links);
    let (mappers, switch) = (mappers_so_far(view), links.core(topology));
    let crossing_bytes = load.shuffle_bytes + load.output_bytes;
    let (busiest, link_s) = links.busiest(topology, crossing_bytes).unzip();
    let link_s = link_s.unwrap_or(0.0);
    let workers = view.cluster.workers();
    let threads =
        workers.iter().map(|(_, it)| it.threads as usize).sum::<usize>().max(mappers.len());
    let whole = (0..view.input.file_count() as u32).filter(|it| view.input.is_indivisible(*it));
    let bytes = |file: &u32| view.locality.file(*file).bytes;
    let sizes = Vec::from_iter(whole.clone().map(|file| bytes(&file) as f64));
    // Until such a file has been mapped, the fastest thread stands in.
    let speed = view.job.trace.whole_file_speed.unwrap_or_else(|| {
        workers.ids().filter_map(|id| view.measured.thread_speed(id)).fold(1.0, f64::max)
    });
    let whole_s = |copies: usize| unsplittable_time(&sizes, copies * threads, speed);
    let bound =
        |copies, switch| lower_bound(&mappers.repeat(copies), load, switch).max(whole_s(copies));
    let bound_s = Some(bound(1, switch).max(link_s)).filter(|bound_s| bound_s.is_finite())?;
    let divided_s = map_time(&mappers, load.input_bytes);
    let largest = whole.max_by_key(bytes).filter(|_| whole_s(1) > divided_s);
    let wider = Switch { slots: switch.slots.saturating_mul(2), ..switch };
    // More slots help only the core, and more workers only a port.
    let [by_wider_s, by_more_s] = match busiest {
        Some(Link::Core) => [link_s / 2.0, link_s],
        Some(Link::Out(_) | Link::In(_)) => [link_s, link_s / 2.0],
        Some(Link::Up(_) | Link::Down(_)) | None => [link_s; 2],
    };
    let bounds = Bounds {
        mapping_s: divided_s.max(whole_s(1)),
        unsplittable_file: largest.map(|file| account::file_name(view, file)),
        crossing_s: link_s.max(crossing_bytes / switch.capacity()),
        twice_the_slots_saves_s: bound_s - bound(1, wider).max(by_wider_s),
        twice_the_workers_saves_s: bound_s - bound(2, switch).max(by_more_s),
    };
    Some((bound_s, bounds))
}

fn stage_report(stage: &Stage, cluster: &Cluster) -> StageReport {
    let partitions = stage.partitions();
    StageReport {
        bytes: partitions.bytes(),
        delivered_bytes: partitions.delivered_bytes(),
        reducers: partitions.reducer_count() as u32,
        reduced: stage
            .plan()
            .parts()
            .into_iter()
            .filter(|it| stage.is_reduced(cluster, *it))
            .count() as u32,
    }
}

/// What all stages will shuffle, if the other waves are like those that have all of their segments.
fn shuffle_by_complete_waves(job: &RunningJob) -> Option<f64> {
    let (plan, last) = (job.core.plan.as_ref()?, job.stages.last()?);
    let complete = (0..plan.waves).filter(|wave| last.is_complete(*wave));
    let partitions =
        Vec::from_iter(complete.flat_map(|wave| plan.parts_among(plan.partitions_of(wave))));
    let entries = job
        .stages
        .list
        .iter()
        .flat_map(|stage| partitions.iter().map(|partition| &stage.partitions()[*partition]));
    let bytes: f64 = entries.map(|entry| entry.bytes as f64).sum();
    Some(extrapolate(job, bytes, partitions.into_iter())?.max(job.stages.shuffle_bytes() as f64))
}

/// The bytes of all partitions, if these have so many.
fn extrapolate(job: &RunningJob, bytes: f64, of: impl Iterator<Item = Partition>) -> Option<f64> {
    let plan = job.core.plan.as_ref()?;
    let share: f64 = of.map(|partition| plan.share_of(partition)).sum();
    (share > 0.0).then(|| bytes / share)
}

/// How much longer than the maps the last wave will take. A wave needs at least its share of the
/// switch's time, and as long again as the quickest wave took to be reduced. How long the copies of
/// earlier waves took tells nothing, since those wait for the shuffle.
fn last_wave_s(waves: &[WaveReport], all_crossing_s: f64, now_s: f64) -> f64 {
    let finished = waves.iter().filter_map(|wave| Some(wave.reduced_s? - wave.mapped_s?));
    let span_s = finished.reduce(f64::min).unwrap_or(0.0) + all_crossing_s / waves.len() as f64;
    let spent_s =
        waves.last().and_then(|wave| wave.mapped_s).map_or(0.0, |since_s| now_s - since_s);
    (span_s - spent_s).max(0.0)
}

/// How much longer a job will take whose end has already lasted `late_s` longer than all of its bytes need. It does
/// not have the switch to itself, so each step that is left is taken to need its part of as much again.
fn further_delay_s(waves: &[WaveReport], mapped_s: f64, late_s: f64) -> f64 {
    let steps = waves.iter().flat_map(|wave| {
        [wave.broadcast_s, wave.complete_s, wave.shuffled_s, wave.reduced_s, wave.copied_s]
    });
    let after_maps = steps.filter(|passed_s| passed_s.is_none_or(|passed_s| passed_s > mapped_s));
    let left = after_maps.clone().filter(Option::is_none).count();
    late_s.max(0.0) * left as f64 / after_maps.count().max(1) as f64
}

/// The first few of the job's workers that are sick.
fn sick_workers(job: &RunningJob, cluster: &Cluster) -> Vec<SickWorker> {
    let workers = job.core.workers.keys();
    let sick = workers.filter_map(|id| Some((cluster.symptom_of(*id)?, &cluster.workers()[*id])));
    let sick = sick.take(MAX_SICK_WORKERS);
    sick.map(|(symptom, it)| SickWorker { worker: it.name.clone(), symptom }).collect()
}

/// When each wave passed each step. A step that the trace has no time for was passed just now.
fn waves(job: &RunningJob, cluster: &Cluster) -> Vec<WaveReport> {
    let (Some(plan), Some(last)) = (&job.core.plan, job.stages.last()) else { return Vec::new() };
    let now_s = job.core.elapsed_s(cluster.now());
    let report = |wave: Wave| {
        let known = job.core.trace.waves.get(wave as usize).copied().unwrap_or_default();
        let parts = plan.parts_among(plan.partitions_of(wave));
        let all = |test: &dyn Fn(Partition) -> bool| parts.iter().all(|it| test(*it));
        let is_reduced = |partition| last.is_reduced(cluster, partition);
        // Each step counts only if those before it do.
        let mut is_passed = true;
        let mut step = |time_s: Option<f64>, test: &dyn Fn() -> bool| {
            is_passed = is_passed && test();
            is_passed.then(|| time_s.unwrap_or(now_s))
        };
        WaveReport {
            mapped_s: step(known.mapped_s, &|| wave < job.stages.map.closed_waves(plan)),
            broadcast_s: step(known.broadcast_s, &|| last.has_broadcast(wave)),
            complete_s: step(known.complete_s, &|| last.is_complete(wave)),
            shuffled_s: step(known.shuffled_s, &|| {
                all(&|it| last.partitions()[it].undelivered == 0 || is_reduced(it))
            }),
            reduced_s: step(known.reduced_s, &|| all(&is_reduced)),
            copied_s: step(known.copied_s, &|| {
                all(&|it| last.durable_part(cluster, it).is_some())
                    && super::checkpoint::has_wave(&job.core, cluster, wave)
            }),
        }
    };
    (0..plan.waves).map(report).collect()
}

/// Every worker that came or is expected, with starts that count from the job's.
fn mappers_so_far(view: &MapView) -> Vec<Mapper> {
    let (workers, schedule, started) =
        (view.cluster.workers(), view.shares.schedule(), view.job.started);
    let mapper = |(index, planned): (usize, &Mapper)| {
        let worker = (index < workers.len()).then(|| &workers[NodeId(index as u32)]);
        match worker.filter(|worker| worker.up) {
            Some(worker) => Mapper {
                start_s: worker.since.map_or(0.0, |since| (since - started).as_secs_f64()),
                speed: (view.measured.thread_speed(NodeId(index as u32)))
                    .map_or(planned.speed, |speed| speed * f64::from(worker.threads)),
            },
            None => Mapper {
                start_s: (schedule.made - started).as_secs_f64() + planned.start_s,
                ..*planned
            },
        }
    };
    schedule.mappers.iter().enumerate().map(mapper).collect()
}

/// Adds a completed transfer to the trace, as if it had run at the rate of its route.
pub(super) fn record_transfer(cx: &mut Context, route: Route, items: &[Item]) {
    let (bytes, now_s) = (items.iter().map(Item::bytes).sum::<u64>(), cx.elapsed_s());
    let (topology, from, to) = (cx.cluster.topology(), route.from.port, route.to.port);
    let rate = topology.rate(from, to) as f64;
    let began_s = (now_s - bytes as f64 / rate).max(cx.job.queued_for.as_secs_f64());
    let slots = if topology.is_local(from, to) { 0.0 } else { rate / topology.full_rate() as f64 };
    cx.job.trace.transferred(route, bytes, began_s..now_s, slots);
    cx.job.trace.links.add(topology, route, bytes);
}

/// Brings a running job's trace and account up to date, if that is due.
pub(super) fn observe(job: &mut RunningJob, cluster: &Cluster) {
    let now_s = job.core.elapsed_s(cluster.now());
    job.core.trace.since_s.get_or_insert(job.core.queued_for.as_secs_f64());
    if job.core.is_running() && now_s >= job.core.trace.next_look_s {
        let pause_s = job.view(cluster).running_s() * LOOK_PAUSE_PART;
        job.core.trace.next_look_s = now_s + pause_s.min(MAX_LOOK_PAUSE_S);
        record_progress(job, cluster, now_s);
        account::observe(job, cluster);
    }
}

/// Adds the job's progress to its trace, unless that was done a short while ago.
fn record_progress(job: &mut RunningJob, cluster: &Cluster, now_s: f64) {
    job.core.trace.waves = waves(job, cluster);
    if !job.core.trace.tick(now_s, cluster.table().counts().busy) {
        return;
    }
    let last_s = job.core.trace.progress.last().map_or(now_s, |sample| sample.at_s);
    account::observe_front(job, cluster, now_s - last_s);
    let (sample, view) = (progress_sample(job, cluster), job.view(cluster));
    // The partition bounds are chosen once a few percent are mapped, so by then there are speeds to
    // plan by.
    let can_plan =
        job.core.plan.is_some() && view.shares.is_current() && !job.stages.map.is_complete();
    if let Some(remaining_s) = sample.remaining_s.filter(|_| can_plan && !job.core.trace.has_plan())
    {
        let (mut plan, shares) = first_plan(&view, now_s + remaining_s);
        let before_this_step = sample.mapped_bytes.saturating_sub(view.input.mapped_bytes());
        plan.mapped
            .iter_mut()
            .for_each(|(_, bytes)| *bytes = bytes.saturating_add(before_this_step));
        job.core.trace.set_plan(plan, shares);
    }
    job.core.trace.add_progress(sample);
}

fn progress_sample(job: &RunningJob, cluster: &Cluster) -> ProgressSample {
    let Progress { copied, remaining_s, .. } = progress(job, cluster, &job.core.trace.waves);
    let busy_slots = job.core.trace.busy_slots().unwrap_or(cluster.table().counts().busy as f64);
    let (view, goal) = (job.view(cluster), &job.core.goal);
    let step = JobReport {
        elapsed_s: job.core.elapsed_s(cluster.now()),
        remaining_s,
        input_bytes: view.input.bytes(),
        mapped_bytes: view.input.mapped_bytes(),
        delivered_bytes: job.stages.delivered_bytes(),
        ..JobReport::default()
    };
    // A night's steps add up as they do in its report. Only the last of them makes its output.
    let JobReport { elapsed_s: at_s, mapped_bytes, delivered_bytes, remaining_s, .. } =
        super::cohort::complete_report(job, step);
    let copied = if goal.step().is_some() && goal.version().is_none() { 0 } else { copied };
    ProgressSample { at_s, mapped_bytes, delivered_bytes, copied, busy_slots, remaining_s }
}

/// The present plan as a curve, and the bytes that it leaves to each worker.
fn first_plan(view: &MapView, commit_s: f64) -> (FirstPlan, Vec<u64>) {
    let schedule = view.shares.schedule();
    let share_by = |index: usize, time_s: f64| {
        let mapper = schedule.mappers[index];
        let span_s = schedule.ends_s[index].min(time_s) - mapper.start_s;
        if span_s.is_finite() { span_s.max(0.0) * mapper.speed } else { 0.0 }
    };
    let all_by = |time_s| (0..schedule.mappers.len()).map(|it| share_by(it, time_s)).sum::<f64>();
    // The splits under way are in nobody's share any more, so the curve is stretched to take them
    // in.
    let (done, made_s) = (view.input.mapped_bytes(), view.job.elapsed_s(schedule.made));
    let stretch = view.input.bytes().saturating_sub(done) as f64 / all_by(schedule.end_s).max(1.0);
    let steps = (0..=PLAN_STEPS).map(|it| schedule.end_s * f64::from(it) / f64::from(PLAN_STEPS));
    let mapped = steps.map(|at_s| (made_s + at_s, done + (all_by(at_s) * stretch) as u64));
    let workers = 0..schedule.mappers.len().min(view.cluster.workers().len());
    let shares = workers.map(|index| (share_by(index, schedule.end_s) * stretch) as u64);
    (FirstPlan { commit_s, mapped: mapped.collect() }, shares.collect())
}

pub(super) fn history(job: &RunningJob, cluster: &Cluster) -> JobTrace {
    let partitions = job.stages.last().map(|stage| stage.partitions());
    job.core.trace.history(&job.view(cluster), partitions, progress_sample(job, cluster))
}

#[cfg(test)]
#[test]
fn the_end_of_a_job_that_is_held_up_is_not_always_a_second_away() {
    // The maps ended after 50 s, with the first wave done and the second half way.
    let passed = Some(40.0);
    let shuffled = WaveReport {
        broadcast_s: Some(60.0),
        complete_s: Some(70.0),
        shuffled_s: Some(80.0),
        ..WaveReport::default()
    };
    let done = WaveReport {
        mapped_s: passed,
        broadcast_s: passed,
        complete_s: passed,
        shuffled_s: passed,
        reduced_s: passed,
        copied_s: passed,
    };
    assert_eq!(further_delay_s(&[done, shuffled], 50.0, 30.0), 12.0);
    assert_eq!(further_delay_s(&[done, shuffled], 50.0, -5.0), 0.0);
}

#[cfg(test)]
#[test]
fn an_estimate_is_no_longer_given_once_it_has_proved_wrong() {
    let samples = |left_s: &dyn Fn(f64) -> f64| {
        let sample = |at_s| ProgressSample {
            at_s,
            remaining_s: Some(left_s(at_s)),
            mapped_bytes: 0,
            delivered_bytes: 0,
            copied: 0,
            busy_slots: 0.0,
        };
        Vec::from_iter((0..100).map(f64::from).map(sample))
    };
    let stuck = samples(&|at_s| (30.0 - at_s).max(0.5));
    assert!(!has_proved_wrong(&stuck[..35], 35.0, 0.5));
    assert!(has_proved_wrong(&stuck, 100.0, 0.5));
    // A fault has put this one off once.
    let delayed = samples(&|at_s| if at_s < 9.0 { 10.0 - at_s } else { 102.0 - at_s });
    assert!(!has_proved_wrong(&delayed, 100.0, 2.0));
}
