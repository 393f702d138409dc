//! Edits of data sets, and the earlier versions that unfinished jobs read.
//!
//! An edit is one entry of the log, so it takes effect whole or not at all, and before or after each
//! submission. A job reads its data sets as they were when it was accepted, under every leader. The
//! catalog holds only the newest list of files, and with it what is needed to undo each edit that
//! came after an unfinished job. When that job ends, the files that the edits took out are let go.
//! An upload that is added again takes the place of its earlier self, and has the same blobs. It gets
//! new ones only if those date from before a cold start and seem to be gone. Nobody has removed them,
//! and a backup may know where they are, so they are then only set aside.

use crate::bounds::limits::{MAX_DATASET_ITEMS, MAX_REMEMBERED_DROPS, MAX_REMEMBERED_EDITS};
use crate::cohort::{MemberKey, Store};
use crate::datasets::consent::ConsentChange;
use crate::files::file_index::take_out;
use crate::files::toggle;
use crate::{Absences, Entry, MetaState, Origin, blocks, dataset_identity, hash_of};
use serde::{Deserialize, Serialize};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// A page of a listing ends with the file that takes it past this size.
const PAGE_BYTES: u64 = 8 << 20;

/// A request to edit a data set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatasetEdit {
    /// The data set's name and its copies, with the files that it gains.
    pub added: Dataset,
    /// Whose it was when the request was allowed.
    pub owner: String,
    /// What else happens to it.
    pub edit: Edit,
    /// Requests with one token are one edit.
    pub token: String,
    /// A hash of the request, which tells a repeat from another use of the token.
    pub request: ContentHash,
    /// Who was absent, if it adopts all of a folder.
    pub absences: Absences,
    /// What it does to the table of persons. Only that of an import also adds files.
    pub consent: Option<ConsentChange>,
}

/// What is remembered of a data set's edits, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The hashes of the token and of the request of each of the latest.
    pub(crate) made: VecDeque<(ContentHash, ContentHash)>,
    pub(crate) undo: VecDeque<Undo>,
    /// The [`name_hash`] of each [tail](tails) of the names of the files that were dropped. The names
    /// themselves are not kept, since a file may be dropped for privacy.
    pub(crate) dropped: VecDeque<u64>,
    /// The files whose names other content has taken. Only version 8 records them.
    pub(crate) replaced: VecDeque<Predecessor>,
}

/// A file that has left its data set.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    /// Its [`name_hash`].
    pub name: u64,
    pub key: Option<MemberKey>,
    /// Whether a store had it when it left. Any withdrawal may have the store forget it.
    pub was_stored: bool,
}

/// An edit takes some files out of the list, and appends the new ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undo {
    /// The last job that was accepted before it.
    pub(crate) last_job: JobId,
    /// With their places in the list, in ascending order.
    pub(crate) removed: Vec<(usize, DataFile)>,
    pub(crate) added: usize,
    pub(crate) absences: Absences,
}

impl Undo {
    /// Turns the list of files after its edit into the one before. Returns those that the edit added.
    fn revert<'a>(&'a self, files: &mut Vec<&'a DataFile>) -> Vec<&'a DataFile> {
        let added = files.split_off(files.len() - self.added);
        let mut kept = std::mem::take(files).into_iter();
        for (place, file) in &self.removed {
            let before = kept.by_ref().take(place - files.len());
            files.extend(before.chain([file]));
        }
        files.extend(kept);
        added
    }
}

impl Entry {
    /// The files that only unfinished jobs still have.
    pub fn retired_files(&self) -> impl Iterator<Item = &DataFile> {
        self.history.undo.iter().flat_map(|undo| &undo.removed).map(|(_, file)| file)
    }

    /// Every file that has to be kept for it.
    pub fn kept_files(&self) -> impl Iterator<Item = &DataFile> {
        self.dataset.files.iter().chain(self.retired_files())
    }

    /// How many copies its blobs get.
    pub fn copies(&self) -> Copies {
        self.dataset.copies
    }

