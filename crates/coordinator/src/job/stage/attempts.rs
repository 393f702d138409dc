//! The attempts to reduce one partition, and what came of them.
//!
//! Each attempt records the digest of what it was given. Results whose digest is stale are kept,
//! since an invalidated map output may yet return.

use sluice_protocol::{MapOutputId, Part, RecordTotals, Segment, TaskId, Time};
use sluice_slots::{NodeId, Port};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(in crate::job) struct ReduceAttempts {
    /// The oldest first. One at most is running.
    list: Vec<ReduceAttempt>,
    /// The latest part that was seen to have exactly the partition's records.
    pub seal: Option<Seal>,
    /// How long the latest part took to make.
    pub took: Duration,
    /// Whether the partition may be about to be divided, which would waste the copy of a part.
    pub is_copy_held: bool,
    /// How many have failed on each machine, whoever was to blame.
    pub failed_on: BTreeMap<Port, u32>,
    /// The worker that the partition was last taken from, for failing or for being late.
    pub excluded: Option<NodeId>,
    /// How often that has happened.
    pub moves: u32,
    /// The reducer that it last lost by a departure, and that may come back with its segments.
    pub absent_reducer: Option<NodeId>,
    /// Whether it has ever been taken from one for failing.
    pub has_failed_a_reducer: bool,
    /// How often the partition's segments could not get through to each worker. The worker registry
    /// forgets such things sooner than a partition can try every worker, so without this it would
    /// go round the same few for ever.
    pub failed_deliveries: BTreeMap<NodeId, u32>,
}

/// A part, and the version and the digest that its wave had when it was checked.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::job) struct Seal {
    pub part: Part,
    pub wave: (u64, u64),
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::job) struct ReduceAttempt {
    pub task: TaskId,
    pub digest: u64,
    pub state: ReduceState,
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::job) enum ReduceState {
    /// It has been running since this time.
    Running(Time),
    /// It made a part, in the last stage.
    Part(Part),
    /// It made the partition's share of a broadcast, in an earlier one.
    Broadcast(BroadcastPart),
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::job) struct BroadcastPart {
    pub id: MapOutputId,
    /// The records that it was made from.
    pub read: RecordTotals,
    /// Absent if the partition has nothing to broadcast.
    pub segment: Option<Segment>,
    /// The worker that made it, unless that has left.
    pub holder: Option<NodeId>,
}

impl ReduceAttempts {
    /// The attempt that is running, and when it began.
    pub fn running(&self) -> Option<(ReduceAttempt, Time)> {
        self.list.iter().find_map(|attempt| match attempt.state {
            ReduceState::Running(began) => Some((*attempt, began)),
            _ => None,
        })
    }

    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.list.iter().filter_map(|attempt| match attempt.state {
            ReduceState::Part(part) => Some(part),
            _ => None,
        })
    }

    /// The first broadcast part that was made from this digest.
    pub fn broadcast_part(&self, digest: impl Fn() -> u64) -> Option<BroadcastPart> {
        self.list.iter().find_map(|attempt| match attempt.state {
            ReduceState::Broadcast(part) if attempt.digest == digest() => Some(part),
            _ => None,
        })
    }

    /// Enters an attempt, in place of what was known of its task. One that begins also takes the
    /// place of the one that was running.
    pub fn record(&mut self, attempt: ReduceAttempt) {
        if let ReduceState::Running(_) = attempt.state {
            self.stop();
        }
        self.list
            .retain(|it| it.task != attempt.task || !matches!(it.state, ReduceState::Running(_)));
        match self.list.iter_mut().find(|it| it.task == attempt.task) {
            Some(known) => *known = attempt,
            None => self.list.push(attempt),
        }
    }

    /// No longer waits for the attempt that is running.
    pub fn stop(&mut self) {
        self.list.retain(|attempt| !matches!(attempt.state, ReduceState::Running(_)));
    }

    /// Forgets a task's result, and says whether there was one.
    pub fn discard(&mut self, task: TaskId) -> bool {
        self.list.extract_if(.., |attempt| attempt.task == task).count() > 0
    }

    pub fn worker_left(&mut self, worker: NodeId) {
        for attempt in &mut self.list {
            if let ReduceState::Broadcast(part) = &mut attempt.state {
                part.holder.take_if(|holder| *holder == worker);
            }
        }
    }
}
