//! Merges any number of segments within a memory budget.
//!
//! While the segments' readers would not fit together, the smallest are merged into a spill that
//! takes their place. Each given segment is therefore read exactly once, and its record totals are
//! taken then.

use crate::block::prefix;
use crate::run::RunWriter;
use crate::segment::{self, SegmentReader, Width};
use crate::{Extent, Failure, Job, RecordTotals, Records, Result, Run, Workspace, disk};
use sluice_protocol::MapOutputId;
use std::collections::VecDeque;
use std::io;

/// A segment to merge.
pub(crate) enum Source<'a> {
    /// One that a reducer was given. Its records count towards the totals, and damage is blamed on
    /// its map output.
    Fetched(&'a (MapOutputId, Extent)),
    /// One that this machine wrote, with its run if nothing else keeps that.
    Local(Box<(Extent, Option<Run>)>),
}

impl Source<'_> {
    pub fn within_run(extent: Extent) -> Self {
        Source::Local(Box::new((extent, None)))
    }

    /// The only segment of a spill, unless it is empty.
    pub fn spill(run: Run) -> Option<Self> {
        Some(Source::Local(Box::new((run.extent(0)?, Some(run)))))
    }

    fn extent(&self) -> &Extent {
        match self {
            Source::Fetched((_, extent)) => extent,
            Source::Local(own) => &own.0,
        }
    }

    fn with_width(self) -> Result<(Width, Self)> {
        Ok((Width::read(self.extent()).map_err(|error| self.blame(error))?, self))
    }

    fn blame(&self, error: io::Error) -> Failure {
        match self {
            Source::Fetched((map_output, _)) => Failure::LostSegment(*map_output),
            Source::Local(own) => disk(&own.0.path)(error),
        }
    }
}

/// Merges `sources`, in as many passes as the workspace needs. The last pass is the caller's to
/// read.
pub(crate) fn merge<'a>(
    job: &'a dyn Job,
    sources: impl IntoIterator<Item = Source<'a>>,
    workspace: &Workspace,
) -> Result<Merge<'a>> {
    merge_with(job.combines().then_some(job), sources, workspace)
}

/// As [`merge`], but equal keys are combined only if `combiner` is given.
pub(crate) fn merge_with<'a>(
    combiner: Option<&'a dyn Job>,
    sources: impl IntoIterator<Item = Source<'a>>,
    workspace: &Workspace,
) -> Result<Merge<'a>> {
    let mut waiting =
        sources.into_iter().map(Source::with_width).collect::<Result<VecDeque<_>>>()?;
    waiting.make_contiguous().sort_unstable_by_key(|(_, source)| source.extent().bytes);
    let mut needed_bytes: usize = waiting.iter().map(|(width, _)| width.reader_bytes()).sum();
    let mut totals = RecordTotals::default();

    while needed_bytes > workspace.memory_bytes && waiting.len() > 2 {
        // Take as many as fit, but no more than it takes for the rest to fit beside their spill.
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some((width, source)) = waiting.pop_front() {
            let bytes = width.reader_bytes();
            batch.push((width, source));
            batch_bytes += bytes;
            needed_bytes -= bytes;
            let is_full = waiting
                .front()
                .is_none_or(|(next, _)| batch_bytes + next.reader_bytes() > workspace.memory_bytes);
            let is_enough = needed_bytes + bytes.max(SPILL_READER_BYTES) <= workspace.memory_bytes;
            if batch.len() >= 2 && (is_full || is_enough) {
                break;
            }
        }
        let mut pass = Merge::new(combiner, batch, totals)?;
        let mut writer = RunWriter::spill(&workspace.folder)?;
        writer.append(0, &mut pass)?;
        totals = pass.totals;
        if let Some(spill) = Source::spill(writer.finish()?) {
            let (width, spill) = spill.with_width()?;
            needed_bytes += width.reader_bytes();
            waiting.push_back((width, spill));
        }
    }
    Merge::new(combiner, waiting.into(), totals)
}

/// About what a reader of full blocks takes.
const SPILL_READER_BYTES: usize = 96 << 10;

/// A contestant in the tournament, as one number: its key's prefix, its key's length up to
/// [`Head::LONG`], and its reader. Heads of different ranks order as their keys do, so most matches
/// need no look at the records.
#[derive(Clone, Copy)]
struct Head(u128);

impl Head {
    /// The length of any key that is more than its prefix.
    const LONG: usize = 9;
    /// A reader without more records, which loses to any other.
    const EXHAUSTED: Head = Head(u128::MAX);

    fn new(key: &[u8], reader: usize) -> Head {
        Head(
            u128::from(prefix(key)) << 64
                | (key.len().min(Head::LONG) as u128) << 32
                | reader as u128,
        )
    }

    fn rank(self) -> u128 {
        self.0 >> 32
    }

    fn is_long(self) -> bool {
        self.rank() as u32 == Head::LONG as u32
    }

