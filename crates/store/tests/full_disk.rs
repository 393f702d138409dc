//! A disk that really fills: a small file system, mounted in a namespace of the test's own.

use sluice_protocol::{BlobId, Failure};
use sluice_store::{BlobWriter, Store, Use};
use std::path::Path;
use std::process::Command;
use std::{env, fs};

const MOUNTED_AT: &str = "SLUICE_TEST_SMALL_DISK";

#[test]
fn a_full_disk_fails_the_write_and_leaves_no_debris() {
    if let Some(disk) = env::var_os(MOUNTED_AT) {
        fill(Path::new(&disk));
        give_up_a_blob_with_no_room_for_a_trash(Path::new(&disk));
        go_round_a_disk_without_inodes(Path::new(&disk));
        fill_the_trash(Path::new(&disk));
        what_can_be_made_again_goes_before_the_trash(Path::new(&disk));
        return replace_a_damaged_copy_on_another_disk(Path::new(&disk));
    }
    let disk = tempfile::TempDir::new().unwrap();
    let on_small_disk = |program: &Path| {
        let script = format!(
            "mount -t tmpfs -o size=16m,nr_inodes=99 tmpfs \"${MOUNTED_AT}\" && exec \"$0\""
        );
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(program);
        command.env(MOUNTED_AT, disk.path()).status().is_ok_and(|status| status.success())
    };
    if on_small_disk(Path::new("true")) {
        assert!(on_small_disk(&env::current_exe().unwrap()));
    } else {
        sluice_testing::skip("it needs user namespaces");
    }
}

fn fill(disk: &Path) {
    let store = Store::open(&disk.join("store")).unwrap();
    let room_bytes = store.free_bytes();
    assert!(
        (15 << 20..16 << 20).contains(&room_bytes),
        "{room_bytes} bytes should leave a reserve"
    );

    let mut writer = BlobWriter::create(&store, BlobId(1), None).unwrap();
    let failure = (0..17).find_map(|_| writer.append(&vec![1; 1 << 20]).err());
    assert!(matches!(failure, Some(Failure::Disk(_))));
    assert!(writer.commit().map(|(bytes, _)| bytes).is_err(), "a writer with a gap was kept");

    // Somebody else takes the room after the store has looked.
    let mut writer = BlobWriter::create(&store, BlobId(2), None).unwrap();
    writer.append(b"small").unwrap();
    assert!(fs::write(disk.join("filler"), vec![1; 17 << 20]).is_err());
    assert!(matches!(writer.commit().map(|(bytes, _)| bytes), Err(Failure::Disk(_))));
    assert!(matches!(BlobWriter::create(&store, BlobId(3), None), Err(Failure::Disk(_))));

    fs::remove_file(disk.join("filler")).unwrap();
    assert_eq!((store.blobs(), store.free_bytes()), (vec![], room_bytes));
    assert_eq!(
        BlobWriter::create(&store, BlobId(3), None).unwrap().commit().map(|(bytes, _)| bytes),
        Ok(0)
    );
}

/// Whoever lets outputs expire to make room must get it. On ext4 a new folder takes a block, and here an inode.
fn give_up_a_blob_with_no_room_for_a_trash(disk: &Path) {
    let (store, fillers) = (Store::open(&disk.join("store")).unwrap(), disk.join("fillers"));
    fs::create_dir(&fillers).unwrap();
    assert!((0..99).any(|name| fs::write(fillers.join(name.to_string()), "").is_err()));
    store.trash(vec![BlobId(3)])();
    assert!(!disk.join("store/blobs/3").exists(), "it keeps its room");
    fs::remove_dir_all(fillers).unwrap();
}

