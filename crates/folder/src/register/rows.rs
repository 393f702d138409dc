//! The register's rows, in a stack of sorted *segments*. This is a stored format.
//!
//! ```text
//! segment   = the register's head, directory, rows         a layer each
//! directory = four bytes of each row's key, and then where each block of rows ends
//! row       = key, length, value                           an empty value deletes the key's older rows
//! ```
//!
//! A change writes one segment, which takes in those under it that are not much larger. So a row is rewritten a few
//! times in its life, and a few segments are ever read. Most keys that are sought are new, and cost only the directories.

use crate::pack::Layers;
use crate::reader::Reader;
use sluice_mapreduce::{Failure, Result};
use sluice_protocol::Partition;
use sluice_storage::side_by_side;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub const HEAD: Partition = 0;
pub const DIRECTORY: Partition = 1;
pub const ROWS: Partition = 2;

const BLOCK_ROWS: usize = 32;
const PREFIX_BYTES: usize = 4;
const END_BYTES: usize = 8;
/// A segment stays under a new one if it is so many times as large.
const GROWTH: u64 = 4;

/// A hash, and the kind of row.
pub type Key = (u64, u8);

/// Some rows, in ascending order. Each key has one.
#[derive(Default)]
pub struct Rows {
    bytes: Vec<u8>,
    values: Vec<(Key, Range<usize>)>,
}

fn malformed() -> Failure {
    Failure::Fatal("this release cannot read the cohort's list of files".into())
}

fn prefix_of(key: &Key) -> u32 {
    (key.0 >> 32) as u32
}

impl Rows {
    /// Adds a row. They must be [sorted](Rows::sort) afterwards.
    pub fn push(&mut self, key: Key, value: &impl serde::Serialize) {
        let start = self.bytes.len();
        self.bytes =
            postcard::to_extend(value, std::mem::take(&mut self.bytes)).expect("a vector can grow");
        self.values.push((key, start..self.bytes.len()));
    }

    /// Of several rows with one key, the first that was added stays.
    pub fn sort(&mut self) {
        self.values.sort_by_key(|(key, _)| *key);
        self.values.dedup_by_key(|(key, _)| *key);
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.values.iter().map(|(key, _)| *key)
    }

    /// The rows that are not deleted.
    pub fn iter(&self) -> impl Iterator<Item = (Key, &[u8])> {
        let live = self.values.iter().filter(|(_, value)| !value.is_empty());
        live.map(|(key, value)| (*key, &self.bytes[value.clone()]))
    }

    /// Adds those of some encoded rows whose keys pass a test.
    fn decode(&mut self, encoded: &[u8], is_wanted: impl Fn(&Key) -> bool) -> Result<()> {
        let mut rest = encoded;
        while !rest.is_empty() {
            let (hash, kind, value): ([u8; 8], u8, &[u8]);
            ((hash, kind, value), rest) =
                postcard::take_from_bytes(rest).map_err(|_| malformed())?;
            let key = (u64::from_le_bytes(hash), kind);
            if is_wanted(&key) {
                self.values.push((key, self.bytes.len()..self.bytes.len() + value.len()));
                self.bytes.extend(value);
            }
        }
        Ok(())
    }

    /// Adds all rows of some segments, the newest first, under its own.
    pub fn lay_over<'a>(&mut self, reader: &'a Reader<'a>, segments: &[Layers]) -> Result<()> {
        for segment in segments {
            self.decode(&reader.read_layer(segment, ROWS)?, |_| true)?;
        }
        self.sort();
        Ok(())
    }

    /// Keeps only what must lie over the `old` rows to give these. Both are sorted, and have all keys that there are.
    pub fn keep_differences_from(&mut self, old: &Rows) {
        let old = BTreeMap::from_iter(old.iter());
        let present = BTreeSet::from_iter(self.keys());
        let mut changed = Rows::default();
        for (key, value) in self.iter().filter(|(key, value)| old.get(key) != Some(value)) {
            changed.values.push((key, changed.bytes.len()..changed.bytes.len() + value.len()));
            changed.bytes.extend(value);
        }
        old.keys().filter(|key| !present.contains(key)).for_each(|key| changed.push(*key, &()));
        changed.sort();
        *self = changed;
    }

    /// How many of a stack's newest segments it should take in.
    pub fn worth_merging(&self, stack: &[Layers]) -> usize {
        let mut bytes = self.bytes.len() as u64;
        let is_small = |segment: &&Layers| {
            let is_small = segment.stored_bytes() < GROWTH * bytes.max(crate::pack::BLOCK_BYTES);
            bytes += segment.stored_bytes();
            is_small
        };
        stack.iter().take_while(is_small).count()
    }

    /// The directory and the rows of its segment. One that `is_lowest` has nothing to delete.
    pub fn encode(&self, is_lowest: bool) -> [Vec<u8>; 2] {
        let values =
            Vec::from_iter(self.values.iter().filter(|(_, value)| !is_lowest || !value.is_empty()));
        let mut directory =
            Vec::from_iter(values.iter().flat_map(|(key, _)| prefix_of(key).to_le_bytes()));
        let mut rows = Vec::with_capacity(self.bytes.len() + 12 * values.len());
        for block in values.chunks(BLOCK_ROWS) {
            for ((hash, kind), value) in block {
                rows = postcard::to_extend(&(hash.to_le_bytes(), kind, value.len()), rows)
                    .expect("a vector can grow");
                rows.extend(&self.bytes[value.clone()]);
            }
            directory.extend((rows.len() as u64).to_le_bytes());
        }
        [directory, rows]
    }
}

