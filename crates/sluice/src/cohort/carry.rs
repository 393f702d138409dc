//! `sluice data export` and `sluice data import`.

use super::Session;
use super::args::Machine;
use crate::job_args::spec_of;
use crate::outcome::{Outcome, on_one_line, say};
use crate::samples::{owed_export, warn_of};
use crate::show;
use anyhow::{Result, anyhow};
use sluice_client::{Client, Error, own_token};
use sluice_folder::{Carried, Cohort, DataSet, Night};
use sluice_mapreduce::{Failure, Host, Registry};
use sluice_protocol::units::show_bytes;
use sluice_protocol::{
    BasePart, Carry, Consent, ContentHash, ImportedBatch, Input, JobSpec, JobState, LinkStep,
    Program, RefusalCode, Request, Roll, Transcript, WhichStore, Withdraw,
};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::watch;

/// How often an export asks whether the store has been filled.
const FILL_POLL: Duration = Duration::from_millis(250);

/// A data set, for the cohort's code, whose calls block.
struct Remote {
    name: String,
    link: String,
    client: tokio::sync::Mutex<Client>,
    registry: Registry,
    runtime: Handle,
    /// The cluster's latest error, whose kind decides the exit status.
    error: Mutex<Option<Error>>,
    is_abandoned: watch::Sender<bool>,
    /// Is held for reading by each call.
    calls: RwLock<()>,
}

/// Ends all calls when the command is interrupted. They run on threads of their own, and must not outlive the runtime.
struct Abandonment<'a>(&'a Remote);

impl Drop for Abandonment<'_> {
    fn drop(&mut self) {
        self.0.is_abandoned.send_replace(true);
        drop(self.0.calls.write());
    }
}

/// What a data set calls a cohort, whatever folder the command is run in.
fn link_to(url: &Path) -> Result<String> {
    let whole = match sluice_client::is_s3(url) {
        true => url.into(),
        false => PathBuf::from_iter(std::path::absolute(url)?.components()),
    };
    Ok(whole.to_string_lossy().trim_end_matches('/').into())
}

impl Remote {
    fn new(client: Client, name: String, url: &Path, registry: &Registry) -> Result<Arc<Remote>> {
        Ok(Arc::new(Remote {
            name,
            link: link_to(url)?,
            client: client.into(),
            registry: registry.clone(),
            runtime: Handle::current(),
            error: Mutex::default(),
            is_abandoned: watch::Sender::new(false),
            calls: RwLock::default(),
        }))
    }

    fn call<T>(
        &self,
        call: impl AsyncFnOnce(&mut Client) -> sluice_client::Result<T>,
    ) -> sluice_mapreduce::Result<T> {
        let _running = self.calls.read();
        let mut is_abandoned = self.is_abandoned.subscribe();
        let outcome = self.runtime.block_on(async {
            tokio::select! {
                biased;
                _ = is_abandoned.wait_for(|is_abandoned| *is_abandoned) => None,
                outcome = async { call(&mut *self.client.lock().await).await } => Some(outcome),
            }
        });
        let outcome = outcome.ok_or_else(|| Failure::Fatal("interrupted".into()))?;
        outcome.map_err(|error| {
            let failure = Failure::Fatal(error.to_string());
            *self.error.lock().expect("no holder of this lock panics") = Some(error);
            failure
        })
    }

    /// Runs the cohort's part of a command.
    async fn drive<T: Send + 'static>(
        self: &Arc<Self>,
        session: &Session,
        work: impl FnOnce(&Cohort, &Remote) -> sluice_mapreduce::Result<T> + Send + 'static,
    ) -> Result<T> {
        let remote = self.clone();
        let _abandonment = Abandonment(self);
        let done = session.call(move |cohort| Ok(work(cohort, &remote)?)).await;
        let error = self.error.lock().expect("no holder of this lock panics").take();
        done.map_err(|failure| {
            match error.filter(|error| failure.to_string() == error.to_string()) {
                // Unlike its own text says, earlier steps may have changed something.
                Some(Error::Unreachable(why)) => Error::Unanswered(why).into(),
                Some(error) => error.into(),
                None => failure,
            }
        })
    }

    fn spec(&self, program: Program, host: &Host, user: &str) -> Result<JobSpec> {
        let (spec, _) = spec_of(program, host, user, &self.registry)?;
        Ok(JobSpec { inputs: vec![Input::Dataset(self.name.clone())], ..spec })
    }

    /// An ordinary job's store is filled a moment after the job.
    async fn await_fill(&self, store: &WhichStore) {
        let mut client = self.client.lock().await;
        let began = Instant::now();
        while client.is_filling(&self.name, store).await && began.elapsed() < client.timeout {
            tokio::time::sleep(FILL_POLL).await;
        }
    }

    fn outcome(&self, carried: &Carried, headline: String) -> Outcome {
        carried
            .warnings
            .iter()
            .for_each(|warning| say(format_args!("warning: {}", on_one_line(warning))));
        warn_of(
            &carried.lacking_files,
            "these files are not exported, since the cohort store lacks them; run a night, and export again",
        );
        let (name, url) = (&self.name, &self.link);
        let list = |names: &std::collections::BTreeSet<String>| {
            Vec::from_iter(names.iter().map(String::as_str)).join(", ")
        };
        let mut lines = vec![headline];
        if !carried.withdrawn_from_data_set.is_empty() {
            lines.push(format!(
                "withdrawn from data:{name}, as they are from {url}: {}; `sluice data withdraw` finds their outputs",
                list(&carried.withdrawn_from_data_set)
            ));
        }
        lines.extend(
            carried.has_erased.then(|| format!("the withdrawn samples are erased from {url}")),
        );
        if !carried.dropped_files.is_empty() {
            lines.push(format!("dropped from {url}: {}", list(&carried.dropped_files)));
        }
        lines.extend(carried.exports.iter().map(|url| owed_export(name, url)));
        let text = String::from_iter(lines.iter().map(|line| on_one_line(line) + "\n"));
        Outcome::new(carried, text).with("name", name).with("url", url)
    }
}

