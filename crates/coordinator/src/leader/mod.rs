//! The leader of one term. It dispatches each event to the part that handles it.
//!
//! | module | takes in |
//! |---|---|
//! | `sessions` | nodes that come and go, and what they send |
//! | `requests`, `operations` | what clients ask for: at once, or with transfers to wait for |
//! | `rights` | what follows when something is no longer shared |
//! | `transfers` | what the slot table decides, and what became of each transfer |
//! | `changes` | what the schedulers have committed |

mod changes;
mod operations;
mod requests;
mod rights;
mod sessions;
mod transfers;

use crate::cluster::quota::Quotas;
use crate::cluster::reachability::ReachabilityProbes;
use crate::cluster::replicas::Replicas;
use crate::cluster::workers::WorkerRegistry;
use crate::cluster::{Cluster, Effort, RequestId};
use crate::data::{Operation, PendingUploads, RenderAhead, Repair};
use crate::job::Jobs;
use crate::meta::backup::Backups;
use crate::network::{Flow, NodeId, SlotTable};
use crate::transfers::attachments::Attachments;
use crate::transfers::loans::Loans;
use crate::{Admission, Change, MetaState, Settings};
use rand::{SeedableRng, rngs::StdRng};
use rustc_hash::FxHashMap;
use sluice_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// An id is its leader's term, followed by this many bits of a counter, plus the offset of the
/// latest [`Change::ColdStart`].
const COUNTER_BITS: u32 = 40;
/// How long after an election the workers are given to come and say what they hold.
const SETTLE: Duration = Duration::from_secs(2);

/// What a leader starts from.
pub struct LeaderInit {
    /// Its term, which a quorum has confirmed.
    pub term: Term,
    /// The metadata of a founded cluster, with every change of earlier terms applied.
    pub meta: MetaState,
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

/// The server's id for a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// Something that happened.
///
/// `Opened` and each [`ToLeader::Request`] must be held back until a quorum has confirmed this
/// leader *after* they arrived, and all that was committed by then is `Applied`. A deposed leader
/// could otherwise deny a commit, or delete the blobs of one.
#[derive(Clone, Debug)]
pub enum Event {
    /// A node with a credential for this role said hello.
    Opened(SessionId, Hello, Role),
    /// It sent a message.
    Received(SessionId, ToLeader),
    /// Its connection broke.
    Closed(SessionId),
    /// A quorum that was asked at this time confirmed the leader.
    Quorum(Time),
    /// The next change of the log is committed. It is the oldest that this leader has proposed and
    /// not heard of.
    Applied(Change),
    /// Time has passed; send one about every 50 ms.
    Tick,
}

/// Something for the server to do. Commands are carried out in order.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Send a message.
    Send(SessionId, FromLeader),
    /// Close a connection, after what was sent on it.
    Close(SessionId),
    /// Append a change to the log. If that fails, drop this leader.
    Propose(Change),
}

/// The state machine. Give it events with [`Leader::handle`], and carry out what [`Leader::poll`]
/// returns.
pub struct Leader {
    term: Term,
    cluster: Cluster,
    jobs: Jobs,
    attachments: Attachments,
    operations: BTreeMap<RequestId, Operation>,
    /// Clients that wait for a job to end, and until when.
    watchers: Vec<(RequestId, JobId, Time)>,
    /// Transfers completed, and their bytes.
    transfers: u64,
    transferred_bytes: BTreeMap<Purpose, u64>,
    render_ahead: RenderAhead,
    repair: Repair,
    reachability: ReachabilityProbes,
    loans: Loans,
    backups: Backups,
    nodes_by_session: FxHashMap<SessionId, NodeId>,
    next_client: u32,
    next_housekeeping: Time,
    /// Whether work may be going on for which a right has been withdrawn.
    must_review_rights: bool,
}

impl Leader {
    /// Starts a term.
    pub fn new(
        LeaderInit { term, meta, mut settings, admission, seed, now, unix_ms }: LeaderInit,
    ) -> Leader {
        settings.slots = meta.slots.unwrap_or(settings.slots);
        let first_id = meta.id_offset + (term << COUNTER_BITS);
        let mut table =
            SlotTable::new(admission, settings.slots, settings.port_rate, first_id, now);
        table.open(Flow::Repair, "", 0);
        let (mut workers, mut replicas) = (WorkerRegistry::default(), Replicas::default());
        workers.expect_from(now);
        meta.datasets.values().for_each(|entry| replicas.add_dataset(&entry.dataset, &mut workers));
        for name in &meta.draining {
            let worker = workers.named(name);
            workers[worker].draining = true;
        }
        let mut repair = Repair::default();
        repair.review_soon(now);
        let mut cluster = Cluster {
            now,
            began: now,
            began_unix_ms: unix_ms,
            settles: now + SETTLE,
            settings,
            uploads: PendingUploads::inherit(&meta.uploads, now),
            meta,
            workers,
            sessions: FxHashMap::default(),
            replicas,
            table,
            quotas: Quotas::default(),
            selectivity: BTreeMap::new(),
            rng: StdRng::from_seed(seed),
            next_id: first_id,
            effort: Effort::default(),
            missing_files: Default::default(),
            commands: VecDeque::new(),
            proposed: VecDeque::new(),
            unaudited: Vec::new(),
        };
        Leader {
            term,
            attachments: Attachments::default(),
            jobs: Jobs::inherit(&mut cluster),
            cluster,
            operations: BTreeMap::new(),
            watchers: Vec::new(),
            transfers: 0,
            transferred_bytes: BTreeMap::new(),
            render_ahead: RenderAhead::default(),
            repair,
            reachability: ReachabilityProbes::default(),
            loans: Loans::default(),
            backups: Backups::default(),
            nodes_by_session: FxHashMap::default(),
            next_client: NodeId::FIRST_CLIENT.0,
            next_housekeeping: now,
            must_review_rights: true,
        }
    }

    /// Handles one event. `now` never goes back, and is read after the event happened.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.cluster.now = now;
        match event {
            Event::Opened(session, hello, role) => self.open(session, hello, role),
            Event::Received(session, message) => {
                if let Some(&node) = self.nodes_by_session.get(&session) {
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

    /// Checks the invariants of every job's tables. This goes over all of them, so it is for tests
    /// and the simulator.
    ///
    /// # Panics
    /// If one is broken.
    pub fn check_invariants(&self) {
        self.jobs.check(&self.cluster);
    }

    /// How much it has had to do so far.
    pub fn effort(&self) -> Effort {
        self.cluster.effort
    }

    /// The leader's cluster, for tests of the parts that work on it.
    #[cfg(test)]
    pub(crate) fn into_cluster(self) -> Cluster {
        self.cluster
    }

    fn tick(&mut self) {
        let now = self.cluster.now;
        self.close_silent_sessions();
        if std::mem::take(&mut self.must_review_rights) {
            self.stop_work_without_rights();
        }
        self.cluster.table.tick(now);
        self.avoid_unreachable_workers();
        self.jobs.tick(&mut self.cluster);
        self.deliver_attachments();
        self.advance_operations();
        self.render_ahead.advance(&mut self.cluster);
        self.wake_watchers();
        if self.cluster.is_settled() {
            self.cluster.sweep();
            self.repair.advance(&mut self.cluster);
        }
        if now >= self.next_housekeeping {
            self.next_housekeeping = now + Duration::from_secs(1);
            for worker in self.cluster.review_health() {
                self.jobs.health_changed(&mut self.cluster, worker);
            }
            self.expire_outputs();
            self.attachments.expire(&mut self.cluster);
            self.cluster.end_abandoned_uploads();
        }
    }
}
