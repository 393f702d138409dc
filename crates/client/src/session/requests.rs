//! The requests other than uploads and downloads.

use crate::error::{Error, Result};
use crate::session::call::Deadline;
use crate::{Client, Command};
use sluice_protocol::*;
use std::sync::Arc;
use std::time::Duration;

const BACKUP_TRIES: usize = 5;

/// Takes the one kind of reply that a request can have.
macro_rules! expect_reply {
    ($reply:expr, $kind:pat => $value:expr) => {
        match $reply {
            $kind => Ok($value),
            _ => Err(Error::InvalidReply(format!("expected {}", stringify!($kind)))),
        }
    };
}
pub(crate) use expect_reply;

impl Client {
    /// What the planner would do with a job now.
    pub async fn plan(&mut self, spec: &JobSpec) -> Result<Forecast> {
        // The planner does not look at the options.
        let Program { kind, revision, .. } = &spec.program;
        let program = Program { revision: *revision, ..Program::new(kind, "") };
        let spec = JobSpec { program, ..spec.clone() };
        expect_reply!(self.ask(Request::Plan(spec)).await?, Reply::Forecast(plan) => plan)
    }

    /// Where a job stands.
    pub async fn status(&mut self, job: JobId) -> Result<JobStatus> {
        self.ask_of_job(Request::Status { job, timeout: Duration::ZERO }, Deadline::SinceStart)
            .await
    }

    /// Cancels a job, unless it has ended. The status says which came first.
    pub async fn cancel(&mut self, job: JobId) -> Result<JobStatus> {
        self.ask_of_job(Request::Cancel(job), Deadline::SinceStart).await
    }

    /// Where a job stands, and its history if the leader has that.
    pub async fn trace(&mut self, job: JobId) -> Result<(JobStatus, Option<Arc<JobTrace>>)> {
        let reply = self.ask(Request::Trace(job)).await?;
        expect_reply!(reply, Reply::Trace(status, trace) => (*status, trace))
    }

    /// Makes any request that moves no bulk bytes, for a caller that only passes the reply on.
    pub async fn ask(&mut self, request: Request) -> Result<Reply> {
        self.call(request, Deadline::SinceStart).await
    }

    /// Makes a request whose only answer is that it is done, such as [`Request::Share`].
    pub async fn change(&mut self, request: Request) -> Result<()> {
        done(self.ask(request).await?)
    }

    /// Waits until all that has been revoked, unshared or withdrawn is sure to outlast a restore or a rollback.
    pub async fn confirm_withdrawals(&mut self) -> Result<()> {
        // Other kinds of error say that nothing has changed.
        self.change(Request::StoreMemos).await.map_err(|error| {
            let why = match error {
                crate::Error::Refused(refusal) => refusal.reason,
                crate::Error::Unreachable(_) => "the cluster cannot be reached".into(),
                error => error.to_string(),
            };
            crate::Error::Unconfirmed(format!("a restore or a rollback could still undo it: {why}"))
        })
    }

    /// Every job that the cluster remembers, oldest first.
    pub async fn jobs(&mut self) -> Result<Vec<JobStatus>> {
        expect_reply!(self.ask(Request::Jobs).await?, Reply::Jobs(jobs) => jobs)
    }

    /// The workers and the slots.
    pub async fn cluster(&mut self) -> Result<ClusterStatus> {
        expect_reply!(self.ask(Request::Cluster).await?, Reply::Cluster(status) => status)
    }

    /// The catalog.
    pub async fn datasets(&mut self) -> Result<Vec<DatasetSummary>> {
        expect_reply!(self.ask(Request::Datasets).await?, Reply::Datasets(all) => all)
    }

