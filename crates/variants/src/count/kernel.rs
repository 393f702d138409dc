//! Adds one read to the pileup builders. Only a read's ends and its exceptions cost anything.

use super::builder::{PileupBuilder, PileupBuilders};
use super::compare::{LANES, compare};
use super::projection::Projection;
use super::read::{Operation, REVERSE, Read, code_at};
use crate::options::PileupOptions;
use crate::pileup::{Allele, Change, Track};
use crate::reference::{PAGE_LEAD, PageCache};
use crate::window::{WIDTH, Window};
use sluice_mapreduce::Result;
use std::ops::Range;

/// The letter of each code in an allele.
const LETTERS: &[u8; 16] = b"NACNGNNNTNNNNNNN";

/// A window's worth of the bases of a read without `SEQ`.
static UNKNOWN_BASES: [u8; WIDTH as usize] = [0xff; _];

/// From this many on, low-quality bases at an interval's end take fewer bits as a shorter interval
/// than as holes.
const MIN_TRIM_BASES: usize = 4;

/// A gap that fills so many windows is counted in one step.
const MIN_LONG_GAP_WINDOWS: usize = 16;

pub struct Kernel<'a> {
    pub builders: PileupBuilders<'a>,
    pub pages: PageCache<'a>,
    min_baseq: u8,
    exclude_spliced: bool,
    /// The leading candidate of a running majority vote on the reads' length, and its lead.
    usual_length: (u16, u32),
    cigar: Vec<(Operation, u32)>,
    projection: Projection,
}

/// A read, and whose it is.
#[derive(Clone, Copy)]
struct Placed<'r> {
    read: &'r Read<'r>,
    contig: u32,
    sample: u32,
    strand: usize,
    /// The least quality that counts.
    threshold: u8,
}

