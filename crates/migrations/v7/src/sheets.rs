//! Which jobs have said whose a data set's files are.

use crate::cohort::may_write;
use crate::protocol::{
    AlikeJobs, AuditEntry, Fact, JobId, JobSpec, JobState, LatestSheet, NamedBy, Resource,
};
use crate::{Entry, JobRecord, MetaState, dataset_names};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

impl JobRecord {
    pub fn is_committed(&self) -> bool {
        matches!(self.end, Some((JobState::Committed, ..)))
    }

    pub fn stands_for_dataset(&self) -> bool {
        self.counted.as_ref().is_some_and(|counted| counted.is_named_by_it)
    }

    pub fn spoken_for(&self) -> impl Iterator<Item = &String> {
        let counted = self.counted.iter().filter(|counted| counted.is_named_by_it);
        self.speaks_for.iter().chain(counted.map(|counted| &counted.id))
    }

    fn has_sheet(&self) -> bool {
        matches!(self.spec.program.labels.names, NamedBy::Sheet(_))
    }

    fn has_named_files(&self) -> bool {
        self.is_committed() && (self.has_sheet() || self.stands_for_dataset())
    }

    fn may_have_had_sheet(&self) -> bool {
        self.is_committed() && self.spec.program.labels.names == NamedBy::Unrecorded
    }

    fn has_unnamed_input(&self) -> bool {
        self.counted.is_none()
            && self.speaks_for.is_empty()
            && !self.fingerprint.datasets.is_empty()
    }
}

pub struct AuditedInputs<'a> {
    pub by_time: BTreeMap<u64, Vec<&'a AuditEntry>>,
    pub is_operator: BTreeMap<&'a String, bool>,
}

impl<'a> AuditedInputs<'a> {
    fn new(meta: &'a MetaState) -> AuditedInputs<'a> {
        let mut all = AuditedInputs { by_time: BTreeMap::new(), is_operator: BTreeMap::new() };
        for read in meta.audit.inputs_of_jobs() {
            all.by_time.entry(read.unix_ms).or_default().push(read);
            *all.is_operator.entry(&read.user).or_default() |= read.as_operator;
        }
        all
    }

    fn may_speak_for(&self, job: &JobRecord, entry: &Entry) -> bool {
        let reads = self.by_time.get(&job.submitted_unix_ms).map_or(&[][..], Vec::as_slice);
        let (user, name) = (&job.spec.user, Resource::in_catalog(&entry.dataset.name).to_string());
        let own = reads.iter().filter(|read| read.as_operator || read.user == *user);
        let inputs = BTreeSet::from_iter(own.clone().map(|read| &read.object));
        let is_trusted = *user == entry.owner
            || self.is_operator.get(user) != Some(&false)
            || own.clone().any(|read| read.as_operator);
        is_trusted && (inputs.contains(&name) || inputs.len() < job.fingerprint.datasets.len())
    }
}

impl MetaState {
    pub fn spoken_for_by(&self, spec: &JobSpec) -> BTreeSet<String> {
        let entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        let own = entries.filter(|entry| !self.replays(6) && may_write(spec, &entry.owner));
        own.map(|entry| entry.id()).collect()
    }

    fn remembered_sheet(&self, id: &str) -> Option<(JobId, NamedBy)> {
        self.memos.latest.iter().rev().find_map(|memo| match &memo.fact {
            Fact::Sheet { dataset, job, sheet, .. } if dataset == id => {
                Some((*job, NamedBy::Sheet(*sheet)))
            }
            _ => None,
        })
    }

    pub fn remember_sheet(&mut self, job: JobId) {
        let record = &self.jobs[&job];
        let names @ NamedBy::Sheet(sheet) = record.spec.program.labels.names else { return };
        let is_known = |(last, theirs)| theirs == names && !self.is_of_lost_history(last);
        let ids = BTreeSet::from_iter(record.spoken_for().cloned()).into_iter();
        let news = ids.filter(|id| !self.remembered_sheet(id).is_some_and(is_known));
        let user = &record.spec.user;
        let facts = news.map(|dataset| Fact::Sheet { user: user.clone(), dataset, job, sheet });
        self.remember(Vec::from_iter(facts));
    }

