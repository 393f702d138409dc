//! Reads a part back, line by line.

use libdeflater::Decompressor;
use sluice_mapreduce::PartBytes;
use sluice_pileups::bgzf::{self, BLOCK_BYTES, virtual_offset};
use std::io::{self, Read};
use std::ops::Range;

/// The columns before the first sample's.
pub const FIXED_COLUMNS: usize = 9;
/// Those that a VCF has even without samples.
pub const SITE_COLUMNS: usize = 8;

/// Calls `visit` with each piece of a line that lies in one block, less the newline. With a line's
/// last piece comes the virtual offset where the line began. Returns the part's length in bytes.
fn for_each_piece(
    part: impl Read,
    mut visit: impl FnMut(&[u8], Option<u64>) -> io::Result<()>,
) -> io::Result<u64> {
    let mut began = None;
    bgzf::for_each_block(part, |block, text| {
        let mut from = 0;
        while from < text.len() {
            began.get_or_insert(virtual_offset(block, from));
            let Some(length) = memchr::memchr(b'\n', &text[from..]) else {
                return visit(&text[from..], None);
            };
            visit(&text[from..from + length], began.take())?;
            from += length + 1;
        }
        Ok(())
    })
}

/// Reads whole lines, from any place in a part.
pub struct LineReader<'a> {
    part: Box<dyn Read + 'a>,
    inflater: Decompressor,
    /// The current block, its offset in the part, and its text, of which `unread` is left.
    block: Vec<u8>,
    offset: u64,
    text: Vec<u8>,
    unread: Range<usize>,
    line: Vec<u8>,
}

impl<'a> LineReader<'a> {
    /// A reader that stands at this virtual offset.
    pub fn at(part: PartBytes<'a>, start: u64) -> io::Result<LineReader<'a>> {
        let mut reader = LineReader {
            part: Box::new(part.reader(start >> 16)),
            inflater: Decompressor::new(),
            block: Vec::new(),
            offset: start >> 16,
            text: vec![0; BLOCK_BYTES],
            unread: 0..0,
            line: Vec::new(),
        };
        reader.next_block()?;
        reader.unread.start = reader.unread.end.min(start as u16 as usize);
        Ok(reader)
    }

    /// The next line, less its newline, and the virtual offset where it begins.
    pub fn next(&mut self) -> io::Result<Option<(u64, &[u8])>> {
        self.line.clear();
        let mut began = None;
        while !self.unread.is_empty() || self.next_block()? {
            let began = *began.get_or_insert(virtual_offset(self.offset, self.unread.start));
            let text = &self.text[self.unread.clone()];
            let newline = memchr::memchr(b'\n', text);
            self.line.extend_from_slice(&text[..newline.unwrap_or(text.len())]);
            self.unread.start += newline.map_or(text.len(), |length| length + 1);
            if newline.is_some() {
                return Ok(Some((began, &self.line)));
            }
        }
        Ok(None)
    }

    fn next_block(&mut self) -> io::Result<bool> {
        self.offset += self.block.len() as u64;
        let Self { part, inflater, block, offset, text, .. } = self;
        let length = bgzf::read_block(part, *offset, inflater, block, text)?;
        self.unread = 0..length.unwrap_or(0);
        Ok(length.is_some())
    }
}

/// What the first part says before its rows.
pub struct Header {
    /// The lines that begin with `##`.
    pub preamble: String,
    pub samples: Vec<String>,
    pub has_genotypes: bool,
}

impl Header {
    pub fn read(first: PartBytes<'_>) -> io::Result<Header> {
        Header::find(first)?.ok_or_else(|| io::Error::other("the output has no VCF header"))
    }

    /// Reads the header with which some text begins, if it does.
    pub fn find(text: PartBytes<'_>) -> io::Result<Option<Header>> {
        let (mut lines, mut preamble) = (LineReader::at(text, 0)?, String::new());
        while let Some((_, line)) = lines.next()?.filter(|(_, line)| is_of_header(line)) {
            let line = String::from_utf8_lossy(line);
            if line.starts_with("#CHROM") {
                let samples = line.split('\t').skip(FIXED_COLUMNS).map(String::from).collect();
                return Ok(Some(Header { samples, ..Header::without_samples(preamble) }));
            }
            preamble.extend([&*line, "\n"]);
        }
        Ok(None)
    }

