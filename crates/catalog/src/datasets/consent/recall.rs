//! Has the workers remember withdrawals, and makes again those that a restore or a rollback has lost.
//!
//! The data set may then be older than any that the person was withdrawn from. It may have been made anew since, and
//! its files may have yet to be listed or hashed. Each is judged by its content once that is known, and no job is
//! accepted before.
//!
//! Its owner may also have to make it again after the restore. So a lost withdrawal [waits](Awaited) for its contents in
//! any later data set of that name, until its person is readmitted. A namesake is not withdrawn by it. One who
//! also has its read group may be that person sequenced again, so no job counts those reads until the owner has chosen.

use super::{ConsentChange, Step};
use crate::persons::NameHash;
use crate::rights::lost_withdrawals::{Awaited, Contest};
use crate::{Change, DatasetEdit, Entry, MetaState, Rules, dataset_names};
use sluice_protocol::{
    DataFile, Dataset, Edit, Fact, FilePart, JobId, JobSpec, Lanes, Memo, Refusal, Sheet,
    WithheldFile,
};
use std::collections::{BTreeMap, BTreeSet};

/// The files of each withdrawn name.
type Recalled = BTreeMap<NameHash, Vec<WithheldFile>>;

/// Version 7 gave a person all reads of a shared file that had no recorded line, though a line for any file may have
/// given some to another. Which reads that person has there is therefore not known.
fn without_guess(file: WithheldFile) -> WithheldFile {
    match file.has_all_else == Some(true) && !file.is_dropped {
        true => WithheldFile { parts: BTreeMap::new(), has_all_else: None, ..file },
        false => file,
    }
}

/// The owner, the data set and the name of which a fact tells that it is withdrawn or readmitted.
fn subject_of(fact: &Fact) -> Option<(&String, &String, NameHash)> {
    let Fact::Consent { owner, dataset, label, .. } = fact else { return None };
    Some((owner, dataset, *label))
}

/// Whether a new data set of this `user` takes the lost withdrawals of the `owner`'s of that name. An operator may make it
/// again for her, and only the same contents are withdrawn.
fn may_stand_for(rules: Rules, user: &str, owner: &str) -> bool {
    user == owner || rules == Rules::Present
}

/// Gives its hash to each of these files that a withdrawal knew only by an untouched copy.
fn by_hashes(mut recalled: Recalled, files: &[DataFile]) -> Recalled {
    let contents = BTreeSet::from_iter(recalled.values().flatten().map(|file| file.content));
    let mut hashes = BTreeMap::new();
    for file in files {
        let recalled = file.identities().filter(|identity| contents.contains(identity));
        hashes.extend(recalled.filter_map(|identity| Some((identity, file.hash?))));
    }
    for withheld in recalled.values_mut() {
        let mut seen = BTreeSet::new();
        withheld.retain_mut(|file| match hashes.get(&file.content) {
            Some(&hash) if hash != file.content => {
                file.content = hash;
                seen.insert(hash)
            }
            _ => true,
        });
    }
    recalled
}

/// The names of those of these files that the withdrawals list.
fn names_of(recalled: &Recalled, files: &[DataFile]) -> BTreeSet<String> {
    let contents = BTreeSet::from_iter(recalled.values().flatten().map(|file| file.content));
    let is_listed = |file: &&DataFile| file.hash.is_some_and(|hash| contents.contains(&hash));
    files.iter().filter(is_listed).map(|file| file.name.clone()).collect()
}

impl Entry {
    /// Refuses to let anybody read a file that a recalled withdrawal could not drop, since no other was left.
    pub(crate) fn check_no_file_is_barred(&self) -> Result<(), Refusal> {
        if self.is_growing() || !self.persons.has_barred_file() {
            return Ok(());
        }
        let name = &self.dataset.name;
        Err(Refusal::conflict(format!(
            "data:{name} has a file of a sample that was withdrawn before a restore; repeat that \
             withdrawal, or run `sluice data rm {name}` if it has no other file"
        )))
    }
}

