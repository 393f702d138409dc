//! Which workers' ports and uplinks can take a reducer's share of a shuffle.
//!
//! Where nothing is stated of the network, all can.

use super::placement::ReduceView;
use crate::cluster::Cluster;
use rustc_hash::FxHashMap;
use sluice_slots::NodeId;

pub(super) struct Intake<'a> {
    cluster: &'a Cluster,
    /// A reducer with a slower port than this would hold the shuffle up.
    least_rate: u64,
    /// As many as were planned, unless fewer workers have such a port.
    pub reducers: u32,
}

impl<'a> Intake<'a> {
    pub fn of(&ReduceView { cluster, reducers, .. }: &ReduceView<'a>) -> Intake<'a> {
        let topology = cluster.topology();
        if !topology.has_mixed_rates() {
            return Intake { cluster, least_rate: 0, reducers };
        }
        let are_more_coming = cluster.coming() > 0;
        let rates = Vec::from_iter(cluster.workers().iter().filter_map(|(_, worker)| {
            match worker.up {
                true => (worker.is_schedulable(cluster.now()) && !worker.is_sick())
                    .then(|| topology.port_rate(worker.port)),
                false => (are_more_coming && !worker.draining)
                    .then(|| worker.stated_rate.unwrap_or(topology.full_rate())),
            }
        }));
        let least_rate = topology.least_useful_rate(&rates, reducers);
        let wide = rates.iter().filter(|rate| **rate >= least_rate).count();
        let reducers = if wide < rates.len() { reducers.min(wide as u32) } else { reducers };
        Intake { cluster, least_rate, reducers }
    }

    pub fn is_too_slow(&self, worker: NodeId) -> bool {
        self.cluster.topology().port_rate(self.cluster.workers()[worker].port) < self.least_rate
    }

    /// Keeps so many of these workers, of whom the best come first. One whose rack has as many as its
    /// uplink can feed gives way to all others of the same `rank`.
    pub fn choose<R: Ord>(
        &self,
        workers: &mut Vec<NodeId>,
        count: usize,
        rank: impl Fn(NodeId) -> R,
    ) {
        let topology = self.cluster.topology();
        if topology.has_uplinks() {
            let mut room = FxHashMap::default();
            let mut is_surplus = |worker: NodeId| {
                topology.uplink_of(self.cluster.workers()[worker].port).is_some_and(|rack| {
                    let quota =
                        || (topology.intake_of_rack(rack) * f64::from(self.reducers)).ceil() as i64;
                    let left = room.entry(rack).or_insert_with(quota);
                    *left -= 1;
                    *left < 0
                })
            };
            let mut ranked = Vec::from_iter(
                workers.drain(..).map(|worker| ((rank(worker), is_surplus(worker)), worker)),
            );
            ranked.sort_by(|(one, _), (other, _)| one.cmp(other));
            workers.extend(ranked.into_iter().map(|(_, worker)| worker));
        }
        workers.truncate(count);
    }
}
