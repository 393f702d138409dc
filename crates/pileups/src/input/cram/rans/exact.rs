//! Gives some qualities of a block as they are, after the block has been decoded to [`Marks`].
//!
//! The sample of reads needs a few reads' qualities from many slices, and the library would decode each slice again.

use super::batch::Block;
use super::buffers::Buffers;
use super::stream::Stream;
use super::transforms::Symbols;
use super::{Marks, Request, Trail};
use crate::input::cram::vector::Avx2;
use crate::simd::Simd;
use sluice_htscodecs::Decoder;
use std::ops::Range;

/// Excerpts may decode one in so many of a block's symbols, which takes half as long as the library takes for all.
const SYMBOLS_SHARE: usize = 12;

pub enum Excerpts<'a> {
    /// The stream stays where the last excerpt ended, since sampled reads come in stacks.
    Resumed {
        stream: Box<Stream<'a>>,
        checkpoints: &'a [u32],
        symbols_left: usize,
    },
    Expanded(Vec<u8>),
}

impl<'a> Excerpts<'a> {
    /// For the block that gave these marks, unless that must be decoded again.
    pub fn open(request: Request<'a>, marks: &'a Marks) -> Option<Excerpts<'a>> {
        let Block { stream, packing, .. } = Block::open(request, &mut Decoder::default())?;
        match marks.trail.as_ref()? {
            Trail::Checkpoints(checkpoints) => {
                let symbols_left = request.size / SYMBOLS_SHARE + (1 << 15);
                Some(Excerpts::Resumed { stream: stream.into(), checkpoints, symbols_left })
            }
            Trail::Symbols { ranks, runs } => {
                let (alphabet, size) = (&stream.model.alphabet, request.size);
                let symbols = Symbols { ranks, alphabet, packing, runs: runs.as_deref(), size };
                let cpu = Simd::available().find_map(Avx2::new)?;
                symbols.expand(cpu, &mut Buffers::default()).map(Excerpts::Expanded)
            }
        }
    }

    /// Gives nothing once the library would have been faster.
    pub fn get(&mut self, range: Range<usize>) -> Option<Vec<u8>> {
        match self {
            Excerpts::Resumed { stream, checkpoints, symbols_left } => {
                stream.excerpt(checkpoints, range, symbols_left)
            }
            Excerpts::Expanded(bytes) => bytes.get(range).map(<[u8]>::to_vec),
        }
    }
}
