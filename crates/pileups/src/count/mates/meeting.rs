//! Emits a split's claims. An offer is costly and mostly void, so it waits for the mate that may follow.

use super::claims::{Claim, Offer};
use crate::count::bases::Bases;
use crate::count::builder::PileupBuilders;
use crate::count::kernel::{Kernel, split_at_windows};
use crate::count::lanes::{LANES, Portable};
use crate::count::read::{GroupTag, Halves, Qualities, Read};
use crate::options::PileupOptions;
use crate::pileup::{Allele, Strands, combine, decode_strands};
use crate::reference::{PageCache, Reference};
use crate::window::{Key, Window, undecodable};
use rustc_hash::FxHashMap;
use sluice_mapreduce::{Emit, FileReads, InputSplit, Result};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_128;

/// The memory of the kernel that counts one offer at a time.
const OFFER_MEMORY_BYTES: usize = 64 << 10;

/// What the reads of a pair have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Pair {
    contig: u32,
    /// A store may part two units again, so their reads meet only when they are read.
    unit: u32,
    name_hash: u128,
}

/// A read that has counted its own half.
struct Waiting {
    is_later: bool,
    position: u32,
    /// It counts here, so its mate does not.
    kept: Range<u32>,
    /// It counts here unless its mate does.
    offered: Range<u32>,
    /// It is empty unless the read offers anything.
    copy: ReadCopy,
}

impl Waiting {
    /// Takes the start off its offer, as far as this mate keeps that.
    fn yield_to(&mut self, mate: &Waiting) {
        if mate.is_later != self.is_later && mate.kept.contains(&self.offered.start) {
            self.offered.start = mate.kept.end;
        }
    }

    fn bytes(&self) -> usize {
        2 * size_of::<(Pair, Waiting)>() + self.copy.bytes.capacity()
    }
}

/// As much of a read as the kernel needs.
#[derive(Default)]
struct ReadCopy {
    flags: u16,
    length: usize,
    cigar_bytes: usize,
    /// Its CIGAR, a mask of its low qualities, and its bases.
    bytes: Vec<u8>,
}

impl ReadCopy {
    fn of(read: &Read<'_>, min_baseq: u8) -> ReadCopy {
        let cigar = read.cigar.as_flattened();
        let mut bytes = Vec::with_capacity(cigar.len() + read.length * 5 / 8 + LANES / 4);
        bytes.extend_from_slice(cigar);
        let bases = Bases::of(read, min_baseq, Portable);
        for first in (0..read.length).step_by(LANES) {
            bytes.extend(bases.low(first).to_le_bytes());
        }
        bytes.extend_from_slice(&read.packed[..read.length.div_ceil(2)]);
        ReadCopy { flags: read.flags, length: read.length, cigar_bytes: cigar.len(), bytes }
    }

    fn read(&self, place: (u32, u32)) -> Read<'_> {
        let (cigar, rest) = self.bytes.split_at(self.cigar_bytes);
        Read {
            name: b"*",
            flags: self.flags,
            mapq: 0,
            place: Some(place),
            mate: None,
            cigar: cigar.as_chunks().0,
            length: self.length,
            packed: &rest[self.length.div_ceil(LANES) * LANES / 8..],
            qualities: Qualities::Low { bits: rest, first: 0 },
            group: GroupTag::Missing,
        }
    }
}

/// The reads of one split whose offers are not yet emitted.
pub struct Meeting<'a> {
    options: &'a PileupOptions,
    reference: &'a Reference,
    waiting: FxHashMap<Pair, Waiting>,
    /// These wait no longer, and still offer something.
    offering: Vec<(Pair, Waiting)>,
    writer: ClaimWriter<'a>,
    bytes: usize,
    max_bytes: usize,
}

