//! Runs a job's [`LookUp`], and prints or publishes its answer.
//!
//! The job's code blocks, so it has a thread of its own, and sends each of its calls here. The user gets
//! nothing until all parts have answered. A look-up never counts as the delivery of its output.

use crate::error::{Error, Result, at};
use crate::output::export::Output;
use crate::output::files::verbatim;
use crate::output::read_back::check_download;
use crate::session::requests::expect_reply;
use crate::{Client, Destination, Notice, blocking};
use sluice_mapreduce::{Answer, Holders, Host, LookUp, OutputFormat, Registry, assemble_in_shards};
use sluice_protocol::{
    Failure, JobId, Reach, Reply, Request, Selection, StoredRecords, Topic, TopicOutput,
};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// How often a look-up that waits for a cohort store asks whether that is full.
const STORE_POLL: Duration = Duration::from_millis(250);

/// A question about an output.
pub struct Inquiry<'a> {
    /// The output's job.
    pub job: JobId,
    /// What [`Client::topic`] has said of it.
    pub output: TopicOutput,
    /// The question. Without one, all of the output is wanted.
    pub look_up: Option<Box<dyn LookUp>>,
    /// The jobs that this program knows.
    pub registry: &'a Registry,
}

impl Client {
    /// The job that is meant by the name of its output, or by that of the data set which it has counted.
    pub async fn topic(&mut self, name: &str) -> Result<Topic> {
        let reply = self.ask(Request::Topic(name.into())).await?;
        expect_reply!(reply, Reply::Topic(topic) => *topic)
    }

    /// Makes files of an answer.
    pub async fn fetch_answer(
        &mut self,
        inquiry: Inquiry<'_>,
        destination: &Destination,
    ) -> Result<()> {
        self.spare_inputs(Some(inquiry.job), destination).await?;
        let (mut staging, job) = (destination.stage()?, inquiry.job);
        let Answer { format, parts } = self.answer(inquiry, staging.host(), false).await?;
        destination.check_shards([&*format])?;
        let shard_bytes = destination.shard_bytes();
        let assemble = move |folder: &_| assemble_in_shards(&*format, &parts, shard_bytes, folder);
        let filled = staging.fill(assemble).await?;
        staging.identify(&(self.cluster, job, filled.manifest()));
        staging.publish_filled(filled, Some((self, Some(job)))).await
    }

    /// Writes an answer to `out`. A reader that goes away early is no error.
    pub async fn print_answer(
        &mut self,
        inquiry: Inquiry<'_>,
        mut out: impl Write + Send + 'static,
    ) -> Result<()> {
        let scratch = crate::private_folder()?;
        let host = Host { folder: scratch.path().into(), ..Host::of_user() };
        let Answer { format, parts } = self.answer(inquiry, host, true).await?;
        blocking(move || match format.print_all(&parts, &mut out).and_then(|()| out.flush()) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                Err(Error::Local(format!("cannot print the output: {error}")))
            }
            _ => Ok(()),
        })
        .await
    }

    async fn answer(
        &mut self,
        Inquiry { job, mut output, look_up, registry }: Inquiry<'_>,
        host: Host,
        is_printed: bool,
    ) -> Result<Answer> {
        let (kind, scratch) = (output.program.kind.clone(), new_folder(&host.folder)?);
        let revision = registry.revision(&kind)?;
        let Some(look_up) = look_up else {
            self.restore_options(&mut output.program, &scratch).await?;
            let code = registry.open(&output.program, &host)?;
            let asking = Asking::new(kind, revision, code.output_format(), scratch);
            let parts = asking.ask(self, output, Reach::Rows, Selection::default()).await?.parts;
            return Ok(Answer { format: code.output_format(), parts });
        };
        let (calls, mut called) = mpsc::channel(1);
        let mut holders = Remote {
            job,
            scratch: scratch.clone(),
            records: output.records.clone(),
            last_plan: None,
            calls,
        };
        let asking = Asking::new(kind, revision, look_up.answered_by(), scratch);
        let serve = async {
            while let Some(call) = called.recv().await {
                asking.serve(self, &output, call).await?;
            }
            Ok(())
        };
        let answer = blocking(move || Ok(look_up.answer(&mut holders, is_printed)?));
        tokio::try_join!(biased; serve, answer).map(|((), answer)| answer)
    }
}

/// How the holders are asked.
struct Asking {
    kind: String,
    revision: u32,
    format: Arc<dyn OutputFormat>,
    scratch: PathBuf,
    /// What their plans have warned of. A look-up may put its question more than once.
    warnings: std::sync::Mutex<BTreeSet<String>>,
}

impl Asking {
    fn new(kind: String, revision: u32, format: Box<dyn OutputFormat>, scratch: PathBuf) -> Asking {
        Asking { kind, revision, format: format.into(), scratch, warnings: Default::default() }
    }

    fn warn_once(&self, warning: &str) {
        if self.warnings.lock().is_ok_and(|mut given| given.insert(warning.into())) {
            crate::warn(warning);
        }
    }

