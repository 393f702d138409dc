//! The attempts to map a split, from their assignment until their runs are in a map output.
//!
//! This table is the only place that counts a job's busy threads and its unflushed runs.

use rustc_hash::FxHashMap;
use sluice_protocol::{AttemptId, MapOutputId, Split, Time, Wave};
use sluice_slots::NodeId;
use std::collections::BTreeMap;
use std::ops::{Index, Range};

pub(in crate::job) struct Attempt {
    pub worker: NodeId,
    pub split: Split,
    /// The wave in which the split was expected to begin.
    pub wave: Wave,
    pub state: AttemptState,
    /// The ranges of the file that its mapper is given.
    pub needs: Vec<Range<u64>>,
    /// The other attempt at the same split, if one of the two is speculative. They share one claim,
    /// and the first to finish wins.
    pub rival: Option<AttemptId>,
    /// The workers that have been set to race it, and when.
    pub raced_by: Vec<(NodeId, Time)>,
    /// Whether this leader has told its mapper where the first record is.
    pub was_told_start: bool,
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
            wave: 0,
            state,
            needs: Vec::new(),
            rival: None,
            raced_by: Vec::new(),
            was_told_start: false,
        }
    }

    pub fn holds_thread(&self) -> bool {
        matches!(self.state, AttemptState::Fetching(_) | AttemptState::Mapping(_))
    }

    pub fn mapping_since(&self) -> Option<Time> {
        if let AttemptState::Mapping(since) = self.state { Some(since) } else { None }
    }
}

#[derive(Default)]
pub(in crate::job) struct AttemptTable {
    attempts: BTreeMap<AttemptId, Attempt>,
    by_worker: FxHashMap<NodeId, WorkerAttempts>,
    running: u32,
}

#[derive(Default)]
struct WorkerAttempts {
    running: Vec<AttemptId>,
    /// In the order in which they were mapped.
    unflushed: Vec<AttemptId>,
    unflushed_bytes: u64,
    /// How many of them began in each wave.
    unflushed_waves: BTreeMap<Wave, u32>,
}

impl AttemptTable {
    pub fn insert(&mut self, id: AttemptId, attempt: Attempt) {
        let worker = self.by_worker.entry(attempt.worker).or_default();
        worker.running.extend(attempt.holds_thread().then_some(id));
        self.running += u32::from(attempt.holds_thread());
        if let AttemptState::Mapped(run_bytes) = attempt.state {
            worker.unflushed.push(id);
            *worker.unflushed_waves.entry(attempt.wave).or_default() += 1;
            // The size is a worker's word, and may be anything.
            worker.unflushed_bytes = worker.unflushed_bytes.wrapping_add(run_bytes);
        }
        self.set_rival(attempt.rival, Some(id));
        let earlier = self.attempts.insert(id, attempt);
        assert!(earlier.is_none(), "attempt {id} was entered twice");
    }

    pub fn remove(&mut self, id: AttemptId) -> Attempt {
        let attempt = self.attempts.remove(&id).expect("callers have looked it up");
        let worker = self.by_worker.entry(attempt.worker).or_default();
        worker.running.retain(|running| *running != id);
        self.running -= u32::from(attempt.holds_thread());
        if let AttemptState::Mapped(run_bytes) = attempt.state {
            worker.unflushed.retain(|unflushed| *unflushed != id);
            worker.unflushed_waves.entry(attempt.wave).and_modify(|count| *count -= 1);
            worker.unflushed_waves.retain(|_, count| *count > 0);
            worker.unflushed_bytes = worker.unflushed_bytes.wrapping_sub(run_bytes);
        }
        self.set_rival(attempt.rival, None);
        attempt
    }

    fn set_rival(&mut self, of: Option<AttemptId>, rival: Option<AttemptId>) {
        if let Some(attempt) = of.and_then(|id| self.attempts.get_mut(&id)) {
            attempt.rival = rival;
        }
    }

    /// Changes an attempt that holds a thread, and goes on holding it.
    pub fn update_running(&mut self, id: AttemptId, change: impl FnOnce(&mut Attempt)) {
        let attempt = self.attempts.get_mut(&id).expect("callers have looked it up");
        let held_thread = attempt.holds_thread();
        change(attempt);
        assert!(held_thread && attempt.holds_thread(), "attempt {id} would be miscounted");
    }

    pub fn get(&self, id: AttemptId) -> Option<&Attempt> {
        self.attempts.get(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    /// All attempts, the oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (AttemptId, &Attempt)> {
        self.attempts.iter().map(|(id, attempt)| (*id, attempt))
    }

    pub fn ids_where(&self, chosen: impl Fn(&Attempt) -> bool) -> Vec<AttemptId> {
        self.iter().filter(|(_, attempt)| chosen(attempt)).map(|(id, _)| id).collect()
    }

    /// How many attempts hold a thread.
    pub fn running(&self) -> u32 {
        self.running
    }

    pub fn running_on(&self, worker: NodeId) -> u32 {
        self.by_worker.get(&worker).map_or(0, |it| it.running.len() as u32)
    }

    /// When each of the attempts that a worker is mapping began.
    pub fn starts_on(&self, worker: NodeId) -> impl Iterator<Item = Time> {
        let running = self.by_worker.get(&worker).into_iter().flat_map(|it| &it.running);
        running.filter_map(|id| self[*id].mapping_since())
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

    /// Panics unless the counts follow from the attempts, and rivals name each other.
    pub fn check(&self) {
        for (&worker, counted) in &self.by_worker {
            let here = || self.iter().filter(|(_, attempt)| attempt.worker == worker);
            let running = here().filter(|(_, attempt)| attempt.holds_thread()).count();
            let unflushed = here().filter(|(_, it)| matches!(it.state, AttemptState::Mapped(_)));
            assert_eq!(counted.running.len(), running);
            assert_eq!(counted.unflushed.len(), unflushed.count());
        }
        assert_eq!(
            self.running,
            self.by_worker.values().map(|it| it.running.len() as u32).sum::<u32>()
        );
        for (id, attempt) in self.iter() {
            let Some(rival) = attempt.rival.map(|rival| &self[rival]) else { continue };
            assert_eq!((rival.rival, &rival.split), (Some(id), &attempt.split));
            assert!(attempt.holds_thread(), "the first rival to finish must end the other");
        }
    }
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
