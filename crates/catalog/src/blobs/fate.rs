//! The one rule of deletion.
//!
//! A blob that the catalog has given up is unlinked if its label names a removed owner or an erased lane, and otherwise
//! waits in the trash. One that the catalog may have forgotten, as after a restore, is set aside.

use super::{Kind, Span, Standing};
use crate::{MetaState, blocks};
use sluice_protocol::{BlobId, BlobLabel, Lanes};
use std::collections::BTreeSet;

/// A worker's copy of a blob that neither the catalog nor any running job or upload uses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sighting<'a> {
    pub blob: BlobId,
    /// What it says of itself, if anything.
    pub label: Option<&'a BlobLabel>,
    pub issued: Issued,
    pub is_in_trash: bool,
    /// Whether the worker has served a leader in an epoch that this log lacks. That leader may have confirmed a blob
    /// again which this log had removed before.
    pub has_strayed: bool,
}

impl<'a> Sighting<'a> {
    /// Those of its label, or else those that the log has recorded.
    fn lanes(&self, span: Option<&'a Span>) -> Option<&'a Lanes> {
        let recorded = || span.and_then(|span| span.lanes.as_deref());
        self.label.map_or_else(recorded, |label| label.lanes.as_ref())
    }
}

/// When a blob's id was given out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Issued {
    /// Then a history that is lost may have committed the blob.
    #[default]
    BeforeColdStart,
    ByEarlierLeader,
    ByThisLeader,
}

/// What becomes of such a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is deleted for good, from the trash too.
    Unlink,
    /// It goes to the trash, or stays there.
    Trash,
    /// It stays where it is, until an operator purges it or a catalog is restored that has it.
    SetAside,
}

impl MetaState {
    /// Decides what becomes of a copy.
    pub fn fate(&self, copy: &Sighting<'_>) -> Fate {
        // One that a lost history has made would otherwise be set aside, and outlast an erasure.
        if copy.label.is_some_and(|label| label.owner.is_of_cache()) {
            return Fate::Unlink;
        }
        let span = self.span_of(copy);
        let is_given_up = match span.map(|span| (span.standing, span.kind)) {
            Some((Standing::RemovedBeforeColdStart, _)) if copy.has_strayed => true,
            Some((standing, _)) if standing.is_removed() => return Fate::Unlink,
            // Only this leader could have committed it.
            Some((Standing::Begun, Kind::Output | Kind::Store(_)))
                if copy.issued == Issued::ByThisLeader =>
            {
                return Fate::Unlink;
            }
            Some((Standing::GivenUp | Standing::Abandoned, _)) => true,
            _ => copy.issued != Issued::BeforeColdStart,
        };
        // Whichever history has put a blob into a trash has given it up. And a lane is erased only once it has left the store.
        // But a batch that names no lanes may have no erased one, and be all that is left of those which it has replaced.
        // So may one that a lost history has committed, whatever it names.
        let is_of_store = span.is_some_and(|span| {
            matches!(span.kind, Kind::Store(_)) && span.standing != Standing::Forgotten
        });
        let has_lanes = copy.lanes(span).is_some();
        // A version that lies over some sums has all of their members.
        let is_under = span.is_some_and(|span| span.standing == Standing::UnderLostVersion);
        let may_be_erased = is_given_up || copy.is_in_trash || is_under || is_of_store && has_lanes;
        if may_be_erased && self.names_erased_lane(copy, span) && !self.is_hidden(copy.blob) {
            Fate::Unlink
        } else if is_given_up {
            Fate::Trash
        } else {
            Fate::SetAside
        }
    }

    /// What this log knows of a copy. It knows nothing of one that a clone has made under the same id.
    fn span_of(&self, copy: &Sighting<'_>) -> Option<&Span> {
        let is_its = |span: &&Span| {
            span.owner.zip(copy.label).is_none_or(|(owner, label)| owner == label.owner)
        };
        self.blobs.spans.get(copy.blob).filter(is_its)
    }

    fn names_erased_lane(&self, copy: &Sighting<'_>, span: Option<&Span>) -> bool {
        let lanes = copy.lanes(span);
        match span.map(|span| span.kind) {
            Some(Kind::Store(store)) => {
                self.blobs.erasures.erases(lanes)
                    || self.stores.get(&store).is_some_and(|store| store.erases(lanes))
            }
            // The log tells when an upload or an output goes that cannot say whose it is.
            Some(Kind::Output | Kind::Upload) if lanes.is_none() => false,
            // A clone gives the same numbers to other lanes, and its upload may be confirmed.
            None if copy.label.is_some() && (lanes.is_none() || self.is_a_clones(copy)) => false,
            _ => self.blobs.erasures.erases(lanes),
        }
    }

    /// Whether a copy whose owner this log does not know was made while this log gave out the same ids.
    fn is_a_clones(&self, copy: &Sighting<'_>) -> bool {
        copy.issued != Issued::BeforeColdStart || self.blobs.spans.get(copy.blob).is_some()
    }

    /// The blobs of its data sets, outputs and stores. This goes over them all.
    pub fn blobs_in_use(&self) -> BTreeSet<BlobId> {
        let of_files = self
            .datasets
            .keys()
            .filter_map(|name| self.plain_entry(name))
            .flat_map(|entry| blocks(entry.kept_files()));
        let of_stores = self.stores.values().flat_map(|store| store.parts());
        let of_files = of_files.map(|(_, block)| block.blob);
        of_files.chain(of_stores.map(|part| part.blob)).collect()
    }
}
