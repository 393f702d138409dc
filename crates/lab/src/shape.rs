//! What a lab is made of.

use crate::{CONTROL_PORT, DATA_PORT, Node, WEB_PORT};
use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use std::net::Ipv4Addr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

/// The most nodes of one kind. The supervisor holds a file descriptor for each.
const MAX_NODES: usize = 4000;

/// VXLAN's own port.
pub const TRUNK_PORT: u16 = 4789;

/// One worker's hardware.
// The limits that are off by default are explained at --speeds, --cpu-shares and --port-rates in
// cli/up.rs, with their journal entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// How fast it reads input and blobs, in bytes a second. `None` is as fast as the host.
    pub read_rate: Option<u64>,
    /// The cores that it may use, such as 0.5. Needs a writable cgroup.
    pub cpu_share: Option<f64>,
    /// Its port's rate in bytes a second, if that is not the lab's.
    pub port_rate: Option<u64>,
    /// The worker's `--threads`.
    pub threads: usize,
    /// The worker's `--memory`, if not its default.
    pub memory_bytes: Option<u64>,
}

impl Default for Machine {
    fn default() -> Machine {
        Machine {
            read_rate: None,
            cpu_share: None,
            port_rate: None,
            threads: 1,
            memory_bytes: None,
        }
    }
}

/// A lab's nodes, its switch, and how the engine is run on them.
// What `Shape::new` leaves off is explained at the flags in cli/up.rs, with its journal entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    /// The workers, by number.
    pub workers: Vec<Machine>,
    /// How many racks they are in, if they are told of any.
    pub racks: Option<NonZeroUsize>,
    /// How many ports' worth each rack's uplink carries, each way. Without this, the racks have no
    /// switches of their own, and all of their traffic crosses the core.
    pub uplink_slots: Option<NonZeroU32>,
    /// Whether the engine is told of the uplinks, and of the ports that have another rate.
    pub states_links: bool,
    /// Whether they read their blobs at no cost, as a machine does that has just written them.
    pub caches_blobs: bool,
    /// How many schedulers there are.
    pub schedulers: usize,
    /// How many ports there are for clients.
    pub clients: usize,
    /// The core carries this many ports' worth.
    pub slots: u32,
    /// What a port carries each way, in bytes a second, headers included.
    pub port_rate: u64,
    /// The core's drop-tail queue, and each uplink's.
    pub core_buffer_bytes: u64,
    /// Each port's drop-tail queue.
    pub port_buffer_bytes: u64,
    /// TCP ports whose connections the meter counts as transfers.
    pub data_ports: Vec<RangeInclusive<u16>>,
    /// TCP ports whose traffic is counted and can be cut, but is never a transfer.
    pub control_ports: Vec<u16>,
    /// Whether that traffic shares the ports and the core with the data, or has a network of its
    /// own.
    pub shapes_control: bool,
    /// The time between two workers' starts. The schedulers are told it, and how many workers to
    /// expect.
    pub stagger: Duration,
    /// Whether nodes use TLS, or plain text.
    pub tls: bool,
    /// Without the engine the nodes are bare machines, for [`Lab::command`](crate::Lab::command).
    pub engine: bool,
    /// The `sluice` program, if not the one that was built with the lab.
    pub sluice: Option<PathBuf>,
    /// A program and its first arguments, to run in place of `sluice scheduler`.
    pub scheduler_program: Option<Vec<String>>,
    /// More flags for every scheduler. One that the lab would set, such as `--slots`, replaces the
    /// lab's.
    pub scheduler_flags: Vec<String>,
    /// More flags for every worker, likewise.
    pub worker_flags: Vec<String>,
    /// Leave the nodes' folders and logs behind when the lab ends.
    pub keep_files: bool,
    /// The addresses of all boxes, this one first, if the workers are to be spread over the others.
    pub boxes: Vec<Ipv4Addr>,
    /// The port between boxes: UDP for the nodes' packets, TCP for the supervisors.
    pub trunk_port: u16,
}

impl Shape {
    /// Like workers and three schedulers, with TLS and shallow buffers.
    pub fn new(workers: usize, slots: u32, port_rate: u64) -> Shape {
        Shape {
            workers: vec![Machine::default(); workers],
            racks: None,
            uplink_slots: None,
            states_links: true,
            caches_blobs: false,
            schedulers: 3,
            clients: 8,
            slots,
            port_rate,
            core_buffer_bytes: 96_000,
            port_buffer_bytes: 32_000,
            data_ports: vec![DATA_PORT..=DATA_PORT],
            control_ports: vec![CONTROL_PORT, WEB_PORT],
            shapes_control: false,
            stagger: Duration::ZERO,
            tls: true,
            engine: true,
            sluice: None,
            scheduler_program: None,
            scheduler_flags: Vec::new(),
            worker_flags: Vec::new(),
            keep_files: false,
            boxes: Vec::new(),
            trunk_port: TRUNK_PORT,
        }
    }

    /// The `sluice` program that the nodes run.
    pub fn sluice_program(&self) -> Result<PathBuf> {
        self.sluice.clone().map_or_else(|| crate::program("sluice"), Ok)
    }

