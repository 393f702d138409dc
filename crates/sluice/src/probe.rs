//! `sluice probe`: what the leader measured, and what to do about it.

use crate::global::Global;
use crate::outcome::{Outcome, say};
use crate::show::{count, table};
use anyhow::Result;
use sluice_protocol::units::show_rate;
use sluice_protocol::{ProbeResult, ProbeStep};

/// Headers take a twentieth of a port. A rate that is further off than this was set wrong, or is
/// not reached.
const PLAUSIBLE: std::ops::Range<f64> = 0.8..1.2;

pub async fn run(global: &Global) -> Result<Outcome> {
    let mut client = global.client()?;
    say("measuring the switch, for up to a minute");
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
    if !PLAUSIBLE.contains(&(port_rate as f64 / configured_port_rate as f64)) {
        text +=
            &format!(", but the schedulers' --port-rate is {}", show_rate(configured_port_rate));
    }
    let transfers = count(slots, "full-rate transfer");
    text + &if findings.filled {
        format!(
            "\nthe switch carries {transfers}, not {configured_slots}. To apply that:\n  sluice \
             admin slots {slots}"
        )
    } else if slots < configured_slots {
        format!(
            "\nthe switch carries {transfers}, which is all that these machines can send; change \
             nothing"
        )
    } else {
        format!(
            "\nthe switch carries {transfers}, and perhaps more. To look further:\n  sluice admin \
             slots {} && sluice probe",
            slots.saturating_mul(2)
        )
    }
}
