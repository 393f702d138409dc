//! The sort buffer: takes records in any order, and gives them back ascending and combined.

use crate::block::{MAX_VARINT_BYTES, prefix, put_varint, take_varint};
use crate::{Failure, Job, Records, Result};

/// Beyond this, fewer spills gain less than cache misses cost. It also keeps offsets within 32
/// bits.
const MAX_BYTES: usize = 256 << 20;
const TOUCH_BATCH: usize = 16;

/// Most comparisons are settled by the prefix, without a look at the arena.
#[derive(Clone, Copy)]
struct Entry {
    prefix: u64,
    offset: u32,
    key_bytes: u32,
}

impl Entry {
    fn key(self, arena: &[u8]) -> &[u8] {
        &arena[self.offset as usize..][..self.key_bytes as usize]
    }

    fn value(self, arena: &[u8]) -> &[u8] {
        let mut at = self.offset as usize + self.key_bytes as usize;
        let bytes = take_varint(arena, &mut at).expect("the buffer wrote this length");
        &arena[at..][..bytes as usize]
    }
}

pub(crate) struct SortBuffer {
    /// For each record: its key, the length of its value, and the value.
    arena: Vec<u8>,
    entries: Vec<Entry>,
    full_bytes: usize,
}

impl SortBuffer {
    pub fn new(memory_bytes: usize) -> Self {
        // The vectors grow by halves, so this leaves room for their spare capacity.
        SortBuffer {
            arena: Vec::new(),
            entries: Vec::new(),
            full_bytes: (memory_bytes / 3 * 2).min(MAX_BYTES),
        }
    }

    pub fn is_full(&self) -> bool {
        self.arena.len() + self.entries.len() * size_of::<Entry>() >= self.full_bytes
    }

    /// Adds a record. The buffer must be emptied whenever it is full.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let key_bytes = u32::try_from(key.len())
            .map_err(|_| Failure::Fatal("the job emitted a key of 4 GiB or more".into()))?;
        make_room(&mut self.entries, 1);
        make_room(&mut self.arena, key.len() + MAX_VARINT_BYTES + value.len());
        self.entries.push(Entry {
            prefix: prefix(key),
            offset: self.arena.len() as u32,
            key_bytes,
        });
        self.arena.extend_from_slice(key);
        put_varint(&mut self.arena, value.len() as u64);
        self.arena.extend_from_slice(value);
        Ok(())
    }

    /// Empties the buffer into a stream of records.
    pub fn drain<'a>(&mut self, combiner: Option<&'a dyn Job>) -> Sorted<'a> {
        let (arena, mut entries) =
            (std::mem::take(&mut self.arena), std::mem::take(&mut self.entries));
        // Two sorts beat one: the first compares bare numbers, without branches.
        entries.sort_unstable_by_key(|entry| entry.prefix);
        for ties in entries.chunk_by_mut(|a, b| a.prefix == b.prefix) {
            if combiner.is_some() {
                ties.sort_unstable_by_key(|entry| entry.key(&arena));
            } else {
                ties.sort_unstable_by_key(|entry| (entry.key(&arena), entry.value(&arena)));
            }
        }
        Sorted { combiner, arena, entries: entries.into_iter(), value: Vec::new() }
    }
}

#[inline]
fn make_room<T>(vector: &mut Vec<T>, more: usize) {
    if vector.capacity() - vector.len() < more {
        vector.reserve_exact(more.max(vector.len() / 2).max(256));
    }
}

pub(crate) struct Sorted<'a> {
    combiner: Option<&'a dyn Job>,
    arena: Vec<u8>,
    entries: std::vec::IntoIter<Entry>,
    value: Vec<u8>,
}

impl Records for Sorted<'_> {
    #[inline]
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        // Sorted entries point all over the arena. Touched in a batch, their cache misses overlap.
        if self.entries.len().is_multiple_of(TOUCH_BATCH) {
            let ahead = self.entries.as_slice().iter().take(TOUCH_BATCH);
            std::hint::black_box(
                ahead.fold(0, |bits, entry| bits ^ self.arena[entry.offset as usize]),
            );
        }
        let Some(first) = self.entries.next() else { return Ok(None) };
        let (key, value) = (first.key(&self.arena), first.value(&self.arena));
        let same_key =
            |other: &Entry| other.prefix == first.prefix && other.key(&self.arena) == key;
        let job = match self.combiner {
            Some(job) if self.entries.as_slice().first().is_some_and(same_key) => job,
            _ => return Ok(Some((key, value))),
        };
        value.clone_into(&mut self.value);
        while let Some(other) = self.entries.as_slice().first().filter(|other| same_key(other)) {
            job.combine(key, &mut self.value, other.value(&self.arena))?;
            self.entries.next();
        }
        job.compact(key, &mut self.value)?;
        Ok(Some((key, &self.value)))
    }
}
