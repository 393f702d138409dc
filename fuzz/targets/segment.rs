//! Any bytes as a segment: as they are, or as the payload of a block whose checksum is right.

#![no_main]

use sluice_fuzz::{FOLDER, open, part, program};
use sluice_mapreduce::{Accumulators, Extent, Program};
use std::sync::LazyLock;

static SORT: LazyLock<Program> = LazyLock::new(|| program(&["sort"]));
static WORDCOUNT: LazyLock<Program> = LazyLock::new(|| program(&["wordcount"]));

fn one_block(payload: &[u8], compressed: bool, width: u8) -> Vec<u8> {
    const LAST: u64 = 2;
    // Postcard's varints are a block header's.
    let mut block =
        postcard::to_stdvec(&((payload.len() as u64) << 2 | LAST | u64::from(compressed))).unwrap();
    block.extend(payload);
    block.extend(crc32fast::hash(&block).to_le_bytes());
    block.push(width);
    block
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [mode, width, bytes @ ..] = input else { return };
    let segment =
        if mode & 1 == 0 { bytes.to_vec() } else { one_block(bytes, mode & 2 != 0, *width) };
    let extent = Extent::new(FOLDER.join("segment"), 0, segment.len() as u64);
    std::fs::write(&extent.path, segment).unwrap();
    let job = open(if mode & 4 == 0 { &SORT } else { &WORDCOUNT });
    let _ = part(&*job, &Accumulators::default(), [extent.clone(), extent].into_iter());
});
