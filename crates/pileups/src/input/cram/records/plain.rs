//! Counts a run of plain records straight from the [columns](super::super::columns).
//!
//! A record is *plain* if it is a short mapped read with qualities, that differs from the reference only by
//! substitutions and by soft clips at its ends, and all of whose values have been decoded ahead. It gets no CIGAR, and
//! is not compared with the reference. Its bases are put together only for the fingerprints, which must not depend on the
//! format. The first record that is not plain ends the run, and nothing of it has been taken.

use super::{DETACHED, HAS_QUALITIES, MATE_DOWNSTREAM, NO_NAME, RecordDecoder, UNKNOWN_BASES};
use crate::count::{
    Counter, GroupTag, Lanes, Precedent, Read, Substitution, UNMAPPED, pack_pair, with_lanes,
};
use crate::input::cram::columns::column;
use crate::input::cram::container::Cursor;
use crate::input::cram::encoding::Encoding;
use crate::reference::code;
use sluice_mapreduce::Result;
use std::ops::Range;

/// The bases of the longest plain read, and of a usual one.
const MAX_BASES: usize = 320;
const USUAL_BASES: usize = 192;

/// These have one value for each mapped record, for each detached one, and so on.
const OF_RECORD: [usize; 8] = columns([b"BF", b"CF", b"RL", b"AP", b"RG", b"TL", b"FN", b"MQ"]);
const OF_DETACHED: [usize; 4] = columns([b"MF", b"NS", b"NP", b"TS"]);
const OF_LINKED: [usize; 1] = columns([b"NF"]);
const OF_FEATURE: [usize; 2] = columns([b"FC", b"FP"]);
const OF_SUBSTITUTION: [usize; 1] = columns([b"BS"]);

/// Where the bases come from that a slice's reads were compressed against.
#[derive(Clone)]
pub enum Bases {
    /// They are the slice's own, and need not be the reference's.
    Embedded,
    /// They are the reference's, as far as an MD5 proves that.
    Reference(Range<u64>),
}

/// What it takes to count a slice's plain records.
pub struct PlainRecords {
    bases: Bases,
    /// The bases under a read, if the slice has no copy of them.
    under: Vec<u8>,
    differences: Differences,
    /// It has room for a vector to run past the end.
    packed: [u8; MAX_BASES / 2 + 32],
}

/// A read that is not just a piece of the reference.
struct Differences {
    codes: [u8; 2 * MAX_BASES],
    substitutions: [Substitution; MAX_BASES],
}

/// What is left of the series that describe features.
#[derive(Clone, Copy)]
struct Features<'a> {
    kinds: &'a [i32],
    distances: &'a [i32],
    choices: &'a [i32],
    /// The soft clips, each of which ends with the byte `stop`.
    clips: Cursor<'a>,
    stop: u8,
}

impl Differences {
    /// Takes the `count` features of a read of this length, which lies on the bases `under`. Returns its stretch, and
    /// the number of its substitutions.
    #[inline(always)]
    fn apply(
        &mut self,
        features: &mut Features<'_>,
        count: usize,
        (length, under): (usize, &[u8; MAX_BASES]),
        matrix: &[[u8; 4]; 16],
    ) -> Option<(Range<usize>, usize)> {
        let (kinds, distances) =
            (features.kinds.split_off(..count)?, features.distances.split_off(..count)?);
        self.codes[..MAX_BASES].copy_from_slice(under);
        let (mut stretch, mut substitutions) = (0..length, 0);
        // The feature's base, and the first that no feature has dealt with.
        let (mut index, mut free) = (usize::MAX, 0);
        for (kind, distance) in kinds.iter().zip(distances) {
            index = index.wrapping_add(*distance as usize);
            (free..length).contains(&index).then_some(())?;
            if *kind == i32::from(b'X') {
                let choice = *features.choices.split_off_first()? as usize;
                let base = *matrix[usize::from(self.codes[index] % 16)].get(choice)?;
                // An N is no SNV.
                base.is_power_of_two().then_some(())?;
                self.codes[index] = base;
                self.substitutions[substitutions] =
                    Substitution { index: index as u16, code: base };
                (substitutions, free) = (substitutions + 1, index + 1);
            } else if *kind == i32::from(b'S') {
                let clipped = memchr::memchr(features.stop, features.clips.0)?;
                let letters = &features.clips.bytes(clipped + 1)?[..clipped];
                free = index + clipped;
                if index == 0 && (1..length).contains(&clipped) {
                    self.codes[clipped..clipped + MAX_BASES].copy_from_slice(under);
                    stretch.start = clipped;
                } else {
                    (index > stretch.start && free == length).then_some(())?;
                    stretch.end = index;
                }
                for (place, letter) in self.codes[index..free].iter_mut().zip(letters) {
                    *place = code(*letter);
                }
            } else {
                return None;
            }
        }
        Some((stretch, substitutions))
    }
}

