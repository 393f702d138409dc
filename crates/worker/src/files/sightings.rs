//! What a worker has seen of a job's files that have no hash, so that the job never mixes two
//! versions of one.
//!
//! A file's length and time of writing are compared with the client's listing, but a writer can keep
//! both. Its inode and `ctime` cannot be compared between machines, since each may have a copy of its
//! own at the same path. So a worker compares those with what it saw itself before. At first sight it
//! can only ask whether the `ctime` is later than the job's first read, on any worker.
//!
//! A write through a memory mapping need not move the `ctime`. If a file of this machine may be written
//! in that way, the worker hashes its chunks at first sight, and holds every read to those.
//!
//! Machines may also have had different files at that path all along, which a [witness] shows.

use crate::files::chunk_hashes::{CHUNK_BYTES, ChunkHash};
use crate::files::file_hashes::Stamp;
use crate::files::plain::{changed, unreadable};
use crate::files::witness::{self, ViewHashes};
use crate::lock;
use sluice_mapreduce::{Result, is_local_and_may_hide_writes};
use sluice_protocol::{ContentHash, Failure, PlainFile};
use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

/// A `ctime` that lies further ahead than this is of a clock that cannot be compared with ours.
const MAX_SKEW: Duration = Duration::from_secs(60);

/// A file's content when the job first opened it here.
pub struct FirstSight {
    pub chunks: Vec<ChunkHash>,
    /// A hash of those.
    pub digest: u64,
}

/// It is empty until the file has been looked at. Tasks that open the file meanwhile wait for that.
type Look = Arc<Mutex<Option<Option<Arc<FirstSight>>>>>;

pub struct Sightings {
    /// When the job's first worker was told of it, by this machine's clock.
    began: SystemTime,
    /// The inode and the `ctime` at each path.
    files: Mutex<HashMap<String, (u64, i64)>>,
    looks: Mutex<HashMap<PathBuf, Look>>,
    /// The name of the file system on each device.
    file_systems: Mutex<HashMap<u64, String>>,
    /// For the files that could be written without a trace, whose hashes must not outlive the job.
    pub view_hashes: ViewHashes,
}

impl Sightings {
    pub fn new(age: Duration) -> Sightings {
        let began = SystemTime::now().checked_sub(age).unwrap_or(SystemTime::UNIX_EPOCH);
        let (files, looks, file_systems, view_hashes) = Default::default();
        Sightings { began, files, looks, file_systems, view_hashes }
    }

    /// Fails if the job may have read another version of this file.
    pub fn check(&self, listed: &PlainFile, found: Stamp) -> Result<()> {
        let (mut files, now) = (lock(&self.files), (found.inode(), found.changed_ns));
        if let Some(before) = files.get(&listed.path) {
            return if *before == now { Ok(()) } else { Err(changed(listed.path.as_ref())) };
        }
        let during_job = self.began..SystemTime::now() + MAX_SKEW;
        if found.changed_ns != listed.changed_ns && during_job.contains(&found.changed()) {
            return Err(Failure::TooNew(changed(listed.path.as_ref()).to_string()));
        }
        files.insert(listed.path.clone(), now);
        Ok(())
    }

    /// What a file held at first sight, unless its stamp will have to do.
    pub fn first_sight(
        &self,
        path: &Path,
        file: &File,
        bytes: u64,
    ) -> Result<Option<Arc<FirstSight>>> {
        let look = lock(&self.looks).entry(path.into()).or_default().clone();
        let mut look = lock(&look);
        if look.is_none() && is_local_and_may_hide_writes(file) {
            let (mut chunks, mut buffer) = (Vec::new(), Vec::new());
            for offset in (0..bytes).step_by(CHUNK_BYTES as usize) {
                buffer.resize(CHUNK_BYTES.min(bytes - offset) as usize, 0);
                file.read_exact_at(&mut buffer, offset).map_err(|error| unreadable(path, error))?;
                chunks.push(ContentHash::of_chunk(&buffer));
            }
            let digest = ContentHash::of(chunks.as_flattened()).id().0;
            *look = Some(Some(Arc::new(FirstSight { chunks, digest })));
        }
        Ok(look.get_or_insert(None).clone())
    }

    /// See [`witness::view`].
    pub fn view(&self, file: Stamp) -> u64 {
        let mut names = lock(&self.file_systems);
        let name =
            names.entry(file.device()).or_insert_with(|| witness::file_system(file.device()));
        witness::view(name, file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_comes_late_refuses_a_file_that_was_touched_since_the_job_began() {
        let found = Stamp::of(&tempfile::tempfile().unwrap().metadata().unwrap());
        let same = found.listed("reads".into());
        let elsewhere = PlainFile { changed_ns: 1, ..same.clone() };
        let at_age = |age_s| Sightings::new(Duration::from_secs(age_s));
        assert!(matches!(at_age(3600).check(&elsewhere, found), Err(Failure::TooNew(_))));
        assert_eq!(at_age(3600).check(&same, found), Ok(()));
        assert_eq!(at_age(0).check(&elsewhere, found), Ok(()), "a copy of its own is as good");
    }
}
