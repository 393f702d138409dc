//! Builds the pileups of one mapper.
//!
//! A builder is a few logs of what reads have added to a window. Appending costs the same whatever
//! the order of the reads or the number of samples, and memory follows what was seen, not the size
//! of the genome. When the budget is used up, all builders are counted and emitted; a window that
//! is emitted twice is combined later. While reads come in order, a builder is emitted as soon as
//! they have passed it, when it is still in the cache.

use super::lanes::{LANES, with_lanes};
use super::planes::ReadHoles;
use super::tally::Tally;
use crate::pileup::{
    Allele, Change, DenseColumn, Pileup, Room, ShortIndel, Strands, Track, encode_strands,
};
use crate::simd::Simd;
use crate::window::{Key, WIDTH, Window};
use rustc_hash::FxHashMap;
use sluice_mapreduce::{Emit, Result};
use std::collections::BTreeMap;
use std::ops::Range;

/// More would save few emissions.
const MAX_BYTES: usize = 256 << 20;

/// Logs are kept for another builder only up to this part of the budget, which they use up.
const SPARE_SHARE: usize = 64;

/// A builder's memory is looked at again whenever it has logged so many more cells.
const CELLS_PER_CHECK: usize = 256;

/// The ends of long gaps that are held at once, in under a megabyte.
const MAX_GAP_ENDS: usize = 16 << 10;

/// A window, and a sample by its index in the file's header.
type PileupId = (Window, u32);

/// The holes of one read among 64 positions.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub struct Holes {
    pub mask: u64,
    /// That of the mask's first bit. Only bits that are not set may lie outside the window.
    pub offset: i16,
    pub strand: u16,
}

#[derive(Default)]
pub struct Logs {
    /// Each adds one to a cell of any track but the holes', as [`Track::cell`] numbers them.
    pub cells: Vec<u16>,
    pub holes: Vec<Holes>,
    pub read_holes: Vec<ReadHoles>,
    indels: Vec<ShortIndel>,
}

impl Logs {
    fn bytes(&self) -> usize {
        // Sorting and coding the indels takes three times their room.
        let holes = capacity_bytes(&self.holes) + capacity_bytes(&self.read_holes);
        capacity_bytes(&self.cells) + holes + 4 * capacity_bytes(&self.indels)
    }
}

fn capacity_bytes<T>(log: &Vec<T>) -> usize {
    log.capacity() * size_of::<T>()
}

/// Appends the first few entries. Writing them all saves a branch that is hard to predict.
#[inline(always)]
fn append<T: Copy, const N: usize>(log: &mut Vec<T>, entries: [T; N], count: usize) {
    log.reserve(N);
    let length = log.len();
    log.spare_capacity_mut()[..N].write_copy_of_slice(&entries);
    // SAFETY: so many more have just been written.
    unsafe { log.set_len(length + count.min(N)) };
}

pub struct PileupBuilder {
    id: PileupId,
    usual_length: u16,
    logs: Logs,
    long_indels: Vec<(Allele, Strands)>,
    letters: usize,
    /// The length of the log of cells at which its memory is next looked at.
    next_check: usize,
}

impl PileupBuilder {
    /// Adds an interval of bases, which may be empty.
    #[inline(always)]
    pub fn add_interval(&mut self, offsets: Range<usize>, strand: usize) {
        let (cells, count) = Self::cells_of(offsets, strand, self.usual_length);
        append(&mut self.logs.cells, cells, count);
    }

    /// The cells that stand for an interval, and how many of the two those are.
    #[inline(always)]
    pub fn cells_of(
        Range { start, end }: Range<usize>,
        strand: usize,
        usual_length: u16,
    ) -> ([u16; 2], usize) {
        let is_whole = end - start == usize::from(usual_length);
        let track = if is_whole { Track::Whole } else { Track::Open };
        let cells = [track.cell(2 * start + strand), Track::Close.cell(2 * end + strand)];
        (cells, usize::from(start < end) << usize::from(!is_whole & (end < WIDTH as usize)))
    }

