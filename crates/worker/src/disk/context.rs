//! What a worker keeps on behalf of an open job: its program, its folders, and the bytes that other
//! workers sent for it.
//!
//! Tasks and transfers each hold a reference to the context, and its folder on each disk is removed when
//! the last of them ends. Nothing touches the disk until it is needed.

use crate::disk::inbox::Inbox;
use crate::disk::remote_ranges::RemoteRanges;
use crate::files::held_chunks::HeldChunks;
use crate::files::seen_objects::SeenObjects;
use sluice_mapreduce::{Host, Result, remove_tree};
use sluice_protocol::{BlobId, Failure, Program};
use sluice_store::{Store, Use, Volume};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};
use tokio::task::spawn_blocking;

pub struct JobContext {
    pub inbox: Inbox,
    pub remote_ranges: RemoteRanges,
    pub held_chunks: HeldChunks,
    pub seen_objects: SeenObjects,
    pub user: Arc<str>,
    program: Arc<Program>,
    store: Store,
    /// That of its folder, in the scratch folder of any disk.
    name: String,
}

impl JobContext {
    pub fn new(program: Arc<Program>, store: Store, name: String) -> JobContext {
        let (inbox, remote_ranges, held_chunks, seen_objects) = Default::default();
        let user = program.user.as_str().into();
        JobContext { inbox, remote_ranges, held_chunks, seen_objects, user, program, store, name }
    }

    /// The job's folder on the disk whose turn it is. This creates it if need be.
    pub fn folder(&self) -> Result<PathBuf> {
        self.folder_on(self.store.place(Use::Scratch))
    }

    /// The same on the disk that has this file.
    pub fn folder_beside(&self, file: &Path) -> Result<PathBuf> {
        let volume = self.store.sound().into_iter().find(|volume| file.starts_with(volume.root()));
        let failed = || Failure::Disk(format!("{}: its disk has failed", file.display()));
        self.folder_on(volume.ok_or_else(failed)?)
    }

    /// No job chooses the name, so whatever goes wrong is this machine's fault.
    fn folder_on(&self, volume: &Volume) -> Result<PathBuf> {
        let folder = volume.scratch().join(&self.name);
        let made = fs::create_dir_all(&folder);
        made.map_err(|why| Failure::Disk(format!("{}: {why}", folder.display()))).map(|()| folder)
    }

    /// Grows whenever a disk fails or returns.
    pub fn disk_changes(&self) -> u64 {
        self.store.changes()
    }

    /// Where a part's [compressed form](crate::disk::compressed_part) lies, if it has one.
    pub fn compressed_part(&self, blob: BlobId) -> Result<PathBuf> {
        let sound = self.store.sound();
        Ok(self.folder_on(sound[blob.0 as usize % sound.len()])?.join(format!("part-{blob}.zst")))
    }

    /// What the job may use of the worker's `host`.
    pub fn host(&self, host: &Host) -> Host {
        Host {
            common_folder: Some(host.folder.join(&self.name)),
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
        self.store
            .sound()
            .iter()
            .for_each(|volume| remove_scratch(&volume.scratch().join(&self.name)));
    }
}

/// Starts to remove what was left in the scratch folder of a disk that is not in use. The worker does not wait
/// for that, since a job may have left any number of files.
pub fn remove_leftovers(volume: &Volume) -> io::Result<()> {
    let paths = own_scratch(volume)?;
    spawn_blocking(move || paths.iter().for_each(|path| remove_scratch(path)));
    Ok(())
}

/// Removes all that the worker has put in a disk's scratch folder, and syncs that.
pub fn wipe_scratch(volume: &Volume) -> io::Result<()> {
    own_scratch(volume)?.iter().try_for_each(|path| remove_tree(path))?;
    std::fs::File::open(volume.scratch())?.sync_all()
}

fn own_scratch(volume: &Volume) -> io::Result<Vec<PathBuf>> {
    let entries = volume.scratch().read_dir()?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.file_name().and_then(|name| name.to_str()).is_some_and(is_own));
    Ok(paths)
}

/// Whether a worker gives this name to a job's folder, a rendering or a temporary file. An earlier
/// release may have taken over a folder that people use too.
pub fn is_own(name: &str) -> bool {
    let is_job = |(job, random): (&str, &str)| {
        job.parse::<u64>().is_ok() && random.len() == 16 && u64::from_str_radix(random, 16).is_ok()
    };
    let is_random =
        |rest: &str| rest.len() == 6 && rest.chars().all(|it| it.is_ascii_alphanumeric());
    name.strip_prefix("job-").and_then(|rest| rest.split_once('.')).is_some_and(is_job)
        || ["rendering-", ".tmp"]
            .iter()
            .any(|prefix| name.strip_prefix(prefix).is_some_and(is_random))
}

/// The disk's fault may pass, so what cannot be removed is tried again, for about an hour.
fn remove_scratch(path: &Path) {
    if let Err(error) = remove_tree(path) {
        tracing::warn!(path = %path.display(), %error, "cannot remove a job's files");
        let path = path.to_owned();
        let is_gone_after = move |doublings: u32| {
            std::thread::sleep(Duration::from_secs(1 << doublings));
            remove_tree(&path).is_ok()
        };
        _ = std::thread::Builder::new().spawn(move || (0..12).any(is_gone_after));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_folder_that_could_not_be_removed_goes_when_the_fault_has_passed() {
        let top = tempfile::tempdir().unwrap();
        let [scratch, mended] = ["scratch", "mended"].map(|name| top.path().join(name));
        fs::create_dir_all(mended.join("job")).unwrap();
        // A link to itself fails every call below it, until it is replaced.
        std::os::unix::fs::symlink(&scratch, &scratch).unwrap();
        remove_scratch(&scratch.join("job"));
        std::os::unix::fs::symlink(&mended, top.path().join("next")).unwrap();
        fs::rename(top.path().join("next"), &scratch).unwrap();
        let is_gone = |_| {
            std::thread::sleep(Duration::from_millis(100));
            !mended.join("job").exists()
        };
        assert!((0..1200).any(is_gone));
    }
}
