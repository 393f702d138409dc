//! The same night on a small cohort and on one that is thirty times as large.
//!
//! The night brings new samples, a top-up lane and a withdrawal. Its time runs from the edit of the data
//! set until the changes are delivered. Its CPU time is that of all nodes and of the client. It goes on
//! until last night's output is removed and the cluster has come to rest, and so includes the merging
//! and the erasure. A program that cannot deliver changes runs the night without a delivery.

use super::client::{Client, knows};
use super::nightly::check;
use super::trial::INPUT;
use super::{Figures, Options, is_right};
use crate::{Lab, Node};
use anyhow::{Context, Result, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use serde_json::{Map, json};
use sluice_cohort::{Growth, GrowthShape, Truth};
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const WORKERS: u32 = 16;
const RACKS: usize = 4;
const SLOTS: u32 = 4;
const THREADS: usize = 2;
/// 100 Mbit/s.
const PORT_RATE: u64 = 12_500_000;
/// The cluster is at rest once it has used less than so many cores, and moved no byte, for this long.
const RESTING_CORES: f64 = 0.15;
const REST: Duration = Duration::from_secs(6);
const POLL: Duration = Duration::from_secs(1);

/// The files of both cohorts, and how many samples each has.
pub fn generate(options: &Options, scratch: &Path) -> Result<(Growth, [usize; 2])> {
    let large = options.samples.unwrap_or(30_000);
    let shape = GrowthShape {
        bases: options.genome_size.unwrap_or(40_000) as usize,
        cohorts: [large / 30, large],
        new_samples: options.new_samples,
        seed: options.seed,
    };
    let kept = std::path::absolute(options.cohorts.as_deref().unwrap_or(scratch))?;
    Ok((Growth::open_or_generate(&kept, shape)?, shape.cohorts))
}

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (growth, cohorts) = generate(options, scratch)?;
    let small = night(options, scratch, &growth, cohorts[0]).context("in the small cohort")?;
    let large = night(options, scratch, &growth, cohorts[1]).context("in the large cohort")?;

    let mut both = Map::new();
    for (prefix, figures) in [("small", &small), ("large", &large)] {
        both.extend(
            figures.0.iter().map(|(name, value)| (format!("{prefix}_{name}"), value.clone())),
        );
    }
    let ratio = |name| anyhow::Ok(large.number(name)? / small.number(name)?);
    let worse = |name| anyhow::Ok(large.number(name)?.max(small.number(name)?) as u64);
    Ok(Figures(both).with(large.only(&["slots", "tls", "export_s", "export_cpu_s"])).with(json!({
        "correct": small.0["correct"] == true && large.0["correct"] == true,
        "large_over_small": ratio("s")?, "large_over_small_cpu": ratio("cpu_s")?,
        "peak_transfers": worse("peak_transfers")?, "crashes": worse("crashes")?,
    })))
}

/// A new lab whose cluster has adopted the cohort of so many samples, and the arguments that count it.
pub fn start(
    options: &Options,
    folder: &Path,
    growth: &Growth,
    samples: usize,
) -> Result<(Lab, Vec<String>)> {
    let mut shape = options.shape(WORKERS, PORT_RATE)?;
    shape.slots = options.slots.unwrap_or(SLOTS);
    let has_racks = knows(&shape, &["worker"], "--rack")?;
    shape.racks = NonZeroUsize::new(RACKS.min(shape.workers.len())).filter(|_| has_racks);
    shape.workers.iter_mut().for_each(|worker| worker.threads = THREADS);
    let lab = Lab::start(options.dir.as_deref().unwrap_or(folder), shape)?;
    if !options.untimed {
        lab.calibration()?.require()?;
    }
    let client = Client { lab: &lab, timeout: options.timeout, loud: true };
    lay_out(&lab, &growth.files(samples))?;
    lab.start_cluster()?;
    client.adopt(INPUT, INPUT, false)?;
    lab.share(&growth.reference().with_added_extension("fai"))?;
    let job = [options.variants(&lab.share(&growth.reference())?), vec![format!("data:{INPUT}")]];
    Ok((lab, job.concat()))
}

