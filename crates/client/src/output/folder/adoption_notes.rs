//! Keeps `--overwrite` from an adopted output even if it asks no leader, or another cluster's.
//!
//! The command that adopts an earlier output leaves an empty, hidden file beside the adopted ones, whose
//! name gives the cluster and the data set. A client of that cluster ignores this *note*, since its leader
//! knows better. Every other command refuses to replace the folder. Workers leave no notes, because they
//! may write only where the analyst could, and so an output in which she cannot leave one is not adopted.
//!
//! The notes are left before the adoption is asked for, since the command may die at any time. Those
//! that turn out needless are taken back.
//!
//! Where a path that is relative to the workers' roots leads is known only once they have listed it. Until
//! then the note lies in the user's own state folder, and has a line for each such path.

use crate::blocking;
use crate::error::{Error, Result, at};
use crate::output::destination::is_absent;
use crate::output::folder::marks::with_write_permission;
use crate::{Client, delivered_among};
use sluice_mapreduce::folder::{RECEIPT, is_left_by_overwrite};
use sluice_protocol::{AdoptOptions, DataFile, DatasetSummary, RefusalCode};
use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

const PREFIX: &str = ".adopted-by-sluice-";
/// The search of a folder ends after so many entries, since a link may lead anywhere.
const MAX_ENTRIES: usize = 200_000;
/// How long a command waits for the workers to say where a relative path leads.
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The cluster and the data set that a note names, if this is one.
pub(crate) fn read<'a>(path: &'a Path, found: &fs::Metadata) -> Option<(u128, &'a str)> {
    let (cluster, name) = path.file_name()?.to_str()?.strip_prefix(PREFIX)?.split_once('-')?;
    (found.is_file() && found.len() == 0).then_some((u128::from_str_radix(cluster, 16).ok()?, name))
}

/// Where this user keeps the notes whose places are not known yet.
fn waiting_room() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").filter(|path| !path.is_empty());
    let state =
        state.map(PathBuf::from).or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    Some(state?.join("sluice/adoptions"))
}

/// A waiting note, not of the cluster that has been `asked`, whose adoption may have taken one of these files.
pub(crate) fn waiting_for(
    files: &[(fs::Metadata, PathBuf)],
    asked: Option<u128>,
) -> Result<Option<PathBuf>> {
    let Some(room) = waiting_room().filter(|_| !files.is_empty()) else { return Ok(None) };
    let entries = match fs::read_dir(&room) {
        Err(error) if is_absent(&error) || error.kind() == io::ErrorKind::PermissionDenied => {
            return Ok(None);
        }
        entries => entries.map_err(at(&room))?,
    };
    let own = asked.map(|cluster| format!("{PREFIX}{cluster:032x}-"));
    for entry in entries {
        let note = entry.map_err(at(&room))?.path();
        let read =
            note.metadata().and_then(|found| Ok((found.modified()?, fs::read_to_string(&note)?)));
        let (adopted, folders) = match read {
            Err(error) if is_absent(&error) => continue,
            read => read.map_err(at(&note))?,
        };
        let may_be_taken = |(found, path): &(fs::Metadata, PathBuf)| {
            let made = found.created().or_else(|_| found.modified());
            found.is_file()
                && !made.is_ok_and(|made| made > adopted)
                && folders.lines().any(|folder| {
                    let folder = folder.trim_start_matches(['.', '/']);
                    path.ancestors().any(|above| above.ends_with(folder))
                })
        };
        let name = note.file_name().unwrap_or_default().to_string_lossy();
        if !own.as_ref().is_some_and(|own| name.starts_with(own)) && files.iter().any(may_be_taken)
        {
            return Ok(Some(note));
        }
    }
    Ok(None)
}

/// Makes a note, and returns whether it is new.
fn leave(note: &Path) -> io::Result<bool> {
    let folder = note.with_file_name("");
    match with_write_permission(&folder, || File::create_new(note)?.sync_all()) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        made => made.and_then(|()| File::open(folder)?.sync_all()).map(|()| true),
    }
}

fn take_back(note: &Path) {
    if note.symlink_metadata().is_ok_and(|found| read(note, &found).is_some()) {
        let _ = with_write_permission(&note.with_file_name(""), || fs::remove_file(note));
    }
}

/// Adds a folder to the waiting note of this name, and returns whether it is new there.
fn begin_waiting(note: &str, folder: &str) -> io::Result<bool> {
    let room = waiting_room().ok_or_else(|| io::Error::other("HOME is not set"))?;
    fs::create_dir_all(&room)?;
    let mut file = File::options().read(true).append(true).create(true).open(room.join(note))?;
    let is_new = io::read_to_string(&file)?.lines().all(|line| line != folder);
    file.write_all(format!("{folder}\n").as_bytes())?;
    file.sync_all().map(|()| is_new)
}

