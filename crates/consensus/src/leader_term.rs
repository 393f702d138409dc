//! One term of leadership, which is the only way to read or change the state.
//!
//! A [`LeaderTerm`] begins once a quorum has confirmed the term and every earlier entry is applied.
//! It ends when a later term is seen, when a proposal fails, when the disk has no room left, or when
//! no quorum has answered for [`QUORUM_TIMEOUT`]. It is never begun twice for one term, so the term can
//! make ids unique.

use crate::State;
use crate::peers::Peers;
use crate::raft::{CHUNK_BYTES, EntryChunk, Types};
use crate::state_machine::{Batch, StateMachine};
use bytes::Bytes;
use futures_util::StreamExt;
use openraft::errors::{ClientWriteError, ForwardReason};
use openraft::raft::WriteOption;
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{LinearizerOption, ReadPolicy};
use sluice_protocol::encoding::{Version, encode_versioned};
use sluice_protocol::units::show_bytes;
use sluice_protocol::{Term, Time};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Notify, watch};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

pub type Raft<S> = openraft::Raft<Types, StateMachine<S>>;

const CONFIRM_INTERVAL: Duration = Duration::from_millis(100);

/// How long a leader goes on without hearing from a quorum.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

/// A commit that takes longer than this is explained.
const SLOW_COMMIT: Duration = Duration::from_secs(2);

/// What a leader is told, in order.
#[derive(Debug, PartialEq)]
pub enum LeaderEvent<Change> {
    /// A proposed change is committed.
    Applied(Change),
    /// At this time, by [`sluice_wire::now`], nobody had been elected for a later term. Every
    /// change that was committed by then has been reported.
    QuorumConfirmed(Time),
}

/// A term of leadership. Dropping it resigns.
pub struct LeaderTerm<S: State> {
    term: Term,
    /// It is bounded by what was proposed, plus the confirmations since it was last read.
    events: UnboundedReceiver<LeaderEvent<S::Change>>,
    proposer: Proposer<S>,
    task: JoinHandle<io::Error>,
}

/// Proposes changes during a [`LeaderTerm`]. No call blocks, and none has an effect once the term
/// is over.
pub struct Proposer<S: State> {
    changes: UnboundedSender<S::Change>,
    shared: Arc<Shared>,
}

/// What the proposers of a term have in common with its task.
struct Shared {
    peers: Peers,
    confirm_now: Notify,
    /// When the batch that is being committed was begun, and its size.
    batch: watch::Sender<Option<(Instant, u64)>>,
}

impl<S: State> Proposer<S> {
    /// Queues a change. Changes are committed in this order, with no gaps, for as long as the term
    /// lasts.
    pub fn propose(&self, change: S::Change) {
        let _ = self.changes.send(change);
    }

    /// Asks for a [`LeaderEvent::QuorumConfirmed`] at once, instead of after the usual interval.
    pub fn confirm_soon(&self) {
        self.shared.confirm_now.notify_one();
    }

    /// If the changes that were proposed first are slow to commit, says why.
    pub fn slow_commit(&self) -> Option<String> {
        let (began, bytes) =
            self.shared.batch.borrow().filter(|it| it.0.elapsed() > SLOW_COMMIT)?;
        let cause = self.shared.peers.why_slow();
        let (size, seconds) = (show_bytes(bytes), began.elapsed().as_secs());
        Some(format!("a commit of {size} has taken {seconds} s so far: {cause}"))
    }
}

impl<S: State> LeaderTerm<S> {
    /// Begins leading in `term`, which [`confirm`] has just returned. Also returns the current
    /// state.
    pub(crate) fn begin(
        raft: Raft<S>,
        machine: &StateMachine<S>,
        peers: Peers,
        term: Term,
    ) -> (LeaderTerm<S>, S) {
        let (reporter, events) = unbounded_channel();
        let (changes, proposed) = unbounded_channel();
        let shared =
            Arc::new(Shared { peers, confirm_now: Notify::new(), batch: Default::default() });
        let proposer = Proposer { changes, shared: shared.clone() };
        let state = machine.follow(term, reporter.clone());
        let log_version = machine.log_version();
        let task = tokio::spawn(async move {
            let Err(end) = tokio::select! {
                end = keep_confirming(&raft, term, &shared.confirm_now, reporter) => end,
                end = keep_proposing(&raft, term, proposed, &shared, log_version) => end,
                () = shared.peers.until_out_of_room() => Err(io::Error::other("its disk is full")),
            };
            end
        });
        (LeaderTerm { term, events, proposer, task }, state)
    }

