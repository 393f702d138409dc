//! Data sets that are adopted lazily: they gain their files as the workers list them, and their
//! hashes later still.
//!
//! ```text
//! Begin ─► Listed, as workers come ─► Seal ─► Listed, with further copies only ─► Close
//!                                 └─► Fail
//! ```
//!
//! Files are only appended, so every leader numbers them alike. A job can start on such a data set,
//! but cannot commit before the seal says that no file is missing. Each copy is
//! [unproved](Unproved) until it has been hashed.

use crate::Rules;
use crate::bounds::limits::{MAX_LAZY_FILES, MAX_NOTED_DIFFERENCES, MAX_REMEMBERED_READERS};
use crate::files::copies::counts_as_copy;
use crate::files::reject_copy;
use crate::{Change, Entry, MetaState, Origin, dataset_names, hash_of};
use serde::{Deserialize, Serialize};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A lazy adoption that may still hear from workers, or that has failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LazyAdoption {
    pub folder: String,
    pub options: AdoptOptions,
    /// Whether the data set's owner asked as an operator, who may read all of the workers' roots.
    pub by_operator: bool,
    /// The workers whose listings are in the data set.
    pub answered: BTreeSet<String>,
    pub state: AdoptionState,
    /// Set by the first edit of the data set.
    pub edited: Option<Edited>,
    /// Those that have answered, but may have further copies on a disk that is away.
    pub in_part: BTreeSet<String>,
}

impl LazyAdoption {
    pub fn has_heard_all_of(&self, worker: &str) -> bool {
        self.answered.contains(worker) && !self.in_part.contains(worker)
    }
}

/// What an adoption must know in order to go on beside edits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edited {
    /// The data set's identity before them, by which the steps go on naming it.
    identity: ContentHash,
    /// How many of the adopted files are left. They come before all that edits have added.
    files: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdoptionState {
    Growing,
    Sealed,
    /// The data set is kept only to give this reason, and another may take its name.
    Failed(String),
}

/// The files that each of some workers has found.
pub type Listings = BTreeMap<String, Vec<FoundFile>>;

/// One step of a lazy adoption. Those that follow `Begin` name the data set by its identity, so that
/// none can reach a later data set of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
#[allow(clippy::large_enum_variant, reason = "a change holds its step in a box")]
pub enum AdoptionStep {
    /// Adds a data set without files, unless its name is taken.
    Begin { name: String, owner: String, token: String, adoption: LazyAdoption },
    /// Takes in some workers' listings.
    Listed(ContentHash, Listings),
    /// The data set has all of its files.
    Seal(ContentHash),
    /// It never will, for this reason.
    Fail(ContentHash, String),
    /// No more workers are asked.
    Close(ContentHash),
    /// These workers have hashed these copies, of whichever data sets.
    Hashed(Vec<(String, HashedCopy)>),
    /// A job is about to commit. It has read these of its files, by their numbers, from these workers.
    Read(JobId, Vec<(u32, String)>),
    /// Takes in listings that may lack files, so that their workers are asked again.
    ListedInPart(ContentHash, Listings),
}

/// The name of a data set that is only supposed to exist, and what had that name before.
#[must_use]
pub struct Supposed(Option<(String, Option<Entry>)>);

impl Entry {
    /// What the steps of its adoption call it.
    pub fn adopted_as(&self) -> ContentHash {
        let edited = self.adoption.as_ref().and_then(|adoption| adoption.edited);
        edited.map_or(self.identity, |edited| edited.identity)
    }

