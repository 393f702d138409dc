//! The blobs on one disk. Questions about it are answered from memory, so they never wait for the disk.

use crate::folder::{Folder, sync_folder};
use crate::health::{Health, Measure};
use crate::labels::Labels;
use crate::trash::Trash;
use crate::unlinks::OwedUnlink;
use sluice_protocol::{BlobId, ContentHash, Failure};
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, ThreadId};
use std::time::Instant;
use std::{fmt, fs};
use tempfile::TempPath;

pub(crate) const TEMPORARY_PREFIX: &str = "tmp-";
pub(crate) const FULL: &str = "the disk is full; remove data sets or add workers";

/// The part of a [`Store`](crate::Store) that lies in one folder. Clones share it.
#[derive(Clone)]
pub struct Volume(pub(crate) Arc<Shared>);

type MakeRoom = dyn Fn(&Volume, u64) -> bool + Send + Sync;

pub(crate) struct Shared {
    pub folder: Folder,
    pub trash: Trash,
    pub labels: Mutex<Labels>,
    pub owed_unlinks: Mutex<Vec<OwedUnlink>>,
    pub refuses_unlinks: AtomicBool,
    pub health: Mutex<Health>,
    /// Whether it has failed, and is in use only because there is no other.
    pub is_last_resort: AtomicBool,
    pub last_measure: Mutex<Measure>,
    /// When a write was last refused for want of room.
    pub refused_at: Mutex<Option<Instant>>,
    cluster: OnceLock<u128>,
    /// How often the marks or the folders have been made, and how many of those times are synced.
    layouts: AtomicU64,
    synced_layouts: AtomicU64,
    /// The durable blobs. Never held while the disk is touched.
    pub index: Mutex<BTreeSet<BlobId>>,
    /// The blobs that have [failed a read](crate::damaged). The same holds for this lock.
    pub damaged: Mutex<BTreeSet<BlobId>>,
    pub on_change: OnceLock<Box<dyn Fn(BlobId) + Send + Sync>>,
    /// Blobs that have their name but are not yet durable. Held for every rename and unlink, so
    /// that deleting an old copy cannot take a new one with it.
    pub publishing: Mutex<Vec<BlobId>>,
    /// Whoever has a temporary file among the blobs holds a clone of this.
    pub drafting: Arc<()>,
    make_room: OnceLock<Box<MakeRoom>>,
    /// The blob that each thread is reading, and for how many seconds it has waited.
    pub reads: Mutex<HashMap<ThreadId, (BlobId, u32)>>,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Volume {
    /// Takes the folder for this process, and clears away the blobs that an earlier one left
    /// unfinished.
    pub fn open(path: &Path) -> io::Result<Volume> {
        let folder = Folder::claim(path)?;
        let mut index = BTreeSet::new();
        for entry in fs::read_dir(&folder.blobs)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Ok(id) = name.parse() {
                index.insert(BlobId(id));
            } else if name.starts_with(TEMPORARY_PREFIX) {
                fs::remove_file(entry.path())?;
            }
        }
        if !index.is_empty() {
            // The last process may have died between naming a blob and syncing the name.
            sync_folder(&folder.blobs)?;
        }
        let cluster = folder.cluster()?.map_or_else(OnceLock::new, OnceLock::from);
        // The last process may have died before it had synced the mark, but then it named no blob.
        let layouts = AtomicU64::new(index.is_empty().into());
        let volume = Volume(Arc::new(Shared {
            damaged: Mutex::default(),
            on_change: OnceLock::new(),
            folder,
            trash: Trash::default(),
            labels: Mutex::default(),
            owed_unlinks: Mutex::default(),
            refuses_unlinks: AtomicBool::new(false),
            health: Mutex::new(Health::Sound),
            is_last_resort: AtomicBool::new(false),
            last_measure: Mutex::default(),
            refused_at: Mutex::default(),
            cluster,
            layouts,
            synced_layouts: AtomicU64::new(0),
            index: Mutex::new(index),
            publishing: Mutex::default(),
            drafting: Arc::default(),
            make_room: OnceLock::new(),
            reads: Mutex::default(),
        }));
        volume.list_damaged()?;
        volume.list_trash()?;
        volume.list_labels()?;
        Ok(volume)
    }

