//! A *band*: as many rows as fit in memory with all of their cells.
//!
//! Pileups come sample by sample, and a VCF goes row by row. A band is filled in the one order and
//! rendered in the other, each on all threads. A window whose rows take several bands is read once for
//! each, so a look-up's band goes on to the end of its last window. A delivery's limits are fixed, so the rendered bytes
//! depend on neither the threads nor the batches. A look-up's band is also bounded by its worker's memory, which it borrows.

use super::columns::Columns;
use super::tile::{Tile, Uncounted};
use crate::output::table::{Annex, Block, Row, RowVisitor};
use crate::output::{AlleleCount, Cells};
use crate::repeats::Repeats;
use crate::summary::{Pileups, RowsOf, Summary, SummedRow};
use rayon::iter::{IntoParallelRefIterator, ParallelBridge, ParallelIterator};
use rustc_hash::FxHashMap;
use sluice_mapreduce::cohort::{Schema, Subset, Version};
use sluice_mapreduce::{KeyRange, LookUpMemory, MemoryLoan, Records, Result, Threshold};
use sluice_pileups::pileup::{Allele, Counts, Elsewhere, Strands, decode_strands};
use sluice_pileups::window::{Key, Window, undecodable};
use std::io;
use std::ops::Range;

/// A cell takes 4 bytes, or about so many where reads lie deep.
const DEEP_CELL_BYTES: usize = 14;
const MAX_CELLS: Threshold<usize> = Threshold::new(16 << 20, 48);
/// A window of 100,000 samples has about half as many. A delivery has a band on each thread, and so never goes so far.
const MAX_CELLS_OF_A_WINDOW: Threshold<usize> = Threshold::new(128 << 20, 192);
const MAX_ROWS: usize = 8 << 10;
const MAX_LETTERS: usize = 1 << 20;
/// What one thread renders at a time.
const BLOCK_CELLS: Threshold<usize> = Threshold::new(256 << 10, 16);
const MAX_BLOCK_ROWS: usize = 1 << 10;
/// Beginning another scan of the store takes about as long as passing over so many pileups.
const PILEUPS_PER_SCAN: u64 = 128;

/// The rows of a band that is yet to be counted.
pub struct Rows {
    rows: Vec<SummedRow>,
    /// Each one's [`Row::cohort`].
    cohort: Vec<Option<AlleleCount>>,
    letters: usize,
    samples: usize,
    /// How many cells it may have before it ends within a window.
    most_cells: usize,
}

impl Rows {
    pub fn new(samples: usize) -> Rows {
        Rows {
            rows: Vec::new(),
            cohort: Vec::new(),
            letters: 0,
            samples,
            most_cells: MAX_CELLS.get(),
        }
    }

    pub fn of_whole_windows(samples: usize) -> Rows {
        let most_cells =
            MAX_CELLS_OF_A_WINDOW.get().min(LookUpMemory::most_bytes() / DEEP_CELL_BYTES);
        Rows { most_cells, ..Rows::new(samples) }
    }

    /// Adds a row. If that begins another band, it returns the rows before it.
    pub fn push(&mut self, row: SummedRow, cohort: Option<AlleleCount>) -> Option<Rows> {
        let goes_on = self.rows.last().is_some_and(|last| last.window == row.window);
        let most_cells =
            if goes_on { self.most_cells } else { MAX_CELLS.get().min(self.most_cells) };
        let is_full = self.rows.len() * self.samples >= most_cells
            || self.rows.len() >= MAX_ROWS
            || self.letters >= MAX_LETTERS;
        let next = Rows { most_cells: self.most_cells, ..Rows::new(self.samples) };
        let full = is_full.then(|| std::mem::replace(self, next));
        self.letters += row.letters.len() + row.allele.change.inserted().len();
        self.rows.push(row);
        self.cohort.push(cohort);
        full
    }
}

/// A band's rows in one window.
struct Stretch {
    window: Window,
    first_row: usize,
    alleles: Vec<Allele>,
    repeats: Repeats,
    tiles: Vec<Tile>,
}

/// One sample's reads for a long indel, which her pileup lacks.
struct Carrier {
    row: u32,
    column: u32,
    reads: Strands,
}

/// Some of one sample's reads for another spelling of a row's indel.
struct Stray {
    row: usize,
    column: u32,
    reads: Elsewhere,
}

/// What one share of the samples has in some stretches.
#[derive(Default)]
struct Scanned {
    /// Each with the place of its stretch among those.
    tiles: Vec<(usize, Tile)>,
    carriers: Vec<Carrier>,
    strays: Vec<Stray>,
}

pub struct Band {
    rows: Vec<SummedRow>,
    cohort: Vec<Option<AlleleCount>>,
    samples: usize,
    stretches: Vec<Stretch>,
    /// By row.
    carriers: Vec<Carrier>,
    /// By row.
    strays: Vec<Stray>,
    _loan: Option<MemoryLoan>,
}

