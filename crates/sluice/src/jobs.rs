//! The commands about jobs on a cluster.

use crate::global::Global;
use crate::interrupt::{Interrupted, Interrupts};
use crate::job_args::{OpenedJob, OutputArgs, Submission};
use crate::outcome::{Outcome, say};
use crate::progress::Progress;
use crate::show;
use anyhow::{Result, anyhow};
use serde_json::json;
use sluice_client::{Client, Command, Deliver, Destination, EarlyDelivery};
use sluice_mapreduce::Registry;
use sluice_protocol::{JobId, JobSpec, JobState, JobStatus, NewAdoption, Proviso};
use sluice_web::health;
use std::time::Duration;

/// How long someone who pressed Ctrl-C is kept waiting for a leader.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn run(
    global: &Global,
    submission: Submission,
    registry: &Registry,
    interrupts: &mut Interrupts,
) -> Result<Outcome> {
    let (_, destination) = interrupts.or(submission.run_args()).await?;
    let (mut client, adoption) = (global.client()?, submission.adoption()?);
    if let Some(destination) = &destination {
        interrupts.or(client.spare_inputs(None, destination)).await?;
    }
    let OpenedJob { spec, format, .. } = submission.spec(&client.user, registry)?;
    let command = command_for(&adoption);
    let below_a_root = adoption.clone().filter(|it| !it.folder.starts_with('/'));
    let of_whole = destination.as_ref().filter(|destination| destination.deliver == Deliver::All);
    of_whole.map(|destination| destination.check_shards([&*format])).transpose()?;
    let by_workers = of_whole.is_some_and(|destination| !destination.through_client);
    let to_render = (by_workers && !format.is_verbatim()).then(|| format.name());
    let job = match interrupts.or(submit_and_note(&mut client, &command, &spec, adoption)).await {
        Ok(status) if status.state.is_final() => {
            say(format_args!("this token was submitted before, as job {}", status.job));
            status.job
        }
        Ok(status) => {
            say(format_args!("job {} is submitted", status.job));
            status.job
        }
        Err(error) if error.is::<Interrupted>() => {
            return Ok(withdraw(client, &command, &spec, None, interrupts).await);
        }
        Err(error) => return Ok(Outcome::of_request(error, &spec.token)),
    };
    match interrupts.or(follow(&mut client, job, destination, to_render, registry)).await {
        Ok(outcome) => {
            client.timeout = CANCEL_TIMEOUT;
            if let Some(NewAdoption { name, folder, .. }) = below_a_root {
                // Only now can the catalog tell where the files are.
                client.note_adoption(&name, &folder, &Default::default()).await;
            }
            Ok(outcome)
        }
        Err(error) if error.is::<Interrupted>() => {
            Ok(withdraw(client, &command, &spec, Some(job), interrupts).await)
        }
        Err(error) => Ok(Outcome::default().with("job", job).failing(error)),
    }
}

fn command_for(adoption: &Option<NewAdoption>) -> Command {
    Command::new(adoption.clone().map(Proviso::Adopting))
}

/// Submits a job, and notes its adoption.
async fn submit_and_note(
    client: &mut Client,
    command: &Command,
    spec: &JobSpec,
    adoption: Option<NewAdoption>,
) -> sluice_client::Result<JobStatus> {
    let Some(NewAdoption { name, folder, options }) = &adoption else {
        return client.submit_as(command, spec).await;
    };
    let notes = client.note_ahead(name, folder, options, false).await?;
    let answer = client.submit_as(command, spec).await;
    client.settle_notes(notes, &answer).await;
    answer
}

/// Cancels an interrupted run. If its submission was never answered, repeating it is how to learn
/// its id.
async fn withdraw(
    mut client: Client,
    command: &Command,
    spec: &JobSpec,
    job: Option<JobId>,
    interrupts: &mut Interrupts,
) -> Outcome {
    say("cancelling the job; press Ctrl-C again to leave it");
    client.timeout = CANCEL_TIMEOUT;
    let cancel = async {
        let job = match job {
            Some(job) => job,
            None => client.submit_as(command, spec).await?.job,
        };
        client.cancel(job).await
    };
    let (outcome, what) = match interrupts.or(cancel).await {
        Ok(status) => (Outcome::new(&status, ""), show::headline(&status)),
        Err(_) => {
            (Outcome::default().with("job", job), "the job may still run; see `sluice jobs`".into())
        }
    };
    outcome.failing(anyhow!(what).context(Interrupted))
}

/// Waits for a job's end, and fetches its output if there is somewhere to put it. If the output's
/// format is known, the workers can render it meanwhile.
async fn follow(
    client: &mut Client,
    job: JobId,
    destination: Option<Destination>,
    format: Option<String>,
    registry: &Registry,
) -> Result<Outcome> {
    let progress = Progress::new();
    progress.follow(client);
    let mut ahead = EarlyDelivery::new(destination.as_ref(), registry);
    let status = client
        .wait(job, format.as_deref(), Some(&mut ahead), |status| progress.job(status))
        .await?;
    client.timeout = Duration::MAX;
    let outcome = match (&status.output, destination) {
        (Some(name), Some(destination)) if ahead.finish(client, name).await => {
            as_recorded(client, &status, &destination).await
        }
        (_, destination) => deliver(client, &status, destination, registry).await,
    };
    progress.clear();
    Ok(outcome.warning(show::doubts(&status.report)))
}

