//! RPCs between members. A connection carries one call and its reply at a time.
//!
//! Raft uses a separate [`PeerClient`] for heartbeats, for entries and for snapshots, so a long
//! message never delays a short one.
//!
//! No timeout depends on a message's size, because nobody knows the link's rate. The one called
//! reports its [`Progress`] instead, and a call fails only when those reports stop.

use crate::catch_up::LogPosition;
use crate::disk::StoredProcesses;
use crate::duplicate_id::{Place, ProcessHistory, ProcessId, Roster, Verdict};
use crate::history::origins_differ;
use crate::pieces::{self, Pieces};
use crate::raft::{LogId, SnapshotMeta, Types, Vote};
use crate::store::{LogStore, RaftState, Write};
use crate::{Config, MemberId, pace};
use bytes::Bytes;
use futures_util::future::join_all;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::Version;
use sluice_protocol::units::show_bytes;
use sluice_protocol::{ContentHash, MissingSchedulers, Revocation};
use sluice_wire::{Opening, Receiver, Role, Sender, framed_with};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::SetOnce;
use tokio::time::timeout;

/// The largest message, which is a whole log. A snapshot is sent in [pieces].
pub const MAX_CALL_BYTES: usize = 1 << 30;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a peer may be silent after a call.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same, once it has reported progress. There is then more to lose by starting again, and the
/// link may be so full that TCP has to resend a packet several times.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer that has left a call unanswered for this long is reported as missing.
const MISSING_AFTER: Duration = Duration::from_millis(500);

/// Follows [`Opening::Peer`]. It reveals a wrong `--peers`, which could otherwise let two quorums
/// form.
#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub(crate) from: MemberId,
    process: ProcessId,
    /// Where the caller believes itself to be.
    address: String,
    to: MemberId,
    members: BTreeSet<MemberId>,
}

/// What a member says of itself with every call and reply.
#[derive(Serialize, Deserialize)]
pub struct Card {
    /// The [origin](crate::History::origin) of its log, as far as it is known to be committed.
    origin: Vec<u128>,
    /// How many [starts](crate::History::starts) that history has.
    starts: usize,
    /// It is itself the latest process of its member here.
    roster: Roster,
    /// The latest process of each member that has caught up.
    voters: Roster,
    /// Whether its number in the roster can no longer be raised.
    is_fixed: bool,
    /// How long its disk took over its latest write.
    sync_time: Duration,
    /// See [`Peers::stranded`].
    stranded: u32,
    /// Whether its disk is full, so that it lives on its [reserve](crate::room).
    is_short: bool,
    /// With a [`Call::Append`], the hash of the entry that the new ones follow. Raft compares only its
    /// term and index, which the clone of a leader gives to other entries.
    previous: Option<ContentHash>,
}

/// What one member asks of another.
#[derive(Clone, Serialize, Deserialize)]
pub enum Call {
    /// Asks only which process answers. Even a duplicate may ask this.
    Identify,
    /// Another process runs with the id of the one called.
    Duplicate,
    /// Asks for its vote and its last entry.
    Position,
    /// Asks for all that it has stored.
    State,
    /// Raft's PreVote.
    PreVote(VoteRequest<Types>),
    /// Raft's RequestVote.
    Vote(VoteRequest<Types>),
    /// Raft's AppendEntries.
    Append(AppendEntriesRequest<Types>),
    /// Raft's InstallSnapshot.
    Snapshot(Vote, SnapshotMeta, Bytes),
    /// Commits up to this term may be lost.
    Doubt(u64),
    /// Raft's TimeoutNow: the leader names its successor.
    HandOver(TransferLeaderRequest<Types>),
    /// Asks which credentials it refuses.
    Revoked,
    /// A piece of the snapshot in the next call. It has no reply.
    Piece(Bytes),
    /// Asks whether it has a quorum without the caller, which cannot commit.
    CouldLead(()),
    /// Padding, which shows that large packets pass.
    Test(Bytes),
}

impl Call {
    pub(crate) fn snapshot_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Call::Snapshot(_, _, snapshot) => Some(snapshot),
            _ => None,
        }
    }
}

