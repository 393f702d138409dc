//! Whose records a store's blobs have, and which of them a user wants gone.
//!
//! The lanes of a file that is dropped, replaced or withdrawn are *leaving*. They are erased once its members have left the
//! store, which waits for every version that has them, listed or hidden. Every blob of the store that
//! [names one](crate::blobs) is then unlinked. A member that leaves for any other reason, as after a recount, only goes
//! to the trash.

use super::{Batch, MemberKey, Store, StoreId};
use crate::Departure;
use crate::bounds::require;
use crate::{Entry, MetaState};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use sluice_protocol::{
    BasePart, BlobId, IdMap, JobId, LabelRules, Lanes, MemberId, Members, id_ranges, name_hash,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A restored store leaves so many numbers to the members that it has forgotten.
const MEMBERS_SKIPPED: MemberId = 1 << 20;

/// What new members are made from.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// Their files, as this night or else a fill maps them.
    Files(Option<JobId>),
    /// The records of these members, as this night or else an erasure copies them.
    Members(&'a Members, Option<JobId>),
}

/// A store's part of that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Erasures {
    /// Those of each member that it holds, unless they are unknown. Such a member may be anybody.
    lanes: BTreeMap<MemberId, Lanes>,
    /// The members whose records each blob of a batch has. Some may no longer be read from it.
    written: IdMap<Members>,
    /// The members of the versions that are [hidden](crate::blobs::Hidden).
    hidden: BTreeMap<JobId, Members>,
    /// The lanes of the members that steps have begun to make.
    coming: Lanes,
    leaving: Lanes,
    erased: Lanes,
    /// Those that an output of a lost history may hold. Only a user's withdrawal or a purge erases them.
    spared: Lanes,
    /// Whether a member has left whose lanes are unknown.
    has_erased_anybody: bool,
    /// The members whose records in the ledger may name reads that they withhold. A merge conceals that.
    pub(super) telling: Members,
    /// The layers of sums that may name somebody whose reads they lack. No new version keeps them under its own.
    pub(super) telling_sums: BTreeSet<BlobId>,
}

impl Store {
    /// Whether it has records that are due to leave it.
    pub fn has_to_erase(&self) -> bool {
        self.head_is_stale() || !self.unneeded().is_empty() || self.to_carve().next().is_some()
    }

    /// The lanes of these members, unless those of some are unknown.
    pub fn lanes_of(&self, members: &Members) -> Option<Lanes> {
        let all: Option<Vec<_>> =
            members.iter().map(|member| self.erasures.lanes.get(&member)).collect();
        Some(all?.into_iter().flat_map(Lanes::iter).collect())
    }

    pub(crate) fn lanes_of_member(&self, member: MemberId) -> Option<&Lanes> {
        self.erasures.lanes.get(&member)
    }

    pub(crate) fn coming_lanes(&self) -> &Lanes {
        &self.erasures.coming
    }

    /// Notes that no member has some lanes of a file, but only the `others`. A batch whose label says otherwise is merged anew, since it would be unlinked
    /// for them as soon as it is out of use.
    pub(crate) fn note_absent(&mut self, absent: &Lanes, others: &Lanes) {
        let Erasures { lanes, telling, .. } = &mut self.erasures;
        for (member, own) in lanes.iter_mut().filter(|(_, own)| own.intersects(absent)) {
            *own = own.difference(absent).union(others);
            *telling = telling.union(&Members::from_iter([*member]));
        }
    }

    /// Whether a member has a lane that is among these.
    pub fn has_any_lane(&self, member: MemberId, lanes: &Lanes) -> bool {
        self.lanes_of_member(member).is_some_and(|own| own.intersects(lanes))
    }

    /// Whether a blob of these lanes is to be erased. One that cannot say whose it is goes at the first erasure.
    pub fn erases(&self, lanes: Option<&Lanes>) -> bool {
        let Erasures { erased, has_erased_anybody, .. } = &self.erasures;
        lanes.map_or(*has_erased_anybody || !erased.is_empty(), |lanes| erased.intersects(lanes))
    }

