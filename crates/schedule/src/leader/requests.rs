//! What clients are answered.

use crate::cluster::{Asker, Cluster};
use crate::data::{Adoption, Download, Errand, Title, Upload};
use crate::job::Job;
use crate::ledger::{Entry, Origin, output_name};
use crate::limits::{check_job, check_name};
use crate::probe::Probe;
use crate::slots::NodeId;
use crate::{Change, Ending, Leader};
use sluice_protocol::*;
use std::sync::Arc;
use std::time::Duration;

/// Requests that one session may have waiting.
const MOST_WAITING: usize = 256;

impl Leader {
    pub(super) fn request(&mut self, asker: Asker, request: Request) {
        if let Some(reply) = self.consider(asker, request).transpose() {
            self.cluster.reply(asker, reply);
        }
    }

    /// The reply, unless it will come later.
    fn consider(&mut self, asker: Asker, request: Request) -> Result<Option<Reply>, Refusal> {
        self.check_backlog(asker)?;
        let link = &self.cluster.links[&asker.0];
        let (user, is_operator) = (link.name.clone(), link.role == Role::Operator);
        let may_touch = |owner: &str| match is_operator || owner == user {
            true => Ok(()),
            false => Err(Refusal::new(format!("only {owner} or an operator may do that"))),
        };
        let ledger = &self.cluster.ledger;
        Ok(Some(match request {
            Request::Submit(mut spec) => {
                if !is_operator {
                    spec.user = user;
                }
                return self.submit(asker, spec);
            }
            Request::Plan(spec) => {
                check_job(ledger, &spec)?;
                Reply::Forecast(Job::forecast(&mut self.cluster, spec)?)
            }
            Request::Status { job, patience } => {
                self.status(job)?;
                self.watchers.push((asker, job, self.cluster.now + patience));
                self.wake_watchers();
                return Ok(None);
            }
            Request::Trace(job) => {
                Reply::Trace(Box::new(self.status(job)?), self.jobs.history(&self.cluster, job))
            }
            Request::Cancel(job) => {
                let status = self.status(job)?;
                may_touch(&status.user)?;
                if !status.state.is_final() {
                    let (report, unix_ms) = (Box::new(status.report), self.cluster.unix_ms());
                    return self
                        .change(asker, Change::End { job, ending: Ending::Cancelled, report, unix_ms });
                }
                Reply::Job(Box::new(status))
            }
            Request::Jobs => Reply::Jobs(ledger.jobs.keys().flat_map(|job| self.status(*job)).collect()),
            Request::Cluster => Reply::Cluster(self.cluster_status()),
            Request::Datasets => {
                Reply::Datasets(ledger.datasets.values().map(|entry| self.summary(entry)).collect())
            }
            Request::Dataset(name) => {
                let Entry { dataset, origin, .. } = ledger.entry(&name)?;
                let program =
                    if let Origin::Job { program, .. } = origin { Some(program.clone()) } else { None };
                Reply::Dataset(Dataset::clone(dataset), program)
            }
            Request::Put { name, token, .. } | Request::Adopt { name, token, .. }
                if ledger.is_added(&name, &token)? =>
            {
                Reply::Done
            }
            Request::Put { name, token, files, block_bytes } => {
                let title = title(name, &user, token)?;
                let under_way = self.errands.values().map(Errand::blocks).sum();
                let upload = Upload::new(&mut self.cluster, title, files, block_bytes, under_way)?;
                return self.start_errand(asker, &user, Errand::Upload(upload));
            }
            Request::Adopt { name, token, folder, allow_absent } => {
                let adoption = Adoption::new(title(name, &user, token)?, folder, allow_absent);
                return self.start_errand(asker, &user, Errand::Adoption(adoption));
            }
            Request::Fetch(blobs) => {
                let download = Download::new(self.cluster.now, blobs);
                return self.start_errand(asker, &user, Errand::Download(download));
            }
            Request::Remove(name) => {
                may_touch(&ledger.entry(&name)?.owner)?;
                return self.change(asker, Change::Remove(name));
            }
            Request::Probe if !is_operator => {
                return Err(Refusal::new("only an operator may probe the switch"));
            }
            Request::Probe => {
                return self.start_errand(asker, &user, Errand::Probe(Probe::new(&self.cluster)?));
            }
            Request::Configure(_) if !is_operator => {
                return Err(Refusal::new("only an operator may change settings"));
            }
            Request::Configure(Setting::Drain(name, _))
                if self.cluster.roster.find(&name).is_none() && !ledger.workers.contains(&name) =>
            {
                return Err(Refusal::new(format!("there is no worker {name}; `sluice nodes` lists them")));
            }
            Request::Configure(setting) => return self.change(asker, Change::Configure(setting)),
        }))
    }