/// The answer to a [`Call`]. It is sent with the [`Card`] and the [`ProcessId`] of the process that
/// answers.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The caller must repeat the call, to prove that it is alive.
    Repeat,
    /// Another process runs with the caller's id.
    Duplicate,
    Position(LogPosition),
    State(Box<RaftState>),
    Vote(VoteResponse<Types>),
    Appended(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
    Installed(Vote),
    Refused(String),
    /// It is alive, but cannot take part in Raft yet.
    CatchingUp,
    /// The answer is still to come.
    Progress(Progress),
    /// The call has arrived, and has no answer.
    Noted(()),
    Revoked(Vec<Revocation>),
    /// A piece of the snapshot in the answer, which is still to come.
    Piece(Bytes),
    CouldLead(bool),
}

/// How far the one called has come with a long call.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Progress {
    /// So many of its bytes have arrived.
    Receiving(u64),
    /// All have, and are being applied or synced.
    Storing,
}

impl Reply {
    pub(crate) fn snapshot_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Reply::State(state) => state.snapshot.as_mut().map(|(_, snapshot)| snapshot),
            _ => None,
        }
    }

    /// The error for a reply that is not of the kind asked for.
    pub fn unexpected(self) -> io::Error {
        match self {
            Reply::Refused(why) => io::Error::other(why),
            Reply::CatchingUp => io::Error::other("it has not caught up with its peers yet"),
            _ => io::Error::other("a peer answered another question"),
        }
    }
}

/// Where the members are, and when each was last heard.
#[derive(Clone)]
pub struct Peers {
    config: Arc<Config>,
    store: LogStore,
    pub process: ProcessId,
    /// The first term whose leader was heard by this process, or by a peer that was running when it
    /// started, and so on back. `Term::MAX` until there is one.
    pub running_since: Arc<AtomicU64>,
    pub continuity: Arc<tokio::sync::watch::Sender<crate::continuity::Continuity>>,
    /// Why this process must stop. From then on it neither calls nor answers.
    stopped: Arc<SetOnce<String>>,
    peers: Arc<Mutex<BTreeMap<MemberId, Peer>>>,
    /// The roster, and whether this process's number in it is fixed.
    roster: Arc<Mutex<(Roster, bool)>>,
    /// Locked after the roster.
    voters: Arc<Mutex<Roster>>,
    /// Whether the latest voter with this id is known to have used another file than this process.
    voter_is_elsewhere: Arc<AtomicBool>,
    /// That voter, whether this disk or only a peer knows of it. Locked last.
    own_voter: Arc<Mutex<Roster>>,
    /// How many nodes reach this member but not the leader.
    pub stranded: Arc<AtomicU32>,
    /// Whether this member waits only because it is a newcomer, and too many others are.
    pub lacks_admission: Arc<AtomicBool>,
    /// Until then, this member [neither leads nor campaigns](crate::giving_way).
    stands_back_until: Arc<Mutex<Instant>>,
}

struct Peer {
    address: String,
    /// The address that it gave when it last called. It is tried in turn with the configured one,
    /// so that a member can be replaced on another machine without restarting the rest.
    announced: String,
    accepted_entries: Option<Instant>,
    /// When it was first sent entries after it last accepted some. Heartbeats have none.
    lacks_entries_since: Option<Instant>,
    /// When it was first called after it was last heard.
    unanswered_since: Option<Instant>,
    /// When the latest long call to it began, and what it last said of that call, until it ends.
    progress: Option<(Instant, Progress)>,
    /// The version last agreed with it, once it has been heard.
    version: Option<Version>,
    processes: ProcessHistory,
    /// These three are from its latest [`Card`].
    sync_time: Duration,
    stranded: u32,
    is_short: bool,
    /// The latest term in which it has voted for this member.
    voted_in: Option<u64>,
}

impl Peer {
    fn is_missing(&self) -> bool {
        self.unanswered_since.is_some_and(|since| since.elapsed() > MISSING_AFTER)
    }

    fn gets_only_heartbeats(&self) -> bool {
        self.follows() && self.lacks_entries_since.is_some_and(|it| it.elapsed() > CALL_TIMEOUT / 2)
    }

    fn follows(&self) -> bool {
        self.accepted_entries.is_some_and(|at| at.elapsed() < CALL_TIMEOUT)
    }
}