impl<'a> Kernel<'a> {
    pub fn new(
        builders: PileupBuilders<'a>,
        pages: PageCache<'a>,
        options: &PileupOptions,
    ) -> Kernel<'a> {
        let PileupOptions { min_baseq, exclude_spliced, .. } = *options;
        Kernel {
            builders,
            pages,
            min_baseq,
            exclude_spliced,
            usual_length: (0, 0),
            cigar: Vec::new(),
            projection: Projection::default(),
        }
    }

    /// Counts a read that has a [`Read::span`] and begins at `position` of the reference's
    /// `contig`, or only its `share` of the positions from there on.
    pub fn add(
        &mut self,
        read: &Read<'_>,
        (contig, position): (u32, u32),
        sample: u32,
        share: Option<Range<u32>>,
    ) -> Result<()> {
        if read.length == 0 && self.min_baseq > 0 {
            return Ok(());
        }
        self.vote(read.length.min(WIDTH as usize) as u16);
        let threshold = read.threshold(self.min_baseq);
        let strand = usize::from(read.flags & REVERSE != 0);
        let placed = Placed { read, contig, sample, strand, threshold };
        if let Some(share) = share {
            if share.is_empty() {
                return Ok(());
            }
            read.tidy_cigar(&mut self.cigar);
            clip_cigar(&mut self.cigar, share.start - position);
            truncate_cigar(&mut self.cigar, share.end - share.start);
            return self.follow_cigar::<false>(&placed, share.start, share.end);
        }
        read.tidy_cigar(&mut self.cigar);
        if threshold == 0 || !Projection::suits(read, &self.cigar) {
            return self.follow_cigar::<false>(&placed, position, u32::MAX);
        }
        self.projection.begin(read);
        self.follow_cigar::<true>(&placed, position, u32::MAX)?;
        let mut projection = std::mem::take(&mut self.projection);
        let read = &projection.finish(read);
        self.bases(&Placed { read, ..placed }, position..position + read.length as u32, 0)?;
        self.projection = projection;
        Ok(())
    }

    /// Counts a read's indels and gaps before `end`. Its bases are counted too, unless they are to
    /// be [projected](Projection).
    fn follow_cigar<const PROJECTS: bool>(
        &mut self,
        placed: &Placed<'_>,
        mut position: u32,
        end: u32,
    ) -> Result<()> {
        let (read, mut index) = (placed.read, 0);
        for step in 0..self.cigar.len() {
            let (operation, length) = self.cigar[step];
            match operation {
                Operation::Bases => {
                    let (last, last_index) = (position + length - 1, index + length as usize - 1);
                    let last_is_blank = match self.cigar.get(step + 1) {
                        Some(&next) => self.indel(placed, last, last_index, next)?,
                        None => false,
                    };
                    if PROJECTS {
                        self.projection.push_bases(read, index, length as usize, !last_is_blank);
                    } else {
                        self.bases(placed, position..last + u32::from(!last_is_blank), index)?;
                    }
                    (position, index) = (last + 1, last_index + 1);
                }
                Operation::Deletion | Operation::Skip => {
                    if PROJECTS {
                        self.projection.push_gap(length as usize);
                    }
                    let is_excluded = self.exclude_spliced && operation == Operation::Skip;
                    if !is_excluded && read.quality(index) >= self.min_baseq {
                        self.gap(placed, position..end.min(position + length))?;
                    }
                    position += length;
                }
                Operation::Insertion | Operation::SoftClip => index += length as usize,
                Operation::HardClip => {}
            }
        }
        Ok(())
    }

    /// Counts the entries of a deletion or a skip.
    fn gap(&mut self, placed: &Placed<'_>, positions: Range<u32>) -> Result<()> {
        let Placed { contig, sample, .. } = *placed;
        let windows = positions.start.div_ceil(WIDTH)..positions.end / WIDTH;
        let mut ends = [positions.clone(), 0..0];
        if windows.len() >= MIN_LONG_GAP_WINDOWS {
            ends = [positions.start..windows.start * WIDTH, windows.end * WIDTH..positions.end];
            self.builders.add_long_gap(sample, contig, windows)?;
        }
        for end in ends {
            for (window, offsets) in split_at_windows(contig, end) {
                blank(self.builders.get((window, sample), self.usual_length.0)?, offsets);
            }
        }
        Ok(())
    }

    fn vote(&mut self, length: u16) {
        self.usual_length = match self.usual_length {
            (_, 0) => (length, 1),
            (usual, lead) if usual == length => (usual, (lead + 1).min(64)),
            (usual, lead) => (usual, lead - 1),
        };
    }

    /// Counts the indel, if `next` is one, that follows the read's base `index`. Returns whether
    /// that base was counted too, as a blank: it cannot support the reference, but it can still be
    /// an SNV.
    #[inline(always)]
    fn indel(
        &mut self,
        placed: &Placed<'_>,
        position: u32,
        index: usize,
        next: (Operation, u32),
    ) -> Result<bool> {
        let read = placed.read;
        let change = match next {
            _ if read.quality(index) < self.min_baseq => return Ok(false),
            (Operation::Deletion, length) => Change::Deletion(length),
            (Operation::Insertion, length) => {
                let codes = (1..=length as usize).map(|after| read.code(index + after));
                Change::Insertion(codes.map(|code| LETTERS[usize::from(code)]).collect())
            }
            _ => return Ok(false),
        };
        let (window, offset) = (Window::of(placed.contig, position), (position % WIDTH) as usize);
        let code = read.code(index);
        let is_snv = code.is_power_of_two() && code != self.pages.get(window)?[PAGE_LEAD + offset];
        let builder = self.builders.get((window, placed.sample), self.usual_length.0)?;
        builder.add_indel(Allele { offset: offset as u16, change }, placed.strand);
        if !is_snv {
            blank(builder, offset..offset + 1);
        }
        Ok(!is_snv)
    }

    /// Counts the bases at `positions`, the first of which is the read's base `index`.
    fn bases(
        &mut self,
        placed: &Placed<'_>,
        mut positions: Range<u32>,
        mut index: usize,
    ) -> Result<()> {
        let Placed { read, strand, threshold, .. } = *placed;
        if threshold > 0 {
            let qualities = &read.qualities[index..index + positions.len()];
            let head = low_quality_run(qualities.first_chunk(), qualities.iter(), threshold);
            let rest = &qualities[head..];
            positions.end -=
                low_quality_run(rest.last_chunk(), rest.iter().rev(), threshold) as u32;
            positions.start += head as u32;
            index += head;
        }
        for (window, offsets) in split_at_windows(placed.contig, positions) {
            let page = self.pages.get(window)?;
            let builder = self.builders.get((window, placed.sample), self.usual_length.0)?;
            if offsets.len() == usize::from(builder.usual_length) {
                builder.add(Track::Whole, 2 * offsets.start + strand);
            } else {
                builder.add(Track::Open, 2 * offsets.start + strand);
                if offsets.end < WIDTH as usize {
                    builder.add(Track::Close, 2 * offsets.end + strand);
                }
            }

            // Comparisons begin on a whole byte of the read, which may be one base early.
            let early = index % 2;
            let (packed, qualities) = match read.length {
                0 => (&UNKNOWN_BASES[..], &UNKNOWN_BASES[..]),
                _ => (&read.packed[index / 2..], &read.qualities[index - early..]),
            };
            let (mut done, total, mut wanted) = (0, early + offsets.len(), u64::MAX << early);
            while done < total {
                wanted &= u64::MAX >> (done + LANES).saturating_sub(total);
                let first = (offsets.start + done).wrapping_sub(early);
                let codes = page[first.wrapping_add(PAGE_LEAD)..]
                    .first_chunk()
                    .expect("pages have a margin");
                let rest = qualities.get(done..).unwrap_or_default();
                let found = compare(&packed[done / 2..], rest, codes, threshold);
                builder.add_each(
                    Track::Hole,
                    first.wrapping_mul(2).wrapping_add(strand),
                    found.low_quality & wanted,
                );
                let mut different = found.different & !found.low_quality & wanted;
                while different != 0 {
                    let lane = different.trailing_zeros() as usize;
                    mismatch(
                        builder,
                        first.wrapping_add(lane),
                        code_at(packed, done + lane),
                        strand,
                    );
                    different &= different - 1;
                }
                (done, wanted) = (done + LANES, u64::MAX);
            }
            index += offsets.len();
        }
        Ok(())
    }
}

