//! Converts what versions 3 to 7 stored: logs, snapshots, backups and workers' files.
//!
//! No other crate knows of those versions. An old log is replayed by the rules under which it was written, in
//! `sluice-v7`, which is the state machine of version 7, frozen. That crate also reads versions 3 to 6. The state
//! that results is converted to the live one once, when the first new entry is applied or a backup is restored.
//!
//! What an old release did not record becomes an explicit unknown here, and the live code refuses what depends on it.
//!
//! The leader converts its own copy before it writes anything, so if that fails, the old release can still read the
//! log. Blobs and delivered outputs are never rewritten, so their readers go on knowing the old forms.
//!
//! # Changing a stored type
//!
//! While version 8 is unreleased, change the live type, and say here what an old catalog gets for it. `make golden`
//! names each field that is still missing. Never give a default for what the old release did not know. A hash that is
//! stored, such as a job's fingerprint, must not change, so take it of named fields and not of the live type.
//!
//! After the release, a marker lets a stored type gain a field. A change to the rules of `MetaState::apply` needs a new
//! variant of `Change`, so that old entries keep their meaning, or else a full stop and another frozen copy.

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
use serde::Serialize;
use serde::de::DeserializeOwned;
use sluice_catalog::MetaState;
use sluice_protocol::encoding::Version;
use sluice_protocol::{Memo, Revocation};
use sluice_v7 as v7;
use std::io;

/// The catalog of a log that has had only old entries so far. It is encoded in [`OldCatalog::VERSION`].
#[derive(Clone, Default, Serialize)]
pub struct OldCatalog(v7::MetaState);

impl OldCatalog {
    /// The last version that is converted.
    pub const VERSION: Version = 7;

    /// The catalog in an old snapshot, and the bytes that Raft keeps beside it.
    pub fn from_snapshot(version: Version, bytes: &[u8]) -> io::Result<(OldCatalog, Vec<u8>)> {
        let (state, unfinished) = v7::earlier::snapshot(version, bytes)?;
        Ok((OldCatalog(state), unfinished))
    }

    /// Applies one batch of an old log, by the rules of its version.
    pub fn replay(&mut self, version: Version, batch: &[u8]) -> io::Result<()> {
        v7::earlier::replay(&mut self.0, version, batch)
    }

    /// The live catalog. It depends on nothing but the old one, so every scheduler gets the same.
    pub fn convert(&self) -> io::Result<MetaState> {
        Ok(conversion::catalog(&self.0)?)
    }

    /// As [`MetaState::history`].
    pub fn history(&self) -> (Vec<u128>, Vec<u64>) {
        self.0.history()
    }

    /// As [`MetaState::epoch`].
    pub fn epoch(&self) -> Option<u64> {
        self.0.epoch()
    }

    /// As [`MetaState::revocations`].
    pub fn revocations(&self) -> io::Result<Vec<Revocation>> {
        Ok(carry(&self.0.revocations())?.read()?)
    }
}

/// Reads the content of a backup file of any version.
pub fn read_backup(backup: &[u8]) -> io::Result<MetaState> {
    MetaState::from_backup(backup, |version, bytes| {
        OldCatalog(v7::earlier::backup(version, bytes)?).convert()
    })
}

/// A worker's copy of the memos.
pub fn memos(version: Version, bytes: &[u8]) -> io::Result<Vec<Memo>> {
    Ok(persons::memos(&v7::earlier::memos(version, bytes)?)?.read()?)
}

/// The end of a run that a worker has kept.
pub fn kept_trailer<Trailer: DeserializeOwned>(
    version: Version,
    bytes: &[u8],
) -> io::Result<Trailer> {
    Ok(carry(&v7::earlier::kept_trailer(version, bytes)?)?.read()?)
}