    pub fn without_samples(preamble: String) -> Header {
        let has_genotypes = preamble.lines().any(|line| line.starts_with("##FORMAT=<ID=GT,"));
        Header { preamble, samples: Vec::new(), has_genotypes }
    }

    /// The name and the length of each contig.
    pub fn contigs(&self) -> impl Iterator<Item = (&str, u64)> {
        self.preamble.lines().filter_map(contig_in)
    }

    /// Whether its job has counted only some regions or sites.
    pub fn has_gaps(&self) -> bool {
        let mut options =
            self.value_of("sluice_options").into_iter().flat_map(|options| options.split(' '));
        self.value_of("sluice_regions").is_some() || options.any(|word| word == "--only-sites")
    }

    /// What follows `##KEY=`.
    pub fn value_of(&self, key: &str) -> Option<&str> {
        let lead = format!("##{key}=");
        self.preamble.lines().find_map(|line| line.strip_prefix(&lead))
    }
}

/// The name and the length of the contig that a line of the header lists, if it lists one.
pub fn contig_in(line: &str) -> Option<(&str, u64)> {
    let (name, length) = line.strip_prefix("##contig=<ID=")?.rsplit_once(",length=")?;
    Some((name, length.strip_suffix('>')?.parse().ok()?))
}

/// What an index needs of a line.
pub enum Line<'l> {
    /// A line of the header, as far as its first tab.
    Header(&'l [u8]),
    /// The positions of a row's `REF` from 0, and the virtual offset where it begins.
    Row { contig: &'l [u8], positions: Range<u64>, start: u64 },
}

/// Visits each line. No row is held, as one can have gigabytes. Returns the part's length in bytes.
pub fn for_each_place(part: impl Read, mut visit: impl FnMut(Line<'_>)) -> io::Result<u64> {
    let (mut contig, mut digits, mut field, mut letters) = (Vec::new(), Vec::new(), 0, 0);
    for_each_piece(part, |mut piece, ends| {
        while field < 4 {
            let tab = memchr::memchr(b'\t', piece);
            let text = &piece[..tab.unwrap_or(piece.len())];
            match field {
                0 => contig.extend_from_slice(text),
                1 => digits.extend_from_slice(text),
                3 => letters += text.len() as u64,
                _ => {}
            }
            let Some(tab) = tab else { break };
            (piece, field) = (&piece[tab + 1..], field + 1);
        }
        let Some(began) = ends else { return Ok(()) };
        if is_of_header(&contig) {
            visit(Line::Header(&contig));
        } else {
            let start = position(&digits).filter(|_| letters > 0).ok_or_else(not_a_row)? - 1;
            visit(Line::Row { contig: &contig, positions: start..start + letters, start: began });
        }
        contig.clear();
        digits.clear();
        (field, letters) = (0, 0);
        Ok(())
    })
}

/// Takes a line or its first field. In an older output, a contig's name may begin with `#`.
fn is_of_header(line: &[u8]) -> bool {
    line.starts_with(b"##") || line.starts_with(b"#CHROM")
}

fn position(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok().filter(|position| *position > 0)
}

fn not_a_row() -> io::Error {
    io::Error::other("a line is not a row of a VCF file")
}

/// A row of the VCF.
pub struct Row<'l> {
    pub contig: &'l [u8],
    /// Counts from 1.
    pub position: u64,
    pub reference: &'l [u8],
    pub allele: &'l [u8],
    pub info: &'l [u8],
    /// The `FORMAT` column.
    pub keys: &'l [u8],
    /// All of the samples' columns.
    pub samples: &'l [u8],
}

impl<'l> Row<'l> {
    /// `None` for a line of the header.
    pub fn parse(line: &'l [u8]) -> io::Result<Option<Row<'l>>> {
        if is_of_header(line) {
            return Ok(None);
        }
        let mut fields = line.splitn(FIXED_COLUMNS + 1, |byte| *byte == b'\t');
        let mut row = || {
            Some(Row {
                contig: fields.next()?,
                position: position(fields.next()?)?,
                reference: fields.nth(1)?,
                allele: fields.next()?,
                info: fields.nth(2)?,
                keys: fields.next().unwrap_or_default(),
                samples: fields.next().unwrap_or_default(),
            })
        };
        row().map(Some).ok_or_else(not_a_row)
    }
}