    /// Every node: schedulers, workers, clients.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        self.scheduler_nodes().chain(self.worker_nodes()).chain((0..self.clients).map(Node::Client))
    }

    /// Every scheduler.
    pub fn scheduler_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.schedulers).map(Node::Scheduler)
    }

    /// Where the schedulers take sessions, as `--cluster` lists them.
    pub fn scheduler_addresses(&self) -> Vec<String> {
        self.scheduler_nodes().map(|node| format!("{}:{CONTROL_PORT}", node.address())).collect()
    }

    /// Every worker.
    pub fn worker_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.workers.len()).map(Node::Worker)
    }

    /// The name of a worker's rack. Worker `i` of `N` is in rack `i * racks / N`.
    pub fn rack_of(&self, node: Node) -> Option<String> {
        self.rack_number(node).map(|rack| format!("rack-{rack}"))
    }

    /// The number of that rack.
    pub fn rack_number(&self, node: Node) -> Option<usize> {
        let Node::Worker(number) = node else { return None };
        Some(number * self.racks?.get() / self.workers.len())
    }

    /// The number of the rack whose uplink lies between a node and the core, if any does.
    pub fn uplink_of(&self, node: Node) -> Option<usize> {
        self.uplink_slots.and(self.rack_number(node))
    }

    /// The numbers of the racks that have uplinks.
    pub fn uplinks(&self) -> std::ops::Range<usize> {
        0..self.uplink_slots.and(self.racks).map_or(0, usize::from)
    }

    /// What an uplink carries each way, in bytes a second.
    pub fn uplink_rate(&self) -> Option<u64> {
        Some(self.port_rate.saturating_mul(self.uplink_slots?.get().into()))
    }

    /// The workers in the rack of this name.
    pub fn workers_in(&self, rack: &str) -> Vec<Node> {
        self.worker_nodes().filter(|node| self.rack_of(*node).as_deref() == Some(rack)).collect()
    }

    /// What the core carries, in bytes a second.
    pub fn core_rate(&self) -> u64 {
        self.port_rate.saturating_mul(self.slots.into())
    }

    /// The TCP ports whose packets go round the shapers.
    pub fn unshaped_ports(&self) -> &[u16] {
        if self.shapes_control { &[] } else { &self.control_ports }
    }

    /// A node's hardware. Schedulers and clients have the default.
    pub fn machine(&self, node: Node) -> Machine {
        match node {
            Node::Worker(number) => self.workers.get(number).cloned().unwrap_or_default(),
            Node::Scheduler(_) | Node::Client(_) => Machine::default(),
        }
    }

    /// The rate of a node's port.
    pub fn port_rate_of(&self, node: Node) -> u64 {
        self.machine(node).port_rate.unwrap_or(self.port_rate)
    }

    /// The rate that a worker is told, if any.
    pub fn stated_rate(&self, node: Node) -> Option<u64> {
        let is_told = self.engine && self.states_links;
        Some(self.port_rate_of(node)).filter(|rate| is_told && *rate != self.port_rate)
    }

    /// The rate of the slower of two nodes' ports.
    pub fn rate_between(&self, from: Node, to: Node) -> u64 {
        self.port_rate_of(from).min(self.port_rate_of(to))
    }

    /// The place in `boxes` of a node's box. The first has the switch, the schedulers and the
    /// clients.
    pub fn box_of(&self, node: Node) -> usize {
        match node {
            Node::Worker(number) if self.boxes.len() > 1 => 1 + number % (self.boxes.len() - 1),
            _ => 0,
        }
    }

    pub(crate) fn check(&self) -> Result<()> {
        let most = self.workers.len().max(self.schedulers).max(self.clients);
        ensure!(most <= MAX_NODES, "a lab has at most {MAX_NODES} nodes of a kind");
        ensure!(self.clients > 0 && self.slots > 0, "a lab needs a client port and a slot");
        ensure!(self.nodes().count() >= 2, "a lab needs two nodes");
        let racks = self.racks.map_or(0, usize::from);
        ensure!(racks <= self.workers.len(), "a lab cannot have more racks than workers");
        if self.uplink_slots.is_some() {
            ensure!(racks > 0, "only racks have uplinks: give --racks too");
            ensure!(self.boxes.len() <= 1, "a lab with uplinks must be on one box");
        }
        ensure!(self.schedulers > 0 || !self.engine, "the engine needs a scheduler");
        ensure!(
            self.nodes().all(|node| self.port_rate_of(node) >= 1000),
            "a port needs at least 8 kbit/s"
        );
        for rate in self.worker_nodes().filter_map(|node| self.stated_rate(node)) {
            sluice_protocol::check_port_rate(rate)
                .map_err(|why| anyhow!("{why}, or give --unstated"))?;
        }
        let smallest = self.core_buffer_bytes.min(self.port_buffer_bytes);
        ensure!(
            smallest >= crate::meter::FULL_PACKET_BYTES,
            "a buffer must hold a full packet, 1,514 bytes"
        );
        for port in &self.control_ports {
            let metered = self.data_ports.iter().any(|ports| ports.contains(port));
            ensure!(!metered, "port {port} cannot be both a control port and a data port");
        }
        Ok(())
    }
}
