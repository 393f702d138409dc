//! How much less the markers tell than their number says, since neighbours are passed on together.
//!
//! Strangers share the haplotypes of a *locus* of some kilobases by chance. That is measured in the cohort, in a way
//! that works for two samples and for a cohort of relatives. Relatives share *segments* of many megabases, whose number
//! follows from where the markers lie.

use super::genotypes::{Genotypes, Place};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use std::ops::Range;

/// Strangers' haplotypes are taken to be independent beyond this distance.
const LOCUS_BASES: u64 = 100_000;
/// A genome is passed on in about so many independent segments. A human one has about 35 Morgans.
const SEGMENTS_OF_A_GENOME: u64 = 100;
/// Markers so close are nearly always linked.
const NEIGHBOUR_BASES: u64 = 1000;
/// Neighbours are free if they have recombined this share as often as independent markers, and in so many places.
const FREE_SHARE: f64 = 0.6;
const MIN_RECOMBINED: f64 = 8.0;

/// What one pair of samples shows of linkage.
#[derive(Default)]
struct Signs {
    /// The squares by which its kinship varies from marker to marker, and from locus to locus.
    by_marker: f64,
    by_locus: f64,
    /// The neighbours that show all four haplotypes, and how many independent markers would.
    recombined: f64,
    recombined_if_free: f64,
}

#[derive(Clone, Copy)]
pub enum Linkage {
    /// Even neighbours recombine as if they were independent.
    Free,
    /// It widens the deviation of kinship by this factor, which is infinite if all markers lie in one locus.
    Widens(f64),
}

impl Linkage {
    pub fn factor(self) -> f64 {
        match self {
            Linkage::Free => 1.0,
            Linkage::Widens(factor) => factor,
        }
    }
}

/// Judges by some pairs of samples.
pub fn measure(genotypes: &Genotypes, pairs: &[[usize; 2]]) -> Linkage {
    let loci = loci_of(&genotypes.places);
    let signs: Vec<Signs> =
        pairs.par_iter().map(|pair| signs_of(genotypes, *pair, &loci)).collect();
    let sum = |field: fn(&Signs) -> f64| signs.iter().map(field).sum::<f64>();
    let least_if_free = FREE_SHARE * sum(|signs| signs.recombined_if_free);
    if sum(|signs| signs.recombined) >= least_if_free.max(MIN_RECOMBINED) {
        return Linkage::Free;
    }
    // Few loci in few samples give a rough measure, so it is raised by its own error.
    let others = (genotypes.names.len().saturating_sub(1)).min(pairs.len()).max(1);
    let freedom = (effective_number(loci.iter().map(Range::len)) - 1.0) * others as f64;
    if freedom <= 0.0 {
        return Linkage::Widens(f64::INFINITY);
    }
    let measured = sum(|signs| signs.by_locus) / sum(|signs| signs.by_marker);
    Linkage::Widens((measured.max(1.0) * (1.0 + 2.0 * (2.0 / freedom).sqrt())).sqrt())
}

/// In about how many independent segments relatives share the markers.
pub fn segments(genotypes: &Genotypes) -> f64 {
    let bases = (genotypes.genome_bases / SEGMENTS_OF_A_GENOME).max(1);
    let segment = |place: &Place| (place.contig, place.position / bases);
    let segments = genotypes.places.chunk_by(|one, next| segment(one) == segment(next));
    effective_number(segments.map(<[Place]>::len))
}

/// So many groups of equal size would vary as much as these do.
fn effective_number(sizes: impl Iterator<Item = usize> + Clone) -> f64 {
    let squares: usize = sizes.clone().map(|size| size * size).sum();
    (sizes.sum::<usize>() as f64).powi(2) / squares.max(1) as f64
}

/// The markers of each locus.
fn loci_of(places: &[Place]) -> Vec<Range<usize>> {
    let mut loci = Vec::<Range<usize>>::new();
    for (marker, place) in places.iter().enumerate() {
        match loci.last_mut().filter(|locus| places[locus.start].is_within(LOCUS_BASES, place)) {
            Some(locus) => locus.end += 1,
            None => loci.push(marker..marker + 1),
        }
    }
    loci
}

/// What a marker is to a pair.
#[derive(Clone, Copy, PartialEq)]
enum State {
    Uncalled,
    Alike,
    OneHeterozygous,
    BothHeterozygous,
    Opposite,
}

impl State {
    fn of(copies: [Option<u8>; 2]) -> State {
        match copies {
            [None, _] | [_, None] => State::Uncalled,
            [Some(1), Some(1)] => State::BothHeterozygous,
            [Some(1), _] | [_, Some(1)] => State::OneHeterozygous,
            [one, other] if one == other => State::Alike,
            _ => State::Opposite,
        }
    }

    /// What it adds to the dividend and to the divisor of KING's estimate within families.
    fn terms(self) -> [f64; 2] {
        match self {
            State::Uncalled | State::Alike => [0.0, 0.0],
            State::OneHeterozygous => [0.0, 1.0],
            State::BothHeterozygous => [1.0, 2.0],
            State::Opposite => [-2.0, 0.0],
        }
    }
}

fn signs_of(genotypes: &Genotypes, pair: [usize; 2], loci: &[Range<usize>]) -> Signs {
    let state = |marker| State::of(pair.map(|sample| genotypes.copies(sample, marker)));
    let states = Vec::from_iter((0..genotypes.places.len()).map(state));
    let terms_of = |some: &[State]| {
        [0, 1].map(|term| some.iter().map(|state| state.terms()[term]).sum::<f64>())
    };
    let [dividend, divisor] = terms_of(&states);
    let mut signs = Signs::default();
    if divisor == 0.0 {
        return signs;
    }
    let residual = |[own, weight]: [f64; 2]| own - weight * dividend / divisor;
    signs.by_marker = states.iter().map(|state| residual(state.terms()).powi(2)).sum();
    for locus in loci {
        // This is the jackknife: a large locus has drawn the estimate towards itself.
        let terms = terms_of(&states[locus.clone()]);
        let rest = (divisor - terms[1]).max(1.0) / divisor;
        signs.by_locus += (residual(terms) / rest).powi(2);
    }

    // Without recombination, two people cannot be opposite at one marker and both heterozygous at the next.
    let count = |wanted| states.iter().filter(|state| **state == wanted).count() as f64;
    let shared = genotypes.compare(pair[0], pair[1]);
    if count(State::Opposite) > 3.0 * shared.opposite_of_a_child() {
        let markers = f64::from(shared.markers);
        let chance =
            2.0 * count(State::Opposite) * count(State::BothHeterozygous) / markers.powi(2);
        for (places, two) in genotypes.places.windows(2).zip(states.windows(2)) {
            if places[0].is_within(NEIGHBOUR_BASES, &places[1]) && !two.contains(&State::Uncalled) {
                let has_all =
                    two.contains(&State::Opposite) && two.contains(&State::BothHeterozygous);
                signs.recombined += f64::from(has_all);
                signs.recombined_if_free += chance;
            }
        }
    }
    signs
}
