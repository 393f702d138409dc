//! Detects two processes that run with one member id, each of which could cast that member's vote.
//!
//! Every process draws a random [`ProcessId`] when it starts, and sends it in each greeting and
//! reply. A member accepts one process for each peer at a time. When another appears, the member
//! calls the one that it knows. If that one answers, the newcomer is a duplicate. If not, the
//! newcomer replaces it for good, and the old process is the duplicate if it is ever heard again. A
//! process that is told that it is a duplicate stops.
//!
//! A member that has restarted meanwhile would not know which of the two came first. So each process
//! also has a number, which it raises above all that its peers know while it catches up, and never
//! afterwards. Every message carries the latest process of each member, and members store that
//! [`Roster`]. Once a process has caught up, every quorum thus has a member that refuses all of its
//! predecessors.
//!
//! `--presume-lost` lets a process do without some of those members. That is safe only if its
//! predecessor is known to be dead, so it must have taken over the very file with which the latest
//! *voter* of its id caught up. The voters are a second roster, which a process enters only then.
//!
//! A process that has a copy of that file, or an older one, knows that the voter is dead only if it has
//! taken over its *place*: its address on its machine. Anywhere else it is a newcomer, as one without a log is.
//! A snapshot of a disk looks like the file itself, so another address alone makes a newcomer too.
//!
//! A restart is never refused, whatever the process has forgotten and however late its
//! predecessor's last messages arrive.

use crate::MemberId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::{Instant, SystemTime};

/// How many earlier processes of a member are remembered, in case one of them was only paused.
const MAX_REPLACED: usize = 256;

/// One run of a member's program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessId(u128);

impl ProcessId {
    /// The first 32 bits of an id that goes on with 24 for its address, 24 for its machine, and 48 random
    /// ones. Before version 7 all were random.
    const HAS_PLACE: u128 = 0x706c_6163;

    /// A new process at this address on this machine.
    pub fn at(address: &str) -> ProcessId {
        let id = std::fs::read_to_string("/etc/machine-id").unwrap_or_default();
        let machine = format!("{:?} {id}", rustix::system::uname().nodename());
        let hash = |text: &str| u128::from(crc32fast::hash(text.as_bytes()) >> 8);
        let random = u128::from(rand::random::<u64>() >> 16);
        ProcessId(Self::HAS_PLACE << 96 | hash(address) << 72 | hash(&machine) << 48 | random)
    }

    /// The whole cluster is stopped for an upgrade, so no process that names no place is left.
    fn differs_in(self, other: ProcessId, what: Place) -> bool {
        self.0 >> 96 == Self::HAS_PLACE && (self.0 ^ other.0) >> what as u32 != 0
    }
}

/// What is compared of where two processes run. Its value is the bit of an id at which that ends.
#[derive(Clone, Copy)]
pub enum Place {
    Address = 72,
    AddressAndMachine = 48,
}

/// The latest process of each member that is known, with its number.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster(BTreeMap<MemberId, (u64, ProcessId)>);

impl Roster {
    /// Enters a process that has just started. The clock only makes it likelier that its first
    /// number is high enough.
    pub fn begin(&mut self, id: MemberId, process: ProcessId) {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.0.insert(id, (unix_ms.max(self.number(id).saturating_add(1)), process));
    }

    pub fn number(&self, id: MemberId) -> u64 {
        self.0.get(&id).map_or(0, |(number, _)| *number)
    }

    /// Whether a member's process had another place than `process`, and so may still be running.
    pub fn is_elsewhere(&self, id: MemberId, process: ProcessId, what: Place) -> bool {
        self.0.get(&id).is_some_and(|(_, known)| known.differs_in(process, what))
    }

    /// Whether this roster has a later process for a member than `other` has.
    pub fn outranks(&self, other: &Roster, id: MemberId) -> bool {
        let (ours, theirs) = (self.0.get(&id), other.0.get(&id));
        ours > theirs && ours.map(|it| it.1) != theirs.map(|it| it.1)
    }

    /// Raises the number of a member's process above that of the one in `other`.
    pub fn overtake(&mut self, other: &Roster, id: MemberId) {
        if other.outranks(self, id) {
            self.0.entry(id).and_modify(|own| own.0 = other.number(id).saturating_add(1));
        }
    }

    /// Takes a member's process from `other` if it is later. Returns whether it was.
    pub fn learn(&mut self, other: &Roster, id: MemberId) -> bool {
        let later = other.0.get(&id).filter(|theirs| Some(*theirs) > self.0.get(&id));
        later.map(|later| self.0.insert(id, *later)).is_some()
    }
}

/// Whether a process that claims a member id may use it.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Member,
    Duplicate,
    /// This may be a late message from a process that has since died. It must repeat its call.
    Unproven,
}

/// The processes that have run as one peer.
#[derive(Default)]
pub struct ProcessHistory {
    /// The current one, and when it was first heard.
    known: Option<(ProcessId, Instant)>,
    replaced: VecDeque<ProcessId>,
}

impl ProcessHistory {
    /// Judges a process that was certainly alive after `alive_after`, or returns the current
    /// process, which must be called first to see whether it is still alive.
    pub fn judge(
        &mut self,
        process: ProcessId,
        alive_after: Option<Instant>,
    ) -> Result<Verdict, ProcessId> {
        let (known, since) = *self.known.get_or_insert_with(|| (process, Instant::now()));
        match alive_after {
            _ if known == process => Ok(Verdict::Member),
            _ if self.replaced.contains(&process) => Ok(Verdict::Duplicate),
            Some(time) if time > since => Err(known),
            _ => Ok(Verdict::Unproven),
        }
    }

    /// Replaces `current`, which did not answer, unless a third process has replaced it meanwhile.
    pub fn replace(&mut self, current: ProcessId, process: ProcessId) {
        if self.known.is_some_and(|(known, _)| known == current) {
            self.known = Some((process, Instant::now()));
            self.replaced.truncate(MAX_REPLACED - 1);
            self.replaced.push_front(current);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn late_messages_of_a_dead_process_do_not_replace_a_live_one() {
        let (dead, living, mut processes) = (ProcessId(1), ProcessId(2), ProcessHistory::default());
        let before = Instant::now();
        assert_eq!(processes.judge(living, None), Ok(Verdict::Member));
        assert_eq!(processes.judge(dead, None), Ok(Verdict::Unproven));
        assert_eq!(processes.judge(dead, Some(before)), Ok(Verdict::Unproven));
        assert_eq!(
            processes.judge(ProcessId(3), Some(before + Duration::from_secs(3600))),
            Err(living)
        );
    }
}
