//! The nodes on one box, and the few things that they can be asked to do.

use super::calibration::Streams;
use super::host::Host;
use super::{locked, processes, shaper, wiring};
use crate::layout::Layout;
use crate::{Fault, Node, Shape, Usage};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// Something for one box to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    Start(Node),
    Exits,
    Fault(Fault),
    Usage(Vec<Node>),
    PortDrops,
    /// Take one calibration stream.
    Listen(Node),
    /// Send one, from the first node to the second.
    Stream(Node, Node),
    EndStreams,
}

pub struct HostNodes {
    hosts: BTreeMap<Node, Mutex<Host>>,
    streams: Streams,
}

impl HostNodes {
    /// Builds the nodes of box `number`, with the routes to them in `table`.
    pub fn build(
        layout: &Layout,
        shape: &Arc<Shape>,
        number: usize,
        table: &str,
    ) -> Result<HostNodes> {
        let splits_preload = layout.shim().to_string_lossy().contains([':', ';']);
        ensure!(
            !splits_preload,
            "the path of a lab's folder cannot have a colon or a semicolon: choose another"
        );
        std::fs::write(layout.shim(), SHIM)?;
        std::fs::create_dir(layout.shared())?;
        wiring::become_router()?;
        let nodes: Vec<Node> = shape.nodes().filter(|&node| shape.box_of(node) == number).collect();
        let namespaces = wiring::plug_in(shape, &nodes, table)?;
        let host = |(node, netns)| Ok((node, Mutex::new(Host::new(node, layout, shape, netns)?)));
        let hosts = nodes.into_iter().zip(namespaces).map(host).collect::<Result<_>>()?;
        Ok(HostNodes { hosts, streams: Streams::default() })
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        self.hosts.keys().copied()
    }

    pub fn host(&self, node: Node) -> Result<MutexGuard<'_, Host>> {
        let host =
            self.hosts.get(&node).with_context(|| format!("there is no {node} on this box"))?;
        Ok(locked(host))
    }

    pub fn perform(&self, task: Task) -> Result<Value> {
        Ok(match task {
            Task::Start(node) => json!(self.host(node)?.start()?),
            Task::Exits => {
                let mut exits = Vec::new();
                for node in self.nodes() {
                    exits.extend(self.host(node)?.exits()?.iter().map(|how| json!((node, how))));
                }
                exits.into()
            }
            Task::Fault(fault) => match fault.on_machine() {
                Some(node) => json!(self.host(node)?.suffer(&fault)?),
                None => json!(
                    self.nodes().try_for_each(|node| self.host(node)?.suffer(&fault).map(drop))?
                ),
            },
            Task::Usage(nodes) => {
                let here = || nodes.iter().filter_map(|&node| self.host(node).ok());
                let namespaces = here().map(|host| host.netns().inode()).collect::<Result<_>>()?;
                let read_bytes = here().map(|host| host.read_bytes()).sum::<Result<_>>()?;
                json!(Usage { read_bytes, ..processes::usage(&processes::within(&namespaces)?) })
            }
            Task::PortDrops => json!(shaper::drops(|device| device.parse::<Node>().is_ok())?),
            Task::Listen(node) => json!(self.streams.listen(self.host(node)?.netns())?),
            Task::Stream(from, to) => json!(self.streams.send(self.host(from)?.netns(), to)?),
            Task::EndStreams => json!(self.streams.end()),
        })
    }
}
