//! Any bytes as the DEFLATE stream of one block in a batch of sound ones. Whatever text a kernel gives
//! for it, libdeflate must give too, and the other blocks must come out unharmed.

#![no_main]

use libdeflater::{Compressor, Decompressor};
use sluice_fuzz::block;
use sluice_pileups::bgzf::BlockBatch;
use std::sync::{LazyLock, Mutex};

const SOUND_TEXT: &[u8] =
    b"GATTACA GATTACA FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFF:FFFF,FFFFFF";

static BATCHES: LazyLock<Mutex<(Vec<BlockBatch>, Vec<u8>)>> =
    LazyLock::new(|| Mutex::new((BlockBatch::of_each_kernel(), vec![0; BlockBatch::ROOM_BYTES])));

static SOUND_BLOCK: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut stream = [0; 200];
    let bytes = Compressor::default().deflate_compress(SOUND_TEXT, &mut stream).unwrap();
    block(&stream[..bytes], SOUND_TEXT)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [place, low, high, stream @ ..] = &input[..input.len().min(60_000)] else { return };
    let mut text = vec![0; 1 << 16];
    let length = Decompressor::new().deflate_decompress(stream, &mut text).ok();
    let claimed = length.unwrap_or(u16::from_le_bytes([*low, *high]).into());
    let (sound, before) = (&*SOUND_BLOCK, 2 + usize::from(place % 13));
    let file = [sound.repeat(before), block(stream, &text[..claimed]), sound.clone()].concat();

    let (batches, room) = &mut *BATCHES.lock().unwrap();
    for batch in batches {
        batch.plan(0, &file);
        batch.inflate(&file, room);
        let mut take = |offset: usize, block: &[u8]| batch.take(offset as u64, block, room);
        let texts = Vec::from_iter((0..before).map(|at| take(at * sound.len(), sound).unwrap()));
        // The checksum is made to fit whatever the kernel wrote, so that it hides no mistake.
        let (written, after) = room[before * texts[1].start..].split_at(claimed);
        if take(before * sound.len(), &block(stream, written)).is_some() {
            assert!(length.is_some() && written == &text[..claimed]);
        }
        assert!(after[texts[1].start - texts[0].end..].starts_with(SOUND_TEXT));
    }
});
