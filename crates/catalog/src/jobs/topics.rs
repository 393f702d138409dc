//! Which output a [look-up](sluice_protocol::Topic) is about, and what may be read behind its rows.
//!
//! A data set's name stands for its newest output that counts all of it, that its owner or an operator has
//! made, and that the caller may read. So nobody else can put an answer in an analyst's way.
//!
//! An ordinary output has only its rows. But a cohort store is filled after its job, and the head that this
//! leaves is the output's *twin*: it has the same rows, and the records too.

use crate::cohort::{Store, Version, may_write};
use crate::rights::access::Caller;
use crate::{Entry, MetaState, Origin, output_name};
use serde::{Deserialize, Serialize};
use sluice_protocol::{
    Action, Changes, Dataset, ExportSetup, Input, JobId, JobSpec, Parts, Reach, Refusal, Resource,
    Since, StoredRecords, TopicOutput,
};
use std::sync::Arc;

/// The data set that is a job's only input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Counted {
    pub name: String,
    /// Its [`Entry::id`].
    pub(crate) id: String,
    /// Whether that name may stand for the job's output.
    pub(crate) is_named_by_it: bool,
}

impl MetaState {
    pub(crate) fn counted_by(&self, spec: &JobSpec) -> Option<Counted> {
        let [Input::Dataset(name)] = &spec.inputs[..] else { return None };
        let entry = self.datasets.get(name)?;
        let is_named_by_it = spec.stands_for_input && may_write(spec, &entry.owner);
        Some(Counted { name: name.clone(), id: entry.id(), is_named_by_it })
    }

    /// The data set that was a job's only input, unless it has been removed.
    pub fn dataset_counted_by(&self, job: JobId) -> Option<&Entry> {
        let Counted { name, id, .. } = self.jobs.get(&job)?.counted.as_ref()?;
        self.datasets.get(name).filter(|entry| entry.id() == *id)
    }

    /// Whether that data set has other files, withdrawals or persons now than the job has counted.
    pub fn is_outdated(&self, job: JobId) -> bool {
        self.dataset_counted_by(job).is_some_and(|entry| {
            let record = &self.jobs[&job];
            record.fingerprint.datasets.first() != Some(&Some(entry.countable_identity()))
                || record.reads.moved.intersects(&record.reads.lanes)
        })
    }

    /// The job that is meant by the name of an output or of a data set.
    pub fn topic(&self, caller: &Caller, name: &str) -> Result<JobId, Refusal> {
        let dataset = match Resource::in_catalog(name) {
            Resource::Job(job) => return Ok(job),
            dataset => dataset,
        };
        let meant = Counted { name: name.into(), id: self.entry(name)?.id(), is_named_by_it: true };
        let jobs = self.jobs.iter().rev().filter(|(_, job)| job.counted.as_ref() == Some(&meant));
        let mut outputs =
            jobs.map(|(job, _)| *job).filter(|job| self.datasets.contains_key(&output_name(*job)));
        let may_read = |job: &JobId| caller.may(self, Action::Read, &Resource::Job(*job));
        if let Some(job) = outputs.clone().find(may_read) {
            return Ok(job);
        }
        caller.check(self, Action::List, &dataset)?;
        Err(match outputs.next() {
            Some(job) => Refusal::forbidden(format!(
                "no output of {dataset} is shared with {}; ask {} to share its job",
                caller.user, self.jobs[&job].spec.user
            )),
            None => Refusal::not_found(format!(
                "{dataset} has no output that counts all of it, and that its owner or an operator \
                 has made; name a job instead, also if an earlier release ran it, or use `sluice data \
                 get` for its own files"
            )),
        })
    }

    /// The version that an export of this output reads, unless it reads ordinary parts.
    pub fn version_within(&self, output: &str, reach: Reach) -> Option<(&Store, &Arc<Version>)> {
        let Resource::Job(job) = Resource::in_catalog(output) else { return None };
        let heads = self.stores.values().filter_map(|store| Some((store, store.head()?)));
        // Version 8 has also filled stores with the files that a job had set aside.
        let has_all = self.jobs.get(&job).is_none_or(|record| record.set_aside().next().is_none());
        let mut twins = heads.filter(|(_, head)| head.twin == Some(job) && has_all);
        self.version_of(job).or_else(|| twins.next().filter(|_| reach == Reach::Records))
    }

