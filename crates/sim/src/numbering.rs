//! Numbers the attempts as if no job had reserved ids that it has not used.
//!
//! An attempt's number decides which of its keys it samples, and so where its job's partitions end. With the
//! attempt's own id, the size of a reservation would change the course of every seed.

use rustc_hash::FxHashMap;
use sluice_coordinator::blobs::{BlobChange, Maker};
use sluice_coordinator::{Change, Command};
use sluice_protocol::{AttemptId, FromLeader, IdMap, Term};

#[derive(Default)]
pub(crate) struct Numbering {
    /// The ids that jobs have reserved for their parts.
    reserved: IdMap<()>,
    /// How many of them each leader has yet to use.
    unused: FxHashMap<Term, u64>,
    numbers: FxHashMap<AttemptId, u64>,
}

impl Numbering {
    /// Takes each command of each leader, in order.
    pub fn follow(&mut self, term: Term, command: &Command) {
        let unused = self.unused.entry(term).or_default();
        match command {
            Command::Propose(Change::Blobs(BlobChange::Begin {
                ids,
                maker: Maker::Job(_),
                ..
            })) => {
                self.reserved.set(ids.clone(), ());
                *unused += ids.end - ids.start;
            }
            Command::Send(_, FromLeader::Reduce(_, task))
                if self.reserved.get(task.blob).is_some() =>
            {
                *unused -= 1
            }
            Command::Send(_, FromLeader::Map(_, task)) => {
                self.numbers.entry(task.attempt).or_insert(task.attempt.0 - *unused);
            }
            _ => {}
        }
    }

    /// One that was never ordered to map keeps its id.
    pub fn of(&self, attempt: AttemptId) -> u64 {
        self.numbers.get(&attempt).copied().unwrap_or(attempt.0)
    }
}
