//! One input file, pieced together from whatever this worker has of it: the file itself, blobs, or
//! remote ranges.

pub(crate) mod examination;
mod inspections;
mod job_code;
pub(crate) mod list;
mod listed_reads;
pub(crate) mod look;
mod objects;
pub(crate) mod range_hashing;
mod set_aside;
pub(crate) mod shared_input;
mod stamps;
mod undeclared;
pub(crate) mod unproved;
mod verdicts;
pub(crate) mod watch;

pub(crate) use job_code::open_job;

use crate::disk::remote_ranges::{FileContent, RemoteRange, RemoteRanges};
use crate::files::chunks_read::ChunksRead;
use crate::files::held_chunks::HeldChunks;
use crate::files::plain::Plain;
use crate::files::shortcut::{Extent, OpenBlobs, Shortcut, clip};
use crate::input::shared_input::SharedInput;
use crate::lock;
use crate::worker::Worker;
use sluice_mapreduce::{Host, Result, disk};
use sluice_protocol::{
    BasePart, BlobId, ContentHash, CopyToHash, Failure, Inspection, JobId, PlainFile, Source,
};
use sluice_store::{Blob, Store, checked};
use std::fs::File;
use std::sync::{Arc, Mutex};

pub struct Input {
    bytes: u64,
    backing: Backing,
}

enum Backing {
    Plain(Plain),
    Shared(SharedInput),
    Blobs { store: Store, extents: Vec<Extent>, open: Mutex<Open> },
}

#[derive(Default)]
struct Open {
    blobs: OpenBlobs<Blob>,
    remote_range: Option<(Arc<RemoteRange>, checked::Reader)>,
}

impl Input {
    pub fn open(worker: &Arc<Worker>, job: JobId, source: &Source, bytes: u64) -> Result<Input> {
        let host = || -> Result<Host> { Ok(worker.context(job)?.host(&worker.host)) };
        // Whoever may read a data set may read its adopted file, but not one that a link has since put
        // in its place.
        let host_with = |listed: &PlainFile| {
            let mut host = host()?;
            host.shared.iter_mut().for_each(|shared| shared.push(listed.path.clone().into()));
            Ok(host)
        };
        let excuse = |listed: &PlainFile, failure| match (host(), failure) {
            (Ok(host), Failure::Fatal(why)) if host.is_outside_roots(listed.path.as_ref()) => {
                Failure::OutsideRoots(why)
            }
            (Ok(host), failure) => worker.mounts.excuse(&host, &listed.path, failure),
            (Err(_), failure) => failure,
        };
        let tell_if_deleted = |listed: &PlainFile, failure| {
            worker.mounts.tell_if_deleted(&worker.host, &listed.path, failure)
        };
        let backing = match source {
            Source::Plain(listed, hash) => {
                let (host, slots) = (host()?, &worker.storage_slots);
                let open_file = || match *hash {
                    Some(hash) => {
                        Plain::open_as_clients(&host, (&worker.hashes, slots), listed, bytes, hash)
                    }
                    None => Plain::open(&host, listed, bytes),
                };
                let opened = if sluice_storage::is_s3(&listed.path) || slots.is_behind_switch() {
                    let seen = &worker.context(job)?.seen_objects;
                    SharedInput::open(&host, slots.clone(), seen, listed, bytes, open_file)
                        .map(Backing::Shared)
                } else {
                    open_file().map(Backing::Plain)
                };
                opened.map_err(|failure| excuse(listed, failure))?
            }
            Source::Adopted(listed, _) if sluice_storage::is_s3(&listed.path) => {
                let (context, slots) = (worker.context(job)?, worker.storage_slots.clone());
                let seen = &context.seen_objects;
                Backing::Shared(SharedInput::of_adopted_object(
                    &worker.host,
                    slots,
                    seen,
                    listed,
                    bytes,
                )?)
            }
            Source::Adopted(listed, hash) => Backing::Plain(
                Plain::open_adopted(&host_with(listed)?, &worker.hashes, listed, bytes, *hash)
                    .inspect_err(|_| crate::files::findings::suspect(&listed.path))
                    .map_err(|failure| tell_if_deleted(listed, failure))?,
            ),
            Source::Unproved(listed) => {
                let opened =
                    Plain::open_unproved(&host_with(listed)?, &worker.hashes, listed, bytes);
                if let Err(Failure::Touched(_)) = opened {
                    // A touched copy gives no file its header, so its name does not matter.
                    let copy = CopyToHash { listed: listed.clone(), name: String::new() };
                    unproved::report_hash(worker, &copy, &drop)?;
                }
                Backing::Plain(opened.map_err(|failure| tell_if_deleted(listed, failure))?)
            }
            Source::Blobs(blobs) => {
                let mut extents = Vec::new();
                for &(blob, hash, ref ranges) in blobs {
                    let mut offset_in_blob = 0u64;
                    for range in ranges {
                        extents.push(Extent { range: range.clone(), blob, hash, offset_in_blob });
                        offset_in_blob =
                            offset_in_blob.saturating_add(range.end.saturating_sub(range.start));
                    }
                }
                Backing::Blobs { store: worker.store.clone(), extents, open: Mutex::default() }
            }
        };
        Ok(Input { bytes, backing })
    }