impl MetaState {
    /// Has the workers remember the withdrawals of these names from a data set.
    pub(super) fn remember_consents(&mut self, name: &str, labels: &BTreeSet<NameHash>) {
        let facts = self.consent_facts(name, labels);
        if !facts.is_empty() {
            self.remember(facts);
        }
    }

    /// The same for a withdrawal that is repeated, unless that is the last that they have heard of it. They may have heard
    /// nothing from an old release, or of a readmission from a history that is lost. One that this log has yet to hear of
    /// can only undo the memos of earlier epochs.
    pub(super) fn remember_consents_again(&mut self, name: &str, labels: &BTreeSet<NameHash>) {
        let mut facts = self.consent_facts(name, labels);
        let latest =
            self.memos.latest.iter().filter_map(|memo| Some((subject_of(&memo.fact)?, memo)));
        let latest = BTreeMap::from_iter(latest);
        let is_recent = |memo: &Memo| memo.id.0 == self.id_offset || self.rules == Rules::Version8;
        facts.retain(|fact| {
            let last = subject_of(fact).and_then(|subject| latest.get(&subject));
            !last.is_some_and(|last| last.fact == *fact && is_recent(last))
        });
        self.remember(facts);
    }

    fn consent_facts(&self, name: &str, labels: &BTreeSet<NameHash>) -> Vec<Fact> {
        let Some(entry) = self.datasets.get(name).filter(|_| !labels.is_empty()) else {
            return Vec::new();
        };
        let fact = |(label, files)| Fact::Consent {
            owner: entry.owner.clone(),
            dataset: name.into(),
            label,
            files,
        };
        let mut withheld = entry.persons.withheld_files(labels);
        for file in withheld.values_mut().flatten().flatten() {
            file.is_nobody_elses &= self.rules == Rules::Present;
        }
        withheld.into_iter().map(fact).collect()
    }

    /// The withdrawals that the log has lost and that this change makes again, by the names of their data sets. A lost
    /// readmission cancels a lost withdrawal.
    fn lost_withdrawals(&self, change: &Change) -> BTreeMap<String, Recalled> {
        let mut by_name = BTreeMap::<_, Recalled>::new();
        for memo in self.memos.due_with(change) {
            if let Fact::Consent { owner, dataset, label, files } = memo.fact {
                let labels = by_name.entry((owner, dataset)).or_default();
                labels.remove(&label);
                labels.extend(files.map(|files| (label, files)));
            }
        }
        let lost = |(name, entry): (&String, &Entry)| {
            Some((name.clone(), by_name.remove(&(entry.owner.clone(), name.clone()))?))
        };
        self.datasets.iter().filter_map(lost).filter(|(_, labels)| !labels.is_empty()).collect()
    }

    /// The data sets in which this change makes a lost withdrawal or readmission again.
    pub fn edited_by_recall(&self, change: &Change) -> BTreeSet<String> {
        let readmitted = self.lost_readmissions(change).into_keys();
        self.lost_withdrawals(change).into_keys().chain(readmitted).collect()
    }

    pub(crate) fn repeat_lost_withdrawals(&mut self, change: &Change) {
        for (name, recalled) in self.lost_withdrawals(change) {
            let relabel = Fact::Relabel(self.datasets[&name].id());
            let was_relabelled = self.memos.has(&relabel)
                || self.memos.due_with(change).iter().any(|memo| memo.fact == relabel);
            let withdrawn = self.datasets[&name].persons.withdrawn_names();
            let new = recalled.keys().copied().filter(|label| !withdrawn.contains(label));
            let contested = BTreeSet::from_iter(new.filter(|_| was_relabelled));
            self.repeat_withdrawals(&name, recalled);
            if self.rules == Rules::Present && !contested.is_empty() {
                self.change_persons(&name, |persons, _, numbering| {
                    persons.contest_other_reads(&contested, numbering);
                    BTreeSet::new()
                });
            }
        }
        if self.rules == Rules::Present {
            self.await_contents(change);
        }
    }

