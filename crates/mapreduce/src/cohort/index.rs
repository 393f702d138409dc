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
//! from the layers, and opens the batches only if it has others. [`index_labels`](super::index_labels) does that.

use super::batch::{Batches, StoredMember, subset_of};
use super::scan::Totals;
use super::trailer::{BlobWriter, Kind, Layer, encode, map_blobs};
use super::{Members, Subset, summarizer};
use crate::tasks::{catching_panics, write_part};
use crate::{Job, KeyRange, PartBytes, Result, Workspace};
use rustc_hash::FxHashSet;
use serde::Serialize;
use sluice_protocol::{IndexOrder, MemberId, Review};
use std::io::Write;

/// The section that has the [`Contents`].
const CONTENTS: &str = "holders";

/// Whose records a layer was made from.
#[derive(Default, Serialize)]
pub(super) struct Contents<'a> {
    floor: u64,
    /// The members that have no other labels than its own.
    whole: Members,
    /// Each of its labels with each member that has it, in ascending order.
    labels: Vec<(&'a str, MemberId)>,
}

impl<'a> Contents<'a> {
    pub(super) fn of(members: &[StoredMember<'a>], labels: &Subset, floor: u64) -> Contents<'a> {
        let is_chosen = |name: &&str| !labels.except.contains(*name);
        let whole = members.iter().filter(|member| member.labels.iter().all(is_chosen));
        let mut labels =
            Vec::from_iter(labels_with_members(members).filter(|(name, _)| is_chosen(name)));
        labels.sort_unstable();
        labels.dedup();
        Contents { floor, whole: whole.map(|member| member.id).collect(), labels }
    }

    pub(super) fn finish(&self, blob: BlobWriter<'_>) -> Result<()> {
        blob.finish(Kind::Index, &[(CONTENTS, &encode(self))])
    }
}

pub(super) fn labels_with_members<'a>(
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
