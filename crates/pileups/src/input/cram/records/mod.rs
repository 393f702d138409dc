//! Decodes a slice's records one at a time, taking from the reference only the bases under each.

mod differences;
mod pieces;
mod plain;

pub use pieces::Bases;

use super::columns::{Columns, column};
use super::compression_header::CompressionHeader;
use super::container::{AlignmentSpan, MULTI_REFERENCE};
use super::encoding::Streams;
use super::mates::{self, FromMate, MateLink, Place};
use super::qualities::{ExactQualities, QualityBlock};
use crate::count::{GroupTag, Read, UNMAPPED};
use crate::input::bam_record::long_cigar;
use crate::input::header::Header;
use crate::input::read_builder::ReadBuilder;
use crate::reference::code;

/// The bits of the `CF` data series.
const HAS_QUALITIES: i32 = 1;
const DETACHED: i32 = 2;
const MATE_DOWNSTREAM: i32 = 4;
const UNKNOWN_BASES: i32 = 8;

/// The name of a read that has none.
pub const NO_NAME: &[u8] = b"*";

/// If a read stores the qualities of only some bases, samtools gives the others this one.
const DEFAULT_QUALITY: u8 = 30;

/// Copying so many bases is faster than copying just as many as are needed.
const COPY: usize = 128;

/// Takes a contig, a position and a count, and appends the codes of those reference bases. It
/// returns `None` to stop the decoding.
pub trait ReferenceBases: FnMut(u32, u64, usize, &mut Vec<u8>) -> Option<()> {}

impl<F: FnMut(u32, u64, usize, &mut Vec<u8>) -> Option<()>> ReferenceBases for F {}

/// The [`ReferenceBases`] of a reader that needs no bases.
pub fn any_bases(_contig: u32, _position: u64, count: usize, out: &mut Vec<u8>) -> Option<()> {
    out.resize(out.len() + count, code(b'N'));
    Some(())
}

/// The codes of the reference from some position on, if the slice's MD5 has proved them. Bases that lie
/// within them are taken without asking [`ReferenceBases`].
#[derive(Clone, Copy, Default)]
pub struct ProvedBases<'a> {
    pub start: u64,
    pub codes: &'a [u8],
}

impl ProvedBases<'_> {
    /// Appends `count` codes from `position` on, or has `others` do that.
    #[inline(always)]
    fn append(
        &self,
        position: u64,
        count: usize,
        out: &mut Vec<u8>,
        others: &mut impl FnMut(u64, usize, &mut Vec<u8>) -> Option<()>,
    ) -> Option<()> {
        let codes = self.codes.get(position.wrapping_sub(self.start) as usize..);
        let Some(codes) = codes.filter(|codes| codes.len() >= count.max(COPY)) else {
            return others(position, count, out);
        };
        if count <= COPY {
            let length = out.len() + count;
            out.extend_from_slice(&codes[..COPY]);
            out.truncate(length);
        } else {
            out.extend_from_slice(&codes[..count]);
        }
        Some(())
    }
}

/// The next value of a series that has a column.
macro_rules! take {
    ($decoder:ident, $name:literal) => {
        $decoder.columns.take(const { column($name) })?
    };
    ($decoder:ident, size $name:literal) => {
        usize::try_from(take!($decoder, $name)).ok()?
    };
}

pub struct RecordDecoder<'a> {
    compression: &'a CompressionHeader,
    header: &'a Header,
    groups: &'a [GroupTag<'a>],
    columns: Columns<'a>,
    pub qualities: Option<QualityBlock<'a>>,
    exact_qualities: Option<ExactQualities<'a>>,
    /// How many of those the records so far have taken.
    taken_qualities: usize,
    pub proved: ProvedBases<'a>,
    contig: i32,
    /// The 1-based position of the previous record.
    position: i32,
    /// What the previous record says about its mate.
    mate: MateLink,
    builder: ReadBuilder,
    /// Its `RG` tag and its name, which are empty if it has none or they are not decoded.
    group: Vec<u8>,
    name: Vec<u8>,
    unused: Vec<u8>,
    /// How many names the records so far have stored.
    stored_names: usize,
}

