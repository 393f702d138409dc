//! Which workers can read each byte of a job's input without a transfer.

use super::coverage::non_empty;
use crate::cluster::Cluster;
use crate::cluster::replicas::Replicas;
use crate::network::NodeId;
use sluice_protocol::{Block, DataFile, Location, Source, Split};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub(in crate::job) struct InputLocality {
    files: Vec<File>,
    /// Workers that failed to read shared storage.
    excluded: BTreeSet<NodeId>,
}

struct File {
    data: DataFile,
    /// The workers that have an adopted copy of it, and those of them whose copy has turned out
    /// bad.
    adopters: Vec<NodeId>,
    bad_copies: BTreeSet<NodeId>,
}

/// The workers that can read some bytes without a transfer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(in crate::job) enum Holders {
    Everyone,
    Only(Vec<NodeId>),
}

impl Holders {
    fn only(mut holders: Vec<NodeId>) -> Holders {
        holders.sort_unstable();
        Holders::Only(holders)
    }

    pub fn contains(&self, worker: NodeId) -> bool {
        match self {
            Holders::Everyone => true,
            Holders::Only(holders) => holders.contains(&worker),
        }
    }
}

impl InputLocality {
    pub fn new(files: Vec<DataFile>, cluster: &mut Cluster) -> InputLocality {
        let file = |data: DataFile| File {
            adopters: match &data.location {
                Location::Adopted(copies) => {
                    copies.iter().map(|(name, _)| cluster.worker_named(name)).collect()
                }
                _ => Vec::new(),
            },
            bad_copies: BTreeSet::new(),
            data,
        };
        InputLocality { files: files.into_iter().map(file).collect(), excluded: BTreeSet::new() }
    }

    pub fn file(&self, file: u32) -> &DataFile {
        &self.files[file as usize].data
    }

    /// Whether a worker has failed to read shared storage.
    pub fn is_excluded(&self, worker: NodeId) -> bool {
        self.excluded.contains(&worker)
    }

    /// Notes that a worker found a file bad, and says whether the fault may lie with that worker's
    /// copy or mount alone.
    pub fn distrust(&mut self, file: u32, worker: NodeId) -> bool {
        let file = &mut self.files[file as usize];
        match file.data.location {
            Location::Shared(_) => {
                self.excluded.insert(worker);
                // This holds even if no other worker is up yet, as the commit needs a second one
                // anyway.
                self.excluded.len() == 1
            }
            Location::Adopted(_) if file.adopters.contains(&worker) => {
                file.bad_copies.insert(worker);
                file.bad_copies.len() < file.adopters.len()
            }
            // Blocks and remote ranges are checksummed, so the worker saw what any other would.
            _ => false,
        }
    }

    /// Trusts a worker that has returned, perhaps with its disk mended. Says whether it had been
    /// distrusted.
    pub fn trust(&mut self, worker: NodeId) -> bool {
        let mut was_distrusted = self.excluded.remove(&worker);
        for file in &mut self.files {
            was_distrusted |= file.bad_copies.remove(&worker);
        }
        was_distrusted
    }

    /// A range of a file, cut wherever its holders change.
    pub fn holders(
        &self,
        replicas: &Replicas,
        file: u32,
        range: &Range<u64>,
    ) -> Vec<(Range<u64>, Holders)> {
        let file = &self.files[file as usize];
        match &file.data.location {
            Location::Shared(_) => vec![(range.clone(), Holders::Everyone)],
            Location::Adopted(_) => {
                let good = file.adopters.iter().filter(|worker| !file.bad_copies.contains(worker));
                vec![(range.clone(), Holders::only(good.copied().collect()))]
            }
            Location::Blocks(blocks) => overlapping(blocks, range)
                .map(|block| {
                    let within = block.range.start.max(range.start)..block.range.end.min(range.end);
                    (within, Holders::only(replicas.holders(block.blob).to_vec()))
                })
                .collect(),
        }
    }

    /// The same for a range that the mapper of a split needs. A block is stored with the file's
    /// header and the bytes that follow it, so the holders of the split can usually send those too.
    pub fn holders_for(
        &self,
        replicas: &Replicas,
        split: &Split,
        need: &Range<u64>,
    ) -> Vec<(Range<u64>, Holders)> {
        let file = self.file(split.file);
        let covers = |extent: &Range<u64>| extent.start <= need.start && need.end <= extent.end;
        if let Location::Blocks(blocks) = &file.location
            && let Some(block) = overlapping(blocks, &split.range)
                .find(|block| block.extents(file.bytes).iter().any(covers))
        {
            return vec![(need.clone(), Holders::only(replicas.holders(block.blob).to_vec()))];
        }
        self.holders(replicas, split.file, need)
    }

    /// What a worker has of these ranges of a file.
    pub fn source(
        &self,
        replicas: &Replicas,
        file: u32,
        ranges: &[Range<u64>],
        worker: NodeId,
    ) -> Source {
        let file = &self.files[file as usize];
        match &file.data.location {
            Location::Shared(plain) => Source::Plain(plain.clone()),
            Location::Adopted(copies) => match file.adopters.iter().position(|it| *it == worker) {
                Some(at) if !file.bad_copies.contains(&worker) => {
                    Source::Adopted(copies[at].1.clone(), file.data.hash)
                }
                _ => Source::Blobs(Vec::new()),
            },
            Location::Blocks(blocks) => {
                let blocks = ranges.iter().flat_map(|range| overlapping(blocks, range));
                let held = blocks.filter(|block| replicas.holders(block.blob).contains(&worker));
                let blobs = BTreeMap::from_iter(held.map(|block| (block.blob, block)));
                let source = |it: &Block| (it.blob, it.hash, it.extents(file.data.bytes));
                Source::Blobs(blobs.into_values().map(source).collect())
            }
        }
    }
}

fn overlapping<'a>(
    blocks: &'a [Block],
    range: &Range<u64>,
) -> impl Iterator<Item = &'a Block> + use<'a> {
    let range = non_empty(range);
    let first = blocks.partition_point(|block| non_empty(&block.range).end <= range.start);
    blocks[first..].iter().take_while(move |block| block.range.start < range.end)
}
