//! Tells whether counting mates once has made a sample's reads for an indel's spellings unfit to be added up.
//!
//! Each mate counts in its own half of the fragment. If the halves meet inside a repeat and the mates spell the indel
//! differently, the fragment shows it twice or not at all. Where fragments begin at random, that befalls few of them.
//! An amplicon's are all cut at one place, which shows in the counts: the reads change strand there.

use sluice_pileups::pileup::Site;

/// If no more than one fragment in so many is cut inside the repeat, the genotype stands.
const FRAGMENTS_PER_CUT: u64 = 5;
/// So few reads may well end on one strand and begin on the other.
const MIN_CUTS: u64 = 4;

/// Takes a sample's counts at the first and at the last spelling.
pub fn are_cut_between(first: Site, last: Site) -> bool {
    let cuts = |from: usize, to: usize| {
        let ended = first.reference[from].saturating_sub(last.reference[from]);
        ended.min(last.reference[to].saturating_sub(first.reference[to]))
    };
    let cuts = cuts(0, 1).max(cuts(1, 0));
    cuts >= MIN_CUTS && cuts * FRAGMENTS_PER_CUT > first.depth
}
