//! The slot table alone, on one thread: no sockets, and ends that answer at once and in random
//! order.
//!
//! It is driven as the leader drives it, with a `fill` after every report. The time includes
//! queueing the items and this driver. Finding a pair of free ports is hardest when one side has
//! too few to fill the slots, so there are several shapes, and the slowest is the result. With
//! `--racks` and `--uplink-slots` every route is weighed, and every fourth port is slow too.

use super::{Figures, Options};
use crate::{Node, Shape};
use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use sluice_protocol::{
    Item, JobId, MapOutputId, Purpose, Time, TransferEvent, TransferId, Uplinks,
};
use sluice_slots::{
    Action, Endpoint, Flow, NodeId, Outcome, Port, Route, SlotTable, Slotted, Statement, Topology,
};
use std::time::{Duration, Instant};

const PORT_RATE: u64 = 1_250_000_000;
/// Virtual time passes as if there were three reports a grant, and 200,000 grants a second.
const REPORTS_A_TICK: u64 = 30_000;
const TICK: Duration = Duration::from_millis(50);

/// In each job, every mapper has one segment for every reducer.
struct Shuffle {
    jobs: u32,
    mappers: u32,
    reducers: u32,
}

#[derive(Default)]
struct Count {
    wanted: u64,
    grants: u64,
    stored: u64,
    peak: usize,
}

pub fn run(options: &Options) -> Result<Figures> {
    let shape = options.shape(1000, PORT_RATE)?;
    let (all, few) = (shape.workers.len() as u32, shape.slots.div_ceil(2));
    let shuffles = [
        ("all_to_all", Shuffle { jobs: 1, mappers: all, reducers: all }),
        ("few_reducers", Shuffle { jobs: 1, mappers: all, reducers: few }),
        ("few_mappers", Shuffle { jobs: 1, mappers: few, reducers: all }),
        ("twenty_jobs", Shuffle { jobs: 20, mappers: all, reducers: few }),
    ];
    let (mut figures, mut slowest, mut peak, mut correct) =
        (Figures::default(), f64::INFINITY, 0, true);
    for (name, shuffle) in shuffles {
        let began = Instant::now();
        let count = shuffle.carry_out(&shape, options.seed);
        let rate = (count.grants as f64 / began.elapsed().as_secs_f64()).round();
        correct &= count.stored == count.wanted && count.grants == count.wanted;
        (slowest, peak) = (slowest.min(rate), peak.max(count.peak));
        figures = figures.with(json!({ name: { "grants": count.grants, "grants_per_s": rate } }));
    }
    Ok(figures.with(json!({
        "correct": correct, "grants_per_s": slowest, "workers": all, "slots": shape.slots,
        "peak_transfers": peak,
    })))
}

fn topology(shape: &Shape) -> Topology {
    let mut topology = Topology::new(shape.slots, PORT_RATE);
    if let Some(slots) = shape.uplink_slots {
        topology.set_slots(shape.slots, Uplinks { usual: Some(slots.get()), ..Uplinks::default() });
        let place = |node: Node| (topology.connect(&node.to_string()), shape.rack_of(node));
        let places = Vec::from_iter(shape.worker_nodes().map(place));
        topology.set_machines(places.iter().map(|(port, rack)| Statement {
            port: *port,
            rack: rack.as_deref(),
            rate: (port.0 % 4 == 0).then_some(PORT_RATE / 10),
            is_in_service: true,
            is_logged: true,
        }));
    }
    topology
}

impl Shuffle {
    fn carry_out(&self, shape: &Shape, seed: u64) -> Count {
        let mut table = SlotTable::new(Box::new(Slotted), topology(shape), 0, Time(0));
        let (workers, is_uniform) = (shape.workers.len() as u32, table.topology().is_uniform());
        let mut count = Count { wanted: self.queue(&mut table, workers), ..Count::default() };
        let (mut now, mut rng) = (Time(0) + Duration::from_secs(60), StdRng::seed_from_u64(seed));
        let (mut reports, mut running) = (Vec::<(TransferId, NodeId, TransferEvent)>::new(), 0);
        for heard in 0.. {
            if heard % REPORTS_A_TICK == 0 {
                now = now + TICK;
                table.confirm(now);
                table.tick(now);
            }
            table.fill(now);
            while let Some(action) = table.poll() {
                match action {
                    Action::Prepare { id, route, .. } => {
                        reports.push((id, route.to.node, TransferEvent::Ready))
                    }
                    Action::Grant(id, route, _) => {
                        reports.push((id, route.to.node, TransferEvent::Drained));
                        running += 1;
                        let busy = if is_uniform { running } else { table.counts().busy };
                        (count.grants, count.peak) = (count.grants + 1, count.peak.max(busy));
                    }
                    Action::Report(_, items, Outcome::Stored) => count.stored += items.len() as u64,
                    _ => {}
                }
            }
            if reports.is_empty() {
                break;
            }
            let (id, node, event) = reports.swap_remove(rng.random_range(0..reports.len()));
            if event == TransferEvent::Drained {
                reports.push((id, node, TransferEvent::Stored));
                running -= 1;
            }
            table.handle_event(now, node, id, event);
        }
        count
    }

    /// Returns how many segments there are.
    fn queue(&self, table: &mut SlotTable, workers: u32) -> u64 {
        let end =
            |worker| Endpoint { node: NodeId(worker % workers), port: Port(worker % workers) };
        let mut wanted = 0;
        for number in 0..self.jobs {
            let job = JobId(number.into());
            table.open(Flow::Job(job), &format!("analyst-{number}"), 0);
            for (mapper, partition) in
                (0..self.mappers).flat_map(|m| (0..self.reducers).map(move |r| (m, r)))
            {
                let (from, to) = (end(mapper), end(number * self.reducers + partition));
                if from != to {
                    let map_output = MapOutputId(mapper.into());
                    let route = Route { flow: Flow::Job(job), purpose: Purpose::Shuffle, from, to };
                    table.want(
                        route,
                        Item::Segment { job, map_output, partition, bytes: PORT_RATE },
                    );
                    wanted += 1;
                }
            }
        }
        wanted
    }
}
