//! When a step of a look-up may run, and how far ahead of other work.
//!
//! Somebody waits for each, so it does not queue behind tasks or deliveries, and the kernel prefers it to them.
//! That is a user's due only while she asks for little. Once her steps have taken much of this worker's time,
//! they wait for each other and for those of users like her, and get only the processor time that is left over.

use crate::export::cancel::CancelToken;
use crate::lock;
use crate::pool::NICENESS;
use crate::pool::progress::{ProgressMeter, Usage};
use crate::pool::run_queues::LONG_TASK;
use sluice_protocol::{Export, ToLeader};
use sluice_wire::{PerUser, Uplink};
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Only the worker's own sockets come before a modest user's step.
const MODEST_NICENESS: i32 = 1;
const GREEDY_NICENESS: i32 = NICENESS + 10;
/// Somebody waits for a modest user's step, so it has all of the worker's threads.
const MODEST_THREADS: usize = usize::MAX;
const GREEDY_THREADS: usize = 2;
/// A worker runs so many steps of modest users for each of its threads. Most are over in milliseconds.
const MODEST_STEPS_PER_THREAD: usize = 4;
/// A user is modest while her steps take no more than one part in so many of the time...
const MODEST_SHARE: u32 = 4;
/// ...apart from this much at once.
const BURST: Duration = Duration::from_secs(2);
/// After such a pause, anybody is modest again.
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);

pub struct LookUps {
    /// How many steps one user may have running.
    own: PerUser,
    modest: Arc<Semaphore>,
    greedy: Arc<Semaphore>,
    debts: Mutex<Debts>,
}

/// The right to run one step. Its time is charged when this is dropped.
pub struct Turn {
    pub niceness: i32,
    /// How many threads the step may use, if the worker has them.
    pub threads: usize,
    look_ups: Arc<LookUps>,
    user: String,
    began: Instant,
    _permits: [Option<OwnedSemaphorePermit>; 2],
}

impl LookUps {
    pub fn new(threads: usize) -> LookUps {
        LookUps {
            own: PerUser::new(threads.max(2)),
            modest: Arc::new(Semaphore::new(threads * MODEST_STEPS_PER_THREAD)),
            greedy: Arc::new(Semaphore::new(threads)),
            debts: Mutex::default(),
        }
    }

    /// `spare` is the one further step of a user whom others' long ones keep waiting.
    pub async fn turn(self: Arc<Self>, user: String, spare: Arc<Semaphore>) -> Turn {
        let own = self.own.of(&user).acquire_owned().await;
        let is_greedy = lock(&self.debts).is_greedy(&user, Instant::now());
        let (shared, niceness, threads) = match is_greedy {
            true => (self.greedy.clone(), GREEDY_NICENESS, GREEDY_THREADS),
            false => (self.modest.clone(), MODEST_NICENESS, MODEST_THREADS),
        };
        let _permits = [own.ok(), permit_or_spare(shared, 1, spare).await];
        Turn { niceness, threads, look_ups: self, user, began: Instant::now(), _permits }
    }
}

/// Waits for some of the `shared` permits, or after a while for a user's own `spare` one.
pub async fn permit_or_spare(
    shared: Arc<Semaphore>,
    count: u32,
    spare: Arc<Semaphore>,
) -> Option<OwnedSemaphorePermit> {
    tokio::select! {
        permit = shared.acquire_many_owned(count) => permit.ok(),
        permit = async { tokio::time::sleep(LONG_TASK).await; spare.acquire_owned().await } => permit.ok(),
    }
}

/// Tells the leader for as long as a step advances, so that it is not repeated on another holder.
pub async fn report_progress(
    step: Option<CancelToken>,
    number: u64,
    uplink: &Uplink,
) -> Infallible {
    let Some(step) = step else { return std::future::pending().await };
    let mut meter = ProgressMeter::default();
    loop {
        tokio::time::sleep(Export::PROGRESS_INTERVAL).await;
        let usage = step.executor().map(Usage::of);
        if usage.is_some_and(|usage| meter.has_advanced(usage, Instant::now())) {
            uplink.send(ToLeader::StepAdvanced(number));
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        lock(&self.look_ups.debts).charge(&self.user, self.began.elapsed(), Instant::now());
    }
}

/// For each user, by when her share of the time will have paid for her steps.
#[derive(Default)]
struct Debts(HashMap<String, Instant>);

impl Debts {
    fn is_greedy(&self, user: &str, now: Instant) -> bool {
        self.0.get(user).is_some_and(|paid| *paid > now + BURST * MODEST_SHARE)
    }

    fn charge(&mut self, user: &str, took: Duration, now: Instant) {
        self.0.retain(|_, paid| *paid > now);
        let paid = self.0.entry(user.into()).or_insert(now);
        *paid = (*paid + took * MODEST_SHARE).min(now + FORGIVEN_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_user_who_has_taken_much_waits_alone_until_she_is_forgiven() {
        let (look_ups, now) = (Arc::new(LookUps::new(1)), Instant::now());
        lock(&look_ups.debts).charge("eve", 1000 * BURST, now);
        lock(&look_ups.debts).charge("ada", BURST / 2, now);
        let turn = async |user: &str| {
            let turn = look_ups.clone().turn(user.into(), Arc::new(Semaphore::new(0)));
            tokio::time::timeout(Duration::ZERO, turn).await.ok()
        };
        let turns = [turn("eve").await, turn("eve").await, turn("ada").await, turn("ada").await];
        let niceness = turns.each_ref().map(|turn| turn.as_ref().map(|turn| turn.niceness));
        let (modest, greedy) = (Some(MODEST_NICENESS), Some(GREEDY_NICENESS));
        assert_eq!(niceness, [greedy, None, modest, modest]);
        assert!(!lock(&look_ups.debts).is_greedy("eve", now + FORGIVEN_AFTER));
    }
}
