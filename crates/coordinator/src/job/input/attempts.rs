//! The attempts to map a split, from their assignment until their runs are in a map output.
//!
//! This table is the only place that counts a job's busy threads and its unflushed runs.
//!
//! A large job has tens of thousands of attempts, nearly all of which are going as expected. So those
//! that hold a thread are in one queue by their deadlines, and a tick looks only at its head.

use crate::cluster::workers::WorkerInfo;
use rustc_hash::FxHashMap;
use sluice_protocol::{AttemptId, ContentId, MapOutputId, Split, Time, Wave};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, Range};

pub(in crate::job) struct Attempt {
    pub worker: NodeId,
    pub split: Split,
    /// How many of its worker's threads map it.
    pub threads: u32,
    /// The wave in which the split was expected to begin.
    pub wave: Wave,
    pub state: AttemptState,
    /// The ranges of the file that its mapper is given.
    pub needs: Vec<Range<u64>>,
    /// The content of which other workers send it some of those, if any do. Two copies may differ, so all must have that one.
    pub sent_content: Option<ContentId>,
    /// The other attempt at the same split, if one of the two is speculative. They share one claim,
    /// and the first to finish wins.
    pub rival: Option<AttemptId>,
    /// The workers that have been set to race it, and when.
    pub raced_by: Vec<(NodeId, Time)>,
    /// Whether this leader has told its mapper where the first record is.
    pub was_told_start: bool,
    /// Until then its map cannot be taken for overdue.
    pub expected_by: Time,
}

#[derive(Clone, Debug, PartialEq)]
pub(in crate::job) enum AttemptState {
    /// These ranges are on their way to its worker. If there are none, that worker cannot reach some
    /// holder, and the attempt waits for a thread of one that can, or for blocks to be relayed.
    Fetching(Vec<Range<u64>>),
    /// It has been mapping since this time.
    Mapping(Time),
    /// Its run, of this size, waits to be flushed.
    Mapped(u64),
    /// Its run is being flushed into this map output.
    Flushing(MapOutputId),
}

impl Attempt {
    /// An attempt that has been given no input yet.
    pub fn new(worker: NodeId, split: Split) -> Attempt {
        let state = AttemptState::Fetching(Vec::new());
        Attempt {
            worker,
            split,
            threads: 1,
            wave: 0,
            state,
            needs: Vec::new(),
            sent_content: None,
            rival: None,
            raced_by: Vec::new(),
            was_told_start: false,
            expected_by: Time(0),
        }
    }

    /// From when it has to be watched: at once if it lacks input or has a rival.
    fn deadline(&self) -> Time {
        match (&self.state, self.rival) {
            (AttemptState::Mapping(_), None) => self.expected_by,
            _ => Time(0),
        }
    }

    pub fn holds_thread(&self) -> bool {
        matches!(self.state, AttemptState::Fetching(_) | AttemptState::Mapping(_))
    }

    /// The threads that it has now.
    pub fn held_threads(&self) -> u32 {
        if self.holds_thread() { self.threads } else { 0 }
    }

    /// The part of its worker that maps it.
    pub fn part_of(&self, worker: &WorkerInfo) -> f64 {
        f64::from(self.threads) / f64::from(worker.threads)
    }

    pub fn mapping_since(&self) -> Option<Time> {
        if let AttemptState::Mapping(since) = self.state { Some(since) } else { None }
    }
}

#[derive(Default)]
pub(in crate::job) struct AttemptTable {
    attempts: FxHashMap<AttemptId, Attempt>,
    by_worker: FxHashMap<NodeId, WorkerAttempts>,
    /// Those that hold a thread, by their ages and by their deadlines.
    running: BTreeSet<AttemptId>,
    deadlines: BTreeSet<(Time, AttemptId)>,
    threads: u32,
}

#[derive(Default)]
struct WorkerAttempts {
    running: Vec<AttemptId>,
    threads: u32,
    flushing: BTreeSet<AttemptId>,
    /// In the order in which they were mapped.
    unflushed: Vec<AttemptId>,
    unflushed_bytes: u64,
    /// How many of them began in each wave.
    unflushed_waves: BTreeMap<Wave, u32>,
}

