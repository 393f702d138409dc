//! The one way to a commit.
//!
//! A job can be concluded as committed only with a [`VerifiedOutput`], and only [`verify`] can make
//! one.

use super::context::{Context, JobCore};
use super::input::MapStage;
use super::policy::sites;
use super::stage::Stage;
use super::waits::Need;
use crate::cluster::Cluster;
use sluice_protocol::{BasePart, Block, DataFile, Location, Part, Partition};

/// A part for every partition that is not divided, in the order of their keys, such that
///
/// - all of the input is in map outputs, by splits whose records join up;
/// - each part was made from exactly the segments that those have for its partition, or that
///   they had when it was sealed;
/// - the records that its reducer read have the count and checksum of those that the mappers wrote;
/// - it took from the job's base only the labels that are settled, now that all labels are known;
/// - and it is synced on two machines, which are in different racks if there are several.
pub(super) struct VerifiedOutput(Vec<Part>);

pub(super) enum Verdict {
    Verified(VerifiedOutput),
    NotYet,
    /// The records that went into this part are not those that the mappers wrote.
    WrongTotals(Part),
}

/// Checks whether the job can commit, now that this partition's part is durable.
pub(super) fn verify(
    map: &MapStage,
    last: &Stage,
    job: &JobCore,
    cluster: &Cluster,
    durable: Partition,
) -> Verdict {
    // Parts become durable roughly in order, so one that is not is soonest found by looking ahead.
    let mut partitions = (durable..last.partitions().len()).chain(0..durable);
    if partitions
        .any(|it| !last.partitions()[it].is_divided && last.durable_part(cluster, it).is_none())
    {
        return Verdict::NotYet;
    }
    let parts = last.plan().parts().into_iter().map(|it| last.durable_part(cluster, it));
    let parts = parts.collect::<Option<Vec<_>>>();
    let is_complete = || map.is_complete() && last.are_all_waves_complete();
    let Some(parts) = parts.filter(|_| is_complete() && last.is_built_on(&job.base)) else {
        return Verdict::NotYet;
    };
    match parts.iter().find(|part| !last.has_right_totals(part)) {
        Some(part) => Verdict::WrongTotals(*part),
        None => Verdict::Verified(VerifiedOutput(parts)),
    }
}

/// Whether the layers from which a night's output is read have their copies too, however old they are. The
/// night waits for as long as their repair goes on.
pub(super) fn await_batches(cx: &mut Context) -> bool {
    let (goal, cluster) = (&cx.job.goal, &*cx.cluster);
    let store =
        goal.night().and(goal.step()).and_then(|step| cluster.meta().stores.get(&step.store));
    let Some((store, version)) = store.zip(goal.version()) else { return true };
    let members = version.labels().members;
    let under = || version.under().iter().find_map(|layer| cluster.short_in(layer));
    let Some(short) = cluster.short_of_copies(store, &members).next().or_else(under) else {
        return true;
    };
    let reason = "waiting for a further copy of the cohort store's batches";
    if !sites::is_available(cluster, &cx.job.program, &short) {
        cx.do_without_stored(reason);
    } else if cluster.is_shipping(store) {
        cx.job.waits.end(Need::Range);
    }
    cx.wait_for(Need::Range, reason.into());
    false
}

impl VerifiedOutput {
    /// The blobs of a step on a cohort store, by range.
    pub fn into_blobs(self) -> Vec<BasePart> {
        self.0
            .into_iter()
            .map(|Part { blob, bytes, hash, .. }| BasePart { blob, bytes, hash })
            .collect()
    }

    /// The files of the job's output, as the catalog lists them.
    pub fn into_files(self, cluster: &Cluster) -> Vec<DataFile> {
        self.0.into_iter().enumerate().map(|(index, part)| file_of(cluster, index, part)).collect()
    }
}

/// The parts from this one on, up to the first that is not made, and never the last. They are not
/// verified, and may yet be replaced. Their second copies are not waited for, since those give way
/// to the shuffle, and on a busy switch are made only at the end.
pub(super) fn finished_parts(last: &Stage, cluster: &Cluster, from: u32) -> Vec<DataFile> {
    let mut partitions = last.plan().parts();
    partitions.pop();
    let file =
        |(index, partition)| Some(file_of(cluster, index, last.current_part(cluster, partition)?));
    partitions.into_iter().enumerate().skip(from as usize).map_while(file).collect()
}

fn file_of(cluster: &Cluster, index: usize, Part { blob, bytes, hash, .. }: Part) -> DataFile {
    let holders = cluster.replicas().holder_names(blob, cluster.workers());
    let location = Location::Blocks(vec![Block { blob, hash, range: 0..bytes, holders }]);
    DataFile::new(format!("part-{index:05}"), bytes, Some(hash), location)
}
