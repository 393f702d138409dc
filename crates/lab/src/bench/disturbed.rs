//! The nightly job with a machine lost or sick, beside the same job undisturbed.
//!
//! Victims are found at the meter, or in the job's trace if they have gathered too little to stand
//! out there. A fault that would come after the commit fails the benchmark.

use super::nightly::Nightly;
use super::trial::{Outcome, Trial, Watch};
use super::{Figures, Options};
use crate::{Fault, Node, Shape, Transfer};
use anyhow::Result;
use serde_json::json;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

/// The share of the undisturbed run's time after which two machines fall sick.
const SICK_AFTER: f64 = 0.2;
const SICK_LINK_DIVISOR: u64 = 10;
const SICK_SYNC: Duration = Duration::from_secs(30);

/// Who is destroyed.
#[derive(Clone, Copy)]
pub enum Victims {
    /// A fast reducer.
    Reducer,
    /// Its whole rack.
    Rack,
}

/// A fast reducer is destroyed when half of the shuffle is done.
pub fn nightly_loss(options: &Options, scratch: &Path) -> Result<Figures> {
    let nightly = Nightly::new(options, scratch)?;
    let (shuffle_bytes, undisturbed_s) = match options.sends {
        Some(bytes) => (bytes, options.undisturbed.map(|time| time.as_secs_f64())),
        None => {
            let outcome = nightly.rehearse()?;
            let output_bytes = outcome.job.status.report.output_bytes;
            (outcome.sent_bytes().saturating_sub(output_bytes), Some(outcome.time_s()))
        }
    };
    let trial = nightly.prepare("timed")?;
    let (outcome, loss) = nightly.time(&trial, |watch| {
        let is_half_done = || Ok(trial.lab.carried_bytes()? >= shuffle_bytes / 2);
        watch.until("half of the shuffle", is_half_done)?;
        destroy(&trial, watch, Victims::Reducer)
    })?;
    Ok(nightly.judge(&trial, &outcome)?.with(loss).with(json!({
        "undisturbed_s": undisturbed_s,
        "wall_over_nightly": undisturbed_s.map(|it| outcome.time_s() / it),
    })))
}

/// Some workers are destroyed when this share of the input is mapped.
pub fn congested_loss(
    options: &Options,
    scratch: &Path,
    share: f64,
    victims: Victims,
) -> Result<Figures> {
    let nightly = Nightly::new(options, scratch)?;
    let undisturbed_s = undisturbed_s(options, &nightly)?;
    let trial = nightly.prepare("timed")?;
    let (outcome, loss) = nightly.time(&trial, |watch| {
        let is_mostly_mapped = || Ok(mapped_share(&trial, watch)? >= share);
        watch.until("most of the input was mapped", is_mostly_mapped)?;
        destroy(&trial, watch, victims)
    })?;
    Ok(nightly.judge(&trial, &outcome)?.with(loss).with(comparison(&outcome, undisturbed_s)))
}

/// One fast reducer gets a slow link and another slow syncs, and both stay that way.
pub fn congested_sick(options: &Options, scratch: &Path) -> Result<Figures> {
    let nightly = Nightly::new(options, scratch)?;
    let undisturbed_s = undisturbed_s(options, &nightly)?;
    let trial = nightly.prepare("timed")?;
    let (outcome, sickness) = nightly.time(&trial, |watch| {
        watch.until("its machines fell sick", || {
            Ok(watch.elapsed_s() >= SICK_AFTER * undisturbed_s)
        })?;
        let [slow_link, slow_sync] = await_reducers(&trial, watch)?;
        let rate = nightly.shape.port_rate_of(slow_link) / SICK_LINK_DIVISOR;
        trial.lab.fault(Fault::SlowLink(slow_link, Some(rate)))?;
        trial.lab.fault(Fault::SlowSync(slow_sync, SICK_SYNC))?;
        let sick_at_s = watch.elapsed_s();
        watch.until("its machines fell sick", || Ok(true))?;
        Ok(json!({ "slow_link": slow_link, "slow_sync": slow_sync, "sick_at_s": sick_at_s }))
    })?;
    Ok(nightly.judge(&trial, &outcome)?.with(sickness).with(comparison(&outcome, undisturbed_s)))
}

fn undisturbed_s(options: &Options, nightly: &Nightly) -> Result<f64> {
    match options.undisturbed {
        Some(time) => Ok(time.as_secs_f64()),
        None => Ok(nightly.rehearse()?.time_s()),
    }
}

