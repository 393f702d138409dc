//! Takes runs of plain records straight from the [columns](super::super::columns).
//!
//! A record is *plain* if it is a short mapped read with qualities, that differs from the reference only by
//! substitutions and by soft clips at its ends, and all of whose values have been decoded ahead. It gets no CIGAR, and
//! is not compared with the reference. Its bases are needed only for the fingerprints, which must not depend on the
//! format, and most are a piece of the packed reference. The first record that is not plain ends the run, and nothing of
//! it has been taken.

use super::differences::{Differences, Features, MAX_BASES};
use super::{DETACHED, HAS_QUALITIES, MATE_DOWNSTREAM, RecordDecoder, UNKNOWN_BASES};
use crate::count::{GroupTag, LANES, MAX_RUN, PlainRead, Precedent, Run, UNMAPPED, pack_pair};
use crate::input::Group;
use crate::input::cram::columns::column;
use crate::input::cram::container::Cursor;
use crate::input::cram::encoding::Encoding;
use crate::reference::PageCache;
use sluice_mapreduce::Result;
use std::ops::Range;

/// These have one value for each mapped record, for each detached one, and so on.
const OF_RECORD: [usize; 8] = columns([b"BF", b"CF", b"RL", b"AP", b"RG", b"TL", b"FN", b"MQ"]);
const OF_DETACHED: [usize; 4] = columns([b"MF", b"NS", b"NP", b"TS"]);
const OF_LINKED: [usize; 1] = columns([b"NF"]);
const OF_FEATURE: [usize; 2] = columns([b"FC", b"FP"]);
const OF_SUBSTITUTION: [usize; 1] = columns([b"BS"]);

/// The room for the bases of a run's reads that are not a piece of the reference.
const OWN_BYTES: usize = MAX_RUN * MAX_BASES / 2;

/// The [name](PlainRead::name) of a read whose writer has dropped it. Others are places among the slice's names.
pub const DROPPED_NAME: u32 = u32::MAX;

/// Where the bases come from that a slice's reads were compressed against.
pub enum Bases {
    /// They are the slice's own, and need not be the reference's.
    Embedded,
    /// They are the reference's, as far as an MD5 proves that.
    Reference(Range<u64>),
}

/// The last run of a slice's plain records, and what it takes to decode the next.
pub struct PlainRecords {
    bases: Bases,
    reads: Vec<PlainRead>,
    /// [`OWN_BYTES`], and then the slice's proved bases from the first on and from the second on.
    packed: Vec<u8>,
    halves: [usize; 2],
    /// The bases under a read, if the slice has no copy of them.
    under: Vec<u8>,
    differences: Differences,
}

impl<'a> RecordDecoder<'a> {
    /// Prepares for [`RecordDecoder::next_run`], unless no record of the slice can be plain.
    pub fn plain_records(&self, bases: Bases) -> Option<PlainRecords> {
        #[cfg(test)]
        (!crate::input::cram::tests::FORBIDS_PLAIN.get()).then_some(())?;
        let compression = self.compression;
        (compression.positions_are_deltas && !compression.reads_names).then_some(())?;
        self.qualities.and(self.header.contigs.get(usize::try_from(self.contig).ok()?))?;
        let mut packed = Vec::with_capacity(OWN_BYTES + self.proved.codes.len() + 2 * LANES);
        packed.resize(OWN_BYTES, 0);
        let halves = [0, 1].map(|first| {
            let pairs = self.proved.codes.get(first..).unwrap_or_default().as_chunks().0;
            packed.extend(pairs.iter().copied().map(pack_pair));
            packed.len() - pairs.len()
        });
        // The kernel is faster if it can load whole vectors in place.
        packed.extend([0; 2 * LANES]);
        let reads = Vec::with_capacity(MAX_RUN);
        Some(PlainRecords {
            bases,
            reads,
            packed,
            halves,
            under: Vec::new(),
            differences: Differences::new(),
        })
    }