    pub fn latest_sheet(
        &self,
        id: &str,
        is_trusted: impl Fn(&JobRecord) -> bool,
    ) -> Option<LatestSheet> {
        let mut later_without = None;
        if let Some((job, names)) = self.remembered_sheet(id)
            && self.is_of_lost_history(job)
        {
            return Some(LatestSheet { job, names, later_without });
        }
        let counts =
            |job: &JobRecord| job.has_named_files() || job.end.is_none() && job.has_sheet();
        let named = self.jobs.iter().rev();
        for (&job, record) in named.filter(|(_, job)| counts(job) && is_trusted(job)) {
            match record.spec.program.labels.names {
                NamedBy::Files => later_without = later_without.or(Some(job)),
                NamedBy::Unrecorded if later_without.is_some() => break,
                names => return Some(LatestSheet { job, names, later_without }),
            }
        }
        None
    }

    pub fn possible_old_sheets(
        &self,
        entry: &Entry,
        is_trusted: impl Fn(&JobRecord) -> bool,
    ) -> Vec<AlikeJobs> {
        let (id, mut by_options) = (entry.id(), BTreeMap::new());
        // A job over only some regions may have had the sheet too.
        let is_owners = |record: &JobRecord| {
            record.counted.as_ref().is_some_and(|counted| counted.id == id)
                && may_write(&record.spec, &entry.owner)
        };
        let audited = LazyCell::new(|| AuditedInputs::new(self));
        let may_be_owners =
            |record: &JobRecord| record.has_unnamed_input() && audited.may_speak_for(record, entry);
        for (&job, record) in &self.jobs {
            if record.may_have_had_sheet()
                && Some(job) > entry.withdrawals.no_sheet_until
                && (is_trusted(record) || is_owners(record) || may_be_owners(record))
            {
                let program = &record.spec.program;
                let (kind, is_subset) = (program.kind.clone(), program.labels.is_subset);
                let alike = by_options.entry(record.fingerprint.request);
                alike.or_insert(AlikeJobs { kind, is_subset, jobs: Vec::new() }).jobs.push(job);
            }
        }
        by_options.into_values().collect()
    }

    pub fn naming_jobs(&self) -> impl Iterator<Item = JobId> {
        let ids = BTreeSet::from_iter(self.datasets.values().map(|entry| entry.id()));
        let mut latest = BTreeMap::new();
        for (job, record) in self.jobs.iter().filter(|(_, record)| record.has_named_files()) {
            let is_by_headers = record.spec.program.labels.names == NamedBy::Files;
            let present = record.spoken_for().filter(|id| ids.contains(*id));
            latest.extend(present.map(|id| ((id, is_by_headers), *job)));
        }
        let remembered = ids.iter().filter_map(|id| Some(self.remembered_sheet(id)?.0));
        let mut old = BTreeMap::new();
        for (job, record) in self.jobs.iter().filter(|(_, record)| record.may_have_had_sheet()) {
            let (program, counted) = (&record.spec.program, record.counted.iter());
            let present = counted.map(|counted| &counted.id).filter(|id| ids.contains(*id));
            old.extend(present.map(|id| ((id, &program.kind, program.labels.is_subset), *job)));
        }
        // An upgrade is a cold start.
        let unnamed = self.jobs.iter().filter(|(job, record)| {
            record.may_have_had_sheet() && record.has_unnamed_input() && **job <= self.skipped_to
        });
        let others = Vec::from_iter(remembered.chain(unnamed.map(|(job, _)| *job)));
        latest.into_values().chain(old.into_values()).chain(others)
    }
}
