//! Reads logs, snapshots, backups and workers' files of versions 3 to 7.
//!
//! The crate's types describe versions 6 and 7. Older bytes are decoded into the types of this module, and `Migrate`
//! turns each into its successor, which is called "live" here. Where a rule has changed, `MetaState::apply` asks
//! `MetaState::replays` whether the entry was written under the old one.

pub mod changes;
pub mod data;
pub mod hashes;
pub mod jobs;
pub mod receipts;
pub mod rights;
pub mod state;
pub mod worker_files;

/// The outermost frozen types, for the test that pins their bytes.
#[doc(hidden)]
pub mod frozen {
    pub use super::changes::Change;
    pub use super::state::MetaState;
    pub use super::worker_files::Trailer;
}

use crate::MetaState;
use crate::protocol::Memo;
use crate::protocol::encoding::{Version, Versions, decode};
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

/// The state in a backup.
pub fn backup(version: Version, bytes: &[u8]) -> io::Result<MetaState> {
    match version < Versions::OLDEST_LIVE {
        true => read::<state::MetaState>(version, bytes),
        false => decode(version, bytes),
    }
}

/// The state in a snapshot, and the bytes that Raft keeps beside it.
pub fn snapshot(version: Version, bytes: &[u8]) -> io::Result<(MetaState, Vec<u8>)> {
    if version >= Versions::OLDEST_LIVE {
        return decode(version, bytes);
    }
    let (state, unfinished): (state::MetaState, _) = decode(version, bytes)?;
    Ok((state.migrate(), unfinished))
}

/// Applies one batch of a log, by the rules of its version.
pub fn replay(meta: &mut MetaState, version: Version, bytes: &[u8]) -> io::Result<()> {
    let batch = if version < Versions::OLDEST_LIVE {
        read::<Vec<changes::Change>>(version, bytes)?
    } else {
        decode(version, bytes)?
    };
    meta.replay(version, &batch);
    Ok(())
}

/// A worker's copy of the memos.
pub fn memos(version: Version, bytes: &[u8]) -> io::Result<Vec<Memo>> {
    match version < Versions::OLDEST_LIVE {
        true => decode(version, bytes).map(rights::memos),
        false => decode(version, bytes),
    }
}

/// The end of a run that a worker has kept.
pub fn kept_trailer(version: Version, bytes: &[u8]) -> io::Result<crate::kept::Trailer> {
    match version < Versions::OLDEST_LIVE {
        true => read::<worker_files::Trailer>(version, bytes),
        false => decode(version, bytes),
    }
}

fn read<T: Migrate + DeserializeOwned>(version: Version, bytes: &[u8]) -> io::Result<T::Live> {
    decode::<T>(version, bytes).map(T::migrate)
}

impl MetaState {
    /// Applies changes that were written in an old version.
    pub fn replay(&mut self, version: Version, changes: &[crate::Change]) {
        self.replayed = Some(version);
        for change in changes {
            self.apply(change);
            for part in change.parts() {
                let name = match part {
                    crate::Change::Add { dataset, .. } => &dataset.name,
                    crate::Change::Edit(edit) => &edit.added.name,
                    _ => continue,
                };
                if let Some(entry) = self.datasets.get_mut(name) {
                    state::mark_operators_files(entry, &self.audit);
                }
            }
        }
        if self.replays(5) {
            self.datasets.values_mut().for_each(|entry| entry.history.predates_third_copies = true);
        }
        self.replayed = None;
    }

    /// Whether the change that is being applied was written in this version or an older one.
    pub fn replays(&self, version: Version) -> bool {
        self.replayed.is_some_and(|written_in| written_in <= version)
    }
}

/// A frozen type, or a collection of them.
pub trait Migrate {
    /// What stands for it today.
    type Live;

    fn migrate(self) -> Self::Live;
}

impl<T: Migrate> Migrate for Option<T> {
    type Live = Option<T::Live>;

    fn migrate(self) -> Self::Live {
        self.map(T::migrate)
    }
}

impl<T: Migrate> Migrate for Box<T> {
    type Live = Box<T::Live>;

    fn migrate(self) -> Self::Live {
        Box::new((*self).migrate())
    }
}

impl<T: Migrate + Clone> Migrate for Arc<T> {
    type Live = Arc<T::Live>;

    fn migrate(self) -> Self::Live {
        Arc::new(Arc::unwrap_or_clone(self).migrate())
    }
}

impl<T: Migrate> Migrate for Vec<T> {
    type Live = Vec<T::Live>;

    fn migrate(self) -> Self::Live {
        self.into_iter().map(T::migrate).collect()
    }
}

impl<T: Migrate> Migrate for VecDeque<T> {
    type Live = VecDeque<T::Live>;

    fn migrate(self) -> Self::Live {
        self.into_iter().map(T::migrate).collect()
    }
}

impl<Key, T: Migrate> Migrate for (Key, T) {
    type Live = (Key, T::Live);

    fn migrate(self) -> Self::Live {
        (self.0, self.1.migrate())
    }
}

impl<Key: Ord, T: Migrate> Migrate for BTreeMap<Key, T> {
    type Live = BTreeMap<Key, T::Live>;

    fn migrate(self) -> Self::Live {
        self.into_iter().map(Migrate::migrate).collect()
    }
}
