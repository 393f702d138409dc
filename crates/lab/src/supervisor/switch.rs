//! The middle of the switch: the partition bounds, and the core that all ports share.
//!
//! A packet is routed, meets the partition bounds, and is diverted through the core just before its
//! way out. So what is cut never loads the core or reaches the meter. Control packets are counted
//! and, unless the lab is told to shape them, not diverted: the core is one serial queue, and their
//! number does not scale down with the port rate.

use super::netns::{ip, nft, nft_counters, tc};
use super::wiring::NO_OFFLOAD;
use super::{shaper, uplinks};
use crate::{Node, Shape};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::collections::BTreeMap;

/// The device whose queue is the core.
pub const CORE: &str = "core";

const DROP: &str = "counter name cut drop";

/// The switch's faults, as nftables rules.
pub struct Switch {
    /// The devices of the core and the uplinks.
    shared: Vec<String>,
    partitions: Vec<String>,
    losses: BTreeMap<Node, f64>,
}

/// What the switch has counted since it was built.
#[derive(Clone, Copy, Default)]
pub struct Counters {
    pub control_packets: u64,
    pub control_bytes: u64,
    pub cut_packets: u64,
    pub core_drops: u64,
    /// Counted on the boxes that have the ports.
    pub port_drops: u64,
}

/// The number of the filters for what is sent to the nodes behind an uplink, or behind none.
fn last_block(rack: Option<usize>) -> usize {
    rack.map_or(1, |rack| uplinks::blocks(rack)[1])
}

impl Switch {
    /// Builds the core, and puts it in front of each of these devices.
    pub fn build(shape: &Shape, devices: &[String]) -> Result<Switch> {
        ip(&format!("link add {CORE} {NO_OFFLOAD} txqueuelen 1000 type ifb\n"))?;
        tc(&shaper::install(CORE, shape.core_rate(), shape.core_buffer_bytes, &[]))?;
        ip(&format!("link set {CORE} up\n"))?;

        let mut script = String::new();
        for device in devices {
            let node = device.parse::<Node>().ok();
            let ingress = node.and_then(|node| uplinks::first_block(shape, node));
            let ingress = ingress.map_or(String::new(), |block| format!("ingress_block {block}"));
            let egress = last_block(node.and_then(|node| shape.uplink_of(node)));
            script += &format!("qdisc add dev {device} {ingress} egress_block {egress} clsact\n");
        }
        for rack in shape.uplinks().map(Some).chain([None]) {
            let local = rack.into_iter().flat_map(|rack| uplinks::matches(shape, "src", rack));
            let passing = shaper::matches(shape.unshaped_ports()).chain(local);
            script += &shaper::pass(last_block(rack), passing);
            script += &shaper::divert(last_block(rack), shaper::ANY, CORE);
        }
        tc(&script)?;
        uplinks::build(shape)?;

        let count = |port| {
            ["sport", "dport"].map(|end| format!("tcp {end} {port} counter name control accept\n"))
        };
        nft(&format!(
            "table ip lab {{\n counter control {{}}\n counter cut {{}}\n chain cuts {{}}\n\
             chain forward {{\n type filter hook forward priority 0\n jump cuts\n {} }}\n}}\n",
            shape.control_ports.iter().flat_map(count).collect::<String>()
        ))?;
        let shared = uplinks::devices(shape).chain([CORE.into()]).collect();
        Ok(Switch { shared, partitions: Vec::new(), losses: BTreeMap::new() })
    }

    /// Gives the core and every uplink this rate.
    pub fn set_rate(&mut self, rate: u64) -> Result<()> {
        self.shared.iter().try_for_each(|device| tc(&shaper::set_rate(device, rate)).map(drop))
    }

    /// Cuts `side` off from `other`, or from everyone else if that is empty.
    pub fn partition(&mut self, side: &[Node], other: &[Node], one_way: bool) -> Result<()> {
        self.drop_between(side, other, one_way, "")
    }

    pub fn drop_large(&mut self, [side, other]: &[Vec<Node>; 2], bytes: u32) -> Result<()> {
        self.drop_between(side, other, false, &format!("meta length > {bytes}"))
    }

    fn drop_between(
        &mut self,
        side: &[Node],
        other: &[Node],
        one_way: bool,
        which: &str,
    ) -> Result<()> {
        ensure!(!side.is_empty(), "a partition needs a node on its first side");
        let set = |nodes: &[Node]| {
            let addresses: Vec<_> = nodes.iter().map(|node| node.address().to_string()).collect();
            format!("{{ {} }}", addresses.join(", "))
        };
        let (side, other) =
            (set(side), if other.is_empty() { format!("!= {}", set(side)) } else { set(other) });
        self.partitions.push(format!("ip saddr {side} ip daddr {other} {which}"));
        if !one_way {
            self.partitions.push(format!("ip saddr {other} ip daddr {side} {which}"));
        }
        self.apply()
    }

    pub fn lose(&mut self, node: Node, fraction: f64) -> Result<()> {
        ensure!(
            (0.0..=1.0).contains(&fraction),
            "a loss is a fraction from 0 to 1, not {fraction}"
        );
        self.losses.insert(node, fraction);
        self.losses.retain(|_, fraction| *fraction > 0.0);
        self.apply()
    }

    pub fn heal(&mut self) -> Result<()> {
        (self.partitions, self.losses) = Default::default();
        self.apply()
    }

    pub fn counters(&self) -> Result<Counters> {
        let listing: Value = serde_json::from_str(&nft_counters()?)?;
        let read = |name: &str, unit: &str| {
            let mut counters =
                listing["nftables"].as_array().into_iter().flatten().map(|entry| &entry["counter"]);
            let counter = counters.find(|counter| counter["name"] == name);
            counter
                .and_then(|counter| counter[unit].as_u64())
                .context("the switch has lost its counters")
        };
        Ok(Counters {
            control_packets: read("control", "packets")?,
            control_bytes: read("control", "bytes")?,
            cut_packets: read("cut", "packets")?,
            core_drops: shaper::drops(|device| self.shared.iter().any(|shared| shared == device))?,
            port_drops: 0,
        })
    }

    fn apply(&self) -> Result<()> {
        let losses = self.losses.iter().flat_map(|(node, fraction)| {
            let (address, highest) = (node.address(), ((fraction * 1e6) as u32).saturating_sub(1));
            ["saddr", "daddr"]
                .map(|end| format!("ip {end} {address} numgen random mod 1000000 <= {highest}"))
        });
        let conditions = self.partitions.iter().cloned().chain(losses);
        let rules: String = conditions
            .map(|condition| format!("add rule ip lab cuts {condition} {DROP}\n"))
            .collect();
        nft(&format!("flush chain ip lab cuts\n{rules}"))
    }
}