    #[inline(always)]
    pub fn usual_length(&self) -> u16 {
        self.usual_length
    }

    /// Adds the [cells](Self::cells_of) and the holes of some reads.
    #[inline(always)]
    pub fn add_all(&mut self, cells: &[u16], holes: &[ReadHoles]) {
        self.logs.cells.extend_from_slice(cells);
        self.logs.read_holes.extend_from_slice(holes);
    }

    /// Adds a hole at `offset + n` for each bit `n` of these masks in a row.
    #[inline(always)]
    pub fn add_holes<const MASKS: usize>(
        &mut self,
        offset: i16,
        masks: [u64; MASKS],
        strand: usize,
    ) {
        let log = &mut self.logs.holes;
        log.reserve(MASKS);
        let (length, room, mut kept) = (log.len(), &mut log.spare_capacity_mut()[..MASKS], 0);
        for (number, mask) in masks.into_iter().enumerate() {
            let offset = offset + (number * LANES) as i16;
            room[kept].write(Holes { mask, offset, strand: strand as u16 });
            kept += usize::from(mask != 0);
        }
        // SAFETY: each entry was written before `kept` passed it.
        unsafe { log.set_len(length + kept) };
    }

    #[inline(always)]
    pub fn add_read_holes(&mut self, holes: ReadHoles) {
        append(&mut self.logs.read_holes, [holes], usize::from({ holes.masks } != [0; _]));
    }

    /// As [`PileupBuilder::add_snv`], but without a branch.
    #[inline(always)]
    pub fn add_snv_if(&mut self, counts: bool, offset: usize, base: usize, strand: usize) {
        append(
            &mut self.logs.cells,
            [Track::Snv.cell(8 * offset + 2 * base + strand)],
            counts.into(),
        );
    }

    /// `base` is an index in `ACGT`.
    #[inline(always)]
    pub fn add_snv(&mut self, offset: usize, base: usize, strand: usize) {
        self.logs.cells.push(Track::Snv.cell(8 * offset + 2 * base + strand));
    }

    /// Adds a blank, which may be empty.
    #[inline(always)]
    pub fn add_blank(&mut self, Range { start, end }: Range<usize>) {
        let cells = [Track::Blank.cell(2 * start), Track::Blank.cell(2 * end + 1)];
        let count = usize::from(start < end) << usize::from(end < WIDTH as usize);
        append(&mut self.logs.cells, cells, count);
    }

    #[inline(always)]
    pub fn add_short_indel(&mut self, indel: ShortIndel, counts: bool) {
        append(&mut self.logs.indels, [indel], counts.into());
    }

    pub fn add_long_indel(&mut self, allele: Allele, strand: usize) {
        if let Change::Insertion(letters) = &allele.change
            && letters.spilled()
        {
            // The allocator adds a header, and rounds up.
            self.letters += letters.len() + 32;
        }
        self.long_indels.push((allele, [1 - strand as u64, strand as u64]));
        self.next_check = 0;
    }

    /// Whether it may take another read before its memory is looked at.
    #[inline(always)]
    pub fn has_room(&self) -> bool {
        self.logs.cells.len() < self.next_check
    }

    fn bytes(&self) -> usize {
        let long_indels = capacity_bytes(&self.long_indels) + self.letters;
        3 * size_of::<PileupBuilder>() + self.logs.bytes() + long_indels
    }
}

