//! Sessions: who may open one, what each kind of node may send on it, and what is cleaned up when
//! it ends.
//!
//! A node has one session at a time. An earlier one is cleaned up completely before the next
//! begins.

use super::{Command, Leader, SessionId};
use crate::cluster::workers::WorkerInfo;
use crate::cluster::{RequestId, SessionState};
use crate::data::Operation;
use crate::job::TaskEvent;
use crate::meta::Change;
use crate::meta::limits::check_name;
use crate::network::NodeId;
use sluice_protocol::*;
use std::time::Duration;

/// If the last leader was only paused, its workers return late and all at once. That wave is taken
/// to be over when none has come for this long.
const QUIET_PERIOD: Duration = Duration::from_millis(750);

impl Leader {
    pub(super) fn open(&mut self, session: SessionId, hello: Hello, role: Role) {
        let identity = self.cluster.meta.cluster().unwrap_or_default();
        if let Err(reason) = self.check_hello(&hello, role, identity) {
            return self.reject(session, reason);
        }
        let node = if hello.worker.is_some() {
            self.cluster.workers.named(&hello.name)
        } else {
            self.next_client = self.next_client.wrapping_add(1).max(NodeId::FIRST_CLIENT.0);
            NodeId(self.next_client)
        };
        if let Some(earlier) = self.cluster.sessions.get(&node).map(|state| state.session) {
            self.close_session(earlier);
        }
        let cluster = &mut self.cluster;
        let port = if hello.worker.is_some() {
            cluster.workers.port(&hello.machine)
        } else {
            // A user who names too many machines gets one port for all further ones.
            let named = cluster.port_named_by(&hello.name, &hello.machine);
            named.unwrap_or_else(|| {
                cluster.workers.port(&format!("other machines of {}", hello.name))
            })
        };
        let now = cluster.now;
        let state = SessionState {
            session,
            peer: hello.worker.is_some().then(|| PeerId(cluster.fresh_id())),
            role,
            name: hello.name,
            port,
            last_heard: now,
            last_sent: now,
            anchor: (hello.clock, now),
        };
        cluster.sessions.insert(node, state);
        self.nodes_by_session.insert(session, node);
        let socket_limits = cluster.table.socket_limits();
        let (term, epoch) = (self.term, cluster.meta.id_offset);
        cluster.send(node, FromLeader::Welcome { cluster: identity, term, socket_limits, epoch });
        if let Some(inventory) = hello.worker {
            self.worker_joined(node, &hello.machine, inventory);
        }
    }

    fn worker_joined(&mut self, node: NodeId, machine: &str, inventory: Inventory) {
        let (now, cluster) = (self.cluster.now, &mut self.cluster);
        tracing::info!(worker = cluster.workers[node].name, node = node.0, "worker joined");
        cluster.workers.join(now, node, machine, &inventory);
        let name = &cluster.workers[node].name;
        if !cluster.meta.workers.contains(name) {
            cluster.propose(Change::RegisterWorker(name.clone()), None);
        }
        if let Some(message) = cluster.meta.revocations_for_workers() {
            cluster.send(node, message);
        }
        cluster.replicas.set_inventory(node, &inventory.blobs);
        self.repair.review_soon(now);
        if !inventory.jobs.is_empty() && !cluster.is_settled() && cluster.awaits_returns() {
            cluster.settles = cluster.settles.max(now + QUIET_PERIOD);
        }
        self.jobs.worker_joined(cluster, node, inventory.jobs);
    }

    fn check_hello(&self, hello: &Hello, role: Role, identity: u128) -> Result<(), String> {
        if hello.cluster.is_some_and(|theirs| theirs != identity) {
            return Err(
                "this folder belongs to another cluster; check the addresses, or use an empty one. \
                 If the schedulers have lost their disks, keep it, and start them with --restore"
                    .into(),
            );
        }
        for name in [&hello.name, &hello.machine] {
            check_name("a name", name).map_err(|refusal| refusal.reason)?;
        }
        match (role, &hello.worker) {
            (Role::Client | Role::Operator, None) => Ok(()),
            (Role::Worker, Some(inventory)) => {
                // Two workers of one name would replace each other for ever. A worker that has only
                // moved gets in when its old session ends.
                let is_another = |other: &WorkerInfo| {
                    other.machine != hello.machine || other.address != inventory.address
                };
                match self.cluster.workers.find(&hello.name).map(|id| &self.cluster.workers[id]) {
                    Some(other) if other.up && is_another(other) => Err(format!(
                        "a worker {} is up on {}; give this one another name",
                        other.name, other.machine
                    )),
                    _ => Ok(()),
                }
            }
            _ => {
                Err(format!("a credential for the role {role:?} cannot open this kind of session"))
            }
        }
    }

    fn reject(&mut self, session: SessionId, reason: String) {
        self.cluster.commands.push_back(Command::Send(session, FromLeader::Goodbye(reason)));
        self.close_session(session);
    }

    pub(super) fn close_silent_sessions(&mut self) {
        let now = self.cluster.now;
        let silent =
            self.cluster.sessions.values().filter(|state| now - state.last_heard > SESSION_TIMEOUT);
        let sessions: Vec<_> = silent.map(|state| state.session).collect();
        for session in sessions {
            self.close_session(session);
        }
    }

