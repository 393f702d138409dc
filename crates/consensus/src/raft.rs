//! How Raft is set up: what its entries hold, and its timing.

use crate::MemberId;
use bytes::Bytes;
use openraft::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, VoteOf};
use openraft::{EntryPayload, Membership, SnapshotPolicy};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

openraft::declare_raft_types!(
    pub Types:
        D = EntryChunk,
        R = (),
        Node = openraft::EmptyNode,
        // At most one leader in a term, so that a term can name a leader to the workers.
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, MemberId>,
);

pub type Entry = EntryOf<Types>;
pub type LogId = LogIdOf<Types>;
pub type Vote = VoteOf<Types>;
pub type SnapshotMeta = SnapshotMetaOf<Types>;
pub type Snapshot = SnapshotOf<Types, Bytes>;

/// The most that one entry holds. A larger batch is split into chunks, so that no message or sync
/// takes long.
pub const CHUNK_BYTES: usize = 512 << 10;

/// Part of an encoded batch of changes. A batch that its leader did not finish is never applied.
#[derive(Clone, Serialize, Deserialize)]
pub struct EntryChunk {
    pub first: bool,
    pub last: bool,
    pub bytes: Bytes,
}

impl fmt::Debug for EntryChunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.bytes.len())
    }
}

impl fmt::Display for EntryChunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

/// The first entry of every log. All members make the same one, so it does not matter which of them
/// starts first.
pub fn initial_entry(members: BTreeSet<MemberId>) -> Entry {
    let membership = Membership::new_with_defaults(vec![members], []);
    Entry { log_id: LogId::new_term_index(0, 0), payload: EntryPayload::Membership(membership) }
}

pub fn config(may_end_a_term: bool) -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 200,
        // A follower starts an election after `max + random(min..max)` of silence: 1.2 to 1.6 s.
        election_timeout_min: 400,
        election_timeout_max: 800,
        // A member that was cut off or paused asks before it raises the term, so its return does
        // not unseat the leader.
        enable_pre_vote: Some(true),
        // With this, one that led when it stopped raises the term at its start, without asking.
        enable_leader_restore: Some(may_end_a_term),
        // A follower's log can be shorter than what it acknowledged once an operator has overridden
        // `catch_up`, and the leader is not told of that. Without this it would go on counting entries that
        // the follower has lost, and never send them again. Safety rests on `catch_up` either way.
        allow_log_reversion: Some(true),
        backoff: Some("100ms 100ms 100ms".into()),
        max_payload_entries: 16,
        // `compaction` has them made. With the entries that are kept, it bounds the log to 320 MiB.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 128,
        ..Default::default()
    }
}
