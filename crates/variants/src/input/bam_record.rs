//! Validates a BAM record and parses it without copying.

use crate::count::{GroupTag, Mate, Qualities, Read};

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
    #[inline]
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
#[inline]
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
    let mut tags = &bytes[tags..fixed.record_bytes()];
    while !tags.is_empty() {
        let (&[first, second, kind], rest) = tags.split_first_chunk().ok_or(BAD_TAGS)?;
        let value;
        (value, tags) = value_bytes(kind, rest)
            .and_then(|length| rest.split_at_checked(length))
            .ok_or(BAD_TAGS)?;
        match (&[first, second, kind], value) {
            (b"RGZ", [group @ .., 0]) if matches!(read.group, GroupTag::Missing) => {
                read.group = GroupTag::Id(group)
            }
            (b"CGB", _) => read.take_long_cigar(long_cigar(value)),
            _ => {}
        }
    }
    Ok(read)
}

/// The operations in the value of a `CG` tag, as BAM and CRAM store it.
pub fn long_cigar(value: &[u8]) -> &[[u8; 4]] {
    match value {
        [b'I' | b'i', _, _, _, _, operations @ ..] => operations.as_chunks().0,
        _ => &[],
    }
}

/// The length of the value of type `kind` that `bytes` begin with.
#[inline]
fn value_bytes(kind: u8, bytes: &[u8]) -> Option<usize> {
    let number_bytes = |kind| match kind {
        b'A' | b'c' | b'C' => Some(1),
        b's' | b'S' => Some(2),
        b'i' | b'I' | b'f' => Some(4),
        b'd' => Some(8),
        _ => None,
    };
    match kind {
        b'Z' | b'H' => Some(memchr::memchr(0, bytes)? + 1),
        b'B' => {
            let (kind, rest) = bytes.split_first()?;
            Some(5 + number_bytes(*kind)? * u32::from_le_bytes(*rest.first_chunk()?) as usize)
        }
        _ => number_bytes(kind),
    }
}
