//! Which adopted files have [stand-ins](StandIn), and for how long.
//!
//! A file is *short* if its copies could all be lost together, for whatever reason, and either two were [declared](DataFile::wanted_copies)
//! or it lacks one that was listed. It then gets a stand-in. That is a blob of the catalog like any other: it is repaired, joined,
//! drained and taken back from the trash. The file's own copies [count](super::copies) among the blob's.
//! A file on shared storage never gets one, and keeps any that it has from before until it has been read.
//!
//! | if | the stand-in is |
//! |---|---|
//! | enough of the file's own copies have been read, and are sound | moved to the trash |
//! | a user has removed every file that has its content | deleted, from the trash too |
//! | workers have it and the catalog does not, as after a restore | a [stray](super::stray_stand_ins) |
//!
//! One review of the catalog decides all of this. It is repeated after any news of a copy, and while a stand-in exists or could
//! be made. It looks only at the files that have stand-ins, and at those whose holders may be too few.

use super::Cluster;
use super::copies::Standing;
use super::stray_stand_ins::Verdicts;
use crate::tuning::{LOOK_EVERY, STAND_IN_GRACE};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::access::{Caller, DatasetNames};
use sluice_catalog::{Change, Entry, StandIn};
use sluice_protocol::{
    Action, BlobId, ContentHash, Copies, CopyToHash, DataFile, DeclaredCopies, Item, PlainFile,
    Refusal, Resource, Time,
};
use sluice_slots::{Flow, NodeId};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// This bounds an entry of the log.
pub(super) const MAX_ADDED: usize = 4096;

#[derive(Default)]
pub(super) struct StandInUpkeep {
    pub strays: super::stray_stand_ins::Strays,
    is_active: bool,
    next_review: Time,
    /// When the files are next reviewed for which nothing could be done, though no event has come.
    next_routine_review: Option<Time>,
    /// Since when each file has been short, by its identity.
    short_since: FxHashMap<ContentHash, Time>,
    /// The adopted files that have the content of each stand-in. Of those that the same workers have, one is enough.
    files: FxHashMap<BlobId, Vec<DataFile>>,
    /// The bytes of stand-ins that each worker may yet be sent.
    room: Vec<u64>,
    /// Until then a worker's room does not grow, since what it says is free may not reflect its latest copies.
    recount_at: BTreeMap<NodeId, Time>,
}

impl StandInUpkeep {
    /// Some file may have become short.
    pub fn wake(&mut self) {
        self.is_active = true;
    }

    /// The files that a blob stands in for, as of the latest review.
    pub fn files_of(&self, blob: BlobId) -> &[DataFile] {
        self.files.get(&blob).map_or(&[], Vec::as_slice)
    }

    pub fn has_room(&self, worker: NodeId, bytes: u64) -> bool {
        self.room.get(worker.0 as usize).is_some_and(|room| *room > bytes)
    }

    pub fn take_room(&mut self, worker: NodeId, bytes: u64, now: Time) {
        self.room[worker.0 as usize] -= bytes;
        self.recount_at.insert(worker, now + STAND_IN_GRACE);
    }
}

/// What a review has found.
#[derive(Default)]
struct Survey<'a> {
    /// How many copies and lists of holders it has looked at.
    steps: u32,
    /// Each with whether any of its own copies counts.
    short: Vec<(&'a DataFile, bool)>,
    files: FxHashMap<BlobId, Vec<DataFile>>,
    /// The contents whose stand-ins must stay, and whether their workers have yet to see enough copies.
    needed: FxHashMap<ContentHash, bool>,
    /// The data sets that have each content which has a stand-in.
    users: BTreeMap<ContentHash, BTreeSet<&'a String>>,
}

/// Says whether a worker's copy of a file passes some test.
type CopyTest = fn(&Cluster, NodeId, &DataFile, &(String, PlainFile)) -> bool;

impl Cluster {
    /// The workers that hold a file's stand-in.
    pub fn stand_in_holders(&self, file: &DataFile) -> &[NodeId] {
        self.meta.stand_ins.of(file).map_or(&[], |stand_in| self.replicas.holders(stand_in.blob))
    }

