//! Which folders make one store.

use sluice_store::{Health, Store};
use std::fs;

#[test]
fn a_dead_disk_is_left_out_but_a_mistake_is_refused() {
    let top = tempfile::tempdir().unwrap();
    let open = |names: &str| {
        Store::open_all(&Vec::from_iter(names.split(' ').map(|name| top.path().join(name))))
    };
    fs::write(top.path().join("dead"), "").unwrap();
    open("ours").unwrap().join(1).unwrap();
    open("theirs").unwrap().join(2).unwrap();
    std::os::unix::fs::symlink("ours", top.path().join("link")).unwrap();
    let _taken = open("taken").unwrap();
    for (names, why) in [
        ("dead/a dead/b", "dead/a"),
        ("ours theirs", "another cluster"),
        ("ours link", "overlaps"),
        ("new/inner new", "overlaps"),
        ("ours taken", "taken"),
    ] {
        let error = open(names).err().unwrap().to_string();
        assert!(error.contains(why), "{names}: {error}");
    }

    let store = open("dead/a blank ours").unwrap();
    assert_eq!((store.failed_disks(), store.cluster()), (1, Some(1)));
    assert!(store.join(2).is_err() && store.volumes()[0].cluster().is_none());
    assert!(store.volumes().iter().all(|volume| store.set_health(volume, Health::Failing)));
    let given_up = store.volumes().iter().map(|volume| volume.health() != Health::Sound);
    assert_eq!(Vec::from_iter(given_up), [true, false], "the last disk is kept");
    assert_eq!(store.failed_disks(), 3);
}

#[test]
fn the_room_of_several_disks_is_known_without_asking_any() {
    let top = tempfile::tempdir().unwrap();
    let store = Store::open_all(&["a", "b"].map(|name| top.path().join(name))).unwrap();
    let before = (store.free_bytes(), store.disk_bytes());
    top.close().unwrap();
    assert!(before.1 > 0 && (store.free_bytes(), store.disk_bytes()) == before);
}

#[test]
fn a_draft_that_was_dropped_while_its_disk_was_away_is_deleted() {
    let top = tempfile::tempdir().unwrap();
    let [disk, away] = ["disk", "away"].map(|name| top.path().join(name));
    let store = Store::open_all(std::slice::from_ref(&disk)).unwrap();
    let draft = sluice_store::Draft::create(&store, sluice_protocol::BlobId(1)).unwrap();
    let path = draft.path().to_owned();
    store.volumes()[0].look_for_missing();
    assert!(path.exists(), "a draft in use is deleted");
    fs::rename(&disk, &away).unwrap();
    drop(draft);
    fs::rename(&away, &disk).unwrap();
    assert!(path.exists());
    store.volumes()[0].look_for_missing();
    assert!(!path.exists());
}
