//! Keeps `--overwrite` from an adopted output even if it asks no leader, or another cluster's.
//!
//! The command that adopts an earlier output leaves an empty, hidden file beside the adopted ones, whose
//! name gives the cluster and the data set. A client of that cluster ignores this *note*, since its leader
//! knows better. Every other command refuses to replace the folder. Workers leave no notes, because they
//! may write only where the analyst could.

use crate::destination::walk;
use crate::{Client, delivered_among};
use sluice_protocol::{AdoptOptions, DataFile};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

const PREFIX: &str = ".adopted-by-sluice-";

/// The cluster and the data set that a note names, if this is one.
pub(crate) fn read(path: &Path) -> Option<(u128, &str)> {
    let (cluster, name) = path.file_name()?.to_str()?.strip_prefix(PREFIX)?.split_once('-')?;
    path.symlink_metadata().ok().filter(|it| it.is_file() && it.len() == 0)?;
    Some((u128::from_str_radix(cluster, 16).ok()?, name))
}

/// The places for the notes of one data set.
#[derive(Default)]
pub struct AdoptionNotes(Vec<PathBuf>);

impl AdoptionNotes {
    /// Removes those that this user may remove.
    pub fn remove(self) {
        self.0.iter().filter(|it| read(it).is_some()).for_each(|it| _ = fs::remove_file(it));
    }
}

impl Client {
    /// Leaves notes in the earlier outputs of which a data set has just adopted files, as far as this
    /// user can write there.
    pub async fn note_adoption(&mut self, name: &str, folder: &str, options: &AdoptOptions) {
        let notes = if options.is_lazy {
            // The catalog has no files yet.
            let folder = Path::new(folder);
            let paths = match options.only.is_empty() {
                _ if folder.is_relative() => Vec::new(),
                true => walk(folder).unwrap_or_default(),
                false => options.only.iter().map(|it| folder.join(it)).collect(),
            };
            self.notes_beside(name, paths)
        } else {
            self.adoption_notes(name).await
        };
        notes.0.iter().for_each(|it| _ = File::create_new(it).and_then(|it| it.sync_all()));
    }

    /// Where a data set has notes, or should have them.
    pub async fn adoption_notes(&mut self, name: &str) -> AdoptionNotes {
        let Ok((dataset, _)) = self.dataset(name).await else { return AdoptionNotes::default() };
        let copies = dataset.files.iter().flat_map(DataFile::adopted_copies);
        self.notes_beside(name, copies.map(|(_, copy)| copy.path.clone().into()).collect())
    }

    fn notes_beside(&self, name: &str, files: Vec<PathBuf>) -> AdoptionNotes {
        let note = format!("{PREFIX}{:032x}-{name}", self.cluster.unwrap_or_default());
        let beside = |file: String| Path::new(&file).with_file_name(&note);
        AdoptionNotes(delivered_among(files).into_iter().map(beside).collect())
    }
}
