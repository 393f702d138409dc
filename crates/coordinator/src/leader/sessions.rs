//! Nodes that come and go, and whom each of their messages concerns.
//!
//! A node has one session at a time. An earlier one is cleaned up completely before the next
//! begins.

use super::Leader;
use crate::cluster::{RequestId, SessionId};
use crate::data::Operation;
use crate::job::TaskEvent;
use sluice_protocol::*;
use sluice_slots::NodeId;

impl Leader {
    pub(super) fn open(&mut self, session: SessionId, mut hello: Hello, role: Role) {
        self.cluster.settle_machine(&mut hello);
        if let Err(reason) = self.cluster.check_hello(&hello, role) {
            return self.close_session(session, Some(reason));
        }
        if self.cluster.must_recall(&hello) {
            return self.close_session(session, None);
        }
        if let Some(Inventory { is_compute_only, .. }) = hello.worker
            && self.cluster.must_register_again(&hello.name, is_compute_only)
        {
            return self.returning.push((session, hello));
        }
        let node = self.cluster.identify(&hello);
        if let Some(earlier) = self.cluster.session(node) {
            self.close_session(earlier.session, None);
        }
        self.cluster.open_session(node, session, &hello, role);
        if let Some(inventory) = hello.worker {
            self.adoptions.worker_joined(&mut self.cluster, node);
            self.jobs.worker_joined(&mut self.cluster, node, inventory.jobs);
        }
    }

    /// The log says that this worker is back.
    pub(super) fn welcome_back(&mut self, name: &str) {
        let waiting = self.returning.extract_if(.., |(_, hello)| hello.name == name);
        for (session, hello) in Vec::from_iter(waiting) {
            self.open(session, hello, Role::Worker);
        }
    }

    /// Ends the sessions of the workers that are stopping, once that costs no job any work. One that is
    /// compute-only is wiped first.
    pub(super) fn release_stopping_workers(&mut self) {
        for (worker, session) in Vec::from_iter(self.cluster.stopping_workers()) {
            if self.jobs.would_lose_work_with(&self.cluster, worker) {
                continue;
            }
            match self.cluster.workers()[worker].is_compute_only {
                true => self.cluster.order_wipe(worker),
                false => self.let_stop(session),
            }
        }
    }

    fn let_stop(&mut self, session: SessionId) {
        self.close_session(session, Some("it may stop now".into()));
    }

    pub(super) fn close_session(&mut self, session: SessionId, reason: Option<String>) {
        self.cluster.hang_up(session, reason);
        self.end_session(session);
    }

    pub(super) fn end_session(&mut self, session: SessionId) {
        self.returning.retain(|(waiting, _)| *waiting != session);
        self.listed_ahead.remove(&session);
        let cluster = &mut self.cluster;
        let is_planned = cluster.stopping_workers().any(|(_, own)| own == session);
        let Some(node) = cluster.end_session(session) else { return };
        self.loans.borrower_left(cluster, node);
        if cluster.workers().is_worker(node) {
            if self.jobs.depend_on(node) && !cluster.awaits_rejoins() && !is_planned {
                cluster.note_departure(node);
            }
            self.jobs.worker_left(cluster, node);
            self.render_ahead.worker_left(cluster, node);
        } else {
            self.watchers.retain(|(request_id, ..)| request_id.0 != node);
            self.end_operations_of(node);
        }
        // The session's transfers are accounted for before the same worker can open another.
        self.run_transfers();
    }

