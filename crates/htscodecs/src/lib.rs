//! A safe interface to the decoders of [htscodecs], the reference implementation of CRAM's codecs.
//!
//! htscodecs is C, and its input here comes from any analyst's file. It is written to refuse bad
//! streams, but it allocates whatever sizes they state and recurses as deep as they nest. So each
//! stream is first checked in Rust (`framing`), and is then decoded from a padded copy.
//!
//! [htscodecs]: https://github.com/samtools/htscodecs

pub mod framing;
mod models;
mod names;
#[cfg(test)]
mod tests;

pub use names::NAME_BYTES_PER_BYTE;

// The arithmetic codec calls bzip2.
use bzip2_sys as _;
use std::ffi::{c_int, c_uint};
use std::ptr::null_mut;

/// A codec that CRAM defines for itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Codec {
    /// rANS with four states of 8 bits, from CRAM 3.0.
    Rans4x8,
    /// rANS with 4 or 32 states of 16 bits, from CRAM 3.1.
    RansNx16,
    /// The adaptive arithmetic coder of CRAM 3.1.
    Arithmetic,
    /// The quality codec of CRAM 3.1.
    Fqzcomp,
    /// The codec for read names of CRAM 3.1. A zero follows each name.
    Names,
}

/// The memory that [`Codec::Fqzcomp`] takes for a stream of any size, until the [`Decoder`] is
/// dropped.
pub const FQZCOMP_MODEL_BYTES: usize = 70 << 20;

/// Zeros after the input, and room after the output. A decoder checks its position once in a round
/// of up to 32 states, and may touch a few vectors beyond the end before it notices.
const PADDING_BYTES: usize = 1024;

unsafe extern "C" {
    fn rans_compress(input: *mut u8, bytes: c_uint, size: *mut c_uint, flags: c_int) -> *mut u8;
    fn rans_compress_4x16(
        input: *mut u8,
        bytes: c_uint,
        size: *mut c_uint,
        flags: c_int,
    ) -> *mut u8;
    fn rans_uncompress(input: *mut u8, bytes: c_uint, out_bytes: *mut c_uint) -> *mut u8;
    fn rans_uncompress_to_4x16(
        input: *mut u8,
        bytes: c_uint,
        out: *mut u8,
        out_bytes: *mut c_uint,
    ) -> *mut u8;
    fn arith_uncompress_to(
        input: *mut u8,
        bytes: c_uint,
        out: *mut u8,
        out_bytes: *mut c_uint,
    ) -> *mut u8;
    fn fqz_decompress(
        input: *mut u8,
        bytes: usize,
        out_bytes: *mut usize,
        lengths: *mut c_int,
        length_count: c_int,
    ) -> *mut u8;
}

/// Decodes streams, and keeps memory between them.
#[derive(Default)]
pub struct Decoder {
    padded: Vec<u8>,
}

impl Drop for Decoder {
    fn drop(&mut self) {
        models::release();
    }
}

impl Decoder {
    /// Replaces `out` with the content of `stream`. Returns `None` if the stream is malformed, or
    /// if its content is not exactly `size` bytes long. The memory used is a small multiple of
    /// `size`, and for [`Codec::Fqzcomp`] also [`FQZCOMP_MODEL_BYTES`]. That of
    /// [`Codec::Names`] is bounded by [`NAME_BYTES_PER_BYTE`].
    pub fn decode(
        &mut self,
        codec: Codec,
        stream: &[u8],
        size: usize,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        // htscodecs computes with sizes as 32-bit integers, some of them signed.
        (stream.len().max(size) < 1 << 30).then_some(())?;
        framing::check(codec, stream, size)?;
        self.padded.clear();
        self.padded.extend_from_slice(stream);
        self.padded.resize(stream.len() + PADDING_BYTES, 0);
        let (input, bytes) = (self.padded.as_mut_ptr(), stream.len() as c_uint);
        let mut decoded = size as c_uint;
        out.clear();
        match codec {
            Codec::Names => names::decode(self, stream, size, out),
            Codec::RansNx16 | Codec::Arithmetic => {
                let decode = match codec {
                    Codec::RansNx16 => rans_uncompress_to_4x16,
                    _ => arith_uncompress_to,
                };
                out.resize(size + PADDING_BYTES, 0);
                // SAFETY: `input` has `bytes` bytes, and `out` has the `decoded` that may be
                // written.
                let result = unsafe { decode(input, bytes, out.as_mut_ptr(), &mut decoded) };
                out.truncate(size);
                (!result.is_null() && decoded as usize == size).then_some(())
            }
            // SAFETY: `input` has `bytes` bytes. The result is null, or `decoded` bytes from
            // `malloc`.
            Codec::Rans4x8 => unsafe {
                let result = rans_uncompress(input, bytes, &mut decoded);
                take(result, decoded as usize, out).filter(|()| out.len() == size)
            },
            // SAFETY: as above. No lengths of reads are asked for.
            Codec::Fqzcomp => unsafe {
                let mut decoded = 0;
                let result = fqz_decompress(input, stream.len(), &mut decoded, null_mut(), 0);
                take(result, decoded, out).filter(|()| out.len() == size)
            },
        }
    }
}

/// Encodes `content` with one of the two rANS codecs, so that other decoders can be tested against
/// this library. `flags` is the first byte that the stream should have, of which the encoder drops
/// what does not pay.
pub fn encode_rans(codec: Codec, flags: u8, content: &[u8]) -> Option<Vec<u8>> {
    let encode = match codec {
        _ if !(1..1 << 30).contains(&content.len()) => return None,
        Codec::Rans4x8 => rans_compress,
        Codec::RansNx16 => rans_compress_4x16,
        _ => return None,
    };
    let (mut padded, mut stream, mut size) = ([content, &[0; PADDING_BYTES]].concat(), vec![], 0);
    // SAFETY: `padded` has so many bytes. The result is null, or `size` bytes from `malloc`.
    unsafe {
        let result = encode(padded.as_mut_ptr(), content.len() as c_uint, &mut size, flags.into());
        take(result, size as usize, &mut stream).map(|()| stream)
    }
}

/// Appends a buffer that htscodecs returned to `out`, and frees it.
///
/// # Safety
/// `buffer` is null, or else comes from `malloc`, holds `bytes` bytes and is not used again.
unsafe fn take(buffer: *mut u8, bytes: usize, out: &mut Vec<u8>) -> Option<()> {
    // SAFETY: the caller promises it.
    (!buffer.is_null()).then(|| unsafe {
        out.extend_from_slice(std::slice::from_raw_parts(buffer, bytes));
        libc::free(buffer.cast());
    })
}
