//! The leader's end of the replicated log: the changes that it has proposed, the audit entries that
//! must come before them, and what each does to the cluster once it is committed.

use super::quota::cost_of_audit;
use super::{Cluster, Command, RequestId};
use sluice_catalog::access::{Caller, Facts, authorize, input_entry, listing_entry};
use sluice_catalog::limits::shorten;
use sluice_catalog::{
    Asker, Change, Ending, Entry, MetaState, Requested, Supposed, dataset_names, output_name,
};
use sluice_protocol::{Action, AuditEntry, BlobId, JobId, Refusal, Request, Setting};

/// The holder of `operator.pem`.
const SHARED_OPERATOR: &str = "operator";

impl Cluster {
    /// Decides whether a request is allowed, and prepares its entries for the audit log.
    pub fn authorize(&mut self, id: RequestId, request: &mut Request) -> Result<(), Refusal> {
        let (caller, mut entries) = (self.caller(id), Vec::new());
        let datasets_of = &|blobs: &[BlobId]| {
            let mut names = self.datasets_of_stand_ins(&caller, blobs)?;
            names.extend(self.replicas.datasets_of(blobs)?);
            Ok(names)
        };
        let verdict = self.with_facts(|facts| {
            let facts = Facts { datasets_of, proposed: facts.proposed.clone(), ..*facts };
            authorize(&facts, &caller, request, &mut entries)
        });
        if let (Request::Submit(spec), true) = (request, self.sessions[id.0].is_shared) {
            spec.program.submitter = Some(SHARED_OPERATOR.to_owned().into());
        }
        self.charge(id.0, cost_of_audit(entries.len()));
        self.log.audit(entries);
        verdict
    }

    /// Records in the audit log whether the workers have listed an adoption's folder.
    pub fn audit_listing(&mut self, caller: &Caller, folder: &str, allowed: bool) {
        let entry = self.with_facts(|it| listing_entry(it, caller, folder, allowed));
        self.propose(Change::Audit(vec![entry]), None);
    }

    /// Records in the audit log that a job reads its files, or that a worker has `refused` it one.
    pub fn audit_input(&mut self, job: JobId, refused: Option<&str>) {
        if let Some(entry) = self.with_facts(|facts| input_entry(facts, job, refused)) {
            self.propose(Change::Audit(vec![entry]), None);
        }
    }

    /// Whether an allowed read by this user is on its way into the audit log.
    pub fn is_auditing_read_by(&self, user: &str) -> bool {
        let is_read = |it: &AuditEntry| it.user == user && it.action == Action::Read && it.allowed;
        self.proposed_audit().any(is_read)
    }

    /// The entries that are on their way into the audit log.
    pub fn proposed_audit(&self) -> impl Iterator<Item = &AuditEntry> {
        self.proposed().flat_map(|change| match change {
            Change::Audit(entries) => entries.as_slice(),
            _ => &[],
        })
    }

    fn with_facts<T>(&self, judge: impl FnOnce(&Facts) -> T) -> T {
        judge(&Facts {
            meta: &self.meta,
            proposed: self.proposed().collect(),
            datasets_of: &|blobs| self.replicas.datasets_of(blobs),
            unix_ms: self.unix_ms(),
        })
    }

    /// The request is invalid or on record already, so the audit log gets only what it was denied.
    pub fn discard_audit(&mut self) {
        self.log.discard_allowed();
    }

    pub fn propose(&mut self, mut change: Change, request_id: Option<RequestId>) {
        self.propose_audit(None);
        if let Change::End { ending: Ending::Failed(reason), .. } = &mut change {
            shorten(reason);
        }
        match (request_id, &change) {
            (None, _) | (_, Change::Audit(_)) => self.append(change, request_id),
            (Some(id), Change::Edit(_) | Change::Remove(_)) => {
                self.propose_together(vec![change], id)
            }
            (Some(id), _) if self.log.asker(id).is_some() => {
                self.propose_together(vec![change], id)
            }
            (Some(_), _) => self.append(change, request_id),
        }
    }

    /// Proposes all that a request does as one entry, with a receipt.
    pub fn propose_together(&mut self, changes: Vec<Change>, id: RequestId) {
        self.propose_audit(None);
        let requested = Requested { asker: self.log.asker(id).cloned(), changes };
        self.append(Change::Requested(requested.into()), Some(id));
    }

    fn append(&mut self, change: Change, request_id: Option<RequestId>) {
        self.quotas.proposes(&change);
        self.commands.push_back(Command::Propose(change.clone()));
        self.log.push(change, request_id);
    }

    /// Notes that a request is a command's latest try, until it is answered. Returns the try that it
    /// takes over from.
    pub fn open_try(
        &mut self,
        id: RequestId,
        asker: Asker,
        is_in_doubt: bool,
    ) -> Option<RequestId> {
        self.log.open_try(id, asker, is_in_doubt, |node| self.sessions.get(node).is_some())
    }

