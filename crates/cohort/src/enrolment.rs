//! A cohort whose samples are sequenced some at a time, so that no disk has to hold all of their reads.

use crate::cohort::{REFERENCE, Study};
use crate::genome::WINDOW;
use crate::{Population, Shape};
use anyhow::Result;
use rayon::prelude::*;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// An exome's windows that have at least this much of a genome's depth are its targets.
const MIN_TARGET_DEPTH: f64 = 0.5;

/// People from a population that has grown fast. It keeps no answer, since that would take all samples' counts.
pub struct Enrolment {
    folder: PathBuf,
    study: Study,
}

impl Enrolment {
    /// Writes a reference of so many bases into `folder`, for a cohort that will have so many samples.
    pub fn begin(
        folder: &Path,
        bases: usize,
        samples: usize,
        exome: bool,
        seed: u64,
    ) -> Result<Enrolment> {
        let shape = Shape { population: Population::Grown, exome, ..Shape::new(0, samples, seed) };
        Ok(Enrolment { folder: folder.into(), study: Study::begin(folder, bases, shape)? })
    }

    /// The FASTA file. Its `.fai` lies beside it.
    pub fn reference(&self) -> PathBuf {
        self.folder.join(REFERENCE)
    }

    /// The name of the sample of this number, which counts from 0.
    pub fn name_of(number: usize) -> String {
        format!("S{:06}", number + 1)
    }

    /// Writes a BAM file for each of these samples into a new folder.
    pub fn sequence(&self, folder: &Path, numbers: Range<usize>) -> Result<Vec<PathBuf>> {
        std::fs::create_dir_all(folder)?;
        let sequence =
            |number: usize| self.study.sequence_in_haste(folder, &Enrolment::name_of(number));
        numbers.into_par_iter().map(sequence).collect()
    }

    /// The stretches that are sequenced deeply, each with its contig and its positions from 0.
    pub fn targets(&self) -> Vec<(&str, Range<usize>)> {
        let mut targets = Vec::new();
        for contig in &self.study.genome.contigs {
            let windows = contig.windows.iter().zip((0..).step_by(WINDOW));
            let deep = windows.filter(|(window, _)| window.depth >= MIN_TARGET_DEPTH);
            let span = |start: usize| start..contig.bases.len().min(start + WINDOW);
            targets.extend(deep.map(|(_, start)| (contig.name.as_str(), span(start))));
        }
        targets
    }
}
