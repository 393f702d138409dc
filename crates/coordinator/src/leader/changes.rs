//! What follows from a change once it is committed. Only then does the leader act on it, or answer
//! for it.

use super::Leader;
use crate::meta::access::output_entry;
use crate::meta::{Change, MetaState};
use crate::meta::{Origin, output_name};
use sluice_protocol::{Action, AuditEntry, Resource, Setting};

impl Leader {
    pub(super) fn apply(&mut self, change: &Change) {
        // Matched by order, since a change that holds a NaN does not equal itself.
        let request_id = self.cluster.proposed.pop_front().and_then(|(_, request_id)| request_id);
        let verdict = self.cluster.meta.check(change);
        self.apply_to_meta(change);
        match change {
            Change::Configure(setting) => self.configure(setting),
            Change::Add { dataset, .. } => self.end_uploads_of(dataset, &verdict),
            Change::EndUpload(first) => self.cluster.upload_ended(*first),
            // A job may have been allowed just before its input was unshared, and come after.
            Change::Unshare(_) | Change::Submit { .. } => self.must_review_rights = true,
            Change::Revoke(_)
                if let Some(message) = self.cluster.meta.revocations_for_workers() =>
            {
                for worker in Vec::from_iter(self.cluster.workers.ids()) {
                    self.cluster.send(worker, message.clone());
                }
            }
            Change::Audit(entries) => {
                entries.iter().for_each(log);
                return request_id.into_iter().for_each(|id| self.advance_operation(id));
            }
            _ => {}
        }
        self.jobs.applied(&mut self.cluster, change);
        if let Change::Submit { .. } | Change::End { .. } = change {
            self.deliver_attachments();
        }
        if let Some(request_id) = request_id {
            if let Change::Add { .. } = change {
                self.cluster.replicas.release(request_id.flow());
            }
            let reply = verdict.and_then(|()| self.answer_to(change));
            self.cluster.reply(request_id, reply);
        }
        self.wake_watchers();
    }

    /// Changes the metadata, and keeps the list of copies in step with its catalog.
    fn apply_to_meta(&mut self, change: &Change) {
        let cluster = &mut self.cluster;
        let touched = match change {
            Change::Add { dataset, .. } => dataset.name.clone(),
            Change::End { job, .. } => output_name(*job),
            Change::Remove(name) => name.clone(),
            _ => return cluster.meta.apply(change),
        };
        let dataset =
            |meta: &MetaState| meta.datasets.get(&touched).map(|entry| entry.dataset.clone());
        let before = dataset(&cluster.meta);
        cluster.meta.apply(change);
        match (before, dataset(&cluster.meta)) {
            (None, Some(added)) => {
                cluster.replicas.add_dataset(&added, &mut cluster.workers);
                self.repair.review_soon(cluster.now);
            }
            (Some(removed), None) => cluster.replicas.remove_dataset(&removed),
            _ => {}
        }
    }

    fn configure(&mut self, setting: &Setting) {
        let cluster = &mut self.cluster;
        cluster.settings.slots = cluster.meta.slots.unwrap_or(cluster.settings.slots);
        cluster.table.set_slots(cluster.settings.slots);
        if let Setting::Drain(name, draining) = setting {
            let worker = cluster.workers.named(name);
            cluster.workers[worker].draining = *draining;
            self.repair.review_soon(cluster.now);
            self.jobs.reconsider();
        }
    }

    /// Proposes to remove the outputs that have been kept for long enough.
    pub(super) fn expire_outputs(&mut self) {
        let cluster = &mut self.cluster;
        let Some(keep) = cluster.meta.keep_outputs.unwrap_or(cluster.settings.keep_outputs) else {
            return;
        };
        let oldest_unix_ms =
            cluster.unix_ms().saturating_sub(keep.as_millis().try_into().unwrap_or(u64::MAX));
        let mut removals = Vec::new();
        for (name, entry) in &cluster.meta.datasets {
            if let Origin::Job { committed_unix_ms, .. } = entry.origin
                && committed_unix_ms < oldest_unix_ms
                && let Resource::Job(job) = Resource::in_catalog(name)
            {
                let entry = output_entry(job, &entry.owner, Action::Remove, cluster.unix_ms());
                removals.push((Change::Remove(name.clone()), entry));
            }
        }
        for (removal, entry) in removals {
            let is_proposed = cluster.proposed.iter().any(|(other, _)| *other == removal);
            if !is_proposed && cluster.meta.check(&removal).is_ok() {
                cluster.unaudited.push(entry);
                cluster.propose(removal, None);
            }
        }
    }
}

/// The audit log is bounded, so each entry also goes to the process's log, which can be kept.
fn log(AuditEntry { user, as_operator, action, object, detail, allowed, .. }: &AuditEntry) {
    tracing::info!(target: "audit", user, as_operator, ?action, object, detail, allowed);
}
