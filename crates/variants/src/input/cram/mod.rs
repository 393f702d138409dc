//! Reads a split of a CRAM 3 file. A container belongs to the split in which it starts. The first
//! one is found by scanning for a container header with a valid checksum.
//!
//! Only the blocks that counting needs are decompressed, which as a rule leaves out names and tags.
//! The records are decoded here, because the libraries rebuild a read only from a whole contig in
//! memory, and one human chromosome is several times a small worker's budget.

mod codecs;
mod compression_header;
mod container;
mod encoding;
mod mates;
mod names;
mod records;

use super::as_uncertain_boundary;
use super::header::Header;
use super::split_reader::{RESTORE_ADVICE, SplitReader};
use crate::count::{Counter, Details, OPERATIONS, Read, UNMAPPED, hash_of_name};
use crate::job::Counting;
use crate::reference::{Reference, code};
use codecs::Decompressor;
use compression_header::CompressionHeader;
use container::{AlignmentSpan, Block, Container, Cursor, MULTI_REFERENCE, Slice};
use encoding::Streams;
use mates::{DERIVED_FLAGS, FromMate};
use md5::{Digest, Md5};
use names::LazyNames;
use records::{NO_NAME, Record, RecordDecoder};
use rustc_hash::FxHashSet;
use sluice_mapreduce::{Emit, Failure, RecordBoundaries, Result};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// The size of the file definition: the magic number, the version and a file ID.
const FILE_DEFINITION_BYTES: u64 = 26;
/// The empty container that ends a file.
const END_MARKER: &[u8; 38] =
    b"\x0f\0\0\0\xff\xff\xff\xff\x0f\xe0EOF\0\0\0\0\x01\0\x05\xbd\xd9\x4f\
      \0\x01\0\x06\x06\x01\0\x01\0\x01\0\xee\x63\x01\x4b";
/// Enough for the header of a container, unless it has very many slices.
const USUAL_HEADER_BYTES: usize = 128;
const MAX_HEADER_BYTES: usize = 64 << 10;
/// How far past its end a split looks for a container. Few are larger than this.
const MAX_OVERSCAN_BYTES: u64 = 4 << 20;
/// What a buffer may keep, beyond twice the size of the block that it is next used for.
const SPARE_BYTES: usize = 64 << 10;

pub fn map(
    job: &Counting,
    mut file: SplitReader<'_>,
    out: &mut dyn Emit,
) -> Result<RecordBoundaries> {
    let split = file.split;
    let header = job.headers.get(file.split.file.identity(), || read_header(job, &mut file))?;
    check_end(&mut file)?;

    let reference = job.reference()?;
    let counter = Counter::new(&job.options, reference, &header, split, out);
    let mut reader = ContainerReader {
        job,
        reference,
        header: &header,
        counter,
        decompressor: Decompressor::default(),
        contents: Vec::new(),
    };
    let known = split.first.or((split.range.start <= header.end).then_some(header.end));
    let mut count = || {
        let first = known.map_or_else(|| find_container(&mut file), Ok)?;
        let mut next = first;
        while next < split.range.end.min(split.file_bytes) {
            next += reader.count_container(&mut file, next)? as u64;
        }
        Ok(RecordBoundaries { first, next })
    };
    let boundaries =
        count().map_err(
            |failure| if known.is_some() { failure } else { as_uncertain_boundary(failure) },
        )?;
    reader.counter.finish()?;
    Ok(boundaries)
}

/// Finds the first container header at or after the split's start. Returns the file's length if
/// there is none. A split that lies deep inside a huge container gives up. It has no reads to
/// count, and is mapped again at no cost once its predecessor has said where the next container is.
fn find_container(file: &mut SplitReader<'_>) -> Result<u64> {
    const STEP_BYTES: usize = 16 << 10;
    let (range, file_bytes) = (file.split.range.clone(), file.split.file_bytes);
    let max_bytes = file_bytes.min(file.max_record_bytes() as u64);
    for offset in (range.start..file_bytes).step_by(STEP_BYTES) {
        if offset > range.end + MAX_OVERSCAN_BYTES {
            return Err(corrupt(file, offset));
        }
        let bytes = file.read_at_least(offset, STEP_BYTES + USUAL_HEADER_BYTES)?;
        let is_header = |at: &usize| {
            let header = &bytes[*at..bytes.len().min(at + USUAL_HEADER_BYTES)];
            // The length alone rules out most places, and is quick to test.
            Cursor(header).u32_le().is_some_and(|length| u64::from(length) < max_bytes)
                && Container::parse(header).is_some()
        };
        if let Some(at) = (0..bytes.len().min(STEP_BYTES)).find(is_header) {
            return Ok(offset + at as u64);
        }
    }
    Ok(file_bytes)
}

