//! `sluice probe`: what the leader measured, and what to do about it.

use crate::global::Global;
use crate::outcome::{Outcome, say};
use crate::show::{count, table};
use anyhow::Result;
use sluice_protocol::units::show_rate;
use sluice_protocol::{ProbeResult, ProbeStep, ProbedPort};

/// Headers take a twentieth of a port. A rate that is further off than this was set wrong, or is
/// not reached.
const PLAUSIBLE: std::ops::Range<f64> = 0.8..1.2;

/// The part of a full packet that is payload.
const PAYLOAD_SHARE: f64 = 1448.0 / 1514.0;

pub async fn run(global: &Global) -> Result<Outcome> {
    let mut client = global.client()?;
    say("measuring the ports and the switch, for a minute or two");
    let findings = client.probe().await?;
    Ok(Outcome::new(&findings, describe(&findings)))
}

fn describe(findings: &ProbeResult) -> String {
    let &ProbeResult { port_rate, slots, configured_slots, configured_port_rate, .. } = findings;
    let row = |&ProbeStep { transfers, rate }: &ProbeStep| {
        [transfers.to_string(), show_rate(rate), show_rate(rate / u64::from(transfers))]
    };
    let heading = ["transfers", "together", "each"].map(String::from);
    let mut text = table(0, [heading].into_iter().chain(findings.steps.iter().map(row)).collect());

    text += &format!("\na port carries {} of payload", show_rate(port_rate));
    if !PLAUSIBLE.contains(&(port_rate as f64 / configured_port_rate as f64))
        && findings.ports.iter().all(|port| port.stated_rate.is_none())
    {
        text +=
            &format!(", but the schedulers' --port-rate is {}", show_rate(configured_port_rate));
    }
    text.extend(findings.ports.iter().filter_map(|port| misstated(port, findings)));
    let transfers = count(slots, "full-rate transfer");
    text + &if findings.steps.is_empty() {
        "\nthe fastest ports are all in one rack, so the core was not measured".into()
    } else if findings.filled {
        format!(
            "\nthe switch carries {transfers}, not {configured_slots}. To apply that:\n  sluice \
             admin slots {slots}"
        )
    } else if slots < configured_slots {
        format!(
            "\nthe switch carries {transfers}, which is all that these machines can send; leave \
             the slots as they are"
        )
    } else {
        format!(
            "\nthe switch carries {transfers}, and perhaps more. To look further:\n  sluice admin \
             slots {} && sluice probe",
            slots.saturating_mul(2)
        )
    }
}

/// What to do about a port that has another rate than it is taken to have.
fn misstated(
    ProbedPort { machine, rate, stated_rate }: &ProbedPort,
    findings: &ProbeResult,
) -> Option<String> {
    let is_near = |one: u64, other: u64| PLAUSIBLE.contains(&(one as f64 / other as f64));
    // If all are alike, it is the schedulers' rate that needs mending.
    let is_usual =
        |port: &ProbedPort| port.stated_rate.is_none() && is_near(port.rate, findings.port_rate);
    if is_near(*rate, stated_rate.unwrap_or(findings.configured_port_rate))
        || findings.ports.iter().all(is_usual)
    {
        return None;
    }
    let flag = show_rate((*rate as f64 / PAYLOAD_SHARE) as u64).replace(' ', "");
    Some(format!("\n{machine} carries {}; give its workers --port-rate {flag}", show_rate(*rate)))
}
