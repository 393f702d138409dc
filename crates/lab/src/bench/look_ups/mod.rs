//! Analysts' look-ups in the large cohort of `growing-cohort`, while one night after another runs.
//!
//! Each night replaces the newest samples' files by copies under other names. That is a whole night's work, and
//! gives `data:NAME` a new output, but leaves every right answer as it was. The look-ups arrive at random, and do
//! not wait for each other. Each is timed from when it was due until its command has ended.
//!
//! There are three rounds: an ordinary one, one beside an analyst who keeps asking for all frequencies, and one
//! at twice the rate in which the busiest worker is killed. Then the [`questions`] are put to bcftools.
//!
//! The n-th question comes 1/n as often as the first. `p95_with_greed_s` is measured beside an analyst who keeps asking
//! for all frequencies, and `p99_with_loss_s` at twice the rate with the busiest worker killed.

pub mod genes;
mod questions;
mod rivals;

use super::client::Client;
use super::growing_cohort::{generate, lay_out, start};
use super::trial::INPUT;
use super::{Figures, Options, is_right, percentile};
use crate::{Fault, Lab, Node};
use anyhow::{Context, Result};
pub use questions::{Question, Table, printed_by};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use sluice_cohort::Growth;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{ScopedJoinHandle, scope, sleep};
use std::time::{Duration, Instant};

const ANALYSTS: usize = 50;
/// Look-ups a second. That is over fourteen times the 2,000 an hour that such a cohort is expected to get.
const RATE: f64 = 8.0;
/// How many commands the greedy analyst keeps running.
const GREED: usize = 8;

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (growth, [_, samples]) = &generate(options, scratch)?;
    let folder = tempfile::tempdir_in(scratch)?;
    let scratch = folder.path();
    let (lab, mut job, _) = start(options, scratch, &growth.reference(), &growth.files(*samples))?;
    job.push("--genotypes".into());
    let client = Client { lab: &lab, timeout: options.timeout, loud: true };
    let first = client.run_for_changes(&job, Some(&scratch.join("first")))?.job;
    lay_out(&lab, &growth.added())?;
    client.edit(INPUT, INPUT, &growth.added(), &[growth.dropped()])?;
    let second = client.run_for_changes(&job, Some(&scratch.join("second")))?.job;
    let [earlier, whole] = ["earlier", "whole"].map(|name| scratch.join(name));
    client.fetch(first, &earlier).and_then(|()| client.fetch(second, &whole))?;
    client.await_copies(second)?;
    let sites = scratch.join("second/sites.vcf.gz");
    let has_right_sites = is_right(growth.truth(*samples)?.check_sites(&sites));

    let morning = &Morning::new(&lab, options, scratch);
    [format!("data:{INPUT}"), format!("job-{first}"), format!("job-{second}")]
        .iter()
        .try_for_each(|what| morning.share(what))?;
    (0..=ANALYSTS).try_for_each(|analyst| morning.admit(analyst))?;
    let rng = &mut StdRng::seed_from_u64(options.seed);
    let table = Table::open(growth, [&whole, &earlier], first, &sites)?;
    let questions = &table.usual_questions(rng)?;
    let busiest = morning.busiest_worker(&questions[0])?;
    job.extend(options.reuse.iter().map(|what| format!("--reuse={what}")));

    let count = options.look_ups as usize;
    let (nights, [usual, with_greed, with_loss]) = repeating(
        1,
        |night| morning.run_night(growth, &job, night),
        || {
            let usual = morning.round(questions, (count, RATE), rng)?;
            let all_frequencies = ["--no-samples".into(), "--frequencies".into()];
            let greed = |_| morning.ask(ANALYSTS, &all_frequencies).map(drop);
            let beside_her = || morning.round(questions, (count.div_ceil(4), RATE), rng);
            let (_, with_greed) = repeating(GREED, greed, beside_her)?;
            let peak = (count.div_ceil(2), 2.0 * RATE);
            let with_loss = scope(|threads| {
                let round = threads.spawn(|| morning.round(questions, peak, rng));
                sleep(Duration::from_secs_f64(peak.0 as f64 / peak.1 / 3.0));
                lab.fault(Fault::Kill(busiest)).and(joined(round))
            })?;
            Ok([usual, with_greed, with_loss])
        },
    )?;
    let peak_transfers = lab.meter()?.peak_transfers;
    let answer_bytes = client.cluster()?.answer_bytes;
    lab.fault(Fault::Restart(busiest))
        .and_then(|_| lab.await_workers(lab.shape().workers.len()))?;

    let scans = table.scanning_questions();
    let all = Vec::from_iter(questions.iter().chain(&scans));
    let mut alone_s = Vec::new();
    for (number, question) in all.iter().enumerate() {
        let times = (0..3).map(|_| morning.time(number % ANALYSTS, question, Instant::now()));
        alone_s.push(percentile(50, times.collect::<Result<Vec<_>>>()?));
    }
    options
        .logs
        .iter()
        .try_for_each(|logs| std::fs::create_dir_all(logs).map(|()| lab.save_logs(logs)))?;
    let compared = table.compare(&all, &alone_s);
    let figures = Figures::default().with(compared.as_ref().map_or(json!({}), Clone::clone));
    Ok(figures.with(json!({
        "correct": is_right(compared.map(drop)) && has_right_sites,
        "p50_s": percentile(50, usual.clone()), "p95_s": percentile(95, usual.clone()),
        "p99_s": percentile(99, usual), "p95_with_greed_s": percentile(95, with_greed),
        "p99_with_loss_s": percentile(99, with_loss.clone()), "worst_with_loss_s": percentile(100, with_loss),
        "answer_bytes": answer_bytes, "look_ups": count, "nights": nights, "samples": samples, "rows": table.rows(),
        "peak_transfers": peak_transfers, "slots": lab.shape().slots,
        "tls": lab.shape().tls, "crashes": lab.exits()?.len(),
    })))
}

