//! What version 5 remembered of requests.

use super::Migrate;
use crate::receipts::{Account, MadeEdit};
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sluice_protocol::{ContentHash, ContentId, JobId, Nonce};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    commands: Ledger<(Nonce, Option<JobId>)>,
    jobs: Ledger<(ContentHash, JobId)>,
    edits: Ledger<MadeEdit>,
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
struct Ledger<T> {
    users: BTreeMap<String, Account<T>>,
    totals: Totals,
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
struct Totals {
    weight: u64,
    spent: BTreeMap<String, BTreeSet<ContentId>>,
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
    nonce: Nonce,
    files: ContentHash,
}

impl Migrate for Making {
    type Live = crate::receipts::Making;

    fn migrate(self) -> Self::Live {
        let nonce = Some(self.nonce).filter(|nonce| *nonce != Nonce::MAX);
        Self::Live { nonce, files: self.files }
    }
}

#[cfg(test)]
#[test]
fn a_ledger_is_read_with_and_without_spent_tokens() {
    let read = |totals: &[u8]| {
        let bytes = [&[1, 1, b'e', 1, 3, 7, 3], totals].concat();
        let ledger = sluice_protocol::encoding::decode::<Ledger<u64>>(5, &bytes).unwrap().migrate();
        (ledger.weight, ledger.spent)
    };
    assert_eq!(read(&[3]), (3, BTreeMap::new()));
    let with_spent = [&[131][..], &[128; 8], &[1, 1, 1, b'e', 1, 7]].concat();
    assert_eq!(read(&with_spent), (3, [("e".into(), [ContentId(7)].into())].into()));
}
