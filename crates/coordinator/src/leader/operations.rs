//! The life of an [`Operation`]. However it ends, its transfers are withdrawn, and its client, if
//! still there, is answered once.

use super::Leader;
use crate::cluster::RequestId;
use crate::cluster::quota::cost_of_items;
use crate::data::{Operation, OperationResult, RunningExport, Success};
use crate::tuning::OVERLOADING_LOOK_UPS;
use sluice_catalog::blocks;
use sluice_catalog::limits::size_of;
use sluice_protocol::{Dataset, Export, Exported, Failure, Item, Refusal, Reply};
use sluice_slots::{NodeId, Outcome, Route};
use std::collections::BTreeMap;

impl Leader {
    pub(super) fn start_operation(
        &mut self,
        request_id: RequestId,
        user: &str,
        operation: Operation,
    ) -> Result<Option<Reply>, Refusal> {
        self.cluster.charge(request_id.0, cost_of_items(operation.blocks()));
        self.cluster.open_flow(request_id.flow(), user);
        self.operations.insert(request_id, operation);
        self.cluster.propose_audit(Some(request_id));
        self.advance_operation(request_id);
        Ok(None)
    }

    pub(super) fn operation_moved(
        &mut self,
        request_id: RequestId,
        route: Route,
        items: &[Item],
        outcome: &Outcome,
    ) {
        let Some(operation) = self.operations.get_mut(&request_id) else { return };
        match operation.moved(&mut self.cluster, request_id, route, items, outcome) {
            Err(refusal) => self.finish_operation(request_id, Err(refusal)),
            Ok(()) if *outcome == Outcome::Stored => self.advance_operation(request_id),
            // After a failure the operation waits for the next tick, so that it does not spin.
            Ok(()) => {}
        }
    }

    /// Passes a worker's report to the export that waits for it, if one still does.
    pub(super) fn exported(
        &mut self,
        worker: NodeId,
        number: u64,
        mut result: Result<Exported, Failure>,
    ) {
        let answer_bytes =
            if let Ok(Exported::Answer(answer)) = &result { answer.len() } else { 0 };
        if !self.cluster.settle_answer(worker, number, answer_bytes as u64) {
            result = Err(Failure::Fatal("it sent more without a slot than it may".into()));
        }
        // Other failures are the storage's, and say nothing about the worker's own disk.
        if let Err(lost @ Failure::LostBlob(_)) = &result {
            self.handle_worker_failure(worker, lost);
        }
        if self.render_ahead.reported(&mut self.cluster, worker, number, &result) {
            return;
        }
        if let Some((request_id, export)) = awaiting(&mut self.operations, worker, number) {
            export.reported(&mut self.cluster, request_id, number, result);
            self.advance_operation(request_id);
        }
    }

    pub(super) fn step_advanced(&mut self, worker: NodeId, number: u64) {
        if let Some((_, export)) = awaiting(&mut self.operations, worker, number) {
            export.note_progress(&mut self.cluster, number);
        }
    }

    /// Refuses a user's next look-up if that user's earlier ones are among many that wait for the workers.
    pub(super) fn shed_look_up(&self, user: &str, export: &Export) -> Result<(), Refusal> {
        if export.setup.look_up.is_none() || !export.only_plans() {
            return Ok(());
        }
        let is_held_up = |operation: &Operation| matches!(operation, Operation::Export(other) if other.is_held_up(self.cluster.now()));
        let count = self.operations.values().filter(|operation| is_held_up(operation)).count();
        if count < OVERLOADING_LOOK_UPS || !self.operations_of(user).any(is_held_up) {
            return Ok(());
        }
        Err(Refusal::shed(format!(
            "the workers are behind with {count} questions, some of them yours; ask again when those are answered"
        )))
    }

    pub(super) fn advance_operations(&mut self) {
        let request_ids: Vec<_> = self.operations.keys().copied().collect();
        for request_id in request_ids {
            self.advance_operation(request_id);
        }
    }

