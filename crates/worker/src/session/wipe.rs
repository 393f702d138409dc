//! Deletes all that jobs have left on a worker that may never return: its kept runs, and what is in its scratch folders.
//!
//! It says that it has succeeded only if no task can still write, and every disk was reached. The deletions are
//! synced, since the machine is about to be switched off.

use crate::disk::context;
use crate::disk::kept::KeptFolder;
use crate::worker::Worker;
use sluice_store::{Store, Volume};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::spawn_blocking;

/// The jobs that were closed delete the same files meanwhile, which can fail a try.
const TRIES: u32 = 5;
const PAUSE: Duration = Duration::from_millis(100);

/// The worker's jobs must have been closed, and its transfers ended.
pub async fn wipe(worker: &Arc<Worker>) -> io::Result<()> {
    let was_idle = worker.pool.is_idle();
    worker.update(|state| state.limit_kept(0));
    let store = worker.store.clone();
    spawn_blocking(move || wipe_disks(&store)).await??;
    if !was_idle {
        return Err(io::Error::other("a task does not stop"));
    } else if worker.store.failed_disks() > 0 {
        return Err(io::Error::other("a disk has failed"));
    }
    Ok(())
}

/// One disk that fails does not keep the others from being wiped.
fn wipe_disks(store: &Store) -> io::Result<()> {
    let outcomes = Vec::from_iter(store.sound().into_iter().map(|volume| {
        (1..TRIES).fold(wipe_disk(volume), |outcome, _| {
            outcome.or_else(|_| {
                std::thread::sleep(PAUSE);
                wipe_disk(volume)
            })
        })
    }));
    outcomes.into_iter().collect()
}

fn wipe_disk(volume: &Volume) -> io::Result<()> {
    KeptFolder::wipe(volume.root())?;
    context::wipe_scratch(volume)
}
