//! What leaves the catalog by no user's wish: outputs that are old enough, and unused attachments.
//! Their blobs go to the workers' trash, and an output stays [hidden](sluice_catalog::blobs::Hidden) for as long.
//!
//! An output's age is counted on the leaders' monotonic clocks, and each hands on what it has
//! counted through the log. No wall clock has a say. Time that no leader has logged is not counted,
//! so an output may be kept for longer than was asked, but never for less.

use super::Cluster;
use crate::tuning::LOG_AGES_EVERY;
use sluice_catalog::Change;
use sluice_catalog::access::output_entry;
use sluice_catalog::blobs::BlobChange;
use sluice_protocol::{Action, JobId, Setting, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) struct Ages {
    /// When this leader first saw each output, and how old it was then at least.
    first_seen: BTreeMap<JobId, (Time, Duration)>,
    /// A time by which the latest [`Change::Elapsed`] was committed.
    logged: Time,
}

impl Ages {
    pub fn logged_at(&mut self, now: Time) {
        self.logged = now;
    }

    pub fn new(now: Time) -> Ages {
        Ages { first_seen: BTreeMap::new(), logged: now }
    }
}

impl Cluster {
    /// Lets go of the oldest hidden version that keeps files in a store, once the last such files have left.
    pub(super) fn give_up_a_hidden_version(&mut self) {
        let is_ending = |change: &Change| matches!(change, Change::Blobs(BlobChange::EndHiding(_)));
        let stores = self.meta.stores.values();
        if self.proposed().any(is_ending)
            || stores.clone().any(|store| !store.unneeded().is_empty())
        {
            return;
        }
        let keeping = stores.filter(|store| !store.expired_members().is_empty());
        if let Some(job) = keeping.filter_map(|store| store.hidden_versions().keys().next()).min() {
            self.propose(Change::Blobs(BlobChange::EndHiding(*job)), None);
        }
    }

    /// Logs the passing of time, and proposes to take out the outputs that are old enough.
    pub fn expire_outputs(&mut self) {
        let (now, meta, earlier) = (self.now, &self.meta, &self.ages.first_seen);
        let logged = |job| (now, meta.output_ages.get(&job).copied().unwrap_or_default());
        let seen = |job| earlier.get(&job).copied().unwrap_or_else(|| logged(job));
        self.ages.first_seen = meta.outputs().map(|(job, _)| (job, seen(job))).collect();

        let keep = meta.keep_outputs.unwrap_or(self.settings.keep_outputs);
        let has_outputs = !self.ages.first_seen.is_empty();
        let tenth = keep.filter(|_| has_outputs).map_or(Duration::MAX, |keep| keep / 10);
        let interval = tenth.min(LOG_AGES_EVERY);
        if (has_outputs || meta.hidden_outputs().next().is_some())
            && now - self.ages.logged >= interval
            && !self.proposed().any(|it| matches!(it, Change::Elapsed(_)))
        {
            self.propose(Change::Elapsed(now - self.ages.logged), None);
        }
        // A new setting would come before the removals in the log.
        let is_changing = |it: &Change| matches!(it, Change::Configure(Setting::KeepOutputs(_)));
        let Some(keep) = keep.filter(|_| !self.proposed().any(is_changing)) else { return };
        let mut expired = Vec::new();
        for (job, entry) in self.meta.outputs() {
            let (seen, age) = self.ages.first_seen[&job];
            if age.saturating_add(now - seen) >= keep {
                let audit = output_entry(job, &entry.owner, Action::Remove, self.unix_ms());
                expired.push((Change::Expire(entry.dataset.name.clone()), audit));
            }
        }
        for (change, audit) in expired {
            if !self.proposed().any(|other| *other == change) && self.meta.check(&change).is_ok() {
                self.log.audit([audit]);
                self.propose(change, None);
            }
        }
    }
}
