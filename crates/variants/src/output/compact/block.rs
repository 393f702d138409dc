//! One block of a part: some rows, and all samples' counts for them.

use super::counts::{Decoder, Encoder, STREAMS};
use super::damaged;
use crate::output::Counts;
use crate::pileup::{Change, Letters};
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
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

/// A block as it is stored, after its annex.
#[derive(Serialize, Deserialize)]
pub struct Body {
    /// Each [`RowHead`], one after another and compressed.
    pub heads: Vec<u8>,
    /// They do not overlap, and a cell that is in none of them has no reads.
    pub sheets: Vec<Sheet>,
}

/// The counts of some samples in some of a block's rows.
#[derive(Serialize, Deserialize)]
pub struct Sheet {
    /// Which rows and samples those are, in ascending order. The streams do not depend on these
    /// numbers, so others can be put in between without touching them.
    pub rows: Vec<Range<usize>>,
    pub columns: Vec<Range<usize>>,
    streams: [Vec<u8>; STREAMS],
}

impl Sheet {
    pub fn new(rows: Range<usize>, columns: Range<usize>, counts: Encoder) -> io::Result<Sheet> {
        let (mut streams, mut zstd) = (counts.finish(), zstd::bulk::Compressor::new(LEVEL)?);
        // A short repeat is chance, and costs more as a match than as literals.
        zstd.set_parameter(CParameter::MinMatch(7))?;
        for stream in streams.iter_mut().filter(|stream| !stream.is_empty()) {
            *stream = zstd.compress(stream)?;
        }
        Ok(Sheet { rows: vec![rows], columns: vec![columns], streams })
    }

    fn decompress(&self) -> io::Result<[Vec<u8>; STREAMS]> {
        let mut streams = <[Vec<u8>; STREAMS]>::default();
        let mut zstd = zstd::bulk::Decompressor::new()?;
        for (plain, stored) in streams.iter_mut().zip(&self.streams).filter(|it| !it.1.is_empty()) {
            let bytes = zstd::zstd_safe::get_frame_content_size(stored).ok().flatten();
            *plain = zstd.decompress(stored, bytes.ok_or_else(damaged)? as usize)?;
        }
        Ok(streams)
    }

    fn width(&self) -> usize {
        self.columns.iter().map(Range::len).sum()
    }
}

impl Body {
    pub fn new(heads: &[u8], sheets: Vec<Sheet>) -> io::Result<Body> {
        Ok(Body { heads: zstd::bulk::compress(heads, LEVEL)?, sheets })
    }

    /// Calls `visit` with each row, and the counts of each of the `samples` there.
    pub fn for_each_row(
        &self,
        samples: usize,
        mut visit: impl FnMut(RowHead, &[Counts]) -> io::Result<()>,
    ) -> io::Result<()> {
        let streams = self.sheets.iter().map(Sheet::decompress).collect::<io::Result<Vec<_>>>()?;
        let decoders =
            self.sheets.iter().zip(&streams).map(|(it, of)| Decoder::new(it.width(), of));
        let mut decoders = decoders.collect::<Option<Vec<_>>>().ok_or_else(damaged)?;
        let (mut row, mut of_sheet) = (vec![Counts::default(); samples], Vec::new());
        let heads = zstd::decode_all(&self.heads[..])?;
        let (mut heads, mut number) = (&heads[..], 0);
        while !heads.is_empty() {
            let head;
            (head, heads) = postcard::take_from_bytes(heads).map_err(|_| damaged())?;
            let mut decoded = 0;
            for (sheet, decoder) in self.sheets.iter().zip(&mut decoders) {
                let next = sheet.rows.get(sheet.rows.partition_point(|it| it.end <= number));
                if !next.is_some_and(|rows| rows.contains(&number)) {
                    continue;
                }
                // Usually one sheet has the whole row.
                if sheet.width() == samples {
                    decoder.next(&mut row).ok_or_else(damaged)?;
                } else {
                    if decoded == 0 {
                        row.fill(Counts::default());
                    }
                    of_sheet.resize(sheet.width(), Counts::default());
                    decoder.next(&mut of_sheet).ok_or_else(damaged)?;
                    for (column, counts) in sheet.columns.iter().cloned().flatten().zip(&of_sheet) {
                        *row.get_mut(column).ok_or_else(damaged)? = *counts;
                    }
                }
                decoded += 1;
            }
            if decoded == 0 {
                row.fill(Counts::default());
            }
            visit(head, &row)?;
            number += 1;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pileup::Site;

    #[test]
    fn samples_and_rows_can_be_added_without_coding_the_old_counts_again() {
        let cell = |row: usize, column: usize| {
            let (row, column) = (row as u64, column as u64);
            Counts { site: Site { depth: 9 + row, reference: [row, column] }, allele: [column, 1] }
        };
        let sheet = |rows: &[usize], columns: &[usize]| {
            let mut counts = Encoder::new(columns.len());
            for row in rows {
                counts.push(&Vec::from_iter(columns.iter().map(|column| cell(*row, *column))));
            }
            // It is coded as a table of its own, and only then given its place.
            let alone = Sheet::new(0..rows.len(), 0..columns.len(), counts).unwrap();
            let ranges = |all: &[usize]| all.iter().map(|it| *it..it + 1).collect();
            Sheet { rows: ranges(rows), columns: ranges(columns), ..alone }
        };
        // Sample 1 and rows 2 and 4 are new. Of the old samples, only 2 has reads at those rows.
        let sheets =
            vec![sheet(&[0, 1, 3], &[0, 2]), sheet(&[2], &[2]), sheet(&[0, 1, 2, 3], &[1])];
        let head = RowHead { step: 1, change: Change::Snv(1), letters: b"A"[..].into() };
        let body = Body::new(&postcard::to_stdvec(&head).unwrap().repeat(5), sheets).unwrap();

        let mut table = Vec::new();
        let keep = |_, row: &[Counts]| {
            table.push(row.to_vec());
            Ok(())
        };
        body.for_each_row(3, keep).unwrap();
        let mut expected = Vec::from_iter((0..4).map(|row| [0, 1, 2].map(|it| cell(row, it))));
        expected[2][0] = Counts::default();
        expected.push(Default::default());
        assert_eq!(table, expected);
    }
}