fn container_at(file: &mut SplitReader<'_>, offset: u64) -> Result<Container> {
    for bytes in [USUAL_HEADER_BYTES, MAX_HEADER_BYTES] {
        if let Some(found) = Container::parse(file.read_at_least(offset, bytes)?) {
            file.admit(format_args!("container at byte {offset}"), found.bytes())?;
            return Ok(found);
        }
    }
    Err(corrupt(file, offset))
}

fn corrupt(file: &SplitReader<'_>, offset: u64) -> Failure {
    file.bad_input(
        format_args!("container at byte {offset}"),
        "it is corrupt or truncated",
        RESTORE_ADVICE,
    )
}

/// A read stores only how it differs from the reference, so another reference would change it
/// without a trace.
fn unproved_bases(file: &SplitReader<'_>, offset: u64, contig: &[u8]) -> Failure {
    file.bad_input(
        format_args!("container at byte {offset}"),
        &format!(
            "neither its slice nor the header has an M5 of {}, so nothing shows that it was \
             compressed against this reference",
            contig.escape_ascii()
        ),
        "give the header the @SQ lines of `samtools dict` for the reference that it was written with",
    )
}

pub fn check_end(file: &mut SplitReader<'_>) -> Result<()> {
    file.check_end(END_MARKER, "the end marker of a CRAM file")
}

pub fn read_header(job: &Counting, file: &mut SplitReader<'_>) -> Result<Header> {
    if file.read_exact(0, FILE_DEFINITION_BYTES as usize)?[4] != 3 {
        return Err(file.bad_input(
            "byte 4",
            "only version 3 of CRAM can be read",
            "convert the file with samtools view",
        ));
    }
    let (container, max_bytes) =
        (container_at(file, FILE_DEFINITION_BYTES)?, file.max_record_bytes());
    let body =
        &file.read_exact(FILE_DEFINITION_BYTES, container.bytes())?[container.header_bytes..];
    let content = Block::header(&mut Cursor(body), max_bytes).unwrap_or_default();
    let mut cursor = Cursor(&content);
    let text = cursor.u32_le().and_then(|length| cursor.bytes(length as usize));
    let text = text.ok_or_else(|| corrupt(file, FILE_DEFINITION_BYTES))?;
    let end = FILE_DEFINITION_BYTES + container.bytes() as u64;
    let header = Header::new(&job.options, file, text, None, end)?;
    check_group_numbers(file, &header).map(|()| header)
}

/// A record gives its read group by number. samtools numbers the groups without their repeats and
/// htsjdk with them, and a file does not say which it was. So both must lead to the same samples.
fn check_group_numbers(file: &SplitReader<'_>, header: &Header) -> Result<()> {
    let (mut seen, all) = (FxHashSet::default(), header.read_groups.iter().map(|it| &it.id[..]));
    let (distinct, repeats): (Vec<_>, Vec<_>) = all.clone().partition(|id| seen.insert(*id));
    let differ = |(ours, theirs)| header.samples.of(ours) != header.samples.of(theirs);
    let Some(id) = repeats.first().filter(|_| all.zip(distinct).any(differ)) else { return Ok(()) };
    let problem = format!(
        "read group {} is listed twice, so whose reads are whose is unsure",
        id.escape_ascii()
    );
    Err(file.bad_input(
        "header",
        &problem,
        "convert the file to BAM with the program that wrote it",
    ))
}

struct ContainerReader<'a> {
    job: &'a Counting,
    reference: &'a Reference,
    header: &'a Header,
    counter: Counter<'a>,
    decompressor: Decompressor,
    /// Buffers for the content of a slice's blocks, kept from one slice to the next.
    contents: Vec<Vec<u8>>,
}

