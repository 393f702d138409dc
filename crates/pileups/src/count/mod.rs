//! The mapper behind every format: decides whether a read counts and whose it is, and adds it to
//! the pileups.

mod backlog;
mod bases;
mod builder;
mod fingerprints;
mod interval;
mod kernel;
pub(crate) mod lanes;
mod listing;
pub mod mates;
mod order;
mod plain;
mod planes;
mod read;
mod sampling;
mod staging;
mod tally;

pub use bases::first_lanes;
pub use fingerprints::Details;
pub(crate) use lanes::with_lanes;
pub use lanes::{LANES, prefetch, zeros};
pub use plain::{Copied, MAX_RUN, PlainRead, Precedent, Run, Substitution};
pub use read::{
    GroupTag, MATE_REVERSE, MATE_UNMAPPED, Mate, OPERATIONS, PAIRED, Qualities, REVERSE, Read,
    UNMAPPED, pack, pack_pair,
};

use crate::input::{Format, Group, Header, Samples};
use crate::note::{Contigs, Note, Skipped, marks};
use crate::options::MapOptions;
use crate::reference::{PageCache, Reference};
use crate::selection::Regions;
use crate::window::Window;
use backlog::Backlog;
use builder::PileupBuilders;
use fingerprints::Fingerprints;
use kernel::Kernel;
use mates::Meeting;
use order::ReadOrder;
use rustc_hash::FxHashSet;
use sampling::Sampling;
use sluice_mapreduce::{Emit, Failure, InputSplit, Result};
use std::cell::Cell;
use std::fmt::Display;
use std::ops::Range;

/// Whether a read was counted, or why not.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Counted,
    Unmapped,
    Flagged,
    LowMapq,
    PastTheEnd,
    /// It is counted apart, since few jobs have any.
    OnUnknownContig,
}

impl Outcome {
    /// What the job's filters make of a mapped read.
    #[inline(always)]
    fn by_filters(read: &Read<'_>, exclude_flags: u16, min_mapq: u8) -> Outcome {
        if read.flags & exclude_flags != 0 {
            Outcome::Flagged
        } else if read.mapq < min_mapq {
            Outcome::LowMapq
        } else {
            Outcome::Counted
        }
    }
}

/// The counter of the reads that count.
pub const READS_COUNTED: &str = "reads_counted";
/// That of the reads which [`MapOptions::skips_unknown`] passes over.
pub const READS_SKIPPED: &str = "reads_dropped_on_unknown_contigs";

/// The job's counters, by [`Outcome`].
const COUNTERS: [&str; 5] = [
    READS_COUNTED,
    "reads_dropped_unmapped",
    "reads_dropped_by_flags",
    "reads_dropped_by_mapq",
    "reads_dropped_past_contig_end",
];

/// What the last search of the regions has shown of one of the header's contigs.
#[derive(Clone, Copy, Default)]
struct NextRegion {
    contig: u32,
    /// For a read that begins from here up to there, the next region begins at `start`.
    from: u32,
    until: u32,
    start: u64,
}

/// Counts the reads of one split.
pub struct Counter<'a> {
    options: &'a MapOptions<'a>,
    reference: &'a Reference,
    header: &'a Header,
    file: &'a str,
    /// Whether its split is the file's first.
    is_first: bool,
    kernel: Kernel<'a>,
    backlog: Backlog<'a>,
    mates: Meeting<'a>,
    outcomes: [u64; COUNTERS.len() + 1],
    /// The header's contigs on which reads were passed over.
    skipped: FxHashSet<u32>,
    /// Whether a read without a known group was counted.
    saw_ungrouped: bool,
    saw_unlisted: bool,
    /// Whether a read without a known group was left out.
    omitted_ungrouped: bool,
    /// Whether a read that a job on the whole genome would count, or fail for, was left out since it lay outside
    /// [the sites](MapOptions::ungrouped_regions).
    passed_over_some: bool,
    /// Whether the header gives a column to the sample of reads without a known group.
    declares_ungrouped: bool,
    order: ReadOrder,
    /// Present once a read has been counted, unless none can be [plain].
    precedent: Option<Precedent>,
    next_region: Cell<NextRegion>,
    fingerprints: Fingerprints<'a>,
    sampling: Sampling,
    /// Whether the reads are only [listed](listing), and none is counted.
    is_listing: bool,
}

