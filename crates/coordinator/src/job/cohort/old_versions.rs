//! Which old versions do without their sums, and making those again for an export that waits.
//!
//! A version keeps its members, its options and its ledger's summary, from which a later night tells its changes. Its
//! other summaries follow from the batches. Among the owner's versions with the same options, the newest
//! [keep theirs](KeptSums).
//!
//! The sums need the reference too. So the cluster [has that uploaded](files_to_keep) once it is worth keeping, and a
//! version from before that keeps its sums.

use super::steps::{self, Order};
use super::{Running, upkeep};
use crate::cluster::Cluster;
use crate::job::goal::{Sponsor, Step};
use crate::tuning::{
    FIRST_PAUSE, KEEP_DELIVERED_SUMS, KEEP_READ_SUMS, MAX_TRIES, MIN_SUMS_BYTES_TO_KEEP_FILES,
};
use rustc_hash::FxHashMap;
use sluice_catalog::cohort::{Layer, Store, StoreChange, Version};
use sluice_catalog::{Origin, output_name};
use sluice_plan::stacking::KeptSums;
use sluice_protocol::{
    BlobId, ContentHash, Copies, JobId, JobSpec, LEDGER, OnDemand, Program, Reuse, Time,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct OldVersions {
    /// The outputs whose sums could not be made again, and that an export still waits for.
    setbacks: BTreeMap<JobId, Setbacks>,
    /// The outputs whose sums this leader has had made again, and that have been read lately.
    remade: BTreeSet<JobId>,
}

struct Setbacks {
    first: Time,
    rests_until: Time,
    /// How many there were while no worker was missing.
    of_its_own: u32,
}

fn sizes(stack: &[Layer]) -> Vec<(BlobId, u64)> {
    stack.iter().map(|layer| (layer.id(), layer.bytes())).collect()
}

/// The program with which an output's sums can be made again. Another revision may not read its options.
fn program_of<'a>(cluster: &'a Cluster, store: &Store, job: JobId) -> Option<&'a Program> {
    match &cluster.meta().datasets.get(&output_name(job))?.origin {
        Origin::Job { program, .. } if store.can_remake(job) => Some(program),
        _ => None,
    }
}

impl OldVersions {
    /// The change by which the next version of a store does without its sums, if any is to.
    pub fn next_drop(&mut self, cluster: &Cluster, store: &Store) -> Option<StoreChange> {
        self.remade.retain(|job| cluster.last_read(*job).is_some());
        let mut all = FxHashMap::<ContentHash, KeptSums<BlobId>>::default();
        let is_current = |program: &Program| program.revision == store.spec.program.revision;
        let may_drop = |job: JobId, version: &Version| {
            program_of(cluster, store, job).is_some_and(is_current)
                && store.head().is_none_or(|head| !head.is(version))
        };
        let with_sums = store.versions().iter().rev().filter(|(_, version)| version.has_sums());
        let owners = with_sums.clone().filter(|(job, _)| store.is_owners(**job));
        for version in store.head().into_iter().chain(owners.clone().map(|(_, version)| version)) {
            all.entry(version.summary_key)
                .or_insert_with(|| KeptSums::of(&sizes(&store.stack(version))));
        }
        for (_, version) in owners.filter(|(job, version)| !may_drop(**job, version)) {
            all.entry(version.summary_key)
                .and_modify(|series| series.add(&sizes(&store.stack(version))));
        }
        let may_have_lost = !cluster.has_every_range(store) && !cluster.lacks_disks();
        for (&job, version) in with_sums {
            let stack = store.stack(version);
            let has_room = !may_drop(job, version)
                || all
                    .get_mut(&version.summary_key)
                    .is_none_or(|series| series.admit(&sizes(&stack)));
            let patience =
                if self.remade.contains(&job) { KEEP_READ_SUMS } else { KEEP_DELIVERED_SUMS };
            let is_read = cluster.last_read(job).is_some_and(|at| cluster.now() - at < patience);
            let is_lost = || {
                stack.iter().flat_map(Layer::blobs).any(|part| cluster.is_surely_lost(part.blob))
            };
            let is_spare = !has_room && !is_read && has_safe_files(cluster, store, job, version);
            if (is_spare || may_have_lost && is_lost())
                && can_be_remade(cluster, store, job, version)
            {
                // So it is after the restore of a backup whose head has since done without its sums.
                if store.head().is_some_and(|head| head.is(version)) {
                    return Some(StoreChange::DropHead);
                }
                tracing::info!(job = job.0, "an old version does without its sums");
                return Some(StoreChange::Sums { job, blobs: Vec::new(), under: Vec::new() });
            }
        }
        None
    }

