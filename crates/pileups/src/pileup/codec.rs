//! Pileups as the values of records.
//!
//! A value is one or more coded pileups in a row, each behind its length, and stands for their sum.
//! Combining two values therefore only appends. Unsorted input sends a window in many small pieces,
//! which are recoded as one before they are written. Whoever only reads them adds up what it needs.

use super::bits::{Reader, Writer};
use super::{Allele, Change, Column, DenseColumn, Pileup, Room, ShortIndel, Strands, Track};
use crate::window::WIDTH;
use std::sync::LazyLock;

const LETTERS: &[u8; 5] = b"ACGTN";

/// Alleles come first, so that the search for rows can stop after them. Holes come last, so that a
/// [`Lookup`](super::Lookup) need not find their end.
const ORDER: [Track; 6] =
    [Track::Snv, Track::Whole, Track::Open, Track::Close, Track::Blank, Track::Hole];

/// Recoding takes as long as counting some dozens of reads does, which fewer pieces do not repay.
const MIN_PIECES_TO_COMPACT: usize = 4;
/// Nor do so few bytes.
const MIN_BYTES_TO_COMPACT: usize = 256;
/// While values are combined, they are recoded only if they have doubled and grown by this much.
const MAX_LOOSE_BYTES: usize = 32 << 10;

/// Adds the value `other` to `value`.
pub fn combine(value: &mut Vec<u8>, other: &[u8]) -> Option<()> {
    value.extend_from_slice(other);
    let is_large = value.len() > 2 * split_piece(value)?.0.len() + MAX_LOOSE_BYTES;
    if is_large { recode(value) } else { Some(()) }
}

/// Makes a value of many pieces smaller.
pub fn compact(value: &mut Vec<u8>) -> Option<()> {
    let rests = std::iter::successors(split_piece(value), |(_, rest)| split_piece(rest));
    let has_many = rests.take(MIN_PIECES_TO_COMPACT).count() == MIN_PIECES_TO_COMPACT;
    if has_many && value.len() >= MIN_BYTES_TO_COMPACT { recode(value) } else { Some(()) }
}

fn recode(value: &mut Vec<u8>) -> Option<()> {
    let mut sum = Pileup::default();
    sum.decode(value)?;
    sum.encode(value);
    Some(())
}

/// Replaces `value` with that of a long indel's record, which is only its reads.
pub fn encode_strands(reads: Strands, value: &mut Vec<u8>) {
    value.clear();
    let mut out = Writer::new(value);
    reads.iter().for_each(|count| out.golomb(*count, 0));
    out.finish();
}

/// The reverse of [`encode_strands`].
pub fn decode_strands(value: &[u8]) -> Option<Strands> {
    let mut bits = Reader::new(value);
    Some([bits.golomb(0)?, bits.golomb(0)?])
}

/// As [`combine`], for the record of a long indel.
pub fn combine_strands(value: &mut Vec<u8>, other: &[u8]) -> Option<()> {
    let (reads, more) = (decode_strands(value)?, decode_strands(other)?);
    encode_strands([reads[0] + more[0], reads[1] + more[1]], value);
    Some(())
}

impl Pileup {
    /// Replaces `value` with this pileup's code.
    pub fn encode(&self, value: &mut Vec<u8>) {
        self.encode_around(|_, out| self.write_indels(out), None, &mut Room::default(), value);
    }

    /// The same, but with these indels in place of its own, and perhaps with other holes. The indels are sorted by
    /// their alleles.
    #[inline(always)]
    pub(crate) fn encode_with(
        &self,
        indels: &[ShortIndel],
        holes: Option<DenseColumn<'_>>,
        room: &mut Room,
        value: &mut Vec<u8>,
    ) {
        self.encode_around(
            #[inline(always)]
            |room, out| write_short_indels(indels, &mut room.ends, out),
            holes,
            room,
            value,
        );
    }

