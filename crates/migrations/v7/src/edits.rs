//! Edits of data sets, and the earlier versions that unfinished jobs read.

use super::file_index::take_out;
use super::limits::{MAX_DATASET_ITEMS, MAX_REMEMBERED_DROPS, MAX_REMEMBERED_EDITS};
use super::withdrawals::ConsentChange;
use super::{Absences, Entry, MetaState, Origin, blocks, dataset_identity, hash_of};
use crate::protocol::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatasetEdit {
    pub added: Dataset,
    pub owner: String,
    pub edit: Edit,
    pub token: String,
    pub request: ContentHash,
    pub absences: Absences,
    pub consent: Option<ConsentChange>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub made: VecDeque<(ContentHash, ContentHash)>,
    pub undo: VecDeque<Undo>,
    pub dropped: VecDeque<u64>,
    #[serde(with = "encoding::since::Field::<7>")]
    pub depleted: BTreeMap<ContentHash, (u64, usize)>,
    #[serde(with = "encoding::since::Field::<7>")]
    pub predates_third_copies: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undo {
    pub last_job: JobId,
    pub removed: Vec<(usize, DataFile)>,
    pub added: usize,
    pub absences: Absences,
}

impl Undo {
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
    pub fn retired_files(&self) -> impl Iterator<Item = &DataFile> {
        self.history.undo.iter().flat_map(|undo| &undo.removed).map(|(_, file)| file)
    }

    pub fn kept_files(&self) -> impl Iterator<Item = &DataFile> {
        self.dataset.files.iter().chain(self.retired_files())
    }

    pub fn copies(&self) -> Copies {
        let has_old_default = self.history.predates_third_copies
            && self.dataset.copies == Copies::Exactly(Copies::MIN);
        if has_old_default { Copies::Default } else { self.dataset.copies }
    }

    pub fn wanted_copies(&self, file: &DataFile) -> usize {
        let earlier = file.hash.and_then(|hash| self.history.depleted.get(&hash));
        file.adopted_copies().count().max(earlier.map_or(0, |(_, copies)| *copies))
    }

    fn keep_wanted_copies(&mut self, removed: &[(usize, DataFile)], added: &[DataFile]) {
        let (mut by_hash, mut unhashed) = (BTreeMap::new(), BTreeMap::new());
        for (_, file) in removed {
            match file.hash {
                Some(hash) => by_hash.insert(hash, self.wanted_copies(file)),
                None => unhashed.insert((&file.name, file.bytes), self.wanted_copies(file)),
            };
        }
        by_hash.keys().for_each(|hash| _ = self.history.depleted.remove(hash));
        for file in added {
            if let Some(hash) = file.hash
                && let Some(&wanted) =
                    by_hash.get(&hash).or(unhashed.get(&(&file.name, file.bytes)))
                && (1..wanted).contains(&file.adopted_copies().count())
            {
                self.history.depleted.insert(hash, (file.bytes, wanted));
            }
        }
    }

    pub fn kept_files_mut(&mut self) -> impl Iterator<Item = &mut DataFile> {
        self.index = Default::default();
        let retired = self.history.undo.iter_mut().flat_map(|undo| &mut undo.removed);
        Arc::make_mut(&mut self.dataset).files.iter_mut().chain(retired.map(|(_, file)| file))
    }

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

    pub fn files_named<'n>(
        &self,
        names: impl IntoIterator<Item = &'n String>,
    ) -> BTreeMap<&String, &DataFile> {
        let named = self.places_named(names).into_iter().map(|place| &self.dataset.files[place]);
        named.map(|file| (&file.name, file)).collect()
    }

    pub fn edits(&self) -> usize {
        self.history.made.len() + self.history.undo.len()
    }

    pub fn files_for(&self, job: Option<JobId>) -> Vec<&DataFile> {
        let mut files = Vec::from_iter(&self.dataset.files);
        let is_later = |undo: &&Undo| job.is_some_and(|job| job <= undo.last_job);
        for undo in self.history.undo.iter().rev().take_while(is_later) {
            undo.revert(&mut files);
        }
        files
    }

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

    pub fn latest_edit(&self) -> Option<(&[(usize, DataFile)], usize)> {
        self.history.undo.back().map(|undo| (&undo.removed[..], undo.added))
    }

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

pub fn toggle(identity: ContentHash, file: &DataFile) -> ContentHash {
    let of_file = hash_of(&(&file.name, file.labels.countable(file.identity())));
    ContentHash(std::array::from_fn(|at| identity.0[at] ^ of_file.0[at]))
}

impl DatasetEdit {
    fn displaced(&self, entry: &Entry) -> Result<BTreeSet<&String>, Refusal> {
        let added = self.added.files.iter().map(|file| (&file.name, file.identity()));
        entry.displaced_by(&self.edit, added)
    }
}

impl MetaState {
    pub fn editable(&self, name: &str) -> Result<&Entry, Refusal> {
        let entry = self.entry(name)?;
        let is_fixed = Attachment::is_dataset(name) && !name.starts_with(OnDemand::DATASET_PREFIX);
        if matches!(entry.origin, Origin::Job { .. }) || is_fixed {
            return Err(Refusal::invalid(format!("{name} belongs to a job, and cannot be edited")));
        }
        entry.check_whole()?;
        Ok(entry)
    }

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

    pub fn sparing_uploads(&self, edit: &DatasetEdit) -> Result<DatasetEdit, Refusal> {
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
        let entry = self.entry(name)?;
        let withdrawals = entry.withdrawals_after(edit, self.last_job, self.replays(6));
        withdrawals.admit(&mut sparing.added.files, entry, edit.consent.as_ref());
        Ok(sparing)
    }

    pub fn check_edit(&self, edit: &DatasetEdit) -> Result<(), Refusal> {
        let Dataset { name, files: added, copies } = &edit.added;
        let entry = self.editable(name)?;
        if entry.owner != edit.owner || entry.dataset.copies != *copies {
            return Err(Refusal::conflict(format!("{name} was removed and made anew meanwhile")));
        }
        if self.has_had(name, &edit.token, edit.request)? {
            return Ok(());
        }
        edit.consent.iter().try_for_each(|consent| consent.check(entry))?;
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

    pub fn edit(&mut self, edit: &DatasetEdit) {
        let Dataset { name, files: added, .. } = &edit.added;
        let (is_of_an_old_log, keeps_wanted_copies) = (self.replays(5), !self.replays(6));
        let (ends_adoption, is_version_6) = (self.replays(6), self.replays(6));
        let Some(entry) = self.datasets.get_mut(name) else { return };
        let (Ok(false), Ok(displaced)) =
            (entry.has_had(&edit.token, edit.request), edit.displaced(entry))
        else {
            return;
        };
        let was_lazy = entry.note_first_files();
        entry.withdrawals = entry.withdrawals_after(edit, self.last_job, is_version_6);
        let places = entry.places_named(displaced);
        entry.adoption.take_if(|_| ends_adoption);
        entry.narrow_adoption(places.iter().copied());
        let files = &mut Arc::make_mut(&mut entry.dataset).files;
        let removed = take_out(files, places.iter().copied());
        files.extend_from_slice(added);
        entry.index.edit(&removed, added);
        if keeps_wanted_copies {
            entry.keep_wanted_copies(&removed, added);
        }
        let toggled = removed.iter().map(|(_, file)| file).chain(added);
        entry.identity = match was_lazy || is_of_an_old_log {
            true => dataset_identity(&entry.dataset),
            false => toggled.fold(entry.identity, toggle),
        };

        let absences = entry.absences.clone();
        entry.absences.extend(edit.absences.clone());
        entry.absences.retain(|_, absent| !absent.is_empty());

        let History { made, undo, dropped, .. } = &mut entry.history;
        let last_job = JobId(self.last_job);
        undo.push_back(Undo { last_job, removed, added: added.len(), absences });
        made.push_back((hash_of(&edit.token), edit.request));
        made.drain(..made.len().saturating_sub(MAX_REMEMBERED_EDITS));
        let paths =
            edit.edit.remove.iter().filter(|_| !is_of_an_old_log).flat_map(|file| tails(file));
        dropped.extend(paths.map(name_hash));
        dropped.drain(..dropped.len().saturating_sub(MAX_REMEMBERED_DROPS));
        self.edit_stores(name);
        self.forget_old_versions(name);
    }

    pub fn forget_old_versions(&mut self, name: &str) {
        if self.datasets.get(name).is_none_or(|entry| entry.history.undo.is_empty()) {
            return;
        }
        self.prune_originals(name);
        let reader = self.first_reader(name);
        // Version 4 gave every upload new blobs. So does an on-demand file.
        let keeps_blobs = !self.replays(4) && !Attachment::is_dataset(name);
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
        self.note_removed(&files);
    }
}
