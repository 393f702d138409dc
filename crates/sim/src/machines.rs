//! Virtual machines whose one core does everything, and whose hosts take some of it.
//!
//! Their speed changes from second to second. A transfer takes the core's time at both ends, and a
//! message waits for a core that is busy. `journal/simulator-of-240-machines.md` has the measurements.

use crate::world::World;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sluice_protocol::Time;
use std::time::Duration;

/// What such machines cost.
#[derive(Clone, Copy, Debug)]
pub struct Machines {
    /// The standard deviation of the machines' lasting speeds, as a part of the mean.
    pub lasting_spread: f64,
    /// The same for one machine's speeds in single seconds.
    pub passing_spread: f64,
    /// How much of such a second's deviation is left in the next.
    pub persistence: f64,
    /// The most bytes a second that one transfer carries, whatever its ports state.
    pub transfer_rate: f64,
    /// The part of each end's core that a transfer takes at that rate.
    pub transfer_core_share: f64,
    /// What a transfer takes of each end's core besides its bytes, and so adds to each of its signals.
    pub transfer_work: Duration,
    /// A machine's packets take up to so many times as long as is usual, or are as many times as quick.
    pub delay_spread: f64,
    /// How long a message waits for a core that is computing.
    pub wake_up: Duration,
}

impl Machines {
    /// Those of the night on 240 machines.
    pub const MEASURED: Machines = Machines {
        lasting_spread: 0.14,
        passing_spread: 0.31,
        persistence: 0.38,
        transfer_rate: 64e6,
        transfer_core_share: 0.7,
        transfer_work: Duration::from_micros(1000),
        delay_spread: 2.0,
        wake_up: Duration::from_micros(1500),
    };
}

/// No machine ever has less than this part of the mean speed.
const SLOWEST: f64 = 0.2;

/// One machine's speed in each second, as a part of its stated speed. It has draws of its own, so
/// that one seed gives the same speeds whatever the leader decides.
pub(crate) struct Speeds {
    rng: StdRng,
    lasting: f64,
    passing: f64,
    seconds: Vec<f64>,
}

/// A draw of about the normal distribution.
fn normal(rng: &mut StdRng) -> f64 {
    (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0
}

impl Speeds {
    fn new(machines: &Machines, seed: u64) -> Speeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let lasting = machines.lasting_spread * normal(&mut rng);
        let passing = machines.passing_spread * normal(&mut rng);
        Speeds { rng, lasting, passing, seconds: Vec::new() }
    }

    fn in_second(&mut self, machines: &Machines, second: usize) -> f64 {
        while self.seconds.len() <= second {
            let fresh = machines.passing_spread * (1.0 - machines.persistence.powi(2)).sqrt();
            self.passing = machines.persistence * self.passing + fresh * normal(&mut self.rng);
            self.seconds.push((1.0 + self.lasting + self.passing).max(SLOWEST));
        }
        self.seconds[second]
    }

    /// How long it takes from `now` to do what takes `work` at the stated speed.
    fn time_for(&mut self, machines: &Machines, now: Time, work: Duration) -> Duration {
        let start_s = (now - Time(0)).as_secs_f64();
        let (mut at_s, mut left_s) = (start_s, work.as_secs_f64());
        loop {
            let speed = self.in_second(machines, at_s as usize);
            let next_s = at_s.floor() + 1.0;
            if left_s <= (next_s - at_s) * speed {
                return Duration::from_secs_f64(at_s - start_s + left_s / speed);
            }
            left_s -= (next_s - at_s) * speed;
            at_s = next_s;
        }
    }
}

impl World {
    /// Makes all workers such machines.
    pub fn run_on_machines(&mut self, machines: Machines) {
        self.machines = Some(machines);
        for worker in self.nodes.iter_mut().filter_map(|node| node.worker.as_mut()) {
            worker.speeds = Some(Speeds::new(&machines, self.rng.random()));
            worker.spare_cores = 0;
            worker.delay_factor =
                Some(machines.delay_spread.powf(self.rng.random_range(-1.0..1.0)));
        }
    }

    /// How long a worker now takes over a map that is so much work at its stated speed.
    pub fn at_present_speed(&mut self, node: usize, work: Duration) -> Duration {
        let (now, machines) = (self.now, self.machines);
        let speeds = self.worker(node).speeds.as_mut().zip(machines);
        speeds.map_or(work, |(speeds, machines)| speeds.time_for(&machines, now, work))
    }

    /// How long a message to this node waits for its core.
    pub fn wake_up(&self, node: usize) -> Duration {
        let worker = self.nodes[node].worker.as_ref();
        let machines = self.machines.filter(|_| worker.is_some_and(|it| it.is_computing(self.now)));
        machines.map_or(Duration::ZERO, |machines| machines.wake_up)
    }

    /// How long a packet is on its way between this node and another.
    pub fn way_to(&self, node: usize) -> Duration {
        let factor = self.nodes[node].worker.as_ref().and_then(|worker| worker.delay_factor);
        factor.map_or(self.one_way(), |factor| self.one_way().mul_f64(factor))
    }

    /// How long a transfer's packet takes until this node has acted on it.
    pub fn hop_to(&self, node: usize) -> Duration {
        let work = self.machines.map_or(Duration::ZERO, |machines| machines.transfer_work);
        self.way_to(node) + self.wake_up(node) + work
    }

    /// Takes from both ends' cores what it costs to send for so long. With `is_last`, the transfer then ends.
    pub fn charge_transfer(&mut self, ends: [usize; 2], sending: Duration, is_last: bool) {
        let Some(machines) = self.machines else { return };
        let fixed = if is_last { machines.transfer_work } else { Duration::ZERO };
        let work = fixed + sending.mul_f64(machines.transfer_core_share);
        for end in ends {
            self.nodes[end].worker.iter_mut().for_each(|worker| worker.take_core(work));
        }
    }
}
