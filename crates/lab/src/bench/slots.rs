//! The slot table alone, on one thread: no sockets, and ends that answer at once and in random
//! order.
//!
//! It is driven as the leader drives it, with a `fill` after every report. The time includes
//! queueing the items and this driver. Finding a pair of free ports is hardest when one side has
//! too few to fill the slots, so there are several shapes, and the slowest is the result.

use super::{Figures, Options};
use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use sluice_protocol::{Item, JobId, MapOutputId, Purpose, Time, TransferEvent, TransferId};
use sluice_slots::{
    Action, Endpoint, Flow, NodeId, Outcome, Port, Route, SlotTable, Slotted, Topology,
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
        let count = shuffle.carry_out(all, shape.slots, options.seed);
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

impl Shuffle {
    fn carry_out(&self, workers: u32, slots: u32, seed: u64) -> Count {
        let mut table =
            SlotTable::new(Box::new(Slotted), Topology::new(slots, PORT_RATE), 0, Time(0));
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
                        (count.grants, count.peak) = (count.grants + 1, count.peak.max(running));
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