    /// Whether the disk has yet to answer a read of this blob.
    pub fn is_being_read(&self, id: BlobId) -> bool {
        lock(&self.0.reads).values().any(|read| read.0 == id)
    }

    /// Runs `read`, which is [timed](Volume::time_reads) meanwhile.
    pub(crate) fn reading<T>(&self, id: BlobId, read: impl FnOnce() -> T) -> T {
        let reader = thread::current().id();
        lock(&self.0.reads).insert(reader, (id, 0));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(read));
        lock(&self.0.reads).remove(&reader);
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// The cluster that these blobs belong to. Their ids mean nothing in any other.
    pub fn cluster(&self) -> Option<u128> {
        self.0.cluster.get().copied()
    }

    /// Binds the folder to a cluster for good. This waits for no sync, since the leader already counts
    /// on the worker. The membership is [synced](Volume::sync_membership) before the first blob is named.
    pub fn join(&self, cluster: u128) -> io::Result<()> {
        if self.cluster().is_none() {
            self.0.folder.mark_cluster(cluster)?;
            self.0.layouts.fetch_add(1, Ordering::SeqCst);
        }
        match *self.0.cluster.get_or_init(|| cluster) {
            own if own == cluster => Ok(()),
            own => Err(io::Error::other(format!(
                "this folder belongs to cluster {own:032x}, not to {cluster:032x}; use an empty one"
            ))),
        }
    }