    /// The term.
    pub fn term(&self) -> Term {
        self.term
    }

    /// A handle for proposing changes.
    pub fn proposer(&self) -> Proposer<S> {
        Proposer { changes: self.proposer.changes.clone(), shared: self.proposer.shared.clone() }
    }

    /// The next event. An error says why the term is over, and this must not be called after one.
    /// Cancel-safe.
    pub async fn next_event(&mut self) -> io::Result<LeaderEvent<S::Change>> {
        tokio::select! {
            biased;
            Some(event) = self.events.recv() => Ok(event),
            end = &mut self.task => Err(end?),
        }
    }
}

impl<S: State> Drop for LeaderTerm<S> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Has a quorum confirm that this member leads, waits until all that is committed is applied, and
/// returns the term.
pub async fn confirm<S: State>(raft: &Raft<S>) -> io::Result<Term> {
    let option = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(QUORUM_TIMEOUT);
    let read = raft.ensure_linearizable(option).await.map_err(io::Error::other)?;
    Ok(read.committed_leader_id().term)
}

async fn keep_confirming<S: State>(
    raft: &Raft<S>,
    term: Term,
    confirm_now: &Notify,
    reporter: UnboundedSender<LeaderEvent<S::Change>>,
) -> io::Result<Infallible> {
    loop {
        let asked = sluice_wire::now();
        if confirm(raft).await? != term {
            return Err(io::Error::other("a later term has begun"));
        }
        let _ = reporter.send(LeaderEvent::QuorumConfirmed(asked));
        let _ = timeout(CONFIRM_INTERVAL, confirm_now.notified()).await;
    }
}

/// Commits whatever has queued up as one batch, a chunk at a time.
async fn keep_proposing<S: State>(
    raft: &Raft<S>,
    term: Term,
    mut proposed: UnboundedReceiver<S::Change>,
    shared: &Shared,
    mut version: Version,
) -> io::Result<Infallible> {
    const BATCH_CHANGES: usize = 256;
    loop {
        let mut batch = Batch::new();
        if proposed.recv_many(&mut batch, BATCH_CHANGES).await == 0 {
            return Err(io::Error::other("the leader resigned"));
        }
        // The log moves to a newer version only once every member can read it, and never back. No
        // other member writes during this term, so the log's version need not be looked up again.
        version = version.max(shared.peers.common_version().unwrap_or(version));
        let encoded =
            Bytes::from(spawn_blocking(move || encode_versioned(version, &batch)).await??);
        shared.batch.send_replace(Some((Instant::now(), encoded.len() as u64)));
        for start in (0..encoded.len()).step_by(CHUNK_BYTES) {
            let end = encoded.len().min(start + CHUNK_BYTES);
            let chunk = EntryChunk {
                first: start == 0,
                last: end == encoded.len(),
                bytes: encoded.slice(start..end),
            };
            commit(raft, term, chunk).await?;
        }
        shared.batch.send_replace(None);
    }
}

async fn commit<S: State>(raft: &Raft<S>, term: Term, chunk: EntryChunk) -> io::Result<()> {
    loop {
        let in_term = WriteOption::expect_leader(CommittedLeaderId::new(term));
        let mut outcomes =
            raft.client_write_many([chunk.clone()], in_term).await.map_err(io::Error::other)?;
        let outcome = outcomes.next().await.ok_or_else(|| io::Error::other("Raft has stopped"))?;
        match outcome.map_err(io::Error::other)? {
            Ok(_) => return Ok(()),
            // Refused before it reached the log, because the quorum is slow. The quorum timeout
            // decides when to give up.
            Err(ClientWriteError::ForwardToLeader(refusal))
                if refusal.reason == ForwardReason::LeaseExpired =>
            {
                sleep(CONFIRM_INTERVAL).await;
            }
            Err(error) => return Err(io::Error::other(error)),
        }
    }
}
