//! The same night on a small cohort and on one that is thirty times as large, or more.
//!
//! The night brings new samples, a top-up lane and a withdrawal. Its time runs from the edit of the data
//! set until the changes are delivered. Its CPU time is that of all nodes and of the client. It goes on
//! until last night's output is removed and the cluster has come to rest, and so includes the merging
//! and the erasure. A program that cannot deliver changes runs the night without a delivery.
//!
//! The figures are `small_s` and `large_s`, and `small_cpu_s` and `large_cpu_s`, less what the cluster uses at rest.
//! `export_cpu_s` is for the large cohort's whole VCF.

use super::client::{Client, knows};
use super::cost::Cost;
use super::nightly::check;
use super::trial::INPUT;
use super::{Figures, Options, is_right};
use crate::{Lab, Node};
use anyhow::{Context, Result, ensure};
use serde_json::{Map, json};
use sluice_cohort::{Growth, GrowthShape, Truth};
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Instant;

const WORKERS: u32 = 16;
const RACKS: usize = 4;
const SLOTS: u32 = 4;
const THREADS: usize = 2;
/// 100 Mbit/s.
const PORT_RATE: u64 = 12_500_000;

/// The files of both cohorts, and how many samples each has.
pub fn generate(options: &Options, scratch: &Path) -> Result<(Growth, [usize; 2])> {
    let large = options.samples.unwrap_or(30_000);
    let shape = GrowthShape {
        bases: options.genome_size.unwrap_or(40_000) as usize,
        cohorts: [(large / 30).min(1000), large],
        new_samples: options.new_samples.unwrap_or(100),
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

/// Counts a cohort of so many samples in a new lab, and then times the night and an export.
fn night(options: &Options, scratch: &Path, growth: &Growth, samples: usize) -> Result<Figures> {
    let folder = tempfile::tempdir_in(scratch)?;
    let (lab, job, adopt_s) =
        &start(options, folder.path(), &growth.reference(), &growth.files(samples))?;
    let client = Client { lab, timeout: options.timeout, loud: true };
    let delivers = knows(lab.shape(), &["run", "variants"], "--deliver")?;
    let [first, changes, whole] =
        ["first", "changes", "whole"].map(|name| folder.path().join(name));
    let count = |output: &Path| client.run_for_changes(job, delivers.then_some(output));

    let (first, first_cost) = Cost::of(lab, options, || count(&first))?;
    let logs = options.logs.as_ref().map(|logs| logs.join(samples.to_string()));
    if let Some(logs) = logs.as_ref().map(|logs| logs.join("first")) {
        fs::create_dir_all(&logs)?;
        client.save_report(first.job, &logs)?;
    }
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
    if let Some(logs) = logs {
        client.save_report(status.job, &logs)?;
        lab.save_logs(&logs);
        fs::write(logs.join("transfers.json"), serde_json::to_vec(&lab.transfers()?)?)?;
    }
    Ok(Figures::default().with(json!({
        "correct": is_right(delivered.and_then(|()| check(&truth, &whole))),
        "samples": samples, "rows": truth.rows(), "delivers_changes": delivers,
        "s": cost.wall_s, "cpu_s": cost.cpu_s, "leader_cpu_s": cost.leader_cpu_s,
        "metered_bytes": cost.bytes, "job_s": status.report.elapsed_s,
        "first_night_s": adopt_s + first_cost.wall_s, "first_adopt_s": adopt_s,
        "first_s": first_cost.wall_s, "first_cpu_s": first_cost.cpu_s,
        "first_metered_bytes": first_cost.bytes,
        "export_s": export.wall_s, "export_cpu_s": export.cpu_s,
        "peak_transfers": lab.meter()?.peak_transfers, "slots": lab.shape().slots,
        "tls": lab.shape().tls, "crashes": lab.exits()?.len(),
    })))
}

/// Starts a cluster that has a data set of these files. Returns the job that counts it, whose last word is its input,
/// and the seconds that their adoption took.
pub fn start(
    options: &Options,
    folder: &Path,
    reference: &Path,
    files: &[PathBuf],
) -> Result<(Lab, Vec<String>, f64)> {
    let mut shape = options.shape(WORKERS, PORT_RATE)?;
    shape.slots = options.slots.unwrap_or(SLOTS);
    let has_racks = knows(&shape, &["worker"], "--rack")?;
    shape.racks = NonZeroUsize::new(RACKS.min(shape.workers.len())).filter(|_| has_racks);
    shape.workers.iter_mut().for_each(|worker| worker.threads = THREADS);
    let lab = Lab::start(options.dir.as_deref().unwrap_or(folder), shape)?;
    if !options.untimed {
        lab.calibration()?.require()?;
    }
    lay_out(&lab, files)?;
    lab.start_cluster()?;
    let began = Instant::now();
    Client { lab: &lab, timeout: options.timeout, loud: true }.adopt(INPUT, INPUT)?;
    let adopt_s = began.elapsed().as_secs_f64();
    lab.share(&reference.with_added_extension("fai"))?;
    let job = [options.variants(&lab.share(reference)?), vec![format!("data:{INPUT}")]];
    Ok((lab, job.concat(), adopt_s))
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
    check_list_of_changes(growth.changes(), output)
}

/// Checks that a delivery lists just these samples, each with what became of her.
pub fn check_list_of_changes(
    changes: impl Iterator<Item = (String, &'static str)>,
    output: &Path,
) -> Result<()> {
    let text = fs::read_to_string(output.join("changes.tsv"))?;
    let mut lines = Vec::from_iter(text.lines().filter(|line| !line.starts_with('#')).skip(1));
    let mut expected = Vec::from_iter(changes.map(|(name, how)| format!("{name}\t{how}")));
    lines.sort_unstable();
    expected.sort_unstable();
    ensure!(lines == expected, "changes.tsv has {lines:?}");
    Ok(())
}
