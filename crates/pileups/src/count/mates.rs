//! Counts a pair's overlap once, and loses nothing where there is no overlap.
//!
//! A read's own record divides its positions into its own half and its mate's. But it does not tell
//! how far the mate reaches, or whether that counts at all, and the mate may lie in any split of any
//! file. So a mapper adds only the own half to its pileups, and says the rest in `Claim`s, whose key
//! is the window, the sample and the read's name. That brings a pair's claims together. What one mate
//! offers and the other does not keep is added to the pileups by [`Paired`], just before the reduce.

use super::bases::Bases;
use super::builder::PileupBuilders;
use super::kernel::{Kernel, split_at_windows};
use super::lanes::Portable;
use super::read::{GroupTag, Halves, Qualities, Read};
use crate::lookahead::Lookahead;
use crate::options::PileupOptions;
use crate::pileup::{combine, combine_strands};
use crate::reference::{PageCache, Reference};
use crate::window::{Key, Window, undecodable};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Emit, FileReads, PartitionContext, Records, Result};
use std::collections::BTreeMap;
use std::ops::Range;

/// What a read says of some positions of a window. A record's value is any number of these in a row.
#[derive(Serialize, Deserialize)]
struct Claim<'a> {
    is_later: bool,
    offsets: Range<u16>,
    /// The read, if the positions are in its mate's half. Otherwise it has counted them itself.
    #[serde(borrow)]
    offer: Option<Offer<'a>>,
}

/// As much of a read as the kernel needs.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Offer<'a> {
    position: u32,
    flags: u16,
    cigar: &'a [u8],
    packed: &'a [u8],
    qualities: &'a [u8],
}

impl Claim<'_> {
    fn append_to(&self, value: &mut Vec<u8>) {
        *value = postcard::to_extend(self, std::mem::take(value)).expect("a vector can grow");
    }
}

fn parse(mut value: &[u8]) -> Result<Vec<Claim<'_>>> {
    let mut claims = Vec::new();
    while !value.is_empty() {
        let claim;
        (claim, value) = postcard::take_from_bytes(value).map_err(|_| undecodable())?;
        claims.push(claim);
    }
    Ok(claims)
}

/// Emits the claims of a read that counts, and that lies at `positions` of the reference's `contig`.
pub fn emit(
    read: &Read<'_>,
    (contig, positions): (u32, Range<u32>),
    halves: &Halves,
    (sample, min_baseq): (&str, u8),
    out: &mut dyn Emit,
) -> Result<()> {
    let made_up: Vec<u8>;
    let qualities = match read.qualities {
        Qualities::Bytes(bytes) => &bytes[..read.length],
        Qualities::Low { .. } if halves.mates.start >= positions.end.min(halves.mates.end) => &[],
        Qualities::Low { .. } => {
            // A quality that passes becomes the least that does.
            let bases = Bases::of(read, min_baseq, Portable);
            let passes = (0..read.length).map(|index| bases.low(index) & 1 == 0);
            made_up = passes.map(|passes| u8::from(passes) * min_baseq).collect();
            &made_up
        }
    };
    let offer = Offer {
        position: positions.start,
        flags: read.flags,
        cigar: read.cigar.as_flattened(),
        packed: &read.packed[..read.length.div_ceil(2)],
        qualities,
    };
    let (mut key, mut value) = (Vec::new(), Vec::new());
    // No mate offers what lies before its start.
    let kept = halves.own.start.max(halves.mate_position)..halves.own.end;
    for (half, offer) in [(&kept, None), (&halves.mates, Some(offer))] {
        let end = half.end.min(positions.end);
        for (window, offsets) in split_at_windows(contig, half.start.min(end)..end) {
            let offsets = offsets.start as u16..offsets.end as u16;
            value.clear();
            Claim { is_later: halves.is_later, offsets, offer }.append_to(&mut value);
            Key::write_claims(window, sample.as_bytes(), read.name, &mut key);
            out.label(sample);
            out.emit(&key, &value)?;
        }
    }
    Ok(())
}