/// Turns all that lies on a CIGAR's first `span` positions into a soft clip.
#[inline(never)]
fn clip_cigar(cigar: &mut Vec<(Operation, u32)>, mut span: u32) {
    let (mut clipped, mut gone) = (0, 0);
    while span > 0
        && let Some((operation, length)) = cigar.get_mut(gone)
    {
        let (on_read, on_reference) = match operation {
            Operation::Bases => (true, true),
            Operation::Deletion | Operation::Skip => (false, true),
            Operation::Insertion | Operation::SoftClip => (true, false),
            Operation::HardClip => (false, false),
        };
        let taken = if on_reference { span.min(*length) } else { *length };
        span -= taken * u32::from(on_reference);
        clipped += taken * u32::from(on_read);
        *length -= taken;
        gone += usize::from(*length == 0);
    }
    cigar.splice(..gone, [(Operation::SoftClip, clipped)]);
}

/// Drops what follows the first `span` positions of a CIGAR. An indel that is anchored within them
/// stays whole, since its length is part of its allele.
#[inline(never)]
fn truncate_cigar(cigar: &mut Vec<(Operation, u32)>, mut span: u32) {
    for step in 0..cigar.len() {
        match &mut cigar[step] {
            (Operation::Bases, length) if *length > span => {
                *length = span;
                return cigar.truncate(step + usize::from(span > 0));
            }
            (Operation::Deletion | Operation::Skip, length) if *length > span => {
                return cigar.truncate(step + 1);
            }
            (Operation::Bases | Operation::Deletion | Operation::Skip, length) => span -= *length,
            _ => {}
        }
    }
}

/// Counts a base whose code is not the reference's.
fn mismatch(builder: &mut PileupBuilder, offset: usize, code: u8, strand: usize) {
    match code {
        // `=` stands for the reference, whatever that is.
        0 => {}
        1 | 2 | 4 | 8 => {
            builder.add(Track::Snv, 8 * offset + 2 * code.trailing_zeros() as usize + strand)
        }
        _ => {
            builder.add(Track::Hole, 2 * offset + strand);
            blank(builder, offset..offset + 1);
        }
    }
}

fn blank(builder: &mut PileupBuilder, offsets: Range<usize>) {
    builder.add(Track::Blank, 2 * offsets.start);
    if offsets.end < WIDTH as usize {
        builder.add(Track::Blank, 2 * offsets.end + 1);
    }
}

/// How many low qualities come first, if they are enough to be worth trimming. `edge` holds the
/// first few: that all of them are low is rare, so asking this first makes the branch
/// predictable.
fn low_quality_run<'q>(
    edge: Option<&[u8; MIN_TRIM_BASES]>,
    qualities: impl Iterator<Item = &'q u8>,
    threshold: u8,
) -> usize {
    match edge.map(|edge| edge.iter().fold(0, |best, quality| best.max(*quality))) {
        Some(best) if best < threshold => {
            qualities.take_while(|quality| **quality < threshold).count()
        }
        _ => 0,
    }
}

/// `positions`, divided at the edges of windows.
pub fn split_at_windows(
    contig: u32,
    mut positions: Range<u32>,
) -> impl Iterator<Item = (Window, Range<usize>)> {
    std::iter::from_fn(move || {
        let (window, offset) = (Window::of(contig, positions.start), positions.start % WIDTH);
        let length = (positions.end - positions.start).min(WIDTH - offset);
        positions.start += length;
        (length > 0).then_some((window, offset as usize..(offset + length) as usize))
    })
}
