//! The code of a list of alleles in one window, each with a count of reads. It serves for what a
//! sample's reads show in stage 0 and, without the counts, for the broadcast.
//!
//! Most alleles are sequencing errors that one read shows, at random places, so nearly all of the
//! bits go to their positions and bases. These *singles* come last, since a reader can often do
//! without them.

use super::range_coder::{Chance, Coder, Decoder, Encoder, ONE};
use sluice_pileups::pileup::{Allele, Change};
use sluice_pileups::window::WIDTH;
use std::ops::Range;

/// Alleles, each with at least one read.
pub type AlleleList = Vec<(Allele, u64)>;

/// Where the probabilities of `ACGT` begin for an SNV, if the reference has `A`, `C`, `G`, `T` or
/// `N`.
const SNV_BASES: [[u16; 5]; 5] = {
    let (third, quarter, one) = ((ONE / 3) as u16, (ONE / 4) as u16, ONE as u16);
    [
        [0, 1, third, 2 * third, one],
        [0, third, third + 1, 2 * third, one],
        [0, third, 2 * third, 2 * third + 1, one],
        [0, third, 2 * third, one - 1, one],
        [0, quarter, 2 * quarter, 3 * quarter, one],
    ]
};

/// The same for `ACGTN` in an insertion.
const INSERTED_LETTERS: [u16; 6] = [0, 8160, 16320, 24480, 32640, ONE as u16];

/// Replaces `value` with the list's code. Counts above `max_reads` are lowered to it. The alleles
/// must be in the order of their offsets. `letters` are the reference in the window.
pub fn encode(list: &mut AlleleList, max_reads: u64, letters: &[u8], value: &mut Vec<u8>) {
    let is_single = |(_, reads): &(Allele, u64)| max_reads.min(*reads) == 1;
    list.sort_by_key(is_single);
    let (singles, end) = (list.partition_point(|entry| !is_single(entry)), list.len());
    let (mut encoder, valid) = (Encoder::new(value), "the alleles lie in their window");
    if max_reads > 1 {
        code(&mut encoder, list, 0..singles, max_reads, letters).expect(valid);
    }
    code(&mut encoder, list, singles..end, 1, letters).expect(valid);
    encoder.finish();
}

/// Appends to `list` the alleles that have several reads, and then the singles if they are wanted.
pub fn decode(
    value: &[u8],
    max_reads: u64,
    letters: &[u8],
    wants_singles: bool,
    list: &mut AlleleList,
) -> Option<()> {
    let mut decoder = Decoder::new(value);
    let mut append =
        |max_reads| code(&mut decoder, list, list.len()..list.len(), max_reads, letters);
    if max_reads > 1 {
        append(max_reads)?;
    }
    if wants_singles { append(1) } else { Some(()) }
}

/// Codes a part of the list, in which all alleles are singles if `max_reads` is 1, and otherwise
/// none. A decoder is given the empty part at the end.
fn code(
    coder: &mut impl Coder,
    list: &mut AlleleList,
    part: Range<usize>,
    max_reads: u64,
    letters: &[u8],
) -> Option<()> {
    let [mut is_indel, mut is_at_max] = [50, 800].map(Chance::per_thousand);
    let length = coder.number(if max_reads == 1 { 4 } else { 1 }, part.len() as u64);
    let (end, mut offset) = (part.start.checked_add(length as usize)?, 0);
    for index in part.start..end {
        if index == list.len() {
            list.push((Allele { offset, change: Change::Snv(0) }, 1));
        }
        let (allele, reads) = &mut list[index];

        let room = WIDTH as u16 - offset;
        let mean = f64::from(room) / ((end - index) as f64 + 1.0);
        let gap = coder.gap(mean, (allele.offset - offset).into());
        (gap < room.into() && !coder.has_overrun()).then_some(())?;
        offset += gap as u16;
        allele.offset = offset;

        let base = if let Change::Snv(base) = allele.change { Some(base) } else { None };
        if coder.flag(&mut is_indel, base.is_none()) {
            allele.change = code_indel(coder, &allele.change)?;
        } else {
            let starts = &SNV_BASES[letters.get(usize::from(offset)).map_or(4, index_of)];
            allele.change = Change::Snv(coder.symbol(starts, base.unwrap_or(0).into()) as u8);
        }

        *reads = if max_reads <= 2 || coder.flag(&mut is_at_max, *reads >= max_reads) {
            max_reads
        } else if max_reads == 3 {
            2
        } else {
            coder.number(0, reads.saturating_sub(2)).checked_add(2)?
        };
    }
    Some(())
}

fn code_indel(coder: &mut impl Coder, change: &Change) -> Option<Change> {
    let (length, inserted) = match change {
        Change::Insertion(letters) => (letters.len() as u64, &letters[..]),
        Change::Deletion(length) => (u64::from(*length), &[][..]),
        Change::Snv(_) => (1, &[][..]),
    };
    let length = u32::try_from(coder.number(0, length - 1).checked_add(1)?).ok()?;
    if coder.bits(1, inserted.is_empty().into()) == 1 {
        return Some(Change::Deletion(length));
    }
    let letter = |index: usize| {
        let letter = coder.symbol(&INSERTED_LETTERS, inserted.get(index).map_or(0, index_of));
        (!coder.has_overrun()).then_some(b"ACGTN"[letter])
    };
    (0..length as usize).map(letter).collect::<Option<_>>().map(Change::Insertion)
}

/// A letter's index in `ACGTN`.
fn index_of(letter: &u8) -> usize {
    const INDEXES: [u8; 256] = {
        let mut indexes = [4; 256];
        indexes[b'A' as usize] = 0;
        indexes[b'C' as usize] = 1;
        indexes[b'G' as usize] = 2;
        indexes[b'T' as usize] = 3;
        indexes
    };
    INDEXES[usize::from(*letter)].into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn list() -> impl Strategy<Value = AlleleList> {
        let change = prop_oneof![
            8 => (0..4u8).prop_map(Change::Snv),
            1 => (1..=u32::MAX).prop_map(Change::Deletion),
            1 => "[ACGTN]{1,40}".prop_map(|letters| Change::Insertion(letters.as_bytes().into())),
        ];
        let allele = (prop_oneof![0..WIDTH as u16, Just(WIDTH as u16 - 1)], change)
            .prop_map(|(offset, change)| Allele { offset, change });
        prop::collection::btree_map(allele, prop_oneof![1..5u64, 1..=u64::MAX], 0..100)
            .prop_map(Vec::from_iter)
    }

    proptest! {
        #[test]
        fn a_list_survives_its_code(
            list in list(),
            max_reads in prop_oneof![1..6u64, Just(u64::MAX)],
            letters in "[ACGTN]{0,3072}",
        ) {
            let (mut value, mut decoded) = (Vec::new(), Vec::new());
            encode(&mut list.clone(), max_reads, letters.as_bytes(), &mut value);
            decode(&value, max_reads, letters.as_bytes(), true, &mut decoded).unwrap();
            decoded.sort();
            let capped = list.into_iter().map(|(allele, reads)| (allele, reads.min(max_reads)));
            assert_eq!(decoded, Vec::from_iter(capped));
        }

        #[test]
        fn no_bytes_hang_or_panic_the_decoder(value: Vec<u8>, max_reads in 1..6u64) {
            let _ = decode(&value, max_reads, b"ACGT", true, &mut Vec::new());
        }
    }
}
