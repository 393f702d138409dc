//! Decompresses a block, by any of CRAM's codecs.

use super::container::Block;
use sluice_htscodecs::{Codec, Decoder, FQZCOMP_MODEL_BYTES, NAME_BYTES_PER_BYTE};
use std::io::Read;

/// The largest dictionary of the `xz` program is 64 MiB.
const MAX_LZMA_KIB: u32 = 80 << 10;

const RANS_4X8: u8 = 4;
const RANS_NX16: u8 = 5;
const FQZCOMP: u8 = 7;
const NAMES: u8 = 8;

/// A block's codec, if that is a kind of rANS.
pub fn rans(block: &Block<'_>) -> Option<Codec> {
    match block.method {
        RANS_4X8 => Some(Codec::Rans4x8),
        RANS_NX16 => Some(Codec::RansNx16),
        _ => None,
    }
}

/// About how much memory decompressing a block takes, besides the block and its content.
pub fn working_bytes(block: &Block<'_>) -> usize {
    let tables = match block.method {
        FQZCOMP => FQZCOMP_MODEL_BYTES,
        NAMES => NAME_BYTES_PER_BYTE * block.raw_bytes,
        _ => 0,
    };
    block.data.len() + block.raw_bytes + tables
}

#[derive(Default)]
pub struct Decompressor {
    gzip: libdeflater::Decompressor,
    htscodecs: Decoder,
}

impl Decompressor {
    /// Replaces `out` with the block's content, which must have the size that its header states.
    pub fn decompress(&mut self, block: &Block<'_>, out: &mut Vec<u8>) -> Option<()> {
        let Block { method, data, raw_bytes, .. } = *block;
        let mut decode = |codec, out| self.htscodecs.decode(codec, data, raw_bytes, out);
        let read_all = |reader: &mut dyn Read, out| {
            reader.take(raw_bytes as u64 + 1).read_to_end(out).ok().map(drop)
        };
        out.clear();
        match method {
            _ if raw_bytes == 0 => {}
            0 => out.extend_from_slice(data),
            1 => {
                out.resize(raw_bytes, 0);
                let bytes = self.gzip.gzip_decompress(data, out).ok()?;
                out.truncate(bytes);
            }
            2 => read_all(&mut bzip2::bufread::BzDecoder::new(data), out)?,
            3 => read_all(&mut lzma_rust2::XzReader::new_mem_limit(data, true, MAX_LZMA_KIB), out)?,
            RANS_4X8 => decode(Codec::Rans4x8, out)?,
            RANS_NX16 => decode(Codec::RansNx16, out)?,
            6 => decode(Codec::Arithmetic, out)?,
            FQZCOMP => decode(Codec::Fqzcomp, out)?,
            NAMES => decode(Codec::Names, out)?,
            _ => return None,
        }
        (out.len() == raw_bytes).then_some(())
    }
}
