//! Draws the sample, the sketch and the anchors of a split from the reads that count.

use super::fingerprints::{Details, hash_of_content};
use super::read::{Operation, REVERSE, Read, pack};
use crate::input::{Format, Group, Header, ReadGroup};
use crate::options::MapOptions;
use crate::reference::Reference;
use sluice_mapreduce::{
    AnchorSampler, FileReads, ReadContent, ReadPlace, ReadSample, ReadSampler, ReadSketcher, Result,
};
use std::sync::Arc;

/// Appends the codes of so many bases of a read's contig, from a position on.
pub trait ReferenceCodes: FnMut(u64, usize, &mut Vec<u8>) -> Result<()> {}

impl<F: FnMut(u64, usize, &mut Vec<u8>) -> Result<()>> ReferenceCodes for F {}

pub struct Sampling {
    sampler: ReadSampler,
    anchors: AnchorSampler,
    sketcher: ReadSketcher,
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
    pub fn content_of(
        &mut self,
        read: &Read<'_>,
        (contig, position): (u32, u32),
        group: Group,
    ) -> ReadContent {
        self.anchors.search(read.packed, read.length, read.flags & REVERSE != 0);
        ReadContent {
            owner: self.owners[group.number as usize],
            place: ReadPlace { contig: self.ranks[contig as usize], position },
            is_reverse: read.flags & REVERSE != 0,
            hash: hash_of_content(
                read,
                REVERSE,
                read.packed,
                u64::from(contig) << 32 | u64::from(position),
            ),
            bases: read.length,
        }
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

    pub fn finish(self) -> FileReads {
        FileReads {
            sample: self.sampler.finish(),
            sketch: self.sketcher.finish(),
            anchors: self.anchors.finish(),
            ..FileReads::default()
        }
    }
}

#[inline(always)]
pub fn has_equals_sign(read: &Read<'_>) -> bool {
    const ONES: u64 = u64::MAX / 15;
    let pairs = &read.packed[..read.length / 2];
    // The highest bit of some half byte is set exactly if any half byte is zero.
    let zeros = |word: &[u8; 8]| {
        let word = u64::from_le_bytes(*word);
        word.wrapping_sub(ONES) & !word
    };
    let among_pairs = match pairs.last_chunk() {
        Some(last) => {
            let words = pairs.as_chunks().0.iter();
            words.fold(zeros(last), |all, word| all | zeros(word)) & ONES << 3 != 0
        }
        None => pairs.iter().any(|pair| pair >> 4 == 0 || pair % 16 == 0),
    };
    among_pairs || read.length % 2 == 1 && read.packed[read.length / 2] >> 4 == 0
}