    fn close_session(&mut self, session: SessionId) {
        self.cluster.commands.push_back(Command::Close(session));
        self.end_session(session);
    }

    pub(super) fn end_session(&mut self, session: SessionId) {
        let Some(node) = self.nodes_by_session.remove(&session) else { return };
        let (now, cluster) = (self.cluster.now, &mut self.cluster);
        cluster.sessions.remove(&node);
        cluster.table.node_left(now, node);
        self.loans.borrower_left(cluster, node);
        if cluster.workers.is_worker(node) {
            tracing::warn!(worker = cluster.workers[node].name, "worker left");
            cluster.workers.leave(now, node);
            self.repair.review_soon(now);
            self.jobs.worker_left(cluster, node);
            self.render_ahead.worker_left(cluster, node);
        } else {
            self.watchers.retain(|(request_id, ..)| request_id.0 != node);
            self.end_operations_of(node);
        }
        // The session's transfers are accounted for before the same worker can open another.
        self.run_table();
    }

    pub(super) fn receive(&mut self, node: NodeId, message: ToLeader) {
        let cluster = &mut self.cluster;
        let (now, is_worker) = (cluster.now, cluster.workers.is_worker(node));
        let Some(state) = cluster.sessions.get_mut(&node) else { return };
        state.last_heard = now;
        match message {
            // A client could keep a slot for as long as it liked with this excuse.
            ToLeader::Transfer(_, TransferEvent::WaitingForDisk) if !is_worker => {}
            ToLeader::Transfer(transfer, event) => {
                if event == TransferEvent::Ready && is_worker {
                    self.reachability.connected(node, transfer);
                }
                cluster.table.handle_event(now, node, transfer, event)
            }
            ToLeader::Heartbeat { clock, free_bytes } => {
                state.heartbeat(now, clock);
                let is_due = now - state.last_sent >= HEARTBEAT_INTERVAL / 2;
                if is_worker {
                    cluster.workers[node].free_bytes = free_bytes;
                }
                if is_due {
                    cluster.send(node, FromLeader::Heartbeat);
                }
            }
            ToLeader::Request(number, request) if !is_worker => {
                self.request(RequestId(node, number), request)
            }
            ToLeader::Borrow(borrow) if !is_worker => self.loans.borrow(cluster, node, borrow),
            ToLeader::Checked(job, failures) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Checked(failures))
            }
            ToLeader::Mapped(job, mapped) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Mapped(mapped))
            }
            ToLeader::Flushed(job, flushed) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::Flushed(flushed))
            }
            ToLeader::StageDone(job, output) if is_worker => {
                self.jobs.task_ended(cluster, job, node, TaskEvent::StageDone(output))
            }
            ToLeader::Reduced(job, part) if is_worker => {
                cluster.replicas.add(part.blob, node);
                self.jobs.task_ended(cluster, job, node, TaskEvent::Reduced(part));
                self.render_ahead.part_made(cluster, job, part.blob);
            }
            ToLeader::Failed(job, task, failure) if is_worker => {
                if let Failure::LacksFile(hash, why) = &failure {
                    let worker = &cluster.workers[node].name;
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
            ToLeader::Died(job, death) if is_worker => {
                self.jobs.with(cluster, job, |job, cluster| job.died(cluster, node, death))
            }
            ToLeader::Exported(number, result) if is_worker => self.exported(node, number, result),
            ToLeader::BorrowForStorage { number, access, bytes } if is_worker => {
                self.loans.borrow_for_storage(cluster, node, number, access, bytes)
            }
            ToLeader::SlowSync(took) if is_worker => {
                cluster.workers[node].slow_sync = Some((took, now))
            }
            ToLeader::Kept(blob) if is_worker => cluster.replicas.add_unconfirmed(blob, node),
            ToLeader::LostBlob(blob) if is_worker => {
                self.handle_worker_failure(node, &Failure::LostBlob(blob))
            }
            ToLeader::Listed(number, files) if is_worker => {
                for operation in self.operations.values_mut() {
                    if let Operation::Adoption(adoption) = operation {
                        adoption.listed(cluster, node, number, &files);
                    }
                }
            }
            ToLeader::Hashed(number, progress) if is_worker => {
                for operation in self.operations.values_mut() {
                    if let Operation::Adoption(adoption) = operation {
                        adoption.hashed(node, number, progress);
                    }
                }
            }
            _ => {
                let session = state.session;
                self.reject(session, "this kind of node may not send that message".into());
            }
        }
    }

    /// Handles those consequences of a worker's failure that affect more than one job.
    pub(super) fn handle_worker_failure(&mut self, worker: NodeId, failure: &Failure) {
        let cluster = &mut self.cluster;
        match failure {
            Failure::Disk(why) => cluster.workers[worker].quarantine(cluster.now, why),
            Failure::LostBlob(blob) => {
                tracing::warn!(worker = cluster.workers[worker].name, %blob, "a copy is lost");
                cluster.replicas.remove(*blob, worker);
                self.repair.review_soon(cluster.now);
            }
            _ => return,
        }
        self.jobs.reconsider();
    }
}
