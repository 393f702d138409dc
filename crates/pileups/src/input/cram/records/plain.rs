//! Decodes a run of plain records in one loop.
//!
//! A record is *plain* if it is a short mapped read with qualities, that differs from proved bases of the
//! reference only by substitutions, and all of whose values have been [decoded ahead](super::super::columns).
//! Its bases are then one copy from the reference in BAM's packing, and half a byte for each substitution.
//! The first record that is not plain ends the run, and nothing of it has been taken.

use super::{DETACHED, HAS_QUALITIES, MATE_DOWNSTREAM, NO_NAME, RecordDecoder, UNKNOWN_BASES};
use crate::count::{GroupTag, Qualities, Read, UNMAPPED, pack};
use crate::input::cram::columns::column;

/// The bases of the longest plain read, and of a usual one.
const MAX_BASES: usize = 320;
const USUAL_BASES: usize = 160;
const MAX_READS: usize = 64;

/// A run of plain reads, and what it takes to decode the next.
pub struct PlainReads<'a> {
    /// The proved bases, packed from the first on and from the second on.
    reference: [Vec<u8>; 2],
    reads: Vec<PlainRead<'a>>,
}

#[derive(Clone, Copy)]
pub struct PlainRead<'a> {
    /// It has room for a vector to run past the end.
    packed: [u8; MAX_BASES / 2 + 32],
    cigar: [[u8; 4]; 1],
    place: (u32, u32),
    /// Those that describe the mate may be missing.
    flags: u16,
    mapq: u8,
    group: GroupTag<'a>,
    qualities: Qualities<'a>,
    /// As in a [`Record`](super::Record).
    pub name_index: Option<usize>,
}

impl PlainRead<'_> {
    #[inline(always)]
    pub fn read(&self) -> Read<'_> {
        Read {
            name: NO_NAME,
            flags: self.flags,
            mapq: self.mapq,
            place: Some(self.place),
            mate: None,
            cigar: &self.cigar,
            length: u32::from_le_bytes(self.cigar[0]) as usize >> 4,
            packed: &self.packed,
            qualities: self.qualities,
            group: self.group,
        }
    }
}

/// The plain reads that have yet to be counted.
#[derive(Clone)]
pub struct Run<'r>(pub &'r [PlainRead<'r>]);

impl Run<'_> {
    /// Whether it has ended only for lack of room.
    pub fn is_full(&self) -> bool {
        self.0.len() == MAX_READS
    }
}

impl<'r> Iterator for Run<'r> {
    type Item = Read<'r>;

    #[inline(always)]
    fn next(&mut self) -> Option<Read<'r>> {
        Some(self.0.split_off_first()?.read())
    }
}

