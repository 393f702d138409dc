//! What each column of a committed job was made from, so that changes since that job are exact without its output.
//!
//! A column's digest is the sum of its members' identities, and members never change. So the catalog records each
//! member's labels and identity once, when the first version that has it commits, and a job's columns follow from its
//! members. A night adds only its new ones. A record goes when the store has erased the member, and no user may have a
//! version with it. An ordinary output has no members, so its job keeps the output's provenance instead.

use super::bases::MAX_PROVENANCE_BYTES;
use crate::bounds::limits::size_of;
use crate::cohort::{NewVersion, StoreId, cohort_of};
use crate::persons::NameHash;
use crate::{Entry, MetaState, Rules};
use serde::{Deserialize, Serialize};
use sluice_protocol::{DataFile, JobId, Member, MemberId, Members, Resource, name_hash};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// So many of a user's versions keep their own remarks while they await their delivery. Older ones go by the store's.
const MAX_AWAITED_REMARKS: usize = 8;

/// The recorded members of each store, which may be gone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemberRecords(BTreeMap<StoreId, Arc<OfStore>>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct OfStore {
    /// The keys of `records`.
    members: Members,
    records: BTreeMap<MemberId, MemberRecord>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct MemberRecord {
    identity: u64,
    labels: Box<[String]>,
}

impl MemberRecords {
    fn lacking(&self, store: StoreId, members: &Members) -> Members {
        self.0.get(&store).map_or_else(|| members.clone(), |own| members.difference(&own.members))
    }

    pub(super) fn has_all(&self, store: StoreId, members: &Members) -> bool {
        self.lacking(store, members).is_empty()
    }

    pub(crate) fn labels_of(&self, store: StoreId, member: MemberId) -> Option<&[String]> {
        Some(&self.0.get(&store)?.records.get(&member)?.labels)
    }

    /// What some members add to the digest of each label, if all of them are recorded.
    pub(super) fn digests(&self, store: StoreId, of: &Members) -> Option<BTreeMap<String, u64>> {
        let mut digests = BTreeMap::<_, u64>::new();
        for member in of.iter() {
            let MemberRecord { identity, labels } = self.0.get(&store)?.records.get(&member)?;
            for label in labels {
                let digest = digests.entry(label.clone()).or_default();
                *digest = digest.wrapping_add(*identity);
            }
        }
        Some(digests)
    }

    fn add(&mut self, store: StoreId, new: &[Member]) {
        if new.is_empty() {
            return;
        }
        let own = Arc::make_mut(self.0.entry(store).or_default());
        for Member { id, identity, labels } in new {
            let labels = labels.iter().cloned().collect();
            own.records.insert(*id, MemberRecord { identity: *identity, labels });
        }
        own.members = own.members.union(&new.iter().map(|member| member.id).collect());
    }

    fn forget(&mut self, store: StoreId, members: &Members) {
        let Some(own) = self.0.get_mut(&store).map(Arc::make_mut) else { return };
        own.members = own.members.difference(members);
        members.iter().for_each(|member| _ = own.records.remove(&member));
        if own.members.is_empty() {
            self.0.remove(&store);
        }
    }
}

impl MetaState {
    /// Those of a new version's members that its review is to describe.
    pub fn unrecorded_members(&self, store: StoreId, members: &Members) -> Members {
        self.member_records.lacking(store, members)
    }

    /// Whether a cohort store has counted reads without a group in a file, which may be archived by now.
    pub(crate) fn has_counted_ungrouped(&self, entry: &Entry, file: &DataFile) -> bool {
        let listed = entry.persons().list(file);
        self.stores_of(&entry.dataset.name).any(|store| {
            let records = self.member_records.0.get(&store.id);
            let record = store.member_of(file).and_then(|member| records?.records.get(&member));
            let mut presumed = listed.presumed.difference(&listed.samples);
            record.is_some_and(|record| presumed.any(|name| record.labels.contains(name)))
        })
    }

