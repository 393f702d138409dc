//! The leader of one term: it takes each event to whatever it concerns.

use crate::cluster::{Asker, Cluster, Link};
use crate::data::{Copies, Errand, Finish, Repair, Success};
use crate::job::Jobs;
use crate::ledger::{Origin, output_name};
use crate::limits::{MAX_MACHINES, check_name};
use crate::loans::Loans;
use crate::roster::{Roster, Worker};
use crate::slots::{Action, Flow, NodeId, Outcome, Route, SlotTable};
use crate::{Admission, Change, Ledger, Settings};
use rand::{SeedableRng, rngs::StdRng};
use rustc_hash::FxHashMap;
use sluice_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// An id is its leader's term, followed by this many bits of a counter.
const COUNTER_BITS: u32 = 40;
/// Clients are numbered from here, above any worker.
const FIRST_CLIENT: u32 = 1 << 24;
/// How long after an election the workers are given to come and say what they hold.
const SETTLE: Duration = Duration::from_secs(2);
/// Workers of a leader that was only paused return late, and in a wave. It is over after so long a lull.
const LULL: Duration = Duration::from_millis(750);

/// What a leader starts from.
pub struct Office {
    /// Its term, which a quorum has confirmed.
    pub term: Term,
    /// The ledger of a founded cluster, with every change of earlier terms applied.
    pub ledger: Ledger,
    /// The operator's settings.
    pub settings: Settings,
    /// The rule for how many transfers run at once.
    pub admission: Box<dyn Admission>,
    /// Secret random bytes. Given the same seed and events, a leader gives the same commands.
    pub seed: [u8; 32],
    /// The time, read after the election.
    pub now: Time,
    /// The wall clock at that time, in milliseconds since 1970.
    pub unix_ms: u64,
}

/// The shell's name for a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// Something that happened.
///
/// `Opened` and each [`Up::Request`] must be held back until a quorum has confirmed this leader *after* they
/// arrived, and all that was committed by then is `Applied`. A deposed leader could otherwise deny a commit,
/// or delete the blobs of one.
#[derive(Clone, Debug)]
pub enum Event {
    /// A node with a credential for this role said hello.
    Opened(SessionId, Hello, Role),
    /// It sent a message.
    Received(SessionId, Up),
    /// Its connection broke.
    Closed(SessionId),
    /// A quorum that was asked at this time confirmed the leader.
    Quorum(Time),
    /// The next change of the log is committed. It is the oldest that this leader has proposed and not heard of.
    Applied(Change),
    /// Time has passed; send one about every 50 ms.
    Tick,
}

/// Something for the shell to do, in order.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Send a message.
    Send(SessionId, Down),
    /// Close a connection, after what was sent on it.
    Close(SessionId),
    /// Append a change to the log. If that fails, drop this leader.
    Propose(Change),
}

/// The state machine. Give it events with [`Leader::handle`], and carry out what [`Leader::poll`] returns.
pub struct Leader {
    pub(crate) term: Term,
    pub(crate) cluster: Cluster,
    pub(crate) jobs: Jobs,
    pub(crate) errands: BTreeMap<Asker, Errand>,
    /// Clients that wait for a job to end, and until when.
    pub(crate) watchers: Vec<(Asker, JobId, Time)>,
    /// Transfers completed, and their bytes.
    pub(crate) traffic: (u64, BTreeMap<Purpose, u64>),
    repair: Repair,
    loans: Loans,
    sessions: FxHashMap<SessionId, NodeId>,
    next_client: u32,
    next_upkeep: Time,
}

impl Leader {
    /// Takes office.
    pub fn new(Office { term, ledger, mut settings, admission, seed, now, unix_ms }: Office) -> Leader {
        settings.slots = ledger.slots.unwrap_or(settings.slots);
        let first_id = term << COUNTER_BITS;
        let mut table = SlotTable::new(admission, settings.slots, settings.port_rate, first_id, now);
        table.open(Flow::Repair, "", 0);
        let (mut roster, mut copies) = (Roster::default(), Copies::default());
        roster.expect_from(now);
        ledger.datasets.values().for_each(|entry| copies.list(&entry.dataset, &mut roster));
        for name in &ledger.draining {
            let worker = roster.named(name);
            roster[worker].draining = true;
        }
        let mut repair = Repair::default();
        repair.review_soon(now);
        let mut cluster = Cluster {
            now,
            epoch: (unix_ms, now),
            settles: now + SETTLE,
            settings,
            ledger,
            roster,
            links: FxHashMap::default(),
            copies,
            table,
            yields: BTreeMap::new(),
            rng: StdRng::from_seed(seed),
            next_id: first_id,
            commands: VecDeque::new(),
            proposed: VecDeque::new(),
        };
        Leader {
            term,
            jobs: Jobs::inherit(&mut cluster),
            cluster,
            errands: BTreeMap::new(),
            watchers: Vec::new(),
            traffic: Default::default(),
            repair,
            loans: Loans::default(),
            sessions: FxHashMap::default(),
            next_client: FIRST_CLIENT,
            next_upkeep: now,
        }
    }