    /// Decodes up to `most` records, as long as they are plain.
    #[inline(always)]
    pub fn next_run<'r>(
        &mut self,
        plain: &'r mut PlainRecords,
        most: usize,
        precedent: Precedent,
        pages: &mut PageCache<'_>,
    ) -> Result<Run<'r>>
    where
        'a: 'r,
    {
        let (compression, proved, columns) = (self.compression, self.proved, &self.columns);
        let block = self.qualities.expect("a slice with plain records has them");
        let [flags, cram_flags, lengths, steps, groups, tag_lists, feature_counts, mapqs] =
            columns.waiting(OF_RECORD);
        let ([kinds, distances], [choices]) =
            (columns.waiting(OF_FEATURE), columns.waiting(OF_SUBSTITUTION));
        let (stop, clip_block) = match *compression.series(b"SC") {
            Encoding::ByteArrayStop(stop, block) => (stop, Some(block)),
            _ => (0, None),
        };
        let clips = clip_block.map_or(Cursor(&[]), |block| columns.streams.external[block]);
        let matrix = &compression.substitution_matrix;
        let mut features = Features { kinds, distances, choices, clips, stop, matrix };
        let max_detached = columns.waiting(OF_DETACHED)[0].len();
        let max_linked = columns.waiting(OF_LINKED)[0].len();
        let (mut detached, mut linked, mut substitutions) = (0, 0, 0);
        // Records count positions from 1.
        let (mut position, mut qualities) = (i64::from(self.position) - 1, self.taken_qualities);
        let (mut first, end) =
            (i64::from(precedent.start), i64::from(precedent.end).min(i32::MAX.into()));
        let is_known = precedent.listed == self.contig as u32;
        plain.reads.clear();
        plain.differences.substitutions.clear();
        for number in 0..if is_known { most.min(flags.len()).min(MAX_RUN) } else { 0 } {
            let (flags, cram_flags, length) =
                (flags[number] as u16, cram_flags[number], lengths[number] as usize);
            let start = position + i64::from(steps[number]);
            let is_detached = cram_flags & DETACHED != 0;
            let is_linked = cram_flags & (DETACHED | MATE_DOWNSTREAM) == MATE_DOWNSTREAM;
            let is_plain = flags & UNMAPPED == 0
                && cram_flags & (HAS_QUALITIES | UNKNOWN_BASES) == HAS_QUALITIES
                && (1..=MAX_BASES).contains(&length)
                && first <= start
                && start + length as i64 <= end
                && detached + usize::from(is_detached) <= max_detached
                && linked + usize::from(is_linked) <= max_linked
                && qualities + length <= block.len()
                && block.are_given(qualities)
                && compression
                    .tag_dictionary
                    .get(tag_lists[number] as usize)
                    .is_some_and(Vec::is_empty);
            let group = match self.groups.get(groups[number] as usize) {
                _ if !is_plain => break,
                Some(GroupTag::Listed(group)) => *group,
                None if groups[number] < 0 && precedent.allows_ungrouped => Group::UNKNOWN,
                _ => break,
            };
            let offset = (start as u64).wrapping_sub(proved.start) as usize;
            let copied = proved.codes.get(offset..).and_then(<[u8]>::first_chunk);
            let (mut stretch, mut packed) = (0..length, plain.halves[offset % 2] + offset / 2);
            if feature_counts[number] != 0 || copied.is_none() {
                let positions = start as u64..start as u64 + length as u64;
                let under = match (copied, &plain.bases) {
                    (Some(under), _) => under,
                    (None, Bases::Reference(known))
                        if known.start <= positions.start && positions.end <= known.end =>
                    {
                        plain.under.clear();
                        pages.append(
                            precedent.contig,
                            positions.start,
                            length,
                            &mut plain.under,
                        )?;
                        plain.under.extend_from_slice(&[0; MAX_BASES]);
                        plain.under.first_chunk().expect("it has been padded")
                    }
                    (None, _) => break,
                };
                let mut rest = features;
                let applied = plain.differences.apply(
                    &mut rest,
                    feature_counts[number] as usize,
                    length,
                    under,
                );
                let Some(aligned) = applied else { break };
                (features, stretch, packed) = (rest, aligned, number * MAX_BASES / 2);
                let room = plain.packed[packed..].first_chunk_mut().expect("each read has room");
                plain.differences.pack(length, room);
            }
            let name = match compression.preserves_names {
                true => (self.stored_names + number) as u32,
                false if is_detached => (self.stored_names + detached) as u32,
                false => DROPPED_NAME,
            };
            let found = plain.differences.substitutions.len() as u16;
            plain.reads.push(PlainRead {
                position: start as u32,
                flags,
                mapq: mapqs[number] as u8,
                group,
                length: length as u32,
                stretch: stretch.start as u32..stretch.end as u32,
                packed: packed as u32,
                qualities: qualities as u32,
                substitutions: substitutions..found,
                name,
            });
            (position, first) = (start, start);
            substitutions = found;
            qualities += length;
            detached += usize::from(is_detached);
            linked += usize::from(is_linked);
        }

        let count = plain.reads.len();
        (self.position, self.taken_qualities) = ((position + 1) as i32, qualities);
        self.stored_names += if compression.preserves_names { count } else { detached };
        let taken_features = kinds.len() - features.kinds.len();
        let taken_clips = clips.0.len() - features.clips.0.len();
        self.columns.skip(OF_RECORD, count);
        self.columns.skip(OF_DETACHED, detached);
        self.columns.skip(OF_LINKED, linked);
        self.columns.skip(OF_FEATURE, taken_features);
        self.columns.skip(OF_SUBSTITUTION, substitutions.into());
        if let Some(block) = clip_block {
            self.columns.streams.external[block].bytes(taken_clips);
        }
        #[cfg(test)]
        crate::input::cram::tests::PLAIN_READS.with(|reads| reads.update(|reads| reads + count));
        let is_on_reference = matches!(plain.bases, Bases::Reference(_));
        Ok(Run {
            precedent,
            reads: &plain.reads,
            packed: &plain.packed,
            qualities: block.from(0),
            substitutions: is_on_reference.then_some(&plain.differences.substitutions),
        })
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
