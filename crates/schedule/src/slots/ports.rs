//! Sets of ports, as bits, so that finding a free pair takes a few word operations.

use super::Port;

#[derive(Clone, Debug, Default)]
pub(super) struct PortSet(Vec<u64>);

impl PortSet {
    pub fn set(&mut self, Port(port): Port, member: bool) {
        let (word, bit) = (port as usize / 64, 1 << (port % 64));
        if word >= self.0.len() {
            self.0.resize(word + 1, 0);
        }
        self.0[word] = if member { self.0[word] | bit } else { self.0[word] & !bit };
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|word| *word == 0)
    }
}

/// The bytes that wait at each port in one direction.
#[derive(Debug, Default)]
pub(super) struct Backlogs(Vec<u64>);

impl Backlogs {
    pub fn of(&mut self, Port(port): Port) -> &mut u64 {
        if port as usize >= self.0.len() {
            self.0.resize(port as usize + 1, 0);
        }
        &mut self.0[port as usize]
    }

    /// Of the ports `among` these and not in `except`, the one with most bytes.
    pub fn heaviest(&self, among: &PortSet, except: &PortSet) -> Option<Port> {
        let (mut heaviest, mut most) = (None, 0);
        for (index, word) in among.0.iter().enumerate() {
            let mut bits = word & !except.0.get(index).unwrap_or(&0);
            while bits != 0 {
                let port = index * 64 + bits.trailing_zeros() as usize;
                if self.0[port] >= most {
                    (heaviest, most) = (Some(Port(port as u32)), self.0[port]);
                }
                bits &= bits - 1;
            }
        }
        heaviest
    }
}

/// How many transfers hold each port in one direction.
#[derive(Debug, Default)]
pub(super) struct PortUse {
    counts: Vec<u32>,
    pub full: PortSet,
}

impl PortUse {
    pub fn hold(&mut self, port: Port, limit: u32) {
        let index = port.0 as usize;
        if index >= self.counts.len() {
            self.counts.resize(index + 1, 0);
        }
        self.counts[index] += 1;
        self.full.set(port, self.counts[index] >= limit);
    }

    pub fn release(&mut self, port: Port) {
        self.counts[port.0 as usize] -= 1;
        self.full.set(port, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_heaviest_free_port() {
        let (mut waiting, mut busy, mut backlogs) =
            (PortSet::default(), PortSet::default(), Backlogs::default());
        for (port, bytes) in [(1, 0), (70, 9), (127, 5)] {
            waiting.set(Port(port), true);
            *backlogs.of(Port(port)) = bytes;
        }
        for port in [70, 127, 1] {
            assert_eq!(backlogs.heaviest(&waiting, &busy), Some(Port(port)));
            busy.set(Port(port), true);
        }
        assert_eq!(backlogs.heaviest(&waiting, &busy), None);
    }
}
