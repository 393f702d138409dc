//! Waits to be elected, leads for one term, and starts over. Each term gets a new [`Leader`], which
//! ends with the term, as do all of its sessions.

use crate::Handle;
use crate::driver::Driver;
use crate::leader_thread::LeaderThread;
use crate::replicated::ReplicatedMeta;
use crate::session::{Link, NewSession};
use anyhow::{Context, Result};
use futures_util::FutureExt;
use sluice_consensus::{LeaderEvent, LeaderTerm, Member};
use sluice_coordinator::{Change, Computation, Leader, MetaState, Policies, Settings, SpareTime};
use sluice_wire::{Role, Security};
use std::convert::Infallible;
use std::io;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
const REVOCATIONS_INTERVAL: Duration = Duration::from_millis(250);
/// Sessions are not read while this many of their messages wait for the leader.
const MAX_WAITING_MESSAGES: usize = 4096;
/// The most messages that are handled before what they cause is sent.
const MESSAGES_PER_ROUND: usize = 128;
/// The most threads that one of the leader's long computations gets.
const MAX_THREADS_ASIDE: usize = 8;

pub struct Leadership {
    pub handle: Handle,
    pub security: Security,
    pub new_sessions: mpsc::Receiver<NewSession>,
    pub raft: tokio::runtime::Handle,
    pub settings: Settings,
    pub policies: Policies,
    /// What to carry on from, until this scheduler has led a cluster that has an identity.
    pub backup: Option<Arc<MetaState>>,
}

impl Leadership {
    /// Leads whenever it is elected, and serves the sessions on this `thread` or on `threads`.
    pub async fn run(
        &mut self,
        thread: &Arc<LeaderThread>,
        threads: &[&tokio::runtime::Handle],
    ) -> Result<Infallible> {
        loop {
            let (mut leader_term, meta) = self.await_election().await?;
            let term = leader_term.term();
            *self.handle.proposer() = Some(leader_term.proposer());
            self.handle.is_leader.store(true, Ordering::Relaxed);
            tracing::info!("leading in term {term}");
            let leading = self.lead(&mut leader_term, meta, thread, threads);
            let end = AssertUnwindSafe(leading).catch_unwind().await;
            self.handle.is_leader.store(false, Ordering::Relaxed);
            let why = match end {
                Ok(why) => why?,
                Err(panic) => match sluice_coordinator::end_of_culprit(unix_ms()) {
                    Some(end) => fail_culprit(leader_term, end).await,
                    None => resume_unwind(panic),
                },
            };
            tracing::warn!("no longer leading in term {term}: {why}");
        }
    }

    async fn await_election(&mut self) -> Result<(LeaderTerm<ReplicatedMeta>, MetaState)> {
        let (member, backup) = (self.handle.member.clone(), self.backup.take());
        let mut election = self.raft.spawn(next_term_with_cluster_id(member, backup));
        loop {
            tokio::select! {
                elected = &mut election => return elected?.context("this scheduler cannot go on"),
                // A session that was accepted just before the last term ended. Its node will
                // reconnect.
                _ = self.new_sessions.recv() => {}
            }
        }
    }

