//! What a transfer takes of the network: its *weight* on every link of its route.
//!
//! The weight is the rate of its slower port, whatever it really carries. A link has room for a
//! transfer if the weights on it then add up to no more than its capacity. One that outweighs a whole
//! trunk gets that trunk to itself.

use crate::{Link, Port, Rack, Topology};
use sluice_protocol::End;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Claim {
    /// In bytes a second.
    pub weight: u64,
    pub from: Port,
    pub to: Port,
    /// Unless it stays within a rack: the uplink before the core, and the one after it.
    pub uplinks: Option<[Option<Rack>; 2]>,
}

impl Claim {
    pub fn trunks(self) -> impl Iterator<Item = Link> {
        let links = |[up, down]: [Option<Rack>; 2]| {
            [Some(Link::Core), up.map(Link::Up), down.map(Link::Down)]
        };
        self.uplinks.map_or([None; 3], links).into_iter().flatten()
    }

    pub fn port(self, end: End) -> Port {
        match end {
            End::Sender => self.from,
            End::Receiver => self.to,
        }
    }

    /// Whether it takes just the same of the trunks, so that the two can take turns.
    pub fn is_like(self, other: Claim) -> bool {
        (self.weight, self.uplinks) == (other.weight, other.uplinks)
    }
}

/// A sum of weights for each trunk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Loads {
    core: u64,
    /// By rack: out of it, and into it.
    uplinks: Vec<[u64; 2]>,
}

impl Loads {
    pub fn of(claim: Claim) -> Loads {
        let mut loads = Loads::default();
        loads.add(claim);
        loads
    }

    /// Room for any one transfer, whatever its ends.
    pub fn of_unknown_route(topology: &Topology) -> Loads {
        let mut loads = Loads::default();
        all_trunks(topology).for_each(|link| *loads.on_mut(link) = topology.highest_rate());
        loads
    }

    pub fn on(&self, link: Link) -> u64 {
        let uplink =
            |Rack(rack), way: usize| self.uplinks.get(rack as usize).map_or(0, |both| both[way]);
        match link {
            Link::Core => self.core,
            Link::Up(rack) => uplink(rack, 0),
            Link::Down(rack) => uplink(rack, 1),
            Link::Out(_) | Link::In(_) => unreachable!("a port is no trunk"),
        }
    }

    pub fn on_mut(&mut self, link: Link) -> &mut u64 {
        let (Rack(rack), way) = match link {
            Link::Core => return &mut self.core,
            Link::Up(rack) => (rack, 0),
            Link::Down(rack) => (rack, 1),
            Link::Out(_) | Link::In(_) => unreachable!("a port is no trunk"),
        };
        self.uplinks.resize(self.uplinks.len().max(rack as usize + 1), [0; 2]);
        &mut self.uplinks[rack as usize][way]
    }

    pub fn add(&mut self, claim: Claim) {
        claim.trunks().for_each(|link| *self.on_mut(link) += claim.weight);
    }

    pub fn remove(&mut self, claim: Claim) {
        claim.trunks().for_each(|link| *self.on_mut(link) -= claim.weight);
    }
}

pub(crate) fn all_trunks(topology: &Topology) -> impl Iterator<Item = Link> {
    topology.uplinks().flat_map(|rack| [Link::Up(rack), Link::Down(rack)]).chain([Link::Core])
}

/// What is on the trunks, and what is on its way to them.
#[derive(Debug, Default)]
pub(crate) struct TrunkUse {
    /// The transfers that connect, or wait for a grant.
    pub prepared: Loads,
    /// The transfer chains, each counted once.
    pub granted: Loads,
    /// What is kept empty, because something may still be crossing it.
    pub held: Loads,
}

impl TrunkUse {
    /// What is in use or held, which may be more than there is.
    pub fn wanted(&self, link: Link) -> u64 {
        self.granted.on(link) + self.held.on(link)
    }

    /// The same, but holds count only as far as they find room.
    pub fn busy(&self, topology: &Topology, link: Link) -> u64 {
        self.wanted(link).min(self.granted.on(link).max(topology.capacity(link)))
    }

    /// What is busy, or has a transfer on its way to it.
    pub fn booked(&self, topology: &Topology, link: Link) -> u64 {
        self.busy(topology, link) + self.prepared.on(link)
    }

    /// What may still be booked on a trunk, if the core takes `total` slots' worth. An uplink takes as
    /// much in proportion, and one more than it carries at least.
    pub fn unbooked(&self, topology: &Topology, link: Link, total: usize) -> u64 {
        let spare = topology.capacity(link).saturating_add(topology.full_rate());
        in_proportion(topology, link, total).max(spare).saturating_sub(self.booked(topology, link))
    }

    /// Whether no further transfer is prepared for a trunk. The next transfer's weight makes no
    /// difference here, or light ones would pass a heavy one for ever.
    pub fn is_booked_up(&self, topology: &Topology, link: Link, total: usize) -> bool {
        self.unbooked(topology, link, total) == 0
    }
}

/// The weight, in whole slots, that is to a trunk what `slots` are to the core.
pub(crate) fn in_proportion(topology: &Topology, link: Link, slots: usize) -> u64 {
    let own = match link {
        Link::Core => slots as u64,
        _ => {
            let all = topology.capacity(link) / topology.full_rate();
            all.saturating_mul(slots as u64) / u64::from(topology.slots())
        }
    };
    own.saturating_mul(topology.full_rate())
}
