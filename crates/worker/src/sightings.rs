//! What a worker has seen of a job's files that have no hash, so that the job never mixes two
//! versions of one.
//!
//! A file's length and time of writing are compared with the client's listing, but a writer can keep
//! both. Its inode and `ctime` cannot be compared between machines, since each may have a copy of its
//! own at the same path. So a worker compares those with what it saw itself before. At first sight it
//! can only ask whether the `ctime` is later than the job's first read, on any worker.
//!
//! Machines may also have had different files at that path all along. So each worker hashes some
//! pieces of a file that it shares with others, and the leader compares those hashes.

use crate::file_hashes::Stamp;
use crate::lock;
use crate::plain::{Plain, changed};
use sluice_mapreduce::Result;
use sluice_protocol::{Failure, PlainFile, short_hash};
use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

/// A `ctime` that lies further ahead than this is of a clock that cannot be compared with ours.
const MAX_SKEW: Duration = Duration::from_secs(60);
/// A glance takes in so many pieces, which cover all of a file of up to 1 MiB. Every worker reads them,
/// so of a longer file they are a sixteenth, but at least 128 KiB and at most 1 MiB.
const PIECES: u64 = 16;
const MIN_PIECE_BYTES: u64 = 8 << 10;
const MAX_PIECE_BYTES: u64 = 64 << 10;

pub struct Sightings {
    /// When the job's first worker was told of it, by this machine's clock.
    began: SystemTime,
    /// The inode and the `ctime` at each path.
    files: Mutex<HashMap<String, (u64, i64)>>,
    glances: Mutex<HashMap<String, u64>>,
}

impl Sightings {
    pub fn new(age: Duration) -> Sightings {
        let began = SystemTime::now().checked_sub(age).unwrap_or(SystemTime::UNIX_EPOCH);
        Sightings { began, files: Mutex::default(), glances: Mutex::default() }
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

    /// A hash of pieces that are spread evenly from the first byte of a file to its last.
    pub fn glance(&self, file: &Plain, bytes: u64) -> Result<u64> {
        let path = file.stamp().file.path;
        if let Some(glance) = lock(&self.glances).get(&path) {
            return Ok(*glance);
        }
        let length = match bytes.div_ceil(PIECES) {
            all @ ..=MAX_PIECE_BYTES => all,
            all => (all / 16).clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES),
        };
        let (mut pieces, last) = (vec![0; (PIECES * length) as usize], bytes - length);
        for (number, piece) in (0..).zip(pieces.chunks_mut(length.max(1) as usize)) {
            file.read_exact_at(last.min(number * last.div_ceil(PIECES - 1)), piece)?;
        }
        let glance = short_hash(&pieces) as u64;
        lock(&self.glances).insert(path, glance);
        Ok(glance)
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