impl Band {
    pub(super) fn count(
        version: &Version<'_>,
        columns: &Columns<'_>,
        Rows { rows, cohort, .. }: Rows,
    ) -> Result<Band> {
        let (samples, mut stretches, mut first_row) = (columns.names.len(), Vec::new(), 0);
        let _loan = LookUpMemory::borrow(rows.len() * samples * DEEP_CELL_BYTES);
        for same in rows.chunk_by(|one, next| one.window == next.window) {
            let alleles = same.iter().map(|row| row.allele.clone()).collect();
            let mut repeats = Repeats::default();
            same.iter().for_each(|row| repeats.push(&row.allele, row.calling));
            stretches.push(Stretch {
                window: same[0].window,
                first_row,
                alleles,
                repeats,
                tiles: vec![],
            });
            first_row += same.len();
        }
        let is_near = |one: &Stretch, next: &Stretch| {
            let between = || u64::from(next.window.index - one.window.index - 1);
            one.window.contig == next.window.contig
                && between() * (samples as u64) < PILEUPS_PER_SCAN
        };
        let mut carriers = Vec::new();
        let mut strays = Vec::new();
        for near in stretches.chunk_by_mut(is_near).filter(|_| samples > 0) {
            let scan_share = |share| scan(version, columns, share, near);
            let scanned = match columns.shares(version)? {
                [all] => vec![scan_share(all)?],
                shares => shares.par_iter().map(scan_share).collect::<Result<_>>()?,
            };
            for share in scanned {
                share.tiles.into_iter().for_each(|(stretch, tile)| near[stretch].tiles.push(tile));
                carriers.extend(share.carriers);
                strays.extend(share.strays);
            }
        }
        carriers.sort_unstable_by_key(|carrier| carrier.row);
        strays.sort_unstable_by_key(|stray| stray.row);
        Ok(Band { rows, cohort, samples, stretches, carriers, strays, _loan })
    }

    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn blocks<'a>(
        &'a self,
        summary: &'a Summary<'a>,
        rows_of: RowsOf,
        cells: &'a Cells<'a>,
    ) -> Vec<impl Block + 'a> {
        let step = (BLOCK_CELLS.get() / self.samples.max(1)).clamp(1, MAX_BLOCK_ROWS);
        let block = |first| {
            let rows = first..self.rows.len().min(first + step);
            BandBlock { band: self, rows, summary, rows_of, cells }
        };
        (0..self.rows.len()).step_by(step).map(block).collect()
    }

    /// Replaces `counts` with each sample's in one row, and returns that.
    pub fn read_row(&self, row: usize, counts: &mut [Counts]) -> &SummedRow {
        let index = self.stretches.partition_point(|stretch| stretch.first_row <= row) - 1;
        let Stretch { first_row, tiles, .. } = &self.stretches[index];
        if tiles.iter().map(Tile::samples).sum::<usize>() < self.samples {
            counts.fill(Counts::default());
        }
        tiles.iter().for_each(|tile| tile.read_row(row - first_row, counts));
        let from = self.carriers.partition_point(|carrier| carrier.row < row as u32);
        for carrier in self.carriers[from..].iter().take_while(|next| next.row == row as u32) {
            counts[carrier.column as usize].allele = carrier.reads;
        }
        let from = self.strays.partition_point(|stray| stray.row < row);
        for stray in self.strays[from..].iter().take_while(|next| next.row == row) {
            counts[stray.column as usize].elsewhere.join(stray.reads);
        }
        self.rows[row].calling.mark(counts);
        &self.rows[row]
    }
}

/// Reads some samples' records from the first of these stretches to the last, and counts them.
fn scan(
    version: &Version<'_>,
    columns: &Columns<'_>,
    share: &Subset,
    stretches: &[Stretch],
) -> Result<Scanned> {
    let start = stretches.first().map(|first| first.window.key().to_vec());
    let end = stretches.last().map(|last| last.window.place(0).to_vec());
    let records = version.records(&Pileups, share, &KeyRange { start, end })?;
    let mut long_indels = FxHashMap::default();
    for Stretch { window, first_row, alleles, .. } in stretches {
        let rows = alleles.iter().zip(*first_row as u32..);
        let long = rows.filter(|(allele, _)| allele.change.is_long());
        long_indels.extend(long.map(|(allele, row)| ((*window, allele.clone()), row)));
    }
    let mut found = Scanned::default();
    let Scanned { carriers, strays, .. } = &mut found;
    let (held, next_name) = (None, 0);
    let mut reader =
        Reader { records, columns, stretches, long_indels, carriers, strays, held, next_name };
    let count = |read: Result<(usize, Uncounted)>| {
        let (stretch, pileups) = read?;
        Ok((stretch, pileups.count(&stretches[stretch].alleles).ok_or_else(undecodable)?))
    };
    let tiles = std::iter::from_fn(|| reader.next_tile().transpose()).par_bridge().map(count);
    found.tiles = tiles.collect::<Result<_>>()?;
    Ok(found)
}

