//! Reads a split of a CRAM 3 file. A container belongs to the split in which it starts. The first
//! one is found by scanning for a container header with a valid checksum.
//!
//! Only the blocks that counting needs are decompressed, which as a rule leaves out names and tags.
//! The records are decoded here, because the libraries rebuild a read only from a whole contig in
//! memory, and one human chromosome is several times a small worker's budget.

mod batch;
mod codecs;
mod columns;
mod compression_header;
mod container;
mod digests;
mod embedded;
mod encoding;
#[cfg(test)]
mod large_tests;
mod mates;
mod names;
mod qualities;
mod rans;
mod records;
mod scan;
mod slices;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vector;

pub use rans::check::check_rans;
pub use scan::scan;

use super::as_uncertain_boundary;
use super::header::Header;
use super::split_reader::{RESTORE_ADVICE, SplitReader};
use crate::count::Counter;
use crate::input::Mapper;
use crate::simd::Simd;
use batch::BatchReader;
use container::{Block, Container, Cursor};
use rustc_hash::FxHashSet;
use slices::SliceCounter;
use sluice_mapreduce::{Emit, Failure, InputSplit, RecordBoundaries, Result, Workspace};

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
/// This holds a whole batch of slices of long reads.
const MAX_BATCH_BYTES: usize = 128 << 20;

/// A smaller file has too few slices for [`bits_per_base`] to save any.
const MIN_ESTIMATED_BYTES: u64 = 64 << 20;
const MIN_TELLING_BASES: usize = 500_000;
/// However well the first reads were compressed, the others may take so much.
const MIN_BITS_PER_BASE: u64 = 2;

pub fn map(
    job: &Mapper<'_>,
    file: SplitReader<'_>,
    out: &mut dyn Emit,
) -> Result<RecordBoundaries> {
    map_with(Simd::chosen(), job, file, out)
}

fn map_with(
    simd: Simd,
    job: &Mapper<'_>,
    mut file: SplitReader<'_>,
    out: &mut dyn Emit,
) -> Result<RecordBoundaries> {
    let split = file.split;
    let header = job.headers.get(file.split.file.identity(), || read_header(job, &mut file))?;
    check_end(&mut file)?;
    if header.samples.left_out.is_everything() {
        return super::pass_over(job, &header, split, out);
    }

    let reference = job.reference.get()?;
    let memory_bytes = split.workspace.memory_bytes;
    let batch_bytes =
        if simd == Simd::PORTABLE { 0 } else { MAX_BATCH_BYTES.min(memory_bytes / 2) };
    let workspace =
        &Workspace { memory_bytes: memory_bytes - batch_bytes, ..split.workspace.clone() };
    let rest = InputSplit { range: split.range.clone(), workspace, ..*split };
    let counter = Counter::new(&job.options, reference, &header, &rest, super::Format::Cram, out);
    let slices = SliceCounter::new(job, reference, &header, counter, split.file_bytes);
    let mut reader = BatchReader::new(slices, simd, batch_bytes);
    let known = split.first.or((split.range.start <= header.end).then_some(header.end));
    let mut count = || {
        let first = known.map_or_else(|| find_container(&mut file), Ok)?;
        Ok(RecordBoundaries { first, next: reader.count(&mut file, first)? })
    };
    let boundaries =
        count().map_err(
            |failure| if known.is_some() { failure } else { as_uncertain_boundary(failure) },
        )?;
    reader.slices.counter.finish()?;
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
        let bytes = file.read_at_least(offset, STEP_BYTES + USUAL_HEADER_BYTES + 3)?;
        let bytes = &bytes[..bytes.len().min(STEP_BYTES + USUAL_HEADER_BYTES + 3)];
        if let Some(at) = first_header(bytes, max_bytes).filter(|at| *at < STEP_BYTES) {
            return Ok(offset + at as u64);
        }
    }
    Ok(file_bytes)
}

/// Where the first container header in some bytes begins, of a container under `max_bytes`.
fn first_header(bytes: &[u8], max_bytes: u64) -> Option<usize> {
    // A header is followed by a block that is stored or gzipped, of the kind 1 and with the ID 0. Hardly any other
    // place is. A container without that is missed, which costs its split a second attempt.
    let kinds = memchr::memmem::find_iter(bytes, &[1, 0]);
    let mut ends =
        kinds.filter_map(|kind| kind.checked_sub(1)).filter(|method| bytes[*method] <= 1);
    ends.find_map(|end| {
        (end.saturating_sub(USUAL_HEADER_BYTES)..end).find(|start| {
            let header = &bytes[*start..end];
            #[cfg(test)]
            tests::TRIED_HEADERS.with(|headers| headers.update(|headers| headers + 1));
            Cursor(header).u32_le().is_some_and(|length| u64::from(length) < max_bytes)
                && Container::parse(header).is_some_and(|found| found.header_bytes == header.len())
        })
    })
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

pub fn check_end(file: &mut SplitReader<'_>) -> Result<()> {
    file.check_end(END_MARKER, "the end marker of a CRAM file")
}

pub fn read_header(job: &Mapper<'_>, file: &mut SplitReader<'_>) -> Result<Header> {
    let (text, end) = header_text(file)?;
    let mut header = Header::new(Some(&job.options), file, &text, None, end)?;
    check_group_numbers(file, &header)?;
    header.bits_per_base = bits_per_base(file, end)?;
    Ok(header)
}

/// What a base of a large file is unlikely to exceed, going by the container at `first`.
///
/// The splits sample reads as if the file had only as many bases as that allows, and each sampled read costs a slice's
/// names. Binned qualities take a fifth of what the format may.
fn bits_per_base(file: &mut SplitReader<'_>, first: u64) -> Result<Option<u64>> {
    if file.split.file_bytes < MIN_ESTIMATED_BYTES {
        return Ok(None);
    }
    let container = Container::parse(file.read_at_least(first, USUAL_HEADER_BYTES)?);
    let container = container.filter(|container| container.bases >= MIN_TELLING_BASES);
    let bits =
        container.map(|container| (3 * 8 * container.bytes() / 2).div_ceil(container.bases) as u64);
    Ok(bits.map(|bits| bits.clamp(MIN_BITS_PER_BASE, super::Format::Cram.bits_per_base())))
}

/// The header's text, and where the first container of reads begins.
pub fn header_text(file: &mut SplitReader<'_>) -> Result<(Vec<u8>, u64)> {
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
    Ok((text.to_vec(), end))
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
