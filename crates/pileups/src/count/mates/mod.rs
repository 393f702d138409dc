//! Counts a pair's overlap once, and loses nothing where there is no overlap.
//!
//! A read's own record divides its positions into its own half and its mate's. But it does not tell how far the mate
//! reaches, or whether that counts at all, and the mate may lie in any split of any file.
//!
//! Two reads of one file whose mate fields agree are a *couple*, and concern no other read. Most couples meet in one mapper, which
//! counts them and leaves no trace of them (`meeting`). Any other read adds only its own half to the pileups, and says
//! the rest in *claims*, whose key is the window, the read's name and the sample (`claims`). A claim has its counts
//! ready-made, so a reducer or a reader of a cohort store settles it without the reference.

mod claims;
mod meeting;

pub use claims::{compact, settle, share};
pub(super) use meeting::Meeting;

use super::read::{Halves, Read};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A couple's reads tell each other that they exist in every window that either may reach, so those must be few.
const MAX_COUPLED_TEMPLATE: u32 = 100_000;
/// Aligners measure a template between the reads' first bases, and a read of a short fragment may pass its mate's.
const MAX_OVERHANG: u32 = 200;

/// What both reads of a couple say of their pair.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Template {
    /// The length of their file, which tells it from a sample's others in every job that reads it.
    file_bytes: u64,
    earlier_start: u32,
    later_start: u32,
    length: u32,
}

impl Template {
    /// That of a read at these positions, if it can be one of a couple.
    fn of(read: &Read<'_>, positions: &Range<u32>, file_bytes: u64) -> Option<Template> {
        let mate = read.mate?;
        let template = Template {
            file_bytes,
            earlier_start: positions.start.min(mate.position),
            later_start: positions.start.max(mate.position),
            length: mate.template_length,
        };
        let is_coupled = (1..=MAX_COUPLED_TEMPLATE).contains(&template.length)
            && positions.end <= template.reach().end;
        is_coupled.then_some(template)
    }

    /// Where either read may keep or offer a position.
    fn reach(&self) -> Range<u32> {
        self.later_start..self.earlier_start.saturating_add(self.length + MAX_OVERHANG)
    }
}

/// The positions of a read that concern its mate. Either range may end before it starts.
#[derive(Clone)]
struct Stakes {
    /// It counts here, so its mate does not.
    kept: Range<u32>,
    /// It counts here unless its mate does.
    offered: Range<u32>,
}

impl Stakes {
    fn of(halves: &Halves, end: u32) -> Stakes {
        Stakes {
            // No mate offers what lies before its start.
            kept: halves.own.start.max(halves.mate_position)..halves.own.end.min(end),
            offered: halves.mates.start..halves.mates.end.min(end),
        }
    }
}

/// What is left of an offer in a couple, where the other read's kept positions begin with the offered ones.
fn unkept<T: Ord + Copy>(offered: &Range<T>, kept: &Range<T>) -> Range<T> {
    offered.start.max(kept.end)..offered.end
}
