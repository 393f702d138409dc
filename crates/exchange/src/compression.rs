//! Compression of a transfer's stream, for items that may be text.
//!
//! The stream is then a row of frames, none of which reaches beyond the end of a
//! [chunk](crate::disk). So a receiver never holds or inflates more than a chunk, whatever the
//! sender says.
//!
//! ```text
//! frame = payload length << 1 | is compressed, in four bytes; payload
//! ```

use crate::TransferError;
use std::cell::RefCell;
use zstd::zstd_safe::{CCtx, DCtx};

pub(crate) const HEADER_BYTES: usize = 4;
const LEVEL: i32 = 1;
/// A piece is compressed only if that saves this part of it.
const MIN_GAIN: usize = 16;
const MAX_PIECES_UNTRIED: u32 = 32;

thread_local! {
    // Making a context costs more than coding a short transfer does.
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Compresses pieces while they shrink, and tries ever fewer of them while they do not.
#[derive(Default)]
pub(crate) struct Framer {
    pause: u32,
    untried: u32,
    packed: Vec<u8>,
}

impl Framer {
    /// Turns a piece of the stream into a frame.
    pub fn frame(&mut self, mut piece: Vec<u8>) -> Vec<u8> {
        let is_compressed = self.compress(&piece);
        if is_compressed {
            piece.clone_from(&self.packed);
        }
        let header = (piece.len() as u32) << 1 | u32::from(is_compressed);
        piece.splice(..0, header.to_le_bytes());
        piece
    }

    fn compress(&mut self, piece: &[u8]) -> bool {
        if self.untried < self.pause {
            self.untried += 1;
            return false;
        }
        // zstd gives up as soon as it runs out of room.
        self.packed.resize(piece.len() - piece.len() / MIN_GAIN, 0);
        let room = &mut self.packed[..];
        let packed = COMPRESSOR.with_borrow_mut(|context| context.compress(room, piece, LEVEL));
        self.packed.truncate(packed.unwrap_or(0));
        self.untried = 0;
        self.pause = if packed.is_ok() { 0 } else { (self.pause * 2 + 1).min(MAX_PIECES_UNTRIED) };
        packed.is_ok()
    }
}

/// What precedes a frame's payload.
pub(crate) struct Header {
    pub payload_bytes: usize,
    pub is_compressed: bool,
}

impl Header {
    /// Reads the header of a frame that has to fit in what is left of a chunk.
    pub fn parse(bytes: [u8; HEADER_BYTES], room: usize) -> Result<Header, TransferError> {
        let word = u32::from_le_bytes(bytes);
        let header = Header { payload_bytes: (word >> 1) as usize, is_compressed: word & 1 == 1 };
        (1..=room).contains(&header.payload_bytes).then_some(header).ok_or_else(malformed)
    }
}

/// Inflates a payload into the start of `room`, and returns how many bytes that gave.
pub(crate) fn inflate(payload: &[u8], room: &mut [u8]) -> Result<usize, TransferError> {
    let inflated = DECOMPRESSOR.with_borrow_mut(|context| context.decompress(room, payload));
    inflated.ok().filter(|bytes| *bytes >= payload.len()).ok_or_else(malformed)
}

fn malformed() -> TransferError {
    TransferError::Broken("the sender's frame does not fit what it was to send".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_is_empty_or_overruns_its_chunk_is_refused() {
        let frame = Framer::default().frame(vec![b'a'; 1000]);
        let (header, payload) = frame.split_first_chunk().unwrap();
        assert!(Header::parse(*header, 1000).unwrap().is_compressed);
        assert!(Header::parse(*header, payload.len() - 1).is_err());
        assert!(Header::parse([0; HEADER_BYTES], 1000).is_err());
        assert_eq!(inflate(payload, &mut [0; 1001]), Ok(1000));
        assert!(inflate(payload, &mut [0; 999]).is_err());
    }
}
