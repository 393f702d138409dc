//! The blobs on all of a worker's disks.
//!
//! Each disk is a whole [`Volume`], which knows nothing of the others. So none is the first, any can be
//! lost or added, and nothing says where a blob lies but the disk that has it. New files go to the sound
//! disks in turn. The last sound disk is never given up, so a store of one is just that volume.

use crate::health::Measure;
use crate::labels::Expected;
use crate::volume::lock;
use crate::{Health, Volume};
use sluice_protocol::{BlobId, ContentHash, Failure, IdMap, LabelledIds, OwnerId};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// A disk takes its turn while it has this much room, or half as much as the roomiest.
const AMPLE_BYTES: u64 = 128 << 30;

/// The blobs in some folders. Clones share it.
#[derive(Clone)]
pub struct Store(Arc<Volumes>);

struct Volumes {
    all: Vec<Volume>,
    /// The folders that could not be opened.
    unopened: usize,
    turns: [AtomicUsize; 2],
    /// How often a disk has failed or returned. Held while one does.
    changes: Mutex<u64>,
    expected: Mutex<Expected>,
}

/// What a new file is for. Each kind goes round the disks by itself.
#[derive(Clone, Copy)]
pub enum Use {
    /// A blob.
    Blob,
    /// Any other.
    Scratch,
}

impl Store {
    /// Takes one folder for this process.
    pub fn open(path: &Path) -> io::Result<Store> {
        Ok(Store::of(vec![Volume::open(path)?], 0))
    }

    /// Takes these folders, but for those whose disks fail. It refuses what looks like a mistake: a folder
    /// that is in use, or has a stranger's files, and folders that overlap or belong to different clusters.
    pub fn open_all(paths: &[PathBuf]) -> io::Result<Store> {
        let at = |path: &Path, why: &dyn std::fmt::Display| {
            io::Error::other(format!("cannot use {}: {why}", path.display()))
        };
        let (mut all, mut failures) = (Vec::<Volume>::new(), Vec::new());
        for path in paths {
            let real = std::fs::create_dir_all(path).and_then(|()| path.canonicalize());
            let opened = real.and_then(|real| {
                let overlaps = |root: &&Path| root.starts_with(&real) || real.starts_with(root);
                match all.iter().map(Volume::root).find(overlaps) {
                    Some(other) => Err(io::Error::other(format!(
                        "it overlaps {}; give one folder on each disk",
                        other.display()
                    ))),
                    None => Volume::open(&real),
                }
            });
            match opened {
                Ok(volume) => all.push(volume),
                Err(error) if error.raw_os_error().is_some() => failures.push(at(path, &error)),
                Err(refusal) => return Err(at(path, &refusal)),
            }
        }
        if all.is_empty() {
            return Err(failures
                .into_iter()
                .next()
                .unwrap_or_else(|| io::Error::other("no folder is given")));
        }
        failures.iter().for_each(|error| tracing::error!(%error, "going on without a disk"));
        let store = Store::of(all, failures.len());
        let mut members = store.volumes().iter().filter(|volume| volume.cluster().is_some());
        if let Some(first) = members.next()
            && let Some(other) = members.find(|other| other.cluster() != first.cluster())
        {
            let why =
                format!("{} belongs to another cluster; empty one of them", first.root().display());
            return Err(at(other.root(), &why));
        }
        Ok(store)
    }

    fn of(all: Vec<Volume>, unopened: usize) -> Store {
        all.iter().for_each(Volume::measure);
        Store(Arc::new(Volumes {
            all,
            unopened,
            turns: Default::default(),
            changes: Mutex::new(0),
            expected: Mutex::default(),
        }))
    }

    /// The disks that were opened, in their order.
    pub fn volumes(&self) -> &[Volume] {
        &self.0.all
    }

    /// Those that take new files. There is at least one.
    pub fn sound(&self) -> Vec<&Volume> {
        let _steady = lock(&self.0.changes);
        self.volumes().iter().filter(|volume| volume.health() == Health::Sound).collect()
    }

    fn answering(&self) -> impl Iterator<Item = &Volume> {
        self.volumes().iter().filter(|volume| volume.health() != Health::Hung)
    }

