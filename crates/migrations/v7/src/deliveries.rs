//! What a user has had delivered, and so which job her next changes count from.

use crate::cohort::{MemberKey, Store, StoreId, cohort_of};
use crate::protocol::{
    ContentHash, Fact, JobId, JobSpec, MemberId, Members, NamedBy, Refusal, Remarks, Since,
};
use crate::{DatasetEdit, JobRecord, MetaState, hash_of};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    pub remarks: Option<ContentHash>,
    pub has_begun: bool,
    pub is_aside: bool,
    pub version: Option<Arc<DeliveredVersion>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeliveredVersion {
    pub store: StoreId,
    pub members: Members,
    pub remarks: Option<Arc<Remarks>>,
    pub former: BTreeMap<MemberId, (MemberKey, Vec<String>)>,
}

impl JobRecord {
    fn tells_changes(&self) -> bool {
        self.spec.changes.is_some()
    }

    fn may_be_applied(&self) -> bool {
        self.tells_changes() && (self.is_delivered || self.handover.has_begun)
    }

    fn is_settled(&self) -> bool {
        self.is_delivered && !self.handover.is_aside
    }

    fn names(&self) -> NamedBy {
        self.spec.program.labels.names
    }

    fn names_like(&self, other: &JobRecord) -> bool {
        self.names() == other.names() && self.names() != NamedBy::Unrecorded
    }

    fn has_cohort_of(&self, other: &JobRecord) -> bool {
        self.names_like(other)
            && self.fingerprint.datasets.first() == other.fingerprint.datasets.first()
            && self.handover.remarks == other.handover.remarks
    }
}

fn files_of(store: &Store, members: &Members) -> FxHashSet<MemberKey> {
    let files = store.batches_of(members).flat_map(|batch| batch.files());
    files.filter(|(member, _)| members.contains(*member)).map(|(_, key)| *key).collect()
}

impl MetaState {
    pub fn new_handover(&self, spec: &JobSpec) -> Handover {
        let cohort = cohort_of(spec).filter(|_| !self.replays(6));
        Handover { remarks: cohort.map(|cohort| hash_of(&cohort.remarks)), ..Handover::default() }
    }

