//! BGZF, the container of BAM and of our VCF: a row of small gzip members, each of which states its
//! size.

mod batch;
mod field_deflater;
mod side_by_side;
mod unzipped;

pub use batch::BlockBatch;
pub use side_by_side::UnzippedInParallel;
pub use unzipped::{Unzipped, is_named_as_gzip, lacks_end_marker};

use field_deflater::FieldDeflater;
use libdeflater::{CompressionLvl, Compressor, Decompressor, crc32};
use std::io::{self, Read, Write};

/// How every block begins.
pub const MAGIC: &[u8; 4] = b"\x1f\x8b\x08\x04";
/// The header of a block that has no other field than its size.
pub const HEADER_BYTES: usize = 18;
/// The most that a block holds, inflated or not.
pub const BLOCK_BYTES: usize = 1 << 16;
/// The empty block that ends a file.
pub const END_MARKER: &[u8; 28] =
    b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";

const TRAILER_BYTES: usize = 8;
/// Leaves room for text that does not compress.
const TEXT_BYTES: usize = 0xff00;
/// The default of `bgzip`.
const LEVEL: i32 = 6;

/// A place in the inflated data, as indexes give it: the block's offset in the file, then the
/// offset within it.
pub fn virtual_offset(block: u64, within: usize) -> u64 {
    block << 16 | within as u64
}

/// The length of the header that `bytes` begin with.
pub fn header_bytes(bytes: &[u8]) -> Option<usize> {
    let fixed = bytes.first_chunk::<12>().filter(|fixed| fixed.starts_with(MAGIC))?;
    Some(12 + usize::from(u16::from_le_bytes([fixed[10], fixed[11]])))
}

/// The length of the block whose whole header `bytes` begin with.
pub fn block_bytes(bytes: &[u8]) -> Option<usize> {
    let header = header_bytes(bytes)?;
    stated_bytes(bytes.get(12..header)?).filter(|length| *length >= header + TRAILER_BYTES)
}

/// The length that a gzip member states in the extra fields of its header, if it is a block.
fn stated_bytes(mut fields: &[u8]) -> Option<usize> {
    loop {
        match *fields {
            [b'B', b'C', 2, 0, low, high, ..] => {
                return Some(usize::from(u16::from_le_bytes([low, high])) + 1);
            }
            [_, _, low, high, ref rest @ ..] => {
                fields = rest.get(u16::from_le_bytes([low, high]).into()..)?
            }
            _ => return None,
        }
    }
}

/// Inflates a whole block into the start of `out`, checks it, and returns its length.
pub fn inflate(inflater: &mut Decompressor, block: &[u8], out: &mut [u8]) -> Option<usize> {
    let (deflated, trailer) =
        block.get(header_bytes(block)?..)?.split_last_chunk::<TRAILER_BYTES>()?;
    let length = inflater.deflate_decompress(deflated, &mut out[..BLOCK_BYTES]).ok()?;
    (*trailer == trailer_of(&out[..length])).then_some(length)
}

/// How the block of this text ends: with its checksum and its length.
fn trailer_of(text: &[u8]) -> [u8; TRAILER_BYTES] {
    ((text.len() as u64) << 32 | u64::from(crc32(text))).to_le_bytes()
}

