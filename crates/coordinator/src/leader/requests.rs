//! Handling clients' requests.

use super::Leader;
use crate::cluster::quota::{cost_of_items, cost_of_request};
use crate::cluster::{RequestId, StoreSurvey};
use crate::data::{Adoption, Download, Operation, RunningExport, Target, Upload};
use crate::job::forecast;
use crate::transfers::switch_probe::Probe;
use serde::Serialize;
use sluice_catalog::access::Caller;
use sluice_catalog::attachments;
use sluice_catalog::cohort::StoreChange;
use sluice_catalog::limits::{check_job, check_name, check_request, size_of};
use sluice_catalog::request_hashes::adopt_options;
use sluice_catalog::{
    Change, Ending, Entry, MetaState, Origin, blocks, hash_of, identity, output_name,
};
use sluice_protocol::*;
use sluice_slots::{Flow, Link, NodeId};
use std::sync::Arc;
use std::time::Duration;

/// What others see in place of a text that may quote a job's input.
const WITHHELD: &str = "of those who may read the job, only its owner and operators are told more";
/// Requests that one session may have waiting.
const MAX_WAITING: usize = 256;
/// Requests that all of one analyst's sessions may have waiting.
const MAX_WAITING_PER_USER: usize = 2048;
/// Of those, the uploads, downloads and adoptions. Each costs the leader work at every tick.
const MAX_OPERATIONS_PER_USER: usize = 256;
/// Of those, the exports. Each has its tries, with a copy of its context, waiting on the workers.
const MAX_EXPORTS_PER_USER: usize = 16;
/// The list of jobs leaves out the oldest ended ones, if it would be longer than this.
const MAX_LISTING_BYTES: u64 = 16 << 20;
/// A longer list of data sets than that says only so much of why each is incomplete.
const LISTED_REASON_BYTES: usize = 200;

impl Leader {
    pub(super) fn request(&mut self, request_id: RequestId, mut request: Request) {
        let caller = self.cluster.caller(request_id);
        let reply = self
            .allow(request_id, &mut request)
            .and_then(|()| self.try_request(request_id, &caller, request));
        self.conclude(request_id, reply);
    }

    /// Refuses a request that is over a limit, or that its user may not make.
    pub(super) fn allow(&mut self, id: RequestId, request: &mut Request) -> Result<(), Refusal> {
        self.admit(id, request)?;
        self.cluster.authorize(id, request)
    }

    /// Has a request audited, and answers it unless it has to wait.
    pub(super) fn conclude(
        &mut self,
        request_id: RequestId,
        reply: Result<Option<Reply>, Refusal>,
    ) {
        if reply.is_err() {
            self.cluster.discard_audit();
        }
        self.cluster.propose_audit(None);
        if let Some(reply) = reply.transpose() {
            self.cluster.reply(request_id, reply);
        }
    }

