//! What the planner says of a job that has not begun, and what a job that commits leaves for that.
//! The arithmetic is in [`Outset`].

use super::mappers_so_far;
use crate::cluster::Cluster;
use crate::job::input::locality::Holders;
use crate::job::policy::{MapView, partitioning};
use crate::job::{RunningJob, cohort};
use crate::tuning::{MIN_MEASURED_INPUT_BYTES, SMALL_JOB_RATIO, UNKNOWN_SPEED};
use rustc_hash::FxHashMap;
use sluice_catalog::JobRecord;
use sluice_plan::{Mapper, Outset, Pool, known_speeds};
use sluice_protocol::*;
use sluice_slots::NodeId;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Plans a job as if it began now, alone on the cluster.
pub(crate) fn forecast(cluster: &mut Cluster, spec: JobSpec) -> Result<Forecast, Refusal> {
    let record = JobRecord {
        unchecked_files: Vec::new(),
        appended: Default::default(),
        spec: Arc::new(spec),
        fingerprint: Default::default(),
        lineage: None,
        counted: None,
        submitted_unix_ms: cluster.unix_ms(),
        plan: None,
        checkpoint: Default::default(),
        end: None,
        is_delivered: false,
        handover: Default::default(),
        reads: Default::default(),
    };
    let (job, stored_bytes) = match cohort::suppose(cluster, &record.spec)? {
        Some(night) => night,
        None => (RunningJob::new(cluster, JobId(0), &record, false)?, 0),
    };
    let (view, spec) = (job.view(cluster), &job.core.spec);
    // A tiny job is mostly headers and delays, and speaks only for other tiny ones.
    let least = (view.input.bytes() as f64 / SMALL_JOB_RATIO).min(MIN_MEASURED_INPUT_BYTES as f64);
    let earlier = cluster.meta().profiles.of(spec).iter().filter(|it| it.input_bytes >= least);
    let earlier = Vec::from_iter(earlier.cloned());
    let predict = |to_read: &[u32]| {
        let speeds = known_speeds(&earlier, options(spec), bytes_of(&view, to_read) as f64);
        let outset = outset(&view, expected_mappers(&view, speeds), to_read);
        (outset.predict(&earlier, cluster.selectivity_of(spec)), outset)
    };
    let keeping = job.stages.map.kept().keeping();
    let is_kept = |file: &u32| {
        let keeping = keeping[*file as usize].as_ref().filter(|_| spec.reuse != Reuse::None);
        keeping.is_some_and(|it| cluster.has_runs_for(spec, view.locality.file(*file), it))
    };
    let (kept, to_read): (Vec<_>, Vec<_>) = files(&view).partition(is_kept);
    let (prediction, outset) = predict(&to_read);
    let without_reuse = (!kept.is_empty()).then(|| predict(&Vec::from_iter(files(&view))).0);
    let Some(prediction) = prediction else {
        let what = match outset.mappers.iter().any(|mapper| mapper.start_s.is_finite()) {
            true => "input of which no worker that is up has a good copy",
            false => "a worker",
        };
        let reason = format!("there is no plan yet: the job would be waiting for {what}");
        return Err(Refusal::conflict(reason));
    };
    let share = |(index, (mapper, bytes)): (usize, (&Mapper, f64))| Share {
        worker: match index.checked_sub(cluster.workers().len()) {
            None => cluster.workers()[NodeId(index as u32)].name.clone(),
            Some(nth) => format!("(expected {})", nth + 1),
        },
        start_s: mapper.start_s,
        speed: mapper.speed,
        bytes: bytes.round() as u64,
    };
    let shares = outset.mappers.iter().zip(prediction.shares).enumerate();
    let staged = spec.staged.zip(prediction.staged).map(|(staging, (waves, shuffle_bytes))| {
        StagedForecast { stages: staging.stages, waves, shuffle_bytes: shuffle_bytes as u64 }
    });
    let topology = cluster.topology();
    Ok(Forecast {
        narrowest_link: topology.has_uplinks().then(|| topology.name(topology.narrowest_trunk().0)),
        staged,
        input_bytes: view.input.bytes() + stored_bytes,
        selectivity: prediction.selectivity.shuffle,
        measured: !earlier.is_empty(),
        shares: shares.filter(|(_, (mapper, _))| mapper.start_s.is_finite()).map(share).collect(),
        predicted_s: prediction.end_s,
        bound_s: prediction.bound_s,
        kept_bytes: bytes_of(&view, &kept) + stored_bytes,
        without_reuse_s: without_reuse.flatten().map_or(prediction.end_s, |it| it.end_s),
    })
}