    /// One data set and, if it is a job's output, the program that made it.
    pub async fn dataset(&mut self, name: &str) -> Result<(Dataset, Option<Program>)> {
        // It begins again if an edit comes between two pages.
        loop {
            let mut all = match self.ask(Request::Dataset(name.into())).await? {
                Reply::Page(first) => first,
                reply => {
                    return expect_reply!(reply, Reply::Dataset(dataset, program) => (dataset, program));
                }
            };
            loop {
                let (name, from) = (name.into(), all.dataset.files.len() as u32);
                let page = expect_reply!(self.ask(Request::Page { name, from }).await?, Reply::Page(page) => page)?;
                if page.state != all.state {
                    break;
                }
                all.dataset.files.extend(page.dataset.files);
                if page.is_last {
                    return Ok((all.dataset, all.program));
                }
            }
        }
    }

    /// See [`Request::FinishedParts`].
    pub(crate) async fn finished_parts(
        &mut self,
        job: JobId,
        from: u32,
    ) -> Result<(Dataset, Option<Program>)> {
        let reply = self.ask(Request::FinishedParts { job, from }).await?;
        expect_reply!(reply, Reply::Dataset(dataset, program) => (dataset, program))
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

    /// Those of a data set's files that have these names.
    pub async fn files_named(&mut self, name: &str, files: Vec<String>) -> Result<Dataset> {
        let reply = self.ask(Request::NamedFiles((name.into(), files))).await?;
        expect_reply!(reply, Reply::Dataset(dataset, _) => dataset)
    }

    /// Deletes a data set. With an `id`, it succeeds once that one is gone, and spares any other that
    /// has taken the name. Without one, it spares any that this user can see.
    pub async fn remove_exactly(&mut self, name: &str, id: Option<String>) -> Result<()> {
        let command = Command::new(Some(Proviso::Removing(id.unwrap_or_default())));
        done(self.call_as(command, Request::Remove(name.into()), Deadline::SinceStart).await?)
    }

    /// What this user has shared, and what is shared with this user.
    pub async fn sharings(&mut self) -> Result<Vec<Sharing>> {
        expect_reply!(self.ask(Request::Sharings).await?, Reply::Sharings(all) => all)
    }

    /// The `last` entries of the audit log, of those that this user may see.
    pub async fn audit(&mut self, last: u32) -> Result<AuditReport> {
        expect_reply!(self.ask(Request::Audit { last }).await?, Reply::Audit(report) => report)
    }

    /// Paths of files that the cluster reads where they lie: see [`Request::InputPaths`].
    pub(crate) async fn input_paths(
        &mut self,
        job: Option<JobId>,
        folder: &std::path::Path,
        stamps: Vec<FileStamp>,
    ) -> Result<Vec<String>> {
        let request = Request::InputPaths((job, folder.to_string_lossy().into_owned(), stamps));
        expect_reply!(self.ask(request).await?, Reply::Paths(paths) => paths)
    }

    /// The credentials that have been revoked.
    pub async fn revoked(&mut self) -> Result<Vec<Serial>> {
        expect_reply!(self.ask(Request::Revoked).await?, Reply::Revoked(all) => all)
    }

    /// A backup of the schedulers' metadata, as the content of a file for `--restore`.
    pub async fn backup(&mut self) -> Result<Vec<u8>> {
        // A new leader or another operator's backup makes the download start again.
        for _ in 0..BACKUP_TRIES {
            let (mut backup, mut first_hash) = (Vec::new(), None);
            loop {
                let reply = self.ask(Request::Backup { offset: backup.len() as u64 }).await?;
                let piece = expect_reply!(reply, Reply::Backup(piece) => piece)?;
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
        expect_reply!(reply, Reply::Probe(findings) => findings)
    }

    pub(crate) async fn ask_of_job(
        &mut self,
        request: Request,
        deadline: Deadline,
    ) -> Result<JobStatus> {
        expect_reply!(self.call(request, deadline).await?, Reply::Job(status) => *status)
    }
}

pub(crate) fn done(reply: Reply) -> Result<()> {
    expect_reply!(reply, Reply::Done => ())
}