    /// Carries out a request that is allowed. Returns the reply, or `None` if it will be sent
    /// later.
    fn try_request(
        &mut self,
        request_id: RequestId,
        caller: &Caller,
        request: Request,
    ) -> Result<Option<Reply>, Refusal> {
        let user = caller.user.clone();
        let meta = self.cluster.meta();
        Ok(Some(match request {
            Request::Submit(spec) => match self.submission(request_id, spec)? {
                Ok(submit) => return self.change(request_id, submit),
                Err(repeated) => Reply::Job(repeated),
            },
            Request::Plan(spec) => {
                meta.growing_input(&spec).map_or(Ok(()), Entry::check_whole)?;
                meta.check_countable(None, &spec)?;
                let plan_size = check_job(meta, &spec)?;
                meta.check_partial_sheet(&spec)?;
                let spec = self.cluster.meta().with_inherited_store(spec);
                self.cluster.meta().check_sheet(&spec)?;
                self.cluster.charge(request_id.0, cost_of_items(plan_size));
                Reply::Forecast(forecast(&mut self.cluster, spec)?)
            }
            Request::Status { job, timeout } => {
                self.status(job)?;
                self.watchers.push((request_id, job, self.cluster.now() + timeout));
                self.wake_watchers();
                return Ok(None);
            }
            Request::Trace(job) => {
                // The failures in a trace may quote the input.
                if self.cluster.is_auditing_read_by(&self.status(job)?.user) {
                    let why = "the audit log has yet to record what the job reads";
                    return Err(Refusal::unavailable(why, Duration::from_millis(100)));
                }
                let mut trace = self.jobs.history(&self.cluster, job);
                if let Some(trace) = trace.as_mut().filter(|_| !caller.may_see_input_of(meta, job))
                {
                    Arc::make_mut(trace).faults.iter_mut().for_each(|it| it.what = WITHHELD.into());
                }
                Reply::Trace(Box::new(self.status_for(caller, job)?), trace)
            }
            Request::Cancel(job) => {
                let status = self.status(job)?;
                if !status.state.is_final() {
                    let cancelled_by = Some(caller.user.clone());
                    let report = Box::new(JobReport { cancelled_by, ..status.report });
                    let unix_ms = self.cluster.unix_ms();
                    return self.change(
                        request_id,
                        Change::End {
                            job,
                            ending: Ending::Cancelled,
                            report,
                            unix_ms,
                            provenance: None,
                            profile: None,
                        },
                    );
                }
                Reply::Job(Box::new(status))
            }
            Request::Jobs => Reply::Jobs(self.list_jobs(caller)),
            Request::Cluster => Reply::Cluster(self.cluster_status()),
            Request::Datasets => {
                let listed = meta.datasets.iter().filter(|(name, _)| {
                    !Attachment::is_dataset(name)
                        && caller.may(meta, Action::Inspect, &Resource::in_catalog(name))
                });
                let survey = &mut StoreSurvey::default();
                let mut list = Vec::from_iter(listed.map(|(name, entry)| {
                    let is_own = caller.may(meta, Action::Edit, &Resource::in_catalog(name));
                    let exports = entry.links().filter(|_| is_own).cloned().collect();
                    DatasetSummary { exports, ..self.summary(entry, survey) }
                }));
                if size_of(&list) > MAX_LISTING_BYTES {
                    for why in list.iter_mut().filter_map(|it| it.incomplete.as_mut()) {
                        why.truncate(why.floor_char_boundary(LISTED_REASON_BYTES));
                    }
                }
                Reply::Datasets(list)
            }
            Request::NamedFiles((name, files)) => {
                let Entry { dataset, .. } = meta.entry(&name)?.excerpt(&files);
                Reply::Dataset(Arc::unwrap_or_clone(dataset), None)
            }
            Request::Dataset(name) => match caller.page(meta, &name, 0)? {
                DatasetPage { dataset, program, is_last: true, .. } => {
                    Reply::Dataset(dataset, program)
                }
                page => Reply::Page(page.into()),
            },
            Request::Page { name, from } => {
                Reply::Page(caller.page(meta, &name, from as usize)?.into())
            }
            Request::Put { name, token, files, block_bytes, copies, edit } => {
                attachments::check_name(&name, &user, &files)?;
                let contents = || files.iter().map(|file| (&file.name, file.hash));
                let dataset = if let Some(edit) = edit {
                    let dataset = to_edit(meta, name, token, edit.clone(), &identity(contents()))?;
                    if dataset.edited_before(&self.cluster, request_id)?.is_some() {
                        return self.confirm_again(request_id, &dataset.name, &files);
                    }
                    // The edit is judged again when it is made, but nothing need be sent in vain.
                    meta.entry(&dataset.name)?.displaced_by(&edit, contents())?;
                    dataset
                } else if name.starts_with(OnDemand::DATASET_PREFIX)
                    && let Some(lost) = meta.datasets.get(&name)
                    && self.cluster.needs_upload(&name)
                {
                    in_place_of(lost)
                } else if let Some(earlier) = meta.added_by(&name, &token)? {
                    if identity(contents()) != earlier.first_files()
                        || copies.confirmed_at() != earlier.dataset.copies.confirmed_at()
                    {
                        return Err(earlier.token_conflict());
                    }
                    return self.confirm_again(request_id, &name, &files);
                } else {
                    Target { copies, ..new_dataset(name, &user, token)? }
                };
                dataset.check_token(&self.cluster, request_id)?;
                self.cluster.check_footprint(request_id.0, size_of(&files), false)?;
                // The user's own blocks count twice, so that one user cannot use up the allowance.
                let all = self.operations.values().chain(self.operations_of(&user));
                let under_way = all.map(Operation::blocks).sum();
                let upload = Upload::new(
                    &mut self.cluster,
                    request_id,
                    dataset,
                    files,
                    block_bytes,
                    under_way,
                )?;
                return self.start_operation(request_id, &user, Operation::Upload(upload));
            }
            Request::Adopt { name, token, folder, options, edit } => {
                let dataset = match edit {
                    Some(edit) => {
                        to_edit(meta, name, token, edit, &(&folder, adopt_options(&options)))?
                    }
                    None if Attachment::is_dataset(&name) => return Err(bad_name(&name)),
                    None => new_dataset(name, &user, token)?,
                };
                dataset.check_token(&self.cluster, request_id)?;
                self.cluster.check_footprint(request_id.0, size_of(&options), false)?;
                let adoption = Adoption::new(dataset, folder, options);
                return self.start_operation(
                    request_id,
                    &user,
                    Operation::Adoption(adoption.into()),
                );
            }
            Request::RemoveFiles { name, token, files } => {
                let dataset =
                    to_edit(meta, name, token, Edit { remove: files, replace: false }, &())?;
                dataset.edited_before(&self.cluster, request_id)?;
                return self.change(request_id, dataset.change(Vec::new()));
            }
            Request::Consent { name, token, consent } => {
                let Some(change) = self.consent_change(request_id, name, token, &consent)? else {
                    return Ok(Some(Reply::Done));
                };
                return self.change(request_id, change);
            }
            Request::Preview { name, consent } => {
                Reply::Preview(self.plan_consent(&name, &consent)?.1.into())
            }
            Request::FilePage { name, from } => {
                let page = meta.editable(&name)?.file_page(from);
                self.cluster.charge(request_id.0, cost_of_items(page.files.len() as u64));
                Reply::FilePage(page)
            }
            Request::Descendants { name, labels } => {
                let entry = meta.editable(&name)?;
                Reply::Descendants(self.descendants(entry, &labels, caller)?)
            }
            Request::Undeclared { name, file, sought } => {
                let search = crate::data::UndeclaredSearch::new(
                    &self.cluster,
                    &name,
                    file,
                    sought,
                    caller.is_operator,
                )?;
                return self.start_operation(request_id, &user, Operation::Undeclared(search));
            }
            Request::Fetch(blobs) => {
                let caller = self.cluster.caller(request_id);
                let adopted = self.cluster.datasets_of_stand_ins(&caller, &blobs)?;
                let mut download = Download::new(&self.cluster, blobs)?;
                download.sources.extend(adopted.iter().map(|name| Resource::in_catalog(name)));
                return self.start_operation(request_id, &user, Operation::Download(download));
            }
            Request::Export(export) => {
                let finished = |job| self.jobs.finished_parts(&self.cluster, job, 0);
                let export = RunningExport::new(&self.cluster, caller, export, finished)?;
                let planned = self.planned.remove(&request_id.0).filter(|_| !export.only_plans);
                if planned.is_some() && planned == export.looks_up() {
                    self.cluster.discard_audit();
                }
                return self.start_operation(request_id, &user, Operation::Export(export));
            }
            Request::Topic(name) => {
                let job = meta.topic(caller, &name)?;
                let (status, is_outdated) = (self.status_for(caller, job)?, meta.is_outdated(job));
                let output = meta.topic_output(caller, job, self.jobs.will_fill(job));
                Reply::Topic(Topic { status, is_outdated, output }.into())
            }
            Request::FinishedParts { job, from } => {
                let spec = &meta.jobs.get(&job).ok_or_else(|| MetaState::no_job(job))?.spec;
                let files = self.jobs.finished_parts(&self.cluster, job, from);
                let mut program = (from == 0 && !files.is_empty()).then(|| spec.program.clone());
                caller.withhold_options(meta, &output_name(job), program.as_mut());
                Reply::Dataset(
                    Dataset { name: output_name(job), files, copies: spec.copies },
                    program,
                )
            }
            Request::RenderAhead { job, format } => {
                self.render_ahead.begin(&self.cluster, job, format);
                Reply::Done
            }
            Request::Delivered { job, user: named, is_done } => {
                let JobStatus { user: owner, state, delivered, .. } = self.status(job)?;
                let is_own = owner == if caller.is_operator { named } else { user };
                if is_own && state == JobState::Committed && delivered == Some(false) {
                    let change = if is_done { Change::Delivered } else { Change::Delivering };
                    return self.change(request_id, change(job));
                }
                Reply::Done
            }
            Request::Examine(paths) => {
                let folders = caller.folders(meta);
                let sightings = crate::data::Sightings::new(&mut self.cluster, folders, paths);
                return self.start_operation(request_id, &user, Operation::Sightings(sightings));
            }
            Request::Remove(name) => {
                meta.entry(&name)?;
                return self.change(request_id, Change::Remove(name));
            }
            Request::RemoveStore { name, store } => {
                let Some(found) = meta.stores_of(&name).find(|found| found.id.to_string() == store)
                else {
                    return Err(Refusal::not_found(format!(
                        "{name} has no cohort store {store}; `sluice data ls {name}` lists them"
                    )));
                };
                return self.change(request_id, StoreChange::Remove.of(found.id));
            }
            Request::Carry { name, step } => return self.carry(request_id, &user, name, step),
            Request::Share(sharing) => {
                self.cluster.check_shares(request_id.0, &sharing)?;
                return self.change(request_id, Change::Share(sharing));
            }
            Request::Settle(Settlement::Archived(name) | Settlement::AllArchived(name)) => {
                let archival = crate::data::Archival::new(meta.entry(&name)?);
                return self.start_operation(request_id, &user, Operation::Archival(archival));
            }
            Request::Settle(settlement) => {
                return self.change(request_id, Change::Settle(settlement));
            }
            Request::Unshare(sharing) => return self.change(request_id, Change::Unshare(sharing)),
            Request::Revoke(all, holder) => {
                return self.change(request_id, Change::Revoke(all, holder));
            }
            Request::StopJobsOf { user, role } => {
                let dismissal = self.stop_jobs_of(&user, role)?;
                return self.change(request_id, dismissal);
            }
            Request::StoreMemos => {
                self.cluster.store_memos(request_id);
                return Ok(None);
            }
            Request::Revoked => Reply::Revoked(meta.revoked()),
            Request::InputPaths((job, destination, doomed)) => {
                let may_see = |it: &Resource| caller.may(meta, Action::List, it);
                let adopting = self.operations.values().filter_map(|operation| match operation {
                    Operation::Adoption(adoption) => Some(adoption.scope()),
                    _ => None,
                });
                Reply::Paths(meta.input_paths(
                    adopting,
                    self.cluster.settings().expect_workers,
                    job,
                    &destination,
                    &doomed,
                    may_see,
                ))
            }
            Request::Sharings => Reply::Sharings(caller.sharings(meta)),
            Request::Audit { last } => {
                let coming = self.cluster.proposed_audit();
                Reply::Audit(meta.audit.report(coming, last, |entry| caller.may_see(entry)))
            }
            Request::Purge => {
                self.cluster.purge();
                self.cluster.end_claims(self.cluster.meta().stand_in_blobs.claimed().collect());
                Reply::Done
            }
            Request::Backup { offset } => Reply::Backup(self.backups.piece(meta, offset)?),
            Request::Probe => {
                return self.start_operation(
                    request_id,
                    &user,
                    Operation::Probe(Probe::new(&self.cluster)?),
                );
            }
            Request::Configure(Setting::Drain(name, _))
                if self.cluster.workers().find(&name).is_none()
                    && !meta.workers.contains(&name) =>
            {
                return Err(Refusal::not_found(format!(
                    "there is no worker {name}; `sluice nodes` lists them"
                )));
            }
            Request::Configure(Setting::UplinkSlots(Some(rack), slots))
                if !meta.places.values().any(|place| place.rack.as_ref() == Some(&rack))
                    && (slots.is_some() || !meta.uplinks.by_rack.contains_key(&rack)) =>
            {
                return Err(Refusal::not_found(format!(
                    "there is no rack {rack}; `sluice nodes` lists them"
                )));
            }
            Request::EditRoster(edit) => {
                return self.change(request_id, self.cluster.edit_roster(edit)?);
            }
            Request::Configure(setting) => {
                if let Setting::StoreCopies(copies) = setting {
                    self.cluster.check_store_copies(copies)?;
                }
                return self.change(request_id, Change::Configure(setting));
            }
        }))
    }

