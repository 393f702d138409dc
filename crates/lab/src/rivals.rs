//! Other ways to decide who sends when, to compare ours with.
//!
//! A rival replaces the leader's admission of transfers, or [the way](sluice_sim::rivals) in which
//! a job's input is shared out. The job, the map and reduce code and the exchange stay the same.
//! Rivals are linked into the lab alone, so the shipped scheduler cannot run one.

use clap::ValueEnum;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::Serialize;
use sluice_coordinator::Policies;
use sluice_protocol::SocketLimits;
use sluice_sim::rivals::{STRATEGIES, strategy_of};
use sluice_slots::{Admission, LeaseTerms, Limits, Slotted, Sweeping, TransferCounts};
use std::process::ExitCode;
use std::time::Duration;

/// Who may send when.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    /// The shipped scheduler: a freed slot is refilled at once.
    #[value(alias = "slots")]
    Planned,
    /// The same, but short segments go in sweeps however few they are.
    Sweeps,
    /// As many transfers as slots, and no more until all of those have ended.
    Rounds,
    /// Each receiver fetches from five senders at a time, as Hadoop's reducers do.
    Pull,
    /// Hadoop and Spark as a whole: tasks go to idle workers that hold their input, each sends its
    /// output when it ends, and reducers fetch as under `pull`.
    Dynamic,
    /// Every transfer at once.
    Flood,
}

impl Policy {
    /// The command that runs a [`Scheduler`] under this policy.
    pub fn scheduler(self) -> anyhow::Result<Vec<String>> {
        let name = self.to_possible_value().expect("none is skipped").get_name().to_owned();
        Ok(vec![crate::program("sluice-lab")?.display().to_string(), "rival".into(), name])
    }

    pub(crate) fn keeps_to_slots(self) -> bool {
        matches!(self, Policy::Planned | Policy::Sweeps | Policy::Rounds)
    }
}

/// Reads the name of a strategy.
pub(crate) fn strategy() -> impl TypedValueParser<Value = &'static str> {
    PossibleValuesParser::new(STRATEGIES)
        .map(|name| STRATEGIES.into_iter().find(|it| *it == name).expect("it is one of them"))
}

/// Runs a scheduler under a policy. Each job has the strategy that its token names.
#[derive(clap::Args)]
pub struct Scheduler {
    policy: Policy,
    #[command(flatten)]
    config: sluice_server::Config,
}

impl Scheduler {
    /// Runs it.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        tracing_subscriber::fmt().with_env_filter("info,openraft=off").with_ansi(false).init();
        let admission: fn() -> Box<dyn Admission> = match self.policy {
            Policy::Planned => || Box::new(Slotted),
            Policy::Sweeps => || Box::new(sluice_sim::rivals::EagerSweeps),
            Policy::Rounds => || Box::new(Rounds),
            Policy::Pull | Policy::Dynamic => || Box::new(Unslotted { into_port: 5 }),
            Policy::Flood => || Box::new(Unslotted { into_port: u32::MAX }),
        };
        let policies = Policies { admission, strategy: strategy_of, ..Policies::default() };
        sluice_server::serve(self.config, policies).map(|()| ExitCode::SUCCESS)
    }
}

struct Rounds;

impl Admission for Rounds {
    /// The next round connects while this one runs, so that only its rigidity counts against it.
    fn limits(&self, slots: u32) -> Limits {
        Limits {
            total: 2 * slots as usize,
            out_of_port: 1,
            into_port: 1,
            chained: 0,
            sweeping: Sweeping::Never,
        }
    }

    fn ceiling(&self, slots: u32, counts: TransferCounts) -> usize {
        let assembled = counts.ready >= slots as usize || counts.connecting == 0;
        if counts.busy == 0 && assembled { slots as usize } else { 0 }
    }
}

/// Leaves the switch to TCP.
struct Unslotted {
    into_port: u32,
}

impl Admission for Unslotted {
    fn limits(&self, _slots: u32) -> Limits {
        Limits {
            total: usize::MAX,
            out_of_port: u32::MAX,
            into_port: self.into_port,
            chained: 0,
            sweeping: Sweeping::Never,
        }
    }

    fn ceiling(&self, _slots: u32, _counts: TransferCounts) -> usize {
        usize::MAX
    }

    /// The short timeouts that guard a slot would abort transfers that TCP is merely backing off.
    /// With no slot to guard, these wait for as long as the kernel does.
    fn lease(&self, port_rate: u64) -> LeaseTerms {
        let (user_timeout, progress_every) = (Duration::ZERO, Duration::from_secs(20));
        LeaseTerms {
            length: Duration::from_secs(60),
            margin: Duration::ZERO,
            timeout: Duration::from_secs(900),
            socket_limits: SocketLimits {
                user_timeout,
                progress_every,
                ..LeaseTerms::new(port_rate).socket_limits
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_begins_only_when_the_last_has_ended_and_the_next_is_there() {
        let grants =
            |connecting, ready, busy| Rounds.ceiling(4, TransferCounts { connecting, ready, busy });
        assert_eq!([grants(0, 4, 1), grants(2, 2, 0)], [0, 0]);
        assert_eq!([grants(2, 4, 0), grants(0, 2, 0)], [4, 4]);
    }
}
