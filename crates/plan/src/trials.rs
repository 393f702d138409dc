//! Extrapolates what a job's stages will cost from the [trials](Trial) of its first runs.
//!
//! Each step has two parts. One goes with the map output, and is what the plain passes took. The other
//! goes with the *cells*: a run has a cell for each row of the job's output that lies among its keys.
//! A plain pass sees only the cells of the run's own rows, and the dense passes price the others.

use crate::StagedLoad;
use sluice_protocol::{Mapped, StepCost, Trial, TrialPass};
use std::collections::BTreeSet;

/// So many runs are compared with all others, to find how many overlap.
const MAX_PROBES: usize = 256;

/// What the first runs have told of the job's stages.
#[derive(Debug, Default)]
pub struct Trials {
    /// Each trial, with its file and the size of its run.
    trials: Vec<(Trial, u32, u64)>,
    runs: Vec<Span>,
}

/// The keys of a run.
#[derive(Debug)]
struct Span {
    file: u32,
    ends: [Vec<u8>; 2],
    middle: Vec<u8>,
    /// Its part of what its file has for those keys, which is all unless the file is unordered.
    depth: f64,
    /// Its part of all keys, by the job's bound hints.
    width: f64,
}

type Step = fn(&TrialPass) -> StepCost;

impl Trials {
    /// Takes in a run, and its trial if it has one.
    pub fn add(&mut self, mapped: &Mapped, file_bytes: u64, bound_hints: &[Vec<u8>]) {
        let Mapped { split, sample, skew_sample, run_bytes, watermark, trial, .. } = mapped;
        self.trials.extend(trial.as_deref().map(|trial| (*trial, split.file, *run_bytes)));
        let (Some(ends), Some(middle)) = (&skew_sample.ends, sample.get(sample.len() / 2)) else {
            return;
        };
        let [first, last] = ends.each_ref().map(|key| bound_hints.partition_point(|it| it <= key));
        let width = last.saturating_sub(first) as f64 / bound_hints.len().max(1) as f64;
        let part_of_file = split.bytes() as f64 / file_bytes.max(1) as f64;
        let depth = if watermark.is_some() { 1.0 } else { part_of_file };
        let (file, ends, middle) = (split.file, ends.clone(), middle.clone());
        self.runs.push(Span { file, ends, middle, depth, width });
    }

    /// How many trials it has.
    pub fn count(&self) -> usize {
        self.trials.len()
    }

    /// How many of the `files` have records near a typical key, in `growth` times the input that was
    /// sampled.
    ///
    /// If the keys are spread as the hints say, the runs' widths tell. If they are crowded, more runs
    /// overlap than that explains.
    pub fn files_per_key(&self, growth: f64, files: usize) -> f64 {
        let spread: f64 = self.runs.iter().map(|run| run.depth * run.width).sum();
        let others = |probe: &Span| {
            let covers = |run: &&Span| (&run.ends[0]..=&run.ends[1]).contains(&&probe.middle);
            let others = self.runs.iter().filter(|run| run.file != probe.file).filter(covers);
            others.map(|run| run.depth).sum::<f64>()
        };
        let probes = self.runs.iter().step_by(self.runs.len().div_ceil(MAX_PROBES).max(1));
        let crowded = probes.clone().map(others).sum::<f64>() / probes.count().max(1) as f64;
        (spread * growth).max(1.0 + crowded * growth).min(files.max(1) as f64)
    }

