//! A small sample of a file's reads, by which another file that has some of the same is found.
//!
//! Reads are chosen by their *content* alone: their place, strand and bases. A copy keeps
//! those even if it loses the names, the qualities or the pairing, so two files choose the same reads from what they
//! share. A sample has
//!
//! - the contents of the lowest *rank*, which is a hash, and
//! - the first few contents of each contig and of each *owner*, such as a person, since those may be too
//!   small a part of the file for the hash to find.
//!
//! Trimming changes every content. So a few more reads are chosen by a hash of their *name*, from the first stretch
//! of the genome that the file has reads in.
//!
//! Two files of one sample are also compared by their [sketches](sketch), which have many more reads. And any two are
//! compared by their [anchors], which a copy keeps even if no read has its content any more. Files that all of these may be too
//! coarse for are [nominated](footprint), and [compared read by read](exact).
//!
//! Each rule keeps the lowest in some order, and the lowest of a file are among the lowest of its splits.
//! So a file's sample is the same however the file is split, and in whatever order its reads come.

mod anchors;
mod exact;
mod footprint;
mod keys;
mod name;
mod overlap;
pub(crate) mod packed_sample;
mod packing;
mod sketch;
mod suspects;
mod tally;
#[cfg(test)]
mod tests;
mod trimmed;

pub use anchors::{AnchorSampler, Anchors};
pub use exact::{ReadComparison, ReadList, ReadLister, ReadQuery};
pub use footprint::{Footprint, Span, Suspects};
pub use keys::KeyKind;
pub use name::ReadName;
pub(crate) use overlap::find_overlap;
pub use packed_sample::PackedSample;
pub use sketch::{ReadSketch, ReadSketcher};

use crate::RecordTotals;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// So many contents are chosen by rank. Each takes about 20 bytes when it is sent or stored.
const BY_RANK: usize = 128;
/// So many are taken from the start of each contig and owner, and of at most so many of those.
const FIRST: usize = 3;
const MAX_CONTIGS: usize = 32;
const MAX_OWNERS: usize = 2048;
/// So many are chosen by name, from stretches of so many positions. Only there are all names needed, which CRAM is slow to give.
const BY_NAME: usize = 24;
const STRETCH_POSITIONS: u32 = 512;
/// A file of fewer bytes has few splits, so each may choose as if it were the whole file.
const SMALL_FILE_BYTES: u64 = 16 << 20;
/// A sampler keeps so many bytes of reads whose cores it may never need.
const MAX_CORELESS_BYTES: usize = 256 << 10;
/// Qualities that change so often along a read are not equal to another's by chance.
const DISTINCTIVE_CHANGES: usize = 12;

/// Where a read lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadPlace {
    /// A number for the contig. Those that are likeliest to have a file of their own get the lowest.
    pub contig: u32,
    /// From 0.
    pub position: u32,
}

impl ReadPlace {
    /// That of all reads that have not been aligned.
    pub const NOWHERE: ReadPlace = ReadPlace { contig: u32::MAX, position: 0 };
}

/// All that decides whether a read is chosen.
#[derive(Clone, Copy)]
pub struct ReadContent {
    /// The [hash](ReadSample::owner) of whose it is.
    pub owner: u64,
    /// Where it begins.
    pub place: ReadPlace,
    /// Whether it is on the reverse strand.
    pub is_reverse: bool,
    /// A hash of its place, strand and bases.
    pub hash: u64,
    /// The number of its bases.
    pub bases: usize,
}

impl ReadContent {
    /// Longer reads rank lower, so that a file's size tells about how many lie under a given rank.
    #[inline(always)]
    fn rank(&self) -> u64 {
        self.hash >> self.bases.max(1).ilog2()
    }
}

/// Stands for all reads of one owner that have one content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SampledRead {
    rank: u64,
    place: ReadPlace,
    is_reverse: bool,
    /// The most positions that any of them spans.
    span: u32,
    /// The least hash of their names, and of their distinctive qualities, or [`ABSENT`].
    name: u32,
    qualities: u32,
    /// The least hash of their [cores](trimmed), or [`ABSENT`].
    core: u32,
    /// Whether all their names are [unique](ReadName::is_unique).
    has_unique_name: bool,
    /// How many they are. It stops at its maximum.
    count: u16,
    /// Of a single read, at which of eight steps its qualities rise, and at which they fall. Binning
    /// never turns one into the other, and recalibration seldom does.
    slopes: [u8; 2],
}

/// The hash of a name or of qualities that a read lacks. It is the greatest, so that any other is kept.
const ABSENT: u32 = u32::MAX;

