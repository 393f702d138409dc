//! A blob keeps its label for as long as it is on the disk, and a deletion spares another owner's.

use sluice_protocol::{BlobId, BlobLabel, LabelledIds, Lanes, OwnerId};
use sluice_store::{BlobWriter, Store};
use std::fs;
use std::path::Path;

const OWN: OwnerId = OwnerId(1);
const CLONE: OwnerId = OwnerId(2);

fn labelled(owner: OwnerId) -> LabelledIds {
    let label = BlobLabel { owner, lanes: Some(Lanes::from(7..9)) };
    LabelledIds { ids: 10..20, label: label.into() }
}

fn put(store: &Store, owner: OwnerId, id: u64) {
    store.expect(labelled(owner));
    let mut writer = BlobWriter::create(store, BlobId(id), None).unwrap();
    writer.append(&owner.0.to_le_bytes()).unwrap();
    writer.commit().unwrap();
}

fn files_in(folder: &Path, name: &str) -> usize {
    fs::read_dir(folder.join(name)).map_or(0, Iterator::count)
}

fn reopened(store: Store, folder: &Path) -> Store {
    drop(store);
    Store::open(folder).unwrap()
}

#[test]
fn the_blobs_of_one_owner_share_a_label_that_stays_until_the_last_has_left_the_trash() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    (10..15).for_each(|id| put(&store, OWN, id));
    assert_eq!(files_in(folder.path(), "sluice-labels"), 1);
    store.trash(store.blobs())();
    store.volumes()[0].drop_unused_labels();

    let store = reopened(store, folder.path());
    assert_eq!(store.labels(), [labelled(OWN)]);
    store.delete(Some(OWN), store.trashed().into_iter().map(|id| (id, None)).collect())();
    store.volumes()[0].drop_unused_labels();
    assert!(store.labels().is_empty() && store.trashed().is_empty());
    assert_eq!(files_in(folder.path(), "sluice-labels"), 0);
}

#[test]
fn a_deletion_spares_a_clones_blob_among_the_owners_ids() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    put(&store, CLONE, 11);
    put(&store, CLONE, 12);
    store.trash(vec![BlobId(12)])();
    put(&store, OWN, 13);

    let store = reopened(store, folder.path());
    store.delete(Some(OWN), (11..14).map(|id| (BlobId(id), None)).collect())();
    assert_eq!((store.blobs(), store.trashed()), (vec![BlobId(11)], vec![BlobId(12)]));
}

#[test]
fn a_clones_blob_whose_id_is_used_again_is_kept_for_an_operator() {
    for is_in_trash in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path()).unwrap();
        put(&store, CLONE, 11);
        if is_in_trash {
            store.trash(vec![BlobId(11)])();
        }
        put(&store, OWN, 11);

        let store = reopened(store, folder.path());
        store.delete(Some(OWN), vec![(BlobId(11), None)])();
        assert!(store.blobs().is_empty() && store.trashed().is_empty());
        assert_eq!(files_in(folder.path(), "mismatched"), 1);
    }
}

#[test]
fn a_damaged_label_costs_no_blob() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    put(&store, OWN, 11);
    fs::write(folder.path().join("sluice-labels/1"), "rot").unwrap();

    let store = reopened(store, folder.path());
    assert_eq!((store.blobs(), store.labels()), (vec![BlobId(11)], vec![]));
    put(&store, OWN, 12);
    assert_eq!(reopened(store, folder.path()).labels(), [labelled(OWN)]);
}
