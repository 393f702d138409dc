//! The network as the leader models it. Each machine has one port, which its nodes share. That is on
//! the core, or on the switch of a rack that has an uplink to the core.
//!
//! ```text
//! sender ─Out─► its rack ─Up─► Core ─Down─► another rack ─In─► receiver
//! ```
//!
//! Whatever is not stated is taken to be the worse case: a port has the full rate, and a rack has no
//! switch of its own, so that all of its transfers cross the core.
//!
//! Every question about links, rates and failure domains is put to the [`Topology`], so that no
//! other module assumes a shape.

use crate::claim::Claim;
use crate::ports::PortSet;
use crate::throughput::Census;
use rustc_hash::FxHashMap;
use sluice_protocol::{LinkName, Uplinks};
use smallvec::SmallVec;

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

/// A rack. It keeps its number for as long as the topology lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rack(pub u32);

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
    Rack(Rack),
    /// A machine that has no rack, or is in the only one.
    Machine(Port),
}

/// The machines that hold the copies of something.
pub struct Spread<'t> {
    topology: &'t Topology,
    ports: SmallVec<[Port; 4]>,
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

/// Something that a transfer crosses, and shares with others. The core and the uplinks are *trunks*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Link {
    /// From a machine to its switch.
    Out(Port),
    /// From a rack to the core.
    Up(Rack),
    /// The core switch itself.
    Core,
    /// From the core to a rack.
    Down(Rack),
    /// From a switch to a machine.
    In(Port),
}

/// What a worker has said of its machine.
#[derive(Clone, Copy, Debug)]
pub struct Statement<'n> {
    /// The machine's port.
    pub port: Port,
    /// Its rack.
    pub rack: Option<&'n str>,
    /// What its port carries, in bytes a second.
    pub rate: Option<u64>,
    /// Whether the worker is expected to take work, now or when it is up again.
    pub is_in_service: bool,
    /// Whether a later leader is sure to know this. Until then the port gets no transfer.
    pub is_logged: bool,
}

#[derive(Clone, Debug, Default)]
struct Machine {
    name: String,
    rack: Option<Rack>,
    rate: Option<u64>,
}

#[derive(Clone, Debug)]
struct RackEntry {
    name: String,
    uplink_slots: Option<u32>,
    ports: PortSet,
}

/// The machines, and the links between them.
#[derive(Clone, Debug, Default)]
pub struct Topology {
    slots: u32,
    full_rate: u64,
    uplinks: Uplinks,
    ports: FxHashMap<String, Port>,
    /// By port.
    machines: Vec<Machine>,
    /// The machine that each port of shared storage serves.
    storage: FxHashMap<Port, Port>,
    racks: Vec<RackEntry>,
    has_several_racks: bool,
    has_uplinks: bool,
    has_stated_rates: bool,
    closed: PortSet,
    pub(crate) census: Census,
}

impl Topology {
    /// A switch that carries `slots` transfers of `full_rate` bytes a second, with no machine on it yet.
    pub fn new(slots: u32, full_rate: u64) -> Topology {
        Topology { slots, full_rate, ..Topology::default() }
    }

    /// How many transfers the core carries at once, each at the [full rate](Self::full_rate).
    pub fn slots(&self) -> u32 {
        self.slots
    }

    /// Changes that number, and those of the uplinks. If there are fewer, transfers under way still
    /// finish.
    pub fn set_slots(&mut self, slots: u32, uplinks: Uplinks) {
        self.racks.iter_mut().for_each(|rack| rack.uplink_slots = uplinks.slots_of(&rack.name));
        (self.slots, self.uplinks) = (slots, uplinks);
        let in_service = std::mem::take(&mut self.census).into_ports();
        self.recount(in_service);
    }