    /// Takes in one event. `now` never goes back, and is read after the event happened.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.cluster.now = now;
        match event {
            Event::Opened(session, hello, role) => self.open(session, hello, role),
            Event::Received(session, message) => {
                if let Some(&node) = self.sessions.get(&session) {
                    self.receive(node, message);
                }
            }
            Event::Closed(session) => self.end_session(session),
            Event::Quorum(time) => self.cluster.table.confirm(time),
            Event::Applied(change) => self.apply(&change),
            Event::Tick => self.tick(),
        }
        self.run_table();
    }

    /// The next command.
    pub fn poll(&mut self) -> Option<Command> {
        self.cluster.commands.pop_front()
    }

    fn open(&mut self, session: SessionId, hello: Hello, role: Role) {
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
        let link = Link { session, role, name: hello.name, port, heard: now, anchor: (hello.clock, now) };
        cluster.links.insert(node, link);
        self.sessions.insert(session, node);
        cluster
            .send(node, Down::Welcome { cluster: identity, term: self.term, fence: cluster.table.fence() });
        if let Some(inventory) = hello.worker {
            tracing::info!(worker = cluster.roster[node].name, node = node.0, "worker joined");
            cluster.roster.join(now, node, &hello.machine, &inventory);
            cluster.copies.replace(node, &inventory.blobs);
            self.repair.review_soon(now);
            if !inventory.jobs.is_empty() && !cluster.is_settled() && cluster.awaits_returns() {
                cluster.settles = cluster.settles.max(now + LULL);
            }
            self.jobs.worker_joined(cluster, node, inventory.jobs);
        }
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

    fn hang_up(&mut self, session: SessionId) {
        self.cluster.commands.push_back(Command::Close(session));
        self.end_session(session);
    }

    fn end_session(&mut self, session: SessionId) {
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
            let askers: Vec<_> = self.errands.keys().copied().filter(|asker| asker.0 == node).collect();
            askers
                .into_iter()
                .for_each(|asker| self.finish_errand(asker, Err(Refusal::new("the client left"))));
        }
        // The session's transfers are accounted for before the same worker can open another.
        self.run_table();
    }

    fn receive(&mut self, node: NodeId, message: Up) {
        let cluster = &mut self.cluster;
        let (now, is_worker) = (cluster.now, cluster.roster.is_worker(node));
        let Some(link) = cluster.links.get_mut(&node) else { return };
        link.heard = now;
        match message {
            Up::Transfer(transfer, news) => cluster.table.hear(now, node, transfer, news),
            Up::Beat { clock, free_bytes } => {
                link.beat(now, clock);
                if is_worker {
                    cluster.roster[node].free_bytes = free_bytes;
                }
                cluster.send(node, Down::Beat);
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
    fn blame(&mut self, worker: NodeId, failure: &Failure) {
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

    fn run_table(&mut self) {
        loop {
            let cluster = &mut self.cluster;
            let action = cluster.table.poll().or_else(|| {
                cluster.table.fill(cluster.now);
                cluster.table.poll()
            });
            match action {
                None => return,
                Some(Action::Stage(transfer, Route { flow: Flow::Loans(client), .. }, items)) => {
                    Loans::tell(cluster, client, &items, Loan::Staged(transfer))
                }
                Some(Action::Stage(transfer, route, items)) => cluster.stage(transfer, route, items),
                Some(Action::Grant(transfer, route, until)) => cluster.grant(transfer, route, until),
                Some(Action::Abort(transfer, route)) => {
                    for node in route.nodes() {
                        cluster.send(node, Down::Transfer(TransferOrder::Abort(transfer)));
                    }
                }
                Some(Action::Report(route, items, outcome)) => self.moved(route, &items, &outcome),
            }
        }
    }

    fn moved(&mut self, route: Route, items: &[Item], outcome: &Outcome) {
        let (from, to) = (route.from.node, route.to.node);
        let is_worker = |node| self.cluster.roster.is_worker(node);
        let (from_worker, to_worker) = (is_worker(from), is_worker(to));
        match outcome {
            Outcome::Stored => {
                self.traffic.0 += 1;
                *self.traffic.1.entry(route.purpose).or_default() +=
                    items.iter().map(Item::bytes).sum::<u64>();
            }
            Outcome::Severed if from_worker && to_worker => {
                self.cluster.roster.sever(self.cluster.now, from, to);
                self.jobs.reconsider();
            }
            Outcome::Failed(node, failure) if is_worker(*node) => self.blame(*node, failure),
            _ => {}
        }
        let cluster = &mut self.cluster;
        for item in items.iter().filter(|_| to_worker) {
            if let Item::Blob { blob, .. } | Item::Upload { blob, .. } = item {
                cluster.copies.copy_ended(*blob);
                if *outcome == Outcome::Stored {
                    cluster.copies.add(*blob, to);
                }
            }
        }
        match route.flow {
            Flow::Job(job) => {
                self.jobs.with(cluster, job, |job, cluster| job.moved(cluster, route, items, outcome))
            }
            Flow::Loans(client) => self.loans.ended(cluster, client, items, outcome),
            Flow::Repair => self.repair.advance(cluster),
            Flow::Request(node, number) => {
                let asker = Asker(node, number);
                match self
                    .errands
                    .get_mut(&asker)
                    .map(|errand| errand.moved(cluster, asker, route, items, outcome))
                {
                    Some(Err(refusal)) => self.finish_errand(asker, Err(refusal)),
                    // After a mishap the errand waits for the next tick, which keeps it from spinning.
                    Some(Ok(())) if *outcome == Outcome::Stored => self.advance_errand(asker),
                    _ => {}
                }
            }
        }
    }

    pub(crate) fn advance_errand(&mut self, asker: Asker) {
        if let Some(finish) =
            self.errands.get_mut(&asker).and_then(|errand| errand.advance(&mut self.cluster, asker))
        {
            self.finish_errand(asker, finish);
        }
    }

    fn finish_errand(&mut self, asker: Asker, finish: Finish) {
        let cluster = &mut self.cluster;
        self.errands.remove(&asker);
        cluster.table.close(cluster.now, asker.flow());
        let reply = match finish {
            // Its blobs are kept until the change is applied, even if the client leaves.
            Ok(Success::Change(change)) => return cluster.propose(change, Some(asker)),
            Ok(Success::Reply(reply)) => Ok(reply),
            Err(refusal) => Err(refusal),
        };
        cluster.copies.release(asker.flow());
        cluster.reply(asker, reply);
    }

    fn apply(&mut self, change: &Change) {
        let cluster = &mut self.cluster;
        // Matched by order, since a change that holds a NaN does not equal itself.
        let asker = cluster.proposed.pop_front().and_then(|(_, asker)| asker);
        let verdict = cluster.ledger.check(change);
        let touched = match change {
            Change::Add { dataset, .. } => Some(dataset.name.clone()),
            Change::End { job, .. } => Some(output_name(*job)),
            Change::Remove(name) => Some(name.clone()),
            _ => None,
        };
        let dataset = |ledger: &Ledger| Some(ledger.datasets.get(touched.as_ref()?)?.dataset.clone());
        let before = dataset(&cluster.ledger);
        cluster.ledger.apply(change);
        match (before, dataset(&cluster.ledger)) {
            (None, Some(added)) => {
                cluster.copies.list(&added, &mut cluster.roster);
                self.repair.review_soon(cluster.now);
            }
            (Some(removed), None) => cluster.copies.unlist(&removed),
            _ => {}
        }
        if let Change::Configure(setting) = change {
            cluster.settings.slots = cluster.ledger.slots.unwrap_or(cluster.settings.slots);
            cluster.table.set_slots(cluster.settings.slots);
            if let Setting::Drain(name, draining) = setting {
                let worker = cluster.roster.named(name);
                cluster.roster[worker].draining = *draining;
                self.repair.review_soon(cluster.now);
                self.jobs.reconsider();
            }
        }
        self.jobs.applied(cluster, change);
        if let Some(asker) = asker {
            if let Change::Add { .. } = change {
                cluster.copies.release(asker.flow());
            }
            let reply = verdict.and_then(|()| self.answer_to(change));
            self.cluster.reply(asker, reply);
        }
        self.wake_watchers();
    }

    fn tick(&mut self) {
        let now = self.cluster.now;
        let silent = self.cluster.links.values().filter(|link| now - link.heard > SESSION_TIMEOUT);
        silent
            .map(|link| link.session)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|session| self.hang_up(session));
        self.cluster.table.tick(now);
        self.jobs.tick(&mut self.cluster);
        self.errands
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|asker| self.advance_errand(asker));
        self.wake_watchers();
        if self.cluster.is_settled() {
            self.cluster.sweep();
            self.repair.advance(&mut self.cluster);
        }
        if now >= self.next_upkeep {
            self.next_upkeep = now + Duration::from_secs(1);
            self.expire_outputs();
        }
    }

    fn expire_outputs(&mut self) {
        let cluster = &mut self.cluster;
        let Some(keep) = cluster.ledger.keep_outputs.unwrap_or(cluster.settings.keep_outputs) else { return };
        let oldest_unix_ms =
            cluster.unix_ms().saturating_sub(keep.as_millis().try_into().unwrap_or(u64::MAX));
        let is_old = |origin: &Origin| matches!(origin, Origin::Job { committed_unix_ms, .. } if *committed_unix_ms < oldest_unix_ms);
        let old = cluster.ledger.datasets.iter().filter(|(_, entry)| is_old(&entry.origin));
        for change in old.map(|(name, _)| Change::Remove(name.clone())).collect::<Vec<_>>() {
            if cluster.ledger.check(&change).is_ok()
                && !cluster.proposed.iter().any(|(other, _)| *other == change)
            {
                cluster.propose(change, None);
            }
        }
    }
}
