//! The changes to a store. Each is checked when it is applied, since the job that proposes it began
//! with an earlier state. One that is refused has no effect, and so has none that is repeated.

use super::lifetime::Release;
use super::{
    Batch, BatchId, Fate, MAX_STORES, MemberKey, Names, Placement, Source, Store, StoreId, Version,
    cohort_of, dataset_of,
};
use crate::protocol::encoding::since;
use crate::protocol::{
    BasePart, BatchLabel, Block, DataFile, JobId, JobSpec, Legend, Location, MemberId, Members,
    Partition, Refusal,
};
use crate::{MetaState, output_name};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StoreChange {
    Open(Arc<JobSpec>),
    Begin {
        ids: Range<u64>,
        members: Members,
        sources: Vec<Source>,
    },
    Append {
        first: MemberId,
        files: Vec<MemberKey>,
        blank: Members,
        blobs: Vec<BasePart>,
        #[serde(with = "since::Field::<7>")]
        names: Vec<Names>,
    },
    Merge {
        replaced: Vec<BatchId>,
        members: Members,
        blobs: Vec<BasePart>,
    },
    Head(Arc<Version>),
    DropHead,
    Retire(Members),
    Placed(Vec<(Partition, Placement)>),
    Remove,
    Found {
        members: Members,
        label: BatchLabel,
        blobs: Vec<BasePart>,
    },
    Carve {
        first: MemberId,
        files: Vec<MemberKey>,
        blobs: Vec<BasePart>,
    },
    Renew(Members),
    Strike(Members),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewVersion {
    pub store: StoreId,
    pub version: Arc<Version>,
    pub moves_head: bool,
}

impl Version {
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

fn require(holds: bool, otherwise: &str) -> Result<(), Refusal> {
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
    pub fn new_batch(
        &mut self,
        members: &Members,
        files: Vec<MemberKey>,
        blobs: &[BasePart],
    ) -> Arc<Batch> {
        self.traces.commit(blobs, members);
        let bytes = blobs.iter().map(|blob| blob.bytes).fold(0, u64::saturating_add);
        Arc::new(Batch { members: members.clone(), blobs: blobs.to_vec(), bytes, files })
    }

    pub fn add_batch(&mut self, batch: Arc<Batch>) {
        (self.held, self.used) = (self.held.union(&batch.members), self.used.union(&batch.members));
        self.reserve(&batch.members);
        self.batches.push(batch);
    }

    fn reserve(&mut self, members: &Members) {
        let new = members.difference(&Members::from(0..self.next_member));
        self.next_member = new.iter().last().map_or(self.next_member, |last| last + 1);
    }

    pub fn give_up(&mut self, batch: &Batch) -> (Vec<Range<u64>>, Fate) {
        let fate =
            if self.has_erased_records(&batch.blobs) { Fate::Removed } else { Fate::Expired };
        (self.traces.give_up(&batch.blobs, fate), fate)
    }

    fn merge(
        &mut self,
        replaced: &[BatchId],
        members: &Members,
        blobs: &[BasePart],
        is_of_an_old_log: bool,
    ) -> Vec<(Vec<Range<u64>>, Fate)> {
        let is_replaced = |batch: &Arc<Batch>| replaced.contains(&batch.id());
        let place = self.batches.iter().position(is_replaced).unwrap_or(0);
        let (mut files, mut leaving) = (Vec::new(), Vec::new());
        for batch in Vec::from_iter(self.batches.extract_if(.., |batch| is_replaced(batch))) {
            for (member, key) in batch.files() {
                match members.contains(member) {
                    true => files.push((member, *key)),
                    false => self.files.erase(member, key),
                }
            }
            let left = batch.members.difference(members);
            self.held = self.held.difference(&left);
            // Version 6 erased every member that left.
            if is_of_an_old_log {
                let fate = if left.is_empty() { Fate::Expired } else { Fate::Removed };
                leaving.push((self.traces.give_up(&batch.blobs, fate), fate));
                leaving.push((self.traces.erase(&left), Fate::Removed));
                continue;
            }
            for (member, key) in batch.files().filter(|(member, _)| left.contains(*member)) {
                self.spare(member, *key);
            }
            leaving.push((self.erase_spared(), Fate::Removed));
            leaving.push(self.give_up(&batch));
        }
        if !members.is_empty() {
            files.sort_unstable();
            let batch =
                self.new_batch(members, files.into_iter().map(|(_, key)| key).collect(), blobs);
            self.batches.insert(place, batch);
        }
        leaving
    }
}

impl MetaState {
    fn store(&self, id: StoreId) -> Result<&Store, Refusal> {
        self.stores.get(&id).ok_or_else(|| Refusal::not_found("the cohort store has been removed"))
    }

    pub fn check_store_change(&self, id: StoreId, change: &StoreChange) -> Result<(), Refusal> {
        let store = match change {
            StoreChange::Open(spec) => return self.check_opening(id, spec),
            StoreChange::Remove if !self.stores.contains_key(&id) => return Ok(()),
            _ => self.store(id)?,
        };
        match change {
            StoreChange::Append { .. } | StoreChange::Head(_) if !store.is_attached => {
                Err(MetaState::no_dataset(&store.dataset))
            }
            StoreChange::Carve { files, .. }
                if store.to_carve().filter(|(key, _)| files.contains(key)).count()
                    < files.len() =>
            {
                Err(Refusal::conflict("a file has been taken in or marked anew meanwhile"))
            }
            StoreChange::Found { members, label, blobs } => {
                require(store.recognizes(members, label), "that batch has other members")?;
                self.check_new_blobs(store, blobs)
            }
            StoreChange::Append { first, files, blobs, .. }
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
                if members.is_empty() { Ok(()) } else { self.check_new_blobs(store, blobs) }
            }
            StoreChange::Head(version) => self.check_version(store, version),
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
        let is_old = |&BasePart { blob, .. }: &BasePart| {
            store.traces.was_committed(blob) || self.was_removed(blob) || self.has_expired(blob)
        };
        require(!blobs.iter().any(is_old), "these blobs were committed before, or are erased")
    }

    fn check_version(&self, store: &Store, version: &Version) -> Result<(), Refusal> {
        let erased = version.members.difference(&store.held);
        require(erased.is_empty(), "a file has been erased from the cohort store meanwhile")?;
        self.check_new_blobs(store, &version.summaries)
    }

    pub fn change_store(&mut self, id: StoreId, change: &StoreChange) {
        let (last_job, is_of_an_old_log) = (self.last_job, self.replays(6));
        let twin = if let StoreChange::Head(version) = change { version.twin } else { None };
        let twin = twin.filter(|job| !self.is_outdated(*job));
        if let StoreChange::Head(_) | StoreChange::Remove = change {
            self.end_fill(id);
        }
        let Some(store) = self.stores.get_mut(&id) else {
            if let StoreChange::Open(spec) = change {
                self.make_store(id, spec);
            }
            return;
        };
        match change {
            StoreChange::Open(spec) => store.spec = template(spec),
            StoreChange::Begin { ids, members, sources } => {
                let as_listed = |source: &Source| match source {
                    Source::File(key) => Source::File(store.listed_key(*key)),
                    other => *other,
                };
                let sources = Vec::from_iter(sources.iter().map(as_listed));
                store.traces.begin(ids, members, &sources);
                let entry = self.datasets.get(&store.dataset).filter(|_| store.is_attached);
                let retired = entry.into_iter().flat_map(|entry| entry.retired_files());
                let retired = FxHashSet::from_iter(retired.filter_map(MemberKey::of));
                store.traces.withdraw(|source| match source {
                    Source::File(key) => entry.is_none() || retired.contains(key),
                    Source::Output(job) => !self.datasets.contains_key(&output_name(*job)),
                    Source::Night(_) => false,
                });
                if let [Source::Night(job)] = sources[..]
                    && self.jobs.get(&job).is_none_or(|record| record.end.is_some())
                {
                    store.traces.end_night(job);
                }
                store.reserve(members);
            }
            StoreChange::Append { first, files, blobs, .. }
            | StoreChange::Carve { first, files, blobs } => {
                let members = numbered(*first, files);
                let batch = store.new_batch(&members, files.clone(), blobs);
                store.appends.extend((!is_of_an_old_log).then_some((*first, batch.id().0)));
                store.add_batch(batch);
                match change {
                    StoreChange::Append { blank, names, .. } => {
                        store.note_names(&members, names);
                        store.blank = store.blank.union(&blank.intersection(&members))
                    }
                    _ => store.note_carved(&members, files),
                }
                let left = store.files.append(&members, files);
                let entry = self.datasets.get(&store.dataset).filter(|_| store.is_attached);
                if let Some(entry) = entry.filter(|_| !left.is_empty() && !is_of_an_old_log) {
                    store.keep_late_originals(entry);
                }
                store.release(last_job, Release::Members(left));
                let name = store.dataset.clone();
                self.prune_originals(&name);
            }
            StoreChange::Merge { replaced, members, blobs } => {
                // A store of version 6 has yet to hear of the withdrawals from its data set.
                let entry = self.datasets.get(&store.dataset);
                if let Some(entry) = entry.filter(|_| store.is_attached && !is_of_an_old_log) {
                    store.follow_withdrawals(entry);
                }
                for (runs, fate) in store.merge(replaced, members, blobs, is_of_an_old_log) {
                    self.dispose(runs, fate);
                }
            }
            StoreChange::Found { members, label, blobs } => {
                for (runs, fate) in store.take_found(members, label, blobs) {
                    self.dispose(runs, fate);
                }
            }
            StoreChange::Head(version) => {
                store.traces.commit(&version.summaries, &version.members);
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
            StoreChange::Strike(members) => {
                let runs = store.strike(members);
                self.dispose(runs, Fate::Removed);
            }
            StoreChange::DropHead => store.set_head(last_job, None),
            StoreChange::Retire(members) => {
                store.purge(members);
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
            StoreChange::Remove => self.remove_store(id, Fate::Removed),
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
            used: Members::default(),
            blank: Members::default(),
            next_member: 0,
            files: Default::default(),
            head: None,
            versions: Default::default(),
            readers: Default::default(),
            released: Default::default(),
            traces: Default::default(),
            erasures: Default::default(),
            appends: Default::default(),
            carvings: Default::default(),
            finds: Default::default(),
            to_renew: Members::default(),
        };
        self.stores.insert(id, store);
        self.survey_stores(name);
    }

    pub fn add_version(&mut self, job: JobId, new: &NewVersion) -> Result<Vec<DataFile>, Refusal> {
        let NewVersion { store, version, moves_head } = new;
        self.check_version(self.store(*store)?, version)?;
        let spec = &self.jobs[&job].spec;
        let store = self.stores.get_mut(store).filter(|store| store.serves(spec));
        let store = store.ok_or_else(|| Refusal::conflict("that cohort store is not the job's"))?;
        store.traces.commit(&version.summaries, &version.members);
        store.versions.insert(job, version.clone());
        if *moves_head {
            store.spec = template(spec);
            store.set_head(self.last_job, Some(version.clone()));
            self.end_fill(new.store);
        } else {
            store.readers.insert(job, spec.user.clone());
        }
        // A log that is rolled back to the middle of this job thus learns that its blobs are an output's.
        if !self.replays(6) {
            self.remember([crate::protocol::Fact::Version]);
        }
        Ok(version.files())
    }
}

fn numbered(first: MemberId, files: &[MemberKey]) -> Members {
    Members::from(first..first.saturating_add(files.len() as MemberId))
}
