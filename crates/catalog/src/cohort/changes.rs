//! The changes to a store. Each is checked when it is applied, since the job that proposes it began
//! with an earlier state. One that is refused has no effect, and so has none that is repeated.

use super::imports::{as_append, keys_of, members_of};
use super::lifetime::Release;
use super::{
    Batch, BatchId, Index, MAX_STORES, MemberKey, Placement, Reference, Store, StoreId, Units,
    Version, cohort_of, dataset_of,
};
use crate::Departure;
use crate::{Change, Ending, MetaState, Rules};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{
    BasePart, BatchLabel, BlobId, Block, DataFile, JobId, JobSpec, Legend, Location, MemberId,
    Members, Partition, Refusal,
};
use std::sync::Arc;

/// What a [`Change::Store`] does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StoreChange {
    /// Makes the store that this job can use. If it exists, this only renews [`Store::spec`].
    Open(Arc<JobSpec>),
    /// Adds a batch. Its members supersede any that their files had.
    Append {
        first: MemberId,
        files: Vec<MemberKey>,
        blank: Members,
        blobs: Vec<BasePart>,
        /// Those of the members that do not go by their headers.
        units: Vec<(MemberId, Units)>,
        /// What they were counted with, if that is recorded.
        #[serde(with = "since::Field::<9>")]
        reference: Option<Reference>,
        /// The night that has made them, if that takes no members but its own.
        #[serde(with = "since::Field::<9>")]
        night: Option<sluice_protocol::JobId>,
    },
    /// Replaces some batches by one, or by none if no member is left. Their other members leave the store.
    /// A batch that is replaced alone may keep some of its blobs, which then still have those members' records.
    Merge { replaced: Vec<BatchId>, members: Members, blobs: Vec<BasePart> },
    /// Makes a new version the head.
    Head(Arc<Version>),
    /// Does without a head.
    DropHead,
    /// Has the files of these members lack one again. The versions that have them keep them.
    /// [Forgotten](Store::forgotten) ones are let go.
    Retire(Members),
    /// Records where some ranges are.
    Placed(Vec<(Partition, Placement)>),
    /// Removes a store that no version and no job uses.
    Remove,
    /// Has these members read from a batch that a lost history has made, and that has this label.
    Found {
        members: Members,
        label: BatchLabel,
        blobs: Vec<BasePart>,
        /// Those of them that supersede their files' lost members.
        #[serde(with = "since::Field::<9>")]
        successors: Members,
    },
    /// Adds a batch of members that were [carved](Store::to_carve) for these files.
    Carve { first: MemberId, files: Vec<MemberKey>, blobs: Vec<BasePart> },
    /// Adds a batch of copies of these members, which have other labels. They supersede those.
    Rename { first: MemberId, files: Vec<MemberKey>, originals: Members, blobs: Vec<BasePart> },
    /// Has these members made again by the next night that finds their files. One whose file is archived first still counts.
    Renew(Members),
    /// Lets go of members that nothing needs, and whose batch is lost. If that comes back, it is rewritten without them.
    Strike(Members),
    /// Lets go of members that were to be [carved](Store::to_carve), and of which some ranges are lost.
    Abandon(Members),
    /// Gives the version of an output its summaries of all ranges but the ledger again, or with none takes them away.
    Sums { job: JobId, blobs: Vec<BasePart>, under: Vec<BlobId> },
    /// Takes some layers out of the index, and perhaps adds one.
    Index { dropped: Vec<BlobId>, added: Option<Arc<Index>> },
    /// Adds a batch that a client has made. Its members supersede any that their files had, unless they are spares.
    Import { batch: Box<sluice_protocol::ImportedBatch>, blobs: Vec<BasePart> },
    /// Records that the members for these files cannot be carved without losing others' records.
    #[serde(with = "since::Variant::<9>")]
    Indivisible(Vec<MemberKey>),
    /// Exchanges these [spares](Store::spares) for the current members of their files.
    #[serde(with = "since::Variant::<9>")]
    Reinstate(Members),
    /// Records that the store's own options cannot use these members.
    #[serde(with = "since::Variant::<9>")]
    Unfit(Members),
}

