//! Noticing that copies of adopted files are gone, though no job reads them.
//!
//! The leader asks about each copy only every few minutes. In between, the worker goes over those that it has
//! called sound, and has the leader ask again as soon as one has changed, or a disk fails or does not answer.

use crate::files::file_hashes::FileState;
use crate::files::findings;
use crate::files::plain::open_regular;
use crate::lock;
use crate::worker::Worker;
use rustix::fs::{Advice, fadvise};
use sluice_protocol::ToLeader;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// So many copies are looked at in a step, and such pauses follow a step and a round.
const STEP_COPIES: usize = 100;
const STEP_PAUSE: Duration = Duration::from_millis(200);
const ROUND_PAUSE: Duration = Duration::from_secs(3);
/// A step that takes longer may hang.
const PATIENCE: Duration = Duration::from_secs(10);
/// A dead disk's files may be described from memory. So this often, one byte is read from each disk.
const READ_EVERY: Duration = Duration::from_secs(30);
/// A copy that the leader has not asked about for so long has left the catalog.
const FORGET_AFTER: Duration = Duration::from_secs(1200);

/// By path: the state in which each was last called sound, and when.
static WATCHED: Mutex<BTreeMap<String, (Option<FileState>, Instant)>> = Mutex::new(BTreeMap::new());

/// Watches a copy that has just been called sound.
pub fn add(path: &str) {
    add_in(path, std::fs::metadata(path).ok().map(|metadata| FileState::of(&metadata)));
}

/// The same for one that was in this state then.
pub fn add_in(path: &str, state: Option<FileState>) {
    lock(&WATCHED).insert(path.into(), (state, Instant::now()));
}

pub async fn watch_copies(worker: &Arc<Worker>) -> Infallible {
    let (live_disks, mut read_at) = (Arc::new(Mutex::new(BTreeSet::new())), Instant::now());
    loop {
        sleep(ROUND_PAUSE).await;
        let must_read = read_at.elapsed() >= READ_EVERY;
        if must_read {
            read_at = Instant::now();
            lock(&live_disks).clear();
        }
        lock(&WATCHED).retain(|_, (_, asked)| asked.elapsed() < FORGET_AFTER);
        // In a random order, each disk comes up within the first steps.
        let copies: HashMap<_, _> = lock(&WATCHED).clone().into_iter().collect();
        for step in Vec::from_iter(copies).chunks(STEP_COPIES) {
            let (mut step, own, live_disks) = (step.to_vec(), worker.clone(), live_disks.clone());
            let mut look = spawn_blocking(move || {
                let can_be_read = |path: &str, disk| {
                    lock(&live_disks).contains(&disk)
                        || reads(&own, path) && lock(&live_disks).insert(disk)
                };
                step.retain(|(path, (then, _))| {
                    !std::fs::metadata(path).is_ok_and(|now| {
                        Some(FileState::of(&now)) == *then
                            && (!must_read || can_be_read(path, now.dev()))
                    })
                });
                step.iter().for_each(|(path, _)| _ = lock(&WATCHED).remove(path));
                if !step.is_empty() {
                    own.report(ToLeader::CopiesInDoubt);
                }
            });
            if timeout(PATIENCE, &mut look).await.is_err() {
                worker.report(ToLeader::CopiesInDoubt);
                _ = look.await;
            }
            sleep(STEP_PAUSE).await;
        }
    }
}

/// Whether a copy's first byte can be read from its disk. If not, it is sound again only once all of it has been.
fn reads(worker: &Worker, path: &str) -> bool {
    let host = worker.host.confined_to(&Some(vec![path.into()]));
    let Ok((file, _)) = open_regular(&host, Path::new(path)) else { return false };
    _ = fadvise(&file, 0, NonZeroU64::new(2 << 20), Advice::DontNeed);
    file.read_at(&mut [0], 0).inspect_err(|_| findings::suspect(path)).is_ok()
}
