//! Decides from which layer of the [index](super::index) a version reads each of its labels.
//!
//! Every question does this in every range, so it must cost next to nothing for each label. Nearly every label is in one
//! layer, with members that the version has, and is simply read from there. One pass over the stored bytes finds the
//! hashes of all others. Only those labels are decoded, sorted and compared.

use super::batch::StoredMember;
use super::index::labels_with_members;
use super::trailer::{BODY, Layer, Section, map_blobs};
use super::{Members, Subset, malformed, sort_by_label};
use crate::block::take_varint;
use crate::{PartBytes, Result};
use rustc_hash::FxHashSet;
use sluice_protocol::MemberId;
use xxhash_rust::xxh3::xxh3_64;

/// The start of a label that is not read from its layer.
const UNREAD: u32 = u32::MAX;
const NO_LAYER: u32 = u32::MAX;
/// With so many bits for each label, at most one in 32 is taken for a repeat that is none.
const BITS_PER_LABEL: usize = 16;

/// What a version reads of one layer. The layer's labels are numbered in ascending order.
pub struct IndexLayer<'a> {
    body: Section<'a>,
    contents: &'a [u8],
    /// Where each label begins in those.
    starts: Vec<u32>,
    is_whole: bool,
}

impl<'a> IndexLayer<'a> {
    /// What [`Summarizes::index`](super::Summarizes::index) has written.
    pub fn body(&self) -> PartBytes<'_> {
        self.body.as_part()
    }

    /// Whether all of its labels are read from it.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Whether the label of this number is read from it, if it has so many.
    #[inline]
    pub fn serves(&self, number: usize) -> Option<bool> {
        self.starts.get(number).map(|start| *start != UNREAD)
    }

    /// The label of this number, if that is read from it.
    #[inline]
    pub fn label(&self, number: usize) -> Option<&'a str> {
        let (label, _) = take_holding(self.contents, &mut (*self.starts.get(number)? as usize))?;
        str::from_utf8(label).ok()
    }

    /// The same for each number.
    pub fn labels(&self) -> impl ExactSizeIterator<Item = Option<&'a str>> {
        (0..self.starts.len()).map(|number| self.label(number))
    }
}

/// The labels of a version, each in one place.
pub struct Index<'a> {
    /// The layers that have any.
    pub layers: Vec<IndexLayer<'a>>,
    /// Those that none has, in ascending order.
    pub rest: Vec<&'a str>,
}

/// A layer's [contents](super::index::Contents), with the labels left where they are.
struct Listing<'a> {
    floor: u64,
    whole: Members,
    contents: &'a [u8],
    starts: Vec<u32>,
    hashes: Vec<u32>,
    /// The hashes of the labels that have a member whom the version lacks.
    outdated: Vec<u32>,
}

#[inline]
fn take_holding<'a>(bytes: &'a [u8], at: &mut usize) -> Option<(&'a [u8], MemberId)> {
    let length = usize::try_from(take_varint(bytes, at)?).ok()?;
    let label = bytes.get(*at..)?.get(..length)?;
    *at += length;
    Some((label, take_varint(bytes, at)?.try_into().ok()?))
}

fn hash_of(label: &[u8]) -> u32 {
    xxh3_64(label) as u32
}

impl<'a> Listing<'a> {
    fn read(contents: &'a [u8], members: &Members) -> Option<Listing<'a>> {
        let ((floor, whole, count), rest): ((u64, Members, usize), _) =
            postcard::take_from_bytes(contents).ok()?;
        if count > rest.len() || contents.len() >= UNREAD as usize {
            return None;
        }
        let mut starts = Vec::with_capacity(count);
        let mut hashes = Vec::with_capacity(count);
        let mut outdated = Vec::new();
        let mut at = contents.len() - rest.len();
        let mut last = None;
        for _ in 0..count {
            let start = at as u32;
            let (label, member) = take_holding(contents, &mut at)?;
            let hash = hash_of(label);
            if last.replace((hash, label)) != Some((hash, label)) {
                if !label.is_ascii() {
                    str::from_utf8(label).ok()?;
                }
                starts.push(start);
                hashes.push(hash);
            }
            if !members.contains(member) {
                outdated.push(hash);
            }
        }
        starts.push(at as u32);
        Some(Listing { floor, whole, contents, starts, hashes, outdated })
    }

    /// What it says of the labels that have these hashes, as the layer of this number.
    fn holdings(&self, layer: u32, hashes: &FxHashSet<u32>) -> Option<Vec<Holding<'a>>> {
        let mut holdings = Vec::new();
        for (number, _) in self.hashes.iter().enumerate().filter(|(_, hash)| hashes.contains(hash))
        {
            let mut at = self.starts[number] as usize;
            while at < self.starts[number + 1] as usize {
                let (label, member) = take_holding(self.contents, &mut at)?;
                let label = str::from_utf8(label).ok()?;
                holdings.push(Holding { label, member, layer, number: number as u32 });
            }
        }
        Some(holdings)
    }
}

