//! Which layers of an [index](sluice_protocol::IndexOrder) are made or given up next, in either home of a store.

use super::Index;
use sluice_plan::merging::{self, MAX_BATCH_MEMBERS};
use sluice_protocol::{BlobId, IndexOrder, Members};
use std::sync::Arc;

pub enum IndexChore {
    /// Do without these layers.
    Drop(Vec<BlobId>),
    /// Make one in place of these.
    Make(IndexOrder, Vec<BlobId>),
}

/// What these layers need in order to serve a version of these members.
pub fn chore_among(layers: &[Arc<Index>], members: &Members, floor: u64) -> Option<IndexChore> {
    let serves =
        |layer: &&Arc<Index>| layer.floor <= floor && layer.members.difference(members).is_empty();
    let (good, stale): (Vec<_>, Vec<_>) = layers.iter().partition(serves);
    let lacking = good.iter().fold(members.clone(), |left, layer| left.difference(&layer.covers));
    let order =
        |covers, floor| IndexOrder { members: members.clone(), covers, floor, labels: None };
    // A stale layer still serves its other labels, so it stays until they are in another.
    let is_spent = |layer: &&&Arc<Index>| !layer.covers.intersects(&lacking);
    let spent = Vec::from_iter(stale.iter().filter(is_spent).map(|layer| layer.id()));
    if !spent.is_empty() {
        return Some(IndexChore::Drop(spent));
    }
    if !lacking.is_empty() {
        let count = lacking.len().div_ceil(lacking.len().div_ceil(MAX_BATCH_MEMBERS));
        return Some(IndexChore::Make(
            order(lacking.iter().take(count).collect(), floor),
            Vec::new(),
        ));
    }
    let sizes = Vec::from_iter(good.iter().map(|layer| layer.covers.len()));
    let joined = Vec::from_iter(merging::next_merge(&sizes)?.into_iter().map(|place| good[place]));
    let covers = joined.iter().fold(Members::default(), |all, layer| all.union(&layer.covers));
    let lowest = joined.iter().map(|layer| layer.floor).min()?;
    Some(IndexChore::Make(order(covers, lowest), joined.iter().map(|layer| layer.id()).collect()))
}

#[cfg(test)]
#[test]
fn an_index_follows_its_head_in_few_layers_and_reads_each_member_a_few_times() {
    use sluice_protocol::BasePart;
    let (mut layers, mut members) = (Vec::<Arc<Index>>::new(), Members::default());
    let mut read = 0;
    for night in 0..300 {
        members = members.union(&Members::from(20 * night..20 * night + 20));
        if night % 50 == 49 {
            members = members.difference(&Members::from_iter([night]));
        }
        let floor = if night == 100 { 2 } else { 3 };
        while let Some(chore) = chore_among(&layers, &members, floor) {
            let (IndexChore::Drop(dropped) | IndexChore::Make(_, dropped)) = &chore;
            layers.retain(|layer| !dropped.contains(&layer.id()));
            if let IndexChore::Make(IndexOrder { covers, floor, .. }, _) = chore {
                read += covers.len();
                let blobs = vec![BasePart {
                    blob: BlobId(read as u64),
                    bytes: 0,
                    hash: Default::default(),
                }];
                layers.push(Arc::new(Index { members: covers.clone(), covers, floor, blobs }));
            }
        }
        let covered = layers.iter().fold(Members::default(), |all, layer| all.union(&layer.covers));
        assert_eq!(covered, members);
        assert!(layers.iter().all(|layer| layer.floor <= floor));
        assert!(layers.len() <= 9 + members.len() / 256, "{} layers", layers.len());
    }
    assert!(read <= 5 * members.len(), "{read}");
}
