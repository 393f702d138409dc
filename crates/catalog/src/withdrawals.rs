//! Revocations and withdrawn shares, which must outlast a restore or a rollback of the schedulers.
//!
//! Each is numbered, sealed and sent to every worker. A worker shows its copies whenever it joins.
//! Any that the log has never seen are from a history that it has lost, and are made again before
//! that worker is let in. One that it has seen is not, so a share that was given back stays.
//!
//! The same keeps adoptions from forgetting a worker that has joined, or was undrained, in that history.
//!
//! After a cold start, then, the rights are in doubt until the workers have joined, and analysts wait.
//!
//! Where it cannot be known what was withdrawn, too much is taken away rather than too little. If an
//! owner's older withdrawals were forgotten, all of her shares go. A backup of an earlier release has
//! no secret to check the seals with, so until the doubt ends the workers are believed.

use super::{Change, MetaState, hash_of};
use rand::Rng;
use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, Credential, Right, Sharing, Withdrawal};
use std::collections::{BTreeMap, BTreeSet};

/// No epoch has this number. It is in [`Seen`] while workers may hold what another secret has sealed.
const OTHER_SECRET: u64 = 1;
/// Nor this one. It is there from a restore until the workers have been heard.
const RESTORED: u64 = 2;
/// Removals are remembered under an owner of their own, so that they push out no share.
const OWNER_OF_REMOVALS: &str = "(removed data sets)";
/// So is what concerns the workers.
const OWNER_OF_WORKERS: &str = "(workers)";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdrawals {
    /// Nothing is recorded without it, so the logs of earlier releases replay as they did.
    pub(super) secret: Option<u128>,
    pub seen: Seen,
    pub(super) latest: Vec<Withdrawal>,
}

