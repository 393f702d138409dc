//! The layers of a store's [index](IndexOrder).
//!
//! ```text
//! layer = what the job has written, its floor and its labels, trailer
//! ```
//!
//! A layer has each of its labels whole, with a digest of the members that it was made from. A version reads a label
//! from a layer only if its own members give the same digest. So no top-up, withdrawal or restore can make an index
//! wrong, and none has to rewrite it. What no layer has is read from the records.

use super::batch::{Batches, StoredMember, subset_of};
use super::scan::Totals;
use super::trailer::{BODY, BlobWriter, Kind, Layer, Section, decode, encode};
use super::{Members, Subset, summarizer};
use crate::tasks::{catching_panics, write_part};
use crate::{Job, KeyRange, PartBytes, Result, Workspace};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use sluice_protocol::{IndexOrder, Review};
use std::io::Write;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Writes one range's layer out of some batches. The task that has no [`IndexOrder::labels`] finds them instead.
pub fn index(
    job: &dyn Job,
    batches: PartBytes<'_>,
    order: &IndexOrder,
    workspace: &Workspace,
    out: &mut dyn Write,
) -> Result<Option<Review>> {
    catching_panics(|| {
        let (job, batches) = (summarizer(job)?, Batches::pop(&mut batches.into())?);
        let Some(labels) = &order.labels else {
            let found = labels_of(&batches.members(&order.members)?, &order.covers);
            write_part(out, |out| finish(BlobWriter::new(out), order.floor, &[]))?;
            return Ok(Some(Review::Indexed(found)));
        };
        let members = batches.members(&labels.members)?;
        let mut digests = Vec::from_iter(digests_of(&members, labels));
        digests.sort_unstable();
        let names = Vec::from_iter(digests.iter().map(|(name, _)| *name));
        let mut records =
            Totals::new(job.schema(), &batches, (labels, &labels.members), &KeyRange::ALL)?;
        write_part(out, |out| {
            let mut blob = BlobWriter::new(out);
            job.index(&names, order.floor, &mut records, workspace, &mut blob)?;
            finish(blob, order.floor, &digests)
        })?;
        Ok(None)
    })
}

fn finish(blob: BlobWriter<'_>, floor: u64, digests: &[(&str, u64)]) -> Result<()> {
    blob.finish(Kind::Index, &[("labels", &encode(&(floor, digests)))])
}

/// The labels that some of a version's members have.
fn labels_of(all: &[StoredMember<'_>], some: &Members) -> Subset {
    let some = all.iter().filter(|member| some.contains(member.id));
    let names = FxHashSet::from_iter(some.flat_map(|member| member.labels.iter().copied()));
    subset_of(all.iter(), |name| names.contains(name))
}

/// For each of some labels, what stands for its members.
fn digests_of<'a>(members: &[StoredMember<'a>], labels: &Subset) -> FxHashMap<&'a str, u64> {
    let mut digests = FxHashMap::<_, u64>::with_capacity_and_hasher(members.len(), FxBuildHasher);
    for member in members {
        let term = xxh3_64_with_seed(&member.id.to_le_bytes(), member.identity);
        for name in member.labels.iter().filter(|name| !labels.except.contains(**name)) {
            let digest = digests.entry(*name).or_default();
            *digest = digest.wrapping_add(term);
        }
    }
    digests
}

/// What a version reads of one layer.
pub struct IndexLayer<'a> {
    body: Section<'a>,
    /// Each of the layer's labels, if it is read from here.
    pub labels: Vec<Option<&'a str>>,
}

impl IndexLayer<'_> {
    /// What [`Summarizes::index`](super::Summarizes::index) has written.
    pub fn body(&self) -> PartBytes<'_> {
        self.body.as_part()
    }
}

/// The labels of a version, each in one place.
pub struct Index<'a> {
    /// The layers that have any.
    pub layers: Vec<IndexLayer<'a>>,
    /// Those that none has.
    pub rest: Subset,
}

impl<'a> Index<'a> {
    /// Finds `all` of a version's labels, which these members have, in the layers whose floor is no higher than this.
    pub(super) fn find(
        layers: &[Layer<'a>],
        members: &[StoredMember<'a>],
        all: &Subset,
        floor: u64,
    ) -> Result<Index<'a>> {
        let (mut sought, mut found) = (digests_of(members, all), Vec::new());
        for layer in layers {
            let stored = layer.required("labels")?.read_all()?;
            let (its_floor, digests): (u64, Vec<(&str, u64)>) = decode(&stored)?;
            if its_floor > floor {
                continue;
            }
            let take = |(name, digest)| {
                let (own_name, own_digest) = sought.remove_entry(name)?;
                if own_digest != digest {
                    sought.insert(own_name, own_digest);
                }
                (own_digest == digest).then_some(own_name)
            };
            let labels = Vec::from_iter(digests.into_iter().map(take));
            if labels.iter().any(Option::is_some) {
                found.push(IndexLayer { body: layer.required(BODY)?, labels });
            }
        }
        let rest = match sought.is_empty() {
            true => Subset::default(),
            false => subset_of(members.iter(), |name| sought.contains_key(name)),
        };
        Ok(Index { layers: found, rest })
    }
}
