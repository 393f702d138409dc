//! Has the parts of a running job rendered as they are made, so that little is left to do between
//! its commit and its delivery.
//!
//! A holder renders onto its own disk, and nothing leaves it before an export asks. Nothing depends
//! on this work either: an export renders whatever it does not find. So each part gets one try, and
//! a new leader knows of none until the client asks again.

use crate::cluster::Cluster;
use crate::cluster::replicas::Renderer;
use sluice_protocol::*;
use sluice_slots::{Flow, NodeId};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct RenderAhead {
    /// How each job's parts are to be rendered, and those that wait for a holder's thread.
    jobs: BTreeMap<JobId, (Arc<ExportSetup>, Vec<BlobId>)>,
    /// The tries that each worker is running, by their numbers.
    tries: BTreeMap<NodeId, BTreeMap<u64, Try>>,
}

struct Try {
    blob: BlobId,
    began: Time,
}

impl RenderAhead {
    /// A client waits to deliver this job's output in this format.
    pub fn begin(&mut self, cluster: &Cluster, job: JobId, format: String) {
        let Some(record) = cluster.meta().jobs.get(&job).filter(|it| it.end.is_none()) else {
            return;
        };
        self.jobs.entry(job).or_insert_with(|| {
            let Program { kind, revision, .. } = record.spec.program.clone();
            let setup = ExportSetup { kind, revision, format, ..ExportSetup::default() };
            (Arc::new(setup), cluster.replicas().kept_for(Flow::Job(job)))
        });
    }

    /// A job has a new part.
    pub fn part_made(&mut self, cluster: &mut Cluster, job: JobId, blob: BlobId) {
        let Some((setup, waiting)) = self.jobs.get_mut(&job) else { return };
        if !start(&mut self.tries, cluster, setup, job, blob) {
            waiting.push(blob);
        }
    }

    /// Takes a worker's report, and says whether it was on one of these tries.
    pub fn reported(
        &mut self,
        cluster: &mut Cluster,
        worker: NodeId,
        number: u64,
        result: &Result<Exported, Failure>,
    ) -> bool {
        let Some(Try { blob, began }) =
            self.tries.get_mut(&worker).and_then(|it| it.remove(&number))
        else {
            return false;
        };
        let renderer = Renderer { worker, took: Some(cluster.now() - began) };
        cluster.set_renderer(blob, result.is_ok().then_some(renderer));
        self.advance(cluster);
        true
    }

    /// A worker's tries end with its session.
    pub fn worker_left(&mut self, cluster: &mut Cluster, worker: NodeId) {
        for Try { blob, .. } in self.tries.remove(&worker).unwrap_or_default().into_values() {
            cluster.set_renderer(blob, None);
        }
    }

    /// Starts the parts that have a holder with a thread to spare, and forgets the jobs that have
    /// ended.
    pub fn advance(&mut self, cluster: &mut Cluster) {
        self.jobs.retain(|job, _| cluster.meta().jobs.get(job).is_some_and(|it| it.end.is_none()));
        for (job, (setup, waiting)) in &mut self.jobs {
            waiting.retain(|blob| !start(&mut self.tries, cluster, setup, *job, *blob));
        }
    }
}

/// Orders a part to be rendered. Returns false if it has to wait.
fn start(
    tries: &mut BTreeMap<NodeId, BTreeMap<u64, Try>>,
    cluster: &mut Cluster,
    setup: &Arc<ExportSetup>,
    job: JobId,
    blob: BlobId,
) -> bool {
    let Some(hash) = cluster.replicas().hash_if_kept_for(blob, Flow::Job(job)) else { return true };
    // A part whose copy is computed is reported twice.
    if cluster.replicas().renderer(blob).is_some() {
        return true;
    }
    let (workers, now) = (cluster.workers(), cluster.now());
    let load = |worker: &NodeId| tries.get(worker).map_or(0, BTreeMap::len) as u32;
    let has_room = |it: &NodeId| {
        let worker = &workers[*it];
        worker.up && worker.can_work(now) && !worker.is_sick() && load(it) < worker.threads
    };
    let holders = cluster.replicas().holders(blob).iter().copied();
    let Some(worker) = holders.filter(has_room).min_by_key(load) else { return false };
    let (number, setup, step) = (cluster.fresh_id(), setup.clone(), ExportStep::Render);
    let user = String::new();
    let order =
        ExportOrder { number, setup, step, blob, hash, batches: None, user, answer_room: 0 };
    cluster.send(worker, FromLeader::Export(Box::new(order)));
    cluster.set_renderer(blob, Some(Renderer { worker, took: None }));
    tries.entry(worker).or_default().insert(number, Try { blob, began: now });
    true
}
