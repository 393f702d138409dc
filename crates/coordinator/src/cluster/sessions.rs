//! Sessions: who may open one, what is known of each, and how its node is sent anything.

use super::quota::cost_of_bytes;
use super::session_table::SessionState;
use super::{Cluster, Command, RequestId, SessionId};
use sluice_catalog::access::Caller;
use sluice_catalog::limits::{check_name, shorten, size_of};
use sluice_catalog::{Change, RosterChange};
use sluice_protocol::*;
use sluice_slots::NodeId;

impl Cluster {
    /// Why this node may not open a session, if it may not.
    pub fn check_hello(&mut self, hello: &Hello, role: Role) -> Result<(), String> {
        if hello.cluster.is_some_and(|theirs| theirs != self.meta.cluster().unwrap_or_default()) {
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
                for name in inventory.rack.iter().chain(&inventory.kernel) {
                    check_name("a name", name).map_err(|refusal| refusal.reason)?;
                }
                if inventory.is_compute_only && self.meta.workers.contains(&hello.name) {
                    return Err(format!(
                        "{0} is on the roster, and may hold data; leave out --compute-only, or first run \
                         `sluice admin drain {0}` and, once it is drained and stopped, `sluice admin forget {0}`",
                        hello.name
                    ));
                }
                self.check_place(hello, inventory)?;
                // Two workers of one name would replace each other for ever. A worker that has only
                // moved gets in when its old session ends.
                let place = (hello.machine.clone(), inventory.address.clone());
                // If it was refused before, it may have been renamed since.
                for id in self.workers.ids() {
                    self.workers[id].namesake.take_if(|(refused, _)| *refused == place);
                }
                match self.workers.find(&hello.name).map(|id| &mut self.workers[id]) {
                    Some(other)
                        if other.up && (&other.machine, &other.address) != (&place.0, &place.1) =>
                    {
                        other.namesake = Some((place, self.now));
                        Err(format!(
                            "a worker {} is up on {}; give this one another name",
                            other.name, other.machine
                        ))
                    }
                    _ => Ok(()),
                }
            }
            _ => {
                Err(format!("a credential for the role {role:?} cannot open this kind of session"))
            }
        }
    }

    /// Whether a worker has memos of a history that the log has lost. If so, this proposes to recall
    /// them, and the worker must not serve anyone until then.
    pub fn must_recall(&mut self, Hello { name, worker, .. }: &Hello) -> bool {
        let held = worker.as_ref().map_or(&[][..], |inventory| &inventory.memos);
        let forgotten = self.meta.memos.forgotten(held);
        let count = forgotten.len();
        if count > 0 && !self.proposed().any(|change| matches!(change, Change::Recall(_))) {
            tracing::warn!(
                worker = name,
                count,
                "repeating revocations, unsharings and news of workers that were lost"
            );
            self.propose(Change::Recall(forgotten), None);
        }
        count > 0
    }

    /// Proposes to note the workers that have left, once no slot is held on their account.
    pub fn note_gone_workers(&mut self) {
        if self.proposed().any(|it| matches!(it, Change::WorkersGone(_))) {
            return;
        }
        let is_gone = |name: &&String| {
            let is_busy = |id| self.workers[id].up || self.table.keeps_a_slot_for(id);
            !self.workers.find(name).is_some_and(is_busy) && !self.table.awaits(name)
        };
        let gone = Vec::from_iter(self.meta.workers.not_gone().filter(is_gone).cloned());
        if !gone.is_empty() {
            self.propose(Change::WorkersGone(gone), None);
        }
    }

    /// Whether a later leader might take this worker to be gone, or wiped. If so, this proposes to register it
    /// again, and it must have no session until then.
    pub fn must_register_again(&mut self, name: &String, is_compute_only: bool) -> bool {
        let (registration, is_gone) = match is_compute_only {
            true => (
                Change::Roster(RosterChange::ComputeOnly(name.clone())),
                !self.meta.workers.compute_only().contains(name)
                    || !self.meta.workers.unwiped().contains(name),
            ),
            false => (
                Change::RegisterWorker(name.clone()),
                self.meta.workers.is_gone(name) || self.meta.workers.compute_only().contains(name),
            ),
        };
        let mut news = self.proposed().filter_map(|change| match change {
            Change::WorkersGone(names) if names.contains(name) => Some(true),
            Change::Roster(RosterChange::Wiped(wiped)) if wiped == name => Some(true),
            _ => (*change == registration).then_some(false),
        });
        let will_be_gone = news.clone().last().unwrap_or(is_gone);
        let must_wait = is_gone || news.any(|says_gone| says_gone);
        drop(news);
        if will_be_gone {
            self.propose(registration, None);
        }
        must_wait
    }

    /// The id of the node that says hello. A worker always has the same, and a client a new one.
    pub fn identify(&mut self, hello: &Hello) -> NodeId {
        if hello.worker.is_some() {
            return self.workers.named(&hello.name);
        }
        self.sessions.new_client()
    }

    /// Welcomes a node that has no other session.
    pub fn open_session(&mut self, node: NodeId, session: SessionId, hello: &Hello, role: Role) {
        let port = if hello.worker.is_some() {
            self.table.connect(&hello.machine)
        } else {
            // A user who names too many machines gets one port for all further ones.
            let named = self.port_named_by(&hello.name, &hello.machine);
            named
                .unwrap_or_else(|| self.table.connect(&format!("other machines of {}", hello.name)))
        };
        let peer = hello.worker.is_some().then(|| PeerId(self.fresh_id()));
        self.sessions.open(node, SessionState::new(session, peer, role, port, hello, self.now));
        let (cluster, socket_limits) =
            (self.meta.cluster().unwrap_or_default(), self.table.socket_limits());
        let (term, epoch) = (self.term(), self.meta.id_offset);
        self.send(node, FromLeader::Welcome { cluster, term, socket_limits, epoch });
        if let Some(inventory) = &hello.worker {
            self.worker_joined(node, &hello.machine, inventory);
        }
    }

    fn worker_joined(&mut self, node: NodeId, machine: &str, inventory: &Inventory) {
        if !inventory.is_compute_only {
            self.note_arrival(node);
            self.homes.note_upheaval(self.now);
        }
        self.expect_mounts(node);
        self.adopted.worker_joined(node);
        self.stand_ins.wake();
        self.examinations.worker_joined(node);
        self.proofs.worker_joined(node);
        self.workers.join(self.now, node, (machine, self.sessions[node].port), inventory);
        self.recall_health(node);
        let name = &self.workers[node].name;
        tracing::info!(worker = name, node = node.0, "worker joined");
        self.table.worker_joined(self.now, name);
        self.table.note_unfinished(self.now, self.workers[node].port, &inventory.unfinished);
        let is_noted =
            inventory.is_compute_only || self.meta.memos.has(&Fact::OnRoster(name.clone()));
        let to_note = (!is_noted).then(|| name.clone());
        if !inventory.is_compute_only && !self.meta.workers.contains(name) {
            self.propose(Change::RegisterWorker(name.clone()), None);
        }
        if let Some(name) = to_note {
            self.propose(Change::NoteOnRoster(name), None);
        }
        self.note_place(node, inventory);
        self.note_memory_of(node, inventory);
        self.send_missing_memos(node, &inventory.memos);
        if let Some(message) = self.meta.revocations_for_workers() {
            self.send(node, message);
        }
        self.send_storage(&self.workers[node].name.clone());
        let known = self.held_by(node).collect();
        self.replicas.set_inventory(node, known, &inventory.blobs, &inventory.damaged);
        self.note_trash(node, inventory);
        self.kept.forget(node);
        self.note_leftovers(node, &inventory.lately_kept);
        self.note_kept(node, &inventory.kept, &[]);
        self.drop_telling_runs(node);
        self.repair.review_soon(self.now);
        if !inventory.jobs.is_empty() && !self.is_settled() && self.awaits_returns() {
            self.term.settle_later(self.now);
        }
    }

    /// Has the server close a connection, after giving the reason if there is one.
    pub fn hang_up(&mut self, session: SessionId, reason: Option<String>) {
        self.commands.extend(reason.map(|it| Command::Send(session, FromLeader::Goodbye(it))));
        self.commands.push_back(Command::Close(session));
    }

    /// Forgets a session. Returns its node, if it was open.
    pub fn end_session(&mut self, session: SessionId) -> Option<NodeId> {
        let node = self.sessions.close(session, self.now)?;
        self.table.node_left(self.now, node);
        if self.workers.is_worker(node) {
            tracing::warn!(worker = self.workers[node].name, "worker left");
            self.workers.leave(self.now, node);
            self.forget_answers_of(node);
            self.stand_ins.wake();
            self.survey_for(node);
            self.repair.review_soon(self.now);
        }
        Some(node)
    }

    /// Tells the slot table which senders of broken transfers may be paused.
    pub(super) fn note_silence(&mut self) {
        self.sessions.forget_old_silences(self.now);
        self.table.note_silence(self.now, |node| self.sessions.last_heard(node));
    }

    pub fn session(&self, node: NodeId) -> Option<&SessionState> {
        self.sessions.get(node)
    }

    /// Who has made a request. Requests end with their sessions.
    pub fn caller(&self, RequestId(node, _): RequestId) -> Caller {
        let state = &self.sessions[node];
        Caller { user: state.name.clone(), is_operator: state.role == Role::Operator }
    }

    /// The workers that have been told to stop, with their sessions.
    pub fn stopping_workers(&self) -> impl Iterator<Item = (NodeId, SessionId)> {
        self.sessions.stopping.iter().filter_map(|id| Some((*id, self.session(*id)?.session)))
    }

    pub fn silent_sessions(&self) -> Vec<SessionId> {
        self.sessions.timed_out(self.now)
    }

    pub fn excuse_silence(&mut self, now: Time, span: std::time::Duration) {
        self.sessions.excuse_silence(now, span);
    }

    /// Part of a message counts as a heartbeat, and is answered like one.
    pub fn receiving(&mut self, session: SessionId) {
        let Some((node, _)) = self.sessions.hear(session, self.now) else { return };
        self.send(node, FromLeader::Heartbeat);
    }

    pub fn note_shared_credential(&mut self, session: SessionId) {
        if let Some((_, state)) = self.sessions.hear(session, self.now) {
            state.is_shared = true;
        }
    }

    /// Takes in what a message says about its node, its transfers and its blobs. Returns the
    /// message, with its node, if it also concerns others.
    pub fn receive(&mut self, session: SessionId, message: ToLeader) -> Option<(NodeId, ToLeader)> {
        let now = self.now;
        let (node, state) = self.sessions.hear(session, now)?;
        let is_worker = self.workers.is_worker(node);
        match message {
            ToLeader::Transfer(transfer, TransferEvent::Interrupted(ticket)) => {
                self.table.note_interrupted(now, (node, &state.name), transfer, ticket)
            }
            ToLeader::Transfer(transfer, event) => {
                if event == TransferEvent::Ready && is_worker {
                    self.reachability.connected(node, transfer);
                    self.links.connected(now, node, transfer);
                }
                self.table.handle_event(now, node, transfer, event)
            }
            ToLeader::Heartbeat { clock, free_bytes } => {
                state.heartbeat(now, clock);
                if state.is_owed_a_heartbeat(now) {
                    self.send(node, FromLeader::Heartbeat);
                }
                if is_worker {
                    self.workers[node].free_bytes = free_bytes;
                }
            }
            ToLeader::SlowSync(took) if is_worker => self.note_slow_sync(node, took),
            ToLeader::KeptFiles { gained, lost } if is_worker => {
                self.note_kept(node, &gained, &lost)
            }
            ToLeader::Kept(blob) if is_worker => {
                self.table.note_sync(now, node, blob);
                self.replicas.add_unconfirmed(blob, node, now)
            }
            ToLeader::Syncing(blob) if is_worker => self.table.note_sync(now, node, blob),
            ToLeader::FoundBlob(blob) if is_worker => {
                self.replicas.add(blob, node);
                self.repair.review_soon(now);
                return Some((node, message));
            }
            ToLeader::MemosStored(round) if is_worker => self.memos_stored(node, round),
            ToLeader::NoRemains(blob) if is_worker => self.replicas.note_no_remains(blob, node),
            ToLeader::Stopping if is_worker => {
                tracing::info!(worker = self.workers[node].name, "worker is stopping");
                self.workers[node].is_stopping = true;
                self.workers[node].stopped_at = Some(self.now);
                self.sessions.stopping.insert(node);
                return Some((node, message));
            }
            ToLeader::CopiesInDoubt if is_worker => self.doubt_copies(node),
            ToLeader::BlobsRead((number, sound)) if is_worker => {
                self.blobs_read(node, number, &sound)
            }
            ToLeader::Examined(number, ref findings) if is_worker => {
                self.examinations.answered(node, number, findings, now);
                self.take_looks(node);
                return Some((node, message));
            }
            ToLeader::Reduced(_, ref part) if is_worker => {
                self.replicas.add(part.blob, node);
                return Some((node, message));
            }
            _ => return Some((node, message)),
        }
        None
    }

    /// Sends to a node, if it has a session.
    pub fn send(&mut self, node: NodeId, message: FromLeader) {
        self.tell_labels(node, &message);
        if let Some(session) = self.sessions.send(node, &message, self.now) {
            self.commands.push_back(Command::Send(session, message));
        }
    }

    pub fn reply(&mut self, RequestId(node, number): RequestId, mut reply: Result<Reply, Refusal>) {
        self.log.close_try(RequestId(node, number));
        match &mut reply {
            Ok(reply) => self.charge(node, cost_of_bytes(size_of(reply))),
            Err(refusal) if refusal.is_list => self.charge(node, cost_of_bytes(size_of(refusal))),
            Err(refusal) => shorten(&mut refusal.reason),
        }
        let is_held = self.tells_of_proposed_audit(node, &reply);
        let reply = FromLeader::Reply(number, reply);
        match is_held {
            true => self.log.hold(node, reply),
            false => self.send(node, reply),
        }
    }

    /// Whether a reply may show what the audit log would lack if this leader were lost now.
    fn tells_of_proposed_audit(&self, node: NodeId, reply: &Result<Reply, Refusal>) -> bool {
        match (reply, self.session(node)) {
            (Ok(Reply::Audit(_)), _) => self.proposed_audit().next().is_some(),
            (Err(Refusal { retry_after: None, .. }), Some(state)) => {
                self.proposed_audit().any(|entry| !entry.allowed && entry.user == state.name)
            }
            _ => false,
        }
    }
}
