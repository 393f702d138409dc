//! The audit log, which is part of the replicated metadata and has a fixed size.
//!
//! A plain ring would let an analyst erase her tracks by making many harmless requests. So entries
//! are kept in one queue for each pair of a user and the owner of what the user touched, and room
//! is made in the longest queue. A flood then pushes out only its own kind of entry.

use serde::{Deserialize, Serialize};
use sluice_protocol::{AuditEntry, AuditReport};
use std::collections::{BTreeMap, VecDeque};

const MAX_ENTRIES: u64 = 50_000;

type UserAndOwner = (String, Option<String>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AuditLog {
    /// Each entry has its number in the whole log.
    queues: BTreeMap<UserAndOwner, VecDeque<(u64, AuditEntry)>>,
    appended: u64,
    dropped: u64,
}

impl AuditLog {
    pub fn len(&self) -> u64 {
        self.appended - self.dropped
    }

    pub fn append(&mut self, entry: AuditEntry) {
        let queue = self.queues.entry((entry.user.clone(), entry.owner.clone())).or_default();
        queue.push_back((self.appended, entry));
        self.appended += 1;
        if self.len() > MAX_ENTRIES {
            if let Some(longest) = self.queues.values_mut().max_by_key(|queue| queue.len()) {
                longest.pop_front();
            }
            self.queues.retain(|_, queue| !queue.is_empty());
            self.dropped += 1;
        }
    }

    /// The `last` entries of those that are `wanted`.
    pub fn report(&self, last: u32, wanted: impl Fn(&AuditEntry) -> bool) -> AuditReport {
        let mut found = Vec::from_iter(self.queues.values().flatten().filter(|it| wanted(&it.1)));
        found.sort_by_key(|(number, _)| *number);
        let latest = &found[found.len().saturating_sub(last as usize)..];
        AuditReport {
            entries: latest.iter().map(|(_, entry)| entry.clone()).collect(),
            dropped: self.dropped,
        }
    }
}
