//! Reads what versions 3 to 8 stored: logs, snapshots, backups and workers' files.
//!
//! An old log is replayed by the rules under which it was written. Entries up to version 7 are applied in `sluice-v7`,
//! which is the state machine of version 7, frozen, and also reads versions 3 to 6. The state that results is converted
//! to that of version 8. The live catalog reads version 8 and has its [rules](Rules), until it is upgraded before the
//! first new entry, or when a backup is restored.
//!
//! Entries of version 8 may follow the conversion, so **its result must never change**. What it has guessed is repaired
//! by [`MetaState::upgrade`].
//!
//! The leader upgrades its own copy before it writes anything, so if that fails, the old release can still read the
//! log. Blobs and delivered outputs are never rewritten, so their readers go on knowing the old forms.
//!
//! # Changing a stored type
//!
//! A stored type gains a field or a variant by a marker from [`since`](sluice_protocol::encoding::since). The default of
//! such a field means that the fact was not recorded, and the live code refuses what depends on it. A hash that is
//! stored, such as a job's fingerprint, must not change. Every change to what `MetaState::check` and `MetaState::apply` do
//! must depend on the catalog's rules. The test `version_8` replays recorded logs to see to that.

mod blobs;
mod conversion;
mod files;
mod jobs;
mod links;
#[cfg(test)]
mod old_rules;
mod persons;
mod stores;
mod value;

use conversion::carry;
use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};
use sluice_catalog::{Change, MetaState, Rules};
use sluice_protocol::encoding::{Version, at_version, decode};
use sluice_protocol::{Memo, Revocation};
use sluice_v7 as v7;
use std::io;

/// The last version that the frozen state machine reads.
pub const FROZEN_VERSION: Version = 7;

/// The catalog of a log that has had only old entries so far. It is encoded in its [version](OldCatalog::version).
#[derive(Clone)]
pub enum OldCatalog {
    /// No entry has been newer than version 7.
    Frozen(Box<v7::MetaState>),
    /// It has the rules of version 8.
    Version8(Box<MetaState>),
}

impl OldCatalog {
    /// The catalog before the first entry of a log, which has this version.
    pub fn empty(version: Version) -> OldCatalog {
        match version {
            ..=FROZEN_VERSION => OldCatalog::Frozen(Box::default()),
            _ => OldCatalog::Version8(Box::new(MetaState::of_version_8())),
        }
    }

    /// The catalog in an old snapshot, and the bytes that Raft keeps beside it.
    pub fn from_snapshot(version: Version, bytes: &[u8]) -> io::Result<(OldCatalog, Vec<u8>)> {
        if version > FROZEN_VERSION {
            let (state, unfinished) = decode(version, bytes)?;
            return Ok((OldCatalog::Version8(state), unfinished));
        }
        let (state, unfinished) = v7::earlier::snapshot(version, bytes)?;
        Ok((OldCatalog::Frozen(Box::new(state)), unfinished))
    }

    /// The catalog in the body of an old backup.
    pub fn from_backup(version: Version, bytes: &[u8]) -> io::Result<OldCatalog> {
        Ok(match version {
            ..=FROZEN_VERSION => OldCatalog::Frozen(Box::new(v7::earlier::backup(version, bytes)?)),
            _ => OldCatalog::Version8(decode(version, bytes)?),
        })
    }

    /// The version in which it is encoded.
    pub fn version(&self) -> Version {
        match self {
            OldCatalog::Frozen(_) => FROZEN_VERSION,
            OldCatalog::Version8(_) => Rules::OLD_VERSION,
        }
    }

    /// Applies one batch of an old log, by the rules of its version.
    pub fn replay(&mut self, version: Version, batch: &[u8]) -> io::Result<()> {
        if version > self.version() {
            *self = OldCatalog::Version8(Box::new(self.as_version_8()?));
        }
        match self {
            OldCatalog::Frozen(state) => v7::earlier::replay(state, version, batch),
            OldCatalog::Version8(_) if version <= FROZEN_VERSION => Err(out_of_order(version)),
            OldCatalog::Version8(state) => {
                let changes: Vec<Change> = decode(version, batch)?;
                changes.iter().for_each(|change| state.apply(change));
                Ok(())
            }
        }
    }

    /// The catalog that version 8 had at this place in the log.
    pub fn as_version_8(&self) -> io::Result<MetaState> {
        match self {
            OldCatalog::Frozen(state) => Ok(converting(|| conversion::catalog(state))?),
            OldCatalog::Version8(state) => Ok(MetaState::clone(state)),
        }
    }

    /// The live catalog. It depends on nothing but the old one, so every scheduler gets the same.
    pub fn convert(&self) -> io::Result<MetaState> {
        let mut state = self.as_version_8()?;
        state.upgrade();
        Ok(state)
    }

    /// As [`MetaState::history`].
    pub fn history(&self) -> (Vec<u128>, Vec<u64>) {
        match self {
            OldCatalog::Frozen(state) => state.history(),
            OldCatalog::Version8(state) => state.history(),
        }
    }

    /// As [`MetaState::epoch`].
    pub fn epoch(&self) -> Option<u64> {
        match self {
            OldCatalog::Frozen(state) => state.epoch(),
            OldCatalog::Version8(state) => state.epoch(),
        }
    }

    /// As [`MetaState::revocations`].
    pub fn revocations(&self) -> io::Result<Vec<Revocation>> {
        match self {
            OldCatalog::Frozen(state) => Ok(converting(|| carry(&state.revocations())?.read())?),
            OldCatalog::Version8(state) => Ok(state.revocations()),
        }
    }
}

impl Serialize for OldCatalog {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            OldCatalog::Frozen(state) => state.serialize(to),
            OldCatalog::Version8(state) => state.serialize(to),
        }
    }
}

/// The error for an entry that is older than those before it.
pub fn out_of_order(version: Version) -> io::Error {
    io::Error::other(format!(
        "an entry of version {version} follows newer ones; restore the schedulers from a backup"
    ))
}

/// Runs a conversion from the frozen types, which yields the live ones without what they have gained since version 8.
fn converting<T>(convert: impl FnOnce() -> value::Result<T>) -> value::Result<T> {
    at_version(Rules::OLD_VERSION, convert)
}

/// Reads the content of a backup file of any version.
pub fn read_backup(backup: &[u8]) -> io::Result<MetaState> {
    MetaState::from_backup(backup, |version, bytes| {
        OldCatalog::from_backup(version, bytes)?.convert()
    })
}

/// A worker's copy of the memos.
pub fn memos(version: Version, bytes: &[u8]) -> io::Result<Vec<Memo>> {
    if version > FROZEN_VERSION {
        return decode(version, bytes);
    }
    let memos = v7::earlier::memos(version, bytes)?;
    Ok(converting(|| persons::memos(&memos)?.read())?)
}

/// The end of a run that a worker has kept.
pub fn kept_trailer<Trailer: DeserializeOwned>(
    version: Version,
    bytes: &[u8],
) -> io::Result<Trailer> {
    if version > FROZEN_VERSION {
        return decode(version, bytes);
    }
    let trailer = v7::earlier::kept_trailer(version, bytes)?;
    Ok(converting(|| carry(&trailer)?.read())?)
}
