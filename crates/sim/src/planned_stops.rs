//! Workers that are stopped on purpose, are under maintenance, or only compute and are reclaimed.

use crate::client::Client;
use crate::worker::Worker;
use crate::world::{Node, OPERATOR, World};
use rand::Rng;
use sluice_protocol::{Request, RosterEdit, STOP_TIMEOUT, ToLeader};
use std::time::Duration;

/// The names of the compute-only workers' machines begin with this. No copy on one may count.
pub(crate) const SPOT: &str = "spot";

impl World {
    /// Stops some workers, of which some are first put under maintenance.
    pub fn plan_stops(&mut self, workers: usize) {
        for _ in 0..self.rng.random_range(1..=2 * workers) {
            let (worker, delay) = (self.rng.random_range(0..workers), self.between(0, 40_000));
            let mut outage = self.between(50, 3000);
            if self.rng.random_bool(0.3) {
                outage = self.between(3000, 30_000);
                let (name, span) = (self.nodes[worker].name.clone(), self.between(0, 60_000));
                let mut client =
                    Client::new([Request::EditRoster(RosterEdit::Maintenance(name, span))]);
                client.gives_up = true;
                let operator = self.add(Node::client(OPERATOR, "console", client));
                self.after(delay, move |world| world.start(operator));
            }
            self.after(delay, move |world| world.stop(worker, outage));
        }
    }

    /// Sends a worker SIGTERM, and starts it again after the `outage`.
    pub fn stop(&mut self, node: usize, outage: Duration) {
        self.on(node, Duration::ZERO, move |world| {
            if world.nodes[node].session.is_none() {
                return world.restart(node, outage);
            }
            world.marks.note(match world.quorum.meta.workers.maintenance().is_empty() {
                true => "a worker was told to stop",
                false => "a worker was told to stop during maintenance",
            });
            world.worker(node).outage_after_stop = Some(outage);
            world.report(node, ToLeader::Stopping);
            world.on(node, STOP_TIMEOUT, move |world| world.finish_stop(node));
        });
    }

    /// Ends the process of a worker that is stopping.
    pub fn finish_stop(&mut self, node: usize) {
        let worker = self.nodes[node].worker.as_mut();
        if let Some(outage) = worker.and_then(|worker| worker.outage_after_stop.take()) {
            self.restart(node, outage);
        }
    }

    /// Adds a few workers that only compute. Each is reclaimed with its disk, and some come back under their names.
    pub fn add_spot_machines(&mut self) {
        for number in 0..self.rng.random_range(1..4) {
            let mut worker =
                Worker::new(self.rng.random_range(1e5..1e6), self.rng.random_range(1..3));
            worker.is_compute_only = true;
            let node = self.add(Node::worker(self.nodes.len(), 0, worker));
            self.nodes[node].machine = format!("{SPOT}{number}");
            let mut time = Duration::ZERO;
            for _ in 0..self.rng.random_range(1..3) {
                time += self.between(0, 10_000);
                self.after(time, move |world| world.start(node));
                time += self.between(500, 30_000);
                self.after(time, move |world| world.reclaim(node));
            }
            // A fault may have started it again.
            self.after(time + Duration::from_secs(60), move |world| world.reclaim(node));
        }
    }

    fn reclaim(&mut self, node: usize) {
        if self.worker(node).state.jobs().next().is_some() {
            self.marks.note("a compute-only worker was reclaimed at work");
        }
        self.kill(node);
        self.worker(node).disk = Default::default();
        self.worker(node).crash();
    }

    /// Describes a compute-only worker that the log still knows, once all have been reclaimed.
    pub fn leftover_spot_machine(&self) -> Option<String> {
        let name = self.quorum.meta.workers.compute_only().first()?;
        Some(format!("the log still knows the compute-only worker {name}"))
    }
}
