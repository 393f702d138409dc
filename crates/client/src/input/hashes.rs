//! Hashing a job's files before it is submitted, where their stamps will not do.
//!
//! A worker reads a file without a hash only if it finds the very file that was listed. That serves a
//! shared file system, and costs nothing. If each machine has a copy of its own, or if a file can be
//! written without a trace, the job gets the hashes of the client's files, and every read is checked
//! against those. Either way the job never needs its client again, and a wrong guess here can only cost
//! time or fail the job.

use crate::error::{Error, Result, at};
use crate::{Client, Notice, is_s3};
use rayon::prelude::*;
use sluice_mapreduce::{is_local_and_may_hide_writes, local_disk};
use sluice_protocol::{
    ContentHash, DataFile, HashProgress, Input, Location, MAX_PATHS_TO_EXAMINE, PlainFile, Reply,
    Request, Sighting, Stamp,
};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// An input file that this machine has as it was listed.
struct OwnFile {
    /// Its place among the inputs.
    number: usize,
    listed: PlainFile,
    bytes: u64,
    device: u64,
    local_disk: Option<u64>,
    may_hide_writes: bool,
}

impl Client {
    /// Gives a hash to each of these inputs that needs one.
    pub(crate) async fn hash_where_needed(&mut self, inputs: &mut [Input]) -> Result<()> {
        let mut files: Vec<_> = inputs.par_iter().enumerate().filter_map(OwnFile::open).collect();
        let copied = self.copied_devices(&files).await?;
        files.retain(|file| file.may_hide_writes || copied.contains(&file.device));

        let (observer, wanted) = (self.observer.clone(), Arc::new(()));
        let (is_wanted, done) = (Arc::downgrade(&wanted), AtomicU64::new(0));
        let total_bytes = files.iter().map(|file| file.bytes).sum();
        let progress = move |more| {
            let bytes = done.fetch_add(more, Relaxed) + more;
            observer(Notice::Hashed(HashProgress { bytes, total_bytes }));
            is_wanted.upgrade().map(drop).ok_or(io::ErrorKind::Interrupted.into())
        };
        let hash_all = move || -> Result<Vec<_>> {
            let hash = |file: &OwnFile| {
                Ok((file.number, file.hash(&progress).map_err(at(file.listed.path.as_ref()))?))
            };
            files.par_iter().map(hash).collect()
        };
        for (number, hash) in crate::blocking(hash_all).await? {
            if let Input::File(file) = &mut inputs[number] {
                file.hash = Some(hash);
            }
        }
        Ok(())
    }

    /// The file systems whose files the workers seem to have copies of. They are asked about one file
    /// in each of some folders.
    async fn copied_devices(&mut self, files: &[OwnFile]) -> Result<BTreeSet<u64>> {
        let by_folder =
            files.iter().map(|file| ((file.device, Path::new(&file.listed.path).parent()), file));
        let by_folder = BTreeMap::from_iter(by_folder);
        if by_folder.is_empty() {
            return Ok(BTreeSet::new());
        }
        let step = by_folder.len().div_ceil(MAX_PATHS_TO_EXAMINE);
        let sample = Vec::from_iter(by_folder.into_values().step_by(step));
        let paths = sample.iter().map(|file| file.listed.path.clone()).collect();
        let answers = match self.ask(Request::Examine(paths)).await {
            Ok(Reply::Sightings(answers)) => answers,
            // The submission will be told the reason.
            Ok(_) | Err(Error::Refused(_)) => Vec::new(),
            Err(error) => return Err(error),
        };
        let is_copied = |(at, file): &(usize, &OwnFile)| {
            let found = answers.iter().filter_map(|answer| answer.get(*at)?.as_ref());
            let (same, others): (Vec<_>, Vec<_>) = found.partition(|found| file.is(found));
            match answers.is_empty() {
                true => file.local_disk.is_some(),
                // A few odd workers are better left out than all made to hash.
                false => others.len() >= same.len().max(1),
            }
        };
        Ok(sample.into_iter().enumerate().filter(is_copied).map(|(_, file)| file.device).collect())
    }
}

impl OwnFile {
    fn open((number, input): (usize, &Input)) -> Option<OwnFile> {
        let Input::File(DataFile { location: Location::Shared(listed), bytes, .. }) = input else {
            return None;
        };
        let is_as_listed = |now: &std::fs::Metadata| listed.stamp.stands(Stamp::of(now));
        let path = Some(Path::new(&listed.path)).filter(|path| !is_s3(path))?;
        let metadata = path.metadata().ok().filter(is_as_listed)?;
        let file = File::open(path).ok()?;
        Some(OwnFile {
            number,
            listed: listed.clone(),
            bytes: *bytes,
            device: std::os::unix::fs::MetadataExt::dev(&metadata),
            local_disk: local_disk(&file),
            may_hide_writes: is_local_and_may_hide_writes(&file),
        })
    }

    fn is(&self, found: &Sighting) -> bool {
        self.listed.stamp.stands(found.stamp)
            && self.local_disk.zip(found.local_disk).is_none_or(|(own, theirs)| own == theirs)
    }

    fn hash(&self, progress: &dyn Fn(u64) -> io::Result<()>) -> io::Result<ContentHash> {
        let file = File::open(&self.listed.path)?;
        let hash = ContentHash::of_reads(self.bytes, |offset, buffer| {
            let bytes = file.read_at(buffer, offset)?;
            progress(bytes as u64).map(|()| bytes)
        })?;
        match self.listed.stamp.stands(Stamp::of(&file.metadata()?)) {
            true => Ok(hash),
            false => Err(io::Error::other("it has changed; run again once it is complete")),
        }
    }
}
