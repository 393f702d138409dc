//! Compresses a BAM file again, as other writers than htslib do. The reads stay the same, but they
//! straddle the blocks.

use crate::bam::{BLOCK_BYTES, block, end_marker};
use anyhow::{Context, Result, ensure};
use flate2::{Compression, read::MultiGzDecoder, write::DeflateEncoder};
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::process::Command;

/// What compresses each BGZF block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Deflater {
    /// zlib-rs, at its default level.
    Zlib,
    /// The same, with a new DEFLATE block and new codes every two kilobytes.
    SmallBlocks,
    /// Intel's ISA-L, which GATK uses. It needs the program `igzip`.
    Isal,
}

impl Deflater {
    /// Writes the reads of the BAM file `from` to a new one.
    pub fn rewrite(self, from: &Path, to: &Path) -> Result<()> {
        let (mut source, mut out) = (MultiGzDecoder::new(File::open(from)?), File::create(to)?);
        let (mut text, scratch) = (Vec::new(), to.with_added_extension("text"));
        while (&mut source).take(BLOCK_BYTES as u64).read_to_end(&mut text)? > 0 {
            let deflated = match self {
                Deflater::Zlib => zlib(&text, BLOCK_BYTES)?,
                Deflater::SmallBlocks => zlib(&text, 2000)?,
                Deflater::Isal => igzip(&text, &scratch)?,
            };
            out.write_all(&block(&deflated, &text))?;
            text.clear();
        }
        Ok(out.write_all(&end_marker())?)
    }
}

fn zlib(text: &[u8], piece_bytes: usize) -> Result<Vec<u8>> {
    let mut deflated = DeflateEncoder::new(Vec::new(), Compression::default());
    for (number, piece) in text.chunks(piece_bytes).enumerate() {
        if number > 0 {
            deflated.flush()?;
        }
        deflated.write_all(piece)?;
    }
    Ok(deflated.finish()?)
}

fn igzip(text: &[u8], scratch: &Path) -> Result<Vec<u8>> {
    std::fs::write(scratch, text)?;
    let zipped = Command::new("igzip").args(["-1", "-n", "-c"]).arg(scratch).output();
    std::fs::remove_file(scratch)?;
    let zipped = zipped.context("cannot start igzip")?;
    ensure!(zipped.status.success(), "igzip: {}", String::from_utf8_lossy(&zipped.stderr));
    // A gzip member without a name has ten bytes before its stream, and eight after.
    Ok(zipped.stdout[10..zipped.stdout.len() - 8].to_vec())
}
