//! Holds back unsorted reads, and gives them to the kernel in the order of their windows.
//!
//! A read at a random place needs a page of the reference and a builder, and neither is likely to
//! be in any cache. Reads that share a window share that cost. So that many fit, a read is kept
//! without its name and tags, and with one bit for each quality.

use super::bases::Bases;
use super::kernel::Kernel;
use super::lanes::{LANES, Portable, prefetch};
use super::read::{GroupTag, Qualities, Read};
use crate::reference::Reference;
use crate::window::{WIDTH, Window};
use sluice_mapreduce::Result;
use std::ops::Range;

/// This holds about 45 short reads for each window of the genome. More would only push the backlog
/// itself out of the cache.
const BYTES_PER_WINDOW: u64 = 6144;
const MIN_BYTES: usize = 256 << 10;
const MAX_BYTES: usize = 256 << 20;

/// Stands for the share of a read that counts whole.
const WHOLE: Range<u32> = 0..u32::MAX;

/// A read is fetched from memory while so many before it are counted.
const PREFETCHED_READS: usize = 8;

pub struct Backlog<'a> {
    reference: &'a Reference,
    min_baseq: u8,
    max_bytes: usize,
    /// Each read is eight numbers, its CIGAR, a mask of its low qualities, and its bases.
    reads: Vec<u8>,
    /// For each read, its window's number in the high half, and where it lies in the low half.
    order: Vec<u64>,
}

impl<'a> Backlog<'a> {
    pub fn new(reference: &'a Reference, min_baseq: u8, memory_bytes: usize) -> Backlog<'a> {
        let useful_bytes = (reference.bases() / u64::from(WIDTH) * BYTES_PER_WINDOW) as usize;
        Backlog {
            reference,
            min_baseq,
            max_bytes: useful_bytes.clamp(MIN_BYTES, MAX_BYTES).min(memory_bytes),
            reads: Vec::new(),
            order: Vec::new(),
        }
    }

    /// As [`Kernel::add`], but the read may wait until [`Backlog::drain`].
    #[inline(never)]
    pub fn add(
        &mut self,
        kernel: &mut Kernel<'_>,
        read: &Read<'_>,
        (contig, position): (u32, u32),
        sample: u32,
        share: Option<Range<u32>>,
    ) -> Result<()> {
        // A read that fills a window gains nothing by waiting.
        if read.length + read.cigar.len() > WIDTH as usize {
            return kernel.add(read, (contig, position), sample, share);
        }
        if self.reads.capacity() == 0 {
            self.reads.reserve_exact(self.max_bytes + 4 * WIDTH as usize + 2 * LANES);
        }
        let window = self.reference.number_of(Window::of(contig, position));
        self.order.push(window << 32 | self.reads.len() as u64);

        let Range { start, end } = share.unwrap_or(WHOLE);
        let (flags, length, operations) =
            (read.flags.into(), read.length as u32, read.cigar.len() as u32);
        let numbers = [contig, position, sample, flags, start, end, length, operations];
        self.reads.extend_from_slice(numbers.map(u32::to_ne_bytes).as_flattened());
        self.reads.extend_from_slice(read.cigar.as_flattened());
        let bases = Bases::of(read, self.min_baseq, Portable);
        for first in (0..read.length).step_by(LANES) {
            self.reads.extend(bases.low(first).to_le_bytes());
        }
        self.reads.extend_from_slice(&read.packed[..read.length.div_ceil(2)]);

        let is_full = self.reads.len() + 2 * size_of_val(&self.order[..]) >= self.max_bytes;
        if is_full { self.drain(kernel) } else { Ok(()) }
    }

    /// Counts the reads that are waiting.
    pub fn drain(&mut self, kernel: &mut Kernel<'_>) -> Result<()> {
        self.order.sort_unstable();
        // The kernel is faster if it can load whole vectors in place.
        self.reads.extend([0; 2 * LANES]);
        let bytes_of = |entry: &u64| &self.reads[*entry as u32 as usize..];
        for (index, entry) in self.order.iter().enumerate() {
            if let Some(later) = self.order.get(index + PREFETCHED_READS) {
                bytes_of(later).iter().step_by(64).take(4).for_each(prefetch);
            }
            let bytes = bytes_of(entry);
            let (numbers, rest) = bytes.as_chunks().0.split_first_chunk().expect("it was added");
            let [contig, position, sample, flags, start, end, length, operations] =
                numbers.map(u32::from_ne_bytes);
            let (cigar, length) = (&rest[..operations as usize], length as usize);
            let rest = &bytes[size_of_val(numbers) + size_of_val(cigar)..];
            let packed = &rest[length.div_ceil(LANES) * LANES / 8..];
            let read = Read {
                name: b"*",
                flags: flags as u16,
                mapq: 0,
                place: Some((contig, position)),
                mate: None,
                cigar,
                length,
                packed,
                qualities: Qualities::Low { bits: rest, first: 0 },
                group: GroupTag::Missing,
            };
            kernel.add(
                &read,
                (contig, position),
                sample,
                Some(start..end).filter(|it| *it != WHOLE),
            )?;
        }
        self.reads.clear();
        self.order.clear();
        Ok(())
    }
}
