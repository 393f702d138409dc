//! Slices whose writer has lost the bases that their reads are stored against.
//!
//! With `embed_ref=2`, samtools makes each slice's reference from its reads, and means to store it in the slice.
//! Version 1.16 stores none in a slice that may have several contigs. In a container of several slices it takes
//! them all from the last one's buffer, or from whatever lies before that in memory. Its checksums are of
//! what it stored, so they show nothing.

use crate::input::split_reader::SplitReader;
use crate::reference::code;
use sluice_mapreduce::Failure;

/// Whether embedded `letters` could be the consensus of reads on a reference that has these `codes`.
pub fn resembles(letters: &[u8], codes: &[u8]) -> bool {
    let (mut known, mut covered, mut equal) = (0, 0, 0);
    for (letter, ours) in letters.iter().zip(codes).filter(|(_, ours)| **ours != code(b'N')) {
        known += 1;
        covered += usize::from(!letter.eq_ignore_ascii_case(&b'N'));
        equal += usize::from(code(*letter) == *ours);
    }
    // Unrelated bases agree in a quarter.
    letters.iter().all(u8::is_ascii_graphic) && (known == 0 || 3 * equal > 2 * covered)
}

pub fn lost(file: &SplitReader<'_>, offset: u64) -> Failure {
    file.bad_input(
        format_args!("container at byte {offset}"),
        "it lacks the bases that its reads are stored against, which samtools loses if embed_ref=2 is \
         given with multi_seq_per_slice or slices_per_container",
        "write it again from the original reads, without those options",
    )
}