/// The other disk lies in the same namespace, and has fewer free bytes.
fn go_round_a_disk_without_inodes(disk: &Path) {
    let (other, fillers) = (tempfile::tempdir().unwrap(), disk.join("fillers"));
    let run = |line: &str| {
        let status = Command::new("sh").args(["-c", line]).arg(other.path()).status();
        assert!(status.unwrap().success());
    };
    run("mount -t tmpfs -o size=12m tmpfs $0");
    let store = Store::open_all(&[disk.join("one"), other.path().into()]).unwrap();
    let [one, _] = store.volumes() else { panic!("there are two disks") };
    let takes_files = || {
        store.volumes().iter().for_each(|volume| volume.probe().unwrap());
        let turns = [store.place(Use::Scratch), store.place(Use::Scratch), store.roomiest()];
        turns.iter().any(|volume| volume.root() == one.root())
    };
    assert!(takes_files());
    for id in (1..=2).map(BlobId) {
        let mut writer = BlobWriter::create(&store, id, None).unwrap();
        writer.append(b"old").and_then(|()| writer.commit()).unwrap();
        store.trash(vec![id])();
    }

    fs::create_dir(&fillers).unwrap();
    assert!((0..99).any(|name| fs::write(fillers.join(name.to_string()), "").is_err()));
    assert!(!takes_files() && store.free_bytes() < 12 << 20, "its bytes are of no use");
    for id in (3..=6).map(BlobId) {
        BlobWriter::create(&store, id, None).unwrap().commit().unwrap();
    }
    one.tend_trash(std::time::Duration::ZERO);
    assert_eq!(one.trashed().len(), 1, "the other disk has room");
    (0..5).for_each(|name| fs::remove_file(fillers.join(name.to_string())).unwrap());
    assert!(!takes_files(), "a few inodes would be gone at once");
    fs::remove_dir_all(fillers).unwrap();
    assert!(takes_files());

    // A quota stops a large file, and has room for small ones again once that is deleted.
    let quota = std::io::Error::from(rustix::io::Errno::DQUOT);
    one.note_failure(&format!("{}/run: {quota}", other.path().join("one").display()));
    assert!(takes_files());
    one.note_failure(&format!("{}/run: {quota}", one.scratch().display()));
    assert!(!takes_files());
    drop(store);
    run("umount $0");
    fs::remove_dir_all(disk.join("one")).unwrap();
}

/// The trash gives way, its oldest blob first: to new blobs, and to whoever else fills the disk.
fn fill_the_trash(disk: &Path) {
    let store = Store::open(&disk.join("store")).unwrap();
    for id in (10..15).map(BlobId) {
        store.check_room(4 << 20).unwrap();
        let mut writer = BlobWriter::create(&store, id, None).unwrap();
        writer.append(&vec![1; 4 << 20]).unwrap();
        writer.commit().unwrap();
        store.trash(vec![id])();
        store.volumes()[0].tend_trash(std::time::Duration::from_secs(60));
    }
    assert_eq!(store.trashed(), [12, 13, 14].map(BlobId));
    fs::write(disk.join("filler"), vec![1; 3 << 20]).unwrap();
    store.volumes()[0].tend_trash(std::time::Duration::ZERO);
    assert_eq!(store.trashed(), [13, 14].map(BlobId));
}

fn what_can_be_made_again_goes_before_the_trash(disk: &Path) {
    let (store, pileups) = (Store::open(&disk.join("store")).unwrap(), disk.join("pileups"));
    let own = pileups.clone();
    store.on_shortage(move |_, _| fs::remove_file(&own).is_ok());
    let shortages: [&dyn Fn(); 3] = [
        &|| store.volumes()[0].tend_trash(std::time::Duration::ZERO),
        &|| store.check_room(2 << 20).unwrap(),
        &|| drop(store.check_room(1 << 30).unwrap_err()),
    ];
    for shortage in shortages {
        fs::write(&pileups, vec![1; 4 << 20]).unwrap();
        shortage();
        assert_eq!((store.trashed(), pileups.exists()), ([13, 14].map(BlobId).into(), false));
    }
}

fn replace_a_damaged_copy_on_another_disk(disk: &Path) {
    let (large, id) = (tempfile::tempdir().unwrap(), BlobId(20));
    let write = |store: &Store| {
        let mut writer = BlobWriter::create(store, id, None)?;
        writer.append(&vec![1; 1 << 20]).and_then(|()| writer.commit())
    };
    let (_, hash) = write(&Store::open(&disk.join("other")).unwrap()).unwrap();
    fs::write(disk.join("other/blobs/20"), "damaged").unwrap();
    assert!(fs::write(disk.join("rest"), vec![1; 17 << 20]).is_err());
    let store = Store::open_all(&[disk.join("other"), large.path().into()]).unwrap();
    assert!(sluice_store::Blob::open(&store, id, hash).is_err());
    write(&store).unwrap();
    store.drop_replaced(&store.volumes()[0]);
    assert_eq!((store.blobs(), store.volumes()[0].damaged()), (vec![id], vec![]));
}