/// Calls `visit` with the offset in the file and the text of each block, and returns the file's
/// length.
pub fn for_each_block(
    mut file: impl Read,
    mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<u64> {
    let (mut inflater, mut block, mut text) =
        (Decompressor::new(), Vec::new(), vec![0; BLOCK_BYTES]);
    let mut offset = 0;
    while let Some(length) = read_block(&mut file, offset, &mut inflater, &mut block, &mut text)? {
        visit(offset, &text[..length])?;
        offset += block.len() as u64;
    }
    Ok(offset)
}

/// Reads the next block of a file, which lies at `offset`, into `block` and inflates it into
/// `text`. Returns the text's length, or `None` at the file's end.
pub fn read_block(
    file: &mut impl Read,
    offset: u64,
    inflater: &mut Decompressor,
    block: &mut Vec<u8>,
    text: &mut [u8],
) -> io::Result<Option<usize>> {
    let damaged = || io::Error::other(format!("the block at byte {offset} is damaged"));
    block.clear();
    if file.take(HEADER_BYTES as u64).read_to_end(block)? == 0 {
        return Ok(None);
    }
    block.resize(block_bytes(block).ok_or_else(damaged)?, 0);
    file.read_exact(&mut block[HEADER_BYTES..])?;
    inflate(inflater, block, text).map(Some).ok_or_else(damaged)
}

enum Deflater {
    /// It is made when it is first needed, since most parts have no header to compress.
    General(Option<Compressor>),
    ByFields(Box<FieldDeflater>),
}

impl Deflater {
    /// Appends the compressed form of `text` to a block's header, and leaves room for its trailer.
    fn compress(&mut self, text: &[u8], block: &mut Vec<u8>) -> io::Result<()> {
        match self {
            Deflater::General(general) => {
                let level = CompressionLvl::new(LEVEL).unwrap_or_default();
                let general = general.get_or_insert_with(|| Compressor::new(level));
                block.resize(BLOCK_BYTES - TRAILER_BYTES, 0);
                let bytes = general.deflate_compress(text, &mut block[HEADER_BYTES..]);
                block.truncate(HEADER_BYTES + bytes.map_err(io::Error::other)?);
            }
            Deflater::ByFields(by_fields) => {
                by_fields.compress(text, block);
                if block.len() > BLOCK_BYTES - TRAILER_BYTES {
                    return Deflater::General(None).compress(text, block);
                }
            }
        }
        Ok(())
    }
}

/// Writes blocks but no end marker, so that what several writers wrote can be joined.
pub struct Writer<W> {
    /// What is yet to be written. Append to it, and call [`Writer::drain`] now and then.
    pub text: Vec<u8>,
    out: W,
    written_bytes: u64,
    deflater: Deflater,
    block: Vec<u8>,
}

impl<W: Write> Writer<W> {
    /// A writer for any text.
    pub fn new(out: W) -> Writer<W> {
        Writer::with(Deflater::General(None), out)
    }

    /// A writer for rows of a VCF that has many samples.
    pub fn for_wide_rows(out: W) -> Writer<W> {
        Writer::with(Deflater::ByFields(FieldDeflater::new()), out)
    }

    /// A writer for binary counts, in which a longer search finds little.
    pub fn for_numbers(out: W) -> Writer<W> {
        let level = CompressionLvl::new(1).unwrap_or_default();
        Writer::with(Deflater::General(Some(Compressor::new(level))), out)
    }

    fn with(deflater: Deflater, out: W) -> Writer<W> {
        Writer { text: Vec::new(), out, written_bytes: 0, deflater, block: Vec::new() }
    }

    /// Writes the blocks that are full.
    pub fn drain(&mut self) -> io::Result<()> {
        self.write_blocks(self.text.len() / TEXT_BYTES * TEXT_BYTES)
    }

    /// Where the next text will lie, if the writer has been drained.
    pub fn virtual_offset(&self) -> u64 {
        virtual_offset(self.written_bytes, self.text.len())
    }

    /// Writes all that is left, and returns the length of all blocks.
    pub fn finish(mut self) -> io::Result<u64> {
        self.write_blocks(self.text.len()).map(|()| self.written_bytes)
    }

    fn write_blocks(&mut self, bytes: usize) -> io::Result<()> {
        for text in self.text[..bytes].chunks(TEXT_BYTES) {
            let block = &mut self.block;
            block.clear();
            block.extend(&END_MARKER[..HEADER_BYTES]);
            self.deflater.compress(text, block)?;
            block.extend(trailer_of(text));
            let last_byte = (block.len() - 1) as u16;
            block[16..HEADER_BYTES].copy_from_slice(&last_byte.to_le_bytes());
            self.out.write_all(block)?;
            self.written_bytes += block.len() as u64;
        }
        self.text.drain(..bytes);
        Ok(())
    }
}

impl<W: Write> Write for Writer<W> {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        self.text.extend_from_slice(text);
        self.drain().map(|()| text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
