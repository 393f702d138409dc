//! Writes a mutated CRAM file again, so that its checksums are right and its blocks are compressed.

use sluice_htscodecs::{Codec, encode_rans};

const FILE_DEFINITION_BYTES: usize = 26;
const CHECKSUM_BYTES: usize = 4;
const SLICE_HEADER: u8 = 2;
const EXTERNAL: u8 = 4;

/// The same containers, or nothing if their lengths are wrong. Each external block that is stored as it is gets the
/// codec, with its flags.
pub fn rewritten(mut input: &[u8], codec: Option<(Codec, u8)>) -> Option<Vec<u8>> {
    let mut file = input.split_off(..FILE_DEFINITION_BYTES)?.to_vec();
    while !input.is_empty() {
        let body_bytes = u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?);
        let fields = input;
        (0..4).try_for_each(|_| itf8(&mut input).map(drop))?;
        (0..2).try_for_each(|_| {
            input.split_off(..=input.first()?.leading_ones() as usize).map(drop)
        })?;
        itf8(&mut input)?;
        let fields = &fields[..fields.len() - input.len()];
        (0..itf8(&mut input)?).try_for_each(|_| itf8(&mut input).map(drop))?;
        input.split_off(..CHECKSUM_BYTES)?;

        let mut blocks = input.split_off(..body_bytes as usize)?;
        let mut body = Vec::new();
        let mut slices = Vec::new();
        while !blocks.is_empty() {
            slices.extend((blocks.get(1) == Some(&SLICE_HEADER)).then_some(body.len()));
            body.extend(with_checksum(block(&mut blocks, codec)?));
        }
        let mut header = [&(body.len() as u32).to_le_bytes(), fields].concat();
        [slices.len()].iter().chain(&slices).for_each(|number| push_size(&mut header, *number));
        file.extend(with_checksum(header));
        file.extend(body);
    }
    Some(file)
}

/// The next block, without its checksum.
fn block(input: &mut &[u8], codec: Option<(Codec, u8)>) -> Option<Vec<u8>> {
    let start = *input;
    let &[method, kind] = input.split_off(..2)? else { return None };
    itf8(input)?;
    let mut block = start[..start.len() - input.len()].to_vec();
    let (stored_bytes, raw_bytes) = (itf8(input)?, itf8(input)?);
    let mut data = input.split_off(..stored_bytes)?.to_vec();
    input.split_off(..CHECKSUM_BYTES)?;
    if let Some((codec, flags)) = codec.filter(|_| (method, kind) == (0, EXTERNAL))
        && let Some(encoded) = encode_rans(codec, flags, &data)
    {
        block[0] = if matches!(codec, Codec::Rans4x8) { 4 } else { 5 };
        data = encoded;
    }
    push_size(&mut block, data.len());
    push_size(&mut block, raw_bytes);
    block.extend(data);
    Some(block)
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// An ITF-8 integer. One of five bytes is passed over, and taken for a very large one.
fn itf8(input: &mut &[u8]) -> Option<usize> {
    let first = *input.split_off_first()?;
    let more = first.leading_ones().min(4) as usize;
    let rest = input.split_off(..more)?.iter();
    Some(
        rest.fold(usize::from(first & 0x7f >> more), |value, byte| value << 8 | usize::from(*byte)),
    )
}

fn push_size(out: &mut Vec<u8>, size: usize) {
    match size {
        ..0x80 => out.push(size as u8),
        _ => out.extend((size as u32 | 0xe000_0000).to_be_bytes()),
    }
}
