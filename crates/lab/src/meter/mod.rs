//! The meter: counts transfers from the packets that leave the core, and from nothing else.
//!
//! The kernel stamps each packet and copies its headers into a ring. A thread empties the ring into
//! the count and into a pcap file, from which anyone can count again. If the ring ever overflows,
//! every reading fails until the next reset.

mod count;
mod packet;
mod pcap;
mod reading;
mod requests;
mod ring;
mod timeline;

pub use reading::{Calibration, Reading, Step, Transfer, mbit_s, unix_ns};

use crate::Shape;
use anyhow::{Context, Result, ensure};
use count::Count;
pub(crate) use count::Totals;
use packet::Packet;
use pcap::Pcap;
use ring::Ring;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// A full packet as the shapers count it: 1,500 bytes and an Ethernet header.
pub const FULL_PACKET_BYTES: u64 = 1514;

/// The port of the calibration's streams, which is always a data port.
pub(crate) const CALIBRATION_PORT: u16 = 7399;

/// The ring is emptied on a timer, so that no packet has to wake a thread.
const DRAIN_EVERY: Duration = Duration::from_millis(20);

/// The ring has room for so many packets, which is some seconds of the most that the core can pass.
const FRAMES: usize = 1 << 18;
/// More workers keep every core busy, and the thread that empties the ring may have to wait for one.
const MANY_WORKERS: usize = 500;

pub(crate) struct Meter {
    shape: Arc<Shape>,
    tap: Mutex<Tap>,
}

struct Tap {
    ring: Ring,
    count: Count,
    pcap: Pcap,
    missed_packets: u64,
}

impl Meter {
    /// Watches what `device` sends, for the life of the process.
    pub fn start(device: &str, shape: Arc<Shape>, pcap: &Path) -> Result<Arc<Meter>> {
        let frames = if shape.workers.len() > MANY_WORKERS { 8 * FRAMES } else { FRAMES };
        let ring = Ring::open(device, frames)
            .context("cannot capture packets: the meter needs AF_PACKET")?;
        let mut ports = shape.data_ports.clone();
        ports.push(CALIBRATION_PORT..=CALIBRATION_PORT);
        let (count, pcap) = (Count::new(ports, shape.clone()), Pcap::create(pcap)?);
        let tap = Mutex::new(Tap { ring, count, pcap, missed_packets: 0 });
        let meter = Arc::new(Meter { shape, tap });
        let drained = meter.clone();
        std::thread::spawn(move || {
            // SAFETY: it takes only numbers. On Linux it concerns this thread alone, and only root may do it.
            unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, -20) };
            loop {
                std::thread::sleep(DRAIN_EVERY);
                drop(drained.up_to_date());
            }
        });
        Ok(meter)
    }

    pub fn reset(&self) -> Result<()> {
        let mut tap = self.up_to_date();
        tap.count.reset();
        tap.missed_packets = 0;
        tap.pcap.reset()
    }

    pub fn totals(&self) -> Result<Totals> {
        Ok(self.complete()?.count.totals())
    }

    pub fn transfers(&self) -> Result<Vec<Transfer>> {
        let mut transfers = self.complete()?.count.transfers();
        transfers.sort_unstable_by_key(|transfer| transfer.first_ns);
        Ok(transfers)
    }

    /// The part of a reading that packets tell. The switch knows the drops.
    pub fn reading(&self) -> Result<Reading> {
        let tap = self.complete()?;
        let (transfers, totals) = (tap.count.transfers(), tap.count.totals());
        drop(tap);
        let Totals { packets, other_bytes, left_out_bytes, hand_offs, resent_bytes, .. } = totals;
        Ok(Reading {
            packets,
            other_bytes,
            left_out_bytes,
            hand_offs,
            swept_transfers: totals.turns,
            resent_bytes,
            ..timeline::summarize(&transfers, &self.shape)
        })
    }

    /// Writes out the pcap file, and returns its length.
    pub fn flush_pcap(&self) -> Result<u64> {
        self.complete()?.pcap.flush()
    }

    fn up_to_date(&self) -> MutexGuard<'_, Tap> {
        let mut guard = self.tap.lock().expect("the meter does not panic");
        let Tap { ring, count, pcap, missed_packets } = &mut *guard;
        *missed_packets += ring.drain(|at_ns, wire_bytes, head| {
            let packet = Packet::parse(at_ns, wire_bytes, head);
            pcap.record(&packet);
            count.see(&packet);
        });
        guard
    }

    fn complete(&self) -> Result<MutexGuard<'_, Tap>> {
        let tap = self.up_to_date();
        let missed = tap.missed_packets;
        ensure!(
            missed == 0,
            "the meter missed {missed} packets, so the measurement is void: reset it and rerun"
        );
        Ok(tap)
    }
}
