//! Hashing the copies of lazily adopted files that no job has read in full.
//!
//! They are hashed only while no job wants the worker, and that stops within one read when a task comes. A
//! copy that cannot be read is tried again. A job that waits for one [asks](super::examination) for it.

use crate::worker::Worker;
use crate::{files::plain, lock};
use sluice_exchange::Exchange;
use sluice_mapreduce::Result;
use sluice_protocol::{
    CopyToHash, FileId, HashProgress, HashedCopy, Inspection, PlainFile, ToLeader,
};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

/// The worker must have been idle for so many looks, at this interval. An open job usually has more
/// work within seconds. But one may also be stuck for long, and that must not stop the hashing.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const IDLE_LOOKS: u32 = 5;
const IDLE_LOOKS_BESIDE_A_JOB: u32 = 100;
/// The pause before a further try grows by so much each time. The last try comes after about a day,
/// and the leader asks again in each session and for each job.
const RETRY_STEP: Duration = Duration::from_millis(500);
const MAX_TRIES: u32 = 600;
/// A huge file is hashed for so long at a time, and then lets the others go first.
const TURN: Duration = Duration::from_secs(10);

/// The copies that the leader wants hashed. It asks again in each session for those that it has not
/// heard of, so a report may be lost.
#[derive(Default)]
pub struct UnprovedCopies {
    waiting: Mutex<Waiting>,
    added: Notify,
}

#[derive(Default)]
struct Waiting {
    /// How often each copy has failed.
    failures: BTreeMap<CopyToHash, u32>,
    /// When to try each. Those that have not failed come first.
    due: BTreeSet<(Option<Instant>, CopyToHash)>,
}

impl UnprovedCopies {
    pub fn add(&self, copies: Vec<CopyToHash>) {
        let (Waiting { failures, due }, copies) =
            (&mut *lock(&self.waiting), BTreeSet::from_iter(copies));
        failures.retain(|copy, _| !copies.contains(copy));
        due.retain(|(_, copy)| !copies.contains(copy));
        due.extend(copies.into_iter().map(|copy| (None, copy)));
        self.added.notify_one();
    }

    /// Hashes on another thread whenever some copy is due.
    pub async fn hash(self: Arc<Self>, worker: Arc<Worker>, exchange: Arc<Exchange>) -> Infallible {
        loop {
            let next =
                lock(&self.waiting).due.first().map(|(at, _)| at.unwrap_or_else(Instant::now));
            match next {
                Some(at) => _ = tokio::time::timeout_at(at.into(), self.added.notified()).await,
                None => self.added.notified().await,
            }
            let (queue, worker, exchange) = (self.clone(), worker.clone(), exchange.clone());
            _ = spawn_blocking(move || queue.hash_all(&worker, &exchange)).await;
        }
    }

    /// Takes out a copy that is due, and says how often it has failed.
    fn next(&self) -> Option<(CopyToHash, u32)> {
        let Waiting { failures, due } = &mut *lock(&self.waiting);
        due.first().filter(|(at, _)| *at <= Some(Instant::now()))?;
        let (_, copy) = due.pop_first()?;
        let failed = failures.remove(&copy).unwrap_or(0);
        Some((copy, failed))
    }

    /// Hashes those that are due, one at a time.
    fn hash_all(&self, worker: &Arc<Worker>, exchange: &Exchange) {
        let idle_looks = Cell::new(0);
        let progress = |_| wait_until_idle(worker, exchange, &idle_looks);
        while let Some((listed, failed)) = self.next() {
            progress(HashProgress::default());
            let (began, has_yielded) = (Instant::now(), Cell::new(false));
            let has_turn = || {
                has_yielded.set(began.elapsed() >= TURN && !lock(&self.waiting).due.is_empty());
                !has_yielded.get()
            };
            let Err(failure) = report_hash_while(&has_turn, worker, &listed, &progress) else {
                continue;
            };
            if has_yielded.get() {
                let Waiting { failures, due } = &mut *lock(&self.waiting);
                failures.insert(listed.clone(), failed);
                due.insert((Some(Instant::now()), listed));
                continue;
            }
            if failed == 0 {
                tracing::warn!(%failure, "a copy cannot be compared with the others yet");
            }
            let Waiting { failures, due } = &mut *lock(&self.waiting);
            if failed + 1 < MAX_TRIES && !due.contains(&(None, listed.clone())) {
                failures.insert(listed.clone(), failed + 1);
                due.insert((Some(Instant::now() + RETRY_STEP * (failed + 1)), listed));
            }
        }
    }
}

fn wait_until_idle(worker: &Arc<Worker>, exchange: &Exchange, idle_looks: &Cell<u32>) {
    loop {
        let is_idle = worker.pool.is_idle() && exchange.transfers() == 0;
        let has_jobs = worker.update(|state| state.jobs().next().is_some());
        let enough = if has_jobs { IDLE_LOOKS_BESIDE_A_JOB } else { IDLE_LOOKS };
        if is_idle && idle_looks.get() >= enough {
            return;
        }
        idle_looks.set(if is_idle { idle_looks.get() + 1 } else { 0 });
        std::thread::sleep(LOOK_EVERY);
    }
}

/// Hashes and inspects a copy as it is now, and tells the leader.
pub fn report_hash(
    worker: &Arc<Worker>,
    copy: &CopyToHash,
    progress: &dyn Fn(HashProgress),
) -> Result<()> {
    report_hash_while(&|| true, worker, copy, progress)
}

fn report_hash_while(
    is_wanted: &dyn Fn() -> bool,
    worker: &Arc<Worker>,
    copy: &CopyToHash,
    progress: &dyn Fn(HashProgress),
) -> Result<()> {
    let CopyToHash { listed, name } = copy;
    // The listing was allowed to see this file, but not one that a link has since put in its place.
    let host = worker.host.confined_to(&Some(vec![listed.path.clone()]));
    let path = Path::new(&listed.path);
    let (file, metadata) = plain::open_regular(&host, path)?;
    // It comes first, so that the stamp which goes with the hash vouches for it too.
    let inspection = worker.registry.inspect(name, &file, metadata.len());
    let (now, hash) = worker.hashes.hash_while(is_wanted, &file, path, progress)?;
    let (found, inspection) = match listed.stamp.stands(now.stamp) {
        true => (listed.clone(), inspection),
        false => (PlainFile { path: listed.path.clone(), stamp: now.stamp }, Inspection::Unknown),
    };
    let id = Some(FileId::of(Some(worker.machine), &metadata));
    let listed = listed.clone();
    worker.report(ToLeader::HashedCopy(HashedCopy {
        listed,
        found,
        bytes: now.bytes,
        hash,
        id,
        inspection,
    }));
    Ok(())
}
