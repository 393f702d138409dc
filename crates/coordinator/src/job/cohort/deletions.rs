//! Notices files that have been deleted from shared storage, so that their data set shows no copy of them.
//!
//! No worker holds such a file, and so none watches it. The leader has the lists of [stamps](crate::data::StampChecks) gone over
//! now and then instead. That reads nothing, and its own work goes by the number of workers.

use crate::cluster::Cluster;
use crate::data::{StampChecks, Suspects};
use crate::tuning::{SEEK_DELETED_EVERY, SEEK_DELETED_PAUSE_PER_FILE};
use sluice_catalog::Entry;
use sluice_protocol::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// The rounds of each data set, by its name.
#[derive(Default)]
pub(in crate::job) struct Deletions {
    rounds: BTreeMap<String, Rounds>,
    review_at: Time,
}

struct Rounds {
    /// The one under way, or else when the last has ended.
    checks: Option<StampChecks>,
    ended: Time,
    deleted: Suspects,
}

impl Deletions {
    pub fn advance(&mut self, cluster: &mut Cluster) {
        let now = cluster.now();
        if now < self.review_at {
            return;
        }
        self.review_at = now + Duration::from_secs(1);
        let mut earlier = std::mem::take(&mut self.rounds);
        for (name, entry) in &cluster.meta().datasets {
            let shared = entry.totals().holders().filter(|group| group.is_shared);
            let files = shared.map(|group| group.files).sum::<u64>();
            if files == 0 {
                continue;
            }
            let new = || Rounds { checks: None, ended: now, deleted: Suspects::new() };
            let mut rounds = earlier.remove(name).unwrap_or_else(new);
            if now - rounds.ended >= SEEK_DELETED_EVERY + SEEK_DELETED_PAUSE_PER_FILE * files as u32
            {
                rounds.checks.get_or_insert_with(|| StampChecks::for_deleted(entry));
            }
            self.rounds.insert(name.clone(), rounds);
        }
        for rounds in self.rounds.values_mut() {
            if let Some(checks) = rounds.checks.take_if(|checks| checks.advance(cluster)) {
                (rounds.deleted, rounds.ended) = (checks.suspects().clone(), now);
            }
        }
    }

    /// Whether the last round has found one of this data set's files deleted.
    pub fn concern(&self, entry: &Entry) -> bool {
        self.rounds.get(&entry.dataset.name).is_some_and(|rounds| {
            entry.files_named(rounds.deleted.keys()).values().any(|file| file.on_shared_storage)
        })
    }
}