pub async fn deliver(
    client: &mut Client,
    status: &JobStatus,
    destination: Option<Destination>,
    registry: &Registry,
) -> Outcome {
    let job = status.job;
    match (status.state, &status.output, destination) {
        (JobState::Committed, _, None) => Outcome::new(status, show::status(status)),
        (JobState::Committed, Some(output), Some(destination)) => {
            match client.fetch(output, &destination, registry).await {
                Ok(()) => as_recorded(client, status, &destination).await,
                Err(error) => Outcome::new(status, "").failing(anyhow!(error).context(format!(
                    "job {job} is committed, but was not fetched to {} (`sluice fetch {job} -o \
                     DIR{}` tries again)",
                    destination.path().display(),
                    if destination.deliver == Deliver::Changes { " --deliver changes" } else { "" }
                ))),
            }
        }
        _ => without_output(status),
    }
}

/// Only the cluster knows whether a delivery counts for later changes, since that depends on whose it was.
async fn as_recorded(
    client: &mut Client,
    status: &JobStatus,
    destination: &Destination,
) -> Outcome {
    let (mut status, may_count) =
        (status.clone(), status.delivered.is_some() && destination.delivers(status));
    if may_count
        && let Ok(Ok(now)) = tokio::time::timeout(CANCEL_TIMEOUT, client.status(status.job)).await
    {
        status.delivered = now.delivered;
    }
    delivered(&status, destination).having_delivered(may_count)
}

pub fn delivered(status: &JobStatus, destination: &Destination) -> Outcome {
    let folder = destination.path().to_string_lossy();
    Outcome::new(status, format!("{}output is in {folder}", show::status(status)))
        .with("folder", folder)
}

/// Says why a job has no output to fetch.
pub fn without_output(status: &JobStatus) -> Outcome {
    let job = status.job;
    Outcome::new(status, "").failing(match status.state {
        JobState::Committed => anyhow!("the output of job {job} has been removed"),
        JobState::Queued | JobState::Running => {
            anyhow!("job {job} has not ended; `sluice wait {job} -o DIR` fetches it when it has")
        }
        JobState::Failed | JobState::Cancelled => anyhow!(show::headline(status)),
    })
}

pub async fn submit(
    global: &Global,
    submission: Submission,
    registry: &Registry,
    interrupts: &mut Interrupts,
) -> Result<Outcome> {
    let (mut client, adoption) = (global.client()?, submission.adoption()?);
    let OpenedJob { spec, sources, .. } = submission.spec(&client.user, registry)?;
    let command = command_for(&adoption);
    let submitted = submit_and_note(&mut client, &command, &spec, adoption.clone());
    Ok(match interrupts.or(submitted).await {
        Ok(status) => {
            let leaving = async {
                if !status.state.is_final()
                    && let Err(error) = client.supply_if_lacked(&sources).await
                {
                    let job = status.job;
                    say(format_args!(
                        "warning: most workers may lack a file that the job needs, and it was not \
                         uploaded ({error}); `sluice wait {job}` sends it"
                    ));
                }
                if let Some(NewAdoption { name, folder, options }) = &adoption {
                    client.note_once_listed(name, folder, options).await;
                }
                anyhow::Ok(())
            };
            // The job is submitted, so Ctrl-C only ends the wait.
            let _ = interrupts.or(leaving).await;
            Outcome::new(&status, status.job.to_string())
                .with("token", spec.token)
                .with_cluster_of(&client)
        }
        Err(error) => Outcome::of_request(error, &spec.token),
    })
}

pub async fn plan(global: &Global, submission: Submission, registry: &Registry) -> Result<Outcome> {
    let mut client = global.client()?;
    let forecast = client.plan(&submission.spec(&client.user, registry)?.spec).await?;
    Ok(Outcome::new(&forecast, show::forecast(&forecast)))
}

pub async fn status(global: &Global, job: JobId) -> Result<Outcome> {
    let mut client = global.client()?;
    let status = client.status(job).await?;
    let datasets =
        if status.output.is_some() && !global.json { client.datasets().await? } else { Vec::new() };
    let problems = health::of_job(&status, health::output_of(&status, &datasets));
    let text = show::status(&status) + &show::problems(&problems);
    Ok(Outcome::new(&status, text).with_cluster_of(&client))
}

pub async fn wait(
    global: &Global,
    job: JobId,
    output: OutputArgs,
    what: Option<Deliver>,
    registry: &Registry,
) -> Result<Outcome> {
    let (mut client, mut destination) = (global.client()?, output.destination().await?);
    if let Some(destination) = &mut destination {
        // This is part of the wait, which outlasts any outage.
        let timeout = std::mem::replace(&mut client.timeout, Duration::MAX);
        client.spare_inputs(Some(job), destination).await?;
        let status = client.status(job).await?;
        let as_submitted = if status.tells_changes { Deliver::Changes } else { Deliver::All };
        destination.deliver = what.unwrap_or(as_submitted);
        destination.check_job(&status)?;
        client.timeout = timeout;
    }
    Ok(follow(&mut client, job, destination, None, registry).await?.with_cluster_of(&client))
}

pub async fn cancel(global: &Global, job: JobId) -> Result<Outcome> {
    let mut client = global.client()?;
    let status = client.cancel(job).await?;
    let outcome = match status.state {
        JobState::Committed => Outcome::new(&status, "").failing(anyhow!(
            "job {job} was committed first; `sluice data rm job-{job}` removes its output"
        )),
        _ => Outcome::new(&status, show::headline(&status)),
    };
    Ok(outcome.with_cluster_of(&client))
}

pub async fn list(global: &Global) -> Result<Outcome> {
    let jobs = global.client()?.jobs().await?;
    Ok(Outcome::new(json!({ "jobs": jobs }), show::jobs(&jobs)))
}