/// A decoded record.
pub struct Record<'a> {
    pub read: Read<'a>,
    /// Whether it stores its length, without which its end is only inferred.
    pub has_length: bool,
    /// The place of its name among those of the slice, unless its writer has dropped that.
    pub name_index: Option<usize>,
}

impl<'a> RecordDecoder<'a> {
    pub fn new(
        compression: &'a CompressionHeader,
        (header, groups): (&'a Header, &'a [GroupTag<'a>]),
        (streams, qualities): (Streams<'a>, Option<QualityBlock<'a>>),
        span: &AlignmentSpan,
    ) -> RecordDecoder<'a> {
        let (contig, position) = (span.contig, span.start);
        let (mate, builder, group, name, unused) = Default::default();
        RecordDecoder {
            compression,
            header,
            groups,
            columns: Columns::new(compression, streams),
            qualities,
            exact_qualities: qualities.map(ExactQualities::new),
            taken_qualities: 0,
            proved: ProvedBases::default(),
            contig,
            position,
            mate,
            builder,
            group,
            name,
            unused,
            stored_names: 0,
        }
    }

    /// The next value of a series that is too rare for a column.
    fn size(&mut self, series: &[u8; 2]) -> Option<usize> {
        self.compression.series(series).size(&mut self.columns.streams)
    }

    /// Every series must be read, in the standard's order, since several may share a stream.
    #[inline(always)]
    pub fn next(&mut self, bases: &mut impl ReferenceBases) -> Option<Record<'_>> {
        let (mut flags, cram_flags) = (take!(self, b"BF") as u16, take!(self, b"CF"));
        let contig = if self.contig == MULTI_REFERENCE { take!(self, b"RI") } else { self.contig };
        (-1..self.header.contigs.len() as i32).contains(&contig).then_some(())?;
        let length = Some(take!(self, size b"RL"))
            .filter(|length| *length <= self.columns.streams.max_bytes)?;
        let base = if self.compression.positions_are_deltas { self.position } else { 0 };
        self.position = base.checked_add(take!(self, b"AP"))?;
        let place =
            u32::try_from(contig).ok().zip(u32::try_from(self.position).ok()?.checked_sub(1));
        let listed_group = take!(self, b"RG");
        flags |= self.name_and_mate(cram_flags)?;
        let has_name = self.compression.preserves_names || cram_flags & DETACHED != 0;
        let name_index = has_name.then_some(self.stored_names);
        self.stored_names += usize::from(has_name);
        self.builder.clear();
        self.group.clear();
        for tag in self.compression.tag_dictionary.get(take!(self, size b"TL"))? {
            self.tag(tag)?;
        }

        let mut mapq = 0;
        if flags & UNMAPPED == 0 {
            self.features(place?, length, cram_flags, bases)?;
            mapq = take!(self, b"MQ") as u8;
        } else if cram_flags & UNKNOWN_BASES == 0 {
            (0..length).try_for_each(|_| self.base().map(drop))?;
        }
        let mut qualities = None;
        let has_bases = cram_flags & UNKNOWN_BASES == 0 && length > 0;
        if cram_flags & HAS_QUALITIES != 0 {
            self.builder.qualities.clear();
            if let Some(block) = self.qualities {
                let first = self.take_qualities(block, length)?;
                qualities = (has_bases && block.are_given(first)).then(|| block.from(first));
            } else {
                let series = self.compression.series(b"QS");
                series.bytes(length, &mut self.columns.streams, &mut self.builder.qualities)?;
            }
        }
        if !has_bases {
            self.builder.codes.clear();
        }
        let group = match usize::try_from(listed_group) {
            _ if !self.group.is_empty() => self.group.strip_suffix(b"\0").into(),
            Ok(number) => *self.groups.get(number)?,
            Err(_) => GroupTag::Missing,
        };
        let name = if self.name.is_empty() { NO_NAME } else { &self.name };
        let read = Read { name, flags, mapq, place, group, ..self.builder.finish_with(qualities) };
        Some(Record { read, has_length: length > 0, name_index })
    }

