//! What a step has selected for a client. It becomes a blob, or stays in memory if the disks have no room.
//!
//! People need answers most when the disks are full: even a withdrawal, which frees room, begins with a question.

use crate::lock;
use sluice_mapreduce::Result;
use sluice_protocol::{BlobId, ContentHash};
use sluice_store::{BlobWriter, Store};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::{Arc, Mutex};

/// All selections in memory take no more than this.
const MAX_HELD_BYTES: usize = 64 << 20;

/// Those in memory.
#[derive(Default)]
pub struct HeldSelections(Mutex<BTreeMap<BlobId, Held>>);

struct Held {
    bytes: Arc<[u8]>,
    /// Whether its transfer has begun.
    was_sent: bool,
}

impl HeldSelections {
    /// Those that have been sent give way, since a leader has one made again if its transfer fails.
    fn hold(&self, id: BlobId, bytes: &[u8]) -> bool {
        let mut all = lock(&self.0);
        let mut total = bytes.len() + all.values().map(|held| held.bytes.len()).sum::<usize>();
        all.retain(|_, Held { bytes: held, was_sent }| {
            let goes = total > MAX_HELD_BYTES && *was_sent && Arc::strong_count(held) == 1;
            total -= if goes { held.len() } else { 0 };
            !goes
        });
        all.extend(
            (total <= MAX_HELD_BYTES).then(|| (id, Held { bytes: bytes.into(), was_sent: false })),
        );
        total <= MAX_HELD_BYTES
    }

    pub fn send(&self, id: BlobId) -> Option<Arc<[u8]>> {
        let mut all = lock(&self.0);
        let Held { bytes, was_sent } = all.get_mut(&id)?;
        *was_sent = true;
        Some(bytes.clone())
    }

    pub fn forget(&self, id: BlobId) {
        lock(&self.0).remove(&id);
    }

    pub fn forget_all(&self) {
        lock(&self.0).clear();
    }
}

/// A selection that is being written. It is made only if it gets any bytes, since most parts hold nothing of a region.
pub struct Selection<'a> {
    store: &'a Store,
    id: BlobId,
    /// All of it, for as long as it has no more than `most_bytes`. Only then does it get a writer.
    buffer: Vec<u8>,
    most_bytes: usize,
    writer: Option<BlobWriter>,
}

impl<'a> Selection<'a> {
    pub fn new(store: &'a Store, id: BlobId, buffer_bytes: u64) -> Selection<'a> {
        let most_bytes = MAX_HELD_BYTES.min(buffer_bytes as usize / 2);
        Selection { store, id, buffer: Vec::new(), most_bytes, writer: None }
    }

    fn begin_blob(&self) -> Result<BlobWriter> {
        let mut writer = BlobWriter::create(self.store, self.id, None)?;
        writer.append(&self.buffer).map(|()| writer)
    }

    /// All of it, if that is something, and no more than `room` bytes.
    pub fn take_if_within(&mut self, room: u32) -> Option<Vec<u8>> {
        let is_small = self.writer.is_none() && (1..=room as usize).contains(&self.buffer.len());
        is_small.then(|| std::mem::take(&mut self.buffer))
    }

    /// Returns its id, its length and its hash, unless it is empty.
    pub fn finish(self, held: &HeldSelections) -> Result<Option<(BlobId, u64, ContentHash)>> {
        let (bytes, hash) = match self.writer {
            Some(writer) => writer.publish_unsynced()?,
            None if self.buffer.is_empty() => return Ok(None),
            None => match self.begin_blob().and_then(BlobWriter::publish_unsynced) {
                Err(_) if held.hold(self.id, &self.buffer) => {
                    (self.buffer.len() as u64, ContentHash::of(&self.buffer))
                }
                stored => stored?,
            },
        };
        Ok(Some((self.id, bytes, hash)))
    }
}

impl Write for Selection<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.writer.is_none() && self.buffer.len() + bytes.len() > self.most_bytes {
            (self.writer, self.buffer) =
                (Some(self.begin_blob().map_err(io::Error::other)?), Vec::new());
        }
        match &mut self.writer {
            Some(writer) => writer.append(bytes).map_err(io::Error::other)?,
            None => self.buffer.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
#[test]
fn only_a_selection_that_has_been_sent_gives_its_memory_up() {
    let (held, bytes) = (HeldSelections::default(), vec![0; MAX_HELD_BYTES / 2 + 1]);
    assert!(held.hold(BlobId(1), &bytes) && !held.hold(BlobId(2), &bytes));
    let sending = held.send(BlobId(1));
    assert!(!held.hold(BlobId(2), &bytes));
    drop(sending);
    assert!(held.hold(BlobId(2), &bytes) && held.send(BlobId(1)).is_none());
}
