//! Spark with our slots against stock Spark: a group-by, a join and a sort, with adaptive
//! execution.
//!
//! There are two labs. In the *narrow* one the core carries an eighth of the ports, and stock Spark
//! overruns it. In the *wide* one it carries them all, so that slots can only cost. Blocks are
//! served by Spark's shuffle service, whose port carries nothing else, so the meter counts fetches
//! alone.

use super::{Figures, Options};
use crate::meter::mbit_s;
use crate::spark::{QUERIES, Server, Standalone};
use crate::{Lab, Shape};
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::path::Path;

const ROW_BYTES: u64 = 100;
/// What each query shuffles.
const BYTES: u64 = 60_000_000;
const RUNS: u32 = 3;

/// The runs of one application, each of which is all the queries.
#[derive(Default)]
struct Runs {
    walls_s: Vec<f64>,
    answers: Vec<String>,
    peak_transfers: u32,
    /// In the last run.
    drops: u64,
}

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    crate::spark::install()?;
    let narrow = options.shape(16, 6_250_000)?;
    let ports = (narrow.workers.len() as u32 / 2).max(2);
    let mut wide = narrow.clone();
    wide.workers.truncate(ports as usize);
    (wide.slots, wide.port_rate) = (ports, narrow.core_rate() / u64::from(ports));

    let narrow = compare(options, scratch, "narrow", narrow)?;
    let wide = compare(options, scratch, "wide", wide)?;
    Figures::default()
        .with(wide.clone())
        .require_slots("peak_transfers", "slots")
        .context("on the wide switch")?;
    let correct = narrow["correct"] == true && wide["correct"] == true;
    let renamed = wide
        .as_object()
        .into_iter()
        .flatten()
        .map(|(name, it)| (format!("wide_{name}"), it.clone()));
    let figures = Figures::default().with(narrow).with(renamed.collect());
    Ok(figures.with(json!({ "correct": correct, "tls": !options.plaintext })))
}

fn compare(options: &Options, scratch: &Path, name: &str, mut shape: Shape) -> Result<Value> {
    eprintln!("{name}: building a lab of {} workers", shape.workers.len());
    Server::Service.add_ports(&mut shape);
    let lab = Lab::start(&scratch.join(name), shape.clone())?;
    if !options.untimed {
        lab.calibration()?.require()?;
    }
    lab.start_schedulers()?;
    let spark = Standalone::start(
        &lab,
        Server::Service,
        &options.logs.as_deref().unwrap_or(scratch).join(name),
    )?;
    let stock = time(options, &lab, &spark, "stock", &[])?;
    let ours = time(options, &lab, &spark, "plugin", &spark.plugin_settings())?;
    let best =
        |runs: &Runs| runs.walls_s.iter().copied().reduce(f64::min).context("there was no run");
    let expected = stock.answers.iter().take(QUERIES.len()).cycle();
    let correct =
        !ours.answers.is_empty() && ours.answers.iter().eq(expected.take(stock.answers.len()));
    Ok(json!({
        "correct": correct,
        "workers": shape.workers.len(), "slots": shape.slots,
        "port_mbit_s": mbit_s(shape.port_rate as f64),
        "wall_s": best(&ours)?, "spark_wall_s": best(&stock)?,
        "wall_over_spark": best(&ours)? / best(&stock)?,
        "runs_s": ours.walls_s, "spark_runs_s": stock.walls_s,
        "peak_transfers": ours.peak_transfers, "spark_peak_transfers": stock.peak_transfers,
        "drops": ours.drops, "spark_drops": stock.drops,
    }))
}

fn time(
    options: &Options,
    lab: &Lab,
    spark: &Standalone,
    name: &str,
    settings: &[String],
) -> Result<Runs> {
    let mut application =
        spark.submit(name, &[settings, &options.spark_conf].concat(), options.timeout)?;
    let (rows, mut runs) =
        ((options.size.unwrap_or(BYTES) / ROW_BYTES).to_string(), Runs::default());
    for _ in 0..options.spark_runs.unwrap_or(RUNS) {
        lab.reset_meter()?;
        let mut wall_s = 0.0;
        for query in QUERIES {
            let report = application.run(&[query, &rows])?;
            eprintln!(
                "{name}: {query} took {:.1} s and fetched {} bytes",
                report.wall_s, report.shuffle_bytes
            );
            wall_s += report.wall_s;
            runs.answers.push(report.answer);
        }
        let reading = lab.meter()?;
        runs.walls_s.push(wall_s);
        runs.peak_transfers = runs.peak_transfers.max(reading.peak_transfers);
        runs.drops = reading.core_drops + reading.port_drops;
    }
    Ok(runs)
}
