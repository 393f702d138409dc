//! Finds how many transfers the switch carries, by filling it.
//!
//! The ports are [measured](super::port_probe) first, and the fastest take part.
//! One transfer, then two, four and so on, carry filler from worker to worker until they slow each
//! other down. The switch's count is the most that they carried together, over what one port
//! carries. They wait for slots like any others, so a probe never exceeds the configured count, and
//! cannot see beyond it.

use super::port_probe::PortProbe;
use crate::cluster::{Cluster, RequestId};
use crate::tuning::*;
use sluice_protocol::*;
use sluice_slots::{NodeId, Outcome};
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) struct Probe {
    /// One worker of each machine.
    workers: Vec<NodeId>,
    ports: PortProbe,
    /// The senders whose transfers have arrived, until `ports` is told.
    arrived: Vec<NodeId>,
    /// Once the ports are measured: the senders and receivers that can all cross the core at once.
    pairs: Option<Vec<[NodeId; 2]>>,
    transfer_bytes: u64,
    repeats: u32,
    /// The present step's transfers, by sender.
    traces: BTreeMap<NodeId, Trace>,
    under_way: usize,
    steps: Vec<ProbeStep>,
}

impl Probe {
    pub fn new(cluster: &Cluster) -> Result<Probe, Refusal> {
        let by_port: BTreeMap<_, _> = cluster
            .workers()
            .schedulable(cluster.now())
            .map(|(id, worker)| (worker.port, id))
            .collect();
        if by_port.len() < 2 {
            let reason = "a probe needs workers on two machines or more; `sluice nodes` shows them";
            let may_come = !cluster.is_settled() || cluster.coming() > 0;
            return Err(if may_come {
                Refusal::unavailable(reason, SESSION_TIMEOUT)
            } else {
                Refusal::conflict(reason)
            });
        }
        let mut workers = Vec::from_iter(by_port.into_values());
        workers.sort_by_key(|worker| &cluster.workers()[*worker].rack);
        Ok(Probe {
            ports: PortProbe::new(&workers),
            arrived: Vec::new(),
            pairs: None,
            workers,
            transfer_bytes: cluster.topology().full_rate().saturating_mul(PROBE_STEP.as_secs()),
            repeats: 0,
            traces: BTreeMap::new(),
            under_way: 0,
            steps: Vec::new(),
        })
    }

    pub fn moved(&mut self, sender: NodeId, outcome: &Outcome) -> Result<(), Refusal> {
        match self.pairs {
            Some(_) => self.under_way -= 1,
            None => self.arrived.push(sender),
        }
        if *outcome == Outcome::Stored {
            Ok(())
        } else {
            Err(disturbed("a worker was lost or cut off"))
        }
    }

    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
    ) -> Result<Option<ProbeResult>, Refusal> {
        if cluster.meta().jobs.values().any(|job| job.end.is_none())
            || cluster.table().serves_other_than(request_id.flow())
        {
            return Err(disturbed("there are jobs or transfers under way"));
        }
        if self.workers.iter().any(|worker| !cluster.workers()[*worker].up) {
            return Err(disturbed("a worker was lost"));
        }
        if self.pairs.is_none() {
            self.arrived.drain(..).for_each(|sender| self.ports.arrived(cluster.now(), sender));
            if self.ports.advance(cluster, request_id.flow()) {
                self.pairs = Some(self.crossing_pairs(cluster));
            }
        }
        let Some(pairs) = self.pairs.clone() else { return Ok(None) };
        for (sender, time, bytes) in cluster.table().progress(request_id.flow()) {
            self.traces.entry(sender).or_default().note(time, bytes);
        }
        if self.under_way > 0 {
            return Ok(None);
        }
        if !self.traces.is_empty() {
            self.measure()?;
        }
        let transfers = match self.steps.last() {
            None if pairs.is_empty() => return Ok(Some(self.findings(cluster))),
            None => 1,
            Some(last) => {
                let findings = self.findings(cluster);
                let share =
                    last.rate as f64 / findings.port_rate as f64 / f64::from(last.transfers);
                if share < FULL_SWITCH_SHARE || last.transfers as usize == pairs.len() {
                    return Ok(Some(findings));
                }
                pairs.len().min(last.transfers as usize * 2)
            }
        };
        for &[from, to] in &pairs[..transfers] {
            let filler = Item::Filler { bytes: self.transfer_bytes };
            cluster.want(request_id.flow(), Purpose::Probe, from, to, filler);
            self.traces.insert(from, Trace::default());
        }
        self.under_way = transfers;
        Ok(None)
    }

    /// As many pairs of the fastest ports as the links have room for, each of which crosses the core. No
    /// machine both sends and receives until there are too few for that.
    fn crossing_pairs(&self, cluster: &Cluster) -> Vec<[NodeId; 2]> {
        let (topology, fastest) = (cluster.topology(), self.ports.fastest());
        let workers =
            Vec::from_iter(self.workers.iter().copied().filter(|id| fastest.contains(id)));
        let (mut loads, port) = (BTreeMap::new(), |worker: NodeId| cluster.workers()[worker].port);
        let mut book = |from, to| {
            let (rate, links) = (topology.rate(from, to), || topology.route(from, to));
            let has_room = |link| loads.get(&link).unwrap_or(&0) + rate <= topology.capacity(link);
            let suits = from != to && !topology.is_local(from, to) && links().all(has_room);
            links().filter(|_| suits).for_each(|link| *loads.entry(link).or_default() += rate);
            suits
        };
        let pair = |(place, &from): (usize, &NodeId)| {
            let mut others =
                workers.iter().cycle().skip(place + workers.len() / 2).take(workers.len());
            Some([from, *others.find(|to| book(port(from), port(**to)))?])
        };
        workers.iter().enumerate().filter_map(pair).collect()
    }

    fn measure(&mut self) -> Result<(), Refusal> {
        let traces = Vec::from_iter(std::mem::take(&mut self.traces).into_values());
        match joint_rate(&traces) {
            Some(rate) => {
                self.steps.push(ProbeStep { transfers: traces.len() as u32, rate: rate as u64 })
            }
            None if self.repeats == MAX_PROBE_REPEATS => {
                return Err(Refusal::failed(
                    "the transfers end too soon to be measured; is --port-rate too low?",
                ));
            }
            None => {
                self.repeats += 1;
                self.transfer_bytes = self.transfer_bytes.saturating_mul(2);
            }
        }
        Ok(())
    }

    fn findings(&self, cluster: &Cluster) -> ProbeResult {
        let best = |of: fn(&ProbeStep) -> u64| self.steps.iter().map(of).max().unwrap_or(0).max(1);
        let ports = self.ports.findings(cluster);
        let port_rate = match self.steps.is_empty() {
            true => ports.iter().map(|port| port.rate).fold(1, u64::max),
            false => best(|step| step.rate / u64::from(step.transfers)),
        };
        let carried = (best(|step| step.rate) as f64 / port_rate as f64).round() as u32;
        let filled = self.steps.iter().any(|step| step.transfers > carried);
        // Between ports whose rates are stated, a transfer is not one slot.
        let (topology, first) = (cluster.topology(), self.pairs.iter().flatten().next());
        let ends = first.map(|pair| pair.map(|worker| cluster.workers()[worker].port));
        let weight = ends.map_or(0, |[from, to]| topology.rate(from, to)) as f64
            / topology.full_rate() as f64;
        ProbeResult {
            ports,
            steps: self.steps.clone(),
            port_rate,
            slots: ((f64::from(carried) * weight) as u32).max(first.is_some().into()),
            filled,
            configured_slots: cluster.topology().slots(),
            configured_port_rate: cluster.topology().full_rate(),
        }
    }
}

