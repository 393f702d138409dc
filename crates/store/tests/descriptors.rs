//! A store whose process is short of descriptors. The limit is the process's, so this has one of its own.

use sluice_store::Store;
use std::fs::File;
use std::process::Command;

#[test]
fn a_membership_is_not_taken_for_synced_if_a_folder_above_could_not_be_opened() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    store.join(42).unwrap();
    let limit = [format!("--pid={}", std::process::id()), "--nofile=100".into()];
    assert!(Command::new("prlimit").args(limit).status().unwrap().success());
    let mut taken = Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()));
    // That leaves one for the mark, and one for the store's own folder.
    taken.truncate(taken.len() - 2);
    assert!(store.sync_membership().is_err());
    drop(taken);
    store.sync_membership().unwrap();

    // The same goes for a folder that someone has removed, and that is made again.
    std::fs::remove_dir(folder.path().join("blobs")).unwrap();
    let mut taken = Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()));
    taken.truncate(taken.len() - 2);
    assert!(store.volumes()[0].mend().is_err() && folder.path().join("blobs").exists());
    assert!(store.sync_membership().is_err(), "the new folder is taken for synced");
    drop(taken);
    store.sync_membership().unwrap();
}
