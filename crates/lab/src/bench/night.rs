//! A whole night: the nightly job, and analysts' small jobs that arrive while it runs.
//!
//! Two labs are built alike. In the first, the nightly job runs alone, and then each small job
//! does, with all workers up. In the second they run together, and an early small job finds few
//! workers. Small jobs read from shared storage.

use super::client::{Client, Committed};
use super::nightly::{Nightly, check};
use super::trial::Trial;
use super::{Figures, Options, percentile};
use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use sluice_cohort::{Cohort, Shape};
use sluice_protocol::units::show_bytes;
use std::path::Path;

const ANALYSTS: usize = 20;
/// The small jobs take turns at this many cohorts, whose sizes rise by equal factors.
const COHORTS: usize = 11;
const SMALLEST_BYTES: f64 = 2e6;
const LARGEST_BYTES: f64 = 50e6;

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (nightly, jobs) = (Nightly::new(options, scratch)?, options.small_jobs as usize);
    let cohort = |index: usize| {
        let bytes = SMALLEST_BYTES
            * (LARGEST_BYTES / SMALLEST_BYTES).powf(index as f64 / (COHORTS - 1) as f64);
        options.cohort(scratch, Shape::new(bytes as u64, 4, options.seed))
    };
    let cohorts: Vec<Cohort> = (0..COHORTS.min(jobs)).map(cohort).collect::<Result<_>>()?;
    let cohort_of = |job: usize| &cohorts[job % COHORTS];

    let mut trial = nightly.prepare("alone")?;
    // The small jobs that follow need the limits of the switch in force.
    trial.times_delivery = true;
    let (undisturbed, ()) = nightly.time(&trial, |_| Ok(()))?;
    let alone: Vec<_> =
        (0..cohorts.len()).map(|job| small(&trial, job, cohort_of(job))).collect::<Result<_>>()?;
    let alone_s = |job: usize| alone[job % COHORTS].wall_s;
    let judge = |trial: &Trial, outcome, small: &[Committed]| {
        let figures = nightly.judge(trial, outcome)?;
        let mut correct = figures.0["correct"] == true;
        for (job, committed) in small.iter().enumerate() {
            correct &= trial.verify(committed, |output| check(&cohort_of(job).truth, output))?;
        }
        anyhow::Ok(figures.with(json!({ "correct": correct })))
    };
    judge(&trial, &undisturbed, &alone)?.require(options).context("with each job alone")?;
    drop(trial);

    let trial = &nightly.prepare("timed")?;
    let mut rng = StdRng::seed_from_u64(options.seed);
    let (outcome, together) = nightly.time(trial, |_| {
        std::thread::scope(|scope| {
            let analyst = |job| {
                let arrival = options.map_time().mul_f64(rng.random());
                scope.spawn(move || {
                    std::thread::sleep(arrival);
                    small(trial, job, cohort_of(job))
                })
            };
            let analysts: Vec<_> = (0..jobs).map(analyst).collect();
            analysts
                .into_iter()
                .map(|it| it.join().expect("it does not panic"))
                .collect::<Result<Vec<_>>>()
        })
    })?;
    let small_bytes: u64 = together.iter().map(|job| job.status.report.input_bytes).sum();
    let speed: u64 = nightly.shape.workers.iter().filter_map(|worker| worker.read_rate).sum();
    let slowdowns = together.iter().enumerate().map(|(job, it)| it.wall_s / alone_s(job));
    Ok(judge(trial, &outcome, &together)?.with(json!({
        "alone_wall_s": undisturbed.job.wall_s, "small_jobs": jobs, "small_bytes": small_bytes,
        "small_p95_s": percentile(95, together.iter().map(|it| it.wall_s)),
        "small_alone_s": percentile(95, (0..jobs).map(alone_s)),
        "small_slowdown_p95": percentile(95, slowdowns), "added_work_s": small_bytes as f64 / speed as f64,
    })))
}

fn small(trial: &Trial, number: usize, cohort: &Cohort) -> Result<Committed> {
    let mut job = trial.options.variants(&cohort.reference);
    job.push(format!("--user=analyst-{}", number % ANALYSTS));
    // The jobs that share a cohort stand for different ones, so none may profit from another.
    job.push("--reuse=none".into());
    job.extend(cohort.files.iter().map(|file| file.display().to_string()));
    let committed = Client { loud: false, ..trial.client() }.run(&job)?;
    let (job, report) = (committed.status.job, &committed.status.report);
    let [mapped_s, shuffled_s] =
        [report.mapped_s, report.shuffled_s].map(|it| it.unwrap_or(f64::NAN));
    eprintln!(
        "small job {job}, {}: mapped {mapped_s:.2} shuffled {shuffled_s:.2} committed {:.2} \
         heard {:.2}",
        show_bytes(report.input_bytes),
        report.elapsed_s,
        committed.wall_s
    );
    Ok(committed)
}
