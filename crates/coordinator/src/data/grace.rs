//! How long a job waits for a holder that is down, before it does without that one's word on its files.

use crate::cluster::Cluster;
use sluice_protocol::{JobSpec, Reuse, SESSION_TIMEOUT, Time};

/// After which faults a holder gets the time to rejoin.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Grace {
    /// Only when all workers have to, as after a failover. The job reads its files, from whichever copies are left.
    AfterFailover,
    /// Also after its own death, since the job takes its files' counts from a store.
    AfterAnyFault,
}

impl Grace {
    pub fn on_store(spec: &JobSpec) -> Grace {
        if spec.reuse == Reuse::None { Grace::AfterFailover } else { Grace::AfterAnyFault }
    }

    /// Whether this worker is down, and has not yet had that time.
    pub fn awaits(self, cluster: &Cluster, name: &str) -> bool {
        let workers = cluster.workers();
        let worker = workers.find(name).map(|id| &workers[id]);
        let is_recent = |since: Time| cluster.now() - since < 2 * SESSION_TIMEOUT;
        let are_all_returning = || {
            let mut up = workers.iter().filter(|(_, other)| other.up).peekable();
            up.peek().is_some() && up.all(|(_, other)| other.since.is_some_and(is_recent))
        };
        match worker.map(|worker| (worker.up, worker.since)) {
            Some((true, _)) => false,
            Some((false, Some(left))) => {
                let left_before_all =
                    || workers.iter().all(|(_, other)| !other.up || other.since >= Some(left));
                self == Grace::AfterAnyFault && is_recent(left)
                    || are_all_returning() && left_before_all()
            }
            Some((false, None)) | None => cluster.awaits_returns() || are_all_returning(),
        }
    }
}
