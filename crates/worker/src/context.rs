//! What a worker keeps on behalf of an open job: its program, its folder, and the bytes that other
//! workers sent for it.
//!
//! Tasks and transfers each hold a reference to the context, and its folder is removed when the
//! last of them ends. Nothing touches the disk until it is needed.

use crate::inbox::Inbox;
use crate::remote_ranges::RemoteRanges;
use sluice_mapreduce::{Host, Result, disk, remove_tree};
use sluice_protocol::{BlobId, Program};
use sluice_store::Store;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};
use tokio::task::spawn_blocking;

pub struct JobContext {
    pub inbox: Inbox,
    pub remote_ranges: RemoteRanges,
    pub user: Arc<str>,
    program: Arc<Program>,
    folder: PathBuf,
}

impl JobContext {
    pub fn new(program: Arc<Program>, folder: PathBuf) -> JobContext {
        let (inbox, remote_ranges) = (Inbox::new(folder.join("inbox")), RemoteRanges::default());
        JobContext { inbox, remote_ranges, user: program.user.as_str().into(), program, folder }
    }

    /// The job's folder, which this creates if need be.
    pub fn folder(&self) -> Result<&Path> {
        fs::create_dir_all(&self.folder).map_err(disk(&self.folder))?;
        Ok(&self.folder)
    }

    /// Where a part's [compressed form](crate::compressed_part) lies, if it has one.
    pub fn compressed_part(&self, blob: BlobId) -> Result<PathBuf> {
        Ok(self.folder()?.join(format!("part-{blob}.zst")))
    }

    /// What the job may use of the worker's `host`.
    pub fn host(&self, host: &Host) -> Host {
        Host {
            on_demand: self.program.on_demand.clone(),
            ..host.confined_to(&self.program.folders)
        }
    }

    pub fn program(&self) -> &Program {
        &self.program
    }
}

impl Drop for JobContext {
    fn drop(&mut self) {
        remove_scratch(&self.folder);
    }
}

/// Starts to remove what an earlier process left in the scratch folder. The worker does not wait
/// for that, since a job may have left any number of files.
pub fn remove_leftovers(store: &Store) -> io::Result<()> {
    let entries = store.scratch().read_dir()?;
    let paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    spawn_blocking(move || paths.iter().for_each(|path| remove_scratch(path)));
    Ok(())
}

fn remove_scratch(path: &Path) {
    if let Err(error) = remove_tree(path) {
        tracing::warn!(path = %path.display(), %error, "cannot remove a job's files");
    }
}
