//! A read being put together from a format that does not store it as BAM does.

use crate::count::{OPERATIONS, Read};
use crate::reference::code;

#[derive(Default)]
pub struct Draft {
    /// The bases as letters; none without `SEQ`.
    pub letters: Vec<u8>,
    /// One for each letter; or none.
    pub qualities: Vec<u8>,
    cigar: Vec<[u8; 4]>,
    packed: Vec<u8>,
}

impl Draft {
    pub fn clear(&mut self) {
        self.letters.clear();
        self.qualities.clear();
        self.cigar.clear();
    }

    /// Appends to the CIGAR, if BAM could hold the operation.
    pub fn push_operation(&mut self, letter: u8, length: usize) -> Option<()> {
        let kind = OPERATIONS.iter().position(|known| *known == letter)?;
        (length < 1 << 28).then(|| self.cigar.push(((length << 4 | kind) as u32).to_le_bytes()))
    }

    /// The read, as yet without a name, flags or a place.
    pub fn finish(&mut self) -> Read<'_> {
        let (pairs, odd) = self.letters.as_chunks();
        self.packed.clear();
        self.packed.extend(pairs.iter().map(|[first, second]| code(*first) << 4 | code(*second)));
        self.packed.extend(odd.iter().map(|last| code(*last) << 4));
        self.qualities.resize(self.letters.len(), u8::MAX);
        Read {
            name: b"*",
            flags: 0,
            mapq: 0,
            place: None,
            cigar: &self.cigar,
            length: self.letters.len(),
            packed: &self.packed,
            qualities: &self.qualities,
            group: None,
        }
    }
}
