//! The two ways in which a blob leaves the store: for good, or into the trash.
//!
//! A leader can be wrong that a blob is garbage, if its log is not the only one that there has been.
//! So what no user has removed waits in the trash for seven days, or until room is short, and a leader
//! that misses it can have it back.
//!
//! The days are counted while the worker runs, so a wall clock that is wrong empties nothing.

use crate::checked::Reader;
use crate::damaged::verify;
use crate::volume::{TEMPORARY_PREFIX, Volume, lock};
use sluice_protocol::{BlobId, ContentHash, KEEP_TRASH, OwnerId};
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

/// The trash's clock is kept in a file's name, which cannot be half written.
const CLOCK_PREFIX: &str = "minute-";
/// Room is short when less is free than this part of the disk, and than the trash takes. Tasks write
/// their scratch files without asking for room first.
const SHORT_DISK_PART: u64 = 10;

type Chore = Box<dyn FnOnce(&Volume) + Send>;

#[derive(Default)]
pub(crate) struct Trash {
    /// Never held while the disk is touched.
    contents: Mutex<Contents>,
    /// What the leader has ordered and the disk has yet to do, which must be done in this order.
    chores: Mutex<VecDeque<Chore>>,
    /// Held by whoever adds a file to the trash, reads one or removes one.
    pub busy: Mutex<()>,
}

impl Trash {
    pub fn has_chores(&self) -> bool {
        !lock(&self.chores).is_empty()
    }

    pub fn has_any_of(&self, ids: Range<BlobId>) -> bool {
        lock(&self.contents).files.range(ids).next().is_some()
    }

    pub fn all_among(&self, ids: Range<BlobId>) -> Vec<BlobId> {
        lock(&self.contents).files.range(ids).map(|(id, _)| *id).collect()
    }
}

#[derive(Default)]
struct Contents {
    /// A blob that is on its way here has no files yet. Several files of one id may differ.
    files: BTreeMap<BlobId, Vec<Trashed>>,
    bytes: u64,
    clock: Duration,
}

/// One file in the trash. The oldest sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Trashed {
    minute: u64,
    id: BlobId,
    inode: u64,
    bytes: u64,
}

impl Contents {
    fn minute(&self) -> u64 {
        self.clock.as_secs() / 60
    }

    fn add(&mut self, file: Trashed) {
        self.bytes += file.bytes;
        self.files.entry(file.id).or_default().push(file);
    }

    fn of(&self, id: BlobId) -> Vec<Trashed> {
        self.files.get(&id).cloned().unwrap_or_default()
    }

    fn oldest_first(&self) -> Vec<Trashed> {
        let mut all = Vec::from_iter(self.files.values().flatten().copied());
        all.sort_unstable();
        all
    }

    fn forget_if_empty(&mut self, id: BlobId) {
        if self.files.get(&id).is_some_and(Vec::is_empty) {
            self.files.remove(&id);
        }
    }
}

impl Volume {
    /// Forgets blobs at once, and returns the slow half of the work: a call that unlinks them, from the
    /// trash too. It skips any that have been stored again in the meantime. A blob whose label names
    /// another owner stays. One that has the id but not the given hash is kept with those that a read has found so.
    #[must_use = "the files stay until this is called"]
    pub fn delete(
        &self,
        owner: Option<OwnerId>,
        mut blobs: Vec<(BlobId, Option<ContentHash>)>,
    ) -> impl FnOnce() + Send + use<> {
        blobs.retain(|(id, _)| owner.is_none_or(|owner| !self.is_anothers(*id, owner)));
        let mut index = lock(&self.0.index);
        blobs.iter().for_each(|(id, _)| _ = index.remove(id));
        drop(index);
        self.in_turn(move |volume| {
            for (id, hash) in blobs {
                let spare_if_other = |path: &Path| match hash.map(|hash| (hash, hash_of(path, id)))
                {
                    Some((named, Ok(found))) if found != named => {
                        volume.keep_mismatched(path, id, found)
                    }
                    _ => Ok(()),
                };
                if !volume.contains(id) && spare_if_other(&volume.path(id)).is_ok() {
                    volume.unless_stored(id, || volume.unlink(&volume.path(id)));
                }
                let trashed = lock(&volume.0.trash.contents).of(id).into_iter();
                let named = trashed.filter(|file| spare_if_other(&volume.trash_path(file)).is_ok());
                named.for_each(|file| volume.unlink_trashed(file));
            }
        })
    }

