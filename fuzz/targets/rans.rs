//! Blocks of rANS, decoded together at every width and compared with htscodecs.
//!
//! The input is tried as a block. It is also encoded in the way that its first bytes say, and then tried
//! both sound and with one byte changed.

#![no_main]

use sluice_htscodecs::{Codec, encode_rans, framing::uint7};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let &[flags, min_quality, mask, times, at_low, at_high, change, ref rest @ ..] = input else {
        return;
    };
    let mut blocks = Vec::new();
    if let Some(size) =
        rest.get(1..).and_then(|mut stream| uint7(&mut stream)).filter(|size| *size < 1 << 14)
    {
        blocks.push((Codec::RansNx16, rest.to_vec(), size));
    }
    let size = 4 * usize::from(times);
    let sizes = [rest.len() as u32, size as u32].map(u32::to_le_bytes);
    blocks.push((Codec::Rans4x8, [&[flags % 2], sizes.as_flattened(), rest].concat(), size));

    let content =
        Vec::from_iter(rest.iter().map(|byte| byte & mask)).repeat(1 + usize::from(times % 8));
    let (codec, flags) =
        if flags & 2 == 0 { (Codec::RansNx16, flags & 0xc5) } else { (Codec::Rans4x8, flags % 2) };
    if let Some(mut block) = encode_rans(codec, flags, &content) {
        blocks.push((codec, block.clone(), content.len()));
        let at = usize::from(u16::from_le_bytes([at_low, at_high])) % block.len();
        block[at] ^= change;
        blocks.push((codec, block, content.len()));
    }
    let blocks = blocks.iter().map(|(codec, block, size)| (*codec, &block[..], *size));
    sluice_pileups::input::check_rans(&Vec::from_iter(blocks), min_quality);
});
