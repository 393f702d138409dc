//! Gives out the ids and the [labels](BlobLabel) of new blobs, and sees to it that each copy gets its label.
//!
//! No part is made until the log has its label, so every later leader knows whose it is. A worker is told a label before
//! the first order that may leave such a blob on its disk, and lists its labels whenever it joins.

use super::Cluster;
use rustc_hash::FxHashMap;
use sluice_catalog::Change;
use sluice_catalog::blobs::{BlobChange, Maker};
use sluice_protocol::{
    BlobId, BlobLabel, End, FromLeader, IdMap, Item, JobId, LabelledIds, Lanes, OwnerId, Prepare,
    Time, TransferOrder,
};
use sluice_slots::{Flow, NodeId};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// A job that needs more ids gets a further label.
const IDS_OF_A_JOB: u64 = 1 << 14;

/// A worker remembers for a day a label that no blob has yet.
const REPEAT_EVERY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Labels {
    makers: FxHashMap<Flow, Making>,
    /// What each worker had when it last joined.
    listed: FxHashMap<NodeId, IdMap<Arc<BlobLabel>>>,
    /// Those that this leader has told any worker. The catalog drops the lanes of a blob that it gives up.
    given: IdMap<Arc<BlobLabel>>,
    /// The ids whose labels each worker has been told in its session, and since this time.
    told: FxHashMap<NodeId, IdMap<()>>,
    told_since: Time,
}

struct Making {
    maker: Maker,
    lanes: Option<Lanes>,
    /// How many ids it is given at a time.
    count: u64,
    unused_ids: Range<u64>,
}

impl Labels {
    /// What a worker's copy of a blob says of itself.
    pub fn of(&self, blob: BlobId, worker: NodeId) -> Option<&Arc<BlobLabel>> {
        let listed = self.listed.get(&worker).and_then(|labels| labels.get(blob));
        listed.or_else(|| self.given.get(blob))
    }

    pub fn note_inventory(&mut self, worker: NodeId, labels: &[LabelledIds]) {
        let mut listed = IdMap::default();
        for LabelledIds { ids, label } in labels {
            listed.set(ids.clone(), label.clone());
        }
        self.listed.insert(worker, listed);
        self.told.remove(&worker);
    }

    pub fn end_flow(&mut self, flow: Flow) {
        self.makers.remove(&flow);
    }

    /// Forgets the labels of which no blob can be left, as `is_gone` says.
    pub fn prune(&mut self, is_gone: impl Fn(Range<u64>) -> bool) {
        self.given.retain(|ids, _| !is_gone(ids));
    }
}

impl Cluster {
    /// Proposes a label for so many new ids.
    pub(super) fn begin_blobs(
        &mut self,
        count: u64,
        lanes: Option<Lanes>,
        maker: Maker,
    ) -> Range<u64> {
        self.begin_blobs_of(false, count, lanes, maker)
    }

    fn begin_blobs_of(
        &mut self,
        is_cache: bool,
        count: u64,
        lanes: Option<Lanes>,
        maker: Maker,
    ) -> Range<u64> {
        let first = self.term.fresh_ids(count);
        let owner = OwnerId((self.policies.entropy)() ^ u128::from(first));
        let ids = first..first + count;
        let owner = if is_cache { owner.of_cache() } else { owner };
        let label = Arc::new(BlobLabel { owner, lanes });
        self.labels.given.set(ids.clone(), label.clone());
        self.propose(Change::Blobs(BlobChange::Begin { ids: ids.clone(), label, maker }), None);
        ids
    }

    /// Notes that a flow will make parts of these lanes, so many of which it may try at first.
    pub(super) fn begin_parts(
        &mut self,
        flow: Flow,
        count: u64,
        lanes: Option<Lanes>,
        maker: Maker,
    ) {
        let unused_ids =
            self.begin_blobs_of(self.makes_a_cache(flow), count, lanes.clone(), maker.clone());
        self.labels.makers.insert(flow, Making { maker, lanes, count, unused_ids });
    }

    /// The same for a job without a store, once all of its input is known.
    pub fn begin_parts_of(&mut self, job: JobId) {
        let lanes = self.meta.lanes_of(job).cloned().unwrap_or_default();
        self.begin_parts(Flow::Job(job), IDS_OF_A_JOB, Some(lanes), Maker::Job(job));
    }

    /// The id for a job's next part, unless that must wait for the log.
    pub(super) fn next_part_id(&mut self, flow: Flow) -> Option<BlobId> {
        match (self.labels.makers.get(&flow), flow) {
            (None, Flow::Job(job)) => self.begin_parts_of(job),
            (Some(making), _) if making.unused_ids.is_empty() => {
                self.begin_parts(flow, making.count, making.lanes.clone(), making.maker.clone())
            }
            _ => {}
        }
        let unused_ids = &mut self.labels.makers.get_mut(&flow)?.unused_ids;
        self.meta.owner_of(BlobId(unused_ids.start))?;
        unused_ids.next().map(BlobId)
    }

    /// Tells a worker the labels of the blobs that this order may leave on its disk.
    pub(super) fn tell_labels(&mut self, worker: NodeId, order: &FromLeader) {
        match order {
            FromLeader::Reduce(_, task) => self.tell_label(worker, task.blob),
            FromLeader::Transfer(TransferOrder::Prepare(Prepare {
                end: End::Receiver,
                items,
                ..
            })) if self.workers.is_worker(worker) => {
                items.iter().filter_map(Item::blob).for_each(|blob| self.tell_label(worker, blob))
            }
            _ => {}
        }
    }

    fn tell_label(&mut self, worker: NodeId, blob: BlobId) {
        let labels = &mut self.labels;
        if self.now - labels.told_since > REPEAT_EVERY {
            labels.told.clear();
            labels.told_since = self.now;
        }
        if labels.given.get(blob).is_none()
            && let Some(LabelledIds { ids, label }) = self.meta.label_of(blob)
        {
            labels.given.set(ids, label);
        }
        let Some((ids, label)) = labels.given.find(blob) else { return };
        // The worker is about to put away any blob of a clone's that has this id.
        if let Some(listed) = labels.listed.get_mut(&worker)
            && listed.get(blob).is_some_and(|listed| listed.owner != label.owner)
        {
            listed.update(blob.0..blob.0 + 1, |_| None);
        }
        let told = labels.told.entry(worker).or_default();
        if told.get(blob).is_none() {
            told.set(ids.clone(), ());
            let label = label.clone();
            self.send(worker, FromLeader::Label(LabelledIds { ids, label }));
        }
    }
}
