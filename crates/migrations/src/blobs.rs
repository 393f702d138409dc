//! Converts what tells the fate of blobs.
//!
//! Version 7's blobs have no label on any worker, so the catalog keeps their lanes, and knows no owner of theirs. A batch
//! has the lanes of its members' files. Where a file has left the data set, or the blob was in the trash already, nothing
//! says whose it is. Such a blob goes at the first erasure, once it is out of use.

use crate::conversion::Subject;
use crate::value::{Name, Result, Value};
use sluice_catalog::MetaState;
use sluice_catalog::blobs::{Blobs as Live, Kind, Span, Standing};
use sluice_catalog::cohort::{Erasures, StoreId};
use sluice_protocol::{BasePart, Members, id_ranges};
use sluice_v7 as v7;
use std::sync::Arc;
use v7::cohort::traces::State;

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(name: Name, new: &mut Value) -> Result<()> {
    match name {
        "Store" => {
            new.remove("traces")?;
            new.set("erasures", &Erasures::default())
        }
        "MetaState" => {
            let records =
                ["removed_blobs", "lately_removed_blobs", "erased_blobs", "expired_blobs"];
            for field in records.into_iter().chain(["abandoned", "removed_hashes"]) {
                new.remove(field)?;
            }
            new.set("blobs", &Live::default())
        }
        _ => Ok(()),
    }
}

pub struct Blobs<'a> {
    old: &'a v7::MetaState,
}

impl<'a> Blobs<'a> {
    pub fn new(old: &'a v7::MetaState) -> Blobs<'a> {
        Blobs { old }
    }
}

impl Subject for Blobs<'_> {
    /// The first record of a blob counts.
    fn finish(&self, new: &mut MetaState) -> Result<()> {
        let old = self.old;
        old.stores.values().try_for_each(|store| convert_store(store, new))?;
        let records = [
            (&old.erased_blobs, Standing::Erased),
            (&old.lately_removed_blobs, Standing::Removed),
            (&old.removed_blobs, Standing::RemovedBeforeColdStart),
            (&old.expired_blobs, Standing::Abandoned),
            (&old.abandoned.blobs, Standing::Abandoned),
        ];
        for (blobs, standing) in records {
            for (&first, &end) in &blobs.ends {
                let span = Span { owner: None, lanes: None, kind: Kind::Output, standing };
                new.record_blobs(first..end, span);
            }
        }
        Ok(())
    }
}

fn convert_store(old: &v7::cohort::Store, new: &mut MetaState) -> Result<()> {
    let id = StoreId(old.id.0);
    let Some(store) = new.stores.get_mut(&id) else { return Ok(()) };
    let batches = store.batches().to_vec();
    for (batch, old_batch) in batches.iter().zip(&old.batches) {
        let traced = old_batch.blobs.first().map(|part| old.traces.members_of(part.blob));
        let traced: Members = Value::of(&traced.unwrap_or_default())?.read()?;
        store.note_written(&batch.blobs, Some(&traced.union(&batch.members)));
    }
    let held = store.held().clone();
    let keys = Vec::from_iter(store.keys(&held).into_values());
    let in_use = Vec::from_iter(store.parts().copied());
    new.record_member_lanes(id, &held, &keys, None);
    let span = |new: &MetaState, members: &v7::protocol::Members, standing| -> Result<Span> {
        let lanes = new.stores[&id].lanes_of(&Value::of(members)?.read()?).map(Arc::new);
        Ok(Span { owner: None, lanes, kind: Kind::Store(id), standing })
    };
    for ids in id_ranges(in_use.iter().map(|part: &BasePart| part.blob)) {
        for (&first, trace) in old.traces.runs.range(..ids.end).rev() {
            if trace.end <= ids.start {
                break;
            }
            let committed = span(new, &trace.members, Standing::Committed)?;
            new.record_blobs(first.max(ids.start)..trace.end.min(ids.end), committed);
        }
    }
    for (&first, trace) in &old.traces.runs {
        let standing = match trace.state {
            State::Uncommitted(_) | State::InUse => Standing::InDoubt,
            State::Withdrawn => Standing::Erased,
            State::Expired => Standing::GivenUp,
        };
        let unused = span(new, &trace.members, standing)?;
        new.record_blobs(first..trace.end, unused);
    }
    Ok(())
}