    /// The data sets by whose right a caller may download the stand-ins among these blobs. It takes what a job
    /// needs to read the file. The refusal does not tell whether another user has such a stand-in.
    pub fn datasets_of_stand_ins(
        &self,
        caller: &Caller,
        blobs: &[BlobId],
    ) -> Result<DatasetNames, Refusal> {
        let meta = &self.meta;
        let dataset_of = |blob: BlobId| {
            let Item::Blob { bytes, hash, .. } = self.replicas.catalog_item(blob)? else {
                return None;
            };
            let (name, _) = meta.datasets.iter().find(|(name, entry)| {
                let content = [(bytes, hash)].into_iter();
                may_have_adopted_files(entry)
                    && caller.may(meta, Action::Read, &Resource::in_catalog(name))
                    && entry.files_by_holders_or_content(std::iter::empty(), content).any(|file| {
                        meta.stand_ins.of(file).is_some()
                            && meta.closed_copy_finder(entry)(file).is_none()
                    })
            })?;
            Some(name.as_str().into())
        };
        let stand_ins = blobs.iter().copied().filter(|blob| StandIn::IDS.contains(blob));
        let names: Option<_> = BTreeSet::from_iter(stand_ins).into_iter().map(dataset_of).collect();
        names.ok_or_else(|| {
            Refusal::not_found(
                "one of these files has no stand-in that you may read; copy it from its workers",
            )
        })
    }

    /// The workers whose own copies of a file pass a test.
    pub(super) fn adopters(
        &self,
        file: &DataFile,
        passes: CopyTest,
    ) -> impl Iterator<Item = NodeId> + Clone {
        let holders = self.workers.holders_of(file);
        holders.filter(move |(id, copy)| passes(self, *id, file, copy)).map(|(id, _)| id)
    }

    /// The adopted copies from which a stand-in can be made.
    pub(super) fn sources_of(&self, blob: BlobId) -> impl Iterator<Item = (NodeId, &PlainFile)> {
        self.stand_ins.files_of(blob).iter().flat_map(move |file| {
            let holders = self.workers.holders_of(file);
            let sound = holders.filter(move |(worker, copy)| {
                file.proved_copies().contains(copy) && self.counts_copy(*worker, file, copy)
            });
            sound.map(|(worker, copy)| (worker, &copy.1))
        })
    }

    /// Takes the stand-ins and their holders from the log at the start of a term.
    pub(super) fn recall_stand_ins(&mut self) {
        for stand_in in self.meta.stand_ins.iter() {
            for name in self.meta.stand_in_blobs.holders(stand_in.blob) {
                self.replicas.add(stand_in.blob, self.workers.named(name));
            }
            self.replicas.keep_stand_in(stand_in);
        }
        self.stand_ins.wake();
    }

    pub(super) fn follow_stand_ins(&mut self, added: &[StandIn], dropped: &BTreeSet<BlobId>) {
        if !dropped.is_empty() {
            self.table.recall_batches(self.now, None, |route, items| {
                let mut blobs = items.iter().filter_map(Item::blob);
                route.flow == Flow::Repair && blobs.any(|blob| dropped.contains(&blob))
            });
        }
        let mut trashed = BTreeMap::<NodeId, Vec<_>>::new();
        let exchanged = FxHashSet::from_iter(added.iter().map(|new| StandIn::id_of(new.hash)));
        for &blob in dropped {
            self.stand_ins.files.remove(&blob);
            let blobs = &self.meta.stand_in_blobs;
            let may_be_needed = |content| blobs.is_claimed(content) || exchanged.contains(&content);
            if blobs.id_by_content(blob).is_some_and(may_be_needed) {
                self.replicas.set_stand_in_aside(blob);
                continue;
            }
            for holder in BTreeSet::from_iter(self.replicas.all_with(blob)) {
                self.replicas.forget_copy_on(blob, holder);
                trashed.entry(holder).or_default().push(blob);
            }
            self.replicas.forget(blob);
        }
        trashed.into_iter().for_each(|(holder, blobs)| self.move_to_trash(holder, blobs));
        for stand_in in added.iter().flat_map(|new| self.meta.stand_ins.with_hash(new.hash)) {
            self.replicas.keep_stand_in(stand_in);
            self.replicas.moved.insert(stand_in.blob);
        }
        self.recover(added.iter().map(|stand_in| stand_in.blob).collect());
        self.replicas.version += 1;
    }

    /// The stand-ins of which anything is known, be they in use or not.
    pub(super) fn known_stand_ins(&self) -> impl Iterator<Item = BlobId> {
        self.replicas.stand_ins().chain(self.trashed_from(StandIn::IDS.start))
    }

    /// Some reasons come with no event, such as a disk that has been silent for too long.
    fn may_need_stand_ins(&self) -> bool {
        self.stand_ins.is_active
            || self.stand_ins.next_routine_review.is_some_and(|due| self.now >= due)
            || self.known_stand_ins().next().is_some()
            || self.workers.iter().any(|(id, worker)| worker.draining || self.is_look_overdue(id))
    }

