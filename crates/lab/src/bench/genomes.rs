//! Reads of real size on a reference of real size: people at 30× on whole chromosomes, and exomes.
//!
//! Small files and small genomes hide what a real genome costs, and inflate what it does not. Each kind is counted on one
//! core, beside samtools and mosdepth. The first kind also makes a night on a small cluster.
//!
//! `KIND_cpu_s` is that one core's time. `KIND_speedup` and `KIND_peak_bytes_per_core` are of a run on up to 16 cores.
//! `night_cpu_s` is what the cluster spends when the second person joins the first.

use super::client::Client;
use super::cost::Cost;
use super::growing_cohort::{lay_out, start};
use super::kinds::{DECODE, median};
use super::nightly::check;
use super::one_machine::{Runner, cpu_for_each, measure};
use super::trial::{INPUT, sizes};
use super::{Figures, Options, is_right};
use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde_json::json;
use sluice_cohort::{Assay, Cohort, Human, Platform};
use std::path::{Path, PathBuf};
use std::process::Command;

/// The shape of GRCh38 with its alternative contigs and decoys.
const BASES: u64 = 3_200_000_000;
const CONTIGS: u64 = 3366;
const TURNS: usize = 3;

const WORKERS: u32 = 3;
const SLOTS: u32 = 2;
/// 400 Mbit/s.
const PORT_RATE: u64 = 50_000_000;

const V3_0: &str = "cram,version=3.0";
const V3_1: &str = "cram,version=3.1";

/// Reads that are made once, and counted in one or more kinds of file.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Reads {
    /// Two people on one chromosome, with four levels of quality. They also make the night.
    FourLevels,
    /// The same with eight levels.
    EightLevels,
    /// Two exomes.
    Exome,
    /// One person on four chromosomes.
    Large,
}

impl Reads {
    fn shape(self) -> (Assay, Platform) {
        match self {
            Reads::FourLevels => (Assay::Chromosome, Platform::Novaseq),
            Reads::EightLevels => (Assay::Chromosome, Platform::Binned),
            Reads::Exome => (Assay::Exome, Platform::Novaseq),
            Reads::Large => (Assay::QuarterGenome, Platform::Novaseq),
        }
    }

    /// For each kind of file, how its figures' names begin, and its format.
    fn kinds(self) -> &'static [(&'static str, &'static str)] {
        match self {
            Reads::FourLevels => {
                &[("four_levels_3_0", V3_0), ("four_levels_3_1", V3_1), ("bam", "bam")]
            }
            Reads::EightLevels => &[("eight_levels_3_0", V3_0), ("eight_levels_3_1", V3_1)],
            Reads::Exome => &[("exome", V3_0)],
            Reads::Large => &[("large", V3_0)],
        }
    }
}

pub(super) fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (bases, people) = (options.genome_size.unwrap_or(BASES), options.samples.unwrap_or(2));
    ensure!(people >= 2, "a night needs a cohort to add to: raise --samples");
    let contigs = (CONTIGS * bases / BASES) as usize;
    let mut runner = Runner::new(options, scratch)?;
    runner.cache = Some(scratch.join("cache"));
    let (mut figures, has_mosdepth) = (Figures::default(), has_mosdepth());
    for &reads in if options.reads.is_empty() { Reads::value_variants() } else { &options.reads } {
        let ((assay, platform), kinds) = (reads.shape(), reads.kinds());
        // The files replace the last ones, to spare the disk.
        eprintln!("generating the reference and the reads of {}", kinds[0].0);
        let samples = if assay == Assay::QuarterGenome { 1 } else { people };
        let human = Human { contigs, platform, ..Human::new(bases, samples, assay, options.seed) };
        let cohort = human.generate(&scratch.join("cohort"))?;
        for (index, (name, format)) in kinds.iter().enumerate() {
            let folder = tempfile::tempdir_in(scratch)?;
            let files = convert(&cohort, format, folder.path(), runner.cores)?;
            let turns = if options.untimed || assay == Assay::QuarterGenome { 1 } else { TURNS };
            let own = time_kind(&mut runner, &cohort, &files, turns, has_mosdepth)?;
            eprintln!("{name}: {}", json!(own.0));
            figures.0.extend(
                own.0.into_iter().map(|(figure, value)| (format!("{name}_{figure}"), value)),
            );
            if (reads, index) == (Reads::FourLevels, 0) {
                figures.0.extend(night(options, scratch, &cohort, &files)?.0);
            }
        }
    }
    let correct = runner.correct && figures.0.get("correct").is_none_or(|night| *night == true);
    Ok(figures.with(json!({
        "correct": correct, "genome_bases": bases, "samples": people, "cores": runner.cores,
        "samtools": format!("{DECODE} REFERENCE FILE"),
    })))
}