    #[inline(always)]
    fn encode_around(
        &self,
        indels: impl FnOnce(&mut Room, &mut Writer<'_>),
        holes: Option<DenseColumn<'_>>,
        room: &mut Room,
        value: &mut Vec<u8>,
    ) {
        value.clear();
        let mut out = Writer::new(value);
        out.golomb(self.usual_length.into(), 8);
        indels(room, &mut out);
        for track in &ORDER {
            match holes.filter(|_| *track == Track::Hole) {
                Some(holes) => holes.write(&mut out),
                None => self.column(*track).write(room, &mut out),
            }
        }
        out.finish();

        let (body, mut rest) = (value.len(), value.len());
        while rest >= 0x80 {
            value.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        value.push(rest as u8);
        value.rotate_left(body);
    }

    /// Replaces this pileup with the sum that `value` stands for.
    pub fn decode(&mut self, value: &[u8]) -> Option<()> {
        self.decode_tracks(value, &ORDER)
    }

    /// As [`Pileup::decode`], but much faster, and good only for [`Pileup::alleles`].
    pub fn decode_alleles(&mut self, value: &[u8]) -> Option<()> {
        self.decode_tracks(value, &ORDER[..1])
    }

    fn decode_tracks(&mut self, value: &[u8], tracks: &[Track]) -> Option<()> {
        let (first, mut rest) = split_piece(value)?;
        self.read_piece(first, tracks)?;
        if rest.is_empty() {
            return Some(());
        }
        let mut entries = self.columns.each_ref().map(|column| Vec::from_iter(column.iter()));
        let mut indels = std::mem::take(&mut self.indels);
        let mut piece = Pileup::default();
        while !rest.is_empty() {
            let bytes;
            (bytes, rest) = split_piece(rest)?;
            piece.read_piece(bytes, tracks)?;
            indels.append(&mut piece.indels);
            for &track in tracks {
                let column = piece.column(track);
                if track == Track::Whole && piece.usual_length != self.usual_length {
                    let ends =
                        column.iter().map(|(cell, count)| (cell + 2 * piece.usual_length, count));
                    entries[Track::Open as usize].extend(column.iter());
                    entries[Track::Close as usize]
                        .extend(ends.filter(|end| end.0 < 2 * WIDTH as u16));
                } else {
                    entries[track as usize].extend(column.iter());
                }
            }
        }
        self.columns = entries.map(Column::sum);
        self.set_indels(indels);
        Some(())
    }

    fn read_piece(&mut self, bytes: &[u8], tracks: &[Track]) -> Option<()> {
        let mut bits = self.read_head(bytes)?;
        self.columns.iter_mut().for_each(Column::clear);
        tracks.iter().try_for_each(|track| self.columns[*track as usize].read(&mut bits))
    }

    /// Reads all of one coded pileup but its columns, and returns a reader of those.
    pub(super) fn read_head<'b>(&mut self, bytes: &'b [u8]) -> Option<Reader<'b>> {
        let mut bits = Reader::new(bytes);
        self.usual_length = bits.golomb(8).filter(|length| *length <= WIDTH.into())? as u16;
        self.read_indels(&mut bits)?;
        Some(bits)
    }

    fn write_indels(&self, out: &mut Writer<'_>) {
        out.golomb(self.indels.len() as u64, 0);
        let (shift, mut previous) = (gap_shift(self.indels.len()), 0);
        for (Allele { offset, change }, reads) in &self.indels {
            out.rice(u32::from(offset - previous), shift);
            previous = *offset;
            reads.iter().for_each(|count| out.golomb(*count, 0));
            write_change(change, out);
        }
    }

    fn read_indels(&mut self, bits: &mut Reader<'_>) -> Option<()> {
        let count = bits.golomb(0)? as usize;
        let (shift, mut offset) = (gap_shift(count), 0u16);
        self.indels.clear();
        for _ in 0..count {
            offset = offset.checked_add(bits.rice(shift)?.try_into().ok()?)?;
            let reads = [bits.golomb(0)?, bits.golomb(0)?];
            let shape = bits.golomb(1)?;
            let length = u32::try_from(shape / 2 + 1).ok()?;
            let change = if shape % 2 == 0 {
                Change::Deletion(length)
            } else {
                let width = 2 + bits.take(1) as u32;
                (length as usize <= bits.bits_left()).then_some(())?;
                let letters = (0..length).map(|_| LETTERS.get(bits.take(width) as usize).copied());
                Change::Insertion(letters.collect::<Option<_>>()?)
            };
            self.indels.push((Allele { offset, change }, reads));
        }
        Some(())
    }
}

