//! Finds the ports that are far slower than the rest, by timing the transfers that run anyway.
//!
//! A transfer's time says little by itself: a short one is mostly latency, a busy leader hears of
//! its end late, and either end may be the slow one. So each is compared with what transfers of its
//! size have lately taken on other ports, and a port is called slow only if most of its transfers
//! are late, for a while, and with several peers. Times are measured against what the stated rates
//! allow, so a slow port that has said so is not called slow.

use super::{Port, Route};
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_protocol::{End, Time};
use std::time::Duration;

pub(super) struct PortSpeeds {
    full_rate: u64,
    sending: Direction,
    receiving: Direction,
    /// The bytes a second that each slow port carried, and when that was.
    slow: FxHashMap<Port, (u64, Time)>,
}

/// The measurements of all ports in one direction.
#[derive(Default)]
struct Direction {
    /// By size class and group: how many times longer a transfer takes than its bytes need, and when
    /// one last did.
    paces: FxHashMap<u32, [Option<(f64, Time)>; PACE_GROUPS]>,
    gauges: FxHashMap<Port, Gauge>,
}

#[derive(Default)]
struct Gauge {
    window: Window,
    /// The windows in a row that were slow, and a few of the peers with which they were.
    slow_windows: u32,
    peers: Vec<Port>,
}

#[derive(Default)]
struct Window {
    bytes: u64,
    took_s: f64,
    usual_s: f64,
    transfers: u32,
    late_transfers: u32,
}

impl PortSpeeds {
    pub fn new(full_rate: u64) -> PortSpeeds {
        let (sending, receiving, slow) = Default::default();
        PortSpeeds { full_rate, sending, receiving, slow }
    }

    /// The bytes a second that a port carries, if it is slow.
    pub fn slow_rate(&self, now: Time, port: Port) -> Option<u64> {
        let (rate, seen) = *self.slow.get(&port)?;
        (now - seen < VERDICT_LASTS).then_some(rate)
    }

    /// Notes how long some bytes had their slot to themselves, on a route that should carry `rate`.
    pub fn observe(&mut self, now: Time, route: Route, rate: u64, bytes: u64, took: Duration) {
        self.observe_in(0, now, route, rate, bytes, took)
    }

    /// The same for a turn of a sweep. Its receiver has timed it, so it is compared only with other turns.
    pub fn observe_turn(&mut self, now: Time, route: Route, rate: u64, bytes: u64, took: Duration) {
        self.observe_in(u64::BITS, now, route, rate, bytes, took)
    }

    fn observe_in(
        &mut self,
        first_class: u32,
        now: Time,
        route: Route,
        rate: u64,
        bytes: u64,
        took: Duration,
    ) {
        if bytes == 0 || route.involves_client() || route.from.port == route.to.port {
            return;
        }
        let needs_s = bytes as f64 / rate as f64;
        let at_full_rate = (needs_s * self.full_rate as f64).round() as u64;
        let class = at_full_rate.min(self.full_rate / 1000 * LONG_TRANSFER_MS).max(1).ilog2() / 2;
        let class = first_class + class;
        let (from, to, took_s) = (route.from.port, route.to.port, took.as_secs_f64());
        for (end, port, peer) in [(End::Sender, from, to), (End::Receiver, to, from)] {
            if self.slow_rate(now, peer).is_some() {
                continue;
            }
            let direction = match end {
                End::Sender => &mut self.sending,
                End::Receiver => &mut self.receiving,
            };
            let Some(pace) = direction.compare(now, class, port, took_s / needs_s) else {
                continue;
            };
            let usual_s = needs_s * pace.max(1.0);
            let gauge = direction.gauges.entry(port).or_default();
            if let Some(rate) = gauge.add(peer, bytes, took_s, usual_s) {
                self.slow.insert(port, (rate, now));
            }
        }
    }
}

impl Direction {
    /// Records a transfer's pace, and returns the usual one on other ports, if that is known.
    fn compare(&mut self, now: Time, class: u32, port: Port, pace: f64) -> Option<f64> {
        let groups = self.paces.entry(class).or_default();
        let fresh =
            |it: Option<(f64, Time)>| it.filter(|it| now - it.1 < PACE_LASTS).map(|it| it.0);
        let own = port.0 as usize % PACE_GROUPS;
        let earlier = fresh(groups[own].take()).unwrap_or(pace);
        let mut others = Vec::from_iter(groups.iter().copied().filter_map(fresh));
        groups[own] = Some((earlier + NEW_PACE_WEIGHT * (pace - earlier), now));
        others.sort_unstable_by(f64::total_cmp);
        (others.len() >= MIN_PACE_GROUPS).then(|| others[others.len() / 2])
    }
}

