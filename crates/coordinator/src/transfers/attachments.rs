//! A job's attachments: files that every task needs and that are too large for the control port,
//! like Hadoop's distributed cache.
//!
//! The client uploads each as a hidden data set of one block, so it is on two machines and is
//! repaired like any other, and only its name enters the log. While the job runs, the blob is
//! [broadcast](crate::transfers::broadcast) to the workers, and a worker is given no task until
//! [`Cluster::has_attachments`]. When the job ends, repair deletes the surplus copies. The data set
//! is removed once neither a job nor a job's output refers to it.
//!
//! Nothing here needs recovery. Workers list their blobs when they join, so a new leader finds the
//! copies that an earlier one made.

use crate::cluster::Cluster;
use crate::job::Jobs;
use crate::meta::output_name;
use crate::meta::{Change, MetaState};
use crate::network::{Flow, NodeId, Outcome, Route};
use crate::transfers::broadcast::Broadcast;
use sluice_protocol::*;
use std::collections::BTreeMap;
use std::time::Duration;

/// How long an attachment that nothing refers to is kept. Its client is probably about to submit.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(30);

/// The attachments of all jobs.
#[derive(Default)]
pub(crate) struct Attachments {
    /// For each unfinished job that has attachments.
    deliveries: BTreeMap<JobId, Delivery>,
    /// The attachments that nothing refers to, and since when.
    unused: BTreeMap<String, Time>,
}

/// Some blocks on their way to workers.
pub(crate) struct Delivery {
    /// The items of the broadcast, in its order.
    blobs: Vec<BlobId>,
    pub broadcast: Broadcast,
}

impl Attachments {
    /// Takes up the metadata's unfinished jobs and forgets the others. Call it when those change.
    pub fn follow_jobs(&mut self, cluster: &mut Cluster) {
        let jobs = &cluster.meta.jobs;
        self.deliveries.retain(|job, _| jobs.get(job).is_some_and(|record| record.end.is_none()));
        for (job, record) in jobs {
            if record.end.is_none() && !record.spec.program.attachments.is_empty() {
                let whole = blocks(&record.spec.program).map(|block| (block, block.range.end));
                self.deliveries.entry(*job).or_insert_with(|| Delivery::new(whole));
            }
        }
        let attached = self.deliveries.values().flat_map(Delivery::blobs);
        cluster.replicas.pinned = attached.chain(cluster.demands.blobs()).collect();
    }

    /// Sends the attachments of each running job to workers that lack them.
    pub fn deliver(&mut self, cluster: &mut Cluster, jobs: &mut Jobs) {
        for (&job, delivery) in &mut self.deliveries {
            // Any worker may be asked to map. After that, further copies would only take slots from
            // the job's own transfers, unless they go to reducers.
            let is_mapping = jobs.is_mapping(job);
            for (id, worker) in cluster.workers.iter() {
                delivery.broadcast.set_wants(id, is_mapping || worker.partitions > 0);
            }
            delivery.advance(cluster, job);
            if cluster.is_settled() && delivery.broadcast.unavailable(|_| true).next().is_some() {
                let what = "waiting for a worker that holds the job's attachments";
                jobs.with(cluster, job, |job, cluster| job.stall(cluster, what.into()));
            }
        }
    }

    /// Takes in what became of a transfer. The replicas must know of it already.
    pub fn moved(&mut self, cluster: &mut Cluster, route: Route, items: &[Item], end: &Outcome) {
        if route.purpose == Purpose::Broadcast {
            cluster.demands.moved(route, items, end);
        }
        if let (Flow::Job(job), Purpose::Broadcast) = (route.flow, route.purpose)
            && let Some(delivery) = self.deliveries.get_mut(&job)
        {
            delivery.broadcast.moved(route.from.node, route.to.node, items, end);
            if *end == Outcome::Stored {
                delivery.advance(cluster, job);
            }
        }
    }

