//! Which ports are in use.

use crate::{Port, Topology};

/// A set of ports as a bitmap, so that finding a free pair takes a few word operations.
#[derive(Clone, Debug, Default)]
pub(super) struct PortSet(Vec<u64>);

impl PortSet {
    pub const EMPTY: PortSet = PortSet(Vec::new());

    pub fn set(&mut self, Port(port): Port, member: bool) {
        let (word, bit) = (port as usize / 64, 1 << (port % 64));
        if word >= self.0.len() {
            self.0.resize(word + 1, 0);
        }
        self.0[word] = if member { self.0[word] | bit } else { self.0[word] & !bit };
    }

    pub fn contains(&self, Port(port): Port) -> bool {
        self.0.get(port as usize / 64).is_some_and(|word| word >> (port % 64) & 1 == 1)
    }

    pub fn union(mut self, other: &PortSet) -> PortSet {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
        self
    }

    /// Makes this the set of the ports that are in both of those.
    pub fn set_to_common(&mut self, one: &PortSet, other: &PortSet) {
        self.0.clear();
        self.0.extend(one.0.iter().zip(&other.0).map(|(one, other)| one & other));
    }

    /// The members, in order.
    pub fn iter(&self) -> impl Iterator<Item = Port> {
        (0..64 * self.0.len() as u32).map(Port).filter(|port| self.contains(*port))
    }

    pub fn len(&self) -> usize {
        self.len_without(&PortSet::default())
    }

    pub fn len_without(&self, except: &PortSet) -> usize {
        let except = except.0.iter().chain(std::iter::repeat(&0));
        self.0.iter().zip(except).map(|(word, except)| (word & !except).count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|word| *word == 0)
    }

    /// Whether it has a member that is not in `except`.
    pub fn has_any_but(&self, except: &PortSet) -> bool {
        let common =
            self.0.iter().zip(&except.0).fold(0, |any, (word, except)| any | word & !except);
        common != 0 || self.0.iter().skip(except.0.len()).any(|word| *word != 0)
    }

    /// The members that are not in `except`, going round from the one after `last`.
    pub fn after<'a>(
        &'a self,
        Port(last): Port,
        except: &'a PortSet,
    ) -> impl Iterator<Item = Port> + 'a {
        let words = self.0.len();
        let first = if (last as usize + 1) < words * 64 { last as usize + 1 } else { 0 };
        let later = u64::MAX << (first % 64);
        // The first word is visited twice: its later bits at the start, and its earlier bits at the
        // end.
        let (mut step, mut index, mut bits) = (0, 0, 0u64);
        std::iter::from_fn(move || {
            while bits == 0 {
                if step > words || words == 0 {
                    return None;
                }
                index = first / 64 + step;
                index -= if index >= words { words } else { 0 };
                let mask = match step {
                    0 => later,
                    _ if step == words => !later,
                    _ => u64::MAX,
                };
                bits = self.0[index] & !except.0.get(index).unwrap_or(&0) & mask;
                step += 1;
            }
            let bit = bits.trailing_zeros();
            bits &= bits - 1;
            Some(Port(index as u32 * 64 + bit))
        })
    }
}

/// The weights of the transfers that hold each port in one direction.
#[derive(Debug)]
pub(super) struct PortUse {
    /// How many times its rate a port may be given.
    limit: u32,
    weights: Vec<u64>,
    pub in_use: PortSet,
    /// Those that have no room for even the lightest transfer.
    pub full: PortSet,
}

impl PortUse {
    pub fn new(limit: u32) -> PortUse {
        let (weights, in_use, full) = Default::default();
        PortUse { limit, weights, in_use, full }
    }

    pub fn weight_on(&self, port: Port) -> u64 {
        self.weights.get(port.0 as usize).copied().unwrap_or(0)
    }

    pub fn fits(&self, topology: &Topology, port: Port, weight: u64) -> bool {
        self.weight_on(port) + weight <= topology.port_rate(port).saturating_mul(self.limit.into())
    }

    pub fn hold(&mut self, topology: &Topology, port: Port, weight: u64) {
        self.weights.resize(self.weights.len().max(port.0 as usize + 1), 0);
        self.weights[port.0 as usize] += weight;
        self.review(topology, port);
    }

    pub fn release(&mut self, topology: &Topology, port: Port, weight: u64) {
        self.weights[port.0 as usize] -= weight;
        self.review(topology, port);
    }

    /// Puts a port in the sets that it belongs to.
    pub fn review(&mut self, topology: &Topology, port: Port) {
        self.in_use.set(port, self.weight_on(port) > 0);
        self.full.set(port, !self.fits(topology, port, 1) || topology.is_closed(port));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn goes_round_once_and_skips_the_busy() {
        let (mut set, mut busy) = (PortSet::default(), PortSet::default());
        [1, 5, 9, 70, 127].into_iter().for_each(|port| set.set(Port(port), true));
        busy.set(Port(70), true);
        let after = |last| set.after(Port(last), &busy).map(|port| port.0).collect::<Vec<_>>();
        assert_eq!(after(5), [9, 127, 1, 5]);
        assert_eq!(after(127), [1, 5, 9, 127]);
        assert_eq!(after(900), [1, 5, 9, 127]);
    }
}