fn files(view: &MapView) -> impl Iterator<Item = u32> + use<> {
    0..view.input.file_count() as u32
}

fn bytes_of(view: &MapView, files: &[u32]) -> u64 {
    files.iter().map(|file| view.locality.file(*file).bytes).fold(0, u64::saturating_add)
}

/// The options themselves may list the job's files, so its series stands for them if it has one.
pub(in crate::job) fn options(spec: &JobSpec) -> ContentHash {
    let options = spec.series.ok_or(&spec.program.options);
    sluice_catalog::hash_of(&(options, spec.stages, spec.copies.confirmed_at()))
}

/// The workers by their ids, and then those that are expected but not known by name. Those that are
/// not up start one after another.
fn expected_mappers<'a>(
    view: &MapView,
    earlier_speeds: impl Iterator<Item = (&'a str, f64)>,
) -> Vec<Mapper> {
    let (cluster, workers) = (view.cluster, view.cluster.workers());
    let (known, present) = (BTreeMap::from_iter(earlier_speeds), workers.speeds(view.job.kind()));
    let known_speed = |id: NodeId| known.get(&*workers[id].name).copied();
    // A worker that no earlier job has timed is judged by how it compares with those that were.
    let up = || workers.schedulable_for(view.now(), &view.job.program).map(|(id, _)| id);
    let pairs = up().filter_map(|id| Some((known_speed(id)?, present[id.0 as usize])));
    let (then, now) = pairs.fold((0.0, 0.0), |sums, pair| (sums.0 + pair.0, sums.1 + pair.1));
    let usual = match known.len() {
        0 => up().map(|id| present[id.0 as usize]).sum::<f64>() / up().count() as f64,
        count => known.values().sum::<f64>() / count as f64,
    };
    let usual = if usual.is_finite() { usual } else { UNKNOWN_SPEED };
    let speed = |id: NodeId| match known_speed(id) {
        Some(speed) => speed,
        None if workers[id].up && known.is_empty() => present[id.0 as usize],
        None if workers[id].up && now > 0.0 => present[id.0 as usize] * then / now,
        None => usual,
    };
    let mapper = |id| Mapper { start_s: f64::INFINITY, speed: speed(id) };
    let mut mappers = Vec::from_iter(workers.ids().map(mapper));
    up().for_each(|id| mappers[id.0 as usize].start_s = 0.0);

    // A job that finds the cluster idle waits for all of its workers anew.
    let coming = match cluster.meta().jobs.values().all(|job| job.end.is_some()) {
        true => (cluster.settings().expect_workers as usize)
            .saturating_sub(workers.iter().filter(|(_, it)| it.up).count()),
        false => cluster.coming() as usize,
    };
    let mut absent = workers.iter().filter(|(_, it)| !it.up && !it.draining);
    for place in 0..coming {
        let start_s = cluster.settings().stagger.as_secs_f64() * place as f64;
        match absent.next() {
            Some((id, _)) => mappers[id.0 as usize].start_s = start_s,
            None => mappers.push(Mapper { start_s, speed: usual }),
        }
    }
    mappers
}

fn outset(view: &MapView, mappers: Vec<Mapper>, to_read: &[u32]) -> Outset {
    let (cluster, spec) = (view.cluster, &view.job.spec);
    let (mut pools, mut places) = (Vec::<Pool>::new(), FxHashMap::default());
    let bytes = |file: u32| view.locality.file(file).bytes;
    for &file in to_read {
        for (range, holders) in view.locality.holders(cluster.replicas(), file, &(0..bytes(file))) {
            let place = *places.entry(holders).or_insert_with_key(|holders| {
                let shares = match holders {
                    Holders::Everyone => (0..mappers.len()).map(|it| (it, 0.0)).collect(),
                    Holders::Only(few) => few.iter().map(|it| (it.0 as usize, 0.0)).collect(),
                };
                pools.push(Pool { bytes: 0.0, shares });
                pools.len() - 1
            });
            pools[place].bytes += (range.end - range.start) as f64;
        }
    }
    let expected = (0..).map(NodeId).zip(&mappers).filter(|(_, it)| it.start_s.is_finite());
    let threads =
        |id| if cluster.workers().is_worker(id) { cluster.workers()[id].threads } else { 1 };
    let may_stage = partitioning::staging(cluster, spec).is_some();
    Outset {
        options: options(spec),
        input_bytes: view.input.bytes() as f64,
        pools,
        file_bytes: to_read.iter().map(|file| bytes(*file) as f64).collect(),
        threads: expected.map(|(id, _)| threads(id) as usize).sum(),
        mappers,
        switch: cluster.topology().switch(),
        may_have: [!may_stage || spec.stages.or(spec.waves).is_none(), may_stage],
        waves: spec.waves,
        reducers: spec.reducers,
    }
}

