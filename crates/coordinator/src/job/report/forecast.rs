//! What the planner says of a job that has not begun.

use crate::cluster::Cluster;
use crate::job::RunningJob;
use crate::job::context::Context;
use crate::job::policy::{MapView, partitioning};
use crate::meta::JobRecord;
use crate::network::NodeId;
use sluice_plan::{Load, Mapper, StagedLoad, choose_staged_layout, lower_bound, map_time};
use sluice_protocol::*;
use std::sync::Arc;

/// Plans a job as if it began now, alone on the cluster.
pub(crate) fn forecast(cluster: &mut Cluster, spec: JobSpec) -> Result<Forecast, Refusal> {
    let record = JobRecord {
        spec: Arc::new(spec),
        fingerprint: Default::default(),
        submitted_unix_ms: cluster.unix_ms(),
        plan: None,
        end: None,
    };
    let mut job = RunningJob::new(cluster, JobId(0), &record, false)?;
    job.stages.map.replan_if_due(&mut Context { job: &mut job.core, cluster });
    let view = job.view(cluster);
    let (load, switch, schedule) =
        (view.load(), cluster.settings().switch(), view.shares.schedule());
    let bound_s = lower_bound(&schedule.mappers, load, switch);
    let no_plan =
        |what: &str| Refusal::conflict(format!("there is no plan yet: the job would be {what}"));
    if let Some((reason, _)) = &job.core.stall {
        return Err(no_plan(reason));
    }
    if bound_s.is_infinite() {
        return Err(no_plan("waiting for a worker"));
    }
    let shuffled_s = view.strategy().shuffled_s(&schedule.mappers, load, switch);
    let share = |(index, (mapper, end_s)): (usize, (&Mapper, &f64))| Share {
        worker: match index.checked_sub(cluster.workers().len()) {
            None => cluster.workers()[NodeId(index as u32)].name.clone(),
            Some(nth) => format!("(expected {})", nth + 1),
        },
        start_s: mapper.start_s,
        speed: mapper.speed,
        bytes: ((end_s - mapper.start_s) * mapper.speed).round() as u64,
    };
    let mappers = schedule.mappers.iter().zip(&schedule.ends_s).enumerate();
    let one_stage_s = shuffled_s.max(schedule.end_s) + load.output_bytes / switch.capacity();
    let staged = staged_forecast(&view, load)
        .filter(|(_, end_s)| job.core.spec.stages.is_some() || *end_s < one_stage_s);
    // With waves, only the mapping is certain to hold the job up.
    let bound_s =
        if staged.is_some() { map_time(&schedule.mappers, load.input_bytes) } else { bound_s };
    Ok(Forecast {
        staged: staged.map(|(staged, _)| staged),
        input_bytes: view.input.bytes(),
        selectivity: load.selectivity(),
        measured: cluster.workers().has_timed(job.core.kind()),
        shares: mappers.filter(|(_, (mapper, _))| mapper.start_s.is_finite()).map(share).collect(),
        predicted_s: staged.map_or(one_stage_s, |(_, end_s)| end_s),
        bound_s,
    })
}

/// The plan in several stages that a job may have, and when it would commit. Nothing is sampled
/// yet, so this takes the input to be ordered, the broadcast to be small, and the output to be like
/// that of the last such job.
fn staged_forecast(view: &MapView, load: Load) -> Option<(StagedForecast, f64)> {
    let (spec, schedule) = (&view.job.spec, view.shares.schedule());
    let cost = partitioning::staging(view.cluster, spec)?;
    let working = Vec::from_iter(schedule.mappers.iter().filter(|it| it.start_s < schedule.end_s));
    let workers = working.len().max(1) as u32;
    let staged = StagedLoad {
        map_end_s: schedule.end_s,
        held_until_s: working.iter().map(|mapper| mapper.start_s).fold(0.0, f64::max),
        is_ordered: true,
        mappers: workers,
        workers,
        round_trip_s: 0.0,
        wave_map_s: 0.0,
        map_output_bytes: load.shuffle_bytes,
        early_bytes: load.output_bytes,
        last_bytes: load.output_bytes,
        output_bytes: load.output_bytes,
        ..StagedLoad::default()
    };
    let switch = view.cluster.settings().switch();
    let layout = choose_staged_layout(staged, switch, spec.waves, spec.reducers);
    let shuffle_bytes = (staged.early_bytes + staged.last_bytes) as u64;
    Some((StagedForecast { stages: cost.stages, waves: layout.waves, shuffle_bytes }, layout.end_s))
}