    /// How many of the folders that were given have failed.
    pub fn failed_disks(&self) -> usize {
        let working = self.working().filter(|volume| !volume.0.refuses_unlinks.load(Relaxed));
        self.0.unopened + self.volumes().len() - working.count()
    }

    fn working(&self) -> impl Iterator<Item = &Volume> {
        self.sound().into_iter().filter(|volume| !volume.0.is_last_resort.load(Relaxed))
    }

    /// Grows whenever a disk fails or returns.
    pub fn changes(&self) -> u64 {
        *lock(&self.0.changes)
    }

    /// Notes what has become of a disk. The last sound one stays in use whatever is said of it, but it
    /// counts as failed, and its blobs must be read again like any other's. Returns whether anything has
    /// changed, which is not [announced](Store::on_change).
    pub fn set_health(&self, volume: &Volume, found: Health) -> bool {
        let mut changes = lock(&self.0.changes);
        let is_other =
            |other: &Volume| other.root() != volume.root() && other.health() == Health::Sound;
        let is_last_resort = found != Health::Sound && !self.volumes().iter().any(is_other);
        let health = if is_last_resort { Health::Sound } else { found };
        let before = (
            std::mem::replace(&mut *lock(&volume.0.health), health),
            volume.0.is_last_resort.swap(is_last_resort, Relaxed),
        );
        if before == (health, is_last_resort) {
            return false;
        }
        if found != Health::Sound {
            volume.doubt_blobs();
        }
        *changes += 1;
        true
    }

    /// The disk whose turn it is to take a file.
    pub fn place(&self, purpose: Use) -> &Volume {
        let roomy = self.roomy(room_on);
        roomy[self.0.turns[purpose as usize].fetch_add(1, Relaxed) % roomy.len()]
    }

    /// Whether a disk was taking its turns when all were last [probed](Volume::probe).
    pub fn takes_turns(&self, volume: &Volume) -> bool {
        let last_room = |volume: &Volume| {
            let free_bytes = lock(&volume.0.last_measure).free_bytes;
            free_bytes.saturating_add(volume.trash_bytes())
        };
        self.roomy(last_room).iter().any(|roomy| roomy.root() == volume.root())
    }

    /// The sound disks, each with its room. One that [stands back](Volume::stands_back) is left out if any other has some.
    fn rooms(&self, room_on: fn(&Volume) -> u64) -> Vec<(u64, &Volume)> {
        let sound = self.sound();
        if let [only] = sound[..] {
            return vec![(0, only)];
        }
        let (back, mut front): (Vec<_>, Vec<_>) = sound
            .into_iter()
            .map(|volume| (room_on(volume), volume))
            .partition(|(_, volume)| volume.stands_back());
        if front.iter().all(|(room, _)| *room == 0) {
            front.extend(back);
        }
        front
    }

    fn roomy(&self, room_on: fn(&Volume) -> u64) -> Vec<&Volume> {
        let mut rooms = self.rooms(room_on);
        let most = rooms.iter().map(|(room, _)| *room).max().unwrap_or(0);
        rooms.retain(|(room, _)| *room >= AMPLE_BYTES.min(most / 2));
        rooms.into_iter().map(|(_, volume)| volume).collect()
    }

    /// The disk for a new copy of a blob. It replaces any that is there, unless that disk is nearly full.
    pub(crate) fn place_blob(&self, id: BlobId) -> &Volume {
        let earlier = self
            .roomy(room_on)
            .into_iter()
            .find(|volume| volume.contains(id) || volume.has_damaged(id));
        earlier.unwrap_or_else(|| self.place(Use::Blob))
    }

    /// The sound disk that has the most room.
    pub fn roomiest(&self) -> &Volume {
        let rooms = self.rooms(room_on).into_iter().rev();
        rooms.max_by_key(|(room, _)| *room).expect("the last is never given up").1
    }

    /// The cluster that these blobs belong to. Their ids mean nothing in any other.
    pub fn cluster(&self) -> Option<u128> {
        self.volumes().iter().find_map(Volume::cluster)
    }