    /// Returns where in their block the next `count` qualities begin.
    #[inline(always)]
    fn take_qualities(&mut self, block: QualityBlock<'_>, count: usize) -> Option<usize> {
        self.taken_qualities += count;
        (self.taken_qualities <= block.len()).then_some(self.taken_qualities - count)
    }

    /// Decodes all `count` records of the slice, only to find what each one takes from its mate.
    pub fn mates(mut self, count: usize) -> Option<Vec<FromMate>> {
        let record = |_| {
            let read = self.next(&mut any_bases)?.read;
            // A read that contradicts itself fails when it is counted.
            let span = read.span().unwrap_or(0).max(1) as u32;
            let place = read.place.filter(|_| read.flags & UNMAPPED == 0);
            let place = place.map(|(contig, start)| Place {
                contig,
                start,
                end: start.saturating_add(span),
            });
            let flags = read.flags;
            Some((place, self.mate, flags))
        };
        mates::find(&(0..count).map(record).collect::<Option<Vec<_>>>()?)
    }

    /// Reads the read's name, notes where its mate is, and returns the BAM flags that describe the
    /// mate.
    #[inline(always)]
    fn name_and_mate(&mut self, cram_flags: i32) -> Option<u16> {
        let (compression, mut flags) = (self.compression, 0);
        self.name.clear();
        if compression.preserves_names && compression.reads_names {
            compression.series(b"RN").array(&mut self.columns.streams, &mut self.name)?;
        }
        if cram_flags & DETACHED != 0 {
            let mate = take!(self, b"MF") as u16;
            flags = (mate & 1) << 5 | (mate & 2) << 2;
            if !compression.preserves_names && compression.reads_names {
                compression.series(b"RN").array(&mut self.columns.streams, &mut self.name)?;
            }
            let [contig, position, template_length] =
                [take!(self, b"NS"), take!(self, b"NP"), take!(self, b"TS")];
            self.mate = MateLink::Detached { contig, position, template_length };
        } else if cram_flags & MATE_DOWNSTREAM != 0 {
            self.mate = MateLink::Downstream(take!(self, b"NF"));
        } else {
            self.mate = MateLink::None;
        }
        Some(flags)
    }

    /// Reads a tag, and keeps it if counting needs it.
    #[inline(never)]
    fn tag(&mut self, tag: &[u8; 3]) -> Option<()> {
        let value = match tag {
            b"RGZ" if self.group.is_empty() => &mut self.group,
            _ => &mut self.unused,
        };
        value.clear();
        self.compression.tags.get(tag)?.array(&mut self.columns.streams, value)?;
        if tag == b"CGB" {
            self.builder.long_cigar = long_cigar(value).to_vec();
        }
        Some(())
    }

    /// Makes the CIGAR and the bases from the read's differences from the reference.
    #[inline(always)]
    fn features(
        &mut self,
        place: (u32, u32),
        length: usize,
        cram_flags: i32,
        bases: &mut impl ReferenceBases,
    ) -> Option<()> {
        let (compression, contig, mut position, mut index) =
            (self.compression, place.0, u64::from(place.1), 0usize);
        // For a read without `SEQ`, samtools stores the length that its CIGAR implies. htsjdk
        // stores a length of zero, and the read then ends with its last feature.
        let max_length = if length == 0 { self.columns.streams.max_bytes } else { length };
        // The bases since the last operation of the CIGAR, which will make one `M`.
        let mut aligned = 0;
        let features = take!(self, size b"FN");
        (features <= self.columns.streams.max_bytes / 8).then_some(())?;
        let has_bases = cram_flags & UNKNOWN_BASES == 0;
        let proved = if has_bases { self.proved } else { ProvedBases::default() };
        let mut others = |position, count, codes: &mut Vec<u8>| {
            if has_bases {
                return bases(contig, position, count, codes);
            }
            codes.resize(codes.len() + count, code(b'N'));
            Some(())
        };
        for _ in 0..features {
            let feature = take!(self, b"FC") as u8;
            index = index.wrapping_add_signed(take!(self, b"FP") as isize);
            (index.wrapping_sub(1) <= max_length).then_some(())?;
            // A substitution replaces a base of the reference, so that is copied too.
            let codes = &mut self.builder.codes;
            let count = (index - 1).saturating_sub(codes.len()) + usize::from(feature == b'X');
            proved.append(position, count, codes, &mut others)?;
            (position, aligned) = (position + count as u64, aligned + count);

            let (operation, count) = match feature {
                b'X' => {
                    let choice = take!(self, b"BS") as usize;
                    let base = self.builder.codes.last_mut()?;
                    *base =
                        *compression.substitution_matrix[usize::from(*base % 16)].get(choice)?;
                    continue;
                }
                b'D' => (b'D', take!(self, size b"DL")),
                b'i' => (b'I', self.base()?),
                b'I' => (b'I', self.bases(b"IN")?),
                _ => self.rare_feature(feature, index - 1, length, cram_flags)?,
            };
            (self.builder.codes.len() <= max_length).then_some(())?;
            if operation == b'M' {
                aligned += count;
            } else {
                if aligned > 0 {
                    self.builder.push_operation(b'M', std::mem::take(&mut aligned))?;
                }
                self.builder.push_operation(operation, count)?;
            }
            position += if matches!(operation, b'M' | b'D' | b'N') { count as u64 } else { 0 };
        }
        let count = length.saturating_sub(self.builder.codes.len());
        proved.append(position, count, &mut self.builder.codes, &mut others)?;
        (self.builder.codes.len() <= max_length).then_some(())?;
        // A read without any operation would be taken for unmapped.
        if aligned + count > 0 || length == 0 {
            self.builder.push_operation(b'M', aligned + count)?;
        }
        Some(())
    }

