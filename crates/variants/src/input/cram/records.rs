//! Decodes a slice's records one at a time, taking from the reference only the bases under each.

use super::compression_header::{CompressionHeader, NEEDED_TAGS};
use super::container::{AlignmentSpan, MULTI_REFERENCE};
use super::encoding::Streams;
use super::mates::{self, FromMate, MateLink, Place};
use crate::count::{Read, UNMAPPED};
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

/// Takes a contig, a position and a count, and appends the codes of those reference bases. It
/// returns `None` to stop the decoding.
pub trait ReferenceBases: FnMut(u32, u64, usize, &mut Vec<u8>) -> Option<()> {}

impl<F: FnMut(u32, u64, usize, &mut Vec<u8>) -> Option<()>> ReferenceBases for F {}

pub struct RecordDecoder<'a> {
    compression: &'a CompressionHeader,
    header: &'a Header,
    streams: Streams<'a>,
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
        header: &'a Header,
        streams: Streams<'a>,
        span: &AlignmentSpan,
    ) -> RecordDecoder<'a> {
        let (contig, position) = (span.contig, span.start);
        let (mate, builder, group, name, unused) = Default::default();
        RecordDecoder {
            compression,
            header,
            streams,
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

    #[inline(always)]
    fn int(&mut self, series: &[u8; 2]) -> Option<i32> {
        self.compression.series(series).int(&mut self.streams)
    }

    #[inline(always)]
    fn size(&mut self, series: &[u8; 2]) -> Option<usize> {
        self.compression.series(series).size(&mut self.streams)
    }

    #[inline(always)]
    fn byte(&mut self, series: &[u8; 2]) -> Option<u8> {
        self.compression.series(series).byte(&mut self.streams)
    }

    /// Every series must be read, in the standard's order, since several may share a stream.
    pub fn next(&mut self, bases: &mut impl ReferenceBases) -> Option<Record<'_>> {
        let (mut flags, cram_flags) = (self.int(b"BF")? as u16, self.int(b"CF")?);
        let contig = if self.contig == MULTI_REFERENCE { self.int(b"RI")? } else { self.contig };
        (-1..self.header.contigs.len() as i32).contains(&contig).then_some(())?;
        let length = self.size(b"RL").filter(|length| *length <= self.streams.max_bytes)?;
        let base = if self.compression.positions_are_deltas { self.position } else { 0 };
        self.position = base.checked_add(self.int(b"AP")?)?;
        let place =
            u32::try_from(contig).ok().zip(u32::try_from(self.position).ok()?.checked_sub(1));
        let listed_group = self.int(b"RG")?;
        flags |= self.name_and_mate(cram_flags)?;
        let has_name = self.compression.preserves_names || cram_flags & DETACHED != 0;
        let name_index = has_name.then_some(self.stored_names);
        self.stored_names += usize::from(has_name);
        self.builder.clear();
        self.tags()?;

        let mut mapq = 0;
        if flags & UNMAPPED == 0 {
            self.features(place?, length, cram_flags, bases)?;
            mapq = self.int(b"MQ")? as u8;
        } else if cram_flags & UNKNOWN_BASES == 0 {
            self.compression.series(b"BA").bytes(
                length,
                &mut self.streams,
                &mut self.builder.codes,
            )?;
            self.builder.encode_from(0);
        }
        if cram_flags & HAS_QUALITIES != 0 {
            self.builder.qualities.clear();
            self.compression.series(b"QS").bytes(
                length,
                &mut self.streams,
                &mut self.builder.qualities,
            )?;
        }
        if cram_flags & UNKNOWN_BASES != 0 || length == 0 {
            self.builder.codes.clear();
        }
        let group = match usize::try_from(listed_group) {
            _ if !self.group.is_empty() => self.group.strip_suffix(b"\0"),
            Ok(number) => Some(&self.header.read_groups.get(number)?.id[..]),
            Err(_) => None,
        };
        let name = if self.name.is_empty() { NO_NAME } else { &self.name };
        let read = Read { name, flags, mapq, place, group: group.into(), ..self.builder.finish() };
        Some(Record { read, has_length: length > 0, name_index })
    }

    /// Decodes all `count` records of the slice, only to find what each one takes from its mate.
    pub fn mates(mut self, count: usize) -> Option<Vec<FromMate>> {
        let mut any_bases = |_, _, count: usize, out: &mut Vec<u8>| {
            out.resize(out.len() + count, code(b'N'));
            Some(())
        };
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
    fn name_and_mate(&mut self, cram_flags: i32) -> Option<u16> {
        let (compression, mut flags) = (self.compression, 0);
        self.name.clear();
        if compression.preserves_names && compression.reads_names {
            compression.series(b"RN").array(&mut self.streams, &mut self.name)?;
        }
        if cram_flags & DETACHED != 0 {
            let mate = self.int(b"MF")? as u16;
            flags = (mate & 1) << 5 | (mate & 2) << 2;
            if !compression.preserves_names && compression.reads_names {
                compression.series(b"RN").array(&mut self.streams, &mut self.name)?;
            }
            let [contig, position, template_length] =
                [self.int(b"NS")?, self.int(b"NP")?, self.int(b"TS")?];
            self.mate = MateLink::Detached { contig, position, template_length };
        } else if cram_flags & MATE_DOWNSTREAM != 0 {
            self.mate = MateLink::Downstream(self.int(b"NF")?);
        } else {
            self.mate = MateLink::None;
        }
        Some(flags)
    }

    /// Reads the record's tags, and keeps those that counting needs.
    fn tags(&mut self) -> Option<()> {
        let compression = self.compression;
        let list = compression.tag_dictionary.get(self.size(b"TL")?)?;
        self.group.clear();
        let is_read = |tag: &&_| !compression.skips_extras || NEEDED_TAGS.contains(tag);
        for tag in list.iter().filter(is_read) {
            let value = match tag {
                b"RGZ" if self.group.is_empty() => &mut self.group,
                _ => &mut self.unused,
            };
            value.clear();
            compression.tags.get(tag)?.array(&mut self.streams, value)?;
            if tag == b"CGB" {
                self.builder.long_cigar = long_cigar(value).to_vec();
            }
        }
        Some(())
    }

    /// Makes the CIGAR and the bases from the read's differences from the reference.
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
        let max_length = if length == 0 { self.streams.max_bytes } else { length };
        // The bases since the last operation of the CIGAR, which will make one `M`.
        let mut aligned = 0;
        let features = self.size(b"FN").filter(|count| *count <= self.streams.max_bytes / 8)?;
        // One more round copies the bases after the last feature.
        for left in (0..=features).rev() {
            let feature = if left > 0 { self.byte(b"FC")? } else { 0 };
            index = match left {
                0 => length + 1,
                _ => index.checked_add_signed(self.int(b"FP")? as isize)?,
            };
            (1..=max_length + 1).contains(&index).then_some(())?;
            // A substitution replaces a base of the reference, so that is copied too.
            let codes = &mut self.builder.codes;
            let count = (index - 1).saturating_sub(codes.len()) + usize::from(feature == b'X');
            match cram_flags & UNKNOWN_BASES {
                0 => bases(contig, position, count, codes)?,
                _ => codes.resize(codes.len() + count, code(b'N')),
            }
            (position, aligned) = (position + count as u64, aligned + count);

            let (operation, count) = match feature {
                _ if left == 0 => break,
                b'X' => {
                    let choice = usize::from(self.byte(b"BS")?);
                    let base = self.builder.codes.last_mut()?;
                    *base =
                        *compression.substitution_matrix[usize::from(*base % 16)].get(choice)?;
                    continue;
                }
                b'D' => (b'D', self.size(b"DL")?),
                b'i' => (b'I', self.base()?),
                b'I' => (b'I', self.bases(b"IN")?),
                _ => self.rare_feature(feature, index - 1, length)?,
            };
            (self.builder.codes.len() <= max_length).then_some(())?;
            if operation == b'M' {
                aligned += count;
            } else {
                self.builder.push_operation(b'M', std::mem::take(&mut aligned))?;
                self.builder.push_operation(operation, count)?;
            }
            position += if matches!(operation, b'M' | b'D' | b'N') { count as u64 } else { 0 };
        }
        (self.builder.codes.len() <= max_length).then_some(())?;
        self.builder.push_operation(b'M', aligned)
    }

    /// Decodes the feature at the read's base `index`, and returns its CIGAR operation and length.
    #[inline(never)]
    fn rare_feature(&mut self, feature: u8, index: usize, length: usize) -> Option<(u8, usize)> {
        let operation = match feature {
            b'b' => (b'M', self.bases(b"BB")?),
            b'B' => (b'M', self.base()?),
            b'S' => (b'S', self.bases(b"SC")?),
            b'N' => (b'N', self.size(b"RS")?),
            b'P' => (b'P', self.size(b"PD")?),
            b'H' => (b'H', self.size(b"HC")?),
            b'Q' | b'q' => (b'M', 0),
            _ => return None,
        };
        if matches!(feature, b'B' | b'Q' | b'q') {
            self.quality_feature(feature, index, length)?;
        }
        Some(operation)
    }

    /// Appends one stored base to the read, and returns 1.
    #[inline(always)]
    fn base(&mut self) -> Option<usize> {
        let letter = self.byte(b"BA")?;
        self.builder.codes.push(code(letter));
        Some(1)
    }

    /// Appends an array of stored bases to the read, and returns its length.
    fn bases(&mut self, series: &[u8; 2]) -> Option<usize> {
        let known = self.builder.codes.len();
        let count =
            self.compression.series(series).array(&mut self.streams, &mut self.builder.codes)?;
        self.builder.encode_from(known);
        Some(count)
    }

    fn quality_feature(&mut self, feature: u8, index: usize, length: usize) -> Option<()> {
        self.unused.clear();
        match feature {
            b'q' => {
                _ = self.compression.series(b"QQ").array(&mut self.streams, &mut self.unused)?
            }
            _ => self.compression.series(b"QS").bytes(1, &mut self.streams, &mut self.unused)?,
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
