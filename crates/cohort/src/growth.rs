//! Two cohorts of very different sizes on one short genome, and a night that both go through.

use crate::cohort::{EXPECTED, REFERENCE, Sample, Study};
use crate::lanes::Order;
use crate::{Population, Shape, Truth};
use anyhow::{Result, ensure};
use rayon::prelude::*;
use std::path::{Path, PathBuf};

/// The old sample who gets a second lane, and the one who is withdrawn.
const TOPPED_UP: usize = 2;
const WITHDRAWN: usize = 3;
/// The folder with the answer for the new and the changed samples.
const FRESH: &str = "fresh";

/// What to generate. The small cohort is the beginning of the large one.
#[derive(Clone, Copy, Debug)]
pub struct GrowthShape {
    /// The length of the genome.
    pub bases: usize,
    /// The samples of the small cohort, and of the large one.
    pub cohorts: [usize; 2],
    /// The samples that the night brings.
    pub new_samples: usize,
    /// Decides everything else.
    pub seed: u64,
}

/// The files of both cohorts and of the night, with the answers.
pub struct Growth {
    folder: PathBuf,
    shape: GrowthShape,
}

impl Growth {
    /// Generates them below `parent`, unless they are there.
    pub fn open_or_generate(parent: &Path, shape: GrowthShape) -> Result<Growth> {
        let GrowthShape { bases, cohorts: [small, large], new_samples, seed } = shape;
        ensure!((WITHDRAWN..=large).contains(&small), "the small cohort needs more samples");
        let folder = parent.join(format!("growth-{bases}-{small}-{large}-{new_samples}-{seed}"));
        let growth = Growth { folder, shape };
        if !growth.folder.join(FRESH).join(EXPECTED).exists() {
            growth.generate()?;
        }
        Ok(growth)
    }

    fn generate(&self) -> Result<()> {
        let GrowthShape { bases, cohorts: cohorts @ [_, large], new_samples, seed } = self.shape;
        let shape = Shape { population: Population::Grown, ..Shape::new(0, large, seed) };
        let study = Study::begin(&self.folder, bases, shape)?;
        let sequence = |number| {
            let lanes = if number == TOPPED_UP { 2 } else { 1 };
            study.sequence(&self.folder, Growth::name(number), &vec![Order::Sorted; lanes])
        };
        let samples = (1..=large + new_samples).into_par_iter().map(sequence);
        let samples = samples.collect::<Result<Vec<_>>>()?;
        let (old, new) = samples.split_at(large);
        let save = |folder: &str, old: Vec<&Sample>| {
            let folder = self.folder.join(folder);
            std::fs::create_dir_all(&folder)?;
            study
                .cohort(&self.reference(), old.into_iter().chain(new))
                .save_truth(&folder)
                .map(drop)
        };
        for size in cohorts {
            let staying = old[..WITHDRAWN - 1].iter().chain(&old[WITHDRAWN..size]);
            save(&size.to_string(), staying.collect())?;
        }
        save(FRESH, vec![&old[TOPPED_UP - 1]])
    }

    fn name(number: usize) -> String {
        format!("S{number:06}")
    }

    fn file(&self, number: usize, lane: usize) -> PathBuf {
        let lane = if number == TOPPED_UP { format!(".L{lane}") } else { String::new() };
        self.folder.join(format!("{}{lane}.bam", Growth::name(number)))
    }

    /// The FASTA file. Its `.fai` lies beside it.
    pub fn reference(&self) -> PathBuf {
        self.folder.join(REFERENCE)
    }

    /// The files that the cohort of this size has before the night.
    pub fn files(&self, samples: usize) -> Vec<PathBuf> {
        (1..=samples).map(|number| self.file(number, 1)).collect()
    }

    /// The new samples' files, and the top-up lane.
    pub fn added(&self) -> Vec<PathBuf> {
        let new = self.new_numbers().map(|number| self.file(number, 1));
        new.chain([self.file(TOPPED_UP, 2)]).collect()
    }

    /// The files that a sample has after the night.
    pub fn files_of(&self, sample: &str) -> Vec<PathBuf> {
        match sample == Growth::name(TOPPED_UP) {
            true => [1, 2].map(|lane| self.file(TOPPED_UP, lane)).into(),
            false => vec![self.folder.join(format!("{sample}.bam"))],
        }
    }

    /// The file of the sample who is withdrawn.
    pub fn dropped(&self) -> PathBuf {
        self.file(WITHDRAWN, 1)
    }

    fn new_numbers(&self) -> impl Iterator<Item = usize> {
        (self.shape.cohorts[1] + 1..).take(self.shape.new_samples)
    }

    /// Each sample whom the night concerns, and whether she is `added`, `changed` or `withdrawn`.
    pub fn changes(&self) -> impl Iterator<Item = (String, &'static str)> {
        let added = self.new_numbers().map(|number| (number, "added"));
        let all = added.chain([(TOPPED_UP, "changed"), (WITHDRAWN, "withdrawn")]);
        all.map(|(number, change)| (Growth::name(number), change))
    }

    /// What `variants` must make of the cohort that had this size, after the night.
    pub fn truth(&self, samples: usize) -> Result<Truth> {
        Ok(Truth::read(&self.folder.join(samples.to_string()).join(EXPECTED))?)
    }

    /// What it must make of the new and the changed samples alone.
    pub fn fresh_truth(&self) -> Result<Truth> {
        Ok(Truth::read(&self.folder.join(FRESH).join(EXPECTED))?)
    }
}
