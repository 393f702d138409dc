//! From packets to transfers. No I/O and no clock.
//!
//! A *transfer* is a burst of new payload in one direction of one TCP connection on a data port,
//! with no gap longer than ten full packets take on the slower port, and no receipt and call within it.
//! Payload is *new* if those
//! sequence numbers have not left the core before, so resending what the core dropped counts, and
//! resending what it passed does not. [Requests and handshakes](super::requests) are left out, and
//! their bytes are reported.

use super::packet::{Packet, Tcp};
use super::requests::{self, Dialogue, Payload};
use super::{FULL_PACKET_BYTES, Transfer};
use crate::{Node, Shape};
use rustc_hash::FxHashMap;
use std::net::SocketAddrV4;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

const GAP_PACKETS: u64 = 10;

/// A connection is forgotten after this long, which is longer than the engine keeps an idle one. If
/// it then resends something, that counts as new.
const FORGET_AFTER_NS: u64 = 300_000_000_000;

/// Running sums since the last reset.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub packets: u64,
    /// Packets with payload on a data port, headers included.
    pub data_wire_bytes: u64,
    pub payload_bytes: u64,
    pub left_out_bytes: u64,
    pub hand_offs: u64,
    pub turns: u64,
    pub resent_bytes: u64,
    pub other_bytes: u64,
}

pub struct Count {
    data_ports: Vec<RangeInclusive<u16>>,
    shape: Arc<Shape>,
    /// By their ends, in ascending order.
    connections: FxHashMap<[SocketAddrV4; 2], Connection>,
    ended: Vec<Transfer>,
    totals: Totals,
    swept_ns: u64,
}

#[derive(Default)]
struct Connection {
    /// From its lower end, and from its higher one.
    directions: [Option<Direction>; 2],
    dialogue: Dialogue,
    /// Its last clear-to-send, as the download that this may turn out to be.
    cleared: Option<Transfer>,
    /// When it last had a packet.
    last_ns: u64,
}

impl Connection {
    fn transfers(&self) -> impl Iterator<Item = Transfer> + use<> {
        let download =
            self.cleared.filter(|_| matches!(self.dialogue, Dialogue::OneByteDownloaded));
        let latest = self.directions.each_ref().map(|it| it.as_ref()?.transfer);
        latest.into_iter().flatten().map(move |transfer| download.unwrap_or(transfer))
    }
}

struct Direction {
    seen: Seen,
    /// When its latest burst last carried something, and how much in all.
    last_ns: u64,
    burst_bytes: u64,
    /// That burst, if it is a transfer.
    transfer: Option<Transfer>,
}

/// The sequence numbers that have passed, widened so that they do not wrap.
struct Seen {
    first: u32,
    end: i64,
    holes: Vec<Range<i64>>,
}

impl Seen {
    /// Notes a packet's payload, and returns how much of it is new.
    fn add(&mut self, sequence: u32, bytes: u32) -> u64 {
        let start = self.end + i64::from(sequence.wrapping_sub(self.end as u32) as i32);
        let end = start + i64::from(bytes);
        let mut new = (end - start.max(self.end)).max(0);
        if start > self.end {
            self.holes.push(self.end..start);
        }
        while let Some(at) = self.holes.iter().position(|hole| hole.start < end && start < hole.end)
        {
            let hole = self.holes.swap_remove(at);
            new += hole.end.min(end) - hole.start.max(start);
            self.holes.extend(
                [hole.start..start, end..hole.end].into_iter().filter(|rest| !rest.is_empty()),
            );
        }
        self.end = self.end.max(end);
        new as u64
    }
}

impl Count {
    pub fn new(data_ports: Vec<RangeInclusive<u16>>, shape: Arc<Shape>) -> Count {
        let (connections, totals) = Default::default();
        Count { data_ports, shape, connections, ended: Vec::new(), totals, swept_ns: 0 }
    }

    pub fn see(&mut self, packet: &Packet) {
        self.totals.packets += 1;
        let is_data =
            |end: SocketAddrV4| self.data_ports.iter().any(|ports| ports.contains(&end.port()));
        if let Some(tcp) = packet.tcp.as_ref().filter(|tcp| is_data(tcp.from) || is_data(tcp.to))
            && let (Some(from), Some(to)) = (Node::at(*tcp.from.ip()), Node::at(*tcp.to.ip()))
        {
            if tcp.payload_bytes > 0 {
                self.totals.data_wire_bytes += u64::from(packet.wire_bytes);
            }
            if tcp.payload_bytes > 0 || tcp.syn {
                self.follow(
                    tcp,
                    Transfer { from, to, first_ns: packet.at_ns, last_ns: packet.at_ns, bytes: 0 },
                );
            }
        } else {
            self.totals.other_bytes += u64::from(packet.wire_bytes);
        }
        if packet.at_ns > self.swept_ns + FORGET_AFTER_NS {
            self.swept_ns = packet.at_ns;
            let idle = self
                .connections
                .extract_if(|_, idle| idle.last_ns + FORGET_AFTER_NS < packet.at_ns);
            self.ended.extend(idle.flat_map(|(_, connection)| connection.transfers()));
        }
    }

