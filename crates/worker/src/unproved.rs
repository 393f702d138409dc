//! Hashing the copies of lazily adopted files that no job has read in full. It runs only while no job
//! wants the worker, and stops within one read when a task comes.

use crate::worker::Worker;
use crate::{file_hashes, lock, plain};
use sluice_exchange::Exchange;
use sluice_mapreduce::Result;
use sluice_protocol::{HashedCopy, PlainFile, ToLeader};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

/// The worker must have been idle for so many looks, at this interval. An open job usually has more
/// work within seconds. But one may also be stuck for long, and that must not stop the hashing.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const IDLE_LOOKS: u32 = 5;
const IDLE_LOOKS_BESIDE_A_JOB: u32 = 100;

/// The copies that the leader wants hashed.
#[derive(Default)]
pub struct UnprovedCopies {
    waiting: Mutex<BTreeSet<PlainFile>>,
    added: Notify,
}

impl UnprovedCopies {
    pub fn add(&self, copies: Vec<PlainFile>) {
        lock(&self.waiting).extend(copies);
        self.added.notify_one();
    }

    /// Hashes them one at a time. The leader asks again in each session for those that it has not
    /// heard of, so a report may be lost, and a copy that cannot be read is tried again then.
    pub async fn hash(self: Arc<Self>, worker: Arc<Worker>, exchange: Arc<Exchange>) -> Infallible {
        loop {
            self.added.notified().await;
            let (copies, worker, exchange) = (self.clone(), worker.clone(), exchange.clone());
            _ = spawn_blocking(move || copies.hash_all(&worker, &exchange)).await;
        }
    }

    fn hash_all(&self, worker: &Arc<Worker>, exchange: &Exchange) {
        let idle_looks = Cell::new(0);
        let wait_until_idle = || loop {
            let is_idle = worker.pool.is_idle() && exchange.transfers() == 0;
            let has_jobs = worker.update(|state| state.jobs().next().is_some());
            let enough = if has_jobs { IDLE_LOOKS_BESIDE_A_JOB } else { IDLE_LOOKS };
            if is_idle && idle_looks.get() >= enough {
                return;
            }
            idle_looks.set(if is_idle { idle_looks.get() + 1 } else { 0 });
            std::thread::sleep(LOOK_EVERY);
        };
        for listed in std::iter::from_fn(|| lock(&self.waiting).pop_first()) {
            if let Err(failure) = report_hash(worker, &listed, wait_until_idle) {
                tracing::warn!(%failure, "a copy cannot be compared with the others");
            }
        }
    }
}

/// Hashes a copy as it is now, with a `pause` before each read, and tells the leader.
pub fn report_hash(worker: &Arc<Worker>, listed: &PlainFile, pause: impl Fn()) -> Result<()> {
    // The listing was allowed to see this file, but not one that a link has since put in its place.
    let host = worker.host.confined_to(&Some(vec![listed.path.clone()]));
    let path = Path::new(&listed.path);
    pause();
    let (file, _) = plain::open_regular(&host, path)?;
    let (stamp, hash) = file_hashes::hash(&file, path, &|_| pause())?;
    let (found, bytes) = (stamp.listed(listed.path.clone()), stamp.bytes);
    worker.report(ToLeader::HashedCopy(HashedCopy { listed: listed.clone(), found, bytes, hash }));
    Ok(())
}
