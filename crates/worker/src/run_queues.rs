//! Which of a worker's tasks may start. This has no threads and reads no clock.
//!
//! There are `threads + 2` places. Maps may take `threads` of them and so may reduces, but together
//! they leave one free. So neither kind can starve the other, and a flush, which the switch is
//! waiting for, never queues behind them. A map that preempts another is short, and may have that
//! last place. Help with another task takes only a thread that would be idle.
//!
//! Tasks may never end, and must not keep out another user's. So for a user who has no task
//! running, the places of long tasks count as free. That takes one task's memory beyond the budget
//! for each such user.

use std::sync::Arc;
use std::time::{Duration, Instant};

pub const SPARE_THREADS: usize = 2;
/// A task is long once it has run for this time.
const LONG_TASK: Duration = Duration::from_secs(2);

/// The run queues, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    Flush,
    Preempting,
    Map,
    Reduce,
    Help,
}

/// What the pool knows of a task.
#[derive(Clone)]
pub struct Ticket {
    pub user: Arc<str>,
    pub queue: Queue,
    pub is_preemptible: bool,
    /// When it was ordered, if the leader wants to hear of its progress.
    pub watched_since: Option<Instant>,
}

pub struct Running<R> {
    pub ticket: Ticket,
    pub began: Instant,
    pub task: R,
}

/// A task is a `W` while it waits, and an `R` while it runs.
pub struct RunQueues<W, R> {
    threads: usize,
    /// By queue, and the oldest first. The leader bounds their number.
    pub waiting: Vec<(Ticket, W)>,
    pub running: Vec<Running<R>>,
}

impl<W, R> RunQueues<W, R> {
    pub fn new(threads: usize) -> Self {
        RunQueues { threads, waiting: Vec::new(), running: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    pub fn push(&mut self, ticket: Ticket, task: W) {
        let at = self.waiting.partition_point(|(other, _)| other.queue <= ticket.queue);
        self.waiting.insert(at, (ticket, task));
    }

    /// The place in line of the task that should start now, if any should.
    pub fn next(&self, now: Instant) -> Option<usize> {
        let (all, short) = (self.count(|_| true), self.count(|it| now < it.began + LONG_TASK));
        let is_running = |user: &str| self.running.iter().any(|it| *it.ticket.user == *user);
        self.waiting.iter().position(|(Ticket { user, queue, .. }, _)| {
            self.has_room(*queue, all) || (self.has_room(*queue, short) && !is_running(user))
        })
    }

    /// Starts the task at this place in line, and returns its queue.
    pub fn start(&mut self, at: usize, now: Instant, start: impl FnOnce(W) -> R) -> Queue {
        let (ticket, task) = self.waiting.remove(at);
        let queue = ticket.queue;
        self.running.push(Running { ticket, began: now, task: start(task) });
        queue
    }

    /// How many of the chosen tasks run, by [`Queue`].
    fn count(&self, chosen: impl Fn(&&Running<R>) -> bool) -> [usize; 5] {
        let mut counts = [0; 5];
        self.running.iter().filter(chosen).for_each(|it| counts[it.ticket.queue as usize] += 1);
        counts
    }

    fn has_room(&self, queue: Queue, running: [usize; 5]) -> bool {
        let ([_, preempting, maps, reduces, _], threads) = (running, self.threads);
        let all: usize = running.iter().sum();
        all < threads + SPARE_THREADS
            && match queue {
                Queue::Flush => true,
                Queue::Preempting => preempting + maps <= threads,
                Queue::Map => maps < threads && maps + reduces <= threads,
                Queue::Reduce => reduces < threads && maps + reduces <= threads,
                Queue::Help => all < threads,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::Queue::*;
    use super::*;

    /// Submits tasks to a worker of two threads, each user's so long after those before, and
    /// returns how many of each queue have started.
    fn started(gap: Duration, submitted: &[(&str, &[Queue])]) -> [usize; 5] {
        let (mut queues, mut now) = (RunQueues::new(2), Instant::now());
        for (user, tasks) in submitted {
            now += gap;
            for &queue in *tasks {
                let (user, is_preemptible, watched_since) = ((*user).into(), false, None);
                queues.push(Ticket { user, queue, is_preemptible, watched_since }, ());
                while let Some(next) = queues.next(now) {
                    queues.start(next, now, drop);
                }
            }
        }
        queues.count(|_| true)
    }

    #[test]
    fn no_queue_starves_another() {
        let started = |tasks| started(Duration::ZERO, &[("ada", tasks)]);
        assert_eq!(started(&[Map, Map, Map, Reduce, Reduce, Flush]), [1, 0, 2, 1, 0]);
        assert_eq!(started(&[Reduce, Reduce, Reduce, Map, Map, Flush]), [1, 0, 1, 2, 0]);
    }

    #[test]
    fn help_takes_only_idle_threads() {
        let started = |tasks| started(Duration::ZERO, &[("ada", tasks)]);
        assert_eq!(started(&[Flush, Help, Help, Map]), [1, 0, 1, 0, 1]);
        assert_eq!(started(&[Map, Flush, Help]), [1, 0, 1, 0, 0]);
    }

    #[test]
    fn one_map_preempts_when_all_threads_are_busy() {
        let tasks = [Map, Map, Map, Reduce, Preempting, Preempting];
        assert_eq!(started(Duration::ZERO, &[("ada", &tasks)]), [0, 1, 2, 1, 0]);
    }

    #[test]
    fn long_tasks_let_in_one_task_of_each_other_user() {
        let full = ("ada", &[Flush; 5][..]);
        let others = [full, ("ada", &[Map]), ("bo", &[Reduce, Reduce]), ("cy", &[Map, Flush])];
        assert_eq!(started(LONG_TASK, &others), [4, 0, 1, 1, 0]);
        assert_eq!(started(Duration::ZERO, &others), [4, 0, 0, 0, 0]);
    }
}
