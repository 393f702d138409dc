//! Keeps each data set's table of [`Persons`] in step with its files, and records the lanes that each job reads.

use crate::cohort::may_write;
use crate::persons::{NameHash, Numbering, Persons};
use crate::{Entry, MetaState, Origin, Resource, Rules, dataset_names};
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{
    Attachment, Fact, FileRule, Input, JobId, JobSpec, Lanes, Naming, Refusal, Sheet, name_hash,
};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

/// What a job reads of the data sets, also by way of other outputs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// Every lane of which it may have reads. Its commit takes out those of the files that it has set aside.
    pub lanes: Lanes,
    /// Whether it may lack the reads of some of them. Only its own list of samples can then tell.
    pub is_partial: bool,
    /// Whether it has a sheet, by which its columns have the names that are recorded.
    pub has_recorded_names: bool,
    /// Its sheet, until it ends, if it is an owner's.
    pub(crate) sheet: Option<Sheet>,
    /// Its choice of samples, until it ends, if the table could not tell their lanes when it was accepted.
    unresolved: Option<Arc<Naming>>,
    /// Those of its lanes that have been given to other persons since it was accepted.
    #[serde(with = "since::Field::<9>")]
    pub(crate) moved: Lanes,
    /// The further lanes that it may have, since they were only guessed to be those of a person who was withdrawn then.
    #[serde(with = "since::Field::<9>")]
    pub(crate) guessed_absent: BTreeMap<NameHash, Lanes>,
    /// The files that it names by [their paths](super::paths), for as long as it has an output.
    #[serde(with = "since::Field::<9>")]
    pub(crate) paths: Vec<crate::blobs::PathKey>,
    /// The lanes that withdrawals have found in those.
    #[serde(with = "since::Field::<9>")]
    pub(crate) traced: Lanes,
}

/// Whether a job's sheet may be a mere try on a part of the data set. One that delivers changes is a night, also if
/// it counts only some regions, as an exome's does.
fn is_trial(spec: &JobSpec) -> bool {
    !spec.stands_for_input && (spec.changes.is_none() || spec.program.labels.is_subset)
}

impl Entry {
    /// Whose its reads are. An output or an attachment has no lanes of its own.
    pub fn persons(&self) -> &Persons {
        &self.persons
    }

    pub(crate) fn has_lanes(&self) -> bool {
        matches!(self.origin, Origin::Client { .. }) && !Attachment::is_dataset(&self.dataset.name)
    }
}

impl MetaState {
    /// The lanes of which a job may have reads.
    pub fn lanes_of(&self, job: JobId) -> Option<&Lanes> {
        self.jobs.get(&job).map(|record| &record.reads.lanes)
    }

    /// The lines of an owner's unfinished job that may not be on record.
    pub fn unrecorded_sheet(&self, job: JobId) -> Option<&Sheet> {
        self.jobs.get(&job)?.reads.sheet.as_ref()
    }

    /// The [dropped](Entry::dropped) paths by which a job's sheet is judged.
    pub fn dropped_for(&self, entry: &Entry, job: Option<JobId>) -> HashSet<u64> {
        let dropped = entry.dropped().collect();
        let Some(sheet) = job.and_then(|job| self.unrecorded_sheet(job)) else { return dropped };
        let files = entry.dataset.files.iter().map(|file| (file, file.name.as_str()));
        entry.persons.with_rightful_heirs(sheet, files, dropped)
    }

    /// The lanes that are withdrawn from any data set.
    pub fn withdrawn_lanes(&self) -> Lanes {
        let all = self.datasets.values().map(|entry| entry.persons.withdrawn_lanes());
        all.filter(|lanes| !lanes.is_empty()).fold(Lanes::default(), |all, lanes| all.union(lanes))
    }

