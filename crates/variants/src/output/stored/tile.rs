//! A *tile*: the counts of a few dozen samples at some alleles of one window, held row by row in about a
//! tenth of the room that [`Counts`] take.

use sluice_mapreduce::Threshold;
use sluice_pileups::pileup::{Allele, Counts, Lookup, Site};

/// With a power of two, one sample's cells would all fall into a few sets of the processor's cache.
const MAX_SAMPLES: Threshold<usize> = Threshold::new(48, 2);
const MAX_PILEUP_BYTES: usize = 1 << 20;

/// A cell has five counts of so many bits each. Or else it has [`LARGE`], and a place in [`Tile::large`].
const COUNT_BITS: u32 = 6;
const LARGE: u32 = 1 << 31;

/// The pileups of a tile.
#[derive(Default)]
pub struct Uncounted {
    columns: Vec<u32>,
    values: Vec<u8>,
    ends: Vec<usize>,
}

pub struct Tile {
    /// Each sample's column in the output.
    columns: Vec<u32>,
    cells: Vec<u32>,
    /// The counts that fit in no cell, as numbers of variable length.
    large: Vec<u8>,
}

impl Uncounted {
    pub fn push(&mut self, column: u32, value: &[u8]) {
        self.columns.push(column);
        self.values.extend_from_slice(value);
        self.ends.push(self.values.len());
    }

    pub fn is_full(&self) -> bool {
        self.columns.len() >= MAX_SAMPLES.get() || self.values.len() >= MAX_PILEUP_BYTES
    }

    /// As [`Lookup::count`], this finds no reads for a long indel.
    pub fn count(self, alleles: &[Allele]) -> Option<Tile> {
        let Uncounted { columns, values, ends } = self;
        let (mut cells, mut large) = (vec![0; alleles.len() * columns.len()], Vec::new());
        let (mut lookup, mut start) = (Lookup::new(alleles), 0);
        for (sample, end) in ends.into_iter().enumerate() {
            let (counts, _) = lookup.count(&values[std::mem::replace(&mut start, end)..end])?;
            for (row, &mut Counts { site, allele, .. }) in
                cells.chunks_mut(columns.len()).zip(counts)
            {
                let [forward, reverse] = site.reference;
                let others = site.depth.wrapping_sub(forward + reverse + allele[0] + allele[1]);
                let numbers = [forward, reverse, allele[0], allele[1], others];
                row[sample] = if numbers.iter().fold(0, |all, next| all | next) >> COUNT_BITS == 0 {
                    numbers.iter().rfold(0, |cell, next| cell << COUNT_BITS | *next as u32)
                } else {
                    let place = large.len() as u32;
                    large = postcard::to_extend(&numbers, large).ok()?;
                    LARGE | place
                };
            }
        }
        Some(Tile { columns, cells, large })
    }
}

impl Tile {
    pub fn samples(&self) -> usize {
        self.columns.len()
    }

    /// Puts its samples' counts in one of its rows into their columns.
    pub fn read_row(&self, row: usize, counts: &mut [Counts]) {
        for (column, cell) in self.columns.iter().zip(&self.cells[row * self.samples()..]) {
            let numbers: [u64; 5] = match cell & LARGE {
                0 => [0, 1, 2, 3, 4]
                    .map(|place| u64::from(cell >> (place * COUNT_BITS)) % (1 << COUNT_BITS)),
                _ => postcard::from_bytes(&self.large[(cell & !LARGE) as usize..])
                    .expect("the tile has written them itself"),
            };
            let depth = numbers.into_iter().fold(0, u64::wrapping_add);
            let site = Site { depth, reference: [numbers[0], numbers[1]] };
            counts[*column as usize] = Counts::new(site, [numbers[2], numbers[3]]);
        }
    }
}