impl Gauge {
    /// Adds a transfer. Returns the port's rate if this shows the port to be slow.
    fn add(&mut self, peer: Port, bytes: u64, took_s: f64, usual_s: f64) -> Option<u64> {
        let (window, is_late) = (&mut self.window, took_s > SLOW_PORT_FACTOR * usual_s);
        window.bytes = window.bytes.saturating_add(bytes);
        window.took_s += took_s;
        window.usual_s += usual_s;
        window.transfers += 1;
        window.late_transfers += u32::from(is_late);
        if is_late && self.peers.len() < MIN_SLOW_PEERS && !self.peers.contains(&peer) {
            self.peers.push(peer);
        }
        if window.took_s < PORT_WINDOW_S {
            return None;
        }
        let Window { bytes, took_s, usual_s, transfers, late_transfers } = std::mem::take(window);
        // One long stall among prompt transfers is a busy process, and not a slow port.
        if took_s <= SLOW_PORT_FACTOR * usual_s || 2 * late_transfers <= transfers {
            *self = Gauge::default();
            return None;
        }
        self.slow_windows = self.slow_windows.saturating_add(1);
        let is_proven = self.slow_windows >= MIN_SLOW_WINDOWS && self.peers.len() >= MIN_SLOW_PEERS;
        is_proven.then_some((bytes as f64 / took_s) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Endpoint, Flow, NodeId};
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use sluice_protocol::Purpose;

    const RATE: u64 = 600_000;

    /// The slow ports after 40 workers have sent small transfers to 8 of them for 20 s. `stretch`
    /// gives each transfer's time as a multiple of what its bytes need.
    fn slow_ports(stretch: impl FnMut(Time, [u32; 2], &mut StdRng) -> f64) -> Vec<u32> {
        slow_ports_among(|_| RATE, stretch)
    }

    /// The same, with a stated rate for each pair. The stretch is still that of the full rate.
    fn slow_ports_among(
        stated: fn([u32; 2]) -> u64,
        mut stretch: impl FnMut(Time, [u32; 2], &mut StdRng) -> f64,
    ) -> Vec<u32> {
        let (mut speeds, mut rng) = (PortSpeeds::new(RATE), StdRng::seed_from_u64(1));
        let mut now = Time(0);
        for _ in 0..20_000 {
            now = now + Duration::from_millis(1);
            let ends = [rng.random_range(0..40), rng.random_range(0..8)];
            let [from, to] = ends.map(|it| Endpoint { node: NodeId(it), port: Port(it) });
            let route = Route { flow: Flow::Repair, purpose: Purpose::Shuffle, from, to };
            let bytes = rng.random_range(500..8000);
            let took_s = bytes as f64 / RATE as f64 * stretch(now, ends, &mut rng);
            speeds.observe(now, route, stated(ends), bytes, Duration::from_secs_f64(took_s));
        }
        (0..40).filter(|port| speeds.slow_rate(now, Port(*port)).is_some()).collect()
    }

    #[test]
    fn a_slow_port_is_found_and_its_peers_are_not_blamed() {
        for slow in [3, 20] {
            assert_eq!(
                slow_ports(|_, ends, _| if ends.contains(&slow) { 10.0 } else { 1.0 }),
                [slow]
            );
        }
    }

    #[test]
    fn a_slow_port_that_has_said_so_is_not_called_slow() {
        let stated = |ends: [u32; 2]| if ends.contains(&3) { RATE / 10 } else { RATE };
        let stretch =
            |ends: [u32; 2]| if ends.contains(&3) || ends.contains(&20) { 10.0 } else { 1.0 };
        assert_eq!(slow_ports_among(stated, |_, ends, _| stretch(ends)), [20]);
    }

    #[test]
    fn neither_stalls_nor_a_slowdown_of_all_make_a_port_slow() {
        assert_eq!(slow_ports(|_, _, rng| if rng.random_bool(0.05) { 200.0 } else { 1.0 }), [0; 0]);
        assert_eq!(slow_ports(|now, _, _| if now > Time(5_000_000) { 8.0 } else { 1.0 }), [0; 0]);
    }
}
