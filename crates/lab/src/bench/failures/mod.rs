//! What one failure costs a running night, and the analysts who ask questions beside it.
//!
//! Each [scene](scenes) has a fresh cluster, whose cohort lies on shared storage and in a store with three copies. As in
//! `look-ups`, the night replaces the newest samples' files by copies, so every question has one right answer. The
//! workers read so slowly that the night's maps take some seconds, and the failure comes while they run. Those begin with
//! `data add`, so a night is timed from there until its changes are delivered.

mod scenes;

pub use scenes::Scene;

use super::client::Client;
use super::look_ups::{Morning, Question, Table, joined, printed_by};
use super::trial::{INPUT, sizes};
use super::{Figures, Options, is_right, percentile};
use crate::{Fault, Lab};
use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{Rng, SeedableRng, rngs::StdRng};
use scenes::Cast;
use serde_json::{Map, json};
use sluice_cohort::{Growth, GrowthShape, Truth};
use sluice_protocol::JobId;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

const WORKERS: u32 = 12;
const RACKS: usize = 3;
const SLOTS: u32 = 4;
const THREADS: usize = 2;
const CLIENTS: usize = 16;
/// 100 Mbit/s.
const PORT_RATE: u64 = 12_500_000;
const ANALYSTS: usize = 8;
/// Questions a second.
const RATE: f64 = 8.0;
const MAP_TIME: Duration = Duration::from_secs(10);
/// The failure comes when so much of that time has passed.
const STRIKES_AT: f64 = 0.4;

pub fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let storage = &Storage::generate(options, scratch)?;
    let [whole, sites] = ["whole", "first/sites.vcf.gz"].map(|name| scratch.join(name));
    let (lab, first) = storage.start(options, scratch, false)?;
    Client { lab: &lab, timeout: options.timeout, loud: true }.fetch(first, &whole)?;
    let mut is_correct = is_right(check_counts(
        &storage.growth.truth(storage.samples)?,
        &whole.join("variants.vcf.gz"),
    ));
    let table = Table::open(&storage.growth, [&whole, &whole], first, &sites)?;
    let questions = &table.usual_questions(&mut StdRng::seed_from_u64(options.seed))?;
    let morning = Morning::new(&lab, options, scratch);
    let alone_s = questions.iter().map(|question| morning.time(0, question, Instant::now()));
    let alone_s = alone_s.collect::<Result<Vec<_>>>()?;
    drop(lab);

    let play = |scene: Scene, is_from_disk: bool| {
        let folder = tempfile::tempdir_in(scratch)?;
        let (lab, _) = storage.start(options, folder.path(), is_from_disk)?;
        let stage = Stage { lab: &lab, options, storage, folder: folder.path(), questions };
        stage.play(scene).with_context(|| scene.name())
    };
    let calm = play(Scene::Calm, false)?;
    let chosen = if options.scenes.is_empty() { Scene::value_variants() } else { &options.scenes };
    let mut played = vec![(Scene::Calm, calm.number("night_s")?, calm)];
    for &scene in chosen.iter().filter(|scene| **scene != Scene::Calm) {
        let undisturbed_s = match scene.reads_blobs_from_disk() {
            true => play(Scene::Calm, true)?.number("night_s")?,
            false => played[0].1,
        };
        played.push((scene, undisturbed_s, play(scene, scene.reads_blobs_from_disk())?));
    }

    let mut scenes = Map::new();
    let (mut peak_transfers, mut crashes, mut answer_bytes) = (0, 0, 0);
    for (scene, undisturbed_s, figures) in played {
        is_correct &= figures.0["correct"] == true;
        peak_transfers = peak_transfers.max(figures.number("peak_transfers")? as u64);
        crashes += figures.number("crashes")? as u64;
        answer_bytes += figures.number("answer_bytes")? as u64;
        let night_s = figures.number("night_s")?;
        let figures = figures.with(json!({
            "night_over_undisturbed": night_s / undisturbed_s, "night_added_s": night_s - undisturbed_s,
        }));
        scenes.insert(scene.name(), figures.0.into());
    }
    is_correct &= is_right(table.compare(&Vec::from_iter(questions), &alone_s).map(drop));
    Ok(Figures::default().with(json!({
        "correct": is_correct, "scenes": scenes, "answer_bytes": answer_bytes,
        "peak_transfers": peak_transfers, "slots": options.slots.unwrap_or(SLOTS),
        "tls": !options.plaintext, "crashes": crashes,
    })))
}

