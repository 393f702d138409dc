//! The customer's nightly job: `variants` on mixed machines that come up one after another.

use super::trial::{INPUT, Outcome, Trial, Watch, sizes};
use super::{Figures, Options, is_right};
use crate::rivals::Policy;
use crate::{Fault, Node, Shape};
use anyhow::{Context, Result, ensure};
use rand::{SeedableRng, rngs::StdRng};
use serde_json::json;
use sluice_cohort::{Cohort, Truth};
use sluice_sim::{Benchmark, fleet::Fleet};
use std::path::{Path, PathBuf};

/// The data and the machines, which can be tried any number of times.
pub struct Nightly<'a> {
    options: &'a Options,
    scratch: &'a Path,
    pub cohort: Cohort,
    is_sorted: bool,
    /// Options of `variants` that the cohort's answer calls for.
    pub job_flags: Vec<String>,
    pub shape: Shape,
    /// The workers that start during the job.
    pub order: Vec<Node>,
}

impl<'a> Nightly<'a> {
    pub fn new(options: &'a Options, scratch: &'a Path) -> Result<Nightly<'a>> {
        let benchmark = options.benchmark()?;
        let (bytes, seed) = (options.size.unwrap_or(benchmark.input_bytes()), options.seed);
        let samples = options.samples.unwrap_or(benchmark.samples() as usize);
        let cohort_shape = match benchmark.files_per_worker {
            None => sluice_cohort::Shape::as_delivered(bytes, samples, seed),
            Some(files) => sluice_cohort::Shape {
                file_bytes: Some(bytes / u64::from(benchmark.workers) / u64::from(files)),
                ..sluice_cohort::Shape::new(bytes, samples, seed)
            },
        };
        let replaced = (samples as f64 * benchmark.replaced_share).ceil() as usize;
        let cohort = options.cohort(scratch, sluice_cohort::Shape { replaced, ..cohort_shape })?;
        Nightly::of(options, scratch, cohort, options.variation.of(cohort_shape).is_sorted())
    }

    /// The same machines, with any cohort.
    pub fn of(
        options: &'a Options,
        scratch: &'a Path,
        cohort: Cohort,
        is_sorted: bool,
    ) -> Result<Nightly<'a>> {
        let (shape, order) = mixed_workers(options, &cohort.files)?;
        Ok(Nightly { options, scratch, cohort, is_sorted, job_flags: Vec::new(), shape, order })
    }

    /// A lab that holds the input, with those workers stopped that are to start during the job.
    pub fn prepare<'t>(&'t self, name: &'t str) -> Result<Trial<'t>> {
        let mut trial = Trial::prepare(
            self.options,
            name,
            self.scratch,
            self.shape.clone(),
            &self.cohort.files,
        )?;
        trial.yields_alike = self.is_sorted;
        if !self.order.is_empty() {
            trial.stop_workers()?;
        }
        Ok(trial)
    }

    /// Times the job, with `beside` running alongside.
    pub fn time<T: Send>(
        &self,
        trial: &Trial,
        beside: impl FnOnce(&Watch) -> Result<T> + Send,
    ) -> Result<(Outcome, T)> {
        trial.time(self.job(trial)?, &self.order, beside)
    }

    /// Gives every worker the reference, and returns the job that uses it.
    pub fn job(&self, trial: &Trial) -> Result<Vec<String>> {
        trial.lab.share(&self.cohort.reference.with_added_extension("fai"))?;
        let reference = trial.lab.share(&self.cohort.reference)?;
        Ok([self.options.variants(&reference), self.job_flags.clone()].concat())
    }

    /// Checks the answer, and gives the figures.
    pub fn judge(&self, trial: &Trial, outcome: &Outcome) -> Result<Figures> {
        let correct = is_right(check(&self.cohort.truth, &trial.output()));
        Ok(trial
            .figures(outcome)?
            .with(json!({ "correct": correct, "sends": outcome.sent_bytes() })))
    }

    /// An undisturbed run, to learn from.
    pub fn rehearse(&self) -> Result<Outcome> {
        let trial = self.prepare("rehearsal")?;
        let (outcome, ()) = self.time(&trial, |_| Ok(()))?;
        self.judge(&trial, &outcome)?.require(self.options).context("in the rehearsal")?;
        Ok(outcome)
    }

    /// Times one undisturbed run, and checks it.
    pub fn figures(&self) -> Result<Figures> {
        let trial = self.prepare("timed")?;
        let (outcome, ()) = self.time(&trial, |_| Ok(()))?;
        self.judge(&trial, &outcome)
    }
}