/// Lets analysts `time` so many look-ups at this rate. The n-th question is asked 1/n as often as the first. Returns
/// each time with the place of its question.
fn at_random(
    questions: &[Question],
    (count, rate): (usize, f64),
    rng: &mut StdRng,
    time: &(dyn Fn(usize, &Question, Instant) -> Result<f64> + Sync),
) -> Result<Vec<(usize, f64)>> {
    let favour = WeightedIndex::new((1..=questions.len()).map(|rank| 1.0 / rank as f64))?;
    let mut due = Instant::now();
    scope(|threads| {
        let arrive = |_| {
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate);
            sleep(due.saturating_duration_since(Instant::now()));
            let analyst = rng.random_range(0..ANALYSTS);
            let number = favour.sample(rng);
            threads.spawn(move || Ok((number, time(analyst, &questions[number], due)?)))
        };
        Vec::from_iter((0..count).map(arrive)).into_iter().map(joined).collect()
    })
}

/// Does some `work` while so many threads keep repeating a `chore`. Says how often that was done.
fn repeating<T>(
    threads: usize,
    chore: impl Fn(usize) -> Result<()> + Sync,
    work: impl FnOnce() -> Result<T>,
) -> Result<(usize, T)> {
    let is_over = AtomicBool::new(false);
    let repeat =
        || (0..).take_while(|_| !is_over.load(Relaxed)).map(|turn| chore(turn).map(|()| 1)).sum();
    scope(|scope| {
        let repeaters = Vec::from_iter((0..threads).map(|_| scope.spawn(repeat)));
        let result = work();
        is_over.store(true, Relaxed);
        Ok((repeaters.into_iter().map(joined::<usize>).sum::<Result<_>>()?, result?))
    })
}

