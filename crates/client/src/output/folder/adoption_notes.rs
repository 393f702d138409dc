//! Keeps `--overwrite` from an adopted output even if it asks no leader, or another cluster's.
//!
//! The command that adopts an earlier output leaves an empty, hidden file beside the adopted ones, whose
//! name gives the cluster and the data set. A client of that cluster ignores this *note*, since its leader
//! knows better. Every other command refuses to replace the folder. Workers leave no notes, because they
//! may write only where the analyst could, and so an output in which she cannot leave one is not adopted.
//!
//! Where a path that is relative to the workers' roots leads is known only once they have listed it. Until
//! then the note lies in the user's own state folder, and holds that path.

use crate::blocking;
use crate::error::{Error, Result, at};
use crate::output::destination::is_absent;
use crate::output::folder::marks::with_write_permission;
use crate::{Client, delivered_among};
use rustix::fs::{Access, AtFlags, CWD, accessat};
use sluice_protocol::{AdoptOptions, DataFile, DatasetSummary};
use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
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
        let (adopted, folder) = match read {
            Err(error) if is_absent(&error) => continue,
            // It is being written, and would match every folder.
            Ok((_, folder)) if folder.is_empty() => continue,
            read => read.map_err(at(&note))?,
        };
        let may_be_taken = |(found, path): &(fs::Metadata, PathBuf)| {
            let made = found.created().or_else(|_| found.modified());
            found.is_file()
                && !made.is_ok_and(|made| made > adopted)
                && path
                    .ancestors()
                    .any(|above| above.ends_with(folder.trim_start_matches(['.', '/'])))
        };
        let name = note.file_name().unwrap_or_default().to_string_lossy();
        if !own.as_ref().is_some_and(|own| name.starts_with(own)) && files.iter().any(may_be_taken)
        {
            return Ok(Some(note));
        }
    }
    Ok(None)
}

/// Refuses to adopt an earlier output in which this user could leave no note.
pub fn check_notes_can_be_left(folder: &str, options: &AdoptOptions) -> Result<()> {
    let is_closed = |folder: &PathBuf| {
        let is_own = |found: fs::Metadata| found.uid() == rustix::process::geteuid().as_raw();
        accessat(CWD, folder, Access::WRITE_OK, AtFlags::EACCESS) == Err(rustix::io::Errno::ACCESS)
            && !folder.metadata().is_ok_and(is_own)
    };
    let delivered = delivered_among(files_to_adopt(folder.into(), &options.only));
    match delivered.iter().map(|file| Path::new(file).with_file_name("")).find(is_closed) {
        Some(closed) => Err(Error::Local(format!(
            "{} is an output of Sluice in which you cannot leave a note, so its owner's --overwrite \
             could delete what you adopt; upload it with `sluice data put`, or adopt it with `sluice \
             data adopt --allow-unguarded`",
            closed.display()
        ))),
        None => Ok(()),
    }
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
        self.stop_waiting();
        let beside = |it: PathBuf| it.canonicalize().unwrap_or(it).with_file_name(&self.name);
        let notes = BTreeSet::from_iter(self.files.into_iter().map(beside));
        for note in notes {
            if note.symlink_metadata().is_ok_and(|found| read(&note, &found).is_some()) {
                let _ = with_write_permission(&note.with_file_name(""), || fs::remove_file(&note));
            }
        }
    }

    fn stop_waiting(&self) {
        waiting_room().inspect(|room| _ = fs::remove_file(room.join(&self.name)));
    }
}

impl Client {
    /// Leaves notes in the earlier outputs of which a data set has just adopted files, as far as this
    /// user can write there.
    pub async fn note_adoption(&mut self, name: &str, folder: &str, options: &AdoptOptions) {
        // A cohort's whole list may be long, so it is not fetched for a folder that has no output in it.
        let top = PathBuf::from(folder);
        if top.is_absolute() && options.only.is_empty() {
            let has_none =
                move || Ok(delivered_among(files_to_adopt(top, &BTreeSet::new())).is_empty());
            if blocking(has_none).await.unwrap_or(false) {
                return;
            }
        }
        // After a lazy adoption the catalog has no files yet.
        let is_listed = !options.is_lazy
            && options.only.is_empty()
            && Path::new(folder).is_relative()
            && self.is_listed(name).await;
        let listed =
            if options.is_lazy { None } else { Some(self.notes_beside(name, &options.only).await) };
        let (note, folder, only) = (self.note(name), folder.to_owned(), options.only.clone());
        let write = move || {
            let files = match (&listed, waiting_room()) {
                (Some(listed), _) => listed.files.clone(),
                (None, Some(room)) if Path::new(&folder).is_relative() => {
                    let _ =
                        fs::create_dir_all(&room).and_then(|()| fs::write(room.join(note), folder));
                    return Ok(());
                }
                (None, _) => files_to_adopt(folder.into(), &only),
            };
            for file in delivered_among(files) {
                let note = Path::new(&file).with_file_name(&note);
                let folder = note.with_file_name("");
                match with_write_permission(&folder, || File::create_new(&note)?.sync_all()) {
                    Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                        crate::warn(&format!(
                            "no note of this adoption can be left in {} ({error}), so only a command \
                         on this cluster will refuse to overwrite it",
                            folder.display()
                        ))
                    }
                    _ => {}
                }
            }
            listed.filter(|_| is_listed).inspect(AdoptionNotes::stop_waiting);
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
        self.notes_beside(name, &BTreeSet::new()).await
    }

    /// The same for the files of these names, or for all if there are none.
    async fn notes_beside(&mut self, name: &str, files: &BTreeSet<String>) -> AdoptionNotes {
        let dataset = match files.is_empty() {
            true => self.dataset(name).await.map(|(dataset, _)| dataset),
            false => self.files_named(name, files.iter().cloned().collect()).await,
        };
        let Ok(dataset) = dataset else { return AdoptionNotes::default() };
        let copies = dataset.files.iter().flat_map(DataFile::adopted_copies);
        let files = copies.map(|(_, copy)| copy.path.clone().into()).collect();
        AdoptionNotes { name: self.note(name), files }
    }

    fn note(&self, name: &str) -> String {
        format!("{PREFIX}{:032x}-{name}", self.cluster.unwrap_or_default())
    }
}

/// Of the files that an adoption would take, those that this user can find: every link, and one of the
/// others in each folder. None is hidden.
fn files_to_adopt(top: PathBuf, only: &BTreeSet<String>) -> Vec<PathBuf> {
    if top.is_relative() || !only.is_empty() {
        return only.iter().map(|name| top.join(name)).filter(|path| path.is_absolute()).collect();
    }
    let (mut unread, mut seen, mut files, mut entries) = (vec![top], HashSet::new(), Vec::new(), 0);
    while let Some(path) = unread.pop().filter(|_| entries < MAX_ENTRIES) {
        if !path.is_dir() {
            files.push(path);
        } else if path.canonicalize().is_ok_and(|real| seen.insert(real)) {
            let listed =
                fs::read_dir(path).into_iter().flatten().flatten().inspect(|_| entries += 1);
            let shown =
                listed.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
            let (plain, others): (Vec<_>, _) =
                shown.partition(|entry| entry.file_type().is_ok_and(|kind| kind.is_file()));
            files.extend(plain.first().map(fs::DirEntry::path));
            unread.extend(others.iter().map(fs::DirEntry::path));
        }
    }
    files
}
