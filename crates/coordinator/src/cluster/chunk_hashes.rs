//! Copies the hashes of a shared file's chunks from the worker that has hashed it to its [next readers](DataFile::next_readers).
//!
//! With them a worker can check any range of the file, and without them it first has to read all of it. So nothing
//! depends on a copy: they go in idle slots, and one that fails or is lost is not made again.

use super::Cluster;
use crate::tuning::MAX_SHARED_READERS;
use sluice_protocol::{DataFile, Item, Purpose};
use sluice_slots::{Flow, NodeId};
use std::collections::VecDeque;

/// A smaller file is hashed sooner than its hashes are sent.
const MIN_FILE_BYTES: u64 = 4 << 20;
const MAX_UNDER_WAY: usize = 64;

#[derive(Default)]
pub(super) struct ChunkHashCopies {
    /// Each with its sender and its receiver.
    waiting: VecDeque<(NodeId, NodeId, Item)>,
    under_way: usize,
}

impl Cluster {
    /// The next readers for a file with this name, among the workers that have `found` it. They lie in other racks than
    /// its `hashers` and each other, where they can. Those of one hasher's files differ, so that its loss falls on many.
    pub fn choose_next_readers(
        &self,
        name: &str,
        hashers: &[NodeId],
        found: &[NodeId],
    ) -> Vec<String> {
        let first = sluice_protocol::name_hash(name) as usize % found.len();
        let candidates = found[first..].iter().chain(&found[..first]).copied();
        let candidates = candidates.filter(|id| self.workers[*id].is_staying());
        let mut chosen = hashers.to_vec();
        while chosen.len() < MAX_SHARED_READERS {
            let spread = self.spread(chosen.iter().copied());
            let mut others = candidates.clone().filter(|id| !chosen.contains(id));
            let apart = others.clone().find(|id| spread.would_gain_from(self.workers[*id].port));
            let Some(next) = apart.or_else(|| others.next()) else { break };
            chosen.push(next);
        }
        chosen[hashers.len()..].iter().map(|id| self.workers[*id].name.clone()).collect()
    }

    /// These files have entered the catalog.
    pub(super) fn copy_chunk_hashes(&mut self, files: &[DataFile]) {
        for file in files.iter().filter(|file| file.bytes >= MIN_FILE_BYTES) {
            let hasher = file.proved_copies().first().and_then(|(name, _)| self.workers.find(name));
            let Some((hasher, hash)) = hasher.zip(file.hash) else { continue };
            let item = Item::ChunkHashes { hash, file_bytes: file.bytes };
            let readers = file.next_readers.iter().filter_map(|name| self.workers.find(name));
            self.chunk_hashes.waiting.extend(readers.map(|reader| (hasher, reader, item.clone())));
        }
        self.send_chunk_hashes();
    }

    /// So many copies have been made, or have failed.
    pub fn chunk_hashes_moved(&mut self, copies: usize) {
        self.chunk_hashes.under_way = self.chunk_hashes.under_way.saturating_sub(copies);
        self.send_chunk_hashes();
    }

    fn send_chunk_hashes(&mut self) {
        while self.chunk_hashes.under_way < MAX_UNDER_WAY
            && let Some((from, to, item)) = self.chunk_hashes.waiting.pop_front()
        {
            if self.workers[from].up && self.workers[to].up {
                self.chunk_hashes.under_way += 1;
                self.want(Flow::SpareRuns, Purpose::ChunkHashes, from, to, item);
            }
        }
    }
}