    pub(super) fn receive(&mut self, session: SessionId, message: ToLeader) {
        let cluster = &mut self.cluster;
        let Some((node, message)) = cluster.receive(session, message) else { return };
        let is_worker = cluster.workers().is_worker(node);
        match message {
            ToLeader::Request(number, request) if !is_worker => {
                self.request(RequestId(node, number), request)
            }
            ToLeader::Try(it) if !is_worker => self.take_try(RequestId(node, it.number), *it),
            ToLeader::Borrow(borrow) if !is_worker => self.loans.borrow(cluster, node, borrow),
            ToLeader::Checked(job, failures) if is_worker => {
                if !failures.is_empty() {
                    cluster.doubt_copies(node);
                }
                self.jobs.task_ended(cluster, job, node, TaskEvent::Checked(failures))
            }
            ToLeader::Offered(job, offer) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Offered(offer))
            }
            ToLeader::Mapped(job, mapped) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Mapped(mapped))
            }
            ToLeader::Flushed(job, flushed) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Flushed(flushed.into()))
            }
            ToLeader::Reads(job, output, reads) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Reads(output, reads))
            }
            ToLeader::StageDone(job, output) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::StageDone(output))
            }
            ToLeader::Sampled(job, sample) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Sampled(sample))
            }
            ToLeader::Reviewed(job, _, review) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Reviewed(review))
            }
            ToLeader::Reduced(job, part) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Reduced(part));
                self.render_ahead.part_made(cluster, job, part.blob);
            }
            ToLeader::Failed(job, task, failure) if is_worker => {
                if let Failure::LacksFile(hash, why) = &failure {
                    let worker = &cluster.workers()[node].name;
                    tracing::info!(%job, worker, why, "a file is lacking");
                    cluster.note_missing(job, node, *hash);
                }
                self.handle_worker_failure(node, &failure);
                self.jobs.task_ended(
                    &mut self.cluster,
                    job,
                    node,
                    TaskEvent::Failed(task, failure),
                );
            }
            ToLeader::TooLarge(job) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::TooLarge)
            }
            ToLeader::Examined(..) if is_worker => self.advance_examinations(),
            ToLeader::Progress(job) if is_worker => {
                self.jobs.with(cluster, job, |job, cluster| job.note_progress(cluster, node))
            }
            ToLeader::Warning(job, warning) if is_worker => {
                self.jobs.with(cluster, job, |job, _| job.warn(&warning))
            }
            ToLeader::Exported(number, result) if is_worker => self.exported(node, number, result),
            ToLeader::StepAdvanced(number) if is_worker => self.step_advanced(node, number),
            ToLeader::BorrowForStorage { number, access, bytes } if is_worker => {
                self.loans.borrow_for_storage(cluster, node, number, access, bytes)
            }
            ToLeader::LostBlob(blob) if is_worker => {
                self.handle_worker_failure(node, &Failure::LostBlob(blob))
            }
            ToLeader::FoundBlob(_) if is_worker => self.jobs.reconsider(),
            ToLeader::Stopping if is_worker => {
                self.jobs.reconsider();
                self.release_stopping_workers();
            }
            ToLeader::Wiped if is_worker => {
                if cluster.note_wiped(node) {
                    self.let_stop(session);
                }
            }
            ToLeader::ListedAhead(more) if is_worker => {
                let (files, bytes) = self.listed_ahead.entry(session).or_default();
                *bytes += more.iter().map(sluice_protocol::encoded_size).sum::<u64>();
                files.extend(more);
                if *bytes > sluice_protocol::MAX_LISTING_BYTES {
                    self.close_session(session, Some("its listing is too large".into()));
                }
            }
            ToLeader::Listed(number, mut files) if is_worker => {
                if let (Some((ahead, _)), Ok(last)) =
                    (self.listed_ahead.remove(&session), &mut files)
                {
                    last.splice(..0, ahead);
                }
                for operation in self.operations.values_mut() {
                    if let Operation::Adoption(adoption) = operation {
                        adoption.listed(cluster, node, number, &files);
                    }
                }
                self.copy_searches.listed(cluster, node, number, &files);
                self.adoptions.listed(cluster, node, number, files);
            }
            ToLeader::Storage(storage) if is_worker => cluster.note_storage(node, storage),
            ToLeader::Unmounted((number, why)) if is_worker => {
                for operation in self.operations.values_mut() {
                    if let Operation::Adoption(adoption) = operation {
                        adoption.unmounted(cluster, node, number, &why);
                    }
                }
                self.copy_searches.unmounted(node, number);
                self.adoptions.unmounted(cluster, node, number, &why);
            }
            ToLeader::HashedCopy(copy) if is_worker => self.adoptions.hashed(cluster, node, copy),
            ToLeader::Hashed(number, progress) if is_worker => {
                let mut is_awaited =
                    self.adoptions.awaits(node, number) || self.copy_searches.awaits(node, number);
                for operation in self.operations.values_mut() {
                    if let Operation::Adoption(adoption) = operation {
                        is_awaited |= adoption.hashed(node, number, progress);
                    }
                }
                // This covers every way in which an adoption can end.
                if !is_awaited {
                    cluster.send(node, FromLeader::StopList(number));
                }
            }
            _ => {
                let reason = "this kind of node may not send that message";
                self.close_session(session, Some(reason.into()));
            }
        }
    }

    /// Handles those consequences of a worker's failure that affect more than one job.
    pub(super) fn handle_worker_failure(&mut self, worker: NodeId, failure: &Failure) {
        if self.cluster.note_failure(worker, failure) {
            self.jobs.reconsider();
        }
    }
}
