//! What the network carries when all machines exchange data, for those who plan a job or a store.
//!
//! The model is that each machine in service sends the same amount, evenly to all of them. A rack with a
//! part `p` of the machines then has `p(1 - p)` of all bytes on its uplink each way, and `p²` of them never
//! reach the core. A wrong answer here costs time, and never exceeds a link.

use crate::ports::PortSet;
use crate::tuning::SPARE_INTAKE;
use crate::{Link, Port, Rack, Topology};
use sluice_plan::Switch;
use std::collections::BTreeMap;

/// The machines that are in service, summed up.
#[derive(Clone, Debug, Default)]
pub(crate) struct Census {
    ports: PortSet,
    /// Those that are slower than the fastest.
    pub slow: PortSet,
    /// How many are behind each uplink.
    behind: BTreeMap<Rack, u32>,
    /// How many have each rate.
    rates: BTreeMap<u64, u32>,
}

impl Census {
    pub fn of(topology: &Topology, ports: PortSet) -> Census {
        let behind = tally(ports.iter().filter_map(|port| topology.uplink_of(port)));
        let rates = tally(ports.iter().map(|port| topology.port_rate(port)));
        let mut slow = PortSet::default();
        for port in ports.iter() {
            slow.set(port, rates.keys().next_back() > Some(&topology.port_rate(port)));
        }
        Census { ports, slow, behind, rates }
    }

    pub fn into_ports(self) -> PortSet {
        self.ports
    }

    fn part_in(&self, rack: Rack) -> f64 {
        self.behind.get(&rack).map_or(0.0, |count| f64::from(*count) / self.ports.len() as f64)
    }
}

fn tally<T: Ord>(things: impl Iterator<Item = T>) -> BTreeMap<T, u32> {
    let mut counts = BTreeMap::new();
    things.for_each(|thing| *counts.entry(thing).or_default() += 1);
    counts
}

impl Topology {
    /// Whether the ports of the machines in service differ.
    pub fn has_mixed_rates(&self) -> bool {
        self.census.rates.len() > 1
    }

    /// Whether a port is slower than the fastest of those.
    pub fn is_slow(&self, port: Port) -> bool {
        self.census.slow.contains(port)
    }

    /// The most that any transfer weighs.
    pub(crate) fn highest_rate(&self) -> u64 {
        self.census.rates.keys().copied().fold(self.full_rate(), u64::max)
    }

    /// The trunk that an exchange fills first, and the bytes a second of the whole exchange by then.
    pub fn narrowest_trunk(&self) -> (Link, f64) {
        let parts = self.census.behind.keys().map(|rack| (*rack, self.census.part_in(*rack)));
        let local: f64 = parts.clone().map(|(_, part)| part * part).sum();
        let limit = |link, share: f64| (link, self.capacity(link) as f64 / share);
        let uplinks = parts.map(|(rack, part)| limit(Link::Up(rack), part * (1.0 - part)));
        let narrower =
            |one: (Link, f64), other: (Link, f64)| if other.1 < one.1 { other } else { one };
        uplinks.fold(limit(Link::Core, 1.0 - local), narrower)
    }

    /// The bytes a second of an exchange that fills that trunk, or else all ports.
    fn throughput(&self) -> f64 {
        let ports = self.census.rates.iter().map(|(rate, count)| *rate as f64 * f64::from(*count));
        // Machines that have never joined may be about to.
        self.narrowest_trunk().1.min(ports.sum::<f64>().max(self.capacity(Link::Core) as f64))
    }

    /// The one switch with equal ports that is most like this network, for the planner's arithmetic.
    pub fn switch(&self) -> Switch {
        if self.is_uniform() {
            return Switch { slots: self.slots(), port_rate: self.full_rate() as f64 };
        }
        let port_rate = self.least_useful_of(&self.census.rates, u32::MAX) as f64;
        let most = self.slots().max(self.census.ports.len() as u32);
        Switch { slots: ((self.throughput() / port_rate).round() as u32).clamp(1, most), port_rate }
    }

    /// If up to `wanted` ports of these rates are to receive equal shares: the rate below which a port would
    /// hold the exchange up, so that it is better left out.
    pub fn least_useful_rate(&self, rates: &[u64], wanted: u32) -> u64 {
        self.least_useful_of(&tally(rates.iter().copied()), wanted)
    }

    fn least_useful_of(&self, rates: &BTreeMap<u64, u32>, wanted: u32) -> u64 {
        let (mut ports, mut best) = (0, (0.0, self.full_rate()));
        let ample = SPARE_INTAKE * self.throughput();
        for (&rate, count) in rates.iter().rev() {
            ports = wanted.min(ports + count);
            let intake = (rate as f64 * f64::from(ports)).min(ample);
            if intake >= best.0 {
                best = (intake, rate);
            }
        }
        best.1
    }

    /// The largest part of an exchange that a rack can receive without holding it up.
    pub fn intake_of_rack(&self, rack: Rack) -> f64 {
        let from_outside = self.throughput() * (1.0 - self.census.part_in(rack));
        (self.capacity(Link::Down(rack)) as f64 / from_outside).min(1.0)
    }

    /// The same for one machine, if its neighbours receive as much. Nothing limits it unless something
    /// is stated.
    pub fn intake_of_port(&self, port: Port) -> f64 {
        let by_port = match self.is_slow(port) {
            true => self.port_rate(port) as f64 / (SPARE_INTAKE * self.throughput()),
            false => 1.0,
        };
        let neighbours =
            |rack| self.census.behind.get(&rack).map_or(1.0, |count| f64::from(*count));
        let by_uplink =
            self.uplink_of(port).map(|rack| self.intake_of_rack(rack) / neighbours(rack));
        by_port.min(by_uplink.unwrap_or(1.0))
    }
}
