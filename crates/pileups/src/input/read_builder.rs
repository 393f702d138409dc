//! Builds a read in BAM's layout from the fields of a SAM or CRAM record.

use crate::count::{GroupTag, LANES, OPERATIONS, Qualities, Read, pack};
use crate::reference::code;

/// The number in BAM of each letter that is a CIGAR operation.
const KINDS: [Option<u8>; 256] = {
    let (mut kinds, mut kind) = ([None; 256], 0);
    while kind < OPERATIONS.len() {
        kinds[OPERATIONS[kind] as usize] = Some(kind as u8);
        kind += 1;
    }
    kinds
};

#[derive(Default)]
pub struct ReadBuilder {
    /// The four-bit code of each base, one to a byte. Empty for a read without `SEQ`.
    pub codes: Vec<u8>,
    /// One for each base. Empty for a read without `QUAL`.
    pub qualities: Vec<u8>,
    /// The operations of the `CG` tag, if the read has one.
    pub long_cigar: Vec<[u8; 4]>,
    cigar: Vec<[u8; 4]>,
    packed: Vec<u8>,
}

impl ReadBuilder {
    pub fn clear(&mut self) {
        self.codes.clear();
        self.qualities.clear();
        self.cigar.clear();
        self.long_cigar.clear();
    }

    /// Turns the bases from index `from` on, which were appended in ASCII, into codes.
    #[inline]
    pub fn encode_from(&mut self, from: usize) {
        self.codes[from..].iter_mut().for_each(|letter| *letter = code(*letter));
    }

    /// Appends to the CIGAR. Returns `None` if BAM cannot represent the operation.
    #[inline(always)]
    pub fn push_operation(&mut self, letter: u8, length: usize) -> Option<()> {
        let kind = KINDS[usize::from(letter)]?;
        let word = (length as u32) << 4 | u32::from(kind);
        (length < 1 << 28).then(|| self.cigar.push(word.to_le_bytes()))
    }

    /// Returns the read. The caller fills in its name, flags and position.
    pub fn finish(&mut self) -> Read<'_> {
        self.finish_with(None)
    }

    /// The same for a read whose qualities may lie elsewhere.
    #[inline(always)]
    pub fn finish_with<'a>(&'a mut self, qualities: Option<Qualities<'a>>) -> Read<'a> {
        // Whole vectors are packed faster than the last few bases would be.
        let length = self.codes.len();
        self.codes.extend_from_slice(&[0; 32]);
        pack(&self.codes[..length.next_multiple_of(32)], &mut self.packed);
        self.codes.truncate(length);
        let qualities = qualities.unwrap_or_else(|| {
            self.qualities.resize(length, u8::MAX);
            // The kernel is faster if it can load whole vectors in place.
            self.qualities.extend_from_slice(&[0; LANES]);
            Qualities::Bytes(&self.qualities)
        });
        if !self.long_cigar.is_empty() {
            // A CRAM record is decoded with an empty `M` on each side of a clip.
            self.cigar.retain(|operation| *operation != [0; 4]);
        }
        let mut read = Read {
            name: b"*",
            flags: 0,
            mapq: 0,
            place: None,
            mate: None,
            cigar: &self.cigar,
            length: self.codes.len(),
            packed: &self.packed,
            qualities,
            group: GroupTag::Missing,
        };
        read.take_long_cigar(&self.long_cigar);
        read
    }
}