impl ContainerReader<'_> {
    /// Counts the reads of the container at `offset`, and returns its length.
    fn count_container(&mut self, file: &mut SplitReader<'_>, offset: u64) -> Result<usize> {
        let container = container_at(file, offset)?;
        // samtools can give a container of several slices a span that leaves some of them out.
        let is_skipped = container.slices.len() == 1 && !self.is_in_regions(&container.span);
        if container.slices.is_empty() || is_skipped {
            return Ok(container.bytes());
        }
        file.read_exact(offset, container.bytes())?;
        let body = &file.last_read(offset)[container.header_bytes..container.bytes()];
        let (corrupt, max_bytes) = (|| corrupt(file, offset), file.max_record_bytes());
        let options = &self.job.options.pileup;
        let compression = Block::header(&mut Cursor(body), max_bytes)
            .and_then(|bytes| CompressionHeader::parse(&bytes, options.count_mates_once));
        let compression = compression.ok_or_else(corrupt)?;
        let slice =
            |start: &i32| Slice::parse(body.get(usize::try_from(*start).ok()?..)?, max_bytes);
        let slices: Vec<_> =
            container.slices.iter().map(slice).collect::<Option<_>>().ok_or_else(corrupt)?;
        if slices.iter().map(|slice| slice.span.records).sum::<usize>() != container.span.records {
            return Err(corrupt());
        }
        // Data sets may have several files of one name.
        let hash = if options.count_mates_once { xxh3_64(body) } else { 0 };
        for (number, slice) in slices.iter().enumerate() {
            if !self.is_in_regions(&slice.span) {
                continue;
            }
            let needed = slice.blocks[1..].iter().filter(|block| {
                compression.needs(block.id) || block.id == slice.embedded_reference
            });
            let blocks = Vec::from_iter(slice.blocks[..1].iter().chain(needed));
            let needs_mates =
                options.count_mates_once || options.exclude_flags & DERIVED_FLAGS != 0;
            let mates_bytes =
                usize::from(needs_mates) * slice.span.records * mates::BYTES_PER_RECORD;
            let bytes = blocks.iter().map(|block| block.raw_bytes).sum::<usize>() + mates_bytes;
            file.admit(format_args!("container at byte {offset}"), bytes)?;
            let working_bytes = blocks.iter().map(|block| codecs::working_bytes(block)).max();
            file.reserve(container.bytes() + bytes + working_bytes.unwrap_or(0));
            let mut contents = std::mem::take(&mut self.contents);
            contents.resize_with(blocks.len(), Vec::new);
            for (block, content) in blocks.iter().zip(&mut contents) {
                content.shrink_to(2 * block.raw_bytes + SPARE_BYTES);
                self.decompressor.decompress(block, content).ok_or_else(corrupt)?;
            }
            let external = || blocks.iter().zip(&contents).skip(1);
            let block = |id: i32| {
                external().find(|(block, _)| block.id == id).map(|(_, content)| &content[..])
            };
            let records = || {
                let streams = Streams::new(&compression, &contents[0], block, max_bytes);
                RecordDecoder::new(&compression, self.header, streams, &slice.span)
            };
            let mates = match needs_mates {
                true => records().mates(slice.span.records).ok_or_else(corrupt)?,
                false => Vec::new(),
            };
            let embedded_reference = block(slice.embedded_reference);
            let held_bytes = container.bytes() + bytes;
            let names = LazyNames::new(&compression, slice, held_bytes);
            self.count_slice(
                file,
                (offset, hash, number),
                slice,
                (records(), names),
                &mates,
                embedded_reference,
            )?;
            self.contents = contents;
        }
        Ok(container.bytes())
    }

    /// Containers and slices say where their reads lie, so regions need no index.
    fn is_in_regions(&self, span: &AlignmentSpan) -> bool {
        let Some(regions) = &self.job.options.prepared.0.regions else { return true };
        let Some(listed) = self.header.contigs.get(span.contig as usize) else {
            return span.contig == MULTI_REFERENCE;
        };
        // A span stops at its contig's end, though its reads may go on.
        let Range { start, end } = span.positions();
        let positions = start.min(listed.length)..if end < listed.length { end } else { u64::MAX };
        let contig = self.reference.contig_id(&listed.name);
        contig.is_none_or(|contig| regions.overlaps(contig, positions))
    }

    fn count_slice(
        &mut self,
        file: &SplitReader<'_>,
        (offset, hash, number): (u64, u64, usize),
        slice: &Slice<'_>,
        (mut records, mut names): (RecordDecoder<'_>, Option<LazyNames<'_>>),
        mates: &[FromMate],
        embedded_reference: Option<&[u8]>,
    ) -> Result<()> {
        let place = format_args!("container at byte {offset}");
        let has_md5 = slice.md5 != [0; 16] && slice.span.contig >= 0;
        let span = slice.span.positions();
        if let Some(letters) = embedded_reference.filter(|_| has_md5) {
            let spanned = &letters[..letters.len().min((span.end - span.start) as usize)];
            if Md5::digest(spanned.to_ascii_uppercase())[..] != slice.md5 {
                return Err(corrupt(file, offset));
            }
        } else if has_md5 && !self.agrees_with_reference(slice)? {
            // A mismatch of the contig's length or M5 in the header makes a clearer message.
            let listed = &self.header.contigs[slice.span.contig as usize];
            let problem = listed.in_reference(self.reference)?.err().unwrap_or_else(|| {
                "it was compressed against other bases; \
                 give the --reference that the reads were aligned to"
                    .into()
            });
            return Err(Failure::Input(format!("{}: {place}: {problem}", file.split.name)));
        }
        let hashed = if has_md5 { span } else { 0..0 };
        // A contig's index in the header, and in the reference.
        let mut known_contig = (u32::MAX, None);
        for index in 0..slice.span.records {
            let mut failure = None;
            let pages = self.counter.pages();
            let mut bases = |contig: u32, position: u64, count: usize, out: &mut Vec<u8>| {
                let listed = &self.header.contigs[contig as usize];
                if contig != known_contig.0 {
                    known_contig = (contig, self.reference.contig_id(&listed.name));
                }
                let length = out.len() + count;
                if let Some(letters) = embedded_reference {
                    let from = position.checked_sub(slice.span.positions().start)? as usize;
                    out.extend(letters.iter().skip(from).take(count).map(|letter| code(*letter)));
                } else if let Some(contig) = known_contig.1 {
                    if !listed.has_md5() {
                        let end = listed.length.min(position + count as u64);
                        if position < end && (position < hashed.start || hashed.end < end) {
                            failure = Some(unproved_bases(file, offset, &listed.name));
                            return None;
                        }
                    }
                    let appended = pages.append(contig, position, count, out);
                    return appended.map_err(|error| failure = Some(error)).ok();
                }
                // If the reference lacks the contig, the counter says so, unless the read is
                // dropped anyway.
                out.resize(length, code(b'N'));
                Some(())
            };
            let Some(Record { mut read, has_length, name_index }) = records.next(&mut bases) else {
                return Err(failure.unwrap_or_else(|| corrupt(file, offset)));
            };
            let stored_name = read.name;
            let made_up_name;
            if let Some(FromMate { mate, flags, template }) = mates.get(index) {
                (read.mate, read.flags) = (*mate, read.flags | flags);
                // A writer may drop the names of mates that it has linked.
                if let Some(template) = template.filter(|_| read.name == NO_NAME) {
                    made_up_name =
                        format!("{}:{offset}:{hash}:{number}:{template}", file.split.name);
                    read.name = made_up_name.as_bytes();
                }
            }
            if !has_length && self.may_be_shortened(&read)? {
                return Err(file.bad_input(
                    place,
                    "a read without SEQ ends at an N of the reference or at its contig's end, where \
                     its writer may have shortened it",
                    "give --min-baseq 1, which leaves such reads out, or the BAM that the file was made of",
                ));
            }
            let mut name = || match names.as_mut().zip(name_index) {
                Some((names, index)) => names
                    .hash(index, file, &mut self.decompressor)
                    .ok_or_else(|| corrupt(file, offset)),
                None => Ok(hash_of_name(stored_name)),
            };
            let details = || Ok(Details { name: name()?, qualities: None });
            self.counter.add_unnamed(&read, &place, details)?;
        }
        Ok(())
    }

    /// htsjdk gives a read without `SEQ` no length, and stores its `N`s only where the reference has
    /// something else. So what it has on `N`s at its end is lost, which matters only if its entries count.
    #[cold]
    fn may_be_shortened(&mut self, read: &Read<'_>) -> Result<bool> {
        let options = &self.job.options.pileup;
        let counts = options.min_baseq == 0
            && read.flags & (options.exclude_flags | UNMAPPED) == 0
            && read.mapq >= options.min_mapq;
        let last = read.cigar.iter().map(|word| u32::from_le_bytes(*word)).rfind(|it| it / 16 > 0);
        let is_clipped = last.is_some_and(|word| b"SH".contains(&OPERATIONS[word as usize % 16]));
        let (Some((contig, position)), Ok(span)) = (read.place, read.span()) else {
            return Ok(false);
        };
        let contig = self.reference.contig_id(&self.header.contigs[contig as usize].name);
        // A clip that nothing comes before may be the one at the read's start.
        let Some(contig) = contig.filter(|_| counts && !(is_clipped && span > 0)) else {
            return Ok(false);
        };
        let mut next = Vec::new();
        self.counter.pages().append(contig, u64::from(position) + span, 1, &mut next)?;
        Ok(next == [code(b'N')])
    }

    fn agrees_with_reference(&self, slice: &Slice<'_>) -> Result<bool> {
        let listed = self.header.contigs.get(slice.span.contig as usize);
        let Some(contig) = listed.and_then(|listed| self.reference.contig_id(&listed.name)) else {
            return Ok(true);
        };
        let positions = slice.span.positions();
        let length = self.reference.contigs()[contig as usize].length;
        Ok(self.reference.md5_of(contig, positions.start..positions.end.min(length))? == slice.md5)
    }
}
