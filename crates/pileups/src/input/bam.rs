//! Reads a split of a BAM file. A record belongs to the split in which its BGZF block starts. The
//! split's record boundaries are virtual offsets.

use super::bam_record::{self, FIXED_BYTES, FixedFields, Records};
use super::bgzf_reader::{BgzfReader, VirtualOffset};
use super::header::{Header, HeaderContig};
use super::index_chunks::{FileChunks, IndexChunks};
use super::split_reader::{RESTORE_ADVICE, SplitReader};
use super::{Visit, as_uncertain_boundary, split_guesser, unknown_format};
use crate::bgzf::{END_MARKER, virtual_offset};
use crate::count::{Counter, Read};
use crate::input::Mapper;
use crate::selection::checksum;
use sluice_mapreduce::{Emit, Failure, InputSplit, RecordBoundaries, Result};

pub fn map(
    job: &Mapper<'_>,
    file: SplitReader<'_>,
    out: &mut dyn Emit,
) -> Result<RecordBoundaries> {
    let split = file.split;
    let key = file.split.file.identity();
    let mut reader = BgzfReader::new(file);
    let header = job.headers.get(key, || parse_header(job, &mut reader))?;
    check_end(&mut SplitReader::new(split))?;
    if header.samples.left_out.is_everything() {
        return super::pass_over(job, &header, split, out);
    }
    let chunks = job.options.index_chunks.of(split);
    reader.file.reads_ahead = chunks.is_everything();

    let start = virtual_offset(split.range.start, 0);
    let after_header = (start <= header.end).then_some(header.end);
    let after_gap = Some(chunks.skip(start)).filter(|next| *next > start);
    let known = split.first.or(after_header).or(after_gap);
    let workspace = &reader.spare_workspace();
    let counted = InputSplit { workspace, range: split.range.clone(), ..*split };
    let mut counter = Counter::new(
        &job.options,
        job.reference.get()?,
        &header,
        &counted,
        super::Format::Bam,
        out,
    );
    if split.range.start == 0 && !chunks.is_everything() && job.options.proved.lacks(split) {
        check_chunks(split, &header, &chunks, &counter)?;
    }
    let mut count = || {
        let mut plain = Vec::new();
        let contigs = header.contigs.len();
        let first = known.map_or_else(
            || split_guesser::first_record(&mut reader, split.range.start, contigs),
            Ok,
        )?;
        let first = chunks.skip(first);
        Ok(RecordBoundaries {
            first,
            next: for_each_read(&mut reader, first, &chunks, contigs, |read, place, rest| {
                counter.add(read, place)?;
                rest.count_plain(&mut counter, &header.samples, &mut plain)
            })?,
        })
    };
    let boundaries =
        count().map_err(
            |failure| if known.is_some() { failure } else { as_uncertain_boundary(failure) },
        )?;
    counter.finish()?;
    Ok(boundaries)
}

pub fn scan(file: SplitReader<'_>, visit: Visit<'_>) -> Result<()> {
    let (no_index, split) = (IndexChunks::default(), file.split);
    let mut reader = BgzfReader::new(file);
    let (text, contigs) = read_header(&mut reader)?;
    let header = Header::new(None, &reader.file, &text, Some(contigs), reader.position())?;
    let (chunks, contigs) = (no_index.of(split), header.contigs.len());
    for_each_read(&mut reader, header.end, &chunks, contigs, |read, _, rest| {
        visit(&header, read);
        Ok(rest)
    })
    .map(drop)
}

/// Fails unless the chunks lead to just the reads that the job wants. They were proved on another file, which
/// is most likely equal. The first split does this for the whole file, since any other would have to guess
/// where its records begin. The engine sees to it that all splits are of the same bytes.
fn check_chunks(
    split: &InputSplit<'_>,
    header: &Header,
    chunks: &FileChunks<'_>,
    counter: &Counter<'_>,
) -> Result<()> {
    let whole = InputSplit::whole(split.name, split.file, split.file_bytes, split.workspace);
    let wanted_reads = |chunks: &FileChunks<'_>| {
        let (mut reader, mut places) = (BgzfReader::new(SplitReader::new(&whole)), 0);
        for_each_read(
            &mut reader,
            header.end,
            chunks,
            header.contigs.len(),
            |read, place, rest| {
                if read.span().is_ok_and(|span| counter.is_in_regions(read, span)) {
                    places = checksum(&(places, place.0));
                }
                Ok(rest)
            },
        )?;
        Ok(places)
    };
    let all = wanted_reads(&chunks.everything())?;
    match wanted_reads(chunks) {
        Ok(found) if found == all => Ok(()),
        // The file is sound, so a chunk that seems damaged begins inside a read.
        Ok(_) | Err(Failure::Input(_)) => Err(Failure::Fatal(format!(
            "{} is not the file that was compared with its index when the job was submitted; \
             give every machine the same file, and submit the job again",
            split.name
        ))),
        Err(failure) => Err(failure),
    }
}

