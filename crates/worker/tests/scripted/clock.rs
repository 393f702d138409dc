//! The clock of a test's timers, and of its workers', which share its thread.
//!
//! It follows the host's clock while that thread runs, and stands still while the host holds the
//! thread up. Otherwise a stall of 3 s would end the worker's session, though the scripted leader
//! had no chance to speak. Tokio's own virtual time would not do: it jumps ahead whenever the thread
//! waits, and here it waits for sockets and for other processes.

use sluice_wire::thread_time;
use std::cell::RefCell;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;

const TICK: Duration = Duration::from_millis(1);
/// The most that counts of a time in which the thread neither computed nor heard a tick.
const MAX_GAP: Duration = Duration::from_millis(100);

thread_local! {
    /// Alive for as long as the runtime that has the clock.
    static RUNNING: RefCell<Weak<()>> = const { RefCell::new(Weak::new()) };
}

/// Gives this test's runtime the clock, unless it has it.
pub fn start() {
    if RUNNING.with_borrow(Weak::strong_count) > 0 {
        return;
    }
    let running = Arc::new(());
    RUNNING.set(Arc::downgrade(&running));
    tokio::time::pause();

    // Tokio does not move a paused clock by itself while a blocking task runs.
    let (tick, mut ticks) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        while tick.blocking_send(()).is_ok() {
            std::thread::sleep(TICK);
        }
    });
    let (mut last_tick, mut last_computed) = (Instant::now(), thread_time());
    tokio::spawn(async move {
        let _running = running;
        while ticks.recv().await.is_some() {
            let (now, computed) = (Instant::now(), thread_time());
            // A test may move its runtime to another thread, whose count begins at zero.
            let step = (now - last_tick).min(computed.saturating_sub(last_computed) + MAX_GAP);
            (last_tick, last_computed) = (now, computed);
            tokio::time::advance(step).await;
        }
    });
}

#[tokio::test]
async fn a_session_outlasts_a_stall_of_the_host() {
    let rig = crate::script::Rig::start().await;
    let mut leader = rig.session().await;
    leader.settle().await;
    std::thread::sleep(sluice_protocol::SESSION_TIMEOUT + Duration::from_secs(1));
    tokio::time::sleep(Duration::from_millis(10)).await;
    leader.settle().await;
}

#[tokio::test]
async fn a_worker_still_gives_up_on_a_leader_that_does_not_answer() {
    let rig = crate::script::Rig::start().await;
    let _unanswered = rig.called().await;
    rig.session().await.settle().await;
}