impl AttemptTable {
    pub fn insert(&mut self, id: AttemptId, attempt: Attempt) {
        let worker = self.by_worker.entry(attempt.worker).or_default();
        if attempt.holds_thread() {
            worker.running.push(id);
            worker.threads += attempt.threads;
            self.threads += attempt.threads;
            self.running.insert(id);
            self.deadlines.insert((attempt.deadline(), id));
        } else if let AttemptState::Mapped(run_bytes) = attempt.state {
            worker.unflushed.push(id);
            *worker.unflushed_waves.entry(attempt.wave).or_default() += 1;
            // The size is a worker's word, and may be anything.
            worker.unflushed_bytes = worker.unflushed_bytes.wrapping_add(run_bytes);
        } else {
            worker.flushing.insert(id);
        }
        self.set_rival(attempt.rival, Some(id));
        let earlier = self.attempts.insert(id, attempt);
        assert!(earlier.is_none(), "attempt {id} was entered twice");
    }

    pub fn remove(&mut self, id: AttemptId) -> Attempt {
        let attempt = self.attempts.remove(&id).expect("callers have looked it up");
        let worker = self.by_worker.entry(attempt.worker).or_default();
        if attempt.holds_thread() {
            worker.running.retain(|running| *running != id);
            worker.threads -= attempt.threads;
            self.threads -= attempt.threads;
            self.running.remove(&id);
            self.deadlines.remove(&(attempt.deadline(), id));
        } else if let AttemptState::Mapped(run_bytes) = attempt.state {
            worker.unflushed.retain(|unflushed| *unflushed != id);
            worker.unflushed_waves.entry(attempt.wave).and_modify(|count| *count -= 1);
            worker.unflushed_waves.retain(|_, count| *count > 0);
            worker.unflushed_bytes = worker.unflushed_bytes.wrapping_sub(run_bytes);
        } else {
            worker.flushing.remove(&id);
        }
        self.set_rival(attempt.rival, None);
        attempt
    }

    fn set_rival(&mut self, of: Option<AttemptId>, rival: Option<AttemptId>) {
        if let Some(id) = of.filter(|id| self.attempts.contains_key(id)) {
            self.update_running(id, |attempt| attempt.rival = rival);
        }
    }

    /// Changes an attempt that holds a thread, and goes on holding it.
    pub fn update_running(&mut self, id: AttemptId, change: impl FnOnce(&mut Attempt)) {
        let attempt = self.attempts.get_mut(&id).expect("callers have looked it up");
        let (held_thread, deadline) = (attempt.holds_thread(), attempt.deadline());
        change(attempt);
        if attempt.deadline() != deadline {
            self.deadlines.remove(&(deadline, id));
            self.deadlines.insert((attempt.deadline(), id));
        }
        assert!(held_thread && attempt.holds_thread(), "attempt {id} would be miscounted");
    }

