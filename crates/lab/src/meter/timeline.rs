//! How many transfers ran at once. The peak is exact: nothing is sampled.
//!
//! A transfer weighs as much as its slower port carries, by the lab's shape. What it really carried,
//! and what a fault has done to a port, make no difference.

use super::{Reading, Step, Transfer};
use crate::{Node, Shape};

const SHORTEST_STEP_NS: u64 = 100_000_000;
const MAX_STEPS: u64 = 1000;

/// A time, whether a transfer ends then or begins, and that transfer.
type Edge<'t> = (u64, bool, &'t Transfer);

/// The time of each edge, and the sum of the weights that are under way after it.
fn sums(edges: &[Edge], weigh: impl Fn(&Transfer) -> u64) -> impl Iterator<Item = (u64, u64)> {
    edges.iter().scan(0, move |sum, &(at_ns, ends, transfer)| {
        *sum = if ends { *sum - weigh(transfer) } else { *sum + weigh(transfer) };
        Some((at_ns, *sum))
    })
}

/// The highest of those sums, after the time at which it was first reached.
fn peak(edges: &[Edge], weigh: impl Fn(&Transfer) -> u64) -> (u64, u64) {
    sums(edges, weigh).min_by_key(|(_, sum)| std::cmp::Reverse(*sum)).unwrap_or_default()
}

/// Fills in what follows from the transfers and the shape alone.
pub fn summarize(transfers: &[Transfer], shape: &Shape) -> Reading {
    // At one instant beginnings sort first, so transfers that only touch do overlap.
    let mut edges: Vec<Edge> = transfers
        .iter()
        .flat_map(|transfer| {
            [(transfer.first_ns, false, transfer), (transfer.last_ns, true, transfer)]
        })
        .collect();
    edges.sort_unstable_by_key(|&(at_ns, ends, _)| (at_ns, ends));
    let (Some(&(first_ns, ..)), Some(&(last_ns, ..))) = (edges.first(), edges.last()) else {
        return Reading::default();
    };
    let span_ns = last_ns - first_ns;
    let step_ns = SHORTEST_STEP_NS * (span_ns / (SHORTEST_STEP_NS * MAX_STEPS) + 1);
    let empty = |index| Step { at_s: seconds(index * step_ns), ..Step::default() };
    let mut timeline: Vec<Step> = (0..=span_ns / step_ns).map(empty).collect();

    let weigh = |transfer: &Transfer| shape.rate_between(transfer.from, transfer.to);
    let in_slots = |weight: u64| weight.div_ceil(shape.port_rate) as u32;
    let (mut running, mut since_ns) = (0, 0);
    for (at_ns, sum) in sums(&edges, weigh) {
        let until_ns = at_ns - first_ns;
        for index in since_ns / step_ns..=until_ns / step_ns {
            let overlap_ns = until_ns.min((index + 1) * step_ns) - since_ns.max(index * step_ns);
            let step = &mut timeline[index as usize];
            step.peak = step.peak.max(in_slots(running));
            step.mean +=
                running as f64 / shape.port_rate as f64 * overlap_ns as f64 / step_ns as f64;
        }
        (running, since_ns) = (sum, until_ns);
    }
    let ends: [fn(&Transfer) -> Node; 2] = [|transfer| transfer.from, |transfer| transfer.to];
    let on_uplinks = shape.uplinks().flat_map(|rack| {
        let is_behind = move |node| u64::from(shape.uplink_of(node) == Some(rack));
        ends.map(|end| peak(&edges, |transfer| is_behind(end(transfer)) * weigh(transfer)))
    });
    let (uplink_ns, on_uplink) = on_uplinks.max_by_key(|(_, sum)| *sum).unwrap_or_default();
    let (core_ns, on_core) = peak(&edges, weigh);
    timeline.iter_mut().for_each(|step| step.mean = (step.mean * 100.0).round() / 100.0);

    let payload_bytes = transfers.iter().map(|transfer| transfer.bytes).sum();
    Reading {
        peak_transfers: in_slots(on_core),
        peak_unix_s: seconds(core_ns),
        peak_unweighted: peak(&edges, |_| 1).1 as u32,
        peak_uplink_transfers: in_slots(on_uplink),
        peak_uplink_unix_s: seconds(uplink_ns),
        transfers: transfers.len() as u64,
        payload_bytes,
        first_unix_s: seconds(first_ns),
        last_unix_s: seconds(last_ns),
        goodput_bytes_per_s: if span_ns == 0 {
            0.0
        } else {
            payload_bytes as f64 / seconds(span_ns)
        },
        timeline,
        ..Reading::default()
    }
}

fn seconds(nanoseconds: u64) -> f64 {
    nanoseconds as f64 / 1e9
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(spans_ns: &[(u64, u64)]) -> Reading {
        let (from, to) = (Node::Worker(0), Node::Worker(1));
        let transfer = |&(first_ns, last_ns)| Transfer { from, to, first_ns, last_ns, bytes: 1000 };
        summarize(&spans_ns.iter().map(transfer).collect::<Vec<_>>(), &Shape::new(2, 1, 1000))
    }

    #[test]
    fn a_transfer_counts_as_its_slower_port_on_each_link_and_the_least_excess_shows() {
        let mut shape = Shape::new(6, 2, 1000);
        (shape.racks, shape.uplink_slots) = (3.try_into().ok(), 1.try_into().ok());
        shape.workers[0].port_rate = Some(100);
        let peaks = |pairs: &[(usize, usize)]| {
            let transfers = pairs.iter().map(|&(from, to)| {
                let (from, to) = (Node::Worker(from), Node::Worker(to));
                Transfer { from, to, first_ns: 0, last_ns: 9, bytes: 1 }
            });
            let reading = summarize(&Vec::from_iter(transfers), &shape);
            [reading.peak_unweighted, reading.peak_transfers, reading.peak_uplink_transfers]
        };
        assert_eq!(peaks(&[(0, 2); 10]), [10, 1, 1]);
        assert_eq!(peaks(&[(2, 0); 11]), [11, 2, 2]);
        assert_eq!(peaks(&[(1, 2), (2, 4), (4, 1)]), [3, 3, 1]);
        assert_eq!(peaks(&[(0, 4), (2, 5)]), [2, 2, 2]);
    }

    #[test]
    fn the_briefest_overlap_counts() {
        assert_eq!(read(&[(0, 10), (11, 20)]).peak_transfers, 1);
        assert_eq!(read(&[(0, 10), (10, 20)]).peak_transfers, 2);
        assert_eq!(read(&[(0, 10), (5, 5)]).peak_transfers, 2);
    }

    #[test]
    fn the_timeline_has_each_steps_peak_and_mean() {
        let timeline = read(&[(0, 250_000_000), (50_000_000, 75_000_000)]).timeline;
        let steps: Vec<_> = timeline.iter().map(|step| (step.peak, step.mean)).collect();
        assert_eq!(steps, [(2, 1.25), (1, 1.0), (1, 0.5)]);
    }
}