impl StoreChange {
    pub fn of(self, store: StoreId) -> Change {
        Change::Store(store, Arc::new(self))
    }
}

impl Change {
    /// The blobs that it gives to a store.
    pub fn store_blobs(&self) -> &[BasePart] {
        match self {
            Change::End { ending: Ending::Version(new), .. } => &new.version.summaries,
            Change::Store(_, change) => match &**change {
                StoreChange::Append { blobs, .. }
                | StoreChange::Merge { blobs, .. }
                | StoreChange::Found { blobs, .. }
                | StoreChange::Sums { blobs, .. }
                | StoreChange::Rename { blobs, .. }
                | StoreChange::Import { blobs, .. }
                | StoreChange::Carve { blobs, .. } => blobs,
                StoreChange::Head(version) => &version.summaries,
                StoreChange::Index { added: Some(added), .. } => &added.blobs,
                _ => &[],
            },
            _ => &[],
        }
    }
}

/// The version with which a job ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewVersion {
    pub store: StoreId,
    pub version: Arc<Version>,
    /// Whether the job is the owner's or an operator's.
    pub moves_head: bool,
    /// Its [`Findings::described`](sluice_protocol::Findings::described).
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    pub described: Vec<sluice_protocol::Member>,
}

impl Version {
    /// The files of its output. The store records their holders, by range.
    pub fn files(&self) -> Vec<DataFile> {
        let file = |(range, &BasePart { blob, bytes, hash }): (usize, &BasePart)| {
            let block = Block { blob, hash, range: 0..bytes, holders: Vec::new() };
            DataFile::new(
                format!("part-{range:05}"),
                bytes,
                Some(hash),
                Location::Blocks(vec![block]),
            )
        };
        self.summaries.iter().enumerate().map(file).collect()
    }
}

pub(super) fn require(holds: bool, otherwise: &str) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(Refusal::conflict(otherwise)) }
}

fn template(spec: &JobSpec) -> Arc<JobSpec> {
    let mut spec = spec.clone();
    (spec.token, spec.inputs, spec.bound_hints, spec.delivered_inputs, spec.changes) =
        Default::default();
    *spec.legend = Legend::default();
    Arc::new(spec)
}

impl Store {
    pub(super) fn new_batch(
        &mut self,
        members: &Members,
        files: Vec<MemberKey>,
        blobs: &[BasePart],
    ) -> Arc<Batch> {
        let bytes = blobs.iter().map(|blob| blob.bytes).fold(0, u64::saturating_add);
        Arc::new(Batch { members: members.clone(), blobs: blobs.to_vec(), bytes, files })
    }

    pub(super) fn add_batch(&mut self, batch: Arc<Batch>) {
        (self.held, self.used) = (self.held.union(&batch.members), self.used.union(&batch.members));
        self.reserve(&batch.members);
        self.batches.push(batch);
    }

    pub(super) fn reserve(&mut self, members: &Members) {
        let new = members.difference(&Members::from(0..self.next_member));
        self.next_member = new.iter().last().map_or(self.next_member, |last| last + 1);
    }

    fn merge(&mut self, replaced: &[BatchId], members: &Members, blobs: &[BasePart]) {
        let is_replaced = |batch: &Arc<Batch>| replaced.contains(&batch.id());
        let place = self.batches.iter().position(is_replaced).unwrap_or(0);
        let mut files = Vec::new();
        for batch in Vec::from_iter(self.batches.extract_if(.., |batch| is_replaced(batch))) {
            for (member, key) in batch.files() {
                match members.contains(member) {
                    true => files.push((member, *key)),
                    false => self.files.erase(member, key),
                }
            }
            let left = batch.members.difference(members);
            self.held = self.held.difference(&left);
            self.units.forget(&left);
        }
        if !members.is_empty() {
            files.sort_unstable();
            let batch =
                self.new_batch(members, files.into_iter().map(|(_, key)| key).collect(), blobs);
            self.batches.insert(place, batch);
        }
    }
}