    /// Begins the steps that exports wait for, and ends those that could only wait for a client.
    pub fn advance(&mut self, cluster: &mut Cluster, running: &mut Running) {
        let now = cluster.now();
        let is_awaited = |job| cluster.last_read(job).is_some_and(|at| now - at < 10 * FIRST_PAUSE);
        self.setbacks.retain(|job, _| is_awaited(*job));
        for job in cluster.take_wanted_sums() {
            let is_its = |step: &Step| matches!(step.sponsor, Sponsor::Export(its) if its == job);
            if let Some((&id, step)) =
                running.iter().find(|(_, step)| step.core.goal.step().is_some_and(is_its))
            {
                if !cluster.wanted_from_client(&step.core.program).is_empty() {
                    let why =
                        "no worker has its reference, which was lost and is not at its old path";
                    self.note_failure(cluster, job, why.into());
                    running.remove(&id).into_iter().for_each(|step| step.close(cluster));
                }
                continue;
            } else if self.setbacks.get(&job).is_some_and(|setbacks| now < setbacks.rests_until) {
                continue;
            }
            let Some((store, version)) =
                cluster.meta().version_of(job).filter(|(_, version)| !version.has_sums())
            else {
                continue;
            };
            let Some(program) = program_of(cluster, store, job) else { continue };
            if cluster.lost_members(store).intersects(&version.members) {
                cluster.refuse_sums(job, "some of its pileups are lost".into());
                continue;
            }
            let program =
                Program { folders: store.spec.program.folders.clone(), ..program.clone() };
            let spec = JobSpec { program, reuse: Reuse::All, ..JobSpec::clone(&store.spec) };
            let spec = &JobSpec { program: upkeep::runnable(cluster, &spec), ..spec };
            let members = version.members.clone();
            let order = Order { store: store.id, spec, sponsor: Sponsor::Export(job) };
            let step =
                order.version(cluster, members.clone(), Vec::new(), members, &Default::default());
            self.remade.insert(job);
            running.insert(step.core.id, steps::launch(cluster, step));
        }
    }

    pub fn note_success(&mut self, job: JobId) {
        self.setbacks.remove(&job);
    }

    /// While a worker is missing, an export waits for as long as it would for the holders of sums that are kept.
    pub fn note_failure(&mut self, cluster: &mut Cluster, job: JobId, why: String) {
        let now = cluster.now();
        let is_there = |name: &String| {
            cluster.workers().find(name).is_some_and(|id| cluster.workers()[id].can_work(now))
        };
        let lacks_nobody = cluster.is_settled() && cluster.meta().workers.iter().all(is_there);
        let first = Setbacks { first: now, rests_until: now, of_its_own: 0 };
        let setbacks = self.setbacks.entry(job).or_insert(first);
        match lacks_nobody {
            true => setbacks.of_its_own += 1,
            false => setbacks.rests_until = now + 2 * FIRST_PAUSE,
        }
        if setbacks.of_its_own >= MAX_TRIES
            || !lacks_nobody && now - setbacks.first > cluster.settings().input_timeout
        {
            self.setbacks.remove(&job);
            cluster.refuse_sums(job, why);
        }
    }
}

/// Whether the reference and the job's other files have as many copies as the sums are to have, so that a version is no
/// easier to lose without those. On disks that are too full for third copies, the room is worth more.
fn has_safe_files(cluster: &Cluster, store: &Store, job: JobId, version: &Version) -> bool {
    let wanted = cluster.wanted_copies(version.summaries[LEDGER as usize].blob);
    let is_safe = |name| {
        cluster.meta().attached(name).is_some_and(|(_, blocks)| {
            blocks.iter().all(|block| {
                cluster.has_copies(block.blob, wanted.min(cluster.wanted_copies(block.blob)))
                    || cluster.has_given_way(block.blob)
            })
        })
    };
    program_of(cluster, store, job).is_some_and(|program| program.attached_datasets().all(is_safe))
}

fn can_be_remade(cluster: &Cluster, store: &Store, job: JobId, version: &Version) -> bool {
    let has_files =
        |program: &Program| !program.attached_datasets().any(|name| cluster.needs_upload(name));
    program_of(cluster, store, job).is_some_and(has_files)
        && !cluster.holders_of_all([version.summaries[LEDGER as usize].blob]).is_empty()
        && !cluster.unreadable_members(store).intersects(&version.members)
}

/// The files that a job's client is to upload though no worker lacks them, since its version and later ones can then do
/// without their sums. That is worth it once a store with large sums takes in more files.
pub fn files_to_keep(cluster: &Cluster, spec: &JobSpec) -> Vec<OnDemand> {
    let store = cluster.meta().store_for(spec).filter(|store| store.is_written_by(spec));
    let is_growing = store.zip(store.and_then(Store::head)).is_some_and(|(store, head)| {
        (store.lacking_files() > 0 || head.members != *store.current())
            && KeptSums::of(&sizes(&store.stack(head))).bytes() >= MIN_SUMS_BYTES_TO_KEEP_FILES
    });
    // The client must not wait for workers.
    let staying = cluster.workers().iter().filter(|(_, worker)| worker.up && worker.is_staying());
    if !is_growing || cluster.spread(staying.map(|(id, _)| id)).copies() < Copies::MIN.into() {
        return Vec::new();
    }
    let files = spec.program.on_demand.iter();
    files.filter(|file| cluster.needs_upload(&file.dataset)).cloned().collect()
}