    /// The unneeded members that no user wants gone, and that a backup may therefore need.
    pub fn in_backups(&self) -> Members {
        let is_spared = |member: &MemberId| {
            self.erasures.lanes.contains_key(member) && !self.is_unwanted(*member)
        };
        self.unneeded().iter().filter(is_spared).collect()
    }

    /// Whether a member has a lane that a user wants gone.
    pub(super) fn is_unwanted(&self, member: MemberId) -> bool {
        let Erasures { lanes, leaving, erased, .. } = &self.erasures;
        lanes.get(&member).is_some_and(|own| own.intersects(leaving) || own.intersects(erased))
    }

    /// Keeps the former members with spared lanes [for a newer backup](Store::forgotten). The trash is no place for
    /// them, since their batch would be unlinked there with the next erasure of anybody else in it.
    fn keep_spared_members(&mut self) {
        let Erasures { lanes, spared, .. } = &self.erasures;
        let is_spared =
            |member: &MemberId| lanes.get(member).is_some_and(|own| own.intersects(spared));
        let kept = self.held.difference(self.current()).iter().filter(is_spared).collect();
        self.finds.forgotten = self.finds.forgotten.union(&kept);
    }

    /// The spared lanes for which alone it keeps some members.
    pub(crate) fn lanes_kept_for_backups(&self) -> Lanes {
        self.known_lanes_of(&self.forgotten()).intersection(&self.erasures.spared)
    }

    /// Keeps no spared members any longer, and has these lanes erased. The other forgotten members have no known lanes.
    pub(crate) fn let_go_of_spared_members(&mut self, lanes: &Lanes) {
        self.withdraw_lanes(lanes);
        self.finds.replaced.clear();
        let is_unknown = |member: &MemberId| !self.erasures.lanes.contains_key(member);
        self.finds.forgotten = self.finds.forgotten.iter().filter(is_unknown).collect();
    }

    /// Whether a batch's blobs have the records of somebody who has left the store.
    pub fn has_erased_records(&self, blobs: &[BasePart]) -> bool {
        !self.erased_members_in(blobs).is_empty()
    }

    /// The members whose batches must be rewritten, since their records may name somebody who is withdrawn.
    pub fn telling(&self) -> &Members {
        &self.erasures.telling
    }

    /// The members that have left the store, and whose records a batch's blobs still have.
    pub fn erased_members_in(&self, blobs: &[BasePart]) -> Members {
        // Blobs with consecutive ids were written together. A batch that was partly lost has older ones too.
        let runs = id_ranges(blobs.iter().map(|part| part.blob)).into_iter();
        let ends = runs.flat_map(|ids| [ids.start, ids.end - 1]);
        let written = ends.filter_map(|id| self.erasures.written.get(BlobId(id)));
        written.fold(Members::default(), |all, members| all.union(&members.difference(&self.held)))
    }

    /// The hidden versions, the oldest first, with their members.
    pub fn hidden_versions(&self) -> &BTreeMap<JobId, Members> {
        &self.erasures.hidden
    }

    /// The lanes of the members that it still holds, though no file of the data set has them.
    pub(crate) fn lanes_of_former_members(&self) -> Lanes {
        self.known_lanes_of(&self.held.difference(self.current()))
    }

    pub(super) fn hide(&mut self, job: JobId, members: &Members) {
        self.erasures.hidden.insert(job, members.clone());
    }

    pub(crate) fn end_hiding(&mut self, job: JobId) {
        self.erasures.hidden.remove(&job);
    }

    pub(crate) fn begin_step(&mut self, members: &Members, lanes: &Option<Lanes>) {
        if let Some(lanes) = lanes.as_ref().filter(|_| !members.difference(&self.used).is_empty()) {
            self.erasures.coming = self.erasures.coming.union(lanes);
        }
        self.reserve(members);
    }