impl<'a> Counter<'a> {
    pub fn new(
        options: &'a MapOptions<'a>,
        reference: &'a Reference,
        header: &'a Header,
        split: &InputSplit<'a>,
        format: Format,
        out: &'a mut dyn Emit,
    ) -> Counter<'a> {
        if split.range.start == 0 {
            header.samples.lanes.declared().iter().for_each(|sample| out.label(sample));
            marks(options, &header.read_groups).into_iter().for_each(|mark| out.mark(mark));
        }
        let is_listing = out.lister().is_some();
        let memory_bytes = split.workspace.memory_bytes;
        let builders = PileupBuilders::new(&header.samples.units, out, memory_bytes / 3);
        let kernel =
            Kernel::new(builders, PageCache::new(reference, memory_bytes / 4), &options.pileup);
        Counter {
            options,
            reference,
            header,
            file: split.name,
            is_first: split.range.start == 0,
            kernel,
            backlog: Backlog::new(reference, options.pileup.min_baseq, memory_bytes / 3),
            mates: Meeting::new(&options.pileup, reference, &header.samples.units, split),
            outcomes: [0; _],
            skipped: FxHashSet::default(),
            saw_ungrouped: false,
            saw_unlisted: false,
            omitted_ungrouped: false,
            passed_over_some: false,
            declares_ungrouped: header.samples.lanes.declares_rest(),
            order: ReadOrder::default(),
            precedent: None,
            next_region: Cell::default(),
            fingerprints: Fingerprints::new(&header.samples, header.read_groups.len()),
            sampling: Sampling::new(options, reference, header, split.file_bytes, format),
            is_listing,
        }
    }

    #[cfg(test)]
    pub fn with_simd(mut self, simd: crate::simd::Simd) -> Counter<'a> {
        self.kernel.builders.simd = simd;
        self
    }

    /// The cache of the reference, for a reader that needs the same bases to decode its reads.
    #[inline(always)]
    pub fn pages(&mut self) -> &mut PageCache<'a> {
        &mut self.kernel.pages
    }

    /// Counts a read, or says what is wrong with it. `place` is where it lies in the file.
    #[inline(always)]
    pub fn add(&mut self, read: &Read<'_>, place: &dyn Display) -> Result<()> {
        self.add_unnamed(read, place, || Ok(Details::named(read.name)))
    }

    /// The same for a reader to which names or qualities are costly. `details` is seldom called.
    #[inline(always)]
    pub fn add_unnamed(
        &mut self,
        read: &Read<'_>,
        place: &dyn Display,
        details: impl FnOnce() -> Result<Details>,
    ) -> Result<()> {
        let file = self.file;
        let bad = move |problem: String| bad_read(file, place, read, problem);
        let span =
            read.span().map_err(|problem| bad(problem + "; align or convert the file again"))?;
        self.order.observe(read.place);
        if !self.is_in_regions(read, span)
            || self.is_ungrouped_elsewhere(read, span)
            || self.leaves_out(read)
        {
            return Ok(());
        }
        let options = &self.options.pileup;
        let filtered = Outcome::by_filters(read, options.exclude_flags, options.min_mapq);
        let outcome = match read.place {
            None => Outcome::Unmapped,
            _ if read.flags & UNMAPPED != 0 || read.cigar.is_empty() => Outcome::Unmapped,
            Some(place) if filtered != Outcome::Counted => {
                self.add_dropped(read, place, details)?;
                filtered
            }
            Some((number, _)) if self.may_skip(number) && self.skips(number) => {
                Outcome::OnUnknownContig
            }
            Some((number, position)) => {
                let listed = &self.header.contigs[number as usize];
                let contig = match listed.in_reference(self.reference)? {
                    Ok(contig) => contig,
                    Err(_) if self.passes_over(read, span) => return Ok(()),
                    Err(problem) => return Err(bad(problem)),
                };
                if u64::from(position) < listed.length {
                    // A read may run past its contig's end by any length, so only a contig of over
                    // 2³¹ gets here.
                    if u64::from(position) + span > u64::from(u32::MAX) {
                        return Err(
                            bad("it reaches beyond position 2³²; divide its contig".into()),
                        );
                    }
                    if self.is_listing {
                        return self.list(read, (contig, position), details);
                    }
                    let group @ Group { sample, .. } = self.group_of(read).map_err(bad)?;
                    self.add_counted(read, (contig, position), span as u32, group, details)?;
                    let positions = position..position + span as u32;
                    let share = self.share_with_mate(read, (contig, positions), sample, bad)?;
                    if self.order.is_ascending() {
                        let window = Window::of(contig, position);
                        self.kernel.builders.advance(window)?;
                        self.kernel.add(read, (contig, position), sample, share)?;
                        let end = listed.length.min(u32::MAX.into()) as u32;
                        let precedent = Precedent {
                            listed: number,
                            contig,
                            start: 0,
                            end,
                            allows_ungrouped: false,
                        };
                        self.precedent =
                            (!self.options.pileup.count_mates_once).then_some(precedent);
                    } else {
                        self.backlog.add(
                            &mut self.kernel,
                            read,
                            (contig, position),
                            sample,
                            share,
                        )?;
                    }
                    Outcome::Counted
                } else if !listed.is_far_past_the_end(position.into()) {
                    Outcome::PastTheEnd
                } else {
                    return Err(bad(format!(
                        "it begins at {}, though {} has only {} bases, so the header may list the \
                         contigs in another order than the reads were aligned to; restore the header",
                        u64::from(position) + 1,
                        listed.name.escape_ascii(),
                        listed.length
                    )));
                }
            }
        };
        self.outcomes[outcome as usize] += 1;
        Ok(())
    }

    /// A job on listed sites has no use for a decoy, even if it counts whole files for its store.
    #[inline(always)]
    fn may_skip(&self, contig: u32) -> bool {
        self.options.skips_unknown
            || self.options.is_widened() && self.header.is_decoy(contig, self.reference)
    }

    /// Whether such a job can do without a read that cannot be counted. The pileups then serve only its sites.
    #[cold]
    fn passes_over(&mut self, read: &Read<'_>, span: u64) -> bool {
        let sites = self.options.ungrouped_regions;
        let is_elsewhere = sites.is_some_and(|sites| !self.lies_in(sites, read, span));
        self.passed_over_some |= is_elsewhere;
        is_elsewhere
    }

    /// Whether the reference lacks this contig of the header, which is then noted.
    fn skips(&mut self, contig: u32) -> bool {
        let is_unknown = self.header.contigs[contig as usize].namesake(self.reference).is_none();
        self.skipped.extend(is_unknown.then_some(contig));
        is_unknown
    }

    /// Whether a read's sample is withdrawn, or not chosen.
    #[inline(always)]
    fn leaves_out(&mut self, read: &Read<'_>) -> bool {
        let samples = &self.header.samples;
        if samples.left_out.is_empty() {
            return false;
        }
        let listed = read.group.find_in(samples);
        let is_left_out = samples.left_out.has(listed.unwrap_or(Group::UNKNOWN));
        self.omitted_ungrouped |= is_left_out && listed.is_none();
        is_left_out
    }

    /// Adds a read that counts to the fingerprints and to the sample of reads.
    #[inline(always)]
    fn add_counted(
        &mut self,
        read: &Read<'_>,
        place: (u32, u32),
        span: u32,
        group: Group,
        details: impl FnOnce() -> Result<Details>,
    ) -> Result<()> {
        let reference = |from, count, codes: &mut Vec<u8>| {
            self.kernel.pages.append(place.0, from, count, codes)
        };
        let content = self.sampling.content(read, place, group, reference)?;
        self.sampling.count(&content);
        self.sampling.note_start(place);
        if !self.sampling.wants(&content, span) {
            return self.fingerprints.add(read, place, group, true, details);
        }
        let details = details()?;
        self.sampling.add(read, &content, span, &details);
        self.fingerprints.add(read, place, group, true, || Ok(details))
    }

    /// Adds a read that a filter drops to the fingerprints, if it could otherwise count.
    fn add_dropped(
        &mut self,
        read: &Read<'_>,
        (contig, position): (u32, u32),
        details: impl FnOnce() -> Result<Details>,
    ) -> Result<()> {
        let listed = &self.header.contigs[contig as usize];
        let contig = listed.namesake(self.reference);
        let Some(contig) = contig.filter(|_| u64::from(position) < listed.length) else {
            return Ok(());
        };
        let group = read.group.find_in(&self.header.samples);
        // A kept run must not depend on the name of a sample that may get no column.
        let Some(group) = group.or(self.declares_ungrouped.then_some(Group::UNKNOWN)) else {
            return Ok(());
        };
        self.fingerprints.add(read, (contig, position), group, false, details)
    }

    /// The positions at which a read counts whatever its mate does, unless those are all.
    #[inline(always)]
    fn share_with_mate(
        &mut self,
        read: &Read<'_>,
        place: (u32, Range<u32>),
        sample: u32,
        bad: impl FnOnce(String) -> Failure,
    ) -> Result<Option<Range<u32>>> {
        let options = &self.options.pileup;
        // No entry of a read without `SEQ` reaches any least quality.
        let applies = options.count_mates_once && (read.length > 0 || options.min_baseq == 0);
        let Some(halves) = applies.then(|| read.halves()).flatten() else { return Ok(None) };
        if read.name == b"*" || read.name.starts_with(&[0]) {
            let problem = "it has no name to find its mate by; leave out --count-mates-once";
            return Err(bad(problem.into()));
        }
        self.mates.add(read, place, (sample, &halves), self.kernel.builders.out)?;
        Ok(Some(halves.own))
    }

    #[inline(always)]
    fn group_of(&mut self, read: &Read<'_>) -> std::result::Result<Group, String> {
        let listed = read.group.find_in(&self.header.samples);
        if let (GroupTag::Id(group), None) = (read.group, listed) {
            self.saw_unlisted = true;
            self.options.sheet.iter().try_for_each(|it| it.check_unlisted(group))?;
        }
        self.saw_ungrouped |= listed.is_none();
        Ok(listed.unwrap_or(Group::UNKNOWN))
    }

    /// Reads outside the regions are left out of the report too, which an index then does not
    /// change. Those that [may be on a misspelt contig](Header::is_outside) stay in, and so do those
    /// that show the header to be wrong.
    #[inline(always)]
    pub fn is_in_regions(&self, read: &Read<'_>, span: u64) -> bool {
        self.options.regions.is_none_or(|regions| self.lies_in(regions, read, span))
    }

    #[inline(always)]
    fn is_ungrouped_elsewhere(&mut self, read: &Read<'_>, span: u64) -> bool {
        let Some(regions) = self.options.ungrouped_regions else { return false };
        let is_elsewhere = !self.declares_ungrouped
            && read.group.find_in(&self.header.samples).is_none()
            && !self.lies_in(regions, read, span);
        self.passed_over_some |=
            is_elsewhere && read.flags & UNMAPPED == 0 && self.passes_filters(read);
        is_elsewhere
    }

    #[inline(always)]
    fn lies_in(&self, regions: &Regions, read: &Read<'_>, span: u64) -> bool {
        if read.flags & UNMAPPED != 0 {
            return false;
        }
        let Some((contig, position)) = read.place else { return false };
        let mut next = self.next_region.get();
        if next.contig != contig || !(next.from..next.until).contains(&position) {
            let listed = &self.header.contigs[contig as usize];
            let Some(number) = listed.namesake(self.reference) else {
                return !self.header.is_outside(contig, regions, self.reference);
            };
            let (start, until) = match regions.first_from((number, position.into())) {
                Some(region) if region.contig == number => (region.start.into(), region.end),
                _ => (u64::MAX, u32::MAX),
            };
            next = NextRegion { contig, from: position, until, start };
            self.next_region.set(next);
        }
        next.start < u64::from(position) + span
            || self.header.contigs[contig as usize].is_far_past_the_end(position.into())
                && self.passes_filters(read)
    }

    fn passes_filters(&self, read: &Read<'_>) -> bool {
        let options = &self.options.pileup;
        let outcome = Outcome::by_filters(read, options.exclude_flags, options.min_mapq);
        outcome == Outcome::Counted && !read.cigar.is_empty()
    }

    /// Emits what is still held.
    pub fn finish(mut self) -> Result<()> {
        if self.is_first && !self.header.samples.left_out.is_everything() {
            self.header.check_assembly(self.options, self.reference, self.file)?;
        }
        self.backlog.drain(&mut self.kernel)?;
        self.kernel.builders.flush()?;
        let out = self.kernel.builders.out;
        self.mates.emit_offers(out)?;
        COUNTERS.iter().zip(self.outcomes).for_each(|(counter, reads)| out.count(counter, reads));
        let mut skipped = Skipped::default();
        self.skipped
            .iter()
            .for_each(|contig| skipped.add(&self.header.contigs[*contig as usize].name));
        let mut contigs = Contigs::of(self.reference, skipped);
        contigs.are_decoys =
            self.skipped.iter().all(|contig| self.header.is_decoy(*contig, self.reference));
        if let Some(premise) = contigs.premise() {
            out.count(READS_SKIPPED, self.outcomes[Outcome::OnUnknownContig as usize]);
            out.premise(premise);
        }
        let samples = &self.header.samples;
        if self.omitted_ungrouped
            && crate::input::misnames_ungrouped(self.options, self.file, &self.header.read_groups)
        {
            let (problem, advice) = crate::input::misnamed();
            return Err(sluice_mapreduce::Failure::Input(format!(
                "{}: {problem}; {advice}",
                self.file
            )));
        }
        // Nothing is known of a file that was not read.
        let met_ungrouped =
            self.saw_ungrouped || self.omitted_ungrouped || samples.left_out.is_everything();
        let skipped = self.options.index_chunks.checksum(self.file);
        let premises = samples.lanes.premises(met_ungrouped, skipped);
        premises.into_iter().for_each(|premise| out.premise(premise));
        if self.saw_ungrouped {
            out.label(&samples.names[Samples::UNGROUPED as usize]);
        }
        let groups = self.fingerprints.groups(&self.header.read_groups, self.options.pileup.pooled);
        out.reads(self.fingerprints.finish(self.saw_ungrouped, self.sampling.finish(groups)));
        out.note(Note::write(
            self.options,
            self.file,
            self.header,
            met_ungrouped,
            self.saw_unlisted,
            self.passed_over_some,
            contigs,
        ));
        if let Some(window) = self.order.watermark(self.header, self.reference) {
            out.advance(&window.key());
        }
        Ok(())
    }
}

#[cold]
fn bad_read(file: &str, place: &dyn Display, read: &Read<'_>, problem: String) -> Failure {
    Failure::Input(format!("{file}: {place}: read {}: {problem}", read.name.escape_ascii()))
}
