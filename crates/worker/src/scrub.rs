//! Keeping the leader's count of this worker's blobs true: reading them all now and then, reading
//! again those that have failed, and reporting what any read finds.

use crate::export::Exports;
use crate::worker::Worker;
use rand::seq::IndexedRandom;
use sluice_exchange::Exchange;
use sluice_protocol::{BlobId, ContentHash, Failure, ToLeader};
use sluice_store::{Blob, Scrub, Store};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// An idle worker checks about 70 GB a day, in steps so short that new work hardly waits for one.
pub const SCRUB_EVERY: Duration = Duration::from_secs(10);
const SCRUB_STEPS: u32 = 128;
const SCRUB_STEP_BYTES: u64 = 64 << 10;
pub const SCRUB_PAUSE: Duration = Duration::from_secs(3600);
/// The scrub gives way to other work for this long. After that it takes turns of `BUSY_TURN`, and
/// one part in `BUSY_SHARE` of the disk's time at most.
const GIVE_WAY_FOR: Duration = Duration::from_secs(30);
const BUSY_TURN: Duration = Duration::from_millis(200);
const BUSY_SHARE: u32 = 50;
/// A disk that has not answered a read for so many seconds hangs.
const HUNG_AFTER_S: u32 = 150;
/// The wait before a damaged copy is read again doubles from a second up to this.
const MAX_READ_AGAIN_S: u32 = 60;

/// What has become of the reads of the blobs.
#[derive(Default)]
pub struct Watch {
    /// How long the scrub's step has taken. These are counted, since a pause of the whole process
    /// says nothing about its disk.
    waited_s: AtomicU32,
    /// The same for the oldest read of any other reader, since the scrub rests between its passes.
    oldest_waited_s: AtomicU32,
    losses: AtomicU64,
}

impl Watch {
    /// Fails while the disk hangs. The worker then stays away, so that its blobs are copied anew.
    pub fn check(&self) -> io::Result<()> {
        match self.waited_s.load(Relaxed).max(self.oldest_waited_s.load(Relaxed)) {
            ..HUNG_AFTER_S => Ok(()),
            _ => Err(io::Error::other("the disk has stopped answering reads; check it")),
        }
    }

    /// Counts how long the store's oldest read has waited.
    pub async fn time_reads(&self, store: &Store) -> Infallible {
        let mut oldest = None;
        loop {
            sleep(Duration::from_secs(1)).await;
            let earlier = std::mem::replace(&mut oldest, store.oldest_read());
            match oldest.is_some() && oldest == earlier {
                true => _ = self.oldest_waited_s.fetch_add(1, Relaxed),
                false => self.oldest_waited_s.store(0, Relaxed),
            }
        }
    }
}

/// Tells the leader of each copy that fails or recovers, whoever reads it and whatever becomes of
/// that reader's own report.
pub fn report_changes(worker: &Arc<Worker>) {
    let weak = Arc::downgrade(worker);
    worker.store.on_change(move |blob| {
        let Some(worker) = weak.upgrade() else { return };
        // It is looked up under the lock, so the last report is the true one.
        worker.update(|state| match worker.store.contains(blob) {
            true => state.report(ToLeader::FoundBlob(blob)),
            false => {
                worker.scrub_watch.losses.fetch_add(1, Relaxed);
                state.report(ToLeader::LostBlob(blob))
            }
        });
    });
}

/// Reads all of these blobs at once, and returns those that are sound. The store reports the others.
pub fn sound_among(store: &Store, blobs: Vec<(BlobId, ContentHash)>) -> Vec<BlobId> {
    let mut buffer = vec![0; 1 << 20];
    let mut read = |id, hash| -> Result<(), Failure> {
        let mut blob = Blob::open(store, id, hash)?;
        (0..blob.bytes()).step_by(buffer.len()).try_for_each(|offset| {
            let bytes = (blob.bytes() - offset).min(buffer.len() as u64);
            blob.read_exact_at(offset, &mut buffer[..bytes as usize])
        })
    };
    blobs.into_iter().filter(|&(id, hash)| read(id, hash).is_ok()).map(|it| it.0).collect()
}

