//! Backups of the metadata, without which the workers' blobs are of no use.
//!
//! A backup is `MAGIC`, the hash of the rest, and the whole [`MetaState`] in the versioned
//! encoding. The leader takes it between two changes, so it is consistent, and it includes every
//! change that was confirmed before the request. [`Change::Restore`](crate::Change::Restore) starts
//! new schedulers from one.

use crate::MetaState;
use sluice_protocol::encoding::{Version, Versions, encode_versioned};
use sluice_protocol::{BackupPiece, ContentHash, Refusal};
use std::io::{self, ErrorKind};

const MAGIC: &[u8] = b"sluice backup\n";
const PIECE_BYTES: usize = 1 << 20;

/// The backup that is being downloaded, if any. There is one at a time, which bounds the memory.
#[derive(Default)]
pub struct Backups(Option<(ContentHash, Vec<u8>)>);

impl Backups {
    /// The piece at `offset`. If the earlier pieces were of another backup, its hash says so.
    pub fn piece(&mut self, meta: &MetaState, offset: u64) -> Result<BackupPiece, Refusal> {
        let (hash, backup) = match self.0.take() {
            Some(begun) if offset > 0 => begun,
            _ => {
                let backup = meta.to_backup().map_err(|why| Refusal::failed(why.to_string()))?;
                (ContentHash::of(&backup), backup)
            }
        };
        let rest = &backup[offset.min(backup.len() as u64) as usize..];
        let bytes = rest[..rest.len().min(PIECE_BYTES)].to_vec();
        let total_bytes = backup.len() as u64;
        self.0 = (bytes.len() < rest.len()).then_some((hash, backup));
        Ok(BackupPiece { hash, total_bytes, bytes })
    }
}

impl MetaState {
    /// The content of a backup file.
    pub fn to_backup(&self) -> io::Result<Vec<u8>> {
        let body = encode_versioned(Versions::SUPPORTED.newest, self)?;
        Ok([MAGIC, &ContentHash::of(&body).0, &body].concat())
    }

    /// Whether this state has come of an `earlier` one by changes that were all meant. That cannot be
    /// known across a cold start, after which the schedulers' disks may be older ones.
    pub fn continues(&self, earlier: &MetaState) -> bool {
        (self.cluster, self.id_offset) == (earlier.cluster, earlier.id_offset)
            && self.last_job >= earlier.last_job
            && earlier
                .blobs_in_use()
                .difference(&self.blobs_in_use())
                .all(|blob| self.was_removed(*blob) || self.has_expired(*blob))
    }

    /// Whether a file that begins so is a backup, or was one before it was damaged.
    pub fn begins_backup(head: &[u8]) -> bool {
        head.starts_with(MAGIC)
    }

    /// Reads the content of a backup file. `migrate` reads it if an earlier release wrote it.
    pub fn from_backup(
        backup: &[u8],
        migrate: fn(Version, &[u8]) -> io::Result<MetaState>,
    ) -> io::Result<MetaState> {
        let invalid = |why| io::Error::new(ErrorKind::InvalidData, why);
        let rest = backup.strip_prefix(MAGIC);
        let rest = rest.ok_or_else(|| invalid("it was not made by `sluice admin backup`"))?;
        match rest.split_first_chunk() {
            Some((hash, body)) if ContentHash(*hash) == ContentHash::of(body) => {
                Ok(Versions::SUPPORTED.decode_stored(body, migrate)?.1)
            }
            _ => Err(invalid("it is damaged or incomplete")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;

    #[test]
    fn the_pieces_are_of_one_moment_and_damage_is_noticed() {
        let mut meta = MetaState::default();
        meta.apply(&Change::RegisterWorker("w".repeat(2 * PIECE_BYTES)));
        meta.apply(&Change::RosterStored(u64::MAX));
        let (taken, mut backups, mut backup) = (meta.clone(), Backups::default(), Vec::new());
        for piece in 0..3 {
            backup.extend(backups.piece(&meta, backup.len() as u64).unwrap().bytes);
            meta.apply(&Change::RegisterWorker(format!("later {piece}")));
            meta.apply(&Change::RosterStored(u64::MAX));
        }
        let read = |backup: &[u8]| MetaState::from_backup(backup, |_, _| unreachable!());
        assert!(read(&backup).unwrap() == taken && backups.0.is_none());
        assert!(read(&backup[..backup.len() - 1]).is_err());
        backup[PIECE_BYTES] ^= 1;
        assert!(read(&backup).is_err());
    }
}
