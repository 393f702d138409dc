//! What version 5 remembered of requests.

use super::Migrate;
use crate::protocol::{ContentHash, ContentId, JobId, Nonce};
use crate::receipts::{Account, MadeEdit};
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    pub commands: Ledger<(Nonce, Option<JobId>)>,
    pub jobs: Ledger<(ContentHash, JobId)>,
    pub edits: Ledger<MadeEdit>,
}

impl Migrate for Receipts {
    type Live = crate::receipts::Receipts;

    fn migrate(self) -> Self::Live {
        let Receipts { commands, jobs, edits } = self;
        Self::Live {
            commands: commands.migrate(),
            jobs: jobs.migrate(),
            edits: edits.migrate(),
            removed: Default::default(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Ledger<T> {
    pub users: BTreeMap<String, Account<T>>,
    pub totals: Totals,
}

impl<T> Default for Ledger<T> {
    fn default() -> Self {
        Ledger { users: BTreeMap::new(), totals: Totals::default() }
    }
}

impl<T> Ledger<T> {
    fn migrate(self) -> crate::receipts::Ledger<T> {
        let Totals { weight, spent } = self.totals;
        crate::receipts::Ledger { users: self.users, weight, spent }
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Totals {
    pub weight: u64,
    pub spent: BTreeMap<String, BTreeSet<ContentId>>,
}

/// This bit of the weight says that the spent tokens follow it.
const HAS_SPENT: u64 = 1 << 63;

impl Serialize for Totals {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.spent.is_empty() {
            true => (self.weight,).serialize(serializer),
            false => (self.weight | HAS_SPENT, &self.spent).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Totals {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Totals, D::Error> {
        deserializer.deserialize_tuple(2, Totals::default())
    }
}

impl<'de> Visitor<'de> for Totals {
    type Value = Totals;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("the totals of a ledger")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut fields: A) -> Result<Totals, A::Error> {
        let weight: u64 = fields.next_element()?.ok_or(A::Error::missing_field("weight"))?;
        if weight & HAS_SPENT != 0 {
            self.spent = fields.next_element()?.ok_or(A::Error::missing_field("spent"))?;
        }
        Ok(Totals { weight: weight & !HAS_SPENT, ..self })
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Making {
    /// The highest value stood for a command of version 4, which was not recorded.
    pub nonce: Nonce,
    pub files: ContentHash,
}

impl Migrate for Making {
    type Live = crate::receipts::Making;

    fn migrate(self) -> Self::Live {
        let nonce = Some(self.nonce).filter(|nonce| *nonce != Nonce::MAX);
        Self::Live { nonce, files: self.files }
    }
}
