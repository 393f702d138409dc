//! Counts many kinds of BAM and CRAM on one core, beside samtools and bcftools.
//!
//! Our side is a whole `sluice run`, to the indexed VCF, and every answer is checked. Each kind is a
//! generated cohort that some other program has written again, so its answer is still known.

use super::one_machine::{Runner, cpu_for_each, measure};
use super::trial::sizes;
use super::{Figures, Options};
use anyhow::Result;
use rayon::prelude::{IntoParallelRefIterator, ParallelIterator};
use serde_json::json;
use sluice_cohort::{Cohort, Deflater, Platform, Shape};
use std::path::{Path, PathBuf};
use std::process::Command;

/// Sluice and samtools take turns this many times, and the median of each counts.
const TURNS: usize = 3;
/// The cheapest `samtools view` that decodes every field of every read. It does not compute the `MD`
/// and `NM` tags, and no read has this mapping quality, so it writes nothing.
pub(super) const DECODE: &str = "samtools view -q 255 --input-fmt-option decode_md=0 -T";
const COUNT: &str = "samtools view -c -T";
/// It is spared realigning reads and calling indels.
const PILE_UP: &str = "bcftools mpileup -B -I -A -x -d 1000000 -a ADF,ADR -O u -f";
const HTSJDK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/htsjdk/4.3.0");
const CONVERT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/bench/Convert.java");
/// Puts original qualities, a barcode and an array before the aligner's tags.
const ADD_TAGS: &str = r#"samtools view -h "$0" | awk -F '\t' -v 'OFS=\t' '!/^@/ {
    old = $11; gsub(/FFF/, "JAF", old); gsub(/:/, "7", old)
    $11 = $11 "\tPG:Z:MarkDuplicates\tOQ:Z:" old "\tBX:Z:" substr($10, 3, 16) "-1\tXB:B:s,1," $5
} 1' | "$@" -"#;

/// What writes a kind's files.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Writer {
    /// `samtools view`, with these options.
    Samtools(&'static [&'static str]),
    /// samtools, from reads in the sequencer's order.
    Unsorted,
    /// samtools, from reads whose tags are longer than their bases and qualities together.
    HeavyTags,
    Htsjdk,
    Other(Deflater),
}

pub(super) const SAMTOOLS: Writer = Writer::Samtools(&[]);

/// A kind of file: how its figures' names begin, its reads, its format as samtools names it, and its writer.
pub(super) struct Kind(pub &'static str, pub Platform, pub &'static str, pub Writer);

/// The figures of these kinds, each on a cohort of this shape, and the worst ratio to [`DECODE`].
/// A kind is left out if its writer is not installed, or cannot write the cohort.
pub(super) fn compare(
    kinds: &[Kind],
    shape: Shape,
    runner: &mut Runner<'_>,
    options: &Options,
    scratch: &Path,
) -> Result<(Figures, f64)> {
    let (mut figures, mut worst) = (Figures::default(), 0f64);
    let mut piled_up = Vec::new();
    for &Kind(name, platform, format, writer) in kinds {
        let unsorted_share = if writer == Writer::Unsorted { 1.0 } else { 0.0 };
        let shape = options.variation.of(Shape { platform, unsorted_share, ..shape });
        if shape.platform != platform || !writer.can_write(&shape) {
            eprintln!("leaving out {name}");
            continue;
        }
        let (cohort, folder) = (options.cohort(scratch, shape)?, tempfile::tempdir_in(scratch)?);
        let write = |bam: &PathBuf| writer.write(&cohort, bam, format, folder.path());
        let files = cohort.files.par_iter().map(write).collect::<Result<Vec<_>>>()?;
        let reference = cohort.reference.display().to_string();
        let words = |command: &'static str| Vec::from_iter(command.split(' ').chain([&*reference]));
        let mut turns = [const { Vec::new() }; 3];
        for _ in 0..if options.untimed { 1 } else { TURNS } {
            let [ours, decode, count] = &mut turns;
            ours.push(runner.count(&cohort, &files, 1)?.cpu_s);
            decode.push(cpu_for_each(&words(DECODE), &files)?);
            count.push(cpu_for_each(&words(COUNT), &files)?);
        }
        let [ours, decode, count] = turns.map(median);
        worst = worst.max(ours / decode);
        figures = figures.with(json!({
            format!("{name}_bytes"): sizes(&files)?.iter().sum::<u64>(),
            format!("{name}_cpu_s"): ours,
            format!("{name}_samtools_s"): decode,
            format!("{name}_view_count_s"): count,
            format!("{name}_ratio"): ours / decode,
        }));
        // It takes many times as long as the others, whatever the format, so it runs once for each platform.
        if shape.is_sorted() && !piled_up.contains(&platform) {
            piled_up.push(platform);
            let pile_up = |file| Ok(measure(None, &words(PILE_UP), &[file])?.cpu_s);
            let cpu_s = files.par_iter().map(pile_up).sum::<Result<f64>>()?;
            figures = figures.with(json!({ format!("{name}_bcftools_s"): cpu_s }));
        }
    }
    Ok((figures, worst))
}

impl Writer {
    fn can_write(self, shape: &Shape) -> bool {
        match self {
            Writer::Htsjdk => shape.is_sorted() && Path::new(HTSJDK).join("installed").exists(),
            Writer::Other(Deflater::Isal) => Command::new("igzip").arg("-V").output().is_ok(),
            _ => true,
        }
    }

    /// Writes one of the cohort's files again, into `folder`.
    fn write(self, cohort: &Cohort, bam: &Path, format: &str, folder: &Path) -> Result<PathBuf> {
        let extension = format.split(',').next().unwrap_or(format);
        let file = folder.join(bam.file_name().unwrap_or_default()).with_extension(extension);
        let [reference, from, to] = [&*cohort.reference, bam, &file].map(Path::to_string_lossy);
        let view = ["samtools", "view", "-T", &reference, "-O", format, "-o", &to];
        let run = |words: &[&str], more: &[&str]| measure(None, words, more).map(drop);
        match self {
            Writer::Samtools(options) => run(&[&view, options].concat(), &[&from]),
            Writer::Unsorted => run(&view, &[&from]),
            Writer::HeavyTags => run(&["bash", "-o", "pipefail", "-c", ADD_TAGS, &from], &view),
            Writer::Htsjdk => {
                run(&["java", "-cp", &format!("{HTSJDK}/*"), CONVERT], &[&reference, &from, &to])
            }
            Writer::Other(deflater) => deflater.rewrite(bam, &file),
        }?;
        Ok(file)
    }
}

pub(super) fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