/// The hashes that occur more than once in some layers, and a few that do not.
fn repeated_hashes(listings: &[Listing<'_>]) -> FxHashSet<u32> {
    let count: usize = listings.iter().map(|listing| listing.hashes.len()).sum();
    let words = (count * BITS_PER_LABEL).div_ceil(64).next_power_of_two();
    let mut seen = vec![0u64; words];
    let mut repeated = FxHashSet::default();
    for &hash in listings.iter().flat_map(|listing| &listing.hashes) {
        let word = &mut seen[(hash / 64) as usize & (words - 1)];
        let bit = 1 << (hash % 64);
        if *word & bit != 0 {
            repeated.insert(hash);
        }
        *word |= bit;
    }
    repeated
}

/// That a member has a label, as the layer of this number says, or else a batch.
#[derive(Clone, Copy)]
struct Holding<'a> {
    label: &'a str,
    member: MemberId,
    layer: u32,
    /// The label's in that layer.
    number: u32,
}

impl<'a> Index<'a> {
    /// Finds `all` of a version's labels in the layers whose floor is no higher than this. It lets `look_up` find
    /// those of its members that no layer has whole.
    pub(super) fn find(
        (stored, contents): (&[Layer<'a>], &'a [Vec<u8>]),
        all: &Subset,
        floor: u64,
        look_up: impl FnOnce(&Members) -> Result<Vec<StoredMember<'a>>>,
    ) -> Result<Index<'a>> {
        let read = |bytes: &'a Vec<u8>| Listing::read(bytes, &all.members).ok_or_else(malformed);
        let mut listings = map_blobs(contents, read)?;
        let unknown =
            listings.iter().fold(all.members.clone(), |left, layer| left.difference(&layer.whole));
        let others = if unknown.is_empty() { Vec::new() } else { look_up(&unknown)? };

        let of_batch = |(label, member)| Holding { label, member, layer: NO_LAYER, number: 0 };
        let mut holdings = Vec::from_iter(labels_with_members(&others).map(of_batch));
        let mut doubtful = repeated_hashes(&listings);
        doubtful.extend(holdings.iter().map(|holding| hash_of(holding.label.as_bytes())));
        doubtful.extend(all.except.iter().map(|label| hash_of(label.as_bytes())));
        for listing in &listings {
            doubtful.extend(if listing.floor > floor {
                &listing.hashes
            } else {
                &listing.outdated
            });
        }
        let numbered = Vec::from_iter(listings.iter().zip(0..));
        let in_doubt = |(listing, layer): &(&Listing<'a>, u32)| {
            listing.holdings(*layer, &doubtful).ok_or_else(malformed)
        };
        holdings.extend(map_blobs(&numbered, in_doubt)?.into_iter().flatten());
        let rest = settle(holdings, all, floor, &mut listings);

        let mut layers = Vec::with_capacity(listings.len());
        for (stored, Listing { contents, mut starts, .. }) in stored.iter().zip(listings) {
            starts.pop();
            if starts.iter().any(|start| *start != UNREAD) {
                let is_whole = !starts.contains(&UNREAD);
                layers.push(IndexLayer {
                    body: stored.required(BODY)?,
                    contents,
                    starts,
                    is_whole,
                });
            }
        }
        Ok(Index { layers, rest })
    }
}

/// Given all holdings of some labels, marks each as unread in all layers but the first that has just its members.
/// Returns those of the version's that no layer serves.
fn settle<'a>(
    mut holdings: Vec<Holding<'a>>,
    all: &Subset,
    floor: u64,
    listings: &mut [Listing<'a>],
) -> Vec<&'a str> {
    sort_by_label(&mut holdings, |holding| holding.label);
    let mut rest = Vec::new();
    let mut members = Vec::new();
    for same in holdings.chunk_by(|one, next| one.label == next.label) {
        let label = same[0].label;
        members.clear();
        members.extend(same.iter().map(|one| one.member).filter(|id| all.members.contains(*id)));
        members.sort_unstable();
        members.dedup();
        let mut is_sought = !members.is_empty() && !all.except.contains(label);
        for own in same.chunk_by(|one, next| one.layer == next.layer) {
            let Some(listing) = listings.get_mut(own[0].layer as usize) else { continue };
            let has_just_them = own.iter().map(|one| one.member).eq(members.iter().copied());
            if is_sought && listing.floor <= floor && has_just_them {
                is_sought = false;
            } else {
                listing.starts[own[0].number as usize] = UNREAD;
            }
        }
        rest.extend(is_sought.then_some(label));
    }
    rest
}

