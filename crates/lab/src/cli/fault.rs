//! `sluice-lab fault`: faults as people type them.

use crate::{Fault, Lab, Node};
use anyhow::{Result, anyhow, ensure};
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
    /// The faults that are meant, with `leader` standing for whoever leads now, and a rack for each of
    /// its workers.
    pub fn resolve(self, lab: &Lab) -> Result<Vec<Fault>> {
        let named = |name: &str| match name {
            "leader" => Ok(vec![lab.leader()?]),
            _ if name.starts_with("rack") => {
                let workers = lab.shape().workers_in(name);
                ensure!(!workers.is_empty(), "the lab has no {name}; see `sluice-lab up --racks`");
                Ok(workers)
            }
            _ => Ok(vec![name.parse::<Node>().map_err(|error| anyhow!(error))?]),
        };
        let many = |names: &str| {
            anyhow::Ok(names.split_terminator(',').map(named).collect::<Result<Vec<_>>>()?.concat())
        };
        let each = |name: String, fault: &dyn Fn(Node) -> Fault| {
            Ok(named(&name)?.into_iter().map(fault).collect())
        };
        match self {
            Request::Kill { node } => each(node, &Fault::Kill),
            Request::Restart { node } => each(node, &Fault::Restart),
            Request::Pause { node } => each(node, &Fault::Pause),
            Request::Resume { node } => each(node, &Fault::Resume),
            Request::Partition { side, other, one_way } => Ok(vec![Fault::Partition {
                side: many(&side)?,
                other: many(&other.unwrap_or_default())?,
                one_way,
            }]),
            Request::Loss { node, share } => each(node, &|node| Fault::Loss(node, share)),
            Request::SlowLink { node, rate } => each(node, &|node| Fault::SlowLink(node, rate)),
            Request::Heal => Ok(vec![Fault::Heal]),
            Request::Wipe { node } => each(node, &Fault::Wipe),
            Request::Destroy { node } => each(node, &Fault::Destroy),
            Request::Snapshot { node } => each(node, &Fault::Snapshot),
            Request::Rollback { node } => each(node, &Fault::RollBack),
            Request::DiskFull { node, off } => each(node, &|node| Fault::DiskFull(node, !off)),
            Request::Corrupt { node, under, seed } => {
                each(node, &|node| Fault::Corrupt { node, under: under.clone(), seed })
            }
            Request::SlowSync { node, delay } => each(node, &|node| Fault::SlowSync(node, delay)),
            Request::ReadRate { node, rate } => each(node, &|node| Fault::ReadRate(node, rate)),
            Request::Clock { node, offset } => each(node, &|node| Fault::Clock(node, offset)),
        }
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
