//! Finds out how to make the summaries of a version again, which has kept only that of its ledger.

use super::batch::{Batches, subset_of};
use super::trailer::{BlobWriter, Kind};
use super::{Members, Subset, Version, malformed};
use crate::tasks::write_part;
use crate::{PartBytes, Result};
use rustc_hash::FxHashSet;
use sluice_protocol::{Findings, Review};
use std::io::Write;

/// `ledger` has that summary, and then the batches of its members and of those of an `earlier` version.
pub fn recall(ledger: PartBytes<'_>, earlier: &Members, out: &mut dyn Write) -> Result<Review> {
    let summary = &mut ledger.into();
    let batches = Batches::pop(summary)?;
    let version = Version::open(summary.as_part())?.ok_or_else(malformed)?;
    let all = version.all();
    let touched = match earlier.is_empty() {
        true => all.clone(),
        false => touched(&batches, &all.members, earlier)?,
    };
    write_part(out, |out| BlobWriter::new(out).finish(Kind::Summary, &[]))?;
    let (chosen, fresh) = (Some(all.clone()), version.fresh().cloned());
    Ok(Review::Sound(Box::new(Findings { chosen, touched, fresh, ..Findings::default() })))
}

fn touched(batches: &Batches<'_>, now: &Members, earlier: &Members) -> Result<Subset> {
    let moved = now.difference(earlier).union(&earlier.difference(now));
    let members = batches.members(&now.union(earlier))?;
    let theirs = members.iter().filter(|member| moved.contains(member.id));
    let names = FxHashSet::from_iter(theirs.flat_map(|member| member.labels.iter().copied()));
    let Subset { members, except } = subset_of(members.iter(), |name| names.contains(name));
    Ok(Subset { members: members.union(&moved), except })
}
