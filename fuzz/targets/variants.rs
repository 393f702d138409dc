//! Any bytes as aligned reads. What begins like an inflated BAM is first put into small, valid BGZF
//! blocks, so that mutations get past the checksums and records straddle blocks.

#![no_main]

use sluice_fuzz::{FOLDER, bgzf, check_reader, program};
use sluice_mapreduce::Program;
use std::sync::LazyLock;

const BLOCK_BYTES: usize = 97;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| {
    let reference = FOLDER.join("reference.fa");
    std::fs::write(&reference, format!(">a\n{}\n>b\nACGTNNacgt\n", "ACGGT".repeat(4000))).unwrap();
    program(&["variants", "--min-alt-reads", "1", "--reference", reference.to_str().unwrap()])
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [file @ .., cut] = input else { return };
    check_reader(
        &PROGRAM,
        &if file.starts_with(b"BAM\x01") { bgzf(file, BLOCK_BYTES) } else { file.to_vec() },
        *cut,
    );
});
