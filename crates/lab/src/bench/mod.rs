//! `sluice-lab bench`: timed jobs on fresh data, with every answer checked.
//!
//! A benchmark drives the engine as a user would, by its command line on a client behind the
//! switch. Times come from the client's clock and peaks from the meter; the engine's own report
//! supplies only its phases and what its bytes were for. The exit status is 0 only if every answer
//! was right, no node crashed, the bound was not beaten, and the peak stayed within the slots under
//! a policy that promises so.

mod ageing_cohort;
mod big_machines;
mod client;
mod cost;
mod cram;
mod disturbed;
mod exchange;
mod failures;
mod fast_port;
mod folder;
mod forecast;
mod genomes;
mod growing_cohort;
mod human;
mod kernel;
mod kinds;
mod look_ups;
mod loopback;
mod mixed_ports;
mod night;
mod nightly;
mod one_machine;
mod options;
mod plans;
mod scratch;
mod second_night;
mod skew;
mod slots;
mod spark;
mod spark_plugin;
mod status;
mod trial;

pub use one_machine::Measure;
pub use options::Options;

use anyhow::{Context, Result, ensure};
use disturbed::Victims;
use options::Name;
use scratch::Scratch;
use serde_json::{Map, Value, json};
use std::process::ExitCode;

/// What a benchmark found, by name.
#[derive(Default)]
struct Figures(Map<String, Value>);

impl Figures {
    /// Adds the fields of a JSON object, without the digits that mean nothing.
    fn with(mut self, object: Value) -> Figures {
        for (name, value) in object.as_object().into_iter().flatten() {
            let rounded =
                value.as_f64().filter(|_| value.is_f64()).map(|it| json!((it * 1e4).round() / 1e4));
            self.0.insert(name.clone(), rounded.unwrap_or_else(|| value.clone()));
        }
        self
    }

    /// An object with some of them.
    fn only(&self, names: &[&str]) -> Value {
        names.iter().map(|name| (*name, self.0.get(*name).cloned())).collect()
    }

    /// Fails if they show a broken promise, or lack a figure that could show one.
    fn require(&self, options: &Options) -> Result<()> {
        ensure!(self.0.get("correct") == Some(&Value::Bool(true)), "an answer was wrong");
        let is_local = matches!(
            options.name,
            Name::Kernel
                | Name::Cram
                | Name::Human
                | Name::FastPort
                | Name::Folder
                | Name::Questions
        );
        if !is_local && options.policy.keeps_to_slots() {
            self.require_slots("peak_transfers", "slots")?;
            if self.0.contains_key("uplink_slots") && !options.unstated {
                self.require_slots("peak_uplink_transfers", "uplink_slots")
                    .context("on an uplink")?;
            }
        }
        if is_local || matches!(options.name, Name::Slots | Name::SparkPlugin) {
            // These run no job on a cluster.
            return Ok(());
        }
        ensure!(self.number("crashes")? == 0.0, "a node crashed: run again with --logs DIR");
        ensure!(
            matches!(
                options.name,
                Name::GrowingCohort
                    | Name::AgeingCohort
                    | Name::LookUps
                    | Name::Failures
                    | Name::Genomes
            ) || self.number("wall_s")? >= self.number("bound_s")?,
            "the job beat its lower bound, so the bound or the lab's limits are wrong"
        );
        Ok(())
    }

    fn require_slots(&self, peak: &str, slots: &str) -> Result<()> {
        let (peak, slots) = (self.number(peak)?, self.number(slots)?);
        ensure!(peak <= slots, "the meter saw {peak} transfers at once, with {slots} slots");
        Ok(())
    }

    fn number(&self, name: &str) -> Result<f64> {
        let number = self.0.get(name).and_then(Value::as_f64);
        number.with_context(|| format!("the benchmark did not measure `{name}`"))
    }
}

/// The least of some values that so many percent of them do not exceed.
fn percentile(percent: usize, values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[(values.len() * percent).div_ceil(100) - 1]
}

