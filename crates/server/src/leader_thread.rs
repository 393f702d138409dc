//! Lends the leader's thread to the workers' sessions while it has [time to spare](SpareTime).
//!
//! A session there is neither read nor written while the leader takes a step. So as soon as the leader is
//! late, all of them are sent back to their own threads before it takes another.

use sluice_coordinator::SpareTime;
use sluice_protocol::Time;
use sluice_wire::now;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::{JoinSet, yield_now};

/// The runtime polls more tasks than this each time that the leader yields.
const TASKS_PER_YIELD: usize = 32;

pub struct LeaderThread {
    runtime: Handle,
    spare_until: AtomicU64,
    guests: AtomicUsize,
    /// Tells the guests to go.
    pub must_leave: Notify,
}

impl LeaderThread {
    pub fn current() -> LeaderThread {
        let (spare_until, guests, must_leave) = Default::default();
        LeaderThread { runtime: Handle::current(), spare_until, guests, must_leave }
    }

    pub fn set_spare_time(&self, spare: &SpareTime) {
        self.spare_until.store(spare.until().0, Relaxed);
    }

    pub fn has_time(&self) -> bool {
        now() < Time(self.spare_until.load(Relaxed))
    }

    /// Runs `guest` on the thread, and cancels it if this is cancelled. Returns nothing if the thread has ended.
    pub async fn host<T: Send + 'static>(
        &self,
        guest: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let mut task = JoinSet::new();
        self.guests.fetch_add(1, Relaxed);
        task.spawn_on(guest, &self.runtime);
        let ended = task.join_next().await;
        self.guests.fetch_sub(1, Relaxed);
        match ended? {
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            other => other.ok(),
        }
    }

    /// The leader calls this between two steps.
    pub async fn clear_if_late(&self) {
        let guests = self.guests.load(Relaxed);
        if guests > 0 && !self.has_time() {
            self.must_leave.notify_waiters();
            for _ in 0..=guests / TASKS_PER_YIELD {
                yield_now().await;
            }
        }
    }
}
