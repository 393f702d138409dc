//! Ports of different rates and racks with uplinks in randomized runs, and the check of P4 on every link.
//!
//! The check knows only the machines and the settings. It shares no code with the slot table.

use crate::client::Client;
use crate::world::{Node, OPERATOR, World};
use rand::Rng;
use rand::seq::IndexedRandom;
use sluice_protocol::{Request, Setting, Time, TransferId};

/// A transfer that has bytes in the network.
#[derive(Debug)]
pub(crate) struct Crossing {
    id: TransferId,
    /// Its sender and its receiver.
    ends: [usize; 2],
    /// The racks behind whose uplinks they were when the bytes set out.
    uplinks: [Option<String>; 2],
    /// The rate of its slower port.
    weight: u64,
    is_in_the_core: bool,
    until: Time,
}

impl World {
    /// Gives the machines ports of several rates, some of which change at a restart. In most runs they
    /// are also put in racks with uplinks, whose slots an operator lowers and raises again, and between
    /// which some machines move.
    pub fn add_links(&mut self, workers: usize) {
        let has_uplinks = self.rng.random_bool(0.7);
        if has_uplinks {
            let slots = self.rng.random_range(1..4);
            self.settings.uplink_slots = Some(slots);
            self.depose(crate::consensus::LeaderFault::Killed, Default::default());
            self.add_named_racks(workers);
            for _ in 0..self.rng.random_range(0..4) {
                let (worker, delay) =
                    (self.rng.random_range(0..workers), self.between(3000, 30_000));
                self.after(delay, move |world| world.change_rack(worker));
            }
            for _ in 0..self.rng.random_range(0..3) {
                let fewer = Some(self.rng.random_range(0..=slots)).filter(|slots| *slots > 0);
                let mut client =
                    Client::new([Request::Configure(Setting::UplinkSlots(None, fewer))]);
                client.gives_up = true;
                let node = self.add(Node::client(OPERATOR, "console", client));
                let delay = self.between(0, 40_000);
                self.after(delay, move |world| world.start(node));
            }
        }
        if has_uplinks && self.rng.random_bool(0.3) {
            return;
        }
        (0..workers).for_each(|worker| _ = self.change_port(worker));
        for _ in 0..self.rng.random_range(0..4) {
            let (worker, delay) = (self.rng.random_range(0..workers), self.between(5000, 40_000));
            self.after(delay, move |world| {
                let outage = world.between(50, 2000);
                world.change_port(worker).into_iter().for_each(|node| world.restart(node, outage));
                world.marks.note("a port's rate changed");
            });
        }
    }

    /// Gives a worker's machine a random rate, and returns all workers on it.
    fn change_port(&mut self, worker: usize) -> Vec<usize> {
        let share = *[0.1, 0.3, 0.5, 1.0, 1.0, 2.0].choose(&mut self.rng).expect("there are some");
        let rate = (self.settings.port_rate as f64 * share) as u64;
        // A port that is faster than the whole core would be refused.
        let slots = if self.has_edge_cases { 1 } else { self.settings.slots.into() };
        let rate = rate.min(slots * self.settings.port_rate);
        let neighbours = self.on_machine_of(worker);
        neighbours.iter().for_each(|node| self.worker(*node).port_rate = Some(rate));
        neighbours
    }

    /// Restarts a worker's machine in a random rack.
    fn change_rack(&mut self, worker: usize) {
        let (outage, rack) = (self.between(50, 2000), self.rng.random_range(0..3));
        for node in self.on_machine_of(worker) {
            self.restart(node, outage);
            self.worker(node).rack = Some(format!("r{rack}"));
        }
        self.marks.note("a machine changed its rack");
    }

    fn on_machine_of(&self, worker: usize) -> Vec<usize> {
        let is_there = |node: &usize| self.nodes[*node].machine == self.nodes[worker].machine;
        (0..self.nodes.len()).filter(is_there).collect()
    }

    /// What a node's port carries while it is sound.
    pub fn port_rate(&self, node: usize) -> u64 {
        let stated = self.nodes[node].worker.as_ref().and_then(|worker| worker.port_rate);
        stated.unwrap_or(self.settings.port_rate)
    }

    fn uplink_of(&self, node: usize) -> Option<&String> {
        self.settings.uplink_slots.and(self.nodes[node].worker.as_ref()?.rack.as_ref())
    }

    /// A transfer has no bytes in the network any more.
    pub fn end_crossing(&mut self, id: TransferId) {
        self.checker.crossing.retain(|other| other.id != id);
    }

    /// P4: a transfer has bytes in the network from now until `until`.
    pub fn check_crossing(&mut self, id: TransferId, from: usize, to: usize, until: Time) {
        self.checker.crossing.retain(|other| other.id != id && other.until > self.now);
        let (ends, weight) = ([from, to], self.port_rate(from).min(self.port_rate(to)));
        let is_in_the_core =
            self.uplink_of(from).is_none_or(|rack| self.uplink_of(to) != Some(rack));
        // Returns how many others are on the link. One that outweighs a link may have it to itself.
        let check = |link: &str, capacity: u64, is_on_it: &dyn Fn(&Crossing) -> bool| {
            let others =
                Vec::from_iter(self.checker.crossing.iter().filter(|other| is_on_it(other)));
            assert!(
                others.iter().map(|other| other.weight).sum::<u64>()
                    <= capacity.saturating_sub(weight),
                "P4: transfer {id} of {weight} overfills {link} of {capacity}, which has {others:?}"
            );
            others.len()
        };
        let (slot, mut on_ports, mut in_core) = (self.settings.port_rate, 0, 0);
        for (side, node) in ends.into_iter().enumerate() {
            let is_near =
                |other: &Crossing| self.nodes[other.ends[side]].machine == self.nodes[node].machine;
            on_ports += check("a port", self.port_rate(node), &is_near);
            if let Some((rack, slots)) = self.uplink_of(node).zip(self.settings.uplink_slots)
                && is_in_the_core
            {
                check("an uplink", slot * u64::from(slots), &|other| {
                    other.is_in_the_core && other.uplinks[side].as_ref() == Some(rack)
                });
            }
        }
        if is_in_the_core {
            let capacity = slot * u64::from(self.settings.slots);
            in_core = 1 + check("the core", capacity, &|other| other.is_in_the_core);
        }
        let uplinks = ends.map(|node| self.uplink_of(node).cloned());
        self.checker.crossing.push(Crossing { id, ends, uplinks, weight, is_in_the_core, until });
        self.checker.peak = self.checker.peak.max(in_core);
        for (is_so, mark) in [
            (on_ports > 0, "transfers shared a port"),
            (in_core > self.settings.slots as usize, "transfers shared a slot"),
            (!is_in_the_core, "a transfer stayed in its rack"),
        ] {
            if is_so {
                self.marks.note(mark);
            }
        }
    }
}