    /// Like [`Volume::delete`], but the call moves the blobs to the trash.
    #[must_use = "the files stay until this is called"]
    pub fn trash(&self, ids: Vec<BlobId>) -> impl FnOnce() + Send + use<> {
        for id in &ids {
            lock(&self.0.trash.contents).files.entry(*id).or_default();
            lock(&self.0.index).remove(id);
        }
        self.in_turn(move |volume| {
            for id in ids {
                volume.unless_stored(id, || volume.move_to_trash(id));
                lock(&volume.0.trash.contents).forget_if_empty(id);
            }
        })
    }

    /// Returns a call that takes these blobs out of the trash, if they are there, are sound, and have
    /// these hashes. Each is then [announced](Volume::on_change).
    #[must_use = "nothing happens until this is called"]
    pub fn recover(&self, blobs: Vec<(BlobId, ContentHash)>) -> impl FnOnce() + Send + use<> {
        self.in_turn(move |volume| {
            for (id, hash) in blobs.into_iter().filter(|(id, _)| !volume.contains(*id)) {
                let trashed = lock(&volume.0.trash.contents).of(id);
                let is_right = |file: &Trashed| {
                    let path = volume.trash_path(file);
                    hash_of(&path, id).is_ok_and(|found| found == hash) && verify(&path, id).is_ok()
                };
                if let Some(file) = trashed.into_iter().find(is_right)
                    && let Err(error) = volume.take_back(file)
                {
                    tracing::warn!(blob = %id, %error, "cannot take a blob out of the trash");
                }
            }
        })
    }

    /// Keeps for an operator all files with this id, which another owner is about to use.
    pub(crate) fn move_rival_to_mismatched(&self, id: BlobId) -> io::Result<()> {
        let _busy = lock(&self.0.trash.busy);
        let _publishing = lock(&self.0.publishing);
        let trashed = lock(&self.0.trash.contents).of(id);
        let paths = trashed.iter().map(|file| self.trash_path(file));
        for path in paths.chain([self.path(id), self.damaged_path(id)]) {
            if path.exists() {
                tracing::error!(blob = %id, "two owners have made a blob with this id");
                self.keep_mismatched(&path, id, hash_of(&path, id).unwrap_or_default())?;
            }
        }
        lock(&self.0.index).remove(&id);
        self.forget_damaged(id);
        trashed.into_iter().for_each(|file| self.unlink_trashed(file));
        Ok(())
    }

    /// The blobs in the trash, ascending.
    pub fn trashed(&self) -> Vec<BlobId> {
        lock(&self.0.trash.contents).files.keys().copied().collect()
    }

    /// A file in the trash that has this id.
    pub fn path_in_trash(&self, id: BlobId) -> Option<PathBuf> {
        lock(&self.0.trash.contents).of(id).first().map(|file| self.trash_path(file))
    }

    /// The room that they take, which they give up when nothing else is left to go.
    pub fn trash_bytes(&self) -> u64 {
        lock(&self.0.trash.contents).bytes
    }

    /// Counts this much time, and unlinks what is old enough, or has to go because room is short.
    pub fn tend_trash(&self, elapsed: Duration) {
        if self.trash_bytes() == 0 || self.check_disk().is_err() {
            return;
        }
        let _busy = lock(&self.0.trash.busy);
        let mut contents = lock(&self.0.trash.contents);
        let (before, bytes) = (contents.minute(), contents.bytes);
        contents.clock += elapsed;
        let now = contents.minute();
        let files = if now > before { contents.oldest_first() } else { Vec::new() };
        drop(contents);
        if now > before {
            let clock = |minute| self.trash_folder().join(format!("{CLOCK_PREFIX}{minute}"));
            _ = fs::rename(clock(before), clock(now)).or_else(|_| fs::write(clock(now), ""));
        }
        let is_old = |file: &Trashed| now - file.minute > KEEP_TRASH.as_secs() / 60;
        files.into_iter().take_while(is_old).for_each(|file| self.unlink_trashed(file));
        // Nothing says how much a quota lacks, so for that the trash gives way only to a file that is to be written here.
        let is_short_of_bytes = |free: &u64| *free == 0 || !self.0.folder.refuses_files();
        if let Some(free) = self.0.folder.unused_bytes().ok().filter(is_short_of_bytes) {
            // What is unlinked becomes free, so the two meet halfway.
            let wanted = (self.disk_bytes() / SHORT_DISK_PART).min(free.midpoint(bytes));
            self.unlink_oldest(wanted.saturating_sub(self.make_room(wanted).unwrap_or(wanted)));
        }
    }

    /// Frees so many bytes, as far as the trash has them.
    pub(crate) fn yield_trash(&self, bytes: u64) {
        let _busy = lock(&self.0.trash.busy);
        self.unlink_oldest(bytes);
    }