    fn await_contents(&mut self, change: &Change) {
        let due = self.memos.due_with(change);
        let awaited = std::mem::take(&mut self.memos.awaited).into_iter();
        let by_subject = |one: Awaited| ((one.owner.clone(), one.dataset.clone(), one.label), one);
        let mut awaited = BTreeMap::from_iter(awaited.map(by_subject));
        if let Change::Recall(held) = change {
            for memo in self.memos.forgotten(held) {
                if let Fact::Relabel(id) = memo.fact {
                    self.memos.lost_relabels.insert(id);
                }
            }
        }
        let relabelled = &self.memos.lost_relabels;
        // Nothing tells the name of a relabelled data set that the log does not have.
        let has_stray_relabel = std::cell::LazyCell::new(|| {
            !relabelled.is_subset(&self.datasets.values().map(Entry::id).collect())
        });
        for memo in due {
            let Fact::Consent { owner, dataset, label, files } = memo.fact else { continue };
            let subject = (owner.clone(), dataset.clone(), label);
            awaited.remove(&subject);
            if let Some(files) = files.filter(|files| !files.is_empty()) {
                let entry = self.datasets.get(&dataset);
                let entry = entry.filter(|entry| may_stand_for(self.rules, &entry.owner, &owner));
                let made_in = entry.map(Entry::id);
                let was_relabelled = made_in.as_ref().is_some_and(|id| relabelled.contains(id))
                    || *has_stray_relabel;
                let contest = if was_relabelled { Contest::Open } else { Contest::None };
                let lost = Awaited { owner, dataset, label, files, made_in, contest };
                awaited.insert(subject, lost);
            }
        }
        self.memos.awaited = awaited.into_values().collect();
    }

    /// The lost withdrawals that have yet to be made again in a data set.
    fn awaited_by<'a>(&'a self, entry: &'a Entry) -> impl Iterator<Item = &'a Awaited> {
        let id = std::cell::LazyCell::new(|| entry.id());
        self.memos.awaited.iter().filter(move |awaited| {
            awaited.dataset == entry.dataset.name
                && may_stand_for(self.rules, &entry.owner, &awaited.owner)
                && awaited.made_in.as_ref() != Some(&*id)
        })
    }

    /// Makes the lost withdrawals again whose contents have come into a new data set.
    pub(crate) fn repeat_awaited_withdrawals(&mut self) {
        let names = self.memos.awaited.iter().map(|awaited| &awaited.dataset);
        for name in Vec::from_iter(BTreeSet::from_iter(names).into_iter().cloned()) {
            let Some(entry) = self.datasets.get(&name) else { continue };
            let has_come = |file: &WithheldFile| entry.persons.has_content(file.content);
            let due = self.awaited_by(entry).filter(|awaited| awaited.files.iter().any(has_come));
            let due =
                Recalled::from_iter(due.map(|awaited| (awaited.label, awaited.files.clone())));
            if due.is_empty() {
                continue;
            }
            let id = entry.id();
            for awaited in &mut self.memos.awaited {
                if awaited.dataset == name
                    && may_stand_for(self.rules, &entry.owner, &awaited.owner)
                    && due.contains_key(&awaited.label)
                {
                    awaited.made_in = Some(id.clone());
                    if awaited.contest == Contest::Ended {
                        awaited.contest = Contest::Open;
                    }
                }
            }
            self.repeat_withdrawals(&name, due);
        }
    }

    /// The withdrawn names to which no sheet may give further reads of a data set yet.
    pub(super) fn contested_names(&self, entry: &Entry) -> BTreeSet<NameHash> {
        let id = std::cell::LazyCell::new(|| entry.id());
        let open = self.memos.awaited.iter().filter(|awaited| {
            awaited.contest == Contest::Open && awaited.made_in.as_ref() == Some(&*id)
        });
        open.map(|awaited| awaited.label).collect()
    }