    /// What a job would read if it were accepted now, and the rules for its files. That still lacks [its sheet](Self::sheet_to_record).
    pub(crate) fn reads_of(
        &self,
        spec: &JobSpec,
    ) -> Result<(Reads, BTreeMap<NameHash, FileRule>), Refusal> {
        let naming = spec.program.labels.naming.as_deref();
        let has_sheet = naming.is_some_and(|naming| naming.sheet.is_some());
        let mut reads = Reads { has_recorded_names: has_sheet, ..Reads::default() };
        if self.rules == Rules::Present {
            reads.paths = super::paths::keys_read_by(spec);
        }
        let mut rules = BTreeMap::new();
        for entry in dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name)) {
            if let Some(earlier) = self.reads_behind(entry) {
                reads.lanes = reads.lanes.union(&earlier.lanes);
                reads.is_partial |= earlier.is_partial;
                continue;
            }
            let reading = match naming {
                Some(Naming { sheet, chosen }) => entry.reading(sheet.as_ref(), chosen.as_ref())?,
                None => entry.persons.reading(&entry.dataset.files, None)?,
            };
            reads.lanes = reads.lanes.union(&reading.lanes);
            reads.is_partial |= reading.is_partial;
            // It may choose any of the files that are yet to be listed.
            reads.is_partial |= entry.is_growing() && spec.program.labels.is_subset;
            let is_recorded = !is_trial(spec) && may_write(spec, &entry.owner);
            reads.has_recorded_names &=
                !reading.renames && (is_recorded || !reading.names_new_reads);
            rules.extend(reading.rules);
            if let Some(naming) = naming.filter(|_| self.rules() == Rules::Present) {
                let otherwise = "have the owner run `sluice data relabel` with that sheet";
                let files = &entry.dataset.files;
                entry.persons.check_reserved_names(files, naming.sheet.as_ref(), otherwise)?;
                self.check_nobody_is_awaited(entry, naming.sheet.as_ref())?;
                entry.persons.check_withheld_by_header(files, naming.sheet.as_ref())?;
                reads.is_partial |= entry.persons.has_undivided_withdrawn_reads();
                let contested = self.contested_names(entry);
                entry.persons.check_contested_lines(files, naming.sheet.as_ref(), &contested)?;
                entry.persons.complete_rules(&mut rules);
            }
        }
        self.check_rules_are_unambiguous(spec, &rules)?;
        reads.unresolved = spec.program.labels.naming.clone().filter(|_| reads.is_partial);
        Ok((reads, rules))
    }

    /// The sheet of a job that is being accepted, if that may write one of the data sets whose files it reads.
    pub(crate) fn sheet_to_record(&self, spec: &JobSpec) -> Option<Sheet> {
        let sheet = spec.program.labels.naming.as_ref()?.sheet.as_ref()?;
        let mut entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        let is_own =
            |entry: &Entry| self.reads_behind(entry).is_none() && may_write(spec, &entry.owner);
        entries.any(is_own).then(|| sheet.clone())
    }

    /// What the job has read whose output this is.
    fn reads_behind(&self, entry: &Entry) -> Option<&Reads> {
        let Resource::Job(job) = Resource::in_catalog(&entry.dataset.name) else { return None };
        self.jobs.get(&job).map(|record| &*record.reads)
    }

    /// Follows the acceptance of a job. Only one with a sheet can count a lane that is withheld by name. On a store it
    /// does so also if it chooses other samples.
    pub(crate) fn note_late_lanes(&mut self, spec: &JobSpec) {
        let sheet = spec.program.labels.naming.as_ref().and_then(|naming| naming.sheet.as_ref());
        let Some(sheet) = sheet else { return };
        for name in dataset_names(&spec.inputs) {
            let entry = self.datasets.get(name).filter(|entry| entry.persons.has_late_lanes());
            let Some(entry @ Entry { persons, .. }) = entry else { continue };
            let counted = match entry.reading(Some(sheet), None) {
                Ok(reading) => reading.lanes,
                Err(_) => persons.present_lanes().clone(),
            };
            if persons.has_late_lanes_among(&counted) {
                self.change_persons(name, |persons, _, numbering| {
                    persons.note_counted(|lane, _| counted.contains(lane), numbering)
                });
            }
        }
    }

    /// Checks a job whose maps take a file that its sheet does not name. Those of any other job refuse the file.
    pub fn check_partial_sheet(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let sheet = spec.program.labels.naming.as_ref().and_then(|naming| naming.sheet.as_ref());
        let Some(sheet) = sheet.filter(|_| spec.legend.cautions.skips.is_some()) else {
            return Ok(());
        };
        dataset_names(&spec.inputs)
            .filter_map(|name| self.datasets.get(name))
            .try_for_each(|entry| entry.persons.check_unnamed_files(sheet, &entry.dataset.files))
    }

    /// Refuses a job's sheet, if it has one, as its submission would.
    pub fn check_sheet(&self, spec: &JobSpec) -> Result<(), Refusal> {
        match spec.program.labels.naming.as_deref() {
            Some(Naming { sheet: Some(_), .. }) => self.reads_of(spec).map(drop),
            _ => Ok(()),
        }
    }

    /// A map finds the rule for its file by that file's name.
    fn check_rules_are_unambiguous(
        &self,
        spec: &JobSpec,
        rules: &BTreeMap<NameHash, FileRule>,
    ) -> Result<(), Refusal> {
        if spec.inputs.len() < 2 || rules.is_empty() {
            return Ok(());
        }
        let mut seen = BTreeSet::new();
        let mut ruled = self.files(spec)?;
        ruled.retain(|file| rules.contains_key(&name_hash(&file.name)));
        match ruled.into_iter().find(|file| !seen.insert(&file.name)) {
            None => Ok(()),
            Some(file) => Err(Refusal::invalid(format!(
                "two inputs have a file called {}, and some reads of one are withdrawn or divided by \
                 a sample sheet; add one of them under another name",
                file.name
            ))),
        }
    }

    /// Changes a data set's table. The change returns the withdrawn names of which the workers must hear.
    pub fn change_persons(
        &mut self,
        name: &str,
        change: impl FnOnce(&mut Persons, &Entry, &mut Numbering) -> BTreeSet<NameHash>,
    ) {
        let rules = self.rules();
        let Some(entry) = self.datasets.get_mut(name).filter(|entry| entry.has_lanes()) else {
            return;
        };
        self.numbering.offset = self.id_offset;
        let before = entry.persons.withdrawn_lanes().clone();
        let mut persons = std::mem::take(&mut entry.persons);
        let change = || {
            let persons = Arc::make_mut(&mut persons);
            let present = persons.present_lanes().clone();
            let news = change(persons, entry, &mut self.numbering);
            if rules == Rules::Present {
                persons.screen(&persons.present_lanes().difference(&present), &mut self.numbering);
            }
            news
        };
        // A bug ends the change, and must not also take the table away with its withdrawals.
        let outcome = catch_unwind(AssertUnwindSafe(change));
        let after = persons.withdrawn_lanes().clone();
        entry.persons = persons;
        let news = outcome.unwrap_or_else(|panic| resume_unwind(panic));
        if after != before {
            self.follow_readmission(name, &before.difference(&after));
            // Only a user's own request goes on to erase them.
            self.spare_lanes(&after.difference(&before));
        }
        self.remember_consents(name, &news);
    }

    /// Version 8 did not note which lanes came after a withdrawal, so any that is not settled may have.
    pub(crate) fn screen_lanes_of_version_8(&mut self) {
        let concerned =
            self.datasets.iter().filter(|(_, entry)| !entry.persons.reserved_names().is_empty());
        for name in Vec::from_iter(concerned.map(|(name, _)| name.clone())) {
            self.change_persons(&name, |persons, _, numbering| {
                persons.screen(&persons.present_lanes().clone(), numbering);
                BTreeSet::new()
            });
        }
    }

    /// Follows any change to a data set's files but an edit. The jobs that read it meanwhile read the new files too.
    pub fn record_files(&mut self, name: &str) {
        let Some(before) = self.datasets.get(name).map(|entry| entry.persons.recorded_files())
        else {
            return;
        };
        self.change_persons(name, |persons, entry, numbering| {
            persons.follow(&entry.dataset.files, numbering)
        });
        let gained = self.datasets[name].persons.lanes_of_files_after(before);
        for record in self.jobs.values_mut().filter(|_| !gained.is_empty()) {
            if dataset_names(&record.spec.inputs).any(|input| input == name) {
                let reads = Arc::make_mut(&mut record.reads);
                reads.lanes = reads.lanes.union(&gained);
            }
        }
    }

    /// Narrows the lanes of a job that is ending to those that it has chosen. Its files have their headers by now.
    pub(crate) fn resolve_choice(&mut self, job: JobId) {
        let record = self.jobs.get_mut(&job).filter(|record| record.reads.unresolved.is_some());
        let Some(record) = record else { return };
        let reads = Arc::make_mut(&mut record.reads);
        if let Some(naming) = reads.unresolved.take()
            && let [Input::Dataset(name)] = &record.spec.inputs[..]
            && let Some(entry) = self.datasets.get(name)
            && let Some(lanes) =
                entry.persons.chosen_lanes(&entry.files_for(Some(job)), &naming, &reads.lanes)
        {
            reads.lanes = lanes;
            reads.is_partial = false;
        }
    }

    /// Notes that some lanes have changed hands, in the records of the jobs that have counted them under other names.
    pub(super) fn note_moved_lanes(
        &mut self,
        moved: &Lanes,
        has_other_names: impl Fn(JobId, &Reads) -> bool,
    ) {
        if self.rules == Rules::Version8 || moved.is_empty() {
            return;
        }
        for (job, record) in &mut self.jobs {
            let own = record.reads.lanes.intersection(moved);
            if !own.is_empty() && has_other_names(*job, &record.reads) {
                let reads = Arc::make_mut(&mut record.reads);
                reads.moved = reads.moved.union(&own);
            }
        }
    }

    /// Version 8 has not noted which lanes a relabel moved, or when. So any of a job before the last such edit may have.
    pub(crate) fn note_relabels_of_version_8(&mut self) {
        let is_relabelled = |entry: &Entry| {
            let fact = Fact::Relabel(entry.id());
            self.memos.latest.iter().any(|memo| memo.fact == fact)
        };
        let may_be_outdated = |job: &JobId| {
            self.dataset_counted_by(*job).is_some_and(|entry| {
                entry.last_job_before_consent >= Some(*job)
                    && !self.jobs[job].reads.has_recorded_names
                    && is_relabelled(entry)
            })
        };
        for job in Vec::from_iter(self.jobs.keys().copied().filter(may_be_outdated)) {
            self.jobs.entry(job).and_modify(|record| {
                let reads = Arc::make_mut(&mut record.reads);
                reads.moved = reads.lanes.clone();
            });
        }
    }

    /// Records the sheet of a job that is ending, if it commits.
    pub(crate) fn record_sheet(&mut self, job: JobId, commits: bool) {
        let record = self.jobs.get_mut(&job).filter(|record| record.reads.sheet.is_some());
        let Some(record) = record else { return };
        let sheet = Arc::make_mut(&mut record.reads).sheet.take().filter(|_| commits);
        let Some(sheet) = sheet else { return };
        let spec = record.spec.clone();
        for name in dataset_names(&spec.inputs) {
            let is_own = |entry: &&Entry| entry.has_lanes() && may_write(&spec, &entry.owner);
            let Some(entry) = self.datasets.get(name).filter(is_own) else { continue };
            let is_first = !is_trial(&spec) && !entry.persons.has_sheet();
            let fact = is_first.then(|| Fact::Sheet { dataset: entry.id() });
            let rules = self.rules();
            let (mut moved, mut has_other_names) = (Lanes::default(), false);
            let mut has_disputed = false;
            let id = entry.id();
            self.change_persons(name, |persons, entry, numbering| {
                let files = entry.files_for(Some(job));
                let recorded = persons.take_sheet(&sheet, &files, is_trial(&spec), numbering);
                (moved, has_other_names) = (recorded.moved, recorded.has_other_names);
                has_disputed = recorded.has_disputed;
                if has_other_names && rules == Rules::Present {
                    persons.note_columns(&sheet, &files, numbering);
                }
                recorded.news
            });
            // A restore may have unsettled what an earlier job's sheet had settled. One that is yet to end is judged then.
            for (id, record) in &mut self.jobs {
                let Reads { has_recorded_names, sheet, lanes, .. } = &*record.reads;
                let is_overruled = || match *id == job {
                    true => has_other_names,
                    false => sheet.is_none() && lanes.intersects(&moved),
                };
                if *has_recorded_names && is_overruled() {
                    Arc::make_mut(&mut record.reads).has_recorded_names = false;
                }
            }
            self.note_moved_lanes(&moved, |id, reads| id != job && reads.sheet.is_none());
            // After a restore no withdrawal may go by the headers that it has contradicted. Where there is a sheet none
            // does anyway, and this memo would unsettle all that the sheet has recorded.
            let goes_by_headers = !self.datasets[name].persons.has_sheet();
            if has_disputed && goes_by_headers && self.rules == Rules::Present {
                self.remember([Fact::Relabel(id)]);
            }
            if !is_trial(&spec) {
                self.end_contests(name);
            }
            if fact.is_some() {
                self.remember(fact);
            }
        }
        if self.jobs[&job].reads.has_recorded_names {
            self.note_units_of_night(job);
        }
    }
}
