//! The simulator's side of keeping runs for later jobs. The decisions are those of the real
//! worker's state machine.

use crate::worker::{ModelDisk, Worker};
use crate::world::{World, ms};
use rand::Rng;
use rand::seq::IteratorRandom;
use sluice_protocol::*;
use sluice_worker::state::{Audience, FoundRuns, KeptRun, MappedRun, Product, TaskKey};
use std::collections::BTreeMap;
use std::ops::Range;

/// As in the real worker.
const RUNS_PER_SAMPLE: usize = 12;
const MAX_SAMPLES: usize = 8;

/// What a kept run's file holds.
#[derive(Clone)]
pub(crate) struct KeptContent {
    mapped: Mapped,
    keys: Range<f64>,
    accumulators: Accumulators,
    /// Only reading its records finds this out.
    pub is_damaged: bool,
}

impl Worker {
    /// What a new process does before it connects.
    pub fn restore_kept(&mut self) {
        self.state.restore_kept(self.disk.kept.keys().copied().collect());
    }
}

impl World {
    /// Has runs kept, each job followed by two more on the same input, and some kept runs harmed.
    pub fn run_every_job_again(&mut self, workers: usize) {
        self.workload.keep_limit = 1 << self.rng.random_range(18..26);
        for client in self.nodes.iter_mut().flat_map(|node| &mut node.client) {
            for request in &mut client.script {
                if let Request::Put { files, .. } = request {
                    files.iter_mut().for_each(|it| it.hash = ContentHash::of(it.name.as_bytes()));
                }
            }
            let Some(Request::Submit(first)) = client.script.back().cloned() else { continue };
            for again in 0..2 {
                let reuse = if self.rng.random_bool(0.1) { Reuse::None } else { Reuse::All };
                let token = format!("{}-{again}", first.token);
                client.later_jobs.push_back(JobSpec { token, reuse, ..first.clone() });
            }
        }
        for _ in 0..self.rng.random_range(0..10) {
            let (node, delay) = (self.rng.random_range(0..workers), self.between(0, 60_000));
            self.after(delay, move |world| world.harm_kept_run(node));
        }
    }

    fn harm_kept_run(&mut self, node: usize) {
        let kept = &mut self.nodes[node].worker.as_mut().expect("it is a worker").disk.kept;
        let Some(name) = kept.keys().copied().choose(&mut self.rng) else { return };
        match self.rng.random() {
            true => _ = kept.remove(&name),
            false => _ = kept.entry(name).and_modify(|it| it.is_damaged = true),
        }
    }

    /// Keeps a map's run, if the workload's job says what its map depends on.
    pub fn keep_run(&mut self, node: usize, keep: Option<KeepAs>, run: &mut MappedRun<ModelDisk>) {
        let Mapped { attempt, split: Split { range, .. }, run_bytes, .. } = &run.mapped;
        let limit_bytes = self.workload.keep_limit;
        let Some(keep) = keep.filter(|_| limit_bytes > 0 && !range.is_empty()) else { return };
        let name = KeptRun {
            file: keep.file,
            audience: Audience::ALL,
            recipe: 0,
            start: range.start,
            end: range.end,
            bytes: *run_bytes,
            serial: attempt.0,
        };
        let (sample, skew_sample, trial) = Default::default();
        let mapped = Mapped { sample, skew_sample, trial, ..run.mapped.clone() };
        let (keys, accumulators) = (run.run.clone(), run.accumulators.clone());
        let Worker { state, disk, .. } = self.worker(node);
        disk.kept.insert(name, KeptContent { mapped, keys, accumulators, is_damaged: false });
        state.limit_kept(limit_bytes);
        run.kept.push(name);
    }

    pub fn start_offer(
        &mut self,
        node: usize,
        key: TaskKey,
        files: Vec<(InputCheck, Vec<KeptRun>)>,
    ) {
        let (mut runs, mut lost) = (Vec::new(), Vec::new());
        let sizes = BTreeMap::from_iter(files.iter().map(|(it, _)| (it.file, it.file_bytes)));
        for (file, names) in files {
            self.checker.file_names.insert((key.job, file.file), file.name.clone());
            let is_readable = self.stale_mount(node, &file.source).is_none();
            for name in names.into_iter().filter(|_| is_readable) {
                let Some(kept) = self.worker(node).disk.kept.get(&name).cloned() else {
                    lost.push(name);
                    continue;
                };
                let KeptContent { mut mapped, keys, mut accumulators, .. } = kept;
                crate::first_night::renumber(&mut accumulators, file.file);
                (mapped.split.file, mapped.content) = (file.file, file.content);
                let kept = vec![name];
                runs.push(MappedRun { mapped, run: keys, accumulators, kept, is_reused: true });
            }
        }
        self.worker(node).state.drop_kept(&lost);
        let has_plan = self.job(node, key.job).plan().is_some();
        let count =
            if has_plan { 0 } else { runs.len().div_ceil(RUNS_PER_SAMPLE).min(MAX_SAMPLES) };
        let chosen = rand::seq::index::sample(&mut self.rng, runs.len(), count);
        let sample = |(nth, at): (usize, usize)| {
            let MappedRun { mapped, run: keys, .. } = &runs[at];
            let file_bytes = sizes[&mapped.split.file];
            let trial = (nth == 0).then(|| self.trial_of(node, mapped, keys, file_bytes)).flatten();
            Mapped { trial, ..self.sampled(mapped.clone(), keys, file_bytes) }
        };
        let samples = Vec::from_iter(chosen.into_iter().enumerate().map(sample));
        let took = ms(1) + self.flush_time(node, samples.iter().map(|it| it.run_bytes).sum());
        self.on(node, took, move |world| {
            world.finish(node, key, |_| Ok(Product::Found(FoundRuns { runs, samples })));
        });
    }

    /// Fails if one of these kept runs is damaged, and then drops all of the job's that are.
    pub fn read_kept(
        &mut self,
        node: usize,
        job: JobId,
        output: MapOutputId,
        runs: &[KeptRun],
    ) -> Result<(), Failure> {
        runs.iter().for_each(|_| self.marks.note("kept run was reused"));
        let Worker { state, disk, .. } = self.worker(node);
        let is_damaged = |run: &KeptRun| disk.kept.get(run).is_some_and(|it| it.is_damaged);
        if !runs.iter().any(is_damaged) {
            return Ok(());
        }
        let damaged = Vec::from_iter(state.take_suspects(job).into_iter().filter(is_damaged));
        state.drop_kept(&damaged);
        self.marks.note("kept run was damaged");
        Err(Failure::LostSegment(output))
    }
}
