//! Merges any number of segments within a memory budget.
//!
//! While the segments' readers would not fit together, the smallest are merged into a spill that takes their
//! place. Each given segment is therefore read exactly once, and is tallied then.

use crate::block::prefix;
use crate::run::RunWriter;
use crate::segment::{self, SegmentReader};
use crate::{Failure, Job, Records, Result, Run, Stretch, Tally, Workspace, disk};
use sluice_protocol::InstallmentId;
use std::cmp::Ordering;
use std::collections::VecDeque;
use std::io;

/// A segment to merge.
pub(crate) enum Source<'a> {
    /// One that a reducer was given. Its records are tallied, and damage is blamed on its installment.
    Given(&'a (InstallmentId, Stretch)),
    /// One that this machine wrote, with its run if nothing else keeps that.
    Own(Box<(Stretch, Option<Run>)>),
}

impl Source<'_> {
    pub fn within_run(stretch: Stretch) -> Self {
        Source::Own(Box::new((stretch, None)))
    }

    /// The only segment of a spill, unless it is empty.
    pub fn spill(run: Run) -> Option<Self> {
        Some(Source::Own(Box::new((run.stretch(0)?, Some(run)))))
    }

    fn stretch(&self) -> &Stretch {
        match self {
            Source::Given((_, stretch)) => stretch,
            Source::Own(own) => &own.0,
        }
    }

    fn open(&self) -> Result<SegmentReader> {
        SegmentReader::open(self.stretch()).map_err(|error| self.blame(error))
    }

    fn blame(&self, error: io::Error) -> Failure {
        match self {
            Source::Given((installment, _)) => Failure::LostSegment(*installment),
            Source::Own(own) => disk(&own.0.path)(error),
        }
    }
}

/// Merges `sources`, in as many passes as the workspace needs. The last pass is the caller's to read.
pub(crate) fn merge<'a>(
    job: &'a dyn Job,
    sources: impl IntoIterator<Item = Source<'a>>,
    workspace: &Workspace,
) -> Result<Merge<'a>> {
    let weigh = |source: Source<'a>| Ok((source.open()?.memory_bytes(), source));
    let mut waiting = sources.into_iter().map(weigh).collect::<Result<VecDeque<_>>>()?;
    waiting.make_contiguous().sort_unstable_by_key(|(_, source)| source.stretch().bytes);
    let mut needed_bytes: usize = waiting.iter().map(|(bytes, _)| bytes).sum();
    let mut tally = Tally::default();

    while needed_bytes > workspace.memory_bytes && waiting.len() > 2 {
        // Take as many as fit, but no more than it takes for the rest to fit beside their spill.
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some((bytes, source)) = waiting.pop_front() {
            batch.push(source);
            batch_bytes += bytes;
            needed_bytes -= bytes;
            let is_full = waiting.front().is_none_or(|(next, _)| batch_bytes + next > workspace.memory_bytes);
            let is_enough = needed_bytes + bytes.max(SPILL_READER_BYTES) <= workspace.memory_bytes;
            if batch.len() >= 2 && (is_full || is_enough) {
                break;
            }
        }
        let mut pass = Merge::new(job, batch, tally)?;
        let mut writer = RunWriter::spill(job, &workspace.folder)?;
        writer.append(&mut pass)?;
        tally = pass.tally;
        if let Some(spill) = Source::spill(writer.finish()?) {
            let (bytes, spill) = weigh(spill)?;
            needed_bytes += bytes;
            waiting.push_back((bytes, spill));
        }
    }
    Merge::new(job, waiting.into_iter().map(|(_, source)| source).collect(), tally)
}

/// About what a reader of full blocks takes.
const SPILL_READER_BYTES: usize = 96 << 10;

/// A contestant in the tournament: a reader, and the prefix of its key.
#[derive(Clone, Copy)]
struct Head {
    prefix: u64,
    reader: u32,
    live: bool,
}