/// Reads from the record at `first` to the split's end, and returns where the next record begins.
/// `visit` is also given the records that follow, and returns those that it has not dealt with.
fn for_each_read<'a>(
    reader: &mut BgzfReader<'a>,
    first: u64,
    chunks: &FileChunks<'a>,
    contigs: usize,
    mut visit: impl for<'r> FnMut(&Read<'_>, &VirtualOffset, Records<'r>) -> Result<Records<'r>>,
) -> Result<u64> {
    let split = reader.file.split;
    let end = split.range.end.min(split.file_bytes);
    if first >> 16 >= end {
        return Ok(first);
    }
    reader.read_through(*chunks);
    reader.seek(first)?;
    loop {
        let place = VirtualOffset(chunks.skip(reader.position()));
        if place.0 >> 16 >= end {
            return Ok(place.0);
        }
        if place.0 != reader.position() {
            reader.seek(place.0)?;
            continue;
        }
        if reader.buffered().is_empty() {
            // The block may be empty, so check again which split the next one belongs to.
            reader.read_block()?;
            continue;
        }
        let contradiction = |problem| {
            SplitReader::new(split).bad_input(
                &place,
                &format!("a record contradicts itself: {problem}"),
                RESTORE_ADVICE,
            )
        };
        reader.fill(FIXED_BYTES)?;
        let fixed = FixedFields(
            reader.buffered().first_chunk().ok_or_else(|| contradiction("it is cut short"))?,
        );
        fixed.check(contigs).map_err(contradiction)?;
        let bytes = fixed.record_bytes();
        reader.file.admit(&place, bytes)?;
        if !reader.fill(bytes)? {
            return Err(contradiction("it runs past the end of the file"));
        }

        // The records that follow it whole in its block and its chunk need none of those steps.
        let stop = chunks.end_after(place.0).min(virtual_offset(end, 0));
        let (second, buffered) = (reader.position_after(bytes), reader.buffered().len());
        let padded = reader.take(0)?;
        let mut read = bam_record::parse(padded).map_err(contradiction)?;
        let starts = bytes..bytes + stop.saturating_sub(second) as usize;
        let (mut place, mut rest) = (place, Records::new(padded, starts, buffered, contigs));
        loop {
            rest = visit(&read, &place, rest)?;
            place.0 = second + (rest.offset() - bytes) as u64;
            let Some(next) = rest.next() else { break };
            read = next;
        }
        let taken = rest.offset();
        reader.take(taken)?;
    }
}

pub fn check_end(file: &mut SplitReader<'_>) -> Result<()> {
    file.check_end(END_MARKER, "the end marker of a BAM file")
}

pub fn parse_header(job: &Mapper<'_>, reader: &mut BgzfReader<'_>) -> Result<Header> {
    let (text, contigs) = read_header(reader)?;
    Header::new(Some(&job.options), &reader.file, &text, Some(contigs), reader.position())
}

/// Reads the header's text and its list of contigs.
pub fn read_header(reader: &mut BgzfReader<'_>) -> Result<(Vec<u8>, Vec<HeaderContig>)> {
    if !reader.fill(4)? || !reader.take(4)?.starts_with(b"BAM\x01") {
        return Err(unknown_format(&reader.file));
    }
    let text = read_sized(reader)?;
    let mut contigs = Vec::new();
    for _ in 0..read_u32(reader)? {
        let mut name = read_sized(reader)?;
        if name.pop() != Some(0) {
            return Err(reader.file.bad_input(
                VirtualOffset(reader.position()),
                "the header's contigs are corrupt",
                RESTORE_ADVICE,
            ));
        }
        contigs.push(HeaderContig::new(name, read_u32(reader)?.into()));
    }
    Ok((text, contigs))
}

fn read_u32(reader: &mut BgzfReader<'_>) -> Result<u32> {
    Ok(u32::from_le_bytes(reader.take(4)?.as_chunks().0[0]))
}

/// Reads a length, and then that many bytes.
fn read_sized(reader: &mut BgzfReader<'_>) -> Result<Vec<u8>> {
    let bytes = read_u32(reader)? as usize;
    reader.file.admit("header", bytes)?;
    Ok(reader.take(bytes)?[..bytes].to_vec())
}
