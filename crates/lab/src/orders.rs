//! What a supervisor can be asked: a line of JSON, answered by a line of JSON.

use crate::{Fault, Node};
use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io::{BufRead, Read, Write};
use std::path::PathBuf;

/// Enough for a list of some millions of transfers.
const MAX_LINE_BYTES: u64 = 1 << 30;

/// An order from a [`Lab`](crate::Lab), whose methods say what each one means.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    Describe,
    Detach,
    Down,
    /// Starts these nodes, a stagger apart.
    Start(Vec<Node>),
    StartTimes,
    Exits,
    Fault(Fault),
    Usage(Vec<Node>),
    Deliver,
    Share(PathBuf),
    /// Asks for the [`NodeEntry`] of a node. If none is named, it is that of the least busy client,
    /// which counts as busy while the connection lasts.
    Enter(Option<Node>),
    /// Sets the rate of the core and of every uplink.
    CoreRate(u64),
    Calibrate,
    Calibration,
    ResetMeter,
    Reading,
    Transfers,
    CarriedBytes,
    /// Asks how much of the pcap file is complete.
    Pcap,
}

/// What a process needs in order to be on a node.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub node: Node,
    /// The node's network namespace, as a descriptor in the supervisor.
    pub netns_fd: i32,
    /// The list of members of the node's cgroup.
    pub cgroup: Option<PathBuf>,
    pub environment: Vec<(String, PathBuf)>,
}

pub fn send(to: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    to.write_all(&line)?;
    Ok(to.flush()?)
}

pub fn receive<T: DeserializeOwned>(from: &mut impl BufRead) -> Result<T> {
    let mut line = Vec::new();
    from.take(MAX_LINE_BYTES).read_until(b'\n', &mut line)?;
    ensure!(line.ends_with(b"\n"), "the lab's supervisor has ended");
    serde_json::from_slice(&line).context("the supervisor is from another build of sluice-lab")
}

pub fn answer<T: Serialize>(to: &mut impl Write, outcome: Result<T>) -> Result<()> {
    send(to, &outcome.map_err(|error| format!("{error:#}")))
}

pub fn outcome<T: DeserializeOwned>(from: &mut impl BufRead) -> Result<T> {
    receive::<Result<T, String>>(from)?.map_err(|error| anyhow!(error))
}