    pub(crate) fn kept_files_mut(&mut self) -> impl Iterator<Item = &mut DataFile> {
        self.index = Default::default();
        let retired = self.history.undo.iter_mut().flat_map(|undo| &mut undo.removed);
        Arc::make_mut(&mut self.dataset).files.iter_mut().chain(retired.map(|(_, file)| file))
    }

    /// The blocks of those.
    pub fn kept_blocks(&self) -> impl Iterator<Item = &Block> {
        let present = if self.totals().blocks > 0 { &self.dataset.files[..] } else { &[] };
        blocks(present.iter().chain(self.retired_files())).map(|(_, block)| block)
    }

    fn places_named<'n>(&self, names: impl IntoIterator<Item = &'n String>) -> BTreeSet<usize> {
        let of_name = |name: &'n String| {
            self.places()
                .of_name(name)
                .filter(move |place| self.dataset.files[*place].name == *name)
        };
        names.into_iter().flat_map(of_name).collect()
    }

    /// Those of its files that have these names. An edit concerns few files, so it looks at no others.
    pub fn files_named<'n>(
        &self,
        names: impl IntoIterator<Item = &'n String>,
    ) -> BTreeMap<&String, &DataFile> {
        let named = self.places_named(names).into_iter().map(|place| &self.dataset.files[place]);
        named.map(|file| (&file.name, file)).collect()
    }

    /// The same entry with only the files of these names and the retired ones, and without its persons.
    pub fn excerpt(&self, names: &[String]) -> Entry {
        let Dataset { name, files, copies } = &*self.dataset;
        let files =
            self.places_named(names).into_iter().map(|place| files[place].clone()).collect();
        Entry {
            index: Default::default(),
            // While an excerpt shared the table, any change would copy all of that.
            persons: Arc::default(),
            dataset: Arc::new(Dataset { name: name.clone(), files, copies: *copies }),
            ..self.clone()
        }
    }

    /// As many of its files as one reply takes, from this place on.
    pub fn page(&self, from: usize) -> DatasetPage {
        let (Dataset { name, files, copies }, mut bytes) = (&*self.dataset, 0);
        let has_room = |file: &&DataFile| {
            let had_room = bytes < PAGE_BYTES;
            bytes += encoded_size(file);
            had_room
        };
        let some = Vec::from_iter(files.iter().skip(from).take_while(has_room).cloned());
        DatasetPage {
            is_last: from + some.len() >= files.len(),
            dataset: Dataset { name: name.clone(), files: some, copies: *copies },
            program: if let Origin::Job { program, .. } = &self.origin {
                Some(program.clone())
            } else {
                None
            },
            state: hash_of(&(self.id(), self.identity, self.history.made.back())),
        }
    }

    /// How many of its edits are remembered.
    pub fn edits(&self) -> usize {
        self.history.made.len() + self.history.undo.len()
    }

    /// The [`name_hash`] of each path that matches a file which its owner has dropped.
    pub fn dropped(&self) -> impl ExactSizeIterator<Item = u64> {
        self.history.dropped.iter().copied()
    }

    /// How many replaced files are remembered.
    pub fn replacements(&self) -> usize {
        self.history.replaced.len()
    }

    /// Its files as they were when this unfinished job was accepted, or else as they are.
    pub fn files_for(&self, job: Option<JobId>) -> Vec<&DataFile> {
        let mut files = Vec::from_iter(&self.dataset.files);
        let is_later = |undo: &&Undo| job.is_some_and(|job| job <= undo.last_job);
        for undo in self.history.undo.iter().rev().take_while(is_later) {
            undo.revert(&mut files);
        }
        files
    }

    /// The files that it has lost since this unfinished job was accepted, and those that it has gained.
    pub fn edited_since(&self, job: Option<JobId>) -> (Vec<&DataFile>, &[DataFile]) {
        let later =
            self.history.undo.iter().filter(|undo| job.is_some_and(|job| job <= undo.last_job));
        let before = |count, undo: &Undo| count - undo.added + undo.removed.len();
        let (mut staying, mut lost) =
            (later.clone().rfold(self.dataset.files.len(), before), Vec::new());
        for Undo { removed, .. } in later {
            let old = &removed[..removed.partition_point(|(place, _)| *place < staying)];
            lost.extend(old.iter().map(|(_, file)| file));
            staying -= old.len();
        }
        (lost, &self.dataset.files[staying..])
    }

    /// What the latest edit took out of which places, and how many files it appended.
    pub(crate) fn latest_edit(&self) -> Option<(&[(usize, DataFile)], usize)> {
        self.history.undo.back().map(|undo| (&undo.removed[..], undo.added))
    }

    /// For each edit that can be undone, the names of the files that it only uploaded again.
    fn uploaded_again(&self) -> VecDeque<BTreeSet<String>> {
        if blocks(self.retired_files()).next().is_none() {
            return VecDeque::new();
        }
        let (mut files, mut all) = (Vec::from_iter(&self.dataset.files), VecDeque::new());
        for undo in self.history.undo.iter().rev() {
            let added = undo.revert(&mut files).into_iter();
            let uploads = added.filter(|it| matches!(it.location, Location::Blocks(_)));
            let uploads = BTreeSet::from_iter(uploads.map(|it| (&it.name, it.bytes, it.hash)));
            let removed = undo.removed.iter().map(|(_, file)| file);
            let again = removed.filter(|it| uploads.contains(&(&it.name, it.bytes, it.hash)));
            all.push_front(again.map(|it| it.name.clone()).collect());
        }
        all
    }

    /// The workers whose files those may lack.
    pub fn absent_for(&self, job: Option<JobId>) -> Absent {
        let undo = self.history.undo.iter().find(|it| job.is_some_and(|job| job <= it.last_job));
        let mut all = Absent::default();
        undo.map_or(&self.absences, |it| &it.absences).values().for_each(|it| all.absorb(it));
        all
    }

    /// Whether this request is among its latest edits. It is refused if another has used its token.
    fn has_had(&self, token: &str, request: ContentHash) -> Result<bool, Refusal> {
        let token = hash_of(&token);
        match self.history.made.iter().find(|(other, _)| *other == token) {
            Some((_, earlier)) if *earlier != request => Err(self.edit_conflict()),
            earlier => Ok(earlier.is_some()),
        }
    }

    pub fn edit_conflict(&self) -> Refusal {
        Refusal::conflict(format!(
            "this token has already edited {}, with other files; use a new token",
            self.dataset.name
        ))
    }

    /// The names of the files that an edit takes out, given the names and the identities of those
    /// that it brings. A file may always take the place of one with the same content.
    pub fn displaced_by<'a>(
        &self,
        edit: &'a Edit,
        added: impl Iterator<Item = (&'a String, ContentHash)>,
    ) -> Result<BTreeSet<&'a String>, Refusal> {
        let (name, added) = (&self.dataset.name, Vec::from_iter(added));
        let present = self.files_named(added.iter().map(|(file, _)| *file).chain(&edit.remove));
        let mut displaced = BTreeSet::from_iter(&edit.remove);
        if let Some(file) = displaced.iter().find(|file| !present.contains_key(*file)) {
            let reason = format!("{name} has no file {file}; `sluice data ls {name}` lists them");
            return Err(Refusal::not_found(reason));
        }
        for (file, identity) in added {
            let Some(old) = present.get(file) else { continue };
            if displaced.insert(file) && !edit.replace && old.identity() != identity {
                let reason = format!(
                    "{name} has another file called {file}; give --replace to take that one out, \
                     or rename the new one to keep both"
                );
                return Err(Refusal::conflict(reason));
            }
        }
        Ok(displaced)
    }
}