/// Finds rows in a stack of segments.
pub struct Finder<'a> {
    reader: &'a Reader<'a>,
    segments: Vec<(Layers, Vec<u8>)>,
}

impl<'a> Finder<'a> {
    pub fn new(reader: &'a Reader<'a>, stack: &[Layers]) -> Result<Finder<'a>> {
        let open = |segment: &Layers| Ok((segment.clone(), reader.read_layer(segment, DIRECTORY)?));
        Ok(Finder { reader, segments: side_by_side(reader.threads_or(1), stack, open)? })
    }

    pub fn find(&self, keys: &BTreeSet<Key>) -> Result<Rows> {
        let mut extents = Vec::new();
        for (segment, directory) in &self.segments {
            extents.extend(blocks_with(directory, keys).into_iter().map(|bytes| (segment, bytes)));
        }
        let read = |(segment, bytes)| self.reader.read_within(segment, ROWS, bytes);
        let mut rows = Rows::default();
        for blocks in side_by_side(self.reader.threads_or(1), extents, read)? {
            rows.decode(&blocks, |key| keys.contains(key))?;
        }
        rows.sort();
        Ok(rows)
    }
}

/// Where the blocks lie that may have these keys. Neighbours are joined.
fn blocks_with(directory: &[u8], keys: &BTreeSet<Key>) -> Vec<Range<u64>> {
    let blocks = directory.len().div_ceil(BLOCK_ROWS * PREFIX_BYTES + END_BYTES);
    let (prefixes, ends) = directory.split_at(directory.len().saturating_sub(blocks * END_BYTES));
    let prefixes = prefixes.as_chunks::<PREFIX_BYTES>().0;
    let ends = ends.as_chunks::<END_BYTES>().0;
    let end_of = |block: usize| u64::from_le_bytes(ends[block]);
    let mut found = Vec::<Range<u64>>::new();
    for prefix in keys.iter().map(prefix_of) {
        let first = prefixes.partition_point(|own| u32::from_le_bytes(*own) < prefix);
        let count =
            prefixes[first..].iter().take_while(|own| u32::from_le_bytes(**own) == prefix).count();
        if count == 0 {
            continue;
        }
        let start = (first / BLOCK_ROWS).checked_sub(1).map_or(0, end_of);
        let end = end_of((first + count - 1) / BLOCK_ROWS);
        match found.last_mut().filter(|last| last.end >= start) {
            Some(last) => last.end = end,
            None => found.push(start..end),
        }
    }
    found
}

#[cfg(test)]
#[test]
fn the_directory_leads_to_each_row_also_where_keys_begin_alike_across_blocks() {
    let keys = BTreeSet::from_iter((0..1000).map(|number: u64| ((number / 50) << 33 | number, 0)));
    let mut rows = Rows::default();
    keys.iter().for_each(|key| rows.push(*key, &key.0));
    let [directory, encoded] = rows.encode(true);
    for key in keys {
        let mut found = Rows::default();
        for bytes in blocks_with(&directory, &[key].into()) {
            found
                .decode(&encoded[bytes.start as usize..bytes.end as usize], |own| *own == key)
                .unwrap();
        }
        assert_eq!(Vec::from_iter(found.keys()), [key]);
        assert!(blocks_with(&directory, &[(key.0 | 1 << 32, 0)].into()).is_empty());
    }
}