    /// Follows a sheet that has come on record.
    pub(super) fn end_contests(&mut self, name: &str) {
        let Some(entry) = self.datasets.get(name) else { return };
        let id = std::cell::LazyCell::new(|| entry.id());
        for awaited in &mut self.memos.awaited {
            if awaited.contest == Contest::Open && awaited.made_in.as_ref() == Some(&*id) {
                awaited.contest = Contest::Ended;
            }
        }
    }

    /// Refuses a job that would be accepted together with the adoption of this data set, and so could not wait for it.
    pub fn check_may_be_adopted_by_job(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let Some(entry) = self.growing_input(spec) else { return Ok(()) };
        if self.awaited_by(entry).next().is_none() {
            return Ok(());
        }
        let name = &entry.dataset.name;
        Err(Refusal::conflict(format!(
            "a sample was withdrawn from data:{name} before a restore, and only the hashes of the files \
             can show its reads; first run `sluice data adopt {name} FOLDER`, and then this job without --adopt"
        )))
    }

    /// Refuses to count reads that have both the name and a read group of a lost withdrawal.
    pub(super) fn check_nobody_is_awaited(
        &self,
        entry: &Entry,
        sheet: Option<&Sheet>,
    ) -> Result<(), Refusal> {
        let withdrawn = entry.persons.withdrawn_names();
        let mut sought = BTreeSet::new();
        for awaited in self.awaited_by(entry).filter(|awaited| !withdrawn.contains(&awaited.label))
        {
            let parts = awaited.files.iter().flat_map(|file| &file.parts);
            let groups = parts.filter(|(part, is_hers)| **is_hers && **part != FilePart::Rest);
            sought.extend(groups.map(|(part, _)| (*part, awaited.label)));
        }
        let files = if sought.is_empty() { &[][..] } else { &entry.dataset.files };
        let Some((file, sample)) = entry.persons.first_with_groups(files, sheet, &sought) else {
            return Ok(());
        };
        let name = &entry.dataset.name;
        Err(Refusal::conflict(format!(
            "{} has the name and the read group of a sample that was withdrawn from data:{name} before a \
             restore; if it is that sample's, run `sluice data withdraw {name} {sample}`, and otherwise \
             give it another name with a --sample-sheet",
            file.name
        )))
    }

    /// Follows a readmission.
    pub(super) fn forget_awaited(&mut self, name: &str, labels: &BTreeSet<NameHash>) {
        let Some(entry) = self.datasets.get(name) else { return };
        self.memos.awaited.retain(|awaited| {
            awaited.dataset != name
                || awaited.owner != entry.owner
                || !labels.contains(&awaited.label)
        });
    }

    fn repeat_withdrawals(&mut self, name: &str, mut recalled: Recalled) {
        if self.rules == Rules::Present {
            for files in recalled.values_mut() {
                *files = std::mem::take(files).into_iter().map(without_guess).collect();
            }
        }
        let files = &self.datasets[name].dataset.files;
        let recalled = by_hashes(recalled, files);
        let taken = names_of(&recalled, files);
        // Afterwards the table gives those reads no label, and the next changes must name them.
        self.remember_former_labels(name, &taken, &BTreeMap::new());
        self.change_persons(name, |persons, _, numbering| {
            persons.recall(&recalled, numbering);
            BTreeSet::new()
        });
        self.spare_late_files(name);
        let last_job = Some(JobId(self.last_job));
        self.datasets
            .entry(name.into())
            .and_modify(|entry| entry.last_job_before_consent = last_job);
        self.follow_withdrawals(name);
        self.keep_spared_members();
    }

