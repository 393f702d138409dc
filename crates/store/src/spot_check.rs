//! Noticing within seconds that blobs are gone, or that their disk gives nothing back.
//!
//! The [scrub](crate::Scrub) reads every byte, and needs days for a large disk. This reads one byte of one
//! blob, and goes on only for as long as that fails. So it costs next to nothing on a sound disk, and
//! takes all of a dead disk's blobs off the list at once.

use crate::Volume;
use crate::blob::classify;
use rustix::fs::{Advice, fadvise};
use sluice_protocol::{BlobId, Failure};
use std::collections::HashSet;
use std::fs::{self, File};
use std::num::NonZero;
use std::os::unix::fs::{FileExt, MetadataExt};

/// The page cache drops only whole folios, which can be this large.
const FOLIO_BYTES: u64 = 2 << 20;

impl Volume {
    /// Tries the blobs from `first` on, until one can be read. Returns where the next check should begin.
    pub fn spot_check(&self, mut first: BlobId) -> BlobId {
        while let Some(id) = self.first_from(first).or_else(|| self.first_from(BlobId(0))) {
            first = BlobId(id.0.wrapping_add(1));
            if !self.turns_out_lost(id) {
                break;
            }
        }
        first
    }

    /// Stops listing the blobs whose files are no longer in their folder. It also deletes the drafts that were
    /// dropped while the disk was away.
    pub fn look_for_missing(&self) {
        let listed = self.blobs();
        let entries = fs::read_dir(self.folder()).into_iter().flatten().map_while(Result::ok);
        let (drafts, others): (Vec<_>, Vec<_>) = entries
            .filter_map(|entry| entry.file_name().into_string().ok())
            .partition(|name| name.starts_with(crate::volume::TEMPORARY_PREFIX));
        // A draft that begins from now on is not in this listing.
        if std::sync::Arc::strong_count(&self.0.drafting) == 1 {
            drafts.iter().for_each(|name| _ = fs::remove_file(self.folder().join(name)));
        }
        let found: HashSet<u64> = others.iter().filter_map(|name| name.parse().ok()).collect();
        for id in listed.into_iter().filter(|id| !found.contains(&id.0)) {
            self.turns_out_lost(id);
        }
    }

    fn turns_out_lost(&self, id: BlobId) -> bool {
        let (path, mut inode) = (self.path(id), None);
        let read = self.reading(id, || {
            inode = Some(path.metadata()?.ino());
            let file = File::open(&path)?;
            // The cache would answer for a disk that cannot.
            _ = fadvise(&file, 0, NonZero::new(FOLIO_BYTES), Advice::DontNeed);
            file.read_exact_at(&mut [0], 0)
        });
        // One that was deleted meanwhile is no loss.
        read.is_err_and(|error| {
            self.contains(id) && matches!(classify(self, id, inode, error), Failure::LostBlob(_))
        })
    }
}
