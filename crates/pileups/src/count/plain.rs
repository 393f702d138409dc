//! Counts plain reads, which are nearly all of a sorted file of short reads.
//!
//! A read is *plain* if it is one stretch of bases on the contig of the last read counted, keeps the order, and is of
//! a known read group. Nothing about such a read can be wrong, so this path reports no bad input. A read that it
//! declines has added nothing, and is given to [`Counter::add`].

use super::kernel::Substitution;
use super::lanes::{Lanes, with_lanes};
use super::read::{GroupTag, Read, UNMAPPED};
use super::{Counter, Outcome};
use crate::input::Group;
use crate::simd::Simd;
use crate::window::Window;
use sluice_mapreduce::Result;
use std::ops::Range;

/// The contig of the last read counted, which has been found to be the reference's.
#[derive(Clone, Copy)]
pub struct Precedent {
    /// Its index in the header, and in the reference.
    pub listed: u32,
    pub contig: u32,
    /// A plain read ends at or before this position.
    pub end: u32,
}

impl Counter<'_> {
    /// Present if the next read may be plain.
    #[inline(always)]
    pub fn precedent(&self) -> Option<Precedent> {
        self.precedent.filter(|_| self.order.is_ascending())
    }

    #[inline(always)]
    pub fn simd(&self) -> Simd {
        self.kernel.builders.simd
    }

    /// Counts as many plain reads as these begin with, and returns the rest.
    #[inline(always)]
    pub fn add_plain_reads<'r, R: Iterator<Item = Read<'r>> + Clone>(
        &mut self,
        reads: R,
    ) -> Result<R> {
        let Some(precedent) = self.precedent() else { return Ok(reads) };
        with_lanes!(self.simd(), |lanes| self.add_run(lanes, precedent, reads))
    }

    #[inline(always)]
    fn add_run<'r, R: Iterator<Item = Read<'r>> + Clone>(
        &mut self,
        lanes: impl Lanes,
        precedent: Precedent,
        mut reads: R,
    ) -> Result<R> {
        loop {
            let mut rest = reads.clone();
            let Some(read) = rest.next() else { break };
            let Some(stretch) = read.sole_stretch() else { break };
            if !self.add_plain(lanes, precedent, &read, stretch, None)? {
                break;
            }
            reads = rest;
        }
        Ok(reads)
    }

    /// Counts a read that has this [sole stretch](Read::sole_stretch), if it is plain. A reader that knows all
    /// `substitutions` in the stretch saves its comparison with the reference.
    #[inline(always)]
    pub fn add_plain(
        &mut self,
        lanes: impl Lanes,
        precedent: Precedent,
        read: &Read<'_>,
        stretch: Range<usize>,
        substitutions: Option<&[Substitution]>,
    ) -> Result<bool> {
        let Some((listed, position)) = read.place else { return Ok(false) };
        let span = stretch.len() as u64;
        if listed != precedent.listed
            || u64::from(position) + span > precedent.end.into()
            || read.flags & UNMAPPED != 0
        {
            return Ok(false);
        }
        // Observing a read twice does no harm.
        self.order.observe(read.place);
        if !self.order.is_ascending() {
            return Ok(false);
        }
        if !self.is_in_regions(read, span) || self.leaves_out(read) {
            return Ok(true);
        }
        let group = match read.group {
            GroupTag::Missing => {
                (self.declares_ungrouped && self.saw_ungrouped).then_some(Group::UNKNOWN)
            }
            tag => tag.find_in(&self.header.samples),
        };
        let Some(group) = group else { return Ok(false) };
        let options = &self.options.pileup;
        let outcome = Outcome::by_filters(read, options.exclude_flags, options.min_mapq);
        let place = (precedent.contig, position);
        // A lane's earliest reads, and the sampled ones, need details that only their reader can give.
        if outcome == Outcome::Counted {
            let reference = |from, count, codes: &mut Vec<u8>| {
                self.kernel.pages.append(precedent.contig, from, count, codes)
            };
            let content = self.sampling.content(read, place, group, reference)?;
            if self.sampling.wants(&content, span as u32)
                || self.fingerprints.add(read, place, group, true, || Err(())).is_err()
            {
                return Ok(false);
            }
            self.sampling.count(&content);
            self.kernel.builders.advance(Window::of(precedent.contig, position))?;
            self.kernel.add_stretch(lanes, read, stretch, place, group.sample, substitutions)?;
        } else if self.fingerprints.add(read, place, group, false, || Err(())).is_err() {
            return Ok(false);
        }
        self.outcomes[outcome as usize] += 1;
        Ok(true)
    }
}
