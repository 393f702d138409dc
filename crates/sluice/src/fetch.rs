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
    (name, output, what): (String, OutputArgs, Deliver),
    options: &ArgMatches,
    registry: &Registry,
) -> Result<Outcome> {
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