impl<'a> Meeting<'a> {
    pub fn new(
        options: &'a PileupOptions,
        reference: &'a Reference,
        units: &'a [String],
        split: &InputSplit<'_>,
    ) -> Meeting<'a> {
        let (waiting, offering, key, value) = Default::default();
        let writer = ClaimWriter { units, key, value };
        let max_bytes = split.workspace.memory_bytes / 8;
        Meeting { options, reference, waiting, offering, writer, bytes: 0, max_bytes }
    }

    /// Takes a read that counts, and that lies at `positions` of the reference's `contig`. The caller counts its own half.
    pub fn add(
        &mut self,
        read: &Read<'_>,
        (contig, positions): (u32, Range<u32>),
        (unit, halves): (u32, &Halves),
        out: &mut dyn Emit,
    ) -> Result<()> {
        let pair = Pair { contig, unit, name_hash: xxh3_128(read.name) };
        let Halves { is_later, ref own, ref mates, mate_position } = *halves;
        let mut new = Waiting {
            is_later,
            position: positions.start,
            // No mate offers what lies before its start.
            kept: own.start.max(mate_position)..own.end.min(positions.end),
            offered: mates.start..mates.end.min(positions.end),
            copy: ReadCopy::default(),
        };
        for (window, offsets) in windows_of(contig, &new.kept) {
            self.writer.emit(window, pair, Claim { is_later, offsets, offer: None }, out)?;
        }
        let mut mate = self.waiting.remove(&pair);
        if let Some(mate) = &mut mate {
            self.bytes -= mate.bytes();
            mate.yield_to(&new);
            new.yield_to(mate);
        }
        if !new.offered.is_empty() {
            new.copy = ReadCopy::of(read, self.options.min_baseq);
        }
        match mate {
            Some(mate) => {
                for read in [mate, new].into_iter().filter(|read| !read.offered.is_empty()) {
                    self.bytes += read.bytes();
                    self.offering.push((pair, read));
                }
            }
            None => {
                self.bytes += new.bytes();
                self.waiting.insert(pair, new);
            }
        }
        if self.bytes > self.max_bytes { self.emit_offers(out) } else { Ok(()) }
    }

    /// Waits no longer for any mate.
    pub fn emit_offers(&mut self, out: &mut dyn Emit) -> Result<()> {
        self.offering.extend(self.waiting.drain().filter(|(_, read)| !read.offered.is_empty()));
        self.bytes = 0;
        if self.offering.is_empty() {
            return Ok(());
        }
        self.offering.sort_by_key(|(pair, read)| (pair.contig, read.position, *pair));
        let counted = RefCell::default();
        let mut offers = Offers(&counted);
        let builders = PileupBuilders::new(self.writer.units, &mut offers, OFFER_MEMORY_BYTES);
        let pages = PageCache::new(self.reference, OFFER_MEMORY_BYTES);
        let mut kernel = Kernel::new(builders, pages, self.options);
        for (pair, read) in self.offering.drain(..) {
            let place = (pair.contig, read.position);
            kernel.add(&read.copy.read(place), place, pair.unit, Some(read.offered.clone()))?;
            kernel.builders.flush()?;
            let mut counted: BTreeMap<Window, Counted> = counted.take();
            for (window, offsets) in windows_of(pair.contig, &read.offered) {
                let Some(Counted { pileup, long_indels }) = counted.remove(&window) else {
                    continue;
                };
                let offer = Some(Offer { pileup: &pileup, long_indels });
                let claim = Claim { is_later: read.is_later, offsets, offer };
                self.writer.emit(window, pair, claim, out)?;
            }
        }
        Ok(())
    }
}

/// Makes records of claims, in buffers that it uses again.
struct ClaimWriter<'a> {
    units: &'a [String],
    key: Vec<u8>,
    value: Vec<u8>,
}

impl ClaimWriter<'_> {
    fn emit(
        &mut self,
        window: Window,
        pair: Pair,
        claim: Claim<'_>,
        out: &mut dyn Emit,
    ) -> Result<()> {
        let unit = &self.units[pair.unit as usize];
        self.value.clear();
        claim.append_to(&mut self.value);
        Key::write_claims(window, pair.name_hash, unit.as_bytes(), &mut self.key);
        out.label(Key::sample_of_unit(unit));
        out.emit(&self.key, &self.value)
    }
}

/// The windows that have any of these positions, which may end before they start, and the offsets in each.
fn windows_of(contig: u32, positions: &Range<u32>) -> impl Iterator<Item = (Window, Range<u16>)> {
    split_at_windows(contig, positions.start.min(positions.end)..positions.end)
        .map(|(window, offsets)| (window, offsets.start as u16..offsets.end as u16))
}

/// What one read offers in one window.
#[derive(Default)]
struct Counted {
    pileup: Vec<u8>,
    long_indels: Vec<(Allele, Strands)>,
}

/// Takes the records that the kernel makes of one offer.
struct Offers<'a>(&'a RefCell<BTreeMap<Window, Counted>>);

impl Emit for Offers<'_> {
    fn emit(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let mut windows = self.0.borrow_mut();
        let counted = windows.entry(Window::parse(key)?).or_default();
        if Key::is_pileup(key) {
            return combine(&mut counted.pileup, value).ok_or_else(undecodable);
        }
        let reads = decode_strands(value).ok_or_else(undecodable)?;
        counted.long_indels.push((Key::long_indel_of(key)?, reads));
        Ok(())
    }

    // The mapper says all of these itself.
    fn count(&mut self, _: &str, _: u64) {}
    fn label(&mut self, _: &str) {}
    fn premise(&mut self, _: u64) {}
    fn mark(&mut self, _: u64) {}
    fn reads(&mut self, _: FileReads) {}
    fn advance(&mut self, _: &[u8]) {}
    fn note(&mut self, _: Vec<u8>) {}
}
