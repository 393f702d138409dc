//! Finds pairs of ports between which every link has room for another transfer.
//!
//! Where all routes are alike, that is any pair of ports that are not full. An uplink that is booked up
//! rules out all ports behind it at once, except for transfers within its rack. Where rates differ, a port's
//! partners are tried in turn, but one that lacks room is not tried again for a port of the same rate. So a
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
    /// Without this, only the ports count.
    pub trunks: Option<&'t BookedUp>,
    /// The ports, out and in, that no transfer may take a mere part of.
    pub unshared: Option<&'t (PortSet, PortSet)>,
}

/// The trunks for which no further transfer is prepared.
#[derive(Clone, Default)]
pub(crate) struct BookedUp {
    pub core: bool,
    /// The ports that cannot send out of their racks, and those that cannot be sent into them.
    pub out_of: PortSet,
    pub into: PortSet,
}

impl BookedUp {
    /// `total` is the slots' worth that may be booked on the core. Of each trunk's bookings, the weight
    /// `kept` is left to another flow.
    pub fn find(topology: &Topology, trunks: &TrunkUse, total: usize, kept: u64) -> BookedUp {
        BookedUp::such_that(topology, |link| trunks.unbooked(topology, link, total) <= kept)
    }

    pub fn such_that(topology: &Topology, is_booked_up: impl Fn(Link) -> bool) -> BookedUp {
        if is_booked_up(Link::Core) {
            return BookedUp { core: true, ..BookedUp::default() };
        }
        let [out_of, into] = [Link::Up, Link::Down].map(|link| {
            let racks = topology.uplinks().filter(|rack| is_booked_up(link(*rack)));
            racks.fold(PortSet::default(), |ports, rack| ports.union(topology.ports_in(rack)))
        });
        BookedUp { core: false, out_of, into }
    }

    pub fn union(self, other: &BookedUp) -> BookedUp {
        let (out_of, into) = (self.out_of.union(&other.out_of), self.into.union(&other.into));
        BookedUp { core: self.core || other.core, out_of, into }
    }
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

    /// An end whose port has no room for a transfer between these two.
    fn obstacle(&self, (from, to): (Port, Port)) -> Option<End> {
        let weight = self.topology.port_rate(from).min(self.topology.port_rate(to));
        let lacks = |ports: &PortUse, port, unshared: Option<&PortSet>| {
            !ports.fits(self.topology, port, weight)
                || unshared.is_some_and(|unshared| {
                    unshared.contains(port) && weight < self.topology.port_rate(port)
                })
        };
        let (out_of, into) = self.unshared.map(|(out_of, into)| (out_of, into)).unzip();
        let sender = lacks(self.out_of, from, out_of).then_some(End::Sender);
        sender.or_else(|| lacks(self.into, to, into).then_some(End::Receiver))
    }

    /// Whether both ports and all trunks have room for a transfer between these two.
    pub fn admits(&self, (from, to): (Port, Port)) -> bool {
        let is_booked_up = |trunks: &BookedUp| {
            trunks.core || trunks.out_of.contains(from) || trunks.into.contains(to)
        };
        !self.trunks.is_some_and(is_booked_up) && self.obstacle((from, to)).is_none()
    }

    /// Whether a transfer with `partner` can join a chain that has this claim, and shares the end `at`.
    pub fn can_follow(&self, chain: Claim, at: End, partner: Port) -> bool {
        self.topology.claim(pair(at, chain.port(at), partner).into()).is_like(chain)
            && self.opposite(at).fits(self.topology, partner, chain.weight)
    }

    /// Begins to look for partners of ports at the end `at`, going round from the one after `last`.
    pub fn search<'s>(&'s self, at: End, last: Port, full: &'s PortSet) -> Search<'s> {
        Search { room: self, at, last, full, cramped: Vec::new() }
    }
}

pub(crate) struct Search<'s> {
    room: &'s Room<'s>,
    at: End,
    last: Port,
    /// The partners that are out of the question.
    full: &'s PortSet,
    /// Those, and the ones that have been found to lack room for a port of each rate.
    cramped: Vec<(u64, PortSet)>,
}

impl Search<'_> {
    /// This port and the next of its partners with which it can begin a transfer.
    #[inline]
    pub fn pair_for(&mut self, port: Port, partners: &PortSet) -> Option<(Port, Port)> {
        if !partners.has_any_but(self.full) {
            return None;
        }
        let partner = match self.room.topology.has_stated_rates() {
            false => partners.after(self.last, self.full).next(),
            true => {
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
        let Search { room, at, last, full, cramped } = self;
        let (topology, rate) = (room.topology, room.topology.port_rate(port));
        let known = cramped.iter().position(|(of, _)| *of == rate).unwrap_or_else(|| {
            cramped.push((rate, full.clone()));
            cramped.len() - 1
        });
        let cramped = &mut cramped[known].1;
        let (mut after, mut wants_slow) = (*last, false);
        // This ends at the first partner for which it is the port itself that lacks room.
        while !wants_slow && partners.has_any_but(cramped) {
            after = partners.after(after, cramped).next()?;
            match room.obstacle(pair(*at, port, after)) {
                None => return Some(after),
                Some(end) if end == *at => wants_slow = true,
                Some(_) => cramped.set(after, true),
            }
        }
        let mut slow = wants_slow.then(|| topology.census.slow.after(*last, cramped))?;
        slow.find(|partner| {
            partners.contains(*partner) && room.obstacle(pair(*at, port, *partner)).is_none()
        })
    }
}
