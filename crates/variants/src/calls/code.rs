//! The bytes of one range's layer of the index of calls. This is a stored format.
//!
//! ```text
//! layer  = each window's near block, each window's far block, compressed directory, the directory's length
//! near   = heads, the cells of the rare alleles
//! far    = the cells of the common alleles, compressed stretches
//! cells  = for each sample its number and its calls, and then for each its counts
//! ```
//!
//! The common alleles have nearly all of the cells, and few questions want those. So they lie apart, and each
//! allele's [`Head`] has what its cells add up to.

use crate::output::Caller;
use serde::{Deserialize, Serialize};
use sluice_pileups::pileup::{Allele, Blocks, Counts, Site};
use sluice_pileups::window::{WIDTH, Window};
use std::cell::RefCell;
use std::ops::Range;
use zstd::bulk::{Compressor, Decompressor};

/// An allele's cells are far if they have more bytes than this.
const MAX_NEAR_BYTES: u32 = 128;
/// The bits of a cell's number that hold its [`Copies`].
const CALL_BITS: u32 = 3;
/// Counts of so few bits take three bytes together: the reference's and the allele's on each strand, and all others.
const SMALL_BITS: [u32; 5] = [5, 5, 5, 5, 3];

/// A window, as the directory has it. Without heads, it is left to the pileups.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Entry {
    pub window: Window,
    pub heads_bytes: u32,
    pub rare_bytes: u32,
    pub common_bytes: u32,
    pub stretches_bytes: u32,
}

// Making one of these takes longer than a short block does, and a question reads hundreds.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("that is a level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(plain: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|own| own.compress(plain)).expect("a vector can grow")
}

fn decompress(stored: &[u8]) -> Option<Vec<u8>> {
    let bytes = zstd::zstd_safe::get_frame_content_size(stored).ok()??;
    DECOMPRESSOR.with_borrow_mut(|own| own.decompress(stored, bytes as usize)).ok()
}

/// Each window is stored as its distance from the last, so that a run of those without heads takes no room.
pub fn encode_directory(mut entries: Vec<Entry>) -> Vec<u8> {
    let mut last = 0;
    for Entry { window: Window { index, .. }, .. } in &mut entries {
        *index = index.wrapping_sub(std::mem::replace(&mut last, *index));
    }
    compress(&postcard::to_stdvec(&entries).expect("a vector can grow"))
}

pub fn decode_directory(stored: &[u8]) -> Option<Vec<Entry>> {
    let plain = decompress(stored)?;
    let (mut entries, mut last) = (postcard::from_bytes::<Vec<Entry>>(&plain).ok()?, 0u32);
    for Entry { window: Window { index, .. }, .. } in &mut entries {
        last = last.wrapping_add(*index);
        *index = last;
    }
    Some(entries)
}

/// What is known of an allele without its cells.
#[derive(Serialize, Deserialize)]
pub struct Head {
    pub allele: Allele,
    /// The copies of all of its cells.
    pub copies: Copies,
    pub calls_bytes: u32,
    pub counts_bytes: u32,
}

impl Head {
    pub fn bytes(&self) -> u32 {
        self.calls_bytes.saturating_add(self.counts_bytes)
    }

    pub fn is_rare(&self) -> bool {
        self.bytes() <= MAX_NEAR_BYTES
    }
}

/// How many copies of an allele some samples are called with, at either ploidy.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    haploid: u32,
    diploid: u32,
}

impl Copies {
    /// Those of one sample.
    pub fn called(caller: &Caller, counts: &Counts) -> Copies {
        Copies { haploid: caller.count(counts, 1).copies, diploid: caller.count(counts, 2).copies }
    }

    #[inline]
    pub fn at(self, ploidy: u8) -> u32 {
        match ploidy {
            0 => 0,
            1 => self.haploid,
            _ => self.diploid,
        }
    }
}

/// The cells of one allele, which come in the order of their samples.
#[derive(Default)]
pub struct CellWriter {
    last_sample: u32,
    copies: Copies,
    calls: Vec<u8>,
    counts: Vec<u8>,
}