    /// Applies the limits that hold for every kind of request, and charges for this one.
    fn admit(&mut self, request_id: RequestId, request: &Request) -> Result<(), Refusal> {
        self.cluster.check_time(request_id.0)?;
        let items = match request {
            Request::Fetch(blobs) | Request::Carry { step: Carry::Fetch { blobs, .. }, .. } => {
                blobs.len()
            }
            // Each task is ordered and reported, and takes a copy of the context along.
            Request::Export(it) => it.tasks.len() * (4 + it.setup.context.len() / 4096),
            // Both go through the copies of every blob, at a fraction of the cost of planning it.
            Request::Cluster | Request::Datasets => self.cluster.replicas().len() / 4,
            Request::Jobs
            | Request::Sharings
            | Request::Dataset(_)
            | Request::Topic(_)
            | Request::Descendants { .. } => self.cluster.meta().jobs.len(),
            // An edit, or a repeat, may go over the data set's blocks, and shifts its files.
            Request::Put { name, .. }
            | Request::Adopt { name, edit: Some(_), .. }
            | Request::NamedFiles((name, _))
            | Request::Consent { name, .. }
            | Request::Preview { name, .. }
            | Request::RemoveFiles { name, .. } => {
                let entry = self.cluster.meta().datasets.get(name);
                entry.map_or(0, |entry| {
                    entry.totals().blocks as usize + entry.dataset.files.len() / 4
                })
            }
            Request::StoreMemos => self.cluster.workers().len() * 4,
            Request::Audit { .. } => self.cluster.meta().audit.len() as usize,
            _ => 0,
        };
        self.cluster.charge(request_id.0, cost_of_request(request) + cost_of_items(items as u64));
        check_request(request)?;
        if let Some(id) = self.full_disk
            && let Request::Submit(_)
            | Request::Put { .. }
            | Request::Adopt { .. }
            | Request::Share(_) = request
        {
            let why = format!("the disk of scheduler {id} is full; its operator must make room");
            return Err(Refusal::unavailable(why, Duration::from_secs(1)));
        }
        self.cluster.check_rights_known(request_id, request)?;
        self.check_backlog(request_id, request)
    }

