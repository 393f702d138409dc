//! The names and addresses of the lab's nodes.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::net::Ipv4Addr;
use std::str::FromStr;

/// Where a scheduler listens for sessions and for its peers.
pub const CONTROL_PORT: u16 = 7400;
/// Where a worker listens for transfers.
pub const DATA_PORT: u16 = 7401;
/// Where a scheduler serves its web page.
pub const WEB_PORT: u16 = 7402;

/// How many nodes share the third byte of an address.
const SUBNET_NODES: usize = 250;

/// A machine with one port on the switch. Each kind is numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Node {
    /// Runs `sluice scheduler`, with this number plus one as its `--id`.
    Scheduler(usize),
    /// Runs `sluice worker`.
    Worker(usize),
    /// Runs whatever it is given.
    Client(usize),
}

impl Node {
    /// Its address: `10.1.x.y` for a scheduler, `10.2.x.y` for a worker, `10.3.x.y` for a client.
    pub fn address(self) -> Ipv4Addr {
        let (kind, number) = match self {
            Node::Scheduler(number) => (1, number),
            Node::Worker(number) => (2, number),
            Node::Client(number) => (3, number),
        };
        Ipv4Addr::new(10, kind, (number / SUBNET_NODES) as u8, (number % SUBNET_NODES + 1) as u8)
    }

    /// The node that has this address.
    pub fn at(address: Ipv4Addr) -> Option<Node> {
        let [10, kind, high, low @ 1..=255] = address.octets() else { return None };
        let number = usize::from(high) * SUBNET_NODES + usize::from(low) - 1;
        match kind {
            1 => Some(Node::Scheduler(number)),
            2 => Some(Node::Worker(number)),
            3 => Some(Node::Client(number)),
            _ => None,
        }
    }
}

/// Its name, which is also its host name and its `--machine`.
impl fmt::Display for Node {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Node::Scheduler(number) => write!(out, "scheduler-{number}"),
            Node::Worker(number) => write!(out, "worker-{number}"),
            Node::Client(number) => write!(out, "client-{number}"),
        }
    }
}

impl FromStr for Node {
    type Err = String;

    fn from_str(name: &str) -> Result<Node, String> {
        let (kind, number) = name.split_at(name.find(|c: char| c.is_ascii_digit()).unwrap_or(0));
        match (kind.trim_end_matches('-'), number.parse()) {
            ("scheduler" | "s", Ok(number)) => Ok(Node::Scheduler(number)),
            ("worker" | "w", Ok(number)) => Ok(Node::Worker(number)),
            ("client" | "c", Ok(number)) => Ok(Node::Client(number)),
            _ => Err(format!(
                "`{name}` is not a node: write it like worker-0, scheduler-2 or client-1"
            )),
        }
    }
}

impl From<Node> for String {
    fn from(node: Node) -> String {
        node.to_string()
    }
}

impl TryFrom<String> for Node {
    type Error = String;

    fn try_from(name: String) -> Result<Node, String> {
        name.parse()
    }
}

/// What the processes now alive on a node have used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// How many there are.
    pub processes: usize,
    /// Their CPU time, user and system.
    pub cpu_s: f64,
    /// Their memory, with each shared page divided among those who share it.
    pub memory_bytes: u64,
    /// The sum of their peak resident sizes, shared pages included.
    pub peak_resident_bytes: u64,
    /// What the node has read at a limited speed since the lab began, by whatever process.
    pub read_bytes: u64,
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(usages: I) -> Usage {
        usages.fold(Usage::default(), |sum, one| Usage {
            processes: sum.processes + one.processes,
            cpu_s: sum.cpu_s + one.cpu_s,
            memory_bytes: sum.memory_bytes + one.memory_bytes,
            peak_resident_bytes: sum.peak_resident_bytes + one.peak_resident_bytes,
            read_bytes: sum.read_bytes + one.read_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_addresses_lead_back_to_the_node() {
        for node in [Node::Scheduler(0), Node::Worker(249), Node::Worker(250), Node::Client(7)] {
            assert_eq!(Node::at(node.address()), Some(node));
            assert_eq!(node.to_string().parse(), Ok(node));
        }
        assert!("worker".parse::<Node>().is_err());
    }
}
