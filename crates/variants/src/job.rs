//! The job as the engine sees it.

use crate::output::Rendering;
use crate::repeats::{Repeats, Shifter};
use crate::sites::Sites;
use crate::summary::Pileups;
use crate::{Variants, rows};
use rustc_hash::FxBuildHasher;
use sluice_mapreduce::cohort::{Schema, Summarizes};
use sluice_mapreduce::{
    Cautions, ContentHash, Emit, Host, InputSplit, Job, Legend, Names, OutputFormat, PartBytes,
    PartitionContext, RecordBoundaries, Records, Result, Reusable, Selectivity, Sequence,
    SharesReduces, SkewSplitter, Staged,
};
use sluice_pileups::input::{self, HeaderCache, Mapper};
use sluice_pileups::mates;
use sluice_pileups::pileup::{self, Allele, Pileup};
use sluice_pileups::reference::{Contig, LazyReference, Reference};
use sluice_pileups::selection::Regions;
use sluice_pileups::window::{Key, WIDTH, Window, undecodable};
use std::hash::BuildHasher;
use std::io::Write;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

const MAX_BOUND_HINTS: usize = 4096;
const MAX_NAMED_CONTIGS: usize = 256;

/// An open `variants` job.
pub struct Counting {
    pub options: Variants,
    headers: HeaderCache,
    pub pileup_keys: OnceLock<Vec<ContentHash>>,
    reference: LazyReference,
    /// The window that was last divided, and its repeats. It may have millions of records.
    last_divided: Mutex<Option<(Window, Arc<Repeats>)>>,
}

impl Counting {
    pub fn new(mut options: Variants, host: Host) -> Counting {
        options.given.iter_mut().for_each(|sites| sites.host = host.clone());
        Counting {
            reference: LazyReference::new(
                options.reference.clone(),
                options.prepared.0.reference,
                host,
            ),
            options,
            headers: HeaderCache::default(),
            pileup_keys: OnceLock::new(),
            last_divided: Mutex::default(),
        }
    }

    /// Opened on first use, so that a client can fetch the output without having the reference.
    pub fn reference(&self) -> Result<&Reference> {
        self.reference.get()
    }

    fn mapper(&self) -> Mapper<'_> {
        Mapper {
            options: self.options.of_map(),
            headers: &self.headers,
            reference: &self.reference,
        }
    }

    fn repeats_in(&self, window: Window) -> Result<Option<Arc<Repeats>>> {
        if !self.options.takes_spellings() {
            return Ok(None);
        }
        let last = || self.last_divided.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, repeats)) = last().clone().filter(|(known, _)| *known == window) {
            return Ok(Some(repeats));
        }
        let repeats =
            Arc::new(self.options.repeats_in(&mut Shifter::new(self.reference()?), window)?);
        *last() = Some((window, repeats.clone()));
        Ok(Some(repeats))
    }

    /// At most `count` windows, evenly spread over all that the job looks at.
    fn spread_windows(&self, count: usize) -> Vec<Window> {
        let Ok(reference) = self.reference() else { return Vec::new() };
        let whole = || Regions::whole(reference);
        let regions = self.options.prepared.0.regions.clone().unwrap_or_else(whole);
        let step = regions.windows().count().div_ceil(count).max(1);
        regions.windows().step_by(step).collect()
    }
}

impl SharesReduces for Counting {
    fn join(&self, strips: &[PartBytes<'_>], out: &mut dyn Write) -> std::io::Result<()> {
        crate::output::Part::join(strips, out)
    }
}

impl Job for Counting {
    fn selectivity(&self) -> Selectivity {
        Selectivity { shuffle: 0.035, output: 0.0007 }
    }

    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        // The sample of its records needs them, and it is better to wait before the work than after.
        self.options.given.iter().try_for_each(Sites::check_is_here)?;
        input::map(&self.mapper(), split, out)
    }

    fn check_input(&self, file: &InputSplit<'_>) -> Result<()> {
        input::check(&self.mapper(), file)
    }

    fn refuses_equal_inputs(&self) -> bool {
        !self.options.allow_duplicates
    }

    fn stands_for_its_input(&self) -> bool {
        self.options.prepared.0.regions.is_none()
            && !self.options.only_sites
            && !self.options.pileup.pooled
            && self.options.choice.takes_all()
    }

    fn on_demand(&self) -> Vec<ContentHash> {
        self.reference().ok().and_then(Reference::store).into_iter().collect()
    }

    fn on_demand_source(&self, file: ContentHash) -> Option<std::path::PathBuf> {
        (file == self.options.prepared.0.reference).then(|| self.options.reference.clone())
    }

    fn uploads(&self) -> Vec<ContentHash> {
        self.options.given.iter().filter_map(Sites::file).collect()
    }

    fn combines(&self) -> bool {
        true
    }