    /// Bounds what one session has waiting, and keeps the numbers of its requests distinct.
    fn check_backlog(&self, asker: Asker) -> Result<(), Refusal> {
        let proposers = self.cluster.proposed.iter().filter_map(|(_, asker)| *asker);
        let watchers = self.watchers.iter().map(|(asker, ..)| *asker);
        let waiting = proposers.chain(self.errands.keys().copied()).chain(watchers);
        let waiting: Vec<_> = waiting.filter(|other| other.0 == asker.0).collect();
        if waiting.len() >= MOST_WAITING || waiting.contains(&asker) {
            let reason = "this session has too many requests waiting, or one of the same number".into();
            return Err(Refusal { reason, retry_after: Some(Duration::from_secs(1)) });
        }
        Ok(())
    }

    fn submit(&mut self, asker: Asker, spec: JobSpec) -> Result<Option<Reply>, Refusal> {
        if let Some(job) = self.cluster.ledger.repeated_job(&spec)? {
            return Ok(Some(Reply::Job(Box::new(self.status(job)?))));
        }
        check_job(&self.cluster.ledger, &spec)?;
        // A repeat must not be refused for want of the place that its own first try is about to take.
        let is_first_try =
            |change: &Change| matches!(change, Change::Submit { spec: other, .. } if **other == spec);
        if !self.cluster.proposed.iter().any(|(change, _)| is_first_try(change)) {
            self.jobs.admit(&self.cluster, &spec)?;
        }
        self.change(asker, Change::Submit { spec: Arc::new(spec), unix_ms: self.cluster.unix_ms() })
    }

    fn change(&mut self, asker: Asker, change: Change) -> Result<Option<Reply>, Refusal> {
        self.cluster.ledger.check(&change)?;
        self.cluster.propose(change, Some(asker));
        Ok(None)
    }

    /// The reply to the request that proposed a change, now that it is made.
    pub(super) fn answer_to(&self, change: &Change) -> Result<Reply, Refusal> {
        let job = match change {
            Change::Submit { spec, .. } => self.cluster.ledger.job_of(spec),
            Change::End { job, .. } => Some(*job),
            _ => None,
        };
        job.map_or(Ok(Reply::Done), |job| Ok(Reply::Job(Box::new(self.status(job)?))))
    }

    pub(super) fn wake_watchers(&mut self) {
        let cluster = &self.cluster;
        let has_ended = |job: &JobId| cluster.ledger.jobs.get(job).is_none_or(|record| record.end.is_some());
        let due = self.watchers.extract_if(.., |(_, job, until)| *until <= cluster.now || has_ended(job));
        for (asker, job, _) in due.collect::<Vec<_>>() {
            let reply = self.status(job).map(|status| Reply::Job(Box::new(status)));
            self.cluster.reply(asker, reply);
        }
    }