    /// Whether every sound disk belongs to this cluster.
    pub fn has_joined(&self, cluster: u128) -> bool {
        self.sound().iter().all(|volume| volume.cluster() == Some(cluster))
    }

    /// Has the sound disks [join](Volume::join) a cluster, unless any disk belongs to another.
    pub fn join(&self, cluster: u128) -> io::Result<()> {
        let members = self.volumes().iter().filter(|volume| volume.cluster().is_some());
        members.chain(self.sound()).try_for_each(|volume| volume.join(cluster))
    }

    /// Makes the membership durable, unless it is already.
    pub fn sync_membership(&self) -> io::Result<()> {
        self.sound().into_iter().try_for_each(Volume::sync_membership)
    }

    /// A folder for files that need not outlive the process. The next call may give another.
    pub fn scratch(&self) -> &Path {
        self.roomiest().scratch()
    }

    /// The room left for blobs and scratch files.
    pub fn free_bytes(&self) -> u64 {
        self.sum(Volume::free_bytes, |last| last.free_bytes)
    }

    /// The size of the disks.
    pub fn disk_bytes(&self) -> u64 {
        self.sum(Volume::disk_bytes, |last| last.disk_bytes)
    }

    /// Folders that share a file system count once. Of several disks none is asked, since one that hangs would
    /// stop the caller: each counts as it was last [probed](Volume::probe).
    fn sum(&self, ask: fn(&Volume) -> u64, recall: fn(Measure) -> u64) -> u64 {
        if let [only] = self.volumes() {
            return ask(only);
        }
        let bytes = |volume: &Volume| recall(*lock(&volume.0.last_measure));
        let mut devices = BTreeSet::new();
        let distinct =
            self.sound().into_iter().filter(|volume| devices.insert(volume.0.folder.device));
        distinct.map(bytes).fold(0, u64::saturating_add)
    }

    /// The room that the trash takes, which it gives up when nothing else is left to go.
    pub fn trash_bytes(&self) -> u64 {
        self.sound().into_iter().map(Volume::trash_bytes).sum()
    }

    /// Fails unless some disk [has room](Volume::check_room) for so many bytes.
    pub fn check_room(&self, bytes: u64) -> Result<(), Failure> {
        self.roomiest().check_room(bytes)
    }

    /// See [`Volume::on_shortage`].
    pub fn on_shortage(
        &self,
        make_room: impl Fn(&Volume, u64) -> bool + Clone + Send + Sync + 'static,
    ) {
        self.volumes().iter().for_each(|volume| volume.on_shortage(make_room.clone()));
    }

    /// See [`Volume::on_change`].
    pub fn on_change(&self, tell: impl Fn(BlobId) + Clone + Send + Sync + 'static) {
        self.volumes().iter().for_each(|volume| volume.on_change(tell.clone()));
    }

    /// The durable blobs, ascending.
    pub fn blobs(&self) -> Vec<BlobId> {
        self.union(Volume::blobs)
    }

    /// The blobs whose only copies have failed a read or lie on a disk that has failed, ascending.
    pub fn damaged(&self) -> Vec<BlobId> {
        self.union(Volume::damaged).into_iter().filter(|id| !self.contains(*id)).collect()
    }

    /// The blobs in the trash, ascending.
    pub fn trashed(&self) -> Vec<BlobId> {
        self.union(Volume::trashed)
    }

    /// Has every blob with one of these ids get this label, when it is stored.
    pub fn expect(&self, labelled: LabelledIds) {
        lock(&self.0.expected).note(labelled);
    }

    pub(crate) fn label_for(&self, id: BlobId) -> Option<LabelledIds> {
        lock(&self.0.expected).of(id)
    }

    /// The [labels](Volume::labels) on all disks.
    pub fn labels(&self) -> Vec<LabelledIds> {
        let mut all = IdMap::default();
        for LabelledIds { ids, label } in self.volumes().iter().flat_map(Volume::labels) {
            all.set(ids, label);
        }
        all.iter().map(|(ids, label)| LabelledIds { ids, label: label.clone() }).collect()
    }

