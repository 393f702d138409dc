//! Windows of the genome, and the keys that name them.
//!
//! A pileup's key is its window and its sample's name. Each long indel of a sample has a record of
//! its own, whose key has the allele between the two. These follow the window's pileups, in the
//! order of the output. A partition bound may fall inside a window, at the *place* of a position or of
//! a row. If it falls between two rows of one position, both sides have that position's counts.

use crate::pileup::{Allele, Change};
use crate::reference::{LastBlock, Reference, normalize_base};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, KeyRange, Result};
use std::cell::{OnceCell, RefCell};
use std::ops::Range;

/// The bases in a window: few enough to divide a small genome among hundreds of reducers, and for
/// every cell of a pileup to have a 16-bit number.
pub const WIDTH: u32 = 3072;

/// The length of a window's key.
pub const KEY_BYTES: usize = 8;
const PLACE_BYTES: usize = KEY_BYTES + 2;

/// One window. Windows are ordered as the output is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The contig, by its index in the reference.
    pub contig: u32,
    /// The window's index in the contig.
    pub index: u32,
}

impl Window {
    /// The window that holds a position, which counts from 0.
    pub fn of(contig: u32, position: u32) -> Window {
        Window { contig, index: position / WIDTH }
    }

    /// The window that a key begins with.
    #[inline]
    pub fn parse(key: &[u8]) -> Result<Window> {
        let number = u64::from_be_bytes(*key.first_chunk().ok_or_else(undecodable)?);
        Ok(Window { contig: (number >> 32) as u32, index: number as u32 })
    }

    /// The position of its first base.
    #[inline]
    pub fn start(self) -> u64 {
        u64::from(self.index) * u64::from(WIDTH)
    }

    /// Bytes that sort as the windows do.
    #[inline]
    pub fn key(self) -> [u8; KEY_BYTES] {
        (u64::from(self.contig) << 32 | u64::from(self.index)).to_be_bytes()
    }

    /// Bytes that sort as the positions do, each after its window's key.
    pub fn place(self, offset: u16) -> [u8; PLACE_BYTES] {
        let mut place = [0; _];
        place[..KEY_BYTES].copy_from_slice(&self.key());
        place[KEY_BYTES..].copy_from_slice(&offset.to_be_bytes());
        place
    }

    /// The place of an allele's row, which follows that of its position. Only an SNV's depends on the
    /// `reference` letter there.
    pub fn place_of_row(self, allele: &Allele, reference: u8) -> Vec<u8> {
        let mut place = self.place(allele.offset).to_vec();
        place.push(allele.change.rank(reference));
        match &allele.change {
            Change::Snv(base) => place.push(*base),
            Change::Insertion(letters) => place.extend(letters),
            Change::Deletion(length) => place.extend(length.to_be_bytes()),
        }
        place
    }

    /// How many of its positions have their place before `bound`.
    fn positions_before(self, bound: &[u8]) -> u16 {
        let (mut low, mut high) = (0, WIDTH as u16);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if self.place(middle)[..] < *bound { (middle + 1, high) } else { (low, middle) };
        }
        low
    }

    /// The positions that may have rows from one bound up to another.
    pub fn offsets_between(self, start: Option<&[u8]>, end: Option<&[u8]>) -> Range<u16> {
        let start = start.map(|start| &start[..start.len().min(PLACE_BYTES)]);
        let offset = |bound| self.positions_before(bound);
        start.map_or(0, offset)..end.map_or(WIDTH as u16, offset)
    }

    /// The positions that a partition has: all or none, unless a partition bound falls inside the
    /// window.
    pub fn offsets_in(self, keys: &KeyRange) -> Range<u16> {
        self.offsets_between(keys.start.as_deref(), keys.end.as_deref())
    }
}

/// A window, and the reference in it.
pub struct WindowLetters {
    /// Whose letters they are.
    pub window: Window,
    /// In `ACGTN`.
    pub letters: Vec<u8>,
}

impl WindowLetters {
    /// Returns as much of an allele's `REF` as lies in the window. The rest goes to `beyond` piece by
    /// piece, since one deletion can make gigabytes of it.
    #[inline]
    pub fn spell(
        &self,
        allele: &Allele,
        reference: &Reference,
        mut beyond: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<&[u8]> {
        const PIECE: u64 = 64 << 10;
        let (inside, outside) = allele.reference_lengths();
        let (next, mut piece) = (self.window.start() + u64::from(WIDTH), Vec::new());
        for start in (next..next + outside).step_by(PIECE as usize) {
            let end = (next + outside).min(start + PIECE);
            read_normalized(reference, self.window.contig, start..end, &mut piece)?;
            beyond(&piece)?;
        }
        Ok(&self.letters[allele.offset.into()..][..inside])
    }
}

/// Reads the letters of windows, fastest if they ascend.
pub struct LetterReader<'a> {
    reference: &'a Reference,
    last_block: RefCell<LastBlock>,
}

impl<'a> LetterReader<'a> {
    /// Reads nothing until it is asked.
    pub fn new(reference: &'a Reference) -> LetterReader<'a> {
        LetterReader { reference, last_block: RefCell::default() }
    }

    /// Fails if the reference lacks the window's contig.
    pub fn read(&self, window: Window) -> Result<WindowLetters> {
        self.reference.contigs().get(window.contig as usize).ok_or_else(undecodable)?;
        let (last_block, mut letters) =
            (&mut self.last_block.borrow_mut(), vec![0; WIDTH as usize]);
        let from = (window.contig, window.start());
        self.reference.read_as(last_block, from, &mut letters, normalize_base)?;
        Ok(WindowLetters { window, letters })
    }
}

/// A window whose letters are read on first use. With sparse reads, few windows have any row.
pub struct LazyLetters<'a> {
    /// Whose letters they are.
    pub window: Window,
    reader: &'a LetterReader<'a>,
    letters: OnceCell<WindowLetters>,
}