impl DataSet for Remote {
    fn name(&self) -> &str {
        &self.name
    }

    fn transcript(&self, store: &WhichStore) -> sluice_mapreduce::Result<Option<Transcript>> {
        self.call(async |client| match client.transcript(&self.name, store).await {
            Err(Error::Refused(refusal))
                if refusal.code == RefusalCode::NotFound && !matches!(store, WhichStore::Id(_)) =>
            {
                Ok(None)
            }
            found => found.map(Some),
        })
    }

    fn create(&self) -> sluice_mapreduce::Result<()> {
        self.call(async |client| {
            client.carry(&self.name, Carry::Create { token: own_token() }).await
        })
    }

    fn link(&self, step: LinkStep) -> sluice_mapreduce::Result<()> {
        self.call(async |client| {
            client.carry(&self.name, Carry::Link { url: self.link.clone(), step }).await
        })
    }

    fn withdraw(&self, request: Withdraw) -> sluice_mapreduce::Result<()> {
        self.call(async |client| {
            client.withdraw_as(&self.name, request, &self.registry).await?;
            client.confirm_withdrawals().await
        })
    }

    fn take_roll(&self, state: ContentHash, roll: Roll) -> sluice_mapreduce::Result<()> {
        self.call(async |client| {
            let withdraws = !roll.withdrawn.is_empty();
            let consent = Consent::Carry { state, roll: roll.into() };
            client
                .change(Request::Consent { name: self.name.clone(), token: own_token(), consent })
                .await?;
            if withdraws { client.confirm_withdrawals().await } else { Ok(()) }
        })
    }

    fn complete_program(&self, program: &Program) -> sluice_mapreduce::Result<Program> {
        let mut program = program.clone();
        self.call(async |client| client.complete_program(&mut program).await)?;
        Ok(program)
    }

    fn open_store(
        &self,
        program: Program,
        host: &Host,
        ranges: &sluice_mapreduce::PartitionBounds,
        origin: Option<sluice_protocol::StoreOrigin>,
    ) -> sluice_mapreduce::Result<()> {
        let user = self.client.blocking_lock().user.clone();
        let mut spec =
            self.spec(program, host, &user).map_err(|error| Failure::Input(error.to_string()))?;
        spec.cohort.divide_like(ranges);
        if let Some(origin) = origin {
            spec.cohort.descend_from(origin);
        }
        self.call(async |client| client.open_store(&self.name, &spec).await)
    }

    fn check_may_fetch(&self) -> sluice_mapreduce::Result<()> {
        self.call(async |client| client.carry(&self.name, Carry::MayFetch).await)
    }

    fn fetch(
        &self,
        store: u64,
        blobs: &[BasePart],
        paths: &[PathBuf],
    ) -> sluice_mapreduce::Result<()> {
        self.call(async |client| client.fetch_batch(&self.name, store, blobs, paths).await)
    }

    fn put(&self, batch: ImportedBatch, paths: &[PathBuf]) -> sluice_mapreduce::Result<()> {
        self.call(async |client| client.put_batch(&self.name, batch, paths).await)
    }
}

fn tally(carried: &Carried) -> String {
    format!(
        "{} in {}, besides {} that it had",
        show::count(carried.new_files as u64, "file"),
        show_bytes(carried.bytes),
        carried.known_files
    )
}

pub async fn export(
    client: Client,
    name: String,
    url: &Path,
    store: Option<String>,
    machine: Machine,
    registry: &Registry,
) -> Result<Outcome> {
    let session = Session::new(url, machine, registry)?;
    let remote = Remote::new(client, name, url, registry)?;
    let store = store.map_or(WhichStore::Only, WhichStore::Id);
    remote.await_fill(&store).await;
    let carried = remote
        .drive(&session, |cohort, remote| cohort.export_from(remote, &remote.link, store))
        .await?;
    Ok(remote.outcome(&carried, format!("{} has got {}", session.url, tally(&carried))))
}

pub async fn forget(mut client: Client, name: String, url: &Path) -> Result<Outcome> {
    let url = link_to(url)?;
    let text = format!("data:{name} has forgotten its export to {url}");
    client.carry(&name, Carry::Link { url, step: LinkStep::Forget }).await?;
    Ok(Outcome::done(text))
}

pub async fn import(
    client: Client,
    name: String,
    url: &Path,
    machine: Machine,
    registry: &Registry,
) -> Result<Outcome> {
    let session = Session::new(url, machine, registry)?;
    let remote = Remote::new(client, name, url, registry)?;
    let (carried, night) =
        remote.drive(&session, |cohort, remote| cohort.import_into(remote, &remote.link)).await?;
    let headline = format!("data:{} has got {}", remote.name, tally(&carried));
    let Some(Night { program, host }) = night else {
        return Ok(remote.outcome(&carried, headline));
    };
    let mut client = remote.client.lock().await;
    let spec = remote.spec(program, &host, &client.user)?;
    let job = client.submit(&spec).await?.job;
    let status = client.wait(job, None, None, |_| ()).await?;
    Ok(match status.state {
        JobState::Committed => {
            remote.outcome(&carried, format!("{headline}; job-{job} is its table")).with("job", job)
        }
        _ => remote.outcome(&carried, headline).with("job", job).failing(anyhow!(
            "the files are imported, but their table was not made: {}",
            show::headline(&status)
        )),
    })
}
