//! The thread pool that tasks run on. Threads start when there is work, and end when they have been
//! idle for a while.
//!
//! There are up to `threads + 2`. Maps may take `threads` of them and so may reduces, but together
//! they leave one free. So neither kind can starve the other, and a flush, which the switch is
//! waiting for, never queues behind them. A map that preempts another is short, and may have that
//! last thread.

use crate::lock;
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

pub const SPARE_THREADS: usize = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Tasks have a lower priority than the socket thread, because a late heartbeat costs a session,
/// and a late hand-off leaves a slot idle.
pub const NICENESS: i32 = 5;

/// The run queues. Of the first three, the more urgent come first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Queue {
    Flush,
    Preempting,
    Map,
    Reduce,
    /// For a map that is suspected of killing workers. It waits until no task is running, and no
    /// other task starts until it has ended.
    Exclusive,
}

type Closure = Box<dyn FnOnce() + Send>;

pub struct ThreadPool(Arc<Shared>);

struct Shared {
    queues: Mutex<RunQueues>,
    submitted: Condvar,
}

/// The arrays are indexed by [`Queue`]. The leader bounds the number of waiting tasks.
#[derive(Default)]
struct RunQueues {
    waiting: [VecDeque<Closure>; 5],
    running: [usize; 5],
    /// How many maps may run at once.
    threads: usize,
    /// How many threads exist.
    spawned: usize,
}

impl RunQueues {
    fn start_next(&mut self) -> Option<(Queue, Closure)> {
        let [flushes, preempting, maps, reduces, exclusive] = self.running;
        let is_shared = exclusive == 0 && self.waiting[Queue::Exclusive as usize].is_empty();
        let room_for =
            |same_queue| is_shared && same_queue < self.threads && maps + reduces <= self.threads;
        let is_idle = flushes + preempting + maps + reduces + exclusive == 0;
        [
            (Queue::Flush, is_shared),
            (Queue::Preempting, is_shared && preempting + maps <= self.threads),
            (Queue::Map, room_for(maps)),
            (Queue::Reduce, room_for(reduces)),
            (Queue::Exclusive, is_idle),
        ]
        .into_iter()
        .filter(|(_, room)| *room)
        .find_map(|(queue, _)| Some((queue, self.waiting[queue as usize].pop_front()?)))
        .inspect(|(queue, _)| self.running[*queue as usize] += 1)
    }

    fn tasks(&self) -> usize {
        self.waiting.iter().map(VecDeque::len).chain(self.running).sum()
    }
}

impl ThreadPool {
    pub fn new(threads: usize) -> ThreadPool {
        let queues = Mutex::new(RunQueues { threads, ..RunQueues::default() });
        ThreadPool(Arc::new(Shared { queues, submitted: Condvar::new() }))
    }

    /// Queues work, which must not panic.
    pub fn submit(&self, queue: Queue, work: impl FnOnce() + Send + 'static) {
        let mut queues = lock(&self.0.queues);
        queues.waiting[queue as usize].push_back(Box::new(work));
        if queues.spawned < queues.tasks().min(queues.threads + SPARE_THREADS) {
            let shared = self.0.clone();
            match std::thread::Builder::new().name("task".into()).spawn(move || shared.run()) {
                Ok(_) => queues.spawned += 1,
                Err(error) if queues.spawned > 0 => {
                    tracing::warn!(%error, "cannot start another thread")
                }
                // Otherwise the task would wait for ever, while heartbeats say that all is well.
                Err(error) => {
                    panic!("cannot start a thread: {error}; raise the limit on processes")
                }
            }
        }
        self.0.submitted.notify_one();
    }

    pub fn is_idle(&self) -> bool {
        lock(&self.0.queues).tasks() == 0
    }
}

impl Shared {
    fn run(&self) {
        // On Linux this affects only this thread, and a failure only costs some latency.
        let _ = rustix::process::nice(NICENESS);
        let mut queues = lock(&self.queues);
        loop {
            if let Some((queue, work)) = queues.start_next() {
                drop(queues);
                work();
                queues = lock(&self.queues);
                queues.running[queue as usize] -= 1;
                if queue == Queue::Exclusive {
                    self.submitted.notify_all();
                }
                continue;
            }
            let waited;
            (queues, waited) = self
                .submitted
                .wait_timeout(queues, IDLE_TIMEOUT)
                .unwrap_or_else(PoisonError::into_inner);
            if waited.timed_out() && queues.spawned > queues.tasks() {
                queues.spawned -= 1;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn started(threads: usize, submitted: &[Queue]) -> [usize; 5] {
        let mut queues = RunQueues { threads, ..RunQueues::default() };
        for queue in submitted {
            queues.waiting[*queue as usize].push_back(Box::new(|| ()));
            while queues.start_next().is_some() {}
        }
        queues.running
    }

    #[test]
    fn no_queue_starves_another() {
        use Queue::*;
        assert_eq!(started(2, &[Map, Map, Map, Reduce, Reduce, Flush]), [1, 0, 2, 1, 0]);
        assert_eq!(started(2, &[Reduce, Reduce, Reduce, Map, Map, Flush]), [1, 0, 1, 2, 0]);
    }

    #[test]
    fn an_exclusive_map_runs_alone() {
        use Queue::*;
        assert_eq!(started(2, &[Exclusive, Exclusive, Map, Reduce, Flush]), [0, 0, 0, 0, 1]);
        assert_eq!(started(2, &[Map, Exclusive, Map, Flush]), [0, 0, 1, 0, 0]);
    }

    #[test]
    fn one_map_preempts_when_all_threads_are_busy() {
        use Queue::*;
        assert_eq!(started(2, &[Map, Map, Map, Reduce, Preempting, Preempting]), [0, 1, 2, 1, 0]);
    }
}
