//! Adds one read to the pileup builders, whatever its length, its CIGAR and the format it came in.
//!
//! Within a window, a read is one interval for as long as its gaps are short. The positions of such
//! a gap become holes, so a noisy long read costs no more ends of intervals than a clean one does.

use super::bases::Bases;
use super::builder::PileupBuilders;
use super::interval::{Interval, add_uncompared};
use super::lanes::{Lanes, with_lanes};
use super::plain::{PlainRead, Run, Substitution};
use super::read::{Operation, Qualities, Read};
use super::staging::{Placed, Staged, Staging};
use crate::options::PileupOptions;
use crate::reference::PageCache;
use crate::window::{WIDTH, Window};
use sluice_mapreduce::Result;
use std::hint::select_unpredictable;
use std::ops::Range;

/// A longer deletion takes fewer bits as the ends of two intervals than as holes.
const MAX_BRIDGED_BASES: usize = 8;

/// A gap that fills so many windows is counted in one step.
const MIN_LONG_GAP_WINDOWS: usize = 16;

pub struct Kernel<'a> {
    pub builders: PileupBuilders<'a>,
    pub pages: PageCache<'a>,
    min_baseq: u8,
    exclude_spliced: bool,
    pub usual_length: UsualLength,
    cigar: Vec<(Operation, u32)>,
    staging: Box<Staging>,
}

/// The leading candidate of a running majority vote on the reads' length.
#[derive(Clone, Copy, Default)]
pub struct UsualLength {
    bases: u16,
    lead: u32,
}

impl UsualLength {
    #[inline(always)]
    pub fn vote(&mut self, length: usize) {
        let bases = length.min(WIDTH as usize) as u16;
        if bases == self.bases || self.lead == 0 {
            *self = UsualLength { bases, lead: (self.lead + 1).min(64) };
        } else {
            self.lead -= 1;
        }
    }
}

