//! One part's sums of depth, from the pileups of a version.
//!
//! They are written out whenever a few megabytes have come together, and the client adds those pieces up. So a holder's
//! memory does not grow with the number of lines that are asked for.

use super::gaps;
use super::pileups::{Held, Reader, stretches_of};
use super::{Cell, Coverage, Heading, Item, Lines, MAX_THRESHOLDS};
use crate::output::Columns;
use crate::query::mistake;
use crate::query::piece::Piece;
use crate::query::series::write_item;
use crate::summary::Summary;
use rayon::iter::{IntoParallelRefIterator, IntoParallelRefMutIterator, ParallelIterator};
use rustc_hash::FxHashMap;
use sluice_mapreduce::{Result, Threshold};
use sluice_pileups::pileup::{self, Sign};
use sluice_pileups::window::undecodable;
use std::io::{self, Write};
use std::ops::Range;

/// The shares of the samples together hold so many bytes of pileups and of their measures, and as many of sums.
const HELD_BYTES: Threshold<usize> = Threshold::new(4 << 20, 256);
const MIN_SHARE_BYTES: Threshold<usize> = Threshold::new(256 << 10, 64);
/// All threads spell those pileups out, so many bytes to a task.
const TASK_BYTES: Threshold<usize> = Threshold::new(64 << 10, 64);

/// Writes a part's answer, if it has any.
pub fn answer(piece: &Piece<'_>, asked: &Coverage, out: &mut dyn Write) -> io::Result<()> {
    let ((version, subset), targets) = (piece.pileups()?, &piece.plan.targets);
    if asked.thresholds.len() > MAX_THRESHOLDS {
        return Err(mistake("there are too many thresholds"));
    }
    if piece.preamble.is_some() {
        let heading = Heading {
            samples: piece.columns()?.0.into_iter().map(String::from).collect(),
            targets: targets.clone(),
            is_regional: piece.plan.is_regional,
        };
        write_item(&Item::Heading(heading), out)?;
    }
    let keys = Summary::open(version.summary()).map_err(io::Error::other)?.manifest.keys;
    let stretches = &stretches_of(&targets.regions, &keys);
    if stretches.is_empty() {
        return Ok(());
    }
    let all = Columns::new(subset, piece.columns()?.0);
    let subsets = all.shares(version).map_err(io::Error::other)?;
    let share_bytes = MIN_SHARE_BYTES.get().max(HELD_BYTES.get() / subsets.len());
    let measuring = &Measuring {
        asked,
        places: asked.places_of_lines(targets),
        columns: all.by_name.iter().copied().collect(),
        share_bytes,
        // A question that has one line for each sample is then answered in one piece.
        most_cells: share_bytes / (32 + 8 * asked.width()) + 2 * all.names.len() / subsets.len(),
    };
    let reader_of = |share| Reader::new(version, share, stretches, &targets.regions);
    let mut readers = Vec::from_iter(subsets.iter().map(reader_of));
    while !readers.is_empty() {
        let pieces = readers.par_iter_mut().map(|reader| measuring.next_piece(reader));
        for written in pieces.collect::<io::Result<Vec<_>>>()? {
            out.write_all(&written)?;
        }
        readers.retain(|reader| !reader.has_ended());
    }
    Ok(())
}

/// What the shares of the samples have in common.
struct Measuring<'a> {
    asked: &'a Coverage,
    places: Vec<usize>,
    columns: FxHashMap<&'a str, u32>,
    share_bytes: usize,
    most_cells: usize,
}

/// What one share has found since it last wrote.
#[derive(Default)]
struct Unwritten {
    /// The last place of each cell among the `cells`.
    places: FxHashMap<Cell, usize>,
    cells: Vec<Cell>,
    /// Each of those has so many sums as its question is wide, or else one range.
    sums: Vec<u64>,
    covered: Vec<Range<u32>>,
}

impl Unwritten {
    fn add_sums(&mut self, cell: Cell, more: &[u64]) {
        let place = *self.places.entry(cell).or_insert(self.cells.len());
        if place == self.cells.len() {
            self.cells.push(cell);
            return self.sums.extend(more);
        }
        self.sums[place * more.len()..].iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
    }

