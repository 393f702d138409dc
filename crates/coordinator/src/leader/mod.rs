//! The leader of one term. It dispatches each event to the part that handles it.
//!
//! | module | takes in |
//! |---|---|
//! | `sessions` | nodes that come and go, and what they send |
//! | `requests`, `operations` | what clients ask for: at once, or with transfers to wait for |
//! | `tries` | a request that a command may have sent before |
//! | `consent` | the withdrawal of labels from a data set |
//! | `rights` | what follows when something is no longer shared |
//! | `transfers` | what became of each transfer |
//! | `changes` | what the schedulers have committed |

mod carrying;
mod changes;
mod consent;
mod operations;
mod requests;
mod rights;
mod sessions;
mod transfers;
mod tries;

use crate::cluster::{Cluster, Command, Effort, LeaderInit, RequestId, SessionId};
use crate::data::{CopySearches, LazyAdoptions, Operation, RenderAhead};
use crate::job::Jobs;
use crate::transfers::attachments::Attachments;
use crate::transfers::loans::Loans;
use crate::tuning::{DEPARTURES_PER_TICK, MIN_LAPSE, REVIEW_PAUSE_PER_WORKER};
use sluice_catalog::Change;
use sluice_catalog::backup::Backups;
use sluice_protocol::*;
use std::collections::BTreeMap;
use std::time::Duration;

/// Something that happened.
///
/// `Opened` and each [request](ToLeader::is_request) must be held back until a quorum has confirmed this
/// leader *after* they arrived, and all that was committed by then is `Applied`. A deposed leader
/// could otherwise deny a commit, or delete the blobs of one.
#[derive(Clone, Debug)]
pub enum Event {
    /// A node with a credential for this role said hello.
    Opened(SessionId, Hello, Role),
    /// Its credential is the operators' shared one, so its name is only what it says.
    SharesCredential(SessionId),
    /// It sent a message.
    Received(SessionId, ToLeader),
    /// More of a long message has arrived, behind which its heartbeats have to wait.
    Receiving(SessionId),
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

/// The state machine. Give it events with [`Leader::handle`], and carry out what [`Leader::poll`]
/// returns.
pub struct Leader {
    cluster: Cluster,
    jobs: Jobs,
    attachments: Attachments,
    adoptions: LazyAdoptions,
    copy_searches: CopySearches,
    /// The files that each worker has sent ahead of its next listing, and their size.
    listed_ahead: BTreeMap<SessionId, (Vec<sluice_protocol::FoundFile>, u64)>,
    operations: BTreeMap<RequestId, Operation>,
    /// The look-up whose plan each client has last been given. Its entry in the audit log covers one selection too.
    planned: BTreeMap<sluice_slots::NodeId, (String, Reach)>,
    tries: tries::Tries,
    /// The workers that were gone, and wait for the log to say that they are back.
    returning: Vec<(SessionId, Hello)>,
    /// Clients that wait for a job to end, and until when.
    watchers: Vec<(RequestId, JobId, Time)>,
    /// Transfers completed, and their bytes.
    transfers: u64,
    transferred_bytes: BTreeMap<Purpose, u64>,
    render_ahead: RenderAhead,
    loans: Loans,
    backups: Backups,
    next_review: Time,
    next_housekeeping: Time,
    /// Whether work may be going on for which a right has been withdrawn.
    must_review_rights: bool,
    /// The scheduler whose full disk leaves the log only a reserve.
    full_disk: Option<u64>,
}

impl Leader {
    /// Starts a term.
    pub fn new(init: LeaderInit) -> Leader {
        let mut cluster = Cluster::new(init);
        Leader {
            attachments: Attachments::default(),
            adoptions: LazyAdoptions::inherit(&cluster),
            copy_searches: CopySearches::default(),
            jobs: Jobs::inherit(&mut cluster),
            next_review: cluster.now(),
            next_housekeeping: cluster.now(),
            cluster,
            operations: BTreeMap::new(),
            planned: BTreeMap::new(),
            tries: Default::default(),
            returning: Vec::new(),
            listed_ahead: BTreeMap::new(),
            watchers: Vec::new(),
            transfers: 0,
            transferred_bytes: BTreeMap::new(),
            render_ahead: RenderAhead::default(),
            loans: Loans::default(),
            backups: Backups::default(),
            must_review_rights: true,
            full_disk: None,
        }
    }

