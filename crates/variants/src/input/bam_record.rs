//! Validates a BAM record and parses it without copying.

use crate::count::{GroupTag, Mate, Qualities, Read, first_zero};

/// The size of a record's length field and its fixed-size fields.
pub const FIXED_BYTES: usize = 36;

const BAD_TAGS: &str = "its tags are malformed";

pub struct FixedFields<'a>(pub &'a [u8; FIXED_BYTES]);

impl FixedFields<'_> {
    fn word(&self, index: usize) -> u32 {
        u32::from_le_bytes(self.0.as_chunks().0[index])
    }

    /// The length of the whole record.
    pub fn record_bytes(&self) -> usize {
        4 + self.word(0) as usize
    }

    pub fn name_bytes(&self) -> usize {
        self.0[12].into()
    }

    fn bases(&self) -> usize {
        self.word(5) as usize
    }

    /// Where the CIGAR, the bases, the qualities and the tags begin.
    fn layout(&self) -> [usize; 4] {
        let cigar = FIXED_BYTES + self.name_bytes();
        let packed = cigar + 4 * (self.word(4) as usize & 0xffff);
        let qualities = packed + self.bases().div_ceil(2);
        [cigar, packed, qualities, qualities + self.bases()]
    }

    /// Whether these fields agree with each other, and with a header that lists this number of
    /// contigs.
    #[inline(always)]
    pub fn check(&self, contigs: usize) -> Result<(), &'static str> {
        // Both a contig and a position are -1 when there is none.
        let [contig, position, mate_contig] =
            [1, 2, 6].map(|index| self.word(index).wrapping_add(1) as usize);
        if self.layout()[3] > self.record_bytes() {
            Err("its fields are longer than the record")
        } else if contig > contigs || mate_contig > contigs {
            Err("it names a contig that the header does not list")
        } else if position > 1 << 31 {
            Err("its position is negative")
        } else if self.name_bytes() == 0 {
            Err("it has no name")
        } else {
            Ok(())
        }
    }
}

/// Parses the record at the start of `bytes`, which must be complete and have passed
/// [`FixedFields::check`].
#[inline(always)]
pub fn parse(bytes: &[u8]) -> Result<Read<'_>, &'static str> {
    let fixed = FixedFields(bytes.first_chunk().ok_or("it is cut short")?);
    let [cigar, packed, qualities, tags] = fixed.layout();
    let (contig, position) = (fixed.word(1), fixed.word(2));
    let name = &bytes[FIXED_BYTES..cigar];
    let mut read = Read {
        name: name.strip_suffix(b"\0").unwrap_or(name),
        flags: (fixed.word(4) >> 16) as u16,
        mapq: fixed.0[13],
        place: (contig != u32::MAX && position != u32::MAX).then_some((contig, position)),
        mate: (fixed.word(6) == contig && fixed.word(7) < 1 << 31).then(|| Mate {
            position: fixed.word(7),
            template_length: (fixed.word(8) as i32).unsigned_abs(),
        }),
        cigar: bytes[cigar..packed].as_chunks().0,
        length: fixed.bases(),
        packed: &bytes[packed..],
        qualities: Qualities::Bytes(&bytes[qualities..]),
        group: GroupTag::Missing,
    };
    // A tag is first read as if the record had no end, which is checked once, after the last.
    let (mut at, end) = (tags, fixed.record_bytes());
    while at < end {
        let (&[first, second, kind], rest) = bytes[at..].split_first_chunk().ok_or(BAD_TAGS)?;
        // The usual types get branches, so that the next tag can be read before this one has been.
        at += 3 + match kind {
            b'C' => 1,
            b'Z' => {
                let text = &rest[..first_zero(rest).ok_or(BAD_TAGS)?];
                if [first, second] == *b"RG" && matches!(read.group, GroupTag::Missing) {
                    read.group = GroupTag::Id(text);
                }
                text.len() + 1
            }
            _ if NUMBER_BYTES[usize::from(kind)] > 0 => NUMBER_BYTES[usize::from(kind)].into(),
            _ => {
                let value = rare_value(kind, rest).ok_or(BAD_TAGS)?;
                if [first, second, kind] == *b"CGB" {
                    read.take_long_cigar(long_cigar(value));
                }
                value.len()
            }
        };
    }
    if at == end { Ok(read) } else { Err(BAD_TAGS) }
}

/// The operations in the value of a `CG` tag, as BAM and CRAM store it.
pub fn long_cigar(value: &[u8]) -> &[[u8; 4]] {
    match value {
        [b'I' | b'i', _, _, _, _, operations @ ..] => operations.as_chunks().0,
        _ => &[],
    }
}

/// The size of each type of number, and zero for other types.
static NUMBER_BYTES: [u8; 256] = {
    let (mut sizes, mut kind) = ([0; 256], 0);
    while kind < 256 {
        sizes[kind] = match kind as u8 {
            b'A' | b'c' | b'C' => 1,
            b's' | b'S' => 2,
            b'i' | b'I' | b'f' => 4,
            b'd' => 8,
            _ => 0,
        };
        kind += 1;
    }
    sizes
};

/// The array or the hexadecimal text that `bytes` begin with.
fn rare_value(kind: u8, bytes: &[u8]) -> Option<&[u8]> {
    let length = match kind {
        b'H' => memchr::memchr(0, bytes)? + 1,
        b'B' => {
            let (kind, rest) = bytes.split_first()?;
            let size = Some(NUMBER_BYTES[usize::from(*kind)]).filter(|size| *size > 0)?;
            5 + usize::from(size) * u32::from_le_bytes(*rest.first_chunk()?) as usize
        }
        _ => return None,
    };
    bytes.get(..length)
}
