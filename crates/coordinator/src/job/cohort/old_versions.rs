//! Which old versions do without their sums, and making those again for an export that waits.
//!
//! A version keeps its members, its options and its ledger's summary, from which a later night tells its changes. Its
//! other summaries follow from the batches. Among the owner's versions with the same options, the newest keep theirs for
//! as long as all of those take at most [`KEPT_RATIO`] times what the newest does alone. With the next night's, a year's
//! sums thus take three times the latest.

use super::steps::{self, Order};
use super::{Running, upkeep};
use crate::cluster::Cluster;
use crate::job::goal::{Sponsor, Step};
use crate::tuning::{KEEP_DELIVERED_SUMS, KEEP_READ_SUMS, MAX_TRIES, MIN_DROPPED_SUMS_BYTES};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::cohort::{Layer, Store, StoreChange, Version};
use sluice_catalog::{Origin, output_name};
use sluice_protocol::{BlobId, ContentHash, JobId, JobSpec, LEDGER, Program, Reuse};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const KEPT_RATIO: u64 = 2;

#[derive(Default)]
pub(super) struct OldVersions {
    /// How often making an output's sums again has failed in a row.
    failures: BTreeMap<JobId, u32>,
    /// The outputs whose sums this leader has had made again, and that have been read lately.
    remade: BTreeSet<JobId>,
}

/// The versions that have one summary key, as far as they keep their sums.
struct Series {
    layers: FxHashSet<BlobId>,
    bytes: u64,
    most_bytes: u64,
}

impl Series {
    fn of(newest: &[Layer]) -> Series {
        let bytes = newest.iter().map(Layer::bytes).fold(0, u64::saturating_add);
        let most_bytes =
            bytes.saturating_mul(KEPT_RATIO).max(bytes.saturating_add(MIN_DROPPED_SUMS_BYTES));
        Series { layers: newest.iter().map(Layer::id).collect(), bytes, most_bytes }
    }

    /// Takes an older version in, if there is room for what it does not share.
    fn admit(&mut self, stack: &[Layer]) -> bool {
        let own = stack.iter().filter(|layer| !self.layers.contains(&layer.id()));
        let bytes = own.map(Layer::bytes).fold(self.bytes, u64::saturating_add);
        if bytes <= self.most_bytes {
            self.layers.extend(stack.iter().map(Layer::id));
            self.bytes = bytes;
        }
        bytes <= self.most_bytes
    }
}

/// The program with which an output's sums can be made again. Another revision may not read its options.
fn program_of<'a>(cluster: &'a Cluster, store: &Store, job: JobId) -> Option<&'a Program> {
    match &cluster.meta().datasets.get(&output_name(job))?.origin {
        Origin::Job { program, .. } if store.is_owners(job) => Some(program),
        _ => None,
    }
}

impl OldVersions {
    /// The change by which the next version of a store does without its sums, if any is to.
    pub fn next_drop(&mut self, cluster: &Cluster, store: &Store) -> Option<StoreChange> {
        self.remade.retain(|job| cluster.last_read(*job).is_some());
        let mut all = FxHashMap::<ContentHash, Series>::default();
        all.extend(store.head().map(|head| (head.summary_key, Series::of(&store.stack(head)))));
        // A restored catalog may name sums that were dropped since its backup, even as those of its head.
        let may_have_lost = !cluster.has_every_range(store) && !cluster.lacks_disks();
        let with_sums = store.versions().iter().rev().filter(|(_, version)| version.has_sums());
        for (&job, version) in with_sums {
            let is_current = |program: &Program| program.revision == store.spec.program.revision;
            if !program_of(cluster, store, job).is_some_and(is_current) {
                continue;
            }
            let stack = store.stack(version);
            let has_room =
                all.entry(version.summary_key).or_insert_with(|| Series::of(&stack)).admit(&stack);
            let patience =
                if self.remade.contains(&job) { KEEP_READ_SUMS } else { KEEP_DELIVERED_SUMS };
            let is_read = cluster.last_read(job).is_some_and(|at| cluster.now() - at < patience);
            let is_lost = || {
                stack.iter().flat_map(Layer::blobs).any(|part| cluster.is_surely_lost(part.blob))
            };
            if (!has_room && !is_read || may_have_lost && is_lost())
                && can_be_remade(cluster, store, version)
            {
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
        for job in cluster.take_wanted_sums() {
            let is_its = |step: &Step| matches!(step.sponsor, Sponsor::Export(its) if its == job);
            if let Some((&id, step)) =
                running.iter().find(|(_, step)| step.core.goal.step().is_some_and(is_its))
            {
                if !cluster.wanted_from_client(&step.core.program).is_empty() {
                    cluster.refuse_sums(job, "the workers cannot read its reference".into());
                    running.remove(&id).into_iter().for_each(|step| step.close(cluster));
                }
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
            let step = order.version(cluster, members.clone(), Vec::new(), members);
            self.remade.insert(job);
            running.insert(step.core.id, steps::launch(cluster, step));
        }
    }

    pub fn note_success(&mut self, job: JobId) {
        self.failures.remove(&job);
    }

    pub fn note_failure(&mut self, cluster: &mut Cluster, job: JobId, why: String) {
        let failures = self.failures.entry(job).or_default();
        *failures += 1;
        if *failures >= MAX_TRIES {
            self.failures.remove(&job);
            cluster.refuse_sums(job, why);
        }
    }
}

fn can_be_remade(cluster: &Cluster, store: &Store, version: &Arc<Version>) -> bool {
    !cluster.holders_of_all([version.summaries[LEDGER as usize].blob]).is_empty()
        && !cluster.unreadable_members(store).intersects(&version.members)
}
