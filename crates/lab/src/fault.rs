//! What can be made to go wrong.

use crate::Node;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// A fault, or the end of one. It is in force when [`Lab::fault`](crate::Lab::fault) returns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// Kills every process on the node, without warning.
    Kill(Node),
    /// Kills the node if it is alive, and starts it again on the same disk.
    Restart(Node),
    /// Tells the node to stop, by SIGTERM, and waits until it has.
    Stop(Node),
    /// Freezes every process on the node. Its kernel goes on.
    Pause(Node),
    /// Wakes it.
    Resume(Node),
    /// Drops packets between two groups of nodes. Partitions add up until [`Fault::Heal`].
    Partition {
        /// One group.
        side: Vec<Node>,
        /// The other. If empty, every node that is not in `side`.
        other: Vec<Node>,
        /// Drop only what `side` sends.
        one_way: bool,
    },
    /// Drops the packets of over so many bytes between two groups of nodes, as a wrong MTU does. It lasts until [`Fault::Heal`].
    DropLarge([Vec<Node>; 2], u32),
    /// Drops this fraction of the packets to and from the node. 0 ends it.
    Loss(Node, f64),
    /// Sets the node's port to this many bytes a second. `None` ends it.
    SlowLink(Node, Option<u64>),
    /// Ends every partition, loss and slow link.
    Heal,
    /// Kills the node and empties its folder. Its input folder stays.
    Wipe(Node),
    /// Kills the node and empties its folder and its input folder: the machine is gone.
    Destroy(Node),
    /// Copies the node's folder as it is at one instant, for [`Fault::RollBack`].
    Snapshot(Node),
    /// Kills the node and puts its folder back as it was at the last snapshot.
    RollBack(Node),
    /// Makes writes to the node's folder fail for lack of space, or work again.
    DiskFull(Node, bool),
    /// Flips one bit in one file, both chosen by the seed. Fails if there is no file to damage.
    Corrupt {
        /// Whose file.
        node: Node,
        /// The part of its folder to choose from, such as `blobs`. Empty for all of it.
        under: String,
        /// The seed.
        seed: u64,
    },
    /// Makes each sync take this much longer. Zero ends it.
    SlowSync(Node, Duration),
    /// Sets how many bytes of input and blobs the node reads a second. `None` lifts the limit.
    ReadRate(Node, Option<u64>),
    /// Sets the node's wall clock this many milliseconds from the true time. 0 ends it.
    Clock(Node, i64),
}

impl Fault {
    /// Every node that it names.
    pub fn nodes(&self) -> Vec<Node> {
        match self {
            Fault::Partition { side, other, .. } => [&side[..], other].concat(),
            Fault::DropLarge(sides, _) => sides.concat(),
            Fault::Loss(node, _) => vec![*node],
            _ => self.on_machine().into_iter().collect(),
        }
    }

    /// The node whose own box has to act. The switch does the rest.
    pub(crate) fn on_machine(&self) -> Option<Node> {
        use Fault::*;
        match *self {
            Partition { .. } | DropLarge(..) | Loss(..) | Heal => None,
            Kill(node) | Restart(node) | Pause(node) | Resume(node) | Wipe(node) => Some(node),
            Destroy(node) | Snapshot(node) | RollBack(node) | Corrupt { node, .. } => Some(node),
            DiskFull(node, _) | SlowSync(node, _) | ReadRate(node, _) => Some(node),
            SlowLink(node, _) | Clock(node, _) | Stop(node) => Some(node),
        }
    }
}

/// What was done, in words.
impl fmt::Display for Fault {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let list = |nodes: &[Node]| match nodes {
            [] => "all others".into(),
            _ => nodes.iter().map(Node::to_string).collect::<Vec<_>>().join(", "),
        };
        match self {
            Fault::Kill(node) => write!(out, "killed {node}"),
            Fault::Restart(node) => write!(out, "restarted {node}"),
            Fault::Stop(node) => write!(out, "stopped {node}"),
            Fault::Pause(node) => write!(out, "paused {node}"),
            Fault::Resume(node) => write!(out, "resumed {node}"),
            Fault::Partition { side, other, one_way: true } => {
                write!(out, "cut the way from {} to {}", list(side), list(other))
            }
            Fault::Partition { side, other, .. } => {
                write!(out, "cut {} off from {}", list(side), list(other))
            }
            Fault::DropLarge([side, other], bytes) => {
                write!(out, "{} and {} lose packets of over {bytes} bytes", list(side), list(other))
            }
            Fault::Loss(node, fraction) => {
                write!(out, "{node} loses {:.1}% of its packets", fraction * 100.0)
            }
            Fault::SlowLink(node, Some(rate)) => {
                write!(out, "{node}'s port carries {rate} bytes a second")
            }
            Fault::SlowLink(node, None) => write!(out, "{node}'s port has its own rate"),
            Fault::Heal => write!(out, "healed the network"),
            Fault::Wipe(node) => write!(out, "killed {node} and wiped its disk"),
            Fault::Destroy(node) => write!(out, "killed {node} and wiped its disk and its input"),
            Fault::Snapshot(node) => write!(out, "took a snapshot of {node}'s disk"),
            Fault::RollBack(node) => write!(out, "killed {node} and rolled its disk back"),
            Fault::DiskFull(node, true) => write!(out, "{node}'s disk is full"),
            Fault::DiskFull(node, false) => write!(out, "{node}'s disk has room"),
            Fault::Corrupt { node, .. } => write!(out, "flipped a bit on {node}'s disk"),
            Fault::SlowSync(node, delay) => write!(out, "{node}'s syncs take {delay:?} longer"),
            Fault::ReadRate(node, Some(rate)) => write!(out, "{node} reads {rate} bytes a second"),
            Fault::ReadRate(node, None) => write!(out, "{node} reads as fast as the host"),
            Fault::Clock(node, offset_ms) => write!(out, "{node}'s clock is off by {offset_ms} ms"),
        }
    }
}
