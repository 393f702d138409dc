//! Times the disk's syncs while a job is open, so that the leader knows of a slow disk before it
//! needs a part or a copy from it. It does so during a listing too, which may wait for a sync.

use sluice_store::Store;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

/// How often [`SyncTimer::tick`] is to be called. A sync begins on every second tick at most.
pub(crate) const TICK: Duration = Duration::from_secs(1);

pub(crate) struct SyncTimer {
    /// One byte on each disk that had room for it. It is overwritten in place, so that a sync need not
    /// wait for the file system's journal.
    files: Arc<[File]>,
    running: Option<JoinHandle<()>>,
    /// The ticks that the running sync has outlasted, and that the one before it did. Counting
    /// ticks keeps a pause of the whole process from being blamed on the disk.
    ticks: u32,
    last_ticks: u32,
}

impl SyncTimer {
    pub fn new(store: &Store) -> SyncTimer {
        let files =
            store.sound().into_iter().flat_map(|volume| tempfile::tempfile_in(volume.scratch()));
        SyncTimer { files: files.collect(), running: None, ticks: 0, last_ticks: 0 }
    }

    /// Returns how long syncs take at least, if that is a tick or more.
    pub fn tick(&mut self, has_work: bool) -> Option<Duration> {
        match &self.running {
            Some(sync) if sync.is_finished() => {
                (self.running, self.last_ticks) = (None, self.ticks)
            }
            Some(_) => self.ticks += 1,
            None if has_work || self.last_ticks > 0 => {
                (self.running, self.ticks) = (self.begin(), 0)
            }
            None => {}
        }
        Some(TICK * self.ticks.max(self.last_ticks)).filter(|took| !took.is_zero())
    }

    /// A sync may never return, so it has a thread that nothing waits for. Errors are left for the
    /// tasks to meet and report.
    fn begin(&self) -> Option<JoinHandle<()>> {
        let files = self.files.clone();
        let sync_one = |file: &File| _ = file.write_all_at(&[0], 0).and_then(|()| file.sync_data());
        let sync = move || files.iter().for_each(sync_one);
        std::thread::Builder::new().name("sync-timer".into()).spawn(sync).ok()
    }
}
