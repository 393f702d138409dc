//! Which workers are sick: up and within reach, but with a port or a disk far slower than the rest.
//!
//! The slot table times the ports, and each worker times its own disk's syncs. A verdict only ever
//! changes who is preferred. A sick worker still serves what it holds, and still takes whatever no
//! other can, so a wrong verdict costs some time and nothing else.

use crate::cluster::Cluster;
use crate::cluster::workers::WorkerInfo;
use crate::network::NodeId;
use sluice_protocol::Symptom;
use std::time::Duration;

/// A disk is slow if a sync takes this long, and this many times as long as on the median worker.
/// Disks that stall together have all reported it by then.
const SLOW_SYNC: Duration = Duration::from_secs(4);
const SLOW_SYNC_FACTOR: u32 = 4;
/// A worker repeats its report every second for as long as it is true.
const REPORT_LASTS: Duration = Duration::from_secs(3);

impl Cluster {
    /// Brings every worker's symptom up to date. Returns those that have fallen sick or recovered.
    pub fn review_health(&mut self) -> Vec<NodeId> {
        let now = self.now;
        let sync_time = |(id, worker): (NodeId, &WorkerInfo)| {
            let report = worker.slow_sync.filter(|(_, said)| now - *said < REPORT_LASTS);
            worker.up.then_some((report.map_or(Duration::ZERO, |(took, _)| took), id))
        };
        let mut syncs = Vec::from_iter(self.workers.iter().filter_map(sync_time));
        syncs.sort_unstable();
        let Some(&(usual, _)) = syncs.get(syncs.len().saturating_sub(1) / 2) else { return vec![] };
        let mut changed = Vec::new();
        for (took, id) in syncs {
            let worker = &mut self.workers[id];
            let slow_rate = self.table.slow_rate(now, worker.port);
            let symptom = match slow_rate {
                Some(rate) => Some(Symptom::SlowPort { rate }),
                None => (took >= SLOW_SYNC.max(usual.saturating_mul(SLOW_SYNC_FACTOR)))
                    .then_some(Symptom::SlowSync { seconds: took.as_secs() }),
            };
            if symptom.is_some() != worker.symptom.is_some() {
                match symptom {
                    Some(symptom) => tracing::warn!(worker = worker.name, %symptom, "it is sick"),
                    None => tracing::info!(worker = worker.name, "it is no longer taken for sick"),
                }
                changed.push(id);
            }
            worker.symptom = symptom;
        }
        changed
    }
}
