//! Reads a split of a SAM file. A line belongs to the split that holds the newline before it, so
//! nothing is guessed.

use super::Visit;
use super::header::Header;
use super::read_builder::ReadBuilder;
use super::split_reader::{RESTORE_ADVICE, SplitReader};
use crate::count::{Counter, Mate, Read};
use crate::input::Mapper;
use crate::zeros::ZERO_IN_TEXT;
use sluice_mapreduce::{Emit, Failure, InputSplit, RecordBoundaries, Result};
use std::str::FromStr;

/// How much more to read when the buffer holds no end of line.
const STEP_BYTES: usize = 1024;

/// Whether a file begins with a line of a SAM header.
pub fn begins(start: &[u8]) -> bool {
    matches!(start.get(..4), Some(b"@HD\t" | b"@SQ\t" | b"@RG\t" | b"@PG\t" | b"@CO\t"))
}

pub fn map(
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
    file.reads_ahead = true;

    let mut counter =
        Counter::new(&job.options, job.reference.get()?, &header, split, super::Format::Sam, out);
    let needs_mates = job.options.pileup.count_mates_once;
    let (mut offset, mut builder) = (header.end, ReadBuilder::default());
    if split.range.start >= header.end {
        offset = split.range.start + line(&mut file, split.range.start)?.len() as u64;
    }
    while offset <= split.range.end && offset < split.file_bytes {
        let line = line(&mut file, offset)?;
        let place = format_args!("line at byte {offset}");
        let read = parse(line.trim_ascii_end(), &header, needs_mates, &mut builder)
            .map_err(|problem| invalid_record(split, offset, problem))?;
        counter.add(&read, &place)?;
        offset += line.len() as u64;
    }
    counter.finish()?;
    Ok(split.exact_boundaries())
}

pub fn scan(mut file: SplitReader<'_>, visit: Visit<'_>) -> Result<()> {
    let (split, text) = (file.split, header_text(&mut file)?);
    let header = Header::new(None, &file, &text, None, text.len() as u64)?;
    let (mut offset, mut builder) = (header.end, ReadBuilder::default());
    while offset < split.file_bytes {
        let line = line(&mut file, offset)?;
        let read = parse(line.trim_ascii_end(), &header, false, &mut builder);
        visit(&header, &read.map_err(|problem| invalid_record(split, offset, problem))?);
        offset += line.len() as u64;
    }
    Ok(())
}

fn invalid_record(split: &InputSplit<'_>, offset: u64, problem: &str) -> Failure {
    SplitReader::new(split).bad_input(
        format_args!("line at byte {offset}"),
        &format!("this is not a valid record: {problem}"),
        RESTORE_ADVICE,
    )
}

/// The bytes from `offset` through the next newline, among which there must be no zero.
fn line<'s>(file: &'s mut SplitReader<'_>, offset: u64) -> Result<&'s [u8]> {
    let mut searched = 0;
    loop {
        let more =
            &file.read_at_least(offset, searched + 1 + searched.max(STEP_BYTES))?[searched..];
        match memchr::memchr2(b'\n', 0, more) {
            Some(at) if more[at] == 0 => {
                let place = format_args!("byte {}", offset + (searched + at) as u64);
                return Err(file.bad_input(place, ZERO_IN_TEXT, RESTORE_ADVICE));
            }
            Some(at) => return file.read_exact(offset, searched + at + 1),
            None if more.is_empty() => return Err(file.truncated(file.split.file_bytes)),
            None => searched += more.len(),
        }
        file.admit(format_args!("line at byte {offset}"), searched)?;
    }
}

pub fn check_end(file: &mut SplitReader<'_>) -> Result<()> {
    file.check_end(b"\n", "a newline at its end")
}

pub fn read_header(job: &Mapper<'_>, file: &mut SplitReader<'_>) -> Result<Header> {
    let text = header_text(file)?;
    Header::new(Some(&job.options), file, &text, None, text.len() as u64)
}

pub fn header_text(file: &mut SplitReader<'_>) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    while file.read_at_least(text.len() as u64, 1)?.starts_with(b"@") {
        text.extend_from_slice(line(file, text.len() as u64)?);
        file.admit("header", text.len())?;
    }
    Ok(text)
}