impl Peers {
    pub fn new(config: Arc<Config>, store: LogStore, stored: StoredProcesses) -> Peers {
        let StoredProcesses { mut roster, voters, is_copy } = stored;
        let process = ProcessId::at(config.members.get(&config.id).map_or("", String::as_str));
        roster.begin(config.id, process);
        let peer = |at: &String| Peer {
            address: at.clone(),
            announced: at.clone(),
            accepted_entries: None,
            lacks_entries_since: None,
            unanswered_since: None,
            progress: None,
            version: None,
            processes: ProcessHistory::default(),
            sync_time: Duration::ZERO,
            stranded: 0,
            is_short: false,
            voted_in: None,
        };
        let peers = config.members.iter().map(|(id, address)| (*id, peer(address))).collect();
        Peers {
            config,
            store,
            process,
            running_since: Arc::new(AtomicU64::new(u64::MAX)),
            continuity: Arc::default(),
            stopped: Arc::default(),
            peers: Arc::new(Mutex::new(peers)),
            roster: Arc::new(Mutex::new((roster, false))),
            own_voter: Arc::new(Mutex::new(voters.clone())),
            voters: Arc::new(Mutex::new(voters)),
            voter_is_elsewhere: Arc::new(is_copy.into()),
            stranded: Arc::default(),
            lacks_admission: Arc::default(),
            stands_back_until: Arc::new(Mutex::new(Instant::now())),
        }
    }

    pub fn card(&self) -> Card {
        let (roster, is_fixed) = self.roster().clone();
        let (sync_time, stranded) = (self.store.sync_time(), self.stranded.load(Relaxed));
        let (origin, starts, voters) = (self.origin(), self.starts(), self.voters().clone());
        let is_short = self.store.room().is_short();
        Card {
            origin,
            starts,
            roster,
            voters,
            is_fixed,
            sync_time,
            stranded,
            is_short,
            previous: None,
        }
    }

    /// Whether this member has something else in the entry that a current leader's new ones follow.
    pub fn has_other_previous(&self, card: &Card, append: &AppendEntriesRequest<Types>) -> bool {
        let vote = self.store.read(|state| state.vote);
        let ours = append.prev_log_id.and_then(|it| self.store.hash_of(it));
        vote.is_some_and(|it| it.leader_id.term <= append.vote.leader_id.term)
            && ours.zip(card.previous).is_some_and(|(ours, theirs)| ours != theirs)
    }

    fn starts(&self) -> usize {
        self.store.read_claimed(|_, claim| claim.committed.starts.len()).unwrap_or_default()
    }

    /// Whether this card's sender has seen a start that this member has missed.
    pub fn has_missed_a_start(&self, card: &Card) -> bool {
        card.starts > self.starts()
    }

    fn origin(&self) -> Vec<u128> {
        self.store.read_claimed(|_, claim| claim.committed.origin.clone()).unwrap_or_default()
    }

    /// Whether the terms of this card's sender have nothing to do with ours.
    pub fn is_foreign(&self, card: &Card) -> bool {
        origins_differ(&self.origin(), &card.origin)
    }

    /// This process's number in the roster.
    pub fn number(&self) -> u64 {
        self.roster().0.number(self.config.id)
    }

    /// Makes `number` final, unless it has been raised since.
    pub fn fix_number(&self, number: u64) -> bool {
        let (roster, is_fixed) = &mut *self.roster();
        *is_fixed = roster.number(self.config.id) == number;
        *is_fixed
    }

    pub fn keep_rosters(&self) {
        let (roster, _) = &*self.roster();
        self.store.write_later(Write::Roster(roster.clone()));
        self.store.write_later(Write::Voters(self.voters().clone()));
    }

    /// Stores that this process is its member's voter. The peers are not told until
    /// [`become_voter`](Self::become_voter), so that they never know of one that this disk does not.
    pub fn prepare_to_vote(&self) {
        let (roster, _) = &*self.roster();
        let mut voters = self.voters().clone();
        voters.learn(roster, self.config.id);
        self.store.write_later(Write::Voters(voters));
        self.store.write_later(Write::Home);
    }

    /// Returns whether it takes the place of a voter that used another file.
    pub fn become_voter(&self) -> bool {
        let (roster, _) = &*self.roster();
        self.voters().learn(roster, self.config.id);
        self.own_voter().learn(roster, self.config.id);
        self.voter_is_elsewhere()
    }

