//! Reads a long gzip file, and inflates its blocks on all threads for as long as it is BGZF.

use super::{BLOCK_BYTES, HEADER_BYTES, Unzipped, block_bytes, inflate, lacks_end_marker};
use libdeflater::Decompressor;
use rayon::prelude::*;
use std::collections::VecDeque;
use std::io::{self, BufRead, Chain, Cursor, Read};

const BLOCKS_AT_ONCE: usize = 128;

/// The same text as [`Unzipped`] gives, with the same refusals.
pub struct UnzippedInParallel<R> {
    /// What has been inflated, and not yet read.
    texts: VecDeque<Cursor<Vec<u8>>>,
    rest: Rest<R>,
    last_has_text: bool,
}

enum Rest<R> {
    Blocks(R),
    /// It begins with a member that does not state its length as `bgzip` does.
    Other(Box<Unzipped<Chain<Cursor<Vec<u8>>, R>>>),
    Nothing,
}

impl<R: BufRead> UnzippedInParallel<R> {
    /// Takes a file at its first byte.
    pub fn new(file: R) -> UnzippedInParallel<R> {
        UnzippedInParallel {
            texts: VecDeque::new(),
            rest: Rest::Blocks(file),
            last_has_text: false,
        }
    }

    fn read_blocks(&mut self) -> io::Result<Vec<Vec<u8>>> {
        let mut blocks = Vec::new();
        let Rest::Blocks(mut file) = std::mem::replace(&mut self.rest, Rest::Nothing) else {
            return Ok(blocks);
        };
        while !file.fill_buf()?.is_empty() {
            if blocks.len() == BLOCKS_AT_ONCE {
                self.rest = Rest::Blocks(file);
                break;
            }
            let mut block = Vec::new();
            file.by_ref().take(HEADER_BYTES as u64).read_to_end(&mut block)?;
            let Some(bytes) = block_bytes(&block) else {
                self.rest = Rest::Other(Box::new(Unzipped::new(Cursor::new(block).chain(file))));
                break;
            };
            block.resize(bytes, 0);
            file.read_exact(&mut block[HEADER_BYTES..]).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => lacks_end_marker(),
                _ => error,
            })?;
            blocks.push(block);
        }
        Ok(blocks)
    }
}

impl<R: BufRead> Read for UnzippedInParallel<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        loop {
            while let Some(text) = self.texts.front_mut() {
                if !text.fill_buf()?.is_empty() {
                    return text.read(out);
                }
                self.texts.pop_front();
            }
            let blocks = match &mut self.rest {
                Rest::Blocks(_) => self.read_blocks()?,
                Rest::Other(members) => return members.read(out),
                Rest::Nothing if self.last_has_text => return Err(lacks_end_marker()),
                Rest::Nothing => return Ok(0),
            };
            let texts = blocks.par_iter().map_init(Decompressor::new, |inflater, block| {
                let mut text = vec![0; BLOCK_BYTES];
                let bytes = inflate(inflater, block, &mut text)?;
                text.truncate(bytes);
                Some(Cursor::new(text))
            });
            self.texts = texts
                .collect::<Option<_>>()
                .ok_or_else(|| io::Error::other("a block is damaged"))?;
            if let Some(last) = self.texts.back() {
                self.last_has_text = !last.get_ref().is_empty();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bgzf::{END_MARKER, Writer};
    use std::io::Write;

    #[test]
    fn it_gives_and_refuses_what_one_thread_does() {
        let mut plain = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        plain.write_all(b"plain").unwrap();
        let (plain, mut blocks) = (plain.finish().unwrap(), Vec::new());
        for number in 0..BLOCKS_AT_ONCE + 2 {
            let mut block = Writer::new(&mut blocks);
            write!(block, "{number}").and_then(|()| block.finish()).unwrap();
            let mut damaged = *END_MARKER;
            damaged[20] ^= 1;
            for end in [&END_MARKER[..], &END_MARKER[..number % 28], &[], &damaged, &plain] {
                let file = &[&blocks, end].concat()[..];
                let expected = io::read_to_string(Unzipped::new(file)).ok();
                assert_eq!(expected.is_some(), end == END_MARKER || end == plain);
                assert_eq!(io::read_to_string(UnzippedInParallel::new(file)).ok(), expected);
            }
        }
    }
}
