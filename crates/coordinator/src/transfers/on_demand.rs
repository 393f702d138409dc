//! Sends a job's [`OnDemand`] files to the workers that turn out to lack them.
//!
//! Such a file is large, and most workers usually have it, so nothing is sent in advance. A task
//! that cannot find the file fails with [`Failure::LacksFile`], and its worker is given no more of
//! that job's tasks for now. If the cluster has no copy either, the job's status asks its client to
//! upload one. The copy is then [broadcast](crate::transfers::broadcast) to the waiting workers, and each is
//! told once it holds all the blocks.
//!
//! Nothing here needs recovery. Under a new leader, a worker that still lacks the file fails
//! another task.

use crate::cluster::Cluster;
use crate::job::Jobs;
use crate::meta::MetaState;
use crate::network::{Flow, NodeId, Outcome, Route};
use crate::transfers::attachments::Delivery;
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// The files that some worker is waiting for, by the names of their data sets.
#[derive(Default)]
pub(crate) struct Demands(BTreeMap<String, Demand>);

/// Jobs that need the same file share one demand, so a worker is sent the file once.
struct Demand {
    workers: BTreeSet<NodeId>,
    /// The job whose flow carries the transfers.
    job: JobId,
    /// `None` until the file has been uploaded.
    delivery: Option<Delivery>,
}

impl Demands {
    pub fn is_waiting(&self, worker: NodeId, file: &OnDemand) -> bool {
        self.0.get(&file.dataset).is_some_and(|demand| demand.workers.contains(&worker))
    }

    /// The blobs that are being spread.
    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.0.values().filter_map(|demand| demand.delivery.as_ref()).flat_map(Delivery::blobs)
    }

    /// Takes in what became of a transfer. The next one begins at the next tick.
    pub fn moved(&mut self, route: Route, items: &[Item], end: &Outcome) {
        let ours = |it: &&mut Demand| route.flow == Flow::Job(it.job);
        for delivery in self.0.values_mut().filter(ours).filter_map(|it| it.delivery.as_mut()) {
            delivery.broadcast.moved(route.from.node, route.to.node, items, end);
        }
    }
}

impl Cluster {
    /// Notes that a task of `job` did not find the file with this hash on `worker`.
    pub(crate) fn demand(&mut self, job: JobId, worker: NodeId, hash: ContentHash) {
        let files = self.meta.jobs.get(&job).map_or(&[][..], |it| &it.spec.program.on_demand);
        if let Some(file) = files.iter().find(|file| file.hash == hash) {
            let new = || Demand { workers: BTreeSet::new(), job, delivery: None };
            self.demands.0.entry(file.dataset.clone()).or_insert_with(new).workers.insert(worker);
        }
    }

    /// The files of a program that a worker is waiting for, and that only its client can supply.
    pub(crate) fn wanted_from_client(&self, program: &Program) -> Vec<OnDemand> {
        let is_wanted = |file: &&OnDemand| {
            self.demands.0.contains_key(&file.dataset) && self.meta.stored(&file.dataset).is_none()
        };
        program.on_demand.iter().filter(is_wanted).cloned().collect()
    }

    /// Moves every demand on. Call it on each tick.
    pub(crate) fn meet_demands(&mut self, jobs: &mut Jobs) {
        let (mut demands, mut stalls) = (std::mem::take(&mut self.demands), Vec::new());
        for (dataset, demand) in &mut demands.0 {
            let waiting = demand.workers.len();
            // When its job ends, the workers are released, and other jobs ask again.
            let is_running = self.table.is_open(Flow::Job(demand.job));
            demand.workers.retain(|worker| is_running && self.workers[*worker].up);
            stalls.extend(self.meet(dataset, demand).map(|reason| (demand.job, reason)));
            if demand.workers.len() < waiting {
                jobs.reconsider();
            }
        }
        demands.0.retain(|_, demand| !demand.workers.is_empty());
        self.demands = demands;
        for (job, reason) in stalls {
            jobs.with(self, job, |job, cluster| job.stall(cluster, reason));
        }
    }

    /// Releases the workers that have the file, and sends it to the others. Returns what prevents
    /// that, if anything does.
    fn meet(&mut self, dataset: &str, demand: &mut Demand) -> Option<String> {
        let Demand { workers, job, delivery } = demand;
        let name = &self.workers[*workers.first()?].name;
        let Some((bytes, blocks)) = self.meta.stored(dataset) else {
            return Some(format!(
                "waiting for the upload of a file that {name} lacks; `sluice wait {job}` sends it \
                 from the machine that submitted the job"
            ));
        };
        let file = Attached { dataset: dataset.into(), bytes, blocks: blocks.to_vec() };
        let delivery = delivery.get_or_insert_with(|| {
            self.replicas.pinned.extend(file.blocks.iter().map(|block| block.blob));
            Delivery::new(file.blocks.iter().map(|block| (block, bytes)))
        });
        for worker in self.workers.ids() {
            let has_all = || delivery.blobs().all(|blob| self.replicas.is_held_by(blob, worker));
            if workers.contains(&worker) && has_all() {
                workers.remove(&worker);
                self.send(worker, FromLeader::Attach(file.clone()));
            }
            delivery.broadcast.set_wants(worker, workers.contains(&worker));
        }
        delivery.advance(self, *job);
        let is_lost =
            self.is_settled() && delivery.broadcast.unavailable(|_| true).next().is_some();
        is_lost.then(|| "waiting for a worker that holds the job's attachments".into())
    }
}

impl MetaState {
    /// The length and the blocks of the file in an on-demand data set.
    fn stored(&self, dataset: &str) -> Option<(u64, &[Block])> {
        match &self.datasets.get(dataset)?.dataset.files[..] {
            [DataFile { bytes, location: Location::Blocks(blocks), .. }] => Some((*bytes, blocks)),
            _ => None,
        }
    }
}

/// An on-demand data set is named for its owner and its content. Nobody may store anything else
/// under such a name, which would keep its owner's jobs from getting their file.
pub(crate) fn check_name(name: &str, user: &str, files: &[UploadFile]) -> Result<(), Refusal> {
    match files {
        _ if !name.starts_with(OnDemand::DATASET_PREFIX) => Ok(()),
        [file] if OnDemand::dataset_of(user, file.hash) == name => Ok(()),
        _ => Err(Refusal::forbidden("this is not the file that a job of yours asked for")),
    }
}

#[cfg(test)]
#[test]
fn only_its_owner_can_fill_an_on_demand_data_set_and_only_with_its_file() {
    let file = |content: &[u8]| {
        let hash = ContentHash::of(content);
        [UploadFile { name: "file".into(), bytes: 1, hash, block_hashes: vec![hash] }]
    };
    let name = OnDemand::dataset_of("ada", ContentHash::of(b"genome"));
    assert!(check_name(&name, "ada", &file(b"genome")).is_ok());
    assert!(check_name(&name, "ada", &file(b"poison")).is_err());
    assert!(check_name(&name, "eve", &file(b"genome")).is_err());
}