/// Whose a read is, and how far it has been counted.
struct Cursor {
    contig: u32,
    sample: u32,
    strand: usize,
    position: u32,
    /// The read's next base.
    index: usize,
    /// The CIGAR's next operation.
    step: usize,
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
            usual_length: UsualLength::default(),
            cigar: vec![],
            staging: Staging::new(),
        }
    }

    /// Counts a read that has a [`Read::span`] and begins at `position` of the reference's
    /// `contig`, or only its `share` of the positions from there on.
    #[inline(always)]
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
        if share.is_none()
            && let Some(stretch) = read.sole_stretch()
        {
            let place = (contig, position);
            // Each arm is compiled for one form of the qualities.
            return with_lanes!(self.builders.simd, |lanes| match read.qualities {
                Qualities::Bytes(_) => self.add_stretch(lanes, read, stretch, place, sample),
                Qualities::Low { .. } => self.add_stretch(lanes, read, stretch, place, sample),
            });
        }
        self.usual_length.vote(read.length);
        let strand = read.strand();
        self.add_by_cigar(
            read,
            Cursor { contig, sample, strand, position, index: 0, step: 0 },
            share,
        )
    }

    /// Counts the [sole stretch](Read::sole_stretch) of a read. Most reads are of this kind, and following their
    /// CIGAR would come to the same.
    #[inline(always)]
    fn add_stretch(
        &mut self,
        lanes: impl Lanes,
        read: &Read<'_>,
        Range { mut start, end }: Range<usize>,
        (contig, position): (u32, u32),
        sample: u32,
    ) -> Result<()> {
        self.usual_length.vote(read.length);
        let (bases, strand) = (&Bases::of(read, self.min_baseq, lanes), read.strand());
        let (mut window, mut offset) = (Window::of(contig, position), (position % WIDTH) as usize);
        loop {
            let stop = end.min(start + WIDTH as usize - offset);
            let builder = self.builders.get((window, sample), self.usual_length.bases)?;
            let head = bases.low_head(start..stop);
            Interval::open(
                bases,
                strand,
                builder,
                self.pages.get(window)?,
                (offset + head, start + head),
            )
            .close_after_read(stop - start - head);
            if stop == end {
                return Ok(());
            }
            std::hint::cold_path();
            (window.index, offset, start) = (window.index + 1, 0, stop);
        }
    }

    /// Counts those reads of a run whose bits are set.
    pub fn add_run(&mut self, run: &Run<'_>, reads: u64) -> Result<()> {
        // Each arm is compiled for one form of the run.
        let simd = self.builders.simd;
        match (run.qualities, run.substitutions) {
            (Qualities::Low { bits, first }, Some(substitutions)) => with_lanes!(simd, |lanes| {
                let run = Run {
                    qualities: Qualities::Low { bits, first },
                    substitutions: Some(substitutions),
                    ..*run
                };
                self.add_plain(lanes, run, reads)
            }),
            (Qualities::Bytes(bytes), _) => with_lanes!(simd, |lanes| {
                let run = Run { qualities: Qualities::Bytes(bytes), substitutions: None, ..*run };
                self.add_plain(lanes, run, reads)
            }),
            (Qualities::Low { .. }, None) => {
                run.among(reads).try_for_each(|read| self.add_one_of(run, read))
            }
        }
    }

    #[inline(always)]
    fn add_plain(&mut self, lanes: impl Lanes, run: Run<'_>, mut reads: u64) -> Result<()> {
        let (mut substitutions, min_baseq) =
            (run.substitutions.unwrap_or_default(), self.min_baseq);
        while let Some((number, plain)) = run.numbered(reads).next() {
            let (window, sample) =
                (Window::of(run.precedent.contig, plain.position), plain.group.sample);
            let start = window.start() as u32;
            let place = |number: usize, plain| Placed::within(start, number, plain);
            let Some(mut read) = place(number, plain) else {
                self.add_one_of(&{ run }, plain)?;
                reads &= reads - 1;
                continue;
            };
            self.builders.advance(window)?;
            self.usual_length.vote(plain.length as usize);
            let builder = self.builders.get((window, sample), self.usual_length.bases)?;
            let page = match run.substitutions {
                Some(_) => None,
                None => Some(self.pages.get(window)?),
            };

            // This and the following reads share the builder.
            let (before, mut unusual, mut staged) = (reads, 0, Staged::default());
            let (staging, mut votes) = (&mut *self.staging, self.usual_length);
            let usual_length = builder.usual_length();
            loop {
                let holes = match (run.qualities, page) {
                    (Qualities::Low { bits, first }, None) => Staging::marked((bits, first), read),
                    (Qualities::Bytes(bytes), Some(page)) => staging.compared(
                        (lanes, &mut staged),
                        (run.packed, bytes, min_baseq),
                        page,
                        read,
                    ),
                    _ => None,
                };
                match holes {
                    Some(holes) => staging.add(&mut staged, read, holes, usual_length),
                    None => unusual |= 1 << read.number,
                }
                reads &= reads - 1;
                let Some((number, plain)) = run.numbered(reads).next() else { break };
                match place(number, plain) {
                    Some(next) if plain.group.sample == sample => read = next,
                    _ => break,
                }
                votes.vote(plain.length as usize);
            }
            self.usual_length = votes;
            staging.log(&staged, builder);
            if let Some(page) = page {
                staging.log_mismatches((lanes, &staged), &run, (start, page), builder);
            } else if let Qualities::Low { bits, first } = run.qualities {
                // A base that has been trimmed is low, so only its own quality decides.
                while let [substitution, rest @ ..] = substitutions
                    && usize::from(substitution.read) <= read.number
                {
                    let Substitution { position, quality, read, base, strand } = *substitution;
                    let bit = first + quality as usize;
                    let counts =
                        (before ^ reads) >> read & !u64::from(bits[bit / 8] >> (bit % 8)) & 1 == 1;
                    let offset = position.wrapping_sub(start) % (1 << 12);
                    builder.add_snv_if(counts, offset as usize, base.into(), strand.into());
                    substitutions = rest;
                }
            }
            for plain in run.among(unusual) {
                let (bases, strand) =
                    (&Bases::of(&run.without_cigar(plain), min_baseq, lanes), plain.strand());
                let (offset, first) =
                    ((plain.position - start) as usize, plain.stretch.start as usize);
                let head = bases.low_head(first..plain.stretch.end as usize);
                let (first, length) = ((offset + head, first + head), plain.stretch.len() - head);
                match page {
                    Some(page) => {
                        Interval::open(bases, strand, builder, page, first).close_after_read(length)
                    }
                    None => add_uncompared(bases, strand, builder, first, length),
                }
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn add_one_of(&mut self, run: &Run<'_>, plain: &PlainRead) -> Result<()> {
        let place = (run.precedent.contig, plain.position);
        self.builders.advance(Window::of(place.0, place.1))?;
        run.with_read(plain, |read| self.add(read, place, plain.group.sample, None))
    }

    #[inline(never)]
    fn add_by_cigar(
        &mut self,
        read: &Read<'_>,
        mut at: Cursor,
        share: Option<Range<u32>>,
    ) -> Result<()> {
        let mut end = u32::MAX;
        read.tidy_cigar(&mut self.cigar);
        if let Some(share) = share {
            if share.is_empty() {
                return Ok(());
            }
            clip_cigar(&mut self.cigar, share.start - at.position);
            truncate_cigar(&mut self.cigar, share.end - share.start);
            (at.position, end) = (share.start, share.end);
        }
        with_lanes!(self.builders.simd, |lanes| self.follow_cigar(lanes, read, at, end))
    }

    /// Counts all of the CIGAR, but no entry of a gap from `end` on.
    #[inline(always)]
    fn follow_cigar(
        &mut self,
        lanes: impl Lanes,
        read: &Read<'_>,
        mut at: Cursor,
        end: u32,
    ) -> Result<()> {
        let bases = &Bases::of(read, self.min_baseq, lanes);
        while let Some(&(operation, length)) = self.cigar.get(at.step) {
            match operation {
                Operation::Bases => {
                    self.interval(bases, &mut at)?;
                    continue;
                }
                Operation::Deletion | Operation::Skip => {
                    let is_excluded = self.exclude_spliced && operation == Operation::Skip;
                    // A gap has the quality of the next base, or 0 if there is none.
                    let counts = match at.index < read.length {
                        true => bases.low(at.index) & 1 == 0,
                        false => self.min_baseq == 0,
                    };
                    if counts && !is_excluded {
                        self.gap(
                            (at.contig, at.sample),
                            at.position..end.min(at.position + length),
                        )?;
                    }
                    at.position += length;
                }
                Operation::Insertion | Operation::SoftClip => at.index += length as usize,
                Operation::HardClip => {}
            }
            at.step += 1;
        }
        Ok(())
    }

    /// Counts the interval that begins with the bases at the cursor. If the window ends among some
    /// bases, the rest of them are left in the CIGAR.
    #[inline(always)]
    fn interval(&mut self, bases: &Bases<'_, impl Lanes>, at: &mut Cursor) -> Result<()> {
        let (window, offset) = (Window::of(at.contig, at.position), (at.position % WIDTH) as usize);
        let page = self.pages.get(window)?;
        let builder = self.builders.get((window, at.sample), self.usual_length.bases)?;
        let (cigar, mut step) = (&mut self.cigar[..], at.step);
        let first = cigar[step].1 as usize;
        let head = bases.low_head(at.index..at.index + first.min(WIDTH as usize - offset));
        let mut interval =
            Interval::open(bases, at.strand, builder, page, (offset + head, at.index + head));
        let mut length = first - head;
        let last_bases = loop {
            let room = WIDTH as usize - interval.offset;
            if length > room {
                cigar[step].1 = (length - room) as u32;
                break room;
            }
            step += 1;
            // An anchor that was trimmed is low, so its indel does not count.
            let Some(&(kind @ (Operation::Insertion | Operation::Deletion), changed)) =
                cigar.get(step).filter(|_| length > 0)
            else {
                break length;
            };
            let inserts = kind == Operation::Insertion;
            let gap = select_unpredictable(inserts, 0, changed as usize);
            let next = match cigar.get(step + 1) {
                Some(&(Operation::Bases, next)) if gap <= MAX_BRIDGED_BASES => next as usize,
                _ => 0,
            };
            if next == 0 || length + gap >= room {
                interval.add_bases_and_indel::<false>(length, inserts, changed);
                break 0;
            }
            interval.add_bases_and_indel::<true>(length, inserts, changed);
            (step, length) = (step + 1, next);
        };
        at.position += (interval.offset + last_bases - offset) as u32;
        (at.index, at.step) = (interval.index + last_bases, step);
        interval.close_after(last_bases);
        Ok(())
    }

    /// Counts the entries of a deletion or a skip that lies between intervals.
    #[inline(never)]
    fn gap(&mut self, (contig, sample): (u32, u32), positions: Range<u32>) -> Result<()> {
        let windows = positions.start.div_ceil(WIDTH)..positions.end / WIDTH;
        let mut ends = [positions.clone(), 0..0];
        if windows.len() >= MIN_LONG_GAP_WINDOWS {
            ends = [positions.start..windows.start * WIDTH, windows.end * WIDTH..positions.end];
            self.builders.add_long_gap(sample, contig, windows)?;
        }
        for end in ends {
            for (window, offsets) in split_at_windows(contig, end) {
                self.builders.get((window, sample), self.usual_length.bases)?.add_blank(offsets);
            }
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