    async fn serve(&self, client: &mut Client, output: &TopicOutput, call: Call) -> Result<()> {
        match call {
            Call::Options(reply) => {
                let mut program = output.program.clone();
                client.restore_options(&mut program, &new_folder(&self.scratch)?).await?;
                _ = reply.send(program.options);
            }
            Call::Ask(reach, selection, reply) => {
                _ = reply.send(self.ask(client, output.clone(), reach, selection).await?)
            }
            Call::AlsoHold(other, reply) => {
                let store = self.output_named(client, &format!("job-{other}")).await?.store;
                _ = reply.send(store.is_some() && store == output.store);
            }
            Call::AskAbout(other, selection, reply) => {
                let other = self.output_named(client, &format!("job-{other}")).await?;
                _ = reply.send(self.ask(client, other, Reach::Rows, selection).await?.parts);
            }
        }
        Ok(())
    }

    async fn output_named(&self, client: &mut Client, name: &str) -> Result<TopicOutput> {
        let Topic { status, output, .. } = client.topic(name).await?;
        output.filter(|output| output.program.kind == self.kind).ok_or_else(|| {
            Error::Local(format!(
                "the cluster keeps no `{}` output of job {}",
                self.kind, status.job
            ))
        })
    }

    async fn ask(
        &self,
        client: &mut Client,
        mut about: TopicOutput,
        reach: Reach,
        selection: Selection,
    ) -> Result<Answers> {
        if reach == Reach::Records && about.records == StoredRecords::Coming {
            (client.observer)(Notice::Waiting(
                "this needs the cohort store, which is filled while no job runs; waiting for it"
                    .into(),
            ));
            while about.records == StoredRecords::Coming {
                tokio::time::sleep(STORE_POLL).await;
                about = self.output_named(client, &about.parts.dataset.name).await?;
            }
        }
        // If the records cannot be had, the leader says why.
        let (parts, is_version) = match about.records {
            StoredRecords::In(parts) if reach == Reach::Records => (parts, true),
            _ => (about.parts, about.store.is_some()),
        };
        let (kind, format) = ((self.kind.clone(), self.revision), self.format.clone());
        let output = Output::new(parts.dataset.clone(), kind, format, new_folder(&self.scratch)?);
        let output = &Output { is_version, look_up: Some(reach), ..output };
        let mut paths = Vec::from_iter(parts.with_keys(None).iter().map(|at| output.selected(*at)));
        let mut context = None;
        if selection == Selection::default() && !is_version {
            client.download(&output.dataset, &paths).await?;
            let contents = output.dataset.files.iter().map(verbatim);
            paths
                .iter()
                .zip(contents)
                .try_for_each(|(path, content)| check_download(path, content?))?;
        } else {
            let plan = client.plan_selection(output, selection).await?;
            plan.warnings.iter().for_each(|warning| self.warn_once(warning));
            let asked = parts.with_keys(plan.keys.as_deref());
            paths.truncate(asked.len());
            context = Some(plan.context.clone());
            client.select(output, plan, asked).await?;
        }
        let mut parts = Vec::new();
        for path in paths {
            if path.metadata().map_err(at(&path))?.len() > 0 {
                parts.push(path);
            }
        }
        Ok(Answers { parts, context })
    }
}

/// What the parts have said, and the context of the plan that they followed.
struct Answers {
    parts: Vec<PathBuf>,
    context: Option<Vec<u8>>,
}

fn new_folder(parent: &Path) -> Result<PathBuf> {
    Ok(tempfile::tempdir_in(parent).map_err(at(parent))?.keep())
}

/// A method of [`Holders`], and where its result goes. If it fails, so does the whole look-up.
enum Call {
    Options(oneshot::Sender<String>),
    Ask(Reach, Selection, oneshot::Sender<Answers>),
    AlsoHold(JobId, oneshot::Sender<bool>),
    AskAbout(JobId, Selection, oneshot::Sender<Vec<PathBuf>>),
}

/// The client, as the look-up's thread has it.
struct Remote {
    job: JobId,
    scratch: PathBuf,
    records: StoredRecords,
    last_plan: Option<Vec<u8>>,
    calls: mpsc::Sender<Call>,
}

impl Remote {
    fn call<T>(
        &self,
        call: impl FnOnce(oneshot::Sender<T>) -> Call,
    ) -> sluice_mapreduce::Result<T> {
        let (reply, replied) = oneshot::channel();
        _ = self.calls.blocking_send(call(reply));
        replied.blocking_recv().map_err(|_| Failure::Fatal("the look-up was given up".into()))
    }
}

impl Holders for Remote {
    fn job(&self) -> JobId {
        self.job
    }

    fn scratch(&self) -> &Path {
        &self.scratch
    }

    fn records(&self) -> &StoredRecords {
        &self.records
    }

    fn options(&mut self) -> sluice_mapreduce::Result<String> {
        self.call(Call::Options)
    }

    fn ask(
        &mut self,
        reach: Reach,
        selection: Selection,
    ) -> sluice_mapreduce::Result<Vec<PathBuf>> {
        let Answers { parts, context } = self.call(|reply| Call::Ask(reach, selection, reply))?;
        self.last_plan = context;
        Ok(parts)
    }

    fn last_plan(&self) -> Option<&[u8]> {
        self.last_plan.as_deref()
    }

    fn warn(&self, warning: &str) {
        crate::warn(warning)
    }

    fn also_hold(&mut self, other: JobId) -> sluice_mapreduce::Result<bool> {
        self.call(|reply| Call::AlsoHold(other, reply))
    }

    fn ask_about(
        &mut self,
        other: JobId,
        selection: Selection,
    ) -> sluice_mapreduce::Result<Vec<PathBuf>> {
        self.call(|reply| Call::AskAbout(other, selection, reply))
    }
}
