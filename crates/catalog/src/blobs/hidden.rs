//! The outputs that have expired in the last seven days.
//!
//! The blobs of such an output lie in the workers' trash, from where a restore brings them back. So it stays in the
//! catalog for as long, though no user sees it: a version keeps its members in the store, and no erasure of others
//! unlinks any of its blobs. A withdrawal of somebody whom it holds removes it.
//!
//! A version of chosen samples keeps their whole files. The erasure of anybody else in those waits for it, unless the
//! owner repeats the withdrawal and confirms that loss.

use super::spans::blobs_of;
use super::{Departure, Standing};
use crate::cohort::Layer;
use crate::{Entry, MetaState, Origin, Rules};
use serde::{Deserialize, Serialize};
use sluice_protocol::{Attachment, BlobId, JobId, KEEP_TRASH, Lanes, OnDemand, id_ranges};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// Stands for what lay at a path at one time.
pub(crate) type PathKey = u64;

/// What is kept of an output that has expired.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hidden {
    pub user: String,
    pub lanes: Lanes,
    /// Its job's kind.
    pub kind: String,
    /// Whether it has read files by their paths, which have no lanes.
    pub has_paths: bool,
    /// Its own blobs, and those of the options that were uploaded for it.
    ids: Vec<Range<u64>>,
    /// The sums under a version. Others may share those, so they are erased only by their own lanes.
    under: Vec<Range<u64>>,
    /// For how long it has been hidden at least, once any time has been logged.
    age: Option<Duration>,
    /// The keys of the files that it has read by their paths.
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    pub(crate) paths: Vec<PathKey>,
}

impl MetaState {
    pub fn hidden_outputs(&self) -> impl Iterator<Item = (JobId, &Hidden)> {
        self.blobs.hidden.iter().map(|(job, hidden)| (*job, hidden))
    }

    pub(crate) fn is_hidden(&self, blob: BlobId) -> bool {
        let mut ids =
            self.blobs.hidden.values().flat_map(|hidden| hidden.ids.iter().chain(&hidden.under));
        ids.any(|ids| ids.contains(&blob.0))
    }

    /// The lanes that an output holds. For a version of chosen samples, version 8 took all lanes of their files.
    fn lanes_in_output(&self, job: JobId) -> Lanes {
        let record = self.jobs.get(&job);
        if let Some(record) = record.filter(|_| self.rules == Rules::Present) {
            return record.reads.lanes.union(&record.reads.traced);
        }
        let is_subset = record.is_some_and(|record| record.spec.program.labels.is_subset);
        let version = self.version_of(job).filter(|_| is_subset);
        let kept = version.and_then(|(store, version)| store.lanes_of(&version.members));
        kept.or_else(|| self.lanes_of(job).cloned()).unwrap_or_default()
    }

    /// Whether an output of these lanes is a version that keeps a withdrawn sample in its store. No erasure is on record
    /// for a member whose lanes are unknown, so there any withdrawn lane counts.
    fn holds_up_an_erasure(&self, job: JobId, lanes: &Lanes) -> bool {
        let Some((store, version)) = self.version_of(job) else { return false };
        self.blobs.erasures.is_any_withdrawn(lanes)
            || lanes.intersects(&self.withdrawn_lanes())
                && store.lanes_of(&version.members).is_none()
    }

    /// Hides an output that is about to expire. A version that holds up the erasure of a withdrawn lane is removed instead.
    pub(crate) fn hide(&mut self, job: JobId, output: &Entry) -> Departure {
        let lanes = self.lanes_in_output(job);
        if self.holds_up_an_erasure(job, &lanes) {
            return Departure::Removed;
        }
        let mut ids = id_ranges(blobs_of(&output.dataset.files));
        let stack = self.version_of(job).map(|(store, version)| store.stack(version));
        let under = stack.iter().flatten().skip(1).flat_map(Layer::blobs);
        let under = id_ranges(under.map(|part| part.blob));
        let mut kind = String::new();
        if let Origin::Job { program, .. } = &output.origin {
            kind.clone_from(&program.kind);
            for Attachment { dataset: name, .. } in &program.attachments {
                let own =
                    self.datasets.get(name).filter(|_| !name.starts_with(OnDemand::DATASET_PREFIX));
                ids.extend(own.into_iter().flat_map(|own| id_ranges(blobs_of(&own.dataset.files))));
            }
        }
        ids.extend(self.blobs.end_output(job, Departure::Expired));
        let user = output.owner.clone();
        let has_paths = !output.input_paths.is_empty();
        let paths =
            self.jobs.get(&job).map(|record| record.reads.paths.clone()).unwrap_or_default();
        self.blobs
            .hidden
            .insert(job, Hidden { user, lanes, kind, has_paths, ids, under, age: None, paths });
        Departure::Expired
    }

    /// Follows a [`Change::Elapsed`](crate::Change::Elapsed).
    pub(crate) fn age_hidden_outputs(&mut self, elapsed: Duration) {
        for Hidden { age, .. } in self.blobs.hidden.values_mut() {
            *age = Some(age.map_or(Duration::ZERO, |age| age.saturating_add(elapsed)));
        }
        self.end_hiding(|_, hidden| hidden.age > Some(KEEP_TRASH));
    }

    pub(super) fn end_hiding(&mut self, ends: impl Fn(JobId, &Hidden) -> bool) {
        for (job, _) in self.blobs.hidden.extract_if(.., |job, hidden| ends(*job, hidden)) {
            self.stores.values_mut().for_each(|store| store.end_hiding(job));
            self.blobs.removals += 1;
        }
    }

    pub(super) fn remove_hidden_outputs(&mut self, withdrawn: &Lanes) {
        let holders =
            self.hidden_outputs().filter(|(_, hidden)| hidden.lanes.intersects(withdrawn));
        self.remove_hidden(&holders.map(|(job, _)| job).collect());
    }

    /// The hidden versions whose members have any of these lanes.
    pub(crate) fn hidden_keepers_of(&self, lanes: &Lanes) -> BTreeSet<JobId> {
        let mut keepers = BTreeSet::new();
        for store in self.stores.values().filter(|store| !store.hidden_versions().is_empty()) {
            let kept =
                store.held().iter().filter(|member| store.has_any_lane(*member, lanes)).collect();
            let versions = store.hidden_versions().iter();
            keepers.extend(versions.filter(|(_, own)| own.intersects(&kept)).map(|(job, _)| *job));
        }
        keepers
    }

    pub(crate) fn remove_hidden(&mut self, jobs: &BTreeSet<JobId>) {
        let removed = jobs.iter().filter_map(|job| self.blobs.hidden.get(job));
        for ids in Vec::from_iter(removed.flat_map(|hidden| hidden.ids.iter().cloned())) {
            self.blobs.turn(ids, |span| {
                matches!(
                    span.standing,
                    Standing::GivenUp
                        | Standing::InDoubt
                        | Standing::Forgotten
                        | Standing::UnderLostVersion
                )
                .then_some(Standing::Erased)
            });
        }
        self.end_hiding(|job, _| jobs.contains(&job));
    }
}
