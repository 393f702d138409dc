//! The folder that a store lives in: who may use it, which cluster it belongs to, and how much room
//! it has.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

/// How long a worker that has been killed may still hold the lock.
const DYING: Duration = Duration::from_secs(5);
/// The cluster's id is kept in a file's name, which cannot be half written.
const CLUSTER_PREFIX: &str = "cluster-";

/// A disk that has refused a file has room again once it takes so many at once.
const TRIAL_FILES: usize = 16;

/// The version of everything that a worker keeps in its folder. It too is kept in a file's name.
const FORMAT: u32 = 1;
const FORMAT_PREFIX: &str = "format-";

/// The folders in which a worker deletes files, and the files that it replaces.
const OWN_NAMES: &[&str] = &[
    "blobs",
    "scratch",
    "kept",
    "cache",
    "small-cache",
    "chunk-hashes",
    "damaged",
    "mismatched",
    "trash",
    "lock",
    "revoked",
    "revoked.new",
    "sluice-doubts",
    "sluice-doubts.new",
    "sluice-epochs",
    "sluice-epochs.new",
    crate::labels::FOLDER,
    "sluice-schedulers",
    "sluice-schedulers.new",
    // Version 5 wrote these two.
    "sluice-landmarks",
    "sluice-landmarks.new",
    "sluice-mounts",
    "withdrawals",
    "withdrawals.new",
];

/// A folder that this process alone uses.
pub(crate) struct Folder {
    pub path: PathBuf,
    pub blobs: PathBuf,
    pub scratch: PathBuf,
    lock: File,
    /// The file system that it was on when it was claimed.
    pub device: u64,
    refuses_files: AtomicBool,
    /// A disk that comes back as another device is known by its lock.
    lock_id: (u64, Option<SystemTime>),
}

/// The number alone would not do, since the first files of new disks all get the same.
fn id_of(file: fs::Metadata) -> (u64, Option<SystemTime>) {
    (file.ino(), file.created().ok())
}

impl Folder {
    /// Creates what is missing, and takes the lock. A folder that no worker has used is refused if
    /// that would take over someone's files.
    pub fn claim(path: &Path) -> io::Result<Folder> {
        fs::create_dir_all(path)?;
        let path = path.canonicalize()?;
        if !check_format(&path)? {
            OWN_NAMES.iter().try_for_each(|name| check_unused(&path.join(name), 0))?;
        }
        let lock = File::options().append(true).create(true).open(path.join("lock"))?;
        let began = Instant::now();
        while matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) && began.elapsed() < DYING {
            std::thread::sleep(DYING / 100);
        }
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(
                ErrorKind::ResourceBusy,
                "another worker is using it; give each its own folder",
            ),
            TryLockError::Error(error) => error,
        })?;
        let (blobs, scratch) = (path.join("blobs"), path.join("scratch"));
        let (device, lock_id) = (path.metadata()?.dev(), id_of(lock.metadata()?));
        let refuses_files = AtomicBool::new(false);
        let folder = Folder { path, blobs, scratch, lock, device, refuses_files, lock_id };
        folder.lay_out().map(|()| folder)
    }

    /// Makes what is missing of the mark and the folders.
    pub fn lay_out(&self) -> io::Result<()> {
        // The mark goes first, so that no crash leaves our own files without one.
        self.mark()?;
        for folder in [&self.blobs, &self.scratch] {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        }
        Ok(())
    }

    /// Fails if the path leads to another disk than at first. What was stored in a bare mount point
    /// would be hidden when the disk came back.
    pub fn check_disk(&self) -> io::Result<()> {
        if self.path.metadata().is_ok_and(|it| it.dev() != self.device)
            && !self.path.join("lock").metadata().is_ok_and(|it| id_of(it) == self.lock_id)
        {
            return Err(io::Error::other(
                "its disk is gone; mount it again, or restart the worker",
            ));
        }
        Ok(())
    }

    /// Makes the mark of the format, if it is missing.
    pub fn mark(&self) -> io::Result<()> {
        self.check_disk()?;
        if !self.is_marked()? {
            File::create(self.format_mark())?.sync_all()?;
            sync_folder(&self.path)?;
        }
        Ok(())
    }

    pub fn is_marked(&self) -> io::Result<bool> {
        self.format_mark().try_exists()
    }

    fn format_mark(&self) -> PathBuf {
        self.path.join(format!("{FORMAT_PREFIX}{FORMAT}"))
    }

    /// The cluster that the folder has joined, if any.
    pub fn cluster(&self) -> io::Result<Option<u128>> {
        cluster_of(&self.path)
    }

    /// Makes the mark of the membership, and syncs nothing.
    pub fn mark_cluster(&self, cluster: u128) -> io::Result<File> {
        File::create(self.path.join(format!("{CLUSTER_PREFIX}{cluster:032x}")))
    }

    /// Makes the membership durable, and with it the folders that blobs will be put in.
    pub fn join(&self, cluster: u128) -> io::Result<()> {
        let mut all = vec![(self.mark_cluster(cluster)?, true), (File::open(&self.path)?, true)];
        // Any of these may be as new as the folder itself. If we may not open one, then we did
        // not create it.
        for parent in self.path.ancestors().skip(1).map(File::open) {
            match parent {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::PermissionDenied | ErrorKind::NotFound
                    ) =>
                {
                    break;
                }
                parent => all.push((parent?, false)),
            }
        }
        let sync = |(file, is_own): &(File, bool)| match file
            .sync_all()
            .map_err(|it| (it.kind(), it))
        {
            Err((ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem, _)) if !is_own => Ok(()),
            synced => synced.map_err(|(_, error)| error),
        };
        // The first blob waits for these, and one after another they would keep it long on a slow disk.
        thread::scope(|scope| {
            let begin = |it| thread::Builder::new().spawn_scoped(scope, move || sync(it)).ok();
            let begun = Vec::from_iter(all.iter().map(begin));
            all.iter().zip(begun).try_for_each(|(it, thread)| {
                thread.and_then(|thread| thread.join().ok()).unwrap_or_else(|| sync(it))
            })
        })
    }

    /// The room left, less a reserve for the logs and whatever else shares the disk.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let refuses_files =
            || self.refuses_files() && self.try_writing().is_err() && self.refuses_files();
        self.unused_bytes().map(|bytes| if bytes > 0 && refuses_files() { 0 } else { bytes })
    }

    /// The same as the file system tells it, which knows nothing of quotas or inodes.
    pub fn unused_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.path)?;
        let reserve = (disk.f_blocks.saturating_mul(disk.f_frsize) / 32).min(256 << 20);
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize).saturating_sub(reserve))
    }

    /// Whether it has refused its last [trial](Folder::try_writing) for want of room.
    pub fn refuses_files(&self) -> bool {
        self.refuses_files.load(Relaxed)
    }

    /// Writes files that have no names. Only that shows whether a quota is used up, or the inodes are.
    pub fn try_writing(&self) -> io::Result<()> {
        let write = |_| {
            let mut file = tempfile::tempfile_in(&self.path)?;
            file.write_all(&[0]).map(|()| file)
        };
        let count = if self.refuses_files() { TRIAL_FILES } else { 1 };
        let written = (0..count).map(write).collect::<io::Result<Vec<File>>>();
        let is_refusal = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        };
        self.refuses_files.store(written.as_ref().is_err_and(is_refusal), Relaxed);
        written.map(drop)
    }

    /// Whether it says that it has hardly any inodes left. Some file systems always do.
    pub fn has_few_inodes(&self) -> bool {
        rustix::fs::statvfs(&self.path)
            .is_ok_and(|disk| disk.f_favail < 1024.min(disk.f_files / 32))
    }
}

