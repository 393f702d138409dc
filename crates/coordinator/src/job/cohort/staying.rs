//! Whether a night that its store has failed could read all of its files instead.
//!
//! A night that leaves its store never returns to it. So it *stays*, and waits for the store, while some stored file
//! is nowhere to be found. That file may be archived. Its holders may also just be down, so the search goes on.

use super::rewritten::RewriteCheck;
use crate::cluster::Cluster;
use crate::tuning::MAX_PATIENCE;
use sluice_protocol::{JobId, JobSpec, Members, Time};

pub(super) struct FileSearch {
    check: RewriteCheck,
    began: Time,
}

impl FileSearch {
    pub fn new(now: Time) -> FileSearch {
        FileSearch { check: RewriteCheck::default(), began: now }
    }

    /// Whether the night has to stay, once that is known. Its `stale` members are of no use to it.
    pub fn must_stay(
        &mut self,
        cluster: &mut Cluster,
        job: JobId,
        spec: &JobSpec,
        stale: &Members,
    ) -> Option<bool> {
        let Some(store) = cluster.meta().store_for(spec) else { return Some(false) };
        let members = cluster.meta().coverage(store, Some(job)).members.difference(stale);
        match self.check.advance(cluster, job, Some((store.id, &members))) {
            // The night's own check finds a rewritten file too.
            Err(_) => Some(false),
            Ok(_) if members.is_empty() || self.check.can_read_all() => Some(false),
            Ok(false) => None,
            Ok(true) => {
                // A holder that has answered may get its disk back.
                if cluster.now() - self.began > MAX_PATIENCE {
                    *self = FileSearch::new(cluster.now());
                }
                Some(true)
            }
        }
    }
}
