//! Objects that have the layers of several ranges. This is a stored format.
//!
//! ```text
//! content = layer, layer, ..., index
//! pack    = block of the content, checksum, block, checksum, ...
//! ```
//!
//! Each checksum depends on the pack's name and on the block's place. So any part of a pack can be read and checked with
//! one request. Nothing here knows what kind of records a layer has.

use crate::Workplace;
use crate::log::Ticket;
use crate::manifest::{FORMAT, OLDEST_FORMAT, TicketId};
use crate::place::{DATA, Draft};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{ContentHash, ContentHasher, Result, Threshold, disk};
use sluice_protocol::Partition;
use sluice_storage::side_by_side;
use std::collections::BTreeMap;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::sync::{Condvar, Mutex};
use tempfile::SpooledTempFile;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const BLOCK_BYTES: u64 = 8 << 10;
pub const CHECKSUM_BYTES: u64 = 8;
/// A pack ends with the layer that takes it past this size.
const FULL_PACK_BYTES: Threshold<u64> = Threshold::new(1 << 30, 8 << 10);
/// A larger layer waits for its turn in a temporary file.
const MAX_SPOOLED_BYTES: Threshold<usize> = Threshold::new(4 << 20, 256);
const BUFFER_BYTES: usize = 1 << 20;

/// One layer for each range, in packs of ascending ranges.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layers(pub Vec<Pack>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pack {
    /// The cohort's format when it was written.
    #[serde(default = "oldest_format")]
    pub format: u32,
    pub ticket: TicketId,
    pub nonce: u64,
    pub first_range: Partition,
    /// The length of its content, and of the index at the end of that.
    pub bytes: u64,
    pub index_bytes: u64,
}

fn oldest_format() -> u32 {
    OLDEST_FORMAT
}

/// What an index says of each layer, in their order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Listed {
    pub bytes: u64,
    /// That which it has as a blob on a cluster.
    pub hash: ContentHash,
}

impl Pack {
    pub const EXTENSION: &str = "pack";

    pub fn name(&self) -> String {
        format!("{}-{:016x}.{}", self.ticket, self.nonce, Pack::EXTENSION)
    }

    pub fn key(&self) -> String {
        format!("{DATA}/{}", self.name())
    }

    pub fn checksum(&self, number: u64, block: &[u8]) -> [u8; CHECKSUM_BYTES as usize] {
        xxh3_64_with_seed(block, self.nonce.wrapping_add(number)).to_le_bytes()
    }

    /// The length of the object.
    pub fn stored_bytes(&self) -> u64 {
        self.bytes + self.bytes.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES
    }
}

impl Layers {
    pub fn pack_of(&self, range: Partition) -> Option<&Pack> {
        self.0.iter().rfind(|pack| pack.first_range <= range)
    }

    /// The cohort's format when they were written.
    pub fn format(&self) -> u32 {
        self.0.first().map_or(FORMAT, |pack| pack.format)
    }

    /// Whether a failure is that of one of its packs. Each that the storage gives has the object's name.
    pub fn are_named_in(&self, failure: &sluice_mapreduce::Failure) -> bool {
        let text = failure.to_string();
        self.0.iter().any(|pack| text.contains(&pack.name()))
    }

    pub fn stored_bytes(&self) -> u64 {
        self.0.iter().map(Pack::stored_bytes).sum()
    }
}

/// Hashes what is written.
pub struct Hashing<W> {
    content: W,
    pub hasher: ContentHasher,
}

/// A layer that waits for its turn.
type Made = Hashing<SpooledTempFile>;