pub fn joined<T>(thread: ScopedJoinHandle<'_, Result<T>>) -> Result<T> {
    thread.join().expect("it does not panic")
}

/// The cluster, as its analysts and its operator use it.
pub struct Morning<'a> {
    client: Client<'a>,
    scratch: &'a Path,
}

impl<'a> Morning<'a> {
    pub fn new(lab: &'a Lab, options: &Options, scratch: &'a Path) -> Morning<'a> {
        Morning { client: Client { lab, timeout: options.timeout, loud: false }, scratch }
    }

    fn lab(&self) -> &Lab {
        self.client.lab
    }

    pub fn share(&self, what: &str) -> Result<()> {
        printed_by(self.lab().sluice()?.args(["share", what, "group:everyone"])).map(drop)
    }

    pub fn admit(&self, analyst: usize) -> Result<()> {
        let mut issue = self.lab().sluice()?;
        issue.args(["credentials", "issue", &format!("--user=analyst-{analyst}")]);
        printed_by(issue.arg(self.lab().cluster_dir())).map(drop)
    }

    fn ask(&self, analyst: usize, options: &[String]) -> Result<Vec<u8>> {
        let credential = self.lab().cluster_dir().join(format!("client-analyst-{analyst}.pem"));
        let mut fetch = self.lab().sluice()?;
        fetch.args(["fetch", &format!("data:{INPUT}"), "--credential"]).arg(credential);
        printed_by(fetch.args(options))
    }

    /// Asks a question, and returns the seconds since it was `due`.
    pub fn time(&self, analyst: usize, question: &Question, due: Instant) -> Result<f64> {
        question.time(due, || self.ask(analyst, &question.options))
    }

    /// Times so many look-ups at this rate.
    fn round(
        &self,
        questions: &[Question],
        load: (usize, f64),
        rng: &mut StdRng,
    ) -> Result<Vec<f64>> {
        let time = |analyst, question: &_, due| self.time(analyst, question, due);
        let times = at_random(questions, load, rng, &time)?;
        Ok(times.into_iter().map(|(_, seconds)| seconds).collect())
    }

    /// The worker that does most for this question.
    fn busiest_worker(&self, question: &Question) -> Result<Node> {
        let workers = Vec::from_iter(self.lab().shape().worker_nodes());
        let cpu_s = || -> Result<Vec<f64>> {
            workers.iter().map(|worker| Ok(self.lab().usage([*worker])?.cpu_s)).collect()
        };
        let before = cpu_s()?;
        (0..10).try_for_each(|analyst| self.time(analyst, question, Instant::now()).map(drop))?;
        let used = cpu_s()?.into_iter().zip(before).map(|(after, before)| after - before);
        let busiest = used.zip(&workers).max_by(|one, other| one.0.total_cmp(&other.0));
        busiest.map(|(_, worker)| *worker).context("there is no worker")
    }

    fn run_night(&self, growth: &Growth, job: &[String], night: usize) -> Result<()> {
        let renamed = |night: usize| {
            let name = |file: &PathBuf| {
                format!("{night}-{}", file.file_name().unwrap_or_default().display())
            };
            Vec::from_iter(growth.added().iter().map(|file| self.scratch.join(name(file))))
        };
        let (old, new) =
            (night.checked_sub(1).map_or_else(|| growth.added(), renamed), renamed(night));
        growth
            .added()
            .iter()
            .zip(&new)
            .try_for_each(|(file, copy)| std::fs::copy(file, copy).map(drop))?;
        lay_out(self.lab(), &new)?;
        self.client.edit(INPUT, INPUT, &new, &old)?;
        let changes = self.scratch.join(format!("changes-{night}"));
        self.share(&format!("job-{}", self.client.run_for_changes(job, Some(&changes))?.job))?;
        // Their other names on the workers would keep the room.
        old.iter().filter(|_| night > 0).try_for_each(|copy| Ok(std::fs::write(copy, "")?))
    }
}