    /// Decodes the feature at the read's base `index`, and returns its CIGAR operation and length.
    #[inline(never)]
    fn rare_feature(
        &mut self,
        feature: u8,
        index: usize,
        length: usize,
        cram_flags: i32,
    ) -> Option<(u8, usize)> {
        let operation = match feature {
            b'b' => (b'M', self.bases(b"BB")?),
            b'B' => (b'M', self.base()?),
            b'S' => (b'S', self.bases(b"SC")?),
            b'N' => (b'N', take!(self, size b"RS")),
            b'P' => (b'P', self.size(b"PD")?),
            b'H' => (b'H', self.size(b"HC")?),
            b'Q' | b'q' => (b'M', 0),
            _ => return None,
        };
        if matches!(feature, b'B' | b'Q' | b'q') {
            self.quality_feature(feature, index, length, cram_flags)?;
        }
        Some(operation)
    }

    /// Appends one stored base to the read, and returns 1.
    #[inline(always)]
    fn base(&mut self) -> Option<usize> {
        let letter = take!(self, b"BA") as u8;
        self.builder.codes.push(code(letter));
        Some(1)
    }

    /// Appends an array of stored bases to the read, and returns its length.
    fn bases(&mut self, series: &[u8; 2]) -> Option<usize> {
        let known = self.builder.codes.len();
        let count = self
            .compression
            .series(series)
            .array(&mut self.columns.streams, &mut self.builder.codes)?;
        self.builder.encode_from(known);
        Some(count)
    }

    fn quality_feature(
        &mut self,
        feature: u8,
        index: usize,
        length: usize,
        cram_flags: i32,
    ) -> Option<()> {
        self.unused.clear();
        match feature {
            b'q' => {
                _ = self
                    .compression
                    .series(b"QQ")
                    .array(&mut self.columns.streams, &mut self.unused)?
            }
            _ if let Some(block) = self.qualities => {
                let first = self.take_qualities(block, 1)?;
                // If all of the read's qualities follow, they replace this one.
                let is_replaced = cram_flags & HAS_QUALITIES != 0 || length == 0;
                let exact = self.exact_qualities.as_mut()?;
                self.unused.push(if is_replaced { 0 } else { exact.get(first..first + 1)?[0] });
            }
            _ => self.compression.series(b"QS").bytes(
                1,
                &mut self.columns.streams,
                &mut self.unused,
            )?,
        }
        if length == 0 {
            return Some(());
        }
        self.builder.qualities.resize(length, DEFAULT_QUALITY);
        self.builder
            .qualities
            .get_mut(index..index + self.unused.len())?
            .copy_from_slice(&self.unused);
        Some(())
    }
}
