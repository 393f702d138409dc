//! What is kept of a read's name.

use xxhash_rust::xxh3::xxh3_64;

/// Stands for a read's name.
#[derive(Clone, Copy)]
pub struct ReadName {
    /// A hash of it.
    pub hash: u64,
    /// Whether it has the form that a sequencer or an archive gives, and so names its run too. Any other may be a mere number.
    pub is_unique: bool,
}

impl ReadName {
    /// That of a read, if it has one.
    pub fn of(name: &[u8]) -> Option<ReadName> {
        let count = |sign: u8| name.iter().filter(|byte| **byte == sign).count();
        let is_unique = match name {
            b"" | b"*" => return None,
            [b'S' | b'E' | b'D', b'R', b'R', b'0'..=b'9', ..] => true,
            // These are PacBio's, Nanopore's and Illumina's.
            [b'm', b'0'..=b'9', ..] if count(b'/') >= 2 => true,
            _ => name.len() == 36 && count(b'-') == 4 || count(b':') >= 4,
        };
        Some(ReadName { hash: xxh3_64(name), is_unique })
    }
}