fn write_change(change: &Change, out: &mut Writer<'_>) {
    match change {
        Change::Deletion(length) => out.golomb(u64::from(length - 1) * 2, 1),
        Change::Insertion(letters) => {
            out.golomb(letters.len() as u64 * 2 - 1, 1);
            let width = if letters.contains(&b'N') { 3 } else { 2 };
            out.put(u64::from(width - 2), 1);
            for letter in letters {
                out.put(LETTERS.iter().take_while(|other| *other != letter).count() as u64, width);
            }
        }
        Change::Snv(_) => unreachable!("SNVs are kept in their column"),
    }
}

/// Writes what [`Pileup::write_indels`] would for the sums of these. `ends` is a buffer.
#[inline(always)]
fn write_short_indels(indels: &[ShortIndel], ends: &mut Vec<[u32; 2]>, out: &mut Writer<'_>) {
    static CODES: LazyLock<Vec<(u64, u32)>> = LazyLock::new(|| {
        let changes = (0..ShortIndel::CHANGES as u32).map(ShortIndel::change);
        let code = |change| Writer::record(|out| write_change(&change, out));
        changes.map(|change| change.map_or((0, 0), code)).collect()
    });
    // For each allele, the reads up to its last, and how many of those are on the reverse strand.
    ends.resize(ends.len().max(indels.len()), [0, 0]);
    let (ends, mut alleles, mut reverse) = (&mut ends[..], 0, 0);
    for (index, indel) in indels.iter().enumerate() {
        reverse += indel.strand() as u32;
        ends[alleles] = [index as u32 + 1, reverse];
        alleles +=
            usize::from(!indels.get(index + 1).is_some_and(|next| next.has_allele_of(*indel)));
    }
    out.golomb(alleles as u64, 0);
    let (codes, shift, mut previous, mut before) = (&CODES[..], gap_shift(alleles), 0, [0, 0]);
    for end in &ends[..alleles] {
        let (indel, reverse) = (indels[end[0] as usize - 1], end[1] - before[1]);
        out.rice(u32::from(indel.offset() - previous), shift);
        out.golomb((end[0] - before[0] - reverse).into(), 0);
        out.golomb(reverse.into(), 0);
        let (code, bits) = codes[indel.change_number()];
        out.put(code, bits);
        (previous, before) = (indel.offset(), *end);
    }
}

/// The Rice parameter for the gaps between so many indels in a window.
fn gap_shift(indels: usize) -> u32 {
    (WIDTH as usize / indels.saturating_add(1)).max(1).ilog2()
}

