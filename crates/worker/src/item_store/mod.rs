//! Where the items of a transfer lie on this worker, and where they go when they arrive.

mod chunk_hashes;
mod spare_runs;

use crate::disk::compressed_part::{self, Decompressor};
use crate::disk::context::JobContext;
use crate::disk::inbox::Reservation;
use crate::disk::remote_ranges::RemoteRangeWriter;
use crate::input::Input;
use crate::state::SegmentId;
use crate::worker::Worker;
use chunk_hashes::{ChunkHashesIn, ChunkHashesOut};
use sluice_exchange::{Incoming, ItemStore, Outgoing};
use sluice_mapreduce::{Result, disk};
use sluice_protocol::{BlobId, Failure, Item, JobId, MapOutputId, ToLeader};
use sluice_store::{Blob, BlobWriter, Joiner, Remains, checked};
use spare_runs::{KeptRunOut, SpareRunIn};
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

/// A worker, as the exchange sees it.
pub struct WorkerItemStore(pub Arc<Worker>);

impl ItemStore for WorkerItemStore {
    fn read(&self, item: &Item) -> Result<Box<dyn Outgoing>> {
        let WorkerItemStore(worker) = self;
        match *item {
            Item::Segment { job, map_output, partition, bytes } => {
                let found = worker.with_job(job, |job| job.segment((map_output, partition)))??;
                if found.bytes != bytes {
                    return Err(Failure::LostSegment(map_output));
                }
                let file =
                    File::open(&found.path).map_err(segment_failure(map_output, &found.path))?;
                Ok(Box::new(SegmentOut {
                    map_output,
                    file,
                    offset: found.offset,
                    path: found.path,
                }))
            }
            Item::Blob { blob, .. } if let Some(bytes) = worker.selections.send(blob) => {
                Ok(Box::new(SelectionOut(std::io::Cursor::new(bytes))))
            }
            Item::Blob { blob, bytes, hash } => match Blob::open(&worker.store, blob, hash)? {
                blob if blob.bytes() == bytes => Ok(Box::new(BlobOut { blob, offset: 0 })),
                other => Err(Failure::Disk(format!(
                    "blob {blob} has {} bytes, not {bytes}",
                    other.bytes()
                ))),
            },
            Item::CompressedPart { job, blob, .. } => {
                let file = File::open(worker.context(job)?.compressed_part(blob)?);
                Ok(Box::new(CompressedPartOut(file.map_err(compressed_part::damaged)?)))
            }
            Item::RemoteRange { job, file_bytes, ref source, ref range, .. } => {
                Ok(Box::new(RemoteRangeOut {
                    input: Input::open(worker, job, source, file_bytes)?,
                    left: range.clone(),
                }))
            }
            Item::StandIn { ref copy, bytes, hash, .. } => Ok(Box::new(RemoteRangeOut {
                input: Input::of_adopted_copy(worker, copy, bytes, hash)?,
                left: 0..bytes,
            })),
            Item::Remains((blob, bytes, _)) => Ok(Box::new(RemainsOut {
                remains: Remains::open(&worker.store, blob, bytes)?,
                offset: 0,
            })),
            Item::Filler { .. } => Ok(Box::new(Filler)),
            Item::KeptRun(ref run) => Ok(Box::new(KeptRunOut::open(worker, run)?)),
            Item::ChunkHashes { hash, .. } => {
                Ok(Box::new(ChunkHashesOut::open(&worker.hashes.folder, hash)?))
            }
            Item::Upload { .. } => Err(Failure::Fatal("only a client can send an upload".into())),
            Item::Foreign { .. } => Err(Failure::Fatal("a worker has no part in a loan".into())),
        }
    }

    fn write(&self, item: &Item) -> Result<Box<dyn Incoming>> {
        let WorkerItemStore(worker) = self;
        match *item {
            Item::Filler { .. } | Item::KeptRun(_) | Item::ChunkHashes { .. } => {}
            Item::CompressedPart { plain_bytes, .. } => worker.store.check_room(plain_bytes)?,
            _ => worker.store.check_room(item.bytes())?,
        }
        let blob_in = |blob, hash| -> Result<_> {
            let writer = BlobWriter::create(&worker.store, blob, Some(hash))?;
            Ok(Box::new(BlobIn { writer, blob, worker: worker.clone() }))
        };
        match *item {
            Item::Filler { .. } => Ok(Box::new(Filler)),
            Item::Segment { job, map_output, partition, bytes } => {
                let context = worker.context(job)?;
                Ok(Box::new(SegmentIn {
                    id: (map_output, partition),
                    reservation: context
                        .inbox
                        .reserve(bytes, context.disk_changes(), || context.folder())?,
                    job,
                    worker: worker.clone(),
                    context,
                }))
            }
            Item::Blob { blob, hash, .. }
            | Item::Upload { blob, hash, .. }
            | Item::StandIn { blob, hash, .. } => Ok(blob_in(blob, hash)?),
            Item::KeptRun(run) => Ok(Box::new(SpareRunIn::create(worker, run)?)),
            Item::ChunkHashes { hash, file_bytes } => {
                Ok(Box::new(ChunkHashesIn::create(&worker.hashes.folder, hash, file_bytes)))
            }
            Item::Remains((blob, bytes, hash)) => {
                Ok(Box::new(RemainsIn(Joiner::create(&worker.store, blob, bytes, hash)?)))
            }
            Item::CompressedPart { blob, plain_bytes, hash, .. } => Ok(Box::new(CompressedPartIn(
                Decompressor::new(plain_bytes)?,
                blob_in(blob, hash)?,
            ))),
            Item::RemoteRange { job, file, content, ref range, .. } => {
                let context = worker.context(job)?;
                Ok(Box::new(RemoteRangeIn {
                    writer: RemoteRangeWriter::create(
                        &context.folder()?,
                        (file, content),
                        range.clone(),
                    )?,
                    context,
                }))
            }
            Item::Foreign { .. } => Err(Failure::Fatal("a worker has no part in a loan".into())),
        }
    }
}