/// Checks the blobs slowly, and hardly at all while a task, a transfer or an export wants the disk.
pub async fn scrub(
    worker: &Arc<Worker>,
    exchange: &Arc<Exchange>,
    exports: &Exports,
) -> Infallible {
    // A worker that is often restarted must not check the same few blobs each time.
    let blobs = worker.store.blobs();
    let first = blobs.choose(&mut rand::rng()).filter(|it| Some(*it) != blobs.first()).copied();
    let mut pass = Scrub::starting_at(&worker.store, first.unwrap_or_default());
    let (watch, mut is_whole, mut due) = (&worker.scrub_watch, first.is_none(), None);
    loop {
        sleep(SCRUB_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
        let (own, exchange, exports) = (worker.clone(), exchange.clone(), exports.clone());
        let mut turn = spawn_blocking(move || {
            let is_idle = || own.pool.is_idle() && exchange.transfers() == 0 && exports.is_idle();
            let step = || {
                pass.step(SCRUB_STEP_BYTES);
                own.scrub_watch.waited_s.store(0, Relaxed);
            };
            let due = take_turn(due, is_idle, step);
            (pass, due)
        });
        let ended = loop {
            match timeout(Duration::from_secs(1), &mut turn).await {
                Ok(ended) => break ended,
                Err(_) => _ = watch.waited_s.fetch_add(1, Relaxed),
            }
        };
        watch.waited_s.store(0, Relaxed);
        (pass, due) = match ended {
            Ok((pass, due)) if !pass.is_done() => (pass, due),
            _ => {
                // One damaged copy makes others likely, so it ends the pause.
                let (losses, began) = (watch.losses.load(Relaxed), Instant::now());
                while is_whole
                    && began.elapsed() < SCRUB_PAUSE
                    && watch.losses.load(Relaxed) == losses
                {
                    sleep(SCRUB_EVERY).await;
                }
                is_whole = true;
                (Scrub::new(&worker.store), None)
            }
        };
    }
}

/// Takes some steps, unless the worker is busy and the turn is not yet `due`. Returns when the next
/// is due, if the worker was busy.
fn take_turn(
    due: Option<Instant>,
    is_idle: impl Fn() -> bool,
    mut step: impl FnMut(),
) -> Option<Instant> {
    let began = Instant::now();
    let is_due = due.is_some_and(|due| due <= began);
    for done in 0..SCRUB_STEPS {
        if is_idle() || is_due && (done == 0 || began.elapsed() < BUSY_TURN) {
            step();
        } else if !is_due {
            return due.or(Some(began + GIVE_WAY_FOR));
        }
    }
    (!is_idle()).then(|| began + began.elapsed() * BUSY_SHARE)
}

/// Reads the copies that have failed, for as long as they are kept. It also notices if all have been
/// removed.
pub async fn read_damaged_again(store: &Store) -> Infallible {
    // For each, the seconds since it was first seen, and after how many it is read next.
    let mut ages = BTreeMap::<BlobId, (u32, u32)>::new();
    loop {
        sleep(Duration::from_secs(1)).await;
        let own = store.clone();
        _ = spawn_blocking(move || own.mend()).await;
        let (earlier, mut due) = (std::mem::take(&mut ages), Vec::new());
        for blob in store.damaged() {
            let (age_s, mut next_s) = earlier.get(&blob).copied().unwrap_or_default();
            if age_s >= next_s {
                next_s = age_s + age_s.clamp(1, MAX_READ_AGAIN_S);
                due.push(blob);
            }
            ages.insert(blob, (age_s + 1, next_s));
        }
        if !due.is_empty() {
            let store = store.clone();
            _ = spawn_blocking(move || due.into_iter().for_each(|it| store.read_again(it))).await;
        }
    }
}

#[cfg(test)]
#[test]
fn a_worker_that_is_never_idle_is_scrubbed_once_the_scrub_has_given_way_for_long_enough() {
    let steps = std::cell::Cell::new(0);
    let turn = |due| take_turn(due, || false, || steps.set(steps.get() + 1));
    assert!(turn(None).is_some());
    let later = Some(Instant::now() + SCRUB_PAUSE);
    assert_eq!((turn(later), steps.get()), (later, 0));
    assert!(turn(Some(Instant::now())).is_some() && steps.get() > 0);
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_worker_stays_away_while_any_read_of_a_blob_hangs() {
    let (folder, watch) = (tempfile::tempdir().unwrap(), Watch::default());
    let store = Store::open(folder.path()).unwrap();
    let blob = sluice_store::BlobWriter::create(&store, BlobId(7), None).unwrap();
    let (_, hash) = blob.commit().unwrap();
    // Opening a pipe hangs until it has a writer.
    let path = folder.path().join("blobs/7");
    std::fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let own = store.clone();
    let reader = std::thread::spawn(move || sound_among(&own, vec![(BlobId(7), hash)]));
    let is_away_after = async |seconds: u32| {
        _ = timeout(Duration::from_secs(seconds.into()), watch.time_reads(&store)).await;
        watch.check().is_err()
    };
    let began = Instant::now();
    while !is_away_after(HUNG_AFTER_S + 5).await {
        assert!(began.elapsed() < Duration::from_secs(60), "the read is not noticed");
    }
    assert!(!is_away_after(HUNG_AFTER_S - 5).await, "it has not waited for long enough");

    drop(std::fs::File::create(&path).unwrap());
    assert!(reader.join().unwrap().is_empty() && !is_away_after(HUNG_AFTER_S + 5).await);
}