    fn own_voter(&self) -> MutexGuard<'_, Roster> {
        self.own_voter.lock().expect("nothing panics with the lock")
    }

    /// Whether this process cannot know that its member's latest voter is dead. The machine's name counts
    /// only against a copy, since a container may get a new one at each start.
    pub fn is_newcomer(&self) -> bool {
        let place = match self.voter_is_elsewhere() {
            true => Place::AddressAndMachine,
            // `--presume-lost` is the operator's word that this disk is as its scheduler left it.
            false if self.config.members.len() > 1 && self.config.presume_lost.is_empty() => {
                Place::Address
            }
            false => return false,
        };
        self.own_voter().is_elsewhere(self.config.id, self.process, place)
    }

    pub fn voter_is_elsewhere(&self) -> bool {
        self.voter_is_elsewhere.load(Relaxed)
    }

    /// Whether the members that this process has heard make a quorum with it.
    pub fn has_heard_a_quorum(&self) -> bool {
        let peers = self.peers();
        peers.values().filter(|peer| peer.version.is_some()).count() >= peers.len() / 2
    }

    /// Raises this process's number above any that a peer knows, if it still may.
    fn overtake(&self, card: &Card) {
        if let (roster, false) = &mut *self.roster() {
            roster.overtake(&card.roster, self.config.id);
        }
    }

    /// Takes in the card of a process that has been judged to be the member.
    fn hear(&self, from: MemberId, card: &Card, version: Version) {
        self.with_peer(from, |peer| {
            (peer.sync_time, peer.stranded) = (card.sync_time, card.stranded);
            peer.is_short = card.is_short;
            (peer.version, peer.unanswered_since) = (Some(version), None);
        });
        self.overtake(card);
        let (me, is_foreign) = (self.config.id, self.is_foreign(card));
        let is_running = self.store.read_claimed(|_, claim| claim.is_running) == Some(true);
        let mut rosters = (self.roster(), self.voters());
        let (roster, voters) = (&mut rosters.0.0, &mut *rosters.1);
        if !is_foreign && card.roster.outranks(roster, me) {
            self.note_reported_duplicate(from);
        }
        if !is_foreign && card.voters.outranks(voters, me) {
            self.own_voter().learn(&card.voters, me);
            self.voter_is_elsewhere.store(true, Relaxed);
        }
        let told_of = |id: &&MemberId| **id != me && (**id == from || !is_foreign);
        let told_of = self.config.members.keys().filter(told_of);
        let is_news =
            |id: &&MemberId| roster.learn(&card.roster, **id) | voters.learn(&card.voters, **id);
        if told_of.filter(is_news).count() > 0 && is_running {
            drop(rosters);
            self.keep_rosters();
        }
    }

    /// Whether this member has voted so lately that, with these disks, that election may still be
    /// under way.
    pub fn awaits_election(&self) -> bool {
        let (peers, me) = (self.peers(), self.config.id);
        let answering = peers.iter().filter(|(id, peer)| **id != me && !peer.is_missing());
        let (times, members) = (answering.map(|(_, peer)| peer.sync_time).collect(), peers.len());
        drop(peers);
        self.store.vote_age() < pace::patience(self.store.sync_time(), times, members)
    }

    /// Notes a peer's vote for this member, and returns all that have given theirs in this term.
    pub fn note_vote(&self, voter: MemberId, term: u64) -> Vec<MemberId> {
        self.with_peer(voter, |peer| peer.voted_in = peer.voted_in.max(Some(term)));
        self.peers().iter().filter(|(_, it)| it.voted_in >= Some(term)).map(|(id, _)| *id).collect()
    }

    /// Of the followers that have room, the one that the most stranded nodes reach, and how many do.
    pub fn most_sought(&self) -> Option<(MemberId, u32)> {
        let peers = self.peers();
        let followers = peers.iter().filter(|(_, peer)| peer.follows() && !peer.is_short);
        followers.map(|(id, peer)| (*id, peer.stranded)).max_by_key(|(_, stranded)| *stranded)
    }

    /// A member whose disk is full, if that is this one or if no quorum has room.
    pub fn short_of_room(&self) -> Option<MemberId> {
        if self.store.room().is_short() {
            return Some(self.config.id);
        }
        let peers = self.peers();
        let with_room = peers.values().filter(|peer| peer.follows() && !peer.is_short).count();
        let short = peers.iter().find(|(_, peer)| peer.is_short && !peer.is_missing());
        short.map(|(id, _)| *id).filter(|_| with_room < peers.len() / 2)
    }

    /// Returns once a write of this member has to wait for room.
    pub async fn until_out_of_room(&self) {
        let room = self.store.room();
        while !room.is_waiting() {
            tokio::time::sleep(crate::room::RETRY_INTERVAL).await;
        }
    }

    /// A client for one member, which connects when it is first used and again after any failure.
    pub fn client(&self, to: MemberId) -> PeerClient {
        PeerClient { peers: self.clone(), to, connection: None }
    }

    /// Each member's address, and whether it has recently accepted entries from this one. The
    /// address is the one that the member announced, because a follower calls nobody and so would
    /// never find out that its leader has moved.
    pub fn addresses(&self) -> Vec<(MemberId, String, bool)> {
        self.peers()
            .iter()
            .map(|(id, peer)| (*id, peer.announced.clone(), peer.follows()))
            .collect()
    }

    /// The peers that do not answer. A member with no leader keeps calling all of them, either to
    /// catch up or to ask for their votes.
    pub fn missing(&self) -> MissingSchedulers {
        let peers = self.peers();
        let missing = peers.iter().filter(|(_, peer)| peer.is_missing());
        MissingSchedulers(missing.map(|(id, peer)| (*id, peer.announced.clone())).collect())
    }

    /// The other members.
    pub fn others(&self) -> Vec<MemberId> {
        self.config.members.keys().copied().filter(|id| *id != self.config.id).collect()
    }

    pub fn is_following(&self, id: MemberId) -> bool {
        self.with_peer(id, |peer| peer.follows())
    }

    pub fn has_all_entries(&self, id: MemberId) -> bool {
        self.with_peer(id, |peer| peer.follows() && peer.lacks_entries_since.is_none())
    }

    /// What a peer last said of a long call that is under way.
    pub fn progress_of(&self, id: MemberId) -> Option<Progress> {
        self.with_peer(id, |peer| Some(peer.progress?.1))
    }

    pub fn stand_back_for(&self, span: Duration) {
        *self.stands_back_until.lock().expect("nothing panics with the lock") =
            Instant::now() + span;
    }

    pub fn is_standing_back(&self) -> bool {
        Instant::now() < *self.stands_back_until.lock().expect("nothing panics with the lock")
    }

    /// Says what holds up a commit.
    pub fn why_slow(&self) -> String {
        let describe = |(id, peer): (&MemberId, &Peer)| match peer.progress {
            Some((since, Progress::Receiving(bytes))) => {
                let rate = show_bytes((bytes as f64 / since.elapsed().as_secs_f64()) as u64);
                Some(format!("scheduler {id} is receiving the log at {rate}/s"))
            }
            Some((_, Progress::Storing)) => Some(format!("scheduler {id} is waiting for its disk")),
            None if peer.gets_only_heartbeats() => Some(format!(
                "scheduler {id} gets heartbeats but not the log; check the network's MTU"
            )),
            None => peer.is_missing().then(|| format!("scheduler {id} does not answer")),
        };
        let mut delays = Vec::from_iter(self.peers().iter().filter_map(describe));
        let others = self.others();
        let have_the_log = others.iter().filter(|id| self.has_all_entries(**id)).count();
        if delays.is_empty() || have_the_log >= others.len() / 2 {
            delays.push("check the leader's own disk".into());
        }
        delays.join("; ")
    }

    /// The newest version that every member speaks, if all have been heard since this one started.
    pub fn common_version(&self) -> Option<Version> {
        let peers = self.peers();
        let mut others = peers.iter().filter(|(id, _)| **id != self.config.id);
        others.try_fold(self.config.versions.newest, |all, (_, peer)| Some(all.min(peer.version?)))
    }

    /// Checks that a caller means this member of this cluster.
    pub fn admit(&self, Greeting { from, to, members, .. }: &Greeting) -> Result<(), String> {
        let (me, ours) = (self.config.id, self.config.ids());
        if *to != me || *from == me || *members != ours || !ours.contains(from) {
            return Err(format!(
                "scheduler {from} called {to} of {members:?} but reached {me} of {ours:?}; check \
                 --id and --peers"
            ));
        }
        Ok(())
    }

    /// Judges a caller that has been admitted, and notes where it is if it is the member.
    pub async fn judge_caller(
        &self,
        caller: &Greeting,
        card: &Card,
        version: Version,
        alive_after: Option<Instant>,
    ) -> Verdict {
        let verdict = self.judge(caller.from, caller.process, card, alive_after).await;
        if verdict == Verdict::Member {
            self.with_peer(caller.from, |peer| peer.announced.clone_from(&caller.address));
            self.hear(caller.from, card, version);
        }
        verdict
    }

    async fn judge(
        &self,
        id: MemberId,
        process: ProcessId,
        card: &Card,
        alive_after: Option<Instant>,
    ) -> Verdict {
        loop {
            if self.roster().0.outranks(&card.roster, id) {
                // One that is still starting raises its number when it sees our card.
                return if card.is_fixed { Verdict::Duplicate } else { Verdict::Unproven };
            }
            match self.with_peer(id, |peer| peer.processes.judge(process, alive_after)) {
                Ok(verdict) => return verdict,
                Err(current) if self.answers(id, current).await => return Verdict::Duplicate,
                Err(current) => self.with_peer(id, |peer| {
                    peer.processes.replace(current, process);
                    // An operator who takes the new one for a follower may stop the next too early.
                    peer.accepted_entries = None;
                }),
            }
        }
    }

    /// Whether this particular process answers at one of its member's addresses.
    async fn answers(&self, id: MemberId, process: ProcessId) -> bool {
        let announced = self.with_peer(id, |peer| peer.announced.clone());
        let addresses = BTreeSet::from([&self.config.members[&id], &announced]);
        let who = async |address: &String| {
            self.ask(id, &mut self.connect(id, address).await?, &Call::Identify).await
        };
        let asked = addresses.into_iter().map(|address| timeout(CONNECT_TIMEOUT, who(address)));
        join_all(asked)
            .await
            .into_iter()
            .flatten()
            .flatten()
            .any(|(_, answerer, _)| answerer == process)
    }

    pub fn note_reported_duplicate(&self, peer: MemberId) {
        self.stop(format!(
            "scheduler {peer} knows another process with the id {}; see that only one runs, or \
             check --id",
            self.config.id
        ));
    }

    /// Ends this process's part in the cluster, for good.
    pub fn stop(&self, why: String) {
        _ = self.stopped.set(why);
    }

    /// Does some work, unless this process is stopped first.
    pub async fn unless_stopped<T>(
        &self,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        tokio::select! {
            biased;
            why = self.stopped.wait() => Err(io::Error::other(why.clone())),
            done = work => done,
        }
    }

    async fn connect(&self, to: MemberId, address: &str) -> io::Result<Connection> {
        let connecting = async {
            let stream = self.config.security.connect(address, Role::Scheduler).await?;
            framed_with(self.config.versions, stream, MAX_CALL_BYTES).await
        };
        let (receiver, mut sender) = timeout(CONNECT_TIMEOUT, connecting)
            .await
            .map_err(|_| io::Error::other(format!("{address} does not answer")))??;
        let from = self.config.id;
        let address = self.config.members[&from].clone();
        sender.feed(&Opening::Peer);
        let mut sender = sender.retype();
        sender.feed(&Greeting {
            from,
            process: self.process,
            address,
            to,
            members: self.config.ids(),
        });
        Ok((receiver, sender.retype()))
    }

    /// Sends a call and waits for its answer, for as long as the peer reports progress.
    async fn ask(
        &self,
        to: MemberId,
        (receiver, sender): &mut Connection,
        call: &Call,
    ) -> io::Result<(Card, ProcessId, Reply)> {
        let long_call = LongCall { peers: self, to, began: Instant::now() };
        let answer = async {
            receiver.forget_silence();
            let mut silence = CALL_TIMEOUT;
            let mut pieces = Pieces::default();
            loop {
                match receiver.recv_unless_silent(silence).await? {
                    (_, _, Reply::Progress(progress)) => {
                        self.with_peer(to, |peer| {
                            peer.progress = Some((long_call.began, progress));
                            peer.unanswered_since = None;
                        });
                        silence = STALL_TIMEOUT;
                    }
                    (_, _, Reply::Piece(piece)) => {
                        pieces.push(&piece);
                        silence = STALL_TIMEOUT;
                    }
                    (card, process, mut reply) => {
                        pieces.complete(reply.snapshot_mut());
                        return Ok((card, process, reply));
                    }
                }
            }
        };
        let previous = match call {
            Call::Append(append) => append.prev_log_id.and_then(|it| self.store.hash_of(it)),
            _ => None,
        };
        let mut call = call.clone();
        let send = async {
            for piece in pieces::split(call.snapshot_mut()) {
                sender.send(&(self.card(), Call::Piece(piece))).await?;
            }
            sender.send(&(Card { previous, ..self.card() }, call)).await
        };
        tokio::try_join!(send, answer).map(|((), answer)| answer)
    }

    fn try_other_address(&self, to: MemberId, failed: &str) {
        let configured = &self.config.members[&to];
        self.with_peer(to, |peer| {
            peer.address =
                if failed == configured { peer.announced.clone() } else { configured.clone() };
        });
    }

    fn with_peer<T>(&self, id: MemberId, visit: impl FnOnce(&mut Peer) -> T) -> T {
        visit(self.peers().get_mut(&id).expect("every log and greeting has the configured members"))
    }

    fn roster(&self) -> MutexGuard<'_, (Roster, bool)> {
        self.roster.lock().expect("nothing panics while holding the roster")
    }

    fn voters(&self) -> MutexGuard<'_, Roster> {
        self.voters.lock().expect("nothing panics while holding the voters")
    }

    fn peers(&self) -> MutexGuard<'_, BTreeMap<MemberId, Peer>> {
        self.peers.lock().expect("nothing panics while holding the peers")
    }
}

