//! Finds what each machine's port carries.
//!
//! A transfer shows only the slower of its two ports. So every machine is tried with two others, and those
//! that were not among the fastest are then tried with one that was. Few transfers run at once, so that
//! neither the core nor an uplink slows them. A port that is faster than all others cannot be told from the
//! next.

use crate::cluster::Cluster;
use crate::tuning::{FAST_PORT_SHARE, MACHINES_PER_PORT_TRIAL, PORT_TRIAL, PORT_TRIAL_GROWTH};
use sluice_protocol::{Item, ProbedPort, Purpose, Time};
use sluice_slots::{Flow, NodeId};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct PortProbe {
    /// One worker of each machine, and the best rate of any of its transfers.
    rates: BTreeMap<NodeId, u64>,
    waiting: Vec<Trial>,
    running: Vec<Trial>,
    has_retried_the_slow: bool,
}

#[derive(Clone, Copy)]
struct Trial {
    ends: [NodeId; 2],
    /// Unknown until a first, short transfer has been asked for.
    bytes: Option<u64>,
    began: Time,
}

impl Trial {
    fn between(ends: [NodeId; 2]) -> Trial {
        Trial { ends, bytes: None, began: Time(0) }
    }
}

impl PortProbe {
    pub fn new(workers: &[NodeId]) -> PortProbe {
        // Neighbours, and then those two apart, in case the kinds of machine alternate.
        let pairs = [1, 2].into_iter().flat_map(|apart| {
            let firsts = (0..workers.len()).filter(move |first| first / apart % 2 == 0);
            firsts.filter_map(move |first| Some([workers[first], *workers.get(first + apart)?]))
        });
        PortProbe {
            rates: workers.iter().map(|worker| (*worker, 0)).collect(),
            waiting: pairs.map(Trial::between).collect(),
            running: Vec::new(),
            has_retried_the_slow: false,
        }
    }

    /// Takes in that a sender's transfer has arrived. One that was too short to tell is repeated with
    /// more bytes.
    pub fn arrived(&mut self, now: Time, sender: NodeId) {
        for trial in self.running.extract_if(.., |trial| trial.ends[0] == sender) {
            let (bytes, took) = (trial.bytes.unwrap_or(0) as f64, now - trial.began);
            if took < PORT_TRIAL * 2 / 3 {
                let growth = PORT_TRIAL.div_duration_f64(took).min(PORT_TRIAL_GROWTH);
                self.waiting
                    .insert(0, Trial { bytes: Some((bytes * growth).ceil() as u64), ..trial });
                continue;
            }
            for end in trial.ends {
                self.rates
                    .entry(end)
                    .and_modify(|best| *best = (*best).max((bytes / took.as_secs_f64()) as u64));
            }
        }
    }

    /// Begins the transfers that are due, and returns whether all are done. All workers must be up.
    pub fn advance(&mut self, cluster: &mut Cluster, flow: Flow) -> bool {
        for (sender, granted, _) in cluster.table().progress(flow).filter(|(.., bytes)| *bytes == 0)
        {
            let trials = self.running.iter_mut().filter(|trial| trial.ends[0] == sender);
            trials.for_each(|trial| trial.began = granted);
        }
        let is_idle = |probe: &PortProbe| probe.waiting.is_empty() && probe.running.is_empty();
        if is_idle(self) && !std::mem::replace(&mut self.has_retried_the_slow, true) {
            let fast = self.fastest();
            let slow = self.rates.keys().filter(|worker| !fast.contains(worker));
            self.waiting.extend(
                slow.zip(fast.iter().cycle()).map(|(slow, fast)| Trial::between([*slow, *fast])),
            );
        }
        while self.running.len() < self.rates.len().div_ceil(MACHINES_PER_PORT_TRIAL) {
            let is_busy = |end: &NodeId| self.running.iter().any(|trial| trial.ends.contains(end));
            let next = self.waiting.iter().position(|trial| !trial.ends.iter().any(is_busy));
            let Some(Trial { ends: ends @ [from, to], bytes, .. }) =
                next.map(|next| self.waiting.remove(next))
            else {
                break;
            };
            let rate =
                cluster.topology().rate(cluster.workers()[from].port, cluster.workers()[to].port);
            let first_bytes = (rate as f64 * PORT_TRIAL.as_secs_f64() / PORT_TRIAL_GROWTH).ceil();
            let bytes = bytes.unwrap_or(first_bytes as u64);
            cluster.want(flow, Purpose::Probe, from, to, Item::Filler { bytes });
            self.running.push(Trial { ends, bytes: Some(bytes), began: cluster.now() });
        }
        is_idle(self)
    }

    /// The workers whose ports are about as fast as any. They are two at least.
    pub fn fastest(&self) -> BTreeSet<NodeId> {
        let least = self.rates.values().max().map_or(0.0, |best| *best as f64 * FAST_PORT_SHARE);
        self.rates
            .iter()
            .filter(|(_, rate)| **rate as f64 >= least)
            .map(|(worker, _)| *worker)
            .collect()
    }

    pub fn findings(&self, cluster: &Cluster) -> Vec<ProbedPort> {
        let finding = |(worker, rate): (&NodeId, &u64)| ProbedPort {
            machine: cluster.workers()[*worker].machine.clone(),
            rate: *rate,
            stated_rate: cluster.topology().stated_rate(cluster.workers()[*worker].port),
        };
        self.rates.iter().map(finding).collect()
    }
}
