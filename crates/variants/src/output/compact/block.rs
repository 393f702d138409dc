//! One block of a part: some rows, and all samples' counts for them.

use super::counts::{Decoder, Encoder, STREAMS};
use super::damaged;
use crate::output::{AlleleCount, Info};
use serde::{Deserialize, Serialize};
use sluice_pileups::pileup::{Change, Counts, Elsewhere, Letters, Site};
use std::collections::BTreeMap;
use std::io;
use zstd::stream::raw::CParameter;

/// zstd's fastest level that has entropy coding. Counts have no repeats for a higher one to find.
const LEVEL: i32 = 1;

/// The columns of a row that come before its counts, less its contig.
#[derive(Debug, Serialize, Deserialize)]
pub struct RowHead {
    /// How far it lies beyond the row before. It is 0 for the first row of a span.
    pub step: u64,
    pub change: Change,
    /// The start of `REF`. The rest of a long one is in the block's annex.
    pub letters: Letters,
}

/// A row's `INFO`.
#[derive(Serialize, Deserialize)]
pub struct Sums {
    numbers: [u64; 7],
    pub frequencies: Vec<AlleleCount>,
}

impl Sums {
    pub fn new(Info { samples, sums, share }: Info, frequencies: &[AlleleCount]) -> Sums {
        let Counts { site: Site { depth, reference }, allele, .. } = sums;
        let numbers = [samples, depth, reference[0], reference[1], allele[0], allele[1], share];
        Sums { numbers, frequencies: frequencies.into() }
    }

    pub fn info(&self) -> Info {
        let [samples, depth, forward, reverse, allele @ .., share] = self.numbers;
        let site = Site { depth, reference: [forward, reverse] };
        Info { samples, sums: Counts::new(site, allele), share }
    }

    /// What follows the body of a block whose rows have these, which is nothing if they have none.
    pub fn encode(rows: &[Sums]) -> io::Result<Vec<u8>> {
        let plain = postcard::to_stdvec(rows).map_err(io::Error::other)?;
        if rows.is_empty() { Ok(Vec::new()) } else { zstd::bulk::compress(&plain, LEVEL) }
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Vec<Sums>> {
        match bytes {
            [] => Ok(Vec::new()),
            _ => postcard::from_bytes(&zstd::decode_all(bytes)?).map_err(|_| damaged()),
        }
    }
}

/// What each sample has [`Elsewhere`], by the number of the row, in the rows where that was sought.
#[derive(Default)]
pub struct Strays(BTreeMap<usize, Vec<Elsewhere>>);

impl Strays {
    pub fn push(&mut self, row: usize, counts: &[Counts]) {
        // It is sought for all cells of a row, or for none.
        if counts.first().is_some_and(|first| first.elsewhere != Elsewhere::NotSought) {
            self.0.insert(row, counts.iter().map(|cell| cell.elsewhere).collect());
        }
    }

    pub fn encode(&self) -> io::Result<Option<Vec<u8>>> {
        let plain = postcard::to_stdvec(&self.0).map_err(io::Error::other)?;
        (!self.0.is_empty()).then(|| zstd::bulk::compress(&plain, LEVEL)).transpose()
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Strays> {
        postcard::from_bytes(&zstd::decode_all(bytes)?).map(Strays).map_err(|_| damaged())
    }
}

/// Gives the cells of a block, row by row.
pub struct CellReader {
    counts: Decoder,
    strays: Strays,
    row: usize,
}

impl CellReader {
    pub fn new(counts: Decoder, strays: Strays) -> CellReader {
        CellReader { counts, strays, row: 0 }
    }

    /// Replaces `cells` with those of the next row.
    pub fn next(&mut self, cells: &mut [Counts]) -> Option<()> {
        self.counts.next(cells)?;
        for (cell, elsewhere) in
            cells.iter_mut().zip(self.strays.0.remove(&self.row).unwrap_or_default())
        {
            cell.elsewhere = elsewhere;
        }
        self.row += 1;
        Some(())
    }
}

/// A block as it is stored, after its annex. The heads and each stream are compressed.
#[derive(Serialize, Deserialize)]
pub struct Body {
    /// Each [`RowHead`], one after another.
    heads: Vec<u8>,
    /// It is not read. The form has room for several tables of counts, each for some ranges of rows
    /// and of samples, but there has only ever been one, which has them all.
    shape: [usize; 7],
    streams: [Vec<u8>; STREAMS],
}

impl Body {
    pub fn new(heads: &[u8], [rows, samples]: [usize; 2], counts: Encoder) -> io::Result<Body> {
        let (mut streams, mut zstd) = (counts.finish(), zstd::bulk::Compressor::new(LEVEL)?);
        // A short repeat is chance, and costs more as a match than as literals.
        zstd.set_parameter(CParameter::MinMatch(7))?;
        for stream in streams.iter_mut().filter(|stream| !stream.is_empty()) {
            *stream = zstd.compress(stream)?;
        }
        let shape = [1, 1, 0, rows, 1, 0, samples];
        Ok(Body { heads: zstd::bulk::compress(heads, LEVEL)?, shape, streams })
    }

    pub fn heads(&self) -> io::Result<Vec<RowHead>> {
        let bytes = zstd::decode_all(&self.heads[..])?;
        let (mut rest, mut heads) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            let head;
            (head, rest) = postcard::take_from_bytes(rest).map_err(|_| damaged())?;
            heads.push(head);
        }
        Ok(heads)
    }

    /// The counts of so many samples, row by row.
    pub fn counts(&self, samples: usize) -> io::Result<Decoder> {
        let mut streams = <[Vec<u8>; STREAMS]>::default();
        let mut zstd = zstd::bulk::Decompressor::new()?;
        for (plain, stored) in streams.iter_mut().zip(&self.streams).filter(|it| !it.1.is_empty()) {
            let bytes = zstd::zstd_safe::get_frame_content_size(stored).ok().flatten();
            *plain = zstd.decompress(stored, bytes.ok_or_else(damaged)? as usize)?;
        }
        Decoder::new(samples, streams).ok_or_else(damaged)
    }
}