/// What a job that commits with this report has measured. One that had another leader has seen only
/// a part of itself, and has no profile.
pub(in crate::job) fn profile(
    job: &RunningJob,
    cluster: &Cluster,
    report: &JobReport,
) -> Option<Profile> {
    let (view, trace, workers) = (job.view(cluster), &job.core.trace, cluster.workers());
    let account = report.account.as_ref().filter(|_| !job.core.is_inherited)?;
    let mut mappers = mappers_so_far(&view);
    mappers.resize(mappers.len().max(workers.len()), Mapper { start_s: f64::INFINITY, speed: 1.0 });
    let was_read =
        |file: &u32| job.stages.map.kept().reused_in(*file) <= bytes_of(&view, &[*file]) / 2;
    let outset = outset(&view, mappers, &Vec::from_iter(files(&view).filter(was_read)));

    let (input_bytes, output_bytes) = (outset.input_bytes.max(1.0), report.output_bytes as f64);
    let map_output_bytes = match job.core.is_staged() {
        true => job.stages.last()?.source_bytes() as f64,
        false => report.flushed_bytes as f64,
    };
    let sent = |purpose| report.bytes.get(&purpose).map_or(0.0, |bytes| *bytes as f64);
    let last_part = report.stages.last()?.bytes as f64 / report.flushed_bytes.max(1) as f64;
    let early = job.core.is_staged().then(|| {
        let broadcast_bytes = sent(Purpose::Broadcast) / f64::from(report.mappers.max(1));
        let tried = job.core.expected.unwrap_or_default();
        let work = tried.of_wave(report.mappers, map_output_bytes, broadcast_bytes);
        EarlyWork {
            shuffle_bytes: sent(Purpose::Shuffle) * (1.0 - last_part),
            broadcast_bytes,
            map_s: work.early_map_s,
            reduce_s: work.early_reduce_s,
            last_map_s: work.stage_map_s,
        }
    });
    let holds_for_most = |test: &dyn Fn(u32) -> bool| {
        bytes_of(&view, &Vec::from_iter(files(&view).filter(|it| test(*it))))
            > view.input.bytes() / 2
    };
    let timed = || workers.iter().filter(|(id, _)| view.measured.thread_speed(*id).is_some());
    let disk_bound = timed().filter(|(_, it)| it.is_bound_by_disk(job.core.kind())).count();
    let speeds = timed().map(|(id, it)| (it.name.clone(), outset.mappers[id.0 as usize].speed));
    let sizes = Profile {
        options: outset.options,
        input_bytes,
        read_bytes: outset.file_bytes.iter().sum(),
        selectivity: Selectivity {
            shuffle: map_output_bytes / input_bytes,
            output: output_bytes / input_bytes,
        },
        shuffle_bytes: sent(Purpose::Shuffle) * last_part,
        reduce_s: trace.reducing_s(report.elapsed_s),
        copy_bytes: sent(Purpose::OutputCopy),
        early,
        is_ordered: holds_for_most(&|file| view.order.may_be_ordered(file)),
        is_unsplittable: holds_for_most(&|file| view.input.is_indivisible(file)),
        has_spare_reads: 2 * disk_bound < timed().count(),
        slot_efficiency: trace.ledger.slot_efficiency(
            trace.bytes.values().map(|bytes| *bytes as f64).sum::<f64>() / outset.switch.capacity(),
        ),
        speeds: speeds.map(|(name, speed)| (name, (speed as f32).clamp(1.0, f32::MAX))).collect(),
        ..Profile::default()
    };
    let until = |step| {
        let parts = account.parts.iter().filter(|it| it.step <= step && !it.cause.is_incidental());
        parts.map(|part| part.seconds).sum()
    };
    outset.fit(sizes, until(Step::Map), until(Step::Copy))
}