/// Closing is not enough: a child that another thread is starting shares the lock until it has run
/// its program.
impl Drop for Folder {
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

/// Refuses a folder that another release has written, before anything in it is touched. Its blobs
/// would look damaged, and be deleted. Returns whether the folder is marked as a worker's.
fn check_format(path: &Path) -> io::Result<bool> {
    let formats = names_after(FORMAT_PREFIX, path)?;
    let problem = match formats.iter().filter_map(|format| format.parse::<u32>().ok()).max() {
        Some(FORMAT) => return Ok(true),
        None if cluster_of(path)?.is_none() => return Ok(false),
        Some(format) if format > FORMAT => format!("a newer release of Sluice, in format {format}"),
        _ => "an older release of Sluice".to_owned(),
    };
    Err(io::Error::new(
        ErrorKind::Unsupported,
        format!(
            "it was written by {problem}, and this one reads format {FORMAT}; \
         run that release, or give this worker an empty folder"
        ),
    ))
}

/// Refuses all but what an earlier release left if it never reached a scheduler, and so never marked
/// its folder: empty folders and empty locks.
fn check_unused(path: &Path, depth: u32) -> io::Result<()> {
    let found = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        found => found?,
    };
    let name = path.file_name().unwrap_or_default();
    if found.is_dir() && (depth == 0 || name == "in-use") {
        return fs::read_dir(path)?.try_for_each(|entry| check_unused(&entry?.path(), depth + 1));
    }
    if found.is_file() && found.len() == 0 && name == "lock" {
        return Ok(());
    }
    let problem = format!(
        "no worker made {}, and a worker would take it over; give --dir a new folder",
        path.display()
    );
    Err(io::Error::new(ErrorKind::AlreadyExists, problem))
}

fn cluster_of(path: &Path) -> io::Result<Option<u128>> {
    Ok(names_after(CLUSTER_PREFIX, path)?.iter().find_map(|id| parse_cluster(id)))
}

fn parse_cluster(id: &str) -> Option<u128> {
    u128::from_str_radix(id, 16).ok().filter(|_| id.len() == 32)
}