impl DatasetEdit {
    fn displaced(&self, entry: &Entry) -> Result<BTreeSet<&String>, Refusal> {
        let present = entry.files_named(self.added.files.iter().map(|file| &file.name));
        // A file that has no hash yet is the same if one of its copies was found again, untouched.
        let identity = |file: &DataFile| {
            let is_found_again = |old: &&&DataFile| {
                old.hash.is_none()
                    && file.adopted_copies().any(|copy| old.unproved.copies.contains(copy))
            };
            present.get(&file.name).filter(is_found_again).unwrap_or(&file).identity()
        };
        entry.displaced_by(
            &self.edit,
            self.added.files.iter().map(|file| (&file.name, identity(file))),
        )
    }
}

impl MetaState {
    /// The data set of this name, unless it is a job's output or an attachment. An on-demand file may
    /// be edited, but only by the leader, which so replaces its lost blocks.
    pub fn editable(&self, name: &str) -> Result<&Entry, Refusal> {
        let entry = self.entry(name)?;
        let is_fixed = Attachment::is_dataset(name) && !name.starts_with(OnDemand::DATASET_PREFIX);
        if matches!(entry.origin, Origin::Job { .. }) || is_fixed {
            return Err(Refusal::invalid(format!("{name} belongs to a job, and cannot be edited")));
        }
        entry.check_whole()?;
        Ok(entry)
    }