    /// Bounds what a session and its user have waiting, and keeps a session's request numbers
    /// distinct.
    fn check_backlog(&self, request_id: RequestId, request: &Request) -> Result<(), Refusal> {
        let Caller { user, is_operator } = self.cluster.caller(request_id);
        if let Request::Export(export) = request {
            self.shed_look_up(&user, export)?;
        }
        let proposers = self.cluster.proposers();
        let watchers = self.watchers.iter().map(|(request_id, ..)| *request_id);
        let waiting = proposers.chain(self.operations.keys().copied()).chain(watchers);
        let of_user: Vec<_> = waiting.filter(|it| self.is_of_user(*it, &user)).collect();
        let of_session = of_user.iter().filter(|other| other.0 == request_id.0).count();
        let exports = self.operations_of(&user).filter(|it| matches!(it, Operation::Export(_)));
        let is_over_user_limit = match request {
            Request::Export(_) if exports.count() >= MAX_EXPORTS_PER_USER => true,
            Request::Put { .. }
            | Request::Fetch(_)
            | Request::Export(_)
            | Request::Carry { .. }
            | Request::Adopt { .. } => self.operations_of(&user).count() >= MAX_OPERATIONS_PER_USER,
            Request::Status { .. } => of_user.len() >= MAX_WAITING_PER_USER,
            _ => false,
        };
        let reason = if of_session >= MAX_WAITING || of_user.contains(&request_id) {
            "this session has too many requests waiting, or one of the same number".into()
        } else if is_over_user_limit && !is_operator {
            format!("{user} has too many requests waiting; let some of them end")
        } else {
            return Ok(());
        };
        Err(Refusal::overloaded(reason, Duration::from_secs(1)))
    }

