//! `sluice dashboard` and `sluice report`.
//!
//! Browsers make client certificates and private authorities hard to use. So the dashboard is
//! served from here, on loopback, with the user's own credential; it follows the leader as any
//! client does.

use crate::global::Global;
use crate::outcome::{Outcome, say};
use crate::reported_samples::samples_of;
use crate::show;
use anyhow::{Context, Result};
use sluice_client::{Client, Error, new_token};
use sluice_mapreduce::Registry;
use sluice_protocol::{JobId, JobStatus, Refusal, Reply, Request};
use sluice_web::{Backend, JobView, Samples, SchedulerHealth};
use sluice_wire::{Certificate, Identity, Security};
use std::fs::File;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// After this long without a leader the page is told so. It goes on asking.
const TIMEOUT: Duration = Duration::from_secs(2);

/// How often a job is looked at while someone waits for its end.
const LOOK_EVERY: Duration = Duration::from_millis(250);

struct Proxy {
    client: Mutex<Client>,
    /// A look at a job's samples may take long, so each has clients of its own.
    global: Global,
    registry: Registry,
}

impl Proxy {
    async fn pass_on(&self, request: Request) -> Result<Reply, Refusal> {
        self.client.lock().await.ask(request).await.map_err(|error| match error {
            Error::Refused(refusal) => refusal,
            Error::Denied(_) => Refusal::forbidden(error.to_string()),
            Error::Unreachable(cause) => Refusal::unavailable(
                format!("the cluster has no leader that serves this request: {cause}"),
                TIMEOUT,
            ),
            error => Refusal::unavailable(error.to_string(), TIMEOUT),
        })
    }
}

impl Backend for Proxy {
    async fn ask(
        &self,
        _: &Identity,
        _: Option<&Certificate>,
        request: Request,
    ) -> Result<Reply, Refusal> {
        let Request::Status { job, timeout } = request else { return self.pass_on(request).await };
        // A wait at the leader would outlast `TIMEOUT`, and keep the client from all other requests.
        let started = Instant::now();
        loop {
            match self.pass_on(Request::Status { job, timeout: Duration::ZERO }).await? {
                Reply::Job(status) if !status.state.is_final() && started.elapsed() < timeout => {
                    tokio::time::sleep(LOOK_EVERY).await;
                }
                reply => return Ok(reply),
            }
        }
    }

    async fn samples(&self, status: &JobStatus) -> Samples {
        samples_of(&self.global, status, &self.registry).await
    }

    fn health(&self) -> Option<SchedulerHealth> {
        None
    }
}

pub async fn serve(global: &Global, port: u16, registry: &Registry) -> Result<Outcome> {
    let mut client = global.client()?;
    // A wrong address or credential is better learned here than in the browser.
    client.datasets().await?;
    client.timeout = TIMEOUT;
    client.observe(drop);
    let proxy = Proxy { client: client.into(), global: global.clone(), registry: registry.clone() };
    let (listener, secret) =
        (Security::plaintext(false).listen((Ipv4Addr::LOCALHOST, port).into())?, new_token());
    let address = listener.local_addr()?;
    say(format_args!(
        "http://{address}/{secret}/\nWhoever has this link acts as you, until you press Ctrl-C."
    ));
    sluice_web::serve_by_link(listener, &secret, proxy).await;
    Ok(Outcome::done(""))
}

pub async fn report(
    global: &Global,
    job: JobId,
    html: Option<PathBuf>,
    registry: &Registry,
) -> Result<Outcome> {
    let mut client = global.client()?;
    let (status, trace) = client.trace(job).await?;
    let datasets = if status.output.is_some() { client.datasets().await? } else { Vec::new() };
    let view = JobView::new(status, trace, &datasets);
    let mut text = [show::headline(&view.status)]
        .iter()
        .chain(&view.verdict)
        .cloned()
        .chain(show::problems(&view.problems).lines().map(String::from))
        .chain(view.warnings.iter().map(|what| format!("warning: {what}")))
        .collect::<Vec<_>>()
        .join("\n  ");
    text += format!("\n{}{}", show::time(&view.time), show::stages(&view.status)).trim_end();
    if let Some(path) = html {
        let shown = path.display();
        let is_report = || File::open(&path).is_ok_and(sluice_web::is_report);
        // The length of a pipe or a device is zero too.
        let is_free = path.metadata().map_or(true, |found| found.len() == 0);
        anyhow::ensure!(
            is_free || is_report(),
            "{shown} exists and is no report; choose another name"
        );
        let samples = samples_of(global, &view.status, registry).await;
        for what in &samples.warnings {
            say(format_args!("warning: {}", show::on_one_line(what)));
        }
        std::fs::write(&path, sluice_web::report(&view, samples))
            .with_context(|| format!("cannot write {shown}"))?;
        text += &match view.trace {
            Some(_) => format!("\nwrote {shown}"),
            None => format!("\nwrote {shown}, without charts: the leader has no trace of this job"),
        };
    }
    Ok(Outcome::new(&view, text))
}
