//! The one kind of shaper, used for uplinks, for the core and for ports. These functions write `tc`
//! scripts.
//!
//! ```text
//! a control port ──────────────────────► at once
//! under 128 bytes ─► queue ─► rate ────► first
//! all else ────────► drop-tail ─► rate ►
//! ```
//!
//! Small packets have an allowance of their own, because a switch that carries K transfers also
//! carries their acknowledgements, and because at a scaled-down rate waiting behind even one full
//! packet is a long time.

use super::netns::tc;
use anyhow::Result;
use serde_json::Value;

/// A shaper may make up for this much lateness of its timer, and so for no more idleness than this.
const BURST_MS: u64 = 2;
const SMALL_BURST_BYTES: u64 = 16_000;
const SMALL_QUEUE_PACKETS: u32 = 1000;

/// Shapes what `device` sends. This is much quicker while the device is down.
pub fn install(device: &str, rate: u64, buffer_bytes: u64, control_ports: &[u16]) -> String {
    let filter = format!("filter add dev {device} parent 1: protocol ip prio 1 u32");
    // The class 1:0 is HTB's way round itself.
    let control: String =
        matches(control_ports).map(|port| format!("{filter} {port} flowid 1:0\n")).collect();
    format!(
        "qdisc add dev {device} root handle 1: htb default 2\n\
         {classes}\
         qdisc add dev {device} parent 1:1 pfifo limit {SMALL_QUEUE_PACKETS}\n\
         qdisc add dev {device} parent 1:2 bfifo limit {buffer_bytes}\n\
         {control}\
         {filter} match u16 0 0xff80 at 2 flowid 1:1\n",
        classes = set_rate(device, rate)
    )
}

/// Sets the rate, in bytes a second.
pub fn set_rate(device: &str, rate: u64) -> String {
    let burst = (rate * BURST_MS / 1000).max(1);
    let class = |(number, burst): (u8, u64)| {
        format!(
            "class replace dev {device} parent 1: classid 1:{number} htb prio {number} \
             quantum 1514 rate {rate}bps burst {burst} cburst {burst}\n"
        )
    };
    [(1, burst.max(SMALL_BURST_BYTES)), (2, burst)].map(class).concat()
}

/// The `u32` conditions for TCP from or to any of these ports.
pub fn matches(ports: &[u16]) -> impl Iterator<Item = String> {
    let one = |port, end| format!("match ip protocol 6 0xff match ip {end} {port} 0xffff");
    ports.iter().flat_map(move |port| [one(port, "sport"), one(port, "dport")])
}

/// The condition that every packet meets.
pub const ANY: &str = "match u32 0 0";

/// Has a block of filters leave alone the packets that meet any of these conditions.
pub fn pass(block: usize, conditions: impl Iterator<Item = String>) -> String {
    conditions.map(|condition| in_block(block, &condition, "flowid 1:1")).collect()
}

/// Has a block of filters send the packets that meet a condition through `device`.
pub fn divert(block: usize, condition: &str, device: &str) -> String {
    in_block(block, condition, &format!("action mirred egress redirect dev {device}"))
}

fn in_block(block: usize, condition: &str, verdict: &str) -> String {
    format!("filter add block {block} protocol ip prio 1 u32 {condition} {verdict}\n")
}

/// What the shapers of the chosen devices in this namespace have dropped.
pub fn drops(chosen: impl Fn(&str) -> bool) -> Result<u64> {
    let queues: Vec<Value> = serde_json::from_str(&tc("qdisc show\n")?)?;
    let shapers = queues
        .iter()
        .filter(|queue| queue["kind"] == "htb" && queue["dev"].as_str().is_some_and(&chosen));
    Ok(shapers.filter_map(|shaper| shaper["drops"].as_u64()).sum())
}
