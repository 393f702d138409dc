//! Which members are erased when they leave a store, and which are only *spared*, in the trash.
//!
//! A member leaves when nothing needs her any more, and that is often nobody's wish. This is the one place that
//! decides whether a user has asked for her blobs to be unlinked:
//!
//! | her file | she is |
//! |---|---|
//! | was out of the data set at a withdrawal of consent, and so may be that person's | erased |
//! | is still in the data set, as after a recount | spared |
//! | has been taken out, and she is in an output that no user has removed | spared |
//! | has been taken out, and so have all her outputs | erased |
//!
//! A spared member is remembered, and is erased as soon as that table says so.

use super::{Fate, MemberKey, Store, Version};
use crate::{Entry, MetaState};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BasePart, MemberId, Members};
use std::collections::BTreeMap;
use std::ops::Range;

/// A restored store leaves so many numbers to the members that it has forgotten.
const MEMBERS_SKIPPED: MemberId = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Erasures {
    spared: BTreeMap<MemberId, MemberKey>,
    /// The members of outputs that have expired, or that a restore may have forgotten.
    in_backups: Members,
    /// Those whose files were out of the data set at a withdrawal.
    doomed: Members,
    /// A count that differs after each withdrawal.
    withdrawals: usize,
    /// The first summary of the head, if that was an output which has expired.
    expired_head: Option<BasePart>,
}

impl Store {
    /// Whether it has records that are due to leave it.
    pub fn has_to_erase(&self) -> bool {
        self.head_is_stale() || !self.unneeded().is_empty() || self.to_carve().next().is_some()
    }

    /// Notes that a member is no longer held.
    pub(super) fn spare(&mut self, member: MemberId, key: MemberKey) {
        self.erasures.spared.insert(member, key);
    }

    /// Notes that a member whom it does not hold is in a batch that was found, and returns her key.
    pub(super) fn find_again(&mut self, member: MemberId) -> MemberKey {
        let key = self.erasures.spared.remove(&member);
        if key.is_none() && self.used.contains(member) {
            self.erasures.doomed = self.erasures.doomed.union(&Members::from_iter([member]));
        }
        key.unwrap_or(MemberKey::FORGOTTEN)
    }

    /// Erases the spared members for whom that is due, and returns the runs of all their blobs.
    pub(super) fn erase_spared(&mut self) -> Vec<Range<u64>> {
        let Erasures { spared, in_backups, doomed, .. } = &mut self.erasures;
        if spared.is_empty() {
            return Vec::new();
        }
        let is_listed = self.files.lister();
        let is_due = |member: &MemberId, key: &mut MemberKey| {
            let is_wanted = is_listed(key) || self.files.has_member_for(key);
            doomed.contains(*member)
                || !(is_wanted || in_backups.contains(*member) || *key == MemberKey::FORGOTTEN)
        };
        let erased = Members::from_iter(spared.extract_if(.., is_due).map(|(member, _)| member));
        let (runs, traced) = (self.traces.erase(&erased), self.traces.members());
        spared.retain(|member, _| traced.contains(*member));
        runs
    }

    /// Whether a batch's blobs have the records of somebody who is erased.
    pub fn has_erased_records(&self, blobs: &[BasePart]) -> bool {
        let gone = self.traces.members_of(blobs[0].blob).difference(&self.held);
        gone.iter().any(|member| !self.erasures.spared.contains_key(&member))
    }

    /// Notes any withdrawal from its data set since the last call.
    pub(super) fn follow_withdrawals(&mut self, entry: &Entry) {
        let current = entry.withdrawals.current.values().map(|hers| 1 + hers.files.len());
        let count = current.sum();
        if count <= std::mem::replace(&mut self.erasures.withdrawals, count) {
            return;
        }
        let (is_listed, Erasures { spared, doomed, .. }) =
            (self.files.lister(), &mut self.erasures);
        let held = self.batches.iter().flat_map(|batch| batch.files());
        let all = held.chain(spared.iter().map(|(member, key)| (*member, key)));
        let out = all.filter(|(_, key)| !is_listed(key) && **key != MemberKey::FORGOTTEN);
        *doomed = doomed.union(&out.map(|(member, _)| member).collect());
    }

    pub(super) fn note_expiry(&mut self, version: &Version) {
        self.erasures.in_backups = self.erasures.in_backups.union(&version.members);
        if self.head.as_ref().is_some_and(|head| head.is(version)) {
            self.erasures.expired_head = version.summaries.first().copied();
        }
    }

    /// What becomes of the summaries of a head that is replaced, unless they are an output's.
    pub(super) fn fate_of_head(&self, head: &Version) -> Fate {
        // No later erasure would look for a name among its changes.
        match head.names_withdrawn && self.erasures.expired_head.as_ref() != head.summaries.first()
        {
            true => Fate::Removed,
            false => Fate::Expired,
        }
    }
}

impl MetaState {
    /// Follows a cold start. A version that was being made may be an output in the history that is lost, and to
    /// remove its baseline is not to remove that. What was left by jobs that have ended is an output in no history.
    pub(crate) fn spare_unfinished_versions(&mut self) {
        let is_read =
            |store: &&Store| !self.replays(6) && self.first_reader(&store.dataset).is_some();
        for id in Vec::from_iter(self.stores.values().filter(is_read).map(|store| store.id)) {
            if let Some(store) = self.stores.get_mut(&id) {
                store.traces.outlive_outputs();
            }
        }
    }

    /// Prepares a backup's stores to carry on, before its unfinished jobs are ended. Those may have committed in
    /// the history that is lost, with members and batches that this one is about to let go of.
    pub(crate) fn restore_stores(&mut self) {
        self.spare_unfinished_versions();
        for id in Vec::from_iter(self.stores.keys().copied()) {
            let reader = self.first_reader(&self.stores[&id].dataset);
            let Some(store) = self.stores.get_mut(&id) else { continue };
            let Some(entry) = self.datasets.get(&store.dataset).filter(|_| store.is_attached)
            else {
                continue;
            };
            store.follow_withdrawals(entry);
            let leaving = store.without_kept(&store.held);
            store.erasures.in_backups = store.erasures.in_backups.union(&leaving);
            store.next_member = store.next_member.saturating_add(MEMBERS_SKIPPED);
            let mut withdrawals = entry.withdrawals.current.values();
            if reader.is_some_and(|job| withdrawals.all(|withdrawal| withdrawal.last_job < job)) {
                store.traces.reprieve();
            }
        }
    }
}
