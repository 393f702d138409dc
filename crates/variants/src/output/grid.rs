//! Turns counts that come sample by sample into rows.
//!
//! The rows are divided into *bands* that fit in memory. The first band is filled in place, and is
//! usually the only one. Counts for later bands are logged to a temporary file, so each pileup is
//! decoded once however many bands there are. A band's extents of the file are chained backwards,
//! and need no index in memory.

use sluice_mapreduce::{Result, Workspace, disk};
use sluice_pileups::pileup::{Counts, Elsewhere};
use sluice_pileups::window::undecodable;
use std::fs::File;
use std::os::unix::fs::FileExt;

/// A cell of its band, and what to add to its depth and to the strands of the reference and of the
/// allele, and to the reads that show that elsewhere.
type Entry = (usize, u64, [u64; 2], [u64; 2], Elsewhere);

/// An offset in the file, and a length.
type Extent = (u64, usize);

/// The log of a band other than the first.
#[derive(Clone, Default)]
struct Log {
    /// Empty, or the band's last extent in the file and then the entries since.
    tail: Vec<u8>,
    last: Option<Extent>,
}

pub struct Grid<'a> {
    workspace: &'a Workspace,
    samples: usize,
    rows: usize,
    band_rows: usize,
    band: Vec<Counts>,
    logs: Vec<Log>,
    tails_bytes: usize,
    file: Option<File>,
    file_bytes: u64,
}

impl<'a> Grid<'a> {
    /// All counts are zero at first.
    pub fn new(workspace: &'a Workspace, rows: usize, samples: usize) -> Grid<'a> {
        let band_rows =
            (workspace.memory_bytes / 4 / size_of::<Counts>() / samples.max(1)).min(rows).max(1);
        let band = vec![Counts::default(); band_rows * samples];
        let logs = vec![Log::default(); rows.saturating_sub(1) / band_rows];
        Grid {
            workspace,
            samples,
            rows,
            band_rows,
            band,
            logs,
            tails_bytes: 0,
            file: None,
            file_bytes: 0,
        }
    }

    /// Adds to one sample's counts in every row.
    pub fn add_sample(&mut self, sample: usize, counts: &[Counts]) -> Result<()> {
        self.add_rows(sample, 0.., counts)
    }

    /// Adds to one sample's counts in some rows.
    pub fn add_rows(
        &mut self,
        sample: usize,
        rows: impl Iterator<Item = usize>,
        counts: &[Counts],
    ) -> Result<()> {
        rows.zip(counts).try_for_each(|(row, counts)| self.add(row, sample, *counts))
    }

    #[inline]
    fn add(&mut self, row: usize, sample: usize, counts: Counts) -> Result<()> {
        let Counts { site, allele, elsewhere } = counts;
        let entry =
            |row| (row * self.samples + sample, site.depth, site.reference, allele, elsewhere);
        if row < self.band_rows {
            let entry = entry(row);
            apply(&mut self.band, entry)
        } else if counts == Counts::default() {
            Ok(())
        } else {
            self.log(row / self.band_rows - 1, entry(row % self.band_rows))
        }
    }

    fn log(&mut self, log: usize, entry: Entry) -> Result<()> {
        let Log { tail, last } = &mut self.logs[log];
        self.tails_bytes -= tail.capacity();
        if tail.is_empty() {
            append(last, tail);
        }
        append(&entry, tail);
        self.tails_bytes += tail.capacity();
        if self.tails_bytes > self.workspace.memory_bytes / 4 { self.spill() } else { Ok(()) }
    }

    fn spill(&mut self) -> Result<()> {
        let folder = &self.workspace.folder;
        for Log { tail, last } in self.logs.iter_mut().filter(|log| !log.tail.is_empty()) {
            let file = self
                .file
                .take()
                .map_or_else(|| tempfile::tempfile_in(folder), Ok)
                .map_err(disk(folder))?;
            self.file.insert(file).write_all_at(tail, self.file_bytes).map_err(disk(folder))?;
            *last = Some((self.file_bytes, tail.len()));
            self.file_bytes += std::mem::take(tail).len() as u64;
        }
        self.tails_bytes = 0;
        Ok(())
    }

    /// Visits each row's number and counts, in order.
    pub fn for_each(
        mut self,
        mut visit: impl FnMut(usize, &mut [Counts]) -> Result<()>,
    ) -> Result<()> {
        for row in 0..self.rows {
            if row > 0 && row % self.band_rows == 0 {
                self.load(row / self.band_rows - 1)?;
            }
            visit(row, &mut self.band[row % self.band_rows * self.samples..][..self.samples])?;
        }
        Ok(())
    }

    fn load(&mut self, log: usize) -> Result<()> {
        self.band.fill(Counts::default());
        let Log { tail: mut bytes, mut last } = std::mem::take(&mut self.logs[log]);
        if !bytes.is_empty() {
            replay(&bytes, &mut self.band)?;
        }
        while let Some(((offset, length), file)) = last.zip(self.file.as_ref()) {
            bytes.resize(length, 0);
            file.read_exact_at(&mut bytes, offset).map_err(disk(&self.workspace.folder))?;
            last = replay(&bytes, &mut self.band)?;
        }
        Ok(())
    }
}

fn append(value: &impl serde::Serialize, bytes: &mut Vec<u8>) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("a vector can grow");
}

/// Applies an extent of a log, and returns the extent before it.
fn replay(bytes: &[u8], band: &mut [Counts]) -> Result<Option<Extent>> {
    let (before, mut rest) = postcard::take_from_bytes(bytes).map_err(|_| undecodable())?;
    while !rest.is_empty() {
        let entry;
        (entry, rest) = postcard::take_from_bytes(rest).map_err(|_| undecodable())?;
        apply(band, entry)?;
    }
    Ok(before)
}

#[inline]
fn apply(band: &mut [Counts], (cell, depth, reference, allele, elsewhere): Entry) -> Result<()> {
    let counts = band.get_mut(cell).ok_or_else(undecodable)?;
    counts.site.depth += depth;
    if elsewhere != Elsewhere::NotSought {
        counts.elsewhere.join(elsewhere);
    }
    for strand in 0..2 {
        counts.site.reference[strand] += reference[strand];
        counts.allele[strand] += allele[strand];
    }
    Ok(())
}
