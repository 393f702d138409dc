//! Outlasts a full disk.
//!
//! A member keeps a reserve file beside its log. When the disk is full it gives that up, a piece at a
//! time, so that an operator can still have a job cancelled or data removed. When that is used up as
//! well, writes wait for room. `redb` sees only a slow disk, so nothing is ever reported as stored that
//! is not, and a crash meanwhile is like any other.

use redb::{BackendError, StorageBackend};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::sleep;
use std::time::Duration;

const RESERVE_BYTES: u64 = 4 << 20;
/// Whoever has filled the disk may take a piece before this member does, so they are small.
const PIECE_BYTES: u64 = 32 << 10;

/// How often a full disk is tried again.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// How much room a member's disk has.
#[derive(Debug, Default)]
pub struct Room {
    reserve: PathBuf,
    is_short: AtomicBool,
    is_waiting: AtomicBool,
    waits: AtomicU64,
    is_closed: AtomicBool,
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Room {
    pub fn new(folder: &Path) -> Arc<Room> {
        Arc::new(Room { reserve: folder.join("reserve"), ..Room::default() })
    }

    /// Whether the reserve is not whole.
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    /// Whether a write is waiting for room.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting.load(Relaxed)
    }

    /// Grows whenever a write has to wait.
    pub fn waits(&self) -> u64 {
        self.waits.load(Relaxed)
    }

    /// From now on a write fails instead of waiting.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    /// Makes the reserve whole, if there is room. Its bytes are random, since zeros may take none.
    pub fn refill(&self) {
        let fill = || {
            let mut file = File::options().append(true).create(true).open(&self.reserve)?;
            while file.metadata()?.len() < RESERVE_BYTES {
                file.write_all(&rand::random::<[u8; PIECE_BYTES as usize]>())?;
            }
            Ok(())
        };
        self.set_short(fill().is_err_and(|error| is_full(&error)));
    }

    fn set_short(&self, is_short: bool) {
        let folder = self.reserve.parent().unwrap_or(&self.reserve).display();
        match (self.is_short.swap(is_short, Relaxed), is_short) {
            (false, true) => tracing::warn!("the disk of {folder} is full; make room on it"),
            (true, false) => tracing::info!("the disk of {folder} has room again"),
            _ => {}
        }
    }

    fn give_up_a_piece(&self) -> bool {
        let shrink = || {
            let file = File::options().write(true).open(&self.reserve)?;
            let bytes = file.metadata()?.len();
            file.set_len(bytes.saturating_sub(PIECE_BYTES)).map(|()| bytes > 0)
        };
        shrink().unwrap_or(false)
    }

    /// Repeats a write for as long as it finds the disk full.
    pub fn insist(&self, mut write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        loop {
            match write() {
                Err(error) if is_full(&error) && !self.is_closed.load(Relaxed) => {
                    self.set_short(true);
                    if self.give_up_a_piece() {
                        continue;
                    }
                    if !self.is_waiting.swap(true, Relaxed) {
                        tracing::error!(
                            "{error}: this scheduler takes no part until there is room"
                        );
                    }
                    self.waits.fetch_add(1, Relaxed);
                    sleep(RETRY_INTERVAL);
                }
                outcome => {
                    self.is_waiting.store(false, Relaxed);
                    return outcome;
                }
            }
        }
    }
}

/// A file whose writes wait for room.
#[derive(Debug)]
pub struct PatientFile<File> {
    file: File,
    room: Arc<Room>,
    /// What has been written since the last sync, and where.
    unsynced: Mutex<Vec<(u64, Vec<u8>)>>,
}

impl<File: StorageBackend> PatientFile<File> {
    pub fn new(file: File, room: Arc<Room>) -> PatientFile<File> {
        PatientFile { file, room, unsynced: Mutex::default() }
    }

    fn unsynced(&self) -> MutexGuard<'_, Vec<(u64, Vec<u8>)>> {
        self.unsynced.lock().expect("nothing panics while holding the unsynced writes")
    }

    /// Repeats a call until there is room for it. One that fails may have thrown away any unsynced
    /// write, and no later call would say so: a sync does that, and on NFS a write does too. So all of
    /// them are made again first.
    fn insist(&self, call: impl Fn() -> Result<(), BackendError>) -> Result<(), BackendError> {
        let (unsynced, mut has_failed) = (self.unsynced(), false);
        Ok(self.room.insist(|| {
            if std::mem::replace(&mut has_failed, true) {
                unsynced.iter().try_for_each(|(offset, bytes)| self.file.write(*offset, bytes))?;
            }
            Ok(call()?)
        })?)
    }
}

impl<File: StorageBackend> StorageBackend for PatientFile<File> {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.insist(|| self.file.set_len(len))?;
        for (offset, bytes) in self.unsynced().iter_mut() {
            bytes.truncate(len.saturating_sub(*offset) as usize);
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.insist(|| self.file.write(offset, data))?;
        self.unsynced().push((offset, data.to_vec()));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.insist(|| self.file.sync_data())?;
        self.unsynced().clear();
        Ok(())
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.query_lock_range(start, end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Like Linux, it forgets the unsynced writes when a call fails. Only one does.
    #[derive(Debug, Default)]
    struct Forgetful {
        cached: Mutex<Vec<u8>>,
        stored: Mutex<Vec<u8>>,
        calls: AtomicU64,
        failing_call: u64,
    }

    impl Forgetful {
        fn call(&self) -> io::Result<()> {
            if self.calls.fetch_add(1, Relaxed) != self.failing_call {
                return Ok(());
            }
            self.cached.lock().unwrap().clear();
            Err(ErrorKind::StorageFull.into())
        }
    }

    impl StorageBackend for Forgetful {
        fn len(&self) -> Result<u64, BackendError> {
            Err(BackendError::Unsupported)
        }

        fn read(&self, _: u64, _: &mut [u8]) -> Result<(), BackendError> {
            Err(BackendError::Unsupported)
        }

        fn set_len(&self, _: u64) -> Result<(), BackendError> {
            Err(BackendError::Unsupported)
        }

        fn write(&self, _: u64, data: &[u8]) -> Result<(), BackendError> {
            self.call()?;
            self.cached.lock().unwrap().extend(data);
            Ok(())
        }

        fn sync_data(&self) -> Result<(), BackendError> {
            self.call()?;
            self.stored.lock().unwrap().append(&mut self.cached.lock().unwrap());
            Ok(())
        }
    }

    #[test]
    fn what_a_failed_write_or_sync_has_thrown_away_is_written_again() {
        for failing_call in 0..3 {
            let (folder, file) = (tempfile::tempdir().unwrap(), Forgetful::default());
            let file =
                PatientFile::new(Forgetful { failing_call, ..file }, Room::new(folder.path()));
            file.write(0, b"pre").and(file.write(3, b"cious")).and(file.sync_data()).unwrap();
            assert_eq!(*file.file.stored.lock().unwrap(), b"precious", "call {failing_call}");
        }
    }
}
