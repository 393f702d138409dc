//! Brings couples together in one mapper, and turns the reads that stay alone into claims.

use super::claims::{Claim, Offer, Standing};
use super::{Stakes, Template, unkept};
use crate::count::bases::Bases;
use crate::count::builder::PileupBuilders;
use crate::count::kernel::{Kernel, split_at_windows};
use crate::count::lanes::{LANES, Portable};
use crate::count::read::{GroupTag, Halves, Qualities, Read};
use crate::options::PileupOptions;
use crate::pileup::{Allele, Strands, combine, decode_strands};
use crate::reference::{PageCache, Reference};
use crate::window::{Key, WIDTH, Window, undecodable};
use rustc_hash::FxHashMap;
use sluice_mapreduce::{Emit, FileReads, InputSplit, Result};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_128;

/// The memory of the kernel that counts one offer at a time.
const OFFER_MEMORY_BYTES: usize = 64 << 10;

/// What the reads of a pair have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Pair {
    contig: u32,
    template: Option<Template>,
    /// A store may part two units again, so their reads meet only when they are read.
    unit: u32,
    name_hash: u128,
}

/// A read that has counted its own half.
struct Waiting {
    is_later: bool,
    position: u32,
    stakes: Stakes,
    /// It is empty unless the read offers anything.
    copy: ReadCopy,
}

impl Waiting {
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

/// The reads of one split whose mates have not come.
pub struct Meeting<'a> {
    options: &'a PileupOptions,
    reference: &'a Reference,
    units: &'a [String],
    file_bytes: u64,
    waiting: FxHashMap<Pair, Waiting>,
    /// These can be of no couple, or a read just like them is waiting already.
    alone: Vec<(Pair, Waiting)>,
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
        let (waiting, alone) = Default::default();
        let max_bytes = split.workspace.memory_bytes / 8;
        let file_bytes = split.file_bytes;
        Meeting { options, reference, units, file_bytes, waiting, alone, bytes: 0, max_bytes }
    }

    /// Takes a read that counts, and that lies at `positions` of the reference's `contig`. Returns the positions at which
    /// the caller is to count it, unless those are all.
    pub fn add(
        &mut self,
        kernel: &mut Kernel<'_>,
        read: &Read<'_>,
        (contig, positions): (u32, Range<u32>),
        unit: u32,
        halves: &Halves,
    ) -> Result<Option<Range<u32>>> {
        let template = Template::of(read, &positions, self.file_bytes);
        let pair = Pair { contig, template, unit, name_hash: xxh3_128(read.name) };
        let stakes = Stakes::of(halves, positions.end);
        let min_baseq = self.options.min_baseq;
        let wait = || Waiting {
            is_later: halves.is_later,
            position: positions.start,
            stakes: stakes.clone(),
            copy: match stakes.offered.is_empty() {
                true => ReadCopy::default(),
                false => ReadCopy::of(read, min_baseq),
            },
        };
        let mut share = halves.own.clone();
        match self.waiting.entry(pair) {
            Entry::Occupied(mate) if mate.get().is_later != halves.is_later => {
                let mate = mate.remove();
                self.bytes -= mate.bytes();
                let mates_rest = unkept(&mate.stakes.offered, &stakes.kept);
                if !mates_rest.is_empty() {
                    let place = (contig, mate.position);
                    kernel.add(&mate.copy.read(place), place, unit, Some(mates_rest))?;
                }
                let rest = unkept(&stakes.offered, &mate.stakes.kept);
                match rest {
                    _ if rest.is_empty() => {}
                    Range { start, end } if end == share.start => share.start = start,
                    Range { start, end } if start == share.end => share.end = end,
                    _ => kernel.add(read, (contig, positions.start), unit, Some(rest))?,
                }
            }
            Entry::Vacant(free) if template.is_some() => self.bytes += free.insert(wait()).bytes(),
            _ => {
                let alone = wait();
                self.bytes += alone.bytes();
                self.alone.push((pair, alone));
            }
        }
        if self.bytes > self.max_bytes {
            self.emit_claims(kernel.builders.out)?;
        }
        let is_whole = share.start <= positions.start && positions.end <= share.end;
        Ok((!is_whole).then_some(share))
    }

    /// Waits no longer for any mate.
    pub fn emit_claims(&mut self, out: &mut dyn Emit) -> Result<()> {
        self.alone.extend(self.waiting.drain());
        self.bytes = 0;
        if self.alone.is_empty() {
            return Ok(());
        }
        self.alone.sort_by_key(|(pair, read)| (pair.contig, read.position, *pair));
        let counted = RefCell::default();
        let mut offers = Offers(&counted);
        let builders = PileupBuilders::new(self.units, &mut offers, OFFER_MEMORY_BYTES);
        let pages = PageCache::new(self.reference, OFFER_MEMORY_BYTES);
        let mut kernel = Kernel::new(builders, pages, self.options);
        let mut key = Vec::new();
        let mut value = Vec::new();
        for (pair, read) in self.alone.drain(..) {
            let Stakes { kept, offered } = read.stakes;
            if !offered.is_empty() {
                let place = (pair.contig, read.position);
                kernel.add(&read.copy.read(place), place, pair.unit, Some(offered.clone()))?;
                kernel.builders.flush()?;
            }
            let mut counted: BTreeMap<Window, Counted> = counted.take();
            let spans = match pair.template {
                Some(template) => [template.reach(), 0..0],
                None => [kept.clone(), offered.clone()],
            };
            let spans = spans.into_iter().filter(|span| !span.is_empty());
            let windows = spans.flat_map(|span| split_at_windows(pair.contig, span));
            let mut windows = Vec::from_iter(windows.map(|(window, _)| window));
            windows.sort();
            windows.dedup();
            let unit = &self.units[pair.unit as usize];
            for window in windows {
                let Counted { pileup, long_indels } = counted.remove(&window).unwrap_or_default();
                let claim = Claim {
                    standing: pair.template.map_or(Standing::Single, Standing::Coupled),
                    is_later: read.is_later,
                    kept: offsets_in(window, &kept),
                    offered: offsets_in(window, &offered),
                    offer: Offer { pileup: &pileup, long_indels },
                };
                value.clear();
                claim.append_to(&mut value);
                Key::write_claims(window, pair.name_hash, unit.as_bytes(), &mut key);
                out.label(Key::sample_of_unit(unit));
                out.emit(&key, &value)?;
            }
        }
        Ok(())
    }
}

/// The part of some positions that lies in a window, or `0..0`.
fn offsets_in(window: Window, positions: &Range<u32>) -> Range<u16> {
    let offset =
        |position: u32| u64::from(position).saturating_sub(window.start()).min(WIDTH.into()) as u16;
    let offsets = offset(positions.start)..offset(positions.end);
    if offsets.is_empty() { 0..0 } else { offsets }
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
