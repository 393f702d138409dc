//! Lends the leader's thread to the workers' sessions while it has [time to spare](SpareTime), and sees to it
//! that no session is lost when the leader keeps that thread for long.
//!
//! The leader is polled outside of the thread's runtime, which runs the sessions only while the leader waits.
//! A *standby* thread can therefore take the runtime over in the middle of a long step. It also sends every
//! node heartbeats meanwhile, for as long as the leader would excuse the nodes' own silence.

use crate::Handle;
use sluice_coordinator::{MAX_EXCUSED, SpareTime};
use sluice_protocol::{FromLeader, HEARTBEAT_INTERVAL, Time};
use sluice_wire::now;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::sync::{Notify, mpsc};
use tokio::task::{JoinSet, yield_now};

/// How often the standby looks at the leader. It takes over if it finds the same turn under way twice.
const LOOK_INTERVAL: Duration = Duration::from_millis(125);

pub struct LeaderThread {
    runtime: tokio::runtime::Handle,
    spare_until: AtomicU64,
    /// Counts the beginnings and the ends of the leader's turns, and so is odd during one.
    turns: Arc<AtomicU64>,
    turn_ended: Notify,
    /// The outboxes of the sessions that have been welcomed.
    outboxes: Mutex<Vec<mpsc::WeakSender<FromLeader>>>,
}

/// Tells the thread that the leader has something to do.
#[derive(Default)]
struct LeaderWaker {
    is_woken: AtomicBool,
    woken: Notify,
}

impl Wake for LeaderWaker {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, SeqCst);
        self.woken.notify_one();
    }
}

impl LeaderThread {
    /// `runtime` must have no thread of its own.
    pub fn new(runtime: &Runtime, turns: Arc<AtomicU64>) -> LeaderThread {
        let (spare_until, turn_ended, outboxes) = Default::default();
        LeaderThread { runtime: runtime.handle().clone(), spare_until, turns, turn_ended, outboxes }
    }

    /// Gives this thread to `leader` and to `runtime` in turn, until `leader` is ready.
    pub fn run<T>(
        &self,
        runtime: &Runtime,
        scheduler: &Handle,
        leader: impl Future<Output = T>,
    ) -> io::Result<T> {
        std::thread::scope(|scope| {
            let (_running, stopped) = std::sync::mpsc::channel();
            let stand_by = move || self.stand_by(runtime, scheduler, &stopped);
            std::thread::Builder::new().name("standby".into()).spawn_scoped(scope, stand_by)?;
            Ok(self.take_turns(runtime, leader))
        })
    }

    fn take_turns<T>(&self, runtime: &Runtime, leader: impl Future<Output = T>) -> T {
        let (mut leader, signal) = (pin!(leader), Arc::<LeaderWaker>::default());
        let waker = Waker::from(signal.clone());
        loop {
            signal.is_woken.store(false, SeqCst);
            self.turns.fetch_add(1, SeqCst);
            let turn =
                |_: &mut Context| leader.as_mut().poll(&mut Context::from_waker(&waker)).into();
            // Unlike the runtime's own `block_on`, this leaves the runtime free for another thread.
            let polled = self.runtime.block_on(poll_fn(turn));
            self.turns.fetch_add(1, SeqCst);
            self.turn_ended.notify_waiters();
            if let Poll::Ready(result) = polled {
                return result;
            }
            runtime.block_on(async {
                // A leader that never has to wait must still let the timers and the sessions run.
                if signal.is_woken.load(SeqCst) {
                    yield_now().await;
                }
                signal.woken.notified().await;
            });
        }
    }

    fn stand_by(
        &self,
        runtime: &Runtime,
        scheduler: &Handle,
        stopped: &std::sync::mpsc::Receiver<()>,
    ) {
        let mut last_seen = 0;
        while stopped.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let turn_ended = self.turn_ended.notified();
            let turn = self.turns.load(SeqCst);
            if std::mem::replace(&mut last_seen, turn) == turn && turn % 2 == 1 {
                runtime.block_on(async {
                    tokio::select! {
                        () = turn_ended => {}
                        () = self.send_heartbeats(scheduler) => {}
                    }
                });
            }
        }
    }

    /// Never returns. The nodes should give up a leader that hangs or has been deposed, so they then hear nothing.
    async fn send_heartbeats(&self, scheduler: &Handle) {
        let began = now();
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            let status = scheduler.status();
            let leads = status.leader().is_some_and(|leader| leader.id == status.id);
            if leads && now() - began < MAX_EXCUSED {
                for outbox in self.outboxes().iter().filter_map(mpsc::WeakSender::upgrade) {
                    _ = outbox.try_send(FromLeader::Heartbeat);
                }
            }
        }
    }

    /// Has a session sent heartbeats during long steps, until its outbox is dropped.
    pub fn keep_alive(&self, outbox: &mpsc::Sender<FromLeader>) {
        let mut outboxes = self.outboxes();
        if outboxes.len() == outboxes.capacity() {
            outboxes.retain(|outbox| outbox.strong_count() > 0);
            let open = outboxes.len();
            outboxes.reserve(open);
        }
        outboxes.push(outbox.downgrade());
    }

    fn outboxes(&self) -> MutexGuard<'_, Vec<mpsc::WeakSender<FromLeader>>> {
        self.outboxes.lock().expect("nothing panics under this lock")
    }

    pub fn set_spare_time(&self, spare: &SpareTime) {
        self.spare_until.store(spare.until().0, SeqCst);
    }

    pub fn has_time(&self) -> bool {
        now() < Time(self.spare_until.load(SeqCst))
    }

    /// Runs `guest` on the thread, and cancels it if this is cancelled. Returns nothing if the thread has ended.
    pub async fn host<T: Send + 'static>(
        &self,
        guest: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let mut task = JoinSet::new();
        task.spawn_on(guest, &self.runtime);
        match task.join_next().await? {
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            other => other.ok(),
        }
    }
}
