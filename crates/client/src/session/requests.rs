//! The requests other than uploads and downloads.

use crate::error::{Error, Result};
use crate::input::attachments::detach_options;
use crate::session::call::Deadline;
use crate::{Client, Command, EarlyUpload, Notice};
use sluice_protocol::*;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How often [`Client::wait`] hears of progress. It hears of a job's end at once.
const REPORT_EVERY: Duration = Duration::from_millis(400);
/// A new leader does not know that it was asked to render ahead, so it is asked again after so many
/// reports.
const REPORTS_PER_HINT: u64 = 8;
const BACKUP_TRIES: usize = 5;

/// The longest pause between two tries to upload a file that a worker lacks.
const MAX_UPLOAD_PAUSE: Duration = Duration::from_secs(16);

/// Takes the one kind of reply that a request can have.
macro_rules! expect {
    ($reply:expr, $kind:pat => $value:expr) => {
        match $reply {
            $kind => Ok($value),
            _ => Err(Error::InvalidReply(format!("expected {}", stringify!($kind)))),
        }
    };
}

impl Client {
    /// Submits a job. After [`Error::Unanswered`], submitting the same token again gives one job.
    /// Large options are uploaded first, which needs workers on two machines.
    pub async fn submit(&mut self, spec: &JobSpec) -> Result<JobStatus> {
        self.submit_as(&Command::new(None), spec).await
    }

    /// Submits a job as this command, which may [adopt](Proviso::Adopting) its input in the same step.
    /// If the command has submitted it before, the answer is that job, whatever has changed since.
    pub async fn submit_as(&mut self, command: &Command, spec: &JobSpec) -> Result<JobStatus> {
        let (mut spec, attached) = detach_options(spec)?;
        self.hash_where_needed(&mut spec.inputs).await?;
        self.hold(&spec.program.on_demand);
        // The output cannot be fetched without its options, so they need as many copies.
        let (copies, submit) = (spec.copies, Request::Submit(spec));
        // To check the repeat of an adoption, the workers list its folder.
        let deadline =
            if command.proviso.is_some() { Deadline::SinceContact } else { Deadline::SinceStart };
        // The first try finds a job that was submitted before, without any upload. An attachment
        // that waits too long for its job is removed, so the upload may be needed twice.
        let mut uploads = 0;
        loop {
            match (self.call_as(command.clone(), submit.clone(), deadline).await, &attached) {
                (Err(Error::Refused(refusal)), Some((dataset, options)))
                    if refusal.code == RefusalCode::NotFound && uploads < 2 =>
                {
                    self.put_attachment(dataset, options.as_bytes(), copies).await?;
                    uploads += 1;
                }
                (reply, _) => return expect!(reply?, Reply::Job(status) => *status),
            }
        }
    }

    /// What the planner would do with a job now.
    pub async fn plan(&mut self, spec: &JobSpec) -> Result<Forecast> {
        // The planner does not look at the options.
        let Program { kind, revision, .. } = &spec.program;
        let program = Program { revision: *revision, ..Program::new(kind, "") };
        let spec = JobSpec { program, ..spec.clone() };
        expect!(self.ask(Request::Plan(spec)).await?, Reply::Forecast(plan) => plan)
    }

    /// Where a job stands.
    pub async fn status(&mut self, job: JobId) -> Result<JobStatus> {
        self.ask_of_job(Request::Status { job, timeout: Duration::ZERO }, Deadline::SinceStart)
            .await
    }

