//! The layers of a store's [index](IndexOrder).
//!
//! ```text
//! layer = what the job has written, its floor, its whole members, each of its labels with its members, trailer
//! ```
//!
//! A layer has each of its labels whole, with the members that it was made from. A version reads a label from a layer only
//! if it has just those members for it. So no top-up, withdrawal or restore can make an index wrong, and none has to
//! rewrite it. What no layer has is read from the records.
//!
//! A member's labels never change, and a layer says of which members it has all. So a version learns whose its members are
//! from the layers, and opens the batches only if it has others.

use super::batch::{Batches, StoredMember, subset_of};
use super::scan::Totals;
use super::trailer::{BODY, BlobWriter, Kind, Layer, Section, decode, encode, map_blobs};
use super::{Members, Subset, summarizer};
use crate::tasks::{catching_panics, write_part};
use crate::{Job, KeyRange, PartBytes, Result, Workspace};
use rayon::slice::ParallelSliceMut;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use sluice_protocol::{IndexOrder, MemberId, Review};
use std::io::Write;

/// The section that has the [`Contents`].
const CONTENTS: &str = "holders";

/// Whose records a layer was made from.
#[derive(Default, Serialize, Deserialize)]
struct Contents<'a> {
    floor: u64,
    /// The members that have no other labels than its own.
    whole: Members,
    /// Each of its labels with each member that has it, in ascending order.
    #[serde(borrow)]
    labels: Vec<(&'a str, MemberId)>,
}

impl<'a> Contents<'a> {
    fn of(members: &[StoredMember<'a>], labels: &Subset, floor: u64) -> Contents<'a> {
        let is_chosen = |name: &&str| !labels.except.contains(*name);
        let whole = members.iter().filter(|member| member.labels.iter().all(is_chosen));
        let mut labels =
            Vec::from_iter(labels_with_members(members).filter(|(name, _)| is_chosen(name)));
        labels.sort_unstable();
        labels.dedup();
        Contents { floor, whole: whole.map(|member| member.id).collect(), labels }
    }

    fn finish(&self, blob: BlobWriter<'_>) -> Result<()> {
        blob.finish(Kind::Index, &[(CONTENTS, &encode(self))])
    }
}

fn labels_with_members<'a>(
    members: &[StoredMember<'a>],
) -> impl Iterator<Item = (&'a str, MemberId)> {
    members.iter().flat_map(|member| member.labels.iter().map(|name| (*name, member.id)))
}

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
            let contents = Contents { floor: order.floor, ..Contents::default() };
            write_part(out, |out| contents.finish(BlobWriter::new(out)))?;
            return Ok(Some(Review::Indexed(found)));
        };
        let contents = Contents::of(&batches.members(&labels.members)?, labels, order.floor);
        let mut names = Vec::from_iter(contents.labels.iter().map(|(name, _)| *name));
        names.dedup();
        let mut records =
            Totals::new(job.schema(), &batches, (labels, &labels.members), &KeyRange::ALL)?;
        write_part(out, |out| {
            let mut blob = BlobWriter::new(out);
            job.index(&names, order.floor, &mut records, workspace, &mut blob)?;
            contents.finish(blob)
        })?;
        Ok(None)
    })
}

/// The labels that some of a version's members have.
fn labels_of(all: &[StoredMember<'_>], some: &Members) -> Subset {
    let some = all.iter().filter(|member| some.contains(member.id));
    let names = FxHashSet::from_iter(some.flat_map(|member| member.labels.iter().copied()));
    subset_of(all.iter(), |name| names.contains(name))
}

/// Those of some layers, as they are stored.
pub(super) fn read_contents(layers: &[Layer<'_>]) -> Result<Vec<Vec<u8>>> {
    map_blobs(layers, |layer| layer.required(CONTENTS)?.read_all())
}

/// What a version reads of one layer.
pub struct IndexLayer<'a> {
    body: Section<'a>,
    /// For each of the layer's labels that is read from here, its place in [`Index::labels`].
    pub places: Vec<Option<u32>>,
}

impl IndexLayer<'_> {
    /// What [`Summarizes::index`](super::Summarizes::index) has written.
    pub fn body(&self) -> PartBytes<'_> {
        self.body.as_part()
    }
}

