//! Connects the slot table to the rest of the leader. The table's orders go to the nodes, and each
//! transfer's outcome goes to whoever asked for it.

use super::Leader;
use crate::cluster::workers::Reach;
use crate::cluster::{Cluster, RequestId};
use crate::network::{Action, Flow, NodeId, Outcome, Route};
use crate::transfers::loans::Loans;
use sluice_protocol::*;

impl Leader {
    /// Carries out the actions of the table, and lets it fill its slots, until it has none left.
    pub(super) fn run_table(&mut self) {
        loop {
            let cluster = &mut self.cluster;
            let action = cluster.table.poll().or_else(|| {
                cluster.table.fill(cluster.now);
                cluster.table.poll()
            });
            match action {
                None => return,
                Some(Action::Prepare {
                    id,
                    route: Route { flow: Flow::Loans(client), .. },
                    items,
                    ..
                }) => Loans::tell(cluster, client, &items, Loan::Prepared(id)),
                Some(Action::Prepare { id, route, items, behind }) => {
                    cluster.prepare_transfer(id, route, items, behind)
                }
                Some(Action::Grant(transfer, route, until)) => {
                    cluster.grant(transfer, route, until)
                }
                Some(Action::Abort(transfer, route)) => {
                    for node in route.nodes() {
                        cluster.send(node, FromLeader::Transfer(TransferOrder::Abort(transfer)));
                    }
                    if route
                        .nodes()
                        .all(|node| cluster.workers.is_worker(node) && cluster.workers[node].up)
                    {
                        route.nodes().for_each(|worker| self.reachability.suspect(worker));
                    }
                }
                Some(Action::Report(route, items, outcome)) => self.moved(route, &items, &outcome),
            }
        }
    }

    /// Withdraws the transfers of workers that turn out to be unreachable, because each try would
    /// hold the port of a healthy worker.
    pub(super) fn avoid_unreachable_workers(&mut self) {
        for worker in self.reachability.tick(&mut self.cluster) {
            let cluster = &mut self.cluster;
            if cluster.workers[worker].reach != Reach::FULL {
                cluster.table.node_left(cluster.now, worker);
                self.run_table();
            }
            self.jobs.reconsider();
        }
    }

    pub(super) fn deliver_attachments(&mut self) {
        let Leader { cluster, jobs, attachments, .. } = self;
        if cluster.end_waits_for_files() {
            jobs.reconsider();
        }
        for (job, reason) in attachments.deliver(cluster, |job| jobs.is_mapping(job)) {
            jobs.with(cluster, job, |job, cluster| job.stall(cluster, reason));
        }
    }

    fn moved(&mut self, route: Route, items: &[Item], outcome: &Outcome) {
        let (from, to) = (route.from.node, route.to.node);
        let is_worker = |node| self.cluster.workers.is_worker(node);
        let (from_worker, to_worker) = (is_worker(from), is_worker(to));
        let has_slow_port = |node: NodeId| self.cluster.workers[node].slow_port_rate().is_some();
        match outcome {
            // Transfers time out on a slow port too. Its reachability probe tells if it is dead.
            Outcome::Unreachable
                if from_worker && to_worker && (has_slow_port(from) || has_slow_port(to)) => {}
            Outcome::Stored => {
                self.transfers += 1;
                *self.transferred_bytes.entry(route.purpose).or_default() +=
                    items.iter().map(Item::bytes).sum::<u64>();
            }
            Outcome::Unreachable if from_worker && to_worker && from != to => {
                self.cluster.workers.note_cut_off(self.cluster.now, from, to);
                self.jobs.reconsider();
            }
            Outcome::Failed(node, failure) if is_worker(*node) => {
                self.handle_worker_failure(*node, failure)
            }
            _ => {}
        }
        let cluster = &mut self.cluster;
        if to_worker {
            note_copies(cluster, to, items, outcome);
        }
        self.attachments.moved(cluster, route, items, outcome);
        match route.flow {
            Flow::Job(job) => self
                .jobs
                .with(cluster, job, |job, cluster| job.moved(cluster, route, items, outcome)),
            Flow::Loans(client) => self.loans.ended(cluster, client, items, outcome),
            Flow::Repair => self.repair.advance(cluster),
            Flow::Request(node, number) => {
                self.operation_moved(RequestId(node, number), route, items, outcome)
            }
        }
    }
}

/// Notes what became of the blobs that were on their way to a worker.
fn note_copies(cluster: &mut Cluster, worker: NodeId, items: &[Item], outcome: &Outcome) {
    for item in items {
        if let Item::Blob { blob, .. } | Item::Upload { blob, .. } = item {
            cluster.replicas.copy_ended(*blob, worker);
            if *outcome == Outcome::Stored {
                cluster.replicas.add(*blob, worker);
            }
        }
    }
}
