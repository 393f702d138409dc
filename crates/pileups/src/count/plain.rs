//! Counts a run of plain reads in one loop.
//!
//! Most of what [`Counter::add`] finds out about a read also holds for the next few hundred of a
//! sorted file: the contig, the region, the order, the page and the builder. A read is *plain* if it
//! has all of those in common with the last one counted, and is one stretch of bases within that
//! window. Nothing about such a read can be wrong, so this loop reports no bad input. The first read
//! that is not plain ends it, and has changed nothing.

use super::kernel::add_stretch;
use super::lanes::{Lanes, with_lanes};
use super::read::{GroupTag, Qualities, Read, UNMAPPED};
use super::{Counter, Details, Outcome};
use crate::input::Group;
use crate::options::PileupOptions;
use crate::reference::PAGE_LEAD;
use crate::window::{WIDTH, Window};
use sluice_mapreduce::Result;

/// What a plain read has in common with the last one counted.
#[derive(Clone, Copy)]
pub struct Precedent {
    /// The contig, by its index in the header.
    pub listed: u32,
    pub window: Window,
    pub sample: u32,
}

impl Counter<'_> {
    /// Counts as many plain reads as these begin with, and returns the rest.
    #[inline(always)]
    pub fn add_plain<'r, R: Iterator<Item = Read<'r>> + Clone>(&mut self, reads: R) -> Result<R> {
        let Some(precedent) = self.precedent else { return Ok(reads) };
        with_lanes!(self.kernel.builders.simd, |lanes| self.add_run(lanes, precedent, reads))
    }

    #[inline(always)]
    fn add_run<'r, R: Iterator<Item = Read<'r>> + Clone>(
        &mut self,
        lanes: impl Lanes,
        Precedent { listed, window, sample }: Precedent,
        mut reads: R,
    ) -> Result<R> {
        let PileupOptions { exclude_flags, min_mapq, min_baseq, .. } = self.options.pileup;
        let end = (window.start() + u64::from(WIDTH)).min(u32::MAX.into());
        let mut starts = window.start()..end.min(self.header.contigs[listed as usize].length);
        if self.options.regions.is_some() {
            let region = self.next_region.get();
            starts = starts.start.max(region.start)..starts.end.min(region.until.into());
        }
        let allows_ungrouped = self.declares_ungrouped && self.saw_ungrouped;
        let (kernel, samples) = (&mut self.kernel, &self.header.samples);
        let page = kernel.pages.get(window)?;
        let Some(builder) = kernel.builders.resume((window, sample)) else { return Ok(reads) };
        loop {
            let mut rest = reads.clone();
            let Some(read) = rest.next() else { break };
            let Some((contig, position)) = read.place else { break };
            let Some(stretch) = read.sole_stretch() else { break };
            if contig != listed
                || !starts.contains(&position.into())
                || u64::from(position) + stretch.len() as u64 > end
                || read.flags & UNMAPPED != 0
                || !builder.has_room()
            {
                break;
            }
            let group = match read.group {
                GroupTag::Missing => allows_ungrouped.then_some(Group::UNKNOWN),
                tag => tag.find_in(samples),
            };
            let Some(group) = group.filter(|group| group.sample == sample) else { break };
            let outcome = Outcome::by_filters(&read, exclude_flags, min_mapq);
            let (place, counts) = ((window.contig, position), outcome == Outcome::Counted);
            let reference = |from: u64, count: usize, codes: &mut Vec<u8>| {
                codes.extend(&page[PAGE_LEAD + (from - window.start()) as usize..][..count]);
                Ok(())
            };
            let content = self.sampling.content(&read, place, group, reference)?;
            let is_sampled = counts && self.sampling.wants(&content, stretch.len() as u32);
            // A lane's earliest reads, and the sampled ones of CRAM, need details that only their reader can give.
            if is_sampled && (read.name == b"*" || matches!(read.qualities, Qualities::Low { .. }))
                || self.fingerprints.add(&read, place, group, counts, || Err(())).is_err()
            {
                break;
            }
            if is_sampled {
                self.sampling.add(
                    &read,
                    &content,
                    stretch.len() as u32,
                    &Details::named(read.name),
                );
            }
            reads = rest;
            self.outcomes[outcome as usize] += 1;
            if counts {
                self.sampling.count(&content);
                kernel.usual_length.vote(read.length);
                let offset = (u64::from(position) - window.start()) as usize;
                add_stretch(lanes, &read, stretch, min_baseq, (builder, page, offset));
            }
        }
        Ok(reads)
    }
}
