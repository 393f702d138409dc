//! Validates a BAM record and parses it without copying.

use super::Samples;
use crate::count::{
    Counter, Details, GroupTag, MAX_RUN, Mate, PlainRead, Precedent, Qualities, Read, Run,
    UNMAPPED, prefetch, zeros,
};
use std::ops::Range;

/// The size of a record's length field and its fixed-size fields.
pub const FIXED_BYTES: usize = 36;

/// A tag's name and type, and as much of a text as is searched without a call to `memchr`. That much is
/// read of every tag, so that much must follow a record.
const TAG_BYTES: usize = 3 + 32;

/// The bytes after a record's start that are fetched while it is counted: about a short read's, a few
/// reads ahead.
const PREFETCHED: Range<usize> = 1024..1408;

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

/// Parses the record at the start of `bytes`. It must be complete, be followed by a reader's padding,
/// and have passed [`FixedFields::check`].
pub fn parse(bytes: &[u8]) -> Result<Read<'_>, &'static str> {
    let fixed = FixedFields(bytes.first_chunk().ok_or("it is cut short")?);
    let mut read = without_tags(&fixed, bytes);
    let group = walk_tags(&fixed, bytes, |long| read.take_long_cigar(long));
    Ok(Read { group: group.ok_or("its tags are malformed")?, ..read })
}

/// The records of a buffer, up to the first that is not whole, is faulty or has a `CG` tag.
#[derive(Clone)]
pub struct Records<'a> {
    padded: &'a [u8],
    /// Where the next begins, and where none may.
    starts: Range<usize>,
    /// Where the padding begins.
    end: usize,
    contigs: usize,
}

impl<'a> Records<'a> {
    pub fn new(padded: &'a [u8], starts: Range<usize>, end: usize, contigs: usize) -> Records<'a> {
        Records { padded, starts, end, contigs }
    }

    /// Where in the buffer the next begins.
    pub fn offset(&self) -> usize {
        self.starts.start
    }

    /// Counts as many plain reads as it begins with, and returns the rest. `reads` is a buffer.
    #[inline(always)]
    pub fn count_plain(
        mut self,
        counter: &mut Counter<'_>,
        samples: &Samples,
        reads: &mut Vec<PlainRead>,
    ) -> sluice_mapreduce::Result<Records<'a>> {
        let padded = self.padded;
        let mut details = |plain: &PlainRead, _: &Read<'_>| {
            let read = parse(&padded[plain.name as usize..]).expect("it has been parsed before");
            Ok(Details::named(read.name))
        };
        while let Some(precedent) = counter.precedent().filter(|_| padded.len() < 1 << 32) {
            self.take_plain(precedent, samples, reads);
            let qualities = Qualities::Bytes(padded);
            let run = Run {
                precedent,
                reads,
                packed: padded,
                qualities,
                copied: None,
                substitutions: None,
            };
            counter.add_run(&run, &mut details)?;
            if reads.len() < MAX_RUN {
                break;
            }
        }
        Ok(self)
    }

    /// Replaces `reads` with a run of those that come next.
    #[inline(never)]
    fn take_plain(
        &mut self,
        mut precedent: Precedent,
        samples: &Samples,
        reads: &mut Vec<PlainRead>,
    ) {
        let mut records = self.clone();
        reads.clear();
        while reads.len() < MAX_RUN {
            let Some(read) = records.next() else { break };
            let Some(((contig, position), stretch)) = read.place.zip(read.sole_stretch()) else {
                break;
            };
            let is_plain = contig == precedent.listed
                && position >= precedent.start
                && u64::from(position) + stretch.len() as u64 <= precedent.end.into()
                && read.flags & UNMAPPED == 0;
            let Some(group) = precedent.group(read.group, samples).filter(|_| is_plain) else {
                break;
            };
            let packed = self.padded.len() - read.packed.len();
            reads.push(PlainRead {
                position,
                flags: read.flags,
                mapq: read.mapq,
                group,
                length: read.length as u32,
                stretch: stretch.start as u32..stretch.end as u32,
                packed: packed as u32,
                qualities: (packed + read.length.div_ceil(2)) as u32,
                name: self.starts.start as u32,
            });
            (self.starts.start, precedent.start) = (records.starts.start, position);
        }
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Read<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Read<'a>> {
        let bytes = self.padded.get(self.starts.start..)?;
        let fixed = FixedFields(bytes.first_chunk()?);
        let end = self.starts.start + fixed.record_bytes();
        if self.starts.is_empty() || end > self.end || fixed.check(self.contigs).is_err() {
            return None;
        }
        if let Some(ahead) = bytes.get(PREFETCHED) {
            ahead.as_chunks::<64>().0.iter().for_each(|line| prefetch(&line[0]));
        }
        let mut has_long_cigar = false;
        let group = walk_tags(&fixed, bytes, |_| has_long_cigar = true)?;
        if has_long_cigar {
            return None;
        }
        self.starts.start = end;
        Some(Read { group, ..without_tags(&fixed, bytes) })
    }
}

