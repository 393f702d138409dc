"""Counts transfers in a packet capture, by the definition in crates/lab/README.md and not by the meter."""

import struct
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path
from socket import inet_ntoa
from typing import NamedTuple

DATA_PORT = 7401
FULL_PACKET_BYTES = 1514
# The longest signals that can share a packet. Any larger packet belongs to a transfer.
SIGNAL_BYTES = 67
# In a sweep the receiver calls. Its first ask and its later ones have so many bytes, and 16 more for each of up to 64 segments.
FIRST_ASK_BYTES, LATER_ASK_BYTES = 119, 83
NANOSECOND_PCAP = b"\x4d\x3c\xb2\xa1"


class Packet(NamedTuple):
    time_ns: int
    sender: str
    receiver: str
    ports: tuple[int, int]
    sequence: int
    payload_bytes: int
    opens: bool = False


class Transfer(NamedTuple):
    start_ns: int
    end_ns: int
    sender: str
    receiver: str
    # The rate of its slower port.
    bytes_per_s: int


def read(path: Path) -> list[Packet]:
    data, at, packets = path.read_bytes(), 24, []
    if not data.startswith(NANOSECOND_PCAP):
        raise ValueError(f"{path} is not a little-endian capture with times in nanoseconds")
    while at < len(data):
        seconds, nanoseconds, kept, _ = struct.unpack_from("<4I", data, at)
        frame, at = data[at + 16 : at + 16 + kept], at + 16 + kept
        if frame[12:14] != b"\x08\x00":
            continue
        version, length, protocol, sender, receiver = struct.unpack_from("!BxH5xB2x4s4s", frame, 14)
        header = (version & 15) * 4
        ports, sequence, opens = (0, 0), 0, False
        if protocol == 6:
            *ports, sequence, offset, flags = struct.unpack_from("!HHI4xBB", frame, 14 + header)
            header, opens = header + (offset >> 4) * 4, bool(flags & 2)
        ends = inet_ntoa(sender), inet_ntoa(receiver), tuple(ports)
        packets.append(
            Packet(seconds * 10**9 + nanoseconds, *ends, sequence, length - header, opens)
        )
    return sorted(packets)


def transfers(packets, port_bytes_per_s, other_rates=None) -> list[Transfer]:
    found = []
    for flow in in_turns([list(with_new_payload(flow)) for flow in flows(packets)]):
        ends = flow[0].sender, flow[0].receiver
        rate = min((other_rates or {}).get(end, port_bytes_per_s) for end in ends)
        longest_gap_ns = 10 * FULL_PACKET_BYTES * 10**9 // rate
        for burst in bursts(flow, longest_gap_ns):
            # Tiny packets at the start of a burst are a request or a handshake, up to 4 KiB.
            sent = 0
            for packet in burst:
                sent += packet.payload_bytes
                if packet.payload_bytes > SIGNAL_BYTES or sent > 4096:
                    found.append(Transfer(packet.time_ns, burst[-1].time_ns, *ends, rate))
                    break
    return found


def asks(flow: list[Packet]) -> list[Packet]:
    """The packets in which a sweep's receiver asks for segments. There are none unless the connection begins with one."""

    def is_ask(packet: Packet, head_bytes: int) -> bool:
        return packet.ports[1] == DATA_PORT and packet.payload_bytes - head_bytes in range(16, 64 * 16 + 1, 16)

    if flow[0].sequence > 1 or not is_ask(flow[0], FIRST_ASK_BYTES):
        return []
    return [flow[0], *(packet for packet in flow[1:] if is_ask(packet, LATER_ASK_BYTES))]


def in_turns(all_flows: list[list[Packet]]) -> Iterator[list[Packet]]:
    """Leaves the asks out, and cuts what a sweep's sender sends at each, since others have their turns in between."""
    asked_ns = defaultdict(list)
    for ask in sorted(ask for flow in all_flows for ask in asks(flow)):
        asked_ns[ask.receiver, ask.sender, ask.ports[::-1]].append(ask.time_ns)
    for flow in all_flows:
        own, times = set(asks(flow)), asked_ns.get((flow[0].sender, flow[0].receiver, flow[0].ports), [])
        turns = defaultdict(list)
        for packet in flow:
            if packet not in own:
                turns[bisect_right(times, packet.time_ns)].append(packet)
        yield from turns.values()


def count_asks(packets: list[Packet]) -> int:
    return sum(len(asks(list(with_new_payload(flow)))) for flow in flows(packets))


def flows(packets):
    """Groups the packets by direction of a connection, of which several may use the same ports."""
    grouped, first_sequence = defaultdict(list), {}
    for packet in packets:
        ends = packet.sender, packet.receiver, packet.ports
        if packet.opens:
            first_sequence[ends] = packet.sequence
        if DATA_PORT in packet.ports and packet.payload_bytes:
            first = first_sequence.setdefault(ends, packet.sequence)
            offset = (packet.sequence - first) % 2**32
            grouped[ends, first].append(packet._replace(sequence=offset))
    return grouped.values()


def with_new_payload(flow):
    # The starts and ends of the byte ranges seen so far, in turn. An odd index is inside a range.
    edges = []
    for packet in flow:
        start, end = packet.sequence, packet.sequence + packet.payload_bytes
        after_start = bisect_right(edges, start)
        if after_start % 2 == 0 or edges[after_start] < end:
            yield packet
            low, high = bisect_left(edges, start), bisect_right(edges, end)
            edges[low:high] = [start] * (low % 2 == 0) + [end] * (high % 2 == 0)


def bursts(packets, longest_gap_ns):
    found = []
    for packet in packets:
        if not found or packet.time_ns - found[-1][-1].time_ns > longest_gap_ns:
            found.append([])
        found[-1].append(packet)
    return found


def peak(transfers) -> int:
    """The most transfers at one time. Two that only touch count as overlapping."""
    starts, ends = sorted(t.start_ns for t in transfers), sorted(t.end_ns for t in transfers)
    return max((n + 1 - bisect_left(ends, start) for n, start in enumerate(starts)), default=0)


def peak_rate(transfers) -> int:
    """The same, but each counts as the rate of its slower port."""
    edges = [(t.start_ns, -t.bytes_per_s) for t in transfers] + [(t.end_ns, t.bytes_per_s) for t in transfers]
    return max(accumulate(-change for _, change in sorted(edges)), default=0)


def by_uplink(transfers, racks) -> dict[str, list[Transfer]]:
    found = defaultdict(list)
    for transfer in transfers:
        for way, end in ("out of", transfer.sender), ("into", transfer.receiver):
            if end in racks:
                found[f"{way} {racks[end]}"].append(transfer)
    return found
