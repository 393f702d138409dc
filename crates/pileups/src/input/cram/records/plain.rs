//! Takes runs of plain records straight from the [columns](super::super::columns).
//!
//! A record is *plain* if it is a short mapped read with qualities, that differs from the reference only by
//! substitutions and by soft clips at its ends, and all of whose values have been decoded ahead. It gets no CIGAR, and
//! is not compared with the reference. Its bases are needed only for the fingerprints, which must not depend on the
//! format, and most are a piece of the packed reference. The first record that is not plain ends the run, and nothing of
//! it has been taken.
//!
//! A run is made in three loops: vectors test the columns, each record is laid out, and those with features get them.

use super::differences::{Features, MAX_BASES};
use super::pieces::{Bases, Pieces};
use super::{DETACHED, HAS_QUALITIES, MATE_DOWNSTREAM, RecordDecoder, UNKNOWN_BASES};
use crate::count::lanes::Lanes;
use crate::count::{
    Copied, GroupTag, MAX_RUN, PlainRead, Precedent, Run, Substitution, UNMAPPED, first_lanes,
};
use crate::input::Group;
use crate::input::cram::columns::column;
use crate::input::cram::container::Cursor;
use crate::input::cram::encoding::Encoding;
use crate::reference::PageCache;
use crate::simd::Simd;
use sluice_mapreduce::Result;

/// These have one value for each mapped record, for each detached one, and so on.
const OF_RECORD: [usize; 8] = columns([b"BF", b"CF", b"RL", b"AP", b"RG", b"TL", b"FN", b"MQ"]);
const OF_DETACHED: [usize; 4] = columns([b"MF", b"NS", b"NP", b"TS"]);
const OF_LINKED: [usize; 1] = columns([b"NF"]);
const OF_FEATURE: [usize; 2] = columns([b"FC", b"FP"]);
const OF_SUBSTITUTION: [usize; 1] = columns([b"BS"]);

/// The most features of a run.
const MAX_FEATURES: usize = 4 * MAX_RUN;

/// The next values of the columns [`OF_RECORD`]. Only so many of them mean anything as are waiting.
type Records<'a> = [&'a [i32; MAX_RUN]; OF_RECORD.len()];

/// The last run of a slice's plain records, and what it takes to decode the next.
pub struct PlainRecords {
    /// So many of the first lists of tags have none that counting needs.
    tag_lists: u32,
    reads: Box<[PlainRead; MAX_RUN]>,
    pieces: Pieces,
    substitutions: Vec<Substitution>,
}

/// Which of a slice's stored names are those of a run's reads.
#[derive(Clone, Copy)]
pub struct RunNames {
    first: usize,
    /// The reads that have one.
    stored: u64,
}

impl RunNames {
    /// The place of a read's name among the slice's, unless its writer has dropped it.
    pub fn index_of(&self, read: &PlainRead) -> Option<usize> {
        let earlier = (self.stored & first_lanes(read.name as usize)).count_ones() as usize;
        (self.stored >> read.name & 1 == 1).then_some(self.first + earlier)
    }
}

/// A bit for each of the next records that is of some kind.
struct Kinds {
    /// Nothing in its own values keeps it from being plain.
    usual: u64,
    detached: u64,
    linked: u64,
    with_features: u64,
}

impl Kinds {
    #[inline(always)]
    fn of(lanes: impl Lanes, records: Records<'_>, tag_lists: u32) -> Kinds {
        let [flags, cram_flags, lengths, steps, _, tags, feature_counts, _] = records;
        const USUAL: i32 = 0x10;
        const WITH_FEATURES: i32 = 0x20;
        let mut kinds = [0u8; MAX_RUN];
        for (number, kind) in kinds.iter_mut().enumerate() {
            let is_usual = (flags[number] & i32::from(UNMAPPED) == 0)
                & (cram_flags[number] & (HAS_QUALITIES | UNKNOWN_BASES) == HAS_QUALITIES)
                & (1..=MAX_BASES as i32).contains(&lengths[number])
                & (steps[number] >= 0)
                & ((tags[number] as u32) < tag_lists);
            let mate = cram_flags[number] & (DETACHED | MATE_DOWNSTREAM);
            let has_features = feature_counts[number] != 0;
            *kind = (mate
                | (USUAL * i32::from(is_usual))
                | (WITH_FEATURES * i32::from(has_features))) as u8;
        }
        let mut masks = [USUAL, DETACHED, MATE_DOWNSTREAM, WITH_FEATURES].map(|bit| bit as u64);
        for mask in &mut masks {
            let mut own = kinds;
            own.iter_mut().for_each(|kind| *kind &= *mask as u8);
            *mask = !lanes.below(&own, 1);
        }
        let [usual, detached, downstream, with_features] = masks;
        Kinds { usual, detached, linked: downstream & !detached, with_features }
    }
}

