//! Submitting a job and waiting for it, with the uploads that go with those.

use crate::error::{Error, Result};
use crate::input::attachments::{detach_options, uploaded_first};
use crate::session::call::Deadline;
use crate::session::requests::expect_reply;
use crate::{Client, Command, EarlyDelivery, Notice};
use sluice_protocol::{JobId, JobSpec, JobStatus, RefusalCode, Reply, Request};
use std::time::{Duration, Instant};

/// How often [`Client::wait`] hears of progress. It hears of a job's end at once.
const REPORT_EVERY: Duration = Duration::from_millis(400);
/// A new leader does not know that it was asked to render ahead, so it is asked again after so many
/// reports.
const REPORTS_PER_HINT: u64 = 8;
/// The longest pause between two tries to upload a file that a worker lacks.
const MAX_UPLOAD_PAUSE: Duration = Duration::from_secs(16);

impl Client {
    /// Submits a job. After [`Error::Unanswered`], submitting the same token again gives one job.
    /// Large options are uploaded first, which needs workers on two machines.
    pub async fn submit(&mut self, spec: &JobSpec) -> Result<JobStatus> {
        self.submit_as(&Command::new(None), spec).await
    }

    /// Submits a job as this command, which may [adopt](sluice_protocol::Proviso::Adopting) its input in the same step.
    /// If the command has submitted it before, the answer is that job, whatever has changed since.
    pub async fn submit_as(&mut self, command: &Command, spec: &JobSpec) -> Result<JobStatus> {
        let reply = self.send_with_attachments(command, spec, Request::Submit).await?;
        let status = expect_reply!(reply, Reply::Job(status) => *status)?;
        self.supply_to_keep(&status.to_keep).await;
        Ok(status)
    }

    /// Makes a request about a job, and uploads what must be attached to that.
    pub(crate) async fn send_with_attachments(
        &mut self,
        command: &Command,
        spec: &JobSpec,
        request: impl FnOnce(JobSpec) -> Request,
    ) -> Result<Reply> {
        let (mut spec, attached) = detach_options(spec)?;
        self.hash_where_needed(&mut spec.inputs).await?;
        self.hold(&spec.program.on_demand);
        for file in &spec.program.on_demand {
            if *file == uploaded_first(file.hash) {
                self.supply(file).await?;
            }
        }
        // The output cannot be fetched without its options, so they need as many copies.
        let (copies, submit) = (spec.copies, request(spec));
        // To check the repeat of an adoption, the workers list its folder.
        let deadline =
            if command.proviso.is_some() { Deadline::SinceContact } else { Deadline::SinceStart };
        // The first try finds a job that was submitted before, without any upload. An attachment
        // that waits too long for its job is removed, so the upload may be needed twice.
        let mut uploads = 0;
        loop {
            match self.call_as(command.clone(), submit.clone(), deadline).await {
                Err(Error::Refused(refusal))
                    if refusal.code == RefusalCode::NotFound
                        && uploads < 2
                        && !attached.is_empty() =>
                {
                    for (dataset, options) in &attached {
                        self.put_attachment(dataset, options.as_bytes(), copies).await?;
                    }
                    uploads += 1;
                }
                reply => return reply,
            }
        }
    }

    /// Waits for a job's end, however long the cluster is without a leader. `progress` hears of it
    /// till then. Meanwhile this uploads the job's on-demand files, if a worker lacks them.
    ///
    /// If the [name](sluice_mapreduce::OutputFormat::name) of the job's output format is given, its
    /// parts are rendered as they are made, for a fetch that will follow. With `ahead`, they are
    /// also written.
    pub async fn wait(
        &mut self,
        job: JobId,
        format: Option<&str>,
        mut ahead: Option<&mut EarlyDelivery<'_>>,
        mut progress: impl FnMut(&JobStatus),
    ) -> Result<JobStatus> {
        let (mut reports, mut upload_at, mut pause) =
            (0, Instant::now(), Duration::from_millis(500));
        let mut last_error = String::new();
        let mut timeout = REPORT_EVERY;
        loop {
            if let Some(format) = format.filter(|_| reports % REPORTS_PER_HINT == 0) {
                let hint = Request::RenderAhead { job, format: format.into() };
                // If it is refused, the fetch only takes longer.
                let _ = self.call(hint, Deadline::Never).await;
            }
            reports += 1;
            let status = self.ask_of_job(Request::Status { job, timeout }, Deadline::Never).await?;
            if status.state.is_final() {
                if let Some(ahead) = ahead.filter(|_| status.output.is_none()) {
                    ahead.discard().await;
                }
                return Ok(status);
            }
            progress(&status);
            if let Some(ahead) = &mut ahead {
                // More parts have been made while those of a round were rendered.
                let has_begun = ahead.advance(self, &status).await;
                timeout = if has_begun { Duration::ZERO } else { REPORT_EVERY };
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
}