#[cfg(test)]
mod tests {
    use super::super::batch::subset_of;
    use super::super::index::{Contents, read_contents};
    use super::super::trailer::BlobWriter;
    use super::*;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use std::collections::{BTreeMap, BTreeSet};

    type MembersByLabel<'a> = BTreeMap<&'a str, BTreeSet<MemberId>>;

    fn stored<'a>(labels: &[Vec<&'a str>], members: &Members) -> Vec<StoredMember<'a>> {
        let member = |id| StoredMember { id, identity: 0, labels: labels[id as usize][..].into() };
        members.iter().map(member).collect()
    }

    fn by_label<'a>(members: &[StoredMember<'a>]) -> MembersByLabel<'a> {
        let mut all = MembersByLabel::new();
        for (label, member) in labels_with_members(members) {
            all.entry(label).or_default().insert(member);
        }
        all
    }

    #[test]
    fn each_label_is_read_once_and_only_from_a_layer_that_has_just_its_members() {
        let names =
            Vec::from_iter((0..400).map(|number| format!("{}{number}", ["s", "ë"][number % 2])));
        let (mut served, mut left) = (0, 0);
        for seed in 0..300 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let count = rng.random_range(1..200u32);
            let mut labels = Vec::new();
            for _ in 0..count {
                let own = (0..rng.random_range(0..10u32).div_ceil(8))
                    .map(|_| &*names[rng.random_range(0..names.len())]);
                labels.push(Vec::from_iter(BTreeSet::from_iter(Vec::from_iter(own))));
            }
            let chance = [1.0, 0.95, 0.5][seed as usize % 3];
            let some = |rng: &mut StdRng| {
                Members::from_iter((0..count).filter(|_| rng.random_bool(chance)))
            };

            let (mut file, mut made) = (Vec::new(), Vec::new());
            for start in (0..count).step_by(20) {
                let (head, floor) =
                    (stored(&labels, &some(rng)), rng.random_range(1..8u64).div_ceil(6));
                let covers = start..start + rng.random_range(15..25);
                let mut has = by_label(&head);
                has.retain(|_, members| members.iter().any(|id| covers.contains(id)));
                let chosen = subset_of(head.iter(), |label| has.contains_key(label));
                let mut blob = BlobWriter::new(&mut file);
                std::io::Write::write_all(&mut blob, &[made.len() as u8]).unwrap();
                Contents::of(&stored(&labels, &chosen.members), &chosen, floor)
                    .finish(blob)
                    .unwrap();
                made.push((floor, has));
            }
            let except = names.iter().filter(|_| rng.random_bool(0.01)).cloned().collect();
            let all = Subset { members: some(rng), except };
            let mut due = by_label(&stored(&labels, &all.members));
            due.retain(|label, _| !all.except.contains(*label));

            let part = PartBytes { file: &file, bytes: file.len() as u64 };
            let layers = Section::from(part).layers().unwrap();
            let contents = read_contents(&layers).unwrap();
            let look_up = |members: &Members| Ok(stored(&labels, members));
            let index = Index::find((&layers, &contents), &all, 1, look_up).unwrap();
            let could_serve = |(floor, has): &(u64, MembersByLabel<'_>), label: &str| {
                *floor <= 1 && has.get(label) == Some(&due[label])
            };
            let mut found = index.rest.clone();
            assert!(found.is_sorted());
            assert!(!found.iter().any(|label| made.iter().any(|layer| could_serve(layer, label))));
            for layer in &index.layers {
                let own = &made[usize::from(layer.body().read(0..1).unwrap()[0])];
                assert_eq!(layer.labels().len(), own.1.len());
                assert_eq!(layer.is_whole(), layer.labels().all(|label| label.is_some()));
                for (number, (label, name)) in layer.labels().zip(own.1.keys()).enumerate() {
                    assert_eq!(layer.serves(number), Some(label.is_some()));
                    assert!(label.is_none_or(|label| label == *name && could_serve(own, label)));
                    found.extend(label);
                }
            }
            found.sort_unstable();
            assert!(found.iter().eq(due.keys()), "seed {seed}");
            served += found.len() - index.rest.len();
            left += index.rest.len();
        }
        assert!(served > 5000 && left > 2000, "{served} and {left}");
    }
}
