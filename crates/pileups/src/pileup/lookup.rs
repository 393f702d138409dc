//! Counts coded pileups at some alleles, without decoding them into [`Pileup`]s.
//!
//! Few positions get a row. Each end of an interval is simply added to the first site at or after
//! it, which a table gives, and running sums then give the coverage. The holes, which are most of a
//! pileup, are read only at the sites, unless those are many. If the sites lie close together, as those of a
//! look-up do, the SNVs and the whole reads that lie elsewhere are skipped too.

use super::bits::Reader;
use super::codec::split_piece;
use super::multiset::Multiset;
use super::{Allele, Change, Column, Counts, Pileup, Site, Strands};
use crate::window::WIDTH;
use std::ops::Range;

/// Looking a site up takes about as long as going through so many holes.
const HOLES_PER_LOOKUP: usize = 28;
/// Sites that span more positions than this gain nothing by skipping.
const MAX_NARROW_SPAN: usize = WIDTH as usize / 4;

/// Finds the counts of some alleles of one window in one coded pileup after another.
pub struct Lookup<'a> {
    alleles: &'a [Allele],
    sites: Sites,
    /// One for each site, and one for all that lies past the last.
    tallies: Vec<Tally>,
    counts: Vec<Counts>,
    /// Buffers.
    head: Pileup,
    column: Column,
    holes_by_cell: Vec<u16>,
}

/// The distinct offsets of the alleles.
struct Sites {
    offsets: Vec<u16>,
    /// From the first to just past the last, if those are close.
    narrow: Option<Range<usize>>,
    /// For each offset, and for the window's end, the index of the first site that is not before it.
    next: [u16; WIDTH as usize + 1],
}

impl Sites {
    #[inline]
    fn from(&self, offset: usize) -> usize {
        self.next[offset.min(WIDTH as usize)].into()
    }

    #[inline]
    fn at(&self, offset: usize) -> Option<usize> {
        Some(self.from(offset)).filter(|site| self.offsets.get(*site) == Some(&(offset as u16)))
    }
}

/// What a pileup has at one site. All sums wrap, since a change may be negative.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// How many more intervals, and blanks, cover it than the site before.
    intervals: Strands,
    blanks: u64,
    holes: Strands,
    snvs: Strands,
    /// The index of its first allele.
    first_allele: usize,
}

