//! Revocations, withdrawn shares and withdrawn labels, which must outlast a restore or a rollback of the schedulers.
//!
//! Each is numbered and sent to every worker as a [`Memo`]. A worker shows its copies whenever it joins.
//! Any that the log has never seen are from a history that it has lost, and are made again before
//! that worker is let in. One that it has seen is not, so a share that was given back stays. The same
//! keeps a worker on the roster that has joined, or was undrained, in that history, and keeps its rack.
//!
//! After a cold start, then, the rights are in [`Doubt`] until the workers have been heard.
//!
//! Where it cannot be known what was withdrawn, too much is taken away rather than too little: if an
//! owner's older withdrawals were summed up, all of her shares go. Workers are believed, as they are
//! about all else. They can only take rights away.

use crate::{Change, MetaState, Place};
use serde::{Deserialize, Serialize};
use sluice_protocol::{
    Credential, Fact, Input, JobId, Memo, Revocation, RevokedHolder, Right, Role, Sharing,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memos {
    pub seen: Seen,
    pub(crate) latest: Vec<Memo>,
    pub(crate) doubt: Option<Doubt>,
    /// The withdrawals and readmissions that have been recalled during the doubt. They wait for its end, since a
    /// worker that was away may know of a withdrawal, and not that it was undone.
    pub(crate) waiting: Vec<Memo>,
    pub(crate) witnesses: crate::rights::witnesses::Witnesses,
    /// The jobs over files' paths that were unfinished when a label was withdrawn.
    pub(crate) path_readers: BTreeSet<JobId>,
    /// The unfinished jobs of users who have been revoked.
    pub dismissed_jobs: BTreeSet<JobId>,
    /// The workers that have entered or left service, in order, until [enough](MetaState::half_that_lacks) have stored that.
    pub roster_changes: Vec<(String, crate::rights::witnesses::RosterStep)>,
    /// The drained workers that were gone when the last one left service. They do not count even if all are drained.
    pub(crate) retired: BTreeSet<String>,
    /// The withdrawals that were recalled, for any later data set that gets their contents.
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    pub(crate) awaited: Vec<super::lost_withdrawals::Awaited>,
    /// The ids of the data sets whose relabels the log has lost.
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    pub(crate) lost_relabels: BTreeSet<String>,
}

/// Why the log may lack a withdrawal that the workers have yet to show.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Doubt {
    /// Most schedulers were down at once, so their disks may be older ones.
    ColdStart,
    /// They have carried on from a backup.
    Restore,
}

/// The highest number in each epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen(pub(crate) BTreeMap<u64, u64>);

impl Seen {
    fn lacks(&self, Memo { id: (epoch, number), .. }: &Memo) -> bool {
        self.0.get(epoch) < Some(number)
    }

    fn next_id(&mut self, epoch: u64) -> (u64, u64) {
        let highest = self.0.entry(epoch).or_default();
        *highest = highest.saturating_add(1);
        (epoch, *highest)
    }
}

impl Memos {
    /// Those that were made after a moment.
    pub fn since(&self, then: &Seen) -> Vec<Memo> {
        let changed = if *then == self.seen { &[] } else { &self.latest[..] };
        changed.iter().filter(|memo| then.lacks(memo)).cloned().collect()
    }

    /// Those that a worker does not hold.
    pub fn missing_from(&self, held: &[Memo]) -> Vec<Memo> {
        let held = BTreeSet::from_iter(held.iter().map(|memo| memo.id));
        self.latest.iter().filter(|memo| !held.contains(&memo.id)).cloned().collect()
    }

    /// Those of a worker's that the log has never seen.
    pub fn forgotten(&self, held: &[Memo]) -> Vec<Memo> {
        held.iter().filter(|memo| self.seen.lacks(memo)).cloned().collect()
    }

    /// The recalled ones whose withdrawals are made again with this change.
    pub(crate) fn due_with(&self, change: &Change) -> Vec<Memo> {
        match change {
            Change::Recall(held) if self.doubt.is_none() => self.forgotten(held),
            Change::RightsChecked(()) => self.waiting.clone(),
            _ => Vec::new(),
        }
    }

