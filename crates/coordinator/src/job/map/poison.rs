//! Detects poison tasks: input that kills whichever worker maps it.
//!
//! The leader sees only that a worker has gone, which ordinary faults explain as well. That alone
//! therefore costs only time: a range whose mappers keep disappearing is held back for a while,
//! which spares the other workers. A job fails only on the word of restarted workers, which know
//! whether a task crashed them or took their memory.

use crate::network::{NodeId, Port};
use crate::tuning::{MAX_DEATHS, POISON_BACKOFF};
use sluice_protocol::{Death, Split, Time};
use std::collections::{BTreeMap, VecDeque};

const REMEMBERED_SPLITS: usize = 1024;

#[derive(Default)]
pub(super) struct PoisonDetector {
    /// What workers were mapping when they left, for whatever reason.
    interrupted: RecentSplits,
    /// What they may have died of, and what they certainly died of.
    suspected: RecentSplits,
    confirmed: RecentSplits,
    /// How often each worker of each machine died of merging or reducing.
    other_deaths: BTreeMap<Port, BTreeMap<NodeId, usize>>,
    /// Splits that are claimed by no attempt, and until when.
    held_back: Vec<(Split, Time)>,
}

/// The latest splits to which something happened. Input is cut afresh for each try, so overlap is
/// what counts.
#[derive(Default)]
struct RecentSplits(VecDeque<Split>);

impl RecentSplits {
    /// Returns how many it now has that overlap the split.
    fn add(&mut self, split: &Split) -> usize {
        self.0.truncate(REMEMBERED_SPLITS - 1);
        self.0.push_front(split.clone());
        self.overlapping(split)
    }

    fn overlapping(&self, Split { file, range }: &Split) -> usize {
        let overlaps = |other: &&Split| {
            other.file == *file
                && (other.range == *range
                    || other.range.start.max(range.start) < other.range.end.min(range.end))
        };
        self.0.iter().filter(overlaps).count()
    }
}

impl PoisonDetector {
    /// Whether a split should be mapped alone, so that a death can be attributed.
    pub fn suspects(&self, split: &Split) -> bool {
        self.suspected.overlapping(split) > 0
    }

    /// Notes that a worker left while it mapped a split, and says whether the split is now held
    /// back. Each further hold is twice as long, up to eight times the first.
    pub fn interrupted(&mut self, now: Time, split: &Split, is_free: bool) -> bool {
        let times = self.interrupted.add(split);
        let holds = times >= MAX_DEATHS && is_free;
        if holds {
            let until = now + POISON_BACKOFF * (1 << (times - MAX_DEATHS).min(3));
            self.held_back.push((split.clone(), until));
        }
        holds
    }

    pub fn held_back(&self) -> usize {
        self.held_back.len()
    }

    /// The splits that have been held back for long enough.
    pub fn take_due(&mut self, now: Time) -> Vec<Split> {
        self.held_back.extract_if(.., |(_, until)| *until <= now).map(|(split, _)| split).collect()
    }

    /// Forgets the hold on a split whose claim is being freed.
    pub fn end_hold(&mut self, split: &Split) {
        self.held_back.retain(|(held, _)| !held.starts_with(split));
    }

    /// Notes a worker's account of its death, and returns how many deaths that task is now known to
    /// have caused.
    pub fn died(&mut self, worker: NodeId, machine: Port, death: &Death) -> usize {
        if let Some(split) = &death.split {
            self.suspected.add(split);
            return if death.is_certain { self.confirmed.add(split) } else { 0 };
        }
        let deaths = self.other_deaths.entry(machine).or_default().entry(worker).or_default();
        *deaths += usize::from(death.is_certain);
        // Any program that takes a machine's memory may kill all of its workers at once.
        self.other_deaths.values().filter_map(|machine| machine.values().max()).sum()
    }
}