    /// Whether this request has edited a data set. It is refused if another has used its token. So it
    /// is if it edited an earlier data set of the name: to make it again might undo a later decision,
    /// and to call it done would say what is not true of this one.
    pub fn has_had(&self, name: &str, token: &str, request: ContentHash) -> Result<bool, Refusal> {
        let entry = self.editable(name)?;
        match self.receipts.edit_with_token(entry, token) {
            None => entry.has_had(token, request),
            Some(made) if made.is_outlived => Err(Refusal::conflict(format!(
                "this token has already edited an earlier data set called {name}, which was then \
                 removed; if you mean to edit the present one too, use a new token"
            ))),
            Some(made) if made.request != request => Err(entry.edit_conflict()),
            Some(_) => Ok(true),
        }
    }

    /// An edit without the adopted files that would take the place of equal uploaded ones. Those stay
    /// as they are, since only they are replicated and repaired. Nor does it bring back what was withdrawn.
    pub(crate) fn sparing_uploads(&self, edit: &DatasetEdit) -> Result<DatasetEdit, Refusal> {
        let Dataset { name, files: added, .. } = &edit.added;
        if self.has_had(name, &edit.token, edit.request)? {
            return Ok(edit.clone());
        }
        let is_uploaded = |file: &&DataFile| matches!(file.location, Location::Blocks(_));
        let mut uploaded = self.entry(name)?.files_named(added.iter().map(|file| &file.name));
        uploaded.retain(|_, file| is_uploaded(file));
        let mut spared = BTreeSet::new();
        for file in added.iter().filter(|file| !is_uploaded(file)) {
            let Some(old) = uploaded.get(&file.name).filter(|old| old.bytes == file.bytes) else {
                continue;
            };
            spared.extend((file.hash == old.hash).then_some(&file.name));
        }
        let mut sparing = edit.clone();
        sparing.added.files.retain(|file| !spared.contains(&file.name));
        sparing.edit.remove.retain(|file| !spared.contains(file));
        let entry = self.entry(name)?;
        sparing.added.files.retain_mut(|file| {
            let marks = entry.persons.admit(file);
            marks.map(|marks| file.labels.withdrawn = marks).is_some()
        });
        Ok(sparing)
    }

    pub(crate) fn check_edit(&self, edit: &DatasetEdit) -> Result<(), Refusal> {
        let Dataset { name, files: added, copies } = &edit.added;
        let entry = self.editable(name)?;
        if entry.owner != edit.owner || entry.dataset.copies != *copies {
            return Err(Refusal::conflict(format!("{name} was removed and made anew meanwhile")));
        }
        if self.has_had(name, &edit.token, edit.request)? {
            return Ok(());
        }
        edit.consent.iter().try_for_each(|consent| consent.check(entry))?;
        entry.persons.check_room_for(added.len())?;
        let displaced = entry.files_named(edit.displaced(entry)?).into_values();
        let size = |file: &DataFile| match &file.location {
            Location::Blocks(blocks) => blocks.len() as u64,
            _ => 1,
        };
        let with_added =
            entry.totals().blocks + entry.totals().adopted + added.iter().map(size).sum::<u64>();
        match with_added - displaced.map(size).sum::<u64>() {
            0 => Err(Refusal::invalid(format!("{name} would be empty; use `sluice data rm`"))),
            1..=MAX_DATASET_ITEMS => Ok(()),
            _ => Err(Refusal::too_large(format!(
                "a data set has {MAX_DATASET_ITEMS} blocks and adopted files at most"
            ))),
        }
    }

