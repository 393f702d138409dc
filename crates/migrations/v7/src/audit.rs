//! The audit log, which is part of the replicated metadata and has a fixed size.

use crate::protocol::{Action, AuditEntry, Resource};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

const MAX_ENTRIES: u64 = 50_000;

pub type UserAndOwner = (String, Option<String>);

pub type Queue = VecDeque<(u64, AuditEntry)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct AuditLog {
    pub pairs: BTreeMap<UserAndOwner, Pair>,
    pub appended: u64,
    pub dropped: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Stored {
    pub queues: BTreeMap<UserAndOwner, Queue>,
    pub appended: u64,
    pub dropped: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pair(pub [Kinds; 2]);

pub type Kind = (u8, String, bool);

pub type Rank = (usize, bool, Reverse<u64>);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Kinds {
    pub queues: BTreeMap<Kind, Queue>,
    pub ranked: BTreeMap<Rank, Kind>,
    pub entries: usize,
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
    pub fn was_made_by_operator(&self, owner: &str, dataset: &str) -> bool {
        let Some(pair) = self.pairs.get(&(owner.into(), Some(owner.into()))) else { return false };
        let making = (Action::Write as u8, Resource::Dataset(dataset.into()).to_string(), true);
        let made = pair.0.iter().find_map(|kinds| kinds.queues.get(&making)?.back());
        // A job's commit is recorded in its owner's name, whatever her role.
        let requests = || pair.entries().filter(|(_, entry)| entry.object.starts_with("data:"));
        let latest = made.or_else(|| requests().max_by_key(|(number, _)| *number));
        latest.is_some_and(|(_, entry)| entry.as_operator)
    }

    pub fn adopted_folders(&self, dataset: &str) -> impl Iterator<Item = &str> {
        let object = Resource::Dataset(dataset.into()).to_string();
        let mut folders = BTreeMap::new();
        for kind in [Action::Write, Action::Edit].map(|action| (action as u8, object.clone(), true))
        {
            for (number, entry) in
                self.pairs.values().filter_map(|pair| pair.0[1].queues.get(&kind)).flatten()
            {
                let addition = entry.detail.split("; removal of ").next();
                let folder = addition.and_then(|addition| addition.strip_prefix("adoption of "));
                folders.extend(folder.map(|folder| (number, folder)));
            }
        }
        folders.into_values()
    }

    pub fn inputs_of_jobs(&self) -> impl Iterator<Item = &AuditEntry> {
        let reads = self.pairs.values().flat_map(|pair| pair.0[0].queues.values().flatten());
        reads.map(|(_, entry)| entry).filter(|entry| entry.detail.starts_with("by a "))
    }

    fn len(&self) -> u64 {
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
}