/// A lab whose workers can just map these files in the map time, and those of them that start during
/// the job.
pub fn mixed_workers(options: &Options, files: &[PathBuf]) -> Result<(Shape, Vec<Node>)> {
    let benchmark = options.benchmark()?;
    let mut shape = options.shape(benchmark.workers, benchmark.port_rate)?;
    let (workers, map_time, seed) = (shape.workers.len(), benchmark.map_time, options.seed);
    shape.stagger = options.stagger.unwrap_or(benchmark.stagger());
    let bytes = sizes(files)?.iter().sum();
    let fleet =
        Fleet::new(workers, shape.stagger, bytes, map_time, &mut StdRng::seed_from_u64(!seed));
    for (worker, speed) in shape.workers.iter_mut().zip(fleet.speeds) {
        worker.read_rate = Some(speed as u64);
    }
    let are_up = options.stagger.is_none() && benchmark.starts_within == 0.0;
    let order = if are_up { vec![] } else { fleet.order };
    Ok((shape, order.into_iter().map(Node::Worker).collect()))
}

/// Whether `output` holds these counts, and an index.
pub fn check(truth: &Truth, output: &Path) -> Result<()> {
    ensure!(output.join("variants.vcf.gz.csi").is_file(), "there is no index");
    truth.check(&output.join("variants.vcf.gz"))
}

pub fn plain(options: &Options, scratch: &Path) -> Result<Figures> {
    Nightly::new(options, scratch)?.figures()
}

/// Also times the comparison of the copies, which ends after the job.
pub fn first_night(options: &Options, scratch: &Path) -> Result<Figures> {
    let mut nightly = Nightly::new(options, scratch)?;
    nightly.job_flags.push(format!("--adopt={INPUT}"));
    let trial = nightly.prepare("timed")?;
    let (outcome, ()) = nightly.time(&trial, |_| Ok(()))?;
    trial.client().await_proof(INPUT)?;
    let proved_s = trial.times_delivery.then_some(outcome.job.submitted.elapsed()?.as_secs_f64());
    let read_bytes = trial.lab.usage(nightly.shape.worker_nodes())?.read_bytes;
    let after =
        json!({ "proved_s": proved_s, "read_bytes_until_proved": proved_s.and(Some(read_bytes)) });
    Ok(nightly.judge(&trial, &outcome)?.with(after))
}

/// Shows what a delivery costs where the client has one port to shared storage, as on real machines.
pub fn slow_client(options: &Options, scratch: &Path) -> Result<Figures> {
    ensure!(!options.skip_delivery, "this benchmark is about the delivery");
    ensure!(!scratch.starts_with("/dev"), "the lab slows no reads below /dev; set another TMPDIR");
    let nightly = Nightly::new(options, scratch)?;
    let (trial, clients) =
        (nightly.prepare("timed")?, (0..nightly.shape.clients).map(Node::Client));
    for client in clients.clone() {
        trial.lab.fault(Fault::ReadRate(client, Some(nightly.shape.port_rate)))?;
    }
    let (outcome, ()) = nightly.time(&trial, |_| Ok(()))?;
    let of_delivery = json!({
        "delivery_s": outcome.time_s() - outcome.job.wall_s,
        "client_read_bytes": trial.lab.usage(clients)?.read_bytes,
        "vcf_bytes": trial.output().join("variants.vcf.gz").metadata()?.len(),
    });
    Ok(nightly.judge(&trial, &outcome)?.with(of_delivery))
}

pub fn tight(options: &Options, scratch: &Path) -> Result<Figures> {
    let mut nightly = Nightly::new(options, scratch)?;
    let sends = match options.sends {
        Some(bytes) => bytes,
        None => {
            // Every policy must get the same ports, so the shipped one always sets them.
            let planned = Options { policy: Policy::Planned, strategy: None, ..options.clone() };
            Nightly::new(&planned, scratch)?.rehearse()?.sent_bytes()
        }
    };
    let slot_s =
        f64::from(nightly.shape.slots) * Benchmark::TIGHTNESS * options.map_time().as_secs_f64();
    nightly.shape.port_rate = nightly.shape.port_rate.min((sends as f64 / slot_s) as u64);
    nightly.figures()
}
