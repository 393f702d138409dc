//! Cables: a pair of virtual devices between each node and the supervisor's namespace, which routes
//! among them.
//!
//! The star is routed and not bridged, so a node knows one neighbour and not a thousand. Nothing
//! asks for a hardware address: every cable has the same two.

use super::netns::{Netns, ip, sysctl, tc};
use super::shaper;
use crate::{Node, Shape};
use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

/// One end of a cable, as the other end knows it.
pub struct End {
    pub address: &'static str,
    pub hardware: &'static str,
}

/// The end that is nearer to the core.
pub const INNER: End = End { address: "10.0.0.1", hardware: "02:00:00:00:00:01" };
/// The end that is nearer to the node.
pub const OUTER: End = End { address: "10.0.0.2", hardware: "02:00:00:00:00:02" };

/// Turns segmentation offload off, so that shapers, queues and the meter see packets as a wire
/// would.
pub const NO_OFFLOAD: &str = "mtu 1500 gso_max_segs 1";

/// How many nodes are wired at once. More only queue for the kernel's one lock on network devices.
const BUILDERS: usize = 8;

/// Makes this namespace a router.
pub fn become_router() -> Result<()> {
    quiet_ipv6();
    sysctl("ipv4/ip_forward", "1")?;
    for setting in
        ["all/rp_filter", "default/rp_filter", "all/send_redirects", "default/send_redirects"]
    {
        sysctl(&format!("ipv4/conf/{setting}"), "0")?;
    }
    ip("link set lo up\n").map(drop)
}

/// Makes a namespace for each node, plugs it into a port that has the node's name, and routes to it
/// in `table`.
pub fn plug_in(shape: &Shape, nodes: &[Node], table: &str) -> Result<Vec<Netns>> {
    let build = |nodes: &[Node]| {
        nodes.iter().map(|&node| build_node(shape, node)).collect::<Result<Vec<_>>>()
    };
    let built = std::thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(BUILDERS).max(1));
        let builders: Vec<_> = shares.map(|share| scope.spawn(move || build(share))).collect();
        builders
            .into_iter()
            .map(|builder| builder.join().expect("it does not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    tc(&nodes.iter().map(|&node| shaper_for(shape, node, &node.to_string())).collect::<String>())?;
    let open =
        |node: &Node| connect(&node.to_string(), &OUTER) + &route(*node, &node.to_string(), table);
    ip(&nodes.iter().map(open).collect::<String>())?;
    Ok(built.into_iter().flatten().collect())
}

/// Changes the rate of a node's port, both ways.
pub fn set_port_rate(node: Node, netns: &Netns, rate: u64) -> Result<()> {
    tc(&shaper::set_rate(&node.to_string(), rate))?;
    netns.inside(|| tc(&shaper::set_rate("eth0", rate))).map(drop)
}

/// An `ip` script that brings `device` up and tells it what is at its far end.
pub fn connect(device: &str, far: &End) -> String {
    let End { address, hardware } = far;
    format!(
        "link set {device} up\nneigh add {address} lladdr {hardware} dev {device} nud permanent\n"
    )
}

/// An `ip` command that sends a node's packets outwards through `device`.
pub fn route(node: Node, device: &str, table: &str) -> String {
    format!(
        "route add {} via {} dev {device} onlink table {table}\n",
        node.address(),
        OUTER.address
    )
}

fn build_node(shape: &Shape, node: Node) -> Result<Netns> {
    let netns = Netns::create()?;
    netns.inside(|| {
        quiet_ipv6();
        spread_receiving();
        let (inner, outer, supervisor) = (INNER.hardware, OUTER.hardware, std::process::id());
        // The route names CUBIC, as a namespace inherits whatever the host prefers.
        ip(&format!(
            "link set lo up\n\
             link add eth0 address {outer} {NO_OFFLOAD} type veth \
             peer name {node} address {inner} {NO_OFFLOAD} netns {supervisor}\n\
             address add {}/32 dev eth0\n\
             {}\
             route add 10.0.0.0/8 via {} dev eth0 onlink congctl cubic\n",
            node.address(),
            connect("eth0", &INNER),
            INNER.address,
        ))?;
        tc(&shaper_for(shape, node, "eth0"))
    })?;
    Ok(netns)
}

fn shaper_for(shape: &Shape, node: Node, device: &str) -> String {
    shaper::install(
        device,
        shape.port_rate_of(node),
        shape.port_buffer_bytes,
        shape.unshaped_ports(),
    )
}

/// Keeps new devices from announcing themselves. A kernel without IPv6 has nothing to set.
fn quiet_ipv6() {
    let _ = sysctl("ipv6/conf/default/disable_ipv6", "1");
}

/// Has new devices hand what they receive to any of the lab's processors, if it has many. Otherwise
/// every node's TCP runs on the one that is working the core's queue, and short transfers come to
/// measure that processor. Where all are busy, though, a packet would only wait for two of them. A
/// kernel before 6.4 cannot be asked this.
fn spread_receiving() {
    const MANY: usize = 24;
    let Ok(allowed) = sched_getaffinity(Pid::from_raw(0)) else { return };
    let has = |cpu| allowed.is_set(cpu).unwrap_or(false);
    if (0..CpuSet::count()).filter(|cpu| has(*cpu)).count() < MANY {
        return;
    }
    let word = |index: usize| {
        (0..32).filter(|bit| has(index * 32 + bit)).map(|bit| 1u32 << bit).sum::<u32>()
    };
    let words = (0..CpuSet::count() / 32).rev().map(word).skip_while(|word| *word == 0);
    let _ = sysctl(
        "core/rps_default_mask",
        &words.map(|word| format!("{word:x}")).collect::<Vec<_>>().join(","),
    );
}
