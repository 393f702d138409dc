//! Keeping the leader's count of this worker's blobs true: reading them all now and then, reading
//! again those that have failed, and reporting what any read finds.

use crate::disk::read_watch::HUNG_AFTER_S;
use crate::export::Exports;
use crate::worker::Worker;
use rand::seq::IndexedRandom;
use sluice_exchange::Exchange;
use sluice_protocol::{BlobId, ContentHash, Failure, ToLeader};
use sluice_store::{Blob, Scrub, Store};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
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
/// The wait before a damaged copy is read again doubles from a second up to this.
const MAX_READ_AGAIN_S: u32 = 60;
/// A disk that refuses writes is likely to die. Its copies are left alone for this long, so that they
/// count again only if the leader could not replace them.
const FAILED_DISK_RESTS_S: u32 = 30;

/// Has a copy fail whose read hangs, whoever began it. The worker stays, since it may have the last
/// copies of other blobs. That loss wakes the scrub, which finds out whether the whole disk hangs.
pub async fn time_reads(store: &Store) -> Infallible {
    loop {
        sleep(Duration::from_secs(1)).await;
        store.time_reads(HUNG_AFTER_S);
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
    // Each read is timed as one, and so is no longer than the scrub's.
    let mut buffer = vec![0; 4 * sluice_store::checked::CHUNK_BYTES];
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
            let is_idle = || is_idle(&own, &exchange, &exports);
            let step = || {
                pass.step(SCRUB_STEP_BYTES);
                own.scrub_watch.waited_s.store(0, Relaxed);
            };
            let due = take_turn(due, is_idle, step);
            (pass, due)
        });
        let disk_changes = worker.store.changes();
        let ended = loop {
            match timeout(Duration::from_secs(1), &mut turn).await {
                Ok(ended) => break ended.ok(),
                // The disk on which it hangs may be the one that was given up.
                Err(_) if worker.store.changes() != disk_changes => break None,
                Err(_) => _ = watch.waited_s.fetch_add(1, Relaxed),
            }
        };
        watch.waited_s.store(0, Relaxed);
        (pass, due) = match ended {
            Some((pass, due)) if !pass.is_done() => (pass, due),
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

fn is_idle(worker: &Worker, exchange: &Exchange, exports: &Exports) -> bool {
    worker.pool.is_idle() && exchange.transfers() == 0 && exports.is_idle()
}

/// Reads the blobs of the tasks that were stopped, once the worker has been idle for a while. A task
/// whose read hangs is overtaken and stopped, and only a read in this process is [timed](time_reads).
pub async fn read_interrupted(
    worker: &Arc<Worker>,
    exchange: &Arc<Exchange>,
    exports: &Exports,
) -> Infallible {
    let (mut unfinished, mut idle_s) = (None, 0);
    loop {
        sleep(Duration::from_secs(1)).await;
        idle_s = if is_idle(worker, exchange, exports) { idle_s + 1 } else { 0 };
        if idle_s < SCRUB_EVERY.as_secs() {
            continue;
        }
        let next = || Some(Scrub::of_one(&worker.store, worker.pool.take_interrupted()?));
        let Some(mut pass) = unfinished.take().or_else(next) else { continue };
        let (own, exchange, exports) = (worker.clone(), exchange.clone(), exports.clone());
        let turn = spawn_blocking(move || {
            let is_idle = || is_idle(&own, &exchange, &exports);
            take_turn(None, is_idle, || drop(pass.step(SCRUB_STEP_BYTES)));
            pass
        });
        unfinished = turn.await.ok().filter(|pass| !pass.is_done());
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

/// Reads the copies that have failed, for as long as they are kept.
pub async fn read_damaged_again(store: &Store) -> Infallible {
    // For each, the seconds since it was first seen, and after how many it is read next.
    let mut ages = BTreeMap::<BlobId, (u32, u32)>::new();
    loop {
        sleep(Duration::from_secs(1)).await;
        let (earlier, mut due) = (std::mem::take(&mut ages), Vec::new());
        for blob in store.damaged() {
            let (age_s, mut next_s) = earlier.get(&blob).copied().unwrap_or_default();
            let has_rested = age_s >= FAILED_DISK_RESTS_S;
            if age_s >= next_s && (has_rested || store.is_damaged_on_a_sound_disk(blob)) {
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
async fn a_copy_does_not_count_while_a_read_of_it_hangs_but_its_neighbour_does() {
    let folder = tempfile::tempdir().unwrap();
    let (store, [hung, other]) = (Store::open(folder.path()).unwrap(), [BlobId(7), BlobId(8)]);
    let create = |id| sluice_store::BlobWriter::create(&store, id, None).unwrap();
    let [(_, hash), _] = [hung, other].map(|id| create(id).commit().unwrap());
    let (tell, told) = std::sync::mpsc::channel();
    store.on_change(move |blob| tell.send(blob).unwrap());
    // Opening a pipe hangs until it has a writer.
    let (path, sound) = (store.path(hung), folder.path().join("sound"));
    std::fs::rename(&path, &sound).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let own = store.clone();
    let reader = std::thread::spawn(move || sound_among(&own, vec![(hung, hash)]));
    while !store.is_being_read(hung) {
        assert!(!reader.is_finished(), "the read does not hang");
        std::thread::sleep(Duration::from_millis(1));
    }
    let listed_after = async |seconds: u32| {
        _ = timeout(Duration::from_secs(seconds.into()), time_reads(&store)).await;
        store.blobs()
    };
    assert_eq!(listed_after(HUNG_AFTER_S - 5).await, [hung, other]);
    assert_eq!(listed_after(10).await, [other]);
    assert_eq!(told.try_recv(), Ok(hung));
    // These must not hang too.
    store.read_again(hung);
    assert!(sluice_store::Remains::open(&store, hung, 0).is_err());

    drop(std::fs::File::create(&path).unwrap());
    assert!(reader.join().unwrap().is_empty());
    std::fs::rename(&sound, &path).unwrap();
    store.read_again(hung);
    assert_eq!(listed_after(HUNG_AFTER_S + 5).await, [hung, other]);
}
