//! Turns a request to withdraw, readmit or relabel into an edit of its data set.

use super::Leader;
use super::requests::to_edit;
use crate::cluster::RequestId;
use sluice_catalog::access::Caller;
use sluice_catalog::{Change, ConsentChange, Entry, output_name};
use sluice_protocol::{Consent, Descendants, Edit, Preview, Refusal, Relabel};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

impl Leader {
    /// Traces a data set and some of its labels, and says which outputs it is no use to wait for.
    pub(super) fn descendants(
        &self,
        entry: &Entry,
        labels: &BTreeSet<String>,
        caller: &Caller,
    ) -> Result<Descendants, Refusal> {
        let (meta, survey) = (self.cluster.meta(), &mut Default::default());
        let mut all = meta.descendants(entry, labels, caller);
        for job in all.jobs.iter_mut().filter(|job| job.is_readable) {
            let output = meta.datasets.get(&output_name(job.job));
            job.is_lost = output.is_some_and(|output| self.summary(output, survey).copies == 0);
        }
        if all.jobs.iter().any(|job| job.is_lost) && !self.cluster.is_settled() {
            let why = "the workers that have some outputs may be about to join";
            return Err(Refusal::unavailable(why, Duration::from_millis(250)));
        }
        all.has_untraced_trash = self.cluster.has_untraced_trash();
        Ok(all)
    }

    pub(super) fn plan_consent(
        &mut self,
        name: &str,
        consent: &Consent,
    ) -> Result<(ConsentChange, Preview), Refusal> {
        let meta = self.cluster.meta();
        let plan = meta.plan_consent(meta.editable(name)?, consent);
        if plan.as_ref().is_err_and(|refusal| refusal.code.is_temporary()) {
            self.cluster.hurry_hashes(name);
        }
        plan
    }

    /// The edit, unless the same request has made it already.
    pub(super) fn consent_change(
        &mut self,
        request_id: RequestId,
        name: String,
        token: String,
        consent: &Consent,
    ) -> Result<Option<Change>, Refusal> {
        let (meta, edit) = (self.cluster.meta(), Edit { remove: Vec::new(), replace: true });
        let mut target = match consent {
            // A repeat has seen the state that its first try has left.
            Consent::Relabel(Relabel { sheet, .. }) => {
                to_edit(meta, name, token, edit, &("relabel", sheet))?
            }
            consent => to_edit(meta, name, token, edit, consent)?,
        };
        if target.edited_before(&self.cluster, request_id)?.is_some() {
            return Ok(None);
        }
        let (planned, preview) = self.plan_consent(&target.name, consent)?;
        if let (Consent::Withdraw(_), Some(file)) = (consent, preview.unread.first()) {
            return Err(Refusal::invalid(format!(
                "{file} must be read first, for reads without a group"
            )));
        }
        if let Some((edit, _)) = &mut target.edit {
            edit.remove.extend(preview.dropped_files);
        }
        let new_files = planned.new_files(self.cluster.meta().entry(&target.name)?);
        if let Consent::Carry { roll, .. } = consent {
            self.cluster.check_footprint(
                request_id.0,
                sluice_protocol::encoded_size(roll),
                false,
            )?;
        }
        let mut change = target.change(new_files);
        if let Change::Edit(edit) = &mut change {
            Arc::make_mut(edit).consent = Some(planned);
        }
        Ok(Some(change))
    }
}
