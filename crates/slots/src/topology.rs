//! The network as the leader models it: each machine has one port on one switch, and the nodes of
//! a machine share its port.
//!
//! Every question about links, rates and failure domains is put to the [`Topology`], so that no
//! other module assumes a shape.

use rustc_hash::FxHashMap;
use sluice_plan::Switch;

/// A worker, or a client's session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u32);

impl NodeId {
    /// Clients are numbered from here, above any worker.
    pub const FIRST_CLIENT: NodeId = NodeId(1 << 24);

    /// Whether this is a client's session. What a client says about a transfer is not trusted.
    pub fn is_client(self) -> bool {
        self >= NodeId::FIRST_CLIENT
    }
}

/// A machine's port on the switch. They are numbered densely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Port(pub u32);

/// One end of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// The node.
    pub node: NodeId,
    /// The port of its machine.
    pub port: Port,
}

/// Machines that can be lost together. No blob has all of its copies in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FailureDomain {
    /// One of several racks.
    Rack(usize),
    /// A machine that has no rack, or is in the only one.
    Machine(Port),
}

/// The machines that hold the copies of something.
pub struct Spread<'t> {
    topology: &'t Topology,
    ports: Vec<Port>,
}

impl Spread<'_> {
    /// How many they are.
    pub fn machines(&self) -> u32 {
        self.ports.len() as u32
    }

    /// How many copies they count for: one each, but only one in all if they can be lost together.
    pub fn copies(&self) -> u32 {
        match self.ports.first() {
            Some(first) if self.is_all_lost_with(*first) => 1,
            _ => self.machines(),
        }
    }

    /// Whether the machine on this port is one of them.
    pub fn contains(&self, port: Port) -> bool {
        self.ports.contains(&port)
    }

    /// Whether a copy on that machine would raise the count.
    pub fn would_gain_from(&self, port: Port) -> bool {
        self.ports.is_empty() || !(self.contains(port) || self.is_all_lost_with(port))
    }

    fn is_all_lost_with(&self, port: Port) -> bool {
        let domain = self.topology.failure_domain(port);
        self.ports.iter().all(|own| self.topology.failure_domain(*own) == domain)
    }
}

/// Something that a transfer crosses, and shares with others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// From a machine to the switch.
    Out(Port),
    /// The switch itself.
    Core,
    /// From the switch to a machine.
    In(Port),
}

/// The machines, and the links between them.
#[derive(Clone, Debug)]
pub struct Topology {
    slots: u32,
    port_rate: u64,
    ports: FxHashMap<String, Port>,
    /// The number of each machine's rack, if there are several racks.
    racks: Option<FxHashMap<Port, usize>>,
}

impl Topology {
    /// A switch that carries `slots` transfers of `port_rate` bytes a second, with no machine on it yet.
    pub fn new(slots: u32, port_rate: u64) -> Topology {
        Topology { slots, port_rate, ports: FxHashMap::default(), racks: None }
    }

    /// How many transfers the core carries at once, each at the [full rate](Self::full_rate).
    pub fn slots(&self) -> u32 {
        self.slots
    }

    /// Changes that number. If there are fewer, transfers under way still finish.
    pub fn set_slots(&mut self, slots: u32) {
        self.slots = slots;
    }

    /// What one slot carries, in bytes a second. It is the rate to expect of a transfer whose ends
    /// have yet to be chosen.
    pub fn full_rate(&self) -> u64 {
        self.port_rate
    }

    /// The core, as the planner's arithmetic takes it.
    pub fn switch(&self) -> Switch {
        Switch { slots: self.slots, port_rate: self.port_rate as f64 }
    }

    /// What a link carries, in bytes a second.
    pub fn capacity(&self, link: Link) -> u64 {
        match link {
            Link::Out(_) | Link::In(_) => self.port_rate,
            Link::Core => self.port_rate.saturating_mul(self.slots.into()),
        }
    }

    /// The links that a transfer crosses, in order.
    pub fn route(&self, from: Port, to: Port) -> impl Iterator<Item = Link> + use<> {
        [Link::Out(from), Link::Core, Link::In(to)].into_iter()
    }

    /// The bytes a second of a transfer that has its route to itself.
    pub fn rate(&self, from: Port, to: Port) -> u64 {
        self.route(from, to).map(|link| self.capacity(link)).fold(self.port_rate, u64::min)
    }

    /// The failure domain of the machine on this port.
    pub fn failure_domain(&self, port: Port) -> FailureDomain {
        let rack = self.racks.as_ref().and_then(|racks| racks.get(&port));
        rack.map_or(FailureDomain::Machine(port), |rack| FailureDomain::Rack(*rack))
    }

    /// Says which rack each machine is in, and how many racks are in service, whether up or down.
    pub fn set_racks<'n>(&mut self, racks: impl Iterator<Item = (Port, &'n str)>, count: usize) {
        let mut numbers = FxHashMap::default();
        let numbered = racks.map(|(port, name)| {
            let next = numbers.len();
            (port, *numbers.entry(name).or_insert(next))
        });
        self.racks = (count > 1).then(|| numbered.collect());
    }

    /// Whether copies must be in two racks.
    pub fn has_several_racks(&self) -> bool {
        self.racks.is_some()
    }

    /// The machines on these ports, as holders of copies.
    pub fn spread(&self, ports: impl Iterator<Item = Port>) -> Spread<'_> {
        let mut ports = Vec::from_iter(ports);
        ports.sort_unstable();
        ports.dedup();
        Spread { topology: self, ports }
    }

    /// The port of a machine. One that is new gets the next.
    pub fn connect(&mut self, machine: &str) -> Port {
        let next = Port(self.ports.len() as u32);
        *self.ports.entry(machine.to_owned()).or_insert(next)
    }

    /// The port of a machine, unless it is new.
    pub fn port_of(&self, machine: &str) -> Option<Port> {
        self.ports.get(machine).copied()
    }

    /// How many machines have a port.
    pub fn machines(&self) -> usize {
        self.ports.len()
    }
}
