//! What the catalog remembers of a delivered version, so that a night can tell who has changed since even when the
//! version's output is removed or its ledger is lost.
//!
//! It keeps the version's members, whose [records](super::columns) give its columns exactly.
//!
//! Version 8 has recorded no members. For one of those that is erased or lost, the table of persons has the labels while
//! its file is in the data set, and they are noted here when it leaves. A job that awaits its first delivery holds such
//! labels in its own record. They go when the next changes are delivered.

use super::columns::MemberRecords;
use super::deliveries::START_AGAIN;
use crate::cohort::{MemberKey, Store, StoreId, cohort_of};
use crate::persons::{Columns, Persons};
use crate::{JobRecord, MetaState, Rules, hash_of};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_protocol::{
    Baseline, DataFile, FormerMember, JobId, JobSpec, MemberId, Members, NamedBy, Refusal, Remarks,
    Since,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Enough of a version to tell the changes since. It keeps nobody from being erased.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct DeliveredVersion {
    pub store: StoreId,
    pub members: Members,
    remarks: Option<Arc<Remarks>>,
    /// The files and the labels of the members that withdrawals have taken since.
    former: BTreeMap<MemberId, (MemberKey, Vec<String>)>,
    /// The files of the members that have ceased to be current, and so may be erased.
    retired: BTreeMap<MemberId, MemberKey>,
    /// The labels of the files that have been dropped since.
    dropped: BTreeMap<MemberKey, FormerMember>,
}

impl DeliveredVersion {
    pub(super) fn is_recorded(&self, records: &MemberRecords) -> bool {
        records.has_all(self.store, &self.members)
    }

    /// The files of as many of these members as are known.
    fn keys(&self, store: Option<&Store>, members: &Members) -> BTreeMap<MemberId, MemberKey> {
        let withdrawn = self.former.iter().map(|(member, (key, _))| (member, key));
        let noted = withdrawn.chain(&self.retired).map(|(member, key)| (*member, *key));
        let mut keys = store.map(|store| store.keys(members)).unwrap_or_default();
        keys.extend(noted.filter(|(member, _)| members.contains(*member)));
        keys
    }
}

/// A file that has left the data set of a job that awaits its delivery.
struct Departure {
    job: JobId,
    key: MemberKey,
    labels: FormerMember,
}

impl JobRecord {
    /// Which of the table's names it has given its files, if that is known.
    fn columns(&self) -> Option<Columns> {
        match self.names() {
            NamedBy::Files => Some(Columns::Declared),
            _ => self.reads.has_recorded_names.then_some(Columns::Recorded),
        }
    }
}

fn labels_of(persons: &Persons, file: &DataFile, columns: Columns) -> Option<FormerMember> {
    let labels = persons.columns(file, columns)?;
    let mut presumed = persons.presumed_columns(file, columns)?;
    presumed.retain(|name| !labels.contains(name));
    Some(FormerMember { labels, presumed, again: None })
}

impl MetaState {
    /// What the changes of an unfinished job with the members `now` count from, if the earlier one's output is gone,
    /// or the `lost` ones of its members cannot be read.
    pub fn remembered_baseline(
        &self,
        earlier: JobId,
        job: JobId,
        now: &Members,
        lost: &Members,
    ) -> Result<Baseline, Refusal> {
        self.recall_baseline(earlier, job, now, lost).ok_or_else(|| {
            Refusal::invalid(format!(
                "the samples of job {earlier}, which you may have, are no longer known, so nothing \
                 tells who has left since; give --since a job whose samples you have and whose output \
                 is kept, {START_AGAIN}"
            ))
        })
    }

    fn recall_baseline(
        &self,
        earlier: JobId,
        job: JobId,
        now: &Members,
        lost: &Members,
    ) -> Option<Baseline> {
        let (then, night) = (self.jobs.get(&earlier)?, self.jobs.get(&job)?);
        let version = then.handover.version.clone().or_else(|| self.version_to_remember(earlier));
        let store = self.store_for(&night.spec);
        let members = match version.as_ref().zip(store) {
            // A night that was accepted before a withdrawal still has the member.
            Some((had, store)) if had.store == store.id => {
                had.members.intersection(store.held()).difference(lost)
            }
            _ => Members::default(),
        };
        let baseline = |version: &DeliveredVersion, recorded, former| {
            let has_other_remarks = then.handover.remarks != night.handover.remarks;
            let remarks = version.remarks.clone().filter(|_| has_other_remarks);
            let is_vague = has_other_remarks && remarks.is_none();
            let members = members.clone();
            Baseline::Remembered { job: earlier, members, recorded, former, remarks, is_vague }
        };
        if let Some(had) = &version
            && let Some(recorded) =
                self.member_records.digests(had.store, &had.members.difference(&members))
        {
            return Some(baseline(had, recorded, Vec::new()));
        }

        // The table of persons tells nothing of a pool's column.
        let shares_store = version.as_ref().zip(store).is_some_and(|(had, is)| had.store == is.id);
        if !then.surely_pools_like(night) && !shares_store {
            return None;
        } else if then.has_input_of(night) {
            let set_aside = BTreeSet::from_iter(then.set_aside());
            let mut files = self.input_of(job, &night.spec).ok()?;
            files.retain(|file| set_aside.contains(&file.name));
            let mended = files.into_iter().filter_map(|file| store?.member_of(file));
            return Some(Baseline::Version(earlier, now.difference(&mended.collect()), None));
        }
        let (version, store) = (version?, store?);
        // Another sheet may give the same names to other read groups.
        let present = store.keys(now).into_iter().filter(|_| then.names_like(night));
        let present = present.map(|(member, key)| (key, member)).collect();
        let unreadable = version.members.difference(&members);
        let former = self.former_members(then, &version, &unreadable, &present)?;
        Some(baseline(&version, BTreeMap::new(), former))
    }

    /// These members of a job's version, if the labels of all are known. `present` has each file's member now.
    fn former_members(
        &self,
        then: &JobRecord,
        version: &DeliveredVersion,
        members: &Members,
        present: &FxHashMap<MemberKey, MemberId>,
    ) -> Option<Vec<FormerMember>> {
        let entry = self.datasets.get(&then.counted.as_ref()?.name);
        let files = entry.iter().flat_map(|entry| &entry.dataset.files);
        let files =
            FxHashMap::from_iter(files.filter_map(|file| Some((MemberKey::of(file)?, file))));
        let keys = version.keys(self.stores.get(&version.store), members);
        let recall = |member| {
            let key = keys.get(&member)?;
            let known = match (version.former.get(&member), version.dropped.get(key)) {
                (Some((_, labels)), _) => {
                    FormerMember { labels: labels.clone(), ..Default::default() }
                }
                (None, Some(dropped)) => dropped.clone(),
                (None, None) => labels_of(entry?.persons(), files.get(key)?, then.columns()?)?,
            };
            Some(FormerMember { again: present.get(key).copied(), ..known })
        };
        members.iter().map(recall).collect()
    }

    /// Whether this job's samples may be known without its output.
    pub(crate) fn remembers_version(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|record| record.handover.version.is_some())
    }

    /// Whether that needs the labels of each member that leaves, since they are not recorded.
    pub(crate) fn remembers_unrecorded_version(&self, job: JobId) -> bool {
        let version = self.jobs.get(&job).and_then(|record| record.handover.version.as_ref());
        version.is_some_and(|version| !version.is_recorded(&self.member_records))
    }

    fn version_to_remember(&self, job: JobId) -> Option<Arc<DeliveredVersion>> {
        // A store keeps its latest version without that job's output.
        let mut heads = self.stores.values().filter_map(|store| Some((store, store.head()?)));
        let head = || heads.find(|(_, head)| self.rules == Rules::Present && head.job == Some(job));
        let (store, version) = self.version_of(job).or_else(head)?;
        let handover = &self.jobs.get(&job)?.handover;
        let of_store = || cohort_of(&store.spec).map(|cohort| cohort.remarks.clone());
        let remarks = handover.awaited_remarks.clone().or_else(of_store);
        Some(Arc::new(DeliveredVersion {
            store: store.id,
            members: version.members.clone(),
            remarks: remarks.filter(|remarks| hash_of(remarks) == version.remarks),
            former: BTreeMap::new(),
            retired: BTreeMap::new(),
            dropped: handover.departed.clone(),
        }))
    }

    /// Keeps enough of a job's version to tell the changes since.
    pub fn remember_version(&mut self, job: JobId) {
        let Some(version) = self.version_to_remember(job) else { return };
        if let Some(record) = self.jobs.get_mut(&job)
            && !record.spec.program.labels.is_subset
        {
            record.handover.version.get_or_insert(version);
        }
    }

    /// Follows the submission of a job whose `--since` may name one that only its store's head still tells of.
    pub(crate) fn remember_choice(&mut self, spec: &JobSpec) {
        if let Some(Since::Job(named)) = spec.changes
            && self.rules == Rules::Present
            && self.version_of(named).is_none()
            && self.may_be_baseline(named)
        {
            self.remember_version(named);
        }
    }

    /// Whether a job's version may yet have to be remembered for the first time.
    fn awaits_delivery(&self, job: JobId, record: &JobRecord) -> bool {
        let is_untouched = !record.is_delivered && !record.handover.has_begun;
        record.lineage.is_some()
            && !record.spec.program.labels.is_subset
            && (record.end.is_none() || is_untouched && self.version_of(job).is_some())
    }

    /// The labels of files that leave a data set, for each job that counts them and awaits its delivery.
    fn departures<'a>(
        &self,
        name: &str,
        files: impl IntoIterator<Item = (&'a MemberKey, &'a &'a DataFile)>,
    ) -> Vec<Departure> {
        let Some(entry) = self.datasets.get(name) else { return Vec::new() };
        let files = FxHashMap::from_iter(files);
        let mut in_stores = Vec::new();
        for store in self.stores_of(name) {
            let members = store.batches().iter().flat_map(|batch| batch.files());
            let leaving = members.filter(|(_, key)| files.contains_key(key));
            in_stores.extend(leaving.map(|(member, key)| (store.id, member, *key)));
        }
        let mut departures = Vec::new();
        for (&job, record) in &self.jobs {
            let is_over_it = record.counted.as_ref().is_some_and(|counted| counted.name == name);
            if !is_over_it || !self.awaits_delivery(job, record) {
                continue;
            }
            let Some(columns) = record.columns() else { continue };
            let keys = match self.version_of(job) {
                Some((store, own)) if self.member_records.has_all(store.id, &own.members) => {
                    continue;
                }
                Some((store, version)) => in_stores
                    .iter()
                    .filter(|(own, member, _)| {
                        *own == store.id && version.members.contains(*member)
                    })
                    .map(|(.., key)| *key)
                    .collect(),
                None => Vec::from_iter(
                    entry.files_for(Some(job)).iter().filter_map(|file| MemberKey::of(file)),
                ),
            };
            // A job's sheet is recorded only when it ends.
            let is_named = |file: &DataFile| {
                record.reads.sheet.is_none() || entry.persons().has_settled_names(file)
            };
            for key in keys {
                let file = files.get(&key).filter(|file| is_named(file));
                let labels = file.and_then(|file| labels_of(entry.persons(), file, columns));
                departures.extend(labels.map(|labels| Departure { job, key, labels }));
            }
        }
        departures
    }

    fn note_departures(&mut self, departures: Vec<Departure>) {
        for Departure { job, key, labels } in departures {
            if let Some(record) = self.jobs.get_mut(&job) {
                record.handover.departed.entry(key).or_insert(labels);
            }
        }
    }

    /// Leaves no name in the record of a job whose delivery has begun, or never will.
    pub(crate) fn forget_departed_labels(&mut self) {
        let noted = self.jobs.iter().filter(|(_, JobRecord { handover, .. })| {
            !handover.departed.is_empty() || handover.awaited_remarks.is_some()
        });
        let over = noted.filter(|(job, record)| !self.awaits_delivery(**job, record));
        for job in Vec::from_iter(over.map(|(job, _)| *job)) {
            self.jobs.entry(job).and_modify(|record| {
                record.handover.departed.clear();
                record.handover.awaited_remarks = None;
            });
        }
    }

    /// Comes before any change of a store, which may erase the members that are no longer current.
    pub(crate) fn remember_retired_members(&mut self, store: StoreId) {
        let Some(store) = self.stores.get(&store) else { return };
        let versions = self.jobs.values_mut().filter_map(|record| record.handover.version.as_mut());
        let unrecorded = versions.filter(|version| !version.is_recorded(&self.member_records));
        for version in unrecorded.filter(|version| version.store == store.id) {
            let noted = Members::from_iter(version.retired.keys().copied());
            let retired = version.members.difference(store.current()).difference(&noted);
            let keys = store.keys(&retired);
            if !keys.is_empty() {
                Arc::make_mut(version).retired.extend(keys);
            }
        }
    }

    /// Keeps the labels of the files that the latest edit has taken from a data set, before the table forgets them.
    pub(crate) fn remember_dropped_labels(&mut self, name: &str) {
        let Some(entry) = self.datasets.get(name) else { return };
        let Some((removed, _)) = entry.latest_edit().filter(|(removed, _)| !removed.is_empty())
        else {
            return;
        };
        let files = removed.iter().filter_map(|(_, file)| Some((MemberKey::of(file)?, file)));
        let files = FxHashMap::from_iter(files);
        let departures = self.departures(name, &files);
        for record in self.jobs.values_mut() {
            let Some(columns) = record.columns() else { continue };
            let version = record.handover.version.as_mut();
            let Some(version) = version.filter(|had| !had.is_recorded(&self.member_records)) else {
                continue;
            };
            let store = self.stores.get(&version.store);
            let Some(store) = store.filter(|store| store.is_attached() && store.dataset == name)
            else {
                continue;
            };
            for (member, key) in version.keys(Some(store), &version.members) {
                let file = files.get(&key).filter(|_| !version.former.contains_key(&member));
                if let Some(labels) =
                    file.and_then(|file| labels_of(entry.persons(), file, columns))
                {
                    Arc::make_mut(version).dropped.entry(key).or_insert(labels);
                }
            }
        }
        self.note_departures(departures);
    }

    /// Keeps the labels of the files that a withdrawal takes from a data set, until the next changes are delivered.
    /// Those that were `read` from an output hold for every version with the same member.
    pub(crate) fn remember_former_labels(
        &mut self,
        name: &str,
        files: &BTreeSet<String>,
        read: &BTreeMap<JobId, BTreeMap<MemberId, Vec<String>>>,
    ) {
        let Some(entry) = self.datasets.get(name) else { return };
        let files = entry.files_named(files).into_values();
        let files =
            BTreeMap::from_iter(files.filter_map(|file| Some((MemberKey::of(file)?, file))));
        let departures = self.departures(name, &files);
        let mut known = BTreeMap::new();
        for (job, members) in read {
            let Some((store, _)) = self.version_of(*job) else { continue };
            known.extend(members.iter().map(|(member, labels)| ((store.id, *member), labels)));
        }
        for record in self.jobs.values_mut() {
            let columns = record.columns();
            let version = record.handover.version.as_mut();
            let Some(version) = version.filter(|had| !had.is_recorded(&self.member_records)) else {
                continue;
            };
            let store = self.stores.get(&version.store);
            let store = store.filter(|store| store.is_attached() && store.dataset == name);
            let batches = store.into_iter().flat_map(|store| store.batches());
            for (member, key) in batches.flat_map(|batch| batch.files()) {
                let file = files.get(key).filter(|_| version.members.contains(member));
                let Some(file) = file else { continue };
                let labels = known.get(&(version.store, member)).map(|labels| labels.to_vec());
                if let Some(labels) = labels.or_else(|| entry.persons().columns(file, columns?)) {
                    Arc::make_mut(version).former.entry(member).or_insert((*key, labels));
                }
            }
        }
        self.note_departures(departures);
    }
}