    /// `opening` is the transfer that this packet would begin.
    fn follow(&mut self, tcp: &Tcp, opening: Transfer) {
        let (now_ns, first) = (opening.first_ns, tcp.sequence.wrapping_add(tcp.syn.into()));
        let (ends, way) = ([tcp.from.min(tcp.to), tcp.from.max(tcp.to)], tcp.from > tcp.to);
        let connection = self.connections.entry(ends).or_default();
        let earlier = connection.directions[usize::from(way)].as_ref();
        if tcp.syn && earlier.is_some_and(|it| it.seen.first != first) {
            self.ended.extend(std::mem::take(connection).transfers());
        }
        connection.last_ns = now_ns;
        let direction = connection.directions[usize::from(way)].get_or_insert_with(|| {
            let seen = Seen { first, end: first.into(), holes: Vec::new() };
            Direction { seen, last_ns: now_ns, burst_bytes: 0, transfer: None }
        });
        if tcp.payload_bytes == 0 {
            return;
        }
        let new_bytes = direction.seen.add(first, tcp.payload_bytes);
        self.totals.resent_bytes += u64::from(tcp.payload_bytes) - new_bytes;
        if new_bytes == 0 {
            return;
        }
        let rate = self.shape.rate_between(opening.from, opening.to);
        if now_ns > direction.last_ns + GAP_PACKETS * FULL_PACKET_BYTES * 1_000_000_000 / rate {
            self.ended.extend(direction.transfer.take());
            direction.burst_bytes = 0;
        }
        (direction.last_ns, direction.burst_bytes) = (now_ns, direction.burst_bytes + new_bytes);
        let payload = match direction.transfer {
            _ if Dialogue::is_between(ends) => connection.dialogue.hear(tcp.to, new_bytes),
            Some(_) => Payload::Data,
            None => requests::by_size(tcp.payload_bytes.into(), direction.burst_bytes),
        };
        if payload == Payload::Data {
            let transfer = direction.transfer.get_or_insert(opening);
            transfer.last_ns = transfer.last_ns.max(now_ns);
            transfer.bytes += new_bytes;
            self.totals.payload_bytes += new_bytes;
        } else {
            self.totals.left_out_bytes += new_bytes;
            self.totals.hand_offs += u64::from(payload == Payload::ClearToSend);
            self.totals.turns += u64::from(matches!(connection.dialogue, Dialogue::Cleared));
        }
        match payload {
            Payload::Call => self.ended.extend(direction.transfer.take()),
            Payload::Ask => {
                let sender = connection.directions[usize::from(!way)].as_mut();
                self.ended.extend(sender.and_then(|direction| direction.transfer.take()))
            }
            Payload::ClearToSend => {
                connection.cleared =
                    Some(Transfer { bytes: requests::CLEAR_TO_SEND_BYTES, ..opening })
            }
            Payload::Data | Payload::Request => {}
        }
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Every transfer so far, in no order.
    pub fn transfers(&self) -> Vec<Transfer> {
        let latest = self.connections.values().flat_map(Connection::transfers);
        self.ended.iter().copied().chain(latest).collect()
    }

    /// Forgets the transfers and the sums, but not which bytes have passed.
    pub fn reset(&mut self) {
        (self.ended, self.totals) = Default::default();
        let directions = self.connections.values_mut().flat_map(|it| &mut it.directions);
        directions.flatten().for_each(|direction| direction.transfer = None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each transfer's first and last millisecond and its bytes, and the sums.
    type Counted = (Vec<(u64, u64, u64)>, Totals);

    /// Counts packets of (milliseconds, sequence number, payload) on one connection to `port`. A
    /// payload of 0 is a SYN, a negative one comes from the callee, and ten full packets take 10 ms.
    fn count_on(port: u16, packets: &[(u64, u32, i32)]) -> Counted {
        let shape = Shape::new(2, 1, FULL_PACKET_BYTES * 1000);
        let mut count = Count::new(vec![port..=port], Arc::new(shape));
        let [caller, callee] = [(0, 40000), (1, port)]
            .map(|(n, port)| SocketAddrV4::new(Node::Worker(n).address(), port));
        for &(at_ms, sequence, bytes) in packets {
            let (from, to) = if bytes < 0 { (callee, caller) } else { (caller, callee) };
            let payload_bytes = bytes.unsigned_abs();
            let tcp = Some(Tcp { from, to, sequence, syn: bytes == 0, payload_bytes });
            count.see(&Packet {
                at_ns: at_ms * 1_000_000,
                wire_bytes: payload_bytes + 66,
                headers: &[],
                tcp,
            });
        }
        let brief = |transfer: Transfer| {
            (transfer.first_ns / 1_000_000, transfer.last_ns / 1_000_000, transfer.bytes)
        };
        (count.transfers().into_iter().map(brief).collect(), count.totals())
    }

    fn count(packets: &[(u64, u32, i32)]) -> Counted {
        count_on(crate::DATA_PORT, packets)
    }

    /// Counts packets of these payloads, which follow each other without a loss, 20 ms apart.
    fn count_dialogue(payloads: &[i32]) -> (Vec<u64>, Totals) {
        let mut sent = [0, 0];
        let packet = |(step, &bytes): (u64, &i32)| {
            let sent = &mut sent[usize::from(bytes < 0)];
            *sent += bytes.unsigned_abs();
            (20 * step, *sent - bytes.unsigned_abs(), bytes)
        };
        let (mut transfers, totals) = count(&Vec::from_iter((0..).zip(payloads).map(packet)));
        transfers.sort_unstable();
        (transfers.iter().map(|it| it.2).collect(), totals)
    }

    #[test]
    fn a_gap_of_more_than_ten_packets_ends_a_transfer() {
        let (transfers, _) =
            count(&[(0, 0, 1000), (10, 1000, 1000), (21, 2000, 1000), (22, 3000, 5)]);
        assert_eq!(transfers, [(0, 10, 2000), (21, 22, 1005)]);
    }

    #[test]
    fn signals_are_left_out_and_no_transfer_is_even_if_it_has_the_size_of_one() {
        let (transfers, totals) =
            count_dialogue(&[60, -48, 60, -20, 26, -19, 26, -20, 26, 20, -20, 26, -19, 19, -20]);
        assert_eq!(transfers, [60, 26, 20, 19]);
        assert_eq!((totals.left_out_bytes, totals.hand_offs), (304, 2));
        assert_eq!(count_dialogue(&[60, -67, 500, -20]).0, [500]);
        assert_eq!(count_dialogue(&[60, -48, -48, 20]).0, [48], "a download");
    }

    #[test]
    fn the_test_of_a_link_is_left_out_only_if_it_keeps_to_one_packet_each_way() {
        assert!(count_dialogue(&[61, -48, -1448, 1448]).0.is_empty());
        assert_eq!(count_dialogue(&[61, -48, -1448, 1448, 1448]).0, [1448]);
    }

    #[test]
    fn a_download_of_one_byte_is_a_transfer_and_its_receipt_is_none() {
        assert_eq!(count_dialogue(&[60, -48, -19, 20]).0, [19]);
        assert_eq!(count_dialogue(&[60, -67, 20]).0, [19]);
        // Chained transfers the other way begin alike.
        assert_eq!(count_dialogue(&[60, -48, -19, 20, -20]).0, [20]);
        assert_eq!(count_dialogue(&[60, -48, -19, 20, 500]).0, [20, 500]);
        assert_eq!(count_dialogue(&[60, -48, 500, -20, 26, -19, 20]).0, [500, 20]);
    }

    /// The peak of packets of (worker, payload), 1 ms apart, on those workers' connections to another.
    fn peak(packets: &[(u32, i32)]) -> u32 {
        let shape = Arc::new(Shape::new(3, 1, FULL_PACKET_BYTES * 1000));
        let mut count = Count::new(vec![crate::DATA_PORT..=crate::DATA_PORT], shape.clone());
        let mut sent = FxHashMap::<_, u32>::default();
        for (at_ms, &(worker, bytes)) in (0..).zip(packets) {
            let caller = SocketAddrV4::new(Node::Worker(worker as _).address(), 40000);
            let callee = SocketAddrV4::new(Node::Worker(2).address(), crate::DATA_PORT);
            let (from, to) = if bytes < 0 { (callee, caller) } else { (caller, callee) };
            let (sent, payload_bytes) = (sent.entry((from, to)).or_default(), bytes.unsigned_abs());
            let tcp = Some(Tcp { from, to, sequence: *sent, syn: false, payload_bytes });
            *sent += payload_bytes;
            count.see(&Packet { at_ns: at_ms * 1_000_000, wire_bytes: 0, headers: &[], tcp });
        }
        super::super::timeline::summarize(&count.transfers(), &shape).peak_unweighted as _
    }

    #[test]
    fn transfers_that_take_turns_on_kept_connections_do_not_overlap_and_others_do() {
        let peak_of = |rest: &[_]| peak(&[&[(0, 60), (0, -48), (1, 60), (1, -48)], rest].concat());
        let (first, other) = ((0, 900), (1, 900));
        assert_eq!(peak_of(&[first, (0, -20), other, (1, -20), (0, 26), first]), 1);
        assert_eq!(peak_of(&[first, other, first]), 2);
        assert_eq!(peak_of(&[first, (0, -20), other, first]), 2, "a receipt alone");
        assert_eq!(peak_of(&[first, (0, 26), other, first]), 2, "a call alone");
        assert_eq!(peak_of(&[first, (0, -20), other, (0, 26), first, other]), 2, "begun early");
        assert_eq!(peak_of(&[first, (1, -19), first, (1, 20)]), 2, "a download of one byte");
    }

    #[test]
    fn each_turn_of_a_sweep_is_a_transfer_even_if_it_has_the_size_of_a_signal() {
        let (transfers, totals) =
            count_dialogue(&[135, -67, 19, -19, 20, 115, -19, 19, -20, 20, 99, -19, 19, -99, 20]);
        assert_eq!(transfers, [19, 20, 99]);
        assert_eq!((totals.left_out_bytes, totals.turns), (571, 3));
        assert_eq!(count_dialogue(&[135, -67, -500]).0, [500], "sent without being cleared");
        assert_eq!(count_dialogue(&[60, -48, 500, -20, 99]).0, [500, 99], "no sweep's connection");
        for bytes in [135, 99, -67, -19, 19, 20] {
            let (_, totals) = count_dialogue(&[[135].as_slice(), &[bytes; 100]].concat());
            assert!(totals.left_out_bytes <= 135 + 67, "{bytes}: {totals:?}");
        }
    }

    #[test]
    fn two_senders_in_one_sweep_overlap_and_those_that_take_turns_do_not() {
        let ready = [(0, 135), (1, 135), (0, -67), (1, -67), (0, 19), (0, -900)];
        let peak_of = |rest: &[_]| peak(&[&ready, rest].concat());
        let again = [(0, 20), (1, 19), (1, -900), (1, 20), (0, 99), (0, -19), (0, 19), (0, -900)];
        assert_eq!(peak_of(&again), 1);
        assert_eq!(peak_of(&[(1, 19), (1, -900), (0, -900)]), 2);
        assert_eq!(peak_of(&[(0, 20), (1, 19), (1, -900), (0, -900)]), 2, "a receipt alone");
    }

    #[test]
    fn a_stream_cannot_hide_in_packets_of_the_size_of_signals() {
        for bytes in [1, 19, 20, 26, 48, 60, 67, -19, -20, -48, -67] {
            let (_, totals) = count_dialogue(&[[60].as_slice(), &[bytes; 100]].concat());
            assert!(totals.left_out_bytes <= 60 + 67, "{bytes}: {totals:?}");
        }
    }

    #[test]
    fn on_the_port_of_another_system_only_a_few_small_packets_are_left_out() {
        let (transfers, totals) =
            count_on(9000, &[(0, 0, 0), (1, 1, 300), (2, 301, 999), (3, 1300, 1448)]);
        assert_eq!((transfers, totals.left_out_bytes), (vec![(3, 3, 1448)], 1299));

        let packets: Vec<_> = (0..100).map(|n| (u64::from(n), n * 100, 100)).collect();
        let (transfers, totals) = count_on(9000, &packets);
        assert_eq!((transfers, totals.left_out_bytes), (vec![(40, 99, 6000)], 4000));
    }

    #[test]
    fn what_the_core_dropped_is_new_when_resent_and_what_it_passed_is_not() {
        let (transfers, totals) =
            count(&[(0, 0, 1000), (1, 3000, 1000), (5, 1500, 1000), (6, 500, 3000), (9, 0, 1000)]);
        assert_eq!((transfers, totals.resent_bytes), (vec![(0, 6, 4000)], 3000));
    }

    #[test]
    fn sequence_numbers_wrap_and_ports_are_reused() {
        let (transfers, _) =
            count(&[(0, u32::MAX - 499, 1000), (1, 500, 1000), (2, 7, 0), (3, 8, 1000)]);
        assert_eq!(transfers, [(0, 1, 2000), (3, 3, 1000)]);
    }
}
