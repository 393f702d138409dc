//! What a user has had delivered, and so which job her next changes count from.
//!
//! Whoever applies her delivered changes in the order of their jobs must end with the present cohort. So they count
//! from the last changes that she has had with the same options. A job takes the place of earlier changes only if it
//! hides nothing that has happened since: a whole output may, and so may changes `--since` an older job.
//!
//! The user may also have something later: changes whose delivery began and was never confirmed, changes with other
//! options, or a whole output. A night lists every label that differs from any of those too, so its changes are right
//! in each case. It needs to know nothing of one that it provably undoes nothing of. A delivery that begins only after a
//! later night has passed over it, and may have undone it, is refused.

use super::remembered::DeliveredVersion;
use crate::cohort::{MemberKey, Store, cohort_of};
use crate::{JobRecord, MetaState, Provenance, Rules, hash_of};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{
    ContentHash, Fact, FormerMember, Input, JobId, JobSpec, Members, NamedBy, Refusal, Remarks,
    Since,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What a job's record keeps for the changes of later nights. It outlasts the job's output.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    /// A hash of the job's remarks, if they are known.
    pub(super) remarks: Option<ContentHash>,
    /// Whether its user has begun to have its changes delivered.
    pub has_begun: bool,
    /// Whether it was told to count from before her last changes, and may undo some of those unseen.
    is_aside: bool,
    /// Only the job that the next changes count from has this, and the later ones that its user may have.
    pub(super) version: Option<Arc<DeliveredVersion>>,
    /// The labels of its files that have left the data set while it awaits its first delivery.
    pub(super) departed: BTreeMap<MemberKey, FormerMember>,
    /// Its remarks, until then.
    #[serde(with = "since::Field::<9>")]
    pub(super) awaited_remarks: Option<Arc<Remarks>>,
    /// In place of a version, the provenance of an ordinary output that has been removed.
    #[serde(with = "since::Field::<9>")]
    pub(super) provenance: Option<Arc<Provenance>>,
}

impl JobRecord {
    fn tells_changes(&self) -> bool {
        self.spec.changes.is_some()
    }

    pub(super) fn may_be_applied(&self) -> bool {
        self.tells_changes() && (self.is_delivered || self.handover.has_begun)
    }

    /// Whether its samples are known without its output.
    fn is_remembered(&self) -> bool {
        self.handover.version.is_some() || self.handover.provenance.is_some()
    }

    /// Whether its user is known to have exactly its cohort, once she has taken it in.
    fn is_settled(&self) -> bool {
        self.is_delivered && !self.handover.is_aside
    }

    pub(super) fn names(&self) -> NamedBy {
        match self.spec.program.labels.names {
            NamedBy::Pool => NamedBy::Files,
            names => names,
        }
    }

    /// Whether both pool their labels, or neither is known to.
    pub(super) fn pools_like(&self, other: &JobRecord) -> bool {
        let is_pool = |record: &JobRecord| record.spec.program.labels.names == NamedBy::Pool;
        self.lineage == other.lineage || is_pool(self) == is_pool(other)
    }

    /// The same for certain. Earlier code may not have said that it pooled.
    pub(super) fn surely_pools_like(&self, other: &JobRecord) -> bool {
        let is_same_code = self.spec.program.revision == other.spec.program.revision;
        self.lineage == other.lineage || is_same_code && self.pools_like(other)
    }

    /// Whether the two give any one file the same labels.
    pub(super) fn names_like(&self, other: &JobRecord) -> bool {
        // A file that a sheet leaves out has its recorded names, which a relabel changes.
        let has_old_names = |record: &JobRecord| {
            matches!(record.names(), NamedBy::Sheet(_)) && !record.reads.moved.is_empty()
        };
        self.names() == other.names()
            && !has_old_names(self)
            && !has_old_names(other)
            && self.names() != NamedBy::Unrecorded
            && self.pools_like(other)
    }

    /// Whether the two were given the same files, names and remarks. One may have set some files aside.
    pub(super) fn has_input_of(&self, other: &JobRecord) -> bool {
        self.names_like(other)
            && self.fingerprint.datasets.first() == other.fingerprint.datasets.first()
            && self.handover.remarks == other.handover.remarks
    }
}

fn files_of(store: &Store, members: &Members) -> FxHashSet<MemberKey> {
    let files = store.batches_of(members).flat_map(|batch| batch.files());
    files.filter(|(member, _)| members.contains(*member)).map(|(_, key)| *key).collect()
}

pub(super) const START_AGAIN: &str =
    "or give --since none, and replace what you have by its samples";

/// Stands for a job that has yet to be submitted.
const NEXT: JobId = JobId(u64::MAX);