    fn add_covered(&mut self, cell: Cell, range: Range<u32>) {
        let place = self.places.entry(cell).or_insert(self.cells.len());
        match self.covered.get_mut(*place).filter(|last| last.end == range.start) {
            Some(last) => last.end = range.end,
            None => {
                *place = self.cells.len();
                self.cells.push(cell);
                self.covered.push(range);
            }
        }
    }
}

impl Measuring<'_> {
    /// Reads on until it has enough to write, and returns that as an item of a series, or nothing.
    fn next_piece(&self, reader: &mut Reader<'_>) -> io::Result<Vec<u8>> {
        let (mut found, mut written) = (Unwritten::default(), Vec::new());
        while !reader.has_ended() && found.cells.len() < self.most_cells {
            let tasks = self.next_tasks(reader);
            tasks.and_then(|tasks| self.add(&tasks, &mut found)).map_err(io::Error::other)?;
        }
        let Unwritten { cells, sums, covered, .. } = found;
        match self.asked.lines {
            _ if cells.is_empty() => {}
            Lines::Gaps(_) => write_item(&Item::Covered(cells, covered), &mut written)?,
            _ => write_item(&Item::Sums(cells, sums), &mut written)?,
        }
        Ok(written)
    }

    fn next_tasks(&self, reader: &mut Reader<'_>) -> Result<Vec<Vec<Held>>> {
        let (mut tasks, mut held, mut task_bytes, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        while bytes + task_bytes < self.share_bytes
            && let Some(one) = reader.next(&self.columns)?
        {
            let measures_bytes = match self.asked.lines {
                Lines::Gaps(_) => gaps::most_bytes_of(&one),
                _ => 8 * self.asked.width() * one.overlaps.len(),
            };
            task_bytes += size_of::<Held>() + one.pileup.len() + measures_bytes;
            held.push(one);
            if task_bytes >= TASK_BYTES.get() {
                tasks.push(std::mem::take(&mut held));
                bytes += std::mem::take(&mut task_bytes);
            }
        }
        tasks.push(held);
        Ok(tasks)
    }

    fn add(&self, tasks: &[Vec<Held>], found: &mut Unwritten) -> Result<()> {
        let cells = tasks.iter().flatten().flat_map(|one| {
            let cell = |(place, _): &(usize, _)| (self.places[*place] as u32, one.column);
            one.overlaps.iter().map(cell)
        });
        if let Lines::Gaps(least) = self.asked.lines {
            let measured = tasks.par_iter().map(|some| gaps::measure(some, least));
            let measured = measured.collect::<Option<Vec<_>>>().ok_or_else(undecodable)?;
            for (cell, covered) in cells.zip(measured.into_iter().flatten()) {
                covered.0.into_iter().for_each(|range| found.add_covered(cell, range));
            }
            return Ok(());
        }
        let measured = tasks.par_iter().map(|some| measure(some, &self.asked.thresholds));
        let measured = measured.collect::<Option<Vec<_>>>().ok_or_else(undecodable)?;
        let sums = measured.iter().flat_map(|some| some.chunks(self.asked.width()));
        cells.zip(sums).for_each(|(cell, more)| found.add_sums(cell, more));
        Ok(())
    }
}

/// The sums of each pileup in each region that touches its window.
fn measure(held: &[Held], thresholds: &[u64]) -> Option<Vec<u64>> {
    let (mut coverage, mut sums, mut short) = (pileup::Coverage::new(), Vec::new(), Vec::new());
    for Held { pileup, overlaps, .. } in held {
        let depths = coverage.add(pileup, Sign::Plus)?;
        for (_, offsets) in overlaps.iter() {
            let depths = &depths[offsets.clone()];
            let sum: u64 = depths.iter().sum();
            sums.push(sum);
            // The processor compares four times as many at once if they are short.
            let is_short = depths.iter().fold(0, |bits, depth| bits | depth) <= u16::MAX.into();
            short.clear();
            short.extend(depths.iter().map(|depth| *depth as u16));
            sums.extend(thresholds.iter().map(|least| {
                match u16::try_from(*least) {
                    Ok(least) if is_short => short
                        .iter()
                        .map(|depth| u16::from(*depth >= least))
                        .fold(0, u16::wrapping_add)
                        .into(),
                    _ => depths.iter().filter(|depth| *depth >= least).count() as u64,
                }
            }));
        }
    }
    Some(sums)
}
