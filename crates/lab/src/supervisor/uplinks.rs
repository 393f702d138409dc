//! The racks' uplinks: for each rack one shaper on the way out of it, and one on the way in.
//!
//! ```text
//! a node's cable ─► up-A ─► down-B ─► routing, cuts, core and meter ─► a node's port
//! ```
//!
//! Each is a cable with both ends in the supervisor's namespace, through which a packet is diverted
//! before it is routed. So the meter, which comes last, sees only what every link has passed. A packet
//! that stays in its rack meets no uplink, and neither the core nor the meter.

use super::netns::{ip, tc};
use super::shaper;
use super::wiring::{INNER, NO_OFFLOAD, OUTER};
use crate::{Node, Shape};
use anyhow::Result;

/// The filters for packets that have left their racks, or came from none.
const BETWEEN_RACKS: usize = 2;

/// The number of the filters for what a rack's nodes send, and of those for what they are sent.
pub fn blocks(rack: usize) -> [usize; 2] {
    [10 + 2 * rack, 11 + 2 * rack]
}

/// The devices whose queues are the uplinks.
pub fn devices(shape: &Shape) -> impl Iterator<Item = String> {
    shape.uplinks().flat_map(|rack| [format!("up-{rack}"), format!("down-{rack}")])
}

/// The `u32` conditions for packets whose `src` or `dst` is in a rack.
pub fn matches(shape: &Shape, end: &str, rack: usize) -> impl Iterator<Item = String> {
    let members = shape.worker_nodes().filter(move |node| shape.uplink_of(*node) == Some(rack));
    members.map(move |node| format!("match ip {end} {}/32", node.address()))
}

/// Builds the uplinks, if the lab has any.
pub fn build(shape: &Shape) -> Result<()> {
    let Some(rate) = shape.uplink_rate() else { return Ok(()) };
    let (inner, outer, mut script) = (INNER.hardware, OUTER.hardware, String::new());
    for device in devices(shape) {
        ip(&format!(
            "link add name {device} address {outer} {NO_OFFLOAD} type veth \
             peer name {device}-end address {inner} {NO_OFFLOAD}\n"
        ))?;
        tc(&shaper::install(&device, rate, shape.core_buffer_bytes, &[]))?;
        ip(&format!("link set dev {device} up\nlink set dev {device}-end up\n"))?;
        if device.starts_with("up") {
            script += &format!("qdisc add dev {device}-end ingress_block {BETWEEN_RACKS} clsact\n");
        }
    }
    script += &shaper::pass(BETWEEN_RACKS, shaper::matches(shape.unshaped_ports()));
    for rack in shape.uplinks() {
        let [sent, _] = blocks(rack);
        let staying = shaper::matches(shape.unshaped_ports()).chain(matches(shape, "dst", rack));
        script += &shaper::pass(sent, staying);
        script += &shaper::divert(sent, shaper::ANY, &format!("up-{rack}"));
        for condition in matches(shape, "dst", rack) {
            script += &shaper::divert(BETWEEN_RACKS, &condition, &format!("down-{rack}"));
        }
    }
    tc(&script).map(drop)
}

/// The number of the filters for what a node sends, if the lab has uplinks.
pub fn first_block(shape: &Shape, node: Node) -> Option<usize> {
    let block = shape.uplink_of(node).map_or(BETWEEN_RACKS, |rack| blocks(rack)[0]);
    shape.uplink_slots.and(Some(block))
}
