//! Checks that the host carries the configured rate: as many long transfers as there are slots,
//! timed by the meter. What they carry is also the yardstick for slot use.

use super::boxes::Boxes;
use super::host_nodes::Task;
use super::locked;
use super::netns::Netns;
use crate::meter::{CALIBRATION_PORT, FULL_PACKET_BYTES, Meter};
use crate::{Calibration, Node, Shape};
use anyhow::{Context, Result, ensure};
use nix::sys::socket::{setsockopt, sockopt};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

const WARM_UP: Duration = Duration::from_millis(300);
/// The measurement lasts for this long, or for as long as a port takes over this many packets.
const WINDOW: (Duration, u32) = (Duration::from_secs(1), 100);
/// How soon a stream notices that it should end.
const POLL: Duration = Duration::from_millis(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Nodes with full-rate ports, workers first, in an order in which each one's stream to the next crosses
/// the core, and no uplink has more than it carries.
fn ring(shape: &Shape) -> Vec<Node> {
    let mut spare =
        Vec::from_iter(shape.nodes().filter(|&node| shape.port_rate_of(node) == shape.port_rate));
    let (mut ring, length) = (Vec::<Node>::new(), shape.slots.max(2) as usize);
    let are_near = |one: &Node, other: &Node| {
        shape.uplink_of(*one).is_some_and(|rack| shape.uplink_of(*other) == Some(rack))
    };
    while ring.len() < length {
        let crowd = |node: &Node| ring.iter().filter(|other| are_near(node, other)).count();
        let neighbours = [ring.last(), ring.first().filter(|_| ring.len() + 1 == length)];
        let suits = |node: &&Node| {
            shape.uplink_slots.is_none_or(|slots| crowd(node) < slots.get() as usize)
                && !neighbours.iter().flatten().any(|other| are_near(node, other))
        };
        let rank = |node: &&Node| (!matches!(node, Node::Worker(_)), crowd(node));
        let Some(&next) = spare.iter().filter(suits).min_by_key(rank) else { break };
        spare.retain(|node| *node != next);
        ring.push(next);
    }
    if matches!(&ring[..], [first, .., last] if are_near(first, last)) {
        ring.pop();
    }
    ring
}

/// Runs a ring of streams, so that each port sends one and receives one.
pub fn measure(shape: &Shape, boxes: &Boxes, meter: &Meter) -> Result<Calibration> {
    let nodes = ring(shape);
    ensure!(nodes.len() >= 2, "calibration needs two nodes whose ports have the lab's rate");
    let streams = shape.slots.min(nodes.len() as u32);
    let packet_time = Duration::from_secs_f64(FULL_PACKET_BYTES as f64 / shape.port_rate as f64);

    let run = || -> Result<Calibration> {
        meter.reset()?;
        for (&from, &to) in nodes.iter().zip(nodes.iter().cycle().skip(1)).take(streams as usize) {
            boxes.ask::<()>(to, Task::Listen(to))?;
            boxes.ask::<()>(from, Task::Stream(from, to))?;
        }
        sleep(WARM_UP);
        let (before, since) = (meter.totals()?, Instant::now());
        sleep(WINDOW.0.max(packet_time * WINDOW.1));
        let (after, seconds) = (meter.totals()?, since.elapsed().as_secs_f64());
        Ok(Calibration {
            streams,
            configured_bytes_per_s: f64::from(streams) * shape.port_rate as f64,
            carried_bytes_per_s: (after.data_wire_bytes - before.data_wire_bytes) as f64 / seconds,
            goodput_bytes_per_s: (after.payload_bytes - before.payload_bytes) as f64 / seconds,
        })
    };
    let calibration = run();
    boxes.ask_all::<()>(Task::EndStreams)?;
    // Let the queues drain, so that nothing of this is in the next measurement.
    for _ in 0..500 {
        meter.reset()?;
        sleep(POLL + packet_time * 4);
        if meter.totals()?.packets == 0 {
            break;
        }
    }
    calibration
}

/// The ends of the streams that are on one box.
#[derive(Default)]
pub struct Streams {
    /// A stream lasts until this changes.
    round: Arc<AtomicU64>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Streams {
    pub fn listen(&self, netns: &Netns) -> Result<()> {
        let listener =
            netns.inside(|| Ok(TcpListener::bind((Ipv4Addr::UNSPECIFIED, CALIBRATION_PORT))?))?;
        // Accepting obeys this too, and the stream inherits it.
        setsockopt(
            &listener,
            sockopt::ReceiveTimeout,
            &nix::sys::time::TimeVal::new(0, POLL.as_micros() as _),
        )?;
        let (mut stream, mut sink) = (None::<TcpStream>, vec![0; 1 << 16]);
        self.repeat(move || match stream.as_ref() {
            None => stream = listener.accept().ok().map(|(stream, _)| stream),
            Some(mut stream) => {
                if stream.read(&mut sink).unwrap_or(0) == 0 {
                    sleep(POLL);
                }
            }
        });
        Ok(())
    }

    pub fn send(&self, netns: &Netns, to: Node) -> Result<()> {
        let address = (to.address(), CALIBRATION_PORT).into();
        let connect = || {
            TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)
                .with_context(|| format!("cannot reach {to}"))
        };
        let mut stream = netns.inside(connect)?;
        stream.set_write_timeout(Some(POLL))?;
        // Closing then throws away what the kernel has not yet sent.
        setsockopt(&stream, sockopt::Linger, &libc::linger { l_onoff: 1, l_linger: 0 })?;
        self.repeat(move || {
            if stream
                .write(&[0; 1 << 16])
                .is_err_and(|error| error.kind() != std::io::ErrorKind::WouldBlock)
            {
                sleep(POLL);
            }
        });
        Ok(())
    }

    pub fn end(&self) {
        self.round.fetch_add(1, Relaxed);
        locked(&self.threads).drain(..).for_each(|thread| drop(thread.join()));
    }

    fn repeat(&self, mut step: impl FnMut() + Send + 'static) {
        let (round, mine) = (self.round.clone(), self.round.load(Relaxed));
        locked(&self.threads).push(thread::spawn(move || {
            while round.load(Relaxed) == mine {
                step();
            }
        }));
    }
}
