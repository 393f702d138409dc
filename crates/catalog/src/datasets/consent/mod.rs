//! Withdrawals, readmissions and relabels, as edits of a data set.
//!
//! Each is worked out by the data set's table of [`Persons`](crate::persons::Persons), in one state of that table, and
//! is refused in any other. The edit changes the table, and then brings the files in step with it: a file whose lanes
//! are all withdrawn is dropped, and any other is added again with its new marks.

mod carrying;
mod descendants;
mod guesses;
mod paths;
mod readmissions;
mod recall;
mod recording;
mod uncounted;

pub use recording::Reads;

use crate::blobs::Hidden;
use crate::cohort::MemberKey;
use crate::persons::{Held, Persons, Ruling};
use crate::{DatasetEdit, Entry, MetaState, Rules};
use serde::{Deserialize, Serialize};
use sluice_protocol::{
    Consent, ContentHash, DataFile, DeclaredGroup, ExpiredOutput, Header, JobId, LabelRules, Lanes,
    MemberId, Memo, NamedBy, Preview, Program, Refusal, Relabel, Sheet, Withdraw, name_hash,
};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What an edit does to the table of persons.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConsentChange {
    /// The [`Entry::state`] that it was worked out in.
    state: ContentHash,
    step: Step,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Step {
    Withdraw {
        ruling: Ruling,
        /// The files that it drops or marks.
        files: BTreeSet<String>,
        /// See [`Withdraw::members`].
        members: BTreeMap<JobId, BTreeMap<MemberId, Vec<String>>>,
        #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
        forfeits: crate::cohort::Forfeits,
        /// The hidden outputs that it removes, also those that only share a file with its persons.
        #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
        expired: BTreeSet<JobId>,
    },
    Readmit(BTreeSet<String>),
    Relabel(Option<Sheet>),
    Describe(BTreeMap<String, Vec<DeclaredGroup>>),
    Carry {
        roll: Arc<sluice_protocol::Roll>,
        /// The files that its withdrawals drop or mark.
        files: BTreeSet<String>,
    },
    /// The table has changed by no user's request.
    Follow,
}

impl ConsentChange {
    /// The hashes of the names that it withdraws, perhaps again.
    pub(crate) fn withdrawn_labels(&self) -> Vec<u64> {
        match &self.step {
            Step::Withdraw { ruling, .. } => ruling.names().iter().copied().collect(),
            Step::Carry { roll, .. } => roll.withdrawn.iter().copied().collect(),
            _ => Vec::new(),
        }
    }

    pub(crate) fn check(&self, entry: &Entry) -> Result<(), Refusal> {
        entry.check_state(Some(self.state))
    }
}

impl Entry {
    /// Stands for its files, their order, and whose they are.
    pub fn state(&self) -> ContentHash {
        let files = (self.identity, self.dataset.files.len(), self.history.made.back());
        crate::hash_of(&(files, self.persons.revision()))
    }

    /// Leaves out the lanes that are only presumed to have reads, which no erasure should go by.
    fn withdrawn_lanes_of(&self, names: &BTreeSet<u64>) -> Lanes {
        let held = self.persons.lanes_of(names).into_values();
        let lanes =
            held.fold(Lanes::default(), |all, held| all.union(&held.own).union(&held.undivided));
        lanes.intersection(self.persons.withdrawn_lanes())
    }

    fn check_state(&self, state: Option<ContentHash>) -> Result<(), Refusal> {
        match state.is_none_or(|state| state == self.state()) {
            true => Ok(()),
            false => Err(Refusal::conflict(format!("{} {}", self.dataset.name, Consent::STALE))),
        }
    }
}

impl MetaState {
    /// What a request would do to a data set. The change is for an edit that removes the preview's dropped files, and
    /// may be made only if the preview has no unread files.
    pub fn plan_consent(
        &self,
        entry: &Entry,
        consent: &Consent,
    ) -> Result<(ConsentChange, Preview), Refusal> {
        let name = &entry.dataset.name;
        let (step, preview) = match consent {
            Consent::Withdraw(request) => {
                let mut request = request.clone();
                let files = entry.dataset.files.iter();
                let unreadable = files.filter(|file| request.unreadable.contains(&file.name));
                let counted = unreadable.filter(|file| self.has_counted_ungrouped(entry, file));
                request.ungrouped.extend(counted.map(|file| (file.name.clone(), true)));
                self.plan_withdrawal(entry, &request)?
            }
            Consent::Readmit(labels) => {
                // It may be repeated, as after a restore that has made it again by itself.
                let known = entry.persons.withdrawn_names() | &self.readmitted_names(entry);
                if let Some(label) = labels.iter().find(|label| !known.contains(&name_hash(label)))
                {
                    return Err(Refusal::not_found(format!(
                        "{label} is not withdrawn from {name}"
                    )));
                }
                let mut labels = labels.clone();
                labels.retain(|label| entry.persons.withdrawn_names().contains(&name_hash(label)));
                (Step::Readmit(labels), Preview::default())
            }
            Consent::Relabel(Relabel { sheet, state }) => {
                entry.check_state(*state)?;
                let dropped = entry.dropped().collect();
                let preview =
                    entry.persons.plan_relabel(&entry.dataset.files, sheet.as_ref(), &dropped)?;
                (Step::Relabel(sheet.clone()), preview)
            }
            Consent::Describe { state, headers } => {
                entry.check_state(Some(*state))?;
                (Step::Describe(headers.clone()), Preview::default())
            }
            Consent::Carry { state, roll } => {
                entry.check_state(Some(*state))?;
                self.plan_carrying(entry, roll)?
            }
        };
        let state = entry.state();
        Ok((ConsentChange { state, step }, Preview { state, ..preview }))
    }

    fn plan_withdrawal(
        &self,
        entry: &Entry,
        request: &Withdraw,
    ) -> Result<(Step, Preview), Refusal> {
        entry.check_state(request.state)?;
        self.check_room_for_memos(entry)?;
        if !request.is_confirmed {
            self.check_withdrawal_costs_nobody(entry, request)?;
        }
        let confirms_losses = request.is_confirmed && !request.is_carried;
        let mut request = request.clone();
        let names = BTreeSet::from_iter(request.labels.iter().map(|label| name_hash(label)));
        if let Some(job) = request.names_of {
            self.check_names_are_recorded(entry, job, &names)?;
            request.is_confirmed = true;
        }
        if !request.is_confirmed {
            self.check_no_sheet_is_pending(entry, &names)?;
        }
        let plan = entry.persons.plan_withdrawal(&entry.dataset.files, &request);
        // A file's header is read when it is hashed.
        let is_unread =
            |file: &DataFile| file.hash.is_none() && file.labels.header == Header::Unknown;
        if plan.is_err() && entry.dataset.files.iter().any(is_unread) {
            entry.check_hashed()?;
        }
        let (ruling, mut preview) = plan?;
        preview.exports = entry.links_lacking(&names);
        let files = &preview.dropped_files | &preview.kept_files;
        let taken = Vec::from_iter(entry.files_named(&files).into_values());
        // Only by its hash is a file known when it comes again.
        if !request.is_confirmed && taken.iter().any(|file| file.hash.is_none()) {
            entry.check_hashed()?;
        }
        preview.expired_outputs =
            self.expired_outputs(entry, &ruling, &request.labels, &taken, confirms_losses);
        let removed = preview.expired_outputs.iter().filter(|output| !output.holds.is_empty());
        let expired =
            removed.map(|output| output.job).filter(|_| self.rules == Rules::Present).collect();
        preview.members = self.delivered_members(&entry.dataset.name, &taken);
        let forfeits = match confirms_losses {
            true => self.forfeits(entry, &ruling, &preview.kept_files),
            false => Default::default(),
        };
        Ok((Step::Withdraw { ruling, files, members: request.members, forfeits, expired }, preview))
    }

    fn check_room_for_memos(&self, entry: &Entry) -> Result<(), Refusal> {
        if !Memo::has_room_for_consents(&self.memos.latest, &entry.owner) {
            return Err(Refusal::too_large(
                "the workers cannot remember any more withdrawals; take the files out with `sluice data \
                 drop`, and remove the outputs with `sluice data rm`",
            ));
        }
        Ok(())
    }

    /// The hidden outputs that a withdrawal of these files would remove, those that its erasure would wait for, and those of
    /// the data set's owner that it cannot judge.
    fn expired_outputs(
        &self,
        entry: &Entry,
        ruling: &Ruling,
        labels: &BTreeSet<String>,
        files: &[&DataFile],
        confirms_losses: bool,
    ) -> Vec<ExpiredOutput> {
        let held = LazyCell::new(|| {
            let mut after = Persons::clone(&entry.persons);
            after.withdraw(ruling, &mut { self.numbering });
            let withdrawn =
                |held: Held| held.own.union(&held.undivided).intersection(after.withdrawn_lanes());
            let held = after.lanes_of(ruling.names()).into_iter();
            BTreeMap::from_iter(held.map(|(name, held)| (name, withdrawn(held))))
        });
        // Nothing tells any more whose the lanes of a removed data set were.
        let recorded = LazyCell::new(|| {
            let tables = self.datasets.values().map(Entry::persons);
            tables.fold(Lanes::default(), |all, table| all.union(&table.lanes_of_files_after(0)))
        });
        let is_untraced = |hidden: &Hidden| {
            hidden.has_paths || !hidden.lanes.is_empty() && !hidden.lanes.intersects(&recorded)
        };
        let by_path = LazyCell::new(|| paths::LanesByPath::of(entry, files.iter().copied()));
        let keepers_for = |is_meant: &dyn Fn(&u64) -> bool| {
            let meant = held.iter().filter(|(name, _)| is_meant(name));
            self.hidden_keepers_of(&meant.flat_map(|(_, lanes)| lanes.iter()).collect())
        };
        // Only a repeat confirms such a loss, since no first withdrawal has told of it.
        let is_confirmed =
            |name: &u64| confirms_losses && entry.persons.withdrawn_names().contains(name);
        let keepers = LazyCell::new(|| keepers_for(&|_| true));
        let forfeited = LazyCell::new(|| keepers_for(&is_confirmed));
        let mut expired = Vec::new();
        for (job, hidden) in self.hidden_outputs() {
            let mut own = hidden.lanes.clone();
            if hidden.user == entry.owner && !hidden.paths.is_empty() {
                own = own.union(&by_path.at(&hidden.paths));
            }
            let is_held = |label: &&String| {
                held.get(&name_hash(label)).is_some_and(|lanes| lanes.intersects(&own))
            };
            let mut holds = BTreeSet::from_iter(labels.iter().filter(is_held).cloned());
            if holds.is_empty() && forfeited.contains(&job) {
                holds
                    .extend(labels.iter().filter(|label| is_confirmed(&name_hash(label))).cloned());
            }
            let delays_erasure = holds.is_empty() && keepers.contains(&job);
            if !holds.is_empty()
                || delays_erasure
                || hidden.user == entry.owner && is_untraced(hidden)
            {
                expired.push(ExpiredOutput {
                    job,
                    user: hidden.user.clone(),
                    kind: hidden.kind.clone(),
                    holds,
                    delays_erasure,
                });
            }
        }
        expired
    }

    /// One confirmation answers every question, so this one is put together with any other.
    fn check_withdrawal_costs_nobody(
        &self,
        entry: &Entry,
        request: &Withdraw,
    ) -> Result<(), Refusal> {
        let files = &entry.dataset.files;
        let confirmed = Withdraw { is_confirmed: true, ..request.clone() };
        let (ruling, preview) = entry.persons.plan_withdrawal(files, &confirmed)?;
        self.check_stores_can_divide(entry, &ruling, &preview.kept_files).map_err(
            |cost| match entry.persons.plan_withdrawal(files, request) {
                Ok(_) => cost,
                Err(other) => Refusal::conflict(format!("{}. Also, {}", cost.reason, other.reason)),
            },
        )
    }

    /// Refuses a job by which these names may stand for other reads than a withdrawal would take.
    fn check_names_are_recorded(
        &self,
        entry: &Entry,
        job: JobId,
        names: &BTreeSet<u64>,
    ) -> Result<(), Refusal> {
        let name = &entry.dataset.name;
        let record = self.jobs.get(&job).filter(|record| record.is_committed());
        let record =
            record.filter(|record| record.reads.lanes.intersects(entry.persons.present_lanes()));
        let is_by_headers = record.is_some_and(|record| {
            matches!(record.spec.program.labels.names, NamedBy::Files | NamedBy::Pool)
        });
        if record.is_some_and(|record| record.reads.has_recorded_names)
            || is_by_headers && names.iter().all(|name| entry.persons.goes_by_headers(*name))
        {
            return Ok(());
        }
        Err(Refusal::conflict(format!(
            "nobody was withdrawn, since the names of job {job} are not known to be those that are \
             recorded for data:{name}; if they are right, first run `sluice data relabel {name}` with \
             that job's --sample-sheet, or with --headers if it had none"
        )))
    }

    /// Refuses a withdrawal while an unfinished job may be about to record other lanes as those persons'.
    fn check_no_sheet_is_pending(
        &self,
        entry: &Entry,
        names: &BTreeSet<u64>,
    ) -> Result<(), Refusal> {
        let name = &entry.dataset.name;
        let would_change = |(job, record): &(&JobId, &crate::JobRecord)| {
            record.reads.sheet.as_ref().is_some_and(|sheet| {
                crate::dataset_names(&record.spec.inputs).any(|input| input == name)
                    && crate::cohort::may_write(&record.spec, &entry.owner)
                    && entry.persons.would_change(sheet, &entry.files_for(Some(**job)), names)
            })
        };
        match self.jobs.iter().find(would_change) {
            None => Ok(()),
            Some((job, _)) => Err(Refusal::conflict(format!(
                "nobody was withdrawn, since job {job} may have renamed them by its sample sheet; wait \
                 for it or cancel it"
            ))),
        }
    }

    /// Changes the table as an edit says. Returns the edit, with the files that get new marks.
    pub(crate) fn take_consent(
        &mut self,
        edit: &DatasetEdit,
        change: &ConsentChange,
    ) -> DatasetEdit {
        let name = &edit.added.name;
        match &change.step {
            Step::Withdraw { ruling, files, members, .. } => {
                self.remember_former_labels(name, files, members);
                self.change_persons(name, |persons, _, numbering| {
                    persons.withdraw(ruling, numbering)
                });
                self.remember_consents_again(name, ruling.names());
            }
            Step::Readmit(labels) => {
                self.change_persons(name, |persons, _, numbering| {
                    persons.readmit(labels, numbering)
                });
                let names = labels.iter().map(|label| name_hash(label)).collect();
                self.note_readmission(name, &names);
                self.forget_awaited(name, &names);
                self.remember_readmissions(name, &names);
            }
            Step::Carry { roll, files } => self.take_roll(name, roll, files),
            Step::Relabel(sheet) => self.relabel(name, sheet.as_ref()),
            Step::Describe(headers) => self.describe_files(name, headers),
            Step::Follow => {}
        }
        if self.rules == Rules::Present {
            self.trace_paths(name);
            // A lost history may have stored what this one has not.
            if change.step != Step::Follow {
                self.spare_needless_marks(name);
            }
        }
        let mut edit = edit.clone();
        if let Some(entry) = self.datasets.get_mut(name) {
            entry.last_job_before_consent = Some(JobId(self.last_job));
            let (_, mismarked) = entry.persons.out_of_step(&entry.dataset.files);
            let dropped = BTreeSet::from_iter(&edit.edit.remove);
            let staying = mismarked.into_iter().filter(|file| !dropped.contains(&file.name));
            edit.added.files.extend(staying.cloned());
        }
        edit
    }

    fn relabel(&mut self, name: &str, sheet: Option<&Sheet>) {
        let mut moved = Default::default();
        let rules = self.rules();
        self.change_persons(name, |persons, entry, numbering| {
            let news;
            (moved, news) = persons.relabel(&entry.dataset.files, sheet, rules, numbering);
            news
        });
        for record in self.jobs.values_mut().filter(|record| record.reads.lanes.intersects(&moved))
        {
            Arc::make_mut(&mut record.reads).has_recorded_names = false;
        }
        self.note_moved_lanes(&moved, |_, _| true);
        if !moved.is_empty() {
            self.note_relabel(name);
        }
        self.end_contests(name);
        let id = self.datasets.get(name).map(Entry::id);
        self.remember(id.map(sluice_protocol::Fact::Relabel));
    }

    pub(crate) fn describe_files(
        &mut self,
        name: &str,
        headers: &BTreeMap<String, Vec<DeclaredGroup>>,
    ) {
        let Some(entry) = self.datasets.get_mut(name) else { return };
        for file in entry.files_mut() {
            let header =
                headers.get(&file.name).map(|groups| self.rules.keep_of(Header::of(groups)));
            if let (Header::Unknown, Some(header))
            | (Header::Samples(_), Some(header @ Header::Groups(_))) =
                (&file.labels.header, header)
            {
                file.labels.header = header;
            }
        }
        self.record_files(name);
    }

    /// The members that these files have in each delivered version whose output is kept.
    fn delivered_members(
        &self,
        name: &str,
        files: &[&DataFile],
    ) -> BTreeMap<JobId, BTreeSet<MemberId>> {
        let keys = BTreeSet::from_iter(files.iter().filter_map(|file| MemberKey::of(file)));
        let mut all = BTreeMap::new();
        for &job in self.jobs.keys().filter(|job| self.remembers_unrecorded_version(**job)) {
            let version = self.version_of(job).filter(|(store, _)| store.dataset == name);
            let Some((store, version)) = version else { continue };
            let members = store.batches().iter().flat_map(|batch| batch.files());
            let members = members
                .filter(|(member, key)| keys.contains(key) && version.members.contains(*member));
            all.insert(job, BTreeSet::from_iter(members.map(|(member, _)| member)));
        }
        all.retain(|_, members| !members.is_empty());
        all
    }

    /// The rules under which a program would read these data sets now, if its sheet is on record.
    pub fn label_rules<'a>(
        &self,
        program: &Program,
        datasets: impl IntoIterator<Item = &'a String>,
    ) -> Arc<LabelRules> {
        let mut rules = program.labels.as_submitted();
        for entry in datasets.into_iter().filter_map(|name| self.datasets.get(name)) {
            rules.withdrawn.extend(entry.persons.withdrawn_names());
            rules.files.extend(entry.persons.rules());
            if self.rules() == Rules::Present {
                entry.persons.complete_rules(&mut rules.files);
            }
        }
        rules.into()
    }

    /// Has all erased that a user's own request has withdrawn, besides the lanes that were withdrawn `before`. A repeat
    /// also erases those of its names.
    pub(crate) fn erase_for_consent(&mut self, name: &str, change: &ConsentChange, before: &Lanes) {
        if let Step::Withdraw { forfeits, expired, .. } = &change.step {
            self.forfeit(forfeits);
            self.remove_hidden(expired);
        }
        let Some(entry) = self.datasets.get(name).filter(|_| change.step != Step::Follow) else {
            return;
        };
        let names = BTreeSet::from_iter(change.withdrawn_labels());
        let new = entry.withdrawn_lanes_of(entry.persons.withdrawn_names()).difference(before);
        let lanes = entry.withdrawn_lanes_of(&names).union(&new);
        // A member that was made while those were withheld has none of them, but has their file's name and header.
        let of_files = entry.persons.lanes_of_barred_files_with(&lanes);
        let empty = of_files.difference(entry.persons.withdrawn_lanes());
        for store in self.stores.values_mut().filter(|store| store.dataset == name) {
            store.withdraw_lanes(&empty);
        }
        if !names.is_empty() || !lanes.is_empty() {
            self.erase_withdrawn(&lanes);
        }
    }

    /// Has the blocks deleted of the uploads that an edit has left out.
    pub(crate) fn discard_withdrawn_uploads(&mut self, DatasetEdit { added, .. }: &DatasetEdit) {
        let has_withdrawals = |entry: &&Entry| !entry.persons.withdrawn_names().is_empty();
        let Some(entry) = self.datasets.get(&added.name).filter(has_withdrawals) else { return };
        let present = entry.files_named(added.files.iter().map(|file| &file.name));
        let left_out = added
            .files
            .iter()
            .filter(|file| present.get(&file.name).is_none_or(|other| other.hash != file.hash));
        self.blobs.remove_files(&Vec::from_iter(left_out.cloned()));
    }
}
