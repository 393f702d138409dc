//! Decides when a snapshot takes the log's place.
//!
//! A snapshot writes all of the state, so one is made only once the log has cost about as much. Snapshots
//! then at most double what a member writes, however large the state is.

use crate::raft::{CHUNK_BYTES, Entry};
use openraft::EntryPayload;

/// What an entry costs however short it is: a sync, and applying it again at each start.
const MIN_ENTRY_BYTES: usize = 16 << 10;
/// No snapshot is made after fewer entries.
const MIN_ENTRIES: usize = 512;
/// The log is held in memory, and is sent as one message to a member that catches up.
const MAX_LOG_BYTES: usize = MIN_ENTRIES * CHUNK_BYTES;

/// What has been applied since the last snapshot was begun.
#[derive(Default)]
pub struct Backlog {
    entries: usize,
    bytes: usize,
}

impl Backlog {
    pub fn add(&mut self, entry: &Entry) {
        let bytes = match &entry.payload {
            EntryPayload::Normal(chunk) => chunk.bytes.len(),
            EntryPayload::Blank | EntryPayload::Membership(_) => 0,
        };
        self.entries += 1;
        self.bytes += bytes.max(MIN_ENTRY_BYTES);
    }

    /// Whether it is time for a snapshot, if the last one had this length.
    pub fn is_due(&self, snapshot_bytes: usize) -> bool {
        self.entries >= MIN_ENTRIES && self.bytes >= snapshot_bytes.min(MAX_LOG_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{EntryChunk, LogId};

    fn entries_until_due(entry_bytes: usize, snapshot_bytes: usize) -> usize {
        let chunk = EntryChunk { first: true, last: true, bytes: vec![0; entry_bytes].into() };
        let entry =
            Entry { log_id: LogId::new_term_index(1, 1), payload: EntryPayload::Normal(chunk) };
        let mut backlog = Backlog::default();
        while !backlog.is_due(snapshot_bytes) {
            backlog.add(&entry);
        }
        backlog.entries
    }

    #[test]
    fn a_large_state_is_written_less_often_and_the_log_stays_bounded() {
        assert_eq!(entries_until_due(100, 1 << 20), 512);
        assert_eq!(entries_until_due(100, 128 << 20), 8192);
        assert_eq!(entries_until_due(100, 4 << 30), 16_384);
        assert_eq!(entries_until_due(CHUNK_BYTES, 4 << 30), 512);
    }
}
