//! The members and the blobs of the jobs that work on stores.

use crate::cluster::Cluster;
use crate::cluster::holdings::RangeId;
use crate::tuning::MAX_WAIT_FOR_ROUNDS;
use rustc_hash::FxHashMap;
use sluice_catalog::MetaState;
use sluice_catalog::blobs::Maker;
use sluice_catalog::cohort::{Batch, BatchId, MemberKey, Source, StoreId};
use sluice_protocol::{BlobId, JobId, Lanes, MemberId, Members, Partition, Time};
use sluice_slots::{Flow, NodeId};
use std::ops::Range;
use std::sync::Arc;

/// A label has ids for so many tries at each range.
const IDS_PER_RANGE: u64 = 16;

pub(super) struct StoreJob {
    store: StoreId,
    ranges: FxHashMap<BlobId, Partition>,
    /// The batches whose place its blobs are to take.
    replaced: Vec<Arc<Batch>>,
    is_cache: bool,
}

/// The night that has last begun to append to a store.
#[derive(Clone, Copy)]
pub(super) struct Rounds {
    night: JobId,
    since: Time,
    /// The first member that it has begun.
    first: MemberId,
}

impl Rounds {
    fn is_running(self, meta: &MetaState) -> bool {
        meta.jobs.get(&self.night).is_some_and(|record| record.end.is_none())
    }
}

impl StoreJob {
    fn on(store: StoreId) -> StoreJob {
        StoreJob { store, ranges: FxHashMap::default(), replaced: Vec::new(), is_cache: false }
    }
}

impl Cluster {
    /// Notes that a flow makes a layer of the index out of these members.
    pub fn begin_index(&mut self, flow: Flow, store: StoreId, members: &Members) {
        self.homes.jobs.insert(flow, StoreJob { is_cache: true, ..StoreJob::on(store) });
        self.begin_store_job(
            flow,
            store,
            members,
            self.meta.stores[&store].lanes_of(members),
            None,
        );
    }

    pub(in crate::cluster) fn makes_a_cache(&self, flow: Flow) -> bool {
        self.homes.jobs.get(&flow).is_some_and(|job| job.is_cache)
    }

    /// The number that a store's next member gets.
    pub fn next_member(&self, store: StoreId) -> MemberId {
        let given = self.homes.stores.get(&store).map_or(0, |state| state.next_member);
        given.max(self.meta.stores[&store].next_member())
    }

    /// Notes that a flow makes a batch of these files, and returns their members.
    pub fn begin_append(
        &mut self,
        flow: Flow,
        store: StoreId,
        files: &[MemberKey],
        source: Source<'_>,
    ) -> Range<MemberId> {
        let Some(state) = self.homes.stores.get_mut(&store) else { return 0..0 };
        let first = state.next_member.max(self.meta.stores[&store].next_member());
        let members = first..first.saturating_add(files.len() as MemberId);
        state.next_member = members.end;
        if let Source::Files(Some(night)) = source
            && !state.rounds.is_some_and(|rounds| rounds.is_running(&self.meta))
        {
            state.rounds = Some(Rounds { night, since: self.now, first });
        }
        let lanes = self.meta.lanes_of_keys(store, files, source);
        self.begin_store_job(flow, store, &members.clone().into(), lanes, None);
        members
    }

    /// Notes that a flow makes one batch of these members, in place of some others.
    pub fn begin_merge(&mut self, flow: Flow, store: StoreId, members: &Members, old: &[BatchId]) {
        let lanes = self.meta.stores[&store].lanes_of(members);
        self.begin_store_job(flow, store, members, lanes, None);
        self.note_replaced(flow, store, |batch| old.contains(&batch.id()));
    }

    /// Notes that a flow makes a batch of these files out of these members, and returns the first new member.
    pub fn begin_carve(
        &mut self,
        flow: Flow,
        store: StoreId,
        files: &[MemberKey],
        originals: &Members,
    ) -> MemberId {
        let first = self.begin_append(flow, store, files, Source::Members(originals, None)).start;
        self.note_replaced(flow, store, |batch| batch.members.intersects(originals));
        first
    }

