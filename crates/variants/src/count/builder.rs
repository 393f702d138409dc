//! Builds the pileups of one mapper.
//!
//! A builder is a log of the cells that reads have added one to. Appending costs the same whatever
//! the order of the reads or the number of samples, and memory follows what was seen, not the size
//! of the genome. When the budget is used up, all builders are counted and emitted; a window that
//! is emitted twice is combined later. While reads come in order, a builder is emitted as soon as
//! they have passed it, when it is still in the cache.

use super::compare::{LANES, below};
use crate::pileup::{Allele, Change, Column, Pileup, Strands, Track, encode_strands};
use crate::window::{Key, Window};
use rustc_hash::FxHashMap;
use sluice_mapreduce::{Emit, Result};
use std::collections::BTreeMap;
use std::ops::Range;

/// More would save few emissions.
const MAX_BYTES: usize = 256 << 20;

/// A loop over a mask's few bits would end in a mispredicted branch. Logging this many, set or not,
/// costs less.
const BITS_AT_ONCE: usize = 6;

/// A longer log is not kept for another builder, whose budget it would use up.
const MAX_SPARE_LOG: usize = 2048;

/// The ends of long gaps that are held at once, in under a megabyte.
const MAX_GAP_ENDS: usize = 16 << 10;

/// A window, and a sample by its index in the file's header.
type PileupId = (Window, u32);

pub struct PileupBuilder {
    id: PileupId,
    pub usual_length: u16,
    log: Vec<u16>,
    indels: Vec<(Allele, Strands)>,
    letters: usize,
}

impl PileupBuilder {
    #[inline]
    pub fn add(&mut self, track: Track, cell: usize) {
        self.log.push(track.first() + cell as u16);
    }

    /// Adds one to the cell `first + 2 * n` for each bit `n` of `mask`.
    #[inline]
    pub fn add_each(&mut self, track: Track, first: usize, mut mask: u64) {
        let first = track.first().wrapping_add(first as u16);
        let length = self.log.len() + mask.count_ones() as usize;
        loop {
            self.log.extend((0..BITS_AT_ONCE).map(|_| {
                let bit = mask.trailing_zeros() as u16;
                mask &= mask.wrapping_sub(1);
                first.wrapping_add(2 * bit)
            }));
            if mask == 0 {
                return self.log.truncate(length);
            }
        }
    }

    pub fn add_indel(&mut self, allele: Allele, strand: usize) {
        if let Change::Insertion(letters) = &allele.change
            && letters.spilled()
        {
            // The allocator adds a header, and rounds up.
            self.letters += letters.len() + 32;
        }
        self.indels.push((allele, [1 - strand as u64, strand as u64]));
    }

    fn bytes(&self) -> usize {
        let indels = self.indels.capacity() * size_of::<(Allele, Strands)>();
        3 * size_of::<PileupBuilder>() + 2 * self.log.capacity() + indels + self.letters
    }
}