/// Whether an answer was right. Says what is wrong with one that is not.
fn is_right(check: Result<()>) -> bool {
    check.inspect_err(|error| eprintln!("wrong answer: {error:#}")).is_ok()
}

impl Options {
    /// Runs the benchmark, and prints its figures.
    pub fn run(self) -> Result<ExitCode> {
        let folder = Scratch::new()?;
        let scratch = &folder.path;
        let figures = match self.name {
            Name::Nightly
            | Name::Thousand
            | Name::Congested
            | Name::Congested400
            | Name::Racks
            | Name::OneCopy => nightly::plain(&self, scratch),
            Name::NightlyTight => nightly::tight(&self, scratch),
            Name::NightlyLoss => disturbed::nightly_loss(&self, scratch),
            Name::CongestedLoss => disturbed::congested_loss(&self, scratch, 0.8, Victims::Reducer),
            Name::CongestedLossLate => {
                disturbed::congested_loss(&self, scratch, 0.98, Victims::Reducer)
            }
            Name::RackLoss => disturbed::congested_loss(&self, scratch, 0.95, Victims::Rack),
            Name::CongestedSick => disturbed::congested_sick(&self, scratch),
            Name::SlowClient => nightly::slow_client(&self, scratch),
            Name::FirstNight => nightly::first_night(&self, scratch),
            Name::SecondNight => second_night::run(&self, scratch),
            Name::GrowingCohort => growing_cohort::run(&self, scratch),
            Name::Questions => look_ups::genes::run(&self, scratch),
            Name::Folder => folder::run(&self, scratch),
            Name::LookUps => look_ups::run(&self, scratch),
            Name::Failures => failures::run(&self, scratch),
            Name::AgeingCohort => ageing_cohort::run(&self, scratch),
            Name::BigMachines => big_machines::run(&self, scratch),
            Name::Night => night::run(&self, scratch),
            Name::Exchange | Name::Failover | Name::WideFailover => exchange::run(&self, scratch),
            Name::MixedPorts => mixed_ports::run(&self, scratch),
            Name::Skew => skew::run(&self, scratch),
            Name::Plans => plans::run(&self, scratch),
            Name::Forecast => forecast::run(&self, scratch),
            Name::Spark => spark::run(&self, scratch),
            Name::SparkPlugin => spark_plugin::run(&self, scratch),
            Name::FastPort => fast_port::run(&self, scratch),
            Name::Slots => slots::run(&self),
            Name::Cram => cram::run(&self, scratch),
            Name::Genomes => genomes::run(&self, scratch),
            Name::Human => human::run(&self, scratch),
            Name::Kernel => kernel::run(&self, scratch),
        };
        let figures = figures?.with(json!({ "bench": self.name, "seed": self.seed }));
        if self.json {
            println!("{}", serde_json::to_string(&figures.0)?);
        } else {
            figures.0.iter().for_each(|(name, value)| println!("{name:<26}{value}"));
        }
        figures.require(&self).map(|()| ExitCode::SUCCESS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::{Args, Command, FromArgMatches};

    #[test]
    fn a_broken_promise_or_a_missing_figure_fails_the_benchmark() {
        let matches = Options::augment_args(Command::new("")).get_matches_from(["", "congested"]);
        let options = Options::from_arg_matches(&matches).unwrap();
        let good = json!({
            "correct": true, "crashes": 0, "peak_transfers": 4, "slots": 4,
            "wall_s": 2.0, "bound_s": 1.0,
        });
        let passes = |change| Figures::default().with(good.clone()).with(change).require(&options);
        passes(json!({})).unwrap();
        for name in good.as_object().unwrap().keys() {
            assert!(passes(json!({ name: null })).is_err(), "{name} may be missing");
        }
        for bad in [
            json!({ "correct": false }),
            json!({ "crashes": 1 }),
            json!({ "peak_transfers": 5 }),
            json!({ "bound_s": 2.1 }),
        ] {
            assert!(passes(bad.clone()).is_err(), "{bad} is accepted");
        }
    }
}
