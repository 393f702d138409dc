//! On slow disks, a new output is delivered before it gets its third copies.
//!
//! Both read every part, so side by side each would take twice as long. The copies wait for nothing but that
//! output's own delivery, only straight after its commit, and for [`MAX_WAIT_FOR_DELIVERY`] at most.

use super::Cluster;
use crate::tuning::{DELIVERY_GAP, MAX_WAIT_FOR_DELIVERY};
use rustc_hash::FxHashSet;
use sluice_catalog::{Entry, output_name};
use sluice_protocol::{BlobId, JobId, Time};

pub(super) struct FirstDelivery {
    job: JobId,
    parts: FxHashSet<BlobId>,
    committed: Time,
    /// When the third copies begin, unless the delivery is seen to go on before then.
    until: Time,
}

impl FirstDelivery {
    fn goes_on(&mut self, now: Time) {
        if now < self.until {
            self.until = (now + DELIVERY_GAP).min(self.committed + MAX_WAIT_FOR_DELIVERY);
        }
    }
}

impl Cluster {
    /// Lets the delivery of an output that has just been committed go first, if any of its disks is slow.
    pub(super) fn expect_delivery(&mut self, job: JobId) {
        let now = self.now;
        self.repair.first_deliveries.retain(|delivery| now < delivery.until);
        let output = self.meta.plain_entry(&output_name(job)).into_iter();
        let parts = Vec::from_iter(output.flat_map(Entry::kept_blocks).map(|block| block.blob));
        let mut holders = parts.iter().flat_map(|part| self.replicas.holders(*part));
        if holders.any(|holder| self.reads_slowly(*holder)) {
            let (parts, until) = (parts.iter().copied().collect(), now + DELIVERY_GAP);
            self.repair.first_deliveries.push(FirstDelivery { job, parts, committed: now, until });
        }
    }

    /// Notes that a job's output is being delivered.
    pub fn note_delivery(&mut self, job: JobId) {
        for delivery in &mut self.repair.first_deliveries {
            if delivery.job == job {
                delivery.goes_on(self.now);
            }
        }
    }

    pub(super) fn awaits_delivery(&self, part: BlobId) -> bool {
        let mut deliveries = self.repair.first_deliveries.iter();
        deliveries.any(|delivery| self.now < delivery.until && delivery.parts.contains(&part))
    }
}

#[cfg(test)]
#[test]
fn copies_wait_neither_for_endless_deliveries_nor_for_a_late_one() {
    let at = |seconds| Time(0) + std::time::Duration::from_secs(seconds);
    for (first, end) in [(1, 120), (6, 5)] {
        let (parts, until) = (FxHashSet::default(), at(0) + DELIVERY_GAP);
        let mut delivery = FirstDelivery { job: JobId(1), parts, committed: at(0), until };
        (first..600).for_each(|second| delivery.goes_on(at(second)));
        assert_eq!(delivery.until, at(end));
    }
}