impl SampledRead {
    fn absorb(&mut self, other: &SampledRead) {
        self.span = self.span.max(other.span);
        self.name = self.name.min(other.name);
        self.qualities = self.qualities.min(other.qualities);
        self.core = self.core.min(other.core);
        self.has_unique_name &= other.has_unique_name;
        self.count = self.count.saturating_add(other.count);
        self.slopes = [0; 2];
    }
}

/// A sampled read with its owner.
type Owned = (u64, SampledRead);

/// The place, the rank and the owner of one.
type ContentKey = (ReadPlace, u64, u64);

fn content_key((owner, read): &Owned) -> ContentKey {
    (read.place, read.rank, *owner)
}

/// The contig, the stretch and the name of one.
type NameKey = (u32, u32, u32);

#[inline(always)]
fn name_key(place: ReadPlace, name: u32) -> NameKey {
    (place.contig, place.position / STRETCH_POSITIONS, name)
}

/// Some of the reads that count in some splits of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSample {
    /// The number of all reads, and the sum of their contents' hashes.
    totals: RecordTotals,
    /// Every content up to this rank is in the sample.
    ceiling: u64,
    by_owner: Vec<(u64, Vec<SampledRead>)>,
    /// The least read that has each of the lowest [`NameKey`]s, in their order.
    by_name: Vec<Owned>,
}

impl ReadSample {
    /// What stands for the owner of this name.
    pub fn owner(name: &[u8]) -> u64 {
        xxh3_64(name)
    }

    /// Whether it stands for no reads.
    pub fn is_empty(&self) -> bool {
        self.totals.records == 0
    }

    /// Adds the sample of other splits of the file.
    pub fn absorb(&mut self, other: &ReadSample) {
        *self = ReadSample::sum([&*self, other]);
    }

    /// The sample of all these splits of one file.
    pub(crate) fn sum<'a>(parts: impl IntoIterator<Item = &'a ReadSample>) -> ReadSample {
        let parts = Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty()));
        if let [only] = parts[..] {
            return only.clone();
        }
        let mut all = ReadSampler::under(u64::MAX);
        for part in parts {
            all.ceiling = all.ceiling.min(part.ceiling);
            all.totals += part.totals;
            all.reads.extend(part.reads());
            part.by_name.iter().for_each(|read| all.add_by_name(*read));
        }
        all.finish()
    }

    /// Drops what is not in the sample of `more` splits, which include its own. The file's sample stays the same.
    pub(crate) fn narrow_to(&mut self, more: &ReadSample) {
        let kept = BTreeSet::from_iter(more.reads().map(|read| content_key(&read)));
        for (owner, reads) in &mut self.by_owner {
            reads.retain(|read| kept.contains(&content_key(&(*owner, *read))));
        }
        self.by_owner.retain(|(_, reads)| !reads.is_empty());
        self.by_name.retain(|read| more.by_name.contains(read));
        self.ceiling = self.ceiling.min(more.ceiling);
    }

    /// Gives the reads of each of these owners to those that it has become.
    pub(crate) fn rename(&mut self, owners: &BTreeMap<String, BTreeSet<String>>) {
        let hash = |name: &String| ReadSample::owner(name.as_bytes());
        let by_hash = BTreeMap::from_iter(owners.iter().map(|(old, new)| (hash(old), new)));
        let renamed = |(owner, read): Owned| match by_hash.get(&owner) {
            Some(names) => Vec::from_iter(names.iter().map(|name| (hash(name), read))),
            None => vec![(owner, read)],
        };
        let mut sampler = ReadSampler::under(self.ceiling);
        sampler.totals = self.totals;
        sampler.reads.extend(self.reads().flat_map(renamed));
        self.by_name.iter().copied().flat_map(renamed).for_each(|read| sampler.add_by_name(read));
        *self = sampler.finish();
    }

    /// The owners that it has reads of.
    pub fn owners(&self) -> impl Iterator<Item = u64> {
        self.by_owner.iter().map(|(owner, _)| *owner)
    }

    /// Drops its reads, but still tells that they were drawn.
    pub(crate) fn keep_only_totals(&mut self) {
        *self = ReadSample { totals: self.totals, ..ReadSample::default() };
    }

    fn reads(&self) -> impl Iterator<Item = Owned> {
        self.by_owner.iter().flat_map(|(owner, reads)| reads.iter().map(|read| (*owner, *read)))
    }
}

/// How far the first contents of each contig, or of each owner, reach.
#[derive(Default)]
struct Starts {
    /// By ascending contig or owner, the last of those contents, if it has them all.
    limits: Vec<(u64, ContentKey)>,
    /// The last contig or owner, if there is room for no more.
    last: Option<u64>,
}

