//! A cohort on a short genome that goes through many small nights.

use crate::cohort::{EXPECTED, REFERENCE, Study};
use crate::lanes::Order;
use crate::{Population, Shape, Truth};
use anyhow::{Result, ensure};
use rayon::prelude::{IntoParallelIterator, ParallelIterator};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// One night in so many also brings an old sample a second lane, and withdraws another.
const TOUCH_EVERY: usize = 5;

/// What to generate.
#[derive(Clone, Copy, Debug)]
pub struct AgeingShape {
    /// The length of the genome.
    pub bases: usize,
    /// The samples before the first night.
    pub samples: usize,
    /// The samples that each night brings.
    pub new_samples: usize,
    /// The nights, which are numbered from 1.
    pub nights: usize,
    /// Decides everything else.
    pub seed: u64,
}

/// The files of all nights, and the answer after the last.
pub struct Ageing {
    folder: PathBuf,
    shape: AgeingShape,
}

impl Ageing {
    /// Generates them below `parent`, unless they are there.
    pub fn open_or_generate(parent: &Path, shape: AgeingShape) -> Result<Ageing> {
        let AgeingShape { bases, samples, new_samples, nights, seed } = shape;
        ensure!(
            nights > 0 && samples >= 2 * nights.div_ceil(TOUCH_EVERY),
            "give some nights, and more samples"
        );
        let folder = parent.join(format!("ageing-{bases}-{samples}-{new_samples}-{nights}-{seed}"));
        let ageing = Ageing { folder, shape };
        if !ageing.folder.join(EXPECTED).exists() {
            ageing.generate()?;
        }
        Ok(ageing)
    }

    fn generate(&self) -> Result<()> {
        let AgeingShape { bases, nights, seed, .. } = self.shape;
        let count = self.new_in(nights).end;
        let shape = Shape { population: Population::Grown, ..Shape::new(0, count, seed) };
        let study = Study::begin(&self.folder, bases, shape)?;
        let sequence = |number| {
            let lanes = 1 + usize::from(self.is_topped_up(number));
            study.sequence(&self.folder, Ageing::name(number), &vec![Order::Sorted; lanes])
        };
        let samples = (0..count).into_par_iter().map(sequence).collect::<Result<Vec<_>>>()?;
        let stays = |number: &usize| self.all_touched().all(|[_, withdrawn]| withdrawn != *number);
        let staying = (0..count).filter(stays).map(|number| &samples[number]);
        study.cohort(&self.reference(), staying).save_truth(&self.folder).map(drop)
    }

    fn name(number: usize) -> String {
        format!("S{number:06}")
    }

    fn file(&self, number: usize, lane: usize) -> PathBuf {
        let lane = if self.is_topped_up(number) { format!(".L{lane}") } else { String::new() };
        self.folder.join(format!("{}{lane}.bam", Ageing::name(number)))
    }

    fn new_in(&self, night: usize) -> Range<usize> {
        let end = self.shape.samples + night * self.shape.new_samples;
        end - self.shape.new_samples..end
    }

    /// The sample whom a night tops up, and the one whom it withdraws.
    fn touched_in(&self, night: usize) -> Option<[usize; 2]> {
        let apart = self.shape.samples / self.shape.nights.div_ceil(TOUCH_EVERY);
        let first = (night - 1) / TOUCH_EVERY * apart;
        night.is_multiple_of(TOUCH_EVERY).then_some([first, first + 1])
    }

    fn all_touched(&self) -> impl Iterator<Item = [usize; 2]> {
        (1..=self.shape.nights).filter_map(|night| self.touched_in(night))
    }

    fn is_topped_up(&self, number: usize) -> bool {
        self.all_touched().any(|[topped_up, _]| topped_up == number)
    }

    /// The FASTA file. Its `.fai` lies beside it.
    pub fn reference(&self) -> PathBuf {
        self.folder.join(REFERENCE)
    }

    /// The files that are there before the first night.
    pub fn first_files(&self) -> Vec<PathBuf> {
        (0..self.shape.samples).map(|number| self.file(number, 1)).collect()
    }

    /// The files that a night adds, and those that it drops.
    pub fn edit(&self, night: usize) -> [Vec<PathBuf>; 2] {
        let (new, touched) =
            (self.new_in(night).map(|number| self.file(number, 1)), self.touched_in(night));
        let added = new.chain(touched.map(|[topped_up, _]| self.file(topped_up, 2)));
        [added.collect(), Vec::from_iter(touched.map(|[_, withdrawn]| self.file(withdrawn, 1)))]
    }

    /// Each sample whom a night concerns, and whether she is `added`, `changed` or `withdrawn`.
    pub fn changes(&self, night: usize) -> impl Iterator<Item = (String, &'static str)> {
        let touched = self.touched_in(night).into_iter().flatten().zip(["changed", "withdrawn"]);
        let all = self.new_in(night).map(|number| (number, "added")).chain(touched);
        all.map(|(number, change)| (Ageing::name(number), change))
    }

    /// What `variants` must make of the cohort after the last night.
    pub fn truth(&self) -> Result<Truth> {
        Ok(Truth::read(&self.folder.join(EXPECTED))?)
    }
}