    /// Whether the program that makes a request has made up its token itself, and cannot have spent it.
    pub fn is_own_token(&self, id: RequestId, token: &str) -> bool {
        !self.log.is_in_doubt(id)
            && self.log.asker(id).is_some_and(|it| sluice_protocol::is_own_token(token, it.1))
    }

    /// The try of a command that waits for its answer.
    pub fn try_of(&self, asker: &Asker) -> Option<RequestId> {
        self.log.try_of(asker)
    }

    /// Whether a try of this number waits for its answer.
    pub fn is_waiting(&self, id: RequestId) -> bool {
        self.log.asker(id).is_some()
    }

    /// Whether what a command asks for is on its way into the log.
    pub fn has_proposed_for(&self, asker: &Asker) -> bool {
        self.log.pending().any(|(change, _)| change.asker() == Some(asker))
    }

    /// See [`MetaState::suppose`](sluice_catalog::MetaState::suppose).
    pub fn suppose(&mut self, begin: &Change) -> Result<Supposed, Refusal> {
        self.meta.suppose(begin)
    }

    pub fn stop_supposing(&mut self, supposed: Supposed) {
        self.meta.stop_supposing(supposed);
    }

    /// Proposes the entries that wait for the audit log. A request that is named does not go on
    /// until they are committed.
    pub fn propose_audit(&mut self, request_id: Option<RequestId>) {
        let entries = self.log.take_unaudited();
        if !entries.is_empty() {
            self.propose(Change::Audit(entries), request_id);
        }
    }

    /// The changes that are proposed and not yet applied, in order.
    pub fn proposed(&self) -> impl Iterator<Item = &Change> + Clone {
        self.log.pending().flat_map(|(change, _)| change.parts())
    }

    /// The requests that wait for those.
    pub fn proposers(&self) -> impl Iterator<Item = RequestId> {
        self.log.pending().filter_map(|(_, request_id)| *request_id)
    }

    /// Makes a committed change. Returns the request that waits for it, and why the metadata refused
    /// it, if it did.
    pub fn apply(&mut self, change: &Change) -> (Option<RequestId>, Result<(), Refusal>) {
        let request_id = self.log.pop();
        let verdict = self.meta.judge(change);
        let removals = self.meta.removals();
        let tries = match change.parts() {
            [Change::End { job, .. }] => self.meta.ids_of_job(*job).to_vec(),
            _ => Vec::new(),
        };
        let seen = self.meta.memos.seen.clone();
        let withdraws_again = matches!(change, Change::RightsChecked(()))
            && !self.meta.edited_by_recall(change).is_empty();
        self.apply_to_meta(change);
        let concerns_stores = |part: &Change| {
            matches!(
                part,
                Change::Store(..)
                    | Change::Recall(_)
                    | Change::Edit(_)
                    | Change::End { .. }
                    | Change::Remove(_)
                    | Change::Expire(_)
            )
        };
        if withdraws_again || change.parts().iter().any(concerns_stores) {
            self.follow_stores();
        }
        tries.into_iter().for_each(|ids| self.suspect_among(ids));
        if self.meta.removals() != removals {
            self.suspect_all();
        }
        self.send_memos(
            !matches!(change, Change::NoteOnRoster(_) | Change::Place(_))
                && seen != self.meta.memos.seen,
        );
        change.parts().iter().for_each(|part| self.follow(part, request_id));
        while let Some((node, reply)) = self.log.release() {
            self.send(node, reply);
        }
        (request_id, verdict)
    }

    fn follow(&mut self, change: &Change, request_id: Option<RequestId>) {
        if let Change::Recall(held) = change {
            self.follow_recalled_racks(held);
        }
        if let Change::Add { .. } | Change::Edit(_) | Change::Adoption(_) | Change::Search(..) =
            change
        {
            match change {
                Change::Edit(edit) => self.adopted.look_at_added(&edit.added),
                Change::Add { dataset, .. } => self.adopted.look_at_dataset(&dataset.name),
                _ => self.adopted.look_soon(),
            }
            self.stand_ins.wake();
        }
        match change {
            Change::Add { dataset, .. } => {
                self.meta.datasets.get_mut(&dataset.name).map(Entry::unshare_if_large);
                self.copy_chunk_hashes(&dataset.files)
            }
            Change::Edit(edit) => {
                self.copy_chunk_hashes(&edit.added.files);
                if edit.consent.is_some() {
                    self.drop_kept(self.meta.telling_runs().iter().copied().collect());
                }
            }
            _ => {}
        }
        match change {
            Change::StandIns { added, dropped } => self.follow_stand_ins(added, dropped),
            Change::Roster(sluice_catalog::RosterChange::Storage(worker, storage)) => {
                tracing::info!(worker, ?storage, "a worker's storage is on the roster");
                self.send_storage(worker)
            }
            Change::Roster(sluice_catalog::RosterChange::Forget(name)) => self.forget_place(name),
            Change::Roster(sluice_catalog::RosterChange::Maintenance(names, _)) => {
                self.follow_maintenance(names)
            }
            Change::WorkersGone(names) => names.iter().for_each(|name| self.forget_place(name)),
            Change::Place((name, _)) => self.place_logged(name),
            Change::Configure(setting) => self.configure(setting),
            Change::Add { .. } | Change::Edit(_) if let Some(id) = request_id => {
                self.replicas.release(id.flow())
            }
            // Only an import changes a store with a flow of its request's.
            Change::Store(..) if let Some(id) = request_id => self.close_flow(id.flow()),
            Change::End { job, .. } => self.expect_delivery(*job),
            Change::Divide((job, _)) => self.charge_division(*job),
            Change::Elapsed(_) => self.ages.logged_at(self.now),
            Change::EndUpload(first) => self.upload_ended(*first),
            Change::Revoke(..) | Change::Recall(_)
                if let Some(message) = self.meta.revocations_for_workers() =>
            {
                self.workers.ids().for_each(|worker| self.send(worker, message.clone()));
            }
            Change::Audit(entries) => entries.iter().for_each(log),
            _ => {}
        }
    }