pub(super) fn parse<'a>(
    line: &'a [u8],
    header: &Header,
    needs_mates: bool,
    builder: &'a mut ReadBuilder,
) -> std::result::Result<Read<'a>, &'static str> {
    let mut start = 0;
    let mut fields = memchr::memchr_iter(b'\t', line).chain([line.len()]).map(|end| {
        let field = &line[start..end];
        start = end + 1;
        field
    });
    let mut fixed = [&b""[..]; 11];
    for slot in &mut fixed {
        *slot = fields
            .next()
            .filter(|field| !field.is_empty())
            .ok_or("it lacks one of the eleven fields")?;
    }
    let [
        name,
        flags,
        contig,
        position,
        mapq,
        cigar,
        mate_contig,
        mate_position,
        template_length,
        bases,
        qualities,
    ] = fixed;
    let mut mate = None;
    if needs_mates && (mate_contig == b"=" || mate_contig == contig) {
        let position = parse_position(mate_position).ok_or("PNEXT is not a position")?;
        let template_length = number(template_length).map(i32::unsigned_abs);
        let template_length = template_length.ok_or("TLEN is not a number")?;
        mate = position.checked_sub(1).map(|position| Mate { position, template_length });
    }
    let contig = match contig {
        b"*" => None,
        name => {
            Some(header.contig_id(name).ok_or("it names a contig that the header does not list")?)
        }
    };
    let position = parse_position(position).ok_or("POS is not a position")?;

    builder.clear();
    for operation in given(cigar).split_inclusive(|byte| !byte.is_ascii_digit()) {
        let (digits, letter) = operation.split_at(operation.len() - 1);
        number(digits)
            .and_then(|length| builder.push_operation(letter[0], length))
            .ok_or("its CIGAR is malformed")?;
    }
    builder.codes.extend_from_slice(given(bases));
    builder.qualities.extend(given(qualities).iter().map(|letter| letter.wrapping_sub(b'!')));
    if !builder.qualities.is_empty() && builder.qualities.len() != builder.codes.len() {
        return Err("SEQ and QUAL differ in length");
    }
    // Unlike `all`, a fold is vectorised.
    let is_base = |letter: u8| letter.is_ascii_alphabetic() | (letter == b'=') | (letter == b'.');
    if builder.qualities.iter().fold(0, |highest, quality| highest.max(*quality)) > b'~' - b'!'
        || !builder.codes.iter().fold(true, |all, letter| all & is_base(*letter))
    {
        return Err("SEQ or QUAL holds a character that it may not");
    }
    builder.encode_from(0);

    let mut group = None;
    for tag in fields {
        if !matches!(tag, [_, _, b':', _, b':', ..]) {
            return Err("its tags are malformed");
        }
        group = group.or(tag.strip_prefix(b"RG:Z:"));
        if let Some([b'I' | b'i', b',', operations @ ..]) = tag.strip_prefix(b"CG:B:") {
            let operation = |digits| {
                let word = number(digits).or_else(|| number(digits).map(i32::cast_unsigned));
                word.map(u32::to_le_bytes).ok_or("its CG tag is malformed")
            };
            let operations = operations.split(|byte| *byte == b',').map(operation);
            builder.long_cigar = operations.collect::<std::result::Result<_, _>>()?;
        }
    }
    Ok(Read {
        name,
        flags: number(flags).ok_or("FLAG is not a number from 0 to 65535")?,
        mapq: number(mapq).ok_or("MAPQ is not a number from 0 to 255")?,
        place: contig.zip(position.checked_sub(1)),
        mate,
        group: group.into(),
        ..builder.finish()
    })
}

fn parse_position(digits: &[u8]) -> Option<u32> {
    number::<i32>(digits)?.try_into().ok()
}

fn number<T: FromStr>(digits: &[u8]) -> Option<T> {
    str::from_utf8(digits).ok()?.parse().ok()
}

/// Returns a field's value, or nothing if the field is `*`.
fn given(field: &[u8]) -> &[u8] {
    if field == b"*" { &[] } else { field }
}
