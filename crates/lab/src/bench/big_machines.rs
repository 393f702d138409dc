//! The nightly job on like workers of many threads, which read it from shared storage.
//!
//! The workers read slowly and their splits are small, so this loads the leader far more than them. More
//! workers or threads, smaller splits or a shorter map time raise that load until it falls behind.

use super::nightly::Nightly;
use super::trial::sizes;
use super::{Figures, Options};
use anyhow::Result;
use serde_json::json;
use std::path::Path;

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let mut nightly = Nightly::new(options, scratch)?;
    let bytes = sizes(&nightly.cohort.files)?.iter().sum::<u64>();
    let worker_s = nightly.shape.workers.len() as f64 * options.map_time().as_secs_f64();
    for worker in &mut nightly.shape.workers {
        worker.read_rate = Some((bytes as f64 / worker_s) as u64);
        worker.threads = options.threads as usize;
    }
    Ok(nightly.figures()?.with(json!({ "threads": options.threads })))
}
