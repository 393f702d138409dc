//! Passes each transfer's outcome to whoever asked for it.

use super::Leader;
use crate::cluster::{Moved, RequestId};
use sluice_protocol::Item;
use sluice_slots::{Flow, Outcome};

impl Leader {
    /// Lets the slot table act until it has nothing left to do.
    pub(super) fn run_transfers(&mut self) {
        while let Some(moved) = self.cluster.next_moved() {
            self.moved(moved);
        }
    }

    /// Handles the transfers' timeouts, and what they have shown about the workers' reach.
    pub(super) fn check_transfers(&mut self) {
        for worker in self.cluster.check_transfers() {
            if self.cluster.withdraw_if_unreachable(worker) {
                self.run_transfers();
            }
            self.jobs.reconsider();
        }
        if self.cluster.check_links() {
            self.run_transfers();
            self.jobs.reconsider();
        }
    }

    pub(super) fn deliver_attachments(&mut self) {
        let Leader { cluster, jobs, attachments, .. } = self;
        if cluster.review_waits_for_files() {
            jobs.reconsider();
        }
        for (job, reason) in attachments.deliver(cluster, |job| jobs.is_mapping(job)) {
            jobs.with(cluster, job, |job, cluster| job.lacks_attachment(cluster, reason));
        }
    }

    fn moved(&mut self, Moved { route, ref items, ref outcome, is_setback }: Moved) {
        if is_setback {
            self.jobs.reconsider();
        }
        if *outcome == Outcome::Stored {
            self.transfers += 1;
            *self.transferred_bytes.entry(route.purpose).or_default() +=
                items.iter().map(Item::bytes).sum::<u64>();
        }
        let cluster = &mut self.cluster;
        self.attachments.moved(cluster, route, items, outcome);
        match route.flow {
            Flow::Job(job) => self
                .jobs
                .with(cluster, job, |job, cluster| job.moved(cluster, route, items, outcome)),
            Flow::Loans(client) => self.loans.ended(cluster, client, items, outcome),
            Flow::Repair => cluster.advance_repair(),
            Flow::SpareRuns if route.purpose == sluice_protocol::Purpose::ChunkHashes => {
                cluster.chunk_hashes_moved(items.len())
            }
            Flow::SpareRuns => cluster.spare_runs_moved(route, items, outcome),
            Flow::Request(node, number) => {
                self.operation_moved(RequestId(node, number), route, items, outcome)
            }
        }
    }
}
