//! What a store does when its disk, or the process before it, has let it down.

use proptest::prelude::*;
use sluice_protocol::{BlobId, ContentHash, Failure};
use sluice_store::checked::CHUNK_BYTES;
use sluice_store::{Blob, BlobWriter, Joiner, Remains, Scrub, Store};
use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use tempfile::TempDir;

const ID: BlobId = BlobId(7);
/// The size on disk of three chunks, with their hashes but without the trailer.
const THREE_CHUNKS: usize = 3 * (CHUNK_BYTES + 32);

struct Disk {
    store: Store,
    folder: TempDir,
    /// What a catalog would say of the blob that was last put.
    hash: Cell<ContentHash>,
}

fn content(bytes: usize) -> Vec<u8> {
    (0..bytes as u32).map(|at| (at.wrapping_mul(0x9e37_79b1) >> 24) as u8).collect()
}

impl Disk {
    fn new() -> Disk {
        let folder = TempDir::new().unwrap();
        Disk { store: Store::open(folder.path()).unwrap(), folder, hash: Cell::default() }
    }

    fn restart(self) -> Disk {
        drop(self.store);
        Disk {
            store: Store::open(self.folder.path()).unwrap(),
            folder: self.folder,
            hash: self.hash,
        }
    }

    fn put(&self, id: BlobId, bytes: &[u8]) {
        self.hash.set(ContentHash::of(bytes));
        let mut writer = BlobWriter::create(&self.store, id, Some(self.hash.get())).unwrap();
        bytes.chunks(7001).for_each(|piece| writer.append(piece).unwrap());
        assert_eq!(writer.commit().map(|(bytes, _)| bytes), Ok(bytes.len() as u64));
    }

    fn get(&self, id: BlobId) -> Result<Vec<u8>, Failure> {
        let mut blob = Blob::open(&self.store, id, self.hash.get())?;
        let mut bytes = vec![0; blob.bytes() as usize];
        blob.read_exact_at(0, &mut bytes).map(|()| bytes)
    }

    fn path(&self, id: BlobId) -> PathBuf {
        self.folder.path().join(format!("blobs/{id}"))
    }

    fn tamper(&self, id: BlobId, change: impl FnOnce(&mut Vec<u8>)) {
        let mut raw = fs::read(self.path(id)).unwrap();
        change(&mut raw);
        fs::write(self.path(id), raw).unwrap();
    }

    fn files(&self) -> usize {
        fs::read_dir(self.folder.path().join("blobs")).unwrap().count()
    }

    #[track_caller]
    fn assert_lost(&self, id: BlobId) {
        assert_eq!(self.get(id), Err(Failure::LostBlob(id)));
        assert!(!self.store.contains(id) && !self.path(id).exists());
    }
}