impl Starts {
    /// Finds them among distinct contents, which it reorders.
    fn of(reads: &mut [Owned], most: usize, key: fn(&Owned) -> u64) -> Starts {
        reads.sort_unstable_by_key(|owned| (key(owned), content_key(owned)));
        let groups = || reads.chunk_by(|one, other| key(one) == key(other));
        let limit =
            |group: &[Owned]| group.get(FIRST - 1).map(|owned| (key(owned), content_key(owned)));
        Starts {
            limits: groups().take(most).filter_map(limit).collect(),
            last: groups().nth(most - 1).map(|group| key(&group[0])),
        }
    }

    #[inline(always)]
    fn include(&self, key: u64, read: ContentKey) -> bool {
        match self.limits.binary_search_by_key(&key, |(key, _)| *key) {
            Ok(index) => read <= self.limits[index].1,
            Err(_) => self.last.is_none_or(|last| key <= last),
        }
    }
}

/// Makes the [`ReadSample`] of a split. Every read is [counted](Self::count), and those that it
/// [wants](Self::wants) are [added](Self::add) too.
pub struct ReadSampler {
    totals: RecordTotals,
    ceiling: u64,
    contigs: Starts,
    owners: Starts,
    reads: Vec<Owned>,
    by_name: Vec<Owned>,
    /// No later key belongs among those.
    last_name: NameKey,
    /// From this place to its contig's end, this owner's reads are wanted only for their ranks.
    settled: Cell<Option<(u64, ReadPlace)>>,
    /// Those that are no longer wanted are dropped when there are so many.
    prune_at: usize,
    /// The letters of the reads whose cores are yet to be found, and their size. Most reads are dropped before that.
    coreless: Vec<(ContentKey, Box<[u8]>)>,
    coreless_bytes: usize,
}

impl ReadSampler {
    /// For a file of this size, in a format that seldom takes more than so many bits for a base.
    ///
    /// The splits of a large file then choose few reads more than the file's sample needs. If the file has
    /// fewer bases than that, its sample is smaller.
    pub fn new(file_bytes: u64, bits_per_base: u64) -> ReadSampler {
        let bases = file_bytes.saturating_mul(8) / bits_per_base;
        ReadSampler::under(match file_bytes {
            ..SMALL_FILE_BYTES => u64::MAX,
            _ => (u64::MAX / bases).saturating_mul(BY_RANK as u64),
        })
    }

    fn under(ceiling: u64) -> ReadSampler {
        let (totals, contigs, owners, reads, by_name, settled) = Default::default();
        let last_name = (u32::MAX, u32::MAX, u32::MAX);
        ReadSampler {
            totals,
            ceiling,
            contigs,
            owners,
            reads,
            by_name,
            last_name,
            settled,
            prune_at: FIRST,
            coreless: Vec::new(),
            coreless_bytes: 0,
        }
    }

    /// Whether the read may belong in the sample.
    #[inline(always)]
    pub fn wants(&self, read: &ReadContent) -> bool {
        let is_settled = self.settled_owner(read.place) == Some(read.owner);
        self.wants_by_rank(read) || !is_settled && self.wants_at_a_start(read)
    }

    /// The owner whose reads it [wants only by their ranks](Self::wants_by_rank), from this place to its contig's end.
    #[inline(always)]
    pub fn settled_owner(&self, place: ReadPlace) -> Option<u64> {
        let (owner, from) = self.settled.get()?;
        (from.contig == place.contig && from.position <= place.position).then_some(owner)
    }

    /// Whether the read may belong in the sample, wherever it lies.
    #[inline(always)]
    pub fn wants_by_rank(&self, read: &ReadContent) -> bool {
        read.rank() <= self.ceiling
    }

    /// Whether the read is among the first of its contig or its owner, or lies where reads are chosen by name.
    #[inline(never)]
    fn wants_at_a_start(&self, read: &ReadContent) -> bool {
        let wants = |rank: u64| {
            let key = (read.place, rank, read.owner);
            self.contigs.include(read.place.contig.into(), key)
                || self.owners.include(read.owner, key)
                || name_key(read.place, 0) <= self.last_name
        };
        // Those limits only ever fall.
        if !wants(0) {
            self.settled.set(Some((read.owner, read.place)));
            return false;
        }
        wants(read.rank())
    }

    #[inline(always)]
    fn includes(&self, read @ (place, rank, owner): ContentKey) -> bool {
        rank <= self.ceiling
            || self.contigs.include(place.contig.into(), read)
            || self.owners.include(owner, read)
    }

    /// Counts a read, whether or not it is wanted.
    #[inline(always)]
    pub fn count(&mut self, read: &ReadContent) {
        self.totals += RecordTotals { records: 1, checksum: read.hash };
    }