fn segment_failure(map_output: MapOutputId, path: &Path) -> impl Fn(io::Error) -> Failure {
    move |error| {
        if checked::is_loss(&error) { Failure::LostSegment(map_output) } else { disk(path)(error) }
    }
}

struct SegmentOut {
    map_output: MapOutputId,
    file: File,
    offset: u64,
    path: Arc<Path>,
}

impl Outgoing for SegmentOut {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.file
            .read_exact_at(buffer, self.offset)
            .map_err(segment_failure(self.map_output, &self.path))?;
        self.offset += buffer.len() as u64;
        Ok(())
    }
}

struct SegmentIn {
    id: SegmentId,
    reservation: Reservation,
    job: JobId,
    worker: Arc<Worker>,
    context: Arc<JobContext>,
}

impl Incoming for SegmentIn {
    fn take(&mut self, bytes: &[u8]) -> Result<()> {
        self.context.inbox.fill(&mut self.reservation, bytes)
    }

    fn keep(self: Box<Self>) -> Result<()> {
        let SegmentIn { id, reservation, job, worker, context } = *self;
        let segment = context.inbox.keep(reservation);
        worker.update(|state| {
            // The job may have been closed and opened again, with a new inbox, since this began.
            if state.job(job).is_ok_and(|job| Arc::ptr_eq(job.context(), &context)) {
                state.segment_received(job, id, segment);
            }
        });
        Ok(())
    }
}

struct SelectionOut(std::io::Cursor<Arc<[u8]>>);

impl Outgoing for SelectionOut {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.0.read_exact(buffer).map_err(|error| Failure::Retryable(error.to_string()))
    }
}

struct BlobOut {
    blob: Blob,
    offset: u64,
}

impl Outgoing for BlobOut {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.blob.read_exact_at(self.offset, buffer)?;
        self.offset += buffer.len() as u64;
        Ok(())
    }
}

/// The leader is told of a sync that took this long, and then gives the next one its full time.
const SLOW_SYNC: std::time::Duration = std::time::Duration::from_secs(10);

struct BlobIn {
    writer: BlobWriter,
    blob: BlobId,
    worker: Arc<Worker>,
}

impl Incoming for BlobIn {
    fn take(&mut self, bytes: &[u8]) -> Result<()> {
        self.writer.append(bytes)
    }

    fn keep(self: Box<Self>) -> Result<()> {
        let began = std::time::Instant::now();
        self.writer.commit_in_steps(|| {
            if began.elapsed() > SLOW_SYNC {
                self.worker.report(ToLeader::Syncing(self.blob));
            }
        })?;
        self.worker.report(ToLeader::Kept(self.blob));
        Ok(())
    }
}

struct RemainsOut {
    remains: Remains,
    offset: u64,
}

impl Outgoing for RemainsOut {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.remains.read_at(self.offset, buffer);
        self.offset += buffer.len() as u64;
        Ok(())
    }
}

struct RemainsIn(Joiner);

impl Incoming for RemainsIn {
    fn take(&mut self, bytes: &[u8]) -> Result<()> {
        self.0.append(bytes)
    }

    fn keep(self: Box<Self>) -> Result<()> {
        // A join that falls short must not fail the good copies that share its transfer.
        match self.0.commit() {
            Err(Failure::Retryable(why)) => tracing::warn!(why, "a join has fallen short"),
            other => other?,
        }
        Ok(())
    }
}

struct CompressedPartOut(File);

impl Outgoing for CompressedPartOut {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.0.read_exact(buffer).map_err(compressed_part::damaged)
    }
}

struct CompressedPartIn(Decompressor, Box<BlobIn>);

impl Incoming for CompressedPartIn {
    fn take(&mut self, bytes: &[u8]) -> Result<()> {
        self.0.take(bytes, |plain| self.1.take(plain))
    }

    fn keep(self: Box<Self>) -> Result<()> {
        self.1.keep()
    }
}

struct RemoteRangeOut {
    input: Input,
    left: Range<u64>,
}

impl Outgoing for RemoteRangeOut {
    fn fill(&mut self, mut buffer: &mut [u8]) -> Result<()> {
        while !buffer.is_empty() {
            let bytes = match self.input.read_at(self.left.start, buffer, None)? {
                0 => {
                    return Err(Failure::Fatal(
                        "a remote range reaches past the end of its file".into(),
                    ));
                }
                bytes => bytes,
            };
            self.left.start += bytes as u64;
            buffer = &mut buffer[bytes..];
        }
        // The receiver keeps nothing without the last bytes, so holding those back is enough.
        if self.left.is_empty() { self.input.check_unchanged() } else { Ok(()) }
    }
}

struct RemoteRangeIn {
    writer: RemoteRangeWriter,
    context: Arc<JobContext>,
}

impl Incoming for RemoteRangeIn {
    fn take(&mut self, bytes: &[u8]) -> Result<()> {
        self.writer.append(bytes)
    }

    fn keep(self: Box<Self>) -> Result<()> {
        self.context.remote_ranges.keep(self.writer)
    }
}

struct Filler;

impl Outgoing for Filler {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        buffer.fill(0);
        Ok(())
    }
}

impl Incoming for Filler {
    fn take(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn keep(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}