    /// Notes whose records these blobs have, or that they are out of use.
    pub fn note_written(&mut self, blobs: &[BasePart], members: Option<&Members>) {
        for ids in id_ranges(blobs.iter().map(|part| part.blob)) {
            self.erasures.written.update(ids, |_| members.cloned());
        }
    }

    /// Forgets members that it no longer holds. Returns whether any may have been anybody.
    fn forget_members(&mut self, members: &Members) -> bool {
        self.references.forget(members);
        let unknown = members.iter().filter(|member| self.erasures.lanes.remove(member).is_none());
        let has_unknown = unknown.count() > 0;
        self.erasures.has_erased_anybody |= has_unknown;
        self.erasures.telling = self.erasures.telling.difference(members);
        has_unknown
    }

    /// Lets these members leave without a rewrite of their batches.
    pub(super) fn strike(&mut self, members: &Members) {
        for (member, key) in self.keys(members) {
            self.files.erase(member, &key);
        }
        self.held = self.held.difference(members);
        self.units.forget(members);
        for batch in self.batches.iter_mut().filter(|batch| batch.members.intersects(members)) {
            *batch = batch.without(members);
        }
    }

    /// Follows files of these lanes out of the data set, which had these members.
    pub(super) fn drop_lanes(&mut self, lanes: &Lanes, members: &Members) {
        let dropped = self.known_lanes_of(members).union(lanes).difference(&self.erasures.spared);
        self.erasures.leaving = self.erasures.leaving.union(&dropped);
    }

    pub(super) fn known_lanes_of(&self, members: &Members) -> Lanes {
        let known = members.iter().filter_map(|member| self.erasures.lanes.get(&member));
        known.flat_map(Lanes::iter).collect()
    }

    pub(crate) fn withdraw_lanes(&mut self, lanes: &Lanes) {
        self.erasures.spared = self.erasures.spared.difference(lanes);
        self.erasures.leaving = self.erasures.leaving.union(lanes);
    }

    pub(crate) fn spare_lanes(&mut self, lanes: &Lanes) {
        self.erasures.spared = self.erasures.spared.union(lanes);
        self.erasures.leaving = self.erasures.leaving.difference(lanes);
    }

    pub(crate) fn want_lanes(&mut self, lanes: &Lanes) {
        self.erasures.leaving = self.erasures.leaving.difference(lanes);
        self.erasures.erased = self.erasures.erased.difference(lanes);
    }

    /// Spares what it has begun to take in or is about to let go of, unless that is `withdrawn`.
    pub(crate) fn spare_for_lost_history(&mut self, withdrawn: &Lanes) {
        let lanes = self.erasures.leaving.union(&self.erasures.coming);
        self.spare_lanes(&lanes.difference(withdrawn));
    }

    pub(crate) fn leaving_lanes(&self) -> &Lanes {
        &self.erasures.leaving
    }

    pub(crate) fn erase_lanes(&mut self, lanes: &Lanes) {
        self.erasures.leaving = self.erasures.leaving.difference(lanes);
        self.erasures.coming = self.erasures.coming.difference(lanes);
        self.erasures.erased = self.erasures.erased.union(lanes);
    }
}

impl MetaState {
    /// The lanes of a batch that is made for the files with these keys, unless those of some are unknown. They leave
    /// out whoever is withheld from it, since a member holds up the erasure of its lanes.
    pub fn lanes_of_keys(
        &self,
        store: StoreId,
        keys: &[MemberKey],
        source: Source<'_>,
    ) -> Option<Lanes> {
        let (Source::Files(night) | Source::Members(_, night)) = source;
        // A night leaves out what was withheld when it was accepted, whatever a relabel has said since.
        let rules =
            night.and_then(|job| self.jobs.get(&job)).map(|record| &*record.spec.program.labels);
        let lanes = union_of(&self.lanes_by_key(store, keys, rules))?;
        let store = self.stores.get(&store)?;
        let entry = self.datasets.get(&store.dataset)?;
        let originals = match source {
            Source::Files(_) => None,
            Source::Members(originals, _) => store.lanes_of(originals),
        };
        let persons = entry.persons();
        // Lanes that have been split since have other numbers now.
        let are_current = |lanes: &Lanes| lanes.difference(persons.present_lanes()).is_empty();
        // So have those of a file that left and came back beside a copy, which may have taken its record.
        let are_its_own =
            |had: &Lanes| had.difference(&lanes).difference(persons.withdrawn_lanes()).is_empty();
        let had = originals.filter(|had| are_current(had) && are_its_own(had));
        let lanes = had.map_or(lanes.clone(), |had| lanes.intersection(&had));
        Some(lanes.difference(&self.withheld_by_name(entry, night)))
    }

