//! Draws the sample, the sketch and the anchors of a split from the reads that count.

use super::fingerprints::{Details, hash_of_content};
use super::read::{Operation, REVERSE, Read, pack};
use crate::input::{Format, Group, Header, ReadGroup};
use crate::options::MapOptions;
use crate::reference::Reference;
use sluice_mapreduce::{
    AnchorSampler, FileReads, Footprint, ReadContent, ReadPlace, ReadSample, ReadSampler,
    ReadSketcher, Result,
};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// Appends the codes of so many bases of a read's contig, from a position on.
pub trait ReferenceCodes: FnMut(u64, usize, &mut Vec<u8>) -> Result<()> {}

impl<F: FnMut(u64, usize, &mut Vec<u8>) -> Result<()>> ReferenceCodes for F {}

pub struct Sampling {
    sampler: ReadSampler,
    anchors: AnchorSampler,
    sketcher: ReadSketcher,
    footprint: Footprint,
    /// By the [number](Group::number) of the read group.
    owners: Vec<u64>,
    /// See [`Reference::ranks`].
    ranks: Arc<[u32]>,
    /// Buffers for a read that has `=` in place of bases.
    cigar: Vec<(Operation, u32)>,
    codes: Vec<u8>,
    packed: Vec<u8>,
}

impl Sampling {
    /// For a file of this size and format.
    pub fn new(
        options: &MapOptions<'_>,
        reference: &Reference,
        header: &Header,
        file_bytes: u64,
        format: Format,
    ) -> Sampling {
        let Header { samples, read_groups, .. } = header;
        // Pooled people stay different people, whose reads may be numbered alike.
        let owner = |(group, name): (&ReadGroup, &String)| {
            let is_pooled = options.pileup.pooled && !group.sample.is_empty();
            ReadSample::owner(if is_pooled { &group.sample } else { name.as_bytes() })
        };
        let mut owners = vec![ReadSample::owner(samples.names[0].as_bytes())];
        owners.extend(read_groups.iter().zip(samples.by_group(read_groups)).map(owner));
        // Nothing tells how much of the file lies in the regions.
        let counted_bytes = if options.regions.is_some() { 0 } else { file_bytes };
        let sampler =
            ReadSampler::new(counted_bytes, header.bits_per_base.unwrap_or(format.bits_per_base()));
        let costly_positions = matches!(format, Format::Cram).then(|| reference.bases());
        Sampling {
            sampler,
            anchors: AnchorSampler::new(
                file_bytes,
                format.bits_per_base(),
                costly_positions.is_some(),
            ),
            sketcher: ReadSketcher::new(file_bytes, format.bits_per_base(), costly_positions),
            footprint: Footprint::default(),
            owners,
            ranks: reference.ranks(),
            cigar: Vec::new(),
            codes: Vec::new(),
            packed: Vec::new(),
        }
    }

    /// The content of a read on this contig of the reference. The other methods are about the read that this was last given.
    #[inline(always)]
    pub fn content(
        &mut self,
        read: &Read<'_>,
        place: (u32, u32),
        group: Group,
        reference: impl ReferenceCodes,
    ) -> Result<ReadContent> {
        if !has_equals_sign(read) {
            return Ok(self.content_of(read, place, group));
        }
        self.spell_out(read, place.1, reference)?;
        let packed = std::mem::take(&mut self.packed);
        let content = self.content_of(&Read { packed: &packed, ..*read }, place, group);
        self.packed = packed;
        Ok(content)
    }

    /// The same for a read that has no `=`.
    #[inline(always)]
    pub fn content_of(&mut self, read: &Read<'_>, place: (u32, u32), group: Group) -> ReadContent {
        self.anchors.search(read.packed, read.length, read.flags & REVERSE != 0);
        describe(read, place, self.ranks[place.0 as usize], self.owners[group.number as usize])
    }

