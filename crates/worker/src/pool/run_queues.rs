//! Which of a worker's tasks may start. This has no threads and reads no clock.
//!
//! There are `threads + 2` places. Maps may take `threads` of them and so may reduces, but together
//! they leave one free. So neither kind can starve the other, and a flush, which the switch is
//! waiting for, never queues behind them. A map that preempts another is short, and may have that
//! last place. Help with another task takes the place of a map, but leaves the maps one core, so that
//! the disk does not idle.
//!
//! While a large job maps, slices of its splits are always waiting. So they come last.
//!
//! Tasks may never end, and must not keep out another user's. So for a user who has no task
//! running, the places of long tasks count as free. That takes one task's memory beyond the budget
//! for each such user.

use crate::budget::SPARE_THREADS;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A task is long once it has run for this time.
pub const LONG_TASK: Duration = Duration::from_secs(2);

/// The run queues, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    Flush,
    Preempting,
    /// A small job's map.
    Expedited,
    Reduce,
    Help,
    Map,
}

/// How many tasks run, by [`Queue`].
type Counts = [usize; 6];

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

/// The tasks of one user in one queue. Either all of them may start, or none.
pub type Line = (Queue, Arc<str>);

/// A task is a `W` while it waits, and an `R` while it runs. It is found by its `K`.
///
/// Tens of thousands may wait, so nothing here goes over them all.
pub struct RunQueues<K, W, R> {
    threads: usize,
    /// The tasks that wait, by the order of their arrival. No line is empty.
    lines: BTreeMap<Line, BTreeMap<u64, (Ticket, K, W)>>,
    places: BTreeMap<(K, u64), Line>,
    arrivals: u64,
    pub running: Vec<Running<R>>,
}

impl<K: Copy + Ord, W, R> RunQueues<K, W, R> {
    pub fn new(threads: usize) -> Self {
        let (lines, places, arrivals, running) = Default::default();
        RunQueues { threads, lines, places, arrivals, running }
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.running.is_empty()
    }

    pub fn push(&mut self, ticket: Ticket, key: K, task: W) {
        let line = (ticket.queue, ticket.user.clone());
        self.arrivals += 1;
        self.places.insert((key, self.arrivals), line.clone());
        self.lines.entry(line).or_default().insert(self.arrivals, (ticket, key, task));
    }

    pub fn waiting(&self) -> impl Iterator<Item = (&Ticket, K)> {
        self.lines.values().flat_map(BTreeMap::values).map(|(ticket, key, _)| (ticket, *key))
    }

    /// Takes out all that waits under this key.
    pub fn withdraw(&mut self, key: K) -> Vec<W> {
        let places = self.places.range((key, 0)..=(key, u64::MAX));
        let places = Vec::from_iter(places.map(|(place, _)| *place));
        places.into_iter().filter_map(|place| self.take(place)).map(|(_, task)| task).collect()
    }

    /// The place of the task that should start now, if any should.
    pub fn next(&self, now: Instant) -> Option<(K, u64)> {
        let (all, short) = (self.count(|_| true), self.count(|it| now < it.began + LONG_TASK));
        let is_running = |user: &str| self.running.iter().any(|it| *it.ticket.user == *user);
        let open = self.lines.iter().filter(|((queue, user), _)| {
            self.has_room(*queue, all) || (self.has_room(*queue, short) && !is_running(user))
        });
        let heads = open.filter_map(|((queue, _), tasks)| {
            tasks.first_key_value().map(|(arrival, (_, key, _))| (*queue, *arrival, *key))
        });
        heads.min().map(|(_, arrival, key)| (key, arrival))
    }

    /// Starts the task at this place, and returns its queue.
    pub fn start(&mut self, place: (K, u64), now: Instant, start: impl FnOnce(W) -> R) -> Queue {
        let (ticket, task) = self.take(place).expect("`next` has named it");
        let queue = ticket.queue;
        self.running.push(Running { ticket, began: now, task: start(task) });
        queue
    }