    /// Proposes the stand-ins that are lacking or needless, and queues the copies to make.
    pub fn review_stand_ins(&mut self) {
        let now = self.now;
        if now < self.stand_ins.next_review
            || !self.is_settled()
            || !self.may_need_stand_ins()
            || self.proposed().any(|change| {
                matches!(change, Change::StandIns { .. } | Change::StandInsServe { .. })
            })
        {
            return;
        }
        self.ask_about_strays();
        let Survey { steps, short, files, mut needed, users } = self.survey_adopted_files();
        let users = self.meta.unnoted_users_of_stand_ins(&users);
        let Verdicts { steps: more_steps, found: mut added, replaced, in_trash, removed } =
            self.judge_strays();
        let steps = steps + more_steps;
        let needless = || self.meta.stand_ins.iter().filter(|own| !needed.contains_key(&own.hash));
        let dropped = BTreeSet::from_iter(needless().map(|own| own.blob).chain(replaced));
        let whole = needless().filter(|own| files.contains_key(&own.blob));
        let whole = whole.map(|own| StandIn::id_of(own.hash)).collect();
        let (mut short_since, mut due, mut unhashed) =
            (FxHashMap::default(), BTreeSet::new(), Vec::new());
        // No stand-in can be made of a file that has been archived.
        let is_active = short.iter().any(|(_, has_copy)| *has_copy);
        let has_doubts =
            !short.is_empty() || self.workers.ids().any(|id| !self.doubts_no_copy_of(id));
        for (file, has_copy) in short {
            file.hash.inspect(|hash| _ = needed.remove(hash));
            let since = self.stand_ins.short_since.get(&file.identity()).copied().unwrap_or(now);
            short_since.insert(file.identity(), since);
            let adopters = self.adopters(file, |_, _, _, _| true);
            let is_any_coming = adopters
                .chain(self.stand_in_holders(file).iter().copied())
                .any(|id| !self.workers[id].up && self.is_expected(id));
            let is_due = now - since >= STAND_IN_GRACE && !is_any_coming;
            let mut holders = self.workers.holders_of(file).take_while(|_| has_copy);
            let counted = holders.find(|(worker, copy)| self.counts_copy(*worker, file, copy));
            let exists =
                file.hash.is_some_and(|hash| !self.meta.stand_ins.with_hash(hash).is_empty());
            match (self.meta.stand_ins.of(file), counted.filter(|_| is_due)) {
                (Some(stand_in), _) => due.extend(is_due.then_some(stand_in.blob)),
                _ if file.is_disputed() => {}
                _ if exists => added.extend(self.meta.stand_ins.new_for(file)),
                (None, Some((_, copy))) if file.proved_copies().contains(copy) => {
                    added.extend(self.meta.stand_ins.new_for(file))
                }
                (None, Some((worker, (_, copy)))) if !file.unproved.copies.is_empty() => unhashed
                    .push((worker, CopyToHash { listed: copy.clone(), name: file.name.clone() })),
                (None, None) if is_due => {
                    let blob = file.hash.and_then(|hash| in_trash.get(&hash));
                    added.extend(blob.and_then(|blob| StandIn::new(*blob, file)))
                }
                (None, _) => {}
            }
        }
        let upkeep = &mut self.stand_ins;
        (upkeep.is_active, upkeep.short_since) = (is_active, short_since);
        upkeep.next_routine_review = has_doubts.then_some(now + LOOK_EVERY);
        // However many files there are, this takes a small part of the leader's time.
        (upkeep.next_review, upkeep.files) = (now + Duration::from_micros(50) * steps, files);
        self.adopted.have_read(&needed);
        self.hash_at_once(unhashed);

        due.retain(|blob| !self.is_complete(*blob) && !self.replicas.is_copying(*blob));
        if !due.is_empty() {
            self.count_room_for_stand_ins();
        }
        due.into_iter().for_each(|blob| self.queue_copy(blob, now));
        self.delete_for_good(removed);
        self.note_users_of_stand_ins(users);
        self.end_claims(whole);
        // Each content gets one blob.
        let mut blobs = FxHashMap::default();
        added.retain(|new| *blobs.entry(new.hash).or_insert(new.blob) == new.blob);
        added.truncate(MAX_ADDED);
        if !added.is_empty() || !dropped.is_empty() {
            self.propose(Change::StandIns { added, dropped }, None);
        }
    }

