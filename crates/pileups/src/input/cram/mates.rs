//! Finds where each record's mate lies.
//!
//! CRAM stores `PNEXT` and `TLEN` only if the mate is in another slice, or if they are unusual.
//! Otherwise a record says how far ahead its mate is, and they are known only once the whole slice
//! has been decoded. The same goes for the flags that describe the mate, if the writer left them out.

use crate::count::{MATE_REVERSE, MATE_UNMAPPED, Mate, PAIRED, REVERSE, UNMAPPED};

/// The flags that a record may have only by its mate.
pub const DERIVED_FLAGS: u16 = PAIRED | MATE_UNMAPPED | MATE_REVERSE;

/// The memory that finding the mates takes for each record of a slice.
pub const BYTES_PER_RECORD: usize = 80;

/// What a record says about its mate.
#[derive(Clone, Copy, Default)]
pub enum MateLink {
    /// It has no mate, or is the last record of a template whose records are linked.
    #[default]
    None,
    /// The mate's contig and its position from 1, and `TLEN`, as stored.
    Detached { contig: i32, position: i32, template_length: i32 },
    /// The template's next record follows after this many others.
    Downstream(i32),
}

/// The positions that a mapped record spans, from 0.
#[derive(Clone, Copy)]
pub struct Place {
    pub contig: u32,
    pub start: u32,
    pub end: u32,
}

/// What a record takes from its mate.
#[derive(Clone, Copy)]
pub struct FromMate {
    /// The mate, if both are mapped to one contig.
    pub mate: Option<Mate>,
    /// Some of the [`DERIVED_FLAGS`].
    pub flags: u16,
    /// The first of the records that it is linked with, if there are any.
    pub template: Option<u32>,
}

/// Takes each record of a slice with its flags. Returns `None` if a link leads out of the slice.
pub fn find(records: &[(Option<Place>, MateLink, u16)]) -> Option<Vec<FromMate>> {
    let next = |index: usize| match records[index].1 {
        MateLink::Downstream(between) => Some((index + 1).saturating_add(between as usize)),
        _ => None,
    };
    // The first record of each record's template, and at that one, all that the template spans.
    let mut first = Vec::from_iter(0..records.len());
    let mut extents = vec![(u32::MAX, 0); records.len()];
    for (index, (place, ..)) in records.iter().enumerate() {
        if let Some(next) = next(index) {
            *first.get_mut(next)? = first[index];
        }
        if let Some(place) = place {
            let (start, end) = &mut extents[first[index]];
            (*start, *end) = (place.start.min(*start), place.end.max(*end));
        }
    }
    // The mate of a template's last record is its first.
    let linked = |index| Some(next(index).unwrap_or(first[index])).filter(|other| *other != index);
    let flags = |other: usize| {
        let copied = |theirs, ours| if records[other].2 & theirs == 0 { 0 } else { ours };
        PAIRED | copied(UNMAPPED, MATE_UNMAPPED) | copied(REVERSE, MATE_REVERSE)
    };
    let mate = |index: usize| {
        let (place, link, _) = records[index];
        if let MateLink::Detached { contig, position, template_length } = link {
            let position = u32::try_from(position).ok()?.checked_sub(1)?;
            let mate = Mate { position, template_length: template_length.unsigned_abs() };
            return (u32::try_from(contig) == Ok(place?.contig)).then_some(mate);
        }
        let (place, other, (start, end)) =
            (place?, records[linked(index)?].0?, extents[first[index]]);
        let mate = Mate { position: other.start, template_length: end - start };
        (other.contig == place.contig).then_some(mate)
    };
    let both = |index| FromMate {
        mate: mate(index),
        flags: linked(index).map_or(0, flags),
        template: linked(index).map(|_| first[index] as u32),
    };
    Some((0..records.len()).map(both).collect())
}