    /// Makes the membership durable, unless it is already.
    pub fn sync_membership(&self) -> io::Result<()> {
        let layouts = self.0.layouts.load(Ordering::SeqCst);
        let is_unsynced = self.0.synced_layouts.load(Ordering::SeqCst) < layouts;
        if let Some(cluster) = self.cluster().filter(|_| is_unsynced) {
            self.0.folder.join(cluster)?;
            self.0.synced_layouts.fetch_max(layouts, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Whether someone has removed the folder of blobs, and perhaps the marks with it.
    pub(crate) fn is_removed(&self) -> bool {
        self.folder().try_exists().is_ok_and(|exists| !exists)
    }

    /// Fails if the disk has been unmounted.
    pub(crate) fn check_disk(&self) -> Result<(), Failure> {
        self.0.folder.check_disk().map_err(|error| self.failing(error))
    }

    /// Makes the folder of blobs again, which someone has removed, and stops listing what was in it.
    pub fn begin_anew(&self) -> io::Result<()> {
        self.blobs().into_iter().for_each(|id| _ = self.note_damaged(id, None));
        self.doubt_labels();
        // Before, in case it fails halfway, and after, in case another thread has synced meanwhile.
        self.0.layouts.fetch_add(1, Ordering::SeqCst);
        self.0.folder.lay_out()?;
        self.0.layouts.fetch_add(1, Ordering::SeqCst);
        tracing::warn!("{} had been removed, and is made again", self.folder().display());
        self.sync_membership()
    }

    /// Makes again what someone has removed. The marks can go after the blobs, or without them.
    pub fn mend(&self) -> io::Result<()> {
        if self.is_removed() || self.check_disk().is_err() {
            return self.begin_anew();
        }
        if !self.0.folder.is_marked()?
            || self.cluster().is_some() && self.0.folder.cluster()?.is_none()
        {
            self.0.layouts.fetch_add(1, Ordering::SeqCst);
            self.0.folder.mark()?;
            return self.sync_membership();
        }
        Ok(())
    }

    /// The folder that it was opened with, without links.
    pub fn root(&self) -> &Path {
        &self.0.folder.path
    }

    /// A folder for files that need not outlive the process.
    pub fn scratch(&self) -> &Path {
        &self.0.folder.scratch
    }

    /// The room left for blobs and scratch files. It is 0 if the disk cannot be queried.
    pub fn free_bytes(&self) -> u64 {
        self.0.folder.free_bytes().unwrap_or(0)
    }

    /// The size of the disk. It is 0 if the disk cannot be queried.
    pub fn disk_bytes(&self) -> u64 {
        rustix::fs::statvfs(self.scratch()).map_or(0, |it| it.f_blocks.saturating_mul(it.f_frsize))
    }

    /// Names what to call when the disk lacks so many bytes, to delete some of what can be made again. It
    /// says whether it has deleted anything. Only the first call has an effect.
    pub fn on_shortage(&self, make_room: impl Fn(&Volume, u64) -> bool + Send + Sync + 'static) {
        _ = self.0.make_room.set(Box::new(make_room));
    }

    /// Deletes what can be made again, until so many bytes are free. Returns how many are.
    pub(crate) fn make_room(&self, wanted: u64) -> io::Result<u64> {
        loop {
            let free = self.0.folder.free_bytes()?;
            if free >= wanted || !self.0.make_room.get().is_some_and(|go| go(self, wanted - free)) {
                return Ok(free);
            }
        }
    }

    /// Fails unless `bytes` more would fit, once [what can be made again](Volume::on_shortage) and then the
    /// trash have made room. The trash stays if it would not be enough.
    pub fn check_room(&self, bytes: u64) -> Result<(), Failure> {
        let wanted = bytes.saturating_add(1);
        let mut free = self.make_room(wanted);
        if let Ok(found) = free
            && (1..=self.trash_bytes()).contains(&wanted.saturating_sub(found))
        {
            self.yield_trash(wanted - found);
            free = self.0.folder.free_bytes();
        }
        match free {
            Ok(free) if free > bytes => Ok(()),
            Ok(_) => Err(self.failing(FULL)),
            Err(error) => Err(self.failing(error)),
        }
    }

    /// The durable blobs, ascending.
    pub fn blobs(&self) -> Vec<BlobId> {
        lock(&self.0.index).iter().copied().collect()
    }

    /// Whether this blob is here and durable.
    pub fn contains(&self, id: BlobId) -> bool {
        lock(&self.0.index).contains(&id)
    }

    /// Gives a synced temporary file its name. A copy that is already here is replaced, as it may
    /// be damaged.
    pub(crate) fn publish(&self, id: BlobId, synced: TempPath) -> io::Result<()> {
        self.sync_membership()?;
        {
            let mut publishing = lock(&self.0.publishing);
            synced.persist(self.path(id))?;
            publishing.push(id);
        }
        let synced = sync_folder(self.folder());
        let mut publishing = lock(&self.0.publishing);
        if let Some(place) = publishing.iter().position(|other| *other == id) {
            publishing.swap_remove(place);
        }
        if synced.is_ok() {
            lock(&self.0.index).insert(id);
            self.forget_damaged(id);
        } else if !publishing.contains(&id) && !self.contains(id) {
            self.unlink(&self.path(id));
        }
        synced
    }

    /// Lists a new blob that a crash may lose.
    pub(crate) fn publish_unsynced(&self, id: BlobId, written: TempPath) -> io::Result<()> {
        written.persist(self.path(id))?;
        lock(&self.0.index).insert(id);
        Ok(())
    }

    /// Moves the copy in the file `inode`, whose content has this `hash`, out of the store. It is
    /// intact, so it may be the only copy of something else.
    pub(crate) fn move_mismatched(
        &self,
        id: BlobId,
        inode: u64,
        hash: ContentHash,
    ) -> io::Result<()> {
        let publishing = lock(&self.0.publishing);
        match fs::metadata(self.path(id)) {
            Ok(now) if now.ino() != inode => return Err(io::Error::other("it was just replaced")),
            Ok(_) => self.keep_mismatched(&self.path(id), id, hash)?,
            // Another reader has moved it.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        lock(&self.0.index).remove(&id);
        drop(publishing);
        self.announce(id);
        Ok(())
    }

    pub(crate) fn keep_mismatched(
        &self,
        file: &Path,
        id: BlobId,
        hash: ContentHash,
    ) -> io::Result<()> {
        let folder = self.folder().with_file_name("mismatched");
        fs::create_dir_all(&folder)?;
        fs::rename(file, folder.join(format!("{id}-{hash}")))
    }

    pub(crate) fn first_from(&self, id: BlobId) -> Option<BlobId> {
        lock(&self.0.index).range(id..).next().copied()
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.0.folder.blobs
    }

    /// Where a blob lies, in the format of [`checked`](crate::checked) with its id as the label.
    pub fn path(&self, id: BlobId) -> PathBuf {
        self.folder().join(id.to_string())
    }

    pub(crate) fn failing(&self, why: impl fmt::Display) -> Failure {
        let why = format!("{}: {why}", self.folder().display());
        self.note_failure(&why);
        Failure::Disk(why)
    }
}
