//! Sparse reads on a reference of human size, on this machine alone. Here the reference and the
//! number of windows decide the cost, where in `kernel` the reads do.

use super::one_machine::{Cost, Runner, cpu_for_each, measure};
use super::trial::sizes;
use super::{Figures, Options};
use anyhow::Result;
use serde_json::json;
use sluice_cohort::{Assay, Cohort, Human};
use std::path::Path;

pub(super) fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (bases, samples) =
        (options.genome_size.unwrap_or(Human::BASES), options.samples.unwrap_or(1));
    let mut runner = Runner::new(options, scratch)?;
    runner.cache = Some(scratch.join("cache"));
    let (mut figures, mut worst) = (Figures::default(), 0f64);
    for (name, assay) in
        [("panel", Assay::Panel), ("exome", Assay::Exome), ("low_pass", Assay::LowPass)]
    {
        // Each assay's files replace the last one's, to spare the disk.
        eprintln!("generating the reference and the {name} reads");
        let human = Human::new(bases, samples, assay, options.seed);
        let mut cohort = human.generate(&scratch.join("cohort"))?;
        let (first, second) = count_twice(&mut runner, &cohort)?;
        let inflate_cpu_s = cpu_for_each(&["bgzip", "-t"], &cohort.files)?;
        figures = figures.with(json!({
            format!("{name}_bytes"): sizes(&cohort.files)?.iter().sum::<u64>(),
            format!("{name}_rows"): cohort.truth.rows(),
            format!("{name}_first_cpu_s"): first.cpu_s,
            format!("{name}_cpu_s"): second.cpu_s,
            format!("{name}_wall_s"): second.wall_s,
            format!("{name}_peak_bytes"): second.peak_bytes,
            format!("{name}_inflate_cpu_s"): inflate_cpu_s,
        }));
        if assay != Assay::Panel {
            worst = worst.max(second.cpu_s / inflate_cpu_s);
        }
        if assay == Assay::LowPass {
            let threads = format!("-@{}", runner.cores);
            measure(None, &["bgzip", "-l2", &threads], &[&cohort.reference])?;
            cohort.reference.add_extension("gz");
            let (first, compressed) = count_twice(&mut runner, &cohort)?;
            figures = figures.with(json!({
                "bgzipped_first_cpu_s": first.cpu_s, "bgzipped_cpu_s": compressed.cpu_s,
                "bgzipped_over_plain": compressed.cpu_s / second.cpu_s,
            }));
        }
    }
    Ok(figures.with(json!({
        "correct": runner.correct, "cpu_over_inflate": worst,
        "genome_bases": bases, "samples": samples, "cores": runner.cores,
    })))
}

/// The cost of the first job on a machine, and of the next.
fn count_twice(runner: &mut Runner, cohort: &Cohort) -> Result<(Cost, Cost)> {
    runner.cache.iter().for_each(|cache| _ = std::fs::remove_dir_all(cache));
    let mut count = || runner.count(cohort, &cohort.files, runner.cores);
    Ok((count()?, count()?))
}