    /// Spares the files that a recalled withdrawal is about to drop, and that were withheld ever since they came. Their members
    /// have no reads and no withdrawn lane, so they would be erased like those that a user drops. A lost output may have them.
    fn spare_late_files(&mut self, name: &str) {
        let Entry { persons, dataset, .. } = &self.datasets[name];
        let (barred, _) = persons.out_of_step(&dataset.files);
        let counted = barred.into_iter().map(|file| persons.counted_lanes_of_file(file));
        let late = counted.filter(|lanes| !lanes.intersects(persons.withdrawn_lanes()));
        let lanes = late.fold(Lanes::default(), |all, lanes| all.union(&lanes));
        self.spare_lanes(&lanes);
    }

    /// Follows the readmissions among a worker's memos that the log has lost. Those persons may stay withdrawn here, but a
    /// later output of that history may have their old pileups.
    pub(crate) fn spare_readmitted(&mut self, held: &[Memo]) {
        for memo in self.memos.forgotten(held) {
            if let Fact::Consent { owner, dataset, label, files: None } = memo.fact
                && let Some(entry) =
                    self.datasets.get(&dataset).filter(|entry| entry.owner == owner)
            {
                let lanes = entry.withdrawn_lanes_of(&[label].into());
                self.want_lanes(&lanes);
                self.spare_lanes(&lanes);
                self.keep_spared_members();
                self.change_persons(&dataset, |persons, _, numbering| {
                    persons.note_counted(|_, name| name == label, numbering)
                });
            }
        }
    }

    /// Follows a lost history in which the data set with this id had a sheet, or was relabelled. No withdrawal may go
    /// by what that has overruled.
    pub(crate) fn recall_sheet(&mut self, id: &str, was_relabelled: bool) {
        let mut entries = self.datasets.values();
        let Some(name) =
            entries.find(|entry| entry.id() == id).map(|entry| entry.dataset.name.clone())
        else {
            return;
        };
        self.change_persons(&name, |persons, _, numbering| {
            match was_relabelled {
                true => persons.dispute_all(numbering),
                false => persons.note_sheet(),
            }
            BTreeSet::new()
        });
    }

    /// Drops and marks a data set's files as its table says, by an edit that no user has asked for. If it cannot be
    /// edited now, every job is still told to leave those reads out.
    pub(crate) fn follow_withdrawals(&mut self, name: &str) {
        if self.datasets.get(name).is_some_and(|entry| entry.persons.has_withdrawn_reads()) {
            self.follow_table(name);
        }
    }

    /// The same, also if the table has no withdrawn reads left.
    pub(super) fn follow_table(&mut self, name: &str) {
        let entry = &self.datasets[name];
        let (mut barred, mismarked) = entry.persons.out_of_step(&entry.dataset.files);
        // A data set cannot be empty.
        if barred.len() == entry.dataset.files.len() {
            barred.clear();
        }
        let remove = Vec::from_iter(barred.into_iter().map(|file| file.name.clone()));
        if remove.is_empty() && mismarked.is_empty() {
            return;
        }
        let request = entry.state();
        let edit = DatasetEdit {
            added: Dataset { name: name.into(), files: Vec::new(), copies: entry.dataset.copies },
            owner: entry.owner.clone(),
            edit: Edit { remove, replace: true },
            token: format!("recalled-{:x}", request.id().0),
            request,
            absences: Default::default(),
            consent: Some(ConsentChange { state: request, step: Step::Follow }),
        };
        if self.check_edit(&edit).is_ok() {
            self.edit_with_receipt(&edit);
        }
    }

    /// Has a job wait while a file of its input may turn out to have withdrawn reads.
    pub fn check_files_are_judged(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        entries.filter(|entry| self.must_judge_files(entry)).try_for_each(Entry::check_hashed)
    }

    /// Whether a file of this data set may have withdrawn reads that only its hash will show.
    pub fn must_judge_files(&self, entry: &Entry) -> bool {
        !entry.persons.withdrawn_names().is_empty() || self.awaited_by(entry).next().is_some()
    }
}