impl MetaState {
    /// Whether no label differs between two jobs. One that has yet to end sets nothing aside that the other has counted.
    fn have_one_cohort(&self, one: &JobRecord, other: &JobRecord) -> bool {
        one.has_input_of(other)
            && (self.rules == Rules::Version8 || one.set_aside().eq(other.set_aside()))
    }

    pub(crate) fn new_handover(&self, spec: &JobSpec) -> Handover {
        let cohort = cohort_of(spec);
        Handover { remarks: cohort.map(|cohort| hash_of(&cohort.remarks)), ..Handover::default() }
    }

    /// A user's jobs over any data set of this name.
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

    /// See [`JobStatus::is_made_up_for`](sluice_protocol::JobStatus::is_made_up_for).
    pub fn is_made_up_for(&self, job: JobId) -> bool {
        let is_undelivered = |record: &&JobRecord| record.tells_changes() && !record.is_delivered;
        let Some(night) = self.jobs.get(&job).filter(is_undelivered) else { return false };
        self.jobs.range(job..).skip(1).any(|(_, later)| {
            later.lineage == night.lineage
                && later.spec.user == night.spec.user
                && later.is_committed()
                && (later.tells_changes() || later.is_delivered)
        })
    }

    /// A user's last changes of some lineage before this job, or else her last whole output.
    pub(super) fn last_delivered(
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

    /// Whether a night need not allow for an earlier job, since its user has had a later one with the same options.
    /// Changes take the place of any job, and a whole output only of another whole output.
    fn is_replaced(&self, job: JobId, night: JobId) -> bool {
        let record = &self.jobs[&job];
        let last = self.last_delivered(&record.spec.user, record.lineage, night);
        last.is_some_and(|last| {
            job < last && (self.jobs[&last].tells_changes() || !record.tells_changes())
        })
    }

    /// Whether a `--since` that has named this job [still holds](Self::last_choice).
    fn is_chosen(&self, job: JobId, night: JobId) -> bool {
        let (user, choice) = (&self.jobs[&job].spec.user, Some(Since::Job(job)));
        let later = self.jobs.range(job..night).map(|(_, record)| record);
        later.filter(|record| record.spec.changes == choice).any(|record| {
            self.last_delivered(user, record.lineage, night).is_none()
                && self.last_choice(user, record.lineage, night) == choice
        })
    }

    /// Whether the next night over a present data set counts from this job since a `--since` has named it.
    pub(super) fn is_named_start(&self, job: JobId) -> bool {
        let names_it = |(night, record): (&JobId, &JobRecord)| {
            record.spec.changes == Some(Since::Job(job))
                && self.dataset_counted_by(*night).is_some()
        };
        self.jobs.range(job..).any(names_it) && self.is_chosen(job, NEXT)
    }

    /// Whether a night that is unfinished or yet to come may go by this job unasked. Its samples must then stay known,
    /// whatever becomes of its output.
    pub(super) fn may_be_baseline(&self, job: JobId) -> bool {
        let Some(record) = self.jobs.get(&job) else { return false };
        let unfinished = self.jobs.range(job..).filter(|(_, night)| {
            night.end.is_none()
                && night.spec.changes == Some(Since::LastDelivered)
                && night.spec.user == record.spec.user
        });
        let may_have = record.is_delivered || record.handover.has_begun;
        let mut nights = unfinished.map(|(night, _)| *night).chain([NEXT]);
        nights.any(|night| may_have && !self.is_replaced(job, night) || self.is_chosen(job, night))
    }

    /// The `--since` that a user has last given with these options. It holds until such changes are known to have arrived.
    fn last_choice(&self, user: &str, lineage: Option<ContentHash>, night: JobId) -> Option<Since> {
        let earlier = self.jobs.range(..night).rev().map(|(_, record)| record);
        let own = earlier.filter(|record| record.lineage == lineage && record.spec.user == user);
        let mut choices = own.filter_map(|record| record.spec.changes);
        // The right to read a colleague's job may have ended since.
        let choice = choices.find(|since| *since != Since::LastDelivered);
        choice.filter(|since| !matches!(since, Since::Job(named) if !self.is_job_of(user, *named)))
    }

    fn is_job_of(&self, user: &str, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|record| record.spec.user == user)
    }