/// The first coded pileup of a value, and the rest of the value.
pub(super) fn split_piece(value: &[u8]) -> Option<(&[u8], &[u8])> {
    let (prefix, rest) = value.split_at(value.iter().take(8).position(|byte| *byte < 0x80)? + 1);
    rest.split_at_checked(
        prefix.iter().rev().fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f)),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pileup::Counts;
    use crate::pileup::Lookup;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    /// Counts of every magnitude, up to what a few pileups can add up to without overflow.
    fn count() -> impl Strategy<Value = u64> {
        prop_oneof![
            Just(1),
            1..5u64,
            (any::<u64>(), 8..64u32).prop_map(|(bits, shift)| 1 + (bits >> shift))
        ]
    }

    /// Intervals of `usual_length`, some of which begin with an SNV or a hole, and indels.
    fn pileup() -> impl Strategy<Value = Pileup> {
        let change = prop_oneof![
            (1..u32::MAX).prop_map(Change::Deletion),
            "[ACGT]{1,3}N?".prop_map(|letters| Change::Insertion(letters.as_bytes().into())),
        ];
        let indel = (0..WIDTH as u16, change, 0..3u64, count()).prop_map(
            |(offset, change, forward, reverse)| (Allele { offset, change }, [forward, reverse]),
        );
        let cell = || 0..2 * (WIDTH as u16 - 2);
        // The last has few cells with large counts, which still fit a multiset.
        let intervals = prop_oneof![
            prop::collection::vec((cell(), count()), 0..60),
            prop::collection::vec((cell(), Just(1)), 0..9000),
            prop::collection::vec(
                (2000..3000u16, prop_oneof![999 => Just(1), 1 => 50..130u64]),
                900
            ),
        ];
        (1..=3u16, intervals, prop::collection::vec(indel, 0..5)).prop_map(
            |(usual_length, intervals, indels)| {
                let mut pileup = Pileup { usual_length, ..Pileup::default() };
                let snvs = intervals
                    .iter()
                    .step_by(3)
                    .map(|(cell, count)| (cell / 2 * 8 + cell % 2, *count));
                pileup.columns[Track::Snv as usize] = Column::sum(snvs.collect());
                let holes = intervals.iter().enumerate().filter(|(index, _)| index % 3 > 0);
                pileup.columns[Track::Hole as usize] = Column::sum(holes.map(|it| *it.1).collect());
                pileup.columns[Track::Whole as usize] = Column::sum(intervals);
                pileup.set_indels(indels);
                pileup
            },
        )
    }

    /// The formulas at the head of the module `pileup`, for such pileups.
    fn count_plainly(pieces: &[Pileup], allele: &Allele) -> Counts {
        let (mut counts, offset) = (Counts::default(), allele.offset);
        for (piece, strand) in pieces.iter().flat_map(|piece| [(piece, 0), (piece, 1)]) {
            let count = |track, cell: u16| {
                let Column { cells, counts } = piece.column(track);
                cells.binary_search(&(cell + strand as u16)).map_or(0, |index| counts[index])
            };
            let starts = (offset + 1).saturating_sub(piece.usual_length)..=offset;
            let intervals: u64 = starts.map(|start| count(Track::Whole, 2 * start)).sum();
            let (bases, snvs) =
                (intervals - count(Track::Hole, 2 * offset), count(Track::Snv, 8 * offset));
            let indel = piece.indels.iter().find(|indel| indel.0 == *allele);
            counts.site.depth += bases;
            counts.site.reference[strand] += bases - snvs;
            counts.allele[strand] += match allele.change {
                Change::Snv(_) => snvs,
                _ => indel.map_or(0, |indel| indel.1[strand]),
            };
        }
        counts
    }

    fn encoded(pileup: &Pileup) -> Vec<u8> {
        let mut value = Vec::new();
        pileup.encode(&mut value);
        value
    }

    proptest! {
        #[test]
        fn a_pileup_survives_its_code(pileup in pileup()) {
            let mut decoded = Pileup::default();
            decoded.decode(&encoded(&pileup)).unwrap();
            assert_eq!(decoded, pileup);
        }

        #[test]
        fn a_lookup_finds_the_sums_of_all_pieces_even_past_32_bits(
            pieces in prop::collection::vec(pileup(), 1..6),
            step in 1..400usize,
            compacts: bool,
        ) {
            let mut value = encoded(&pieces[0]);
            pieces[1..].iter().for_each(|piece| combine(&mut value, &encoded(piece)).unwrap());
            if compacts {
                compact(&mut value).unwrap();
            }
            let snv = |offset| Allele { offset, change: Change::Snv(0) };
            let indels = pieces.iter().flat_map(|piece| &piece.indels).map(|it| it.0.clone());
            let snvs = (0..WIDTH as u16).rev().step_by(step).map(snv);
            let alleles = Vec::from_iter(BTreeSet::from_iter(indels.chain(snvs)));

            let mut lookup = Lookup::new(&alleles);
            for (allele, found) in alleles.iter().zip(lookup.count(&value).unwrap().0) {
                assert_eq!(*found, count_plainly(&pieces, allele), "{allele:?}");
            }
        }

        #[test]
        fn a_damaged_value_never_hangs_or_panics_the_decoder(
            pileup in pileup(), at: usize, byte: u8,
        ) {
            let mut value = encoded(&pileup);
            let at = at % value.len();
            value[at] = byte;
            let _ = Pileup::default().decode(&value);
            let alleles = [5, 700, 3071].map(|offset| Allele { offset, change: Change::Snv(0) });
            let _ = Lookup::new(&alleles).count(&value);
        }
    }
}
