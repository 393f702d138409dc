//! Extrapolates what a job's stages will cost from the [trials](Trial) of its first runs.
//!
//! Think of the job's output as a table of rows, for which every file that has records near a row is
//! asked what it holds there. Each such pair of a row and a file is a *cell*. A step of the job costs
//! what the plain passes took, scaled up to all map output. But those saw only the cells of a run's
//! own rows. All other cells are added, at the price that the dense passes show.
//!
//! `journal/trying-the-stages.md` compares the results with what really happened.

use crate::StagedLoad;
use sluice_protocol::{Mapped, StepCost, Trial, TrialPass};
use std::collections::BTreeMap;
use std::ops::{Add, Mul};

/// So many runs are compared with so many others, to find how many overlap.
const MAX_PROBES: usize = 256;
const MAX_COMPARED: usize = 4096;
/// A cell of a dense pass has something to tell, and bears all of its row's overhead. One of the real
/// job has mostly nothing, shares the overhead with other files, and costs about this part as much.
const EMPTY_CELL_PART: f64 = 0.4;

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

/// How wide the job's table is at a typical row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowWidth {
    /// The files that have records near it.
    pub files: f64,
    /// Its columns in the output. Files with the same labels share one.
    pub columns: f64,
}

/// What a step makes, and the processor time that it takes.
#[derive(Clone, Copy)]
struct Cost {
    bytes: f64,
    cpu_s: f64,
}

impl Add for Cost {
    type Output = Cost;

    fn add(self, other: Cost) -> Cost {
        Cost { bytes: self.bytes + other.bytes, cpu_s: self.cpu_s + other.cpu_s }
    }
}

impl Mul<f64> for Cost {
    type Output = Cost;

    fn mul(self, times: f64) -> Cost {
        Cost { bytes: self.bytes * times, cpu_s: self.cpu_s * times }
    }
}