    fn note_replaced(&mut self, flow: Flow, store: StoreId, is_replaced: impl Fn(&Batch) -> bool) {
        let batches = self.meta.stores[&store].batches().iter();
        let replaced = batches.filter(|batch| is_replaced(batch)).cloned().collect();
        self.homes.jobs.entry(flow).and_modify(|job| job.replaced = replaced);
    }

    /// The blobs whose place this part of a merge or a carve is to take.
    pub(super) fn blobs_replaced_by(&self, part: BlobId) -> impl Iterator<Item = BlobId> {
        let jobs = self.homes.jobs.values();
        let found = jobs.filter_map(move |job| Some((job, *job.ranges.get(&part)? as usize)));
        found.flat_map(|(job, range)| job.replaced.iter().map(move |old| old.blobs[range].blob))
    }

    /// Whether the store for which this part is made has something to erase.
    pub(super) fn holds_up_an_erasure(&self, part: BlobId) -> bool {
        let job = self.homes.jobs.values().find(|job| job.ranges.contains_key(&part));
        job.and_then(|job| self.meta.stores.get(&job.store)).is_some_and(|store| {
            store.has_to_erase()
                || store.batches().iter().any(|batch| store.has_erased_records(&batch.blobs))
        })
    }

    /// Notes that a flow makes the summaries of these members. Those of a `night` may name a withdrawn sample as a change.
    pub fn begin_version(
        &mut self,
        flow: Flow,
        store: StoreId,
        members: &Members,
        night: Option<JobId>,
        names_withdrawn: bool,
    ) {
        let lanes = match night {
            Some(job) => self.meta.lanes_of(job).cloned(),
            None => self.meta.stores[&store].lanes_of(members),
        };
        self.begin_store_job(flow, store, members, lanes, night.filter(|_| names_withdrawn));
    }

    fn begin_store_job(
        &mut self,
        flow: Flow,
        store: StoreId,
        members: &Members,
        lanes: Option<Lanes>,
        night: Option<JobId>,
    ) {
        self.homes.jobs.entry(flow).or_insert_with(|| StoreJob::on(store));
        let ranges = self.meta.stores.get(&store).map_or(1, |store| store.range_count());
        let maker = Maker::Step { store, members: members.clone(), night };
        self.begin_parts(flow, IDS_PER_RANGE * u64::from(ranges), lanes, maker);
    }

    /// The id for a blob that a flow is about to make of a partition, unless it must wait for the log.
    pub fn new_part_id(&mut self, flow: Flow, partition: Partition) -> Option<BlobId> {
        let blob = self.next_part_id(flow)?;
        if let Some(job) = self.homes.jobs.get_mut(&flow) {
            job.ranges.insert(blob, partition);
        }
        Some(blob)
    }

    /// The range for which a flow has made a blob, if it works on a store.
    pub(in crate::cluster) fn range_of_part(&self, flow: Flow, blob: BlobId) -> Option<RangeId> {
        let job = self.homes.jobs.get(&flow)?;
        Some(RangeId { store: job.store, range: *job.ranges.get(&blob)? })
    }

    pub(in crate::cluster) fn end_store_job(&mut self, flow: Flow) {
        self.homes.jobs.remove(&flow);
    }

    /// Whether a worker lacks only the batches of a night that has yet to commit. Their third copies would take a
    /// third of the switch from its rounds, and then keep the copies of its sums from the homes' ports.
    pub(super) fn lacks_only_rounds(&self, id: RangeId, worker: NodeId) -> bool {
        let Some(state) = self.homes.stores.get(&id.store) else { return false };
        state.rounds.is_some_and(|rounds| {
            let own = state.layers.iter().filter(|layer| {
                layer.members().iter().next().is_some_and(|member| member >= rounds.first)
            });
            let blobs = own.filter_map(|layer| layer.blob(id.range));
            let lacking = blobs.filter(|part| !self.replicas.is_held_by(part.blob, worker));
            rounds.is_running(&self.meta)
                && self.now - rounds.since < MAX_WAIT_FOR_ROUNDS
                && self.lacks(id, worker) <= lacking.count()
        })
    }

    pub(super) fn has_job_on(&self, store: StoreId) -> bool {
        self.homes.jobs.values().any(|job| job.store == store)
    }
}