    fn status(&self, job: JobId) -> Result<JobStatus, Refusal> {
        let ledger = &self.cluster.ledger;
        let record = ledger.jobs.get(&job);
        let record =
            record.ok_or_else(|| Refusal::new(format!("there is no job {job}; `sluice jobs` lists them")))?;
        let (state, message, report) =
            record.end.clone().unwrap_or_else(|| self.jobs.progress(&self.cluster, job, record));
        Ok(JobStatus {
            job,
            user: record.spec.user.clone(),
            kind: record.spec.program.kind.clone(),
            state,
            message,
            submitted_unix_ms: record.submitted_unix_ms,
            output: Some(output_name(job)).filter(|name| ledger.datasets.contains_key(name)),
            report,
        })
    }

    fn summary(&self, Entry { dataset, owner, .. }: &Entry) -> DatasetSummary {
        let (roster, copies) = (&self.cluster.roster, &self.cluster.copies);
        let machines =
            |holders: &mut dyn Iterator<Item = _>| roster.machines(holders.filter(|id| roster[*id].up));
        let fewest = |file: &DataFile| match &file.location {
            Location::Shared(_) => None,
            Location::Adopted(held) => {
                Some(machines(&mut held.iter().filter_map(|(name, _)| roster.find(name))))
            }
            Location::Blocks(blocks) => {
                blocks.iter().map(|b| machines(&mut copies.holders(b.blob).iter().copied())).min()
            }
        };
        DatasetSummary {
            name: dataset.name.clone(),
            owner: owner.clone(),
            files: dataset.files.len() as u64,
            bytes: dataset.files.iter().map(|file| file.bytes).sum(),
            copies: dataset.files.iter().filter_map(fewest).min().unwrap_or(0),
        }
    }

    /// Whether neither work nor data would go with this worker. Adopted files are never copied, so the last
    /// holder of one is needed until its data set is removed.
    fn can_do_without(&self, worker: NodeId) -> bool {
        let Cluster { roster, copies, ledger, .. } = &self.cluster;
        let stays = |name: &str| roster.find(name).is_some_and(|id| roster[id].up && !roster[id].draining);
        let goes_with_it = |file: &DataFile| {
            matches!(&file.location, Location::Adopted(held)
                if held.iter().any(|(name, _)| *name == roster[worker].name)
                    && !held.iter().any(|(name, _)| stays(name)))
        };
        !self.jobs.depend_on(worker)
            && copies.held_by(worker).all(|(blob, _)| copies.is_safe(blob, roster))
            && !ledger.datasets.values().flat_map(|entry| &entry.dataset.files).any(goes_with_it)
    }

    fn cluster_status(&self) -> ClusterStatus {
        let cluster = &self.cluster;
        let workers = cluster.roster.iter().map(|(id, worker)| WorkerStatus {
            name: worker.name.clone(),
            machine: worker.machine.clone(),
            address: worker.address.clone(),
            up: worker.up,
            draining: worker.draining,
            drained: worker.draining && self.can_do_without(id),
            threads: worker.threads,
            mapping: worker.mapping,
            speed: worker.speed(),
            stored_bytes: cluster.copies.held_by(id).map(|(_, bytes)| bytes).sum(),
            free_bytes: worker.free_bytes,
        });
        let mut workers: Vec<_> = workers.collect();
        workers.sort_by(|a, b| a.name.cmp(&b.name));
        ClusterStatus {
            term: self.term,
            slots: cluster.settings.slots,
            port_rate: cluster.settings.port_rate,
            busy_slots: cluster.table.census().busy as u32,
            waiting_transfers: cluster.table.waiting_pairs() as u64,
            transfers: self.transfers,
            bytes: self.transferred_bytes.clone(),
            workers,
            schedulers: Vec::new(),
        }
    }
}

fn title(name: String, owner: &str, token: String) -> Result<Title, Refusal> {
    check_name("a token", &token)?;
    let plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "._-".contains(letter));
    if !plain || name.len() > 200 || !name.starts_with(char::is_alphanumeric) || name.starts_with("job-") {
        let rule =
            "use letters, digits, `.`, `_` and `-`, and begin with a letter or digit but not with `job-`";
        return Err(Refusal::new(format!("`{name}` cannot name a data set: {rule}")));
    }
    Ok(Title { name, owner: owner.to_owned(), token })
}
