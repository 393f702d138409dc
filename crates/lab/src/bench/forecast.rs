//! Whether `sluice plan` predicts a job's time, once another of its kind has run.
//!
//! The earlier job reads some of the files from shared storage, with all workers up. The predicted
//! one reads them all from the workers' disks. So the two differ in size, in placement and often in
//! their workers' starts.

use super::nightly::{self, mixed_workers};
use super::options::Name;
use super::trial::{INPUT, Trial};
use super::{Figures, Options, is_right};
use crate::Fault;
use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;
use serde_json::json;
use sluice_cohort::{Population, Records, Shape, Text};
use std::path::{Path, PathBuf};
use std::time::Duration;

const WORKERS: u32 = 16;
const FILES: usize = 64;

/// A pair of jobs. Unless it says otherwise, the ports are slow, all workers are up, and the earlier
/// job reads three quarters of the files.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pair {
    /// `variants` on whole genomes, with workers that start one after another.
    Staggered,
    /// The same on ports so slow that even two stages overrun the switch, under a new leader.
    Congested,
    /// `variants` on files that are all unsorted.
    Unsorted,
    /// `variants` with one copy of each file, and equal bytes on each worker.
    OneCopy,
    /// `variants` after a job of a sixth of the size.
    Larger,
    /// `variants` on bacterial strains.
    Strains,
    /// `wordcount`.
    Words,
    /// The same after a job of a sixth of the size.
    WordsLarger,
    /// `kmers`.
    Kmers,
    /// `sort` after a job of a sixth of the size.
    Sort,
}

type Check = Box<dyn Fn(&Path) -> Result<()>>;

/// The files of a job, its arguments, and the check of its output.
struct Work {
    files: Vec<PathBuf>,
    job: Vec<String>,
    check: Check,
}

impl Pair {
    fn options(self, given: &Options) -> Options {
        let (megabytes, port_kbit_s) = match self {
            Pair::Congested => (300, 500),
            Pair::Words | Pair::WordsLarger | Pair::Kmers => (150, 20_000),
            Pair::Sort => (60, 40_000),
            _ => (300, 5_000),
        };
        let is_staggered = matches!(self, Pair::Staggered | Pair::Congested);
        Options {
            name: if self == Pair::OneCopy { Name::OneCopy } else { given.name },
            workers: given.workers.or(Some(WORKERS)),
            size: given.size.or(Some(megabytes * 1_000_000)),
            port_rate: given.port_rate.or(Some(port_kbit_s * 1000 / 8)),
            map_time: given.map_time.or(Some(Duration::from_secs(8))),
            stagger: given.stagger.or((!is_staggered).then_some(Duration::ZERO)),
            skip_delivery: true,
            ..given.clone()
        }
    }

    fn work(self, options: &Options, scratch: &Path) -> Result<Work> {
        let (bytes, seed) = (options.size.context("the pair has no size")?, options.seed);
        let (folder, file_bytes) = (scratch.join("input"), bytes / FILES as u64);
        let text = |job: &[&str], text: Text| Work {
            files: text.files.clone(),
            job: job.iter().map(|word| word.to_string()).collect(),
            check: Box::new(move |output| text.check(output)),
        };
        let genomes = Shape::as_delivered(bytes, options.samples.unwrap_or(48), seed);
        let shape = match self {
            Pair::Words | Pair::WordsLarger => {
                return Ok(text(&["wordcount"], Text::generate(&folder, FILES, file_bytes, seed)?));
            }
            Pair::Kmers => {
                let job = ["kmers", &format!("-k{}", Text::KMER_BASES)];
                return Ok(text(&job, Text::reads(&folder, FILES, file_bytes, seed)?));
            }
            Pair::Sort => {
                let records = Records::generate(&folder, FILES, file_bytes, seed)?;
                let (files, check) = (records.files.clone(), move |it: &Path| records.check(it));
                return Ok(Work { files, job: vec!["sort".into()], check: Box::new(check) });
            }
            Pair::Unsorted => Shape { unsorted_share: 1.0, ..genomes },
            Pair::Strains => Shape { population: Population::Strains, ..genomes },
            _ => genomes,
        };
        let cohort = options.cohort(scratch, shape)?;
        let (job, truth) = (options.variants(&cohort.reference), cohort.truth);
        let check = Box::new(move |output: &Path| nightly::check(&truth, output));
        Ok(Work { files: cohort.files, job, check })
    }

    fn run(self, given: &Options, scratch: &Path) -> Result<Figures> {
        let (options, folder) = (&self.options(given), tempfile::tempdir_in(scratch)?);
        let Work { files, mut job, check } = self.work(options, folder.path())?;
        job.push("--reuse=none".into());
        let (shape, order) = mixed_workers(options, &files)?;
        let name = self.to_possible_value().expect("no pair is hidden");
        let mut trial = Trial::prepare(options, name.get_name(), folder.path(), shape, &files)?;
        trial.yields_alike = false;

        let is_larger = matches!(self, Pair::Larger | Pair::WordsLarger | Pair::Sort);
        let some = &files[..(files.len() * if is_larger { 2 } else { 9 }).div_ceil(12)];
        let some = some.iter().map(|file| file.display().to_string());
        let earlier = trial.client().run(&Vec::from_iter(job.iter().cloned().chain(some)))?;
        trial.earlier_job = Some(earlier.status.job);
        if self == Pair::Congested {
            trial.lab.fault(Fault::Restart(trial.lab.leader()?))?;
            trial.lab.await_workers(order.len())?;
        }
        let starting = if trial.lab.shape().stagger.is_zero() { &[][..] } else { &order };
        if !starting.is_empty() {
            trial.stop_workers()?;
        }
        let predicted_s = trial.client().plan(&[&job[..], &[format!("data:{INPUT}")]].concat())?;
        let (outcome, ()) = trial.time(job, starting, |_| Ok(()))?;
        let figures = trial.figures(&outcome)?.with(json!({
            "correct": is_right(check(&trial.output())), "pair": self, "earlier_s": earlier.wall_s,
            "predicted_s": predicted_s, "error": predicted_s / outcome.job.wall_s - 1.0,
        }));
        figures.require(options).with_context(|| format!("in {}", name.get_name()))?;
        Ok(figures)
    }
}

/// Gives each pair's times in `pairs`. The other figures are those of the job that was predicted
/// worst.
pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let pairs = if options.pairs.is_empty() { Pair::value_variants() } else { &options.pairs };
    let (mut all, mut briefs) = (Vec::new(), Vec::new());
    for pair in pairs {
        let figures = pair.run(options, scratch)?;
        briefs.push(figures.only(&[
            "pair",
            "earlier_s",
            "predicted_s",
            "wall_s",
            "error",
            "stages",
        ]));
        all.push((figures.number("error")?.abs(), figures));
    }
    let (_, worst) =
        all.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).context("there is no pair")?;
    Ok(worst.with(json!({ "pairs": briefs })))
}
