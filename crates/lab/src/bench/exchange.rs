//! The shuffle alone: every worker sends a little to every other, so that the hand-over of slots
//! decides.
//!
//! After a failover, `resumed_s` is the time until 10,000 more transfers have crossed, and `longest_step_s` the most
//! that the new leader took over one event.

use super::options::Name;
use super::trial::{Trial, Watch};
use super::{Figures, Options, is_right};
use crate::meter::unix_ns;
use crate::{Fault, Transfer};
use anyhow::Result;
use serde_json::json;
use sluice_cohort::Records;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::path::Path;
use std::time::SystemTime;

/// What a benchmark has unless its flags say otherwise.
struct Usual {
    workers: u32,
    port_rate: u64,
    partitions_each: u32,
    transfer_bytes: u64,
}

const EXCHANGE: Usual =
    Usual { workers: 400, port_rate: 625_000, partitions_each: 1, transfer_bytes: 15_000 };
const WIDE: Usual =
    Usual { workers: 1000, port_rate: 250_000, partitions_each: 4, transfer_bytes: 1000 };

/// A shuffle has resumed when one pair of workers in so many has had a transfer: 10,000 of 1,000².
const RESUMED_PAIRS_IN: usize = 100;

/// The leader's death, which lies between two readings of the clock.
struct Death {
    before: SystemTime,
    after: SystemTime,
    waiting_transfers: u64,
}

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let usual = if options.name == Name::WideFailover { WIDE } else { EXCHANGE };
    let shape = options.shape(usual.workers, usual.port_rate)?;
    let (workers, slots) = (shape.workers.len() as u64, shape.slots);
    let reducers = options.reducers.or(Some(workers as u32 * usual.partitions_each));
    let options = &Options { reducers, ..options.clone() };
    let bytes = options.size.unwrap_or(workers * workers * usual.transfer_bytes);
    let records = Records::generate(
        &scratch.join("records"),
        workers as usize,
        bytes / workers,
        options.seed,
    )?;

    let mut trial = Trial::prepare(options, "timed", scratch, shape, &records.files)?;
    // Its output would take an hour to pass one port.
    trial.times_delivery = false;
    let (outcome, death) = trial.time(vec!["sort".into()], &[], |watch| {
        (options.name != Name::Exchange).then(|| kill_leader(&trial, watch, bytes)).transpose()
    })?;
    let correct = is_right(records.check(&trial.output()));
    let figures = trial.figures(&outcome)?.with(json!({ "correct": correct }));
    let Some(Death { before, after, waiting_transfers }) = death else { return Ok(figures) };
    let full_ns = first_full(&outcome.transfers, unix_ns(after), slots as usize);
    let mut later = outcome.transfers.iter().filter(|transfer| transfer.first_ns > unix_ns(after));
    let resumed = later.nth((workers.pow(2) as usize / RESUMED_PAIRS_IN).saturating_sub(1));
    Ok(figures.with(json!({
        "resumed_s": resumed.map(|transfer| (transfer.last_ns - unix_ns(before)) as f64 / 1e9),
        "longest_step_s": trial.client().cluster()?.longest_step_s,
        "killed_at_s": before.duration_since(outcome.job.submitted)?.as_secs_f64(),
        "outstanding_transfers": waiting_transfers,
        "refill_s": full_ns.map(|full_ns| (full_ns - unix_ns(before)) as f64 / 1e9),
    })))
}

/// Kills the leader when a quarter of the shuffle is done and an eighth of all pairs wait: 20,000
/// of 400².
fn kill_leader(trial: &Trial, watch: &Watch, shuffle_bytes: u64) -> Result<Death> {
    let (lab, mut waiting_transfers) = (&trial.lab, 0);
    watch.until("a quarter of the shuffle", || Ok(lab.carried_bytes()? >= shuffle_bytes / 4))?;
    let (leader, enough) = (lab.leader()?, lab.shape().workers.len().pow(2) as u64 / 8);
    watch.until("enough transfers were waiting", || {
        waiting_transfers = trial.client().cluster()?.waiting_transfers;
        Ok(waiting_transfers >= enough)
    })?;
    let before = SystemTime::now();
    lab.fault(Fault::Kill(leader))?;
    Ok(Death { before, after: SystemTime::now(), waiting_transfers })
}

/// When `slots` transfers that all began after `since_ns` were first under way at once.
fn first_full(by_start: &[Transfer], since_ns: u64, slots: usize) -> Option<u64> {
    let mut ends = BinaryHeap::new();
    for transfer in by_start.iter().filter(|transfer| transfer.first_ns > since_ns) {
        while ends.peek().is_some_and(|&Reverse(end)| end < transfer.first_ns) {
            ends.pop();
        }
        ends.push(Reverse(transfer.last_ns));
        if ends.len() >= slots {
            return Some(transfer.first_ns);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Node;

    #[test]
    fn transfers_from_before_the_death_do_not_refill_the_slots() {
        let (from, to) = (Node::Worker(0), Node::Worker(1));
        let transfers = [(1, 30), (2, 9), (11, 12), (13, 20), (15, 18)]
            .map(|(first_ns, last_ns)| Transfer { from, to, first_ns, last_ns, bytes: 1 });
        assert_eq!(first_full(&transfers, 10, 2), Some(15));
        assert_eq!(first_full(&transfers, 10, 3), None);
    }
}
