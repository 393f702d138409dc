//! Hashing the ranges of unproved copies that a job's other workers map.
//!
//! A worker's own maps hash what they read. The leader names the rest as it hands that out, so each copy is read
//! once, and has its hash when the maps end. This is only a saving: a job [asks](super::examination) for any hash that
//! it still lacks then. So a range that cannot be read, or finds no room in the queue, is dropped.

use super::unproved;
use crate::files::file_hashes::FileState;
use crate::files::{plain, uncached};
use crate::lock;
use crate::worker::Worker;
use sluice_mapreduce::Result;
use sluice_protocol::CopyToHash;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

const MAX_WAITING: usize = 100_000;
/// One thread hashes several times as fast as it maps, so one for so many of the worker's keeps up.
const MAP_THREADS_EACH: usize = 4;

/// Has these ranges hashed beside the worker's tasks.
pub fn add(worker: &Arc<Worker>, ranges: Vec<(CopyToHash, Range<u64>)>) {
    let mut queue = lock(&worker.ranges_to_hash);
    let room = MAX_WAITING.saturating_sub(queue.waiting.len());
    queue.waiting.extend(ranges.into_iter().take(room));
    let most_threads = worker.budget.threads.div_ceil(MAP_THREADS_EACH);
    for _ in queue.threads..most_threads.min(queue.threads + queue.waiting.len()) {
        let worker = worker.clone();
        let thread = std::thread::Builder::new().name("hashing".into());
        queue.threads += usize::from(thread.spawn(move || hash_all(&worker)).is_ok());
    }
}

fn hash_all(worker: &Arc<Worker>) {
    while let Some((copy, range)) = next(worker) {
        if let Err(failure) = hash(worker, &copy, range) {
            tracing::debug!(%failure, "a range of a copy was not hashed");
        }
    }
}

/// The caller's thread must end if there is none.
fn next(worker: &Worker) -> Option<(CopyToHash, Range<u64>)> {
    let mut queue = lock(&worker.ranges_to_hash);
    let next = queue.waiting.pop_front();
    queue.threads -= usize::from(next.is_none());
    next
}

fn hash(worker: &Arc<Worker>, copy: &CopyToHash, range: Range<u64>) -> Result<()> {
    let listed = &copy.listed;
    // The listing was allowed to see this file, but not one that a link has since put in its place.
    let host = worker.host.confined_to(&Some(vec![listed.path.clone()]));
    let path = Path::new(&listed.path);
    let (file, metadata) = plain::open_regular(&host, path)?;
    let state = FileState::of(&metadata);
    let read = |offset, buffer: &mut [u8]| {
        uncached::read_exact_at(&file, buffer, offset).map_err(|why| plain::unreadable(path, why))
    };
    if listed.stamp.stands(state.stamp) && worker.hashes.hash_range(&read, state, range)? {
        unproved::report_hash(worker, copy, &drop)?;
    }
    Ok(())
}
