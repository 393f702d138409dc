//! Revocations, withdrawn shares and withdrawn labels, which must outlast a restore or a rollback of the schedulers.
//!
//! Each is numbered and sent to every worker as a `Memo`. A worker shows its copies whenever it joins.
//! Any that the log has never seen are from a history that it has lost, and are made again before
//! that worker is let in. One that it has seen is not, so a share that was given back stays. The same
//! keeps a worker on the roster that has joined, or was undrained, in that history, and keeps its rack.
//!
//! After a cold start, then, the rights are in `Doubt` until the workers have been heard.
//!
//! Where it cannot be known what was withdrawn, too much is taken away rather than too little: if an
//! owner's older withdrawals were summed up, all of her shares go. Workers are believed, as they are
//! about all else. They can only take rights away.

use super::{Change, MetaState, Place};
use crate::protocol::{
    Credential, Fact, Input, JobId, Memo, Revocation, RevokedHolder, Right, Role, Sharing,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memos {
    pub seen: Seen,
    pub latest: Vec<Memo>,
    pub doubt: Option<Doubt>,
    /// The withdrawals and readmissions that have been recalled during the doubt. They wait for its end, since a
    /// worker that was away may know of a withdrawal, and not that it was undone.
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub waiting: Vec<Memo>,
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub witnesses: crate::witnesses::Witnesses,
    /// The jobs over files' paths that were unfinished when a label was withdrawn.
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub path_readers: BTreeSet<JobId>,
    /// The unfinished jobs of users who have been revoked.
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub dismissed_jobs: BTreeSet<JobId>,
    /// The workers that have entered or left service, in order, until [enough](MetaState::half_that_lacks) have stored that.
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub roster_changes: Vec<(String, crate::witnesses::RosterStep)>,
    /// The drained workers that were gone when the last one left service. They do not count even if all are drained.
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub retired: BTreeSet<String>,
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
pub struct Seen(pub BTreeMap<u64, u64>);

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
    pub fn due_with(&self, change: &Change) -> Vec<Memo> {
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
    pub fn revocations_for_workers(&self) -> Option<crate::protocol::FromLeader> {
        let revoked = self.revocations_where(|role| role == Role::Scheduler);
        (!revoked.is_empty()).then_some(crate::protocol::FromLeader::Revoked(revoked))
    }

    fn revocations_where(&self, is_wanted: fn(Role) -> bool) -> Vec<Revocation> {
        let serials = self.revoked.iter().filter(|(_, role)| is_wanted(**role));
        let holders = self.revoked_holders.iter().filter(|holder| is_wanted(holder.role));
        let serials = serials.map(|(serial, _)| Revocation::Serial(*serial));
        serials.chain(holders.cloned().map(Revocation::Holder)).collect()
    }

    pub fn revoke(&mut self, all: &[Credential], holder: &Option<RevokedHolder>) {
        self.revoked.extend(all.iter().map(|credential| (credential.serial, credential.role)));
        self.revoked_holders.extend(holder.clone());
        let rights =
            all.iter().map(|credential| Right::Credential(credential.serial, credential.role));
        self.remember(rights.chain(holder.clone().map(Right::Holder)).map(Fact::Withdrawn));
    }

    /// Dooms a user's unfinished jobs up to this one.
    pub fn dismiss_jobs(&mut self, user: &str, role: Role, last: JobId) {
        let earlier = std::mem::take(&mut self.memos.dismissed_jobs);
        let doomed = self.jobs.iter().filter(|(job, record)| {
            let is_hers = **job <= last && crate::access::submitter(&record.spec) == (user, role);
            record.end.is_none() && (is_hers || earlier.contains(job))
        });
        self.memos.dismissed_jobs = doomed.map(|(job, _)| *job).collect();
    }

    /// A folder is unshared together with those below it.
    pub fn unshare(&mut self, sharing @ Sharing { resource, with }: &Sharing) {
        self.unshare_one(sharing);
        let shared = self.access.iter().map(|(other, _)| other).filter(|_| !self.replays(6));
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

    pub fn remember(&mut self, facts: impl IntoIterator<Item = Fact>) {
        // Version 4 numbered nothing.
        if !self.replays(4) {
            let facts = Vec::from_iter(facts);
            self.note_path_readers(&facts);
            let Memos { seen, latest, .. } = &mut self.memos;
            latest.extend(
                facts.into_iter().map(|fact| Memo { id: seen.next_id(self.id_offset), fact }),
            );
            Memo::trim(latest);
        }
    }

    /// Notes the jobs that may yet keep pileups of a label that these facts withdraw.
    fn note_path_readers<'a>(&mut self, facts: impl IntoIterator<Item = &'a Fact>) {
        let withdraws = |fact: &Fact| matches!(fact, Fact::Consent { files: Some(_), .. });
        if !self.replays(6) && facts.into_iter().any(withdraws) {
            // A job that has ended has no inputs.
            let is_path = |input: &Input| matches!(input, Input::File(_));
            let readers = self.jobs.iter().filter(|(_, job)| job.spec.inputs.iter().any(is_path));
            self.memos.path_readers.extend(readers.map(|(job, _)| *job));
        }
    }

    pub fn note_ended_path_readers(&mut self) {
        let before = self.memos.path_readers.len();
        let runs = |job: &JobId| self.jobs.get(job).is_some_and(|record| record.end.is_none());
        self.memos.path_readers.retain(runs);
        if self.memos.path_readers.len() < before {
            self.remember([Fact::PathsRead]);
        }
    }

    pub fn set_place(&mut self, worker: &str, place: &Option<Place>) {
        let before = match place {
            Some(place) => self.places.insert(worker.into(), place.clone()),
            None => self.places.remove(worker),
        };
        let [before, place] = [before, place.clone()]
            .map(|place| place.and_then(|place| Some((place.machine, place.rack?))));
        if place != before && !self.replays(6) {
            self.remember([Fact::InRack { worker: worker.into(), place }]);
        }
    }

    /// Follows a worker that is off the roster. If it comes back, that is news again.
    pub fn forget_worker(&mut self, worker: &str) {
        self.places.remove(worker);
        self.memos.retired.remove(worker);
        if !self.replays(6) {
            let joined = Fact::OnRoster(worker.into());
            self.memos.latest.retain(|memo| memo.fact != joined);
        }
    }

    pub fn skip_a_number(&mut self) {
        self.memos.seen.next_id(self.id_offset);
    }

    pub fn recall(&mut self, held: &[Memo]) {
        let forgotten = self.memos.forgotten(held);
        self.note_path_readers(forgotten.iter().map(|memo| &memo.fact));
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
                Fact::Version => self.follow_lost_history(),
                Fact::Consent { .. } if self.memos.doubt.is_some() => {
                    self.memos.waiting.push(memo.clone())
                }
                Fact::Consent { .. }
                | Fact::Sheet { .. }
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
