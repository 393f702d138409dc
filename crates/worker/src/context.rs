//! What a worker keeps on behalf of an open job: its code, its folder, and the bytes that other
//! workers sent for it.
//!
//! Tasks and transfers each hold a reference to the context, and its folder is removed when the
//! last of them ends. Nothing touches the disk until it is needed.

use crate::attachments::with_options;
use crate::inbox::Inbox;
use crate::lock;
use crate::remote_ranges::RemoteRanges;
use sluice_mapreduce::{Failure, Host, Job, Registry, Result, disk, remove_tree};
use sluice_protocol::Program;
use sluice_store::Store;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};
use tokio::task::spawn_blocking;

pub struct JobContext {
    pub inbox: Inbox,
    pub remote_ranges: RemoteRanges,
    program: Arc<Program>,
    code: Mutex<Option<Arc<dyn Job>>>,
    folder: PathBuf,
}

impl JobContext {
    pub fn new(program: Arc<Program>, folder: PathBuf) -> JobContext {
        let (inbox, remote_ranges) = (Inbox::new(folder.join("inbox")), RemoteRanges::default());
        JobContext { inbox, remote_ranges, program, code: Mutex::new(None), folder }
    }

    /// The job's folder, which this creates if need be.
    pub fn folder(&self) -> Result<&Path> {
        fs::create_dir_all(&self.folder).map_err(disk(&self.folder))?;
        Ok(&self.folder)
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

    /// The job's code. A failure to open it is not remembered, since its cause may pass.
    pub fn code(&self, registry: &Registry, host: &Host, store: &Store) -> Result<Arc<dyn Job>> {
        let mut opened = lock(&self.code);
        if let Some(job) = &*opened {
            return Ok(job.clone());
        }
        // The leader sends no such task. If it did, the output would be wrong without any error.
        let Program { kind, revision, .. } = &*self.program;
        if registry.revisions().get(kind).is_some_and(|ours| ours != revision) {
            return Err(Failure::Fatal(format!(
                "this worker lacks revision {revision} of `{kind}`"
            )));
        }
        // The job gets a folder of its own, so that its file names cannot collide with the
        // engine's.
        let folder = self.folder.join("own");
        fs::create_dir_all(&folder).map_err(disk(&folder))?;
        let job = registry
            .open(&with_options(&self.program, store)?, &Host { folder, ..self.host(host) })?;
        Ok(opened.insert(job.into()).clone())
    }
}

impl Drop for JobContext {
    fn drop(&mut self) {
        lock(&self.code).take();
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