    /// Whether a withdrawal has been recalled, and is yet to be made again.
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn has(&self, fact: &Fact) -> bool {
        self.latest.iter().any(|memo| memo.fact == *fact)
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.doubt
    }
}

impl Change {
    /// What it revokes.
    pub fn revocations(&self) -> Vec<Revocation> {
        match self.parts() {
            [Change::Revoke(all, holder)] => {
                let serials = all.iter().map(|credential| Revocation::Serial(credential.serial));
                serials.chain(holder.clone().map(Revocation::Holder)).collect()
            }
            [Change::Recall(memos)] => {
                Vec::from_iter(memos.iter().filter_map(|memo| match &memo.fact {
                    Fact::Withdrawn(Right::Credential(serial, _)) => {
                        Some(Revocation::Serial(*serial))
                    }
                    Fact::Withdrawn(Right::Holder(holder)) => {
                        Some(Revocation::Holder(holder.clone()))
                    }
                    _ => None,
                }))
            }
            _ => Vec::new(),
        }
    }
}

impl MetaState {
    /// All that the schedulers refuse.
    pub fn revocations(&self) -> Vec<Revocation> {
        self.revocations_where(|_| true)
    }

    /// What a worker has to know of those. Schedulers are all that it authenticates.
    pub fn revocations_for_workers(&self) -> Option<sluice_protocol::FromLeader> {
        let revoked = self.revocations_where(|role| role == Role::Scheduler);
        (!revoked.is_empty()).then_some(sluice_protocol::FromLeader::Revoked(revoked))
    }

    fn revocations_where(&self, is_wanted: fn(Role) -> bool) -> Vec<Revocation> {
        let serials = self.revoked.iter().filter(|(_, role)| is_wanted(**role));
        let holders = self.revoked_holders.iter().filter(|holder| is_wanted(holder.role));
        let serials = serials.map(|(serial, _)| Revocation::Serial(*serial));
        serials.chain(holders.cloned().map(Revocation::Holder)).collect()
    }

    pub(crate) fn revoke(&mut self, all: &[Credential], holder: &Option<RevokedHolder>) {
        self.revoked.extend(all.iter().map(|credential| (credential.serial, credential.role)));
        self.revoked_holders.extend(holder.clone());
        let rights =
            all.iter().map(|credential| Right::Credential(credential.serial, credential.role));
        self.remember(rights.chain(holder.clone().map(Right::Holder)).map(Fact::Withdrawn));
    }

    /// Dooms a user's unfinished jobs up to this one.
    pub(crate) fn dismiss_jobs(&mut self, user: &str, role: Role, last: JobId) {
        let earlier = std::mem::take(&mut self.memos.dismissed_jobs);
        let doomed = self.jobs.iter().filter(|(job, record)| {
            let is_hers =
                **job <= last && crate::rights::access::submitter(&record.spec) == (user, role);
            record.end.is_none() && (is_hers || earlier.contains(job))
        });
        self.memos.dismissed_jobs = doomed.map(|(job, _)| *job).collect();
    }

    /// A folder is unshared together with those below it.
    pub(crate) fn unshare(&mut self, sharing @ Sharing { resource, with }: &Sharing) {
        self.unshare_one(sharing);
        let shared = self.access.iter().map(|(other, _)| other);
        for resource in Vec::from_iter(shared.filter(|other| resource.covers(other)).cloned()) {
            self.unshare_one(&Sharing { resource, with: with.clone() });
        }
    }

    fn unshare_one(&mut self, sharing @ Sharing { resource, with }: &Sharing) {
        let listed = with.iter().filter(|principal| self.access.lists(resource, principal));
        let owner = self.owner(resource).cloned();
        let rights = BTreeSet::from_iter(listed.cloned()).into_iter().map(|principal| {
            Right::Share { owner: owner.clone(), resource: resource.clone(), principal }
        });
        self.remember(rights.map(Fact::Withdrawn));
        self.access.unshare(sharing);
    }