/// Removes the waiting note of this name, unless it also waits for other folders than this one.
fn stop_waiting(note: &str, folder: &str) {
    let Some(note) = waiting_room().map(|room| room.join(note)) else { return };
    if fs::read_to_string(&note).is_ok_and(|folders| folders.lines().all(|line| line == folder)) {
        let _ = fs::remove_file(note);
    }
}

/// What a command has noted ahead of its adoption.
#[derive(Default)]
pub struct NewNotes {
    dataset: String,
    only: std::sync::Arc<BTreeSet<String>>,
    is_lazy: bool,
    notes: BTreeSet<PathBuf>,
    /// The folder that it has added to the waiting note.
    waiting: Option<String>,
}

/// The name of one data set's notes, and the files beside which they may lie.
#[derive(Default)]
pub struct AdoptionNotes {
    name: String,
    files: Vec<PathBuf>,
}

impl AdoptionNotes {
    /// Removes those that this user may remove, even where the adopted files are gone.
    pub fn remove(self) {
        waiting_room().inspect(|room| _ = fs::remove_file(room.join(&self.name)));
        self.places().iter().for_each(|note| take_back(note));
    }

    fn places(self) -> BTreeSet<PathBuf> {
        let beside = |file: PathBuf| file.canonicalize().unwrap_or(file).with_file_name(&self.name);
        self.files.into_iter().map(beside).collect()
    }
}

impl Client {
    /// Leaves notes in the earlier outputs of which a data set is about to adopt files. Unless it
    /// `allows_unguarded` ones, it fails if it cannot. Call [`Client::settle_notes`] after the request.
    pub async fn note_ahead(
        &mut self,
        name: &str,
        folder: &str,
        options: &AdoptOptions,
        allows_unguarded: bool,
    ) -> Result<NewNotes> {
        let AdoptOptions { only, is_lazy, .. } = options.clone();
        let mut new = NewNotes { dataset: name.into(), only, is_lazy, ..NewNotes::default() };
        if sluice_storage::is_s3(folder) {
            return Ok(new);
        }
        let (top, options) = (PathBuf::from(folder), options.clone());
        let is_relative = top.is_relative();
        let delivered =
            blocking(move || Ok(delivered_among(files_to_adopt(top, &options)))).await?;
        // The leader refuses such a name, and says why.
        if name.contains('/') || delivered.is_empty() && !is_relative {
            return Ok(new);
        }
        if self.cluster.is_none() {
            // A note names the cluster, which any answer tells.
            self.datasets().await?;
        }
        if is_relative {
            match begin_waiting(&self.note(name), folder) {
                Ok(is_new) => new.waiting = is_new.then(|| folder.into()),
                Err(error) => {
                    tracing::info!("the adoption is noted only once it is listed: {error}")
                }
            }
        }
        for file in delivered {
            let note = Path::new(&file).with_file_name(self.note(name));
            match leave(&note) {
                Ok(is_new) => new.notes.extend(is_new.then_some(note)),
                Err(_) if allows_unguarded => {}
                Err(error) => {
                    new.notes.iter().for_each(|note| take_back(note));
                    return Err(Error::Local(format!(
                        "{} is an output of Sluice in which you cannot leave a note ({error}), so its \
                         owner's --overwrite could delete what you adopt; upload it with `sluice data \
                         put`, or adopt it with `sluice data adopt --allow-unguarded`",
                        note.with_file_name("").display()
                    )));
                }
            }
        }
        Ok(new)
    }

    /// Takes back those new notes that are needless after this `answer` to the adoption.
    pub async fn settle_notes<T>(&mut self, mut new: NewNotes, answer: &Result<T>) {
        match answer {
            _ if new.notes.is_empty() && new.waiting.is_none() => return,
            Err(Error::Unreachable(_) | Error::Denied(_)) => {}
            Ok(_) if new.is_lazy => return,
            // Another command may have made the data set, and found these notes there.
            Ok(_) | Err(Error::Refused(_)) => {
                match self.notes_beside(&new.dataset, &new.only).await {
                    Ok(needed) if self.is_listed(&new.dataset).await => {
                        new.notes = &new.notes - &needed.places()
                    }
                    Err(Error::Refused(refusal)) if refusal.code == RefusalCode::NotFound => {}
                    _ => return,
                }
            }
            Err(_) => return,
        }
        new.notes.iter().for_each(|note| take_back(note));
        new.waiting.inspect(|folder| stop_waiting(&self.note(&new.dataset), folder));
    }

