//! One member of the Raft group. It catches up, answers its peers, and leads when it is elected.

use crate::catch_up::{LogPosition, catch_up};
use crate::duplicate_id::Verdict;
use crate::leader_term::{self, LeaderTerm, Raft};
use crate::peers::{Call, Card, Greeting, MAX_CALL_BYTES, Peers, Progress, Reply};
use crate::pieces::{self, Pieces};
use crate::raft::{self, Snapshot};
use crate::state_machine::StateMachine;
use crate::store::{LogStore, Write};
use crate::{MemberId, State};
use crate::{giving_way, history};
use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendError;
use sluice_protocol::encoding::Versions;
use sluice_protocol::{NoLeader, SchedulerStatus, Term};
use sluice_wire::{Opening, Receiver, Security, Sender};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

const GREETING_BYTES: usize = 4 << 10;
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a silent leader is still named as the leader.
const LEADER_SILENCE: Duration = Duration::from_secs(1);

/// How often a caller is told that its entries are still being stored.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// How long a candidate is asked to wait for a vote to be stored. A disk may hang for ever.
const MAX_VOTE_TIME: Duration = Duration::from_secs(300);

/// How long an idle connection is kept. Its caller may have vanished without closing it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// Who a member is, and who the others are.
#[derive(Clone)]
pub struct Config {
    /// This member.
    pub id: MemberId,
    /// Every member's address, this one's too. The ids are fixed when the cluster first starts.
    pub members: BTreeMap<MemberId, String>,
    /// Where the log is kept.
    pub folder: PathBuf,
    /// How peers are called.
    pub security: Security,
    /// Members not to wait for at the start. If this disk is old, what only they remember is lost.
    /// That is refused if an earlier process of this member could be running elsewhere.
    // Off (empty) by default: see --presume-lost in crates/server/src/config.rs, and
    // journal/rolled-back-disks.md.
    pub presume_lost: BTreeSet<MemberId>,
    /// Whether to take part with no log although most members have none. If the members that were
    /// replaced still run, there are then two quorums.
    // Off by default: see --force-join in crates/server/src/config.rs.
    pub force_join: bool,
    /// The versions that this member speaks and reads.
    pub versions: Versions,
}

impl Config {
    pub(crate) fn ids(&self) -> BTreeSet<MemberId> {
        self.members.keys().copied().collect()
    }
}

/// The cluster as one member sees it. It may be out of date, so it is for people and for redirects
/// only.
#[derive(Clone, Debug)]
pub struct Status {
    /// This member.
    pub id: MemberId,
    /// Whether it has checked its disk against its peers', and so takes part.
    pub caught_up: bool,
    /// Every member. Only the leader knows whether the others are up.
    pub members: Vec<SchedulerStatus>,
}

impl Status {
    /// The member that is believed to lead.
    pub fn leader(&self) -> Option<&SchedulerStatus> {
        self.members.iter().find(|member| member.leads)
    }
}

/// A member. Its owner passes it the connections of peers, and keeps calling
/// [`next_term`](Self::next_term).
pub struct Member<S: State> {
    config: Arc<Config>,
    store: LogStore,
    peers: Peers,
    machine: StateMachine<S>,
    /// Empty until the member has caught up, so that until then it *cannot* vote or acknowledge.
    raft: OnceCell<Raft<S>>,
    last_term_led: AtomicU64,
    /// The tasks that have snapshots made and that watch the commits, which end with the member.
    background: std::sync::Mutex<tokio::task::JoinSet<()>>,
}

impl<S: State> Member<S> {
    /// Reads the member's disk.
    pub fn open(config: Config) -> io::Result<Member<S>> {
        let ids = config.ids();
        if let Some(unknown) =
            config.presume_lost.iter().chain([&config.id]).find(|id| !ids.contains(id))
        {
            return Err(io::Error::other(format!(
                "scheduler {unknown} is not among the peers, {ids:?}"
            )));
        }
        let ((store, processes), config) =
            (LogStore::open(&config.folder, &ids)?, Arc::new(config));
        let (peers, machine) = (
            Peers::new(config.clone(), store.clone(), processes),
            StateMachine::new(store.clone(), config.versions),
        );
        Ok(Member {
            config,
            store,
            peers,
            machine,
            raft: OnceCell::new(),
            last_term_led: AtomicU64::new(0),
            background: Default::default(),
        })
    }

