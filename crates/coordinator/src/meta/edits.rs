//! Edits of data sets, and the earlier versions that unfinished jobs read.
//!
//! An edit is one entry of the log, so it takes effect whole or not at all, and before or after each
//! submission. A job reads its data sets as they were when it was accepted, under every leader. The
//! catalog holds only the newest list of files, and with it what is needed to undo each edit that
//! came after an unfinished job. When that job ends, the files that the edits took out are let go.
//! An upload that is added again takes the place of its earlier self, and has the same blobs.

use super::limits::MAX_REMEMBERED_EDITS;
use super::{Absences, Entry, MetaState, Origin, blocks, dataset_identity, hash_of};
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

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
    #[serde(with = "since::OptionalField::<5>")]
    pub absences: Absences,
}

/// What is remembered of a data set's edits, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    /// The hashes of the token and of the request of each of the latest.
    made: VecDeque<(ContentHash, ContentHash)>,
    undo: VecDeque<Undo>,
}

/// An edit takes some files out of the list, and appends the new ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Undo {
    /// The last job that was accepted before it.
    last_job: JobId,
    /// With their places in the list, in ascending order.
    removed: Vec<(usize, DataFile)>,
    added: usize,
    #[serde(with = "since::OptionalField::<5>")]
    absences: Absences,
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

    pub(super) fn kept_files_mut(&mut self) -> impl Iterator<Item = &mut DataFile> {
        let retired = self.history.undo.iter_mut().flat_map(|undo| &mut undo.removed);
        Arc::make_mut(&mut self.dataset).files.iter_mut().chain(retired.map(|(_, file)| file))
    }

    /// How many of its edits are remembered.
    pub fn edits(&self) -> usize {
        self.history.made.len() + self.history.undo.len()
    }

    /// Its files as they were when this unfinished job was accepted, or else as they are.
    pub fn files_for(&self, job: Option<JobId>) -> Vec<&DataFile> {
        let mut files = Vec::from_iter(&self.dataset.files);
        let is_later = |undo: &&Undo| job.is_some_and(|job| job <= undo.last_job);
        for Undo { removed, added, .. } in self.history.undo.iter().rev().take_while(is_later) {
            files.truncate(files.len() - added);
            let mut kept = std::mem::take(&mut files).into_iter();
            for (place, file) in removed {
                let before = kept.by_ref().take(place - files.len());
                files.extend(before.chain([file]));
            }
            files.extend(kept);
        }
        files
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
        let Dataset { name, files, .. } = &*self.dataset;
        let present = BTreeMap::from_iter(files.iter().map(|file| (&file.name, file)));
        let mut displaced = BTreeSet::from_iter(&edit.remove);
        if let Some(file) = displaced.iter().find(|file| !present.contains_key(*file)) {
            let reason = format!("{name} has no file {file}; `sluice data ls {name}` lists them");
            return Err(Refusal::not_found(reason));
        }
        for (file, identity) in added {
            let Some(old) = present.get(file) else { continue };
            if displaced.insert(file) && !edit.replace && old.identity() != identity {
                let reason = format!("{name} has another file called {file}; give --replace");
                return Err(Refusal::conflict(reason));
            }
        }
        Ok(displaced)
    }
}

impl DatasetEdit {
    fn displaced(&self, entry: &Entry) -> Result<BTreeSet<&String>, Refusal> {
        let added = self.added.files.iter().map(|file| (&file.name, file.identity()));
        entry.displaced_by(&self.edit, added)
    }
}