/// Counts a cohort of so many samples in a new lab, and then times the night and an export.
fn night(options: &Options, scratch: &Path, growth: &Growth, samples: usize) -> Result<Figures> {
    let folder = tempfile::tempdir_in(scratch)?;
    let (lab, job) = &start(options, folder.path(), growth, samples)?;
    let client = Client { lab, timeout: options.timeout, loud: true };
    let delivers = knows(lab.shape(), &["run", "variants"], "--deliver")?;
    let [first, changes, whole] =
        ["first", "changes", "whole"].map(|name| folder.path().join(name));
    let count = |output: &Path| client.run_for_changes(job, delivers.then_some(output));

    let (first, first_cost) = Cost::of(lab, options, || count(&first))?;
    lay_out(lab, &growth.added())?;
    let (status, cost) = Cost::of_and_after(
        lab,
        options,
        || {
            client
                .edit(INPUT, INPUT, &growth.added(), &[growth.dropped()])
                .and_then(|()| count(&changes))
        },
        || client.remove_output(first.job),
    )?;
    let ((), export) = Cost::of(lab, options, || client.fetch(status.job, &whole))?;

    let truth = growth.truth(samples)?;
    let delivered = if delivers { check_changes(growth, &truth, &changes) } else { Ok(()) };
    if let Some(logs) = options.logs.as_ref().map(|logs| logs.join(samples.to_string())) {
        fs::create_dir_all(&logs)?;
        lab.save_logs(&logs);
    }
    Ok(Figures::default().with(json!({
        "correct": is_right(delivered.and_then(|()| check(&truth, &whole))),
        "samples": samples, "rows": truth.rows(), "delivers_changes": delivers,
        "s": cost.wall_s, "cpu_s": cost.cpu_s, "leader_cpu_s": cost.leader_cpu_s,
        "metered_bytes": cost.bytes, "job_s": status.report.elapsed_s,
        "first_s": first_cost.wall_s, "first_cpu_s": first_cost.cpu_s,
        "first_metered_bytes": first_cost.bytes,
        "export_s": export.wall_s, "export_cpu_s": export.cpu_s,
        "peak_transfers": lab.meter()?.peak_transfers, "slots": lab.shape().slots,
        "tls": lab.shape().tls, "crashes": lab.exits()?.len(),
    })))
}

/// Gives each file to two workers in different racks.
pub fn lay_out(lab: &Lab, files: &[PathBuf]) -> Result<()> {
    let workers = lab.shape().workers.len();
    let rack = workers.div_ceil(RACKS);
    for (number, file) in files.iter().enumerate() {
        let apart = rack + number / workers % (workers + 1).saturating_sub(2 * rack).max(1);
        for holder in [number, number + apart] {
            let folder = lab.input_dir(Node::Worker(holder % workers)).join(INPUT);
            fs::create_dir_all(&folder)?;
            fs::hard_link(file, folder.join(file.file_name().context("a file has no name")?))?;
        }
    }
    lab.deliver_input()
}

fn check_changes(growth: &Growth, truth: &Truth, output: &Path) -> Result<()> {
    truth.check_sites(&output.join("sites.vcf.gz")).context("in the sites")?;
    growth
        .fresh_truth()?
        .check(&output.join("new-samples.vcf.gz"))
        .context("in the new samples")?;
    let text = fs::read_to_string(output.join("changes.tsv"))?;
    let mut lines = Vec::from_iter(text.lines().filter(|line| !line.starts_with('#')).skip(1));
    let mut expected = Vec::from_iter(growth.changes().map(|(name, how)| format!("{name}\t{how}")));
    lines.sort_unstable();
    expected.sort_unstable();
    ensure!(lines == expected, "changes.tsv has {lines:?}");
    Ok(())
}

/// What something has cost.
#[derive(Clone, Copy)]
struct Cost {
    wall_s: f64,
    /// What the cluster uses while it rests is left out of this and the next.
    cpu_s: f64,
    leader_cpu_s: f64,
    bytes: u64,
}

impl Cost {
    fn of<T>(lab: &Lab, options: &Options, work: impl FnOnce() -> Result<T>) -> Result<(T, Cost)> {
        Cost::of_and_after(lab, options, work, || Ok(()))
    }

    /// The time is that of `work` alone. The rest is counted until the cluster has come to rest.
    fn of_and_after<T>(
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
        let mut readings = vec![read()?];
        loop {
            std::thread::sleep(POLL);
            let (previous, now) = (readings[readings.len() - 1], read()?);
            let step = now.since(previous);
            if step.cpu_s > RESTING_CORES * step.wall_s || step.bytes > 0 {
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

    fn so_far(lab: &Lab, leader: Node, origin: Instant) -> Result<Cost> {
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

    fn since(self, earlier: Cost) -> Cost {
        Cost {
            wall_s: self.wall_s - earlier.wall_s,
            cpu_s: self.cpu_s - earlier.cpu_s,
            leader_cpu_s: self.leader_cpu_s - earlier.leader_cpu_s,
            bytes: self.bytes - earlier.bytes,
        }
    }
}
