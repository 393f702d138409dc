//! `variants` against the same count in Spark: like labs, the same input, the same CPU shares.
//!
//! Spark gets the benefit of any doubt. It runs the job again and again, and its best time counts;
//! Sluice runs it once. Sluice's time includes an index and a second copy of the output, and
//! Spark's does not.

use super::trial::{INPUT, Trial, sizes};
use super::{Figures, Options, is_right, nightly};
use crate::disk::listing;
use crate::meter::unix_ns;
use crate::spark::{Application, Report, Server, Standalone};
use crate::{Lab, Reading};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use sluice_cohort::Cohort;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const BYTES_PER_WORKER: u64 = 5_000_000_000 / 32;
const BYTES_PER_SAMPLE: u64 = 25_000_000;
const FILES_PER_WORKER: u64 = 16;
/// On half a core, the JVM is still compiling in the fifth.
const RUNS: u32 = 8;
const CPU_SHARE: f64 = 0.5;

/// What a careful user would set for this job. A task must wait for the machine that has its files.
const SETTINGS: [&str; 6] = [
    // Left to ask all machines at once, Spark takes three times as long on this switch.
    "spark.reducer.maxReqsInFlight=1",
    "spark.serializer=org.apache.spark.serializer.KryoSerializer",
    "spark.kryo.referenceTracking=false",
    "spark.io.compression.codec=zstd",
    "spark.io.compression.zstd.bufferSize=128k",
    "spark.locality.wait=1h",
];

/// One of Spark's runs.
struct Round {
    report: Report,
    correct: bool,
    cpu_s: f64,
    /// From the end of the map stage to the last transfer at the meter.
    shuffle_s: f64,
    reading: Reading,
}

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    ensure!(options.variation.min_alt_reads.is_none(), "the job in Spark has no --min-alt-reads");
    crate::spark::install()?;
    let mut shape = options.shape(32, 6_250_000)?;
    let workers = shape.workers.len() as u64;
    // Shares need a writable cgroup, which a check of the answers can do without.
    shape
        .workers
        .iter_mut()
        .for_each(|worker| worker.cpu_share = (!options.untimed).then_some(CPU_SHARE));
    Server::Executor.add_ports(&mut shape);
    let (bytes, seed) = (options.size.unwrap_or(workers * BYTES_PER_WORKER), options.seed);
    let samples = options.samples.unwrap_or(bytes.div_ceil(BYTES_PER_SAMPLE) as usize);
    let file_bytes = Some(bytes / workers / FILES_PER_WORKER);
    let cohort = options.cohort(
        scratch,
        sluice_cohort::Shape { file_bytes, ..sluice_cohort::Shape::new(bytes, samples, seed) },
    )?;
    // Both find the input in the page cache, as Spark would after its first run.
    for file in &cohort.files {
        std::io::copy(&mut File::open(file)?, &mut std::io::sink())?;
    }

    let trial = Trial::prepare(options, "sluice", scratch, shape.clone(), &cohort.files)?;
    let (outcome, ()) = trial.time(options.variants(&cohort.reference), &[], |_| Ok(()))?;
    let correct = is_right(nightly::check(&cohort.truth, &trial.output()));
    let figures = trial.figures(&outcome)?;
    drop(trial);

    // The same seed lays the same files on the same machines.
    let trial = Trial::prepare(options, "spark-lab", scratch, shape, &cohort.files)?;
    let lab = &trial.lab;
    lab.shape().nodes().try_for_each(|node| lab.stop_node(node))?;

    eprintln!("spark: starting {workers} executors");
    let spark = Standalone::start(
        lab,
        Server::Executor,
        &options.logs.as_deref().unwrap_or(scratch).join("spark"),
    )?;
    let settings = [&SETTINGS.map(String::from)[..], &options.spark_conf].concat();
    let mut application = spark.submit("driver", &settings, options.timeout)?;
    let manifest = write_manifest(lab, scratch)?;
    let round = |_| count(lab, &mut application, &cohort, &manifest, scratch);
    let rounds: Vec<Round> =
        (0..options.spark_runs.unwrap_or(RUNS)).map(round).collect::<Result<_>>()?;
    let best = rounds
        .iter()
        .min_by(|a, b| a.report.wall_s.total_cmp(&b.report.wall_s))
        .context("no run")?;

    let (job, report) = (&outcome.job, &outcome.job.status.report);
    let first_transfer_s = outcome.reading.first_unix_s - job.status.submitted_unix_ms as f64 / 1e3;
    Ok(figures.with(json!({
        "correct": correct && rounds.iter().all(|round| round.correct),
        "shuffle_bytes": report.bytes_for("shuffle"),
        "shuffle_s": report.shuffled_s.map(|end_s| end_s - first_transfer_s),
        "spark_wall_s": best.report.wall_s, "spark_over_sluice": best.report.wall_s / job.wall_s,
        "spark_runs_s": rounds.iter().map(|round| round.report.wall_s).collect::<Vec<_>>(),
        "spark_cpu_s": best.cpu_s, "spark_mapped_s": best.report.mapped_s,
        "spark_shuffle_bytes": best.report.shuffle_bytes, "spark_shuffle_s": best.shuffle_s,
        "spark_peak_transfers": best.reading.peak_transfers,
        "spark_drops": best.reading.core_drops + best.reading.port_drops,
    })))
}

fn count(
    lab: &Lab,
    spark: &mut Application,
    cohort: &Cohort,
    manifest: &Path,
    scratch: &Path,
) -> Result<Round> {
    let output = tempfile::tempdir_in(scratch)?;
    let [manifest, reference, folder] =
        [manifest, &cohort.reference, output.path()].map(Path::to_string_lossy);
    lab.reset_meter()?;
    let (before_s, submitted) = (cpu_s(lab)?, SystemTime::now());
    let report = spark.run(&["variants", &manifest, &reference, &folder])?;
    let (cpu_s, reading) = (cpu_s(lab)? - before_s, lab.meter()?);
    eprintln!(
        "spark: {:.1} s, of which {:.1} mapping; {cpu_s:.0} s of CPU",
        report.wall_s, report.mapped_s
    );

    let core_rate = lab.shape().core_rate() as f64;
    ensure!(reading.goodput_bytes_per_s <= core_rate * 1.05, "Spark's bytes got round the switch");

    let (parts, vcf) = (listing(output.path())?, output.path().join("variants.vcf.gz"));
    fs::write(&vcf, parts.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?.concat())?;
    let shuffle_s = reading.last_unix_s - unix_ns(submitted) as f64 / 1e9 - report.mapped_s;
    Ok(Round { correct: is_right(cohort.truth.check(&vcf)), report, cpu_s, shuffle_s, reading })
}

/// Lists where each file lies, as a distributed file system would tell Spark.
fn write_manifest(lab: &Lab, scratch: &Path) -> Result<PathBuf> {
    let (manifest, mut text) = (scratch.join("manifest.tsv"), String::new());
    for host in lab.shape().worker_nodes() {
        let files = listing(&lab.input_dir(host).join(INPUT))?;
        for (file, bytes) in files.iter().zip(sizes(&files)?) {
            let sample = file.file_prefix().context("a file has no name")?;
            text += &format!("{host}\t{}\t{bytes}\t{}\n", sample.display(), file.display());
        }
    }
    fs::write(&manifest, text)?;
    Ok(manifest)
}

fn cpu_s(lab: &Lab) -> Result<f64> {
    Ok(lab.usage(lab.shape().nodes())?.cpu_s)
}
