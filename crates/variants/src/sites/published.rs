//! Reads the first five columns of a VCF or a BCF file, plain or compressed. They are told apart by
//! their content. A file that is cut short or damaged is refused.

use sluice_mapreduce::{Failure, Result};
use sluice_pileups::selection::{for_each_line, open_text, unreadable};
use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, BufRead, Read};
use std::path::Path;

/// It is followed by the minor version.
const BCF_MAGIC: &[u8] = b"BCF\x02";
/// The type of a text in BCF.
const CHARACTERS: u8 = 7;

/// Where a row is in its file, from 1.
#[derive(Clone, Copy)]
pub enum RowNumber {
    Line(u64),
    Record(u64),
}

impl fmt::Display for RowNumber {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            RowNumber::Line(number) => write!(out, "line {number}"),
            RowNumber::Record(number) => write!(out, "record {number}"),
        }
    }
}

impl RowNumber {
    pub fn refuse(self, path: &Path, problem: &str) -> Failure {
        Failure::Input(format!("{}: {self}: {problem}", path.display()))
    }
}

/// A row's columns, as a VCF has them.
pub struct Row<'a> {
    pub number: RowNumber,
    pub contig: &'a str,
    /// It counts from 1, and 0 stands for a telomere.
    pub position: u32,
    pub id: &'a str,
    pub reference: &'a str,
    /// With commas between them.
    pub alternatives: &'a str,
}

pub fn for_each_row(path: &Path, mut visit: impl FnMut(&Row<'_>) -> Result<()>) -> Result<()> {
    // The file may be a pipe, so it is opened only once.
    let (mut file, mut start) = (open_text(path)?, Vec::new());
    let magic = file.by_ref().take(BCF_MAGIC.len() as u64 + 1).read_to_end(&mut start);
    magic.map_err(unreadable(path))?;
    if start.starts_with(BCF_MAGIC) {
        return for_each_record(path, file, visit);
    }
    for_each_line(path, start.chain(file), |line, number| {
        let number = RowNumber::Line(number);
        // The columns are too short for a search that looks at many bytes at once.
        let mut columns = line.split(['\t']).map(unquoted);
        let [Some(contig), Some(position), Some(id), Some(reference), Some(alternatives)] =
            std::array::from_fn(|_| columns.next())
        else {
            let problem =
                "this is not a row of a VCF file; give --sites VCF, plain or gzipped, or BCF";
            return Err(number.refuse(path, problem));
        };
        let position = position
            .parse()
            .map_err(|_| number.refuse(path, "POS is not a position; correct it"))?;
        visit(&Row { number, contig, position, id, reference, alternatives })
    })
}

/// A cell without the spaces around it, and the quotation marks that a spreadsheet gives one with a comma.
fn unquoted(cell: &str) -> &str {
    let cell = cell.trim_ascii();
    cell.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(cell)
}

/// Reads what follows the magic and the version of a BCF file.
fn for_each_record(
    path: &Path,
    mut file: impl BufRead,
    mut visit: impl FnMut(&Row<'_>) -> Result<()>,
) -> Result<()> {
    let mut header = Vec::new();
    let read = read_length(&mut file).and_then(|bytes| copy(&mut file, bytes, &mut header));
    read.map_err(unreadable(path))?;
    let header = String::from_utf8_lossy(&header);
    let contigs = contigs_of(&header);
    let (mut shared, mut alternatives, mut records) = (Vec::new(), String::new(), 0);
    while !file.fill_buf().map_err(unreadable(path))?.is_empty() {
        records += 1;
        let number = RowNumber::Record(records);
        read_record(&mut file, &mut shared)
            .map_err(|error| number.refuse(path, &format!("{error}; check the file")))?;
        let row = parse(number, &shared, &contigs, &mut alternatives);
        visit(&row.ok_or_else(|| number.refuse(path, "it is damaged; check the file"))?)?;
    }
    Ok(())
}

/// The contigs' names by their numbers, which follow their order unless the header gives them.
fn contigs_of(header: &str) -> BTreeMap<u32, &str> {
    let mut contigs = BTreeMap::new();
    for fields in header.lines().filter_map(|line| line.strip_prefix("##contig=<")) {
        let unquoted = fields.split('"').step_by(2).flat_map(|text| text.split([',', '>']));
        let value = |key| unquoted.clone().find_map(|field| field.strip_prefix(key));
        let number = value("IDX=").and_then(|digits| digits.parse().ok());
        contigs.insert(number.unwrap_or(contigs.len() as u32), value("ID=").unwrap_or_default());
    }
    contigs
}

/// Replaces `shared` with the part of the next record that is not its samples'.
fn read_record(file: &mut impl BufRead, shared: &mut Vec<u8>) -> io::Result<()> {
    let (shared_bytes, samples_bytes) = (read_length(file)?, read_length(file)?);
    shared.clear();
    copy(file, shared_bytes, shared)?;
    copy(file, samples_bytes, &mut io::sink())
}

fn read_length(file: &mut impl BufRead) -> io::Result<usize> {
    let mut length = [0; 4];
    copy(file, length.len(), &mut &mut length[..]).map(|()| u32::from_le_bytes(length) as usize)
}

fn copy(file: &mut impl BufRead, mut bytes: usize, out: &mut impl io::Write) -> io::Result<()> {
    while bytes > 0 {
        let buffer = file.fill_buf()?;
        let taken = buffer.len().min(bytes);
        if taken == 0 {
            return Err(io::Error::other("it is cut short"));
        }
        out.write_all(&buffer[..taken])?;
        file.consume(taken);
        bytes -= taken;
    }
    Ok(())
}

fn parse<'a>(
    number: RowNumber,
    shared: &'a [u8],
    contigs: &BTreeMap<u32, &'a str>,
    alternatives: &'a mut String,
) -> Option<Row<'a>> {
    let (fixed, mut rest) = shared.split_first_chunk::<24>()?;
    let [contig, position, _length, _quality, counts, _samples] =
        std::array::from_fn(|at| u32::from_le_bytes(fixed.as_chunks().0[at]));
    let (id, reference) = (take_text(&mut rest)?, take_text(&mut rest)?);
    alternatives.clear();
    for _ in 1..counts >> 16 {
        alternatives.extend([",", take_text(&mut rest)?]);
    }
    let (contig, position) = (*contigs.get(&contig)?, position.wrapping_add(1));
    let alternatives = alternatives.get(1..).unwrap_or(".");
    Some(Row { number, contig, position, id, reference, alternatives })
}

fn take_text<'a>(bytes: &mut &'a [u8]) -> Option<&'a str> {
    let descriptor = *bytes.split_off_first()?;
    let length = match (descriptor >> 4, descriptor & 15) {
        (0, _) => 0,
        (15, CHARACTERS) => {
            let width = [0x11, 0x12, 0x13].iter().position(|kind| Some(kind) == bytes.first())?;
            let number = &bytes.split_off(..1 + (1 << width))?[1..];
            number.iter().rfold(0, |length, byte| length << 8 | usize::from(*byte))
        }
        (length, CHARACTERS) => length.into(),
        _ => return None,
    };
    Some(str::from_utf8(bytes.split_off(..length)?).ok()?.trim_end_matches('\0'))
}