fn comparison(outcome: &Outcome, undisturbed_s: f64) -> serde_json::Value {
    json!({
        "undisturbed_s": undisturbed_s,
        "wall_over_undisturbed": outcome.time_s() / undisturbed_s,
    })
}

fn mapped_share(trial: &Trial, watch: &Watch) -> Result<f64> {
    let report = trial.client().status(watch.job)?.report;
    Ok(report.mapped_bytes as f64 / report.input_bytes.max(1) as f64)
}

fn destroy(trial: &Trial, watch: &Watch, victims: Victims) -> Result<serde_json::Value> {
    let [victim] = await_reducers(trial, watch)?;
    let (mapped, lost_at_s) = (mapped_share(trial, watch)?, watch.elapsed_s());
    let shape = trial.lab.shape();
    let is_hit = |node: &Node| match victims {
        Victims::Reducer => *node == victim,
        Victims::Rack => shape.rack_number(*node) == shape.rack_number(victim),
    };
    let hit = Vec::from_iter(shape.worker_nodes().filter(is_hit));
    // Wiping takes time, and they are to die together.
    for fault in [Fault::Kill, Fault::Destroy] {
        hit.iter().try_for_each(|node| trial.lab.fault(fault(*node)).map(drop))?;
    }
    watch.until("its reducer was lost", || Ok(true))?;
    Ok(
        json!({ "lost": victim, "lost_workers": hit.len(), "lost_at_s": lost_at_s, "lost_at_mapped": mapped }),
    )
}

/// Waits until so many reducers are known, and returns the fastest. Where the meter cannot tell
/// yet, the job's trace is asked.
fn await_reducers<const N: usize>(trial: &Trial, watch: &Watch) -> Result<[Node; N]> {
    let mut found = Vec::new();
    watch.until("its reducers were known", || {
        found = reducers(trial.lab.shape(), &trial.lab.transfers()?);
        if found.len() < N {
            found = trial.client().reducers(watch.job)?;
            found.sort_by_key(|&node| Reverse(trial.lab.shape().machine(node).read_rate));
        }
        Ok(found.len() >= N)
    })?;
    Ok(std::array::from_fn(|place| found[place]))
}

/// Workers that are surely reducers, the fastest first.
///
/// Packets do not say what they are for, but in any design a reducer gathers much data from many
/// senders. A worker that gets a broadcast gathers little, and one that reads remote input or takes
/// a copy of some output gets most of it from one sender, whose bytes are therefore left out.
fn reducers(shape: &Shape, transfers: &[Transfer]) -> Vec<Node> {
    let mut received = BTreeMap::<Node, BTreeMap<Node, u64>>::new();
    for transfer in transfers.iter().filter(|transfer| matches!(transfer.to, Node::Worker(_))) {
        *received.entry(transfer.to).or_default().entry(transfer.from).or_default() +=
            transfer.bytes;
    }
    let gathered = |(&node, from): (&Node, &BTreeMap<Node, u64>)| {
        (node, from.values().sum::<u64>() - from.values().max().unwrap_or(&0))
    };
    let mut ranked: Vec<_> = received.iter().map(gathered).collect();
    ranked.sort_by_key(|&(_, bytes)| Reverse(bytes));
    let most = ranked.first().map_or(0, |&(_, bytes)| bytes);
    let mut reducers: Vec<_> =
        ranked.iter().filter(|(_, bytes)| 4 * bytes > most).map(|&(node, _)| node).collect();
    reducers.sort_by_key(|&node| Reverse(shape.machine(node).read_rate));
    reducers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn broadcasts_and_remote_reads_do_not_make_a_reducer() {
        let mut shape = Shape::new(8, 2, 1000);
        (1..).zip(&mut shape.workers).for_each(|(speed, worker)| worker.read_rate = Some(speed));
        let transfer = |from, to, bytes| {
            let (from, to) = (Node::Worker(from), Node::Worker(to));
            Transfer { from, to, first_ns: 0, last_ns: 0, bytes }
        };
        let mut transfers = vec![transfer(0, 7, 1_000_000)];
        for from in 0..4 {
            transfers.extend([(4, 900), (5, 600), (6, 50)].map(|it| transfer(from, it.0, it.1)));
        }
        assert_eq!(reducers(&shape, &transfers), [5, 4].map(Node::Worker));
        assert_eq!(reducers(&shape, &transfers[..1]), []);
    }
}
