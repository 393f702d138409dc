//! `sluice fetch`: all of a committed output, or the answer to a question about it.

use crate::global::Global;
use crate::job_args::OutputArgs;
use crate::jobs::{deliver, delivered, without_output};
use crate::outcome::{Outcome, on_one_line, say};
use crate::show;
use anyhow::{Result, ensure};
use clap::ArgMatches;
use sluice_client::{Deliver, Inquiry};
use sluice_mapreduce::Registry;
use sluice_protocol::{Resource, Topic};
use std::path::{Path, PathBuf};

/// What is asked.
#[derive(Clone)]
pub enum Source {
    /// A cluster, about its [`topic`].
    Cluster(String),
    /// The cohort that has this URL.
    Cohort(PathBuf),
}

pub struct Wanted {
    pub source: Source,
    pub version: Option<u64>,
    pub output: OutputArgs,
    pub deliver: Deliver,
}

/// A folder whose name is a number must be written as a path.
pub fn source(text: &str) -> Result<Source, String> {
    match topic(text) {
        Err(_) if text.contains('/') || Path::new(text).is_dir() => Ok(Source::Cohort(text.into())),
        topic => topic
            .map(Source::Cluster)
            .map_err(|advice| format!("{advice}. No folder has this name")),
    }
}

/// The name that the catalog has for a job's output, or for a data set.
pub fn topic(text: &str) -> Result<String, String> {
    match text.strip_prefix("data:") {
        Some(name) => Ok(name.into()),
        None => crate::args::job_id(text).map(|job| format!("job-{job}")).map_err(|advice| {
            format!("{advice}. For a data set's newest output, write data:{text}")
        }),
    }
}

pub async fn run(
    global: &Global,
    Wanted { source, version, output, deliver: what }: Wanted,
    options: &ArgMatches,
    registry: &Registry,
) -> Result<Outcome> {
    let name = match source {
        Source::Cluster(name) => name,
        Source::Cohort(url) => {
            ensure!(output.is_given() || !global.json, "with --json, name a folder with -o DIR");
            ensure!(
                what == Deliver::All,
                "a cohort's changes come from `sluice cohort update -o DIR`"
            );
            return crate::cohort::fetch((&url, version), output, options, registry).await;
        }
    };
    ensure!(version.is_none(), "--version is for a cohort's folder; on a cluster, name the job");
    let (destination, (kind, look_up)) =
        (output.destination().await?, registry.look_up(options)?.unzip());
    ensure!(destination.is_some() || !global.json, "with --json, name a folder with -o DIR");
    ensure!(
        what == Deliver::All || destination.is_some() && look_up.is_none(),
        "changes are delivered whole, as several files; give -o DIR, and ask for nothing else"
    );
    let mut client = global.client()?;
    let Topic { status, is_outdated, output } = client.topic(&name).await?;
    let (job, Some(output)) = (status.job, output) else { return Ok(without_output(&status)) };
    ensure!(
        kind.is_none_or(|kind| kind == status.kind),
        "this kind of job has no regions or samples; fetch all of its output"
    );
    if let Resource::Dataset(_) = Resource::in_catalog(&name) {
        say(format_args!("data:{name} stands for the output of job {job}"));
        if is_outdated {
            say(format_args!("warning: data:{name} has changed since job {job} counted it"));
        }
    }
    let inquiry = Inquiry { job, output, look_up, registry };
    let of_report = status.report.warnings.iter().map(|warning| on_one_line(warning));
    let warnings = Vec::from_iter(show::doubts(&status.report).into_iter().chain(of_report));
    let Some(mut destination) = destination else {
        warnings.iter().for_each(|warning| say(format_args!("warning: {warning}")));
        client.print_answer(inquiry, std::io::stdout()).await?;
        return Ok(Outcome::default());
    };
    destination.deliver = what;
    let Some(look_up) = &inquiry.look_up else {
        return Ok(deliver(&mut client, &status, Some(destination), registry)
            .await
            .warning(warnings));
    };
    destination.spare(look_up.files())?;
    destination.format = look_up.whole_as();
    match destination.format {
        Some(_) => client.fetch(&format!("job-{job}"), &destination, registry).await?,
        None => client.fetch_answer(inquiry, &destination).await?,
    }
    // An answer is no delivery of the output.
    let outcome = delivered(&status, &destination).with("delivered", status.delivered);
    Ok(outcome.warning(warnings).with_cluster_of(&client))
}
