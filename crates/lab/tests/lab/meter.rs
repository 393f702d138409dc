//! The meter can fail, and cannot be talked out of it.

use crate::rig::*;
use sluice_lab::Node::{Client, Worker};
use sluice_lab::{Fault, Shape};
use std::collections::BTreeSet;
use std::process::Command;

const SLOTS: usize = 3;

/// A lab whose slots are all taken by plain streams. Two more workers are free.
fn busy() -> Option<(Rig, Vec<[Running; 2]>)> {
    let rig = Rig::start(bare(2 * SLOTS + 2, SLOTS as u32, MBIT))?;
    let streams = (0..SLOTS).map(|pair| rig.stream(2 * pair, 2 * pair + 1)).collect();
    eventually(|| senders(&rig) == SLOTS && rig.carried_bytes().unwrap() > 300_000);
    // On a starved host, the streams may have taken turns so far.
    eventually(|| rig.meter().unwrap().peak_transfers >= SLOTS as u32);
    assert_eq!(rig.meter().unwrap().peak_transfers, SLOTS as u32);
    Some((rig, streams))
}

fn senders(rig: &Rig) -> usize {
    rig.transfers().unwrap().iter().map(|transfer| transfer.from).collect::<BTreeSet<_>>().len()
}

#[test]
fn one_stream_too_many_is_seen() {
    let Some((rig, _streams)) = busy() else { return };
    let _extra = rig.stream(6, 7);
    eventually(|| rig.meter().unwrap().peak_transfers > SLOTS as u32);
    let before = rig.carried_bytes().unwrap();
    eventually(|| rig.carried_bytes().unwrap() > before + 300_000);
    assert_eq!(rig.meter().unwrap().peak_transfers, SLOTS as u32 + 1);
}

#[test]
fn a_transfer_of_ten_bytes_is_seen() {
    let Some((rig, _streams)) = busy() else { return };
    let _listener = rig.listen(Worker(7), "7401");
    said(rig.peer(Worker(6), "send worker-7 7401 10"));
    let before = rig.carried_bytes().unwrap();
    eventually(|| rig.carried_bytes().unwrap() > before + 30_000);
    assert_eq!(rig.meter().unwrap().peak_transfers, SLOTS as u32 + 1);
}

#[test]
fn a_stream_of_small_packets_is_seen() {
    let Some((rig, _streams)) = busy() else { return };
    let _listener = rig.listen(Worker(7), "7401");
    said(rig.peer(Worker(6), "send worker-7 7401 100000 400"));
    assert_eq!(rig.meter().unwrap().peak_transfers, SLOTS as u32 + 1);
}

#[test]
fn every_byte_is_put_down_to_something() {
    let Some(rig) = Rig::start(bare(2, 1, 10 * MBIT)) else { return };
    let _listener = rig.listen(Worker(1), "7401 7400 9000");
    let resent_packets = || -> u64 {
        let count = "awk '/^Tcp: [0-9]/ { print $13 }' /proc/net/snmp";
        said(rig.shell(Worker(0), count)).parse().unwrap()
    };
    // On a busy host TCP resends packets that were only late, and the switch rightly counts those
    // too. This returns the most that they and their acknowledgements have added.
    let send = |port: u16, bytes: u64| {
        let before = resent_packets();
        said(rig.peer(Worker(0), &format!("send worker-1 {port} {bytes}")));
        (resent_packets() - before) * (1514 + 94)
    };
    [144_800, 144_800, 600].into_iter().for_each(|bytes| _ = send(7401, bytes));
    let (more_control, more_other) = (send(7400, 50_000), send(9000, 70_000));
    let reading = rig.meter().unwrap();
    assert_eq!((reading.peak_transfers, reading.payload_bytes), (1, 290_200));
    assert!(reading.left_out_bytes == 0 && reading.transfers >= 3, "{reading:?}");
    assert!((50_000..70_000 + more_control).contains(&reading.control_bytes), "{reading:?}");
    assert!((70_000..100_000 + more_other).contains(&reading.other_bytes), "{reading:?}");

    rig.reset_meter().unwrap();
    assert_eq!(rig.meter().unwrap().transfers, 0);
}

#[test]
fn tcpdump_reads_the_same_from_a_capture_that_holds_no_payload() {
    let Some(rig) = Rig::start(bare(2, 1, 10 * MBIT)) else { return };
    let (_listener, pcap) = (rig.listen(Worker(1), "7401"), rig.dir.path().join("seen.pcap"));
    said(rig.peer(Worker(0), "send worker-1 7401 500000"));
    rig.write_pcap(&pcap).unwrap();
    assert!(!std::fs::read(&pcap).unwrap().windows(4).any(|bytes| bytes == b"secr"));

    let mut tcpdump = Command::new("tcpdump");
    tcpdump.args(["-nq", "-r", "-", "dst port 7401"]).stdin(std::fs::File::open(pcap).unwrap());
    let payloads: Vec<u64> = said(tcpdump)
        .lines()
        .map(|line| line.rsplit(' ').next().unwrap().parse().unwrap())
        .collect();
    assert_eq!(payloads.iter().max(), Some(&1448), "offloads are on");
    assert_eq!(payloads.iter().sum::<u64>(), 500_000 + rig.meter().unwrap().resent_bytes);
}

#[test]
fn a_meter_that_missed_packets_gives_no_reading() {
    let Some(rig) = Rig::start(Shape { port_buffer_bytes: 1 << 20, ..bare(2, 1, 200 * MBIT) })
    else {
        return;
    };
    // The supervisor is the lab's process 2. With it stopped, nobody empties the ring.
    let mut flood = rig.shell(
        Client(0),
        "kill -STOP 2; python3 -c \"$0\" shout worker-0 9 x 600000; kill -CONT 2",
    );
    flood.arg(PEER);
    said(flood);
    assert!(rig.meter().unwrap_err().to_string().contains("missed"));
    assert!(rig.transfers().is_err() && rig.write_pcap(&rig.dir.path().join("void.pcap")).is_err());
    rig.reset_meter().unwrap();
    rig.meter().unwrap();
}

#[test]
fn an_uplink_limits_what_leaves_its_rack_and_nothing_that_stays_in_it() {
    let (racks, uplink_slots) = (3.try_into().ok(), 1.try_into().ok());
    let Some(rig) = Rig::start(Shape { racks, uplink_slots, ..bare(9, 3, MBIT) }) else { return };
    let _listener = rig.listen(Worker(2), "7401");
    said(rig.peer(Worker(0), "send worker-2 7401 50000"));
    assert_eq!(rig.meter().unwrap().transfers, 0);

    for pairs in [[(0, 3), (1, 6)], [(2, 7), (4, 8)]] {
        let _streams = pairs.map(|(from, to)| rig.stream(from, to));
        rig.reset_meter().unwrap();
        eventually(|| rig.meter().unwrap().peak_uplink_transfers == 2);
        rig.reset_meter().unwrap();
        eventually(|| rig.carried_bytes().unwrap() > 200_000);
        let reading = rig.meter().unwrap();
        assert!(reading.goodput_bytes_per_s < 1.1 * MBIT as f64, "{reading:?}");
        // Their kernels would go on sending what they hold.
        let side = pairs.map(|(from, _)| Worker(from)).into();
        rig.fault(Fault::Partition { side, other: Vec::new(), one_way: false }).unwrap();
    }
}