impl MetaState {
    fn store(&self, id: StoreId) -> Result<&Store, Refusal> {
        self.stores.get(&id).ok_or_else(|| Refusal::not_found("the cohort store has been removed"))
    }

    pub(crate) fn check_store_change(
        &self,
        id: StoreId,
        change: &StoreChange,
    ) -> Result<(), Refusal> {
        let store = match change {
            StoreChange::Open(spec) => return self.check_opening(id, spec),
            StoreChange::Import { batch, blobs } => {
                self.check_import(batch)?;
                return self.check_store_change(id, &as_append(batch, blobs, None));
            }
            StoreChange::Remove if !self.stores.contains_key(&id) => return Ok(()),
            _ => self.store(id)?,
        };
        match change {
            StoreChange::Append { .. } | StoreChange::Rename { .. } | StoreChange::Head(_)
                if !store.is_attached =>
            {
                Err(MetaState::no_dataset(&store.dataset))
            }
            StoreChange::Carve { files, .. }
                if store.to_carve().filter(|(key, _)| files.contains(key)).count()
                    < files.len() =>
            {
                Err(Refusal::conflict("a file has been taken in or marked anew meanwhile"))
            }
            StoreChange::Rename { files, originals, .. }
                if !store.keys(originals).values().eq(files) =>
            {
                Err(Refusal::conflict("a member has left the store meanwhile"))
            }
            StoreChange::Found { members, label, blobs, successors } => {
                require(
                    store.recognizes(members, label, successors),
                    "that batch has other members",
                )?;
                self.check_new_blobs(store, blobs)
            }
            StoreChange::Append { first, files, blobs, .. }
            | StoreChange::Rename { first, files, blobs, .. }
            | StoreChange::Carve { first, files, blobs } => {
                let members = numbered(*first, files);
                let is_new = members.len() == files.len() && !members.intersects(&store.used);
                require(is_new && !files.is_empty(), "a batch needs new members")?;
                require(
                    FxHashSet::from_iter(files).len() == files.len(),
                    "a batch has a file twice",
                )?;
                self.check_new_blobs(store, blobs)
            }
            StoreChange::Merge { replaced, members, blobs } => {
                let old =
                    Vec::from_iter(store.batches.iter().filter(|old| replaced.contains(&old.id())));
                require(old.len() == replaced.len(), "a batch has been replaced meanwhile")?;
                let had = old.iter().fold(Members::default(), |had, old| had.union(&old.members));
                require(members.difference(&had).is_empty(), "a merge cannot add members")?;
                let missed = had.difference(members).difference(&store.unneeded());
                require(missed.is_empty(), "the merge leaves out a member that is needed")?;
                match &old[..] {
                    _ if members.is_empty() => Ok(()),
                    [old] => self.check_rewritten_blobs(old, blobs),
                    _ => self.check_new_blobs(store, blobs),
                }
            }
            StoreChange::Head(version) => self.check_version(store, version),
            StoreChange::Sums { job, blobs, under } => {
                let is_whole = blobs.is_empty() || blobs.len() + 1 == store.range_count() as usize;
                require(is_whole, "each range needs one blob")?;
                let are_new = blobs.iter().all(|part| self.may_commit(part.blob));
                require(are_new, "these blobs were committed before, or are erased")?;
                store.with_sums(*job, blobs, under).map(drop)
            }
            StoreChange::Index { added: Some(added), .. } => {
                let erased = added.members.difference(&store.held);
                require(erased.is_empty(), "a member has left the store meanwhile")?;
                self.check_new_blobs(store, &added.blobs)
            }
            StoreChange::Strike(members) => {
                require(members.difference(&store.unneeded()).is_empty(), "a member is needed")?;
                let mut left = store.batches_of(members).map(|old| old.members.difference(members));
                require(left.all(|left| !left.is_empty()), "a batch needs members")
            }
            StoreChange::Remove if let Some(job) = store.versions.keys().next() => {
                Err(Refusal::conflict(format!(
                    "the output of job {job} needs this store, as do {} more; remove those first",
                    store.versions.len() - 1
                )))
            }
            StoreChange::Remove if let Some(job) = self.first_reader(&store.dataset) => {
                Err(Refusal::conflict(format!(
                    "job {job} reads {}; wait for it or cancel it",
                    store.dataset
                )))
            }
            _ => Ok(()),
        }
    }

