//! Turns a request to withdraw or readmit labels into an edit of their data set.

use super::Leader;
use super::requests::to_edit;
use crate::cluster::RequestId;
use sluice_catalog::access::Caller;
use sluice_catalog::bases::FileKeys;
use sluice_catalog::{Change, Entry, output_name};
use sluice_protocol::{Consent, DataFile, Descendants, Edit, Refusal};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Gives the keys by which ordinary outputs know files of this data set.
pub(super) fn file_keys(entry: &Entry) -> impl Fn(&[&DataFile]) -> FileKeys {
    |files| entry.file_keys(files)
}

impl Leader {
    /// Traces a data set and some of its labels, and says which outputs it is no use to wait for.
    pub(super) fn descendants(
        &self,
        entry: &Entry,
        labels: &BTreeSet<String>,
        caller: &Caller,
    ) -> Result<Descendants, Refusal> {
        let (meta, survey) = (self.cluster.meta(), &mut Default::default());
        let mut all = meta.descendants(entry, labels, caller, file_keys(entry));
        for job in all.jobs.iter_mut().filter(|job| job.is_readable) {
            let output = meta.datasets.get(&output_name(job.job));
            job.is_lost = output.is_some_and(|output| self.summary(output, survey).copies == 0);
        }
        if all.jobs.iter().any(|job| job.is_lost) && !self.cluster.is_settled() {
            let why = "the workers that have some outputs may be about to join";
            return Err(Refusal::unavailable(why, Duration::from_millis(250)));
        }
        Ok(all)
    }

    /// The edit, unless the same request has made it already.
    pub(super) fn consent_change(
        &self,
        request_id: RequestId,
        name: String,
        token: String,
        consent: &Consent,
    ) -> Result<Option<Change>, Refusal> {
        let meta = self.cluster.meta();
        let remove = match consent {
            Consent::Withdraw { dropped, .. } => dropped.iter().cloned().collect(),
            Consent::Readmit(_) => Vec::new(),
        };
        let target = to_edit(meta, name, token, Edit { remove, replace: true }, consent)?;
        if target.edited_before(&self.cluster, request_id)?.is_some() {
            return Ok(None);
        }
        let entry = meta.entry(&target.name)?;
        let (consent, marked) = entry.plan_consent(consent, file_keys(entry))?;
        let mut change = target.change(marked);
        if let Change::Edit(edit) = &mut change {
            Arc::make_mut(edit).consent = Some(consent);
        }
        Ok(Some(change))
    }
}