    /// Waits for a job's end, however long the cluster is without a leader. `progress` hears of it
    /// till then. Meanwhile this uploads the job's on-demand files, if a worker lacks them.
    ///
    /// If the [name](sluice_mapreduce::OutputFormat::name) of the job's output format is given, its
    /// parts are rendered as they are made, for a fetch that will follow. With `upload`, they are
    /// also uploaded.
    pub async fn wait(
        &mut self,
        job: JobId,
        format: Option<&str>,
        mut upload: Option<&mut EarlyUpload<'_>>,
        mut progress: impl FnMut(&JobStatus),
    ) -> Result<JobStatus> {
        let (mut reports, mut upload_at, mut pause) =
            (0, Instant::now(), Duration::from_millis(500));
        let mut last_error = String::new();
        loop {
            if let Some(format) = format.filter(|_| reports % REPORTS_PER_HINT == 0) {
                let hint = Request::RenderAhead { job, format: format.into() };
                // If it is refused, the fetch only takes longer.
                let _ = self.call(hint, Deadline::Never).await;
            }
            reports += 1;
            let status = self
                .ask_of_job(Request::Status { job, timeout: REPORT_EVERY }, Deadline::Never)
                .await?;
            if status.state.is_final() {
                return Ok(status);
            }
            progress(&status);
            if let Some(upload) = &mut upload {
                upload.advance(self, &status).await;
            }
            // The job may be able to end without the file, so a failure does not end the wait.
            if let Some(file) = status.wanted.first().filter(|_| Instant::now() >= upload_at)
                && let Err(error) = self.supply(file).await
            {
                (upload_at, pause) = (Instant::now() + pause, MAX_UPLOAD_PAUSE.min(2 * pause));
                let why = format!("cannot upload a file that a worker lacks: {error}");
                if std::mem::replace(&mut last_error, why.clone()) != why {
                    (self.observer)(Notice::Waiting(why));
                }
            }
        }
    }

    /// Cancels a job, unless it has ended. The status says which came first.
    pub async fn cancel(&mut self, job: JobId) -> Result<JobStatus> {
        self.ask_of_job(Request::Cancel(job), Deadline::SinceStart).await
    }

    /// Where a job stands, and its history if the leader has that.
    pub async fn trace(&mut self, job: JobId) -> Result<(JobStatus, Option<Arc<JobTrace>>)> {
        let reply = self.ask(Request::Trace(job)).await?;
        expect!(reply, Reply::Trace(status, trace) => (*status, trace))
    }

    /// Makes any request that moves no bulk bytes, for a caller that only passes the reply on.
    pub async fn ask(&mut self, request: Request) -> Result<Reply> {
        self.call(request, Deadline::SinceStart).await
    }

    /// Makes a request whose only answer is that it is done, such as [`Request::Share`].
    pub async fn change(&mut self, request: Request) -> Result<()> {
        done(self.ask(request).await?)
    }

    /// Every job that the cluster remembers, oldest first.
    pub async fn jobs(&mut self) -> Result<Vec<JobStatus>> {
        expect!(self.ask(Request::Jobs).await?, Reply::Jobs(jobs) => jobs)
    }

    /// The workers and the slots.
    pub async fn cluster(&mut self) -> Result<ClusterStatus> {
        expect!(self.ask(Request::Cluster).await?, Reply::Cluster(status) => status)
    }

    /// The catalog.
    pub async fn datasets(&mut self) -> Result<Vec<DatasetSummary>> {
        expect!(self.ask(Request::Datasets).await?, Reply::Datasets(all) => all)
    }

    /// One data set and, if it is a job's output, the program that made it.
    pub async fn dataset(&mut self, name: &str) -> Result<(Dataset, Option<Program>)> {
        let reply = self.ask(Request::Dataset(name.into())).await?;
        expect!(reply, Reply::Dataset(dataset, program) => (dataset, program))
    }

    /// See [`Request::FinishedParts`].
    pub(crate) async fn finished_parts(
        &mut self,
        job: JobId,
        from: u32,
    ) -> Result<(Dataset, Option<Program>)> {
        let reply = self.ask(Request::FinishedParts { job, from }).await?;
        expect!(reply, Reply::Dataset(dataset, program) => (dataset, program))
    }

