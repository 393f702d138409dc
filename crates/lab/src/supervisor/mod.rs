//! The supervisor: the process that owns a lab's namespaces, builds all that is in them, and obeys
//! [`Order`]s.

mod boxes;
mod calibration;
mod cgroup;
mod engine;
mod host;
mod host_nodes;
mod namespaces;
mod netns;
mod processes;
mod shaper;
mod switch;
mod uplinks;
mod wiring;

pub use boxes::join;
pub use namespaces::sweep;

use crate::layout::Layout;
use crate::meter::Meter;
use crate::orders::{self, Order};
use crate::{Calibration, Fault, Node, Reading, Shape, Usage};
use anyhow::{Result, ensure};
use boxes::Boxes;
use host_nodes::Task;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{self, BufReader};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::exit;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Instant, SystemTime};
use switch::{CORE, Counters, Switch};

/// Until this is set, the end of standard input is the end of the lab.
static DETACHED: AtomicBool = AtomicBool::new(false);

/// Reads a shape from standard input, builds it, says so on standard output, and serves until the
/// lab ends.
pub fn supervise(layout: Layout) -> Result<()> {
    let shape: Shape = orders::receive(&mut io::stdin().lock())?;
    let (supervisor, listener) = match Supervisor::build(layout, Arc::new(shape)) {
        Ok(built) => built,
        Err(error) => return orders::answer::<()>(&mut io::stdout(), Err(error)),
    };
    orders::answer(&mut io::stdout(), Ok(()))?;
    for caller in listener.incoming() {
        let (supervisor, caller) = (supervisor.clone(), caller?);
        thread::spawn(move || supervisor.serve(caller));
    }
    Ok(())
}

struct Supervisor {
    layout: Layout,
    shape: Arc<Shape>,
    boxes: Boxes,
    meter: Arc<Meter>,
    switch: Mutex<Switch>,
    /// As they were when the meter was reset.
    baseline: Mutex<Counters>,
    calibration: Mutex<Calibration>,
    started: Mutex<BTreeMap<Node, SystemTime>>,
    /// Staggered starts that failed when nobody was there to be told.
    failed_starts: Mutex<Vec<(Node, String)>>,
    /// For each client, the commands that run on it.
    visitors: Mutex<Vec<usize>>,
}