    /// Makes an edit that has passed its check, unless it is a repeat.
    pub(crate) fn edit(&mut self, edit: &DatasetEdit) {
        let Dataset { name, files: added, .. } = &edit.added;
        let Some(entry) = self.datasets.get_mut(name) else { return };
        let (Ok(false), Ok(displaced)) =
            (entry.has_had(&edit.token, edit.request), edit.displaced(entry))
        else {
            return;
        };
        let was_lazy = entry.note_first_files();
        let places = entry.places_named(displaced);
        entry.narrow_adoption(places.iter().copied());
        let files = &mut Arc::make_mut(&mut entry.dataset).files;
        let removed = take_out(files, places.iter().copied());
        files.extend_from_slice(added);
        entry.index.edit(&removed, added);
        entry.forget_unknown_links(&removed, edit);
        let toggled = removed.iter().map(|(_, file)| file).chain(added);
        entry.identity = match was_lazy {
            true => dataset_identity(&entry.dataset),
            false => toggled.fold(entry.identity, toggle),
        };

        let absences = entry.absences.clone();
        entry.absences.extend(edit.absences.clone());
        entry.absences.retain(|_, absent| !absent.is_empty());

        let History { made, undo, dropped, replaced } = &mut entry.history;
        let successors = BTreeMap::from_iter(added.iter().map(|file| (&file.name, file)));
        let is_replaced = |file: &&DataFile| {
            successors.get(&file.name).is_none_or(|new| new.hash.is_none() || new.hash != file.hash)
        };
        let former = removed.iter().map(|(_, file)| file).filter(is_replaced);
        let former = former.filter(|_| self.rules == crate::Rules::Version8);
        let is_its = |store: &&Store| store.is_attached() && store.dataset == *name;
        let stores = Vec::from_iter(self.stores.values().filter(is_its));
        replaced.extend(former.map(|file| Predecessor {
            name: name_hash(&file.name),
            key: MemberKey::of(file),
            was_stored: stores.iter().any(|store| store.has_counted(file)),
        }));
        replaced.drain(..replaced.len().saturating_sub(MAX_REMEMBERED_DROPS));
        let last_job = JobId(self.last_job);
        undo.push_back(Undo { last_job, removed, added: added.len(), absences });
        made.push_back((hash_of(&edit.token), edit.request));
        made.drain(..made.len().saturating_sub(MAX_REMEMBERED_EDITS));
        let paths = edit.edit.remove.iter().flat_map(|file| tails(file));
        dropped.extend(paths.map(name_hash));
        dropped.drain(..dropped.len().saturating_sub(MAX_REMEMBERED_DROPS));
        self.remember_dropped_labels(name);
        let rules = self.rules();
        self.change_persons(name, |persons, entry, numbering| {
            let added = Vec::from_iter(added);
            if rules == crate::Rules::Present {
                persons.release_ungrouped_reads(&added, numbering);
            }
            let removed = entry.latest_edit().map_or(&[][..], |(removed, _)| removed);
            let removed = removed.iter().map(|(_, file)| file.name.as_str());
            persons.edit(removed, &added, numbering)
        });
        self.blobs.commit_files(added);
        self.edit_stores(name);
        self.forget_old_versions(name);
    }

