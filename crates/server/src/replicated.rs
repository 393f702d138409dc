//! The catalog, as the state that Raft replicates.
//!
//! A log that an earlier release began has old entries first, and new ones after them. The old entries are replayed in
//! an [`OldCatalog`], which is converted when the first new one is applied. That is the same place in the log on every
//! scheduler, however far behind it was and wherever its snapshots were taken.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sluice_consensus::{History, State};
use sluice_coordinator::{Change, MetaState};
use sluice_migrations::{FROZEN_VERSION, OldCatalog, out_of_order};
use sluice_protocol::encoding::Version;
use sluice_protocol::{JobId, Revocation};
use std::io;

/// Its encoding is that of the catalog in it. A snapshot's version tells which that is.
#[derive(Clone, Default)]
pub enum ReplicatedMeta {
    /// No change has been applied.
    #[default]
    Empty,
    Old(OldCatalog),
    Live(Box<MetaState>),
}

impl ReplicatedMeta {
    /// The catalog to which the next new entry will be applied.
    pub fn into_live(self) -> io::Result<MetaState> {
        match self {
            ReplicatedMeta::Empty => Ok(MetaState::default()),
            ReplicatedMeta::Old(old) => old.convert(),
            ReplicatedMeta::Live(meta) => Ok(*meta),
        }
    }

    pub fn has_ended(&self, job: JobId) -> bool {
        matches!(self, ReplicatedMeta::Live(meta) if meta.jobs.get(&job).is_none_or(|it| it.end.is_some()))
    }

    pub fn revocations(&self) -> Vec<Revocation> {
        match self {
            ReplicatedMeta::Empty => Vec::new(),
            ReplicatedMeta::Old(old) => old.revocations().expect("they have kept their shape"),
            ReplicatedMeta::Live(meta) => meta.revocations(),
        }
    }
}

impl State for ReplicatedMeta {
    type Change = Change;

    fn apply(&mut self, change: &Change) {
        match self {
            ReplicatedMeta::Live(meta) => meta.apply(change),
            _ => unreachable!("an upgrade comes before each batch"),
        }
    }

    fn replay(&mut self, version: Version, batch: &[u8]) -> io::Result<()> {
        if let ReplicatedMeta::Empty = self {
            *self = ReplicatedMeta::Old(OldCatalog::empty(version));
        }
        match self {
            ReplicatedMeta::Old(old) => old.replay(version, batch),
            _ => Err(out_of_order(version)),
        }
    }

    fn migrate(version: Version, snapshot: &[u8]) -> io::Result<(Self, Vec<u8>)> {
        let (old, unfinished) = OldCatalog::from_snapshot(version, snapshot)?;
        Ok((ReplicatedMeta::Old(old), unfinished))
    }

    fn old_version(&self) -> Option<Version> {
        match self {
            ReplicatedMeta::Empty => Some(FROZEN_VERSION),
            ReplicatedMeta::Old(old) => Some(old.version()),
            ReplicatedMeta::Live(_) => None,
        }
    }

    fn upgrade(&mut self) -> io::Result<()> {
        match self {
            ReplicatedMeta::Empty => *self = ReplicatedMeta::Live(Box::default()),
            ReplicatedMeta::Old(old) => *self = ReplicatedMeta::Live(Box::new(old.convert()?)),
            ReplicatedMeta::Live(_) => {}
        }
        Ok(())
    }

    fn history(&self) -> History {
        let (origin, starts) = match self {
            ReplicatedMeta::Empty => Default::default(),
            ReplicatedMeta::Old(old) => old.history(),
            ReplicatedMeta::Live(meta) => meta.history(),
        };
        History { origin, starts }
    }

    fn epoch(&self) -> Option<u64> {
        match self {
            ReplicatedMeta::Empty => None,
            ReplicatedMeta::Old(old) => old.epoch(),
            ReplicatedMeta::Live(meta) => meta.epoch(),
        }
    }
}

impl Serialize for ReplicatedMeta {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            // Old entries may yet follow, such as the rest of a first batch that has many chunks.
            ReplicatedMeta::Empty => OldCatalog::empty(FROZEN_VERSION).serialize(to),
            ReplicatedMeta::Old(old) => old.serialize(to),
            ReplicatedMeta::Live(meta) => meta.serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for ReplicatedMeta {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Box::deserialize(from).map(ReplicatedMeta::Live)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::encoding::{Versions, encode_versioned};

    /// A batch of version 7 that founds the cluster 5, and one each of versions 7 and 8 that sets the number of slots.
    const OLD_LOG: [(Version, &[u8]); 3] =
        [(7, &[1, 0, 5]), (7, &[1, 7, 0, 8]), (8, &[1, 7, 0, 9])];

    fn through_a_snapshot(state: &ReplicatedMeta) -> ReplicatedMeta {
        let version = state.old_version().unwrap_or(Versions::SUPPORTED.newest);
        let bytes = encode_versioned(version, &(state, Vec::<u8>::new())).unwrap();
        Versions::SUPPORTED.decode_stored(&bytes, ReplicatedMeta::migrate).unwrap().1.0
    }

    #[test]
    fn the_catalog_is_the_same_wherever_a_snapshot_was_taken() {
        let with_snapshot_before = |step: usize| {
            let mut state = ReplicatedMeta::default();
            for now in 0..5 {
                if now == step {
                    state = through_a_snapshot(&state);
                }
                match OLD_LOG.get(now) {
                    Some((version, batch)) => state.replay(*version, batch).unwrap(),
                    None => {
                        state.upgrade().unwrap();
                        state.apply(&Change::RegisterWorker(now.to_string()));
                    }
                }
            }
            assert!(state.replay(8, OLD_LOG[2].1).is_err(), "no old entry may follow a new one");
            state.into_live().unwrap()
        };
        let without = with_snapshot_before(usize::MAX);
        assert_eq!((without.cluster(), without.slots), (Some(5), Some(9)));
        for step in 0..5 {
            assert_eq!(with_snapshot_before(step), without, "step {step}");
        }
    }
}
