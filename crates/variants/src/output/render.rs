//! Renders a part as a stretch of the VCF, on many threads, or as plain lines.

use super::index::Chunks;
use super::select::Places;
use super::table::{Block, Table};
use rayon::prelude::*;
use sluice_mapreduce::Threshold;
use sluice_pileups::bgzf;
use std::io::{self, Read, Write};

/// So many blocks at most are rendered side by side, and held until they can be written in order.
pub const MAX_BLOCKS_AT_ONCE: usize = 16;
/// A block that is larger than this is written as it is rendered.
const MAX_HELD_BLOCK_BYTES: Threshold<u64> = Threshold::new(1 << 20, 16);

/// With fewer samples, or with terse cells, too little of the text is whole cells that repeat, and a
/// general compressor makes it a fifth smaller.
const MIN_WIDE_SAMPLES: Threshold<usize> = Threshold::new(200, 3);

/// Writes BGZF blocks, and returns their piece of the index. The bytes do not depend on the number
/// of threads.
pub fn write_vcf(table: &dyn Table, out: &mut dyn Write) -> io::Result<Chunks> {
    let mut chunks = Chunks::find(Tee { from: table.text().reader(0), to: &mut *out })?;
    let is_wide = table
        .columns()?
        .is_some_and(|(samples, style)| samples.len() >= MIN_WIDE_SAMPLES.get() && !style.terse);
    write_blocks(table, &mut chunks, out, &|block, out| write_block(block, is_wide, out))?;
    Ok(chunks)
}

/// Renders a block as BGZF, and returns its chunks.
type BlockWriter<'w> = dyn Fn(&dyn Block, &mut dyn Write) -> io::Result<Chunks> + Sync + 'w;

/// Renders all blocks of a table side by side, and writes them in order.
pub fn write_blocks(
    table: &dyn Table,
    chunks: &mut Chunks,
    out: &mut dyn Write,
    write_block: &BlockWriter<'_>,
) -> io::Result<()> {
    let mut write_some = |blocks: &[&dyn Block]| {
        if !can_be_held(blocks) {
            return blocks
                .iter()
                .try_for_each(|block| write_block(*block, out).map(|more| chunks.append(more)));
        }
        let render = |block: &&dyn Block| {
            let mut rendered = Vec::new();
            write_block(*block, &mut rendered).map(|chunks| (rendered, chunks))
        };
        for (rendered, of_block) in blocks.par_iter().map(render).collect::<io::Result<Vec<_>>>()? {
            out.write_all(&rendered)?;
            chunks.append(of_block);
        }
        Ok(())
    };
    table.for_blocks(&Places::ALL, &mut |blocks| {
        // Asking for the number of threads starts them, which takes longer than a small answer does.
        let threads = if blocks.len() > 1 { rayon::current_num_threads() } else { 1 };
        blocks.chunks(threads.min(MAX_BLOCKS_AT_ONCE)).try_for_each(&mut write_some)
    })
}

/// Whether these are several blocks, and small enough to be rendered side by side.
pub fn can_be_held(blocks: &[&dyn Block]) -> bool {
    blocks.len() > 1 && blocks.iter().all(|block| block.bytes() <= MAX_HELD_BLOCK_BYTES.get())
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