    pub fn get(&self, id: AttemptId) -> Option<&Attempt> {
        self.attempts.get(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    /// All attempts, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (AttemptId, &Attempt)> {
        self.attempts.iter().map(|(id, attempt)| (*id, attempt))
    }

    /// Those that hold a thread, the oldest first.
    pub fn iter_running(&self) -> impl Iterator<Item = (AttemptId, &Attempt)> {
        self.running.iter().map(|id| (*id, &self[*id]))
    }

    /// Those that lack input, have a rival or were expected by now.
    pub fn watched(&self, now: Time) -> impl Iterator<Item = (AttemptId, &Attempt)> {
        let due = self.deadlines.iter().take_while(move |(deadline, _)| *deadline <= now);
        due.map(|(_, id)| (*id, &self[*id]))
    }

    /// Those that lack input, the oldest first.
    pub fn fetching(&self) -> impl Iterator<Item = (AttemptId, &Attempt)> {
        self.watched(Time(0)).filter(|(_, attempt)| attempt.mapping_since().is_none())
    }

    /// All of a worker's attempts, the oldest first.
    pub fn ids_on(&self, worker: NodeId) -> Vec<AttemptId> {
        let Some(own) = self.by_worker.get(&worker) else { return Vec::new() };
        oldest_first(own.running.iter().chain(&own.unflushed).chain(&own.flushing).copied())
    }

    /// This goes over all attempts.
    pub fn ids_where(&self, chosen: impl Fn(&Attempt) -> bool) -> Vec<AttemptId> {
        oldest_first(self.iter().filter(|(_, attempt)| chosen(attempt)).map(|(id, _)| id))
    }

    /// How many threads the attempts hold.
    pub fn running(&self) -> u32 {
        self.threads
    }

    pub fn running_on(&self, worker: NodeId) -> u32 {
        self.by_worker.get(&worker).map_or(0, |own| own.threads)
    }

    /// The attempts that hold a worker's threads.
    pub fn iter_running_on(&self, worker: NodeId) -> impl Iterator<Item = &Attempt> {
        let running = self.by_worker.get(&worker).into_iter().flat_map(|own| &own.running);
        running.map(|id| &self[*id])
    }

    /// The attempts whose runs wait on a worker to be flushed.
    pub fn unflushed_on(&self, worker: NodeId) -> &[AttemptId] {
        self.by_worker.get(&worker).map_or(&[], |it| &it.unflushed)
    }

    /// The earliest wave in which one of those began.
    pub fn first_unflushed_wave(&self, worker: NodeId) -> Option<Wave> {
        self.by_worker.get(&worker)?.unflushed_waves.keys().next().copied()
    }

    pub fn unflushed_bytes_on(&self, worker: NodeId) -> u64 {
        self.by_worker.get(&worker).map_or(0, |it| it.unflushed_bytes)
    }

    /// Panics unless the indexes follow from the attempts, and rivals name each other.
    pub fn check(&self) {
        let (mut running, mut all) = (0, 0);
        for (&worker, own) in &self.by_worker {
            let state = |id| {
                self.get(id)
                    .filter(|attempt| attempt.worker == worker)
                    .map(|attempt| &attempt.state)
            };
            use AttemptState::{Fetching, Flushing, Mapped, Mapping};
            assert!(
                own.running.iter().all(|id| matches!(state(*id), Some(Fetching(_) | Mapping(_))))
            );
            assert!(own.unflushed.iter().all(|id| matches!(state(*id), Some(Mapped(_)))));
            assert!(own.flushing.iter().all(|id| matches!(state(*id), Some(Flushing(_)))));
            assert_eq!(
                own.threads,
                self.iter_running_on(worker).map(Attempt::held_threads).sum::<u32>()
            );
            running += own.running.len();
            all += own.running.len() + own.unflushed.len() + own.flushing.len();
        }
        assert_eq!([self.running.len(), self.deadlines.len()], [running; 2]);
        assert_eq!(self.attempts.len(), all);
        assert_eq!(self.threads, self.by_worker.values().map(|own| own.threads).sum::<u32>());
        for (id, attempt) in self.iter() {
            assert!(!attempt.holds_thread() || self.deadlines.contains(&(attempt.deadline(), id)));
            let Some(rival) = attempt.rival.map(|rival| &self[rival]) else { continue };
            assert_eq!((rival.rival, &rival.split), (Some(id), &attempt.split));
            assert!(attempt.holds_thread(), "the first rival to finish must end the other");
        }
    }
}

fn oldest_first(ids: impl Iterator<Item = AttemptId>) -> Vec<AttemptId> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids
}

impl Index<AttemptId> for AttemptTable {
    type Output = Attempt;

    fn index(&self, id: AttemptId) -> &Attempt {
        &self.attempts[&id]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn attempt(worker: u32) -> Attempt {
        Attempt::new(NodeId(worker), Split { file: 0, range: 0..10 })
    }

    #[test]
    fn a_mapped_attempt_gives_its_thread_back_and_waits_for_a_flush() {
        let (mut table, id) = (AttemptTable::default(), AttemptId(1));
        table.insert(id, attempt(7));
        assert_eq!((table.running(), table.running_on(NodeId(7))), (1, 1));

        let mapped = Attempt { state: AttemptState::Mapped(500), ..table.remove(id) };
        table.insert(id, mapped);
        assert_eq!((table.running(), table.unflushed_bytes_on(NodeId(7))), (0, 500));
        assert_eq!(table.unflushed_on(NodeId(7)), [id]);
        table.check();
    }

    #[test]
    fn a_map_is_watched_only_once_it_is_late_or_raced() {
        let (mut table, first, second) = (AttemptTable::default(), AttemptId(1), AttemptId(2));
        let watched = |table: &AttemptTable| [9, 10].map(|now| table.watched(Time(now)).count());
        table.insert(first, attempt(0));
        assert_eq!((watched(&table), table.fetching().count()), ([1, 1], 1));
        table.update_running(first, |attempt| {
            (attempt.state, attempt.expected_by) = (AttemptState::Mapping(Time(1)), Time(10))
        });
        assert_eq!(watched(&table), [0, 1]);

        table.insert(second, Attempt { rival: Some(first), ..attempt(1) });
        assert_eq!((watched(&table), table.fetching().count()), ([2, 2], 1));
        table.remove(second);
        assert_eq!(watched(&table), [0, 1]);
    }

    #[test]
    fn rivals_know_of_each_other_until_one_is_removed() {
        let (mut table, first, second) = (AttemptTable::default(), AttemptId(1), AttemptId(2));
        table.insert(first, attempt(0));
        table.insert(second, Attempt { rival: Some(first), ..attempt(1) });
        assert_eq!(table[first].rival, Some(second));
        table.check();

        table.remove(second);
        assert_eq!(table[first].rival, None);
    }
}