/// How many of the first bits have no more than `most` ones among them.
#[inline(always)]
fn bits_with_at_most(most: usize, bits: u64) -> usize {
    if bits.count_ones() as usize <= most {
        return MAX_RUN;
    }
    (0..most).fold(bits, |rest, _| rest & (rest - 1)).trailing_zeros() as usize
}

impl<'a> RecordDecoder<'a> {
    /// Prepares for [`RecordDecoder::next_run`], unless no record of the slice can be plain.
    pub fn plain_records(&self, bases: Bases, simd: Simd) -> Option<PlainRecords> {
        let compression = self.compression;
        (compression.positions_are_deltas && !compression.reads_names).then_some(())?;
        u32::try_from(self.qualities?.len()).ok()?;
        self.header.contigs.get(usize::try_from(self.contig).ok()?)?;
        let tag_lists = compression.tag_dictionary.iter().take_while(|tags| tags.is_empty());
        Some(PlainRecords {
            tag_lists: tag_lists.count() as u32,
            reads: Box::new([const { PlainRead::NONE }; _]),
            pieces: Pieces::new(bases, self.proved, simd),
            substitutions: Vec::new(),
        })
    }

    /// Decodes up to `most` records, as long as they are plain.
    #[inline(always)]
    pub fn next_run<'r>(
        &mut self,
        (lanes, plain): (impl Lanes, &'r mut PlainRecords),
        most: usize,
        precedent: Precedent,
        pages: &mut PageCache<'_>,
    ) -> Result<(Run<'r>, RunNames)>
    where
        'a: 'r,
    {
        self.columns.top_up(OF_RECORD, MAX_RUN);
        self.columns.top_up(OF_DETACHED, MAX_RUN);
        self.columns.top_up(OF_LINKED, MAX_RUN);
        self.columns.top_up(OF_FEATURE, MAX_FEATURES);
        self.columns.top_up(OF_SUBSTITUTION, MAX_FEATURES);
        let (compression, columns) = (self.compression, &self.columns);
        let (records, waiting) = columns.next_values(OF_RECORD);
        let ([kinds, distances], [choices]) =
            (columns.waiting(OF_FEATURE), columns.waiting(OF_SUBSTITUTION));
        let (stop, clip_block) = match *compression.series(b"SC") {
            Encoding::ByteArrayStop(stop, block) => (stop, Some(block)),
            _ => (0, None),
        };
        let clips = clip_block.map_or(Cursor(&[]), |block| columns.streams.external[block]);
        let matrix = &compression.substitution_matrix;
        let mut features = Features { kinds, distances, choices, clips, stop, matrix };
        let Kinds { usual, detached, linked, with_features } =
            Kinds::of(lanes, records, plain.tag_lists);
        let limits = [
            if precedent.listed == self.contig as u32 { most.min(waiting) } else { 0 },
            usual.trailing_ones() as usize,
            bits_with_at_most(columns.waiting(OF_DETACHED)[0].len(), detached),
            bits_with_at_most(columns.waiting(OF_LINKED)[0].len(), linked),
        ];
        let (mut count, max_features) =
            (limits.into_iter().fold(MAX_RUN, usize::min), features.plain(MAX_FEATURES));
        loop {
            count = self.lay_out(plain, records, (count, max_features), precedent, pages)?;
            match plain.add_features(features, records[6], with_features & first_lanes(count)) {
                Ok(rest) => break features = rest,
                // That is rare, so the reads before it are simply made again.
                Err(number) => count = number,
            }
        }

        let reads = &plain.reads[..count];
        if let Some(last) = reads.last() {
            // Records count positions from 1.
            self.position = last.position as i32 + 1;
            self.taken_qualities = last.qualities as usize + last.length as usize;
        }
        let [detached, linked] = [detached & first_lanes(count), linked & first_lanes(count)];
        let stored = if compression.preserves_names { first_lanes(count) } else { detached };
        let names = RunNames { first: self.stored_names, stored };
        self.stored_names += stored.count_ones() as usize;
        let taken_features = kinds.len() - features.kinds.len();
        let taken_clips = clips.0.len() - features.clips.0.len();
        self.columns.skip(OF_RECORD, count);
        self.columns.skip(OF_DETACHED, detached.count_ones() as usize);
        self.columns.skip(OF_LINKED, linked.count_ones() as usize);
        self.columns.skip(OF_FEATURE, taken_features);
        self.columns.skip(OF_SUBSTITUTION, plain.substitutions.len());
        if let Some(block) = clip_block {
            self.columns.streams.external[block].bytes(taken_clips);
        }
        #[cfg(test)]
        crate::input::cram::tests::PLAIN_READS.with(|reads| reads.update(|reads| reads + count));
        let is_on_reference = matches!(plain.pieces.bases, Bases::Reference(_));
        let run = Run {
            precedent,
            reads,
            packed: &plain.pieces.packed,
            qualities: self.qualities.expect("a slice with plain records has them").from(0),
            copied: plain.pieces.under(reads).map(|(packed, bases)| Copied {
                reads: !with_features,
                packed,
                bases,
            }),
            substitutions: is_on_reference.then_some(&plain.substitutions),
        };
        Ok((run, names))
    }

    /// Makes reads of at most so many usual records with at most so many features, as if they had none. Returns their number.
    #[inline(never)]
    fn lay_out(
        &self,
        PlainRecords { reads, pieces, .. }: &mut PlainRecords,
        [flags, _, lengths, steps, groups, _, feature_counts, mapqs]: Records<'_>,
        (most, max_features): (usize, usize),
        precedent: Precedent,
        pages: &mut PageCache<'_>,
    ) -> Result<usize> {
        let block = self.qualities.expect("a slice with plain records has them");
        let (mut position, mut qualities) = (i64::from(self.position) - 1, self.taken_qualities);
        if position + i64::from(steps[0]) < precedent.start.into() {
            return Ok(0);
        }
        pieces.tidy();
        let end = i64::from(precedent.end).min(i32::MAX.into());
        let (mut piece, mut features_left) = (pieces.last, max_features as i64);
        let (max_qualities, are_all_given) = (block.len(), block.are_all_given());
        for (number, read) in reads.iter_mut().enumerate().take(most) {
            let length = lengths[number] as u32;
            position += i64::from(steps[number]);
            features_left -= i64::from(feature_counts[number] as u32);
            let positions = position..position + i64::from(length);
            if positions.end > end
                || features_left < 0
                || qualities + length as usize > max_qualities
                || !(are_all_given || block.are_given(qualities))
            {
                return Ok(number);
            }
            read.group = match self.groups.get(groups[number] as usize) {
                Some(GroupTag::Listed(group)) => *group,
                None if groups[number] < 0 && precedent.allows_ungrouped => Group::UNKNOWN,
                _ => return Ok(number),
            };
            read.packed = match piece.find(positions.clone()) {
                Some(packed) => packed,
                None => {
                    piece = pieces.add((precedent.contig, position as u64), pages)?;
                    let Some(packed) = piece.find(positions) else { return Ok(number) };
                    packed
                }
            };
            (read.position, read.flags) = (position as u32, flags[number] as u16);
            (read.length, read.stretch) = (length, 0..length);
            (read.mapq, read.qualities, read.name) =
                (mapqs[number] as u8, qualities as u32, number as u32);
            qualities += length as usize;
        }
        Ok(most)
    }
}

impl PlainRecords {
    /// Gives these reads their features, and returns the rest of those. Fails with the number of a read that is not plain.
    #[inline(never)]
    fn add_features<'f>(
        &mut self,
        mut features: Features<'f>,
        counts: &[i32; MAX_RUN],
        mut reads: u64,
    ) -> std::result::Result<Features<'f>, usize> {
        // A local vector's length stays in a register.
        let mut substitutions = std::mem::take(&mut self.substitutions);
        substitutions.clear();
        let (own, under) =
            self.pieces.packed.split_first_chunk_mut().expect("it begins with their room");
        while reads != 0 {
            let number = reads.trailing_zeros() as usize;
            let read = (number, &mut self.reads[number]);
            features
                .apply(counts[number] as usize, read, (own, under), &mut substitutions)
                .ok_or(number)?;
            reads &= reads - 1;
        }
        self.substitutions = substitutions;
        Ok(features)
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
