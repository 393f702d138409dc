//! Tells a copy in which the reads were trimmed or clipped, so that no content is left as it was.
//!
//! A trimmed read lies within its original. It keeps its name, and as a rule its *core*: the
//! run of its qualities that has the least hash.

use super::{ABSENT, Owned, SampledRead};
use std::collections::BTreeMap;

/// A core has so many letters, and they change at least half as often.
const CORE_LETTERS: usize = 16;
/// So many reads must agree in both their cores and their names.
const MIN_CORES: usize = 3;
/// So many names must agree if no cores do.
const MIN_NAMES: usize = 6;
/// Trimmers drop shorter reads.
const MIN_SPAN: u32 = 25;

/// The hash of the core of a read's qualities or bases, if they vary enough to have one.
pub fn core_of(letters: &[u8]) -> u32 {
    let changes_at = |index: usize| usize::from(letters[index] != letters[index + 1]);
    if letters.len() < CORE_LETTERS {
        return ABSENT;
    }
    let mut changes: usize = (0..CORE_LETTERS - 2).map(changes_at).sum();
    let mut least = None;
    for (start, run) in letters.array_windows::<CORE_LETTERS>().enumerate() {
        changes += changes_at(start + CORE_LETTERS - 2);
        if changes >= CORE_LETTERS / 2 {
            least = Some(xxhash_rust::xxh3::xxh3_64(run).min(least.unwrap_or(u64::MAX)));
        }
        changes -= changes_at(start);
    }
    least.map_or(ABSENT, |hash| hash as u32)
}

/// How many positions a read lacks at each end of a longer one, if it lies within that.
fn cuts(whole: &SampledRead, part: &SampledRead) -> Option<[u32; 2]> {
    let left = part.place.position.checked_sub(whole.place.position)?;
    let right = whole.span.checked_sub(part.span)?.checked_sub(left)?;
    // A read may lie within its mate.
    ((whole.place.contig, whole.is_reverse) == (part.place.contig, part.is_reverse)
        && part.span < whole.span)
        .then_some([left, right])
}

/// The pairs of reads, one of each file, that agree in a mark. They are listed by that mark.
fn pairs(
    [original, copy]: [&[Owned]; 2],
    mark: fn(&SampledRead) -> u32,
) -> BTreeMap<u32, Vec<[&Owned; 2]>> {
    let mut wholes = Vec::from_iter(original.iter().filter(|(_, read)| mark(read) != ABSENT));
    wholes.sort_unstable_by_key(|(_, read)| mark(read));
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for part in copy {
        let sought = mark(&part.1);
        let rest = &wholes[wholes.partition_point(|(_, read)| mark(read) < sought)..];
        for whole in rest.iter().take_while(|(_, read)| mark(read) == sought) {
            found.entry(sought).or_default().push([*whole, part]);
        }
    }
    found
}

/// Whether the second file has trimmed reads of the first, whoever they are said to be of.
pub fn same_by_cores(files @ [original, copy]: [&[Owned]; 2]) -> bool {
    // A core without the name proves nothing: binned qualities have few patterns, and a core of bases is in every
    // sample of that genome. One that a file repeats needs a unique name.
    let agrees = |pairs: &Vec<[&Owned; 2]>| {
        pairs.iter().any(|[(_, whole), (_, part)]| {
            let is_namesake = whole.name == part.name && part.name != ABSENT;
            is_namesake && (pairs.len() == 1 || part.has_unique_name) && cuts(whole, part).is_some()
        })
    };
    let agreeing = pairs(files, |read| read.core).into_values().filter(agrees).count();
    // Some draw their qualities from a few, so a small share of the first reads may agree by chance.
    let is_cut = |(_, part): &&Owned| {
        original.iter().any(|(_, whole)| whole.name == part.name && cuts(whole, part).is_some())
    };
    agreeing >= MIN_CORES && 8 * agreeing >= copy.iter().filter(is_cut).count()
}

/// The same by their names, for owners that may be one. Nearly all namesakes must lie within the first file's.
pub fn same_by_names(files: [&[Owned]; 2], may_be_one: impl Fn([&Owned; 2]) -> bool) -> bool {
    let (mut names, mut outside, mut unique) = ([0; 2], 0, 0);
    let mut by_cuts = BTreeMap::<_, usize>::new();
    for mut pairs in pairs(files, |read| read.name).into_values() {
        pairs.retain(|pair| may_be_one(*pair) && pair[0].1.is_reverse == pair[1].1.is_reverse);
        let is_whole = |[(_, one), (_, other)]: &[&Owned; 2]| {
            (one.place, one.span) == (other.place, other.span)
        };
        if pairs.is_empty() || pairs.iter().any(is_whole) {
            continue;
        }
        let strand = usize::from(pairs[0][0].1.is_reverse);
        names[strand] += 1;
        match pairs
            .iter()
            .find_map(|[(_, whole), (_, part)]| Some((whole, part, cuts(whole, part)?)))
        {
            None => outside += 1,
            Some((_, part, _)) if part.has_unique_name => unique += 1,
            // Other names may be mere numbers. So the reads must be cut alike, and have no qualities that tell them apart.
            Some((whole, part, cuts))
                if whole.core.max(part.core) == ABSENT && part.span >= MIN_SPAN =>
            {
                *by_cuts.entry((strand, cuts)).or_default() += 1
            }
            Some(_) => {}
        }
    }
    by_cuts.retain(|(strand, _), alike| 3 * *alike >= 2 * names[*strand]);
    8 * outside <= names[0] + names[1] && unique + by_cuts.values().sum::<usize>() >= MIN_NAMES
}
