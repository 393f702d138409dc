//! Machines that stay up and become slow, as in the lab's `congested-sick`.

use crate::world::{World, ms};
use sluice_protocol::{Item, Time, ToLeader};
use std::cmp::Reverse;
use std::time::Duration;

/// What befalls some fast reducers, for the rest of the job.
#[derive(Clone, Copy, Debug)]
pub struct Sickness {
    /// It begins this long after the submission, or else as soon as there are enough reducers.
    pub after: Duration,
    /// The port of one becomes this many times slower.
    pub port_slowdown: f64,
    /// Each sync of another takes this long.
    pub sync: Duration,
    /// If set, a third reads its input and its blobs at so many bytes a second.
    pub read_rate: Option<f64>,
}

/// How one worker is affected.
#[derive(Default)]
pub(crate) struct Health {
    pub port_slowdown: Option<f64>,
    pub sync: Duration,
    pub read_rate: Option<f64>,
    /// If set, it reads whatever it sends, segments too, at so many bytes a second.
    pub send_rate: Option<f64>,
    /// Whether it has been sent a segment.
    pub is_reducer: bool,
}

impl World {
    /// The workers that have been sent a segment, the fastest first.
    pub fn fastest_reducers(&self) -> Vec<usize> {
        let workers = self.nodes.iter().enumerate();
        let workers = workers.filter_map(|(node, it)| Some((node, it.worker.as_ref()?)));
        let mut reducers = Vec::from_iter(workers.filter(|(_, it)| it.health.is_reducer));
        reducers.sort_by_key(|(_, worker)| Reverse(worker.speed as u64));
        reducers.into_iter().map(|(node, _)| node).collect()
    }

    pub fn fall_sick(&mut self, sickness: Sickness) {
        let reducers = self.fastest_reducers();
        if reducers.len() < 2 + usize::from(sickness.read_rate.is_some()) {
            return self.after(ms(100), move |world| world.fall_sick(sickness));
        }
        let [slow_port, slow_sync, slow_reads] = [0, 1, 2].map(|at| reducers[at % reducers.len()]);
        if let Some(rate) = sickness.read_rate {
            let worker = self.worker(slow_reads);
            (worker.health.read_rate, worker.speed) = (Some(rate), rate);
        }
        self.worker(slow_port).health.port_slowdown = Some(sickness.port_slowdown);
        self.worker(slow_sync).health.sync = sickness.sync;
        // The worker's next timed sync begins within two seconds.
        self.report_syncs(slow_sync, self.now + ms(2000));
    }

    pub fn report_syncs(&mut self, node: usize, sync_began: Time) {
        self.on(node, ms(1000), move |world| {
            let took = (world.now - sync_began).min(world.worker(node).health.sync);
            if took >= ms(1000) {
                world.report(node, ToLeader::SlowSync(took));
            }
            world.report_syncs(node, sync_began);
        });
    }

    /// The bytes a second that can pass between two nodes.
    pub fn rate_between(&self, ends: [usize; 2]) -> f64 {
        let slowdown = |node: &usize| self.nodes[*node].worker.as_ref()?.health.port_slowdown;
        let [one, other] =
            ends.map(|node| self.port_rate(node) as f64 / slowdown(&node).unwrap_or(1.0));
        one.min(other).min(self.machines.map_or(f64::INFINITY, |machines| machines.transfer_rate))
    }

    /// The bytes a second at which a sender's disk supplies these items, if it is slow.
    pub fn read_rate(&self, sender: usize, items: &[Item]) -> Option<f64> {
        let Health { read_rate, send_rate, .. } = self.nodes[sender].worker.as_ref()?.health;
        send_rate.or(read_rate.filter(|_| matches!(items, [Item::Blob { .. }, ..])))
    }

    /// How much longer than usual a node takes to make a blob durable. That is two syncs: one for
    /// the bytes and one for the name.
    pub fn sync_delay(&self, node: usize) -> Duration {
        self.nodes[node].worker.as_ref().map_or(Duration::ZERO, |it| 2 * it.health.sync)
    }
}
