//! Sessions: who may open one, what each kind of node may send on it, and what goes when it ends.
//!
//! A node has one session at a time, and all of an earlier one is accounted for before the next begins.

use super::{Command, Leader, SessionId};
use crate::Change;
use crate::cluster::{Asker, Link};
use crate::data::Errand;
use crate::limits::{MAX_MACHINES, check_name};
use crate::roster::Worker;
use crate::slots::NodeId;
use sluice_protocol::*;
use std::time::Duration;

/// Clients are numbered from here, above any worker.
pub(super) const FIRST_CLIENT: u32 = 1 << 24;
/// Workers of a leader that was only paused return late, and in a wave. It is over after so long a lull.
const LULL: Duration = Duration::from_millis(750);

impl Leader {
    pub(super) fn open(&mut self, session: SessionId, hello: Hello, role: Role) {
        let identity = self.cluster.ledger.cluster().unwrap_or_default();
        if let Err(reason) = self.vet(&hello, role, identity) {
            return self.dismiss(session, reason);
        }
        let node = if hello.worker.is_some() {
            self.cluster.roster.named(&hello.name)
        } else {
            self.next_client = self.next_client.wrapping_add(1).max(FIRST_CLIENT);
            NodeId(self.next_client)
        };
        if let Some(earlier) = self.cluster.links.get(&node).map(|link| link.session) {
            self.hang_up(earlier);
        }
        let cluster = &mut self.cluster;
        // Clients from too many machines share one port, which slows only them.
        let most = if hello.worker.is_some() { usize::MAX } else { MAX_MACHINES };
        let port =
            cluster.roster.port_within(&hello.machine, most).unwrap_or_else(|| cluster.roster.port(""));
        let now = cluster.now;
        let link =
            Link { session, role, name: hello.name, port, heard: now, told: now, anchor: (hello.clock, now) };
        cluster.links.insert(node, link);
        self.sessions.insert(session, node);
        let fence = cluster.table.fence();
        cluster.send(node, Down::Welcome { cluster: identity, term: self.term, fence });
        if let Some(inventory) = hello.worker {
            self.worker_joined(node, &hello.machine, inventory);
        }
    }

    fn worker_joined(&mut self, node: NodeId, machine: &str, inventory: Inventory) {
        let (now, cluster) = (self.cluster.now, &mut self.cluster);
        tracing::info!(worker = cluster.roster[node].name, node = node.0, "worker joined");
        cluster.roster.join(now, node, machine, &inventory);
        let name = &cluster.roster[node].name;
        if !cluster.ledger.workers.contains(name) {
            cluster.propose(Change::Enrol(name.clone()), None);
        }
        cluster.copies.replace(node, &inventory.blobs);
        self.repair.review_soon(now);
        if !inventory.jobs.is_empty() && !cluster.is_settled() && cluster.awaits_returns() {
            cluster.settles = cluster.settles.max(now + LULL);
        }
        self.jobs.worker_joined(cluster, node, inventory.jobs);
    }

    fn vet(&self, hello: &Hello, role: Role, identity: u128) -> Result<(), String> {
        if hello.cluster.is_some_and(|theirs| theirs != identity) {
            return Err(
                "this folder belongs to another cluster; check the addresses, or use an empty one".into()
            );
        }
        for name in [&hello.name, &hello.machine] {
            check_name("a name", name).map_err(|refusal| refusal.reason)?;
        }
        match (role, &hello.worker) {
            (Role::Client | Role::Operator, None) => Ok(()),
            (Role::Worker, Some(inventory)) => {
                // Namesakes would oust each other for ever. One that has only moved gets in when its old session ends.
                let is_another =
                    |other: &Worker| other.machine != hello.machine || other.address != inventory.address;
                match self.cluster.roster.find(&hello.name).map(|id| &self.cluster.roster[id]) {
                    Some(other) if other.up && is_another(other) => Err(format!(
                        "a worker {} is up on {}; give this one another name",
                        other.name, other.machine
                    )),
                    _ => Ok(()),
                }
            }
            _ => Err(format!("a credential for the role {role:?} cannot open this kind of session")),
        }
    }

    fn dismiss(&mut self, session: SessionId, reason: String) {
        self.cluster.commands.push_back(Command::Send(session, Down::Goodbye(reason)));
        self.hang_up(session);
    }