    fn check_opening(&self, id: StoreId, spec: &JobSpec) -> Result<(), Refusal> {
        let Some((name, _)) = dataset_of(spec).zip(cohort_of(spec)) else {
            return Err(Refusal::invalid("this job cannot use a cohort store"));
        };
        self.editable(name)?;
        for attachment in &spec.program.attachments {
            self.attachment_block(attachment)?;
        }
        match self.store_for(spec) {
            Some(store) => require(store.id == id, "the data set has such a store already"),
            None if self.stores_of(name).count() >= MAX_STORES => Err(Refusal::too_large(format!(
                "{name} has {MAX_STORES} cohort stores for other options, and may have no more; \
                 `sluice data ls {name}` lists them, and `sluice data rm {name} --store ID` removes one"
            ))),
            None => require(!self.stores.contains_key(&id), "another store has this number"),
        }
    }

    fn check_new_blobs(&self, store: &Store, blobs: &[BasePart]) -> Result<(), Refusal> {
        require(blobs.len() == store.range_count() as usize, "each range needs one blob")?;
        let are_new = blobs.iter().all(|part| self.may_commit(part.blob));
        require(are_new, "these blobs were committed before, or are erased")
    }

    /// A batch that is rewritten alone may keep its blobs of some ranges.
    fn check_rewritten_blobs(&self, old: &Batch, blobs: &[BasePart]) -> Result<(), Refusal> {
        require(blobs.len() == old.blobs.len(), "each range needs one blob")?;
        let new = blobs.iter().zip(&old.blobs).filter(|(new, old)| new != old);
        let new = Vec::from_iter(new.map(|(part, _)| part.blob));
        let are_new = !new.is_empty() && new.iter().all(|blob| self.may_commit(*blob));
        require(are_new, "these blobs were committed before, or are erased")
    }

    fn check_version(&self, store: &Store, version: &Version) -> Result<(), Refusal> {
        let erased = version.members.difference(&store.held);
        require(erased.is_empty(), "a file has been erased from the cohort store meanwhile")?;
        store.check_under(version)?;
        self.check_new_blobs(store, &version.summaries)
    }

    /// Makes a change that has passed its check.
    pub(crate) fn change_store(&mut self, id: StoreId, change: &StoreChange) {
        if let StoreChange::Import { batch, blobs } = change
            && batch.has_spares
        {
            let blob = blobs.first().map(|part| part.blob);
            self.record_member_lanes(id, &members_of(batch), &keys_of(batch), blob);
        } else if let StoreChange::Import { batch, blobs } = change {
            let store = self.stores.get(&id).filter(|_| self.rules() == Rules::Present);
            let reference = store.map(|store| Reference::of(&store.spec));
            self.change_store(id, &as_append(batch, blobs, reference));
        }
        let store = self.stores.get(&id);
        let batches = store.map(|store| store.batches.clone()).unwrap_or_default();
        let held = store.map(|store| store.held.clone()).unwrap_or_default();
        if let StoreChange::Append { first, files, blobs, .. }
        | StoreChange::Rename { first, files, blobs, .. }
        | StoreChange::Carve { first, files, blobs } = change
        {
            let blob = blobs.first().map(|part| part.blob);
            self.record_member_lanes(id, &numbered(*first, files), files, blob);
        }
        self.edit_store(id, change);
        if let StoreChange::Found { members, .. } = change {
            let found = members.difference(&held);
            let keys = Vec::from_iter(self.stores[&id].keys(&found).into_values());
            self.record_member_lanes(id, &found, &keys, None);
        }
        if let StoreChange::Merge { blobs, .. } = change {
            self.follow_concealment(id, &batches, blobs);
        }
        self.follow_batches(id, &batches, &held);
        let dropped =
            if let StoreChange::Index { dropped, .. } = change { &dropped[..] } else { &[] };
        self.drop_from_index(id, dropped);
    }