/// The highest number in each epoch. Epochs are below 2^63, and the complement of one is here once the
/// workers have been heard in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen(pub(super) BTreeMap<u64, u64>);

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

    /// Those of a worker's that this cluster has made, and has forgotten by this epoch.
    pub fn forgotten(&self, epoch: u64, held: &[Withdrawal]) -> Vec<Withdrawal> {
        let is_sealed = |it: &Withdrawal| self.seal(it.id, &it.owner, &it.right) == Some(it.seal);
        let is_believed = |&Withdrawal { id: (theirs, _), .. }: &Withdrawal| {
            self.seen.0.contains_key(&OTHER_SECRET)
                && theirs != epoch
                && (1 << 60..1 << 63).contains(&theirs)
        };
        let lacking = held.iter().filter(|it| self.seen.lacks(it));
        lacking.filter(|it| is_sealed(it) || is_believed(it)).cloned().collect()
    }

    /// Whether this right could be recorded as withdrawn, and has not been.
    pub fn is_unrecorded(&self, right: &Right) -> bool {
        self.secret.is_some() && self.latest.iter().all(|it| it.right != *right)
    }

    fn seal(&self, id: (u64, u64), owner: &str, right: &Right) -> Option<ContentHash> {
        let right = match right.clone() {
            Right::ShareAndOlder((resource, principal)) => Right::Share(resource, principal),
            other => other,
        };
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
    pub fn are_rights_in_doubt(&self) -> bool {
        self.id_offset != 0 && !self.withdrawals.seen.0.contains_key(&!self.id_offset)
    }

    /// Whether the workers have not been heard since the latest restore.
    pub fn is_just_restored(&self) -> bool {
        self.withdrawals.seen.0.contains_key(&RESTORED)
    }

    pub(super) fn note_restored(&mut self) {
        self.withdrawals.seen.0.insert(RESTORED, 0);
    }

    pub(super) fn note_rights_checked(&mut self) {
        self.withdrawals.seen.0.insert(!self.id_offset, 0);
        self.withdrawals.seen.0.retain(|key, _| ![OTHER_SECRET, RESTORED].contains(key));
    }

    pub(super) fn set_secret(&mut self, secret: u128) {
        if self.withdrawals.secret.is_none() && self.are_rights_in_doubt() {
            self.withdrawals.seen.0.insert(OTHER_SECRET, 0);
        }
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

    /// Whether the catalog has the data set of this name and id.
    pub fn has_exactly(&self, (name, id): &(String, String)) -> bool {
        self.datasets.get(name).is_some_and(|entry| entry.id() == *id)
    }

    pub(super) fn note_taken_back(&mut self, dataset: &(String, String)) {
        let right = (!self.has_exactly(dataset)).then(|| Right::Adoption(dataset.clone()));
        self.withdrawals.record(self.id_offset, OWNER_OF_REMOVALS, right);
    }

    pub(super) fn note_withdrawn(&mut self, rights: &[Right]) {
        self.withdrawals.record(self.id_offset, OWNER_OF_WORKERS, rights.to_vec());
    }

    pub(super) fn withdraw_again(&mut self, held: &[Withdrawal]) {
        for withdrawal in self.withdrawals.forgotten(self.id_offset, held) {
            match withdrawal.right.clone() {
                Right::Credential(serial, role) => _ = self.revoked.insert(serial, role),
                Right::Share(resource, principal) => {
                    self.access.unshare(&Sharing { resource, with: vec![principal] })
                }
                Right::ShareAndOlder(_) => self.unshare_all_of(&withdrawal.owner),
                // The leader has set the data set aside, in the entry before this one.
                Right::Adoption(_) => {}
                Right::Absence(worker) => self.workers.recall(&worker),
            }
            self.withdrawals.keep(withdrawal);
        }
        Withdrawal::trim(&mut self.withdrawals.latest);
    }

    fn unshare_all_of(&mut self, owner: &str) {
        let shared = self.access.iter().map(|(resource, _)| resource);
        let hers = shared.filter(|it| self.owner(it).map_or("", String::as_str) == owner);
        Vec::from_iter(hers.cloned()).iter().for_each(|resource| self.access.forget(resource));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::{Dataset, Principal, Resource, Role, Serial};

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

    fn with_bob(name: &str) -> Sharing {
        let with = vec![Principal::User("bob".into())];
        Sharing { resource: Resource::Dataset(name.into()), with }
    }

    /// Each owner has shared a data set of her own name with bob.
    fn sharing(owners: &[&str]) -> MetaState {
        let mut meta = MetaState::default();
        meta.apply(&Change::Found(1));
        for &owner in owners {
            let dataset = Dataset { name: owner.into(), files: vec![], copies: 2 }.into();
            let (token, absences) = Default::default();
            meta.apply(&Change::Add { dataset, owner: owner.into(), token, absences });
            meta.apply(&Change::Share(with_bob(owner)));
        }
        meta
    }

    fn is_shared(meta: &MetaState, name: &str) -> bool {
        let Sharing { resource, with } = with_bob(name);
        meta.access.lists(&resource, &with[0])
    }

    fn restored(backup: &MetaState) -> MetaState {
        let (mut meta, rng) = (MetaState::default(), &mut rand::rng());
        while let Some(change) =
            meta.next_step_to_serve(1, 1, Some(backup), rng).or_else(|| meta.missing_secret(rng))
        {
            meta.apply(&change);
        }
        meta
    }

    #[test]
    fn without_a_secret_in_the_backup_the_workers_are_believed_until_they_have_been_heard() {
        let backup = sharing(&["ada"]);
        let mut lost = restored(&backup);
        lost.apply(&Change::RightsChecked(()));
        let newer_backup = lost.clone();
        lost.apply(&Change::Unshare(with_bob("ada")));
        let held = lost.withdrawals.missing_from(&[]);
        let mut meta = restored(&backup);
        let mut later = meta.clone();
        meta.apply(&Change::WithdrawAgain(held.clone()));
        assert!(!is_shared(&meta, "ada"));

        let invented = vec![Withdrawal { seal: ContentHash::default(), ..held[0].clone() }];
        later.apply(&Change::RightsChecked(()));
        for mut meta in [later, restored(&newer_backup)] {
            meta.apply(&Change::WithdrawAgain(invented.clone()));
            assert!(is_shared(&meta, "ada"));
        }
    }

    #[test]
    #[should_panic(expected = "the share is back")]
    fn a_withdrawal_under_another_secret_is_made_again_after_a_restore() {
        let old_backup = sharing(&["ada"]);
        let mut new_backup = old_backup.clone();
        new_backup.apply(&Change::Secret(7));
        let mut lost = restored(&old_backup);
        lost.apply(&Change::Unshare(with_bob("ada")));
        let mut meta = restored(&new_backup);
        meta.apply(&Change::WithdrawAgain(lost.withdrawals.missing_from(&[])));
        assert!(!is_shared(&meta, "ada"), "the share is back");
    }

    #[test]
    fn no_right_returns_however_many_have_been_withdrawn_since() {
        let mut lost = sharing(&["ada", "eve"]);
        lost.apply(&Change::Secret(7));
        let backup = lost.clone();
        lost.apply(&Change::Unshare(with_bob("eve")));
        let revoked = (0..30_000).map(|it| Right::Credential(Serial(it), Role::Client));
        lost.withdrawals.record(0, "", revoked);
        let Sharing { resource, .. } = with_bob("another");
        for _ in 0..3 {
            let user = |number| Principal::User(format!("{number:200}"));
            let flood = (0..5_000).map(|number| Right::Share(resource.clone(), user(number)));
            lost.withdrawals.record(0, "eve", flood);
        }
        let held = lost.withdrawals.missing_from(&[]);
        assert!(held.len() < 35_000);
        let mut meta = restored(&backup);
        meta.apply(&Change::WithdrawAgain(held));
        assert!(is_shared(&meta, "ada") && !is_shared(&meta, "eve"));
        assert_eq!(meta.revoked().len(), 30_000);
    }
}