    /// Proposes to remove the attachments that have been unused for long enough.
    pub fn expire(&mut self, cluster: &mut Cluster) {
        let earlier = std::mem::take(&mut self.unused);
        for name in cluster.meta.unused_attachments() {
            let since = earlier.get(&name).copied().unwrap_or(cluster.now);
            if cluster.now - since > UNUSED_TIMEOUT {
                cluster.propose(Change::Remove(name), None);
            } else {
                self.unused.insert(name, since);
            }
        }
    }
}

impl Delivery {
    /// Each block comes with the length of its file.
    pub fn new<'b>(blocks: impl Iterator<Item = (&'b Block, u64)>) -> Delivery {
        let item = |(block, file_bytes): (&Block, u64)| {
            let bytes = block.extents(file_bytes).iter().map(|it| it.end - it.start).sum();
            (block.blob, Item::Blob { blob: block.blob, bytes, hash: block.hash })
        };
        let (blobs, items) = blocks.map(item).unzip();
        Delivery { blobs, broadcast: Broadcast::new(items) }
    }

    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.blobs.iter().copied()
    }

    pub fn advance(&mut self, cluster: &mut Cluster, job: JobId) {
        for (id, worker) in cluster.workers.iter() {
            if !worker.up {
                self.broadcast.worker_left(id);
                continue;
            }
            for (item, blob) in self.blobs.iter().enumerate() {
                self.broadcast.set_holds(id, item, cluster.replicas.is_held_by(*blob, id));
            }
        }
        // The flow of a job that is still queued is not open.
        if cluster.table.is_open(Flow::Job(job)) {
            self.broadcast.advance(cluster, Flow::Job(job));
        }
    }
}

impl Cluster {
    /// Whether a worker has all that it needs to run a program's code.
    pub fn has_attachments(&self, worker: NodeId, program: &Program) -> bool {
        blocks(program).all(|block| self.replicas.is_held_by(block.blob, worker))
            && !program.on_demand.iter().any(|file| self.demands.is_waiting(worker, file))
    }
}

impl MetaState {
    /// The block that holds an attachment, if it was uploaded as one.
    pub(crate) fn attachment_block(&self, attachment: &Attachment) -> Result<&Block, Refusal> {
        let Attachment { name, dataset, .. } = attachment;
        let entry = self.datasets.get(dataset).filter(|_| Attachment::is_dataset(dataset));
        let entry = entry.ok_or_else(|| {
            Refusal::not_found(format!("the attachment `{name}` is not stored; submit again"))
        })?;
        match &entry.dataset.files[..] {
            [DataFile { bytes, location: Location::Blocks(blocks), .. }]
                if blocks.len() == 1 && *bytes <= Attachment::MAX_BYTES =>
            {
                Ok(&blocks[0])
            }
            _ => Err(Refusal::invalid(format!(
                "the attachment `{name}` must be one file in one block, of {} at most",
                units::show_bytes(Attachment::MAX_BYTES)
            ))),
        }
    }

    fn unused_attachments(&self) -> Vec<String> {
        let mut names =
            Vec::from_iter(self.datasets.keys().filter(|it| Attachment::is_dataset(it)));
        if !names.is_empty() {
            let used = self.attachments_in_use();
            names.retain(|name| !used.contains_key(name.as_str()));
        }
        names.into_iter().cloned().collect()
    }

    /// The data sets of the attachments that an unfinished job or a kept output needs, each with
    /// such a job.
    pub(crate) fn attachments_in_use(&self) -> BTreeMap<&str, JobId> {
        let mut used = BTreeMap::new();
        for (&job, record) in &self.jobs {
            let Program { attachments, on_demand, .. } = &record.spec.program;
            if attachments.len() + on_demand.len() > 0
                && (record.end.is_none() || self.datasets.contains_key(&output_name(job)))
            {
                used.extend(attachments.iter().map(|it| (it.dataset.as_str(), job)));
                used.extend(on_demand.iter().map(|it| (it.dataset.as_str(), job)));
            }
        }
        used
    }
}

fn blocks(program: &Program) -> impl Iterator<Item = &Block> {
    program.attachments.iter().filter_map(|attachment| attachment.block.as_ref())
}