    /// Takes in all that the workers say. Where two of one machine state something, the later holds.
    pub fn set_machines<'n>(&mut self, statements: impl Iterator<Item = Statement<'n>>) {
        self.machines.iter_mut().for_each(|machine| (machine.rack, machine.rate) = (None, None));
        self.racks.iter_mut().for_each(|rack| rack.ports = PortSet::default());
        (self.closed, self.has_several_racks) = Default::default();
        let (mut in_service, mut first_rack) = (PortSet::default(), None);
        for Statement { port, rack, rate, is_in_service, is_logged } in statements {
            let rack = rack.map(|name| self.add_rack(name));
            let machine = &mut self.machines[port.0 as usize];
            (machine.rack, machine.rate) = (rack.or(machine.rack), rate.or(machine.rate));
            if is_in_service {
                in_service.set(port, true);
                first_rack = first_rack.or(rack);
                self.has_several_racks |= rack.is_some() && rack != first_rack;
            }
            if !is_logged {
                self.closed.set(port, true);
            }
        }
        for (storage, served) in &self.storage {
            self.machines[storage.0 as usize].rate = self.machines[served.0 as usize].rate;
        }
        for (port, machine) in (0..).map(Port).zip(&self.machines) {
            machine.rack.inspect(|rack| self.racks[rack.0 as usize].ports.set(port, true));
        }
        self.has_stated_rates = self.machines.iter().any(|machine| machine.rate.is_some());
        self.recount(in_service);
    }

    fn recount(&mut self, in_service: PortSet) {
        self.has_uplinks = self.uplinks().count() > 0;
        self.census = Census::of(self, in_service);
    }

    fn add_rack(&mut self, name: &str) -> Rack {
        let known = self.racks.iter().position(|rack| rack.name == name);
        Rack(known.unwrap_or_else(|| {
            let (uplink_slots, ports) = (self.uplinks.slots_of(name), PortSet::default());
            self.racks.push(RackEntry { name: name.to_owned(), uplink_slots, ports });
            self.racks.len() - 1
        }) as u32)
    }

    /// Whether nothing is stated that makes one route differ from another.
    pub fn is_uniform(&self) -> bool {
        !self.has_uplinks && !self.has_stated_rates
    }

    pub(crate) fn has_stated_rates(&self) -> bool {
        self.has_stated_rates
    }

    /// What one slot carries, in bytes a second. It is the rate of a port of which nothing is stated.
    pub fn full_rate(&self) -> u64 {
        self.full_rate
    }

    /// What a port carries each way, if a worker has said so.
    pub fn stated_rate(&self, port: Port) -> Option<u64> {
        self.machines.get(port.0 as usize)?.rate
    }

    /// What a port is taken to carry each way, in bytes a second.
    pub fn port_rate(&self, port: Port) -> u64 {
        self.stated_rate(port).unwrap_or(self.full_rate)
    }

    /// The racks that have an uplink and a machine.
    pub fn uplinks(&self) -> impl Iterator<Item = Rack> {
        let racks = (0..).map(Rack).zip(&self.racks);
        let racks =
            racks.filter(|(_, entry)| entry.uplink_slots.is_some() && !entry.ports.is_empty());
        racks.map(|(rack, _)| rack)
    }

    /// Whether there is any such rack.
    pub fn has_uplinks(&self) -> bool {
        self.has_uplinks
    }

    /// The rack whose uplink lies between a port and the core, if any does.
    pub fn uplink_of(&self, port: Port) -> Option<Rack> {
        let rack = self.machines.get(port.0 as usize)?.rack?;
        self.racks[rack.0 as usize].uplink_slots.and(Some(rack))
    }

    pub(crate) fn ports_in(&self, rack: Rack) -> &PortSet {
        &self.racks[rack.0 as usize].ports
    }

    /// What a link carries, in bytes a second.
    pub fn capacity(&self, link: Link) -> u64 {
        let slots = match link {
            Link::Out(port) | Link::In(port) => return self.port_rate(port),
            Link::Up(rack) | Link::Down(rack) => self.racks[rack.0 as usize].uplink_slots,
            Link::Core => None,
        };
        self.full_rate.saturating_mul(slots.unwrap_or(self.slots).into())
    }

    /// A link as the operator knows it.
    pub fn name(&self, link: Link) -> LinkName {
        let machine = |port: Port| self.machines[port.0 as usize].name.clone();
        match link {
            Link::Out(port) => LinkName::OutOfMachine(machine(port)),
            Link::Up(rack) => LinkName::OutOfRack(self.rack_name(rack).into()),
            Link::Core => LinkName::Core,
            Link::Down(rack) => LinkName::IntoRack(self.rack_name(rack).into()),
            Link::In(port) => LinkName::IntoMachine(machine(port)),
        }
    }

    /// What a rack's workers call it.
    pub fn rack_name(&self, rack: Rack) -> &str {
        &self.racks[rack.0 as usize].name
    }

    /// What a transfer between two ports takes of the network.
    pub(crate) fn claim(&self, [from, to]: [Port; 2]) -> Claim {
        let (up, down) = (self.uplink_of(from), self.uplink_of(to));
        let uplinks = (up.is_none() || up != down).then_some([up, down]);
        Claim { weight: self.port_rate(from).min(self.port_rate(to)), from, to, uplinks }
    }

    /// The links that a transfer crosses.
    pub fn route(&self, from: Port, to: Port) -> impl Iterator<Item = Link> + use<> {
        self.claim([from, to]).trunks().chain([Link::Out(from), Link::In(to)])
    }

    /// Whether a transfer crosses no trunk.
    pub fn is_local(&self, from: Port, to: Port) -> bool {
        self.claim([from, to]).uplinks.is_none()
    }

    /// The bytes a second of a transfer that has its route to itself.
    pub fn rate(&self, from: Port, to: Port) -> u64 {
        self.pace(from, to).unwrap_or(self.full_rate)
    }

    /// The same, if anything is stated of its route. Its sender is then held to that.
    pub fn pace(&self, from: Port, to: Port) -> Option<u64> {
        let is_stated = |port| self.stated_rate(port).is_some() || self.uplink_of(port).is_some();
        if self.is_uniform() || !(is_stated(from) || is_stated(to)) {
            return None;
        }
        self.route(from, to).map(|link| self.capacity(link)).min()
    }

    /// Whether a port must get no transfer for now.
    pub(crate) fn is_closed(&self, port: Port) -> bool {
        self.closed.contains(port)
    }

    /// The failure domain of the machine on this port.
    pub fn failure_domain(&self, port: Port) -> FailureDomain {
        let machine = self.machines.get(port.0 as usize).filter(|_| self.has_several_racks);
        let rack = machine.and_then(|machine| machine.rack);
        rack.map_or(FailureDomain::Machine(port), FailureDomain::Rack)
    }

    /// Whether copies must be in two racks, because several are in service, whether up or down.
    pub fn has_several_racks(&self) -> bool {
        self.has_several_racks
    }

    /// The machines on these ports, as holders of copies.
    pub fn spread(&self, ports: impl Iterator<Item = Port>) -> Spread<'_> {
        let mut ports = SmallVec::from_iter(ports);
        ports.sort_unstable();
        ports.dedup();
        Spread { topology: self, ports }
    }

    /// The port of a machine. One that is new gets the next.
    pub fn connect(&mut self, machine: &str) -> Port {
        *self.ports.entry(machine.to_owned()).or_insert_with(|| {
            self.machines.push(Machine { name: machine.to_owned(), ..Machine::default() });
            Port(self.machines.len() as u32 - 1)
        })
    }

    /// The port through which shared storage serves a machine. It is on the core, and is as fast as the
    /// machine's own.
    pub fn connect_storage(&mut self, served: Port) -> Port {
        let Machine { name, rate, .. } = self.machines[served.0 as usize].clone();
        let port = self.connect(&format!("shared storage of {name}"));
        self.machines[port.0 as usize].rate = rate;
        self.storage.insert(port, served);
        port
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