    fn survey_adopted_files(&self) -> Survey<'_> {
        let mut survey = Survey::default();
        let with_stand_ins =
            BTreeSet::from_iter(self.meta.stand_ins.iter().map(|own| (own.bytes, own.hash)));
        // Nothing reads or hashes the files of a failed adoption, so a stand-in for one could never go.
        let usable = self.meta.datasets.values().filter(|entry| entry.failure().is_none());
        for entry in usable.filter(|entry| may_have_adopted_files(entry)) {
            let suspects = entry.totals().holders().filter(|group| {
                let workers = group.workers.iter().filter_map(|name| self.workers.find(name));
                let sound = workers.filter(|id| self.doubts_no_copy_of(*id));
                self.are_too_few(sound, group.wanted_copies)
            });
            let contents = || with_stand_ins.iter().copied();
            survey.steps += (entry.totals().holders().count() + contents().count()) as u32;
            let files = entry.files_by_holders_or_content(suspects, contents());
            for file in files.chain(entry.retired_files()) {
                if file.adopted_copies().next().is_some() {
                    self.survey_file(file, &mut survey);
                    if let Some(hash) = file.hash
                        && !self.meta.stand_ins.with_hash(hash).is_empty()
                    {
                        survey.users.entry(hash).or_default().insert(&entry.dataset.name);
                    }
                }
            }
        }
        survey
    }

    /// Whether these holders of a file that wants so many copies could all be lost together, though they should not.
    fn are_too_few(&self, holders: impl Iterator<Item = NodeId> + Clone, wanted: usize) -> bool {
        let copies = self.counted(Standing::Leaving, self.lasting(holders)).copies();
        (copies as usize) < wanted.min(Copies::MIN.into())
    }

    fn is_short_with(&self, file: &DataFile, holders: &[NodeId]) -> bool {
        let holders = holders.iter().copied();
        // Nobody has asked that such a file be spread further than it was found, as by two workers of one machine.
        let is_as_listed = file.declared_copies == DeclaredCopies::Listed
            && self.lasting(holders.clone()).count() >= file.wanted_copies();
        !is_as_listed && self.are_too_few(holders, file.wanted_copies())
    }

    fn survey_file<'a>(&self, file: &'a DataFile, survey: &mut Survey<'a>) {
        survey.steps += file.distinct_copies().count() as u32;
        // It may have been made while the file had other holders, or another path.
        let has_any = file.hash.is_some_and(|hash| !self.meta.stand_ins.with_hash(hash).is_empty());
        // A test may take a hash, so each copy has it only once.
        let passing = |test| SmallVec::<[NodeId; 4]>::from_iter(self.adopters(file, test));
        let is_short_with = |holders: &[NodeId]| match file.on_shared_storage {
            true => has_any && holders.is_empty(),
            false => self.is_short_with(file, holders),
        };
        let is_short_by = |test| is_short_with(&passing(test));
        let counting = passing(Cluster::counts_copy);
        survey.short.extend(is_short_with(&counting).then_some((file, !counting.is_empty())));
        let Some(hash) = file.hash else { return };
        for &StandIn { blob, .. } in self.meta.stand_ins.with_hash(hash) {
            let files = survey.files.entry(blob).or_default();
            let holders = |file| DataFile::adopted_copies(file).map(|(name, _)| name);
            let counted = |file| self.adopters(file, Cluster::counts_copy);
            if !files
                .iter()
                .any(|other| holders(other).eq(holders(file)) && counted(other).eq(counted(file)))
            {
                files.push(file.clone());
            }
            let may_be_reading = |id: &NodeId| self.workers[*id].mapping > 0;
            if is_short_by(Cluster::has_read_copy_for_stand_in)
                || self.replicas.holders(blob).iter().any(may_be_reading)
            {
                *survey.needed.entry(hash).or_default() |= is_short_by(Cluster::has_seen_copy);
            }
        }
    }

    /// The size of each worker's stand-ins.
    pub(super) fn bytes_of_stand_ins(&self) -> Vec<u64> {
        let mut held = vec![0u64; self.workers.len()];
        for item in self.replicas.stand_ins().filter_map(|blob| self.replicas.catalog_item(blob)) {
            for holder in item.blob().into_iter().flat_map(|blob| self.replicas.holders(blob)) {
                held[holder.0 as usize] = held[holder.0 as usize].saturating_add(item.bytes());
            }
        }
        held
    }

    /// Stand-ins take at most half of what a worker would have free without them.
    fn count_room_for_stand_ins(&mut self) {
        let held = self.bytes_of_stand_ins();
        self.stand_ins.recount_at.retain(|_, time| self.now < *time);
        let rooms = self.workers.iter().map(|(id, worker)| {
            let room = worker.free_bytes.saturating_sub(held[id.0 as usize]) / 2;
            match self.stand_ins.recount_at.contains_key(&id) {
                true => room.min(self.stand_ins.room[id.0 as usize]),
                false => room,
            }
        });
        self.stand_ins.room = rooms.collect();
    }
}

pub(super) fn may_have_adopted_files(entry: &Entry) -> bool {
    entry.totals().adopted > 0 || entry.retired_files().next().is_some()
}