    fn nights<'a>(
        &'a self,
        user: &'a str,
        dataset: &'a str,
    ) -> impl DoubleEndedIterator<Item = (JobId, &'a JobRecord)> {
        self.jobs.iter().map(|(job, record)| (*job, record)).filter(move |(_, record)| {
            record.spec.user == user
                && record.counted.as_ref().is_some_and(|counted| counted.name == dataset)
        })
    }

    pub fn last_delivered(
        &self,
        user: &str,
        lineage: Option<ContentHash>,
        before: JobId,
    ) -> Option<JobId> {
        let delivered = self.jobs.range(..before).filter(|(_, record)| {
            record.is_settled() && record.lineage == lineage && record.spec.user == user
        });
        delivered.max_by_key(|(_, record)| record.tells_changes()).map(|(job, _)| *job)
    }

    fn start_of(
        &self,
        (user, dataset): (&str, &str),
        lineage: Option<ContentHash>,
        night: JobId,
    ) -> Option<JobId> {
        let last = self.last_delivered(user, lineage, night)?;
        let (mut start, own) = (last, &self.jobs[&last]);
        let earlier = self.nights(user, dataset).rev().take_while(|_| !own.tells_changes());
        for (job, record) in earlier.filter(|(job, record)| *job < night && record.may_be_applied())
        {
            if !record.has_cohort_of(own) {
                start = start.min(job);
            }
            if record.is_settled() {
                break;
            }
        }
        Some(start)
    }

    pub fn last_deliveries(&self) -> impl Iterator<Item = JobId> {
        let mut last = BTreeMap::new();
        for (job, record) in self.jobs.iter().filter(|(_, record)| record.may_be_applied()) {
            let counted = record.counted.as_ref();
            if counted.is_some_and(|of| self.datasets.contains_key(&of.name)) {
                last.insert(
                    (
                        &record.spec.user,
                        record.lineage,
                        record.is_delivered,
                        record.handover.is_aside,
                    ),
                    *job,
                );
            }
        }
        last.into_values()
    }

    pub fn is_of_lost_history(&self, job: JobId) -> bool {
        !self.jobs.get(&job).is_some_and(JobRecord::is_committed)
    }

    fn is_harmless(
        &self,
        since: Option<JobId>,
        between: JobId,
        night: JobId,
        now: &Members,
    ) -> bool {
        let (middle, last) = (&self.jobs[&between], &self.jobs[&night]);
        self.may_pass_over(since, between, night)
            || match since {
                Some(since) => self.undoes_nothing([since, between, night], now),
                None => middle.names_like(last) && self.has_only_grown([middle, middle, last]),
            }
    }

    fn is_aside(&self, job: JobId) -> bool {
        let record = &self.jobs[&job];
        let Some(Since::Job(since)) = record.spec.changes else { return false };
        let last = self.last_delivered(&record.spec.user, record.lineage, job);
        // To carry on from a job with the same options is to say that changes with others were not applied.
        let is_alike = self.jobs.get(&since).is_some_and(|named| named.lineage == record.lineage);
        let last_of_all = record.counted.as_ref().filter(|_| !is_alike).and_then(|counted| {
            self.nights(&record.spec.user, &counted.name)
                .rfind(|(other, night)| *other < job && night.is_settled() && night.tells_changes())
        });
        let lasts = last.into_iter().chain(last_of_all.map(|(last, _)| last));
        lasts.filter(|last| since < *last && self.jobs[last].tells_changes()).any(|last| {
            let members = self.members_of(job).filter(|_| self.jobs.contains_key(&since));
            members.is_none_or(|(_, now)| !self.is_harmless(Some(since), last, job, now))
        })
    }

    fn undoes_nothing(&self, jobs: [JobId; 3], now: &Members) -> bool {
        let [first, middle, last] = jobs.map(|job| &self.jobs[&job]);
        [first, last].iter().any(|end| end.handover.remarks == middle.handover.remarks)
            && (self.keeps_changed_members(jobs, now) == Some(true)
                || middle.names_like(last) && self.has_only_grown([first, middle, last]))
    }

    fn keeps_changed_members(&self, jobs: [JobId; 3], now: &Members) -> Option<bool> {
        let [first, _, last] = jobs.map(|job| &self.jobs[&job]);
        let store = self.store_for(&last.spec)?;
        let in_store = |job| self.members_of(job).filter(|(own, _)| own.id == store.id);
        let ((_, old), (_, between)) = (in_store(jobs[0])?, in_store(jobs[1])?);
        let lost = old.difference(between);
        // The labels of erased members are listed in any case, unless the night has the first one's cohort.
        let is_told = lost.difference(store.held()).is_empty() || !first.has_cohort_of(last);
        let brings_back = !files_of(store, &lost).is_disjoint(&self.files_counted(jobs[2])?);
        Some(is_told && !brings_back && between.difference(old).difference(now).is_empty())
    }

    fn has_only_grown(&self, jobs: [&JobRecord; 3]) -> bool {
        let counted = jobs[2].counted.as_ref();
        let Some(entry) = counted.and_then(|of| self.datasets.get(&of.name)) else { return false };
        let mut identities = entry.identities_of_prefixes().peekable();
        jobs.iter().rev().all(|record| {
            let own = record.fingerprint.datasets.first().copied().flatten();
            while identities.next_if(|identity| Some(*identity) != own).is_some() {}
            identities.peek().is_some()
        })
    }

    fn members_of(&self, job: JobId) -> Option<(&Store, &Members)> {
        self.version_of(job).map(|(store, version)| (store, &version.members)).or_else(|| {
            let version = self.jobs.get(&job)?.handover.version.as_ref()?;
            Some((self.stores.get(&version.store)?, &version.members))
        })
    }

    pub fn check_handover(&self, job: JobId) -> Result<(), Refusal> {
        let record = self.jobs.get(&job).ok_or_else(|| MetaState::no_job(job))?;
        let Some(counted) = record.counted.as_ref().filter(|_| !record.is_delivered) else {
            return Ok(());
        };
        let user = &record.spec.user;
        for (later, night) in self.nights(user, &counted.name).filter(|(later, _)| *later > job) {
            let since = match night.spec.changes {
                // Such a night allows for a delivery that has begun.
                Some(Since::LastDelivered) if record.handover.has_begun => continue,
                Some(Since::LastDelivered) => {
                    self.start_of((user, &counted.name), night.lineage, later)
                }
                Some(Since::Job(since)) => Some(since),
                Some(Since::Start) | None => continue,
            };
            let may_be_applied = night.end.is_none()
                || night.handover.has_begun
                || night.is_delivered
                || self.version_of(later).is_some();
            // A night that has chosen a whole output does not tell what happened before that.
            let is_skipped = since.filter(|since| *since >= job).is_none_or(|since| {
                night.spec.changes == Some(Since::LastDelivered)
                    && !self.jobs[&since].tells_changes()
                    && !self.jobs[&since].has_cohort_of(record)
            });
            if is_skipped && may_be_applied && !self.may_pass_over(since, job, later) {
                return Err(Refusal::conflict(format!(
                    "the changes of job {later} take the place of those of job {job}, and may not \
                     add up with them; have job {later} delivered instead"
                )));
            }
        }
        Ok(())
    }

    fn may_pass_over(&self, since: Option<JobId>, between: JobId, night: JobId) -> bool {
        let Some((middle, last)) = self.jobs.get(&between).zip(self.jobs.get(&night)) else {
            return false;
        };
        let first = since.and_then(|job| self.jobs.get(&job));
        let ends = || first.into_iter().chain([last]);
        ends().any(|end| middle.has_cohort_of(end))
            || (since.is_none()
                || ends().any(|end| end.handover.remarks == middle.handover.remarks))
                && (middle.names_like(last) || self.keeps_members(between, night) == Some(true))
                && self.keeps_edits(since, between, night) == Some(true)
    }

    fn keeps_members(&self, earlier: JobId, night: JobId) -> Option<bool> {
        let ((store, version), spec) = (self.version_of(earlier)?, &self.jobs[&night].spec);
        let members = match self.version_of(night) {
            Some((own, version)) => (own.id == store.id).then(|| version.members.clone())?,
            None => {
                let files = self.input_of(night, spec).ok().filter(|_| store.is_made_by(spec))?;
                let members = files.into_iter().filter_map(|file| store.member_of(file));
                BTreeSet::from_iter(members).into_iter().collect()
            }
        };
        Some(version.members.difference(&members).is_empty())
    }

    fn keeps_edits(&self, since: Option<JobId>, between: JobId, night: JobId) -> Option<bool> {
        let (middle, last) = (self.files_counted(between)?, self.files_counted(night)?);
        let brings_back = match since {
            None => false,
            // An ordinary output has other keys. But it has lost no file if as many have stayed unchanged.
            Some(since) if let Some((_, provenance)) = self.base(since) => {
                let (record, (_, version)) = (&self.jobs[&between], self.version_of(between)?);
                record.spec.changes != Some(Since::LastDelivered)
                    || record.lineage != self.jobs[&night].lineage
                    || version.members.difference(&version.fresh).len() != provenance.files.len()
            }
            Some(since) => {
                self.files_counted(since)?.difference(&middle).any(|file| last.contains(file))
            }
        };
        Some(middle.is_subset(&last) && !brings_back)
    }

    fn files_counted(&self, job: JobId) -> Option<FxHashSet<MemberKey>> {
        let record = self.jobs.get(&job)?;
        let Some((store, members)) = self.members_of(job) else {
            let files = self.input_of(job, &record.spec).ok().filter(|_| record.end.is_none());
            return files?.into_iter().map(MemberKey::of).collect();
        };
        members.difference(store.held()).is_empty().then(|| files_of(store, members))
    }

    pub fn begin_handover(&mut self, job: JobId) {
        let record = self.jobs.get(&job).filter(|record| !record.handover.has_begun);
        let fact = record.and_then(|record| {
            let dataset = record.counted.as_ref()?.name.clone();
            Some(Fact::Delivery { user: record.spec.user.clone(), dataset, job })
        });
        self.remember(fact);
        self.note_begun(job);
    }

    pub fn note_begun(&mut self, job: JobId) {
        let Some(record) = self.jobs.get_mut(&job) else { return };
        if !std::mem::replace(&mut record.handover.has_begun, true) && !record.is_delivered {
            self.remember_version(job);
        }
    }

    pub fn note_delivered(&mut self, job: JobId) {
        let Some(record) = self.jobs.get_mut(&job) else { return };
        let was_delivered = record.is_delivered;
        record.is_delivered = record.is_committed();
        let (spec, lineage) = (record.spec.clone(), record.lineage);
        if self.replays(6) || was_delivered || spec.program.labels.is_subset {
            return;
        }
        self.remember_version(job);
        let is_aside = self.is_aside(job);
        self.jobs.entry(job).and_modify(|record| record.handover.is_aside = is_aside);
        let last = self.last_delivered(&spec.user, lineage, JobId(u64::MAX));
        for (other, record) in &mut self.jobs {
            let is_replaced =
                Some(*other) < last && record.lineage == lineage && record.spec.user == spec.user;
            let kept = &mut record.handover.version;
            kept.take_if(|kept| is_replaced || !self.stores.contains_key(&kept.store));
        }
    }

    fn remember_version(&mut self, job: JobId) {
        let Some((store, version)) = self.version_of(job) else { return };
        let remarks = cohort_of(&store.spec).map(|cohort| cohort.remarks.clone());
        let version = Arc::new(DeliveredVersion {
            store: store.id,
            members: version.members.clone(),
            remarks: remarks.filter(|remarks| hash_of(remarks) == version.remarks),
            former: BTreeMap::new(),
        });
        if let Some(record) = self.jobs.get_mut(&job)
            && !record.spec.program.labels.is_subset
        {
            record.handover.version.get_or_insert(version);
        }
    }

    pub fn remember_old_deliveries(&mut self, edit: &DatasetEdit) {
        let entry = self.datasets.get(&edit.added.name).filter(|_| edit.consent.is_some());
        let Some(entry) = entry.filter(|_| !self.replays(6)) else { return };
        let withdrawals = entry.withdrawals.current.values();
        let (latest, id) = (withdrawals.map(|withdrawal| withdrawal.last_job).max(), entry.id());
        let mut last = BTreeMap::new();
        let old = self.jobs.iter().filter(|(job, record)| {
            let (user, lineage) = (&record.spec.user, record.lineage);
            let find_last = || self.last_delivered(user, lineage, JobId(u64::MAX));
            record.is_delivered
                && record.names() == NamedBy::Unrecorded
                && record.counted.as_ref().is_some_and(|counted| counted.id == id)
                && latest < Some(**job)
                && *last.entry((user.clone(), lineage)).or_insert_with(find_last) <= Some(**job)
        });
        for job in Vec::from_iter(old.map(|(job, _)| *job)) {
            self.remember_version(job);
        }
    }

    pub fn remember_former_labels(&mut self, edit: &DatasetEdit) {
        let Some(consent) = &edit.consent else { return };
        let (witness, names, taken) = &consent.taken;
        let witness = witness.and_then(|job| self.version_of(job));
        let witness = witness.map(|(store, version)| (store.id, version.clone()));
        for record in self.jobs.values_mut() {
            let has_names = record.names() == *names && *names != NamedBy::Unrecorded;
            let Some(version) = &mut record.handover.version else { continue };
            let witness = witness.as_ref().filter(|(store, _)| *store == version.store);
            let store = self.stores.get(&version.store);
            let store =
                store.filter(|store| store.is_attached() && store.dataset == edit.added.name);
            let batches = store.into_iter().flat_map(|store| store.batches());
            for (member, key) in batches.flat_map(|batch| batch.files()) {
                if let Some(labels) = taken.get(key).filter(|_| version.members.contains(member))
                    && (has_names || witness.is_some_and(|(_, own)| own.members.contains(member)))
                {
                    Arc::make_mut(version)
                        .former
                        .entry(member)
                        .or_insert_with(|| (*key, labels.clone()));
                }
            }
        }
    }
}