#[inline(always)]
fn without_tags<'a>(fixed: &FixedFields<'_>, bytes: &'a [u8]) -> Read<'a> {
    let [cigar, packed, qualities, _] = fixed.layout();
    let (contig, position) = (fixed.word(1), fixed.word(2));
    let name = &bytes[FIXED_BYTES..cigar];
    Read {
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
    }
}

/// Finds a record's read group and its `CG` tags, unless its tags are malformed.
#[inline(always)]
fn walk_tags<'a>(
    fixed: &FixedFields<'_>,
    bytes: &'a [u8],
    mut on_long_cigar: impl FnMut(&'a [[u8; 4]]),
) -> Option<GroupTag<'a>> {
    let (mut at, end) = (fixed.layout()[3], fixed.record_bytes());
    let padded = &bytes[..end + TAG_BYTES - 1];
    let mut group = 0..0;
    while at < end {
        let tag = &padded[at..at + TAG_BYTES];
        // The usual types get branches, so that the next tag can be read before this one has been.
        if tag[2] == b'C' {
            at += 4;
        } else if tag[2] == b'Z' {
            let halves = tag[3..].as_chunks().0;
            let length = if let found @ 1.. = zeros(&halves[0]) {
                found.trailing_zeros() as usize
            } else if let found @ 1.. = zeros(&halves[1]) {
                16 + found.trailing_zeros() as usize
            } else {
                long_value(b'Z', &padded[at + 3..])?.len() - 1
            };
            if tag.starts_with(b"RG") {
                // It is not rare, but the compiler would otherwise do this for every tag.
                std::hint::cold_path();
                if group.end == 0 {
                    group = at + 3..at + 3 + length;
                }
            }
            at += length + 4;
        } else if let size @ 1.. = NUMBER_BYTES[usize::from(tag[2])] {
            at += 3 + usize::from(size);
        } else {
            let value = long_value(tag[2], &padded[at + 3..])?;
            if tag.starts_with(b"CGB") {
                on_long_cigar(long_cigar(value));
            }
            at += 3 + value.len();
        }
    }
    (at == end).then(|| (group.end > 0).then(|| &padded[group]).into())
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

/// The array or the text that `bytes` begin with.
#[cold]
#[inline(never)]
fn long_value(kind: u8, bytes: &[u8]) -> Option<&[u8]> {
    let length = match kind {
        b'Z' | b'H' => memchr::memchr(0, bytes)? + 1,
        b'B' => {
            let (kind, rest) = bytes.split_first()?;
            let size = Some(NUMBER_BYTES[usize::from(*kind)]).filter(|size| *size > 0)?;
            5 + usize::from(size) * u32::from_le_bytes(*rest.first_chunk()?) as usize
        }
        _ => return None,
    };
    bytes.get(..length)
}