    fn union(&self, list: fn(&Volume) -> Vec<BlobId>) -> Vec<BlobId> {
        let mut all = Vec::from_iter(self.volumes().iter().flat_map(list));
        all.sort();
        all.dedup();
        all
    }

    /// Whether this blob is here and durable.
    pub fn contains(&self, id: BlobId) -> bool {
        self.holders(id).next().is_some()
    }

    /// A disk that returns may have a blob that has since been copied to another.
    pub(crate) fn holders(&self, id: BlobId) -> impl Iterator<Item = &Volume> {
        self.volumes().iter().filter(move |volume| volume.contains(id))
    }

    /// The disks that may have something of a blob, in whatever state.
    pub(crate) fn with_remains_of(&self, id: BlobId) -> Vec<&Volume> {
        let mut all = Vec::from_iter(self.answering());
        all.sort_by_key(|volume| (volume.health() != Health::Sound, !volume.has_damaged(id)));
        all
    }

    /// Where a blob lies, in the format of [`checked`](crate::checked) with its id as the label.
    pub fn path(&self, id: BlobId) -> PathBuf {
        self.holders(id).next().unwrap_or_else(|| self.sound()[0]).path(id)
    }

    pub(crate) fn first_from(&self, id: BlobId) -> Option<BlobId> {
        self.volumes().iter().filter_map(|volume| volume.first_from(id)).min()
    }

    /// See [`Volume::delete`].
    #[must_use = "the files stay until this is called"]
    pub fn delete(
        &self,
        owner: Option<OwnerId>,
        blobs: Vec<(BlobId, Option<ContentHash>)>,
    ) -> impl FnOnce() + Send + use<> {
        in_a_row(self.answering().map(|volume| volume.delete(owner, blobs.clone())).collect())
    }

    /// See [`Volume::trash`].
    #[must_use = "the files stay until this is called"]
    pub fn trash(&self, ids: Vec<BlobId>) -> impl FnOnce() + Send + use<> {
        in_a_row(self.answering().map(|volume| volume.trash(ids.clone())).collect())
    }

    /// See [`Volume::recover`].
    #[must_use = "nothing happens until this is called"]
    pub fn recover(&self, blobs: Vec<(BlobId, ContentHash)>) -> impl FnOnce() + Send + use<> {
        in_a_row(self.sound().iter().map(|volume| volume.recover(blobs.clone())).collect())
    }

    /// See [`Volume::drop_damaged`].
    pub fn drop_damaged(&self, ids: &[BlobId]) {
        self.answering().for_each(|volume| volume.drop_damaged(ids));
    }

    /// Deletes those of a disk's damaged copies that a copy on another disk has replaced.
    pub fn drop_replaced(&self, volume: &Volume) {
        let replaced = volume.damaged().into_iter().filter(|id| self.contains(*id));
        volume.drop_damaged(&Vec::from_iter(replaced));
    }

    /// Whether a disk that has not failed has a damaged copy of this blob.
    pub fn is_damaged_on_a_sound_disk(&self, id: BlobId) -> bool {
        self.working().any(|volume| volume.has_damaged(id))
    }

    /// Has the damaged copies of a blob [read again](Volume::read_again), until one is sound.
    pub fn read_again(&self, id: BlobId) {
        let unread = self.answering().filter(|volume| volume.has_damaged(id) && !self.contains(id));
        unread.for_each(|volume| volume.read_again(id));
    }

    /// See [`Volume::time_reads`].
    pub fn time_reads(&self, limit_s: u32) {
        self.volumes().iter().for_each(|volume| volume.time_reads(limit_s));
    }

    /// Whether a disk has yet to answer a read of this blob.
    pub fn is_being_read(&self, id: BlobId) -> bool {
        self.volumes().iter().any(|volume| volume.is_being_read(id))
    }
}

fn room_on(volume: &Volume) -> u64 {
    volume.free_bytes().saturating_add(volume.trash_bytes())
}

fn in_a_row<Call: FnOnce()>(calls: Vec<Call>) -> impl FnOnce() {
    move || calls.into_iter().for_each(|call| call())
}