    /// A client waits for these before it submits, so they do not wait for the next tick.
    pub(super) fn advance_examinations(&mut self) {
        self.jobs.note_examined();
        let examining = self.operations.iter().filter(|(_, operation)| {
            matches!(
                operation,
                Operation::Sightings(_) | Operation::Undeclared(_) | Operation::Archival(_)
            )
        });
        for request_id in Vec::from_iter(examining.map(|(request_id, _)| *request_id)) {
            self.advance_operation(request_id);
        }
    }

    pub(super) fn end_operations_of(&mut self, client: NodeId) {
        self.planned.remove(&client);
        let request_ids: Vec<_> =
            self.operations.keys().copied().filter(|request_id| request_id.0 == client).collect();
        for request_id in request_ids {
            self.finish_operation(request_id, Err(Refusal::failed("the client left")));
        }
    }

    /// These files are added, or cannot be. That goes for every client that was sending the same
    /// blocks.
    pub(super) fn end_uploads_of(&mut self, dataset: &Dataset, verdict: &Result<(), Refusal>) {
        let mut blobs = blocks(&dataset.files).map(|(_, block)| block.blob);
        let Some(first) = blobs.find_map(|blob| self.cluster.end_upload(blob)) else { return };
        let is_of_it = |operation: &Operation| match operation {
            Operation::Upload(upload) => upload.pending.first == first,
            _ => false,
        };
        for request_id in Vec::from_iter(
            self.operations
                .iter()
                .filter(|(_, it)| is_of_it(it))
                .map(|(request_id, _)| *request_id),
        ) {
            self.finish_operation(
                request_id,
                verdict.clone().map(|()| Success::Reply(Reply::Done)),
            );
        }
    }

    pub(super) fn advance_operation(&mut self, request_id: RequestId) {
        // An upload is not abandoned while its client waits for the schedulers.
        if let Some(Operation::Upload(upload)) = self.operations.get(&request_id) {
            self.cluster.continue_upload(upload.pending.first);
        }
        // No byte leaves before the audit log has the request.
        if self.cluster.proposers().any(|waiting| waiting == request_id) {
            return;
        }
        let Some(operation) = self.operations.get_mut(&request_id) else { return };
        if let Some(job) = operation.delivered_job() {
            self.jobs.note_delivery(job, self.cluster.now());
            self.cluster.note_delivery(job);
        }
        if let Some(finish) = operation.advance(&mut self.cluster, request_id) {
            self.finish_operation(request_id, finish);
        }
    }

    pub(super) fn finish_operation(&mut self, request_id: RequestId, mut finish: OperationResult) {
        let (cluster, job) = (&mut self.cluster, self.tries.jobs.remove(&request_id));
        let mut search = None;
        cluster.end_mapping_ahead(request_id);
        match self.operations.remove(&request_id) {
            Some(Operation::Upload(upload)) => cluster.suspend_upload(&upload.pending),
            Some(Operation::Export(export)) => {
                let planned = export.looks_up().filter(|_| export.only_plans && finish.is_ok());
                self.planned.extend(planned.map(|read| (request_id.0, read)));
                export.stop(cluster)
            }
            Some(Operation::Adoption(adoption)) if let Ok(Success::Change(change)) = &finish => {
                search = adoption.search_after(cluster, change);
                finish = cluster.check_room_of(request_id.0, size_of(change)).and(finish);
            }
            _ => {}
        }
        let reply = match finish {
            Ok(success) if let Some(spec) = job => {
                cluster.close_flow(request_id.flow());
                let begin = if let Success::Change(begin) = success { Some(begin) } else { None };
                return self.submit_with(request_id, spec, begin);
            }
            Ok(Success::Change(change)) => {
                cluster.commit_flow(request_id, change);
                return search.into_iter().for_each(|search| cluster.propose(search, None));
            }
            Ok(Success::Reply(reply)) => Ok(reply),
            Err(refusal) => Err(refusal),
        };
        cluster.close_flow(request_id.flow());
        cluster.reply(request_id, reply);
    }
}

/// The export that has given this try to this worker.
fn awaiting(
    operations: &mut BTreeMap<RequestId, Operation>,
    worker: NodeId,
    number: u64,
) -> Option<(RequestId, &mut RunningExport)> {
    operations.iter_mut().find_map(|(id, operation)| match operation {
        Operation::Export(export) if export.awaits(worker, number) => Some((*id, export)),
        _ => None,
    })
}