    /// Handles one event. `now` never goes back, and is read after the event happened.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.cluster.advance_to(now);
        self.cluster.begin_estimate();
        // It frees no slot and asks for none, and thousands come each second.
        let is_heartbeat = matches!(event, Event::Received(_, ToLeader::Heartbeat { .. }));
        match event {
            Event::Opened(session, hello, role) => self.open(session, hello, role),
            Event::SharesCredential(session) => self.cluster.note_shared_credential(session),
            Event::Received(session, message) => self.receive(session, message),
            Event::Receiving(session) => self.cluster.receiving(session),
            Event::Closed(session) => self.end_session(session),
            Event::Quorum(time) => self.cluster.confirm(time),
            Event::Applied(change) => self.apply(&change),
            Event::Tick => self.tick(),
        }
        if !is_heartbeat {
            self.run_transfers();
            if self.jobs.advance_cohorts(&mut self.cluster) {
                self.deliver_attachments();
                self.run_transfers();
            }
        }
    }

    /// For this span until now, sessions may have gone unread, so it counts toward no session's timeout.
    /// The next event must not be earlier than `now`.
    pub fn excuse_silence(&mut self, now: Time, span: Duration) {
        self.cluster.excuse_silence(now, span);
    }

    /// Call this before each event, if ticks come regularly. A long gap since the last then shows
    /// that the leader has stood still, and no node is blamed for that time.
    pub fn notice_lapse(&mut self, now: Time) {
        let gap = now - self.cluster.now();
        if gap >= MIN_LAPSE {
            tracing::info!(?gap, "the leader was held up");
            self.note_backlog(now, gap);
        }
    }

    /// For this span until now the leader has been behind with its messages, which is no node's fault.
    pub fn note_backlog(&mut self, now: Time, span: Duration) {
        self.cluster.note_lapse(now, span);
    }

    /// So many messages are waiting that the times of short transfers would mostly be the leader's.
    pub fn note_queue(&mut self, now: Time) {
        self.cluster.note_queue(now);
    }

    /// The tables of a job that has just ended. A large one's take seconds to free, so a server drops
    /// them on another thread. They are otherwise freed when the next job ends.
    pub fn take_remains(&mut self) -> Option<Box<dyn Send>> {
        self.jobs.remains.take()
    }

    /// The last event was a request of this analyst, and took so long. She is charged for whatever
    /// the estimates have missed.
    pub fn charge_measured(&mut self, user: &str, took: Duration) {
        self.cluster.charge_measured(user, took);
    }

    /// Says which scheduler's full disk leaves the log only a reserve, if any. That is kept for
    /// requests that can make room, so those that add something wait.
    pub fn note_full_disk(&mut self, scheduler: Option<u64>) {
        self.full_disk = scheduler;
    }

    /// The next command.
    pub fn poll(&mut self) -> Option<Command> {
        self.cluster.next_command()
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
        self.cluster.effort()
    }

    fn tick(&mut self) {
        let now = self.cluster.now();
        for session in self.cluster.silent_sessions().into_iter().take(DEPARTURES_PER_TICK) {
            self.close_session(session, None);
        }
        self.cluster.take_census_if_due();
        if std::mem::take(&mut self.must_review_rights) {
            self.stop_work_without_rights();
        }
        self.cluster.settle_rights();
        self.cluster.send_memos(false);
        self.cluster.confirm_memos();
        self.check_transfers();
        if now >= self.next_review {
            self.next_review = now + REVIEW_PAUSE_PER_WORKER * self.cluster.workers().len() as u32;
            self.jobs.tick(&mut self.cluster);
            self.deliver_attachments();
        }
        self.release_stopping_workers();
        self.advance_operations();
        self.cluster.release_maps_ahead();
        self.adoptions.advance(&mut self.cluster);
        self.render_ahead.advance(&mut self.cluster);
        self.wake_watchers();
        self.cluster.look_at_copies();
        if self.cluster.is_settled() {
            self.cluster.sweep();
            self.cluster.review_bookings();
            self.cluster.advance_repair();
            self.cluster.advance_spare_runs();
            self.cluster.prove_drains();
        }
        if now >= self.next_housekeeping {
            self.next_housekeeping = now + Duration::from_secs(1);
            for worker in self.cluster.review_health() {
                self.jobs.health_changed(&mut self.cluster, worker);
            }
            self.cluster.recall_transfers();
            self.cluster.expire_outputs();
            self.attachments.expire(&mut self.cluster);
            self.cluster.end_abandoned_uploads();
            // The log's reserve is for requests that make room, and may not last for a worker's return.
            if self.full_disk.is_none() {
                self.cluster.note_gone_workers();
                self.cluster.note_draining_workers();
                self.cluster.review_stand_ins();
                self.copy_searches.advance(&mut self.cluster);
            }
        }
    }
}
