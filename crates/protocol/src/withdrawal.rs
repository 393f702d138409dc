//! Rights that have been taken away. Workers keep a copy, so that schedulers which are restored or
//! rolled back do not give those rights out again.

use crate::{ContentHash, Principal, Resource, Role, Serial, encoded_size};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How much is remembered of shares, by the schedulers and by each worker.
const REMEMBERED_BYTES: u64 = 1 << 20;

/// How many credentials can be revoked. All of them are remembered.
pub const MAX_REVOKED: usize = 100_000;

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
    /// The same, and it stands for older ones of its owner and its epoch, which have been forgotten.
    /// It keeps the seal that it had as a [`Right::Share`].
    ShareAndOlder((Resource, Principal)),
    /// A data set of adopted files that an operator has removed, by its name and its id.
    Adoption((String, String)),
    /// That adoptions may do without this worker. It ends when the worker first joins, or is undrained.
    Absence(String),
}

impl Withdrawal {
    /// Bounds a list. While it has too many shares, the older half of those of the owner who has the
    /// most is summed up. So one user's flood pushes out only her own.
    pub fn trim(all: &mut Vec<Withdrawal>) {
        if encoded_size(all) <= REMEMBERED_BYTES {
            return;
        }
        let mut revoked = BTreeSet::new();
        all.reverse();
        all.retain(|it| match it.right {
            Right::Credential(serial, _) => {
                revoked.len() < MAX_REVOKED && revoked.insert((it.owner.clone(), serial))
            }
            _ => true,
        });
        all.reverse();
        loop {
            let mut bytes = BTreeMap::<&str, u64>::new();
            for it in all.iter().filter(|it| it.is_share()) {
                *bytes.entry(&it.owner).or_default() += encoded_size(it);
            }
            let is_full = bytes.values().sum::<u64>() > REMEMBERED_BYTES;
            let most = bytes.into_iter().max_by_key(|it| it.1).filter(|_| is_full);
            let Some((owner, bytes)) = most.map(|it| (it.0.to_owned(), it.1)) else { return };
            Withdrawal::sum_up(all, &owner, bytes / 2);
        }
    }

    fn is_share(&self) -> bool {
        !matches!(self.right, Right::Credential(..))
    }

    /// Forgets so many bytes of an owner's oldest shares, except for the last of each epoch.
    fn sum_up(all: &mut Vec<Withdrawal>, owner: &str, bytes: u64) {
        let (mut older, mut size) = (BTreeSet::new(), 0);
        for it in all.iter().filter(|it| it.owner == owner && it.is_share()) {
            // One that is left must stand for another, or else the list would not shrink.
            if size <= bytes || older.len() < 2 {
                older.insert(it.id);
                size += encoded_size(it);
            }
        }
        let mut last = BTreeMap::from_iter(older.iter().copied());
        if last.len() == older.len() {
            last.clear();
        }
        all.retain_mut(|it| {
            let is_last = last.get(&it.id.0) == Some(&it.id.1);
            if is_last && let Right::Share(resource, principal) = it.right.clone() {
                it.right = Right::ShareAndOlder((resource, principal));
            }
            is_last || !older.contains(&it.id)
        });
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