    /// Present if no read among these positions of a contig is sampled for its place, nor for any but a rare anchor.
    #[inline(always)]
    pub fn settled(&mut self, contig: u32, positions: Range<u32>) -> Option<Settled<'_>> {
        let rank = self.ranks[contig as usize];
        let place = ReadPlace { contig: rank, position: positions.start };
        let has_probe = self.sketcher.wants(place, positions.end - positions.start);
        let owner = self.sampler.settled_owner(place)?;
        let settled = Settled { sampler: &mut self.sampler, owners: &self.owners, owner, rank };
        (!has_probe && self.anchors.seeks_only_rare()).then_some(settled)
    }

    /// Packs the read's bases, with the reference's for each `=`, as `samtools calmd -e` writes them.
    #[cold]
    fn spell_out(
        &mut self,
        read: &Read<'_>,
        position: u32,
        mut reference: impl ReferenceCodes,
    ) -> Result<()> {
        let (codes, mut position) = (&mut self.codes, u64::from(position));
        read.tidy_cigar(&mut self.cigar);
        codes.clear();
        for &(operation, length) in &self.cigar {
            match operation {
                Operation::Bases => {
                    reference(position, length as usize, codes)?;
                    position += u64::from(length);
                }
                Operation::Insertion | Operation::SoftClip => {
                    codes.resize(codes.len() + length as usize, 0)
                }
                Operation::Deletion | Operation::Skip => position += u64::from(length),
                Operation::HardClip => {}
            }
        }
        let stored = read.packed.iter().flat_map(|pair| [pair >> 4, pair % 16]);
        for (code, stored) in codes.iter_mut().zip(stored).filter(|(_, stored)| *stored != 0) {
            *code = stored;
        }
        pack(codes, &mut self.packed);
        Ok(())
    }

    /// What samples call a position on this contig of the reference.
    #[inline(always)]
    pub fn place(&self, (contig, position): (u32, u32)) -> ReadPlace {
        ReadPlace { contig: self.ranks[contig as usize], position }
    }

    /// Notes that a read which counts begins there. Of reads that are in order, the first and the last will do.
    #[inline(always)]
    pub fn note_start(&mut self, place: (u32, u32)) {
        self.footprint.add(self.place(place));
    }

    /// Counts a read, whether or not it is wanted.
    #[inline(always)]
    pub fn count(&mut self, content: &ReadContent) {
        self.sampler.count(content);
        self.anchors.count(content);
    }

    /// Whether a read that spans so many positions is to be [added](Self::add).
    #[inline(always)]
    pub fn wants(&self, content: &ReadContent, span: u32) -> bool {
        self.sampler.wants(content)
            || self.sketcher.wants(content.place, span)
            || self.anchors.wants_marks()
    }

    /// Adds a read that it wants.
    #[cold]
    pub fn add(&mut self, read: &Read<'_>, content: &ReadContent, span: u32, details: &Details) {
        let qualities = details.qualities_of(read);
        if self.sampler.wants(content) {
            self.sampler.add(content, span, details.name, qualities, None);
        }
        if self.sketcher.wants(content.place, span) {
            self.sketcher.add(content, span, details.name, qualities);
        }
        if self.anchors.wants_marks() {
            self.anchors.mark(content, details.name, qualities);
        }
    }

    /// The reads were of these [groups](Footprint::groups).
    pub fn finish(mut self, groups: BTreeSet<u32>) -> FileReads {
        self.footprint.groups = groups;
        FileReads {
            footprint: self.footprint,
            sample: self.sampler.finish(),
            sketch: self.sketcher.finish(),
            anchors: self.anchors.finish(),
            ..FileReads::default()
        }
    }
}

/// Counts the reads that have neither `=` nor a rare anchor, in a place that is [settled](Sampling::settled).
pub struct Settled<'a> {
    sampler: &'a mut ReadSampler,
    owners: &'a [u64],
    /// The only owner that this holds for, and the contig's rank.
    owner: u64,
    rank: u32,
}

impl Settled<'_> {
    /// The content of such a read, if it need only be [counted](Self::count).
    #[inline(always)]
    pub fn pass_over(
        &self,
        read: &Read<'_>,
        place: (u32, u32),
        group: Group,
    ) -> Option<ReadContent> {
        (self.owners.get(group.number as usize) == Some(&self.owner)).then_some(())?;
        Some(describe(read, place, self.rank, self.owner))
            .filter(|content| !self.sampler.wants_by_rank(content))
    }

    #[inline(always)]
    pub fn count(&mut self, content: &ReadContent) {
        self.sampler.count(content);
    }
}

/// The content of a read without `=`, whose contig has this rank.
#[inline(always)]
fn describe(read: &Read<'_>, (contig, position): (u32, u32), rank: u32, owner: u64) -> ReadContent {
    let seed = u64::from(contig) << 32 | u64::from(position);
    ReadContent {
        owner,
        place: ReadPlace { contig: rank, position },
        is_reverse: read.flags & REVERSE != 0,
        hash: hash_of_content(read, REVERSE, read.packed, seed),
        bases: read.length,
    }
}

#[inline(always)]
pub fn has_equals_sign(read: &Read<'_>) -> bool {
    #[inline(always)]
    fn least_code(pair: u8) -> u8 {
        (pair & 0xf0).min(pair & 0x0f)
    }
    /// Searches `N` bytes at a time, if there are so many.
    #[inline(always)]
    fn has_zero<const N: usize>(pairs: &[u8]) -> Option<bool> {
        let has_any =
            |chunk: &[u8; N]| chunk.iter().fold(false, |any, pair| any | (least_code(*pair) == 0));
        let mut found = has_any(pairs.last_chunk()?);
        for chunk in pairs.as_chunks().0 {
            if found {
                break;
            }
            found = has_any(chunk);
        }
        Some(found)
    }
    let pairs = &read.packed[..read.length / 2];
    let among_pairs = if (32..=3 * 32).contains(&pairs.len()) {
        // Three vectors that overlap cover a usual read, without a loop.
        let chunk = |start: usize| pairs[start..].first_chunk::<32>().expect("it has so many");
        let last = pairs.len() - 32;
        let [first, middle, last] = [chunk(0), chunk(last / 2), chunk(last)];
        (0..32).fold(false, |any, index| {
            let least = least_code(first[index]).min(least_code(middle[index]));
            any | (least.min(least_code(last[index])) == 0)
        })
    } else {
        match has_zero::<32>(pairs) {
            Some(found) => found,
            None => has_zero::<16>(pairs).or_else(|| has_zero::<1>(pairs)).unwrap_or(false),
        }
    };
    among_pairs || read.length % 2 == 1 && read.packed[read.length / 2] >> 4 == 0
}

#[cfg(test)]
#[test]
fn an_equals_sign_is_found_at_every_place_of_a_read_and_nowhere_after_it() {
    for length in 0..300 {
        for place in 0..length + 2 {
            let mut packed = [0x18; 160];
            packed[place / 2] &= if place % 2 == 0 { 0x0f } else { 0xf0 };
            let read = Read { packed: &packed, ..Read::bare(0, length) };
            assert_eq!(has_equals_sign(&read), place < length, "{place} of {length}");
        }
    }
}
