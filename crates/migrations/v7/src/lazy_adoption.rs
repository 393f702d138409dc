//! Data sets that are adopted lazily: they gain their files as the workers list them, and their
//! hashes later still.

use super::limits::{MAX_LAZY_FILES, MAX_NOTED_DIFFERENCES, MAX_REMEMBERED_READERS};
use super::{Change, Entry, MetaState, Origin, dataset_names, hash_of};
use crate::protocol::encoding::since;
use crate::protocol::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LazyAdoption {
    pub folder: String,
    pub options: AdoptOptions,
    pub by_operator: bool,
    pub answered: BTreeSet<String>,
    pub state: AdoptionState,
    #[serde(with = "since::Field::<7>")]
    pub edited: Option<Edited>,
    #[serde(with = "since::Field::<7>")]
    pub in_part: BTreeSet<String>,
}

impl LazyAdoption {
    pub fn has_heard_all_of(&self, worker: &str) -> bool {
        self.answered.contains(worker) && !self.in_part.contains(worker)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edited {
    pub identity: ContentHash,
    pub files: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdoptionState {
    Growing,
    Sealed,
    Failed(String),
}

pub type Listings = BTreeMap<String, Vec<FoundFile>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a change holds its step in a box")]
pub enum AdoptionStep {
    Begin { name: String, owner: String, token: String, adoption: LazyAdoption },
    Listed(ContentHash, Listings),
    Seal(ContentHash),
    Fail(ContentHash, String),
    Close(ContentHash),
    Hashed(Vec<(String, HashedCopy)>),
    Read(JobId, Vec<(u32, String)>),
    Without((ContentHash, Absent)),
    ListedInPart(ContentHash, Listings),
}

#[must_use]
pub struct Supposed(pub Option<(String, Option<Entry>)>);

impl Entry {
    pub fn adopted_as(&self) -> ContentHash {
        let edited = self.adoption.as_ref().and_then(|adoption| adoption.edited);
        edited.map_or(self.identity, |edited| edited.identity)
    }

    pub fn narrow_adoption(&mut self, places: impl Iterator<Item = usize>) {
        let (Some(adoption), files) = (&mut self.adoption, &self.dataset.files) else { return };
        let unedited = Edited { identity: self.identity, files: files.len() };
        let edited = adoption.edited.get_or_insert(unedited);
        for place in Vec::from_iter(places.filter(|place| *place < edited.files)) {
            Arc::make_mut(&mut adoption.options.only).remove(&files[place].name);
            edited.files -= 1;
        }
        if edited.files == 0 {
            self.adoption = None;
        }
    }

    pub fn is_growing(&self) -> bool {
        self.adoption.as_ref().is_some_and(|it| it.state == AdoptionState::Growing)
    }

    pub fn failure(&self) -> Option<&String> {
        match &self.adoption.as_ref()?.state {
            AdoptionState::Failed(reason) => Some(reason),
            _ => None,
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.adoption.is_some()
            || self.unsettled_files().any(|file| !file.unproved.copies.is_empty())
    }

    pub fn unsettled_files(&self) -> impl Iterator<Item = &DataFile> {
        let present = if self.totals().unsettled > 0 { &self.dataset.files[..] } else { &[] };
        present
            .iter()
            .chain(self.retired_files())
            .filter(|file| file.unproved != Default::default())
    }

    pub fn check_whole(&self) -> Result<(), Refusal> {
        let name = &self.dataset.name;
        match self.failure() {
            Some(reason) => Err(Refusal::failed(format!("{name} was not adopted: {reason}"))),
            None if self.is_growing() => Err(Refusal::unavailable(
                format!("{name} is still being adopted; `sluice data ls` says what it waits for"),
                SESSION_TIMEOUT,
            )),
            None => Ok(()),
        }
    }

    fn mark_for_readers(&self) -> Option<ContentHash> {
        Some(hash_of(&self.id()))
    }

    fn take_listings(&mut self, listings: &Listings, are_whole: bool) {
        let is_growing = self.is_growing();
        let Some(adoption) = self.adoption.as_mut() else { return };
        let (by_operator, mut found) = (adoption.by_operator, BTreeMap::<_, Vec<_>>::new());
        let adopted = adoption.edited.map_or(usize::MAX, |edited| edited.files);
        for (worker, files) in listings.iter().filter(|it| !adoption.has_heard_all_of(it.0)) {
            files.iter().for_each(|it| found.entry(&it.name).or_default().push((worker, it)));
        }
        // By now somebody may be copying a file there, so a shorter one is only left out.
        let asked_again = adoption.in_part.clone();
        adoption.in_part.retain(|worker| !are_whole || !listings.contains_key(worker));
        for worker in listings.keys() {
            if adoption.answered.insert(worker.clone()) && !are_whole {
                adoption.in_part.insert(worker.clone());
            }
        }
        let add_copies = |file: &mut DataFile, mut copies: Vec<(&String, &FoundFile)>| {
            copies.retain(|(worker, copy)| {
                !was_listed_by(file, worker)
                    && (copy.bytes >= file.bytes || !asked_again.contains(*worker))
            });
            for (worker, copy) in copies {
                file.ids.extend(copy.id.clone().map(|id| (worker.clone(), id)));
                match copy.bytes == file.bytes {
                    true => file.unproved.copies.push((worker.clone(), copy.file.clone())),
                    false => file.unproved.differing.push(worker.clone()),
                }
            }
        };
        let files = self.files_mut();
        for file in files.iter_mut().take(adopted) {
            add_copies(file, found.remove(&file.name).unwrap_or_default());
        }
        for (name, copies) in found.into_iter().filter(|_| is_growing) {
            let (bytes, location) = (copies[0].1.bytes, Location::Adopted(Vec::new()));
            let mut file =
                DataFile { by_operator, ..DataFile::new(name.clone(), bytes, None, location) };
            add_copies(&mut file, copies);
            files.push(file);
        }
        if files.len() > MAX_LAZY_FILES {
            let reason = format!("it has over {MAX_LAZY_FILES} files; use `sluice data adopt`");
            self.stop_growing(AdoptionState::Failed(reason));
        }
    }

    fn do_without(&mut self, absent: &Absent) {
        if let Some(adoption) = self.adoption.as_ref().filter(|_| self.is_growing()) {
            self.absences.entry(adoption.folder.clone()).or_default().absorb(absent);
        }
    }

    fn stop_growing(&mut self, end: AdoptionState) {
        if let Some(LazyAdoption { state: state @ AdoptionState::Growing, .. }) = &mut self.adoption
        {
            *state = end;
        }
    }
}

pub fn was_listed_by(file: &DataFile, worker: &String) -> bool {
    file.adopted_copies().any(|(holder, _)| holder == worker)
        || file.unproved.differing.contains(worker)
        || file.unproved.rewritten.iter().any(|(holder, ..)| holder == worker)
}

fn prove(file: &mut DataFile, worker: String, copy: &HashedCopy, has_others: bool) {
    let HashedCopy { listed, found, bytes, hash, id, may_be_written } = copy;
    let real_path = file.ids.get(&worker).and_then(|id| id.real_path.clone());
    let with_link = id.clone().map(|id| crate::protocol::FileId { real_path, ..id });
    let before = with_link.and_then(|id| file.ids.insert(worker.clone(), id));
    let is_replaced = before.zip(id.as_ref()).is_some_and(|(old, new)| old.inode != new.inode);
    // What a copy held before it was written is lost. That is harmless if no job has counted it, and
    // another copy can vouch for what it holds now.
    let is_written = found.stamp.modified_ns() != listed.stamp.modified_ns()
        || (found != listed && (is_replaced || *may_be_written));
    // A full list may have lost the only job that read this copy. Old logs, whose hashes have no id,
    // took no account of that, and must replay as they did.
    let readers = &file.unproved.readers;
    let is_full = readers.len() >= MAX_REMEMBERED_READERS && id.is_some();
    let was_read = is_full || readers.iter().any(|(_, read)| *read == worker);
    let found = PlainFile { path: listed.path.clone(), ..*found };
    if *bytes != file.bytes || (is_written && (was_read || !has_others)) {
        file.unproved.differing.push(worker);
    } else if is_written && id.is_some() {
        // Hashes without an id are from old logs, in which such a copy did not wait.
        file.unproved.rewritten.push((worker, found, *hash));
    } else {
        compare(file, (worker, found, *hash));
    }
}

fn compare(file: &mut DataFile, (worker, copy, hash): (String, PlainFile, ContentHash)) {
    match &mut file.location {
        Location::Adopted(proved) if *file.hash.get_or_insert(hash) == hash => {
            proved.push((worker, copy))
        }
        _ => file.unproved.differing.push(worker),
    }
}

fn judge_rewritten(file: &mut DataFile) {
    let Unproved { copies, differing, rewritten, .. } = &mut file.unproved;
    if file.hash.is_some() {
        std::mem::take(rewritten).into_iter().for_each(|copy| compare(file, copy));
    } else if copies.is_empty() {
        differing.extend(rewritten.drain(..).map(|(worker, ..)| worker));
    }
}

impl MetaState {
    pub fn check_step(&self, step: &AdoptionStep) -> Result<(), Refusal> {
        let AdoptionStep::Begin { name, owner, token, adoption } = step else { return Ok(()) };
        let Some(entry) = self.added_by(name, token)? else {
            return self.receipts.check_new_dataset((name, owner), token, true);
        };
        let is_same = |it: &LazyAdoption| {
            it.edited.is_some()
                || (&it.folder, &it.options) == (&adoption.folder, &adoption.options)
        };
        entry.adoption.as_ref().is_none_or(is_same).then_some(()).ok_or(entry.token_conflict())
    }

    fn begun(&self, name: &str, owner: &str, token: &str, adoption: &LazyAdoption) -> Entry {
        let copies = if self.replays(5) { Copies::Exactly(2) } else { Copies::Default };
        let dataset = Dataset { name: name.into(), files: vec![], copies };
        let entry = Entry::new(dataset.into(), owner, Origin::Client { token: token.into() });
        // Its content is not known, so no job of an earlier data set may pass for one of its.
        let LazyAdoption { folder, options, .. } = adoption;
        let options = crate::earlier::hashes::adopt_options(options);
        let identity = hash_of(&(name, owner, token, folder, options, self.last_job));
        let absent =
            Some(Absent::from_roll_call(&adoption.options.roll_call)).filter(|all| !all.is_empty());
        let absences = absent.map(|absent| (folder.clone(), absent)).into_iter().collect();
        Entry { identity, absences, adoption: Some(adoption.clone()), ..entry }
    }

    pub fn suppose(&mut self, begin: &Change) -> Result<Supposed, Refusal> {
        self.check(begin)?;
        if let Change::Adoption(step) = begin
            && let AdoptionStep::Begin { name, owner, token, adoption } = &**step
            && self.added_by(name, token)?.is_none()
        {
            let entry = self.begun(name, owner, token, adoption);
            return Ok(Supposed(Some((name.clone(), self.datasets.insert(name.clone(), entry)))));
        }
        Ok(Supposed(None))
    }

    pub fn stop_supposing(&mut self, supposed: Supposed) {
        match supposed.0 {
            Some((name, Some(failed))) => _ = self.datasets.insert(name, failed),
            Some((name, None)) => _ = self.datasets.remove(&name),
            None => {}
        }
    }

    pub fn take_step(&mut self, step: &AdoptionStep) {
        match step {
            AdoptionStep::Begin { name, owner, token, adoption } => {
                self.add(self.begun(name, owner, token, adoption))
            }
            AdoptionStep::Listed(dataset, listings) => {
                self.with_adoption(dataset, |entry| entry.take_listings(listings, true))
            }
            AdoptionStep::ListedInPart(dataset, listings) => {
                self.with_adoption(dataset, |entry| entry.take_listings(listings, false))
            }
            AdoptionStep::Seal(dataset) => {
                self.with_adoption(dataset, |entry| entry.stop_growing(AdoptionState::Sealed))
            }
            AdoptionStep::Fail(dataset, reason) => self.with_adoption(dataset, |it| {
                it.stop_growing(AdoptionState::Failed(reason.clone()))
            }),
            AdoptionStep::Close(dataset) => self.with_adoption(dataset, |entry| {
                entry.adoption.take_if(|it| it.state == AdoptionState::Sealed);
            }),
            AdoptionStep::Without((dataset, absent)) => {
                self.with_adoption(dataset, |entry| entry.do_without(absent))
            }
            AdoptionStep::Hashed(copies) => self.take_hashes(copies),
            AdoptionStep::Read(job, copies) => self.note_reads(*job, copies),
        }
    }

    fn with_adoption(&mut self, dataset: &ContentHash, change: impl FnOnce(&mut Entry)) {
        let is_open = |it: &&mut Entry| it.adoption.is_some() && it.failure().is_none();
        let mut open = self.datasets.values_mut().filter(is_open);
        if let Some(entry) = open.find(|entry| entry.adopted_as() == *dataset) {
            let was_growing = entry.is_growing();
            change(entry);
            let (name, is_whole) = (entry.dataset.name.clone(), entry.check_whole().is_ok());
            self.review_readers(&name);
            self.survey_stores(&name);
            if was_growing && is_whole {
                self.finish_recalled_withdrawals(&name);
            }
        }
    }

    fn take_hashes(&mut self, copies: &[(String, HashedCopy)]) {
        let hashed = BTreeMap::from_iter(copies.iter().map(|(on, it)| ((on, &it.listed), it)));
        let find = |(worker, listed): &(String, PlainFile)| hashed.get(&(worker, listed)).copied();
        let has_any = |file: &DataFile| file.unproved.copies.iter().any(|it| find(it).is_some());
        let mut changed = Vec::new();
        for (name, entry) in self.datasets.iter_mut().filter(|it| it.1.kept_files().any(has_any)) {
            for file in entry.kept_files_mut() {
                let has_others = file.adopted_copies().nth(1).is_some();
                for copy in std::mem::take(&mut file.unproved.copies) {
                    match find(&copy) {
                        Some(hashed) => prove(file, copy.0, hashed, has_others),
                        None => file.unproved.copies.push(copy),
                    }
                }
                judge_rewritten(file);
            }
            changed.push(name.clone());
        }
        for name in &changed {
            self.review_readers(name);
            self.survey_stores(name);
        }
    }

    fn note_reads(&mut self, job: JobId, copies: &[(u32, String)]) {
        let Some(spec) = self.jobs.get(&job).map(|record| record.spec.clone()) else { return };
        let Ok(files) = self.input_of(job, &spec) else { return };
        // A name is not enough, since an edit may have given it to another file.
        let key = |file: &DataFile| (file.name.clone(), file.identity());
        let read = copies.iter().filter_map(|(at, on)| Some((key(files.get(*at as usize)?), on)));
        let read = BTreeMap::from_iter(read);
        for name in dataset_names(&spec.inputs) {
            let Some(entry) = self.datasets.get_mut(name) else { continue };
            let (mark, mut displaced) = (entry.mark_for_readers(), BTreeSet::new());
            for file in entry.kept_files_mut() {
                let Some(worker) = read.get(&key(file)) else { continue };
                let readers = &mut file.unproved.readers;
                readers.retain(|(other, _)| *other != job);
                readers.push((job, worker.to_string()));
                let excess = readers.len().saturating_sub(MAX_REMEMBERED_READERS);
                displaced.extend(readers.drain(..excess).map(|(job, _)| job));
            }
            for job in displaced {
                let Some(record) = self.jobs.get_mut(&job) else { continue };
                let marks = &mut record.fingerprint.datasets;
                marks.extend((!marks.contains(&mark)).then_some(mark));
            }
        }
    }

    pub fn note_night(&mut self, job: JobId, name: &str) {
        let entry = self.datasets.get(name).filter(|entry| entry.is_in_doubt() && !self.replays(6));
        if let Some((entry, record)) = entry.zip(self.jobs.get_mut(&job)) {
            let (marks, mark) = (&mut record.fingerprint.datasets, entry.mark_for_readers());
            marks.extend((!marks.contains(&mark)).then_some(mark));
        }
    }

    pub fn review_readers(&mut self, name: &str) {
        let Some(entry) = self.datasets.get_mut(name) else { return };
        if entry
            .unsettled_files()
            .all(|file| file.unproved.readers.is_empty() && file.difference().is_none())
        {
            return;
        }
        let (may_gain_copies, mark) = (entry.adoption.is_some(), entry.mark_for_readers());
        let marked = self.jobs.iter().filter(|it| it.1.fingerprint.datasets.contains(&mark));
        let mut displaced = Vec::from_iter(marked.map(|(job, _)| *job));
        let is_night = |job: &JobId| {
            self.jobs[job].end.as_ref().is_some_and(|(.., report)| report.store.is_some())
        };
        let mut nights = Vec::from_iter(displaced.iter().copied().filter(is_night));
        for file in entry.kept_files_mut() {
            let Some(difference) = file.difference() else {
                if file.unproved.copies.is_empty() && !may_gain_copies {
                    file.unproved.readers = Vec::new();
                }
                continue;
            };
            // Returns whether the job could be told of another.
            let mut tell = |job: &JobId, which: std::fmt::Arguments| {
                let end = self.jobs.get_mut(job).and_then(|record| record.end.as_mut());
                let Some((JobState::Committed, _, report)) = end else { return false };
                let has_room = report.differing_files.len() < MAX_NOTED_DIFFERENCES;
                if has_room {
                    let what = format!("{difference}, and this job {which}");
                    report.differing_files.insert(file.name.clone(), what);
                }
                has_room
            };
            let is_full = file.unproved.readers.len() >= MAX_REMEMBERED_READERS;
            let unlisted = if is_full { &mut displaced } else { &mut nights };
            unlisted.retain(|job| tell(job, format_args!("may have read either copy")));
            for (job, worker) in &file.unproved.readers {
                tell(job, format_args!("read the copy on {worker}"));
            }
        }
    }

    pub fn growing_input(&self, spec: &JobSpec) -> Option<&Entry> {
        let mut entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        entries.find(|entry| entry.is_growing())
    }

    pub fn check_countable(&self, job: Option<JobId>, spec: &JobSpec) -> Result<(), Refusal> {
        let growing = self.growing_input(spec).map(|entry| &entry.dataset.name);
        for name in dataset_names(&spec.inputs) {
            let entry = self.entry(name)?;
            if Some(name) != growing {
                entry.check_whole()?;
            }
            if entry.unsettled_files().next().is_some()
                && let Some(difference) = entry.files_for(job).iter().find_map(|it| it.difference())
            {
                return Err(Refusal::conflict(format!(
                    "{difference}; mend or delete the wrong copy, and then adopt the file again \
                     with `sluice data add {name} --replace --adopt FOLDER FILE`"
                )));
            }
        }
        Ok(())
    }
}