    /// The lanes that a night, or else a step of the store's own, leaves out though no mark of their files says so.
    fn withheld_by_name(&self, entry: &Entry, night: Option<JobId>) -> Lanes {
        let persons = entry.persons();
        if persons.withdrawn_names().is_empty() {
            return Lanes::default();
        }
        let sheet = night.and_then(|job| self.unrecorded_sheet(job));
        let Ok(reading) = entry.reading(sheet, None) else {
            return Lanes::default();
        };
        let unread = persons.present_lanes().difference(&reading.lanes);
        // A night may have been accepted before the withdrawal.
        let own = night.and_then(|job| self.lanes_of(job)).cloned().unwrap_or_default();
        unread.difference(persons.withdrawn_lanes()).difference(&own)
    }

    /// Goes over all files of the data set only if some of these have a member already.
    fn lanes_by_key(
        &self,
        store: StoreId,
        keys: &[MemberKey],
        rules: Option<&LabelRules>,
    ) -> Vec<Option<Lanes>> {
        let mut found = vec![None; keys.len()];
        let Some(store) = self.stores.get(&store).filter(|store| store.is_attached) else {
            return found;
        };
        let Some(entry) = self.datasets.get(&store.dataset) else { return found };
        let listed_keys = store.listed_keys();
        let listed = keys.iter().map(|key| *listed_keys.get(key).unwrap_or(key));
        let mut sought = FxHashMap::from_iter(listed.zip(0..));
        let lacking =
            store.files.lacking_places().filter_map(|place| entry.dataset.files.get(place));
        for file in lacking.chain(entry.retired_files()).chain(&entry.dataset.files) {
            if sought.is_empty() {
                break;
            }
            if let Some(place) = MemberKey::of(file).and_then(|key| sought.remove(&key)) {
                let rule = rules.and_then(|rules| rules.files.get(&name_hash(&file.name)));
                let withheld = rule.map(|rule| entry.persons().lanes_withheld_by(rule, file));
                let counted = entry.persons().counted_lanes_of_file(file);
                found[place] = Some(counted.difference(&withheld.unwrap_or_default()));
            }
        }
        found
    }

    /// Records the lanes of those members that have files with these keys in the data set. They have no others than
    /// the label of this `blob` of their batch.
    pub fn record_member_lanes(
        &mut self,
        id: StoreId,
        members: &Members,
        keys: &[MemberKey],
        blob: Option<BlobId>,
    ) {
        let by_key = self.lanes_by_key(id, keys, None);
        let label = blob.and_then(|blob| self.label_of(blob)?.label.lanes.clone());
        let is_split = label
            .as_ref()
            .zip(union_of(&by_key))
            .is_some_and(|(label, all)| !label.difference(&all).is_empty());
        let narrowed = |own: Lanes| match &label {
            Some(label) if is_split => label.clone(),
            Some(label) => own.intersection(label),
            None => own,
        };
        let Some(store) = self.stores.get_mut(&id) else { return };
        let known =
            members.iter().zip(by_key).filter_map(|(member, own)| Some((member, narrowed(own?))));
        store.erasures.lanes.extend(known);
        let lanes = store.known_lanes_of(members);
        store.erasures.coming = store.erasures.coming.difference(&lanes);
        // A night's file may have been dropped before there was a store.
        if let Some(persons) = self.datasets.get(&store.dataset).map(Entry::persons) {
            let dropped = lanes.difference(persons.present_lanes());
            store.drop_lanes(&dropped.difference(persons.withdrawn_lanes()), &Members::default());
        }
    }

