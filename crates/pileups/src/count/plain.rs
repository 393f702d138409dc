//! Counts runs of plain reads, which are nearly all of a sorted file of short reads.
//!
//! A read is *plain* if it is one stretch of bases that its [`Precedent`] admits. Nothing about such a read can be wrong.
//! A reader collects a few dozen, and they are then fingerprinted in one loop and counted in another. One loop for all
//! of that took twice the instructions, since its values did not fit the registers.

use super::lanes::with_lanes;
use super::read::{GroupTag, Qualities, Read};
use super::sampling::has_equals_sign;
use super::{Counter, Details, Outcome};
use crate::input::{Group, Samples};
use crate::options::PileupOptions;
use crate::simd::Simd;
use sluice_mapreduce::{AnchorSampler, Result};
use std::ops::Range;

/// The most reads of a run. A word has a bit for each.
pub const MAX_RUN: usize = u64::BITS as usize;

/// The most bases of a read that may be [unremarkable](Counter::add_unremarkable). The hashes of longer ones take a loop.
const SHORT_BASES: u32 = 257;

/// What a plain read has in common with the last one counted, whose contig has been found to be the reference's.
#[derive(Clone, Copy)]
pub struct Precedent {
    /// The contig's index in the header, and in the reference.
    pub listed: u32,
    pub contig: u32,
    /// A plain read lies within these positions, and does not begin before the one before it.
    pub start: u32,
    pub end: u32,
    /// Whether it may lack a read group.
    pub allows_ungrouped: bool,
}

impl Precedent {
    /// The group of a read, unless that keeps it from being plain.
    #[inline(always)]
    pub fn group(&self, tag: GroupTag<'_>, samples: &Samples) -> Option<Group> {
        match tag {
            GroupTag::Missing => self.allows_ungrouped.then_some(Group::UNKNOWN),
            tag => tag.find_in(samples),
        }
    }
}

/// A base of a read that is one of `ACGT`, and not the reference's.
#[derive(Clone, Copy)]
pub struct Substitution {
    pub position: u32,
    /// Where its quality lies among the run's.
    pub quality: u32,
    /// Its read's place in the run.
    pub read: u8,
    /// Its index in `ACGT`, and its read's [strand](Read::strand).
    pub base: u8,
    pub strand: u8,
}

/// A mapped read of a [`Run`].
#[derive(Clone)]
pub struct PlainRead {
    pub position: u32,
    pub flags: u16,
    pub mapq: u8,
    pub group: Group,
    pub length: u32,
    /// Its bases between the soft clips, of which there are some.
    pub stretch: Range<u32>,
    /// Where its parts lie among the run's.
    pub packed: u32,
    pub qualities: u32,
    /// By this its reader finds its name.
    pub name: u32,
}

impl PlainRead {
    /// Fills a place that a reader has yet to use.
    pub const NONE: PlainRead = PlainRead {
        position: 0,
        flags: 0,
        mapq: 0,
        group: Group::UNKNOWN,
        length: 0,
        stretch: 0..0,
        packed: 0,
        qualities: 0,
        name: 0,
    };

    /// See [`Read::strand`].
    #[inline(always)]
    pub fn strand(&self) -> usize {
        Read::bare(self.flags, 0).strand()
    }
}

/// Some reads of a [`Run`] that are copies of a part of these bases, which saves searching each.
#[derive(Clone, Copy)]
pub struct Copied<'a> {
    pub reads: u64,
    pub packed: &'a [u8],
    pub bases: usize,
}

/// At most [`MAX_RUN`] plain reads, in order.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub precedent: Precedent,
    pub reads: &'a [PlainRead],
    pub packed: &'a [u8],
    pub qualities: Qualities<'a>,
    pub copied: Option<Copied<'a>>,
    /// A reader that knows how the reads differ from the reference saves their comparison with it. None has `=` then.
    /// They are in the order of their reads.
    pub substitutions: Option<&'a [Substitution]>,
}