    pub(crate) fn remember(&mut self, facts: impl IntoIterator<Item = Fact>) {
        let facts = Vec::from_iter(facts);
        self.note_path_readers(&facts);
        let Memos { seen, latest, .. } = &mut self.memos;
        latest
            .extend(facts.into_iter().map(|fact| Memo { id: seen.next_id(self.id_offset), fact }));
        Memo::trim(latest);
    }

    /// Notes the jobs that may yet keep pileups of a label that these facts withdraw.
    fn note_path_readers<'a>(&mut self, facts: impl IntoIterator<Item = &'a Fact>) {
        let withdraws = |fact: &Fact| matches!(fact, Fact::Consent { files: Some(_), .. });
        if facts.into_iter().any(withdraws) {
            // A job that has ended has no inputs.
            let is_path = |input: &Input| matches!(input, Input::File(_));
            let readers = self.jobs.iter().filter(|(_, job)| job.spec.inputs.iter().any(is_path));
            self.memos.path_readers.extend(readers.map(|(job, _)| *job));
        }
    }

    pub(crate) fn note_ended_path_readers(&mut self) {
        let before = self.memos.path_readers.len();
        let runs = |job: &JobId| self.jobs.get(job).is_some_and(|record| record.end.is_none());
        self.memos.path_readers.retain(runs);
        if self.memos.path_readers.len() < before {
            self.remember([Fact::PathsRead]);
        }
    }

    pub(crate) fn set_place(&mut self, worker: &str, place: &Option<Place>) {
        let before = match place {
            Some(place) => self.places.insert(worker.into(), place.clone()),
            None => self.places.remove(worker),
        };
        let [before, place] = [before, place.clone()]
            .map(|place| place.and_then(|place| Some((place.machine, place.rack?))));
        if place != before && !self.workers.compute_only.contains(worker) {
            self.remember([Fact::InRack { worker: worker.into(), place }]);
        }
    }

    /// Follows a worker that is off the roster. If it comes back, that is news again.
    pub(crate) fn forget_worker(&mut self, worker: &str) {
        self.places.remove(worker);
        self.memos.retired.remove(worker);
        let joined = Fact::OnRoster(worker.into());
        self.memos.latest.retain(|memo| memo.fact != joined);
    }

    pub(crate) fn recall(&mut self, held: &[Memo]) {
        let forgotten = self.memos.forgotten(held);
        self.note_path_readers(forgotten.iter().map(|memo| &memo.fact));
        if forgotten.iter().any(|memo| memo.fact == Fact::Version) {
            self.skip_members_of_lost_history();
        }
        for memo in forgotten {
            match memo.fact.clone() {
                Fact::Withdrawn(right) => self.withdraw_again(right),
                Fact::OnRoster(worker) if self.workers.contains(&worker) => {}
                Fact::OnRoster(worker) => {
                    self.workers.recall(&worker);
                    self.note_joining(&worker)
                }
                Fact::Dismissed(user, role) => self.dismiss_jobs(&user, role, self.skipped_to),
                Fact::InService(worker, is_in) => self.recall_service(worker, is_in),
                Fact::InRack { worker, place: Some((machine, rack)) } => {
                    let port_rate = self.places.get(&worker).and_then(|place| place.port_rate);
                    self.places.insert(worker, Place { machine, rack: Some(rack), port_rate });
                }
                Fact::InRack { worker, place: None } => {
                    self.places.entry(worker).and_modify(|place| place.rack = None);
                }
                Fact::Delivery { job, .. } => {
                    self.follow_lost_history();
                    self.note_begun(job)
                }
                Fact::Erased(lanes) => self.recall_erasure(&lanes),
                Fact::Version => self.follow_lost_history(),
                Fact::Consent { .. } | Fact::Readmitted(_) if self.memos.doubt.is_some() => {
                    self.memos.waiting.push(memo.clone())
                }
                Fact::Sheet { dataset } => self.recall_sheet(&dataset, false),
                Fact::Relabel(dataset) => self.recall_sheet(&dataset, true),
                Fact::Consent { .. }
                | Fact::Readmitted(_)
                | Fact::StandInsServe { .. }
                | Fact::Retired(_)
                | Fact::PathsRead => {}
            }
            let highest = self.memos.seen.0.entry(memo.id.0).or_default();
            *highest = memo.id.1.max(*highest);
            self.memos.latest.push(memo);
        }
        Memo::trim(&mut self.memos.latest);
    }

    fn withdraw_again(&mut self, right: Right) {
        match right {
            Right::Credential(serial, role) => _ = self.revoked.insert(serial, role),
            Right::Holder(holder) => _ = self.revoked_holders.insert(holder),
            Right::Share { resource, principal, .. } => {
                self.access.unshare(&Sharing { resource, with: vec![principal] })
            }
            Right::SomeSharesOf(owner) => {
                let shared = self.access.iter().map(|(resource, _)| resource);
                let hers = shared.filter(|resource| self.owner(resource) == owner.as_ref());
                for resource in Vec::from_iter(hers.cloned()) {
                    self.access.forget(&resource);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::{Dataset, Principal, Resource, Serial};

    #[test]
    fn only_a_withdrawal_that_was_lost_is_made_again() {
        let mut meta = sharing(&["ada"]);
        let mut restored = restored(&meta);
        meta.apply(&Change::Unshare(with_bob("ada")));
        let held = meta.memos.missing_from(&[]);

        meta.apply(&Change::Share(with_bob("ada")));
        meta.apply(&Change::Recall(held.clone()));
        assert!(is_shared(&meta, "ada"), "a share that was given back is gone");
        restored.apply(&Change::Recall(held));
        assert!(!is_shared(&restored, "ada"));
    }

    #[test]
    fn a_forgotten_worker_that_comes_back_is_news_again() {
        let (mut meta, worker) = (sharing(&[]), || String::from("w4"));
        meta.apply(&Change::RegisterWorker(worker()));
        meta.apply(&Change::NoteOnRoster(worker()));
        meta.apply(&Change::WorkersGone(vec![worker()]));
        meta.apply(&Change::Roster(crate::RosterChange::Forget(worker())));
        assert!(!meta.memos.has(&Fact::OnRoster(worker())));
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
            let dataset = Dataset {
                name: owner.into(),
                files: vec![],
                copies: sluice_protocol::Copies::Exactly(2),
            }
            .into();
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
        let mut meta = MetaState::default();
        while let Some(change) = meta.next_step_to_serve(1, 1, Some(backup), &mut rand::rng()) {
            meta.apply(&change);
        }
        meta
    }

    #[test]
    fn a_withdrawal_is_made_again_whichever_backups_were_restored_and_however_late_it_is_shown() {
        let old_backup = sharing(&["ada"]);
        let mut new_backup = restored(&old_backup);
        new_backup.apply(&Change::RightsChecked(()));
        let mut lost = restored(&old_backup);
        lost.apply(&Change::Unshare(with_bob("ada")));
        for mut meta in [restored(&old_backup), restored(&new_backup), new_backup] {
            meta.apply(&Change::Recall(lost.memos.missing_from(&[])));
            assert!(!is_shared(&meta, "ada"), "the share is back");
        }
    }

    #[test]
    fn no_right_returns_however_many_have_been_withdrawn_since() {
        let mut lost = sharing(&["ada", "eve"]);
        let backup = lost.clone();
        lost.apply(&Change::Unshare(with_bob("eve")));
        let revoked = (0..30_000).map(|serial| Right::Credential(Serial(serial), Role::Client));
        lost.remember(revoked.map(Fact::Withdrawn));
        let flood = (0..5_000).map(|number| Right::Share {
            owner: Some("eve".into()),
            resource: Resource::Dataset("another".into()),
            principal: Principal::User(format!("{number:200}")),
        });
        (0..3).for_each(|_| lost.remember(flood.clone().map(Fact::Withdrawn)));
        let held = lost.memos.missing_from(&[]);
        assert!(held.len() < 35_000);
        let mut meta = restored(&backup);
        meta.apply(&Change::Recall(held));
        assert!(is_shared(&meta, "ada") && !is_shared(&meta, "eve"));
        assert_eq!(meta.revocations().len(), 30_000);
    }
}