    fn combine(&self, key: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()> {
        Pileups.combine(key, value, other)
    }

    fn compact(&self, key: &[u8], value: &mut Vec<u8>) -> Result<()> {
        if Key::is_of_claims(key) {
            return mates::compact(value);
        }
        if Key::is_pileup(key) { pileup::compact(value).ok_or_else(undecodable) } else { Ok(()) }
    }

    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        Pileups.group(key)
    }

    fn skew_splitter(&self) -> Option<&dyn SkewSplitter> {
        Some(self)
    }

    fn staged(&self) -> Option<&dyn Staged> {
        Some(self)
    }

    fn reusable(&self) -> Option<&dyn Reusable> {
        Some(self)
    }

    fn summarizes(&self) -> Option<&dyn Summarizes> {
        Some(self)
    }

    fn bound_hints(&self) -> Vec<Vec<u8>> {
        self.spread_windows(MAX_BOUND_HINTS).iter().map(|window| window.key().to_vec()).collect()
    }

    fn legend(&self) -> Legend {
        // Of a genome in many small pieces, only some can be named.
        let mut windows = self.spread_windows(MAX_NAMED_CONTIGS);
        windows.dedup_by_key(|window| window.contig);
        let contigs = self.reference().map_or(&[][..], Reference::contigs);
        let sequence = |window: &Window| {
            let Contig { name, length, .. } = &contigs[window.contig as usize];
            let name = name.replace(char::is_control, "?");
            Sequence {
                name: name[..name.floor_char_boundary(Legend::MAX_NAME_BYTES)].into(),
                first_key: u64::from_be_bytes(Window { index: 0, ..*window }.key()),
                length: *length,
            }
        };
        let stages = vec!["find alleles".into(), "count reads".into()];
        Legend {
            names: Names { stages, ..Names::default() },
            sequences: windows.iter().map(sequence).collect(),
            positions_per_key: WIDTH,
            ..Legend::default()
        }
    }

    fn cautions(&self) -> Cautions {
        self.options.cautions()
    }

    fn shares_reduces(&self) -> Option<&dyn SharesReduces> {
        Some(self)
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
        Box::new(Rendering::from(self.options.format))
    }
}

/// Where reads pile up deep, errors alone pass the threshold, and one window can make as many rows
/// as fifty. A library of barcodes can make as many at one position.
impl SkewSplitter for Counting {
    fn estimate_rows(
        &self,
        key: &[u8],
        value: &[u8],
        row: &mut dyn FnMut(&[u8], u64),
    ) -> Result<()> {
        let (window, options) = (Window::parse(key)?, &self.options);
        let mut expect_row = |allele: &Allele| {
            let number = FxBuildHasher.hash_one(&allele.change);
            // A position has few short alleles, so a bound is worth its cost only between long ones.
            match allele.change.is_long() {
                true => row(&window.place_of_row(allele, b'N'), number),
                false => row(&window.place(allele.offset), number),
            }
        };
        options
            .sites_near(window)?
            .iter()
            .flat_map(|sites| sites.in_window(window))
            .for_each(&mut expect_row);
        if options.only_sites || Key::is_of_claims(key) {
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
        let pileup = &mut Pileup::default();
        rows::for_each_allele(options, value, min_count, pileup, |allele, reads, depth| {
            if depth.is_none_or(|depth| options.thresholds.passes_fraction(reads, depth)) {
                expect_row(&allele);
            }
        })
    }

    fn divide(
        &self,
        key: &[u8],
        value: &[u8],
        bounds: &[Vec<u8>],
        share: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        let window = Window::parse(key)?;
        // A row's genotypes may need the reads for its other spellings, which can lie beyond a bound.
        let repeats = self.repeats_in(window)?;
        if !Key::is_pileup(key) {
            let range_of = |allele: &Allele| {
                let place = window.place_of_row(allele, b'N');
                bounds.partition_point(|bound| *bound <= place)
            };
            let shown = Key::long_indel_of(key)?;
            let own = range_of(&shown);
            let site = repeats.as_ref().and_then(|repeats| repeats.site_of(&shown));
            if let Some(earlier) = site.map(|(_, site)| range_of(site)).filter(|range| *range < own)
            {
                share(earlier, value);
            }
            share(own, value);
            return Ok(());
        }
        let bound = |index: usize| bounds.get(index).map(Vec::as_slice);
        let offsets = |index: usize| {
            let own = window.offsets_between(index.checked_sub(1).and_then(bound), bound(index));
            own.start..repeats.as_ref().map_or(own.end, |repeats| repeats.needed_end(own.end))
        };
        if Key::is_of_claims(key) {
            for range in 0..=bounds.len() {
                let claims = mates::share(value, &offsets(range))?;
                if !claims.is_empty() {
                    share(range, &claims);
                }
            }
            return Ok(());
        }
        let (mut pileup, mut coded) = (Pileup::default(), Vec::new());
        pileup.decode(value).ok_or_else(undecodable)?;
        for (range, pileup) in pileup.shares((0..=bounds.len()).map(offsets)).enumerate() {
            if !pileup.is_empty() {
                pileup.encode(&mut coded);
                share(range, &coded);
            }
        }
        Ok(())
    }
}