impl Supervisor {
    fn build(layout: Layout, shape: Arc<Shape>) -> Result<(Arc<Supervisor>, UnixListener)> {
        let host = namespaces::enter(&layout, &shape)?;
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            if !DETACHED.load(SeqCst) {
                exit(0);
            }
        });
        engine::found_cluster(&layout, &shape)?;
        let boxes = Boxes::gather(&layout, &shape, &host)?;
        let supervisor = Supervisor {
            switch: Mutex::new(Switch::build(&shape, &boxes.egress_devices())?),
            meter: Meter::start(CORE, shape.clone(), &layout.pcap())?,
            baseline: Mutex::default(),
            calibration: Mutex::default(),
            started: Mutex::default(),
            failed_starts: Mutex::default(),
            visitors: Mutex::new(vec![0; shape.clients]),
            layout,
            shape,
            boxes,
        };
        supervisor.calibrate()?;
        let listener = supervisor.layout.with_socket(UnixListener::bind)?;
        Ok((Arc::new(supervisor), listener))
    }

    fn serve(self: Arc<Self>, mut caller: UnixStream) -> Result<()> {
        match orders::receive(&mut BufReader::new(&caller))? {
            Order::Down => {
                let _ = orders::answer(&mut caller, Ok(()));
                exit(0)
            }
            Order::Enter(None) => {
                let mut visitors = locked(&self.visitors);
                let client =
                    (0..visitors.len()).min_by_key(|&client| visitors[client]).unwrap_or(0);
                visitors[client] += 1;
                drop(visitors);
                let _ = orders::answer(
                    &mut caller,
                    self.obey(Order::Enter(Some(Node::Client(client)))),
                );
                let _ = io::copy(&mut caller, &mut io::sink());
                locked(&self.visitors)[client] -= 1;
                Ok(())
            }
            order => orders::answer(&mut caller, self.obey(order)),
        }
    }

    fn obey(self: &Arc<Self>, order: Order) -> Result<Value> {
        Ok(match order {
            Order::Down | Order::Enter(None) => {
                unreachable!("these concern the connection, and `serve` takes them")
            }
            Order::Describe => json!(*self.shape),
            Order::Detach => json!(DETACHED.store(true, SeqCst)),
            Order::Start(nodes) => json!(self.start_in_turn(nodes)?),
            Order::StartTimes => json!(*locked(&self.started)),
            Order::Exits => {
                let exits = self.boxes.ask_all::<Vec<(Node, String)>>(Task::Exits)?;
                json!([exits.concat(), locked(&self.failed_starts).clone()].concat())
            }
            Order::Fault(fault) => json!(self.inject(fault)?),
            Order::Usage(nodes) => {
                json!(self.boxes.ask_all::<Usage>(Task::Usage(nodes))?.into_iter().sum::<Usage>())
            }
            Order::Share(path) => json!(self.boxes.share(&self.layout, &path)?),
            Order::Deliver => json!(self.boxes.deliver(&self.layout)?),
            Order::Enter(Some(node)) => json!(self.boxes.local.host(node)?.entry()),
            Order::CoreRate(rate) => json!(locked(&self.switch).set_rate(rate)?),
            Order::Calibrate => json!(self.calibrate()?),
            Order::Calibration => json!(*locked(&self.calibration)),
            Order::ResetMeter => json!(self.reset_meter()?),
            Order::Reading => json!(self.reading()?),
            Order::Transfers => json!(self.meter.transfers()?),
            Order::CarriedBytes => json!(self.meter.totals()?.payload_bytes),
            Order::Pcap => json!(self.meter.flush_pcap()?),
        })
    }

    fn start(&self, node: Node) -> Result<()> {
        let now = SystemTime::now();
        self.boxes.ask::<()>(node, Task::Start(node))?;
        locked(&self.started).insert(node, now);
        Ok(())
    }

    fn start_in_turn(self: &Arc<Self>, nodes: Vec<Node>) -> Result<()> {
        let (supervisor, since, stagger) = (self.clone(), Instant::now(), self.shape.stagger);
        let at_once = if stagger.is_zero() { nodes.len() } else { 1 };
        nodes.iter().take(at_once).try_for_each(|&node| self.start(node))?;
        thread::spawn(move || {
            for (node, turn) in nodes.into_iter().zip(0..).skip(at_once) {
                thread::sleep((stagger * turn).saturating_sub(since.elapsed()));
                if let Err(error) = supervisor.start(node) {
                    locked(&supervisor.failed_starts)
                        .push((node, format!("did not start: {error:#}")));
                }
            }
        });
        Ok(())
    }

    fn inject(&self, fault: Fault) -> Result<String> {
        for named in fault.nodes() {
            ensure!(self.shape.nodes().any(|node| node == named), "this lab has no {named}");
        }
        let detail: Option<String> = match fault.on_machine() {
            Some(node) => self.boxes.ask(node, Task::Fault(fault.clone()))?,
            None => None,
        };
        match fault {
            Fault::Partition { ref side, ref other, one_way } => {
                locked(&self.switch).partition(side, other, one_way)?
            }
            Fault::DropLarge(ref sides, bytes) => locked(&self.switch).drop_large(sides, bytes)?,
            Fault::Loss(node, fraction) => locked(&self.switch).lose(node, fraction)?,
            Fault::Heal => {
                locked(&self.switch).heal()?;
                self.boxes.ask_all::<()>(Task::Fault(Fault::Heal))?;
            }
            Fault::Restart(node) => drop(locked(&self.started).insert(node, SystemTime::now())),
            _ => {}
        }
        Ok(detail.unwrap_or_else(|| fault.to_string()))
    }

    fn calibrate(&self) -> Result<Calibration> {
        let mut calibration = locked(&self.calibration);
        *calibration = calibration::measure(&self.shape, &self.boxes, &self.meter)?;
        self.reset_meter()?;
        Ok(*calibration)
    }

    fn counters(&self) -> Result<Counters> {
        let port_drops = self.boxes.ask_all::<u64>(Task::PortDrops)?.iter().sum();
        Ok(Counters { port_drops, ..locked(&self.switch).counters()? })
    }

    fn reset_meter(&self) -> Result<()> {
        let mut baseline = locked(&self.baseline);
        *baseline = self.counters()?;
        self.meter.reset()
    }

    fn reading(&self) -> Result<Reading> {
        let then = locked(&self.baseline);
        let (reading, now) = (self.meter.reading()?, self.counters()?);
        Ok(Reading {
            slots: self.shape.slots,
            uplink_slots: self.shape.uplink_slots.map(u32::from),
            control_packets: now.control_packets - then.control_packets,
            control_bytes: now.control_bytes - then.control_bytes,
            cut_packets: now.cut_packets - then.cut_packets,
            core_drops: now.core_drops - then.core_drops,
            port_drops: now.port_drops - then.port_drops,
            ..reading
        })
    }
}

fn locked<T>(state: &Mutex<T>) -> MutexGuard<'_, T> {
    state.lock().expect("no holder panics")
}