    /// Finds what earlier processes have put in the trash.
    pub(crate) fn list_trash(&self) -> io::Result<()> {
        let _busy = lock(&self.0.trash.busy);
        let entries = match fs::read_dir(self.trash_folder()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            entries => entries?,
        };
        let (mut found, mut latest) = (Contents::default(), 0u64);
        for entry in entries {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let numbers: Result<Vec<u64>, _> = name.split('-').map(str::parse).collect();
            if let Ok(&[id, minute, inode]) = numbers.as_deref() {
                let bytes = entry.metadata().map_or(0, |file| file.len());
                found.add(Trashed { minute, id: BlobId(id), inode, bytes });
                latest = latest.max(minute);
            } else if let Some(Ok(minute)) = name.strip_prefix(CLOCK_PREFIX).map(str::parse) {
                latest = latest.max(minute);
            }
        }
        found.clock = Duration::from_secs(u64::from(latest as u32) * 60);
        *lock(&self.0.trash.contents) = found;
        Ok(())
    }

    /// Queues a chore, and returns a call that does it after all earlier ones.
    fn in_turn<F>(&self, chore: F) -> impl FnOnce() + Send + use<F>
    where
        F: FnOnce(&Volume) + Send + 'static,
    {
        lock(&self.0.trash.chores).push_back(Box::new(chore));
        let volume = self.clone();
        move || {
            let _busy = lock(&volume.0.trash.busy);
            let next = || lock(&volume.0.trash.chores).pop_front();
            std::iter::from_fn(next).for_each(|chore| chore(&volume));
        }
    }

    /// Gets rid of a blob's file and of its damaged copy, unless it has been stored again.
    fn unless_stored(&self, id: BlobId, dispose: impl FnOnce()) {
        let publishing = lock(&self.0.publishing);
        if !publishing.contains(&id) && !self.contains(id) {
            dispose();
            self.forget_damaged(id);
        }
    }

    /// Not synced: a blob that comes back after a crash is reported, and moved again. So is one that
    /// cannot be moved, unless that is for lack of room, which is when the trash would give it up anyway.
    fn move_to_trash(&self, id: BlobId) {
        for path in [self.path(id), self.damaged_path(id)] {
            let Ok(found) = path.symlink_metadata() else { continue };
            let minute = lock(&self.0.trash.contents).minute();
            let file = Trashed { minute, id, inode: found.ino(), bytes: found.len() };
            let made = fs::DirBuilder::new().mode(0o700).create(self.trash_folder());
            let moved = match made {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
                _ => fs::rename(&path, self.trash_path(&file)),
            };
            match moved {
                Ok(()) => lock(&self.0.trash.contents).add(file),
                Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                    self.unlink(&path)
                }
                Err(error) => tracing::warn!(blob = %id, %error, "cannot move a blob to the trash"),
            }
        }
    }

    /// It stays in the trash until it is durable in the store.
    fn take_back(&self, file: Trashed) -> io::Result<()> {
        let _drafting = self.0.drafting.clone();
        let link = |to: &Path| fs::hard_link(self.trash_path(&file), to);
        let linked =
            tempfile::Builder::new().prefix(TEMPORARY_PREFIX).make_in(self.folder(), link)?;
        self.publish(file.id, linked.into_temp_path())?;
        self.unlink_trashed(file);
        tracing::info!(blob = %file.id, "took a blob out of the trash");
        self.announce(file.id);
        Ok(())
    }

    fn unlink_oldest(&self, mut bytes: u64) {
        if bytes == 0 {
            return;
        }
        let files = lock(&self.0.trash.contents).oldest_first();
        for file in files {
            if bytes > 0 {
                self.unlink_trashed(file);
                bytes = bytes.saturating_sub(file.bytes);
            }
        }
    }

    fn unlink_trashed(&self, file: Trashed) {
        self.unlink(&self.trash_path(&file));
        let mut contents = lock(&self.0.trash.contents);
        contents.bytes = contents.bytes.saturating_sub(file.bytes);
        contents.files.entry(file.id).or_default().retain(|other| *other != file);
        contents.forget_if_empty(file.id);
    }

    fn trash_folder(&self) -> PathBuf {
        self.folder().with_file_name("trash")
    }

    fn trash_path(&self, Trashed { id, minute, inode, .. }: &Trashed) -> PathBuf {
        self.trash_folder().join(format!("{id}-{minute}-{inode}"))
    }
}

fn hash_of(path: &Path, id: BlobId) -> io::Result<ContentHash> {
    Ok(Reader::open(File::open(path)?, id.0)?.hash())
}