    pub(super) fn hang_up_on_the_silent(&mut self) {
        let now = self.cluster.now;
        let silent = self.cluster.links.values().filter(|link| now - link.heard > SESSION_TIMEOUT);
        let sessions: Vec<_> = silent.map(|link| link.session).collect();
        for session in sessions {
            self.hang_up(session);
        }
    }

    fn hang_up(&mut self, session: SessionId) {
        self.cluster.commands.push_back(Command::Close(session));
        self.end_session(session);
    }

    pub(super) fn end_session(&mut self, session: SessionId) {
        let Some(node) = self.sessions.remove(&session) else { return };
        let (now, cluster) = (self.cluster.now, &mut self.cluster);
        cluster.links.remove(&node);
        cluster.table.node_left(now, node);
        if cluster.roster.is_worker(node) {
            tracing::warn!(worker = cluster.roster[node].name, "worker left");
            cluster.roster.leave(now, node);
            self.repair.review_soon(now);
            self.jobs.worker_left(cluster, node);
        } else {
            self.loans.client_left(cluster, node);
            self.watchers.retain(|(asker, ..)| asker.0 != node);
            self.end_errands_of(node);
        }
        // The session's transfers are accounted for before the same worker can open another.
        self.run_table();
    }

    pub(super) fn receive(&mut self, node: NodeId, message: Up) {
        let cluster = &mut self.cluster;
        let (now, is_worker) = (cluster.now, cluster.roster.is_worker(node));
        let Some(link) = cluster.links.get_mut(&node) else { return };
        link.heard = now;
        match message {
            Up::Transfer(transfer, news) => {
                if news == TransferNews::Ready && is_worker {
                    self.checkups.connected(node, transfer);
                }
                cluster.table.hear(now, node, transfer, news)
            }
            Up::Beat { clock, free_bytes } => {
                link.beat(now, clock);
                let is_due = now - link.told >= BEAT_EVERY / 2;
                if is_worker {
                    cluster.roster[node].free_bytes = free_bytes;
                }
                if is_due {
                    cluster.send(node, Down::Beat);
                }
            }
            Up::Request(number, request) if !is_worker => self.request(Asker(node, number), request),
            Up::Borrow(borrow) if !is_worker => self.loans.borrow(cluster, node, borrow),
            Up::Mapped(job, mapped) if is_worker => {
                self.jobs.tell(cluster, job, node, |job, c| job.mapped(c, node, mapped))
            }
            Up::Sealed(job, sealed) if is_worker => {
                self.jobs.tell(cluster, job, node, |job, c| job.sealed(c, node, sealed))
            }
            Up::Reduced(job, part) if is_worker => {
                cluster.copies.add(part.blob, node);
                self.jobs.tell(cluster, job, node, |job, cluster| job.reduced(cluster, part));
            }
            Up::Failed(job, task, failure) if is_worker => {
                self.blame(node, &failure);
                self.jobs
                    .tell(&mut self.cluster, job, node, |job, c| job.task_failed(c, node, task, failure));
            }
            Up::Died(job, death) if is_worker => {
                self.jobs.with(cluster, job, |job, cluster| job.died(cluster, node, death))
            }
            Up::Kept(blob) if is_worker => cluster.copies.suspect(blob, node),
            Up::LostBlob(blob) if is_worker => self.blame(node, &Failure::LostBlob(blob)),
            Up::Listed(number, files) if is_worker => {
                for errand in self.errands.values_mut() {
                    if let Errand::Adoption(adoption) = errand {
                        adoption.listed(cluster, node, number, &files);
                    }
                }
            }
            _ => {
                let session = link.session;
                self.dismiss(session, "this kind of node may not send that message".into());
            }
        }
    }

    /// Draws the conclusions from a worker's failure that reach beyond one job.
    pub(super) fn blame(&mut self, worker: NodeId, failure: &Failure) {
        let cluster = &mut self.cluster;
        match failure {
            Failure::Disk(why) => cluster.roster[worker].rest(cluster.now, why),
            Failure::LostBlob(blob) => {
                tracing::warn!(worker = cluster.roster[worker].name, %blob, "a copy is lost");
                cluster.copies.remove(*blob, worker);
                self.repair.review_soon(cluster.now);
            }
            _ => return,
        }
        self.jobs.reconsider();
    }
}