/// Whether a worker gives this name to something in its folder.
pub fn is_workers_name(name: &str) -> bool {
    OWN_NAMES.contains(&name)
        || name.strip_prefix(CLUSTER_PREFIX).and_then(parse_cluster).is_some()
        || name.strip_prefix(FORMAT_PREFIX).is_some_and(|format| format.parse::<u32>().is_ok())
}

/// What follows `prefix` in the names of a folder's entries that begin with it.
fn names_after(prefix: &str, path: &Path) -> io::Result<Vec<String>> {
    let mut rests = Vec::new();
    for entry in fs::read_dir(path)? {
        rests.extend(entry?.file_name().to_string_lossy().strip_prefix(prefix).map(String::from));
    }
    Ok(rests)
}

/// Makes the names in a folder durable.
pub(crate) fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_of_another_format_is_refused_untouched() {
        for (other, expected) in [("format-2", "a newer release"), ("unnamed", "an older release")]
        {
            let path = tempfile::tempdir().unwrap();
            Folder::claim(path.path()).unwrap().join(7).unwrap();
            Folder::claim(path.path()).unwrap();
            fs::rename(path.path().join("format-1"), path.path().join(other)).unwrap();
            fs::write(path.path().join("scratch/kept"), "").unwrap();
            let refusal = Folder::claim(path.path()).err().unwrap().to_string();
            assert!(refusal.contains(expected), "{refusal}");
            assert!(path.path().join("scratch/kept").exists());
        }
    }

    #[test]
    fn a_folder_with_someones_files_is_refused_untouched() {
        let others =
            ["revoked", "withdrawals", "withdrawals.new", "chunk-hashes/draft-1", "damaged/7"];
        for file in
            ["scratch/ada", "kept/notes", "blobs/7", "cache/x", "lock"].iter().chain(&others)
        {
            let path = tempfile::tempdir().unwrap();
            let file = path.path().join(file);
            fs::create_dir_all(file.with_file_name(""))
                .and_then(|()| fs::write(&file, "hers"))
                .unwrap();
            let refusal = Folder::claim(path.path()).err().unwrap().to_string();
            assert!(refusal.contains(file.to_str().unwrap()), "{refusal}");
            assert_eq!(fs::read_dir(&path).unwrap().count(), 1);
        }
        let [path, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(&elsewhere, path.path().join("scratch")).unwrap();
        assert!(Folder::claim(path.path()).is_err());
    }

    #[test]
    fn a_lock_that_a_worker_left_does_not_make_someones_files_its_own() {
        let path = tempfile::tempdir().unwrap();
        Folder::claim(path.path()).unwrap();
        fs::remove_file(path.path().join("format-1")).unwrap();
        fs::remove_dir(path.path().join("blobs")).unwrap();
        fs::write(path.path().join("scratch/ada"), "hers").unwrap();
        let refusal = Folder::claim(path.path()).err().expect("it is taken over").to_string();
        assert!(refusal.contains("scratch/ada"), "{refusal}");
    }

    #[test]
    fn a_disk_that_comes_back_as_another_device_is_known_by_its_lock() {
        let path = tempfile::tempdir().unwrap();
        let mut folder = Folder::claim(path.path()).unwrap();
        folder.device ^= 1;
        folder.check_disk().unwrap();
        fs::rename(path.path().join("lock"), path.path().join("old")).unwrap();
        fs::write(path.path().join("lock"), "").unwrap();
        assert!(folder.check_disk().is_err());
    }

    #[test]
    fn a_new_disk_is_taken_and_known_again_before_it_has_joined() {
        let path = tempfile::tempdir().unwrap();
        for folder in ["lost+found", "cluster-1", "cluster-notes", "blobs", "kept/in-use"] {
            fs::create_dir_all(path.path().join(folder)).unwrap();
        }
        fs::write(Folder::claim(path.path()).unwrap().scratch.join("left"), "").unwrap();
        assert_eq!(Folder::claim(path.path()).unwrap().cluster().unwrap(), None);
    }

    /// If these bytes change after a release, so must [`FORMAT`].
    #[test]
    fn a_blob_has_the_golden_bytes_of_this_format() {
        let mut writer = crate::checked::Writer::new(Vec::new(), 7);
        writer.append(b"ACGT").unwrap();
        let hex: String =
            writer.finish().unwrap().0.iter().map(|byte| format!("{byte:02x}")).collect();
        let chunk_hash = "6ddb6a816aee59efb41923edb5d485f56aa781184a68b3d405438c7422c0090f";
        assert_eq!((FORMAT, hex), (1, format!("41434754{chunk_hash}04000000000000002454d806")));
    }

    #[test]
    fn a_copy_of_the_locks_descriptor_does_not_keep_the_folder() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::claim(path.path()).unwrap();
        let _as_in_a_child = folder.lock.try_clone().unwrap();
        drop(folder);
        Folder::claim(path.path()).unwrap();
    }
}