    /// Says which records a map is about to read.
    pub fn expect(&self, split: &std::ops::Range<u64>) {
        if let Backing::Shared(shared) = &self.backing {
            shared.expect(split);
        }
    }

    /// This worker's copy of an adopted file, for no job. No link may have taken its place.
    pub fn of_adopted_copy(
        worker: &Worker,
        copy: &PlainFile,
        bytes: u64,
        hash: ContentHash,
    ) -> Result<Input> {
        if sluice_storage::is_s3(&copy.path) {
            return Ok(Input {
                bytes,
                backing: Backing::Shared(objects::open(worker, copy, bytes)?),
            });
        }
        let host = worker.host.confined_to(&Some(vec![copy.path.clone()]));
        let plain = Plain::open_adopted(&host, &worker.hashes, copy, bytes, hash)
            .inspect_err(|_| crate::files::findings::suspect(&copy.path))?;
        Ok(Input { bytes, backing: Backing::Plain(plain) })
    }

    /// Some of this worker's blobs, one after another.
    pub fn of_blobs(store: &Store, blobs: &[BasePart]) -> Input {
        let mut end = 0u64;
        let extents = Vec::from_iter(blobs.iter().map(|&BasePart { blob, bytes, hash }| {
            let start = end;
            end = end.saturating_add(bytes);
            Extent { range: start..end, blob, hash, offset_in_blob: 0 }
        }));
        let backing = Backing::Blobs { store: store.clone(), extents, open: Mutex::default() };
        Input { bytes: end, backing }
    }

    /// Reads up to the end of one piece, which may be among the `remote_ranges` of the file with
    /// that key.
    pub fn read_at(
        &self,
        offset: u64,
        buffer: &mut [u8],
        remote_ranges: Option<(&RemoteRanges, FileContent)>,
    ) -> Result<usize> {
        let buffer = clip(buffer, offset, self.bytes);
        match &self.backing {
            _ if buffer.is_empty() => Ok(0),
            Backing::Plain(plain) => {
                let read = plain.read_exact_at(offset, buffer).map(|()| buffer.len());
                read.inspect_err(|_| crate::files::findings::suspect(&plain.stamp().path))
            }
            Backing::Shared(shared) => shared.read_at(offset, buffer),
            Backing::Blobs { store, extents, open } => {
                let mut open = lock(open);
                let extent = open.blobs.find(extents, offset);
                match (extent, remote_ranges) {
                    (Some(extent), _) => open.read_blob(store, extent, offset, buffer),
                    (None, Some((remote_ranges, file))) => {
                        open.read_remote_range(remote_ranges, file, offset, buffer)
                    }
                    (None, None) => Err(Failure::NotLocal(offset)),
                }
            }
        }
    }