/// The labels of a version, each in one place.
pub struct Index<'a> {
    /// All of them, in ascending order.
    pub labels: Vec<&'a str>,
    /// The layers that have any.
    pub layers: Vec<IndexLayer<'a>>,
    /// Those that none has, in ascending order.
    pub rest: Vec<&'a str>,
}

/// That a member has a label, as the layer of this number says, or else a batch.
#[derive(Clone, Copy)]
struct Holding<'a> {
    label: &'a str,
    member: MemberId,
    layer: u32,
}

const NO_LAYER: u32 = u32::MAX;

impl<'a> Index<'a> {
    /// Finds `all` of a version's labels in the layers whose floor is no higher than this. It lets `look_up` find
    /// those of its members that no layer has whole.
    pub(super) fn find(
        (stored, contents): (&[Layer<'a>], &'a [Vec<u8>]),
        all: &Subset,
        floor: u64,
        look_up: impl FnOnce(&Members) -> Result<Vec<StoredMember<'a>>>,
    ) -> Result<Index<'a>> {
        let contents = map_blobs(contents, |bytes| decode::<Contents<'_>>(bytes))?;
        let unknown =
            contents.iter().fold(all.members.clone(), |left, layer| left.difference(&layer.whole));
        let others = if unknown.is_empty() { Vec::new() } else { look_up(&unknown)? };
        let holdings = holdings_of(&contents, &others);

        let begin = |(stored, contents): (&Layer<'a>, &Contents<'_>)| {
            let places = Vec::with_capacity(contents.labels.len());
            Ok(IndexLayer { body: stored.required(BODY)?, places })
        };
        let mut layers = stored.iter().zip(&contents).map(begin).collect::<Result<Vec<_>>>()?;
        let mut labels = Vec::with_capacity(holdings.len());
        let (mut rest, mut members) = (Vec::new(), Vec::new());
        for same in holdings.chunk_by(|one, next| one.label == next.label) {
            let label = same[0].label;
            members.clear();
            members
                .extend(same.iter().map(|one| one.member).filter(|id| all.members.contains(*id)));
            members.sort_unstable();
            members.dedup();
            let mut sought = None;
            if !members.is_empty() && !all.except.contains(label) {
                sought = Some(labels.len() as u32);
                labels.push(label);
            }
            for own in same.chunk_by(|one, next| one.layer == next.layer) {
                let number = own[0].layer as usize;
                let Some(layer) = layers.get_mut(number) else { continue };
                let serves = contents[number].floor <= floor
                    && own.iter().map(|one| one.member).eq(members.iter().copied());
                layer.places.push(sought.take_if(|_| serves));
            }
            rest.extend(sought.map(|_| label));
        }
        layers.retain(|layer| layer.places.iter().any(Option::is_some));
        Ok(Index { labels, layers, rest })
    }
}

/// All that some layers say, and that is known of some other members, by label and then by layer.
fn holdings_of<'a>(layers: &[Contents<'a>], others: &[StoredMember<'a>]) -> Vec<Holding<'a>> {
    /// Fewer are not worth starting the threads.
    const MIN_SHARED: usize = 8 << 10;
    let mut all = Vec::with_capacity(layers.iter().map(|layer| layer.labels.len()).sum());
    // Labels mostly rise from one night to the next, and then need no sorting.
    let mut numbered = Vec::from_iter(layers.iter().zip(0..));
    numbered.sort_by_key(|(contents, _)| contents.labels.first());
    for (contents, layer) in numbered {
        all.extend(contents.labels.iter().map(|&(label, member)| Holding { label, member, layer }));
    }
    let layer = NO_LAYER;
    all.extend(labels_with_members(others).map(|(label, member)| Holding { label, member, layer }));
    match all.len() < MIN_SHARED {
        _ if all.is_sorted_by_key(|one| one.label) => {}
        true => all.sort_by_key(|one| one.label),
        false => all.par_sort_by_key(|one| one.label),
    }
    all
}
