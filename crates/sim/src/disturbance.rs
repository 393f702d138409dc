//! The faults of a large site, dealt to a timed night at a chosen moment.

use crate::consensus::LeaderFault;
use crate::nightly::{NightlyJob, NightlyResult};
use crate::world::{World, ms};
use std::time::Duration;

const ELECTION: Duration = ms(2000);
const RACK_IS_CUT_FOR: Duration = ms(10_000);
/// A rolling restart takes a worker down this often, and each for a second.
const RESTART_EVERY: Duration = ms(3000);
const RESTART: Duration = ms(1000);
/// The cluster idles for this long before a loss between two nights, and for the second time after.
const DAY: [Duration; 2] = [ms(3_600_000), ms(600_000)];

/// What goes wrong. A number is the share of the input that has been mapped by then.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disturbance {
    /// The fastest reducer is lost for good.
    WorkerLost(f64),
    /// The same, and the leader is killed so much later.
    WorkerAndLeaderLost(f64, Duration),
    /// Its whole rack is lost for good.
    RackLost(f64),
    /// The same, and the leader is in that rack.
    RackAndLeaderLost(f64),
    /// Its rack is cut off for 10 s, and loses nothing.
    RackCut(f64),
    /// The workers are restarted one after another.
    RollingRestart(f64),
    /// The fastest reducer of the first night is lost before the second.
    WorkerLostBetweenNights,
}

impl Disturbance {
    /// The same for so many times the workers. Fewer are restarted sooner, so that begins later, and still
    /// lasts until the job has ended.
    pub(crate) fn scaled_by(self, factor: f64) -> Disturbance {
        match self {
            Disturbance::RollingRestart(share) if factor < 1.0 => {
                Disturbance::RollingRestart(1.0 - (1.0 - share) * factor)
            }
            other => other,
        }
    }
}

impl NightlyJob {
    /// Runs it, and beside it the same night without its disturbance, if it has one.
    pub fn run_beside_undisturbed(&self, seed: u64) -> NightlyResult {
        if self.disturbance.is_none() {
            return self.run(seed);
        }
        std::thread::scope(|scope| {
            let calm = scope.spawn(|| NightlyJob { disturbance: None, ..self.clone() }.run(seed));
            let result = self.run(seed);
            let undisturbed_s = calm.join().expect("every promise holds").delivered_s;
            NightlyResult {
                undisturbed_s: Some(undisturbed_s),
                wall_over_undisturbed: Some(result.delivered_s / undisturbed_s),
                ..result
            }
        })
    }
}

impl World {
    /// Runs the first night until the disturbance is due, and deals it.
    pub fn disturb_night(&mut self, disturbance: Disturbance) {
        match disturbance {
            Disturbance::WorkerLost(share) => {
                let victim = self.victim_at(share);
                self.kill(victim);
            }
            Disturbance::WorkerAndLeaderLost(share, later) => {
                self.disturb_night(Disturbance::WorkerLost(share));
                self.after(later, |world| world.depose(LeaderFault::Killed, ELECTION));
            }
            Disturbance::RackLost(share) => {
                let victim = self.victim_at(share);
                self.rack_around(victim).into_iter().for_each(|worker| self.kill(worker));
            }
            Disturbance::RackAndLeaderLost(share) => {
                self.disturb_night(Disturbance::RackLost(share));
                self.depose(LeaderFault::Killed, ELECTION);
            }
            Disturbance::RackCut(share) => {
                let victim = self.victim_at(share);
                for worker in self.rack_around(victim) {
                    self.nodes[worker].cut_until = self.now + RACK_IS_CUT_FOR;
                }
            }
            Disturbance::RollingRestart(share) => {
                self.run_until_mapped(share);
                let workers = self.nodes.iter().filter(|node| node.worker.is_some()).count();
                for worker in 0..workers {
                    let turn = RESTART_EVERY * worker as u32;
                    self.after(turn, move |world| world.restart(worker, RESTART));
                }
            }
            Disturbance::WorkerLostBetweenNights => {}
        }
    }

    /// Lets the cluster idle between two nights.
    pub fn pass_day(&mut self, disturbance: Option<Disturbance>) {
        self.run(DAY[0], |_| false);
        if disturbance == Some(Disturbance::WorkerLostBetweenNights) {
            self.kill(self.fastest_reducers()[0]);
        }
        self.run(DAY[1], |_| false);
    }

    fn run_until_mapped(&mut self, share: f64) {
        let bytes = (self.checker.input.iter().sum::<u64>() as f64 * share) as u64;
        self.run(ms(100_000_000), |world| world.checker.mapped_bytes >= bytes);
    }

    fn victim_at(&mut self, share: f64) -> usize {
        self.run_until_mapped(share);
        *self.fastest_reducers().first().expect("some segment has been sent by then")
    }

    fn rack_around(&self, worker: usize) -> Vec<usize> {
        let rack_of = |node: usize| Some(&self.nodes[node].worker.as_ref()?.rack);
        (0..self.nodes.len()).filter(|node| rack_of(*node) == rack_of(worker)).collect()
    }
}
