//! Renders a part as a stretch of the VCF, on many threads, or as plain lines.

use super::index::Chunks;
use super::lines::LineReader;
use super::select::Places;
use super::table::{Block, Table};
use crate::bgzf;
use rayon::prelude::*;
use std::io::{self, Read, Write};

/// So many blocks at most are rendered side by side, and held until they can be written in order.
const MAX_BLOCKS_AT_ONCE: usize = 16;
/// A block that is larger than this is written as it is rendered.
const MAX_HELD_BLOCK_BYTES: u64 = 1 << 20;

/// With fewer samples, or with terse cells, too little of the text is whole cells that repeat, and a
/// general compressor makes it a fifth smaller.
const MIN_WIDE_SAMPLES: usize = 200;

/// Writes BGZF blocks, and returns their piece of the index. The bytes do not depend on the number
/// of threads.
pub fn write_vcf(table: &dyn Table, out: &mut dyn Write) -> io::Result<Chunks> {
    let mut chunks = Chunks::find(Tee { from: table.text().reader(0), to: &mut *out })?;
    let is_wide = table
        .columns()?
        .is_some_and(|(samples, style)| samples.len() >= MIN_WIDE_SAMPLES && !style.terse);
    table
        .for_blocks(&Places::ALL, &mut |blocks| write_blocks(blocks, is_wide, &mut chunks, out))?;
    Ok(chunks)
}

fn write_blocks(
    blocks: &[&dyn Block],
    is_wide: bool,
    chunks: &mut Chunks,
    out: &mut dyn Write,
) -> io::Result<()> {
    for blocks in blocks.chunks(rayon::current_num_threads().min(MAX_BLOCKS_AT_ONCE)) {
        if blocks.len() == 1 || blocks.iter().any(|block| block.bytes() > MAX_HELD_BLOCK_BYTES) {
            for block in blocks {
                chunks.append(write_block(*block, is_wide, out)?);
            }
            continue;
        }
        let render = |block: &&dyn Block| {
            let mut rendered = Vec::new();
            write_block(*block, is_wide, &mut rendered).map(|chunks| (rendered, chunks))
        };
        for (rendered, of_block) in blocks.par_iter().map(render).collect::<io::Result<Vec<_>>>()? {
            out.write_all(&rendered)?;
            chunks.append(of_block);
        }
    }
    Ok(())
}

fn write_block(block: &dyn Block, is_wide: bool, out: &mut dyn Write) -> io::Result<Chunks> {
    let mut out = if is_wide { bgzf::Writer::for_wide_rows(out) } else { bgzf::Writer::new(out) };
    let mut chunks = Chunks::default();
    block.for_each_row(&mut |row| {
        chunks.add_row(row.contig.as_bytes(), row.positions(), out.virtual_offset());
        row.append(&mut out, |out| &mut out.text, bgzf::Writer::drain)
    })?;
    Ok(chunks.ending_at(out.finish()?))
}

/// Writes the VCF's text, and holds no long `REF` whole.
pub fn write_text(table: &dyn Table, out: &mut dyn Write) -> io::Result<()> {
    bgzf::for_each_block(table.text().reader(0), |_, text| out.write_all(text))?;
    let mut text = Vec::new();
    table.for_each_row(&Places::ALL, &mut |row| {
        row.append(&mut text, |text| text, |text| out.write_all(text).map(|()| text.clear()))
    })
}

/// Calls `visit` with each line, less its newline.
pub fn for_each_line(
    table: &dyn Table,
    mut visit: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut lines = LineReader::at(table.text(), 0)?;
    while let Some((_, line)) = lines.next()? {
        visit(line)?;
    }
    table.for_each_row(&Places::ALL, &mut |row| visit(&row.line()?))
}

/// Writes all that is read through it, so that text is copied and indexed in one pass.
struct Tee<R, W> {
    from: R,
    to: W,
}

impl<R: Read, W: Write> Read for Tee<R, W> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.from.read(buffer)?;
        self.to.write_all(&buffer[..bytes]).map(|()| bytes)
    }
}
