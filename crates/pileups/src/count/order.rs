//! Watches whether a split's reads come in the order of the genome, and how far they have come.

use crate::input::Header;
use crate::reference::Reference;
use crate::window::Window;

/// Past every window of any reference.
const END: Window = Window { contig: u32::MAX, index: u32::MAX };

/// The reads that a split has shown so far. Contigs are numbered as in the file's header.
#[derive(Default)]
pub struct ReadOrder {
    /// The window of the last read that has a place.
    last_placed: Option<Window>,
    /// Reads without a place come at the end of a sorted file.
    last_was_unplaced: bool,
    went_back: bool,
}

impl ReadOrder {
    /// Notes a read's contig and position, whether or not the read counts.
    #[inline]
    pub fn observe(&mut self, place: Option<(u32, u32)>) {
        self.last_was_unplaced = place.is_none();
        if let Some((contig, position)) = place {
            let window = Some(Window::of(contig, position));
            self.went_back |= window < self.last_placed;
            self.last_placed = window;
        }
    }

    /// The window of the last read that has a place, while they are in order.
    pub fn front(&self) -> Option<Window> {
        self.last_placed.filter(|_| !self.went_back)
    }

    pub fn is_ascending(&self) -> bool {
        !self.went_back
    }

    /// The first window that the rest of the file can touch, if the header says that the file is
    /// sorted and the split agrees.
    pub fn watermark(&self, header: &Header, reference: &Reference) -> Option<Window> {
        if self.went_back || !header.is_sorted_like(reference) {
            return None;
        }
        if self.last_was_unplaced {
            return Some(END);
        }
        let last = self.last_placed?;
        // Reads on a contig that the reference lacks make no records, so skip to the next one.
        let mut ahead = header.contigs.iter().skip(last.contig as usize).enumerate();
        let known = ahead.find_map(|(skipped, listed)| {
            let index = if skipped == 0 { last.index } else { 0 };
            Some(Window { contig: reference.contig_id(&listed.name)?, index })
        });
        Some(known.unwrap_or(END))
    }
}