impl<'a> Lookup<'a> {
    /// The alleles' offsets must not fall.
    pub fn new(alleles: &'a [Allele]) -> Lookup<'a> {
        let (mut sites, mut tallies) =
            (Sites { offsets: Vec::new(), narrow: None, next: [0; _] }, Vec::new());
        let (mut first_allele, mut start) = (0, 0);
        for same in alleles.chunk_by(|a, b| a.offset == b.offset) {
            let end = usize::from(same[0].offset) + 1;
            sites.next[start..end].fill(tallies.len() as u16);
            sites.offsets.push(same[0].offset);
            tallies.push(Tally { first_allele, ..Tally::default() });
            (first_allele, start) = (first_allele + same.len(), end);
        }
        let span = sites.offsets.first().map(|first| usize::from(*first)..start);
        sites.narrow = span.filter(|span| span.len() <= MAX_NARROW_SPAN);
        sites.next[start..].fill(tallies.len() as u16);
        tallies.push(Tally { first_allele, ..Tally::default() });
        let (counts, (head, column)) = (vec![Counts::default(); alleles.len()], Default::default());
        Lookup { alleles, sites, tallies, counts, head, column, holes_by_cell: Vec::new() }
    }

    /// The counts at each allele, and the usual length of the reads. A pileup has no reads for a
    /// long indel.
    pub fn count(&mut self, mut value: &[u8]) -> Option<(&mut [Counts], u16)> {
        self.counts.fill(Counts::default());
        for tally in &mut self.tallies {
            *tally = Tally { first_allele: tally.first_allele, ..Tally::default() };
        }
        while !value.is_empty() {
            let piece;
            (piece, value) = split_piece(value)?;
            self.add_piece(piece)?;
        }

        let (mut intervals, mut blanks) = ([0; 2], 0);
        for pair in self.tallies.windows(2) {
            let (tally, end) = (&pair[0], pair[1].first_allele);
            add(&mut blanks, tally.blanks);
            let mut site = Site { depth: blanks, reference: [0; 2] };
            for (strand, intervals) in intervals.iter_mut().enumerate() {
                add(intervals, tally.intervals[strand]);
                let bases = intervals.checked_sub(tally.holes[strand])?;
                site.reference[strand] = bases.checked_sub(tally.snvs[strand])?;
                add(&mut site.depth, bases);
            }
            self.counts[tally.first_allele..end].iter_mut().for_each(|counts| counts.site = site);
        }
        Some((&mut self.counts, self.head.usual_length))
    }

    fn add_piece(&mut self, piece: &[u8]) -> Option<()> {
        let Lookup { alleles, sites, tallies, counts, head, column, holes_by_cell } = self;
        let (bits, tallies) = (&mut head.read_head(piece)?, &mut tallies[..]);
        let mut support = |tallies: &[Tally], site: usize, change: &Change, reads: Strands| {
            let mut rows = tallies[site].first_allele..tallies[site + 1].first_allele;
            if let Some(row) = rows.find(|row| alleles[*row].change == *change) {
                (0..2).for_each(|strand| add(&mut counts[row].allele[strand], reads[strand]));
            }
        };
        for (Allele { offset, change }, reads) in &head.indels {
            sites.at((*offset).into()).inspect(|site| support(tallies, *site, change, *reads));
        }
        let snvs = sites.narrow.as_ref().map(|span| 8 * span.start..8 * span.end);
        for_each_near(bits, column, snvs, |cell, count| {
            if let Some(site) = sites.at(cell / 8) {
                let mut reads = [0, 0];
                reads[cell % 2] = count;
                support(tallies, site, &Change::Snv((cell / 2 % 4) as u8), reads);
                add(&mut tallies[site].snvs[cell % 2], count);
            }
        })?;

        for_each_edge(bits, column, head.usual_length, sites.narrow.clone(), |cell, change| {
            add(&mut tallies[sites.from(cell / 2)].intervals[cell % 2], change);
        })?;
        for_each(bits, column, |cell, count| {
            let change = if cell % 2 == 0 { count } else { count.wrapping_neg() };
            add(&mut tallies[sites.from(cell / 2)].blanks, change);
        })?;

        let mut ahead = *bits;
        if ahead.take(1) == 0 {
            return for_each(bits, column, |cell, count| {
                sites.at(cell / 2).inspect(|site| add(&mut tallies[*site].holes[cell % 2], count));
            });
        }
        let holes = Multiset::open(&mut ahead)?;
        if holes.members() > HOLES_PER_LOOKUP * sites.offsets.len() {
            add_holes(sites, tallies, holes.pairs());
            return Some(());
        }
        holes.decode(&mut ahead, &mut column.cells)?;
        holes_by_cell.clear();
        holes_by_cell.resize(2 * WIDTH as usize, 0);
        let by_cell = &mut holes_by_cell[..];
        for cell in &column.cells {
            // A multiset has at most twice as many members as cells.
            let count = by_cell.get_mut(usize::from(*cell))?;
            *count = count.wrapping_add(1);
        }
        add_holes(sites, tallies, |even| [by_cell[even].into(), by_cell[even + 1].into()]);
        Some(())
    }
}

/// `holes_at` counts an even cell and the one after it.
#[inline(always)]
fn add_holes(sites: &Sites, tallies: &mut [Tally], mut holes_at: impl FnMut(usize) -> Strands) {
    for (offset, tally) in sites.offsets.iter().zip(tallies) {
        let holes = holes_at(2 * usize::from(*offset));
        (0..2).for_each(|strand| add(&mut tally.holes[strand], holes[strand]));
    }
}

#[inline]
pub(super) fn add(sum: &mut u64, more: u64) {
    *sum = sum.wrapping_add(more);
}

/// Reads the three columns of intervals. Visits each cell at which some begin or have ended, with the
/// change in their number. It may leave out an interval that covers none of these `positions`.
#[inline(always)]
pub(super) fn for_each_edge(
    bits: &mut Reader<'_>,
    buffer: &mut Column,
    usual_length: u16,
    positions: Option<Range<usize>>,
    mut visit: impl FnMut(usize, u64),
) -> Option<()> {
    let starts =
        positions.map(|span| 2 * span.start.saturating_sub(usual_length.into())..2 * span.end);
    for_each_near(bits, buffer, starts, |cell, count| {
        visit(cell, count);
        visit(cell + 2 * usize::from(usual_length), count.wrapping_neg());
    })?;
    for_each(bits, buffer, &mut visit)?;
    for_each(bits, buffer, |cell, count| visit(cell, count.wrapping_neg()))
}

/// Visits the cells and counts of the next column. A cell may come several times.
#[inline(always)]
pub(super) fn for_each(
    bits: &mut Reader<'_>,
    buffer: &mut Column,
    visit: impl FnMut(usize, u64),
) -> Option<()> {
    for_each_near(bits, buffer, None, visit)
}

/// The same, but it may leave out those that are not among these `cells`.
#[inline(always)]
fn for_each_near(
    bits: &mut Reader<'_>,
    buffer: &mut Column,
    cells: Option<Range<usize>>,
    mut visit: impl FnMut(usize, u64),
) -> Option<()> {
    if bits.take(1) == 1 {
        if let Some(cells) = cells {
            return Multiset::open(bits)?.visit_near(bits, cells, |cell| visit(cell, 1));
        }
        Multiset::open(bits)?.decode(bits, &mut buffer.cells)?;
        buffer.cells.iter().for_each(|cell| visit((*cell).into(), 1));
        return Some(());
    }
    buffer.read_listed(bits)?;
    buffer.iter().for_each(|(cell, count)| visit(cell.into(), count));
    Some(())
}