impl CellWriter {
    pub fn push(&mut self, sample: u32, copies: Copies, counts: &Counts) {
        let step = sample - std::mem::replace(&mut self.last_sample, sample);
        put(
            u64::from(step) << CALL_BITS | u64::from(copies.diploid << 1 | copies.haploid),
            &mut self.calls,
        );
        self.copies.haploid += copies.haploid;
        self.copies.diploid += copies.diploid;

        let Counts { site: Site { depth, reference }, allele, .. } = *counts;
        let others = depth.wrapping_sub(reference[0] + reference[1] + allele[0] + allele[1]);
        let numbers = [reference[0], reference[1], allele[0], allele[1], others];
        let sized = numbers.into_iter().zip(SMALL_BITS);
        if sized.clone().all(|(number, bits)| number >> bits == 0) {
            let packed = sized.rfold(0, |packed, (number, bits)| packed << bits | number);
            self.counts.extend(&(packed << 1).to_le_bytes()[..3]);
        } else {
            self.counts.push(1);
            numbers.into_iter().for_each(|number| put(number, &mut self.counts));
        }
    }

    /// Appends its bytes to the rare or to the common cells.
    pub fn finish(self, allele: Allele, rare: &mut Vec<u8>, common: &mut Vec<u8>) -> Head {
        let (calls_bytes, counts_bytes) = (self.calls.len() as u32, self.counts.len() as u32);
        let head = Head { allele, copies: self.copies, calls_bytes, counts_bytes };
        let out = if head.is_rare() { rare } else { common };
        out.extend(self.calls);
        out.extend(self.counts);
        head
    }
}

/// Visits the sample and the copies of each cell.
#[inline]
pub fn for_each_call(
    mut calls: &[u8],
    mut visit: impl FnMut(usize, Copies) -> Option<()>,
) -> Option<()> {
    let mut sample = 0usize;
    while !calls.is_empty() {
        let number = take(&mut calls)?;
        sample = sample.checked_add((number >> CALL_BITS) as usize)?;
        visit(sample, Copies { haploid: number as u32 & 1, diploid: number as u32 >> 1 & 3 })?;
    }
    Some(())
}

/// Takes the counts of the next cell.
#[inline]
pub fn take_counts(bytes: &mut &[u8]) -> Option<Counts> {
    let mut numbers = [0; 5];
    if bytes.first()? & 1 == 0 {
        let small = bytes.split_off(..3)?;
        let mut packed = u64::from(u32::from_le_bytes([small[0], small[1], small[2], 0]) >> 1);
        for (number, bits) in numbers.iter_mut().zip(SMALL_BITS) {
            *number = packed % (1 << bits);
            packed >>= bits;
        }
    } else {
        bytes.split_off_first();
        for number in &mut numbers {
            *number = take(bytes)?;
        }
    }
    let depth = numbers.into_iter().fold(0, u64::wrapping_add);
    Some(Counts::new(Site { depth, reference: [numbers[0], numbers[1]] }, [numbers[2], numbers[3]]))
}

/// Appends the stretches of the sample that comes so many after the last: the steps between the offsets at which its
/// depth begins and ends.
pub fn put_stretches(step: u32, (depths, covered): (&[u64], Blocks), out: &mut Vec<u8>) {
    let (mut edges, mut last_edge) = (Vec::new(), 0);
    for Range { start, end } in covered.iter() {
        // A stretch may end where the next block begins.
        for (offset, depth) in depths.iter().enumerate().take(end + 1).skip(start) {
            if (*depth > 0) == (edges.len() % 2 == 0) {
                edges.push((offset - std::mem::replace(&mut last_edge, offset)) as u64);
            }
        }
    }
    [step.into(), edges.len() as u64].into_iter().chain(edges).for_each(|number| put(number, out));
}

/// Visits each stretch of a window, with its sample.
pub fn for_each_stretch(
    stored: &[u8],
    mut visit: impl FnMut(usize, Range<usize>) -> Option<()>,
) -> Option<()> {
    const END: usize = WIDTH as usize;
    let plain = decompress(stored)?;
    let (mut bytes, mut sample) = (&plain[..], 0usize);
    while !bytes.is_empty() {
        sample = sample.checked_add(take(&mut bytes)? as usize)?;
        let (edges, mut end) = (take(&mut bytes)?, 0usize);
        for edge in (0..edges).step_by(2) {
            let start = end.checked_add(take(&mut bytes)? as usize)?;
            end =
                if edge + 1 < edges { start.checked_add(take(&mut bytes)? as usize)? } else { END };
            (start <= end && end <= END).then(|| visit(sample, start..end))??;
        }
    }
    Some(())
}

fn put(number: u64, out: &mut Vec<u8>) {
    postcard::to_io(&number, out).expect("a vector can grow");
}

#[inline]
fn take(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(number)
}