/// One pass, by a tree of losers: a record costs one comparison for each level.
pub(crate) struct Merge<'a> {
    combiner: Option<&'a dyn Job>,
    readers: Vec<(SegmentReader, Source<'a>)>,
    /// The winner, and then for each node `n` the loser between nodes `2n` and `2n + 1`. Reader `r` is the
    /// leaf `readers.len() + r`.
    tree: Vec<Head>,
    winner_was_read: bool,
    key: Vec<u8>,
    value: Vec<u8>,
    tally: Tally,
}

impl<'a> Merge<'a> {
    fn new(job: &'a dyn Job, sources: Vec<Source<'a>>, tally: Tally) -> Result<Self> {
        let leaves = sources.len();
        let nobody = Head { prefix: u64::MAX, reader: 0, live: false };
        let mut merge = Merge {
            combiner: job.combines().then_some(job),
            readers: sources.into_iter().map(|source| Ok((source.open()?, source))).collect::<Result<_>>()?,
            tree: vec![nobody; leaves.max(1)],
            winner_was_read: false,
            key: Vec::new(),
            value: Vec::new(),
            tally,
        };
        let mut winners = vec![nobody; 2 * leaves.max(1)];
        for reader in 0..leaves {
            winners[leaves + reader] = merge.advance(reader as u32)?;
        }
        for node in (1..leaves).rev() {
            let (left, right) = (winners[2 * node], winners[2 * node + 1]);
            (winners[node], merge.tree[node]) =
                if merge.beats(left, right) { (left, right) } else { (right, left) };
        }
        merge.tree[0] = winners[1];
        Ok(merge)
    }

    /// Reads whatever is left, and returns the tally of all the given segments.
    pub fn finish(mut self) -> Result<Tally> {
        for reader in 0..self.readers.len() {
            while self.advance(reader as u32)?.live {}
        }
        Ok(self.tally)
    }

    #[inline]
    fn advance(&mut self, index: u32) -> Result<Head> {
        let (reader, source) = &mut self.readers[index as usize];
        if !reader.advance(source.stretch()).map_err(|error| source.blame(error))? {
            return Ok(Head { prefix: u64::MAX, reader: index, live: false });
        }
        let (key, value) = reader.record();
        if let Source::Given(_) = source {
            self.tally += segment::tally(key, value);
        }
        Ok(Head { prefix: prefix(key), reader: index, live: true })
    }

    #[inline]
    fn beats(&self, a: Head, b: Head) -> bool {
        if a.prefix != b.prefix {
            return a.prefix < b.prefix;
        }
        if !(a.live && b.live) {
            return a.live;
        }
        let (a, b) = (self.readers[a.reader as usize].0.record(), self.readers[b.reader as usize].0.record());
        match a.0.cmp(b.0) {
            Ordering::Equal => self.combiner.is_none() && a.1 < b.1,
            order => order.is_lt(),
        }
    }

    /// Moves the winner on to its next record, and replays its matches.
    #[inline]
    fn replace_winner(&mut self) -> Result<()> {
        let mut winner = self.advance(self.tree[0].reader)?;
        let mut node = (self.readers.len() + winner.reader as usize) / 2;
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
        if !first.live {
            return Ok(None);
        }
        let Some(job) = self.combiner else {
            self.winner_was_read = true;
            return Ok(Some(self.readers[first.reader as usize].0.record()));
        };
        let (key, value) = self.readers[first.reader as usize].0.record();
        key.clone_into(&mut self.key);
        value.clone_into(&mut self.value);
        loop {
            self.replace_winner()?;
            let next = self.tree[0];
            let (key, value) = self.readers[next.reader as usize].0.record();
            if !next.live || next.prefix != first.prefix || key != self.key {
                return Ok(Some((&self.key, &self.value)));
            }
            job.combine(key, &mut self.value, value)?;
        }
    }
}