impl RecordDecoder<'_> {
    /// Prepares for [`RecordDecoder::count_plain`], unless no record of the slice can be plain.
    pub fn plain_records(&self, bases: Bases) -> Option<Box<PlainRecords>> {
        #[cfg(test)]
        (!crate::input::cram::tests::FORBIDS_PLAIN.get()).then_some(())?;
        let compression = self.compression;
        (compression.positions_are_deltas && !compression.reads_names).then_some(())?;
        self.qualities.and(self.header.contigs.get(usize::try_from(self.contig).ok()?))?;
        let differences =
            Differences { codes: [0; _], substitutions: [Substitution::default(); _] };
        Some(Box::new(PlainRecords { bases, under: Vec::new(), differences, packed: [0; _] }))
    }

    /// Counts up to `most` records, as long as they are plain, and returns their number.
    #[inline(always)]
    pub fn count_plain(
        &mut self,
        plain: &mut PlainRecords,
        most: usize,
        counter: &mut Counter<'_>,
    ) -> Result<usize> {
        let precedent =
            counter.precedent().filter(|precedent| precedent.listed == self.contig as u32);
        let Some(precedent) = precedent else { return Ok(0) };
        let count = with_lanes!(counter.simd(), |lanes| self
            .count_run(lanes, plain, most, counter, precedent))?;
        #[cfg(test)]
        crate::input::cram::tests::PLAIN_READS.with(|reads| reads.update(|reads| reads + count));
        Ok(count)
    }

    #[inline(always)]
    fn count_run(
        &mut self,
        lanes: impl Lanes,
        plain: &mut PlainRecords,
        most: usize,
        counter: &mut Counter<'_>,
        precedent: Precedent,
    ) -> Result<usize> {
        let (compression, proved, columns) = (self.compression, self.proved, &self.columns);
        let Some(block) = self.qualities else { return Ok(0) };
        let [flags, cram_flags, lengths, steps, groups, tag_lists, feature_counts, mapqs] =
            columns.waiting(OF_RECORD);
        let ([kinds, distances], [choices]) =
            (columns.waiting(OF_FEATURE), columns.waiting(OF_SUBSTITUTION));
        let (stop, clip_block) = match *compression.series(b"SC") {
            Encoding::ByteArrayStop(stop, block) => (stop, Some(block)),
            _ => (0, None),
        };
        let clips = clip_block.map_or(Cursor(&[]), |block| columns.streams.external[block]);
        let mut features = Features { kinds, distances, choices, clips, stop };
        let (max_detached, max_linked) =
            (columns.waiting(OF_DETACHED)[0].len(), columns.waiting(OF_LINKED)[0].len());
        let (mut count, mut detached, mut linked) = (0, 0, 0);
        while count < most.min(flags.len()) {
            let (flags, cram_flags, length) =
                (flags[count] as u16, cram_flags[count], lengths[count] as usize);
            let is_detached = cram_flags & DETACHED != 0;
            let is_linked = cram_flags & (DETACHED | MATE_DOWNSTREAM) == MATE_DOWNSTREAM;
            let Some(start @ 1..) = self.position.checked_add(steps[count]) else { break };
            let is_plain = flags & UNMAPPED == 0
                && cram_flags & (HAS_QUALITIES | UNKNOWN_BASES) == HAS_QUALITIES
                && (1..=MAX_BASES).contains(&length)
                && detached + usize::from(is_detached) <= max_detached
                && linked + usize::from(is_linked) <= max_linked
                && self.taken_qualities + length <= block.len()
                && compression
                    .tag_dictionary
                    .get(tag_lists[count] as usize)
                    .is_some_and(Vec::is_empty);
            if !is_plain {
                break;
            }
            let Some(qualities) = block.of_read(self.taken_qualities) else { break };
            let group = match usize::try_from(groups[count]) {
                Ok(number) if let Some(group) = self.groups.get(number) => *group,
                Ok(_) => break,
                Err(_) => GroupTag::Missing,
            };
            let position = start as u64 - 1;
            let copied = proved.codes.get(position.wrapping_sub(proved.start) as usize..);
            let under = match (copied.and_then(<[u8]>::first_chunk), &plain.bases) {
                (Some(under), _) => under,
                (None, Bases::Reference(proved))
                    if proved.start <= position && position + length as u64 <= proved.end =>
                {
                    plain.under.clear();
                    counter.pages().append(precedent.contig, position, length, &mut plain.under)?;
                    plain.under.resize(MAX_BASES, 0);
                    plain.under.first_chunk().expect("it has that length")
                }
                (None, _) => break,
            };
            let (mut rest, mut codes, mut stretch, mut substitutions) =
                (features, under, 0..length, &[][..]);
            if feature_counts[count] != 0 {
                let (differences, matrix) =
                    (&mut plain.differences, &compression.substitution_matrix);
                let applied = differences.apply(
                    &mut rest,
                    feature_counts[count] as usize,
                    (length, under),
                    matrix,
                );
                let Some((aligned, found)) = applied else { break };
                codes = differences.codes.first_chunk().expect("there are more");
                (stretch, substitutions) = (aligned, &differences.substitutions[..found]);
            }
            pack_part(codes, &mut plain.packed, 0..USUAL_BASES / 2);
            if length > USUAL_BASES {
                pack_part(codes, &mut plain.packed, USUAL_BASES / 2..MAX_BASES / 2);
            }
            let operations =
                [(stretch.start, b'S'), (stretch.len(), b'M'), (length - stretch.end, b'S')];
            let read = Read {
                name: NO_NAME,
                flags,
                mapq: mapqs[count] as u8,
                place: Some((precedent.listed, position as u32)),
                mate: None,
                cigar: &operations.map(|(length, kind)| {
                    ((length as u32) << 4 | (4 * u32::from(kind == b'S'))).to_le_bytes()
                }),
                length,
                packed: &plain.packed,
                qualities,
                group,
            };
            let substitutions = matches!(plain.bases, Bases::Reference(_)).then_some(substitutions);
            if !counter.add_plain(lanes, precedent, &read, stretch, substitutions)? {
                break;
            }
            (self.position, features) = (start, rest);
            self.taken_qualities += length;
            detached += usize::from(is_detached);
            linked += usize::from(is_linked);
            count += 1;
        }
        self.stored_names += if compression.preserves_names { count } else { detached };
        let (taken_features, taken_choices) =
            (kinds.len() - features.kinds.len(), choices.len() - features.choices.len());
        let taken_clips = clips.0.len() - features.clips.0.len();
        self.columns.skip(OF_RECORD, count);
        self.columns.skip(OF_DETACHED, detached);
        self.columns.skip(OF_LINKED, linked);
        self.columns.skip(OF_FEATURE, taken_features);
        self.columns.skip(OF_SUBSTITUTION, taken_choices);
        if let Some(block) = clip_block {
            self.columns.streams.external[block].bytes(taken_clips);
        }
        Ok(count)
    }
}

/// Packs the codes that make these bytes.
#[inline(always)]
fn pack_part(codes: &[u8; MAX_BASES], packed: &mut [u8], bytes: Range<usize>) {
    for (byte, pair) in packed[bytes.clone()].iter_mut().zip(&codes.as_chunks().0[bytes]) {
        *byte = pack_pair(*pair);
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