    /// Lets go of the versions of a data set that are older than its oldest unfinished reader.
    pub(crate) fn forget_old_versions(&mut self, name: &str) {
        if self.datasets.get(name).is_none_or(|entry| entry.history.undo.is_empty()) {
            return;
        }
        self.prune_originals(name);
        let reader = self.first_reader(name);
        // Every upload of an on-demand file gets new blobs.
        let keeps_blobs = !Attachment::is_dataset(name);
        let Some(entry) = self.datasets.get_mut(name) else { return };
        let is_unneeded = |it: &Undo| reader.is_none_or(|job| job > it.last_job);
        let unneeded = entry.history.undo.partition_point(is_unneeded);
        let spares = unneeded > 0 && keeps_blobs;
        let mut spared = if spares { entry.uploaded_again() } else { VecDeque::new() };
        let mut files = Vec::new();
        for undo in entry.history.undo.drain(..unneeded) {
            let spared = spared.pop_front().unwrap_or_default();
            let removed = undo.removed.into_iter().map(|(_, file)| file);
            files.extend(removed.filter(|file| !spared.contains(&file.name)));
        }
        let first_blob = |file: &DataFile| blocks([file]).next().map(|(_, block)| block.blob);
        let mut unused = BTreeSet::from_iter(files.iter().filter_map(first_blob));
        if !unused.is_empty() {
            entry.kept_blocks().for_each(|block| _ = unused.remove(&block.blob));
        }
        self.note_removed_adoptions(name, &files);
        files.retain(|file| first_blob(file).is_some_and(|blob| unused.contains(&blob)));
        self.blobs.remove_files(&files);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Ending};

    /// A file of one block, as its content and its blob.
    type Upload = (&'static str, u64);

    fn file(name: &str, (content, blob): Upload) -> DataFile {
        let hash = ContentHash::of(content.as_bytes());
        let block = Block { blob: BlobId(blob), hash, range: 0..9, holders: Vec::new() };
        DataFile::new(name.into(), 9, Some(hash), Location::Blocks(vec![block]))
    }

    /// The file `a` is `("old", 1)`, and each edit replaces or drops it. Returns the blobs that are then
    /// noted as removed, which must not depend on which edits had to wait for a job.
    fn removed_by(edits: &[Option<Upload>], start: &MetaState) -> Vec<u64> {
        let dataset = |files| Dataset { name: "reads".into(), files, copies: Copies::Exactly(2) };
        let input = vec![Input::Dataset("reads".into())];
        let spec = Arc::new(JobSpec::new("reader", Program::new("sort", ""), input));
        let with_a_job_before = |first_beside: usize| {
            let (mut meta, (owner, token, absences)) = (start.clone(), Default::default());
            let files = vec![file("a", ("old", 1)), file("b", ("other", 9))];
            meta.apply(&Change::Add { dataset: dataset(files).into(), owner, token, absences });
            for (number, upload) in edits.iter().enumerate() {
                if number == first_beside {
                    meta.apply(&Change::Submit { spec: spec.clone(), unix_ms: 0 });
                }
                let added = dataset(Vec::from_iter(upload.map(|it| file("a", it))));
                let remove = Vec::from_iter(upload.is_none().then(|| "a".into()));
                let (edit, token) = (Edit { remove, replace: true }, number.to_string());
                let (owner, request, absences) = Default::default();
                let edit =
                    DatasetEdit { added, owner, edit, token, request, absences, consent: None };
                meta.apply(&Change::Edit(edit.into()));
            }
            meta.end(JobId(1), &Ending::Cancelled, &JobReport::default(), 0, &None);
            Vec::from_iter((1..10).filter(|blob| meta.was_removed(BlobId(*blob))))
        };
        let removed = with_a_job_before(edits.len());
        (0..edits.len()).for_each(|it| assert_eq!(with_a_job_before(it), removed, "edit {it}"));
        removed
    }

    #[test]
    fn only_a_file_that_the_same_edit_uploads_again_is_not_noted_as_removed() {
        let meta = MetaState::default();
        let [same, renewed, new] = [("old", 1), ("old", 2), ("new", 3)].map(Some);
        assert!(removed_by(&[renewed], &meta).is_empty());
        assert!(removed_by(&[same, renewed], &meta).is_empty());
        assert_eq!(removed_by(&[renewed, None], &meta), [2]);
        assert_eq!(removed_by(&[renewed, new], &meta), [2]);
        assert_eq!(removed_by(&[same, None], &meta), [1]);
        assert_eq!(removed_by(&[None, renewed], &meta), [1]);
        assert_eq!(removed_by(&[new, renewed], &meta), [1, 3]);
    }
}
