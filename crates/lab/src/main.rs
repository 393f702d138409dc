//! `sluice-lab`: the switch, the meter, and the experiments that use them.

use clap::Parser;
use std::process::ExitCode;

/// A cluster in one box, behind a switch that really congests and a meter that trusts only packets.
#[derive(Parser)]
#[command(name = "sluice-lab", version)]
enum Command {
    #[command(flatten)]
    Lab(sluice_lab::cli::Command),
    Bench(Box<sluice_lab::bench::Options>),
    Torture(sluice_lab::torture::Options),
    #[command(hide = true)]
    Measure(sluice_lab::bench::Measure),
    #[command(hide = true)]
    Rival(Box<sluice_lab::rivals::Scheduler>),
}

fn main() -> ExitCode {
    // Start no thread before this point: only a process with one thread can change its namespaces.
    let outcome = match Command::parse() {
        Command::Lab(command) => command.run(),
        Command::Bench(options) => options.run(),
        Command::Torture(options) => options.run(),
        Command::Measure(measure) => measure.run(),
        Command::Rival(scheduler) => scheduler.run(),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