/// One kind of pass, as if it had been run on all map output.
struct Pass {
    cells: f64,
    early_map: Cost,
    early_reduce: Cost,
    last_map: Cost,
    finish: Cost,
    direct: Cost,
}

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

    /// Whether the job is known to share each reduce among a worker's threads.
    pub fn shares_reduces(&self) -> bool {
        self.trials.iter().any(|(trial, ..)| trial.shares_reduces)
    }

    /// How many trials it has.
    pub fn count(&self) -> usize {
        self.trials.len()
    }

    /// The width of a row if the job has so many files, and `growth` times the input that was
    /// sampled.
    pub fn row_width(&self, growth: f64, files: usize) -> RowWidth {
        // If the keys are spread as the hints say, the runs' widths tell how many span a key. If they
        // are crowded, more runs overlap than that explains.
        let spread: f64 = self.runs.iter().map(|run| run.depth * run.width).sum();
        let step = self.runs.len().div_ceil(MAX_COMPARED).max(1);
        let others = |probe: &Span| {
            let covers = |run: &&Span| (&run.ends[0]..=&run.ends[1]).contains(&&probe.middle);
            let others =
                self.runs.iter().step_by(step).filter(|run| run.file != probe.file).filter(covers);
            others.map(|run| run.depth).sum::<f64>() * step as f64
        };
        let probes = self.runs.iter().step_by(self.runs.len().div_ceil(MAX_PROBES).max(1));
        let crowded = probes.clone().map(others).sum::<f64>() / probes.count().max(1) as f64;
        let all = files.max(1) as f64;
        let files = (spread * growth).max(1.0 + crowded * growth).min(all);
        let files_per_label = 1.0 + self.chance_of_same_labels() * (all - 1.0);
        RowWidth { files, columns: files.min(all / files_per_label) }
    }

    /// The chance that two files have the same labels.
    fn chance_of_same_labels(&self) -> f64 {
        let of_file = BTreeMap::from_iter(self.trials.iter().map(|it| (it.1, it.0.labels)));
        let mut labels = Vec::from_iter(of_file.into_values());
        labels.sort_unstable();
        let pairs = |files: &[u64]| (files.len() * files.len().saturating_sub(1)) as f64;
        labels.chunk_by(|a, b| a == b).map(pairs).sum::<f64>() / pairs(&labels).max(1.0)
    }

    /// Fills in the bytes and the times of the steps of a `load` whose map output and mappers are
    /// known. The job is expected to make so many rows, and a worker has so many threads. Without a
    /// trial, the stages are taken to save nothing.
    pub fn estimate(
        &self,
        load: StagedLoad,
        rows: f64,
        width: RowWidth,
        threads: f64,
    ) -> StagedLoad {
        if self.trials.is_empty() {
            return StagedLoad { last_bytes: load.map_output_bytes, ..load };
        }
        let plain = self.scale_up(|trial| trial.plain, load.map_output_bytes);
        let dense = self.scale_up(|trial| trial.dense, load.map_output_bytes);

        // Rows take fewer bytes of a broadcast the closer they lie, and the job's will lie between
        // those of the two passes. A dense pass may also broadcast much that gets no row.
        let [sparse_row_bytes, dense_row_bytes] =
            [&plain, &dense].map(|pass| pass.early_reduce.bytes / pass.cells.max(1.0));
        let (row_bytes, dense_cells) = match dense_row_bytes {
            _ if plain.cells == 0.0 || sparse_row_bytes == 0.0 => (dense_row_bytes, dense.cells),
            bytes if bytes < sparse_row_bytes => (bytes.midpoint(sparse_row_bytes), dense.cells),
            _ => (sparse_row_bytes, dense.early_reduce.bytes / sparse_row_bytes),
        };
        let empty_cells = |cells: f64| cells.max(0.0) * EMPTY_CELL_PART / dense_cells.max(1.0);

        // A worker answers once for all of its files that share a column.
        let cells = rows * width.files.min(width.columns * f64::from(load.mappers));
        let other_cells = empty_cells(cells - plain.cells);
        let last_map = plain.last_map + dense.last_map * other_cells;
        let finish = plain.finish + dense.finish * other_cells;
        let direct = plain.direct + dense.direct * other_cells;
        // A row is written as in a plain pass, and each further column takes what its answer did.
        let written = if plain.cells > 0.0 { &plain } else { &dense };
        let output_bytes = written.finish.bytes * rows.max(1.0) / written.cells.max(1.0)
            + dense.last_map.bytes * empty_cells(rows * (width.columns - 1.0));
        StagedLoad {
            direct_reduce_s: direct.cpu_s / threads,
            early_bytes: plain.early_map.bytes,
            broadcast_bytes: rows * row_bytes,
            last_bytes: last_map.bytes,
            output_bytes,
            early_map_s: plain.early_map.cpu_s / threads,
            stage_map_s: last_map.cpu_s / threads,
            early_reduce_s: plain.early_reduce.cpu_s / threads,
            reduce_s: finish.cpu_s / threads,
            row_part: 1.0 - plain.last_map.cpu_s / last_map.cpu_s.max(f64::MIN_POSITIVE),
            ..load
        }
    }

    /// Adds up one pass of every trial. Each stands for its whole run, and the runs for all map output.
    fn scale_up(&self, pass: fn(&Trial) -> TrialPass, map_output_bytes: f64) -> Pass {
        let tried_bytes: f64 = self.trials.iter().map(|(.., run_bytes)| *run_bytes as f64).sum();
        let sum = |figure: &dyn Fn(TrialPass) -> f64| -> f64 {
            let share = |(trial, _, run_bytes): &(Trial, u32, u64)| {
                figure(pass(trial)) * *run_bytes as f64 / trial.sample_bytes.max(1) as f64
            };
            self.trials.iter().map(share).sum::<f64>() * map_output_bytes / tried_bytes.max(1.0)
        };
        let cost = |step: fn(TrialPass) -> StepCost| Cost {
            bytes: sum(&|pass| step(pass).bytes as f64),
            cpu_s: sum(&|pass| step(pass).cpu.as_secs_f64()),
        };
        Pass {
            cells: sum(&|pass| pass.rows as f64),
            early_map: cost(|pass| pass.early_map),
            early_reduce: cost(|pass| pass.early_reduce),
            last_map: cost(|pass| pass.last_map),
            finish: cost(|pass| pass.finish),
            direct: cost(|pass| pass.direct),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::{SkewSample, Split};
    use std::ops::Range;
    use std::time::Duration;

    /// A pass in which a row takes 2 bytes of the broadcast, and a cell 3 bytes and a microsecond.
    fn pass(rows: u64) -> TrialPass {
        let step = |bytes| StepCost { bytes, cpu: Duration::from_micros(rows) };
        TrialPass {
            rows,
            early_map: step(50),
            early_reduce: step(2 * rows),
            last_map: step(3 * rows),
            finish: step(5 * rows),
            direct: step(5 * rows),
        }
    }

    /// A run of 1,000 bytes from each file, over these of 100 keys, and with these labels.
    fn trials(runs: impl Iterator<Item = (Range<u8>, u64)>) -> Trials {
        let (mut trials, hints) = (Trials::default(), Vec::from_iter((0..100).map(|it| vec![it])));
        for (file, (keys, labels)) in (0..).zip(runs) {
            let (plain, dense) = (pass(10), pass(200));
            let ends = Some([vec![keys.start], vec![keys.end]]);
            let mapped = Mapped {
                split: Split { file, range: 0..10 },
                run_bytes: 1000,
                watermark: Some(Vec::new()),
                sample: vec![vec![keys.start.midpoint(keys.end)]],
                skew_sample: SkewSample { ends, ..SkewSample::default() },
                trial: Some(Box::new(Trial {
                    sample_bytes: 1000,
                    labels,
                    plain,
                    dense,
                    shares_reduces: false,
                })),
                ..Mapped::default()
            };
            trials.add(&mapped, 100, &hints);
        }
        trials
    }

    #[test]
    fn a_row_is_as_wide_as_the_files_that_come_near_it() {
        let width = |trials: Trials| {
            let RowWidth { files, columns } = trials.row_width(10.0, 50);
            [files, columns].map(f64::round)
        };
        let tenths = || (0..10).map(|tenth| 10 * tenth..10 * tenth + 9);
        assert_eq!(width(trials(tenths().zip(0..))), [9.0, 9.0], "each has a range of its own");
        assert_eq!(
            width(trials(tenths().map(|_| 7..7).zip(0..))),
            [50.0, 50.0],
            "all have one key"
        );
        assert_eq!(width(trials(tenths().map(|_| (7..7, 0)))), [50.0, 1.0], "they are pooled");
    }

    #[test]
    fn only_the_cells_that_no_run_shows_are_priced_by_the_dense_pass() {
        let load = StagedLoad { map_output_bytes: 100_000.0, mappers: 10, ..StagedLoad::default() };
        let trials = trials((0..4).map(|labels| (0..99, labels)));
        let estimate = |rows, files| {
            let it = trials.estimate(load, rows, RowWidth { files, columns: files }, 1.0);
            [it.early_bytes, it.broadcast_bytes, it.last_bytes, it.output_bytes].map(f64::round)
        };
        assert_eq!(estimate(1000.0, 1.0), [5000.0, 2000.0, 3000.0, 5000.0]);
        assert_eq!(estimate(1000.0, 11.0), [5000.0, 2000.0, 15_000.0, 17_000.0]);
    }
}
