//! Pileups as the values of records.
//!
//! A value is one or more coded pileups in a row, each behind its length, and stands for their sum.
//! Combining two values therefore only appends, and recodes when the value has doubled: unsorted
//! input sends a window in hundreds of small pieces, and recoding for each would take quadratic
//! time.

use super::bits::{Reader, Writer};
use super::{Allele, Change, Column, Pileup, Strands, Track};
use crate::window::WIDTH;

const LETTERS: &[u8; 5] = b"ACGTN";

/// Alleles come first, so that the search for rows can stop after them.
const ORDER: [Track; 6] =
    [Track::Snv, Track::Whole, Track::Open, Track::Close, Track::Hole, Track::Blank];

/// Values below this size are not worth recoding.
const SMALL_BYTES: usize = 256;

/// Adds the value `other` to `value`.
pub fn combine(value: &mut Vec<u8>, other: &[u8]) -> Option<()> {
    value.extend_from_slice(other);
    if value.len() > 2 * split_piece(value)?.0.len() + SMALL_BYTES {
        let mut sum = Pileup::default();
        sum.decode(value)?;
        sum.encode(value);
    }
    Some(())
}

/// Replaces `value` with that of a long indel's record, which is only its reads.
pub fn encode_strands(reads: Strands, value: &mut Vec<u8>) {
    value.clear();
    let mut out = Writer::new(value);
    reads.iter().for_each(|count| out.golomb(*count, 0));
    out.finish();
}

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
        value.clear();
        let mut out = Writer::new(value);
        out.golomb(self.usual_length.into(), 8);
        self.write_indels(&mut out);
        ORDER.iter().for_each(|track| self.column(*track).write(&mut out));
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
        let mut bits = Reader::new(bytes);
        self.usual_length = bits.golomb(8).filter(|length| *length <= WIDTH.into())? as u16;
        self.read_indels(&mut bits)?;
        self.columns.iter_mut().for_each(Column::clear);
        tracks.iter().try_for_each(|track| self.columns[*track as usize].read(&mut bits))
    }

    fn write_indels(&self, out: &mut Writer<'_>) {
        out.golomb(self.indels.len() as u64, 0);
        let (shift, mut previous) = (gap_shift(self.indels.len()), 0);
        for (Allele { offset, change }, reads) in &self.indels {
            out.rice(u32::from(offset - previous), shift);
            previous = *offset;
            reads.iter().for_each(|count| out.golomb(*count, 0));
            match change {
                Change::Deletion(length) => out.golomb(u64::from(length - 1) * 2, 1),
                Change::Insertion(letters) => {
                    out.golomb(letters.len() as u64 * 2 - 1, 1);
                    let width = if letters.contains(&b'N') { 3 } else { 2 };
                    out.put(u64::from(width - 2), 1);
                    for letter in letters {
                        out.put(
                            LETTERS.iter().take_while(|other| *other != letter).count() as u64,
                            width,
                        );
                    }
                }
                Change::Snv(_) => unreachable!("SNVs are kept in their column"),
            }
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

/// The Rice parameter for the gaps between so many indels in a window.
fn gap_shift(indels: usize) -> u32 {
    (WIDTH as usize / indels.saturating_add(1)).max(1).ilog2()
}

/// The first coded pileup of a value, and the rest of the value.
fn split_piece(value: &[u8]) -> Option<(&[u8], &[u8])> {
    let (prefix, rest) = value.split_at(value.iter().take(8).position(|byte| *byte < 0x80)? + 1);
    rest.split_at_checked(
        prefix.iter().rev().fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f)),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Counts of every magnitude, up to what a few pileups can add up to without overflow.
    fn count() -> impl Strategy<Value = u64> {
        prop_oneof![
            Just(1),
            1..5u64,
            (any::<u64>(), 8..64u32).prop_map(|(bits, shift)| 1 + (bits >> shift))
        ]
    }

    /// Intervals of `usual_length`, SNVs and indels, each with the depth that it needs.
    fn pileup() -> impl Strategy<Value = Pileup> {
        let change = prop_oneof![
            (1..u32::MAX).prop_map(Change::Deletion),
            "[ACGT]{1,3}N?".prop_map(|letters| Change::Insertion(letters.as_bytes().into())),
        ];
        let indel = (0..WIDTH as u16, change, 0..3u64, count()).prop_map(
            |(offset, change, forward, reverse)| (Allele { offset, change }, [forward, reverse]),
        );
        let intervals = prop::collection::vec((0..2 * (WIDTH as u16 - 2), count()), 0..60);
        (1..=3u16, intervals, prop::collection::vec(indel, 0..5)).prop_map(
            |(usual_length, intervals, indels)| {
                let mut pileup = Pileup { usual_length, ..Pileup::default() };
                let snvs = intervals
                    .iter()
                    .step_by(3)
                    .map(|(cell, count)| (cell / 2 * 8 + cell % 2, *count));
                pileup.columns[Track::Snv as usize] = Column::sum(snvs.collect());
                pileup.columns[Track::Whole as usize] = Column::sum(intervals);
                pileup.set_indels(indels);
                pileup
            },
        )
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
        fn combining_adds_every_count_even_past_32_bits(
            parts in prop::collection::vec(pileup(), 2..6),
        ) {
            let (mut value, mut sum) = (encoded(&parts[0]), Pileup::default());
            parts[1..].iter().for_each(|part| combine(&mut value, &encoded(part)).unwrap());
            sum.decode(&value).unwrap();

            let (mut total, mut sites) =
                (sum.sites(), Vec::from_iter(parts.iter().map(Pileup::sites)));
            for offset in 0..WIDTH as u16 {
                let each = Vec::from_iter(sites.iter_mut().map(|site| site(offset)));
                assert_eq!(total(offset).depth, each.iter().map(|site| site.depth).sum::<u64>());
                assert_eq!(
                    total(offset).reference[1],
                    each.iter().map(|site| site.reference[1]).sum::<u64>()
                );
            }
            for (allele, _) in parts.iter().flat_map(|part| part.alleles(1)) {
                let reads = [0, 1].map(|strand| {
                    parts.iter().map(|part| part.support(&allele)[strand]).sum::<u64>()
                });
                assert_eq!(sum.support(&allele), reads);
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
        }
    }
}