    fn edit_store(&mut self, id: StoreId, change: &StoreChange) {
        let last_job = self.last_job;
        let twin = if let StoreChange::Head(version) = change { version.twin } else { None };
        let twin = twin.filter(|job| !self.is_outdated(*job));
        match change {
            StoreChange::Head(head) => self.follow_head(id, head),
            StoreChange::Remove => self.end_fills(id),
            StoreChange::Append { first, files, night: Some(night), .. } => {
                if let Some(record) = self.unfinished(*night) {
                    record.appended = record.appended.union(&numbered(*first, files));
                }
            }
            _ => {}
        }
        let Some(store) = self.stores.get_mut(&id) else {
            if let StoreChange::Open(spec) = change {
                self.make_store(id, spec);
            }
            return;
        };
        match change {
            StoreChange::Open(spec) => store.spec = template(spec),
            StoreChange::Append { first, files, blobs, .. }
            | StoreChange::Rename { first, files, blobs, .. }
            | StoreChange::Carve { first, files, blobs } => {
                let members = numbered(*first, files);
                let batch = store.new_batch(&members, files.clone(), blobs);
                store.appends.extend([(*first, batch.id().0)]);
                store.add_batch(batch);
                let left = match change {
                    StoreChange::Append { blank, units, reference, .. } => {
                        store.units.note(units.iter().cloned());
                        store.blank = store.blank.union(&blank.intersection(&members));
                        if let Some(reference) = reference {
                            store.references.note_served(*reference, &members);
                        }
                        store.give_members(&members, files)
                    }
                    StoreChange::Rename { originals, .. } => {
                        store.note_renamed(&members, originals);
                        store.give_members(&members, files)
                    }
                    _ => store.take_carved(&members, files),
                };
                let entry = self.datasets.get(&store.dataset).filter(|_| store.is_attached);
                if let Some(entry) = entry.filter(|_| !left.is_empty()) {
                    store.keep_late_originals(entry);
                }
                store.release(last_job, Release::Members(left));
                let name = store.dataset.clone();
                self.prune_originals(&name);
            }
            StoreChange::Merge { replaced, members, blobs } => {
                store.merge(replaced, members, blobs)
            }
            StoreChange::Found { members, label, blobs, successors } => {
                let superseded = store.take_found(members, label, blobs, successors);
                store.release(last_job, Release::Members(superseded));
            }
            StoreChange::Head(version) => {
                self.blobs
                    .commit_to_store(id, version.blobs(), || store.lanes_of(&version.members));
                store.keep_under(version);
                // The next night tells its changes since that job, whose output may be gone.
                let alike = store.head.as_ref().filter(|head| {
                    (&head.members, head.remarks) == (&version.members, version.remarks)
                });
                let job = version.job.or(alike.and_then(|head| head.job));
                let has_all = store.lacking_files() == 0 && version.members == *store.current();
                let twin = twin.filter(|_| has_all);
                let head = Version { job, twin, ..Version::clone(version) };
                store.set_head(last_job, Some(head.into()));
            }
            StoreChange::Sums { job, blobs, under } => {
                let Ok(new) = store.with_sums(*job, blobs, under) else { return };
                let blobs = blobs.iter().map(|part| part.blob);
                self.blobs.commit_to_store(id, blobs, || store.lanes_of(&new.members));
                store.keep_under(&new);
                // A restored catalog that misses them can have them made again too, so no trash need keep them.
                if let Some(old) =
                    store.versions.insert(*job, new.into()).filter(|old| old.has_sums())
                {
                    store.release(last_job, Release::Version(old, Departure::Removed));
                }
            }
            StoreChange::Index { added, .. } => {
                if let Some(added) = added {
                    let blobs = added.blobs.iter().map(|part| part.blob);
                    self.blobs.commit_to_store(id, blobs, || store.lanes_of(&added.members));
                    store.index.push(added.clone());
                }
            }
            StoreChange::Import { batch, blobs } => {
                if batch.has_spares {
                    store.add_imported_spares(batch, blobs);
                }
                store.note_import(batch);
            }
            StoreChange::Strike(members) => store.strike(members),
            StoreChange::Abandon(members) => store.abandon_originals(members),
            StoreChange::Indivisible(keys) => store.note_indivisible(keys),
            StoreChange::Reinstate(spares) => {
                let left = store.reinstate(spares);
                store.release(last_job, Release::Members(left));
            }
            StoreChange::Unfit(members) => {
                let unfit = store.references.unfit.union(members);
                store.references.unfit = unfit.intersection(&store.held);
            }
            StoreChange::DropHead => store.set_head(last_job, None),
            StoreChange::Retire(members) => {
                store.finds.forgotten = store.finds.forgotten.difference(members);
                if let Some(entry) = self.datasets.get(&store.dataset).filter(|_| store.is_attached)
                {
                    let left = store.files.retire(members, &entry.dataset.files);
                    store.release(last_job, Release::Members(left));
                }
            }
            StoreChange::Renew(members) => {
                store.to_renew = store.to_renew.union(members).intersection(&store.held)
            }
            StoreChange::Placed(placements) => {
                for (range, placement) in placements {
                    if let Some(known) = store.placements.get_mut(*range as usize) {
                        known.clone_from(placement);
                    }
                }
            }
            StoreChange::Remove => self.remove_store(id, Departure::Removed),
        }
    }

