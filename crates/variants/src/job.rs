//! The job as the engine sees it.

use crate::input::{self, HeaderCache};
use crate::pileup::{Allele, Pileup};
use crate::reference::{LazyReference, Reference};
use crate::selection::Regions;
use crate::window::{KEY_BYTES, Key, Window, undecodable};
use crate::{Variants, pileup, rows};
use rustc_hash::FxBuildHasher;
use sluice_mapreduce::{
    ContentHash, Emit, Host, InputSplit, Job, OutputFormat, PartitionContext, RecordBoundaries,
    Records, Result, Selectivity, SkewSplitter, Staged,
};
use std::hash::BuildHasher;
use std::io::Write;

const MAX_BOUND_HINTS: usize = 4096;

/// An open `variants` job.
pub struct Counting {
    pub options: Variants,
    pub headers: HeaderCache,
    host: Host,
    reference: LazyReference,
}

impl Counting {
    pub fn new(options: Variants, host: Host) -> Counting {
        Counting {
            options,
            host,
            headers: HeaderCache::default(),
            reference: LazyReference::default(),
        }
    }

    /// Opened on first use, so that a client can fetch the output without having the reference.
    pub fn reference(&self) -> Result<&Reference> {
        let Variants { reference, prepared, .. } = &self.options;
        self.reference.get(|| Reference::open(reference, prepared.0.reference, &self.host))
    }
}

impl Job for Counting {
    fn selectivity(&self) -> Selectivity {
        Selectivity { shuffle: 0.035, output: 0.0007 }
    }

    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        input::map(self, split, out)
    }

    fn check_input(&self, file: &InputSplit<'_>) -> Result<()> {
        input::check(self, file)
    }

    fn on_demand(&self) -> Vec<ContentHash> {
        self.reference().ok().and_then(Reference::store).into_iter().collect()
    }

    fn combines(&self) -> bool {
        true
    }

    fn combine(&self, key: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()> {
        let combine = if Key::is_pileup(key) { pileup::combine } else { pileup::combine_strands };
        combine(value, other).ok_or_else(undecodable)
    }

    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        key.get(..KEY_BYTES).unwrap_or(key)
    }

    fn skew_splitter(&self) -> Option<&dyn SkewSplitter> {
        Some(self)
    }

    fn staged(&self) -> Option<&dyn Staged> {
        Some(self)
    }

    fn bound_hints(&self) -> Vec<Vec<u8>> {
        let Ok(reference) = self.reference() else { return Vec::new() };
        let whole = || Regions::whole(reference);
        let regions = self.options.prepared.0.regions.clone().unwrap_or_else(whole);
        let step = regions.windows().count().div_ceil(MAX_BOUND_HINTS).max(1);
        regions.windows().step_by(step).map(|window| window.key().to_vec()).collect()
    }

    fn reduce(
        &self,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        rows::reduce(&self.options, self.reference()?, partition, records, out)
    }

    fn output_format(&self) -> Box<dyn OutputFormat> {
        Box::new(self.options.format)
    }
}

/// Where reads pile up deep, errors alone pass the threshold, and one window can make as many rows
/// as fifty.
impl SkewSplitter for Counting {
    fn estimate_rows(
        &self,
        key: &[u8],
        value: &[u8],
        row: &mut dyn FnMut(&[u8], u64),
    ) -> Result<()> {
        let (window, options) = (Window::parse(key)?, &self.options);
        let mut expect_row = |allele: &Allele| {
            row(&window.place(allele.offset), FxBuildHasher.hash_one(&allele.change))
        };
        options.prepared.0.sites.in_window(window).for_each(&mut expect_row);
        if options.only_sites {
            return Ok(());
        }
        // Partition bounds are chosen when few samples have been seen. Where errors come within one
        // read of the threshold in those samples, they will pass it in some of the others. But
        // errors in a single read occur everywhere, and predict nothing.
        let min_reads = options.thresholds.min_reads();
        let min_count = if min_reads > 2 { min_reads - 1 } else { min_reads };
        if !Key::is_pileup(key) {
            let [forward, reverse] = pileup::decode_strands(value).ok_or_else(undecodable)?;
            if forward + reverse >= min_count {
                expect_row(&Key::long_indel_of(key)?);
            }
            return Ok(());
        }
        let (mut pileup, fraction) = (Pileup::default(), options.thresholds.min_alt_fraction);
        let decoded =
            if fraction > 0.0 { pileup.decode(value) } else { pileup.decode_alleles(value) };
        decoded.ok_or_else(undecodable)?;
        let (mut alleles, mut site) = (Vec::from_iter(pileup.alleles(min_count)), pileup.sites());
        alleles.sort_unstable();
        for (allele, reads) in alleles {
            if fraction == 0.0
                || options.thresholds.passes_fraction(reads, site(allele.offset).depth)
            {
                expect_row(&allele);
            }
        }
        Ok(())
    }

    fn divide(
        &self,
        key: &[u8],
        value: &[u8],
        bounds: &[Vec<u8>],
        share: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        let window = Window::parse(key)?;
        let offsets = Vec::from_iter(bounds.iter().map(|bound| window.positions_before(bound)));
        if !Key::is_pileup(key) {
            let Allele { offset, .. } = Key::long_indel_of(key)?;
            share(offsets.partition_point(|bound| *bound <= offset), value);
            return Ok(());
        }
        let (mut pileup, mut coded) = (Pileup::default(), Vec::new());
        pileup.decode(value).ok_or_else(undecodable)?;
        for (range, pileup) in
            pileup.divide(&offsets).enumerate().filter(|(_, pileup)| !pileup.is_empty())
        {
            pileup.encode(&mut coded);
            share(range, &coded);
        }
        Ok(())
    }
}