    fn is_of_user(&self, request_id: RequestId, user: &str) -> bool {
        self.cluster.session(request_id.0).is_some_and(|state| state.name == user)
    }

    pub(super) fn operations_of(&self, user: &str) -> impl Iterator<Item = &Operation> {
        self.operations.iter().filter(|(id, _)| self.is_of_user(**id, user)).map(|(_, it)| it)
    }

    /// The change that accepts a job, or else the job that it repeats.
    pub(super) fn submission(
        &mut self,
        request_id: RequestId,
        spec: JobSpec,
    ) -> Result<Result<Change, Box<JobStatus>>, Refusal> {
        if let Some(job) = self.cluster.meta().repeated_job(&spec)? {
            return Ok(Err(Box::new(self.status(job)?)));
        }
        let is_own = self.cluster.is_own_token(request_id, &spec.token);
        self.cluster.meta().receipts.check_new_job(&spec.user, &spec.token, is_own)?;
        let spec = self.cluster.meta().with_inherited_store(spec);
        let plan_size = check_job(self.cluster.meta(), &spec)?;
        self.cluster.meta().check_partial_sheet(&spec)?;
        if let Err(refusal) = self.cluster.meta().check_files_are_judged(&spec) {
            sluice_catalog::dataset_names(&spec.inputs)
                .for_each(|name| self.cluster.hurry_hashes(name));
            return Err(refusal);
        }
        self.cluster.charge(request_id.0, cost_of_items(plan_size));
        // A repeat must not be refused for want of the place that its own first try is about to
        // take.
        let is_first_try = |change: &Change| match change {
            Change::Submit { spec: other, .. } => **other == spec,
            _ => false,
        };
        if !self.cluster.proposed().any(is_first_try) {
            self.cluster.check_footprint(request_id.0, size_of(&spec), true)?;
            self.jobs.admit(&self.cluster, &spec)?;
        }
        let submit = Change::Submit { spec: Arc::new(spec), unix_ms: self.cluster.unix_ms() };
        self.cluster.meta().check(&submit).map(|()| Ok(submit))
    }

    pub(super) fn change(
        &mut self,
        request_id: RequestId,
        change: Change,
    ) -> Result<Option<Reply>, Refusal> {
        self.cluster.meta().check(&change)?;
        self.cluster.propose(change, Some(request_id));
        Ok(None)
    }

    /// The reply to the request that proposed a change, now that it is made.
    pub(super) fn answer_to(&self, change: &Change) -> Result<Reply, Refusal> {
        let job = change.parts().iter().find_map(|part| self.cluster.meta().job_in(part));
        job.map_or(Ok(Reply::Done), |job| Ok(Reply::Job(Box::new(self.status(job)?))))
    }

    pub(super) fn wake_watchers(&mut self) {
        let cluster = &self.cluster;
        let has_ended =
            |job: &JobId| cluster.meta().jobs.get(job).is_none_or(|record| record.end.is_some());
        let due = self
            .watchers
            .extract_if(.., |(_, job, until)| *until <= cluster.now() || has_ended(job));
        for (request_id, job, _) in due.collect::<Vec<_>>() {
            let caller = self.cluster.caller(request_id);
            let verdict = caller.check(self.cluster.meta(), Action::Inspect, &Resource::Job(job));
            let status = verdict.and_then(|()| self.status_for(&caller, job));
            self.cluster.reply(request_id, status.map(|it| Reply::Job(Box::new(it))));
        }
    }

