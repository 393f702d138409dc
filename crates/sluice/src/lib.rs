//! The command line. It parses, calls the other crates, and prints; it decides nothing.
//!
//! [`main`] is the whole program, including schedulers and workers, so a program with a job of its
//! own is `sluice::main(sluice::registry().with_typed::<MyJob>())`; see [`typed`].
//!
//! Results go to standard output and everything else to standard error. With `--json`, standard
//! output is one object, whether the command succeeded or not.

mod access;
mod admin;
mod args;
mod argument_file;
mod backup_file;
mod cohort;
mod config_file;
mod credentials;
mod dashboard;
mod data;
mod fetch;
mod global;
mod input_args;
mod interrupt;
mod job_args;
mod jobs;
pub mod local_cluster;
mod local_run;
mod outcome;
mod piped_inputs;
mod probe;
mod progress;
mod racks_file;
mod reported_samples;
mod s3_options;
mod s3_outage;
mod samples;
mod setup;

pub use sluice_jobs::registry;
pub use sluice_mapreduce::{self as mapreduce, Registry, typed};

use anyhow::{Context, Result};
use args::{Cli, Command};
use clap::{ArgMatches, FromArgMatches};
use interrupt::Interrupts;
use job_args::Submission;
use outcome::Outcome;
use sluice_web::{show, show_stores};
use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

/// Runs the command that this process was started with, knowing the jobs in `registry`.
pub fn main(registry: Registry) -> ExitCode {
    // If whoever started this process had it ignore this signal, no child could be waited for.
    // SAFETY: this only restores the default action.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
    let arguments: Vec<OsString> = std::env::args_os().collect();
    // A worker starts these by the dozen, so they do without the parser.
    if arguments.get(1).is_some_and(|word| word == sluice_worker::Config::EXECUTOR) {
        let ended = sluice_worker::run_executor(&registry).map(|()| Outcome::done(""));
        return outcome::report(ended.context("only a worker can start an executor"), false);
    }
    let arguments = match argument_file::expand(arguments) {
        Ok(arguments) => arguments,
        Err(error) => return outcome::report(Err(error), false),
    };
    // Not left to the parser, as a mistake in the arguments is reported in JSON too.
    let json = arguments.iter().take_while(|word| *word != "--").any(|word| word == "--json");
    outcome::report(parse_and_run(arguments, &registry), json)
}

fn parse_and_run(arguments: Vec<OsString>, registry: &Registry) -> Result<Outcome> {
    let grammar = args::grammar(registry);
    let mut arguments = config_file::expand(&grammar, arguments)?;
    let parsed = grammar.try_get_matches_from(&arguments);
    let mut matches = parsed.map_err(args::explain_removed_option)?;
    let serves = matches!(matches.subcommand_name(), Some("scheduler" | "worker"));
    if !serves {
        sluice_client::wait_out_outages(s3_outage::goes_on);
    }
    let copied_urls = s3_options::localize(&mut arguments, &matches)?;
    if !copied_urls.is_empty() {
        matches = args::grammar(registry).try_get_matches_from(arguments)?;
    }
    let cli = Cli::from_arg_matches(&matches)?;
    cli.global.start_logging(if serves { "info" } else { "error" });
    match cli.command {
        Command::Scheduler(node) => {
            sluice_server::serve(node.config, sluice_coordinator::Policies::default())?;
            Ok(Outcome::done(""))
        }
        Command::Worker(node) => {
            sluice_worker::serve(node.config, registry.clone()).map(|()| Outcome::done(""))
        }
        _ => {
            if matches!(cli.command, Command::Fetch { .. }) {
                sluice_worker::tune_allocator_for_look_ups();
            }
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()?;
            let command = interrupt::until_hangup(run(cli, &matches, &copied_urls, registry));
            let outcome = runtime.block_on(s3_outage::heeding_signals(command));
            // After Ctrl-C, threads may still be mapping. Their output is not needed.
            runtime.shutdown_background();
            outcome
        }
    }
}

async fn run(
    Cli { global, command }: Cli,
    matches: &ArgMatches,
    copied_urls: &[PathBuf],
    registry: &Registry,
) -> Result<Outcome> {
    let interrupts = &mut Interrupts::catch()?;
    // Packing a reference or proving an index can take minutes, in which Ctrl-C must be heard.
    let is_local = matches!(command, Command::Run) && !global.has_cluster();
    let submission = async || {
        let (matches, urls, registry) = (matches.clone(), copied_urls.to_vec(), registry.clone());
        tokio::task::spawn_blocking(move || Submission::new(&matches, urls, is_local, &registry))
            .await?
    };
    match command {
        // These have more to do after Ctrl-C than to drop their work.
        Command::Run if global.has_cluster() => {
            jobs::run(&global, interrupts.or(submission()).await?, registry, interrupts).await
        }
        Command::Submit => {
            jobs::submit(&global, interrupts.or(submission()).await?, registry, interrupts).await
        }
        Command::Cluster(command) => admin::cluster(command, interrupts).await,

        Command::Run => {
            interrupts.or(async { local_run::run(submission().await?, registry).await }).await
        }
        Command::Plan => {
            interrupts.or(async { jobs::plan(&global, submission().await?, registry).await }).await
        }
        Command::Status { job } => interrupts.or(jobs::status(&global, job)).await,
        Command::Wait { job, output, deliver } => {
            sluice_client::trust_the_endpoint();
            interrupts.or(jobs::wait(&global, job, output, deliver, registry)).await
        }
        Command::Cancel { job } => interrupts.or(jobs::cancel(&global, job)).await,
        Command::Fetch { source, version, output, deliver } => {
            let options = matches.subcommand_matches("fetch").context("this is not `fetch`")?;
            let wanted = fetch::Wanted { source, version, output, deliver };
            interrupts.or(fetch::run(&global, wanted, options, registry)).await
        }
        Command::Report { job, html } => {
            interrupts.or(dashboard::report(&global, job, html, registry)).await
        }
        Command::Dashboard { port } => {
            interrupts.or(dashboard::serve(&global, port, registry)).await
        }
        Command::Jobs => interrupts.or(jobs::list(&global)).await,
        Command::Nodes => interrupts.or(admin::nodes(&global)).await,
        Command::Data(command) => interrupts.or(data::run(&global, command, registry)).await,
        Command::Cohort(command) => {
            interrupts.or(cohort::run(command, &global.user(), matches, registry)).await
        }
        Command::Share(sharing) => interrupts.or(access::share(&global, sharing, registry)).await,
        Command::Unshare(sharing) => interrupts.or(access::unshare(&global, sharing)).await,
        Command::Shares => interrupts.or(access::list(&global)).await,
        Command::Audit { last } => interrupts.or(access::audit(&global, last)).await,
        Command::Admin(command) => interrupts.or(admin::configure(&global, command)).await,
        Command::Probe => interrupts.or(probe::run(&global)).await,
        Command::Credentials(command) => interrupts.or(credentials::run(&global, command)).await,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut args::grammar(registry), "sluice", &mut script);
            let script = String::from_utf8(script)?;
            Ok(Outcome::new(serde_json::json!({ "script": script }), script))
        }
        Command::Scheduler(_) | Command::Worker(_) => unreachable!("nodes bring their own runtime"),
    }
}