impl MetaState {
    /// The data set of this name, unless it is a job's output or an attachment. An on-demand file may
    /// be edited, but only by the leader, which so replaces its lost blocks.
    pub(crate) fn editable(&self, name: &str) -> Result<&Entry, Refusal> {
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
    pub(crate) fn has_had(
        &self,
        name: &str,
        token: &str,
        request: ContentHash,
    ) -> Result<bool, Refusal> {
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
    /// as they are, since only they are replicated and repaired.
    pub(super) fn sparing_uploads(&self, edit: &DatasetEdit) -> Result<DatasetEdit, Refusal> {
        let Dataset { name, files: added, .. } = &edit.added;
        if self.has_had(name, &edit.token, edit.request)? {
            return Ok(edit.clone());
        }
        let is_uploaded = |file: &&DataFile| matches!(file.location, Location::Blocks(_));
        let uploaded = self.entry(name)?.dataset.files.iter().filter(is_uploaded);
        let uploaded = BTreeMap::from_iter(uploaded.map(|file| (&file.name, file)));
        let mut spared = BTreeSet::new();
        for file in added.iter().filter(|file| !is_uploaded(file)) {
            let Some(old) = uploaded.get(&file.name).filter(|old| old.bytes == file.bytes) else {
                continue;
            };
            if file.hash.is_none() {
                return Err(Refusal::conflict(format!(
                    "{name} has an uploaded file {}, and without reading the one on the workers \
                     nothing says that it differs; leave out --trust-copies, or that file",
                    file.name
                )));
            }
            spared.extend((file.hash == old.hash).then_some(&file.name));
        }
        let mut sparing = edit.clone();
        sparing.added.files.retain(|file| !spared.contains(&file.name));
        sparing.edit.remove.retain(|file| !spared.contains(file));
        Ok(sparing)
    }

    pub(super) fn check_edit(&self, edit: &DatasetEdit) -> Result<(), Refusal> {
        let Dataset { name, files: added, copies } = &edit.added;
        let entry = self.editable(name)?;
        if entry.owner != edit.owner || entry.dataset.copies != *copies {
            return Err(Refusal::conflict(format!("{name} was removed and made anew meanwhile")));
        }
        if self.has_had(name, &edit.token, edit.request)? {
            return Ok(());
        }
        let displaced = edit.displaced(entry)?;
        let staying = entry.dataset.files.iter().filter(|file| !displaced.contains(&file.name));
        let size = |file: &DataFile| match &file.location {
            Location::Blocks(blocks) => blocks.len() as u64,
            _ => 1,
        };
        match staying.chain(added).map(size).sum() {
            0 => Err(Refusal::invalid(format!("{name} would be empty; use `sluice data rm`"))),
            1..=MAX_DATASET_BLOCKS => Ok(()),
            _ => Err(Refusal::too_large(format!(
                "a data set has {MAX_DATASET_BLOCKS} blocks and adopted files at most"
            ))),
        }
    }

    /// Makes an edit that has passed its check, unless it is a repeat.
    pub(super) fn edit(&mut self, edit: &DatasetEdit) {
        let Dataset { name, files: added, .. } = &edit.added;
        let Some(entry) = self.datasets.get_mut(name) else { return };
        let (Ok(false), Ok(displaced)) =
            (entry.has_had(&edit.token, edit.request), edit.displaced(entry))
        else {
            return;
        };
        entry.note_first_files();
        let files = &mut Arc::make_mut(&mut entry.dataset).files;
        let (removed, staying): (Vec<_>, Vec<_>) =
            files.drain(..).enumerate().partition(|(_, file)| displaced.contains(&file.name));
        files.extend(staying.into_iter().map(|(_, file)| file).chain(added.iter().cloned()));
        // A worker that answered only now might have a file as it was before this edit.
        (entry.identity, entry.adoption) = (dataset_identity(&entry.dataset), None);

        let absences = entry.absences.clone();
        entry.absences.extend(edit.absences.clone());
        entry.absences.retain(|_, absent| !absent.is_empty());

        let History { made, undo } = &mut entry.history;
        let last_job = JobId(self.last_job);
        undo.push_back(Undo { last_job, removed, added: added.len(), absences });
        made.push_back((hash_of(&edit.token), edit.request));
        made.drain(..made.len().saturating_sub(MAX_REMEMBERED_EDITS));
        self.forget_old_versions(name);
    }

    /// Lets go of the versions of a data set that are older than its oldest unfinished reader.
    pub(super) fn forget_old_versions(&mut self, name: &str) {
        if self.datasets.get(name).is_none_or(|entry| entry.history.undo.is_empty()) {
            return;
        }
        let reader = self.first_reader(name);
        let Some(entry) = self.datasets.get_mut(name) else { return };
        let undo = &mut entry.history.undo;
        let unneeded = undo.partition_point(|it| reader.is_none_or(|job| job > it.last_job));
        let files = undo.drain(..unneeded).flat_map(|it| it.removed).map(|(_, file)| file);
        let mut files = Vec::from_iter(files);
        let first_blob = |file: &DataFile| blocks([file]).next().map(|(_, block)| block.blob);
        let kept = BTreeSet::from_iter(entry.kept_files().map(first_blob));
        files.retain(|file| !kept.contains(&first_blob(file)));
        self.note_removed(&files);
    }
}
