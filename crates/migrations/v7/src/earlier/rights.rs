//! Rights that were taken away, as versions 3 to 5 stored them.

use crate::memos::{self, Doubt, Memos};
use crate::protocol::encoding::since;
use crate::protocol::{
    self as protocol, ContentHash, Fact, Memo, Principal, Resource, Role, Serial,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdrawals {
    pub secret: Option<u128>,
    pub seen: Seen,
    pub latest: Vec<Withdrawal>,
}

impl Withdrawals {
    pub fn migrate(self, epoch: u64) -> Memos {
        let Seen(mut seen) = self.seen;
        let is_in_doubt = epoch != 0 && !seen.contains_key(&!epoch);
        let restore = seen.contains_key(&RESTORED).then_some(Doubt::Restore);
        seen.retain(|key, _| *key == 0 || (1 << 60..1 << 63).contains(key));
        let doubt = restore.or(is_in_doubt.then_some(Doubt::ColdStart));
        Memos { seen: memos::Seen(seen), latest: memos(self.latest), doubt, ..Memos::default() }
    }
}

const RESTORED: u64 = 2;

/// The highest number in each epoch. Its other keys are flags: `RESTORED`, and the complement of each
/// epoch in which the workers had been heard.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen(pub BTreeMap<u64, u64>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Withdrawal {
    pub id: (u64, u64),
    pub owner: String,
    pub right: Right,
    pub seal: ContentHash,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Right {
    Credential(Serial, Role),
    Share(Resource, Principal),
    #[serde(with = "since::Variant::<5>")]
    ShareAndOlder((Resource, Principal)),
    #[serde(with = "since::Variant::<5>")]
    Adoption((String, String)),
    #[serde(with = "since::Variant::<5>")]
    Absence(String),
}

/// The removals of adopted data sets are left out: the right to their files is checked at every use.
pub fn memos(withdrawals: Vec<Withdrawal>) -> Vec<Memo> {
    let memo = |Withdrawal { id, owner, right, .. }| {
        let owner = Some(owner).filter(|owner: &String| !owner.is_empty());
        let right = match right {
            Right::Credential(serial, role) => protocol::Right::Credential(serial, role),
            Right::Share(resource, principal) => {
                protocol::Right::Share { owner, resource, principal }
            }
            Right::ShareAndOlder(_) => protocol::Right::SomeSharesOf(owner),
            Right::Absence(worker) => return Some(Memo { id, fact: Fact::OnRoster(worker) }),
            Right::Adoption(_) => return None,
        };
        Some(Memo { id, fact: Fact::Withdrawn(right) })
    };
    withdrawals.into_iter().filter_map(memo).collect()
}
