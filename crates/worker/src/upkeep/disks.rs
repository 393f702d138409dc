//! Looking after each of the worker's disks, doing without one that fails, and using it again when it works.
//!
//! Either change ends the session. The next one begins with a list of all that the worker still holds, so
//! the leader needs no other news, and judges a disk that returns as it would a worker that does.

use crate::disk::RunRecords;
use crate::disk::context::remove_leftovers;
use crate::disk::kept::KeptFolder;
use crate::disk::read_watch::HUNG_AFTER_S;
use crate::disk::remembered::has_any_missed_a_withdrawal;
use crate::state::{Held, KeptRun};
use crate::worker::Worker;
use sluice_protocol::BlobId;
use sluice_store::{Health, Volume};
use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

const STEP: Duration = Duration::from_secs(1);
/// A disk is used again after so many sound steps in a row. They double with each failure, up to the second.
const FIRST_TRIAL_STEPS: u32 = 3;
const MAX_TRIAL_STEPS: u32 = 3600;
/// The folder of blobs is listed once in so many steps.
const STEPS_TO_A_LISTING: u64 = 10;

/// Clears a disk that is about to be used, and returns its kept runs.
pub fn take_up(volume: &Volume) -> io::Result<Vec<KeptRun>> {
    remove_leftovers(volume)?;
    KeptFolder::clear(volume.root())
}

/// Each disk is looked after by itself, so that one that hangs holds up no other.
pub async fn tend_all(worker: &Arc<Worker>) -> Infallible {
    let mut tasks = JoinSet::new();
    for volume in worker.store.volumes() {
        tasks.spawn(tend(worker.clone(), volume.clone()));
        tasks.spawn(spot_check(volume.clone()));
    }
    std::future::pending().await
}

/// This is apart from [`tend`], since one blob whose read hangs does not show that its disk does.
async fn spot_check(volume: Volume) {
    let mut next = BlobId::default();
    for step in 1.. {
        sleep(STEP).await;
        let disk = volume.clone();
        let check = move || {
            if step % STEPS_TO_A_LISTING == 0 {
                disk.look_for_missing();
            }
            disk.spot_check(next)
        };
        next = spawn_blocking(check).await.unwrap_or_default();
    }
}

async fn tend(worker: Arc<Worker>, volume: Volume) {
    let (mut sound_steps, mut trial_steps) = (0, FIRST_TRIAL_STEPS);
    loop {
        sleep(STEP).await;
        let (own, disk, may_return) = (worker.clone(), volume.clone(), sound_steps >= trial_steps);
        let mut step = spawn_blocking(move || step(&own, &disk, may_return));
        let (was_sound, mut waited_s) = (volume.health() == Health::Sound, 0);
        let works = loop {
            match timeout(STEP, &mut step).await {
                Ok(works) => break works.unwrap_or(false),
                Err(_) => waited_s += 1,
            }
            if waited_s == HUNG_AFTER_S {
                let (own, disk) = (worker.clone(), volume.clone());
                // The runtime's threads may all be waiting for this disk.
                let leave = move || do_without(&own, &disk, Health::Hung, "it does not answer");
                _ = std::thread::Builder::new().spawn(leave);
            }
        };
        sound_steps = if works && !was_sound { sound_steps + 1 } else { 0 };
        if !was_sound && volume.health() == Health::Sound {
            trial_steps = MAX_TRIAL_STEPS.min(2 * trial_steps);
        }
    }
}

/// Returns whether the disk works.
fn step(worker: &Arc<Worker>, volume: &Volume, may_return: bool) -> bool {
    let has_others = worker.store.volumes().len() > 1;
    if has_others && volume.has_read_older_than(HUNG_AFTER_S) {
        do_without(worker, volume, Health::Hung, "a read of it hangs");
        return false;
    }
    let mut outcome = volume.probe();
    if outcome.is_err() && !has_others {
        // A folder that was merely emptied is no reason to end the session.
        outcome = volume.mend().and_then(|()| volume.probe());
    }
    if outcome.is_ok() && volume.repeat_unlinks() {
        worker.disks_changed.notify_one();
    }
    if outcome.is_ok() && volume.health() == Health::Sound {
        if worker.store.set_health(volume, Health::Sound) {
            tell_of_return(worker, volume);
        }
        worker.store.drop_replaced(volume);
    } else if outcome.is_ok() && may_return {
        outcome = use_again(worker, volume);
    }
    if let Err(error) = &outcome {
        do_without(worker, volume, Health::Failing, &error.to_string());
    }
    _ = volume.mend();
    volume.tend_trash(STEP);
    volume.drop_unused_labels();
    // The caches leave a disk that fills up, but not from under a job.
    if worker.host_for_jobs().folder == volume.scratch()
        && !worker.store.takes_turns(volume)
        && worker.update(|state| state.jobs().next().is_none())
    {
        _ = worker.open_caches();
    }
    outcome.is_ok()
}

fn do_without(worker: &Arc<Worker>, volume: &Volume, health: Health, why: &str) {
    let is_on_it = |path: &Path| path.starts_with(volume.root());
    // Under the lock, so that no inventory has the one change without the other.
    let kept = worker.update(|state| {
        let is_news = worker.store.set_health(volume, health);
        if is_news && volume.health() == Health::Sound {
            tracing::error!(folder = %volume.root().display(), why, "the last disk has failed");
            worker.disks_changed.notify_one();
            return None;
        }
        is_news.then(|| {
            state.forget_lost(|held| match held {
                Held::Run(run) => match &run.records {
                    RunRecords::Mapped(runs) => runs.iter().any(|run| is_on_it(run.path())),
                    RunRecords::Reused(runs) => runs.iter().any(|kept| is_on_it(kept.run.path())),
                },
                Held::Output(runs) => runs.iter().any(|run| is_on_it(run.path())),
                Held::Segment(segment) => is_on_it(&segment.path),
            });
            Vec::from_iter(state.kept_runs().copied())
        })
    });
    let Some(mut kept) = kept else { return };
    tracing::error!(folder = %volume.root().display(), why, "going on without a disk");
    if let Err(error) = worker.open_caches() {
        tracing::warn!(%error, "cannot move the caches to another disk");
    }
    worker.disks_changed.notify_one();
    kept.retain(|run| !worker.kept.has(run));
    worker.update(|state| state.drop_kept(&kept));
}

fn use_again(worker: &Arc<Worker>, volume: &Volume) -> io::Result<()> {
    worker.store.cluster().map_or(Ok(()), |cluster| volume.join(cluster))?;
    volume.look_again()?;
    let kept = take_up(volume)?;
    let is_behind = has_any_missed_a_withdrawal(worker.store.sound().into_iter().chain([volume]));
    worker.store.set_health(volume, Health::Sound);
    worker.update(|state| state.restore_kept(kept));
    if is_behind {
        worker.update(|state| state.drop_kept_by_path());
    }
    tell_of_return(worker, volume);
    Ok(())
}

fn tell_of_return(worker: &Worker, volume: &Volume) {
    tracing::warn!(folder = %volume.root().display(), "a disk works again");
    worker.disks_changed.notify_one();
}