/// All builders of one mapper.
pub struct PileupBuilders<'a> {
    pub out: &'a mut dyn Emit,
    samples: &'a [String],
    builders: Vec<PileupBuilder>,
    indexes: FxHashMap<PileupId, usize>,
    /// The builder last used, which the next read most likely needs too.
    current: usize,
    /// The memory of all builders but the current one.
    others_bytes: usize,
    limit_bytes: usize,
    /// The window that the last of the sorted reads began in.
    front: Window,
    /// For a sample and a window, how many more long gaps fill it than fill the window before.
    gap_ends: BTreeMap<(u32, Window), i64>,
    cell_counter: CellCounter,
    /// Buffers that are used again, since sparse reads end a window after every few reads.
    pileup: Pileup,
    spare_log: Vec<u16>,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl<'a> PileupBuilders<'a> {
    pub fn new(
        samples: &'a [String],
        out: &'a mut dyn Emit,
        memory_bytes: usize,
    ) -> PileupBuilders<'a> {
        PileupBuilders {
            out,
            samples,
            builders: Vec::new(),
            indexes: FxHashMap::default(),
            current: 0,
            others_bytes: 0,
            limit_bytes: memory_bytes.clamp(16 << 10, MAX_BYTES),
            front: Window::of(0, 0),
            gap_ends: BTreeMap::new(),
            cell_counter: CellCounter::default(),
            pileup: Pileup::default(),
            spare_log: Vec::new(),
            key: Vec::new(),
            value: Vec::new(),
        }
    }

    /// Tells where the next read begins, while the reads are sorted.
    #[inline]
    pub fn advance(&mut self, window: Window) -> Result<()> {
        if window == self.front {
            return Ok(());
        }
        self.front = window;
        // A file's contigs need not be in the reference's order.
        self.emit(|other| other.contig != window.contig || other < window)
    }

    /// The builder of a pileup. A new one gets `usual_length`.
    #[inline]
    pub fn get(&mut self, id: PileupId, usual_length: u16) -> Result<&mut PileupBuilder> {
        let fits =
            |builder: &PileupBuilder| self.others_bytes + builder.bytes() <= self.limit_bytes;
        if !self.builders.get(self.current).is_some_and(|builder| builder.id == id && fits(builder))
        {
            self.switch_to(id, usual_length)?;
        }
        Ok(&mut self.builders[self.current])
    }

    #[inline(never)]
    fn switch_to(&mut self, id: PileupId, usual_length: u16) -> Result<()> {
        self.others_bytes += self.builders.get(self.current).map_or(0, PileupBuilder::bytes);
        if self.others_bytes > self.limit_bytes {
            self.emit(|_| true)?;
        }
        self.current = *self.indexes.entry(id).or_insert(self.builders.len());
        match self.builders.get(self.current) {
            Some(builder) => self.others_bytes -= builder.bytes(),
            None => self.builders.push(PileupBuilder {
                id,
                usual_length,
                log: std::mem::take(&mut self.spare_log),
                indels: vec![],
                letters: 0,
            }),
        }
        Ok(())
    }

    /// Emits every pileup, and drops its builder.
    pub fn flush(&mut self) -> Result<()> {
        self.emit(|_| true)?;
        self.emit_long_gaps()
    }

    /// Counts a gap that fills these windows. Such gaps are added up before they are emitted, so
    /// the time grows with the reads plus the windows, and not with their product.
    pub fn add_long_gap(&mut self, sample: u32, contig: u32, windows: Range<u32>) -> Result<()> {
        for (index, change) in [(windows.start, 1), (windows.end, -1)] {
            *self.gap_ends.entry((sample, Window { contig, index })).or_default() += change;
        }
        if self.gap_ends.len() > MAX_GAP_ENDS { self.emit_long_gaps() } else { Ok(()) }
    }

    fn emit_long_gaps(&mut self) -> Result<()> {
        let (mut gaps, mut from) = (0, 0);
        for ((sample, end), change) in std::mem::take(&mut self.gap_ends) {
            if gaps > 0 {
                let (name, mut pileup) = (&self.samples[sample as usize], Pileup::default());
                pileup.columns[Track::Blank as usize].push(0, gaps as u64);
                pileup.encode(&mut self.value);
                self.out.label(name);
                for index in from..end.index {
                    Key::write(Window { index, ..end }, None, name.as_bytes(), &mut self.key);
                    self.out.emit(&self.key, &self.value)?;
                }
            }
            (gaps, from) = (gaps + change, end.index);
        }
        Ok(())
    }

    /// Emits the pileups of some windows, and drops their builders.
    fn emit(&mut self, is_due: impl Fn(Window) -> bool) -> Result<()> {
        let (pileup, key, value) = (&mut self.pileup, &mut self.key, &mut self.value);
        for mut builder in self.builders.extract_if(.., |builder| is_due(builder.id.0)) {
            let name = &self.samples[builder.id.1 as usize];
            // A trial reduces this split alone, and needs a column for each of its samples.
            self.out.label(name);
            let (window, sample) = (builder.id.0, name.as_bytes());
            pileup.usual_length = builder.usual_length;
            pileup.set_indels(builder.indels);
            let long =
                Vec::from_iter(pileup.indels.extract_if(.., |indel| indel.0.change.is_long()));
            self.cell_counter.count(&builder.log, &mut pileup.columns);
            if builder.log.capacity() <= MAX_SPARE_LOG {
                builder.log.clear();
                self.spare_log = builder.log;
            }
            Key::write(window, None, sample, key);
            pileup.encode(value);
            self.out.emit(key, value)?;
            for (allele, reads) in long {
                Key::write(window, Some(&allele), sample, key);
                encode_strands(reads, value);
                self.out.emit(key, value)?;
            }
        }
        self.indexes.clear();
        self.indexes.extend(self.builders.iter().map(|builder| builder.id).zip(0..));
        (self.current, self.others_bytes) =
            (0, self.builders.iter().skip(1).map(PileupBuilder::bytes).sum());
        Ok(())
    }
}