impl<'a> RecordDecoder<'a> {
    /// Prepares for [`RecordDecoder::next_plain`], unless no record of the slice can be plain.
    pub fn plain_reads(&self) -> Option<PlainReads<'a>> {
        #[cfg(test)]
        (!crate::input::cram::tests::FORBIDS_PLAIN.get()).then_some(())?;
        let compression = self.compression;
        (compression.positions_are_deltas && !compression.reads_names).then_some(())?;
        self.qualities.and(self.header.contigs.get(usize::try_from(self.contig).ok()?))?;
        let mut reference = [Vec::new(), Vec::new()];
        for (first, packed) in reference.iter_mut().enumerate() {
            pack(self.proved.codes.get(first..)?, packed);
            packed.extend_from_slice(&[0; MAX_BASES / 2]);
        }
        let blank = PlainRead {
            packed: [0; _],
            cigar: Default::default(),
            place: (self.contig as u32, 0),
            flags: 0,
            mapq: 0,
            group: GroupTag::Missing,
            qualities: Qualities::Bytes(&[]),
            name_index: None,
        };
        Some(PlainReads { reference, reads: vec![blank; MAX_READS] })
    }

    /// Decodes up to `most` records, as long as they are plain.
    #[inline(never)]
    pub fn next_plain<'r>(&mut self, plain: &'r mut PlainReads<'a>, most: usize) -> Run<'r> {
        /// These have one value for each mapped record, for each detached one, and for each substitution.
        const OF_RECORD: [usize; 8] =
            columns([b"BF", b"CF", b"RL", b"AP", b"RG", b"TL", b"FN", b"MQ"]);
        const OF_DETACHED: [usize; 4] = columns([b"MF", b"NS", b"NP", b"TS"]);
        const OF_LINKED: [usize; 1] = columns([b"NF"]);
        const OF_SUBSTITUTION: [usize; 3] = columns([b"FC", b"FP", b"BS"]);

        let (compression, proved, columns) = (self.compression, self.proved, &self.columns);
        let Some(qualities) = self.qualities else { return Run(&[]) };
        let [flags, cram_flags, lengths, steps, groups, tag_lists, features, mapqs] =
            columns.waiting(OF_RECORD);
        let [kinds, distances, choices] = columns.waiting(OF_SUBSTITUTION);
        let (max_detached, max_linked) =
            (columns.waiting(OF_DETACHED)[0].len(), columns.waiting(OF_LINKED)[0].len());
        let (mut detached, mut linked, mut substitutions) = (0, 0, 0);
        let mut decode = |number: usize, read: &mut PlainRead<'a>| {
            let (flags, cram_flags, length) =
                (flags[number] as u16, cram_flags[number], lengths[number] as usize);
            let is_detached = cram_flags & DETACHED != 0;
            let is_linked = cram_flags & (DETACHED | MATE_DOWNSTREAM) == MATE_DOWNSTREAM;
            let position =
                self.position.checked_add(steps[number]).filter(|position| *position > 0)?;
            let offset = (position as u64 - 1).checked_sub(proved.start)? as usize;
            let is_plain = flags & UNMAPPED == 0
                && cram_flags & (HAS_QUALITIES | UNKNOWN_BASES) == HAS_QUALITIES
                && (1..=MAX_BASES).contains(&length)
                && detached + usize::from(is_detached) <= max_detached
                && linked + usize::from(is_linked) <= max_linked
                && self.taken_qualities + length <= qualities.len()
                && compression.tag_dictionary.get(tag_lists[number] as usize)?.is_empty();
            is_plain.then_some(())?;
            let codes = proved.codes.get(offset..offset + length)?;
            read.qualities = qualities.of_read(self.taken_qualities)?;
            read.group = match usize::try_from(groups[number]) {
                Ok(group) => *self.groups.get(group)?,
                Err(_) => GroupTag::Missing,
            };
            let packed = &plain.reference[offset % 2][offset / 2..][..MAX_BASES / 2];
            read.packed[..USUAL_BASES / 2].copy_from_slice(&packed[..USUAL_BASES / 2]);
            if length > USUAL_BASES {
                read.packed[USUAL_BASES / 2..MAX_BASES / 2]
                    .copy_from_slice(&packed[USUAL_BASES / 2..]);
            }
            let (own, mut index) = (
                substitutions..substitutions + usize::try_from(features[number]).ok()?,
                usize::MAX,
            );
            for feature in own.clone() {
                (*kinds.get(feature)? == i32::from(b'X') && distances[feature] > 0).then_some(())?;
                index = index.wrapping_add(distances[feature] as usize);
                let code = *codes.get(index)?;
                let substitutes = &compression.substitution_matrix[usize::from(code % 16)];
                let change = code ^ substitutes.get(choices[feature] as usize)?;
                read.packed[index / 2] ^= change << (4 - index % 2 * 4);
            }
            let has_name = compression.preserves_names | is_detached;
            read.name_index = has_name.then_some(self.stored_names);
            read.cigar = [((length as u32) << 4).to_le_bytes()];
            (read.place.1, read.flags, read.mapq) =
                (position as u32 - 1, flags, mapqs[number] as u8);

            self.stored_names += usize::from(has_name);
            self.taken_qualities += length;
            detached += usize::from(is_detached);
            linked += usize::from(is_linked);
            (self.position, substitutions) = (position, own.end);
            Some(())
        };
        let (room, mut count) = (&mut plain.reads[..most.min(flags.len()).min(MAX_READS)], 0);
        while count < room.len() && decode(count, &mut room[count]).is_some() {
            count += 1;
        }
        self.columns.skip(OF_RECORD, count);
        self.columns.skip(OF_DETACHED, detached);
        self.columns.skip(OF_LINKED, linked);
        self.columns.skip(OF_SUBSTITUTION, substitutions);
        #[cfg(test)]
        crate::input::cram::tests::PLAIN_READS.with(|reads| reads.update(|reads| reads + count));
        Run(&room[..count])
    }
}

const fn columns<const N: usize>(names: [&[u8; 2]; N]) -> [usize; N] {
    let (mut columns, mut index) = ([0; N], 0);
    while index < N {
        columns[index] = column(names[index]);
        index += 1;
    }
    columns
}