fn disturbed(why: &str) -> Refusal {
    let reason = format!("a probe needs an idle cluster, and {why}");
    Refusal::unavailable(reason, Duration::from_secs(60))
}

/// The bytes that one receiver had got, by the times at which it said so.
#[derive(Default)]
struct Trace {
    points: Vec<(Time, u64)>,
    reported_bytes: u64,
}

impl Trace {
    fn note(&mut self, time: Time, bytes: u64) {
        let (last, total) = self.points.last().copied().unwrap_or_default();
        if bytes > 0 && time > last {
            // A transfer that broke starts again from nothing.
            self.points
                .push((time, total + bytes.checked_sub(self.reported_bytes).unwrap_or(bytes)));
            self.reported_bytes = bytes;
        }
    }

    fn bytes_at(&self, time: Time) -> Option<f64> {
        let &[(before, from), (after, to)] =
            self.points.windows(2).find(|pair| time <= pair[1].0)?
        else {
            return None;
        };
        Some(from as f64 + (to - from) as f64 * (time - before).div_duration_f64(after - before))
    }
}

/// What the transfers carried in a second while all of them ran, if that was for long enough. Bytes
/// over the time of the whole step would count its tail, in which the last few cannot fill the
/// switch.
fn joint_rate(traces: &[Trace]) -> Option<f64> {
    let spans = traces
        .iter()
        .map(|trace| Some((trace.points.first()?.0 + PROBE_WARM_UP, trace.points.last()?.0)));
    let (from, to) = spans.reduce(|a, b| Some((a?.0.max(b?.0), a?.1.min(b?.1))))??;
    if to < from + MIN_PROBE_WINDOW {
        return None;
    }
    let gains = traces.iter().map(|trace| Some(trace.bytes_at(to)? - trace.bytes_at(from)?));
    Some(gains.sum::<Option<f64>>()? / (to - from).as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A report every 200 ms from `start_ms` on, of each of these counts.
    fn trace(start_ms: u64, reports: impl Iterator<Item = u64>) -> Trace {
        let mut trace = Trace::default();
        for (index, bytes) in (0..).zip(reports) {
            trace.note(Time(0) + Duration::from_millis(start_ms + 200 * index), bytes);
        }
        trace
    }

    #[test]
    fn only_the_time_side_by_side_counts() {
        let steady = trace(100, (1..=20).map(|index| index * 200));
        let faster_when_alone =
            trace(170, (1..=40).map(|index| index * 100 + index.max(20) * 900 - 18_000));
        assert_eq!(joint_rate(&[steady, faster_when_alone]).map(f64::round), Some(1500.0));
    }

    #[test]
    fn a_transfer_that_starts_again_keeps_what_it_carried() {
        let broken = trace(100, (1..=10).chain(1..=10).map(|index| index * 200));
        assert_eq!(joint_rate(&[broken]).map(f64::round), Some(1000.0));
    }

    #[test]
    fn transfers_that_hardly_overlap_give_no_rate() {
        let at = |start_ms| trace(start_ms, (1..=20).map(|index| index * 200));
        assert_eq!(joint_rate(&[at(100), at(3000)]), None);
        assert_eq!(joint_rate(&[at(100), Trace::default()]), None);
    }
}
