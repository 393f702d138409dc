//! Which copies of a store's blobs count, and that they are protected as plain blobs are.

use super::rig::{BLOB_BYTES, Rig};
use sluice_catalog::{Change, RosterChange};
use sluice_protocol::{
    BlobId, Block, ContentHash, Copies, DataFile, Dataset, Location, Setting, StoreRoom,
};
use sluice_slots::NodeId;

impl Rig {
    fn store_blobs(&self) -> Vec<BlobId> {
        self.store().batches().iter().flat_map(|batch| &batch.blobs).map(|part| part.blob).collect()
    }

    /// The fewest sound copies that any blob of the store has on the workers that are up.
    fn fewest_sound_copies(&self) -> usize {
        let copies = |blob| {
            let up = self.workers.iter().filter(|worker| worker.is_up);
            up.filter(|worker| worker.blobs.contains(&blob) && !worker.rotten.contains(&blob))
                .count()
        };
        self.store_blobs().into_iter().map(copies).min().unwrap()
    }

    /// Puts an upload of so many blocks on all workers but the last.
    fn upload(&mut self, blocks: u64) {
        let holders = 0..self.workers.len() - 1;
        let names = Vec::from_iter(holders.clone().map(|index| format!("w{index}")));
        let blobs = Vec::from_iter((0..blocks).map(|_| BlobId(self.cluster.fresh_id())));
        let file = |blob: &BlobId| {
            let (hash, holders) = (ContentHash::default(), names.clone());
            let block = Block { blob: *blob, hash, range: 0..BLOB_BYTES, holders };
            DataFile::new(blob.to_string(), BLOB_BYTES, None, Location::Blocks(vec![block]))
        };
        let files = blobs.iter().map(file).collect();
        let dataset = Dataset { name: "upload".into(), files, copies: Copies::Default }.into();
        let (owner, token, absences) = Default::default();
        self.change(Change::Add { dataset, owner, token, absences });
        for index in holders {
            self.workers[index].blobs.extend(&blobs);
            self.start(index);
        }
    }
}

#[test]
fn a_copy_on_a_compute_only_worker_counts_for_no_commit_and_no_listing() {
    let mut rig = Rig::filled(3, 3);
    rig.stop(2);
    rig.change(Change::WorkersGone(vec!["w2".into()]));
    rig.change(Change::Roster(RosterChange::Forget("w2".into())));
    rig.workers[2].is_compute_only = true;
    rig.start(2);
    rig.stop(1);
    let short = rig.cluster.short_of_copies(rig.store(), rig.store().held()).count();
    assert_eq!((short, rig.status().copies), (rig.store_blobs().len(), 1));

    rig.stop(0);
    rig.wait(10);
    assert_eq!(rig.status().copies, 0);
    assert!(rig.cluster.unreadable_members(rig.store()).is_empty(), "it can still be read there");
}

#[test]
fn a_third_copy_is_given_up_only_once_the_other_two_have_been_read() {
    let one_copy = 3 * super::RANGES as u64 * BLOB_BYTES;
    let too_little_room = Setting::StoreRoom(StoreRoom::Bytes(one_copy * 5 / 2));
    for setting in [too_little_room, Setting::StoreCopies(Copies::Exactly(2))] {
        let mut rig = Rig::filled(3, 3);
        rig.workers[0].rotten = rig.workers[0].blobs.clone();
        rig.change(Change::Configure(setting));
        for _ in 0..400 {
            rig.step();
            assert!(rig.fewest_sound_copies() >= 2);
        }
        rig.settles_at(2);
    }
}

#[test]
fn third_copies_of_an_upload_give_way_to_a_ranges_second() {
    let mut rig = Rig::filled(4, 4);
    rig.change(Change::Configure(Setting::StoreCopies(Copies::Exactly(2))));
    rig.settles_at(2);
    rig.upload(1000);
    rig.wait(10);
    for worker in &mut rig.workers {
        worker.disk_bytes = BLOB_BYTES * worker.blobs.len() as u64;
    }
    rig.stop(3);
    assert_eq!(rig.fewest_sound_copies(), 1);
    rig.wait(90);
    assert_eq!(rig.fewest_sound_copies(), 2);
    assert!(rig.cluster.replicas.catalog_blobs().all(|blob| rig.cluster.is_confirmable(blob)));
}

#[test]
fn no_leader_calls_a_worker_drained_whose_absent_disk_has_the_last_copies() {
    let mut rig = Rig::new(2, 2, 4);
    rig.append("first");
    rig.wait(10);
    let absent_disk = std::mem::take(&mut rig.workers[0].blobs);
    rig.workers[1].blobs.clear();
    (0..2).for_each(|index| rig.start(index));
    rig.add_worker(0);
    rig.change(Change::Configure(Setting::Drain("w0".into(), true)));
    let is_drained = |rig: &mut Rig| {
        for _ in 0..400 {
            rig.step();
            rig.cluster.prove_drains();
        }
        let worker: NodeId = rig.cluster.worker_named("w0");
        rig.cluster.is_drained_of_data(worker)
    };
    for leader in 0..3 {
        assert!(!is_drained(&mut rig), "leader {leader}");
        rig.elect(rig.cluster.meta.clone(), false);
    }
    rig.workers[0].blobs = absent_disk;
    rig.start(0);
    assert!(is_drained(&mut rig));
    rig.stop(0);
    rig.wait(40);
    rig.start(1);
    rig.wait(40);
    assert_eq!(rig.fewest_sound_copies(), 2);
}
