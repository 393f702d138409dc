//! Nothing waits for a bad disk when a good one would do.
//!
//! A worker is *stalled* for a while after its disk has held a transfer up. The blobs that it is to
//! send or to receive are handed back to their owners if another worker could take its place, and
//! the owners then prefer the other. That loses what has crossed so far, so it is done only a few
//! times to one blob: where every disk is slow, the work still ends.

use super::Cluster;
use crate::tuning::*;
use sluice_protocol::Purpose;
use sluice_slots::{NodeId, Route};

impl Cluster {
    /// Whether a worker's disk has lately held a transfer up.
    pub fn is_stalled(&self, worker: NodeId) -> bool {
        self.table.stalled().contains_key(&worker)
    }

    /// Ends what has yet to cross on a route, so that its owner chooses again.
    pub fn recall_route(&mut self, route: Route) {
        self.table.recall_route(self.now, route);
    }

    /// Takes from the stalled workers the blobs that others could send or receive.
    pub fn recall_transfers(&mut self) {
        if self.table.stalled().is_empty() {
            return;
        }
        let Cluster { table, workers, replicas, now, .. } = self;
        let (now, workers, stalled) = (*now, &*workers, table.stalled().clone());
        let topology = table.topology().clone();
        let is_stalled = |node: NodeId| stalled.contains_key(&node);
        let sound = workers.schedulable(now).filter(|(id, it)| !it.is_sick() && !is_stalled(*id));
        let sound: Vec<_> = sound.map(|(id, _)| id).collect();
        table.recall(now, |Route { flow, purpose, from, to }, item, has_begun| {
            let Some(blob) = item.blob() else { return false };
            let holders = replicas.holders(blob);
            let other_sender = || {
                holders.iter().any(|&it| {
                    workers[it].can_work(now)
                        && !is_stalled(it)
                        && !workers.are_cut_off(now, it, to.node)
                })
            };
            let other_receiver = || {
                let up = holders.iter().map(|id| &workers[*id]).filter(|holder| holder.up);
                let spread = topology.spread(up.map(|holder| holder.port));
                sound.iter().map(|id| &workers[*id]).any(|other| {
                    other.free_bytes > item.bytes() && spread.would_gain_from(other.port)
                })
            };
            let (from, to) = (is_stalled(from.node), is_stalled(to.node));
            let is_replaceable = match purpose {
                Purpose::Download | Purpose::RemoteRead => from && other_sender(),
                // The client can send a block again.
                Purpose::Upload => (from && other_sender()) || ((from || to) && other_receiver()),
                Purpose::Repair | Purpose::OutputCopy | Purpose::ThirdCopy | Purpose::StandIn => {
                    (from && other_sender()) || (to && other_receiver())
                }
                Purpose::Broadcast => from && has_begun && other_sender(),
                _ => false,
            };
            is_replaceable && (!has_begun || replicas.count_recall(flow, blob) <= MAX_RECALLS)
        });
    }
}
