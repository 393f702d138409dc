//! Guesses where the first BAM record of a split begins.
//!
//! Nothing marks a record's start, and a record may hold bytes that look like others, so this can
//! be wrong. That costs only time: the engine checks each guess against where the split before it
//! ended.

use super::bam_record::{FIXED_BYTES, FixedFields};
use super::bgzf_reader::BgzfReader;
use crate::bgzf::{BLOCK_BYTES, MAGIC, virtual_offset};
use sluice_mapreduce::{Failure, Result};

/// How many consecutive records must look valid. Those beyond the buffer are not checked.
const PLAUSIBLE_RECORDS: usize = 3;

/// How much to read at a time in search of a block.
const SEARCH_BYTES: usize = 4096;

/// Guesses the virtual offset of the first record in the blocks that start at or after `offset`.
/// Returns the end of the data if there is none.
pub fn first_record(reader: &mut BgzfReader<'_>, offset: u64, contigs: usize) -> Result<u64> {
    let (mut block, split_end) = (first_block(reader, offset)?, reader.file.split.range.end);
    loop {
        reader.seek(virtual_offset(block, 0))?;
        // Of a run of empty blocks that goes far beyond the split, this is as good a guess as any.
        let (mut with_data, limit) = (block, block.max(split_end) + BLOCK_BYTES as u64);
        while reader.buffered().is_empty() {
            with_data = reader.next_block();
            if with_data > limit || !reader.read_block()? {
                return Ok(virtual_offset(block, 0));
            }
        }
        let (length, next_block) = (reader.buffered().len(), reader.next_block());
        for within in 0..length {
            if reader.fill(within + FIXED_BYTES)?
                && begins_records(&reader.buffered()[within..], contigs)
            {
                // The offset of an empty block also stands for the start of the data after it.
                return Ok(virtual_offset(if within == 0 { block } else { with_data }, within));
            }
        }
        block = next_block;
    }
}

/// Finds the first block at or after `offset` that inflates and passes its checksum. Returns the
/// file's length if there is none.
fn first_block(reader: &mut BgzfReader<'_>, mut offset: u64) -> Result<u64> {
    loop {
        let bytes = reader.file.read_at_least(offset, SEARCH_BYTES)?;
        if bytes.len() < MAGIC.len() {
            return Ok(reader.file.split.file_bytes);
        }
        let Some(found) = memchr::memmem::find(bytes, MAGIC) else {
            offset += (bytes.len() + 1 - MAGIC.len()) as u64;
            continue;
        };
        offset += found as u64;
        reader.seek(virtual_offset(offset, 0))?;
        match reader.read_block() {
            Err(Failure::Input(_)) => offset += 1,
            loaded => return loaded.map(|_| offset),
        }
    }
}

fn begins_records(mut bytes: &[u8], contigs: usize) -> bool {
    for _ in 0..PLAUSIBLE_RECORDS {
        let Some(fixed) = bytes.first_chunk().map(FixedFields) else { break };
        let size = fixed.record_bytes();
        let is_text = |byte: &u8| matches!(byte, b' '..=b'~');
        let name_is_text = |name: &[u8]| matches!(name, [text @ .., 0] if text.iter().all(is_text));
        let plausible = fixed.check(contigs).is_ok()
            && size < 1 << 28
            && bytes[FIXED_BYTES..].get(..fixed.name_bytes()).is_none_or(name_is_text);
        if !plausible {
            return false;
        }
        bytes = bytes.get(size..).unwrap_or_default();
    }
    true
}
