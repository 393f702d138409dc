//! Machines that stay up and become slow, as in the lab's `congested-sick`.

use crate::world::{World, ms};
use sluice_protocol::{Time, ToLeader};
use std::cmp::Reverse;
use std::time::Duration;

/// What befalls two fast reducers, for the rest of the job.
#[derive(Clone, Copy, Debug)]
pub struct Sickness {
    /// It begins this long after the submission, or else as soon as there are two reducers.
    pub after: Duration,
    /// The port of one becomes this many times slower.
    pub port_slowdown: f64,
    /// Each sync of the other takes this long.
    pub sync: Duration,
}

/// How one worker is affected.
#[derive(Default)]
pub(crate) struct Health {
    port_slowdown: Option<f64>,
    sync: Duration,
    /// Whether it has been sent a segment.
    pub is_reducer: bool,
}

impl World {
    pub fn fall_sick(&mut self, sickness: Sickness) {
        let workers = self.nodes.iter().enumerate();
        let workers = workers.filter_map(|(node, it)| Some((node, it.worker.as_ref()?)));
        let mut reducers = Vec::from_iter(workers.filter(|(_, it)| it.health.is_reducer));
        reducers.sort_by_key(|(_, worker)| Reverse(worker.speed as u64));
        let [(slow_port, _), (slow_sync, _), ..] = reducers[..] else {
            return self.after(ms(100), move |world| world.fall_sick(sickness));
        };
        self.worker(slow_port).health.port_slowdown = Some(sickness.port_slowdown);
        self.worker(slow_sync).health.sync = sickness.sync;
        // The worker's next timed sync begins within two seconds.
        self.report_syncs(slow_sync, self.now + ms(2000));
    }

    fn report_syncs(&mut self, node: usize, sync_began: Time) {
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
        self.settings.port_rate as f64 / ends.iter().filter_map(slowdown).fold(1.0, f64::max)
    }

    /// How much longer than usual a node takes to make a blob durable. That is two syncs: one for
    /// the bytes and one for the name.
    pub fn sync_delay(&self, node: usize) -> Duration {
        self.nodes[node].worker.as_ref().map_or(Duration::ZERO, |it| 2 * it.health.sync)
    }
}