    /// Adds a read that spans so many positions. Only one that has no place needs its `bases`.
    pub fn add(
        &mut self,
        read: &ReadContent,
        span: u32,
        name: Option<ReadName>,
        qualities: &[u8],
        bases: Option<&[u8]>,
    ) {
        let has_unique_name = name.is_some_and(|name| name.is_unique);
        let name = name.map_or(ABSENT, |name| name.hash as u32);
        let is_included = self.includes((read.place, read.rank(), read.owner));
        if !is_included && name_key(read.place, name) > self.last_name {
            return;
        }
        let changes = qualities.windows(2).filter(|pair| pair[0] != pair[1]).count();
        let mut slopes = [0; 2];
        for [one, next] in qualities[qualities.len() / 3..].as_chunks().0.iter().take(8) {
            slopes = [slopes[0] << 1 | u8::from(one < next), slopes[1] << 1 | u8::from(one > next)];
        }
        let mut sampled = SampledRead {
            rank: read.rank(),
            place: read.place,
            is_reverse: read.is_reverse,
            span: span.max(1),
            name,
            core: ABSENT,
            has_unique_name,
            qualities: match changes {
                ..DISTINCTIVE_CHANGES => ABSENT,
                _ => xxh3_64(qualities) as u32,
            },
            count: 1,
            slopes,
        };
        let letters = bases.filter(|_| has_unique_name).unwrap_or(qualities);
        if name_key(read.place, name) <= self.last_name {
            sampled.core = trimmed::core_of(letters);
            self.add_by_name((read.owner, sampled));
        } else {
            self.coreless.push((content_key(&(read.owner, sampled)), letters.into()));
            self.coreless_bytes += size_of::<(ContentKey, Box<[u8]>)>() + letters.len();
        }
        self.reads.extend(is_included.then_some((read.owner, sampled)));
        if self.coreless_bytes > MAX_CORELESS_BYTES {
            self.prune();
            self.find_cores();
        } else if self.reads.len() >= self.prune_at {
            self.prune();
        }
    }

    /// Gives the reads their cores. They must have been pruned.
    fn find_cores(&mut self) {
        self.reads.sort_unstable_by_key(content_key);
        for (content, letters) in self.coreless.drain(..) {
            if let Ok(at) = self.reads.binary_search_by_key(&content, content_key) {
                let read = &mut self.reads[at].1;
                read.core = read.core.min(trimmed::core_of(&letters));
            }
        }
        self.coreless_bytes = 0;
    }

    fn add_by_name(&mut self, new: Owned) {
        let key = |(_, read): &Owned| name_key(read.place, read.name);
        match self.by_name.binary_search_by_key(&key(&new), key) {
            Ok(at) => self.by_name[at] = new.min(self.by_name[at]),
            Err(at) => self.by_name.insert(at, new),
        }
        self.by_name.truncate(BY_NAME);
        self.last_name = self.by_name.get(BY_NAME - 1).map_or(self.last_name, key);
    }

    fn prune(&mut self) {
        let mut reads = std::mem::take(&mut self.reads);
        let content = |(owner, read): &Owned| (read.rank, read.place, *owner);
        reads.sort_unstable_by_key(content);
        reads.dedup_by(|later, first| {
            let is_repeated = content(later) == content(first);
            if is_repeated {
                first.1.absorb(&later.1);
            }
            is_repeated
        });
        if let Some((_, beyond)) = reads.get(BY_RANK) {
            self.ceiling = self.ceiling.min(beyond.rank.saturating_sub(1));
        }
        self.owners = Starts::of(&mut reads, MAX_OWNERS, |(owner, _)| *owner);
        self.contigs = Starts::of(&mut reads, MAX_CONTIGS, |(_, read)| read.place.contig.into());
        reads.retain(|owned| self.includes(content_key(owned)));
        self.prune_at = reads.len() + reads.len() / 2 + 8 * FIRST;
        self.reads = reads;
    }

    /// The sample of all that it has been given.
    pub fn finish(mut self) -> ReadSample {
        if self.totals.records == 0 {
            return ReadSample::default();
        }
        self.prune();
        self.find_cores();
        self.reads.sort_unstable_by_key(|(owner, read)| (*owner, read.rank, read.place));
        let groups = self.reads.chunk_by(|one, other| one.0 == other.0);
        let of_owner = |all: &[Owned]| (all[0].0, all.iter().map(|(_, read)| *read).collect());
        let by_owner = groups.map(of_owner).collect();
        ReadSample { totals: self.totals, ceiling: self.ceiling, by_owner, by_name: self.by_name }
    }
}
