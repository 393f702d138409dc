//! Whether a job builds on an earlier output, and with what plan.

use super::partitioning::staging;
use super::sites::is_available;
use crate::cluster::Cluster;
use crate::job::base::Base;
use crate::tuning::*;
use sluice_catalog::FileKeys;
use sluice_protocol::*;

/// The plan that builds on the best base, if there is one and the user has left the choice open.
///
/// It needs no sample. The shuffle needs waves only for as much as the base leaves to do. A large job
/// has more, so that old samples are read and parts are made while new files are still being mapped.
pub(in crate::job) fn plan(cluster: &Cluster, spec: &JobSpec, files: &FileKeys) -> Option<JobPlan> {
    let is_allowed = spec.reuse == Reuse::All && spec.reducers.is_none();
    let Staging { stages, .. } = staging(cluster, spec).filter(|_| is_allowed)?;
    let usable = |(job, settled_bytes)| {
        let base = Base::new(cluster.meta(), job, files)?;
        let is_there = base.parts().iter().all(|part| is_available(cluster, &spec.program, part));
        is_there.then_some((base, settled_bytes))
    };
    let (base, settled) =
        cluster.meta().possible_bases(spec, files).into_iter().find_map(usable)?;
    let (bounds, fresh) = (base.layout.bounds.clone(), 1.0 - settled as f64 / files.bytes() as f64);
    let partitions = bounds.partitions();
    let output_bytes = base.parts().iter().map(|part| part.bytes).fold(0, u64::saturating_add);
    let reducers = cluster.topology().slots().saturating_mul(REDUCERS_PER_SLOT).min(partitions);
    let transfers = cluster.workers().len().max(1) as u64 * u64::from(reducers);
    let affordable = (output_bytes / transfers / MIN_PART_BYTES_PER_TRANSFER).min(WAVES_ON_A_BASE);
    let needed = (f64::from(base.layout.waves) * fresh).ceil() as u32;
    let waves = spec.waves.unwrap_or(needed.max(affordable as u32));
    Some(JobPlan {
        reducers: vec![reducers; stages as usize],
        waves: waves.clamp(1, partitions),
        starts: (0..partitions).map(|it| it as f32 / partitions as f32).collect(),
        expected_bytes: Some(((output_bytes as f64 * fresh) as u64, output_bytes)),
        base: Some(base.job),
        ..JobPlan::simple(PartitionBounds::clone(&bounds), reducers)
    })
}
