//! The scheduler as other parts of its own process see it.

use crate::Status;
use crate::replicated::ReplicatedMeta;
use crate::session::{Caller, NewSession};
use sluice_consensus::{Member, Proposer};
use sluice_protocol::{FromLeader, Hello, Refusal, Reply, Request, Role};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// Asks a running scheduler. It is cheap to clone, and works from any thread.
#[derive(Clone)]
pub struct Handle {
    pub(crate) member: Arc<Member<ReplicatedMeta>>,
    pub(crate) is_leader: Arc<AtomicBool>,
    /// That of its latest term, for the watchdog.
    pub(crate) proposer: Arc<Mutex<Option<Proposer<ReplicatedMeta>>>>,
    pub(crate) new_sessions: mpsc::Sender<NewSession>,
}

impl Handle {
    /// Whether this scheduler takes sessions and requests.
    pub fn leads(&self) -> bool {
        self.is_leader.load(Ordering::Relaxed)
    }

    /// Whether it has caught up with its peers, and either leads or knows who does.
    pub fn is_ready(&self) -> bool {
        self.leads() || self.other_leader().is_some()
    }

    /// The schedulers as this one sees them.
    pub fn status(&self) -> Status {
        self.member.status()
    }

    pub(crate) fn proposer(&self) -> MutexGuard<'_, Option<Proposer<ReplicatedMeta>>> {
        self.proposer.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn addresses(&self) -> Vec<String> {
        self.status().members.into_iter().map(|member| member.address).collect()
    }

    /// The address of the leader, if that is believed to be another scheduler.
    pub fn other_leader(&self) -> Option<String> {
        let status = self.status();
        status.leader().filter(|leader| leader.id != status.id).map(|leader| leader.address.clone())
    }

    /// What a caller who wants a session is told if this scheduler does not lead.
    pub(crate) fn redirection(&self) -> FromLeader {
        match self.other_leader() {
            Some(leader) => FromLeader::Redirect(leader),
            None => FromLeader::NoLeader(self.member.why_no_leader()),
        }
    }

    /// Makes a request in a session of its own, as `user` with `role`, which the caller must have
    /// authenticated.
    ///
    /// If the leader changes meanwhile, the refusal says to retry, and the request may have been
    /// carried out. Every request can safely be repeated.
    pub async fn request(
        &self,
        user: &str,
        role: Role,
        request: Request,
    ) -> Result<Reply, Refusal> {
        if matches!(request, Request::Put { .. } | Request::Fetch(_) | Request::Carry { .. }) {
            return Err(Refusal::invalid(
                "a scheduler moves no data; use `sluice data` or `sluice fetch`",
            ));
        }
        let (name, machine) = (user.to_owned(), "scheduler".to_owned());
        let hello = Hello { name, machine, cluster: None, clock: sluice_wire::now(), worker: None };
        let (sender, reply) = oneshot::channel();
        let caller = Caller::Local(Box::new(request), sender);
        // If it cannot be sent, or is dropped unanswered, `reply` says so.
        let _ = self.new_sessions.send(NewSession { hello, role, is_shared: false, caller }).await;
        reply.await.unwrap_or_else(|_| {
            let reason = match self.other_leader() {
                Some(leader) => format!("this scheduler does not lead; ask the one at {leader}"),
                None => {
                    self.member.why_no_leader().missing.explain("the schedulers have no leader")
                }
            };
            Err(Refusal::unavailable(reason, Duration::from_secs(1)))
        })
    }
}
