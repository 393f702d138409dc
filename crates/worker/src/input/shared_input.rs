//! An input file for which every read is costly: an object on S3, or a file on storage that lies
//! behind the switch. It is read ahead, in steps that grow while the reads are in order. A split of an object
//! is fetched by several requests at once, unless each needs a slot. Neither goes far beyond the split's end.

use crate::files::plain::Plain;
use crate::files::seen_objects::SeenObjects;
use crate::files::storage_slots::StorageSlots;
use crate::lock;
use sluice_mapreduce::{Host, Result};
use sluice_protocol::{Failure, PlainFile, StorageAccess};
use sluice_storage::{Gate, Lease, Object, ReadAhead, is_s3};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex};

const FIRST_STEP_BYTES: u64 = 256 << 10;
const MAX_STEP_BYTES: u64 = 8 << 20;
/// The last record of a split mostly ends within so much after it.
const MARGIN_BYTES: u64 = 96 << 10;
/// A job that skips most of its file reads no further than this from the start.
const HEAD_BYTES: u64 = FIRST_STEP_BYTES;
const MAX_KNOWN_ETAGS: usize = 4096;
const MAX_KNOWN_HEADS: usize = 64;

/// The starts of the objects that were read last. Each split needs its file's header.
static HEADS: Mutex<VecDeque<(PlainFile, Arc<Vec<u8>>)>> = Mutex::new(VecDeque::new());

pub struct SharedInput {
    origin: Origin,
    listed: PlainFile,
    bytes: u64,
    is_adopted: bool,
    slots: Arc<StorageSlots>,
    /// What was read last, and where it begins.
    window: Mutex<(u64, Arc<Vec<u8>>)>,
    /// What a map is going to read, with the margin.
    split: Mutex<(Range<u64>, Option<ReadAhead>)>,
}

enum Origin {
    File(Box<Plain>),
    /// Every read names the ETag, and so fails if the object has been replaced.
    Object(Object, Option<String>),
}

impl SharedInput {
    pub fn open(
        host: &Host,
        slots: Arc<StorageSlots>,
        seen: &SeenObjects,
        listed: &PlainFile,
        bytes: u64,
        open_file: impl FnOnce() -> Result<Plain>,
    ) -> Result<SharedInput> {
        let origin = if is_s3(&listed.path) {
            let object = Object::admit(&listed.path, Some(host), StorageAccess::Read)?.for_input();
            let known = lock(&seen.0).get(listed).cloned();
            let etag = match known {
                Some(etag @ Some(_)) => etag,
                _ => look_at(&object, seen, listed, bytes)?,
            };
            Origin::Object(object, etag)
        } else {
            Origin::File(open_file()?.into())
        };
        let (window, split) = Default::default();
        Ok(SharedInput {
            origin,
            listed: listed.clone(),
            bytes,
            is_adopted: false,
            slots,
            window,
            split,
        })
    }

    /// Whoever may read its data set may read such an object.
    pub fn of_adopted_object(
        host: &Host,
        slots: Arc<StorageSlots>,
        seen: &SeenObjects,
        listed: &PlainFile,
        bytes: u64,
    ) -> Result<SharedInput> {
        let no_file = || unreachable!("it is an object");
        let opened =
            SharedInput::open(&host.confined_to(&None), slots, seen, listed, bytes, no_file)?;
        Ok(SharedInput { is_adopted: true, ..opened })
    }

    /// Whether its ETag stands for the hash that the catalog has.
    pub fn is_adopted(&self) -> bool {
        self.is_adopted
    }

    /// Says which records are about to be read.
    pub fn expect(&self, split: &Range<u64>) {
        *lock(&self.split) =
            (split.start..self.bytes.min(split.end.saturating_add(MARGIN_BYTES)), None);
    }

    /// Reads from the split's pieces, which it asks for once a read shows that the job goes through all of it.
    fn read_ahead(&self, offset: u64, buffer: &mut [u8]) -> Option<usize> {
        let Origin::Object(object, etag) = &self.origin else { return None };
        let (split, ahead) = &mut *lock(&self.split);
        let first = split.start.max(HEAD_BYTES);
        if ahead.is_none()
            && !self.slots.is_behind_switch()
            && (first..split.end.min(first + MARGIN_BYTES)).contains(&offset)
        {
            *ahead = Some(ReadAhead::new(object.clone(), etag.clone(), offset..split.end));
        }
        std::io::Read::read(&mut ahead.as_mut()?.at(offset)?, buffer).ok()
    }

