//! Keeps the runs for later jobs within their room, and drops those whose files are gone.

use crate::disk::kept::{KeptFolder, Trailer};
use crate::disk::remembered::has_any_missed_a_withdrawal;
use crate::files::plain::open_regular;
use crate::state::KeptRun;
use crate::worker::Worker;
use rand::seq::SliceRandom;
use sluice_mapreduce::Host;
use sluice_protocol::{PlainFile, Stamp, StorageAccess};
use sluice_storage::{Object, is_s3};
use std::sync::Arc;

/// Pileups are a twenty-fifth of their input, which is on the same disk.
const DEFAULT_DISK_PART: u64 = 10;

/// Takes over the runs that were found at the start, and has them give way when the disk is full.
pub fn adopt(worker: &Arc<Worker>, runs: Vec<KeptRun>) {
    worker.update(|state| state.restore_kept(runs));
    if has_any_missed_a_withdrawal(worker.store.sound().into_iter()) {
        worker.update(|state| state.drop_kept_by_path());
    }
    let weak = Arc::downgrade(worker);
    worker.store.on_shortage(move |volume, bytes| {
        let Some(worker) = weak.upgrade().filter(|_| KeptFolder::has_runs(volume.root())) else {
            return false;
        };
        // The trash makes up for what the runs lack, if it can.
        let least = bytes.saturating_sub(volume.trash_bytes());
        let runs = worker.update(|state| state.yield_room(state.kept_bytes().clamp(least, bytes)));
        worker.kept.delete(&runs);
        !runs.is_empty()
    });
}

/// Fits the kept runs to their limit and to the room on the disk. Returns that room, counting
/// theirs and the trash's, since they give way to all else.
pub fn measure_room(worker: &Arc<Worker>, limit_bytes: Option<u64>) -> u64 {
    let free_bytes = worker.store.free_bytes().saturating_add(worker.store.trash_bytes());
    let limit_bytes = limit_bytes.unwrap_or_else(|| worker.store.disk_bytes() / DEFAULT_DISK_PART);
    worker.update(|state| {
        let room = free_bytes.saturating_add(state.kept_bytes());
        state.limit_kept(limit_bytes.min(room / 2));
        room
    })
}

/// Drops the runs of files on shared storage that have been deleted or changed, of which no leader
/// is told. It stops when the worker has other work.
pub fn drop_orphans(worker: &Arc<Worker>) {
    let is_shared = |run: &&KeptRun| !run.file.is_in_catalog;
    let runs = worker.update(|state| Vec::from_iter(state.kept_runs().filter(is_shared).copied()));
    let mut files = Vec::from_iter(runs.chunk_by(|a, b| a.file == b.file));
    files.shuffle(&mut rand::rng());
    for runs in files.into_iter().take_while(|_| worker.pool.is_idle()) {
        let newest = runs.iter().max_by_key(|run| run.serial).expect("a chunk is not empty");
        let Ok(Trailer { stamp: Some(stamp), .. }) = worker.kept.trailer(newest) else { continue };
        if is_gone_or_changed(&worker.host, &stamp) {
            worker.update(|state| state.drop_kept(runs));
        }
    }
}

/// A file that merely cannot be reached is neither.
fn is_gone_or_changed(host: &Host, listed: &PlainFile) -> bool {
    let stamp = match is_s3(&listed.path) {
        true => Object::admit(&listed.path, Some(host), StorageAccess::Read)
            .and_then(|object| object.find())
            .map(|found| found.map(|info| info.stamp())),
        false if host.is_missing(listed.path.as_ref()) => Ok(None),
        false => open_regular(host, listed.path.as_ref()).map(|it| Some(Stamp::of(&it.1))),
    };
    stamp.is_ok_and(|now| now != Some(listed.stamp))
}
