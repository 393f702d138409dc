//! Revocations, withdrawn shares and withdrawn labels, which must outlast a restore or a rollback of the schedulers.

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
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub waiting: Vec<Memo>,
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub witnesses: crate::witnesses::Witnesses,
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub path_readers: BTreeSet<JobId>,
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub dismissed_jobs: BTreeSet<JobId>,
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub roster_changes: Vec<(String, crate::witnesses::RosterStep)>,
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub retired: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Doubt {
    ColdStart,
    Restore,
}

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
    pub fn forgotten(&self, held: &[Memo]) -> Vec<Memo> {
        held.iter().filter(|memo| self.seen.lacks(memo)).cloned().collect()
    }

    pub fn due_with(&self, change: &Change) -> Vec<Memo> {
        match change {
            Change::Recall(held) if self.doubt.is_none() => self.forgotten(held),
            Change::RightsChecked(()) => self.waiting.clone(),
            _ => Vec::new(),
        }
    }

    pub fn has(&self, fact: &Fact) -> bool {
        self.latest.iter().any(|memo| memo.fact == *fact)
    }
}

impl MetaState {
    pub fn revocations(&self) -> Vec<Revocation> {
        self.revocations_where(|_| true)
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

    pub fn dismiss_jobs(&mut self, user: &str, role: Role, last: JobId) {
        let earlier = std::mem::take(&mut self.memos.dismissed_jobs);
        let doomed = self.jobs.iter().filter(|(job, record)| {
            let is_hers = **job <= last && crate::access::submitter(&record.spec) == (user, role);
            record.end.is_none() && (is_hers || earlier.contains(job))
        });
        self.memos.dismissed_jobs = doomed.map(|(job, _)| *job).collect();
    }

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
