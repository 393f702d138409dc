//! A sort on machines of which half have slow ports, against the same sort on equal ports.

use super::trial::Trial;
use super::{Figures, Options, is_right};
use crate::Shape;
use anyhow::{Context, Result};
use serde_json::json;
use sluice_cohort::Records;
use std::path::Path;

const BYTES_PER_WORKER: u64 = 2_500_000;
const SLOW_PORT_DIVISOR: u64 = 10;

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let equal = options.shape(24, 2_500_000)?;
    let mut mixed = equal.clone();
    for worker in mixed.workers.iter_mut().skip(1).step_by(2) {
        worker.port_rate = Some(equal.port_rate / SLOW_PORT_DIVISOR);
    }
    let workers = equal.workers.len();
    let each = options.size.map_or(BYTES_PER_WORKER, |bytes| bytes / workers as u64);
    let records = Records::generate(&scratch.join("records"), workers, each, options.seed)?;
    let sort = |name, shape: Shape| -> Result<Figures> {
        let mut trial = Trial::prepare(options, name, scratch, shape, &records.files)?;
        trial.times_delivery = false;
        trial.await_grants();
        let (outcome, ()) = trial.time(vec!["sort".into()], &[], |_| Ok(()))?;
        let correct = is_right(records.check(&trial.output()));
        Ok(trial.figures(&outcome)?.with(json!({ "correct": correct })))
    };
    let equal_s = match options.undisturbed {
        Some(span) => span.as_secs_f64(),
        None => {
            let figures = sort("equal", equal)?;
            figures.require(options).context("with equal ports")?;
            figures.number("wall_s")?
        }
    };
    let figures = sort("timed", mixed)?;
    let ratio = figures.number("wall_s")? / equal_s;
    Ok(figures.with(json!({ "equal_ports_wall_s": equal_s, "wall_over_equal_ports": ratio })))
}
