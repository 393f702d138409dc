//! Rights that have been taken away. Workers keep a copy, so that schedulers which are restored or
//! rolled back do not give those rights out again.

use crate::{ContentHash, Principal, Resource, Role, Serial, encoded_size};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How much is remembered, by the schedulers and by each worker.
const REMEMBERED_BYTES: u64 = 1 << 20;

/// One right that was taken away.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The epoch in which that happened, and its number among those of that epoch.
    pub id: (u64, u64),
    /// The owner of what was shared. It is empty for what only operators decide.
    pub owner: String,
    /// What was taken away.
    pub right: Right,
    /// A hash of the rest and of a secret of the schedulers, so that no worker can invent one.
    pub seal: ContentHash,
}

/// What can be taken away.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Right {
    /// A credential.
    Credential(Serial, Role),
    /// A share, or a membership of a group.
    Share(Resource, Principal),
}

impl Withdrawal {
    /// While there are too many, forgets the older half of those of the owner who has the most. So
    /// one user's flood pushes out only her own.
    pub fn trim(all: &mut Vec<Withdrawal>) {
        while encoded_size(all) > REMEMBERED_BYTES {
            let mut bytes = BTreeMap::<&str, u64>::new();
            all.iter().for_each(|it| *bytes.entry(&it.owner).or_default() += encoded_size(it));
            let Some((owner, bytes)) = bytes.into_iter().max_by_key(|it| it.1) else { return };
            let (owner, mut forgotten) = (owner.to_owned(), 0);
            all.retain(|it| {
                let is_forgotten = it.owner == owner && forgotten <= bytes / 2;
                forgotten += if is_forgotten { encoded_size(it) } else { 0 };
                !is_forgotten
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_pushes_out_only_the_older_withdrawals_of_its_author() {
        let of = |owner: &str, number| Withdrawal {
            id: (0, number),
            owner: owner.into(),
            right: Right::Credential(Serial(1), Role::Client),
            seal: ContentHash::default(),
        };
        let mut all = vec![of("ada", 0)];
        all.extend((1..=50_000).map(|number| of("eve", number)));
        Withdrawal::trim(&mut all);
        assert!(encoded_size(&all) <= REMEMBERED_BYTES);
        assert_eq!((all.first(), all.last()), (Some(&of("ada", 0)), Some(&of("eve", 50_000))));
    }
}
