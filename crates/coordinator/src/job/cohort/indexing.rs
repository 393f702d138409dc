//! What a store's [index](sluice_protocol::IndexOrder) needs next, in order to serve its head.
//!
//! The index is made in idle time, so a night does not wait for it, and a store of an earlier release gets one like any
//! other. Until then a look-up reads the records of the labels that it lacks. A layer is never edited or repaired from
//! another: one that is lost, small or out of date is made again from the batches.

use crate::cluster::Cluster;
pub(super) use sluice_catalog::cohort::IndexChore;
use sluice_catalog::cohort::{Index, Store, chore_among};
use std::sync::Arc;

pub(super) fn next_chore(cluster: &Cluster, store: &Store) -> Option<IndexChore> {
    let is_lost =
        |layer: &&Arc<Index>| layer.blobs.iter().any(|part| cluster.is_surely_lost(part.blob));
    // Going over all blobs is needed only while some range has no whole copy.
    let suspects = store.index().iter().filter(|_| !cluster.has_every_range(store));
    let lost = Vec::from_iter(suspects.filter(is_lost).map(|layer| layer.id()));
    if !lost.is_empty() {
        return Some(IndexChore::Drop(lost));
    }
    let (members, floor) = (&store.head()?.members, store.index_floor()?);
    let chore = chore_among(store.index(), members, floor)?;
    (!cluster.unreadable_members(store).intersects(members)).then_some(chore)
}