    fn is_exhausted(self) -> bool {
        self.0 == Head::EXHAUSTED.0
    }

    fn reader(self) -> usize {
        self.0 as u32 as usize
    }
}

/// One pass, by a tree of losers: a record costs one comparison for each level.
pub(crate) struct Merge<'a> {
    combiner: Option<&'a dyn Job>,
    readers: Vec<(SegmentReader, Source<'a>)>,
    /// The winner, and then for each node `n` the loser between nodes `2n` and `2n + 1`. Reader `r`
    /// is the leaf `readers.len() + r`.
    tree: Vec<Head>,
    winner_was_read: bool,
    /// Whether combined values are [compacted](Job::compact), because they will be written.
    pub compacts: bool,
    key: Vec<u8>,
    value: Vec<u8>,
    totals: RecordTotals,
}

impl<'a> Merge<'a> {
    fn new(
        combiner: Option<&'a dyn Job>,
        sources: Vec<(Width, Source<'a>)>,
        totals: RecordTotals,
    ) -> Result<Self> {
        let leaves = sources.len();
        let mut merge = Merge {
            combiner,
            readers: sources
                .into_iter()
                .map(|(width, source)| (SegmentReader::new(source.extent(), width), source))
                .collect(),
            tree: vec![Head::EXHAUSTED; leaves.max(1)],
            winner_was_read: false,
            compacts: true,
            key: Vec::new(),
            value: Vec::new(),
            totals,
        };
        let mut winners = vec![Head::EXHAUSTED; 2 * leaves.max(1)];
        for reader in 0..leaves {
            winners[leaves + reader] = merge.advance(reader)?;
        }
        for node in (1..leaves).rev() {
            let (left, right) = (winners[2 * node], winners[2 * node + 1]);
            (winners[node], merge.tree[node]) =
                if merge.beats(left, right) { (left, right) } else { (right, left) };
        }
        merge.tree[0] = winners[1];
        Ok(merge)
    }

    /// Reads whatever is left, and returns the totals of all the given segments.
    pub fn finish(mut self) -> Result<RecordTotals> {
        for reader in 0..self.readers.len() {
            while !self.advance(reader)?.is_exhausted() {}
        }
        Ok(self.totals)
    }

    #[inline(always)]
    fn advance(&mut self, index: usize) -> Result<Head> {
        let (reader, source) = &mut self.readers[index];
        if !reader.advance(source.extent()).map_err(|error| source.blame(error))? {
            return Ok(Head::EXHAUSTED);
        }
        let (key, value) = reader.record();
        if let Source::Fetched(_) = source {
            self.totals += segment::totals(key, value);
        }
        Ok(Head::new(key, index))
    }

    #[inline(always)]
    fn beats(&self, a: Head, b: Head) -> bool {
        // The order of equal keys matters only if they are not combined.
        if (a.is_long() | self.combiner.is_none()) & (a.rank() == b.rank()) && !a.is_exhausted() {
            let (a, b) = (self.record(a), self.record(b));
            if self.combiner.is_some() { a.0 < b.0 } else { a < b }
        } else {
            a.0 < b.0
        }
    }

    #[inline]
    fn record(&self, head: Head) -> (&[u8], &[u8]) {
        self.readers[head.reader()].0.record()
    }

    /// Moves the winner on to its next record, and replays its matches.
    #[inline]
    fn replace_winner(&mut self) -> Result<()> {
        let reader = self.tree[0].reader();
        let mut winner = self.advance(reader)?;
        let mut node = (self.readers.len() + reader) / 2;
        while node > 0 {
            let rival = self.tree[node];
            let upset = self.beats(rival, winner);
            (winner, self.tree[node]) =
                std::hint::select_unpredictable(upset, (rival, winner), (winner, rival));
            node /= 2;
        }
        self.tree[0] = winner;
        Ok(())
    }
}

impl Records for Merge<'_> {
    #[inline]
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        if std::mem::take(&mut self.winner_was_read) {
            self.replace_winner()?;
        }
        let first = self.tree[0];
        if first.is_exhausted() {
            return Ok(None);
        }
        let Some(job) = self.combiner else {
            self.winner_was_read = true;
            return Ok(Some(self.record(first)));
        };
        let (key, value) = self.readers[first.reader()].0.record();
        key.clone_into(&mut self.key);
        value.clone_into(&mut self.value);
        let mut is_combined = false;
        loop {
            self.replace_winner()?;
            let next = self.tree[0];
            if next.rank() != first.rank() || (next.is_long() && self.record(next).0 != self.key) {
                if is_combined && self.compacts {
                    job.compact(&self.key, &mut self.value)?;
                }
                return Ok(Some((&self.key, &self.value)));
            }
            let (key, value) = self.readers[next.reader()].0.record();
            job.combine(key, &mut self.value, value)?;
            is_combined = true;
        }
    }
}