    /// What an export of this output reads besides that output, and so needs a right to.
    fn also_read(&self, output: &str, reach: Reach) -> Result<Option<Resource>, Refusal> {
        match (Resource::in_catalog(output), reach) {
            (_, Reach::Rows) => Ok(None),
            (_, Reach::Since(earlier)) => Ok(Some(Resource::Job(earlier))),
            (Resource::Job(job), Reach::Records)
                if let Some(entry) = self.dataset_counted_by(job) =>
            {
                Ok(Some(Resource::in_catalog(&entry.dataset.name)))
            }
            (_, Reach::Records) => {
                Err(Refusal::not_found(format!("{output} belongs to no data set")))
            }
        }
    }

    /// All that a caller must have a right to read for an export, besides its output. A list of changes may name
    /// those who are only in the job that it counts from.
    pub fn further_reads(
        &self,
        caller: &Caller,
        output: &str,
        setup: &ExportSetup,
    ) -> Result<Vec<Resource>, Refusal> {
        let mut further = Vec::from_iter(self.also_read(output, setup.reach())?);
        if let Resource::Job(job) = Resource::in_catalog(output)
            && setup.format == Changes::FORMAT
            && self.version_of(job).is_some_and(|(_, version)| version.names_withdrawn)
            && let Some(record) = self.jobs.get(&job).filter(|it| it.spec.user != caller.user)
            && let Some(counted) = &record.counted
        {
            let since = match record.spec.changes {
                Some(Since::Job(named)) => Some(named),
                _ => self.start_of((&record.spec.user, &counted.name), record.lineage, job),
            };
            let earlier = since.map(Resource::Job).filter(|it| self.owner(it).is_some());
            let dataset = self.dataset_counted_by(job).map(|_| Resource::in_catalog(&counted.name));
            let mut either = earlier.into_iter().chain(dataset);
            let is_open = |what: &Resource| caller.may(self, Action::Read, what);
            if !caller.is_operator && !either.clone().any(|what| is_open(&what)) {
                further.push(either.next().ok_or_else(|| {
                    Refusal::forbidden(format!(
                        "the changes of job {job} count from a job that is not shared; fetch it with --deliver all"
                    ))
                })?);
            }
        }
        Ok(further)
    }

    /// What a caller can ask of a job's output. `is_filling` says that it is about to get a twin.
    pub fn topic_output(
        &self,
        caller: &Caller,
        job: JobId,
        is_filling: bool,
    ) -> Option<TopicOutput> {
        let Entry { dataset, origin, .. } = self.datasets.get(&output_name(job))?;
        let Origin::Job { program, .. } = origin else { return None };
        let store = self.version_of(job).map(|(store, _)| store);
        let own_bounds = self.base(job).map(|(_, provenance)| &provenance.layout.bounds);
        let bounds = store.map(|store| &store.ranges).or(own_bounds).cloned();
        let mut program = program.clone();
        caller.withhold_options(self, &dataset.name, Some(&mut program));
        Some(TopicOutput {
            program,
            parts: Parts { dataset: Dataset::clone(dataset), bounds },
            store: store.map(|store| store.id.0),
            records: self.records_of(caller, job, dataset, is_filling),
        })
    }

    fn records_of(
        &self,
        caller: &Caller,
        job: JobId,
        Dataset { name, copies, files }: &Dataset,
        is_filling: bool,
    ) -> StoredRecords {
        let Ok(Some(input)) = self.also_read(name, Reach::Records) else {
            return StoredRecords::Lacking(match self.jobs[&job].counted {
                Some(_) => "its data set has been removed".into(),
                None => "its input was not one data set".into(),
            });
        };
        match self.version_within(name, Reach::Records) {
            _ if !caller.may(self, Action::Read, &input) => StoredRecords::Withheld,
            Some((store, version)) => StoredRecords::In(Parts {
                dataset: Dataset {
                    name: name.clone(),
                    files: if version.twin == Some(job) { version.files() } else { files.clone() },
                    copies: *copies,
                },
                bounds: Some(store.ranges.clone()),
            }),
            None if self.is_outdated(job) => {
                StoredRecords::Lacking(format!("{input} has changed since"))
            }
            None if is_filling => StoredRecords::Coming,
            None => StoredRecords::Lacking(format!("no cohort store of {input} has its options")),
        }
    }
}