/// All builders of one mapper.
pub struct PileupBuilders<'a> {
    pub out: &'a mut dyn Emit,
    pub simd: Simd,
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
    tally: Option<Box<Tally>>,
    /// Buffers that are used again, since sparse reads end a window after every few reads.
    pileup: Pileup,
    room: Room,
    spare_logs: Vec<Logs>,
    spare_bytes: usize,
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
            simd: Simd::chosen(),
            samples,
            builders: Vec::new(),
            indexes: FxHashMap::default(),
            current: 0,
            others_bytes: 0,
            limit_bytes: memory_bytes.clamp(16 << 10, MAX_BYTES),
            front: Window::of(0, 0),
            gap_ends: BTreeMap::new(),
            tally: None,
            pileup: Pileup::default(),
            room: Room::default(),
            spare_logs: Vec::new(),
            spare_bytes: 0,
            key: Vec::new(),
            value: Vec::new(),
        }
    }

    /// Tells where the next read begins, while the reads are sorted.
    #[inline(always)]
    pub fn advance(&mut self, window: Window) -> Result<()> {
        if window == self.front {
            return Ok(());
        }
        self.front = window;
        // A file's contigs need not be in the reference's order.
        self.emit(&|other| other.contig != window.contig || other < window)
    }

    /// The builder of a pileup. A new one gets `usual_length`.
    #[inline(always)]
    pub fn get(&mut self, id: PileupId, usual_length: u16) -> Result<&mut PileupBuilder> {
        if !self
            .builders
            .get(self.current)
            .is_some_and(|builder| builder.id == id && builder.has_room())
        {
            self.switch_to(id, usual_length)?;
        }
        Ok(&mut self.builders[self.current])
    }

    #[inline(never)]
    fn switch_to(&mut self, id: PileupId, usual_length: u16) -> Result<()> {
        self.others_bytes += self.builders.get(self.current).map_or(0, PileupBuilder::bytes);
        if self.others_bytes > self.limit_bytes {
            self.emit(&|_| true)?;
        }
        self.current = *self.indexes.entry(id).or_insert(self.builders.len());
        match self.builders.get(self.current) {
            Some(builder) => self.others_bytes -= builder.bytes(),
            None => {
                let logs = self.spare_logs.pop().unwrap_or_default();
                self.spare_bytes -= logs.bytes();
                let (long_indels, letters, next_check) = Default::default();
                let builder =
                    PileupBuilder { id, usual_length, logs, long_indels, letters, next_check };
                self.builders.push(builder);
            }
        }
        let builder = &mut self.builders[self.current];
        builder.next_check = builder.logs.cells.len() + CELLS_PER_CHECK;
        Ok(())
    }

    /// Emits every pileup, and drops its builder.
    pub fn flush(&mut self) -> Result<()> {
        self.emit(&|_| true)?;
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
                self.out.label(Key::sample_of_unit(name));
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
    fn emit(&mut self, is_due: &dyn Fn(Window) -> bool) -> Result<()> {
        let (pileup, key, value) = (&mut self.pileup, &mut self.key, &mut self.value);
        let room = &mut self.room;
        for builder in self.builders.extract_if(.., |builder| is_due(builder.id.0)) {
            let name = &self.samples[builder.id.1 as usize];
            // A trial reduces this split alone, and needs a column for each of its samples.
            self.out.label(Key::sample_of_unit(name));
            let (window, sample) = (builder.id.0, name.as_bytes());
            pileup.usual_length = builder.usual_length;
            let (tally, columns) = (self.tally.get_or_insert_with(Tally::new), &mut pileup.columns);
            let mut logs = builder.logs;
            tally.sort(&mut logs.indels);
            let holes = with_lanes!(self.simd, |lanes| tally.count(lanes, &logs, columns));
            let holes = holes.map(|shape| DenseColumn { counters: tally.dense_holes(), shape });
            with_lanes!(self.simd, |_lanes| pileup.encode_with(&logs.indels, holes, room, value));
            Key::write(window, None, sample, key);
            self.out.emit(key, value)?;
            if self.spare_bytes + logs.bytes() <= self.limit_bytes / SPARE_SHARE {
                logs.cells.clear();
                logs.holes.clear();
                logs.read_holes.clear();
                logs.indels.clear();
                self.spare_bytes += logs.bytes();
                self.spare_logs.push(logs);
            }
            pileup.set_indels(builder.long_indels);
            for (allele, reads) in std::mem::take(&mut pileup.indels) {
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
