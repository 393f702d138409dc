//! What people and their tools see of a cluster: the dashboard, the report, the metrics and the
//! HTTP API.
//!
//! ```text
//! script ── TLS, with a credential ──► any scheduler's --http ──┐
//!                                                                ├──► the leader
//! browser ── loopback, by a secret link ──► sluice dashboard ───┘
//! ```
//!
//! Both ways serve the same routes over a [`Backend`], and neither decides anything: each call
//! becomes a request to the leader, in the caller's name. `docs/reference/http-api.md` describes the routes.

mod api;
pub mod health;
mod metrics;
mod page;
mod server;
pub mod show;
pub mod show_stores;
mod verdict;

pub use api::JobView;
pub use page::{Samples, is_report, report};
pub use server::{serve_by_credential, serve_by_link};
pub use verdict::TimeRow;

use sluice_protocol::{JobStatus, Refusal, Reply, Request};
use sluice_wire::{Certificate, Identity};
use std::time::Duration;

/// What the routes send their requests to.
pub trait Backend: Send + Sync + 'static {
    /// Asks whichever scheduler leads. A refusal says to retry if none can be reached.
    fn ask(
        &self,
        caller: &Identity,
        certificate: Option<&Certificate>,
        request: Request,
    ) -> impl Future<Output = Result<Reply, Refusal>> + Send;

    /// What a job's report says of its samples. That takes the job's code, which a scheduler does not run.
    fn samples(&self, status: &JobStatus) -> impl Future<Output = Samples> + Send {
        std::future::ready(Samples::missing(format_args!(
            "a scheduler cannot look at them; if the job has any, use `sluice report {} --html`",
            status.job
        )))
    }

    /// Charges a caller for work that this process does, and returns how long she has to wait.
    fn charge(&self, _caller: &Identity, _work: Duration) -> Duration {
        Duration::ZERO
    }

    /// The health of this process, if it is a scheduler.
    fn health(&self) -> Option<SchedulerHealth>;
}

/// A scheduler's own state.
#[derive(Clone, Copy, Debug)]
pub struct SchedulerHealth {
    /// Whether it has caught up with its peers, and knows a leader.
    pub ready: bool,
    /// Whether it is the leader.
    pub leads: bool,
    /// When its credential expires, if it has one.
    pub expires_unix_s: Option<u64>,
}