impl<W> Hashing<W> {
    pub fn new(content: W) -> Hashing<W> {
        Hashing { content, hasher: ContentHasher::default() }
    }
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.content.write(bytes).inspect(|written| self.hasher.update(&bytes[..*written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct PackWriter {
    pack: Pack,
    draft: Draft,
    index: Vec<Listed>,
    block: Vec<u8>,
    /// Whole blocks with their checksums.
    unwritten: Vec<u8>,
}

impl PackWriter {
    fn push(&mut self, mut content: impl Read) -> io::Result<()> {
        loop {
            let room = BLOCK_BYTES - self.block.len() as u64;
            content.by_ref().take(room).read_to_end(&mut self.block)?;
            if self.block.len() < BLOCK_BYTES as usize {
                return Ok(());
            }
            self.end_block();
            if self.unwritten.len() >= BUFFER_BYTES {
                self.draft.file.write_all(&self.unwritten)?;
                self.unwritten.clear();
            }
        }
    }

    fn end_block(&mut self) {
        let checksum = self.pack.checksum(self.pack.bytes / BLOCK_BYTES, &self.block);
        self.pack.bytes += self.block.len() as u64;
        self.unwritten.append(&mut self.block);
        self.unwritten.extend(checksum);
    }

    fn push_layer(&mut self, Made { mut content, hasher }: Made) -> io::Result<()> {
        self.index.push(Listed { bytes: hasher.bytes(), hash: hasher.finish() });
        content.rewind()?;
        self.push(content)
    }

    fn push_index(&mut self) -> io::Result<()> {
        let index = postcard::to_stdvec(&self.index).expect("a vector can grow");
        self.pack.index_bytes = index.len() as u64;
        self.push(&index[..])?;
        if !self.block.is_empty() {
            self.end_block();
        }
        self.draft.file.write_all(&self.unwritten)
    }

    fn finish(mut self, ticket: &Ticket<'_>) -> Result<Pack> {
        self.push_index().map_err(disk(&self.draft.path))?;
        ticket.place.finish(self.draft).map(|()| self.pack)
    }
}

/// Puts the layers into packs in the order of their ranges, whichever is made first.
#[derive(Default)]
struct Packer {
    next: Partition,
    waiting: BTreeMap<Partition, Made>,
    open: Option<PackWriter>,
    has_failed: bool,
}

impl Packer {
    /// Writes the layers whose turn has come. Returns the packs that this has filled.
    fn drain(&mut self, ticket: &Ticket<'_>, work: &Workplace) -> Result<Vec<PackWriter>> {
        let mut full = Vec::new();
        while let Some(made) = self.waiting.remove(&self.next) {
            let mut writer = match self.open.take() {
                Some(writer) => writer,
                None => ticket.begin_pack(self.next, work)?,
            };
            writer.push_layer(made).map_err(disk(&writer.draft.path))?;
            self.next += 1;
            match writer.pack.bytes >= FULL_PACK_BYTES.get() {
                true => full.push(writer),
                false => self.open = Some(writer),
            }
        }
        Ok(full)
    }
}

impl Ticket<'_> {
    fn begin_pack(&self, first_range: Partition, work: &Workplace) -> Result<PackWriter> {
        let pack = Pack {
            format: FORMAT,
            ticket: self.id,
            nonce: rand::random(),
            first_range,
            bytes: 0,
            index_bytes: 0,
        };
        self.note(&pack.key());
        let draft = self.place.begin(pack.key(), &work.scratch)?;
        Ok(PackWriter { pack, draft, index: Vec::new(), block: Vec::new(), unwritten: Vec::new() })
    }

    /// Makes a layer for each of so many ranges, side by side, and stores them.
    pub fn write(
        &self,
        ranges: Partition,
        (threads, work): (usize, &Workplace),
        make: impl Fn(Partition, &mut dyn Write) -> Result<()> + Sync,
    ) -> Result<Layers> {
        const POISONED: &str = "no holder of this lock panics";
        let packer = Mutex::new(Packer::default());
        let moved_on = Condvar::new();
        let max_lead = 2 * threads as Partition;
        let write_layer = |range: Partition| {
            let is_early =
                |packer: &mut Packer| range > packer.next + max_lead && !packer.has_failed;
            if moved_on
                .wait_while(packer.lock().expect(POISONED), is_early)
                .expect(POISONED)
                .has_failed
            {
                return Ok(Vec::new());
            }
            let content = SpooledTempFile::new_in(MAX_SPOOLED_BYTES.get(), &work.scratch);
            let mut out = BufWriter::new(Made::new(content));
            sluice_mapreduce::catching_panics(|| make(range, &mut out))?;
            let made = out.into_inner().map_err(|error| disk(&work.scratch)(error.into_error()))?;
            let mut locked = packer.lock().expect(POISONED);
            locked.waiting.insert(range, made);
            let full = locked.drain(self, work)?;
            drop(locked);
            moved_on.notify_all();
            full.into_iter().map(|writer| writer.finish(self)).collect()
        };
        let give_up = |_: &_| {
            packer.lock().expect(POISONED).has_failed = true;
            moved_on.notify_all();
        };
        let full =
            side_by_side(threads, 0..ranges, |range| write_layer(range).inspect_err(give_up));
        let mut packs = full?.concat();
        let packer = packer.into_inner().expect(POISONED);
        assert_eq!(packer.next, ranges, "every range has its layer");
        packs.extend(packer.open.map(|writer| writer.finish(self)).transpose()?);
        packs.sort_by_key(|pack| pack.first_range);
        Ok(Layers(packs))
    }
}