impl<'a> LazyLetters<'a> {
    /// Reads nothing yet.
    pub fn new(reader: &'a LetterReader<'a>, window: Window) -> LazyLetters<'a> {
        LazyLetters { window, reader, letters: OnceCell::new() }
    }

    /// Reads them, the first time.
    #[inline]
    pub fn get(&self) -> Result<&WindowLetters> {
        match self.letters.get() {
            Some(letters) => Ok(letters),
            None => {
                let letters = self.reader.read(self.window)?;
                Ok(self.letters.get_or_init(|| letters))
            }
        }
    }
}

/// Replaces `letters` with the reference at these positions, in `ACGTN`.
pub fn read_normalized(
    reference: &Reference,
    contig: u32,
    positions: Range<u64>,
    letters: &mut Vec<u8>,
) -> Result<()> {
    reference.read(contig, positions, letters)?;
    letters.iter_mut().for_each(|letter| *letter = normalize_base(*letter));
    Ok(())
}

/// The layout of a record's key.
pub struct Key;

impl Key {
    /// Follows the window if an allele does. It sorts after any name, since UTF-8 never has it.
    const LONG_INDEL: u8 = 0xff;
    /// Follows the window if the hash of a read's name does. No sample's name has it, so claims sort before the pileups.
    const CLAIMS: u8 = 0;
    /// Follows the sample if the number of a unit does. So a sample's units lie side by side.
    const UNIT: &str = "\0\0";
    const INSERTION: u8 = 0;
    const DELETION: u8 = 1;

    /// Replaces `key` with that of a sample's pileup, or of one of its long indels.
    pub fn write(window: Window, long_indel: Option<&Allele>, sample: &[u8], key: &mut Vec<u8>) {
        key.clear();
        key.extend(window.key());
        if let Some(Allele { offset, change }) = long_indel {
            key.push(Key::LONG_INDEL);
            key.extend(offset.to_be_bytes());
            match change {
                Change::Insertion(letters) => {
                    key.extend([&[Key::INSERTION], &letters[..], &[0]].into_iter().flatten())
                }
                Change::Deletion(length) => {
                    key.push(Key::DELETION);
                    key.extend(length.to_be_bytes());
                }
                Change::Snv(_) => unreachable!("an SNV is in its pileup"),
            }
        }
        key.extend(sample);
    }

    /// Replaces `key` with that of the [claims](crate::count::mates) of a sample's reads of one name.
    pub fn write_claims(window: Window, name_hash: u128, sample: &[u8], key: &mut Vec<u8>) {
        key.clear();
        key.extend(window.key());
        key.push(Key::CLAIMS);
        key.extend(name_hash.to_be_bytes());
        key.extend(sample);
    }

    /// Whether the key is one of claims.
    #[inline]
    pub fn is_of_claims(key: &[u8]) -> bool {
        key.get(KEY_BYTES) == Some(&Key::CLAIMS)
    }

    /// The sample or the unit in such a key.
    pub fn unit_of_claims(key: &[u8]) -> Result<&[u8]> {
        key.get(KEY_BYTES + 1 + size_of::<u128>()..).ok_or_else(undecodable)
    }

    /// What stands in a cohort store's keys for one unit of a sample. The first has no number.
    pub fn name_of_unit(sample: &str, number: Option<u32>) -> String {
        number.map_or_else(|| sample.into(), |number| format!("{sample}{}{number}", Key::UNIT))
    }

    /// The sample that such a name begins with.
    pub fn sample_of_unit(name: &str) -> &str {
        name.split_once('\0').map_or(name, |(sample, _)| sample)
    }

    /// The sample in a pileup's key.
    pub fn sample_of_pileup(key: &[u8]) -> Result<&str> {
        key.get(KEY_BYTES..).and_then(|it| str::from_utf8(it).ok()).ok_or_else(undecodable)
    }

    /// Whether a key that is not of claims is a pileup's.
    #[inline]
    pub fn is_pileup(key: &[u8]) -> bool {
        key.get(KEY_BYTES) != Some(&Key::LONG_INDEL)
    }

    /// The sample in a key that is not a pileup's.
    pub fn long_indel_sample(key: &[u8]) -> Result<&[u8]> {
        let sample = match key.get(KEY_BYTES..) {
            Some([Key::LONG_INDEL, _, _, Key::INSERTION, rest @ ..]) => {
                memchr::memchr(0, rest).map(|end| &rest[end + 1..])
            }
            Some([Key::LONG_INDEL, _, _, Key::DELETION, rest @ ..]) => rest.get(size_of::<u32>()..),
            _ => None,
        };
        sample.ok_or_else(undecodable)
    }

    /// The allele in a key that is not a pileup's.
    pub fn long_indel_of(key: &[u8]) -> Result<Allele> {
        let parse = || {
            let (&[Key::LONG_INDEL, high, low, kind], rest) =
                key.get(KEY_BYTES..)?.split_first_chunk()?
            else {
                return None;
            };
            let change = match kind {
                Key::INSERTION => Change::Insertion(rest[..memchr::memchr(0, rest)?].into()),
                Key::DELETION => Change::Deletion(u32::from_be_bytes(*rest.first_chunk()?)),
                _ => return None,
            };
            Some(Allele { offset: u16::from_be_bytes([high, low]), change })
        };
        parse().ok_or_else(undecodable)
    }
}

/// A record passed the engine's checksums, yet is not one that this version writes.
pub fn undecodable() -> Failure {
    Failure::Fatal(
        "a pileup cannot be decoded; check that all workers run the same version of Sluice".into(),
    )
}
