//! The nightly job twice on one cluster, with a few samples replaced in between.
//!
//! The second night's clock includes the edit of the data set. Its bound counts only the new files as input.

use super::cost::Cost;
use super::nightly::{Nightly, check};
use super::trial::{INPUT, sizes};
use super::{Figures, Options, is_right};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::path::Path;
use std::time::{Duration, Instant};

/// The figures that are also given for the first night, each with `first_` before its name.
const OF_BOTH_NIGHTS: [&str; 11] = [
    "night_s",
    "adopt_s",
    "wall_s",
    "delivered_s",
    "map_bound_s",
    "cpu_s",
    "input_bytes",
    "read_bytes",
    "metered_bytes",
    "bytes",
    "peak_transfers",
];

/// When the second night begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, clap::ValueEnum)]
pub enum After {
    /// As soon as the first is delivered.
    Delivery,
    /// Once the first one's output has all of its copies.
    #[default]
    ThirdCopies,
    /// Ten seconds later, while the cohort store fills.
    SomeFilling,
    /// Once the store is full, and the cluster at rest.
    FullStore,
}

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    ensure!(!options.skip_delivery, "the second night needs the switch's limits in force");
    let nightly = Nightly::new(options, scratch)?;
    let (next, output) = (nightly.cohort.next_night()?, scratch.join("second-night"));
    let trial = nightly.prepare("timed")?;
    let job = nightly.job(&trial)?;
    let (first, ()) = trial.time(job.clone(), &nightly.order, |_| Ok(()))?;
    let delivered = Instant::now();
    if options.after >= After::ThirdCopies {
        trial.client().await_copies(first.job.status.job)?;
    }
    let third_copies = (delivered.elapsed().as_secs_f64(), trial.client().third_copy_bytes()?);
    let mut fill = json!({});
    if options.after == After::SomeFilling {
        std::thread::sleep(Duration::from_secs(10));
    } else if options.after == After::FullStore {
        let (_, cost) =
            Cost::of(trial.client().lab, options, || trial.client().await_store(INPUT))?;
        fill = json!({ "fill_s": cost.wall_s, "fill_cpu_s": cost.cpu_s, "fill_bytes": cost.bytes });
    }
    let second = trial.time_next_night(&first, job, &next, &output)?;

    let before = nightly.judge(&trial, &first)?;
    before.require(options).context("on the first night")?;
    let before = OF_BOTH_NIGHTS.map(|name| (format!("first_{name}"), before.0[name].clone()));
    let (report, new_bytes) = (&second.job.status.report, sizes(&next.added)?.iter().sum::<u64>());
    Ok(trial.figures(&second)?.with(before.into_iter().collect()).with(fill).with(json!({
        "correct": is_right(check(&next.truth, &output)),
        "input_bytes": report.input_bytes, "new_bytes": new_bytes,
        "files": nightly.cohort.files.len() - next.dropped.len() + next.added.len(),
        "first_third_copies_s": third_copies.0, "first_third_copy_bytes": third_copies.1,
        "base": report.base,
        "reused_share": report.reused_bytes as f64 / report.input_bytes as f64,
        "delivered_over_first": second.time_s() / first.time_s(),
    })))
}
