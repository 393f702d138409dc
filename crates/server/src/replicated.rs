//! The catalog, as the state that Raft replicates.
//!
//! A log that an earlier release began has old entries first, and new ones after them. The old entries are replayed in
//! an [`OldCatalog`], which is converted when the first new one is applied. That is the same place in the log on every
//! scheduler, however far behind it was and wherever its snapshots were taken.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sluice_consensus::{History, State};
use sluice_coordinator::{Change, MetaState};
use sluice_migrations::OldCatalog;
use sluice_protocol::Revocation;
use sluice_protocol::encoding::Version;
use std::io;

/// Its encoding is that of the catalog in it. A snapshot's version tells which that is.
#[derive(Clone, Default)]
pub enum ReplicatedMeta {
    /// No change has been applied.
    #[default]
    Empty,
    Old(Box<OldCatalog>),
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
            *self = ReplicatedMeta::Old(Box::default());
        }
        match self {
            ReplicatedMeta::Old(old) => old.replay(version, batch),
            _ => Err(io::Error::other(format!(
                "an entry of version {version} follows newer ones; restore the schedulers from a backup"
            ))),
        }
    }

    fn migrate(version: Version, snapshot: &[u8]) -> io::Result<(Self, Vec<u8>)> {
        let (old, unfinished) = OldCatalog::from_snapshot(version, snapshot)?;
        Ok((ReplicatedMeta::Old(Box::new(old)), unfinished))
    }

    fn old_version(&self) -> Option<Version> {
        (!matches!(self, ReplicatedMeta::Live(_))).then_some(OldCatalog::VERSION)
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
            ReplicatedMeta::Empty => OldCatalog::default().serialize(to),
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
