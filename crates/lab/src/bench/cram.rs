//! Counting CRAM on one core, against the time that samtools takes only to decode it.
//!
//! Our side is a whole `sluice run`, to the indexed VCF. The other side is the cheapest `samtools
//! view` that still decodes every field of every read: it writes nothing, and does not compute the
//! `MD` and `NM` tags.

use super::one_machine::{Runner, cpu_for_each, measure};
use super::trial::sizes;
use super::{Figures, Options};
use anyhow::Result;
use clap::ValueEnum;
use rayon::prelude::*;
use serde_json::json;
use sluice_cohort::{Cohort, Platform, Shape};
use std::path::{Path, PathBuf};

const VERSIONS: [&str; 2] = ["3.0", "3.1"];
/// No read has this mapping quality, so each is decoded and then dropped.
const DECODE: [&str; 6] = ["samtools", "view", "-q", "255", "--input-fmt-option", "decode_md=0"];
/// The two sides take turns this many times, and the median of each counts.
const TURNS: usize = 3;

pub(super) fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (bytes, samples) = (options.size.unwrap_or(400_000_000), options.samples.unwrap_or(4));
    let mut runner = Runner::new(options, scratch)?;
    let (mut figures, mut worst) = (Figures::default(), 0f64);
    for &platform in Platform::value_variants() {
        let name = format!("{platform:?}").to_lowercase();
        let shape = Shape { platform, ..Shape::new(bytes, samples, options.seed) };
        let cohort = options.cohort(scratch, shape)?;
        let reference = cohort.reference.display().to_string();
        for version in VERSIONS {
            let folder = tempfile::tempdir_in(scratch)?;
            let files = convert(&cohort, version, folder.path())?;
            let (mut ours, mut theirs) = ([0.0; TURNS], [0.0; TURNS]);
            for turn in 0..TURNS {
                ours[turn] = runner.count(&cohort, &files, 1)?.cpu_s;
                theirs[turn] = cpu_for_each(&[&DECODE[..], &["-T", &reference]].concat(), &files)?;
            }
            let (ours, theirs) = (median(ours), median(theirs));
            worst = worst.max(ours / theirs);
            let case = format!("{name}_{}", version.replace('.', "_"));
            figures = figures.with(json!({
                format!("{case}_bytes"): sizes(&files)?.iter().sum::<u64>(),
                format!("{case}_cpu_s"): ours,
                format!("{case}_samtools_s"): theirs,
                format!("{case}_ratio"): ours / theirs,
            }));
        }
    }
    Ok(figures.with(json!({
        "correct": runner.correct, "samples": samples, "cpu_over_samtools": worst,
        "samtools": DECODE.join(" ") + " -T REFERENCE FILE",
    })))
}

/// Writes the cohort's files into `folder` as CRAM, with samtools' defaults.
fn convert(cohort: &Cohort, version: &str, folder: &Path) -> Result<Vec<PathBuf>> {
    let (reference, format) =
        (cohort.reference.display().to_string(), format!("cram,version={version}"));
    let convert = |bam: &PathBuf| {
        let cram = folder.join(bam.file_name().unwrap_or_default()).with_extension("cram");
        let words = ["samtools", "view", "-T", &reference, "-O", &format, "-o"];
        measure(None, &words, &[&cram, bam]).map(|_| cram)
    };
    cohort.files.par_iter().map(convert).collect()
}

fn median(mut values: [f64; TURNS]) -> f64 {
    values.sort_by(f64::total_cmp);
    values[TURNS / 2]
}
