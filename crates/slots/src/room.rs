//! Finds pairs of ports between which every link has room for another transfer.
//!
//! Where all routes are alike, that is any pair of ports that are not full. Otherwise a port's partners
//! are tried in turn, and a link that lacks room rules out at once all the partners behind it. So a
//! search takes a few steps for each port, and not one for each pair.

use crate::claim::{Claim, TrunkUse};
use crate::ports::{PortSet, PortUse};
use crate::{Link, Port, Topology};
use sluice_protocol::End;

/// What is free at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Room<'t> {
    pub topology: &'t Topology,
    pub out_of: &'t PortUse,
    pub into: &'t PortUse,
    /// The trunks, and the slots' worth that may be booked on the core. Without them only ports count.
    pub trunks: Option<(&'t TrunkUse, usize)>,
    /// The ports, out and in, that no transfer may take a mere part of.
    pub unshared: Option<&'t (PortSet, PortSet)>,
}

/// The sender and the receiver, if `port` is the end `at`.
pub(crate) fn pair(at: End, port: Port, partner: Port) -> (Port, Port) {
    match at {
        End::Sender => (port, partner),
        End::Receiver => (partner, port),
    }
}

impl<'t> Room<'t> {
    /// The use of the ports that are not at the end `at`.
    pub fn opposite(&self, at: End) -> &'t PortUse {
        if at == End::Sender { self.into } else { self.out_of }
    }

    /// A link that has no room for a transfer between these ports.
    fn obstacle(&self, ports: (Port, Port)) -> Option<Link> {
        let (topology, claim) = (self.topology, self.topology.claim(ports.into()));
        let lacks = |ports: &PortUse, port, unshared: Option<&PortSet>| {
            let is_part = claim.weight < topology.port_rate(port);
            !ports.fits(topology, port, claim.weight)
                || is_part && unshared.is_some_and(|unshared| unshared.contains(port))
        };
        let trunk = self.trunks.and_then(|(trunks, total)| {
            claim.trunks().find(|link| trunks.is_booked_up(topology, *link, total))
        });
        let (out_of, into) = self.unshared.map(|(out_of, into)| (out_of, into)).unzip();
        trunk
            .or_else(|| lacks(self.out_of, claim.from, out_of).then_some(Link::Out(claim.from)))
            .or_else(|| lacks(self.into, claim.to, into).then_some(Link::In(claim.to)))
    }

    /// Whether a transfer with `partner` can join a chain that has this claim, and shares the end `at`.
    pub fn can_follow(&self, chain: Claim, at: End, partner: Port) -> bool {
        self.topology.claim(pair(at, chain.port(at), partner).into()).is_like(chain)
            && self.opposite(at).fits(self.topology, partner, chain.weight)
    }

    /// Begins to look for partners of ports at the end `at`, going round from the one after `last`.
    pub fn search<'s>(&'s self, at: End, last: Port, full: &'s PortSet) -> Search<'s> {
        Search { room: self, at, last, full, left: PortSet::default(), cramped: Vec::new() }
    }
}

pub(crate) struct Search<'s> {
    room: &'s Room<'s>,
    at: End,
    last: Port,
    /// The partners that are out of the question.
    full: &'s PortSet,
    /// The partners that are still to be tried with the present port.
    left: PortSet,
    /// Those that have been found to lack room for a port of each rate.
    cramped: Vec<(u64, PortSet)>,
}

impl Search<'_> {
    /// This port and the next of its partners with which it can begin a transfer.
    #[inline]
    pub fn pair_for(&mut self, port: Port, partners: &PortSet) -> Option<(Port, Port)> {
        if !partners.has_any_but(self.full) {
            return None;
        }
        let partner = match self.room.topology.is_uniform() {
            true => partners.after(self.last, self.full).next(),
            false => {
                self.shared_partner(port, partners).or_else(|| self.any_partner(port, partners))
            }
        };
        Some(pair(self.at, port, partner?))
    }

    /// Light transfers are packed on few fast ports, which leaves the others whole for heavy ones.
    fn shared_partner(&self, port: Port, partners: &PortSet) -> Option<Port> {
        let Search { room, at, last, full, .. } = *self;
        let fits = |partner: &Port| {
            partners.contains(*partner) && room.obstacle(pair(at, port, *partner)).is_none()
        };
        let is_slow = room.topology.is_slow(port);
        is_slow.then(|| room.opposite(at).in_use.after(last, full).find(fits))?
    }

    fn any_partner(&mut self, port: Port, partners: &PortSet) -> Option<Port> {
        let Search { room, at, last, full, left, cramped } = self;
        let (topology, rate) = (room.topology, room.topology.port_rate(port));
        let known = cramped.iter().position(|(of, _)| *of == rate).unwrap_or_else(|| {
            cramped.push((rate, full.clone()));
            cramped.len() - 1
        });
        let (cramped, own_rack) = (&mut cramped[known].1, topology.uplink_of(port));
        left.copy_from(partners);
        loop {
            let partner = left.after(*last, cramped).next()?;
            let Some(obstacle) = room.obstacle(pair(*at, port, partner)) else {
                return Some(partner);
            };
            match (obstacle, *at) {
                (Link::In(_), End::Sender) | (Link::Out(_), End::Receiver) => {
                    cramped.set(partner, true)
                }
                (Link::In(_) | Link::Out(_), _) => left.set(partner, false),
                (Link::Up(rack) | Link::Down(rack), _) if Some(rack) != own_rack => {
                    left.remove_all(topology.ports_in(rack))
                }
                (Link::Up(_) | Link::Core | Link::Down(_), _) => {
                    left.keep_only(topology.ports_in(own_rack?))
                }
            }
        }
    }
}