    /// Every job that has not ended, and as many of the others as fit, oldest first.
    fn list_jobs(&self, caller: &Caller) -> Vec<JobStatus> {
        let (meta, mut jobs, mut bytes) = (self.cluster.meta(), Vec::new(), 0);
        for (job, record) in meta.jobs.iter().rev() {
            if (record.end.is_none() || bytes < MAX_LISTING_BYTES)
                && caller.may(meta, Action::Inspect, &Resource::Job(*job))
            {
                jobs.extend(
                    self.status_for(caller, *job).inspect(|status| bytes += size_of(status)),
                );
            }
        }
        jobs.reverse();
        jobs
    }

    fn may_read(&self, caller: &Caller, job: JobId) -> bool {
        caller.may(self.cluster.meta(), Action::Read, &Resource::Job(job))
    }

    /// A monitor is not told why a job waits or has failed, nor its warnings, since those may quote the input.
    /// Nor is it told of files, whose names may be patients'. A share of the job adds only the gist of the warnings, which bear on its rows.
    fn status_for(&self, caller: &Caller, job: JobId) -> Result<JobStatus, Refusal> {
        let mut status = self.status(job)?;
        if !self.may_read(caller, job) {
            status.report.warnings.fill(WITHHELD.into());
        }
        status.may_cancel = !status.state.is_final()
            && caller.may(self.cluster.meta(), Action::Cancel, &Resource::Job(job));
        if !caller.may_see_input_of(self.cluster.meta(), job) {
            status.dataset = None;
            status.names.options.clear();
            status.report.withhold_files();
            status.report.warnings.iter_mut().for_each(withhold_quotations);
            if status.state == JobState::Failed
                || status.state == JobState::Running && status.message.is_some()
            {
                status.message = Some(WITHHELD.into());
            }
        }
        Ok(status)
    }

    pub(super) fn status(&self, job: JobId) -> Result<JobStatus, Refusal> {
        let meta = self.cluster.meta();
        let record = meta.jobs.get(&job).ok_or_else(|| MetaState::no_job(job))?;
        let (state, message, report) =
            record.end.clone().unwrap_or_else(|| self.jobs.progress(&self.cluster, job, record));
        let slow_disk = || {
            let (workers, now) = (self.cluster.workers(), self.cluster.now());
            let node = self.cluster.table().slow_disk(now, Flow::Job(job))?;
            let name = workers.is_worker(node).then(|| &workers[node].name)?;
            Some(format!("a transfer is waiting for the disk of {name}"))
        };
        // While workers keep coming, the job has something to map and is not held up.
        let unfound = || {
            let growing = meta.growing_input(&record.spec).filter(|_| self.cluster.coming() == 0);
            self.adoptions.awaited(&self.cluster, growing?)
        };
        let message = match state {
            JobState::Running => unfound().or(message).or_else(slow_disk),
            _ => message,
        };
        Ok(JobStatus {
            job,
            user: record.spec.user.clone(),
            kind: record.spec.program.kind.clone(),
            state,
            message,
            submitted_unix_ms: record.submitted_unix_ms,
            output: Some(output_name(job)).filter(|name| meta.datasets.contains_key(name)),
            report,
            wanted: match state {
                JobState::Running => self.cluster.wanted_from_client(&record.spec.program),
                _ => Vec::new(),
            },
            to_keep: match state.is_final() {
                true => Vec::new(),
                false => crate::job::files_to_keep(&self.cluster, &record.spec),
            },
            names: record.spec.legend.names_for(record.plan.as_deref()),
            is_version: meta.version_of(job).is_some(),
            tells_changes: record.spec.changes.is_some(),
            delivered: record.lineage.map(|_| record.is_delivered),
            is_made_up_for: meta.is_made_up_for(job),
            dataset: record.counted.as_ref().map(|counted| counted.name.clone()),
            may_cancel: false,
        })
    }