    fn take(&mut self, place: (K, u64)) -> Option<(Ticket, W)> {
        let line = self.places.remove(&place)?;
        let tasks = self.lines.get_mut(&line)?;
        let (ticket, _, task) = tasks.remove(&place.1)?;
        if tasks.is_empty() {
            self.lines.remove(&line);
        }
        Some((ticket, task))
    }

    /// How many of the chosen tasks run.
    fn count(&self, chosen: impl Fn(&&Running<R>) -> bool) -> Counts {
        let mut counts = Counts::default();
        self.running.iter().filter(chosen).for_each(|it| counts[it.ticket.queue as usize] += 1);
        counts
    }

    fn has_room(&self, queue: Queue, running: Counts) -> bool {
        let ([flushes, preempting, expedited, reduces, help, others], threads) =
            (running, self.threads);
        let (all, maps) = (running.iter().sum::<usize>(), expedited + others);
        let leaves_one_free = maps + reduces + help <= threads;
        all < threads + SPARE_THREADS
            && match queue {
                Queue::Flush => true,
                Queue::Preempting => preempting + maps <= threads,
                Queue::Expedited => expedited < threads && leaves_one_free,
                Queue::Reduce => reduces < threads && leaves_one_free,
                Queue::Help => {
                    help + (flushes + maps.min(1)).max(preempting + maps + reduces) < threads
                }
                Queue::Map => maps + help < threads && leaves_one_free,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::Queue::*;
    use super::*;

    /// Submits tasks to a worker of two threads, each user's so long after those before, and
    /// returns how many flushes, preempting maps, other maps, reduces and helpers have started.
    fn started(gap: Duration, submitted: &[(&str, &[Queue])]) -> [usize; 5] {
        let (mut queues, mut now) = (RunQueues::new(2), Instant::now());
        for (user, tasks) in submitted {
            now += gap;
            for &queue in *tasks {
                let (user, is_preemptible, watched_since) = ((*user).into(), false, None);
                queues.push(Ticket { user, queue, is_preemptible, watched_since }, (), ());
                while let Some(next) = queues.next(now) {
                    queues.start(next, now, drop);
                }
            }
        }
        let [flushes, preempting, expedited, reduces, help, maps] = queues.count(|_| true);
        [flushes, preempting, expedited + maps, reduces, help]
    }

    #[test]
    fn no_queue_starves_another() {
        let started = |tasks| started(Duration::ZERO, &[("ada", tasks)]);
        assert_eq!(started(&[Map, Map, Map, Reduce, Reduce, Flush]), [1, 0, 2, 1, 0]);
        assert_eq!(started(&[Reduce, Reduce, Reduce, Map, Map, Flush]), [1, 0, 1, 2, 0]);
    }

    #[test]
    fn help_takes_only_the_places_of_maps() {
        let started = |tasks| started(Duration::ZERO, &[("ada", tasks)]);
        assert_eq!(started(&[Flush, Help, Help, Map]), [1, 0, 1, 0, 1]);
        assert_eq!(started(&[Map, Flush, Help, Map]), [1, 0, 2, 0, 0]);
        assert_eq!(started(&[Map, Map, Flush, Help]), [1, 0, 2, 0, 0]);
    }

    #[test]
    fn a_small_jobs_map_begins_while_slices_have_all_threads() {
        let tasks = [Map, Map, Map, Expedited, Expedited, Flush];
        assert_eq!(started(Duration::ZERO, &[("ada", &tasks)]), [1, 0, 3, 0, 0]);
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

    #[test]
    fn a_long_line_is_not_gone_over_for_each_task() {
        let (mut queues, began) = (RunQueues::new(2), sluice_wire::thread_time());
        let ticket = Ticket {
            user: "eve".into(),
            queue: Reduce,
            is_preemptible: false,
            watched_since: None,
        };
        for key in 0..200_000 {
            queues.push(ticket.clone(), key, ());
            let now = Instant::now();
            queues.next(now).into_iter().for_each(|next| _ = queues.start(next, now, drop));
            assert!(sluice_wire::thread_time() - began < Duration::from_secs(10));
        }
        assert_eq!((0..200_000).flat_map(|key| queues.withdraw(key)).count(), 199_998);
    }
}
