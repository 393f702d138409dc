//! The audit log, which is part of the replicated metadata and has a fixed size.
//!
//! A plain ring would let an analyst erase her tracks by making many harmless requests. So room is
//! made among the entries of whichever pair of a user and the owner of what the user touched has the
//! most. Of those go the allowed reads only if they are the greater part, and the most repeated kind
//! first. A flood then pushes out only its own kind of entry.

use serde::{Deserialize, Serialize};
use sluice_protocol::{Action, AuditEntry, AuditReport};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

const MAX_ENTRIES: u64 = 50_000;

type UserAndOwner = (String, Option<String>);

/// Entries with their numbers in the whole log, the oldest first.
type Queue = VecDeque<(u64, AuditEntry)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct AuditLog {
    pairs: BTreeMap<UserAndOwner, Pair>,
    appended: u64,
    dropped: u64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    queues: BTreeMap<UserAndOwner, Queue>,
    appended: u64,
    dropped: u64,
}

/// The entries of one user and owner: the allowed reads, and the others.
#[derive(Clone, Debug, Default, PartialEq)]
struct Pair([Kinds; 2]);

/// An entry's action, its object and its verdict.
type Kind = (u8, String, bool);

/// Which kind gives up an entry first: the most repeated, then a refused one, then the oldest.
type Rank = (usize, bool, Reverse<u64>);

#[derive(Clone, Debug, Default, PartialEq)]
struct Kinds {
    queues: BTreeMap<Kind, Queue>,
    /// A flood may be of as many kinds as there are entries, so the next to go is not searched for.
    ranked: BTreeMap<Rank, Kind>,
    entries: usize,
}

impl Kinds {
    fn change(&mut self, kind: Kind, change: impl FnOnce(&mut Queue)) {
        let rank = |queue: &Queue| Some((queue.len(), !kind.2, Reverse(queue.front()?.0)));
        let mut queue = self.queues.remove(&kind).unwrap_or_default();
        rank(&queue).and_then(|old| self.ranked.remove(&old));
        self.entries -= queue.len();
        change(&mut queue);
        self.entries += queue.len();
        if let Some(new) = rank(&queue) {
            self.ranked.insert(new, kind.clone());
            self.queues.insert(kind, queue);
        }
    }
}

impl Pair {
    fn add(&mut self, number: u64, entry: AuditEntry) {
        let kinds = &mut self.0[usize::from(entry.action != Action::Read || !entry.allowed)];
        let kind = (entry.action as u8, entry.object.clone(), entry.allowed);
        kinds.change(kind, |queue| queue.push_back((number, entry)));
    }

    fn len(&self) -> usize {
        self.0.iter().map(|kinds| kinds.entries).sum()
    }

    fn entries(&self) -> impl Iterator<Item = &(u64, AuditEntry)> {
        self.0.iter().flat_map(|kinds| kinds.queues.values().flatten())
    }

    fn drop_one(&mut self) {
        let Some(kinds) = self.0.iter_mut().max_by_key(|kinds| kinds.entries) else { return };
        if let Some((_, kind)) = kinds.ranked.last_key_value() {
            kinds.change(kind.clone(), |queue| _ = queue.pop_front());
        }
    }
}

impl From<Stored> for AuditLog {
    fn from(Stored { queues, appended, dropped }: Stored) -> AuditLog {
        let mut pairs = BTreeMap::<_, Pair>::new();
        for (key, queue) in queues {
            let pair = pairs.entry(key).or_default();
            queue.into_iter().for_each(|(number, entry)| pair.add(number, entry));
        }
        AuditLog { pairs, appended, dropped }
    }
}

impl From<AuditLog> for Stored {
    fn from(AuditLog { pairs, appended, dropped }: AuditLog) -> Stored {
        let queue = |Pair(both): Pair| {
            let entries = both.into_iter().flat_map(|kinds| kinds.queues.into_values().flatten());
            let mut entries = Vec::from_iter(entries);
            entries.sort_by_key(|(number, _)| *number);
            entries.into()
        };
        let queues = pairs.into_iter().map(|(key, pair)| (key, queue(pair))).collect();
        Stored { queues, appended, dropped }
    }
}

impl AuditLog {
    pub fn len(&self) -> u64 {
        self.appended - self.dropped
    }

    pub fn append(&mut self, entry: AuditEntry) {
        let pair = self.pairs.entry((entry.user.clone(), entry.owner.clone())).or_default();
        pair.add(self.appended, entry);
        self.appended += 1;
        if self.len() > MAX_ENTRIES {
            if let Some(longest) = self.pairs.values_mut().max_by_key(|pair| pair.len()) {
                longest.drop_one();
            }
            self.pairs.retain(|_, pair| pair.len() > 0);
            self.dropped += 1;
        }
    }

    /// The `last` entries of those that are `wanted`. Those that are `coming` count too, since the
    /// report is not sent before they are committed.
    pub fn report<'a>(
        &'a self,
        coming: impl Iterator<Item = &'a AuditEntry>,
        last: u32,
        wanted: impl Fn(&AuditEntry) -> bool,
    ) -> AuditReport {
        let committed = self.pairs.values().flat_map(Pair::entries).map(|it| (it.0, &it.1));
        let all = committed.chain((self.appended..).zip(coming));
        let mut found = Vec::from_iter(all.filter(|it| wanted(it.1)));
        found.sort_by_key(|(number, _)| *number);
        let latest = &found[found.len().saturating_sub(last as usize)..];
        AuditReport {
            entries: latest.iter().map(|(_, entry)| (*entry).clone()).collect(),
            dropped: self.dropped,
        }
    }
}
