//! What a command costs the whole cluster, with the work that follows it.

use super::Options;
use crate::{Lab, Node};
use anyhow::{Result, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use std::time::{Duration, Instant};

/// The cluster is at rest once it has used less than so many cores for each worker, and moved no byte, for this long.
const RESTING_CORES: f64 = 0.15 / FEWEST_WORKERS as f64;
/// A smaller cluster counts as one of so many workers, since its schedulers do not rest any better.
const FEWEST_WORKERS: usize = 16;
const REST: Duration = Duration::from_secs(6);
const POLL: Duration = Duration::from_secs(1);

/// What something has cost.
#[derive(Clone, Copy)]
pub struct Cost {
    pub wall_s: f64,
    /// What the cluster uses while it rests is left out of this and the next.
    pub cpu_s: f64,
    pub leader_cpu_s: f64,
    pub bytes: u64,
}

impl Cost {
    pub fn of<T>(
        lab: &Lab,
        options: &Options,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Cost)> {
        Cost::of_and_after(lab, options, work, || Ok(()))
    }

    /// The time is that of `work` alone. The rest is counted until the cluster has come to rest.
    pub fn of_and_after<T>(
        lab: &Lab,
        options: &Options,
        work: impl FnOnce() -> Result<T>,
        after: impl FnOnce() -> Result<()>,
    ) -> Result<(T, Cost)> {
        let (leader, origin) = (lab.leader()?, Instant::now());
        let read = || Cost::so_far(lab, leader, origin);
        let (start, began) = (read()?, Instant::now());
        let result = work()?;
        let wall_s = began.elapsed().as_secs_f64();
        after()?;
        let resting_cores = RESTING_CORES * lab.shape().workers.len().max(FEWEST_WORKERS) as f64;
        let mut readings = vec![read()?];
        loop {
            std::thread::sleep(POLL);
            let (previous, now) = (readings[readings.len() - 1], read()?);
            let step = now.since(previous);
            if step.cpu_s > resting_cores * step.wall_s || step.bytes > 0 {
                readings.clear();
            }
            readings.push(now);
            let (rest, all) = (now.since(readings[0]), now.since(start));
            if rest.wall_s >= REST.as_secs_f64() {
                // The last half is the least likely to have any work in it.
                let idle = now.since(readings[readings.len() / 2]);
                let share = (all.wall_s - wall_s) / idle.wall_s;
                let cpu_s = all.cpu_s - share * idle.cpu_s;
                let leader_cpu_s = all.leader_cpu_s - share * idle.leader_cpu_s;
                return Ok((result, Cost { wall_s, cpu_s, leader_cpu_s, bytes: all.bytes }));
            }
            ensure!(origin.elapsed() < options.timeout, "the cluster never comes to rest");
        }
    }

    pub fn so_far(lab: &Lab, leader: Node, origin: Instant) -> Result<Cost> {
        let nodes = lab.shape().scheduler_nodes().chain(lab.shape().worker_nodes());
        let clients = getrusage(UsageWho::RUSAGE_CHILDREN)?;
        let clients_s =
            (clients.user_time() + clients.system_time()).num_microseconds() as f64 / 1e6;
        Ok(Cost {
            cpu_s: lab.usage(nodes)?.cpu_s + clients_s,
            leader_cpu_s: lab.usage([leader])?.cpu_s,
            bytes: lab.carried_bytes()?,
            wall_s: origin.elapsed().as_secs_f64(),
        })
    }

    pub fn since(self, earlier: Cost) -> Cost {
        Cost {
            wall_s: self.wall_s - earlier.wall_s,
            cpu_s: self.cpu_s - earlier.cpu_s,
            leader_cpu_s: self.leader_cpu_s - earlier.leader_cpu_s,
            bytes: self.bytes - earlier.bytes,
        }
    }
}
