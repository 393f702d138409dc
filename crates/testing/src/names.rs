//! Searches stored bytes for a name that must have been erased.

/// Whether a pack of a cohort in a folder has a name, in any case. That may be compressed, and in base64.
pub fn pack_has_name(stored: &[u8], name: &str) -> bool {
    const BLOCK_BYTES: usize = 8 << 10;
    let blocks =
        stored.chunks(BLOCK_BYTES + 8).map(|block| &block[..block.len().saturating_sub(8)]);
    has_word(&Vec::from_iter(blocks).concat(), name.as_bytes())
}

/// The same for any other file.
pub fn has_word(bytes: &[u8], word: &[u8]) -> bool {
    use base64::prelude::{BASE64_STANDARD, Engine};
    let unzipped = |frame: &[u8]| {
        let mut content = Vec::new();
        let decoder = zstd::Decoder::new(frame).unwrap();
        _ = std::io::Read::read_to_end(&mut decoder.single_frame(), &mut content);
        content
    };
    (0..bytes.len()).map(|start| &bytes[start..]).any(|rest| match rest {
        [0x28, 0xb5, 0x2f, 0xfd, ..] => has_word(&unzipped(rest), word),
        [b'K', b'L', b'U', b'v', b'/', ..] => {
            let text = rest.split(|letter| *letter == b'"').next().unwrap();
            has_word(&BASE64_STANDARD.decode(text).unwrap_or_default(), word)
        }
        _ => rest.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word)),
    })
}