/// A counter for every cell, all zero between uses. They are bytes, so that they stay in the
/// nearest cache and are soon scanned.
#[derive(Default)]
struct CellCounter {
    counts: Vec<u8>,
    /// A cell for each time that its counter was full and began again.
    carries: Vec<u16>,
    /// For a short log, a bit for each counter that is not zero.
    used: Vec<u64>,
    /// The cells of those bits, ascending.
    distinct: Vec<u16>,
}

impl CellCounter {
    /// With a log shorter than this, marking its cells costs less than scanning all counters.
    const SHORT_LOG: usize = 2048;

    fn count(&mut self, log: &[u16], columns: &mut [Column; Track::ALL.len()]) {
        columns.iter_mut().for_each(Column::clear);
        self.counts.resize(Track::CELLS, 0);
        for &cell in log {
            let count = &mut self.counts[usize::from(cell)];
            *count = count.checked_add(1).unwrap_or_else(|| {
                self.carries.push(cell);
                1
            });
        }
        if log.len() < CellCounter::SHORT_LOG {
            self.take_marked(log, columns);
        } else {
            self.take_scanned(columns);
        }
        for cell in self.carries.drain(..) {
            let track = track_of(cell);
            let Column { cells, counts } = &mut columns[track as usize];
            counts[cells.partition_point(|other| *other < cell - track.first())] +=
                u64::from(u8::MAX);
        }
    }

    /// Moves the counts of the log's cells to the columns, by way of a bitmap with two levels.
    fn take_marked(&mut self, log: &[u16], columns: &mut [Column; Track::ALL.len()]) {
        self.used.resize(Track::CELLS / 64, 0);
        let mut used_words = [0u64; (1 << 16) / 64 / 64];
        for cell in log.iter().map(|cell| usize::from(*cell)) {
            self.used[cell / 64] |= 1 << (cell % 64);
            used_words[cell / 64 / 64] |= 1 << (cell / 64 % 64);
        }
        self.distinct.clear();
        for (group, mut words) in used_words.into_iter().enumerate() {
            // One loop for both levels, because a branch at the end of each word is unpredictable.
            while words != 0 {
                let word = 64 * group + words.trailing_zeros() as usize;
                let bits = &mut self.used[word];
                self.distinct.push((64 * word) as u16 + bits.trailing_zeros() as u16);
                *bits &= *bits - 1;
                words &= words - u64::from(*bits == 0);
            }
        }
        let mut rest = &self.distinct[..];
        for (track, column) in Track::ALL.into_iter().zip(columns).rev() {
            let cells;
            (rest, cells) = rest.split_at(rest.partition_point(|cell| *cell < track.first()));
            let take = |cell: &u16| u64::from(std::mem::take(&mut self.counts[usize::from(*cell)]));
            column.cells.extend(cells.iter().map(|cell| cell - track.first()));
            column.counts.extend(cells.iter().map(take));
        }
    }

    /// Moves all counts to the columns.
    fn take_scanned(&mut self, columns: &mut [Column; Track::ALL.len()]) {
        for (counts, start) in
            self.counts.as_chunks_mut::<LANES>().0.iter_mut().zip((0..).step_by(LANES))
        {
            let mut used = !below(counts, 1);
            if used == 0 {
                continue;
            }
            let track = track_of(start);
            let (column, first) = (&mut columns[track as usize], start - track.first());
            let known = column.cells.len();
            column.cells.extend((0..used.count_ones()).map(|_| {
                let lane = used.trailing_zeros() as u16;
                used &= used - 1;
                first + lane
            }));
            let count_of = |cell: &u16| u64::from(counts[usize::from(*cell) % LANES]);
            column.counts.extend(column.cells[known..].iter().map(count_of));
            counts.fill(0);
        }
    }
}

fn track_of(cell: u16) -> Track {
    Track::ALL[usize::from(cell / Track::Open.first()).min(Track::Snv as usize)]
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_cell_counter_counts_each_cell_however_often_it_was_logged(
        times in proptest::collection::btree_map(0..Track::CELLS as u16, 1..800usize, 0..20),
    ) {
        let (mut cell_counter, mut pileup) = (CellCounter::default(), Pileup::default());
        for _ in 0..2 {
            let log =
                Vec::from_iter(times.iter().flat_map(|(cell, times)| vec![*cell; *times]));
            cell_counter.count(&log, &mut pileup.columns);
            let counted = Track::ALL.into_iter().zip(&pileup.columns).flat_map(|(track, column)| {
                column.iter().map(move |(cell, count)| (track.first() + cell, count as usize))
            });
            assert!(counted.eq(times.clone()));
        }
    }
}