    /// Serves for one term, and returns why it ended. An error is a panic in a session.
    async fn lead(
        &mut self,
        leader_term: &mut LeaderTerm<ReplicatedMeta>,
        meta: MetaState,
        thread: &Arc<LeaderThread>,
        threads: &[&tokio::runtime::Handle],
    ) -> Result<io::Error> {
        self.security.revoke(meta.revocations());
        let leader = Leader::new(sluice_coordinator::LeaderInit {
            term: leader_term.term(),
            meta,
            settings: self.settings.clone(),
            policies: Policies { entropy: from_kernel, run_aside, ..self.policies },
            seed: rand::random(),
            now: sluice_wire::now(),
            unix_ms: unix_ms(),
        });
        let mut driver =
            Driver::new(leader, leader_term.proposer(), self.handle.clone(), thread.clone());
        let (to_driver, mut inbox) = mpsc::channel(MAX_WAITING_MESSAGES);
        let (mut sessions, mut arrived) = (JoinSet::new(), Vec::new());
        let mut spare_time = SpareTime::default();
        let mut ticks = interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                event = leader_term.next_event() => match event {
                    Ok(LeaderEvent::Applied(change)) => {
                        // Once the operator has her answer, the leader already refuses them.
                        self.security.revoke(change.revocations());
                        driver.applied(change);
                    }
                    Ok(LeaderEvent::QuorumConfirmed(asked)) => {
                        for (id, event) in driver.confirmed(asked) {
                            driver.release(id, event);
                        }
                    }
                    Err(end) => return Ok(end),
                },
                _ = ticks.tick() => {
                    // If this thread was held up, the nodes must not be taken for silent.
                    let (waiting, is_behind) = (inbox.len(), inbox.capacity() == 0);
                    if waiting >= MESSAGES_PER_ROUND {
                        driver.note_queue();
                    }
                    let waiting = std::iter::from_fn(|| inbox.try_recv().ok()).take(waiting);
                    waiting.for_each(|(id, arrival)| driver.arrived(id, arrival));
                    driver.tick(is_behind);
                    spare_time.tick(sluice_wire::now(), sluice_wire::thread_time());
                    thread.set_spare_time(&spare_time);
                }
                Some(ended) = sessions.join_next() => ended?,
                Some(NewSession { hello, role, is_shared, caller }) = self.new_sessions.recv() => {
                    let analyst = role == Role::Client;
                    let analyst = analyst.then(|| (hello.name.clone(), driver.pacing.clone()));
                    let (id, outgoing) = driver.open(hello, role, is_shared);
                    let leader_thread = (role == Role::Worker).then(|| thread.clone());
                    let link = Link { id, to_driver: to_driver.clone(), analyst, leader_thread };
                    sessions.spawn_on(link.serve(caller, outgoing), threads[id.0 as usize % threads.len()]);
                }
                _ = inbox.recv_many(&mut arrived, MESSAGES_PER_ROUND) => {
                    arrived.drain(..).for_each(|(id, arrival)| driver.arrived(id, arrival));
                }
            }
            driver.admit_workers();
            driver.run_commands();
        }
    }
}

pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Logs the end of the job in whose code the leader has panicked, so that the next does not take it up.
/// Returns why the term ends.
async fn fail_culprit(mut leader_term: LeaderTerm<ReplicatedMeta>, end: Change) -> io::Error {
    leader_term.proposer().propose(end.clone());
    loop {
        match leader_term.next_event().await {
            Ok(LeaderEvent::Applied(change)) if change == end => {
                return io::Error::other("it has panicked in a job, which has been failed");
            }
            Ok(_) => {}
            Err(why) => return why,
        }
    }
}

/// Refuses the credentials that the log says are revoked, whether or not this scheduler leads.
pub async fn follow_revocations(member: Arc<Member<ReplicatedMeta>>, security: Security) {
    loop {
        tokio::time::sleep(REVOCATIONS_INTERVAL).await;
        let (member, security) = (member.clone(), security.clone());
        let update = move || security.revoke(member.read_local(ReplicatedMeta::revocations));
        let _ = tokio::task::spawn_blocking(update).await;
    }
}

/// The next term in a cluster that has an identity. The first leader gives it one, and the
/// first after a time when no scheduler ran makes sure that no id can recur.
async fn next_term_with_cluster_id(
    member: Arc<Member<ReplicatedMeta>>,
    backup: Option<Arc<MetaState>>,
) -> io::Result<(LeaderTerm<ReplicatedMeta>, MetaState)> {
    'elections: loop {
        let (mut leader_term, replicated) = member.next_term().await?;
        // If an old catalog cannot be converted, that shows here, while the old release can still read the log.
        let mut meta = tokio::task::spawn_blocking(|| replicated.into_live()).await??;
        let (term, since, backup) = (leader_term.term(), member.running_since(), backup.as_deref());
        if backup.is_some() && meta.cluster().is_some() {
            tracing::warn!("--restore is ignored, because the schedulers' folders are not empty");
        }
        let next =
            |meta: &MetaState| meta.next_step_to_serve(term, since, backup, &mut rand::rng());
        while let Some(change) = next(&meta) {
            leader_term.proposer().propose(change);
            loop {
                match leader_term.next_event().await {
                    Ok(LeaderEvent::Applied(change)) => break meta.apply(&change),
                    Ok(LeaderEvent::QuorumConfirmed(_)) => {}
                    Err(_) => continue 'elections,
                }
            }
        }
        return Ok((leader_term, meta));
    }
}

/// If no thread can be had, the work is dropped, and the leader then does it itself.
fn run_aside(work: Computation) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores - 1).clamp(1, MAX_THREADS_ASIDE);
    _ = std::thread::Builder::new().name("aside".into()).spawn(move || work(threads));
}

/// A clone of this process shares the state of its generators, but not what the kernel gives it.
fn from_kernel() -> u128 {
    rand::Rng::random(&mut rand::TryRngCore::unwrap_err(rand::rngs::OsRng))
}