/// Takes out of each offer what a mate keeps. No later claim could bring that back, so this may be
/// done to any part of a pair's claims, any number of times.
fn settle(claims: Vec<Claim<'_>>) -> Vec<Claim<'_>> {
    let (mut settled, offers): (Vec<_>, Vec<_>) =
        claims.into_iter().partition(|claim| claim.offer.is_none());
    settled.sort_unstable_by_key(|kept| (kept.is_later, kept.offsets.start));
    settled.dedup_by(|next, kept| {
        let joins = next.is_later == kept.is_later && next.offsets.start <= kept.offsets.end;
        if joins {
            kept.offsets.end = kept.offsets.end.max(next.offsets.end);
        }
        joins
    });
    let mut unkept = Vec::new();
    for Claim { is_later, offsets: Range { mut start, end }, offer } in offers {
        let by_mate = settled.iter().filter(|kept| kept.is_later != is_later);
        for kept in by_mate.map(|kept| &kept.offsets).chain([&(end..end)]) {
            let offsets = start..kept.start.min(end);
            unkept.extend((!offsets.is_empty()).then_some(Claim { is_later, offsets, offer }));
            start = start.max(kept.end);
        }
    }
    settled.extend(unkept);
    settled
}

/// Makes a record of claims smaller. Most mates meet in one split, and their offers end there.
pub fn compact(value: &mut Vec<u8>) -> Result<()> {
    let mut smaller = Vec::new();
    settle(parse(value)?).iter().for_each(|claim| claim.append_to(&mut smaller));
    *value = smaller;
    Ok(())
}

/// The part of a record of claims that concerns these offsets.
pub fn share(value: &[u8], offsets: &Range<u16>) -> Result<Vec<u8>> {
    let mut share = Vec::new();
    for mut claim in parse(value)? {
        claim.offsets = claim.offsets.start.max(offsets.start)..claim.offsets.end.min(offsets.end);
        if !claim.offsets.is_empty() {
            claim.append_to(&mut share);
        }
    }
    Ok(share)
}

/// A partition's records without their claims, and with the offers that no mate keeps added in. Equal
/// keys are combined.
pub struct Paired<'a> {
    options: &'a PileupOptions,
    reference: &'a Reference,
    partition: &'a PartitionContext<'a>,
    records: Lookahead<'a>,
    pending: Pending,
    current: (Vec<u8>, Vec<u8>),
}

impl<'a> Paired<'a> {
    /// Pairs the claims among a partition's records.
    pub fn new(
        options: &'a PileupOptions,
        reference: &'a Reference,
        partition: &'a PartitionContext<'a>,
        records: &'a mut dyn Records,
    ) -> Paired<'a> {
        let (pending, current) = Default::default();
        Paired { options, reference, partition, records: Lookahead::new(records), pending, current }
    }

    /// Takes the claims that follow the pileup with this key, and counts the offers that are left.
    fn take_claims(&mut self, pileup_key: &[u8]) -> Result<()> {
        let window = Window::parse(pileup_key)?;
        let samples = [Key::sample_of_pileup(pileup_key)?.to_owned()];
        let (mut found, memory_bytes) =
            (Pending::default(), self.partition.workspace.memory_bytes / 8);
        let builders = PileupBuilders::new(&samples, &mut found, memory_bytes);
        let mut kernel = Kernel::new(builders, PageCache::new(self.reference, 0), self.options);
        let is_ours = |key: &[u8]| Key::pileup_of_claims(key) == Some(pileup_key);
        while let Some((key, value)) = self.records.next_if(is_ours)? {
            let (key, mut value) = (key.to_vec(), value.to_vec());
            while let Some((_, more)) = self.records.next_if(|next| next == key)? {
                value.extend_from_slice(more);
            }
            for Claim { offsets, offer, .. } in settle(parse(&value)?) {
                let Some(Offer { position, flags, cigar, packed, qualities }) = offer else {
                    continue;
                };
                let place = (window.contig, position);
                let read = Read {
                    name: b"*",
                    flags,
                    mapq: 0,
                    place: Some(place),
                    mate: None,
                    cigar: cigar.as_chunks().0,
                    length: qualities.len(),
                    packed,
                    qualities: Qualities::Bytes(qualities),
                    group: GroupTag::Missing,
                };
                let at = |offset: u16| window.start() as u32 + u32::from(offset);
                kernel.add(&read, place, 0, Some(at(offsets.start)..at(offsets.end)))?;
            }
        }
        kernel.builders.flush()?;
        drop(kernel);
        for (key, value) in found.0 {
            self.pending.emit(&key, &value)?;
        }
        Ok(())
    }
}

impl Records for Paired<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        while let Some(key) = self.records.peek()? {
            // Claims add to their pileup, and to long indels, which come later still.
            let pileup_key = Key::pileup_of_claims(key);
            let least = pileup_key.unwrap_or(key);
            if self.pending.0.first_key_value().is_some_and(|(first, _)| first[..] < *least) {
                break;
            }
            if let Some(pileup_key) = pileup_key.map(<[u8]>::to_vec) {
                self.take_claims(&pileup_key)?;
            } else if let Some((key, value)) = self.records.next_if(|_| true)? {
                self.pending.emit(key, value)?;
            }
        }
        let Some(first) = self.pending.0.pop_first() else { return Ok(None) };
        self.current = first;
        Ok(Some((&self.current.0, &self.current.1)))
    }
}

/// Pileups and long indels to which more may yet be added.
#[derive(Default)]
struct Pending(BTreeMap<Vec<u8>, Vec<u8>>);

impl Emit for Pending {
    fn emit(&mut self, key: &[u8], more: &[u8]) -> Result<()> {
        let Some(value) = self.0.get_mut(key) else {
            self.0.insert(key.into(), more.into());
            return Ok(());
        };
        let combine = if Key::is_pileup(key) { combine } else { combine_strands };
        combine(value, more).ok_or_else(undecodable)
    }

    // The mapper has said all of these.
    fn count(&mut self, _: &str, _: u64) {}
    fn label(&mut self, _: &str) {}
    fn premise(&mut self, _: u64) {}
    fn mark(&mut self, _: u64) {}
    fn reads(&mut self, _: FileReads) {}
    fn advance(&mut self, _: &[u8]) {}
    fn note(&mut self, _: Vec<u8>) {}
}
