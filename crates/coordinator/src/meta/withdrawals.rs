//! Revocations and withdrawn shares, which must outlast a restore or a rollback of the schedulers.
//!
//! Each is numbered, sealed and sent to every worker. A worker shows its copies whenever it joins.
//! Any that the log has never seen are from a history that it has lost, and are made again before
//! that worker is let in. One that it has seen is not, so a share that was given back stays.
//!
//! After a cold start, then, the rights are in doubt until the workers have joined, and analysts wait.

use super::{Change, MetaState, hash_of};
use rand::Rng;
use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, Credential, Right, Sharing, Withdrawal};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Withdrawals {
    /// Nothing is recorded without it, so the logs of earlier releases replay as they did.
    secret: Option<u128>,
    pub seen: Seen,
    latest: Vec<Withdrawal>,
}

/// The highest number in each epoch. Epochs are below 2^63, and the complement of one is here once the
/// workers have been heard in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seen(BTreeMap<u64, u64>);

impl Seen {
    fn lacks(&self, Withdrawal { id: (epoch, number), .. }: &Withdrawal) -> bool {
        self.0.get(epoch) < Some(number)
    }
}

impl Withdrawals {
    /// Those that were made after a moment.
    pub fn since(&self, then: &Seen) -> Vec<Withdrawal> {
        let changed = if *then == self.seen { &[] } else { &self.latest[..] };
        changed.iter().filter(|it| then.lacks(it)).cloned().collect()
    }

    /// Those that a worker does not hold.
    pub fn missing_from(&self, held: &[Withdrawal]) -> Vec<Withdrawal> {
        let held = BTreeSet::from_iter(held.iter().map(|it| it.id));
        self.latest.iter().filter(|it| !held.contains(&it.id)).cloned().collect()
    }

    /// Those of a worker's that this cluster has made, and has forgotten.
    pub fn forgotten(&self, held: &[Withdrawal]) -> Vec<Withdrawal> {
        let is_sealed = |it: &&Withdrawal| self.seal(it.id, &it.owner, &it.right) == Some(it.seal);
        held.iter().filter(|it| self.seen.lacks(it)).filter(is_sealed).cloned().collect()
    }

    fn seal(&self, id: (u64, u64), owner: &str, right: &Right) -> Option<ContentHash> {
        Some(hash_of(&(self.secret?, id, owner, right)))
    }

    fn keep(&mut self, withdrawal: Withdrawal) {
        let highest = self.seen.0.entry(withdrawal.id.0).or_default();
        *highest = withdrawal.id.1.max(*highest);
        self.latest.push(withdrawal);
    }

    fn record(&mut self, epoch: u64, owner: &str, rights: impl IntoIterator<Item = Right>) {
        for right in rights {
            let id = (epoch, self.seen.0.get(&epoch).map_or(1, |highest| highest + 1));
            let Some(seal) = self.seal(id, owner, &right) else { return };
            self.keep(Withdrawal { id, owner: owner.into(), right, seal });
        }
        Withdrawal::trim(&mut self.latest);
    }
}

impl MetaState {
    /// The change that gives the cluster its secret, unless it has one.
    pub fn missing_secret(&self, rng: &mut impl Rng) -> Option<Change> {
        self.withdrawals.secret.is_none().then(|| Change::Secret(rng.random()))
    }

    /// Whether a withdrawal may have been lost at the latest cold start, and not yet made again.
    pub(crate) fn are_rights_in_doubt(&self) -> bool {
        self.id_offset != 0 && !self.withdrawals.seen.0.contains_key(&!self.id_offset)
    }

    /// Whether the latest cold start is the one that followed a restore.
    pub(crate) fn is_just_restored(&self) -> bool {
        !self.restores.is_empty() && self.cold_starts.len() == 1
    }

    pub(super) fn note_rights_checked(&mut self) {
        self.withdrawals.seen.0.insert(!self.id_offset, 0);
    }

    pub(super) fn set_secret(&mut self, secret: u128) {
        self.withdrawals.secret.get_or_insert(secret);
    }

    pub(super) fn revoke(&mut self, all: &[Credential]) {
        self.revoked.extend(all.iter().map(|it| (it.serial, it.role)));
        let rights = all.iter().map(|it| Right::Credential(it.serial, it.role));
        self.withdrawals.record(self.id_offset, "", rights);
    }

    pub(super) fn unshare(&mut self, sharing: &Sharing) {
        let listed = sharing.with.iter().filter(|it| self.access.lists(&sharing.resource, it));
        let rights = BTreeSet::from_iter(listed.cloned()).into_iter();
        let rights = rights.map(|it| Right::Share(sharing.resource.clone(), it));
        let owner = self.owner(&sharing.resource).cloned().unwrap_or_default();
        self.withdrawals.record(self.id_offset, &owner, rights);
        self.access.unshare(sharing);
    }

    pub(super) fn withdraw_again(&mut self, held: &[Withdrawal]) {
        for withdrawal in self.withdrawals.forgotten(held) {
            match withdrawal.right.clone() {
                Right::Credential(serial, role) => _ = self.revoked.insert(serial, role),
                Right::Share(resource, principal) => {
                    self.access.unshare(&Sharing { resource, with: vec![principal] })
                }
            }
            self.withdrawals.keep(withdrawal);
        }
        Withdrawal::trim(&mut self.withdrawals.latest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::{Principal, Resource};

    #[test]
    fn only_a_withdrawal_that_was_made_and_then_lost_is_made_again() {
        let (folder, bob) = (Resource::Folder("/reads".into()), Principal::User("bob".into()));
        let sharing = Sharing { resource: folder.clone(), with: vec![bob.clone()] };
        let mut meta = MetaState::default();
        [Change::Secret(7), Change::Share(sharing.clone())].iter().for_each(|it| meta.apply(it));
        let mut restored = meta.clone();
        meta.apply(&Change::Unshare(sharing.clone()));
        let held = meta.withdrawals.missing_from(&[]);

        meta.apply(&Change::Share(sharing));
        meta.apply(&Change::WithdrawAgain(held.clone()));
        assert!(meta.access.lists(&folder, &bob), "a share that was given back is gone");

        let invented = Withdrawal { id: (0, 2), ..held[0].clone() };
        restored.apply(&Change::WithdrawAgain(vec![invented]));
        assert!(restored.access.lists(&folder, &bob));
        restored.apply(&Change::WithdrawAgain(held));
        assert!(!restored.access.lists(&folder, &bob));
    }
}
