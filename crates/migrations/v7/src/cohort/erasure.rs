//! Which members are erased when they leave a store, and which are only *spared*, in the trash.

use super::{Fate, MemberKey, Source, Store, Version};
use crate::protocol::{BasePart, Fact, JobId, JobState, MemberId, Members, Memo};
use crate::{Entry, MetaState};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const MEMBERS_SKIPPED: MemberId = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Names(pub Box<[u64]>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Erasures {
    pub names: BTreeMap<MemberId, Names>,
    pub spared: BTreeMap<MemberId, MemberKey>,
    pub in_backups: Members,
    pub doomed: Members,
    pub reprieved: Members,
    pub awaited: Option<(JobId, Members)>,
    pub withdrawals: BTreeSet<(u64, usize)>,
    pub expired_head: Option<BasePart>,
}

impl Store {
    pub fn note_names(&mut self, members: &Members, names: &[Names]) {
        let all = members.iter().zip(names.iter().cloned());
        self.erasures.names.extend(all.filter(|(_, names)| !names.0.is_empty()));
    }

    pub fn purge(&mut self, members: &Members) {
        let purged = self.forgotten().intersection(members);
        self.erasures.doomed = self.erasures.doomed.union(&purged);
        self.finds.forgotten = self.forgotten().difference(members);
    }

    pub fn doom(&mut self, member: MemberId) {
        self.erasures.doomed = self.erasures.doomed.union(&Members::from_iter([member]));
    }

    pub fn spare(&mut self, member: MemberId, key: MemberKey) {
        self.erasures.spared.insert(member, key);
    }

    pub fn spare_for_lost_history(&mut self) {
        self.traces.outlive_nights();
        let leaving = self.held.difference(self.current()).union(&self.never_added());
        self.erasures.in_backups = self.erasures.in_backups.union(&leaving);
    }

    fn reprieve(&mut self, members: &Members) {
        let Erasures { reprieved, in_backups, .. } = &mut self.erasures;
        (*reprieved, *in_backups) = (reprieved.union(members), in_backups.union(members));
    }

    pub fn strike(&mut self, members: &Members) -> Vec<Range<u64>> {
        for (member, key) in self.keys(members) {
            self.files.erase(member, &key);
            self.spare(member, key);
        }
        self.held = self.held.difference(members);
        for batch in self.batches.iter_mut().filter(|batch| batch.members.intersects(members)) {
            *batch = batch.without(members);
        }
        self.erase_spared()
    }

    fn never_added(&self) -> Members {
        Members::from_iter(self.erasures.spared.keys().copied()).difference(&self.used)
    }

    pub fn find_again(&mut self, member: MemberId) -> MemberKey {
        let key = self.erasures.spared.remove(&member);
        if key.is_none() && self.used.contains(member) {
            self.erasures.doomed = self.erasures.doomed.union(&Members::from_iter([member]));
        }
        key.filter(|_| self.used.contains(member)).unwrap_or(MemberKey::FORGOTTEN)
    }

    pub fn erase_spared(&mut self) -> Vec<Range<u64>> {
        let Erasures { spared, in_backups, doomed, reprieved, awaited, names, .. } =
            &mut self.erasures;
        if spared.is_empty() {
            return Vec::new();
        }
        let is_listed = self.files.lister();
        let backed_up = spared.iter().filter(|(member, _)| in_backups.contains(**member));
        let backed_up = FxHashSet::from_iter(backed_up.map(|(_, key)| *key));
        let is_due = |member: &MemberId, key: &mut MemberKey| {
            let is_wanted = is_listed(key)
                || self.files.has_member_for(key)
                || !self.used.contains(*member) && backed_up.contains(key)
                || awaited.as_ref().is_some_and(|(_, members)| members.contains(*member));
            doomed.contains(*member) && !reprieved.contains(*member)
                || !(is_wanted || in_backups.contains(*member) || *key == MemberKey::FORGOTTEN)
        };
        let erased = Members::from_iter(spared.extract_if(.., is_due).map(|(member, _)| member));
        let (runs, traced) = (self.traces.erase(&erased), self.traces.members());
        let untraced = spared.extract_if(.., |member, _| !traced.contains(*member));
        erased
            .iter()
            .chain(untraced.map(|(member, _)| member))
            .for_each(|it| _ = names.remove(&it));
        runs
    }

    pub fn has_erased_records(&self, blobs: &[BasePart]) -> bool {
        !self.erased_members_in(blobs).is_empty()
    }

    pub fn erased_members_in(&self, blobs: &[BasePart]) -> Members {
        let gone = self.traces.members_of(blobs[0].blob).difference(&self.held);
        gone.iter().filter(|member| !self.erasures.spared.contains_key(member)).collect()
    }

    pub fn follow_withdrawals(&mut self, entry: &Entry) {
        let current = entry.withdrawals.current.iter();
        let current = BTreeSet::from_iter(current.map(|(label, hers)| (*label, hers.files.len())));
        let new = current.difference(&self.erasures.withdrawals).map(|(label, _)| *label);
        let theirs = self.former_members_of(entry, &Vec::from_iter(new));
        self.erasures.doomed = self.erasures.doomed.union(&theirs);
        self.erasures.withdrawals = current;
    }

    fn former_members_of(&self, entry: &Entry, labels: &[u64]) -> Members {
        if labels.is_empty() {
            return Members::default();
        }
        let (is_listed, Erasures { spared, names, .. }) = (self.files.lister(), &self.erasures);
        let held = self.batches.iter().flat_map(|batch| batch.files());
        let mut out = Vec::from_iter(held.chain(spared.iter().map(|(member, key)| (*member, key))));
        out.retain(|(_, key)| !is_listed(key) && **key != MemberKey::FORGOTTEN);
        let withdrawals = labels.iter().filter_map(|label| entry.withdrawals.current.get(label));
        let files = withdrawals.flat_map(|hers| &hers.files);
        // A file that was all hers has the other names by which she may go.
        let own = files.clone().filter(|file| file.is_dropped).flat_map(|file| &file.members);
        let own = FxHashSet::from_iter(own);
        let aliases = out.iter().filter(|(_, key)| own.contains(&key.0));
        let aliases = aliases.filter_map(|(member, _)| names.get(member)).flat_map(|all| &all.0);
        let theirs = labels.iter().chain(files.map(|file| &file.name)).chain(aliases);
        let theirs = FxHashSet::from_iter(theirs);
        let may_be_theirs = out.iter().filter(|(member, _)| {
            names.get(member).is_none_or(|names| names.0.iter().any(|name| theirs.contains(name)))
        });
        // Another sheet may have given the same file other labels.
        let keys = FxHashSet::from_iter(may_be_theirs.map(|(_, key)| key));
        out.iter().filter(|(_, key)| keys.contains(key)).map(|(member, _)| *member).collect()
    }

    pub fn inherit_names(&mut self, member: MemberId, original: MemberId, marks: &BTreeSet<u64>) {
        if let Some(Names(names)) = self.erasures.names.get(&original) {
            let names = names.iter().copied().filter(|name| !marks.contains(name)).collect();
            self.erasures.names.insert(member, Names(names));
        }
    }

    pub fn note_expiry(&mut self, version: &Version) {
        self.erasures.in_backups = self.erasures.in_backups.union(&version.members);
        if self.head.as_ref().is_some_and(|head| head.is(version)) {
            self.erasures.expired_head = version.summaries.first().copied();
        }
    }

    pub fn fate_of_head(&self, head: &Version) -> Fate {
        // No later erasure would look for a name among its changes.
        match head.names_withdrawn && self.erasures.expired_head.as_ref() != head.summaries.first()
        {
            true => Fate::Removed,
            false => Fate::Expired,
        }
    }
}

impl MetaState {
    pub fn spare_unfinished_work(&mut self) {
        let is_read =
            |store: &&Store| !self.replays(6) && self.first_reader(&store.dataset).is_some();
        for id in Vec::from_iter(self.stores.values().filter(is_read).map(|store| store.id)) {
            if let Some(store) = self.stores.get_mut(&id) {
                store.erasures.spared.extend(store.traces.doubt());
                store.erasures.awaited = Some((JobId(self.last_job), store.never_added()));
            }
        }
    }

    pub fn keep_old_originals(&mut self) {
        let is_of_an_old_log = self.replays(6);
        for store in self.stores.values_mut().filter(|store| store.is_attached && !is_of_an_old_log)
        {
            if let Some(entry) = self.datasets.get(&store.dataset) {
                store.keep_old_originals(&entry.dataset.files);
            }
        }
    }

    pub fn reprieve_recalled(&mut self, name: &str) {
        for store in self.stores.values_mut().filter(|store| store.dataset == name) {
            let leaving = store.without_kept(&store.held).union(&store.never_added());
            store.reprieve(&leaving);
        }
    }

    pub fn reprieve_readmitted(&mut self, held: &[Memo]) {
        for memo in self.memos.forgotten(held) {
            let Fact::Consent { owner, dataset, label, files: None, .. } = memo.fact else {
                continue;
            };
            let is_absent = |entry: &&Entry| {
                entry.owner == owner && entry.withdrawals.current.contains_key(&label)
            };
            let Some(entry) = self.datasets.get(&dataset).filter(is_absent) else { continue };
            for store in self.stores.values_mut().filter(|store| store.dataset == dataset) {
                let hers = store.former_members_of(entry, &[label]);
                store.reprieve(&hers.intersection(&store.held));
            }
        }
    }

    pub fn end_reprieves(&mut self, name: &str, labels: &[u64]) {
        let Some(entry) = self.datasets.get(name) else { return };
        for store in self.stores.values_mut().filter(|store| store.dataset == name) {
            let theirs = store.former_members_of(entry, labels);
            store.erasures.reprieved = store.erasures.reprieved.difference(&theirs);
        }
        self.erase_for(name);
    }

    pub fn end_in_stores(&mut self, name: &str, job: JobId, state: JobState) {
        let reader = self.first_reader(name);
        for store in self.stores.values_mut().filter(|store| store.dataset == name) {
            match state {
                JobState::Committed => store.traces.end_night(job),
                _ => store.traces.withdraw(|source| *source == Source::Night(job)),
            }
            store.erasures.awaited.take_if(|(last, _)| reader.is_none_or(|job| job > *last));
        }
        self.erase_for(name);
    }

    pub fn restore_stores(&mut self) {
        self.spare_unfinished_work();
        for store in self.stores.values_mut().filter(|store| store.is_attached) {
            if let Some(entry) = self.datasets.get(&store.dataset) {
                store.follow_withdrawals(entry);
                store.next_member = store.next_member.saturating_add(MEMBERS_SKIPPED);
            }
        }
        self.follow_lost_history();
    }

    pub fn follow_lost_history(&mut self) {
        for id in Vec::from_iter(self.stores.keys().copied()) {
            let reader = self.first_reader(&self.stores[&id].dataset);
            let Some(store) = self.stores.get_mut(&id) else { continue };
            store.spare_for_lost_history();
            let Some(entry) = self.datasets.get(&store.dataset).filter(|_| store.is_attached)
            else {
                continue;
            };
            let mut withdrawals = entry.withdrawals.current.values();
            if reader.is_some_and(|job| withdrawals.all(|withdrawal| withdrawal.last_job < job)) {
                store.traces.reprieve();
            }
        }
    }
}