fn lengths() -> impl Strategy<Value = usize> {
    prop_oneof![
        0..600_000usize,
        (0..35usize, 0..2usize).prop_map(|(chunks, over)| chunks * CHUNK_BYTES + over)
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_range_reads_back(bytes in lengths(), ranges: Vec<(usize, usize)>) {
        let (disk, content) = (Disk::new(), content(bytes));
        disk.put(ID, &content);
        let mut blob = Blob::open(&disk.store, ID, disk.hash.get()).unwrap();
        for (start, length) in ranges {
            let start = start % (bytes + 1);
            let mut buffer = vec![0; length % (bytes - start + 1)];
            blob.read_exact_at(start as u64, &mut buffer).unwrap();
            prop_assert!(content[start..].starts_with(&buffer));
        }
        prop_assert!(disk.get(ID) == Ok(content));
    }

    #[test]
    fn any_flipped_bit_loses_the_blob(
        bytes in lengths(), at: usize, in_trailer: bool, bit in 0..8u8
    ) {
        let disk = Disk::new();
        disk.put(ID, &content(bytes));
        disk.tamper(ID, |raw| {
            let at = raw.len() - 1 - at % if in_trailer { 12 } else { raw.len() };
            raw[at] ^= 1u8 << bit;
        });
        disk.assert_lost(ID);
    }
}

#[test]
fn a_changed_length_loses_the_blob() {
    let disk = Disk::new();
    for length in
        [0, 5, CHUNK_BYTES, CHUNK_BYTES + 32 + 12, THREE_CHUNKS, THREE_CHUNKS + 11, 4 * CHUNK_BYTES]
    {
        disk.put(ID, &content(3 * CHUNK_BYTES));
        disk.tamper(ID, |raw| raw.resize(length, 0));
        disk.assert_lost(ID);
    }
}

#[test]
fn good_bytes_in_the_wrong_place_are_not_believed() {
    let disk = Disk::new();
    disk.put(ID, &content(2 * CHUNK_BYTES));
    fs::copy(disk.path(ID), disk.path(BlobId(8))).unwrap();
    disk.tamper(ID, |raw| raw[..2 * CHUNK_BYTES].rotate_left(CHUNK_BYTES));
    let disk = disk.restart();
    assert_eq!(disk.store.blobs(), [ID, BlobId(8)]);
    disk.assert_lost(ID);
    disk.assert_lost(BlobId(8));
}

#[test]
fn an_intact_blob_that_is_not_the_catalogs_is_moved_away_and_not_deleted() {
    let disk = Disk::new();
    disk.put(ID, b"old");
    disk.hash.set(ContentHash::of(b"new"));
    disk.assert_lost(ID);
    assert_eq!(fs::read_dir(disk.folder.path().join("mismatched")).unwrap().count(), 1);
}

#[test]
fn a_copy_that_does_not_match_its_hash_is_not_stored() {
    let disk = Disk::new();
    let mut writer = BlobWriter::create(&disk.store, ID, Some(ContentHash::of(b"new"))).unwrap();
    writer.append(b"old").unwrap();
    assert!(writer.commit().is_err() && disk.files() == 0);
}

#[test]
fn a_read_touches_only_its_own_chunks() {
    let disk = Disk::new();
    disk.put(ID, &content(3 * CHUNK_BYTES));
    disk.tamper(ID, |raw| [0, 2 * CHUNK_BYTES].into_iter().for_each(|at| raw[at] ^= 1));
    let mut blob = Blob::open(&disk.store, ID, disk.hash.get()).unwrap();
    assert_eq!(blob.read_exact_at(CHUNK_BYTES as u64, &mut [0; CHUNK_BYTES]), Ok(()));
    for _ in 0..2 {
        assert_eq!(blob.read_exact_at(0, &mut [0]), Err(Failure::LostBlob(ID)));
    }
}

#[test]
fn asking_for_too_much_does_not_cost_the_copy() {
    let disk = Disk::new();
    disk.put(ID, b"four");
    let read = Blob::open(&disk.store, ID, disk.hash.get()).unwrap().read_exact_at(0, &mut [0; 5]);
    assert!(matches!(read, Err(Failure::Disk(_))) && disk.store.contains(ID));
}

#[test]
fn a_crash_leaves_whole_blobs_and_nothing_else() {
    let disk = Disk::new();
    disk.put(ID, b"kept");
    let mut writer = BlobWriter::create(&disk.store, BlobId(8), None).unwrap();
    writer.append(&content(600_000)).unwrap();
    // A copy of the folder as it is now is what a killed process would leave.
    let folder = TempDir::new().unwrap();
    let copy = std::process::Command::new("cp")
        .arg("-rT")
        .args([disk.folder.path(), folder.path()])
        .status();
    assert!(copy.unwrap().success());
    let after = Disk { store: Store::open(folder.path()).unwrap(), folder, hash: Cell::default() };
    assert_eq!((disk.files(), after.files(), after.store.blobs()), (2, 1, vec![ID]));
    after.hash.set(disk.hash.get());
    assert_eq!(after.get(ID).unwrap(), b"kept");
    drop(writer);
    assert_eq!(disk.files(), 1);
}

#[test]
fn the_end_of_an_old_copy_spares_the_new_one() {
    let disk = Disk::new();
    disk.put(ID, b"bytes");
    let free_room = disk.store.delete(None, vec![(ID, None)]);
    assert_eq!(disk.get(ID), Err(Failure::LostBlob(ID)));
    disk.put(ID, b"bytes");
    free_room();
    disk.tamper(ID, |raw| raw[0] ^= 1);
    let mut damaged = Blob::open(&disk.store, ID, disk.hash.get()).unwrap();
    disk.put(ID, b"bytes");
    assert!(matches!(damaged.read_exact_at(0, &mut [0]), Err(Failure::Disk(_))));
    assert_eq!(disk.get(ID).unwrap(), b"bytes");
    disk.store.delete(None, vec![(ID, None)])();
    assert_eq!(disk.files(), 0);
}

#[test]
fn a_scrub_finds_what_nobody_reads() {
    let disk = Disk::new();
    (1..=5).for_each(|id| disk.put(BlobId(id), &content(300_000)));
    disk.tamper(BlobId(2), |raw| raw[299_000] ^= 1);
    fs::remove_file(disk.path(BlobId(5))).unwrap();
    let (mut scrub, mut lost, mut steps) = (Scrub::new(&disk.store), Vec::new(), 0);
    while !scrub.is_done() {
        lost.extend(scrub.step(100_000));
        steps += 1;
    }
    assert!(steps >= 8, "1.2 MB were read in {steps} steps");
    assert_eq!(lost, [2, 5].map(BlobId));
    assert_eq!(disk.store.blobs(), [1, 3, 4].map(BlobId));
}

#[test]
fn a_copy_that_fails_a_read_is_kept_and_counts_again_once_it_reads_well() {
    let mut disk = Disk::new();
    let aside = disk.folder.path().join(format!("damaged/{ID}"));
    disk.put(ID, b"bytes");
    let sound = fs::read(disk.path(ID)).unwrap();
    disk.tamper(ID, |raw| raw[0] ^= 1);
    disk.assert_lost(ID);
    disk = disk.restart();
    disk.store.read_again(ID);
    assert_eq!((disk.store.blobs(), disk.store.damaged()), (vec![], vec![ID]));

    fs::write(&aside, sound).unwrap();
    disk.store.read_again(ID);
    disk.store.drop_damaged(&[ID]);
    assert_eq!(disk.get(ID).unwrap(), b"bytes");

    let ends: [fn(&Disk); 3] = [
        |disk| disk.store.drop_damaged(&[ID]),
        |disk| disk.store.delete(None, vec![(ID, None)])(),
        |disk| disk.put(ID, b"bytes"),
    ];
    for end in ends {
        disk.put(ID, b"bytes");
        disk.tamper(ID, |raw| raw[0] ^= 1);
        disk.assert_lost(ID);
        assert!(aside.exists());
        end(&disk);
        assert!(!aside.exists() && disk.store.damaged().is_empty());
    }
}

#[test]
fn a_copy_that_cannot_be_opened_is_not_listed_whatever_the_error() {
    let disk = Disk::new();
    disk.put(ID, b"bytes");
    fs::remove_file(disk.path(ID)).unwrap();
    std::os::unix::fs::symlink(disk.path(ID), disk.path(ID)).unwrap();
    disk.assert_lost(ID);
}

#[test]
fn a_folder_has_one_process_and_one_cluster() {
    let disk = Disk::new();
    assert!(
        Store::open(disk.folder.path())
            .is_err_and(|error| error.to_string().contains("another worker"))
    );
    assert_eq!(disk.store.cluster(), None);
    disk.store.join(42).unwrap();
    let disk = disk.restart();
    assert_eq!(disk.store.cluster(), Some(42));
    assert!(disk.store.join(42).is_ok() && disk.store.join(43).is_err());
}

#[test]
fn the_membership_is_made_durable_before_the_first_blob_even_after_a_restart() {
    for is_restarted in [false, true] {
        let disk = Disk::new();
        disk.store.join(42).unwrap();
        let disk = if is_restarted { disk.restart() } else { disk };
        // The mark is written again when it is synced, so its return shows that sync.
        let mut paths = fs::read_dir(disk.folder.path()).unwrap().map(|it| it.unwrap().path());
        let mark =
            paths.find(|it| it.to_string_lossy().ends_with(&format!("{:032x}", 42))).unwrap();
        fs::remove_file(&mark).unwrap();
        disk.put(ID, b"word");
        assert!(mark.exists());
    }
}

/// Stores a blob of four chunks, damages it, and has that found.
fn damaged_by(change: impl FnOnce(&mut Vec<u8>)) -> Disk {
    let disk = Disk::new();
    disk.put(ID, &content(JOINED));
    disk.tamper(ID, change);
    disk.assert_lost(ID);
    disk
}

const JOINED: usize = 3 * CHUNK_BYTES + 5;

fn join(from: &Disk, to: &Disk) -> Result<(), Failure> {
    let mut sent = vec![0; JOINED + 4 * 32];
    let remains = Remains::open(&from.store, ID, JOINED as u64)?;
    (0..).step_by(7001).zip(sent.chunks_mut(7001)).for_each(|(at, it)| remains.read_at(at, it));
    to.hash.set(from.hash.get());
    let mut joiner = Joiner::create(&to.store, ID, JOINED as u64, to.hash.get())?;
    sent.chunks(5003).try_for_each(|piece| joiner.append(piece))?;
    joiner.commit()
}

fn flip(places: &[usize]) -> impl FnOnce(&mut Vec<u8>) {
    move |raw| places.iter().for_each(|at| raw[*at] ^= 1)
}

#[test]
fn copies_that_are_damaged_in_different_places_are_joined() {
    let (hash_of, last) = (|chunk: usize| JOINED + 32 * chunk, JOINED - 1);
    let pairs = [
        (damaged_by(flip(&[0, last])), damaged_by(flip(&[CHUNK_BYTES]))),
        (damaged_by(flip(&[0, hash_of(1)])), damaged_by(flip(&[CHUNK_BYTES, hash_of(0)]))),
        (damaged_by(|raw| raw.truncate(CHUNK_BYTES + 9)), damaged_by(flip(&[0, hash_of(2)]))),
        (damaged_by(flip(&[0, hash_of(2)])), damaged_by(|raw| raw.truncate(CHUNK_BYTES + 9))),
        (damaged_by(|raw| raw.truncate(JOINED)), Disk::new()),
    ];
    for (from, to) in pairs {
        assert_eq!(join(&from, &to), Ok(()));
        assert!(to.store.damaged().is_empty());
        assert!(to.restart().get(ID) == Ok(content(JOINED)));
    }
}

#[test]
fn a_join_that_fails_harms_no_copy_and_a_third_can_complete_it() {
    let chunks = [0, CHUNK_BYTES, 2 * CHUNK_BYTES];
    let [one, other, third] =
        [[0, 1], [0, 2], [1, 2]].map(|bad| damaged_by(flip(&bad.map(|it| chunks[it]))));
    let own = || fs::read(other.folder.path().join("damaged/7")).unwrap();
    let before = own();
    assert!(join(&one, &other).is_err() && !other.store.contains(ID) && own() == before);
    let other = other.restart();
    assert_eq!(join(&third, &other), Ok(()));
    assert!(other.get(ID) == Ok(content(JOINED)));
    assert_eq!(fs::read_dir(other.folder.path().join("damaged")).unwrap().count(), 0);
}

#[test]
fn a_copy_with_all_of_its_content_and_a_damaged_hash_prevails_over_noise() {
    for chunk in 0..4 {
        let noise = damaged_by(|raw| raw.iter_mut().for_each(|byte| *byte ^= 0x5a));
        let sound = damaged_by(flip(&[JOINED + 32 * chunk]));
        assert_eq!(join(&noise, &sound), Ok(()));
        assert!(sound.restart().get(ID) == Ok(content(JOINED)));
    }
}

#[test]
fn what_a_failed_join_has_left_goes_when_the_copy_reads_well_again() {
    let [one, other] = [(); 2].map(|()| damaged_by(flip(&[0])));
    assert!(join(&one, &other).is_err());
    let folder = other.folder.path().join("damaged");
    let mut raw = fs::read(folder.join("7")).unwrap();
    flip(&[0])(&mut raw);
    fs::write(folder.join("7"), raw).unwrap();
    other.store.read_again(ID);
    assert!(other.get(ID) == Ok(content(JOINED)));
    assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
}

impl Disk {
    fn files_in(&self, folder: &str) -> usize {
        let entries = fs::read_dir(self.folder.path().join(folder)).into_iter().flatten();
        let is_blob = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().starts_with('7');
        entries.flatten().filter(is_blob).count()
    }
}

#[test]
fn a_blob_comes_back_from_the_trash_only_if_it_is_sound_and_has_the_right_hash() {
    let disk = Disk::new();
    disk.put(ID, b"rotten");
    let rotten = disk.hash.get();
    disk.tamper(ID, |raw| raw[0] ^= 1);
    disk.store.trash(vec![ID])();
    disk.put(ID, b"wanted");
    disk.store.trash(vec![ID])();
    let disk = disk.restart();
    assert_eq!((disk.store.blobs(), disk.store.trashed()), (vec![], vec![ID]));
    disk.store.recover(vec![(ID, rotten), (ID, ContentHash::of(b"other"))])();
    assert_eq!(disk.store.blobs(), []);
    disk.store.recover(vec![(ID, disk.hash.get())])();
    assert_eq!(disk.restart().get(ID).unwrap(), b"wanted");
}

#[test]
fn orders_about_the_trash_take_effect_in_the_order_in_which_they_came() {
    let disk = Disk::new();
    disk.put(ID, b"wanted");
    let (trash, recover) =
        (disk.store.trash(vec![ID]), disk.store.recover(vec![(ID, disk.hash.get())]));
    assert_eq!(disk.store.trashed(), [ID]);
    recover();
    trash();
    assert_eq!((disk.get(ID).unwrap(), disk.store.trashed()), (b"wanted".to_vec(), vec![]));
}

#[test]
fn a_removal_reaches_the_trash_and_spares_another_blob_with_its_id() {
    for is_trashed in [false, true] {
        let disk = Disk::new();
        disk.put(ID, b"removed");
        let removed = disk.hash.get();
        disk.store.trash(vec![ID])();
        disk.put(ID, b"another");
        is_trashed.then(|| disk.store.trash(vec![ID])());
        disk.store.delete(None, vec![(ID, Some(removed))])();
        assert_eq!(["blobs", "trash", "mismatched"].map(|name| disk.files_in(name)), [0, 0, 1]);
        assert_eq!((disk.store.trashed(), disk.store.trash_bytes()), (vec![], 0));
    }
}

#[test]
fn the_trash_keeps_a_blob_for_seven_days_of_running_across_restarts() {
    let (mut disk, day) = (Disk::new(), sluice_protocol::KEEP_TRASH / 7);
    disk.put(ID, b"expired");
    disk.store.trash(vec![ID])();
    for _ in 0..7 {
        disk.store.volumes()[0].tend_trash(day);
        disk = disk.restart();
    }
    assert_eq!(disk.store.trashed(), [ID]);
    disk.store.volumes()[0].tend_trash(day / 24);
    assert_eq!((disk.store.trashed(), disk.files_in("trash")), (vec![], 0));
}