/// Whether mosdepth is installed, and starts. Debian's does not without a package that it does not depend on.
fn has_mosdepth() -> bool {
    let Ok(output) = Command::new("mosdepth").arg("--version").output() else { return false };
    if !output.status.success() {
        eprintln!("mosdepth does not start, and is left out; on Debian, install libhts-dev");
    }
    output.status.success()
}

/// Has samtools write the cohort's files again, with the indexes that mosdepth needs.
fn convert(cohort: &Cohort, format: &str, folder: &Path, cores: usize) -> Result<Vec<PathBuf>> {
    let (reference, threads) = (cohort.reference.to_string_lossy(), format!("-@{cores}"));
    let extension = format.split(',').next().unwrap_or(format);
    let write = |bam: &PathBuf| {
        let file = folder.join(bam.file_name().unwrap_or_default()).with_extension(extension);
        let view = ["samtools", "view", &threads, "-T", &reference, "-O", format, "-o"];
        measure(None, &view, &[&file, bam])?;
        measure(None, &["samtools", "index", &threads], &[&file])?;
        Ok(file)
    };
    cohort.files.iter().map(write).collect()
}

/// Sluice and the others take turns on one core. Sluice also runs once on several.
fn time_kind(
    runner: &mut Runner<'_>,
    cohort: &Cohort,
    files: &[PathBuf],
    turns: usize,
    has_mosdepth: bool,
) -> Result<Figures> {
    // The first job packs the reference.
    runner.count(cohort, files, runner.cores)?;
    let several = runner.count(cohort, files, runner.cores)?;
    let reference = &*cohort.reference.to_string_lossy();
    let decode = Vec::from_iter(DECODE.split(' ').chain([reference]));
    let prefix = files[0].with_extension("depth");
    let mosdepth = ["mosdepth", "--no-per-base", "--fasta", reference, &prefix.to_string_lossy()];
    let (mut ours, mut samtools, mut depths) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..turns {
        ours.push(runner.count(cohort, files, 1)?);
        samtools.push(cpu_for_each(&decode, files)?);
        if has_mosdepth {
            depths.push(cpu_for_each(&mosdepth, files)?);
        }
    }
    let wall_s = median(ours.iter().map(|cost| cost.wall_s).collect());
    Ok(Figures::default().with(json!({
        "bytes": sizes(files)?.iter().sum::<u64>(), "rows": cohort.truth.rows(),
        "cpu_s": median(ours.iter().map(|cost| cost.cpu_s).collect()),
        "samtools_s": median(samtools), "mosdepth_s": has_mosdepth.then(|| median(depths)),
        "speedup": wall_s / several.wall_s,
        "peak_bytes_per_core": several.peak_bytes / runner.cores as u64,
    })))
}

/// The cohort's last person joins the others on a cluster, and the changes are delivered.
fn night(options: &Options, scratch: &Path, cohort: &Cohort, files: &[PathBuf]) -> Result<Figures> {
    let options = &Options {
        workers: options.workers.or(Some(WORKERS)),
        slots: options.slots.or(Some(SLOTS)),
        port_rate: options.port_rate.or(Some(PORT_RATE)),
        ..options.clone()
    };
    let (folder, (old, new)) = (tempfile::tempdir_in(scratch)?, files.split_at(files.len() - 1));
    let (lab, job, _) = &start(options, folder.path(), &cohort.reference, old)?;
    let client = Client { lab, timeout: options.timeout, loud: true };
    let [first, changes, whole] =
        ["first", "changes", "whole"].map(|name| folder.path().join(name));
    let (_, first_cost) = Cost::of(lab, options, || client.run_for_changes(job, Some(&first)))?;
    lay_out(lab, new)?;
    let (status, cost) = Cost::of(lab, options, || {
        client.edit(INPUT, INPUT, new, &[])?;
        client.run_for_changes(job, Some(&changes))
    })?;
    client.fetch(status.job, &whole)?;
    let delivered = cohort.truth.check_sites(&changes.join("sites.vcf.gz"));
    Ok(Figures::default().with(json!({
        "correct": is_right(delivered.and_then(|()| check(&cohort.truth, &whole))),
        "night_s": cost.wall_s, "night_cpu_s": cost.cpu_s, "night_metered_bytes": cost.bytes,
        "first_night_cpu_s": first_cost.cpu_s,
        "peak_transfers": lab.meter()?.peak_transfers, "slots": lab.shape().slots,
        "tls": lab.shape().tls, "crashes": lab.exits()?.len(),
    })))
}