    /// The job from which those changes count. If a whole output has another cohort than the changes with other
    /// options before it, they count from those.
    pub(super) fn start_of(
        &self,
        (user, dataset): (&str, &str),
        lineage: Option<ContentHash>,
        night: JobId,
    ) -> Option<JobId> {
        let Some(last) = self.last_delivered(user, lineage, night) else {
            let Since::Job(named) = self.last_choice(user, lineage, night)? else { return None };
            return Some(named);
        };
        let (mut start, own) = (last, &self.jobs[&last]);
        let earlier = self.nights(user, dataset).rev().take_while(|_| !own.tells_changes());
        for (job, record) in earlier.filter(|(job, record)| *job < night && record.may_be_applied())
        {
            if !self.have_one_cohort(record, own) {
                start = start.min(job);
            }
            if record.is_settled() {
                break;
            }
        }
        Some(start)
    }

    /// The jobs that the next changes over a present data set go by. They must not be forgotten.
    pub(crate) fn last_deliveries(&self) -> impl Iterator<Item = JobId> {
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
        let is_in_doubt = |record: &JobRecord| record.is_remembered() && !record.is_delivered;
        let in_doubt = self.jobs.iter().filter(move |(_, record)| is_in_doubt(record));
        last.into_values().chain(in_doubt.map(|(job, _)| *job))
    }

    /// Refuses a night that would start from nothing unasked, though its user has had changes, or whose user
    /// has last had changes that the log has lost.
    pub(crate) fn check_start(&self, spec: &JobSpec, job: JobId) -> Result<(), Refusal> {
        let [Input::Dataset(name)] = &spec.inputs[..] else { return Ok(()) };
        let last = self.memos.latest.iter().rev().find_map(|memo| match &memo.fact {
            Fact::Delivery { user, dataset, job } if *user == spec.user && dataset == name => {
                Some(job)
            }
            _ => None,
        });
        if let Some(lost) = last.filter(|last| self.is_of_lost_history(**last)) {
            return Err(Refusal::invalid(format!(
                "you may have the changes of job {lost}, which the schedulers have lost in a restore \
                 or a rollback; give --since a job whose samples you have, {START_AGAIN}"
            )));
        }
        let lineage = self.lineage(spec);
        if self.last_delivered(&spec.user, lineage, job).is_some()
            || self.last_choice(&spec.user, lineage, job).is_some()
        {
            return Ok(());
        }
        let mut earlier = self.nights(&spec.user, name).filter(|(other, _)| *other < job);
        match earlier.rfind(|(_, record)| record.is_delivered && record.tells_changes()) {
            None => Ok(()),
            Some((last, _)) => Err(Refusal::invalid(format!(
                "your last changes, those of job {last}, were for other options or an earlier \
                 data:{name}; give --since {last} to carry on from them, {START_AGAIN}"
            ))),
        }
    }

    pub(crate) fn is_of_lost_history(&self, job: JobId) -> bool {
        !self.jobs.get(&job).is_some_and(JobRecord::is_committed)
    }

    /// The job that [`Since::LastDelivered`] means for an unfinished one, unless that has none, and the later
    /// ones that its user may have and that it may undo.
    pub(crate) fn default_since(
        &self,
        job: JobId,
        spec: &JobSpec,
        members: &Members,
    ) -> Result<(Option<JobId>, Vec<JobId>), Refusal> {
        self.check_start(spec, job)?;
        let [Input::Dataset(name)] = &spec.inputs[..] else { return Ok((None, Vec::new())) };
        let lineage = self.lineage(spec);
        let since = self.start_of((&spec.user, name), lineage, job);
        // Her first changes may follow the last whole output with any options.
        let is_first = since.is_none_or(|since| !self.jobs[&since].tells_changes());
        let mut lineages = BTreeSet::new();
        let mut may_have = |record: &JobRecord| {
            let program = &record.spec.program;
            let is_alike = program.kind == spec.program.kind && !program.labels.is_subset;
            record.may_be_applied()
                || record.is_delivered
                    && (record.lineage == lineage
                        || is_first && is_alike && lineages.insert(record.lineage))
        };
        let between = self.nights(&spec.user, name).rev().filter(|(other, record)| {
            since < Some(*other)
                && *other < job
                && may_have(record)
                && !(record.lineage.is_some() && self.is_replaced(*other, job))
        });
        let undone = between.filter(|(other, _)| !self.is_harmless(since, *other, job, members));
        Ok((since, undone.map(|(other, _)| other).collect()))
    }

    /// As [`MetaState::may_pass_over`], for a night whose members are known.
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

    /// See [`Handover::is_aside`].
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