/// The generator knows the counts, but calls no genotypes.
fn check_counts(truth: &Truth, vcf: &Path) -> Result<()> {
    let counts = tempfile::Builder::new().suffix(".vcf.gz").tempfile()?;
    let mut strip = Command::new("bcftools");
    strip.args(["annotate", "-Oz", "-xFORMAT/GT,FORMAT/GQ,FORMAT/PL", "-o"]);
    printed_by(strip.arg(counts.path()).arg(vcf))?;
    truth.check(counts.path())
}

/// The files on shared storage.
struct Storage {
    growth: Growth,
    samples: usize,
    cohort: PathBuf,
    /// Has the copies that the night brings.
    tonight: PathBuf,
}

impl Storage {
    fn generate(options: &Options, scratch: &Path) -> Result<Storage> {
        let samples = options.samples.unwrap_or(200);
        let shape = GrowthShape {
            bases: options.genome_size.unwrap_or(200_000) as usize,
            cohorts: [samples, samples],
            new_samples: options.new_samples.unwrap_or(40),
            seed: options.seed,
        };
        let kept = std::path::absolute(options.cohorts.as_deref().unwrap_or(scratch))?;
        let growth = Growth::open_or_generate(&kept, shape)?;
        let staying = growth.files(samples).into_iter().filter(|file| *file != growth.dropped());
        let all = Vec::from_iter(staying.chain(growth.added()));
        let [cohort, tonight] = ["cohort", "tonight"].map(|name| scratch.join(name));
        for (folder, prefix, files) in [(&cohort, "", all), (&tonight, "new-", growth.added())] {
            fs::create_dir(folder)?;
            for file in files {
                let name = file.file_name().context("a file has no name")?.display();
                fs::copy(&file, folder.join(format!("{prefix}{name}")))?;
            }
        }
        Ok(Storage { growth, samples, cohort, tonight })
    }

    fn job(&self, options: &Options) -> Vec<String> {
        let input = ["--genotypes".into(), format!("data:{INPUT}")];
        [options.variants(&self.growth.reference()), input.into()].concat()
    }

    /// A cluster that has counted the cohort in this job, and shares all with its analysts.
    fn start(&self, options: &Options, folder: &Path, is_from_disk: bool) -> Result<(Lab, JobId)> {
        let mut shape = options.shape(WORKERS, PORT_RATE)?;
        shape.slots = options.slots.unwrap_or(SLOTS);
        shape.racks = options.racks.or(NonZeroUsize::new(RACKS));
        (shape.clients, shape.caches_blobs) = (CLIENTS, !is_from_disk);
        for worker in &mut shape.workers {
            worker.threads = THREADS;
            worker.read_rate = Some(1_000_000_000);
        }
        let lab = Lab::start(options.dir.as_deref().unwrap_or(folder), shape)?;
        if !options.untimed {
            lab.calibration()?.require()?;
        }
        lab.start_cluster()?;
        printed_by(lab.sluice()?.args(["data", "adopt", INPUT, "--shared"]).arg(&self.cohort))?;
        let client = Client { lab: &lab, timeout: options.timeout, loud: false };
        let first = client.run_for_changes(&self.job(options), Some(&folder.join("first")))?.job;
        client.await_copies(first)?;
        let morning = Morning::new(&lab, options, folder);
        let shared = ["/".into(), format!("data:{INPUT}"), format!("job-{first}")];
        shared.iter().try_for_each(|what| morning.share(what))?;
        (0..ANALYSTS).try_for_each(|analyst| morning.admit(analyst))?;
        Ok((lab, first))
    }
}

/// A cluster that is ready for its night.
struct Stage<'a> {
    lab: &'a Lab,
    options: &'a Options,
    storage: &'a Storage,
    folder: &'a Path,
    questions: &'a [Question],
}

