//! Looks for damage in an export, whose repeats would otherwise never read what it has.

use crate::Cohort;
use crate::pack::{BLOCK_BYTES, Pack};
use crate::place::DATA;
use rand::seq::SliceRandom;
use sluice_mapreduce::{Failure, Result};
use sluice_storage::side_by_side;
use std::collections::HashSet;

/// Each export reads so much, so that its cost does not grow with the cohort.
const SCRUBBED_BYTES: u64 = 1 << 30;
const PIECE_BYTES: u64 = 256 * BLOCK_BYTES;

impl Cohort {
    /// Fails if a pack that cannot be made again is missing, or if a random part of those is damaged.
    pub(super) fn scrub(&self) -> Result<()> {
        let scrubbed = self.retrying(|snapshot| {
            let packs = snapshot.manifest.irreplaceable_packs();
            let listed = HashSet::<_>::from_iter(self.place.list(DATA, usize::MAX)?);
            let starts = |pack: &Pack| (0..pack.bytes).step_by(PIECE_BYTES as usize);
            let mut pieces = Vec::new();
            for pack in packs {
                let piece = |start: u64| (pack, start..pack.bytes.min(start + PIECE_BYTES));
                pieces.extend(starts(pack).map(piece));
            }
            pieces.shuffle(&mut rand::rng());
            // A listing may lag, so a pack that it lacks is only read first.
            pieces.sort_by_cached_key(|(pack, _)| listed.contains(&pack.name()));
            let mut bytes = 0;
            let chosen = pieces.into_iter().take_while(|(_, range)| {
                bytes += range.end - range.start;
                bytes <= SCRUBBED_BYTES
            });
            let threads = snapshot.reader.threads_or(self.work.threads);
            let read = |(pack, range)| snapshot.reader.fetch(pack, range).map(drop);
            side_by_side(threads, Vec::from_iter(chosen), read).map(Some)
        });
        scrubbed.map(drop).map_err(|failure| match failure {
            Failure::Retryable(_) => failure,
            _ => Failure::Fatal(format!(
                "{failure}; an import could not rebuild the data set from {}, so export to a new folder",
                self.url
            )),
        })
    }
}
