//! Keeps `--overwrite` from an adopted output even if it asks no leader, or another cluster's.
//!
//! The command that adopts an earlier output leaves an empty, hidden file beside the adopted ones, whose
//! name gives the cluster and the data set. A client of that cluster ignores this *note*, since its leader
//! knows better. Every other command refuses to replace the folder. Workers leave no notes, because they
//! may write only where the analyst could.

use crate::output::export::blocking;
use crate::output::folder::marks::with_write_permission;
use crate::{Client, delivered_among};
use sluice_protocol::{AdoptOptions, DataFile, DatasetSummary};
use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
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

/// The name of one data set's notes, and the files beside which they may lie.
#[derive(Default)]
pub struct AdoptionNotes {
    name: String,
    files: Vec<PathBuf>,
}

impl AdoptionNotes {
    /// Removes those that this user may remove, even where the adopted files are gone.
    pub fn remove(self) {
        let beside = |it: PathBuf| it.canonicalize().unwrap_or(it).with_file_name(&self.name);
        let notes = BTreeSet::from_iter(self.files.into_iter().map(beside));
        for note in notes {
            if note.symlink_metadata().is_ok_and(|found| read(&note, &found).is_some()) {
                let _ = with_write_permission(&note.with_file_name(""), || fs::remove_file(&note));
            }
        }
    }
}

impl Client {
    /// Leaves notes in the earlier outputs of which a data set has just adopted files, as far as this
    /// user can write there.
    pub async fn note_adoption(&mut self, name: &str, folder: &str, options: &AdoptOptions) {
        // After a lazy adoption the catalog has no files yet.
        let listed = if options.is_lazy { None } else { Some(self.adoption_notes(name).await) };
        let (note, folder, only) = (self.note(name), PathBuf::from(folder), options.only.clone());
        let write = move || {
            let files = match listed {
                Some(listed) => listed.files,
                None if folder.is_relative() => Vec::new(),
                None if only.is_empty() => files_below(folder),
                None => only.iter().map(|it| folder.join(it)).collect(),
            };
            for file in delivered_among(files) {
                let made = File::create_new(Path::new(&file).with_file_name(&note));
                let _ = made.and_then(|it| it.sync_all());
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
        let is_awaited = |it: &DatasetSummary| {
            it.name == name && it.incomplete.as_ref().is_some_and(|why| why.starts_with("waiting"))
        };
        let patience = LISTING_TIMEOUT.min(self.timeout);
        let listed = async {
            while self.datasets().await.is_ok_and(|all| all.iter().any(is_awaited)) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(patience, listed).await;
        self.note_adoption(name, folder, &AdoptOptions::default()).await;
    }

    /// Where a data set may have notes.
    pub async fn adoption_notes(&mut self, name: &str) -> AdoptionNotes {
        let Ok((dataset, _)) = self.dataset(name).await else { return AdoptionNotes::default() };
        let copies = dataset.files.iter().flat_map(DataFile::adopted_copies);
        let files = copies.map(|(_, copy)| copy.path.clone().into()).collect();
        AdoptionNotes { name: self.note(name), files }
    }

    fn note(&self, name: &str) -> String {
        format!("{PREFIX}{:032x}-{name}", self.cluster.unwrap_or_default())
    }
}

/// The files that a worker would find below a folder, by way of links too, and none that is hidden.
/// What this user cannot list is passed over.
fn files_below(top: PathBuf) -> Vec<PathBuf> {
    let (mut unread, mut seen, mut files) = (vec![top], HashSet::new(), Vec::new());
    while let Some(path) = unread.pop().filter(|_| seen.len() + files.len() < MAX_ENTRIES) {
        if !path.is_dir() {
            files.push(path);
        } else if path.canonicalize().is_ok_and(|real| seen.insert(real)) {
            let entries = fs::read_dir(path).into_iter().flatten().flatten();
            let shown = entries.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b"."));
            unread.extend(shown.map(|it| it.path()));
        }
    }
    files
}
