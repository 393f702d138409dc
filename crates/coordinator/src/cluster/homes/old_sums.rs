//! What the exports and the stores' upkeep tell each other about the sums of old versions.
//!
//! None of it is logged. An export that a new leader is asked for again says once more what it needs.

use crate::cluster::Cluster;
use crate::tuning::{FIRST_PAUSE, KEEP_READ_SUMS};
use sluice_protocol::{BlobId, JobId, LEDGER, Partition, Reach, Refusal, Resource, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct OldSums {
    /// When each output was last read, if that was lately.
    read_at: BTreeMap<JobId, Time>,
    wanted: BTreeSet<JobId>,
    /// Why an output's sums could not be made again, and when that was found.
    failures: BTreeMap<JobId, (String, Time)>,
}

impl Cluster {
    /// The blob from which a part of an output is read now, given the one that it had. There is none while its sums,
    /// or those that it is compared with, are being made again.
    pub fn blob_of_part(
        &mut self,
        output: &str,
        reach: Reach,
        (part, had): (Partition, BlobId),
    ) -> Result<Option<BlobId>, Refusal> {
        let Resource::Job(job) = Resource::in_catalog(output) else { return Ok(Some(had)) };
        let is_compared = match reach {
            Reach::Since(earlier) => self.summary(earlier, part, had)?.is_some(),
            Reach::Rows | Reach::Records => true,
        };
        Ok(self.summary(job, part, had)?.filter(|_| is_compared))
    }

    fn summary(
        &mut self,
        job: JobId,
        part: Partition,
        had: BlobId,
    ) -> Result<Option<BlobId>, Refusal> {
        let Some((_, version)) = self.meta.version_of(job) else { return Ok(Some(had)) };
        let OldSums { read_at, wanted, failures } = &mut self.homes.old_sums;
        let found = version.summaries.get(part as usize).map(|summary| summary.blob);
        if part != LEDGER {
            read_at.insert(job, self.now);
        }
        if found.is_none() {
            failures.retain(|_, (_, at)| self.now - *at < 2 * FIRST_PAUSE);
            if let Some((why, _)) = failures.get(&job) {
                return Err(Refusal::failed(format!(
                    "the sums of job {job} are no longer kept, and cannot be made again from the cohort store: \
                     {why}; bring back the workers that are down, and ask again"
                )));
            }
            wanted.insert(job);
        }
        Ok(found)
    }

    /// The outputs for whose sums an export has waited since the last call.
    pub fn take_wanted_sums(&mut self) -> BTreeSet<JobId> {
        let (read_at, now) = (&mut self.homes.old_sums.read_at, self.now);
        read_at.retain(|_, at| now - *at < KEEP_READ_SUMS);
        std::mem::take(&mut self.homes.old_sums.wanted)
    }

    /// When an output was last read, if that was within [`KEEP_READ_SUMS`].
    pub fn last_read(&self, job: JobId) -> Option<Time> {
        self.homes.old_sums.read_at.get(&job).copied()
    }

    /// Fails the exports that wait for an output's sums.
    pub fn refuse_sums(&mut self, job: JobId, why: String) {
        self.homes.old_sums.failures.insert(job, (why, self.now));
    }
}