    /// Fills in the bytes and the times of the steps of a `load` whose map output and mappers are
    /// known. The job is expected to make so many rows, and a worker has so many threads. Without a
    /// trial, the stages are taken to save nothing.
    pub fn estimate(
        &self,
        load: StagedLoad,
        rows: f64,
        files_per_key: f64,
        threads: f64,
    ) -> StagedLoad {
        if self.trials.is_empty() {
            return StagedLoad { last_bytes: load.map_output_bytes, ..load };
        }
        let scale = load.map_output_bytes / self.sum(|it| it.sample_bytes as f64).max(1.0);
        let plain = |step: Step| self.cost(|it| step(&it.plain)).map(|it| it * scale);
        let own_cells = self.sum(|it| it.plain.rows as f64) * scale;
        // A plain pass that found no rows says nothing of their size.
        let dense_broadcast = self.sum(|it| it.dense.early_reduce.bytes as f64) * scale;
        let dense_rows = self.sum(|it| it.dense.rows as f64) * scale;
        let sparse_row_bytes = match own_cells > 0.0 {
            true => plain(|it| it.early_reduce)[0] / own_cells,
            false => dense_broadcast / dense_rows.max(1.0),
        };
        // A broadcast may also ask about what will get no row.
        let dense_cells = dense_rows.max(dense_broadcast / sparse_row_bytes.max(1.0)).max(1.0);
        let per_cell =
            |step: Step| self.cost(|it| step(&it.dense)).map(|it| it * scale / dense_cells);
        // Rows take fewer bytes the closer they lie, and the job's will lie between the two passes'.
        let row_bytes = (sparse_row_bytes * per_cell(|it| it.early_reduce)[0]).sqrt();

        // Files with the same labels share their columns of the output, and a worker answers once
        // for all of them.
        let columns = 1.0 + (files_per_key - 1.0) * self.share_of_new_labels();
        let answers = files_per_key.min(columns * f64::from(load.mappers));
        let other_cells = (rows * answers - own_cells).max(0.0);
        let whole = |step: Step| {
            let (plain, per_cell) = (plain(step), per_cell(step));
            [0, 1].map(|it| plain[it] + per_cell[it] * other_cells)
        };
        let ([early_bytes, early_map_s], [last_bytes, stage_map_s]) =
            (plain(|it| it.early_map), whole(|it| it.last_map));

        // A row is written once, and each further column takes about what its answer did.
        let [own_output_bytes, _] = plain(|it| it.finish);
        let output_bytes = match own_cells > 0.0 {
            true => own_output_bytes * (rows / own_cells).min(1.0),
            false => own_output_bytes,
        } + (rows * columns - own_cells.min(rows)).max(0.0)
            * per_cell(|it| it.last_map)[0];
        StagedLoad {
            direct_reduce_s: whole(|it| it.direct)[1] / threads,
            early_bytes,
            broadcast_bytes: rows * row_bytes,
            last_bytes,
            output_bytes,
            early_map_s: early_map_s / threads,
            stage_map_s: stage_map_s / threads,
            early_reduce_s: plain(|it| it.early_reduce)[1] / threads,
            reduce_s: whole(|it| it.finish)[1] / threads,
            row_part: 1.0 - plain(|it| it.last_map)[1] / stage_map_s.max(f64::MIN_POSITIVE),
            ..load
        }
    }

    /// The chance that another file has other labels than all before it.
    fn share_of_new_labels(&self) -> f64 {
        let labels = BTreeSet::from_iter(self.trials.iter().map(|(trial, ..)| trial.labels));
        let files = BTreeSet::from_iter(self.trials.iter().map(|(_, file, _)| file));
        match files.len() {
            0 | 1 => 1.0,
            files => ((labels.len() - 1) as f64 / (files - 1) as f64).min(1.0),
        }
    }

    /// The bytes and the seconds of a step, in all runs that were tried.
    fn cost(&self, step: impl Fn(&Trial) -> StepCost) -> [f64; 2] {
        [self.sum(|it| step(it).bytes as f64), self.sum(|it| step(it).cpu.as_secs_f64())]
    }

    /// Adds up a figure of the trials, each as if it had been of its whole run.
    fn sum(&self, figure: impl Fn(&Trial) -> f64) -> f64 {
        let whole = |(trial, _, run_bytes): &(Trial, u32, u64)| {
            figure(trial) * *run_bytes as f64 / trial.sample_bytes.max(1) as f64
        };
        self.trials.iter().map(whole).sum()
    }
}