    pub fn blobs(&self) -> Vec<BlobId> {
        let Backing::Blobs { extents, .. } = &self.backing else { return Vec::new() };
        extents.iter().map(|extent| extent.blob).collect()
    }

    /// See [`Plain::read_with`].
    pub fn read_with<T>(&self, held: &HeldChunks, work: impl FnOnce() -> T) -> T {
        if let Backing::Plain(plain) = &self.backing { plain.read_with(held, work) } else { work() }
    }

    pub fn shortcut(&self) -> Option<Shortcut> {
        match &self.backing {
            Backing::Plain(plain) => plain.identity().map(Shortcut::File),
            Backing::Shared(_) => None,
            Backing::Blobs { store, extents, .. } => {
                let locate = |extent: &Extent| (extent.blob, store.path(extent.blob));
                let paths = extents.iter().map(locate).collect();
                Some(Shortcut::Blobs { paths, extents: extents.clone() })
            }
        }
    }

    /// See [`Plain::finish_hashing`].
    pub fn finish_hashing(
        &self,
        inspect: impl FnOnce(&File) -> Inspection,
    ) -> Option<(ContentHash, Inspection)> {
        if let Backing::Plain(plain) = &self.backing { plain.finish_hashing(inspect) } else { None }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn seen(&self) -> Option<PlainFile> {
        match &self.backing {
            Backing::Plain(plain) => Some(plain.stamp()),
            Backing::Shared(shared) => Some(shared.stamp()),
            Backing::Blobs { .. } => None,
        }
    }

    /// The file as it was when it was opened, unless every read of it is checked against a hash.
    pub fn stamp(&self) -> Option<PlainFile> {
        self.seen().filter(|_| match &self.backing {
            Backing::Plain(plain) => !plain.is_hashed(),
            Backing::Shared(shared) => !shared.is_adopted(),
            Backing::Blobs { .. } => true,
        })
    }

    /// See [`Plain::chunks_read`].
    pub fn chunks_read(&self) -> Option<ChunksRead> {
        if let Backing::Plain(plain) = &self.backing { plain.chunks_read() } else { None }
    }

    /// Whether the content is that from which a run was made, given its [`Input::stamp`] and
    /// [`Input::chunks_read`]. What passes for a hashed file goes into outputs and stores that outlast every
    /// check, so there a stamp is not enough.
    pub fn is_as_mapped(&self, stamp: Option<&PlainFile>, read: Option<&ChunksRead>) -> bool {
        match (stamp, &self.backing) {
            (None, _) => self.stamp().is_none(),
            _ if stamp != self.seen().as_ref() => false,
            (_, Backing::Plain(plain)) if plain.is_hashed() => {
                read.is_some_and(|read| plain.vouches_for(read))
            }
            _ => true,
        }
    }

    /// Whether any write from now on is sure to change the [`Input::stamp`], or to fail a check.
    pub fn would_show_changes(&self) -> bool {
        match &self.backing {
            Backing::Plain(plain) => plain.is_hashed() || plain.would_show_changes(),
            Backing::Shared(shared) => shared.plain().is_none_or(Plain::would_show_changes),
            Backing::Blobs { .. } => true,
        }
    }

    /// Nothing that was read counts until this has passed.
    pub fn check_unchanged(&self) -> Result<()> {
        match &self.backing {
            Backing::Plain(plain) => plain.check_unchanged(),
            Backing::Shared(shared) => shared.check_unchanged(),
            Backing::Blobs { .. } => Ok(()),
        }
    }
}

impl Open {
    fn read_blob(
        &mut self,
        store: &Store,
        extent: &Extent,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize> {
        let blob = self.blobs.get(extent.blob, || Blob::open(store, extent.blob, extent.hash))?;
        let buffer = clip(buffer, offset, extent.range.end);
        blob.read_exact_at(extent.in_blob(offset), buffer)?;
        Ok(buffer.len())
    }

    fn read_remote_range(
        &mut self,
        remote_ranges: &RemoteRanges,
        file: FileContent,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize> {
        let (remote_range, reader) =
            match self.remote_range.take().filter(|(open, _)| open.range.contains(&offset)) {
                Some((remote_range, reader)) => (remote_range, Ok(reader)),
                None => {
                    let remote_range =
                        remote_ranges.find(file, offset).ok_or(Failure::NotLocal(offset))?;
                    (remote_range.clone(), remote_range.open())
                }
            };
        let buffer = clip(buffer, offset, remote_range.range.end);
        let read = |mut reader: checked::Reader| {
            reader.read_exact_at(offset - remote_range.range.start, buffer).map(|()| reader)
        };
        match reader.and_then(read) {
            Ok(reader) => {
                self.remote_range = Some((remote_range, reader));
                Ok(buffer.len())
            }
            Err(error) if checked::is_loss(&error) => {
                let path = remote_range.path();
                tracing::warn!(path = %path.display(), %error, "dropped a damaged remote range");
                remote_ranges.discard(&remote_range);
                self.read_remote_range(remote_ranges, file, offset, buffer)
            }
            Err(error) => Err(disk(remote_range.path())(error)),
        }
    }
}

/// A misread moves no time, so to a worker it looks as if the catalog had the hash of another file.
#[cfg(test)]
#[test]
fn what_was_mapped_before_the_hash_was_known_serves_only_if_it_agrees_with_that() {
    use crate::files::{chunk_hashes::HashFolder, file_hashes::FileHashes};
    let (dir, host) = (tempfile::tempdir().unwrap(), sluice_mapreduce::Host::of_user());
    let store = Store::open(&dir.path().join("worker")).unwrap();
    let hashes = FileHashes::new(HashFolder::open(&store));
    let (bytes, middle) = (1_000_000, 500_000);
    let content = |odd: Option<u64>| Vec::from_iter((0..bytes).map(|at| u8::from(Some(at) == odd)));
    let write = |odd: Option<u64>| {
        let path = dir.path().join(format!("{odd:?}"));
        std::fs::write(&path, content(odd)).unwrap();
        let stamp = sluice_protocol::Stamp::of(&path.metadata().unwrap());
        PlainFile { path: path.display().to_string(), stamp }
    };
    let input = |plain: Result<Plain>| Input { bytes, backing: Backing::Plain(plain.unwrap()) };
    let listed = write(None);
    let [_of_header, mapped] = [0, middle].map(|offset| {
        let unproved = input(Plain::open_unproved(&host, &hashes, &listed, bytes));
        unproved.read_at(offset, &mut [0; 100_000], None).map(|_| unproved).unwrap()
    });
    let (stamp, read) = (mapped.stamp(), mapped.chunks_read());
    assert!(mapped.is_as_mapped(stamp.as_ref(), read.as_ref()));
    for (odd, serves) in
        [(None, true), (Some(0), false), (Some(middle), false), (Some(bytes - 1), true)]
    {
        // The worker has restarted.
        let (hashes, hash) =
            (FileHashes::new(hashes.folder.clone()), ContentHash::of(&content(odd)));
        if odd.is_some() {
            Plain::open_adopted(&host, &hashes, &write(odd), bytes, hash).unwrap();
        }
        let hashed = input(Plain::open_adopted(&host, &hashes, &listed, bytes, hash));
        assert_eq!(hashed.is_as_mapped(stamp.as_ref(), read.as_ref()), serves, "{odd:?}");
        assert!(!hashed.is_as_mapped(stamp.as_ref(), None) && hashed.is_as_mapped(None, None));
    }
}