/// Deals the records of a scan out to tiles.
struct Reader<'a, R> {
    records: R,
    columns: &'a Columns<'a>,
    stretches: &'a [Stretch],
    /// The row of each.
    long_indels: FxHashMap<(Window, Allele), u32>,
    carriers: &'a mut Vec<Carrier>,
    strays: &'a mut Vec<Stray>,
    /// The tile that is being filled, and its stretch.
    held: Option<(usize, Uncounted)>,
    /// The place in [`Columns::by_name`] after that of the last record.
    next_name: usize,
}

impl<R: Records> Reader<'_, R> {
    fn next_tile(&mut self) -> Result<Option<(usize, Uncounted)>> {
        while let Some((key, value)) = self.records.next()? {
            let window = Window::parse(key)?;
            let found = self.stretches.binary_search_by_key(&window, |stretch| stretch.window);
            let Ok(stretch) = found else { continue };
            let (sample, by_name) = (Pileups.label(key)?, &self.columns.by_name);
            if by_name.get(self.next_name).is_none_or(|(name, _)| name.as_bytes() != sample) {
                let found = by_name.binary_search_by_key(&sample, |(name, _)| name.as_bytes());
                self.next_name = found.map_err(|_| undecodable())?;
            }
            let (_, column) = by_name[self.next_name];
            self.next_name += 1;

            let Stretch { first_row, repeats, .. } = &self.stretches[stretch];
            repeats.for_each_stray(key, value, |number, _, reads| {
                self.strays.push(Stray { row: first_row + number, column, reads });
            })?;
            if Key::is_pileup(key) {
                let done = self.held.take_if(|(of, pileups)| *of != stretch || pileups.is_full());
                let (_, pileups) = self.held.get_or_insert((stretch, Uncounted::default()));
                pileups.push(column, value);
                if done.is_some() {
                    return Ok(done);
                }
            } else if let Some(&row) = self.long_indels.get(&(window, Key::long_indel_of(key)?)) {
                let reads = decode_strands(value).ok_or_else(undecodable)?;
                self.carriers.push(Carrier { row, column, reads });
            }
        }
        Ok(self.held.take())
    }
}

struct BandBlock<'a> {
    band: &'a Band,
    rows: Range<usize>,
    summary: &'a Summary<'a>,
    rows_of: RowsOf,
    cells: &'a Cells<'a>,
}

impl Block for BandBlock<'_> {
    fn bytes(&self) -> u64 {
        let bytes = |row: &SummedRow| self.band.samples as u64 + row.annex.end - row.annex.start;
        self.band.rows[self.rows.clone()].iter().map(bytes).sum()
    }

    fn for_each_row(&self, visit: &mut RowVisitor<'_>) -> io::Result<()> {
        let counts = &mut vec![Counts::default(); self.band.samples];
        for index in self.rows.clone() {
            let row = self.band.read_row(index, counts);
            let row = as_row(row, self.summary, counts, self.cells)?;
            let info = row.info.filter(|_| self.rows_of == RowsOf::Cohort);
            visit(Row { info, cohort: self.band.cohort[index], ..row })?;
        }
        Ok(())
    }
}

/// A summary's row with some samples' counts.
pub fn as_row<'a>(
    row: &'a SummedRow,
    summary: &'a Summary<'a>,
    counts: &'a [Counts],
    cells: &'a Cells<'a>,
) -> io::Result<Row<'a>> {
    Ok(Row {
        contig: summary.contig_of(row.window).map_err(io::Error::other)?,
        position: row.position(),
        id: &row.id,
        change: &row.allele.change,
        letters: &row.letters,
        annex: Annex { file: summary.bytes, range: row.annex.clone() },
        info: Some(row.info),
        frequencies: Default::default(),
        cohort: None,
        counts,
        cells,
    })
}

#[test]
fn a_look_up_counts_a_window_of_100_000_samples_in_one_band() {
    use sluice_pileups::pileup::Change;
    let row = |number: u32| SummedRow {
        window: Window { contig: 0, index: number / 700 },
        allele: Allele { offset: (number % 700) as u16, change: Change::Snv(0) },
        letters: b"C"[..].into(),
        annex: 0..0,
        info: Default::default(),
        id: Default::default(),
        calling: Default::default(),
    };
    let mut rows = Rows::of_whole_windows(100_000);
    let bands = (0..=2100).filter_map(|number| rows.push(row(number), None));
    assert_eq!(Vec::from_iter(bands.map(|band| band.rows.len())), [700; 3]);
}