    pub(super) fn summary(
        &self,
        entry @ Entry { dataset, owner, .. }: &Entry,
        survey: &mut StoreSurvey,
    ) -> DatasetSummary {
        let (workers, replicas) = (self.cluster.workers(), self.cluster.replicas());
        // The fewest copies of any piece of a file, and whether it is on more machines than that.
        let count = |holders: &mut dyn Iterator<Item = _>| self.cluster.count_copies(holders);
        let fewest = |file: &DataFile| match &file.location {
            Location::Shared(_) | Location::Archived => None,
            Location::Adopted(_) if file.on_shared_storage => None,
            Location::Adopted(_) => {
                let own = file.adopted_copies().filter_map(|copy| {
                    workers.find(&copy.0).filter(|id| self.cluster.counts_copy(*id, file, copy))
                });
                Some(count(&mut own.chain(self.cluster.stand_in_holders(file).iter().copied())))
            }
            Location::Blocks(blocks) => {
                blocks.iter().map(|b| count(&mut replicas.holders(b.blob).iter().copied())).min()
            }
        };
        let version = self.cluster.meta().version_named(&dataset.name);
        // An output cannot be fetched without its options, nor a version's sums be made again without the reference.
        let attached = match &entry.origin {
            Origin::Job { program, .. } if version.is_some_and(|(_, it)| !it.has_sums()) => {
                Vec::from_iter(program.attached_datasets())
            }
            Origin::Job { program, .. } => {
                Vec::from_iter(program.attachment(Attachment::OPTIONS).map(|it| &*it.dataset))
            }
            _ => Vec::new(),
        };
        let attached =
            attached.into_iter().filter_map(|name| self.cluster.meta().datasets.get(name));
        let version = version.map(|(store, version)| survey.version(&self.cluster, store, version));
        let (version, fewest_in_store) = version.unzip();
        let (own, asked) = match version {
            Some(_) => (&[][..], self.cluster.copies_of_version(entry.copies())),
            None => (&dataset.files[..], entry.copies()),
        };
        // Adopted files are counted by their holders, unless some copies do not count or may have stand-ins.
        let totals = entry.totals();
        let on_shared_storage =
            totals.holders().filter(|group| group.is_shared).map(|group| group.files).sum();
        let on_workers = totals.holders().filter(|group| !group.is_shared);
        let by_holders = on_workers.map(|group| self.cluster.count_adopted_copies(&group.workers));
        let by_holders = by_holders
            .collect::<Option<Vec<_>>>()
            .filter(|_| totals.blocks == 0 && self.cluster.meta().stand_ins.is_empty());
        let one_by_one = if by_holders.is_some() { &[] } else { own };
        let needed = one_by_one
            .iter()
            .chain(entry.retired_files())
            .chain(attached.flat_map(|it| &it.dataset.files));
        let unsettled = entry.unsettled_present_files();
        let (copies, lacks_second_rack) = needed
            .filter_map(fewest)
            .chain(by_holders.into_iter().flatten())
            .chain(fewest_in_store)
            .chain(self.jobs.has_deleted_file(entry).then_some((0, false)))
            .min()
            .or((on_shared_storage + totals.archived > 0)
                .then_some((asked.confirmed_at().into(), false)))
            .unwrap_or_default();
        // A machine that is down is missed, and adopted files get no third copy.
        let in_service = workers.ids().filter(|id| {
            !workers[*id].draining && self.cluster.meta().workers.contains(&workers[*id].name)
        });
        let has_stand_in =
            |file: &&DataFile| self.cluster.stand_in_holders(file).iter().any(|id| workers[*id].up);
        let machines = workers.machines(in_service);
        let is_single = totals.single > 0 && totals.single == dataset.files.len() as u64;
        let needed_copies = if is_single { 1 } else { asked.confirmed_at() };
        let wanted_copies = match totals.adopted > 0 {
            true => needed_copies,
            false => asked.kept_on(machines),
        };
        let stores = self.cluster.meta().stores_of(&dataset.name).map(|store| {
            self.jobs.with_upkeep(
                &self.cluster,
                store,
                survey.store(&self.cluster, store, machines),
            )
        });
        DatasetSummary {
            name: dataset.name.clone(),
            owner: owner.clone(),
            files: dataset.files.len() as u64,
            bytes: totals.bytes.try_into().unwrap_or(u64::MAX),
            copies,
            wanted_copies,
            needed_copies,
            stores: stores.collect(),
            version,
            lacks_second_rack,
            incomplete: match entry.failure() {
                Some(reason) => Some(format!("not adopted: {reason}")),
                None => entry
                    .is_growing()
                    .then(|| self.adoptions.awaited(&self.cluster, entry).unwrap_or_default()),
            },
            absent: entry.absent_for(None),
            unproved_copies: unsettled.clone().map(|file| file.unproved.copies.len() as u64).sum(),
            differing_files: unsettled.filter_map(DataFile::difference).count() as u64,
            stand_ins: one_by_one.iter().filter(has_stand_in).count() as u64,
            on_shared_storage,
            exports: Vec::new(),
            awaits_workers: self.cluster.awaits_inventories(),
            id: entry.id(),
        }
    }

    /// Whether an adoption that is under way may find files on a worker which the catalog lacks.
    fn is_being_listed(&self, id: NodeId) -> bool {
        let worker = &self.cluster.workers()[id];
        let has_asked = |it: &Operation| matches!(it, Operation::Adoption(it) if it.has_asked(id));
        let growing = self.cluster.meta().datasets.values().filter(|entry| entry.is_growing());
        let mut lazy = growing.filter_map(|entry| entry.adoption.as_ref());
        self.operations.values().any(has_asked)
            || worker.up && lazy.any(|it| !it.answered.contains(&worker.name))
    }