    /// An edit is about to take out the files in these places. A worker that answers only later may have
    /// them as they were, so it is asked only about the others.
    pub(crate) fn narrow_adoption(&mut self, places: impl Iterator<Item = usize>) {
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

    /// Whether it may yet gain files.
    pub fn is_growing(&self) -> bool {
        self.adoption.as_ref().is_some_and(|it| it.state == AdoptionState::Growing)
    }

    /// Why its adoption has failed, if it has.
    pub fn failure(&self) -> Option<&String> {
        match &self.adoption.as_ref()?.state {
            AdoptionState::Failed(reason) => Some(reason),
            _ => None,
        }
    }

    /// Whether copies of its files may yet be found to differ.
    pub fn is_in_doubt(&self) -> bool {
        self.adoption.is_some()
            || self.unsettled_files().any(|file| !file.unproved.copies.is_empty())
    }

    /// Those of its kept files that have copies which are not known to be equal.
    pub fn unsettled_files(&self) -> impl Iterator<Item = &DataFile> {
        let retired = self.retired_files().filter(|file| file.unproved != Unproved::default());
        self.unsettled_present_files().chain(retired)
    }

    /// How many of its files are those of its lazy adoption. They come first.
    pub(crate) fn lazily_adopted(&self) -> usize {
        let edited = self.adoption.as_ref().and_then(|adoption| adoption.edited);
        edited.map_or(self.dataset.files.len(), |edited| edited.files)
    }

    /// Refuses what needs all of its files.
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

    /// What a job's fingerprint gains when one of these files has no more room to list it as a reader.
    fn mark_for_readers(&self) -> Option<ContentHash> {
        Some(hash_of(&self.id()))
    }

    fn take_listings(&mut self, listings: &Listings, are_whole: bool, rules: Rules) {
        let is_growing = self.is_growing();
        let is_counted = self.has_been_counted;
        let adopted = self.lazily_adopted();
        let Some(adoption) = self.adoption.as_mut() else { return };
        let declared_copies = adoption.options.copies.unwrap_or_default();
        let (by_operator, mut found) = (adoption.by_operator, BTreeMap::<_, Vec<_>>::new());
        for (worker, files) in listings.iter().filter(|it| !adoption.has_heard_all_of(it.0)) {
            files.iter().for_each(|it| found.entry(&it.name).or_default().push((worker, it)));
        }
        let asked_again = adoption.in_part.clone();
        adoption.in_part.retain(|worker| !are_whole || !listings.contains_key(worker));
        for worker in listings.keys() {
            if adoption.answered.insert(worker.clone()) && !are_whole {
                adoption.in_part.insert(worker.clone());
            }
        }
        let add_copies = |file: &mut DataFile, copies: Vec<(&String, &FoundFile)>| {
            for (worker, copy) in copies {
                if was_listed_by(file, worker, &copy.file) || !counts_as_copy(file, worker, copy) {
                    continue;
                }
                file.ids.extend(copy.id.clone().map(|id| (worker.clone(), id)));
                if copy.bytes == file.bytes {
                    file.unproved.forget_left_out(worker);
                    file.unproved.copies.push((worker.clone(), copy.file.clone()));
                } else {
                    // By now somebody may be copying the file there.
                    let may_be_unfinished = copy.bytes < file.bytes && asked_again.contains(worker);
                    reject_copy(
                        file,
                        worker.clone(),
                        copy.file.clone(),
                        is_counted || may_be_unfinished,
                    );
                    if may_be_unfinished && rules == Rules::Present {
                        file.unproved.unfinished.push(worker.clone());
                    }
                }
            }
        };
        let files = self.files_mut();
        for file in files.iter_mut().take(adopted) {
            add_copies(file, found.remove(&file.name).unwrap_or_default());
        }
        for (name, copies) in found.into_iter().filter(|_| is_growing) {
            let (bytes, location) = (copies[0].1.bytes, Location::Adopted(Vec::new()));
            let mut file = DataFile {
                by_operator,
                declared_copies,
                ..DataFile::new(name.clone(), bytes, None, location)
            };
            add_copies(&mut file, copies);
            files.push(file);
        }
        if files.len() > MAX_LAZY_FILES {
            let reason = format!("it has over {MAX_LAZY_FILES} files; use `sluice data adopt`");
            self.stop_growing(AdoptionState::Failed(reason));
        }
    }

    /// The first of a seal and a failure stands, since a job may have acted on it.
    fn stop_growing(&mut self, end: AdoptionState) {
        if let Some(LazyAdoption { state: state @ AdoptionState::Growing, .. }) = &mut self.adoption
        {
            *state = end;
        }
    }
}

/// Whether a worker's copy of a file is known, whatever has been found of it. One that was left out is looked at
/// again once it has changed.
pub fn was_listed_by(file: &DataFile, worker: &String, copy: &PlainFile) -> bool {
    file.adopted_copies().any(|(holder, _)| holder == worker)
        || file.unproved.differing.contains(worker)
        || file.unproved.rewritten.iter().any(|(holder, ..)| holder == worker)
        || file.unproved.left_out.iter().any(|(holder, other)| holder == worker && other == copy)
}

impl MetaState {
    pub(crate) fn check_step(&self, step: &AdoptionStep) -> Result<(), Refusal> {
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

    /// The data set that an adoption begins with.
    fn begun(&self, name: &str, owner: &str, token: &str, adoption: &LazyAdoption) -> Entry {
        let dataset = Dataset { name: name.into(), files: vec![], copies: Copies::Default };
        let entry = Entry::new(dataset.into(), owner, Origin::Client { token: token.into() });
        // Its content is not known, so no job of an earlier data set may pass for one of its.
        let LazyAdoption { folder, options, .. } = adoption;
        let options = crate::bounds::request_hashes::adopt_options(options);
        let identity = hash_of(&(name, owner, token, folder, options, self.last_job));
        let absent =
            Some(Absent::from_roll_call(&adoption.options.roll_call)).filter(|all| !all.is_empty());
        let absences = absent.map(|absent| (folder.clone(), absent)).into_iter().collect();
        Entry { identity, absences, adoption: Some(adoption.clone()), ..entry }
    }

    /// Puts the data set that a change would begin in the catalog, so that a job on it can be judged.
    /// It must be withdrawn before anything else happens.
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

    pub(crate) fn take_step(&mut self, step: &AdoptionStep) {
        let rules = self.rules();
        match step {
            AdoptionStep::Begin { name, owner, token, adoption } => {
                self.add(self.begun(name, owner, token, adoption))
            }
            AdoptionStep::Listed(dataset, listings) => {
                self.with_adoption(dataset, |entry| entry.take_listings(listings, true, rules))
            }
            AdoptionStep::ListedInPart(dataset, listings) => {
                self.with_adoption(dataset, |entry| entry.take_listings(listings, false, rules))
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
            entry.declare_listed_copies();
            let (name, is_whole) = (entry.dataset.name.clone(), entry.check_whole().is_ok());
            self.record_files(&name);
            self.review_readers(&name);
            self.survey_stores(&name);
            if was_growing && is_whole {
                self.follow_withdrawals(&name);
            }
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

    /// A night has committed. Its store does not say from which copies it was filled.
    pub(crate) fn note_night(&mut self, job: JobId, name: &str) {
        let entry = self.datasets.get(name).filter(|entry| entry.is_in_doubt());
        if let Some((entry, record)) = entry.zip(self.jobs.get_mut(&job)) {
            let (marks, mark) = (&mut record.fingerprint.datasets, entry.mark_for_readers());
            marks.extend((!marks.contains(&mark)).then_some(mark));
        }
    }

    /// Tells the committed readers of a data set which of their files have copies that differ, and
    /// forgets the readers of files that can no longer turn out to have any.
    pub(crate) fn review_readers(&mut self, name: &str) {
        let Some(entry) = self.datasets.get_mut(name) else { return };
        let has_needless_readers = |file: &DataFile| {
            !file.unproved.readers.is_empty()
                && file.unproved.copies.is_empty()
                && file.difference().is_none()
        };
        if entry.adoption.is_none() && entry.unsettled_files().any(has_needless_readers) {
            let settled = entry.kept_files_mut().filter(|file| has_needless_readers(file));
            settled.for_each(|file| file.unproved.readers = Vec::new());
        }
        if entry.unsettled_files().all(|file| file.difference().is_none()) {
            return;
        }
        let mark = entry.mark_for_readers();
        let marked = self.jobs.iter().filter(|it| it.1.fingerprint.datasets.contains(&mark));
        let mut displaced = Vec::from_iter(marked.map(|(job, _)| *job));
        let is_night = |job: &JobId| {
            self.jobs[job].end.as_ref().is_some_and(|(.., report)| report.store.is_some())
        };
        let mut nights = Vec::from_iter(displaced.iter().copied().filter(is_night));
        for file in entry.unsettled_files() {
            let Some(difference) = file.difference() else { continue };
            // Returns whether the job could be told of another.
            let mut tell = |job: &JobId, which: std::fmt::Arguments| {
                let end = self.jobs.get_mut(job).and_then(|record| record.end.as_mut());
                let Some((JobState::Committed, _, report)) = end else { return false };
                let has_room = report.differing_files.len() < MAX_NOTED_DIFFERENCES
                    || report.differing_files.contains_key(&file.name);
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

    /// The data set among these inputs that may yet gain files. A job has one at most.
    pub fn growing_input(&self, spec: &JobSpec) -> Option<&Entry> {
        let mut entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        entries.find(|entry| entry.is_growing())
    }

    /// Refuses input that a job could only count by guessing, or by leaving some of it out.
    pub fn check_countable(&self, job: Option<JobId>, spec: &JobSpec) -> Result<(), Refusal> {
        let growing = self.growing_input(spec).map(|entry| &entry.dataset.name);
        for name in dataset_names(&spec.inputs) {
            let entry = self.entry(name)?;
            entry.check_links_known()?;
            if Some(name) != growing {
                entry.check_whole()?;
            }
            self.check_copies_of(entry, job)?;
        }
        Ok(())
    }

    /// Refuses a job whose data sets have a file of which two versions are known.
    pub fn check_copies_agree(&self, job: Option<JobId>, spec: &JobSpec) -> Result<(), Refusal> {
        dataset_names(&spec.inputs)
            .try_for_each(|name| self.check_copies_of(self.entry(name)?, job))
    }

    fn check_copies_of(&self, entry: &Entry, job: Option<JobId>) -> Result<(), Refusal> {
        let stops_jobs = match self.rules() {
            Rules::Version8 => DataFile::is_disputed,
            Rules::Present => DataFile::has_rival,
        };
        if entry.unsettled_files().any(stops_jobs)
            && let Some(file) = entry.files_for(job).into_iter().find(|file| stops_jobs(file))
            && let Some(difference) = file.difference()
        {
            let name = &entry.dataset.name;
            let if_archived = match file.is_disputed() {
                true => String::new(),
                false => format!(
                    "; if it is archived, `sluice data confirm-content {name} FILE` keeps the counted content"
                ),
            };
            return Err(Refusal::conflict(format!(
                "{difference}; mend or delete the wrong copy, and then adopt the file again \
                 with `sluice data add {name} --replace --adopt FOLDER FILE`{if_archived}"
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(meta: &mut MetaState, step: AdoptionStep) {
        meta.apply(&Change::Adoption(step.into()));
    }

    fn inode(inode: u64) -> FileId {
        FileId { machine: None, device: 0, inode, born_ns: None, real_path: None }
    }

    fn stamped(changed_ns: i64, modified_ns: i64) -> PlainFile {
        PlainFile {
            path: String::new(),
            stamp: Stamp::File { changed_ns, modified_ns, inode: None },
        }
    }

    /// A sealed data set, whose one file is on the workers `a` and `b`.
    fn sealed() -> MetaState {
        let (mut meta, state) = (MetaState::default(), AdoptionState::Growing);
        let (folder, options, by_operator, answered, owner, token) = Default::default();
        let adoption = LazyAdoption {
            folder,
            options,
            by_operator,
            answered,
            state,
            edited: None,
            in_part: BTreeSet::new(),
        };
        take(&mut meta, AdoptionStep::Begin { name: "reads".into(), owner, token, adoption });
        let (name, bytes, hash, file) = Default::default();
        let found = FoundFile {
            local_disk: None,
            name,
            bytes,
            hash,
            file,
            id: Some(inode(1)),
            inspection: Default::default(),
        };
        let listings = ["a", "b"].map(|worker| (worker.into(), vec![found.clone()]));
        let dataset = meta.datasets["reads"].identity;
        take(&mut meta, AdoptionStep::Listed(dataset, listings.into()));
        take(&mut meta, AdoptionStep::Seal(dataset));
        meta
    }

    #[test]
    fn a_failure_that_was_proposed_behind_the_seal_changes_nothing() {
        let mut meta = sealed();
        let late = AdoptionStep::Fail(meta.datasets["reads"].identity, "late".into());
        take(&mut meta, late);
        assert_eq!(meta, sealed());
    }

    #[test]
    fn every_job_is_told_of_a_copy_that_differs_however_many_have_read_the_file() {
        let (mut meta, last) = (sealed(), MAX_REMEMBERED_READERS as u64 + 2);
        let spec = |job: JobId| {
            let inputs = vec![Input::Dataset("reads".into())];
            JobSpec::new(job.to_string(), Program::new("sort", ""), inputs)
        };
        for job in (1..=last).map(JobId) {
            meta.apply(&Change::Submit { spec: spec(job).into(), unix_ms: 0 });
            take(&mut meta, AdoptionStep::Read(job, vec![(0, "a".into())]));
            meta.end(job, &crate::Ending::Committed(vec![]), &JobReport::default(), 0, &None);
        }
        for worker in ["a", "b"] {
            let (listed, found, bytes, inspection) = Default::default();
            let (hash, id) = (ContentHash::of(worker.as_bytes()), Some(inode(1)));
            let copy = HashedCopy { listed, found, bytes, hash, id, inspection };
            take(&mut meta, AdoptionStep::Hashed(vec![(worker.into(), copy)]));
        }
        for (job, record) in &meta.jobs {
            assert_eq!(record.end.as_ref().unwrap().2.differing_files.len(), 1, "job {job}");
            assert_eq!(meta.repeated_job(&spec(*job)), Ok(Some(*job)));
        }
        assert_eq!(meta.jobs.len() as u64, last);
    }

    /// Job 1 reads one copy, and more jobs than are remembered read the other. The first is then found
    /// to have been written. Returns how many differing files job 1 is told of.
    fn differing_after_many_readers() -> usize {
        let mut meta = sealed();
        for job in (1..=MAX_REMEMBERED_READERS as u64 + 1).map(JobId) {
            let inputs = vec![Input::Dataset("reads".into())];
            let spec = JobSpec::new(job.to_string(), Program::new("sort", ""), inputs);
            meta.apply(&Change::Submit { spec: spec.into(), unix_ms: 0 });
            let worker = if job == JobId(1) { "a" } else { "b" };
            take(&mut meta, AdoptionStep::Read(job, vec![(0, worker.into())]));
            meta.end(job, &crate::Ending::Committed(vec![]), &JobReport::default(), 0, &None);
        }
        for (worker, modified_ns) in [("a", 1), ("b", 0)] {
            let (listed, bytes, hash, inspection) = Default::default();
            let (found, id) = (stamped(0, modified_ns), Some(inode(1)));
            let copy = HashedCopy { listed, found, bytes, hash, id, inspection };
            take(&mut meta, AdoptionStep::Hashed(vec![(worker.into(), copy)]));
        }
        meta.jobs[&JobId(1)].end.as_ref().unwrap().2.differing_files.len()
    }

    #[test]
    fn a_job_is_told_that_its_copy_was_written_however_many_have_since_read_another() {
        assert_eq!(differing_after_many_readers(), 1);
    }

    #[test]
    fn a_copy_that_was_written_is_compared_as_it_is_unless_a_job_has_counted_it() {
        let written = stamped(1, 1);
        for (bytes, reader, differing) in
            [(0, "b", vec![]), (0, "a", vec!["a"]), (1, "b", vec!["a"])]
        {
            let (mut meta, hash) = (sealed(), ContentHash::of(b"same"));
            let files = meta.datasets.values_mut().flat_map(Entry::kept_files_mut);
            files.for_each(|file| file.unproved.readers.push((JobId(1), reader.into())));
            for (worker, found, bytes) in
                [("a", written.clone(), bytes), ("b", PlainFile::default(), 0)]
            {
                let (listed, id) = (PlainFile::default(), Some(inode(1)));
                let copy =
                    HashedCopy { listed, found, bytes, hash, id, inspection: Inspection::Unknown };
                take(&mut meta, AdoptionStep::Hashed(vec![(worker.into(), copy)]));
            }
            let file = &meta.datasets["reads"].dataset.files[0];
            assert_eq!(file.unproved.differing, differing);
            // What was made from a copy before it was touched is not taken for the file's.
            let as_listed = file.identity_of_copy(&("a".into(), PlainFile::default()));
            assert!(file.identities().all(|identity| identity != as_listed));
        }
    }

    #[test]
    fn a_copy_that_was_rewritten_counts_only_if_one_that_was_not_is_equal() {
        let (listed, found, bytes, hash, inspection) = Default::default();
        let sound = HashedCopy { listed, found, bytes, hash, id: Some(inode(1)), inspection };
        let later = stamped(1, 1);
        for rewritten in [
            HashedCopy { found: later, ..sound.clone() },
            HashedCopy { found: stamped(1, 0), id: Some(inode(2)), ..sound.clone() },
            HashedCopy { found: stamped(1, 0), ..sound.clone() },
        ] {
            for (other, proved) in [(&sound, 2), (&rewritten, 0)] {
                let mut meta = sealed();
                take(&mut meta, AdoptionStep::Hashed(vec![("a".into(), rewritten.clone())]));
                let file = &meta.datasets["reads"].dataset.files[0];
                assert_eq!((file.hash, file.adopted_copies().count()), (None, 1));
                take(&mut meta, AdoptionStep::Hashed(vec![("b".into(), other.clone())]));
                let file = &meta.datasets["reads"].dataset.files[0];
                assert_eq!(file.proved_copies().len(), proved);
                assert_eq!(file.difference().is_some(), proved == 0);
            }
        }
    }
}
