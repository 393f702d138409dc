//! The earlier job since which a job tells its [changes](sluice_protocol::Changes).
//!
//! A version of the same cohort store is compared by its members, and one of another store by its ledger. An ordinary output is compared by its
//! [provenance](crate::Provenance), from which each label gets the digest that a store would give her.

use crate::cohort::{MemberKey, Version, cohort_of};
use crate::files::FileKeys;
use crate::rights::access::Caller;
use crate::{MetaState, Provenance, hash_of};
use sluice_protocol::{
    Action, BasePart, Baseline, CohortUse, ContentHash, DataFile, FileKey, Input, JobId, JobSpec,
    LEDGER, Members, Refusal, Resource, Since,
};
use std::collections::BTreeMap;

/// What is still known of a job's samples.
enum Known<'a> {
    Version(&'a Version),
    Wider(Vec<BasePart>),
    Provenance(&'a Provenance),
}

fn unknown_remarks(job: JobId) -> Refusal {
    Refusal::invalid(format!(
        "an earlier release ran job {job} and did not record its --sexes, so a corrected sex would be missing \
         from the changes; give --since none"
    ))
}

impl MetaState {
    /// Stands for a job's one data set and the options that decide its rows, if it could tell its changes.
    pub fn lineage(&self, spec: &JobSpec) -> Option<ContentHash> {
        let (CohortUse::Fit(cohort), [Input::Dataset(name)]) = (&spec.cohort, &spec.inputs[..])
        else {
            return None;
        };
        let options = (
            &spec.program.kind,
            cohort.descent.narrow_key.unwrap_or(cohort.key),
            cohort.summary_key,
        );
        Some(hash_of(&(self.datasets.get(name)?.id(), options)))
    }

    /// The blobs of a [`Baseline::Wider`], if this job's output is a version. A merge changes them.
    pub fn ledger_of(&self, job: JobId) -> Option<Vec<BasePart>> {
        let (store, version) = self.version_of(job)?;
        let mut blobs = store.blobs_of(&version.members, LEDGER);
        blobs.push(*version.summaries.get(LEDGER as usize)?);
        Some(blobs)
    }

    fn known_of(&self, earlier: JobId, spec: &JobSpec) -> Option<Known<'_>> {
        // The members of a subset have labels that it lacks.
        if self.jobs.get(&earlier).is_some_and(|record| record.spec.program.labels.is_subset) {
            return None;
        }
        let version = self.store_for(spec).and_then(|store| {
            store.versions().get(&earlier).or(store.head().filter(|head| head.job == Some(earlier)))
        });
        let wider = || {
            let (store, _) = self.version_of(earlier)?;
            let is_alike = store.is_attached() && store.spec.program.kind == spec.program.kind;
            (is_alike && spec.inputs == [Input::Dataset(store.dataset.clone())]).then_some(())?;
            self.ledger_of(earlier).map(Known::Wider)
        };
        version
            .map(|version| Known::Version(version))
            .or_else(wider)
            .or_else(|| Some(Known::Provenance(self.base(earlier)?.1)))
            .or_else(|| {
                self.jobs.get(&earlier)?.handover.provenance.as_deref().map(Known::Provenance)
            })
    }

    /// Refuses a job that names an earlier one with which it cannot be compared, or that must name one.
    pub fn check_since(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let earlier = match spec.changes {
            Some(Since::Job(earlier)) => earlier,
            Some(Since::LastDelivered) => return self.check_start(spec, JobId(u64::MAX)),
            Some(Since::Start) | None => return Ok(()),
        };
        let caller =
            Caller { user: spec.user.clone(), is_operator: spec.program.folders.is_none() };
        caller.check(self, Action::Read, &Resource::Job(earlier))?;
        self.jobs.get(&earlier).ok_or_else(|| MetaState::no_job(earlier))?;
        let known = self.known_of(earlier, spec);
        if let Some(Known::Provenance(Provenance { remarks: None, .. })) = known {
            return Err(unknown_remarks(earlier));
        }
        let is_known = known.is_some() || self.remembers_version(earlier);
        is_known.then_some(()).ok_or_else(|| {
            Refusal::invalid(format!(
                "the samples of job {earlier} cannot be compared with this job's; give --since a recent \
                 job over the same data set whose output is kept, or --since none"
            ))
        })
    }

    /// Every cohort that the reader of an unfinished job's changes may have, first the one that they count from. Also a
    /// warning if that is not the job that its user expects. `members` and `keys` are those of its files.
    pub fn baselines(
        &self,
        job: JobId,
        spec: &JobSpec,
        members: &Members,
        keys: impl Fn() -> FileKeys,
    ) -> Result<(Vec<Baseline>, Option<String>), Refusal> {
        let (since, others) = match spec.changes {
            None => return Ok((Vec::new(), None)),
            Some(Since::Start) => return Ok((vec![Baseline::Empty], None)),
            Some(Since::Job(earlier)) => {
                self.check_since(spec).map(|()| (Some(earlier), vec![]))?
            }
            Some(Since::LastDelivered) => self.default_since(job, spec, members)?,
        };
        let lineage = |job| self.jobs.get(&job).map(|record| record.lineage);
        let warning = match since {
            None => self.passed_over(job, spec),
            Some(earlier) => (lineage(earlier) != lineage(job)).then(|| {
                let had = self.had_other_options(earlier);
                format!("{had}, so the cells of unchanged samples may differ from its own too")
            }),
        };
        let mut baselines = Vec::from_iter(since.is_none().then_some(Baseline::Empty));
        for earlier in since.into_iter().chain(others) {
            baselines.push(self.baseline(earlier, job, spec, members, &keys)?);
        }
        Ok((baselines, warning))
    }

    fn baseline(
        &self,
        earlier: JobId,
        job: JobId,
        spec: &JobSpec,
        members: &Members,
        keys: impl Fn() -> FileKeys,
    ) -> Result<Baseline, Refusal> {
        Ok(match self.known_of(earlier, spec) {
            None => self.remembered_baseline(earlier, job, members, &Members::default())?,
            Some(Known::Version(version)) => {
                let remarks = cohort_of(spec).map(|cohort| hash_of(&cohort.remarks));
                let summary =
                    version.summaries.first().filter(|_| remarks != Some(version.remarks));
                Baseline::Version(earlier, version.members.clone(), summary.copied())
            }
            Some(Known::Wider(blobs)) => Baseline::Wider(earlier, blobs),
            Some(Known::Provenance(provenance)) => {
                let (files, mut digests) = (self.input_of(job, spec)?, BTreeMap::<_, u64>::new());
                let among = provenance.files_among(&keys()).into_iter();
                let as_adopted = provenance.files_among(&self.keys_if_adopted(job, &files));
                for ((place, old_key, labelling), (other_place, ..)) in among.zip(as_adopted) {
                    let place = place.or(other_place);
                    let key = place.and_then(|place| MemberKey::of(files[place]));
                    // The copy that was sent has been hashed since, with the stamp that it had then.
                    let labelling = &labelling.without_premises_of_sent_copies();
                    let identity =
                        labelling.identity(key.as_ref().map_or(&old_key.0[..], |key| &key.0));
                    for label in &labelling.labels {
                        let digest = digests.entry(label.clone()).or_default();
                        *digest = digest.wrapping_add(identity);
                    }
                }
                let remarks = provenance.remarks.clone().ok_or_else(|| unknown_remarks(earlier))?;
                Baseline::Output(earlier, digests.into(), remarks)
            }
        })
    }

    /// The keys that a job's uploads had, if they were adopted at first.
    fn keys_if_adopted(&self, job: JobId, files: &[&DataFile]) -> FileKeys {
        let owner = self.dataset_counted_by(job).map_or("", |entry| &entry.owner);
        FileKeys::of(files.iter().map(|&file| {
            let key = FileKey::in_catalog(owner, file.labels.countable(file.identity()));
            (file, vec![key], Default::default())
        }))
    }

    /// The options of a job without a lineage cannot be compared.
    fn had_other_options(&self, job: JobId) -> String {
        match self.jobs.get(&job).and_then(|record| record.lineage) {
            Some(_) => format!("job {job} had other options"),
            None => format!("job {job} may have had other options"),
        }
    }

    /// The warning for the first night of a lineage, if its user may have expected the changes since
    /// another job of hers. Of a job without a lineage it is not known whether it was delivered.
    fn passed_over(&self, job: JobId, spec: &JobSpec) -> Option<String> {
        let dataset_of = |job| self.dataset_counted_by(job).map(|entry| &entry.dataset.name);
        let dataset = dataset_of(job)?;
        let (&earlier, _) = self.jobs.range(..job).rev().find(|(earlier, record)| {
            (record.is_delivered || record.lineage.is_none())
                && record.spec.user == spec.user
                && dataset_of(**earlier) == Some(dataset)
                && self.known_of(**earlier, spec).is_some_and(|known| {
                    !matches!(known, Known::Provenance(Provenance { remarks: None, .. }))
                })
        })?;
        Some(format!(
            "every sample is new, since {}; for the changes since that job, give --since {earlier}",
            self.had_other_options(earlier)
        ))
    }
}