    /// The names of a committed job's columns, if they are recorded.
    pub(super) fn columns_of(&self, job: JobId) -> Option<BTreeSet<NameHash>> {
        let handover = &self.jobs.get(&job)?.handover;
        let kept = self.base(job).map(|(_, provenance)| provenance);
        if let Some(provenance) = kept.or(handover.provenance.as_deref()) {
            return Some(provenance.labels().map(|label| name_hash(label)).collect());
        }
        let kept = self.version_of(job).map(|(store, version)| (store.id, &version.members));
        let remembered = handover.version.as_ref().map(|had| (had.store, &had.members));
        let (store, members) = kept.or(remembered)?;
        let digests = self.member_records.digests(store, members)?;
        Some(digests.keys().map(|label| name_hash(label)).collect())
    }

    /// Follows the commit of a version, while its job still has its whole spec.
    pub(crate) fn record_columns(&mut self, job: JobId, new: &NewVersion) {
        if self.rules == Rules::Version8 {
            return;
        }
        self.member_records.add(new.store, &new.described);
        let Some(record) = self.jobs.get_mut(&job) else { return };
        let cohort = cohort_of(&record.spec).filter(|_| !record.spec.program.labels.is_subset);
        record.handover.awaited_remarks = cohort.map(|cohort| cohort.remarks.clone());
        let user = record.spec.user.clone();
        let own = self.jobs.values_mut().rev().filter(|record| record.spec.user == user);
        let awaited = own.map(|record| &mut record.handover.awaited_remarks);
        let oldest = awaited.filter(|remarks| remarks.is_some()).skip(MAX_AWAITED_REMARKS);
        oldest.for_each(|remarks| *remarks = None);
    }

    /// Follows any change, so that no name stays that no list of changes can need.
    pub(crate) fn forget_unneeded_members(&mut self) {
        for id in Vec::from_iter(self.member_records.0.keys().copied()) {
            let recorded = &self.member_records.0[&id].members;
            let held = self.stores.get(&id).map(|store| store.held());
            let mut unneeded =
                held.map_or_else(|| recorded.clone(), |held| recorded.difference(held));
            for (job, record) in &self.jobs {
                if unneeded.is_empty() {
                    break;
                }
                let version = record.handover.version.as_ref().filter(|had| had.store == id);
                if let Some(had) = version.filter(|_| self.dataset_counted_by(*job).is_some()) {
                    unneeded = unneeded.difference(&had.members);
                }
            }
            if !unneeded.is_empty() {
                self.member_records.forget(id, &unneeded);
            }
        }
    }

    /// Follows the removal of an output or of a data set. An output leaves its version or its provenance to its job,
    /// for as long as its user's next changes may go by it.
    pub(crate) fn pass_samples_on(&mut self, removed: &Entry) {
        if self.rules == Rules::Version8 {
            return;
        }
        if let Resource::Job(job) = Resource::in_catalog(&removed.dataset.name)
            && let Some(record) = self.jobs.get(&job)
            && !record.spec.program.labels.is_subset
            && self.may_be_baseline(job)
            && (record.lineage.is_some() || self.is_named_start(job))
        {
            let provenance = removed.provenance.clone();
            self.jobs.entry(job).and_modify(|record| record.handover.provenance = provenance);
            self.remember_version(job);
        }
        for job in self.surplus_provenances() {
            self.jobs.entry(job).and_modify(|record| record.handover.provenance = None);
        }
    }

    /// Those whose data sets are gone, and those beyond their user's limit but her newest of each data set. One that
    /// a `--since` has named stays.
    fn surplus_provenances(&self) -> Vec<JobId> {
        let mut bytes = BTreeMap::<_, u64>::new();
        let mut seen = BTreeSet::new();
        let mut surplus = Vec::new();
        for (job, record) in self.jobs.iter().rev() {
            let Some(provenance) = &record.handover.provenance else { continue };
            let user = &record.spec.user;
            let total = bytes.entry(user).or_default();
            *total += size_of(provenance);
            let is_kept = self.dataset_counted_by(*job).is_some_and(|entry| {
                seen.insert((user, &entry.dataset.name)) || *total <= MAX_PROVENANCE_BYTES
            });
            surplus.extend((!is_kept && !self.is_named_start(*job)).then_some(*job));
        }
        surplus
    }
}
