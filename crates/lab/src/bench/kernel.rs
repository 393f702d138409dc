//! The counting code alone, on this machine, against the cost of inflating its input and against
//! samtools.

use super::kinds::{self, Kind, SAMTOOLS, Writer};
use super::one_machine::{Runner, cpu_for_each, measure};
use super::trial::sizes;
use super::{Figures, Options};
use anyhow::{Context, Result};
use rayon::prelude::*;
use serde_json::json;
use sluice_cohort::{Cohort, Deflater, Platform, Shape};
use std::path::{Path, PathBuf};
use std::time::Instant;

/// The default memory budget, which all threads share.
const BUDGET_BYTES: u64 = 1 << 30;
/// The width of an index's smallest bin. Regions are cut at multiples of it, so that samtools reads
/// little twice.
const BIN_BASES: u64 = 1 << 14;
/// Each of these is counted too, at a twentieth of the size.
const KINDS: &[Kind] = &[
    Kind("novaseq", Platform::Novaseq, "bam", SAMTOOLS),
    Kind("unbinned", Platform::Unbinned, "bam", SAMTOOLS),
    Kind("hifi", Platform::Hifi, "bam", SAMTOOLS),
    Kind("nanopore", Platform::Nanopore, "bam", SAMTOOLS),
    Kind("novaseq250", Platform::Novaseq250, "bam", SAMTOOLS),
    Kind("htsjdk", Platform::Novaseq, "bam", Writer::Htsjdk),
    Kind("heavy_tags", Platform::Novaseq, "bam", Writer::HeavyTags),
    Kind("no_group", Platform::Novaseq, "bam", Writer::Samtools(&["-x", "RG"])),
    Kind("unsorted", Platform::Novaseq, "bam", Writer::Unsorted),
    Kind("level_1", Platform::Novaseq, "bam", Writer::Samtools(&["-1"])),
    Kind("stored", Platform::Novaseq, "bam", Writer::Samtools(&["-u"])),
    Kind("zlib", Platform::Novaseq, "bam", Writer::Other(Deflater::Zlib)),
    Kind("isal", Platform::Novaseq, "bam", Writer::Other(Deflater::Isal)),
    Kind("small_blocks", Platform::Novaseq, "bam", Writer::Other(Deflater::SmallBlocks)),
];

pub(super) fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (bytes, samples) = (options.size.unwrap_or(1_000_000_000), options.samples.unwrap_or(32));
    let shape = Shape::new(bytes, samples, options.seed);
    let cohort = options.cohort(scratch, shape)?;
    let mut runner = Runner::new(options, scratch)?;
    let cores = runner.cores;
    let mut count = |cohort: &Cohort, cores| runner.count(cohort, &cohort.files, cores);

    let inflate_cpu_s = cpu_for_each(&["bgzip", "-t"], &cohort.files)?;
    let (one, many) = (count(&cohort, 1)?, count(&cohort, cores)?);
    // Cores that share caches or a clock are slower together, and that bounds any program's
    // speedup.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(cores).build()?;
    let inflate = |file| Ok(measure(Some(cores), &["bgzip", "-t"], &[file])?.cpu_s);
    let together_cpu_s =
        pool.install(|| cohort.files.par_iter().map(inflate).sum::<Result<f64>>())?;
    eprintln!("running samtools");
    let (mpileup_cpu_s, by_region_s) = pool.install(|| samtools(&cohort, cores, scratch))?;
    let tenfold =
        options.cohort(scratch, Shape { bytes: 10 * bytes, samples: 10 * samples, ..shape })?;
    let tenfold = count(&tenfold, cores)?;
    let smaller = Shape::new(bytes / 20, samples.div_ceil(8), options.seed);
    let (figures, _) = kinds::compare(KINDS, smaller, &mut runner, options, scratch)?;
    Ok(figures.with(json!({
        "correct": runner.correct, "input_bytes": sizes(&cohort.files)?.iter().sum::<u64>(),
        "samples": samples,
        "cores": cores, "wall_s": many.wall_s, "cpu_s": many.cpu_s, "peak_bytes": many.peak_bytes,
        "one_core_wall_s": one.wall_s, "one_core_cpu_s": one.cpu_s,
        "speedup": one.wall_s / many.wall_s,
        "inflate_cpu_s": inflate_cpu_s, "cpu_over_inflate": many.cpu_s / inflate_cpu_s,
        "inflate_speedup": cores as f64 * inflate_cpu_s / together_cpu_s,
        "mpileup_cpu_s": mpileup_cpu_s, "cpu_over_mpileup": many.cpu_s / mpileup_cpu_s,
        "samtools_by_region_wall_s": by_region_s, "budget_bytes": BUDGET_BYTES,
        "tenfold_wall_s": tenfold.wall_s, "tenfold_cpu_s": tenfold.cpu_s,
        "tenfold_peak_bytes": tenfold.peak_bytes,
    })))
}

/// The CPU time of a pileup of each whole contig, and the wall time of one by regions on a pool of
/// so many threads. samtools is not charged for sorting or indexing, nor for turning its pileup into counts.
fn samtools(cohort: &Cohort, cores: usize, scratch: &Path) -> Result<(f64, f64)> {
    let folder = tempfile::tempdir_in(scratch)?;
    let sorted_copy = |(number, file): (usize, &PathBuf)| {
        let copy = folder.path().join(format!("{number}.bam")).display().to_string();
        measure(None, &["samtools", "sort", "--write-index", "-o", &copy], &[file])?;
        Ok(copy)
    };
    let files = cohort.files.par_iter().enumerate().map(sorted_copy).collect::<Result<Vec<_>>>()?;
    let reference = cohort.reference.display().to_string();
    let pile = |region: &String| {
        let words =
            ["samtools", "mpileup", "-B", "-A", "-x", "-d", "0", "-f", &reference, "-r", region];
        Ok(measure(None, &words, &files)?.cpu_s)
    };
    let index = std::fs::read_to_string(format!("{reference}.fai"))?;
    let contig = |line: &str| {
        let mut fields = line.split('\t');
        Some((fields.next()?.to_owned(), fields.next()?.parse::<u64>().ok()?))
    };
    let (contigs, lengths): (Vec<String>, Vec<u64>) = index
        .lines()
        .map(contig)
        .collect::<Option<_>>()
        .context("the reference's index is damaged")?;
    let step = lengths.iter().sum::<u64>().div_ceil(2 * cores as u64).next_multiple_of(BIN_BASES);
    let mut regions = Vec::new();
    for (contig, length) in contigs.iter().zip(lengths) {
        regions.extend(
            (0..length)
                .step_by(step as usize)
                .map(|at| format!("{contig}:{}-{}", at + 1, at + step)),
        );
    }

    let cpu_s = contigs.par_iter().map(pile).sum::<Result<f64>>()?;
    let began = Instant::now();
    regions.iter().par_bridge().map(pile).sum::<Result<f64>>()?;
    Ok((cpu_s, began.elapsed().as_secs_f64()))
}
