//! Sends a job's attachments to its workers. These are files that every task needs and that are too
//! large for the control port, as in Hadoop's distributed cache.
//!
//! Each is [broadcast](super::broadcast) to the workers that want it. An [`Attachment`] is wanted
//! at once, by every worker that may get a task. An [`OnDemand`] file is large, and most workers
//! have it already, so it is wanted only where a task has found it missing. If the cluster has no
//! living copy of it either, the job's status asks the client to upload one.
//!
//! When the job ends, repair deletes the surplus copies. The data set is removed once neither a job
//! nor a job's output refers to it.
//!
//! Nothing here needs recovery. Workers list their blobs when they join, so a new leader finds the
//! copies that an earlier one made, and a worker that still lacks a file fails another task.

use super::broadcast::Broadcast;
use crate::cluster::Cluster;
use crate::tuning::*;
use sluice_protocol::*;
use sluice_slots::{Flow, NodeId, Outcome, Route};
use std::collections::{BTreeMap, BTreeSet};

/// The attachments of all jobs, by the names of their data sets.
#[derive(Default)]
pub(crate) struct Attachments {
    /// Jobs that need the same file share one delivery, so a worker is sent it once.
    deliveries: BTreeMap<String, Delivery>,
    /// Those that nothing refers to, and since when.
    unused: BTreeMap<String, Time>,
}

/// A file on its way to workers.
struct Delivery {
    /// The job whose flow carries the transfers. The delivery ends with it.
    job: JobId,
    /// The items of the broadcast, in its order.
    blobs: Vec<BlobId>,
    broadcast: Broadcast,
}

/// The jobs that want a file, and the workers that they want it on.
type Demand = (Vec<JobId>, BTreeSet<NodeId>);

impl Attachments {
    /// Sends each running job's files to the workers that want them. Returns the jobs that are held
    /// up, and why.
    pub fn deliver(
        &mut self,
        cluster: &mut Cluster,
        is_mapping: impl Fn(JobId) -> bool,
    ) -> Vec<(JobId, String)> {
        self.deliveries.retain(|_, delivery| cluster.table().is_open(Flow::Job(delivery.job)));
        let mut stalls = Vec::new();
        for (dataset, (jobs, workers)) in demands(cluster, is_mapping) {
            let is_on_demand = dataset.starts_with(OnDemand::DATASET_PREFIX);
            let needs_upload = is_on_demand && cluster.needs_upload(&dataset);
            if needs_upload {
                let name = workers.first().map_or("", |id| &cluster.workers()[*id].name);
                let reason = |job| {
                    format!(
                        "waiting for the upload of a file that {name} lacks; `sluice wait {job}` \
                         sends it from the machine that submitted the job"
                    )
                };
                stalls.extend(jobs.iter().map(|&job| (job, reason(job))));
            }
            let Some((bytes, blocks)) = cluster.meta().attached(&dataset) else { continue };
            let new = || Delivery::new(jobs[0], bytes, blocks);
            let delivery = self.deliveries.entry(dataset).or_insert_with(new);
            if !delivery.blobs.iter().eq(blocks.iter().map(|block| &block.blob)) {
                // The file has been uploaded again.
                *delivery = new();
            }
            for id in cluster.workers().ids() {
                delivery.broadcast.set_wants(id, workers.contains(&id));
            }
            delivery.advance(cluster);
            if !needs_upload
                && cluster.is_settled()
                && delivery.broadcast.unavailable(|_| true).next().is_some()
            {
                let reason = "waiting for a worker that holds the job's attachments";
                stalls.extend(jobs.into_iter().map(|job| (job, reason.into())));
            }
        }
        cluster.pin(self.deliveries.values().flat_map(|it| it.blobs.iter().copied()));
        stalls
    }

    /// Takes in what became of a transfer. The replicas must know of it already.
    pub fn moved(&mut self, cluster: &mut Cluster, route: Route, items: &[Item], end: &Outcome) {
        if route.purpose != Purpose::Broadcast {
            return;
        }
        for delivery in self.deliveries.values_mut().filter(|it| it.is_carried_by(route, items)) {
            delivery.broadcast.moved(route.from.node, route.to.node, items, end);
            if *end == Outcome::Stored {
                delivery.advance(cluster);
            }
        }
    }

    /// Proposes to remove the attachments that have been unused for long enough.
    pub fn expire(&mut self, cluster: &mut Cluster) {
        let earlier = std::mem::take(&mut self.unused);
        for name in cluster.meta().unused_attachments() {
            let since = earlier.get(&name).copied().unwrap_or(cluster.now());
            if cluster.now() - since > UNUSED_ATTACHMENT_TIMEOUT {
                cluster.propose(sluice_catalog::Change::Expire(name), None);
            } else {
                self.unused.insert(name, since);
            }
        }
    }
}

/// Who wants each file of the running jobs, whether or not they hold it yet.
fn demands(cluster: &Cluster, is_mapping: impl Fn(JobId) -> bool) -> BTreeMap<String, Demand> {
    let mut demands = BTreeMap::<String, Demand>::new();
    let mut want = |dataset: &str, job, workers: &mut dyn Iterator<Item = NodeId>| {
        let demand = demands.entry(dataset.into()).or_default();
        demand.0.push(job);
        demand.1.extend(workers);
    };
    for (&job, spec) in cluster.open_jobs() {
        for Attachment { dataset, .. } in &spec.program.attachments {
            // Any worker may be asked to map. After that, further copies would only take slots from
            // the job's own transfers, unless they go to reducers, or the commit needs them.
            let is_for_all = is_mapping(job) || !cluster.are_attachments_durable(spec);
            let workers =
                cluster.workers().iter().filter(|(_, it)| is_for_all || it.partitions > 0);
            want(dataset, job, &mut workers.map(|(id, _)| id));
        }
    }
    for (dataset, job, workers) in cluster.missing_files() {
        want(dataset, job, &mut workers.iter().copied());
    }
    demands
}

impl Delivery {
    fn new(job: JobId, file_bytes: u64, blocks: &[Block]) -> Delivery {
        let item = |block: &Block| {
            let bytes = block.extents(file_bytes).iter().map(|it| it.end - it.start).sum();
            (block.blob, Item::Blob { blob: block.blob, bytes, hash: block.hash })
        };
        let (blobs, items) = blocks.iter().map(item).unzip();
        Delivery { job, blobs, broadcast: Broadcast::new(items) }
    }

    fn is_carried_by(&self, route: Route, items: &[Item]) -> bool {
        let is_ours =
            |it: &Item| matches!(it, Item::Blob { blob, .. } if self.blobs.contains(blob));
        route.flow == Flow::Job(self.job) && items.iter().any(is_ours)
    }

    fn advance(&mut self, cluster: &mut Cluster) {
        for (id, worker) in cluster.workers().iter() {
            if !worker.up {
                self.broadcast.worker_left(id);
                continue;
            }
            for (item, blob) in self.blobs.iter().enumerate() {
                self.broadcast.set_holds(id, item, cluster.replicas().is_held_by(*blob, id));
            }
        }
        self.broadcast.advance(cluster, Flow::Job(self.job));
    }
}