    fn cluster_status(&self) -> ClusterStatus {
        let cluster = &self.cluster;
        // One that an operator has had forgotten is gone, unless it is to be shown as drained.
        let known = cluster.workers().iter();
        let known = known.filter(|(_, worker)| {
            worker.up || worker.draining || cluster.meta().workers.contains(&worker.name)
        });
        let workers = known.map(|(id, worker)| WorkerStatus {
            name: worker.name.clone(),
            machine: worker.machine.clone(),
            rack: worker.rack.clone(),
            port_rate: worker.stated_rate,
            address: worker.address.clone(),
            up: worker.up,
            draining: worker.draining,
            drained: cluster.is_drained_of_data(id)
                && !self.jobs.depend_on(id)
                && !self.is_being_listed(id),
            threads: worker.threads,
            mapping: worker.mapping,
            speed: worker.speed(),
            stored_bytes: cluster.replicas().bytes_on(id),
            set_aside_blobs: cluster.set_aside(id).count() as u64,
            free_bytes: worker.free_bytes,
            failed_disks: worker.failed_disks,
            symptom: cluster.symptom_of(id),
            compute_only: worker.is_compute_only,
            maintenance_s: (cluster.now() < worker.maintenance_until)
                .then(|| (worker.maintenance_until - cluster.now()).as_secs_f64()),
        });
        let mut workers: Vec<_> = workers.collect();
        workers.sort_by(|a, b| a.name.cmp(&b.name));
        let (table, topology) = (cluster.table(), cluster.topology());
        let mut uplinks = Vec::from_iter(topology.uplinks().map(|rack| UplinkStatus {
            rack: topology.rack_name(rack).into(),
            slots: (topology.capacity(Link::Up(rack)) / topology.full_rate()) as u32,
            busy_out: table.busy_slots(Link::Up(rack)),
            busy_in: table.busy_slots(Link::Down(rack)),
        }));
        uplinks.sort_by(|a, b| a.rack.cmp(&b.rack));
        ClusterStatus {
            uplinks,
            term: cluster.term(),
            slots: cluster.topology().slots(),
            port_rate: cluster.topology().full_rate(),
            busy_slots: cluster.table().counts().busy as u32,
            waiting_transfers: cluster.table().waiting_pairs() as u64,
            transfers: self.transfers,
            bytes: self.transferred_bytes.clone(),
            answer_bytes: cluster.answer_bytes(),
            slot_times: Box::new(cluster.table().times().clone()),
            workers,
            schedulers: Vec::new(),
            slow_commit: None,
            longest_step_s: 0.0,
        }
    }
}

/// A warning lists names, or quotes a program, after a colon. One that has only an option before it is about that alone.
fn withhold_quotations(warning: &mut String) {
    if let Some((gist, _)) = warning.split_once(": ").filter(|(gist, _)| gist.contains(' ')) {
        *warning = format!("{gist}: {WITHHELD}");
    }
}

pub(super) fn new_dataset(name: String, owner: &str, token: String) -> Result<Target, Refusal> {
    check_name("a token", &token)?;
    let plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "._-".contains(letter));
    if !plain
        || name.len() > 200
        || !(name.starts_with(char::is_alphanumeric) || Attachment::is_dataset(&name))
        || name.starts_with("job-")
    {
        return Err(bad_name(&name));
    }
    Ok(Target { name, owner: owner.to_owned(), token, copies: Copies::Default, edit: None })
}

fn bad_name(name: &str) -> Refusal {
    Refusal::invalid(format!(
        "`{name}` cannot name a data set: use letters, digits, `.`, `_` and `-`, \
         and begin with a letter or digit but not with `job-`"
    ))
}

/// The target of an upload that replaces an on-demand file. All that replace the same blocks are one
/// edit, and those blocks are kept until it is made, since their workers may return first.
fn in_place_of(Entry { dataset, owner, .. }: &Entry) -> Target {
    let request = hash_of(&Vec::from_iter(blocks(&dataset.files).map(|(_, block)| block.blob)));
    let remove = dataset.files.iter().map(|file| file.name.clone()).collect();
    Target {
        name: dataset.name.clone(),
        owner: owner.clone(),
        token: request.to_string(),
        copies: dataset.copies,
        edit: Some((Edit { remove, replace: true }, request)),
    }
}

/// The target of an edit. `added` stands for the files that the request brings.
pub(super) fn to_edit(
    meta: &MetaState,
    name: String,
    token: String,
    edit: Edit,
    added: &impl Serialize,
) -> Result<Target, Refusal> {
    check_name("a token", &token)?;
    let Entry { dataset, owner, .. } = meta.editable(&name)?;
    if Attachment::is_dataset(&name) {
        return Err(Refusal::invalid(format!("{name} belongs to a job, and cannot be edited")));
    }
    let request = hash_of(&(&edit, added));
    Ok(Target {
        name,
        owner: owner.clone(),
        token,
        copies: dataset.copies,
        edit: Some((edit, request)),
    })
}
