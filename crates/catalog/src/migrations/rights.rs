//! Rights that were taken away, as versions 3 to 5 stored them.

use super::Migrate;
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{self as protocol, ContentHash, Principal, Resource, Role, Serial};
use std::collections::BTreeMap;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdrawals {
    secret: Option<u128>,
    seen: Seen,
    latest: Vec<Withdrawal>,
}

impl Migrate for Withdrawals {
    type Live = crate::withdrawals::Withdrawals;

    fn migrate(self) -> Self::Live {
        Self::Live { secret: self.secret, seen: self.seen.migrate(), latest: self.latest.migrate() }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen(BTreeMap<u64, u64>);

impl Migrate for Seen {
    type Live = crate::withdrawals::Seen;

    fn migrate(self) -> Self::Live {
        crate::withdrawals::Seen(self.0)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Withdrawal {
    id: (u64, u64),
    owner: String,
    right: Right,
    seal: ContentHash,
}

impl Migrate for Withdrawal {
    type Live = protocol::Withdrawal;

    fn migrate(self) -> Self::Live {
        Self::Live { id: self.id, owner: self.owner, right: self.right.migrate(), seal: self.seal }
    }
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

impl Migrate for Right {
    type Live = protocol::Right;

    fn migrate(self) -> Self::Live {
        match self {
            Self::Credential(serial, role) => protocol::Right::Credential(serial, role),
            Self::Share(resource, principal) => protocol::Right::Share(resource, principal),
            Self::ShareAndOlder(share) => protocol::Right::ShareAndOlder(share),
            Self::Adoption(dataset) => protocol::Right::Adoption(dataset),
            Self::Absence(worker) => protocol::Right::Absence(worker),
        }
    }
}