    fn make_store(&mut self, id: StoreId, spec: &JobSpec) {
        let Some((name, cohort)) = dataset_of(spec).zip(cohort_of(spec)) else { return };
        let ranges = Arc::new(cohort.ranges());
        let store = Store {
            id,
            dataset: name.clone(),
            owner: self.datasets[name].owner.clone(),
            placements: vec![Placement::default(); ranges.partitions() as usize],
            ranges,
            spec: template(spec),
            is_attached: true,
            batches: Vec::new(),
            held: Members::default(),
            sums: Vec::new(),
            judged: Default::default(),
            index: Vec::new(),
            used: Members::default(),
            blank: Members::default(),
            next_member: 0,
            files: Default::default(),
            head: None,
            versions: Default::default(),
            readers: Default::default(),
            remakeable: Default::default(),
            released: Default::default(),
            erasures: Default::default(),
            appends: Default::default(),
            carvings: Default::default(),
            finds: Default::default(),
            units: Default::default(),
            to_renew: Members::default(),
            references: Default::default(),
        };
        self.stores.insert(id, store);
        self.survey_stores(name);
    }

    /// Adds the version of a job that is ending, and returns the files of its output.
    pub(crate) fn add_version(
        &mut self,
        job: JobId,
        new: &NewVersion,
    ) -> Result<Vec<DataFile>, Refusal> {
        let NewVersion { store, version, moves_head, .. } = new;
        self.check_version(self.store(*store)?, version)?;
        let spec = &self.jobs[&job].spec;
        let has_its_files =
            spec.program.attached_datasets().all(|name| self.datasets.contains_key(name));
        let store = self.stores.get_mut(store).filter(|store| store.serves(spec));
        let store = store.ok_or_else(|| Refusal::conflict("that cohort store is not the job's"))?;
        self.blobs.commit_to_store(store.id, version.blobs(), || store.lanes_of(&version.members));
        store.keep_under(version);
        store.versions.insert(job, version.clone());
        if *moves_head {
            store.remakeable.extend(has_its_files.then_some(job));
            store.spec = template(spec);
            store.set_head(self.last_job, Some(version.clone()));
            self.follow_head(new.store, version);
        } else {
            store.readers.insert(job, spec.user.clone());
        }
        // A log that is rolled back to the middle of this job thus learns that its blobs are an output's.
        self.remember([sluice_protocol::Fact::Version]);
        Ok(version.files())
    }
}

fn numbered(first: MemberId, files: &[MemberKey]) -> Members {
    Members::from(first..first.saturating_add(files.len() as MemberId))
}