impl Stage<'_> {
    fn play(&self, scene: Scene) -> Result<Figures> {
        let Stage { lab, options, storage, folder, .. } = *self;
        eprintln!("{}", scene.name());
        let rng = &mut StdRng::seed_from_u64(options.seed);
        let cast = &Cast::choose(lab, rng)?;
        let map_time = self.slow_reads()?;
        let (client, changes) =
            (Client { lab, timeout: options.timeout, loud: false }, folder.join("changes"));
        let rate = if scene == Scene::Tenfold { 10.0 * RATE } else { RATE };
        let is_mended = &OnceLock::new();
        let (night_s, asked) = scope(|threads| {
            let night = threads.spawn(|| {
                let began = Instant::now();
                self.add_files()?;
                eprintln!("the files were added in {:.1?}", began.elapsed());
                client.run_for_changes(&storage.job(options), Some(&changes))?;
                Ok(began.elapsed().as_secs_f64())
            });
            sleep(map_time.mul_f64(STRIKES_AT));
            let asking = threads.spawn(|| self.ask(rate, rng, is_mended));
            let played = scene.play(lab, cast, options.hold);
            _ = is_mended.set(());
            let (asked, night_s) = (joined(asking)?, joined(night)?);
            played.map(|()| (night_s, asked))
        })?;
        let times = Vec::from_iter(asked.iter().flatten().copied());
        anyhow::ensure!(!times.is_empty(), "no question was answered");
        let sites =
            storage.growth.truth(storage.samples)?.check_sites(&changes.join("sites.vcf.gz"));
        let fresh =
            check_counts(&storage.growth.fresh_truth()?, &changes.join("new-samples.vcf.gz"));
        if let Some(logs) = options.logs.as_ref().map(|logs| logs.join(scene.name())) {
            fs::create_dir_all(&logs).map(|()| lab.save_logs(&logs))?;
        }
        let figures = Figures::default().with(json!({
            "correct": is_right(sites.and(fresh)), "night_s": night_s,
            "questions": asked.len(), "failed": asked.len() - times.len(),
            "p50_s": percentile(50, times.clone()), "p99_s": percentile(99, times.clone()),
            "slowest_s": percentile(100, times), "answer_bytes": client.cluster()?.answer_bytes,
            "peak_transfers": lab.meter()?.peak_transfers, "crashes": lab.exits()?.len(),
        }));
        eprintln!("{}", serde_json::to_string(&figures.0)?);
        Ok(figures)
    }

    /// Makes the night's edit.
    fn add_files(&self) -> Result<()> {
        let Stage { lab, options, storage, .. } = *self;
        let mut add = lab.sluice()?;
        add.args(["data", "add", INPUT, "--shared", "--adopt"]).arg(&storage.tonight);
        add.arg(format!("--timeout={}s", options.timeout.as_secs()));
        for name in storage.growth.added().iter().filter_map(|file| file.file_name()) {
            add.arg("--remove").arg(name);
        }
        printed_by(&mut add).map(drop)
    }

    /// Returns how long the night's maps will take.
    fn slow_reads(&self) -> Result<Duration> {
        let Stage { lab, options, storage, .. } = *self;
        if !lab.shape().caches_blobs {
            return Ok(Duration::ZERO);
        }
        let map_time = options.map_time.unwrap_or(MAP_TIME);
        let bytes: u64 = sizes(&storage.growth.added())?.iter().sum();
        let rate = bytes as f64 / lab.shape().workers.len() as f64 / map_time.as_secs_f64();
        for worker in lab.shape().worker_nodes() {
            lab.fault(Fault::ReadRate(worker, Some(rate as u64)))?;
        }
        Ok(map_time)
    }

    /// Asks at random times until the failure is mended, whether or not earlier questions have their answers. The n-th
    /// question is asked 1/n as often as the first. Returns the time of each, unless it has failed.
    fn ask(
        &self,
        rate: f64,
        rng: &mut StdRng,
        is_mended: &OnceLock<()>,
    ) -> Result<Vec<Option<f64>>> {
        let morning = &Morning::new(self.lab, self.options, self.folder);
        let favour = WeightedIndex::new((1..=self.questions.len()).map(|rank| 1.0 / rank as f64))?;
        let mut due = Instant::now();
        scope(|threads| {
            let mut asked = Vec::new();
            while is_mended.get().is_none() {
                due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate);
                sleep(due.saturating_duration_since(Instant::now()));
                let analyst = rng.random_range(0..ANALYSTS);
                let question = &self.questions[favour.sample(rng)];
                asked.push(threads.spawn(move || {
                    let answered = morning.time(analyst, question, due);
                    Ok(answered.inspect_err(|error| eprintln!("{error:#}")).ok())
                }));
            }
            asked.into_iter().map(joined).collect()
        })
    }
}