    /// Whether a night with the members `now` keeps all that the second job has changed since the first. This needs
    /// the output of neither.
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
        let is_told = lost.difference(store.held()).is_empty() || !first.has_input_of(last);
        let brings_back = !files_of(store, &lost).is_disjoint(&self.files_counted(jobs[2])?);
        Some(is_told && !brings_back && between.difference(old).difference(now).is_empty())
    }

    /// Whether the files of each of these jobs begin with all of those of the one before.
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

    /// Those of a version, whether it is kept or only remembered.
    fn members_of(&self, job: JobId) -> Option<(&Store, &Members)> {
        self.version_of(job).map(|(store, version)| (store, &version.members)).or_else(|| {
            let version = self.jobs.get(&job)?.handover.version.as_ref()?;
            Some((self.stores.get(&version.store)?, &version.members))
        })
    }

    /// Refuses to begin or to repeat the first delivery of changes that a later night has passed over, and may undo.
    pub(crate) fn check_handover(&self, job: JobId) -> Result<(), Refusal> {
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
                    && !self.have_one_cohort(&self.jobs[&since], record)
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

    /// Whether the changes from one job to a night are also right for whoever has those of a job between them.
    fn may_pass_over(&self, since: Option<JobId>, between: JobId, night: JobId) -> bool {
        let Some((middle, last)) = self.jobs.get(&between).zip(self.jobs.get(&night)) else {
            return false;
        };
        let first = since.and_then(|job| self.jobs.get(&job));
        let ends = || first.into_iter().chain([last]);
        ends().any(|end| self.have_one_cohort(middle, end) && middle.surely_pools_like(end))
            || (since.is_none()
                || ends().any(|end| end.handover.remarks == middle.handover.remarks))
                && (middle.names_like(last) || self.keeps_members(between, night) == Some(true))
                && self.keeps_edits(since, between, night) == Some(true)
    }

    /// Whether a night has every member of an earlier version, and so calls its files the same.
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

    /// Whether a night has every file of the job between, and none that this had lost since the first.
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

    /// The files of an unfinished job, or of a version whose members are all still there.
    fn files_counted(&self, job: JobId) -> Option<FxHashSet<MemberKey>> {
        let record = self.jobs.get(&job)?;
        let Some((store, members)) = self.members_of(job) else {
            let files = self.input_of(job, &record.spec).ok().filter(|_| record.end.is_none());
            return files?.into_iter().map(MemberKey::of).collect();
        };
        members.difference(store.held()).is_empty().then(|| files_of(store, members))
    }

    pub(crate) fn begin_handover(&mut self, job: JobId) {
        let record = self.jobs.get(&job).filter(|record| !record.handover.has_begun);
        let fact = record.and_then(|record| {
            let dataset = record.counted.as_ref()?.name.clone();
            Some(Fact::Delivery { user: record.spec.user.clone(), dataset, job })
        });
        self.remember(fact);
        self.note_begun(job);
    }

    pub(crate) fn note_begun(&mut self, job: JobId) {
        let Some(record) = self.jobs.get_mut(&job) else { return };
        if !std::mem::replace(&mut record.handover.has_begun, true) && !record.is_delivered {
            self.remember_version(job);
        }
    }

    pub(crate) fn note_delivered(&mut self, job: JobId) {
        let Some(record) = self.jobs.get_mut(&job) else { return };
        let was_delivered = record.is_delivered;
        record.is_delivered = record.is_committed();
        let (spec, lineage) = (record.spec.clone(), record.lineage);
        if was_delivered || spec.program.labels.is_subset {
            return;
        }
        self.remember_version(job);
        let is_aside = self.is_aside(job);
        self.jobs.entry(job).and_modify(|record| record.handover.is_aside = is_aside);
        let last = self.last_delivered(&spec.user, lineage, NEXT);
        // A user may have thousands of remembered jobs, so only those are gone into that this one may have freed.
        let is_surplus = |other: JobId, record: &JobRecord| {
            let is_behind = record.lineage == lineage && Some(other) < last;
            let is_only_chosen = !record.is_delivered && !record.handover.has_begun;
            match self.rules {
                Rules::Version8 => is_behind && self.is_replaced(other, NEXT),
                Rules::Present => match record.lineage {
                    None if record.handover.provenance.is_some() => !self.is_named_start(other),
                    _ => (is_behind || is_only_chosen) && !self.may_be_baseline(other),
                },
            }
        };
        let remembered = self.jobs.iter().filter(|(_, record)| record.is_remembered());
        let own = remembered.filter(|(_, record)| record.spec.user == spec.user);
        let surplus = own.filter(|(other, record)| is_surplus(**other, record));
        let surplus = BTreeSet::from_iter(surplus.map(|(other, _)| *other));
        for (other, record) in &mut self.jobs {
            let is_known = |kept: &DeliveredVersion| {
                self.stores.contains_key(&kept.store)
                    || !kept.members.is_empty() && kept.is_recorded(&self.member_records)
            };
            record.handover.version.take_if(|kept| surplus.contains(other) || !is_known(kept));
            record.handover.provenance.take_if(|_| surplus.contains(other));
        }
    }
}