    /// Takes part until this member leads, and returns its term with the state at the start of it.
    /// The first call starts Raft on the current runtime. An error, such as a failed disk or
    /// another process with this id, is fatal.
    pub async fn next_term(&self) -> io::Result<(LeaderTerm<S>, S)> {
        self.peers.unless_stopped(self.await_election()).await
    }

    async fn await_election(&self) -> io::Result<(LeaderTerm<S>, S)> {
        let raft = self.raft.get_or_try_init(|| self.start()).await?;
        loop {
            let elected = raft
                .wait(None)
                .metrics(|now| now.state.is_leader() || now.running_state.is_err(), "")
                .await;
            raft.metrics().borrow_watched().running_state.clone().map_err(io::Error::other)?;
            elected.map_err(io::Error::other)?;
            match leader_term::confirm(raft).await {
                Ok(term) if self.last_term_led.fetch_max(term, Ordering::Relaxed) < term => {
                    self.peers.running_since.fetch_min(term, Ordering::Relaxed);
                    return Ok(LeaderTerm::begin(
                        raft.clone(),
                        &self.machine,
                        self.peers.clone(),
                        term,
                    ));
                }
                // The quorum came back after this member had given the term up. Raft has no call
                // for resigning, but a leader that transfers leadership to itself campaigns for a
                // later term.
                Ok(_) => raft
                    .trigger()
                    .transfer_leader(self.config.id)
                    .await
                    .map_err(io::Error::other)?,
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        }
    }

    async fn start(&self) -> io::Result<Raft<S>> {
        let may_end_a_term =
            catch_up(&self.config, &self.store, &self.peers, &self.machine).await?;
        tracing::info!("scheduler {} has caught up with its peers", self.config.id);
        let (peers, store, machine) =
            (self.peers.clone(), self.store.clone(), self.machine.clone());
        let config = Arc::new(raft::config(may_end_a_term));
        let started = Raft::new(self.config.id, config, peers, store, machine).await;
        let raft = started.map_err(io::Error::other)?;
        let mut background = self.background.lock().expect("nothing panics with the lock");
        background.spawn(giving_way::watch(raft.clone(), self.peers.clone()));
        background.spawn({
            let raft = raft.clone();
            let due = self.machine.snapshot_due.clone();
            async move {
                loop {
                    due.notified().await;
                    // If Raft has stopped, `next_term` says why.
                    _ = raft.trigger().snapshot().await;
                }
            }
        });
        Ok(raft)
    }

    /// A term since which enough members have been running at every moment, so that the log cannot
    /// have been rolled back. If it is later than the term that this member leads, that term is
    /// about to end.
    pub fn running_since(&self) -> Term {
        let sound_since = self.peers.continuity.borrow().sound_since;
        self.peers.running_since.load(Ordering::Relaxed).max(sound_since)
    }

    /// Tells the leader how many nodes reach this member but not the leader.
    pub fn report_stranded(&self, nodes: u32) {
        self.peers.stranded.store(nodes, Ordering::Relaxed);
    }

    /// A member whose disk is full, if that is this one or if no quorum has room. The log then lives
    /// on a small reserve, which should be spent only on changes that make room.
    pub fn short_of_room(&self) -> Option<MemberId> {
        self.peers.short_of_room()
    }

    /// Of the followers that have room, the one that has reported the most such nodes, and how many.
    pub fn most_sought(&self) -> Option<(MemberId, u32)> {
        self.peers.most_sought()
    }

    /// Asks a follower to take over, if this member leads. That ends its term in any case.
    pub async fn hand_over(&self, successor: MemberId) {
        if let Some(raft) = self.raft.get() {
            // If Raft has stopped, `next_term` says why.
            _ = raft.trigger().transfer_leader(successor).await;
        }
    }

    /// Looks at the state as far as this member has applied it, which may be out of date. This
    /// blocks while a change is being applied.
    pub fn read_local<T>(&self, look: impl FnOnce(&S) -> T) -> T {
        self.machine.read(look)
    }

    /// The cluster as this member sees it.
    pub fn status(&self) -> Status {
        let view = self.raft.get().map(|raft| {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            // Raft names the last leader for as long as there is no next one.
            let heard = metrics.last_leader_contact.is_some_and(|at| at.elapsed() < LEADER_SILENCE);
            metrics.current_leader.filter(|_| heard || metrics.state.is_leader())
        });
        let (me, caught_up, leader) = (self.config.id, view.is_some(), view.flatten());
        let status = |(id, address, follows)| {
            let up = if id == me { caught_up } else { follows };
            SchedulerStatus { id, address, leads: leader == Some(id), up }
        };
        let members = self.peers.addresses().into_iter().map(status).collect();
        Status { id: me, caught_up, members }
    }

    /// What keeps this member from having a leader, supposing that it has none.
    pub fn why_no_leader(&self) -> NoLeader {
        let (missing, is_out_of_room) = (self.peers.missing(), self.store.room().is_waiting());
        let lacks_admission = self.peers.lacks_admission.load(Ordering::Relaxed);
        NoLeader { catching_up: !self.raft.initialized(), missing, is_out_of_room, lacks_admission }
    }

    /// Answers a peer's calls until it hangs up. The caller has read [`Opening::Peer`] from it, and
    /// has checked that it holds a scheduler's credential.
    pub async fn answer<Out>(
        &self,
        receiver: Receiver<Opening>,
        sender: Sender<Out>,
    ) -> io::Result<()> {
        let (mut receiver, mut sender) =
            (receiver.retype::<Greeting>(GREETING_BYTES), sender.retype());
        let (caller, me): (Greeting, _) =
            (timeout(GREETING_TIMEOUT, receiver.recv()).await??, self.peers.process);
        if let Err(why) = self.peers.admit(&caller) {
            return sender.send(&(self.peers.card(), me, Reply::Refused(why))).await;
        }
        // A call can only follow the reply to the one before, so the caller was alive after that.
        let (mut receiver, mut replied) = (receiver.retype::<(Card, Call)>(MAX_CALL_BYTES), None);
        let mut send = async |reply| {
            sender.feed(&(self.peers.card(), me, reply));
            sender.flush_unless_stalled(IDLE_TIMEOUT).await
        };
        let mut pieces = Pieces::default();
        loop {
            let arrival = async { timeout(IDLE_TIMEOUT, receiver.recv_or_progress()).await? };
            let arrived = match self.peers.unless_stopped(arrival).await? {
                Some((_, Call::Piece(piece))) => {
                    pieces.push(&piece);
                    None
                }
                other => other,
            };
            let Some((card, mut call)) = arrived else {
                let bytes = (pieces.bytes() + receiver.unfinished_bytes()) as u64;
                send(Reply::Progress(Progress::Receiving(bytes))).await?;
                continue;
            };
            pieces.complete(call.snapshot_mut());
            let verdict = match call {
                Call::Identify => Verdict::Member,
                _ => self.peers.judge_caller(&caller, &card, receiver.version(), replied).await,
            };
            let mut reply = match verdict {
                Verdict::Member => {
                    let patience = match call {
                        Call::Append(_) | Call::Snapshot(..) | Call::CouldLead(()) => Duration::MAX,
                        Call::Vote(_) => MAX_VOTE_TIME,
                        // The others wait for the disk only if Raft is busy storing a vote.
                        _ => PROGRESS_INTERVAL,
                    };
                    let reply = async {
                        self.reply(caller.from, &card, call).await.map_err(io::Error::other)
                    };
                    let (mut reply, began) =
                        (pin!(self.peers.unless_stopped(reply)), std::time::Instant::now());
                    loop {
                        match timeout(PROGRESS_INTERVAL, &mut reply).await {
                            Ok(Ok(reply)) => break reply,
                            Ok(Err(error)) => break Reply::Refused(error.to_string()),
                            Err(_) if began.elapsed() >= patience => break Reply::CatchingUp,
                            Err(_) => send(Reply::Progress(Progress::Storing)).await?,
                        }
                    }
                }
                Verdict::Unproven => Reply::Repeat,
                Verdict::Duplicate => Reply::Duplicate,
            };
            for piece in pieces::split(reply.snapshot_mut()) {
                send(Reply::Piece(piece)).await?;
            }
            replied = Some(std::time::Instant::now());
            send(reply).await?;
        }
    }

    async fn reply(
        &self,
        from: MemberId,
        card: &Card,
        call: Call,
    ) -> Result<Reply, Box<dyn std::error::Error + Send + Sync>> {
        let sound_since = self.peers.continuity.borrow().sound_since;
        let is_doubted = |leader: &raft::Vote| leader.leader_id.term < sound_since;
        Ok(match (call, self.raft.get()) {
            (Call::Identify | Call::Position, _) => {
                LogPosition::of(&self.store, &self.peers).map_or(Reply::CatchingUp, Reply::Position)
            }
            (Call::Doubt(term), _) => {
                self.peers.continuity.send_modify(|it| it.doubt(term));
                LogPosition::of(&self.store, &self.peers).map_or(Reply::CatchingUp, Reply::Position)
            }
            (Call::Duplicate, _) => {
                self.peers.note_reported_duplicate(from);
                Reply::Refused("it is stopping".into())
            }
            (Call::State, _) => Reply::State(Box::new(self.store.read(Clone::clone))),
            (Call::Revoked, _) => Reply::Revoked(self.config.security.revoked()),
            (Call::Piece(_), _) => Reply::Refused("a piece of a snapshot is no call".into()),
            (_, None) => Reply::CatchingUp,
            _ if self.store.room().is_waiting() => Reply::CatchingUp,
            _ if self.peers.is_foreign(card) => {
                Reply::Refused(history::advice(&[from, self.config.id]))
            }
            (Call::CouldLead(()), _) => {
                Reply::CouldLead(giving_way::could_lead(&self.peers, from).await)
            }
            (Call::Test(_), _) => Reply::Noted(()),
            (Call::HandOver(request), Some(raft)) => {
                raft.handle_transfer_leader(request).await??;
                Reply::Noted(())
            }
            (Call::Append(request), _) if is_doubted(&request.vote) => Reply::CatchingUp,
            (Call::Snapshot(vote, ..), _) if is_doubted(&vote) => Reply::CatchingUp,
            (Call::Append(it), _)
                if self.store.is_contradicted(&it.vote, it.prev_log_id, &it.entries)
                    || self.peers.has_other_previous(card, &it) =>
            {
                self.give_way_to(from).await?
            }
            (Call::Snapshot(vote, meta, _), _)
                if self.store.is_contradicted(&vote, meta.last_log_id, &[]) =>
            {
                self.give_way_to(from).await?
            }
            (Call::PreVote(request), Some(raft)) => Reply::Vote(raft.pre_vote(request).await?),
            (Call::Vote(request), Some(raft)) => Reply::Vote(raft.vote(request).await?),
            (Call::Append(request), Some(raft)) => {
                match (request.vote.leader_id.term, raft.append_entries(request).await?) {
                    (term, Ok(last)) => {
                        self.peers.running_since.fetch_min(term, Ordering::Relaxed);
                        Reply::Appended(last)
                    }
                    (_, Err(AppendError::Conflict { log_id, .. })) => Reply::Conflict(log_id),
                    (_, Err(AppendError::HigherVote(vote))) => Reply::HigherVote(vote),
                }
            }
            (Call::Snapshot(vote, meta, snapshot), Some(raft)) => {
                // A snapshot does not show where the logs have parted, if they have.
                if self.peers.has_missed_a_start(card) {
                    self.store.write(Write::KeepCopy { for_good: true }).await?;
                }
                let snapshot = Snapshot { meta, snapshot };
                Reply::Installed(raft.install_full_snapshot(vote, snapshot).await?.vote)
            }
        })
    }

    /// Keeps this log and stops, because the leader's has parted from it. The next process catches
    /// up like any other.
    async fn give_way_to(&self, leader: MemberId) -> io::Result<Reply> {
        self.store.write(Write::KeepCopy { for_good: true }).await?;
        self.peers.stop(format!(
            "scheduler {leader} leads without changes that this one has committed, so the \
             schedulers have gone on separately. This log is kept in {}. See that only one process \
             runs with each id, and start this one again",
            self.config.folder.display()
        ));
        Ok(Reply::CatchingUp)
    }
}