    /// Follows a change to a store that had these batches and held these members before.
    pub(super) fn follow_batches(&mut self, id: StoreId, before: &[Arc<Batch>], held: &Members) {
        let Some(store) = self.stores.get_mut(&id) else { return };
        let new = batches_not_in(&store.batches, before);
        let old = batches_not_in(before, &store.batches);
        let mut unused = FxHashMap::default();
        unused.extend(old.iter().flat_map(|batch| &batch.blobs).map(|part| (part.blob, *part)));
        for batch in new {
            let mut fresh = batch.blobs.clone();
            fresh.retain(|part| unused.remove(&part.blob).is_none());
            let lanes = || store.lanes_of(&batch.members);
            self.blobs.commit_to_store(id, fresh.iter().map(|part| part.blob), lanes);
            store.note_written(&fresh, Some(&batch.members));
        }
        store.note_written(&Vec::from_iter(unused.values().copied()), None);
        let left = held.difference(&store.held);
        if !left.is_empty() {
            self.blobs.note_members_left();
        }
        // No lane tells when such a member is to be erased. But only a removal or a purge lets it leave early.
        let why = if store.forget_members(&left) { Departure::Removed } else { Departure::Expired };
        self.blobs.leave_store(unused.into_keys(), why);
    }

    /// Follows the sparing of lanes for a history that is lost.
    pub(crate) fn keep_spared_members(&mut self) {
        self.stores.values_mut().for_each(Store::keep_spared_members);
    }

    /// Follows a cold start, which an upgrade is too.
    pub(crate) fn keep_old_originals(&mut self) {
        for store in self.stores.values_mut().filter(|store| store.is_attached) {
            if let Some(entry) = self.datasets.get(&store.dataset) {
                store.keep_old_originals(&entry.dataset.files);
            }
        }
    }

    /// Prepares a backup's stores to carry on, before its unfinished jobs are ended.
    pub(crate) fn restore_stores(&mut self) {
        for store in self.stores.values_mut().filter(|store| store.is_attached) {
            store.next_member = store.next_member.saturating_add(MEMBERS_SKIPPED);
        }
        self.follow_lost_history();
    }

    /// Leaves the next numbers to the members of a history that is lost for certain. A batch that has one of those
    /// beside a namesake could not be [found](super::found) by either history. The gap differs with the epoch, since
    /// several histories may go on from one state.
    pub(crate) fn skip_members_of_lost_history(&mut self) {
        let gap = MEMBERS_SKIPPED / 2 + self.id_offset as MemberId % (MEMBERS_SKIPPED / 2);
        for store in self.stores.values_mut().filter(|store| store.is_attached) {
            store.next_member = store.next_member.saturating_add(gap);
        }
    }

    pub(crate) fn check_erasure_invariants(&self, store: &Store) -> Result<(), String> {
        for (job, members) in store.hidden_versions() {
            let is_whole = members.difference(&store.held).is_empty();
            require(is_whole, "each member of a hidden version is in a batch")?;
            let is_hidden = self.hidden_outputs().any(|(hidden, _)| hidden == *job);
            require(is_hidden, "each hidden version is a hidden output")?;
        }
        let is_held = store.erasures.lanes.keys().all(|member| store.held.contains(*member));
        require(is_held, "a store has the lanes of no other members than it holds")
    }
}

fn union_of(all: &[Option<Lanes>]) -> Option<Lanes> {
    let all: Option<Vec<_>> = all.iter().map(Option::as_ref).collect();
    Some(all?.into_iter().flat_map(Lanes::iter).collect())
}

pub(super) fn batches_not_in(batches: &[Arc<Batch>], others: &[Arc<Batch>]) -> Vec<Arc<Batch>> {
    let others = FxHashSet::from_iter(others.iter().map(Arc::as_ptr));
    batches.iter().filter(|batch| !others.contains(&Arc::as_ptr(batch))).cloned().collect()
}