type Connection = (Receiver<(Card, ProcessId, Reply)>, Sender<(Card, Call)>);

/// Ends what a peer has reported of one call when that call ends, or is dropped.
struct LongCall<'a> {
    peers: &'a Peers,
    to: MemberId,
    began: Instant,
}

impl Drop for LongCall<'_> {
    fn drop(&mut self) {
        self.peers.with_peer(self.to, |peer| peer.progress.take_if(|it| it.0 == self.began));
    }
}

pub struct PeerClient {
    pub peers: Peers,
    pub to: MemberId,
    connection: Option<Connection>,
}

impl PeerClient {
    pub async fn call(&mut self, call: Call) -> io::Result<Reply> {
        let fresh_to =
            self.connection.is_none().then(|| self.peers.with_peer(self.to, |c| c.address.clone()));
        let reply = self.peers.clone().unless_stopped(self.exchange(call)).await;
        if let (Err(_), Some(address)) = (&reply, fresh_to) {
            self.peers.try_other_address(self.to, &address);
        }
        reply
    }

    async fn exchange(&mut self, call: Call) -> io::Result<Reply> {
        // The connection is put back only after the reply, so no reply is ever taken for a later
        // call's.
        let (peers, to, asked) = (&self.peers, self.to, Instant::now());
        peers.with_peer(to, |peer| _ = peer.unanswered_since.get_or_insert(asked));
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => peers.connect(to, &peers.with_peer(to, |peer| peer.address.clone())).await?,
        };
        let (card, process, reply) = match peers.ask(to, &mut connection, &call).await? {
            (card, _, Reply::Repeat) => {
                peers.overtake(&card);
                peers.ask(to, &mut connection, &call).await?
            }
            answer => answer,
        };
        if !matches!(reply, Reply::Refused(_)) {
            peers.with_peer(to, |peer| peer.unanswered_since = None);
        }
        match reply {
            Reply::Duplicate => peers.note_reported_duplicate(to),
            // It may come from another member altogether, and counts for nothing.
            Reply::Refused(_) => {}
            _ => {
                let verdict = peers.judge(to, process, &card, Some(asked)).await;
                if verdict == Verdict::Duplicate {
                    // A follower calls nobody for as long as it is called, and so would never
                    // learn.
                    peers.ask(to, &mut connection, &Call::Duplicate).await?;
                }
                if verdict != Verdict::Member {
                    return Err(io::Error::other(format!(
                        "two processes have answered as scheduler {to}"
                    )));
                }
                peers.hear(to, &card, connection.0.version());
            }
        }
        self.connection = Some(connection);
        Ok(reply)
    }

    /// The member has taken entries from this one.
    pub fn note_following(&self) {
        self.peers.with_peer(self.to, |peer| peer.accepted_entries = Some(Instant::now()));
    }

    pub fn set_lacks_entries(&self, lacks: bool) {
        self.peers.with_peer(self.to, |peer| {
            peer.lacks_entries_since =
                lacks.then(|| peer.lacks_entries_since.unwrap_or_else(Instant::now))
        });
    }

    /// How long ago this member last voted.
    pub fn vote_age(&self) -> Duration {
        self.peers.store.vote_age()
    }
}