    /// Leaves notes in the earlier outputs of which a data set has just adopted files, as far as this
    /// user can write there.
    pub async fn note_adoption(&mut self, name: &str, folder: &str, options: &AdoptOptions) {
        // After a lazy adoption the catalog has no files yet.
        if options.is_lazy || sluice_storage::is_s3(folder) {
            return;
        }
        // A cohort's whole list may be long, so it is not fetched for a folder that has no output in it.
        let top = PathBuf::from(folder);
        if top.is_absolute() && options.only.is_empty() {
            let has_none = move || {
                Ok(delivered_among(files_to_adopt(top, &AdoptOptions::default())).is_empty())
            };
            if blocking(has_none).await.unwrap_or(false) {
                return;
            }
        }
        let is_listed = options.only.is_empty()
            && Path::new(folder).is_relative()
            && self.is_listed(name).await;
        let Ok(listed) = self.notes_beside(name, &options.only).await else { return };
        let folder = folder.to_owned();
        let write = move || {
            for file in delivered_among(&listed.files) {
                let note = Path::new(&file).with_file_name(&listed.name);
                if let Err(error) = leave(&note) {
                    crate::warn(&format!(
                        "no note of this adoption can be left in {} ({error}), so only a command \
                         on this cluster will refuse to overwrite it",
                        note.with_file_name("").display()
                    ))
                }
            }
            if is_listed {
                stop_waiting(&listed.name, &folder);
            }
            Ok(())
        };
        let _ = blocking(write).await;
    }

    /// Leaves the notes of a lazy adoption whose folder is relative to the workers' roots. Only their
    /// listings tell where that is, so this waits a little for them.
    pub async fn note_once_listed(&mut self, name: &str, folder: &str, options: &AdoptOptions) {
        if !options.is_lazy || Path::new(folder).is_absolute() {
            return;
        }
        let patience = LISTING_TIMEOUT.min(self.timeout);
        let listed = async {
            while !self.is_listed(name).await {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(patience, listed).await;
        self.note_adoption(name, folder, &AdoptOptions::default()).await;
    }

    /// Whether the leader says that a data set waits for no worker's listing.
    async fn is_listed(&mut self, name: &str) -> bool {
        let is_awaited = |one: &DatasetSummary| {
            one.name == name
                && one.incomplete.as_ref().is_some_and(|why| why.starts_with("waiting"))
        };
        self.datasets().await.is_ok_and(|all| !all.iter().any(is_awaited))
    }

    /// Where a data set may have notes.
    pub async fn adoption_notes(&mut self, name: &str) -> AdoptionNotes {
        self.notes_beside(name, &BTreeSet::new()).await.unwrap_or_default()
    }

    /// The same for the files of these names, or for all if there are none.
    async fn notes_beside(
        &mut self,
        name: &str,
        files: &BTreeSet<String>,
    ) -> Result<AdoptionNotes> {
        let dataset = match files.is_empty() {
            true => self.dataset(name).await.map(|(dataset, _)| dataset),
            false => self.files_named(name, files.iter().cloned().collect()).await,
        }?;
        let copies = dataset.files.iter().flat_map(DataFile::adopted_copies);
        let files = copies.map(|(_, copy)| copy.path.clone().into()).collect();
        Ok(AdoptionNotes { name: self.note(name), files })
    }

    fn note(&self, name: &str) -> String {
        format!("{PREFIX}{:032x}-{name}", self.cluster.unwrap_or_default())
    }
}

/// Of the files that an adoption may take, those that this user can find. None is hidden.
fn files_to_adopt(top: PathBuf, AdoptOptions { only, is_flat, .. }: &AdoptOptions) -> Vec<PathBuf> {
    if top.is_relative() || !only.is_empty() {
        return only.iter().map(|name| top.join(name)).filter(|path| path.is_absolute()).collect();
    }
    let is_previous = |folder: &Path| {
        is_left_by_overwrite(folder, || folder.join(RECEIPT).try_exists()).unwrap_or(false)
    };
    let (mut unread, mut seen, mut files, mut entries) = (vec![top], HashSet::new(), Vec::new(), 0);
    while let Some(path) = unread.pop().filter(|_| entries < MAX_ENTRIES) {
        if !path.is_dir() {
            files.push(path);
        } else if (seen.is_empty() || !is_flat && !is_previous(&path))
            && path.canonicalize().is_ok_and(|real| seen.insert(real))
        {
            let listed =
                fs::read_dir(path).into_iter().flatten().flatten().inspect(|_| entries += 1);
            let shown =
                listed.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
            let (plain, others): (Vec<_>, _) =
                shown.partition(|entry| entry.file_type().is_ok_and(|kind| kind.is_file()));
            files.extend(plain.iter().map(fs::DirEntry::path));
            unread.extend(others.iter().map(fs::DirEntry::path));
        }
    }
    files
}
