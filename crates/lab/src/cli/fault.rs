//! `sluice-lab fault`: faults as people type them.

use crate::{Fault, Lab, Node};
use anyhow::{Result, anyhow};
use sluice_protocol::units::{parse_duration, parse_rate};
use std::time::Duration;

#[derive(Debug, clap::Subcommand)]
pub enum Request {
    /// Kill every process on a node
    Kill { node: String },
    /// Kill a node if it is alive, and start it again
    Restart { node: String },
    /// Freeze a node's processes
    Pause { node: String },
    /// Wake them
    Resume { node: String },
    /// Cut nodes off from some others, or from all others
    Partition {
        /// Nodes, with commas
        side: String,
        /// The nodes that they cannot reach [default: all the rest]
        other: Option<String>,
        /// Drop only what SIDE sends
        // Tests a link that fails in one direction; there is no measured gain. It is off since a
        // partition usually means both. Turn it on for a node that hears but is not heard. No
        // journal entry treats it.
        #[arg(long)]
        one_way: bool,
    },
    /// Drop a share of a node's packets, such as 5% or 0.05
    Loss {
        node: String,
        #[arg(value_parser = parse_fraction)]
        share: f64,
    },
    /// Set a node's port to a rate, or back without one
    SlowLink {
        node: String,
        #[arg(value_parser = parse_rate)]
        rate: Option<u64>,
    },
    /// End every partition, loss and slow link
    Heal,
    /// Kill a node and empty its folder
    Wipe { node: String },
    /// Kill a node and empty its folder and its input
    Destroy { node: String },
    /// Remember a node's folder as it is now
    Snapshot { node: String },
    /// Kill a node and put its folder back to the snapshot
    #[command(alias = "roll-back")]
    Rollback { node: String },
    /// Make a node's writes fail for lack of space
    DiskFull {
        node: String,
        /// Make room again
        #[arg(long)]
        off: bool,
    },
    /// Flip one bit in one of a node's files
    Corrupt {
        node: String,
        /// Choose only in this part of its folder, such as blobs
        #[arg(long, default_value = "")]
        under: String,
        /// Chooses the file and the bit
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Add a delay to each of a node's syncs, such as 200ms; 0 ends it
    SlowSync {
        node: String,
        #[arg(value_parser = parse_duration)]
        delay: Duration,
    },
    /// Set how fast a node reads input, such as 2MB/s, or lift the limit without one
    ReadRate {
        node: String,
        #[arg(value_parser = parse_rate)]
        rate: Option<u64>,
    },
    /// Set a node's wall clock off by a time, such as 1h or -30s; 0 ends it
    Clock {
        node: String,
        #[arg(allow_hyphen_values = true, value_parser = parse_offset_ms)]
        offset: i64,
    },
}

impl Request {
    /// The fault that is meant, with `leader` standing for whoever leads now.
    pub fn resolve(self, lab: &Lab) -> Result<Fault> {
        let one = |name: &str| match name {
            "leader" => lab.leader(),
            _ => name.parse::<Node>().map_err(|error| anyhow!(error)),
        };
        let many = |names: &str| names.split_terminator(',').map(one).collect::<Result<_>>();
        Ok(match self {
            Request::Kill { node } => Fault::Kill(one(&node)?),
            Request::Restart { node } => Fault::Restart(one(&node)?),
            Request::Pause { node } => Fault::Pause(one(&node)?),
            Request::Resume { node } => Fault::Resume(one(&node)?),
            Request::Partition { side, other, one_way } => Fault::Partition {
                side: many(&side)?,
                other: many(&other.unwrap_or_default())?,
                one_way,
            },
            Request::Loss { node, share } => Fault::Loss(one(&node)?, share),
            Request::SlowLink { node, rate } => Fault::SlowLink(one(&node)?, rate),
            Request::Heal => Fault::Heal,
            Request::Wipe { node } => Fault::Wipe(one(&node)?),
            Request::Destroy { node } => Fault::Destroy(one(&node)?),
            Request::Snapshot { node } => Fault::Snapshot(one(&node)?),
            Request::Rollback { node } => Fault::RollBack(one(&node)?),
            Request::DiskFull { node, off } => Fault::DiskFull(one(&node)?, !off),
            Request::Corrupt { node, under, seed } => {
                Fault::Corrupt { node: one(&node)?, under, seed }
            }
            Request::SlowSync { node, delay } => Fault::SlowSync(one(&node)?, delay),
            Request::ReadRate { node, rate } => Fault::ReadRate(one(&node)?, rate),
            Request::Clock { node, offset } => Fault::Clock(one(&node)?, offset),
        })
    }
}

fn parse_fraction(text: &str) -> Result<f64> {
    Ok(match text.strip_suffix('%') {
        Some(percent) => percent.parse::<f64>()? / 100.0,
        None => text.parse()?,
    })
}

fn parse_offset_ms(text: &str) -> Result<i64, String> {
    let (sign, span) = text.strip_prefix('-').map_or((1, text), |span| (-1, span));
    Ok(sign
        * i64::try_from(parse_duration(span)?.as_millis()).map_err(|error| error.to_string())?)
}