impl<'a> Run<'a> {
    /// One of its reads, without its name and its CIGAR.
    #[inline(always)]
    pub fn without_cigar(&self, read: &PlainRead) -> Read<'a> {
        let qualities = match self.qualities {
            Qualities::Bytes(bytes) => Qualities::Bytes(&bytes[read.qualities as usize..]),
            Qualities::Low { bits, first } => {
                Qualities::Low { bits, first: first + read.qualities as usize }
            }
        };
        Read {
            mapq: read.mapq,
            place: Some((self.precedent.listed, read.position)),
            packed: &self.packed[read.packed as usize..],
            qualities,
            group: GroupTag::Listed(read.group),
            ..Read::bare(read.flags, read.length as usize)
        }
    }

    /// Lends one of its reads, without its name.
    pub fn with_read<T>(&self, read: &PlainRead, work: impl FnOnce(&Read<'_>) -> T) -> T {
        const SOFT_CLIP: u32 = 4;
        let Range { start, end } = read.stretch;
        let cigar =
            [start << 4 | SOFT_CLIP, (end - start) << 4, (read.length - end) << 4 | SOFT_CLIP];
        work(&Read { cigar: &cigar.map(u32::to_le_bytes), ..self.without_cigar(read) })
    }
}

/// Gives what is seldom needed of a plain read.
pub type DetailsOf<'a> = &'a mut dyn FnMut(&PlainRead, &Read<'_>) -> Result<Details>;

impl Counter<'_> {
    /// Present if the next read may be plain.
    #[inline(always)]
    pub fn precedent(&self) -> Option<Precedent> {
        #[cfg(any(test, feature = "oracle"))]
        (!crate::oracle::FORBIDS_PLAIN.get()).then_some(())?;
        let (precedent, last) = self.precedent.zip(self.order.front())?;
        let allows_ungrouped = self.declares_ungrouped && self.saw_ungrouped;
        let start = last.start() as u32;
        (last.contig == precedent.listed).then_some(Precedent {
            start,
            allows_ungrouped,
            ..precedent
        })
    }

    #[inline(always)]
    pub fn simd(&self) -> Simd {
        self.kernel.builders.simd
    }

    /// Counts the reads of a run, as [`Counter::add_unnamed`] would.
    #[inline(never)]
    pub fn add_run(&mut self, run: &Run<'_>, details: DetailsOf<'_>) -> Result<()> {
        let Some(last) = run.reads.last() else { return Ok(()) };
        assert!(run.reads.len() <= MAX_RUN && run.reads[0].position >= run.precedent.start);
        self.order.observe(Some((run.precedent.listed, last.position)));
        let mut wanted = u64::MAX >> (MAX_RUN - run.reads.len());
        if self.options.regions.is_some() || !self.header.samples.left_out.is_empty() {
            for (index, plain) in run.reads.iter().enumerate() {
                let mut read = run.without_cigar(plain);
                if plain.group.number == Group::UNKNOWN.number {
                    read.group = GroupTag::Missing;
                }
                let is_wanted = self.is_in_regions(&read, plain.stretch.len() as u64)
                    && !self.leaves_out(&read);
                wanted ^= u64::from(!is_wanted) << index;
            }
        }
        let counted = self.filter(run.reads, wanted);
        if counted != 0 {
            for index in [counted.trailing_zeros(), counted.ilog2()] {
                self.sampling
                    .note_start((run.precedent.contig, run.reads[index as usize].position));
            }
        }
        let remarkable = with_lanes!(self.simd(), |_lanes| self.add_unremarkable(run, counted));
        if remarkable != 0 {
            with_lanes!(self.simd(), |_lanes| self.add_counted_reads(run, remarkable, details))?;
        }
        with_lanes!(self.simd(), |_lanes| self.add_dropped_reads(run, wanted & !counted, details))?;
        self.kernel.add_run(run, counted)
    }

    /// Notes the outcomes of some reads, and returns those that count.
    fn filter(&mut self, reads: &[PlainRead], wanted: u64) -> u64 {
        let PileupOptions { exclude_flags, min_mapq, .. } = self.options.pileup;
        let (mut flagged, mut low) = (0, 0);
        for read in reads.iter().rev() {
            flagged = 2 * flagged + u64::from(read.flags & exclude_flags != 0);
            low = 2 * low + u64::from(read.mapq < min_mapq);
        }
        let counted = wanted & !flagged & !low;
        let outcomes = [
            (Outcome::Counted, counted),
            (Outcome::Flagged, wanted & flagged),
            (Outcome::LowMapq, wanted & !flagged & low),
        ];
        for (outcome, reads) in outcomes {
            self.outcomes[outcome as usize] += u64::from(reads.count_ones());
        }
        counted
    }

    /// Adds the hashes of those reads that no sample can want, as nearly all of a large file are. Returns the others.
    #[inline(always)]
    fn add_unremarkable(&mut self, run: &Run<'_>, reads: u64) -> u64 {
        let (Some(first), Some(last)) = (run.reads.first(), run.reads.last()) else { return reads };
        let (contig, end) = (run.precedent.contig, last.position.saturating_add(SHORT_BASES));
        let Some(mut settled) = self.sampling.settled(contig, first.position..end) else {
            return reads;
        };
        let (run, mut others) = (*run, 0);
        let read_of = |plain: &PlainRead| Read {
            packed: &run.packed[plain.packed as usize..],
            ..Read::bare(plain.flags, plain.length as usize)
        };
        // A reader that knows the substitutions has no `=`.
        let mut searched = reads;
        if let Some((copied, _)) = run.copied.zip(run.substitutions)
            && !AnchorSampler::may_have_rare(copied.packed, copied.bases)
        {
            searched &= !copied.reads;
        }
        for (index, plain) in run.numbered(searched) {
            let read = read_of(plain);
            let is_remarkable = plain.length > SHORT_BASES
                || AnchorSampler::may_have_rare(read.packed, read.length)
                    | (run.substitutions.is_none() && has_equals_sign(&read));
            others |= u64::from(is_remarkable) << index;
        }
        for (index, plain) in run.numbered(reads & !others) {
            let (read, place) = (read_of(plain), (contig, plain.position));
            if plain.length <= SHORT_BASES
                && let Some(content) = settled.pass_over(&read, place, plain.group)
                && self.fingerprints.add_later(&read, place, plain.group)
            {
                settled.count(&content);
            } else {
                std::hint::cold_path();
                others |= 1 << index;
            }
        }
        others
    }

    /// Does what [`Counter::add_counted`] does, and leaves to it only the reads that need more than their bases.
    #[inline(always)]
    fn add_counted_reads(
        &mut self,
        run: &Run<'_>,
        reads: u64,
        details: DetailsOf<'_>,
    ) -> Result<()> {
        for plain in run.among(reads) {
            let (read, place) = (run.without_cigar(plain), (run.precedent.contig, plain.position));
            let span = plain.stretch.end - plain.stretch.start;
            if run.substitutions.is_some() || !has_equals_sign(&read) {
                let content = self.sampling.content_of(&read, place, plain.group);
                if !self.sampling.wants(&content, span)
                    && self.fingerprints.add(&read, place, plain.group, true, || Err(())).is_ok()
                {
                    self.sampling.count(&content);
                    continue;
                }
            }
            self.add_in_detail(run, plain, true, details)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn add_dropped_reads(
        &mut self,
        run: &Run<'_>,
        reads: u64,
        details: DetailsOf<'_>,
    ) -> Result<()> {
        for plain in run.among(reads) {
            let (read, place) = (run.without_cigar(plain), (run.precedent.contig, plain.position));
            if self.fingerprints.add(&read, place, plain.group, false, || Err(())).is_err() {
                self.add_in_detail(run, plain, false, details)?;
            }
        }
        Ok(())
    }

    #[cold]
    #[inline(never)]
    fn add_in_detail(
        &mut self,
        run: &Run<'_>,
        plain: &PlainRead,
        counts: bool,
        details: DetailsOf<'_>,
    ) -> Result<()> {
        let (place, span) = ((run.precedent.contig, plain.position), plain.stretch.len() as u32);
        run.with_read(plain, |read| match counts {
            true => self.add_counted(read, place, span, plain.group, || details(plain, read)),
            false => {
                self.fingerprints.add(read, place, plain.group, false, || details(plain, read))
            }
        })
    }
}

impl<'a> Run<'a> {
    /// The reads whose bits are set.
    #[inline(always)]
    pub(super) fn among(&self, bits: u64) -> impl Iterator<Item = &'a PlainRead> + use<'a> {
        self.numbered(bits).map(|(_, read)| read)
    }

    /// The same, with their places in the run.
    #[inline(always)]
    pub(super) fn numbered(
        &self,
        mut bits: u64,
    ) -> impl Iterator<Item = (usize, &'a PlainRead)> + use<'a> {
        let reads = self.reads;
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let index = bits.trailing_zeros() as usize;
                bits &= bits.wrapping_sub(1);
                Some((index, reads.get(index)?))
            },
        )
    }
}
