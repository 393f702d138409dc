//! The scheduler behind its web port. One that does not lead passes each request on to the one that
//! does, so any of them can be asked, and a caller need not notice a change of leader.

use crate::Handle;
use crate::pacing::Pacing;
use sluice_protocol::{FromLeader, Refusal, Reply, Request};
use sluice_web::{Backend, SchedulerHealth};
use sluice_wire::{Certificate, Identity, MAX_FRAME_BYTES, Opening, Role, Security, framed, now};
use std::io;
use std::time::Duration;
use tokio::time::timeout;

/// A leader that takes longer than this, beyond what the request allows it, is paused or cut off.
const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Web {
    pub scheduler: Handle,
    pub security: Security,
    /// Apart from that of the sessions, so that a busy page does not delay its user's heartbeats.
    pub pacing: Pacing,
}

impl Backend for Web {
    async fn ask(
        &self,
        caller: &Identity,
        certificate: Option<&Certificate>,
        request: Request,
    ) -> Result<Reply, Refusal> {
        let Some(leader) = self.scheduler.other_leader() else {
            return self.scheduler.request(&caller.name, caller.role, request).await;
        };
        let allowed =
            if let Request::Status { timeout, .. } = request { timeout } else { Duration::ZERO };
        let opening = Opening::Relay(caller.clone(), certificate.cloned(), Box::new(request));
        let relayed = timeout(TIMEOUT + allowed, relay(&self.security, &leader, opening)).await;
        relayed.unwrap_or_else(|late| Err(late.into())).unwrap_or_else(|error| {
            let reason = format!("the leader at {leader} does not answer ({error})");
            Err(Refusal::unavailable(reason, Duration::from_secs(1)))
        })
    }

    fn charge(&self, caller: &Identity, work: Duration) -> Duration {
        match caller.role {
            Role::Client => self.pacing.charge(now(), &caller.name, work),
            _ => Duration::ZERO,
        }
    }

    fn health(&self) -> Option<SchedulerHealth> {
        Some(SchedulerHealth {
            ready: self.scheduler.is_ready(),
            leads: self.scheduler.leads(),
            expires_unix_s: self.security.expires_unix_s(),
        })
    }
}

async fn relay(
    security: &Security,
    leader: &str,
    opening: Opening,
) -> io::Result<Result<Reply, Refusal>> {
    let stream = security.connect(leader, Role::Scheduler).await?;
    let (mut receiver, mut sender) = framed::<FromLeader, Opening>(stream, MAX_FRAME_BYTES).await?;
    sender.send(&opening).await?;
    match receiver.recv().await? {
        FromLeader::Reply(_, reply) => Ok(reply),
        _ => Err(io::Error::other("it sent no reply")),
    }
}