    /// The data sets whose files a change may alter.
    fn touched_by(&self, change: &Change) -> Vec<String> {
        match change {
            Change::Add { dataset, .. } => vec![dataset.name.clone()],
            Change::Edit(edit) => vec![edit.added.name.clone()],
            Change::Recall(_) | Change::RightsChecked(()) => {
                self.meta.edited_by_recall(change).into_iter().collect()
            }
            Change::Remove(name) | Change::Expire(name) | Change::Search(name, _) => {
                vec![name.clone()]
            }
            // The keys of kept runs follow the copies and the hashes.
            Change::Adoption(_) => {
                let in_doubt = self.meta.datasets.iter().filter(|(_, entry)| entry.is_in_doubt());
                in_doubt.map(|(name, _)| name.clone()).collect()
            }
            // A job may have been the last to read some files.
            Change::End { job, .. } if let Some(record) = self.meta.jobs.get(job) => {
                let has_retired = |it: &Entry| it.retired_files().next().is_some();
                let inputs = dataset_names(&record.spec.inputs)
                    .filter(|name| self.meta.datasets.get(*name).is_some_and(has_retired));
                inputs.cloned().chain([output_name(*job)]).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Changes the metadata, and keeps the list of copies in step with its catalog.
    fn apply_to_meta(&mut self, change: &Change) {
        let touched = Vec::from_iter(change.parts().iter().flat_map(|it| self.touched_by(it)));
        let touched =
            Vec::from_iter(touched.iter().map(|name| Touched::new(&self.meta, name, change)));
        let before = Vec::from_iter(touched.iter().map(|touched| touched.look(&self.meta)));
        self.meta.apply(change);
        for (touched, before) in touched.iter().zip(before) {
            let after = touched.look(&self.meta);
            let after = after.as_ref();
            let gained = self.replicas.follow(before.as_ref(), after, &mut self.workers);
            let removed = self.kept.follow(before.as_ref(), after);
            self.drop_kept(removed);
            if !gained.is_empty() {
                self.repair.review_soon(self.now);
            }
        }
    }

    fn configure(&mut self, setting: &Setting) {
        self.follow_slots();
        self.homes.review_all();
        if let Setting::Drain(name, draining) = setting {
            let worker = self.workers.named(name);
            self.workers[worker].draining = *draining;
            self.survey_places();
            self.proofs.drain_began(worker, self.now);
            self.look_at_all_copies();
            self.repair.review_soon(self.now);
        }
    }
}

/// What a change may alter of one data set.
struct Touched<'a> {
    dataset: &'a str,
    /// The names of the files, unless it may be any.
    files: Option<Vec<String>>,
}

impl<'a> Touched<'a> {
    fn new(meta: &MetaState, dataset: &'a str, change: &Change) -> Touched<'a> {
        let retired = meta.datasets.get(dataset).into_iter().flat_map(Entry::retired_files);
        let retired = retired.map(|file| &file.name);
        let files = match change.parts() {
            [Change::Edit(edit)] if edit.consent.is_none() => {
                let added = edit.added.files.iter().map(|file| &file.name);
                Some(retired.chain(added).chain(&edit.edit.remove).cloned().collect())
            }
            [Change::Search(_, step)] => {
                Some(retired.chain(step.found().iter().map(|copy| &copy.name)).cloned().collect())
            }
            [Change::End { .. }] if meta.datasets.contains_key(dataset) => {
                Some(retired.cloned().collect())
            }
            _ => None,
        };
        Touched { dataset, files }
    }

    fn look(&self, meta: &MetaState) -> Option<Entry> {
        let entry = meta.plain_entry(self.dataset)?;
        Some(self.files.as_ref().map_or_else(|| entry.clone(), |files| entry.excerpt(files)))
    }
}

/// The audit log is bounded, so each entry also goes to the process's log, which can be kept.
fn log(AuditEntry { user, as_operator, action, object, detail, allowed, .. }: &AuditEntry) {
    tracing::info!(target: "audit", user, as_operator, ?action, object, detail, allowed);
}