    /// Makes a data set of the files that the workers have in `folder`, where they lie, or with an
    /// `edit` adds them to one. Unless the `options` say otherwise, it is refused while any worker is
    /// down, and every file is hashed to prove that files of one name are copies. It waits for as long
    /// as that takes.
    pub async fn adopt(
        &mut self,
        name: &str,
        folder: &str,
        options: AdoptOptions,
        edit: Option<Edit>,
        token: &str,
    ) -> Result<()> {
        let (name, token, folder) = (name.into(), token.into(), folder.into());
        let request = Request::Adopt { name, token, folder, options, edit };
        done(self.call(request, Deadline::SinceContact).await?)
    }

    /// Deletes the data set that has this name now. Adopted files stay where they are.
    pub async fn remove(&mut self, name: &str) -> Result<()> {
        let id = self.id_of(name).await?;
        self.remove_exactly(name, id).await
    }

    /// The [`DatasetSummary::id`] of a data set, if this user can see one of that name.
    pub async fn id_of(&mut self, name: &str) -> Result<Option<String>> {
        Ok(self.datasets().await?.into_iter().find(|it| it.name == name).map(|it| it.id))
    }

    /// Deletes a data set. With an `id`, it succeeds once that one is gone, and spares any other that
    /// has taken the name. Without one, it spares any that this user can see.
    pub async fn remove_exactly(&mut self, name: &str, id: Option<String>) -> Result<()> {
        let command = Command::new(Some(Proviso::Removing(id.unwrap_or_default())));
        done(self.call_as(command, Request::Remove(name.into()), Deadline::SinceStart).await?)
    }

    /// What this user has shared, and what is shared with this user.
    pub async fn sharings(&mut self) -> Result<Vec<Sharing>> {
        expect!(self.ask(Request::Sharings).await?, Reply::Sharings(all) => all)
    }

    /// The `last` entries of the audit log, of those that this user may see.
    pub async fn audit(&mut self, last: u32) -> Result<AuditReport> {
        expect!(self.ask(Request::Audit { last }).await?, Reply::Audit(report) => report)
    }

    /// Paths of files that the cluster reads where they lie: see [`Request::InputPaths`].
    pub(crate) async fn input_paths(
        &mut self,
        job: Option<JobId>,
        destination: &crate::Destination,
    ) -> Result<Vec<String>> {
        let path = destination.path().to_string_lossy().into_owned();
        let request = Request::InputPaths((job, path, destination.doomed_files()?));
        expect!(self.ask(request).await?, Reply::Paths(paths) => paths)
    }

    /// The credentials that have been revoked.
    pub async fn revoked(&mut self) -> Result<Vec<Serial>> {
        expect!(self.ask(Request::Revoked).await?, Reply::Revoked(all) => all)
    }

    /// A backup of the schedulers' metadata, as the content of a file for `--restore`.
    pub async fn backup(&mut self) -> Result<Vec<u8>> {
        // A new leader or another operator's backup makes the download start again.
        for _ in 0..BACKUP_TRIES {
            let (mut backup, mut first_hash) = (Vec::new(), None);
            loop {
                let reply = self.ask(Request::Backup { offset: backup.len() as u64 }).await?;
                let piece = expect!(reply, Reply::Backup(piece) => piece)?;
                if *first_hash.get_or_insert(piece.hash) != piece.hash || piece.bytes.is_empty() {
                    break;
                }
                backup.extend(piece.bytes);
                if backup.len() as u64 >= piece.total_bytes {
                    return Ok(backup);
                }
            }
        }
        let reason = "other backups or changes of leader kept interrupting this backup";
        Err(Refusal::overloaded(reason, Duration::from_secs(10)).into())
    }

    /// Measures the switch, which takes up to a minute. The cluster must be idle.
    pub async fn probe(&mut self) -> Result<ProbeResult> {
        let reply = self.call(Request::Probe, Deadline::SinceContact).await?;
        expect!(reply, Reply::Probe(findings) => findings)
    }

    async fn ask_of_job(&mut self, request: Request, deadline: Deadline) -> Result<JobStatus> {
        expect!(self.call(request, deadline).await?, Reply::Job(status) => *status)
    }
}

pub(crate) fn done(reply: Reply) -> Result<()> {
    expect!(reply, Reply::Done => ())
}