    /// Reads at an offset that lies before the file's end.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        if let Some(bytes) = self.read_ahead(offset, buffer) {
            return Ok(bytes);
        }
        let split_end = lock(&self.split).0.end;
        let (start, window) = &mut *lock(&self.window);
        let is_in_head = offset < HEAD_BYTES && self.plain().is_none();
        if is_in_head
            && let Some((_, head)) = lock(&HEADS).iter().find(|(object, _)| *object == self.listed)
        {
            (*start, *window) = (0, head.clone());
        }
        let end = *start + window.len() as u64;
        if !(*start..end).contains(&offset) {
            let step = if offset == end { 2 * window.len() as u64 } else { 0 };
            let limit = if offset < split_end { split_end } else { self.bytes };
            let step = step.clamp(FIRST_STEP_BYTES, MAX_STEP_BYTES).min(limit - offset);
            (*start, *window) = (offset, Arc::default());
            let mut content = Vec::with_capacity(step as usize);
            let read = self.slots.pass(StorageAccess::Read, step, &mut |lease| {
                self.origin.read_on(lease, offset, step, &mut content)
            });
            // No code of the job's has run, so a slot that did not come is not its fault either.
            read.map_err(
                |it| if let Failure::Retryable(why) = it { Failure::Outage(why) } else { it },
            )?;
            *window = content.into();
            if is_in_head && offset == 0 && step == HEAD_BYTES.min(self.bytes) {
                let mut heads = lock(&HEADS);
                heads.truncate(MAX_KNOWN_HEADS - 1);
                heads.push_front((self.listed.clone(), window.clone()));
            }
        }
        let ahead = &window[(offset - *start) as usize..];
        let bytes = ahead.len().min(buffer.len());
        buffer[..bytes].copy_from_slice(&ahead[..bytes]);
        Ok(bytes)
    }

    /// Its times when it was opened. An object's were found to be as they were listed.
    pub fn stamp(&self) -> PlainFile {
        self.plain().map_or_else(|| self.listed.clone(), Plain::stamp)
    }

    pub fn plain(&self) -> Option<&Plain> {
        if let Origin::File(plain) = &self.origin { Some(plain) } else { None }
    }

    pub fn check_unchanged(&self) -> Result<()> {
        self.plain().map_or(Ok(()), Plain::check_unchanged)
    }
}

impl sluice_mapreduce::ReadAt for SharedInput {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        if offset < self.bytes { SharedInput::read_at(self, offset, buffer) } else { Ok(0) }
    }
}

impl Origin {
    /// Reads what `content` still lacks of these bytes, for as long as the lease lasts.
    fn read_on(&self, lease: &Lease, offset: u64, bytes: u64, content: &mut Vec<u8>) -> Result<()> {
        match self {
            Origin::File(plain) => {
                while let (done, left @ 1..) = (content.len(), bytes as usize - content.len()) {
                    content.resize(done + left.min(lease.next_piece_bytes()?), 0);
                    let read = plain.read_exact_at(offset + done as u64, &mut content[done..]);
                    read.inspect_err(|_| content.truncate(done))?;
                }
                Ok(())
            }
            Origin::Object(object, etag) => {
                object.under(lease).read_on(offset..offset + bytes, etag.clone(), content)?;
                if content.len() as u64 == bytes { Ok(()) } else { Err(changed(object)) }
            }
        }
    }
}

/// Returns the ETag of an object that is as it was listed.
fn look_at(
    object: &Object,
    seen: &SeenObjects,
    listed: &PlainFile,
    bytes: u64,
) -> Result<Option<String>> {
    let found = object.info()?;
    if (found.bytes, found.stamp()) != (bytes, listed.stamp) {
        return Err(changed(object));
    }
    let mut known = lock(&seen.0);
    if known.len() >= MAX_KNOWN_ETAGS {
        known.clear();
    }
    known.insert(listed.clone(), found.etag.clone());
    Ok(found.etag)
}

fn changed(object: &Object) -> Failure {
    Failure::Fatal(format!(
        "{} has changed since it was listed; submit or adopt it again",
        object.url()
    ))
}
