//! Records an owner's word that the objects which S3 hides are archived.
//!
//! A policy that denies the workers everything looks just like an archive that has taken every object. So the word covers
//! that case only if S3 shows no object when it is given. Otherwise a night needs to see some object.

use super::stamps::StampChecks;
use super::{OperationResult, Success};
use crate::cluster::Cluster;
use sluice_catalog::{Change, Entry};
use sluice_protocol::{Refusal, Settlement};

pub(crate) struct Archival {
    dataset: String,
    checks: StampChecks,
}

impl Archival {
    pub fn new(entry: &Entry) -> Archival {
        Archival { dataset: entry.dataset.name.clone(), checks: StampChecks::of_objects(entry) }
    }

    pub fn advance(&mut self, cluster: &mut Cluster) -> Option<OperationResult> {
        self.checks.advance(cluster).then(|| self.change(cluster).map(Success::Change))
    }

    fn change(&self, cluster: &Cluster) -> Result<Change, Refusal> {
        let change = Change::Settle(match self.checks.finds_all_hidden() {
            true => Settlement::AllArchived(self.dataset.clone()),
            false => Settlement::Archived(self.dataset.clone()),
        });
        cluster.meta().check(&change).map(|()| change)
    }
}
